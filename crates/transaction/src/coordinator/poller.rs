//! Paces the questions about one overdue answer. Being late must not make much more work: when a
//! node is slow, thousands of answers are overdue at once.

use std::time::Duration;

use shardline_replication::timeouts::SUSPICION;
use shardline_replication::{PartitionId, Replication, Time};

use crate::timeouts::{FAILOVER, POLL};

const LONGEST_BACKOFF: Duration = POLL.saturating_mul(5);

#[derive(Default)]
pub(crate) struct Poller {
    began_at: Option<Time>,
    asked_at: Time,
    /// When it last held a question back for the partition's sake.
    skipped_at: Time,
}

impl Poller {
    /// Looks for the partition's primary, and returns whether to ask it again.
    pub fn should_ask(&mut self, replication: &mut Replication, partition: PartitionId) -> bool {
        let now = replication.now();
        let began_at = *self.began_at.get_or_insert(now);
        let is_suspect = replication.may_have_lost_messages(partition);
        // If hundreds asked after a node that is only busy, their questions would keep it so.
        let is_spared = replication.is_large()
            && now - began_at < SUSPICION
            && replication.is_audible(partition);
        let is_early =
            is_spared || !is_suspect && now - began_at + POLL < replication.retry_delay();
        let silence = now - self.asked_at.max(began_at);
        let asks = if is_early || !replication.rediscover(partition) {
            self.skipped_at = now;
            // A hot row's node may be waiting for hundreds of peers, and can probe only a few at a time.
            !is_early && silence >= LONGEST_BACKOFF
        } else {
            // With no sign of a loss, the answer is most likely just further back in a queue.
            let backoff = ((now - began_at) / 4).clamp(2 * POLL, LONGEST_BACKOFF);
            (is_suspect || silence >= backoff) && !replication.is_pong_overdue(partition)
        };
        if asks {
            self.asked_at = now;
        }
        asks
    }

    /// For how long the partition has said nothing, less the time for which it was not asked. That
    /// has a limit, or among many late peers no wait would ever end.
    pub fn silence(&self, heard_at: Time, now: Time) -> Duration {
        (now - heard_at).saturating_sub((self.skipped_at - heard_at).min(2 * FAILOVER))
    }
}
