//! Which peers seem to be alive. It may be wrong either way: that costs time, never an answer.
//!
//! Only *watched* nodes are pinged, and a watch lapses unless it is renewed, so a node's heartbeats
//! go to its few neighbours and to those that it is waiting for, whatever the cluster's size.

use std::time::Duration;

use rustc_hash::FxHashMap;

use crate::curiosity::{AT_ONCE, Curiosity, INTEREST};
use crate::pace::Pace;
use crate::{Incarnation, NodeId, Peer, Time};

pub(crate) const PING_INTERVAL: Duration = Duration::from_millis(100);
const WATCH: Duration = Duration::from_secs(2);
/// Long enough for a busy machine's hiccups, short enough to fail over within a second.
const SILENCE: Duration = Duration::from_millis(600);
/// A peer is picked for a role only if it has echoed this lately.
const FRESH: Duration = Duration::from_millis(350);
/// A ping is late after this long, and a few times what echoes have been taking.
const LATE: Duration = Duration::from_millis(30);
/// An echo that takes this long was most likely lost once on the way.
const RESENT: Duration = Duration::from_millis(150);
const DISK_STALL: Duration = Duration::from_millis(600);
/// After a connection breaks, the time that a new one gets: if it breaks too, and if it does not.
const REDIAL_REFUSED: Duration = Duration::from_millis(30);
const REDIAL_SILENT: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(crate) struct Liveness {
    links: FxHashMap<NodeId, Link>,
    /// How long echoes have lately taken, from all peers.
    usual_echo: Duration,
    /// The median of each peer's latest. Unlike that, it is moved by no one peer, and forgets at once
    /// the echoes that a cut held back.
    typical_echo: Duration,
    /// Added to every silence, where nodes take turns on a machine's processors.
    leeway: Duration,
    curiosity: Curiosity,
    /// How many nodes were watched at the last tick only because they were being waited for.
    glances: usize,
}

#[derive(Default)]
struct Link {
    watched_since: Time,
    watched_until: Time,
    glanced_at: Option<Time>,
    ping_at: Time,
    pinged_at: Time,
    /// When the first ping since the last echo was sent.
    awaited_since: Option<Time>,
    /// Who answered the latest ping to be answered, and when that ping was sent.
    echo: Option<(Incarnation, Time)>,
    echo_took: Duration,
    /// How many pings in a row have been beaten by a scout.
    beaten: u32,
    resent_at: Option<Time>,
    pace: Option<Pace>,
    /// Added to every wait for it, since a jammed way is only made worse by asking and failing over.
    lag: Duration,
    disk_stalled: bool,
    /// Whether its disk is about to count as stalled, or has only just begun to.
    disk_in_doubt: bool,
    /// When the connection first broke since the last echo, and whether it has again.
    broken: Option<(Time, bool)>,
}

impl Liveness {
    pub fn new(leeway: Duration) -> Liveness {
        Liveness { leeway, ..Liveness::default() }
    }

    pub fn watch(&mut self, node: NodeId, now: Time) {
        let link = self.links.entry(node).or_insert(Link { watched_since: now, ..Link::default() });
        link.watched_until = now + WATCH;
    }

    /// Watches a node while it is asked after, once its turn comes. Among many, one that answers is
    /// soon let go, to make room.
    pub fn glance(&mut self, node: NodeId, now: Time) {
        let stays = self.glances <= AT_ONCE || self.overdue(node, now).is_some();
        match self.links.get_mut(&node) {
            Some(link) if stays || now < link.watched_until => link.glanced_at = Some(now),
            None if self.curiosity.admit(node, now) => self.begin_glance(node, now),
            _ => {}
        }
    }

    fn begin_glance(&mut self, node: NodeId, now: Time) {
        let link = self.links.entry(node).or_insert(Link { watched_since: now, ..Link::default() });
        link.glanced_at = Some(now);
    }

    pub fn typical_echo(&self) -> Duration {
        self.typical_echo
    }

    pub fn watched_since(&self, node: NodeId) -> Option<Time> {
        self.links.get(&node).map(|link| link.watched_since)
    }

    /// Pings a node at the next tick.
    pub fn probe(&mut self, node: NodeId, now: Time) {
        self.watch(node, now);
        self.links.entry(node).and_modify(|link| link.ping_at = now);
    }

