//! An attempt's part in one partition.

use std::collections::VecDeque;
use std::ops::Range;
use std::task::Waker;

use shardline_replication::{Lsn, PartitionId, Peer, Time};
use shardline_store::Space;

use super::bulk::LockWeight;
use super::lock_wait::Wait;
use super::row_locks::RowLocks;
use super::writes::Writes;
use crate::SchemaPriority;
use crate::catalog::Definers;
use crate::coordinator::poller::Poller;
use crate::feed::Timestamp;
use crate::ids::{Age, Key};
use crate::last_agent::speculation::Speculation;
use crate::message::{Policy, Work};
use crate::share::offer::Offer;
use crate::snapshot::pin::SharedPin;

/// A participant's state in two-phase commit. A branch that has ended is simply gone.
pub(crate) enum BranchState {
    /// It has promised nothing, so its partition may abort it at any time.
    Active,
    /// The same, but it has read a hot row without a lock. What it writes is only a prediction.
    Speculative(Box<Speculation>),
    /// Its writes and locks are in the log, and only this partition's decision can end it. If it was
    /// prepared early and gets more work, it prepares again.
    Prepared(PartitionId),
    /// Prepared, and known to have committed. A task is applying its slices; see `bulk`.
    Applying(PartitionId),
    /// It holds no locks, and reads a snapshot.
    Snapshot(SharedPin),
}

pub(crate) struct Branch {
    pub state: BranchState,
    pub age: Age,
    pub policy: Policy,
    /// The sequence number of the catalog that its work was planned for.
    pub catalog_sequence: u64,
    pub definers: Definers,
    /// If it changes the catalog: the spaces that this alters, unless that may be any.
    pub alters: Option<Vec<Space>>,
    /// Its slices are saved, and only the catalog's part of the commit is still to come; see `bulk`.
    pub awaits_catalog: bool,
    /// Which of its locks, in their order, are only for that part.
    pub exclusion: Range<usize>,
    pub writes: Writes,
    /// The length of the long keys that it has asked to lock.
    pub long_key_bytes: usize,
    pub lock_weight: LockWeight,
    pub row_locks: Option<Box<RowLocks>>,
    /// The last record that it may have read.
    pub seen: Lsn,
    /// Once it has prepared, or asked the oracle: a timestamp that its commit will be above.
    pub floor: Option<Timestamp>,
    /// The keys that it has prepared to lend.
    pub lent: Vec<Key>,
    /// Whether it is at a last agent that has been handed the decision.
    pub is_deciding: bool,
    /// See `feed::order`.
    pub has_asked_oracle: bool,
    /// That of the share in which it has run, for its coordinator.
    pub offer: Option<Box<Offer>>,
    /// How many events it has published there, which are not among its own.
    pub events_in_shares: u32,
    pub schema_priority: SchemaPriority,
    /// It has locked something with [`SchemaPriority::Least`].
    pub is_demoted: bool,

    /// The node that sends it work. None at the attempt's coordinator, and after a failover.
    pub sender: Option<Peer>,
    /// How many participants its attempt has.
    pub breadth: u32,
    pub steps: u32,
    /// Work that has not been answered; a task is running the first.
    pub queue: VecDeque<Work>,
    /// That task's number, while there is one. A task that outlives its branch must not take up a
    /// later branch of the same attempt, which a new term or a repeated message can make.
    pub task: Option<u64>,
    /// For each op so far, how many writes came before it.
    pub marks: Vec<usize>,
    /// How many locks came before those that `Op::Unlock` frees.
    pub lock_mark: Option<usize>,
    /// Whether it would give back its latest locks if its wait were part of a deadlock.
    pub gives_way: bool,
    /// How many locks it has, while it waits for one that it will not keep.
    pub instant_mark: Option<usize>,
    pub wait: Option<Box<Wait>>,
    pub waker: Option<Waker>,

    pub began_at: Time,
    /// When it last got work or prepared, and when it next asks why nothing has followed.
    pub since: Time,
    pub poll_at: Time,
    pub poller: Poller,
    /// When it last told its attempt that its job is a long one; see `txn::long_runs`.
    pub reported_at: Time,
}

impl Branch {
    pub fn new(age: Age, now: Time) -> Branch {
        Branch {
            state: BranchState::Active,
            age,
            policy: Policy::default(),
            catalog_sequence: 0,
            definers: Definers::new(),
            alters: None,
            awaits_catalog: false,
            exclusion: 0..0,
            writes: Writes::default(),
            long_key_bytes: 0,
            lock_weight: LockWeight::default(),
            row_locks: None,
            seen: Lsn::default(),
            floor: None,
            lent: Vec::new(),
            is_deciding: false,
            has_asked_oracle: false,
            offer: None,
            events_in_shares: 0,
            schema_priority: SchemaPriority::default(),
            is_demoted: false,
            sender: None,
            breadth: 0,
            steps: 0,
            queue: VecDeque::new(),
            task: None,
            marks: Vec::new(),
            lock_mark: None,
            gives_way: false,
            instant_mark: None,
            wait: None,
            waker: None,
            began_at: now,
            since: now,
            poll_at: now,
            poller: Poller::default(),
            reported_at: now,
        }
    }

    /// The partition whose decision it waits for, once it has prepared.
    pub fn prepared_for(&self) -> Option<PartitionId> {
        match self.state {
            BranchState::Prepared(decider) | BranchState::Applying(decider) => Some(decider),
            BranchState::Active | BranchState::Speculative(_) | BranchState::Snapshot(_) => None,
        }
    }

    pub fn is_prepared(&self) -> bool {
        self.prepared_for().is_some()
    }

    /// Whether its commit, if it comes, may have a stamp already.
    pub fn may_be_decided(&self) -> bool {
        self.is_prepared() || self.has_asked_oracle
    }

    pub fn pin(&self) -> Option<SharedPin> {
        if let BranchState::Snapshot(pin) = &self.state { Some(pin.clone()) } else { None }
    }

    /// No fewer than it has published. Those that were rolled back count too.
    pub fn event_count(&self) -> u32 {
        self.writes.event_count.saturating_add(self.events_in_shares)
    }

    pub fn publishes(&self) -> bool {
        self.writes.published.is_some() || self.events_in_shares > 0
    }

    pub fn is_speculative(&self) -> bool {
        matches!(self.state, BranchState::Speculative(_))
    }

    /// Whether only its outcome is left: it prepared, and then lost its primary or failed; or its
    /// rows have gone into slices, or on loan.
    pub fn is_sealed(&self) -> bool {
        self.is_prepared() && self.sender.is_none()
            || self.writes.slices > 0 && !self.awaits_catalog
            || !self.lent.is_empty()
    }

    pub fn wake(&mut self) {
        if let Some(waker) = self.waker.take() {
            waker.wake();
        }
    }
}
