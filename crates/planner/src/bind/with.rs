//! `WITH`. A query that can safely be repeated is copied to each place that names it, where
//! conditions can be pushed into it. Any other runs at most once; `plan::command` decides when.

use pg_raw_parse::Node;
use pg_raw_parse::nodes::{CommonTableExpr, SelectStmt, WithClause};
use pg_raw_parse::raw::{CTEMaterialize, SetOperation};
use shardline_value::{Result, SqlError, Type, common_type};

use super::{Binder, Rows};
use crate::parse::tree;
use crate::plan::{Expr, Operator, Plan, Slot};
use crate::{bail, refuse};

/// Copies within copies double a plan's size each time, so a big query is never copied.
const LARGEST_COPIED: usize = 64;

/// A query that is not copied, and the slot by which its readers name it.
type Materialized = (Slot, Plan);

/// Puts a query around the plan that reads it, or if it `may_move`, in the place of an only reader.
fn with_query(mut plan: Plan, (slot, query): Materialized, may_move: bool) -> Plan {
    let (reader, mut readers) = (Operator::CommonTable(slot), 0);
    if may_move {
        plan.visit_plans(&mut |plan| readers += usize::from(plan.operator == reader));
    }
    if readers != 1 {
        return Plan {
            operator: Operator::With(slot),
            width: plan.width,
            inputs: vec![query, plan],
        };
    }
    plan.visit_plans_mut(&mut |plan| {
        if plan.operator == reader {
            *plan = query.clone().fenced();
        }
    });
    plan
}

/// Whether its rows may depend on how ties fall, so that two copies of it could disagree.
fn breaks_ties(query: &Plan) -> bool {
    let mut found = false;
    query.visit_plans(&mut |plan| match &plan.operator {
        Operator::Order(order) => found |= order.is_limited(),
        Operator::Distinct(on) => found |= on.len() < plan.width,
        Operator::Window(_) => found = true,
        _ => {}
    });
    found
}

