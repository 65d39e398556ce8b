//! Evaluates the expressions that may have to wait: subqueries, and calls that reach the database.

use shardline_value::{Result, SqlError, Value};

use super::{Boxed, Buffer, Flow, Frame, Row, Run, breathe};
use crate::bail;
use crate::plan::{Expr, Lazy, Op, SortKey, Subquery, SubqueryKind};
use crate::system::Builtin;

impl Run {
    #[inline]
    pub async fn evaluate(&self, frame: &Frame<'_>, expr: &Expr, row: &[Value]) -> Flow<Value> {
        match expr {
            Expr::Apply(op, arguments) if expr.waits() => {
                self.wait_for(frame, op, arguments, row).await
            }
            _ => Ok(frame.eval(expr, row)?),
        }
    }

    pub async fn evaluate_all(
        &self,
        frame: &Frame<'_>,
        exprs: &[Expr],
        row: &[Value],
    ) -> Flow<Row> {
        // A function's arguments become its frame, so leave room for a few variables.
        let mut values = Vec::with_capacity(exprs.len() + 4);
        for expr in exprs {
            values.push(match expr {
                Expr::Apply(op, arguments) if expr.waits() => {
                    self.wait_for(frame, op, arguments, row).await?
                }
                _ => frame.eval(expr, row)?,
            });
        }
        Ok(values)
    }

    pub async fn holds(&self, frame: &Frame<'_>, conditions: &[Expr], row: &[Value]) -> Flow<bool> {
        for condition in conditions {
            if self.evaluate(frame, condition, row).await?.as_bool() != Some(true) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn wait_for<'a>(
        &'a self,
        frame: &'a Frame,
        op: &'a Op,
        arguments: &'a [Expr],
        row: &'a [Value],
    ) -> Boxed<'a, Value> {
        match op {
            Op::Routine(routine) => Box::pin(async move {
                let arguments = self.evaluate_all(frame, arguments, row).await?;
                self.await_demand().await;
                self.call(*routine, arguments, true).await
            }),
            &Op::Fold { state, row: current, is_strict } => Box::pin(async move {
                let mut value = self.evaluate(frame, &arguments[0], row).await?;
                let rows = self.evaluate(frame, &arguments[1], row).await?;
                let mut is_first = is_strict && value.is_null();
                for next in rows.as_array().unwrap_or_default() {
                    let Value::Record(record) = next else { continue };
                    if is_strict && record.values.iter().any(Value::is_null) {
                        continue;
                    } else if std::mem::take(&mut is_first) {
                        value = record.values.first().cloned().into();
                        continue;
                    }
                    frame.set(state, value);
                    frame.set(current, next.clone());
                    value = self.evaluate(frame, &arguments[2], row).await?;
                    breathe!(self);
                }
                Ok(value)
            }),
            Op::Once(slot) => Box::pin(async move {
                let own = frame.once(*slot);
                let kept = frame.kept.into_iter().flatten().find(|it| it.0 == *slot);
                let place = kept.map_or(&own.value, |it| &it.1);
                if let Some(known) = place.get() {
                    return Ok(known.clone());
                }
                let value = self.evaluate(frame, &arguments[0], row).await?;
                Ok(place.get_or_init(|| value).clone())
            }),
            Op::Subquery(subquery) => Box::pin(async move {
                let values = self.evaluate_all(frame, arguments, row).await?;
                subquery.slots.iter().zip(values).for_each(|(&slot, value)| frame.set(slot, value));
                self.subquery(frame, subquery).await
            }),
            &Op::Builtin(Builtin::Watch(watch)) => {
                Box::pin(self.evaluate_watched(frame, watch, &arguments[0], row))
            }
            Op::Builtin(builtin) => Box::pin(async move {
                let arguments = self.evaluate_all(frame, arguments, row).await?;
                shardline_fiber::step(super::ITEM_STEPS);
                if builtin.writes() || builtin.follows_set() {
                    self.await_demand().await;
                }
                if builtin.leaves_a_trace() && self.cursors.is_ahead() {
                    self.check_asked_for(None, false)?;
                }
                self.note_lookup(frame, *builtin, &arguments);
                self.note_question(*builtin, &arguments);
                let _latest = self.see_latest();
                crate::system::call(*builtin, self, &arguments).await
            }),
            _ if op.is_lazy() => Box::pin(async move {
                let mut lazy = Lazy::new(op, arguments.len());
                while let Some(argument) = arguments.get(lazy.next) {
                    if let Some(result) = lazy.take(self.evaluate(frame, argument, row).await?) {
                        return Ok(result);
                    }
                }
                Err(SqlError::internal("an operation ran out of arguments").into())
            }),
            _ => Box::pin(async move {
                Ok(frame.apply(op, &self.evaluate_all(frame, arguments, row).await?)?)
            }),
        }
    }

    async fn subquery(&self, frame: &Frame<'_>, subquery: &Subquery) -> Flow<Value> {
        let kind = subquery.kind;
        // A write in `WITH` that returns nothing is not waited for.
        if kind == SubqueryKind::Rows && subquery.plan.width == 0 && subquery.plan.writes() {
            return Box::pin(self.perform(frame, &subquery.plan, false)).await.map(|_| Value::Null);
        }
        let mut rows = Buffer::default();
        let mut take = |row: &[Value]| -> Result<bool> {
            if kind == SubqueryKind::Scalar && !rows.is_empty() {
                bail!(
                    CARDINALITY_VIOLATION,
                    "more than one row returned by a subquery used as an expression"
                );
            }
            rows.push(row.to_vec());
            Ok(kind != SubqueryKind::Exists)
        };
        self.stream(frame, &subquery.plan, &mut take).await?;
        if kind == SubqueryKind::Set {
            let ascending = [SortKey { column: 0, is_descending: false, nulls_first: false }];
            rows.rows = self.sort(std::mem::take(&mut rows.rows), &ascending).await?;
            rows.rows.dedup();
        }
        Ok(match kind {
            SubqueryKind::Exists => (!rows.is_empty()).into(),
            SubqueryKind::Rows => rows.into_value(),
            SubqueryKind::Scalar => rows.into_rows().flatten().next().unwrap_or(Value::Null),
            SubqueryKind::Array | SubqueryKind::Set => {
                Value::Array(rows.into_rows().flatten().collect())
            }
        })
    }
}
