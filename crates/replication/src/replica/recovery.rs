//! Runs cold-start recovery. Any node of a stalled partition queries the others, but only the one
//! that finds itself the leader proposes, which keeps duelling proposers rare. Recovery is always
//! safe, so the heuristics here for when to start it affect only liveness. The rules are in
//! [`crate::epoch::recovery`].

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::Replica;
use super::log_handover::Receivers;
use crate::context::{Context, LocalRef};
use crate::log::history::History;
use crate::message::Topic;
use crate::old_disks::quarantine::Quarantine;
use crate::timeouts::{EXPIRY, FAILOVER, HEARTBEAT};
use crate::{
    CopyState, DiskState, Epoch, EpochNumber, NodeId, PartitionId, Peer, RecordId, RecoveryOutcome,
    Time, decide_recovery,
};

#[derive(Default)]
pub(super) struct Recovery {
    missing: BTreeSet<NodeId>,
    /// Whether the last answers showed that no good replica is left.
    is_hopeless: bool,
    asked: BTreeSet<NodeId>,
    answers: BTreeMap<NodeId, DiskState>,
    /// The epochs in which answerers expect to serve.
    serving: BTreeMap<NodeId, Option<EpochNumber>>,
    /// The other members that the leader has asked, with the latest epoch and durable record that each knows
    /// of. Unlike answers, these need no promise and are not repeated, so that a large cluster can start cold.
    roll_call: BTreeMap<NodeId, Option<(EpochNumber, RecordId)>>,
    /// This node's proposal, and who has yet to accept it.
    proposed: Option<(Epoch, BTreeSet<NodeId>)>,
    /// When it first began, and when this attempt did.
    needed_since: Time,
    started_at: Time,
    repeat_at: Time,
    /// It goes on until then even if this node sees no trouble itself.
    requested_until: Time,
    /// Whether this node is the leader, and has asked for rows.
    is_fetching: bool,
    pub receivers: Receivers,
    pub resend_log_at: Time,
}

impl Recovery {
    fn new(now: Time) -> Recovery {
        Recovery { needed_since: now, started_at: now, ..Recovery::default() }
    }

    pub fn answers(&self) -> &BTreeMap<NodeId, DiskState> {
        &self.answers
    }

    pub fn ask(&mut self, node: NodeId) {
        self.asked.insert(node);
    }

    fn start_over(&mut self, now: Time) {
        *self = Recovery {
            missing: std::mem::take(&mut self.missing),
            is_hopeless: self.is_hopeless,
            needed_since: self.needed_since,
            started_at: now,
            repeat_at: self.repeat_at,
            requested_until: self.requested_until,
            is_fetching: self.is_fetching,
            receivers: std::mem::take(&mut self.receivers),
            roll_call: std::mem::take(&mut self.roll_call),
            ..Recovery::default()
        };
    }

    /// Finds the members that may know of a successor to an epoch, or of a record that no answer has, and
    /// asks those that are new.
    fn call_roll(&mut self, cx: &mut Context, partition: PartitionId, epoch: EpochNumber) {
        let tip = self.answers.values().filter_map(|it| it.tip).max().unwrap_or_default();
        self.missing = cx.directory.active().filter(|it| !self.answers.contains_key(it)).collect();
        self.missing.retain(|&node| {
            let is_new = match self.roll_call.get(&node) {
                Some(&Some((latest, durable))) if latest <= epoch && durable <= tip => {
                    return false;
                }
                Some(Some(_)) => self.asked.insert(node),
                Some(None) => false,
                None => self.roll_call.insert(node, None).is_none(),
            };
            if is_new {
                cx.tell(node, partition, Topic::RecoveryQuery);
            }
            true
        });
    }

    /// Whether any answer has the rows that a log from `base` on goes with. A replica that ends earlier
    /// leaves a gap. Any other has that record, since it was committed.
    fn has_rows_for(&self, base: RecordId) -> bool {
        self.answers.values().any(|it| it.complete && it.tip >= Some(base))
    }

    /// Asks the last complete replicas, which the log's own epoch may not name.
    fn seek_rows(&mut self, cx: &Context, partition: PartitionId) {
        let holders = cx.replicated(partition).copies().map(|it| it.node);
        let may_answer = |node: &NodeId| cx.directory.state_of(*node).is_present();
        self.missing =
            holders.filter(may_answer).filter(|it| !self.answers.contains_key(it)).collect();
        self.asked.extend(&self.missing);
        self.is_hopeless = self.missing.is_empty();
    }

