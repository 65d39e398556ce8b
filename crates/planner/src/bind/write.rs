//! `INSERT`, `UPDATE` and `DELETE`.

use pg_raw_parse::Node;
use pg_raw_parse::list::NodeList;
use pg_raw_parse::nodes::{InsertStmt, RangeVar, ResTarget, ReturningClause};
use pg_raw_parse::raw::OverridingKind;
use shardline_value::{Result, SqlError, Type};

use super::from::Source;
use super::scope::Name;
use super::select::Targets;
use super::target::Target;
use super::{Binder, Rows, Typed};
use crate::access::{ColumnUse, Privilege};
use crate::catalog::{Attribute, Identity, Operation, PolicyCommand, Table};
use crate::parse::tree;
use crate::plan::{Action, Expr, Operator, Plan, StatementTriggers, Write};
use crate::{Column, bail, error, refuse};

impl Binder<'_> {
    /// Gives one row for each that is written, with the columns of `RETURNING`.
    pub(super) fn write(&mut self, node: Node) -> Result<Rows> {
        let (operation, with, relation, returning) = match node {
            Node::InsertStmt(s) => {
                (Operation::Insert, s.with_clause(), s.relation(), s.returning_clause())
            }
            Node::UpdateStmt(s) => {
                (Operation::Update, s.with_clause(), s.relation(), s.returning_clause())
            }
            Node::DeleteStmt(s) => {
                (Operation::Delete, s.with_clause(), s.relation(), s.returning_clause())
            }
            _ => refuse!("this kind of statement in a query"),
        };
        let table = &self.named_target(relation, operation)?;
        let names = table.names(relation.and_then(RangeVar::alias).and_then(|it| it.aliasname()));
        self.with(with, |binder| {
            binder.level().has_rows = true;
            let mut returned = None;
            let (input, write) = match node {
                Node::InsertStmt(insert) => binder.insert(insert, table, names)?,
                Node::UpdateStmt(update) => {
                    let mut input = binder.victims(
                        (table, PolicyCommand::Update),
                        names,
                        update.from_clause(),
                        update.where_clause(),
                    )?;
                    // `RETURNING` gives parameters their types before `SET` does.
                    let hoisted = binder.level().hoisted.len();
                    returned = Some(binder.returned_targets(returning)?);
                    let assignments = binder.running_earlier(hoisted, |it| {
                        it.assignments(table, update.target_list())
                    })?;
                    let write = Write::new(table.id, Action::Update, assignments);
                    binder.fit_write_locks(&mut input, [&write].into_iter());
                    (input, write)
                }
                Node::DeleteStmt(delete) => {
                    let input = binder.victims(
                        (table, PolicyCommand::Delete),
                        names,
                        delete.using_clause(),
                        delete.where_clause(),
                    )?;
                    (input, Write::new(table.id, Action::Delete, Vec::new()))
                }
                _ => refuse!("this kind of statement in a query"),
            };
            binder.need(table, privileges(node, &write))?;
            binder.level().xmax = match write.action {
                _ if table.partitioning.is_some() || table.is_view || !write.inserts() => None,
                Action::Upsert(_) => Some(Expr::Column(input.width)),
                _ => Some(Expr::constant(0)),
            };
            let targets = returned.map_or_else(|| binder.returned_targets(returning), Ok)?;
            if binder.level().first_named.is_some_and(|column| column < table.columns.len()) {
                binder.need(table, &[Privilege::Select])?;
            }
            binder.returning(table, input, write, targets)
        })
    }

    /// Inserts the rows of a materialized view's query.
    pub fn population(&mut self, table: &Table) -> Result<Plan> {
        let (view, target) =
            (table.as_view().expect("it is materialized"), Target::of_table(table));
        let rows = self.view_rows(&view)?;
        let mut filler = self.filler(&target, Vec::new(), OverridingKind::OVERRIDING_NOT_SET)?;
        let row = self.fill(&mut filler, rows.outputs().map(Some).collect())?;
        let write = Write::new(table.id, Action::Insert, Vec::new());
        Ok(self.whole_write(&target, rows.plan.project(row), write)?.project(Vec::new()))
    }

    /// A statement's one write, with its triggers and its views' checks.
    pub(super) fn whole_write(
        &mut self,
        target: &Target,
        input: Plan,
        write: Write,
    ) -> Result<Plan> {
        let mut triggers = StatementTriggers::on(target.id);
        let written = self.written(target, input, write, &mut triggers)?;
        Ok(triggers.around(target.checked(written)))
    }

    fn returned_targets(&mut self, clause: Option<&ReturningClause>) -> Result<Targets> {
        if clause.is_some_and(|clause| !clause.options().is_empty()) {
            refuse!("RETURNING WITH");
        }
        self.level().clause = Some("RETURNING");
        self.unsettled_targets(clause.into_iter().flat_map(|it| it.exprs()).filter_map(as_target))
    }

    fn returning(
        &mut self,
        table: &Target,
        input: Plan,
        mut write: Write,
        mut targets: Targets,
    ) -> Result<Rows> {
        self.settle_targets(&mut targets, &[], false)?;
        let columns =
            targets.iter().map(|(name, value)| Column { name: name.clone(), ty: value.ty });
        let columns = columns.collect();
        write.tells_updates =
            targets.iter().any(|(_, it)| !it.expr.uses_only(|at| at < input.width));
        let plan = self.whole_write(table, input, write)?;
        self.declared = targets.iter().map(|(_, value)| value.declared()).collect();
        let plan = plan.project(targets.into_iter().map(|(_, value)| value.expr).collect());
        Ok(Rows { plan, columns })
    }

    /// The rows to update or delete, each followed by the rows that it is joined with.
    fn victims(
        &mut self,
        (table, command): (&Target, PolicyCommand),
        names: Vec<Name>,
        others: &NodeList,
        filter: Node,
    ) -> Result<Plan> {
        let target = Source { plan: self.rows_of(table, command)?, names };
        let mut source = self.sources(Some(target), others)?;
        // A write tells by its input's width that a row may come more than once.
        if !others.is_empty() && source.plan.width == table.columns.len() {
            let row = (0..source.plan.width).map(Expr::Column).chain([Expr::NULL]);
            source.plan = source.plan.project(row.collect());
        }
        self.level().names = source.names;
        Ok(source.plan.filter(self.conditions("WHERE", filter)?))
    }

    pub(super) fn assignments<'n>(
        &mut self,
        table: &Target,
        list: impl IntoIterator<Item = &'n ResTarget>,
    ) -> Result<Vec<(usize, Expr)>> {
        let (mut assignments, mut row) = (Vec::<(usize, Expr)>::new(), Vec::new());
        let mut untyped = Vec::new();
        for target in list {
            if !target.indirection().is_empty() {
                self.assign_part(table, target, &mut assignments)?;
                continue;
            }
            let position = self.target_column(table, target)?;
            let column = &table.columns[position];
            if assignments.iter().any(|(assigned, _)| *assigned == position) {
                bail!(SYNTAX_ERROR, "multiple assignments to same column \"{}\"", column.name);
            }
            // `None` stands for `DEFAULT`.
            let value = match target.val() {
                Node::MultiAssignRef(several) => match several.source() {
                    Node::RowExpr(written) => {
                        if several.colno == 1 {
                            row = self.values_of("UPDATE", written.args())?;
                        }
                        if row.len() != several.ncolumns as usize {
                            bail!(
                                SYNTAX_ERROR,
                                "number of columns does not match number of values"
                            );
                        }
                        row[several.colno as usize - 1].take()
                    }
                    Node::SubLink(link) => {
                        let value =
                            self.column_of_subquery(link, several.colno, several.ncolumns)?;
                        assignments.push((position, self.assigned(value, column)?));
                        continue;
                    }
                    _ => bail!(
                        FEATURE_NOT_SUPPORTED,
                        "source for a multiple-column UPDATE item must be a sub-SELECT or ROW() expression"
                    ),
                },
                Node::SetToDefault(_) => None,
                node => Some(self.in_clause("UPDATE", node)?),
            };
            let value = match value {
                // As in PostgreSQL, it means the view's own default.
                None if table.relations.len() > 1 && !column.is_generated() => Expr::NULL,
                None => self.default_of(column)?,
                _ if column.identity == Some(Identity::Always) || column.is_generated() => {
                    return Err(only_default(column));
                }
                // A parameter takes its column's type only after all the other values are bound.
                Some(value @ Typed { expr: Expr::Variable(_), ty: Type::UNKNOWN, .. }) => {
                    untyped.push((position, value));
                    Expr::NULL
                }
                Some(value) => self.assigned(value, column)?,
            };
            assignments.push((position, value));
        }
        for (position, value) in untyped {
            let column = &table.columns[position];
            let Some(place) = assignments.iter_mut().find(|it| **it == (position, Expr::NULL))
            else {
                bail!(SYNTAX_ERROR, "multiple assignments to same column \"{}\"", column.name);
            };
            place.1 = self.assigned(value, column)?;
        }
        // PostgreSQL works them out in the table's order, which a volatile function can tell.
        assignments.sort_by_key(|(position, _)| *position);
        let assigned = Vec::from_iter(assignments.iter().map(|(position, _)| *position));
        self.need_columns(table, ColumnUse::Update, &assigned);
        Ok(assignments)
    }

    /// `SET a[1] = …`, which builds on any earlier assignment to a part of the same column.
    fn assign_part(
        &mut self,
        table: &Target,
        target: &ResTarget,
        assignments: &mut Vec<(usize, Expr)>,
    ) -> Result<()> {
        let position = table.column_named(target.name().unwrap_or_default())?;
        let earlier = assignments.extract_if(.., |(own, _)| *own == position).last();
        let column = &table.columns[position];
        if column.is_generated() {
            return Err(only_default(column));
        }
        let old = Typed::new(earlier.map_or(Expr::Column(position), |(_, expr)| expr), column.ty);
        let new = self.in_clause("UPDATE", target.val())?;
        let whole = self.with_part(old, &target.indirection().iter().collect::<Vec<_>>(), new)?;
        assignments.push((position, self.assigned(whole, column)?));
        Ok(())
    }

    pub(super) fn target_column(&self, table: &Target, target: &ResTarget) -> Result<usize> {
        let position =
            self.at(target.location, table.column_named(target.name().unwrap_or_default()))?;
        if !target.indirection().is_empty() {
            refuse!("inserting into part of a column");
        }
        Ok(position)
    }

    fn insert(
        &mut self,
        insert: &InsertStmt,
        table: &Target,
        names: Vec<Name>,
    ) -> Result<(Plan, Write)> {
        let listed = insert.cols().iter().filter_map(as_target);
        let listed =
            listed.map(|target| self.target_column(table, target)).collect::<Result<_>>()?;
        let mut filler = self.filler(table, listed, insert.override_)?;
        let input = match insert.select_stmt() {
            Node::None => Plan::row(self.fill(&mut filler, Vec::new())?),
            Node::SelectStmt(select) if is_plain_values(select) => {
                let (mut rows, mut length) = (Vec::new(), None);
                for list in select.values_lists() {
                    let values = self.list("VALUES", list)?;
                    if *length.get_or_insert(values.len()) != values.len() {
                        bail!(SYNTAX_ERROR, "VALUES lists must all be the same length");
                    }
                    rows.push(self.fill(&mut filler, values)?);
                }
                in_written_order(rows, &filler.columns[..length.unwrap_or(0)])
            }
            query => {
                let types: Vec<_> = filler.columns.iter().map(|&c| table.columns[c].ty).collect();
                let rows = self.query(query, &types).map(|rows| self.with_domains(rows))?;
                let exprs = self.fill(&mut filler, rows.outputs().map(Some).collect())?;
                rows.plan.project(exprs)
            }
        };
        self.level().names = names;
        let write = match insert.on_conflict_clause() {
            Some(clause) => self.on_conflict(table, clause)?,
            None => Write::new(table.id, Action::Insert, Vec::new()),
        };
        Ok((input, write))
    }

    pub(super) fn filler<'t>(
        &mut self,
        table: &'t Target,
        listed: Vec<usize>,
        overriding: OverridingKind::Type,
    ) -> Result<Filler<'t>> {
        if let Some((_, &twice)) = listed.iter().enumerate().find(|(i, c)| listed[..*i].contains(c))
        {
            bail!(
                DUPLICATE_COLUMN,
                "column \"{}\" specified more than once",
                table.columns[twice].name
            );
        }
        let is_listed = !listed.is_empty();
        let columns = if is_listed { listed } else { table.first_columns() };
        Ok(Filler {
            table,
            columns,
            is_listed,
            overriding,
            defaults: vec![None; table.columns.len()],
        })
    }

    /// A whole new row, from the values that were given. `None` stands for `DEFAULT`.
    pub(super) fn fill(
        &mut self,
        filler: &mut Filler,
        values: Vec<Option<Typed>>,
    ) -> Result<Vec<Expr>> {
        if values.len() > filler.columns.len() {
            bail!(SYNTAX_ERROR, "INSERT has more expressions than target columns");
        }
        if values.len() < filler.columns.len() && filler.is_listed {
            bail!(SYNTAX_ERROR, "INSERT has more target columns than expressions");
        }
        self.need_columns(filler.table, ColumnUse::Insert, &filler.columns[..values.len()]);
        let mut given = vec![None; filler.table.columns.len()];
        for (&column, value) in filler.columns.iter().zip(values) {
            // A view may show one column twice.
            if std::mem::replace(&mut given[column], value).is_some() {
                let name = &filler.table.columns[column].name;
                bail!(SYNTAX_ERROR, "multiple assignments to same column \"{name}\"");
            }
        }
        let columns = filler.table.columns.iter().zip(given).zip(&mut filler.defaults);
        let exprs = columns.map(|((column, value), default)| {
            let overriding = filler.overriding;
            let is_ignored =
                column.identity.is_some() && overriding == OverridingKind::OVERRIDING_USER_VALUE;
            let refusal = || {
                let message =
                    format!("cannot insert a non-DEFAULT value into column \"{}\"", column.name);
                generated_always(&message, column)
            };
            match value.filter(|_| !is_ignored) {
                Some(_) if column.is_generated() => Err(refusal()),
                Some(_)
                    if column.identity == Some(Identity::Always)
                        && overriding == OverridingKind::OVERRIDING_NOT_SET =>
                {
                    Err(refusal().with_hint("Use OVERRIDING SYSTEM VALUE to override."))
                }
                Some(value) => self.assigned(value, column),
                None => match default {
                    Some(default) => Ok(default.clone()),
                    None => Ok(default.insert(self.default_of(column)?).clone()),
                },
            }
        });
        exprs.collect()
    }
}

