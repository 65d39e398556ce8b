//! Tells a silent machine from a busy one, so that it can be given up early.
//!
//! A pong can be late because its node's thread is busy, or because TCP waits to retransmit. So a late
//! peer is also sent *echo requests*: datagrams that a thread with no other work returns. If none
//! comes back, the peer is gone. If one does, or datagrams are not known to reach that peer at all,
//! only the ordinary timeout applies.
//!
//! The wait for an echo grows with the longest recent hiccup of either end. So after a needless
//! failover, and on a noisy host, it backs off towards the ordinary timeout.

use std::task::Waker;
use std::time::Duration;

use rustc_hash::FxHashMap;

use crate::timeouts::{ECHO, FAILOVER, FAILURE, LONG_HOLD_DOWN};
use crate::{NodeId, Replication, Time};

/// So many requests must go unanswered. Each is sent in a turn of its own, so neither a few lost
/// datagrams nor a stall of this node condemns a peer.
const REQUESTS: u32 = 5;
const SPACING: Duration = Duration::from_millis(10);
/// How often a neighbour that is not late is asked, to know that it would answer.
const TEST_PERIOD: Duration = Duration::from_secs(5);
const MISSED_TESTS: u32 = 2;
const TESTS_BEFORE_WARNING: u32 = 10;

const BACKOFF_FACTOR: u32 = 3;
/// A node sees all its own hiccups, but only a few of a peer's.
const OWN_HALF_LIFE: Duration = Duration::from_secs(5);
const PEER_HALF_LIFE: Duration = LONG_HOLD_DOWN;

/// A request, and unchanged its answer.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct Echo {
    pub node: NodeId,
    pub sent: Time,
}

impl Replication {
    /// The requests to send. The waker is woken when there are more. There are none until this is
    /// first called.
    pub fn poll_echoes(&mut self, waker: &Waker) -> Vec<Echo> {
        let echoes = &mut self.node().common.detector.echoes;
        echoes.waker = Some(waker.clone());
        std::mem::take(&mut echoes.requests)
    }

    pub fn on_echo(&mut self, echo: Echo) {
        self.consult(|node| node.cx.detector.on_echo(echo, node.cx.now));
    }
}

#[derive(Default)]
pub(crate) struct Echoes {
    peers: FxHashMap<NodeId, Record>,
    lateness: Peak,
    requests: Vec<Echo>,
    waker: Option<Waker>,
}

#[derive(Default)]
struct Record {
    test_at: Time,
    unanswered_tests: u32,
    has_answered: bool,
    hiccup: Peak,
}

/// The requests that one overdue pong has caused.
#[derive(Clone, Copy)]
pub(super) struct Inquiry {
    since: Time,
    asked_at: Time,
    requests: u32,
    is_answered: bool,
}

/// A maximum that decays.
#[derive(Clone, Copy, Default)]
struct Peak(Duration, Time);

impl Peak {
    fn at(self, now: Time, half_life: Duration) -> Duration {
        self.0.mul_f64((-(now - self.1).div_duration_f64(half_life)).exp2())
    }

    /// A longer one is an outage, which no patience would have sat out.
    fn add(&mut self, hiccup: Duration, now: Time, half_life: Duration) {
        if hiccup < FAILURE && hiccup > self.at(now, half_life) {
            *self = Peak(hiccup, now);
        }
    }
}

impl Inquiry {
    pub fn is_open(&self, now: Time) -> bool {
        !self.is_answered && now - self.since < FAILURE
    }
}

impl Echoes {
    pub fn on_late_tick(&mut self, late: Duration, now: Time) {
        self.lateness.add(late, now, OWN_HALF_LIFE);
    }

    /// Whether a running node would answer. One that has never been tested is taken to be like the rest.
    pub(super) fn reach(&self, node: NodeId) -> bool {
        let answers = |it: &Record| it.has_answered && it.unanswered_tests <= MISSED_TESTS;
        match self.peers.get(&node) {
            Some(record) => answers(record),
            None => !self.peers.is_empty() && self.peers.values().all(|it| it.has_answered),
        }
    }

    pub fn request(&mut self, node: NodeId, sent: Time) {
        if let Some(waker) = &self.waker {
            self.requests.push(Echo { node, sent });
            waker.wake_by_ref();
        }
    }

    /// Called at each tick for a neighbour that answers pings.
    pub(super) fn test(&mut self, node: NodeId, now: Time) {
        let record = self.peers.entry(node).or_default();
        if now >= record.test_at && self.waker.is_some() {
            record.test_at = now + FAILOVER;
            record.unanswered_tests = record.unanswered_tests.saturating_add(1);
            if record.unanswered_tests == TESTS_BEFORE_WARNING {
                tracing::warn!(
                    "UDP does not reach a peer's port, so failing it over would take 0.6 s"
                );
            }
            self.request(node, now);
        }
    }

    /// Called at each tick for a node whose pong is overdue.
    pub(super) fn inquire(&mut self, node: NodeId, inquiry: &mut Option<Inquiry>, now: Time) {
        let first = Inquiry { since: now, asked_at: now, requests: 0, is_answered: false };
        let inquiry = inquiry.get_or_insert(first);
        let is_due = inquiry.requests == 0 || now - inquiry.asked_at >= SPACING;
        // The shard that sends them may be busy while this one is not.
        if is_due && inquiry.is_open(now) && self.requests.iter().all(|it| it.node != node) {
            (inquiry.asked_at, inquiry.requests) = (now, inquiry.requests + 1);
            self.request(node, now);
        }
    }

    pub(super) fn on_answer(&mut self, echo: Echo, inquiry: Option<&mut Inquiry>, now: Time) {
        let record = self.peers.entry(echo.node).or_default();
        record.has_answered = true;
        (record.test_at, record.unanswered_tests) = (now + TEST_PERIOD, 0);
        if let Some(inquiry) = inquiry.filter(|it| it.since <= echo.sent) {
            self.close(echo.node, inquiry, now);
        }
    }

    /// The node has shown that it is alive.
    pub(super) fn close(&mut self, node: NodeId, inquiry: &mut Inquiry, now: Time) {
        if !std::mem::replace(&mut inquiry.is_answered, true)
            && let Some(record) = self.peers.get_mut(&node)
        {
            record.hiccup.add(now - inquiry.since, now, PEER_HALF_LIFE);
        }
    }

    /// Whether the requests have gone unanswered for long enough, with an allowance for the path.
    pub(super) fn condemn(&self, node: NodeId, inquiry: &Inquiry, allowance: Duration) -> bool {
        let &Inquiry { since, asked_at, requests, is_answered } = inquiry;
        let theirs = self.peers.get(&node).map(|it| it.hiccup.at(since, PEER_HALF_LIFE));
        let hiccup = self.lateness.at(since, OWN_HALF_LIFE).max(theirs.unwrap_or_default());
        !is_answered
            && requests > REQUESTS
            && asked_at - since >= ECHO.max(BACKOFF_FACTOR * hiccup) + allowance
    }
}
