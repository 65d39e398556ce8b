//! Chooses each partition's arbiter.
//!
//! Both copies exchange heartbeats with it, and it becomes the backup when one of them is lost. So
//! it should be a partner of one of them already, on a third machine and in a third zone.

use std::collections::{BTreeMap, BTreeSet};

use super::Shard;
use super::nodes::{Node, Nodes};
use super::pairs::Pairs;
use crate::cluster::zones::Site;

pub fn choose(nodes: &Nodes, shards: &[Shard], pairs: &Pairs) -> Vec<Option<Node>> {
    let mut by_pair: BTreeMap<[Node; 2], Vec<usize>> = BTreeMap::new();
    for (partition, pair) in pairs.holders().into_iter().enumerate() {
        by_pair.entry(pair).or_default().push(partition);
    }
    let mut arbiters = vec![None; shards.len()];
    let mut duties = nodes.each(|_| 0);
    let mut peers = nodes.each(|node| pairs.partners(node).collect::<BTreeSet<_>>());

    // Those that may stay come first, so that new ones are chosen knowing who talks to whom.
    for is_choosing in [false, true] {
        for (&pair, partitions) in &by_pair {
            let candidates = candidates(nodes, pairs, pair);
            let strangers =
                |peers: &BTreeSet<Node>| pair.iter().filter(|copy| !peers.contains(copy)).count();
            for &partition in partitions {
                let arbiter = match arbiters[partition] {
                    Some(_) => continue,
                    None if is_choosing => candidates
                        .iter()
                        .copied()
                        .min_by_key(|&node| (strangers(&peers[node]), duties[node])),
                    None => (shards[partition].placement.arbiter.and_then(|id| nodes.find(id)))
                        .filter(|arbiter| candidates.contains(arbiter)),
                };
                let Some(arbiter) = arbiter else { continue };
                arbiters[partition] = Some(arbiter);
                duties[arbiter] += 1;
                for copy in pair {
                    peers[arbiter].insert(copy);
                    peers[copy].insert(arbiter);
                }
            }
        }
    }
    arbiters
}

/// The pair's partners at the best site that there is; or, if it has none, all the nodes there.
fn candidates(nodes: &Nodes, pairs: &Pairs, pair: [Node; 2]) -> Vec<Node> {
    let at = |site| {
        let is_there = |node: &Node| nodes.site_of(*node, pair) == Some(site);
        let near: Vec<Node> =
            pair.iter().flat_map(|&copy| pairs.partners(copy)).filter(is_there).collect();
        if near.is_empty() { nodes.all().filter(is_there).collect() } else { near }
    };
    Site::ALL.into_iter().map(at).find(|found| !found.is_empty()).unwrap_or_default()
}
