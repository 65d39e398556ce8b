//! A node's connections to its peers, with the server's gaps between writes.

use std::collections::BTreeMap;
use std::mem::take;
use std::ops::Range;
use std::time::Duration;

use rustc_hash::FxHashMap;
use shardline_pacing::{Lane, Pacer, Path, Stamp};
use shardline_transaction::is_urgent;
use shardline_transaction::replication::{Incarnation, Packet, Peer};

use super::MachineId;
use super::network::PeerMessage;

const CONNECT_TIMEOUT: Duration = Duration::from_millis(300);
/// As in the server, it doubles with each refusal.
const BACK_OFF: Range<Duration> = Duration::from_millis(20)..Duration::from_millis(200);

enum Link {
    Connecting { since: Duration, back_off: Duration, waiting: Vec<Packet> },
    Open { to: Incarnation, lane: Lane, path: Path, waiting: Vec<Vec<u8>> },
    Closed { since: Duration, back_off: Duration },
}

#[derive(Default)]
pub struct Links {
    links: FxHashMap<MachineId, Link>,
    pub pacer: Pacer,
    /// The links that have packets waiting, and when each is to be looked at.
    unflushed: BTreeMap<MachineId, Duration>,
    /// Those that have arrived since any shard's last turn.
    unread: Vec<(MachineId, Stamp)>,
}

impl Links {
    pub fn peers(&self) -> impl Iterator<Item = MachineId> {
        self.links.keys().copied()
    }

    pub fn knows(&self, peer: MachineId) -> bool {
        self.links.contains_key(&peer)
    }

    pub fn maintain(&mut self, now: Duration) {
        let open = self.links.values().filter(|link| matches!(link, Link::Open { .. }));
        self.pacer.maintain(open.count(), now);
    }

    /// Returns whether the peer is to be dialled.
    pub fn queue(&mut self, to: MachineId, packet: Packet, now: Duration) -> bool {
        match self.links.get_mut(&to) {
            Some(Link::Open { lane, waiting, .. }) => {
                lane.on_packet(self.pacer.gap(), packet.bytes.len(), || is_urgent(&packet));
                waiting.push(packet.bytes);
                self.unflushed.insert(to, now);
            }
            Some(Link::Connecting { since, waiting, .. }) if now < *since + CONNECT_TIMEOUT => {
                waiting.push(packet);
            }
            Some(Link::Closed { since, back_off }) if now < *since + *back_off => {}
            _ => {
                self.on_dial(to, vec![packet], now);
                return true;
            }
        }
        false
    }

    pub fn on_dial(&mut self, to: MachineId, waiting: Vec<Packet>, now: Duration) {
        let back_off = match self.links.get(&to) {
            Some(Link::Closed { back_off, .. }) => *back_off,
            _ => Duration::ZERO,
        };
        self.links.insert(to, Link::Connecting { since: now, back_off, waiting });
    }

    pub fn open(&mut self, peer: MachineId, to: Incarnation, now: Duration) {
        if matches!(self.links.get(&peer), Some(Link::Open { to: known, .. }) if *known == to) {
            return;
        }
        let (lane, path, waiting) = Default::default();
        let before = self.links.insert(peer, Link::Open { to, lane, path, waiting });
        if let Some(Link::Connecting { waiting, .. }) = before {
            waiting.into_iter().for_each(|packet| _ = self.queue(peer, packet, now));
        }
    }

    /// Returns whether that is news.
    pub fn close(&mut self, peer: MachineId, now: Duration) -> bool {
        let back_off = match self.links.get(&peer) {
            None | Some(Link::Closed { .. }) => return false,
            Some(Link::Open { .. }) => BACK_OFF.start,
            Some(Link::Connecting { back_off, .. }) => {
                (2 * *back_off).clamp(BACK_OFF.start, BACK_OFF.end)
            }
        };
        self.links.insert(peer, Link::Closed { since: now, back_off });
        true
    }

    pub fn on_stamp(&mut self, from: MachineId, stamp: Stamp) {
        self.unread.push((from, stamp));
    }

    /// At a shard's turn. `arrival` is since its last one.
    pub fn read_stamps(&mut self, arrival: Range<Duration>) {
        for (from, stamp) in self.unread.drain(..) {
            if let Some(Link::Open { lane, path, .. }) = self.links.get_mut(&from) {
                lane.on_stamp(stamp, arrival.end);
                self.pacer.on_stamp(path, stamp, arrival.clone());
            }
        }
    }

    /// Gives the next write that is due, to a peer after `last`.
    pub fn poll_write(
        &mut self,
        from: Peer,
        last: Option<MachineId>,
        now: Duration,
    ) -> Option<(MachineId, PeerMessage)> {
        let mut next = last.map_or(0, |last| last + 1);
        loop {
            let (&peer, due) = self.unflushed.range_mut(next..).find(|(_, due)| **due <= now)?;
            next = peer + 1;
            match self.links.get_mut(&peer) {
                Some(Link::Open { to, lane, waiting, .. }) if !waiting.is_empty() => {
                    if let Some(later) = lane.held_until(self.pacer.gap(), now) {
                        *due = later;
                        continue;
                    }
                    self.unflushed.remove(&peer);
                    let (packets, stamp) = (take(waiting), lane.on_write(self.pacer.gap(), now));
                    return Some((peer, PeerMessage::Write { from, to: *to, packets, stamp }));
                }
                _ => _ = self.unflushed.remove(&peer),
            }
        }
    }

    /// When the first gap ends that packets wait for.
    pub fn next_due(&self) -> Duration {
        self.unflushed.values().copied().min().unwrap_or(Duration::MAX)
    }
}
