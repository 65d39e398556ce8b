//! Gray-failure detection: whether this node's own disk, network or CPU is slow, though it still
//! answers.
//!
//! Each node judges only itself and reports that in its pongs, so all peers share one view of it.
//! Only a *healthy* node acts on a peer's being *degraded*. The gap between the two is wide, so
//! when all suffer together, as on a shared disk, nothing moves. High load alone is never
//! degradation: moving the work would only overload the next node.
//!
//! Where all are short of CPU, nobody is healthy. So such a node compares for itself, and acts on a
//! peer whose disk or network *lags* far behind its own. RTTs cannot tell lost packets from a wait
//! for a processor, so it also goes by what TCP has had to send again. Nor is anybody healthy where
//! all lose some packets, so there too a node acts on a degraded peer that lags, or that loses far more.
//! A peer's disk is judged apart from the network, however bad that is.
//!
//! A node cannot see what is lost on its way in. So a peer *complains* to it if the path there is
//! far lossier than its other paths. A node is degraded if most of its peers do, and not healthy if any does.

use std::time::Duration;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::net::throttle::{Symptoms, Throttle};
use crate::timeouts::{FAILOVER, LONG_HOLD_DOWN, REFRESH};
use crate::{NodeId, Time};

/// A node is degraded when its fsyncs average this long, or its RTTs exceed their minimum by this
/// much.
const SLOW_SYNC: Duration = Duration::from_millis(100);
const SLOW_RTT: Duration = Duration::from_millis(40);
/// A disk that costs each commit only as much as such a network must do so for this long on end, and be so
/// many times slower than most peers'.
const LASTING_DISK: Duration = FAILOVER.saturating_mul(3);
const DISK_FACTOR: u32 = 4;
/// Or when it is kept waiting for a CPU for this much of each second, and for this long on end. A shorter
/// spell would be over before a failover had helped, unless it takes twice as much.
const SLOW_STEAL: Duration = Duration::from_millis(200);
const LASTING: Duration = FAILOVER.saturating_mul(2);
/// It is robbed from when its hypervisor takes the first share of its machine's time, until that is below the second.
const HIGH_STEAL: f32 = 0.45;
const NORMAL_STEAL: f32 = 0.3;
/// A spell of steal is usually over in a minute or two, which is sooner than a node's rows could be moved.
const LONG_ROBBED: Duration = Duration::from_secs(300);
/// It is healthy when all three are below their limits by this factor.
const HYSTERESIS: u32 = 3;
/// Latency up to this multiple of its own timers' lateness is attributed to load.
const BUSY: u32 = 8;

/// A peer lags if its delays pass this multiple of a node's own by `SLOW_SYNC`. It is taken to for
/// this long after, since it soon has no work that would show it.
const LAG_FACTOR: u32 = 2;
const LAG_HOLD_DOWN: Duration = FAILOVER.saturating_mul(4);
/// Nodes that are starved within this time of each other are taken to share the cause.
const STARVATION_MEMORY: Duration = Duration::from_secs(20);

/// A path is lossy if more than this share of its segments is sent again, in more spells than one stall
/// can account for. It is clean below that share by the factor `HYSTERESIS`.
const LOSSY: f32 = 0.06;
const FEW_SPELLS: f32 = 3.0;
/// With fewer retransmissions, a path may lose several times as much as the others by chance.
const MANY_RESENT: f32 = 20.0;
const LOSS_MEMORY: Duration = FAILOVER.saturating_mul(2);
/// A complaint is repeated well within this time, for as long as it is true.
const COMPLAINT_TTL: Duration = Duration::from_millis(500);

/// The time constant of the moving averages. The disk's is longer, since healthy disks have slow
/// spells.
const MEMORY: Duration = FAILOVER;
const DISK_MEMORY: Duration = FAILOVER.saturating_mul(3);
/// A sample is capped at this many times its limit, and its weight too. So
/// one stall never makes a node degraded. Two of its network do, or three of its disk.
const WORST: u32 = 5;

#[derive(Clone, Copy, Debug, Default, Eq, PartialEq, PartialOrd, Deserialize, Serialize)]
pub(crate) enum Health {
    #[default]
    Healthy,
    Marginal,
    Degraded,
    /// Only in reports, in place of `Marginal`: see [`HealthMonitor::is_long_robbed`]. Since cluster version 6.
    Robbed,
    /// Only in reports, in place of `Degraded`: see [`HealthMonitor::is_unfit`]. Since cluster version 7.
    Unfit,
}