    /// Only a recovery that has found no good replica says that it waits for nobody.
    pub fn state(&self, cx: &Context<impl LocalRef>, partition: PartitionId) -> CopyState {
        let (me, route) = (cx.me.node, cx.route(partition));
        // Every change of epoch passes through this, between a promise and the news that it was chosen.
        if route.peers().any(|it| it == cx.me) && cx.now - self.needed_since < FAILOVER {
            return CopyState::Changing;
        }
        let is_in_doubt = cx.stale_disk.is_copy || cx.stale_disk.is_in_doubt(cx.now);
        let others = self.missing.iter().copied().chain(cx.awaited_drained(partition));
        let mut missing = Vec::from_iter(others.chain(is_in_doubt.then_some(me)));
        if missing.is_empty() && !self.is_hopeless {
            // The next step is another's: to lead, to promise, to send rows, or to be the backup.
            let involved = BTreeSet::from_iter(route.nodes().chain(self.answers.keys().copied()));
            let is_other = |&node: &NodeId| node != me && cx.directory.state_of(node).is_present();
            missing.extend(involved.into_iter().filter(is_other));
            if missing.is_empty() {
                missing.extend(cx.directory.active().filter(is_other));
            }
            if missing.is_empty() {
                return CopyState::Changing;
            }
        }
        CopyState::Stalled { missing }
    }
}

impl Replica {
    fn answer(&self, cx: &Context) -> DiskState {
        let mut epoch_state = self.epoch_state.clone();
        epoch_state.witness(self.known_durable());
        DiskState {
            incarnation: cx.me.incarnation,
            epoch_state,
            replicated: cx.replicated(self.partition),
            tip: self.history.as_ref().map(History::tip),
            complete: self.history.as_ref().is_some_and(History::is_complete),
            is_put_back: cx.may_have_old_log(self.partition),
        }
    }

    /// Whether this node would lead a recovery, if only it had the rows.
    pub(super) fn is_fetching(&self) -> bool {
        self.recovery.as_ref().is_some_and(|recovery| recovery.is_fetching)
    }

    fn needs_recovery(&self, cx: &Context) -> bool {
        let epoch = cx.route(self.partition);
        if self.expects_to_serve(cx).is_some() {
            return false;
        }
        let is_backing = epoch.backup == Some(cx.me) && self.lost_partner(cx).is_none();
        !self.epoch_state.permits(epoch.number)
            || epoch.has_copy_on(cx.me.node) && !is_backing
            || cx.must_recover(&epoch)
    }

    pub(super) fn consider_recovery(&mut self, cx: &mut Context) {
        let requested =
            self.recovery.as_ref().is_some_and(|recovery| cx.now < recovery.requested_until);
        if !requested && !self.needs_recovery(cx) {
            return self.recovery = None;
        }
        let (partition, now) = (self.partition, cx.now);
        let recovery = self.recovery.get_or_insert_with(|| Recovery {
            // A fresh promise has most likely been chosen, and the announcement is on its way.
            repeat_at: now + HEARTBEAT,
            ..Recovery::new(now)
        });
        if now < recovery.repeat_at {
            return;
        }
        recovery.repeat_at = now + HEARTBEAT + Duration::from_millis(cx.rng.u64(..100));
        if now - recovery.started_at > EXPIRY + FAILOVER + 2 * cx.log.stall(now) {
            recovery.start_over(now);
        }
        if let Some((proposal, awaited)) = &recovery.proposed {
            for &node in awaited {
                let (proposal, answer) = (Box::new(*proposal), recovery.answers[&node].clone());
                cx.pass_on_loss_order(node, partition);
                let answerers = recovery.answers.keys().chain(recovery.roll_call.keys());
                cx.introduce_answerers(node, answerers.copied());
                cx.tell(
                    node,
                    partition,
                    Topic::RecoveryPropose { proposal, answer: Box::new(answer) },
                );
            }
        } else {
            recovery.asked.extend(cx.route(partition).nodes().chain([cx.me.node]));
            for &node in recovery.asked.union(&recovery.missing) {
                cx.tell(node, partition, Topic::RecoveryQuery);
            }
        }
    }

    pub(super) fn on_start_recovery(&mut self, cx: &mut Context, from: Peer) {
        let recovery = self.recovery.get_or_insert_with(|| Recovery::new(cx.now));
        recovery.requested_until = cx.now + 5 * HEARTBEAT;
        recovery.asked.insert(from.node);
        self.consider_recovery(cx);
    }

    pub(super) fn on_recovery_query(&mut self, cx: &mut Context, from: Peer) {
        // Every recovery begins with an answer, and only an original's can reach another copy.
        if cx.stale_disk.is_copy {
            return;
        }
        if !cx.awaited_drained(self.partition).is_empty() {
            return;
        }
        cx.introduce_to(from.node);
        cx.redirect(from.node, self.partition);
        cx.pass_on_loss_order(from.node, self.partition);
        let (answer, serving) = (Box::new(self.answer(cx)), self.expects_to_serve(cx));
        let reply = match answer.is_put_back {
            true => Topic::PutBackReply { answer, serving },
            false => Topic::RecoveryReply { answer, serving },
        };
        cx.tell(from.node, self.partition, reply);
    }

