//! The audit log's files: one for each day, with one JSON object on each line.
//!
//! A line is with the operating system before what it tells of may go ahead. Its file is opened anew
//! each time, so an operator may ship and delete any of them, or their folder.

use std::fs::{DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError};
use std::time::SystemTime;

use anyhow::{Context, Result};
use serde_json::{Map, json};
use shardline_value::Value;

pub fn start(folder: PathBuf) -> Result<()> {
    create(&folder)
        .with_context(|| format!("could not open the audit log in {}", folder.display()))?;
    let is_failing = Mutex::new(false);
    shardline_sql::turn_on_audit(Box::new(move |fields| {
        let now = humantime::format_rfc3339_micros(SystemTime::now()).to_string();
        let (path, line) = (folder.join(format!("{now:.10}.jsonl")), line_of(&now, fields));
        let mut is_failing = is_failing.lock().unwrap_or_else(PoisonError::into_inner);
        let written = create(&folder).and_then(|()| append(&path, &line));
        match (&written, std::mem::replace(&mut *is_failing, written.is_err())) {
            (Err(error), false) => {
                tracing::error!(%error, "could not write the audit log, so what it records is refused")
            }
            (Ok(()), true) => tracing::info!("the audit log can be written again"),
            _ => {}
        }
        written
    }));
    Ok(())
}

fn create(folder: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(folder)
}

fn line_of(now: &str, fields: &[(&str, Value)]) -> String {
    let fields = fields.iter().filter_map(|(name, value)| {
        let value = match value {
            Value::Int(number) => json!(number),
            Value::Bool(flag) => json!(flag),
            other => json!(other.as_str()?),
        };
        Some((name.to_string(), value))
    });
    format!("{}\n", json!(Map::from_iter(fields.chain([("timestamp".into(), json!(now))]))))
}

/// A part of a line is taken back, or it would spoil the next.
fn append(path: &Path, line: &str) -> io::Result<()> {
    let mut file = File::options().append(true).create(true).open(path)?;
    let length = file.metadata()?.len();
    file.write_all(line.as_bytes()).inspect_err(|_| _ = file.set_len(length))
}
