//! Committing more writes than a partition can log or apply in one turn.
//!
//! A commit is one record, so that it is all or nothing. But a prepared branch needs no such help:
//! its locks keep everybody from its rows, and its prepare record outlives any primary. So a bulky
//! branch first logs its rows as *slices*, one record each, and its prepare record only counts them.
//! Once the outcome is known, each slice is applied and deleted in a record of its own, under the
//! branch's locks. The last record is an ordinary commit, and a new primary carries on from any of
//! them. Slices that belong to no branch are garbage.
//!
//! Additions to counters are left for that last record, since others are adding meanwhile.
//!
//! Every transaction waits while a change of the schema is in doubt. So one that is bulky too saves its
//! slices before it locks what it alters, and commits the catalog in a record before it applies them.
//!
//! A vote cannot be taken back, so what is not sliced must be bounded beforehand. A branch with many
//! claims is refused more, and then writes whole rows. One with many locks takes them on whole spaces.
//! And a bulky one does not prepare early, since no work can follow its slices.
//!
//! A coordinator does not prepare. With so many writes it does, in the same record as its decision, and
//! then hears the outcome like any participant.

use std::time::Duration;

use rustc_hash::FxHashMap;
use shardline_replication::{Barrier, Config, PartitionId, Replication};
use shardline_store::{Batch, Change, Space, changes};

use crate::catalog::Pointer;
use crate::ids::{AttemptId, Key, SLICES};
use crate::locks::Target;
use crate::message::Op;
use crate::participant::branch::{Branch, BranchState};
use crate::participant::primary::Primary;
use crate::participant::writes::Writes;
use crate::runtime::slice_gate::Pass;
use crate::snapshot::Stamp;
use crate::snapshot::pin::Effect;
use crate::state::Shared;
use crate::timeouts::POLL;
use crate::{Abort, Txn};

/// How many slices of no branch are deleted at a time.
const SWEPT_AT_ONCE: usize = 16;
/// The least that a lock or a claim counts for.
pub(crate) const ITEM_BYTES: usize = 32;
/// A change to a partitioned table locks thousands, in each of a node's partitions.
pub(crate) const RANGES_A_TURN: usize = 512;

fn slice_key(attempt: AttemptId, number: u32) -> Vec<u8> {
    [&attempt.key()[..], &number.to_be_bytes()].concat()
}

/// 256 KiB. The sizes here follow the chunks', so that a simulation meets them all with a few rows.
fn slice_bytes(config: &Config) -> usize {
    4 * config.chunk_bytes
}

impl Writes {
    /// From about 4,000 rows, or a megabyte of them.
    #[inline]
    pub fn are_bulky(&self, config: &Config) -> bool {
        self.mark() > config.chunk_bytes / 16 || self.bytes() > 4 * slice_bytes(config)
    }

    /// Of all that it has yet to apply, saved or not.
    pub fn bytes_with_slices(&self, config: &Config) -> usize {
        self.bytes() + self.slices as usize * slice_bytes(config)
    }

    /// Up to a megabyte, with the rows that they add to.
    pub fn have_room_for_claims(&self, config: &Config) -> bool {
        self.claimed_bytes <= 4 * slice_bytes(config)
    }
}

/// What a branch's locks on single keys weigh.
#[derive(Default)]
pub(crate) struct LockWeight {
    all: usize,
    /// The length of the long keys that it has asked to lock.
    pub(super) long_keys: usize,
    /// The size of the cold rows that it has brought into memory, where its locks keep them.
    pub warmed: usize,
    /// That of the locks taken since they outgrew the limit.
    excess: FxHashMap<Space, usize>,
    /// Whether it has also asked for more ranges at once than a turn takes.
    is_wide: bool,
}

impl LockWeight {
    /// Whether to lock a whole space, because even saving or freeing a lock for each row would take too
    /// long. That is from about 130,000 rows, but for the spaces where it takes only 1,000 more.
    #[inline]
    pub fn is_outgrown_in(&self, space: Space, config: &Config) -> bool {
        !self.excess.is_empty()
            && self
                .excess
                .get(&space)
                .is_some_and(|&bytes| bytes > config.chunk_bytes / 64 * ITEM_BYTES)
    }

    #[inline]
    pub fn add(&mut self, key: &Key, config: &Config) {
        let bytes = key.bytes().len().max(ITEM_BYTES);
        self.all += bytes;
        if self.all > 2 * config.chunk_bytes * ITEM_BYTES {
            *self.excess.entry(key.space()).or_default() += bytes;
        }
    }
}