    pub(super) fn on_recovery_reply(
        &mut self,
        cx: &mut Context,
        from: Peer,
        answer: DiskState,
        serving: Option<EpochNumber>,
    ) {
        if cx.awaits_introduction(from) {
            return;
        }
        let (own, own_serving) = (self.answer(cx), self.expects_to_serve(cx));
        let Some(recovery) = self.recovery.as_mut().filter(|r| r.proposed.is_none()) else {
            return;
        };
        let mut heard = vec![(from.node, answer, serving), (cx.me.node, own, own_serving)];
        if let Some(latest) = recovery.roll_call.get_mut(&from.node)
            && !recovery.asked.contains(&from.node)
        {
            let (_, answer, _) = heard.remove(0);
            *latest = Some((answer.latest_epoch(), answer.epoch_state.witnessed));
            if !recovery.missing.remove(&from.node) || !recovery.missing.is_empty() {
                return;
            }
        }
        for (node, answer, serving) in heard {
            recovery.answers.insert(node, answer);
            recovery.serving.insert(node, serving);
        }
        let members = cx.directory.members().keys().copied();
        let epochs = recovery.answers.values().map(|answer| &answer.epoch_state.established);
        let established = epochs.max_by_key(|epoch| epoch.number).expect("this node has answered");
        let state_of = |node| cx.state_in_recovery_of(self.partition, established, node);
        let is_linked = |incarnation| !cx.unlinked.contains(&incarnation);
        let onlookers = cx.config.onlookers;
        let mut outcome =
            decide_recovery(&recovery.answers, members, state_of, is_linked, onlookers);
        if matches!(outcome, RecoveryOutcome::Lead { loss_accepted: true, .. }) {
            // They would have to stop, if the loss were carried out without them.
            let mut back = cx.given_up_but_back();
            back.retain(|it| !recovery.answers.contains_key(it));
            if !back.is_empty() {
                outcome = RecoveryOutcome::Missing(back);
            }
        }
        recovery.missing.clear();
        recovery.is_hopeless = false;
        let highest = recovery.answers.values().map(|answer| answer.epoch_state.highest()).max();
        let needless = recovery.serving.values().copied().max().flatten() >= highest;
        match outcome {
            RecoveryOutcome::Missing(nodes) => {
                for &node in nodes.iter().filter(|&&node| recovery.asked.insert(node)) {
                    cx.tell(node, self.partition, Topic::RecoveryQuery);
                }
                recovery.missing = nodes;
            }
            _ if needless || cx.stale_disk.is_in_doubt(cx.now) => {}
            _ if cx.quarantine.as_ref().is_some_and(Quarantine::must_wait) => {}
            RecoveryOutcome::NoGoodCopy => {
                cx.count("no_good_replica");
                recovery.is_hopeless = true;
            }
            RecoveryOutcome::Lead { leader, .. } if leader != cx.me.node => {
                recovery.is_fetching = false;
                cx.tell(leader, self.partition, Topic::StartRecovery);
            }
            RecoveryOutcome::Lead { number, loss_accepted, in_doubt, .. } => {
                if let Some(epoch) = in_doubt {
                    recovery.call_roll(cx, self.partition, epoch);
                }
                if recovery.missing.is_empty() && self.gather_rows(cx, loss_accepted) {
                    self.propose_recovery(cx, number);
                }
            }
        }
    }

    /// Returns whether the leader has its rows. If not, they are on some former replica's disk.
    fn gather_rows(&mut self, cx: &mut Context, loss_accepted: bool) -> bool {
        let Some(history) = &self.history else {
            let is_unborn = self.epoch_state.established.is_birth();
            assert!(loss_accepted || is_unborn, "a leader has a copy");
            cx.count(if is_unborn { "partition_born" } else { "partition_emptied_by_operator" });
            self.open_empty_copy(cx, RecordId::default());
            return false;
        };
        if history.is_complete() {
            return true;
        }
        let recovery = self.recovery.as_mut().expect("a recovery is under way");
        if !recovery.has_rows_for(history.base()) && !self.receiver.is_under_way() {
            recovery.seek_rows(cx, self.partition);
            // Under that order every member has answered, so no disk can make use of this log.
            if loss_accepted && recovery.is_hopeless {
                cx.count("log_without_rows_dropped");
                (recovery.is_hopeless, recovery.is_fetching) = (false, false);
                self.drop_copy(cx);
                return false;
            }
        }
        let sources = self.offer_log(cx);
        let sources = sources.unwrap_or_else(|| cx.directory.members().keys().copied().collect());
        if !sources.is_empty() {
            cx.count("recovery_fetched_snapshot");
            self.recovery.iter_mut().for_each(|it| it.is_fetching = true);
            self.request_snapshot_from(cx, &Vec::from_iter(sources));
        }
        false
    }

