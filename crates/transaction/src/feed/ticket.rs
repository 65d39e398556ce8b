//! Tickets, which put the feed in real-time order without a trip for each commit.
//!
//! The high bits of a clock are its *generation*. The oracle *opens* generations, each above all that
//! it has opened before, and a ticketed commit is stamped only within an open one. A *ticket* is a
//! shard's request for a new generation. So a commit that has waited for one is above every ticketed
//! commit that was decided before the request left.
//!
//! A shard numbers its tickets, and has one under way at a time. A writer needs one that left after it
//! began, which is usually back before its votes are. It needs a later one only if something without a
//! ticket may have come between it and an earlier commit: see [`super::marks`], and [`Tickets::on_cut`].

use std::cell::Cell;
use std::pin::pin;
use std::task::Waker;
use std::time::Duration;

use futures_util::future::{Either, select};
use shardline_replication::{ClusterVersion, PartitionId, Time};

use super::{Span, Timestamp};
use crate::catalog::CatalogVersion;
use crate::message::{Body, Done, Report};
use crate::snapshot::{Scope, Stamp};
use crate::state::{Shared, State};
use crate::timeouts::{FAILOVER, TICK};
use crate::{Abort, Txn};

/// In place of a vote's clock, which the packet carries: a ticket from the transaction's beginning
/// will do for this branch. Since cluster version 4.
pub(crate) const COVERED: Timestamp = Timestamp(0);
/// Tickets count as being in use for this long after the last.
pub(super) const IN_USE: Duration = Duration::from_millis(100);
/// A commit whose tickets keep being outdated, by cuts or by a fast clock, asks for a stamp instead.
const MOST_TICKETS: u32 = 3;
/// A relay is mostly late because the oracle is, which it would only harm to ask directly.
const RELAY_PATIENCE: Duration = Duration::from_millis(300);
/// Between a shard's tickets in a cluster that has relays.
const PACE: Duration = Duration::from_millis(2);

/// The numbers of a shard's tickets, which its primaries share.
#[derive(Default)]
pub(crate) struct Numbers {
    wanted: Cell<u64>,
    sent: Cell<u64>,
    answered: Cell<u64>,
}

impl Numbers {
    /// The first that has yet to leave.
    pub fn next(&self) -> u64 {
        self.sent.get() + 1
    }

    pub(super) fn has(&self, ticket: u64) -> bool {
        self.answered.get() >= ticket
    }

    pub(super) fn want(&self, ticket: u64) {
        self.wanted.set(self.wanted.get().max(ticket));
    }
}

#[derive(Default)]
pub(crate) struct Tickets {
    is_fetching: bool,
    waiters: Vec<(u64, Waker)>,
    /// What recent snapshots may read, and the first ticket after them.
    cut: Option<(Scope, u64)>,
    expected_until: Time,
    /// Until then it asks the oracle itself, since its relay has failed it.
    direct_until: Time,
    /// What the engine last said of [`crate::Engine::needs_tickets`].
    needed: Option<(CatalogVersion, bool)>,
}

impl Tickets {
    /// A snapshot comes after all that was acknowledged before it, and before the writers that it has
    /// held up. Its members may not have heard the clocks of all the former.
    pub fn on_cut(&mut self, numbers: &Numbers, scope: &Scope) {
        let earlier = self.cut.take().filter(|&(_, ticket)| !numbers.has(ticket));
        let scope = earlier.map_or_else(|| scope.clone(), |(it, _)| it.union(scope));
        self.cut = Some((scope, numbers.next()));
    }
}

/// The ticket that a coordinator needs for the sake of its participants.
#[derive(Clone, Copy, Default)]
pub(crate) struct Need {
    pub ticket: u64,
    /// Whether that is one from after their last lock.
    is_final: bool,
}

impl Need {
    #[inline]
    pub fn on_answer(&mut self, numbers: &Numbers, done: &Done) {
        // A speculative branch will vote as a lender, or else decide.
        let is_covered =
            done.vote == Some(COVERED) || matches!(done.report, Report::Speculative(_));
        if !is_covered && !self.is_final {
            self.ticket = numbers.next();
        }
    }

    /// Covers the locks taken so far, even if the answers went to a block's gateway.
    pub fn on_prepares(&mut self, numbers: &Numbers, has_every_lock: bool) {
        *self = Need { ticket: numbers.next(), is_final: has_every_lock };
    }
}

