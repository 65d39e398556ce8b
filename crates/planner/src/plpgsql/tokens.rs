//! A position among the tokens of a body.

use shardline_value::{Result, SqlError};

use crate::error;
use crate::parse::lexer::{Kind, Lexer, Token};

pub struct Tokens<'a> {
    text: &'a str,
    tokens: Vec<Token<'a>>,
    pub at: usize,
    /// An offset and its line, from which the next line is counted.
    counted: (usize, usize),
}

impl<'a> Tokens<'a> {
    pub fn new(text: &'a str) -> Tokens<'a> {
        Tokens { text, tokens: Lexer::new(text).collect(), at: 0, counted: (0, 1) }
    }

    /// Past the end there are only empty tokens.
    pub fn peek(&self, ahead: usize) -> Token<'a> {
        let end = Token { kind: Kind::Invalid, text: "", start: self.text.len() };
        self.tokens.get(self.at + ahead).copied().unwrap_or(end)
    }

    pub fn is_done(&self) -> bool {
        self.at >= self.tokens.len()
    }

    pub fn line(&mut self) -> usize {
        let ((from, line), to) = (self.counted, self.peek(0).start);
        self.counted = (to, line + self.text[from..to].matches('\n').count());
        self.counted.1
    }

    pub fn mentions(&self, words: &[&str]) -> bool {
        self.tokens.iter().any(|token| token.name().is_some_and(|name| words.contains(&&*name)))
    }

    pub fn advance(&mut self) -> Token<'a> {
        let token = self.peek(0);
        self.at += 1;
        token
    }

    pub fn sees(&self, words: &[&str]) -> bool {
        self.peek(0).is_any(words)
    }

    pub fn takes(&mut self, word: &str) -> bool {
        let is_next = self.peek(0).is(word);
        self.at += usize::from(is_next);
        is_next
    }

    pub fn expect(&mut self, word: &str) -> Result<()> {
        if self.takes(word) { Ok(()) } else { Err(self.error()) }
    }

    pub fn name(&mut self) -> Result<String> {
        let name = self.peek(0).name().ok_or_else(|| self.error())?;
        self.at += 1;
        Ok(name)
    }

    pub fn error(&self) -> SqlError {
        match self.peek(0).text {
            "" => error!(SYNTAX_ERROR, "syntax error at end of input"),
            text => error!(SYNTAX_ERROR, "syntax error at or near \"{text}\""),
        }
    }

    /// Takes the text up to a semicolon or one of `ends`, outside brackets and `CASE`. It may be empty.
    pub fn text_until(&mut self, ends: &[&str]) -> &'a str {
        let start = self.peek(0).start;
        let (mut end, mut depth) = (start, 0);
        while !(self.is_done() || self.sees(&[";"]) || (depth <= 0 && self.sees(ends))) {
            let token = self.advance();
            depth += token.nesting() + i32::from(token.is("case")) - i32::from(token.is("end"));
            end = token.end();
        }
        &self.text[start..end]
    }

    /// The same, for text that must be there.
    pub fn until(&mut self, ends: &[&str]) -> Result<&'a str> {
        match self.text_until(ends) {
            "" => Err(self.error()),
            text => Ok(text),
        }
    }
}
