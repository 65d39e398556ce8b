//! Regular expressions, and `SIMILAR TO`, which is rewritten into one.
//!
//! PostgreSQL's dialect is translated for an engine that never backtracks, so that its work can be
//! bounded. The price is that back-references and lookaround are refused.

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;
use std::str::Chars;

use regex_automata::util::captures::Captures;
use regex_syntax::ast::ClassAsciiKind;
use regex_syntax::hir::{Class, HirKind};

use super::define::{SqlType, Table, sql};
use super::like::escape_character;
use super::matcher::{Matcher, invalid, too_complex, whole};
use super::string::check_length;
use crate::work::MOST_STEPS;
use crate::{Result, SqlError, SqlState, Value};

/// This bounds the time that compiling takes.
const LONGEST_PATTERN: usize = 32 << 10;

pub(super) fn define(table: &mut Table) {
    define_operators::<sql::text>(table);
    define_operators::<sql::name>(table);
    define_operators::<sql::bpchar>(table);
    functions! {
        table, _, _;
        "~"(s: citext, re: text) -> boolean = compile(re, "i")?.matcher.is_match(s)?;
        "!~"(s: citext, re: text) -> boolean = !compile(re, "i")?.matcher.is_match(s)?;
        "regexp_like"(s: text, re: text) -> boolean = compile(re, "")?.matcher.is_match(s)?;
        "regexp_like"(s: text, re: text, flags: text) -> boolean =
            compile(re, once(flags, "regexp_like")?)?.matcher.is_match(s)?;
        "regexp_count"(s: text, re: text) -> int4 = count(s, re, 1, "")?;
        "regexp_count"(s: text, re: text, start: int4) -> int4 = count(s, re, start, "")?;
        "regexp_count"(s: text, re: text, start: int4, flags: text) -> int4 =
            count(s, re, start, once(flags, "regexp_count")?)?;
        "regexp_match"(s: text, re: text) -> text_array = compile(re, "")?.groups(s)?;
        "regexp_match"(s: text, re: text, flags: text) -> text_array =
            compile(re, once(flags, "regexp_match")?)?.groups(s)?;
        "substring"(s: text, re: text) -> text =
            compile(re, "")?.groups(s)?.and_then(|groups| groups.into_iter().next());
        "substring"(s: text, pattern: text, escape: text) -> text =
            similar_substring(s, pattern, escape_character(escape)?)?;
        "regexp_substr"(s: text, re: text) -> text = find(s, re, 1, 1, "", 0)?.map(|span| &s[span]);
        "regexp_substr"(s: text, re: text, start: int4) -> text = find(s, re, start, 1, "", 0)?.map(|span| &s[span]);
        "regexp_substr"(s: text, re: text, start: int4, n: int4) -> text =
            find(s, re, start, n, "", 0)?.map(|span| &s[span]);
        "regexp_substr"(s: text, re: text, start: int4, n: int4, flags: text) -> text =
            find(s, re, start, n, flags, 0)?.map(|span| &s[span]);
        "regexp_substr"(s: text, re: text, start: int4, n: int4, flags: text, group: int4) -> text =
            find(s, re, start, n, flags, group)?.map(|span| &s[span]);
        "regexp_instr"(s: text, re: text) -> int4 = position(s, find(s, re, 1, 1, "", 0)?);
        "regexp_instr"(s: text, re: text, start: int4) -> int4 = position(s, find(s, re, start, 1, "", 0)?);
        "regexp_instr"(s: text, re: text, start: int4, n: int4) -> int4 = position(s, find(s, re, start, n, "", 0)?);
        set "regexp_matches"(s: text, re: text) -> text_array = all_groups(s, re, "")?;
        set "regexp_matches"(s: text, re: text, flags: text) -> text_array = all_groups(s, re, flags)?;
        set "regexp_split_to_table"(s: text, re: text) -> text = compile(re, "")?.split(s)?;
        set "regexp_split_to_table"(s: text, re: text, flags: text) -> text =
            compile(re, once(flags, "regexp_split_to_table")?)?.split(s)?;
        "regexp_replace"(s: text, re: text, with: text) -> text = replace(s, re, with, 1, None, "")?;
        "regexp_replace"(s: text, re: text, with: text, flags: text) -> text =
            replace(s, re, with, 1, None, flags)?;
        "regexp_replace"(s: text, re: text, with: text, start: int4) -> text =
            replace(s, re, with, start, None, "")?;
        "regexp_replace"(s: text, re: text, with: text, start: int4, n: int4) -> text =
            replace(s, re, with, start, Some(n), "")?;
        "regexp_replace"(s: text, re: text, with: text, start: int4, n: int4, flags: text) -> text =
            replace(s, re, with, start, Some(n), flags)?;
        "regexp_split_to_array"(s: text, re: text) -> text_array = compile(re, "")?.split(s)?;
        "regexp_split_to_array"(s: text, re: text, flags: text) -> text_array =
            compile(re, once(flags, "regexp_split_to_array")?)?.split(s)?;
        "similar_to_escape"(pattern: text) -> text = from_similar(pattern, Some('\\'))?;
        "similar_to_escape"(pattern: text, escape: text) -> text =
            from_similar(pattern, escape_character(escape)?)?;
    }
}

