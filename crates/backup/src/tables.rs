//! Saves the rows of a database's tables, through several sessions at once.
//!
//! Each session takes one partition of one table at a time, and reads a large one by ranges of keys.
//! So a node holds only a few megabytes for each. A table's file gets its rows as they come.

use std::cell::{Cell, RefCell};
use std::pin::pin;

use anyhow::Result;
use futures_util::TryStreamExt;
use futures_util::future::{Either, join, select};
use shardline_client::{Cluster, Connection, Failure};
use tokio_postgres::error::SqlState;

use crate::archive::{Draft, Table};
use crate::snapshot::{Answer, Session};
use crate::writer::Writer;

const SESSIONS_A_NODE: usize = 4;
const MOST_SESSIONS: usize = 64;
/// Until a node refuses one.
const LARGE_PAGE_BYTES: u64 = 8 << 20;
/// A node that is full of rows still has a few times this much for its statements.
const PAGE_BYTES: u64 = 2 << 20;
/// About what a row takes in a result, beyond its text.
const ROW_OVERHEAD: u64 = 200;
/// Nothing is known yet of the rows' size, and every session of a node may ask at once.
const FIRST_PAGE_ROWS: u64 = 4;
/// How many times as many rows a page may have as the one before it.
const PAGE_GROWTH: u64 = 8;
const KEY: &str = "shardline_key.first";
/// Under this alias a table also has the hidden columns that its dump lists.
const ALIAS: &str = "shardline_stored";

/// A table that is being saved.
struct Saving<'a> {
    table: RefCell<&'a mut Table>,
    index: usize,
    /// None for a reference table.
    partitions: Option<i32>,
    unfinished: Cell<i32>,
    output: RefCell<Option<Writer>>,
    page_rows: Cell<u64>,
    page_bytes: Cell<u64>,
}

/// `partitions` has each table's number. Returns why some tables lack rows.
pub async fn save(
    cluster: &Cluster,
    mut first: Session<'_>,
    draft: &mut Draft,
    (tables, partitions): (&mut [Table], Vec<Option<i32>>),
) -> Result<Vec<String>> {
    let tables = tables.iter_mut().zip(partitions).enumerate();
    let tables = Vec::from_iter(tables.map(|(index, (table, partitions))| Saving {
        table: table.into(),
        index,
        partitions,
        unfinished: partitions.unwrap_or(1).into(),
        output: RefCell::default(),
        page_rows: FIRST_PAGE_ROWS.into(),
        page_bytes: LARGE_PAGE_BYTES.into(),
    }));
    let pieces = tables.iter().flat_map(|table| {
        (0..table.partitions.unwrap_or(1)).map(move |it| (table, table.partitions.map(|_| it)))
    });
    let progress = crate::progress("saving", pieces.clone().count() as u64);
    let (pieces, draft) = (RefCell::new(pieces), RefCell::new(draft));
    let unread = RefCell::new(Vec::new());

    let next = || pieces.borrow_mut().next();
    let work = async |session: &mut Session| {
        while let Some((saving, partition)) = next() {
            let name = saving.table.borrow().name.clone();
            progress.set_message(name.clone());
            if saving.output.borrow().is_none() {
                saving
                    .output
                    .replace(Some(Writer::start(draft.borrow().open_rows(saving.index)?)?));
            }
            let mut reader = Reader { session, saving, rows: Cell::new(0) };
            if let Err(why) = reader.read(partition).await? {
                unread.borrow_mut().push(crate::flaw(cluster.database(), &name, why));
            }
            if saving.unfinished.replace(saving.unfinished.get() - 1) == 1 {
                let writer = saving.output.take().expect("it has been opened");
                draft.borrow_mut().close(writer.finish()?)?;
            }
            progress.inc(1);
        }
        anyhow::Ok(())
    };

    let snapshot = first.snapshot;
    if snapshot.is_exported() {
        let count = MOST_SESSIONS.min(SESSIONS_A_NODE * cluster.node_count());
        let workers = (0..count).map(|_| async { work(&mut snapshot.another_session()).await });
        let mut second = snapshot.another_session();
        // Until another node has a session, the first one's loss would end the snapshot.
        if !tables.is_empty() {
            second.ping().await?;
        }
        match select(pin!(join(first.keep(), second.keep())), pin!(crate::until_failure(workers)))
            .await
        {
            Either::Left((_, workers)) => workers.await?,
            Either::Right((saved, _)) => saved?,
        };
    } else {
        work(&mut first).await?;
        // It may have read under locks. What it read is then final only once it has committed.
        first.commit().await?;
    }
    Ok(unread.take())
}