    /// Returns the nodes to ping now.
    pub fn tick(&mut self, now: Time, heard_at: impl Fn(NodeId) -> Time) -> Vec<NodeId> {
        for node in self.curiosity.tick(now, heard_at) {
            self.begin_glance(node, now);
        }
        self.links.retain(|_, link| {
            let span = if link.awaited_since.is_some() { WATCH } else { INTEREST + link.lag };
            now < link.watched_until || link.glanced_at.is_some_and(|at| now - at < span)
        });
        self.glances = self.links.values().filter(|link| link.watched_until <= now).count();
        let heard = self.links.values().filter(|link| link.echo.is_some());
        let mut echoes: Vec<Duration> = heard.map(|link| link.echo_took).collect();
        echoes.sort_unstable();
        let middle = echoes.len().saturating_sub(1) / 2;
        self.typical_echo = echoes.get(middle).copied().unwrap_or_default();
        // Pings leave on common beats, so that an idle node wakes as seldom as it can.
        let beat = PING_INTERVAL.as_micros() as u64;
        let due = self.links.iter_mut().filter(|(_, link)| link.ping_at <= now);
        due.map(|(&node, link)| {
            let redialling = link.broken.is_some_and(|(since, _)| now - since < REDIAL_SILENT);
            let after = if now < link.watched_until { now } else { now + link.lag / 2 };
            link.ping_at = if redialling { now } else { Time((after.0 / beat + 1) * beat) };
            link.pinged_at = now;
            link.awaited_since.get_or_insert(now);
            node
        })
        .collect()
    }

    /// This node has not run for a while, so its peers' silence means nothing.
    pub fn forgive_all(&mut self, now: Time) {
        for link in self.links.values_mut() {
            let Link { watched_until, glanced_at, .. } = *link;
            *link = Link { watched_since: now, watched_until, glanced_at, ..Link::default() };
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
        let Some(link) = self.links.get_mut(&from.node) else { return };
        if link.echo.is_none_or(|(_, latest)| latest <= sent) {
            (link.echo, link.echo_took) = (Some((from.incarnation, sent)), now - sent);
            link.awaited_since = (sent < link.pinged_at).then_some(link.pinged_at);
            if now - sent <= LATE {
                link.beaten = 0;
            } else if now - sent > RESENT {
                link.resent_at = Some(now);
            }
            self.usual_echo = (self.usual_echo * 15 + (now - sent).min(FRESH)) / 16;
            link.broken.take_if(|(since, _)| *since <= sent);
            // When both disks are slow, a failover would only add to their work.
            link.disk_stalled = their_stall > DISK_STALL && own_stall < their_stall / 4;
            link.disk_in_doubt =
                (DISK_STALL - PING_INTERVAL..DISK_STALL + PING_INTERVAL).contains(&their_stall);
            if link.disk_in_doubt && !link.disk_stalled {
                link.ping_at = link.ping_at.min(sent + PING_INTERVAL / 5);
            }
        }
    }

    pub fn set_pace(&mut self, node: NodeId, pace: Pace, lag: Duration) {
        self.links.entry(node).and_modify(|link| (link.pace, link.lag) = (Some(pace), lag));
    }

    /// What a watched node last said of itself.
    pub fn pace(&self, node: NodeId) -> Option<Pace> {
        self.links.get(&node)?.pace
    }

    pub fn lag(&self, node: NodeId) -> Duration {
        self.links.get(&node).map_or(Duration::ZERO, |link| link.lag)
    }

    pub fn was_last_echo_late(&self, node: NodeId) -> bool {
        self.links.get(&node).is_some_and(|link| link.echo_took > LATE)
    }

    /// Takes a scout that left with a ping, and returns how many in a row have won by far.
    pub fn on_scout(&mut self, node: NodeId, sent: Time, now: Time) -> u32 {
        let Some(link) = self.links.get_mut(&node) else { return 0 };
        let is_first = link.echo.is_some_and(|(_, latest)| latest < sent);
        let wins = is_first && 2 * (now - sent) < link.echo_took;
        link.beaten = if wins { link.beaten.saturating_add(1) } else { 0 };
        link.beaten
    }

    pub fn is_any_slow(&self) -> bool {
        self.links.values().any(|link| link.pace == Some(Pace::Slow))
    }

    pub fn on_broken(&mut self, node: NodeId, now: Time) {
        if let Some(link) = self.links.get_mut(&node) {
            link.broken = Some(link.broken.map_or((now, false), |(since, _)| (since, true)));
        }
    }

    /// Whether a verdict on some peer is only moments away.
    pub fn is_uneasy(&self, now: Time) -> bool {
        self.links.values().any(|link| {
            link.broken.is_some_and(|(since, _)| now - since <= REDIAL_SILENT)
                || link.disk_in_doubt && link.silence(now) < FRESH
                || (FRESH..SILENCE + PING_INTERVAL).contains(&link.silence(now))
        })
    }

    /// Whether a watched peer, known to have been alive at `since`, seems gone.
    pub fn is_gone(&self, peer: Peer, since: Time, now: Time) -> bool {
        self.why_gone(peer, since, now).is_some()
    }

    pub fn why_gone(&self, peer: Peer, since: Time, now: Time) -> Option<&'static str> {
        let link = self.links.get(&peer.node)?;
        let replaced = link.echo.is_some_and(|(by, sent)| by != peer.incarnation && sent >= since);
        let refused = link.broken.is_some_and(|(broke, again)| {
            now - broke.max(since) >= if again { REDIAL_REFUSED } else { REDIAL_SILENT }
        });
        let signs = [
            (replaced, "it has restarted"),
            (refused, "its connection broke"),
            (link.disk_stalled, "its disk has stalled"),
            (link.silence(now).min(now - since) > SILENCE + link.lag + self.leeway, "it is silent"),
        ];
        signs.into_iter().find_map(|(holds, why)| holds.then_some(why))
    }

