//! Runs one planned statement of any kind, and collects its rows.

use shardline_fiber::{afford, step};
use shardline_planner::code::Settled;
use shardline_value::{Result, Value};

use super::{Bulk, Flow, Row, Run};
use crate::bind::{Binder, Planned};
use crate::{Outcome, Unfetched, bail, ddl};

/// About how many bytes the rows of a reply take once they have been sent. Until then they may share
/// their values, and so take far less.
pub(super) struct ReplySize {
    pub bytes: usize,
    limit: usize,
    /// How many rows of the statement at hand are wanted so far, if not all.
    pub asked: Option<usize>,
    /// What it has left for the others.
    unfetched: Option<Box<Unfetched>>,
}

impl ReplySize {
    #[inline]
    pub fn up_to(limit: usize) -> ReplySize {
        ReplySize { bytes: 0, limit, asked: None, unfetched: None }
    }

    /// Returns the size of this row.
    #[inline]
    pub fn add(&mut self, row: &[Value]) -> Result<usize> {
        let bytes =
            size_of::<Row>() + size_of_val(row) + row.iter().map(Value::heap_size).sum::<usize>();
        step(bytes);
        let total = self.bytes + bytes;
        // Asking is a system call, so it is done once a mebibyte.
        if total <= self.limit && total >> 20 > self.bytes >> 20 {
            afford(total);
        }
        self.bytes = total;
        if self.is_exceeded() {
            bail!(PROGRAM_LIMIT_EXCEEDED, "the reply is too big to travel");
        }
        Ok(bytes)
    }

    pub fn take_unfetched(&mut self) -> Unfetched {
        self.unfetched.take().map(|it| *it).unwrap_or_default()
    }

    #[inline]
    pub fn is_exceeded(&self) -> bool {
        self.bytes > self.limit
    }
}

impl Run {
    /// Runs a statement in a frame of its own.
    pub async fn execute(&self, planned: &Planned, values: Vec<Value>) -> Flow<Outcome> {
        self.execute_within(planned, values, None, None).await
    }

    /// The same, perhaps for a function's cursor. See [`Run::open_cursor`].
    pub async fn execute_ahead(
        &self,
        planned: &Planned,
        values: Vec<Value>,
        is_cursor: bool,
    ) -> Flow<(Outcome, Unfetched)> {
        let asked = is_cursor.then_some(0);
        let mut size = ReplySize::up_to(usize::MAX);
        let outcome = self.execute_within(planned, values, asked, asked.map(|_| &mut size)).await?;
        Ok((outcome, size.take_unfetched()))
    }

    /// Comes before a statement runs. One that `is_settled` has had the rights of its code checked.
    #[inline(always)]
    pub(super) fn admit_statement(&self, planned: &Planned, is_settled: bool) -> Result<Settled> {
        let settled = match &planned.code {
            Some(code) if is_settled => code.certain,
            code => self.admit(code.as_ref(), &planned.needs)?,
        };
        self.note_uses(&planned.needs);
        self.plan_statements_draws(&planned.footprint);
        Ok(settled)
    }

    pub(super) async fn execute_within(
        &self,
        planned: &Planned,
        values: Vec<Value>,
        asked: Option<usize>,
        mut size: Option<&mut ReplySize>,
    ) -> Flow<Outcome> {
        let settled = self.admit_statement(planned, false)?;
        let (Some(code), Some(plan), None) = (&planned.code, &planned.plan, asked) else {
            return Box::pin(self.execute_plan(planned, values, asked, size)).await;
        };
        let (registers, mut rows) = (planned.arguments(values, &self.context())?, Vec::new());
        let mut keep = |row: &[Value]| {
            if planned.columns.is_some() {
                size.as_mut().map_or(Ok(0), |size| size.add(row))?;
                rows.push(row.to_vec());
            }
            Ok(true)
        };
        let count = self.run_code((code, plan), settled, registers, &mut keep).await?;
        Ok(Outcome { tag: planned.tag.with_count(count), columns: None, rows, notices: Vec::new() })
    }

    /// For a statement that has no code.
    async fn execute_plan(
        &self,
        planned: &Planned,
        values: Vec<Value>,
        asked: Option<usize>,
        mut size: Option<&mut ReplySize>,
    ) -> Flow<Outcome> {
        let Some(plan) = &planned.plan else {
            let frame = self.frame(planned.arguments(values, &self.context())?);
            let environment =
                Binder::new(&self.database(), planned.parameters.clone()).environment();
            return Ok(Outcome::of(
                ddl::run(self, &planned.text, Some((&environment, &frame))).await?,
            ));
        };
        let frame = self.frame(planned.arguments(values, &self.context())?);
        let plan = asked.and(planned.fetched.as_ref()).unwrap_or(plan);
        if planned.footprint.scatters {
            Box::pin(self.wait_before_scans(&frame, plan)).await?;
        }
        if planned.columns.is_none() {
            return Ok(Outcome::of(
                planned.tag.with_count(self.perform(&frame, plan, true).await?),
            ));
        }
        let (mut rows, is_clients) =
            (Bulk(Vec::new()), size.as_ref().is_some_and(|it| it.asked.is_some()));
        let mut keep = |row: &[Value]| {
            rows.push(row.to_vec());
            step(size_of_val(row));
            size.as_mut().map_or(Ok(0), |size| size.add(row)).map(|_| true)
        };
        match asked {
            Some(asked) if is_clients && !plan.writes_anywhere() => {
                let mut left =
                    Box::pin(self.fetch(&frame, (planned, plan), asked, &mut keep)).await?;
                if asked == 0 {
                    left.tables =
                        super::cursor::open_cursors::CursorTables::of(&self.database(), plan);
                }
                if let Some(size) = size {
                    size.unfetched = Some(Box::new(left));
                }
            }
            Some(_) => {
                let left = Box::pin(self.open_cursor(
                    &frame,
                    (plan, planned.knows_role),
                    planned.free_slot,
                    &mut keep,
                ))
                .await?;
                if let Some(size) = size {
                    size.unfetched = Some(Box::new(left));
                }
            }
            None => _ = self.stream(&frame, plan, &mut keep).await?,
        }
        Ok(Outcome {
            tag: planned.tag.with_count(rows.len() as u64),
            columns: None,
            rows: rows.take(),
            notices: Vec::new(),
        })
    }
}
