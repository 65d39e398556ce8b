//! The result of a scan, which is taken a batch at a time.
//!
//! A cursor is fixed when it is opened: it shows neither later commits nor its transaction's later
//! writes. Callers must not assume that a range fits in one batch, or in memory.

use std::borrow::Cow;

use shardline_store::{Space, Tree};

use crate::Abort;
use crate::ids::Key;

/// The keys from one, inclusive, to another, exclusive, in the order in which they are wanted.
#[derive(Clone)]
struct Extent {
    from: Key,
    /// None for the end of the space.
    to: Option<Key>,
    is_backward: bool,
}

/// The rows of one range of one space.
pub struct RowCursor {
    /// It is right only within the range.
    pub(super) tree: Tree,
    extent: Extent,
    is_finished: bool,
}

/// Some consecutive rows of a cursor. There may be none, or more than a job should read in one turn.
pub struct RowBatch {
    tree: Tree,
    extent: Extent,
}

impl RowCursor {
    /// For rows that are all in one tree, as the catalog's are.
    pub fn over(tree: Tree, space: Space, from: &[u8], to: Option<&[u8]>) -> RowCursor {
        let (from, to) = (Key::new(space, from), to.map(|to| Key::new(space, to)));
        RowCursor { tree, extent: Extent { from, to, is_backward: false }, is_finished: false }
    }

    /// Has it start from the highest key. This must come before its first batch.
    pub fn backward_if(mut self, is_backward: bool) -> RowCursor {
        self.extent.is_backward = is_backward;
        self
    }

    /// None once all the rows have been given.
    pub async fn next_batch(&mut self) -> Result<Option<RowBatch>, Abort> {
        if std::mem::replace(&mut self.is_finished, true) {
            return Ok(None);
        }
        Ok(Some(RowBatch { tree: self.tree.clone(), extent: self.extent.clone() }))
    }

    /// Copies its first rows, with their keys. It does not pause, so `limit` or the range must be small.
    pub async fn collect(mut self, limit: usize) -> Result<Vec<(Vec<u8>, Vec<u8>)>, Abort> {
        let mut rows = Vec::new();
        while rows.len() < limit
            && let Some(batch) = self.next_batch().await?
        {
            let wanted = batch.rows().take(limit - rows.len());
            rows.extend(wanted.map(|(key, row)| (key.to_vec(), row.to_vec())));
        }
        Ok(rows)
    }

    /// Reads one key of its range, and does not move.
    pub async fn look_up(&self, key: &[u8]) -> Result<Option<Cow<'_, [u8]>>, Abort> {
        Ok(self.tree.get(key).map(Cow::Borrowed))
    }

    /// Roughly the size of its whole space.
    pub fn bytes_of_space(&self) -> usize {
        self.tree.bytes()
    }

    /// The ends of its range, unless that is empty.
    pub(super) fn ends(&self) -> Option<(Key, Key)> {
        let Extent { from, to, .. } = self.extent.clone();
        let to = to.unwrap_or_else(|| Key::end(from.space(), None));
        (from < to).then_some((from, to))
    }
}

impl RowBatch {
    /// Each key and its row, in the cursor's order.
    #[inline]
    pub fn rows(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        let Extent { from, to, is_backward } = &self.extent;
        let (mut range, is_backward) =
            (self.tree.range(from.bytes(), to.as_ref().map(Key::bytes)), *is_backward);
        std::iter::from_fn(move || if is_backward { range.next_back() } else { range.next() })
    }
}
