//! The failure detector. It may be wrong either way, which costs latency but never safety.
//!
//! Only *watched* nodes are pinged, and a watch lapses unless it is renewed. So a node's heartbeats
//! go to its few neighbours and to those that it is waiting for, whatever the cluster's size.

use std::time::Duration;

use rustc_hash::FxHashMap;

use crate::net::echo::{Echo, Echoes, Inquiry};
use crate::net::health::Health;
use crate::net::lost_time::LostTime;
use crate::net::probe_limiter::{MAX_CONCURRENT, ProbeLimiter};
use crate::timeouts::{ECHO, EXPIRY, FAILURE, HEARTBEAT, LATE, REFRESH, SUSPICION};
use crate::{Incarnation, NodeId, Peer, Time};

/// An RTT this long most likely includes a retransmission.
const RESENT: Duration = Duration::from_millis(150);

/// Every node of a cluster may be waiting for the same late one, whose network their questions alone
/// would fill. So each asks less often, by one pause for every so many nodes.
const NODES_A_PAUSE: usize = 25;
const PAUSE: Duration = Duration::from_millis(10);

/// Why a peer is considered failed.
#[derive(Clone, Copy, Debug, thiserror::Error)]
pub(crate) enum Failure {
    #[error("it has restarted")]
    Restarted,
    #[error("its connection broke")]
    Refused,
    #[error("its disk has stalled")]
    DiskStalled,
    #[error("it is silent")]
    Silent,
}

#[derive(Default)]
pub(crate) struct FailureDetector {
    links: FxHashMap<NodeId, Link>,
    /// The moving average of the RTT, over all peers.
    smoothed_rtt: Duration,
    /// The median of each peer's latest RTT. Unlike the average it is robust to one peer, and
    /// recovers at once after a cut.
    median_rtt: Duration,
    /// The upper quartile of how much the partners' latest RTTs exceed their least. It shows a queue
    /// at one partner of three, but not a single slow one of many.
    pub queueing_delay: Duration,
    /// Added to every timeout, where many nodes share a machine's CPUs. Looking into each late pong
    /// would make all the next ones late.
    cpu_allowance: Duration,
    /// See [`NODES_A_PAUSE`]. A node's few partners, who would fail it over, never pause.
    callers_pause: Duration,
    limiter: ProbeLimiter,
    pub echoes: Echoes,
    pub lost_time: LostTime,
    /// When this node last woke from a pause.
    pub woke_at: Option<Time>,
    /// How many nodes were watched at the last tick only because they were being waited for.
    probes: usize,
    /// Rises whenever `untroubled_until` or `median_rtt` may have changed.
    revision: u64,
}

#[derive(Default)]
struct Link {
    watched_since: Time,
    watched_until: Time,
    probed_at: Option<Time>,
    /// Added to the period of its pings, and so to the silence that it is allowed.
    pause: Duration,
    ping_at: Time,
    pinged_at: Time,
    /// When the first ping since the last pong was sent.
    awaited_since: Option<Time>,
    inquiry: Option<Inquiry>,
    /// Who answered the latest ping to be answered, and when that ping was sent.
    pong: Option<(Incarnation, Time)>,
    rtt: Duration,
    /// It drifts up to the present RTT over some minutes, since a path can change.
    least_rtt: Option<Duration>,
    /// How many pings in a row have been beaten by a path probe.
    beaten: u32,
    resent_at: Option<Time>,
    health: Option<Health>,
    /// Added to every timeout for this peer, since retries and failovers only worsen a congested
    /// path.
    extra_delay: Duration,
    disk_stalled: bool,
    /// Whether its disk is about to count as stalled, or has only just begun to.
    disk_in_doubt: bool,
    /// When the connection first broke since the last pong, and whether it has again.
    broken: Option<(Time, bool)>,
    /// When its machine last said that nothing listens at its address.
    vacant_at: Option<Time>,
    /// Whether a connection from before this node last woke has since ended in good order.
    has_outlived_pause: bool,
}

impl FailureDetector {
    pub fn new(cpu_allowance: Duration) -> FailureDetector {
        FailureDetector { cpu_allowance, ..FailureDetector::default() }
    }

    fn link(&mut self, node: NodeId, now: Time) -> &mut Link {
        self.links.entry(node).or_insert_with(|| {
            self.revision += 1;
            Link { watched_since: now, ..Link::default() }
        })
    }

    pub fn set_cluster_size(&mut self, nodes: usize) {
        self.callers_pause = PAUSE * (nodes / NODES_A_PAUSE) as u32;
    }

    pub fn callers_pause(&self) -> Duration {
        self.callers_pause
    }

