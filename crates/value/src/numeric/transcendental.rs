//! Roots, logarithms and powers of numerics.
//!
//! Each function first picks the scale of its result from a floating-point estimate, by
//! PostgreSQL's rules, then works in fixed point with guard digits to spare and rounds once.

use std::f64::consts::{LN_10, LOG10_E};

use num_bigint::BigInt;
use num_traits::{Signed, Zero};

use super::Rounding::{HalfAwayFromZero, TowardZero};
use super::{
    MAX_INEXACT_SCALE, MAX_WHOLE_DIGITS, MIN_SIGNIFICANT_DIGITS, Numeric, big_power_of_ten,
    overflow,
};
use crate::work::{foresee, too_much_work};
use crate::{Result, SqlError, SqlState};

const GUARD_DIGITS: i32 = 24;

/// Working to more digits than these would take seconds.
const MOST_LOG_DIGITS: i32 = 4000;
const MOST_POWER_DIGITS: i32 = 50_000;
const MOST_EXACT_POWER_BITS: u64 = 1 << 20;

/// Beyond this, `exp` overflows or vanishes.
const MAX_EXPONENT: f64 = 6000.0;

impl Numeric {
    pub(crate) fn sqrt(&self) -> Result<Self> {
        self.sqrt_to(result_scale(2 * self.leading().0 + 1, self.scale()))
    }

    pub(crate) fn sqrt_to(&self, scale: i32) -> Result<Self> {
        if self.signum() < 0 {
            return Err(negative_root());
        } else if !self.is_finite() {
            return Ok(self.clone());
        }
        Self::from_fixed(self.fixed(2 * (scale + 1)).sqrt(), scale + 1, scale)
    }

    pub(crate) fn exp(&self) -> Result<Self> {
        if !self.is_finite() {
            return Ok(Self::from_special(self.special().exp()));
        }
        let estimate = self.to_float();
        let weight = (estimate * LOG10_E).clamp(-2000.0, 2000.0) as i32;
        let scale = result_scale(weight, self.scale());
        if estimate.abs() >= MAX_EXPONENT {
            return if estimate > 0.0 { Err(overflow()) } else { Ok(Self::new(0, scale as u16)) };
        }
        let working = scale + (estimate * LOG10_E).max(0.0) as i32 + GUARD_DIGITS;
        foresee_series(working)?;
        Self::from_fixed(fixed_exp(self.fixed(working), working), working, scale)
    }

    pub(crate) fn ln(&self) -> Result<Self> {
        check_logarithm(self.special())?;
        if !self.is_finite() {
            return Ok(self.clone());
        }
        let scale = result_scale(self.ln_weight()?, self.scale());
        foresee_series(scale)?;
        Self::from_fixed(self.fixed_ln(scale + GUARD_DIGITS), scale + GUARD_DIGITS, scale)
    }

    pub(crate) fn log(&self, base: &Self) -> Result<Self> {
        if self.is_nan() || base.is_nan() {
            return Ok(Self::NAN);
        }
        check_logarithm(base.special().min(self.special()))?;
        if !self.is_finite() || !base.is_finite() {
            return Ok(Self::from_special(self.special() / base.special()));
        }
        let base_weight = base.ln_weight()?;
        let weight = self.ln_weight()? - base_weight;
        let scale = result_scale(weight, self.scale().max(base.scale()));
        let working = scale + weight.max(0) + (-base_weight).max(0) + GUARD_DIGITS;
        if working > MOST_LOG_DIGITS {
            return Err(too_much_work("log"));
        }
        foresee_series(working)?;
        let divisor = base.fixed_ln(working);
        if divisor.is_zero() {
            return Err(SqlError::division_by_zero());
        }
        let dividend = self.fixed_ln(working) * big_power_of_ten(scale);
        Self::checked(HalfAwayFromZero.divide(dividend, divisor), scale)
    }

