//! Taking locks in many partitions, as a change of the catalog does, or a scan of a whole table.
//!
//! The whole cluster queues behind the locks that it has, while it waits for the rest. So if those
//! do not come soon, it gives back what it has, waits for the stragglers with nothing held, and tries
//! again. The tries grow longer, or transactions that always overlap would starve it.
//!
//! No wait within a try may grow likewise, or each would take many of those transactions' time. So the
//! stragglers are just those that it finds, and from the second try on it lets no newcomer pass.
//!
//! A straggler may itself need one of the locks that it has. That deadlock needs no victim, since
//! nothing has been read yet. It swaps its locks for *barriers*, which hold up younger transactions
//! but for those that it waits for, and locks again when the holders have drained.
//!
//! Blocks take their clients' time to drain, so a long try bars only other blocks until then. It bars
//! whole transactions too only if those are what is left in its way.
//!
//! The tries of a change of the schema do not grow. After two rounds of waiting it *evicts* instead: those who
//! came after it, and are still in its way, are aborted.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use shardline_replication::{ClusterVersion, PartitionId, Time};
use shardline_store::Space;

use super::calls::Call;
use crate::catalog::CatalogVersion;
use crate::ids::{Age, Key};
use crate::locks::{Owner, Target};
use crate::message::{Finish, Message, Op, ToCoordinator};
use crate::participant::branch::Branch;
use crate::participant::bulk::RANGES_A_TURN;
use crate::participant::primary::Primary;
use crate::timeouts::{FAILOVER, POLL, commit_time, fan_out, turn_times};
use crate::{Abort, Halt, Mode, Txn};

/// Of a space: from a key up to another, or to its end.
pub type Stretch = (Space, Vec<u8>, Option<Vec<u8>>);

/// The latest catalog that a partition has told of.
type Latest = (CatalogVersion, PartitionId);

/// What is to be locked in one partition. Since cluster version 3.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub(crate) struct LockSet {
    pub targets: Rc<[Target]>,
    /// `None` locks as `Op::Exclude` does.
    pub mode: Option<Mode>,
}

type LockSets = [(PartitionId, LockSet)];

/// How long the parts of one try may take.
struct Spans {
    /// Its first wait in the queues.
    queues_for: Duration,
    /// Each later one. Meanwhile the partitions that it has already hold up everybody.
    brief: Duration,
    limit: Duration,
    /// If it evicts: those who are younger than this.
    evicts_after: Option<Age>,
}

/// With the time that the locks and the commit take, nobody waits for over 0.25 s.
const CHANGES_TRY: Duration = Duration::from_millis(180);
/// Two transactions may overlap by chance, and to wait for one more costs nobody else anything.
const TRIES_BEFORE_EVICTING: u32 = 2;

impl Txn {
    /// For a job that is about to scan these in every partition. Left to itself, each scan would keep
    /// its lock while another waited for an idle transaction.
    pub async fn lock_before_scans(&self, stretches: &[Stretch], mode: Mode) -> Result<(), Abort> {
        match self.lock_for(stretches, mode) {
            Some(set) => self.lock_everywhere(set, &[]).await.map(drop),
            None => Ok(()),
        }
    }

    /// Waits, with no lock, for those that a lock on these would have to wait for.
    pub async fn wait_for_users(&self, stretches: &[Stretch], mode: Mode) -> Result<(), Abort> {
        match self.lock_for(stretches, mode) {
            Some(set) => self.wait_for_idle_holders(&self.in_all_partitions(set)).await,
            None => Ok(()),
        }
    }

    /// The same, if each is in a known partition. The job comes to depend on no other.
    pub async fn wait_for_users_in(
        &self,
        shares: &BTreeMap<PartitionId, Vec<Stretch>>,
        mode: Mode,
    ) -> Result<(), Abort> {
        let sets = shares.iter().filter_map(|(&it, own)| Some((it, self.lock_for(own, mode)?)));
        match Vec::from_iter(sets) {
            sets if sets.is_empty() => Ok(()),
            sets => self.wait_for_idle_holders(&sets).await,
        }
    }