impl Branch {
    /// See [`Writes::are_heavy`].
    #[inline]
    pub fn is_heavy(&self) -> bool {
        let bytes = self.writes.bytes() + self.writes.claimed_bytes;
        self.lock_weight.is_wide
            || self.writes.are_heavy()
            || bytes > 256 << 10
            || self.lock_weight.all > 1024 * ITEM_BYTES
    }
}

impl Txn {
    /// Comes before each of some targets is dealt with.
    pub(crate) async fn pace_ranges(&self, targets: &[Target], at: usize) -> Result<(), Abort> {
        if at.is_multiple_of(RANGES_A_TURN)
            && matches!(targets[at], Target::Range(_))
            && (targets.len() >= RANGES_A_TURN || targets.iter().any(Target::is_run))
        {
            self.with_branch(|branch| branch.lock_weight.is_wide = true)?;
            Box::pin(self.take_turn(Duration::ZERO)).await?;
        }
        Ok(())
    }

    /// Makes very many ranges fewer.
    pub(crate) fn in_runs(&self, mut targets: Vec<Target>) -> Vec<Target> {
        if targets.len() > RANGES_A_TURN {
            Target::join_runs(&mut targets);
        }
        targets
    }

    /// Comes before work on all those ranges, or a node's partitions would all do theirs in one turn.
    pub(crate) async fn take_turn_if_wide(&self) -> Result<(), Abort> {
        if self.with_branch(|branch| branch.lock_weight.is_wide)? {
            Box::pin(self.take_turn(Duration::ZERO)).await?;
        }
        Ok(())
    }

    /// For an attempt that has only to lock and publish its catalog.
    pub(crate) async fn save_slices_everywhere(&self) -> Result<(), Abort> {
        let mut written = self.with_attempt(|attempt, _| {
            Vec::from_iter(attempt.participants.iter().filter(|(_, it)| it.wrote).map(|it| *it.0))
        })?;
        written.extend(self.here());
        // The others are under way before this partition's own is awaited.
        let calls = Vec::from_iter(written.into_iter().map(|it| self.do_op(it, Op::SaveSlices)));
        for call in calls.into_iter().rev() {
            call.done().await?;
        }
        Ok(())
    }

    /// Saves a bulky branch's rows as slices, at the pace of the disks. No work may follow.
    pub(crate) async fn save_slices(&self) -> Result<(), Abort> {
        if self.is_bulky()? {
            self.with_primary(|primary, replication| {
                let rows = primary.rows(replication);
                primary.branch(self.attempt).writes.settle_replaced_additions(rows);
            })?;
            loop {
                let pass = Box::pin(self.shared.turn_for_slice()).await;
                let saved = self.with_primary(|p, node| p.save_slice(node, self.attempt))?;
                let Some(barrier) = saved else { break };
                Box::pin(self.shared.await_slice(self.partition(), barrier, pass)).await?;
            }
        }
        Ok(())
    }

    #[inline]
    pub(crate) fn is_bulky(&self) -> Result<bool, Abort> {
        self.with_primary(|it, node| it.branch(self.attempt).writes.are_bulky(node.config()))
    }
}

impl Shared {
    async fn turn_for_slice(&self) -> Pass {
        let (gate, number) = {
            let scheduler = &mut self.state().scheduler;
            (scheduler.slices.clone(), scheduler.next_number())
        };
        let pass = gate.enter(number).await;
        self.next_free_turn().await;
        pass
    }

    /// A partition whose backup is away holds up the others' slices only briefly.
    async fn await_slice(
        &self,
        partition: PartitionId,
        barrier: Barrier,
        pass: Pass,
    ) -> Result<(), Abort> {
        let mut durable = std::pin::pin!(self.passed(partition, barrier));
        if let Some(result) = self.timeout(POLL, &mut durable).await {
            return result;
        }
        drop(pass);
        durable.await
    }

