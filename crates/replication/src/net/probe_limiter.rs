//! A token bucket that limits how fast this node starts probing peers whose replies are late.
//!
//! When one partition stalls, replies soon come late from every node that needs it. If each node
//! then probed every other, the probes alone would keep the cluster overloaded. So probes start at
//! a fixed rate, whatever the cluster's size. A real failure is probed first, since it has the
//! longest silence.

use rustc_hash::FxHashMap;

use crate::timeouts::{HEARTBEAT, REFRESH};
use crate::{NodeId, Time};

/// The bucket's size, and how many probes may run for as long as they are wanted.
pub(crate) const MAX_CONCURRENT: usize = 12;

#[derive(Default)]
pub(crate) struct ProbeLimiter {
    /// When the tokens spent so far will have been refilled.
    spent_until: Time,
    /// The nodes queued for a probe, with the times of the first and the latest request.
    queue: FxHashMap<NodeId, (Time, Time)>,
    /// Alternates FIFO with longest-silent-first, since a one-way cut leaves a node audible.
    is_turn_of_first: bool,
}

impl ProbeLimiter {
    /// Returns whether a probe of this node may begin now. If not, it joins the queue.
    pub fn admit(&mut self, node: NodeId, now: Time) -> bool {
        let is_admitted = self.queue.is_empty() && self.spend(now);
        if !is_admitted {
            self.queue.entry(node).or_insert((now, now)).1 = now;
        }
        is_admitted
    }

    /// The nodes whose turn has come.
    pub fn tick(&mut self, now: Time, heard_at: impl Fn(NodeId) -> Time) -> Vec<NodeId> {
        self.queue.retain(|_, (_, last)| now - *last < REFRESH);
        let mut admitted = Vec::new();
        while !self.queue.is_empty() && self.spend(now) {
            self.is_turn_of_first ^= true;
            let next = self.queue.iter().min_by_key(|&(&node, &(first, _))| {
                if self.is_turn_of_first { first } else { heard_at(node) }
            });
            let (&node, _) = next.expect("the queue is not empty");
            self.queue.remove(&node);
            admitted.push(node);
        }
        admitted
    }

    fn spend(&mut self, now: Time) -> bool {
        let spacing = HEARTBEAT / 4;
        let can_pay = self.spent_until - now < spacing * MAX_CONCURRENT as u32;
        if can_pay {
            self.spent_until = self.spent_until.max(now) + spacing;
        }
        can_pay
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn among_hundreds_of_late_nodes_the_silent_one_comes_first_and_all_come_in_the_end() {
        let (mut limiter, silent) = (ProbeLimiter::default(), NodeId(150));
        let mut waiting: Vec<NodeId> = (0..200).map(NodeId).collect();
        let mut left = Vec::new();
        for now in (0..50).map(|beat| Time(beat * 100_000)) {
            waiting.retain(|&node| !limiter.admit(node, now));
            let admitted = limiter.tick(now, |node| if node == silent { Time(0) } else { now });
            waiting.retain(|node| !admitted.contains(node));
            assert_eq!(waiting.contains(&silent), now == Time(0));
            left.push(waiting.len());
        }
        assert_eq!([left[0], left[10], left[49]], [188, 148, 0]);
    }
}
