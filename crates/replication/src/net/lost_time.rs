//! Notices that a peer's clock has suddenly fallen behind, by the times in its pings.
//!
//! A machine that is put back to a snapshot, memory and all, loses all the time since that was taken. A
//! delayed ping looks the same, but the next prompt one makes up for it.

use rustc_hash::FxHashMap;

use crate::timeouts::SUSPICION;
use crate::{Incarnation, NodeId, Peer, Time};

const LEAST_LOSS: i128 = SUSPICION.as_micros() as i128;
/// No two steady clocks differ in rate by one part in so many.
const DRIFT: i128 = 100;
const MOST_LOSSES: usize = 8;

#[derive(Default)]
pub(crate) struct LostTime(FxHashMap<NodeId, PeerClock>);

struct PeerClock {
    incarnation: Incarnation,
    /// Of its last ping: its time, and by how many microseconds this node's was ahead.
    sent: Time,
    offset: i128,
    /// For each loss that has not been made up: when it was seen, and the offset before it.
    losses: Vec<(Time, i128)>,
}

impl LostTime {
    pub fn on_ping(&mut self, Peer { node, incarnation }: Peer, sent: Time, now: Time) {
        let offset = i128::from(now.0) - i128::from(sent.0);
        let mut losses = Vec::new();
        if let Some(last) = self.0.remove(&node).filter(|it| it.incarnation == incarnation) {
            losses = last.losses;
            losses.retain(|&(_, before)| offset - before > LEAST_LOSS);
            let before = last.offset + (sent - last.sent).as_micros() as i128 / DRIFT;
            if offset - before > LEAST_LOSS {
                losses.push((now, before));
                losses.drain(..losses.len().saturating_sub(MOST_LOSSES));
            }
        }
        self.0.insert(node, PeerClock { incarnation, sent, offset, losses });
    }

    pub fn last_loss(&self, peer: Peer) -> Option<Time> {
        let clock = self.0.get(&peer.node).filter(|it| it.incarnation == peer.incarnation)?;
        clock.losses.last().map(|&(seen_at, _)| seen_at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_delay_is_made_up_for_and_a_loss_is_not() {
        let peer = Peer { node: NodeId(1), incarnation: Incarnation(1) };
        let mut lost_time = LostTime::default();
        let after = |(sent, now): (u64, u64)| {
            lost_time.on_ping(peer, Time(sent * 1000), Time(now * 1000));
            lost_time.last_loss(peer).map(|at| at.0 / 1000)
        };
        let pings = [(0, 0), (100, 900), (900, 901), (500, 2000), (600, 3000), (1500, 3001)];
        assert_eq!(pings.map(after), [None, Some(900), None, Some(2000), Some(3000), Some(2000)]);
    }
}