    pub(crate) fn power(&self, exponent: &Self) -> Result<Self> {
        let whole = exponent.round(0, TowardZero)?;
        if !self.is_nan() && !exponent.is_nan() {
            check_power(self.special(), exponent.special(), whole == *exponent)?;
        }
        if !self.is_finite() || !exponent.is_finite() {
            // As a float, a huge exponent would always be even.
            let is_odd = exponent.is_finite() && whole.big().bit(0);
            let power = self.to_float().powf(exponent.to_float());
            return Ok(Self::from_special(if is_odd {
                power.copysign(self.special())
            } else {
                power
            }));
        }
        let negative = self.signum() < 0 && whole.big().bit(0);
        let small = whole.to_int().and_then(|int| i32::try_from(int).ok());
        let magnitude = match small.filter(|_| whole == *exponent) {
            Some(exponent) => self.abs().integer_power(exponent)?,
            None if self.is_zero() => Self::new(0, MIN_SIGNIFICANT_DIGITS as u16),
            None => self.abs().real_power(exponent)?,
        };
        Ok(if negative { magnitude.negated() } else { magnitude })
    }

    fn integer_power(&self, exponent: i32) -> Result<Self> {
        let scale = result_scale(0, self.scale());
        let count = exponent.unsigned_abs();
        if self.is_zero() {
            return Self::from(i64::from(exponent == 0)).round(scale, HalfAwayFromZero);
        }
        let weight = self.ln_estimate() * LOG10_E * f64::from(exponent);
        if weight > f64::from(MAX_WHOLE_DIGITS) {
            return Err(overflow());
        } else if weight < f64::from(-scale - 2) {
            return Ok(Self::new(0, scale as u16));
        }
        // By repeated squaring, with enough digits for the small numbers on the way to an inverse.
        let working = scale + 2 * weight.abs() as i32 + GUARD_DIGITS;
        foresee_series(working)?;
        if working > MOST_POWER_DIGITS {
            // The exact power needs only one division, so it can afford more digits.
            if exponent < 0 || self.big().bits() * u64::from(count) > MOST_EXACT_POWER_BITS {
                return Err(too_much_work("power"));
            }
            let exact = self.big().pow(count) * big_power_of_ten(scale);
            return Self::from_fixed(exact, self.scale() * exponent + scale, scale);
        }
        let one = big_power_of_ten(working);
        let (base, mut result) = (self.fixed(working), one.clone());
        for bit in (0..u32::BITS - count.leading_zeros()).rev() {
            result = &result * &result / &one;
            if count >> bit & 1 == 1 {
                result = result * &base / &one;
            }
        }
        let result = if exponent < 0 { &one * &one / result } else { result };
        Self::from_fixed(result, working, scale)
    }

    fn real_power(&self, exponent: &Self) -> Result<Self> {
        let estimate = self.ln_estimate() * exponent.to_float();
        if estimate >= MAX_EXPONENT {
            return Err(overflow());
        } else if estimate < -MAX_EXPONENT * 1.003 {
            return Ok(Self::new(0, MAX_INEXACT_SCALE as u16));
        }
        // PostgreSQL estimates to eight digits, which decides the scale near a power of ten.
        let unit = 10f64.powi((8 - self.ln_weight()?).min(300));
        let rough = ((self.ln_estimate() * unit).round() * exponent.to_float()).round() / unit;
        let weight = (if rough.is_finite() { rough } else { estimate } * LOG10_E) as i32;
        let scale = result_scale(weight, self.scale().max(exponent.scale()));
        let working = scale + weight.max(0) + exponent.magnitude().clamp(0, 2000) + GUARD_DIGITS;
        foresee_series(working)?;
        let product = self.fixed_ln(working) * exponent.big() / big_power_of_ten(exponent.scale());
        if product.abs() > big_power_of_ten(working + 4) {
            return Err(overflow());
        }
        Self::from_fixed(fixed_exp(product, working), working, scale)
    }

    /// Roughly the natural logarithm, even of numbers that are too large for a float.
    fn ln_estimate(&self) -> f64 {
        let float = self.to_float();
        if (0.5..2.0).contains(&float) {
            self.subtract(&Self::ONE).map_or(0.0, |excess| excess.to_float().ln_1p())
        } else if float.is_normal() {
            float.ln()
        } else {
            f64::from(self.magnitude()) * LN_10
        }
    }

