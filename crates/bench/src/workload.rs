//! A workload is a directory of SQL and one manifest; `examples/README.md` describes the files.
//! Those under `examples/` are built in. No code here knows any of them.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use include_dir::{Dir, include_dir};
use indexmap::IndexMap;
use rand::{SeedableRng, rngs::SmallRng};
use serde::{Deserialize, Serialize};

use crate::expression::{Constants, Expression, Scope};
use crate::load::Table;
use crate::script::{self, Step};

static BUILT_IN: Dir = include_dir!("$CARGO_MANIFEST_DIR/../../examples");
const MANIFEST: &str = "workload.toml";

/// The group that holds every transaction of the mix.
pub const ALL: &str = "all";

/// Which workload, and at what size.
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize, clap::Args)]
pub struct Choice {
    /// A built-in workload (see `bench list`), or the path of a directory that holds one
    #[arg(long, short, default_value = "kestrel")]
    pub workload: String,
    /// Short for -D riders=N
    #[arg(long, value_name = "N")]
    pub riders: Option<i64>,
    /// Override one of the workload's variables
    #[arg(long, short = 'D', value_name = "NAME=VALUE")]
    pub define: Vec<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Manifest {
    about: String,
    /// A built-in workload that supplies the tables, and any file that is missing here.
    base: Option<String>,
    #[serde(default)]
    stored: String,
    #[serde(default)]
    variables: IndexMap<String, String>,
    #[serde(default)]
    load: IndexMap<String, TableEntry>,
    scripts: IndexMap<String, Traits>,
    #[serde(default)]
    keys: IndexMap<String, Vec<String>>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct TableEntry {
    rows: String,
    columns: IndexMap<String, String>,
}

/// What the manifest says about one script.
#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Traits {
    /// Its weight in the mix.
    pub share: u32,
    /// Or how often a second it runs beside the mix, on connections of its own.
    pub rate: Option<f64>,
    /// The line of the `stored` query that each commit raises by one.
    pub stores: Option<String>,
    /// A variable whose values add up to the line of the `stored` query with the same name.
    pub sums: Option<String>,
    expect: Option<String>,
    groups: Vec<String>,
}

pub struct Script {
    pub name: String,
    pub traits: Traits,
    pub steps: Vec<Step>,
    pub slot_count: usize,
    /// The distribution keys of the rows that it touches, its home's first. They are optional.
    pub keys: Vec<Expression>,
    /// What must be true of the answers that a committed run has read.
    pub expect: Expression,
    /// What a committed run adds to the sum that `traits.sums` names.
    pub summand: Expression,
    /// Positions in `Workload::groups`.
    pub groups: Vec<usize>,
}

pub struct Workload {
    pub choice: Choice,
    pub about: String,
    pub constants: Constants,
    pub schema: Vec<String>,
    pub distribute: Vec<String>,
    pub functions: Vec<String>,
    pub tables: Vec<Table>,
    pub scripts: Vec<Script>,
    /// Sets of scripts whose waits are reported together. The first is `ALL`.
    pub groups: Vec<String>,
    /// Queries that return no rows when the books are right.
    pub checks: Vec<String>,
    /// A query for names and numbers, to compare with what was acknowledged.
    pub stored: String,
}

impl Workload {
    pub fn built_in() -> impl Iterator<Item = Result<Self>> {
        let found = BUILT_IN.dirs().filter(|dir| BUILT_IN.contains(dir.path().join(MANIFEST)));
        found.map(|dir| {
            let workload = dir.path().display().to_string();
            Self::open(&Choice { workload, riders: None, define: Vec::new() })
        })
    }

