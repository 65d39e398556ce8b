//! A partition's side of an attempt that is run from elsewhere: it does the work that it is sent,
//! in order, and then confirms, releases or prepares as it is told.

use std::collections::VecDeque;
use std::mem::take;
use std::time::Duration;

use shardline_replication::{Address, ClusterVersion, Lsn, PartitionId};
use shardline_store::Batch;

use super::branch::{Branch, BranchState};
use super::primary::Then;
use crate::catalog::Definers;
use crate::counter::adders::Upgrade;
use crate::feed::width::FEW_EVENTS;
use crate::ids::AttemptId;
use crate::message::{
    Bytes, Done, Finish, HotRows, Message, Op, Report, ToCoordinator, Versions, Work, encode,
};
use crate::pool::emptied;
use crate::state::{Shared, State};
use crate::timeouts::{POLL, TIDY};
use crate::{Abort, Halt, Mode, Txn};

/// The work that a branch has been sent.
#[derive(Default)]
pub(crate) struct Inbox {
    steps: u32,
    /// What its task has yet to begin.
    queue: VecDeque<Work>,
    /// For each op so far, how many writes came before it.
    marks: Vec<usize>,
}

impl Inbox {
    /// An empty one with the same buffers, unless they have grown large.
    pub(super) fn recycle(&mut self) -> Inbox {
        Inbox {
            steps: 0,
            queue: emptied(Vec::from(take(&mut self.queue))).into(),
            marks: emptied(take(&mut self.marks)),
        }
    }

    pub fn steps(&self) -> u32 {
        self.steps
    }
}

fn lost(attempt: AttemptId, partition: PartitionId, step: u32) -> Message<'static> {
    refusal(attempt, partition, step, Abort::Lost(partition))
}

pub(crate) fn refusal(
    attempt: AttemptId,
    partition: PartitionId,
    step: u32,
    why: Abort,
) -> Message<'static> {
    let (result, report) = (Err(Halt::Abort(why)), Report::Nothing);
    let done = Done {
        step,
        result,
        wrote: false,
        vote: None,
        micros: 0,
        report,
        offer: None,
        definers: Default::default(),
    };
    Message::About(attempt, partition, ToCoordinator::Done(done))
}

impl Halt {
    /// After a stale catalog an interactive transaction runs its step again, and keeps its locks.
    fn ends_branch(&self) -> bool {
        matches!(self, Halt::Abort(why) if !matches!(why, Abort::StaleCatalog | Abort::LockTimeout))
    }
}

impl State {
    /// Answers by the way that the work came. An answer that is overtaken counts as lost, which an
    /// interactive transaction's client would see.
    fn answer_work(&mut self, to: Address, hot_rows: HotRows, answer: &Message) {
        match hot_rows == HotRows::Lock {
            true => self.replication.send_unaggregated(to, answer),
            false => self.send(to, answer),
        }
    }

    /// Queues work, and returns a number for its task if one must be started.
    pub fn on_work(&mut self, from: Address, partition: PartitionId, work: Work) -> Option<u64> {
        let (attempt, now, task) = (work.attempt, self.now(), self.next_number());
        if work.step == 0 {
            self.compare_ages(from, work.age);
        }
        let is_closed = work.step == 0 && self.is_closed_to(partition, &work);
        let is_unwelcome = match work.step {
            0 => is_closed || !self.replication.accepts_work(partition),
            // An interactive transaction's coordinator may have an older route than its gateway had,
            // and then the branch is safe at the present primary.
            _ => {
                matches!(work.finish, Finish::Prepare { .. } | Finish::PrepareWrites { .. })
                    && !work.policy.is_cheap_to_retry
                    && !self.primaries.contains_key(&partition)
            }
        };
        if is_unwelcome && work.cut.is_none() {
            let hot_rows = work.policy.hot_rows;
            let bounced = Message::About(attempt, partition, ToCoordinator::Bounced(work));
            self.answer_work(from, hot_rows, &bounced);
            if is_closed {
                self.send(from, &Message::About(attempt, partition, ToCoordinator::Working));
            }
            return None;
        }
        // Left undated, a block from a node that has just started would be the youngest for ever.
        let age = if work.step == 0 { self.date(work.age) } else { work.age };
        let branch = match work.cut {
            // Between its steps it has nothing to remember.
            Some(cut) => self.cuts.member.pin(cut, partition).map(|pin| {
                self.cuts.branches.entry((partition, attempt)).or_insert_with(|| {
                    let mut branch = Branch::new(age, now);
                    branch.state = BranchState::Snapshot(pin.clone());
                    branch.inbox.steps = work.step;
                    branch
                })
            }),
            None => self.primaries.get_mut(&partition).and_then(|primary| match work.step {
                0 if primary.branches.contains_key(&attempt) => None,
                0 => Some(primary.open(attempt, age, now)),
                _ => primary.branches.get_mut(&attempt).map(Box::as_mut),
            }),
        };
        let Some(branch) = branch.filter(|b| b.inbox.steps == work.step && !b.is_sealed()) else {
            self.replication.count("locks_lost");
            self.send(from, &lost(attempt, partition, work.step));
            return None;
        };
        (branch.sender, branch.since, branch.policy) = (Some(from), now, work.policy);
        branch.watch.note_work(work.breadth, now);
        branch.inbox.steps += 1;
        branch.inbox.queue.push_back(work);
        let is_new = *branch.task.get_or_insert(task) == task;
        if !self.primaries.contains_key(&partition) {
            self.replication.count("snapshot_read_after_move");
        }
        is_new.then_some(task)
    }

