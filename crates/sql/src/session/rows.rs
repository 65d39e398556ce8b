//! The rows behind advisory locks, notifications, slots, lockouts and expiry's pauses and permits, and the jobs that read
//! and write them.
//!
//! They are ordinary rows in a space that no table has, so they are replicated, locked and moved
//! like any others, but no split takes them. A lock's queue is in the first partition that its key
//! had. The rest is in the system partition, so that a lease goes in one transaction with all that
//! depends on it.

use std::rc::Rc;
use std::time::Instant;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use shardline_store::{Batch, Space};
use shardline_transaction::replication::NodeId;
use shardline_transaction::{
    Abort, Catalog, FIRST_ENGINE_SPACE, Failure, Mode, PartitionId, PartitionMap, Txn,
};
use shardline_value::key::distribution_hash;
use shardline_value::{Lsn, Result};

use super::lease::Lease;
use super::notify::Notification;
use super::queue::{self, Entry, KeyKind, LockKey};
use super::slots::SlotReader;
use super::{Sessions, Slot};
use crate::catalog::{Oid, Schema};
use crate::execute::Flow;
use crate::expiry::{Pause, PauseCause, PauseEdit, Permissions, Permit, SlotChange};
use crate::job::{self, Job};
use crate::{Reply, SqlEngine, Timeline, bail, error, refuse};

/// Its number is the schema's in the catalog, whose spaces are apart from the partitions'.
pub(super) const SPACE: Space = FIRST_ENGINE_SPACE;
const MOST_FETCHED_BYTES: usize = 1 << 20;
/// How much of these a partition of a full node may have.
const BYTES_WHEN_FULL: usize = 16 << 10;
const SYSTEM_BYTES_WHEN_FULL: usize = 1 << 20;
/// A commit that notifies more locks all subscriptions as one range, since each range slows others.
const MANY_CHANNELS: usize = 32;

