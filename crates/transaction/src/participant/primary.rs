//! One partition on its primary: its locks, the branches of the attempts that touch it, and the
//! answers that wait for the log.
//!
//! All that must outlive the primary is in rows of the partition itself (prepared branches,
//! decisions, replies), so replication carries it through failovers and moves without knowing it.
//!
//! Locks are released as soon as a commit is *appended*. That is safe because whoever sees its
//! writes next gives no answer before they are saved: its own record is behind in the same log, or
//! its confirmation waits for the last record that it saw.

use std::collections::VecDeque;
use std::task::Waker;
use std::time::Duration;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use shardline_replication::{
    Barrier, EpochNumber, LogicalTime, Lsn, NodeId, PartitionId, Peer, Replication, Time,
};
use shardline_store::{Batch, Rows, Space, Tree};

use crate::coordinator::decision::Decisions;
use crate::coordinator::request::Slots;
use crate::coordinator::retry::Poller;
use crate::ids::{Age, AttemptId, Key, PREPARED};
use crate::locks::{Grant, LockTable, Owner, Target};
use crate::message::{Message, ToCoordinator, Work};
use crate::participant::activity::Contention;
use crate::participant::hot_keys::Crowds;
use crate::participant::key_times::KeyTimes;
use crate::participant::lone_read::{Glimpse, LoneRead, Shown, Stop};
use crate::participant::switchover::WaitingMove;
use crate::participant::writes::Writes;
use crate::{Claim, Engine, Mode};

const MOST_WAITING: usize = 50_000;

pub(crate) struct Primary {
    pub partition: PartitionId,
    /// The first epoch of this node's term.
    pub term: EpochNumber,
    pub locks: LockTable,
    pub branches: FxHashMap<AttemptId, Branch>,
    pub decisions: Decisions,
    pub slots: Slots,
    pub contention: Contention,
    pub crowds: Crowds,
    /// The last record appended.
    pub tip: Lsn,
    pub key_times: KeyTimes,
    pub glimpses: Vec<Glimpse>,
    pub stop: Stop,
    pub shown: Shown,
    waiting: Vec<(Barrier, Then)>,
    pub waiting_move: Option<WaitingMove>,
    /// Whether a branch has lately been tardy. If not, no waiter need look along its queue for one.
    pub has_tardy: bool,
}

/// What to do when a barrier passes.
pub(crate) enum Then {
    Wake(Waker),
    Send(NodeId, Message<'static>),
    /// A decision is saved, so the participants may hear of it.
    Announce(AttemptId),
    /// A participant's commit is saved, so its coordinator may forget the decision.
    Ack(AttemptId, PartitionId),
}

/// An attempt's part in one partition.
pub(crate) struct Branch {
    pub age: Age,
    /// The node that sends it work. None at the attempt's coordinator, and after a failover.
    pub runner: Option<Peer>,
    /// Whether its transaction would start again here, rather than queue for a crowded row.
    pub movable: bool,
    /// Whether its transaction has been aborted before, and can be tried again unseen.
    pub retried: bool,
    /// Whether its runner says that it or its way here is slow, and so would hold its locks for long.
    pub is_tardy: bool,
    /// Whether it is taking locks in every partition; see `everywhere`.
    pub holds_up_all: bool,
    pub writes: Writes,
    /// The last record that it may have read.
    pub seen: Lsn,
    /// Its coordinator, once it has been told to prepare.
    pub prepares_for: Option<PartitionId>,
    /// The same, once it has. If more work follows, it prepares again.
    pub prepared: Option<PartitionId>,
    /// When it last took a lock or made a claim.
    pub locked_at: LogicalTime,
    /// What its coordinator said with the commit; see `glimpse`.
    pub is_punctual: bool,
    /// Whether a task is applying its slices; see `bulk`.
    pub is_applying: bool,
    pub lone_read: LoneRead,
    pub steps: u32,
    /// Work that has not been answered; a task is running the first.
    pub queue: VecDeque<Work>,
    /// That task's number, while there is one. A task that outlives its branch must not take up a
    /// later branch of the same attempt, which a new term or a repeated message can make.
    pub task: Option<u64>,
    /// For each op so far, how many writes came before it.
    pub marks: Vec<usize>,
    pub pinned: Vec<(Space, Tree)>,
    /// Whether it reads what it pinned, without locks.
    pub frozen: bool,
    /// Attempts that gave way to this one, and wait to hear that it has unlocked.
    pub parked: Vec<(NodeId, AttemptId)>,
    pub waker: Option<Waker>,
    pub began_at: Time,
    /// When it began, or last began to wait for a lock.
    pub waiting_since: Time,
    /// When it last got work or prepared, and when it next asks why nothing has followed.
    pub since: Time,
    pub ask_at: Time,
    /// How much longer it waits before asking, because its attempt has many other branches.
    pub leeway: Duration,
    pub poller: Poller,
}

impl Branch {
    pub fn new(age: Age, now: Time) -> Branch {
        Branch {
            age,
            runner: None,
            movable: false,
            retried: false,
            is_tardy: false,
            holds_up_all: false,
            writes: Writes::default(),
            seen: Lsn::default(),
            prepares_for: None,
            prepared: None,
            locked_at: LogicalTime::default(),
            is_punctual: false,
            is_applying: false,
            lone_read: LoneRead::Unexpected,
            steps: 0,
            queue: VecDeque::new(),
            task: None,
            marks: Vec::new(),
            pinned: Vec::new(),
            frozen: false,
            parked: Vec::new(),
            waker: None,
            began_at: now,
            waiting_since: now,
            since: now,
            ask_at: now,
            leeway: Duration::ZERO,
            poller: Poller::default(),
        }
    }