    pub fn on_is_working(
        &mut self,
        from: Address,
        partition: PartitionId,
        id: AttemptId,
        step: u32,
    ) {
        let (now, working) = (self.now(), Message::About(id, partition, ToCoordinator::Working));
        if let Some(primary) = self.primaries.get_mut(&partition)
            && let Some(branch) = primary.branches.get_mut(&id).filter(|b| b.task.is_some())
        {
            // Confirmed, so that a partition which can commit nothing does not keep anyone hoping.
            branch.watch.ask_at(now + TIDY);
            let barrier = self.replication.read_index(partition, Lsn::default());
            primary.after(barrier, Then::Send(from, Box::new(working)));
        } else if let Some(branch) =
            self.cuts.branches.get(&(partition, id)).filter(|it| it.task.is_some())
        {
            // For the same reason.
            if branch.pin().is_some_and(|pin| pin.borrow().is_confirmed()) {
                self.send(from, &working);
            }
        } else {
            self.send(from, &lost(id, partition, step));
        }
    }

    pub fn on_abandon(&mut self, partition: PartitionId, attempt: AttemptId) {
        let primary = self.primaries.get_mut(&partition).expect("only a primary has branches");
        let branch = primary.branches.get(&attempt);
        if branch.is_some_and(|branch| !branch.is_prepared() && branch.sender.is_some()) {
            primary.abort(&mut self.replication, attempt);
        }
    }
}

/// Does a branch's work until there is no more.
pub(crate) async fn serve(shared: Shared, partition: PartitionId, attempt: AttemptId, task: u64) {
    let mut txn = Txn::new(&shared, attempt, Some(partition), false);
    txn.task = Some(task);
    let next = |txn: &Txn| {
        txn.with_branch(|branch| {
            let work = branch.inbox.queue.pop_front();
            branch.task.take_if(|_| work.is_none());
            work.zip(branch.sender)
        })
    };
    while let Ok(Some((work, sender))) = next(&txn) {
        let hot_rows = work.policy.hot_rows;
        let (mut done, is_over) = txn.serve_step(work, sender).await;
        let (publishes, events) =
            txn.with_branch(|it| (it.publishes(), it.event_count())).unwrap_or_default();
        let sent_ahead = txn.send_reply_ahead(sender, &mut done).await;
        let mut state = shared.state();
        let answer = match (sent_ahead, publishes) {
            (length, true)
                if events > FEW_EVENTS
                    && state.replication.version() >= ClusterVersion::RELEASE_0_4 =>
            {
                ToCoordinator::PublishedMany { events, length, done: Box::new(done) }
            }
            (Some(length), publishes) => ToCoordinator::AfterParts { length, done, publishes },
            (None, true) => ToCoordinator::Published(done),
            (None, false) => ToCoordinator::Done(done),
        };
        state.answer_work(sender, hot_rows, &Message::About(attempt, partition, answer));
        if is_over {
            state.cuts.branches.remove(&(partition, attempt));
            // A branch that has prepared takes no more work, but only its coordinator can end it.
            let _ = txn.in_state(&mut state, |primary, replication| {
                let branch = primary.branch(attempt);
                (branch.sender, branch.task) = (None, None);
                if !branch.is_prepared() {
                    primary.abort(replication, attempt);
                }
            });
            return;
        }
        if state
            .cuts
            .branches
            .get(&(partition, attempt))
            .is_some_and(|it| it.inbox.queue.is_empty())
        {
            state.cuts.branches.remove(&(partition, attempt));
        }
    }
}

