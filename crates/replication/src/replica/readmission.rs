//! Makes a needless failover cheap, as Harp does with its witness.
//!
//! For a grace period the new backup gets only the log, so commits are on two disks but no rows are
//! copied. If the replica that was failed over from returns before the new backup is complete, it
//! catches up from the log as a learner, and is the backup again. That log is there, since the commit
//! point stands still meanwhile. The grace goes on while that node is known to be coming back
//! ([`crate::cluster::absences`]), provided that both ends have room for the log.
//!
//! Files of cold rows take far longer to copy. So while the new backup lacks any, the replica is taken back even
//! if it needs a snapshot.

use std::time::Duration;

use super::Replica;
use crate::context::Context;
use crate::net::failure_detector::Failure;
use crate::net::health::Health;
use crate::replica::transfer::RebuildPressure;
use crate::timeouts::{FAILOVER, GRACE, RESTART};
use crate::{NodeId, Peer, Time};

/// The grace ends when the log, which both ends keep in memory, has grown by half the size of the rows.
/// A node's small partitions may share this much instead.
const MOST_LOG_BYTES: u64 = 16 << 20;

/// The replica that this primary has failed over from.
#[derive(Clone, Copy)]
pub(super) struct Absentee {
    peer: Peer,
    since: Time,
    grace_until: Time,
    /// When it was first found to be back.
    returned_at: Option<Time>,
    /// When the new backup was last refused the rows for its sake.
    withheld_at: Option<Time>,
}

impl Absentee {
    /// One that has not failed has announced a restart.
    pub fn new(peer: Peer, failure: Option<Failure>, now: Time) -> Absentee {
        let grace: Duration = match failure {
            Some(Failure::Silent | Failure::DiskStalled) => GRACE,
            Some(Failure::Restarted | Failure::Refused) | None => RESTART,
        };
        Absentee {
            peer,
            since: now,
            grace_until: now + grace,
            returned_at: None,
            withheld_at: None,
        }
    }
}

fn log_share(cx: &Context) -> u64 {
    let epochs = cx.routes.iter().zip(cx.directory.replicated());
    let unfilled =
        epochs.filter(|(route, whole)| route.primary == cx.me && route.number > whole.number);
    MOST_LOG_BYTES / unfilled.count().max(1) as u64
}

impl Replica {
    pub(super) fn is_in_grace(&self, cx: &Context) -> bool {
        let Some(Absentee { peer, since, grace_until, .. }) = self.absentee else { return false };
        // Waiting longer must not lead to writes being held or refused.
        let has_room = cx.rebuild_pressure == RebuildPressure::Low
            && self.takes_records(cx)
            && self.takes_writes();
        cx.now < grace_until || has_room && cx.absences.expects(peer, since, cx.now)
    }

    /// The node in whose grace the new backup is being refused the rows.
    pub fn awaited_absentee(&self, now: Time) -> Option<NodeId> {
        let Absentee { peer, withheld_at, .. } = self.absentee?;
        (now - withheld_at? < FAILOVER).then_some(peer.node)
    }

    /// Returns whether a node that asks for the rows may have them now.
    pub fn grant_rows(&mut self, cx: &Context, to: NodeId) -> bool {
        let withholds = self.withholds_rows(cx, to);
        if let Some(absentee) = &mut self.absentee
            && cx.route(self.partition).has_copy_on(to)
        {
            absentee.withheld_at = withholds.then_some(cx.now);
        }
        !withholds
    }

    fn withholds_rows(&self, cx: &Context, from: NodeId) -> bool {
        let epoch = cx.route(self.partition);
        if !epoch.has_copy_on(from) {
            let learner = self.leader.as_ref().and_then(|it| it.learner.as_ref());
            // Its last request can cross the change of epoch that took its role. Whoever needs the rows asks again.
            let may_be_late = self.recovery.is_none() && cx.now - self.entered_at < FAILOVER
                || self.leader.is_some() && epoch.placement().arbiter == Some(from);
            return may_be_late && learner.is_none_or(|it| it.peer.node != from);
        }
        let history = self.history.as_ref().filter(|_| self.leader.is_some());
        let Some((Absentee { peer, since, .. }, history)) = self.absentee.zip(history) else {
            return false;
        };
        // A degraded node is not readmitted, and is failed over only from a complete backup.
        let has_degraded_node = cx.monitor.health() == Health::Degraded
            || [from, peer.node].into_iter().any(|node| cx.excludes(node));
        self.is_in_grace(cx)
            // An empty partition costs nothing to rebuild, but a new placement driver would plan from that.
            && (history.bytes() > 0 || cx.absences.expects(peer, since, cx.now))
            && !cx.memory_is_short
            && cx.rebuild_pressure != RebuildPressure::Full
            && (history.tail_bytes() < history.bytes() / 2 || history.tail_bytes() < log_share(cx))
            && (!has_degraded_node || cx.absences.expects_soon(peer, since, cx.now))
    }

    /// The absentee, if it is back and fit. It is forgotten once it can be of no more use.
    pub(super) fn returned_absentee(&mut self, cx: &mut Context) -> Option<Peer> {
        let (Absentee { peer: left, .. }, leader) = self.absentee.zip(self.leader.as_ref())?;
        if self.proposal.is_some() {
            return None;
        }
        let returned = cx.live(left.node);
        if returned.is_none() {
            cx.ask_after(left.node);
        }
        let is_restarting = cx.is_restarting(left.node);
        let has_lost_rows = returned.is_some_and(|peer| {
            let learner = leader.learner.as_ref().filter(|learner| learner.peer == peer);
            !peer.incarnation.shares_log_with(left.incarnation)
                || learner.is_some_and(|it| it.synced.lsn.0 > 0 && !it.complete)
                    && leader.is_stocked()
        });
        if has_lost_rows
            || leader.is_fully_replicated() && leader.is_stocked()
            || leader.epoch.has_copy_on(left.node)
            || !is_restarting && !cx.suits(left.node, &[cx.me.node])
        {
            self.absentee = None;
            return None;
        }
        // It may be about to be found degraded.
        let is_fit = |it: &Peer| !cx.excludes(it.node) && !cx.is_healthier_than(it.node);
        let returned = returned.filter(|it| !is_restarting && is_fit(it))?;
        // It may be back and yet of no use, as when its disk is in quarantine.
        let is_catching_up = !leader.has_learner_caught_up()
            && leader.learner.as_ref().is_some_and(|it| it.peer == returned && it.complete);
        let returned_at = *self.absentee.as_mut()?.returned_at.get_or_insert(cx.now);
        if is_catching_up || cx.now - returned_at < GRACE - RESTART {
            cx.absences.note_returning(returned.node, cx.local.now);
        }
        Some(returned)
    }
}
