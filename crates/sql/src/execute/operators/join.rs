//! Joins, by a hash table of the right side.
//!
//! How the right side is read depends on how many rows the left has. For a few, only their matches
//! are looked up. For many, all of it is read, and the left side flows past without being kept.
//! If a report's few rows turn out to have very many matches, those flow past the few instead.
//! If those matches are only wanted for their groups, it stops looking them up and has them scanned for.

use rustc_hash::FxHashMap;
use shardline_value::{Result, Value};
use smallvec::SmallVec;

use crate::execute::read::fetch_limit::{FetchLimit, Fetched};
use crate::execute::{Buffer, Bulk, Flow, Frame, ITEM_STEPS, Row, Run, Sink, breathe};
use crate::plan::{Expr, Join, JoinKind, Operator, Plan, Repartition};

/// How many left rows have their matches looked up at once.
const BATCH_ROWS: usize = 1000;
/// The same, where each batch takes a scan. Every partition is sent its keys.
const SCANNED_BATCH_ROWS: usize = 16_000;
/// Beyond this many batches it is cheaper to fetch the whole right side from other partitions.
/// Within one partition, reading it all costs so little that one batch is the most.
const MOST_BATCHES: usize = 64;
/// Rows that flow past cannot pause, so each may have only so many matches.
const MOST_MATCHES_UNPAUSED: usize = 1000;
/// A report keeps no more matches than this for one batch.
const MOST_MATCHES_KEPT: usize = 32_000;

type Key = SmallVec<[Value; 2]>;

/// The right side's rows, by their keys.
struct Lookup {
    rows: Buffer,
    by_key: Bulk<FxHashMap<Key, SmallVec<[usize; 1]>>>,
    most_matches: usize,
}

/// Makes the rows that come of one left row after another.
struct Pairing<'a> {
    join: &'a Join,
    right: &'a Lookup,
    left_width: usize,
    right_width: usize,
    joined: Row,
    has_match: bool,
    is_matched: Vec<bool>,
}

impl<'a> Pairing<'a> {
    fn new(join: &'a Join, inputs: &[Plan], right: &'a Lookup) -> Pairing<'a> {
        let (left_width, right_width) = (inputs[0].width, inputs[1].width);
        let is_matched = vec![false; right.rows.len()];
        Pairing {
            join,
            right,
            left_width,
            right_width,
            joined: Row::new(),
            has_match: false,
            is_matched,
        }
    }

    /// Takes the next left row, and gives the positions of the right rows with its key.
    fn start(&mut self, frame: &Frame, left: &[Value]) -> Result<&'a [usize]> {
        self.has_match = false;
        self.joined.clear();
        self.joined.extend_from_slice(left);
        let key = key_of(frame, self.join.keys.iter().map(|(key, _)| key), left)?;
        Ok(key.and_then(|key| self.right.by_key.get(&key)).map_or(&[], |positions| positions))
    }

    /// The left row beside a right one, unless one match was enough and has been found.
    fn beside(&mut self, position: usize) -> Option<&[Value]> {
        if self.has_match && self.only_filters() {
            return None;
        }
        shardline_fiber::step(ITEM_STEPS);
        self.joined.truncate(self.left_width);
        self.joined.extend_from_slice(&self.right.rows[position]);
        Some(&self.joined)
    }

    fn accept(&mut self, position: usize, sink: Sink) -> Result<bool> {
        (self.has_match, self.is_matched[position]) = (true, true);
        Ok(self.only_filters() || sink(&self.joined)?)
    }

    fn finish(&mut self, sink: Sink) -> Result<bool> {
        self.joined.truncate(self.left_width);
        match (self.join.kind, self.has_match) {
            (JoinKind::Semi, true) | (JoinKind::Anti, false) => sink(&self.joined),
            (JoinKind::Left | JoinKind::Full, false) => {
                self.joined.resize(self.left_width + self.right_width, Value::Null);
                sink(&self.joined)
            }
            _ => Ok(true),
        }
    }

    fn only_filters(&self) -> bool {
        matches!(self.join.kind, JoinKind::Semi | JoinKind::Anti)
    }
}

