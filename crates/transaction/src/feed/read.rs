//! Reading a partition's events in timestamp order.
//!
//! Additions to one row are applied as their outcomes arrive. So to give each the value that it has
//! in timestamp order, this takes off those that have overtaken it, and adds those that it overtook.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use shardline_replication::Replication;
use shardline_store::Rows;

use super::filing::{
    Addition, Commit, Published, commit_key, commits_from, index_in, sliced_events,
};
use super::outbox::trimmed_in;
use super::{Event, Events, Position, Timestamp};
use crate::ids::{EVENTS, Key, Row};
use crate::participant::primary::Primary;
use crate::{Abort, Engine, Txn};

/// What an event weighs besides its bytes.
const OVERHEAD: usize = 32;

/// By column.
type Sums = BTreeMap<u16, i128>;

fn add_to(sums: &mut Sums, deltas: impl IntoIterator<Item = (u16, i128)>) {
    for (column, delta) in deltas {
        let sum = sums.entry(column).or_default();
        *sum = sum.wrapping_add(delta);
    }
}

/// For each commit and row of an addition: the row as it was applied to, and what that is off by.
type Corrections = FxHashMap<(u128, Key), (Vec<u8>, Sums)>;

/// The range must cover all that the commits of interest have changed places with. Any other commit
/// is on the same side of them in both orders, and cancels out.
fn corrections(rows: &Rows, (from, to): (Timestamp, Timestamp)) -> Corrections {
    let commits = commits_from(rows, &commit_key(from, u128::MAX)).take_while(|it| it.0 <= to);
    let mut additions = Vec::new();
    for (_, transaction, Commit { applied_at, additions: own, .. }) in commits {
        additions.extend(own.into_iter().map(|addition| (applied_at, transaction, addition)));
    }
    let (mut corrections, mut so_far) = (Corrections::default(), FxHashMap::<Key, Sums>::default());
    for (_, transaction, (key, row, deltas)) in &additions {
        let sums = so_far.entry(key.clone()).or_default();
        corrections.insert((*transaction, key.clone()), (row.to_vec(), sums.clone()));
        add_to(sums, deltas.iter().copied());
    }
    additions.sort_unstable_by_key(|&(applied_at, ..)| applied_at);
    so_far.clear();
    for (_, transaction, (key, _, deltas)) in additions {
        let sums = so_far.entry(key.clone()).or_default();
        let (_, correction) = corrections.get_mut(&(transaction, key)).expect("it was just made");
        add_to(correction, sums.iter().map(|(&column, sum)| (column, sum.wrapping_neg())));
        add_to(sums, deltas);
    }
    corrections
}

