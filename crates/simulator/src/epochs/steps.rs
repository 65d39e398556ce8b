//! What can happen next. Each step is one synced write at one node, and its conditions mirror a
//! handler in the replication crate's `replica` module.

use std::collections::BTreeMap;
use std::fmt;

use shardline_transaction::replication::{
    Epoch, EpochNumber, MemberState, NodeId, Peer, RecoveryOutcome, decide_recovery,
};

use super::log_handover::LogHandover;
use super::rehearsal::Rehearsal;
use super::state::{Disk, Log, NodeSet, State, Term, bit};
use super::unwitnessed::Absence;
use super::{Bounds, Fault, Rule};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// A learner that is to be the backup catches up in the same step.
    Propose {
        by: NodeId,
        parent: Epoch,
        proposal: Epoch,
        learner: Option<NodeId>,
    },
    Convene {
        answered: NodeSet,
        proposal: Epoch,
    },
    /// A node takes its next step in an epoch, or notes it.
    In(Epoch, NodeId, Act),
    FetchRows {
        node: NodeId,
        from: NodeId,
    },
    LogHandover(LogHandover),
    DropCopy(NodeId),
    Snapshot(NodeId),
    Strike(NodeId, Fault),
    StrikeTwo([(NodeId, Fault); 2]),
    /// As when `cluster wait` succeeds.
    Mended,
    Absence(Absence),
    Rehearsal(Rehearsal),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Act {
    Consents,
    Accepts,
    Begins,
    Writes,
    Syncs,
    /// As a backup: opens a copy, or syncs one more record.
    Follows,
    /// As a learner that is given up on: gets the log so far, and no more.
    Strays,
    LearnsOfSettling,
    /// As the arbiter: fsyncs the primary's durable position.
    Witnesses,
}

impl Bounds {
    pub(super) fn list_steps(&self, state: &State, steps: &mut Vec<Step>) {
        let may_propose = state.proposals < self.proposals;
        let may_stray = state.strays < self.strays;
        for term in &state.terms {
            for node in state.nodes() {
                let acts = [
                    (Act::Consents, self.may_consent(state, term, node)),
                    (Act::Accepts, self.may_accept(state, term, node)),
                    (Act::Follows, self.may_follow(state, term, node)),
                    (Act::Strays, may_stray && self.may_be_learner(state, term, node)),
                    (Act::LearnsOfSettling, self.may_learn(state, term, node)),
                    (Act::Witnesses, self.may_witness(state, term, node)),
                ];
                let acts = acts.into_iter().filter(|&(_, possible)| possible);
                steps.extend(acts.map(|(act, _)| Step::In(term.epoch, node, act)));
            }
            self.list_leading(state, term, steps);
            if may_propose && term.holds {
                self.list_proposals(state, term, steps);
                self.list_handbacks(state, term.epoch, steps);
            }
        }
        if may_propose {
            self.list_reunions(state, steps);
        }
        for node in state.nodes() {
            let sources = state.nodes().filter(|&from| state.rows_for(node, from).is_some());
            steps.extend(sources.map(|from| Step::FetchRows { node, from }));
            let Disk { epoch_state, replicated, copy, .. } = state.disk(node);
            if copy.is_some()
                && epoch_state.permits(replicated.number)
                && !replicated.has_copy_on(node)
            {
                steps.push(Step::DropCopy(node));
            }
        }
        if self.log_handover {
            self.list_log_handovers(state, steps);
        }
        if self.rehearsed > 0 {
            self.list_rehearsal(state, steps);
        } else if self.unwitnessed {
            self.list_absence(state, steps);
        } else if self.two_disks && state.faults == 0 {
            self.list_double_faults(state, steps);
        } else if state.faults < self.faults {
            self.list_faults(state, steps);
        }
    }

    fn list_double_faults(&self, state: &State, steps: &mut Vec<Step>) {
        let copied = |node: &NodeId| state.snapshots.contains_key(node);
        let uncopied = state.nodes().filter(|node| !copied(node) && state.snapshots.len() < 2);
        steps.extend(uncopied.map(Step::Snapshot));
        if state.serving().any(|term| term.replicated) {
            let empty = state.nodes().map(|node| (node, Fault::EmptyDisk));
            let all = empty.chain(state.nodes().filter(copied).map(|node| (node, Fault::OldDisk)));
            for one in all.clone() {
                let others = all.clone().filter(|other| other.0 > one.0);
                steps.extend(others.map(|other| Step::StrikeTwo([one, other])));
            }
        }
    }

