//! A request at its gateway, which keeps after the coordinator partition until it has the one true answer.
//! A failover is only a delay to the client. See `coordinator::request` for why sending again is safe.

use std::borrow::Cow;
use std::cell::RefCell;
use std::collections::VecDeque;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};

use rustc_hash::FxHashSet;
use shardline_replication::{PartitionId, Peer, Replication, Time};

use super::rpc::Rpcs;
use super::sightings::Sightings;
use crate::coordinator::poller::Poller;
use crate::coordinator::retry::Casualties;
use crate::counter::trips::Trips;
use crate::ids::{Age, AttemptId};
use crate::message::{self, Body, RequestId, ToGateway, ToPrimary};
use crate::shards::own_number;
use crate::snapshot::give_way::LateWriters;
use crate::state::{Shared, State, tell};
use crate::table::Table;
use crate::timeouts::{GIVE_UP, OUTCOME_KEPT, POLL, TICK};
use crate::txn::engine_locks::Named;
use crate::{Abort, Failure, OutcomeId, Phases, TxnName};

#[derive(Default)]
pub(crate) struct Gateway {
    pending: Table<u64, Pending>,
    slots: RequestSlots,
    /// The slots of requests whose outcomes are unknown, each with when it is free again.
    kept_slots: VecDeque<(Time, PartitionId, u32)>,
    /// Interactive transactions that have been handed to their coordinators.
    pub committing: FxHashSet<AttemptId>,
    pub trips: Trips,
    pub late_writers: LateWriters,
    pub rpcs: Rpcs,
    pub sightings: Rc<RefCell<Sightings>>,
}

/// For each partition, the slots that are free and how many there are in all. It is not a vector, since a
/// peer's message can name any partition.
type RequestSlots = Table<PartitionId, (Vec<u32>, u32)>;

struct Pending {
    coordinator: PartitionId,
    request: message::Request,
    /// How many tries may have been started. With none, a failure is a plain refusal.
    tries_out: u32,
    /// Whether it is next to be sent again, rather than asked after.
    unsent: bool,
    started_at: Time,
    heard_at: Time,
    poll_at: Time,
    poller: Poller,
    /// The primary that may be running its latest try.
    sent_to: Option<Peer>,
    casualties: Casualties,
    /// Whether it was canceled for its casualties. Those may come back, so they cannot tell later.
    is_poison: bool,
    outcome: Option<Result<Vec<u8>, Failure>>,
    phases: Phases,
    waker: Option<Waker>,
    /// Whether it has had to be asked after.
    is_slow: bool,
}

impl Pending {
    fn send(&mut self, replication: &mut Replication) {
        self.unsent = replication.is_primary_unreachable(self.coordinator);
        if self.unsent {
            return self.send_later(replication.now());
        }
        self.request.try_number += 1;
        if let Some(primary) = self.sent_to {
            self.casualties.note(replication, self.coordinator, primary);
        }
        // It still has to find out whether it has committed.
        self.is_poison |= self.casualties.are_too_many(replication, self.coordinator);
        self.request.canceled |= self.is_poison;
        self.request.epoch = replication.route(self.coordinator).number;
        if self.tries_out == 0 {
            self.request.first_epoch = self.request.epoch;
        }
        self.tries_out += 1;
        self.sent_to = Some(replication.route(self.coordinator).primary);
        self.poll_at = replication.now() + POLL;
        tell(replication, self.coordinator, ToPrimary::Request(Cow::Borrowed(&self.request)));
    }

    #[inline]
    fn free_slot(&self, slots: &mut RequestSlots) {
        slots.get_or_default(self.coordinator).0.push(self.request.slot);
    }

    fn send_later(&mut self, now: Time) {
        self.unsent = true;
        self.poll_at = now + ((now - self.heard_at) / 8).clamp(TICK / 2, POLL);
    }

    fn poll_coordinator(&self, replication: &mut Replication) {
        let message::Request { slot, number, canceled, .. } = self.request;
        tell(replication, self.coordinator, ToPrimary::Poll { slot, number, cancel: canceled });
    }

    fn finish(&mut self, outcome: Result<Vec<u8>, Failure>) {
        self.outcome.get_or_insert(outcome);
        self.poll_at = Time::NEVER;
        if let Some(waker) = self.waker.take() {
            waker.wake();
        }
    }

