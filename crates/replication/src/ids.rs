//! Identifiers, each a newtype so that one cannot pass for another.

use std::fmt;
use std::ops::{Add, Sub};
use std::time::Duration;

use serde::{Deserialize, Serialize};

macro_rules! ids {
    ($($(#[$doc:meta])* $name:ident($inner:ty) = $format:literal;)*) => {$(
        $(#[$doc])*
        #[derive(Clone, Copy, Default, Eq, Hash, Ord, PartialEq, PartialOrd, Deserialize, Serialize)]
        pub struct $name(pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(f, $format, self.0)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(self, f)
            }
        }
    )*};
}

ids! {
    /// Drawn when a cluster is bootstrapped, so that the nodes of two clusters never mix.
    ClusterId(u64) = "{:016x}";
    /// A node, through all its restarts and even the loss of its disk.
    NodeId(u64) = "n{:x}";
    /// One start of a node. Random, because a counter would go back with an old disk. The highest
    /// bits are drawn only once for each log, and so tell whether two starts had the same one.
    Incarnation(u64) = "{:x}";
    PartitionId(u32) = "{}";
    /// One of a node's shards, from 0. It means nothing beyond one incarnation.
    ShardId(u16) = "{}";
    /// Counts a partition's epochs from 1.
    EpochNumber(u64) = "{}";
    /// The log sequence number: counts a partition's records from 1, across epochs.
    Lsn(u64) = "{}";
    /// Counts one incarnation's writes to its log from 1.
    WriteNumber(u64) = "{}";
    /// A logical clock, which orders the events of one incarnation.
    LogicalTime(u64) = "{}";
    /// Microseconds on a node's own steady clock. Times are never compared between nodes.
    Time(u64) = "{}us";
}

impl NodeId {
    /// The id of the node with this name (its FNV-1a hash, which never changes).
    pub fn named(name: &str) -> NodeId {
        let mix = |hash: u64, byte: u8| (hash ^ u64::from(byte)).wrapping_mul(0x100_0000_01b3);
        NodeId(name.bytes().fold(0xcbf2_9ce4_8422_2325, mix))
    }
}

impl Incarnation {
    pub const START_BITS: u32 = 40;

    /// This start, on the log that an earlier one wrote.
    pub fn on_log_of(self, earlier: Incarnation) -> Incarnation {
        let start = (1 << Incarnation::START_BITS) - 1;
        Incarnation(earlier.0 & !start | self.0 & start)
    }

    pub fn shares_log_with(self, other: Incarnation) -> bool {
        self.on_log_of(other) == self
    }
}

impl PartitionId {
    /// Holds the catalog besides its share of the rows, and its primary runs the balancer.
    pub const SYSTEM: PartitionId = PartitionId(0);

    #[inline]
    pub fn index(self) -> usize {
        self.0 as usize
    }
}

impl ShardId {
    /// Gets whatever is for the node as a whole.
    pub const FIRST: ShardId = ShardId(0);

    #[inline]
    pub fn index(self) -> usize {
        self.0.into()
    }
}

impl EpochNumber {
    pub fn next(self) -> EpochNumber {
        EpochNumber(self.0.saturating_add(1))
    }
}

impl LogicalTime {
    pub const NEVER: LogicalTime = LogicalTime(u64::MAX);
}

impl Time {
    pub const NEVER: Time = Time(u64::MAX);
}

impl Add<Duration> for Time {
    type Output = Time;

    #[inline]
    fn add(self, span: Duration) -> Time {
        Time(self.0.saturating_add(span.as_micros() as u64))
    }
}

impl Sub for Time {
    type Output = Duration;

    #[inline]
    fn sub(self, earlier: Time) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}

/// One incarnation of a node.
#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd, Deserialize, Serialize)]
pub struct Peer {
    pub node: NodeId,
    pub incarnation: Incarnation,
}

/// Names a record, and with it the whole history before it: an epoch has only one primary.
#[derive(
    Clone, Copy, Debug, Default, Eq, Hash, Ord, PartialEq, PartialOrd, Deserialize, Serialize,
)]
pub struct RecordId {
    pub epoch: EpochNumber,
    pub lsn: Lsn,
}
