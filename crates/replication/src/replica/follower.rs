//! The receiving end of log shipping, at a backup or a learner. Only the primary knows which it is.
//!
//! A follower whose log overlaps the primary's continues from the common point. Any other starts a
//! log at the primary's commit point and acknowledges records at once, while the snapshot is
//! fetched in the background. That is why writes resume after a failover within a few fsyncs,
//! however large the partition.

use std::hash::BuildHasher;

use rustc_hash::FxBuildHasher;

use super::Replica;
use crate::context::Context;
use crate::log::Entry;
use crate::log::history::History;
use crate::log::run::RecordRun;
use crate::log::snapshot::Chunk;
use crate::message::Topic;
use crate::replica::transfer::{CANCEL, THROTTLE_LOAD, slice_bytes};
use crate::shard::Outlet;
use crate::shard::watermarks::Watermark;
use crate::timeouts::{EXPIRY, FAILURE, HEARTBEAT, SUSPICION};
use crate::{Epoch, EpochNumber, NodeId, PartitionId, Peer, RecordId, ShardId};

#[derive(Clone, Copy)]
pub(super) struct Following {
    pub epoch: Epoch,
    /// The primary's, as of its last run. Any other would pass a watermark on.
    shard: ShardId,
    /// The last record known to be on the primary's history.
    pub matched: RecordId,
    /// The last record that has come, and its checksum.
    latest: Option<(RecordId, u64)>,
    /// Whether it takes no records until the primary, which has connected anew, has seen that.
    is_paused: bool,
}

pub(super) fn checksum_of(batch: &[u8]) -> u64 {
    FxBuildHasher.hash_one(batch)
}

impl Replica {
    /// The stream that a message belongs to, unless this node is fenced off from it.
    pub(super) fn stream(&self, from: Peer, number: EpochNumber) -> Option<&Following> {
        self.following.as_ref().filter(|Following { epoch, .. }| {
            (epoch.primary, epoch.number) == (from, number) && self.epoch_state.permits(number)
        })
    }

    pub(super) fn on_lead(
        &mut self,
        cx: &mut Context,
        from: Peer,
        epoch: Epoch,
        epoch_history: &[RecordId],
        commit_point: RecordId,
    ) {
        if epoch != cx.route(self.partition) {
            return cx.redirect(from.node, self.partition);
        }
        let Some(base) = epoch_history.first() else { return };
        if epoch.primary != from || from == cx.me || !self.epoch_state.permits(epoch.number) {
            return;
        }
        let shared = self.history.as_ref().and_then(|history| {
            // This message may be older than records that have since come in the same epoch.
            let current = history.tip().epoch == epoch.number && history.tip() >= *base;
            if current { Some(history.tip()) } else { history.last_shared(epoch_history) }
        });
        match (shared, &self.history) {
            (Some(shared), Some(history)) if shared != history.tip() => cx.count("log_truncated"),
            (Some(shared), _) if shared < commit_point => cx.count("caught_up_from_log"),
            (Some(_), _) => {}
            // A new partition has no rows to fetch, and perhaps nobody to fetch them from.
            (None, _) if commit_point == RecordId::default() => {
                self.open_empty_copy(cx, commit_point)
            }
            // Nothing is lost: two complete replicas hold all up to the commit point, and this has
            // no more.
            (None, _) => self.open_copy(cx, commit_point),
        }
        let shared = shared.unwrap_or(commit_point);
        let latest = self.following.and_then(|following| following.latest);
        let shard = ShardId::FIRST;
        self.following =
            Some(Following { epoch, shard, matched: shared, latest, is_paused: false });
        self.needed_at = cx.now;
        cx.tell(from.node, self.partition, Topic::Follow { epoch: epoch.number, shared });
    }

