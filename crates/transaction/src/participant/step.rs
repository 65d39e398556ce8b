//! One step of a branch, from its ops to its answer.
//!
//! A task runs the ops, and logs or asks for what the answer must wait for. It then ends, and the
//! step waits with its barrier. The branch counts as at work until it has answered.

use std::rc::Rc;
use std::time::Duration;

use shardline_replication::{Address, Barrier, PartitionId, Time};
use shardline_store::Batch;

use super::big_replies::part_bytes;
use super::branch::{Branch, BranchState};
use super::primary::Then;
use crate::catalog::{Catalog, Definers};
use crate::feed::width::FEW_EVENTS;
use crate::message::{
    Bytes, Done, Finish, HotRows, Message, Op, Report, ToCoordinator, Versions, Work,
};
use crate::pool::boxed;
use crate::state::{Shared, State};
use crate::{Abort, Halt, Task, Txn, wire};

/// See `KeyTimes::refine`.
const LONG_BLOCK_STEPS: u32 = 8;

pub(crate) struct Step {
    pub(super) work: Work,
    pub partition: PartitionId,
    pub(super) sender: Address,
    /// See `Branch::task`.
    pub(super) task: u64,
    began: Time,
    result: Result<Vec<u8>, Halt>,
    /// What it has come to rely on, and its coordinator may not know.
    definers: Definers,
    catalog: Option<Rc<Catalog>>,
    /// Whether it is only for a last agent, who needs the read set of a branch that stays prepared.
    is_for_agent: bool,
    /// Whether it need not prepare if it has only read.
    may_only_confirm: bool,
    wrote: bool,
    was_prepared: bool,
    /// Whether it has declined to prepare early.
    is_bulky: bool,
}

impl Step {
    #[cold]
    fn blank(sender: Address) -> Box<Step> {
        Box::new(Step {
            work: Work::blank(),
            partition: PartitionId::default(),
            sender,
            task: 0,
            result: Ok(Vec::new()),
            definers: Definers::new(),
            catalog: None,
            began: Time::default(),
            is_for_agent: false,
            may_only_confirm: false,
            wrote: false,
            was_prepared: false,
            is_bulky: false,
        })
    }

    /// Leaves only what the next message will overwrite.
    fn reset(&mut self) {
        let Step {
            work: _,
            partition: _,
            sender: _,
            task,
            result,
            definers,
            catalog,
            began,
            is_for_agent,
            may_only_confirm,
            wrote,
            was_prepared,
            is_bulky,
        } = self;
        *result = Ok(Vec::new());
        definers.clear();
        (*task, *catalog, *began) = Default::default();
        (*is_for_agent, *may_only_confirm, *wrote, *was_prepared, *is_bulky) = Default::default();
    }

    pub fn serve(mut self: Box<Step>, shared: Shared) -> Task<()> {
        Box::into_pin(boxed(|| async move {
            // A coordinator forgets no definer, so a vote need not repeat those that came with the work.
            let is_vote =
                matches!(self.work.finish, Finish::Prepare { .. } | Finish::PrepareWrites { .. });
            let known = if is_vote { self.work.catalog.definers.len() } else { 0 };
            let Some(is_settled) = self.begin(&mut shared.state()) else { return };
            let mut txn = Txn::new(&shared, self.work.attempt, Some(self.partition), false);
            txn.task = Some(self.task);
            self.result = if shared.state().may_have_to_recall(self.partition, &self.work) {
                let run = txn.run_ops_unless_recalled(&mut self.work, &self.sender, is_settled);
                let Some(result) = Box::pin(run).await else { return };
                result
            } else {
                txn.run_ops(&mut self.work, &self.sender, is_settled).await
            };
            if matches!(self.work.finish, Finish::Confirm | Finish::Attest)
                && !self.has_aborted()
                && let Err(abort) = txn.wait_for_redefinition().await
            {
                self.fail(abort);
            }
            if is_vote
                && txn.may_outrun_archive()
                && !self.has_aborted()
                && let Err(abort) = Box::pin(txn.wait_for_archive(Some(self.sender))).await
            {
                self.fail(abort);
            }
            let pace = self.choose_finish(&txn, known);
            let finished = match pace {
                Pace::AtOnce => txn.finish_at_once(self.work.finish),
                Pace::InTurns => Box::pin(txn.finish_in_turns(self.work.finish)).await,
            };
            let barrier = finished.unwrap_or_else(|abort| {
                self.fail(abort);
                None
            });
            self.catalog = Some(txn.catalog.clone());
            let most = part_bytes(shared.state().replication.config());
            match self.result.as_ref().is_ok_and(|reply| reply.len() > most) {
                true => Box::pin(self.answer_in_parts(&txn, barrier)).await,
                false => shared.state().answer_step_after(barrier, self),
            }
        }))
    }

