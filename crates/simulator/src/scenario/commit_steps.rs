//! Aims one fault at a time at each step of a commit protocol.
//!
//! A storm comes upon these steps too, but seldom with just the fault that makes one matter.

use std::time::Duration;

use futures::future::join;
use shardline_transaction::PartitionId;
use strum::VariantArray;

use super::Scenario;
use crate::Violation;
use crate::check::AUDIT;
use crate::rng::{micros, millis, seconds};
use crate::workload::program::Step;
use crate::world::{Death, Effect, HostId};

/// The events that nodes count, in the order of the protocol.
pub const LAST_AGENT: &[&str] = &[
    "speculation",
    "prepared_for_last_agent",
    "last_agent_replaced",
    "borrower_followed",
    "vote_withdrawn",
    "loan_begun",
    "loan_shared",
    "decision_delegated",
    "rerun",
    "commit_by_last_agent",
    "last_agents_writes_applied",
    "outcome_overtaken",
];

pub const GROUPS: &[&str] = &[
    "postponed_at_draw",
    "group",
    "drawn_for_group",
    "late_keys_locked",
    "late_keys_locked",
    "group_cut_short",
    "commit_in_group",
    "commit_in_group",
    "last_agents_writes_applied",
];

pub const STAMPS: &[&str] = &["lock_wait", "commit_across_partitions"];

pub const CATALOG: &[&str] = &[
    "catalog_commit_begun",
    "locks_everywhere_given_back",
    "catalog_published",
    "catalog_pointer_written",
    "commit_across_partitions",
    "step_run_again",
];

pub const SHARES: &[&str] = &["sent_to_share", "share_taken", "run_in_share", "share_settled"];

const SPLIT: &[&str] = &[
    "partitions_doubled",
    "partition_born",
    "split_begun",
    "split_finished",
    "split_finished",
    "catalog_pointer_written",
    "commit_across_partitions",
];

const ROUNDS: u32 = 6;
/// Longer than a failover takes.
const OUTAGE: Duration = millis(900);

#[derive(Clone, Copy, Debug, strum::VariantArray)]
pub(super) enum Blow {
    Kill,
    /// What it sends to one host is lost, and it goes on with the others for a moment before it dies.
    /// If that host is its backup, the next primary lacks records that others have acted on.
    LoseTail,
    /// It is deposed while it still believes that it leads.
    Isolate,
    /// What it sends to one host arrives only after the others have moved on.
    Delay,
    /// Another host's disk stalls. Then its own is lost, as the whole cluster loses power.
    LoseDisk,
}

impl Scenario {
    pub(super) async fn interrupt(&self, steps: &[&'static str]) -> Result<(), Violation> {
        for _ in 0..ROUNDS {
            self.copy_disks();
            self.world().rush(40);
            // Rows take a while to turn hot.
            self.sleep_between(self.moment(), 6 * self.moment()).await;
            self.strike_at_one_of(steps).await;
            self.recover().await?;
        }
        Ok(())
    }

    /// A new node sets off a series of splits, which several faults meet.
    pub(super) async fn interrupt_splits(&self) -> Result<(), Violation> {
        self.may_need_operator.set(true);
        for _ in 0..2 {
            self.copy_disks();
            self.add_node();
            for _ in 0..ROUNDS {
                self.world().rush(100);
                self.strike_at_one_of(SPLIT).await;
            }
            self.recover().await?;
        }
        Ok(())
    }

    async fn strike_at_one_of(&self, steps: &[&'static str]) {
        let (step, blow) = (self.rng.pick(steps), self.rng.pick(Blow::VARIANTS));
        if let Some(host) = self.await_step(step).await {
            // Another node may be the other end of the step.
            let victim = if self.rng.chance(0.75) { host } else { self.any_host() };
            tracing::info!("fault: {blow:?} of {victim}, after {step} on {host}");
            self.count("step interrupted");
            self.strike(victim, blow).await;
        }
    }

    /// A coordinator is deposed while its request to decide is held up. The agent has no reason to
    /// suspect it, and hears from its successor first: `erase-registration`.
    pub(super) async fn overtake_delegation(&self) -> Result<(), Violation> {
        self.world().rush(40);
        if let Some(host) = self.await_step("decision_delegated").await {
            let until = self.now() + self.rng.span(millis(50), millis(400));
            self.obstruct(&[host], &self.hosts_but(&[host]), Effect::Holds, until);
            let partitions = (0..self.workload.repertoire.partitions).map(PartitionId);
            let casts = partitions.filter_map(|partition| self.cast(partition, host));
            for cast in casts.filter(|cast| cast.primary == host) {
                [cast.backup, cast.arbiter].into_iter().for_each(|it| self.refuse(it, host));
            }
            self.sleep(OUTAGE).await;
        }
        self.recover().await
    }

    /// A gateway misses a long reply, and sleeps until that has been deleted: `forgotten-replies`.
    pub(super) async fn outsleep_reply(&self) -> Result<(), Violation> {
        let (gateway, nap) = (self.any_host(), seconds(25));
        let steps = vec![self.workload.repertoire.everywhere(&AUDIT), Step::Sign(PartitionId(0))];
        let sleep = async {
            let turn = self.world().parameters.turn;
            self.sleep(2 * turn).await;
            let until = self.now() + seconds(5);
            self.obstruct(&self.hosts_but(&[gateway]), &[gateway], Effect::Loses(1.0), until);
            self.world().pause(gateway, nap);
        };
        join(self.transact(gateway, PartitionId(0), steps, 2 * nap), sleep).await;
        self.recover().await
    }

    pub(super) async fn strike(&self, victim: HostId, blow: Blow) {
        let (others, until) = (self.hosts_but(&[victim]), self.now() + OUTAGE);
        let one = [self.rng.pick(&others)];
        if self.rng.chance(0.5) {
            self.sleep_between(micros(20), self.moment()).await;
        }
        match blow {
            Blow::Kill => self.outage(&[victim], Death::Kill, OUTAGE).await,
            Blow::LoseTail => {
                self.obstruct(&[victim], &one, Effect::Loses(1.0), until);
                self.sleep_between(self.moment() / 2, 3 * self.moment()).await;
                self.outage(&[victim], Death::Kill, OUTAGE).await;
            }
            Blow::Isolate => {
                let cut = self.rng.pick(&[Effect::Loses(1.0), Effect::Holds]);
                self.obstruct_both_ways(&[victim], &others, cut, until);
                self.keep_busy(OUTAGE).await;
            }
            Blow::Delay => {
                self.obstruct(&[victim], &one, Effect::Holds, until);
                self.keep_busy(OUTAGE).await;
            }
            Blow::LoseDisk => {
                self.world().stall_disk(one[0], true);
                self.sleep_between(self.moment(), 3 * self.moment()).await;
                self.spoil_in_blackout(victim, one[0]).await;
                self.world().start(one[0]);
            }
        }
    }
}
