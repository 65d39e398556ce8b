//! A shard's part in archiving. Its marks, closing records and backlogs are real. Its segments are
//! only charged for, and it takes no bases.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Wake, Waker};
use std::time::Duration;

use shardline_transaction::{ArchiveMarks, Client, Task};

use super::Machine;
use super::process::Flag;
use crate::hardware::{ARCHIVE_COMPRESSION, PACKET_BYTES, cost};

pub const PERIOD: Duration = Duration::from_secs(1);

pub struct Shipper {
    task: Task<()>,
    woken: Arc<Flag>,
    collected: Rc<Cell<u32>>,
}

impl Shipper {
    /// Its first round is after `phase`. One shipper of a cluster is to set the archive.
    pub fn new(client: Client, phase: Duration, sets_archive: bool) -> Shipper {
        let (woken, collected) = (Arc::<Flag>::default(), Rc::<Cell<u32>>::default());
        let bytes = collected.clone();
        woken.wake_by_ref();
        let task = Box::pin(async move {
            client.sleep(phase).await;
            let mut marks = ArchiveMarks::new();
            loop {
                if client.archive_setting().1.is_some() {
                    for replica in client.next_shipment(&marks, usize::MAX).await.partitions {
                        let (mark, _) = marks.entry(replica.partition).or_default();
                        for (id, record) in replica.runs.iter().flat_map(|run| run.records()) {
                            if id > *mark {
                                *mark = id;
                                bytes.update(|it| it + record.len() as u32);
                            }
                        }
                    }
                } else if sets_archive && client.partition_count() > 0 {
                    // The next round tries again.
                    _ = client.set_archive(Some(Vec::new())).await;
                }
                client.sleep(PERIOD).await;
            }
        });
        Shipper { task, woken, collected }
    }

    /// Returns how many bytes of records it has collected.
    pub fn run(&mut self) -> u32 {
        if self.woken.take() {
            _ = self.task.as_mut().poll(&mut Context::from_waker(&Waker::from(self.woken.clone())));
        }
        self.collected.take()
    }
}

impl Machine {
    /// Charges the tunnel for a segment, and returns the CPU time that it costs. The compressor is
    /// taken to have no core but the shard's.
    pub(super) fn ship(&mut self, bytes: u32) -> Duration {
        if bytes > 0 {
            let stored = bytes / ARCHIVE_COMPRESSION;
            let packets = stored.div_ceil(PACKET_BYTES);
            self.network.tunnel.run(
                self.now,
                self.costs.tunnel() * packets,
                self.steal,
                &mut self.rng,
            );
            self.usage.packets_sent += u64::from(packets);
            self.usage.bytes_sent += u64::from(stored);
            *self.usage.events.entry("bytes_archived").or_default() += u64::from(stored);
        }
        cost::ARCHIVED_BYTE * bytes
    }
}
