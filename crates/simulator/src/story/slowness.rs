//! A machine that is slow but still answers must be done without, and a cluster that is slow all
//! over must be left as it is.

use std::time::Duration;

use super::service::TARGET;
use super::{PATIENCE, Story};
use crate::Violation::{self, Stuck};
use crate::dice::{millis, seconds};
use crate::world::{Effect, HostId};

/// How long a slow machine may go on holding others up.
const NOTICE: Duration = seconds(5);

impl Story {
    pub(super) async fn slow_machine(&self) -> Result<(), Violation> {
        let victim = self.any_host();
        let victims = self.world().machine_of(victim);
        // A block holds its locks for as long as its own gateway takes, wherever the partitions are.
        let lossy = self.workload.repertoire.blocks == 0.0 && self.dice.chance(0.7);
        let (since, span) = (self.now(), self.dice.span(seconds(8), seconds(30)));
        let trouble = if lossy { "LossyMachine" } else { "SlowMachine" };
        match lossy {
            true => self.make_lossy(&victims, span),
            false => self.throttle(&victims, self.dice.span(millis(200), millis(600)), span),
        }
        self.keep_busy(NOTICE).await;
        let takeovers = self.takeovers();
        self.keep_busy(span - NOTICE).await;
        self.until_whole(PATIENCE).await?;
        self.check_service(&format!("{trouble}, at first"), since, &victims, NOTICE)?;
        self.check_service(&format!("{trouble}, later"), since + NOTICE, &victims, TARGET)?;
        match self.takeovers() - takeovers {
            0 => Ok(()),
            more => Err(Stuck(format!("{more} takeovers long after a machine became slow"))),
        }
    }

    pub(super) async fn slow_cluster(&self) -> Result<(), Violation> {
        let (all, span) = (self.world().present(), self.dice.span(seconds(3), seconds(10)));
        let takeovers = self.takeovers();
        self.count("all slow together");
        if self.dice.chance(0.7) {
            self.throttle(&all, self.dice.span(millis(50), seconds(1)), span);
        } else {
            let delay = Effect::Delays(self.dice.span(millis(50), millis(200)));
            self.obstruct(&all, &all, delay, self.now() + span);
        }
        self.keep_busy(span + seconds(5)).await;
        self.until_whole(PATIENCE).await?;
        match self.takeovers() - takeovers {
            0 => Ok(()),
            more => Err(Stuck(format!("{more} takeovers when all were as slow"))),
        }
    }

    fn throttle(&self, hosts: &[HostId], sync: Duration, span: Duration) {
        tracing::info!("fault: each sync of {hosts:?} takes {sync:?} more, for {span:?}");
        let throttled = (self.now() + span, sync);
        hosts.iter().for_each(|host| self.world().hosts[host.0].disk.throttled = throttled);
    }

    fn make_lossy(&self, victims: &[HostId], span: Duration) {
        tracing::info!("fault: the network of {victims:?} is lossy for {span:?}");
        let mut others = self.world().present();
        others.retain(|host| !victims.contains(host));
        for effect in [Effect::Resends(0.1), Effect::Delays(millis(50))] {
            self.obstruct_both_ways(victims, &others, effect, self.now() + span);
        }
    }

    pub(super) async fn keep_busy(&self, span: Duration) {
        let until = self.now() + span;
        while self.now() < until {
            self.rush();
            self.sleep(seconds(2).min(until - self.now())).await;
        }
    }
}
