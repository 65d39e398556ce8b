//! Which nodes should hold a partition.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{NodeId, Shard, plan};

/// How far round the ring a backup and an arbiter are from their primary, in turn.
const STEPS: [[isize; 2]; 4] = [[1, -1], [-1, 1], [2, 1], [-2, -1]];

/// Three nodes on three machines, or as many as the cluster has machines.
#[derive(Clone, Copy, Debug, Eq, PartialEq, Deserialize, Serialize)]
pub struct Placement {
    pub primary: NodeId,
    pub backup: Option<NodeId>,
    pub arbiter: Option<NodeId>,
}

/// A node that is running and may be given partitions.
#[derive(Clone, Copy, Debug)]
pub struct Host<'a> {
    pub id: NodeId,
    pub machine: &'a str,
}

/// Places the partitions of a new cluster. There is at least one host.
///
/// The hosts stand in a ring. Each keeps its backups on the nearest two on either side, so if it dies
/// each of those gets a quarter of its primaries. Arbiters are near enough to need no other heartbeats.
pub fn first_placements(hosts: &[Host], partitions: u32) -> Vec<Placement> {
    let ring = interleave_machines(hosts);
    // With two machines, every second node is on the same one.
    let machines = hosts.iter().map(|host| host.machine).collect::<BTreeSet<_>>().len();
    let steps = if ring.len() > 4 && machines > 2 { &STEPS[..] } else { &STEPS[..2] };
    let on_ring = |partition: usize| {
        let (lap, seat) = (partition / ring.len(), partition % ring.len());
        let at =
            |step: &isize| ring[(seat as isize + step).rem_euclid(ring.len() as isize) as usize];
        let [backup, arbiter] = steps[lap % steps.len()].each_ref().map(at).map(Some);
        Shard { placement: Placement { primary: ring[seat], backup, arbiter }, load: 0 }
    };
    // Where machines are few or uneven, neighbours may share one. The balancer corrects that.
    plan(hosts, &(0..partitions as usize).map(on_ring).collect::<Vec<_>>())
}

/// Orders the hosts so that each machine's are spread evenly among the rest.
fn interleave_machines(hosts: &[Host]) -> Vec<NodeId> {
    let mut machines: BTreeMap<&str, Vec<NodeId>> = BTreeMap::new();
    for host in hosts {
        machines.entry(host.machine).or_default().push(host.id);
    }
    let mut seats = Vec::new();
    for nodes in machines.values() {
        let share_of_ring = |rank: usize| (rank as f64 + 0.5) / nodes.len() as f64;
        seats.extend(nodes.iter().enumerate().map(|(rank, &id)| (share_of_ring(rank), id)));
    }
    seats.sort_by(|left, right| left.0.total_cmp(&right.0));
    seats.into_iter().map(|(_, id)| id).collect()
}
