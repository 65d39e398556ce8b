//! Keeps a network that is short of packets a second from collapsing, by sending fewer and fuller ones.
//!
//! A busy thread batches by itself, since its turns grow longer. A busy network does not: its queue
//! grows until the node behind it seems to have failed. So each write between two nodes ends with a
//! [`Stamp`], from which the receiver's [`Pacer`] finds the *standing queue* in front of it, as CoDel does.
//! While there is one, the node asks for a *gap* between writes, and each [`Lane`] keeps the longer gap
//! of its two ends. A node with N peers then has about 2N packets in a gap, at any load.
//!
//! An idle link sends at once, and nothing is dropped or reordered, so no rule of safety depends on this.
//! There is no I/O here. Times are durations since any instant that is fixed for the life of the process.
//!
//! A queue that only a node's outgoing packets wait in is not seen. `journal/link-gaps.md` has the trials.

mod lane;
mod pacer;
#[cfg(test)]
mod tests;

use std::time::Duration;

pub use lane::Lane;
pub use pacer::{Pacer, Path};

/// No link waits longer, so that a ping and its pong together stay well within a suspicion.
const LONGEST_GAP: Duration = Duration::from_millis(60);

/// What a write says of itself.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct Stamp {
    /// By the sender's clock, which has nothing in common with the receiver's but its rate.
    sent: Duration,
    /// What the sender asks for.
    gap: Duration,
}

impl Stamp {
    pub const BYTES: usize = 10;

    /// Both in microseconds, with the lowest byte first.
    pub fn encode(self) -> [u8; Stamp::BYTES] {
        let [a, b, c, d, e, f, g, h] = (self.sent.as_micros() as u64).to_le_bytes();
        let [i, j] = u16::try_from(self.gap.as_micros()).unwrap_or(u16::MAX).to_le_bytes();
        [a, b, c, d, e, f, g, h, i, j]
    }

    pub fn decode([sent @ .., low, high]: [u8; Stamp::BYTES]) -> Stamp {
        let gap = Duration::from_micros(u16::from_le_bytes([low, high]).into());
        Stamp { sent: Duration::from_micros(u64::from_le_bytes(sent)), gap: gap.min(LONGEST_GAP) }
    }
}
