//! Exact decimal numbers: an integer, and a scale that says how many of its digits follow the point.
//!
//! Invariant: the integer is on the heap only when it does not fit an `i128`, so money never
//! allocates. Each operation tries checked `i128` arithmetic first and falls back on big integers;
//! nothing is ever rounded except where PostgreSQL rounds. The scale is visible (1.50 prints both
//! digits) but plays no part in comparisons.

mod arithmetic;
mod decimal;
mod transcendental;

use std::cmp::Ordering;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use num_bigint::{BigInt, Sign};
use num_traits::{ToPrimitive, Zero};
use serde::{Deserialize, Serialize};

pub(crate) use self::arithmetic::Rounding;
pub(crate) use self::decimal::Digits;
pub(crate) use self::transcendental::{check_logarithm, check_power, negative_root};
use crate::{Result, SqlError};

/// PostgreSQL's limits on the digits after and before the point.
const MAX_SCALE: i32 = 16_383;
const MAX_WHOLE_DIGITS: i32 = 131_072;

/// The most digits after the point that an inexact operation works out.
const MAX_INEXACT_SCALE: i32 = 1000;

/// An inexact result has at least as many significant digits as a double.
const MIN_SIGNIFICANT_DIGITS: i32 = 16;

#[derive(Clone, Deserialize, Serialize)]
pub struct Numeric(Repr);

#[derive(Clone, Deserialize, Serialize)]
enum Repr {
    /// An `i128` in halves, because its alignment would add a third to every `Value`.
    Small {
        high: i64,
        low: u64,
        scale: u16,
    },
    Big {
        unscaled: Arc<BigInt>,
        scale: u16,
    },
    NegativeInfinity,
    Infinity,
    NaN,
}

impl Numeric {
    pub const ZERO: Self = Self::new(0, 0);
    pub const ONE: Self = Self::new(1, 0);
    pub const NAN: Self = Self(Repr::NaN);
    pub const INFINITY: Self = Self(Repr::Infinity);
    pub const NEGATIVE_INFINITY: Self = Self(Repr::NegativeInfinity);

    /// The number `unscaled / 10^scale`.
    #[inline]
    pub const fn new(unscaled: i128, scale: u16) -> Self {
        Self(Repr::Small { high: (unscaled >> 64) as i64, low: unscaled as u64, scale })
    }

    pub(crate) fn from_big(unscaled: BigInt, scale: u16) -> Self {
        match unscaled.to_i128() {
            Some(small) => Self::new(small, scale),
            None => Self(Repr::Big { unscaled: Arc::new(unscaled), scale }),
        }
    }

    /// The number `unscaled / 10^scale` for any scale, if it is within PostgreSQL's limits.
    fn checked(unscaled: BigInt, scale: i32) -> Result<Self> {
        // A bit is worth at most 0.302 digits, which usually spares us counting them.
        let too_large = unscaled.bits() as i64 * 302 / 1000 - i64::from(scale)
            >= MAX_WHOLE_DIGITS.into()
            && !unscaled.is_zero()
            && digit_count(&unscaled) - scale > MAX_WHOLE_DIGITS;
        match scale {
            _ if too_large || scale > MAX_SCALE => Err(overflow()),
            0.. => Ok(Self::from_big(unscaled, scale as u16)),
            _ if unscaled.is_zero() => Ok(Self::ZERO),
            _ => Ok(Self::from_big(unscaled * big_power_of_ten(-scale), 0)),
        }
    }

    /// The unscaled value and the scale, unless the number is huge or not finite.
    #[inline]
    pub(crate) fn small(&self) -> Option<(i128, u16)> {
        match self.0 {
            Repr::Small { high, low, scale } => {
                Some((i128::from(high) << 64 | i128::from(low), scale))
            }
            _ => None,
        }
    }

    /// The unscaled value of a finite number.
    pub(crate) fn big(&self) -> BigInt {
        match &self.0 {
            Repr::Big { unscaled, .. } => BigInt::clone(unscaled),
            _ => self.small().map_or(0, |(unscaled, _)| unscaled).into(),
        }
    }

    /// The unscaled value at a scale that is no less than this number's.
    fn big_at(&self, scale: i32) -> BigInt {
        self.big() * big_power_of_ten(scale - self.scale())
    }

    /// This number times `10^scale`, if that is a whole number and fits.
    pub fn unscaled_at(&self, scale: u16) -> Option<i128> {
        if let Some((unscaled, own)) = self.small().filter(|it| it.1 <= scale)
            && let Some(unscaled) = shifted(unscaled, (scale - own).into())
        {
            return Some(unscaled);
        }
        let rescaled = self.round(scale.into(), Rounding::TowardZero).ok()?;
        rescaled.small().filter(|_| rescaled == *self).map(|(unscaled, _)| unscaled)
    }

    /// How many digits follow the point.
    #[inline]
    pub fn scale(&self) -> i32 {
        match self.0 {
            Repr::Small { scale, .. } | Repr::Big { scale, .. } => scale.into(),
            _ => 0,
        }
    }

    pub fn is_finite(&self) -> bool {
        matches!(self.0, Repr::Small { .. } | Repr::Big { .. })
    }

    pub fn is_nan(&self) -> bool {
        matches!(self.0, Repr::NaN)
    }

    pub fn is_zero(&self) -> bool {
        matches!(self.0, Repr::Small { high: 0, low: 0, .. })
    }

