//! Works out a window function, one partition of its sorted input at a time.

use std::ops::Range;

use shardline_value::{Accumulator, Aggregate, Result, Value};

use crate::bail;
use crate::execute::{Flow, Frame, Row, Run, Sink, breathe};
use crate::plan::{Edge, Plan, Window, WindowFunction};

impl Run {
    pub(super) async fn window_function(
        &self,
        frame: &Frame<'_>,
        window: &Window,
        input: &Plan,
        sink: Sink<'_>,
    ) -> Flow<bool> {
        let same =
            |columns: &Range<usize>, a: &Row, b: &Row| a[columns.clone()] == b[columns.clone()];
        let mut output = Row::new();
        for rows in self.collect(frame, input).await?.chunk_by(|a, b| same(&window.partition, a, b))
        {
            let (mut peers, mut running) = (0..0, None);
            for (group, dense_rank) in rows.chunk_by(|a, b| same(&window.order, a, b)).zip(1..) {
                peers = peers.end..peers.end + group.len();
                for (row, position) in group.iter().zip(peers.clone()) {
                    let seen = framed(window.frame, position, &peers, rows)?;
                    let argument = |row: &Row| row[window.arguments.start].clone();
                    let value = match window.function {
                        WindowFunction::RowNumber => Value::Int(position as i64 + 1),
                        WindowFunction::Rank => Value::Int(peers.start as i64 + 1),
                        WindowFunction::DenseRank => Value::Int(dense_rank),
                        WindowFunction::PercentRank => {
                            Value::Float(peers.start as f64 / (rows.len() - 1).max(1) as f64)
                        }
                        WindowFunction::CumulativeDistribution => {
                            Value::Float(peers.end as f64 / rows.len() as f64)
                        }
                        WindowFunction::Nth => {
                            nth(&rows[seen], &row[window.arguments.start + 1])?.map(argument).into()
                        }
                        WindowFunction::Tile => tile(&argument(&rows[0]), position, rows.len())?,
                        WindowFunction::Lag => neighbour(window, rows, position, -1),
                        WindowFunction::Lead => neighbour(window, rows, position, 1),
                        WindowFunction::First => rows[seen].first().map(argument).into(),
                        WindowFunction::Last => rows[seen].last().map(argument).into(),
                        WindowFunction::Aggregate(aggregate) => {
                            self.fold(window, aggregate, rows, seen, &mut running).await?
                        }
                    };
                    output.clone_from(row);
                    output.push(value);
                    if !sink(&output)? {
                        return Ok(false);
                    }
                    breathe!(self);
                }
            }
        }
        Ok(true)
    }

    /// Carries on from the previous row's state if the frame has only grown, as it does for a
    /// running total.
    async fn fold(
        &self,
        window: &Window,
        aggregate: Aggregate,
        rows: &[Row],
        seen: Range<usize>,
        running: &mut Option<(Range<usize>, Accumulator)>,
    ) -> Flow<Value> {
        running.take_if(|(done, _)| done.start != seen.start || done.end > seen.end);
        let (done, state) = running.get_or_insert((seen.start..seen.start, aggregate.start()));
        for row in &rows[done.end..seen.end] {
            if window.filter.is_none_or(|filter| row[filter].as_bool() == Some(true)) {
                state.add(&row[window.arguments.clone()])?;
            }
            breathe!(self);
        }
        *done = seen;
        Ok(state.clone().finish(&self.context())?)
    }
}

/// The positions in the frame of the row at `position`.
fn framed(
    [first, last]: [Edge; 2],
    position: usize,
    peers: &Range<usize>,
    rows: &[Row],
) -> Result<Range<usize>> {
    let place = |edge, is_end: bool| -> Result<usize> {
        match edge {
            Edge::Unbounded => Ok(if is_end { rows.len() } else { 0 }),
            Edge::Rows(offset) => {
                let from = position + usize::from(is_end);
                Ok(from.saturating_add_signed(offset as isize).min(rows.len()))
            }
            Edge::Value { column, is_descending, is_preceding }
                if !rows[position][column].is_null() =>
            {
                let (own, reach) = (&rows[position][column], &rows[position][column + 1]);
                let nulls_first = rows[0][column].is_null();
                let is_nan = |it: &Value| match it {
                    Value::Float(it) => it.is_nan(),
                    Value::Numeric(it) => it.is_nan(),
                    _ => false,
                };
                // An infinity less an infinity bounds nothing, so every number is within the frame.
                let is_infinite = match own {
                    Value::Float(it) => it.is_infinite(),
                    Value::Numeric(it) => !it.is_finite() && !it.is_nan(),
                    _ => false,
                };
                if is_nan(reach) && is_infinite {
                    return Ok(rows.partition_point(|row| match &row[column] {
                        Value::Null => nulls_first,
                        key => {
                            if is_nan(key) {
                                is_descending
                            } else {
                                is_end
                            }
                        }
                    }));
                }
                let order =
                    |key: &Value| if is_descending { reach.cmp(key) } else { key.cmp(reach) };
                if reach.is_null() {
                    bail!(NULL_VALUE_NOT_ALLOWED, "frame offset must not be null");
                } else if order(own).is_ne() && order(own).is_lt() == is_preceding {
                    bail!(
                        INVALID_PRECEDING_OR_FOLLOWING_SIZE,
                        "invalid preceding or following size in window function"
                    );
                }
                Ok(rows.partition_point(|row| match &row[column] {
                    Value::Null => nulls_first,
                    key => order(key).is_lt() || is_end && order(key).is_eq(),
                }))
            }
            Edge::Peers | Edge::Value { .. } => Ok(if is_end { peers.end } else { peers.start }),
        }
    };
    let start = place(first, false)?;
    Ok(start..place(last, true)?.max(start))
}

/// The arguments are a value, a distance, and what to give if there is no such row.
fn neighbour(window: &Window, rows: &[Row], position: usize, direction: i64) -> Value {
    let own = &rows[position][window.arguments.clone()];
    let Some(distance) = own[1].as_int() else { return Value::Null };
    let other = usize::try_from(position as i64 + direction * distance).ok();
    other
        .and_then(|other| rows.get(other))
        .map_or(&own[2], |row| &row[window.arguments.start])
        .clone()
}

fn nth<'r>(frame: &'r [Row], number: &Value) -> Result<Option<&'r Row>> {
    match number.as_int() {
        None => Ok(None),
        Some(..=0) => bail!(
            INVALID_ARGUMENT_FOR_NTH_VALUE_FUNCTION,
            "argument of nth_value must be greater than zero"
        ),
        Some(number) => Ok(frame.get(number as usize - 1)),
    }
}

/// The first tiles are one row bigger, if the rows do not divide evenly.
fn tile(tiles: &Value, position: usize, count: usize) -> Result<Value> {
    let (position, count) = (position as i64, count as i64);
    let tiles = match tiles.as_int() {
        None => return Ok(Value::Null),
        Some(..=0) => {
            bail!(
                INVALID_ARGUMENT_FOR_NTILE_FUNCTION,
                "argument of ntile must be greater than zero"
            )
        }
        Some(tiles) => tiles,
    };
    let (size, bigger) = (count / tiles, count % tiles);
    let is_in_bigger = position < bigger * (size + 1);
    Ok(Value::Int(
        1 + if is_in_bigger { position / (size + 1) } else { (position - bigger) / size },
    ))
}
