//! Runs one call of a function.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use shardline_transaction::Call;
use shardline_value::{Result, SqlError, Value};
use smallvec::SmallVec;

use super::ahead::Ahead;
use super::commit::{Place, Suspended};
use super::compile::{Function, Unit, is_plain_procedure};
use super::program::*;
use super::raise::{catches, error_items};
use crate::bind::Shape;
use crate::catalog::{Definer, Language, Oid, Returns, Scope};
use crate::execute::{Boxed, Buffer, Flow, Frame, ITEM_STEPS, Row, Run, Stop, breathe};
use crate::plan::{Expr, Plan, Slot};
use crate::{Tag, bail, ddl, error, refuse};

/// A statement costs about as much as reading this many rows.
pub(super) const ROWS_A_STATEMENT: usize = 8;

pub(super) struct Interpreter<'a> {
    pub run: &'a Run,
    pub frame: &'a Frame<'a>,
    pub program: &'a Program,
    /// Compiled again if the call changes the schema, or gives a record other fields.
    pub function: RefCell<Rc<Function>>,
    /// The one that `function` was compiled in.
    scope: RefCell<Scope>,
    line: Cell<usize>,
    ahead: Ahead,
    /// The rows of a function that returns a set.
    pub results: RefCell<Buffer>,
    /// The errors that are being handled, the innermost last.
    pub handling: RefCell<Vec<SqlError>>,
    /// Empty, except while the call is being suspended or resumed.
    pub path: RefCell<Vec<Place>>,
    /// How many blocks with handlers it is in.
    pub subtransactions: Cell<u32>,
    /// Whether it is the call that a client's `CALL` or `DO` makes.
    pub is_outermost: bool,
    /// Whether its kind, or that of a caller, keeps it from committing.
    pub is_atomic: bool,
}

/// Where to go after a statement.
pub(super) enum Next<'a> {
    Onward,
    Exit {
        label: &'a Option<String>,
        continues: bool,
    },
    Return(Option<Value>),
    /// The value of a `RETURN` does not fit the function's type. None of its own handlers sees that.
    FailedReturn(Box<SqlError>),
    /// Out of the transaction. Each statement on the way notes its place in the path.
    Suspend {
        commits: bool,
    },
}

type FewValues = SmallVec<[Value; 2]>;

/// The frame holds the arguments.
pub fn invoke<'a>(
    run: &'a Run,
    function: Rc<Function>,
    frame: &'a Frame<'_>,
) -> impl Future<Output = Flow<Value>> {
    interpret(run, function, frame, None)
}

