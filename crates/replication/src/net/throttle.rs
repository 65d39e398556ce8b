//! How fast snapshots may enter and leave this node.
//!
//! They keep to the configured rate and to that of [their path](super::ramp), but the network may
//! carry less. The loss and delay that follow
//! look like a bad network, and slowing down for any loss would stall rebuilds on one. So the node
//! experiments: before it reports itself degraded, it pauses its snapshots. If the symptoms go, they
//! resume more slowly. If they stay, the snapshots resume and the node is degraded.
//!
//! Delays that come in spells would go in every pause, and lower the rate without end. So the pause is
//! longer if the last limit has not helped, and a delay that comes back during it clears the snapshots.

use std::time::Duration;

use rustc_hash::FxHashMap;

use super::ramp::Ramp;
use crate::timeouts::{FAILOVER, REFRESH};
use crate::{NodeId, Time};

/// Rates are in bytes a second. A paused snapshot trickles, so that neither end gives it up.
pub(crate) const TRICKLE: u64 = 2000;
/// Less traffic than this is never suspected.
const NOTABLE: u64 = 3 * TRICKLE;

/// Long enough for the queues to drain and for loss to be measured again. A pause that settles
/// nothing lasts for the longer time, and snapshots then run for as long before the next.
const SHORTEST_PAUSE: Duration = Duration::from_secs(2);
const LONGEST_PAUSE: Duration = Duration::from_secs(3);
/// For a delay that has come again under a recent limit.
const DOUBTING_PAUSE: Duration = Duration::from_secs(6);
const CLEARED_FOR: Duration = Duration::from_secs(30);
/// As in CUBIC, a limit lingers near where it was set and then lifts quickly, so a wrong one costs little.
const LIMIT_DOUBLES_IN: Duration = Duration::from_secs(20);
/// The configured rate is divided by this while transactions queue. A rebuild restores the second
/// copy, so an overload must not stop it.
const OVERLOAD_DIVISOR: u64 = 4;

#[derive(Clone, Copy, Eq, PartialEq)]
pub(crate) enum Direction {
    In,
    /// To this node.
    Out(NodeId),
}

impl Direction {
    fn is_out(self) -> bool {
        self != Direction::In
    }
}

/// Between lossy and clean there is a gap, and so there is between slow and quick.
#[derive(Clone, Copy)]
pub(super) struct Symptoms {
    pub is_lossy: bool,
    pub is_clean: bool,
    pub is_slow: bool,
    pub is_quick: bool,
}

#[derive(Default)]
pub(crate) struct Throttle {
    /// The snapshots under way, and when each last had a chunk.
    flows: FxHashMap<u64, (Direction, Time)>,
    ramps: FxHashMap<NodeId, Ramp>,
    /// The bytes in each direction since a recent time.
    counted: ([u64; 2], Time),
    /// The last throughput that was notable, and when.
    notable: Option<(u64, Time)>,
    pause: Option<Pause>,
    resumed_at: Time,
    /// Until when the snapshots are known not to be the cause.
    cleared_until: Time,
    /// The rate that the last pause found, and when.
    limit: Option<(u64, Time)>,
    gives_way_until: Time,
}

#[derive(Clone, Copy)]
struct Pause {
    since: Time,
    throughput: u64,
    is_for_loss: bool,
    /// Whether the symptoms have gone since it began.
    has_eased: bool,
}

impl Throttle {
    /// Returns whether the chunk is part of a notable load.
    pub fn on_chunk(&mut self, way: Direction, snapshot: u64, bytes: u64, now: Time) -> bool {
        self.flows.insert(snapshot, (way, now));
        self.counted.0[usize::from(way.is_out())] += bytes;
        if let Direction::Out(to) = way {
            self.ramps.entry(to).or_insert_with(|| Ramp::new(now)).on_sent(bytes, now);
        }
        bytes > TRICKLE && self.is_suspected(now)
    }

