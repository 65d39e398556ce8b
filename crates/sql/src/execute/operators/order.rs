//! Sorting and limiting.

use shardline_value::Value;

use crate::bail;
use crate::execute::{Buffer, Flow, Frame, Row, Run, Sink, breathe};
use crate::plan::{Order, Plan, SortKey};

/// As many rows as are sorted without a pause.
const RUN_ROWS: usize = 1024;
/// Up to this limit only the best rows so far are kept.
const LARGEST_TOP: usize = 4096;

impl Run {
    pub(crate) async fn order(
        &self,
        frame: &Frame<'_>,
        order: &Order,
        input: &Plan,
        sink: Sink<'_>,
    ) -> Flow<bool> {
        let (mut skipped, end) = self.window(frame, order).await?;
        if order.is_partial {
            skipped = 0;
        }
        if end == 0 {
            return Ok(true);
        } else if end <= LARGEST_TOP && !self.script.only_reads() {
            Box::pin(self.take_turns(frame, input, end)).await?;
        }
        if order.keys.is_empty() {
            let (mut seen, mut is_wanted) = (0, true);
            let mut pass = |row: &[Value]| {
                seen += 1;
                is_wanted = seen <= skipped || sink(row)?;
                Ok(is_wanted && seen < end)
            };
            self.stream(frame, input, &mut pass).await?;
            return Ok(is_wanted);
        }
        let is_locked = !order.is_partial
            && Box::pin(self.lock_in_sort_order(frame, &order.keys, input, end <= LARGEST_TOP))
                .await?;
        let outer = self.reads.enter_sort(is_locked);
        let rows = match end <= LARGEST_TOP {
            true => self.top(frame, input, &order.keys, end).await,
            false => self.collect(frame, input).await,
        };
        self.reads.leave_sort(outer);
        let mut rows = rows?;
        rows.rows = self.sort(std::mem::take(&mut rows.rows), &order.keys).await?;
        self.emit(rows.get(skipped..end.min(rows.len())).unwrap_or_default(), sink).await
    }

    /// The positions of the first row wanted and of the one after the last.
    pub(crate) async fn window(&self, frame: &Frame<'_>, order: &Order) -> Flow<(usize, usize)> {
        let offset = self.evaluate(frame, &order.offset, &[]).await?.as_int().unwrap_or(0);
        let count = self.evaluate(frame, &order.count, &[]).await?.as_int().unwrap_or(i64::MAX);
        match (usize::try_from(offset), usize::try_from(count)) {
            (Err(_), _) => {
                bail!(INVALID_ROW_COUNT_IN_RESULT_OFFSET_CLAUSE, "OFFSET must not be negative")
            }
            (_, Err(_)) => bail!(INVALID_ROW_COUNT_IN_LIMIT_CLAUSE, "LIMIT must not be negative"),
            (Ok(_), Ok(0)) => Ok((0, 0)),
            (Ok(offset), Ok(count)) => Ok((offset, offset + count)),
        }
    }

    /// Rows among which are the first `count`.
    async fn top(
        &self,
        frame: &Frame<'_>,
        input: &Plan,
        keys: &[SortKey],
        count: usize,
    ) -> Flow<Buffer> {
        let mut best = Buffer::default();
        let mut has_threshold = false;
        let mut consider = |row: &[Value]| {
            if !has_threshold || SortKey::compare(keys, row, &best[count - 1]).is_lt() {
                best.rows.push(row.to_vec());
            }
            if best.len() >= 2 * count + 16 {
                best.rows.select_nth_unstable_by(count - 1, |a, b| SortKey::compare(keys, a, b));
                best.rows.truncate(count);
                has_threshold = true;
            }
            Ok(true)
        };
        self.stream(frame, input, &mut consider).await?;
        Ok(best)
    }

    /// A stable merge sort that pauses, as the library's cannot.
    pub(crate) async fn sort(&self, rows: Vec<Row>, keys: &[SortKey]) -> Flow<Vec<Row>> {
        let mut rows = rows.into_iter();
        let mut runs: Vec<Vec<Row>> = Vec::new();
        while rows.len() > 0 {
            let mut run: Vec<Row> = rows.by_ref().take(RUN_ROWS).collect();
            run.sort_by(|left, right| SortKey::compare(keys, left, right));
            breathe!(self, run.len());
            while let Some(earlier) =
                runs.pop_if(|earlier| earlier.len() <= run.len() || rows.len() == 0)
            {
                run = self.merge(earlier, run, keys).await?;
            }
            runs.push(run);
        }
        Ok(runs.pop().unwrap_or_default())
    }

    async fn merge(&self, earlier: Vec<Row>, later: Vec<Row>, keys: &[SortKey]) -> Flow<Vec<Row>> {
        let mut merged = Vec::with_capacity(earlier.len() + later.len());
        let mut later = later.into_iter().peekable();
        for row in earlier {
            while let Some(smaller) =
                later.next_if(|next| SortKey::compare(keys, next, &row).is_lt())
            {
                merged.push(smaller);
                breathe!(self);
            }
            merged.push(row);
            breathe!(self);
        }
        merged.extend(later);
        Ok(merged)
    }
}
