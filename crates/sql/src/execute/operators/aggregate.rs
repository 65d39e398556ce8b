//! Grouping, by a hash table. Groups come out in the order in which they were first seen.

use indexmap::IndexSet;
use rustc_hash::FxBuildHasher;
use shardline_value::{Accumulator, Result, SqlError, Value};

use super::Seen;
use crate::execute::{Buffer, Bulk, Flow, Frame, Row, Run, Sink, breathe};
use crate::job;
use crate::plan::{AggregateCall, Aggregation, Plan, SortKey, Stage};

type GroupKey = smallvec::SmallVec<[Value; 1]>;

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

    async fn add_held(&mut self, run: &Run, call: &AggregateCall, mut rows: Buffer) -> Flow<()> {
        let ascending = |column| SortKey { column, is_descending: false, nulls_first: false };
        let by_arguments: Vec<_> = call.arguments.clone().map(ascending).collect();
        let keys = if call.order.is_empty() { &by_arguments } else { &call.order };
        for row in run.sort(std::mem::take(&mut rows.rows), keys).await? {
            self.accumulator.add(&row[call.arguments.clone()])?;
            breathe!(run);
        }
        Ok(())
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
        let (mut keys, mut states) =
            (Bulk(IndexSet::<GroupKey, FxBuildHasher>::default()), Bulk(Vec::new()));
        if *width == 0 {
            keys.insert(GroupKey::new());
            states.extend(calls.iter().map(State::new));
        }
        // Rows often come in the order of their groups.
        let mut last = 0;
        let mut add = |row: &[Value]| {
            let (key, partials) = row.split_at(*width);
            if *width > 0 && keys.get_index(last).is_none_or(|known| known[..] != *key) {
                last = keys.get_index_of(key).unwrap_or_else(|| {
                    states.extend(calls.iter().map(State::new));
                    keys.insert_full(key.iter().cloned().collect()).0
                });
            }
            let own = states[last * calls.len()..].iter_mut().zip(calls);
            for (position, (state, call)) in own.enumerate() {
                match stage {
                    Stage::Final => state.merge(&partials[position])?,
                    Stage::Whole | Stage::Partial => state.add(call, row)?,
                }
            }
            Ok(true)
        };
        self.stream(frame, input, &mut add).await?;
        let mut row = Row::new();
        for (group, key) in keys.iter().enumerate() {
            row.clear();
            row.extend_from_slice(key);
            for (state, call) in states[group * calls.len()..].iter_mut().zip(calls) {
                if let Some(held) = state.held.take() {
                    state.add_held(self, call, held.0).await?;
                }
                let accumulator = std::mem::replace(&mut state.accumulator, call.aggregate.start());
                row.push(match stage {
                    Stage::Partial => encode(&accumulator),
                    Stage::Whole | Stage::Final => accumulator.finish(&self.context())?,
                });
            }
            if !sink(&row)? {
                return Ok(false);
            }
            breathe!(self, 2);
        }
        Ok(true)
    }
}

fn encode(accumulator: &Accumulator) -> Value {
    Value::Bytes(match postcard::to_slice(accumulator, &mut [0; 64]) {
        Ok(bytes) => (*bytes).into(),
        Err(_) => job::encode(accumulator).into(),
    })
}
