//! Plans a program's fragments against a schema, and works out its footprint.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use pg_raw_parse::Node;
use shardline_store::{LedgerStep, PlannedLookups};
use shardline_value::{Cast, Coercion, Kind, Result, SqlError, Type, Value};

use super::ahead::opening_reads;
use super::fallback::fallbacks;
use super::parser;
use super::program::{Declared, Fragment, FragmentId, Program, Purpose, Target};
use super::trigger::Firing;
use crate::access::Need;
use crate::bind::{
    Binder, Bound, Environment, Rows, Shape, Typed, Variable, numbered, record, result_mismatch,
    shape_digest, unchecked_domain_array,
};
use crate::cache::Database;
use crate::catalog::{Language, Oid, Returns, Routine, Trace, named_by};
use crate::code::Code;
use crate::parse::QualifiedName;
use crate::parse::lexer::Lexer;
use crate::parse::tree::{self, Tree};
use crate::plan::{
    Credit, Evaluator, Expr, Footprint, Op, Plan, Slot, Tag, calls_change_rows, fit_locks,
};
use crate::{Column, bail, error, refuse};

pub struct Function {
    pub routine: Routine,
    /// If it has been compiled for a trigger.
    pub firing: Option<Rc<Firing>>,
    pub footprint: Footprint,
    /// How calls that were sent to another partition have gone.
    pub credit: Credit,
    /// Whether such calls have been the last work that their transactions sent anywhere.
    pub finality: Rc<Credit>,
    /// Whether calls that were run at their coordinators instead have deferred all their work.
    pub deferral: Credit,
    pub program: Program,
    pub code: Code,
    /// Whether a call needs nothing but registers: no other role or settings, and no reads ahead.
    pub is_plain: bool,
    /// One for each of the program's declarations.
    pub variables: Vec<Variable>,
    pub initial_values: Vec<Value>,
    /// The relations and types that its variables are declared by.
    pub declared_by: Vec<Oid>,
    /// One for each of the program's fragments.
    pub units: Vec<Result<Unit>>,
    /// The shapes that fragments took records to have, where a run may bring others.
    assumed_shapes: BTreeMap<usize, Vec<(Slot, Option<i64>)>>,
    pub opening_reads: Vec<FragmentId>,
    pub received: Received,
    /// For each query that is [outdated](Function::outdating), how its earlier rows are stored.
    pub earlier_stores: BTreeMap<usize, Vec<(Slot, Expr)>>,
    /// The version that [`Function::receiving`] made last, since the next call is likely to need it.
    successor: RefCell<Option<Rc<Function>>>,
}

/// The columns that have come to each fragment whose purpose is to receive rows, or that is outdated.
pub type Received = BTreeMap<usize, Rc<[Column]>>;

/// A planned fragment.
pub struct Unit {
    /// `None` for DDL.
    pub plan: Option<Plan>,
    /// One that its plan does not use.
    pub free_slot: Slot,
    pub columns: Vec<Column>,
    pub tag: Tag,
    /// The variables that it sets, each from the row that it gives.
    pub stores: Vec<(Slot, Expr)>,
    /// If it assigns a whole record: which, and what that holds when the value is NULL.
    pub unset: Option<(Slot, Value)>,
    /// For `RETURN`: what makes its value one of the function's type, unless the plan does.
    pub cast: Option<Box<Expr>>,
    pub needs: Vec<Need>,
    /// See [`Binder::knows_role`].
    pub knows_role: bool,
    /// What DDL can see, since `CREATE TABLE AS` may use variables.
    pub environment: Option<Box<Environment>>,
}

impl Function {
    pub fn compile(database: &Database, routine: &Routine) -> Result<Function> {
        Function::compile_for(database, routine, None, None, Received::new())
    }

    pub fn compiled_again(&self, database: &Database) -> Result<Function> {
        self.version(database, self.received.clone())
    }

    /// The version in which these queries cannot run, since the call still has rows with the columns
    /// that they gave before. What follows each is planned for those.
    pub fn outdating(&self, database: &Database, mut queries: Received) -> Result<Function> {
        queries.extend(self.received.clone());
        self.version(database, queries)
    }

    /// If a query is outdated, the version in which it can run, as can the others that fill its variables.
    pub fn updating(&self, database: &Database, query: FragmentId) -> Result<Option<Function>> {
        let filled = |at: usize| match &self.program.fragments[at].purpose {
            Purpose::Store(targets) => targets.first().map(|it| it.slot),
            _ => None,
        };
        if !self.received.contains_key(&query.0) || filled(query.0).is_none() {
            return Ok(None);
        }
        let mut received = self.received.clone();
        received.retain(|&at, _| filled(at) != filled(query.0));
        self.version(database, received).map(Some)
    }

    /// The queries that may have given a `record` the fields that it has in these variables.
    pub fn fillers_of(&self, variables: &[Value]) -> Received {
        let filler = |(at, unit): (usize, &Result<Unit>)| {
            let (Purpose::Store(targets), Ok(unit)) = (&self.program.fragments[at].purpose, unit)
            else {
                return None;
            };
            let [Target { slot, field: None }] = targets[..] else { return None };
            let variable = &self.variables[slot.0];
            (variable.is_record() && variable.row_type.is_none()).then_some(())?;
            let held = variables[slot.0].as_array()?.first()?.as_int()?;
            (held == shape_digest(&unit.columns)).then(|| (at, unit.columns[..].into()))
        };
        self.units.iter().enumerate().filter_map(filler).collect()
    }

    /// Those that a record has, if it holds this digest.
    pub fn fields_with_digest<'a>(&'a self, of: &'a Variable, digest: i64) -> Option<&'a [Column]> {
        let last = if let Shape::Record(fields) = &of.shape { fields.as_deref() } else { None };
        let given = self.units.iter().flatten().map(|unit| &unit.columns[..]);
        let mut all = last.into_iter().chain(given).chain(self.received.values().map(|it| &**it));
        all.find(|fields| shape_digest(fields) == digest)
    }

