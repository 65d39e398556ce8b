//! From one epoch to the next: proposing, consenting, and acting on an epoch that holds.

use std::time::Duration;

use super::{RETRY, Replica};
use crate::context::Context;
use crate::message::Topic;
use crate::pace::Pace;
use crate::{Epoch, EpochNumber, Peer, Time};

/// After this long without consent, a proposer no longer holds up a reunion.
const PROPOSAL_PATIENCE: Duration = Duration::from_millis(1500);
/// How much longer a node that hears badly waits before it takes over.
const DEFERENCE: Duration = Duration::from_secs(2);

pub(super) struct Proposal {
    parent: Epoch,
    epoch: Epoch,
    made_at: Time,
    repeat_at: Time,
}

impl Replica {
    /// Acts on a later epoch that has become known to hold.
    pub fn enter(&mut self, cx: &mut Context) {
        let epoch = cx.route(self.partition);
        let proposal = self.proposal.take_if(|proposal| proposal.epoch.number <= epoch.number);
        (self.entered_at, self.doubted_at) = (cx.now, None);
        (self.following, self.reunion) = (None, None);
        let fits = self.history.as_ref().is_some_and(|history| history.floor() <= epoch.inherits);
        let leads = epoch.primary == cx.me && fits && self.may_propose(cx);
        // A tenure goes on only if no other primary can have served in between.
        if !leads || proposal.is_none_or(|proposal| proposal.epoch != epoch) {
            self.depose(cx);
        }
        if leads {
            self.begin(cx, epoch);
        }
    }

    fn may_propose(&self, cx: &Context) -> bool {
        let epoch = cx.route(self.partition);
        self.standing.may_propose(cx.me, &epoch)
            && self.history.as_ref().is_some_and(|history| history.covers(epoch.inherits))
    }

    pub(super) fn is_gone(&self, cx: &Context, peer: Peer) -> bool {
        cx.liveness.is_gone(peer, self.entered_at, cx.now)
    }

    pub(super) fn lost_partner(&self, cx: &Context) -> Option<Peer> {
        cx.route(self.partition).copies().find(|&peer| peer != cx.me && self.is_gone(cx, peer))
    }

    /// A partner that is worth a takeover though it answers. It is a matter of choice, so it waits
    /// until there are two complete copies, and is not made if the arbiter would be no better.
    fn slow_partner(&self, cx: &Context) -> Option<Peer> {
        let epoch = cx.route(self.partition);
        let partner = epoch.copies().find(|&peer| peer != cx.me && cx.shuns(peer.node))?;
        let arbiter = epoch.arbiter?.node;
        let worthwhile = cx.pacer.is_proven_quick(cx.now)
            && cx.liveness.pace(arbiter) == Some(Pace::Quick)
            && cx.pacer.is_quick_way(&cx.directory.members().get(&arbiter)?.profile.machine)
            && (epoch.primary != cx.me || cx.settled(self.partition).number == epoch.number);
        worthwhile.then_some(partner)
    }

    /// The epoch in which this node serves, or soon will, without the help of a reunion.
    pub(super) fn expects_to_serve(&self, cx: &Context) -> Option<EpochNumber> {
        if let Some(proposal) = &self.proposal {
            return (cx.now - proposal.made_at < PROPOSAL_PATIENCE)
                .then_some(proposal.epoch.number);
        }
        let epoch = cx.route(self.partition);
        let able = match self.lost_partner(cx) {
            Some(_) => epoch.arbiter.is_some_and(|arbiter| !self.is_gone(cx, arbiter)),
            None => self.leader.is_some(),
        };
        (able && self.may_propose(cx)).then_some(epoch.number)
    }

    pub(super) fn consider_takeover(&mut self, cx: &mut Context) {
        let epoch = cx.route(self.partition);
        let lost = self.lost_partner(cx).or_else(|| self.slow_partner(cx));
        let lost = lost.filter(|_| self.may_propose(cx));
        let Some((partner, arbiter)) = lost.zip(epoch.arbiter) else {
            return self.doubted_at = None;
        };
        // Proposing stops this copy for good. A node that is itself cut off should not, or it
        // would force a failover when the cut heals.
        let doubted_at = *self.doubted_at.get_or_insert_with(|| {
            cx.liveness.probe(arbiter.node, cx.now);
            cx.now
        });
        let fresh = cx.liveness.answered_since(arbiter.node, doubted_at) == Some(arbiter);
        // If this node's own network is bad, its partner only seems silent, and is the better primary.
        let defers =
            cx.now - doubted_at < DEFERENCE && cx.may_only_seem_silent(partner.node, arbiter.node);
        if fresh && !defers && cx.live(arbiter.node).is_some() {
            cx.count("takeover");
            if cx.shuns(partner.node) {
                cx.count("slow node relieved");
            }
            let lost = cx.directory.members().get(&partner.node).map(|member| &member.profile.name);
            let why =
                cx.liveness.why_gone(partner, self.entered_at, cx.now).unwrap_or("it is slow");
            tracing::warn!(partition = %self.partition, lost, why, "taking over");
            let third = cx.spare(&[cx.me.node, arbiter.node]).unwrap_or(partner);
            self.propose(cx, cx.me, Some(arbiter), Some(third));
        }
    }

    pub(super) fn propose(
        &mut self,
        cx: &mut Context,
        primary: Peer,
        backup: Option<Peer>,
        arbiter: Option<Peer>,
    ) {
        assert!(self.may_propose(cx));
        let parent = cx.route(self.partition);
        let inherits = self.history.as_ref().expect("a proposer has a copy").tip();
        let number = parent.number.next();
        let epoch = Epoch { number, primary, backup, arbiter, inherits };
        self.note(cx, epoch);
        self.proposal = Some(Proposal { parent, epoch, made_at: cx.now, repeat_at: cx.now });
        if primary != cx.me {
            self.depose(cx);
        }
        self.repeat_proposal(cx);
    }

    pub(super) fn repeat_proposal(&mut self, cx: &mut Context) {
        let Some(proposal) = self.proposal.as_mut().filter(|p| p.repeat_at <= cx.now) else {
            return;
        };
        proposal.repeat_at = cx.now + RETRY;
        let (parent, epoch, me) = (proposal.parent, proposal.epoch, cx.me);
        if parent.backup.is_none() {
            // A lone copy has no rival, so its own note is enough.
            return self.declare(cx, &parent, epoch);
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
        } else if self.standing.may_consent(cx.me, &parent, &proposal) {
            cx.count("consent given");
            self.fence(cx, proposal);
            self.declare(cx, &parent, proposal);
        } else {
            cx.count("consent refused");
        }
    }

    /// Notes another's proposal, or a reunion, and so stops serving.
    pub(super) fn fence(&mut self, cx: &mut Context, proposal: Epoch) {
        self.note(cx, proposal);
        self.proposal = None;
        self.depose(cx);
    }

    /// Once this node's note is synced the epoch holds, and all concerned are told, itself included.
    pub(super) fn declare(&self, cx: &mut Context, parent: &Epoch, epoch: Epoch) {
        let leaving = parent.nodes().filter(|&node| epoch.nodes().all(|named| named != node));
        for node in epoch.nodes().chain(leaving) {
            cx.tell_when_synced(node, self.partition, Topic::Holds(Box::new(epoch)));
        }
    }
}
