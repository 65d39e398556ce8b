//! Decides where partitions should move.
//!
//! Three steps, from the dearest kind of change to the cheapest. None undoes an earlier one, and
//! each stops only where it has nothing more to do, which is why a plan is its own plan.
//!
//! 1. [`copies`]: which two nodes hold each partition. This moves rows, so it looks only at counts
//!    and never at load.
//! 2. [`roles`]: which of the two is primary. A swap moves no rows, so load is evened out here.
//! 3. [`arbiters`]: a third node nearby.
//!
//! Each step leaves alone a node that is within a band around its share. The balancer remembers
//! nothing, so any node can take it over at any moment.

mod arbiters;
mod copies;
mod nodes;
mod pairs;
mod roles;

use nodes::{Node, Nodes};

use crate::{Host, Placement};

/// A partition as the balancer sees it.
#[derive(Clone, Copy, Debug)]
pub struct Shard {
    /// Where it is, or where it is already moving. May name nodes that are not hosts, because
    /// they are draining or down, and may lack a backup or an arbiter.
    pub placement: Placement,
    /// Pieces of work a second at its primary, smoothed.
    pub load: u32,
}

/// Returns where each partition should be. The caller paces the moves and plans again about once a
/// second, so planning from a result, with about the same loads, must change nothing.
pub fn plan(hosts: &[Host], shards: &[Shard]) -> Vec<Placement> {
    if hosts.is_empty() || shards.is_empty() {
        return shards.iter().map(|shard| shard.placement).collect();
    }
    let nodes = Nodes::new(hosts);
    if nodes.share_one_machine() {
        let alone = |node| Placement { primary: nodes.id(node), backup: None, arbiter: None };
        return copies::place_singly(&nodes, shards).into_iter().map(alone).collect();
    }
    let pairs = copies::place(&nodes, shards);
    let roles = roles::assign(&nodes, shards, pairs.holders());
    let arbiters = arbiters::choose(&nodes, shards, &pairs);
    let placement = |([primary, backup], arbiter): ([Node; 2], Option<Node>)| Placement {
        primary: nodes.id(primary),
        backup: Some(nodes.id(backup)),
        arbiter: arbiter.map(|arbiter| nodes.id(arbiter)),
    };
    roles.into_iter().zip(arbiters).map(placement).collect()
}
