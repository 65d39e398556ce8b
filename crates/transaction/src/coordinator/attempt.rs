//! An attempt as the node that runs it sees it: which partitions it has sent work to, what they
//! have answered, and what it has yet to tell them.

use std::any::Any;
use std::collections::BTreeMap;
use std::rc::{Rc, Weak};
use std::task::Waker;
use std::time::Duration;

use shardline_replication::{
    Incarnation, LogicalTime, NodeId, PartitionId, Peer, Replication, Time,
};
use shardline_store::Space;

use super::overdue::PROBE;
use crate::catalog::cache::{Catalog, CatalogVersion};
use crate::coordinator::batching::Trip;
use crate::coordinator::retry::Poller;
use crate::ids::{Age, AttemptId};
use crate::message::{
    Bytes, Finish, Handoff, Message, Op, Outcome, ToCoordinator, ToPrimary, Versions, Work,
};
use crate::participant::lone_read::Laggards;
use crate::state::{State, tell};
use crate::txn::everywhere::Setbacks;
use crate::{Abort, Halt};

/// Over a way that lags by this much it holds its locks for long, whichever end is to blame.
const TARDY: Duration = Duration::from_millis(100);
/// A block that has done nothing for this long is ended by a move that waits for it.
const IDLE_BLOCK: Duration = Duration::from_secs(10);

/// The time that one node may take to get round so many participants. Every wait in their attempt
/// is that much longer. Otherwise thousands of them ask why it is slow, and keep it from ever ending.
pub(crate) fn leeway(participants: usize) -> Duration {
    Duration::from_micros(60 * participants as u64)
}

pub(crate) struct Attempt {
    pub id: AttemptId,
    pub age: Age,
    /// None for a block, until it commits.
    pub coordinator: Option<PartitionId>,
    /// The whole transaction that it is a try of, which another may carry; see `passengers`.
    pub trip: Weak<Trip>,
    pub started_at: Time,
    /// How many attempts at this transaction came before.
    pub tries: u32,
    pub setbacks: Setbacks,
    /// The catalog that the partitions name, and the same with this attempt's own changes.
    pub committed_catalog: Rc<Catalog>,
    pub catalog: Rc<Catalog>,
    /// Whether it holds every partition's catalog lock, and the spaces that it has dropped.
    pub owns_catalog: bool,
    pub dropped: Vec<Space>,
    pub participants: BTreeMap<PartitionId, Participant>,
    /// Deferred jobs for the coordinator itself. They run when its rows are next read, or last of all.
    pub deferred_here: Vec<Op>,
    pub may_defer: bool,
    pub movable: bool,
    pub deferred: usize,
    /// How many command ids it has given out; see `commands`.
    pub commands: u64,
    pub engine_state: Option<Rc<dyn Any>>,
    pub frozen: bool,
    /// Whether it is a block that waits for its client.
    pub is_between_steps: bool,
    /// The partition that got the latest work, if no other was then at work. Its confirmation came
    /// after every lock had been taken.
    pub last_alone: Option<PartitionId>,
    /// When it sent its first prepare, and whether a partition has had more work after its own.
    pub prepared_at: Option<(Incarnation, LogicalTime)>,
    pub(super) prepared_twice: bool,
    pub unanswered: usize,
    pub(super) answered_at: Time,
    pub replies: BTreeMap<(PartitionId, u32), Result<Vec<u8>, Halt>>,
    pub aborted: Option<Abort>,
    /// After an abort: the catalog that a partition named, and whether the lock has been freed.
    pub named_catalog: Option<(CatalogVersion, NodeId)>,
    pub woken: bool,
    pub waker: Option<Waker>,
}