    /// The power of ten of the logarithm's first digit.
    fn ln_weight(&self) -> Result<i32> {
        let distance = self.subtract(&Self::ONE)?.abs();
        Ok(match distance {
            _ if distance.is_zero() => 0,
            _ if distance <= Self::new(1, 1) => distance.magnitude() - 1,
            _ => self.ln_estimate().abs().log10() as i32,
        })
    }

    /// This number times `10^digits`, truncated.
    fn fixed(&self, digits: i32) -> BigInt {
        self.big_at(digits) / big_power_of_ten(self.scale() - digits)
    }

    fn from_fixed(fixed: BigInt, digits: i32, scale: i32) -> Result<Self> {
        Self::checked(HalfAwayFromZero.divide(fixed, big_power_of_ten(digits - scale)), scale)
    }

    /// The logarithm times `10^digits`.
    fn fixed_ln(&self, digits: i32) -> BigInt {
        let tens = self.magnitude() - 1;
        let mantissa = fixed_ln(self.fixed(digits - tens), digits);
        mantissa + fixed_ln(big_power_of_ten(digits + 1), digits) * tens
    }
}

/// For a fixed-point number from 1 to 10: square roots bring it near 1, where the series for
/// `2 atanh((x - 1) / (x + 1))` converges quickly.
fn fixed_ln(mut x: BigInt, digits: i32) -> BigInt {
    const ROOTS: u32 = 8;
    let one = big_power_of_ten(digits);
    for _ in 0..ROOTS {
        x = (x * &one).sqrt();
    }
    let mut power = (&x - &one) * &one / (&x + &one);
    let square = &power * &power / &one;
    let (mut sum, mut divisor) = (BigInt::zero(), 1u32);
    while !power.is_zero() {
        sum += &power / divisor;
        (power, divisor) = (power * &square / &one, divisor + 2);
    }
    sum << (ROOTS + 1)
}

/// Taylor's series for a small fraction of `x`, squared back up.
fn fixed_exp(x: BigInt, digits: i32) -> BigInt {
    const HALVINGS: u32 = 20;
    let one = big_power_of_ten(digits);
    let x = x / (1u32 << HALVINGS);
    let (mut sum, mut term, mut index) = (BigInt::zero(), one.clone(), 1u32);
    while !term.is_zero() {
        sum += &term;
        (term, index) = (term * &x / &one / index, index + 1);
    }
    (0..HALVINGS).fold(sum, |sum, _| &sum * &sum / &one)
}

/// A series needs a term for every few digits, and each term works on them all.
fn foresee_series(digits: i32) -> Result<()> {
    foresee((digits.max(0) as usize).pow(2))
}

fn result_scale(weight: i32, input_scale: i32) -> i32 {
    (MIN_SIGNIFICANT_DIGITS - weight).max(input_scale).clamp(0, MAX_INEXACT_SCALE)
}

pub(crate) fn negative_root() -> SqlError {
    let message = "cannot take square root of a negative number";
    SqlError::new(SqlState::INVALID_ARGUMENT_FOR_POWER_FUNCTION, message)
}

pub(crate) fn check_logarithm(argument: f64) -> Result<()> {
    let what = match argument {
        0.0 => "zero",
        ..0.0 => "a negative number",
        _ => return Ok(()),
    };
    let message = format!("cannot take logarithm of {what}");
    Err(SqlError::new(SqlState::INVALID_ARGUMENT_FOR_LOGARITHM, message))
}

pub(crate) fn check_power(base: f64, exponent: f64, exponent_is_whole: bool) -> Result<()> {
    let message = if base == 0.0 && exponent < 0.0 {
        "zero raised to a negative power is undefined"
    } else if base < 0.0 && !exponent_is_whole {
        "a negative number raised to a non-integer power yields a complex result"
    } else {
        return Ok(());
    };
    Err(SqlError::new(SqlState::INVALID_ARGUMENT_FOR_POWER_FUNCTION, message))
}
