//! Failover, and the change of epoch that switchovers share with it: proposing, accepting, and
//! entering a chosen epoch.

use super::Replica;
use super::readmission::Absentee;
use super::revert::Reverts;
use crate::context::{Context, LocalRef};
use crate::message::Topic;
use crate::net::health::Health;
use crate::shard::Local;
use crate::timeouts::{EXPIRY, HEARTBEAT};
use crate::{Epoch, EpochNumber, Peer, RecordId, Time};

pub(super) struct Proposal {
    parent: Epoch,
    epoch: Epoch,
    made_at: Time,
    repeat_at: Time,
}

impl Replica {
    /// Acts on a later epoch that has become known to be chosen.
    pub fn enter(&mut self, cx: &mut Context) {
        let epoch = cx.route(self.partition);
        let proposal = self.proposal.take_if(|proposal| proposal.epoch.number <= epoch.number);
        (self.entered_at, self.suspected_at) = (cx.now, None);
        self.reverts = Reverts::default();
        (self.following, self.recovery) = (None, None);
        let fits =
            self.history.as_ref().is_some_and(|history| history.commit_point() <= epoch.inherits);
        let leads = epoch.primary == cx.me && fits && self.may_propose(cx);
        // A term goes on only if no other primary can have served in between.
        if !leads || proposal.is_none_or(|proposal| proposal.epoch != epoch) {
            self.depose(cx);
            self.absentee = None;
        }
        if leads {
            self.begin(cx, epoch);
        }
    }

    fn may_propose(&self, cx: &Local) -> bool {
        let epoch = cx.route(self.partition);
        self.epoch_state.may_propose(cx.me, &epoch)
            && self.history.as_ref().is_some_and(|history| history.covers(epoch.inherits))
    }

    pub(super) fn is_failed(&self, cx: &Context<impl LocalRef>, peer: Peer) -> bool {
        cx.detector.is_failed(peer, self.entered_at, cx.now)
    }

    pub(super) fn lost_partner(&self, cx: &Context<impl LocalRef>) -> Option<Peer> {
        cx.route(self.partition).copies().find(|&peer| peer != cx.me && self.is_failed(cx, peer))
    }

    /// A degraded partner that is worth a failover though it answers. This is optional, so it waits
    /// for two complete replicas and for this one's files, and is skipped if the arbiter would be no better.
    fn degraded_partner(&self, cx: &Context) -> Option<Peer> {
        let epoch = cx.route(self.partition);
        let partner = epoch.copies().find(|&peer| peer != cx.me && cx.excludes(peer.node))?;
        let arbiter = epoch.arbiter?.node;
        let machine = &cx.directory.members().get(&arbiter)?.profile.machine;
        let are_healthy = cx.monitor.is_proven_healthy(cx.now)
            && cx.detector.health(arbiter) == Some(Health::Healthy)
            && cx.monitor.is_healthy_path(machine);
        let worthwhile = (are_healthy || cx.monitor.keeps_pace(machine, cx.now))
            && (epoch.primary != cx.me || cx.replicated(self.partition).number == epoch.number);
        (worthwhile && !self.lacks_files).then_some(partner)
    }

    /// A backup that is about to restart. Only a primary replaces it, since that keeps its locks. A
    /// primary that is about to restart makes itself the backup first.
    fn restarting_backup(&self, cx: &Context) -> Option<Peer> {
        let epoch = cx.route(self.partition);
        let backup = epoch.backup.filter(|it| cx.is_restarting(it.node))?;
        let is_calm = self.leader.as_ref().is_some_and(|it| it.has_begun() && !it.is_quiescing());
        let stays = |node| !cx.is_restarting(node);
        (is_calm && stays(cx.me.node) && stays(epoch.arbiter?.node)).then_some(backup)
    }

    /// The arbiter, unless it would bring both replicas onto this machine. It is on this machine only
    /// in a cluster that has grown from one.
    fn successor_to(&self, cx: &Context<impl LocalRef>, partner: Peer) -> Option<Peer> {
        let is_here = |peer: Peer| {
            let member = cx.directory.members().get(&peer.node);
            member.map(|it| it.profile.machine == cx.config.profile.machine)
        };
        let arbiter = cx.route(self.partition).arbiter.filter(|_| !self.may_be_reverted(cx));
        arbiter.filter(|&it| (is_here(it), is_here(partner)) != (Some(true), Some(false)))
    }

