//! Publishing events, filing them when their transaction commits, and deleting them.

use std::cell::Cell;
use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use shardline_replication::{PartitionId, Replication, Time};
use shardline_store::{Batch, Rows, Space};

use super::Timestamp;
use super::closing::Closing;
use super::marks::Marks;
use super::overflow::forget_dropped;
use super::shared::{forget_sizes, shared_bytes_in};
use crate::ids::{AttemptId, COMMITS, EVENTS, Key, Row};
use crate::message::{Bytes, encode};
use crate::participant::primary::Primary;
use crate::participant::writes::{Change, Deltas, Writes};
use crate::state::State;
use crate::timeouts::{FEED_GRACE, GIVE_UP, POLL};
use crate::{Abort, Claim, Txn};

const TRIMMED: &[u8] = b"trimmed";
/// How many rows a partition deletes at a time.
const SWEPT_AT_ONCE: usize = 8192;
/// A transaction is small if so many like it would fit in a node's limit.
const SMALL_SHARE: usize = 64;
/// A node that is short of memory divides its limit by this.
const SHARE_WHEN_FULL: usize = 16;

#[derive(Default)]
pub(crate) struct Outbox {
    /// As last worked out. Nothing more commits here at or below it.
    pub resolved: Timestamp,
    /// Whether somebody has read it in this term.
    pub is_read: bool,
    /// When it last asked for its branches' floors to be raised.
    pub asked_at: Time,
    /// What the clock has read over the last [`FEED_GRACE`], while there were events.
    readings: VecDeque<(Time, Timestamp)>,
    /// The commits up to here are older than that.
    pub overdue: Timestamp,
    /// About how much of it every reader needs.
    pub shared_bytes: usize,
    pub(super) closing: Closing,
    pub(super) marks: Marks,
    pub has_held_shares: bool,
    /// Whether one has ended here since it last sent for a ticket.
    pub(super) has_ticketed_commits: Cell<bool>,
    /// Whether the last run that it made as a last agent did.
    pub reruns_need_tickets: bool,
    /// At the oracle: the last ceiling that it knows both its replicas to have.
    pub(super) durable_ceiling: Timestamp,
}

/// Whether a node can take a transaction's events at no reader's cost.
#[derive(Clone, Copy, Eq, PartialEq)]
pub enum Room {
    Enough,
    /// They are too many for a reader to fetch in time.
    TooBig,
    /// The node is full, and has long been waiting for a feed that is held up.
    Full,
}

impl Outbox {
    fn note_clock(&mut self, now: Time, clock: Timestamp) {
        self.readings.push_back((now, clock));
        while let Some((_, then)) = self.readings.pop_front_if(|(at, _)| now - *at >= FEED_GRACE) {
            self.overdue = then;
        }
    }
}

/// An event as it is written.
#[derive(Deserialize, Serialize)]
pub(super) struct Published {
    pub bytes: Bytes,
    pub addition: Option<Addition>,
}

#[derive(Deserialize, Serialize)]
pub(super) struct Addition {
    pub key: Key,
    /// All that the transaction had added to the row, before and after.
    pub before: Deltas,
    pub after: Deltas,
    /// If the row is lent. Only its last agent then knows what it was.
    pub row: Option<Bytes>,
}

/// A transaction's part in one partition's feed, filed by its timestamp and attempt.
#[derive(Deserialize, Serialize)]
pub(super) struct Commit {
    /// Outcomes arrive out of order. Those that this one has overtaken are above the first of these,
    /// and those that have overtaken it are below the second, which also gives the order of arrival.
    pub resolved: Timestamp,
    pub applied_at: Timestamp,
    /// For each row of an addition: what it was when this was applied, and what was then added.
    pub additions: Vec<(Key, Bytes, Deltas)>,
    /// By index. A bulky transaction's are in `EVENTS` instead, where its slices have put them.
    pub events: Vec<(u32, Bytes)>,
}

pub(super) fn commit_key(timestamp: Timestamp, transaction: u128) -> Vec<u8> {
    [&timestamp.0.to_be_bytes()[..], &transaction.to_be_bytes()].concat()
}

pub(super) fn event_key(transaction: u128, index: u32) -> Vec<u8> {
    [&transaction.to_be_bytes()[..], &index.to_be_bytes()].concat()
}

pub(super) fn index_in(event_key: &[u8]) -> u32 {
    u32::from_be_bytes(*event_key.last_chunk().expect("an event's key"))
}

