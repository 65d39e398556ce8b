//! A recovery's leader that has only the log hands that to a replica that has the rows, which then leads instead.
//!
//! Such a leader was a new backup, and may have waited because its node has no room for the rows. The log is
//! also far smaller. The receiver takes the records just as a learner would from the primary that wrote
//! them, and acknowledges none. So this reaches no state that a late message could not, and recovery's rules stand.
//!
//! A replica that cannot take them, as after it has promised a later epoch, is asked for its rows in the end.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::Replica;
use crate::context::Context;
use crate::log::run::RecordRun;
use crate::message::Topic;
use crate::timeouts::EXPIRY;
use crate::{ClusterVersion, Epoch, NodeId, RecordId, Time};

/// In one message.
const MOST_CHUNKS: usize = 16;

/// Since cluster version 6.
#[derive(Debug, Deserialize, Serialize)]
pub(crate) enum HandoverTopic<'a> {
    /// The sender's log ends in this epoch. The runs go on from where the receiver has said, if it has.
    Log {
        epoch: Box<Epoch>,
        epoch_history: Vec<RecordId>,
        #[serde(borrow)]
        runs: Vec<RecordRun<'a>>,
    },
    /// From a complete replica: its last record in that log. None if it can take no records.
    Shared(Option<RecordId>),
}

/// What each complete replica has last said, and since when.
pub(super) type Receivers = BTreeMap<NodeId, (Option<RecordId>, Time)>;

impl Replica {
    /// At the leader. Returns the nodes that are to be asked for their rows, or None if that is all.
    pub(super) fn offer_log(&self, cx: &mut Context) -> Option<BTreeSet<NodeId>> {
        let receivers = &self.recovery.as_ref()?.receivers;
        for node in Vec::from_iter(cx.directory.members().keys().copied()) {
            self.send_log(cx, node, None)?;
        }
        let stuck = receivers.iter().filter(|(_, (_, since))| cx.now - *since > EXPIRY);
        Some(stuck.map(|(&node, _)| node).collect())
    }

    fn send_log(&self, cx: &mut Context, to: NodeId, mut after: Option<RecordId>) -> Option<()> {
        let (history, epoch) = (self.history.as_ref()?, Box::new(self.epoch_state.established));
        if history.tip().epoch != epoch.number || cx.version() < ClusterVersion::RELEASE_0_6 {
            return None;
        }
        let (mut runs, mut room) = (Vec::new(), MOST_CHUNKS * cx.config.chunk_bytes);
        while let Some(at) = after.filter(|&it| history.contains(it) && it != history.tip()) {
            let (run, end) = history.run_after(at, room);
            room = room.saturating_sub(run.records.len());
            after = Some(end).filter(|_| room > 0);
            runs.push(run);
        }
        let log = HandoverTopic::Log { epoch, epoch_history: history.epoch_history(), runs };
        cx.tell(to, self.partition, Topic::Handover(log));
        Some(())
    }

    pub(super) fn on_handover(&mut self, cx: &mut Context, from: NodeId, topic: HandoverTopic) {
        match topic {
            HandoverTopic::Log { epoch, epoch_history, runs } => {
                if self.history.as_ref().is_some_and(|it| it.is_complete()) {
                    let shared = self.take_log(cx, *epoch, &epoch_history, &runs);
                    let reply = Topic::Handover(HandoverTopic::Shared(shared));
                    cx.tell_when_synced(from, self.partition, reply);
                }
            }
            HandoverTopic::Shared(shared) => {
                let Some((recovery, history)) = self.recovery.as_mut().zip(self.history.as_ref())
                else {
                    return;
                };
                recovery.ask(from);
                let known = recovery.receivers.get(&from).map(|it| it.0);
                // Offers are repeated, but only one answer to them leads to more records.
                if known.is_none_or(|it| shared > it) {
                    recovery.receivers.insert(from, (shared, cx.now));
                } else if shared != known.flatten() || cx.now < recovery.resend_log_at {
                    return;
                }
                recovery.resend_log_at = cx.now + EXPIRY / 8;
                if shared.is_some_and(|it| it != history.tip()) {
                    self.send_log(cx, from, shared);
                }
            }
        }
    }

    fn take_log(
        &mut self,
        cx: &mut Context,
        epoch: Epoch,
        epoch_history: &[RecordId],
        runs: &[RecordRun],
    ) -> Option<RecordId> {
        let is_free =
            self.leader.is_none() && !self.marking.is_sealed_in(&epoch) && !cx.log_is_full;
        let may_follow =
            epoch == cx.route(self.partition) && self.epoch_state.permits(epoch.number);
        let history = self.history.as_mut().filter(|_| is_free && may_follow)?;
        self.following.take_if(|it| it.epoch.number < epoch.number);
        self.needed_at = cx.now;
        // It may have restarted, and forgotten that its last records came from a later primary.
        let is_behind = epoch_history.last().is_some_and(|&tip| history.tip() < tip);
        for &run in runs.iter().filter(|_| is_behind) {
            let fits = run.after.lsn >= history.commit_point().lsn
                && run.epoch <= epoch.number
                && run.commit_point() <= run.after.lsn;
            if !fits || history.follow(run).is_none() {
                break;
            }
            cx.log.append_run(self.partition, run);
            cx.count("recovery_took_log");
        }
        let shared = history.last_shared(epoch_history);
        if history.tip().epoch == epoch.number && self.epoch_state.advance_to(epoch) {
            self.log_epoch_state(cx);
        }
        shared
    }
}
