//! What each step does to the disks, and what follows from it at once.

use shardline_transaction::replication::{Epoch, NodeId, RecordId};

use super::state::{Disk, Log, State, Term, bit};
use super::steps::{Act, Step};
use super::{Bounds, Fault, Rule};

impl Bounds {
    pub(super) fn take(&self, mut state: State, step: Step) -> State {
        match step {
            Step::Propose { by, parent, proposal, learner } => {
                if let Some(learner) = learner.filter(|_| !self.hasty) {
                    let index = state.terms.iter().position(|t| t.epoch == parent && t.holds);
                    catch_up(&mut state, index.expect("it has a parent"), learner);
                    fetch_rows(&mut state, learner, by);
                }
                self.promise(&mut state, by, proposal);
                let holds = parent.backup.is_none() || !self.keeps(Rule::AwaitConsent);
                state.add_term(Term { parent: Some(parent), holds, ..Term::new(proposal) });
            }
            Step::Convene { mut answered, proposal } => {
                self.promise(&mut state, proposal.primary.node, proposal);
                if !self.keeps(Rule::Unanimous) {
                    answered = proposal.backup.map_or(0, |backup| bit(backup.node));
                }
                let awaited = answered & !bit(proposal.primary.node);
                state.add_term(Term { awaited, holds: awaited == 0, ..Term::new(proposal) });
            }
            Step::In(epoch, node, act) => self.act(&mut state, epoch, node, act),
            Step::FetchRows { node, from } => fetch_rows(&mut state, node, from),
            Step::LogHandover(step) => self.take_log_handover(&mut state, step),
            Step::DropCopy(node) => state.write_disk(node, |disk| disk.copy = None),
            Step::Snapshot(node) => _ = state.snapshots.insert(node, state.node(node).disk.clone()),
            Step::StrikeTwo(faults) => self.strike_two(&mut state, faults),
            Step::Strike(node, fault) => self.strike(&mut state, node, fault),
            Step::Absence(step) => self.take_absence(&mut state, step),
            Step::Rehearsal(step) => state.take_rehearsal(step),
            Step::Mended => mend(&mut state),
        }
        (0..state.terms.len()).for_each(|index| self.settle(&mut state, index));
        self.forget(&mut state);
        state
    }

    fn promise(&self, state: &mut State, node: NodeId, proposal: Epoch) {
        state.write_disk(node, |disk| {
            disk.epoch_state.promises.retain(|_| self.keeps(Rule::KeepNotes));
            disk.epoch_state.promise(proposal);
        });
    }

    fn act(&self, state: &mut State, epoch: Epoch, node: NodeId, act: Act) {
        // Proposals that differ only in how they came about are one epoch to the nodes.
        let is_meant = |term: &Term| match act {
            Act::Consents => self.may_consent(state, term, node),
            Act::Accepts => self.may_accept(state, term, node),
            _ => term.holds,
        };
        let index = state.terms.iter().position(|term| term.epoch == epoch && is_meant(term));
        let index = index.expect("the step is possible");
        match act {
            Act::Consents | Act::Accepts => {
                let term = state.term_mut(index);
                term.awaited &= !bit(node);
                term.changed &= !bit(node);
                term.holds = term.awaited == 0;
                self.promise(state, node, epoch);
            }
            Act::Begins => {
                let mut stream = state.disk(node).copy.clone().expect("a primary has a copy");
                stream.truncate(epoch.inherits.lsn);
                stamp_one(&mut stream, &epoch);
                let term = state.term_mut(index);
                (term.stream, term.stamped) = (Some(stream), true);
            }
            Act::Writes => {
                state.writes += 1;
                stamp_one(state.term_mut(index).stream.as_mut().expect("it has begun"), &epoch);
            }
            Act::Syncs => {
                let stream = state.terms[index].stream.clone().expect("it has begun");
                state.term_mut(index).synced[0] = stream.tip();
                state.write_disk(node, |disk| {
                    disk.copy = Some(stream);
                    disk.epoch_state.advance_to(epoch);
                });
            }
            Act::Follows => follow(state, index, node),
            Act::Strays => {
                state.strays += 1;
                catch_up(state, index, node);
            }
            Act::LearnsOfSettling if !self.keeps(Rule::Tombstone) && !epoch.has_copy_on(node) => {
                let empty = Disk::empty(state.terms[0].epoch);
                state.write_disk(node, |disk| *disk = empty);
                state.restart(node);
            }
            Act::LearnsOfSettling => state.write_disk(node, |disk| disk.learn(epoch)),
            Act::Witnesses => {
                let durable = state.terms[index].on_both_disks();
                state.write_disk(node, |disk| _ = disk.epoch_state.witness(durable));
                // The time that a revert is suspected for is taken to be enough for an fsync too.
                if durable >= state.terms[index].synced[1] {
                    epoch.copies().for_each(|it| state.node_mut(it.node).is_reverted = false);
                }
            }
        }
    }