    fn version(&self, database: &Database, received: Received) -> Result<Function> {
        Function::compile_for(database, &self.routine, self.firing.clone(), Some(self), received)
    }

    /// The version of the function in which a fragment receives these columns.
    pub fn receiving(
        &self,
        database: &Database,
        fragment: FragmentId,
        columns: &Rc<[Column]>,
    ) -> Result<Rc<Function>> {
        let mut received = self.received.clone();
        received.insert(fragment.0, columns.clone());
        if let Some(known) = self.successor.borrow().as_ref().filter(|it| it.received == received) {
            return Ok(known.clone());
        }
        let version = Rc::new(self.version(database, received)?);
        // A chain of versions would grow for as long as the columns kept changing.
        if !self.received.contains_key(&fragment.0) {
            self.successor.replace(Some(version.clone()));
        }
        Ok(version)
    }

    /// A call that is under way holds values of the types that an `earlier` version declared.
    pub fn compile_for(
        database: &Database,
        routine: &Routine,
        firing: Option<Rc<Firing>>,
        earlier: Option<&Function>,
        received: Received,
    ) -> Result<Function> {
        let program = parser::parse(routine)?;
        let mut variables: Vec<Variable> = Vec::with_capacity(program.declarations.len());
        let mut declared_by = earlier.map_or_else(Vec::new, |it| it.declared_by.clone());
        for (position, declaration) in program.declarations.iter().enumerate() {
            let (shape, row_type) = match &declaration.ty {
                Declared::As(ty) => (Shape::Scalar(*ty), None),
                Declared::Alias(Slot(it)) => {
                    (variables[*it].shape.clone(), variables[*it].row_type)
                }
                Declared::Inferred => (Shape::Scalar(Type::UNKNOWN), None),
                Declared::Written(text, scope) => {
                    let columns_of = |ty: Type| database.schema.row_type(Oid(ty.oid())).ok();
                    match earlier.map(|it| &it.variables[position]) {
                        Some(&Variable { shape: Shape::Scalar(ty), .. }) => {
                            (Shape::Scalar(ty), None)
                        }
                        // Its table's name may by now mean another table.
                        Some(&Variable { row_type: Some(ty), .. })
                            if let Some(columns) = columns_of(ty) =>
                        {
                            (Shape::Record(Some(columns.into())), Some(ty))
                        }
                        _ => {
                            let scope = scope.iter().map(|slot| &variables[slot.0]);
                            shape_of(database, text, scope, &mut declared_by)?
                        }
                    }
                }
            };
            let (name, label) = (declaration.name.clone(), declaration.label.clone());
            let slot =
                if let Declared::Alias(slot) = declaration.ty { slot } else { Slot(position) };
            let is_unchecked = program.declarations[slot.0].lacks_default
                && matches!(shape, Shape::Scalar(ty) if Binder::new(database, Vec::new()).forbids_null(ty));
            variables.push(Variable { name, label, slot, shape, row_type, is_unchecked });
        }
        firing.iter().for_each(|firing| firing.declare_tables(&mut variables));
        let mut initial_values: Vec<Value> = variables.iter().map(initial_value).collect();
        if let Some((found, row_count)) = program.counters {
            (initial_values[found.0], initial_values[row_count.0]) = (false.into(), Value::Int(0));
        }
        let is_fixed =
            variables.iter().map(|v| matches!(v.shape, Shape::Record(Some(_)))).collect();
        let mut compiler = Compiler {
            database,
            routine,
            program: &program,
            variables,
            is_fixed,
            first_fills: BTreeMap::new(),
            mixed: BTreeMap::new(),
            named_records: BTreeSet::new(),
            is_under_way: earlier.is_some(),
        };
        let Planning { mut units, assumed_shapes, earlier_stores, .. } =
            compiler.plan_all(&received);
        let is_known = known_slots(routine, &program, &units);
        let footprint = compiler.footprint(&mut units, &is_known);
        let opening_reads = opening_reads(&program, &units, is_known);
        let (routine, variables, credit) = (routine.clone(), compiler.variables, Credit::default());
        let is_plain = !(routine.is_definer || routine.is_procedure || program.has_rollback)
            && routine.settings.is_empty()
            && firing.is_none()
            && opening_reads.is_empty();
        let mut function = Function {
            code: Code::default(),
            is_plain,
            routine,
            firing,
            footprint,
            credit,
            finality: Rc::default(),
            deferral: Credit::default(),
            program,
            variables,
            initial_values,
            declared_by,
            units,
            assumed_shapes,
            opening_reads,
            received,
            earlier_stores,
            successor: RefCell::default(),
        };
        function.code = Code::of_function(database, &function);
        Ok(function)
    }

    /// Whether a statement may write, though the function is declared not to.
    pub fn must_refuse(&self, unit: &Unit) -> bool {
        self.routine.is_stable
            && self.footprint.writes
            && unit.plan.as_ref().is_none_or(Plan::writes_or_locks)
    }

    pub fn plans(&self) -> impl Iterator<Item = &Plan> {
        self.units.iter().flatten().filter_map(|unit| unit.plan.as_ref())
    }

    /// The rights that any of its statements need.
    pub fn needs(&self) -> impl Iterator<Item = Need> {
        self.units.iter().flatten().flat_map(|unit| unit.needs.iter().copied())
    }

    /// Whether it is in plain SQL, and its rows are those of a query whose calls write as they come.
    pub fn writes_for_each_row(&self, database: &Database) -> bool {
        let writes = |plan: &Plan| {
            !plan.writes_anywhere()
                && plan.calls_for_each_row()
                && calls_change_rows(database, plan)
        };
        self.routine.language == Language::Sql && self.plans().last().is_some_and(writes)
    }

    /// Whether each run of a fragment must first ask [`Function::has_mistaken`].
    pub fn assumes_shapes(&self, fragment: FragmentId) -> bool {
        self.assumed_shapes.contains_key(&fragment.0)
    }

