//! A node's part in one partition: as primary, backup, arbiter, learner or retired replica.
//!
//! - [`primary`] and [`follower`] are the two ends of log shipping, and [`transfer`] sends
//!   snapshots.
//! - [`failover`] replaces one epoch by the next.
//! - [`readmission`] takes back a replica that returns soon after one.
//! - [`room`] keeps a new replica from rows that its node has no memory for.
//! - [`switchover`] turns a wanted placement into planned changes of epoch.
//! - [`recovery`] restarts a partition whose epoch has lost its majority, and [`log_handover`] spares its leader the rows.
//! - [`witness`] lets recovery notice that both replicas' disks are stale, and [`unwitnessed`] that they may be.
//!
//! One rule orders disk and network throughout: a message that acknowledges anything on disk leaves
//! only after the log has fsynced everything appended before it.

mod attest;
mod failover;
mod follower;
mod log_handover;
mod primary;
mod readmission;
mod recovery;
mod revert;
mod room;
pub(crate) mod stocking;
mod switchover;
pub(crate) mod transfer;
mod unwitnessed;
mod witness;

pub use attest::{LogPosition, PrimaryLink};
pub(crate) use log_handover::HandoverTopic;
pub use primary::Barrier;
pub(crate) use primary::Leader;
pub(crate) use room::RoomTopic;

use shardline_store::Rows;

use crate::context::{Context, LocalRef};
use crate::files::lost::LostFiles;
use crate::log::history::History;
use crate::log::snapshot::{Chunk, SnapshotReader, SnapshotReceiver};
use crate::log::{Entry, RedoPoint};
use crate::message::Topic;
use crate::shard::watermarks::Watermark;
use crate::shard::{Local, Outlet};
use crate::timeouts::{ABSENCE, FAILOVER, HEARTBEAT};
use crate::{
    ClusterVersion, CopyState, CopyStatus, DiskState, Epoch, EpochState, NodeId, PartitionId, Peer,
    RecordId, Time,
};

pub(crate) type Replicas = crate::ByPartition<Replica>;

pub(crate) struct Replica {
    pub partition: PartitionId,
    pub epoch_state: EpochState,
    pub history: Option<History>,
    pub receiver: SnapshotReceiver,
    /// The offset from which the log fully describes this replica.
    pub redo_point: RedoPoint,
    pub leader: Option<primary::Leader>,
    /// Whether it has led since the archive last took all its records.
    pub owes_archive: bool,
    /// Whether its rows name a file that the node has no sound copy of.
    pub lacks_files: bool,
    pub lost_files: LostFiles,
    following: Option<follower::Following>,
    proposal: Option<failover::Proposal>,
    absentee: Option<readmission::Absentee>,
    reservation: room::Reservation,
    search: Option<room::Search>,
    recovery: Option<recovery::Recovery>,
    marking: unwitnessed::Marking,
    /// When this node learnt of the current epoch.
    pub entered_at: Time,
    /// Since when its partner has been suspected.
    suspected_at: Option<Time>,
    reverts: revert::Reverts,
    /// When its replica was last of use, and when it last got or asked for rows.
    needed_at: Time,
    rows_at: Time,
    /// Who sent the last rows, and when it last asked for them in place of a slow primary's.
    rows_from: Option<NodeId>,
    detour_at: Time,
    reannounced_at: Time,
    /// Where its log ended at the last tick.
    ticked_tip: RecordId,
}

impl Replica {
    pub fn new(partition: PartitionId, epoch_state: EpochState, cx: &Local) -> Replica {
        let now = cx.now;
        Replica {
            partition,
            epoch_state,
            history: None,
            receiver: SnapshotReceiver::default(),
            redo_point: cx.log.redo_point(),
            leader: None,
            owes_archive: false,
            lacks_files: false,
            lost_files: LostFiles::default(),
            following: None,
            proposal: None,
            absentee: None,
            reservation: room::Reservation::default(),
            search: None,
            recovery: None,
            marking: unwitnessed::Marking::default(),
            entered_at: now,
            suspected_at: None,
            reverts: revert::Reverts::default(),
            needed_at: now,
            rows_at: Time::default(),
            rows_from: None,
            detour_at: Time::default(),
            reannounced_at: now,
            ticked_tip: RecordId::default(),
        }
    }