    /// The epoch's own nodes know it, though any other may have been away. If both replicas are
    /// struck, only what it inherited and what its arbiter has witnessed are still promised.
    fn strike_two(&self, state: &mut State, faults: [(NodeId, Fault); 2]) {
        let epoch = state.serving().next().expect("the step is possible").epoch;
        epoch.nodes().for_each(|node| state.write_disk(node, |disk| disk.learn(epoch)));
        if faults.iter().all(|&(node, _)| epoch.has_copy_on(node)) {
            let witnessed = epoch.arbiter.map(|it| state.disk(it.node).epoch_state.witnessed);
            state.saved = vec![epoch.inherits.max(witnessed.unwrap_or_default())];
        }
        faults.into_iter().for_each(|(node, fault)| self.strike(state, node, fault));
        (state.snapshots, state.faults) = (Default::default(), 1);
        // Or the ended epoch's last records would count as saved again.
        self.forget(state);
    }

    pub(super) fn strike(&self, state: &mut State, node: NodeId, fault: Fault) {
        let disk = match fault {
            Fault::Restart | Fault::FalseLoss => None,
            Fault::EmptyDisk | Fault::Loss => {
                Some(Disk { log: state.faults + 1, ..Disk::empty(state.terms[0].epoch) })
            }
            Fault::OldDisk | Fault::Revert => {
                state.snapshots.remove(&node).map(|disk| (*disk).clone())
            }
        };
        if let Some(bad) = disk {
            state.write_disk(node, |disk| *disk = bad);
            state.node_mut(node).is_spoilt = self.few_machines || self.overlapping;
            state.node_mut(node).is_put_back = self.put_back && fault == Fault::OldDisk;
            state.unmended = Some(node).filter(|_| !self.overlapping);
        }
        match fault {
            Fault::FalseLoss => state.node_mut(node).is_given_up = true,
            Fault::Revert => state.node_mut(node).is_reverted = true,
            _ if self.keeps(Rule::Incarnations) => state.restart(node),
            _ => {}
        }
        state.node_mut(node).lost = fault == Fault::Loss;
        state.faults += 1;
    }

    /// What a third node would take for saved, if it paired the replicas' words wrongly.
    fn mispaired(&self, state: &State, index: usize) -> Option<RecordId> {
        let own = Some(state.terms[index].synced[0]).filter(|it| *it != RecordId::default())?;
        let has_any_backup = || state.terms.iter().any(|it| it.synced[1].lsn == own.lsn);
        (!self.keeps(Rule::BothHalves) || !self.keeps(Rule::OneEpoch) && has_any_backup())
            .then_some(own)
    }

