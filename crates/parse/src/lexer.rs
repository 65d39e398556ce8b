//! Finds where SQL's tokens begin and end, and judges nothing: that is left to the real parser.
//!
//! It serves the jobs that need no grammar or have none in PostgreSQL's parser: splitting statements,
//! lifting literals, cutting expressions out of DDL, and PL/pgSQL.

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Kind {
    Word,
    QuotedWord,
    Number,
    /// In any kind of quotes.
    String,
    Parameter,
    /// Punctuation or an operator.
    Symbol,
    /// A comment that never ends.
    Invalid,
}

#[derive(Clone, Copy, Debug)]
pub struct Token<'a> {
    pub kind: Kind,
    pub text: &'a str,
    pub start: usize,
}

impl Token<'_> {
    #[inline]
    pub fn end(&self) -> usize {
        self.start + self.text.len()
    }

    /// Whether this is the given symbol or key word.
    #[inline(always)]
    pub fn is(&self, text: &str) -> bool {
        let mut pairs = self.text.as_bytes().iter().zip(text.as_bytes());
        self.text.len() == text.len() && pairs.all(|(own, other)| own.eq_ignore_ascii_case(other))
    }

    #[inline(always)]
    pub fn is_any(&self, texts: &[&str]) -> bool {
        for text in texts {
            if self.is(text) {
                return true;
            }
        }
        false
    }

    /// 1 for a bracket that opens, -1 for one that closes.
    #[inline]
    pub fn nesting(&self) -> i32 {
        match self.text {
            "(" | "[" => 1,
            ")" | "]" => -1,
            _ => 0,
        }
    }

    /// The identifier that this stands for.
    pub fn name(&self) -> Option<String> {
        let name = match self.kind {
            Kind::Word => Some(self.text.to_ascii_lowercase()),
            Kind::QuotedWord if self.text.starts_with('"') => unquote(self.text, '"'),
            Kind::QuotedWord => unescape(&self.text[2..]),
            _ => None,
        };
        name.map(cut_short)
    }

    /// The value of a string in plain single quotes.
    pub fn plain_string(&self) -> Option<String> {
        unquote(self.text, '\'')
    }
}

/// A name as PostgreSQL's parser leaves it.
pub fn cut_short(mut name: String) -> String {
    const LONGEST_NAME: usize = 63;
    name.truncate(name.floor_char_boundary(LONGEST_NAME));
    name
}

fn unquote(text: &str, quote: char) -> Option<String> {
    let mut inside = text.strip_prefix(quote)?.strip_suffix(quote)?.chars();
    let mut value = String::with_capacity(text.len());
    while let Some(next) = inside.next() {
        if next == quote {
            inside.next()?;
        }
        value.push(next);
    }
    Some(value)
}

/// What follows `U&`: a name in quotes, and perhaps the character that starts its escapes.
fn unescape(text: &str) -> Option<String> {
    let (quoted, clause) = text.split_at(text.rfind('"')? + 1);
    let escape = clause.chars().nth_back(1).unwrap_or('\\');
    let (name, mut units) = (unquote(quoted, '"')?, Vec::new());
    let mut rest = name.as_str();
    while let Some((plain, after)) = rest.split_once(escape) {
        units.extend(plain.encode_utf16());
        let (code, after) = match after.strip_prefix(escape) {
            Some(after) => (u32::from(escape), after),
            None => {
                let (digits, after) = match after.strip_prefix('+') {
                    Some(long) => long.split_at_checked(6)?,
                    None => after.split_at_checked(4)?,
                };
                (u32::from_str_radix(digits, 16).ok()?, after)
            }
        };
        match char::from_u32(code) {
            Some(whole) => units.extend(&*whole.encode_utf16(&mut [0; 2])),
            None => units.push(u16::try_from(code).ok()?),
        }
        rest = after;
    }
    units.extend(rest.encode_utf16());
    String::from_utf16(&units).ok()
}

pub fn quote_name(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

/// For names in strings, where key words need no quotes.
pub fn quote_if_needed(name: &str) -> String {
    let is_plain = |byte: u8| byte.is_ascii_lowercase() || byte.is_ascii_digit() || byte == b'_';
    let starts_well = name.starts_with(|first: char| !first.is_ascii_digit());
    if starts_well && name.bytes().all(is_plain) { name.into() } else { quote_name(name) }
}

#[derive(Clone)]
pub struct Lexer<'a> {
    text: &'a str,
    at: usize,
    /// Up to here there are only signs, each a token by itself.
    signs_end: usize,
}

