//! From text to statements, by PostgreSQL's own grammar.
//!
//! A connection only needs to know what kind each statement is, so that is all that is kept here.
//! The node that plans a statement parses it again, once.

mod control;
mod copy;
mod cursor;
pub mod lexer;
mod literals;
mod name;
mod outline;
mod redact;
mod replication;
mod trace;
pub mod tree;

use std::rc::Rc;

pub use control::{Control, Modes};
pub use copy::Copy;
pub use cursor::{CursorCommand, CursorOptions, Direction};
use lexer::{Kind, Lexer};
pub use literals::lift_literals;
pub use name::{PG_TEMP, QualifiedName, names_in};
pub use outline::Outline;
use pg_raw_parse::Node;
pub use redact::{Bookmark, redacted, redacted_within};
pub use replication::{ReplicationCommand, SlotSnapshot};
use shardline_value::{Result, Type, Value, bail, codec, error, refuse};
pub use trace::trace_id;
use tree::Tree;
pub use tree::boolean;

#[derive(Clone, Debug)]
pub enum Statement {
    /// Whatever the engine runs, DDL included.
    Query(Query),
    Copy(Copy),
    Cursor(CursorCommand),
    /// Whatever concerns only the connection.
    Control(Control),
}

/// One statement that is known to be well formed.
#[derive(Clone, Debug)]
pub struct Query {
    pub source: Rc<Source>,
    /// The values of the parameters that stand for its literals.
    pub literals: Vec<Value>,
}

#[derive(Debug)]
pub struct Source {
    text: String,
    pub key: Vec<u8>,
    pub bookmark: Bookmark,
    is_ddl: bool,
    is_lock: bool,
}

impl Query {
    pub fn new(text: &str, types: &[Type]) -> Query {
        let verb = Lexer::new(text).next();
        let is_ddl = verb.is_some_and(|verb| verb.is_any(&["create", "alter", "drop", "do"]));
        let is_lock = verb.is_some_and(|verb| verb.is_any(&["lock"]));
        let source = Source {
            text: text.into(),
            key: statement_key(text, types),
            bookmark: Bookmark::default(),
            is_ddl,
            is_lock,
        };
        Query { source: Rc::new(source), literals: Vec::new() }
    }

    #[inline]
    pub fn text(&self) -> &str {
        &self.source.text
    }

    /// Whether it is plainly meant to change the schema.
    #[inline]
    pub fn is_ddl(&self) -> bool {
        self.source.is_ddl
    }

    #[inline]
    pub fn is_lock(&self) -> bool {
        self.source.is_lock
    }

    /// Whether it builds an index or checks a constraint, which may take several transactions.
    pub fn may_backfill(&self) -> bool {
        let mut words = Lexer::new(self.text());
        match words.next() {
            Some(verb) if verb.is("create") => words.take(2).any(|it| it.is("index")),
            Some(verb) if verb.is("alter") => words.any(|it| it.is_any(&["foreign", "validate"])),
            _ => false,
        }
    }

    pub fn is_discard_temp(&self) -> bool {
        let mut words = lexer::Lexer::new(self.text());
        words.next().is_some_and(|it| it.is("discard"))
            && words.next().is_some_and(|it| it.is_any(&["temp", "temporary"]))
    }

    pub fn is_unlisten(&self) -> bool {
        lexer::Lexer::new(self.text()).next().is_some_and(|it| it.is("unlisten"))
    }

    pub fn is_unlisten_all(&self) -> bool {
        self.is_unlisten() && lexer::Lexer::new(self.text()).nth(1).is_some_and(|it| it.is("*"))
    }

    #[inline]
    pub fn without_literals(&self) -> Query {
        Query { source: self.source.clone(), literals: Vec::new() }
    }
}

/// Names a statement in jobs and in caches.
pub fn statement_key(text: &str, types: &[Type]) -> Vec<u8> {
    codec::encode(&(text, types))
}

/// The statements in a text, without their semicolons and the comments around them.
pub fn split(text: &str) -> impl Iterator<Item = &str> {
    let mut only = lone_statement(text);
    let mut tokens = Lexer::new(if only.is_some() { "" } else { text });
    std::iter::from_fn(move || {
        if only.is_some() {
            return only.take();
        }
        let first = tokens.find(|token| !token.is(";"))?;
        let (mut end, mut depth) = (first.end(), first.nesting());
        let (mut blocks, mut previous) = (0, first);
        for token in tokens.by_ref() {
            if token.kind == Kind::Symbol && token.is(";") && depth <= 0 && blocks == 0 {
                break;
            }
            // A function's body in `BEGIN ATOMIC` has semicolons of its own.
            if first.is("create") && token.kind == Kind::Word {
                let opens =
                    token.is("atomic") && previous.is("begin") || blocks > 0 && token.is("case");
                blocks += i32::from(opens) - i32::from(blocks > 0 && token.is("end"));
            }
            (depth, end, previous) = (depth + token.nesting(), token.end(), token);
        }
        Some(&text[first.start..end])
    })
}

/// Spares most texts the lexer: those with no comment, and no semicolon but perhaps a last one.
fn lone_statement(text: &str) -> Option<&str> {
    const LONGEST: usize = 4096;
    let text = (text.len() <= LONGEST).then(|| text.trim_ascii_start())?;
    let (unended, mut depth) = (text.trim_ascii_end().strip_suffix(';').unwrap_or(text), 0);
    let statement = unended.trim_ascii_end();
    let (bytes, is_cut) = (statement.as_bytes(), statement.len() < text.len());
    shardline_fiber::step(bytes.len());
    for (at, byte) in bytes.iter().enumerate().filter(|it| it.1 < &b'a') {
        match byte {
            b';' => return None,
            b'-' | b'/' if matches!(bytes.get(at + 1), Some(b'-' | b'*')) => return None,
            // What has been cut off may be within quotes, brackets or `BEGIN ATOMIC`.
            b'\'' | b'"' | b'$' if is_cut => return None,
            b'(' | b'[' => depth += 1,
            b')' | b']' => depth -= 1,
            _ => {}
        }
    }
    let creates = bytes.get(..6).is_some_and(|verb| verb.eq_ignore_ascii_case(b"create"));
    (!(bytes.is_empty() || is_cut && (depth > 0 || creates))).then_some(statement)
}

pub fn classify(text: &str, types: &[Type]) -> Result<Statement> {
    let tree = Tree::parse(text)?;
    Ok(match tree.root() {
        Node::CopyStmt(copy) => Statement::Copy(Copy::new(copy, text)?),
        node if let Some(command) = CursorCommand::recognize(node, text)? => {
            Statement::Cursor(command)
        }
        node => match Control::recognize(node, text)? {
            Some(control) => Statement::Control(control),
            None => Statement::Query(Query::new(text, types)),
        },
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_text_is_split_alike_with_and_without_the_lexer() {
        let parts = [
            "a",
            " ",
            ";",
            "(",
            "]",
            "'",
            "\"",
            "$$",
            "-",
            "/",
            "*",
            "\n",
            "1e",
            "create begin atomic ",
        ];
        let mut spared = 0;
        for number in 0..parts.len().pow(5) {
            let digits = std::iter::successors(Some(number), |it| Some(it / parts.len()));
            let text = String::from_iter(digits.take(5).map(|it| parts[it % parts.len()]));
            if let Some(statement) = lone_statement(&text) {
                assert_eq!(Vec::from_iter(split(&format!(";{text}"))), [statement], "{text:?}");
                spared += 1;
            }
        }
        assert!(spared > 10_000);
    }
}
