//! Two machines go on while all the others are away, and are later put back to snapshots from that time.
//! Those must never be served, and yet nodes that are stopped in turn must need no operator.

use shardline_transaction::PartitionId;
use shardline_transaction::replication::MemberState;

use super::directed::{Cast, WAIT};
use super::ending::unfinished_business;
use super::{PATIENCE, Scenario};
use crate::Violation;
use crate::check::Outcome;
use crate::rng::{millis, seconds};
use crate::workload::program::Step;
use crate::world::{Death, Effect, HostId};

const PARTITION: PartitionId = PartitionId::SYSTEM;

impl Scenario {
    pub(super) async fn snapshot_without_witness(&self) -> Result<(), Violation> {
        let Some(Cast { primary, backup, .. }) = self.cast(PARTITION, self.any_host()) else {
            return Ok(());
        };
        let pair = self.rng.pick(&[[primary, backup], [backup, primary]]);
        let is_drained = self.rng.chance(0.3);
        self.leave_alone(pair, is_drained).await?;

        let snapshot = || pair.map(|host| self.world().hosts[host.0].disk.contents.clone());
        let start = |hosts: &[HostId]| hosts.iter().for_each(|&host| self.world().start(host));
        let is_stopped = self.rng.chance(0.5);
        if is_stopped {
            self.stop_in_turn(pair, is_drained).await;
        } else if self.rng.chance(0.5) {
            let ([one, other], until) = (pair, self.now() + seconds(2));
            self.obstruct_both_ways(&[one], &[other], Effect::Loses(1.0), until);
            self.sleep(millis(300)).await;
            self.world().feign_vacancy(one, other);
            self.sleep(millis(1500)).await;
        }
        let snapshots = snapshot();
        start(&pair);
        if is_stopped && self.rng.chance(0.5) {
            start(&self.hosts_but(&[]));
            self.until_whole(PATIENCE).await?;
            self.count("whole after stopping in turn");
        }

        self.sleep(seconds(2)).await;
        let entry = self.transact(pair[0], PARTITION, vec![Step::Sign(PARTITION)], WAIT).await;
        let entry = entry.map(|it| self.workload.history.borrow().get(it).clone());
        let Some(entry) = entry.filter(|it| matches!(it.outcome, Outcome::Committed(_))) else {
            start(&self.hosts_but(&[]));
            return self.heal().await;
        };
        self.sleep(seconds(2)).await;
        self.cut_all_power();
        pair.into_iter().zip(snapshots).for_each(|(host, old)| self.replace_disk(host, old));
        start(&self.hosts_but(&[]));
        self.sleep(seconds(2)).await;
        self.refusals(&[(PARTITION, entry.job.id)]).await?;
        self.count("refused after a time without a witness");
        Ok(())
    }

    async fn leave_alone(&self, pair: [HostId; 2], is_drained: bool) -> Result<(), Violation> {
        // Other partitions will stall, and could leave locks in doubt in this one.
        self.workload.closed.set(true);
        self.wait_out(PATIENCE, unfinished_business).await?;
        self.sign(PARTITION).await?;
        let others = self.hosts_but(&pair);
        if is_drained {
            for &host in &others {
                let id = self.world().hosts[host.0].id;
                self.world().command(pair[0], |it| it.set_member_state(id, MemberState::Draining));
            }
            self.sleep(seconds(2)).await;
            self.until_whole(PATIENCE).await?;
        }
        others.into_iter().for_each(|host| self.world().stop(host, Death::PowerLoss));
        self.sleep_between(seconds(2), seconds(5)).await;
        Ok(())
    }

    /// A kill is enough if the node has an arbiter to wait for, and has seen its partner end.
    async fn stop_in_turn(&self, [first, second]: [HostId; 2], is_drained: bool) {
        let any = || self.rng.pick(&[Death::Kill, Death::Terminate]);
        self.world().stop(first, any());
        self.sleep_between(seconds(1), seconds(3)).await;
        self.world().stop(second, if is_drained { Death::Terminate } else { any() });
    }
}
