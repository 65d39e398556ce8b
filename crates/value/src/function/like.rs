//! `LIKE` and `ILIKE`.

use super::define::{SqlType, Table, sql};
use crate::work::{MOST_STEPS, foresee, too_much_work};
use crate::{Result, SqlError, SqlState};

pub(super) fn define(table: &mut Table) {
    define_like::<sql::text>(table);
    define_like::<sql::name>(table);
    define_like::<sql::bpchar>(table);
    functions! {
        table, _, _;
        "~~"(s: citext, pattern: text) -> boolean = like(s, pattern, u8::eq_ignore_ascii_case)?;
        "!~~"(s: citext, pattern: text) -> boolean = !like(s, pattern, u8::eq_ignore_ascii_case)?;
        "like_escape"(pattern: text, escape: text) -> text = with_backslashes(pattern, escape)?;
    }
}

fn define_like<Subject: for<'a> SqlType<Rust<'a> = &'a str>>(table: &mut Table) {
    functions! {
        table, _, _;
        "~~" | "like"(s: Subject, pattern: text) -> boolean = like(s, pattern, u8::eq)?;
        "!~~"(s: Subject, pattern: text) -> boolean = !like(s, pattern, u8::eq)?;
        "~~*"(s: Subject, pattern: text) -> boolean = like(s, pattern, u8::eq_ignore_ascii_case)?;
        "!~~*"(s: Subject, pattern: text) -> boolean = !like(s, pattern, u8::eq_ignore_ascii_case)?;
    }
}

/// On a mismatch only the latest `%` need take one more character, so this never takes longer than
/// the product of the two lengths. Even that can be too long, so what is read again is counted.
fn like(text: &str, pattern: &str, same: impl Fn(&u8, &u8) -> bool) -> Result<bool> {
    fn without_first_character(text: &[u8]) -> &[u8] {
        text.get((text[0].leading_ones() as usize).max(1)..).unwrap_or_default()
    }

    let (mut text, mut pattern) = (text.as_bytes(), pattern.as_bytes());
    let (mut latest_wildcard, mut read_again) = (None, 0);
    loop {
        (text, pattern) = match (text, pattern) {
            (_, [b'%']) | ([], []) => return Ok(true),
            (_, [b'%', rest @ ..]) => *latest_wildcard.insert((text, rest)),
            ([], _) => return Ok(false),
            (_, [b'_', rest @ ..]) => (without_first_character(text), rest),
            (_, [b'\\']) => {
                let message = "LIKE pattern must not end with escape character";
                return Err(SqlError::new(SqlState::INVALID_ESCAPE_SEQUENCE, message));
            }
            ([byte, text @ ..], [b'\\', wanted, rest @ ..]) if same(byte, wanted) => (text, rest),
            ([byte, text @ ..], [wanted, rest @ ..]) if *wanted != b'\\' && same(byte, wanted) => {
                (text, rest)
            }
            _ => match latest_wildcard {
                Some((tried, rest)) => {
                    read_again += tried.len() - text.len();
                    if read_again > MOST_STEPS {
                        return Err(too_much_work("LIKE"));
                    }
                    foresee(read_again)?;
                    *latest_wildcard.insert((without_first_character(tried), rest))
                }
                None => return Ok(false),
            },
        };
    }
}

/// The character named by an `ESCAPE` clause, which may name none.
pub(super) fn escape_character(escape: &str) -> Result<Option<char>> {
    match escape.chars().nth(1) {
        None => Ok(escape.chars().next()),
        Some(_) => Err(SqlError::new(SqlState::INVALID_ESCAPE_SEQUENCE, "invalid escape string")
            .with_hint("Escape string must be empty or one character.")),
    }
}

/// Rewrites a pattern to use the usual escape character.
fn with_backslashes(pattern: &str, escape: &str) -> Result<String> {
    let escape = escape_character(escape)?;
    let (mut rewritten, mut escaped) = (String::new(), false);
    for c in pattern.chars() {
        let escapes = !escaped && Some(c) == escape;
        match c {
            _ if escapes => rewritten.push('\\'),
            '\\' if !escaped => rewritten.push_str("\\\\"),
            _ => rewritten.push(c),
        }
        escaped = escapes;
    }
    Ok(rewritten)
}