#[derive(Default)]
pub(crate) struct HealthMonitor {
    health: Health,
    /// Whether it is marginal, and would be healthy but for lost packets.
    is_only_lossy: bool,
    /// Whether it is not healthy, though its disk and its CPU are.
    has_only_bad_network: bool,
    degraded_at: Option<Time>,
    /// Whether it has had a part in any transaction since the latest fsync.
    has_worked: bool,
    syncs: Average,
    /// The same with a short memory, in which stalls count for little.
    recent_syncs: Average,
    /// When the latest fsync ended and how long it took, and the same of the slowest recent one.
    last_sync: (Time, Duration),
    worst_sync: (Time, Duration),
    /// The paths to other machines, and their median excess RTT. If that is high, the fault is at
    /// this end.
    paths: FxHashMap<String, Path>,
    rtts: Average,
    lateness: Average,
    /// The gap between writes that the node now asks for on its links, and its moving average.
    pub gap: Duration,
    gaps: Average,
    /// The share of the time for which it is kept waiting for a CPU, and its moving average per second.
    pub cpu_steal: f32,
    stolen: Average,
    /// Since when its hypervisor has taken much of its machine's time. By itself that delays each packet by
    /// milliseconds, which is not worth a failover: open transactions would be lost, and one replica would be
    /// incomplete until its rows were copied. So it only makes the node marginal.
    robbed_since: Option<Time>,
    /// Whether it must refuse some work that other nodes could do, however quick it is.
    pub is_unfit: bool,
    starving_since: Option<Time>,
    /// Since when its disk has been far behind its peers'.
    behind_since: Option<Time>,
    /// When it was last short of CPU, and until when it takes that to be so of the whole cluster.
    starved_at: Option<Time>,
    crowded_until: Time,
    pub throttle: Throttle,
}

struct Path {
    /// The node there that answered last.
    node: NodeId,
    /// Distance is not degradation, so an RTT counts only by its excess over the minimum.
    /// That is the least of this period and the last, so that it follows a lasting change of route.
    min_rtts: [Duration; 2],
    period_end: Time,
    /// Since when it has been in use without a break.
    since: Time,
    excess: Average,
    /// How long the oldest write there has waited, by its pongs, and how much longer than here.
    disk: Average,
    stalls: Average,
    lags_until: Time,
    /// What the other end last said of itself, and when it was last unwell for a cause not seen from here.
    health: Health,
    starved_at: Option<Time>,
    loss: Loss,
    /// When it last carried a snapshot that may have congested it.
    loaded_at: Option<Time>,
}

/// Counts of a path's segments, which fade with time.
#[derive(Default)]
struct Loss {
    sent: f32,
    resent: f32,
    /// Runs of retransmissions, each of which ends at the first count after a pong.
    spells: f32,
    is_in_spell: bool,
    at: Time,
    /// When the share was last not low, and when the other end last complained.
    unclean_at: Option<Time>,
    complained_at: Option<Time>,
}

impl Loss {
    fn add(&mut self, sent: u32, resent: u32, answered_at: Time, now: Time) {
        let kept = (1.0 - (now - self.at).div_duration_f32(LOSS_MEMORY)).max(0.0);
        self.is_in_spell |= resent > 0;
        let has_ended = answered_at > self.at && std::mem::take(&mut self.is_in_spell);
        self.sent = self.sent * kept + sent as f32;
        self.resent = self.resent * kept + resent as f32;
        self.spells = self.spells * kept + f32::from(has_ended);
        self.at = now;
        if !self.is_low() {
            self.unclean_at = Some(now);
        }
    }

    fn is_high(&self) -> bool {
        self.resent > LOSSY * self.sent && self.spells > FEW_SPELLS
    }

    fn is_low(&self) -> bool {
        self.resent < LOSSY / HYSTERESIS as f32 * self.sent
    }

    /// A quiet path that loses a few percent is often low by chance, but seldom for so long.
    fn has_stayed_low(&self) -> bool {
        self.unclean_at.is_none_or(|at| self.at - at > LAG_HOLD_DOWN)
    }

    fn is_far_below(&self, (sent, resent): (f32, f32)) -> bool {
        resent > MANY_RESENT
            && self.sent * resent / sent > MANY_RESENT
            && HYSTERESIS as f32 * self.resent / self.sent < resent / sent
    }

    fn has_complaint(&self, span: Duration, now: Time) -> bool {
        self.complained_at.is_some_and(|at| now - at < span)
    }
}

impl Path {
    fn delay(&self) -> Duration {
        self.excess.value + self.stalls.value
    }
}

#[derive(Clone, Copy, Default)]
struct Average {
    value: Duration,
    at: Time,
}

