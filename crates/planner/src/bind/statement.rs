//! Whole statements, as they are kept in the plan cache.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::ops::Range;
use std::rc::Rc;

use pg_raw_parse::Node;
use pg_raw_parse::nodes::{CopyStmt, ExplainStmt, LockStmt, NotifyStmt};
use pg_raw_parse::raw::OverridingKind;
use shardline_store::Mode;
use shardline_value::{Cast, Coercion, Context, Encoding, Layout, Result, Type, Value};

use super::target::Target;
use super::{Binder, Rows, Typed, Variable, names_for};
use crate::access::{ColumnUse, Need, Privilege};
use crate::cache::Database;
use crate::catalog::{Oid, Operation, Schema, Table, Trace};
use crate::code::Code;
use crate::parse::lexer::{Kind, Lexer, Token};
use crate::parse::tree::{self, Tree};
use crate::plan::{
    self, Action, Expr, Footprint, Intent, Op, Operator, Order, Plan, Routing, Scan, Slot, Tag,
    Wait, Write,
};
use crate::system::{Builtin, LockMode, SessionFunction, column_number, layout_as_names};
use crate::{Column, bail, refuse};

/// The protocol counts parameters in 16 bits.
const MOST_PARAMETERS: usize = u16::MAX as usize;

/// How often a statement is bound again because its windows have mistyped parameters.
const MOST_REBINDINGS: usize = 3;

/// The column of a table or a view that a result's column repeats, as `pg_attribute` knows it.
/// All zeros stand for none.
#[derive(Clone, Copy, Debug, Default)]
pub struct Origin {
    pub relation: u32,
    pub number: u16,
}

impl Origin {
    pub fn new(schema: &Schema, column: Option<(Oid, usize)>) -> Origin {
        column.map_or_else(Origin::default, |(relation, position)| Origin {
            relation: relation.0,
            number: column_number(schema, relation, position) as u16,
        })
    }
}

pub struct Planned {
    pub text: String,
    pub bookmark: crate::parse::Bookmark,
    /// `None` for DDL and the like, which are worked out as they run.
    pub plan: Option<Plan>,
    /// `None` unless the plan is of one row.
    pub code: Option<Code>,
    /// Whether the whole transactions that begin with it have published, and stayed in one partition.
    pub publishes_alone: crate::plan::Credit,
    /// The one for a cursor or a loop, if that differs. See `bind::recheck`.
    pub fetched: Option<Plan>,
    pub tag: Tag,
    pub parameters: Vec<Type>,
    pub infers_parameters: bool,
    /// Why one type for each parameter will not do, as in `$1 IN (day, at)`.
    pub ambiguity: Option<shardline_value::SqlError>,
    /// Checks the parameters that are declared as domains, for values that a client has sent.
    pub domain_checks: Option<Plan>,
    /// The parameters that arrive as text, because their types were not declared.
    untyped: Vec<Reading>,
    /// For `COPY FROM`, the columns. Its rows are its one parameter.
    pub copied: Option<Vec<Column>>,
    /// For a `COPY TO` that names one.
    pub encoding: Option<Encoding>,
    pub columns: Option<Rc<[Column]>>,
    /// The same with their domains, for a function's record.
    pub declared_columns: Option<Rc<[Column]>>,
    /// For each column, or for none.
    pub origins: Rc<[Origin]>,
    pub shape: Digest,
    pub footprint: Footprint,
    pub routing: Option<Routing>,
    /// See [`Plan::calls_for_each_row`].
    pub calls_for_each_row: bool,
    /// See [`Plan::has_stable_deferred_reader`].
    pub has_stable_deferred_reader: bool,
    /// One that its plan does not use.
    pub free_slot: Slot,
    pub needs: Vec<Need>,
    /// See [`Binder::knows_role`].
    pub knows_role: bool,
    /// In the order of `text`.
    zoned_literals: Vec<ZonedLiteral>,
}

/// A string that is read in a time zone, or by a `DateStyle`.
struct ZonedLiteral {
    /// With its quotes.
    span: Range<usize>,
    string: Value,
    cast: Cast,
    layout: Layout,
}

/// Stands for the columns that a statement exchanges with the client.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Digest(pub u32);

