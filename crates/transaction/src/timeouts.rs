//! The timeouts of this crate, which follow from the RTT, from a promise, or from those of the
//! layer below. None is needed for safety: one that fires early costs a message or a retry.

use std::time::Duration;

use shardline_replication::Replication;
/// `TIDY` is the period of housekeeping that nobody waits for.
pub use shardline_replication::timeouts::{FAILOVER, HEARTBEAT as TIDY, TICK};
use shardline_replication::timeouts::{REFRESH, SUSPICION};

const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// How often an overdue answer is looked into. A killed node may cost 0.5 s, which must hold
/// several rounds of this.
pub const POLL: Duration = millis(40);
/// The promise: a partition that is away for this long gives its clients an error.
pub const GIVE_UP: Duration = millis(10_000);

/// How long a transaction that has only read may keep a lock that a writer wants. A program that is about
/// to write does so sooner.
pub const READER_GRACE: Duration = millis(250);

/// How long the feed's readers have for an event, however full its outbox is.
pub const FEED_GRACE: Duration = millis(5_000);
/// How long a gateway keeps from overwriting the record of a request whose outcome it did not learn.
pub const OUTCOME_KEPT: Duration = millis(3_600_000);

/// An upper estimate of how long a commit holds its locks. A holder that takes longer is probably
/// idle, or waiting itself.
pub fn commit_time(replication: &Replication) -> Duration {
    3 * TICK + replication.retry_delay()
}

/// How long a transaction goes on losing deadlocks to younger ones, so as not to lock its hot rows,
/// and waiting for younger ones that wait themselves.
pub fn yielding_limit(replication: &Replication) -> Duration {
    (4 * POLL).max(4 * commit_time(replication))
}

/// How long a transaction can be aborted for an overdue one, with no deadlock. That one may be stuck
/// behind an idle block as well, and would have it run again for as long as that lasts.
pub fn wounding_limit(replication: &Replication) -> Duration {
    8 * yielding_limit(replication)
}

/// A message that takes longer than this there and back has queued at its node.
pub fn queueing_threshold(replication: &Replication) -> Duration {
    TICK + replication.retry_delay() / 2
}

/// How much later than the primary a backup may answer, when both are asked at once.
pub fn backup_lag(replication: &Replication) -> Duration {
    queueing_threshold(replication) / 2
}

/// How long a late node that is still heard from is not asked after. All nodes may be waiting for it, and
/// their questions would keep it late, so the more they are, the longer each waits.
pub fn patience(replication: &Replication) -> Duration {
    (millis(10) * replication.node_count() as u32).min(SUSPICION)
}

/// From one to four: how many times less often to repeat what may reach one node from all the others.
pub fn crowding(replication: &Replication) -> u32 {
    (replication.node_count() as u32 / 8).clamp(1, 4)
}

/// How long the leader of a cut keeps commits paused for a node that does not reply.
pub fn pause_limit(replication: &Replication, usual: Duration, tries: u32) -> Duration {
    ((commit_time(replication) + fan_out(replication.node_count())).max(3 * usual)
        * (1 << tries.min(4)))
    .min(FAILOVER / 6)
}

/// The time that one node may take to get round so many participants, which is added to every wait
/// in their attempt. Otherwise thousands of them poll it, and keep it from ever finishing.
pub fn fan_out(participants: usize) -> Duration {
    Duration::from_micros(60 * participants as u64)
}

/// An upper estimate of how long so many turns take on a node that is not overloaded.
pub fn turn_times(turns: usize) -> Duration {
    millis(2 * turns as u64)
}

/// How long an attempt keeps its locks for a silent participant: briefly at first if it can be
/// retried unseen, and long if its client would see the abort.
pub fn work_timeout(tries: Option<u32>) -> Duration {
    tries.map_or(GIVE_UP / 2, |tries| REFRESH.saturating_mul(tries.saturating_add(1)))
}

/// The period over which accesses to a key are counted. The slower commits are, the fewer of them
/// make a queue.
pub fn heat_window(replication: &Replication) -> Duration {
    (FAILOVER / 4).max(4 * commit_time(replication))
}