    /// Whether only its outcome is left: it prepared, and then lost its primary or failed; or its
    /// rows have gone into slices.
    pub fn is_sealed(&self) -> bool {
        self.prepared.is_some() && self.runner.is_none() || self.writes.slices > 0
    }

    pub fn wake(&mut self) {
        if let Some(waker) = self.waker.take() {
            waker.wake();
        }
    }
}

/// A prepared branch, as it is saved.
#[derive(Deserialize, Serialize)]
struct Prepared<W, T> {
    coordinator: PartitionId,
    age: Age,
    writes: W,
    locks: Vec<(T, Mode, Vec<Claim>)>,
}

impl Primary {
    /// Takes up a partition, with the locks of its prepared branches back in place.
    pub fn new(partition: PartitionId, term: EpochNumber, replication: &Replication) -> Primary {
        let (rows, now) =
            (replication.rows(partition).expect("a primary has rows"), replication.now());
        let (mut locks, mut branches) = (LockTable::default(), FxHashMap::default());
        for (key, row) in rows.tree(PREPARED).range(&[], None) {
            let attempt = AttemptId::from_key(key);
            let Prepared::<Writes, Target> { coordinator, age, writes, locks: held } =
                postcard::from_bytes(row).expect("a prepared branch is as it was written");
            let (owner, mut queued) = (Owner { attempt, age }, false);
            for (target, mode, claims) in held {
                let key = target.start().clone();
                queued |= locks.acquire(owner, target, mode) == Grant::Queued;
                locks.restore_claims(attempt, &key, &claims);
            }
            // Every branch shares the catalog, whether or not its record says so.
            queued |= locks.acquire_catalog(owner, Mode::Shared) == Grant::Queued;
            assert!(!queued, "prepared branches never conflict");
            branches.insert(
                attempt,
                Branch { writes, prepared: Some(coordinator), ..Branch::new(age, now) },
            );
        }
        Primary {
            partition,
            term,
            locks,
            branches,
            decisions: Decisions::default(),
            slots: Slots::default(),
            contention: Contention::default(),
            crowds: Crowds::default(),
            tip: Lsn::default(),
            key_times: KeyTimes::new(replication.logical_time()),
            glimpses: Vec::new(),
            stop: Stop::default(),
            shown: Shown::default(),
            waiting: Vec::new(),
            waiting_move: None,
            has_tardy: false,
        }
    }

