//! Statements that differ only in their integers, which can then share the lifting of their literals.
//!
//! An outline is made without the lexer, so it takes any digits for an integer. Whether all of those
//! are literals that may be lifted is found out once, by lifting those of a sample.

use shardline_value::{Type, Value};

use crate::lexer::is_word;
use crate::literals::{Lifted, lift_literals};
use crate::split;

const LONGEST_TEXT: usize = 2048;
/// These stand for an `integer` and a `bigint`. No UTF-8 has them.
const NARROW: u8 = 0xFE;
const WIDE: u8 = 0xFF;

pub struct Outline {
    /// The text, with one byte for each integer.
    pub key: Vec<u8>,
    integers: Vec<Value>,
}

impl Outline {
    /// `None` if it has a string, which is unlikely to come again.
    pub fn of(text: &str) -> Option<Outline> {
        let mut rest = (text.len() <= LONGEST_TEXT).then_some(text.as_bytes())?;
        (!rest.contains(&b'\'')).then_some(())?;
        shardline_fiber::step(rest.len());
        let (mut key, mut integers) = (Vec::with_capacity(rest.len()), Vec::new());
        while let Some(start) = rest.iter().position(u8::is_ascii_digit) {
            let end = start + rest[start..].iter().take_while(|it| it.is_ascii_digit()).count();
            if rest[..start].last().is_some_and(|&before| is_word(before)) {
                key.extend_from_slice(&rest[..end]);
            } else {
                let integer = Value::plain_integer(&rest[start..end], false, Type::INT8)?;
                // Its type depends on its sign.
                (integer != 1 << 31).then_some(())?;
                key.extend_from_slice(&rest[..start]);
                key.push(if integer < 1 << 31 { NARROW } else { WIDE });
                integers.push(Value::Int(integer));
            }
            rest = &rest[end..];
        }
        key.extend_from_slice(rest);
        (!integers.is_empty()).then_some(Outline { key, integers })
    }

    /// The lifting of every text with this key, if each is one statement whose literals are its integers.
    /// Its values give only their signs.
    pub fn lift(&self) -> Option<Lifted> {
        // Equal literals may forbid lifting, so all are made as alike as they can be.
        let sample = self.key.iter().flat_map(|byte| match *byte {
            NARROW => b"1",
            WIDE => &b"10000000000"[..],
            _ => std::slice::from_ref(byte),
        });
        let sample = String::from_utf8(sample.copied().collect()).ok()?;
        let [statement] = Vec::from_iter(split(&sample))[..] else { return None };
        lift_literals(statement).filter(|it| {
            it.values.len() == self.integers.len()
                && it.values.iter().all(|it| it.as_int().is_some())
        })
    }

    /// Takes the values that [`Outline::lift`] has given.
    pub fn into_literals(mut self, signs: &[Value]) -> Vec<Value> {
        for pair in self.integers.iter_mut().zip(signs) {
            if let (Value::Int(integer), Value::Int(..0)) = pair {
                *integer = -*integer;
            }
        }
        self.integers
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_outline_lifts_just_what_the_lexer_does() {
        let numbers = [
            "0",
            "-0",
            "7",
            "007",
            "- 7",
            "2147483647",
            "2147483648",
            "-2147483648",
            "-2147483649",
            "9223372036854775807",
            "-9223372036854775808",
            "1.5",
            "1e3",
            "1_000",
            "0x1F",
            "$1",
            "a1",
        ];
        let texts = [
            "SELECT f(#, @);",
            "UPDATE t2 SET a = a + # WHERE id = @",
            "SELECT a - #, @::text",
            "SELECT a FROM t WHERE id = # LIMIT @",
            "SELECT f(#) FROM t ORDER BY f(@)",
            "SELECT f(#), f(@) FROM t ORDER BY a",
            "SELECT FROM t WHERE f(#) AND a OR f(@) AND b",
            "SELECT a::numeric(#), f(@)",
            "SELECT \"#\", f(@)",
            "SELECT /* # */ f(@)",
            "SELECT f(#); SELECT f(@)",
        ];
        let mut outlined = 0;
        for (text, first) in texts.iter().flat_map(|text| numbers.map(|it| (text, it))) {
            for text in numbers.map(|second| text.replace('#', first).replace('@', second)) {
                let Some(outline) = Outline::of(&text) else { continue };
                let Some(shared) = outline.lift() else { continue };
                let own = lift_literals(text.trim_end_matches(';')).expect(&text);
                assert_eq!((shared.text, shared.types), (own.text, own.types));
                assert_eq!(outline.into_literals(&shared.values), own.values, "{text}");
                outlined += 1;
            }
        }
        assert!(outlined > 100);
    }
}