impl State {
    fn has_ticket_relays(&self) -> bool {
        self.map().count() > self.replication.config().max_partitions_without_relays
    }

    /// Two levels, each of which hears from about the square root of the number of shards.
    fn ticket_source(&self) -> PartitionId {
        let relays = (self.map().count().isqrt() / 4).max(1);
        let is_direct = !self.has_ticket_relays()
            || self.now() < self.feed.tickets.direct_until
            || self.primaries.keys().any(|it| it.0 <= relays);
        let relay = || PartitionId(1 + (self.shard_name().0 % u64::from(relays)) as u32);
        match is_direct || self.replication.is_primary_unreachable(relay()) {
            true => PartitionId::SYSTEM,
            false => relay(),
        }
    }

    fn on_ticket(&mut self, ticket: u64, generation: Timestamp) {
        self.clock.observe_opened(generation);
        self.clock.tickets.answered.set(ticket);
        let served = self.feed.tickets.waiters.extract_if(.., |it| it.0 <= ticket);
        served.for_each(|(_, waker)| waker.wake());
    }
}

impl Shared {
    pub(crate) fn fetch_wanted_tickets(&self, state: &mut State) {
        let State { feed, clock, scheduler, .. } = state;
        if !clock.tickets.has(clock.tickets.wanted.get())
            && !std::mem::replace(&mut feed.tickets.is_fetching, true)
        {
            scheduler.spawn(Box::pin(self.clone().fetch_tickets()));
        }
    }

    /// A task, which ends when no more are wanted.
    async fn fetch_tickets(self) {
        let numbers = self.state().clock.tickets.clone();
        while !numbers.has(numbers.wanted.get()) {
            let ticket = numbers.next();
            numbers.sent.set(ticket);
            let (source, sent_at, is_paced) = {
                let state = &mut *self.state();
                state.replication.count("tickets_fetched");
                (state.ticket_source(), state.now(), state.has_ticket_relays())
            };
            let request = self.request(source, Body::Ticket);
            let answer = match source {
                PartitionId::SYSTEM => request.await.ok(),
                _ => match select(request, pin!(self.sleep(RELAY_PATIENCE))).await {
                    Either::Left((answer, _)) => answer.ok(),
                    Either::Right(_) => None,
                },
            };
            let now = self.state().now();
            match answer.and_then(|it| postcard::from_bytes(&it).ok()) {
                Some(generation) => self.state().on_ticket(ticket, generation),
                None if source == PartitionId::SYSTEM => self.sleep(TICK).await,
                None => self.state().feed.tickets.direct_until = now + FAILOVER,
            }
            if is_paced && now < sent_at + PACE {
                self.sleep(sent_at + PACE - now).await;
            }
        }
        self.state().feed.tickets.is_fetching = false;
    }

    /// Returns whether it has come in time. `check` is run before each wait, and may end them.
    async fn await_ticket(
        &self,
        ticket: u64,
        limit: Duration,
        check: impl Fn(&mut State, &Waker) -> Result<(), Abort>,
    ) -> Result<bool, Abort> {
        self.state().clock.tickets.want(ticket);
        self.fetch_wanted_tickets(&mut self.state());
        let mut is_listed = false;
        let outcome = self.within(limit, |state, waker| {
            let checked = check(state, waker);
            if checked.is_err() || state.clock.tickets.has(ticket) {
                return Some(checked);
            } else if !std::mem::replace(&mut is_listed, true) {
                state.feed.tickets.waiters.push((ticket, waker.clone()));
            }
            None
        });
        Ok(outcome.await.transpose()?.is_some())
    }

    /// At a relay: answers another shard's request with a ticket of its own.
    pub(crate) async fn relay_ticket(&self) -> Option<Timestamp> {
        let ticket = self.state().clock.tickets.next();
        self.state().replication.count("ticket_relayed");
        let has_come = self.await_ticket(ticket, FAILOVER, |_, _| Ok(())).await;
        (has_come == Ok(true)).then(|| self.state().clock.last_opened())
    }
}

impl Txn {
    /// As the prepares leave: sends for a ticket beside them, if the commit is likely to need one.
    pub(crate) fn send_for_ticket(&self, need: Need, others_publish: bool) -> Result<(), Abort> {
        let (own, publishes) = self.with_branch(|it| (it.floor.ticket, it.publishes()))?;
        {
            let state = self.shared.state();
            let is_likely =
                publishes || others_publish || state.now() < state.feed.tickets.expected_until;
            if !is_likely || state.feed.tickets.needed.is_none_or(|(_, is_needed)| !is_needed) {
                return Ok(());
            }
            state.clock.tickets.want(own.max(need.ticket));
        }
        self.shared.fetch_wanted_tickets(&mut self.shared.state());
        Ok(())
    }

