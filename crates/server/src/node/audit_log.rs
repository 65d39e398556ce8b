//! The audit log's files: one for each day, with one JSON object on each line.
//!
//! A line is synced before what it tells of may go ahead. Its file is opened anew
//! each time, so an operator may ship and delete any of them, or their folder.

use std::fs::{DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{self, Receiver, Sender, TryRecvError};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use serde_json::{Map, json};
use shardline_value::Value;

const RETRY_PAUSE: Duration = Duration::from_secs(1);

static IS_FAILING: AtomicBool = AtomicBool::new(false);

pub fn is_audit_failing() -> bool {
    IS_FAILING.load(Relaxed)
}

struct Line {
    file: String,
    text: String,
    done: Sender<io::Result<()>>,
}

impl Line {
    fn new(fields: &[(&str, Value)], done: Sender<io::Result<()>>) -> Line {
        let now = humantime::format_rfc3339_micros(SystemTime::now()).to_string();
        Line { file: format!("{now:.10}.jsonl"), text: line_of(&now, fields), done }
    }
}

pub fn start(folder: PathBuf) -> Result<()> {
    create(&folder)
        .with_context(|| format!("could not open the audit log in {}", folder.display()))?;
    let (queue, lines) = mpsc::channel();
    std::thread::Builder::new().name("audit".into()).spawn(move || write_all(&folder, &lines))?;
    shardline_sql::turn_on_audit(Box::new(move |fields| {
        let (done, outcome) = mpsc::channel();
        queue.send(Line::new(fields, done)).map_err(io::Error::other)?;
        loop {
            match outcome.try_recv() {
                Ok(outcome) => return outcome,
                Err(TryRecvError::Empty) if shardline_fiber::wait() => {}
                Err(_) => return outcome.recv().map_err(io::Error::other)?,
            }
        }
    }));
    Ok(())
}

/// The lines that arrive during one sync share the next.
fn write_all(folder: &Path, lines: &Receiver<Line>) {
    while let Some(first) = next_line(lines) {
        let batch = Vec::from_iter([first].into_iter().chain(lines.try_iter()));
        for day in batch.chunk_by(|one, other| one.file == other.file) {
            let text = String::from_iter(day.iter().map(|it| &*it.text));
            let written = append(folder, &day[0].file, &text).map_err(|error| error.to_string());
            match (&written, IS_FAILING.swap(written.is_err(), Relaxed)) {
                (Err(error), false) => {
                    tracing::error!(%error, "could not write the audit log, so what it records is refused")
                }
                (Ok(()), true) => tracing::info!("the audit log can be written again"),
                _ => {}
            }
            day.iter().for_each(|it| _ = it.done.send(written.clone().map_err(io::Error::other)));
        }
    }
}

/// Load balancers send no clients to a node whose log is failing, so it tries again by itself.
fn next_line(lines: &Receiver<Line>) -> Option<Line> {
    if !is_audit_failing() {
        return lines.recv().ok();
    }
    let own = || Line::new(&[("event", "log_resumed".into())], mpsc::channel().0);
    Some(lines.recv_timeout(RETRY_PAUSE).unwrap_or_else(|_| own()))
}

fn create(folder: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(folder)
}

fn line_of(now: &str, fields: &[(&str, Value)]) -> String {
    let fields = fields.iter().filter_map(|(name, value)| {
        let value = match value {
            Value::Int(number) => json!(number),
            Value::Bool(flag) => json!(flag),
            Value::Json(text) => serde_json::from_str(text).ok()?,
            other => json!(other.as_str()?),
        };
        Some((name.to_string(), value))
    });
    format!("{}\n", json!(Map::from_iter(fields.chain([("timestamp".into(), json!(now))]))))
}

/// A failed write is taken back. A part of a line that a power cut has left is ended, or it would spoil the next.
fn append(folder: &Path, name: &str, lines: &str) -> io::Result<()> {
    create(folder)?;
    let mut file = File::options().read(true).append(true).create(true).open(folder.join(name))?;
    let length = file.metadata()?.len();
    if length == 0 {
        [folder, &folder.join("..")].iter().try_for_each(|it| File::open(it)?.sync_all())?;
    } else {
        let mut last = [0];
        file.read_exact_at(&mut last, length - 1)?;
        if last != *b"\n" {
            file.write_all(b"\n")?;
        }
    }
    file.write_all(lines.as_bytes()).inspect_err(|_| _ = file.set_len(length))?;
    file.sync_data()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_line_that_a_power_cut_has_torn_does_not_spoil_the_next() {
        let folder = tempfile::tempdir().unwrap();
        let file = folder.path().join("day");
        std::fs::write(&file, "{}\n{\"us").unwrap();
        (0..2).for_each(|_| append(folder.path(), "day", "{}\n").unwrap());
        assert_eq!(std::fs::read_to_string(file).unwrap(), "{}\n{\"us\n{}\n{}\n");
    }
}