impl Run {
    pub(crate) async fn join(
        &self,
        frame: &Frame<'_>,
        join: &Join,
        inputs: &[Plan],
        sink: Sink<'_>,
    ) -> Flow<bool> {
        // The calls on its left may see what those on its right have done for earlier rows.
        if !join.lateral.is_empty() && !inputs[0].is_repeatable() && !inputs[0].writes() {
            let mut left = self.lazy_rows(frame, &inputs[0]);
            while let Some(rows) = left.next().await? {
                if !Box::pin(self.join_rows(frame, join, inputs, &rows, sink)).await? {
                    return Ok(false);
                }
            }
            return Ok(true);
        }
        let is_remote =
            |plan: &Plan| plan.contains(&|plan| matches!(plan.operator, Operator::Gather(_)));
        let most_narrowed =
            if is_remote(&inputs[1]) { MOST_BATCHES * BATCH_ROWS } else { BATCH_ROWS };
        // Finding that the left side is big means starting it twice, which only a local scan makes cheap.
        let can_flow = join.lateral.is_empty() && !join.conditions.iter().any(Expr::waits);
        if can_flow
            && matches!(
                inputs[0].as_repartition(),
                Some(Repartition::Keep { .. } | Repartition::Unpack { .. })
            )
        {
            return self.join_big(frame, join, inputs, sink).await;
        }
        let may_flow = can_flow && matches!(inputs[0].operator, Operator::Scan(_));
        let mut left = Buffer::default();
        let mut keep = |row: &[Value]| {
            left.push(row.to_vec());
            Ok(!may_flow || left.len() <= most_narrowed)
        };
        if !self.stream(frame, &inputs[0], &mut keep).await? {
            drop(left);
            return self.join_big(frame, join, inputs, sink).await;
        }
        let is_few = left.len() <= most_narrowed;
        self.join_rows(frame, join, &inputs[..if is_few { inputs.len() } else { 2 }], &left, sink)
            .await
    }

