//! Keeps a replica whose machine was put back to a snapshot, memory and all, from failing its partner over.
//!
//! It keeps its incarnation, and may lack records that the arbiter has yet to hear of. But putting a machine
//! back takes time. If its clock goes on from the snapshot, the arbiter sees that it has lost that time. If
//! its clock is set forward, the replica itself sees a pause, and has to connect again. Either suspicion
//! lasts until the partner has run for long enough to have told the arbiter or the replica what it has.
//!
//! For how a partner that keeps running finds out, see `Replica::on_connection`.

use std::time::Duration;

use super::Replica;
use crate::context::{Context, LocalRef};
use crate::timeouts::{HEARTBEAT, REFRESH};
use crate::{NodeId, Peer, Replication, Time};

const TIME_TO_TELL: Duration = REFRESH.saturating_add(HEARTBEAT);

/// All of it is about the current epoch.
#[derive(Default)]
pub(super) struct Reverts {
    /// As a replica: when it last connected anew to the arbiter.
    connected_at: Option<Time>,
    /// When the primary and the backup were last known to run.
    ran_at: [Time; 2],
}

impl Replication {
    /// Says that a peer has ended a connection of this age in good order. Peers replace those of a paused
    /// node too. But one that was put back would lack a part of the stream, and never get to its end.
    pub fn on_goodbye(&mut self, node: NodeId, age: Duration) {
        self.consult(|it| it.cx.detector.on_goodbye(node, age, it.cx.now));
    }
}

impl Replica {
    pub(super) fn note_connection(&mut self, cx: &Context, peer: Peer) {
        if cx.route(self.partition).arbiter == Some(peer) {
            self.reverts.connected_at = Some(cx.now);
        }
    }

    pub(super) fn rule_out_revert(&mut self, cx: &mut Context) {
        let epoch = cx.route(self.partition);
        for (replica, ran_at) in epoch.copies().zip(&mut self.reverts.ran_at) {
            *ran_at = cx.detector.last_answered(replica).unwrap_or(*ran_at);
        }
        if epoch.copies().any(|it| self.suspects_revert_of(cx, it)) {
            epoch.copies().for_each(|it| cx.detector.watch(it.node, cx.local.now));
        }
    }

    /// As a replica.
    pub(super) fn may_be_reverted(&self, cx: &Context<impl LocalRef>) -> bool {
        // The shards do not all wake at once.
        let follows_pause = |&at: &Time| Some(at + HEARTBEAT) >= cx.detector.woke_at;
        let signs = [cx.detector.woke_at, self.reverts.connected_at.filter(follows_pause)];
        signs.into_iter().all(|seen_at| self.is_unrefuted(cx, cx.me, seen_at))
            && !(cx.route(self.partition).arbiter)
                .is_some_and(|it| cx.detector.has_outlived_pause(it.node))
    }

    /// As the arbiter.
    pub(super) fn suspects_revert_of(&self, cx: &Context, replica: Peer) -> bool {
        cx.route(self.partition).arbiter == Some(cx.me)
            && self.is_unrefuted(cx, replica, cx.detector.lost_time.last_loss(replica))
    }

    /// Whether a sign that a replica was put back still stands.
    fn is_unrefuted(&self, cx: &Context<impl LocalRef>, of: Peer, seen_at: Option<Time>) -> bool {
        let partner = usize::from(cx.route(self.partition).primary == of);
        seen_at.is_some_and(|at| {
            at >= self.entered_at && self.reverts.ran_at[partner] < at + TIME_TO_TELL
        })
    }
}
