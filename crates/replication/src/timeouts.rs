//! The timeouts of this crate, from which the layer above takes its own. None is needed for safety:
//! one that fires early costs a message, a retry or a needless failover.
//!
//! They follow from one promise, [`FAILOVER`]. A congested path adds its own delay to those that
//! judge a peer; see `net::failure_detector`.

use std::time::Duration;

const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// The promise: one machine's failure delays a transaction by no more than this. So older evidence
/// says nothing about the present.
pub const FAILOVER: Duration = millis(1000);
/// A node or a disk that is silent for this long has failed. That is longer than a busy machine's
/// hiccups, and leaves time for the failover itself.
pub const FAILURE: Duration = millis(600);
/// After this long it is suspected: given no role, and not waited for. It allows for one TCP
/// retransmission.
pub const SUSPICION: Duration = millis(350);
/// The period of pings, of which a suspicion needs three, and of resending what is unanswered.
pub const HEARTBEAT: Duration = millis(100);
/// A node whose pong is late has failed sooner than that, if it returns no echo for this long. With a
/// heartbeat before it and the failover after it, that is under 0.3 s.
pub const ECHO: Duration = millis(80);
/// An answer is late after this long, plus a few RTTs.
pub const LATE: Duration = millis(30);
/// The granularity of timers while something is under way.
pub const TICK: Duration = millis(5);

/// Soft state, such as a watch, a relay or a planned move, is renewed this often, and lapses after
/// several renewals have been missed.
pub const REFRESH: Duration = millis(300);
pub const EXPIRY: Duration = millis(2000);

/// After a failover no rows are copied for this long, in case the silent replica returns. Meanwhile
/// only one live replica is complete.
pub const GRACE: Duration = millis(10_000);
/// The same for a process that is known to have ended, which only a supervisor brings back so soon.
/// Each sign that it is returning renews this; see `cluster::absences`.
pub const RESTART: Duration = millis(3000);
/// The deadline for such a node to replay its log and catch up. A quiet machine replays 1 GB a second.
pub const RETURN: Duration = millis(180_000);
/// The longest grace that a planned restart may ask for.
pub const LONGEST_RESTART: Duration = millis(3_600_000);
/// A node that is back within this time gets its own partitions again, and catches up by the log.
pub const ABSENCE: Duration = millis(20_000);
/// The longest that a node is kept from its roles for having been slow, or a slow path is taken for
/// a fault rather than for distance.
pub const LONG_HOLD_DOWN: Duration = millis(60_000);