fn define_operators<Subject: for<'a> SqlType<Rust<'a> = &'a str>>(table: &mut Table) {
    functions! {
        table, _, _;
        "~"(s: Subject, re: text) -> boolean = compile(re, "")?.matcher.is_match(s)?;
        "!~"(s: Subject, re: text) -> boolean = !compile(re, "")?.matcher.is_match(s)?;
        "~*"(s: Subject, re: text) -> boolean = compile(re, "i")?.matcher.is_match(s)?;
        "!~*"(s: Subject, re: text) -> boolean = !compile(re, "i")?.matcher.is_match(s)?;
    }
}

struct Pattern {
    source: String,
    flags: String,
    matcher: Matcher,
}

/// A filter asks for the same pattern on every row, so the latest few are kept.
fn compile(source: &str, flags: &str) -> Result<Rc<Pattern>> {
    const KEPT: usize = 16;
    thread_local!(static RECENT: RefCell<Vec<Rc<Pattern>>> = const { RefCell::new(Vec::new()) });
    let is_same = |pattern: &&Rc<Pattern>| pattern.source == source && pattern.flags == flags;
    if let Some(known) = RECENT.with_borrow(|recent| recent.iter().find(is_same).cloned()) {
        return Ok(known);
    }
    // Even a short pattern can take long to compile.
    let (source, flags) = (source.to_owned(), flags.to_owned());
    let pattern = Rc::new(shardline_fiber::aside(move || Pattern::new(&source, &flags))?);
    RECENT.with_borrow_mut(|recent| {
        recent.truncate(KEPT - 1);
        recent.insert(0, pattern.clone());
    });
    Ok(pattern)
}

impl Pattern {
    fn new(source: &str, flags: &str) -> Result<Self> {
        if source.len() > LONGEST_PATTERN {
            return Err(too_complex());
        }
        let mut options = Options::default();
        options.set(flags)?;
        // A pattern may begin with options of its own.
        let own = source.strip_prefix("(?").and_then(|rest| rest.split_once(')'));
        let own = own.filter(|(flags, _)| flags.bytes().all(|it| it.is_ascii_alphabetic()));
        let (own_flags, body) = own.unwrap_or(("", source));
        options.set(own_flags).map_err(|error| match error.code {
            SqlState::FEATURE_NOT_SUPPORTED => error,
            _ => invalid("invalid embedded option"),
        })?;
        let lines = if options.has_lines { "(?m)" } else { "(?s)" };
        let matcher = Matcher::new(lines, &translate(body, options)?)?;
        Ok(Self { source: source.into(), flags: flags.into(), matcher })
    }

