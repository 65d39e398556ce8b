//! Applications count on `ORDER BY … FOR UPDATE` to lock in that order, and so never to deadlock.
//!
//! A scan asks all its partitions at once. So a sort first takes those same locks one by one, as far
//! as the rows' keys tell their order.

use std::collections::BTreeMap;

use shardline_transaction::Mode;
use shardline_value::{Value, key};

use super::scan::MOST_ROWS_LOCKED_APART;
use crate::cache::Relation;
use crate::execute::remote::access::{Access, Place, Spot, Verb};
use crate::execute::{Flow, Frame, Row, Run};
use crate::plan::{Operator, Plan, Route, Scan, SortKey, Wait};

/// Each costs a round trip.
const MOST_ROWS: usize = 256;

/// A scan, and which of its columns each sort key is.
type Source<'a> = (&'a Scan, Vec<Option<usize>>);

/// Finds the scans that are sure to lock all that they cover.
fn find_sources<'a>(
    frame: &Frame,
    plan: &'a Plan,
    mut columns: Vec<Option<usize>>,
    mut is_gathered: bool,
    sources: &mut Vec<Source<'a>>,
) {
    match &plan.operator {
        Operator::Scan(scan) => {
            let locks_all = scan.wait == Wait::Block && scan.limit.is_none();
            if scan.locks_explicitly() && locks_all && (is_gathered || scan.index.is_some()) {
                sources.push((scan, columns));
            }
            return;
        }
        Operator::Gather(gather) if gather.top.is_none() => match gather.route {
            Route::One(_) | Route::Several(..) | Route::Range(_) => is_gathered = true,
            Route::Walk(_) | Route::Numbered(_) | Route::All => return,
        },
        Operator::Project(exprs) => {
            columns.iter_mut().for_each(|it| *it = it.and_then(|at| exprs[at].as_column()));
        }
        Operator::Guard(conditions) if frame.holds(conditions, &[]).unwrap_or(false) => {}
        Operator::Order(order) if order.is_partial && !order.keys.is_empty() => {}
        Operator::Filter(_) | Operator::Append => {}
        _ => return,
    }
    for input in &plan.inputs {
        shardline_fiber::step(crate::execute::ITEM_STEPS);
        find_sources(frame, input, columns.clone(), is_gathered, sources);
    }
}

impl Run {
    /// Returns whether it has locked rows of a sort's input.
    pub(crate) async fn lock_in_sort_order(
        &self,
        frame: &Frame<'_>,
        keys: &[SortKey],
        input: &Plan,
        has_limit: bool,
    ) -> Flow<bool> {
        // One that is cheap to retry is the victim of any deadlock, and no client sees that.
        if !self.is_coordinator || self.modes.read_only || self.txn.is_cheap_to_retry() {
            return Ok(false);
        }
        let (mut sources, mut rows) = (Vec::new(), Vec::<(Row, (Place, Access))>::new());
        let columns = keys.iter().map(|key| Some(key.column)).collect();
        find_sources(frame, input, columns, false, &mut sources);
        let mut fewest = 2;
        for (scan, columns) in &sources {
            // A queue's worker changes the entry of the row that it takes. So the other workers must
            // not hold the entries while they wait for a row, even for the only one.
            let peeks = has_limit && scan.index.is_some();
            fewest = if peeks { 1 } else { fewest };
            let relation = self.relation(frame, scan.table)?;
            let known = self.rows_to_lock(frame, &relation, scan, sources.len() == 1, peeks);
            let known = Box::pin(known).await?;
            let Some(known) = known else { return Ok(false) };
            let are_too_many = rows.len() + known.len() > MOST_ROWS;
            let mode = self.row_lock(&relation, scan, false);
            // As the scan would have: the keys may not tell the order that other blocks follow.
            // If they are too many to lock in order, it at least lets their present holders end.
            if scan.index.is_some() || are_too_many {
                let keys = Vec::from_iter(known.iter().map(|(key, _)| key.clone()));
                self.wait_before_fetches(&relation, &keys, mode).await?;
            }
            if are_too_many {
                return Ok(false);
            }
            for (key, mut values) in known {
                relation.decode(&key, &[], |it| relation.table.key.contains(&it), &mut values);
                let place =
                    columns.iter().map(|it| it.map_or(Value::Null, |it| values[it].clone()));
                let spot = Spot::of_key(self, &relation, &key);
                let verb = self.fetch_verb(&relation.table, scan, mode);
                rows.push((place.collect(), spot.access(verb)));
            }
        }
        if rows.len() < fewest {
            return Ok(false);
        }
        let keys = keys.iter().enumerate().map(|(column, key)| SortKey { column, ..*key });
        let keys = Vec::from_iter(keys);
        rows.sort_by(|(one, (_, first)), (other, (_, second))| {
            SortKey::compare(&keys, one, other).then_with(|| first.key.cmp(&second.key))
        });
        for (_, access) in rows {
            self.exchange(vec![access]).await?;
        }
        Ok(true)
    }

