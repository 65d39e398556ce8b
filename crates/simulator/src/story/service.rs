//! The promises about service: what clients may notice when nothing fails, or one machine does.

use std::time::Duration;

use shardline_transaction::Failure;

use super::faults::Fault;
use super::{PATIENCE, Plan, Story};
use crate::Violation::{self, Stuck};
use crate::check::{Entry, Kind, Outcome};
use crate::dice::{micros, millis, seconds};
use crate::world::HostId;

/// No client of a surviving node waits longer than this for one fault, whatever the load.
const PROMISED_LIMIT: Duration = seconds(1);
/// Nor longer than this for a kill or a move, on a cluster that keeps up with its load.
const TARGET: Duration = millis(500);
/// Clients that never wait longer than this without a fault are not queueing.
const UNHURRIED: Duration = millis(100);

impl Story {
    pub(super) async fn calm(&self, plan: &Plan) -> Result<(), Violation> {
        let overloaded = self.is_overloaded().await;
        for _ in 0..plan.membership_changes {
            self.change_member(plan.theme).await?;
            self.rush();
            self.until_whole(PATIENCE).await?;
        }
        self.check_no_takeover()?;
        let limit = if overloaded { PROMISED_LIMIT } else { TARGET };
        self.check_service(Duration::ZERO, &[], limit)
    }

    pub(super) async fn single_faults(&self) -> Result<(), Violation> {
        use Fault::*;
        let overloaded = self.is_overloaded().await;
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
            let victims = self.world().machine_of(victim);
            self.inflict(fault, &victims, self.dice.span(millis(50), seconds(3))).await;
            self.rush();
            self.until_whole(PATIENCE).await?;
            let limit = if fault == Kill && !overloaded { TARGET } else { PROMISED_LIMIT };
            self.sleep(limit).await;
            self.check_service(since, &victims, limit)?;
            self.until_whole(PATIENCE).await?;
        }
        Ok(())
    }

    /// Some workloads put a dozen clients on two rows, and they queue for long with no fault at all.
    async fn is_overloaded(&self) -> bool {
        self.world().rush(60);
        self.sleep(seconds(1)).await;
        let history = self.workload.history.borrow();
        let overloaded = history.entries.iter().any(|entry| entry.took(self.now()) > UNHURRIED);
        self.count(if overloaded { "timed while overloaded" } else { "timed while keeping up" });
        overloaded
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
