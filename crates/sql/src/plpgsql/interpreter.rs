//! Runs one call of a function.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use shardline_transaction::Call;
use shardline_value::{Result, SqlError, Value};
use smallvec::SmallVec;

use super::ahead::Ahead;
use super::compile::{Function, Unit};
use super::program::*;
use super::raise::error_items;
use crate::bind::Shape;
use crate::catalog::{Language, Oid, Returns};
use crate::execute::{Boxed, Buffer, Flow, Frame, ITEM_STEPS, Row, Run, Stop, breathe};
use crate::plan::{Expr, Plan, Slot};
use crate::{Tag, bail, ddl, error};

/// A statement costs about as much as reading this many rows.
const ROWS_A_STATEMENT: usize = 8;

pub(super) struct Interpreter<'a> {
    pub run: &'a Run,
    pub frame: &'a Frame<'a>,
    pub program: &'a Program,
    /// Compiled again if the call changes the schema, or gives a record other fields.
    pub function: RefCell<Rc<Function>>,
    /// The count that `function` was compiled at.
    scope_changes: Cell<u32>,
    line: Cell<usize>,
    ahead: Ahead,
    /// The rows of a function that returns a set.
    pub results: RefCell<Buffer>,
    /// The errors that are being handled, the innermost last.
    handling: RefCell<Vec<SqlError>>,
}

/// Where to go after a statement.
enum Next<'a> {
    Onward,
    Exit { label: &'a Option<String>, continues: bool },
    Return(Option<Value>),
}

type FewValues = SmallVec<[Value; 2]>;

