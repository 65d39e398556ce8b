//! The steps of a split that are not yet durable at both of its partitions.
//!
//! One step may always be in flight, so quick disks set the pace themselves. Further steps follow at
//! a fixed rate, so slow fsyncs do not. Each fsync then carries the bytes of one fsync's time at that rate,
//! which lengthens it by the rate's share of the disk's bandwidth. See `journal/splits-in-flight.md`.

use std::collections::VecDeque;
use std::time::Duration;

use shardline_replication::{Barrier, PartitionId, Time};

use super::copy::Import;
use crate::gateway::requests::Request;
use crate::message::{Body, Bytes};
use crate::timeouts::TICK;
use crate::{Abort, Failure, Txn};

/// About 40 MiB a second by default, of which each half's disks get half.
const CHUNK_INTERVAL: Duration = Duration::from_micros(1500);
/// This bounds what a commit can wait behind, on a disk that is too slow for that rate.
pub(super) const MOST_CHUNKS: usize = 32;

pub(super) struct Window {
    txn: Txn,
    child: PartitionId,
    chunk_bytes: usize,
    /// Oldest first.
    steps: VecDeque<Step>,
    sent: u64,
    /// From when the next step need not wait for the others.
    due_at: Time,
}

struct Step {
    bytes: usize,
    /// For the parent's half.
    kept: Barrier,
    moved: Request,
    /// The request, if it may overtake an earlier one. The child then refuses it.
    spare: Option<Import>,
}

impl Window {
    pub fn new(txn: &Txn, child: PartitionId, chunk_bytes: usize) -> Window {
        let (steps, sent, due_at) = Default::default();
        Window { txn: txn.clone(), child, chunk_bytes, steps, sent, due_at }
    }

    /// Sends the child its half of a step of so many bytes. Returns when the next step may be written.
    pub async fn send(&mut self, bytes: usize, kept: Barrier, moved: Bytes) -> Result<(), Abort> {
        let import = Import { attempt: self.txn.attempt, number: self.sent, batch: moved };
        self.sent += 1;
        let spare = (!self.steps.is_empty()).then(|| import.clone());
        self.steps.push_back(Step { bytes, kept, moved: self.request(import), spare });

        // A timer may be late by a tick, which the next steps make up for.
        let now = self.txn.shared.state().now();
        let interval = CHUNK_INTERVAL * bytes.div_ceil(self.chunk_bytes) as u32;
        self.due_at =
            Time(self.due_at.0.max(now.0.saturating_sub(TICK.as_micros() as u64))) + interval;
        while self.steps.iter().map(|it| it.bytes).sum::<usize>() >= MOST_CHUNKS * self.chunk_bytes
        {
            self.finish_oldest().await?;
        }
        let (shared, left) = (self.txn.shared.clone(), self.due_at.max(now) - now);
        if shared.timeout(left, std::pin::pin!(self.drain())).await.transpose()?.is_some() {
            self.due_at = Time::default();
        }
        Ok(())
    }

    /// Waits until all that has been sent is durable.
    pub async fn drain(&mut self) -> Result<(), Abort> {
        while !self.steps.is_empty() {
            self.finish_oldest().await?;
        }
        Ok(())
    }

    /// It may be dropped at any wait, and called again.
    async fn finish_oldest(&mut self) -> Result<(), Abort> {
        self.txn.shared.passed(self.txn.partition(), self.steps[0].kept).await?;
        while let Err(failure) = (&mut self.steps[0].moved).await {
            match (failure, self.steps[0].spare.take()) {
                (Failure::Aborted(Abort::Lost(_)), Some(import)) => {
                    self.txn.shared.state().replication.count("split_step_sent_again");
                    self.steps[0].moved = self.request(import);
                }
                _ => return Err(Abort::Lost(self.child)),
            }
        }
        self.steps.pop_front();
        Ok(())
    }

    fn request(&self, import: Import) -> Request {
        self.txn.shared.request(self.child, Body::Import(Box::new(import)))
    }
}
