//! The faults, and the saboteur that chooses among them. Every fault ends by itself.

use std::time::Duration;

use futures::future::{join, join_all};
use shardline_transaction::Node;

use super::{Plan, Scenario, Theme};
use crate::rng::{micros, millis, seconds};
use crate::world::{Bait, Contents, Death, Effect, HostId, Obstacle};

#[derive(Clone, Copy, Debug, Eq, PartialEq, strum::VariantArray)]
pub enum Fault {
    Kill,
    PowerLoss,
    /// Every machine loses power, and they come back one by one.
    Blackout,
    Pause,
    /// No packet passes between the victim and any other host.
    Isolate,
    /// Packets pass only to the victim, or only from it.
    OneWayCut,
    /// The victim loses touch with some hosts and not with others.
    PartialCut,
    /// As `PartialCut`, but connections are refused, so that both ends give up on each other at once.
    Severed,
    /// Many ways between two hosts are cut, each in one direction and for a time of its own.
    Tangle,
    /// The cluster falls into two sides.
    Split,
    LossyNetwork,
    SlowNetwork,
    Resets,
    FalseHints,
    SlowDisk,
    StalledDisk,
    ClockJump,
    EmptyDisk,
    OldDisk,
    /// The victim and one other host go on alone for a moment. Then the victim loses its disk, the
    /// other stays away, and the rest restart: only what they had synced says that they lack anything.
    Ambush,
}

impl Fault {
    /// Those that end an epoch quickly, or hold up the next.
    pub const SHARP: [Fault; 12] = {
        use Fault::*;
        [
            Kill,
            PowerLoss,
            Pause,
            Severed,
            Severed,
            Tangle,
            Tangle,
            StalledDisk,
            EmptyDisk,
            OldDisk,
            Ambush,
            Ambush,
        ]
    };
}

impl Scenario {
    pub(super) async fn sabotage(&self, plan: &Plan) {
        for _ in 0..plan.rounds {
            let fault = self.rng.pick(&plan.faults);
            if matches!(fault, Fault::EmptyDisk | Fault::OldDisk | Fault::Ambush)
                && !self.redundant.get()
            {
                let _ = self.until_whole(plan.fault_span).await;
            }
            self.copy_disks();
            let victim = self.choose_victim(plan).await;
            let victims =
                if self.rng.chance(0.7) { self.world().machine_of(victim) } else { vec![victim] };
            // A few last until clients give up, old copies are dropped and the balancer moves on.
            let span = match plan.theme == Theme::Storm && self.rng.chance(0.02) {
                true => self.rng.span(seconds(11), seconds(40)),
                false => self.rng.span(plan.fault_span / 50, plan.fault_span),
            };
            self.inflict(fault, &victims, span).await;
        }
    }

    /// Waits for a bad moment, and says for whom it is worst.
    async fn choose_victim(&self, plan: &Plan) -> HostId {
        if !self.rng.chance(plan.aimed) {
            self.sleep_between(millis(1), plan.fault_span).await;
            self.rush();
            self.sleep_between(micros(100), millis(10)).await;
            return self.any_host();
        }
        let mut bait = match plan.theme {
            Theme::Churn => {
                self.rng.pick(&[Bait::EpochStep, Bait::EpochStep, Bait::EpochStep, Bait::Write])
            }
            _ => self.rng.pick(&[Bait::RareStep, Bait::RareStep, Bait::EpochStep, Bait::Write]),
        };
        if plan.membership_changes > 0 && self.rng.chance(0.3) {
            self.lie_in_wait(Bait::Move, plan.fault_span).await;
            bait = Bait::CommitDuringMove;
        }
        self.rush();
        let caught = self.lie_in_wait(bait, plan.fault_span).await;
        if self.rng.chance(0.3) {
            self.sleep_between(micros(20), millis(5)).await;
        }
        // Another node may be the other end of the step.
        caught.filter(|_| self.rng.chance(0.7)).unwrap_or_else(|| self.any_host())
    }

    pub(super) async fn lie_in_wait(&self, bait: Bait, patience: Duration) -> Option<HostId> {
        let trap = self.world().set_trap(bait);
        self.within(patience, trap).await
    }

