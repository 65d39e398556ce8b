//! Which nodes are known to be coming back, and until when.
//!
//! While a node is expected, its partners keep the log for it and no rows move: see
//! [`crate::replica::readmission`] and [`super::placement_driver`]. A node is expected if:
//!
//! - it has announced a planned restart, whose deadline has not passed; or
//! - it is replaying its log or catching up, and has been away for less than [`RETURN`].
//!
//! A node that announces a restart also gives up its roles, by ordinary changes of epoch. All this is
//! soft state. Losing it costs a copy of the rows, and never an answer.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::context::{Context, LocalRef};
use crate::control::Control;
use crate::message::Message;
use crate::timeouts::{ABSENCE, EXPIRY, GRACE, LONGEST_RESTART, REFRESH, RESTART, RETURN};
use crate::{ClusterVersion, Incarnation, NodeId, Peer, Refusal, Replication, Time};

#[derive(Default)]
pub(crate) struct Absences {
    nodes: BTreeMap<NodeId, Absence>,
    announced_at: Time,
    /// The latest deadline that this node has ever announced. A peer may have heard nothing since.
    announced_until: Time,
    /// The command that may restart nodes, and until when: see [`Replication::lease_restarts`].
    lease: Option<(u64, Time)>,
}

#[derive(Default)]
struct Absence {
    /// The incarnation that has announced a restart, and its deadline.
    planned: Option<(Incarnation, Time)>,
    /// When it was last found replaying its log, or catching up.
    returning_at: Option<Time>,
    asked_at: Time,
}

impl Absences {
    fn deadline(&self, peer: Peer) -> Option<Time> {
        let (incarnation, deadline) = self.nodes.get(&peer.node)?.planned?;
        (incarnation == peer.incarnation).then_some(deadline)
    }

    pub fn note_returning(&mut self, node: NodeId, now: Time) {
        self.nodes.entry(node).or_default().returning_at = Some(now);
    }

    /// Whether a node that left as this incarnation, at that time, is known to be coming back.
    pub fn expects(&self, left: Peer, since: Time, now: Time) -> bool {
        // A node whose restart is called off needs a moment to be taken back.
        let is_planned = self.deadline(left).is_some_and(|deadline| now < deadline + RESTART);
        let returning_at = self.nodes.get(&left.node).and_then(|it| it.returning_at);
        let since = since.max(self.deadline(left).unwrap_or(since));
        is_planned || returning_at.is_some_and(|at| now - at < RESTART) && now - since < RETURN
    }

    /// Whether it is expected, and has not been away for long. No rows are copied meanwhile on account of a
    /// slow node: a restart slows others for a moment, and its end is the quickest way to two complete replicas.
    pub fn expects_soon(&self, left: Peer, since: Time, now: Time) -> bool {
        now - since < ABSENCE && self.expects(left, since, now)
    }
}

impl<L: LocalRef> Context<'_, L> {
    /// Whether a node has announced a restart, and has not yet come back from it. It is given no role.
    /// A drain calls that off, so that an operator can end the grace of a node that will not return.
    pub fn is_restarting(&self, node: NodeId) -> bool {
        let planned = self.absences.nodes.get(&node).and_then(|it| it.planned);
        planned.is_some_and(|(incarnation, deadline)| {
            let listed = self.directory.members().get(&node).filter(|it| it.is_active());
            self.now < deadline && listed.is_some_and(|it| it.incarnation == incarnation)
        })
    }
}

impl Context<'_> {
    /// Asks a node that is away whether it is replaying its log. It has no connections meanwhile, so
    /// the question is an echo request.
    pub fn ask_after(&mut self, node: NodeId) {
        let (now, absence) = (self.local.now, self.absences.nodes.entry(node).or_default());
        if now - absence.asked_at >= REFRESH {
            absence.asked_at = now;
            self.detector.echoes.request(node, now);
        }
    }

    /// A node that has come back from its restart is waited for no longer than any other.
    pub fn end_planned_graces(&mut self) {
        for (node, absence) in &mut self.absences.nodes {
            if let Some((incarnation, deadline)) = &mut absence.planned
                && self
                    .directory
                    .members()
                    .get(node)
                    .is_some_and(|it| it.incarnation != *incarnation)
            {
                *deadline = (self.local.now + GRACE).min(*deadline);
            }
        }
    }
}