    fn groups(&self, text: &str) -> Result<Option<Vec<Value>>> {
        Ok(self.matcher.matches(text).next().transpose()?.map(|found| groups_of(text, &found)))
    }

    fn split(&self, text: &str) -> Result<Vec<Value>> {
        let (mut pieces, mut start) = (Vec::new(), 0);
        for found in self.matcher.matches(text) {
            let span = whole(&found?);
            if span.start < text.len() && span.end > start {
                pieces.push(text[start..span.start].into());
                start = span.end;
            }
        }
        pieces.push(text[start..].into());
        Ok(pieces)
    }
}

#[derive(Clone, Copy, Default)]
struct Options {
    ignores_case: bool,
    has_lines: bool,
    ignores_spaces: bool,
}

impl Options {
    fn set(&mut self, flags: &str) -> Result<()> {
        for flag in flags.chars() {
            match flag {
                'i' | 'c' => self.ignores_case = flag == 'i',
                'n' | 'm' | 's' => self.has_lines = flag != 's',
                'x' | 't' => self.ignores_spaces = flag == 'x',
                'g' => {}
                'b' | 'e' | 'p' | 'q' | 'w' => {
                    return Err(SqlError::unsupported(format!("regular expression option {flag}")));
                }
                _ => {
                    let message = format!("invalid regular expression option: \"{flag}\"");
                    return Err(SqlError::invalid_parameter(message));
                }
            }
        }
        Ok(())
    }

    /// A class of these items, or of all others. The engine would give case to more than ASCII.
    fn class(self, mut items: String, is_negated: bool) -> Result<String> {
        if self.ignores_case {
            // With two members that are no letters, it stays a class.
            let parsed = regex_syntax::parse(&format!("[{items}\\x00\\x{{80}}]"));
            let parsed = parsed.map_err(|_| invalid("invalid character range"))?;
            if let HirKind::Class(Class::Unicode(class)) = parsed.kind() {
                let members = class.iter().flat_map(|it| it.start()..=it.end().min('z'));
                let letters = members.filter(char::is_ascii_alphabetic);
                items.extend(letters.map(|letter| char::from(letter as u8 ^ b' ')));
            }
        }
        let others = if self.has_lines { "^\\n" } else { "^" };
        Ok(format!("[{}{items}]", if is_negated { others } else { "" }))
    }

    fn literal(self, c: char) -> String {
        match self.ignores_case && c.is_ascii_alphabetic() {
            true => format!("[{}{}]", c.to_ascii_lowercase(), c.to_ascii_uppercase()),
            false => escaped(c),
        }
    }
}

fn once<'a>(flags: &'a str, function: &str) -> Result<&'a str> {
    let refusal = || format!("{function}() does not support the \"global\" option");
    if flags.contains('g') { Err(SqlError::invalid_parameter(refusal())) } else { Ok(flags) }
}

/// The offset of a character that is counted from 1. It may be past the end.
fn offset_of(text: &str, start: i64) -> Result<usize> {
    let starts = text.char_indices().map(|(offset, _)| offset).chain([text.len()]);
    Ok({ starts }.nth(at_least(1, start, "start")? - 1).unwrap_or(usize::MAX))
}

fn at_least(least: i64, value: i64, parameter: &str) -> Result<usize> {
    let invalid = || format!("invalid value for parameter \"{parameter}\": {value}");
    (value >= least).then_some(value as usize).ok_or_else(|| SqlError::invalid_parameter(invalid()))
}

fn count(text: &str, source: &str, start: i64, flags: &str) -> Result<i64> {
    let (from, pattern) = (offset_of(text, start)?, compile(source, flags)?);
    pattern.matcher.matches_from(text, from).try_fold(0, |count, found| found.map(|_| count + 1))
}