    /// Whether a fragment was planned for other fields than its records now have. Neither its plan nor
    /// its error then holds: even a field that is never read can decide the type of an expression.
    pub fn has_mistaken(&self, fragment: FragmentId, frame: &Evaluator) -> bool {
        let mut shapes = self.assumed_shapes.get(&fragment.0).into_iter().flatten();
        shapes.any(|&(slot, assumed)| match frame.get(slot).as_array() {
            Some([Value::Int(held), ..]) => Some(*held) != assumed,
            _ => false,
        })
    }

    pub fn rolls_back(&self) -> bool {
        self.program.has_rollback
    }

    /// The errors of the statements that could not be planned.
    pub fn errors(&self) -> impl Iterator<Item = &SqlError> {
        self.units.iter().filter_map(|unit| unit.as_ref().err())
    }
}

pub fn columns_have_changed() -> SqlError {
    error!(OBJECT_IN_USE, "the columns of a loop's query have changed").unlike_postgresql()
}

/// Tells the arguments that keep their values throughout a call.
fn known_slots(
    routine: &Routine,
    program: &Program,
    units: &[Result<Unit>],
) -> impl Fn(Slot) -> bool + use<> {
    let stored = units.iter().flatten().flat_map(|unit| &unit.stores).map(|(slot, _)| *slot);
    let changed: Vec<Slot> = stored.chain(program.outputs.iter().copied()).collect();
    let arguments = routine.arguments().count();
    move |slot| slot.0 < arguments && !changed.contains(&slot)
}

fn initial_value(variable: &Variable) -> Value {
    let Shape::Record(Some(fields)) = &variable.shape else { return Value::Null };
    // The last is the mark that says whether it is set.
    let nulls = std::iter::repeat_n(Value::Null, fields.len() + 1);
    Value::Array([Value::Int(shape_digest(fields))].into_iter().chain(nulls).collect())
}

/// The variable that some names begin with, perhaps after its label, and the names that follow.
fn variable_named<'v, 'n>(
    mut scope: impl DoubleEndedIterator<Item = &'v Variable> + Clone,
    names: &'n [&'n str],
) -> Option<(&'v Variable, &'n [&'n str])> {
    if let [label, name, rest @ ..] = names
        && let Some(labelled) =
            scope.clone().rfind(|it| it.label.as_deref() == Some(label) && it.name == *name)
    {
        return Some((labelled, rest));
    }
    let (name, rest) = names.split_first()?;
    Some((scope.rfind(|it| it.name == *name)?, rest))
}

fn shape_of<'v>(
    database: &Database,
    text: &str,
    scope: impl DoubleEndedIterator<Item = &'v Variable> + Clone,
    declared_by: &mut Vec<Oid>,
) -> Result<(Shape, Option<Type>)> {
    let tokens: Vec<_> = Lexer::new(text).filter(|token| !token.is(".")).collect();
    let (path, suffix) = match &tokens[..] {
        [path @ .., percent, suffix] if percent.is("%") => (path, suffix.name()),
        path => (path, None),
    };
    let names: Vec<String> = path.iter().filter_map(|token| token.name()).collect();
    let names: Vec<&str> = names.iter().map(String::as_str).collect();
    let schema = &database.schema;
    let mut row_of = |table: &[&str]| {
        let id = schema.relation_named(QualifiedName::new(table)?)?;
        declared_by.push(id);
        Ok((Shape::Record(Some(schema.row_type(id)?.into())), Some(Type::composite(id.0))))
    };
    match (&names[..], suffix.as_deref()) {
        (["record"], None) => Ok((Shape::Record(None), None)),
        ([_, ..], Some("type")) if let Some((variable, [])) = variable_named(scope, &names) => {
            Ok((variable.shape.clone(), variable.row_type))
        }
        (name, Some("rowtype"))
            if let Some(columns) = schema.system_columns(QualifiedName::new(name)?) =>
        {
            Ok((Shape::Record(Some(columns.into())), None))
        }
        (name, Some("rowtype")) => match schema.fielded_named(QualifiedName::new(name)?)? {
            id if schema.types.contains_key(&id) => {
                declared_by.push(id);
                Ok((Shape::Scalar(Type::composite(id.0)), None))
            }
            _ => row_of(name),
        },
        ([table @ .., column], Some("type")) if !table.is_empty() => {
            let (id, ty) = schema.type_of_field(QualifiedName::new(table)?, column)?;
            declared_by.extend(id);
            Ok((Shape::Scalar(ty), None))
        }
        ([name], Some("type")) => bail!(UNDEFINED_OBJECT, "variable \"{name}\" does not exist"),
        _ => match Binder::new(database, Vec::new()).type_in(text) {
            Ok(ty) => {
                declared_by.extend(named_by(ty));
                Ok((Shape::Scalar(ty), None))
            }
            Err(error) => row_of(&names).map_err(|_: SqlError| error),
        },
    }
}

struct Compiler<'a> {
    database: &'a Database,
    routine: &'a Routine,
    program: &'a Program,
    /// The shapes of records change as the fragments go by.
    variables: Vec<Variable>,
    /// Which variables are records of a declared type.
    is_fixed: Vec<bool>,
    /// The first columns that have filled each record, for each digest.
    first_fills: BTreeMap<(Slot, i64), Vec<Column>>,
    /// The fields that are filled both with a domain and without it. Nothing tells which they hold.
    /// Each says whether that domain is its own, and not its elements', so that it cannot be assigned.
    mixed: BTreeMap<(Slot, i64, usize), bool>,
    /// Those of the fragment that was planned last.
    named_records: BTreeSet<Slot>,
    /// Whether records may hold what an earlier version of the function has put into them.
    is_under_way: bool,
}

/// What one pass over the fragments gives.
#[derive(Default)]
struct Planning {
    units: Vec<Result<Unit>>,
    assumed_shapes: BTreeMap<usize, Vec<(Slot, Option<i64>)>>,
    earlier_stores: BTreeMap<usize, Vec<(Slot, Expr)>>,
    /// The records that were used above whatever fills them.
    used_early: BTreeSet<Slot>,
    first_shapes: BTreeMap<Slot, Shape>,
}

