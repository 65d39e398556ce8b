//! What the archive's shipper needs of a shard: its durable records, and now and then its rows.
//!
//! No commit waits for any of it. If the shipper falls too far behind, records are dropped, and it
//! finds that out from their ids.

use shardline_store::{Batch, Rows};

use crate::epoch::recovery::spans_a_loss;
use crate::log::Entry;
use crate::log::backlog::{Backlog, MARK, SharedRun, is_marked, mark_in};
use crate::log::run::RecordRun;

use crate::net::packet::encode;
use crate::replica::{Replica, Replicas};
use crate::shard::Local;
use crate::timeouts::GRACE;
use crate::{ClusterVersion, History, Incarnation, PartitionId, RecordId, Replication};

/// What a replica has that the archive may lack.
pub struct Unarchived {
    pub partition: PartitionId,
    /// If not, it has led, and a successor that was moved in may lack these records.
    pub leads: bool,
    /// The last record that the partition's mark says is archived, and the notes beside that.
    pub mark: (RecordId, Vec<u8>),
    /// The record before the runs. It is later than was asked for if some have been dropped.
    pub after: RecordId,
    /// They are durable. The first may begin earlier than was asked for.
    pub runs: Vec<SharedRun>,
    pub has_more: bool,
    pub row_bytes: u64,
}

impl RecordId {
    /// Whether an operator has accepted a loss of data since an earlier record of the same log.
    pub fn follows_a_loss_since(self, earlier: RecordId) -> bool {
        spans_a_loss(earlier.epoch, self.epoch)
    }
}

impl Replication {
    /// The latest that it knows of each member.
    pub fn incarnations(&self) -> Vec<Incarnation> {
        self.node().common.directory.members().values().map(|it| it.incarnation).collect()
    }

    pub fn is_archived(&self, partition: PartitionId) -> bool {
        self.rows(partition).is_some_and(is_marked)
    }

    /// On the primary: has every replica keep the records after this one.
    pub fn mark_archived(&mut self, partition: PartitionId, through: RecordId, notes: &[u8]) {
        let (mut batch, mut row) = (Batch::new(), Vec::new());
        encode(&through, &mut row);
        row.extend_from_slice(notes);
        batch.put(MARK, &[], &row);
        self.append_lazily(partition, batch);
    }

    /// On the primary: has them keep all, unless it has a mark already.
    pub fn begin_archiving(&mut self, partition: PartitionId) {
        if !self.is_archived(partition) {
            self.mark_archived(partition, RecordId::default(), &[]);
        }
    }

    /// On the primary: has them keep no more.
    pub fn stop_archiving(&mut self, partition: PartitionId) {
        if self.is_archived(partition) {
            let mut batch = Batch::new();
            batch.delete(MARK, &[]);
            self.append(partition, batch);
        }
    }

    /// For each partition that it leads or has lately led, the records after its mark, or after
    /// `archived` if that is later. They come to about `room` bytes, of which one may have half.
    pub fn take_unarchived(
        &mut self,
        archived: impl Fn(PartitionId) -> RecordId,
        room: usize,
    ) -> Vec<Unarchived> {
        let (least, mut left) = (room.div_ceil(self.replicas.len().max(1)), room);
        let take = |replica: &mut Replica| {
            let taken =
                replica.take_unarchived(archived(replica.partition), least.max(left / 2))?;
            left = left.saturating_sub(taken.runs.iter().map(SharedRun::bytes).sum());
            Some(taken)
        };
        self.replicas.values_mut().filter(|it| it.owes_archive).filter_map(take).collect()
    }

    /// On the primary: the rows as of its last durable record.
    pub fn pin_durable(&self, partition: PartitionId) -> Option<(RecordId, Rows)> {
        let replica = self.replicas.get(&partition).filter(|it| it.leader.is_some())?;
        replica.history.as_ref()?.pin(replica.durable()?)
    }
}

