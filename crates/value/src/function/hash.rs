//! The hash functions by which applications make the keys of advisory locks, and that of `PARTITION BY HASH`.
//! They give what
//! PostgreSQL gives on a little-endian machine: Bob Jenkins's `lookup3`, with its own start.

use shardline_fiber::step;

use super::define::Table;
use crate::value::unpadded;
use crate::{SqlError, Type, Value, key};

pub(super) fn define(table: &mut Table) {
    functions! {
        table, _, _;
        "hashtext"(s: text) -> int4 = i64::from(hash(s.as_bytes(), 0) as i32);
        "hashint4"(n: int4) -> int4 = i64::from(hash(&folded(n), 0) as i32);
        "hashint8"(n: int8) -> int4 = i64::from(hash(&folded(n), 0) as i32);
        "hashtextextended"(s: text, seed: int8) -> int8 = hash(s.as_bytes(), seed);
        "hashint4extended"(n: int4, seed: int8) -> int8 = hash(&folded(n), seed);
        "hashint8extended"(n: int8, seed: int8) -> int8 = hash(&folded(n), seed);
        "shardline_share"(value: any, shares: int4) -> int4 = match u32::try_from(shares) {
            Ok(shares @ 1..) => i64::from(key::distribution_hash(value) as u32 % shares),
            _ => Err(SqlError::invalid_parameter("the number of shares must be positive"))?,
        };
    }
}

pub fn is_partition_hashable(ty: Type) -> bool {
    let others =
        [Type::BOOL, Type::BYTEA, Type::UUID, Type::DATE, Type::TIMESTAMP, Type::TIMESTAMPTZ];
    let strings = [Type::TEXT, Type::VARCHAR, Type::BPCHAR];
    ty.is_integer() || strings.contains(&ty.base()) || others.contains(&ty.base())
}

/// It must be PostgreSQL's, since a dump loads rows straight into their partitions.
pub fn partition_hash(key: &[Value]) -> u64 {
    const SEED: i64 = 0x7A5B_2236_7996_DCFD;
    let parts = key.iter().filter_map(|value| match value {
        Value::Int(n) | Value::Timestamp(n) | Value::TimestampTz(n) => {
            Some(hash(&folded(*n), SEED))
        }
        Value::Date(days) => Some(hash(&folded((*days).into()), SEED)),
        Value::Bool(truth) => Some(hash(&folded((*truth).into()), SEED)),
        Value::Text(text) => Some(hash(text.as_bytes(), SEED)),
        Value::Char(text) => Some(hash(unpadded(text).as_bytes(), SEED)),
        Value::Bytes(bytes) => Some(hash(bytes, SEED)),
        Value::Uuid(bytes) => Some(hash(bytes, SEED)),
        _ => None,
    });
    parts.fold(0, |all, part| {
        let mixed = (all << 54).wrapping_add(all >> 7).wrapping_add(0x49A0_F4DD_15E5_A8E3);
        all ^ mixed.wrapping_add(part as u64)
    })
}

/// Equal integers hash alike, whatever their width.
fn folded(number: i64) -> [u8; 4] {
    let high = (number >> 32) as u32;
    (number as u32 ^ if number < 0 { !high } else { high }).to_le_bytes()
}

fn hash(bytes: &[u8], seed: i64) -> i64 {
    let mut state = [0x9E37_79B9u32.wrapping_add(bytes.len() as u32).wrapping_add(3_923_095); 3];
    if seed != 0 {
        add(&mut state, [(seed >> 32) as u32, seed as u32, 0]);
        mix(&mut state);
    }
    let (blocks, rest) = bytes.as_chunks::<12>();
    for block in blocks {
        add(&mut state, words(block));
        mix(&mut state);
        step(block.len());
    }
    let [a, b, c] = words(&std::array::from_fn(|at| rest.get(at).copied().unwrap_or(0)));
    add(&mut state, [a, b, c << 8]);
    for (round, bits) in [14, 11, 25, 16, 4, 14, 24].into_iter().enumerate() {
        let (own, other) = ((round + 2) % 3, state[(round + 1) % 3]);
        state[own] = (state[own] ^ other).wrapping_sub(other.rotate_left(bits));
    }
    i64::from(state[1]) << 32 | i64::from(state[2])
}

fn words(block: &[u8; 12]) -> [u32; 3] {
    std::array::from_fn(|at| u32::from_le_bytes(block.as_chunks().0[at]))
}

fn add(state: &mut [u32; 3], words: [u32; 3]) {
    state.iter_mut().zip(words).for_each(|(sum, word)| *sum = sum.wrapping_add(word));
}

fn mix(state: &mut [u32; 3]) {
    for (round, bits) in [4, 6, 8, 16, 19, 4].into_iter().enumerate() {
        let [own, next, last] = [0, 1, 2].map(|offset| (round + offset) % 3);
        state[own] = state[own].wrapping_sub(state[last]) ^ state[last].rotate_left(bits);
        state[last] = state[last].wrapping_add(state[next]);
    }
}
