//! The loop of a long scan, which decodes, tests and groups rows.
//!
//! What is the same for every row is worked out beforehand, and a column is decoded only when it is
//! needed. Expressions and aggregates are those of every other operator.

use std::ops::ControlFlow::{Break, Continue};

use shardline_fiber::step;
use shardline_transaction::RowBatch;
use shardline_value::{Result, Value};

use crate::cache::{Decoder, Relation};
use crate::execute::Sink;
use crate::execute::operators::aggregate::Groups;
use crate::plan::{Aggregation, Evaluator, Expr, Scan};

/// What is read between two chances to pause.
const CHUNK_BYTES: usize = 32 << 10;
const ROW_STEPS: usize = 8;

pub struct Sieve {
    width: usize,
    conditions: Vec<Expr>,
    /// The columns that the conditions need.
    tested: Decoder,
    /// Those that only a row which meets them needs.
    untested: Decoder,
    fold: Option<Fold>,
}

struct Fold {
    keys: Vec<Expr>,
    /// If the keys are plain columns. They are decoded only for a group's first row.
    key_columns: Option<Decoder>,
    /// Arguments that are not plain columns. They are put behind the row's.
    computed: Vec<Expr>,
    /// Its calls name places in that longer row.
    aggregation: Aggregation,
}

/// How far a scan has come in a batch.
pub struct Position {
    pub batch: RowBatch,
    /// `None` at its start.
    pub from: Option<Vec<u8>>,
    pub is_at_end: bool,
    /// It counts the earlier batches too.
    pub rows: usize,
}

impl Sieve {
    /// A grouping is of the scan's rows, or of some expressions over them. All must be movable.
    pub fn new(
        evaluator: &Evaluator,
        relation: &Relation,
        scan: &Scan,
        grouping: Option<(Option<&[Expr]>, &Aggregation)>,
    ) -> Sieve {
        let width = relation.width();
        let conditions = settled(evaluator, &scan.conditions);
        let fold = grouping.map(|(exprs, aggregation)| {
            let columns = || Vec::from_iter((0..width).map(Expr::Column));
            Fold::new(
                relation,
                scan,
                &exprs.map_or_else(columns, |it| settled(evaluator, it)),
                aggregation,
            )
        });
        let is_tested = used_by(&conditions, width);
        let is_needed = fold.as_ref().map_or_else(|| scan.wanted.clone(), |it| it.needs(width));
        let tested = Decoder::new(relation, |it| scan.wanted[it] && is_tested[it]);
        let untested =
            Decoder::new(relation, |it| scan.wanted[it] && is_needed[it] && !is_tested[it]);
        Sieve { width, conditions, tested, untested, fold }
    }

    /// Adds a chunk's rows to their groups.
    pub fn group(
        &self,
        evaluator: &Evaluator,
        at: &mut Position,
        groups: &mut Groups,
    ) -> Result<()> {
        let fold = self.fold.as_ref().expect("it was made for a grouping");
        let Fold { keys, key_columns, computed, aggregation } = fold;
        let mut key_values = vec![Value::Null; keys.len()];
        let added = self.read_chunk(
            evaluator,
            at,
            self.width + computed.len(),
            #[inline(always)]
            |key, row, values| {
                if !keys.is_empty() {
                    groups.find_packed(
                        key_columns.as_ref().and_then(|it| it.packed(row)),
                        |groups| {
                            key_columns.iter().for_each(|it| it.decode(key, row, values));
                            eval_each(evaluator, keys, values, &mut key_values)?;
                            groups.find(aggregation, &key_values);
                            Ok(())
                        },
                    )?;
                }
                let (columns, places) = values.split_at_mut(self.width);
                eval_each(evaluator, computed, columns, places)?;
                groups.add_to_last(&aggregation.calls, values).map(|()| true)
            },
        );
        added.map(drop)
    }

    /// Gives a chunk's rows to a sink, and says whether that wants more.
    pub fn pass(&self, evaluator: &Evaluator, at: &mut Position, sink: Sink) -> Result<bool> {
        self.read_chunk(evaluator, at, self.width, |_, _, values| sink(values))
    }

