//! The last agent's run of a whole transaction, on its own rows and on copies of the others'.
//!
//! The job cannot tell. It starts where it did before, at its coordinator, and each call that it
//! makes runs here, against that partition's *shadow*.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;

use shardline_replication::PartitionId;
use shardline_store::{Batch, Rows, Space, is_valid};

use super::MOST_BYTES;
use super::loans::Loan;
use super::speculation::{ReadSet, Skipped};
use super::times::Replay;
use crate::coordinator::attempt::Attempt;
use crate::ids::{Key, LOANS};
use crate::locks::{LockMode, Target, join};
use crate::message::{Bytes, Delegation, FinalWrites, HotRows, encode};
use crate::participant::primary::{HeldLock, Primary};
use crate::participant::writes::{Writes, hold_alone};
use crate::share::holder::Share;
use crate::snapshot::Stamp;
use crate::timeouts::FAILOVER;
use crate::{Abort, CatalogVersion, Claim, CommandId, Engine, Halt, Mode, Task, Txn};

pub(crate) struct Rerun {
    pub agent: PartitionId,
    /// Stands in for the coordinator's, and never has participants.
    pub attempt: RefCell<Attempt>,
    pub shadows: RefCell<Vec<Shadow>>,
    calls: RefCell<Calls>,
    pub replay: Option<Replay>,
    /// Whether it is to take no escrow locks.
    pub adds_alone: Cell<bool>,
}

/// A call runs when it, or a later one, is awaited. So calls run in the order made.
#[derive(Default)]
struct Calls {
    /// Each with the space that its statement updates blindly.
    pending: VecDeque<(usize, PartitionId, Vec<u8>, Option<Space>)>,
    replies: Vec<Option<Result<Vec<u8>, Halt>>>,
}

/// A prepared branch elsewhere, as the agent sees it.
pub(crate) struct Shadow {
    pub partition: PartitionId,
    pub catalog: CatalogVersion,
    pub rows: Rows,
    pub writes: Writes,
    /// Each claim is taken out when it is used.
    locks: Vec<HeldLock<Target>>,
    loans: Vec<(Key, Loan)>,
    times: VecDeque<i64>,
    /// If it is a split counter's share instead, which has just the one row.
    share: Option<Rc<Share>>,
}

impl Shadow {
    fn new((partition, read_set): &(PartitionId, Bytes)) -> Option<Shadow> {
        let (ReadSet { catalog, locks, rows: batch, loans }, rest) =
            postcard::take_from_bytes(&read_set.0).ok()?;
        let times =
            if rest.is_empty() { VecDeque::new() } else { postcard::from_bytes(rest).ok()? };
        let mut rows = Rows::default();
        is_valid(&batch.0).then(|| rows.apply(&batch.0))?;
        Some(Shadow {
            partition: *partition,
            catalog,
            rows,
            writes: Writes::default(),
            locks,
            loans,
            times,
            share: None,
        })
    }

    pub fn of_share(
        partition: PartitionId,
        catalog: CatalogVersion,
        (key, row): (&Key, &[u8]),
        share: Rc<Share>,
    ) -> Shadow {
        let (mut batch, mut rows) = (Batch::new(), Rows::default());
        batch.put(key.space(), key.bytes(), row);
        rows.apply(batch.as_bytes());
        let locks = vec![(Target::Key(key.clone()), LockMode::Escrow, Vec::new())];
        let (writes, loans, times) = Default::default();
        Shadow { partition, catalog, rows, writes, locks, loans, times, share: Some(share) }
    }

    pub fn holds(&self, target: &Target, mode: Mode) -> bool {
        let allows = |held: Mode| join(held, mode) == held;
        self.locks.iter().any(|(held, how, _)| held.covers(target) && allows(how.access()))
    }

    /// Under an escrow lock, only the claims that the participant has admitted can be made.
    pub fn claim(
        &mut self,
        by: CommandId,
        key: Key,
        claims: &[Claim],
        engine: &dyn Engine,
    ) -> Option<()> {
        let (row, deltas) = (self.rows.get(key.space(), key.bytes())?, self.writes.deltas(&key)?);
        let target = Target::Key(key.clone());
        let only_pins = claims.iter().all(|claim| claim.delta == 0);
        if let Some(share) = &self.share {
            share.admit(claims).then_some(())?;
        } else if self.holds(&target, if only_pins { Mode::Shared } else { Mode::Update }) {
            hold_alone(row, &deltas, claims, engine).then_some(())?;
        } else {
            let (.., admitted) = self.locks.iter_mut().find(|(held, ..)| *held == target)?;
            let mut left = admitted.clone();
            for claim in claims {
                left.swap_remove(left.iter().position(|it| it == claim)?);
            }
            *admitted = left;
        }
        self.writes.add(by, key, deltas, claims);
        Some(())
    }