    pub fn revision(&self) -> u64 {
        self.revision
    }

    /// For each watched node, a time before which it is not suspected, overdue, stalled or allowed any
    /// extra delay, unless the revision changes.
    pub fn untroubled_until(&self) -> impl Iterator<Item = (NodeId, Time)> {
        self.links.iter().map(|(&node, link)| {
            let is_troubled =
                link.broken.is_some() || link.disk_stalled || !link.extra_delay.is_zero();
            let late_at = link.awaited_since.map_or(Time::NEVER, |since| since + LATE);
            (node, if is_troubled { Time(0) } else { late_at.min(link.alive_at() + SUSPICION) })
        })
    }

    /// When a ping that is not yet late next will be, so that a tick is needed to ask for echoes.
    pub fn next_inquiry(&self) -> Time {
        let fresh = self.links.iter().filter(|&(&node, link)| {
            link.awaited_since == Some(link.pinged_at) && self.echoes.reach(node)
        });
        fresh.filter_map(|(_, link)| link.late_at(self.cpu_allowance)).min().unwrap_or(Time::NEVER)
    }

    pub fn on_echo(&mut self, echo: Echo, now: Time) {
        if let Some(link) = self.links.get_mut(&echo.node) {
            self.echoes.on_answer(echo, link.inquiry.as_mut(), now);
        }
    }

    /// Whether a node returns neither pongs nor echoes.
    fn is_mute(&self, node: NodeId) -> bool {
        self.links.get(&node).is_some_and(|link| {
            let allowance = link.rtt + link.extra_delay;
            link.inquiry.is_some_and(|inquiry| self.echoes.condemn(node, &inquiry, allowance))
        })
    }

    fn ask_for_echoes(&mut self, now: Time) {
        for (&node, link) in self.links.iter_mut().filter(|(_, link)| link.broken.is_none()) {
            if link.late_at(self.cpu_allowance).is_none_or(|at| now < at) {
                if link.pong.is_some() && now < link.watched_until {
                    self.echoes.test(node, now);
                }
            } else if self.echoes.reach(node) {
                self.echoes.inquire(node, &mut link.inquiry, now);
            }
        }
    }

    pub fn watch(&mut self, node: NodeId, now: Time) {
        let link = self.link(node, now);
        link.watched_until = now + EXPIRY;
        if !std::mem::take(&mut link.pause).is_zero() {
            link.ping_at = now;
            // It has been silent only because it was not asked.
            if link.awaited_since.is_none() {
                link.watched_since = now;
            }
        }
    }

    /// Watches a node for as long as it is asked about, subject to the rate limit. When many are
    /// probed, one that answers is soon dropped to make room.
    pub fn probe(&mut self, node: NodeId, now: Time) {
        let stays = self.probes <= MAX_CONCURRENT || self.overdue(node, now).is_some();
        match self.links.get_mut(&node) {
            Some(link) if stays || now < link.watched_until => link.probed_at = Some(now),
            None if self.limiter.admit(node, now) => self.begin_probe(node, now),
            _ => {}
        }
    }

    fn begin_probe(&mut self, node: NodeId, now: Time) {
        self.link(node, now).probed_at = Some(now);
    }

    pub fn median_rtt(&self) -> Duration {
        self.median_rtt
    }

    pub fn watched_since(&self, node: NodeId) -> Option<Time> {
        self.links.get(&node).map(|link| link.watched_since)
    }

    /// Pings a node at the next tick.
    pub fn ping_now(&mut self, node: NodeId, now: Time) {
        self.watch(node, now);
        self.links.entry(node).and_modify(|link| link.ping_at = now);
    }

