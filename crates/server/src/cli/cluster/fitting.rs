//! Places a restore's partitions by their sizes and the nodes' memory, where an even spread might not fit.

use std::collections::{BTreeMap, BTreeSet};

use shardline_replication::{NodeId, Placement, Profile};

use super::standby::Roles;
use super::survey::Survey;
use crate::health::Health;
use crate::http::admin::HEALTH;
use crate::http::client::{Api, for_all};
use crate::node::restoring::Plan;

/// A node whose bases come to no more of its memory keeps its share. Rows take more in memory than in a base.
const ROOMY: f64 = 0.5;

struct Node<'a> {
    profile: &'a Profile,
    limit: u64,
    bytes: u64,
}

impl Node<'_> {
    fn fill_with(&self, more: u64) -> f64 {
        (self.bytes + more) as f64 / self.limit as f64
    }
}

/// It is empty if the even spread stays, as it does if some node does not tell its limit.
pub fn placements(api: &Api, survey: &Survey, plan: &Plan, sizes: &[u64]) -> Vec<Placement> {
    let roles = Roles::ask(api, survey);
    let nodes = for_all(&Vec::from_iter(&plan.members), |&member| {
        let profile = &member.profile;
        let limit = match roles.reports().find(|it| *it.0 == profile.name) {
            Some((_, report)) => report.memory_limit?,
            None => {
                api.get::<Health>(survey.address_of(&profile.name)?, HEALTH)
                    .ok()?
                    .vitals
                    .memory_limit
            }
        };
        (limit > 0).then(|| (profile.id(), Node { profile, limit, bytes: 0 }))
    });
    let Some(mut nodes) = nodes.into_iter().collect::<Option<BTreeMap<_, _>>>() else {
        return Vec::new();
    };
    let even = plan.genesis().placements();
    for (placement, size) in even.iter().zip(sizes) {
        placement.replicas().for_each(|it| nodes.get_mut(&it).expect("a member").bytes += size);
    }
    let mut placements = even.clone();
    while relieve_fullest(&mut nodes, &mut placements, sizes).is_some() {}
    if placements == even { Vec::new() } else { placements }
}

/// Moves one replica to a node that is then still less full than its old one was.
fn relieve_fullest(
    nodes: &mut BTreeMap<NodeId, Node>,
    placements: &mut [Placement],
    sizes: &[u64],
) -> Option<()> {
    let mut by_fill = Vec::from_iter(nodes.iter().map(|(&id, it)| (id, it.fill_with(0))));
    by_fill.sort_by(|one, other| one.1.total_cmp(&other.1));
    let (from, fill) = by_fill.pop().filter(|it| it.1 > ROOMY)?;
    let own = (0..placements.len()).filter(|&it| placements[it].replicas().any(|it| it == from));
    let own = Vec::from_iter(own);
    let (partition, to, moved) = by_fill.iter().find_map(|&(to, _)| {
        let fitting = own.iter().filter(|&&it| nodes[&to].fill_with(sizes[it]) < fill);
        let moves =
            fitting.filter_map(|&it| Some((it, to, moved(nodes, placements[it], from, to)?)));
        moves.max_by_key(|it| sizes[it.0])
    })?;
    placements[partition] = moved;
    nodes.get_mut(&from)?.bytes -= sizes[partition];
    nodes.get_mut(&to)?.bytes += sizes[partition];
    Some(())
}

/// None if the replicas, or all three roles, would then be on fewer machines or in fewer zones.
fn moved(
    nodes: &BTreeMap<NodeId, Node>,
    old: Placement,
    from: NodeId,
    to: NodeId,
) -> Option<Placement> {
    let swap = |it| {
        if it == from {
            to
        } else if it == to {
            from
        } else {
            it
        }
    };
    let new = Placement {
        primary: swap(old.primary),
        backup: old.backup.map(swap),
        arbiter: old.arbiter.map(swap),
    };
    let spread = |of: &mut dyn Iterator<Item = NodeId>| {
        let labels = of.map(|it| (&nodes[&it].profile.machine, &nodes[&it].profile.zone));
        let (machines, zones): (BTreeSet<_>, BTreeSet<_>) = labels.unzip();
        [machines.len(), zones.len()]
    };
    let spreads = |it: Placement| [spread(&mut it.replicas()), spread(&mut it.nodes())].concat();
    let is_as_safe = spreads(new).into_iter().zip(spreads(old)).all(|(new, old)| new >= old);
    (is_as_safe && old.replicas().all(|it| it != to)).then_some(new)
}