/// PostgreSQL works out one row of `VALUES` in the table's order. Of several rows, it takes the
/// `given` columns as they are written, and then the defaults. Calls can tell the difference.
fn in_written_order(rows: Vec<Vec<Expr>>, given: &[usize]) -> Plan {
    let width = rows[0].len();
    let others = (0..width).filter(|column| !given.contains(column));
    let order = Vec::from_iter(given.iter().copied().chain(others));
    let calls = order.iter().filter(|&&column| rows.iter().any(|row| row[column].waits()));
    if rows.len() == 1 || calls.is_sorted() || !rows.iter().flatten().any(Expr::is_volatile) {
        return Plan::leaf(Operator::Values(rows), width);
    }
    let rows = rows.iter().map(|row| order.iter().map(|&column| row[column].clone()).collect());
    let mut back = vec![Expr::NULL; width];
    order.iter().enumerate().for_each(|(at, &column)| back[column] = Expr::Column(at));
    Plan::leaf(Operator::Values(rows.collect()), width).project(back)
}

/// Besides these, a write needs `SELECT` if an expression names a column of its table.
fn privileges(node: Node, write: &Write) -> &'static [Privilege] {
    use Privilege::*;
    match node {
        Node::UpdateStmt(_) => &[Update],
        Node::DeleteStmt(_) => &[Delete],
        _ if matches!(write.action, Action::Upsert(_)) => &[Insert, Update, Select],
        Node::InsertStmt(it) if it.on_conflict_clause().is_some_and(|it| it.infer().is_some()) => {
            &[Insert, Select]
        }
        _ => &[Insert],
    }
}