impl Average {
    fn add(&mut self, sample: Duration, now: Time) {
        self.add_over(MEMORY, sample, now);
    }

    fn add_over(&mut self, memory: Duration, sample: Duration, now: Time) {
        let most = (MEMORY / WORST).max(memory / 10);
        let (weight, whole) = ((now - self.at).min(most).as_micros(), memory.as_micros());
        let sum = sample.as_nanos() * weight + self.value.as_nanos() * (whole - weight);
        *self = Average { value: Duration::from_nanos((sum / whole) as u64), at: now };
    }
}

impl HealthMonitor {
    pub fn health(&self) -> Health {
        self.health
    }

    /// Takes the share of its machine's time that the hypervisor has lately taken. A node that has lost its
    /// roles is robbed of less for being idle, and would only lose them again.
    pub fn on_hypervisor_steal(&mut self, share: f32, now: Time) {
        let is_suspect = self.robbed_since.is_some() || self.was_recently_degraded(now);
        let is_robbed = share > if is_suspect { NORMAL_STEAL } else { HIGH_STEAL };
        self.robbed_since = self.robbed_since.or(Some(now)).filter(|_| is_robbed);
    }

    /// If so, the placement driver may move its roles.
    pub fn is_long_robbed(&self, now: Time) -> bool {
        self.robbed_since.is_some_and(|since| now - since >= LONG_ROBBED)
    }

    /// Whether it is healthy by a recent fsync: an idle node may share a slow disk without knowing.
    pub fn is_proven_healthy(&self, now: Time) -> bool {
        let (at, took) = self.last_sync;
        self.health == Health::Healthy && now - at < FAILOVER && took < SLOW_SYNC / HYSTERESIS
    }

    /// How long the slowest recent fsync took.
    pub fn worst_sync(&self) -> Duration {
        self.worst_sync.1
    }

    pub fn is_healthy_path(&self, machine: &str) -> bool {
        self.paths.get(machine).is_some_and(|path| path.excess.value < SLOW_RTT / HYSTERESIS)
    }

    /// The least RTT to a machine of late.
    pub fn distance(&self, machine: &str) -> Option<Duration> {
        self.paths.get(machine).map(|path| path.min_rtts[0].min(path.min_rtts[1]))
    }

    fn is_short_of_cpu(&self) -> bool {
        self.stolen.value >= SLOW_STEAL / HYSTERESIS || self.is_crowded()
    }

    fn was_lately_starved(&self, now: Time) -> bool {
        self.starved_at.is_some_and(|at| now - at < STARVATION_MEMORY)
    }

    /// Whether this node and others have lately been short of CPU. Its health is then only a lull, as
    /// when it has lost its roles, and no reason to take another's.
    pub fn is_crowded(&self) -> bool {
        self.stolen.at < self.crowded_until
    }

    /// What a path's delay may be without saying anything about its other end.
    fn usual_delay(&self) -> Duration {
        LAG_FACTOR * (self.rtts.value + self.syncs.value)
    }

    /// Whether this node, being unhealthy itself, has lately found a machine far slower than itself.
    pub fn lags(&self, machine: &str, now: Time) -> bool {
        self.paths.get(machine).is_some_and(|path| now < path.lags_until)
    }

    /// Whether this node is short of CPU or has a bad network, and a machine is about as quick as it is.
    pub fn keeps_pace(&self, machine: &str, now: Time) -> bool {
        let is_quick =
            |path: &Path| path.lags_until <= now && path.delay() < SLOW_RTT + self.usual_delay();
        (self.is_short_of_cpu() || self.has_only_bad_network)
            && self.paths.get(machine).is_some_and(is_quick)
    }

