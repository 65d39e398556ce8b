//! The integer expressions of pgbench's script language. True is 1 and false is 0.
//!
//! Names are resolved while parsing, so evaluating an expression looks nothing up.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use rand::{Rng, rngs::SmallRng};
use rand_distr::Zipf;

pub type Constants = BTreeMap<String, i64>;

/// The place of a variable among the values of a running script.
#[derive(Clone, Copy, Debug)]
pub struct Slot(pub usize);

/// The names that an expression may use.
pub struct Scope<'a> {
    constants: &'a Constants,
    variables: Vec<String>,
}

impl<'a> Scope<'a> {
    /// The `given` variables take the first slots, in order.
    pub fn new(constants: &'a Constants, given: &[&str]) -> Self {
        Self { constants, variables: given.iter().map(|&name| name.to_owned()).collect() }
    }

    pub fn slot_count(&self) -> usize {
        self.variables.len()
    }

    pub fn declare(&mut self, name: &str) -> Slot {
        self.slot(name).unwrap_or_else(|| {
            self.variables.push(name.to_owned());
            Slot(self.variables.len() - 1)
        })
    }

    pub fn resolve(&self, name: &str) -> Result<Expression> {
        let constant = self.constants.get(name).copied().map(Expression::Constant);
        let found = self.slot(name).map(Expression::Variable).or(constant);
        found.with_context(|| format!("variable :{name} is not set"))
    }

    fn slot(&self, name: &str) -> Option<Slot> {
        self.variables.iter().position(|known| known == name).map(Slot)
    }
}

type Operator = fn(i64, i64) -> Option<i64>;

/// Each operator with its precedence. A spelling comes before any shorter one that begins it.
const OPERATORS: [(&str, u8, Operator); 13] = [
    ("or", 1, |a, b| Some((a != 0 || b != 0).into())),
    ("and", 2, |a, b| Some((a != 0 && b != 0).into())),
    ("<=", 3, |a, b| Some((a <= b).into())),
    (">=", 3, |a, b| Some((a >= b).into())),
    ("<>", 3, |a, b| Some((a != b).into())),
    ("<", 3, |a, b| Some((a < b).into())),
    (">", 3, |a, b| Some((a > b).into())),
    ("=", 3, |a, b| Some((a == b).into())),
    ("+", 4, i64::checked_add),
    ("-", 4, i64::checked_sub),
    ("*", 5, i64::checked_mul),
    ("/", 5, i64::checked_div),
    ("%", 5, i64::checked_rem),
];

#[derive(Debug)]
pub enum Expression {
    Constant(i64),
    Variable(Slot),
    Binary(Operator, Box<[Expression; 2]>),
    /// A condition, the value when it holds, and the value when it does not.
    Case(Box<[Expression; 3]>),
    Uniform(Box<[Expression; 2]>),
    Zipfian(Box<[Expression; 2]>, f64),
}

impl Expression {
    pub fn parse(text: &str, scope: &Scope) -> Result<Self> {
        let mut parser = Parser { rest: text, scope };
        let parsed = parser.binary(0).and_then(|expression| {
            ensure!(parser.rest.trim().is_empty(), "unexpected \"{}\"", parser.rest.trim());
            Ok(expression)
        });
        parsed.with_context(|| format!("in the expression \"{text}\""))
    }

    pub fn evaluate(&self, values: &[i64], rng: &mut SmallRng) -> Result<i64> {
        let mut both = |[a, b]: &[Self; 2]| -> Result<_> {
            Ok((a.evaluate(values, rng)?, b.evaluate(values, rng)?))
        };
        match self {
            Self::Constant(value) => Ok(*value),
            Self::Variable(slot) => Ok(values[slot.0]),
            Self::Binary(operator, operands) => {
                let (a, b) = both(operands)?;
                operator(a, b).context("overflow or division by zero")
            }
            Self::Case(parts) => {
                let holds = parts[0].evaluate(values, rng)? != 0;
                parts[if holds { 1 } else { 2 }].evaluate(values, rng)
            }
            Self::Uniform(bounds) => {
                let (low, high) = both(bounds)?;
                ensure!(low <= high, "random({low}, {high}) has an empty range");
                Ok(rng.random_range(low..=high))
            }
            Self::Zipfian(bounds, exponent) => {
                let (low, high) = both(bounds)?;
                let rank = rng.sample(Zipf::new(high as f64 - low as f64 + 1.0, *exponent)?);
                Ok(low.saturating_add(rank as i64 - 1))
            }
        }
    }
}

