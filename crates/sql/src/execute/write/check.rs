//! Holding one row to its table's `NOT NULL`s and checks.

use shardline_value::{Result, SqlError, Value};

use crate::cache::Relation;
use crate::catalog::{Check, Table};
use crate::error;
use crate::execute::{Boxed, Frame, Run};
use crate::plan::{Expr, Op};

/// Only with a user's function can a partition's bound refuse a row that it once admitted.
fn has_call(condition: &Expr) -> bool {
    condition.contains(&|it| matches!(it, Expr::Apply(Op::Inlined(_), _)))
}

impl Run {
    pub fn check_row(&self, frame: &Frame, relation: &Relation, row: &[Value]) -> Result<()> {
        let table = &relation.table;
        if let Some(&column) = relation.not_null.iter().find(|&&column| row[column].is_null()) {
            let (name, column) = (&table.name, &table.columns[column].name);
            let error = error!(
                NOT_NULL_VIOLATION,
                "null value in column \"{column}\" of relation \"{name}\" violates not-null constraint"
            );
            return Err(self.about_row(table, row, error.with_column(column)));
        }
        for (condition, check) in relation.checks.iter().zip(&table.checks) {
            match frame.eval(condition, row).map(|it| it.as_bool()) {
                Ok(Some(true) | None) => {}
                // It passed when it was written, as in another time zone or with fewer columns.
                _ if self.is_restoring() && (!check.name.is_empty() || has_call(condition)) => {}
                Ok(Some(false)) => return Err(self.violation(table, check, row)),
                Err(error) => return Err(error),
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
                return Err(self.violation(&relation.table, &relation.table.checks[at], row));
            }
        }
        Ok(())
    }

    /// The checks that `check_row` cannot wait for.
    pub fn check_calls<'a>(
        &'a self,
        frame: &'a Frame<'_>,
        relation: &'a Relation,
        row: &'a [Value],
    ) -> Boxed<'a, ()> {
        Box::pin(async move {
            self.check_row(frame, relation, row)?;
            for (position, condition) in &relation.calling_checks {
                if self.evaluate(frame, condition, row).await?.as_bool() == Some(false) {
                    let table = &relation.table;
                    return Err(self.violation(table, &table.checks[*position], row).into());
                }
            }
            Ok(())
        })
    }

    fn violation(&self, table: &Table, check: &Check, row: &[Value]) -> SqlError {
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
