//! Parses PL/pgSQL's statements. Several are rewritten into others here, so that fewer need running.

use pg_raw_parse::Node;
use shardline_value::{Result, SqlState, Type};

use super::parser::{Parser, ROW_COUNT};
use super::program::*;
use crate::bind::WITH_PART;
use crate::catalog::Returns;
use crate::parse::lexer::{self, Lexer, quote_name};
use crate::parse::tree::{self, Tree};
use crate::plan::Slot;
use crate::{bail, refuse};

const CASE_SUBJECT: &str = "case subject";
const FOREACH_ARRAY: &str = "foreach array";

impl Parser<'_> {
    /// Parses a statement up to its semicolon.
    pub(super) fn statement(&mut self) -> Result<Vec<Kind>> {
        let label = self.label()?;
        if self.sees_assignment() {
            let start = self.tokens.at;
            let target = self.target()?;
            let part = self.tokens.text_until(&[":=", "="]);
            self.tokens.at = start;
            let path = self.tokens.until(&[":=", "="])?;
            let variable = path.strip_suffix(part).unwrap_or(path);
            self.tokens.advance();
            let value = self.tokens.until(&[])?;
            let whole = format!("\"{WITH_PART}\"(({variable}){part}, ({value}))");
            return Ok(vec![
                self.assignment(target, if part.is_empty() { value } else { &whole })?,
            ]);
        }
        let word = self.tokens.advance();
        let kind = match word.text.to_ascii_lowercase().as_str() {
            "declare" | "begin" => {
                self.tokens.at -= 1;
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
                let list = self.tokens.text_until(&[]);
                Kind::Perform(self.select(list, Purpose::Effect)?)
            }
            "open" => return self.open(),
            verb @ ("fetch" | "move") => self.fetch(verb == "move")?,
            "close" => self.close()?,
            verb @ ("commit" | "rollback") => {
                // Every transaction has the session's modes, so a chain changes nothing.
                if self.tokens.takes("and") {
                    self.tokens.takes("no");
                    self.tokens.expect("chain")?;
                }
                (self.program.is_dynamic, self.program.needs_coordinator) = (true, true);
                self.program.has_rollback |= verb == "rollback";
                Kind::EndTransaction { commits: verb == "commit" }
            }
            _ => {
                self.tokens.at -= 1;
                self.sql()?
            }
        };
        Ok(vec![kind])
    }

    fn sees_assignment(&self) -> bool {
        let dots = (0..).take_while(|dot| self.tokens.peek(2 * dot + 1).is(".")).count();
        self.tokens.peek(2 * dots + 1).is_any(&[":=", "=", "["])
    }

    /// A variable, or a field of one.
    pub(super) fn variable(&mut self) -> Result<Target> {
        if let Some(number) = self.tokens.peek(0).text.strip_prefix('$') {
            let inputs = self.routine.parameters.iter().take_while(|parameter| parameter.is_input);
            let Some(number) = number.parse().ok().filter(|it| (1..=inputs.count()).contains(it))
            else {
                refuse!("naming a result or an output parameter by its number")
            };
            self.tokens.advance();
            return Ok(Target { slot: Slot(number - 1), field: None });
        }
        let first = self.tokens.name()?;
        let second = self.tokens.takes(".").then(|| self.tokens.name()).transpose()?;
        let labelled = second.as_ref().and_then(|name| self.find(Some(&first), name));
        match (labelled, self.find(None, &first)) {
            (Some(slot), _) => {
                let field = self.tokens.takes(".").then(|| self.tokens.name()).transpose()?;
                Ok(Target { slot, field })
            }
            (None, Some(slot)) => Ok(Target { slot, field: second }),
            (None, None) => bail!(SYNTAX_ERROR, "\"{first}\" is not a known variable"),
        }
    }

    pub(super) fn target(&mut self) -> Result<Target> {
        let target = self.variable()?;
        let Declaration { name, is_constant, .. } = &self.program.declarations[target.slot.0];
        if *is_constant {
            bail!(ERROR_IN_ASSIGNMENT, "variable \"{name}\" is declared CONSTANT");
        }
        Ok(target)
    }

    pub(super) fn targets(&mut self) -> Result<Vec<Target>> {
        let mut targets = vec![self.target()?];
        while self.tokens.takes(",") {
            targets.push(self.target()?);
        }
        Ok(targets)
    }

    fn sql(&mut self) -> Result<Kind> {
        let mut sql = self.tokens.until(&["into"])?.to_string();
        while Lexer::new(&sql).last().is_some_and(|last| last.is("insert") || last.is("merge"))
            && self.tokens.takes("into")
        {
            sql = format!("{sql} INTO {}", self.tokens.until(&["into"])?);
        }
        if !self.tokens.takes("into") {
            return Ok(Kind::Run(self.fragment(&sql, Purpose::Effect)?));
        }
        let is_strict = self.tokens.takes("strict");
        let purpose = Purpose::Store(self.targets()?);
        let sql = format!("{sql} {}", self.tokens.text_until(&[]));
        Ok(Kind::Select { query: self.fragment(&sql, purpose)?, is_strict })
    }

    fn conditional(&mut self) -> Result<Kind> {
        let mut branches = Vec::new();
        while branches.is_empty() || self.tokens.takes("elsif") || self.tokens.takes("elseif") {
            let condition = self.expression(&["then"], Type::BOOL)?;
            self.tokens.expect("then")?;
            branches.push((condition, self.statements(&["elsif", "elseif", "else", "end"])?));
        }
        let otherwise =
            if self.tokens.takes("else") { self.statements(&["end"])? } else { Vec::new() };
        self.tokens.expect("end")?;
        self.tokens.expect("if")?;
        Ok(Kind::If { branches, otherwise })
    }

    fn case(&mut self) -> Result<Vec<Kind>> {
        let (visible, line) = (self.scope.len(), self.tokens.line());
        let subject = self.tokens.text_until(&["when"]);
        let mut kinds = Vec::new();
        if !subject.is_empty() {
            let slot = self.declare(CASE_SUBJECT, Declared::Inferred);
            kinds.push(self.assignment(Target { slot, field: None }, subject)?);
        }
        let mut branches = Vec::new();
        while self.tokens.takes("when") {
            let test = match (self.tokens.until(&["then"])?, subject) {
                (test, "") => test.to_string(),
                (values, _) => format!("{} IN ({values})", quote_name(CASE_SUBJECT)),
            };
            let condition = self.select(&test, Purpose::Value(Type::BOOL))?;
            self.tokens.expect("then")?;
            branches.push((condition, self.statements(&["when", "else", "end"])?));
        }
        let otherwise = match self.tokens.takes("else") {
            true => self.statements(&["end"])?,
            false => vec![Statement {
                line,
                kind: failure(SqlState::CASE_NOT_FOUND, "case not found", vec![]),
            }],
        };
        self.tokens.expect("end")?;
        self.tokens.expect("case")?;
        self.scope.truncate(visible);
        kinds.push(Kind::If { branches, otherwise });
        Ok(kinds)
    }

    fn iteration(&mut self, keyword: &str, label: Option<String>) -> Result<Vec<Kind>> {
        self.enclosed(&label.clone(), true, |parser| {
            let mut kinds = Vec::new();
            let header = parser.program.fragments.len();
            let iteration = match keyword {
                "loop" => Iteration::Forever,
                "while" => Iteration::While(parser.expression(&["loop"], Type::BOOL)?),
                "for" if let Some(bound) = parser.sees_bound_cursor(2) => {
                    parser.cursor_loop(&bound, &mut kinds)?
                }
                "for" => parser.for_header()?,
                _ => parser.foreach_header(&mut kinds)?,
            };
            if keyword != "loop" {
                parser.tokens.expect("loop")?;
            }
            let first = if keyword == "while" { header } else { parser.program.fragments.len() };
            let body = parser.statements(&["end"])?;
            parser.program.loops.push(first..parser.program.fragments.len());
            parser.tokens.expect("end")?;
            parser.tokens.expect("loop")?;
            kinds.push(Kind::Loop { label, iteration, body });
            Ok(kinds)
        })
    }

    /// Adds what must be done before the loop to `kinds`.
    fn foreach_header(&mut self, kinds: &mut Vec<Kind>) -> Result<Iteration> {
        let (line, purpose) = (self.tokens.line(), Purpose::Store(self.targets()?));
        if self.tokens.sees(&["slice"]) {
            refuse!("FOREACH with SLICE");
        }
        self.tokens.expect("in")?;
        self.tokens.expect("array")?;
        let array = self.tokens.until(&["loop"])?;
        let (slot, name) =
            (self.declare(FOREACH_ARRAY, Declared::Inferred), quote_name(FOREACH_ARRAY));
        kinds.push(self.assignment(Target { slot, field: None }, array)?);
        let is_null = self.select(&format!("{name} IS NULL"), Purpose::Value(Type::BOOL))?;
        let message = "FOREACH expression must not be null";
        let kind = failure(SqlState::NULL_VALUE_NOT_ALLOWED, message, Vec::new());
        let branches = vec![(is_null, vec![Statement { line, kind }])];
        kinds.push(Kind::If { branches, otherwise: Vec::new() });
        let elements = self.select(&format!("unnest({name})"), purpose)?;
        self.program.fragments[elements.0].has_elements = true;
        Ok(Iteration::Elements(elements))
    }

    fn for_header(&mut self) -> Result<Iteration> {
        let start = self.tokens.at;
        self.tokens.text_until(&["..", "loop"]);
        let is_range = self.tokens.sees(&[".."]);
        self.tokens.at = start;
        if !is_range {
            let targets = self.targets()?;
            self.tokens.expect("in")?;
            if self.tokens.takes("execute") {
                let source = self.dynamic_source(&["loop"])?;
                return Ok(Iteration::Dynamic {
                    cursor: None,
                    source,
                    into: self.receiver(targets)?,
                });
            }
            let query = self.tokens.until(&["loop"])?;
            return Ok(Iteration::Rows(self.fetched(query, Purpose::Store(targets))?));
        }
        let name = self.tokens.name()?;
        self.tokens.expect("in")?;
        let is_reversed = self.tokens.takes("reverse");
        let from = self.expression(&[".."], Type::INT4)?;
        self.tokens.expect("..")?;
        let to = self.expression(&["by", "loop"], Type::INT4)?;
        let step = if self.tokens.takes("by") { self.tokens.until(&["loop"])? } else { "1" };
        let step = self.select(step, Purpose::Value(Type::INT4))?;
        let counter = self.declare(&name, Declared::As(Type::INT4));
        Ok(Iteration::Range { counter, from, to, step, is_reversed })
    }

    fn exit(&mut self, continues: bool) -> Result<Kind> {
        let line = self.tokens.line();
        let label = if self.tokens.sees(&["when", ";"]) { None } else { Some(self.tokens.name()?) };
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
        if !self.tokens.takes("when") {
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
        if self.tokens.sees(&["next", "query"]) && !returns_set {
            let word = self.tokens.peek(0).text.to_uppercase();
            bail!(DATATYPE_MISMATCH, "cannot use RETURN {word} in a non-SETOF function");
        }
        if self.tokens.takes("query") {
            if self.tokens.takes("execute") {
                return self.dynamic_source(&[]).map(Kind::ReturnDynamic);
            }
            let query = self.tokens.until(&[])?;
            return Ok(Kind::ReturnQuery(self.fragment(query, Purpose::Result)?));
        }
        let is_next = self.tokens.takes("next");
        let needs_value = self.program.outputs.is_empty()
            && self.routine.returns != Returns::Nothing
            && is_next == returns_set;
        let value = match (self.tokens.text_until(&[]), needs_value) {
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
        if self.tokens.sees(&[";"]) {
            return Ok(Kind::RaiseAgain);
        }
        let levels =
            [Severity::Debug, Severity::Log, Severity::Info, Severity::Notice, Severity::Warning];
        let severity = levels.into_iter().find(|level| self.tokens.takes(level.as_str()));
        self.tokens.takes("exception");
        self.program.needs_coordinator |= severity.is_some();
        let mut raise =
            Raise { severity, code: None, pieces: vec![], arguments: vec![], options: vec![] };
        if self.tokens.peek(0).kind == lexer::Kind::String {
            raise.pieces = split_format(self.tokens.advance().text)?;
            let mut arguments = Vec::new();
            while self.tokens.takes(",") {
                arguments.push(self.tokens.until(&[",", "using"])?);
            }
            if arguments.len() + 1 != raise.pieces.len() {
                let amount = if arguments.len() < raise.pieces.len() { "few" } else { "many" };
                bail!(SYNTAX_ERROR, "too {amount} parameters specified for RAISE");
            }
            for argument in arguments {
                raise.arguments.push(self.select(argument, Purpose::Shown)?);
            }
        } else if !self.tokens.sees(&["using"]) {
            raise.code = Some(self.condition()?);
        }
        while self.tokens.takes(if raise.options.is_empty() { "using" } else { "," }) {
            let name = self.tokens.name()?;
            if !self.tokens.takes(":=") {
                self.tokens.expect("=")?;
            }
            raise.options.push((name, self.expression(&[","], Type::TEXT)?));
        }
        Ok(Kind::Raise(Box::new(raise)))
    }

    fn assert(&mut self) -> Result<Kind> {
        let line = self.tokens.line();
        let condition = self.expression(&[","], Type::BOOL)?;
        let mut options = Vec::new();
        if self.tokens.takes(",") {
            options.push(("message".into(), self.expression(&[], Type::TEXT)?));
        }
        let kind = failure(SqlState::ASSERT_FAILURE, "assertion failed", options);
        Ok(Kind::If {
            branches: vec![(condition, Vec::new())],
            otherwise: vec![Statement { line, kind }],
        })
    }

    fn diagnostics(&mut self) -> Result<Vec<Kind>> {
        let is_stacked = !self.tokens.takes("current") && self.tokens.takes("stacked");
        self.tokens.expect("diagnostics")?;
        if is_stacked && self.handlers_open == 0 {
            bail!(
                SYNTAX_ERROR,
                "GET STACKED DIAGNOSTICS cannot be used outside an exception handler"
            );
        }
        let mut assignments = Vec::new();
        while assignments.is_empty() || self.tokens.takes(",") {
            let target = self.target()?;
            if !self.tokens.takes(":=") {
                self.tokens.expect("=")?;
            }
            let item = self.tokens.name()?;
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
        self.program.executed.push(text);
        let (mut arguments, mut into, mut is_strict) = (self.using(&["into"])?, None, false);
        if self.tokens.takes("into") {
            is_strict = self.tokens.takes("strict");
            let targets = self.targets()?;
            if arguments.is_empty() {
                arguments = self.using(&[])?;
            }
            into = Some(self.receiver(targets)?);
        }
        let source = Source::Text { text, arguments };
        Ok(Kind::Execute(Box::new(Execute { source, into, is_strict })))
    }
}

fn failure(code: SqlState, message: &str, options: Vec<(String, FragmentId)>) -> Kind {
    let pieces = vec![message.into()];
    Kind::Raise(Box::new(Raise {
        severity: None,
        code: Some(code),
        pieces,
        arguments: vec![],
        options,
    }))
}

/// The text of a format, which is given as a literal, around each `%` that takes an argument.
fn split_format(literal: &str) -> Result<Vec<String>> {
    let tree = Tree::parse(&format!("SELECT {literal}"))?;
    let Node::SelectStmt(select) = tree.root() else { bail!(SYNTAX_ERROR, "invalid format") };
    let format = select.target_list().first().and_then(|target| tree::scalar_text(target.val()));
    let format = format.unwrap_or_default();
    let (mut pieces, mut piece) = (Vec::new(), String::new());
    let mut characters = format.chars().peekable();
    while let Some(next) = characters.next() {
        match next != '%' || characters.next_if_eq(&'%').is_some() {
            true => piece.push(next),
            false => pieces.push(std::mem::take(&mut piece)),
        }
    }
    pieces.push(piece);
    Ok(pieces)
}
