//! Planned switchovers. A primary reaches any placement by three kinds of step: replace the backup
//! by a learner that has caught up, swap with the backup, or replace the arbiter.
//!
//! Each step first drains the log to both new replicas. The proposer may crash straight afterwards,
//! and the other replica can fail over only if it has all that the epoch inherits.

use super::Replica;
use super::primary::{Follower, Leader};
use crate::context::Context;
use crate::message::Message;
use crate::net::health::Health;
use crate::timeouts::{EXPIRY, FAILOVER, FAILURE, LATE, REFRESH};
use crate::{Epoch, Event, NodeId, PartitionId, Peer, Placement, Time, roles_needed};

/// A primary's progress towards another placement.
#[derive(Default)]
pub(crate) struct Switchover {
    target: Option<(Placement, Time)>,
    step: Option<(Roles, Phase)>,
    backoff_until: Time,
    /// Whether the step ends the term though the primary stays; see `shard::handover`.
    ends_term: bool,
    /// Whether the placement driver has given its order since it was last told of a wait.
    owes_answer: bool,
    /// Until then the target is out of reach, since its learner has had no room.
    lacks_room_until: Time,
}

#[derive(Clone, Copy)]
struct Roles {
    primary: Peer,
    backup: Option<Peer>,
    arbiter: Option<Peer>,
}

#[derive(Clone, Copy)]
enum Phase {
    /// No new transactions start, since their locks would not survive the swap.
    Quiescing {
        until: Time,
    },
    Draining {
        until: Time,
    },
}

impl Switchover {
    pub(super) fn is_draining(&self) -> bool {
        matches!(self.step, Some((_, Phase::Draining { .. })))
    }

    /// Whether its primary merely waits to change shards, which leaves the partition whole and in place.
    pub(super) fn only_awaits_handover(&self) -> bool {
        self.ends_term && self.target.is_none() && !self.is_draining()
    }

    /// Whether the partition serves where it is, for as long as another node is full.
    pub(super) fn only_awaits_room(&self, now: Time) -> bool {
        self.step.is_none() && now < self.lacks_room_until
    }

    /// Ends the step under way. Returns whether there may be more to take.
    pub(super) fn finish_step(&mut self) -> bool {
        self.step = None;
        self.target.is_some()
    }
}

impl Leader {
    /// Whether the primary's role is about to move.
    pub fn is_quiescing(&self) -> bool {
        self.switchover.as_ref().is_some_and(|Switchover { step, ends_term, .. }| {
            step.is_some_and(|(roles, _)| *ends_term || roles.primary != self.epoch.primary)
        })
    }

    /// For one that has no room for the rows. The log would be kept for it without end.
    pub(super) fn dismiss_learner(&mut self, now: Time) {
        self.learner = None;
        let switchover = self.switchover.get_or_insert_default();
        (switchover.backoff_until, switchover.lacks_room_until) = (now + EXPIRY, now + EXPIRY);
    }

    /// The step that replaces an incomplete backup by a returned replica or a substitute, once that has caught up.
    fn readmit(&mut self, cx: &mut Context, peer: Peer) -> Option<Roles> {
        let (primary, now) = (self.epoch.primary, self.epoch.placement());
        self.teach(peer).then_some(())?;
        let pair = [primary.node, peer.node];
        // A backup that is about to leave is better as an arbiter than as the reason for having one replica.
        let leaving = self.epoch.backup.filter(|it| {
            !cx.suits(it.node, &[])
                && pair.iter().all(|&other| cx.directory.are_apart(it.node, other))
        });
        let arbiter = choose_arbiter(cx, &pair, &[now.backup, now.arbiter]).or(leaving);
        (arbiter.is_some() || roles_needed(cx.directory.members().values()) < 3).then_some(Roles {
            primary,
            backup: Some(peer),
            arbiter,
        })
    }

    /// Makes a node the learner, and returns whether it has caught up.
    fn teach(&mut self, peer: Peer) -> bool {
        self.learner.take_if(|learner| learner.peer != peer);
        self.learner.get_or_insert_with(|| Follower::learner(peer));
        self.has_learner_caught_up()
    }

    pub(super) fn has_learner_caught_up(&self) -> bool {
        self.learner.as_ref().is_some_and(|it| it.is_caught_up(self.durable))
            && self.learner_lacks_no_file()
    }