pub(super) async fn interpret(
    run: &Run,
    function: Rc<Function>,
    frame: &Frame<'_>,
    suspended: Option<&Suspended>,
) -> Flow<Value> {
    shardline_fiber::step(ITEM_STEPS);
    frame.fill(&function.initial_values);
    run.plan_draws(&function.footprint);
    run.rely_on(function.declared_by.iter().map(|&id| Definer::Object(id)));
    let is_outermost = run.calls.awaits_procedure.take();
    // A function among the procedure's arguments comes before it.
    scopeguard::defer!(run.calls.awaits_procedure.set(is_outermost));
    let _call = run.enter(!is_plain_procedure(&function.routine));
    let interpreter = Interpreter {
        run,
        frame,
        program: &function.program,
        function: RefCell::new(function.clone()),
        line: Cell::new(0),
        scope: RefCell::new(run.scope()),
        ahead: Ahead::default(),
        results: RefCell::new(Buffer::default()),
        handling: RefCell::default(),
        path: RefCell::default(),
        subtransactions: Cell::new(0),
        is_outermost,
        is_atomic: run.calls.atomic_depth.get() > 0,
    };
    let routine = &function.routine;
    let start = (is_outermost && function.program.has_rollback).then(|| Box::new(run.attempt()));
    match suspended {
        None => interpreter.ahead.send(run, frame, &function)?,
        Some(Suspended { path, handling, .. }) => {
            interpreter.path.replace(path.clone());
            interpreter.handling.replace(handling.clone());
            interpreter.follow_types(&function);
        }
    }
    let outcome = interpreter.statements(&function.program.body).await;
    if !interpreter.ahead.is_empty() && !matches!(outcome, Err(Stop::Abort(_))) {
        Box::pin(interpreter.ahead.abandon(run)).await?;
    }
    let returned = match outcome {
        Ok(Next::Return(value)) => value,
        Ok(Next::FailedReturn(error)) => return Err(interpreter.locate(*error).into()),
        Ok(Next::Onward | Next::Exit { .. }) => None,
        Ok(Next::Suspend { commits }) => {
            start.filter(|_| !commits).map_or(Ok(()), |start| start.undo())?;
            return interpreter.suspend().map(|()| Value::Null);
        }
        Err(Stop::Error(error)) => return Err(interpreter.locate(error).into()),
        Err(abort) => return Err(abort),
    };
    Ok(match (returned, &routine.returns) {
        _ if routine.returns_set => interpreter.results.into_inner().into_value(),
        (Some(value), _) => value,
        (None, Returns::Nothing) if routine.language == Language::Sql => Value::Null,
        (None, Returns::Nothing) => "".into(),
        (None, _) if !function.program.outputs.is_empty() => {
            interpreter.result(interpreter.outputs())
        }
        (None, _) => bail!(
            FUNCTION_EXECUTED_NO_RETURN_STATEMENT,
            "control reached end of function without RETURN"
        ),
    })
}