/// Where a group of the `nth` match from `start` on is. Group 0 is the whole match.
fn find(
    text: &str,
    source: &str,
    start: i64,
    nth: i64,
    flags: &str,
    group: i64,
) -> Result<Option<Range<usize>>> {
    let (from, nth, group) =
        (offset_of(text, start)?, at_least(1, nth, "n")?, at_least(0, group, "subexpr")?);
    let pattern = compile(source, once(flags, "regexp_substr")?)?;
    let mut matches = pattern.matcher.matches_from(text, from).zip(1..);
    let found = matches.find(|(found, number)| found.is_err() || *number == nth);
    Ok(found.map(|(found, _)| found).transpose()?.and_then(|found| {
        let group = if found.group_len() == 1 && group == 1 { 0 } else { group };
        found.get_group(group).map(|span| span.range())
    }))
}

fn position(text: &str, span: Option<Range<usize>>) -> i64 {
    span.map_or(0, |span| text[..span.start].chars().count() as i64 + 1)
}

fn all_groups(text: &str, source: &str, flags: &str) -> Result<Vec<Value>> {
    let (pattern, most) =
        (compile(source, flags)?, if flags.contains('g') { usize::MAX } else { 1 });
    pattern
        .matcher
        .matches(text)
        .take(most)
        .map(|found| Ok(groups_of(text, &found?).into()))
        .collect()
}

/// A match's groups, or the match itself if there are none.
fn groups_of(text: &str, found: &Captures) -> Vec<Value> {
    let groups = found.iter().skip(usize::from(found.group_len() > 1));
    groups.map(|group| group.map(|span| &text[span]).into()).collect()
}

/// Replaces the `nth` match from `start` on, or every one if that is 0.
fn replace(
    text: &str,
    source: &str,
    replacement: &str,
    start: i64,
    nth: Option<i64>,
    flags: &str,
) -> Result<String> {
    let from = offset_of(text, start)?;
    let nth = at_least(0, nth.unwrap_or((!flags.contains('g')).into()), "n")?;
    let most = if nth == 0 { usize::MAX } else { nth };
    let (mut out, mut copied, mut expansions) = (String::new(), 0, 0);
    let pattern = compile(source, flags)?;
    for (found, number) in pattern.matcher.matches_from(text, from).take(most).zip(1..) {
        let found = found?;
        if number < nth {
            continue;
        }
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
            expansions += 1;
            if expansions > MOST_STEPS / 4 {
                return Err(too_complex());
            }
            rest = &after[length..];
        }
        out.push_str(rest);
        check_length(out.len())?;
    }
    Ok(out + &text[copied..])
}