    /// Handles a message of which [`Topic::is_shipping`] holds.
    pub fn handle_shipping(&mut self, cx: &mut Outlet, from: Peer, topic: Topic) {
        let partition = self.partition;
        match topic {
            Topic::Run { epoch, shard, run } => _ = self.on_run(cx, (from, shard), epoch, run),

            Topic::Synced { epoch, record_id, complete } => {
                self.on_synced(cx, from, Watermark { partition, epoch, record_id, complete });
            }
            Topic::ReadIndex { epoch, round } => self.on_read_index(cx, from, epoch, round),
            Topic::ReadIndexAck { epoch, round } => self.on_read_index_ack(cx, from, epoch, round),
            _ => unreachable!("any other topic needs the node's state"),
        }
    }

    pub fn handle(&mut self, cx: &mut Context, from: Peer, topic: Topic) {
        match topic {
            Topic::Lead { epoch, to, epoch_history, commit_point } if to == cx.me.incarnation => {
                self.on_lead(cx, from, *epoch, &epoch_history, commit_point);
            }
            Topic::Follow { epoch, shared } => {
                self.on_follow(&mut cx.outlet(), from, epoch, shared)
            }
            Topic::Append { .. } => {}
            Topic::Gap { epoch } => self.on_gap(&mut cx.outlet(), from, epoch),
            Topic::Run { .. }
            | Topic::Synced { .. }
            | Topic::ReadIndex { .. }
            | Topic::ReadIndexAck { .. } => self.handle_shipping(&mut cx.outlet(), from, topic),
            Topic::Witness(durable) => self.on_witness(cx, from, durable),
            Topic::Witnessed(durable) => self.on_witnessed(cx, from, durable),
            Topic::Chunk(chunk) => self.on_chunk(cx, from, chunk),
            Topic::Backlog(run, through) => self.on_backlog(cx, run, through),
            Topic::Propose { parent, proposal } => self.on_propose(cx, from, *parent, *proposal),
            Topic::Room(topic) => self.on_room_topic(cx, from, topic),
            Topic::Handover(topic) => self.on_handover(cx, from.node, topic),
            Topic::Move(target) => self.on_move(cx, target),
            Topic::RecoveryQuery => self.on_recovery_query(cx, from),
            Topic::RecoveryReply { answer, serving } => {
                self.on_recovery_reply(cx, from, *answer, serving)
            }
            Topic::PutBackReply { answer, serving } => self.on_recovery_reply(
                cx,
                from,
                DiskState { is_put_back: true, ..*answer },
                serving,
            ),
            Topic::Holds { record_id, checksum } => self.on_holds(cx, record_id, checksum),
            Topic::LossOrdered(nodes) => cx.take_loss_order(nodes),
            Topic::StartRecovery => self.on_start_recovery(cx, from),
            Topic::RecoveryPropose { proposal, answer } => {
                self.on_recovery_propose(cx, from, *proposal, &answer)
            }
            Topic::RecoveryAck { proposal, accepted } => {
                self.on_recovery_ack(cx, from, *proposal, accepted);
            }
            // For an earlier incarnation, or handled by the node before it gets here.
            Topic::Lead { .. }
            | Topic::Chosen(_)
            | Topic::Locate { .. }
            | Topic::WillRelay { .. }
            | Topic::WantSnapshot { .. }
            | Topic::Pace { .. }
            | Topic::Files(_)
            | Topic::ChunkSynced { .. } => {}
        }
    }

    /// Runs the timers. Returns whether something is under way that needs them again soon.
    pub fn tick(&mut self, cx: &mut Context) -> bool {
        let epoch = cx.route(self.partition);
        if epoch.copies().any(|peer| peer == cx.me) {
            for node in epoch.nodes().filter(|&node| node != cx.local.me.node) {
                cx.detector.watch(node, cx.now);
            }
        }
        self.reannounce(cx);
        self.rule_out_revert(cx);
        self.consider_failover(cx);
        self.repeat_proposal(cx);
        self.rest_if_idle(cx);
        self.flush(&mut cx.outlet());
        self.report_to_witness(cx);
        self.review_mark(cx);
        self.review_search(cx);
        self.hand_over_if_unfit(cx);
        self.hand_over_for_restart(cx);
        self.drive_switchover(cx);
        self.review_reservation(cx);
        self.request_snapshot(cx);
        self.consider_recovery(cx);
        self.proposal.is_some()
            || self.suspected_at.is_some_and(|since| cx.now - since < HEARTBEAT)
            || self.leader.as_ref().is_some_and(|leader| leader.switchover.is_some())
    }