    /// Notes what the work was planned for. Returns whether that is the shard's catalog and its partition's,
    /// with no change under way; or None if the branch is no longer its own.
    #[inline]
    fn begin(&mut self, state: &mut State) -> Option<bool> {
        let Versions { base, draft, .. } = self.work.catalog;
        let branch = state.branch_of(self).filter(|branch| branch.sender.is_some())?;
        branch.plan.set_catalog(base);
        branch.plan.take_definers(&mut self.work.catalog.definers);
        let is_snapshot = matches!(branch.state, BranchState::Snapshot(_));
        self.began = state.now();
        self.is_for_agent = matches!(
            (&self.work.ops[..], self.work.finish),
            ([Op::Register], _) | ([], Finish::Nothing)
        );
        if let Finish::PrepareWrites { coordinator } = self.work.finish {
            (self.work.finish, self.may_only_confirm) =
                (Finish::Prepare { coordinator, early: false }, true);
        }
        let primary = state.primaries.get(&self.partition).filter(|_| !is_snapshot);
        Some(
            draft.is_none()
                && base == state.catalogs.latest.version
                && primary.is_some_and(|it| it.is_settled_on(base)),
        )
    }

    fn has_aborted(&self) -> bool {
        matches!(self.result, Err(Halt::Abort(_)))
    }

    pub fn fail(&mut self, why: Abort) {
        self.result = Err(why.into());
    }

    /// Settles what follows the ops, which is not always what was asked for. The branch's first
    /// definers are `known` to its coordinator.
    fn choose_finish(&mut self, txn: &Txn, known: usize) -> Pace {
        let (mut is_speculative, mut is_heavy) = (false, false);
        let (state, attempt, mut are_bulky) = (txn.shared.state(), self.work.attempt, false);
        let primary = state.primaries.get(&self.partition);
        let live = primary.and_then(|it| it.branches.get(&attempt));
        let branch =
            live.map(Box::as_ref).or_else(|| state.cuts.branches.get(&(self.partition, attempt)));
        if let Some(it) = branch.filter(|it| it.task == Some(self.task)) {
            if let Some(new @ [_, ..]) = it.plan.definers().get(known..) {
                self.definers = Definers::from_slice(new);
            }
            (self.wrote, self.was_prepared) = (!it.writes.is_empty(), it.is_prepared());
            (is_speculative, is_heavy) = (it.is_speculative(), it.is_heavy());
            if let Some(primary) = live.and(primary) {
                are_bulky = it.writes.are_bulky(state.replication.config());
                if !self.has_aborted() && primary.has_redefined_for(it) {
                    self.fail(Abort::StaleCatalog);
                }
            }
        }
        drop(state);
        let holds_nothing = || txn.with_primary(|it, _| it.locks.holds_nothing(txn.attempt));
        let (asked, is_prepared) = (self.work.finish, self.was_prepared);
        self.is_bulky =
            matches!(asked, Finish::Prepare { early: true, .. }) && !is_speculative && are_bulky;
        self.work.finish = match asked {
            _ if self.has_aborted() => Finish::Nothing,
            Finish::Prepare { .. } if is_speculative || self.is_bulky => Finish::Nothing,
            // The locks in a prepare record stay until the coordinator says otherwise.
            Finish::Release if is_prepared => Finish::Confirm,
            Finish::Prepare { early: false, .. }
                if !self.wrote && !is_prepared && holds_nothing() == Ok(true) =>
            {
                Finish::Release
            }
            Finish::Prepare { .. } if self.may_only_confirm && !self.wrote && !is_prepared => {
                Finish::Confirm
            }
            finish => finish,
        };
        match is_heavy || are_bulky || matches!(asked, Finish::Lend { .. }) {
            true => Pace::InTurns,
            false => Pace::AtOnce,
        }
    }

    async fn answer_in_parts(mut self: Box<Step>, txn: &Txn, barrier: Option<Barrier>) {
        if let Some(barrier) = barrier
            && let Err(abort) = txn.shared.passed(self.partition, barrier).await
        {
            self.fail(abort);
        }
        let (mut done, events) = txn.shared.state().conclude(&mut self);
        let sent_ahead = txn.send_reply_ahead(self.sender, &mut done).await;
        txn.shared.state().send_answer(&self, done, events, sent_ahead);
    }

    /// Whether the branch will take no more work after this answer.
    fn is_last(&self, done: &Done) -> bool {
        self.work.finish == Finish::Release || done.result.as_ref().is_err_and(Halt::ends_branch)
    }
}

enum Pace {
    AtOnce,
    InTurns,
}

