//! The schema as of a position in the feed.
//!
//! No old schema is stored. Each change of the schema is an event with the catalog's rows before and
//! after, so a reader undoes those since its position, and then redoes them as it comes to them.

use std::rc::Rc;
use std::time::Duration;

use shardline_transaction::feed::{Position, Timestamp};
use shardline_transaction::{Catalog, Client, PartitionId};
use shardline_value::Result;

use super::merge::invalidated;
use super::page::Selection;
use super::{Event, Operation};
use crate::cache::Database;
use crate::catalog::{Oid, RowChange, Schema, SchemaRows};

const PAGE_BYTES: usize = 1 << 20;
const RETRY_INTERVAL: Duration = Duration::from_millis(20);

pub struct History {
    rows: SchemaRows,
    database: Oid,
}

impl History {
    /// `catalog` must be at least as new as `start`.
    pub async fn at(
        client: &Client,
        catalog: &Catalog,
        database: Oid,
        start: Timestamp,
    ) -> Result<History> {
        Ok(History::with_future(client, catalog, database, start).await?.0)
    }

    /// Also returns the changes since, each with its timestamp.
    pub async fn with_future(
        client: &Client,
        catalog: &Catalog,
        database: Oid,
        start: Timestamp,
    ) -> Result<(History, Vec<(Timestamp, Vec<RowChange>)>)> {
        let end = Position::after(Operation::now(client).await?);
        let (mut after, mut later) = (Position::after(start), Vec::new());
        while after < end {
            let cursor = (PartitionId::SYSTEM, after);
            let page = Operation::read(client, cursor, PAGE_BYTES, Selection::default()).await?;
            let mut page = page.map(|it| it.ok_or_else(invalidated)).transpose()?;
            for entry in page.as_mut().map_or(Ok(Vec::new()), |it| it.take_all())? {
                if let Event::Schema(changes) = entry.event()? {
                    later.push((entry.key.0, changes));
                }
            }
            after = page.as_ref().map_or(after, |page| page.through);
            if after < end && page.is_none_or(|page| !page.is_full) {
                client.rest(RETRY_INTERVAL).await;
            }
        }
        // It does not matter which of these the catalog has, since each row ends as the first found it.
        let mut rows = SchemaRows::of(&catalog.rows);
        later.iter().flat_map(|it| &it.1).rev().for_each(|change| rows.undo(change.clone()));
        Ok((History { rows, database }, later))
    }

    pub fn redo(&mut self, changes: Vec<RowChange>) {
        changes.into_iter().for_each(|change| self.rows.redo(change));
    }

    pub fn database(&self) -> Result<Rc<Database>> {
        let schema: Schema = self.rows.schema(self.database)?;
        Ok(Rc::new(Database::new(Default::default(), schema, 0)))
    }
}
