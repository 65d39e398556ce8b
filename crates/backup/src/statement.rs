//! Reads the statements that a dump has written, of this release or an earlier one.
//!
//! A dump has its key words in capitals, and a name that has a capital in quotes. So no name can be
//! taken for a key word.

use shardline_parse::lexer::{Kind, Lexer, Token};

use crate::OLD_PATH;

/// What stands before and after the first such key word or symbol that is in no brackets.
pub fn split_at<'a>(sql: &'a str, word: &str) -> Option<(&'a str, &'a str)> {
    let mut depth = 0;
    let found = Lexer::new(sql).find(|token| {
        let is_found = depth == 0 && token.text == word;
        depth += token.nesting();
        is_found
    })?;
    Some((sql[..found.start].trim_end(), sql[found.end()..].trim_start()))
}

/// The items of a list, as they are written.
pub fn items(mut list: &str) -> Vec<&str> {
    let mut items = Vec::new();
    while let Some((item, rest)) = split_at(list, ",") {
        items.push(item);
        list = rest;
    }
    items.extend(Some(list).filter(|it| !it.is_empty()));
    items
}

/// The name that some text begins with, with its quotes and any namespace.
pub fn leading_name(text: &str) -> &str {
    let mut follows_dot = true;
    let is_own = |it: &Token| std::mem::replace(&mut follows_dot, it.is(".")) || it.is(".");
    &text[..Lexer::new(text).take_while(is_own).last().map_or(0, |it| it.end())]
}

/// The same without its quotes, for one that has no namespace.
pub fn unquoted(name: &str) -> String {
    Lexer::new(name).next().and_then(|it| it.name()).unwrap_or_default()
}

/// The role that a statement makes.
pub fn made_role(sql: &str) -> Option<&str> {
    sql.strip_prefix("CREATE ROLE ").map(leading_name)
}

/// A `DO` runs a role's code, and forgives its failure.
pub fn is_attempt(sql: &str) -> bool {
    sql.trim_start_matches(OLD_PATH).starts_with("DO ")
}

/// The code of such a statement.
pub fn attempted(sql: &str) -> Option<String> {
    let literal = Lexer::new(sql.trim_start_matches(OLD_PATH).strip_prefix("DO ")?).next();
    let literal = literal.filter(|it| it.kind == Kind::String)?;
    match literal.text.strip_prefix('E') {
        Some(text) => Some(Token { text, ..literal }.plain_string()?.replace("\\\\", "\\")),
        None => literal.plain_string(),
    }
}

/// What stands around `DATABASE name`, in a statement that says something about that one.
pub fn split_at_database<'a>(sql: &'a str, quoted: &str) -> Option<(&'a str, &'a str)> {
    let (head, tail) = sql.split_once(&format!(" DATABASE {quoted} "))?;
    // Otherwise the words are within some role's name, text or code.
    let words = Vec::from_iter(head.split(' '));
    let is_keyword = |word: &&str| word.bytes().all(|it| it.is_ascii_uppercase());
    let is_about =
        matches!(words[..], ["ALTER"] | ["COMMENT", "ON"] | ["GRANT" | "REVOKE", _, "ON"]);
    (is_about && words.iter().all(is_keyword)).then_some((head, tail))
}

#[cfg(test)]
mod tests {
    use shardline_value::quote_literal;

    use super::*;

    #[test]
    fn no_name_or_text_is_taken_for_a_key_word() {
        let sql = r#"GRANT SELECT ("a ON b") ON "TO"."c TO d" TO "e, f""#;
        let (_, rest) = split_at(sql, "ON").unwrap();
        assert_eq!(leading_name(rest), r#""TO"."c TO d""#);
        assert_eq!(unquoted(split_at(rest, "TO").unwrap().1), "e, f");
        assert_eq!(items("a numeric(1,2), \",\" text"), ["a numeric(1,2)", "\",\" text"]);
        for code in ["it's", r"it's \\ or \"] {
            assert_eq!(attempted(&format!("DO {}", quote_literal(code))).unwrap(), code);
        }
    }
}
