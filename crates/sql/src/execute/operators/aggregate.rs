//! Grouping, by a hash table. Groups come out in the order in which they were first seen.

use std::cell::RefCell;

use indexmap::IndexSet;
use rustc_hash::{FxBuildHasher, FxHashMap};
use shardline_value::{Accumulator, Result, SqlError, Value};

use super::Seen;
use crate::execute::read::long_scan::Grouping;
use crate::execute::{Buffer, Bulk, Flow, Frame, Row, Run, Sink, breathe};
use crate::job;
use crate::plan::{AggregateCall, Aggregation, Expr, Operator, Plan, Scan, SortKey, Stage, Wait};

/// A larger map would not stay in the CPU's caches.
const MOST_PACKED_KEYS: usize = 28_000;

type GroupKey = smallvec::SmallVec<[Value; 1]>;

/// One aggregate of one group.
struct State {
    accumulator: Accumulator,
    /// For an aggregate with `DISTINCT` or `ORDER BY`, which can start only when it has all its rows.
    held: Option<Box<(Buffer, Seen)>>,
}

impl State {
    fn new(call: &AggregateCall) -> State {
        let held = call.needs_all_rows().then(Box::default);
        State { accumulator: call.aggregate.start(), held }
    }

    #[inline(always)]
    fn add(&mut self, call: &AggregateCall, row: &[Value]) -> Result<()> {
        let arguments = &row[call.arguments.clone()];
        if call.filter.is_some_and(|filter| row[filter].as_bool() != Some(true)) {
            return Ok(());
        }
        if let Some((rows, seen)) = self.held.as_deref_mut() {
            std::hint::cold_path();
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

/// The groups of the rows so far.
pub struct Groups {
    keys: Bulk<IndexSet<GroupKey, FxBuildHasher>>,
    /// Those of each group in turn.
    states: Bulk<Vec<State>>,
    /// Rows often come in the order of their groups.
    last: usize,
    /// The first groups, by their keys as they are stored. That spares decoding and comparing values.
    by_packed_key: FxHashMap<[u64; 2], u32>,
}

impl Groups {
    pub fn new(aggregation: &Aggregation) -> Groups {
        let (keys, states, last, by_packed_key) = Default::default();
        let mut groups = Groups { keys, states, last, by_packed_key };
        if aggregation.groups == 0 {
            groups.find(aggregation, &[]);
        }
        groups
    }

    pub fn len(&self) -> usize {
        self.keys.len()
    }

    #[inline]
    fn add(&mut self, aggregation: &Aggregation, row: &[Value]) -> Result<()> {
        let Aggregation { groups: width, calls, stage } = aggregation;
        let (key, partials) = row.split_at(*width);
        if *width > 0 {
            self.find(aggregation, key);
        }
        if *stage != Stage::Final {
            return self.add_to_last(calls, row);
        }
        let own = self.states[self.last * calls.len()..][..calls.len()].iter_mut();
        own.zip(partials).try_for_each(|(state, partial)| state.merge(partial))
    }

    #[inline(always)]
    pub fn add_to_last(&mut self, calls: &[AggregateCall], row: &[Value]) -> Result<()> {
        for (state, call) in self.states[self.last * calls.len()..].iter_mut().zip(calls) {
            state.add(call, row)?;
        }
        Ok(())
    }

    /// Like `find`, which it calls only if it has not seen the packed key.
    #[inline(always)]
    pub fn find_packed(
        &mut self,
        packed: Option<u128>,
        find: impl FnOnce(&mut Groups) -> Result<()>,
    ) -> Result<()> {
        let packed = packed.filter(|_| self.len() < 2 * MOST_PACKED_KEYS);
        let packed = packed.map(|it| [it as u64, (it >> 64) as u64]);
        if let Some(&known) = packed.and_then(|it| self.by_packed_key.get(&it)) {
            self.last = known as usize;
            return Ok(());
        }
        find(self)?;
        if let Some(packed) = packed.filter(|_| self.by_packed_key.len() < MOST_PACKED_KEYS) {
            self.by_packed_key.insert(packed, self.last as u32);
        }
        Ok(())
    }

    /// Makes a group the `last`.
    pub fn find(&mut self, aggregation: &Aggregation, key: &[Value]) {
        if self.keys.get_index(self.last).is_none_or(|known| known[..] != *key) {
            self.last = self.keys.get_index_of(key).unwrap_or_else(|| {
                self.states.extend(aggregation.calls.iter().map(State::new));
                self.keys.insert_full(key.iter().cloned().collect()).0
            });
        }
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
        let Aggregation { calls, stage, .. } = aggregation;
        let groups = RefCell::new(Groups::new(aggregation));
        let mut add = |row: &[Value]| groups.borrow_mut().add(aggregation, row).map(|()| true);
        if let Some((exprs, scan)) = projected_scan(input) {
            let (grouping, mut values) =
                (Grouping { exprs, aggregation, groups: &groups }, Vec::new());
            let mut add = |row: &[Value]| match exprs {
                None | Some([]) => add(row),
                Some([only]) => add(&[frame.eval(only, row)?]),
                Some(exprs) => frame.eval_all(exprs, row, &mut values).and_then(|()| add(&values)),
            };
            self.scan_for(frame, scan, Some(&grouping), &mut add).await?;
        } else {
            self.stream(frame, input, &mut add).await?;
        }
        let Groups { keys, mut states, .. } = groups.into_inner();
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

/// If a plan only scans, and perhaps works something out from each row without waiting.
fn projected_scan(plan: &Plan) -> Option<(Option<&[Expr]>, &Scan)> {
    let (exprs, below) = match &plan.operator {
        Operator::Project(exprs) => (Some(&exprs[..]), &plan.inputs[0]),
        _ => (None, plan),
    };
    let Operator::Scan(scan) = &below.operator else { return None };
    let waits = scan.wait != Wait::Block || exprs.unwrap_or_default().iter().any(Expr::waits);
    (!waits).then_some((exprs, scan))
}

fn encode(accumulator: &Accumulator) -> Value {
    Value::Bytes(match postcard::to_slice(accumulator, &mut [0; 64]) {
        Ok(bytes) => (*bytes).into(),
        Err(_) => job::encode(accumulator).into(),
    })
}
