//! What an open transaction has read of the system catalogs, that something is absent included.
//!
//! To fail it for any change of the schema would fail migrations that run side by side. So it keeps
//! each largest part of a plan that reads only the catalogs. When another transaction has changed the
//! schema, those are run under the old one and the new, and must give the same rows.

use std::collections::BTreeMap;
use std::rc::Rc;

use serde::Serialize;
use shardline_value::{Result, SqlError, SqlState, Value};

use super::names::bearers_in;
use crate::access::Need;
use crate::cache::Database;
use crate::catalog::{Definer, Oid, named_by};
use crate::execute::{Boxed, Flow, Frame, Row, Run, Sink, Stop};
use crate::plan::{Expr, Op, Operator, Plan};
use crate::system::{self, Builtin};
use crate::{Assigned, Settings, job};

/// Beyond this a transaction is taken to have read everything.
const MOST_BYTES: usize = 1 << 20;

#[derive(Clone, Default)]
pub(crate) struct CatalogReads {
    /// By their encodings, so that each is kept once.
    all: Rc<BTreeMap<Rc<[u8]>, Rc<Read>>>,
    bytes: usize,
}

/// Since cluster version 3. It needs no gate, since its bytes are only a key in this node's memory.
#[derive(Serialize)]
enum Subject {
    /// With the values of its variables.
    Rows(Plan, Vec<Value>),
    /// The key of a statement that could not be planned, say for a missing table, and its error.
    Failure(Vec<u8>, SqlError),
    /// A message that something is missing or exists already. With it is the text that may have named
    /// its namespace, or `None` if it could be in any.
    Name(String, Option<String>),
    /// What a role has needed, and did not all have.
    Rights(Oid, Vec<Need>),
    /// A role that has not had the rights of an object's owner. Since cluster version 7.
    Ownership { role: Oid, object: Oid },
}

impl Subject {
    /// None unless the error is about a name.
    fn name_in(error: &SqlError, statement: Option<&str>) -> Option<Subject> {
        let message = &error.message;
        let is_of_name = message.ends_with("does not exist") || message.contains("already exists");
        if !is_of_name || message.starts_with("cast") {
            return None;
        }
        let is_anywhere = error.code == SqlState::UNDEFINED_COLUMN && statement.is_none();
        let text = (!is_anywhere).then(|| format!("{message} {}", statement.unwrap_or_default()));
        Some(Subject::Name(message.clone(), text))
    }
}

/// The message says which of a statement's names is missing.
fn row_of(error: &SqlError) -> Row {
    vec![error.code.as_str().into(), error.message.as_str().into()]
}

struct Read {
    subject: Subject,
    acting: Option<Oid>,
    settings: Rc<Settings>,
}

impl CatalogReads {
    pub fn is_empty(&self) -> bool {
        self.bytes == 0
    }

    /// For a read that cannot be repeated.
    pub fn add_everything(&mut self) {
        self.bytes = MOST_BYTES + 1;
    }
}

/// Whether it reads a catalog, and can be run by itself to give rows that depend on nothing else.
fn reads_only_catalogs(plan: &Plan) -> bool {
    // Most plans show at once that they use a table.
    let mut first_inputs = std::iter::successors(Some(plan), |it| it.inputs.first());
    if first_inputs.any(|it| {
        matches!(it.operator, Operator::Scan(_) | Operator::Gather(_) | Operator::Write(_))
    }) {
        return false;
    }
    let (mut reads, mut is_pure, mut common) = (false, true, Vec::new());
    plan.visit_plans(&mut |plan| match &plan.operator {
        &Operator::System(table) if system::TABLES[table].shows_schema() => reads = true,
        Operator::With(slot) => common.push(*slot),
        Operator::CommonTable(slot) => is_pure &= common.contains(slot),
        Operator::System(_)
        | Operator::Scan(_)
        | Operator::Gather(_)
        | Operator::Write(_)
        | Operator::LockRows(_)
        | Operator::Triggers(_)
        | Operator::Command
        | Operator::Report { .. } => is_pure = false,
        _ => {}
    });
    if reads && is_pure {
        plan.visit_exprs(&mut |expr| match expr {
            Expr::Apply(Op::Builtin(builtin), _) => is_pure &= builtin.shows_schema(),
            Expr::Apply(Op::Subquery(_), _) => {}
            Expr::Apply(op, _) => is_pure &= !op.is_volatile(),
            _ => {}
        });
    }
    reads && is_pure
}

impl Run {
    /// A snapshot keeps its schema.
    #[inline]
    fn notes_catalog_reads(&self, frame: &Frame) -> bool {
        self.is_step() && !frame.is_noted.get() && !self.txn.reads_snapshot()
    }

    #[inline]
    pub(crate) fn is_catalog_read(&self, frame: &Frame, plan: &Plan) -> bool {
        self.notes_catalog_reads(frame) && reads_only_catalogs(plan)
    }