    /// Takes a pong's report on a machine's disk. `own_stall` is how slow this node's has just been.
    pub fn on_peer_stall(
        &mut self,
        machine: &str,
        health: Health,
        stall: Duration,
        own_stall: Duration,
        now: Time,
    ) {
        if health != Health::Healthy && self.was_lately_starved(now) {
            self.crowded_until = now + LONG_HOLD_DOWN;
        }
        // The peer may be degraded only by the loss that all have, so its delay must show too.
        let is_suspect = self.is_only_lossy && health == Health::Degraded;
        // With no recent fsync it may share a slow disk without knowing.
        let has_synced = now - self.last_sync.0 < FAILOVER;
        let may_judge = (self.is_short_of_cpu() || is_suspect) && has_synced;
        let judges_disk = self.has_only_bad_network && health == Health::Degraded && has_synced;
        let usual_stall = LAG_FACTOR * (self.syncs.value + own_stall);
        let usual = self.usual_delay() + LAG_FACTOR * own_stall;
        let Some(path) = self.paths.get_mut(machine) else { return };
        path.disk.add(stall.min(WORST * SLOW_SYNC), now);
        path.stalls.add_over(
            DISK_MEMORY,
            stall.saturating_sub(own_stall).min(WORST * SLOW_SYNC),
            now,
        );
        let limit = if is_suspect || now < path.lags_until { SLOW_RTT } else { SLOW_SYNC };
        let lags = may_judge && path.delay() > limit + usual
            || judges_disk && path.stalls.value.min(stall) > SLOW_RTT + usual_stall;
        if lags && path.loaded_at.is_none() {
            path.lags_until = now + LAG_HOLD_DOWN;
        }
        path.health = health;
        // A pong does not say why its node is unwell, but a slow disk or lost packets would show here.
        if health != Health::Healthy
            && stall.max(path.stalls.value) < SLOW_RTT / HYSTERESIS
            && (path.loss.resent == 0.0 || path.loss.is_low())
        {
            path.starved_at = Some(now);
            self.look_for_crowding(now);
        }
    }

    /// How many of its peers seem to have been short of CPU of late, if most have.
    fn starved_majority(&self, now: Time) -> usize {
        let used = self.paths.values().filter(|path| now - path.excess.at < FAILOVER);
        let is_starved = |path: &&Path| path.starved_at.is_some_and(|at| now - at < LAG_HOLD_DOWN);
        let starved = used.clone().filter(is_starved).count();
        if 2 * starved > used.count() { starved } else { 0 }
    }

    /// A node that has not been starved yet, as after a restart, learns of it from most of its peers.
    fn look_for_crowding(&mut self, now: Time) {
        if self.starved_majority(now) > 2 {
            self.crowded_until = self.crowded_until.max(now + LAG_HOLD_DOWN);
        }
    }

    /// Takes how many segments have gone to a machine since the last call, and how many of them again.
    /// Returns whether to complain to it.
    pub fn on_segments(&mut self, machine: &str, sent: u32, resent: u32, now: Time) -> bool {
        let Some(path) = self.paths.get_mut(machine) else { return false };
        path.loss.add(sent, resent, path.excess.at, now);
        if !path.loss.is_high() {
            return false;
        }
        let (own, is_unloaded) = ((path.loss.sent, path.loss.resent), path.loaded_at.is_none());
        let is_suspect = self.is_only_lossy && path.health == Health::Degraded;
        // If most other paths lose packets too, the fault is at this end, or everywhere.
        let stands_out = self.are_half_of_paths(|it| it.is_far_below(own), now);
        if is_unloaded
            && (is_suspect && stands_out
                || self.is_short_of_cpu() && self.are_half_of_paths(Loss::is_low, now))
        {
            self.paths.get_mut(machine).expect("it was there").lags_until = now + LAG_HOLD_DOWN;
        }
        stands_out || self.are_half_of_paths(Loss::has_stayed_low, now)
    }

    pub fn on_snapshot_load(&mut self, machine: &str, now: Time) {
        if let Some(path) = self.paths.get_mut(machine) {
            path.loaded_at = Some(now);
        }
    }

    pub fn on_complaint(&mut self, machine: &str, now: Time) {
        if let Some(path) = self.paths.get_mut(machine) {
            path.loss.complained_at = Some(now);
        }
    }

    /// How many of the paths in use are so, and how many are in use.
    fn count_paths(&self, is_so: impl Fn(&Loss) -> bool, now: Time) -> (usize, usize) {
        let is_used = |path: &&Path| now - path.loss.at.min(path.excess.at) < FAILOVER;
        let used = self.paths.values().filter(|path| path.loss.sent > 0.0).filter(is_used);
        (used.clone().filter(|path| is_so(&path.loss)).count(), used.count())
    }

    fn are_half_of_paths(&self, is_so: impl Fn(&Loss) -> bool, now: Time) -> bool {
        let (count, used) = self.count_paths(is_so, now);
        count > 0 && 2 * count >= used
    }

    /// With only one such path, either end may be to blame.
    fn are_most_paths(&self, is_so: impl Fn(&Loss) -> bool, now: Time) -> bool {
        let (count, used) = self.count_paths(is_so, now);
        count > 1 && 2 * count > used
    }