    fn poll(&mut self, replication: &mut Replication) {
        let (now, partition) = (replication.now(), self.coordinator);
        if !std::mem::replace(&mut self.is_slow, true) {
            self.waker.iter().for_each(Waker::wake_by_ref);
        }
        let asks = self.poller.should_ask_seldom(replication, partition)
            || self.request.canceled
                && !replication.is_audible(replication.primary_peer(partition).node);
        if self.tries_out == 0 && self.request.canceled {
            self.finish(Err(match self.is_poison {
                true => Failure::Poison { partition },
                false => Failure::Aborted(Abort::Canceled),
            }));
        } else if self.tries_out == 0 && now - self.heard_at > GIVE_UP {
            let missing = replication.silent_nodes(partition);
            self.finish(Err(Failure::Unavailable { partition, missing }));
        } else if self.poller.silence(self.heard_at, now) > GIVE_UP {
            replication.count("outcome_unknown");
            self.finish(Err(Failure::Unknown { partition, id: None }));
        } else if self.unsent {
            self.send(replication);
        } else {
            // A long query is asked after less often, but not a coordinator that has stopped answering.
            let answering = self.heard_at > self.started_at && now - self.heard_at < 20 * POLL;
            let pause = if answering { (now - self.started_at) / 8 } else { POLL };
            self.poll_at = now + pause.clamp(POLL, 5 * POLL);
            if asks {
                self.poll_coordinator(replication);
            }
        }
    }
}

impl Gateway {
    pub fn is_idle(&self) -> bool {
        self.pending.is_empty()
    }

    pub fn trim(&mut self) {
        self.pending.trim();
    }

    /// This node has not run for a while, so its coordinators' silence means nothing.
    pub fn restart_waits(&mut self, now: Time) {
        for pending in self.pending.values_mut().filter(|pending| pending.outcome.is_none()) {
            (pending.started_at, pending.heard_at) = (now, now);
            pending.poll_at = now + if pending.unsent { TICK / 2 } else { POLL };
        }
    }

    pub fn is_committing(&self, attempt: AttemptId) -> bool {
        self.committing.contains(&attempt)
    }
}

impl State {
    pub fn on_gateway_message(&mut self, number: u64, message: ToGateway) {
        let now = self.now();
        let pending = self.gateway.pending.get_mut(&number);
        let Some(pending) = pending.filter(|pending| pending.outcome.is_none()) else { return };
        if let ToGateway::TimedAnswer { phases, .. } = message {
            pending.phases = phases;
        }
        match message {
            ToGateway::Answer { try_number, recorded, result }
            | ToGateway::TimedAnswer { try_number, recorded, result, .. } => {
                let is_refused = matches!(
                    result,
                    Err(Failure::Aborted(Abort::Canceled) | Failure::CanceledAt(_))
                ) && pending.is_poison;
                if is_refused && try_number == pending.request.try_number {
                    self.replication.count("request_not_sent_to_third_primary");
                    pending.finish(Err(Failure::Poison { partition: pending.coordinator }));
                } else if recorded || try_number == pending.request.try_number {
                    pending.finish(result.map(|reply| reply.0));
                }
            }
            ToGateway::Running => pending.heard_at = now,
            ToGateway::Unseen => pending.send_later(now),
            ToGateway::Bounced => {
                (pending.tries_out, pending.sent_to) = (pending.tries_out.saturating_sub(1), None);
                pending.send_later(now);
            }
        }
    }

    /// Asks after the requests that are due, and sends again at once those whose coordinator has moved.
    pub fn poll_requests(&mut self, moved: Option<PartitionId>) {
        let now = self.now();
        while let Some(&(_, coordinator, slot)) =
            self.gateway.kept_slots.front().filter(|it| it.0 <= now)
        {
            self.gateway.kept_slots.pop_front();
            self.gateway.slots.get_or_default(coordinator).0.push(slot);
        }
        for pending in self.gateway.pending.values_mut().filter(|p| p.outcome.is_none()) {
            if Some(pending.coordinator) == moved {
                pending.send(&mut self.replication);
            } else if pending.poll_at <= now {
                pending.poll(&mut self.replication);
            }
        }
    }
}

impl Shared {
    #[inline]
    pub fn request(&self, coordinator: PartitionId, body: Body) -> Request {
        let age = self.state().new_age();
        self.request_aged(coordinator, body, age)
    }

    pub fn request_aged(&self, coordinator: PartitionId, body: Body, age: Age) -> Request {
        let number = self.state().start_request(coordinator, body, age);
        Request { shared: self.clone(), number, has_ended: false }
    }
}

