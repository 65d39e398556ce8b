//! The partitions that an attempt has work for: what it has sent them, and what it has yet to.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::ops::Index;
use std::rc::Rc;

use shardline_replication::{Address, PartitionId, Peer, Replication, Time};
use smallvec::SmallVec;

use super::attempt::{Attempt, Phase};
use super::flow_control::{FlowControl, callers, callers_of_share};
use super::poller::Poller;
use super::readers::UnloggedReaders;
use crate::feed::ticket::Need;
use crate::message::{
    Bytes, Finish, HotRows, Message, Op, Ops, Outcome, Registration, ToPrimary, Work,
};
use crate::participant::work::refusal;
use crate::state::tell;
use crate::timeouts::{POLL, TIDY, fan_out};
use crate::{Abort, Halt};

/// In the order of their partitions. The coordinator is not among them.
#[derive(Default)]
pub(crate) struct Participants {
    all: SmallVec<[(PartitionId, Box<Participant>); 2]>,

    /// If the attempt may be held back.
    pub(super) flow_control: Option<Rc<RefCell<FlowControl>>>,
    pub(super) unanswered: usize,
    pub(super) answered_at: Time,
    pub have_published: bool,
    pub need: Need,
    /// Whether the job has returned, so that only the commit sends them anything.
    pub(super) are_ending: bool,
    pub(super) unlogged_readers: Option<UnloggedReaders>,
}

impl Participants {
    pub fn len(&self) -> usize {
        self.all.len()
    }

    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    #[inline(always)]
    fn place_of(&self, partition: &PartitionId) -> Result<usize, usize> {
        match &self.all[..] {
            [] => Err(0),
            [(first, _), ..] if first == partition => Ok(0),
            [_, (second, _), ..] if second == partition => Ok(1),
            all => all.binary_search_by_key(partition, |&(id, _)| id),
        }
    }

    pub fn get(&self, partition: &PartitionId) -> Option<&Participant> {
        self.place_of(partition).ok().map(|place| &*self.all[place].1)
    }

    pub fn get_mut(&mut self, partition: &PartitionId) -> Option<&mut Participant> {
        self.place_of(partition).ok().map(|place| &mut *self.all[place].1)
    }

    /// Adds it, if it is new.
    pub fn enlist(&mut self, partition: PartitionId) -> &mut Participant {
        let place = self.make_place(partition);
        &mut self.all[place].1
    }

    #[inline]
    fn make_place(&mut self, partition: PartitionId) -> usize {
        self.place_of(&partition).unwrap_or_else(|place| self.insert(place, partition))
    }

    fn insert(&mut self, place: usize, partition: PartitionId) -> usize {
        self.all.insert(place, (partition, Box::default()));
        place
    }

    pub fn remove(&mut self, partition: &PartitionId) {
        self.all.retain(|(id, _)| id != partition);
    }

    pub fn retain(&mut self, keep: impl Fn(&Participant) -> bool) {
        self.all.retain(|(_, it)| keep(it));
    }

    pub fn iter(&self) -> impl Iterator<Item = (&PartitionId, &Participant)> {
        self.all.iter().map(|(id, it)| (id, &**it))
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (&PartitionId, &mut Participant)> {
        self.all.iter_mut().map(|(id, it)| (&*id, &mut **it))
    }

    pub fn partitions(&self) -> impl Iterator<Item = PartitionId> {
        self.iter().map(|(&partition, _)| partition)
    }

    pub fn values(&self) -> impl Iterator<Item = &Participant> {
        self.iter().map(|(_, participant)| participant)
    }

    /// How many steps of work are under way.
    pub fn unanswered(&self) -> usize {
        self.unanswered
    }

    /// Fails if flow control would hold back the first work of any, so that the others are spared theirs.
    pub(super) fn check_windows(&self, node: &Replication) -> Result<(), Abort> {
        let flow_control = self.flow_control.as_ref().map(|it| it.borrow_mut());
        let Some(mut flow_control) = flow_control.filter(|it| !it.is_empty()) else {
            return Ok(());
        };
        let full = self.iter().find(|&(&partition, it)| {
            it.steps == 0
                && !flow_control.has_room(partition, callers_for(&it.unsent, node), node.now())
        });
        full.map_or(Ok(()), |(&partition, _)| Err(Abort::Overloaded(partition)))
    }

    /// Whether an abort for this one's overload came from there, and not from flow control.
    pub fn has_refused(&self, partition: PartitionId) -> bool {
        self.get(&partition).is_some_and(|it| it.steps > 0 && !it.is_held_back)
    }

    pub fn are_ending(&self) -> bool {
        self.are_ending
    }

    pub fn expect_reply(&mut self, partition: PartitionId, step: u32) {
        self.enlist(partition).replies.push_back((step, Ok(Vec::new())));
    }

    /// None until it has come.
    pub fn take_reply(
        &mut self,
        partition: PartitionId,
        step: u32,
    ) -> Option<Result<Vec<u8>, Halt>> {
        let participant = self.get_mut(&partition).filter(|it| it.answered > step)?;
        let place = participant.place_of_reply(step).expect("awaited once");
        participant.replies.remove(place).map(|(_, reply)| reply)
    }

    pub fn forget_replies(&mut self) {
        self.iter_mut().for_each(|(_, it)| it.replies.clear());
    }
}

impl Index<&PartitionId> for Participants {
    type Output = Participant;

