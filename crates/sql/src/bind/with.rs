//! `WITH`. A query that can safely be repeated is copied to each place that names it, where
//! conditions can be pushed into it. Any other runs once, first, and its rows go into a variable.

use pg_raw_parse::Node;
use pg_raw_parse::nodes::{CommonTableExpr, SelectStmt, WithClause};
use pg_raw_parse::raw::{CTEMaterialize, SetOperation};
use shardline_value::Result;

use super::subquery::subquery;
use super::{Binder, Rows};
use crate::access::Privilege;
use crate::catalog::Oid;
use crate::parse::tree;
use crate::plan::{Expr, Operator, Plan, SubqueryKind};
use crate::{bail, refuse};

/// Copies within copies double a plan's size each time, so a big query is never copied.
const LARGEST_COPIED: usize = 64;

pub struct CommonTable {
    name: String,
    /// `None` for a write without `RETURNING`.
    rows: Option<Rows>,
    is_used: bool,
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
        let ((rows, is_reused), level) = self.in_level(|binder| {
            let mut written = Vec::new();
            let tables =
                clause.into_iter().flat_map(|c| c.ctes().iter().map(move |table| (c, table)));
            for (clause, table) in tables {
                let name = table.ctename().unwrap_or_default();
                if binder.common_tables[outer..].iter().any(|known| known.name == name) {
                    bail!(DUPLICATE_ALIAS, "WITH query name \"{name}\" specified more than once");
                }
                let (rows, writes) = binder.define(table, clause)?;
                binder.common_tables.push(CommonTable { name: name.into(), rows, is_used: false });
                let deletes = matches!(table.ctequery(), Node::DeleteStmt(_));
                written
                    .extend(writes.map(|id| (id, deletes, binder.reads.len(), binder.needs.len())));
            }
            let rows = bind(binder)?;
            let is_felt_later = |&(table, deletes, reads, needs): &(Oid, bool, usize, usize)| {
                let (schema, used) = (&binder.database.schema, &binder.reads[reads..]);
                let is_inserted =
                    |parent| binder.needs[needs..].contains(&(parent, Privilege::Insert));
                used.contains(&table)
                    || deletes
                        && schema.references_to(table).any(|(child, _)| used.contains(&child.id))
                    || schema.tables[&table].foreign_keys.iter().any(|key| is_inserted(key.parent))
            };
            Ok((rows, written.iter().any(is_felt_later)))
        })?;
        self.common_tables.truncate(outer);
        let plan = rows.plan.with_variables(level.hoisted);
        // The parts of one statement do not see each other's writes, nor do its foreign keys.
        Ok(Rows { plan: if is_reused { plan.with_writes_last() } else { plan }, ..rows })
    }

    pub(super) fn common_table(&mut self, name: &str) -> Result<Option<Rows>> {
        let Some(table) = self.common_tables.iter_mut().rfind(|table| table.name == name) else {
            return Ok(None);
        };
        table.is_used = true;
        if table.rows.is_none() {
            bail!(FEATURE_NOT_SUPPORTED, "WITH query \"{name}\" does not have a RETURNING clause");
        }
        Ok(table.rows.clone())
    }

    /// Gives the rows that the name stands for, and the table that it writes.
    fn define(
        &mut self,
        table: &CommonTableExpr,
        clause: &WithClause,
    ) -> Result<(Option<Rows>, Option<Oid>)> {
        if table.search_clause().is_some() || table.cycle_clause().is_some() {
            refuse!("SEARCH or CYCLE");
        }
        let (mut rows, written) = match table.ctequery() {
            Node::SelectStmt(select) => {
                let recursion =
                    if clause.recursive { self.recursion(table, select)? } else { None };
                (recursion.map_or_else(|| self.query(table.ctequery(), &[]), Ok)?, None)
            }
            write if self.levels.len() == 1 => {
                let (rows, written) = self.write(write)?;
                (rows, Some(written))
            }
            _ => bail!(
                FEATURE_NOT_SUPPORTED,
                "WITH clause containing a data-modifying statement must be at the top level"
            ),
        };
        rows = renamed(table, rows)?;
        let is_copied = rows.plan.is_repeatable()
            && rows.plan.size() <= LARGEST_COPIED
            && table.ctematerialized != CTEMaterialize::CTEMaterializeAlways
            // A copy would run after the other queries' writes, and see them.
            && clause.ctes().iter().all(|other| matches!(other.ctequery(), Node::SelectStmt(_)));
        if !is_copied {
            let slot = self.slots.take();
            let stored = Plan::unpack(Expr::Variable(slot), rows.plan.width);
            let plan = std::mem::replace(&mut rows.plan, stored);
            self.level().hoisted.push((slot, subquery(SubqueryKind::Rows, plan, Vec::new())));
        }
        let has_rows = written.is_none() || !rows.columns.is_empty();
        Ok((has_rows.then_some(rows), written))
    }

    /// `None` if the query does not refer to itself.
    fn recursion(&mut self, table: &CommonTableExpr, select: &SelectStmt) -> Result<Option<Rows>> {
        let (SetOperation::SETOP_UNION, Some(seed), Some(step)) =
            (select.op, select.larg(), select.rarg())
        else {
            return Ok(None);
        };
        if select.with_clause().is_some() {
            refuse!("WITH inside a recursive query");
        }
        let seed = renamed(table, self.query(Node::SelectStmt(seed), &[])?)?;
        let (slot, columns) = (self.slots.take(), seed.columns);
        let last = Rows {
            plan: Plan::unpack(Expr::Variable(slot), columns.len()),
            columns: columns.clone(),
        };
        let name = table.ctename().unwrap_or_default().to_string();
        self.common_tables.push(CommonTable { name, rows: Some(last), is_used: false });
        let types: Vec<_> = columns.iter().map(|column| column.ty).collect();
        let step = self.query(Node::SelectStmt(step), &types)?;
        if !self.common_tables.pop().is_some_and(|itself| itself.is_used) {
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