impl<'a> Lexer<'a> {
    pub fn new(text: &'a str) -> Lexer<'a> {
        Lexer { text, at: 0, signs_end: 0 }
    }

    /// Starts at a location that the parser gave.
    pub fn from_location(text: &'a str, location: i32) -> Lexer<'a> {
        Lexer { text, at: usize::try_from(location).unwrap_or(0), signs_end: 0 }
    }

    #[inline(always)]
    fn peek(&self, ahead: usize) -> u8 {
        self.text.as_bytes().get(self.at + ahead).copied().unwrap_or(0)
    }

    fn sees(&self, bytes: &[u8]) -> bool {
        self.text.as_bytes()[self.at..].starts_with(bytes)
    }

    #[inline(always)]
    fn skip_while(&mut self, test: impl Fn(u8) -> bool) {
        const PART: usize = 1024;
        loop {
            let (bytes, start) = (self.text.as_bytes(), self.at);
            let (part, mut at) = (&bytes[..bytes.len().min(start + PART)], start);
            while at < part.len() && test(part[at]) {
                at += 1;
            }
            self.advance(at - start);
            if at - start < PART {
                return;
            }
        }
    }

    /// For the loops that one token or comment can make long.
    #[inline(always)]
    fn advance(&mut self, bytes: usize) {
        shardline_fiber::step(bytes);
        self.at += bytes;
    }

    /// Returns whether the comment ends.
    fn skip_block_comment(&mut self) -> bool {
        let mut depth = 0;
        while self.at < self.text.len() {
            let change = i32::from(self.sees(b"/*")) - i32::from(self.sees(b"*/"));
            depth += change;
            self.advance(if change == 0 { 1 } else { 2 });
            if depth == 0 {
                return true;
            }
        }
        false
    }

    fn skip_quoted(&mut self, has_escapes: bool) {
        let quote = self.peek(0);
        self.at += 1;
        while self.at < self.text.len() {
            let byte = self.peek(0);
            let is_pair =
                (has_escapes && byte == b'\\') || (byte == quote && self.peek(1) == quote);
            self.advance(if is_pair { 2 } else { 1 });
            if byte == quote && !is_pair {
                break;
            }
        }
        self.at = self.at.min(self.text.len());
    }

    /// Where a string goes on, if it does on a later line. That part has the same kind of escapes.
    fn continuation(&self) -> Option<usize> {
        let ahead = &mut self.clone();
        loop {
            ahead.skip_while(|byte| matches!(byte, b' ' | b'\t'..=b'\r'));
            if !ahead.sees(b"--") {
                break;
            }
            ahead.skip_while(|byte| byte != b'\n' && byte != b'\r');
        }
        let is_later_line = self.text[self.at..ahead.at].contains(['\n', '\r']);
        (is_later_line && ahead.peek(0) == b'\'').then_some(ahead.at)
    }

    /// `UESCAPE '!'`, which is part of the name before it.
    fn skip_escape_clause(&mut self) {
        let rest = self.text[self.at..].trim_ascii_start();
        if rest.get(..7).is_some_and(|word| word.eq_ignore_ascii_case("uescape"))
            && let rest = rest[7..].trim_ascii_start()
            && rest.starts_with('\'')
        {
            self.at = self.text.len() - rest.len();
            self.skip_quoted(false);
        }
    }

    fn dollar(&mut self) -> Kind {
        let start = self.at;
        self.at += 1;
        if self.peek(0).is_ascii_digit() {
            self.skip_while(|byte| byte.is_ascii_digit());
            return Kind::Parameter;
        }
        self.skip_while(is_word);
        if self.peek(0) != b'$' {
            return Kind::Symbol;
        }
        let (tag, rest) = self.text[start..].split_at(self.at + 1 - start);
        self.at += 1 + rest.find(tag).map_or(rest.len(), |end| end + tag.len());
        Kind::String
    }

    fn number(&mut self) {
        self.skip_while(|byte| byte.is_ascii_digit());
        // Two dots are PL/pgSQL's range.
        if self.peek(0) == b'.' && self.peek(1) != b'.' {
            self.at += 1;
            self.skip_while(|byte| byte.is_ascii_digit());
        }
        if matches!((self.peek(0), self.peek(1)), (b'e' | b'E', b'+' | b'-')) {
            self.at += 2;
        }
        if is_word(self.peek(0)) {
            self.skip_while(is_word);
        }
    }

    /// An ordinary operator does not end in a sign, so that `=-1` is two tokens and a number.
    fn operator(&mut self) {
        let start = self.at;
        self.at += 1;
        if start < self.signs_end {
            return;
        }
        while is_operator(self.peek(0)) && !self.sees(b"--") && !self.sees(b"/*") {
            self.advance(1);
        }
        let symbol = &self.text[start..self.at];
        if symbol.len() > 1 && !symbol.bytes().any(is_rare_operator) {
            self.signs_end = self.at;
            self.at = start + symbol.trim_end_matches(['+', '-']).len().max(1);
        }
    }

    #[inline(always)]
    fn kind_of_next(&mut self) -> Kind {
        match (self.peek(0), self.peek(1)) {
            (b'(' | b')' | b',' | b';', _) => {
                self.at += 1;
                return Kind::Symbol;
            }
            (b'\'', _) => self.skip_quoted(false),
            (b'e' | b'E', b'\'') => {
                self.at += 1;
                self.skip_quoted(true);
                while let Some(quote) = self.continuation() {
                    self.at = quote;
                    self.skip_quoted(true);
                }
            }
            (b'"', _) => {
                self.skip_quoted(false);
                return Kind::QuotedWord;
            }
            (b'u' | b'U', b'&') if self.peek(2) == b'"' => {
                self.at += 2;
                self.skip_quoted(false);
                self.skip_escape_clause();
                return Kind::QuotedWord;
            }
            (b'$', _) => return self.dollar(),
            (b'0'..=b'9', _) | (b'.', b'0'..=b'9') => {
                self.number();
                return Kind::Number;
            }
            (byte, _) if is_word(byte) => {
                self.skip_while(|byte| is_word(byte) || byte == b'$');
                return Kind::Word;
            }
            (byte, next) => {
                match (byte, next) {
                    (b':', b':' | b'=') | (b'.', b'.') => self.at += 2,
                    _ if is_operator(byte) => self.operator(),
                    _ => self.at += 1,
                }
                return Kind::Symbol;
            }
        }
        Kind::String
    }
}

/// What a token costs to find and to use, beyond reading it.
const TOKEN_STEPS: usize = 16;

impl<'a> Iterator for Lexer<'a> {
    type Item = Token<'a>;

    fn next(&mut self) -> Option<Token<'a>> {
        loop {
            if self.peek(0).is_ascii_whitespace() {
                self.skip_while(|byte| byte.is_ascii_whitespace());
            }
            let start = self.at;
            let kind = match (self.peek(0), self.peek(1)) {
                _ if start >= self.text.len() => return None,
                (b'-', b'-') => {
                    self.skip_while(|byte| byte != b'\n' && byte != b'\r');
                    continue;
                }
                (b'/', b'*') if self.skip_block_comment() => continue,
                (b'/', b'*') => Kind::Invalid,
                _ => self.kind_of_next(),
            };
            shardline_fiber::step(TOKEN_STEPS);
            return Some(Token { kind, text: &self.text[start..self.at], start });
        }
    }
}

/// How many bytes PostgreSQL's scanner would read again. At each operator, and at each start of a
/// comment, it reads to the end of the run of operator characters before it takes the first few.
pub fn rereading(text: &str) -> usize {
    let (mut total, mut run_end, mut last_end) = (0, 0, 0);
    let mut read_from = |start: usize| {
        if start >= run_end {
            let run = &mut Lexer { at: start, ..Lexer::new(text) };
            run.skip_while(is_operator);
            run_end = run.at;
        }
        total += run_end - start;
    };
    let end = Token { kind: Kind::Invalid, text: "", start: text.len() };
    for token in Lexer::new(text).filter(|it| it.kind != Kind::Invalid).chain([end]) {
        let gap = &mut Lexer { at: last_end, ..Lexer::new(&text[..token.start]) };
        let mut depth = 0;
        while gap.at < token.start {
            if depth == 0 && gap.sees(b"--") {
                gap.skip_while(|byte| byte != b'\n' && byte != b'\r');
            }
            let change = i32::from(gap.sees(b"/*")) - i32::from(gap.sees(b"*/"));
            if change > 0 {
                read_from(gap.at);
            }
            depth += change;
            gap.advance(if change == 0 { 1 } else { 2 });
        }
        if token.kind == Kind::Symbol {
            read_from(token.start);
        }
        last_end = token.end();
    }
    total
}

#[inline(always)]
pub(crate) fn is_word(byte: u8) -> bool {
    static TABLE: [bool; 256] = {
        let (mut table, mut at) = ([true; 256], 0);
        while at < 0x80 {
            table[at] = (at as u8).is_ascii_alphanumeric() || at as u8 == b'_';
            at += 1;
        }
        table
    };
    TABLE[usize::from(byte)]
}

#[inline]
fn is_operator(byte: u8) -> bool {
    matches!(byte, b'+' | b'-' | b'*' | b'/' | b'<' | b'>' | b'=') || is_rare_operator(byte)
}

/// One that standard SQL's operators lack.
fn is_rare_operator(byte: u8) -> bool {
    matches!(byte, b'~' | b'!' | b'@' | b'#' | b'%' | b'^' | b'&' | b'|' | b'`' | b'?')
}
