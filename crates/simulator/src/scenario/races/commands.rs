//! An operator's command that meets a fault half-way.

use std::time::Duration;

use shardline_transaction::replication::{MemberState, Status};

use super::{Cast, PATIENCE, Scenario, WAIT, touch_many_rows};
use crate::Violation;
use crate::rng::{millis, seconds};
use crate::scenario::faults::Fault;
use crate::workload::program::Step;
use crate::world::{Contents, HostId, World};

/// So long after the last fault, no partition may lack a replica.
const WELL: Duration = seconds(30);

/// What `shardline cluster drain` would still wait for.
fn until_drained(world: &World, host: HostId) -> Option<String> {
    let (statuses, id) = (world.statuses(), world.hosts[host.0].id);
    let mut roles = statuses.iter().flat_map(|it| &it.copies).flat_map(|it| it.placement.nodes());
    let agree = |it: &Status| {
        it.directory_digest.is_some() && it.directory_digest == statuses[0].directory_digest
    };
    let is_used = roles.any(|node| node == id) || !statuses.iter().all(agree);
    is_used.then(|| format!("{host} is in use")).or_else(|| Status::exposure(&statuses))
}

impl Scenario {
    /// The drained node stalls while no other has room. It must be taken back, and the drain must say why it
    /// waits. Once the drain has succeeded, that node's disk and any one other can be lost.
    pub(super) async fn drain_without_room(&self) -> Result<Option<()>, Violation> {
        let Some([Cast { partition, primary, backup, .. }]) = self.casts_apart() else {
            return Ok(None);
        };
        let steps = vec![touch_many_rows(partition), Step::Sign(partition)];
        self.transact(backup, partition, steps, WAIT).await;
        let drained = self.rng.pick(&[primary, backup]);
        let id = self.world().hosts[drained.0].id;
        let others = self.hosts_but(&[drained]);
        self.set_capacity(&others, 0);
        self.sleep(seconds(1)).await;
        self.world().command(drained, |node| node.set_member_state(id, MemberState::Draining));
        self.sleep_between(millis(1), seconds(2)).await;
        self.inflict(self.rng.pick(&[Fault::Pause, Fault::Isolate]), &[drained], seconds(1)).await;
        self.rush();
        self.sleep(seconds(1)).await;

        self.wait_out(WELL, |world| Status::exposure(&world.statuses())).await?;
        let unexplained = |world: &World| {
            let is_explained = !Status::delays(&world.statuses()).is_empty();
            until_drained(world, drained).filter(|_| !is_explained)
        };
        self.wait_out(WELL, unexplained).await?;

        self.set_capacity(&others, u64::MAX);
        self.rush();
        self.wait_out(PATIENCE, |world| until_drained(world, drained)).await?;
        for host in [drained, self.rng.pick(&others)] {
            self.replace_disk(host, Contents::default());
        }
        Ok(Some(()))
    }

    /// One node hears nothing while a restart is called off. The cluster must not wait out the grace.
    pub(super) async fn cancel_restart_unheard(&self) -> Option<()> {
        let prepared = self.any_host();
        let plan = |grace| self.world().command(prepared, |node| node.plan_restart(grace))?.ok();
        plan(seconds(3600))?;
        self.rush();
        self.sleep_between(millis(1), seconds(2)).await;
        let deaf = self.rng.pick(&self.hosts_but(&[prepared]));
        self.block(&self.hosts_but(&[deaf]), &[deaf], super::DROPS);
        plan(Duration::ZERO)?;
        self.keep_busy(seconds(5)).await;
        Some(())
    }
}
