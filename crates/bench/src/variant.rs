//! A variant is one ordinary change to a workload's application, in `variants/NAME/`.

use std::path::Path;

use anyhow::{Context, Result, ensure};

use crate::files::Files;
use crate::script::split_statements;
use crate::workload::Traits;

/// The name of a variant's own script, and of the group in which its latencies are reported.
pub const BESIDE: &str = "beside";

#[derive(Default)]
pub struct Variant {
    /// Run once, after the rows are loaded.
    pub setup: Vec<String>,
    /// Added to the workload's checks.
    pub checks: Vec<String>,
    /// A script that runs beside the mix, at the rate in its header.
    pub beside: Option<(Traits, String)>,
    /// The publication that a slot is to follow.
    pub publication: Option<String>,
    /// Run once that slot has been made.
    pub followed: Vec<String>,
}

impl Variant {
    pub fn names(workload: &str) -> Vec<String> {
        Files::directories_in(&Path::new(workload).join("variants"))
    }

    pub fn open(workload: &str, name: &str) -> Result<Self> {
        let names = Self::names(workload);
        ensure!(
            names.iter().any(|known| known == name),
            "{workload} has no variant {name}; it has [{}]",
            names.join(", ")
        );
        let files = Files::at(Path::new(workload).join("variants").join(name));
        let statements = |file| {
            let text = with_includes(&files, &files.read(file).unwrap_or_default())?;
            anyhow::Ok(split_statements(&text))
        };
        let beside = files.read("beside.sql").ok().map(|text| anyhow::Ok((header(&text)?, text)));
        Ok(Self {
            setup: statements("setup.sql")?,
            checks: statements("check.sql")?,
            publication: files.read("publication").ok().map(|name| name.trim().into()),
            followed: statements("followed.sql")?,
            beside: beside.transpose().context("in the header of beside.sql")?,
        })
    }
}

/// Replaces each of psql's `\ir FILE` lines by that file, which may have none itself.
fn with_includes(files: &Files, text: &str) -> Result<String> {
    let expand = |line: &str| match line.strip_prefix("\\ir ") {
        Some(file) => files.read(file.trim()),
        None => Ok(line.to_owned()),
    };
    Ok(text.lines().map(expand).collect::<Result<Vec<_>>>()?.join("\n"))
}

/// Reads the lines `-- rate: N` and `-- clients: N`.
fn header(script: &str) -> Result<Traits> {
    let field = |name| script.lines().find_map(|line| line.strip_prefix(name)).map(str::trim);
    Ok(Traits {
        rate: Some(field("-- rate:").context("no rate is given")?.parse()?),
        clients: field("-- clients:").map(str::parse).transpose()?,
        groups: vec![BESIDE.into()],
        ..Traits::default()
    })
}
