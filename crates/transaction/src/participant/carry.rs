//! A move *carries* the branches of open blocks to the next primary, so it need not wait for them.
//!
//! The old primary logs each with its locks and writes, as its last records, and the new one takes them up as
//! it does prepared branches. Such a branch has promised nothing, and may still be aborted.
//!
//! What is logged must never be older than the branch, or a failover would bring back locks that have been
//! freed meanwhile. So a logged branch is *held*: its work is returned to the sender, who tries again. It goes
//! on once the partition takes new work, and the deletion of its row is durable. An abort deletes the row
//! ahead of whatever the next holder of its locks logs.

use serde::{Deserialize, Serialize};
use shardline_replication::{Address, Barrier, ClusterVersion, Replication};
use shardline_store::Batch;

use super::branch::{Branch, BranchState, Rare};
use super::primary::{HeldLock, Primary, restore_lock};
use super::row_locks::RowLocks;
use super::work::Inbox;
use super::writes::{Tallies, Writes};
use crate::catalog::reliance::PlannedFor;
use crate::counter::turns::is_turn;
use crate::ids::{Age, AttemptId, CATALOG_NAME, Key};
use crate::locks::{Owner, Target};
use crate::message::{Policy, encode};
use crate::timeouts::POLL;
use crate::{FIRST_ENGINE_SPACE, Mode};

/// What the keys of the rows begin with. Since cluster version 6.
const CARRIED: &[u8] = b"carried";
/// A bigger branch would lengthen the pause of its partition, so it is waited for.
const MOST_BYTES: usize = 256 << 10;

/// A branch's part.
#[derive(Clone, Copy, Default)]
pub(crate) enum Carriage {
    #[default]
    Never,
    Logged,
    /// Its row is deleted, once this has passed.
    Deleted(Barrier),
}

/// Since cluster version 6.
#[derive(Deserialize, Serialize)]
struct Carried<W, T, R> {
    age: Age,
    sender: Address,
    policy: Policy,
    plan: PlannedFor,
    steps: u32,
    /// See [`Inbox::write_marks`].
    marks: Vec<usize>,
    writes: W,
    tallies: Tallies,
    locks: Vec<HeldLock<T>>,
    row_locks: Option<R>,
}

/// Follows a [`Carried`] in its row, where release 0.6 does not look. Since cluster version 7.
#[derive(Deserialize, Serialize)]
struct Overlaps {
    /// The keys whose escrow locks the branch has shared; see `counter::adders`.
    keys: Vec<Key>,
}

fn key_of(attempt: AttemptId) -> Vec<u8> {
    [CARRIED, &attempt.key()].concat()
}

impl Branch {
    fn carriage(&self) -> Carriage {
        self.rare().map(|it| it.carriage).unwrap_or_default()
    }

    pub fn has_been_carried(&self) -> bool {
        !matches!(self.carriage(), Carriage::Never)
    }

    /// For the record that ends it.
    #[inline]
    pub(super) fn delete_carried(&self, attempt: AttemptId, batch: &mut Batch) {
        if matches!(self.carriage(), Carriage::Logged) {
            batch.delete(CATALOG_NAME, &key_of(attempt));
        }
    }
}

impl Rare {
    /// Whether the next primary can do without all of it.
    fn is_dispensable(&self) -> bool {
        let Rare {
            change,
            inputs,
            // Without these lists, all its locks are gone through.
            new_locks: _,
            // Only whole transactions have these.
            last_agent: _,
            share: _,
            split: _,
            // These only say when to act, or go by its locks.
            tentative: _,
            long_run: _,
            asking: _,
            carriage: _,
            recall: _,
            is_last_awaited: _,
            asked_rows: _,
        } = self;
        change.is_unused() && inputs.is_none()
    }
}

impl Primary {
    /// Whether it is a block's, between two steps. A short block is better waited for.
    pub fn can_carry(&self, node: &Replication, attempt: AttemptId) -> bool {
        let branch = &self.branches[&attempt];
        branch.task.is_none()
            && (node.now() - branch.began_at >= POLL || branch.has_been_carried())
            && self.is_portable(node, attempt)
    }

    /// Whether it could be carried, were it between two steps.
    pub(super) fn is_portable(&self, node: &Replication, attempt: AttemptId) -> bool {
        let branch = &self.branches[&attempt];
        let targets = || self.locks.targets_of(attempt);
        let may_unlock = branch.lock_mark().unwrap_or(usize::MAX);
        node.version() >= ClusterVersion::RELEASE_0_6
            && branch.is_block()
            && matches!(branch.state, BranchState::Active)
            && !branch.is_sealed()
            && branch.rare().is_none_or(Rare::is_dispensable)
            && self.bytes_held_by(attempt) <= MOST_BYTES
            && targets().all(|it| it.start().space() >= FIRST_ENGINE_SPACE || is_turn(it.start()))
            // It may be in the middle of taking a wide lock; see `txn::everywhere`.
            && targets().skip(may_unlock).all(|it| matches!(it, Target::Key(_)))
            && self.locks.barrier_owners().all(|it| it != attempt)
    }

    /// Just before the log is handed over.
    pub fn carry_blocks(&mut self, node: &mut Replication) {
        let all = self.branches.iter().map(|(&attempt, _)| attempt);
        for attempt in Vec::from_iter(all.filter(|&it| self.can_carry(node, it))) {
            self.carry(node, attempt);
        }
    }