    /// Chooses the next step, or starts the learner that it needs.
    fn next_step(&mut self, cx: &mut Context, target: Option<Placement>) -> Option<Roles> {
        let Epoch { primary: me, backup, arbiter, .. } = self.epoch;
        let now = self.epoch.placement();
        let target =
            target.filter(|_| self.is_fully_replicated() && self.lacks_no_file()).unwrap_or(now);
        let fit = backup.filter(|backup| !cx.excludes(backup.node) && self.is_stocked());
        let swap = fit.map(|backup| Roles { primary: backup, backup: Some(me), arbiter });

        let wanted = || [target.primary].into_iter().chain(target.backup);
        let newcomers = wanted().filter(|&node| !self.epoch.has_copy_on(node));
        let nearness = |&node: &NodeId| {
            (!cx.directory.are_apart(node, me.node), !cx.directory.are_zones_apart(node, me.node))
        };
        let Some(newcomer) = newcomers.min_by_key(nearness) else {
            self.learner = None;
            return if target.primary != me.node {
                swap
            } else if target.backup != now.backup {
                Some(Roles { primary: me, backup: None, arbiter: None })
            } else if target.arbiter != now.arbiter {
                let arbiter = match target.arbiter {
                    Some(node) => Some(cx.live(node)?),
                    None => None,
                };
                Some(Roles { primary: me, backup, arbiter })
            } else {
                None
            };
        };

        // It may have joined so lately that its machine is not known here, and could be this one.
        cx.directory.members().get(&newcomer)?;
        // A newcomer replaces the backup, so the replica that is to go must be the backup first.
        if let Some(backup) = now.backup
            && cx.directory.are_apart(newcomer, backup)
            && (wanted().any(|node| node == backup) || !cx.directory.are_apart(newcomer, me.node))
        {
            self.learner = None;
            return swap;
        }
        // A node that was just failed over from may be about to be found degraded.
        let excluded =
            cx.excludes(newcomer) || cx.now < self.retain_until && cx.is_healthier_than(newcomer);
        let Some(peer) = cx.live(newcomer).filter(|_| !excluded) else {
            self.learner.take_if(|learner| {
                learner.peer.node != newcomer
                    || excluded
                    || cx.detector.is_failed(learner.peer, Time(0), cx.now)
            });
            return None;
        };
        self.teach(peer).then_some(())?;
        let preferred = [target.arbiter, now.arbiter, now.backup];
        let arbiter = choose_arbiter(cx, &[me.node, newcomer], &preferred);
        (arbiter.is_some() || target.arbiter.is_none()).then_some(Roles {
            primary: me,
            backup: Some(peer),
            arbiter,
        })
    }
}

fn choose_arbiter(cx: &mut Context, pair: &[NodeId], preferred: &[Option<NodeId>]) -> Option<Peer> {
    let mut suitable: Vec<NodeId> =
        preferred.iter().flatten().copied().filter(|&node| cx.suits(node, pair)).collect();
    let best = suitable.iter().map(|&node| cx.directory.site_of(node, pair)).min();
    suitable.retain(|&node| Some(cx.directory.site_of(node, pair)) == best);
    suitable.into_iter().find_map(|node| cx.live(node)).or_else(|| cx.spare_arbiter(pair))
}

impl Replica {
    pub(super) fn on_move(&mut self, cx: &mut Context, target: Placement) {
        if let Some(leader) = &mut self.leader
            && target.nodes().all(|node| !cx.is_restarting(node))
        {
            let switchover = leader.switchover.get_or_insert_default();
            (switchover.target, switchover.owes_answer) = (Some((target, cx.now + EXPIRY)), true);
            self.drive_switchover(cx);
        }
    }

    /// A primary that is about to restart swaps with its backup, whatever the placement driver wants.
    pub(super) fn hand_over_for_restart(&mut self, cx: &Context) {
        if let Some(leader) = self.leader.as_mut().filter(|_| cx.is_restarting(cx.me.node))
            && let Placement { primary, backup: Some(backup), arbiter } = leader.epoch.placement()
            && !cx.is_restarting(backup)
        {
            let target = Placement { primary: backup, backup: Some(primary), arbiter };
            leader.switchover.get_or_insert_default().target = Some((target, cx.now + REFRESH));
        }
    }