impl Digest {
    fn new(columns: &[Column]) -> Digest {
        Digest(BuildHasherDefault::<DefaultHasher>::default().hash_one(columns) as u32)
    }

    pub fn matches(self, sent: u32) -> bool {
        sent == self.0
    }
}

/// A parameter's text is read as a value of some type, into some slot.
pub(super) struct Reading {
    pub parameter: Slot,
    pub slot: Slot,
    pub ty: Type,
}

/// A statement that has a plan, before that is optimized.
pub struct Bound {
    pub rows: Rows,
    pub tag: Tag,
    pub returns_rows: bool,
    copied: Option<Vec<Column>>,
}

impl Bound {
    pub fn query(rows: Rows) -> Bound {
        Bound { rows, tag: Tag::Select(0), returns_rows: true, copied: None }
    }
}

impl Planned {
    /// The arguments of each call, if all that it does is call `set_config` with known values.
    pub fn set_config_calls(&self) -> Option<Vec<&[Expr]>> {
        let calls = self.plan.as_ref()?.as_row()?.iter().map(|call| match call {
            Expr::Apply(Op::Builtin(Builtin::SetConfig), arguments) => {
                Some(&arguments[..]).filter(|all| !all.iter().any(Expr::waits))
            }
            _ => None,
        });
        calls.collect()
    }

    /// Whether all that it does is take one advisory lock. A key that waits may take others.
    pub fn only_locks(&self) -> bool {
        matches!(
            self.plan.as_ref().and_then(|plan| plan.as_row()),
            Some([Expr::Apply(Op::Builtin(Builtin::Session(SessionFunction::Lock { .. })), key)])
                if !key.iter().any(Expr::waits)
        )
    }

    /// Its text with the offsets that its times have in this context, if it has such times.
    pub fn text_with_offsets(&self, context: &Context) -> Option<String> {
        self.zoned_literals.first()?;
        let (mut text, mut copied) = (String::new(), 0);
        for ZonedLiteral { span, string, cast, layout } in &self.zoned_literals {
            let read = cast.apply(string.clone(), context).and_then(|it| layout.read(&it, context));
            let Ok(value) = read else { continue };
            // The session's own settings could round a row's other fields.
            let string = value.to_text(&Context::default()).replace('\'', "''");
            text.extend([&self.text[copied..span.start], "'", &string, "'"]);
            copied = span.end;
        }
        Some(text + &self.text[copied..])
    }

    /// One of [`Self::arguments`], if that can be had without making them all.
    #[inline]
    pub fn argument<'v>(&self, values: &'v [Value], slot: Slot) -> Option<&'v Value> {
        values.get(slot.0).filter(|_| self.takes_as_given(values))
    }

    /// The same for one that has to be read from its text.
    pub fn read_argument(&self, values: &[Value], slot: Slot, context: &Context) -> Option<Value> {
        let reading = self.untyped.iter().find(|it| it.slot == slot)?;
        Value::from_text(values.get(reading.parameter.0)?.as_str()?, reading.ty, context).ok()
    }

    /// Whether [`Planned::arguments`] would leave them as they are.
    #[inline]
    pub fn takes_as_given(&self, values: &[Value]) -> bool {
        self.untyped.is_empty() && values.len() == self.parameters.len()
    }

    /// Makes the first variables of its frame.
    pub fn arguments(&self, mut values: Vec<Value>, context: &Context) -> Result<Vec<Value>> {
        if values.len() != self.parameters.len() {
            let (given, needed) = (values.len(), self.parameters.len());
            bail!(
                PROTOCOL_VIOLATION,
                "{given} parameters were given, but the statement has {needed}"
            );
        }
        for &Reading { parameter, slot, ty } in &self.untyped {
            if let Some(text) = values[parameter.0].as_str() {
                let value = Value::from_text(text, ty, context)?;
                values.resize(values.len().max(slot.0 + 1), Value::Null);
                values[slot.0] = value;
            }
        }
        Ok(values)
    }
}

