//! Calls of users' functions in indexes and generated columns.
//!
//! Those are worked out wherever a row is written, and cannot wait for a function to run. So an
//! immutable function in SQL that is one expression is put in place of its call.

use pg_raw_parse::Node;
use shardline_value::{Result, Type};

use super::{Binder, Precedence, Shape, Typed, Variable};
use crate::access::Privilege;
use crate::cache::Database;
use crate::catalog::{Definition, FunctionId, Language, Oid, Returns, Routine};
use crate::parse::tree::Tree;
use crate::plan::{Expr, Op, Slot, may_fail};

impl Binder<'_> {
    /// Leaves the calls that cannot be replaced.
    pub(super) fn inline(&mut self, expr: Expr) -> Result<Expr> {
        let Expr::Apply(op, arguments) = expr else { return Ok(expr) };
        let arguments = arguments.into_iter().map(|it| self.inline(it)).collect::<Result<_>>()?;
        let body = match op {
            Op::Routine(FunctionId { id, element: None }) => {
                self.nested(|binder| binder.body_of(id))?
            }
            _ => None,
        };
        let (Some(body), Op::Routine(function)) = (body, &op) else {
            return Ok(Expr::Apply(op, arguments));
        };
        let routine = &self.database.schema.routines[&function.id];
        let (uses, is_lazy) = uses_of(&body, arguments.len());
        let counted = || arguments.iter().zip(&uses);
        let spares_error = !(routine.is_strict || routine.is_definer)
            && counted().any(|(it, &uses)| may_fail(it) && (is_lazy || uses == 0))
            && counted().all(|(it, &uses)| it.is_immutable() && (uses < 2 || it.may_be_copied()));
        if !spares_error {
            return Ok(Expr::Apply(Op::Inlined(Box::new(body)), arguments));
        }
        // It still shows as a call, and still has every column that its arguments have.
        let columns = arguments.iter().flat_map(Expr::columns).map(Expr::Column);
        let value = body.with_columns(|at| arguments[at].clone());
        let operands = [value].into_iter().chain(columns).collect();
        Ok(Expr::Apply(Op::Inlined(Box::new(Expr::Column(0))), operands))
    }

    /// As an expression over a row of the arguments.
    fn body_of(&mut self, id: Oid) -> Result<Option<Expr>> {
        let routine = &self.database.schema.routines[&id];
        let is_plain = routine.language == Language::Sql
            && routine.is_immutable
            && !routine.returns_set
            && routine.settings.is_empty()
            && routine.parameters.iter().all(|it| it.is_input && it.ty.domain().is_none())
            && crate::parse::split(&routine.body).count() == 1;
        let (true, &Returns::Scalar(ty)) = (is_plain, &routine.returns) else { return Ok(None) };
        let mut binder = Binder::for_body(self.database, routine);
        (binder.depth, binder.is_stored) = (self.depth, true);
        let bind = |binder: &mut Binder, root: Node| binder.lone_result(routine, ty, root);
        let replay = |binder: Binder, definition: &Definition| {
            bind(&mut binder.replaying(definition), Tree::parse(&definition.source)?.root())
        };
        if let Some(inlined) = self.recall_inlined() {
            return inlined.get(&id).map_or(Ok(None), |body| replay(binder, body));
        }
        let schema = &self.database.schema;
        let source =
            routine.bound_body.as_ref().map(|it| routine.with_own_label(it.sql(schema), schema));
        let unkept = &Default::default();
        let context = self.defining_context().unwrap_or(unkept);
        let (definition, body) =
            binder.define_statement(source.as_ref().unwrap_or(&routine.body), context, bind)?;
        if body.is_some() {
            self.record_inlined(id, definition);
        }
        Ok(body)
    }

    /// PostgreSQL puts such a body in place of any call. That shows if the body may not need an argument
    /// that is volatile or may fail for some row, and only then is it done here.
    pub(super) fn with_lazy_arguments(
        &mut self,
        routine: &Routine,
        arguments: &[Expr],
    ) -> Option<Typed> {
        let is_in_from =
            self.levels.last().is_some_and(|it| it.clause == Some("functions in FROM"));
        let ty = match (&routine.returns, routine.returns_rows_of) {
            (&Returns::Scalar(ty), _) => ty,
            (Returns::Row(_), Some(table)) if !is_in_from => Type::composite(table.0),
            _ => return None,
        };
        let shapes_query = |part: &Expr| matches!(part, Expr::Apply(Op::Set(_) | Op::Window(_), _));
        let bears_on_groups =
            |part: &Expr| matches!(part, Expr::Column(_) | Expr::Apply(Op::Aggregate(_), _));
        let clause = self.levels.last().and_then(|it| it.clause);
        // An index's calls, and those that `ON CONFLICT` matches with them, are left to `inline`.
        let may_spare = match clause {
            Some(super::INDEX_EXPRESSION | "index predicates") => false,
            Some("check constraints" | super::TRIGGER_CONDITION) => true,
            _ => !self.is_stored,
        };
        let hoisted = self.levels.last().map_or(&[][..], |level| &level.hoisted);
        let is_subquery = |it: &Expr| match it {
            Expr::Variable(slot) => hoisted.iter().any(|it| it.0 == *slot),
            other => matches!(other, Expr::Apply(Op::Subquery(_), _)),
        };
        // To PostgreSQL a client's parameter is a constant, whose error it raises even so.
        let constants = if self.is_in_function { 0 } else { self.parameters.len() };
        let varies = |it: &Expr| {
            bears_on_groups(it) || matches!(it, Expr::Variable(slot) if slot.0 >= constants)
        };
        let fails = |it: &Expr| {
            it.contains(&is_subquery) || may_fail(it) && (!it.is_steady() || it.contains(&varies))
        };
        let spares_errors =
            routine.language == Language::Sql && may_spare && arguments.iter().any(fails);
        let shows = |it: &Expr| it.is_volatile() || spares_errors && fails(it);
        let is_plain = routine.language == Language::Sql
            && !(routine.returns_set || routine.is_strict || routine.is_definer)
            && routine.settings.is_empty()
            && routine.aggregate.is_none()
            && !routine.is_procedure
            && arguments.iter().any(shows)
            && !arguments.iter().any(|it| it.contains(&shapes_query))
            && crate::parse::split(&routine.body).count() <= 1;
        // Only a call would ask for the right to make it.
        let is_guarded = || {
            self.is_stored
                && !self.database.schema.access.anyone_may(routine.id, Privilege::Execute)
        };
        if !is_plain || self.is_inlining || self.is_defining() || is_guarded() {
            return None;
        }
        let mut binder = Binder::for_body(self.database, routine);
        (binder.depth, binder.is_inlining) = (self.depth, true);
        let mut source = &routine.body;
        if let Some(definition) = &routine.bound_body {
            (binder, source) = (binder.replaying(definition), &definition.source);
        }
        // An error in it is met again when it is called.
        let body = binder.lone_result(routine, ty, Tree::parse(source).ok()?.root()).ok()??;
        let (uses, is_lazy) = uses_of(&body, arguments.len());
        let counted = || arguments.iter().zip(&uses);
        if !binder.needs.iter().all(|it| it.1 == Privilege::Nothing)
            // A table's expressions serve every search path, so they cannot look a type up by one.
            || self.is_stored && spares_errors && routine.bound_body.is_none() && !binder.needs.is_empty()
            || routine.is_immutable && !body.is_immutable()
            || counted().any(|(it, &uses)| uses > 1 && !(it.is_movable() && it.may_be_copied()))
            || counted().any(|(it, &uses)| uses > 1 && it.contains(&is_subquery))
            || !counted().any(|(it, &uses)| shows(it) && (is_lazy || uses == 0))
        {
            return None;
        }
        self.needs.append(&mut binder.needs);
        // Within a view too, the right is its reader's.
        self.invoker_needs.push((routine.id, Privilege::Execute));
        let body = body.with_columns(|at| arguments[at].clone());
        let unused = counted().filter(|(it, uses)| **uses == 0 && it.contains(&bears_on_groups));
        let mut tests = vec![Expr::constant(false)];
        tests.extend(unused.map(|(it, _)| Expr::Apply(Op::IsNull, vec![it.clone()])));
        // Grouping must still see those arguments. The optimizer then drops them.
        let body = match tests.len() {
            1 => body,
            _ => Expr::Apply(Op::Case, vec![Expr::Apply(Op::And, tests), Expr::NULL, body]),
        };
        Some(Typed::new(body, ty))
    }

    fn lone_result(&mut self, routine: &Routine, ty: Type, root: Node) -> Result<Option<Expr>> {
        let Node::SelectStmt(_) = root else { return Ok(None) };
        let rows = self.query(root, &[ty])?;
        let Some([result]) = rows.plan.as_row() else { return Ok(None) };
        if matches!(routine.returns, Returns::Row(_)) && rows.columns[0].ty != ty {
            return Ok(None);
        }
        // A value that has its domain already may be an outer join's NULL.
        let ty = if self.is_inlining && self.declared == [ty] { ty.without_domain() } else { ty };
        let result = self.convert(Typed::new(result.clone(), rows.columns[0].ty), ty)?;
        let mut result = self.inline(result)?;
        if !result.is_movable() {
            return Ok(None);
        }
        result.visit_mut(&mut |part| {
            if let Expr::Variable(slot) = part {
                *part = Expr::Column(slot.0);
            }
        });
        let tested = if routine.is_strict { routine.parameters.len() } else { 0 };
        let nulls =
            (0..tested).map(|at| [Expr::Apply(Op::IsNull, vec![Expr::Column(at)]), Expr::NULL]);
        Ok(Some(Expr::Apply(Op::Case, nulls.flatten().chain([result]).collect())))
    }
}

/// How often a body uses each of its arguments, and whether it may skip any of those uses.
fn uses_of(body: &Expr, arguments: usize) -> (Vec<usize>, bool) {
    let (mut uses, mut is_lazy) = (vec![0; arguments], false);
    body.visit(&mut |part| match part {
        Expr::Column(at) => uses[*at] += 1,
        Expr::Apply(op, operands) => is_lazy |= op.is_lazy() && operands.len() > 1,
        _ => {}
    });
    (uses, is_lazy)
}

impl<'a> Binder<'a> {
    /// For a statement of a function in SQL, which sees the function's parameters.
    pub fn for_body(database: &'a Database, routine: &Routine) -> Binder<'a> {
        let variables = routine.arguments().enumerate().map(|(slot, parameter)| Variable {
            name: parameter.name.clone(),
            label: Some(routine.name.clone()),
            slot: Slot(slot),
            shape: Shape::Scalar(parameter.ty),
            row_type: None,
            is_unchecked: false,
        });
        let types = Vec::from_iter(routine.arguments().map(|parameter| parameter.ty));
        let count = types.len();
        Binder::new(database, types).with_variables(variables.collect(), Precedence::Column, count)
    }
}
