//! Which nodes should hold a partition.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{NodeId, Profile, Shard, plan};

/// How far round the ring a backup and an arbiter are from their primary, in turn.
const STEPS: [[isize; 2]; 4] = [[1, -1], [-1, 1], [2, 1], [-2, -1]];

/// Three nodes on three machines, or as many as the cluster has machines.
#[derive(Clone, Copy, Debug, Eq, PartialEq, Deserialize, Serialize)]
pub struct Placement {
    pub primary: NodeId,
    pub backup: Option<NodeId>,
    pub arbiter: Option<NodeId>,
}

impl Placement {
    pub fn replicas(self) -> impl Iterator<Item = NodeId> {
        [self.primary].into_iter().chain(self.backup)
    }

    pub fn nodes(self) -> impl Iterator<Item = NodeId> {
        self.replicas().chain(self.arbiter)
    }
}

/// A node that is running and may be given partitions.
#[derive(Clone, Copy, Debug)]
pub struct Host<'a> {
    pub id: NodeId,
    pub machine: &'a str,
    pub zone: Option<&'a str>,
}

impl Profile {
    pub(crate) fn host(&self) -> Host<'_> {
        Host { id: self.id(), machine: &self.machine, zone: self.zone.as_deref() }
    }
}

/// Places the partitions of a new cluster. There is at least one host.
///
/// The hosts stand in a ring. Each keeps its backups on the nearest two on either side, so if it dies
/// each of those gets a quarter of its primaries. Arbiters are near enough to need no other heartbeats.
pub fn first_placements(hosts: &[Host], partitions: u32) -> Vec<Placement> {
    let zones = group(hosts, |host| host.zone);
    let by_machine = |zone: &Vec<_>| interleave(group(zone, |host| host.machine).into_values());
    let ring = Vec::from_iter(interleave(zones.values().map(by_machine)).iter().map(|it| it.id));
    // With two machines or zones, every second node is in the same one.
    let machines = hosts.iter().map(|host| host.machine).collect::<BTreeSet<_>>().len();
    let is_wide = ring.len() > 4 && machines > 2 && zones.len() != 2;
    let steps = if is_wide { &STEPS[..] } else { &STEPS[..2] };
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

fn group<'a, K: Ord>(hosts: &[Host<'a>], key: fn(&Host<'a>) -> K) -> BTreeMap<K, Vec<Host<'a>>> {
    let mut groups = BTreeMap::<K, Vec<Host>>::new();
    hosts.iter().for_each(|host| groups.entry(key(host)).or_default().push(*host));
    groups
}

/// Orders the hosts so that each group's are spread evenly among the rest.
fn interleave<'a>(groups: impl Iterator<Item = Vec<Host<'a>>>) -> Vec<Host<'a>> {
    let mut seats = Vec::new();
    for hosts in groups {
        let share_of_ring = |rank: usize| (rank as f64 + 0.5) / hosts.len() as f64;
        seats.extend(hosts.iter().enumerate().map(|(rank, &host)| (share_of_ring(rank), host)));
    }
    seats.sort_by(|left, right| left.0.total_cmp(&right.0));
    seats.into_iter().map(|(_, host)| host).collect()
}