/// Rewrites what the two dialects spell differently.
fn translate(source: &str, options: Options) -> Result<String> {
    if source.starts_with("***") {
        return Err(SqlError::unsupported("*** at the start of a regular expression"));
    }
    let (mut out, mut chars) = (String::new(), source.chars());
    let (mut depth, mut after_quantifier) = (0, false);
    while let Some(c) = chars.next() {
        let rest = chars.as_str();
        let repeats = std::mem::replace(&mut after_quantifier, false);
        match c {
            ' ' | '\t'..='\r' if options.ignores_spaces => after_quantifier = repeats,
            '#' if options.ignores_spaces => _ = chars.find(|&c| c == '\n'),
            '\\' => match translate_escape(&mut chars)? {
                Item::Char(c) => out += &options.literal(c),
                Item::Other(text) => out += &text,
            },
            '[' if let Some(after) = rest.strip_prefix("[:<:]]") => {
                (chars, out) = (after.chars(), out + WORD_START);
            }
            '[' if let Some(after) = rest.strip_prefix("[:>:]]") => {
                (chars, out) = (after.chars(), out + WORD_END);
            }
            '[' => {
                let is_negated = rest.starts_with('^') && chars.next().is_some();
                out += &options.class(class_items(&mut chars)?, is_negated)?;
            }
            '(' if ["?=", "?!", "?<=", "?<!"].iter().any(|look| rest.starts_with(look)) => {
                return Err(SqlError::unsupported("lookaround in a regular expression"));
            }
            '(' if rest.starts_with("?#") => _ = chars.find(|&c| c == ')'),
            '(' if rest.starts_with('?') && !rest.starts_with("?:") => {
                return Err(invalid("quantifier operand invalid"));
            }
            ')' if depth == 0 => return Err(invalid("parentheses () not balanced")),
            // In PostgreSQL this makes all that is in the group lazy.
            ')' if rest.starts_with("{1,1}?") => {
                return Err(SqlError::unsupported("{1,1}? after a group of a regular expression"));
            }
            '{' if !rest.starts_with(|c: char| c.is_ascii_digit()) => out.push_str("\\{"),
            '*' | '+' if repeats => return Err(invalid("quantifier operand invalid")),
            _ if c.is_ascii_alphabetic() => out += &options.literal(c),
            _ => {
                depth += i32::from(c == '(') - i32::from(c == ')');
                after_quantifier = matches!(c, '*' | '+' | '?');
                out.push(c);
            }
        }
    }
    if depth == 0 { Ok(out) } else { Err(invalid("parentheses () not balanced")) }
}

const WORD_START: &str = r"(?-u:\b{start})";
const WORD_END: &str = r"(?-u:\b{end})";

enum Item {
    Char(char),
    /// In the engine's dialect.
    Other(String),
}

fn escaped(c: char) -> String {
    if c.is_ascii_alphanumeric() { c.into() } else { format!("\\x{{{:X}}}", u32::from(c)) }
}

/// Reads a class up to its closing bracket.
fn class_items(chars: &mut Chars) -> Result<String> {
    let (mut out, mut is_in_range) = (String::new(), false);
    loop {
        let c = chars.next().ok_or_else(|| invalid("brackets [] not balanced"))?;
        let rest = chars.as_str();
        let item = match c {
            ']' if !out.is_empty() => return Ok(out),
            '\\' => translate_escape(chars)?,
            '[' if rest.starts_with(['.', '=']) => {
                return Err(SqlError::unsupported("a collating element in a regular expression"));
            }
            '[' if rest.starts_with(':') => {
                let (name, after) =
                    rest.split_once(":]").ok_or_else(|| invalid("brackets [] not balanced"))?;
                ClassAsciiKind::from_name(name.get(1..).unwrap_or_default())
                    .ok_or_else(|| invalid("invalid character class"))?;
                *chars = after.chars();
                Item::Other(format!("[{name}:]"))
            }
            _ => Item::Char(c),
        };
        let has_dash = chars.as_str().strip_prefix('-').is_some_and(|it| !it.starts_with(']'));
        match item {
            Item::Char(c) if !(has_dash && is_in_range) => out += &escaped(c),
            Item::Other(text) if !has_dash && !is_in_range && text.starts_with('[') => out += &text,
            _ => return Err(invalid("invalid character range")),
        }
        is_in_range = has_dash;
        out.extend(has_dash.then(|| chars.next()).flatten());
    }
}