    async fn join_rows(
        &self,
        frame: &Frame<'_>,
        join: &Join,
        inputs: &[Plan],
        left: &[Row],
        sink: Sink<'_>,
    ) -> Flow<bool> {
        let (mut right, mut batch_rows) = match inputs.get(2) {
            _ if !join.lateral.is_empty() => (&inputs[1], 1),
            Some(narrowed) => (narrowed, BATCH_ROWS),
            _ => (&inputs[1], usize::MAX),
        };
        let is_narrowed = batch_rows == BATCH_ROWS;
        let is_report = is_narrowed && self.txn.reads_snapshot();
        let may_flow = is_report && !join.conditions.iter().any(Expr::waits);
        // Under locks, a scan would hold up the whole table's writers.
        let (mut scanned, mut limit) = (inputs.get(3).filter(|_| is_report), FetchLimit::default());
        // A full join has rows even if its left side has none.
        let mut rest = (!left.is_empty() || join.kind == JoinKind::Full).then_some(left);
        let mut are_many = false;
        while let Some(rows) = rest {
            let (batch, later) = rows.split_at(batch_rows.min(rows.len()));
            for (slot, value) in &join.lateral {
                frame.set(*slot, self.evaluate(frame, value, &batch[0]).await?);
            }
            if is_narrowed {
                for (slot, (key, _)) in join.narrowing.iter().zip(&join.keys) {
                    frame.set(*slot, distinct_values(frame, key, batch)?);
                }
            }
            let mut matches = Buffer::default();
            if !are_many {
                let mut keep = |row: &[Value]| {
                    are_many = may_flow && matches.len() >= MOST_MATCHES_KEPT;
                    Ok(!are_many && matches.keep(row)?)
                };
                if let Some(by_scans) = scanned {
                    match Box::pin(self.stream_within(frame, right, &mut limit, &mut keep)).await? {
                        Fetched::All => {}
                        Fetched::Retry => continue,
                        Fetched::TooMany => {
                            (right, batch_rows, scanned) = (by_scans, SCANNED_BATCH_ROWS, None);
                            continue;
                        }
                    }
                } else {
                    self.stream(frame, right, &mut keep).await?;
                }
            }
            rest = (!later.is_empty()).then_some(later);
            let wants_more = if are_many {
                drop(matches);
                Box::pin(self.flow_matches(frame, join, right, batch, sink)).await?
            } else {
                let right = self.hash_rows(frame, join, |(_, key)| key, matches).await?;
                self.pair_all(frame, Pairing::new(join, inputs, &right), batch, sink).await?
            };
            if !wants_more {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// For a join that looks up its matches, and so is not a full one.
    async fn flow_matches(
        &self,
        frame: &Frame<'_>,
        join: &Join,
        right: &Plan,
        batch: &[Row],
        sink: Sink<'_>,
    ) -> Flow<bool> {
        let mut rows = Buffer::default();
        batch.iter().for_each(|row| rows.push(row.clone()));
        let left = self.hash_rows(frame, join, |(key, _)| key, rows).await?;
        let only_filters = matches!(join.kind, JoinKind::Semi | JoinKind::Anti);
        let (mut has_match, mut joined) = (vec![false; batch.len()], Row::new());
        let mut pair = |row: &[Value]| {
            let key = key_of(frame, join.keys.iter().map(|(_, key)| key), row)?;
            let candidates = key.and_then(|it| left.by_key.get(&it)).map_or(&[][..], |it| it);
            // The scan below does the pausing.
            self.is_tired(candidates.len());
            for &position in candidates {
                if only_filters && has_match[position] {
                    continue;
                }
                shardline_fiber::step(ITEM_STEPS);
                joined.clone_from(&batch[position]);
                joined.extend_from_slice(row);
                if frame.holds(&join.conditions, &joined)? {
                    has_match[position] = true;
                    if !only_filters && !sink(&joined)? {
                        return Ok(false);
                    }
                }
            }
            Ok(true)
        };
        let mut wants_more = self.stream(frame, right, &mut pair).await?;
        for (row, has_match) in batch.iter().zip(has_match) {
            joined.clone_from(row);
            match (join.kind, has_match) {
                (JoinKind::Semi, true) | (JoinKind::Anti, false) => {}
                (JoinKind::Left, false) => joined.resize(row.len() + right.width, Value::Null),
                _ => continue,
            }
            wants_more = wants_more && sink(&joined)?;
            breathe!(self);
        }
        Ok(wants_more)
    }

    async fn join_big(
        &self,
        frame: &Frame<'_>,
        join: &Join,
        inputs: &[Plan],
        sink: Sink<'_>,
    ) -> Flow<bool> {
        let right = self.lookup(frame, join, &inputs[1]).await?;
        let mut pairing = Pairing::new(join, inputs, &right);
        if right.most_matches > MOST_MATCHES_UNPAUSED {
            return self
                .pair_all(frame, pairing, &self.collect(frame, &inputs[0]).await?, sink)
                .await;
        }
        let mut pair = |left: &[Value]| {
            let candidates = pairing.start(frame, left)?;
            // The scan below does the pausing.
            self.is_tired(candidates.len());
            for &position in candidates {
                let Some(joined) = pairing.beside(position) else { break };
                if frame.holds(&join.conditions, joined)? && !pairing.accept(position, sink)? {
                    return Ok(false);
                }
            }
            pairing.finish(sink)
        };
        Ok(self.stream(frame, &inputs[0], &mut pair).await?
            && self.emit_unmatched(pairing, sink).await?)
    }

    async fn lookup(&self, frame: &Frame<'_>, join: &Join, input: &Plan) -> Flow<Lookup> {
        self.hash_rows(frame, join, |(_, key)| key, self.collect(frame, input).await?).await
    }

    /// `side` picks theirs from each pair of the join's keys.
    async fn hash_rows(
        &self,
        frame: &Frame<'_>,
        join: &Join,
        side: fn(&(Expr, Expr)) -> &Expr,
        rows: Buffer,
    ) -> Flow<Lookup> {
        let (mut by_key, mut most_matches) = (Bulk(FxHashMap::<Key, SmallVec<_>>::default()), 0);
        for (position, row) in rows.iter().enumerate() {
            if let Some(key) = key_of(frame, join.keys.iter().map(side), row)? {
                let positions = by_key.entry(key).or_default();
                positions.push(position);
                most_matches = most_matches.max(positions.len());
            }
            breathe!(self, 2);
        }
        Ok(Lookup { rows, by_key, most_matches })
    }

    async fn pair_all(
        &self,
        frame: &Frame<'_>,
        mut pairing: Pairing<'_>,
        left: &[Row],
        sink: Sink<'_>,
    ) -> Flow<bool> {
        let conditions = &pairing.join.conditions;
        for row in left {
            for &position in pairing.start(frame, row)? {
                let Some(joined) = pairing.beside(position) else { break };
                if self.holds(frame, conditions, joined).await?
                    && !pairing.accept(position, sink)?
                {
                    return Ok(false);
                }
                breathe!(self);
            }
            if !pairing.finish(sink)? {
                return Ok(false);
            }
            breathe!(self, 2);
        }
        self.emit_unmatched(pairing, sink).await
    }

    /// The right rows that a full join has found no match for.
    async fn emit_unmatched(&self, pairing: Pairing<'_>, sink: Sink<'_>) -> Flow<bool> {
        let Pairing { join, right, left_width, mut joined, is_matched, .. } = pairing;
        let rows = right.rows.iter().zip(is_matched).take_while(|_| join.kind == JoinKind::Full);
        for (row, _) in rows.filter(|(_, is_matched)| !is_matched) {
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
