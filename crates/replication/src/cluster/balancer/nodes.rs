//! The hosts as the balancer counts them: numbered from zero, each with a fair share.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Index, IndexMut};

use crate::cluster::zones::{Domain, Site};
use crate::{Host, NodeId, Placement};

/// A host's rank by id, so that a plan does not depend on the order the hosts were given in.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub struct Node(usize);

#[derive(Clone)]
pub struct PerNode<T>(Vec<T>);

pub struct Nodes {
    ids: Vec<NodeId>,
    machines: PerNode<usize>,
    /// What two replicas may not share: a zone, or a machine. An index into `domain_sizes`.
    domains: PerNode<usize>,
    domain_sizes: Vec<usize>,
}

/// The whole numbers that are near enough to a share.
#[derive(Clone, Copy)]
pub struct Band {
    pub low: usize,
    pub high: usize,
}

impl Nodes {
    pub fn new(hosts: &[Host]) -> Nodes {
        let hosts: BTreeMap<_, _> = hosts.iter().map(|host| (host.id, host)).collect();
        // By machine, since its nodes disagree while a rolling restart gives them their zone.
        let mut zones: BTreeMap<_, _> =
            hosts.values().filter_map(|host| Some((host.machine, host.zone?))).collect();
        if zones.values().min() == zones.values().max() {
            zones.clear();
        }
        let machines = ranks(hosts.values().map(|host| host.machine));
        let domains = ranks(hosts.values().map(|Host { machine, .. }| {
            zones.get(machine).map_or(Domain::Machine(machine), |zone| Domain::Zone(zone))
        }));
        let mut domain_sizes = vec![0; domains.0.iter().max().map_or(0, |last| last + 1)];
        domains.0.iter().for_each(|&domain| domain_sizes[domain] += 1);
        Nodes { ids: hosts.into_keys().collect(), machines, domains, domain_sizes }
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
        self.domains[one] != self.domains[other]
    }

    /// None if the node is on the machine of either replica.
    pub fn site_of(&self, node: Node, pair: [Node; 2]) -> Option<Site> {
        let is_apart = pair.iter().all(|&copy| self.machines[copy] != self.machines[node]);
        is_apart.then(|| Site::of(self.domains[node], pair.iter().map(|&copy| self.domains[copy])))
    }

    pub fn share_one_machine(&self) -> bool {
        self.domain_sizes.len() == 1
    }

    /// How many nodes are in other domains than this one's.
    pub fn count_apart(&self, node: Node) -> usize {
        self.count() - self.domain_sizes[self.domains[node]]
    }

    /// Each node's share of two copies of every partition. A domain with over half the nodes can
    /// hold only one of the two, and the others must make up for it.
    pub fn shares_of_copies(&self, partitions: usize) -> PerNode<f64> {
        let largest = self.domain_sizes.iter().copied().max().unwrap_or(0);
        let others = self.count() - largest;
        self.each(|node| match self.count_apart(node) {
            _ if largest <= others => (2 * partitions) as f64 / self.count() as f64,
            apart if apart == others => partitions as f64 / largest as f64,
            _ => partitions as f64 / others as f64,
        })
    }
}

/// Replaces each node's label by its rank among the distinct labels.
fn ranks<L: Ord>(labels: impl Iterator<Item = L> + Clone) -> PerNode<usize> {
    let distinct = Vec::from_iter(BTreeSet::from_iter(labels.clone()));
    PerNode(labels.map(|label| distinct.partition_point(|other| *other < label)).collect())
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