    fn index(&self, partition: &PartitionId) -> &Participant {
        self.get(partition).expect("it is a participant")
    }
}

#[derive(Default)]
pub(crate) struct Participant {
    pub steps: u32,
    pub answered: u32,
    /// How many ops it has been given, those that are still `unsent` included.
    pub ops: u32,
    pub unsent: Ops,
    /// While it is awaited: the number of the op that it is running, as far as that is known.
    pub running_op: u32,
    /// Whether it has said so itself, since it was last sent work.
    pub has_named_op: bool,
    /// The hash that all of them were deferred by, if there is one.
    pub only_hash: Option<u64>,
    /// Whether one of those is more than a check. Only additions are worth a share.
    pub may_add: bool,
    pub wrote: bool,
    /// Whether it may have prepared, and whether its last step was to prepare early.
    pub is_prepared: bool,
    pub is_ready: bool,
    /// Whether it has declined that, for being bulky.
    pub is_bulky: bool,
    /// Whether it was prepared when it last answered.
    pub has_voted: bool,
    /// Whether it has only read, and has confirmed that in place of preparing.
    pub is_unlogged: bool,
    /// How many events it has said that it has published. It says nothing of a few.
    pub events: u32,
    pub registration: Option<Registration>,
    pub read_set: Option<Bytes>,
    /// See `last_agent::forecast`.
    pub omits_read_set: bool,
    /// In the order of their steps, for the calls that the job has yet to await.
    pub(super) replies: VecDeque<(u32, Result<Vec<u8>, Halt>)>,
    /// What has come of its next reply, if that is a big one.
    pub reply_parts: Vec<u8>,
    /// Who was sent its latest work.
    pub sent_to: Option<Peer>,
    /// Who has its pin, if the attempt reads a snapshot.
    pub(super) snapshot_at: Option<Address>,
    pub(super) bounced: Option<Box<Work>>,
    /// An interactive transaction's work that waits for the answer to its first, which may bounce.
    pub(super) later: Vec<Work>,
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
    pub fn resumed(steps: u32, unsent: Ops) -> Participant {
        Participant { steps, answered: steps, unsent, ..Participant::default() }
    }

    /// When its latest work was sent, unless that has been asked after.
    pub fn unasked_since(&self) -> Option<Time> {
        (self.questions == 0).then_some(self.heard_at)
    }

    /// Whether its last step was an early prepare that it may have declined.
    pub fn owes_vote(&self) -> bool {
        self.is_bulky && self.is_ready
    }

    pub fn is_awaited(&self) -> bool {
        self.answered < self.steps
    }

    #[inline]
    pub fn may_write(&self) -> bool {
        self.wrote || self.is_awaited() || !self.unsent.is_empty()
    }

    #[inline]
    pub(super) fn place_of_reply(&self, step: u32) -> Option<usize> {
        self.replies.front()?;
        self.replies.binary_search_by_key(&step, |&(step, _)| step).ok()
    }

