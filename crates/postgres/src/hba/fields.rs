//! Cuts a file of rules into lines, fields and tokens, as PostgreSQL does.

pub struct Token {
    pub text: String,
    /// One that begins with a quote is never a keyword.
    is_quoted: bool,
}

impl Token {
    /// Its text, if that may have a special meaning.
    pub fn bare(&self) -> Option<&str> {
        (!self.is_quoted).then_some(&self.text)
    }
}

/// Tokens that commas join. It has at least one.
pub type Field = Vec<Token>;

/// Each with its number. One that ends in a backslash goes on in the next, even in a comment.
pub fn lines(text: &str) -> Vec<(usize, String)> {
    let (mut lines, mut goes_on) = (Vec::<(usize, String)>::new(), false);
    for (number, line) in (1..).zip(text.trim_start_matches('\u{FEFF}').lines()) {
        let line = line.trim_end_matches('\r');
        let part = line.strip_suffix('\\').unwrap_or(line);
        match lines.last_mut().filter(|_| goes_on) {
            Some((_, begun)) => begun.push_str(part),
            None => lines.push((number, part.into())),
        }
        goes_on = part != line;
    }
    lines
}

/// Whether it would become part of a name unseen, or as if it were a quote. The rule would match nobody.
fn is_misleading(c: char) -> bool {
    let has_no_width = matches!(c, '\u{AD}' | '\u{200B}'..='\u{200F}' | '\u{202A}'..='\u{202E}' | '\u{2060}'..='\u{206F}' | '\u{FEFF}');
    c.is_control() || c.is_whitespace() || has_no_width || ('\u{2018}'..='\u{201F}').contains(&c)
}

pub fn fields(line: &str) -> Result<Vec<Field>, String> {
    let (mut fields, mut in_list) = (Vec::<Field>::new(), false);
    let mut rest = line.chars().peekable();
    loop {
        while rest.next_if(|c| matches!(c, ' ' | '\t' | ',')).is_some() {}
        let Some(&first) = rest.peek().filter(|&&c| c != '#') else { return Ok(fields) };
        let (mut text, mut in_quotes) = (String::new(), false);
        while let Some(c) = rest.next_if(|c| in_quotes || !matches!(c, ' ' | '\t' | ',' | '#')) {
            match c {
                '"' if in_quotes && rest.next_if_eq(&'"').is_some() => text.push('"'),
                '"' => in_quotes = !in_quotes,
                char::REPLACEMENT_CHARACTER => return Err("it is not in UTF-8".into()),
                _ if !in_quotes && is_misleading(c) => {
                    return Err(format!("unexpected character {}", c.escape_unicode()));
                }
                _ => text.push(c),
            }
        }
        if in_quotes {
            return Err("unterminated quoted string".into());
        }
        let token = Token { text, is_quoted: first == '"' };
        match fields.last_mut().filter(|_| in_list) {
            Some(list) => list.push(token),
            None => fields.push(vec![token]),
        }
        in_list = rest.peek() == Some(&',');
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_name_has_no_unseen_character_or_curly_quote_unless_it_is_quoted() {
        for name in ["ann\u{200B}", "\u{201C}ann\u{201D}", "\u{2018}ann\u{2019}"] {
            assert!(super::fields(&format!("host all {name} all reject")).is_err(), "{name}");
            assert!(super::fields(&format!("host all \"{name}\" all reject # {name}")).is_ok());
        }
    }
}