    /// Does at once what a primary does on hearing that its backup has synced. The record counts as
    /// saved even if the primary can no longer hear that, since a third node may.
    fn settle(&self, state: &mut State, index: usize) {
        if let Some(record) = self.mispaired(state, index) {
            state.save(record);
        }
        let term = &state.terms[index];
        let (epoch, saved) = (term.epoch, term.on_both_disks());
        if !term.has_begun() {
            if !self.keeps(Rule::FirstRecord) && term.synced[1] == epoch.inherits {
                state.save(epoch.inherits);
            }
            return;
        }
        let is_complete = epoch.backup.is_none_or(|backup| {
            let copy = state.disk(backup.node).copy.as_ref();
            state.may_act(backup, &epoch) && copy.is_some_and(|copy| copy.is_complete())
        });
        let floor_lags = term.stream.as_ref().is_some_and(|stream| stream.commit_point() < saved);
        let settles = !term.replicated && (is_complete || !self.keeps(Rule::KeepRows));
        state.save(saved);
        if !state.may_act(epoch.primary, &epoch) {
            return;
        }
        if floor_lags && (is_complete || !self.keeps(Rule::FloorWaits)) {
            let stream = state.term_mut(index).stream.as_mut().expect("it has begun");
            stream.settle_through(saved.lsn);
            state.write_disk(epoch.primary.node, |disk| {
                disk.copy.iter_mut().for_each(|copy| copy.settle_through(saved.lsn));
            });
        }
        if settles {
            state.term_mut(index).replicated = true;
            for copy in epoch.copies().filter(|&copy| state.is_running(copy)).collect::<Vec<_>>() {
                state.write_disk(copy.node, |disk| disk.learn(epoch));
            }
        }
    }

    /// Drops what no later step can depend on, so that equivalent states are visited once.
    fn forget(&self, state: &mut State) {
        if state.faults == self.faults && state.away.is_none() {
            (state.snapshots, state.unmended) = Default::default();
        }
        for index in (0..state.terms.len()).rev() {
            let term = &state.terms[index];
            let epoch = term.epoch;
            let open = state.nodes().any(|node| self.may_consent(state, term, node))
                || term.awaited != 0 && (term.changed == 0 || !self.keeps(Rule::Unchanged));
            let active = term.holds
                && (state.may_act(epoch.primary, &epoch) || self.may_back(state, &epoch));
            if !open && !active && !term.stamped {
                state.terms.remove(index);
                continue;
            }
            let (closes, ends) = (!open && term.parent.is_some(), !active && term.stream.is_some());
            if closes {
                state.term_mut(index).parent = None;
            }
            if ends {
                let term = state.term_mut(index);
                (term.stream, term.synced) = Default::default();
            }
        }
    }
}

/// A lost node cannot learn again what it had noted, so all the others must have.
fn mend(state: &mut State) {
    if state.unmended.take().is_some_and(|node| state.node(node).lost) {
        let replicated = state.serving().next().expect("the step is possible").epoch;
        for node in state.nodes().collect::<Vec<_>>() {
            state.write_disk(node, |disk| disk.learn(replicated));
        }
    }
}

fn copy_on(disk: &mut Disk) -> &mut Log {
    disk.copy.as_mut().expect("the node has a copy")
}

fn stamp_one(stream: &mut Log, epoch: &Epoch) {
    stream.apply_pending(None, &[]);
    stream.sequence_pending(epoch.number);
}

fn fetch_rows(state: &mut State, node: NodeId, from: NodeId) {
    if let Some((record_id, rows)) = state.rows_for(node, from) {
        state.write_disk(node, |disk| copy_on(disk).install(record_id, rows));
    }
}

fn catch_up(state: &mut State, index: usize, node: NodeId) {
    let tip = state.terms[index].stream.as_ref().map(|stream| stream.tip());
    while state.disk(node).copy.as_ref().map(|copy| copy.tip()) != tip {
        follow(state, index, node);
    }
    follow(state, index, node);
}

/// One record at a time, so a follower can be left with any part of an inherited tail.
fn follow(state: &mut State, index: usize, node: NodeId) {
    let Term { epoch, stream, .. } = &*state.terms[index].clone();
    let stream = stream.as_ref().expect("it has begun");
    state.node_mut(node).route = Some(epoch.number);
    let copy = state.disk(node).copy.as_ref();
    let Some(mut last) = copy.and_then(|copy| copy.last_shared(&stream.epoch_history())) else {
        return state
            .write_disk(node, |disk| disk.copy = Some(Log::new(stream.commit_point(), None)));
    };
    state.write_disk(node, |disk| {
        let (copy, next) = (copy_on(disk), stream.records_after(last.lsn).take(1));
        last = copy.extend(last, next).expect("records fit on after the last one shared");
        copy.settle_through(stream.commit_point().lsn.min(last.lsn));
        if last.epoch == epoch.number {
            disk.epoch_state.advance_to(*epoch);
        }
    });
    if epoch.backup == Some(state.peer(node)) {
        state.term_mut(index).synced[1] = last;
    }
}