    pub fn on_segments(&mut self, to: NodeId, sent: u32, resent: u32, now: Time) {
        if let Some(ramp) = self.ramps.get_mut(&to) {
            ramp.on_segments(sent, resent, now);
        }
    }

    pub fn on_end(&mut self, snapshot: u64) {
        self.flows.remove(&snapshot);
    }

    pub fn give_way_until(&mut self, until: Time) {
        self.gives_way_until = self.gives_way_until.max(until);
    }

    /// The rate of each snapshot that goes this way.
    pub fn share(&self, way: Direction, configured: u64, now: Time) -> u64 {
        let grown = |(rate, at): (u64, Time)| {
            (rate as f64 * (now - at).div_duration_f64(LIMIT_DOUBLES_IN).powi(2).exp2()) as u64
        };
        let configured = configured / if now < self.gives_way_until { OVERLOAD_DIVISOR } else { 1 };
        let total = configured.min(self.limit.map_or(u64::MAX, grown));
        let ways = || self.flows.values().map(|&(other, _)| other);
        let of_node = total / ways().filter(|it| it.is_out() == way.is_out()).count().max(1) as u64;
        let ramp = if let Direction::Out(to) = way { self.ramps.get(&to) } else { None };
        let on_path = ways().filter(|&it| it == way).count().max(1) as u64;
        let of_path = ramp.map_or(u64::MAX, |it| it.rate() / on_path);
        if self.pause.is_some() { 0 } else { of_node.min(of_path) }
    }

    /// Whether any symptom may be the snapshots' doing.
    pub fn is_suspected(&self, now: Time) -> bool {
        let is_recent = self.notable.is_some_and(|(_, at)| now - at < FAILOVER);
        self.pause.is_some() || is_recent && now >= self.cleared_until
    }

    pub(super) fn tick(&mut self, symptoms: Symptoms, now: Time) {
        self.measure(now);
        let is_congested = symptoms.is_lossy || symptoms.is_slow;
        if let Some(Pause { since, throughput, is_for_loss, has_eased }) = &mut self.pause {
            let is_cured =
                symptoms.is_clean && (symptoms.is_quick || *is_for_loss) && !is_congested;
            let has_returned = *has_eased && is_congested && !*is_for_loss;
            *has_eased |= !is_congested;
            let is_limited = self.limit.is_some_and(|(_, at)| *since - at < LIMIT_DOUBLES_IN);
            let length = match is_cured {
                _ if is_limited && *has_eased && !*is_for_loss => DOUBTING_PAUSE,
                true => SHORTEST_PAUSE,
                false => LONGEST_PAUSE,
            };
            if now - *since < length && !has_returned {
                return;
            }
            let throughput = *throughput;
            (self.pause, self.resumed_at) = (None, now);
            if is_congested {
                self.cleared_until = now + CLEARED_FOR;
                self.limit.take_if(|_| has_returned);
            } else if is_cured {
                let rate = NOTABLE.max(throughput / 4 * 3);
                tracing::warn!(
                    bytes_per_second = rate,
                    "rebuilds congest this node, so they slow down"
                );
                self.limit = Some((rate, now));
            }
        } else if let Some((throughput, at)) = self.notable
            && is_congested
            && self.is_suspected(now)
            // Symptoms outlast the last snapshot, and a pause then costs nothing.
            && (now - self.resumed_at >= LONGEST_PAUSE || now - at > 2 * REFRESH)
        {
            let is_for_loss = symptoms.is_lossy;
            self.pause = Some(Pause { since: now, throughput, is_for_loss, has_eased: false });
        }
    }

    fn measure(&mut self, now: Time) {
        let ([received, sent], since) = self.counted;
        if now - since >= REFRESH {
            let throughput = (received.max(sent) as f64 / (now - since).as_secs_f64()) as u64;
            if throughput >= NOTABLE {
                self.notable = Some((throughput, now));
            }
            self.counted = ([0; 2], now);
            self.ramps.retain(|_, ramp| !ramp.is_outdated(now));
            self.flows.retain(|_, (_, at)| now - *at < FAILOVER);
        }
    }
}