/// Returns the events and how far it has got, unless it needs some that have been trimmed.
pub(super) fn read<'a>(
    rows: &'a Rows,
    (after, resolved): (Position, Timestamp),
    mut room: usize,
    engine: &dyn Engine,
) -> Option<(Vec<Event<&'a [u8]>>, Position)> {
    let trimmed = trimmed_in(rows);
    (after >= Position::after(trimmed) || trimmed == Timestamp(0)).then_some(())?;
    let (mut events, mut additions) = (Vec::with_capacity(64), Vec::new());
    let (mut through, has_slices) =
        (Position::after(resolved).max(after), !rows.tree(EVENTS).is_empty());
    let mut window = (Timestamp(u64::MAX), Timestamp(0));
    let commits = commits_from(rows, &commit_key(after.timestamp, after.transaction));
    for (timestamp, transaction, commit) in commits {
        if timestamp > resolved {
            break;
        } else if !commit.additions.is_empty() {
            window = (window.0.min(commit.resolved), window.1.max(commit.applied_at));
        }
        // Returns whether the page is now full.
        let mut take = |index, row: &'a [u8]| {
            let position = Position { timestamp, transaction, index };
            if position <= after {
                return false;
            }
            let Published { bytes, addition } = Published::decode(row);
            if let Some(addition) = addition {
                additions.push((events.len(), addition));
            }
            events.push(Event { position, bytes: &bytes[..], rows: None });
            room = room.saturating_sub(row.len() + OVERHEAD);
            if room == 0 {
                through = position;
            }
            room == 0
        };
        let is_resumed = (timestamp, transaction) == (after.timestamp, after.transaction);
        let sliced = || sliced_events(rows, transaction, if is_resumed { after.index } else { 0 });
        if has_slices && sliced().any(|(key, row)| take(index_in(key), row))
            || commit.events.iter().any(|&(index, row)| take(index, row))
        {
            break;
        }
    }

    (window.0 >= trimmed).then_some(())?;
    let corrections = corrections(rows, window);
    for (at, addition) in additions {
        let (Addition { key, before, after, row }, event) = (*addition, &mut events[at]);
        let corrected = || corrections[&(event.position.transaction, key)].clone();
        let (row, correction) = row.map_or_else(corrected, |row| (row.0, Sums::new()));
        let with = |deltas| {
            let mut sums = correction.clone();
            add_to(&mut sums, deltas);
            let add = |row: Vec<u8>, (column, sum)| engine.add_to_counter(&row, column, sum);
            Row::from_vec(sums.into_iter().filter(|&(_, sum)| sum != 0).fold(row.clone(), add))
        };
        event.rows = Some(Box::new((with(before), with(after))));
    }
    Some((events, through))
}

/// The events that a partition held at one instant, whether or not they were resolved.
pub struct Filed(Rows, Timestamp);

impl Filed {
    /// Any that are filed later, by any primary, come after this, once the transaction has ended.
    pub fn through(&self) -> Timestamp {
        self.1
    }

    pub fn after(&self, timestamp: Timestamp) -> impl Iterator<Item = &[u8]> {
        let commits = commits_from(&self.0, &commit_key(timestamp, u128::MAX));
        let rows = commits.flat_map(|(_, transaction, commit)| {
            let sliced = sliced_events(&self.0, transaction, 0).map(|(_, row)| row);
            sliced.chain(commit.events.into_iter().map(|(_, row)| &row[..]))
        });
        rows.map(|row| &Published::decode(row).bytes[..])
    }
}

impl Primary {
    /// It holds in later terms too, once the log is durable up to its tip.
    pub(super) fn resolve_for_reader(&mut self, node: &mut Replication) -> Timestamp {
        self.outbox.is_read = true;
        let resolved = self.resolve();
        self.save_clock(node);
        resolved
    }
}

impl Txn {
    pub fn filed_events(&self) -> Result<Filed, Abort> {
        if self.rerun.is_some() {
            return Err(Abort::Diverged);
        }
        self.with_primary(|primary, replication| {
            // The next primary's clock starts from the ceiling that has been logged.
            primary.branch(self.attempt).seen = primary.tip;
            Filed(
                primary.rows(replication).without_slots(),
                primary.filed_through().min(primary.ceiling),
            )
        })
    }

    /// This partition's next events, up to about so many bytes. None if some have been trimmed. Like
    /// any read, the answer counts only once the transaction or its step has ended.
    pub fn events(&self, after: Position, most_bytes: usize) -> Result<Option<Events>, Abort> {
        if self.rerun.is_some() || self.with_branch(|branch| branch.pin().is_some())? {
            return Err(Abort::Mispredicted);
        }
        let state = &mut *self.shared.state();
        let engine = state.engine.clone();
        state.advance_clock();
        self.in_state(state, |primary, replication| {
            let resolved = primary.resolve_for_reader(replication);
            primary.branch(self.attempt).seen = primary.tip;
            let (rows, partition_count) =
                (primary.rows(replication), primary.map(replication).count());
            let (events, through) = read(rows, (after, resolved), most_bytes, &*engine)?;
            Some(Events { events, through, partition_count }.into_owned())
        })
    }
}