    /// A primary that must refuse work makes way for any node that is not degraded. A failover would
    /// need two that are healthy, and the placement driver would first wait for it to recover.
    pub(super) fn hand_over_if_unfit(&mut self, cx: &mut Context) {
        let Some(leader) = self.leader.as_mut().filter(|_| cx.monitor.is_unfit) else { return };
        let Placement { primary: me, backup: Some(backup), arbiter } = leader.epoch.placement()
        else {
            return;
        };
        let ordered = leader.switchover.as_ref().and_then(|it| it.target).map(|it| it.0);
        let known = ordered.map(|it| it.primary).into_iter().chain([backup]).chain(arbiter);
        let is_able = |cx: &mut Context, node| {
            cx.suits(node, &[me])
                && cx.live(node).is_some()
                && cx.detector.health(node).is_some_and(|it| it < Health::Degraded)
        };
        let heir = Vec::from_iter(known).into_iter().find(|&it| is_able(cx, it));
        let Some(heir) = heir.or_else(|| cx.sound_spare(&[me, backup])) else { return };
        let arbiter = if arbiter == Some(heir) { Some(backup) } else { arbiter };
        let own = Placement { primary: heir, backup: Some(me), arbiter };
        let target = ordered.filter(|it| it.primary == heir).unwrap_or(own);
        leader.switchover.get_or_insert_default().target = Some((target, cx.now + REFRESH));
    }

    /// A switchover in which nobody's role changes, unless another is under way.
    pub fn renew_epoch(&mut self, cx: &mut Context) {
        if let Some(leader) = self.leader.as_mut().filter(|it| it.is_fully_replicated()) {
            let Epoch { primary, backup, arbiter, .. } = leader.epoch;
            let step = (Roles { primary, backup, arbiter }, Phase::Quiescing { until: cx.now });
            let switchover = leader.switchover.get_or_insert_default();
            switchover.ends_term &= switchover.step.is_some();
            switchover.step.get_or_insert(step);
            self.drive_switchover(cx);
        }
    }

    /// Whether it is a whole replica, in an epoch that nothing is about to end.
    pub fn is_steady(&self, cx: &Context) -> bool {
        let is_in_step = match &self.leader {
            Some(leader) => {
                leader.switchover.as_ref().is_none_or(|it| it.target.is_none() && it.step.is_none())
            }
            None => self.following.is_some(),
        };
        is_in_step
            && self.proposal.is_none()
            && self.recovery.is_none()
            && self.suspected_at.is_none()
            && self.history.as_ref().is_some_and(|it| it.is_complete())
            && cx.replicated(self.partition) == cx.route(self.partition)
            && cx.route(self.partition).nodes().all(|it| !cx.detector.is_in_trouble(it, cx.now))
            && cx.now - self.entered_at > REFRESH
    }

    /// A switchover to this node itself, which begins a new term. It must be steady.
    pub fn end_term(&mut self, cx: &mut Context) {
        let Some(leader) = &mut self.leader else { return };
        let Epoch { primary, backup, arbiter, .. } = leader.epoch;
        let switchover = leader.switchover.get_or_insert_default();
        if cx.now >= switchover.backoff_until {
            let phase = Phase::Quiescing { until: cx.now + FAILOVER };
            switchover.step = Some((Roles { primary, backup, arbiter }, phase));
            switchover.ends_term = true;
            cx.events.push_back(Event::Quiescing(self.partition));
        }
    }

    pub fn is_ending_term(&self) -> bool {
        self.is_between_terms() || self.leader.as_ref().is_some_and(Leader::is_quiescing)
    }

    pub fn is_between_terms(&self) -> bool {
        self.leader.is_none() && self.proposal.is_some()
    }

    /// The layer above has no transaction left that a swap would abort.
    pub fn end_quiescing(&mut self, cx: &mut Context) {
        let switchover = self.leader.as_mut().and_then(|leader| leader.switchover.as_mut());
        if let Some(Switchover { step: Some((_, Phase::Quiescing { until })), .. }) = switchover {
            *until = cx.now;
            self.drive_switchover(cx);
        }
    }

    /// The layer above has a transaction that is worth waiting for.
    pub fn postpone_switchover(&mut self, cx: &mut Context) {
        if let Some(Leader { switchover: Some(switchover), epoch, .. }) = &mut self.leader
            && let Some((_, Phase::Quiescing { .. })) = switchover.step
        {
            cx.count("switchover_postponed_for_transaction");
            (switchover.step, switchover.backoff_until) = (None, cx.now + LATE);
            if std::mem::take(&mut switchover.owes_answer) {
                let driver = cx.route(PartitionId::SYSTEM).primary.node;
                cx.send(driver, &Message::MoveWaits(self.partition, epoch.number));
            }
        }
    }