impl State {
    /// For `read`, see [`wire::Reader::work`].
    #[inline(always)]
    pub fn new_step(
        &self,
        sender: Address,
        read: impl FnOnce(&mut Work) -> Option<PartitionId>,
    ) -> Option<Box<Step>> {
        let mut step = self.spare_steps.take().unwrap_or_else(|| Step::blank(sender));
        (step.partition, step.sender) = (read(&mut step.work)?, sender);
        Some(step)
    }

    #[inline]
    fn answer_step_after(&mut self, barrier: Option<Barrier>, mut step: Box<Step>) {
        match barrier.filter(|&it| !self.replication.has_passed(step.partition, it)) {
            Some(barrier) => {
                if self.replication.has_shortcut(step.partition, step.sender) {
                    self.vote_directly(barrier, &mut step);
                }
                let primary =
                    self.primaries.get_mut(&step.partition).expect("it has just given the barrier");
                primary.after(barrier, Then::Vote(step));
            }
            None => self.answer_step(step),
        }
    }

    /// The branch stays at work until its barrier has passed, and then votes again.
    #[inline(never)]
    fn vote_directly(&mut self, barrier: Barrier, step: &mut Step) {
        // A block's vote also says whether a cut has come by then.
        if matches!(step.work.finish, Finish::Prepare { .. }) && !step.may_only_confirm {
            let (done, events) = self.conclude(step);
            // The receiver may get either copy alone, so the second must say as much.
            step.result = done.result.clone().map(|reply| reply.0);
            step.definers.clone_from(&done.definers);
            let vote = self.answer_to(step, done, events, None);
            self.replication.send_when_durable(step.partition, barrier, step.sender, &vote);
        }
    }

    fn answer_to(
        &self,
        step: &Step,
        done: Done,
        events: Option<u32>,
        sent_ahead: Option<u64>,
    ) -> Message<'static> {
        let answer = match (sent_ahead, events) {
            (length, Some(events)) if events > FEW_EVENTS => {
                ToCoordinator::PublishedMany { events, length, done: Box::new(done) }
            }
            (Some(length), _) => {
                ToCoordinator::AfterParts { length, done, publishes: events.is_some() }
            }
            (None, Some(_)) => ToCoordinator::Published(done),
            (None, None) => ToCoordinator::Done(done),
        };
        Message::About(step.work.attempt, step.partition, answer)
    }

    pub fn answer_step(&mut self, mut step: Box<Step>) {
        let (done, events) = self.conclude(&mut step);
        self.send_answer(&step, done, events, None);
        self.spare_steps.give(step, Step::reset);
    }

    #[inline(always)]
    fn branch_of(&mut self, step: &Step) -> Option<&mut Branch> {
        self.branch(step.partition, step.work.attempt).filter(|it| it.task == Some(step.task))
    }

    /// The answer, and how many events the branch has published, if it publishes.
    #[inline(always)]
    fn conclude(&mut self, step: &mut Step) -> (Done, Option<u32>) {
        let Work { attempt, finish, policy, .. } = step.work;
        let has_voted =
            step.was_prepared || matches!(finish, Finish::Prepare { .. } | Finish::Lend { .. });
        let (mut report, mut offer, mut events) = (Report::Nothing, None, None);
        if let Some(primary) = self.primaries.get_mut(&step.partition)
            && let Some(branch) = primary.branches.get(&attempt)
            && branch.task == Some(step.task)
        {
            events = branch.publishes().then(|| branch.event_count());
            let since = if step.work.step > 0 { branch.began_at } else { Time::default() };
            let read_set = || {
                primary
                    .read_set(&self.replication, attempt)
                    .map_or(Report::Nothing, Report::ReadSet)
            };
            let registration = || {
                primary
                    .registration(&self.replication, attempt)
                    .map_or(Report::Nothing, Report::Speculative)
            };
            report = match (&step.result, finish) {
                (Err(Halt::Abort(Abort::StaleCatalog)), _) => {
                    Report::Catalog(primary.catalog.version)
                }
                // The attempt outlives that, and so does what the step has read without a lock.
                (Err(Halt::Abort(Abort::LockTimeout | Abort::Postponed)), _) => registration(),
                (Err(Halt::Abort(_)), _) => Report::Nothing,
                _ if step.is_bulky => Report::Bulky,
                (_, Finish::Confirm) if step.may_only_confirm => Report::OnlyRead,
                _ if step.may_only_confirm
                    && step.wrote
                    // This shard cannot tell what has happened at an earlier primary.
                    && (self.cuts.watch.has_cut_since(since) || branch.has_been_carried()) =>
                {
                    Report::MetCut
                }
                (_, Finish::Confirm | Finish::Attest) if policy.hot_rows == HotRows::Lock => {
                    let seen = primary.last_seen_by(branch);
                    if step.work.step == LONG_BLOCK_STEPS {
                        primary.key_times.refine();
                    }
                    let position = self.replication.log_position(step.partition, seen);
                    position.map_or(Report::Nothing, Report::Position)
                }
                (_, Finish::Prepare { early: true, .. } | Finish::Lend { .. })
                    if !policy.hot_rows.are_locked() && !step.work.omits_read_set =>
                {
                    read_set()
                }
                _ if step.is_for_agent && step.was_prepared => read_set(),
                _ if branch.is_speculative() => registration(),
                _ => Report::Nothing,
            };
            if let Some(catalog) = step.catalog.as_ref().filter(|_| has_voted) {
                offer = primary.offer(&self.replication, attempt, (&*self.engine, catalog));
            }
        }
        let done = Done {
            step: step.work.step,
            result: std::mem::replace(&mut step.result, Ok(Vec::new())).map(Bytes),
            wrote: step.wrote,
            vote: has_voted.then(|| self.vote(step.partition, attempt)),
            micros: self.now().0.saturating_sub(step.began.0).try_into().unwrap_or(u32::MAX),
            report,
            offer,
            definers: std::mem::take(&mut step.definers),
        };
        (done, events)
    }

    /// Then ends the branch, or starts its next step.
    #[inline(always)]
    fn send_answer(
        &mut self,
        step: &Step,
        done: Done,
        events: Option<u32>,
        sent_ahead: Option<u64>,
    ) {
        let (attempt, partition, is_last) =
            (step.work.attempt, step.partition, step.is_last(&done));
        let (to, hot_rows) = (step.sender, step.work.policy.hot_rows);
        if sent_ahead.is_none() && events <= Some(FEW_EVENTS) {
            let (node, about) = (&mut self.replication, (attempt, partition));
            wire::send_done(hot_rows.path(), node, to.into(), about, done, events.is_some());
        } else {
            self.answer_work(to, hot_rows, &self.answer_to(step, done, events, sent_ahead));
        }

        let Some(branch) = self.branch_of(step) else { return };
        if !is_last && let Some(next) = branch.inbox.take_next() {
            return self.scheduler.serve(next);
        }
        branch.task = None;
        if matches!(branch.state, BranchState::Snapshot(_)) {
            self.cuts.branches.remove(&(partition, attempt));
        } else if is_last {
            // A branch that has prepared takes no more work, but only its coordinator can end it.
            branch.sender = None;
            if !branch.is_prepared() {
                let primary = self.primaries.get_mut(&partition).expect("it has the branch");
                primary.abort(&mut self.replication, attempt);
            }
        }
    }
}

