//! Going through a third node, when the way between two well ones is cut or slow.
//!
//! A detour costs only packets, so it is taken more readily than a partition is taken over. Pings
//! never follow it, so they tell when the direct way is good again.
//!
//! A late echo may mean a busy peer or a distant one, which no detour would help. So the next ping
//! is raced by a *scout* that goes round, and the detour is taken for as long as scouts win.

use std::time::Duration;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::message::Message;
use crate::network::{Envelope, Kind, encode};
use crate::pace::Pace;
use crate::{Malformed, NodeId, Time};

/// A detour is given up this long after it was last offered or used by the other end, or after its
/// scout last won.
const AROUND_A_CUT: Duration = Duration::from_secs(2);
const AROUND_A_DELAY: Duration = Duration::from_millis(600);
/// Among noisy machines, a scout now and then wins by chance.
const WINS: u32 = 3;

pub(crate) type Detours = FxHashMap<NodeId, Detour>;

#[derive(Clone, Copy)]
pub(crate) struct Detour {
    pub via: NodeId,
    pub until: Time,
    /// Whether the direct way works too. Only then do records and proposals go round: an epoch that
    /// needs a way which is cut must end.
    pub is_quicker: bool,
}

#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub(crate) struct Scout {
    sent: Time,
    via: NodeId,
    is_back: bool,
}

impl Context {
    /// For a node that does not seem to hear this one directly. The first leg is always direct, so
    /// a third node that is itself gone round is no use.
    pub fn take_detour(&mut self, to: NodeId, via: NodeId) {
        if self.quicker_way(to).is_none() && !self.detours.contains_key(&via) {
            let until = self.now + AROUND_A_CUT;
            self.detours.insert(to, Detour { via, until, is_quicker: false });
        }
    }

    pub fn quicker_way(&self, to: NodeId) -> Option<NodeId> {
        self.detours.get(&to).filter(|detour| detour.is_quicker).map(|detour| detour.via)
    }

    pub fn on_direct_echo(&mut self, from: NodeId) {
        if self.detours.get(&from).is_some_and(|detour| !detour.is_quicker) {
            self.detours.remove(&from);
        }
    }

    pub fn relay(&mut self, via: NodeId, to: NodeId, is_upper: bool, message: &impl Serialize) {
        let envelope = Envelope { from: self.me, to, is_upper };
        self.outbox.push(via, Kind::Relayed, |bytes| encode(&(envelope, message), bytes));
    }

    /// Passes a relayed message on, or returns it if it is for this node.
    pub fn on_relayed<'a>(
        &mut self,
        via: NodeId,
        body: &'a [u8],
    ) -> Result<Option<(Envelope, &'a [u8])>, Malformed> {
        let (envelope, message): (Envelope, _) =
            postcard::take_from_bytes(body).map_err(|_| Malformed)?;
        if envelope.to != self.me.node {
            self.count("message relayed");
            self.outbox.push(envelope.to, Kind::Relayed, |bytes| bytes.extend_from_slice(body));
            return Ok(None);
        }
        // Replies go back the same way, unless this node's own pings get through.
        if envelope.is_upper && self.glance(envelope.from.node).is_none() {
            self.take_detour(envelope.from.node, via);
        }
        Ok(Some((envelope, message)))
    }

    /// Goes with each ping. Where either end is itself hindered, more packets would not help.
    pub fn consider_scouting(&mut self, to: NodeId) {
        if self.liveness.was_last_echo_late(to)
            && self.liveness.pace(to) == Some(Pace::Quick)
            && !self.liveness.is_quiet(to, self.now)
            && self.pacer.pace() == Pace::Quick
            && let Some(via) =
                self.quicker_way(to).or_else(|| Some(self.spare(&[self.me.node, to])?.node))
        {
            let scout = Scout { sent: self.now, via, is_back: false };
            self.relay(via, to, false, &Message::Scout(scout));
        }
    }

    pub fn on_scout(&mut self, from: NodeId, scout @ Scout { sent, via, is_back }: Scout) {
        if !is_back {
            self.relay(via, from, false, &Message::Scout(Scout { is_back: true, ..scout }));
        } else if self.liveness.on_scout(from, sent, self.now) >= WINS {
            self.count("slow way avoided");
            self.liveness.watch(from, self.now);
            let until = self.now + AROUND_A_DELAY;
            self.detours.insert(from, Detour { via, until, is_quicker: true });
        }
    }
}
