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
    ClusterId, ClusterVersion, LogicalTime, Malformed, NodeId, Packet, PartitionId, Peer,
    Recipient, ShardId,
};

const HEADER_BYTES: usize = 18;
/// So many are searched faster than a hash table is.
const FEW_PACKETS: usize = 6;
/// In a frame's first byte. The kind is in the lowest bits, and the variant of its recipient in between.
const ADDRESSED: u8 = 0x80;
const KIND_BITS: u32 = 4;

/// Since cluster version 4. The shards at the two ends of a message of the layer above. The default,
/// from one first shard to another, is left out.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct Addressing {
    pub from: ShardId,
    pub to: Recipient,
}

impl Addressing {
    /// The recipient's variant, and then the sender and the recipient's number.
    #[inline(always)]
    fn encode(self) -> (u8, [u8; 6]) {
        let (variant, number) = match self.to {
            Recipient::Node => (0, 0),
            Recipient::Partition(partition) => (1, partition.0),
            Recipient::Shard(shard) => (2, shard.0.into()),
            Recipient::Every => (3, 0),
        };
        let ([a, b], [c, d, e, f]) = (self.from.0.to_le_bytes(), number.to_le_bytes());
        (variant, [a, b, c, d, e, f])
    }

    #[inline(always)]
    fn decode(variant: u8, &[a, b, number @ ..]: &[u8; 6]) -> Option<Addressing> {
        let to = match (variant, u32::from_le_bytes(number)) {
            (0, _) => Recipient::Node,
            (1, number) => Recipient::Partition(PartitionId(number)),
            (2, number) => Recipient::Shard(ShardId(number as u16)),
            (3, _) => Recipient::Every,
            _ => return None,
        };
        Some(Addressing { from: ShardId(u16::from_le_bytes([a, b])), to })
    }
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
    /// Whether no other comes before it in its packet.
    pub(crate) is_first: bool,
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

impl Packet {
    /// Whether it has log records, acknowledgements of some, or an urgent message of the layer above.
    pub fn is_urgent(&self, is_urgent_above: impl Fn(&[u8]) -> bool) -> bool {
        frames(&self.bytes).flatten().any(|it| match it.kind {
            Kind::Replication => Message::ships_log(it.body),
            Kind::Upper => is_urgent_above(it.body),
            Kind::Relayed | Kind::Aggregated => false,
        })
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
#[inline]
pub fn frames(packet: &[u8]) -> impl Iterator<Item = Result<Frame<'_>, Malformed>> {
    let (header, rest) = packet.split_first_chunk().unwrap_or((&[0; HEADER_BYTES], packet));
    let word = |at: usize| u64::from_le_bytes(header.as_chunks().0[at]);
    let version = ClusterVersion(u16::from_le_bytes([header[16], header[17]]));
    let cluster = Some(ClusterId(word(0))).filter(|id| id.0 != 0);
    Frames { cluster, sent: LogicalTime(word(1)), version, rest, is_first: true }
}

struct Frames<'a> {
    cluster: Option<ClusterId>,
    sent: LogicalTime,
    version: ClusterVersion,
    rest: &'a [u8],
    is_first: bool,
}

impl<'a> Frames<'a> {
    /// Nothing is left after one that is malformed.
    #[inline(always)]
    fn take_frame(&mut self) -> Option<Frame<'a>> {
        let start = std::mem::take(&mut self.rest);
        let (&[kind, length @ ..], bytes) = start.split_first_chunk::<5>()?;
        let (body, rest) = bytes.split_at_checked(u32::from_le_bytes(length) as usize)?;
        let (kind, addressing, body) = match kind.checked_sub(ADDRESSED) {
            None => (kind, Addressing::default(), body),
            Some(kind) => {
                let (addressing, body) = body.split_first_chunk()?;
                (kind % (1 << KIND_BITS), Addressing::decode(kind >> KIND_BITS, addressing)?, body)
            }
        };
        let kind = match kind {
            0 => Kind::Replication,
            1 => Kind::Upper,
            2 => Kind::Relayed,
            3 => Kind::Aggregated,
            _ => return None,
        };

