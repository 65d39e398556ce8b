//! How long this node's machine takes to answer, whatever the cause: stolen time, a busy thread, a queue.
//!
//! A ping's round trip has both ends' delays in it. A node's quickest neighbour adds least to its own,
//! so the figure is the least of its neighbours' mean round trips. A slow neighbour cannot raise it.

use std::time::Duration;

use rustc_hash::FxHashMap;

use crate::timeouts::FAILOVER;
use crate::{NodeId, Time};

/// A mean counts from so many pongs on, which a brief probe never gets, and then remembers the second number.
const FEWEST_PONGS: u32 = 20;
const MOST_PONGS: u32 = 40;
/// A sample is capped at so many times the mean, and this much more. One stall then changes little.
const WORST: u32 = 4;
const SLACK: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(crate) struct AnswerDelay {
    neighbours: FxHashMap<NodeId, RoundTrips>,
}

struct RoundTrips {
    mean: Duration,
    /// How many samples the mean stands for.
    weight: u32,
    pongs: u32,
    last_at: Time,
}

impl AnswerDelay {
    pub fn on_pong(&mut self, from: NodeId, took: Duration, now: Time) {
        // A new neighbour's mean would otherwise be ahead of the others', whenever all delays fall.
        if !self.neighbours.contains_key(&from) {
            let (mean, weight) = self.get().map_or((took, 0), |it| (it, MOST_PONGS));
            self.neighbours.insert(from, RoundTrips { mean, weight, pongs: 0, last_at: now });
        }
        let it = self.neighbours.get_mut(&from).expect("it is there by now");
        let sample = took.min(WORST * it.mean + SLACK);
        it.weight = MOST_PONGS.min(it.weight + 1);
        it.mean = (it.mean * (it.weight - 1) + sample) / it.weight;
        (it.pongs, it.last_at) = (it.pongs.saturating_add(1), now);
    }

    pub fn forget_silent(&mut self, now: Time) {
        self.neighbours.retain(|_, it| now - it.last_at < FAILOVER);
    }

    /// None with a single neighbour, since either end may be to blame.
    pub fn get(&self) -> Option<Duration> {
        let steady = self.neighbours.values().filter(|it| it.pongs >= FEWEST_PONGS);
        steady.clone().nth(1).and(steady.map(|it| it.mean).min())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(delay: &mut AnswerDelay, pongs: u32, millis: &[u64]) -> Option<u128> {
        for (node, &took) in (0..pongs).flat_map(|_| (0..).map(NodeId).zip(millis)) {
            delay.on_pong(node, Duration::from_millis(took), Time(0));
        }
        delay.get().map(|it| it.as_millis())
    }

    #[test]
    fn it_follows_a_lasting_delay_of_its_own_and_neither_a_stall_nor_a_neighbours() {
        let delay = &mut AnswerDelay::default();
        assert_eq!(after(delay, 50, &[2]), None);
        assert_eq!(after(delay, 50, &[2, 90, 90]), Some(2));
        assert_eq!(after(delay, 3, &[400, 400, 400]), Some(4));
        assert_eq!(after(delay, 200, &[30, 120, 120]), Some(29));
        delay.forget_silent(Time(0) + FAILOVER);
        assert_eq!(delay.get(), None);
    }
}
