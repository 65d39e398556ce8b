//! An attempt as the node that runs it sees it: which partitions it has sent work to, what they
//! have answered, and what it has yet to tell them.

use std::any::Any;
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::task::Waker;
use std::time::Duration;

use shardline_replication::{NodeId, PartitionId, Peer, Replication, Time};

use super::flow_control::FlowControl;
use super::poller::Poller;
use crate::catalog::change::Draft;
use crate::catalog::{Catalog, CatalogVersion, Definers, add_definers};
use crate::ids::{Age, AttemptId};
use crate::message::{
    Bytes, Done, Finish, Handoff, Message, Op, Outcome, Policy, Registration, Report,
    ToCoordinator, ToPrimary, Work,
};
use crate::participant::work::refusal;
use crate::share::offer::Offer;
use crate::snapshot::Scope;
use crate::snapshot::reader::Cut;
use crate::state::{State, tell};
use crate::timeouts::{FAILOVER, GIVE_UP, POLL, TIDY, fan_out, queueing_threshold};
use crate::txn::engine_locks::EngineWait;
use crate::{Abort, Halt, PartitionMap, SchemaLocks, SchemaPriority};

/// A coordinator's state in two-phase commit. Once it has logged a decision the attempt is gone,
/// and `decision` does the rest.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(crate) enum Phase {
    /// Running its job or collecting votes. It may still abort.
    Running,
    /// An interactive transaction that waits for its client.
    Idle,
    /// This last agent decides, so the coordinator may not even abort.
    Delegated(PartitionId),
    /// Its participants have been told. It stays known until its task removes it.
    Aborted(Abort),
}

/// How a delegated attempt has ended.
pub(crate) enum Verdict {
    Committed(Vec<u8>),
    Declined(Halt),
    Unknown,
}

pub(crate) struct Attempt {
    pub id: AttemptId,
    pub phase: Phase,
    pub age: Age,
    /// None for an interactive transaction, until it commits.
    pub coordinator: Option<PartitionId>,
    pub policy: Policy,
    pub started_at: Time,
    /// How many attempts at this transaction came before. None if there can be no other.
    pub tries: Option<u32>,
    pub waker: Option<Waker>,
    /// If it may be held back.
    pub flow_control: Option<Rc<RefCell<FlowControl>>>,
    /// Whose deadlock probes it has lately passed on to many partitions, and when.
    pub probed_by: Vec<(AttemptId, Time)>,
    /// When it may next tell those that it waits for that they hold up a move.
    pass_on_move_at: Time,
    pub engine_wait: Option<Box<EngineWait>>,
    /// Whether its transaction is to go to the back of the queues when it is tried again.
    pub forfeits_age: bool,
    /// When a long job's reads are next checked; see `txn::long_runs`.
    pub check_at: Time,
    /// Whether its job has returned.
    pub is_ending: bool,

    pub catalog: Draft,
    /// Those of its statement, or of all of it if it is whole.
    pub definers: Definers,
    /// See `Txn::rely_until_commit`.
    pub kept_definers: Option<Box<(Definers, CatalogVersion)>>,
    /// See `Txn::hold_definitions`.
    pub held_definers: Definers,
    /// See `Txn::want_catalog_held`.
    pub wants_catalog_held: bool,
    /// Whether some partition has yet to say that the schema is the latest.
    pub must_check_schema: bool,
    /// Whether it goes by one schema from start to end, as an interactive transaction does not.
    pub has_one_schema: bool,
    /// The version that a partition has instead, and a node that knows it.
    pub stale_catalog: Option<(CatalogVersion, NodeId)>,
    /// The parts of the schema that others have changed while it, or an earlier try, was planned.
    pub schema_locks: Option<Box<SchemaLocks>>,
    /// The highest that it has locked parts of the schema with.
    pub schema_priority: SchemaPriority,
    /// How many ranges of reference rows it has locked.
    pub reference_ranges: usize,

