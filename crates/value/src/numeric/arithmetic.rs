//! Arithmetic and rounding, with the scales that PostgreSQL gives its results.

use num_bigint::BigInt;
use num_traits::Signed;

use super::{
    MAX_INEXACT_SCALE, MAX_SCALE, MIN_SIGNIFICANT_DIGITS, Numeric, big_power_of_ten, shifted,
};
use crate::{Result, SqlError};

#[derive(Clone, Copy)]
pub(crate) enum Rounding {
    HalfAwayFromZero,
    TowardZero,
    Floor,
    Ceiling,
}

impl Rounding {
    /// Serves both `i128` and `BigInt`.
    pub(super) fn divide<T: Signed + Ord + Clone>(self, dividend: T, divisor: T) -> T {
        let quotient = dividend.clone() / divisor.clone();
        let remainder = dividend - quotient.clone() * divisor.clone();
        let sign = remainder.signum() * divisor.signum();
        let away = match self {
            Self::HalfAwayFromZero => remainder.abs() >= divisor.abs() - remainder.abs(),
            Self::TowardZero => false,
            Self::Floor => sign.is_negative(),
            Self::Ceiling => sign.is_positive(),
        };
        if away { quotient + sign } else { quotient }
    }
}

impl Numeric {
    /// These three give `None` unless all fits in 128 bits.
    #[inline]
    pub(crate) fn small_sum(&self, other: &Self) -> Option<Self> {
        let (a, b, scale) = self.aligned(other)?;
        Some(Self::new(a.checked_add(b)?, scale))
    }

    pub(crate) fn small_difference(&self, other: &Self) -> Option<Self> {
        let (a, b, scale) = self.aligned(other)?;
        Some(Self::new(a.checked_sub(b)?, scale))
    }

    #[inline]
    pub(crate) fn small_product(&self, other: &Self) -> Option<Self> {
        let ((a, a_scale), (b, b_scale)) = (self.small()?, other.small()?);
        let scale = a_scale.checked_add(b_scale).filter(|&it| i32::from(it) <= MAX_SCALE)?;
        Some(Self::new(super::product(a, b)?, scale))
    }

    #[inline]
    pub fn add(&self, other: &Self) -> Result<Self> {
        if let Some(sum) = self.small_sum(other) {
            return Ok(sum);
        }
        if !self.is_finite() || !other.is_finite() {
            return Ok(Self::from_special(self.special() + other.special()));
        }
        let scale = self.scale().max(other.scale());
        Self::checked(self.big_at(scale) + other.big_at(scale), scale)
    }

    pub fn subtract(&self, other: &Self) -> Result<Self> {
        self.add(&other.negated())
    }

    pub fn negated(&self) -> Self {
        match self.small() {
            Some((unscaled, scale)) if unscaled != i128::MIN => Self::new(-unscaled, scale),
            _ if self.is_finite() => Self::from_big(-self.big(), self.scale() as u16),
            _ => Self::from_special(-self.special()),
        }
    }

    pub fn abs(&self) -> Self {
        if self.signum() < 0 { self.negated() } else { self.clone() }
    }

    pub fn multiply(&self, other: &Self) -> Result<Self> {
        let scale = self.scale() + other.scale();
        if let Some(product) = self.small_product(other) {
            return Ok(product);
        }
        if !self.is_finite() || !other.is_finite() {
            return Ok(Self::from_special(self.special() * other.special()));
        }
        let excess = big_power_of_ten(scale - MAX_SCALE);
        let product = Rounding::HalfAwayFromZero.divide(self.big() * other.big(), excess);
        Self::checked(product, scale.min(MAX_SCALE))
    }

    /// `self + a * b` without rounding or limits, for a sum of squares that no client will see.
    pub(crate) fn plus_product(&self, a: &Self, b: &Self) -> Result<Self> {
        let scale = self.scale().max(a.scale() + b.scale());
        if scale <= MAX_SCALE || !(self.is_finite() && a.is_finite() && b.is_finite()) {
            return self.add(&a.multiply(b)?);
        }
        let product = a.big() * b.big() * big_power_of_ten(scale - a.scale() - b.scale());
        Ok(Self::from_big(self.big_at(scale) + product, scale as u16))
    }

