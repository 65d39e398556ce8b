//! Postcard, for values that may be big enough to need pauses: jobs, plans and the catalog's rows.
//!
//! [`Put`] and [`Reader`] give the same bytes field by field, for what every statement sends. Derived
//! code takes about five times as many instructions there.

use postcard::ser_flavors::Flavor;
use serde::{Deserialize, Serialize};
use shardline_fiber::{extend_in_parts, step};

use crate::{Result, SqlError, Value};

/// The numbers of [`Value`]'s commonest variants.
const NULL: u8 = 0;
const INT: u8 = 2;
const TEXT: u8 = 6;
const UUID: u8 = 9;

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    encode_big(value, 0)
}

/// Makes room first, since growing a big buffer is one long copy.
pub fn encode_big(value: &impl Serialize, expected_bytes: usize) -> Vec<u8> {
    append(value, Vec::with_capacity(expected_bytes + 256))
}

/// Appends to bytes that have been encoded already.
#[inline]
pub fn append(value: &impl Serialize, mut bytes: Vec<u8>) -> Vec<u8> {
    bytes.put_any(value);
    bytes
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
struct Charged<'a>(&'a mut Vec<u8>);

impl Charged<'_> {
    #[cold]
    fn extend_big(&mut self, bytes: &[u8]) {
        make_room(self.0, bytes.len());
        extend_in_parts(self.0, bytes);
    }
}

impl Flavor for Charged<'_> {
    type Output = ();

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
    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T> {
    step(bytes.len());
    postcard::from_bytes(bytes).map_err(|_| malformed())
}

#[cold]
pub fn malformed() -> SqlError {
    SqlError::internal("malformed message from a peer")
}

/// Appends fields as postcard would.
pub trait Put {
    /// Any unsigned number wider than a byte, a length, or a variant.
    fn put_number(&mut self, number: u64);
    fn put_optional(&mut self, number: Option<u64>);
    fn put_bytes(&mut self, bytes: &[u8]);
    fn put_value(&mut self, value: &Value);
    fn put_values(&mut self, values: &[Value]);
    fn put_any(&mut self, part: &impl Serialize);
}

impl Put for Vec<u8> {
    #[inline(always)]
    fn put_number(&mut self, number: u64) {
        if number < 0x80 { self.push(number as u8) } else { put_long_number(self, number) }
    }

    #[inline(always)]
    fn put_optional(&mut self, number: Option<u64>) {
        self.push(number.is_some().into());
        if let Some(number) = number {
            put_long_number(self, number);
        }
    }

    #[inline]
    fn put_bytes(&mut self, bytes: &[u8]) {
        if bytes.len() < 0x80 && self.len() <= 1 << 20 {
            self.push(bytes.len() as u8);
            self.extend_from_slice(bytes);
        } else {
            self.put_any(&serde_bytes::Bytes::new(bytes));
        }
    }

    #[inline(always)]
    fn put_value(&mut self, value: &Value) {
        let &Value::Int(int) = value else { return put_other_value(self, value) };
        self.push(INT);
        self.put_number((int << 1 ^ int >> 63) as u64);
    }

    #[inline]
    fn put_values(&mut self, values: &[Value]) {
        self.put_number(values.len() as u64);
        values.iter().for_each(|value| self.put_value(value));
    }

    #[inline(never)]
    fn put_any(&mut self, part: &impl Serialize) {
        postcard::serialize_with_flavor(part, Charged(self)).expect("our own types always encode");
    }
}

const HIGH_BITS: u64 = 0x8080_8080_8080_8080;

/// Spreads its bits over bytes, seven in each, without a loop.
fn put_long_number(out: &mut Vec<u8>, number: u64) {
    let group = |at: u32| (number >> (7 * at)) as u8;
    match number {
        0x80..0x4000 => return out.extend_from_slice(&[group(0) | 0x80, group(1)]),
        0x4000..0x20_0000 => {
            return out.extend_from_slice(&[group(0) | 0x80, group(1) | 0x80, group(2)]);
        }
        _ => {}
    }
    let mut low = number & 0x0FFF_FFFF | (number & 0x00FF_FFFF_F000_0000) << 4;
    low = low & 0x0000_3FFF_0000_3FFF | (low & 0x0FFF_C000_0FFF_C000) << 2;
    low = low & 0x007F_007F_007F_007F | (low & 0x3F80_3F80_3F80_3F80) << 1;
    let last = ((number | 1).ilog2() as u8 / 7) as usize;
    let more = if last < 8 { HIGH_BITS & ((1 << (8 * last)) - 1) } else { HIGH_BITS };
    let mut bytes = [0, 0, 0, 0, 0, 0, 0, 0, (number >> 56) as u8, 1];
    bytes[..8].copy_from_slice(&(low | more).to_le_bytes());
    // A copy of a fixed size needs no call.
    out.extend_from_slice(&bytes);
    out.truncate(out.len() - 9 + last);
}

fn put_other_value(out: &mut Vec<u8>, value: &Value) {
    match value {
        Value::Null => out.push(NULL),
        Value::Text(text) => {
            out.push(TEXT);
            out.put_bytes(text.as_bytes());
        }
        Value::Uuid(uuid) => {
            out.push(UUID);
            out.extend_from_slice(uuid);
        }
        _ => out.put_any(value),
    }
}

