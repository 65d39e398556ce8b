//! Integers on the wire, which are all that a script's variables hold.

use std::error::Error;
use std::fmt::Write;

use bytes::{Buf, BytesMut};
use tokio_postgres::types::{Format, FromSql, IsNull, ToSql, Type, to_sql_checked};

type Converted<T> = Result<T, Box<dyn Error + Send + Sync>>;

/// It is sent as text, as pgbench sends it, which suits a parameter of any type.
#[derive(Debug)]
pub struct Integer(pub i64);

impl ToSql for Integer {
    fn to_sql(&self, _: &Type, out: &mut BytesMut) -> Converted<IsNull> {
        write!(out, "{}", self.0)?;
        Ok(IsNull::No)
    }

    fn accepts(_: &Type) -> bool {
        true
    }

    fn encode_format(&self, _: &Type) -> Format {
        Format::Text
    }

    to_sql_checked!();
}

impl FromSql<'_> for Integer {
    fn from_sql(ty: &Type, raw: &[u8]) -> Converted<Self> {
        Ok(Self(match *ty {
            Type::INT4 => i32::from_sql(ty, raw)?.into(),
            Type::NUMERIC => whole_numeric(raw).ok_or("the numeric is not a 64-bit integer")?,
            _ => i64::from_sql(ty, raw)?,
        }))
    }

    /// A sum of bigints is a numeric.
    fn accepts(ty: &Type) -> bool {
        matches!(*ty, Type::INT4 | Type::INT8 | Type::NUMERIC)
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