    pub(crate) fn read_catalogs<'a>(
        &'a self,
        frame: &'a Frame,
        plan: &'a Plan,
        sink: Sink<'a>,
    ) -> Boxed<'a, bool> {
        Box::pin(async move {
            self.note_catalog_read(Subject::Rows(plan.clone(), frame.fork().into_variables()));
            frame.is_noted.set(true);
            scopeguard::defer!(frame.is_noted.set(false));
            self.stream(frame, plan, sink).await
        })
    }

    /// For a call such as `to_regclass`.
    pub(crate) fn note_lookup(&self, frame: &Frame, builtin: Builtin, arguments: &[Value]) {
        if matches!(builtin, Builtin::Lookup(_) | Builtin::SerialSequence)
            && self.notes_catalog_reads(frame)
        {
            let arguments = arguments.iter().cloned().map(Expr::Constant).collect();
            let call = Expr::Apply(Op::Builtin(builtin), arguments);
            self.note_catalog_read(Subject::Rows(Plan::row(vec![call]), Vec::new()));
        }
    }

    /// The transaction can go on from a savepoint.
    pub fn note_failed_plan(&self, key: &[u8], error: &SqlError) {
        self.rely_on([Definer::Anything]);
        if self.is_step() && !self.txn.reads_snapshot() {
            self.note_catalog_read(Subject::Failure(key.to_vec(), error.clone()));
        }
    }

    /// For a statement that could not be prepared, or whose parameter could not be read.
    pub(crate) fn note_refusal(&self, key: &[u8]) {
        match self.database().plan(key) {
            Ok(planned) => {
                let types = planned.parameters.iter().copied().filter_map(named_by);
                let objects = planned.needs.iter().map(|&(object, _)| object).chain(types);
                self.rely_on(objects.map(Definer::Object).chain([Definer::Refusal]));
            }
            Err(error) => self.note_failed_plan(key, &error),
        }
    }

    #[cold]
    pub fn note_refused_right(&self, role: Oid, needs: &[Need], error: &SqlError) {
        if self.is_step() && !self.txn.reads_snapshot() {
            self.rely_on([Definer::Anything]);
            self.note_uses(needs);
            self.note_catalog_read(Subject::Rights(role, needs.to_vec()));
            self.account_for(error);
        }
    }

    /// For a statement that has done nothing for that reason.
    pub fn rely_on_not_owning(&self, role: Oid, object: Oid) {
        self.rely_on([Definer::Anything]);
        if self.is_step() && !self.txn.reads_snapshot() {
            self.note_catalog_read(Subject::Ownership { role, object });
        }
    }

    /// For an error or a notice that has come of the schema. That of a change of the schema has its `statement`.
    pub fn rely_on_name_in(&self, error: &SqlError, statement: Option<&str>) {
        self.rely_on([Definer::Anything]);
        if !self.is_step() || self.txn.reads_snapshot() {
            return;
        }
        match Subject::name_in(error, statement) {
            Some(name) => self.note_catalog_read(name),
            None => self.with_uses(|uses| uses.catalogs.add_everything()),
        }
    }

    fn note_catalog_read(&self, subject: Subject) {
        if self.with_uses(|uses| uses.catalogs.bytes > MOST_BYTES) {
            return;
        }
        let (acting, settings) = (self.view.acting.get(), self.settings());
        let key = job::encode(&(&subject, acting, settings.bytes()));
        self.with_uses(|uses| {
            let CatalogReads { all, bytes } = &mut uses.catalogs;
            if !all.contains_key(&key[..]) {
                *bytes += key.len();
                let read = Read { subject, acting, settings };
                Rc::make_mut(all).insert(key.into(), Rc::new(read));
            }
        });
    }

    /// Whether one of the reads gives something else under a later schema.
    pub(crate) async fn is_outdated(
        &self,
        reads: &CatalogReads,
        was: &Rc<Database>,
        is: &Rc<Database>,
    ) -> Flow<bool> {
        let is_anything_new = || !was.schema.redefined_by(&is.schema).is_empty();
        if reads.bytes > MOST_BYTES {
            return Ok(is_anything_new());
        }
        for read in reads.all.values() {
            let before = self.read_again(read, was).await?;
            if before != self.read_again(read, is).await? {
                return Ok(true);
            }
            // The transaction's own changes since then can keep a plan from getting as far.
            if let Subject::Failure(_, error) = &read.subject
                && before != Ok(vec![row_of(error)])
            {
                let differs = match Subject::name_in(error, None) {
                    Some(subject) => {
                        let name = &Read { subject, settings: read.settings.clone(), ..**read };
                        self.read_again(name, was).await? != self.read_again(name, is).await?
                    }
                    None => is_anything_new(),
                };
                if differs {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    async fn read_again(
        &self,
        read: &Read,
        database: &Rc<Database>,
    ) -> Flow<Result<Vec<Row>, SqlState>> {
        let own = (
            self.view.database.replace(database.clone()),
            self.view.acting.replace(read.acting),
            self.session
                .swap_assigned(Assigned { current: read.settings.clone(), lasting: Vec::new() }),
        );
        let _restore = scopeguard::guard(own, |(database, acting, assigned)| {
            self.view.database.replace(database);
            self.view.acting.set(acting);
            self.session.swap_assigned(assigned);
        });
        let (plan, frame) = match &read.subject {
            Subject::Rows(plan, variables) => (plan, self.frame(variables.clone())),
            Subject::Failure(key, _) => {
                let failure = self.database().plan(key).err();
                return Ok(Ok(Vec::from_iter(failure.as_ref().map(row_of))));
            }
            Subject::Rights(role, needs) => {
                let rights = self.database().rights(*role);
                return Ok(Ok(vec![needs.iter().map(|&need| rights.has(need).into()).collect()]));
            }
            &Subject::Ownership { role, object } => {
                let schema = &database.schema;
                let owns = schema.access.has_rights_of(role, schema.owner_of(object));
                return Ok(Ok(vec![vec![owns.into()]]));
            }
            Subject::Name(message, text) => {
                return Ok(Ok(bearers_in(&self.database().schema, message, text.as_deref())));
            }
        };
        frame.is_noted.set(true);
        match self.collect(&frame, plan).await {
            Ok(rows) => Ok(Ok(rows.into_rows().collect())),
            Err(Stop::Error(error)) => Ok(Err(error.code)),
            Err(abort) => Err(abort),
        }
    }
}
