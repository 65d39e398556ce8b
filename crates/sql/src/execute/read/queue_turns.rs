//! `LIMIT … FOR UPDATE`, as the workers of a queue send it.
//!
//! A worker changes the row that it takes, and so its index entry. If the next worker held that entry
//! while it waited for the row, the two would deadlock. So they would if each had its scan's lock in
//! some of the partitions. They therefore take *turns*: each first locks a key that no row can have,
//! which is named after where its scan begins. The scan then takes all its usual locks.

use rustc_hash::FxHashSet;
use shardline_transaction::Mode;

use super::index_merge::IndexMerge;
use super::scan::AFTER_ALL;
use crate::cache::Relation;
use crate::catalog::Table;
use crate::execute::remote::access::{Access, Place, Spot, Verb};
use crate::execute::{Flow, Frame, ITEM_STEPS, Run};
use crate::plan::{Operator, Plan, Route, Scan, Wait};

/// Each costs a round trip.
const MOST_TURNS: usize = 8;
/// A worker that takes more rows than this does not wait for them beforehand.
const MOST_AWAITED: usize = 256;
/// Others may keep taking the first row just before it does.
const MOST_PEEKS: usize = 1024;

/// Finds the scans that lock rows for update, each with whether it goes to every partition.
fn find_scans<'a>(
    frame: &Frame,
    plan: &'a Plan,
    mut is_sent: bool,
    scans: &mut Vec<(&'a Scan, bool)>,
) {
    let mut inputs = &plan.inputs[..];
    match &plan.operator {
        Operator::Scan(scan) => {
            let takes =
                scan.wait == Wait::Block && scan.declared_lock().is_some_and(Mode::is_exclusive);
            scans.extend(takes.then_some((&**scan, is_sent)));
        }
        Operator::Gather(gather) if gather.route == Route::All => is_sent = true,
        Operator::Guard(conditions) if frame.holds(conditions, &[]).unwrap_or(false) => {}
        Operator::Order(order) if order.is_partial && is_sent => {}
        Operator::Join(_) => inputs = &inputs[..1],
        Operator::Project(_) | Operator::Filter(_) | Operator::Append => {}
        _ => return,
    }
    for input in inputs {
        shardline_fiber::step(ITEM_STEPS);
        find_scans(frame, input, is_sent, scans);
    }
}

impl Run {
    /// Comes before the first `count` rows of a plan are read.
    pub(crate) async fn take_turns(
        &self,
        frame: &Frame<'_>,
        plan: &Plan,
        count: usize,
    ) -> Flow<()> {
        let (mut scans, mut turns_left) = (Vec::new(), MOST_TURNS);
        find_scans(frame, plan, false, &mut scans);
        // A whole transaction is at first the victim of any deadlock, and no client sees that.
        let is_whole = self.script.open_statement().is_none();
        if scans.is_empty()
            || is_whole && (!self.is_coordinator || self.txn.is_cheap_to_retry())
            || self.modes.read_only
        {
            return Ok(());
        }

        for (scan, is_sent) in scans {
            let relation = self.relation(frame, scan.table)?;
            let (table, space) = (&relation.table, scan.space(&relation.table));
            // In one partition, a range of the table's own keys is one lock.
            if table.is_reference() || scan.is_inverted(table) || scan.index.is_none() && !is_sent {
                continue;
            }
            let ranges = self.key_ranges(frame, scan, table)?;
            for range in ranges.iter().take(turns_left) {
                let places = match is_sent {
                    true => self.partitions().map(Place::Partition).collect(),
                    false => self.places_of_entries(table, scan, range)?,
                };
                let (Some(to), Some(&place)) = (&range.to, places.first()) else { continue };
                self.begin_locking_clause(table.space)?;
                let start = if scan.is_backward { to } else { &range.from };
                let (key, verb) =
                    ([&[AFTER_ALL], &start[..]].concat(), Verb::Examine(Mode::Update));
                self.exchange(vec![(place, Access { space, key, verb })]).await?;
                turns_left -= 1;
                if scan.limit.is_none() {
                    continue;
                } else if !is_sent && count <= MOST_AWAITED {
                    let range = (&range.from[..], &to[..]);
                    if self.lock_before_entries((&relation, scan), &places, range, count).await?
                        < count
                    {
                        continue;
                    }
                }
                // The scan may never get to the next range.
                break;
            }
        }
        Ok(())
    }

    /// Locks the rows that a peek finds, until it finds no others, and counts those. One that has taken
    /// a row by its key or with `SKIP LOCKED` has had no turn, and may change its entry too.
    async fn lock_before_entries(
        &self,
        (relation, scan): (&Relation, &Scan),
        places: &[Place],
        range: (&[u8], &[u8]),
        count: usize,
    ) -> Flow<usize> {
        let (table, mut locked, mut found) = (&relation.table, FxHashSet::default(), 0);
        for _ in 0..MOST_PEEKS {
            let mut keys = self.peek_first((table, scan), places, range, count).await?;
            found = keys.len();
            keys.retain(|key| locked.insert(key.clone()));
            for key in &keys {
                let verb = self.fetch_verb(table, scan, scan.mode);
                self.exchange(vec![Spot::of_key(self, relation, key).access(verb)]).await?;
            }
            if keys.is_empty() {
                break;
            }
        }
        Ok(found)
    }

    /// The keys of the rows that have the first entries in a range.
    async fn peek_first(
        &self,
        (table, scan): (&Table, &Scan),
        places: &[Place],
        (from, to): (&[u8], &[u8]),
        count: usize,
    ) -> Flow<Vec<Vec<u8>>> {
        let (space, is_backward) = (scan.space(table), scan.is_backward);
        if let [place] = *places {
            let verb = Verb::Peek { to: to.into(), limit: count, is_backward };
            let answers =
                self.exchange(vec![(place, Access { space, key: from.into(), verb })]).await?;
            return Ok(answers.into_iter().flat_map(|it| it.into_rows()).collect());
        }
        let sources = places.iter().map(|&place| (place, from.into(), to.into())).collect();
        let (mut merge, mut keys) =
            (IndexMerge::new(space, sources, is_backward, count), Vec::new());
        merge.locks = false;
        while keys.len() < count
            && let more = merge.next(self).await?
            && !more.is_empty()
        {
            keys.extend(more);
        }
        keys.truncate(count);
        Ok(keys)
    }
}