/// Splits off the name or number that `text` begins with.
pub fn split_word(text: &str) -> (&str, &str) {
    text.split_at(text.find(|c: char| !c.is_alphanumeric() && c != '_').unwrap_or(text.len()))
}

struct Parser<'a> {
    rest: &'a str,
    scope: &'a Scope<'a>,
}

impl<'a> Parser<'a> {
    fn binary(&mut self, above: u8) -> Result<Expression> {
        let mut left = self.operand()?;
        while let Some(&(_, precedence, operator)) = OPERATORS
            .iter()
            .find(|(spelling, precedence, _)| *precedence > above && self.accept(spelling))
        {
            left = Expression::Binary(operator, Box::new([left, self.binary(precedence)?]));
        }
        Ok(left)
    }

    fn operand(&mut self) -> Result<Expression> {
        if self.accept("(") {
            return self.until(")");
        }
        if self.accept("-") {
            let operands = [Expression::Constant(0), self.operand()?];
            return Ok(Expression::Binary(i64::checked_sub, Box::new(operands)));
        }
        if self.accept(":") {
            return self.scope.resolve(self.word());
        }
        match self.word().to_lowercase().as_str() {
            "case" => {
                self.expect("when")?;
                let parts = [self.until("then")?, self.until("else")?, self.until("end")?];
                Ok(Expression::Case(Box::new(parts)))
            }
            "random" => {
                self.expect("(")?;
                Ok(Expression::Uniform(Box::new([self.until(",")?, self.until(")")?])))
            }
            "random_zipfian" => {
                self.expect("(")?;
                let bounds = Box::new([self.until(",")?, self.until(",")?]);
                let (exponent, rest) = self.rest.split_once(')').context("expected \")\"")?;
                self.rest = rest;
                Ok(Expression::Zipfian(bounds, exponent.trim().parse()?))
            }
            word => match word.parse() {
                Ok(value) => Ok(Expression::Constant(value)),
                Err(_) => bail!("expected an integer, a variable or a function at \"{word}\""),
            },
        }
    }

    fn until(&mut self, end: &str) -> Result<Expression> {
        let expression = self.binary(0)?;
        self.expect(end)?;
        Ok(expression)
    }

    fn word(&mut self) -> &'a str {
        let word;
        (word, self.rest) = split_word(self.rest.trim_start());
        word
    }

    fn accept(&mut self, token: &str) -> bool {
        match self.rest.trim_start().split_at_checked(token.len()) {
            Some((next, rest)) if next.eq_ignore_ascii_case(token) => self.rest = rest,
            _ => return false,
        }
        true
    }

    fn expect(&mut self, token: &str) -> Result<()> {
        ensure!(self.accept(token), "expected \"{token}\" at \"{}\"", self.rest.trim());
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    fn evaluate(text: &str, rng: &mut SmallRng) -> Result<i64> {
        let constants = Constants::from([("riders".to_owned(), 100)]);
        Expression::parse(text, &Scope::new(&constants, &["n"]))?.evaluate(&[7], rng)
    }

    #[test]
    fn operators_bind_as_in_pgbench() {
        let rng = &mut SmallRng::seed_from_u64(1);
        for (text, value) in [
            ("1 + (:n - 1) / 4 * 4", 5),
            ("10 - 3 - 2", 5),
            ("-:n % 4", -3),
            ("case when :n <= 7 and :riders <> 0 then 1 + 1 else 1 / 0 end", 2),
            ("0 and 0 or 1", 1),
        ] {
            assert_eq!(evaluate(text, rng).unwrap(), value, "{text}");
        }
    }

    #[test]
    fn mistakes_are_errors() {
        let rng = &mut SmallRng::seed_from_u64(1);
        for text in ["", "1 +", "(1", "1 2", ":nobody", "1 / 0", "random(2, 1)", "é", "sqrt(4)"] {
            assert!(evaluate(text, rng).is_err(), "{text}");
        }
    }

    #[test]
    fn the_first_zipfian_rank_gets_its_share() {
        let rng = &mut SmallRng::seed_from_u64(1);
        let draws = (0..20_000).map(|_| evaluate("random_zipfian(1, 10000, 1.01)", rng).unwrap());
        let share = draws.filter(|&rank| rank == 1).count() as f64 / 20_000.0;
        let expected = 1.0 / (1..=10_000).map(|rank| f64::from(rank).powf(-1.01)).sum::<f64>();
        assert!((share - expected).abs() < 0.01, "{share} against {expected}");
    }
}