impl<'a> Compiler<'a> {
    /// In a loop, a record may be used above what fills it. It is then given the first shape that it
    /// gets, and all is planned again. So it is if a field turns out to be `mixed`.
    fn plan_all(&mut self, received: &Received) -> Planning {
        let declared = self.variables.clone();
        let mut start = declared.clone();
        loop {
            let mixed = self.mixed.len();
            self.first_fills.clear();
            let mut planning = self.plan_once(received);
            if self.mixed.len() > mixed {
                (start, self.variables) = (declared.clone(), declared.clone());
                continue;
            }
            let learned =
                std::mem::take(&mut planning.first_shapes).into_iter().filter(|(slot, _)| {
                    planning.used_early.contains(slot)
                        && matches!(start[slot.0].shape, Shape::Record(None))
                });
            let learned = Vec::from_iter(learned);
            if learned.is_empty() {
                return planning;
            }
            learned.into_iter().for_each(|(slot, shape)| start[slot.0].shape = shape);
            self.variables = start.clone();
        }
    }

    fn plan_once(&mut self, received: &Received) -> Planning {
        let mut planning = Planning::default();
        for (at, fragment) in self.program.fragments.iter().enumerate() {
            let targets = match &fragment.purpose {
                Purpose::Store(targets) | Purpose::Receive(targets) => &targets[..],
                _ => &[],
            };
            let in_part = targets.iter().filter(|it| it.field.is_some()).map(|it| &it.slot);
            let slots =
                fragment.scope.iter().chain(in_part).map(|slot| self.variables[slot.0].slot);
            let shapes = slots.filter_map(|slot| match &self.variables[slot.0].shape {
                Shape::Record(fields) if !self.is_fixed[slot.0] => {
                    Some((slot, fields.as_deref().map(shape_digest)))
                }
                _ => None,
            });
            let mut shapes = Vec::from_iter(shapes);
            planning.used_early.extend(shapes.iter().filter(|it| it.1.is_none()).map(|it| it.0));
            let unit = match &fragment.purpose {
                Purpose::Receive(targets) => self.receiver(fragment, targets, received.get(&at)),
                Purpose::Store(targets) if let Some(columns) = received.get(&at) => {
                    let earlier = self.receiver(fragment, targets, Some(columns));
                    planning.earlier_stores.extend(earlier.map(|it| (at, it.stores)));
                    Err(columns_have_changed())
                }
                _ => self.unit(fragment),
            };
            let stores = unit.as_ref().ok().map(|it| &it.stores);
            for (slot, _) in stores.or(planning.earlier_stores.get(&at)).into_iter().flatten() {
                if let shape @ Shape::Record(Some(_)) = &self.variables[slot.0].shape {
                    planning.first_shapes.entry(*slot).or_insert_with(|| shape.clone());
                }
            }
            let named = std::mem::take(&mut self.named_records);
            shapes.retain(|(slot, _)| unit.is_err() || named.contains(slot));
            planning.assumed_shapes.insert(at, shapes);
            planning.units.push(unit);
        }
        planning.assumed_shapes.retain(|&at, shapes| {
            shapes.retain(|&(slot, _)| planning.units[at].is_err() || self.may_vary(slot));
            !shapes.is_empty()
        });
        planning
    }

    /// Whether a record's fields may depend on the path that a call takes.
    fn may_vary(&self, record: Slot) -> bool {
        self.is_under_way
            || self.first_fills.range((record, i64::MIN)..=(record, i64::MAX)).nth(1).is_some()
    }