    /// The key of each row, and the values by which an index has found it. `None` if they are not
    /// locked one by one, or are too many. If it `peeks`, it leaves ranges of entries for the scan to lock.
    async fn rows_to_lock(
        &self,
        frame: &Frame<'_>,
        relation: &Relation,
        scan: &Scan,
        is_alone: bool,
        peeks: bool,
    ) -> Flow<Option<Vec<(Vec<u8>, Row)>>> {
        let (table, unknown) = (&relation.table, || vec![Value::Null; relation.width()]);
        let index = scan.index.map(|index| &table.indexes[index]);
        if table.is_reference()
            || index.is_some() && !scan.is_driven_by_coordinator(table)
            || is_alone && scan.is_distant_point(table)
        {
            return Ok(None);
        }
        let ranges = self.key_ranges_in(frame, scan, table, |_| true)?;
        if ranges.len() > if index.is_some() { MOST_ROWS } else { MOST_ROWS_LOCKED_APART } {
            return Ok(None);
        }
        let Some(index) = index else {
            let rows = ranges.into_iter().map(|it| it.to.is_none().then(|| (it.from, unknown())));
            return Ok(rows.collect());
        };
        let (mut lookups, mut named) = (Vec::new(), Vec::new());
        let mut peeked = BTreeMap::<_, Vec<_>>::new();
        for range in ranges {
            let (mut values, mut from) = (unknown(), &range.from[..]);
            for &column in index.columns.iter().take(scan.prefix.len() + 1) {
                let Some(value) = key::try_decode(&mut from, table.columns[column].ty) else {
                    break;
                };
                values[column] = value;
            }
            let space = index.space.unwrap_or(table.space);
            let verb = match range.to.clone() {
                Some(to) if peeks => {
                    Verb::Peek { to, limit: MOST_ROWS_LOCKED_APART, is_backward: false }
                }
                to => Verb::for_entries(to),
            };
            for place in self.places_of_entries(table, scan, &range)? {
                if let (Place::Partition(partition), Verb::Peek { .. }) = (&place, &verb) {
                    let stretch = (space, range.from.clone(), range.to.clone());
                    peeked.entry(*partition).or_default().push(stretch);
                }
                lookups
                    .push((place, Access { space, key: range.from.clone(), verb: verb.clone() }));
                named.push(values.clone());
            }
        }
        // A block that has added an entry may go on to one of the rows.
        Box::pin(self.txn.wait_for_users_in(&peeked, Mode::Shared)).await?;
        let answers = self.exchange(lookups).await?.into_iter().zip(named);
        let rows =
            answers.flat_map(|(it, values)| it.into_rows().map(move |key| (key, values.clone())));
        Ok(Some(rows.take(if peeks { MOST_ROWS_LOCKED_APART } else { MOST_ROWS + 1 }).collect()))
    }
}
