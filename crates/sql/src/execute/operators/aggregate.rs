//! Grouping, by a hash table. Groups come out in the order in which they were first seen.

use rustc_hash::FxHashMap;
use shardline_value::{Accumulator, Result, SqlError, Value};

use super::Seen;
use crate::execute::{Buffer, Bulk, Flow, Frame, Row, Run, Sink, breathe};
use crate::job;
use crate::plan::{AggregateCall, Aggregation, Plan, SortKey, Stage};

/// One aggregate of one group.
struct State {
    accumulator: Accumulator,
    /// For an aggregate with `DISTINCT` or `ORDER BY`, which can start only when it has all its rows.
    held: Option<Box<(Buffer, Seen)>>,
}

impl State {
    fn new(call: &AggregateCall) -> State {
        let must_hold = call.is_distinct || !call.order.is_empty();
        let held = must_hold.then(Box::default);
        State { accumulator: call.aggregate.start(), held }
    }

    #[inline]
    fn add(&mut self, call: &AggregateCall, row: &[Value]) -> Result<()> {
        let arguments = &row[call.arguments.clone()];
        if call.filter.is_some_and(|filter| row[filter].as_bool() != Some(true)) {
            return Ok(());
        }
        if let Some((rows, seen)) = self.held.as_deref_mut() {
            if !call.is_distinct || seen.is_new(arguments) {
                rows.push(row.to_vec());
            }
            return Ok(());
        }
        self.accumulator.add(arguments)
    }

    fn merge(&mut self, partial: &Value) -> Result<()> {
        let Value::Bytes(bytes) = partial else {
            return Err(SqlError::internal("malformed aggregate"));
        };
        self.accumulator.merge(job::decode(bytes)?)
    }

    async fn finish(mut self, run: &Run, call: &AggregateCall, stage: Stage) -> Flow<Value> {
        if let Some((rows, _)) = self.held.as_deref_mut() {
            let ascending = |column| SortKey { column, is_descending: false, nulls_first: false };
            let by_arguments: Vec<_> = call.arguments.clone().map(ascending).collect();
            let keys = if call.order.is_empty() { &by_arguments } else { &call.order };
            for row in run.sort(std::mem::take(&mut rows.rows), keys).await? {
                self.accumulator.add(&row[call.arguments.clone()])?;
                breathe!(run);
            }
        }
        Ok(match stage {
            Stage::Partial => Value::Bytes(job::encode(&self.accumulator).into()),
            Stage::Whole | Stage::Final => self.accumulator.finish(&run.context())?,
        })
    }
}

impl Run {
    pub(super) async fn aggregate(
        &self,
        frame: &Frame<'_>,
        aggregation: &Aggregation,
        input: &Plan,
        sink: Sink<'_>,
    ) -> Flow<bool> {
        let Aggregation { groups: width, calls, stage } = aggregation;
        let start = || calls.iter().map(State::new).collect::<Vec<_>>();
        let mut positions = Bulk(FxHashMap::<Row, usize>::default());
        let mut groups = Bulk(Vec::from_iter((*width == 0).then(|| (Row::new(), start()))));
        // Rows often come in the order of their groups.
        let mut last = 0;
        let mut add = |row: &[Value]| {
            let (key, partials) = row.split_at(*width);
            if groups.get(last).is_none_or(|(known, _)| known != key) {
                last = positions.get(key).copied().unwrap_or(groups.len());
            }
            if last == groups.len() {
                positions.insert(key.to_vec(), last);
                groups.push((key.to_vec(), start()));
            }
            for (position, (state, call)) in groups[last].1.iter_mut().zip(calls).enumerate() {
                match stage {
                    Stage::Final => state.merge(&partials[position])?,
                    Stage::Whole | Stage::Partial => state.add(call, row)?,
                }
            }
            Ok(true)
        };
        self.stream(frame, input, &mut add).await?;
        for group in groups.iter_mut() {
            let (mut row, states) = std::mem::take(group);
            for (state, call) in states.into_iter().zip(calls) {
                row.push(state.finish(self, call, *stage).await?);
            }
            if !sink(&row)? {
                return Ok(false);
            }
            breathe!(self, 4);
        }
        Ok(true)
    }
}
