//! Numerics to and from decimal digits.

use std::fmt;
use std::str::FromStr;

use num_bigint::BigInt;

use super::{Numeric, Repr, Rounding, overflow};
use crate::wire::trim_space;
use crate::{Result, SqlError};

/// A finite number as `±0.digits × 10^exponent`, in the one form that all equal numbers share.
pub(crate) struct Digits {
    pub negative: bool,
    /// ASCII, without leading or trailing zeros. Empty for zero.
    pub digits: String,
    pub exponent: i32,
}

impl Numeric {
    pub(crate) fn digits(&self) -> Option<Digits> {
        let mut digits = self.unscaled_digits()?;
        let exponent = if self.is_zero() { 0 } else { digits.len() as i32 - self.scale() };
        digits.truncate(digits.trim_end_matches('0').len());
        Some(Digits { negative: self.signum() < 0, digits, exponent })
    }

    fn unscaled_digits(&self) -> Option<String> {
        match &self.0 {
            Repr::Big { unscaled, .. } => Some(unscaled.magnitude().to_string()),
            _ => self
                .small()
                .map(|(small, _)| itoa::Buffer::new().format(small.unsigned_abs()).into()),
        }
    }

    /// The number `±digits / 10^scale`.
    pub(crate) fn from_digits(negative: bool, digits: &str, scale: i32) -> Result<Self> {
        let number = match (digits.parse::<i128>(), scale) {
            (Ok(small), 0..=super::MAX_SCALE) => Self::new(small, scale as u16),
            // Parsing is quadratic, so refuse what cannot fit before starting on it.
            _ if digits.trim_start_matches('0').len() > 150_000 => return Err(overflow()),
            _ => Self::checked(digits.parse::<BigInt>().unwrap_or_default(), scale)?,
        };
        Ok(if negative { number.negated() } else { number })
    }

    /// Keeps only the `digits` significant digits that the float's type can vouch for.
    pub(crate) fn from_float(float: f64, digits: usize) -> Result<Self> {
        if !float.is_finite() {
            return Ok(Self::from_special(float));
        }
        Ok(format!("{float:.*e}", digits - 1).parse::<Self>()?.trimmed())
    }

    /// The nearest float, which may be infinite or zero.
    pub(crate) fn to_float(&self) -> f64 {
        self.to_string().parse().unwrap_or(f64::NAN)
    }

    /// The nearest integer, if there is one and it fits.
    pub(crate) fn to_int(&self) -> Option<i64> {
        self.round(0, Rounding::HalfAwayFromZero).ok()?.small()?.0.try_into().ok()
    }
}

impl FromStr for Numeric {
    type Err = SqlError;

    fn from_str(input: &str) -> Result<Self> {
        let invalid = || SqlError::invalid_syntax("numeric", input);
        let text = trim_space(input);
        let negative = text.starts_with('-');
        let unsigned = text.strip_prefix(['+', '-']).unwrap_or(text);
        if text.eq_ignore_ascii_case("nan") {
            return Ok(Self::NAN);
        }
        if unsigned.eq_ignore_ascii_case("infinity") || unsigned.eq_ignore_ascii_case("inf") {
            return Ok(if negative { Self::NEGATIVE_INFINITY } else { Self::INFINITY });
        }
        let (mantissa, exponent) = unsigned.split_once(['e', 'E']).unwrap_or((unsigned, "0"));
        let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
        let digits = [whole, fraction].concat();
        if digits.is_empty() || !digits.bytes().all(|c| c.is_ascii_digit()) {
            return Err(invalid());
        }
        let exponent: i128 = exponent.parse().map_err(|_| invalid())?;
        if exponent.unsigned_abs() >= 1 << 30 || fraction.len() >= 1 << 29 {
            return Err(overflow());
        }
        Self::from_digits(negative, &digits, fraction.len() as i32 - exponent as i32)
    }
}

impl fmt::Display for Numeric {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let sign = if self.signum() < 0 { "-" } else { "" };
        let scale = self.scale() as usize;
        match self.unscaled_digits() {
            None if self.is_nan() => f.write_str("NaN"),
            None => write!(f, "{sign}Infinity"),
            Some(digits) if scale == 0 => write!(f, "{sign}{digits}"),
            Some(digits) if scale >= digits.len() => write!(f, "{sign}0.{digits:0>scale$}"),
            Some(digits) => {
                let (whole, fraction) = digits.split_at(digits.len() - scale);
                write!(f, "{sign}{whole}.{fraction}")
            }
        }
    }
}

impl fmt::Debug for Numeric {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}