    /// A peer that has been probed only briefly has had no time to complain.
    fn do_most_complain(&self, now: Time) -> bool {
        let complains = |path: &&Path| path.loss.has_complaint(COMPLAINT_TTL, now);
        let could =
            |path: &&Path| now - path.excess.at < FAILOVER && now - path.since > LAG_HOLD_DOWN;
        let judges = self.paths.values().filter(|path| complains(path) || could(path));
        let count = judges.clone().filter(complains).count();
        count > 1 && 2 * count > judges.count()
    }

    /// Whether to ping a few machines just to get RTT samples.
    pub fn wants_rtts(&self, now: Time) -> bool {
        let lags = |path: &Path| {
            now - path.excess.at < 3 * FAILOVER && path.excess.value >= SLOW_RTT / HYSTERESIS
        };
        self.was_recently_degraded(now)
            || self.paths.values().any(lags)
            || self.starved_majority(now) == 2
    }

    /// Whether every path is slower than this node's load explains. The threshold is twice the
    /// healthy one, so that common jitter does not single a node out by chance.
    pub fn is_network_degraded(&self) -> bool {
        self.rtts.value > 2 * SLOW_RTT / HYSTERESIS + BUSY * self.lateness.value
    }

    pub fn is_degraded(&self, now: Time) -> bool {
        self.health != Health::Healthy && self.was_recently_degraded(now)
    }

    fn was_recently_degraded(&self, now: Time) -> bool {
        // It soon has no work to measure, so it tests its own disk and network for this long.
        self.degraded_at.is_some_and(|at| now - at < LONG_HOLD_DOWN)
    }

    /// Whether to probe the disk: at once after a slow fsync, and periodically while a decision
    /// depends on the result or the node serves only reads.
    pub fn wants_sync(&self, has_slow_peer: bool, now: Time) -> bool {
        let (at, took) = self.last_sync;
        let may_act = self.health == Health::Healthy || self.has_only_bad_network;
        let matters = self.was_recently_degraded(now) || has_slow_peer && may_act;
        took > SLOW_SYNC && self.syncs.value <= SLOW_SYNC
            || matters && now - at >= REFRESH
            || self.has_worked && now - at >= FAILOVER
    }

    pub fn note_work(&mut self, has_worked: bool) {
        self.has_worked |= has_worked;
    }

    /// Takes the end of an fsync, whose oldest write had waited this long.
    pub fn on_sync(&mut self, waited: Duration, now: Time) {
        let took = waited.min(now - self.last_sync.0);
        (self.last_sync, self.has_worked) = ((now, took), false);
        if took >= self.worst_sync.1 / 2 || now - self.worst_sync.0 > FAILOVER {
            self.worst_sync = self.last_sync;
        }
        self.syncs.add_over(DISK_MEMORY, took.min(WORST * SLOW_SYNC), now);
        self.recent_syncs.add(took.min(SLOW_SYNC), now);
    }

    /// Takes an RTT sample to another machine, and returns the extra delay to allow its replies:
    /// none after one spike, and up to most of a second on a congested path.
    pub fn on_rtt(&mut self, node: NodeId, machine: &str, took: Duration, now: Time) -> Duration {
        let (since, excess) = (now, Average { at: now, ..self.rtts });
        let path = self.paths.entry(machine.into()).or_insert(Path {
            node,
            min_rtts: [took; 2],
            period_end: now + LONG_HOLD_DOWN,
            since,
            excess,
            disk: Average { value: Duration::ZERO, at: now },
            stalls: Average { value: Duration::ZERO, at: now },
            lags_until: Time::default(),
            health: Health::Healthy,
            starved_at: None,
            loss: Loss::default(),
            loaded_at: None,
        });
        path.node = node;
        if now - path.excess.at >= FAILOVER + took {
            (path.since, path.excess) = (since, excess);
        }
        if now >= path.period_end {
            (path.min_rtts, path.period_end) = ([took, path.min_rtts[0]], now + LONG_HOLD_DOWN);
        }
        path.min_rtts[0] = path.min_rtts[0].min(took);
        let min_rtt = path.min_rtts[0].min(path.min_rtts[1]);
        path.excess.add((took - min_rtt).min(WORST * SLOW_RTT), now);
        WORST * path.excess.value.saturating_sub(SLOW_RTT * 2 / 3)
    }