    pub fn lent_row(&self, key: &Key) -> Option<Bytes> {
        self.loans.iter().find(|(lent, _)| lent == key)?;
        self.rows.get(key.space(), key.bytes()).map(|row| Bytes(row.to_vec()))
    }

    /// The rows that a lender may have read before it locked them.
    fn unsettled_reads(&self) -> impl Iterator<Item = (PartitionId, Target)> {
        let is_new = |it: &Target| matches!(it, Target::Key(key) if self.rows.get(key.space(), key.bytes()).is_none());
        let held = self.locks.iter().map(|it| it.0.clone());
        let old = held.filter(move |it| !self.loans.is_empty() && !is_new(it));
        let lent = self.loans.iter().map(|(key, _)| Target::Key(key.clone()));
        old.chain(lent).map(|it| (self.partition, it))
    }

    /// Brings the lent rows up to what the agent has written since the vote.
    fn catch_up(&mut self, primary: &Primary) {
        let mut batch = Batch::new();
        for (key, loan) in &mut self.loans {
            let Some((latest, row)) = primary.borrowed.get(self.partition, key, *loan) else {
                continue;
            };
            *loan = *latest;
            match row {
                Some(row) => batch.put(key.space(), key.bytes(), row),
                None => batch.delete(key.space(), key.bytes()),
            }
        }
        self.rows.apply(batch.as_bytes());
    }

    /// For a run that commits now.
    fn into_final(
        mut self,
        primary: &mut Primary,
        engine: &dyn Engine,
    ) -> (PartitionId, FinalWrites) {
        let mut lent = Vec::new();
        for (key, mut loan) in self.loans {
            if self.writes.get(&key).is_some() {
                let row = self.writes.read(&self.rows, &key, engine);
                self.writes.discard(&key);
                loan.version += 1;
                lent.push((key.clone(), loan.version, row.as_ref().map(|row| Bytes(row.to_vec()))));
                primary.borrowed.set(self.partition, key, loan, row);
            }
        }
        let writes = Bytes(encode(&self.writes));
        (self.partition, FinalWrites { writes, lent, ..FinalWrites::default() })
    }
}

impl Rerun {
    pub fn new(agent: PartitionId, attempt: Attempt, shadows: Vec<Shadow>) -> Rc<Rerun> {
        Rerun::replaying(agent, attempt, shadows, None)
    }

    fn replaying(
        agent: PartitionId,
        attempt: Attempt,
        shadows: Vec<Shadow>,
        replay: Option<Replay>,
    ) -> Rc<Rerun> {
        let (attempt, shadows, calls) = (attempt.into(), shadows.into(), Default::default());
        Rc::new(Rerun { agent, attempt, shadows, calls, replay, adds_alone: Cell::default() })
    }

    pub fn call(
        self: &Rc<Self>,
        txn: &Txn,
        to: PartitionId,
        job: Vec<u8>,
    ) -> Task<Result<Vec<u8>, Halt>> {
        let Calls { pending, replies } = &mut *self.calls.borrow_mut();
        let (rerun, txn, number) = (self.clone(), txn.clone(), replies.len());
        pending.push_back((number, to, job, self.replay.as_ref().and_then(Replay::blind_in)));
        replies.push(None);
        Box::pin(async move {
            rerun.run_calls(&txn, number).await;
            rerun.calls.borrow_mut().replies[number].take().unwrap_or(Err(Abort::Diverged.into()))
        })
    }

    async fn run_calls(&self, txn: &Txn, through: usize) {
        let next = || self.calls.borrow_mut().pending.pop_front_if(|call| call.0 <= through);
        while let Some((number, partition, job, space)) = next() {
            let reply = txn.blind_in(space, txn.at(partition).run_piece(job)).await;
            self.calls.borrow_mut().replies[number] = Some(reply);
        }
    }

    /// Runs the calls that the job has not awaited, as their partitions would have.
    async fn finish_calls(&self, txn: &Txn) -> Result<(), Abort> {
        self.run_calls(txn, usize::MAX).await;
        self.calls.borrow().replies.iter().try_for_each(|reply| match reply {
            Some(Err(Halt::Abort(abort))) => Err(*abort),
            _ => Ok(()),
        })
    }
}

/// A run that must now be committed, before anything else runs on this node.
pub(crate) struct Finished {
    pub reply: Vec<u8>,
    pub writes: Vec<(PartitionId, FinalWrites)>,
    /// The oracle's, if it publishes.
    pub stamp: Option<Stamp>,
}

