//! Parses the structure of a body: its parameters, blocks, declarations and handlers.

use pg_raw_parse::Node;
use rustc_hash::{FxHashMap, FxHashSet};
use shardline_fiber::ITEM_STEPS;
use shardline_value::{Result, SqlState, Type};

use super::cursors::BoundCursor;
use super::program::*;
use super::tokens::Tokens;
use crate::bind::Precedence;
use crate::catalog::{Language, Parameter, Returns, Routine};
use crate::parse::lexer::Lexer;
use crate::parse::tree::{self, Tree};
use crate::plan::Slot;
use crate::{bail, error, parse, refuse};

/// The name of a variable that no body can spell by accident.
pub const ROW_COUNT: &str = "row count";

pub struct Parser<'a> {
    pub tokens: Tokens<'a>,
    pub routine: &'a Routine,
    pub program: Program,
    /// The variables in view, in the order of their slots.
    pub scope: Vec<Slot>,
    /// The variables of each name. Some may have gone out of view.
    by_name: FxHashMap<String, Vec<Slot>>,
    /// The blocks and loops around this point: each one's label, and whether it is a loop.
    pub enclosing: Vec<(Option<String>, bool)>,
    pub handlers_open: usize,
    pub bound_cursors: Vec<BoundCursor>,
}

pub fn parse(routine: &Routine) -> Result<Program> {
    let program = Program {
        declarations: Vec::new(),
        fragments: Vec::new(),
        body: Vec::new(),
        precedence: Precedence::Neither,
        outputs: Vec::new(),
        counters: None,
        needs_coordinator: false,
        is_dynamic: false,
        executed: Vec::new(),
        loops: Vec::new(),
        has_rollback: false,
    };
    let tokens = Tokens::new(&routine.body);
    let (scope, by_name, enclosing, bound_cursors) = Default::default();
    let mut parser = Parser {
        tokens,
        routine,
        program,
        scope,
        by_name,
        enclosing,
        bound_cursors,
        handlers_open: 0,
    };
    parser.declare_parameters();
    match routine.language {
        Language::Sql => parser.plain_sql()?,
        Language::PlPgSql => parser.plpgsql()?,
    }
    Ok(parser.program)
}

