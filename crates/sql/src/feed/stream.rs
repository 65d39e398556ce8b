//! One consumer's stream of messages.

use std::rc::Rc;

use shardline_fiber::guard;
use shardline_transaction::feed::{Span, Timestamp};
use shardline_transaction::replication::ClusterVersion;
use shardline_transaction::{Catalog, Client};
use shardline_value::{Lsn, Result, SqlError};

use super::decode::Decoder;
use super::history::History;
use super::lsn::{Numbering, Place};
use super::merge::{Merge, invalidated};
use super::outbox::Entry;
use super::retention::has_all_after;
use super::{Change, Event, FeedMessage, Stored, lsn};
use crate::Settings;
use crate::cache::Database;
use crate::catalog::{Oid, Operation, Schema};

/// A batch ends after about so many bytes of events.
const BATCH_BYTES: usize = 512 << 10;

pub struct FeedStream {
    merge: Merge,
    history: History,
    publications: Publications,
    decoder: Decoder,
    client: Client,
    numbering: Numbering,
    open: Option<Open>,
    /// The last that has been sent, but for its commit. If it proves the last of its generation, it ends
    /// with that, so that a consumer who acknowledges only commits lets it be trimmed.
    ending: Option<Open>,
    /// Where the consumer began. It has the earlier commits of that generation, which are only counted.
    start: Lsn,
    /// Whether one of those was the consumer's, and the count has yet to be checked.
    has_skipped: bool,
    /// The transaction that has last said that it is row expiry's.
    expiry: Option<u128>,
    /// All that is before this position has been given.
    position: Lsn,
}

/// Each name that the consumer gave, with the publication that last had it. So a rename does not
/// leave the stream silently skipping changes.
struct Publications(Vec<(String, Oid)>);

impl Publications {
    fn decoder(&mut self, database: Rc<Database>) -> Result<Decoder> {
        for (name, id) in &mut self.0 {
            *id = database.schema.publication_named(name).map_or(*id, |it| it.id);
        }
        Decoder::new(database, &Vec::from_iter(self.0.iter().map(|it| it.1)))
    }
}

pub struct FeedBatch {
    pub messages: Vec<(Lsn, FeedMessage)>,
    /// That of a consumer who has dealt with them.
    pub position: Lsn,
}

/// The transaction that is being sent. It is begun only by its first row, so none is empty.
struct Open {
    commit: (Timestamp, u128),
    place: Place,
    rows: u64,
}

impl FeedStream {
    /// `catalog` must have been current after the start was.
    pub async fn new(
        client: &Client,
        catalog: &Catalog,
        settings: &Settings,
        publications: Vec<String>,
        position: Lsn,
    ) -> Result<FeedStream> {
        let start = lsn::timestamp_before(position);
        let history = History::at(client, catalog, settings.database, start).await?;
        let (publications, decoder) = guard(|| {
            let (then, now) =
                (history.database()?, Schema::load(&catalog.rows, settings.database)?);
            let find = |name: String| {
                let id = then.schema.publication_named(&name).or(now.publication_named(&name))?.id;
                Ok((name, id))
            };
            let found = publications.into_iter().map(find).collect::<Result<_>>()?;
            let mut publications = Publications(found);
            publications.decoder(then).map(|it| (publications, it.following(None)))
        })??;
        let merge = Merge::new(client, start, decoder.selection());
        Ok(FeedStream {
            merge,
            history,
            publications,
            decoder,
            client: client.clone(),
            numbering: Numbering::default(),
            open: None,
            ending: None,
            start: position,
            has_skipped: false,
            expiry: None,
            position,
        })
    }

    /// It may have no messages.
    pub async fn next_batch(&mut self) -> Result<FeedBatch> {
        let (mut batch, mut bytes) = (Vec::new(), 0);
        while bytes < BATCH_BYTES
            && let Some(entry) = self.merge.next()
        {
            bytes += entry.bytes();
            let commit = (entry.key.0, entry.key.1);
            self.end_before(commit, &mut batch);
            if self.open.is_none() {
                let place = self.numbering.place(commit.0);
                if !place.is_before(self.start) {
                    self.check_count().await?;
                }
                self.open = Some(Open { commit, place, rows: 0 });
            }
            if let Some(message) = guard(|| self.decode(&entry))?? {
                self.send(message, &mut batch);
            }
        }
        if bytes == 0 {
            self.merge.fetch().await?;
        }
        let given = self.merge.given_through();
        self.end_before((Timestamp(given.0 + 1), 0), &mut batch);
        let reached = lsn::position_of_snapshot(given.whole_generations());
        if reached > self.position {
            self.check_count().await?;
            self.position = reached;
        }
        Ok(FeedBatch { messages: batch, position: self.position })
    }

    /// Had a node dropped other tables' commits of the first generation, too many might have been skipped.
    async fn check_count(&mut self) -> Result<()> {
        let start = lsn::timestamp_before(self.start);
        if self.has_skipped && !Box::pin(has_all_after(&self.client, start)).await? {
            return Err(invalidated());
        }
        self.has_skipped = false;
        Ok(())
    }

    fn send(&mut self, message: FeedMessage, batch: &mut Vec<(Lsn, FeedMessage)>) {
        let Some(Open { commit, place, rows }) = &mut self.open else { return };
        if place.is_before(self.start) {
            return self.has_skipped |= Span::of(commit.0).is_some() && place.end() != self.start;
        } else if *rows == 0 {
            let last = self.ending.take().map(|it| it.place);
            batch.extend(last.map(|it| (it.end(), FeedMessage::Commit(it.commit))));
            self.position = last.map_or(self.position, |it| it.end().max(self.position));
            batch.push((place.row(0), FeedMessage::Begin(place.commit)));
        }
        *rows += 1;
        batch.push((place.row(*rows), message));
    }

    fn end_before(&mut self, next: (Timestamp, u128), batch: &mut Vec<(Lsn, FeedMessage)>) {
        let ended = self.open.take_if(|open| open.commit < next).filter(|it| it.rows > 0);
        self.ending = ended.or(self.ending.take());
        // Before that, a partition's clock may stay within one generation for long.
        let can_wait = self.client.cluster_version() >= ClusterVersion::RELEASE_0_4;
        let is_last = |it: &Open| it.commit.0.end_of_generation() < next.0;
        if let Some(it) = self.ending.take_if(|it| is_last(it) || !can_wait) {
            let end = match can_wait {
                true => lsn::position_after(it.commit.0),
                false => it.place.end(),
            };
            batch.push((end, FeedMessage::Commit(it.place.commit)));
            self.position = self.position.max(end);
        }
    }

    fn decode<'e>(&mut self, entry: &'e Entry) -> Result<Option<FeedMessage>> {
        let transaction = Some(entry.key.1);
        let Some(event) = entry.event()? else { return Ok(None) };
        match event {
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
                            .rows
                            .as_ref()
                            .ok_or_else(|| SqlError::internal("an addition has no values"))?;
                        [old, new].map(|row| Some((&key[..], &row[..])))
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
                let decoder = self.publications.decoder(self.history.database()?)?;
                self.decoder = decoder.following(Some(&self.decoder));
                self.merge.select(self.decoder.selection());
            }
            Event::Expiry => self.expiry = transaction,
        }
        Ok(None)
    }
}