    /// Returns when the fault is over. The victims are on one machine.
    pub(super) async fn inflict(&self, fault: Fault, victims: &[HostId], span: Duration) {
        tracing::info!("fault: {fault:?} of {victims:?} for {span:?}");
        let until = self.now() + span;
        let mut others = self.world().present();
        others.retain(|host| !victims.contains(host));
        match fault {
            Fault::Kill => return self.outage(victims, Death::Kill, span).await,
            Fault::PowerLoss => return self.outage(victims, Death::PowerLoss, span).await,
            Fault::Ambush => return self.ambush(victims, others, span).await,
            Fault::Blackout => return self.blackout(span).await,
            Fault::EmptyDisk | Fault::OldDisk => {
                self.spoil_disks(victims, fault);
                return self.outage(victims, Death::PowerLoss, span).await;
            }
            Fault::Pause => victims.iter().for_each(|&host| self.world().pause(host, span)),
            Fault::Isolate => self.obstruct_both_ways(victims, &others, self.cut(), until),
            Fault::OneWayCut if self.rng.chance(0.5) => {
                self.obstruct(victims, &others, self.cut(), until);
            }
            Fault::OneWayCut => self.obstruct(&others, victims, self.cut(), until),
            Fault::PartialCut => {
                let one = self.rng.pick_any(&others);
                others.retain(|&host| Some(host) == one || self.rng.chance(0.2));
                self.obstruct_both_ways(victims, &others, self.cut(), until);
            }
            Fault::Severed => {
                let one = self.rng.pick_any(&others);
                others.retain(|&host| Some(host) == one || self.rng.chance(0.3));
                self.obstruct_both_ways(victims, &others, self.cut(), until);
                for (victim, other) in pairs(victims, &others) {
                    self.refuse(victim, other);
                    self.refuse(other, victim);
                }
            }
            Fault::Tangle => {
                let all = self.world().present();
                for (from, to) in
                    pairs(&all, &all).filter(|(from, to)| from != to && self.rng.chance(0.3))
                {
                    self.obstruct(
                        &[from],
                        &[to],
                        self.cut(),
                        self.now() + self.rng.span(span / 8, span),
                    );
                    if self.rng.chance(0.5) {
                        self.refuse(from, to);
                    }
                }
            }
            Fault::Split => {
                let (near, far): (Vec<_>, Vec<_>) =
                    others.iter().partition(|_| self.rng.chance(0.4));
                self.obstruct_both_ways(&[victims, &near].concat(), &far, self.cut(), until);
            }
            Fault::LossyNetwork | Fault::SlowNetwork => {
                let effect = match fault {
                    Fault::LossyNetwork => Effect::Loses(self.rng.pick(&[0.02, 0.1, 0.4])),
                    _ => Effect::Delays(self.rng.span(millis(10), seconds(1))),
                };
                let all = self.world().present();
                let near = if self.rng.chance(0.5) { victims } else { &all };
                self.obstruct_both_ways(near, &all, effect, until);
            }
            Fault::Resets | Fault::FalseHints => {
                return self.harass(fault, victims, &others, span).await;
            }
            Fault::SlowDisk => {
                let slow = (until, self.rng.span(millis(20), seconds(1)));
                victims.iter().for_each(|host| self.world().hosts[host.0].disk.slow = slow);
            }
            Fault::StalledDisk => {
                for host in victims {
                    let disk = &mut self.world().hosts[host.0].disk;
                    disk.stalled_until = disk.stalled_until.max(until);
                }
            }
            Fault::ClockJump => {
                let jump = self.rng.span(millis(100), seconds(100_000));
                return victims.iter().for_each(|&host| self.world().jump_clock(host, jump));
            }
        }
        self.sleep(span).await;
    }

    pub(super) async fn outage(&self, victims: &[HostId], death: Death, span: Duration) {
        victims.iter().for_each(|&host| self.world().stop(host, death));
        self.sleep(span).await;
        victims.iter().for_each(|&host| self.world().start(host));
    }

    async fn ambush(&self, victims: &[HostId], mut others: Vec<HostId>, span: Duration) {
        // The victim's machine may have left the cluster since it was chosen.
        let Some(&victim) = victims.first() else { return };
        let placements = self.world().node(victim).map(Node::placements).unwrap_or_default();
        let pairs = placements.iter().map(|at| {
            [Some(at.primary), at.backup].map(|node| node.map(|node| self.world().host_of(node)))
        });
        let partners: Vec<HostId> = pairs
            .filter(|pair| pair.contains(&Some(victim)))
            .flatten()
            .flatten()
            .filter(|host| others.contains(host))
            .collect();
        let Some(partner) = self.rng.pick_any(&partners) else { return };
        others.retain(|&host| host != partner);
        self.rush();
        let alone = self.rng.span(millis(5), millis(200));

        let pair = async {
            self.sleep(alone).await;
            self.spoil_disks(victims, self.rng.pick(&[Fault::EmptyDisk, Fault::OldDisk]));
            join(
                self.outage(victims, Death::PowerLoss, millis(1)),
                self.outage(&[partner], Death::PowerLoss, span + millis(500)),
            )
            .await;
        };
        join(self.outage(&others, Death::PowerLoss, alone), pair).await;
    }

