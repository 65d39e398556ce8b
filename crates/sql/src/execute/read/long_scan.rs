//! The rest of a range, once a scan has turned out to be long.
//!
//! A [`Sieve`] reads it. A cursor's rows never change, so that needs nothing of the shard.
//!
//! **A scan of a snapshot that reads much more than it yields runs on spare CPUs,** a portion at a time.
//! Its shard only merges the results, and does a portion itself if no CPU is spare. One that holds
//! locks stays on its shard, since others wait for it.

use std::cell::RefCell;
use std::sync::Arc;
use std::time::{Duration, Instant};

use shardline_fiber::{Progress, in_spare_time};
use shardline_transaction::{RowBatch, RowCursor};
use shardline_value::{Context, Result, Value};

use super::sieve::{Position, Sieve};
use crate::cache::Relation;
use crate::execute::operators::aggregate::Groups;
use crate::execute::{Buffer, Flow, Frame, Run, Sink, breathe};
use crate::job;
use crate::plan::{Aggregation, Evaluator, Expr, Scan, Stage};

/// So many take longer than it does to prepare for more.
pub const ROWS_OF_A_SHORT_SCAN: usize = 128;
/// Less takes a shard less time than it would wait for another thread.
const BYTES_WORTH_HANDING_OVER: usize = 256 << 10;
/// Taking a row or a group back from another thread costs about as much as reading so many.
const ROWS_FOR_A_RESULT: usize = 8;
/// A portion ends at any of these, so that the scans that share a spare thread take turns.
const PORTION_CHUNKS: usize = 512;
const PORTION_TIME: Duration = Duration::from_millis(50);
const PORTION_RESULT_BYTES: usize = 256 << 10;
const POLL_INTERVAL: Duration = Duration::from_millis(1);

/// An aggregate whose input is a scan's rows, or these expressions over them.
pub struct Grouping<'a> {
    pub exprs: Option<&'a [Expr]>,
    pub aggregation: &'a Aggregation,
    pub groups: &'a RefCell<Groups>,
}

pub struct LongScan<'a> {
    pub run: &'a Run,
    pub frame: &'a Frame<'a>,
    pub relation: &'a Relation,
    pub scan: &'a Scan,
    pub grouping: Option<&'a Grouping<'a>>,
}

/// What a spare thread has made of a portion.
struct Portion {
    end: Position,
    groups: Option<Groups>,
    rows: Buffer,
    /// An error comes after the rows, since their sink may not want to go so far.
    outcome: Result<()>,
}

impl LongScan<'_> {
    /// Reads a batch from a key on, and then the rest of its cursor.
    pub async fn finish(
        self,
        mut cursor: RowCursor,
        batch: RowBatch,
        from: Vec<u8>,
        sink: Sink<'_>,
    ) -> Flow<bool> {
        let LongScan { run, frame, relation, scan, .. } = self;
        let can_be_merged = |it: &&Grouping| {
            it.exprs.unwrap_or_default().iter().all(Expr::is_movable)
                && it.aggregation.stage != Stage::Final
                && !it.aggregation.calls.iter().any(|call| call.needs_all_rows())
        };
        let grouping = self.grouping.filter(can_be_merged);
        let sieve =
            Sieve::new(frame, relation, scan, grouping.map(|it| (it.exprs, it.aggregation)));
        let may_hand_over = scan.limit.is_none() && run.is_on_snapshot();
        let is_whole = scan.prefix.is_empty() && scan.low.is_none() && scan.high.is_none();
        let known_bytes = if is_whole { cursor.bytes_of_space() } else { 0 };
        let (batch, from) = (Arc::new(batch), Some(from));
        let mut at = Position { batch, from, is_at_end: false, rows: 0, bytes: 0 };
        let mut yielded = 0;
        loop {
            if at.is_at_end {
                let Some(batch) = cursor.next_batch().await? else { return Ok(true) };
                at = Position { batch: Arc::new(batch), from: None, is_at_end: false, ..at };
            }
            let results = grouping.map_or(yielded, |it| it.groups.borrow().len());
            let is_worth_it = may_hand_over
                && results * ROWS_FOR_A_RESULT < at.rows
                && at.bytes.max(known_bytes) >= BYTES_WORTH_HANDING_OVER;
            if is_worth_it && let Some(portion) = self.hand_over(&sieve, &at).await? {
                (at, yielded) = (portion.end, yielded + portion.rows.len());
                if let Some((Grouping { aggregation, groups, .. }, later)) =
                    grouping.zip(portion.groups)
                {
                    groups.borrow_mut().merge(aggregation, later)?;
                } else if !run.emit(&portion.rows, sink).await? {
                    return Ok(false);
                }
                portion.outcome?;
                continue;
            }
            let before = at.rows;
            if let Some(Grouping { groups, .. }) = grouping {
                sieve.group(frame, &mut at, &mut groups.borrow_mut())?;
            } else {
                let mut count = |row: &[Value]| {
                    yielded += 1;
                    sink(row)
                };
                if !sieve.pass(frame, &mut at, &mut count)? {
                    return Ok(false);
                }
            }
            // The first pause waits for the shard's other pieces of this report, which only matters
            // to one that keeps much.
            let results = grouping.map_or(yielded, |it| it.groups.borrow().len());
            if before > 0 || results * ROWS_FOR_A_RESULT >= at.rows {
                breathe!(run, at.rows - before);
            }
        }
    }

    /// `None` if there is no CPU to spare.
    async fn hand_over(&self, sieve: &Sieve, at: &Position) -> Flow<Option<Portion>> {
        let (sieve, at) = (job::encode(sieve), at.clone());
        let (context, variables) = (self.run.context().clone(), self.frame.variables());
        let work = move || job::decode(&sieve).map(|it| Portion::read(&it, context, variables, at));
        let Some(mut call) = in_spare_time(work) else { return Ok(None) };
        loop {
            self.run.txn.rest(POLL_INTERVAL).await?;
            match call.poll() {
                Progress::Done(portion) => return Ok(Some(portion?)),
                Progress::Running => {}
                Progress::Starved => return Ok(None),
            }
        }
    }
}

impl Portion {
    fn read(sieve: &Sieve, context: Context, variables: Vec<Value>, mut at: Position) -> Portion {
        let (context, started) = (RefCell::new(context), Instant::now());
        let evaluator = Evaluator::new(&context, variables);
        let mut groups = sieve.new_groups();
        let (mut rows, mut kept_bytes, mut outcome) = (Buffer::default(), 0, Ok(()));
        for _ in 0..PORTION_CHUNKS {
            let mut keep = |row: &[Value]| {
                kept_bytes += size_of_val(row) + row.iter().map(Value::heap_size).sum::<usize>();
                rows.keep(row)
            };
            outcome = match &mut groups {
                Some(groups) => sieve.group(&evaluator, &mut at, groups),
                None => sieve.pass(&evaluator, &mut at, &mut keep).map(drop),
            };
            let is_full = kept_bytes > PORTION_RESULT_BYTES || started.elapsed() > PORTION_TIME;
            if at.is_at_end || is_full || outcome.is_err() {
                break;
            }
        }
        Portion { end: at, groups, rows, outcome }
    }
}
