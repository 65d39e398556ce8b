//! `pg_lsn`: a position in the change feed.
//!
//! As a [`Value`] it is its text with both halves padded, which sorts as the number does.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{Result, SqlError, Type, Value};

#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
pub struct Lsn(pub u64);

impl FromStr for Lsn {
    type Err = SqlError;

    fn from_str(text: &str) -> Result<Lsn> {
        let half = |digits: &str| {
            let is_hex = digits.len() <= 8 && digits.bytes().all(|it| it.is_ascii_hexdigit());
            u64::from_str_radix(digits, 16).ok().filter(|_| is_hex)
        };
        let lsn = text.split_once('/').and_then(|(high, low)| Some(half(high)? << 32 | half(low)?));
        lsn.map(Lsn).ok_or_else(|| SqlError::invalid_syntax(Type::PG_LSN, text))
    }
}

impl fmt::Display for Lsn {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:08X}/{:08X}", self.0 >> 32, self.0 as u32)
    }
}

impl From<Lsn> for Value {
    fn from(lsn: Lsn) -> Value {
        lsn.to_string().into()
    }
}
