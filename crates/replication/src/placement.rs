//! Which nodes should hold a partition.

use serde::{Deserialize, Serialize};

use crate::NodeId;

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
pub fn first_placements(hosts: &[Host], partitions: u32) -> Vec<Placement> {
    let place = |partition: usize| {
        let mut chosen: Vec<&Host> = Vec::new();
        for host in hosts.iter().cycle().skip(partition % hosts.len()).take(hosts.len()) {
            if chosen.len() < 3 && chosen.iter().all(|other| other.machine != host.machine) {
                chosen.push(host);
            }
        }
        let id = |role: usize| chosen.get(role).map(|host| host.id);
        Placement { primary: chosen[0].id, backup: id(1), arbiter: id(2) }
    };
    (0..partitions as usize).map(place).collect()
}