impl Txn {
    pub(crate) async fn finish(&self, finish: Finish) -> Result<(), Abort> {
        match self.finish_in_turns(finish).await? {
            Some(barrier) => self.shared.passed(self.partition(), barrier).await,
            None => Ok(()),
        }
    }

    /// For a branch that may have locks to take, or more to log or free than one turn should.
    async fn finish_in_turns(&self, finish: Finish) -> Result<Option<Barrier>, Abort> {
        match finish {
            Finish::Lend { coordinator, terms } => {
                return self.prepare(coordinator, self.lend(terms).await?).map(Some);
            }
            Finish::Prepare { early: false, .. } => self.save_slices().await?,
            _ => {}
        }
        if matches!(finish, Finish::Release | Finish::Prepare { .. })
            && self.with_branch(|branch| branch.is_heavy())?
        {
            self.take_turn(Duration::ZERO).await?;
        }
        self.finish_at_once(finish)
    }

    /// Returns what the answer must wait for.
    #[inline]
    fn finish_at_once(&self, finish: Finish) -> Result<Option<Barrier>, Abort> {
        match finish {
            Finish::Nothing => self.with_branch(|_| None),
            Finish::Confirm | Finish::Release => self.with_primary(|primary, replication| {
                let seen = primary.branch(self.attempt).seen;
                if finish == Finish::Release {
                    primary.unlock(self.attempt);
                }
                Some(replication.read_index(primary.partition, seen))
            }),
            Finish::Prepare { coordinator, .. } => {
                self.prepare(coordinator, Batch::new()).map(Some)
            }
            Finish::Attest => self.with_primary(|primary, node| {
                let seen = primary.last_seen_by(&primary.branches[&self.attempt]);
                Some(node.make_durable(primary.partition, seen.max(primary.last_abort)))
            }),
            Finish::PrepareWrites { .. } => unreachable!("it has become one of the others"),
            Finish::Lend { .. } => unreachable!("a lender has locks to take first"),
        }
    }
}