    pub fn is_silent(&self, node: NodeId, now: Time) -> bool {
        self.silence(node, now) > SILENCE
    }

    /// Whether one of a node's echoes has been held up, in the time that makes a silence.
    pub fn was_held_up(&self, node: NodeId, now: Time) -> bool {
        self.links.get(&node).and_then(|link| link.resent_at).is_some_and(|at| now - at < SILENCE)
    }

    pub fn is_disk_stalled(&self, node: NodeId) -> bool {
        self.links.get(&node).is_some_and(|link| link.disk_stalled)
    }

    pub fn is_disk_in_doubt(&self, node: NodeId) -> bool {
        self.links.get(&node).is_some_and(|link| link.disk_in_doubt)
    }

    /// Whether a watched node has left recent pings unanswered.
    pub fn is_quiet(&self, node: NodeId, now: Time) -> bool {
        self.links.get(&node).is_some_and(|link| {
            link.broken.is_some() || link.silence(now) > FRESH + link.lag + self.leeway
        })
    }

    /// For how long a node has owed an echo, if that is unusual. Too little to fail over on, but
    /// enough to ask others about it.
    pub fn overdue(&self, node: NodeId, now: Time) -> Option<Duration> {
        let owed = now - self.links.get(&node)?.awaited_since?;
        (owed > FRESH.min(LATE + 4 * self.usual_echo) + self.lag(node)).then_some(owed)
    }

    /// Whether a node has answered this one while it left another unanswered for this long. One that
    /// is merely slow keeps all about equally waiting.
    pub fn has_answered_during(&self, node: NodeId, owed: Duration, now: Time) -> bool {
        self.live(node, now).is_some() && self.silence(node, now) < owed / 2
    }

    /// How long ago a node is last known to have been running.
    pub fn silence(&self, node: NodeId, now: Time) -> Duration {
        self.links.get(&node).map_or(Duration::MAX, |link| link.silence(now))
    }

    /// The incarnation that answered a ping sent at or after `since`, if it seems fit.
    pub fn answered_since(&self, node: NodeId, since: Time) -> Option<Peer> {
        let link = self.links.get(&node).filter(|l| l.broken.is_none() && !l.disk_stalled)?;
        let (incarnation, _) = link.echo.filter(|&(_, sent)| sent >= since)?;
        Some(Peer { node, incarnation })
    }

    pub fn live(&self, node: NodeId, now: Time) -> Option<Peer> {
        self.answered_since(node, Time(now.0.saturating_sub(FRESH.as_micros() as u64)))
    }

    pub fn all_live(&self, now: Time) -> impl Iterator<Item = Peer> {
        self.links.keys().filter_map(move |&node| self.live(node, now))
    }
}

impl Link {
    fn silence(&self, now: Time) -> Duration {
        now - self.echo.map_or(self.watched_since, |(_, sent)| sent.max(self.watched_since))
    }
}