    fn binder(&self, fragment: &Fragment) -> Binder<'a> {
        // PL/pgSQL numbers its outputs too, and a function's have no place among the arguments. SQL
        // numbers only the inputs, and a procedure's outputs may stand between those.
        let is_sql = self.routine.language == Language::Sql;
        let in_place = match self.routine.is_procedure == is_sql {
            true => self.routine.parameters.iter().take_while(|it| it.is_input).count(),
            false => usize::MAX,
        };
        let parameters = self.routine.arguments().take(in_place).map(|parameter| parameter.ty);
        let inputs = self.routine.arguments().zip(&self.variables).filter(|(it, _)| it.is_input);
        let others = inputs.zip(1..).filter(|&(_, number)| is_sql && number > in_place);
        let others =
            others.map(|((_, it), number)| Variable { name: numbered(number), ..it.clone() });
        // An alias has the shape that its record has now.
        let visible = fragment.scope.iter().map(|slot| &self.variables[slot.0]);
        let visible = visible
            .map(|it| Variable { shape: self.variables[it.slot.0].shape.clone(), ..it.clone() });
        let mut binder = Binder::new(self.database, parameters.collect());
        if let Some(body) = &self.routine.bound_body {
            binder = binder.replaying(body);
        }
        binder.with_variables(
            others.chain(visible).collect(),
            self.program.precedence,
            self.variables.len(),
        )
    }

    fn unit(&mut self, fragment: &Fragment) -> Result<Unit> {
        let (tree, trace) = (Tree::parse(&fragment.sql)?, Trace::open());
        check_needs_no_client(&fragment.sql)?;
        let mut binder = self.binder(fragment);
        binder.is_fetched = fragment.is_fetched && matches!(tree.root(), Node::SelectStmt(_));
        let whole_row = self.whole_row(fragment, tree.root());
        let bound = match whole_row {
            Some(row) => Some(Bound::query(binder.spread(row)?)),
            None => binder.statement(tree.root())?,
        };
        let Some(bound) = bound else {
            if !matches!(fragment.purpose, Purpose::Effect) {
                bail!(SYNTAX_ERROR, "INTO used with a command that cannot return data");
            }
            return Ok(Unit {
                plan: None,
                free_slot: Slot(0),
                columns: Vec::new(),
                tag: "".into(),
                stores: Vec::new(),
                unset: None,
                cast: None,
                needs: Vec::new(),
                knows_role: false,
                environment: Some(Box::new(binder.environment())),
            });
        };
        let (mut rows, mut stores, mut unset, mut cast) = (bound.rows, Vec::new(), None, None);
        // A record's fields have the domains of the columns that fill it.
        let may_fill = fragment.is_fetched || matches!(fragment.purpose, Purpose::Store(_));
        if may_fill && whole_row.is_none() {
            rows = binder.with_domains(rows);
        }
        match (&fragment.purpose, tree.root()) {
            (Purpose::Value(ty), _) => rows = converted(&mut binder, rows, &[*ty], assigned)?,
            (Purpose::Shown, _) => rows = binder.rows_as_shown(rows)?,
            (Purpose::Result, _) => {
                let mut types: Vec<Type> =
                    self.routine.columns().iter().map(|column| column.ty).collect();
                let has_domain = types.iter().any(|it| it.domain().is_some());
                if has_domain && matches!(tree.root(), Node::SelectStmt(_)) {
                    let given = match whole_row {
                        Some(_) => rows.columns.clone(),
                        None => binder.with_domains(rows.clone()).columns,
                    };
                    pass_on_domains(&mut types, &given);
                }
                if let (Language::Sql, Some(table)) =
                    (self.routine.language, self.routine.returns_rows_of)
                {
                    rows = binder.as_parents_rows(rows, Type::composite(table.0))?;
                }
                let convert: Convert = match self.routine.language {
                    Language::Sql => assigned,
                    _ if whole_row.is_some() => unchanged,
                    _ if fragment.is_whole => with_unchanged_fields,
                    _ if self.routine.returns_set => unchanged,
                    _ => assigned,
                };
                if let [ty] = types[..]
                    && is_packed(&rows.columns, ty)
                    && !fragment.is_whole
                {
                    let row = packed(&mut binder, &rows.columns, ty, convert)?;
                    rows = Rows {
                        plan: rows.plan.project(vec![row]),
                        columns: self.routine.columns(),
                    };
                } else if let [only] = &rows.columns[..]
                    && only.ty.is_row()
                    && types.len() > 1
                {
                    rows = binder.spread_columns(rows)?;
                    pass_on_domains(&mut types, &rows.columns);
                }
                if self.routine.language == Language::Sql {
                    check_assignable(self.routine, &rows.columns, &types)?;
                }
                let is_returned = fragment.is_whole && !self.routine.returns_set;
                if let (true, [given], Returns::Scalar(_), &[ty]) =
                    (is_returned, &rows.columns[..], &self.routine.returns, &types[..])
                    && ![ty, Type::UNKNOWN].contains(&given.ty)
                    && !ty.is_row()
                {
                    cast =
                        Some(Box::new(binder.convert(Typed::new(Expr::Column(0), given.ty), ty)?));
                } else {
                    rows = converted(&mut binder, rows, &types, convert)?;
                }
                // As in PostgreSQL, `RETURN NEXT` keeps a NULL as a row of NULLs.
                if let (true, &[ty]) = (fragment.is_whole && self.routine.returns_set, &types[..])
                    && let (Kind::Composite, Some(id)) = (ty.kind(), ty.user_oid())
                {
                    let fields = self.database.schema.fields_of(Oid(id))?;
                    let nulls = Expr::apply(Op::Array, vec![Expr::NULL; fields.len()]);
                    let either =
                        vec![Expr::Column(0), Expr::apply(Op::Record(fields), vec![nulls])];
                    rows.plan = rows.plan.project(vec![Expr::Apply(Op::Coalesce, either)]);
                }
            }
            (Purpose::Store(_), _) if !bound.returns_rows => {
                bail!(SYNTAX_ERROR, "INTO used with a command that cannot return data")
            }
            // NULL tells nothing of a record's fields.
            (Purpose::Store(targets), _) if whole_row.is_some() && rows.columns.is_empty() => {
                let slot = targets[0].slot;
                let fixed = self.is_fixed[slot.0].then(|| initial_value(&self.variables[slot.0]));
                unset = Some((slot, fixed.into()));
            }
            (Purpose::Store(targets), _) => {
                let is_record =
                    |it: &Target| it.field.is_none() && self.variables[it.slot.0].is_record();
                let is_whole =
                    fragment.has_elements && matches!(&targets[..], [it] if is_record(it));
                if is_whole {
                    // A last value, beyond the columns, tells a NULL element from a row of NULLs.
                    let is_null = Expr::apply(Op::IsNull, vec![Expr::Column(0)]);
                    rows.plan = rows.plan.project(vec![Expr::Column(0), is_null]);
                    rows.columns.push(Column { ty: Type::BOOL, ..rows.columns[0].clone() });
                    rows = binder.spread_columns(rows)?;
                    rows.columns.pop();
                } else if fragment.has_elements && targets.len() > 1 {
                    rows = binder.spread_columns(rows)?;
                } else if let [Target { slot, field: None }] = targets[..]
                    && let Shape::Scalar(ty) = self.variables[slot.0].shape
                    && (fragment.is_whole || fragment.has_elements)
                    && ty.kind() == Kind::Composite
                    && matches!(&rows.columns[..], [only] if !only.ty.is_row())
                {
                    rows = converted(&mut binder, rows, &[ty.without_domain()], assigned)?;
                    rows.columns[0].ty = ty.without_domain();
                }
                stores = self.stores(&mut binder, targets, &rows)?;
                let slot = targets[0].slot;
                unset = (is_whole || whole_row.is_some())
                    .then(|| (slot, initial_value(&self.variables[slot.0])));
            }
            (Purpose::Effect, Node::CallStmt(call))
                if self.routine.language == Language::PlPgSql =>
            {
                let outputs =
                    call.funccall().map(|call| binder.procedure_call(call)).transpose()?;
                let outputs = outputs.into_iter().flat_map(|(_, outputs)| outputs);
                let targets = outputs.map(|output| self.output_target(fragment, output));
                let targets = targets.collect::<Result<Vec<_>>>()?;
                stores = self.stores(&mut binder, &targets, &rows)?;
                self.forbid_lossy_outputs(&mut binder, &targets, &rows, &mut stores)?;
            }
            (Purpose::Values | Purpose::Receive(_) | Purpose::Effect, _) => {}
        }
        // A function keeps a plan for each expression, and most lists in one have room for four
        // items and hold one. A copy has no spare room.
        stores.shrink_to_fit();
        self.named_records.extend(binder.named_records.take());
        let plan = binder.optimize(rows.plan)?.clone();
        binder.need_traced(trace);
        Ok(Unit {
            plan: Some(plan),
            free_slot: binder.free_slot(),
            columns: rows.columns,
            tag: bound.tag,
            stores,
            unset,
            cast,
            knows_role: binder.knows_role(),
            needs: binder.needs,
            environment: None,
        })
    }

    fn receiver(
        &mut self,
        fragment: &Fragment,
        targets: &[Target],
        columns: Option<&Rc<[Column]>>,
    ) -> Result<Unit> {
        let Some(columns) = columns else {
            for Target { slot, .. } in targets.iter().filter(|target| target.field.is_none()) {
                if self.variables[slot.0].is_record() && !self.is_fixed[slot.0] {
                    self.variables[slot.0].shape = Shape::Record(None);
                }
            }
            bail!(OBJECT_NOT_IN_PREREQUISITE_STATE, "no rows have come yet");
        };
        let rows = Rows { plan: Plan::row(Vec::new()), columns: columns.to_vec() };
        let stores = self.stores(&mut self.binder(fragment), targets, &rows)?;
        Ok(Unit {
            environment: None,
            plan: None,
            free_slot: Slot(0),
            columns: rows.columns,
            tag: "".into(),
            stores,
            unset: None,
            cast: None,
            needs: Vec::new(),
            knows_role: false,
        })
    }

    /// The expression of a fragment that gives a record, or a function's row, its value.
    fn whole_row<'n>(&self, fragment: &Fragment, root: Node<'n>) -> Option<Node<'n>> {
        let takes_row = match &fragment.purpose {
            Purpose::Store(targets) => {
                targets.iter().all(|t| t.field.is_none() && self.variables[t.slot.0].is_record())
            }
            _ => matches!(self.routine.returns, Returns::Row(_)),
        };
        match root {
            Node::SelectStmt(select)
                if fragment.is_whole && takes_row && select.from_clause().is_empty() =>
            {
                select.target_list().first().map(|target| target.val())
            }
            _ => None,
        }
    }

    fn output_target(&self, fragment: &Fragment, argument: Node) -> Result<Target> {
        let parts = match argument {
            Node::ColumnRef(reference) => tree::names(reference.fields()),
            _ => Vec::new(),
        };
        match variable_named(fragment.scope.iter().map(|slot| &self.variables[slot.0]), &parts) {
            Some((named, rest)) => {
                Ok(Target { slot: named.slot, field: rest.first().map(|field| field.to_string()) })
            }
            None => bail!(
                SYNTAX_ERROR,
                "a procedure's output parameter needs a variable as its argument"
            ),
        }
    }

    /// A `CALL`'s variable may have a precision of its own, but PostgreSQL allows it no other type.
    fn forbid_lossy_outputs(
        &self,
        binder: &mut Binder,
        targets: &[Target],
        rows: &Rows,
        stores: &mut [(Slot, Expr)],
    ) -> Result<()> {
        for ((target, output), (_, store)) in targets.iter().zip(rows.outputs()).zip(stores) {
            let Some(ty) = self.type_of(target).filter(|ty| ty.base() != output.ty.base()) else {
                continue;
            };
            let checked =
                binder.lossless(output.clone(), ty, crate::bind::unwritable_argument)?.expr;
            if checked != output.expr {
                let both = Expr::Apply(Op::Array, vec![checked, store.clone()]);
                *store = Expr::Apply(Op::Element, vec![both, Expr::constant(2_i64)]);
            }
        }
        Ok(())
    }

    fn type_of(&self, Target { slot, field }: &Target) -> Option<Type> {
        let variable = &self.variables[slot.0];
        let find = |fields: &[Column]| {
            fields.iter().find(|it| Some(&it.name) == field.as_ref()).map(|it| it.ty)
        };
        match (&variable.shape, field) {
            (Shape::Scalar(ty), None) => Some(*ty),
            (_, None) => variable.row_type,
            (Shape::Scalar(ty), Some(_)) => {
                find(&self.database.schema.fields_of(Oid(ty.user_oid()?)).ok()?)
            }
            (Shape::Record(fields), Some(_)) => find(fields.as_deref()?),
            (Shape::Table(_), Some(_)) => None,
        }
    }

    fn stores(
        &mut self,
        binder: &mut Binder,
        targets: &[Target],
        rows: &Rows,
    ) -> Result<Vec<(Slot, Expr)>> {
        if let [Target { slot, field: None }] = targets {
            match (&self.variables[slot.0].shape, &rows.columns[..]) {
                (Shape::Scalar(Type::UNKNOWN), [column]) => {
                    self.variables[slot.0].shape = Shape::Scalar(column.ty.without_domain())
                }
                (Shape::Record(_), columns) if !self.is_fixed[slot.0] => {
                    self.variables[slot.0].shape = self.filled(*slot, columns);
                }
                _ => {}
            }
        }
        for Target { slot, field } in targets {
            let variable = &self.variables[slot.0];
            if let (Shape::Record(Some(fields)), Some(name)) = (&variable.shape, field) {
                self.named_records.insert(*slot);
                let place = (*slot, shape_digest(fields), variable.position_of(name)?);
                if self.mixed.get(&place) == Some(&true) {
                    refuse!("assigning to a record's field that is filled with several domains");
                }
            }
        }
        if targets.iter().any(|it| self.type_of(it).is_some_and(Type::has_lost_domain)) {
            return Err(unchecked_domain_array("assigning to a record's field that holds"));
        }
        stores(binder, &self.variables, targets, &rows.columns)
    }

    /// The shape that these columns give a record.
    fn filled(&mut self, slot: Slot, columns: &[Column]) -> Shape {
        let (mut fields, digest) = (columns.to_vec(), shape_digest(columns));
        let first = self.first_fills.entry((slot, digest)).or_insert_with(|| fields.clone());
        for (position, (field, first)) in fields.iter_mut().zip(first).enumerate() {
            let place = (slot, digest, position);
            if field.ty != first.ty || self.mixed.contains_key(&place) {
                *self.mixed.entry(place).or_default() |= field.ty.as_stored()
                    != first.ty.as_stored()
                    || field.ty.has_lost_domain()
                    || first.ty.has_lost_domain();
                field.ty = field.ty.without_domain();
            }
        }
        Shape::Record(Some(fields.into()))
    }

    fn lookups_in(
        &self,
        units: &[Result<Unit>],
        fragments: std::ops::Range<usize>,
    ) -> PlannedLookups {
        let mut footprint = Footprint::default();
        for number in fragments {
            if let Ok(Unit { plan: Some(plan), .. }) = &units[number] {
                footprint.add_plan(self.database, plan);
            }
            if self.program.executed.iter().any(|it| it.0 == number) {
                footprint.ledger_use.lookups.add_step(LedgerStep::Dynamic);
            }
        }
        footprint.ledger_use.lookups
    }

    /// Also fits the statements' locks to each other.
    fn footprint(&self, units: &mut [Result<Unit>], is_known: impl Fn(Slot) -> bool) -> Footprint {
        let (mut footprint, fallbacks) = (Footprint::default(), fallbacks(self.program));
        let mut loops = self.program.loops.iter().peekable();
        for (number, (unit, fragment)) in units.iter().zip(&self.program.fragments).enumerate() {
            match unit {
                Ok(Unit { plan: Some(plan), .. }) if fallbacks.contains(&number) => {
                    footprint.add_fallback(self.database, plan)
                }
                Ok(Unit { plan: Some(plan), stores, .. }) => {
                    match matches!(fragment.purpose, Purpose::Effect) && stores.is_empty() {
                        true => footprint.add_effect(self.database, plan),
                        false => footprint.add_plan(self.database, plan),
                    }
                }
                Ok(_) | Err(_) => {
                    footprint.add_anything();
                    footprint.changes_settings |= unit.is_ok();
                    // It may be a `SET`.
                    footprint.limits_waits |= unit.is_ok();
                }
            }
            if self.program.executed.iter().any(|it| it.0 == number) {
                footprint.ledger_use.lookups.add_step(LedgerStep::Dynamic);
            }
            while let Some(body) = loops.next_if(|it| it.end <= number + 1) {
                footprint.ledger_use.lookups.add_repeats(&self.lookups_in(units, body.clone()));
            }
        }
        footprint.session_use.asks_role |= units.iter().flatten().any(|unit| unit.knows_role);
        if footprint.writes {
            let plans = units.iter_mut().flatten().filter_map(|unit| unit.plan.as_mut());
            plans.for_each(|plan| fit_locks(&self.database.schema, plan, &footprint.touches));
        }
        if footprint.ledger_use.unseen_calls.contains(&self.routine.id) {
            let body = footprint.ledger_use.lookups.clone();
            footprint.ledger_use.lookups.add_repeats(&body);
        }
        footprint.keep_known(is_known);
        if self.program.is_dynamic {
            footprint.add_anything();
        }
        // Which rows its loops leave out depends on whether the session is in a block.
        let mut plans = units.iter().flatten().filter_map(|unit| unit.plan.as_ref());
        let asks_session = is_plain_procedure(self.routine) && plans.any(Plan::rechecks);
        footprint.needs_session |= asks_session;
        if self.program.needs_coordinator || asks_session {
            footprint.needs_coordinator();
        }
        footprint
    }
}