/// Each encodes as a prefix of the keys that share its first fields.
#[derive(Serialize)]
enum Key<'a> {
    Queue(LockKey),
    Lease(NodeId),
    /// Followed by a node.
    Listeners(&'a str),
    /// Followed by a timestamp and a pid.
    Mailbox(NodeId),
    /// Followed by a name.
    Slots,
    /// Followed by a database and a cause. Since cluster version 4.
    Pauses,
    /// Followed by a slot's name. Since cluster version 5.
    Quiet,
    /// Followed by the name of a slot, which may be gone. Since cluster version 5.
    Starts,
    /// Followed by a table. Since cluster version 6.
    Permits,
    /// Followed by a [`SlotChange`]. Since cluster version 6.
    SlotChanges,
    /// Since cluster version 6.
    Timeline,
    /// A role's latest wrong passwords. Since cluster version 7.
    Failures(Oid),
    /// A slot's last reader. Since cluster version 7.
    Reader(&'a str),
}

#[derive(Deserialize, Serialize)]
pub enum Operation {
    /// Adds an entry to a lock's queue, unless it is there. Answered by who is in its way.
    Enqueue {
        key: LockKey,
        entry: Entry,
        may_wait: bool,
    },
    /// Answered by the entries that this grants.
    Dequeue {
        key: LockKey,
        entry: Entry,
    },
    /// Answered by the node's [`Mail`], or by nothing if its lease is gone.
    Sync(Sync),
    /// Answered by whether the lease stands.
    Check(Lease),
    Revoke(Lease),
    /// The last work of a transaction. Answered by who has been sent mail, or by nothing if the
    /// lease that the transaction relies on is gone.
    Finish {
        lease: Option<Lease>,
        notifications: Vec<Notification>,
        /// Only the previous release uses it.
        time: i64,
        pid: u32,
    },
    /// Locks them. It fails after a `MarkSlots`, since consumers would queue behind it while it waited.
    ListSlots,
    /// Replaces the first by the second. Answered by whether the slot was the first.
    SwapSlot(String, Box<[Option<Slot>; 2]>),
    /// The slots as they are committed, without waiting or locking.
    PeekSlots,
    /// Says that its transaction may change slots, and then stay open.
    MarkSlots,
    /// The pauses of expiry, without waiting or locking. Since cluster version 4.
    PeekPauses,
    /// Since cluster version 4.
    EditPauses(Vec<PauseEdit>),
    /// As `SwapSlot`, and makes the edits if that succeeds. Since cluster version 4.
    SwapSlotAndPauses(String, Box<[Option<Slot>; 2]>, Vec<PauseEdit>),
    /// Says that a slot's holder has had nothing to send between its position and this one.
    /// Since cluster version 5.
    NoteQuiet(String, Entry, Lsn),
    /// As `PeekSlots`, but their positions pass what `NoteQuiet` has said. Since cluster version 5.
    PeekDelivered,
    /// The names and first positions of the slots that were made beside an inherited one. Since cluster version 5.
    PeekStarts,
    /// Answered by [`Permissions`], without waiting or locking. Since cluster version 6.
    PeekPermissions,
    /// Also removes what is kept for the tables and databases that are gone. Since cluster version 6.
    EditPermits {
        given: Vec<Permit>,
        gone: Vec<Oid>,
    },
    /// Records a [`SlotChange`] of a database. Since cluster version 6.
    EndPermits(Oid),
    /// As `SwapSlot`, and then `EndPermits` if that succeeds. Since cluster version 6.
    SwapSlotAndEndPermits(String, Box<[Option<Slot>; 2]>, Oid),
    /// Answered by a list of at most one [`Timeline`]. Since cluster version 6.
    PeekTimeline,
    /// Answered by a [`super::Lockout`]. It touches no row. Since cluster version 6.
    CountPassword(super::lockout::PasswordAttempt),
    /// The same, by the role's row. Since cluster version 7.
    StorePassword(super::lockout::PasswordAttempt),
    /// Deletes that row. Since cluster version 7.
    ForgetFailures(Oid),
    /// As `EndPermits`, unless this reader continues the slot's last. Since cluster version 7.
    NoteReader {
        slot: String,
        database: Oid,
        reader: SlotReader,
        was_read: bool,
    },
    /// Says what the consumer of a slot's holder has. Since cluster version 7.
    NoteReceived(String, Entry, SlotReader),
}

#[derive(Deserialize, Serialize)]
pub struct Sync {
    pub lease: Lease,
    pub is_new: bool,
    /// Tells a late request from the one that has replaced it.
    pub round: u64,
    pub listen: Vec<String>,
    pub unlisten: Vec<String>,
    /// The keys of mail that has been delivered.
    pub delivered: Vec<Vec<u8>>,
}

/// The rows of a mailbox, each of one transaction.
pub type Mail = Vec<(Vec<u8>, Vec<Notification>)>;

pub(super) fn failures_key(role: Oid) -> Vec<u8> {
    job::encode(&Key::Failures(role))
}

pub(super) fn timeline_key() -> Vec<u8> {
    job::encode(&Key::Timeline)
}

/// Those among a partition's rows, with their keys.
pub(super) fn slots_in(rows: &shardline_store::Rows) -> impl Iterator<Item = (Vec<u8>, Slot)> {
    let start = job::encode(&Key::Slots);
    let end = end_of(&start);
    let all = rows.tree(SPACE).range(&start, Some(&end));
    Vec::from_iter(all.filter_map(|(key, row)| Some((key.to_vec(), job::decode(row).ok()?))))
        .into_iter()
}

/// What a restore applies to a partition's rows, so that no table expires a row until it is resumed.
/// Only the system partition has a catalog, and so gets any change.
pub fn pause_expiry_after_restore(rows: &shardline_store::Rows) -> Batch {
    let mut batch = Batch::new();
    for (database, mut tables) in Schema::expiring_tables(&Catalog::stored_in(rows).rows) {
        let cause = PauseCause::Requested;
        let key = pause_key(database, &cause);
        let stored = rows.tree(SPACE).get(&key).and_then(|it| job::decode::<Pause>(it).ok());
        tables.extend(stored.into_iter().flat_map(|it| it.tables));
        batch.put(SPACE, &key, &job::encode(&Pause { database, cause, tables }));
    }
    batch
}

fn pause_key(database: Oid, cause: &PauseCause) -> Vec<u8> {
    job::encode(&(Key::Pauses, database, cause))
}

impl Operation {
    pub fn into_job(self) -> Vec<u8> {
        Job::Session(Box::new(self)).alone()
    }

    fn partition(&self, map: PartitionMap) -> PartitionId {
        match self {
            Operation::Enqueue { key, .. } | Operation::Dequeue { key, .. } => {
                map.permanent_partition_of(distribution_hash(&key.number.into()))
            }
            _ => PartitionId::SYSTEM,
        }
    }

    pub async fn run(self, txn: &Txn, engine: &SqlEngine) -> Flow<Vec<u8>> {
        let partition = self.partition(txn.partition_map());
        if txn.here() != Some(partition) {
            return txn.call(partition, self.into_job()).await.map_err(crate::execute::stop);
        }
        let rows = Rows(txn);
        Ok(match self {
            Operation::Enqueue { key, entry, may_wait } => {
                // Reading or dropping a slot frees memory, and a session locks few of them.
                if key.kind != KeyKind::Slot {
                    rows.check_room()?;
                }
                let enqueue = |queue: &mut _| queue::enqueue(queue, entry, may_wait);
                job::encode(&rows.edit_queue(key, enqueue).await?)
            }
            Operation::Dequeue { key, entry } => {
                job::encode(&rows.edit_queue(key, |queue| queue::dequeue(queue, entry)).await?)
            }
            Operation::Sync(sync) => job::encode(&rows.sync(sync).await?),
            Operation::Check(lease) => job::encode(&rows.stands(lease, Mode::Shared).await?),
            Operation::MarkSlots => {
                job::encode(&rows.get::<()>(&job::encode(&Key::Slots), Mode::Shared).await?)
            }
            Operation::ListSlots => {
                if txn.is_locked(SPACE, &job::encode(&Key::Slots), Mode::Exclusive)? {
                    bail!(OBJECT_IN_USE, "a transaction is changing replication slots");
                }
                let all = rows.list::<Slot>(&job::encode(&Key::Slots)).await?;
                job::encode(&Vec::from_iter(all.into_iter().map(|(_, slot)| slot)))
            }
            Operation::PeekSlots => job::encode(&rows.peek::<Slot>(Key::Slots).await?),
            Operation::PeekPauses => job::encode(&rows.peek::<Pause>(Key::Pauses).await?),
            Operation::NoteQuiet(name, holder, end) => {
                if rows.holds_slot(&name, holder).await? {
                    rows.set(&job::encode(&(Key::Quiet, &name)), Some(&(&name, end))).await?;
                }
                Vec::new()
            }
            Operation::NoteReader { slot, database, reader, was_read } => {
                job::encode(&Box::pin(rows.note_reader(&slot, database, reader, was_read)).await?)
            }
            Operation::NoteReceived(name, holder, reader) => {
                job::encode(&Box::pin(rows.note_received(&name, holder, reader)).await?)
            }
            Operation::CountPassword(attempt) => {
                let Some(sessions) = engine.sessions() else { refuse!("a node without sessions") };
                job::encode(&sessions.lockouts.borrow_mut().count(attempt, Instant::now()))
            }
            Operation::StorePassword(attempt) => {
                let Some(sessions) = engine.sessions() else { refuse!("a node without sessions") };
                job::encode(&attempt.count_in(&rows, &sessions).await?)
            }
            Operation::ForgetFailures(role) => {
                job::encode(&rows.delete(&failures_key(role)).await?)
            }
            Operation::PeekTimeline => job::encode(&rows.peek::<Timeline>(Key::Timeline).await?),
            Operation::PeekStarts => job::encode(&rows.peek::<(String, Lsn)>(Key::Starts).await?),
            Operation::PeekDelivered => job::encode(&rows.peek_delivered().await?),
            // In this order, a slot that is dropped meanwhile is seen either as itself or as its change.
            Operation::PeekPermissions => job::encode(&Permissions {
                slots: rows.peek_delivered().await?,
                pauses: rows.peek(Key::Pauses).await?,
                permits: rows.peek(Key::Permits).await?,
                slot_changes: rows.peek(Key::SlotChanges).await?,
            }),
            Operation::EditPermits { given, gone } => {
                Box::pin(rows.edit_permits(given, gone)).await.map(|()| Vec::new())?
            }
            Operation::EndPermits(database) => {
                Box::pin(rows.end_permits(database)).await.map(|()| Vec::new())?
            }
            Operation::SwapSlotAndEndPermits(name, versions, database) => {
                let is_swapped = rows.swap_slot(&name, *versions, Vec::new()).await?;
                if is_swapped {
                    Box::pin(rows.end_permits(database)).await?;
                }
                job::encode(&is_swapped)
            }
            Operation::EditPauses(edits) => rows.edit_pauses(edits).await.map(|()| Vec::new())?,
            Operation::SwapSlot(name, versions) => {
                job::encode(&rows.swap_slot(&name, *versions, Vec::new()).await?)
            }
            Operation::SwapSlotAndPauses(name, versions, edits) => {
                job::encode(&rows.swap_slot(&name, *versions, edits).await?)
            }
            Operation::Revoke(lease) => {
                if rows.stands(lease, Mode::Exclusive).await? {
                    rows.forget(lease.node).await?;
                }
                Vec::new()
            }
            // Its block has given way during its commit. A snapshot lacks later leases and listeners.
            Operation::Finish { .. } if txn.serves_snapshot() => Err(Abort::Mispredicted)?,
            Operation::Finish { lease: Some(lease), .. }
                if !rows.stands(lease, Mode::Shared).await? =>
            {
                job::encode(&None::<Vec<Lease>>)
            }
            Operation::Finish { notifications, pid, .. } => {
                job::encode(&Some(rows.post(&notifications, pid).await?))
            }
        })
    }
}

impl Sessions {
    /// Runs an operation as a transaction of its own.
    pub(super) async fn submit<T: DeserializeOwned>(
        self: &Rc<Self>,
        operation: Operation,
    ) -> Result<T> {
        let partition = operation.partition(self.client.partition_map());
        let changes_slot = matches!(
            operation,
            Operation::SwapSlot(..)
                | Operation::SwapSlotAndPauses(..)
                | Operation::SwapSlotAndEndPermits(..)
        );
        match self.client.submit(partition, operation.into_job()).await {
            Ok(reply) => job::decode(&reply),
            Err(Failure::Error(reply)) if let Some(error) = Reply::decode(&reply).error => {
                Err(error)
            }
            // The effects of the others end with their sessions, or are taken back.
            Err(Failure::Unknown { .. }) if changes_slot => Err(error!(
                TRANSACTION_RESOLUTION_UNKNOWN,
                "could not learn whether the replication slot was changed"
            )),
            Err(_) => {
                Err(error!(SERIALIZATION_FAILURE, "partition {} is unavailable", partition.0)
                    .with_detail(
                        "It holds advisory locks, notifications or slots that the statement needs.",
                    ))
            }
        }
    }
}

/// The first key after all that begin with a prefix.
fn end_of(prefix: &[u8]) -> Vec<u8> {
    let mut end = prefix[..=prefix.iter().rposition(|&byte| byte < u8::MAX).unwrap_or(0)].to_vec();
    end.last_mut().into_iter().for_each(|last| *last += 1);
    end
}

/// The prefix of all subscriptions.
fn every_channel() -> Vec<u8> {
    job::encode(&Key::Listeners(""))[..1].to_vec()
}

pub(super) struct Rows<'a>(pub &'a Txn);