        self.rest = rest;
        Some(Frame {
            cluster: self.cluster,
            sent: self.sent,
            version: self.version,
            is_first: std::mem::take(&mut self.is_first),
            kind,
            addressing,
            body,
            encoded: &start[..start.len() - rest.len()],
        })
    }
}

impl<'a> Iterator for Frames<'a> {
    type Item = Result<Frame<'a>, Malformed>;

    #[inline(always)]
    fn next(&mut self) -> Option<Self::Item> {
        if self.rest.is_empty() { None } else { Some(self.take_frame().ok_or(Malformed)) }
    }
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
    /// The places of those after the first few.
    packet_for: FxHashMap<NodeId, usize>,
}

impl Outbox {
    pub fn new(me: NodeId, version: ClusterVersion) -> Outbox {
        let (own, packets, packet_for) = Default::default();
        Outbox { cluster: None, version, me, own, packets, packet_for }
    }

    #[inline(always)]
    pub fn push(&mut self, to: NodeId, kind: Kind, write_body: impl FnOnce(&mut Vec<u8>)) {
        self.push_addressed(to, kind, Addressing::default(), write_body);
    }

    #[inline(always)]
    pub fn push_addressed(
        &mut self,
        to: NodeId,
        kind: Kind,
        addressing: Addressing,
        write_body: impl FnOnce(&mut Vec<u8>),
    ) {
        let is_addressed = addressing != Addressing::default();
        let bytes = self.packet_to(to);
        let start = bytes.len();
        if is_addressed {
            let (variant, [a, b, c, d, e, f]) = addressing.encode();
            let kind = ADDRESSED | variant << KIND_BITS | kind as u8;
            bytes.extend_from_slice(&[kind, 0, 0, 0, 0, a, b, c, d, e, f]);
        } else {
            bytes.extend_from_slice(&[kind as u8, 0, 0, 0, 0]);
        }
        write_body(bytes);
        let ([_, length @ ..], body) =
            bytes[start..].split_first_chunk_mut::<5>().expect("it was just begun");
        *length = u32::try_from(body.len()).expect("a message is under 4 GB").to_le_bytes();
    }

    #[inline(always)]
    fn place_of(&self, to: NodeId) -> Option<usize> {
        let (few, more) = self.packets.split_at(self.packets.len().min(FEW_PACKETS));
        let place = few.iter().position(|packet| packet.to == to);
        place.or_else(|| more.first().and_then(|_| self.packet_for.get(&to).copied()))
    }

    fn packet_to(&mut self, to: NodeId) -> &mut Vec<u8> {
        // Set each time, since the node may have joined a cluster since the packet was begun.
        let cluster = self.cluster.unwrap_or_default().0.to_le_bytes();
        let bytes = match self.place_of(to) {
            Some(place) => &mut self.packets[place].bytes,
            None if to == self.me && !self.own.is_empty() => &mut self.own,
            None => self.begin_packet(to),
        };
        bytes[..cluster.len()].copy_from_slice(&cluster);
        bytes
    }

    #[inline(never)]
    fn begin_packet(&mut self, to: NodeId) -> &mut Vec<u8> {
        // Most packets are far smaller, and a larger one shares its growth among many frames.
        let mut bytes = Vec::with_capacity(1024);
        bytes.extend([0; HEADER_BYTES]);
        if to == self.me {
            self.own = bytes;
            return &mut self.own;
        }
        let place = self.packets.len();
        if place >= FEW_PACKETS {
            self.packet_for.insert(to, place);
        }
        self.packets.push(Packet { to, bytes });
        &mut self.packets[place].bytes
    }

    pub fn has_packet_for(&self, to: NodeId) -> bool {
        to == self.me || self.place_of(to).is_some()
    }

    pub fn poll_packet(&mut self, sent: LogicalTime) -> Option<Packet> {
        let mut packet = self.packets.pop()?;
        if self.packets.len() >= FEW_PACKETS {
            self.packet_for.remove(&packet.to);
        }
        self.finish_header(&mut packet.bytes, sent);
        Some(packet)
    }

    #[inline]
    pub fn has_own_packet(&self) -> bool {
        !self.own.is_empty()
    }

    #[inline]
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