/// The plan of a `COPY` takes its rows from a parameter that only a connection can fill.
pub fn check_needs_no_client(statement: &str) -> Result<()> {
    if Lexer::new(statement).next().is_some_and(|word| word.is("copy")) {
        refuse!("COPY in a function");
    }
    Ok(())
}

/// Unlike PL/pgSQL, a function in SQL does not convert its result by way of text.
fn check_assignable(routine: &Routine, columns: &[Column], types: &[Type]) -> Result<()> {
    let fits =
        |(column, &ty): (&Column, _)| Cast::find(column.ty, ty, Coercion::Assignment).is_some();
    if columns.len() != types.len() || !columns.iter().zip(types).all(fits) {
        bail!(
            INVALID_FUNCTION_DEFINITION,
            "return type mismatch in function {}",
            routine.describe()
        );
    }
    Ok(())
}

/// A value that has its domain already may be an outer join's NULL, and is not checked again.
fn pass_on_domains(wanted: &mut [Type], given: &[Column]) {
    for (ty, _) in wanted.iter_mut().zip(given).filter(|(ty, it)| **ty == it.ty) {
        *ty = ty.without_domain();
    }
}

type Convert = fn(&mut Binder, Typed, Type) -> Result<Expr>;

fn assigned(binder: &mut Binder, value: Typed, ty: Type) -> Result<Expr> {
    binder.convert(value, ty)
}

