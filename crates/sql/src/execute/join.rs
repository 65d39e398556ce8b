//! Joins. The left side is read first; how the right side is read depends on how many rows that gave.

use rustc_hash::FxHashMap;
use shardline_value::{Result, Value};
use smallvec::SmallVec;

use super::{Charge, Flow, Frame, Row, Run, Sink, breathe};
use crate::plan::{Expr, Join, JoinKind, Operator, Plan};

/// How many left rows have their matches looked up at once.
const BATCH_ROWS: usize = 1000;
/// Beyond this many batches it is cheaper to fetch the whole right side from other partitions.
/// Within one partition, reading it all costs so little that one batch is the most.
const MOST_BATCHES: usize = 64;

type Key = SmallVec<[Value; 2]>;

impl Run {
    pub(super) async fn join(
        &self,
        frame: &Frame<'_>,
        join: &Join,
        inputs: &[Plan],
        sink: Sink<'_>,
    ) -> Flow<bool> {
        let left = self.collect(frame, &inputs[0]).await?;
        let widths = (inputs[0].width, inputs[1].width);
        let is_remote = inputs[1].contains(&|plan| matches!(plan.operator, Operator::Gather(_)));
        let most_narrowed = if is_remote { MOST_BATCHES * BATCH_ROWS } else { BATCH_ROWS };
        let (right, batch_rows) = match inputs.get(2) {
            _ if !join.lateral.is_empty() => (&inputs[1], 1),
            Some(narrowed) if left.len() <= most_narrowed => (narrowed, BATCH_ROWS),
            _ => (&inputs[1], usize::MAX),
        };
        // A full join has rows even if its left side has none.
        let nothing = (left.is_empty() && join.kind == JoinKind::Full).then_some(&left[..]);
        for batch in left.chunks(batch_rows).chain(nothing) {
            for (slot, value) in &join.lateral {
                frame.set(*slot, self.evaluate(frame, value, &batch[0]).await?);
            }
            if batch_rows == BATCH_ROWS {
                for (slot, (key, _)) in join.narrowing.iter().zip(&join.keys) {
                    frame.set(*slot, distinct_values(frame, key, batch)?);
                }
            }
            let right = self.collect(frame, right).await?;
            if !self.match_rows(frame, join, batch, &right, widths, sink).await? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    async fn match_rows(
        &self,
        frame: &Frame<'_>,
        join: &Join,
        left: &[Row],
        right: &[Row],
        (left_width, right_width): (usize, usize),
        sink: Sink<'_>,
    ) -> Flow<bool> {
        let mut by_key = FxHashMap::<Key, SmallVec<[usize; 1]>>::default();
        let mut charge = Charge::new(self);
        charge.add(right.len() * 2 * size_of::<Key>())?;
        for (position, row) in right.iter().enumerate() {
            if let Some(key) = key_of(frame, join.keys.iter().map(|(_, key)| key), row)? {
                by_key.entry(key).or_default().push(position);
            }
            breathe!(self, 2);
        }
        let mut is_matched = vec![false; right.len()];
        let mut joined = Row::new();
        for row in left {
            let key = key_of(frame, join.keys.iter().map(|(key, _)| key), row)?;
            let mut has_match = false;
            joined.clone_from(row);
            for &position in key.and_then(|key| by_key.get(&key)).into_iter().flatten() {
                breathe!(self);
                joined.truncate(left_width);
                joined.extend_from_slice(&right[position]);
                if self.holds(frame, &join.conditions, &joined).await? {
                    (has_match, is_matched[position]) = (true, true);
                    if matches!(join.kind, JoinKind::Semi | JoinKind::Anti) {
                        break;
                    } else if !sink(&joined)? {
                        return Ok(false);
                    }
                }
            }
            joined.truncate(left_width);
            let wants_more = match (join.kind, has_match) {
                (JoinKind::Semi, true) | (JoinKind::Anti, false) => sink(&joined)?,
                (JoinKind::Left | JoinKind::Full, false) => {
                    joined.resize(left_width + right_width, Value::Null);
                    sink(&joined)?
                }
                _ => true,
            };
            if !wants_more {
                return Ok(false);
            }
            breathe!(self, 2);
        }
        let unmatched = right.iter().zip(is_matched).filter(|(_, is_matched)| !is_matched);
        for (row, _) in unmatched.take_while(|_| join.kind == JoinKind::Full) {
            joined.clear();
            joined.resize(left_width, Value::Null);
            joined.extend_from_slice(row);
            if !sink(&joined)? {
                return Ok(false);
            }
            breathe!(self);
        }
        Ok(true)
    }
}

/// `None` if part of it is NULL, which matches nothing.
fn key_of<'a>(
    frame: &Frame,
    exprs: impl Iterator<Item = &'a Expr>,
    row: &[Value],
) -> Result<Option<Key>> {
    let key = exprs.map(|expr| frame.eval(expr, row)).collect::<Result<Key>>()?;
    Ok((!key.iter().any(Value::is_null)).then_some(key))
}

fn distinct_values(frame: &Frame, expr: &Expr, rows: &[Row]) -> Result<Value> {
    let mut values = rows.iter().map(|row| frame.eval(expr, row)).collect::<Result<Vec<_>>>()?;
    values.retain(|value| !value.is_null());
    values.sort_unstable();
    values.dedup();
    Ok(Value::Array(values.into()))
}