impl Interpreter<'_> {
    pub(super) fn statements<'a>(&'a self, statements: &'a [Statement]) -> Boxed<'a, Next<'a>> {
        Box::pin(async move {
            let mut first = 0;
            let place = self.path.borrow_mut().pop();
            if let Some(Place::Statement(at)) = place {
                // The last step of the path is the `COMMIT` itself.
                first = at + usize::from(self.path.borrow().is_empty());
            }
            for (at, statement) in statements.iter().enumerate().skip(first) {
                self.line.set(statement.line);
                breathe!(self.run, ROWS_A_STATEMENT);
                match self.statement(&statement.kind).await? {
                    Next::Onward => {}
                    elsewhere => return Ok(self.leaving(Place::Statement(at), elsewhere)),
                }
            }
            Ok(Next::Onward)
        })
    }

    #[inline]
    fn leaving<'a>(&self, place: Place, next: Next<'a>) -> Next<'a> {
        if let Next::Suspend { .. } = next {
            self.path.borrow_mut().push(place);
        }
        next
    }

    /// The branch that a call which is being resumed had taken.
    #[inline]
    fn resumed_branch(&self) -> Option<Option<usize>> {
        let Place::Branch(branch) = self.path.borrow_mut().pop()? else { return None };
        Some(branch)
    }

    /// The rarer statements are boxed, which keeps the future of the common ones small.
    async fn statement<'a>(&'a self, kind: &'a Kind) -> Flow<Next<'a>> {
        match kind {
            Kind::Block(block) => return Box::pin(self.block(block)).await,
            Kind::Reset(slot) => {
                self.frame.set(*slot, self.function.borrow().initial_values[slot.0].clone())
            }
            Kind::Assign(value) => {
                let function = self.current()?;
                let (unit, plan) = self.planned(&function, *value)?;
                match plan.as_row() {
                    _ if let Some((slot, unset)) = &unit.unset => {
                        match Box::pin(self.first_row(plan, false)).await? {
                            (_, 0) => self.assign(*slot, unset.clone(), true)?,
                            (row, _) => self.store(&unit.stores, &row).await?,
                        }
                    }
                    Some([expr]) => {
                        self.store(&unit.stores, &[self.run.evaluate(self.frame, expr, &[]).await?])
                            .await?
                    }
                    _ => self.store(&unit.stores, &Box::pin(self.only_row(plan)).await?).await?,
                }
            }
            Kind::If { branches, otherwise } => {
                let resumed = self.resumed_branch();
                let mut taken = resumed.flatten();
                for (at, (condition, _)) in branches.iter().enumerate() {
                    if resumed.is_none() && self.value(*condition).await?.as_bool() == Some(true) {
                        taken = Some(at);
                        break;
                    }
                }
                let body = taken.map_or(otherwise, |at| &branches[at].1);
                if !body.is_empty() {
                    return Ok(self.leaving(Place::Branch(taken), self.statements(body).await?));
                }
            }
            Kind::Loop { label, iteration, body } => {
                return Box::pin(self.repeat(label, iteration, body)).await;
            }
            Kind::Exit { label, continues } => {
                return Ok(Next::Exit { label, continues: *continues });
            }
            Kind::Return(None) => return Ok(Next::Return(None)),
            Kind::Return(Some(value)) => {
                let function = self.current()?;
                let result = match function.routine.returns {
                    Returns::Row(_) => Box::pin(self.returned_row(*value)).await?,
                    _ => self.value(*value).await?,
                };
                let Ok(Unit { cast: Some(cast), .. }) = &function.units[value.0] else {
                    return Ok(Next::Return(Some(result)));
                };
                return match self.run.evaluate(self.frame, cast, &[result]).await {
                    Err(Stop::Error(error)) => Ok(Next::FailedReturn(Box::new(error))),
                    outcome => outcome.map(|result| Next::Return(Some(result))),
                };
            }
            Kind::ReturnFirst(query) => {
                let function = self.current()?;
                let (row, count) =
                    self.first_row(self.planned(&function, *query)?.1, false).await?;
                return Ok(Next::Return(Some(if count == 0 {
                    Value::Null
                } else {
                    self.result(row)
                })));
            }
            Kind::ReturnNext(value) => Box::pin(self.return_next(*value)).await?,
            Kind::ReturnQuery(query) => Box::pin(self.return_query(*query)).await?,
            Kind::ReturnDynamic(source) => Box::pin(self.return_dynamic(source)).await?,
            Kind::Cursor(variable, action) => Box::pin(self.use_cursor(*variable, action)).await?,
            Kind::Raise(raise) => Box::pin(self.raise(raise)).await?,
            Kind::RaiseAgain => {
                let message =
                    "RAISE without parameters cannot be used outside an exception handler";
                let outside =
                    || error!(STACKED_DIAGNOSTICS_ACCESSED_WITHOUT_ACTIVE_HANDLER, "{message}");
                return Err(self.handling.borrow().last().cloned().unwrap_or_else(outside).into());
            }
            Kind::Perform(statement) => self.perform(*statement, true).await?,
            Kind::Run(statement) => self.perform(*statement, false).await?,
            Kind::Select { query, is_strict } => {
                let function = self.current()?;
                let (unit, plan) = self.planned(&function, *query)?;
                let must_be_one = *is_strict || !matches!(unit.tag, Tag::Select(_));
                let (row, count) =
                    self.first_row_of(plan, self.ahead.take(*query), must_be_one).await?;
                self.count(count);
                check_count(count, *is_strict)?;
                match count {
                    0 => Box::pin(self.store_missing(&unit.stores, row.len())).await?,
                    _ => self.store(&unit.stores, &row).await?,
                }
            }
            Kind::EndTransaction { commits } => {
                self.check_may_end_transaction()?;
                return Ok(Next::Suspend { commits: *commits });
            }
            Kind::Execute(execute) => Box::pin(self.execute(execute)).await?,
        }
        Ok(Next::Onward)
    }

    /// The function as compiled for the schema of this moment.
    pub(super) fn current(&self) -> Result<Rc<Function>> {
        let scope = self.run.scope();
        // PostgreSQL resolves all the names of a function in SQL before it runs any of it.
        let has_moved = match self.function.borrow().routine.language {
            Language::PlPgSql => *self.scope.borrow() != scope,
            Language::Sql => self.scope.borrow().is_replica != scope.is_replica,
        };
        if self.run.has_outdated(self.frame) || has_moved {
            self.scope.replace(scope);
            let again = self.function.borrow().compiled_again(&self.run.database())?;
            self.follow_types(&again);
            self.function.replace(Rc::new(again));
        }
        Ok(self.function.borrow().clone())
    }

    /// A value carries its enum's labels, and they may have been renamed.
    fn follow_types(&self, function: &Function) {
        let schema = &self.run.database().schema;
        for variable in &function.variables {
            if let Shape::Scalar(ty) = variable.shape
                && ty.user_oid().is_some_and(|id| schema.types.contains_key(&Oid(id)))
                && let Ok(layout) = schema.layout(ty)
                && let Ok(value) = layout.read(&self.frame.get(variable.slot), &self.run.context())
            {
                self.frame.set(variable.slot, value);
            }
        }
    }

    /// A fragment that is about to run.
    pub(super) fn unit<'f>(
        &self,
        function: &'f Function,
        fragment: FragmentId,
    ) -> Result<&'f Unit> {
        let unit = match &function.units[fragment.0] {
            Ok(unit) => unit,
            Err(_) if function.has_mistaken(fragment, self.frame) => {
                refuse!("a record whose columns depend on the path taken to it")
            }
            Err(error) => {
                self.run.rely_on_failed_plan(error);
                return Err(error.clone());
            }
        };
        if unit.environment.is_some() || unit.plan.is_some() {
            self.run.check_asked_for(unit.plan.as_ref(), function.routine.is_stable)?;
        }
        if function.routine.is_stable && function.footprint.writes {
            check_reads_only(unit.plan.as_ref())?;
        }
        self.run.require(&unit.needs)?;
        self.run.note_uses(&unit.needs);
        self.run.note_needs(&unit.needs);
        Ok(unit)
    }

    pub(super) fn planned<'f>(
        &self,
        function: &'f Function,
        fragment: FragmentId,
    ) -> Result<(&'f Unit, &'f Plan)> {
        let unit = self.unit(function, fragment)?;
        let plan = unit.plan.as_ref();
        Ok((
            unit,
            plan.ok_or_else(|| {
                SqlError::internal("a statement without a plan was asked for rows")
            })?,
        ))
    }

    pub(super) async fn value(&self, expression: FragmentId) -> Flow<Value> {
        let function = self.current()?;
        let (_, plan) = self.planned(&function, expression)?;
        match plan.as_row() {
            Some([expr]) => self.run.evaluate(self.frame, expr, &[]).await,
            _ => Ok(Box::pin(self.only_row(plan)).await?.pop().unwrap_or(Value::Null)),
        }
    }

    pub(super) async fn row(&self, list: FragmentId) -> Flow<Row> {
        let function = self.current()?;
        Ok(self.only_row(self.planned(&function, list)?.1).await?.into_vec())
    }

    /// Each is a statement of its own, and sees what the functions of the earlier ones have written.
    pub(super) async fn in_turn(&self, expressions: &[FragmentId]) -> Flow<Row> {
        let mut values = Row::new();
        for &expression in expressions {
            values.extend(self.row(expression).await?);
        }
        Ok(values)
    }

    async fn returned_row(&self, value: FragmentId) -> Flow<Value> {
        let function = self.current()?;
        let row = self.row_if_any(self.planned(&function, value)?.1).await?;
        Ok(row.map(|row| Value::Array(row.into_iter().collect())).into())
    }

    async fn only_row(&self, plan: &Plan) -> Flow<FewValues> {
        Ok(self
            .row_if_any(plan)
            .await?
            .unwrap_or_else(|| FewValues::from_elem(Value::Null, plan.width)))
    }

    async fn row_if_any(&self, plan: &Plan) -> Flow<Option<FewValues>> {
        match self.first_row(plan, true).await? {
            (row, count @ ..2) => Ok((count == 1).then_some(row)),
            _ => bail!(CARDINALITY_VIOLATION, "query returned more than one row"),
        }
    }

    /// The first row, or else NULLs, and whether there were none, one, or (if that is asked) two.
    fn first_row(
        &self,
        plan: &Plan,
        looks_further: bool,
    ) -> impl Future<Output = Flow<(FewValues, u64)>> {
        self.first_row_of(plan, None, looks_further)
    }

    async fn first_row_of(
        &self,
        plan: &Plan,
        sent: Option<Call>,
        looks_further: bool,
    ) -> Flow<(FewValues, u64)> {
        let (mut first, mut count) = (FewValues::new(), 0);
        let mut take = |row: &[Value]| {
            if count == 0 {
                row.iter().for_each(|value| first.push(value.clone()));
            }
            count += 1;
            Ok(looks_further && count < 2)
        };
        match sent {
            Some(call) => Box::pin(self.run.receive(call, plan.width, &mut take)).await?,
            None => self.run.stream_inline(self.frame, plan, &mut take).await?,
        };
        if count == 0 {
            first.resize(plan.width, Value::Null);
        }
        Ok((first, count))
    }

    pub(super) async fn store(&self, stores: &[(Slot, Expr)], row: &[Value]) -> Flow<()> {
        for (slot, value) in stores {
            let value = self.run.evaluate(self.frame, value, row).await?;
            let is_null = value.is_null();
            self.assign(*slot, value, is_null)?;
        }
        Ok(())
    }

    #[inline]
    pub(super) fn assign(&self, slot: Slot, value: Value, is_null: bool) -> Result<()> {
        let declaration = &self.program.declarations[slot.0];
        if declaration.not_null && is_null {
            bail!(
                NULL_VALUE_NOT_ALLOWED,
                "null value cannot be assigned to variable \"{}\" declared NOT NULL",
                declaration.name
            );
        }
        self.frame.set(slot, value);
        Ok(())
    }

    pub(super) fn count(&self, rows: u64) {
        if let Some((found, row_count)) = self.program.counters {
            self.frame.set(found, (rows > 0).into());
            self.frame.set(row_count, Value::Int(rows as i64));
        }
    }

    fn outputs(&self) -> FewValues {
        self.program.outputs.iter().map(|&slot| self.frame.get(slot)).collect()
    }

    fn result(&self, mut row: FewValues) -> Value {
        match self.function.borrow().routine.returns {
            Returns::Row(_) => Value::Array(row.into_iter().collect()),
            _ => row.pop().unwrap_or(Value::Null),
        }
    }

    async fn perform(&self, statement: FragmentId, may_drop_rows: bool) -> Flow<()> {
        let function = self.current()?;
        let unit = self.unit(&function, statement)?;
        let Some(plan) = &unit.plan else {
            let variables =
                unit.environment.as_deref().map(|environment| (environment, self.frame));
            let tag =
                ddl::run(self.run, &self.program.fragments[statement.0].sql, variables).await?;
            if let Some((_, row_count)) = self.program.counters {
                self.frame.set(row_count, Value::Int(tag.count() as i64));
            }
            return Ok(());
        };
        if !unit.stores.is_empty() {
            return self.store(&unit.stores, &self.first_row(plan, false).await?.0).await;
        }
        if !may_drop_rows && !unit.columns.is_empty() {
            return Err(error!(SYNTAX_ERROR, "query has no destination for result data")
                .with_hint("If you want to discard the results of a SELECT, use PERFORM instead.")
                .into());
        }
        let count = self.run.perform(self.frame, plan, self.program.counters.is_some()).await?;
        if !matches!(unit.tag, Tag::Other(_)) {
            self.count(count);
        } else if let Some((_, row_count)) = self.program.counters {
            self.frame.set(row_count, Value::Int(0));
        }
        Ok(())
    }

    async fn block<'a>(&'a self, block: &'a Block) -> Flow<Next<'a>> {
        let handler = match self.resumed_branch() {
            Some(Some(handler)) => handler,
            Some(None) | None => match self.try_body(block).await? {
                Ok(next) => return Ok(self.leaving(Place::Branch(None), next)),
                Err(handler) => handler,
            },
        };
        let outcome = self.statements(&block.handlers[handler].body).await;
        if !matches!(outcome, Ok(Next::Suspend { .. })) {
            self.handling.borrow_mut().pop();
        }
        Ok(self.leaving(Place::Branch(Some(handler)), leave(block, outcome?)))
    }

    /// If an error is caught, undoes the body and says which handler is to run.
    async fn try_body<'a>(&'a self, block: &'a Block) -> Flow<Result<Next<'a>, usize>> {
        let attempt = (!block.handlers.is_empty()).then(|| self.run.attempt());
        let outer = self.subtransactions.get();
        self.subtransactions.set(outer + u32::from(attempt.is_some()));
        let body = self.run.enter(attempt.is_some());
        let outcome = self.statements(&block.body).await;
        drop(body);
        self.subtransactions.set(outer);
        let (error, attempt) = match (outcome, attempt) {
            (Err(Stop::Error(error)), Some(attempt)) => (error, attempt),
            (outcome, _) => return Ok(Ok(leave(block, outcome?))),
        };
        let Some(handler) = block.handlers.iter().position(|it| catches(it, &error)) else {
            return Err(error.into());
        };
        self.run.rely_on_caught_error(&error);
        attempt.undo()?;
        let slots = (block.first_error_item.0..).map(Slot);
        slots
            .zip(error_items(&self.locate(error.clone())))
            .for_each(|(slot, item)| self.frame.set(slot, item));
        self.handling.borrow_mut().push(error);
        Ok(Err(handler))
    }

    async fn return_next(&self, value: Option<FragmentId>) -> Flow<()> {
        let row = match value {
            Some(value) => self.row(value).await?,
            None => self.outputs().into_vec(),
        };
        self.results.borrow_mut().push(row);
        Ok(())
    }

    async fn return_query(&self, query: FragmentId) -> Flow<()> {
        let (function, earlier) = (self.current()?, self.results.borrow().len());
        let mut keep = |row: &[Value]| self.results.borrow_mut().keep(row);
        self.run.stream(self.frame, self.planned(&function, query)?.1, &mut keep).await?;
        self.count((self.results.borrow().len() - earlier) as u64);
        Ok(())
    }

    /// Adds this call to an error's account of where it happened.
    fn locate(&self, mut error: SqlError) -> SqlError {
        let routine = &self.function.borrow().routine;
        let here = match routine.language {
            Language::Sql => format!("SQL function \"{}\"", routine.name),
            // A trigger's variables are passed to it as parameters.
            Language::PlPgSql if self.function.borrow().firing.is_some() => {
                format!("PL/pgSQL function {}() line {}", routine.name, self.line.get())
            }
            Language::PlPgSql => {
                format!("PL/pgSQL function {} line {}", routine.describe(), self.line.get())
            }
        };
        error.context =
            Some(error.context.take().map_or(here.clone(), |inner| format!("{inner}\n{here}")));
        error.position = None;
        error
    }
}

fn leave<'a>(block: &Block, next: Next<'a>) -> Next<'a> {
    match next {
        Next::Exit { label: label @ Some(_), .. } if *label == block.label => Next::Onward,
        next => next,
    }
}

pub(super) fn check_count(rows: u64, needs_one: bool) -> Result<()> {
    match rows {
        0 if needs_one => bail!(NO_DATA_FOUND, "query returned no rows"),
        0 | 1 => Ok(()),
        _ => bail!(TOO_MANY_ROWS, "query returned more than one row"),
    }
}

/// A statement without a plan changes the schema.
pub(super) fn check_reads_only(plan: Option<&Plan>) -> Result<()> {
    if plan.is_none_or(Plan::writes_or_locks) {
        bail!(FEATURE_NOT_SUPPORTED, "a write is not allowed in a non-volatile function");
    }
    Ok(())
}
