//! Keeping the locked rows in memory, when the frozen layer that has them is about to go.
//!
//! Ranges count as well as keys. A key that is read under its reader's own range has no lock of its own.

use shardline_replication::Replication;
use shardline_store::{Batch, Space, Tree};

use crate::ids::Key;
use crate::locks::Target;
use crate::participant::bulk::ITEM_BYTES;
use crate::participant::primary::Primary;

/// The ranges of one frozen layer whose rows have been kept. A large lock takes many turns.
#[derive(Default)]
pub(super) struct Kept(Vec<(Key, Key)>);

impl Kept {
    /// The first key from this one on that is in none of them.
    fn end_from<'a>(&'a self, mut key: &'a Key) -> &'a Key {
        while let Some((_, end)) = self.0.iter().find(|(from, to)| (from..to).contains(&key)) {
            key = end;
        }
        key
    }
}

impl Primary {
    /// Warms some of a space's frozen rows that are locked, or have been read speculatively. Returns
    /// whether that was all of them.
    pub(super) fn keep_locked_rows(
        &mut self,
        replication: &mut Replication,
        space: Space,
        kept: &mut Kept,
    ) -> bool {
        let view = self.rows(replication).view(space).clone();
        let Some(frozen) = view.frozen() else { return true };
        let (whole, mut batch) = (Target::space(space), Batch::new());
        // Returns what it has cost.
        let mut keep = |key: &[u8], row: &[u8]| {
            let is_current =
                [view.newest(), view.tombstones()].iter().all(|it| it.get(key).is_none());
            is_current.then(|| batch.put(space, key, row)).map_or(0, |()| key.len() + row.len())
        };
        let speculative = self.branches.values().flat_map(|branch| branch.speculative_reads());
        let mut targets = self.locks.held_within(&whole).chain(speculative);
        let mut room = 4 * replication.config().chunk_bytes;
        let is_all = targets.all(|target| match target {
            Target::Key(key) => {
                let row = frozen.rows.get(key.bytes()).filter(|_| key.space() == space);
                room = room.saturating_sub(row.map_or(0, |row| keep(key.bytes(), row)));
                room > 0
            }
            Target::Range(range) => {
                let from = kept.end_from(whole.start().max(&range.0)).clone();
                let mut rows = rows_between(&frozen.rows, space, &from, &range.1);
                let left = rows.find(|(key, row)| {
                    let is_left = room == 0;
                    room =
                        room.saturating_sub(if is_left { 0 } else { ITEM_BYTES + keep(key, row) });
                    is_left
                });
                let end = left.map_or_else(|| range.1.clone(), |(key, _)| Key::new(space, key));
                if rows_between(&frozen.rows, space, &from, &end).next().is_some() {
                    kept.0.push((from, end));
                }
                left.is_none()
            }
        });
        drop(targets);
        drop(view);
        if !batch.is_empty() {
            replication.count(if is_all { "locked_rows_kept" } else { "locked_rows_kept_in_part" });
            self.append_warms(replication, batch);
        }
        is_all
    }
}

/// `from` is not before the space, but either end may be after it.
fn rows_between<'a>(
    tree: &'a Tree,
    space: Space,
    from: &Key,
    to: &Key,
) -> impl Iterator<Item = (&'a [u8], &'a [u8])> + use<'a> {
    let end = (to.space() == space).then(|| to.bytes());
    (from.space() == space && from < to)
        .then(|| tree.range(from.bytes(), end))
        .into_iter()
        .flatten()
}