    /// Gives at least 16 significant digits. PostgreSQL estimates where they start from the leading
    /// digits in base 10,000, so the scale moves in steps of four.
    pub fn divide(&self, divisor: &Self) -> Result<Self> {
        let ((weight, first), (divisor_weight, divisor_first)) =
            (self.leading(), divisor.leading());
        let quotient_weight = weight - divisor_weight - i32::from(first <= divisor_first);
        let scale = (MIN_SIGNIFICANT_DIGITS - 4 * quotient_weight)
            .max(self.scale())
            .max(divisor.scale())
            .min(MAX_INEXACT_SCALE);
        self.divide_to(divisor, scale, Rounding::HalfAwayFromZero)
    }

    pub(crate) fn divide_to(&self, divisor: &Self, scale: i32, rounding: Rounding) -> Result<Self> {
        if divisor.is_zero() && !self.is_nan() {
            return Err(SqlError::division_by_zero());
        }
        let shift = scale + divisor.scale() - self.scale();
        if let (Some((a, _)), Some((b, _))) = (self.small(), divisor.small())
            && let Some(a) = shifted(a, shift)
            && a.min(b) != i128::MIN
        {
            return Ok(Self::new(rounding.divide(a, b), scale as u16));
        }
        if !self.is_finite() || !divisor.is_finite() {
            return Ok(Self::from_special(self.special() / divisor.special()));
        }
        let dividend = self.big() * big_power_of_ten(shift);
        Self::checked(rounding.divide(dividend, divisor.big() * big_power_of_ten(-shift)), scale)
    }

    pub fn remainder(&self, divisor: &Self) -> Result<Self> {
        let quotient = self.divide_to(divisor, 0, Rounding::TowardZero)?;
        match (quotient.is_finite(), divisor.is_finite()) {
            (false, _) => Ok(Self::NAN),
            (true, false) => Ok(self.clone()),
            (true, true) => self.subtract(&quotient.multiply(divisor)?),
        }
    }

    /// Keeps `scale` digits after the point, adding zeros if need be. A negative scale rounds to
    /// tens, hundreds and so on.
    pub(crate) fn round(&self, scale: i32, rounding: Rounding) -> Result<Self> {
        if !self.is_finite() || scale == self.scale() {
            return Ok(self.clone());
        }
        let dropped = self.scale() - scale;
        if let (Some((unscaled, _)), 0..=MAX_SCALE) = (self.small(), scale) {
            let rounded = match dropped {
                ..0 => shifted(unscaled, -dropped),
                _ => shifted(1, dropped).map(|divisor| rounding.divide(unscaled, divisor)),
            };
            if let Some(rounded) = rounded {
                return Ok(Self::new(rounded, scale as u16));
            }
        }
        let widened: BigInt = self.big() * big_power_of_ten(-dropped);
        Self::checked(rounding.divide(widened, big_power_of_ten(dropped)), scale)
    }

    /// The position and value of the first digit in base 10,000.
    pub(super) fn leading(&self) -> (i32, i128) {
        if self.is_zero() || !self.is_finite() {
            return (0, 0);
        }
        let weight = (self.magnitude() - 1).div_euclid(4);
        let below = 4 * weight + self.scale();
        let first = match (self.small(), below) {
            (Some((unscaled, _)), ..0) => shifted(unscaled, -below),
            (Some((unscaled, _)), _) => shifted(1, below).map(|divisor| unscaled / divisor),
            (None, _) => (self.big() / big_power_of_ten(below)).try_into().ok(),
        };
        (weight, first.unwrap_or(0).abs())
    }

    /// Beside an infinity or NaN only the sign of a number matters, and floats know the rules.
    pub(super) fn special(&self) -> f64 {
        match self.signum() as f64 {
            _ if self.is_nan() => f64::NAN,
            sign if self.is_finite() => sign,
            sign => sign * f64::INFINITY,
        }
    }

    pub(super) fn from_special(float: f64) -> Self {
        match float {
            f64::INFINITY => Self::INFINITY,
            f64::NEG_INFINITY => Self::NEGATIVE_INFINITY,
            _ if float.is_nan() => Self::NAN,
            _ => (float as i64).into(),
        }
    }
}
