//! The promises about service: what clients may notice when nothing fails, or one machine does.

use std::time::Duration;

use shardline_transaction::{Abort, Failure};

use super::faults::Fault;
use super::{PATIENCE, Plan, Scenario};
use crate::Violation::{self, Stuck};
use crate::check::{Entry, Kind, Outcome};
use crate::rng::{micros, millis, seconds};
use crate::world::HostId;

/// No client of a surviving node waits longer than this for one fault, whatever the load.
pub(super) const PROMISED_LIMIT: Duration = seconds(1);
/// Nor longer than this for a kill or a move.
pub(super) const TARGET: Duration = millis(500);

impl Scenario {
    pub(super) async fn calm(&self, plan: &Plan) -> Result<(), Violation> {
        self.warm_up().await;
        for _ in 0..plan.membership_changes {
            self.change_member(plan.theme).await?;
            self.rush();
            self.until_whole(PATIENCE).await?;
        }
        self.check_no_takeover()?;
        self.check_no_block_cut_off()?;
        self.check_service("Moves", Duration::ZERO, &[], TARGET)
    }

    pub(super) async fn single_faults(&self) -> Result<(), Violation> {
        use Fault::*;
        self.warm_up().await;
        self.sleep_between(millis(100), seconds(2)).await;
        self.check_no_takeover()?;
        for _ in 0..2 {
            self.copy_disks();
            let since = self.now();
            self.rush();
            self.sleep_between(micros(100), millis(10)).await;
            let faults = [
                Kill,
                Kill,
                Kill,
                PowerLoss,
                Pause,
                Isolate,
                OneWayCut,
                PartialCut,
                StalledDisk,
                EmptyDisk,
                OldDisk,
            ];
            let (fault, victim) = (self.rng.pick(&faults), self.any_host());
            let victims = self.world().machine_of(victim);
            let (span, copied) = (self.rng.span(millis(50), seconds(3)), self.chunks_copied());
            self.inflict(fault, &victims, span).await;
            self.rush();
            self.until_whole(PATIENCE).await?;
            if matches!(fault, Kill | PowerLoss | Pause)
                && span < seconds(2)
                && self.chunks_copied() > copied
            {
                return Err(Stuck(format!("rows were copied for a {fault:?} of {span:?}")));
            }
            let limit = if fault == Kill { TARGET } else { PROMISED_LIMIT };
            self.sleep(limit).await;
            self.check_service(&format!("{fault:?}"), since, &victims, limit)?;
            self.until_whole(PATIENCE).await?;
        }
        match self.rng.below(8) {
            0 => self.slow_machine().await,
            1 => self.slow_cluster().await,
            2 => self.hindered_machine().await,
            _ => Ok(()),
        }
    }

    pub(super) fn takeovers(&self) -> u64 {
        self.world().all_counts().get("failover")
    }

    fn chunks_copied(&self) -> u64 {
        self.world().all_counts().get("rows_copied_to_backup")
    }

    async fn warm_up(&self) {
        self.world().rush(60);
        self.sleep(seconds(1)).await;
    }

    pub(super) fn check_no_block_cut_off(&self) -> Result<(), Violation> {
        let is_lost =
            |it: &&Entry| matches!(it.outcome, Outcome::Refused(Failure::Aborted(Abort::Lost(_))));
        let history = self.workload.history.borrow();
        // The clients of a node that is itself stopped may notice.
        let has_stayed = |it: &&Entry| self.world().hosts[it.gateway.0].died.is_zero();
        let lost = history.entries.iter().filter(has_stayed).find(is_lost);
        lost.map_or(Ok(()), |entry| Err(Stuck(format!("a move cost a client its locks: {entry}"))))
    }

    fn check_no_takeover(&self) -> Result<(), Violation> {
        match self.takeovers() {
            0 => Ok(()),
            takeovers => Err(Stuck(format!("{takeovers} takeovers without a fault"))),
        }
    }

    /// Whole transactions sent to other hosts than these must have met nothing worse than a delay.
    pub(super) fn check_service(
        &self,
        trouble: &str,
        since: Duration,
        except: &[HostId],
        limit: Duration,
    ) -> Result<(), Violation> {
        let (now, history) = (self.now(), self.workload.history.borrow());
        let promised = |entry: &&Entry| {
            entry.kind == Kind::Whole && entry.began.0 >= since && !except.contains(&entry.gateway)
        };
        let entries = || history.entries.iter().filter(promised);
        let failed = |entry: &&Entry| match entry.outcome {
            Outcome::Unknown
            | Outcome::Refused(Failure::Unavailable { .. } | Failure::Poison { .. }) => true,
            Outcome::Refused(Failure::Aborted(_)) => !entry.canceled,
            _ => false,
        };
        if let Some(entry) = entries().find(failed) {
            return Err(Stuck(format!("a client saw more than a delay: {entry}")));
        }
        let awaited = entries().filter(|entry| !matches!(entry.outcome, Outcome::Abandoned));
        let Some(slowest) = awaited.max_by_key(|entry| entry.took(now)) else { return Ok(()) };
        let took = slowest.took(now);
        tracing::info!("the longest wait was {took:?}: {slowest}");
        self.waits.borrow_mut().push((trouble.into(), took));
        match took > limit {
            true => Err(Stuck(format!("a client waited {took:?} for {trouble}: {slowest}"))),
            false => Ok(()),
        }
    }
}
