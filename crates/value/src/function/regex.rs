//! Regular expressions, and `SIMILAR TO`, which is rewritten into one.
//!
//! PostgreSQL's dialect is translated for an engine that never backtracks, so that its work can be
//! bounded. The price is that back-references and lookaround are refused.

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;

use regex_automata::util::captures::Captures;

use super::define::{SqlType, Table, sql};
use super::like::escape_character;
use super::matcher::{Matcher, invalid, too_complex, whole};
use super::string::check_length;
use crate::work::MOST_STEPS;
use crate::{Result, SqlError, SqlState, Value};

/// These bound the time that compiling takes.
const LONGEST_PATTERN: usize = 32 << 10;
const MOST_FOLDED_RANGES: usize = 64;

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
        if folded_ranges(&translated) > MOST_FOLDED_RANGES {
            return Err(too_complex());
        }
        let is_lazy = ["*?", "+?", "??", "}?"].iter().any(|lazy| source.contains(lazy));
        let matcher = Matcher::new(translated, !is_lazy)?;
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

/// At most how many ranges beyond ASCII must have their case folded, which goes letter by letter.
fn folded_ranges(pattern: &str) -> usize {
    let after = |prefix| pattern.split(prefix).skip(1);
    let ignores_case = after("(?")
        .any(|rest| rest.chars().take_while(char::is_ascii_alphabetic).any(|c| c == 'i'));
    let is_wide = |end: &&str| end.starts_with(|c: char| c == '\\' || !c.is_ascii());
    if ignores_case { after("[:^").count() + after("-").filter(is_wide).count() } else { 0 }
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
            // In PostgreSQL this makes all that is in the group lazy.
            (')', None) if rest.starts_with("{1,1}?") => {
                return Err(SqlError::unsupported("{1,1}? after a group of a regular expression"));
            }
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