    fn propose_recovery(&mut self, cx: &mut Context, number: EpochNumber) {
        let recovery = self.recovery.as_mut().expect("a recovery is under way");
        let (me, route) = (cx.me, cx.route(self.partition));
        let best_beside = |beside: &[NodeId]| {
            let apart = recovery.answers.iter().filter(|&(&node, _)| {
                beside.iter().all(|&other| cx.directory.are_apart(node, other))
            });
            let role = |node| (route.has_copy_on(node), route.nodes().any(|named| named == node));
            let best = apart.max_by_key(|&(&node, a)| (a.complete, a.tip, role(node)));
            best.map(|(&node, answer)| Peer { node, incarnation: answer.incarnation })
        };
        let backup = best_beside(&[me.node]);
        let arbiter = backup.and_then(|backup| best_beside(&[me.node, backup.node]));
        // A partition goes on with one disk only if the cluster has no other machine.
        if backup.is_none() && cx.directory.members().keys().any(|&n| cx.suits(n, &[me.node])) {
            if let Some(spare) = cx.spare(&[me.node]) {
                recovery.asked.insert(spare.node);
            }
            return;
        }
        // A sealed disk goes on only with a third machine, and the onlookers may be on none.
        if let Some(backup) = backup.filter(|_| arbiter.is_none()) {
            let mut called = recovery.roll_call.keys().copied();
            let third = called.find(|&node| cx.suits(node, &[me.node, backup.node]));
            recovery.asked.extend(third);
            if third.is_some() || cx.awaits_third(self.partition) {
                return;
            }
        }

        cx.count("recovery");
        let number = number.max(route.number.next());
        let inherits = self.history.as_ref().expect("a leader has a copy").tip();
        let proposal = Epoch { number, primary: me, backup, arbiter, inherits };
        recovery.proposed = Some((proposal, recovery.answers.keys().copied().collect()));
        (recovery.started_at, recovery.repeat_at) = (cx.now, cx.now);
        self.fence(cx, proposal);
        self.consider_recovery(cx);
    }

    pub(super) fn on_recovery_propose(
        &mut self,
        cx: &mut Context,
        from: Peer,
        proposal: Epoch,
        answer: &DiskState,
    ) {
        // Accepting only if unchanged makes the reported states a consistent snapshot.
        let own = DiskState { is_put_back: answer.is_put_back, ..self.answer(cx) };
        let unchanged = own == *answer
            && self.epoch_state.permits(proposal.number)
            && (proposal.arbiter.is_some() || !cx.awaits_third(self.partition));
        let repeated = answer.incarnation == cx.me.incarnation
            && self.epoch_state.promises.contains(&proposal);
        if unchanged {
            cx.count("recovery_accepted");
            // It may be chosen, and have successors, without this node hearing of it.
            self.recovery.iter_mut().for_each(|recovery| recovery.roll_call.clear());
            self.fence(cx, proposal);
        }
        let (proposal, accepted) = (Box::new(proposal), unchanged || repeated);
        cx.tell_when_synced(from.node, self.partition, Topic::RecoveryAck { proposal, accepted });
    }

    pub(super) fn on_recovery_ack(
        &mut self,
        cx: &mut Context,
        from: Peer,
        proposal: Epoch,
        accepted: bool,
    ) {
        let Some(recovery) = &mut self.recovery else { return };
        let Some((_, awaited)) = recovery.proposed.as_mut().filter(|(own, _)| *own == proposal)
        else {
            return;
        };
        if !accepted && awaited.contains(&from.node) {
            cx.count("recovery_refused");
            recovery.start_over(cx.now);
        } else if awaited.remove(&from.node) && awaited.is_empty() {
            tracing::info!(partition = %self.partition, epoch = %proposal.number, "partition recovered");
            // Those without a role have promised it too.
            let parent = cx.route(self.partition);
            let is_named = |node| parent.nodes().chain(proposal.nodes()).any(|it| it == node);
            for &node in recovery.answers.keys().filter(|&&node| !is_named(node)) {
                cx.tell_when_synced(node, self.partition, Topic::Chosen(Box::new(proposal)));
            }
            self.announce_chosen(cx, &parent, proposal);
        }
    }
}
