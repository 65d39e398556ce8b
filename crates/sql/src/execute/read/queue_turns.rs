//! `LIMIT … FOR UPDATE`, as the workers of a queue send it.
//!
//! A worker changes the row that it takes, and so its index entry. If the next worker held that entry
//! while it waited for the row, the two would deadlock. So they would if each had its scan's lock in
//! some of the partitions. They therefore take *turns*: each first locks a key that no row can have,
//! which is named after where its scan begins. The scan then takes all its usual locks.

use shardline_transaction::Mode;

use super::scan::AFTER_ALL;
use crate::execute::remote::access::{Access, Place, Spot, Verb};
use crate::execute::{Flow, Frame, ITEM_STEPS, Run};
use crate::plan::{Operator, Plan, Route, Scan, Wait};

/// Each costs a round trip.
const MOST_TURNS: usize = 8;
/// A worker that takes more rows than this does not wait for them beforehand.
const MOST_AWAITED: usize = 256;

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
                self.begin_locking_clause()?;
                let start = if scan.is_backward { to } else { &range.from };
                let (key, verb) =
                    ([&[AFTER_ALL], &start[..]].concat(), Verb::Examine(Mode::Update));
                self.exchange(vec![(place, Access { space, key, verb })]).await?;
                turns_left -= 1;
                if scan.limit.is_none() {
                    continue;
                } else if !is_sent && places.len() == 1 && count <= MOST_AWAITED {
                    // One that has found a row by its key has had no turn, and may change its entry too.
                    let verb =
                        Verb::Peek { to: to.clone(), limit: count, is_backward: scan.is_backward };
                    let peek = Access { space, key: range.from.clone(), verb };
                    let answers = self.exchange(vec![(place, peek)]).await?;
                    let keys = Vec::from_iter(answers.into_iter().flat_map(|it| it.into_rows()));
                    for key in &keys {
                        let verb = self.fetch_verb(table, scan, scan.mode);
                        self.exchange(vec![Spot::of_key(self, &relation, key).access(verb)])
                            .await?;
                    }
                    if keys.len() < count {
                        continue;
                    }
                }
                // The scan may never get to the next range.
                break;
            }
        }
        Ok(())
    }
}