    /// The same for keys.
    pub async fn wait_before_reads(
        &self,
        space: Space,
        keys: impl Iterator<Item = (PartitionId, &[u8])>,
        mode: Mode,
    ) -> Result<(), Abort> {
        if !self.locks_for_itself() || self.is_input(space) {
            return Ok(());
        }
        let mut shares = BTreeMap::<_, Vec<_>>::new();
        for (partition, key) in keys {
            shares.entry(partition).or_default().push(Target::Key(Key::new(space, key)));
        }
        let set = |targets: Vec<_>| LockSet { targets: targets.into(), mode: Some(mode) };
        let sets = shares.into_iter().map(|(partition, targets)| (partition, set(targets)));
        self.wait_for_idle_holders(&Vec::from_iter(sets)).await
    }

    /// During a long wait, others may have come and fallen idle. But there may always be some.
    async fn wait_for_idle_holders(&self, sets: &LockSets) -> Result<(), Abort> {
        for _ in 0..3 {
            let began = self.shared.state().now();
            self.wait_for_holders(sets).await?;
            if self.shared.state().now() - began < FAILOVER {
                break;
            }
        }
        Ok(())
    }

    fn locks_for_itself(&self) -> bool {
        self.leads && self.rerun.is_none() && !self.reads_snapshot()
    }

    /// `None` if the job takes no locks of its own there.
    fn lock_for(&self, stretches: &[Stretch], mode: Mode) -> Option<LockSet> {
        if stretches.is_empty() || !self.locks_for_itself() || self.partition_count() == 1 {
            return None;
        }
        let locked = stretches.iter().filter(|it| !self.is_input(it.0));
        let targets = Vec::from_iter(locked.map(|(space, from, to)| {
            Target::range(Key::new(*space, from), Key::end(*space, to.as_deref()))
        }));
        (!targets.is_empty())
            .then(|| LockSet { targets: self.in_runs(targets).into(), mode: Some(mode) })
    }

    fn in_all_partitions(&self, set: LockSet) -> Vec<(PartitionId, LockSet)> {
        self.partition_map().partitions().map(|it| (it, set.clone())).collect()
    }

    /// A change has locked out the holders of what it has `altered`. A straggler may ask to be one, so
    /// it gives back those locks too, and has them again when it returns.
    pub(crate) async fn lock_everywhere(
        &self,
        set: LockSet,
        altered: &[Space],
    ) -> Result<Latest, Abort> {
        self.lock_together(&self.in_all_partitions(set), altered).await
    }

    pub(crate) async fn lock_together(
        &self,
        sets: &LockSets,
        altered: &[Space],
    ) -> Result<Latest, Abort> {
        let turns = sets.iter().map(|(_, set)| set.targets.len() / RANGES_A_TURN).sum();
        let excludes = sets.iter().any(|(_, set)| set.mode.is_none());
        self.all_answered().await?;
        let mut limit = self.with_attempt(|_, replication| {
            POLL + commit_time(replication) + fan_out(sets.len()) / 2
        })?;
        // A try that is too short even to take the locks would be made in vain.
        limit += turn_times(turns);
        let (brief, mut queues_for, mut longest) = (limit, limit, FAILOVER * 3 / 4);
        let may_evict = excludes
            && altered.iter().any(|&it| crate::split::copy::is_engines(it))
            && self.cluster_version() >= ClusterVersion::RELEASE_0_6;
        let (came_at, mut tries) = (may_evict.then(|| self.shared.state().new_age()), 0);
        loop {
            if excludes {
                self.check_all_reachable()?;
            }
            let evicts_after = came_at.filter(|_| tries >= TRIES_BEFORE_EVICTING);
            tries += 1;
            let spans = Spans { queues_for, brief, limit, evicts_after };
            if let Some(latest) = self.lock_or_drain(sets, altered, spans).await? {
                return Ok(latest);
            }
            let began = self.shared.state().now();
            self.wait_for_holders(sets).await?;
            let enough = (self.shared.state().now() - began + brief) * 3 / 2;
            self.shared.state().replication.count("locks_everywhere_given_back");
            // So that those who have queued meanwhile get through.
            self.sleep(FAILOVER.min(limit / 2)).await?;
            if may_evict {
                // On starved machines, even those who are evicted may take longer to go.
                let was_just_late = evicts_after.is_some() && enough < 2 * limit;
                limit = CHANGES_TRY.max(if was_just_late { limit * 3 / 2 } else { limit });
            } else {
                // The first try at barriers is no longer, since the next holder may be idle too.
                if queues_for.is_zero() {
                    limit *= 3;
                }
                // One that is shorter than the stragglers' stay is in vain, unless they overlapped by chance.
                if enough <= longest {
                    limit = limit.max(enough);
                }
            }
            (queues_for, longest) = (Duration::ZERO, longest.saturating_mul(4));
            self.wait_for_holders_of(altered, self.lock_timeout.get()).await?;
        }
    }