pub struct CommonTable {
    name: String,
    /// `None` for a write without `RETURNING`.
    rows: Option<Rows>,
    /// While its own query is being bound under `RECURSIVE`, whether that may name it.
    recursion: Option<Recursion>,
    is_read: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Recursion {
    Allowed,
    Used,
    BarredWithin(&'static str),
    /// The query is not a `UNION`.
    Impossible,
    /// It is defined after the query that is being bound.
    Later,
}

impl Binder<'_> {
    /// Binds a statement in a level of its own, after the queries of its `WITH`.
    pub(super) fn with(
        &mut self,
        clause: Option<&WithClause>,
        bind: impl FnOnce(&mut Self) -> Result<Rows>,
    ) -> Result<Rows> {
        let outer = self.common_tables.len();
        self.check_depth(clause.map_or(0, |clause| clause.ctes().len()))?;
        let ((rows, queries), level) = self.in_level(|binder| {
            let mut queries = Vec::new();
            let tables =
                clause.into_iter().flat_map(|c| c.ctes().iter().map(move |table| (c, table)));
            for (clause, table) in tables {
                let name = table.ctename().unwrap_or_default();
                if binder.common_tables[outer..].iter().any(|known| known.name == name) {
                    bail!(DUPLICATE_ALIAS, "WITH query name \"{name}\" specified more than once");
                }
                let known = binder.common_tables.len();
                let later =
                    clause.ctes().iter().skip(known - outer + 1).filter(|_| clause.recursive);
                binder.common_tables.extend(later.map(|it| CommonTable {
                    name: it.ctename().unwrap_or_default().into(),
                    rows: None,
                    recursion: Some(Recursion::Later),
                    is_read: false,
                }));
                let (rows, query, may_move) = binder.define(table, clause)?;
                binder.common_tables.truncate(known);
                let rows = rows.map(|rows| binder.with_domains(rows));
                binder.common_tables.push(CommonTable {
                    name: name.into(),
                    rows,
                    recursion: None,
                    is_read: false,
                });
                queries.push(query.map(|query| (query, may_move)));
            }
            Ok((bind(binder)?, queries))
        })?;
        let mut plan = rows.plan.with_variables(level.hoisted);
        self.common_tables.truncate(outer);
        for (query, may_move) in queries.into_iter().flatten().rev() {
            plan = with_query(plan, query, may_move);
        }
        Ok(Rows { plan, ..rows })
    }

    pub(super) fn common_table(&mut self, name: &str) -> Result<Option<Rows>> {
        let Some(table) = self.common_tables.iter_mut().rfind(|table| table.name == name) else {
            return Ok(self.transition_table(name));
        };
        let reference = format_args!("recursive reference to query \"{name}\" must not appear");
        match table.recursion {
            None => {}
            Some(Recursion::Allowed) => {
                table.recursion = Some(Recursion::Used);
                self.levels.last_mut().into_iter().for_each(|level| level.is_recursive_term = true);
            }
            Some(Recursion::Later) => refuse!("a query of WITH RECURSIVE that uses a later one"),
            Some(Recursion::Used) => bail!(INVALID_RECURSION, "{reference} more than once"),
            Some(Recursion::BarredWithin(place)) => {
                bail!(INVALID_RECURSION, "{reference} within {place}")
            }
            Some(Recursion::Impossible) => bail!(
                INVALID_RECURSION,
                "recursive query \"{name}\" does not have the form non-recursive-term UNION [ALL] recursive-term"
            ),
        }
        if table.rows.is_none() {
            bail!(FEATURE_NOT_SUPPORTED, "WITH query \"{name}\" does not have a RETURNING clause");
        }
        let rows = table.rows.clone();
        if std::mem::replace(&mut table.is_read, true) {
            rows.iter().for_each(|rows| self.note_reread_locks(&rows.plan));
        }
        Ok(rows)
    }

    /// Binds a part of a query that may not name a recursive query around it, if `place` is given.
    pub(super) fn barring_recursion<T>(
        &mut self,
        place: Option<&'static str>,
        bind: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let Some(place) = place else { return bind(self) };
        let mut barred = Vec::new();
        for (position, table) in self.common_tables.iter_mut().enumerate() {
            if let Some(state @ (Recursion::Allowed | Recursion::Used)) = table.recursion {
                table.recursion = Some(Recursion::BarredWithin(place));
                barred.push((position, state));
            }
        }
        let bound = bind(self)?;
        barred.into_iter().for_each(|(at, state)| self.common_tables[at].recursion = Some(state));
        Ok(bound)
    }

    /// Binds a part of a recursive query, and says whether that names the query itself.
    fn term(
        &mut self,
        itself: CommonTable,
        term: &SelectStmt,
        types: &[Type],
    ) -> Result<(Rows, bool)> {
        self.common_tables.push(itself);
        let rows = self.query(Node::SelectStmt(term), types)?;
        let state = self.common_tables.pop().and_then(|itself| itself.recursion);
        Ok((rows, state == Some(Recursion::Used)))
    }

    /// Gives the rows that the name stands for, their query unless it is copied, and whether that may move.
    fn define(
        &mut self,
        table: &CommonTableExpr,
        clause: &WithClause,
    ) -> Result<(Option<Rows>, Option<Materialized>, bool)> {
        if table.search_clause().is_some() || table.cycle_clause().is_some() {
            refuse!("SEARCH or CYCLE");
        }
        let (mut rows, writes) = match table.ctequery() {
            Node::SelectStmt(select) => {
                let recursion =
                    if clause.recursive { self.recursion(table, select)? } else { None };
                (recursion.map_or_else(|| self.unlocked_query(table.ctequery()), Ok)?, false)
            }
            write if self.levels.len() == 1 => (self.write(write)?, true),
            _ => bail!(
                FEATURE_NOT_SUPPORTED,
                "WITH clause containing a data-modifying statement must be at the top level"
            ),
        };
        rows = renamed(table, rows)?;
        let mut may_move = rows.plan.is_repeatable()
            && rows.plan.size() <= LARGEST_COPIED
            && table.ctematerialized != CTEMaterialize::CTEMaterializeAlways;
        let is_copied = may_move && !breaks_ties(&rows.plan);
        let query = (!is_copied).then(|| {
            let slot = self.slots.take();
            let width = rows.plan.width;
            if !may_move || self.marked_queries.is_some() {
                self.mark_common_table(slot, &mut rows.plan);
            }
            // Its marks are found through its readers.
            may_move &= rows.plan.width == width;
            let mut reader = Plan::leaf(Operator::CommonTable(slot), rows.plan.width);
            if reader.width > width {
                reader = reader.project((0..width).map(Expr::Column).collect());
            }
            (slot, std::mem::replace(&mut rows.plan, reader))
        });
        if is_copied {
            rows.plan = rows.plan.fenced();
        }
        let has_rows = !writes || !rows.columns.is_empty();
        Ok((has_rows.then_some(rows), query, may_move))
    }

    /// `None` for a `UNION` that does not refer to itself.
    fn recursion(&mut self, table: &CommonTableExpr, select: &SelectStmt) -> Result<Option<Rows>> {
        let name = table.ctename().unwrap_or_default();
        let itself = |rows, state| CommonTable {
            name: name.into(),
            rows,
            recursion: Some(state),
            is_read: false,
        };
        let (SetOperation::SETOP_UNION, Some(seed), Some(step)) =
            (select.op, select.larg(), select.rarg())
        else {
            return Ok(Some(self.term(itself(None, Recursion::Impossible), select, &[])?.0));
        };
        if select.with_clause().is_some() {
            refuse!("WITH inside a recursive query");
        }
        let barred = itself(None, Recursion::BarredWithin("its non-recursive term"));
        let seed = renamed(table, self.term(barred, seed, &[])?.0)?;
        let (slot, columns) = (self.slots.take(), seed.columns);
        let of_seed = self.declared.clone();
        let last = self.with_domains(Rows {
            plan: Plan::unpack(Expr::Variable(slot), columns.len()),
            columns: columns.clone(),
        });
        let types: Vec<_> = columns.iter().map(|column| column.ty).collect();
        let has_domain = Vec::from_iter(last.columns.iter().map(|it| it.ty.is_domain_array()));
        let (mut step, is_recursive) =
            self.term(itself(Some(last), Recursion::Allowed), step, &types)?;
        if !is_recursive {
            return Ok(None);
        }
        let is_limited =
            [select.limit_count(), select.limit_offset()].map(tree::is_absent) != [true; 2];
        if is_limited || !select.sort_clause().is_empty() {
            refuse!("ORDER BY or LIMIT in a recursive query");
        }
        if step.columns.len() != columns.len() {
            bail!(SYNTAX_ERROR, "each UNION query must have the same number of columns");
        }
        let mut outputs = Vec::from_iter(step.outputs());
        for ((own, next), number) in types.iter().zip(&mut outputs).zip(1..) {
            let overall = common_type("UNION", &[*own, next.ty])?.base();
            // The first term's precision or length would be forced on the others. PostgreSQL does that
            // for an array of a domain. Release 0.2 stored such views, and a length cuts nothing short.
            let scalar = own.element().unwrap_or(*own);
            let may_force = scalar != *own
                && self.domain_items.iter().any(|it| it.element().unwrap_or(*it) == scalar)
                || scalar.is_string() && (self.is_replaying() || self.database.schema.is_restoring);
            let is_narrower = !(scalar.is_row() || may_force)
                && own.without_domain() != own.base()
                && own.without_domain() != next.ty.without_domain();
            if own.base() != overall || is_narrower {
                bail!(
                    DATATYPE_MISMATCH,
                    "recursive query \"{name}\" column {number} has type {own} in non-recursive term but type {overall} overall"
                );
            }
            // It may only have the same type as a domain's array, and then PostgreSQL would not round it.
            if may_force && !has_domain[number - 1] {
                let refusal =
                    |_, _| SqlError::unsupported("rounding an array in a recursive query's step");
                next.expr = self.lossless(next.clone(), *own, refusal)?.expr;
            }
        }
        if outputs.iter().any(|it| it.expr.as_column().is_none()) {
            step.plan = step.plan.project(outputs.into_iter().map(|it| it.expr).collect());
        }
        self.share_domains_with(of_seed);
        let inputs = vec![seed.plan, self.retyped(step, &columns)?];
        let operator = Operator::Recurse { slot, all: select.all };
        Ok(Some(Rows { plan: Plan { operator, inputs, width: columns.len() }, columns }))
    }
}

fn renamed(table: &CommonTableExpr, rows: Rows) -> Result<Rows> {
    let (mut rows, names) = (rows.settled(), tree::names(table.aliascolnames()));
    if names.len() > rows.columns.len() {
        bail!(
            INVALID_COLUMN_REFERENCE,
            "WITH query \"{}\" has {} columns available but {} columns specified",
            table.ctename().unwrap_or_default(),
            rows.columns.len(),
            names.len()
        );
    }
    rows.columns.iter_mut().zip(names).for_each(|(column, name)| column.name = name.into());
    Ok(rows)
}
