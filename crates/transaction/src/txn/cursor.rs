//! The result of a scan, which is taken a batch at a time.
//!
//! A cursor is fixed when it is opened: it shows neither later commits nor its transaction's later
//! writes. Callers must not assume that a range fits in one batch, or in memory.

use std::borrow::Cow;
use std::ops::ControlFlow;

use futures_util::future::Either;
use shardline_replication::runs::{Memory, Piece, Work};
use shardline_store::{Probe, Space, Tree, View};

use crate::cold::reads::layers_of;
use crate::ids::Key;
use crate::{Abort, Txn};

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
    /// Its rows, which are right only within the range. If it has `layers`, these are just its
    /// transaction's own puts.
    tree: Tree,
    /// What is left of the range.
    extent: Extent,
    is_finished: bool,
    bytes_of_space: usize,
    layers: Option<Box<ColdLayers>>,
}

/// For a range that meets a space's cold layers. A worker merges them, one piece at a time.
struct ColdLayers {
    txn: Txn,
    committed: View,
    /// The keys that its transaction has deleted.
    deleted: Tree,
    /// It starts small, since many scans stop early.
    piece_bytes: usize,
}

/// Some consecutive rows of a cursor. There may be none, or more than a job should read in one turn.
pub struct RowBatch(BatchRows);

enum BatchRows {
    Tree(Tree, Extent),
    Piece(Piece),
}

impl RowCursor {
    /// For rows that are all in one tree, as the catalog's are.
    pub fn over(tree: Tree, space: Space, from: &[u8], to: Option<&[u8]>) -> RowCursor {
        let (from, to) = (Key::new(space, from), to.map(|to| Key::new(space, to)));
        let (extent, bytes_of_space) = (Extent { from, to, is_backward: false }, tree.bytes());
        RowCursor { tree, extent, is_finished: false, bytes_of_space, layers: None }
    }

    /// Gives it the committed rows of its space.
    pub(super) fn open(&mut self, txn: &Txn, committed: View) {
        let Extent { from, to, .. } = &self.extent;
        self.bytes_of_space = committed.bytes() + committed.file_bytes() as usize;
        match committed.tree_for(from.bytes(), to.as_ref().map(Key::bytes)) {
            Some(tree) => self.tree = tree.clone(),
            None => {
                let piece_bytes = txn.shared.state().replication.config().chunk_bytes / 16;
                let (txn, deleted) = (txn.clone(), Tree::new());
                self.layers = Some(Box::new(ColdLayers { txn, committed, deleted, piece_bytes }));
            }
        }
    }

    /// Has it show this for a key.
    pub(crate) fn set(&mut self, key: &[u8], row: Option<&[u8]>) {
        match row {
            Some(row) => self.tree.put(key, row),
            None => {
                self.tree.remove(key);
                self.layers.iter_mut().for_each(|layers| layers.deleted.put(key, &[]));
            }
        }
    }

    /// Takes that back, for a key that has no committed row in memory.
    pub(super) fn unset(&mut self, key: &[u8]) {
        self.tree.remove(key);
        self.layers.iter_mut().for_each(|layers| layers.deleted.remove(key));
    }

    /// Has it start from the highest key. This must come before its first batch.
    pub fn backward_if(mut self, is_backward: bool) -> RowCursor {
        self.extent.is_backward = is_backward;
        self
    }

