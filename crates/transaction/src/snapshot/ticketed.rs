//! A *ticketed* cut holds no commit for the slowest node. Since cluster version 6.
//!
//! Its members pin their rows as for any cut, but go on deciding, each time with a
//! [ticket](crate::feed::ticket). A commit with events has one anyway, and any other fetches one under its
//! locks. The pins are shown all these commits. Once every node has paused, the leader asks the
//! oracle for a stamp. The snapshot has just the commits below that.
//!
//! Take a commit A above the stamp, and a commit B that must follow it.
//!
//! - Whatever was decided before its node paused is below the stamp, and so is whatever was decided in
//!   a generation that was open by then. So A was decided after the last node had paused, and after
//!   the reader had asked.
//! - So was B. If its node has resumed, its clock is above the stamp. If not, B has a ticket. Then it has
//!   either heard A's clock, or that ticket left after A was decided and is above the stamp too.
//!
//! As with any cut, a member that stops by itself spoils it.

use std::time::Duration;

use shardline_replication::{ClusterVersion, PartitionId};

use super::Scope;
use super::pause::{Member, Pause};
use crate::feed::Timestamp;
use crate::state::{Shared, State};
use crate::timeouts::{FAILOVER, POLL, commit_time};

/// The longest that its leader waits for the nodes, for the oracle, and for the nodes again.
pub(super) const PATIENCE: Duration = FAILOVER.checked_div(2).unwrap();

impl State {
    /// A plain pause is quicker for the reader and needs no oracle, so it is used while it is short.
    pub(super) fn prefers_tickets(&self, scope: &Scope, tries: u32, usual_pause: Duration) -> bool {
        let node = &self.replication;
        let may_be_long = node.node_count() > node.config().max_direct_askers
            || tries > 0
            || usual_pause > commit_time(node);
        may_be_long
            && *scope != Scope::Timestamped
            && node.version() >= ClusterVersion::RELEASE_0_6
            && !node.is_primary_unreachable(PartitionId::SYSTEM)
    }

    /// Whether a commit with events needs a ticket even if its feed does not.
    pub fn is_ticketing(&mut self) -> bool {
        let (now, pauses) = (self.now(), &mut self.cuts.member.pauses);
        pauses.retain(|it| it.ticket_limit.is_none() || now < it.until);
        pauses.iter().any(|it| it.ticket_limit.is_some())
    }
}

impl Shared {
    /// A timestamp above this one and all that have been given or opened, and below all that will be.
    pub(super) async fn stamp_cut(&self, above: Timestamp) -> Option<Timestamp> {
        let timestamp = self.timeout(PATIENCE, self.oracle_time(above)).await??;
        // Or the word to resume would take every clock out of the open generations.
        self.state().clock.observe_given(timestamp);
        Some(timestamp)
    }

    /// For a commit without events, which has all its locks. Returns when it may be decided.
    pub(super) async fn until_ticketed(&self, here: PartitionId, holds: impl Fn(&Pause) -> bool) {
        let mut awaited = None;
        loop {
            self.until_none_holds(&holds).await;
            let ticket = {
                let state = &mut *self.state();
                let now = state.now();
                let (ticket, since) = awaited.get_or_insert((state.clock.tickets.next(), now));
                if state.clock.tickets.has(*ticket) {
                    if state.clock.is_open(state.next_timestamp()) {
                        return;
                    }
                    *ticket = state.clock.tickets.next();
                }
                let (pauses, node) = (&mut state.cuts.member.pauses, &mut state.replication);
                let is_in_vain = |pause: &mut Pause| {
                    pause.ticket_limit.is_some_and(|limit| {
                        now >= pause.until.min(*since + limit)
                            || node.is_primary_unreachable(PartitionId::SYSTEM)
                    }) && holds(pause)
                };
                if pauses.extract_if(.., is_in_vain).count() > 0 {
                    node.count("pause_timed_out");
                }
                if !pauses.iter().any(&holds) {
                    return;
                }
                node.count("commit_ticketed_for_cut");
                *ticket
            };
            let mut seen = None;
            let woken = self.within(POLL, |state, waker| {
                let Member { writers, wakings, .. } = &mut state.cuts.member;
                writers.extend(seen.is_none().then(|| waker.clone()));
                let has_resumed = *seen.get_or_insert(*wakings) != *wakings;
                (has_resumed || state.poll_ticket(ticket, here, waker)).then_some(())
            });
            woken.await;
        }
    }
}