    pub fn rows<'a>(&self, replication: &'a Replication) -> &'a Rows {
        replication.rows(self.partition).expect("a primary has rows")
    }

    /// Since when a branch might as well have had all its locks: it took the last, or the last of
    /// them was free for the taking.
    pub fn unopposed_since(&self, attempt: AttemptId) -> LogicalTime {
        self.key_times
            .freed_at(self.locks.targets_of(attempt))
            .min(self.branches[&attempt].locked_at)
    }

    /// Whether others have given way to a branch, or stand back for it.
    pub fn is_in_the_way(&self, attempt: AttemptId) -> bool {
        self.branches.get(&attempt).is_some_and(|branch| !branch.parked.is_empty())
            || self.locks.keeps_back(attempt)
    }

    /// KeyTimes that a branch reads one key, or any number.
    pub fn note_read(&mut self, attempt: AttemptId, key: Option<&Key>) -> &Branch {
        let written_at = key.map_or(self.tip, |key| self.key_times.written_at(key));
        let branch = self.branches.get_mut(&attempt).expect("a reader has a branch");
        branch.seen = branch.seen.max(written_at);
        branch
    }

    pub fn append(
        &mut self,
        replication: &mut Replication,
        mut batch: Batch,
        awaited: bool,
    ) -> Barrier {
        self.decisions.forget_into(&mut batch);
        let barrier = match awaited {
            true => replication.append(self.partition, batch),
            false => replication.append_lazily(self.partition, batch),
        };
        self.tip = barrier.lsn();
        barrier
    }

    /// For an answer drawn from anything in the partition.
    pub fn confirm(&mut self, replication: &mut Replication, then: Then) {
        let barrier = replication.read_index(self.partition, self.tip);
        self.after(barrier, then);
    }

    /// Whether the log has stalled for so long that questions which will be repeated are best dropped.
    pub fn is_backed_up(&self) -> bool {
        self.waiting.len() > MOST_WAITING
    }

    pub fn after(&mut self, barrier: Barrier, then: Then) {
        self.waiting.push((barrier, then));
    }

    pub fn take_passed(&mut self, replication: &Replication) -> Vec<Then> {
        let passed = self
            .waiting
            .extract_if(.., |(barrier, _)| replication.has_passed(self.partition, *barrier));
        passed.map(|(_, then)| then).collect()
    }

    /// Adds a branch's writes and all its locks to a record. From now on only its coordinator can end it.
    pub fn prepare(
        &mut self,
        replication: &mut Replication,
        attempt: AttemptId,
        coordinator: PartitionId,
        mut batch: Batch,
    ) -> Barrier {
        let branch = self.branches.get_mut(&attempt).expect("a branch to prepare");
        (branch.prepared, branch.since) = (Some(coordinator), replication.now());
        let locks = self.locks.held_by(attempt).map(|(target, mode)| {
            let claims = self.locks.claims_of(attempt, target.start());
            (target, mode, claims.filter(|_| matches!(target, Target::Key(_))).collect())
        });
        let prepared = Prepared {
            coordinator,
            age: branch.age,
            writes: &branch.writes,
            locks: locks.collect(),
        };
        let row = postcard::to_extend(&prepared, Vec::with_capacity(250));
        batch.put(PREPARED, &attempt.key(), &row.expect("writing to memory cannot fail"));
        self.append(replication, batch, true)
    }

    /// Appends a branch's writes to a record, and ends the branch.
    pub fn commit(
        &mut self,
        replication: &mut Replication,
        engine: &dyn Engine,
        attempt: AttemptId,
        mut batch: Batch,
    ) -> Barrier {
        self.show_commit(attempt, engine);
        let branch = self.remove(replication, attempt).expect("a branch to commit");
        branch.writes.commit_into(&mut batch, self.rows(replication), engine);
        if branch.prepared.is_some() {
            batch.delete(PREPARED, &attempt.key());
        }
        // A participant's commit is certain whether or not this record survives.
        let barrier = self.append(replication, batch, branch.prepared.is_none());
        branch.writes.keys().for_each(|key| self.key_times.write(key, self.tip));
        barrier
    }

    /// Ends a branch without its writes.
    pub fn abort(&mut self, replication: &mut Replication, attempt: AttemptId) {
        if self.remove(replication, attempt).is_some_and(|branch| branch.prepared.is_some()) {
            let mut batch = Batch::new();
            batch.delete(PREPARED, &attempt.key());
            self.append(replication, batch, false);
        }
    }

    fn remove(&mut self, replication: &mut Replication, attempt: AttemptId) -> Option<Branch> {
        self.unlock(replication, attempt);
        self.show_end(attempt, replication.now());
        let mut branch = self.branches.remove(&attempt)?;
        branch.wake();
        Some(branch)
    }

    pub fn unlock(&mut self, replication: &mut Replication, attempt: AttemptId) {
        self.key_times.free_all(self.locks.targets_of(attempt), replication.logical_time());
        for granted in self.locks.release(attempt) {
            self.branches.get_mut(&granted).expect("a waiter has a branch").wake();
        }
        let parked = self.branches.get_mut(&attempt).into_iter().flat_map(|b| b.parked.drain(..));
        for (runner, parked) in parked {
            replication.send(runner, &Message::About(parked, self.partition, ToCoordinator::Wake));
        }
    }

    /// Wakes everything that waits here, to find that the term is over.
    pub fn close(mut self) {
        self.branches.values_mut().for_each(Branch::wake);
        for (_, then) in self.waiting {
            if let Then::Wake(waker) = then {
                waker.wake();
            }
        }
    }
}
