//! Lengths in as few bytes as they need: seven bits a byte, lowest first (LEB128).

use std::hint::cold_path;

const MORE: u8 = 0x80;
pub(crate) const LONGEST: usize = 5;
const LONGEST_U64: usize = 10;

#[inline]
pub fn size(number: usize) -> usize {
    if number < usize::from(MORE) {
        return 1;
    }
    cold_path();
    number.ilog2() as usize / 7 + 1
}

fn encode(mut number: usize, mut emit: impl FnMut(u8)) {
    assert!(u32::try_from(number).is_ok(), "a key or value of 4 GiB or more");
    while number >= usize::from(MORE) {
        emit(number as u8 | MORE);
        number >>= 7;
    }
    emit(number as u8);
}

/// The number that `bytes` start with, and what follows it.
#[inline(always)]
pub fn decode(bytes: &[u8]) -> Option<(u32, &[u8])> {
    let (&first, rest) = bytes.split_first()?;
    if first < MORE {
        return Some((first.into(), rest));
    }
    cold_path();
    match rest {
        [second, rest @ ..] if *second < MORE => {
            Some((u32::from(*second) << 7 | u32::from(first & !MORE), rest))
        }
        _ => decode_long(bytes).map(|(number, size)| (number, &bytes[size..])),
    }
}

#[cold]
fn decode_long(bytes: &[u8]) -> Option<(u32, usize)> {
    let size = bytes.iter().take(LONGEST).position(|&byte| byte < MORE)? + 1;
    let number =
        bytes[..size].iter().rev().fold(0, |high, &byte| high << 7 | u64::from(byte & !MORE));
    Some((number.try_into().ok()?, size))
}

/// Returns the room that is left.
#[inline(always)]
pub(crate) fn write(room: &mut [u8], number: usize) -> &mut [u8] {
    if number < usize::from(MORE) {
        room[0] = number as u8;
        return &mut room[1..];
    }
    cold_path();
    let mut at = 0;
    encode(number, |byte| {
        room[at] = byte;
        at += 1;
    });
    &mut room[at..]
}

#[inline(always)]
pub fn push(bytes: &mut Vec<u8>, number: usize) {
    match number < usize::from(MORE) {
        true => bytes.push(number as u8),
        false => encode(number, |byte| bytes.push(byte)),
    }
}

/// Adds some bytes behind their length.
#[inline]
pub fn push_field(bytes: &mut Vec<u8>, field: &[u8]) {
    push(bytes, field.len());
    bytes.extend_from_slice(field);
}

/// The field that `bytes` start with, and what follows it.
#[inline(always)]
pub fn split_field(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let (length, rest) = decode(bytes)?;
    rest.split_at_checked(length as usize)
}

/// Takes a number of up to 64 bits from the front of `bytes`.
#[inline(always)]
pub fn take(bytes: &mut &[u8]) -> Option<u64> {
    let low = |byte: u8| u64::from(byte & !MORE);
    let number;
    (number, *bytes) = match **bytes {
        [a @ ..MORE, ref rest @ ..] => (a.into(), rest),
        [a, b @ ..MORE, ref rest @ ..] => (low(a) | low(b) << 7, rest),
        [a, b, c @ ..MORE, ref rest @ ..] => (low(a) | low(b) << 7 | low(c) << 14, rest),
        _ => take_long(bytes)?,
    };
    Some(number)
}

#[inline(never)]
fn take_long(bytes: &[u8]) -> Option<(u64, &[u8])> {
    let mut number = 0;
    for (at, &byte) in bytes.iter().take(LONGEST_U64).enumerate() {
        number |= u64::from(byte & !MORE) << (7 * at);
        if byte < MORE {
            return (at < LONGEST_U64 - 1 || byte <= 1).then(|| (number, &bytes[at + 1..]));
        }
    }
    None
}

/// Room at the end of a buffer for a few short fields, which thus check its capacity only once.
pub struct Head<'a, const N: usize> {
    room: &'a mut [u8; N],
    len: usize,
}

/// Appends fields that take at most `N` bytes together.
#[inline(always)]
pub fn append<const N: usize>(to: &mut Vec<u8>, write: impl FnOnce(Head<N>) -> Head<N>) {
    let start = to.len();
    to.extend_from_slice(&[0; N]);
    let room = to.last_chunk_mut().expect("it was just added");
    let Head { len, .. } = write(Head { room, len: 0 });
    to.truncate(start + len);
}

impl<const N: usize> Head<'_, N> {
    #[inline(always)]
    pub fn bytes<const K: usize>(mut self, bytes: [u8; K]) -> Self {
        self.room[self.len..][..K].copy_from_slice(&bytes);
        self.len += K;
        self
    }

    #[inline(always)]
    pub fn number(mut self, number: impl Into<u64>) -> Self {
        let mut left = number.into();
        while left >= MORE.into() {
            self.room[self.len] = left as u8 | MORE;
            (self.len, left) = (self.len + 1, left >> 7);
        }
        self.room[self.len] = left as u8;
        self.len += 1;
        self
    }

    #[inline(always)]
    pub fn length(self, length: usize) -> Self {
        self.number(u32::try_from(length).expect("a field is under 4 GiB"))
    }
}
