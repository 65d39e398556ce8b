//! One consumer's stream of messages.

use std::collections::VecDeque;
use std::rc::Rc;

use shardline_fiber::guard;
use shardline_transaction::feed::Timestamp;
use shardline_transaction::{Catalog, Client};
use shardline_value::{Lsn, Result, SqlError};

use super::decode::Decoder;
use super::fetch::{FeedPages, FeedRound};
use super::history::History;
use super::merge::Merge;
use super::page::Entry;
use super::switch::{FeedSwitch, Successors};
use super::{Change, Event, FeedMessage, Stored, lsn};
use crate::Settings;
use crate::cache::Database;
use crate::catalog::{Oid, Operation, Published, RowChange, Schema, SchemaRows, Table};

/// A batch ends after about so many bytes of events.
const BATCH_BYTES: usize = 16 << 10;

/// All that a stream begins with. Unlike that, it can be sent to another thread.
pub struct FeedStart {
    history: History,
    publications: Publications,
    position: Lsn,
    partition_count: usize,
}

pub struct FeedStream {
    merge: Merge,
    history: History,
    publications: Publications,
    decoder: Decoder,
    open: Option<Open>,
    /// Whether the consumer has asked for those of `pg_logical_emit_message`.
    pub takes_messages: bool,
    /// The transaction that has last said that it is row expiry's.
    expiry: Option<u128>,
    /// All that is before this position has been given.
    position: Lsn,
}

/// Each name that the consumer gave, with the publication that last had it. So a rename does not
/// leave the stream silently skipping changes.
struct Followed(Vec<(String, Oid)>);

impl Followed {
    fn ids_in(&mut self, schema: &Schema) -> Vec<Oid> {
        for (name, id) in &mut self.0 {
            // Expiry goes by this rule too. It does not know of an earlier release's renames.
            let mut all = schema.feed.publications.values();
            let followed = all.find(|it| schema.is_followed_as(it, std::slice::from_ref(name)));
            *id = followed.map_or(*id, |it| it.id);
        }
        self.0.iter().map(|it| it.1).collect()
    }
}

struct Publications {
    named: Followed,
    /// Those that its slot was read with before, while it has changes left from that time.
    earlier: Followed,
    /// The schema as the stream starts, until the stream has come to a later one.
    present: Option<SchemaRows>,
    /// The changes that lead up to that schema, and that the stream has yet to come to.
    later: VecDeque<Vec<RowChange>>,
    /// A change of schema from here on ends the part of the earlier ones. Until then they add nothing.
    until: Lsn,
}

impl Publications {
    /// Takes the schema at the stream's position, the changes since, and the present one.
    fn new(
        names: Vec<String>,
        FeedSwitch { earlier, until }: FeedSwitch,
        then: &Schema,
        later: impl Iterator<Item = Vec<RowChange>>,
        present: SchemaRows,
    ) -> Result<Self> {
        let now = present.schema(then.database)?;
        let find = |name: &String| {
            let id = match then.publication_named(name).or(now.publication_named(name)) {
                Ok(publication) => publication.id,
                // It was renamed or dropped before this position. `ids_in` finds it if it still exists.
                Err(_) if now.knows_publication(name) => Oid::default(),
                Err(error) => return Err(error),
            };
            Ok((name.clone(), id))
        };
        Ok(Publications {
            named: Followed(names.iter().map(find).collect::<Result<_>>()?),
            earlier: Followed(earlier.iter().map(|name| (name.clone(), Oid::default())).collect()),
            present: Some(present),
            later: later.filter(|_| !earlier.is_empty()).collect(),
            until,
        })
    }

    fn decoder(&mut self, database: Rc<Database>) -> Result<Decoder> {
        let (named, earlier) =
            (self.named.ids_in(&database.schema), self.earlier.ids_in(&database.schema));
        let names = self.named.0.iter().map(|it| it.0.clone()).collect();
        let id = database.schema.database;
        let present = || self.present.as_ref().map(|it| it.schema(id)).transpose();
        let later = &self.later;
        let successors = if earlier.is_empty() { None } else { present()? };
        let successors =
            successors.map(|it| Successors { database: Database::draft(&it), names, later });
        let stand_in = |then: &Database, table: &Table, other: &Published| {
            let successors =
                successors.as_ref().filter(|_| earlier.contains(&other.publication.id));
            successors.map_or(Ok(Vec::new()), |it| it.stand_ins(then, table, other))
        };
        let mended = |table| Ok(present()?.and_then(|it| agreed_columns(&it, &named, table)));
        Decoder::new(database, &named, stand_in, mended)
    }
}

/// Those that some publications send a table with, unless their lists differ.
fn agreed_columns(schema: &Schema, publications: &[Oid], table: Oid) -> Option<Vec<String>> {
    let Some(table) = schema.tables.get(&table) else { return Some(Vec::new()) };
    let named =
        schema.publications_of(table).filter(|it| publications.contains(&it.publication.id));
    let mut lists =
        named.map(|it| it.shown_as.column_names(&it.shown_as.published_columns(it.member)));
    let first = lists.next().unwrap_or_default();
    lists.all(|it| it == first).then(|| first.into_iter().map(String::from).collect())
}

pub struct FeedBatch {
    pub messages: Vec<(Lsn, FeedMessage)>,
    /// That of a consumer who has dealt with them.
    pub position: Lsn,
    /// Whether there is no more until it has had a round.
    pub is_last: bool,
}

/// The transaction that is being sent. It is begun only by its first row, so none is empty.
struct Open {
    timestamp: Timestamp,
    rows: u64,
}