/// Classes and word boundaries are ASCII, as in the C locale.
fn translate_escape(chars: &mut Chars) -> Result<Item> {
    let bad = || invalid("invalid escape \\ sequence");
    let other = |text: &str| Ok(Item::Other(text.into()));
    Ok(Item::Char(match chars.next().ok_or_else(bad)? {
        'd' => return other("[[:digit:]]"),
        'D' => return other("[[:^digit:]]"),
        's' => return other("[[:space:]]"),
        'S' => return other("[[:^space:]]"),
        'w' => return other("[[:word:]]"),
        'W' => return other("[[:^word:]]"),
        'y' => return other(r"(?-u:\b)"),
        'Y' => return other(r"(?-u:\B)"),
        'm' => return other(WORD_START),
        'M' => return other(WORD_END),
        'A' => return other(r"\A"),
        'Z' => return other(r"\z"),
        'B' => '\\',
        'a' => '\x07',
        'b' => '\x08',
        'e' => '\x1B',
        'f' => '\x0C',
        'n' => '\n',
        'r' => '\r',
        't' => '\t',
        'v' => '\x0B',
        'c' => char::from(chars.next().ok_or_else(bad)? as u8 % 32),
        c @ ('u' | 'U' | 'x') => {
            let rest = chars.as_str();
            let given = rest.bytes().take_while(u8::is_ascii_hexdigit).count();
            let length = match c {
                'u' => 4,
                'U' => 8,
                _ => given,
            };
            let digits = rest[..given].get(..length).ok_or_else(bad)?;
            *chars = rest[length..].chars();
            u32::from_str_radix(digits, 16).ok().and_then(char::from_u32).ok_or_else(bad)?
        }
        '0'..='9' => return Err(SqlError::unsupported("a back-reference in a regular expression")),
        c if c.is_ascii_alphabetic() => return Err(bad()),
        c => c,
    }))
}

fn from_similar(pattern: &str, escape: Option<char>) -> Result<String> {
    Ok(match &similar_parts(pattern, escape)?[..] {
        [whole] => format!("^(?:{whole})$"),
        [before, middle, after @ ..] => format!("^(?:{before})({middle})(?:{})$", after.concat()),
        [] => unreachable!("a pattern has a first part"),
    })
}

/// The part of `subject` that matches what lies between the pattern's two separators. What precedes
/// it is as short as can be and it is as long, which no leftmost-first engine can be told.
fn similar_substring<'a>(
    subject: &'a str,
    pattern: &str,
    escape: Option<char>,
) -> Result<Option<&'a str>> {
    let whole = |regex: &str| compile(&format!("^(?:{regex})$"), "");
    let parts = similar_parts(pattern, escape)?;
    let [before, middle, after @ ..] = &parts[..] else {
        return Ok(whole(&parts[0])?.matcher.is_match(subject)?.then_some(subject));
    };
    let split = |text: &str, first: &str, rest: &str, is_greedy: bool| -> Result<Option<usize>> {
        let (first, rest) = (whole(first)?, whole(rest)?);
        let mut ends: Vec<_> = text.char_indices().map(|(at, _)| at).chain([text.len()]).collect();
        if is_greedy {
            ends.reverse();
        }
        for end in ends {
            if first.matcher.is_match(&text[..end])? && rest.matcher.is_match(&text[end..])? {
                return Ok(Some(end));
            }
        }
        Ok(None)
    };
    let after = after.concat();
    let start = split(subject, before, &format!("(?:{middle})(?:{after})"), false)?;
    let Some(rest) = start.map(|start| &subject[start..]) else { return Ok(None) };
    Ok(split(rest, middle, &after, true)?.map(|end| &rest[..end]))
}

/// Regular expressions for the parts of a `SIMILAR TO` pattern between its escaped double quotes.
fn similar_parts(pattern: &str, escape: Option<char>) -> Result<Vec<String>> {
    let (mut parts, mut out) = (Vec::new(), String::new());
    let (mut in_class, mut chars) = (false, pattern.chars());
    while let Some(c) = chars.next() {
        match c {
            _ if Some(c) == escape => match chars.next() {
                Some('"') if !in_class => parts.push(std::mem::take(&mut out)),
                escaped => out.extend(escaped.into_iter().flat_map(|c| ['\\', c])),
            },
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
    if parts.len() > 2 {
        let message =
            "SQL regular expression may not contain more than two escape-double-quote separators";
        return Err(SqlError::new(SqlState::INVALID_USE_OF_ESCAPE_CHARACTER, message));
    }
    parts.push(out);
    Ok(parts)
}