    /// The commit point comes only with the next record. A follower does not wait for that for ever,
    /// so that idle replicas have the same rows.
    fn rest_if_idle(&mut self, cx: &Local) {
        let is_followed = self.is_open() && self.leader.iter().any(|it| it.backup.is_some());
        if let Some(history) = &mut self.history
            && std::mem::replace(&mut self.ticked_tip, history.tip()) == history.tip()
        {
            history.apply_all();
            history.shrink();
            if is_followed {
                history.announce_commit_point(cx.clock.get());
            }
        }
    }

    /// Until an epoch is fully replicated, nodes that know it was chosen keep telling its members.
    fn reannounce(&mut self, cx: &mut Context) {
        let epoch = cx.route(self.partition);
        if epoch.number > cx.replicated(self.partition).number
            && cx.now - self.reannounced_at >= HEARTBEAT
        {
            self.reannounced_at = cx.now;
            epoch.nodes().for_each(|node| cx.redirect(node, self.partition));
        }
    }

    /// Rows are dropped only once the latest epoch has two complete replicas elsewhere.
    pub fn consider_retiring(&mut self, cx: &mut Context, is_unwanted: bool) {
        // It is kept so that it can catch up by the log, if it is wanted back.
        let is_useless = self.history.as_ref().is_some_and(|it| !it.is_complete())
            && self.following.is_none()
            && self.recovery.is_none();
        let is_in_the_way = is_unwanted || is_useless || cx.log_is_full;
        let kept_for = if is_in_the_way { FAILOVER } else { ABSENCE * 3 / 2 };
        let epochs = [cx.route(self.partition), cx.replicated(self.partition)];
        if epochs.iter().any(|epoch| epoch.has_copy_on(cx.me.node)) {
            self.needed_at = cx.now;
        } else if self.history.is_some()
            && cx.now - self.needed_at > kept_for
            && self.is_superseded(cx)
        {
            cx.count("replica_retired");
            self.drop_copy(cx);
        }
    }

    fn is_superseded(&self, cx: &Context) -> bool {
        let replicated = cx.replicated(self.partition);
        self.epoch_state.permits(replicated.number)
            && cx.route(self.partition).number == replicated.number
            && !replicated.has_copy_on(cx.me.node)
    }

    /// Whether the directory says all that there is to remember.
    pub fn is_obsolete(&self, cx: &Context) -> bool {
        let Epoch { number, arbiter, .. } = cx.replicated(self.partition);
        let is_witness = arbiter.is_some_and(|arbiter| arbiter.node == cx.me.node)
            || self.epoch_state.witnessed.epoch > number;
        self.history.is_none()
            && self.recovery.is_none()
            && !is_witness
            && !cx.stale_disk.unwitnessed.has(self.partition)
            && self.is_superseded(cx)
    }

    fn drop_copy(&mut self, cx: &mut Local) {
        (self.history, self.following) = (None, None);
        self.receiver = SnapshotReceiver::default();
        cx.log.append(&Entry::Drop(self.partition));
    }

    /// Drops the rows that have come so far. It logs the start of another snapshot, so that a replay does too.
    pub fn give_up_rows(&mut self, cx: &mut Local) {
        self.receiver = SnapshotReceiver::default();
        if let Some(record_id) = self.history.as_ref().map(History::base) {
            let (snapshot, index, last, rows) = Default::default();
            let nothing = Chunk { snapshot, record_id, index, last, rows };
            cx.log.append(&Entry::Chunk(self.partition, nothing));
        }
    }

    /// Replaces any replica by one that has no rows yet.
    fn open_copy(&mut self, cx: &mut Context, base: RecordId) {
        self.history = Some(History::new(base, None));
        // Or a node that starts a lost partition again would retire the replica before it could
        // lead.
        self.needed_at = cx.now;
        self.receiver = SnapshotReceiver::default();
        self.redo_point = cx.log.redo_point();
        self.log_epoch_state(cx);
        cx.log.append(&Entry::Open(self.partition, base));
    }

    /// Starts a complete replica of nothing.
    pub fn open_empty_copy(&mut self, cx: &mut Context, base: RecordId) {
        self.open_copy(cx, base);
        let chunk = SnapshotReader::new(0, (base, Rows::default()))
            .next(0)
            .expect("a snapshot has a chunk");
        cx.log.append(&Entry::Chunk(self.partition, chunk));
        self.history = Some(History::new(base, Some(Rows::default())));
    }

