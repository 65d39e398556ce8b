//! Batches each turn's messages into one packet per destination, and unpacks those that arrive.
//!
//! A packet is a cluster id (zero for none), the sender's logical time and the cluster version,
//! followed by frames. A frame is a kind, a length and a body. A node's frames to itself take the
//! same path, without leaving the process.
//!
//! Since cluster version 4, that time is the sending shard's [`crate::Clock`],
//! and a body may start with an [`Addressing`], if a bit of its kind says so.

use std::ops::Range;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::message::Message;
use crate::net::aggregation::Label;
use crate::{
    ClusterId, ClusterVersion, LogicalTime, Malformed, NodeId, Packet, Peer, Recipient, ShardId,
};

const HEADER_BYTES: usize = 18;
const ADDRESSED: u8 = 0x80;

/// Since cluster version 4. The shards at the two ends of a message of the layer above. The default,
/// from one first shard to another, is left out.
#[derive(Clone, Copy, Default, PartialEq, Deserialize, Serialize)]
pub(crate) struct Addressing {
    pub from: ShardId,
    pub to: Recipient,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(crate) enum Kind {
    Replication,
    /// For the layer above.
    Upper,
    /// An `Envelope`, then a message, on its way through a third node.
    Relayed,
    /// A `Label`, then an upper message, on its way through an aggregator.
    Aggregated,
}

#[derive(Deserialize, Serialize)]
pub(crate) struct Envelope {
    pub from: Peer,
    pub to: NodeId,
    /// Whether the message is for the layer above.
    pub is_upper: bool,
}

/// One message of a packet, still encoded.
#[derive(Clone, Copy)]
pub struct Frame<'a> {
    pub(crate) cluster: Option<ClusterId>,
    pub(crate) sent: LogicalTime,
    pub(crate) version: ClusterVersion,
    pub(crate) kind: Kind,
    pub(crate) addressing: Addressing,
    pub(crate) body: &'a [u8],
    /// All of it, as it is in the packet.
    pub(crate) encoded: &'a [u8],
}

impl Frame<'_> {
    pub(crate) fn recipient(&self) -> Recipient {
        match self.kind {
            Kind::Replication if self.addressing.to == Recipient::Node => {
                Message::recipient(self.body)
            }
            Kind::Relayed => match postcard::take_from_bytes(self.body) {
                Ok((Envelope { is_upper: false, .. }, message)) => Message::recipient(message),
                _ => self.addressing.to,
            },
            Kind::Replication | Kind::Upper | Kind::Aggregated => self.addressing.to,
        }
    }

    /// The node that it is for, if it may be only passing through this one.
    pub(crate) fn last_stop(&self) -> Option<NodeId> {
        match self.kind {
            Kind::Relayed => Some(postcard::from_bytes::<Envelope>(self.body).ok()?.to),
            Kind::Aggregated => Some(postcard::from_bytes::<Label>(self.body).ok()?.to),
            Kind::Replication | Kind::Upper => None,
        }
    }
}

/// Gives each frame, with the packet's header, to the shards that it is for.
pub(crate) fn split(
    packet: &[u8],
    shards_for: impl Fn(&Frame) -> Range<u16>,
    mut give: impl FnMut(ShardId, &[u8], &[u8]),
) -> Result<(), Malformed> {
    let header = packet.get(..HEADER_BYTES).ok_or(Malformed)?;
    for frame in frames(packet) {
        let frame = frame?;
        shards_for(&frame).for_each(|shard| give(ShardId(shard), header, frame.encoded));
    }
    Ok(())
}

/// Splits a packet into its frames.
pub fn frames(packet: &[u8]) -> impl Iterator<Item = Result<Frame<'_>, Malformed>> {
    let header = packet.split_first_chunk::<HEADER_BYTES>();
    let [both @ .., low, high] = header.map_or([0; HEADER_BYTES], |(header, _)| *header);
    let (both, version) =
        (u128::from_le_bytes(both), ClusterVersion(u16::from_le_bytes([low, high])));
    let (cluster, sent) =
        (Some(ClusterId(both as u64)).filter(|id| id.0 != 0), LogicalTime((both >> 64) as u64));
    let mut rest = header.map_or(packet, |(_, rest)| rest);
    let next = move |start| {
        let (&[kind, a, b, c, d], bytes) = <[u8]>::split_first_chunk(start)?;
        let (body, bytes) = bytes.split_at_checked(u32::from_le_bytes([a, b, c, d]) as usize)?;
        let (addressing, body) = match kind & ADDRESSED {
            0 => (Addressing::default(), body),
            _ => postcard::take_from_bytes(body).ok()?,
        };
        let encoded = &start[..start.len() - bytes.len()];
        let kind = *[Kind::Replication, Kind::Upper, Kind::Relayed, Kind::Aggregated]
            .get(usize::from(kind & !ADDRESSED))?;
        Some((Frame { cluster, sent, version, kind, addressing, body, encoded }, bytes))
    };
    std::iter::from_fn(move || {
        let parsed = next(Some(rest).filter(|rest| !rest.is_empty())?);
        rest = parsed.map_or(&[], |(_, rest)| rest);
        Some(parsed.map(|(frame, _)| frame).ok_or(Malformed))
    })
}

