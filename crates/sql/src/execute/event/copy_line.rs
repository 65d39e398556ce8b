//! Which line of a `COPY` has broken a constraint.
//!
//! Rows are checked in their partitions, which know nothing of lines. So the line is searched for after
//! the error, and only where the copied values alone decide it.

use shardline_value::{Cast, Coercion, SqlError, SqlState, Value};

use crate::bind::Planned;
use crate::execute::{Frame, Run};
use crate::parse::{self, Statement};
use crate::plan::Expr;

/// Of a row's copied values.
type Test<'a> = Box<dyn Fn(&[Value]) -> bool + 'a>;

impl Run {
    /// `earlier` rows came before these.
    #[cold]
    pub(super) fn with_copied_line(
        &self,
        mut error: SqlError,
        (planned, frame): (&Planned, &Frame),
        (rows, earlier): (&[Value], u64),
    ) -> SqlError {
        let Ok(Statement::Copy(copy)) = parse::classify(&planned.text, &[]) else { return error };
        if error.context.is_some() || error.table.as_ref() != Some(&copy.table) {
            return error;
        }
        let found = self.rows_that_violate(&error, (planned, frame), rows).unwrap_or_default();
        let Some(&first) = found.first() else { return error };
        // Its partition may have come to another of them first.
        if found.len() > 1 {
            error.detail = None;
        }
        let line = earlier + first as u64 + 1 + u64::from(copy.options.header);
        error.with_context(format!("COPY {}, line {line}", copy.table))
    }

    /// The positions of the first two.
    fn rows_that_violate(
        &self,
        error: &SqlError,
        (planned, frame): (&Planned, &Frame),
        rows: &[Value],
    ) -> Option<Vec<usize>> {
        let schema = &self.database().schema;
        let table = schema.tables.values().find(|it| {
            planned.footprint.tables.contains(&it.id) && Some(&it.name) == error.table.as_ref()
        })?;
        if schema.triggers_on(table.id).any(|it| it.timing == crate::catalog::Timing::Before) {
            return None;
        }
        // For each column that is copied as its own type: its place, and the rounding to its modifier.
        let places = Vec::from_iter(table.columns.iter().map(|column| {
            let mut copied = planned.copied.iter().flatten().enumerate();
            let (at, given) = copied.find(|(_, it)| it.name == column.name)?;
            let cast = Cast::find(given.ty, column.ty.without_domain(), Coercion::Assignment);
            Some((at, cast.filter(|_| given.ty.base() == column.ty.base())?))
        }));
        let relation = self.relation(frame, table.id).ok()?;
        let violates: Test = match error.code {
            SqlState::NOT_NULL_VIOLATION => {
                let column =
                    table.columns.iter().position(|it| Some(&it.name) == error.column.as_ref())?;
                let (at, _) = places[column]?;
                Box::new(move |copied| copied[at].is_null())
            }
            SqlState::CHECK_VIOLATION => {
                let at = table
                    .checks
                    .iter()
                    .position(|it| Some(&it.name) == error.constraint.as_ref())?;
                let (check, places) = (&relation.checks[at], &places);
                let is_unknown = |it: &Expr| matches!(it, Expr::Column(column) if places.get(*column).is_none_or(Option::is_none));
                if !check.is_immutable() || check.contains(&is_unknown) {
                    return None;
                }
                let context = self.context();
                Box::new(move |copied| {
                    let value = |place: &Option<(usize, Cast)>| match *place {
                        Some((at, cast)) if !copied[at].is_null() => {
                            cast.apply(copied[at].clone(), &context)
                        }
                        _ => Ok(Value::Null),
                    };
                    let row = places.iter().map(value).collect::<Result<Vec<_>, _>>();
                    let passes = row.and_then(|row| frame.eval(check, &row));
                    passes.is_ok_and(|it| it.as_bool() == Some(false))
                })
            }
            _ => return None,
        };
        let is_at_fault = |row: &Value| matches!(row, Value::Array(row) if violates(row));
        Some((0..rows.len()).filter(|&at| is_at_fault(&rows[at])).take(2).collect())
    }
}