    pub(super) fn tell(&self, node: &mut Replication, partition: PartitionId, message: ToPrimary) {
        match self.snapshot_at {
            Some(holder) => node.send(holder, &Message::For(partition, message)),
            None => tell(node, partition, message),
        }
    }
}

/// How many may be sending such work to the same partition. A share's holder has few callers.
fn callers_for(ops: &Ops, node: &Replication) -> usize {
    if matches!(ops.first(), Some(Op::InShare(_))) { callers_of_share(node) } else { callers(node) }
}

impl Attempt {
    pub fn awaited(&self) -> impl Iterator<Item = PartitionId> {
        self.participants.iter().filter(|(_, it)| it.is_awaited()).map(|(&id, _)| id)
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
            return self.deferred.push_here(op, self.position);
        }
        let participant = self.participants.enlist(partition);
        if self.position > 0 {
            self.deferred.note_origin(partition, participant.ops, self.position);
        }
        participant.ops += 1;
        (participant.is_ready, participant.only_hash) = (false, None);
        participant.unsent.push(op);
    }

    /// A slow link to one participant has a block keep its locks long at the others too. Only a few are
    /// looked at, since this is asked for each.
    fn is_slowed(&self, node: &Replication, partition: PartitionId) -> bool {
        let mut some = self.participants.partitions().take(4).chain([partition]);
        node.is_degraded() || some.any(|it| node.extra_delay(it) > TIDY)
    }

    /// Sends a partition its queued ops, and returns the number of that step.
    pub fn send(&mut self, node: &mut Replication, partition: PartitionId, finish: Finish) -> u32 {
        assert_eq!(self.phase, Phase::Running, "only a running attempt sends work");
        self.policy.is_degraded = self.tries.is_none() && self.is_slowed(node, partition);
        let (catalog, breadth) = (self.catalog.versions(&self.schema), self.participants.len());
        let place = self.participants.make_place(partition);
        let Participants { all, unanswered, flow_control, .. } = &mut self.participants;
        let participant = &mut *all[place].1;
        let (step, ops) = (participant.steps, std::mem::take(&mut participant.unsent));
        participant.snapshot_at = self.snapshot.cut().and_then(|cut| cut.holder_of(partition));
        *unanswered += 1;
        if !participant.is_awaited() {
            participant.running_op = participant.ops.saturating_sub(ops.len() as u32);
            participant.has_named_op = false;
        }
        participant.poller = Poller::default();
        participant.steps = step.saturating_add(1);
        participant.is_ready = matches!(finish, Finish::Prepare { early: true, .. });
        participant.is_prepared |= participant.is_ready;
        (participant.heard_at, participant.poll_at) =
            (node.now(), node.now() + POLL + fan_out(breadth));
        let (attempt, age, mut policy, breadth) = (self.id, self.age, self.policy, breadth as u32);
        if policy.hot_rows == HotRows::Lock && self.tries.is_some() {
            policy.hot_rows = HotRows::LockForWhole;
        }
        let cut = self.snapshot.cut().map(|cut| cut.id);
        let finish = match self.rare.as_deref_mut().filter(|_| self.coordinator.is_none()) {
            Some(rare) => rare.confirmations.on_send(
                node,
                (attempt, partition, step),
                !ops.is_empty(),
                finish,
            ),
            None => finish,
        };
        let omits_read_set = participant.omits_read_set && participant.is_ready;
        let callers = callers_for(&ops, node);
        let work =
            Work { attempt, age, step, catalog, cut, policy, breadth, ops, finish, omits_read_set };
        let flow_control = flow_control.as_ref().filter(|_| step == 0);
        let awaits_first = match cut {
            Some(_) => participant.bounced.is_some() || !participant.later.is_empty(),
            None => {
                let is_returned = participant.bounced.is_some() || !participant.later.is_empty();
                self.tries.is_none() && step > 0 && (participant.answered == 0 || is_returned)
            }
        };
        if flow_control
            .is_some_and(|it| !it.borrow_mut().admits(partition, callers, age, node.now()))
        {
            participant.is_held_back = true;
            node.send(
                node.address(),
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
        for place in 0..self.participants.len() {
            let (partition, ref participant) = self.participants.all[place];
            if chosen(partition, participant) {
                self.send(replication, partition, finish);
            }
        }
    }
}