impl Parser<'_> {
    fn declare_parameters(&mut self) {
        let routine = self.routine;
        let is_argument = |parameter: &&Parameter| parameter.is_input || routine.is_procedure;
        let mut slots = vec![Slot(0); routine.parameters.len()];
        for wanted in [true, false] {
            let parameters = routine.parameters.iter().zip(&mut slots);
            for (parameter, slot) in parameters.filter(|(p, _)| is_argument(p) == wanted) {
                *slot = self.declare(&parameter.name, Declared::As(parameter.ty));
                self.program.declarations[slot.0].label = Some(routine.name.clone());
            }
        }
        for (parameter, slot) in routine.parameters.iter().zip(slots) {
            self.program.outputs.extend(parameter.is_output.then_some(slot));
            if !parameter.is_input {
                self.program.body.push(Statement { line: 0, kind: Kind::Reset(slot) });
            }
            if !parameter.is_input && routine.language == Language::Sql {
                self.scope.retain(|&visible| visible != slot);
            }
        }
    }

    fn plain_sql(&mut self) -> Result<()> {
        self.program.precedence = Precedence::Column;
        let mut statements = parse::split(&self.routine.body).peekable();
        while let Some(sql) = statements.next() {
            let kind = match (statements.peek(), &self.routine.returns) {
                (Some(_), _) | (_, Returns::Nothing) => {
                    Kind::Perform(self.fragment(sql, Purpose::Effect)?)
                }
                _ if self.routine.returns_set => {
                    Kind::ReturnQuery(self.fragment(sql, Purpose::Result)?)
                }
                _ => Kind::ReturnFirst(self.fragment(sql, Purpose::Result)?),
            };
            self.program.body.push(Statement { line: 0, kind });
        }
        Ok(())
    }

    fn plpgsql(&mut self) -> Result<()> {
        if self.tokens.takes("#") {
            self.tokens.expect("variable_conflict")?;
            self.program.precedence = match self.tokens.name()?.as_str() {
                "use_column" => Precedence::Column,
                "use_variable" => Precedence::Variable,
                _ => Precedence::Neither,
            };
        }
        if self.tokens.mentions(&["found", "row_count"]) {
            let found = self.declare("found", Declared::As(Type::BOOL));
            self.program.counters =
                Some((found, self.declare(ROW_COUNT, Declared::As(Type::INT8))));
        }
        let (line, label) = (self.tokens.line(), self.label()?);
        let block = self.block(label)?;
        self.tokens.takes(";");
        if !self.tokens.is_done() {
            return Err(self.tokens.error());
        }
        // The outermost block seldom needs to be one.
        match block.label.is_none() && block.handlers.is_empty() {
            true if self.program.body.is_empty() => self.program.body = block.body,
            true => self.program.body.extend(block.body),
            false => self.program.body.push(Statement { line, kind: Kind::Block(block) }),
        }
        Ok(())
    }

    pub fn declare(&mut self, name: &str, ty: Declared) -> Slot {
        let slot = Slot(self.program.declarations.len());
        let label = self.enclosing.last().and_then(|(label, _)| label.clone());
        let declaration = Declaration {
            name: name.into(),
            label,
            ty,
            is_constant: false,
            not_null: false,
            lacks_default: false,
        };
        self.program.declarations.push(declaration);
        self.scope.push(slot);
        let namesakes = self.by_name.entry(name.into()).or_insert_with(|| Vec::with_capacity(1));
        while namesakes.pop_if(|old| self.scope.binary_search(old).is_err()).is_some() {}
        namesakes.push(slot);
        slot
    }

    /// The variables in view that have this name, the innermost last.
    fn named(&self, name: &str) -> impl DoubleEndedIterator<Item = Slot> + use<'_> {
        let namesakes = self.by_name.get(name).into_iter().flatten().copied();
        namesakes.filter(|slot| self.scope.binary_search(slot).is_ok())
    }

    pub fn declare_written(&mut self, name: &str, ty: &str) -> Slot {
        self.declare(name, Declared::Written(ty.into(), self.mentioned_in(ty)))
    }

    /// Parses something whose variables are out of view afterwards.
    pub fn scoped<T>(&mut self, parse: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        let visible = self.scope.len();
        let parsed = parse(self)?;
        self.scope.truncate(visible);
        Ok(parsed)
    }

    pub fn find(&self, label: Option<&str>, name: &str) -> Option<Slot> {
        let declared = |slot: &Slot| &self.program.declarations[slot.0];
        let has_label = |slot: &Slot| label.is_none() || declared(slot).label.as_deref() == label;
        let slot = self.named(name).rfind(has_label)?;
        Some(if let Declared::Alias(original) = declared(&slot).ty { original } else { slot })
    }

    /// The variables that some text may refer to. To keep all that are in view would be quadratic.
    fn mentioned_in(&self, text: &str) -> Vec<Slot> {
        let names: FxHashSet<_> = Lexer::new(text).filter_map(|token| token.name()).collect();
        let mut slots: Vec<_> = names.iter().flat_map(|name| self.named(name)).collect();
        slots.sort_unstable();
        slots
    }

    pub fn fragment(&mut self, sql: &str, purpose: Purpose) -> Result<FragmentId> {
        Tree::parse(sql).map_err(|mut error| {
            error.position = None;
            error
        })?;
        self.program.fragments.push(Fragment {
            bookmark: Default::default(),
            sql: sql.into(),
            scope: self.mentioned_in(sql),
            purpose,
            is_whole: false,
            has_elements: false,
            is_fetched: false,
        });
        Ok(FragmentId(self.program.fragments.len() - 1))
    }

    /// The query of a cursor or a loop.
    pub fn fetched(&mut self, sql: &str, purpose: Purpose) -> Result<FragmentId> {
        let query = self.fragment(sql, purpose)?;
        self.program.fragments[query.0].is_fetched = true;
        Ok(query)
    }

    pub fn select(&mut self, list: &str, purpose: Purpose) -> Result<FragmentId> {
        self.fragment(&format!("SELECT {list}"), purpose)
    }

    pub fn expression(&mut self, ends: &[&str], ty: Type) -> Result<FragmentId> {
        let text = self.tokens.until(ends)?;
        self.select(text, Purpose::Value(ty))
    }

    pub fn assignment(&mut self, target: Target, value: &str) -> Result<Kind> {
        self.whole(value, Purpose::Store(vec![target])).map(Kind::Assign)
    }

    pub fn whole(&mut self, value: &str, purpose: Purpose) -> Result<FragmentId> {
        let fragment = self.select(value, purpose)?;
        self.program.fragments[fragment.0].is_whole = true;
        Ok(fragment)
    }

    pub fn label(&mut self) -> Result<Option<String>> {
        if !self.tokens.takes("<<") {
            return Ok(None);
        }
        let label = self.tokens.name()?;
        self.tokens.expect(">>")?;
        Ok(Some(label))
    }

    /// Parses a block or a loop up to and including the label after its end.
    pub fn enclosed<T>(
        &mut self,
        label: &Option<String>,
        is_loop: bool,
        parse: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        self.enclosing.push((label.clone(), is_loop));
        let parsed = self.scoped(parse)?;
        self.enclosing.pop();
        if self.tokens.peek(0).name().is_some() && Some(self.tokens.name()?) != *label {
            bail!(SYNTAX_ERROR, "end label differs from block's label");
        }
        Ok(parsed)
    }

    pub fn block(&mut self, label: Option<String>) -> Result<Block> {
        self.enclosed(&label.clone(), false, |parser| {
            let mut preamble = Vec::new();
            let has_declarations = parser.tokens.sees(&["declare"]);
            while has_declarations && !parser.tokens.sees(&["begin"]) {
                if !parser.tokens.takes("declare") {
                    let line = parser.tokens.line();
                    preamble.extend(parser.declaration()?.map(|kind| Statement { line, kind }));
                }
            }
            let line = parser.tokens.line();
            parser.tokens.expect("begin")?;
            let body = parser.statements(&["exception", "end"])?;
            let first_error_item = Slot(parser.program.declarations.len());
            let handlers =
                if parser.tokens.takes("exception") { parser.handlers()? } else { Vec::new() };
            parser.tokens.expect("end")?;
            // The handlers do not cover the declarations.
            let mut block = Block { label: None, body, handlers, first_error_item };
            match block.handlers.is_empty() {
                true => preamble.append(&mut block.body),
                false => preamble.push(Statement { line, kind: Kind::Block(block) }),
            }
            Ok(Block { label, body: preamble, handlers: Vec::new(), first_error_item })
        })
    }

    fn declaration(&mut self) -> Result<Option<Kind>> {
        let name = self.tokens.name()?;
        if self.tokens.takes("alias") {
            return self.alias(name).map(|()| None);
        }
        if self.tokens.sees(&["cursor", "scroll", "no"]) {
            return self.cursor_declaration(&name).map(Some);
        }
        let is_constant = self.tokens.takes("constant");
        let is_numbered = self.tokens.peek(0).text.starts_with('$');
        let like = is_numbered.then(|| self.variable()).transpose()?;
        let ty = self.tokens.until(&["collate", "not", "default", ":=", "="])?;
        if self.tokens.takes("collate") {
            let name = self.tokens.until(&["not", "default", ":=", "="])?;
            let tree = Tree::parse(&format!("SELECT '' COLLATE {name}"))?;
            if let Node::SelectStmt(select) = tree.root()
                && let Some(Node::CollateClause(clause)) =
                    select.target_list().first().map(|it| it.val())
            {
                tree::check_collation(clause)?;
            }
        }
        let not_null = self.tokens.takes("not");
        if not_null {
            self.tokens.expect("null")?;
        }
        let slot = Slot(self.program.declarations.len());
        let kind = match self.tokens.sees(&["default", ":=", "="]) {
            true => {
                self.tokens.advance();
                let value = self.tokens.until(&[])?;
                self.assignment(Target { slot, field: None }, value)?
            }
            false if not_null => bail!(
                NULL_VALUE_NOT_ALLOWED,
                "variable \"{name}\" must have a default value, since it's declared NOT NULL"
            ),
            false => Kind::Reset(slot),
        };
        self.tokens.expect(";")?;
        match like.map(|it| &self.program.declarations[it.slot.0].ty) {
            // It is `$1%TYPE`.
            Some(&Declared::As(ty)) => self.declare(&name, Declared::As(ty)),
            _ => self.declare_written(&name, ty),
        };
        let declaration = &mut self.program.declarations[slot.0];
        (declaration.is_constant, declaration.not_null) = (is_constant, not_null);
        declaration.lacks_default = matches!(kind, Kind::Reset(_));
        // A frame starts out reset, so only a block that may be entered again needs it done.
        let is_in_loop = self.enclosing.iter().any(|(_, is_loop)| *is_loop);
        Ok((is_in_loop || !matches!(kind, Kind::Reset(_))).then_some(kind))
    }

    fn alias(&mut self, name: String) -> Result<()> {
        self.tokens.expect("for")?;
        let original = self.variable()?;
        if original.field.is_some() {
            refuse!("ALIAS for a field");
        }
        self.declare(&name, Declared::Alias(original.slot));
        self.tokens.expect(";")
    }

    pub fn statements(&mut self, ends: &[&str]) -> Result<Vec<Statement>> {
        shardline_fiber::step(ITEM_STEPS);
        let mut statements = Vec::new();
        while !self.tokens.sees(ends) {
            let line = self.tokens.line();
            statements.extend(self.statement()?.into_iter().map(|kind| Statement { line, kind }));
            self.tokens.expect(";")?;
        }
        Ok(statements)
    }

    fn handlers(&mut self) -> Result<Vec<Handler>> {
        for (_, variable) in ERROR_ITEMS {
            self.declare(variable, Declared::As(Type::TEXT));
        }
        let mut handlers = Vec::new();
        self.handlers_open += 1;
        while self.tokens.takes("when") {
            let mut conditions = Vec::new();
            while conditions.is_empty() || self.tokens.takes("or") {
                conditions.push(if self.tokens.takes("others") {
                    None
                } else {
                    Some(self.condition()?)
                });
            }
            self.tokens.expect("then")?;
            handlers.push(Handler { conditions, body: self.statements(&["when", "end"])? });
        }
        self.handlers_open -= 1;
        Ok(handlers)
    }

    /// An error's name, or `SQLSTATE` and its code.
    pub fn condition(&mut self) -> Result<SqlState> {
        if self.tokens.takes("sqlstate") {
            let code = self.tokens.advance().plain_string().and_then(|code| SqlState::parse(&code));
            return code.ok_or_else(|| error!(SYNTAX_ERROR, "invalid SQLSTATE code"));
        }
        let name = self.tokens.name()?;
        let code = SqlState::from_condition(&name);
        code.ok_or_else(|| error!(UNDEFINED_OBJECT, "unrecognized exception condition \"{name}\""))
    }
}
