//! A statement's text as logs and statistics may show it.

use std::fmt::Write;

use super::lexer::{Kind, Lexer};

const LONGEST: usize = 4096;

/// Kept beside a text: a hash of its redacted form, and where its statistics were last found.
pub type Bookmark = std::cell::Cell<(u64, u32)>;

/// With a parameter for each constant, and without comments, since either may be a secret. The bodies
/// of functions are constants too. A long text is cut short.
pub fn redacted(text: &str) -> String {
    redacted_within(text, LONGEST)
}

pub fn redacted_within(text: &str, longest: usize) -> String {
    let tokens = || Lexer::new(text).take(longest);
    let own = tokens().filter(|it| it.kind == Kind::Parameter);
    let mut last = own.filter_map(|it| it.text[1..].parse::<u32>().ok()).max().map_or(0, u64::from);
    let (mut shown, mut end) = (String::new(), 0);
    for token in tokens() {
        if token.start > end && !shown.is_empty() {
            shown.push(' ');
        }
        end = token.end();
        if let Kind::Number | Kind::String | Kind::Invalid = token.kind {
            last += 1;
            _ = write!(shown, "${last}");
        } else {
            shown.push_str(token.text);
        }
        if shown.len() >= longest {
            shown.truncate(shown.floor_char_boundary(longest));
            return shown + "…";
        }
    }
    shown
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_constant_or_comment_is_left() {
        for (text, shown) in [
            (
                "SELECT a.b,\n  $2 FROM t /* secret */ WHERE c = 4111 AND d = E'se\\'cret' -- secret",
                "SELECT a.b, $2 FROM t WHERE c = $3 AND d = $4",
            ),
            ("ALTER ROLE gate PASSWORD 'sec'\n'ret'", "ALTER ROLE gate PASSWORD $1 $2"),
            ("DO $x$ BEGIN ALTER ROLE gate PASSWORD 'secret'; END $x$", "DO $1"),
            ("SELECT U&'secret', x'5ec', 1.5e3, 'cut sho", "SELECT U&$1, x$2, $3, $4"),
        ] {
            assert_eq!(redacted(text), shown);
        }
        assert!(redacted(&"SELECT é, ".repeat(100_000)).len() < LONGEST + 4);
    }
}
