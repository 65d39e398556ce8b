//! Takes the bases that are due, a few at a time, since a pinned view keeps old rows in memory.

use std::collections::BTreeSet;
use std::convert::Infallible;

use futures_util::future::select_all;
use shardline_replication::PartitionId;
use tokio::time::sleep;

use super::monitor::Task;
use super::{PERIOD, Shards, Shipper};
use crate::format::base::Base;

const AT_ONCE: usize = 2;

#[derive(Default)]
pub struct Bases {
    /// Those that are being written, or that no manifest lists yet.
    under_way: BTreeSet<PartitionId>,
    finished: Vec<Base>,
}

impl Bases {
    pub fn take_finished(&mut self) -> Vec<Base> {
        std::mem::take(&mut self.finished)
    }

    pub fn note_listed(&mut self, bases: &[Base]) {
        bases.iter().for_each(|base| _ = self.under_way.remove(&base.partition));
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
            let (base, bytes) = Base::write(self.archive, partition, pinned, sequel).await?;
            self.monitor.note_stored(bytes);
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

    fn claim_base(&self) -> Option<PartitionId> {
        let (cursors, bases) = (self.cursors.borrow(), &mut *self.bases.borrow_mut());
        let due = cursors.iter().filter(|(partition, cursor)| {
            cursor.wants_base(self.setting.base_period()) && !bases.under_way.contains(partition)
        });
        let (&partition, _) = due.min_by_key(|(_, cursor)| cursor.based_at())?;
        bases.under_way.insert(partition);
        Some(partition)
    }
}