    /// Returns None if it refuses the run.
    pub fn on_run(
        &mut self,
        cx: &mut Outlet,
        (from, shard): (Peer, ShardId),
        epoch: EpochNumber,
        run: RecordRun,
    ) -> Option<()> {
        if self.following.as_ref().is_some_and(|it| self.marking.is_sealed_in(&it.epoch)) {
            return None;
        }
        let is_open = self.stream(from, epoch).is_some_and(|stream| !stream.is_paused);
        // The primary sends it again, as if it had been lost.
        if cx.log_is_full {
            // Its log may be full too, until it hears that this replica is complete.
            if is_open {
                self.acknowledge(cx);
            }
            return None;
        }
        // A replay may have forgotten what is below the commit point, and could not fit such a run on.
        let history = self.history.as_mut().filter(|it| run.after.lsn >= it.commit_point().lsn);
        let last = history.filter(|_| is_open).and_then(|history| history.follow(run));
        let Some((last, following)) = last.zip(self.following.as_mut()) else {
            cx.tell(from.node, self.partition, Topic::Gap { epoch });
            return None;
        };
        if let Some((_, batch)) = run.iter().last() {
            let logged = match run.commit_point() <= last.lsn {
                true => run,
                false => RecordRun::new(run.after, run.epoch, last.lsn, run.records),
            };
            cx.log.append_run(self.partition, logged);
            if last > following.matched {
                following.latest = Some((last, checksum_of(batch)));
            }
        }
        (following.matched, following.shard) = (last.max(following.matched), shard);
        if last.epoch == epoch && self.epoch_state.advance_to(following.epoch) {
            self.log_epoch_state(cx);
        }
        // A node takes the catalog from any replica that it has.
        if self.partition == PartitionId::SYSTEM {
            self.history.iter_mut().for_each(History::apply_all);
        }
        self.needed_at = cx.now;
        self.acknowledge(cx);
        Some(())
    }

    /// A machine that is put back to a snapshot has to connect again. It then hears how far its
    /// followers are, before they confirm any read. An epoch that has just begun is too young for that.
    pub fn on_connection(&mut self, cx: &mut Context, peer: Peer) {
        self.note_connection(cx, peer);
        if let Some(Following { epoch, matched, latest, is_paused, .. }) = &mut self.following
            && epoch.primary == peer
            && cx.now - self.entered_at > SUSPICION
        {
            let follow = Topic::Follow { epoch: epoch.number, shared: *matched };
            cx.tell(peer.node, self.partition, follow);
            // It may since have written as many records as it has lost.
            if let Some((record_id, checksum)) = *latest {
                *is_paused = true;
                cx.tell(peer.node, self.partition, Topic::Holds { record_id, checksum });
            }
        }
    }

    /// Whether its latest acknowledgement is of this very record, and the primary could go by that. One of
    /// a later record would show that the primary has been put back to a snapshot.
    pub fn acknowledges_exactly(&self, primary: Peer, record: RecordId) -> bool {
        self.stream(primary, record.epoch).is_some_and(|it| !it.is_paused && it.matched == record)
    }

    fn acknowledge(&self, cx: &mut Outlet) {
        if let Some((Following { epoch, shard, matched, .. }, history)) =
            self.following.as_ref().zip(self.history.as_ref())
            && self.epoch_state.permits(epoch.number)
        {
            let complete = history.is_complete();
            let (partition, record_id) = (self.partition, *matched);
            let mark = Watermark { partition, epoch: epoch.number, record_id, complete };
            cx.mark_when_synced((epoch.primary.node, *shard), mark);
        }
    }

    pub(super) fn on_read_index(
        &mut self,
        cx: &mut Outlet,
        from: Peer,
        epoch: EpochNumber,
        round: u64,
    ) {
        if self.stream(from, epoch).is_some() {
            cx.has_worked = true;
            cx.tell(from.node, self.partition, Topic::ReadIndexAck { epoch, round });
        } else {
            cx.tell_route(from.node, self.partition);
        }
    }

    pub(super) fn request_snapshot(&mut self, cx: &mut Context) {
        if self.receiver.is_under_way() && cx.now - self.rows_at > EXPIRY {
            self.give_up_rows(cx);
        }
        if self.reservation.is_waiting {
            return;
        }
        // Recovery asks more nodes than the primary, and this request must not displace that one.
        if let Some(Following { epoch, .. }) = self.following.filter(|_| !self.is_fetching())
            && !(cx.load > THROTTLE_LOAD
                && epoch.backup == Some(cx.me)
                // A busy new backup clears the failover's backlog first.
                && cx.now - self.entered_at < FAILURE)
        {
            self.request_snapshot_from(cx, &[epoch.primary.node]);
        }
        if let Some(base) = self.history.as_ref().map(History::base)
            && cx.now - self.detour_at >= HEARTBEAT
            && let Some(source) = self.faster_source(cx)
        {
            self.detour_at = cx.now;
            cx.tell(source, self.partition, Topic::WantSnapshot { base });
        }
    }

