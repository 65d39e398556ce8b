//! Regular expressions, and `SIMILAR TO`, which is rewritten into one.
//!
//! PostgreSQL's dialect is translated for an engine that runs in linear time, so no pattern can
//! stall a node. The price is that back-references and lookaround are refused.

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;

use regex_automata::meta::{Config, Regex};
use regex_automata::util::captures::Captures;
use regex_automata::{Anchored, Input, MatchKind};

use super::define::{SqlType, Table, sql};
use super::like::escape_character;
use super::string::check_length;
use crate::{Result, SqlError, SqlState, Value};

pub(super) fn define(table: &mut Table) {
    define_operators::<sql::text>(table);
    define_operators::<sql::name>(table);
    define_operators::<sql::bpchar>(table);
    functions! {
        table, _, _;
        "regexp_like"(s: text, re: text) -> boolean = compile(re, "")?.is_match(s);
        "regexp_like"(s: text, re: text, flags: text) -> boolean =
            compile(re, once(flags, "regexp_like")?)?.is_match(s);
        "regexp_count"(s: text, re: text) -> int4 = compile(re, "")?.matches(s).count() as i64;
        "regexp_match"(s: text, re: text) -> text_array = compile(re, "")?.groups(s);
        "regexp_match"(s: text, re: text, flags: text) -> text_array =
            compile(re, once(flags, "regexp_match")?)?.groups(s);
        "substring"(s: text, re: text) -> text =
            compile(re, "")?.groups(s).and_then(|groups| groups.into_iter().next());
        "regexp_substr"(s: text, re: text) -> text =
            compile(re, "")?.matches(s).next().map(|found| &s[whole(&found)]);
        "regexp_replace"(s: text, re: text, with: text) -> text = replace(s, re, with, "")?;
        "regexp_replace"(s: text, re: text, with: text, flags: text) -> text =
            replace(s, re, with, flags)?;
        "regexp_split_to_array"(s: text, re: text) -> text_array = compile(re, "")?.split(s);
        "regexp_split_to_array"(s: text, re: text, flags: text) -> text_array =
            compile(re, once(flags, "regexp_split_to_array")?)?.split(s);
        "similar_to_escape"(pattern: text) -> text = from_similar(pattern, Some('\\'));
        "similar_to_escape"(pattern: text, escape: text) -> text =
            from_similar(pattern, escape_character(escape)?);
    }
}

fn define_operators<Subject: for<'a> SqlType<Rust<'a> = &'a str>>(table: &mut Table) {
    functions! {
        table, _, _;
        "~"(s: Subject, re: text) -> boolean = compile(re, "")?.is_match(s);
        "!~"(s: Subject, re: text) -> boolean = !compile(re, "")?.is_match(s);
        "~*"(s: Subject, re: text) -> boolean = compile(re, "i")?.is_match(s);
        "!~*"(s: Subject, re: text) -> boolean = !compile(re, "i")?.is_match(s);
    }
}

struct Pattern {
    source: String,
    flags: String,
    /// Prefers the first alternative that matches, as Perl does.
    first: Regex,
    /// POSIX prefers the longest. These find where that ends, and then its groups.
    longest: Option<(Regex, Regex)>,
}

/// A filter asks for the same pattern on every row, so the latest few are kept.
fn compile(source: &str, flags: &str) -> Result<Rc<Pattern>> {
    const KEPT: usize = 16;
    thread_local!(static RECENT: RefCell<Vec<Rc<Pattern>>> = const { RefCell::new(Vec::new()) });
    RECENT.with_borrow_mut(|recent| {
        if let Some(known) = recent.iter().find(|p| p.source == source && p.flags == flags) {
            return Ok(known.clone());
        }
        let pattern = Rc::new(Pattern::new(source, flags)?);
        recent.truncate(KEPT - 1);
        recent.insert(0, pattern.clone());
        Ok(pattern)
    })
}

