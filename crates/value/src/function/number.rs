//! Arithmetic. Every overflow is an error, never a wrapped or infinite result.

use std::f64::consts::PI;

use super::comparison::pairs;
use super::define::{Body, Definition, SqlType, Table, sql};
use crate::cast::{check_float, narrow};
use crate::numeric::Rounding::{Ceiling, Floor, HalfAwayFromZero, TowardZero};
use crate::numeric::{Rounding, check_logarithm, check_power, negative_root};
use crate::overload::Parameter;
use crate::work::{MOST_STEPS, foresee, too_much_work};
use crate::{Numeric, Result, SqlError, SqlState, Type, Value};

const FIRST_OVERFLOWING_FACTORIAL: i64 = 32_178;

pub(super) fn define(table: &mut Table) {
    define_integers::<sql::int2>(table);
    define_integers::<sql::int4>(table);
    define_integers::<sql::int8>(table);
    define_float_operators(table);
    define_floats(table);
    define_numerics(table);
    functions! {
        table, _, _;
        "-" | "pg_wal_lsn_diff"(a: pg_lsn, b: pg_lsn) -> numeric = Numeric::new(i128::from(a) - i128::from(b), 0);
        "gcd"(a: int4, b: int4) -> int4 = narrow(gcd(a, b).try_into().ok(), Type::INT4)?;
        "gcd"(a: int8, b: int8) -> int8 = narrow(gcd(a, b).try_into().ok(), Type::INT8)?;
        "lcm"(a: int4, b: int4) -> int4 = narrow(lcm(a, b), Type::INT4)?;
        "lcm"(a: int8, b: int8) -> int8 = narrow(lcm(a, b), Type::INT8)?;
        "<<"(a: int2, by: int4) -> int2 = i32::from((a as i32).wrapping_shl(by as u32) as i16);
        "<<"(a: int4, by: int4) -> int4 = (a as i32).wrapping_shl(by as u32);
        "<<"(a: int8, by: int4) -> int8 = a.wrapping_shl(by as u32);
        ">>"(a: int2, by: int4) -> int2 = (a as i32).wrapping_shr(by as u32);
        ">>"(a: int4, by: int4) -> int4 = (a as i32).wrapping_shr(by as u32);
        ">>"(a: int8, by: int4) -> int8 = a.wrapping_shr(by as u32);
    }
}

/// The operators whose result has the type `Int`.
fn define_integers<Int: for<'a> SqlType<Rust<'a> = i64>>(table: &mut Table) {
    #[inline]
    fn checked<Int: SqlType>(result: Option<i64>) -> Result<Value> {
        narrow(result, Int::PARAMETER.bind(Type::INT8, Type::INT8))
    }

    functions! {
        table, _, _;
        "+"(a: Int, b: Int) -> Int = checked::<Int>(a.checked_add(b))?;
        "-"(a: Int, b: Int) -> Int = checked::<Int>(a.checked_sub(b))?;
        "*"(a: Int, b: Int) -> Int = checked::<Int>(a.checked_mul(b))?;
        "/"(a: Int, b: Int) -> Int = checked::<Int>(a.checked_div(nonzero(b)?))?;
        "%" | "mod"(a: Int, b: Int) -> Int = a.wrapping_rem(nonzero(b)?);
        "&"(a: Int, b: Int) -> Int = a & b;
        "|"(a: Int, b: Int) -> Int = a | b;
        "#"(a: Int, b: Int) -> Int = a ^ b;
        "~"(a: Int) -> Int = !a;
        "+"(a: Int) -> Int = a;
        "-"(a: Int) -> Int = checked::<Int>(a.checked_neg())?;
        "@" | "abs"(a: Int) -> Int = checked::<Int>(a.checked_abs())?;
    }
    // The four basic operators also take a narrower integer on either side.
    for ([left, right], wider) in pairs(&[Type::INT2, Type::INT4, Type::INT8]) {
        if left != right && Parameter::Of(wider) == Int::PARAMETER {
            for name in ["+", "-", "*", "/"] {
                let same = table.named(name).iter().find(|d| d.parameters == [Int::PARAMETER; 2]);
                let body = same.expect("it was defined above").body;
                table.add(Definition::widening(name, [left, right], wider, wider, body));
            }
        }
    }
}

/// The usual case of an operator on integers, for those who can spare the call.
#[derive(Clone, Copy)]
pub struct IntegerOperator {
    arithmetic: Arithmetic,
    /// How many of the 64 bits its result's type lacks.
    spare_bits: u8,
}

