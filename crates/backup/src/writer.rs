//! Writes a table's file on a thread of its own, since summing the bytes is a third of a backup's work.

use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread::{self, JoinHandle};

use anyhow::{Context, Result};

use crate::archive::Output;

const BATCH_BYTES: usize = 256 << 10;
const BATCHES_QUEUED: usize = 8;

pub struct Writer {
    batch: Vec<u8>,
    batches: SyncSender<Vec<u8>>,
    thread: Option<JoinHandle<Result<Output>>>,
}

impl Writer {
    pub fn start(mut output: Output) -> Result<Writer> {
        let (batches, queued) = sync_channel::<Vec<u8>>(BATCHES_QUEUED);
        let write = move || queued.iter().try_for_each(|it| output.write(&it)).map(|()| output);
        let thread = Some(thread::Builder::new().spawn(write)?);
        Ok(Writer { batch: Vec::new(), batches, thread })
    }

    pub fn write(&mut self, bytes: &[u8]) -> Result<()> {
        self.batch.extend_from_slice(bytes);
        if self.batch.len() < BATCH_BYTES {
            return Ok(());
        }
        let batch = std::mem::replace(&mut self.batch, Vec::with_capacity(2 * BATCH_BYTES));
        self.batches.send(batch).or_else(|_| join(self.thread.take()).map(drop))
    }

    pub fn finish(self) -> Result<Output> {
        let Writer { batch, batches, thread } = self;
        // If the thread has ended, it says why.
        _ = batches.send(batch);
        drop(batches);
        join(thread)
    }
}

fn join(thread: Option<JoinHandle<Result<Output>>>) -> Result<Output> {
    thread.context("an earlier write has failed")?.join().expect("a panic aborts")
}
