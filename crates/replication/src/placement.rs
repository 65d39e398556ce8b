//! Which nodes should hold a partition.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{NodeId, Shard, plan};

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
/// The hosts stand in a ring. Each keeps its backups on the nearest two on either side, with the
/// other side as arbiter. So it replicates with four nodes, and if it dies each gets a quarter of its work.
pub fn first_placements(hosts: &[Host], partitions: u32) -> Vec<Placement> {
    let ring = interleave_machines(hosts);
    // With two machines, every second node is on the same one.
    let machines = hosts.iter().map(|host| host.machine).collect::<BTreeSet<_>>().len();
    let widest = if ring.len() > 4 && machines > 2 { 2 } else { 1 };
    let on_ring = |partition: usize| {
        let (lap, seat) = (partition / ring.len(), partition % ring.len());
        let reach = 1 + lap / 2 % widest;
        let mut sides =
            [reach, ring.len() - reach].map(|step| Some(ring[(seat + step) % ring.len()]));
        sides.rotate_left(lap % 2);
        let [backup, arbiter] = sides;
        Shard { placement: Placement { primary: ring[seat], backup, arbiter }, load: 0 }
    };
    // Where machines are few or uneven, neighbours may share one. The balancer mends that.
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