    pub fn open(choice: &Choice) -> Result<Self> {
        let mut files = Files(vec![choice.workload.clone().into()]);
        let mut manifest = files.manifest()?;
        if let Some(base) = &manifest.base {
            let mut inherited = Files(vec![base.into()]).manifest()?;
            inherited.variables.extend(manifest.variables);
            files.0.push(base.into());
            let Manifest { about, scripts, keys, .. } = manifest;
            manifest = Manifest { about, scripts, keys, ..inherited };
        }
        let constants = constants(manifest.variables, choice)?;

        let mut groups = vec![ALL.to_owned()];
        let mut scripts = Vec::new();
        for (name, traits) in manifest.scripts {
            let text = files.read(&format!("scripts/{name}.sql"))?;
            let keys = manifest.keys.shift_remove(&name).unwrap_or_default();
            let script = Script::new(&name, traits, &text, &keys, &constants, &mut groups);
            scripts.push(script.with_context(|| format!("in the script {name}"))?);
        }
        ensure!(manifest.keys.is_empty(), "[keys] names a script that [scripts] does not");
        ensure!(scripts.iter().any(|script| script.traits.share > 0), "no script has a share");

        let statements = |name| files.read(name).map(|text| script::split_statements(&text));
        let distribute = statements("distribute.sql").unwrap_or_default();
        let tables = manifest.load.into_iter().map(|(name, TableEntry { rows, columns })| {
            Table::new(&name, constant(&rows, &constants)?, &columns, &constants, &distribute)
        });
        let fill = |sql: &String| {
            script::substitute(sql, |name| {
                Ok(constant(&format!(":{name}"), &constants)?.to_string())
            })
        };
        Ok(Self {
            choice: choice.clone(),
            about: manifest.about,
            schema: statements("schema.sql")?,
            functions: statements("functions.sql").unwrap_or_default(),
            tables: tables.collect::<Result<_>>()?,
            distribute,
            scripts,
            groups,
            checks: statements("check.sql")?.iter().map(fill).collect::<Result<_>>()?,
            stored: fill(&manifest.stored)?,
            constants,
        })
    }
}

impl Script {
    fn new(
        name: &str,
        traits: Traits,
        text: &str,
        keys: &[String],
        constants: &Constants,
        known_groups: &mut Vec<String>,
    ) -> Result<Self> {
        ensure!(
            (traits.share > 0) != traits.rate.is_some_and(|rate| rate > 0.0),
            "give it either a share or a rate"
        );
        let mut scope = Scope::new(constants, &script::GIVEN);
        let steps = script::parse(text, &mut scope)?;
        let mut groups = if traits.share > 0 { vec![0] } else { Vec::new() };
        for group in &traits.groups {
            if !known_groups.contains(group) {
                known_groups.push(group.clone());
            }
            groups.extend(known_groups.iter().position(|known| known == group));
        }
        Ok(Self {
            name: name.to_owned(),
            steps,
            slot_count: scope.slot_count(),
            keys: keys.iter().map(|key| Expression::parse(key, &scope)).collect::<Result<_>>()?,
            expect: Expression::parse(traits.expect.as_deref().unwrap_or("1"), &scope)?,
            summand: match &traits.sums {
                Some(name) => scope.resolve(name)?,
                None => Expression::Constant(0),
            },
            groups,
            traits,
        })
    }
}

/// Evaluates the variables in order, so that later ones follow an overridden earlier one.
fn constants(mut variables: IndexMap<String, String>, choice: &Choice) -> Result<Constants> {
    let riders = choice.riders.map(|riders| format!("riders={riders}"));
    for definition in riders.iter().chain(&choice.define) {
        let (name, value) = definition.split_once('=').context("-D takes NAME=VALUE")?;
        let variable = variables.get_mut(name);
        *variable.with_context(|| format!("{} has no variable {name}", choice.workload))? =
            value.to_owned();
    }
    let mut constants = Constants::new();
    for (name, text) in variables {
        constants.insert(name, constant(&text, &constants)?);
    }
    Ok(constants)
}

fn constant(text: &str, constants: &Constants) -> Result<i64> {
    let expression = Expression::parse(text, &Scope::new(constants, &[]))?;
    expression.evaluate(&[], &mut SmallRng::seed_from_u64(0))
}

/// The directories in which a workload's files are looked for, built in or on disk.
struct Files(Vec<PathBuf>);

impl Files {
    fn read(&self, name: &str) -> Result<String> {
        let read = |dir: &Path| match BUILT_IN.get_dir(dir) {
            Some(_) => Some(BUILT_IN.get_file(dir.join(name))?.contents_utf8()?.to_owned()),
            None => std::fs::read_to_string(dir.join(name)).ok(),
        };
        let found = self.0.iter().find_map(|dir| read(dir));
        found.with_context(|| format!("could not read {}", self.0[0].join(name).display()))
    }

    fn manifest(&self) -> Result<Manifest> {
        let text = self.read(MANIFEST).context("no such workload; try `shardline bench list`")?;
        Ok(toml::from_str(&text)?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_built_in_workload_parses_and_checks_itself() {
        let workloads: Vec<_> = Workload::built_in().map(Result::unwrap).collect();
        assert!(workloads.len() > 1);
        for workload in workloads {
            assert!(!workload.checks.is_empty() && !workload.stored.is_empty());
        }
    }

    #[test]
    fn later_variables_follow_an_override() {
        let choice = Choice { workload: "kestrel".into(), riders: Some(5000), define: Vec::new() };
        assert_eq!(Workload::open(&choice).unwrap().constants["payments"], 500);
        assert!(Workload::open(&Choice { define: vec!["nothing=1".into()], ..choice }).is_err());
    }
}