    pub fn drive_switchover(&mut self, cx: &mut Context) {
        let is_lost = |&peer: &Peer| self.is_failed(cx, peer) || cx.is_restarting(peer.node);
        let lost_arbiter = cx.route(self.partition).arbiter.filter(is_lost);
        let returned = self.returned_absentee(cx).or_else(|| self.search.as_ref()?.substitute);
        let Some(leader) = self.leader.as_mut().filter(|leader| leader.has_begun()) else { return };
        if !self.epoch_state.permits(leader.epoch.number)
            || leader.switchover.is_none()
                && leader.learner.is_none()
                && lost_arbiter.or(returned).is_none()
        {
            return;
        }
        let mut switchover = leader.switchover.take().unwrap_or_default();
        let reached = leader.epoch.placement();
        switchover.target.take_if(|&mut (target, expiry)| target == reached || expiry < cx.now);

        if switchover.step.is_none() && cx.now >= switchover.backoff_until {
            let Epoch { primary, backup, .. } = leader.epoch;
            let rescue = lost_arbiter.zip(backup).and_then(|(lost, partner)| {
                // A primary that hears neither would choose a node that is as deaf as itself, and
                // its backup could then never fail over.
                if !cx.detector.answers_without(partner, lost.node, cx.now)
                    || cx.may_only_seem_silent(lost.node, partner.node)
                {
                    return None;
                }
                let arbiter = choose_arbiter(cx, &[primary.node, partner.node], &[Some(lost.node)]);
                Some(Roles { primary, backup, arbiter: Some(arbiter.filter(|&new| new != lost)?) })
            });
            let roles = rescue.or_else(|| match returned {
                Some(peer) => leader.readmit(cx, peer),
                None => leader.next_step(cx, switchover.target.map(|(to, _)| to)),
            });
            switchover.ends_term = false;
            switchover.step = roles.map(|roles| {
                let mut until = cx.now;
                // The layer above ends it or postpones it long before that.
                if roles.primary != primary {
                    until = cx.now + FAILOVER;
                    cx.events.push_back(Event::Quiescing(self.partition));
                }
                (roles, Phase::Quiescing { until })
            });
        }
        let under_way = switchover.target.is_some() || switchover.step.is_some();
        leader.switchover = (under_way || cx.now < switchover.backoff_until).then_some(switchover);
        self.advance_step(cx);
    }

    fn advance_step(&mut self, cx: &mut Context) {
        // Whatever the last transactions appended is sequenced before the log is frozen.
        self.flush(&mut cx.outlet());
        let Some((leader, history)) = self.leader.as_mut().zip(self.history.as_ref()) else {
            return;
        };
        let Some(switchover) = &mut leader.switchover else { return };
        let Some((roles, phase)) = &mut switchover.step else { return };
        if matches!(*phase, Phase::Quiescing { until } if until <= cx.now) {
            *phase = Phase::Draining { until: cx.now + REFRESH + 2 * cx.log.stall(cx.now) };
        }
        let Phase::Draining { until } = *phase else { return };
        let learner = leader.learner.as_ref().filter(|learner| Some(learner.peer) == roles.backup);
        if leader.durable == history.tip() && learner.is_none_or(|l| l.synced == history.tip()) {
            let (Roles { primary, backup, arbiter }, ends_term) = (*roles, switchover.ends_term);
            if learner.is_some() && leader.backup.as_ref().is_some_and(|it| !it.complete) {
                cx.local.count("replica_readmitted");
                leader.retain_until = cx.now;
            }
            cx.local.count(match learner {
                Some(_) => "switchover_to_learner",
                None if ends_term => "switchover_to_itself",
                None if primary != cx.me => "switchover_to_backup",
                None => "switchover_to_arbiter",
            });
            self.propose(cx, primary, backup, arbiter);
            if ends_term {
                self.depose(cx);
            }
        } else if cx.now > until {
            cx.count("switchover_postponed");
            (switchover.step, switchover.backoff_until) = (None, cx.now + 2 * FAILURE);
            self.flush(&mut cx.outlet());
        }
    }
}
