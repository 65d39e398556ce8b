//! Subqueries in expressions.
//!
//! One that takes nothing from the row is hoisted: it runs once, before its query, which sees only
//! a variable. So `WHERE id IN (SELECT …)` looks up keys like any list, and can run where the rows are.

use pg_raw_parse::Node;
use pg_raw_parse::nodes::SubLink;
use pg_raw_parse::raw::SubLinkType::*;
use shardline_value::{Coercion, Result, Type};

use super::operator::{Binary, membership};
use super::{Binder, Rows, Typed};
use crate::plan::{Comparison, Expr, Op, Operator, Plan, Slot, Subquery, SubqueryKind, canonical};
use crate::system::Builtin;
use crate::{Column, bail, refuse};

type Captures = Vec<(Slot, Expr)>;

pub fn subquery(kind: SubqueryKind, plan: Plan, captures: Captures) -> Expr {
    let (slots, arguments) = captures.into_iter().unzip();
    Expr::Apply(Op::Subquery(Box::new(Subquery { kind, slots, plan })), arguments)
}

impl Binder<'_> {
    pub(super) fn sublink(&mut self, link: &SubLink) -> Result<Typed> {
        let (mut rows, captures) = self.subselect(link)?;
        if matches!(link.sub_link_type, EXPR_SUBLINK | ARRAY_SUBLINK) {
            rows = self.with_domains(rows);
        }
        let (kind, ty) = match (link.sub_link_type, &rows.columns[..]) {
            (EXISTS_SUBLINK, _) => {
                // Its select list is never evaluated.
                let mut plan = rows.plan;
                match &mut plan.operator {
                    Operator::Project(exprs) => exprs.fill(Expr::NULL),
                    Operator::Values(rows) if rows.len() == 1 => rows[0].fill(Expr::NULL),
                    _ => {}
                }
                let plan = plan.project(Vec::new());
                return Ok(Typed::boolean(self.once(SubqueryKind::Exists, plan, captures)));
            }
            (ANY_SUBLINK | ALL_SUBLINK, _) => return self.quantified(link, rows, captures),
            (EXPR_SUBLINK, [column]) => (SubqueryKind::Scalar, column.ty),
            (ARRAY_SUBLINK, &[Column { ty, .. }]) => {
                let items = self.once(SubqueryKind::Array, rows.plan, captures);
                return self.array_of(items, ty);
            }
            (EXPR_SUBLINK | ARRAY_SUBLINK, _) => {
                bail!(SYNTAX_ERROR, "subquery must return only one column")
            }
            _ => refuse!("this kind of subquery"),
        };
        Ok(Typed::new(self.once(kind, rows.plan, captures), ty))
    }

    fn subselect(&mut self, link: &SubLink) -> Result<(Rows, Captures)> {
        self.barring_recursion(Some("a subquery"), |binder| {
            binder.capturing(|binder| Ok(binder.unlocked_query(link.subselect())?.settled()))
        })
    }

    /// `(a, b) op (SELECT …)`, whose query gives one row at most.
    pub(super) fn compare_with_subquery(
        &mut self,
        symbol: &str,
        left: Node,
        link: &SubLink,
    ) -> Result<Typed> {
        let (rows, captures) = self.subselect(link)?;
        let left = self.fields(left)?;
        let right: Vec<Typed> = rows.outputs().collect();
        check_widths(&left, &right)?;
        let fields = Expr::Apply(Op::Array, (0..right.len()).map(Expr::Column).collect());
        let row = self.once(SubqueryKind::Scalar, rows.plan.project(vec![fields]), captures);
        if !row.is_steady() {
            let rows = Expr::Apply(Op::Array, vec![row]);
            return self.quantified_rows(symbol, false, left, rows, right);
        }
        let field = |(column, number): (Typed, i64)| {
            Typed::new(
                Expr::Apply(Op::Element, vec![row.clone(), Expr::constant(number)]),
                column.ty,
            )
        };
        self.compare_rows(symbol, left, right.into_iter().zip(1..).map(field).collect())
    }

    /// One column, counted from 1, for `SET (a, b) = (SELECT …)`. The query is run for each.
    pub(super) fn column_of_subquery(
        &mut self,
        link: &SubLink,
        number: i32,
        count: i32,
    ) -> Result<Typed> {
        let ((rows, captures), position) = (self.subselect(link)?, number as usize - 1);
        if rows.columns.len() != count as usize {
            bail!(SYNTAX_ERROR, "number of columns does not match number of values");
        } else if !rows.plan.is_stable(self.database) {
            refuse!("assigning several columns from a volatile subquery");
        }
        let plan = rows.plan.project(vec![Expr::Column(position)]);
        Ok(Typed::new(self.once(SubqueryKind::Scalar, plan, captures), rows.columns[position].ty))
    }

    /// A subquery, hoisted if it can be.
    fn once(&mut self, kind: SubqueryKind, plan: Plan, captures: Captures) -> Expr {
        let is_correlated = !captures.is_empty();
        let expr = subquery(kind, plan, captures);
        let form = self.level().has_keys.then(|| canonical(&expr));
        let twin = self.level().subqueries.iter().find(|it| Some(&it.0) == form.as_ref());
        // A volatile one runs as often as it is written, unless it is a key that repeats a target.
        if let Some(twin) = twin.map(|it| it.1.clone())
            && (self.level().is_subquery_a_key || self.has_only_stable_calls(&expr))
        {
            return twin;
        }
        let expr = if is_correlated { expr } else { self.hoist(expr) };
        self.level().subqueries.extend(form.map(|form| (form, expr.clone())));
        expr
    }

    /// Has `expr` evaluated once for all of a query's rows: before the query, or else, if it is
    /// conditional, when a row first needs it.
    fn hoist(&mut self, expr: Expr) -> Expr {
        if !self.level().has_rows {
            return expr;
        }
        let (slot, level) = (self.slots.take(), self.level());
        if level.is_conditional {
            level.hoisted.push((slot, Expr::NULL));
            return Expr::Apply(Op::Once(slot), vec![expr]);
        }
        level.hoisted.push((slot, expr));
        Expr::Variable(slot)
    }

    /// Hoists a call in `WHERE` that gives the same answer for every row, so that it can name a key.
    pub(super) fn hoist_if_stable(&mut self, mut call: Expr) -> Expr {
        if let Expr::Apply(Op::Builtin(Builtin::SetConfig), _) = call {
            self.read_settings_in_place(&mut call);
        }
        let Expr::Apply(op, arguments) = &call else { return call };
        let is_stable = match op {
            Op::Routine(id) => {
                self.database.schema.routines.get(&id.id).is_some_and(|r| r.is_stable)
            }
            Op::Builtin(builtin) => *builtin == Builtin::CurrentSetting,
            _ => false,
        };
        let is_key = self.level().clause == Some("WHERE") && arguments.iter().all(Expr::is_steady);
        if is_stable && is_key { self.hoist(call) } else { call }
    }

    /// A call that counts in a setting must read it anew for each row.
    fn read_settings_in_place(&mut self, call: &mut Expr) {
        let hoisted = &self.level().hoisted;
        call.substitute(&mut |part| {
            let value = match part {
                Expr::Variable(slot) => &hoisted.iter().find(|it| it.0 == *slot)?.1,
                Expr::Apply(Op::Once(_), value) => &value[0],
                _ => return None,
            };
            matches!(value, Expr::Apply(Op::Builtin(Builtin::CurrentSetting), _))
                .then(|| value.clone())
        });
    }

    fn quantified(&mut self, link: &SubLink, rows: Rows, captures: Captures) -> Result<Typed> {
        let symbol =
            if link.oper_name().is_empty() { "=" } else { self.operator_named(link.oper_name())? };
        let all = link.sub_link_type == ALL_SUBLINK;
        let mut left = self.fields(link.testexpr())?;
        let mut right: Vec<Typed> = rows.outputs().collect();
        check_widths(&left, &right)?;
        if let ([left], [right]) = (&left[..], &right[..]) {
            self.record_operator(link.location, symbol, left.ty, right.ty);
        }
        if left.is_empty() {
            bail!(FEATURE_NOT_SUPPORTED, "cannot compare rows of zero length");
        } else if left.len() > 1 {
            let array = self.once(SubqueryKind::Rows, rows.plan, captures);
            let mut conditions = Vec::new();
            // That each field is among its column's values adds nothing, but may name a key.
            let is_hoisted_in = symbol == "=" && !all && matches!(array, Expr::Variable(_));
            for (own, its) in
                left.iter().zip(&right).filter(|(own, _)| is_hoisted_in && own.expr.is_movable())
            {
                let values = Plan::unpack(array.clone(), right.len());
                conditions.push(
                    self.quantified_value(symbol, all, [own.clone(), its.clone()], values, vec![])?
                        .expr,
                );
            }
            conditions.push(self.quantified_rows(symbol, all, left, array, right)?.expr);
            return Ok(Typed::boolean(super::expression::all_of(conditions)));
        }
        self.quantified_value(symbol, all, [left.remove(0), right.remove(0)], rows.plan, captures)
    }

    fn quantified_value(
        &mut self,
        symbol: &str,
        all: bool,
        [left, right]: [Typed; 2],
        plan: Plan,
        captures: Captures,
    ) -> Result<Typed> {
        let binary = Binary::resolve(symbol, left.ty, right.ty)?;
        let left = self.cast(left, binary.left, Coercion::Implicit)?;
        let plan = plan.project(vec![self.cast(right, binary.right, Coercion::Implicit)?]);
        if binary.is_membership(all) {
            let set = self.once(SubqueryKind::Set, plan, captures);
            return Ok(Typed::boolean(membership(all, left, set)));
        }
        binary.quantified(all, left, self.once(SubqueryKind::Array, plan, captures))
    }

    /// Compares the row with each of an array's, then asks whether any or all of the answers are true.
    fn quantified_rows(
        &mut self,
        symbol: &str,
        all: bool,
        left: Vec<Typed>,
        array: Expr,
        right: Vec<Typed>,
    ) -> Result<Typed> {
        let mut captures = Vec::new();
        let mut capture = |expr: Expr| {
            if expr.is_steady() {
                return expr;
            }
            let slot = self.slots.take();
            captures.push((slot, expr));
            Expr::Variable(slot)
        };
        let rows = Plan::unpack(capture(array), right.len());
        let left = left
            .into_iter()
            .map(|field| Typed {
                location: field.location,
                ..Typed::new(capture(field.expr), field.ty)
            })
            .collect();
        let answer = self.compare_rows(symbol, left, right)?;
        let answer = self.require(answer, Type::BOOL, "ANY")?;
        let answers = subquery(SubqueryKind::Set, rows.project(vec![answer]), captures);
        let op = Op::Quantified { test: Box::new(Op::Compare(Comparison::Equal)), all };
        Ok(Typed::boolean(Expr::Apply(op, vec![Expr::constant(true), answers])))
    }
}

fn check_widths(left: &[Typed], right: &[Typed]) -> Result<()> {
    if left.len() != right.len() {
        let amount = if left.len() < right.len() { "many" } else { "few" };
        bail!(SYNTAX_ERROR, "subquery has too {amount} columns");
    }
    Ok(())
}
