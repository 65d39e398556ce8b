//! Runs generated statements on our server and on PostgreSQL, and compares each answer.
//!
//! Each seed is a scenario of its own: new tables, a few hundred statements, then a comparison of
//! all that the tables hold. Our server may refuse a statement with 0A000, and then PostgreSQL does
//! not run it either. Any other difference is reported.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

use anyhow::{Result, ensure};
use postgres::Client;

use crate::Reference;
use crate::answer::{Answer, Refusal};
use crate::generator::{SECRET, Statement};

#[derive(Default)]
pub struct Report {
    pub statements: usize,
    /// Those that both servers answered with the same error.
    pub errors: usize,
    /// Those that returned or changed at least one row.
    pub with_rows: usize,
    /// How often each message came with 0A000.
    pub unsupported: BTreeMap<String, usize>,
    pub differences: Vec<String>,
}

/// `nodes` are connections to our server; the scenario moves between them. `log` sees every
/// statement before it is sent.
pub fn compare(
    nodes: &mut [Client],
    reference: &Reference,
    scenario: fn(u64) -> Vec<Statement>,
    seeds: Range<u64>,
    mut log: impl FnMut(&str),
) -> Result<Report> {
    let mut report = Report::default();
    for seed in seeds {
        reference.reset()?;
        let mut postgres = [reference.connect()?, reference.connect()?];
        let (mut node, mut diverged) = (0, false);
        for (index, statement) in scenario(seed).iter().enumerate() {
            diverged &= !statement.starts_afresh;
            if diverged && !statement.cleans_up || statement.is_elsewhere && nodes.len() == 1 {
                continue;
            }
            log(&statement.to_string());
            if !statement.in_block && !diverged {
                node = index % nodes.len();
            }
            let session = usize::from(statement.is_elsewhere);
            let ours = &mut nodes[(node + session) % nodes.len()];
            if let Some(difference) = report.judge(statement, ours, &mut postgres[session])? {
                report
                    .differences
                    .push(format!("seed {seed}, statement {index}: {statement}\n{difference}"));
                // From here on the two hold different rows, and every answer would differ.
                diverged |= statement.writes || statement.in_block;
            }
        }
    }
    Ok(report)
}

impl Report {
    fn judge(
        &mut self,
        statement: &Statement,
        ours: &mut Client,
        theirs: &mut Client,
    ) -> Result<Option<String>> {
        self.statements += 1;
        let ours = ask(ours, statement);
        if let Err(refusal) = &ours {
            ensure!(!refusal.code.is_empty(), "{}, in {statement}", refusal.message);
            if refusal.code == "0A000" {
                *self.unsupported.entry(refusal.message.clone()).or_default() += 1;
                // Any error aborts a transaction block.
                let _ = theirs.batch_execute("SELECT 1 / 0");
                return Ok(None);
            }
        }
        let theirs = ask(theirs, statement);
        match (&ours, &theirs) {
            (Ok(ours), Ok(theirs)) if ours == theirs => {
                self.with_rows += usize::from(ours.count > 0)
            }
            (Err(ours), Err(theirs))
                if same_error(&ours.code, &theirs.code, statement)
                    && (theirs.detail.contains(SECRET) || !ours.detail.contains(SECRET)) =>
            {
                self.errors += 1
            }
            _ => return Ok(Some(describe(ours, theirs))),
        }
        Ok(None)
    }
}

fn ask(client: &mut Client, statement: &Statement) -> Result<Answer, Refusal> {
    let answer = match (&statement.input, &statement.parameters) {
        (Some(input), _) => Answer::copy(client, &statement.sql, input)?,
        (None, None) => Answer::simple(client, &statement.sql)?,
        (None, Some(parameters)) => Answer::extended(client, &statement.sql, parameters)?,
    };
    Ok(if statement.ordered { answer } else { answer.sorted() })
}

/// A write may break several rules at once, and which one it meets first is not defined.
fn same_error(ours: &str, theirs: &str, statement: &Statement) -> bool {
    let is_broken_rule = |code: &str| code.starts_with("23") || code == "21000";
    ours == theirs || statement.writes && is_broken_rule(ours) && is_broken_rule(theirs)
}

/// Shows only the rows that the other side lacks.
fn describe(ours: Result<Answer, Refusal>, theirs: Result<Answer, Refusal>) -> String {
    let side = |this: &Result<Answer, Refusal>, other: &Result<Answer, Refusal>| match this {
        Err(refusal) => format!("{refusal} {}", refusal.detail),
        Ok(Answer { columns, rows, count }) => {
            let extra =
                rows.iter().filter(|row| !other.as_ref().is_ok_and(|o| o.rows.contains(row)));
            format!("{count} rows of {columns:?}, with {:?}", extra.take(3).collect::<Vec<_>>())
        }
    };
    format!("  ours:   {}\n  theirs: {}", side(&ours, &theirs), side(&theirs, &ours))
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        for difference in &self.differences {
            writeln!(f, "{difference}\n")?;
        }
        for (message, count) in &self.unsupported {
            writeln!(f, "{count:6} refused: {message}")?;
        }
        write!(
            f,
            "{} statements: {} with rows, {} with the same error, {} refused, {} differences",
            self.statements,
            self.with_rows,
            self.errors,
            self.unsupported.values().sum::<usize>(),
            self.differences.len(),
        )
    }
}
