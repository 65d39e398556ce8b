//! Looks for a serial order, true to real time, of the transactions on one pair of counters.
//!
//! It is a depth-first search that remembers its dead ends. Two rules keep it small. A transaction
//! that fits and changes nothing is taken at once, since it can harm no other. And tags are never
//! cleared, so no write may go before a read that did not see it.

use std::collections::HashSet;

use super::counters::{Values, tags};
use crate::history::Transaction;

const MAX_STATES: usize = 300_000;

pub trait Actor {
    fn transaction(&self) -> &Transaction;
    /// A mask of the tags that may be present when it runs.
    fn tags_allowed(&self) -> Values;
    /// The values after it, or `None` if these values contradict its answers.
    fn apply(&self, values: Values) -> Option<Values>;
}

pub enum Finding {
    Order,
    /// Where the longest order ends, and the actors that were free to go next.
    NoOrder {
        reached: Values,
        stuck: Vec<usize>,
    },
    GaveUp,
}

/// A set of actors.
type Set = u128;

fn members(set: Set) -> impl Iterator<Item = usize> {
    let rests = std::iter::successors(Some(set), |rest| Some(rest & rest.wrapping_sub(1)));
    rests.take_while(|&rest| rest != 0).map(|rest| rest.trailing_zeros() as usize)
}

pub fn search(actors: &[impl Actor], opening: Values, goal: Values) -> Finding {
    let times = |i: usize| (actors[i].transaction().start, actors[i].transaction().deadline());
    let everyone: Set = (1 << actors.len()) - 1;
    let earlier = |i| members(everyone).filter(|&j| times(j).1 < times(i).0).map(|j| 1 << j).sum();
    let predecessors: Vec<Set> = members(everyone).map(earlier).collect();
    let allowed: Vec<Values> = actors.iter().map(Actor::tags_allowed).collect();
    let free = |waiting: Set| -> Vec<usize> {
        members(waiting).filter(|&i| predecessors[i] & waiting == 0).collect()
    };

    let mut visited = HashSet::new();
    let mut furthest = (everyone, opening);
    let mut stack = vec![furthest];
    while let Some((waiting, values)) = stack.pop() {
        if waiting == 0 && values == goal {
            return Finding::Order;
        }
        let shuts_out = |i: usize| (0..2).any(|side| tags(values[side]) & !allowed[i][side] != 0);
        if members(waiting).any(shuts_out) || !visited.insert((waiting, values)) {
            continue;
        }
        if visited.len() > MAX_STATES {
            return Finding::GaveUp;
        }
        if waiting.count_ones() < furthest.0.count_ones() {
            furthest = (waiting, values);
        }
        let mut candidates = free(waiting);
        // The one that ended first is the likeliest, so it goes on top of the stack.
        candidates.sort_by_key(|&i| std::cmp::Reverse(actors[i].transaction().end));
        let moves: Vec<_> = candidates
            .into_iter()
            .filter_map(|i| Some((waiting & !(1 << i), actors[i].apply(values)?)))
            .collect();
        match moves.iter().find(|(_, after)| *after == values) {
            Some(&harmless) => stack.push(harmless),
            None => stack.extend(moves),
        }
    }
    Finding::NoOrder { reached: furthest.1, stuck: free(furthest.0) }
}
