//! A copy of all the disks runs by itself, and some of its disks are then put into the original.
//!
//! The original goes on first, and is frozen when the rehearsal begins. Every later state is judged as if the
//! power failed there. The model has no gossip. So a disk remembers every epoch that its own descends from,
//! and with two disks their directories list the starts that its first recovery introduces.

use std::sync::Arc;

use shardline_transaction::replication::{
    Ancestor, Claims, Epoch, EpochState, Incarnation, NodeId, Progress, Stance, Testimony, upholds,
};

use super::state::{NodeSet, State, bit};
use super::steps::Step;
use super::{Bounds, Rule};

/// So that no start in the rehearsal has the incarnation of one in the original.
const STARTS_SKIPPED: u64 = 16;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rehearsal {
    SnapshotsAll,
    Begins,
}

#[derive(Clone, Default, Hash, PartialEq)]
pub enum Other {
    #[default]
    Absent,
    Snapshot(Arc<State>),
    Original(Arc<State>),
}

impl Bounds {
    pub(super) fn list_rehearsal(&self, state: &State, steps: &mut Vec<Step>) {
        match state.other {
            Other::Absent => steps.push(Step::Rehearsal(Rehearsal::SnapshotsAll)),
            Other::Snapshot(_) => steps.push(Step::Rehearsal(Rehearsal::Begins)),
            Other::Original(_) => {}
        }
    }

    /// Whether every node would be cleared after a power cut.
    pub(super) fn no_disk_is_denied(&self, state: &State) -> bool {
        state.nodes().all(|node| self.is_upheld(node, state, |_| state))
    }

    /// Whether each disk that has an epoch of the rehearsal stays apart, unless nothing can tell.
    pub(super) fn rehearsal_stays_apart(&self, state: &State) -> bool {
        let Other::Original(original) = &state.other else { return true };
        let everyone = state.nodes().fold(0, |set, node| set | bit(node));
        let mut choices = (1..everyone).filter(|it| it.count_ones() == u32::from(self.rehearsed));
        choices.all(|strays: NodeSet| {
            let is_stray = |node| strays & bit(node) != 0;
            let world_of = |node| if is_stray(node) { state } else { &**original };
            let good = Vec::from_iter(state.nodes().filter(|&it| !is_stray(it)));
            // A later epoch of the original supersedes it, unless their records can be confused.
            let is_harmful = |epoch: Epoch| {
                let number = |&it: &NodeId| original.disk(it).epoch_state.established.number;
                is_rehearsed(&epoch)
                    && (good.iter().all(|it| number(it) <= epoch.number)
                        || good
                            .iter()
                            .flat_map(|&it| original.ancestry(it))
                            .any(|it| it.number == epoch.number))
            };
            matches!(good[..], [last] if !state.lacks_what_is_known_to(last, original))
                || state.nodes().filter(|&it| is_stray(it)).all(|node| {
                    !is_harmful(state.disk(node).epoch_state.established)
                        || !self.is_upheld(node, state, world_of)
                })
        })
    }

    fn is_upheld<'a>(
        &self,
        node: NodeId,
        own: &State,
        world_of: impl Fn(NodeId) -> &'a State,
    ) -> bool {
        let listed = own.nodes().filter(|_| self.rehearsed > 1 && self.keeps(Rule::Introduction));
        let claims = Claims {
            epochs: vec![own.disk(node).epoch_state.established],
            members: listed.map(|it| (it, vec![Some(own.node(it).incarnation)])).collect(),
        };
        let stances = own.nodes().filter(|&peer| peer != node).map(|peer| {
            let theirs = world_of(peer);
            let differs = own.refutes(node, theirs, peer) || theirs.refutes(peer, own, node);
            let stance = match claims.stance_of(peer, &theirs.testimony(peer)) {
                _ if differs && self.keeps(Rule::Ancestry) => Stance::Differs,
                Stance::Denies if !self.keeps(Rule::Denial) => Stance::Behind,
                Stance::Denies if !self.keeps(Rule::TwoMustDeny) => Stance::Differs,
                stance => stance,
            };
            (peer, 0, stance)
        });
        upholds(&node, &Vec::from_iter(stances))
    }
}

fn is_rehearsed(epoch: &Epoch) -> bool {
    epoch.primary.incarnation.on_log_of(Incarnation(0)).0 >= STARTS_SKIPPED
}

impl State {
    pub(super) fn take_rehearsal(&mut self, step: Rehearsal) {
        match (step, std::mem::take(&mut self.other)) {
            (Rehearsal::Begins, Other::Snapshot(snapshot)) => {
                let State { proposals, writes, .. } = *self;
                let copy = State { proposals, writes, ..State::clone(&snapshot) };
                self.other = Other::Original(Arc::new(std::mem::replace(self, copy)));
                for node in self.members() {
                    self.node_mut(node).incarnation.0 += STARTS_SKIPPED;
                    self.restart(node);
                }
            }
            _ => self.other = Other::Snapshot(Arc::new(self.clone())),
        }
    }

    pub(super) fn progress(&self, node: NodeId) -> Progress {
        let answer = self.answer(node);
        Progress::new(answer.replicated, answer.epoch_state.witnessed)
    }

    fn ancestry(&self, node: NodeId) -> impl Iterator<Item = Epoch> {
        std::iter::successors(Some(self.disk(node).epoch_state.established), |child| {
            (child.inherits.epoch < child.number).then(|| *self.stamper(child.inherits.epoch))
        })
    }

    /// Whether a node's ancestry contradicts a peer, which may be in another history.
    fn refutes(&self, node: NodeId, theirs: &State, peer: NodeId) -> bool {
        let (progress, chosen) = (theirs.progress(peer), theirs.disk(peer).epoch_state.established);
        let mut ancestry = self.ancestry(node).map(Ancestor::from);
        ancestry.any(|it| progress.rules_out(it) || it.contradicts(chosen.into()))
    }

    fn testimony(&self, node: NodeId) -> Testimony {
        let (me, disk) = (self.peer(node), self.disk(node));
        let starts = (0..u64::BITS.into()).filter(|it| disk.starts >> it & 1 == 1);
        Testimony {
            epochs: vec![disk.epoch_state.established.number],
            starts: starts.map(|it| Incarnation(it).on_log_of(me.incarnation)).collect(),
            has_role: disk.epoch_state.established.names_log_of(me),
            is_cleared: false,
        }
    }

    /// Whether a node of the original knows a record to be durable that this rehearsal began without. A position
    /// in an epoch that the node does not know to have begun could be the rehearsal's.
    fn lacks_what_is_known_to(&self, node: NodeId, original: &State) -> bool {
        let first = self.terms.iter().find(|it| it.stamped && is_rehearsed(&it.epoch));
        let EpochState { witnessed, established, .. } = original.answer(node).epoch_state;
        first.is_some_and(|it| {
            witnessed > it.epoch.inherits && witnessed.epoch <= established.number
        })
    }
}