pub fn count_parameters(text: &str) -> usize {
    // Those in a new routine's body are its own.
    let kind = Lexer::new(text).find(|it| !it.is_any(&["create", "or", "replace"]));
    if kind.is_some_and(|it| it.is_any(&["function", "procedure"])) {
        return 0;
    }
    let parameters = Lexer::new(text).filter(|token| token.kind == Kind::Parameter);
    let numbers = parameters.filter_map(|token| token.text[1..].parse().ok());
    numbers.filter(|&number| number <= MOST_PARAMETERS).max().unwrap_or(0)
}

/// Any transition `tables` are passed as its last parameters.
pub fn plan_statement(
    database: &Database,
    text: &str,
    declared: Vec<Type>,
    tables: Vec<Variable>,
) -> Result<Planned> {
    plan(database, text, declared, tables, None)
}

/// See [`Database::plan_for_key`].
pub fn plan_for_key(
    database: &Database,
    child: Oid,
    text: &str,
    types: Vec<Type>,
) -> Result<Planned> {
    plan(database, text, types, Vec::new(), Some(child))
}

fn plan(
    database: &Database,
    text: &str,
    declared: Vec<Type>,
    tables: Vec<Variable>,
    exempt: Option<Oid>,
) -> Result<Planned> {
    let (tree, trace) = (Tree::parse(text)?, Trace::open());
    let new_binder = |foreseen| {
        let mut binder = Binder::new(database, declared.clone());
        (binder.inference.foreseen, binder.policing.exempt) = (foreseen, exempt);
        Binder { text: Some(text), variables: tables.clone(), ..binder }
    };
    let mut binder = new_binder(Default::default());
    let mut bound = binder.statement(tree.root());
    for _ in 0..MOST_REBINDINGS {
        if bound.is_err() && !binder.inference.foreseen.is_empty() {
            binder = new_binder(binder.inference.foreseen);
            bound = binder.statement(tree.root());
        }
    }
    let bound = bound?;
    let mut footprint = Footprint::default();
    let (mut plan, mut tag, mut columns, mut copied) = (None, Tag::from(""), None, None);
    let origins = match tree.root() {
        Node::ExplainStmt(_) | Node::CallStmt(_) => &[][..],
        _ => &binder.origins,
    };
    let origins = origins.iter().map(|&it| Origin::new(&database.schema, it)).collect();
    let mut declared_columns = None;
    match bound {
        Some(mut bound) => {
            bound.rows = binder.rows_as_shown(bound.rows)?;
            let mut with_domains = bound.rows.columns.clone();
            binder.add_domains(&mut with_domains);
            let optimized = binder.optimize(bound.rows.plan)?;
            match bound.returns_rows {
                true => footprint.add_plan(database, &optimized),
                false => footprint.add_effect(database, &optimized),
            }
            columns = bound.returns_rows.then(|| Rc::<[Column]>::from(bound.rows.columns));
            declared_columns = columns
                .clone()
                .map(|plain| if *plain == *with_domains { plain } else { with_domains.into() });
            (plan, tag, copied) = (Some(optimized), bound.tag, bound.copied);
        }
        None => {
            // Its parameters get their types from its query. Any error there is met again when it runs.
            if let (Node::CreateTableAsStmt(create), [_, ..]) = (tree.root(), &declared[..]) {
                _ = binder.query(create.query(), &[]);
            }
            footprint.add_anything();
            footprint.may_change_settings = matches!(tree.root(), Node::DoStmt(_));
            footprint.means_to_write =
                !matches!(tree.root(), Node::DoStmt(_) | Node::VariableSetStmt(_));
        }
    }
    let mut fetched = None;
    if let (Node::SelectStmt(_), Some(plan)) = (tree.root(), &plan)
        && (binder.has_locking_clause || plan.writes_or_locks())
        && !plan.writes_anywhere()
    {
        let mut again =
            Binder { is_fetched: true, ..new_binder(binder.inference.foreseen.clone()) };
        let rows = again.query(tree.root(), &[])?.settled();
        let rows = again.rows_as_shown(rows)?;
        fetched = Some(again.optimize(rows.plan)?).filter(Plan::rechecks);
        binder.slots.0 = binder.slots.0.max(again.slots.0);
    }
    let domain_checks = binder.domain_checks(&declared)?;
    domain_checks.iter().for_each(|checks| footprint.add_plan(database, checks));
    binder.need_traced(trace);
    let knows_role = binder.knows_role();
    footprint.session_use.asks_role |= knows_role;
    let settle = |ty| if ty == Type::UNKNOWN { Type::TEXT } else { ty };
    let parameters: Vec<Type> = binder.parameters.into_iter().map(settle).collect();
    let needs_reading = |&i: &usize| declared[i] == Type::UNKNOWN && parameters[i] != Type::TEXT;
    let in_place = |i| Reading { parameter: Slot(i), slot: Slot(i), ty: parameters[i] };
    let mut untyped = binder.readings;
    untyped.extend((0..declared.len()).filter(needs_reading).map(in_place));
    let exchanged = columns.as_deref().or(copied.as_deref()).unwrap_or_default();
    let shape = Digest::new(exchanged);
    let code = plan.as_ref().and_then(|plan| {
        Code::of_statement(database, plan, &binder.needs, Slot(binder.slots.0), columns.is_some())
    });
    let encoding = match tree.root() {
        Node::CopyStmt(copy) if !copy.is_from => {
            let copy = crate::parse::Copy::new(copy, text)?;
            copy.options.encoding.filter(|_| !copy.binary)
        }
        _ => None,
    };
    Ok(Planned {
        publishes_alone: Default::default(),
        bookmark: Default::default(),
        code,
        text: text.into(),
        has_stable_deferred_reader: plan
            .as_ref()
            .is_some_and(|it| it.has_stable_deferred_reader(database)),
        calls_for_each_row: fetched.is_some()
            || plan.as_ref().is_some_and(Plan::calls_for_each_row),
        plan,
        fetched,
        tag,
        parameters,
        infers_parameters: declared.contains(&Type::UNKNOWN),
        ambiguity: binder.inference.ambiguity,
        domain_checks,
        untyped,
        copied,
        encoding,
        columns,
        declared_columns,
        origins,
        shape,
        routing: footprint.routing(),
        footprint,
        free_slot: binder.slots.take(),
        needs: binder.needs,
        knows_role,
        zoned_literals: zoned_literals(database, text, binder.times),
    })
}

