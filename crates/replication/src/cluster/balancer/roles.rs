//! Chooses which of a partition's two holders is its primary.
//!
//! An ordinary partition weighs one, whatever its load. A **busy** one weighs as many ordinary ones
//! as it does the work of. That weight is only known to lie in a range, and a role is swapped only
//! if that is a gain at both ends of the range; so noise in the load moves nothing back and forth.

use std::collections::{BTreeMap, VecDeque};

use super::Shard;
use super::nodes::{Band, Node, Nodes, PerNode};

const TOLERANCE: f64 = 0.08;
/// A mean load below this counts as this, so that one client cannot stir up an idle cluster.
const LEAST_MEAN_LOAD: f64 = 50.0;
/// A hot row's work is batched and cached, so it takes far less time than its count suggests. The nodes
/// of a small cluster have more than the usual number of partitions, and can bear one whose load is this
/// share of that of the further ones. Relieving them of it would overload the others.
const USUAL_PARTITIONS: usize = 16;
const BEARABLE_SHARE: f64 = 2.0 / 3.0;
/// How many swaps in a row may pass one primary's worth of work along to a node with room.
const MAX_CHAIN: usize = 16;

#[derive(Clone, Copy, Default)]
struct Weight {
    least: usize,
    most: usize,
}

struct Planner {
    /// The primary, then the backup.
    roles: Vec<[Node; 2]>,
    band: Band,
    /// The band's top at the other end of the weights' ranges. Relief begins only above it, since the
    /// band swings with the noise, and would keep finding new nodes just outside it.
    tolerated: usize,
    /// Of the partitions counted so far, at their primaries.
    burdens: PerNode<Weight>,
    /// The ordinary partitions that each node leads, by their backup.
    led: PerNode<BTreeMap<Node, Vec<usize>>>,
}

pub fn assign(nodes: &Nodes, shards: &[Shard], mut roles: Vec<[Node; 2]>) -> Vec<[Node; 2]> {
    for (pair, shard) in roles.iter_mut().zip(shards) {
        // The primary stays so if it stays at all; failing that, whoever has the rows.
        if nodes.holders(shard.placement).find(|node| pair.contains(node)) == Some(pair[1]) {
            pair.reverse();
        }
    }
    // However busy a partition is, it can fill only one node.
    let one_node = shards.len().div_ceil(nodes.count());
    let weights = weigh(shards, one_node);
    let band_at = |end: fn(&Weight) -> usize| {
        let total: usize = weights.iter().map(|weight| end(weight).min(one_node)).sum();
        Band::around(total as f64 / nodes.count() as f64, TOLERANCE)
    };
    let mut planner = Planner {
        roles,
        band: band_at(|weight| weight.least),
        tolerated: band_at(|weight| weight.most).high,
        burdens: nodes.each(|_| Weight::default()),
        led: nodes.each(|_| BTreeMap::new()),
    };
    let (busy, ordinary): (Vec<_>, Vec<_>) =
        weights.into_iter().enumerate().partition(|(_, weight)| weight.most > 1);
    planner.separate_busy(&busy);
    for (partition, _) in ordinary {
        planner.count_ordinary(partition);
    }
    planner.even_out(nodes);
    planner.roles
}

fn weigh(shards: &[Shard], one_node: usize) -> Vec<Weight> {
    let total: f64 = shards.iter().map(|shard| f64::from(shard.load)).sum();
    let mean = (total / shards.len() as f64).max(LEAST_MEAN_LOAD);
    let bearable = one_node.saturating_sub(USUAL_PARTITIONS) as f64 * BEARABLE_SHARE;
    let count = |ratio: f64| if ratio < bearable { 1 } else { ratio as usize };
    let weigh = |shard: &Shard| match f64::from(shard.load) / mean {
        ..2.0 => Weight::ORDINARY,
        ratio => Weight { least: count(ratio * 0.85), most: count(ratio * 1.3) },
    };
    shards.iter().map(weigh).collect()
}

impl Planner {
    /// Ordinary partitions can be moved out of the way, so only busy ones count at first.
    fn separate_busy(&mut self, busy: &[(usize, Weight)]) {
        for &(partition, weight) in busy {
            self.burdens[self.roles[partition][0]].add(weight);
        }
        let mut has_swapped = true;
        while std::mem::take(&mut has_swapped) {
            for &(partition, weight) in busy {
                let [primary, backup] = self.roles[partition];
                let bearable = self.band.high.max(self.burdens[backup].most + weight.most);
                if self.burdens[primary].least > bearable {
                    self.burdens[primary].remove(weight);
                    self.burdens[backup].add(weight);
                    self.roles[partition].reverse();
                    has_swapped = true;
                }
            }
        }
    }

    fn count_ordinary(&mut self, partition: usize) {
        let [primary, backup] = self.roles[partition];
        self.burdens[primary].add(Weight::ORDINARY);
        self.led[primary].entry(backup).or_default().push(partition);
        self.led[backup].entry(primary).or_default();
    }

    fn even_out(&mut self, nodes: &Nodes) {
        let mut has_swapped = true;
        while std::mem::take(&mut has_swapped) {
            for node in nodes.all() {
                if (self.band.high + 1..=self.tolerated).contains(&self.burdens[node].least) {
                    continue;
                }
                while let Some(chain) = self.relief_for(node) {
                    chain.into_iter().for_each(|[primary, backup]| self.swap(primary, backup));
                    has_swapped = true;
                }
            }
        }
    }

    /// If `start` is outside the band: the fewest swaps that pass one primary between it and a node
    /// that is clearly better off for the part. Each is a primary and the backup to relieve it.
    fn relief_for(&self, start: Node) -> Option<Vec<[Node; 2]>> {
        let is_overloaded = self.burdens[start].least > self.band.high;
        if !is_overloaded && self.burdens[start].most >= self.band.low {
            return None;
        }
        let direct = |near, far| if is_overloaded { [near, far] } else { [far, near] };
        let mut came_from = BTreeMap::from([(start, start)]);
        let mut queue = VecDeque::from([(start, 0)]);
        while let Some((near, distance)) = queue.pop_front() {
            let [giver, taker] = direct(start, near);
            if self.burdens[giver].least > self.burdens[taker].most + 1 {
                let path = std::iter::successors(Some(near), |node| Some(came_from[node]));
                return Some(path.take(distance).map(|far| direct(came_from[&far], far)).collect());
            }
            for &far in self.led[near].keys().filter(|_| distance < MAX_CHAIN) {
                let [primary, backup] = direct(near, far);
                if !self.led[primary][&backup].is_empty() && !came_from.contains_key(&far) {
                    came_from.insert(far, near);
                    queue.push_back((far, distance + 1));
                }
            }
        }
        None
    }

    /// Takes the partition that came to `primary` last, so that opposite swaps cancel out.
    fn swap(&mut self, primary: Node, backup: Node) {
        let led = self.led[primary].get_mut(&backup);
        let partition = led.and_then(Vec::pop).expect("the chain was found through it");
        self.burdens[primary].remove(Weight::ORDINARY);
        self.roles[partition].reverse();
        self.count_ordinary(partition);
    }
}

impl Weight {
    const ORDINARY: Weight = Weight { least: 1, most: 1 };

    fn add(&mut self, other: Weight) {
        self.least += other.least;
        self.most += other.most;
    }

    fn remove(&mut self, other: Weight) {
        self.least -= other.least;
        self.most -= other.most;
    }
}