/// The commits from a key on, with their timestamps and transactions.
pub(super) fn commits_from<'a>(
    rows: &'a Rows,
    from: &[u8],
) -> impl Iterator<Item = (Timestamp, u128, Commit)> + use<'a> {
    rows.tree(COMMITS).range(from, None).map(|(key, row)| {
        let timestamp = u64::from_be_bytes(*key.first_chunk().expect("a commit's key"));
        let transaction = u128::from_be_bytes(*key.last_chunk().expect("a commit's key"));
        let commit = postcard::from_bytes(row).expect("a commit is as it was written");
        (Timestamp(timestamp), transaction, commit)
    })
}

pub(super) fn oldest_in(rows: &Rows) -> Option<Timestamp> {
    let (key, _) = rows.tree(COMMITS).range(&[], None).next()?;
    Some(Timestamp(u64::from_be_bytes(*key.first_chunk().expect("a commit's key"))))
}

pub(super) fn trimmed_in(rows: &Rows) -> Timestamp {
    Timestamp::stored_in(rows, TRIMMED).unwrap_or_default()
}

/// Spares the commits that later ones may have overtaken, since their values depend on them.
fn trimmable(rows: &Rows, delivered: Timestamp) -> Timestamp {
    let (mut through, mut last) = (delivered, Timestamp(u64::MAX));
    for (timestamp, _, commit) in commits_from(rows, &commit_key(delivered, u128::MAX)) {
        if timestamp > last {
            break;
        } else if commit.resolved >= delivered {
            last = last.min(commit.applied_at);
        }
        through = through.min(commit.resolved);
    }
    through
}

impl Txn {
    /// Adds an event to this partition's feed, if and when the transaction commits.
    pub fn publish(&self, event: &[u8]) {
        self.write_event(event, |_| None);
    }

    /// The same, for claims that have just been admitted. The reader gets the row's values with it.
    /// If one addition to a row is published, so must all be that could be pending beside it.
    pub fn publish_addition(&self, space: Space, key: &[u8], claims: &[Claim], event: &[u8]) {
        let key = Key::new(space, key);
        let row = match self.is_shadow() {
            true => self.with_shadow(|shadow| shadow.lent_row(&key)).ok().flatten(),
            false => None,
        };
        self.write_event(event, |writes| {
            let after = writes.deltas(&key)?;
            let undone = claims.iter().map(|claim| (claim.column, claim.delta.wrapping_neg()));
            let before = after.iter().copied().chain(undone).collect();
            writes.published.get_or_insert_default().extend(row.is_none().then(|| key.clone()));
            Some(Addition { key, before, after, row })
        });
    }

    /// If the branch is gone, the job hears of it at its next read or at its commit.
    fn write_event(&self, event: &[u8], addition: impl FnOnce(&mut Writes) -> Option<Addition>) {
        let engine = self.shared.state().engine.clone();
        let _ = self.with_writes(|writes| {
            let published = Published { bytes: Bytes(event.to_vec()), addition: addition(writes) };
            let key = Key::new(EVENTS, &event_key(self.id(), writes.mark() as u32));
            writes.published.get_or_insert_default();
            writes.event_count = writes.event_count.saturating_add(1);
            let before = writes.event_bytes();
            writes.set(key, Change::Put(Row::from_vec(encode(&published))));
            let added = writes.event_bytes() - before;
            *writes.topic_bytes.entry(engine.topic(event)).or_default() += added;
        });
    }

    /// After [`Room::TooBig`]: whether that holds even without the topics that nobody reads. Those
    /// can be dropped at no reader's cost.
    pub fn is_too_big_for(&self, is_read: impl Fn(u32) -> bool) -> bool {
        let state = self.shared.state();
        let branches = state.primaries.values().filter_map(|it| it.branches.get(&self.attempt));
        let topics = branches.flat_map(|branch| &branch.writes.topic_bytes);
        let own: usize = topics.clone().map(|it| it.1).sum();
        let read = topics.filter(|(topic, _)| topic.is_none_or(&is_read));
        // On the node's other shards, its topics are taken to be in the same proportions.
        let scale = state.events_of_attempt(self.attempt, own) as f64 / own.max(1) as f64;
        read.map(|it| it.1).sum::<usize>() as f64 * scale > (state.feed.event_limit / 2) as f64
    }

