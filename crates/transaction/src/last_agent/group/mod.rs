//! Group commit at a last agent, for transactions whose keys are known only under the hot row's lock.
//!
//! A ledger entry's key may come from a sequence, the clock or the hot row's own value. The first run
//! cannot lock such a *late* key, and to lock it in the second would hold the hot row across the network
//! for each commit. So the agent holds the row once for all who wait:
//!
//! 1. Each *member* locks its rows at the agent, in a mode that only the members of its queue share. It
//!    waits in the lock table like any transaction, so deadlocks are found as usual. It then queues.
//! 2. The queue's task takes the waiting members as one group, and runs each in turn on copies of the
//!    rows, which show the writes of those ahead ([`run`], [`copies`]). Their draws from a sequence
//!    share a trip ([`numbers`]). A late key is assumed to be absent.
//! 3. It locks all the late keys in one round of prepares, and waits for no other transaction ([`late`]).
//! 4. One log record commits the members ahead of the first wrong assumption ([`commit`]). The rest
//!    join the next group, which begins by locking the rows that were found.
//!
//! Members that only add to their hot row share its turn instead, and leave the row open ([`additions`]).
//!
//! The group is itself an attempt, which the agent coordinates by two-phase commit. It owns the late
//! locks, and its writes are the net effect of its members. Every lock is held until the decision, and
//! nobody outside sees a write before then. Since cluster version 6.

mod additions;
mod commit;
pub mod copies;
pub mod late;
mod numbers;
mod run;

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::{Rc, Weak};
use std::task::Waker;

use rustc_hash::FxHashMap;
use shardline_replication::{Barrier, ClusterVersion, PartitionId, Time};

use super::rerun::{Shadow, borrowed_names};
use super::speculation::Skipped;
use crate::catalog::Catalog;
use crate::counter::turns::turn_of;
use crate::ids::Key;
use crate::locks::{Borrower, LockMode, Target, without_claims};
use crate::message::Delegation;
use crate::participant::primary::Primary;
use crate::timeouts::GIVE_UP;
use crate::{Abort, Halt, Mode, Txn};

/// A partition's part in groups.
#[derive(Default)]
pub(crate) struct Groups {
    /// By hot row. Unrelated rows have separate queues, so a slow member holds up only its own.
    queues: FxHashMap<Key, Weak<Queue>>,
    queues_made: u32,
    /// The hot rows whose members have been refused a late key, and when that last happened.
    contested: FxHashMap<Key, Time>,
}

/// It lasts for as long as it has a member.
struct Queue {
    /// Names the lock mode that its members share.
    holder: Borrower,
    waiting: RefCell<VecDeque<Member>>,
    is_served: Cell<bool>,
    appetite: Cell<numbers::Appetite>,
}

/// An existing row in another partition, which a group is to lock before it runs anybody.
type FoundRow = (PartitionId, Key, Mode);

struct Member {
    /// On its branch at the agent.
    txn: Txn,
    delegation: Rc<Delegation>,
    catalog: Rc<Catalog>,
    hot_keys: Vec<Key>,
    found: Vec<FoundRow>,
    /// In how many groups one of its own late keys has failed it.
    failures: u32,
    ending: Rc<RefCell<Ending>>,
}

/// A member's reply, and the record that commits it.
pub(crate) type Committed = (Vec<u8>, Barrier);

#[derive(Default)]
struct Ending {
    result: Option<Result<Committed, Halt>>,
    waker: Option<Waker>,
}

impl Member {
    fn end(self, result: Result<Committed, Halt>) {
        let ending = &mut *self.ending.borrow_mut();
        ending.result = Some(result);
        ending.waker.take().into_iter().for_each(Waker::wake);
    }
}

/// The lock that lets a queue's members, and nobody else, use a row in this mode.
fn shared_by(holder: Borrower, mode: Mode) -> LockMode {
    match mode {
        Mode::Exclusive => LockMode::Lent(holder),
        _ => LockMode::LentToUpdate(holder),
    }
}

/// Whether a member takes an ordinary lock. It does not on a range, where the next member may insert.
fn is_plain_read(target: &Target, mode: Mode) -> bool {
    mode.is_read() && matches!(target, Target::Key(_))
}

fn hot_keys(skipped: &[Skipped]) -> impl Iterator<Item = &Key> {
    skipped.iter().filter(|it| it.is_hot).map(|it| it.target.start())
}

impl Groups {
    /// Whether any of these rows is in use by a queue. A lock of its own on one would stall that queue.
    pub fn have_any(&self, skipped: &[Skipped]) -> bool {
        !self.queues.is_empty() && hot_keys(skipped).any(|key| self.have(key))
    }

    pub fn have(&self, key: &Key) -> bool {
        self.queue_of(key).is_some()
    }