/// For `RETURN QUERY`, where PostgreSQL allows no cast at all.
pub fn unchanged(binder: &mut Binder, value: Typed, ty: Type) -> Result<Expr> {
    let value = binder.lossless(value, ty, result_mismatch)?;
    binder.convert(value, ty)
}

/// The same for the fields of a row that `RETURN` or `RETURN NEXT` gives. Other values are assigned.
fn with_unchanged_fields(binder: &mut Binder, value: Typed, ty: Type) -> Result<Expr> {
    if value.ty.is_row() { unchanged(binder, value, ty) } else { assigned(binder, value, ty) }
}

fn converted(binder: &mut Binder, rows: Rows, types: &[Type], convert: Convert) -> Result<Rows> {
    match (rows.columns.len(), types.len()) {
        (given, wanted) if given == wanted => {}
        // The row NULL.
        (0, wanted) => {
            return Ok(Rows { plan: rows.plan.project(vec![Expr::NULL; wanted]), ..rows });
        }
        (given, 1) => bail!(SYNTAX_ERROR, "query returned {given} columns"),
        _ => bail!(DATATYPE_MISMATCH, "structure of query does not match function result type"),
    }
    let row = rows.plan.as_row();
    let values = rows.outputs().enumerate().zip(types).map(|((position, output), &ty)| {
        convert(
            binder,
            row.map_or(output.clone(), |row| Typed::new(row[position].clone(), output.ty)),
            ty,
        )
    });
    let values = values.collect::<Result<_>>()?;
    let plan = if row.is_some() { Plan::row(values) } else { rows.plan.project(values) };
    Ok(Rows { plan, ..rows })
}