    pub participants: BTreeMap<PartitionId, Participant>,
    /// Whether any of them has published events.
    pub others_publish: bool,
    pub unanswered: usize,
    pub answered_at: Time,
    /// When its client was last served, which may have taken no partition.
    pub served_at: Time,
    /// See `Txn::note_rights`.
    pub has_rights: Option<bool>,
    pub replies: BTreeMap<(PartitionId, u32), Result<Vec<u8>, Halt>>,
    /// The partition that got the latest work, if that asked it to confirm and no other was at work.
    pub last_confirmed: Option<PartitionId>,
    /// Whether every participant has confirmed this step, and none has had work since.
    pub are_all_confirmed: bool,
    /// See `Txn::set_pipelined`.
    pub is_pipelined: bool,
    /// Whether the current step has sent work that did not ask for a confirmation.
    pub has_unconfirmed_work: bool,

    pub may_defer: bool,
    pub deferred: usize,
    /// Deferred ops for the coordinator itself. They run when its rows are next read.
    pub deferred_here: Vec<Op>,

    /// The partitions whose counters it adds to by way of shares.
    pub owners: Vec<PartitionId>,
    /// If it is a share: what came with its owner's vote.
    pub offer: Option<Box<Offer>>,

    /// If it reads a snapshot.
    pub cut: Option<Rc<Cut>>,
    /// Whether it can be run again on one, and of what, if not of the partitions that it has visited.
    pub may_snapshot: bool,
    pub scope: Option<Scope>,

    /// These three are for `last_agent`.
    pub has_speculated: bool,
    pub memo: Vec<(u64, i64)>,
    pub verdict: Option<Verdict>,

    /// How many command ids it has given out; see `txn::commands`.
    pub commands: u64,
    pub engine_state: Option<Rc<dyn Any>>,
    /// The same, for what it has read of the schema. Like its locks, that outlasts a savepoint.
    pub engine_reads: Option<Rc<dyn Any>>,
}

#[derive(Default)]
pub(crate) struct Participant {
    pub steps: u32,
    pub answered: u32,
    /// How many ops it has been given, those that are still `unsent` included.
    pub ops: u32,
    pub unsent: Vec<Op>,
    /// The hash that all of them were deferred by, if there is one.
    pub only_hash: Option<u64>,
    pub wrote: bool,
    /// Whether it may have prepared, and whether its last step was to prepare early.
    pub is_prepared: bool,
    pub is_ready: bool,
    /// Whether it has declined that, for being bulky.
    pub is_bulky: bool,
    /// How many events it has said that it has published. It says nothing of a few.
    pub events: u32,
    pub registration: Option<Registration>,
    pub read_set: Option<Bytes>,
    /// What has come of its next reply, if that is a big one.
    pub reply_parts: Vec<u8>,
    /// Who was sent its latest work.
    pub sent_to: Option<Peer>,
    /// Who has its pin, if the attempt reads a snapshot.
    pub(super) snapshot_at: Option<Peer>,
    pub(super) bounced: Option<Box<Work>>,
    /// An interactive transaction's work that waits for the answer to its first, which may bounce.
    later: Vec<Work>,
    /// How often its latest work has been asked after, and how many answers may yet come to questions
    /// about work that has since bounced.
    pub(super) questions: u32,
    pub(super) stale_answers: u32,
    /// By flow control, so that it is sent nothing at all.
    is_held_back: bool,
    pub heard_at: Time,
    pub(super) poll_at: Time,
    pub(super) poller: Poller,
}

impl Participant {
    /// One that an interactive transaction's gateway has handed on.
    pub fn resumed(steps: u32, unsent: Vec<Op>) -> Participant {
        Participant { steps, answered: steps, unsent, ..Participant::default() }
    }

    pub fn is_awaited(&self) -> bool {
        self.answered < self.steps
    }

    pub(super) fn tell(&self, node: &mut Replication, partition: PartitionId, message: ToPrimary) {
        match self.snapshot_at {
            Some(peer) => node.send(peer.node, &Message::For(partition, message)),
            None => tell(node, partition, message),
        }
    }
}