    /// One try. It first waits in the queues, where it soon yields to newcomers, and then at barriers,
    /// where it does not.
    async fn lock_or_drain(
        &self,
        sets: &LockSets,
        altered: &[Space],
        Spans { queues_for, brief, limit, evicts_after }: Spans,
    ) -> Result<Option<Latest>, Abort> {
        let now = || self.shared.state().now();
        let deadline = now() + limit;
        let left_until = |at: Time| (at - now()).min(self.lock_timeout.get().unwrap_or(limit));
        let (left, mut lock_by) = (|| left_until(deadline), deadline);
        let mut queues_until = now() + queues_for;
        let outcome = loop {
            let lock =
                |set: &LockSet| Op::TryLock(Box::new((set.clone(), left_until(queues_until))));
            let own = self.do_here(sets, lock).await;
            let others =
                self.answered_by(lock_by, sets, self.send_in_turns(sets, lock).await?).await;
            match (own, others) {
                (Ok(own), Ok(Some(others))) => return Ok(Some(own.max(others))),
                (Ok(_) | Err(Abort::LockTimeout), Ok(Some(_)) | Err(Abort::LockTimeout)) => {}
                (_, Ok(None)) => break Ok(()),
                (Ok(_) | Err(Abort::LockTimeout), Err(why)) | (Err(why), _) => break Err(why),
            }
            if left().is_zero() {
                break self.unlock(sets).await;
            }
            self.shared.state().replication.count("locks_everywhere_drained");
            match self.drain_everywhere(sets, altered, (deadline, evicts_after), left).await {
                // Even if they have gone at the last moment.
                Ok(true) => lock_by = deadline + limit / 2,
                ended => break ended.map(drop),
            }
            queues_until = lock_by.min(now() + brief);
        };
        if let Err(why) = outcome {
            self.unlock(sets).await?;
            if why != Abort::LockTimeout {
                return Err(why);
            }
        }
        self.admit_holders_of(altered).await.map(|()| None)
    }

    /// Returns false if it is late, and has unlocked.
    async fn drain_everywhere(
        &self,
        sets: &LockSets,
        altered: &[Space],
        (deadline, evicts_after): (Time, Option<Age>),
        left: impl Fn() -> Duration,
    ) -> Result<bool, Abort> {
        // It waits only once no partition has its locks, so any deadlock that it then finds is real.
        for (timeout, altered) in [(Duration::ZERO, &[][..]), (left(), altered)] {
            self.admit_holders_of(altered).await?;
            let drain = |set: &LockSet| match evicts_after.filter(|_| !timeout.is_zero()) {
                Some(age) => Op::Evict(Box::new((set.clone(), timeout, age))),
                None => Op::Drain(Box::new((set.clone(), timeout))),
            };
            let calls = self.send_in_turns(sets, drain).await?;
            let own = self.do_here(sets, drain).await;
            match (own, self.answered_by(deadline, sets, calls).await) {
                (Ok(_), Ok(Some(_))) => {
                    return self.wait_for_holders_of(altered, Some(left())).await.map(|()| true);
                }
                (Ok(_) | Err(Abort::LockTimeout), Ok(None)) => return Ok(false),
                (Ok(_) | Err(Abort::LockTimeout), Ok(_) | Err(Abort::LockTimeout)) => {}
                (Ok(_) | Err(Abort::LockTimeout), Err(why)) | (Err(why), _) => return Err(why),
            }
        }
        Err(Abort::LockTimeout)
    }

    /// If the calls are late, it unlocks before it waits for the rest, and gives `None`.
    async fn answered_by(
        &self,
        deadline: Time,
        sets: &LockSets,
        calls: Vec<(PartitionId, Call)>,
    ) -> Result<Option<Latest>, Abort> {
        let left = deadline - self.shared.state().now();
        if self.shared.timeout(left, self.all_answered()).await.transpose()?.is_some() {
            return latest_of(calls).await.map(Some);
        }
        // A partition that got the unlocking first would take the calls for lost.
        let may_overtake =
            || sets.iter().any(|it| self.shared.state().replication.may_overtake(it.0));
        while may_overtake() && self.shared.timeout(POLL, self.all_answered()).await.is_none() {}
        self.unlock(sets).await?;
        latest_of(calls).await.map(|_| None)
    }