    /// None once all the rows have been given.
    pub async fn next_batch(&mut self) -> Result<Option<RowBatch>, Abort> {
        if self.is_finished {
            return Ok(None);
        }
        let Some(layers) = &mut self.layers else {
            self.is_finished = true;
            return Ok(Some(RowBatch(BatchRows::Tree(self.tree.clone(), self.extent.clone()))));
        };
        let mut piece = Box::pin(layers.next_piece(&self.tree, &self.extent)).await?;
        match piece.rest.take().map(|rest| Key::new(self.extent.from.space(), &rest)) {
            Some(rest) if self.extent.is_backward => self.extent.to = Some(rest),
            Some(rest) => self.extent.from = rest,
            None => self.is_finished = true,
        }
        Ok(Some(RowBatch(BatchRows::Piece(piece))))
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
        let own = self.tree.get(key);
        let layers =
            self.layers.as_ref().filter(|it| own.is_none() && it.deleted.get(key).is_none());
        let Some(ColdLayers { txn, committed, .. }) = layers.map(Box::as_ref) else {
            return Ok(own.map(Cow::Borrowed));
        };
        Ok(match committed.probe(key) {
            Probe::Row(row) => Some(Cow::Borrowed(row)),
            Probe::Absent => None,
            Probe::InFiles(runs) => {
                let key = Key::new(self.extent.from.space(), key);
                Box::pin(txn.read_runs(runs, &key)).await?.map(|row| Cow::Owned(row.into_vec()))
            }
        })
    }

    /// Roughly the size of its whole space, in memory and in files.
    pub fn bytes_of_space(&self) -> usize {
        self.bytes_of_space
    }

    /// The ends of its range, unless that is empty.
    pub(super) fn ends(&self) -> Option<(Key, Key)> {
        let Extent { from, to, .. } = self.extent.clone();
        let to = to.unwrap_or_else(|| Key::end(from.space(), None));
        (from < to).then_some((from, to))
    }
}

impl ColdLayers {
    async fn next_piece(&mut self, own: &Tree, extent: &Extent) -> Result<Piece, Abort> {
        let mut layers = layers_of(&self.committed);
        layers.memory.push(Memory { rows: own.clone(), tombstones: self.deleted.clone() });
        let work = Work::Scan {
            layers,
            from: extent.from.bytes().to_vec(),
            to: extent.to.as_ref().map(|to| to.bytes().to_vec()),
            is_backward: extent.is_backward,
            max_bytes: self.piece_bytes,
        };
        let most = {
            let replication = &mut self.txn.shared.state().replication;
            replication.count(if extent.is_backward { "cold_scan_backward" } else { "cold_scan" });
            4 * replication.config().chunk_bytes
        };
        self.piece_bytes = most.min(4 * self.piece_bytes.max(1));
        self.txn.scan_files(work).await
    }
}

impl RowBatch {
    /// For a long scan, forwards: shows a visitor about so many bytes of rows, from a key on, or else
    /// from the start. Gives the key from which to go on, if rows may be left.
    #[inline(always)]
    pub fn visit<Stop>(
        &self,
        from: Option<&[u8]>,
        bytes: usize,
        mut visitor: impl FnMut(&[u8], &[u8]) -> ControlFlow<Stop>,
    ) -> ControlFlow<Stop, Option<&[u8]>> {
        match &self.0 {
            BatchRows::Tree(tree, extent) => {
                let to = extent.to.as_ref().map(Key::bytes);
                tree.range(from.unwrap_or(extent.from.bytes()), to).visit(bytes, visitor)
            }
            // It is of a bounded size, and cannot be searched.
            BatchRows::Piece(piece) => {
                for (key, row) in piece.rows().skip_while(|(key, _)| Some(*key) < from) {
                    visitor(key, row)?;
                }
                ControlFlow::Continue(None)
            }
        }
    }

    /// Each key and its row, in the cursor's order.
    #[inline]
    pub fn rows(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        let mut rows = match &self.0 {
            BatchRows::Tree(tree, Extent { from, to, is_backward }) => {
                Either::Left((tree.range(from.bytes(), to.as_ref().map(Key::bytes)), *is_backward))
            }
            BatchRows::Piece(piece) => Either::Right(piece.rows()),
        };
        std::iter::from_fn(move || match &mut rows {
            Either::Left((range, false)) => range.next(),
            Either::Left((range, true)) => range.next_back(),
            Either::Right(piece) => piece.next(),
        })
    }
}
