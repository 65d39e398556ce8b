//! Plain tables for the rows that cannot go back into their own, where no role is granted them.

use std::cell::Cell;

use anyhow::Result;
use shardline_client::{Failure, RetryingConnection};

use crate::archive::Table;
use crate::restore::Steps;
use crate::statement::items;

/// Holds some of one table's rows. It is made for the first of them.
pub struct Strays<'a> {
    steps: &'a Steps,
    source: &'a Table,
    name: String,
    /// Whether its columns have the source's types. Otherwise they are `text`, which takes any row.
    is_typed: bool,
    count: Cell<u64>,
}

impl<'a> Strays<'a> {
    /// For the rows that fit no partition. A key that reads OIDs gives other values after a restore,
    /// and a table that is partitioned by hash cannot be given a default partition.
    pub fn unfit(steps: &'a Steps, index: usize, source: &'a Table) -> Strays<'a> {
        Strays {
            steps,
            source,
            name: format!("table_{index}"),
            is_typed: true,
            count: Cell::new(0),
        }
    }

    /// For those that their table refuses, or that have no table.
    pub fn refused(steps: &'a Steps, index: usize, source: &'a Table) -> Strays<'a> {
        let name = format!("refused_{index}");
        Strays { name, is_typed: false, ..Strays::unfit(steps, index, source) }
    }

    pub fn are_unfit_by(failure: &Failure) -> bool {
        failure.to_string().starts_with("no partition of relation ")
    }

    /// Takes lines of the source's file.
    pub async fn add(&self, loader: &mut RetryingConnection, lines: &[&[u8]]) -> Result<()> {
        let Some(first) = lines.first() else { return Ok(()) };
        let name = format!("{}.{}", self.steps.namespace, self.name);
        let definition = match self.is_typed {
            true => format!("LIKE {}", self.source.name),
            false => {
                // An earlier release has not saved the names.
                let names = items(&self.source.columns);
                let name = |at| {
                    names.get(at).map_or(format!("column_{}", at + 1), |it: &&str| it.to_string())
                };
                let fields = 0..first.split(|&byte| byte == b'\t').count();
                Vec::from_iter(fields.map(|at| name(at) + " text")).join(", ")
            }
        };
        let create = format!("CREATE TABLE IF NOT EXISTS {name} ({definition})");
        loader.commit_once(&self.steps.next_marker(), &create, None).await?;
        let columns = if self.is_typed { self.source.columns.clone() } else { String::new() };
        let table = Table { name, columns, ..Table::default() };
        let rows = Some(lines.concat().into());
        loader.commit_once(&self.steps.next_marker(), &table.copy_statement(), rows).await?;
        self.count.update(|count| count + lines.len() as u64);
        Ok(())
    }

    /// Takes it out of the restore's own schema, where nobody was granted it. Says where the rows are.
    pub async fn keep(&self, server: &mut RetryingConnection) -> Result<Option<String>> {
        let (draft, name, count) = (&self.steps.namespace, &self.name, self.count.get());
        if count == 0 {
            return Ok(None);
        }
        let home = format!("strays_of_{draft}");
        let keep = format!(
            "CREATE SCHEMA IF NOT EXISTS {home}; ALTER TABLE {draft}.{name} SET SCHEMA {home}"
        );
        server.commit_once(&self.steps.next_marker(), &keep, None).await?;
        let why = if self.is_typed { "now fit no partition" } else { "could not go into it" };
        Ok(Some(format!("{count} of its rows {why}, and are in {home}.{name}")))
    }
}
