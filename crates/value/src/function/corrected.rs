//! The calls that release 0.2 may have answered otherwise. This errs only by claiming more.

use super::{Function, resolve_function};
use crate::{Type, Value};

impl Function {
    /// An argument is `None` unless it is a constant.
    pub fn was_corrected(self, arguments: &[Option<Value>]) -> bool {
        let is_for = |types: &[Type]| {
            resolve_function(self.name(), types).is_ok_and(|found| found.routine == self)
        };
        let text = |at: usize| arguments.get(at)?.as_ref()?.as_str();
        // Of the arguments that may follow these, only the flags are text.
        let has_flags = |first: usize| {
            let is_plain = |it: &Value| matches!(it.as_str(), None | Some("" | "g"));
            !arguments.iter().skip(first).all(|it| it.as_ref().is_some_and(is_plain))
        };
        let is_plain = |usage| text(1).is_some_and(|pattern| is_plain(pattern, usage));
        match self.name() {
            "~" | "!~" if arguments.len() == 1 => false,
            "~" | "!~" => is_for(&[Type::CITEXT, Type::TEXT]) || !is_plain(Usage::Test),
            "regexp_like" => has_flags(2) || !is_plain(Usage::Test),
            "regexp_match" => has_flags(2) || !is_plain(Usage::First),
            "regexp_replace" => has_flags(3) || !is_plain(Usage::Each),
            "substring" if is_for(&[Type::TEXT; 2]) => !is_plain(Usage::First),
            "substring" => is_for(&[Type::TEXT; 3]),
            "~*" | "!~*" | "to_number" => true,
            "to_json" | "to_jsonb" | "array_to_json" | "row_to_json" => true,
            name if name.starts_with("regexp_") => has_flags(2) || !is_plain(Usage::Each),
            name if name.starts_with("jsonb_path_") || ["@?", "@@"].contains(&name) => {
                text(1).is_none_or(|path| path.contains("like_regex"))
            }
            name => name.starts_with("json_build_") || name.starts_with("jsonb_build_"),
        }
    }
}

/// What is asked of a regular expression.
#[derive(Clone, Copy, PartialEq)]
enum Usage {
    /// Whether it matches.
    Test,
    /// Its first match, with the groups.
    First,
    Each,
}

/// Whether a pattern is spelled only in ways that both releases read alike, and leaves no choice of
/// how a match is divided among its groups.
fn is_plain(pattern: &str, usage: Usage) -> bool {
    let (mut rest, mut previous) = (pattern, '(');
    // The quantifiers in the group that is open, and the items that every match has.
    let (mut in_group, mut required) = (None, 0);
    while let Some(c) = rest.chars().next() {
        rest = &rest[c.len_utf8()..];
        let is_quantifier = "*+?{".contains(c);
        let after = match c {
            '\\' => after_escape(rest),
            '[' => after_class(rest),
            '(' => rest.strip_prefix("?:").or((!rest.starts_with('?')).then_some(rest)),
            '{' => rest.trim_start_matches(|c| matches!(c, '0'..='9' | ',')).strip_prefix('}'),
            _ => Some(rest),
        };
        let Some(after) = after else { return false };
        let is_optional = "*?".contains(c) || c == '{' && rest.starts_with('0');
        let is_odd = is_quantifier && "(|^$*+?{".contains(previous)
            || c == '{' && rest.starts_with([',', '}']);
        let has_choice = c == '|'
            || c == '(' && in_group.is_some()
            || is_quantifier && (previous == ')' || in_group == Some(1))
            || c == '{' && (rest.starts_with("0}") || rest.starts_with("0,0"));
        if is_odd || has_choice && usage != Usage::Test {
            return false;
        }
        match c {
            '(' => in_group = Some(0),
            ')' => in_group = None,
            '^' | '$' => {}
            _ if is_quantifier => {
                in_group = in_group.map(|count| count + 1);
                required -= i32::from(is_optional);
            }
            _ => required += 1,
        }
        (rest, previous) = (after, c);
    }
    // That release could lose the match after an empty one.
    usage != Usage::Each || required > 0
}

fn after_escape(text: &str) -> Option<&str> {
    text.strip_prefix(|c: char| c.is_ascii_punctuation() || " dDsSwWnrt".contains(c))
}

fn after_class(text: &str) -> Option<&str> {
    let items = text.strip_prefix('^').unwrap_or(text);
    let mut rest = items;
    loop {
        let c = rest.chars().next()?;
        rest = &rest[c.len_utf8()..];
        rest = match c {
            ']' => return (!items.starts_with(']')).then_some(rest),
            '\\' => after_escape(rest)?,
            '[' => rest
                .strip_prefix(':')?
                .trim_start_matches(char::is_alphabetic)
                .strip_prefix(":]")?,
            '-' if rest.starts_with('-') => return None,
            _ => rest,
        };
    }
}
