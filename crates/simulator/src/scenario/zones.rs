//! A cluster in three zones loses one, suffers a second fault meanwhile, and gets the zone back.

use std::cmp::max_by_key;
use std::collections::BTreeSet;
use std::iter::zip;
use std::time::Duration;

use futures::future::join;
use shardline_transaction::Node;
use shardline_transaction::replication::{Epoch, MemberState, Resilience};

use super::directed::FOREVER;
use super::faults::Fault;
use super::service::PROMISED_LIMIT;
use super::{PATIENCE, Plan, Scenario};
use crate::Violation::{self, Wrong};
use crate::rng::{millis, seconds};
use crate::world::{Death, HostId, World, ZONES};

/// So long after a zone's loss, the cluster must survive that of a machine too.
const RECOVERY: Duration = seconds(30);

impl Scenario {
    pub(super) async fn trouble_zones(&self, plan: &Plan) -> Result<(), Violation> {
        if !self.world().has_zones {
            self.give_zones().await?;
        }
        self.until_spread().await?;
        let first = self.rng.below(ZONES);
        let [lost, near, far] = [0, 1, 2].map(|step| self.zone((first + step) % ZONES));
        if self.rng.chance(0.3) {
            let since = self.now();
            self.cut_between(&near, &far, self.rng.span(millis(100), seconds(40))).await;
            self.check_service("Cut between two zones of three", since, &[], PROMISED_LIMIT)?;
            return self.until_spread().await;
        }

        if self.rng.chance(0.2) {
            self.deafen(&lost, &[near, far].concat()).await?;
            return self.until_spread().await;
        }

        tracing::info!("fault: the zone of {lost:?} is lost");
        let (since, death) = (self.now(), self.rng.pick(&[Death::Kill, Death::PowerLoss]));
        self.rush();
        self.sleep_between(millis(1), millis(10)).await;
        lost.iter().for_each(|&host| self.world().stop(host, death));
        self.keep_busy(2 * PROMISED_LIMIT).await;
        self.check_service("Zone lost", since, &lost, PROMISED_LIMIT)?;
        match self.rng.below(6) {
            0 => {}
            1 => self.sabotage(plan).await,
            2 => return self.forget_in_outage(&lost).await,
            3 => self.cut_survivors(since, [near, far]).await?,
            _ => self.lose_a_survivor(since, &lost).await?,
        }
        for host in lost {
            self.world().start(host);
            self.keep_busy(self.rng.span(millis(1), seconds(3))).await;
        }
        self.count("zone returned");
        self.until_spread().await
    }

    fn zone(&self, zone: usize) -> Vec<HostId> {
        let world = self.world();
        world.present().into_iter().filter(|it| world.hosts[it.0].machine % ZONES == zone).collect()
    }

    async fn give_zones(&self) -> Result<(), Violation> {
        self.world().has_zones = true;
        self.count("zones given by a rolling restart");
        let hosts = self.world().present();
        for host in hosts {
            self.outage(&[host], Death::Kill, millis(100)).await;
            self.until_whole(PATIENCE).await?;
        }
        Ok(())
    }

    /// A cluster that says it would survive a zone's loss must have each partition in all three.
    async fn until_spread(&self) -> Result<(), Violation> {
        let complaint = |world: &World| {
            let outlook = resilience(world).and_then(|it| it.zone);
            outlook.as_ref().is_none_or(|it| it.exposed > 0).then(|| format!("zones: {outlook:?}"))
        };
        self.until_whole(PATIENCE).await?;
        self.wait_out(seconds(3), complaint).await?;
        let world = self.world();
        let zones = |epoch: &Epoch| {
            let machines = epoch.nodes().map(|node| world.hosts[world.host_of(node).0].machine);
            BTreeSet::from_iter(machines.map(|machine| machine % ZONES)).len()
        };
        // A bystander's route may be old.
        let latest = world.nodes().map(Node::routes).reduce(|some, others| {
            zip(some, others).map(|(one, other)| max_by_key(one, other, |it| it.number)).collect()
        });
        match latest.expect("a node is running").into_iter().find(|epoch| zones(epoch) < ZONES) {
            Some(epoch) => Err(Wrong(format!("a zone's loss would stop {epoch:?}"))),
            None => Ok(()),
        }
    }

    async fn until_rebuilt(&self, lost_at: Duration) -> Result<(), Violation> {
        let complaint = |world: &World| {
            let outlook = resilience(world).map(|it| it.machine);
            outlook.as_ref().is_none_or(|it| it.exposed > 0).then(|| format!("still {outlook:?}"))
        };
        self.wait_out(lost_at + RECOVERY - self.now(), complaint).await
    }

    async fn lose_a_survivor(&self, lost_at: Duration, lost: &[HostId]) -> Result<(), Violation> {
        self.until_rebuilt(lost_at).await?;
        let (since, victim) = (self.now(), self.rng.pick(&self.world().running()));
        let fault = self.rng.pick(&[Fault::Kill, Fault::PowerLoss, Fault::Pause, Fault::Isolate]);
        self.rush();
        self.inflict(fault, &[victim], self.rng.span(seconds(1), seconds(4))).await;
        self.keep_busy(PROMISED_LIMIT).await;
        let hit = [lost, &[victim]].concat();
        self.check_service("Machine lost after a zone", since, &hit, PROMISED_LIMIT)
    }

    /// The first zone has every arbiter, so it must serve every partition alone.
    async fn cut_survivors(
        &self,
        lost_at: Duration,
        mut sides: [Vec<HostId>; 2],
    ) -> Result<(), Violation> {
        self.until_rebuilt(lost_at).await?;
        sides.sort();
        let [winners, losers] = &sides;
        let write = async {
            self.sleep(2 * PROMISED_LIMIT).await;
            let since = self.now();
            self.write_everywhere(self.rng.pick(winners)).await?;
            self.count("served beside a cut between the last two zones");
            self.check_service("Cut between the last two zones", since, losers, PROMISED_LIMIT)
        };
        join(self.cut_between(winners, losers, seconds(5)), write).await.1
    }

    /// A zone can send, and hears nothing from the other two. Those must serve every partition.
    async fn deafen(&self, deaf: &[HostId], others: &[HostId]) -> Result<(), Violation> {
        self.rush();
        self.sleep_between(millis(1), millis(200)).await;
        self.obstruct(others, deaf, self.cut(), FOREVER);
        self.sleep(2 * PROMISED_LIMIT).await;
        let since = self.now();
        self.write_everywhere(self.rng.pick(others)).await?;
        self.count("served beside a zone that cannot hear");
        self.world().obstacles.clear();
        self.check_service("Zone that cannot hear", since, deaf, PROMISED_LIMIT)
    }

    async fn cut_between(&self, near: &[HostId], far: &[HostId], span: Duration) {
        self.obstruct_both_ways(near, far, self.cut(), self.now() + span);
        self.keep_busy(span + PROMISED_LIMIT).await;
    }

    async fn forget_in_outage(&self, lost: &[HostId]) -> Result<(), Violation> {
        self.lose(lost);
        self.blackout(seconds(1)).await;
        for &host in lost {
            self.declare(host, MemberState::Lost).await?;
        }
        self.count("zone forgotten");
        Ok(())
    }
}

fn resilience(world: &World) -> Option<Resilience> {
    world.nodes().find_map(|node| node.resilience())
}
