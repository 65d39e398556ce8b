//! Reading a partition's events in timestamp order.
//!
//! Additions to one row are applied as their outcomes arrive. So to give each the value that it has
//! in timestamp order, this takes off those that have overtaken it, and adds those that it overtook.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use shardline_replication::Replication;
use shardline_store::Rows;

use super::outbox::{
    Addition, Commit, Published, commit_key, commits_from, event_key, index_in, trimmed_in,
};
use super::overflow::sliced_events;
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
        corrections.insert((*transaction, key.clone()), (row.0.clone(), sums.clone()));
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
pub(super) fn read(
    rows: &Rows,
    (after, resolved): (Position, Timestamp),
    mut room: usize,
    engine: &dyn Engine,
) -> Option<(Vec<Event>, Position)> {
    let trimmed = trimmed_in(rows);
    (after >= Position::after(trimmed) || trimmed == Timestamp(0)).then_some(())?;
    let (mut found, mut through) = (Vec::new(), Position::after(resolved).max(after));
    let mut window = (Timestamp(u64::MAX), Timestamp(0));
    let commits = commits_from(rows, &commit_key(after.timestamp, after.transaction));
    'full: for (timestamp, transaction, commit) in commits.take_while(|it| it.0 <= resolved) {
        if !commit.additions.is_empty() {
            window = (window.0.min(commit.resolved), window.1.max(commit.applied_at));
        }
        let is_resumed = (timestamp, transaction) == (after.timestamp, after.transaction);
        let from = event_key(transaction, if is_resumed { after.index } else { 0 });
        let sliced = rows.tree(EVENTS).range(&from, Some(&event_key(transaction, u32::MAX)));
        let inline = commit.events.iter().map(|(index, row)| (*index, &row.0[..]));
        for (index, row) in sliced.map(|(key, row)| (index_in(key), row)).chain(inline) {
            let position = Position { timestamp, transaction, index };
            if position > after {
                let published: Published =
                    postcard::from_bytes(row).expect("an event is as it was written");
                found.push((position, published));
                room = room.saturating_sub(row.len() + OVERHEAD);
                if room == 0 {
                    through = position;
                    break 'full;
                }
            }
        }
    }

    (window.0 >= trimmed).then_some(())?;
    let corrections = corrections(rows, window);
    let events = found.into_iter().map(|(position, Published { bytes, addition })| {
        let rows = addition.map(|Addition { key, before, after, row }| {
            let corrected = || corrections[&(position.transaction, key)].clone();
            let (row, correction) = row.map_or_else(corrected, |row| (row.0, Sums::new()));
            let with = |deltas| {
                let mut sums = correction.clone();
                add_to(&mut sums, deltas);
                let add = |row: Vec<u8>, (column, sum)| engine.add_to_counter(&row, column, sum);
                Row::from_vec(sums.into_iter().filter(|&(_, sum)| sum != 0).fold(row.clone(), add))
            };
            (with(before), with(after))
        });
        Event { position, bytes: bytes.0, rows }
    });
    Some((events.collect(), through))
}

/// The events that a partition held at one instant, whether or not they were resolved.
pub struct Filed(Rows, Timestamp);

impl Filed {
    /// Any that are filed later, by any primary, come after this, once the transaction has ended.
    pub fn through(&self) -> Timestamp {
        self.1
    }

    pub fn after(&self, timestamp: Timestamp) -> impl Iterator<Item = Vec<u8>> {
        let bytes = |row: &[u8]| {
            postcard::from_bytes::<Published>(row).expect("an event is as it was written").bytes.0
        };
        let commits = commits_from(&self.0, &commit_key(timestamp, u128::MAX));
        commits.flat_map(move |(_, transaction, commit)| {
            let sliced = sliced_events(&self.0, transaction).map(move |(_, row)| bytes(row));
            sliced.chain(commit.events.into_iter().map(move |(_, row)| bytes(&row.0)))
        })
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
            Some(Events { events, through, partition_count })
        })
    }
}