fn zoned_literals(
    database: &Database,
    text: &str,
    mut times: Vec<(usize, String, Type)>,
) -> Vec<ZonedLiteral> {
    times.sort_by_key(|it| it.0);
    let literals = times.chunk_by(|a, b| a.0 == b.0).filter_map(|readings| {
        let (at, string, ty) = &readings[0];
        // A row's `regclass` or the like stays the name that it is written as.
        let layout = layout_as_names(&database.schema.layout(*ty).ok().filter(is_zoned)?);
        // These go by the clock of each execution.
        let lower = string.to_ascii_lowercase();
        let mut words = lower.split(|it: char| !it.is_ascii_alphabetic());
        let is_relative = words.any(|it| ["now", "today", "tomorrow", "yesterday"].contains(&it));
        (!is_relative && readings.iter().all(|it| it.2 == *ty)).then_some(())?;
        let cast = Cast::find(Type::UNKNOWN, *ty, Coercion::Explicit)?;
        let is_plain = matches!(layout, Layout::Builtin(_));
        if is_plain && matches!(cast.apply_anywhere(&string.as_str().into()), Ok(Some(_))) {
            return None;
        }
        let span = span_of_string(text, *at, string)?;
        Some(ZonedLiteral { span, string: string.as_str().into(), cast, layout })
    });
    literals.collect()
}

fn is_zoned(layout: &Layout) -> bool {
    match layout {
        Layout::Builtin(ty) => {
            let scalar = ty.element().unwrap_or(*ty).base();
            [Type::TIMESTAMPTZ, Type::TIMETZ, Type::TIMESTAMP, Type::DATE]
                .contains(&scalar.subtype().unwrap_or(scalar))
        }
        Layout::Enum(..) => false,
        Layout::Row(_, fields) => fields.iter().any(is_zoned),
        Layout::Array(element) => is_zoned(element),
    }
}