impl Attempt {
    pub fn new(
        id: AttemptId,
        age: Age,
        coordinator: Option<PartitionId>,
        catalog: Rc<Catalog>,
        started_at: Time,
    ) -> Attempt {
        Attempt {
            id,
            phase: Phase::Running,
            age,
            coordinator,
            policy: Policy::default(),
            started_at,
            tries: None,
            waker: None,
            flow_control: None,
            probed_by: Vec::new(),
            pass_on_move_at: started_at + FAILOVER,
            engine_wait: None,
            forfeits_age: false,
            check_at: started_at,
            is_ending: false,
            catalog: Draft::of(catalog),
            definers: Definers::new(),
            kept_definers: None,
            held_definers: Definers::new(),
            wants_catalog_held: false,
            must_check_schema: false,
            has_one_schema: false,
            stale_catalog: None,
            schema_locks: None,
            schema_priority: SchemaPriority::default(),
            reference_ranges: 0,
            participants: BTreeMap::new(),
            others_publish: false,
            unanswered: 0,
            answered_at: Time::default(),
            served_at: started_at,
            has_rights: None,
            replies: BTreeMap::new(),
            last_confirmed: None,
            are_all_confirmed: false,
            is_pipelined: false,
            has_unconfirmed_work: false,
            may_defer: false,
            deferred: 0,
            deferred_here: Vec::new(),
            owners: Vec::new(),
            offer: None,
            cut: None,
            may_snapshot: false,
            scope: None,
            has_speculated: false,
            memo: Vec::new(),
            verdict: None,
            commands: 0,
            engine_state: None,
            engine_reads: None,
        }
    }

    pub fn check_alive(&self) -> Result<(), Abort> {
        match self.phase {
            Phase::Aborted(why) => Err(why),
            Phase::Running | Phase::Idle | Phase::Delegated(_) => Ok(()),
        }
    }

    pub fn is_snapshot(&self) -> bool {
        self.cut.is_some()
    }

    pub fn awaited(&self) -> impl Iterator<Item = PartitionId> {
        self.participants.iter().filter(|(_, it)| it.is_awaited()).map(|(&id, _)| id)
    }

    pub fn is_answered(&self, partition: PartitionId, step: u32) -> bool {
        self.participants.get(&partition).is_some_and(|participant| participant.answered > step)
    }

    /// Picks a coordinator for an interactive transaction's commit, if it has anything to write.
    pub fn pick_coordinator(&self, replication: &Replication) -> Option<PartitionId> {
        let changes_catalog = self.catalog.is_changed();
        let written = self.participants.iter().filter(|(_, p)| p.wrote || changes_catalog);
        let is_remote = |&id: &PartitionId| replication.term(id).is_none();
        // One that has been split off since cannot tell what has been redefined.
        let known = self.kept_definers.as_ref().map(|it| PartitionMap::of(replication, it.1));
        let is_new = |id: &PartitionId| known.is_some_and(|map| id.0 >= map.count());
        written.map(|(&id, _)| id).min_by_key(|id| (is_new(id), is_remote(id)))
    }

    pub fn hand_off(&mut self, replication: &Replication) -> Option<(PartitionId, Handoff)> {
        let coordinator = self.pick_coordinator(replication)?;
        if let Some((definers, since)) = self.kept_definers.take().map(|it| *it) {
            self.queue(coordinator, Op::RelyOn(Box::new((definers, since.sequence))));
        }
        if let Some(deadline) = self.catalog.deadline.filter(|_| self.catalog.is_changed()) {
            self.queue(coordinator, Op::CommitBy(deadline));
        }
        let all = self.participants.iter_mut();
        let participants =
            all.map(|(&id, p)| (id, p.steps, std::mem::take(&mut p.unsent))).collect();
        let ran_for = replication.now() - self.started_at;
        Some((coordinator, Handoff { attempt: self.id, ran_for, participants }))
    }

