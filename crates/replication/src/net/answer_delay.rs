//! How long a node's neighbours take to answer it, whatever the cause: stolen time, a busy thread, a queue.
//!
//! A node cannot time itself so. It sends no pings while it is kept from its CPUs, and would miss most of that.

use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::FxHashMap;

use crate::timeouts::FAILOVER;
use crate::{NodeId, Time};

/// Every mean is of so many pongs, and so of the same few seconds. A brief probe never gets them.
const PONGS: usize = 60;
/// So many of the slowest are left out, which is all those of one stall.
const WORST: usize = PONGS / 10;

/// Neighbours, each with its mean round trip in microseconds. Since cluster version 7.
pub(crate) type RoundTrips = Vec<(NodeId, u32)>;

#[derive(Default)]
pub(crate) struct AnswerDelays {
    /// When each last answered, and its recent round trips.
    neighbours: FxHashMap<NodeId, (Time, VecDeque<u32>)>,
}

impl AnswerDelays {
    pub fn on_pong(&mut self, from: NodeId, took: Duration, now: Time) {
        let (at, recent) = self.neighbours.entry(from).or_default();
        if recent.len() == PONGS {
            recent.pop_front();
        }
        recent.push_back(took.min(FAILOVER).as_micros() as u32);
        *at = now;
    }

    pub fn means(&mut self, now: Time) -> RoundTrips {
        self.neighbours.retain(|_, (at, _)| now - *at < FAILOVER);
        let steady = self.neighbours.iter().filter(|(_, (_, recent))| recent.len() == PONGS);
        let mean = |recent: &VecDeque<u32>| {
            let mut sorted = Vec::from_iter(recent.iter().copied());
            sorted.sort_unstable();
            sorted[..PONGS - WORST].iter().sum::<u32>() / (PONGS - WORST) as u32
        };
        steady.map(|(&node, (_, recent))| (node, mean(recent))).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mean_follows_a_lasting_delay_and_not_a_stall() {
        let delays = &mut AnswerDelays::default();
        let mut after = |pongs, millis| {
            (0..pongs)
                .for_each(|_| delays.on_pong(NodeId(1), Duration::from_millis(millis), Time(0)));
            delays.means(Time(0)).pop().map(|(_, micros)| micros)
        };
        assert_eq!([after(30, 2), after(30, 2)], [None, Some(2000)]);
        assert_eq!([after(5, 400), after(60, 30)], [Some(2000), Some(30_000)]);
        assert_eq!(delays.means(Time(0) + FAILOVER), []);
    }
}