    /// The lower median excess of the paths that have been in use for this long. With only one, either
    /// end may be to blame.
    fn median_path(
        &self,
        age: Duration,
        is_pinged: impl Fn(NodeId) -> bool,
        now: Time,
    ) -> Option<Duration> {
        let is_used = |path: &&Path| {
            // In a large cluster most paths are probed only briefly, and then have nothing to answer.
            let is_stalled = path.excess.value >= SLOW_RTT / HYSTERESIS && is_pinged(path.node);
            let ttl = if is_stalled { 3 * FAILOVER } else { FAILOVER };
            now - path.excess.at < ttl && now - path.since >= age
        };
        // A slow path that has gone silent counts as the slowest.
        let excess = |path: &Path| match now - path.excess.at < FAILOVER {
            true => path.excess.value,
            false => WORST * SLOW_RTT,
        };
        let mut used = Vec::from_iter(self.paths.values().filter(is_used).map(excess));
        used.sort_unstable();
        (used.len() > 1).then(|| used[(used.len() - 1) / 2])
    }

    fn are_most_disks_far_quicker(&self, now: Time) -> bool {
        let used = self.paths.values().filter(|path| now - path.disk.at < FAILOVER);
        let is_quicker = |path: &&Path| {
            path.health == Health::Healthy
                && DISK_FACTOR * path.disk.value < self.recent_syncs.value
        };
        let quicker = used.clone().filter(is_quicker).count();
        quicker > 1 && 2 * quicker > used.count()
    }

