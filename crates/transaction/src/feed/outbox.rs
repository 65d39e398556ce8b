//! Publishing events, filing them when their transaction commits, and deleting them.

use std::cell::Cell;
use std::collections::VecDeque;

use serde_bytes::Bytes;
use shardline_replication::{PartitionId, Replication, Time};
use shardline_store::{Batch, Rows, Space};

use super::Timestamp;
use super::closing::Closing;
use super::filing::{
    Addition, Commit, Published, commit_key, commits_from, event_key, index_in, oldest_in,
    sliced_events, split_commit_key,
};
use super::marks::Marks;
use super::overflow::forget_dropped;
use super::shared::{forget_sizes, shared_bytes_in};
use crate::ids::{AttemptId, COMMITS, EVENTS, Key};
use crate::message::encode;
use crate::participant::primary::Primary;
use crate::participant::writes::{Change, Writes};
use crate::state::State;
use crate::timeouts::{FEED_GRACE, GIVE_UP, POLL};
use crate::{Abort, Claim, Txn};

const TRIMMED: &[u8] = b"trimmed";
/// How many rows a partition deletes at a time.
const SWEPT_AT_ONCE: usize = 8192;
const KEPT_ROW_BYTES: usize = 512;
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
    /// Only its buffer is kept.
    spare_row: Cell<Vec<u8>>,
    pub(super) closing: Closing,
    pub(super) marks: Marks,
    pub has_held_shares: bool,
    /// Whether one has ended here since it last sent for a ticket.
    pub(super) has_ticketed_commits: Cell<bool>,
    /// Until then, the transactions on its hot rows are taken to publish with tickets.
    pub(super) hot_rows_publish_until: Time,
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

pub(super) fn trimmed_in(rows: &Rows) -> Timestamp {
    Timestamp::stored_in(rows, TRIMMED).unwrap_or_default()
}

