//! Parses PL/pgSQL's statements. Several are rewritten into others here, so that fewer need running.

use shardline_value::{Result, SqlState, Type};

use super::parser::{Parser, ROW_COUNT};
use super::program::*;
use crate::catalog::Returns;
use crate::parse::lexer::{self, Lexer, quote_name};
use crate::{Severity, bail, refuse};

const CASE_SUBJECT: &str = "case subject";
const FOREACH_ARRAY: &str = "foreach array";

impl Parser<'_> {
    /// Parses a statement up to its semicolon.
    pub(super) fn statement(&mut self) -> Result<Vec<Kind>> {
        let label = self.label()?;
        if self.sees_assignment() {
            let target = self.target()?;
            self.cursor.advance();
            let value = self.cursor.until(&[])?;
            return Ok(vec![self.assignment(target, value)?]);
        }
        if self.cursor.peek(1).is("[") {
            refuse!("assigning to an element of an array");
        }
        let word = self.cursor.advance();
        let kind = match word.text.to_ascii_lowercase().as_str() {
            "declare" | "begin" => {
                self.cursor.at -= 1;
                Kind::Block(self.block(label)?)
            }
            keyword @ ("loop" | "while" | "for" | "foreach") => {
                return self.iteration(keyword, label);
            }
            "if" => self.conditional()?,
            "case" => return self.case(),
            keyword @ ("exit" | "continue") => self.exit(keyword == "continue")?,
            "return" => self.return_statement()?,
            "raise" => self.raise()?,
            "assert" => self.assert()?,
            "get" => return self.diagnostics(),
            "execute" => self.execute()?,
            "null" => return Ok(Vec::new()),
            "perform" => {
                let list = self.cursor.text_until(&[]);
                Kind::Perform(self.select(list, Purpose::Effect)?)
            }
            "open" | "fetch" | "move" | "close" => refuse!("a cursor in a function"),
            "commit" | "rollback" => refuse!("ending the transaction inside a procedure"),
            _ => {
                self.cursor.at -= 1;
                self.sql()?
            }
        };
        Ok(vec![kind])
    }

    fn sees_assignment(&self) -> bool {
        let dots = (0..).take_while(|dot| self.cursor.peek(2 * dot + 1).is(".")).count();
        self.cursor.peek(2 * dots + 1).is_any(&[":=", "="])
    }

    fn target(&mut self) -> Result<Target> {
        if self.cursor.peek(0).kind == lexer::Kind::Parameter {
            refuse!("assigning to a parameter by its number");
        }
        let first = self.cursor.name()?;
        let second = self.cursor.takes(".").then(|| self.cursor.name()).transpose()?;
        let labelled = second.as_ref().and_then(|name| self.find(Some(&first), name));
        let target = match (labelled, self.find(None, &first)) {
            (Some(slot), _) => Target { slot, field: None },
            (None, Some(slot)) => Target { slot, field: second },
            (None, None) => bail!(SYNTAX_ERROR, "\"{first}\" is not a known variable"),
        };
        if self.program.declarations[target.slot.0].is_constant {
            bail!(ERROR_IN_ASSIGNMENT, "variable \"{first}\" is declared CONSTANT");
        }
        Ok(target)
    }

    fn targets(&mut self) -> Result<Vec<Target>> {
        let mut targets = vec![self.target()?];
        while self.cursor.takes(",") {
            targets.push(self.target()?);
        }
        Ok(targets)
    }

    fn sql(&mut self) -> Result<Kind> {
        let mut sql = self.cursor.until(&["into"])?.to_string();
        while Lexer::new(&sql).last().is_some_and(|last| last.is("insert"))
            && self.cursor.takes("into")
        {
            sql = format!("{sql} INTO {}", self.cursor.until(&["into"])?);
        }
        if !self.cursor.takes("into") {
            return Ok(Kind::Run(self.fragment(&sql, Purpose::Effect)?));
        }
        let is_strict = self.cursor.takes("strict");
        let purpose = Purpose::Store(self.targets()?);
        let sql = format!("{sql} {}", self.cursor.text_until(&[]));
        Ok(Kind::Select { query: self.fragment(&sql, purpose)?, is_strict })
    }

    fn conditional(&mut self) -> Result<Kind> {
        let mut branches = Vec::new();
        while branches.is_empty() || self.cursor.takes("elsif") || self.cursor.takes("elseif") {
            let condition = self.expression(&["then"], Type::BOOL)?;
            self.cursor.expect("then")?;
            branches.push((condition, self.statements(&["elsif", "elseif", "else", "end"])?));
        }
        let otherwise =
            if self.cursor.takes("else") { self.statements(&["end"])? } else { Vec::new() };
        self.cursor.expect("end")?;
        self.cursor.expect("if")?;
        Ok(Kind::If { branches, otherwise })
    }

    fn case(&mut self) -> Result<Vec<Kind>> {
        let (visible, line) = (self.scope.len(), self.cursor.line());
        let subject = self.cursor.text_until(&["when"]);
        let mut kinds = Vec::new();
        if !subject.is_empty() {
            let slot = self.declare(CASE_SUBJECT, Declared::Inferred);
            kinds.push(self.assignment(Target { slot, field: None }, subject)?);
        }
        let mut branches = Vec::new();
        while self.cursor.takes("when") {
            let test = match (self.cursor.until(&["then"])?, subject) {
                (test, "") => test.to_string(),
                (values, _) => format!("{} IN ({values})", quote_name(CASE_SUBJECT)),
            };
            let condition = self.select(&test, Purpose::Value(Type::BOOL))?;
            self.cursor.expect("then")?;
            branches.push((condition, self.statements(&["when", "else", "end"])?));
        }
        let otherwise = match self.cursor.takes("else") {
            true => self.statements(&["end"])?,
            false => vec![Statement {
                line,
                kind: failure(SqlState::CASE_NOT_FOUND, "case not found", vec![]),
            }],
        };
        self.cursor.expect("end")?;
        self.cursor.expect("case")?;
        self.scope.truncate(visible);
        kinds.push(Kind::If { branches, otherwise });
        Ok(kinds)
    }

    fn iteration(&mut self, keyword: &str, label: Option<String>) -> Result<Vec<Kind>> {
        self.enclosed(&label.clone(), true, |parser| {
            let mut kinds = Vec::new();
            let iteration = match keyword {
                "loop" => Iteration::Forever,
                "while" => Iteration::While(parser.expression(&["loop"], Type::BOOL)?),
                "for" => parser.for_header()?,
                _ => parser.foreach_header(&mut kinds)?,
            };
            if keyword != "loop" {
                parser.cursor.expect("loop")?;
            }
            let body = parser.statements(&["end"])?;
            parser.cursor.expect("end")?;
            parser.cursor.expect("loop")?;
            kinds.push(Kind::Loop { label, iteration, body });
            Ok(kinds)
        })
    }

    /// Adds what must be done before the loop to `kinds`.
    fn foreach_header(&mut self, kinds: &mut Vec<Kind>) -> Result<Iteration> {
        let (line, purpose) = (self.cursor.line(), Purpose::Store(self.targets()?));
        if self.cursor.sees(&["slice"]) {
            refuse!("FOREACH with SLICE");
        }
        self.cursor.expect("in")?;
        self.cursor.expect("array")?;
        let array = self.cursor.until(&["loop"])?;
        let (slot, name) =
            (self.declare(FOREACH_ARRAY, Declared::Inferred), quote_name(FOREACH_ARRAY));
        kinds.push(self.assignment(Target { slot, field: None }, array)?);
        let is_null = self.select(&format!("{name} IS NULL"), Purpose::Value(Type::BOOL))?;
        let message = "FOREACH expression must not be null";
        let kind = failure(SqlState::NULL_VALUE_NOT_ALLOWED, message, Vec::new());
        let branches = vec![(is_null, vec![Statement { line, kind }])];
        kinds.push(Kind::If { branches, otherwise: Vec::new() });
        Ok(Iteration::Elements(self.select(&format!("unnest({name})"), purpose)?))
    }

    fn for_header(&mut self) -> Result<Iteration> {
        let start = self.cursor.at;
        self.cursor.text_until(&["..", "loop"]);
        let is_range = self.cursor.sees(&[".."]);
        self.cursor.at = start;
        if !is_range {
            let purpose = Purpose::Store(self.targets()?);
            self.cursor.expect("in")?;
            if self.cursor.sees(&["execute"]) {
                refuse!("FOR over EXECUTE");
            }
            let query = self.cursor.until(&["loop"])?;
            return Ok(Iteration::Rows(self.fragment(query, purpose)?));
        }
        let name = self.cursor.name()?;
        self.cursor.expect("in")?;
        let is_reversed = self.cursor.takes("reverse");
        let from = self.expression(&[".."], Type::INT4)?;
        self.cursor.expect("..")?;
        let to = self.expression(&["by", "loop"], Type::INT4)?;
        let step = if self.cursor.takes("by") { self.cursor.until(&["loop"])? } else { "1" };
        let step = self.select(step, Purpose::Value(Type::INT4))?;
        let counter = self.declare(&name, Declared::As(Type::INT4));
        Ok(Iteration::Range { counter, from, to, step, is_reversed })
    }

    fn exit(&mut self, continues: bool) -> Result<Kind> {
        let line = self.cursor.line();
        let label = if self.cursor.sees(&["when", ";"]) { None } else { Some(self.cursor.name()?) };
        let is_meant = |(own, is_loop): &(Option<String>, bool)| match label {
            Some(_) => *own == label && (*is_loop || !continues),
            None => *is_loop,
        };
        if !self.enclosing.iter().any(is_meant) {
            let verb = if continues { "CONTINUE" } else { "EXIT" };
            bail!(
                SYNTAX_ERROR,
                "{verb} cannot be used outside a loop, or with a label that none has"
            );
        }
        let kind = Kind::Exit { label, continues };
        if !self.cursor.takes("when") {
            return Ok(kind);
        }
        let condition = self.expression(&[], Type::BOOL)?;
        Ok(Kind::If {
            branches: vec![(condition, vec![Statement { line, kind }])],
            otherwise: Vec::new(),
        })
    }

    fn return_statement(&mut self) -> Result<Kind> {
        let returns_set = self.routine.returns_set;
        if self.cursor.sees(&["next", "query"]) && !returns_set {
            let word = self.cursor.peek(0).text.to_uppercase();
            bail!(DATATYPE_MISMATCH, "cannot use RETURN {word} in a non-SETOF function");
        }
        if self.cursor.takes("query") {
            if self.cursor.sees(&["execute"]) {
                refuse!("RETURN QUERY EXECUTE");
            }
            let query = self.cursor.until(&[])?;
            return Ok(Kind::ReturnQuery(self.fragment(query, Purpose::Result)?));
        }
        let is_next = self.cursor.takes("next");
        let needs_value = self.program.outputs.is_empty()
            && self.routine.returns != Returns::Nothing
            && is_next == returns_set;
        let value = match (self.cursor.text_until(&[]), needs_value) {
            ("", false) => None,
            ("", true) => bail!(SYNTAX_ERROR, "missing expression at or near \";\""),
            (_, false) => {
                bail!(DATATYPE_MISMATCH, "RETURN cannot have a parameter in this function")
            }
            (value, true) => Some(self.whole(value, Purpose::Result)?),
        };
        Ok(if is_next { Kind::ReturnNext(value) } else { Kind::Return(value) })
    }

    fn raise(&mut self) -> Result<Kind> {
        if self.cursor.sees(&[";"]) {
            return Ok(Kind::RaiseAgain);
        }
        let levels =
            [Severity::Debug, Severity::Log, Severity::Info, Severity::Notice, Severity::Warning];
        let severity = levels.into_iter().find(|level| self.cursor.takes(level.as_str()));
        self.cursor.takes("exception");
        self.program.needs_coordinator |= severity.is_some();
        let mut raise =
            Raise { severity, code: None, pieces: vec![], arguments: None, options: vec![] };
        if self.cursor.peek(0).kind == lexer::Kind::String {
            raise.pieces = super::raise::split_format(self.cursor.advance().text)?;
            let mut arguments = Vec::new();
            while self.cursor.takes(",") {
                arguments.push(self.cursor.until(&[",", "using"])?);
            }
            if arguments.len() + 1 != raise.pieces.len() {
                let amount = if arguments.len() < raise.pieces.len() { "few" } else { "many" };
                bail!(SYNTAX_ERROR, "too {amount} parameters specified for RAISE");
            }
            raise.arguments = Some(self.select(&arguments.join(", "), Purpose::Values)?);
        } else if !self.cursor.sees(&["using"]) {
            raise.code = Some(self.condition()?);
        }
        while self.cursor.takes(if raise.options.is_empty() { "using" } else { "," }) {
            let name = self.cursor.name()?;
            if !self.cursor.takes(":=") {
                self.cursor.expect("=")?;
            }
            raise.options.push((name, self.expression(&[","], Type::TEXT)?));
        }
        Ok(Kind::Raise(Box::new(raise)))
    }

    fn assert(&mut self) -> Result<Kind> {
        let line = self.cursor.line();
        let condition = self.expression(&[","], Type::BOOL)?;
        let mut options = Vec::new();
        if self.cursor.takes(",") {
            options.push(("message".into(), self.expression(&[], Type::TEXT)?));
        }
        let kind = failure(SqlState::ASSERT_FAILURE, "assertion failed", options);
        Ok(Kind::If {
            branches: vec![(condition, Vec::new())],
            otherwise: vec![Statement { line, kind }],
        })
    }

    fn diagnostics(&mut self) -> Result<Vec<Kind>> {
        let is_stacked = !self.cursor.takes("current") && self.cursor.takes("stacked");
        self.cursor.expect("diagnostics")?;
        if is_stacked && self.handlers_open == 0 {
            bail!(
                SYNTAX_ERROR,
                "GET STACKED DIAGNOSTICS cannot be used outside an exception handler"
            );
        }
        let mut assignments = Vec::new();
        while assignments.is_empty() || self.cursor.takes(",") {
            let target = self.target()?;
            if !self.cursor.takes(":=") {
                self.cursor.expect("=")?;
            }
            let item = self.cursor.name()?;
            let items = if is_stacked { &ERROR_ITEMS[..] } else { &[("row_count", ROW_COUNT)] };
            let Some((_, variable)) = items.iter().find(|(name, _)| *name == item) else {
                refuse!("the diagnostics item {item}")
            };
            assignments.push(self.assignment(target, &quote_name(variable))?);
        }
        Ok(assignments)
    }

    fn execute(&mut self) -> Result<Kind> {
        self.program.is_dynamic = true;
        let text = self.expression(&["into", "using"], Type::TEXT)?;
        let mut execute = Execute { text, arguments: None, targets: Vec::new(), is_strict: false };
        loop {
            if self.cursor.takes("into") {
                execute.is_strict = self.cursor.takes("strict");
                execute.targets = self.targets()?;
            } else if self.cursor.takes("using") {
                let list = self.cursor.until(&["into"])?;
                execute.arguments = Some(self.select(list, Purpose::Values)?);
            } else {
                return Ok(Kind::Execute(Box::new(execute)));
            }
        }
    }
}

fn failure(code: SqlState, message: &str, options: Vec<(String, FragmentId)>) -> Kind {
    let pieces = vec![message.into()];
    Kind::Raise(Box::new(Raise {
        severity: None,
        code: Some(code),
        pieces,
        arguments: None,
        options,
    }))
}