impl Txn {
    /// Returns the answer, and whether the branch will take no more work.
    async fn serve_step(&mut self, work: Work, sender: Address) -> (Done, bool) {
        let Work { step, catalog, ops, finish, policy, .. } = work;
        let (finish, may_only_confirm) = match finish {
            Finish::PrepareWrites { coordinator } => {
                (Finish::Prepare { coordinator, early: false }, true)
            }
            finish => (finish, false),
        };
        let began = self.shared.state().now();
        let was_to_register = matches!(ops[..], [Op::Register]);
        // A coordinator forgets no definer, so a vote need not repeat those that came with the work.
        let known = if let Finish::Prepare { .. } = finish { catalog.definers.len() } else { 0 };
        let mut result = self.run_ops(ops, catalog, sender).await;
        if matches!(finish, Finish::Confirm | Finish::Attest)
            && !matches!(result, Err(Halt::Abort(_)))
            && let Err(abort) = self.wait_for_redefinition().await
        {
            result = Err(abort.into());
        }
        let state = self.with_branch(|it| {
            let definers =
                Definers::from_slice(it.plan.definers().get(known..).unwrap_or_default());
            (!it.writes.is_empty(), it.is_prepared(), it.is_speculative(), definers)
        });
        let (wrote, is_prepared, is_speculative, definers) = state.unwrap_or_default();
        if !matches!(result, Err(Halt::Abort(_))) && self.is_redefined() {
            result = Err(Abort::StaleCatalog.into());
        }
        let holds_nothing = || self.with_primary(|it, _| it.locks.holds_nothing(self.attempt));
        let is_bulky = matches!(finish, Finish::Prepare { early: true, .. })
            && !is_speculative
            && self.with_primary(|primary, node| {
                primary.branches[&self.attempt].writes.are_bulky(node.config())
            }) == Ok(true);
        let finish = match finish {
            _ if matches!(result, Err(Halt::Abort(_))) => Finish::Nothing,
            Finish::Prepare { .. } if is_speculative => Finish::Nothing,
            Finish::Prepare { .. } if is_bulky => Finish::Nothing,
            // The locks in a prepare record stay until the coordinator says otherwise.
            Finish::Release if is_prepared => Finish::Confirm,
            Finish::Prepare { early: false, .. }
                if !wrote && !is_prepared && holds_nothing() == Ok(true) =>
            {
                Finish::Release
            }
            Finish::Prepare { .. } if may_only_confirm && !wrote && !is_prepared => Finish::Confirm,
            finish => finish,
        };
        if let Err(abort) = self.finish(finish).await {
            result = Err(abort.into());
        }
        let has_met_cut = may_only_confirm && wrote && {
            let since = self.with_branch(|it| it.began_at).ok().filter(|_| step > 0);
            self.shared.state().cuts.watch.has_cut_since(since.unwrap_or_default())
        };
        let report = self.with_primary(|primary, replication| match (&result, finish) {
            (Err(Halt::Abort(Abort::StaleCatalog)), _) => Report::Catalog(primary.catalog.version),
            (Err(Halt::Abort(_)), _) => Report::Nothing,
            _ if is_bulky => Report::Bulky,
            (_, Finish::Confirm) if may_only_confirm => Report::OnlyRead,
            _ if has_met_cut => Report::MetCut,
            (_, Finish::Confirm | Finish::Attest)
                if policy.hot_rows == HotRows::Lock
                    && replication.version() >= ClusterVersion::RELEASE_0_4 =>
            {
                let seen = primary.branch(self.attempt).seen;
                replication
                    .log_position(primary.partition, seen)
                    .map_or(Report::Nothing, Report::Position)
            }
            (_, Finish::Prepare { early: true, .. } | Finish::Lend { .. })
                if policy.hot_rows != HotRows::Lock =>
            {
                primary.read_set(replication, self.attempt).map_or(Report::Nothing, Report::ReadSet)
            }
            // It has declined, so its vote stands.
            _ if was_to_register && is_prepared => {
                primary.read_set(replication, self.attempt).map_or(Report::Nothing, Report::ReadSet)
            }
            _ => primary.registration(self.attempt).map_or(Report::Nothing, Report::Speculative),
        });
        let is_over = finish == Finish::Release || result.as_ref().is_err_and(Halt::ends_branch);
        let has_voted =
            is_prepared || matches!(finish, Finish::Prepare { .. } | Finish::Lend { .. });
        let vote = has_voted.then(|| self.shared.state().clock.get());
        let offer = vote.and_then(|_| self.offer());
        let done = Done {
            step,
            result: result.map(Bytes),
            wrote,
            vote,
            micros: (self.shared.state().now() - began).as_micros().try_into().unwrap_or(u32::MAX),
            report: report.unwrap_or_default(),
            offer,
            definers,
        };
        (done, is_over)
    }