    #[inline(always)]
    fn read_chunk(
        &self,
        evaluator: &Evaluator,
        at: &mut Position,
        width: usize,
        mut take: impl FnMut(&[u8], &[u8], &mut [Value]) -> Result<bool>,
    ) -> Result<bool> {
        let (mut values, mut rows) = (vec![Value::Null; width], 0);
        let visited = at.batch.visit(
            at.from.as_deref(),
            CHUNK_BYTES,
            #[inline(always)]
            |key, row| {
                rows += 1;
                step(ROW_STEPS + row.len());
                if !self.conditions.is_empty() {
                    self.tested.decode(key, row, &mut values);
                    match evaluator.holds(&self.conditions, &values) {
                        Ok(true) => {}
                        Ok(false) => return Continue(()),
                        Err(error) => return Break(Err(error)),
                    }
                }
                self.untested.decode(key, row, &mut values);
                match take(key, row, &mut values) {
                    Ok(true) => Continue(()),
                    end => Break(end),
                }
            },
        );
        let from = match visited {
            Continue(rest) => rest.map(Vec::from),
            Break(end) => return end,
        };
        (at.is_at_end, at.from) = (from.is_none(), from);
        at.rows += rows;
        Ok(true)
    }
}

impl Fold {
    fn new(relation: &Relation, scan: &Scan, inputs: &[Expr], aggregation: &Aggregation) -> Fold {
        let (width, mut aggregation, mut computed) =
            (relation.width(), aggregation.clone(), Vec::new());
        let mut place_of = |exprs: &[Expr]| match exprs {
            [Expr::Column(column)] => *column,
            _ => {
                computed.extend_from_slice(exprs);
                width + computed.len() - exprs.len()
            }
        };
        for call in &mut aggregation.calls {
            let first = place_of(&inputs[call.arguments.clone()]);
            call.arguments = first..first + call.arguments.len();
            call.filter = call.filter.map(|filter| place_of(&inputs[filter..=filter]));
        }
        let keys = inputs[..aggregation.groups].to_vec();
        let (are_plain, is_key) =
            (keys.iter().all(|it| it.as_column().is_some()), used_by(&keys, width));
        let key_columns =
            are_plain.then(|| Decoder::new(relation, |it| scan.wanted[it] && is_key[it]));
        Fold { keys, key_columns, computed, aggregation }
    }

    /// The columns that it needs of every row.
    fn needs(&self, width: usize) -> Vec<bool> {
        let keys = self.keys.iter().filter(|_| self.key_columns.is_none());
        let mut is_needed = used_by(keys.chain(&self.computed), width);
        let places =
            self.aggregation.calls.iter().flat_map(|it| it.arguments.clone().chain(it.filter));
        places.filter(|&place| place < width).for_each(|column| is_needed[column] = true);
        is_needed
    }
}

/// With constants for the parts that are the same for every row. An error is left for a row that needs the value.
pub(super) fn settled(evaluator: &Evaluator, exprs: &[Expr]) -> Vec<Expr> {
    let mut value_of = |expr: &Expr| {
        expr.is_steady().then(|| evaluator.eval(expr, &[]).ok()).flatten().map(Expr::Constant)
    };
    let mut exprs = exprs.to_vec();
    exprs.iter_mut().for_each(|expr| expr.substitute(&mut value_of));
    exprs
}

fn used_by<'a>(exprs: impl IntoIterator<Item = &'a Expr>, width: usize) -> Vec<bool> {
    let mut is_used = vec![false; width];
    exprs.into_iter().flat_map(Expr::columns).for_each(|column| is_used[column] = true);
    is_used
}

#[inline(always)]
fn eval_each(
    evaluator: &Evaluator,
    exprs: &[Expr],
    row: &[Value],
    places: &mut [Value],
) -> Result<()> {
    for (expr, place) in exprs.iter().zip(places) {
        evaluator.eval_into(expr, row, place)?;
    }
    Ok(())
}
