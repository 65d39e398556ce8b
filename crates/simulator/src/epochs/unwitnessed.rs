//! Two nodes of three go on without the third, and are then put back to snapshots from that time.
//!
//! The model has no clock. So the third's absence begins when both replicas have marked their disks, and
//! earlier snapshots, of which nothing is promised, are left out.

use shardline_transaction::replication::{Epoch, NodeId};

use super::state::{State, bit};
use super::steps::{Act, Step};
use super::{Bounds, Fault, Rule};

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub enum Mark {
    #[default]
    Absent,
    Unwitnessed,
    AwaitingThird,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Absence {
    Begins(NodeId),
    /// Rightly or wrongly, a replica takes its partner to have ended.
    Seals(NodeId),
    EndsInOrder(NodeId),
    Crashes(NodeId),
    /// The third returns, and finds two old disks.
    EndsInPuttingBack,
}

impl Bounds {
    /// Adds its steps, and takes out those that the absence and the seals rule out.
    pub(super) fn list_absence(&self, state: &State, steps: &mut Vec<Step>) {
        let Some(away) = state.away else {
            for term in state.serving().filter(|_| state.faults == 0) {
                let third = state.nodes().filter(|&node| !term.epoch.has_copy_on(node));
                steps.extend(third.map(|node| Step::Absence(Absence::Begins(node))));
            }
            return;
        };
        steps.retain(|step| self.is_possible_without(state, away, step));
        let mut add = |step| steps.push(Step::Absence(step));
        for node in state.nodes().filter(|&node| node != away) {
            if may_seal(state, node) {
                add(Absence::Seals(node));
            }
            if state.faults < self.faults {
                add(Absence::EndsInOrder(node));
                add(Absence::Crashes(node));
            }
        }
        if state.snapshots.len() == 2 {
            add(Absence::EndsInPuttingBack);
        }
        let uncopied = state.nodes().filter(|it| *it != away && !state.snapshots.contains_key(it));
        steps.extend(uncopied.map(Step::Snapshot));
    }

    fn is_possible_without(&self, state: &State, away: NodeId, step: &Step) -> bool {
        let awaits_third = |node| state.disk(node).mark == Mark::AwaitingThird;
        match *step {
            Step::Propose { by, learner, .. } => by != away && learner != Some(away),
            Step::Convene { answered, .. } => {
                answered & bit(away) == 0
                    && !(self.keeps(Rule::AwaitThird) && state.nodes().any(awaits_third))
            }
            Step::In(_, node, Act::Begins | Act::Writes | Act::Follows | Act::Consents)
                if state.node(node).is_sealed =>
            {
                !self.keeps(Rule::SealBinds)
            }
            Step::In(_, node, _) | Step::DropCopy(node) => node != away,
            Step::FetchRows { node, from } => node != away && from != away,
            _ => false,
        }
    }

    pub(super) fn take_absence(&self, state: &mut State, step: Absence) {
        let mark = |state: &mut State, node, mark| state.write_disk(node, |disk| disk.mark = mark);
        match step {
            Absence::Begins(away) => {
                state.away = Some(away);
                for node in state.members().filter(|&it| it != away && self.keeps(Rule::Mark)) {
                    mark(state, node, Mark::Unwitnessed);
                }
            }
            Absence::Seals(node) => {
                mark(state, node, Mark::Absent);
                state.node_mut(node).is_sealed = true;
            }
            Absence::EndsInOrder(node) => {
                if let Some(epoch) = own_epoch(state, node) {
                    if needs_arbiter(state, node) || !self.keeps(Rule::SealNeedsArbiter) {
                        mark(state, node, Mark::Absent);
                    } else if !epoch.copies().all(|it| state.is_running(it)) {
                        mark(state, node, Mark::AwaitingThird);
                    }
                }
                self.take_absence(state, Absence::Crashes(node));
            }
            Absence::Crashes(node) => {
                state.restart(node);
                state.faults += 1;
            }
            Absence::EndsInPuttingBack => {
                for node in Vec::from_iter(state.snapshots.keys().copied()) {
                    self.strike(state, node, Fault::OldDisk);
                }
                (state.away, state.faults) = (None, self.faults);
            }
        }
    }
}

/// The epoch in which a node is a replica, in its present incarnation.
fn own_epoch(state: &State, node: NodeId) -> Option<Epoch> {
    let epoch = state.disk(node).epoch_state.established;
    epoch.copies().any(|it| it == state.peer(node)).then_some(epoch)
}

fn needs_arbiter(state: &State, node: NodeId) -> bool {
    let known = &state.disk(node).epoch_state;
    known.promises.iter().chain([&known.established]).all(|it| it.arbiter.is_some())
}

/// A snapshot may lack what was on its way as the disk was sealed. That is within the last second.
fn may_seal(state: &State, node: NodeId) -> bool {
    let mut led = state.terms.iter().filter(|it| it.epoch.primary == state.peer(node));
    state.disk(node).mark == Mark::Unwitnessed
        && own_epoch(state, node).is_some()
        && needs_arbiter(state, node)
        && led.all(|term| term.stream.as_ref().is_none_or(|it| it.tip() == term.synced[0]))
}

impl State {
    pub fn is_last_disk(&self, node: NodeId) -> bool {
        let epoch = self.disk(node).epoch_state.established;
        let is_lost = |it| self.node(it).lost || self.node(it).is_given_up;
        epoch.has_copy_on(node)
            && epoch.backup.is_some()
            && epoch.nodes().all(|it| it == node || is_lost(it))
    }

    /// As `may_have_old_log`: a mark counts unless a replica has run all along.
    pub fn is_in_doubt(&self, node: NodeId) -> bool {
        let disk = self.disk(node);
        disk.mark == Mark::Unwitnessed
            && !disk.epoch_state.established.copies().any(|it| self.is_running(it))
    }
}
