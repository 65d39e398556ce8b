//! Which transaction must precede which. A serial order exists only if this graph has no cycle.
//!
//! Real time would need an edge for almost every two transactions. Instead the ends form a chain of
//! instants: a transaction points to its own end, and the last end before its start points to it.

use std::collections::{HashMap, VecDeque};
use std::fmt;

use petgraph::algo::kosaraju_scc;
use petgraph::graph::{DiGraph, NodeIndex};
use petgraph::visit::EdgeRef;

use crate::history::Micros;

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Reason {
    /// It ended before the other began.
    Time,
    /// The other saw or overwrote its write.
    SeenBy(Place),
    /// It did not see the other's write.
    Missed(Place),
    /// The change feed delivered it first.
    FedBefore,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Place {
    List(i64, i64),
    Counter(i64),
    Jar(i64),
    Account(i64),
    Posting(i64),
}

impl fmt::Display for Reason {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Reason::Time => write!(out, "[ended before]"),
            Reason::FedBefore => write!(out, "[was fed before]"),
            Reason::SeenBy(place) => write!(out, "[its write of {place:?} was seen by]"),
            Reason::Missed(place) => write!(out, "[read {place:?} without the write of]"),
        }
    }
}

#[derive(Clone)]
pub struct Graph {
    /// A node's weight says whether it is an instant.
    edges: DiGraph<bool, Reason>,
    instants: Vec<(Micros, NodeIndex)>,
}

impl Graph {
    /// Takes each transaction's start, and its end if it is known to have committed by then. Each
    /// transaction's node has the transaction's index.
    pub fn new(spans: impl Iterator<Item = (Micros, Option<Micros>)>) -> Graph {
        let mut graph = Graph { edges: DiGraph::new(), instants: Vec::new() };
        let nodes: Vec<_> = spans.map(|span| (span, graph.edges.add_node(false))).collect();
        let mut ends: Vec<_> =
            nodes.iter().filter_map(|&((_, end), node)| Some((end?, node))).collect();
        ends.sort();
        for (end, node) in ends {
            let instant = graph.edges.add_node(true);
            graph.edges.add_edge(node, instant, Reason::Time);
            if let Some(&(_, previous)) = graph.instants.last() {
                graph.edges.add_edge(previous, instant, Reason::Time);
            }
            graph.instants.push((end, instant));
        }
        nodes.into_iter().for_each(|((start, _), node)| graph.start(node, start));
        graph
    }

    /// Adds a transaction that cannot be named, and that began no earlier than `start`.
    pub fn add_nameless(&mut self, start: Micros) -> usize {
        let node = self.edges.add_node(false);
        self.start(node, start);
        node.index()
    }

    pub fn order(&mut self, earlier: usize, later: usize, reason: Reason) {
        if earlier != later {
            self.edges.add_edge(NodeIndex::new(earlier), NodeIndex::new(later), reason);
        }
    }

    /// Leaves only the conflicts.
    pub fn forget_time(&mut self) {
        let conflict = |_, &reason: &Reason| (reason != Reason::Time).then_some(reason);
        self.edges = self.edges.filter_map(|_, &is_instant| Some(is_instant), conflict);
    }

    /// One cycle from each tangle, as transactions with the reason that each precedes the next.
    pub fn cycles(&self) -> Vec<Vec<(usize, Reason)>> {
        let tangles = kosaraju_scc(&self.edges).into_iter().filter(|tangle| tangle.len() > 1);
        tangles.filter_map(|tangle| self.short_cycle(tangle)).collect()
    }

    fn start(&mut self, node: NodeIndex, start: Micros) {
        let before = self.instants.partition_point(|&(end, _)| end < start);
        if let Some(&(_, instant)) = self.instants[..before].last() {
            self.edges.add_edge(instant, node, Reason::Time);
        }
    }

    fn short_cycle(&self, mut tangle: Vec<NodeIndex>) -> Option<Vec<(usize, Reason)>> {
        tangle.sort();
        let origins = tangle.iter().filter(|&&node| !self.edges[node]).take(20);
        origins.filter_map(|&origin| self.cycle_through(origin, &tangle)).min_by_key(Vec::len)
    }

    /// A breadth-first search in which instants cost nothing.
    fn cycle_through(
        &self,
        origin: NodeIndex,
        tangle: &[NodeIndex],
    ) -> Option<Vec<(usize, Reason)>> {
        let mut came_from = HashMap::new();
        let mut queue = VecDeque::from([origin]);
        while !came_from.contains_key(&origin) {
            let node = queue.pop_front()?;
            for edge in self.edges.edges(node) {
                let next = edge.target();
                if tangle.binary_search(&next).is_ok() && !came_from.contains_key(&next) {
                    came_from.insert(next, (node, *edge.weight()));
                    if self.edges[next] { queue.push_front(next) } else { queue.push_back(next) }
                }
            }
        }
        let (mut cycle, mut node) = (Vec::new(), origin);
        while cycle.is_empty() || node != origin {
            let (previous, reason) = came_from[&node];
            if !self.edges[previous] {
                cycle.push((previous.index(), reason));
            }
            node = previous;
        }
        cycle.reverse();
        Some(cycle)
    }
}