/// Arithmetic whose usual case needs no call of its function.
#[derive(Clone, Copy)]
pub(super) enum Operator {
    Integer(IntegerOperator),
    Numeric(fn(&Numeric, &Numeric) -> Option<Numeric>),
}

impl Operator {
    pub(super) fn of(definition: &Definition) -> Option<Operator> {
        match definition.name {
            _ if definition.parameters != [Parameter::Of(Type::NUMERIC); 2] => {
                IntegerOperator::of(definition).map(Operator::Integer)
            }
            "+" => Some(Operator::Numeric(Numeric::small_sum)),
            "-" => Some(Operator::Numeric(Numeric::small_difference)),
            "*" => Some(Operator::Numeric(Numeric::small_product)),
            _ => None,
        }
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Arithmetic {
    Add,
    Subtract,
    Multiply,
    Divide,
    Remainder,
    Negate,
}

impl IntegerOperator {
    fn of(definition: &Definition) -> Option<IntegerOperator> {
        let is_integer = |it: &Parameter| it.concrete().is_some_and(Type::is_integer);
        definition.parameters.iter().all(is_integer).then_some(())?;
        let arithmetic = match (definition.name, definition.parameters.len()) {
            ("+", 2) => Arithmetic::Add,
            ("-", 2) => Arithmetic::Subtract,
            ("*", 2) => Arithmetic::Multiply,
            ("/", 2) => Arithmetic::Divide,
            ("%" | "mod", 2) => Arithmetic::Remainder,
            ("-", 1) => Arithmetic::Negate,
            _ => return None,
        };
        let widths = [(Type::INT2, 48), (Type::INT4, 32), (Type::INT8, 0)];
        let (_, spare_bits) =
            widths.into_iter().find(|it| definition.result == Parameter::Of(it.0))?;
        Some(IntegerOperator { arithmetic, spare_bits })
    }

    pub fn arity(self) -> usize {
        if self.arithmetic == Arithmetic::Negate { 1 } else { 2 }
    }

    /// `None` if the function itself must be called, as for its error.
    #[inline]
    pub fn apply(self, left: i64, right: i64) -> Option<i64> {
        let result = match self.arithmetic {
            Arithmetic::Add => left.checked_add(right),
            Arithmetic::Subtract => left.checked_sub(right),
            Arithmetic::Multiply => left.checked_mul(right),
            Arithmetic::Divide => left.checked_div(right),
            Arithmetic::Remainder => left.checked_rem(right),
            Arithmetic::Negate => left.checked_neg(),
        };
        result.filter(|&it| it << self.spare_bits >> self.spare_bits == it)
    }
}

fn nonzero(divisor: i64) -> Result<i64> {
    if divisor == 0 { Err(SqlError::division_by_zero()) } else { Ok(divisor) }
}

fn gcd(a: i64, b: i64) -> u64 {
    let (mut a, mut b) = (a.unsigned_abs(), b.unsigned_abs());
    while b != 0 {
        (a, b) = (b, a % b);
    }
    a
}

fn lcm(a: i64, b: i64) -> Option<i64> {
    (a.unsigned_abs() / gcd(a, b).max(1)).checked_mul(b.unsigned_abs())?.try_into().ok()
}

fn define_float_operators(table: &mut Table) {
    let operators: [(&str, Body); 4] = [
        ("+", |sides, _| float_operator(sides, |a, b| Ok((a + b, true)))),
        ("-", |sides, _| float_operator(sides, |a, b| Ok((a - b, true)))),
        ("*", |sides, _| float_operator(sides, |a, b| Ok((a * b, a == 0.0 || b == 0.0)))),
        ("/", |sides, _| {
            float_operator(sides, |a, b| match b {
                0.0 if !a.is_nan() => Err(SqlError::division_by_zero()),
                _ => Ok((a / b, a == 0.0 || b.is_infinite())),
            })
        }),
    ];
    for (name, body) in operators {
        for (operands, wider) in pairs(&[Type::FLOAT4, Type::FLOAT8]) {
            table.add(Definition::widening(name, operands, wider, wider, body));
        }
    }
}

/// `operator` also says whether its result may be zero. A `real` result is worked out as a double
/// and then rounded, which for these four operators is the same as working it out directly.
fn float_operator(sides: &[Value], operator: fn(f64, f64) -> Result<(f64, bool)>) -> Result<Value> {
    let (a, b, is_real) = match *sides {
        [Value::Float(a), Value::Float(b)] => (a, b, false),
        [Value::Real(a), Value::Real(b)] => (a.into(), b.into(), true),
        _ => return Err(SqlError::mistyped()),
    };
    let (result, may_be_zero) = operator(a, b)?;
    let result = if is_real { (result as f32).into() } else { result };
    check_float(result, a.is_infinite() || b.is_infinite(), may_be_zero)?;
    Ok(if is_real { Value::Real(result as f32) } else { Value::Float(result) })
}

fn define_floats(table: &mut Table) {
    functions! {
        table, _, context;
        "+"(x: float4) -> float4 = x;
        "-"(x: float4) -> float4 = -x;
        "@" | "abs"(x: float4) -> float4 = x.abs();
        "+"(x: float8) -> float8 = x;
        "-"(x: float8) -> float8 = -x;
        "@" | "abs"(x: float8) -> float8 = x.abs();
        "round"(x: float8) -> float8 = x.round_ties_even();
        "trunc"(x: float8) -> float8 = x.trunc();
        "floor"(x: float8) -> float8 = x.floor();
        "ceil" | "ceiling"(x: float8) -> float8 = x.ceil();
        "sign"(x: float8) -> float8 = f64::from(i8::from(x > 0.0) - i8::from(x < 0.0));
        "|/" | "sqrt"(x: float8) -> float8 = if x < 0.0 { Err(negative_root())? } else { x.sqrt() };
        "||/" | "cbrt"(x: float8) -> float8 = x.cbrt();
        "exp"(x: float8) -> float8 = check_float(x.exp(), x.is_infinite(), x.is_infinite())?;
        "ln"(x: float8) -> float8 = check_logarithm(x).map(|()| x.ln())?;
        "log" | "log10"(x: float8) -> float8 = check_logarithm(x).map(|()| x.log10())?;
        "^" | "power" | "pow"(base: float8, exponent: float8) -> float8 = {
            check_power(base, exponent, exponent.floor() == exponent || exponent.is_nan())?;
            let infinite = base.is_infinite() || exponent.is_infinite();
            check_float(base.powf(exponent), infinite, infinite || base == 0.0)?
        };
        "pi"() -> float8 = PI;
        "degrees"(x: float8) -> float8 = check_float(x / (PI / 180.0), x.is_infinite(), true)?;
        "radians"(x: float8) -> float8 = check_float(x * (PI / 180.0), true, x == 0.0)?;
        "sin"(x: float8) -> float8 = trigonometric(x, f64::sin)?;
        "cos"(x: float8) -> float8 = trigonometric(x, f64::cos)?;
        "tan"(x: float8) -> float8 = trigonometric(x, f64::tan)?;
        "asin"(x: float8) -> float8 = trigonometric(x, f64::asin)?;
        "acos"(x: float8) -> float8 = trigonometric(x, f64::acos)?;
        "cot"(x: float8) -> float8 = trigonometric(x, |x| 1.0 / x.tan())?;
        "sinh"(x: float8) -> float8 = x.sinh();
        "cosh"(x: float8) -> float8 = x.cosh();
        "tanh"(x: float8) -> float8 = x.tanh();
        "atan"(x: float8) -> float8 = x.atan();
        "atan2"(y: float8, x: float8) -> float8 = y.atan2(x);
        volatile "random"() -> float8 = (context.random() >> 11) as f64 / (1u64 << 53) as f64;
        "width_bucket"(x: float8, low: float8, high: float8, count: int4) -> int4 = {
            let [x, low, high] = [x, low, high].map(|x| Numeric::from_float(x, f64::DIGITS as usize));
            width_bucket(&x?, &low?, &high?, count)?
        };
    }
}

fn trigonometric(x: f64, function: fn(f64) -> f64) -> Result<f64> {
    match function(x) {
        y if y.is_nan() && !x.is_nan() => Err(SqlError::out_of_range("input is out of range")),
        y => Ok(y),
    }
}

fn define_numerics(table: &mut Table) {
    functions! {
        table, _, _;
        "+"(a: numeric, b: numeric) -> numeric = a.add(b)?;
        "-"(a: numeric, b: numeric) -> numeric = a.subtract(b)?;
        "*"(a: numeric, b: numeric) -> numeric = a.multiply(b)?;
        "/"(a: numeric, b: numeric) -> numeric = a.divide(b)?;
        "%" | "mod"(a: numeric, b: numeric) -> numeric = a.remainder(b)?;
        "div"(a: numeric, b: numeric) -> numeric = a.divide_to(b, 0, TowardZero)?;
        "+"(x: numeric) -> numeric = x.clone();
        "-"(x: numeric) -> numeric = x.negated();
        "@" | "abs"(x: numeric) -> numeric = x.abs();
        "sign"(x: numeric) -> numeric = if x.is_nan() { Numeric::NAN } else { x.signum().into() };
        "round"(x: numeric) -> numeric = x.round(0, HalfAwayFromZero)?;
        "round"(x: numeric, scale: int4) -> numeric = round(x, scale, HalfAwayFromZero)?;
        "trunc"(x: numeric) -> numeric = x.round(0, TowardZero)?;
        "trunc"(x: numeric, scale: int4) -> numeric = round(x, scale, TowardZero)?;
        "floor"(x: numeric) -> numeric = x.round(0, Floor)?;
        "ceil" | "ceiling"(x: numeric) -> numeric = x.round(0, Ceiling)?;
        "scale"(x: numeric) -> int4 = x.is_finite().then(|| x.scale());
        "min_scale"(x: numeric) -> int4 = x.is_finite().then(|| x.trimmed().scale());
        "trim_scale"(x: numeric) -> numeric = x.trimmed();
        "gcd"(a: numeric, b: numeric) -> numeric = numeric_gcd(a, b)?;
        "lcm"(a: numeric, b: numeric) -> numeric = match numeric_gcd(a, b)? {
            divisor if divisor.is_zero() => divisor,
            divisor => (a.divide_to(&divisor, 0, TowardZero)?.multiply(b)?.abs())
                .round(divisor.scale(), TowardZero)?,
        };
        "sqrt"(x: numeric) -> numeric = x.sqrt()?;
        "exp"(x: numeric) -> numeric = x.exp()?;
        "ln"(x: numeric) -> numeric = x.ln()?;
        "log" | "log10"(x: numeric) -> numeric = x.log(&10.into())?;
        "log"(base: numeric, x: numeric) -> numeric = x.log(base)?;
        "^" | "power" | "pow"(base: numeric, exponent: numeric) -> numeric = base.power(exponent)?;
        "factorial"(n: int8) -> numeric = match n {
            ..0 => Err(SqlError::out_of_range("factorial of a negative number is undefined"))?,
            _ => product(1, n.clamp(1, FIRST_OVERFLOWING_FACTORIAL))?,
        };
        "width_bucket"(x: numeric, low: numeric, high: numeric, count: int4) -> int4 =
            width_bucket(x, low, high, count)?;
    }
}

fn numeric_gcd(a: &Numeric, b: &Numeric) -> Result<Numeric> {
    if !a.is_finite() || !b.is_finite() {
        return Ok(Numeric::NAN);
    }
    let scale = a.scale().max(b.scale());
    let (mut a, mut b, mut steps) = (a.abs(), b.abs(), 0);
    while !b.is_zero() {
        steps += a.heap_size() * b.heap_size() / 64 + 64;
        if steps > MOST_STEPS {
            return Err(too_much_work("gcd"));
        }
        foresee(steps)?;
        (b, a) = (a.remainder(&b)?, b);
    }
    a.round(scale, TowardZero)
}

/// Multiplies the integers from `low` to `high` by halves, so that few of the products are big.
fn product(low: i64, high: i64) -> Result<Numeric> {
    if low == high {
        return Ok(low.into());
    }
    let middle = low.midpoint(high);
    product(low, middle)?.multiply(&product(middle + 1, high)?)
}

fn round(number: &Numeric, scale: i64, rounding: Rounding) -> Result<Numeric> {
    number.round(scale.clamp(-131_073, 16_383) as i32, rounding)
}

fn width_bucket(x: &Numeric, low: &Numeric, high: &Numeric, count: i64) -> Result<Value> {
    let problem = if count <= 0 {
        "count must be greater than zero"
    } else if x.is_nan() || low.is_nan() || high.is_nan() {
        "operand, lower bound, and upper bound cannot be NaN"
    } else if !low.is_finite() || !high.is_finite() {
        "lower and upper bounds must be finite"
    } else if low == high {
        "lower bound cannot equal upper bound"
    } else {
        let offset = x.subtract(low)?.multiply(&count.into())?;
        // Within the bounds PostgreSQL rounds the quotient before it takes the floor.
        let is_before = offset.signum() * high.subtract(low)?.signum() < 0;
        let quotient = offset.divide(&high.subtract(low)?)?;
        let below = if is_before { (-1).into() } else { quotient.round(0, Floor)? };
        let bucket = below.clamp((-1).into(), count.into()).to_int().map(|below| below + 1);
        return narrow(bucket, Type::INT4);
    };
    Err(SqlError::new(SqlState::INVALID_ARGUMENT_FOR_WIDTH_BUCKET_FUNCTION, problem))
}