    /// A slow or lost primary can be failed over only once its backup is complete. So if the replica
    /// that it took over from is well, the rows should come from there.
    fn faster_source(&self, cx: &mut Context) -> Option<NodeId> {
        let Following { epoch, .. } = self.following?;
        let (primary, former) = (epoch.primary.node, cx.replicated(self.partition));
        let source = former.copies().find(|it| !epoch.has_copy_on(it.node))?;
        let is_needed = epoch.backup == Some(cx.me)
            && !self.history.as_ref()?.is_complete()
            && !self.receiver.is_catching_up()
            && (!self.receiver.is_under_way() || self.rows_from == Some(primary))
            && (cx.excludes(primary) && !cx.absences.expects_soon(source, self.entered_at, cx.now)
                || self.is_failed(cx, epoch.primary));
        let source = source.node;
        (is_needed && cx.live(source).is_some() && !cx.excludes(source)).then_some(source)
    }

    pub(super) fn request_snapshot_from(&mut self, cx: &mut Context, nodes: &[NodeId]) {
        if let Some(history) = self.history.as_ref().filter(|history| !history.is_complete())
            && !self.receiver.is_under_way()
            && cx.now - self.rows_at >= HEARTBEAT
        {
            self.rows_at = cx.now;
            for &node in nodes {
                cx.tell(node, self.partition, Topic::WantSnapshot { base: history.base() });
            }
        }
    }

    /// The sender has few transfers under way, so one that is of no use must be told so at once.
    pub(super) fn on_chunk(&mut self, cx: &mut Context, from: Peer, chunk: Chunk) {
        let (partition, snapshot, index, load) =
            (self.partition, chunk.snapshot, chunk.index, cx.load);
        let cancel = Topic::ChunkSynced { snapshot, index: CANCEL, load };
        self.abandon_copy_if_overdrawn(cx);
        if self.reservation.is_waiting {
            return cx.tell(from.node, partition, cancel);
        }
        let is_faster = self.faster_source(cx) == Some(from.node);
        let Some(history) = self.history.as_mut().filter(|history| !history.is_complete()) else {
            return cx.tell_when_synced(from.node, partition, cancel);
        };
        if !self.receiver.has(&chunk) {
            // Several nodes may answer a call for rows; the first keeps its turn.
            if index == 0 && self.receiver.is_under_way() && !is_faster {
                return cx.tell(from.node, partition, cancel);
            }
            if !self.receiver.take(&chunk, history) {
                // From its primary, it may only have overtaken a record or another chunk.
                let is_led = self.following.is_some_and(|stream| stream.epoch.primary == from);
                if !is_led && !self.is_fetching() {
                    cx.tell(from.node, partition, cancel);
                }
                return;
            }
            if !chunk.last {
                cx.log.append(&Entry::Chunk(partition, chunk));
            }
            (self.rows_at, self.needed_at, self.rows_from) = (cx.now, cx.now, Some(from.node));
        }
        cx.tell_when_synced(from.node, partition, Topic::ChunkSynced { snapshot, index, load });
    }

    /// Applies a slice of the records that came while the rows did. Returns whether there are more.
    pub fn catch_up(&mut self, cx: &mut Outlet) -> bool {
        let Some(history) = self.history.as_mut().filter(|_| self.receiver.is_catching_up()) else {
            return false;
        };
        (self.rows_at, self.needed_at) = (cx.now, cx.now);
        if let Some(last) = self.receiver.catch_up(history, slice_bytes(cx)) {
            cx.log.append(&Entry::Chunk(self.partition, last));
            cx.count("snapshot_installed");
            self.acknowledge(cx);
        } else {
            cx.count("catch_up_yielded");
        }
        self.receiver.is_catching_up()
    }
}
