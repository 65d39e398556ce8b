//! The promises about service: what clients may notice when nothing fails, or one machine does.

use std::time::Duration;

use shardline_transaction::Failure;

use super::faults::Fault;
use super::{PATIENCE, Plan, Story};
use crate::Violation::{self, Stuck};
use crate::check::{Entry, Kind, Outcome};
use crate::dice::{micros, millis, seconds};
use crate::world::HostId;

const LIMIT_AFTER_KILL: Duration = millis(500);
const LIMIT_AFTER_SILENCE: Duration = seconds(1);
const LIMIT_WHILE_MOVING: Duration = millis(500);

/// Clients that never wait longer than this without a fault are not queueing.
const UNHURRIED: Duration = millis(100);

impl Story {
    pub(super) async fn calm(&self, plan: &Plan) -> Result<(), Violation> {
        let queueing = self.rehearse().await;
        for _ in 0..plan.membership_changes {
            self.change_member(plan.theme).await?;
            self.rush();
            self.until_whole(PATIENCE).await?;
        }
        self.check_no_takeover()?;
        self.check_service(Duration::ZERO, &[], LIMIT_WHILE_MOVING + queueing)
    }

    pub(super) async fn single_faults(&self) -> Result<(), Violation> {
        use Fault::*;
        let queueing = self.rehearse().await;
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
            let (fault, victim) = (self.dice.pick(&faults), self.any_host());
            // A disk is known to have stalled only once it is written to, so two are two faults.
            let victims =
                if fault == StalledDisk { vec![victim] } else { self.world().machine_of(victim) };
            self.inflict(fault, &victims, self.dice.span(millis(50), seconds(3))).await;
            self.rush();
            self.until_whole(PATIENCE).await?;
            let limit =
                queueing + if fault == Kill { LIMIT_AFTER_KILL } else { LIMIT_AFTER_SILENCE };
            self.sleep(limit).await;
            self.check_service(since, &victims, limit)?;
            self.until_whole(PATIENCE).await?;
        }
        Ok(())
    }

    /// The limits are for a cluster that keeps up with its load. Some workloads put a dozen clients on
    /// two rows, and they queue for long with no fault at all. Returns what to allow for that.
    async fn rehearse(&self) -> Duration {
        self.world().rush(60);
        self.sleep(seconds(1)).await;
        let history = self.workload.history.borrow();
        let waits = history
            .entries
            .iter()
            .filter(|entry| entry.ended.is_some())
            .map(|entry| entry.took(self.now()));
        let slowest = waits.max().unwrap_or_default();
        if slowest > UNHURRIED { slowest } else { Duration::ZERO }
    }

    fn check_no_takeover(&self) -> Result<(), Violation> {
        match self.world().all_counts().get("takeover") {
            0 => Ok(()),
            takeovers => Err(Stuck(format!("{takeovers} takeovers without a fault"))),
        }
    }

    /// Whole transactions sent to other hosts than these must have met nothing worse than a delay.
    fn check_service(
        &self,
        since: Duration,
        except: &[HostId],
        limit: Duration,
    ) -> Result<(), Violation> {
        let (now, history) = (self.now(), self.workload.history.borrow());
        let promised = |entry: &&Entry| {
            entry.kind == Kind::Whole && entry.began.0 >= since && !except.contains(&entry.gateway)
        };
        for entry in history.entries.iter().filter(promised) {
            let took = entry.took(now);
            match entry.outcome {
                Outcome::Abandoned => {}
                Outcome::Unknown | Outcome::Refused(Failure::Unavailable { .. }) => {
                    return Err(Stuck(format!("a client saw more than a delay: {entry}")));
                }
                _ if took > limit => {
                    return Err(Stuck(format!("a client waited {took:?}: {entry}")));
                }
                _ => {}
            }
        }
        Ok(())
    }
}