    /// The epoch in which this node serves, or soon will, without the help of a recovery.
    pub fn expects_to_serve(&self, cx: &Context<impl LocalRef>) -> Option<EpochNumber> {
        if let Some(proposal) = &self.proposal {
            return (cx.now - proposal.made_at < EXPIRY).then_some(proposal.epoch.number);
        }
        let epoch = cx.route(self.partition);
        let able = match self.lost_partner(cx) {
            Some(lost) => self.successor_to(cx, lost).is_some_and(|it| !self.is_failed(cx, it)),
            None => self.leader.is_some(),
        };
        (able && self.may_propose(cx)).then_some(epoch.number)
    }

    pub(super) fn consider_failover(&mut self, cx: &mut Context) {
        let lost = self.lost_partner(cx).or_else(|| self.degraded_partner(cx));
        let is_planned = lost.is_none();
        let lost = lost.or_else(|| self.restarting_backup(cx));
        let former = lost.and_then(|_| self.former_replica(cx));
        let lost = lost.filter(|_| self.may_propose(cx) || former.is_some());
        let successor = lost.and_then(|partner| self.successor_to(cx, partner));
        let Some((partner, arbiter)) = lost.zip(successor) else {
            return self.suspected_at = None;
        };
        // Proposing stops this replica for good. A node that is itself cut off should not, or it
        // would force a failover when the cut heals.
        let suspected_at = *self.suspected_at.get_or_insert_with(|| {
            cx.detector.ping_now(arbiter.node, cx.now);
            cx.now
        });
        let fresh = cx.detector.answered_since(arbiter.node, suspected_at) == Some(arbiter);
        // If this node's own network is bad, its partner only seems silent, and is the better primary.
        let defers =
            cx.now - suspected_at < EXPIRY && cx.may_only_seem_silent(partner.node, arbiter.node);
        if fresh && !defers && cx.live(arbiter.node).is_some() {
            if let Some(former) = former {
                return self.hand_back(cx, former, partner, arbiter);
            }
            cx.count(if is_planned { "failover_for_restart" } else { "failover" });
            if cx.excludes(partner.node) {
                cx.count("failover_from_degraded_node");
            }
            let lost = cx.directory.members().get(&partner.node).map(|member| &member.profile.name);
            let failure = cx.detector.failure_reason(partner, self.entered_at, cx.now);
            let why = failure.map_or("it is slow".into(), |failure| failure.to_string());
            // An earlier absentee has the rows, which this partner never got.
            let may_return = is_planned || failure.is_some();
            let absentee = may_return.then(|| Absentee::new(partner, failure, cx.now));
            self.absentee = self.absentee.or(absentee);
            if !is_planned {
                tracing::warn!(partition = %self.partition, lost, why, "failing over");
            }
            let third = cx.spare_arbiter(&[cx.me.node, arbiter.node]).unwrap_or(partner);
            self.propose(cx, cx.me, Some(arbiter), Some(third));
        }
    }

    /// For a new backup that cannot take over, since its primary was lost before it sent the log: a
    /// replica of an earlier epoch that still runs, and has all that this epoch inherited.
    ///
    /// The backup has begun a recovery, which waits for the lost node, and goes by the answers to that.
    /// An outdated answer does no harm, since a node checks its own log before it leads.
    fn former_replica(&self, cx: &mut Context) -> Option<Peer> {
        let epoch = cx.route(self.partition);
        if self.may_propose(cx) || !self.epoch_state.may_hand_back(cx.me, &epoch) {
            return None;
        }
        let me = cx.me.node;
        self.recovery.as_ref()?.answers().iter().find_map(|(&node, answer)| {
            let peer = Peer { node, incarnation: answer.incarnation };
            let last = answer.epoch_state.established;
            let reaches = |tip: RecordId| match tip.epoch == epoch.inherits.epoch {
                true => tip >= epoch.inherits,
                false => (tip.epoch, epoch.inherits) == (last.number, last.inherits),
            };
            // One that has restarted since may have another history's disk.
            let fits = last.copies().any(|it| it == peer)
                && answer.epoch_state.permits(epoch.number)
                && answer.complete
                && answer.tip.is_some_and(reaches)
                && !epoch.has_copy_on(node)
                && cx.directory.are_apart(node, me);
            (fits && cx.live(node) == Some(peer)).then_some(peer)
        })
    }