    /// Returns the nodes to ping now.
    pub fn tick(&mut self, now: Time, heard_at: impl Fn(NodeId) -> Time) -> Vec<NodeId> {
        self.revision += 1;
        for node in self.limiter.tick(now, heard_at) {
            self.begin_probe(node, now);
        }
        self.links.retain(|_, link| {
            let span =
                if link.awaited_since.is_some() { EXPIRY } else { REFRESH + link.extra_delay };
            now < link.watched_until || link.probed_at.is_some_and(|at| now - at < span)
        });
        for link in self.links.values_mut() {
            link.pause = if now < link.watched_until { Duration::ZERO } else { self.callers_pause };
        }
        self.ask_for_echoes(now);
        self.probes = self.links.values().filter(|link| link.watched_until <= now).count();
        let heard = self.links.values().filter(|link| link.pong.is_some());
        // A degraded node loses its roles, so it says little of how long work takes.
        let is_sound = |link: &&Link| link.health != Some(Health::Degraded);
        let has_sound = heard.clone().any(|link| is_sound(&link));
        let counted = heard.filter(|link| !has_sound || is_sound(link));
        let mut rtts: Vec<Duration> = counted.map(|link| link.rtt).collect();
        rtts.sort_unstable();
        let middle = rtts.len().saturating_sub(1) / 2;
        self.median_rtt = rtts.get(middle).copied().unwrap_or_default();
        let partners = self.links.values().filter(|link| now < link.watched_until);
        let mut delays = Vec::from_iter(partners.filter_map(|it| Some(it.rtt - it.least_rtt?)));
        delays.sort_unstable();
        self.queueing_delay = delays.get(delays.len() * 3 / 4).copied().unwrap_or_default();
        // Pings leave on common beats, so that an idle node wakes as seldom as it can.
        let beat = HEARTBEAT.as_micros() as u64;
        let due = self.links.iter_mut().filter(|(_, link)| link.ping_at <= now);
        due.map(|(&node, link)| {
            let redialling = link.broken.is_some_and(|(since, _)| now - since < REFRESH);
            let after = if now < link.watched_until { now } else { now + link.extra_delay / 2 };
            let after = after + link.pause;
            link.ping_at = if redialling { now } else { Time((after.0 / beat + 1) * beat) };
            link.pinged_at = now;
            link.awaited_since.get_or_insert(now);
            node
        })
        .collect()
    }

    /// This node has not run for a while, so its peers' silence means nothing.
    pub fn reset_all(&mut self, now: Time) {
        self.woke_at = Some(now);
        self.revision += 1;
        for link in self.links.values_mut() {
            let Link { watched_until, probed_at, .. } = *link;
            *link = Link { watched_since: now, watched_until, probed_at, ..Link::default() };
        }
    }

    pub fn on_pong(
        &mut self,
        from: Peer,
        sent: Time,
        their_stall: Duration,
        own_stall: Duration,
        now: Time,
    ) {
        self.revision += 1;
        let Some(link) = self.links.get_mut(&from.node) else { return };
        if link.pong.is_none_or(|(_, latest)| latest <= sent) {
            (link.pong, link.rtt) = (Some((from.incarnation, sent)), now - sent);
            let least = link.least_rtt.map_or(link.rtt, |least| least.min(link.rtt));
            link.least_rtt = Some(least + (link.rtt - least) / 1024);
            link.awaited_since = (sent < link.pinged_at).then_some(link.pinged_at);
            if let Some(mut inquiry) = link.inquiry.take() {
                self.echoes.close(from.node, &mut inquiry, now);
            }
            if now - sent <= LATE {
                link.beaten = 0;
            } else if now - sent > RESENT {
                link.resent_at = Some(now);
            }
            self.smoothed_rtt = (self.smoothed_rtt * 15 + (now - sent).min(SUSPICION)) / 16;
            link.broken.take_if(|(since, _)| *since <= sent);
            // When both disks are slow, a failover would only add to their work.
            link.disk_stalled = their_stall > FAILURE && own_stall < their_stall / 4;
            link.disk_in_doubt = (FAILURE - HEARTBEAT..FAILURE + HEARTBEAT).contains(&their_stall);
            if link.disk_in_doubt && !link.disk_stalled {
                link.ping_at = link.ping_at.min(sent + HEARTBEAT / 5);
            }
        }
    }

    pub fn set_health(&mut self, node: NodeId, health: Health) {
        self.links.entry(node).and_modify(|link| link.health = Some(health));
    }

    pub fn set_extra_delay(&mut self, node: NodeId, extra_delay: Duration) {
        self.revision += 1;
        self.links.entry(node).and_modify(|link| link.extra_delay = extra_delay);
    }

    /// The health that a watched node last reported.
    pub fn health(&self, node: NodeId) -> Option<Health> {
        self.links.get(&node)?.health
    }

    pub fn extra_delay(&self, node: NodeId) -> Duration {
        self.links.get(&node).map_or(Duration::ZERO, |link| link.extra_delay)
    }

    /// That of a watched node's last pong.
    pub fn rtt(&self, node: NodeId) -> Duration {
        self.links.get(&node).map_or(Duration::ZERO, |link| link.rtt)
    }

    pub fn was_last_pong_late(&self, node: NodeId) -> bool {
        self.links.get(&node).is_some_and(|link| link.rtt > LATE + self.cpu_allowance)
    }

    /// Whether neither a watched node's last pong nor its next is late, for its distance.
    pub fn is_prompt(&self, node: NodeId, distance: Duration, now: Time) -> bool {
        let late = LATE + distance;
        self.links.get(&node).is_some_and(|link| {
            link.rtt <= late && link.awaited_since.is_none_or(|since| now - since <= late)
        })
    }

