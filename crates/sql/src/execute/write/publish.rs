//! Putting a transaction's changes in the outboxes, for the change feed.

use std::collections::BTreeMap;

use serde_bytes::Bytes;
use shardline_transaction::feed::Room;
use shardline_transaction::{Claim, CommandId, PartitionId};
use shardline_value::Value;

use crate::cache::Relation;
use crate::catalog::{Oid, Operation, SCHEMA_SPACE, Schema};
use crate::execute::remote::access::{Access, Place, ROWS_AN_ACCESS, Spot, Verb};
use crate::execute::{Change, Flow, Run, breathe};
use crate::feed::{self, Event, Order};
use crate::session::{Slot, Slots};
use crate::{error, job};

impl Run {
    /// For a job that is sent on: where its events come among the transaction's.
    pub(crate) fn order_for_job(&self) -> Option<CommandId> {
        self.may_publish().then(|| self.txn.new_command().ok()).flatten()
    }

    #[inline]
    pub(crate) fn may_publish(&self) -> bool {
        !self.view.unscoped().schema.feed.publications.is_empty()
    }

    /// Ends a job, so that its rows fit their database, and what it has published costs no slot its place.
    pub(crate) async fn make_room_for_writes(&self) -> Flow<()> {
        if self.writes.is_overdrawn.get() {
            Box::pin(self.ask_for_size()).await?;
        }
        if !self.view.unscoped().schema.feed.history.is_empty()
            && let Some(bytes) = self.txn.doubtful_event_bytes()?
        {
            Box::pin(self.wait_for_room(bytes)).await?;
        }
        Ok(())
    }

    async fn wait_for_room(&self, bytes: usize) -> Flow<()> {
        let error = match self.txn.wait_for_outbox(bytes).await? {
            Room::TooBig if Box::pin(self.is_too_big_for_slots()).await? => {
                error!(PROGRAM_LIMIT_EXCEEDED, "transaction is too big for the change feed")
                    .with_detail("Its changes would take over half of a node's --max-feed-bytes.")
                    .with_hint("Change published tables in smaller transactions.")
            }
            Room::Full => error!(OUT_OF_MEMORY, "the change feed is full").with_detail(
                "A node is over --max-feed-bytes, and an unavailable partition holds the feed up.",
            ),
            Room::Enough | Room::TooBig => return Ok(()),
        };
        Err(error.into())
    }

    /// For an encoded event, in the partition that is to keep it.
    pub(crate) async fn publish_here(&self, event: &[u8]) -> Flow<()> {
        let is_shared = self.here == Some(PartitionId::SYSTEM) && feed::table_of(event).is_none();
        if !is_shared {
            self.txn.publish(event);
        } else if !self.txn.publish_shared(event)? {
            if Box::pin(self.valid_slots()).await?.is_empty() {
                return Ok(Box::pin(self.txn.wait_for_shared_room()).await?);
            }
            let detail = "Those that a slot has not acknowledged take half of --max-feed-bytes.";
            return Err(error!(PROGRAM_LIMIT_EXCEEDED, "too many changes of schema in the feed")
                .with_detail(detail)
                .with_hint("Let the slot that is furthest behind catch up, or drop it.")
                .into());
        }
        Ok(())
    }

    /// Those that are there to be lost.
    async fn valid_slots(&self) -> Flow<Vec<Slot>> {
        let Some(sessions) = self.engine.sessions() else { return Ok(Vec::new()) };
        let all = Slots::new(&sessions, None).list().await?;
        Ok(all.into_iter().filter(|slot| !slot.is_lost).collect())
    }

    /// Whether too many of the transaction's changes are of tables that a slot may read.
    async fn is_too_big_for_slots(&self) -> Flow<bool> {
        let (slots, own) = (self.valid_slots().await?, self.database());
        // It may have dropped a table since it wrote there, or taken it out of a publication.
        let committed = self.engine.database(&self.txn.client().catalog(), own.schema.database)?;
        let is_read_in = |schema: &Schema, id| {
            let table = schema.tables.get(&Oid(id))?;
            Some(slots.iter().any(|slot| slot.may_read(schema, table)))
        };
        let is_read = |id| {
            let [now, before] = [&own, &committed].map(|it| is_read_in(&it.schema, id));
            now.or(before) != Some(false) || before == Some(true)
        };
        Ok(!slots.is_empty() && self.txn.is_too_big_for(is_read))
    }

