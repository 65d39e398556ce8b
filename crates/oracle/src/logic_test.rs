//! sqllogictest files: statements, each followed by what PostgreSQL answered.
//!
//! Errors are compared by SQLSTATE. Each named `connection` is a session of its own.

use std::path::Path;

use anyhow::{Result, anyhow};
use postgres::Client;
use sqllogictest::{
    DB, DBOutput, DefaultColumnType, MakeConnection, Record, Runner, default_column_validator,
    default_normalizer, default_validator,
};

use crate::answer::{Answer, Refusal};

/// Runs a whole file, and describes each record that went otherwise.
pub fn run(file: &Path, connect: impl FnMut() -> Client) -> Result<Vec<String>> {
    let mut runner = runner(connect);
    let records: Vec<Record<_>> = sqllogictest::parse_file(file)?;
    let failures = records.into_iter().filter_map(|record| runner.run(record).err());
    Ok(failures.map(|failure| failure.display(false).to_string()).collect())
}

/// Rewrites a file's expected results with the answers of the server.
pub fn record(file: &Path, connect: impl FnMut() -> Client) -> Result<()> {
    let mut runner = runner(connect);
    let update = runner.update_test_file(
        file,
        " ",
        default_validator,
        default_normalizer,
        default_column_validator,
    );
    futures_executor::block_on(update).map_err(|error| anyhow!("{error}"))?;
    let recorded = std::fs::read_to_string(file)?;
    Ok(std::fs::write(file, recorded.lines().map(by_sql_state).collect::<String>())?)
}

/// The runner records an error's message, which starts with its code.
fn by_sql_state(line: &str) -> String {
    match line.split(' ').collect::<Vec<_>>()[..] {
        [kind @ ("statement" | "query"), "error", code, _, ..] => {
            format!("{kind} error ({code})\n")
        }
        _ => format!("{line}\n"),
    }
}

fn runner(
    mut connect: impl FnMut() -> Client,
) -> Runner<Session, impl MakeConnection<Conn = Session>> {
    Runner::new(move || std::future::ready(Ok(Session(connect()))))
}

struct Session(Client);

impl DB for Session {
    type Error = Refusal;
    type ColumnType = DefaultColumnType;

    fn run(&mut self, sql: &str) -> Result<DBOutput<DefaultColumnType>, Refusal> {
        let Answer { columns, rows, count } = Answer::simple(&mut self.0, sql)?;
        let Some(columns) = columns else { return Ok(DBOutput::StatementComplete(count)) };
        let shown = |field: Option<String>| match field {
            None => "NULL".into(),
            Some(text) if text.is_empty() => "(empty)".into(),
            Some(text) => text,
        };
        let rows = rows.into_iter().map(|row| row.into_iter().map(shown).collect()).collect();
        Ok(DBOutput::Rows { types: vec![DefaultColumnType::Text; columns.len()], rows })
    }

    fn error_sql_state(refusal: &Refusal) -> Option<String> {
        Some(refusal.code.clone())
    }
}
