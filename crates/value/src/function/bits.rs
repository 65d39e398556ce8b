//! Operators and functions on bit strings.

use super::check_length;
use super::define::Table;
use super::string::substring_end;
use crate::bits::{combine, zeros};
use crate::{Result, SqlError, SqlState};

pub(super) fn define(table: &mut Table) {
    functions! {
        table, _, _;
        "||"(a: varbit, b: varbit) -> varbit = check_length(a.len() + b.len()).map(|()| [a, b].concat())?;
        "&"(a: bit, b: bit) -> bit = combine(a, b, |a, b| a & b)?;
        "|"(a: bit, b: bit) -> bit = combine(a, b, |a, b| a | b)?;
        "#"(a: bit, b: bit) -> bit = combine(a, b, |a, b| a ^ b)?;
        "~"(a: bit) -> bit = combine(a, a, |a, _| !a)?;
        "<<"(a: bit, by: int4) -> bit = shift_left(a, by);
        ">>"(a: bit, by: int4) -> bit = shift_left(a, -by);
        "length" | "bit_length"(a: bit) -> int4 = a.len() as i64;
        "octet_length"(a: bit) -> int4 = a.len().div_ceil(8) as i64;
        "bit_count"(a: bit) -> int8 = a.matches('1').count() as i64;
        "substring"(a: bit, start: int4) -> bit = split(a, start - 1).1;
        "substring"(a: bit, start: int4, count: int4) -> bit =
            split(split(a, substring_end(start, count)?).0, start - 1).1;
        "get_bit"(a: bit, index: int4) -> int4 = i64::from(a.as_bytes()[bit_index(index, a.len())?] & 1);
        "set_bit"(a: bit, index: int4, new: int4) -> bit = {
            let index = bit_index(index, a.len())?;
            format!("{}{}{}", &a[..index], one_bit(new)?, &a[index + 1..])
        };

        "bit_count"(b: bytea) -> int8 = b.iter().map(|byte| i64::from(byte.count_ones())).sum::<i64>();
        "get_bit"(b: bytea, index: int8) -> int4 = i64::from(b[bit_index(index, 8 * b.len())? / 8] >> (index % 8) & 1);
        "set_bit"(b: bytea, index: int8, new: int4) -> bytea = {
            let (mut changed, at) = (b.to_vec(), bit_index(index, 8 * b.len())?);
            changed[at / 8] = b[at / 8] & !(1 << (at % 8)) | one_bit(new)? << (at % 8);
            changed
        };
    }
}

fn split(bits: &str, at: i64) -> (&str, &str) {
    bits.split_at(at.clamp(0, bits.len() as i64) as usize)
}

fn shift_left(bits: &str, by: i64) -> String {
    let kept = if by < 0 { split(bits, bits.len() as i64 + by).0 } else { split(bits, by).1 };
    let filler = zeros(bits.len() - kept.len());
    if by < 0 { filler + kept } else { kept.to_owned() + &filler }
}

fn bit_index(index: i64, count: usize) -> Result<usize> {
    usize::try_from(index).ok().filter(|&index| index < count).ok_or_else(|| {
        let message = format!("bit index {index} out of valid range (0..{})", count as i64 - 1);
        SqlError::new(SqlState::ARRAY_SUBSCRIPT_ERROR, message)
    })
}

fn one_bit(value: i64) -> Result<u8> {
    (0..=1)
        .contains(&value)
        .then_some(value as u8)
        .ok_or_else(|| SqlError::invalid_parameter("new bit must be 0 or 1"))
}