    fn encode_event(&self, event: &Event) -> Flow<Vec<u8>> {
        let Order(command, number) = self.writes.order.get();
        self.writes.order.set(match self.is_coordinator {
            true => Order(self.txn.new_command()?, 0),
            false => Order(command, number + 1),
        });
        Ok(job::encode(&(self.writes.order.get(), event)))
    }

    /// For an event that is no row's. It goes to the system partition, unless any will do.
    pub async fn publish(&self, event: &Event<'_>) -> Flow<()> {
        let anywhere = self.here.filter(|_| matches!(event, Event::Expiry));
        let place = Place::Partition(anywhere.unwrap_or(PartitionId::SYSTEM));
        let access = Access::publish(self.encode_event(event)?);
        self.exchange(vec![(place, access)]).await.map(drop)
    }

    fn row_event(&self, relation: &Relation, key: &[u8], change: feed::Change) -> Flow<Vec<u8>> {
        let hash = relation.table.hash_of_value_in_key(key).map(|hash| hash as u32);
        let is_moved = matches!(
            change,
            feed::Change::Update((old, _), (new, _)) | feed::Change::Arrival((old, _), (new, _))
                if old != new
        );
        let hash = hash.filter(|_| !is_moved);
        self.encode_event(&Event::Row { table: relation.table.id, hash, change })
    }

    /// For an insert, or with the row as it was, an update.
    pub(super) fn put_event(
        &self,
        relation: &Relation,
        key: &[u8],
        old: Option<&[u8]>,
        new: &[u8],
    ) -> Flow<Vec<u8>> {
        let stored = |row| (Bytes::new(key), Bytes::new(row));
        let change = match old {
            Some(old) => feed::Change::Update(stored(old), stored(new)),
            None => feed::Change::Insert(stored(new)),
        };
        self.row_event(relation, key, change)
    }

    #[cold]
    pub(super) fn publish_addition(
        &self,
        relation: &Relation,
        key: &[u8],
        claims: &[Claim],
    ) -> Flow<()> {
        let event = self.row_event(relation, key, feed::Change::Addition(Bytes::new(key)))?;
        self.txn.publish_addition(relation.table.space, key, claims, &event);
        Ok(())
    }