#[derive(Default)]
pub(crate) struct Participant {
    pub steps: u32,
    pub(super) answered: u32,
    /// How many ops it has been given, those that are still `unsent` included.
    pub ops: u32,
    pub unsent: Vec<Op>,
    pub wrote: bool,
    /// Whether it has been told to prepare early, and whether that was its last step.
    pub prepared_early: bool,
    pub is_ready: bool,
    pub(super) was_told_to_prepare: bool,
    /// Where its node was known to be at the attempt's first prepare, and what it has said since.
    pub(super) heard: Option<(Incarnation, LogicalTime)>,
    pub(super) unopposed_since: Option<(Incarnation, LogicalTime)>,
    /// Who gave the latest answer, and the same once that is where a long read's view stays.
    pub(super) answered_by: Option<Peer>,
    pub(super) view_at: Option<Peer>,
    pub(super) bounced: Option<Box<Work>>,
    pub(super) heard_at: Time,
    pub(super) poll_at: Time,
    pub(super) poller: Poller,
}

impl Participant {
    /// One that a block's gateway has handed on.
    pub fn resumed(steps: u32, unsent: Vec<Op>) -> Participant {
        Participant { steps, answered: steps, unsent, ..Participant::default() }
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
            age,
            coordinator,
            trip: Weak::new(),
            started_at,
            tries: 0,
            setbacks: Setbacks::default(),
            committed_catalog: catalog.clone(),
            catalog,
            owns_catalog: false,
            dropped: Vec::new(),
            participants: BTreeMap::new(),
            deferred_here: Vec::new(),
            may_defer: false,
            movable: false,
            deferred: 0,
            commands: 0,
            engine_state: None,
            frozen: false,
            is_between_steps: false,
            last_alone: None,
            prepared_at: None,
            prepared_twice: false,
            unanswered: 0,
            answered_at: Time::default(),
            replies: BTreeMap::new(),
            aborted: None,
            named_catalog: None,
            woken: false,
            waker: None,
        }
    }

    pub fn start_from(&mut self, catalog: Rc<Catalog>) {
        (self.committed_catalog, self.catalog) = (catalog.clone(), catalog);
    }

    /// Every partition has confirmed a long read's instant.
    pub fn freeze(&mut self) {
        self.frozen = true;
        self.participants.values_mut().for_each(|it| it.view_at = it.answered_by);
    }

    /// Whether this is its coordinator, and it has sent no work to any other partition.
    pub fn is_only_at(&self, partition: PartitionId) -> bool {
        self.coordinator == Some(partition) && self.participants.values().all(|it| it.steps == 0)
    }

    pub fn awaits(&self, partition: PartitionId) -> bool {
        self.participants.get(&partition).is_some_and(|it| it.answered < it.steps)
    }

    pub fn is_answered(&self, partition: PartitionId, step: u32) -> bool {
        self.participants.get(&partition).is_some_and(|participant| participant.answered > step)
    }

    /// Picks a coordinator for a block's commit, if it has anything to write.
    pub fn hand_off(&mut self, replication: &Replication) -> Option<(PartitionId, Handoff)> {
        let changes_catalog = self.versions().draft.is_some();
        let written = self.participants.iter().filter(|(_, p)| p.wrote || changes_catalog);
        let is_remote = |&id: &PartitionId| replication.term(id).is_none();
        let coordinator = written.map(|(&id, _)| id).min_by_key(is_remote)?;
        let all = self.participants.iter_mut();
        let participants =
            all.map(|(&id, p)| (id, p.steps, std::mem::take(&mut p.unsent))).collect();
        Some((
            coordinator,
            Handoff {
                attempt: self.id,
                ran_for: replication.now() - self.started_at,
                participants,
            },
        ))
    }

    /// Tells the participants that this attempt will not commit. Only a coordinator's word binds those
    /// that have prepared.
    pub fn abandon(&self, replication: &mut Replication) {
        for (&partition, participant) in self.participants.iter().filter(|(_, p)| p.steps > 0) {
            let message = match self.coordinator {
                Some(coordinator) => {
                    ToPrimary::Outcome { attempt: self.id, coordinator, outcome: Outcome::Abort }
                }
                None => ToPrimary::Abandon(self.id),
            };
            participant.tell(replication, partition, message);
        }
    }

    /// Once all have voted. `here` is the same as they said, for the coordinator's own locks.
    pub fn laggards(&self, coordinator: PartitionId, here: (Incarnation, LogicalTime)) -> Laggards {
        let others = self.participants.iter().map(|(&id, p)| (id, p.unopposed_since, p.heard));
        let all = others.chain([(coordinator, Some(here), self.prepared_at)]);
        let mut late = all.filter(|&(_, since, heard)| {
            !since.zip(heard).is_some_and(|(since, heard)| since.0 == heard.0 && since.1 < heard.1)
        });
        match (self.prepared_twice, late.next(), late.next()) {
            (false, None, _) => Laggards::None,
            // A glimpse at the coordinator does not wait for it to prepare, so it has no such excuse.
            (false, Some((only, ..)), None) if only != coordinator => Laggards::One(only),
            _ => Laggards::Unknown,
        }
    }

    pub fn versions(&self) -> Versions {
        let (committed, current) = (self.committed_catalog.version, self.catalog.version);
        Versions { committed, draft: (current != committed).then_some(current) }
    }

    /// Gives a partition an op, to be sent with its next work.
    pub fn queue(&mut self, partition: PartitionId, op: Op) {
        if Some(partition) == self.coordinator {
            return self.deferred_here.push(op);
        }
        let participant = self.participants.entry(partition).or_default();
        participant.ops += 1;
        participant.is_ready = false;
        participant.unsent.push(op);
    }

    /// Queues the attempt's changes to the catalog, if any, for every partition.
    pub fn queue_catalog(&mut self, partitions: u32) {
        let Some(version) = self.versions().draft else { return };
        for partition in (0..partitions).map(PartitionId) {
            let delta = self.catalog.delta.as_ref().filter(|_| partition == PartitionId::SYSTEM);
            let changes = Bytes(delta.map(|(_, changes)| changes.clone()).unwrap_or_default());
            self.queue(
                partition,
                Op::SetCatalog { version, changes, dropped: self.dropped.clone() },
            );
        }
    }

    /// Sends a partition its queued ops, and returns the number of that step.
    pub fn send(
        &mut self,
        replication: &mut Replication,
        partition: PartitionId,
        finish: Finish,
    ) -> u32 {
        let (attempt, age, catalog, movable) =
            (self.id, self.age, self.versions(), self.movable && self.tries == 0);
        let (breadth, retried) = (self.participants.len(), (1..u32::MAX).contains(&self.tries));
        let prepares = matches!(finish, Finish::Prepare { .. });
        if prepares && self.prepared_at.is_none() {
            self.prepared_at = replication.latest_logical_time_of(replication.me().node);
            for (&partition, participant) in &mut self.participants {
                participant.heard =
                    replication.latest_logical_time_of(replication.route(partition).primary.node);
            }
        }
        let participant = self.participants.entry(partition).or_default();
        let (step, ops) = (participant.steps, std::mem::take(&mut participant.unsent));
        let alone = self.unanswered == (step - participant.answered) as usize;
        self.last_alone = alone.then_some(partition);
        self.prepared_twice |= std::mem::replace(&mut participant.was_told_to_prepare, prepares);
        self.unanswered += 1;
        participant.poller = Poller::default();
        participant.steps = step.saturating_add(1);
        participant.is_ready = matches!(finish, Finish::Prepare { early: true, .. });
        participant.prepared_early |= participant.is_ready;
        (participant.heard_at, participant.poll_at) =
            (replication.now(), replication.now() + PROBE + leeway(breadth));
        if self.aborted.is_none() {
            let work = Work {
                attempt,
                age,
                step,
                catalog,
                movable,
                retried,
                is_tardy: replication.is_degraded() || replication.extra_delay(partition) > TARDY,
                breadth: breadth as u32,
                ops,
                finish,
            };
            participant.deliver(replication, partition, work);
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

    fn wake(&mut self) {
        if let Some(waker) = self.waker.take() {
            waker.wake();
        }
    }
}

impl Participant {
    pub(super) fn tell(
        &self,
        replication: &mut Replication,
        partition: PartitionId,
        message: ToPrimary,
    ) {
        match self.view_at {
            Some(peer) => replication.send(peer.node, &Message::For(partition, message)),
            None => tell(replication, partition, message),
        }
    }
}

impl State {
    pub fn new_attempt_id(&mut self) -> AttemptId {
        AttemptId::new(self.replication.me().incarnation, self.next_number())
    }

    /// Ends an attempt's branches everywhere. It stays known until its task removes it.
    pub fn abort(&mut self, id: AttemptId, why: Abort) {
        let Some(attempt) = self.attempts.get_mut(&id).filter(|a| a.aborted.is_none()) else {
            return;
        };
        tracing::debug!(?id, age = attempt.age.micros, attempt.tries, ?why, "aborted");
        attempt.aborted = Some(why);
        attempt.wake();
        attempt.abandon(&mut self.replication);
        if let Some(primary) =
            attempt.coordinator.and_then(|coordinator| self.primaries.get_mut(&coordinator))
        {
            primary.abort(&mut self.replication, id);
        }
    }

    /// Aborts an attempt if it is still under way, and forgets it.
    pub fn discard(&mut self, id: AttemptId) {
        self.abort(id, Abort::Canceled);
        self.attempts.remove(&id);
    }

    pub fn on_coordinator_message(
        &mut self,
        sender: Peer,
        id: AttemptId,
        partition: PartitionId,
        message: ToCoordinator,
    ) {
        let (now, from) = (self.now(), sender.node);
        let Some(attempt) = self.attempts.get_mut(&id) else {
            if matches!(message, ToCoordinator::IsRunning) && !self.gateway.is_committing(id) {
                self.send(from, &Message::For(partition, ToPrimary::Abandon(id)));
            }
            return;
        };
        match (message, attempt.participants.get_mut(&partition)) {
            (ToCoordinator::Wake, _) => {
                attempt.woken = true;
                attempt.wake();
            }
            (ToCoordinator::Stale(version), _) => attempt.named_catalog = Some((version, from)),
            (ToCoordinator::HoldsUpMove, _) => {
                if attempt.is_between_steps && now - attempt.answered_at > IDLE_BLOCK {
                    self.replication.count("idle block ended for a move");
                    self.abort(id, Abort::Lost(partition));
                }
            }
            (ToCoordinator::IsRunning, _) if attempt.aborted.is_some() => {
                self.send(from, &Message::For(partition, ToPrimary::Abandon(id)));
            }
            (ToCoordinator::IsRunning, _) | (_, None) => {}
            (ToCoordinator::Working, Some(participant)) => participant.heard_at = now,
            (ToCoordinator::Bounced(work), Some(participant)) => participant.hold(work, now),
            (ToCoordinator::Done { step, .. }, Some(participant))
                if step < participant.answered => {}
            (ToCoordinator::Done { result: Err(Halt::Abort(why)), .. }, _) => {
                if why == Abort::Conflict && attempt.aborted.is_none() {
                    attempt.setbacks.gave_way_in = Some(partition);
                }
                self.abort(id, why);
            }
            (ToCoordinator::Done { step, result, wrote, unopposed_since }, Some(participant)) => {
                if step != participant.answered || step >= participant.steps {
                    return self.abort(id, Abort::Lost(partition));
                }
                (participant.answered, participant.wrote, participant.heard_at) =
                    (step + 1, wrote, now);
                participant.unopposed_since = Some((sender.incarnation, unopposed_since));
                participant.answered_by = Some(sender);
                attempt.unanswered -= 1;
                attempt.answered_at = now;
                if let Some(reply) = attempt.replies.get_mut(&(partition, step)) {
                    *reply = result.map(|reply| reply.0);
                    attempt.wake();
                } else if attempt.unanswered == 0 {
                    attempt.wake();
                }
            }
        }
    }
}
