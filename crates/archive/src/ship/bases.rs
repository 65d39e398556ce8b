//! Takes the bases that are due, a few at a time, since a pinned view keeps old rows in memory.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;

use anyhow::Result;
use futures_util::future::select_all;
use shardline_replication::{FileList, PartitionId, restored_runs};
use shardline_store::Rows;
use tokio::time::{Instant, sleep, sleep_until};

use super::monitor::Task;
use super::{PERIOD, Shards, Shipper};
use crate::format::base::Base;
use crate::format::files::{self, ListId};

const AT_ONCE: usize = 2;
/// Bytes of rows a second, from one node: while some partition cannot be restored for want of a base,
/// and otherwise. The second leaves the cores and the network to the payments.
const URGENT_RATE: f64 = 400e6;
const ROUTINE_RATE: f64 = 40e6;

#[derive(Default)]
pub struct Bases {
    /// Those that are being written, or that no manifest lists yet.
    under_way: BTreeSet<PartitionId>,
    finished: Vec<Base>,
    /// Those of which the archive has lost something since their last.
    broken: BTreeSet<PartitionId>,
    /// When the pieces so far have been paid for.
    paced_until: Option<Instant>,
}

impl Bases {
    pub fn take_finished(&mut self) -> Vec<Base> {
        std::mem::take(&mut self.finished)
    }

    /// When a piece may leave.
    fn reserve(&mut self, bytes: usize, is_urgent: bool, now: Instant) -> Instant {
        let rate = if is_urgent { URGENT_RATE } else { ROUTINE_RATE };
        let start = self.paced_until.map_or(now, |it| it.max(now));
        self.paced_until = Some(start + Duration::from_secs_f64(bytes as f64 / rate));
        start
    }

    pub fn note_listed(&mut self, bases: &[Base]) {
        for base in bases {
            self.under_way.remove(&base.partition);
            self.broken.remove(&base.partition);
        }
    }

    pub fn note_broken(&mut self, partitions: BTreeSet<PartitionId>) {
        self.broken = partitions;
    }
}

impl<S: Shards> Shipper<'_, S> {
    pub(super) async fn ship_bases(&self) -> Infallible {
        let work = async || -> Infallible {
            loop {
                if !self.ship_next_base().await {
                    sleep(PERIOD / 4).await;
                }
            }
        };
        select_all((0..AT_ONCE).map(|_| Box::pin(work()))).await.0
    }

    /// Returns whether it has stored one.
    async fn ship_next_base(&self) -> bool {
        let Some(partition) = self.claim_base() else {
            if self.bases.borrow().under_way.is_empty() {
                self.monitor.note(Task::Bases, Ok(()));
            }
            return false;
        };
        let write = async {
            self.archive.check_presence().await?;
            let sequel = self.position.get();
            let Some(pinned) = self.shards.pin(partition).await else { return Ok(None) };
            let base = self.store_base(Base::new(partition, &pinned, sequel), pinned.1).await?;
            self.archive.check_presence().await.map(|()| Some(base))
        };
        let base = self.monitor.note(Task::Bases, write.await).flatten();
        let bases = &mut *self.bases.borrow_mut();
        match base {
            Some(base) => bases.finished.push(base),
            None => _ = bases.under_way.remove(&partition),
        }
        base.is_some()
    }

    async fn store_base(&self, base: Base, rows: Rows) -> Result<Base> {
        let runs = Vec::from_iter(restored_runs(&rows).cloned());
        // An empty list lets the last files be pruned. It comes first, so that a pruner spares what it names.
        if !runs.is_empty() || !files::stored(self.archive, base.partition).await?.is_empty() {
            ListId::of(&base).write(self.archive, &FileList::of(base.at, &rows)).await?;
        }
        let (base, bytes) = base.write(self.archive, rows, &async |it| self.pace(it).await).await?;
        self.monitor.note_stored(bytes);
        if !runs.is_empty() {
            self.store_missing_files(base.partition, &runs).await?;
        }
        Ok(base)
    }

    pub(super) async fn pace(&self, bytes: usize) {
        let is_urgent = self.cursors.borrow().0.values().any(|it| it.lacks_base());
        let start = self.bases.borrow_mut().reserve(bytes, is_urgent, Instant::now());
        sleep_until(start).await;
    }

    fn claim_base(&self) -> Option<PartitionId> {
        let (cursors, bases) = (self.cursors.borrow(), &mut *self.bases.borrow_mut());
        let due = cursors.0.iter().filter(|(partition, cursor)| {
            (cursor.wants_base(self.setting.base_period())
                || cursor.leads && bases.broken.contains(partition))
                && !bases.under_way.contains(partition)
        });
        let (&partition, _) = due.min_by_key(|(_, cursor)| cursor.based_at())?;
        bases.under_way.insert(partition);
        Some(partition)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pieces_share_one_rate_and_save_up_nothing() {
        let (mut bases, start) = (Bases::default(), Instant::now());
        let mut leaves_at = |now_ms, is_urgent| {
            let now = start + Duration::from_millis(now_ms);
            (bases.reserve(100_000_000, is_urgent, now) - start).as_millis()
        };
        assert_eq!([leaves_at(0, false), leaves_at(0, true), leaves_at(0, true)], [0, 2500, 2750]);
        assert_eq!([leaves_at(60_000, false), leaves_at(60_000, false)], [60_000, 62_500]);
    }
}
