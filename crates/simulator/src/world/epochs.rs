//! The one check that looks inside the nodes: of all the epochs that any of them ever takes to hold,
//! no two have one number, and none brings a partition's copies together on one machine.
//! Clients may not notice a breach until several more faults have struck.

use rustc_hash::FxHashMap;
use shardline_transaction::replication::{Epoch, EpochNumber, Peer};

use super::World;

/// The epochs seen so far, by partition and number.
#[derive(Default)]
pub struct Ledger(FxHashMap<(usize, EpochNumber), Epoch>);

impl World {
    pub(super) fn check_epochs(&mut self, routes: Vec<Epoch>) {
        let Some(Ledger(mut seen)) = self.ledger.take() else { return };
        for (partition, epoch) in routes.into_iter().enumerate() {
            let parent = seen.get(&(partition, EpochNumber(epoch.number.0.wrapping_sub(1))));
            if !seen.contains_key(&(partition, epoch.number))
                && parent.and_then(|it| self.has_copies_apart(it)) == Some(true)
                && self.has_copies_apart(&epoch) == Some(false)
            {
                self.breach.get_or_insert(format!("both copies are on one machine in {epoch:?}"));
            }
            let first = *seen.entry((partition, epoch.number)).or_insert(epoch);
            if first != epoch {
                let both = format!("in partition {partition}, {first:?} and {epoch:?}");
                self.breach.get_or_insert(format!("two epochs of one number hold: {both}"));
            }
        }
        self.ledger = Some(Ledger(seen));
    }

    fn has_copies_apart(&self, epoch: &Epoch) -> Option<bool> {
        let machine = |peer: Peer| self.hosts[self.host_of(peer.node).0].machine;
        Some(machine(epoch.primary) != machine(epoch.backup?))
    }
}
