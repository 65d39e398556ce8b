//! Paces the questions about one overdue answer. Being late must not make much more work: when a
//! node is slow, thousands of answers are overdue at once.

use std::time::Duration;

use shardline_replication::{NodeId, PartitionId, Replication, Time};

use crate::timeouts::{FAILOVER, POLL, patience};

const LONGEST_BACKOFF: Duration = POLL.saturating_mul(5);
/// A question that is seldom needed waits up to so many times as long for a busy node.
const PATIENCE_WHEN_SELDOM: u32 = 3;

/// Whether a node that has been late for so long is to be spared a question, since it seems only to be busy.
pub(crate) fn is_only_busy(replication: &Replication, node: NodeId, late: Duration) -> bool {
    late < patience(replication) && replication.is_audible(node)
}

fn is_primary_busy(replication: &Replication, partition: PartitionId, late: Duration) -> bool {
    is_only_busy(replication, replication.primary_peer(partition).node, late)
}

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
        let is_spared = is_primary_busy(replication, partition, now - began_at);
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

    /// The same, for a caller that needs no prompt answer to go on waiting. It backs off exponentially
    /// from a busy node.
    pub fn should_ask_seldom(
        &mut self,
        replication: &mut Replication,
        partition: PartitionId,
    ) -> bool {
        let (now, asked_at) = (replication.now(), self.asked_at);
        let backoff = ((now - self.began_at.unwrap_or(now)) / 2).min(FAILOVER);
        let asks = self.should_ask(replication, partition);
        if now - asked_at < backoff
            && is_primary_busy(replication, partition, (now - asked_at) / PATIENCE_WHEN_SELDOM)
        {
            self.asked_at = asked_at;
            return false;
        }
        asks
    }

    /// For how long the partition has said nothing, less the time for which it was not asked. That
    /// has a limit, or among many late peers no wait would ever end.
    pub fn silence(&self, heard_at: Time, now: Time) -> Duration {
        (now - heard_at).saturating_sub((self.skipped_at - heard_at).min(2 * FAILOVER))
    }
}
