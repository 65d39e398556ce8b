//! Floats as text: the fewest digits that read back as the same float.

use std::fmt::LowerExp;
use std::io::Write;
use std::str::FromStr;

use super::trim_space;
use crate::{Result, SqlError, Type};

pub(crate) trait Float: Copy + FromStr + Into<f64> + LowerExp + PartialEq {
    /// From this many digits before the point, a number is written with an exponent.
    const DIGITS: i32;
    const MANTISSA_BITS: u32;
}

impl Float for f32 {
    const DIGITS: i32 = f32::DIGITS as i32;
    const MANTISSA_BITS: u32 = f32::MANTISSA_DIGITS;
}

impl Float for f64 {
    const DIGITS: i32 = f64::DIGITS as i32;
    const MANTISSA_BITS: u32 = f64::MANTISSA_DIGITS;
}

pub(crate) fn parse_float<F: Float>(input: &str, of: Type) -> Result<F> {
    let text = trim_space(input);
    let float: F = text.parse().map_err(|_| match is_hexadecimal(text) {
        true => SqlError::unsupported("a hexadecimal floating-point number"),
        false => SqlError::invalid_syntax(of, input),
    })?;
    let mut mantissa = text.bytes().take_while(|c| !c.eq_ignore_ascii_case(&b'e'));
    let extreme = float.into().is_infinite() || float.into() == 0.0;
    if extreme && mantissa.any(|c| matches!(c, b'1'..=b'9')) {
        return Err(SqlError::out_of_range(format!("\"{text}\" is out of range for type {of}")));
    }
    Ok(float)
}

/// PostgreSQL reads floats as C does, so also ones like `0x1.8p3`.
fn is_hexadecimal(text: &str) -> bool {
    let text = text.strip_prefix(['+', '-']).unwrap_or(text);
    let Some(number) = text.strip_prefix("0x").or(text.strip_prefix("0X")) else { return false };
    let (mantissa, exponent) = number.split_once(['p', 'P']).unwrap_or((number, "0"));
    let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    whole.len() + fraction.len() > 0
        && whole.bytes().chain(fraction.bytes()).all(|c| c.is_ascii_hexdigit())
        && exponent.parse::<i64>().is_ok()
}

pub(super) fn write_float<F: Float>(float: F, out: &mut Vec<u8>) {
    let wide: f64 = float.into();
    if wide.is_nan() {
        return out.extend_from_slice(b"NaN");
    }
    out.extend(wide.is_sign_negative().then_some(b'-'));
    if wide.is_infinite() {
        return out.extend_from_slice(b"Infinity");
    }
    let (digits, exponent) = shortest(float);
    let (first, rest) = digits.split_at(1);
    let whole = exponent.unsigned_abs() as usize;
    let _ = match exponent {
        -4..0 => write!(out, "0.{first:0>whole$}{rest}"),
        0.. if exponent < F::DIGITS && whole >= rest.len() => write!(out, "{first}{rest:0<whole$}"),
        0.. if exponent < F::DIGITS => write!(out, "{first}{}.{}", &rest[..whole], &rest[whole..]),
        _ if rest.is_empty() => write!(out, "{first}e{exponent:+03}"),
        _ => write!(out, "{first}.{rest}e{exponent:+03}"),
    };
}

/// The digits, and the power of ten of the first. Rust will settle for a decimal that lies exactly
/// halfway to the next float, trusting the reader to round to even; PostgreSQL adds digits instead.
/// It also picks the even digit when two are equally near, as Rust does only for a given precision.
fn shortest<F: Float>(float: F) -> (String, i32) {
    let mut precision = split(&format!("{float:e}")).0.len() - 1;
    loop {
        let text = format!("{float:.precision$e}");
        let (digits, exponent) = split(&text);
        let reads_back = text.parse::<F>().is_ok_and(|read| read == float);
        if reads_back && !is_halfway(float, &digits, exponent) {
            return (digits, exponent);
        }
        precision += 1;
    }
}

fn split(scientific: &str) -> (String, i32) {
    let (mantissa, exponent) = scientific.split_once('e').unwrap_or((scientific, "0"));
    (mantissa.replace(['-', '.'], ""), exponent.parse().unwrap_or(0))
}

/// Only among whole numbers can a short decimal be exactly halfway between two floats.
fn is_halfway<F: Float>(float: F, digits: &str, exponent: i32) -> bool {
    let halfway = || {
        let exact = float.into().abs() as u128;
        let half_gap = 1u128 << exact.checked_ilog2()?.checked_sub(F::MANTISSA_BITS)?;
        let zeros = (exponent + 1 - digits.len() as i32).try_into().ok()?;
        let decimal = digits.parse::<u128>().ok()?.checked_mul(10u128.checked_pow(zeros)?)?;
        Some(decimal.abs_diff(exact) == half_gap)
    };
    halfway() == Some(true)
}
