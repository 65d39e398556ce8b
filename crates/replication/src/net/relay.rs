//! Relaying through a third node, when the path between two healthy nodes is cut or slow.
//!
//! A relay costs only packets, so it is tried before a failover. Pings are never relayed, so they
//! show when the direct path has recovered.
//!
//! A high RTT may mean a busy or a distant peer, which no relay would help. So the next ping is
//! raced by a *path probe* through a third node, and the relay is used for as long as path probes
//! win.

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::message::Message;
use crate::net::health::Health;
use crate::net::packet::{Addressing, Envelope, Kind, encode};
use crate::shard::Local;
use crate::timeouts::{EXPIRY, FAILURE};
use crate::{Frame, Malformed, NodeId, Time};

/// Consecutive wins required, since under jitter a path probe sometimes wins by chance.
const WINS: u32 = 3;

pub(crate) type Relays = FxHashMap<NodeId, Relay>;

#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Relay {
    pub via: NodeId,
    pub since: Time,
    pub until: Time,
    /// Whether the direct path works too. Only then are records and proposals relayed: an epoch
    /// that depends on a cut path must be replaced.
    pub is_faster: bool,
}

#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub(crate) struct PathProbe {
    sent: Time,
    via: NodeId,
    is_back: bool,
}

impl Local {
    /// For a node that seems unreachable directly. The first hop is always direct, so `via` must
    /// not need a relay itself.
    pub fn start_relaying(&mut self, to: NodeId, via: NodeId) {
        if self.faster_relay(to).is_none() && !self.relays.contains_key(&via) {
            let until = self.now + EXPIRY;
            self.relays.insert(to, Relay { via, since: self.now, until, is_faster: false });
        }
    }

    pub fn faster_relay(&self, to: NodeId) -> Option<NodeId> {
        self.relays.get(&to).filter(|relay| relay.is_faster).map(|relay| relay.via)
    }

    /// Only a message of the layer above has an addressing.
    pub fn relay(
        &mut self,
        via: NodeId,
        to: NodeId,
        upper: Option<Addressing>,
        message: &impl Serialize,
    ) {
        let envelope = Envelope { from: self.me, to, is_upper: upper.is_some() };
        self.outbox.push_addressed(via, Kind::Relayed, upper.unwrap_or_default(), |bytes| {
            encode(&(envelope, message), bytes)
        });
    }

    pub fn on_direct_pong(&mut self, from: NodeId) {
        if self.relays.get(&from).is_some_and(|relay| !relay.is_faster) {
            self.relays.remove(&from);
        }
    }
}

impl Context<'_> {
    /// Passes a relayed message on, or returns it if it is for this node.
    pub fn on_relayed<'a>(
        &mut self,
        via: NodeId,
        Frame { addressing, body, .. }: Frame<'a>,
    ) -> Result<Option<(Envelope, &'a [u8])>, Malformed> {
        let (envelope, message): (Envelope, _) =
            postcard::take_from_bytes(body).map_err(|_| Malformed)?;
        if envelope.to != self.me.node {
            self.count("message_relayed");
            self.outbox.push_addressed(envelope.to, Kind::Relayed, addressing, |bytes| {
                bytes.extend_from_slice(body)
            });
            return Ok(None);
        }
        // Replies go back the same way, unless this node's own pings get through.
        if envelope.is_upper && via != self.me.node && self.probe(envelope.from.node).is_none() {
            self.start_relaying(envelope.from.node, via);
        }
        Ok(Some((envelope, message)))
    }

    /// Called with each ping. Skipped if either end is unhealthy, where more packets would not
    /// help.
    pub fn consider_path_probe(&mut self, to: NodeId) {
        if self.detector.was_last_pong_late(to)
            && self.detector.health(to) == Some(Health::Healthy)
            && !self.detector.is_suspected(to, self.now)
            && self.monitor.health() == Health::Healthy
            && let Some(via) =
                self.faster_relay(to).or_else(|| Some(self.spare(&[self.me.node, to])?.node))
        {
            let path_probe = PathProbe { sent: self.now, via, is_back: false };
            self.relay(via, to, None, &Message::PathProbe(path_probe));
        }
    }

    pub fn on_path_probe(
        &mut self,
        from: NodeId,
        path_probe @ PathProbe { sent, via, is_back }: PathProbe,
    ) {
        if !is_back {
            self.relay(
                via,
                from,
                None,
                &Message::PathProbe(PathProbe { is_back: true, ..path_probe }),
            );
        } else if self.detector.on_path_probe(from, sent, self.now) >= WINS {
            self.count("slow_path_bypassed");
            self.detector.watch(from, self.now);
            let until = self.now + FAILURE;
            let since = self.relays.get(&from).map_or(self.now, |relay| relay.since);
            self.relays.insert(from, Relay { via, since, until, is_faster: true });
        }
    }
}