/// `None` if that string is not written there, since it came from the text of a function.
fn span_of_string(text: &str, at: usize, string: &str) -> Option<Range<usize>> {
    let rest = text.get(at..)?;
    // It may have a prefix, several parts and an escape clause.
    let is_part = |it: &Token| it.kind == Kind::String || it.is("uescape");
    let prefix = if rest.starts_with("U&'") || rest.starts_with("u&'") { 2 } else { 0 };
    let last = Lexer::new(&rest[prefix..]).take_while(is_part).last()?;
    let written = &rest[..prefix + last.end()];
    let is_it = last.text == written && last.plain_string().as_deref() == Some(string) || {
        let tree = Tree::parse(&format!("SELECT {written}")).ok()?;
        let Node::SelectStmt(select) = tree.root() else { return None };
        tree::scalar_text(select.target_list().first()?.val())? == string
    };
    is_it.then(|| at..at + written.len())
}

impl Binder<'_> {
    /// `None` for a statement that has no plan.
    pub fn statement(&mut self, node: Node) -> Result<Option<Bound>> {
        let (rows, tag) = match node {
            Node::SelectStmt(select) if tree::into_clause(select).is_some() => return Ok(None),
            Node::SelectStmt(_) => (self.query(node, &[])?, Tag::Select(0)),
            Node::InsertStmt(_) => (self.write(node)?, Tag::Insert(0)),
            Node::UpdateStmt(_) => (self.write(node)?, Tag::Update(0)),
            Node::MergeStmt(merge) => (self.merge(merge)?, Tag::Merge(0)),
            Node::DeleteStmt(_) => (self.write(node)?, Tag::Delete(0)),
            Node::CallStmt(statement) => {
                let Some(call) = statement.funccall() else { return Ok(None) };
                let (rows, _) = self.procedure_call(call)?;
                // Any that are left are those of a query among its arguments.
                self.declared.clear();
                (rows, "CALL".into())
            }
            Node::VariableShowStmt(show) => {
                (self.show(show.name().unwrap_or_default())?, "SHOW".into())
            }
            Node::LockStmt(lock) => (self.lock_tables(lock)?, "LOCK TABLE".into()),
            Node::NotifyStmt(statement) => (notify(statement), "NOTIFY".into()),
            Node::ExplainStmt(explain) => (self.explain(explain)?, "EXPLAIN".into()),
            Node::CopyStmt(copy) if copy.is_from => return self.copy_from(copy).map(Some),
            Node::CopyStmt(copy) => (self.copy_to(copy)?, Tag::Copy(0)),
            _ => return Ok(None),
        };
        let returns_rows = !rows.columns.is_empty() || matches!(tag, Tag::Select(_) | Tag::Copy(_));
        Ok(Some(Bound { rows: rows.settled(), tag, returns_rows, copied: None }))
    }

    fn domain_checks(&mut self, declared: &[Type]) -> Result<Option<Plan>> {
        let mut checks = Vec::new();
        for (at, &ty) in declared.iter().enumerate().filter(|(_, ty)| ty.domain().is_some()) {
            let value = self.read_input(Expr::Variable(Slot(at)), ty)?;
            checks.push(self.constrain(value.expr, ty)?);
        }
        (!checks.is_empty()).then(|| self.optimize(Plan::row(checks))).transpose()
    }

    /// In a function. A connection answers its own.
    fn show(&mut self, name: &str) -> Result<Rows> {
        if name == "all" {
            refuse!("SHOW ALL in a function");
        }
        let value = vec![Typed::new(Expr::constant(name), Type::TEXT)];
        let Typed { expr, ty, .. } = self.scalar_function("current_setting", value)?;
        Ok(Rows { plan: Plan::row(vec![expr]), columns: vec![Column { name: name.into(), ty }] })
    }

    /// Each table is locked twice. Its mode excludes other `LOCK`s, by PostgreSQL's rules. From
    /// `SHARE` on, a scan is started too, which excludes the statements that need its rows.
    fn lock_tables(&mut self, lock: &LockStmt) -> Result<Rows> {
        let (wanted, may_wait) = (LockMode(lock.mode as u8), !lock.nowait);
        let mode = if wanted <= LockMode::SHARE { Mode::Shared } else { Mode::Exclusive };
        let privilege = match wanted {
            LockMode::ACCESS_SHARE => Privilege::Select,
            LockMode::ROW_EXCLUSIVE => Privilege::AnyWrite,
            _ => Privilege::AnyChange,
        };
        self.check_depth(lock.relations().len())?;
        let (mut plan, mut scans) = (Plan::row(Vec::new()), Vec::new());
        for relation in lock.relations() {
            let Node::RangeVar(relation) = relation else { continue };
            let id = self.written_relation(Some(relation))?;
            if self.database.schema.views.contains_key(&id) {
                refuse!("locking a view");
            }
            let table = self.database.schema.table(id)?;
            self.needs.push((table.id, privilege));
            for table in self.database.schema.family(table.id) {
                let table = &self.database.schema.tables[&table];
                let function = SessionFunction::LockTable { mode: wanted, may_wait };
                let id = Expr::constant(i64::from(table.id.0));
                plan = plan
                    .filter(vec![Expr::Apply(Op::Builtin(Builtin::Session(function)), vec![id])]);
                let (count, offset) =
                    (Expr::constant(i64::from(wanted >= LockMode::SHARE)), Expr::NULL);
                let first = Order { keys: Vec::new(), count, offset, is_partial: false };
                let mut scan = Scan::whole(table, mode);
                if let Operator::Scan(scan) = &mut scan.operator {
                    scan.intent = Intent::Table;
                    scan.wait = if may_wait { Wait::Block } else { Wait::Fail };
                }
                scans.push(scan.project(Vec::new()).then(Operator::Order(Box::new(first))));
            }
        }
        let append = |a, b| Plan { operator: Operator::Append, inputs: vec![a, b], width: 0 };
        let plan = scans.into_iter().fold(plan, append);
        Ok(Rows { plan, columns: Vec::new() })
    }

    fn explain(&mut self, explain: &ExplainStmt) -> Result<Rows> {
        let (mut runs, mut is_timed) = (false, true);
        for option in explain.options() {
            match tree::option_name(option) {
                // These ask for more of what the plan has none of.
                "verbose" | "costs" | "buffers" | "settings" | "summary" => {
                    _ = tree::option_is_on(option)?
                }
                "format" if tree::scalar_text(option.arg()).as_deref() == Some("text") => {}
                "analyze" => runs = tree::option_is_on(option)?,
                "timing" => is_timed = tree::option_is_on(option)?,
                other => refuse!("the EXPLAIN option {other}"),
            }
        }
        let Some(bound) = self.statement(explain.query())? else {
            refuse!("EXPLAIN of this statement")
        };
        let (database, plan) = (self.database, self.optimize(bound.rows.plan)?);
        let plan = if runs {
            plan::analyzed(database, &mut self.slots, plan, is_timed)
        } else {
            let lines = plan::explain(database, &plan).into_iter();
            Plan::leaf(Operator::Values(lines.map(|it| vec![Expr::constant(it.text)]).collect()), 1)
        };
        Ok(Rows { plan, columns: vec![Column { name: "QUERY PLAN".into(), ty: Type::TEXT }] })
    }

    fn copy_from(&mut self, copy: &CopyStmt) -> Result<Bound> {
        let (id, schema) = (self.written_relation(copy.relation())?, &self.database.schema);
        let table = &match schema.is_restoring && schema.is_materialized(id) {
            true => Target::of_table(schema.table_to_use(id)?),
            false => self.target(id, Operation::Insert)?,
        };
        if table.relations.len() > 1 {
            bail!(WRONG_OBJECT_TYPE, "cannot copy to a view that has no INSTEAD OF INSERT trigger");
        } else if table.policed.is_some() {
            return Err(crate::error!(
                FEATURE_NOT_SUPPORTED,
                "COPY FROM not supported with row-level security"
            )
            .with_hint("Use INSERT statements instead."));
        }
        self.need(table, &[Privilege::Insert])?;
        let overriding = OverridingKind::OVERRIDING_SYSTEM_VALUE;
        let saved = if schema.is_restoring { table.saved_derivations() } else { Vec::new() };
        let columns = copied_columns(table, copy, &saved)?;
        let is_derived = |column: usize| table.columns[column].derivation.is_some();
        let plain = Vec::from_iter(columns.iter().copied().filter(|&it| !is_derived(it)));
        let mut filler = self.filler(table, plain.clone(), overriding)?;
        // An empty list does not stand for all, if all are generated.
        filler.columns = plain;
        (self.parameters, self.slots.0) = (vec![Type::TEXT], 1);
        let (mut copied, mut values, mut derived) = (Vec::new(), Vec::new(), Vec::new());
        for (at, &position) in columns.iter().enumerate() {
            let column = &table.columns[position];
            let wanted = column.ty.base();
            let ty = match names_for(wanted) {
                Some(names) => names,
                None if column.ty.element().unwrap_or(column.ty).has_reading_modifier() => {
                    column.ty.without_domain()
                }
                None => wanted,
            };
            let given = self.read_written(Expr::Column(at), ty)?;
            let value = self.cast(given, wanted, Coercion::Explicit)?;
            match is_derived(position) {
                true => derived.push((position, value)),
                false => values.push(Some(Typed::new(value, wanted))),
            }
            copied.push(Column { name: column.name.clone(), ty });
        }
        let mut row = self.fill(&mut filler, values)?;
        let kept =
            derived.iter().map(|&(position, _)| (position, Expr::Column(position))).collect();
        derived.into_iter().for_each(|(position, value)| row[position] = value);
        let rows = Plan::unpack(Expr::Variable(Slot(0)), copied.len()).project(row);
        let plan = self.whole_write(table, rows, Write::new(table.id, Action::Insert, kept))?;
        let rows = Rows { plan: plan.project(Vec::new()), columns: Vec::new() };
        Ok(Bound { rows, tag: Tag::Copy(0), returns_rows: false, copied: Some(copied) })
    }

    fn copy_to(&mut self, copy: &CopyStmt) -> Result<Rows> {
        if copy.relation().is_none() {
            return match self.statement(copy.query())? {
                Some(bound) if bound.returns_rows => Ok(bound.rows),
                _ => bail!(FEATURE_NOT_SUPPORTED, "COPY query must have a RETURNING clause"),
            };
        }
        let table = self.database.schema.table_named(tree::relation_name(copy.relation())?)?;
        let (access, positions) = (&self.database.schema.access, copied_columns(table, copy, &[])?);
        self.needs.push(access.at_least(table.id, Privilege::Select));
        let need = |&position| access.on_column(table.id, ColumnUse::Select, position);
        self.needs.extend(positions.iter().filter_map(need));
        // This refuses a column that is named twice.
        self.filler(
            &Target::of_table(table),
            positions.clone(),
            OverridingKind::OVERRIDING_NOT_SET,
        )?;
        let columns = positions.iter().map(|&position| &table.columns[position]);
        let columns =
            columns.map(|column| Column { name: column.name.clone(), ty: column.ty }).collect();
        if table.partitioning.is_some() {
            bail!(WRONG_OBJECT_TYPE, "cannot copy from partitioned table \"{}\"", table.name);
        }
        self.with(None, |binder| {
            let rows = binder.readable_rows(table, true)?;
            Ok(Rows {
                plan: rows.project(positions.into_iter().map(Expr::Column).collect()),
                columns,
            })
        })
    }
}