impl Control<'_> {
    pub fn on_restarting(&mut self, from: Peer, grace: Duration) {
        // A cancel is repeated for long, and must not keep its sender expected.
        if grace.is_zero() && self.cx.absences.deadline(from).is_none_or(|it| it <= self.cx.now) {
            return;
        }
        let planned = Some((from.incarnation, self.cx.now + grace.min(LONGEST_RESTART)));
        self.cx.absences.nodes.entry(from.node).or_default().planned = planned;
        self.cx.tick_soon();
    }

    /// Tells every member, since any might otherwise give this node a role. One that is called off is
    /// still announced, less often, for as long as any peer could be waiting for it.
    pub fn announce_restart(&mut self) {
        let (me, now, absences) = (self.cx.me, self.cx.now, &mut *self.cx.absences);
        let Some(deadline) = absences.deadline(me) else { return };
        absences.announced_until = absences.announced_until.max(deadline);
        let period = if now < deadline + RESTART { REFRESH } else { EXPIRY };
        if now < absences.announced_until + RESTART && now - absences.announced_at >= period {
            absences.announced_at = now;
            for node in Vec::from_iter(self.cx.directory.present().filter(|&it| it != me.node)) {
                self.cx.send(node, &Message::Restarting { grace: deadline - now });
            }
        }
    }
}

impl Replication {
    /// Has this node hand over its roles, and be waited for during `grace` from now. Zero calls that off.
    pub fn plan_restart(&mut self, grace: Duration) -> Result<(), Refusal> {
        if self.version() < ClusterVersion::RELEASE_0_6 {
            return Err(Refusal::NotFinalized);
        }
        self.control(|node| {
            node.on_restarting(node.cx.me, grace);
            node.cx.absences.announced_at = Time::default();
            node.announce_restart();
        });
        Ok(())
    }

    /// Lets one command, and no other, restart nodes during `span` from now. Zero ends its lease.
    ///
    /// All commands ask the same node, and announce their restarts before their leases end. So of two
    /// that start together, the second meets either the first's lease or its nodes.
    pub fn lease_restarts(&mut self, command: u64, span: Duration) -> Result<(), Refusal> {
        if self.version() < ClusterVersion::RELEASE_0_6 {
            return Err(Refusal::NotFinalized);
        }
        self.control(|Control { cx, .. }| {
            let holder = cx.absences.lease.filter(|&(_, end)| cx.now < end).map(|it| it.0);
            let is_any_restarting = || cx.directory.present().any(|node| cx.is_restarting(node));
            if holder.map_or_else(is_any_restarting, |it| it != command) {
                return Err(Refusal::OtherRestart);
            }
            cx.absences.lease = Some((command, cx.now + span.min(LONGEST_RESTART)));
            Ok(())
        })
    }

    /// How much of its grace is left, if this node is about to restart.
    pub fn planned_restart(&self) -> Option<Duration> {
        let deadline = self.node().common.absences.deadline(self.local.me)?;
        (self.local.now < deadline).then(|| deadline - self.local.now)
    }

    pub fn restarting_members(&mut self) -> Vec<NodeId> {
        self.control(|Control { cx, .. }| {
            cx.directory.present().filter(|&node| cx.is_restarting(node)).collect()
        })
    }

    /// A node has answered an echo request by saying that it is replaying its log.
    pub fn on_replaying(&mut self, node: NodeId) {
        self.node().common.absences.note_returning(node, self.local.now);
    }
}