impl Txn {
    /// Runs the job again, from this attempt's speculative branch at the agent.
    pub(crate) async fn rerun(&self, delegation: &Delegation) -> Result<Finished, Halt> {
        // Before it takes its locks too, or a queue would form behind them.
        self.until_may_decide(delegation).await;
        self.await_ticket_before_rerun().await?;
        let (unsettled, skipped, policy, age) = self.with_primary(|primary, replication| {
            replication.count("rerun");
            primary.borrowed.trim(replication);
            let unsettled = primary.unsettled_reads(self.attempt);
            let skipped = primary.end_speculation(self.attempt);
            let branch = primary.branch(self.attempt);
            branch.writes.clear();
            let hot_rows = std::mem::replace(&mut branch.policy.hot_rows, HotRows::Lock);
            (unsettled, skipped, hot_rows, branch.age)
        })?;
        let shadows = self.make_shadows(delegation, &skipped).await?;
        let has_loans = shadows.iter().any(|shadow| !shadow.loans.is_empty());
        let (agent, borrower) = (self.partition(), delegation.registration.borrower);
        let check_loans = |primary: &Primary| {
            if has_loans && primary.borrower() != borrower {
                return Err(Abort::Lost(agent));
            }
            Ok(())
        };
        // Before the run too: on an outdated copy, a job may loop and never reach the commit.
        self.with_primary(|primary, _| check_loans(primary))??;
        let catalog = self.shared.catalog(delegation.catalog, None).await?;
        let now = self.shared.state().now();
        let new_attempt = || {
            let coordinator = Some(delegation.coordinator);
            let mut attempt = Attempt::new(self.attempt, age, coordinator, catalog.clone(), now);
            if !delegation.memo.is_empty() {
                attempt.make_rare().last_agent.memo.clone_from(&delegation.memo);
            }
            attempt
        };
        let mut rerun = Rerun::new(agent, new_attempt(), shadows);
        let mut result = self.run_job(delegation, &rerun).await;
        if matches!(result, Err(Halt::Abort(Abort::Diverged)))
            && let Some(replay) = self.begin_replay(&rerun, unsettled)?
        {
            let shadows = Box::pin(self.make_shadows(delegation, &skipped)).await?;
            self.with_primary(|primary, _| check_loans(primary))??;
            rerun = Rerun::replaying(agent, new_attempt(), shadows, Some(replay.clone()));
            result = Box::pin(self.run_job(delegation, &rerun)).await;
            if replay.is_out_of_order() && !matches!(result, Err(Halt::Abort(_))) {
                result = Err(Abort::Diverged.into());
            }
        }

        let publishes = self.with_branch(|branch| branch.publishes())?
            || rerun.shadows.borrow().iter().any(|it| it.writes.published.is_some());
        let mut stamp = None;
        if publishes && result.is_ok() {
            let own = self.with_branch(|branch| branch.event_count())?;
            let others: u32 = rerun.shadows.borrow().iter().map(|it| it.writes.event_count).sum();
            let involved = || Ok(self.involved_in(delegation));
            stamp = Some(Box::pin(self.stamp_for_feed(own + others, 0, involved, FAILOVER)).await?);
        } else {
            self.until_may_decide(delegation).await;
        }
        self.check_definitions()?;
        let engine = self.shared.state().engine.clone();
        self.with_primary(|primary, _| {
            check_loans(primary)?;
            if result.is_ok() {
                primary.outbox.reruns_need_tickets =
                    stamp.is_some_and(|it| it.timestamp.is_ticketed());
            }
            let shadows = rerun.shadows.take();
            let all = shadows
                .iter()
                .map(|it| &it.writes)
                .chain([&primary.branches[&self.attempt].writes]);
            let is_small = all.into_iter().all(|it| !it.are_heavy() && it.bytes() <= MOST_BYTES);
            let reply = result.and_then(|reply| match is_small && reply.len() <= MOST_BYTES {
                true => Ok(reply),
                false => Err(Abort::Diverged.into()),
            });
            if let (Err(Halt::Abort(Abort::Diverged)), HotRows::SpeculateWithoutEscrow) =
                (&reply, policy)
            {
                skipped.iter().for_each(|it| primary.hot_keys.count_divergence(it.target.start()));
            }
            let reply = reply?;
            let writes = shadows.into_iter().map(|it| it.into_final(primary, &*engine)).collect();
            Ok(Finished { reply, writes, stamp })
        })?
    }

    async fn run_job(&self, delegation: &Delegation, rerun: &Rc<Rerun>) -> Result<Vec<u8>, Halt> {
        let mut lead = self.at(delegation.coordinator);
        (lead.leads, lead.rerun) = (true, Some(rerun.clone()));
        let engine = self.shared.state().engine.clone();
        let result = engine.run(lead.clone(), delegation.job.0.clone()).await;
        match (result, rerun.finish_calls(&lead).await) {
            (Ok(_), Err(abort)) => Err(abort.into()),
            (result, _) => result,
        }
    }