    /// Tells the participants that this attempt will not commit. Only a coordinator's word binds
    /// those that have prepared.
    pub fn abandon(&self, replication: &mut Replication) {
        let has_branch =
            |it: &Participant| if self.is_snapshot() { it.is_awaited() } else { it.steps > 0 };
        for (&partition, participant) in
            self.participants.iter().filter(|(_, it)| has_branch(it) && !it.is_held_back)
        {
            let message = match self.coordinator {
                Some(coordinator) => {
                    ToPrimary::Outcome { attempt: self.id, coordinator, outcome: Outcome::Abort }
                }
                None => ToPrimary::Abandon(self.id),
            };
            participant.tell(replication, partition, message);
        }
    }

    /// Gives a partition an op, to be sent with its next work.
    pub fn queue(&mut self, partition: PartitionId, op: Op) {
        if Some(partition) == self.coordinator {
            return self.deferred_here.push(op);
        }
        let participant = self.participants.entry(partition).or_default();
        participant.ops += 1;
        (participant.is_ready, participant.only_hash) = (false, None);
        participant.unsent.push(op);
    }

    /// Sends a partition its queued ops, and returns the number of that step.
    pub fn send(&mut self, node: &mut Replication, partition: PartitionId, finish: Finish) -> u32 {
        assert_eq!(self.phase, Phase::Running, "only a running attempt sends work");
        self.policy.is_degraded =
            self.tries.is_none() && (node.is_degraded() || node.extra_delay(partition) > TIDY);
        let (catalog, breadth) = (
            self.catalog.versions(self.must_check_schema, self.definers.clone()),
            self.participants.len(),
        );
        let participant = self.participants.entry(partition).or_default();
        let (step, ops) = (participant.steps, std::mem::take(&mut participant.unsent));
        let is_alone = self.unanswered == (step - participant.answered) as usize;
        self.last_confirmed = (finish == Finish::Confirm && is_alone).then_some(partition);
        self.are_all_confirmed = false;
        self.has_unconfirmed_work |= finish != Finish::Confirm;
        participant.snapshot_at = self.cut.as_ref().and_then(|cut| cut.holder_of(partition));
        self.unanswered += 1;
        participant.poller = Poller::default();
        participant.steps = step.saturating_add(1);
        participant.is_ready = matches!(finish, Finish::Prepare { early: true, .. });
        participant.is_prepared |= participant.is_ready;
        (participant.heard_at, participant.poll_at) =
            (node.now(), node.now() + POLL + fan_out(breadth));
        let (attempt, age, policy, breadth) = (self.id, self.age, self.policy, breadth as u32);
        let cut = self.cut.as_ref().map(|cut| cut.id);
        let work = Work { attempt, age, step, catalog, cut, policy, breadth, ops, finish };
        let flow_control = self.flow_control.as_ref().filter(|_| step == 0);
        let awaits_first = match cut {
            Some(_) => participant.bounced.is_some() || !participant.later.is_empty(),
            None => self.tries.is_none() && step > 0 && participant.answered == 0,
        };
        if flow_control.is_some_and(|it| !it.borrow_mut().admits(partition, age, node.now())) {
            participant.is_held_back = true;
            node.send(
                node.me().node,
                &refusal(attempt, partition, step, Abort::Overloaded(partition)),
            );
        } else if awaits_first {
            participant.later.push(work);
        } else if !participant.is_held_back {
            participant.deliver(node, partition, work);
        }
        step
    }

    /// Sends work to each of the participants that `chosen` picks.
    pub fn send_to(
        &mut self,
        replication: &mut Replication,
        finish: Finish,
        chosen: impl Fn(PartitionId, &Participant) -> bool,
    ) {
        let all = self.participants.iter().filter(|&(&id, participant)| chosen(id, participant));
        for partition in all.map(|(&id, _)| id).collect::<Vec<_>>() {
            self.send(replication, partition, finish);
        }
    }

    pub fn conclude(&mut self, verdict: Verdict) {
        if matches!(self.phase, Phase::Delegated(_)) {
            self.verdict.get_or_insert(verdict);
            self.wake();
        }
    }

    fn wake(&mut self) {
        if let Some(waker) = self.waker.take() {
            waker.wake();
        }
    }