    /// Takes a tick that came this late, and how long the oldest write has waited.
    pub fn tick(
        &mut self,
        late: Duration,
        stall: Duration,
        is_pinged: impl Fn(NodeId) -> bool,
        now: Time,
    ) {
        self.lateness.add(late.min(REFRESH), now);
        self.gaps.add(self.gap, now);
        let robbed = if self.robbed_since.is_some() { SLOW_STEAL / 2 } else { Duration::ZERO };
        self.stolen.add(Duration::from_secs_f32(self.cpu_steal).max(robbed), now);
        if self.stolen.value >= SLOW_STEAL / HYSTERESIS {
            self.starved_at = Some(now);
        }
        if stall.is_zero() && now - self.last_sync.0 > FAILOVER {
            self.syncs.add_over(DISK_MEMORY, Duration::ZERO, now);
            self.recent_syncs.add(Duration::ZERO, now);
        }
        for path in self.paths.values_mut() {
            // A snapshot's many segments would outweigh those that follow for a long time.
            if path.loaded_at.take_if(|at| now - *at > FAILOVER / 2).is_some() {
                path.loss = Loss { at: now, ..Loss::default() };
            }
        }
        // New paths would keep the median low until they had been measured, so old ones come first.
        let median = |age| self.median_path(age, &is_pinged, now);
        match median(2 * FAILOVER).or_else(|| median(Duration::ZERO)) {
            Some(value) => self.rtts = Average { value, at: now },
            None => self.rtts.add(Duration::ZERO, now),
        }

        let [syncs, rtts, stolen, late] =
            [self.syncs, self.rtts, self.stolen, self.lateness].map(|average| average.value);
        let busy = BUSY * late;
        let is_lossy = self.are_most_paths(Loss::is_high, now) || self.do_most_complain(now);
        let is_clean = !self.are_most_paths(|loss| !loss.is_low(), now)
            && !self.paths.values().any(|path| path.loss.has_complaint(LOSS_MEMORY, now));
        let is_quick = syncs < SLOW_SYNC / HYSTERESIS
            && rtts < SLOW_RTT / HYSTERESIS
            && stolen < SLOW_STEAL / HYSTERESIS;
        self.is_only_lossy = is_quick && !is_clean && !is_lossy;
        let is_behind =
            self.recent_syncs.value > SLOW_RTT + busy && self.are_most_disks_far_quicker(now);
        self.behind_since = self.behind_since.or(Some(now)).filter(|_| is_behind);
        let has_slow_disk = syncs > SLOW_SYNC + busy
            || self.behind_since.is_some_and(|since| now - since >= LASTING_DISK);
        let is_slow = has_slow_disk || rtts > SLOW_RTT + busy;
        // Where CPU time comes and goes, so do delays, whatever the snapshots do.
        let is_steady = is_quick && !self.was_lately_starved(now);
        self.throttle.tick(Symptoms { is_lossy, is_clean, is_slow, is_quick: is_steady }, now);
        // A ping and its pong each wait for the gap. That is load, which would follow a failover.
        let paced = 2 * self.gap.max(self.gaps.value);
        let is_slow = has_slow_disk || rtts > SLOW_RTT + busy + paced;
        let is_at_fault = (is_lossy || is_slow) && !self.throttle.is_suspected(now);
        self.starving_since = self.starving_since.or(Some(now)).filter(|_| stolen > SLOW_STEAL);
        let is_starving = stolen > 2 * SLOW_STEAL
            || self.starving_since.is_some_and(|since| now - since >= LASTING);
        self.health = if is_at_fault || is_starving || self.is_unfit {
            if !self.was_recently_degraded(now) && !self.is_unfit {
                tracing::warn!(
                    ?syncs,
                    ?rtts,
                    ?stolen,
                    is_lossy,
                    "this node's disk, network or CPU is slow"
                );
            }
            self.degraded_at = Some(now);
            Health::Degraded
        } else if is_quick && is_clean && !is_lossy {
            Health::Healthy
        } else {
            Health::Marginal
        };
        self.has_only_bad_network = self.health != Health::Healthy
            && syncs < SLOW_SYNC / HYSTERESIS
            && stolen < SLOW_STEAL / HYSTERESIS;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The health after some heartbeats, each with two RTT samples and a late timer.
    fn after(monitor: &mut HealthMonitor, beats: u32, rtts: [u64; 2], late: u64) -> Health {
        for _ in 0..beats {
            let now = monitor.lateness.at + Duration::from_millis(100);
            for (machine, took) in ["left", "right"].into_iter().zip(rtts) {
                monitor.on_rtt(NodeId(0), machine, Duration::from_millis(took), now);
            }
            monitor.tick(Duration::from_millis(late), Duration::ZERO, |_| true, now);
        }
        monitor.health()
    }

    fn warmed_up() -> HealthMonitor {
        let mut monitor = HealthMonitor::default();
        assert_eq!(after(&mut monitor, 50, [1, 1], 0), Health::Healthy);
        monitor
    }

    #[test]
    fn lasting_delay_on_every_path_is_degradation_until_it_ends() {
        let mut monitor = warmed_up();
        assert_eq!(after(&mut monitor, 20, [200, 200], 0), Health::Degraded);
        assert_eq!(after(&mut monitor, 100, [1, 1], 0), Health::Healthy);
    }

    #[test]
    fn delay_that_the_nodes_own_gap_explains_is_not_degradation_even_as_it_ends() {
        let mut monitor = warmed_up();
        monitor.gap = Duration::from_millis(60);
        assert_eq!(after(&mut monitor, 30, [150, 150], 0), Health::Marginal);
        monitor.gap = Duration::ZERO;
        assert_eq!(after(&mut monitor, 1, [1, 1], 0), Health::Marginal);
        assert_eq!(after(&mut monitor, 20, [150, 150], 0), Health::Degraded);
    }

    #[test]
    fn a_moderate_wait_for_a_cpu_is_degradation_only_if_it_lasts() {
        let mut monitor = warmed_up();
        for (share, beats) in [(0.45, 15), (0.0, 30)].into_iter().cycle().take(10) {
            monitor.cpu_steal = share;
            (0..beats).for_each(|_| assert!(after(&mut monitor, 1, [1, 1], 0) < Health::Degraded));
        }
        monitor.cpu_steal = 0.35;
        assert_eq!(after(&mut monitor, 30, [1, 1], 0), Health::Degraded);
    }

    #[test]
    fn heavy_steal_counts_until_it_is_light_and_a_lesser_one_only_after_degradation() {
        let mut monitor = warmed_up();
        let health_with = |monitor: &mut HealthMonitor, share| {
            monitor.on_hypervisor_steal(share, monitor.lateness.at);
            after(monitor, 50, [1, 1], 0)
        };
        let healths = [0.35, 0.55, 0.35, 0.1].map(|share| health_with(&mut monitor, share));
        assert_eq!(healths, [Health::Healthy, Health::Marginal, Health::Marginal, Health::Healthy]);
        assert_eq!(after(&mut monitor, 20, [200, 200], 0), Health::Degraded);
        assert_eq!(health_with(&mut monitor, 0.35), Health::Marginal);
        assert_eq!(health_with(&mut monitor, 0.1), Health::Healthy);
    }

    #[test]
    fn slow_paths_that_fall_silent_count_only_while_they_are_pinged() {
        for (is_pinged, expected) in [(true, Health::Degraded), (false, Health::Healthy)] {
            let mut monitor = HealthMonitor::default();
            let at = |beat: u64| Time(beat * 100_000);
            for beat in 0..50 {
                let probed = ["a", "b", "c"].into_iter().filter(|_| beat < 30);
                for machine in probed {
                    let took = Duration::from_millis(if beat == 0 { 1 } else { 25 });
                    monitor.on_rtt(NodeId(1), machine, took, at(beat));
                }
                for machine in ["left", "right"] {
                    monitor.on_rtt(NodeId(0), machine, Duration::from_millis(1), at(beat));
                }
                monitor.tick(Duration::ZERO, Duration::ZERO, |_| is_pinged, at(beat));
            }
            assert_eq!(monitor.health(), expected);
        }
    }

    #[test]
    fn a_delay_that_never_ends_becomes_distance() {
        let mut monitor = warmed_up();
        assert_eq!(after(&mut monitor, 600, [48, 48], 0), Health::Degraded);
        assert_eq!(after(&mut monitor, 700, [48, 48], 0), Health::Healthy);
    }

    #[test]
    fn marginal_rtts_are_not_a_degraded_network() {
        let mut monitor = warmed_up();
        assert_eq!(after(&mut monitor, 100, [20, 20], 0), Health::Marginal);
        assert!(!monitor.is_network_degraded());
        after(&mut monitor, 100, [35, 35], 0);
        assert!(monitor.is_network_degraded());
    }

    /// The worst health over some heartbeats, in each of which both paths resend so much.
    fn worst_with(monitor: &mut HealthMonitor, beats: u32, resent: u32, answers: bool) -> Health {
        let mut worst = Health::Healthy;
        for _ in 0..beats {
            let now = monitor.lateness.at + Duration::from_millis(100);
            if answers {
                after(monitor, 1, [1, 1], 0);
            }
            for machine in ["left", "right"] {
                monitor.on_segments(machine, 10, resent, now);
            }
            monitor.tick(Duration::ZERO, Duration::ZERO, |_| true, now);
            if monitor.health() > worst {
                worst = monitor.health();
            }
        }
        worst
    }

    #[test]
    fn lasting_retransmissions_are_degradation_however_quick_but_one_stall_is_not() {
        let mut monitor = warmed_up();
        for (beats, resent, answers) in [(1, 2, true), (5, 4, false), (2, 4, true), (39, 0, true)] {
            assert_eq!(worst_with(&mut monitor, beats, resent, answers), Health::Marginal);
        }
        assert_eq!(worst_with(&mut monitor, 11, 0, true), Health::Healthy);
        assert_eq!(worst_with(&mut monitor, 20, 1, true), Health::Degraded);
        worst_with(&mut monitor, 100, 0, true);
        assert_eq!(monitor.health(), Health::Healthy);
    }

    /// Or where all lose alike, one that is just under the limit would depose one that is just over.
    #[test]
    fn loss_near_the_limit_is_neither_health_nor_degradation() {
        for beats_per_loss in [2, 3, 4] {
            let mut monitor = warmed_up();
            worst_with(&mut monitor, 50, 0, true);
            for round in 0..50 {
                assert_ne!(worst_with(&mut monitor, 1, 1, true), Health::Degraded);
                worst_with(&mut monitor, beats_per_loss - 1, 0, true);
                assert!(round < 25 || monitor.health() == Health::Marginal);
            }
        }
    }

    #[test]
    fn a_disk_that_stalled_before_all_links_turned_slow_does_not_lag() {
        for (millis, lags) in [(0, false), (400, true)] {
            let mut monitor = warmed_up();
            let mut beat = |rtt, health, stall| {
                after(&mut monitor, 1, [rtt, rtt], 0);
                let (now, stall) = (monitor.lateness.at, Duration::from_millis(stall));
                monitor.on_sync(Duration::from_millis(1), now);
                monitor.on_peer_stall("left", health, stall, Duration::ZERO, now);
            };
            (0..30).for_each(|_| beat(1, Health::Marginal, 500));
            (0..10).for_each(|_| beat(200, Health::Degraded, millis));
            assert_eq!(monitor.lags("left", monitor.lateness.at), lags);
        }
    }

    #[test]
    fn cpu_steal_is_degradation_however_late_the_timers_are() {
        let mut monitor = warmed_up();
        monitor.cpu_steal = 0.7;
        assert_eq!(after(&mut monitor, 10, [40, 40], 40), Health::Degraded);
        monitor.cpu_steal = 0.0;
        assert_eq!(after(&mut monitor, 100, [1, 1], 0), Health::Healthy);
    }

    #[test]
    fn one_spike_a_slow_peer_distance_and_high_load_are_not_degradation() {
        assert_ne!(after(&mut warmed_up(), 2, [5000, 5000], 0), Health::Degraded);
        assert_eq!(after(&mut warmed_up(), 100, [200, 1], 0), Health::Healthy);
        assert_eq!(after(&mut HealthMonitor::default(), 100, [200, 200], 0), Health::Healthy);
        assert_eq!(after(&mut warmed_up(), 100, [200, 200], 40), Health::Marginal);
    }
}