    async fn wait_for_holders(&self, sets: &LockSets) -> Result<(), Abort> {
        let timeout = self.lock_timeout.get();
        let wait = |set: &LockSet| Op::Await(Box::new((set.clone(), set.mode.and(timeout))));
        let calls = self.send_in_turns(sets, wait).await?;
        let own = self.do_here(sets, wait).await;
        if own.is_err_and(|why| why != Abort::LockTimeout) {
            return own.map(drop);
        }
        latest_of(calls).await.and(own).map(drop)
    }

    /// Locking what can be reached, only to wait for the rest, would stall everybody.
    pub(crate) fn check_all_reachable(&self) -> Result<(), Abort> {
        let mut all = self.partition_map().partitions();
        let lost = self.with_attempt(|_, node| all.find(|&it| node.is_primary_unreachable(it)))?;
        lost.map_or(Ok(()), |it| Err(Abort::Lost(it)))
    }

    pub(crate) async fn unlock_everywhere(&self) -> Result<(), Abort> {
        self.unlock(&self.in_all_partitions(LockSet { targets: Rc::default(), mode: None })).await
    }

    /// Each partition's unlocking is queued behind its locking, and so follows it at once.
    async fn unlock(&self, sets: &LockSets) -> Result<(), Abort> {
        self.do_here(sets, |_| Op::Unlock).await?;
        // The work that was refused is all that a stale catalog concerns.
        for (_, call) in self.send_each(sets, |_| Op::Unlock) {
            _ = call.await;
        }
        self.all_answered().await
    }

    async fn do_here(&self, sets: &LockSets, op: impl Fn(&LockSet) -> Op) -> Result<Latest, Abort> {
        let own = sets.iter().filter(|(it, _)| Some(*it) == self.here());
        latest_of(own.map(|(it, set)| (*it, self.do_op(*it, op(set)))).collect()).await
    }

    /// Leaves out this partition.
    fn send_each(&self, sets: &LockSets, op: impl Fn(&LockSet) -> Op) -> Vec<(PartitionId, Call)> {
        let others = sets.iter().filter(|(it, _)| Some(*it) != self.here());
        others.map(|(it, set)| (*it, self.send_op(*it, op(set), Some(Finish::Nothing)))).collect()
    }

    /// The same, but thousands of ranges take too long to encode for every partition in one turn.
    async fn send_in_turns(
        &self,
        sets: &LockSets,
        op: impl Fn(&LockSet) -> Op,
    ) -> Result<Vec<(PartitionId, Call)>, Abort> {
        let mut calls = Vec::new();
        for one @ (_, LockSet { targets, .. }) in sets {
            if let Some(Target::Range(_)) = targets.get(RANGES_A_TURN) {
                Box::pin(self.take_turn(Duration::ZERO)).await?;
            }
            calls.extend(self.send_each(std::slice::from_ref(one), &op));
        }
        Ok(calls)
    }

    /// Notes what a [`LockSet`] is for, and gives its mode.
    fn mode_for(&self, mode: Option<Mode>) -> Result<Mode, Abort> {
        self.with_branch(|branch| branch.make_rare().asking.is_for_catalog = mode.is_none())?;
        Ok(mode.unwrap_or(Mode::Exclusive))
    }

    /// In each partition: see `Op::TryLock`.
    pub(crate) async fn try_lock(&self, set: LockSet, timeout: Duration) -> Result<(), Abort> {
        let mode = self.mode_for(set.mode)?;
        // One that can be retried unseen is the better victim, since that frees its earlier locks too.
        let gives_way = self.with_branch(|branch| !branch.policy.is_cheap_to_retry)?;
        self.lock_all(set.targets.to_vec(), mode, Some(timeout), gives_way).await?;
        self.with_primary(|primary, _| primary.lift_barriers(self.attempt))?;
        match set.mode {
            Some(_) => self.note_reads(&set.targets),
            None => self.with_primary(|primary, _| primary.note_exclusion(self.attempt)),
        }
    }