    /// After a branch's work, since a job may come to rely on a definer only after it has read.
    pub(crate) fn is_redefined(&self) -> bool {
        let is_redefined = self.with_primary(|primary, _| {
            let branch = &primary.branches[&self.attempt];
            !branch.plan.definers().is_empty()
                && primary.has_redefined(branch.plan.definers(), branch.plan.sequence())
        });
        is_redefined == Ok(true)
    }

    async fn run_ops(
        &mut self,
        ops: Vec<Op>,
        versions: Versions,
        sender: Address,
    ) -> Result<Vec<u8>, Halt> {
        let runs_jobs = ops
            .iter()
            .any(|op| matches!(op, Op::Job(_) | Op::Assumed(_) | Op::InShare(_) | Op::Share(_)));
        let mut reply = match self.adopt_catalog(versions, runs_jobs, sender).await {
            Ok(()) => Ok(Vec::new()),
            Err(abort) => Err(Halt::Abort(abort)),
        };
        for op in ops {
            self.with_branch(|branch| {
                branch.inbox.marks.push(branch.writes.mark());
                // `Op::Unlock` undoes only the op just before it, and only if that has run.
                if !matches!(op, Op::Unlock | Op::Drain(_)) {
                    branch.take_lock_mark();
                }
            })?;
            match (&reply, op) {
                (Err(halt), _) if halt.ends_branch() => break,
                // What undoes earlier work is due even if this work is refused.
                (_, op @ (Op::RollBack(_) | Op::Unlock | Op::ReleaseDefinitions(_))) => {
                    _ = self.apply(op).await?
                }
                (Err(Halt::Abort(_)), _) => {}
                (_, op) => reply = self.apply(op).await,
            }
        }
        reply
    }

