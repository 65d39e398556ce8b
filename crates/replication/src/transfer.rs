//! Sends rows to the copies that ask for them, a few partitions and a few chunks at a time, so that
//! rebuilding a node never crowds payments off the disk or the network.

use std::collections::VecDeque;
use std::time::Duration;

use crate::context::Context;
use crate::history::History;
use crate::image::{Chunk, Cutter};
use crate::message::Topic;
use crate::{NodeId, PartitionId, Stamp, Time};

/// In place of a chunk's index: the receiver wants no more of the image.
pub(crate) const ENOUGH: u64 = u64::MAX;

const AT_ONCE: usize = 2;
/// Shared by the transfers under way. It sets their speed: this much for each round trip and sync.
const WINDOW_CHUNKS: usize = 8;
const RESEND: Duration = Duration::from_millis(200);
const GIVE_UP: Duration = Duration::from_secs(2);
/// A copy asks several times in this long for as long as it wants the rows.
const WANT_LIFE: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct Transfers {
    waiting: VecDeque<Want>,
    active: Vec<Transfer>,
}

struct Want {
    partition: PartitionId,
    to: NodeId,
    base: Stamp,
    at: Time,
}

struct Transfer {
    partition: PartitionId,
    to: NodeId,
    cutter: Cutter,
    unsynced: VecDeque<Chunk<'static>>,
    sent_bytes: u64,
    progress_at: Time,
    resend_at: Time,
}

impl Transfers {
    pub fn on_want(&mut self, partition: PartitionId, to: NodeId, base: Stamp, at: Time) {
        let want = Want { partition, to, base, at };
        if let Some(old) = self.waiting.iter_mut().find(|w| (w.partition, w.to) == (partition, to))
        {
            *old = want;
        } else if self.active.iter().all(|t| (t.partition, t.to) != (partition, to)) {
            self.waiting.push_back(want);
        }
    }

    pub fn on_synced(&mut self, image: u64, index: u64, now: Time) {
        self.active.retain_mut(|transfer| {
            let mut finished = false;
            let covered = |chunk: &mut Chunk| chunk.image == image && chunk.index <= index;
            while let Some(chunk) = transfer.unsynced.pop_front_if(covered) {
                (transfer.progress_at, transfer.resend_at) = (now, now + RESEND);
                finished |= chunk.last || index == ENOUGH;
            }
            !finished
        });
    }

    pub fn sent_bytes(&self, partition: PartitionId) -> u64 {
        self.active.iter().filter(|t| t.partition == partition).map(|t| t.sent_bytes).sum()
    }

    /// Sends at most a chunk of each transfer. Returns whether more could go at once.
    pub fn turn<'a>(
        &mut self,
        cx: &mut Context,
        history_of: impl Fn(PartitionId) -> Option<&'a History>,
    ) -> bool {
        self.active.retain(|transfer| cx.now - transfer.progress_at < GIVE_UP);
        while self.active.len() < AT_ONCE
            && let Some(Want { partition, to, base, at }) = self.waiting.pop_front()
        {
            let history = history_of(partition).filter(|_| cx.now - at < WANT_LIFE);
            self.active.extend(history.and_then(|h| h.pin(base)).map(|pinned| {
                let (cutter, unsynced) = (Cutter::new(cx.rng.u64(..), pinned), VecDeque::new());
                let (progress_at, resend_at) = (cx.now, cx.now + RESEND);
                Transfer { partition, to, cutter, unsynced, sent_bytes: 0, progress_at, resend_at }
            }));
        }
        let (mut more, window) = (false, WINDOW_CHUNKS / self.active.len().max(1));
        for transfer in &mut self.active {
            let mut first = transfer.unsynced.len();
            if cx.now >= transfer.resend_at {
                (first, transfer.resend_at) = (0, cx.now + RESEND);
            }
            if transfer.unsynced.len() < window
                && let Some(chunk) = transfer.cutter.next(cx.config.chunk_bytes)
            {
                transfer.sent_bytes += chunk.rows.len() as u64;
                transfer.unsynced.push_back(chunk);
                more = true;
            }
            for chunk in transfer.unsynced.range(first..) {
                cx.tell(transfer.to, transfer.partition, Topic::Chunk(chunk.borrowed()));
            }
        }
        more
    }
}
