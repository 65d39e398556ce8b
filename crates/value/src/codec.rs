//! Postcard, for values that may be big enough to need pauses: jobs, plans and the catalog's rows.

use postcard::ser_flavors::Flavor;
use serde::{Deserialize, Serialize};
use shardline_fiber::{extend_in_parts, step};

use crate::{Result, SqlError};

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    encode_big(value, 0)
}

/// Makes room first, since growing a big buffer is one long copy.
pub fn encode_big(value: &impl Serialize, expected_bytes: usize) -> Vec<u8> {
    append(value, Vec::with_capacity(expected_bytes + 256))
}

/// Appends to bytes that have been encoded already.
#[inline]
pub fn append(value: &impl Serialize, bytes: Vec<u8>) -> Vec<u8> {
    postcard::serialize_with_flavor(value, Charged(bytes)).expect("our own types always encode")
}

/// Grows a big buffer with pauses, where it would otherwise grow by one long copy.
#[inline]
pub fn make_room(bytes: &mut Vec<u8>, more: usize) {
    if bytes.len() > 16 << 20 && bytes.capacity() - bytes.len() < more {
        let mut larger = Vec::with_capacity(bytes.len() * 3 / 2 + more);
        extend_in_parts(&mut larger, bytes);
        *bytes = larger;
    }
}

/// Collects bytes, and gives way in the middle of a long string.
struct Charged(Vec<u8>);

impl Charged {
    #[cold]
    fn extend_big(&mut self, bytes: &[u8]) {
        make_room(&mut self.0, bytes.len());
        extend_in_parts(&mut self.0, bytes);
    }
}

impl Flavor for Charged {
    type Output = Vec<u8>;

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match *bytes {
            // Most numbers, lengths and variants.
            [byte] => self.0.push(byte),
            _ if bytes.len() <= 256 && self.0.len() <= 1 << 20 => self.0.extend_from_slice(bytes),
            _ => self.extend_big(bytes),
        }
        Ok(())
    }

    #[inline]
    fn finalize(self) -> postcard::Result<Vec<u8>> {
        Ok(self.0)
    }
}

pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T> {
    step(bytes.len());
    postcard::from_bytes(bytes).map_err(|_| SqlError::internal("malformed message from a peer"))
}
