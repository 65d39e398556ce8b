//! A failover to a node that has no room for the rows.

use shardline_transaction::replication::CopyState;

use super::{Cast, PATIENCE, Scenario, WAIT, touch_many_rows};
use crate::Violation;
use crate::rng::{millis, seconds};
use crate::scenario::faults::Fault;
use crate::workload::program::Step;
use crate::world::{Death, HostId, World};

impl Scenario {
    /// The new backup must take no rows: `copy-reserves`. Another node must take them instead:
    /// `substitute`. What is committed meanwhile must outlive the primary's disk.
    pub(super) async fn fail_over_to_full_node(&self) -> Result<Option<()>, Violation> {
        let Some([Cast { partition, primary, backup, arbiter }]) = self.casts_apart() else {
            return Ok(None);
        };
        let steps = vec![touch_many_rows(partition), Step::Sign(partition)];
        self.transact(backup, partition, steps, WAIT).await;
        // One that still has a retired replica needs no room.
        if self.world().copy_state(arbiter, partition).is_some() {
            return Ok(None);
        }
        let others = self.hosts_but(&[primary, backup, arbiter]);
        self.set_capacity(&others, 0);
        self.set_capacity(&[arbiter], 0);
        self.world().stop(primary, Death::Kill);
        self.keep_busy(seconds(5)).await;

        let state = self.world().copy_state(arbiter, partition);
        if state == Some(CopyState::Backup) {
            return Err(Violation::Wrong(format!("{arbiter} took rows that it had no room for")));
        }
        let waits = matches!(state, Some(CopyState::WaitsForRoom { .. }));
        self.set_capacity(&others, u64::MAX);
        if waits && self.rng.chance(0.5) {
            let lacks_copy = |world: &World| {
                let is_backup =
                    |&it: &HostId| world.copy_state(it, partition) == Some(CopyState::Backup);
                (!others.iter().any(is_backup)).then(|| format!("{partition} is not rebuilt"))
            };
            self.rush();
            self.wait_out(PATIENCE, lacks_copy).await?;
        } else if waits {
            // Before the substitute has the rows, while it gets them, or just after.
            self.rush();
            self.sleep_between(millis(0), millis(500)).await;
            let fault = self.rng.pick(&[Fault::EmptyDisk, Fault::Kill]);
            self.inflict(fault, &[self.rng.pick(&[backup, arbiter])], millis(100)).await;
        }
        self.set_capacity(&[arbiter], u64::MAX);
        Ok(waits.then_some(()))
    }

    pub(super) fn set_capacity(&self, hosts: &[HostId], bytes: u64) {
        for &host in hosts {
            self.world().command(host, |node| node.set_row_capacity(bytes));
        }
    }
}