/// Reads fields as postcard would. `None` means that they are malformed.
#[derive(Clone, Copy)]
pub struct Reader<'a>(pub &'a [u8]);

impl<'a> Reader<'a> {
    /// Passes over these bytes if they come next, and says whether they did.
    #[inline(always)]
    pub fn skip<const N: usize>(&mut self, bytes: [u8; N]) -> bool {
        match self.0.split_first_chunk() {
            Some((first, rest)) if *first == bytes => self.0 = rest,
            _ => return false,
        }
        true
    }

    #[inline(always)]
    pub fn array<const N: usize>(&mut self) -> Option<[u8; N]> {
        let (array, rest) = self.0.split_first_chunk()?;
        self.0 = rest;
        Some(*array)
    }

    #[inline(always)]
    pub fn flags<const N: usize>(&mut self) -> Option<[bool; N]> {
        let (bytes, mut flags) = (self.array::<N>()?, [false; N]);
        for (flag, byte) in flags.iter_mut().zip(&bytes) {
            *flag = (*byte <= 1).then_some(*byte == 1)?;
        }
        Some(flags)
    }

    #[inline(always)]
    pub fn number(&mut self) -> Option<u64> {
        let (number, length) = match *self.0.first()? {
            byte @ ..0x80 => (byte.into(), 1),
            _ => long_number(self.0),
        };
        self.0 = self.0.get(length..)?;
        Some(number)
    }

    #[inline(always)]
    pub fn optional<T: TryFrom<u64>>(&mut self) -> Option<Option<T>> {
        let [is_present] = self.flags()?;
        Some(if is_present { Some(self.number()?.try_into().ok()?) } else { None })
    }

    /// The length of a list whose items take at least a byte each.
    #[inline(always)]
    pub fn count(&mut self) -> Option<usize> {
        usize::try_from(self.number()?).ok().filter(|&count| count <= self.0.len())
    }

    #[inline(always)]
    pub fn bytes(&mut self) -> Option<&'a [u8]> {
        let length = self.count()?;
        self.0.split_off(..length)
    }

    #[inline(always)]
    pub fn value_into(&mut self, place: &mut Value) -> Option<()> {
        if self.skip([INT]) {
            let number = self.number()?;
            place.assign(Value::Int((number >> 1) as i64 ^ -((number & 1) as i64)));
        } else {
            *self = self.after_other_value(place)?;
        }
        Some(())
    }

    fn after_other_value(mut self, place: &mut Value) -> Option<Self> {
        if self.skip([TEXT]) {
            let text = str::from_utf8(self.bytes()?).ok()?;
            step(text.len());
            place.assign(Value::Text(text.into()));
        } else if self.skip([UUID]) {
            place.assign(Value::Uuid(self.array()?));
        } else {
            *place = self.any()?;
        }
        Some(self)
    }

    /// Appends a list of values.
    #[inline(always)]
    pub fn values_into(&mut self, values: &mut Vec<Value>) -> Option<()> {
        // The count comes from a peer, so room is made for only so many at a time.
        let mut left = self.count()?;
        while left > 0 {
            let (start, some) = (values.len(), left.min(1 << 14));
            if start == 0 {
                values.reserve_exact(some);
            }
            values.extend((0..some).map(|_| Value::Null));
            for place in &mut values[start..] {
                self.value_into(place)?;
            }
            left -= some;
        }
        Some(())
    }

    #[inline(always)]
    pub fn any<T: Deserialize<'a>>(&mut self) -> Option<T> {
        #[inline(never)]
        fn take<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Option<(T, &'a [u8])> {
            postcard::take_from_bytes(bytes).ok()
        }
        let (part, rest) = take(self.0)?;
        self.0 = rest;
        Some(part)
    }
}

/// With its length, which is beyond that of the bytes if it is malformed.
fn long_number(bytes: &[u8]) -> (u64, usize) {
    let mut number = 0;
    for at in 0..10 {
        let Some(&byte) = bytes.get(at).filter(|&&byte| at < 9 || byte <= 1) else { break };
        number |= u64::from(byte & 0x7F) << (7 * at);
        if byte < 0x80 {
            return (number, at + 1);
        }
    }
    (0, usize::MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn values_are_written_and_read_as_postcard_does() {
        let edges = (0..63).flat_map(|bit| [(1 << bit) - 1, 1 << bit, -1 << bit]);
        let mut values = Vec::from_iter(edges.chain([i64::MIN, i64::MAX]).map(Value::Int));
        values.extend([0, 1, 127, 128, 300].map(|length| "x".repeat(length).as_str().into()));
        values.extend([Value::Null, Value::Uuid([200; 16]), Value::Float(0.5), true.into()]);
        let (mut bytes, mut read) = (Vec::new(), Vec::new());
        bytes.put_values(&values);
        assert_eq!(bytes, postcard::to_stdvec(&values).unwrap());
        Reader(&bytes).values_into(&mut read).unwrap();
        assert_eq!(read, values);
        for length in 0..bytes.len() {
            assert!(Reader(&bytes[..length]).values_into(&mut Vec::new()).is_none());
        }
        assert!(Reader(&[0xFF; 11]).number().is_none());
    }
}