    /// Takes a path probe that raced a ping, and returns how many in a row have been twice as fast.
    pub fn on_path_probe(&mut self, node: NodeId, sent: Time, now: Time) -> u32 {
        let Some(link) = self.links.get_mut(&node) else { return 0 };
        let is_first = link.pong.is_some_and(|(_, latest)| latest < sent);
        let wins = is_first && 2 * (now - sent) < link.rtt;
        link.beaten = if wins { link.beaten.saturating_add(1) } else { 0 };
        link.beaten
    }

    pub fn is_any_degraded(&self) -> bool {
        self.links.values().any(|link| link.health == Some(Health::Degraded))
    }

    pub fn on_broken(&mut self, node: NodeId, now: Time) {
        self.revision += 1;
        if let Some(link) = self.links.get_mut(&node) {
            link.broken = Some(link.broken.map_or((now, false), |(since, _)| (since, true)));
        }
    }

    pub fn on_goodbye(&mut self, node: NodeId, age: Duration, now: Time) {
        let is_from_before =
            self.woke_at.is_some_and(|at| now - at < age.saturating_sub(HEARTBEAT));
        self.links.entry(node).and_modify(|link| link.has_outlived_pause |= is_from_before);
    }

    pub fn has_outlived_pause(&self, node: NodeId) -> bool {
        self.links.get(&node).is_some_and(|link| link.has_outlived_pause)
    }

    pub fn on_vacant(&mut self, node: NodeId, now: Time) {
        self.links.entry(node).and_modify(|link| link.vacant_at = Some(now));
    }

    /// Whether a watched node's machine has refused a connection since its last pong.
    pub fn is_vacant(&self, node: NodeId) -> bool {
        self.links.get(&node).is_some_and(|link| link.vacant_at > link.pong.map(|(_, sent)| sent))
    }

    /// Whether over half of the watched nodes are suspected.
    pub fn suspects_most(&self, now: Time) -> bool {
        let suspects = self.links.keys().filter(|&&node| self.is_suspected(node, now));
        2 * suspects.count() > self.links.len()
    }

    /// Whether a failed peer's process is gone, and not just paused or cut off.
    pub fn has_ended(&self, peer: Peer, since: Time, now: Time) -> bool {
        self.failure_reason(peer, since, now)
            .is_some_and(|why| matches!(why, Failure::Restarted) || self.is_vacant(peer.node))
    }

    /// Whether some peer is about to be declared failed, so that timers should run more often.
    pub fn is_decision_near(&self, now: Time) -> bool {
        self.links.values().any(|link| {
            link.broken.is_some_and(|(since, _)| now - since <= REFRESH)
                || link.inquiry.is_some_and(|inquiry| inquiry.is_open(now))
                || link.disk_in_doubt && link.silence(now) < SUSPICION
                || (SUSPICION..FAILURE + HEARTBEAT)
                    .contains(&link.silence(now).saturating_sub(self.cpu_allowance))
        })
    }

    /// Whether a watched peer, known to have been alive at `since`, is considered failed.
    pub fn is_failed(&self, peer: Peer, since: Time, now: Time) -> bool {
        self.failure_reason(peer, since, now).is_some()
    }

    pub fn failure_reason(&self, peer: Peer, since: Time, now: Time) -> Option<Failure> {
        let link = self.links.get(&peer.node)?;
        let replaced = link.pong.is_some_and(|(by, sent)| by != peer.incarnation && sent >= since);
        let refused = link.broken.is_some_and(|(broke, again)| {
            now - broke.max(since) >= if again { LATE } else { REFRESH }
        });
        let signs = [
            (replaced, Failure::Restarted),
            (refused, Failure::Refused),
            (link.disk_stalled, Failure::DiskStalled),
            (
                link.silence(now).min(now - since)
                    > FAILURE + link.extra_delay + link.pause + self.cpu_allowance,
                Failure::Silent,
            ),
            (
                link.inquiry.is_some() && now - since > LATE + ECHO && self.is_mute(peer.node),
                Failure::Silent,
            ),
        ];
        signs.into_iter().find_map(|(holds, why)| holds.then_some(why))
    }

    pub fn is_silent(&self, node: NodeId, now: Time) -> bool {
        self.silence(node, now) > FAILURE || self.is_mute(node)
    }

    /// Whether one of a node's pongs was retransmitted within the last failure timeout.
    pub fn was_held_up(&self, node: NodeId, now: Time) -> bool {
        self.links.get(&node).and_then(|link| link.resent_at).is_some_and(|at| now - at < FAILURE)
    }