impl State {
    fn start_request(&mut self, coordinator: PartitionId, body: Body, age: Age) -> u64 {
        let (number, now) = (self.next_number(), self.now());
        let (free, count) = self.gateway.slots.get_or_default(coordinator);
        let slot = free.pop().unwrap_or_else(|| {
            own_number(&self.replication, std::mem::replace(count, *count + 1).into()) as u32
        });
        let (try_number, epoch, canceled) = Default::default();
        let pending = self.gateway.pending.get_or_insert_with(number, || Pending {
            coordinator,
            request: message::Request {
                slot,
                number,
                try_number,
                epoch,
                first_epoch: epoch,
                age,
                canceled,
                body,
            },
            tries_out: 0,
            unsent: true,
            started_at: now,
            heard_at: now,
            poll_at: now,
            poller: Poller::default(),
            sent_to: None,
            casualties: Casualties::default(),
            is_poison: false,
            outcome: None,
            phases: Phases::default(),
            waker: None,
            is_slow: false,
        });
        if self.replication.partition_count() > 0 {
            pending.send(&mut self.replication);
        } else {
            pending
                .finish(Err(Failure::Unavailable { partition: coordinator, missing: Vec::new() }));
        }
        self.nudge();
        number
    }
}

/// A whole transaction in flight. Dropping it leaves the outcome unknown.
///
/// If it takes long, its task is woken once in vain. So a caller can put off what only a long wait needs.
pub struct Request {
    shared: Shared,
    number: u64,
    has_ended: bool,
}

impl Request {
    pub fn name(&self) -> TxnName {
        let state = self.shared.state();
        let Pending { coordinator, ref request, .. } = state.gateway.pending[&self.number];
        let (gateway, slot, number) = (state.replication.me(), request.slot, self.number);
        TxnName(Named::Whole(coordinator, RequestId { gateway, slot, number }))
    }

    /// Asks for it to be aborted. Keep awaiting it, since it may have committed.
    pub fn cancel(&self) {
        let state = &mut *self.shared.state();
        let pending = state.gateway.pending.get_mut(&self.number);
        if let Some(pending) = pending.filter(|pending| pending.poll_at != Time::NEVER) {
            pending.request.canceled = true;
            pending.poll_coordinator(&mut state.replication);
            state.nudge();
        }
    }
}

impl Future for Request {
    type Output = Result<Vec<u8>, Failure>;

    #[inline]
    fn poll(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Self::Output> {
        self.get_mut().poll_timed(cx, &mut Phases::default())
    }
}

impl Request {
    /// As `poll`. With the outcome, it adds what the coordinator has timed to `phases`.
    #[inline]
    pub fn poll_timed(
        &mut self,
        cx: &mut Context<'_>,
        phases: &mut Phases,
    ) -> Poll<Result<Vec<u8>, Failure>> {
        let Request { shared, number, has_ended } = self;
        let state = &mut *shared.state();
        let Gateway { pending: all, slots, .. } = &mut state.gateway;
        let pending = all.get_mut(number).expect("it is not polled after its outcome");
        let Some(outcome) = pending.outcome.take() else {
            pending.waker = Some(cx.waker().clone());
            return Poll::Pending;
        };
        *has_ended = true;
        phases.add_all(&pending.phases);
        if let Err(Failure::Unknown { partition, .. }) = outcome {
            let id = all.remove(number).and_then(|pending| state.keep_outcome(&pending));
            return Poll::Ready(Err(Failure::Unknown { partition, id }));
        }
        pending.free_slot(slots);
        all.delete(number);
        Poll::Ready(outcome)
    }
}

impl State {
    /// Forgets a request whose outcome is unknown. If it is a client's, its slot is not yet used again.
    #[cold]
    fn keep_outcome(&mut self, pending: &Pending) -> Option<Box<OutcomeId>> {
        let Pending { coordinator, ref request, .. } = *pending;
        let message::Request { slot, number, first_epoch, .. } = *request;
        if !request.body.is_clients() {
            pending.free_slot(&mut self.gateway.slots);
            return None;
        }
        self.gateway.kept_slots.push_back((self.now() + OUTCOME_KEPT, coordinator, slot));
        let request = RequestId { gateway: self.replication.me(), slot, number };
        let cluster = self.replication.hello().cluster?.0;
        Some(Box::new(OutcomeId::signed(cluster, coordinator, request, first_epoch)))
    }
}

impl Request {
    #[cold]
    fn abandon(&self) {
        self.cancel();
        let gateway = &mut self.shared.state().gateway;
        gateway.pending.remove(&self.number).inspect(|it| it.free_slot(&mut gateway.slots));
    }
}

impl Drop for Request {
    #[inline]
    fn drop(&mut self) {
        if !self.has_ended {
            self.abandon();
        }
    }
}