    /// The accesses that publish a batch of changes, each beside its row.
    pub(super) async fn events_for(
        &self,
        relation: &Relation,
        changes: &[Change<'_>],
        is_expiry: bool,
    ) -> Flow<Vec<(Place, Access)>> {
        if is_expiry
            && changes.iter().all(|it| it.new.is_none())
            && !self.view.unscoped().schema.publishes_expiry(&relation.table)
        {
            return Ok(Vec::new());
        }
        let (mut accesses, handover) = (Vec::new(), Handover::of(relation, changes));
        let is_split = handover.is_some();

        let leaving = (0..changes.len()).filter(|&at| is_split && changes[at].old.is_some());
        let rest = (0..changes.len()).map(|at| handover.as_ref().map_or(at, |it| it.order[at]));
        let rest = rest.filter(|&at| !is_split || changes[at].new.is_some());
        for (at, is_leaving) in leaving.map(|at| (at, true)).chain(rest.map(|at| (at, false))) {
            let change = &changes[at];
            let is_withdrawn = handover.as_ref().is_some_and(|it| it.is_stuck[at]);
            let [old, new] = [change.old, change.new].map(|values| {
                let (spot, mut row) = (Spot::of_row(self, relation, values?), Vec::new());
                relation.append_row(values?, &mut row);
                Some((spot, row))
            });
            let [before, after] = [&old, &new]
                .map(|it| it.as_ref().map(|(spot, row)| (Bytes::new(&spot.key), Bytes::new(row))));
            let (operation, change) = match (before, after) {
                (None, Some(new)) => (Operation::Insert, feed::Change::Insert(new)),
                (Some(old), Some(_)) if is_withdrawn && is_leaving => {
                    (Operation::Update, feed::Change::Withdrawal(old))
                }
                (Some(_), Some(new)) if is_withdrawn => {
                    (Operation::Update, feed::Change::Return(new))
                }
                (Some(old), Some(_)) if is_leaving => {
                    (Operation::Update, feed::Change::Departure(old))
                }
                (Some(old), Some(new)) if is_split => {
                    (Operation::Update, feed::Change::Arrival(old, new))
                }
                (Some(old), Some(new)) => (Operation::Update, feed::Change::Update(old, new)),
                (Some(old), None) if is_expiry => (Operation::Delete, feed::Change::Expiry(old)),
                (Some(old), None) => (Operation::Delete, feed::Change::Delete(old)),
                (None, None) => continue,
            };
            if let Some((spot, _)) = new.as_ref().filter(|_| !is_leaving).or(old.as_ref())
                && (relation.published.contains(&operation)
                    || operation == Operation::Update && changes[at].alters(&relation.table.key))
            {
                let place = Place::Partition(spot.place.outbox());
                accesses
                    .push((place, Access::publish(self.row_event(relation, &spot.key, change)?)));
            }
            breathe!(self, ROWS_AN_ACCESS);
        }
        Ok(accesses)
    }
}

impl Access {
    fn publish(event: Vec<u8>) -> Access {
        Access { space: SCHEMA_SPACE, key: Vec::new(), verb: Verb::Publish(event) }
    }
}

/// How a subscriber, which checks each row as it comes, can apply a batch in which one row takes a
/// unique value that another gives up, as in `SET id = id + 1`.
struct Handover {
    /// The positions of the changes, each after those whose values it takes.
    order: Vec<usize>,
    /// By position: whether it must give up its old values before all, since no order would do.
    is_stuck: Vec<bool>,
}

impl Handover {
    /// `None` if any order will do.
    fn of(relation: &Relation, changes: &[Change]) -> Option<Handover> {
        let count = Some(changes.len()).filter(|&count| count > 1)?;
        // Each pair is a change that takes a value, and the one that frees it.
        let (mut needs, mut overlapping) = (Vec::new(), Vec::new());
        for index in &relation.table.indexes {
            let altered = changes.iter().zip(0..).filter(|(it, _)| it.alters(&index.columns));
            if index.excludes() && altered.clone().count() > 1 {
                // Its values can clash without being equal.
                overlapping.extend(altered.map(|(_, at)| at));
            } else if !index.kind.allows_duplicates() {
                let distinct = &index.columns[index.clashing_nulls..];
                let value = |row: Option<&[Value]>| {
                    let row = row.filter(|row| distinct.iter().all(|&it| !row[it].is_null()))?;
                    Some(relation.index_prefix(index, row))
                };
                let freed = altered.clone().filter_map(|(it, at)| Some((value(it.old)?, at)));
                let freed = BTreeMap::from_iter(freed);
                let takers = altered.filter(|_| !freed.is_empty());
                needs
                    .extend(takers.filter_map(|(it, at)| Some((at, *freed.get(&value(it.new)?)?))));
            }
        }
        if needs.is_empty() && overlapping.is_empty() {
            return None;
        }
        let mut handover = Handover { order: Vec::new(), is_stuck: vec![false; count] };
        overlapping.into_iter().for_each(|at: usize| handover.is_stuck[at] = true);
        let mut awaited = vec![Vec::new(); count];
        needs.into_iter().filter(|it| it.0 != it.1).for_each(|(at, other)| awaited[at].push(other));
        handover.sort(awaited);
        Some(handover)
    }

    /// A depth-first search. A change that is needed again before it is placed closes a cycle.
    fn sort(&mut self, mut awaited: Vec<Vec<usize>>) {
        let (mut is_seen, mut is_placed) = (vec![false; awaited.len()], vec![false; awaited.len()]);
        for first in 0..awaited.len() {
            let is_new = !std::mem::replace(&mut is_seen[first], true);
            let mut path = Vec::from_iter(is_new.then_some(first));
            while let Some(&at) = path.last() {
                match awaited[at].pop() {
                    Some(other) if !std::mem::replace(&mut is_seen[other], true) => {
                        path.push(other)
                    }
                    Some(other) => self.is_stuck[other] |= !is_placed[other],
                    None => {
                        is_placed[at] = true;
                        self.order.extend(path.pop());
                    }
                }
            }
        }
    }
}