/// Those after one record, which may begin earlier, and at least up to another.
fn kept_runs(
    history: &History,
    after: RecordId,
    through: RecordId,
) -> impl Iterator<Item = SharedRun> {
    let start = Some(after).filter(|&it| history.contains(it)).unwrap_or(history.base());
    let recent =
        history.runs_between(start, through.lsn).map(|(run, end)| SharedRun::copy(run, end));
    history.backlog.runs_after(after).cloned().chain(recent)
}

/// A new partition that no split has begun to fill. In an outage it may be long without its mark.
fn is_unfilled(rows: &Rows) -> bool {
    rows.spaces().next().is_none()
}

impl History {
    /// What a log that begins at `base` must be given besides, unless that is too much for one turn.
    /// Those that have it may all be gone before their next round, as when a node is drained and stopped.
    pub(crate) fn unarchived_through(
        &self,
        base: RecordId,
        version: ClusterVersion,
    ) -> impl Iterator<Item = SharedRun> {
        let archived = match self.rows() {
            Some(rows) if is_unfilled(rows) => (self.backlog.bytes() > 0
                || self.base() == RecordId::default())
            .then(RecordId::default),
            Some(rows) => mark_in(rows).map(|(marked, _)| marked),
            None => (self.backlog.bytes() > 0).then(RecordId::default),
        };
        let is_own = self.contains(base) || base < self.base();
        let archived = archived.filter(|_| {
            is_own && !self.has_long_backlog() && version >= ClusterVersion::RELEASE_0_4
        });
        let runs = archived.into_iter().flat_map(move |it| kept_runs(self, it, base));
        runs.map_while(move |run| run.up_to(base))
    }
}

impl Replica {
    pub fn on_backlog(&mut self, cx: &mut Local, run: RecordRun, through: RecordId) {
        if self.history.as_mut().is_some_and(|it| it.inherit_backlog(run, through)) {
            cx.count("archive_backlog_inherited");
            cx.log.append(&Entry::Backlog(self.partition, run, through));
        }
    }

    fn take_unarchived(&mut self, archived: RecordId, mut room: usize) -> Option<Unarchived> {
        let leads = self.leader.is_some();
        self.owes_archive = leads;
        let (history, durable) = (self.history.as_ref()?, self.durable()?);
        let (marked, notes) = mark_in(history.rows()?)?;
        let archived = archived.max(marked);

        let start = Some(archived).filter(|&it| history.contains(it)).unwrap_or(history.base());
        let mut all = kept_runs(history, archived, durable);
        let mut runs = Vec::new();
        while room > 0
            && let Some(run) = all.next()
        {
            room = room.saturating_sub(run.bytes());
            runs.push(run);
        }
        let has_more = runs.last().is_some_and(|last| last.through < durable);
        self.owes_archive |= has_more;
        Some(Unarchived {
            partition: self.partition,
            leads,
            mark: (marked, notes.to_vec()),
            after: runs.first().map_or(start, |first| first.after),
            runs,
            has_more,
            row_bytes: history.bytes(),
        })
    }
}

/// At each tick: frees what has been archived, and then the largest backlog if they are too large.
pub(crate) fn limit_backlogs(cx: &mut Local, replicas: &mut Replicas) {
    let (mut bytes, mut largest) = (0, None::<&mut Backlog>);
    let histories =
        replicas.values_mut().filter_map(|it| Some((it.history.as_mut()?, it.entered_at)));
    for (history, entered_at) in histories.filter(|(it, _)| it.backlog.bytes() > 0) {
        history.trim_backlog();
        if cx.now - entered_at > GRACE
            && history.rows().is_some_and(|it| !is_marked(it) && !is_unfilled(it))
        {
            history.backlog = Backlog::default();
        }
        bytes += history.backlog.bytes();
        if largest.as_ref().is_none_or(|it| it.bytes() < history.backlog.bytes()) {
            largest = Some(&mut history.backlog);
        }
    }
    let limit = cx.config.backlog_bytes / u64::from(cx.shard_count);
    // A gap in the archive is better than refused payments. One that keeps up needs far less than this.
    let limit = if cx.memory_is_short { limit / 8 } else { limit };
    if let Some(largest) = largest.filter(|_| bytes > limit) {
        cx.count("archive_backlog_dropped");
        *largest = Backlog::default();
    }
}