    /// A last agent waits for its ticket before it locks the hot row, if its last run needed one.
    pub(crate) async fn await_ticket_before_rerun(&self) -> Result<(), Abort> {
        let awaited = self.with_primary(|primary, _| {
            let ticket = primary.branch(self.attempt).floor.ticket;
            (primary.outbox.reruns_need_tickets && !primary.clock.tickets.has(ticket))
                .then_some(ticket)
        })?;
        if let Some(ticket) = awaited {
            Box::pin(self.await_ticket(ticket, IN_USE)).await?;
        }
        Ok(())
    }

    async fn await_ticket(&self, ticket: u64, limit: Duration) -> Result<bool, Abort> {
        let is_alive = |state: &mut State, waker: &Waker| {
            self.in_state(state, |it, _| it.branch(self.attempt).waker = Some(waker.clone()))
        };
        self.shared.await_ticket(ticket, limit, is_alive).await
    }

    pub(super) fn needs_tickets(&self) -> bool {
        let (version, known) = (self.catalog.version, self.shared.state().feed.tickets.needed);
        known.filter(|it| it.0 == version).map(|it| it.1).unwrap_or_else(|| {
            let engine = self.shared.state().engine.clone();
            let is_needed = engine.needs_tickets(&self.catalog);
            self.shared.state().feed.tickets.needed = Some((version, is_needed));
            is_needed
        })
    }

    /// For the branch that decides a commit which publishes, at most so many events. The attempt must
    /// have all its locks, and log its decision without waiting again.
    pub(crate) async fn stamp_for_feed(
        &self,
        events: u32,
        for_others: u64,
        involved: impl Fn() -> Result<Vec<PartitionId>, Abort>,
        limit: Duration,
    ) -> Result<Stamp, Abort> {
        if events > Span::MOST_EVENTS || self.cluster_version() < ClusterVersion::RELEASE_0_4 {
            return Box::pin(self.stamp_from_oracle(events, limit)).await;
        };
        let (for_locks, version) =
            self.with_primary(|it, _| (it.ticket_for_locks(self.attempt), it.catalog.version))?;
        let is_ticketed = self.needs_tickets() || version != self.catalog.version;
        for waits in 0..=MOST_TICKETS {
            if self.shared.state().cuts.member.is_paused() {
                Box::pin(self.shared.until_resumed(involved()?)).await;
            }
            let mut ticket = self.with_branch(|it| it.floor.ticket)?.max(for_locks).max(for_others);
            let cut = self.shared.state().feed.tickets.cut.as_ref().map(|it| it.1);
            if let Some(after_cut) = cut.filter(|&it| it > ticket) {
                let (involved, state) = (involved()?, self.shared.state());
                let mut scopes = state.feed.tickets.cut.iter().map(|it| &it.0);
                if scopes.any(|scope| involved.iter().any(|&it| scope.contains(it))) {
                    ticket = after_cut;
                }
            }
            let Some(lane) = self.with_primary(|it, node| it.lane(node))? else { break };
            {
                let state = &mut *self.shared.state();
                if !is_ticketed {
                    // Real-time order then rests on this, so it cannot be left to the oracle.
                    state.clock.observe(state.physical_time());
                    return Ok(state.stamp_at(lane.timestamp_after(state.clock.get(), false)));
                }
                state.feed.tickets.expected_until = state.now() + IN_USE;
                if state.clock.tickets.has(ticket) {
                    let timestamp = lane.timestamp_after(state.clock.get(), true);
                    if state.clock.is_open(timestamp) {
                        state.replication.count("commit_ticketed");
                        return Ok(state.stamp_at(timestamp));
                    }
                    ticket = state.clock.tickets.next();
                }
                state.replication.count("commit_awaited_ticket");
            }
            if waits < MOST_TICKETS && !self.await_ticket(ticket, limit).await? {
                return Err(Abort::Lost(PartitionId::SYSTEM));
            }
        }
        self.shared.state().replication.count("tickets_outdated");
        Box::pin(self.stamp_from_oracle(events, limit)).await
    }
}
