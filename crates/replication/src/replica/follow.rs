//! The other end of the stream, at a backup or a learner. Only the primary knows the difference.
//!
//! A follower whose log meets the primary's carries on from there. Any other starts a log at the
//! primary's floor and vouches for it at once, while the rows are fetched behind. That is why
//! writes resume after a failover in the time of a few syncs, however large the partition.

use std::time::Duration;

use super::{RETRY, Replica};
use crate::context::Context;
use crate::image::{Assembly, Chunk};
use crate::log::{Entry, Run};
use crate::message::Topic;
use crate::transfer::{EASY_LOAD, ENOUGH, slice_bytes};
use crate::{Epoch, EpochNumber, NodeId, Peer, Stamp};

/// An image that has made no progress for this long is given up.
const IMAGE_PATIENCE: Duration = Duration::from_secs(2);
/// A busy node that has just become a backup first helps with the work that the failure held up.
const BACKLOG: Duration = Duration::from_millis(700);

#[derive(Clone, Copy)]
pub(super) struct Following {
    pub epoch: Epoch,
    /// The last record known to be on the primary's history.
    matched: Stamp,
}

impl Replica {
    /// The stream that a message belongs to, unless this node is fenced off from it.
    fn stream(&self, from: Peer, number: EpochNumber) -> Option<Following> {
        self.following.filter(|Following { epoch, .. }| {
            (epoch.primary, epoch.number) == (from, number) && self.standing.permits(number)
        })
    }

    pub(super) fn on_lead(
        &mut self,
        cx: &mut Context,
        from: Peer,
        epoch: Epoch,
        lineage: &[Stamp],
        floor: Stamp,
    ) {
        if epoch != cx.route(self.partition) {
            return cx.redirect(from.node, self.partition);
        }
        let Some(base) = lineage.first() else { return };
        if epoch.primary != from || from == cx.me || !self.standing.permits(epoch.number) {
            return;
        }
        let shared = self.history.as_ref().and_then(|history| {
            // This message may be older than records that have since come in the same epoch.
            let current = history.tip().epoch == epoch.number && history.tip() >= *base;
            if current { Some(history.tip()) } else { history.last_shared(lineage) }
        });
        match (shared, &self.history) {
            (Some(shared), Some(history)) if shared != history.tip() => cx.count("branch dropped"),
            (Some(shared), _) if shared < floor => cx.count("caught up from the log"),
            (Some(_), _) => {}
            // Nothing is lost: two complete copies hold all up to the floor, and this has no more.
            (None, _) => self.open_copy(cx, floor),
        }
        let shared = shared.unwrap_or(floor);
        self.following = Some(Following { epoch, matched: shared });
        self.needed_at = cx.now;
        cx.tell(from.node, self.partition, Topic::Follow { epoch: epoch.number, shared });
    }

    pub(super) fn on_append(&mut self, cx: &mut Context, from: Peer, epoch: EpochNumber, run: Run) {
        let stream = self.stream(from, epoch).zip(self.history.as_mut());
        let Some((following, history)) = stream else {
            return cx.tell(from.node, self.partition, Topic::Gap { epoch });
        };
        let Some(last) = history.extend(run.after, run.iter()) else {
            return cx.tell(from.node, self.partition, Topic::Gap { epoch });
        };
        let floor = run.floor.min(last.position);
        history.raise_floor(floor);
        history.forget_through(floor);
        if !run.records.is_empty() {
            cx.log.append(&Entry::Records(self.partition, Run { floor, ..run }));
        }
        if last.epoch == epoch && self.standing.reach(following.epoch) {
            self.log_standing(cx);
        }
        self.following = Some(Following { matched: last.max(following.matched), ..following });
        self.needed_at = cx.now;
        self.vouch(cx);
    }

    fn vouch(&self, cx: &mut Context) {
        if let Some((Following { epoch, matched }, history)) =
            self.following.zip(self.history.as_ref())
            && self.standing.permits(epoch.number)
        {
            let complete = history.is_complete();
            let synced = Topic::Synced { epoch: epoch.number, stamp: matched, complete };
            cx.tell_when_synced(epoch.primary.node, self.partition, synced);
        }
    }

    pub(super) fn on_check(
        &mut self,
        cx: &mut Context,
        from: Peer,
        epoch: EpochNumber,
        round: u64,
    ) {
        if self.stream(from, epoch).is_some() {
            cx.pacer.has_worked = true;
            cx.tell(from.node, self.partition, Topic::Confirm { epoch, round });
        } else {
            cx.redirect(from.node, self.partition);
        }
    }

    pub(super) fn ask_for_rows(&mut self, cx: &mut Context) {
        if self.assembly.is_under_way() && cx.now - self.rows_at > IMAGE_PATIENCE {
            self.assembly = Assembly::default();
        }
        // A reunion asks more nodes than the primary, and must not lose its turn to this.
        if let Some(Following { epoch, .. }) = self.following.filter(|_| !self.is_fetching())
            && !(cx.load > EASY_LOAD
                && epoch.backup == Some(cx.me)
                && cx.now - self.entered_at < BACKLOG)
        {
            self.ask_nodes_for_rows(cx, &[epoch.primary.node]);
        }
    }

    pub(super) fn ask_nodes_for_rows(&mut self, cx: &mut Context, nodes: &[NodeId]) {
        if let Some(history) = self.history.as_ref().filter(|history| !history.is_complete())
            && !self.assembly.is_under_way()
            && cx.now - self.rows_at >= RETRY
        {
            self.rows_at = cx.now;
            for &node in nodes {
                cx.tell(node, self.partition, Topic::WantRows { base: history.base() });
            }
        }
    }

    /// The sender has few transfers under way, so one that is of no use must be told so at once.
    pub(super) fn on_chunk(&mut self, cx: &mut Context, from: Peer, chunk: Chunk) {
        let (partition, image, index, load) = (self.partition, chunk.image, chunk.index, cx.load);
        let enough = Topic::ChunkSynced { image, index: ENOUGH, load };
        let Some(history) = self.history.as_mut().filter(|history| !history.is_complete()) else {
            return cx.tell_when_synced(from.node, partition, enough);
        };
        if !self.assembly.has(&chunk) {
            // Several nodes may answer a call for rows; the first keeps its turn.
            if index == 0 && self.assembly.is_under_way() {
                return cx.tell(from.node, partition, enough);
            }
            if !self.assembly.take(&chunk, history) {
                // From its primary, it may only have overtaken a record or another chunk.
                let is_led = self.following.is_some_and(|stream| stream.epoch.primary == from);
                if !is_led && !self.is_fetching() {
                    cx.tell(from.node, partition, enough);
                }
                return;
            }
            if !chunk.last {
                cx.log.append(&Entry::Chunk(partition, chunk));
            }
            (self.rows_at, self.needed_at) = (cx.now, cx.now);
        }
        cx.tell_when_synced(from.node, partition, Topic::ChunkSynced { image, index, load });
    }

    /// Applies a slice of the records that came while the rows did. Returns whether there are more.
    pub fn catch_up(&mut self, cx: &mut Context) -> bool {
        let Some(history) = self.history.as_mut().filter(|_| self.assembly.is_catching_up()) else {
            return false;
        };
        (self.rows_at, self.needed_at) = (cx.now, cx.now);
        if let Some(last) = self.assembly.catch_up(history, slice_bytes(cx)) {
            cx.log.append(&Entry::Chunk(self.partition, last));
            cx.count("rows copied");
            self.vouch(cx);
        }
        self.assembly.is_catching_up()
    }
}