    /// Applies the slices of a branch that has committed, unless somebody is doing that already.
    /// Returns whether only its last record is left.
    pub async fn apply_slices(
        &self,
        partition: PartitionId,
        attempt: AttemptId,
        stamp: Stamp,
    ) -> bool {
        let (mut is_mine, mut pass) = (false, None);
        loop {
            let barrier = {
                let state = &mut *self.state();
                let Some(primary) = state.primaries.get_mut(&partition) else { return false };
                let Some(branch) = primary.branches.get_mut(&attempt) else { return true };
                match branch.state {
                    BranchState::Prepared(decider) => branch.state = BranchState::Applying(decider),
                    BranchState::Applying(_) if is_mine => {}
                    BranchState::Applying(_) => return false,
                    _ => return true,
                }
                is_mine = true;
                branch.watch.ask_at(state.replication.now() + POLL);
                primary.apply_catalog(&mut state.replication, attempt, stamp);
                // Everybody may be waiting for its catalog, so only the slices queue.
                let must_queue = pass.is_none() && primary.branch(attempt).writes.slices > 0;
                (!must_queue).then(|| primary.apply_slice(&mut state.replication, attempt, stamp))
            };
            if let Some(barrier) = barrier {
                let Some((barrier, pass)) = barrier.zip(pass.take()) else { return true };
                if self.await_slice(partition, barrier, pass).await.is_err() {
                    return false;
                }
            }
            pass = Some(self.turn_for_slice().await);
        }
    }
}

impl Primary {
    fn save_slice(&mut self, replication: &mut Replication, attempt: AttemptId) -> Option<Barrier> {
        let writes = &mut self.branches.get_mut(&attempt)?.writes;
        let key = slice_key(attempt, writes.slices);
        let slice = writes.take_slice(slice_bytes(replication.config()))?;
        let mut batch = Batch::new();
        batch.put(SLICES, &key, slice.as_bytes());
        Some(self.append(replication, batch, true))
    }

    /// Commits a bulky branch's change of the catalog by itself, and frees the pointer and the altered
    /// spaces. Whoever goes by the new catalog still waits for the branch's rows.
    fn apply_catalog(&mut self, replication: &mut Replication, attempt: AttemptId, stamp: Stamp) {
        let writes = &mut self.branch(attempt).writes;
        let is_pointer = |key: &Key| *key == Key::catalog_name();
        if writes.slices == 0 || !writes.keys().any(is_pointer) {
            return;
        }
        let mut batch = writes.take_catalog();
        self.show_pins(attempt, stamp, || [Effect::Batch(batch.as_bytes().to_vec())]);
        let exclusion = self.branch(attempt).make_rare().change.take_exclusion();
        let mut granted = self.locks.release_among(attempt, exclusion);
        granted
            .extend(self.locks.release_keys(attempt, &[Key::catalog_name(), Key::schema_commit()]));
        self.record_prepared(replication, attempt, &mut batch, false);
        self.clock.observe(stamp.timestamp);
        self.append(replication, batch, true);
        self.key_times.write(&Key::catalog_name(), self.tip);
        let (pointer, altered) = (
            Pointer::stored_in(self.rows(replication)),
            self.branch(attempt).make_rare().change.take_alters(),
        );
        self.follow_pointer(pointer, altered.as_deref());
        self.wake_all(granted);
        replication.count("catalog_applied_before_slices");
    }

    fn apply_slice(
        &mut self,
        replication: &mut Replication,
        attempt: AttemptId,
        stamp: Stamp,
    ) -> Option<Barrier> {
        let end = slice_key(attempt, self.branches[&attempt].writes.slices);
        let slices = self.rows(replication).tree(SLICES);
        let (slice_key, slice) = slices.range(&attempt.key(), Some(&end)).next()?;
        self.show_pins(attempt, stamp, || [Effect::Batch(slice.to_vec())]);
        let (mut batch, mut keys) = (Batch::with_capacity(slice.len() + 64), Vec::new());
        for change in changes(slice) {
            let (space, key) = match change {
                Change::Put(space, key, value) => {
                    batch.put(space, key, value);
                    (space, key)
                }
                Change::Delete(space, key) => {
                    batch.delete(space, key);
                    (space, key)
                }
                _ => unreachable!("a slice has only rows"),
            };
            keys.push(Key::new(space, key));
        }
        batch.delete(SLICES, slice_key);
        let barrier = self.append(replication, batch, true);
        keys.iter().for_each(|key| self.key_times.write(key, self.tip));
        replication.count("slice_applied");
        Some(barrier)
    }

    /// Deletes some of the slices whose branches were aborted, or never prepared.
    pub fn sweep_slices(&mut self, replication: &mut Replication) {
        let keys = self.rows(replication).tree(SLICES).range(&[], None).map(|(key, _)| key);
        let attempt_of = |key: &[u8]| AttemptId::from_key(&key[..key.len() - size_of::<u32>()]);
        let garbage = keys.filter(|key| !self.branches.contains_key(&attempt_of(key)));
        let mut batch = Batch::new();
        garbage.take(SWEPT_AT_ONCE).for_each(|key| batch.delete(SLICES, key));
        if !batch.is_empty() {
            self.append(replication, batch, false);
            replication.count("slice_swept");
        }
    }
}
