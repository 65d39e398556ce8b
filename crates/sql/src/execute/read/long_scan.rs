//! The rest of a range, once a scan has turned out to be long.
//!
//! A [`Sieve`] reads it, a chunk at a time.

use std::cell::RefCell;

use shardline_transaction::{RowBatch, RowCursor};
use shardline_value::Value;

use super::sieve::{Position, Sieve};
use crate::cache::Relation;
use crate::execute::operators::aggregate::Groups;
use crate::execute::{Flow, Frame, Run, Sink, breathe};
use crate::plan::{Aggregation, Expr, Scan, Stage};

/// So many take longer than it does to prepare for more.
pub const ROWS_OF_A_SHORT_SCAN: usize = 128;
/// A scan that has a result for so many rows, or fewer, keeps much.
const ROWS_FOR_A_RESULT: usize = 8;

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
        let can_be_folded = |it: &&Grouping| {
            it.exprs.unwrap_or_default().iter().all(Expr::is_movable)
                && it.aggregation.stage != Stage::Final
                && !it.aggregation.calls.iter().any(|call| call.needs_all_rows())
        };
        let grouping = self.grouping.filter(can_be_folded);
        let sieve =
            Sieve::new(frame, relation, scan, grouping.map(|it| (it.exprs, it.aggregation)));
        let mut at = Position { batch, from: Some(from), is_at_end: false, rows: 0 };
        let mut yielded = 0;
        loop {
            if at.is_at_end {
                let Some(batch) = cursor.next_batch().await? else { return Ok(true) };
                at = Position { batch, from: None, is_at_end: false, ..at };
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
}