    /// For the end of a job that may have published. Waits until this node has room for more events.
    pub async fn wait_for_outbox(&self) -> Result<Room, Abort> {
        // A last agent's run holds a hot row, and its first run has waited already.
        if self.here().is_none() || self.rerun.is_some() {
            return Ok(Room::Enough);
        }
        let new = self.with_branch(|branch| branch.writes.take_new_event_bytes())?;
        if new == 0 {
            return Ok(Room::Enough);
        }
        let deadline = self.shared.state().now() + GIVE_UP;
        loop {
            {
                let state = &mut *self.shared.state();
                let (primaries, limit) = (state.primaries.values(), state.feed.event_limit);
                let branches = primaries.clone().filter_map(|it| it.branches.get(&self.attempt));
                let own: usize = branches.map(|branch| branch.writes.event_bytes()).sum();
                let held: usize = primaries.map(|it| it.droppable_bytes(&state.replication)).sum();
                let (own, held) =
                    (state.events_of_attempt(self.attempt, own), state.events_of_node(held, new));
                // The other half is for what commits while the readers fetch this.
                let fits = own <= limit / 2;
                // Payments have room of their own, however far bulk writes have passed the limit.
                let is_small = own <= limit / SMALL_SHARE;
                if held <= limit.saturating_mul(2) {
                    state.feed.events_over_limit = 0;
                }
                if is_small && state.feed.events_over_limit <= state.part_of(limit) {
                    state.feed.events_over_limit += new;
                    return Ok(Room::Enough);
                } else if held <= limit {
                    return Ok(if fits { Room::Enough } else { Room::TooBig });
                } else if (deadline..state.feed.keeps_events_until).contains(&state.now()) {
                    return Ok(Room::Full);
                }
            }
            self.shared.state().replication.count("waited_for_outbox");
            self.rest(POLL).await?;
        }
    }

    /// A timestamp that no commit which this job has seen is above.
    pub fn clock(&self) -> Timestamp {
        self.shared.state().clock.get()
    }

    /// A timestamp above all that this partition has given to transactions which have committed.
    pub fn tick(&self) -> Timestamp {
        self.shared.state().clock.tick()
    }

    /// How far this partition's events have been trimmed, and how many bytes it still holds.
    pub fn outbox_extent(&self) -> Result<(Timestamp, usize), Abort> {
        self.with_primary(|it, node| (trimmed_in(it.rows(node)), it.outbox_bytes(node)))
    }

    /// Says that nobody needs this partition's events up to a timestamp, or up to now if that is
    /// earlier. It takes effect even if the transaction aborts.
    pub fn trim_events(&self, through: Timestamp) -> Result<(), Abort> {
        self.with_primary(|primary, replication| {
            let through = through.min(primary.resolve());
            let through = trimmable(primary.rows(replication), through);
            primary.trim(replication, through)
        })
    }
}

impl Writes {
    /// A row that was added to and then replaced is locked exclusively, so what it was is known before
    /// the commit. Its events take that with them, as a lent row's do, and it can go into a slice.
    pub fn settle_replaced_additions(&mut self, rows: &Rows) {
        let added = self.published.iter().flatten();
        let replaced = Vec::from_iter(added.filter(|key| self.deltas(key).is_none()).cloned());
        if replaced.is_empty() {
            return;
        }
        self.published
            .iter_mut()
            .for_each(|all| all.retain(|it| replaced.binary_search(it).is_err()));
        self.rewrite_events(|event| {
            let mut event: Published = postcard::from_bytes(event).ok()?;
            let Addition { key, row, .. } = event.addition.as_mut()?;
            replaced.binary_search(key).ok()?;
            *row = Some(Bytes(rows.get(key.space(), key.bytes())?.to_vec()));
            Some(encode(&event))
        });
    }
}

