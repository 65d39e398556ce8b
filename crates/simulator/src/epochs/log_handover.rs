//! A copy that has only the log sends that to those that have the rows; see `replica/log_handover.rs`.
//!
//! Any such copy may do so at any time, whether or not it leads a reunion. One offer is made in a run.

use std::sync::Arc;

use shardline_transaction::replication::{Epoch, NodeId};

use super::state::{Disk, Log, State};
use super::steps::Step;
use super::{Bounds, Rule};

/// A log as it was sent, and the epoch in which it ends.
pub type Offer = Arc<(Epoch, Log)>;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum LogHandover {
    Offer(NodeId),
    /// One record at a time, so the receiver can be left with any part.
    Take(NodeId),
}

impl Bounds {
    pub(super) fn list_log_handovers(&self, state: &State, steps: &mut Vec<Step>) {
        let possible = |node| match &state.offer {
            None => offer_of(state.disk(node)).map(|_| LogHandover::Offer(node)),
            Some(offer) => self.may_take(state, node, offer).then_some(LogHandover::Take(node)),
        };
        steps.extend(state.nodes().filter_map(possible).map(Step::LogHandover));
    }

    fn may_take(&self, state: &State, node: NodeId, offer: &Offer) -> bool {
        let ((epoch, log), Disk { epoch_state, copy, .. }) = (&**offer, state.disk(node));
        let may_follow = epoch_state.permits(epoch.number) && !state.has_left(node, epoch);
        let can_continue = |copy: &Log| {
            (may_follow && copy.tip() < log.tip() || !self.keeps(Rule::TakeOnlyLater))
                && copy.last_shared(&log.epoch_history()).is_some_and(|it| it != log.tip())
        };
        epoch.primary != state.peer(node)
            && copy.as_ref().is_some_and(|copy| copy.is_complete() && can_continue(copy))
    }

    pub(super) fn take_log_handover(&self, state: &mut State, step: LogHandover) {
        let node = match step {
            LogHandover::Offer(node) => return state.offer = offer_of(state.disk(node)),
            LogHandover::Take(node) => node,
        };
        let (epoch, log) = &*state.offer.clone().expect("the step is possible");
        let route = &mut state.node_mut(node).route;
        *route = (*route).max(Some(epoch.number));
        state.write_disk(node, |disk| {
            let copy = disk.copy.as_mut().expect("the receiver has a copy");
            let shared = copy.last_shared(&log.epoch_history()).expect("it can continue");
            if let Some(last) = copy.extend(shared, log.records_after(shared.lsn).take(1)) {
                let settled =
                    if self.keeps(Rule::TakeUnsettled) { log.commit_point() } else { last };
                copy.settle_through(settled.lsn.min(last.lsn));
            }
            if copy.tip().epoch == epoch.number {
                disk.epoch_state.advance_to(*epoch);
            }
        });
    }
}

fn offer_of(Disk { epoch_state, copy, .. }: &Disk) -> Option<Offer> {
    let epoch = epoch_state.established;
    let log = copy.as_ref().filter(|it| !it.is_complete() && it.tip().epoch == epoch.number)?;
    Some(Arc::new((epoch, log.clone())))
}
