//! A machine that is slow but still answers must be done without, and a cluster that is slow all
//! over must be left as it is.

use std::time::Duration;

use futures::future::{join, join_all};

use super::service::TARGET;
use super::{PATIENCE, Scenario};
use crate::Violation::{self, Stuck};
use crate::rng::{millis, seconds};
use crate::world::{Effect, HostId};

/// How long a slow machine may go on holding others up.
const NOTICE: Duration = seconds(5);

/// All five machines are short of CPU. Then none, or one with a slow disk or network, must be done without.
/// From seed 15 on one only stands still for a while, and must get its partitions back.
pub fn slow_machine_among_starved(seed: u64) -> Result<(), Violation> {
    let scenario = Scenario::of_large_cluster(5, seed);
    scenario.play(async {
        scenario.bootstrap(&[0, 1, 2, 3, 4]).await?;
        let (all, span) = (scenario.world().present(), seconds(15));
        let victims = [all[seed as usize % all.len()]];
        let starve = async |host| scenario.starve(&[host], millis(10), NOTICE + span).await;
        let trouble = async {
            scenario.keep_busy(NOTICE).await;
            let (since, takeovers) = (scenario.now(), scenario.takeovers());
            match seed % 3 {
                _ if seed >= 15 => {
                    scenario.world().pause(victims[0], seconds(3));
                    scenario.keep_busy(seconds(4)).await;
                    return scenario.until_whole(seconds(10)).await;
                }
                0 => scenario.throttle(&victims, millis(400), span),
                1 => {
                    let others = Vec::from_iter(all.iter().copied().filter(|it| *it != victims[0]));
                    scenario.obstruct(&victims, &others, Effect::Lags(millis(400)), since + span);
                }
                _ => {
                    scenario.throttle(&all, millis(400), span);
                    scenario.keep_busy(span).await;
                    return match scenario.takeovers() - takeovers {
                        0 => Ok(()),
                        more => Err(Stuck(format!("{more} takeovers when all were as slow"))),
                    };
                }
            }
            scenario.do_without("SlowMachine among starved", &victims, since, span).await
        };
        join(join_all(all.iter().copied().map(starve)), trouble).await.1?;
        scenario.heal().await
    })
}

impl Scenario {
    pub(super) async fn slow_machine(&self) -> Result<(), Violation> {
        let victim = self.any_host();
        let victims = self.world().machine_of(victim);
        // A block holds its locks for as long as its own gateway takes, wherever the partitions are.
        let lossy = self.workload.repertoire.blocks == 0.0 && self.rng.chance(0.7);
        let (since, span) = (self.now(), self.rng.span(seconds(8), seconds(30)));
        let trouble = if lossy { "LossyMachine" } else { "SlowMachine" };
        match lossy {
            true => self.make_lossy(&victims, span),
            false => self.throttle(&victims, self.rng.span(millis(200), millis(600)), span),
        }
        self.do_without(trouble, &victims, since, span).await
    }

    /// Troubles that only show in the time that a machine takes to answer, whatever its clients send.
    pub(super) async fn hindered_machine(&self) -> Result<(), Violation> {
        let victim = self.any_host();
        let victims = self.world().machine_of(victim);
        let (since, span) = (self.now(), self.rng.span(seconds(8), seconds(15)));
        match self.rng.below(3) {
            0 => {
                self.make_lossy(&victims, span);
                self.do_without("LossyMachine with blocks", &victims, since, span).await
            }
            1 => {
                let verdict = self.do_without("StarvedMachine", &victims, since, span);
                join(self.starve(&victims, millis(30), span), verdict).await.1
            }
            _ => {
                let mut others = self.world().present();
                others.retain(|host| !victims.contains(host));
                let other = self.world().machine_of(self.rng.pick(&others));
                let delay = Effect::Lags(self.rng.span(millis(25), millis(100)));
                self.obstruct_both_ways(&victims, &other, delay, since + span);
                self.do_without("SlowLink", &[], since, span).await
            }
        }
    }

    /// Lets hosts run for 5 ms between pauses of `least` or up to twice that, and tells them so as the
    /// server would.
    async fn starve(&self, hosts: &[HostId], least: Duration, span: Duration) {
        tracing::info!("fault: {hosts:?} are starved for {span:?}");
        let until = self.now() + span;
        let tell = |share| {
            for &host in hosts {
                self.world().command(host, |node| node.set_cpu_steal(share));
            }
        };
        let told_at = self.now() + millis(400);
        while self.now() < until {
            tell(if self.now() < told_at { 0.0 } else { 0.7 });
            let pause = self.rng.span(least, 2 * least);
            hosts.iter().for_each(|&host| self.world().pause(host, pause));
            self.sleep(pause + millis(5)).await;
        }
        tell(0.0);
    }

    /// Demands that the others soon stop suffering from a trouble that has just begun.
    async fn do_without(
        &self,
        trouble: &str,
        victims: &[HostId],
        since: Duration,
        span: Duration,
    ) -> Result<(), Violation> {
        self.keep_busy(NOTICE).await;
        let takeovers = self.takeovers();
        self.keep_busy(span - NOTICE).await;
        self.until_whole(PATIENCE).await?;
        self.check_service(&format!("{trouble}, at first"), since, victims, NOTICE)?;
        self.check_service(&format!("{trouble}, later"), since + NOTICE, victims, TARGET)?;
        match self.takeovers() - takeovers {
            0 => Ok(()),
            more => Err(Stuck(format!("{more} takeovers long after a machine became slow"))),
        }
    }

    pub(super) async fn slow_cluster(&self) -> Result<(), Violation> {
        let (all, span) = (self.world().present(), self.rng.span(seconds(3), seconds(10)));
        let takeovers = self.takeovers();
        self.count("all slow together");
        if self.rng.chance(0.7) {
            self.throttle(&all, self.rng.span(millis(50), seconds(1)), span);
        } else {
            let delay = Effect::Delays(self.rng.span(millis(50), millis(200)));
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