    pub fn is_disk_stalled(&self, node: NodeId) -> bool {
        self.links.get(&node).is_some_and(|link| link.disk_stalled)
    }

    pub fn is_disk_in_doubt(&self, node: NodeId) -> bool {
        self.links.get(&node).is_some_and(|link| link.disk_in_doubt)
    }

    /// Whether a watched node has left recent pings unanswered.
    pub fn is_suspected(&self, node: NodeId, now: Time) -> bool {
        self.links.get(&node).is_some_and(|link| {
            link.broken.is_some()
                || self.is_mute(node)
                || link.silence(now)
                    > SUSPICION + link.extra_delay + link.pause + self.cpu_allowance
        })
    }

    pub fn is_in_trouble(&self, node: NodeId, now: Time) -> bool {
        self.is_suspected(node, now)
            || self.is_disk_stalled(node)
            || self.overdue(node, now).is_some()
    }

    /// How long a node's pong has been outstanding, if that is unusual. Too little evidence for a
    /// failover, but enough to ask other nodes about it.
    pub fn overdue(&self, node: NodeId, now: Time) -> Option<Duration> {
        let owed = now - self.links.get(&node)?.awaited_since?;
        let allowance = self.extra_delay(node) + self.cpu_allowance;
        (owed > SUSPICION.min(LATE + 4 * self.smoothed_rtt) + allowance).then_some(owed)
    }

    /// Whether a node has answered this one while leaving another unanswered for `owed`, which
    /// suggests a cut. A node that is merely slow delays all about equally.
    pub fn has_answered_during(&self, node: NodeId, owed: Duration, now: Time) -> bool {
        self.live(node, now).is_some() && self.silence(node, now) < owed / 2
    }

    /// Whether a peer is answering, and has done so since the heartbeat at which another node stopped.
    pub fn answers_without(&self, peer: Peer, other: NodeId, now: Time) -> bool {
        let silent = self.links.get(&other).filter(|_| self.is_suspected(other, now));
        let missed_at = silent.and_then(|link| link.awaited_since);
        self.is_live(peer, now)
            && self.overdue(peer.node, now).is_none()
            && missed_at.is_none_or(|at| self.last_answered(peer) > Some(at + HEARTBEAT / 2))
    }

    /// How long ago a node is last known to have been running.
    pub fn silence(&self, node: NodeId, now: Time) -> Duration {
        self.links.get(&node).map_or(Duration::MAX, |link| link.silence(now))
    }

    /// The incarnation that answered a ping sent at or after `since`, if it seems fit.
    pub fn answered_since(&self, node: NodeId, since: Time) -> Option<Peer> {
        let link = self.links.get(&node).filter(|l| l.broken.is_none() && !l.disk_stalled)?;
        let (incarnation, _) = link.pong.filter(|&(_, sent)| sent >= since)?;
        Some(Peer { node, incarnation })
    }

    /// When the latest ping that this incarnation has answered was sent.
    pub fn last_answered(&self, peer: Peer) -> Option<Time> {
        let (incarnation, sent) = self.links.get(&peer.node)?.pong?;
        (incarnation == peer.incarnation).then_some(sent)
    }

    pub fn live(&self, node: NodeId, now: Time) -> Option<Peer> {
        self.answered_since(node, Time(now.0.saturating_sub(SUSPICION.as_micros() as u64)))
            .filter(|_| !self.is_mute(node))
    }

    pub fn is_live(&self, peer: Peer, now: Time) -> bool {
        self.live(peer.node, now) == Some(peer)
    }

    pub fn all_live(&self, now: Time) -> impl Iterator<Item = Peer> {
        self.links.keys().filter_map(move |&node| self.live(node, now))
    }
}

impl Link {
    /// When to ask for echoes.
    fn late_at(&self, cpu_allowance: Duration) -> Option<Time> {
        let since = self.awaited_since.filter(|_| self.pause.is_zero())?;
        Some(since + LATE + 2 * self.rtt + cpu_allowance)
    }

    fn silence(&self, now: Time) -> Duration {
        now - self.alive_at()
    }

    fn alive_at(&self) -> Time {
        self.pong.map_or(self.watched_since, |(_, sent)| sent.max(self.watched_since))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_echo_from_a_node_that_is_not_watched_leaves_no_trace() {
        let (mut detector, node) = (FailureDetector::default(), NodeId(7));
        detector.on_echo(Echo { node, sent: Time(1) }, Time(2));
        assert!(!detector.echoes.reach(node));
    }
}
