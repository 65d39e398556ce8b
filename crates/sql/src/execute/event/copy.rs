//! `COPY FROM`. Its rows may come in several steps, but it is one statement: the events of the early
//! pieces wait for the last. So a statement trigger fires once, and a row may refer to a later one.

use shardline_value::{Result, SqlError, Value};

use super::deferred::Deferred;
use super::{Cause, Event};
use crate::bind::Planned;
use crate::execute::{Flow, Run, Stop};
use crate::job::CopyPiece;
use crate::plan::{Operator, Plan, stable_calls_may_read};
use crate::{Tag, refuse};

impl Run {
    pub(crate) async fn copy_in(
        &self,
        planned: &Planned,
        rows: Vec<Value>,
        piece: CopyPiece,
    ) -> Flow<Tag> {
        self.require(&planned.needs)?;
        let plan = planned.plan.as_ref().ok_or_else(|| SqlError::internal("not a COPY"))?;
        let now = self.context().statement_start;
        self.set_statement_start(self.with_deferred(|it| match piece {
            CopyPiece::Early => *it.copy_start.get_or_insert(now),
            CopyPiece::Last => it.copy_start.take().unwrap_or(now),
        }));
        let piece_rows = match rows.first() {
            Some(Value::Array(rows)) => rows.clone(),
            _ => Default::default(),
        };
        let earlier = self.with_deferred(|it| match piece {
            CopyPiece::Early => {
                it.copied_rows += piece_rows.len() as u64;
                it.copied_rows - piece_rows.len() as u64
            }
            CopyPiece::Last => std::mem::take(&mut it.copied_rows),
        });
        let frame = self.frame(planned.arguments(rows, &self.context())?);
        let work = async || {
            self.writes.is_copying.set(true);
            scopeguard::defer!(self.writes.is_copying.set(false));
            // These keep the `BEFORE` triggers from firing again.
            let fired = self.with_deferred(|it| {
                it.unfinished.leading(|event| matches!(event.cause, Cause::Fired { .. }))
            });
            let start = self.events.count();
            let own = start + fired.len();
            self.events.queue.borrow_mut().extend(fired);
            let count = match plan.operator {
                Operator::Command => {
                    let begun = self.with_deferred(|it| it.copy_command);
                    let command = begun.map_or_else(|| self.txn.new_command(), Ok)?;
                    let _snapshot = self.open_snapshot(command);
                    let count = self.perform(&frame, &plan.inputs[0], true).await?;
                    if piece == CopyPiece::Early {
                        self.check_snapshot_can_last(plan)?;
                        self.with_deferred(|it| it.copy_command = Some(command));
                    }
                    count
                }
                _ => self.perform(&frame, plan, true).await?,
            };
            self.check_no_stable_readers(&self.events.queue.borrow()[own..])?;
            let mut events = self.events.queue.borrow_mut();
            self.with_deferred(|Deferred { unfinished, copy_command, .. }| {
                events.drain(own..).for_each(|event| unfinished.push(event));
                events.truncate(start);
                if piece == CopyPiece::Last {
                    events.extend(unfinished.take());
                    *copy_command = None;
                }
            });
            Ok(planned.tag.with_count(count))
        };
        self.with_events(work).await.map_err(|stop| match stop {
            Stop::Error(error) => {
                Stop::Error(self.with_copied_line(error, (planned, &frame), (&piece_rows, earlier)))
            }
            abort => abort,
        })
    }

    /// The old rows of reference tables are kept for only one step.
    fn check_snapshot_can_last(&self, plan: &Plan) -> Result<()> {
        let database = self.database();
        for space in self.changed_references() {
            let table =
                database.schema.tables.values().find(|it| it.is_reference() && it.space == space);
            if table.is_some_and(|it| stable_calls_may_read(&database, plan, it.id)) {
                refuse!(
                    "a large COPY that changes a reference table which its stable functions read"
                );
            }
        }
        Ok(())
    }

    /// A stable trigger must not see the statement's rows, but its events are handled without a snapshot.
    fn check_no_stable_readers(&self, events: &[Event]) -> Result<()> {
        let database = self.database();
        for event in events {
            if let Cause::Trigger { trigger, .. } = event.cause
                && let function = database.function(trigger)?
                && function.routine.is_stable
                && function.footprint.tables.contains(&event.table)
                && !self.is_deferred(trigger, database.schema.deferral_of(trigger))
            {
                refuse!("COPY into a table that a stable AFTER trigger of its own reads");
            }
        }
        Ok(())
    }
}
