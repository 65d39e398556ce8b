//! The one check that looks inside the nodes: of all the epochs that any of them ever takes to hold,
//! no two have one number. Clients may not notice a breach until several more faults have struck.

use rustc_hash::FxHashMap;
use shardline_transaction::replication::{Epoch, EpochNumber};

use super::{HostId, World};

/// The epochs seen so far, by partition and number.
#[derive(Default)]
pub struct Ledger(FxHashMap<(usize, EpochNumber), Epoch>);

impl World {
    pub(super) fn check_epochs(&mut self, host: HostId) {
        let (Some(Ledger(seen)), Some(process)) = (&mut self.ledger, &self.hosts[host.0].process)
        else {
            return;
        };
        for (partition, epoch) in process.node.routes().into_iter().enumerate() {
            let first = *seen.entry((partition, epoch.number)).or_insert(epoch);
            if first != epoch {
                let both = format!("in partition {partition}, {first:?} and {epoch:?}");
                self.breach.get_or_insert(format!("two epochs of one number hold: {both}"));
            }
        }
    }
}