    pub(super) fn may_consent(&self, state: &State, term: &Term, node: NodeId) -> bool {
        let (epoch_state, me) = (&state.disk(node).epoch_state, state.peer(node));
        // Nothing but a revert may need this check.
        let is_short = || {
            self.kinds.contains(&Fault::Revert)
                && term.epoch.inherits < state.answer(node).epoch_state.witnessed
        };
        term.parent.is_some_and(|parent| {
            let forgets = !self.keeps(Rule::ConsentOnce) && parent.arbiter == Some(me);
            !epoch_state.promises.contains(&term.epoch)
                && !state.has_left(node, &parent)
                && !is_short()
                && (epoch_state.may_accept(me, &parent, &term.epoch) || forgets && !term.holds)
        })
    }

    pub(super) fn may_accept(&self, state: &State, term: &Term, node: NodeId) -> bool {
        term.awaited & bit(node) != 0 && state.disk(node).epoch_state.permits(term.epoch.number)
    }

    pub(super) fn may_back(&self, state: &State, epoch: &Epoch) -> bool {
        epoch.backup.is_some_and(|backup| {
            let unfenced = !self.keeps(Rule::Fence) && state.is_running(backup);
            state.may_act(backup, epoch)
                || unfenced && state.disk(backup.node).epoch_state.established == *epoch
        })
    }

    fn may_follow(&self, state: &State, term: &Term, node: NodeId) -> bool {
        let Some(stream) = &term.stream else { return false };
        let commit_point = || state.disk(node).copy.as_ref().map(|copy| copy.commit_point());
        term.epoch.backup.is_some_and(|backup| backup.node == node)
            && self.may_back(state, &term.epoch)
            && !state.node(node).is_reverted
            && (term.synced[1] != stream.tip() || commit_point() != Some(stream.commit_point()))
    }

    fn may_be_learner(&self, state: &State, term: &Term, node: NodeId) -> bool {
        let epoch = &term.epoch;
        // A replica that is readmitted does not wait for the backup to be complete.
        (term.replicated || term.has_begun())
            && !epoch.has_copy_on(node)
            && [epoch.primary, state.peer(node)].iter().all(|&peer| state.may_act(peer, epoch))
    }

    /// Others hear of it too, but a node that has nothing to forget only gains by that.
    fn may_learn(&self, state: &State, term: &Term, node: NodeId) -> bool {
        let Disk { epoch_state, replicated, copy, .. } = state.disk(node);
        term.replicated
            && replicated.number < term.epoch.number
            && (self.keeps(Rule::Tombstone) || epoch_state.permits(term.epoch.number))
            && (copy.is_some() || !epoch_state.promises.is_empty() || state.unmended == Some(node))
    }

    /// Only some bounds have this step, since it multiplies the states.
    fn may_witness(&self, state: &State, term: &Term, node: NodeId) -> bool {
        (self.two_disks
            || self.rehearsed > 0
            || term.epoch.copies().any(|it| state.node(it.node).is_reverted))
            && term.has_begun()
            && term.epoch.arbiter.is_some_and(|arbiter| arbiter.node == node)
            && state.disk(node).epoch_state.witnessed < term.on_both_disks()
    }

    fn may_lead(&self, state: &State, peer: Peer, epoch: &Epoch) -> bool {
        let Disk { epoch_state, copy, .. } = state.disk(peer.node);
        let covers = |copy: &Log| {
            copy.covers(epoch.inherits) || !self.keeps(Rule::Covers) && copy.is_complete()
        };
        state.is_running(peer)
            && !state.has_left(peer.node, epoch)
            && epoch_state.may_propose(peer, epoch)
            && copy.as_ref().is_some_and(covers)
    }

    fn list_leading(&self, state: &State, term: &Term, steps: &mut Vec<Step>) {
        let primary = term.epoch.primary;
        if !term.holds || !self.may_lead(state, primary, &term.epoch) {
            return;
        }
        let mut act = |act| steps.push(Step::In(term.epoch, primary.node, act));
        let Some(stream) = &term.stream else { return act(Act::Begins) };
        if state.writes < self.writes {
            act(Act::Writes);
        }
        if term.synced[0] != stream.tip() {
            act(Act::Syncs);
        }
    }

