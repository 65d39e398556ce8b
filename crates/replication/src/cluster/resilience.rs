//! What loss the cluster would survive as it stands, and whether the survivors have the memory.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::cluster::directory::Directory;
use crate::cluster::holdings::{Holdings, Occupancy};
use crate::{Epoch, NodeId, PartitionId, Peer, Profile, Replication};

/// Since cluster version 4.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Resilience {
    /// How many nodes' reports it goes by. They are up to a few seconds old.
    pub nodes_heard: usize,
    /// The partitions that lack a complete replica, or whose nodes do not all reach each other.
    pub unready: u32,
    pub machine: Outlook,
    /// None if no member has a zone.
    pub zone: Option<Outlook>,
}

/// Since cluster version 4. What the loss of any one machine, or of any one zone, would do.
#[derive(Clone, Debug, Default, Eq, PartialEq, Deserialize, Serialize)]
pub struct Outlook {
    /// How many partitions some such loss would stop.
    pub exposed: u32,
    /// The node that lacks the most room for the rebuild, and how many bytes.
    pub shortfall: Option<(String, u64)>,
}

impl Replication {
    /// Known only to the placement driver's node, and only from cluster version 4.
    pub fn resilience(&self) -> Option<Resilience> {
        let node = &mut *self.node();
        let cx = node.common.with(&self.local);
        let holdings =
            node.driver.as_ref().filter(|it| it.has_heard_all(&cx))?.recent_holdings(&cx);
        (!holdings.is_empty()).then(|| Resilience::new(cx.directory, &holdings))
    }
}

impl Resilience {
    fn new(directory: &Directory, holdings: &BTreeMap<NodeId, &Holdings>) -> Resilience {
        let epochs = directory.replicated();
        // Reports lag behind a move, so the directory says who has the rows unless a replica says otherwise.
        let mut verdicts = vec![None; epochs.len()];
        for replica in holdings.values().flat_map(|it| &it.replicas) {
            let index = replica.partition.index();
            if let Some((verdict, epoch)) = verdicts.get_mut(index).zip(epochs.get(index)) {
                *verdict.get_or_insert(true) &= replica.is_ready || replica.epoch < epoch.number;
            }
        }
        let is_ready = |(epoch, verdict): (&Epoch, Option<bool>)| {
            verdict == Some(true) && epoch.copies().all(|it| holdings.contains_key(&it.node))
        };
        let ready = Vec::from_iter(epochs.iter().zip(verdicts).map(is_ready));
        let occupancy = Occupancy::new(epochs, holdings);
        let outlook = |label| Outlook::new(directory, &ready, &occupancy, label);
        let has_zones =
            directory.members().values().any(|it| it.is_present() && it.profile.zone.is_some());
        Resilience {
            nodes_heard: holdings.len(),
            unready: ready.iter().filter(|is_ready| !**is_ready).count() as u32,
            machine: outlook(|profile| Some(&profile.machine)),
            zone: has_zones.then(|| outlook(|profile| profile.zone.as_ref())),
        }
    }
}

impl Outlook {
    fn new(
        directory: &Directory,
        ready: &[bool],
        occupancy: &Occupancy,
        label: fn(&Profile) -> Option<&String>,
    ) -> Outlook {
        let label = |peer: Option<Peer>| label(&directory.members().get(&peer?.node)?.profile);
        let (mut exposed, mut inherited) = (0, BTreeMap::<_, i128>::new());
        for (partition, epoch) in (0..).map(PartitionId).zip(directory.replicated()) {
            match ([Some(epoch.primary), epoch.backup, epoch.arbiter].map(label), epoch.arbiter) {
                ([Some(one), Some(other), Some(third)], Some(arbiter))
                    if ready[partition.index()]
                        && one != other
                        && ![one, other].contains(&third) =>
                {
                    // The arbiter replaces whichever replica is lost.
                    for lost in [one, other] {
                        *inherited.entry((lost, arbiter.node)).or_default() +=
                            i128::from(occupancy.size(partition));
                    }
                }
                _ => exposed += 1,
            }
        }
        let excess = |((_, node), bytes)| (bytes - occupancy.room(node, 100), node);
        let worst = inherited.into_iter().map(excess).max().filter(|&(bytes, _)| bytes > 0);
        let named = |(bytes, node): (i128, NodeId)| {
            (directory.members()[&node].profile.name.clone(), bytes.try_into().unwrap_or(u64::MAX))
        };
        Outlook { exposed, shortfall: worst.map(named) }
    }
}