/// Generated columns are neither read nor written, except that a restore may name those that were `saved`.
fn copied_columns(table: &Table, copy: &CopyStmt, saved: &[(usize, String)]) -> Result<Vec<usize>> {
    if copy.attlist().is_empty() {
        let stored = table.visible_columns().filter(|(_, column)| !column.is_generated());
        return Ok(stored.map(|(position, _)| position).collect());
    }
    let column = |name| match saved.iter().find(|it| it.1 == name) {
        Some(&(position, _)) => Ok(position),
        None => match table.column_named(name)? {
            position if !table.columns[position].is_generated() => Ok(position),
            _ => bail!(INVALID_COLUMN_REFERENCE, "column \"{name}\" is a generated column"),
        },
    };
    tree::names(copy.attlist()).into_iter().map(column).collect()
}

/// A call of `pg_notify`, in a condition so that it has no result.
fn notify(statement: &NotifyStmt) -> Rows {
    let arguments = [statement.conditionname(), statement.payload()];
    let arguments = arguments.map(|text| Expr::constant(text.unwrap_or_default())).into();
    let call = Expr::Apply(Op::Builtin(Builtin::Session(SessionFunction::Notify)), arguments);
    let plan = Plan::row(Vec::new()).filter(vec![Expr::Apply(Op::IsNull, vec![call])]);
    Rows { plan, columns: Vec::new() }
}