    fn list_proposals(&self, state: &State, term: &Term, steps: &mut Vec<Step>) {
        let parent = term.epoch;
        let arbiters = |primary: Peer, backup: Peer| {
            let others = state.members().filter(move |&n| n != primary.node && n != backup.node);
            others.map(|node| Some(state.peer(node))).chain(self.few_machines.then_some(None))
        };
        for me in parent.copies().filter(|&copy| self.may_lead(state, copy, &parent)) {
            let inherits = state.disk(me.node).copy.as_ref().expect("it may lead").tip();
            let mut propose = |primary, backup, arbiter, learner| {
                let number = EpochNumber(parent.number.0 + 1);
                let proposal = Epoch { number, primary, backup, arbiter, inherits };
                steps.push(Step::Propose { by: me.node, parent, proposal, learner });
            };
            let waits = state.node(me.node).is_reverted && self.keeps(Rule::RevertWaits);
            if let Some(arbiter) = parent.arbiter.filter(|_| !waits) {
                arbiters(me, arbiter)
                    .flatten()
                    .for_each(|new| propose(me, Some(arbiter), Some(new), None));
            }

            // The rest are handovers, which the primary makes once its log has drained.
            let tip = term.stream.as_ref().map(|stream| stream.tip());
            let is_ready = tip == Some(term.on_both_disks()) || self.hasty && term.has_begun();
            if me != parent.primary || !is_ready {
                continue;
            }
            if let Some(backup) = parent.backup {
                let others = arbiters(me, backup).filter(|&new| new != parent.arbiter);
                others.for_each(|new| propose(me, Some(backup), new, None));
                if term.replicated {
                    propose(backup, Some(me), parent.arbiter, None);
                }
                if term.replicated && self.few_machines {
                    propose(me, None, None, None);
                }
            }
            for node in state.nodes().filter(|&node| self.may_be_learner(state, term, node)) {
                let learner = state.peer(node);
                arbiters(me, learner).for_each(|new| propose(me, Some(learner), new, Some(node)));
            }
        }
    }

    /// The backup's knowledge of the others' logs may be outdated, so any with rows may be named.
    fn list_handbacks(&self, state: &State, parent: Epoch, steps: &mut Vec<Step>) {
        let Some(me) = parent.backup.filter(|&it| state.may_act(it, &parent)) else { return };
        let is_allowed = state.disk(me.node).epoch_state.may_hand_back(me, &parent)
            || !self.keeps(Rule::NeverBegun);
        if !is_allowed || self.may_lead(state, me, &parent) {
            return;
        }
        let has_rows = |node| state.disk(node).copy.as_ref().is_some_and(|it| it.is_complete());
        for node in state.nodes().filter(|&node| !parent.has_copy_on(node) && has_rows(node)) {
            let arbiter = parent.arbiter.filter(|it| it.node != node).or(Some(parent.primary));
            let (number, primary) = (EpochNumber(parent.number.0 + 1), state.peer(node));
            let proposal = Epoch { number, primary, arbiter, ..parent };
            steps.push(Step::Propose { by: me.node, parent, proposal, learner: None });
        }
    }

    /// The answers are read in one step, since they count only if each is unchanged when accepted.
    pub(super) fn decide_recovery(&self, state: &State, answered: NodeSet) -> RecoveryOutcome {
        let nodes = state.nodes().filter(|&node| answered & bit(node) != 0);
        let mut answers: BTreeMap<_, _> = nodes.map(|node| (node, state.answer(node))).collect();
        let highest =
            answers.values().map(|answer| answer.epoch_state.highest()).max().unwrap_or_default();
        if !self.keeps(Rule::FollowNotes) {
            answers.values_mut().for_each(|answer| answer.epoch_state.promises.clear());
        }
        if !self.keeps(Rule::Witness) {
            answers.values_mut().for_each(|it| it.epoch_state.witnessed = Default::default());
        }
        answers.values_mut().for_each(|it| it.is_put_back &= self.keeps(Rule::PutBackForgets));
        for (&node, answer) in answers.iter_mut().filter(|_| self.keeps(Rule::LastDiskWaits)) {
            answer.is_put_back |= state.is_last_disk(node);
        }
        let members = state.members().filter(|_| self.keeps(Rule::LoneHearsEveryone));
        // In a large cluster they may be none of the nodes concerned, so one bad disk must not need them.
        let onlookers = if self.two_disks && self.keeps(Rule::Onlookers) { usize::MAX } else { 0 };
        // It would turn what `Relearn` prevents into a refusal, which does not count as a breach.
        let is_linked = |_| self.keeps(Rule::NewLogsForget) && self.keeps(Rule::Relearn);
        let state_of = |node| match state.node(node).lost || state.node(node).is_given_up {
            true if !self.keeps(Rule::RefuseAfterLosses) => MemberState::LostWithData,
            true => MemberState::Lost,
            false if !self.keeps(Rule::HearAll) => MemberState::Lost,
            false => MemberState::Active,
        };
        let mut outcome = decide_recovery(&answers, members, state_of, is_linked, onlookers);
        if let RecoveryOutcome::Lead { number, .. } = &mut outcome
            && !self.keeps(Rule::FollowNotes)
        {
            number.0 = highest.0 + 1;
        }
        outcome
    }