    fn log_epoch_state(&self, cx: &mut Local) {
        cx.log.append(&Entry::EpochState(self.partition, Box::new(self.epoch_state.clone())));
    }

    fn promise(&mut self, cx: &mut Context, proposal: Epoch) {
        // A proposal is repeated while the disk is slow, and writing each again would keep it so.
        if !self.epoch_state.promises.contains(&proposal) {
            self.epoch_state.promise(proposal);
            self.log_epoch_state(cx);
        }
    }

    /// A half-received snapshot cannot be logged again. And the tail that a primary retains for a
    /// new backup can be too large for one turn, but will soon be released.
    pub fn can_checkpoint(&self) -> bool {
        !self.receiver.is_under_way() && !self.retains_long_tail()
    }

    /// At most how many bytes of records a checkpoint would log again.
    pub fn uncommitted_bytes(&self) -> u64 {
        let is_settled = self.leader.as_ref().is_some_and(Leader::is_fully_replicated);
        self.history.as_ref().filter(|_| !is_settled).map_or(0, History::tail_bytes)
    }

    /// Whether it is a primary that keeps many records for a backup that awaits its rows, and has room for them.
    fn retains_long_tail(&self) -> bool {
        let is_filling = self.search.is_none()
            && self.leader.as_ref().is_some_and(|it| it.has_begun() && !it.is_fully_replicated());
        is_filling && self.history.as_ref().is_some_and(History::has_long_tail)
    }

    /// Logs all but the rows again, for a checkpoint, and returns the rows to be logged after it.
    pub fn checkpoint(&self, cx: &mut Local) -> Option<SnapshotReader> {
        self.log_epoch_state(cx);
        let history = self.history.as_ref()?;
        let commit_point = history.commit_point();
        cx.log.append(&Entry::Reopen(self.partition, commit_point));
        cx.log.append_tail(self.partition, history, commit_point);
        self.log_inherited_backlog(cx);
        let mut reader = SnapshotReader::new(cx.rng.u64(..), history.pin(commit_point)?);
        reader.backlog = history.unarchived_through(commit_point).collect();
        Some(reader)
    }

    /// The last record that it knows to be in the log of every later primary.
    pub fn durable(&self) -> Option<RecordId> {
        let committed = self.history.as_ref()?.commit_point();
        Some(self.leader.as_ref().map_or(committed, |leader| leader.durable.max(committed)))
    }

    /// Whether it is a primary that is not about to hand over.
    pub fn is_open(&self) -> bool {
        self.leader.as_ref().is_some_and(|leader| !leader.is_quiescing())
    }

    pub fn load(&self) -> u32 {
        self.leader.as_ref().map_or(0, |leader| leader.load.rate)
    }

    pub fn is_recovering(&self) -> bool {
        self.recovery.is_some()
    }

    pub fn status(&self, cx: &Context<impl LocalRef>, sent_bytes: u64) -> Option<CopyStatus> {
        let epoch = cx.route(self.partition);
        let state = if let Some(leader) = self.leader.as_ref().filter(|_| self.recovery.is_none()) {
            match self.lost_files.count() as u64 {
                0 => leader.state(cx, self.partition, sent_bytes),
                files => CopyState::FilesLost { files },
            }
        } else if let Some(recovery) = &self.recovery {
            recovery.state(cx, self.partition)
        } else if self.history.as_ref()?.is_complete() && epoch.backup == Some(cx.me) {
            CopyState::Backup
        } else if self.reservation.is_waiting
            && epoch.backup == Some(cx.me)
            && cx.version() >= ClusterVersion::RELEASE_0_6
        {
            CopyState::WaitsForRoom { bytes: self.bytes_lacking() }
        } else if self.following.is_some() {
            CopyState::Learning
        } else {
            CopyState::Retired
        };
        Some(CopyStatus {
            partition: self.partition,
            epoch: epoch.number,
            placement: epoch.placement(),
            state,
            bytes: self.history.as_ref().map_or(0, History::bytes),
            load: self.load(),
            durable: self.leader.as_ref().and(self.history.as_ref()).map(History::tip),
            witnessed: self.leader.as_ref().map(|leader| leader.witness.acknowledged),
        })
    }
}