/// Makes whole rows of a table from values for some of its columns.
pub struct Filler<'t> {
    table: &'t Target<'t>,
    pub columns: Vec<usize>,
    is_listed: bool,
    overriding: OverridingKind::Type,
    /// Each is bound when it is first needed.
    defaults: Vec<Option<Expr>>,
}

pub(super) fn as_target(node: Node<'_>) -> Option<&ResTarget> {
    match node {
        Node::ResTarget(target) => Some(target),
        _ => None,
    }
}

fn is_plain_values(select: &pg_raw_parse::nodes::SelectStmt) -> bool {
    !select.values_lists().is_empty()
        && select.with_clause().is_none()
        && select.sort_clause().is_empty()
        && tree::is_absent(select.limit_count())
        && tree::is_absent(select.limit_offset())
}

fn only_default(column: &Attribute) -> SqlError {
    generated_always(&format!("column \"{}\" can only be updated to DEFAULT", column.name), column)
}

fn generated_always(message: &str, column: &Attribute) -> SqlError {
    let name = &column.name;
    let kind = match column.is_generated() {
        true => "a generated column",
        false => "an identity column defined as GENERATED ALWAYS",
    };
    error!(GENERATED_ALWAYS, "{message}").with_detail(format!("Column \"{name}\" is {kind}."))
}
