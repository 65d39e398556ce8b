//! Rations how many nodes this one looks into, when answers are late.
//!
//! Looking into a node costs pings and questions. When one partition stalls, answers soon come late
//! from every node that needs it, and if each node looked into each other, that alone would keep the
//! cluster busy for good. So looks begin at a fixed rate, whatever the cluster's size and however
//! much is late. A failure needs only a few, and gets them first, since it makes the longest silence.

use std::time::Duration;

use rustc_hash::FxHashMap;

use crate::{NodeId, Time};

/// So many looks can begin at once, or go on for as long as they are wanted.
pub(crate) const AT_ONCE: usize = 12;
const BETWEEN_LOOKS: Duration = Duration::from_millis(25);
/// Whoever waits for a node asks after it at least this often.
pub(crate) const INTEREST: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(crate) struct Curiosity {
    /// When the looks so far will have been paid for.
    spent_until: Time,
    /// The nodes that wait for a look: when each was first asked after, and when last.
    queue: FxHashMap<NodeId, (Time, Time)>,
    /// Every other look goes by the order of asking, since a node may talk and yet not listen.
    is_turn_of_first: bool,
}

impl Curiosity {
    /// Returns whether a look at this node may begin now. If not, it joins the queue.
    pub fn admit(&mut self, node: NodeId, now: Time) -> bool {
        let is_admitted = self.queue.is_empty() && self.spend(now);
        if !is_admitted {
            self.queue.entry(node).or_insert((now, now)).1 = now;
        }
        is_admitted
    }

    /// The nodes whose turn has come.
    pub fn tick(&mut self, now: Time, heard_at: impl Fn(NodeId) -> Time) -> Vec<NodeId> {
        self.queue.retain(|_, (_, last)| now - *last < INTEREST);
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
        let can_pay = self.spent_until - now < BETWEEN_LOOKS * AT_ONCE as u32;
        if can_pay {
            self.spent_until = self.spent_until.max(now) + BETWEEN_LOOKS;
        }
        can_pay
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn among_hundreds_of_late_nodes_the_silent_one_comes_first_and_all_come_in_the_end() {
        let (mut curiosity, silent) = (Curiosity::default(), NodeId(150));
        let mut waiting: Vec<NodeId> = (0..200).map(NodeId).collect();
        let mut left = Vec::new();
        for now in (0..50).map(|beat| Time(beat * 100_000)) {
            waiting.retain(|&node| !curiosity.admit(node, now));
            let admitted = curiosity.tick(now, |node| if node == silent { Time(0) } else { now });
            waiting.retain(|node| !admitted.contains(node));
            assert_eq!(waiting.contains(&silent), now == Time(0));
            left.push(waiting.len());
        }
        assert_eq!([left[0], left[10], left[49]], [188, 148, 0]);
    }
}
