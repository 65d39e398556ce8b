//! What a partition decides for itself about an index that is beside its rows, since only it has the
//! numbers: whether the index is worth reading, and which term to look up in an inverted one.

use std::cell::Cell;

use shardline_value::terms;

use super::scan::{AFTER_ALL, KeyRange};
use crate::cache::Relation;
use crate::catalog::Table;
use crate::execute::{Flow, Frame, Run, breathe};
use crate::plan::Scan;

/// Looking a row up costs about as much as scanning this many.
const SCANNED_FOR_A_LOOKUP: usize = 6;
/// A smaller table costs little either way.
const FEWEST_SCANNED: usize = 64;
/// A term with more entries counts as no more common than one with this many.
const MOST_COUNTED: usize = 256;
/// Any one term finds all the rows, so the others of a big value need not be looked at.
const MOST_COMPARED: usize = 32;

/// Roughly how often each term has been looked up on this shard.
pub struct TermCounts(Box<[Cell<u32>]>);

impl Default for TermCounts {
    fn default() -> TermCounts {
        TermCounts(vec![Cell::new(0); 1024].into())
    }
}

impl TermCounts {
    fn count(&self, term: i64) -> u32 {
        let count = &self.0[term as usize % self.0.len()];
        count.replace(count.get().wrapping_add(1))
    }
}

impl Run {
    /// The entries that lead to all the rows of a scan of an inverted index. `None` if no term is known
    /// to, as for `@> '{}'`.
    ///
    /// For `@>` it takes the rarest term. Only that is locked, so lookups that also share a common
    /// term do not hold up each other's inserts. A term that has no entries yet is taken to be common
    /// if it is often asked for.
    pub(super) async fn term_ranges(
        &self,
        frame: &Frame<'_>,
        scan: &Scan,
        table: &Table,
    ) -> Flow<Option<Vec<KeyRange>>> {
        self.note_scan(scan, table);
        let (mut required, mut any_of) = (Vec::new(), None);
        for containment in scan.containments(table) {
            let value = frame.eval(containment.value, &[])?;
            let range = |term| KeyRange::under(Relation::term_prefix(containment.element, term));
            let terms = terms(&value)?.into_iter();
            if value.is_null() {
                return Ok(Some(Vec::new()));
            } else if containment.is_overlap {
                any_of = Some(terms.map(range).collect());
            } else {
                required.extend(terms.take(MOST_COMPARED).map(|term| (term, range(term))));
            }
        }
        if required.len() > 1 {
            let entries = self.txn.glance_at(scan.space(table))?;
            required.sort_by_cached_key(|(term, range)| {
                let found = entries.keys(&range.from, range.to.as_deref()).take(MOST_COUNTED);
                (found.count(), self.engine.term_counts().count(*term))
            });
        }
        Ok(required.into_iter().next().map(|(_, range)| vec![range]).or(any_of))
    }

    /// Whether it is better to scan the partition's rows than to look up those of some ranges of entries.
    /// Under locks it is so only where the ranges leave writers no row, and no room for a later one.
    pub(super) async fn is_scan_better(
        &self,
        scan: &Scan,
        table: &Table,
        ranges: &[KeyRange],
    ) -> Flow<bool> {
        let is_open = matches!(ranges, [only] if only.to.as_deref() == Some(&[AFTER_ALL]));
        let is_snapshot = self.is_on_snapshot();
        if !is_snapshot && !is_open {
            return Ok(false);
        }
        let rows = self.txn.glance_at(table.space)?.row_count();
        let mut left = if is_snapshot { rows / SCANNED_FOR_A_LOOKUP } else { rows };
        let entries = self.txn.glance_at(scan.space(table))?;
        for range in ranges.iter().filter(|it| it.to.is_some() && rows >= FEWEST_SCANNED) {
            for _ in entries.keys(&range.from, range.to.as_deref()) {
                left -= 1;
                if left == 0 {
                    return Ok(true);
                } else if left % 16 == 0 {
                    breathe!(self);
                }
            }
        }
        Ok(false)
    }
}
