//! Every timeout of this crate. None is needed for safety: one that fires early costs a message or
//! a retry.

use std::time::Duration;

use shardline_replication::Replication;

const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// The granularity of the timers that look for overdue answers, and the shortest backoff.
pub const TICK: Duration = millis(5);
/// The period of housekeeping that nobody waits for.
pub const TIDY: Duration = millis(100);
/// How often an overdue answer is looked into. A killed node may cost 0.5 s, which must hold
/// several rounds of this.
pub const POLL: Duration = millis(40);
/// The promise: one machine's failure delays a transaction by no more than this.
pub const FAILOVER: Duration = millis(1000);
/// The promise: a partition that is away for this long gives its clients an error.
pub const GIVE_UP: Duration = millis(10_000);

/// How long an attempt keeps its locks for a silent participant, if it can be retried unseen. It
/// grows with each retry.
pub const WORK: Duration = millis(300);
/// The same, for a participant that is known to be unreachable.
pub const WORK_UNREACHABLE: Duration = millis(30);
/// The same, for one that is merely suspected, if others wait for those locks.
pub const WORK_BLOCKING: Duration = millis(10);
/// The same, for an interactive transaction, whose client would see the abort.
pub const WORK_INTERACTIVE: Duration = millis(5000);

/// Held-up work goes on at once when it is this old, to finish within [`FAILOVER`].
pub const URGENT: Duration = millis(750);
/// How long a lower-priority holder of the schema's lock gets before it is aborted.
pub const PREEMPT: Duration = millis(500);
/// The period over which accesses to a key are counted.
pub const HEAT_WINDOW: Duration = millis(250);

/// An upper estimate of how long a commit holds its locks. A holder that takes longer is probably
/// idle, or waiting itself.
pub fn commit_time(replication: &Replication) -> Duration {
    3 * TICK + replication.retry_delay()
}

/// A message that takes longer than this there and back has queued at its node.
pub fn queueing_threshold(replication: &Replication) -> Duration {
    TICK + replication.retry_delay() / 2
}

/// How long the leader of a cut keeps commits paused for a node that does not reply.
pub fn pause_limit(replication: &Replication, usual: Duration, tries: u32) -> Duration {
    (commit_time(replication).max(3 * usual) * (1 << tries.min(4))).min(FAILOVER / 6)
}

/// The time that one node may take to get round so many participants, which is added to every wait
/// in their attempt. Otherwise thousands of them poll it, and keep it from ever finishing.
pub fn fan_out(participants: usize) -> Duration {
    Duration::from_micros(60 * participants as u64)
}
