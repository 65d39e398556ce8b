//! `jsonpath`: its grammar, and the form in which PostgreSQL prints it.

use std::fmt;

use shardline_fiber::step;

use super::{Json, Tree, validate, write_string};
use crate::{Result, SqlError, SqlState};

const DEEPEST_NESTING: usize = 200;

/// The binary operators, from the loosest to the tightest.
const LEVELS: [&[&str]; 5] = [
    &["||"],
    &["&&"],
    &["==", "!=", "<>", "<=", ">=", "<", ">", "starts with"],
    &["+", "-"],
    &["*", "/", "%"],
];
const COMPARISON: usize = 2;
const METHODS: [&str; 6] = ["type", "size", "abs", "floor", "ceiling", "double"];

pub(crate) struct Path {
    pub is_strict: bool,
    pub root: Node,
}

pub(crate) enum Node {
    Root,
    Current,
    Last,
    Variable(String),
    Literal(Tree),
    Access(Box<Node>, Accessor),
    Sign(&'static str, Box<Node>),
    Binary(Box<Node>, &'static str, Box<Node>),
    /// With a pattern and its flags.
    Matches(Box<Node>, String, String),
    Not(Box<Node>),
    Exists(Box<Node>),
    IsUnknown(Box<Node>),
}

pub(crate) enum Accessor {
    Member(String),
    Members,
    Descendants,
    Elements,
    Subscripts(Vec<(Node, Option<Node>)>),
    Filter(Box<Node>),
    Method(&'static str),
}

impl Node {
    pub fn is_predicate(&self) -> bool {
        self.level() <= COMPARISON
            || matches!(self, Node::Not(_) | Node::Exists(_) | Node::IsUnknown(_))
    }

    fn level(&self) -> usize {
        match self {
            Node::Binary(_, operator, _) => {
                LEVELS.iter().position(|it| it.contains(operator)).unwrap_or(0)
            }
            Node::Matches(..) => COMPARISON,
            Node::Sign(..) => LEVELS.len(),
            _ => LEVELS.len() + 1,
        }
    }
}

impl Path {
    pub fn parse(text: &str) -> Result<Path> {
        if text.trim_ascii().is_empty() {
            return Err(SqlError::invalid_syntax(crate::Type::JSONPATH, text));
        }
        let mut parser = Parser { rest: text, depth: 0, filters: 0, subscripts: 0 };
        let is_strict = !parser.takes("lax") && parser.takes("strict");
        let root = parser.expression(0)?;
        parser.require(parser.rest.trim_ascii().is_empty()).map(|()| Path { is_strict, root })
    }
}

struct Parser<'a> {
    rest: &'a str,
    depth: usize,
    /// How many of each are open, since `@` and `last` mean nothing outside them.
    filters: usize,
    subscripts: usize,
}

fn is_in_word(letter: char) -> bool {
    letter.is_alphanumeric() || letter == '_'
}

impl Parser<'_> {
    fn require(&self, holds: bool) -> Result<()> {
        let message = || format!("syntax error at or near \"{:.20}\" of jsonpath input", self.rest);
        holds.then_some(()).ok_or_else(|| SqlError::new(SqlState::SYNTAX_ERROR, message()))
    }

    /// Takes a symbol, or some key words, if that is what comes next.
    fn takes(&mut self, words: &str) -> bool {
        let rest = words.split(' ').try_fold(self.rest, |rest, word| {
            let (first, rest) = rest.trim_ascii_start().split_at_checked(word.len())?;
            let is_whole = !(word.ends_with(is_in_word) && rest.starts_with(is_in_word));
            (first.eq_ignore_ascii_case(word) && is_whole).then_some(rest)
        });
        self.rest = rest.unwrap_or(self.rest);
        rest.is_some()
    }

    fn expect(&mut self, words: &str) -> Result<()> {
        let is_there = self.takes(words);
        self.require(is_there)
    }

    /// Counts one more level of the tree, which is walked by recursion.
    fn deepen(&mut self) -> Result<()> {
        step(64);
        self.depth += 1;
        let error = || SqlError::new(SqlState::STATEMENT_TOO_COMPLEX, "jsonpath is too complex");
        (self.depth <= DEEPEST_NESTING).then_some(()).ok_or_else(error)
    }

    fn expression(&mut self, level: usize) -> Result<Node> {
        let Some(operators) = LEVELS.get(level) else { return self.signed() };
        let mut left = self.expression(level + 1)?;
        if level == COMPARISON && self.takes("like_regex") {
            let pattern = self.string()?;
            let flags = if self.takes("flag") { self.string()? } else { String::new() };
            self.require(!left.is_predicate() && flags.chars().all(|flag| "ismxq".contains(flag)))?;
            return Ok(Node::Matches(left.into(), pattern, flags));
        }
        while let Some(&operator) = operators.iter().find(|operator| self.takes(operator)) {
            self.deepen()?;
            let right = self.expression(level + 1)?;
            self.require(
                [&left, &right].iter().all(|it| it.is_predicate() == (level < COMPARISON)),
            )?;
            left = Node::Binary(
                left.into(),
                if operator == "<>" { "!=" } else { operator },
                right.into(),
            );
        }
        Ok(left)
    }

    fn signed(&mut self) -> Result<Node> {
        self.deepen()?;
        if let Some(sign) = ["+", "-"].into_iter().find(|sign| self.takes(sign)) {
            return Ok(match self.signed()? {
                Node::Literal(Tree::Number(n)) => {
                    Node::Literal(Tree::Number(if sign == "-" { n.negated() } else { n }))
                }
                operand => self
                    .require(!operand.is_predicate())
                    .map(|()| Node::Sign(sign, operand.into()))?,
            });
        } else if self.takes("!") {
            let operand = self.primary()?;
            return self.require(operand.is_predicate()).map(|()| Node::Not(operand.into()));
        }
        let mut node = self.primary()?;
        while let Some(accessor) = self.accessor()? {
            node = self.deepen().map(|()| Node::Access(node.into(), accessor))?;
        }
        Ok(node)
    }

    fn primary(&mut self) -> Result<Node> {
        let mut constants =
            [("null", Tree::Null), ("true", Tree::Boolean(true)), ("false", Tree::Boolean(false))]
                .into_iter();
        Ok(if self.takes("(") {
            let inner = self.enclosed()?;
            if inner.is_predicate() && self.takes("is unknown") {
                Node::IsUnknown(inner.into())
            } else {
                inner
            }
        } else if self.takes("exists (") {
            Node::Exists(self.enclosed()?.into())
        } else if self.takes("$") {
            let is_named = self.rest.starts_with(|it| it == '"' || is_in_word(it));
            if is_named { Node::Variable(self.name()?) } else { Node::Root }
        } else if self.takes("@") {
            self.require(self.filters > 0).map(|()| Node::Current)?
        } else if self.takes("last") {
            self.require(self.subscripts > 0).map(|()| Node::Last)?
        } else if let Some((_, constant)) = constants.find(|(word, _)| self.takes(word)) {
            Node::Literal(constant)
        } else if self.rest.trim_ascii_start().starts_with('"') {
            Node::Literal(Tree::String(self.string()?))
        } else {
            Node::Literal(self.number()?)
        })
    }

    fn enclosed(&mut self) -> Result<Node> {
        let inner = self.expression(0)?;
        self.expect(")").map(|()| inner)
    }

    fn accessor(&mut self) -> Result<Option<Accessor>> {
        Ok(Some(if self.takes(". **") {
            if self.takes("{") {
                return Err(SqlError::unsupported("levels after ** in a jsonpath"));
            }
            Accessor::Descendants
        } else if self.takes(". *") {
            Accessor::Members
        } else if self.takes(".") {
            let name = self.name()?;
            match (self.takes("("), METHODS.into_iter().find(|it| it.eq_ignore_ascii_case(&name))) {
                (false, _) => Accessor::Member(name),
                (true, Some(method)) => self.expect(")").map(|()| Accessor::Method(method))?,
                (true, None) => {
                    return Err(SqlError::unsupported(format!("the jsonpath method {name}")));
                }
            }
        } else if self.takes("[ * ]") {
            Accessor::Elements
        } else if self.takes("[") {
            let mut subscripts = Vec::new();
            self.subscripts += 1;
            while subscripts.is_empty() || self.takes(",") {
                let from = self.expression(COMPARISON + 1)?;
                subscripts.push((
                    from,
                    self.takes("to").then(|| self.expression(COMPARISON + 1)).transpose()?,
                ));
            }
            self.subscripts -= 1;
            self.expect("]").map(|()| Accessor::Subscripts(subscripts))?
        } else if self.takes("? (") {
            self.filters += 1;
            let condition = self.enclosed()?;
            self.filters -= 1;
            self.require(condition.is_predicate()).map(|()| Accessor::Filter(condition.into()))?
        } else {
            return Ok(None);
        }))
    }

    fn take(&mut self, length: usize) -> &str {
        let (taken, rest) = self.rest.split_at(length);
        self.rest = rest;
        taken
    }

    fn name(&mut self) -> Result<String> {
        self.rest = self.rest.trim_ascii_start();
        match self.rest.find(|it| !is_in_word(it)).unwrap_or(self.rest.len()) {
            0 => self.string(),
            length => Ok(self.take(length).into()),
        }
    }

    fn string(&mut self) -> Result<String> {
        self.rest = self.rest.trim_ascii_start();
        let mut is_escaped = true;
        let end = self.rest.find(|letter| {
            let ends = letter == '"' && !is_escaped;
            is_escaped = letter == '\\' && !is_escaped;
            ends
        });
        self.require(self.rest.starts_with('"') && end.is_some())?;
        let string = validate(self.take(end.unwrap_or(0) + 1))
            .and_then(|it| Json::string(it).map(String::from));
        string.map_err(|_| SqlError::unsupported("an escape in a jsonpath that JSON does not have"))
    }

    fn number(&mut self) -> Result<Tree> {
        self.rest = self.rest.trim_ascii_start();
        let mut previous = ' ';
        let end = self.rest.find(|letter: char| {
            let is_sign = "+-".contains(letter) && "eE".contains(previous);
            previous = letter;
            !(is_sign || letter.is_ascii_digit() || ".eE".contains(letter))
        });
        let number = self.take(end.unwrap_or(self.rest.len())).parse();
        self.require(number.is_ok()).and(number).map(Tree::Number)
    }
}

struct Quoted<'a>(&'a str);