/// The frame holds the arguments.
pub async fn invoke(run: &Run, function: Rc<Function>, frame: &Frame<'_>) -> Flow<Value> {
    shardline_fiber::step(ITEM_STEPS);
    frame.fill(&function.initial_values);
    let interpreter = Interpreter {
        run,
        frame,
        program: &function.program,
        function: RefCell::new(function.clone()),
        line: Cell::new(0),
        scope_changes: run.scope_changes.clone(),
        ahead: Ahead::default(),
        results: RefCell::new(Buffer::default()),
        handling: RefCell::default(),
    };
    let routine = &function.routine;
    interpreter.ahead.send(run, frame, &function)?;
    let outcome = interpreter.statements(&function.program.body).await;
    if !interpreter.ahead.is_empty() && !matches!(outcome, Err(Stop::Abort(_))) {
        Box::pin(interpreter.ahead.abandon(run)).await?;
    }
    let returned = match outcome {
        Ok(Next::Return(value)) => value,
        Ok(Next::Onward | Next::Exit { .. }) => None,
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
    fn statements<'a>(&'a self, statements: &'a [Statement]) -> Boxed<'a, Next<'a>> {
        Box::pin(async move {
            for statement in statements {
                self.line.set(statement.line);
                breathe!(self.run, ROWS_A_STATEMENT);
                match self.statement(&statement.kind).await? {
                    Next::Onward => {}
                    elsewhere => return Ok(elsewhere),
                }
            }
            Ok(Next::Onward)
        })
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
                    Some([expr]) => {
                        self.store(&unit.stores, &[self.run.evaluate(self.frame, expr, &[]).await?])
                            .await?
                    }
                    _ => self.store(&unit.stores, &Box::pin(self.only_row(plan)).await?).await?,
                }
            }
            Kind::If { branches, otherwise } => {
                let mut taken = otherwise;
                for (condition, body) in branches {
                    if self.value(*condition).await?.as_bool() == Some(true) {
                        taken = body;
                        break;
                    }
                }
                if !taken.is_empty() {
                    return self.statements(taken).await;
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
                let returns_row = matches!(self.function.borrow().routine.returns, Returns::Row(_));
                return Ok(Next::Return(Some(match returns_row {
                    // The row NULL has no columns.
                    true if self.unit(&*self.current()?, *value)?.columns.is_empty() => Value::Null,
                    true => Value::Array(Box::pin(self.row(*value)).await?.into()),
                    false => self.value(*value).await?,
                })));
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
                check_count(count, *is_strict)?;
                self.store(&unit.stores, &row).await?;
                self.count(count);
            }
            Kind::Execute(execute) => Box::pin(self.execute(execute)).await?,
        }
        Ok(Next::Onward)
    }

    /// The function as compiled for the schema of this moment.
    pub(super) fn current(&self) -> Result<Rc<Function>> {
        let scope = self.run.scope_changes.get();
        if self.run.has_outdated(self.frame) | (self.scope_changes.replace(scope) != scope) {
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
        let unit = function.units[fragment.0].as_ref().map_err(Clone::clone)?;
        if function.routine.is_stable && function.footprint.writes {
            check_reads_only(unit.plan.as_ref())?;
        }
        self.run.require(&unit.needs)?;
        self.run.note_views(&unit.needs);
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

    async fn only_row(&self, plan: &Plan) -> Flow<FewValues> {
        match self.first_row(plan, true).await? {
            (row, ..2) => Ok(row),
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
            let (value, declaration) = (
                self.run.evaluate(self.frame, value, row).await?,
                &self.program.declarations[slot.0],
            );
            if declaration.not_null && value.is_null() {
                bail!(
                    NULL_VALUE_NOT_ALLOWED,
                    "null value cannot be assigned to variable \"{}\" declared NOT NULL",
                    declaration.name
                );
            }
            self.frame.set(*slot, value);
        }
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
            return ddl::run(self.run, &self.program.fragments[statement.0].sql, variables)
                .await
                .map(drop);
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
        }
        Ok(())
    }

    async fn block<'a>(&'a self, block: &'a Block) -> Flow<Next<'a>> {
        let attempt = (!block.handlers.is_empty()).then(|| self.run.attempt());
        let (error, attempt) = match (self.statements(&block.body).await, attempt) {
            (Ok(Next::Exit { label: label @ Some(_), .. }), _) if *label == block.label => {
                return Ok(Next::Onward);
            }
            (Err(Stop::Error(error)), Some(attempt)) => (error, attempt),
            (outcome, _) => return outcome,
        };
        let Some(handler) = block.handlers.iter().find(|handler| handler.catches(error.code))
        else {
            return Err(error.into());
        };
        attempt.undo()?;
        let slots = (block.first_error_item.0..).map(Slot);
        slots
            .zip(error_items(&self.locate(error.clone())))
            .for_each(|(slot, item)| self.frame.set(slot, item));
        self.handling.borrow_mut().push(error);
        let outcome = self.statements(&handler.body).await;
        self.handling.borrow_mut().pop();
        outcome
    }

    async fn repeat<'a>(
        &'a self,
        own_label: &Option<String>,
        iteration: &Iteration,
        body: &'a [Statement],
    ) -> Flow<Next<'a>> {
        let function = self.current()?;
        let (mut portal, mut received, mut range) = (None, None, (0, 0, 0));
        match iteration {
            Iteration::Rows(query) | Iteration::Elements(query) => {
                let (unit, plan) = self.planned(&function, *query)?;
                portal = Some((self.run.open_portal(self.frame, plan).await?, unit));
            }
            Iteration::Dynamic { source, into } => {
                let (columns, rows) = self.rows(source).await?;
                let stores = self.stores(*into, &columns)?;
                if rows.is_empty() {
                    self.store(&stores, &vec![Value::Null; columns.len()]).await?;
                }
                received = Some((rows.into_iter(), stores));
            }
            Iteration::Range { from, to, step, is_reversed, .. } => {
                range = self.range([*from, *to, *step], *is_reversed).await?;
            }
            Iteration::Forever | Iteration::While(_) => {}
        }
        let (mut rounds, (first, last, step)) = (0, range);
        let next = loop {
            breathe!(self.run, ROWS_A_STATEMENT);
            match iteration {
                Iteration::Forever => {}
                Iteration::While(condition)
                    if self.value(*condition).await?.as_bool() == Some(true) => {}
                Iteration::Range { counter, .. }
                    if (last - first - rounds * step) * step.signum() >= 0 =>
                {
                    self.frame.set(*counter, Value::Int(first + rounds * step));
                }
                Iteration::Rows(_) | Iteration::Elements(_) => {
                    let Some((portal, unit)) = &mut portal else { break Next::Onward };
                    let Some(row) = portal.fetch(self.prefetch(rounds)).await? else {
                        if rounds == 0 && matches!(iteration, Iteration::Rows(_)) {
                            self.store(&unit.stores, &vec![Value::Null; unit.columns.len()])
                                .await?;
                        }
                        break Next::Onward;
                    };
                    self.store(&unit.stores, &row).await?;
                }
                Iteration::Dynamic { .. } => {
                    let Some((rows, stores)) = &mut received else { break Next::Onward };
                    let Some(row) = rows.next() else { break Next::Onward };
                    self.store(stores, &row).await?;
                }
                _ => break Next::Onward,
            }
            rounds += 1;
            match self.statements(body).await? {
                Next::Onward => {}
                Next::Exit { label, continues } if label.is_none() || label == own_label => {
                    if !continues {
                        break Next::Onward;
                    }
                }
                elsewhere => break elsewhere,
            }
        };
        if let Some((found, _)) = self.program.counters
            && !matches!(iteration, Iteration::Forever | Iteration::While(_))
        {
            self.frame.set(found, (rounds > 0).into());
        }
        Ok(next)
    }

    /// How many rows PostgreSQL reads ahead for a loop: none where the code might commit.
    fn prefetch(&self, rounds: i64) -> usize {
        let is_procedure = self.function.borrow().routine.is_procedure;
        match rounds {
            _ if is_procedure && self.run.txn.here().is_some() => 1,
            0 => 10,
            _ => 50,
        }
    }

    /// The first value of a counter, its last, and its step.
    async fn range(&self, bounds: [FragmentId; 3], is_reversed: bool) -> Flow<(i64, i64, i64)> {
        let mut values = [0; 3];
        for ((value, bound), name) in
            values.iter_mut().zip(bounds).zip(["lower bound", "upper bound", "BY value"])
        {
            let null = || error!(NULL_VALUE_NOT_ALLOWED, "{name} of FOR loop cannot be null");
            *value = self.value(bound).await?.as_int().ok_or_else(null)?;
        }
        let [first, last, step] = values;
        if step <= 0 {
            bail!(INVALID_PARAMETER_VALUE, "BY value of FOR loop must be greater than zero");
        }
        Ok((first, last, if is_reversed { -step } else { step }))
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
