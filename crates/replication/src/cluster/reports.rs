//! The tree by which the placement driver hears from every node, and directory changes reach every
//! node, without any one of them talking to all.
//!
//! In a small cluster each node reports to the driver. In a large one it reports to one of √N
//! *collectors*, which pass reports up and deltas down. The collectors follow from the directory,
//! and nodes need not agree on them: any node forwards what it is sent, and the driver asks nodes
//! that it has not heard of to report directly.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::cluster::hold_down::FIRST_PERIOD;
use crate::cluster::holdings::Holdings;
use crate::cluster::ranking::Delays;
use crate::context::{Context, LocalRef};
use crate::control::Control;
use crate::message::{Message, NodeStats, Report};
use crate::net::answer_delay::AnswerDelays;
use crate::net::health::Health;
use crate::shard::notices::Notice;
use crate::timeouts::{GRACE, REFRESH};
use crate::{ClusterVersion, NodeId, PartitionId, Peer, Time};

/// Keeps what a collector or the placement driver hears in a second the same at any size.
const INTERVAL_PER_REPORTER: Duration = Duration::from_millis(60);

#[derive(Default)]
pub(crate) struct Reports {
    sent_at: Time,
    /// When the node that this one reports to, or the placement driver, last answered.
    answered_at: Time,
    parent: Option<NodeId>,
    to_pass_on: BTreeMap<NodeId, NodeStats>,
    holdings_to_pass_on: BTreeMap<NodeId, Holdings>,
    pub(super) delays_to_pass_on: Delays,
    pub answer_delays: AnswerDelays,
    /// When this node, and each that is a backup of its primaries, last said what room it has.
    /// Its next incarnation may have another limit.
    pub(super) rooms: BTreeMap<Peer, (Time, u64)>,
    /// Those who have reported here lately: when, and the digest that each should have by now.
    reporters: BTreeMap<NodeId, (Time, u64)>,
    spread_at: Time,
    /// When it last reported while it was degraded, and who was the placement driver then.
    degraded: Option<(Time, NodeId)>,
}

impl Reports {
    pub(super) fn reporters(&self) -> impl Iterator<Item = NodeId> {
        self.reporters.keys().copied()
    }

    /// A node that has lately reported itself degraded tells a new placement driver so too, unless it
    /// is healthy. That one would otherwise give it roles with no hold-down.
    fn health_to_report(&mut self, cx: &Context) -> Health {
        let health = cx.monitor.health();
        if health == Health::Degraded {
            self.degraded = Some((cx.now, driver(cx)));
        }
        let is_forgotten = self
            .degraded
            .is_some_and(|(at, told)| cx.now - at < FIRST_PERIOD && told != driver(cx));
        let may_say_robbed = cx.version() >= ClusterVersion::RELEASE_0_6;
        match health {
            _ if cx.monitor.is_unfit && cx.version() >= ClusterVersion::RELEASE_0_7 => {
                Health::Unfit
            }
            Health::Marginal if is_forgotten => Health::Degraded,
            Health::Marginal if cx.monitor.is_long_robbed(cx.now) && may_say_robbed => {
                Health::Robbed
            }
            health => health,
        }
    }
}

pub(crate) fn report_interval(cx: &Context<impl LocalRef>) -> Duration {
    (INTERVAL_PER_REPORTER * cx.directory.members().len().isqrt() as u32).max(REFRESH)
}

fn driver(cx: &Context) -> NodeId {
    cx.route(PartitionId::SYSTEM).primary.node
}

fn present(cx: &Context) -> impl Iterator<Item = NodeId> {
    cx.directory.members().iter().filter(|(_, member)| member.is_present()).map(|(&node, _)| node)
}

/// The node that this one reports to.
fn parent(cx: &Context) -> NodeId {
    let others: Vec<NodeId> = present(cx).filter(|&node| node != driver(cx)).collect();
    let collectors = others.len().isqrt();
    match others.binary_search(&cx.me.node) {
        Ok(rank) if others.len() > cx.config.max_direct_reporters && rank >= collectors => {
            others[rank % collectors]
        }
        _ => driver(cx),
    }
}