    pub(super) async fn blackout(&self, span: Duration) {
        let hosts = self.world().present();
        let spread = self.rng.span(millis(1), span.max(millis(2)));
        let outages = hosts.chunks(1).map(|host| {
            self.outage(host, Death::PowerLoss, span / 4 + self.rng.span(spread / 100, spread))
        });
        join_all(outages).await;
    }

    /// Keeps copies of the disks, for a later `Fault::OldDisk`.
    pub(super) fn copy_disks(&self) {
        let (world, mut old_disks) = (self.world(), self.old_disks.borrow_mut());
        for host in world.present() {
            let (copies, mut copy) =
                (old_disks.entry(host).or_default(), world.hosts[host.0].disk.contents.clone());
            // The others are snapshots of the whole disk.
            copy.is_copy |= copies.len() % 3 == 2;
            copy.is_put_back |= copies.len() % 6 == 2;
            copies.push(copy);
        }
    }

    /// Stops the victims and spoils their disks, if the promises allow it.
    pub(super) fn spoil_disks(&self, victims: &[HostId], fault: Fault) {
        if victims.is_empty() || !self.redundant.replace(false) {
            return;
        }
        for &host in victims {
            let is_cold = self.world().parameters.cold_rows.is_some();
            if is_cold && self.rng.chance(0.3) && self.world().damage_files(host) {
                tracing::info!("{host}: files damaged");
                self.count("files damaged");
                continue;
            }
            let old = self.old_disks.borrow().get(&host).and_then(|copies| {
                let age = self.rng.pick(&[1, 3, copies.len()]).min(copies.len());
                self.rng.pick_any(&copies[copies.len() - age..])
            });
            let old = old.filter(|_| fault == Fault::OldDisk);
            let what = if old.is_some() { "disk replaced by an old copy" } else { "disk emptied" };
            tracing::info!("{host}: {what}");
            self.count(what);
            self.replace_disk(host, old.unwrap_or_default());
        }
    }

    pub(super) fn replace_disk(&self, host: HostId, contents: Contents) {
        let mut world = self.world();
        world.stop(host, Death::PowerLoss);
        world.hosts[host.0].disk.contents = contents;
        world.hosts[host.0].disk.is_spoilt = true;
    }

    /// Breaks connections again and again, or only says that they broke.
    async fn harass(&self, fault: Fault, victims: &[HostId], others: &[HostId], span: Duration) {
        for _ in 0..8 {
            let ends = [victims, others].map(|side| self.rng.pick_any(side));
            let [Some(one), Some(other)] = ends else { return };
            let (from, to) = if self.rng.chance(0.5) { (one, other) } else { (other, one) };
            match fault {
                Fault::Resets => self.world().reset(from, to),
                _ => self.world().mislead(from, to),
            }
            self.sleep_between(span / 1000, span / 4).await;
        }
    }

    /// Tells a node that a connection broke, and that dialling again was refused.
    pub(super) fn refuse(&self, host: HostId, by: HostId) {
        (0..2).for_each(|_| self.world().mislead(host, by));
    }

    pub(super) fn cut(&self) -> Effect {
        self.rng.pick(&[Effect::Loses(1.0), Effect::Holds])
    }

    pub(super) fn obstruct(&self, from: &[HostId], to: &[HostId], effect: Effect, until: Duration) {
        tracing::info!("from {from:?} to {to:?}, the network {effect:?}");
        let obstacle = Obstacle { from: from.to_vec(), to: to.to_vec(), until, effect };
        self.world().obstacles.push(obstacle);
    }

    pub(super) fn obstruct_both_ways(
        &self,
        a: &[HostId],
        b: &[HostId],
        effect: Effect,
        until: Duration,
    ) {
        self.obstruct(a, b, effect, until);
        self.obstruct(b, a, effect, until);
    }
}

pub(super) fn pairs(
    firsts: &[HostId],
    seconds: &[HostId],
) -> impl Iterator<Item = (HostId, HostId)> {
    firsts.iter().flat_map(move |&first| seconds.iter().map(move |&second| (first, second)))
}