/// Whether a query's columns are the fields of a value of this type, and not that value.
pub fn is_packed(columns: &[Column], ty: Type) -> bool {
    let is_value = |it: &Column| it.ty.is_row() || it.ty.is_string();
    match ty.kind() {
        Kind::Composite => !matches!(columns, [only] if is_value(only)),
        Kind::Record => !matches!(columns, [only] if only.ty.is_row()),
        _ => false,
    }
}

/// The value that such columns make.
pub fn packed(binder: &mut Binder, columns: &[Column], ty: Type, convert: Convert) -> Result<Expr> {
    let fields = columns.iter().zip(0..);
    let fields = fields.map(|(it, at)| (it.name.clone(), Typed::new(Expr::Column(at), it.ty)));
    match ty.kind() {
        Kind::Record => Ok(record(fields.collect()).expr),
        _ => binder.composite(fields.map(|(_, value)| value).collect(), ty, convert),
    }
}

/// How a row of these columns goes into the targets. Any that are left over become NULL.
pub fn stores(
    binder: &mut Binder,
    variables: &[Variable],
    targets: &[Target],
    columns: &[Column],
) -> Result<Vec<(Slot, Expr)>> {
    let output = |position: usize| match columns.get(position) {
        Some(column) => Typed::new(Expr::Column(position), column.ty),
        None => Typed::new(Expr::NULL, Type::UNKNOWN),
    };
    let variable_of = |fields: &[Column], values: Vec<Expr>| {
        let (digest, is_set) = (Expr::constant(shape_digest(fields)), Expr::constant(true));
        Expr::Apply(Op::Array, [vec![digest], values, vec![is_set]].concat())
    };
    let stores = targets.iter().enumerate().map(|(position, Target { slot, field })| {
        let variable = &variables[slot.0];
        let is_unstored = variable.name != "new"
            && variable.row_type.is_some_and(|it| binder.is_relation_row(it));
        // An assignment has read a string as a whole row by now. A query's goes into the first field.
        let is_first_field = match (&variable.shape, columns) {
            (&Shape::Scalar(ty), [only]) if ty.kind() == Kind::Composite => {
                only.ty.is_string() || binder.is_first_field(only.ty, ty)?
            }
            _ => false,
        };
        let mut column = |position, ty| binder.convert_to_store(output(position), ty);
        let value = match (&variable.shape, field) {
            (&Shape::Scalar(ty), None)
                if targets.len() == 1 && (is_packed(columns, ty) || is_first_field) =>
            {
                let row = match ty.kind() {
                    Kind::Composite => {
                        binder.filled((0..columns.len()).map(output).collect(), ty)?
                    }
                    _ => packed(binder, columns, ty, assigned)?,
                };
                binder.constrain(row, ty)?
            }
            (&Shape::Scalar(ty), Some(name)) if ty.is_row() => {
                let change = |binder: &mut Binder, old: Typed| {
                    Ok(Typed::new(binder.convert(output(position), old.ty)?, old.ty))
                };
                binder.with_field(Typed::new(Expr::Variable(*slot), ty), name, change)?.expr
            }
            // A value that has the domain already may be an outer join's NULL.
            (&Shape::Scalar(ty), None) if columns.get(position).is_some_and(|it| it.ty == ty) => {
                column(position, ty.without_domain())?
            }
            (Shape::Scalar(ty), None) => column(position, *ty)?,
            (Shape::Scalar(_), Some(_)) => {
                bail!(SYNTAX_ERROR, "\"{}\" is not a record", variable.name)
            }
            (Shape::Record(Some(fields)), None) if targets.len() == 1 => {
                // A `record` takes them as they are, even an outer join's NULL.
                // So does a relation's row if they have its domains, but for `NEW`, which is stored.
                let values = fields.iter().enumerate().map(|(at, field)| {
                    let is_checked = variable.row_type.is_none()
                        || is_unstored && columns.get(at).is_some_and(|it| it.ty == field.ty);
                    column(at, if is_checked { field.ty.without_domain() } else { field.ty })
                });
                variable_of(fields, values.collect::<Result<_>>()?)
            }
            (Shape::Record(Some(fields)), Some(name)) => {
                let at = variable.position_of(name)?;
                let mut values = Vec::from_iter(variable.fields()?.into_iter().map(|it| it.1.expr));
                let mut new = column(position, fields[at].ty)?;
                if let ([old], None) = (&values[..], variable.row_type) {
                    // Reading a field checks that the record is assigned, and there is no other to read.
                    let both = Expr::Apply(Op::Array, vec![old.clone(), new]);
                    new = Expr::Apply(Op::Element, vec![both, Expr::constant(2)]);
                }
                values[at] = new;
                variable_of(fields, values)
            }
            (Shape::Record(None), Some(name)) => variable.field(name)?.expr,
            (Shape::Record(_) | Shape::Table(_), _) => {
                refuse!("putting this into the record \"{}\"", variable.name)
            }
        };
        Ok((*slot, value))
    });
    stores.collect()
}

/// Whether it is of a kind that may end its transaction.
pub fn is_plain_procedure(routine: &Routine) -> bool {
    let is_plain = !routine.is_definer && routine.settings.is_empty();
    routine.is_procedure && is_plain && routine.language != Language::Sql
}
