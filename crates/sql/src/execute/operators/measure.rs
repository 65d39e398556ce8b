//! `EXPLAIN ANALYZE`: counts what the coordinator's operators yield, and reports it.

use shardline_value::Value;

use crate::execute::{Flow, Frame, Run, Sink};
use crate::plan::{Line, Plan, Slot};

/// Rows, runs and microseconds so far.
fn totals(frame: &Frame, slot: Slot) -> Option<[i64; 3]> {
    let totals = frame.get(slot);
    let [rows, runs, micros] = totals.as_array()? else { return None };
    Some([rows.as_int()?, runs.as_int()?, micros.as_int()?])
}

impl Run {
    pub(super) async fn measure(
        &self,
        frame: &Frame<'_>,
        slot: Slot,
        input: &Plan,
        sink: Sink<'_>,
    ) -> Flow<bool> {
        let [mut rows, runs, micros] = totals(frame, slot).unwrap_or_default();
        let mut count = |row: &[Value]| {
            rows += 1;
            sink(row)
        };
        let start = self.context().clock();
        // A join may stop its input by an error, and go on.
        let outcome = self.stream(frame, input, &mut count).await;
        let totals = [rows, runs + 1, micros + self.context().clock() - start];
        frame.set(slot, Value::Array(totals.map(Value::Int).into()));
        outcome
    }

    pub(super) async fn report(
        &self,
        frame: &Frame<'_>,
        lines: &[Line],
        is_timed: bool,
        input: &Plan,
        sink: Sink<'_>,
    ) -> Flow<bool> {
        let start = self.context().clock();
        self.stream(frame, input, &mut |_| Ok(true)).await?;
        let elapsed = self.context().clock() - start;
        let millis = |micros: i64| micros as f64 / 1000.0;
        // As in PostgreSQL, the figures are means over the runs.
        let lines =
            lines.iter().map(|Line { text, slot }| match slot.map(|it| totals(frame, it)) {
                None => text.clone(),
                Some(None) => format!("{text} (never executed)"),
                Some(Some([rows, runs, micros])) => {
                    let time = is_timed.then(|| format!("time={:.3} ", millis(micros / runs)));
                    let (time, rows) = (time.unwrap_or_default(), (rows + runs / 2) / runs);
                    format!("{text} (actual {time}rows={rows} loops={runs})")
                }
            });
        let total = is_timed.then(|| format!("Execution Time: {:.3} ms", millis(elapsed)));
        let rows: Vec<_> = lines.chain(total).map(|line| vec![line.into()]).collect();
        self.emit(&rows, sink).await
    }
}