    /// In each partition: see `Op::Await`.
    pub(crate) async fn await_each(
        &self,
        LockSet { targets, mode }: LockSet,
        timeout: Option<Duration>,
    ) -> Result<(), Abort> {
        let mode = self.mode_for(mode)?;
        self.with_branch(|branch| branch.make_rare().tentative.has_outlasted_blocks = false)?;
        let holders_of = |target: &Target| {
            self.with_primary(|primary, _| {
                let owner = Owner { age: primary.branch(self.attempt).age, attempt: self.attempt };
                primary.locks.holders_against(owner, target, mode.into())
            })
        };
        // Those who come later are not waited for, or blocks that overlap would have to be held up.
        let mut found = FxHashSet::default();
        for (at, target) in targets.iter().enumerate() {
            self.pace_ranges(&targets, at).await?;
            found.extend(holders_of(target)?);
        }
        let have_gone = |primary: &Primary, waiter| {
            !primary.locks.holders_blocking(waiter).any(|it| found.contains(&it))
        };
        for (at, target) in targets.iter().enumerate() {
            self.pace_ranges(&targets, at).await?;
            if holders_of(target)?.iter().any(|it| found.contains(it)) {
                self.lock_for_an_instant_unless(target.clone(), mode, timeout, have_gone).await?;
            }
        }
        Ok(())
    }

    async fn swap_for_barriers(&self, LockSet { targets, mode }: LockSet) -> Result<(), Abort> {
        let mode = mode.unwrap_or(Mode::Exclusive).into();
        self.take_turn_if_wide().await?;
        self.with_primary(|primary, _| {
            let owner = Owner { age: primary.branch(self.attempt).age, attempt: self.attempt };
            let granted = primary.locks.raise_barriers(owner, targets, mode);
            primary.wake_all(granted);
            primary.undo_lock_op(self.attempt);
        })
    }

    /// In each partition: see `Op::Evict`.
    pub(crate) async fn evict(
        &self,
        set: LockSet,
        timeout: Duration,
        after: Age,
    ) -> Result<(), Abort> {
        self.swap_for_barriers(set).await?;
        match self.wait_at_barriers(timeout * 2 / 3, |_| true).await {
            Err(Abort::LockTimeout) => {}
            ended => return ended,
        }
        self.with_primary(|primary, node| {
            for holder in FxHashSet::from_iter(primary.locks.holders_blocking(self.attempt)) {
                let branch = &primary.branches[&holder];
                let is_housekeeping = branch.rare().is_some_and(|it| it.asking.is_for_catalog);
                if branch.age > after && !branch.is_prepared() && !is_housekeeping {
                    let notice =
                        Message::About(holder, primary.partition, ToCoordinator::HoldsUpChange);
                    node.send(branch.sender.unwrap_or(node.address()), &notice);
                }
            }
        })?;
        self.wait_at_barriers(timeout / 3, |_| true).await
    }

    /// In each partition: see `Op::Drain`.
    pub(crate) async fn drain(&self, set: LockSet, timeout: Duration) -> Result<(), Abort> {
        self.swap_for_barriers(set).await?;
        let (brief, has_outlasted_blocks) = self.with_primary(|primary, replication| {
            let own = &primary.branch(self.attempt).make_rare().tentative;
            (2 * (POLL + commit_time(replication)), own.has_outlasted_blocks)
        })?;
        if timeout <= brief {
            return self.wait_at_barriers(timeout, |_| true).await;
        } else if has_outlasted_blocks {
            // An older block passes the barriers, and then this try is lost.
            self.wait_at_barriers(brief / 2, Branch::is_block).await?;
            return self.wait_at_barriers(timeout, |_| true).await;
        }
        self.with_primary(|primary, _| {
            for (&attempt, _) in primary.branches.iter().filter(|(_, it)| it.is_block()) {
                primary.locks.note_block(attempt);
            }
            let granted = primary.locks.bar_only_blocks(self.attempt);
            primary.wake_all(granted);
        })?;
        self.wait_at_barriers(timeout, Branch::is_block).await?;
        self.with_branch(|branch| branch.make_rare().tentative.has_outlasted_blocks = true)
    }
}

/// Awaits all the calls, even after one has failed. An op that only waits replies with no version.
async fn latest_of(calls: Vec<(PartitionId, Call)>) -> Result<Latest, Abort> {
    let (mut latest, mut failure) = ((CatalogVersion::default(), PartitionId::SYSTEM), None);
    for (partition, call) in calls {
        match call.await {
            Ok(reply) => {
                latest = latest.max((postcard::from_bytes(&reply).unwrap_or_default(), partition))
            }
            Err(Halt::Abort(abort)) => {
                failure = failure.filter(|&it| it != Abort::LockTimeout).or(Some(abort))
            }
            Err(Halt::Error(_)) => {}
        }
    }
    failure.map_or(Ok(latest), Err)
}