impl FeedStart {
    /// `catalog` must have been current after the start was.
    pub async fn new(
        client: &Client,
        catalog: &Catalog,
        settings: &Settings,
        (publications, switch): (Vec<String>, FeedSwitch),
        position: Lsn,
    ) -> Result<FeedStart> {
        let start = lsn::timestamp_before(position);
        let (history, later) =
            History::with_future(client, catalog, settings.database, start).await?;
        let publications = guard(|| {
            let (then, now) = (history.database()?, SchemaRows::of(&catalog.rows));
            let later = later.into_iter().map(|(_, changes)| changes);
            let mut publications =
                Publications::new(publications, switch, &then.schema, later, now)?;
            publications.decoder(then).map(|_| publications)
        })??;
        let partition_count = client.partition_count() as usize;
        Ok(FeedStart { history, publications, position, partition_count })
    }
}

impl FeedStream {
    pub fn new(start: FeedStart) -> Result<FeedStream> {
        let FeedStart { history, mut publications, position, partition_count } = start;
        let decoder = guard(|| publications.decoder(history.database()?))??.following(None);
        Ok(FeedStream {
            merge: Merge::new(
                partition_count,
                lsn::timestamp_before(position),
                decoder.selection(),
            ),
            history,
            publications,
            decoder,
            open: None,
            takes_messages: false,
            expiry: None,
            position,
        })
    }

    /// It may have no messages.
    pub fn next_batch(&mut self) -> Result<FeedBatch> {
        let (mut batch, mut bytes) = (Vec::new(), 0);
        guard(|| {
            while bytes < BATCH_BYTES
                && let Some(entry) = self.merge.next()?
            {
                bytes += entry.bytes();
                self.end_before(entry.key.0, &mut batch);
                if let Some(message) = self.decode(&entry)? {
                    self.send(entry.key.0, message, &mut batch);
                }
            }
            Ok::<_, SqlError>(())
        })??;
        let given = self.merge.given_through();
        self.end_before(Timestamp(given.0 + 1), &mut batch);
        self.position = self.position.max(lsn::position_after(given));
        Ok(FeedBatch { messages: batch, position: self.position, is_last: bytes < BATCH_BYTES })
    }

    /// Its pages must be taken before the next batch.
    pub fn round(&mut self) -> FeedRound {
        self.merge.round()
    }

    /// Returns what can be fetched while these are decoded, for `FeedFetcher::ask`.
    pub fn take(&mut self, pages: FeedPages) -> Result<FeedRound> {
        self.merge.take(pages)?;
        Ok(self.merge.ask(true))
    }

    fn send(
        &mut self,
        timestamp: Timestamp,
        message: FeedMessage,
        batch: &mut Vec<(Lsn, FeedMessage)>,
    ) {
        let open = self.open.get_or_insert_with(|| {
            batch.push((lsn::of_row(timestamp, 0), FeedMessage::Begin(lsn::of_commit(timestamp))));
            Open { timestamp, rows: 0 }
        });
        open.rows += 1;
        batch.push((lsn::of_row(timestamp, open.rows), message));
    }

    fn end_before(&mut self, next: Timestamp, batch: &mut Vec<(Lsn, FeedMessage)>) {
        if let Some(Open { timestamp, .. }) = self.open.take_if(|open| open.timestamp < next) {
            let commit = FeedMessage::Commit(lsn::of_commit(timestamp));
            batch.push((lsn::position_after(timestamp), commit));
        }
    }

    fn decode<'e>(&mut self, entry: &'e Entry) -> Result<Option<FeedMessage>> {
        let transaction = Some(entry.key.1);
        match entry.event()? {
            Event::Row { table, change, .. } => {
                let stored = |(key, row): Stored<'e>| Some((&key[..], &row[..]));
                let operation = match change {
                    Change::Insert(_) => Operation::Insert,
                    Change::Delete(_) | Change::Expiry(_) => Operation::Delete,
                    _ => Operation::Update,
                };
                let is_expiry = matches!(change, Change::Expiry(_)) || self.expiry == transaction;
                let takes_halves = || self.decoder.takes_halves(table);
                let versions = match change {
                    Change::Insert(new) | Change::Return(new) => [None, stored(new)],
                    Change::Arrival(_, new) if takes_halves() => [None, stored(new)],
                    Change::Departure(_) if !takes_halves() => return Ok(None),
                    Change::Update(old, new) | Change::Arrival(old, new) => {
                        [stored(old), stored(new)]
                    }
                    Change::Delete(old)
                    | Change::Expiry(old)
                    | Change::Departure(old)
                    | Change::Withdrawal(old) => [stored(old), None],
                    Change::Addition(key) => {
                        let (old, new) = entry
                            .rows()
                            .ok_or_else(|| SqlError::internal("an addition has no values"))?;
                        [old, new].map(|row| Some((&key[..], row)))
                    }
                };
                return self.decoder.row(table, operation, versions, is_expiry);
            }
            Event::Truncate { tables, restarts_sequences } => {
                return Ok(self.decoder.truncate(&tables, restarts_sequences, false));
            }
            Event::CascadingTruncate { tables, restarts_sequences } => {
                return Ok(self.decoder.truncate(&tables, restarts_sequences, true));
            }
            Event::Schema(changes) => {
                self.history.redo(changes);
                self.publications.later.pop_front();
                if lsn::of_commit(entry.key.0) >= self.publications.until {
                    self.publications.present = None;
                }
                let decoder = self.publications.decoder(self.history.database()?)?;
                self.decoder = decoder.following(Some(&self.decoder));
                self.merge.select(self.decoder.selection());
            }
            Event::Message { database, prefix, content } => {
                return Ok(self
                    .decoder
                    .message(database, prefix, content)
                    .filter(|_| self.takes_messages));
            }
            Event::Expiry => self.expiry = transaction,
        }
        Ok(None)
    }
}