    /// Whether first runs should stop at this hot row. The keys that they go on to lock may be made from
    /// its value, and so be the very keys that a group needs for an earlier member.
    pub fn is_contested(&self, key: &Key) -> bool {
        self.contested.contains_key(key)
    }

    fn queue_of(&self, key: &Key) -> Option<Rc<Queue>> {
        self.queues.get(key)?.upgrade()
    }

    pub fn sweep(&mut self, now: Time) {
        self.queues.retain(|_, queue| queue.strong_count() > 0);
        self.contested.retain(|_, at| now - *at < GIVE_UP);
    }
}

impl Primary {
    fn queue_for(&mut self, keys: impl Iterator<Item = Key> + Clone) -> Rc<Queue> {
        let (borrower, groups) = (self.borrower(), &mut self.groups);
        let queue = keys.clone().find_map(|key| groups.queue_of(&key)).unwrap_or_else(|| {
            groups.queues_made = groups.queues_made.wrapping_add(1);
            // No partition lends a row to itself, so this mode is never that of a loan.
            let holder = Borrower { generation: groups.queues_made, ..borrower };
            let (waiting, is_served, appetite) = Default::default();
            Rc::new(Queue { holder, waiting, is_served, appetite })
        });
        for key in keys {
            if !groups.have(&key) {
                groups.queues.insert(key, Rc::downgrade(&queue));
            }
        }
        queue
    }
}

impl Txn {
    pub(crate) fn may_use_groups(&self) -> bool {
        self.cluster_version() >= ClusterVersion::RELEASE_0_6
    }

    /// At the agent: runs the job in a group, and waits for that to commit it. An error of the job's
    /// has yet to be confirmed.
    pub(super) async fn join_group(
        &self,
        delegation: &Rc<Delegation>,
        skipped: &[Skipped],
    ) -> Result<Committed, Halt> {
        let catalog = self.shared.catalog(delegation.catalog, None).await?;
        let borrowed = borrowed_names(&Shadow::all_of(delegation)?);
        let hot_keys = Vec::from_iter(hot_keys(skipped).chain(&borrowed).cloned());
        let shared = Vec::from_iter(additions::rows_to_share(skipped));
        let queue = self.with_primary(|primary, _| {
            primary.release_checks_of(self.attempt, skipped);
            let turns = shared.iter().map(|row| turn_of(row.start()).start().clone());
            primary.queue_for(hot_keys.iter().cloned().chain(turns))
        })?;
        let timeout = skipped.iter().filter_map(|it| it.timeout).min();
        let borrowed = borrowed.into_iter().map(|key| Skipped {
            target: Target::Key(key),
            mode: Mode::Exclusive,
            is_hot: true,
            timeout,
        });
        // Its own rows come first, for the same reason as in a run by itself.
        for wanted in skipped.iter().cloned().chain(borrowed) {
            self.lock_for_queue(queue.holder, &wanted, shared.contains(&&wanted.target)).await?;
            if let Target::Key(key) = &wanted.target {
                self.warm(key).await?;
            }
        }
        let ending = Rc::<RefCell<Ending>>::default();
        queue.waiting.borrow_mut().push_back(Member {
            txn: self.clone(),
            delegation: delegation.clone(),
            catalog,
            hot_keys,
            found: Vec::new(),
            failures: 0,
            ending: ending.clone(),
        });
        if !queue.is_served.replace(true) {
            self.shared.state().scheduler.spawn(Box::pin(queue.serve()));
        }
        let result = self.shared.until(|_, waker| {
            let ending = &mut *ending.borrow_mut();
            ending.waker = Some(waker.clone());
            ending.result.take()
        });
        result.await
    }

    /// Takes a lock that the first run has gone without. If that run has only added to the row, it need not
    /// wait for an idle block that has done the same.
    async fn lock_for_queue(
        &self,
        holder: Borrower,
        wanted: &Skipped,
        shares: bool,
    ) -> Result<(), Abort> {
        let (row, adds) = (wanted.target.start(), wanted.mode == Mode::Escrow);
        let lock = async |target: &Target, mode, adds| {
            match self.lock_skipped((target, adds), mode, wanted.timeout).await {
                // Only the job can make an error of that, when it waits for the row itself.
                Err(Abort::LockTimeout) => Err(Abort::Diverged),
                locked => locked,
            }
        };
        let mode = match without_claims(wanted.mode) {
            _ if wanted.mode == Mode::KeyShare && self.adds_in_turn(row)? => return Ok(()),
            mode if is_plain_read(&wanted.target, mode) && !wanted.is_hot => mode.into(),
            mode => shared_by(holder, mode),
        };
        if shares || !lock(&wanted.target, mode, adds).await? {
            lock(&wanted.target, LockMode::Escrow, false).await?;
        }
        if shares {
            lock(&turn_of(row), shared_by(holder, Mode::Exclusive), false).await?;
        }
        Ok(())
    }
}