impl Rows<'_> {
    /// These rows soon go, and work that frees memory may need them. So a full node takes a few.
    fn check_room(&self) -> Result<()> {
        let has_many = |here| {
            let most =
                if here == PartitionId::SYSTEM { SYSTEM_BYTES_WHEN_FULL } else { BYTES_WHEN_FULL };
            self.0.client().size_of(here, SPACE).1 + self.0.written_here() > most
        };
        if self.0.memory_is_short() && self.0.here().is_none_or(has_many) {
            return Err(crate::full::no_room_for("the lock or notification", self.0));
        }
        Ok(())
    }

    pub(super) async fn get<T: DeserializeOwned>(&self, key: &[u8], mode: Mode) -> Flow<Option<T>> {
        Ok(self.0.get(SPACE, key, mode).await?.map(|row| job::decode(&row)).transpose()?)
    }

    pub(super) async fn set(&self, key: &[u8], value: Option<&impl Serialize>) -> Flow<()> {
        let (old, new) = (self.0.get(SPACE, key, Mode::Exclusive).await?, value.map(job::encode));
        match new {
            _ if old.as_deref() == new.as_deref() => {}
            Some(new) => self.0.put(SPACE, key, &new),
            None => self.0.delete(SPACE, key),
        }
        Ok(())
    }

    async fn delete(&self, key: &[u8]) -> Flow<()> {
        self.set(key, None::<&()>).await
    }

    /// The rows whose keys begin with a prefix.
    async fn list<T: DeserializeOwned>(&self, prefix: &[u8]) -> Flow<Vec<(Vec<u8>, T)>> {
        let end = end_of(prefix);
        let cursor = self.0.scan(SPACE, prefix, Some(&end), Mode::Shared).await?;
        let rows = cursor.collect(usize::MAX).await?.into_iter();
        Ok(rows.map(|(key, row)| Ok((key, job::decode(&row)?))).collect::<Result<_>>()?)
    }

    /// The same without their keys, and without waiting or locking.
    async fn peek<T: DeserializeOwned>(&self, prefix: Key<'_>) -> Flow<Vec<T>> {
        let start = job::encode(&prefix);
        let end = end_of(&start);
        let cursor = self.0.scan_unlocked(SPACE, &start, Some(&end)).await?;
        let rows = cursor.collect(usize::MAX).await?;
        Ok(rows.iter().map(|(_, row)| job::decode(row)).collect::<Result<_>>()?)
    }

    async fn peek_delivered(&self) -> Flow<Vec<Slot>> {
        // In this order, a note is never older than its slot's reader.
        let mut slots = self.peek::<Slot>(Key::Slots).await?;
        for (name, end) in self.peek::<(String, Lsn)>(Key::Quiet).await? {
            slots.iter_mut().filter(|it| it.name == name).for_each(|it| it.pass_quiet(end));
        }
        Ok(slots)
    }

    async fn holds_slot(&self, name: &str, holder: Entry) -> Flow<bool> {
        let slot = self.get::<Slot>(&job::encode(&(Key::Slots, name)), Mode::Shared).await?;
        Ok(slot.is_some_and(|it| it.is_held_by(holder)))
    }

    async fn note_reader(
        &self,
        slot: &str,
        database: Oid,
        reader: SlotReader,
        was_read: bool,
    ) -> Flow<()> {
        let key = job::encode(&Key::Reader(slot));
        match self.get::<SlotReader>(&key, Mode::Exclusive).await? {
            Some(last) if last.is_continued_by(&reader) => return Ok(()),
            None if !was_read => {}
            _ => self.end_permits(database).await?,
        }
        self.set(&key, Some(&reader)).await
    }

    async fn note_received(&self, slot: &str, holder: Entry, mut reader: SlotReader) -> Flow<()> {
        let key = job::encode(&Key::Reader(slot));
        if self.holds_slot(slot, holder).await? {
            if let Some(last) = self.get::<SlotReader>(&key, Mode::Exclusive).await? {
                reader.has_through = reader.has_through.max(last.has_through);
            }
            self.set(&key, Some(&reader)).await?;
        }
        Ok(())
    }

    async fn swap_slot(
        &self,
        name: &str,
        [old, new]: [Option<Slot>; 2],
        edits: Vec<PauseEdit>,
    ) -> Flow<bool> {
        let key = job::encode(&(Key::Slots, name));
        let is_as_expected = self.get(&key, Mode::Exclusive).await? == old;
        if is_as_expected {
            self.set(&key, new.as_ref()).await?;
            if let [None, Some(start)] = [&old, &new].map(|it| it.as_ref()?.position) {
                Box::pin(self.note_start(name, start)).await?;
            }
            if old.as_ref().zip(new.as_ref()).is_none_or(|it| it.1.position.is_none()) {
                self.delete(&job::encode(&Key::Reader(name))).await?;
            }
            if !old.zip(new).is_some_and(|(old, new)| old.has_reader_of(&new)) {
                self.delete(&job::encode(&(Key::Quiet, name))).await?;
            }
            self.edit_pauses(edits).await?;
        }
        Ok(is_as_expected)
    }

    /// A snapshot's position cannot be signed, so it is kept until every inherited slot has passed it.
    async fn note_start(&self, name: &str, start: Lsn) -> Flow<()> {
        let slots = self.peek::<Slot>(Key::Slots).await?;
        for (name, start) in self.peek::<(String, Lsn)>(Key::Starts).await? {
            let key = job::encode(&(Key::Starts, name));
            if !slots.iter().any(|it| it.may_doubt(start))
                && !self.0.is_locked(SPACE, &key, Mode::Exclusive)?
            {
                self.delete(&key).await?;
            }
        }
        if slots.iter().any(|it| it.may_doubt(start)) {
            self.set(&job::encode(&(Key::Starts, name)), Some(&(name, start))).await?;
        }
        Ok(())
    }

    async fn edit_pauses(&self, edits: Vec<PauseEdit>) -> Flow<()> {
        for edit in edits {
            let adds = matches!(edit, PauseEdit::Add(_));
            let (PauseEdit::Add(mut pause) | PauseEdit::Remove(mut pause)) = edit;
            let key = pause_key(pause.database, &pause.cause);
            let old = self.get::<Pause>(&key, Mode::Exclusive).await?;
            let old = old.map(|it| it.tables).unwrap_or_default();
            pause.tables = if adds { &old | &pause.tables } else { &old - &pause.tables };
            self.set(&key, Some(&pause).filter(|it| !it.tables.is_empty())).await?;
        }
        Ok(())
    }

    async fn edit_permits(&self, given: Vec<Permit>, gone: Vec<Oid>) -> Flow<()> {
        for permit in given {
            self.set(&job::encode(&(Key::Permits, permit.table)), Some(&permit)).await?;
        }
        for id in gone {
            self.delete(&job::encode(&(Key::Permits, id))).await?;
            self.forget_slot_changes(id).await?;
        }
        Ok(())
    }

    async fn end_permits(&self, database: Oid) -> Flow<()> {
        self.forget_slot_changes(database).await?;
        let change = SlotChange { database, time: self.0.tick().0 };
        self.set(&job::encode(&(Key::SlotChanges, &change)), Some(&change)).await
    }

    /// Leaves those that an open transaction is removing already.
    async fn forget_slot_changes(&self, database: Oid) -> Flow<()> {
        for change in self.peek::<SlotChange>(Key::SlotChanges).await? {
            let key = job::encode(&(Key::SlotChanges, &change));
            if change.database == database && !self.0.is_locked(SPACE, &key, Mode::Exclusive)? {
                self.delete(&key).await?;
            }
        }
        Ok(())
    }

    /// The first of a node's mail. It passes over no sender, so all nodes get theirs in one order.
    /// To lock the mailbox would be to hold up later senders while it waits for a slow one.
    async fn fetch(&self, node: NodeId) -> Flow<Mail> {
        let prefix = job::encode(&Key::Mailbox(node));
        let end = end_of(&prefix);
        let mut cursor = self.0.scan_committed(SPACE, &prefix, &end).await?;
        let (mut mail, mut bytes) = (Vec::new(), 0);
        while let Some(batch) = cursor.next_batch().await? {
            for (key, row) in batch.rows() {
                mail.push((key.to_vec(), job::decode(row)?));
                bytes += key.len() + row.len();
                if bytes > MOST_FETCHED_BYTES {
                    return Ok(mail);
                }
            }
        }
        Ok(mail)
    }

    async fn edit_queue<T>(
        &self,
        key: LockKey,
        edit: impl FnOnce(&mut queue::Queue) -> T,
    ) -> Flow<T> {
        let key = job::encode(&Key::Queue(key));
        let mut queue: queue::Queue = self.get(&key, Mode::Exclusive).await?.unwrap_or_default();
        let result = edit(&mut queue);
        self.set(&key, Some(&queue).filter(|queue| !queue.is_empty())).await?;
        Ok(result)
    }

    async fn stands(&self, lease: Lease, mode: Mode) -> Flow<bool> {
        Ok(self.get(&job::encode(&Key::Lease(lease.node)), mode).await? == Some(lease))
    }

    /// Deletes a node's lease, its subscriptions and its mail.
    async fn forget(&self, node: NodeId) -> Flow<()> {
        self.delete(&job::encode(&Key::Lease(node))).await?;
        for (key, (lease, _)) in self.list::<(Lease, u64)>(&every_channel()).await? {
            if lease.node == node {
                self.delete(&key).await?;
            }
        }
        for (key, ()) in self.list(&job::encode(&Key::Mailbox(node))).await? {
            self.delete(&key).await?;
        }
        Ok(())
    }

    async fn sync(&self, sync: Sync) -> Flow<Option<Mail>> {
        let Sync { lease, round, .. } = sync;
        if sync.is_new {
            self.forget(lease.node).await?;
            self.set(&job::encode(&Key::Lease(lease.node)), Some(&lease)).await?;
        } else if !self.stands(lease, Mode::Shared).await? {
            return Ok(None);
        }
        let subscription = |channel| job::encode(&(Key::Listeners(channel), lease.node));
        for channel in &sync.listen {
            self.set(&subscription(channel), Some(&(lease, round))).await?;
        }
        for channel in &sync.unlisten {
            let since = self.get::<(Lease, u64)>(&subscription(channel), Mode::Exclusive).await?;
            if since.is_some_and(|(_, since)| since < round) {
                self.delete(&subscription(channel)).await?;
            }
        }
        for key in &sync.delivered {
            self.delete(key).await?;
        }
        Ok(Some(self.fetch(lease.node).await?))
    }

    /// Each transaction writes keys of its own, so senders never wait for each other. They go by
    /// the partition's logical clock, which no time of day and no failover can set back.
    async fn post(&self, notifications: &[Notification], pid: u32) -> Flow<Vec<Lease>> {
        let mut listeners = rustc_hash::FxHashMap::<String, Vec<(Vec<u8>, Lease)>>::default();
        let mut mail = std::collections::BTreeMap::<Lease, Vec<&Notification>>::new();
        for notification in notifications {
            let channel = notification.qualified_channel();
            if !listeners.contains_key(&channel) {
                if listeners.len() == MANY_CHANNELS {
                    let all = every_channel();
                    self.0.scan(SPACE, &all, Some(&end_of(&all)), Mode::Shared).await?;
                }
                let prefix = job::encode(&Key::Listeners(&channel));
                listeners.insert(channel.clone(), self.list(&prefix).await?);
            }
            for (_, lease) in &listeners[&channel] {
                mail.entry(*lease).or_default().push(notification);
            }
        }
        let time = self.0.tick().0;
        for (lease, notifications) in &mail {
            self.check_room()?;
            let key = job::encode(&(Key::Mailbox(lease.node), time.to_be_bytes(), pid));
            self.set(&key, Some(notifications)).await?;
        }
        Ok(mail.into_keys().collect())
    }
}
