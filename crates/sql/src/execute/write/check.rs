//! Completing a new row and holding it to its checks, in the order of its [`RowPlan`].

use shardline_value::{Result, SqlError, Value};

use super::Batch;
use crate::cache::Relation;
use crate::catalog::Table;
use crate::error;
use crate::execute::{Boxed, Flow, Frame, Run};
use crate::plan::{ChangeKind, Condition, Expr, Op, RowCheck, RowPlan, Violation, Write};

fn kind_of(write: &Write, has_old_row: bool) -> ChangeKind {
    write.kind_of_update().filter(|_| has_old_row).unwrap_or(ChangeKind::Insert)
}

/// Whether a row may have passed it when it was written, as in another time zone or with fewer columns.
fn is_waived_by_restore(table: &Table, condition: &Condition) -> bool {
    let has_call = || condition.expr.contains(&|it| matches!(it, Expr::Apply(Op::Inlined(_), _)));
    match condition.violation {
        // Only with a user's function can a partition's bound refuse a row that it once admitted.
        Violation::Check(position) => !table.checks[position].name.is_empty() || has_call(),
        Violation::MovedByUpsert | Violation::Policy(_) => false,
    }
}

impl Run {
    /// Gives new rows their generated columns. If a check may wait, it also runs the checks now, since
    /// their functions may change rows that are about to be written.
    pub(super) async fn complete(
        &self,
        frame: &Frame<'_>,
        write: &Write,
        plan: &RowPlan,
        batch: &mut Batch,
    ) -> Flow<()> {
        for [old, new] in batch.iter_mut() {
            let Some(new) = new else { continue };
            plan.relation.relabel(frame, new)?;
            plan.relation.fill_in(frame, &plan.generated, new, |it| write.keeps(it))?;
            if plan.has_waiting_checks() {
                self.check_calls(frame, plan, kind_of(write, old.is_some()), new).await?;
            }
        }
        Ok(())
    }

    /// Checks a row that is complete, and then works out the index values that are `wanted`.
    pub(super) fn check_and_index(
        &self,
        frame: &Frame,
        (write, plan): (&Write, &RowPlan),
        (old, new): (Option<&[Value]>, &mut [Value]),
        wanted: impl Fn(usize) -> bool,
    ) -> Result<()> {
        self.check_row(frame, plan, kind_of(write, old.is_some()), new)?;
        let mut left = Vec::new();
        if let Some(old) = old {
            left = plan.relation.left_to_builds(old, new);
            left.iter().for_each(|&column| new[column] = old[column].clone());
        }
        let is_given = |it| write.keeps(it) || left.contains(&it) || !wanted(it);
        plan.relation.fill_in(frame, &plan.index_values, new, is_given)
    }

    /// Runs all the checks that need no wait.
    pub fn check_row(
        &self,
        frame: &Frame,
        plan: &RowPlan,
        kind: ChangeKind,
        row: &[Value],
    ) -> Result<()> {
        let table = &plan.relation.table;
        for check in plan.checks_for(kind) {
            match check {
                &RowCheck::NotNull(column) if row[column].is_null() => {
                    return Err(self.null_violation(table, column, row));
                }
                RowCheck::NotNull(_) | RowCheck::Condition(Condition { waits: true, .. }) => {}
                RowCheck::Condition(condition) => {
                    match frame.eval(&condition.expr, row).map(|it| it.as_bool()) {
                        Ok(Some(true) | None) => {}
                        _ if self.is_restoring() && is_waived_by_restore(table, condition) => {}
                        Ok(Some(false)) => {
                            return Err(self.violation(table, &condition.violation, row));
                        }
                        Err(error) => return Err(error),
                    }
                }
            }
        }
        Ok(())
    }

    /// The positions of those that it has put off and now validates, which must not be waived.
    pub fn checks_validated_by_restore(&self, relation: &Relation) -> Result<Vec<usize>> {
        if !self.is_restoring() {
            return Ok(Vec::new());
        }
        let before =
            self.engine.database(&self.txn.committed_catalog(), self.settings().database)?;
        let earlier = before.schema.tables.get(&relation.table.id).map_or(&[][..], |it| &it.checks);
        let checks = relation.checks.iter().zip(&relation.table.checks).enumerate();
        let validated = checks.filter(|(_, (condition, check))| {
            check.is_valid
                && !check.name.is_empty()
                && !condition.is_immutable()
                && !earlier.iter().any(|it| it.id == check.id && it.is_valid)
        });
        Ok(validated.map(|(at, _)| at).collect())
    }

    pub fn check_strictly(
        &self,
        frame: &Frame,
        relation: &Relation,
        positions: &[usize],
        row: &[Value],
    ) -> Result<()> {
        for &at in positions {
            if frame.eval(&relation.checks[at], row)?.as_bool() == Some(false) {
                return Err(self.violation(&relation.table, &Violation::Check(at), row));
            }
        }
        Ok(())
    }

    /// Runs all the checks, those that may wait too.
    pub fn check_calls<'a>(
        &'a self,
        frame: &'a Frame<'_>,
        plan: &'a RowPlan,
        kind: ChangeKind,
        row: &'a [Value],
    ) -> Boxed<'a, ()> {
        Box::pin(async move {
            let _current = self.txn.suspend_inputs();
            let conditions = plan.checks_for(kind).filter_map(RowCheck::condition);
            let run = async |conditions: Vec<&Condition>| {
                for Condition { expr, violation, .. } in conditions {
                    if self.evaluate(frame, expr, row).await?.as_bool() == Some(false) {
                        return Err(self.violation(&plan.relation.table, violation, row).into());
                    }
                }
                Flow::Ok(())
            };
            run(plan.first_checks(kind).collect()).await?;
            self.check_row(frame, plan, kind, row)?;
            run(conditions.filter(|it| it.waits && !it.is_policy()).collect()).await
        })
    }

    fn null_violation(&self, table: &Table, column: usize, row: &[Value]) -> SqlError {
        let (name, column) = (&table.name, &table.columns[column].name);
        let error = error!(
            NOT_NULL_VIOLATION,
            "null value in column \"{column}\" of relation \"{name}\" violates not-null constraint"
        );
        self.about_row(table, row, error.with_column(column))
    }

    fn violation(&self, table: &Table, violation: &Violation, row: &[Value]) -> SqlError {
        let check = match violation {
            Violation::Check(position) => &table.checks[*position],
            Violation::Policy(error) => return error.clone(),
            Violation::MovedByUpsert => {
                return error!(FEATURE_NOT_SUPPORTED, "invalid ON UPDATE specification").with_detail(
                    "The result tuple would appear in a different partition than the original tuple.",
                );
            }
        };
        let start = format!("new row for relation \"{}\" violates", table.name);
        let error = match &*check.name {
            "" => error!(CHECK_VIOLATION, "{start} partition constraint"),
            name => {
                error!(CHECK_VIOLATION, "{start} check constraint \"{name}\"").with_constraint(name)
            }
        };
        self.about_row(table, row, error)
    }

    /// Gives an error the fields that name a table.
    pub fn about_table(&self, table: &Table, error: SqlError) -> SqlError {
        error.with_table(self.database().schema.namespace_name(table.namespace), &table.name)
    }

    fn about_row(&self, table: &Table, row: &[Value], error: SqlError) -> SqlError {
        if !self.may_show_rows_of(table.id) {
            return self.about_table(table, error);
        }
        let columns: Vec<usize> = table.visible_columns().map(|(position, _)| position).collect();
        let detail = format!("Failing row contains ({}).", self.list(row, &columns));
        self.about_table(table, error.with_detail(detail))
    }
}