impl fmt::Display for Quoted<'_> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let mut text = String::new();
        write_string(self.0, &mut text);
        f.write_str(&text)
    }
}

/// A node, in brackets unless it binds more tightly than an operator of some level.
struct Within<'a>(&'a Node, usize);

impl fmt::Display for Within<'_> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Within(node, level) = *self;
        if node.level() <= level { write!(f, "({node})") } else { node.fmt(f) }
    }
}

impl fmt::Display for Path {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(
            f,
            "{}{}",
            if self.is_strict { "strict " } else { "" },
            Within(&self.root, LEVELS.len())
        )
    }
}

impl fmt::Display for Node {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let own = |operand| Within(operand, self.level());
        match self {
            Node::Root => f.write_str("$"),
            Node::Current => f.write_str("@"),
            Node::Last => f.write_str("last"),
            Node::Variable(name) => write!(f, "${}", Quoted(name)),
            Node::Literal(tree) => f.write_str(&tree.pretty().map_err(|_| fmt::Error)?),
            Node::Access(base, accessor) if matches!(**base, Node::Literal(Tree::Number(_))) => {
                write!(f, "({base}){accessor}")
            }
            Node::Access(base, accessor) => write!(f, "{}{accessor}", Within(base, LEVELS.len())),
            Node::Sign(sign, operand) => write!(f, "{sign}{}", own(operand)),
            Node::Binary(left, operator, right) => {
                write!(f, "{} {operator} {}", own(left), own(right))
            }
            Node::Matches(subject, pattern, flags) => {
                write!(f, "{} like_regex {}", own(subject), Quoted(pattern))?;
                if flags.is_empty() { Ok(()) } else { write!(f, " flag {}", Quoted(flags)) }
            }
            Node::Not(operand) => write!(f, "!({operand})"),
            Node::Exists(operand) => write!(f, "exists ({operand})"),
            Node::IsUnknown(operand) => write!(f, "({operand}) is unknown"),
        }
    }
}

impl fmt::Display for Accessor {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Accessor::Member(name) => write!(f, ".{}", Quoted(name)),
            Accessor::Members => f.write_str(".*"),
            Accessor::Descendants => f.write_str(".**"),
            Accessor::Elements => f.write_str("[*]"),
            Accessor::Subscripts(all) => {
                let each = |(from, to): &(Node, Option<Node>)| {
                    to.as_ref().map_or_else(|| from.to_string(), |to| format!("{from} to {to}"))
                };
                write!(f, "[{}]", Vec::from_iter(all.iter().map(each)).join(","))
            }
            Accessor::Filter(condition) => write!(f, "?({condition})"),
            Accessor::Method(name) => write!(f, ".{name}()"),
        }
    }
}