    fn on_done(
        &mut self,
        from: Peer,
        partition: PartitionId,
        done: Done,
        now: Time,
    ) -> Result<(), Abort> {
        let Done { step, result, wrote, vote, report, definers, .. } = done;
        add_definers(&mut self.definers, &definers);
        let participant = self.participants.get_mut(&partition);
        let Some(participant) = participant.filter(|it| step >= it.answered) else { return Ok(()) };
        participant.read_set = None;
        let mut is_news = false;
        match report {
            Report::Nothing => {}
            Report::Bulky => participant.is_bulky = true,
            Report::Catalog(version) => self.stale_catalog = Some((version, from.node)),
            Report::ReadSet(read_set) => participant.read_set = Some(read_set),
            Report::Speculative(registration) => {
                participant.registration = Some(registration);
                is_news = !std::mem::replace(&mut self.has_speculated, true);
            }
        }
        match result {
            // An interactive transaction runs just the step again.
            Err(Halt::Abort(Abort::StaleCatalog)) if self.coordinator.is_none() => {}
            Err(Halt::Abort(Abort::LockTimeout))
                if self.replies.contains_key(&(partition, step)) => {}
            Err(Halt::Abort(why)) => return Err(why),
            Ok(_) | Err(Halt::Error(_)) => self.must_check_schema = false,
        }
        if step != participant.answered || step >= participant.steps {
            return Err(Abort::Lost(partition));
        }
        (participant.answered, participant.wrote, participant.heard_at) = (step + 1, wrote, now);
        participant.is_prepared |= vote.is_some();
        (self.unanswered, self.answered_at) = (self.unanswered - 1, now);
        if let Some(reply) = self.replies.get_mut(&(partition, step)) {
            (*reply, is_news) = (result.map(|reply| reply.0), true);
        }
        if is_news || self.unanswered == 0 {
            self.wake();
        }
        Ok(())
    }
}

impl State {
    pub fn new_attempt_id(&mut self) -> AttemptId {
        AttemptId::new(self.replication.me().incarnation, self.next_number())
    }

    /// Ends an attempt's branches everywhere, if that is still this node's to decide.
    pub fn abort(&mut self, id: AttemptId, why: Abort) {
        let Some(attempt) = self.attempts.get_mut(&id) else { return };
        match attempt.phase {
            Phase::Aborted(_) => {}
            Phase::Delegated(agent) => tell(&mut self.replication, agent, ToPrimary::Abandon(id)),
            Phase::Running | Phase::Idle => {
                tracing::debug!(?id, age = attempt.age.micros, attempt.tries, ?why, "aborted");
                attempt.phase = Phase::Aborted(why);
                attempt.wake();
                attempt.abandon(&mut self.replication);
                attempt.cut = None;
                if let Some(primary) =
                    attempt.coordinator.and_then(|it| self.primaries.get_mut(&it))
                {
                    if let Some(own) = primary.branches.get(&id) {
                        add_definers(&mut attempt.definers, &own.definers);
                    }
                    primary.abort(&mut self.replication, id);
                }
            }
        }
    }

    /// Aborts an attempt if it is still under way, and forgets it.
    pub fn discard(&mut self, id: AttemptId) {
        self.abort(id, Abort::Canceled);
        self.attempts.remove(&id);
    }

    /// One that has long been idle is ended. One that runs may be waiting for such a one, anywhere.
    pub fn on_holding_up_move(&mut self, id: AttemptId, partition: PartitionId) {
        let now = self.now();
        let attempt = self.attempts.get_mut(&id).expect("it was just seen");
        let is_overdue = attempt.has_rights == Some(false) && now - attempt.started_at > GIVE_UP;
        if attempt.phase == Phase::Idle && (is_overdue || now - attempt.served_at > GIVE_UP) {
            self.replication.count("idle_transaction_ended_for_move");
            self.abort(id, Abort::Lost(partition));
        } else if attempt.phase == Phase::Running && is_overdue {
            // One that was lost would be run again, and be in the way again.
            self.abort(id, Abort::Canceled);
        } else if attempt.phase == Phase::Running && attempt.pass_on_move_at <= now {
            attempt.pass_on_move_at = now + FAILOVER;
            for waits_at in attempt.awaited().chain(attempt.coordinator) {
                tell(&mut self.replication, waits_at, ToPrimary::HoldsUpMove(id));
            }
        }
    }