impl Primary {
    /// The row that files a commit's events, if it has any. `row_of` gives rows as they are before it.
    pub fn filed<'a>(
        &self,
        timestamp: Timestamp,
        attempt: AttemptId,
        writes: &Writes,
        row_of: impl Fn(&Key) -> Option<&'a [u8]>,
    ) -> Option<(Key, Vec<u8>)> {
        let additions = writes.published.as_ref()?.iter().filter_map(|key| {
            Some((
                key.clone(),
                Bytes(row_of(key)?.to_vec()),
                writes.deltas(key).unwrap_or_default(),
            ))
        });
        assert!(timestamp > self.outbox.resolved, "nothing commits below the resolved timestamp");
        let events = writes.events().map(|(key, row)| (index_in(key), Bytes(row.to_vec())));
        let commit = Commit {
            resolved: self.outbox.resolved,
            applied_at: self.clock.tick(),
            additions: additions.collect(),
            events: events.collect(),
        };
        let key = commit_key(timestamp, u128::from_be_bytes(attempt.key()));
        Some((Key::new(COMMITS, &key), encode(&commit)))
    }

    /// A branch that has yet to prepare will vote with the clock as it is then.
    pub(super) fn filed_through(&self) -> Timestamp {
        let floors = self.branches.values().filter_map(|branch| branch.floor.get());
        floors.fold(self.clock.get(), Ord::min)
    }

    pub fn resolve(&mut self) -> Timestamp {
        self.outbox.resolved = self.filed_through();
        self.outbox.resolved
    }

    pub(super) fn trim(&mut self, replication: &mut Replication, through: Timestamp) {
        if through > trimmed_in(self.rows(replication)) {
            let mut batch = Batch::new();
            through.store(&mut batch, TRIMMED);
            forget_dropped(self.rows(replication), through, &mut batch);
            forget_sizes(self.rows(replication), through, &mut batch);
            self.append(replication, batch, false);
        }
    }

    pub(super) fn outbox_bytes(&self, replication: &Replication) -> usize {
        [COMMITS, EVENTS].map(|space| self.rows(replication).tree(space).bytes()).iter().sum()
    }

    fn droppable_bytes(&self, replication: &Replication) -> usize {
        self.outbox_bytes(replication).saturating_sub(self.outbox.shared_bytes)
    }

    /// Deletes some of the trimmed commits.
    fn sweep_outbox(&mut self, replication: &mut Replication) {
        let (rows, mut batch) = (self.rows(replication), Batch::new());
        let through = trimmed_in(rows);
        let commits = rows.tree(COMMITS).range(&[], Some(&commit_key(through, u128::MAX)));
        let garbage = commits.flat_map(|(key, _)| {
            let transaction = u128::from_be_bytes(*key.last_chunk().expect("a commit's key"));
            let (from, to) = (event_key(transaction, 0), event_key(transaction, u32::MAX));
            let events = rows.tree(EVENTS).range(&from, Some(&to));
            events.map(|(key, _)| (EVENTS, key)).chain([(COMMITS, key)])
        });
        garbage.take(SWEPT_AT_ONCE).for_each(|(space, key)| batch.delete(space, key));
        if !batch.is_empty() {
            replication.count("events_swept");
            self.append(replication, batch, false);
        }
    }
}

impl State {
    pub fn has_room_for_events(&self, partition: PartitionId) -> bool {
        let held = self.primaries.values().map(|it| it.droppable_bytes(&self.replication));
        // Its backup replicas hold as much again, and freed rows' memory is not reused at once.
        let room = self.memory_room_for(partition) / 4;
        held.sum::<usize>() <= room.max(self.part_of(self.feed.event_limit / SHARE_WHEN_FULL))
    }

    /// Returns whether the node is over its limit, and has events that are old enough to drop.
    pub fn sweep_outboxes(&mut self) -> bool {
        let replication = &mut self.replication;
        let (mut total, mut has_overdue, mut has_garbage) = (0, false, false);
        for primary in self.primaries.values_mut() {
            primary.outbox.shared_bytes = shared_bytes_in(primary.rows(replication));
            if primary.rows(replication).tree(COMMITS).is_empty() {
                continue;
            }
            primary.resolve();
            primary.sweep_outbox(replication);
            primary.outbox.note_clock(replication.now(), primary.clock.get());
            let rows = primary.rows(replication);
            let Some(oldest) = oldest_in(rows) else { continue };
            total += primary.droppable_bytes(replication);
            has_garbage |= oldest <= trimmed_in(rows);
            has_overdue |= oldest <= primary.outbox.overdue;
        }
        let limit =
            self.feed.event_limit / if self.memory.is_short() { SHARE_WHEN_FULL } else { 1 };
        self.exchange_event_bytes(total);
        // A shard with less than its part may have only the topics of readers that keep up.
        let is_over = total + self.feed.siblings.held > limit && total > self.part_of(limit);
        is_over && has_overdue && !has_garbage && self.now() >= self.feed.keeps_events_until
    }
}