    /// Undoes a run that has diverged, if the first run read the clock.
    fn begin_replay(
        &self,
        diverged: &Rerun,
        unsettled: Vec<Target>,
    ) -> Result<Option<Replay>, Abort> {
        let (agent, shadows) = (self.partition(), diverged.shadows.borrow());
        let mut times = Vec::from_iter(shadows.iter().map(|it| (it.partition, it.times.clone())));
        self.with_primary(|primary, replication| {
            let branch = primary.branch(self.attempt);
            times.push((agent, branch.times().iter().copied().collect()));
            times.iter().any(|(_, times)| !times.is_empty()).then_some(())?;
            replication.count("times_replayed");
            branch.writes.clear();
            let own = unsettled.into_iter().map(|it| (agent, it));
            let hot = own.chain(shadows.iter().flat_map(Shadow::unsettled_reads));
            Some(Replay::new(times, hot.collect()))
        })
    }

    async fn until_may_decide(&self, delegation: &Delegation) {
        if self.shared.state().cuts.member.is_paused() {
            Box::pin(self.shared.until_resumed(self.involved_in(delegation))).await;
        }
    }

    fn involved_in(&self, delegation: &Delegation) -> Vec<PartitionId> {
        let others = delegation.read_sets.iter().map(|&(partition, _)| partition);
        others.chain([self.partition()]).collect()
    }

    async fn make_shadows(
        &self,
        delegation: &Delegation,
        skipped: &[Skipped],
    ) -> Result<Vec<Shadow>, Abort> {
        let shadows: Option<Vec<Shadow>> = delegation.read_sets.iter().map(Shadow::new).collect();
        let mut shadows = shadows.ok_or(Abort::Diverged)?;
        // A run can wait for a lock, so the agent's copy of a borrowed row needs one too.
        let mut borrowed: Vec<Key> = Vec::new();
        for Shadow { partition, loans, .. } in &shadows {
            let name =
                |key: &Key| Key::new(LOANS, &[&partition.0.to_be_bytes(), key.packed()].concat());
            borrowed.extend(loans.iter().map(|(key, _)| name(key)));
        }
        borrowed.sort_unstable();
        // Its own hot rows come first. They may be lent elsewhere, and waiting for them with a borrowed
        // row locked would stop every other run on that row.
        let is_awaited =
            |it: &&Skipped| it.is_hot && it.mode.is_exclusive() && it.timeout.is_none();
        for own in skipped.iter().filter(|_| !borrowed.is_empty()).filter(is_awaited) {
            self.lock(own.target.clone(), own.mode, None).await?;
        }
        let timeout = skipped.iter().filter_map(|it| it.timeout).min();
        for key in &borrowed {
            match self.lock(Target::Key(key.clone()), Mode::Exclusive, timeout).await {
                // Only the job can make an error of that, when it waits for the row itself.
                Err(Abort::LockTimeout) => return Err(Abort::Diverged),
                locked => locked?,
            }
        }
        self.with_primary(|primary, _| {
            if !borrowed.is_empty() {
                primary.branch(self.attempt).seen = primary.tip;
                shadows.iter_mut().for_each(|shadow| shadow.catch_up(primary));
            }
            shadows
        })
    }

    /// Whether this handle is on a shadow, rather than on a real branch.
    #[inline]
    pub(crate) fn is_shadow(&self) -> bool {
        self.rerun.as_ref().is_some_and(|rerun| Some(rerun.agent) != self.here())
    }

    pub(crate) fn with_shadow<T>(&self, act: impl FnOnce(&mut Shadow) -> T) -> Result<T, Abort> {
        let mut shadows = self.rerun.as_ref().ok_or(Abort::Diverged)?.shadows.borrow_mut();
        let shadow = shadows.iter_mut().find(|shadow| Some(shadow.partition) == self.here());
        shadow.map(act).ok_or(Abort::Diverged)
    }

    /// Records a value that another run of this job could not work out again, such as a sequence's.
    pub fn remember(&self, name: u64, value: i64) {
        let _ = self.with_attempt(|attempt, _| {
            if attempt.policy.hot_rows != HotRows::Lock {
                let memo = &mut attempt.make_rare().last_agent.memo;
                memo.extend((memo.len() < MOST_BYTES / 16).then_some((name, value)));
            }
        });
    }

    /// In a last agent's run: the next value that the first run remembered under this name.
    pub fn recall(&self, name: u64) -> Option<i64> {
        let mut attempt = self.rerun.as_ref()?.attempt.borrow_mut();
        let memo = &mut attempt.rare_mut()?.last_agent.memo;
        Some(memo.remove(memo.iter().position(|&(it, _)| it == name)?).1)
    }
}
