//! The signals that a step has sent to other sessions.
//!
//! A step can be run again unseen, but a signal cannot be taken back. So a later run finds each target
//! as the first run did, until it comes to that signal, and does not send it a second time.

use std::collections::BTreeMap;

use shardline_transaction::replication::NodeId;

use super::{Activity, Backend};

pub(super) struct Signal {
    node: NodeId,
    /// As it was just before.
    target: Activity,
    terminates: bool,
    /// It was sent by an earlier run, and this run has yet to come to it.
    pub is_ahead: bool,
}

impl Backend {
    pub(crate) fn note_signal(&self, node: NodeId, target: Activity, terminates: bool) {
        let signal = Signal { node, target, terminates, is_ahead: false };
        self.transaction.borrow_mut().signals.push(signal);
    }

    /// Says whether an earlier run has sent this signal, which then counts as this run's.
    pub(crate) fn reach_signal(&self, pid: u32, terminates: bool) -> bool {
        let signals = &mut self.transaction.borrow_mut().signals;
        let is_same =
            |it: &&mut Signal| it.is_ahead && (it.target.pid, it.terminates) == (pid, terminates);
        signals.iter_mut().find(is_same).map(|it| it.is_ahead = false).is_some()
    }

    /// Makes a list of all sessions what it would be without the signals that are still ahead.
    pub(crate) fn hide_signals_ahead(&self, sessions: &mut Vec<(NodeId, Activity)>) {
        let transaction = self.transaction.borrow();
        // The first signal to each session wins.
        let ahead = transaction.signals.iter().rev().filter(|it| it.is_ahead);
        let ahead = BTreeMap::from_iter(ahead.map(|it| ((it.node, it.target.pid), &it.target)));
        sessions.retain(|(node, it)| !ahead.contains_key(&(*node, it.pid)));
        sessions.extend(ahead.into_iter().map(|((node, _), target)| (node, target.clone())));
    }
}