/// Appends a value's postcard encoding.
pub fn encode(value: &impl Serialize, into: &mut Vec<u8>) {
    postcard::serialize_with_flavor(value, Appending(into)).expect("writing to memory cannot fail");
}

/// Postcard hands over each integer as a slice, mostly of one byte. Its own flavors call `memcpy` for that.
struct Appending<'a>(&'a mut Vec<u8>);

impl postcard::ser_flavors::Flavor for Appending<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match *bytes {
            [a] => self.0.push(a),
            [a, b] => self.0.extend_from_slice(&[a, b]),
            [a, b, c] => self.0.extend_from_slice(&[a, b, c]),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

pub(crate) struct Outbox {
    pub cluster: Option<ClusterId>,
    pub version: ClusterVersion,
    me: NodeId,
    own: Vec<u8>,
    packets: Vec<Packet>,
    packet_for: FxHashMap<NodeId, usize>,
}

impl Outbox {
    pub fn new(me: NodeId, version: ClusterVersion) -> Outbox {
        let (own, packets, packet_for) = Default::default();
        Outbox { cluster: None, version, me, own, packets, packet_for }
    }

    pub fn push(&mut self, to: NodeId, kind: Kind, write_body: impl FnOnce(&mut Vec<u8>)) {
        self.push_addressed(to, kind, Addressing::default(), write_body);
    }

    pub fn push_addressed(
        &mut self,
        to: NodeId,
        kind: Kind,
        addressing: Addressing,
        write_body: impl FnOnce(&mut Vec<u8>),
    ) {
        let bytes = if to == self.me {
            &mut self.own
        } else {
            let index = *self.packet_for.entry(to).or_insert_with(|| {
                self.packets.push(Packet { to, bytes: Vec::new() });
                self.packets.len() - 1
            });
            &mut self.packets[index].bytes
        };
        if bytes.is_empty() {
            bytes.reserve(2000);
            bytes.extend([0; HEADER_BYTES]);
        }
        // Set each time, since the node may have joined a cluster since the packet was begun.
        bytes[..8].copy_from_slice(&self.cluster.unwrap_or_default().0.to_le_bytes());
        bytes.extend([kind as u8, 0, 0, 0, 0]);
        let start = bytes.len();
        if addressing != Addressing::default() && self.version >= ClusterVersion::RELEASE_0_4 {
            bytes[start - 5] |= ADDRESSED;
            encode(&addressing, bytes);
        }
        write_body(bytes);
        let length = u32::try_from(bytes.len() - start).expect("a message is under 4 GB");
        bytes[start - 4..start].copy_from_slice(&length.to_le_bytes());
    }

    pub fn has_packet_for(&self, to: NodeId) -> bool {
        to == self.me || self.packet_for.contains_key(&to)
    }

    pub fn poll_packet(&mut self, sent: LogicalTime) -> Option<Packet> {
        let mut packet = self.packets.pop()?;
        self.packet_for.remove(&packet.to);
        self.finish_header(&mut packet.bytes, sent);
        Some(packet)
    }

    pub fn has_own_packet(&self) -> bool {
        !self.own.is_empty()
    }

    pub fn has_packet(&self) -> bool {
        !self.packets.is_empty()
    }

    pub fn poll_own_packet(&mut self, sent: LogicalTime) -> Option<Vec<u8>> {
        let mut packet = self.has_own_packet().then(|| std::mem::take(&mut self.own))?;
        self.finish_header(&mut packet, sent);
        Some(packet)
    }

    fn finish_header(&self, packet: &mut [u8], sent: LogicalTime) {
        packet[8..16].copy_from_slice(&sent.0.to_le_bytes());
        packet[16..HEADER_BYTES].copy_from_slice(&self.version.0.to_le_bytes());
    }
}
