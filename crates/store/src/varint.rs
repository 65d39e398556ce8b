//! Lengths in as few bytes as they need: seven bits a byte, lowest first (LEB128).

const MORE: u8 = 0x80;
const LONGEST: usize = 5;

pub fn size(number: usize) -> usize {
    (number | 1).ilog2() as usize / 7 + 1
}

pub fn encode(mut number: usize, mut emit: impl FnMut(u8)) {
    assert!(u32::try_from(number).is_ok(), "a key or value of 4 GiB or more");
    while number >= usize::from(MORE) {
        emit(number as u8 | MORE);
        number >>= 7;
    }
    emit(number as u8);
}

/// The number that `bytes` start with, and what follows it.
#[inline]
pub fn decode(bytes: &[u8]) -> Option<(u32, &[u8])> {
    let (&first, rest) = bytes.split_first()?;
    if first < MORE {
        return Some((first.into(), rest));
    }
    let size = bytes.iter().take(LONGEST).position(|&byte| byte < MORE)? + 1;
    let (digits, rest) = bytes.split_at(size);
    let number = digits.iter().rev().fold(0, |high, &byte| high << 7 | u64::from(byte & !MORE));
    Some((number.try_into().ok()?, rest))
}
