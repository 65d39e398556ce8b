//! Integers on the wire, which are all that a script's variables hold.

use bytes::Buf;
use tokio_postgres::types::Type;

/// Reads a value in binary form. A sum of bigints is a numeric.
pub fn read(type_id: u32, mut raw: &[u8]) -> Option<i64> {
    match Type::from_oid(type_id)? {
        Type::INT4 => raw.try_get_i32().ok().map(i64::from),
        Type::INT8 => raw.try_get_i64().ok(),
        Type::NUMERIC => whole_numeric(raw),
        _ => None,
    }
}

/// The binary form is a count of base-10,000 digits, the first one's exponent, a sign and a scale,
/// and then the digits without their trailing zeros.
fn whole_numeric(mut raw: &[u8]) -> Option<i64> {
    let mut word = || raw.try_get_i16().ok();
    let (digits, weight, sign, _scale) = (word()?, word()?, word()?, word()?);
    let sign = match sign {
        0 => 1,
        0x4000 => -1,
        _ => return None,
    };
    let value = (0..=weight).try_fold(0_i64, |value, _| {
        value.checked_mul(10_000)?.checked_add(sign * i64::from(word().unwrap_or(0)))
    });
    value.filter(|_| digits - 1 <= weight)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_whole_numerics_that_fit_are_read() {
        let read = |words: &[i16]| {
            whole_numeric(&words.iter().flat_map(|word| word.to_be_bytes()).collect::<Vec<_>>())
        };
        assert_eq!(read(&[0, 0, 0, 0]), Some(0));
        assert_eq!(read(&[2, 2, 0x4000, 0, 12, 34]), Some(-1_200_340_000));
        assert_eq!(read(&[2, 0, 0, 1, 1, 5000]), None);
        assert_eq!(read(&[1, 5, 0, 0, 1]), None);
    }
}
