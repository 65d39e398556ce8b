//! Turns a statement's literals into parameters, so that it shares a plan with its like.
//!
//! A parameter gets the type that its literal would have had, and a string stays of unknown type.
//! Some literals are not values, such as those in `ORDER BY 1` and `numeric(10, 2)`, and grouping
//! needs to see that two expressions are the same. Wherever that may be so, the text is left alone.

use shardline_value::{Type, Value};

use super::lexer::{Kind, Lexer, Token};

/// Longer statements are bulk loads, which rarely have a like.
const LONGEST_TEXT: usize = 4096;

const VERBS: &[&str] = &["select", "insert", "update", "delete", "merge", "call", "with"];
const BEFORE_A_TERM: &[&str] = &["where", "on", "having", "and", "or"];
const NEED_LITERALS: &[&str] =
    &["group", "distinct", "union", "intersect", "except", "preceding", "following"];
const SIZED_TYPES: &[&str] = &[
    "numeric",
    "decimal",
    "dec",
    "bpchar",
    "varchar",
    "timestamp",
    "timestamptz",
    "time",
    "timetz",
    "interval",
    "bit",
    "varbit",
    "varying",
];

pub struct Lifted {
    pub text: String,
    pub types: Vec<Type>,
    pub values: Vec<Value>,
}

impl Lifted {
    /// Appends some text, and then the parameter for the latest value.
    fn push_parameter(&mut self, before: &str, after: &str) {
        // Unlike a quote, a parameter would become part of a word that it touches.
        let is_of_word = |it: char| it.is_alphanumeric() || it == '_';
        self.text.push_str(before);
        if before.chars().next_back().is_some_and(is_of_word) {
            self.text.push(' ');
        }
        self.text.push('$');
        match char::from_digit(self.values.len() as u32, 10) {
            Some(digit) => self.text.push(digit),
            None => self.text.push_str(&self.values.len().to_string()),
        }
        if after.chars().next().is_some_and(is_of_word) {
            self.text.push(' ');
        }
    }
}

pub fn lift_literals(text: &str) -> Option<Lifted> {
    let mut tokens = Lexer::new(text);
    let mut previous =
        tokens.next().filter(|verb| verb.is_any(VERBS) && text.len() < LONGEST_TEXT)?;
    let mut lifted = Lifted {
        text: String::with_capacity(text.len() + 8),
        types: Vec::with_capacity(8),
        values: Vec::with_capacity(8),
    };
    let mut copied = 0;
    let (mut is_ordering, mut is_naming) = (false, false);
    // Where the last call began, and whether a call with a literal is written twice.
    let (mut call, mut has_twins) = (None, false);
    // The same for a term of a condition, once it has a call.
    let (mut term, mut has_call, mut has_twin_terms) = (0, false, false);
    while let Some(mut token) = tokens.next() {
        let start = token.start;
        if previous.kind == Kind::Word && previous.is_any(BEFORE_A_TERM)
            || previous.is("(") && previous.start == term
        {
            (term, has_call) = (start, false);
        }
        has_call |= token.is("(")
            && previous.kind == Kind::Word
            && previous.start >= term
            && term > 0
            && !previous.is("in");
        match token.kind {
            Kind::Parameter => return None,
            // `SELECT ... INTO` is DDL, which has no parameters.
            Kind::Word if token.is("into") && !previous.is_any(&["insert", "merge"]) => {
                return None;
            }
            Kind::Word if token.is_any(NEED_LITERALS) => {
                return None;
            }
            // A volatile term is tested once if all the arms of an `OR` have it.
            Kind::Word if has_twin_terms && token.is("or") => return None,
            Kind::Word => {
                is_ordering |= token.is("order");
                // A volatile call runs once if it is both selected and sorted by.
                if is_ordering
                    && (has_twins
                        || previous.is_any(&["by", ","]) && is_repeated_call(text, token, &tokens))
                {
                    return None;
                }
                // What names an index must look like its definition.
                is_naming = token.is("conflict") || (is_naming && !token.is("do"));
            }
            Kind::Symbol if token.is("(") && may_take_modifiers(previous) => return None,
            Kind::Symbol if token.is("(") => {
                // A subquery that is sorted by may be selected too.
                if previous.is("by") && tokens.clone().next().is_some_and(|it| it.is("select")) {
                    return None;
                }
                call = Some(previous.start)
                    .filter(|_| previous.kind == Kind::Word && !previous.is_any(&["values", "in"]))
            }
            Kind::Symbol if token.is(")") => call = None,
            Kind::Number | Kind::String | Kind::Symbol if !is_ordering && !is_naming => {
                if let Some((value, ty)) = literal(previous, &mut token, &mut tokens) {
                    has_twins |= call
                        .take()
                        .is_some_and(|from| text[token.end()..].contains(&text[from..token.end()]));
                    has_twin_terms |= std::mem::take(&mut has_call)
                        && text[token.end()..].contains(&text[term..token.end()]);
                    lifted.values.push(value);
                    lifted.types.push(ty);
                    lifted.push_parameter(&text[copied..start], &text[token.end()..]);
                    copied = token.end();
                }
            }
            _ => {}
        }
        previous = token;
    }
    lifted.text.push_str(&text[copied..]);
    (!lifted.values.is_empty()).then_some(lifted)
}

fn is_repeated_call(text: &str, name: Token, rest: &Lexer) -> bool {
    rest.clone().next().is_some_and(|next| next.is("(") || next.is("."))
        && rest.clone().take(3).any(|it| it.is("("))
        && Lexer::new(&text[..name.start]).any(|it| it.text.eq_ignore_ascii_case(name.text))
}

fn precedes_value(token: Token) -> bool {
    let symbol = token.text.as_bytes();
    matches!(symbol, [b'(' | b',' | b'=' | b'<' | b'>' | b'+' | b'-' | b'*' | b'/'])
        || token.is_any(&["<=", ">=", "<>", "!=", "and", "between"])
}

fn may_take_modifiers(name: Token) -> bool {
    let text = if name.kind == Kind::Word { name.text } else { name.text.trim_matches('"') };
    Token { text, ..name }.is_any(SIZED_TYPES)
}

/// Reads a literal that starts at `token`, and leaves `token` at its end.
#[inline(always)]
fn literal<'a>(
    previous: Token,
    token: &mut Token<'a>,
    rest: &mut Lexer<'a>,
) -> Option<(Value, Type)> {
    if (token.kind == Kind::Symbol && !token.is("-")) || !precedes_value(previous) {
        return None;
    }
    match token.kind {
        Kind::String if token.text.contains('\0') => None,
        Kind::String => Some((token.plain_string()?.into(), Type::UNKNOWN)),
        Kind::Number => {
            // The parser takes a sign into the number, and the least integers are narrower with it.
            let digits = token.text.trim_start_matches('0');
            let is_least = ["2147483648", "9223372036854775808"].contains(&digits);
            Value::number_literal(token.text).ok().filter(|_| !is_least)
        }
        _ => {
            // The sign is part of the number, unless a cast binds more tightly.
            let mut ahead = rest.clone();
            let number = ahead.next().filter(|number| number.kind == Kind::Number)?;
            if ahead.clone().next().is_some_and(|next| next.is("::")) {
                return None;
            }
            let literal = Value::number_literal(&format!("-{}", number.text)).ok()?;
            (*token, *rest) = (number, ahead);
            Some(literal)
        }
    }
}