    pub fn on_coordinator_message(
        &mut self,
        from: Peer,
        id: AttemptId,
        partition: PartitionId,
        message: ToCoordinator,
    ) {
        let (now, abandon) = (self.now(), Message::For(partition, ToPrimary::Abandon(id)));
        let Some(attempt) = self.attempts.get_mut(&id).filter(|it| it.check_alive().is_ok()) else {
            if matches!(message, ToCoordinator::IsRunning | ToCoordinator::HoldsUpShare)
                && !self.gateway.is_committing(id)
            {
                self.send(from.node, &abandon);
            }
            return;
        };
        attempt.others_publish |= matches!(message, ToCoordinator::Published(_));
        match (message, attempt.participants.get_mut(&partition)) {
            (ToCoordinator::Probe(probe), _) => self.forward_probe(id, probe),
            (ToCoordinator::Trace(trace), _) => self.forward_trace(id, trace),
            (ToCoordinator::RunsLong, _) => self.check_long_run(id),
            (ToCoordinator::Part(part), _) => self.on_part(from, id, partition, part),
            (ToCoordinator::AfterParts { length, done, publishes }, _) => {
                self.on_last_part(from, (id, partition), (length, done), publishes);
            }
            (ToCoordinator::PublishedMany { events, length, done }, participant) => {
                participant.into_iter().for_each(|it| it.events = it.events.max(events));
                let answer = match (length, *done) {
                    (Some(length), done) => {
                        ToCoordinator::AfterParts { length, done, publishes: true }
                    }
                    (None, done) => ToCoordinator::Published(done),
                };
                self.on_coordinator_message(from, id, partition, answer);
            }
            (ToCoordinator::HoldsUpMove, _) => self.on_holding_up_move(id, partition),
            (ToCoordinator::HoldsUpShare, _) => self.abort(id, Abort::Mispredicted),
            (ToCoordinator::IsRunning, _) | (_, None) => {}
            // Only an interactive transaction waits out a move, with its other locks held.
            (ToCoordinator::Working, Some(it))
                if it.bounced.is_some() && attempt.tries.is_some() => {}
            (ToCoordinator::Working, Some(participant)) => participant.heard_at = now,
            (ToCoordinator::Bounced(work), Some(participant)) => participant.hold(work, now),
            (ToCoordinator::Declined(halt), _) => attempt.conclude(Verdict::Declined(halt)),
            (
                ToCoordinator::Done(Done { result: Err(Halt::Abort(why)), .. }),
                Some(participant),
            ) if why == Abort::Lost(partition) && participant.stale_answers > 0 => {
                participant.stale_answers -= 1;
            }
            (
                ToCoordinator::Done(mut done) | ToCoordinator::Published(mut done),
                Some(participant),
            ) => {
                if let Some(offer) = done.offer.take() {
                    self.offers.accept((*offer).clone(), now);
                    attempt.offer = Some(offer);
                }
                done.vote.into_iter().for_each(|clock| self.clock.observe(clock));
                if done.step == 0 && participant.steps == 1 && participant.sent_to == Some(from) {
                    let queued = (now - participant.heard_at)
                        .saturating_sub(Duration::from_micros(done.micros.into()));
                    let is_late = queued > queueing_threshold(&self.replication);
                    self.flow_control.borrow_mut().on_reply(partition, attempt.age, is_late, now);
                }
                if let Err(why) = attempt.on_done(from, partition, done, now) {
                    return self.abort(id, why);
                }
                if let Some(participant) = attempt.participants.get_mut(&partition) {
                    for work in std::mem::take(&mut participant.later) {
                        participant.deliver(&mut self.replication, partition, work);
                    }
                }
            }
        }
    }
}
