//! The bytes on a connection between nodes: a preamble, then frames, of which the first is a
//! hello. A frame is its body's length in four bytes, its kind in one, and the body.

use std::io;

use shardline_pacing::Stamp;
use shardline_replication::Hello;

const MAGIC: &[u8; 9] = b"shardline";
/// Of the frames and the hello. Nodes that differ in it cannot share a cluster, so what is inside
/// packets changes by the cluster version instead.
const WIRE_VERSION: u16 = 7;
pub const PREAMBLE_BYTES: usize = MAGIC.len() + 2;
pub const HEADER_BYTES: usize = 5;
pub const MAX_PACKET_BYTES: usize = 1 << 30;
pub const MAX_GREETING_BYTES: usize = 4096;

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Kind {
    Packet = 0,
    /// Sent first, and again when it has changed or is still waiting for a cluster.
    Hello = 1,
    /// Shows that the connection works, when there has been nothing else to send back.
    Heard = 2,
    /// The sender writes no more on this connection, but is not going away.
    Goodbye = 3,
    /// Ends a write, and holds a [`Stamp`]. It goes only to a release that has cluster version 6.
    Stamp = 4,
}

pub fn preamble() -> Vec<u8> {
    [&MAGIC[..], &WIRE_VERSION.to_le_bytes()].concat()
}

pub fn check_preamble(preamble: [u8; PREAMBLE_BYTES]) -> io::Result<()> {
    let [magic @ .., low, high] = preamble;
    if &magic != MAGIC {
        return Err(invalid("it is not a Shardline peer port, or only one end has --certs"));
    }
    match u16::from_le_bytes([low, high]) {
        WIRE_VERSION => Ok(()),
        other => Err(invalid(format!(
            "it speaks wire version {other}, and this node speaks version {WIRE_VERSION}"
        ))),
    }
}

pub fn append(buffer: &mut Vec<u8>, kind: Kind, body: &[u8]) {
    buffer.reserve(HEADER_BYTES + body.len());
    buffer.extend_from_slice(&(body.len() as u32).to_le_bytes());
    buffer.push(kind as u8);
    buffer.extend_from_slice(body);
}

/// A frame's kind and the length of its body.
pub fn parse_header([length @ .., kind]: [u8; HEADER_BYTES]) -> io::Result<(Kind, usize)> {
    let (kind, limit) = match kind {
        0 => (Kind::Packet, MAX_PACKET_BYTES),
        1 => (Kind::Hello, MAX_GREETING_BYTES),
        2 => (Kind::Heard, 0),
        3 => (Kind::Goodbye, 0),
        4 => (Kind::Stamp, Stamp::BYTES),
        _ => return Err(invalid("a frame of unknown kind")),
    };
    let length = u32::from_le_bytes(length) as usize;
    if length > limit {
        return Err(invalid("a frame that is too long"));
    }
    Ok((kind, length))
}

pub fn encode_hello(hello: &Hello) -> Vec<u8> {
    postcard::to_stdvec(hello).expect("a hello is plain data")
}

pub fn decode_hello(body: &[u8]) -> io::Result<Hello> {
    postcard::from_bytes(body).map_err(|_| invalid("a malformed hello"))
}

pub fn decode_stamp(body: &[u8]) -> io::Result<Stamp> {
    body.try_into().map(Stamp::decode).map_err(|_| invalid("a malformed stamp"))
}

pub fn invalid(error: impl ToString) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, error.to_string())
}

/// Cuts a stream into frames. It holds only a frame that has arrived in part, so a quiet connection
/// has no buffer, and a length that a peer merely claims allocates nothing.
#[derive(Default)]
pub struct Splitter {
    partial: Vec<u8>,
}

impl Splitter {
    pub fn feed(
        &mut self,
        bytes: &[u8],
        mut take: impl FnMut(Kind, &[u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        let continues = !self.partial.is_empty();
        if continues {
            self.partial.extend_from_slice(bytes);
        }
        let mut rest = if continues { &self.partial[..] } else { bytes };
        while let Some((header, after)) = rest.split_first_chunk() {
            let (kind, length) = parse_header(*header)?;
            let Some((body, after)) = after.split_at_checked(length) else { break };
            take(kind, body)?;
            rest = after;
        }
        if rest.len() != self.partial.len() {
            self.partial = rest.to_vec();
        }
        Ok(())
    }

    pub fn is_in_mid_frame(&self) -> bool {
        !self.partial.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frames_come_out_whole_however_the_stream_is_cut() {
        let bodies: Vec<Vec<u8>> = (0..40).map(|length| vec![length; length.into()]).collect();
        let mut stream = Vec::new();
        bodies.iter().for_each(|body| append(&mut stream, Kind::Packet, body));
        for piece in 1..100 {
            let (mut splitter, mut taken) = (Splitter::default(), Vec::new());
            for bytes in stream.chunks(piece) {
                let take = |_, body: &[u8]| {
                    taken.push(body.to_vec());
                    Ok(())
                };
                splitter.feed(bytes, take).unwrap();
            }
            assert_eq!(taken, bodies);
            assert!(!splitter.is_in_mid_frame());
        }
    }

    #[test]
    fn another_version_is_refused_by_number() {
        let mut preamble: [u8; PREAMBLE_BYTES] = preamble().try_into().unwrap();
        check_preamble(preamble).unwrap();
        preamble[MAGIC.len()] = 99;
        assert!(check_preamble(preamble).unwrap_err().to_string().contains("version 99"));
    }
}