    pub(super) fn carry(&mut self, node: &mut Replication, attempt: AttemptId) {
        node.count("branch_carried");
        (self.branch(attempt).make_rare().carriage, self.has_carried) = (Carriage::Logged, true);
        let mut batch = Batch::new();
        self.log_carried(attempt, &mut batch);
        self.append(node, batch, true);
    }

    /// Also for a held branch that has been changed from outside.
    pub(super) fn log_carried(&self, attempt: AttemptId, batch: &mut Batch) {
        let branch = &*self.branches[&attempt];
        let Branch {
            age,
            policy,
            plan,
            writes,
            sender,
            inbox,
            row_locks,
            // `can_carry` has found it active and between steps, so these have nothing.
            state: _,
            slot: _,
            task: _,
            wait: _,
            waker: _,
            rare: _,
            // The next term begins after all that it has read, and with a later clock.
            seen: _,
            floor: _,
            // These only say when to act.
            lock_weight: _,
            began_at: _,
            since: _,
            watch: _,
        } = branch;
        let (Carriage::Logged, &Some(sender)) = (branch.carriage(), sender) else { return };
        let carried = Carried {
            age: *age,
            sender,
            policy: *policy,
            plan: plan.clone(),
            steps: inbox.steps(),
            marks: inbox.write_marks(),
            writes,
            tallies: writes.tallies(),
            locks: self.held_locks(attempt),
            row_locks: row_locks.as_deref(),
        };
        let keys = self.locks.targets_of(attempt).map(Target::start);
        let keys = keys.filter(|it| self.locks.has_overlapped(attempt, it)).cloned().collect();
        batch.put(CATALOG_NAME, &key_of(attempt), &encode(&(carried, Overlaps { keys })));
    }

    /// As a term begins.
    pub(super) fn take_up_carried(&mut self, node: &Replication) {
        let rows = self.rows(node).tree(CATALOG_NAME).range(CARRIED, None);
        for (attempt, row) in rows.map_while(|(key, row)| Some((key.strip_prefix(CARRIED)?, row))) {
            let attempt = AttemptId::from_key(attempt);
            let (carried, rest): (Carried<Writes, Target, Box<RowLocks>>, _) =
                postcard::take_from_bytes(row).expect("a carried branch is as it was written");
            let Carried {
                age,
                sender,
                policy,
                plan,
                steps,
                marks,
                writes,
                tallies,
                locks,
                row_locks,
            } = carried;
            let branch = self.open(attempt, age, node.now());
            (branch.sender, branch.policy, branch.plan) = (Some(sender), policy, plan);
            (branch.inbox, branch.row_locks) = (Inbox::resumed(steps, marks), row_locks);
            branch.writes = writes.with_tallies(tallies);
            (branch.make_rare().carriage, self.has_carried) = (Carriage::Logged, true);
            // Release 0.6 does not say, so it may have shared any row that it has added to.
            let Overlaps { keys } = postcard::from_bytes(rest).unwrap_or_else(|_| {
                let added = locks.iter().filter(|it| !it.1.access().is_read() && !it.2.is_empty());
                let shared = locks.iter().filter(|it| it.1.access() == Mode::Escrow);
                Overlaps { keys: added.chain(shared).map(|it| it.0.start().clone()).collect() }
            });
            for (target, mode, claims) in locks {
                restore_lock(&mut self.locks, Owner { attempt, age }, (target, mode, claims));
            }
            keys.iter().for_each(|key| self.locks.set_overlapped(attempt, key, true));
        }
    }

    /// A restored cluster inherits the branches that its original was carrying, but not their gateways.
    pub fn abort_foreign_branches(&mut self, node: &mut Replication) {
        let is_foreign =
            |it: &Branch| it.sender.is_some_and(|it| !node.has_address_of(it.peer.node));
        let foreign =
            self.branches.iter().filter(|(_, it)| it.has_been_carried() && is_foreign(it));
        for attempt in Vec::from_iter(foreign.map(|(&attempt, _)| attempt)) {
            node.count("foreign_branch_aborted");
            self.abort(node, attempt);
        }
    }

    /// Lets the held branches go on, if the move is over or has been put off.
    #[inline]
    pub fn put_down_carried(&mut self, node: &mut Replication) {
        if !self.has_carried || !node.accepts_work(self.partition) {
            return;
        }
        let mut batch = Batch::new();
        self.branches.iter().for_each(|(&attempt, it)| it.delete_carried(attempt, &mut batch));
        self.has_carried = false;
        if batch.is_empty() {
            return;
        }
        node.count("carried_branches_put_down");
        let barrier = self.append(node, batch, true);
        for branch in self.branches.values_mut().filter(|it| it.has_been_carried()) {
            branch.make_rare().carriage = Carriage::Deleted(barrier);
        }
    }

    /// Whether a branch may take no work just now, nor commit.
    pub fn is_held(&self, node: &Replication, attempt: AttemptId) -> bool {
        match self.branches.get(&attempt).map(|it| it.carriage()).unwrap_or_default() {
            Carriage::Never => false,
            Carriage::Logged => true,
            Carriage::Deleted(barrier) => !node.has_passed(self.partition, barrier),
        }
    }

    /// The same for a step, which may also have overtaken one that was returned.
    pub(super) fn returns_step(&self, node: &Replication, attempt: AttemptId, step: u32) -> bool {
        self.branches.get(&attempt).is_some_and(|it| {
            it.has_been_carried() && (step > it.inbox.steps() || self.is_held(node, attempt))
        })
    }
}
