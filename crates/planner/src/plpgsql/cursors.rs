//! Parses cursors, and the other statements whose rows have columns that are known only as they run.

use shardline_value::{Result, Type};

use super::parser::Parser;
use super::program::*;
use crate::bail;
use crate::parse::Direction;
use crate::parse::lexer::quote_name;
use crate::plan::Slot;

/// A cursor variable that was declared with its query.
#[derive(Clone)]
pub struct BoundCursor {
    variable: Slot,
    parameters: Vec<Slot>,
    query: FragmentId,
    is_forward_only: bool,
}

impl Parser<'_> {
    /// What follows the name in `name [[NO] SCROLL] CURSOR [(parameters)] FOR query;`.
    pub(super) fn cursor_declaration(&mut self, name: &str) -> Result<Kind> {
        let is_forward_only = self.scroll_option()?;
        self.tokens.expect("cursor")?;
        let variable = self.declare(name, Declared::As(Type::REFCURSOR));
        let bound = self.scoped(|parser| {
            let mut parameters = Vec::new();
            while parser.tokens.takes(if parameters.is_empty() { "(" } else { "," }) {
                let name = parser.tokens.name()?;
                let ty = parser.tokens.until(&[",", ")"])?;
                parameters.push(parser.declare_written(&name, ty));
            }
            if !parameters.is_empty() {
                parser.tokens.expect(")")?;
            }
            if !parser.tokens.takes("is") {
                parser.tokens.expect("for")?;
            }
            let query = parser.tokens.until(&[])?;
            let query = parser.fetched(query, Purpose::Values)?;
            Ok(BoundCursor { variable, parameters, query, is_forward_only })
        })?;
        self.tokens.expect(";")?;
        self.bound_cursors.push(bound);
        let target = Target { slot: variable, field: None };
        self.assignment(target, &shardline_value::quote_literal(name))
    }

    fn scroll_option(&mut self) -> Result<bool> {
        let is_forward_only = self.tokens.takes("no");
        if !self.tokens.takes("scroll") && is_forward_only {
            return Err(self.tokens.error());
        }
        Ok(is_forward_only)
    }

    fn cursor_variable(&mut self) -> Result<Slot> {
        let (position, word) = (self.tokens.at, self.tokens.advance());
        let number = word.text.strip_prefix('$').and_then(|number| number.parse::<usize>().ok());
        if let Some(number) = number.filter(|n| (1..=self.routine.arguments().count()).contains(n))
        {
            return Ok(Slot(number - 1));
        }
        self.tokens.at = position;
        Ok(self.target()?.slot)
    }

    /// The cursor that the next word names, if it was declared with a query.
    pub(super) fn sees_bound_cursor(&self, ahead: usize) -> Option<BoundCursor> {
        let variable = self.find(None, &self.tokens.peek(ahead).name()?)?;
        shardline_fiber::step(self.bound_cursors.len());
        self.bound_cursors.iter().find(|bound| bound.variable == variable).cloned()
    }

    /// Takes a bound cursor's name and arguments, and adds their assignments to `kinds`.
    fn cursor_arguments(&mut self, bound: &BoundCursor, kinds: &mut Vec<Kind>) -> Result<()> {
        let (name, mut given) = (self.tokens.name()?, Vec::new());
        while self.tokens.takes(if given.is_empty() { "(" } else { "," }) {
            let mut slot = bound.parameters.get(given.len());
            if self.tokens.peek(1).is_any(&[":=", "=>"]) {
                let name = self.tokens.name()?;
                self.tokens.advance();
                slot =
                    bound.parameters.iter().find(|it| self.program.declarations[it.0].name == name);
            }
            let Some(&slot) = slot.filter(|slot| !given.contains(*slot)) else {
                bail!(SYNTAX_ERROR, "too many arguments for cursor \"{name}\"")
            };
            let value = self.tokens.until(&[",", ")"])?;
            kinds.push(self.assignment(Target { slot, field: None }, value)?);
            given.push(slot);
        }
        if given.len() < bound.parameters.len() {
            bail!(SYNTAX_ERROR, "not enough arguments for cursor \"{name}\"");
        }
        if given.is_empty() { Ok(()) } else { self.tokens.expect(")") }
    }

    pub(super) fn open(&mut self) -> Result<Vec<Kind>> {
        self.program.is_dynamic = true;
        let mut kinds = Vec::new();
        let (cursor, source, is_forward_only) = match self.sees_bound_cursor(0) {
            Some(bound) => {
                self.cursor_arguments(&bound, &mut kinds)?;
                (bound.variable, Source::Query(bound.query), bound.is_forward_only)
            }
            None => {
                let (cursor, is_forward_only) = (self.cursor_variable()?, self.scroll_option()?);
                self.tokens.expect("for")?;
                let source = if self.tokens.takes("execute") {
                    self.dynamic_source(&[])?
                } else {
                    let query = self.tokens.until(&[])?;
                    Source::Query(self.fetched(query, Purpose::Values)?)
                };
                (cursor, source, is_forward_only)
            }
        };
        kinds.push(Kind::Cursor(cursor, Box::new(CursorAction::Open { source, is_forward_only })));
        Ok(kinds)
    }

    pub(super) fn close(&mut self) -> Result<Kind> {
        self.program.is_dynamic = true;
        Ok(Kind::Cursor(self.cursor_variable()?, Box::new(CursorAction::Close)))
    }

    pub(super) fn fetch(&mut self, is_move: bool) -> Result<Kind> {
        self.program.is_dynamic = true;
        let (direction, count) = self.direction()?;
        if !is_move && count != "1" && matches!(direction, Direction::Forward | Direction::Backward)
        {
            bail!(FEATURE_NOT_SUPPORTED, "FETCH statement cannot return multiple rows");
        }
        let count = self.select(&count, Purpose::Value(Type::INT8))?;
        let _ = self.tokens.takes("from") || self.tokens.takes("in");
        let (cursor, mut into) = (self.cursor_variable()?, None);
        if !is_move {
            self.tokens.expect("into")?;
            let targets = self.targets()?;
            into = Some(self.receiver(targets)?);
        }
        Ok(Kind::Cursor(cursor, Box::new(CursorAction::Fetch { direction, count, into })))
    }

    /// A direction, and an expression for its count.
    fn direction(&mut self) -> Result<(Direction, String)> {
        if self.tokens.peek(1).is_any(&["into", ";"]) {
            return Ok((Direction::Forward, "1".into()));
        }
        let (direction, count) = match &*self.tokens.advance().text.to_ascii_lowercase() {
            "next" | "forward" => (Direction::Forward, "1"),
            "prior" | "backward" => (Direction::Backward, "1"),
            "first" => (Direction::Absolute, "1"),
            "last" => (Direction::Absolute, "-1"),
            "absolute" => (Direction::Absolute, ""),
            "relative" => (Direction::Relative, ""),
            _ => {
                self.tokens.at -= 1;
                (Direction::Forward, "1")
            }
        };
        let count = if self.tokens.takes("all") {
            i64::MAX.to_string()
        } else if self.tokens.sees(&["from", "in"]) || self.tokens.peek(1).is_any(&["into", ";"]) {
            count.into()
        } else {
            self.tokens.until(&["from", "in"])?.into()
        };
        Ok((direction, count))
    }

    /// What follows `FOR` in `FOR record IN cursor [(arguments)] LOOP`.
    pub(super) fn cursor_loop(
        &mut self,
        bound: &BoundCursor,
        kinds: &mut Vec<Kind>,
    ) -> Result<Iteration> {
        self.program.is_dynamic = true;
        let name = self.tokens.name()?;
        self.tokens.expect("in")?;
        self.cursor_arguments(bound, kinds)?;
        let slot = self.declare_written(&name, &quote_name("record"));
        let into = self.receiver(vec![Target { slot, field: None }])?;
        Ok(Iteration::Dynamic {
            cursor: Some(bound.variable),
            source: Source::Query(bound.query),
            into,
        })
    }

    /// What follows `EXECUTE`, up to one of `ends`.
    pub(super) fn dynamic_source(&mut self, ends: &[&str]) -> Result<Source> {
        self.program.is_dynamic = true;
        let text = self.expression(&[ends, &["using"]].concat(), Type::TEXT)?;
        self.program.executed.push(text);
        Ok(Source::Text { text, arguments: self.using(ends)? })
    }

    pub(super) fn using(&mut self, ends: &[&str]) -> Result<Vec<FragmentId>> {
        let (ends, mut arguments) = ([ends, &[","]].concat(), Vec::new());
        while self.tokens.takes(if arguments.is_empty() { "using" } else { "," }) {
            let argument = self.tokens.until(&ends)?;
            arguments.push(self.select(argument, Purpose::Values)?);
        }
        Ok(arguments)
    }

    pub(super) fn receiver(&mut self, targets: Vec<Target>) -> Result<FragmentId> {
        self.select("", Purpose::Receive(targets))
    }
}