    /// Makes a former replica the primary. No rows have to move, so this takes as long as a failover.
    fn hand_back(&mut self, cx: &mut Context, primary: Peer, lost: Peer, arbiter: Peer) {
        cx.count("handed_back");
        tracing::warn!(partition = %self.partition, "the new primary was lost, failing back");
        let parent = cx.route(self.partition);
        let third = Some(arbiter).filter(|it| cx.suits(it.node, &[primary.node, cx.me.node]));
        let third = third.or_else(|| cx.spare_arbiter(&[primary.node, cx.me.node]));
        let (number, arbiter) = (parent.number.next(), third.or(Some(lost)));
        self.submit(cx, Epoch { number, primary, arbiter, ..parent });
    }

    pub(super) fn propose(
        &mut self,
        cx: &mut Context,
        primary: Peer,
        backup: Option<Peer>,
        arbiter: Option<Peer>,
    ) {
        assert!(self.may_propose(cx));
        let inherits = self.history.as_ref().expect("a proposer has a copy").tip();
        let number = cx.route(self.partition).number.next();
        self.submit(cx, Epoch { number, primary, backup, arbiter, inherits });
    }

    fn submit(&mut self, cx: &mut Context, epoch: Epoch) {
        let parent = cx.route(self.partition);
        self.promise(cx, epoch);
        self.proposal = Some(Proposal { parent, epoch, made_at: cx.now, repeat_at: cx.now });
        if epoch.primary != cx.me {
            self.depose(cx);
        }
        self.repeat_proposal(cx);
    }

    pub(super) fn repeat_proposal(&mut self, cx: &mut Context) {
        let Some(proposal) = self.proposal.as_mut().filter(|p| p.repeat_at <= cx.now) else {
            return;
        };
        proposal.repeat_at = cx.now + HEARTBEAT;
        let (parent, epoch, me) = (proposal.parent, proposal.epoch, cx.me);
        if parent.backup.is_none() {
            // A sole replica has no rival, so its own promise is enough.
            return self.announce_chosen(cx, &parent, epoch);
        }
        for peer in parent.peers().filter(|&peer| peer != me) {
            let topic = Topic::Propose { parent: Box::new(parent), proposal: Box::new(epoch) };
            cx.tell_when_synced(peer.node, self.partition, topic);
        }
    }

    pub(super) fn on_propose(
        &mut self,
        cx: &mut Context,
        from: Peer,
        parent: Epoch,
        proposal: Epoch,
    ) {
        if parent != cx.route(self.partition) {
            cx.redirect(from.node, self.partition);
        } else if let Some(shared) = self.stream(from, parent.number).map(|it| it.matched)
            && shared > proposal.inherits
        {
            // A primary lacks a record that it has sent only if it was put back. This tells it so.
            cx.tell(from.node, self.partition, Topic::Follow { epoch: parent.number, shared });
        } else if self.epoch_state.may_accept(cx.me, &parent, &proposal)
            // Or the proposer's machine has been put back to a snapshot, memory and all.
            && proposal.inherits >= self.known_durable()
            && !self.suspects_revert_of(cx, from)
            && !self.marking.is_sealed_in(&proposal)
        {
            cx.count("proposal_accepted");
            self.fence(cx, proposal);
            self.announce_chosen(cx, &parent, proposal);
        } else {
            cx.count("proposal_refused");
        }
    }

    /// Promises another node's proposal, or a recovery's, and so stops serving.
    pub(super) fn fence(&mut self, cx: &mut Context, proposal: Epoch) {
        self.promise(cx, proposal);
        self.proposal = None;
        self.depose(cx);
    }

    /// Once this node's promise is fsynced the epoch is chosen, and all concerned are told, itself
    /// included.
    pub(super) fn announce_chosen(&self, cx: &mut Context, parent: &Epoch, epoch: Epoch) {
        let leaving = parent.nodes().filter(|&node| epoch.nodes().all(|named| named != node));
        for node in epoch.nodes().chain(leaving) {
            cx.tell_when_synced(node, self.partition, Topic::Chosen(Box::new(epoch)));
        }
    }
}
