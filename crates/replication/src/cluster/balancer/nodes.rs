//! The hosts as the balancer counts them: numbered from zero, each with a fair share.

use std::collections::BTreeMap;
use std::ops::{Index, IndexMut};

use crate::{Host, NodeId, Placement};

/// A host's rank by id, so that a plan does not depend on the order the hosts were given in.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub struct Node(usize);

#[derive(Clone)]
pub struct PerNode<T>(Vec<T>);

pub struct Nodes {
    ids: Vec<NodeId>,
    /// An index into `machine_sizes`.
    machines: PerNode<usize>,
    machine_sizes: Vec<usize>,
}

/// The whole numbers that are near enough to a share.
#[derive(Clone, Copy)]
pub struct Band {
    pub low: usize,
    pub high: usize,
}

impl Nodes {
    pub fn new(hosts: &[Host]) -> Nodes {
        let hosts: BTreeMap<_, _> = hosts.iter().map(|host| (host.id, host.machine)).collect();
        let (mut numbers, mut machines) = (BTreeMap::new(), Vec::new());
        let mut machine_sizes = Vec::new();
        for &name in hosts.values() {
            let machine = *numbers.entry(name).or_insert_with(|| {
                machine_sizes.push(0);
                machine_sizes.len() - 1
            });
            machine_sizes[machine] += 1;
            machines.push(machine);
        }
        Nodes { ids: hosts.into_keys().collect(), machines: PerNode(machines), machine_sizes }
    }

    pub fn count(&self) -> usize {
        self.ids.len()
    }

    pub fn all(&self) -> impl Iterator<Item = Node> + Clone + use<> {
        (0..self.count()).map(Node)
    }

    pub fn each<T>(&self, value: impl FnMut(Node) -> T) -> PerNode<T> {
        PerNode(self.all().map(value).collect())
    }

    pub fn id(&self, node: Node) -> NodeId {
        self.ids[node.0]
    }

    pub fn find(&self, id: NodeId) -> Option<Node> {
        self.ids.binary_search(&id).ok().map(Node)
    }

    /// The copies that are on hosts, the primary first.
    pub fn holders(&self, placement: Placement) -> impl Iterator<Item = Node> {
        [Some(placement.primary), placement.backup].into_iter().filter_map(|id| self.find(id?))
    }

    pub fn are_apart(&self, one: Node, other: Node) -> bool {
        self.machines[one] != self.machines[other]
    }

    pub fn share_one_machine(&self) -> bool {
        self.machine_sizes.len() == 1
    }

    /// How many nodes are on other machines than this one's.
    pub fn count_apart(&self, node: Node) -> usize {
        self.count() - self.machine_sizes[self.machines[node]]
    }

    /// Each node's share of two copies of every partition. A machine with over half the nodes can
    /// hold only one of the two, and the others must make up for it.
    pub fn shares_of_copies(&self, partitions: usize) -> PerNode<f64> {
        let largest = self.machine_sizes.iter().copied().max().unwrap_or(0);
        let others = self.count() - largest;
        self.each(|node| match self.count_apart(node) {
            _ if largest <= others => (2 * partitions) as f64 / self.count() as f64,
            apart if apart == others => partitions as f64 / largest as f64,
            _ => partitions as f64 / others as f64,
        })
    }
}

impl Band {
    pub fn around(share: f64, tolerance: f64) -> Band {
        Band {
            low: (share * (1.0 - tolerance)).ceil().min(share.floor()) as usize,
            high: (share * (1.0 + tolerance)).floor().max(share.ceil()) as usize,
        }
    }
}

impl<T> Index<Node> for PerNode<T> {
    type Output = T;

    fn index(&self, node: Node) -> &T {
        &self.0[node.0]
    }
}

impl<T> IndexMut<Node> for PerNode<T> {
    fn index_mut(&mut self, node: Node) -> &mut T {
        &mut self.0[node.0]
    }
}
