//! Rows that fit no partition. A key that reads OIDs gives other values after a restore, and a table
//! that is partitioned by hash cannot be given a default partition.

use std::cell::Cell;

use anyhow::Result;
use shardline_client::{Failure, RetryingConnection};

use crate::archive::Table;
use crate::restore::Steps;

/// A plain table for those of one partitioned table. It is made for the first of them.
pub struct Strays<'a> {
    steps: &'a Steps,
    source: &'a Table,
    name: String,
    count: Cell<u64>,
}

impl<'a> Strays<'a> {
    pub fn new(steps: &'a Steps, index: usize, source: &'a Table) -> Strays<'a> {
        Strays { steps, source, name: format!("table_{index}"), count: Cell::new(0) }
    }

    pub fn are_cause_of(failure: &Failure) -> bool {
        failure.to_string().starts_with("no partition of relation ")
    }

    /// Takes lines of `COPY` text.
    pub async fn add(&self, loader: &mut RetryingConnection, lines: &[&[u8]]) -> Result<()> {
        if lines.is_empty() {
            return Ok(());
        }
        let name = format!("{}.{}", self.steps.namespace, self.name);
        let create = format!("CREATE TABLE IF NOT EXISTS {name} (LIKE {})", self.source.name);
        loader.commit_once(&self.steps.next_marker(), &create, None).await?;
        let table = Table { name, columns: self.source.columns.clone(), ..Table::default() };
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
        Ok(Some(format!("{count} of its rows now fit no partition, and are in {home}.{name}")))
    }
}