/// Spares the commits that later additions may have overtaken, since their values depend on them.
fn trimmable(rows: &Rows, delivered: Timestamp) -> Timestamp {
    let (mut through, mut last) = (delivered, Timestamp(u64::MAX));
    for (timestamp, _, commit) in commits_from(rows, &commit_key(delivered, u128::MAX)) {
        if timestamp > last {
            break;
        } else if commit.resolved >= delivered {
            last = last.min(commit.applied_at);
        }
        if !commit.additions.is_empty() {
            through = through.min(commit.resolved);
        }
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
        let row = match self.is_shadow() && !self.shares_in_group(&key) {
            true => self.with_shadow(|shadow| shadow.lent_row(&key)).ok().flatten(),
            false => None,
        };
        self.write_event(event, |writes| {
            let after = writes.deltas(&key)?;
            let undone = claims.iter().map(|claim| (claim.column, claim.delta.wrapping_neg()));
            let before = after.iter().copied().chain(undone).collect();
            writes.published.get_or_insert_default().extend(row.is_none().then(|| key.clone()));
            Some(Box::new(Addition { key, before, after, row }))
        });
    }

    /// If the branch is gone, the job hears of it at its next read or at its commit.
    fn write_event(
        &self,
        event: &[u8],
        addition: impl FnOnce(&mut Writes) -> Option<Box<Addition>>,
    ) {
        let topic = self.shared.state().engine.topic(event);
        let _ = self.with_writes(|writes| {
            let published = Published { bytes: Bytes::new(event), addition: addition(writes) };
            let key = Key::new(EVENTS, &event_key(self.id(), writes.mark() as u32));
            writes.published.get_or_insert_default();
            writes.event_count = writes.event_count.saturating_add(1);
            let before = writes.event_bytes();
            writes.set(key, Change::Put(published.encode()));
            let added = writes.event_bytes() - before;
            match writes.topic_bytes.iter_mut().rfind(|it| it.0 == topic) {
                Some((_, bytes)) => *bytes += added,
                None => writes.topic_bytes.push((topic, added)),
            }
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

    /// For the end of a job that may have published. Returns how many bytes it must `wait_for_outbox`
    /// to take, unless they surely fit.
    #[inline]
    pub fn doubtful_event_bytes(&self) -> Result<Option<usize>, Abort> {
        // A last agent's run holds a hot row, and its first run has waited already.
        if self.here().is_none() || self.rerun.is_some() {
            return Ok(None);
        }
        let (new, own) =
            self.with_branch(|it| (it.writes.take_bytes_to_file(), it.writes.event_bytes()))?;
        let state = &mut *self.shared.state();
        let left = state.feed.unchecked_events;
        // So the transaction is small even if it has as many in each of the shard's partitions.
        if new > 0 && own.max(new).saturating_mul(state.primaries.len().max(1)) > left {
            return Ok(Some(new));
        }
        state.feed.unchecked_events = left - new;
        state.feed.siblings.unreported += new;
        Ok(None)
    }

    /// For a last agent's group, which does not wait for room.
    pub(crate) fn has_room_for_events(&self, new: usize) -> bool {
        let left = self.shared.state().feed.unchecked_events.checked_sub(new);
        let Some(left) = left else {
            let room = futures_util::FutureExt::now_or_never(self.wait_for_outbox(new));
            return room == Some(Ok(Room::Enough));
        };
        let feed = &mut self.shared.state().feed;
        feed.unchecked_events = left;
        feed.siblings.unreported += new;
        true
    }

    /// Waits until this node has room for more events.
    pub async fn wait_for_outbox(&self, new: usize) -> Result<Room, Abort> {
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
                let is_small = own.max(new) <= limit / SMALL_SHARE;
                if held <= limit.saturating_mul(2) {
                    state.feed.events_over_limit = 0;
                }
                state.feed.unchecked_events =
                    if held <= limit { state.part_of(limit / SMALL_SHARE) } else { 0 };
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
    /// Of the events since this was last asked. An addition is filed with its whole row, which only the claims have weighed.
    #[inline]
    fn take_bytes_to_file(&mut self) -> usize {
        let new = self.take_new_event_bytes();
        let adds = new > 0 && self.published.as_ref().is_some_and(|it| !it.is_empty());
        if adds { new + self.claimed_bytes } else { new }
    }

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
            let Addition { key, row, .. } = event.addition.as_deref_mut()?;
            replaced.binary_search(key).ok()?;
            *row = Some(crate::message::Bytes(rows.get(key.space(), key.bytes())?.to_vec()));
            Some(encode(&event))
        });
    }
}

impl Primary {
    /// Gives `put` the row that files a commit's events, if it has any. `row_of` gives rows as they are before it.
    #[inline]
    pub fn file<'a>(
        &self,
        (timestamp, attempt): (Timestamp, AttemptId),
        writes: &Writes,
        row_of: impl Fn(&Key) -> Option<&'a [u8]>,
        put: impl FnOnce(Space, &[u8], &[u8]),
    ) {
        let Some(added_to) = &writes.published else { return };
        assert!(timestamp > self.outbox.resolved, "nothing commits below the resolved timestamp");
        let (resolved, applied_at) = (self.outbox.resolved, self.clock.tick());
        let (additions, events) = Default::default();
        let mut commit = Commit { resolved, applied_at, additions, events };
        for key in added_to {
            let deltas = writes.deltas(key).unwrap_or_default();
            commit.additions.extend(row_of(key).map(|row| (key.clone(), Bytes::new(row), deltas)));
        }
        writes.events().for_each(|(key, row)| commit.events.push((index_in(key), Bytes::new(row))));
        let mut row = self.outbox.spare_row.take();
        commit.encode(&mut row);
        put(COMMITS, &commit_key(timestamp, u128::from_be_bytes(attempt.key())), &row);
        if row.capacity() <= KEPT_ROW_BYTES {
            row.clear();
            self.outbox.spare_row.set(row);
        }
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

    pub fn trimmed_through(&self, replication: &Replication) -> Timestamp {
        trimmed_in(self.rows(replication))
    }

    pub fn has_events_through(&self, replication: &Replication, through: Timestamp) -> bool {
        oldest_in(self.rows(replication)).is_some_and(|oldest| oldest <= through)
    }

    /// Deletes some of the trimmed commits.
    fn sweep_outbox(&mut self, replication: &mut Replication) {
        let (rows, mut batch) = (self.rows(replication), Batch::new());
        let end = commit_key(trimmed_in(rows), u128::MAX);

        let (has_slices, mut room, mut last) = (!rows.tree(EVENTS).is_empty(), SWEPT_AT_ONCE, None);
        for (key, _) in rows.tree(COMMITS).range(&[], Some(&end)) {
            if has_slices {
                for (key, _) in sliced_events(rows, split_commit_key(key).1, 0).take(room) {
                    batch.delete(EVENTS, key);
                    room -= 1;
                }
            }
            if room == 0 {
                break;
            }
            (room, last) = (room - 1, Some(key));
        }
        if let Some(last) = last {
            batch.delete_below(COMMITS, &[last, &[0]].concat());
        }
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