impl Pattern {
    fn new(source: &str, flags: &str) -> Result<Self> {
        let (mut case, mut lines) = ("", "s");
        for flag in flags.chars() {
            match flag {
                'i' => case = "i",
                'c' => case = "",
                'n' | 'm' => lines = "m",
                's' => lines = "s",
                'g' | 't' => {}
                'b' | 'e' | 'p' | 'q' | 'w' | 'x' => {
                    return Err(SqlError::unsupported(format!("regular expression option {flag}")));
                }
                _ => {
                    let message = format!("invalid regular expression option: \"{flag}\"");
                    return Err(SqlError::invalid_parameter(message));
                }
            }
        }
        let translated = format!("(?{case}{lines}:{})", translate(source)?);
        let build = |pattern: &str, kind| {
            let config = Config::new().match_kind(kind);
            Regex::builder().configure(config).build(pattern).map_err(|error| {
                let text = error.syntax_error().map(ToString::to_string).unwrap_or_default();
                invalid(text.rsplit_once("error: ").map_or("too complex", |(_, reason)| reason))
            })
        };
        let first = build(&translated, MatchKind::LeftmostFirst)?;
        let mut longest = None;
        if !["*?", "+?", "??", "}?"].iter().any(|lazy| source.contains(lazy)) {
            let to_end = build(&format!("{translated}\\z"), MatchKind::LeftmostFirst)?;
            longest = Some((build(&translated, MatchKind::All)?, to_end));
        }
        Ok(Self { source: source.into(), flags: flags.into(), first, longest })
    }

    fn is_match(&self, text: &str) -> bool {
        self.first.is_match(text)
    }

    fn matches(&self, text: &str) -> impl Iterator<Item = Captures> {
        let mut from = 0;
        std::iter::from_fn(move || {
            let found = self.find(text, (from <= text.len()).then_some(from)?)?;
            from = whole(&found).end + usize::from(whole(&found).is_empty());
            Some(found)
        })
    }

    fn find(&self, text: &str, from: usize) -> Option<Captures> {
        let mut found = self.first.create_captures();
        self.first.search_captures(&Input::new(text).range(from..), &mut found);
        let span = found.get_match()?;
        let anchored = |end| Input::new(&text[..end]).range(span.start()..).anchored(Anchored::Yes);
        if let Some((longest, to_end)) = &self.longest
            && let Some(end) = longest.search_half(&anchored(text.len()))
            && end.offset() > span.end()
        {
            found = to_end.create_captures();
            to_end.search_captures(&anchored(end.offset()), &mut found);
        }
        found.is_match().then_some(found)
    }

    /// The first match's groups, or the match itself if there are none.
    fn groups(&self, text: &str) -> Option<Vec<Value>> {
        let found = self.find(text, 0)?;
        let groups = found.iter().skip(usize::from(found.group_len() > 1));
        Some(groups.map(|group| group.map(|span| &text[span]).into()).collect())
    }

    fn split(&self, text: &str) -> Vec<Value> {
        let (mut pieces, mut start) = (Vec::new(), 0);
        for span in self.matches(text).map(|found| whole(&found)) {
            if span.start < text.len() && span.end > start {
                pieces.push(text[start..span.start].into());
                start = span.end;
            }
        }
        pieces.push(text[start..].into());
        pieces
    }
}

fn whole(found: &Captures) -> Range<usize> {
    found.get_match().map_or(0..0, |span| span.range())
}

fn once<'a>(flags: &'a str, function: &str) -> Result<&'a str> {
    let refusal = || format!("{function}() does not support the \"global\" option");
    if flags.contains('g') { Err(SqlError::invalid_parameter(refusal())) } else { Ok(flags) }
}

fn replace(text: &str, source: &str, replacement: &str, flags: &str) -> Result<String> {
    let most = if flags.contains('g') { usize::MAX } else { 1 };
    let (mut out, mut copied) = (String::new(), 0);
    for found in compile(source, flags)?.matches(text).take(most) {
        out.push_str(&text[copied..whole(&found).start]);
        copied = whole(&found).end;
        let group = |index| found.get_group(index).map_or("", |span| &text[span]);
        let mut rest = replacement;
        while let Some((literal, after)) = rest.split_once('\\') {
            let (expansion, length) = match after.bytes().next() {
                Some(digit @ b'1'..=b'9') => (group((digit - b'0').into()), 1),
                Some(b'&') => (group(0), 1),
                next => ("\\", usize::from(next == Some(b'\\'))),
            };
            out.extend([literal, expansion]);
            check_length(out.len())?;
            rest = &after[length..];
        }
        out.push_str(rest);
        check_length(out.len())?;
    }
    Ok(out + &text[copied..])
}