    /// Does one op in this partition.
    pub(crate) async fn apply(&self, op: Op) -> Result<Vec<u8>, Halt> {
        match op {
            Op::Lock(..)
            | Op::Exclude(_)
            | Op::TryLock(_)
            | Op::Drain(_)
            | Op::Await(_)
            | Op::SaveSlices
            | Op::LockSchema(_)
            | Op::CloseCounter(_)
            | Op::Import(_)
            | Op::InShare(_)
            | Op::Share(_)
            | Op::SetCatalog(_)
            | Op::KeepSpaces(_)
                if self.with_branch(|branch| branch.pin().is_some())? =>
            {
                return Err(Abort::Mispredicted.into());
            }
            Op::Job(job) => return self.run_piece(job.0).await,
            Op::Assumed(job) => match self.run_piece(job.0).await {
                Ok(_) => {}
                Err(Halt::Error(_)) => return Err(Abort::Mispredicted.into()),
                Err(abort) => return Err(abort),
            },
            Op::InShare(work) => {
                let (owner, key, jobs) = *work;
                Box::pin(self.run_in_share((owner, key), &jobs)).await?;
            }
            Op::Share(wanted) => return Ok(Box::pin(self.grant_share(wanted.0, &wanted.1)).await?),
            Op::RollBack(ops) => self.with_branch(|branch| {
                if let Some(&mark) = branch.inbox.marks.get(ops as usize) {
                    branch.writes.roll_back(mark);
                }
            })?,
            Op::Lock(targets, mode, timeout) => {
                if let Some(kind) = Upgrade::of(&targets, mode) {
                    Box::pin(self.upgrade_escrow_here(kind, timeout)).await?;
                }
                Box::pin(self.lock_all(targets.clone(), mode, timeout, false)).await?;
                self.note_reads(&targets)?;
                return Ok(self.with_primary(|primary, _| encode(&primary.catalog.version))?);
            }
            Op::Exclude(targets) => {
                Box::pin(self.lock_all(targets, Mode::Exclusive, None, false)).await?;
                self.with_primary(|primary, _| primary.note_exclusion(self.attempt))?;
                return Ok(self.with_primary(|primary, _| encode(&primary.catalog.version))?);
            }
            Op::TryLock(request) => {
                Box::pin(self.try_lock(request.0, request.1)).await?;
                return Ok(self.with_primary(|primary, _| encode(&primary.catalog.version))?);
            }
            Op::Drain(request) => Box::pin(self.drain(request.0, request.1)).await?,
            Op::Await(request) => Box::pin(self.await_each(request.0, request.1)).await?,
            Op::RelyOn(kept) => {
                self.with_primary(|primary, _| primary.rely_on(self.attempt, kept.0, kept.1))?;
                self.as_lead().with_attempt(|attempt, _| attempt.schema.fix())?;
            }
            Op::CommitBy(deadline) => {
                self.as_lead().with_attempt(|it, _| it.catalog.set_deadline(Some(deadline)))?;
            }
            Op::SaveSlices => {
                self.with_branch(|branch| branch.make_rare().change.await_catalog())?;
                Box::pin(self.save_slices()).await?;
            }
            Op::Unlock => {
                self.take_turn_if_wide().await?;
                self.with_primary(|primary, _| {
                    primary.undo_lock_op(self.attempt);
                    primary.lift_barriers(self.attempt);
                })?;
            }
            Op::CatalogAtCut => return Ok(encode(&Box::pin(self.catalog_at_cut()).await?)),
            Op::TimestampOfCut => return Ok(encode(&Box::pin(self.timestamp_of_cut()).await?)),
            Op::LockSchema(request) => return Ok(Box::pin(self.lock_schema_here(*request)).await?),
            Op::ReleaseDefinitions(held) => {
                self.with_primary(|primary, _| primary.release_definitions(self.attempt, &held))?;
            }
            Op::Register => {
                let barrier = self.with_primary(|it, node| it.register(node, self.attempt))?;
                self.shared.passed(self.partition(), barrier).await?;
            }
            Op::CloseCounter(counter) => {
                return Ok(Box::pin(self.close_counter_here(counter)).await?);
            }
            Op::KeepSpaces(kept) => Box::pin(self.keep_spaces(kept)).await?,
            Op::Import(batch) => Box::pin(self.import_here(batch)).await?,
            Op::SetCatalog(change) => Box::pin(self.set_catalog(*change)).await?,
        }
        Ok(Vec::new())
    }

    pub(crate) async fn finish(&self, finish: Finish) -> Result<(), Abort> {
        let attempt = self.attempt;
        if finish == Finish::Release && self.with_branch(|branch| branch.is_heavy())? {
            self.take_turn(Duration::ZERO).await?;
        }
        let barrier = match finish {
            Finish::Nothing => return self.with_branch(|_| ()),
            Finish::Confirm | Finish::Release => self.with_primary(|primary, replication| {
                let seen = primary.branch(attempt).seen;
                if finish == Finish::Release {
                    primary.unlock(attempt);
                }
                replication.read_index(primary.partition, seen)
            })?,
            Finish::Attest => {
                self.with_primary(|primary, node| node.durability_of(primary.branch(attempt).seen))?
            }
            Finish::PrepareWrites { .. } => unreachable!("it has become one of the others"),
            Finish::Prepare { coordinator, early } => {
                if !early {
                    self.save_slices().await?;
                }
                if self.with_branch(|branch| branch.is_heavy())? {
                    self.take_turn(Duration::ZERO).await?;
                }
                self.prepare(coordinator, Batch::with_capacity(250))?
            }
            Finish::Lend { coordinator, terms } => {
                let batch = Box::pin(self.lend(terms)).await?;
                self.prepare(coordinator, batch)?
            }
        };
        self.shared.passed(self.partition(), barrier).await
    }

    pub(crate) fn prepare(
        &self,
        decider: PartitionId,
        batch: Batch,
    ) -> Result<shardline_replication::Barrier, Abort> {
        self.with_primary(|primary, replication| {
            let branch = primary.branch(self.attempt);
            branch.watch.ask_at(replication.now() + POLL);
            let may_prepare =
                matches!(branch.state, BranchState::Active | BranchState::Prepared(_));
            may_prepare.then(|| primary.prepare(replication, self.attempt, decider, batch))
        })?
        .ok_or(Abort::Canceled)
    }
}
