//! The original goes on drawing from its sequences after the instant that a cluster is restored or promoted to.
//!
//! Nothing can tell how far, since no draw waits for the archive. So each sequence skips what it could well have
//! given in minutes, but never so much of its range that it would run out.

use shardline_store::{Batch, Rows};
use shardline_transaction::Catalog;
use shardline_value::Type;

use crate::catalog::{SCHEMA_SPACE, Schema, Sequence};

/// No more than one part in so many of a sequence's range is skipped, counted from where it starts.
const RANGE_PARTS: i128 = 128;

/// `column` is the narrowest type that holds its numbers. One without may fill an `integer`, whatever its own type.
fn numbers_to_skip(sequence: &Sequence, column: Option<Type>) -> i128 {
    let (wanted, room) = match (sequence.ty, column) {
        _ if sequence.cycles => return 0,
        (_, Some(Type::INT2)) => (1 << 20, i16::MAX.into()),
        (Type::INT8, Some(Type::INT8)) => (1 << 30, i64::MAX),
        (Type::INT8, None) => (1 << 24, i32::MAX.into()),
        _ => (1 << 20, i32::MAX.into()),
    };
    let step = i128::from(sequence.increment);
    let end = if step > 0 { sequence.max } else { sequence.min };
    let range = ((i128::from(end) - sequence.first) * step.signum()).clamp(0, room.into());
    (range / step.abs() / RANGE_PARTS).min(wanted)
}

/// Adds to a new cluster's first change of a partition. Only the system partition has a catalog, and so gets any.
pub fn skip_lost_numbers(rows: &Rows, change: &mut Batch) {
    let skip = |sequence: &mut Sequence, column| {
        sequence.first += numbers_to_skip(sequence, column) * i128::from(sequence.increment);
    };
    for (key, row) in Schema::with_sequences_changed(&Catalog::stored_in(rows).rows, skip) {
        Catalog::put_stored(change, SCHEMA_SPACE, &key, &row);
    }
}