fn invalid(reason: &str) -> SqlError {
    let message = format!("invalid regular expression: {reason}");
    SqlError::new(SqlState::INVALID_REGULAR_EXPRESSION, message)
}

/// Rewrites what the two dialects spell differently.
fn translate(source: &str) -> Result<String> {
    let (mut out, mut chars) = (String::new(), source.chars());
    let (mut depth, mut class_start, mut after_quantifier) = (0, None, false);
    while let Some(c) = chars.next() {
        let rest = chars.as_str();
        let repeats = std::mem::replace(&mut after_quantifier, false);
        match (c, class_start) {
            ('\\', _) => out += &translate_escape(chars.next())?,
            ('[', Some(_)) if let Some(end) = rest.find(":]").filter(|_| rest.starts_with(':')) => {
                out.extend(["[", &rest[..end + 2]]);
                chars = rest[end + 2..].chars();
            }
            (']', Some(start)) if !matches!(&out[start..], "[" | "[^") => {
                out.push(c);
                class_start = None;
            }
            ('[' | ']' | '&' | '~', Some(_)) => out.extend(['\\', c]),
            (_, Some(_)) => out.push(c),
            ('[', None) => {
                class_start = Some(out.len());
                out.push(c);
            }
            ('(', None) if ["?=", "?!", "?<=", "?<!"].iter().any(|look| rest.starts_with(look)) => {
                return Err(SqlError::unsupported("lookaround in a regular expression"));
            }
            (')', None) if depth == 0 => return Err(invalid("parentheses () not balanced")),
            ('{', None) if !rest.starts_with(|c: char| c.is_ascii_digit()) => out.push_str("\\{"),
            ('*' | '+', None) if repeats => return Err(invalid("quantifier operand invalid")),
            _ => {
                depth += i32::from(c == '(') - i32::from(c == ')');
                after_quantifier = matches!(c, '*' | '+' | '?');
                out.push(c);
            }
        }
    }
    if depth == 0 { Ok(out) } else { Err(invalid("parentheses () not balanced")) }
}

/// Classes and word boundaries are ASCII, as in the C locale.
fn translate_escape(escaped: Option<char>) -> Result<String> {
    Ok(match escaped {
        Some('d') => "[[:digit:]]".into(),
        Some('D') => "[[:^digit:]]".into(),
        Some('s') => "[[:space:]]".into(),
        Some('S') => "[[:^space:]]".into(),
        Some('w') => "[[:word:]]".into(),
        Some('W') => "[[:^word:]]".into(),
        Some('y') => r"(?-u:\b)".into(),
        Some('Y') => r"(?-u:\B)".into(),
        Some('m') => r"(?-u:\b{start})".into(),
        Some('M') => r"(?-u:\b{end})".into(),
        Some('Z') => r"\z".into(),
        Some('B') => r"\\".into(),
        Some('b') => r"\x08".into(),
        Some('e') => r"\x1B".into(),
        Some(c @ ('A' | 'a' | 'f' | 'n' | 'r' | 't' | 'v' | 'u' | 'U' | 'x')) => format!("\\{c}"),
        Some('0'..='9') => {
            return Err(SqlError::unsupported("a back-reference in a regular expression"));
        }
        Some(c) if !c.is_ascii_alphabetic() => format!("\\x{{{:X}}}", u32::from(c)),
        _ => return Err(invalid("invalid escape \\ sequence")),
    })
}

fn from_similar(pattern: &str, escape: Option<char>) -> String {
    let (mut out, mut in_class, mut chars) = (String::from("^(?:"), false, pattern.chars());
    while let Some(c) = chars.next() {
        match c {
            _ if Some(c) == escape => out.extend(chars.next().into_iter().flat_map(|c| ['\\', c])),
            '\\' => out.push_str(r"\\"),
            '[' | ']' => {
                in_class = c == '[';
                out.push(c);
            }
            _ if in_class => out.push(c),
            '%' => out.push_str(".*"),
            '_' => out.push('.'),
            '(' => out.push_str("(?:"),
            '.' | '^' | '$' => out.extend(['\\', c]),
            _ => out.push(c),
        }
    }
    out + ")$"
}
