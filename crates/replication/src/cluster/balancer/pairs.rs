//! Which two nodes hold each partition, seen as a graph.
//!
//! Two nodes that hold a partition together are **partners**. Partners exchange replication traffic
//! and heartbeats, and losing both loses data, so each node should have few.
//!
//! All that can be asked of the graph follows from how many partitions each pair holds, not from
//! the order of the moves that led there. So planning again sees exactly what the last plan saw.

use std::collections::BTreeMap;

use super::nodes::{Node, Nodes, PerNode};

pub struct Pairs {
    /// For each node, its partners in order, and how many partitions it holds with each.
    partners: PerNode<Vec<(Node, usize)>>,
    copies: PerNode<usize>,
    /// The partitions of each pair. The last is the first to be moved.
    partitions: BTreeMap<[Node; 2], Vec<usize>>,
}

/// One partition of `keeper` and `from` gets its second copy on `to` instead.
#[derive(Clone, Copy)]
pub struct Move {
    pub keeper: Node,
    pub from: Node,
    pub to: Node,
}

impl Pairs {
    pub fn new(nodes: &Nodes) -> Pairs {
        Pairs {
            partners: nodes.each(|_| Vec::new()),
            copies: nodes.each(|_| 0),
            partitions: BTreeMap::new(),
        }
    }

    pub fn copies(&self, node: Node) -> usize {
        self.copies[node]
    }

    pub fn partners(&self, node: Node) -> impl ExactSizeIterator<Item = Node> + Clone {
        self.partners[node].iter().map(|&(partner, _)| partner)
    }

    /// How many partitions the two hold together.
    pub fn shared(&self, one: Node, other: Node) -> usize {
        self.find(one, other).map_or(0, |index| self.partners[one][index].1)
    }

    /// The two holders of each partition, in order of partition.
    pub fn holders(&self) -> Vec<[Node; 2]> {
        let mut holders = Vec::new();
        for (&pair, partitions) in &self.partitions {
            holders.extend(partitions.iter().map(|&partition| (partition, pair)));
        }
        holders.sort_unstable();
        holders.into_iter().map(|(_, pair)| pair).collect()
    }

    pub fn add(&mut self, partition: usize, one: Node, other: Node) {
        self.partitions.entry([one.min(other), one.max(other)]).or_default().push(partition);
        for (node, partner) in [(one, other), (other, one)] {
            self.copies[node] += 1;
            match self.find(node, partner) {
                Ok(index) => self.partners[node][index].1 += 1,
                Err(index) => self.partners[node].insert(index, (partner, 1)),
            }
        }
    }

    /// Takes the partition that came to the pair last: if it is moving anyway, this costs less.
    pub fn apply(&mut self, Move { keeper, from, to }: Move) {
        let pair = [keeper.min(from), keeper.max(from)];
        let partition = self.partitions.get_mut(&pair).and_then(Vec::pop).expect("partners");
        for (node, partner) in [(keeper, from), (from, keeper)] {
            self.copies[node] -= 1;
            let index = self.find(node, partner).expect("partners");
            self.partners[node][index].1 -= 1;
            if self.partners[node][index].1 == 0 {
                self.partners[node].remove(index);
            }
        }
        self.add(partition, keeper, to);
    }

    fn find(&self, node: Node, partner: Node) -> Result<usize, usize> {
        self.partners[node].binary_search_by_key(&partner, |&(partner, _)| partner)
    }
}

impl Move {
    pub fn reversed(self) -> Move {
        Move { keeper: self.keeper, from: self.to, to: self.from }
    }
}