    /// -1, 0 or 1. NaN counts as positive, as it does in sorting.
    pub fn signum(&self) -> i64 {
        match &self.0 {
            _ if self.is_zero() => 0,
            Repr::Small { high: ..0, .. } | Repr::NegativeInfinity => -1,
            Repr::Big { unscaled, .. } if unscaled.sign() == Sign::Minus => -1,
            _ => 1,
        }
    }

    /// The same number without trailing zeros after the point.
    pub(crate) fn trimmed(&self) -> Self {
        if let Some((mut unscaled, mut scale)) = self.small() {
            while scale > 0 && unscaled % 10 == 0 {
                (unscaled, scale) = (unscaled / 10, scale - 1);
            }
            return Self::new(unscaled, scale);
        }
        let Some(Digits { digits, exponent, .. }) = self.digits() else { return self.clone() };
        let needed = (digits.len() as i32 - exponent).max(0);
        Self::from_big(self.big() / big_power_of_ten(self.scale() - needed), needed as u16)
    }

    /// How many digits precede the point: 2 for 12.3, 0 for 0.5, -1 for 0.05. Not for zero.
    fn magnitude(&self) -> i32 {
        let digits = match self.small() {
            Some((unscaled, _)) => unscaled.unsigned_abs().checked_ilog10().unwrap_or(0) as i32 + 1,
            None => digit_count(&self.big()),
        };
        digits - self.scale()
    }

    /// Whether it is plain that [`Numeric::constrain`] would leave it as it is.
    #[inline]
    pub(crate) fn fits(&self, precision: i32, scale: i32) -> bool {
        self.small().zip(power_of_ten(precision)).is_some_and(|((unscaled, own), beyond)| {
            i32::from(own) == scale && unscaled.unsigned_abs() < beyond.unsigned_abs()
        })
    }

    /// Rounds to fit `numeric(precision, scale)`.
    pub(crate) fn constrain(&self, precision: i32, scale: i32) -> Result<Self> {
        let rounded = self.round(scale, Rounding::HalfAwayFromZero)?;
        let whole = precision - scale;
        let problem = if rounded.is_nan() || rounded.is_zero() {
            return Ok(rounded);
        } else if !rounded.is_finite() {
            "cannot hold an infinite value".to_owned()
        } else if rounded.magnitude() <= whole {
            return Ok(rounded);
        } else if whole == 0 {
            "must round to an absolute value less than 1".to_owned()
        } else {
            format!("must round to an absolute value less than 10^{whole}")
        };
        Err(SqlError::out_of_range("numeric field overflow")
            .with_detail(format!("A field with precision {precision}, scale {scale} {problem}.")))
    }

    #[inline]
    pub(crate) fn heap_size(&self) -> usize {
        if let Repr::Big { unscaled, .. } = &self.0 { unscaled.bits() as usize / 8 } else { 0 }
    }

    /// Both unscaled values at the larger scale, if they fit.
    #[inline]
    fn aligned(&self, other: &Self) -> Option<(i128, i128, u16)> {
        let ((a, a_scale), (b, b_scale)) = (self.small()?, other.small()?);
        Some(match a_scale.cmp(&b_scale) {
            Ordering::Equal => (a, b, a_scale),
            Ordering::Less => (shifted(a, (b_scale - a_scale).into())?, b, b_scale),
            Ordering::Greater => (a, shifted(b, (a_scale - b_scale).into())?, a_scale),
        })
    }

    fn rank(&self) -> u8 {
        match self.0 {
            Repr::NegativeInfinity => 0,
            Repr::Small { .. } | Repr::Big { .. } => 1,
            Repr::Infinity => 2,
            Repr::NaN => 3,
        }
    }
}

fn overflow() -> SqlError {
    SqlError::out_of_range("value overflows numeric format")
}

/// `value * 10^digits`, unless that overflows or `digits` is negative.
#[inline]
fn shifted(value: i128, digits: i32) -> Option<i128> {
    product(value, power_of_ten(digits)?)
}

#[inline(always)]
fn product(a: i128, b: i128) -> Option<i128> {
    match (i64::try_from(a), i64::try_from(b)) {
        // One instruction, where a checked product takes dozens.
        (Ok(a), Ok(b)) => Some(i128::from(a) * i128::from(b)),
        _ => a.checked_mul(b),
    }
}

#[inline]
fn power_of_ten(digits: i32) -> Option<i128> {
    static POWERS: [i128; 39] = {
        let (mut powers, mut at) = ([1; 39], 1);
        while at < powers.len() {
            powers[at] = 10 * powers[at - 1];
            at += 1;
        }
        powers
    };
    POWERS.get(usize::try_from(digits).ok()?).copied()
}

fn big_power_of_ten(digits: i32) -> BigInt {
    BigInt::from(10).pow(digits.max(0) as u32)
}

fn digit_count(value: &BigInt) -> i32 {
    value.magnitude().to_string().len() as i32
}

impl From<i64> for Numeric {
    fn from(int: i64) -> Self {
        Self::new(int.into(), 0)
    }
}

impl Ord for Numeric {
    fn cmp(&self, other: &Self) -> Ordering {
        if let Some((a, b, _)) = self.aligned(other) {
            return a.cmp(&b);
        }
        let scale = self.scale().max(other.scale());
        self.rank().cmp(&other.rank()).then_with(|| self.big_at(scale).cmp(&other.big_at(scale)))
    }
}

impl PartialOrd for Numeric {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Numeric {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Numeric {}

impl Hash for Numeric {
    fn hash<H: Hasher>(&self, state: &mut H) {
        let trimmed = self.trimmed();
        match trimmed.small() {
            Some(parts) => parts.hash(state),
            None => trimmed.big().hash(state),
        }
    }
}