impl Control<'_> {
    /// Reports if it is time to, and returns whether it was.
    pub fn report_if_due(&mut self) -> bool {
        let (now, interval) = (self.cx.now, report_interval(&self.cx));
        let elapsed = now - self.reports.sent_at;
        if elapsed < interval {
            return false;
        }
        self.notify(Notice::SampleLoads(elapsed));
        let parent = parent(&self.cx);
        (self.reports.sent_at, self.reports.parent) = (now, Some(parent));
        self.report_to(parent);
        self.tell_primaries_of_room(parent);

        let (cx, reports) = (&mut self.cx, &mut self.reports);
        reports.reporters.retain(|_, (at, _)| now - *at < 2 * interval);
        cx.directory.set_remembering(!reports.reporters.is_empty());
        // Any member will do to keep the directory fresh.
        if now - reports.answered_at > 2 * interval {
            let others: Vec<NodeId> = present(cx).collect();
            if let Some(node) = cx.rng.choice(others) {
                cx.send(node, &Message::Digest(cx.directory.digest()));
            }
        }
        true
    }

    /// A backup cannot refuse a commit, so its primaries must know how much it can take.
    fn tell_primaries_of_room(&mut self, parent: NodeId) {
        if self.cx.ledger.capacity.is_none() {
            return;
        }
        let (holdings, now, me) = (self.holdings(), self.cx.now, self.cx.me);
        self.reports.rooms.retain(|_, (said_at, _)| now - *said_at < GRACE);
        self.note_room(me, &holdings);
        let routes = holdings.replicas.iter().map(|it| self.cx.route(it.partition));
        let primaries = routes.filter(|it| it.backup == Some(me)).map(|it| it.primary.node);
        let primaries = BTreeSet::from_iter(primaries.filter(|&it| it != parent));
        let message = Message::Holdings([(me.node, holdings)].into());
        primaries.into_iter().for_each(|node| self.cx.send(node, &message));
    }

    fn note_room(&mut self, peer: Peer, holdings: &Holdings) {
        self.reports.rooms.extend(holdings.room_for_commits().map(|it| (peer, (self.cx.now, it))));
    }

    pub fn report_to(&mut self, node: NodeId) {
        let report = Report {
            digest: self.cx.directory.digest(),
            stats: NodeStats {
                loads: self.all_loads(),
                health: self.reports.health_to_report(&self.cx),
            },
            passed_on: std::mem::take(&mut self.reports.to_pass_on),
        };
        // First, so that the driver moves nothing to a node before it knows what room that has.

        let mut holdings = std::mem::take(&mut self.reports.holdings_to_pass_on);
        holdings.retain(|node, _| report.passed_on.contains_key(node));
        holdings.insert(self.cx.me.node, self.holdings());
        self.cx.send(node, &Message::Holdings(holdings));
        self.cx.send(node, &Message::Report(report));
        self.report_delays(node);
    }

    pub fn on_holdings(&mut self, from: Peer, mut holdings: BTreeMap<NodeId, Holdings>) {
        holdings.get(&from.node).into_iter().for_each(|it| self.note_room(from, it));
        match &mut self.driver {
            Some(driver) => driver.hear_of_holdings(holdings, self.cx.now),
            None => self.reports.holdings_to_pass_on.extend(holdings.remove_entry(&from.node)),
        }
    }

    pub fn on_report(&mut self, from: NodeId, Report { digest, stats, passed_on }: Report) {
        let (cx, reports) = (&mut self.cx, &mut self.reports);
        if let Some(driver) = &mut self.driver {
            for (node, stats) in passed_on.into_iter().chain([(from, stats)]) {
                driver.hear_of(cx, node, stats);
            }
        } else {
            // Only one step, or nodes that took each other for the placement driver would keep a
            // dead one alive.
            reports.to_pass_on.insert(from, stats);
            cx.redirect(from, PartitionId::SYSTEM);
        }
        reports.reporters.insert(from, (cx.now, cx.directory.digest()));
        cx.directory.set_remembering(true);
        bring_up_to_date(cx, from, digest);
    }

    pub fn on_parent_reply(&mut self, from: NodeId) {
        if self.reports.parent == Some(from) {
            self.reports.answered_at = self.cx.now;
        }
    }

    /// Where reports are infrequent, pushes deltas without waiting for them.
    pub fn push_deltas(&mut self) {
        let (cx, reports) = (&mut self.cx, &mut self.reports);
        if report_interval(cx) < 2 * REFRESH || cx.now - reports.spread_at < 2 * REFRESH {
            return;
        }
        let ours = cx.directory.digest();
        for (&node, (_, digest)) in reports.reporters.iter_mut().filter(|(_, r)| r.1 != ours) {
            reports.spread_at = cx.now;
            bring_up_to_date(cx, node, std::mem::replace(digest, ours));
        }
    }
}

/// If the digests still differ after the delta, the other node asks for the rest.
fn bring_up_to_date(cx: &mut Context, node: NodeId, digest: u64) {
    if !cx.agrees_with(node, digest)
        && let Some((delta, gaps)) = cx.directory.delta_since(digest)
    {
        cx.send_with_missed(node, delta, &gaps);
    }
    cx.send(node, &Message::Digest(cx.directory.digest()));
}
