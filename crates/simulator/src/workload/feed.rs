//! A consumer of the change feed. It has one place in each partition, and goes on from any node.

use serde::{Deserialize, Serialize};
use shardline_transaction::PartitionId;
use shardline_transaction::feed::{Position, Timestamp};

use super::Session;
use super::program::{Job, Report, Row, Slot, Step, Table, TxnId, decode, encode};
use crate::rng::millis;

/// What a transaction publishes.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub enum Published {
    Receipt(TxnId),
    Write {
        table: Table,
        partition: PartitionId,
        slot: Slot,
        before: Option<Row>,
        after: Option<Row>,
    },
    Filler,
    /// The last timestamp that its transaction may commit with.
    Deadline(Timestamp),
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Page {
    pub events: Vec<(Position, Published)>,
    pub through: Position,
    pub partition_count: u32,
}

#[derive(Default)]
pub struct Consumer {
    positions: Vec<Position>,
    pub events: Vec<(Position, Published)>,
    pub complaint: Option<String>,
}

impl Consumer {
    fn position(&self, partition: PartitionId) -> Position {
        self.positions.get(partition.index()).copied().unwrap_or_default()
    }

    /// A partition that has not been read up to a timestamp.
    pub fn behind(&self, timestamp: Timestamp) -> Option<PartitionId> {
        let mut all = (0..self.positions.len().max(1) as u32).map(PartitionId);
        all.find(|&it| self.position(it) < Position::after(timestamp))
    }

    fn take(&mut self, partition: PartitionId, after: Position, page: Option<Page>) {
        match page {
            // Another node has got there first.
            _ if self.position(partition) != after => {}
            None => self.complaint = Some(format!("partition {partition} has lost {after:?}")),
            Some(Page { events, through, partition_count }) => {
                let count = self.positions.len().max(partition_count as usize);
                self.positions.resize(count, Position::default());
                self.positions[partition.index()] = through;
                self.events.extend(events);
            }
        }
    }
}

impl Session {
    /// Reads the feed, and now and then a snapshot that is a point in it, until the workload closes.
    pub async fn follow(mut self) {
        while !self.workload.closed.get() {
            let most = millis(self.rng.pick(&[1, 20, 300]));
            self.workload.agenda.sleep(Some(self.host), self.rng.span(most / 10, most)).await;
            let Some(last) = self.client.partition_count().checked_sub(1) else { continue };
            if self.rng.chance(0.03) {
                let scans = [Table::Accounts, Table::Lists].map(|it| Step::Scan(it, 0..Slot::MAX));
                let steps = vec![Step::Timestamp, self.workload.repertoire.everywhere(&scans)];
                self.whole(self.client.nearby(), steps, None).await;
            } else {
                self.read_feed(PartitionId(self.rng.within(0..=last))).await;
            }
        }
    }

    pub async fn read_feed(&mut self, partition: PartitionId) {
        let after = self.workload.consumer.borrow().position(partition);
        let most_bytes = self.rng.pick(&[1, 200, 100_000]);
        let job = Job { id: TxnId(1), steps: vec![Step::Follow { after, most_bytes }] };
        if let Ok(reply) = self.client.submit(partition, encode(&job)).await {
            let Report { page, .. } = decode(&reply);
            self.workload.consumer.borrow_mut().take(partition, after, page);
        }
    }
}