/// Copies one partition's rows into a table's file.
struct Reader<'a, 'b, 'c> {
    session: &'a mut Session<'b>,
    saving: &'a Saving<'c>,
    /// So far.
    rows: Cell<u64>,
}

fn is_too_big(error: &tokio_postgres::Error) -> bool {
    matches!(Failure::from(error), Failure::NoRoom(_))
        || error.code() == Some(&SqlState::PROGRAM_LIMIT_EXCEEDED)
}

impl Reader<'_, '_, '_> {
    /// Gives back a failure that the rows themselves have caused.
    async fn read(&mut self, partition: Option<i32>) -> Result<Result<(), String>> {
        let (name, columns) = {
            let Table { name, columns, .. } = &**self.saving.table.borrow();
            (format!("{name} {ALIAS}"), columns.clone())
        };
        let read = match partition {
            Some(partition) => self.read_partition(&name, &columns, partition).await?,
            None => self.copy_all(&format!("SELECT {columns} FROM {name}")).await?.map(|()| None),
        };
        let is_of_data = |code: &SqlState| code.code().starts_with("22");
        Ok(match read {
            Ok(Some(count)) if count != self.rows.get() => {
                Err(format!("only {} of a partition's {count} rows were found", self.rows.get()))
            }
            Ok(_) => Ok(()),
            Err(error) if is_too_big(&error) || error.code().is_some_and(is_of_data) => {
                Err(Failure::from(error).to_string())
            }
            Err(error) => return Err(error.into()),
        })
    }

    /// Returns how many rows there are to be, if it has gone by ranges.
    async fn read_partition(
        &mut self,
        name: &str,
        columns: &str,
        partition: i32,
    ) -> Answer<Option<u64>> {
        let whole = format!("FROM {name} TABLESAMPLE partition({partition})");
        let count = self.ask_for(&format!("SELECT count(*)::text {whole}")).await?;
        let count = count.ok().flatten().and_then(|it| it.parse().ok()).unwrap_or(0);
        if count >= self.saving.page_rows.get() {
            let keyed = format!("FROM {name} TABLESAMPLE keyed_partition({partition})");
            match self.copy_ranges(columns, &keyed, count).await? {
                // Not every type of key can be written as a bound.
                _ if self.rows.get() == 0 => {}
                copied => return Ok(copied.map(|()| Some(count))),
            }
        }
        Ok(self.copy_all(&format!("SELECT {columns} {whole}")).await?.map(|()| None))
    }

    async fn copy_ranges(&mut self, columns: &str, source: &str, count: u64) -> Answer<()> {
        let (mut low, mut above) = (None, "true".to_owned());
        loop {
            let rows = self.saving.page_rows.get() * 3 / 4;
            let bound = format!("SELECT {KEY} {source} WHERE {above} ORDER BY 1 OFFSET {rows}");
            let bound = format!("SELECT quote_literal(first) FROM ({bound} LIMIT 1) k");
            let high = match self.ask_for(&bound).await? {
                Ok(high) => high.filter(|it| Some(it) != low.as_ref()),
                Err(error) => return Ok(Err(error)),
            };
            let (range, is_last) = match (&high, &low) {
                (Some(high), _) => (format!("{above} AND {KEY} <= {high}"), false),
                (None, None) => return Ok(Ok(())),
                (None, Some(_)) => (above, true),
            };
            let copied = self.copy_all(&format!("SELECT {columns} {source} WHERE {range}")).await?;
            if copied.is_err() || self.rows.get() == count {
                return Ok(copied);
            } else if is_last {
                let nulls = format!("SELECT {columns} {source} WHERE ({range}) IS NULL");
                return self.copy_all(&nulls).await;
            }
            above = format!("{KEY} > {}", high.as_deref().unwrap_or_default());
            low = high;
        }
    }

    /// For a query that gives at most one text.
    async fn ask_for(&mut self, query: &str) -> Answer<Option<String>> {
        let ask = async |connection: &Connection| {
            Ok(connection.query_typed(query, &[]).await?.first().and_then(|row| row.get(0)))
        };
        match self.session.ask(false, &ask).await? {
            Err(error) if is_too_big(&error) => self.session.ask(true, &ask).await,
            answer => Ok(answer),
        }
    }

    /// Asks for a page, then for all the rest, and if a node has no room for that, for more pages.
    /// The last resort is to wait until it has room for one row.
    /// A snapshot gives rows in the same order each time.
    async fn copy_all(&mut self, query: &str) -> Answer<()> {
        let Saving { page_rows, page_bytes, .. } = self.saving;
        let (first, mut limit, mut is_alone) = (self.rows.get(), Some(page_rows.get()), false);
        let mut may_take_rest = true;
        loop {
            let (before, bytes) = (self.rows.get(), Cell::new(0));
            match self.copy(query, (first, limit), is_alone, &bytes).await? {
                Ok(()) => {
                    let rows = self.rows.get() - before;
                    let taken = bytes.get() + ROW_OVERHEAD * rows;
                    if let Some(fitting) = (rows * page_bytes.get()).checked_div(taken) {
                        page_rows.set(fitting.clamp(1, PAGE_GROWTH * page_rows.get().max(rows)));
                    }
                    if limit.is_none_or(|it| rows < it) {
                        return Ok(Ok(()));
                    }
                    limit = (!std::mem::take(&mut may_take_rest)).then(|| page_rows.get());
                    is_alone = false;
                }
                Err(error) if is_too_big(&error) && !is_alone => {
                    page_bytes.set(PAGE_BYTES);
                    page_rows.set(limit.map_or(page_rows.get(), |it| it.div_ceil(2)));
                    (is_alone, may_take_rest) = (limit == Some(1), false);
                    limit = Some(page_rows.get());
                }
                Err(error) => return Ok(Err(error)),
            }
        }
    }

    /// Goes on with a query whose rows began at `first`. It adds to `bytes`.
    async fn copy(
        &mut self,
        query: &str,
        (first, limit): (u64, Option<u64>),
        is_alone: bool,
        bytes: &Cell<u64>,
    ) -> Answer<()> {
        let (saving, count, end) = (self.saving, &self.rows, limit.map(|it| self.rows.get() + it));
        let copy = async |connection: &Connection| {
            let limit = end.map_or("ALL".into(), |end| (end - count.get()).to_string());
            let offset = count.get() - first;
            let statement = format!("COPY ({query} OFFSET {offset} LIMIT {limit}) TO STDOUT");
            let mut rows = pin!(connection.copy_out(&statement).await?);
            while let Some(row) = rows.try_next().await? {
                saving.write(&row)?;
                count.update(|it| it + 1);
                bytes.update(|it| it + row.len() as u64);
            }
            Ok(())
        };
        self.session.ask(is_alone, copy).await
    }
}

impl Saving<'_> {
    fn write(&self, row: &[u8]) -> Result<()> {
        let table = &mut **self.table.borrow_mut();
        (table.rows, table.bytes) = (table.rows + 1, table.bytes + row.len() as u64);
        self.output.borrow_mut().as_mut().expect("it has been opened").write(row)
    }
}
