//! Paces the questions about one overdue answer. Being late must not make much more work: when a
//! node is slow, thousands of answers are overdue at once.

use std::time::Duration;

use shardline_replication::{PartitionId, Replication, Time};

use crate::timeouts::{FAILOVER, POLL};

const POLLS_A_QUESTION: u32 = 3;

#[derive(Default)]
pub(crate) struct Poller {
    since_asking: u32,
    began_at: Option<Time>,
    asked_at: Time,
    /// When it last held a question back for the partition's sake.
    skipped_at: Time,
}

impl Poller {
    /// Looks for the partition's primary, and returns whether to ask it again.
    pub fn should_ask(&mut self, replication: &mut Replication, partition: PartitionId) -> bool {
        let now = replication.now();
        self.since_asking += 1;
        let began_at = *self.began_at.get_or_insert(now);
        let is_suspect = replication.may_have_lost_messages(partition);
        let is_early = !is_suspect && now - began_at + POLL < replication.retry_delay();
        if is_early || !replication.rediscover(partition) {
            self.skipped_at = now;
            return false;
        }
        if self.since_asking < POLLS_A_QUESTION && !is_suspect
            || replication.is_pong_overdue(partition)
            || now - self.asked_at < 2 * replication.extra_delay(partition)
        {
            return false;
        }
        // When many answers from one partition are late, most are only further back in its queue.
        let longest_pause = ((now - began_at) / 2).clamp(10 * POLL, FAILOVER);
        let asks = is_suspect
            || replication.admit_poll(partition)
            || now - self.asked_at.max(began_at) >= longest_pause;
        match asks {
            true => (self.since_asking, self.asked_at) = (0, now),
            false => self.skipped_at = now,
        }
        asks
    }

    /// For how long the partition has said nothing, less the time for which it was not asked. That
    /// has a limit, or among many late peers no wait would ever end.
    pub fn silence(&self, heard_at: Time, now: Time) -> Duration {
        (now - heard_at).saturating_sub((self.skipped_at - heard_at).min(2 * FAILOVER))
    }
}