    fn list_reunions(&self, state: &State, steps: &mut Vec<Step>) {
        let everyone = state.nodes().fold(0, |set, node| set | bit(node));
        for answered in (1..=everyone).filter(|set| set & !everyone == 0) {
            let RecoveryOutcome::Lead { leader, number, .. } =
                self.decide_recovery(state, answered)
            else {
                continue;
            };
            let Some(copy) = state.disk(leader).copy.as_ref().filter(|c| c.is_complete()) else {
                continue;
            };
            let others = state.nodes().filter(|&node| node != leader && answered & bit(node) != 0);
            let others = others.map(|node| state.peer(node));
            let worth = |peer: &Peer| {
                state.disk(peer.node).copy.as_ref().map(|copy| (copy.is_complete(), copy.tip()))
            };
            let best = others.clone().map(|peer| worth(&peer)).max();
            let backups = others.clone().filter(|peer| Some(worth(peer)) == best);
            for backup in backups.map(Some).chain(self.few_machines.then_some(None)) {
                let arbiter = backup.and_then(|backup| others.clone().find(|&peer| peer != backup));
                let (primary, inherits) = (state.peer(leader), copy.tip());
                let proposal = Epoch { number, primary, backup, arbiter, inherits };
                steps.push(Step::Convene { answered, proposal });
            }
        }
    }

    fn list_faults(&self, state: &State, steps: &mut Vec<Step>) {
        // What a lone copy has saved is on one disk until an epoch with a backup has settled.
        let is_lone = |term: &Term| term.stamped && term.epoch.backup.is_none();
        let last = state.terms.iter().rfind(|term| term.replicated || is_lone(term));
        let alone = last.is_some_and(|term| is_lone(term));
        let redundant = self.overlapping || state.unmended.is_none() && !alone;
        for (node, &fault) in state.nodes().flat_map(|n| self.kinds.iter().map(move |k| (n, k))) {
            let possible = match (fault, state.snapshots.keys().next()) {
                (Fault::Restart, _) => true,
                (Fault::EmptyDisk | Fault::Loss | Fault::FalseLoss, _) => redundant,
                (Fault::Revert, Some(_)) => redundant && state.may_revert(node),
                (Fault::OldDisk, _)
                    if self.one_old_disk && state.members().any(|it| state.node(it).is_spoilt) =>
                {
                    false
                }
                (Fault::OldDisk, Some(of)) => redundant && *of == node,
                (Fault::OldDisk | Fault::Revert, None) => {
                    steps.push(Step::Snapshot(node));
                    false
                }
            };
            steps.extend(possible.then_some(Step::Strike(node, fault)));
        }
        let Some(node) = state.unmended else { return };
        let has_learnt = |term: &Term| {
            state.disk(node).replicated == term.epoch
                || state.node(node).lost && term.epoch.nodes().all(|named| named != node)
                || !self.keeps(Rule::Relearn)
        };
        // `cluster wait` also demands that no epoch names an earlier incarnation.
        let is_named_anew = |term: &Term| {
            let mut roles =
                term.epoch.peers().filter(|peer| peer.node == node && self.keeps(Rule::Relearn));
            roles.all(|peer| peer.incarnation.shares_log_with(state.node(node).incarnation))
        };
        if state.serving().any(|term| term.replicated && has_learnt(term) && is_named_anew(term)) {
            steps.push(Step::Mended);
        }
    }
}

impl fmt::Display for Step {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let name = |epoch: &Epoch| {
            format!("epoch {} {:?}", epoch.number, epoch.nodes().collect::<Vec<_>>())
        };
        match self {
            Step::Propose { by, proposal, .. } => write!(f, "{by} Proposes {}", name(proposal)),
            Step::Convene { answered, proposal } => {
                let nodes = (0..8).map(NodeId).filter(|&node| answered & bit(node) != 0);
                write!(f, "{:?} Convene {}", nodes.collect::<Vec<_>>(), name(proposal))
            }
            Step::In(epoch, node, act) => write!(f, "{node} {act:?}: {}", name(epoch)),
            _ => write!(f, "{self:?}"),
        }
    }
}
