//! The rows of one partition: a tree for each table and index that has any there.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{Batch, Change, Tree, changes, clock_of};

const FEW_SPACES: usize = 16;

/// The keyspace of one table or index.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Hash, Ord, PartialEq, PartialOrd, Serialize)]
pub struct Space(pub u32);

/// Spaces numbered below this one hold the transaction layer's own state, as do those from 2^31 on.
pub const FIRST_ENGINE_SPACE: Space = Space(16);

/// A clone is a pinned view: it copies one pointer a space, and never sees later changes.
#[derive(Clone, Debug, Default, Eq)]
pub struct Rows {
    /// In order of space. None is empty, so an idle partition holds no memory.
    trees: Vec<(Space, Tree)>,
    pub(crate) clock: Option<u64>,
}

impl PartialEq for Rows {
    fn eq(&self, other: &Rows) -> bool {
        self.trees == other.trees
    }
}

/// What takes some batches back. Each has a range of it.
#[derive(Clone, Debug, Default)]
pub struct Undo {
    /// The opposite of each change, first change first. A `Clear` stands for one of `cleared`.
    opposites: Batch,
    /// Each with where its `Clear` starts.
    cleared: Vec<(usize, Tree)>,
}

impl Undo {
    /// Empties it, and keeps its buffer if that is no larger than this.
    #[inline]
    pub fn clear(&mut self, kept_bytes: usize) {
        self.opposites.clear(kept_bytes);
        self.cleared.clear();
    }

    /// Frees the spaces that were cleared by batches which will never be taken back.
    #[inline]
    pub fn forget_trees_before(&mut self, end: usize) {
        self.cleared.retain(|(at, _)| *at >= end);
    }
}

impl Rows {
    pub fn get(&self, space: Space, key: &[u8]) -> Option<&[u8]> {
        self.tree(space).get(key)
    }

    pub fn tree(&self, space: Space) -> &Tree {
        static EMPTY: Tree = Tree::new();
        self.find(space).map_or(&EMPTY, |index| &self.trees[index].1)
    }

    /// The spaces that hold rows, in order.
    pub fn spaces(&self) -> impl Iterator<Item = Space> {
        self.trees.iter().map(|(space, _)| *space)
    }

    pub fn set_tree(&mut self, space: Space, tree: Tree) {
        self.edit(space, |old| *old = tree);
    }

    /// Roughly how much memory the rows take.
    pub fn bytes(&self) -> usize {
        self.trees.iter().map(|(_, tree)| tree.bytes()).sum()
    }

    /// Roughly how much of that is not shared with another view.
    pub fn bytes_apart_from(&self, other: &Rows) -> usize {
        self.trees.iter().map(|(space, tree)| tree.bytes_apart_from(other.tree(*space))).sum()
    }

    /// The highest of all the records that have been applied, even if they were then taken back.
    pub fn clock(&self) -> Option<u64> {
        self.clock
    }

    pub fn apply(&mut self, batch: &[u8]) {
        self.clock = self.clock.max(clock_of(batch));
        for change in changes(batch) {
            self.apply_change(change);
        }
    }

    /// Applies batches in order. It first starts loading their rows, so that the cache misses overlap.
    pub fn apply_all<'a>(&mut self, batches: impl Iterator<Item = &'a [u8]> + Clone) {
        Tree::prefetch(batches.clone().flat_map(changes).filter_map(|change| match change {
            Change::Put(space, key, _) => Some((self.tree(space), key)),
            Change::Delete(..) | Change::Clear(_) | Change::Swap(..) => None,
        }));
        batches.for_each(|batch| self.apply(batch));
    }

    /// Returns the range that it has added to `undo`.
    pub fn apply_with_undo(&mut self, batch: &[u8], undo: &mut Undo) -> Range<usize> {
        self.clock = self.clock.max(clock_of(batch));
        let Undo { opposites, cleared } = undo;
        let start = opposites.as_bytes().len();
        for change in changes(batch) {
            match change {
                Change::Put(space, key, value) => self.edit(space, |tree| {
                    tree.put_seeing(key, value, |old| match old {
                        Some(old) => opposites.put(space, key, old),
                        None => opposites.delete(space, key),
                    });
                }),
                Change::Delete(space, key) => self.edit(space, |tree| {
                    tree.remove_seeing(key, |old| opposites.put(space, key, old));
                }),
                Change::Clear(space) => {
                    let at = opposites.as_bytes().len();
                    opposites.clear_space(space);
                    self.edit(space, |tree| cleared.push((at, std::mem::take(tree))));
                }
                Change::Swap(one, other) => {
                    opposites.swap_spaces(one, other);
                    self.apply_change(change);
                }
            }
        }
        start..opposites.as_bytes().len()
    }

    /// Takes a batch back. Every later batch must have been taken back already.
    pub fn undo(&mut self, undo: &Undo, range: Range<usize>) {
        let opposites: Vec<Change> = changes(&undo.opposites.as_bytes()[range.clone()]).collect();
        let mut cleared =
            undo.cleared.iter().rev().filter(|(at, _)| range.contains(at)).map(|(_, tree)| tree);
        for opposite in opposites.into_iter().rev() {
            match opposite {
                Change::Clear(space) => {
                    self.set_tree(space, cleared.next().expect("a tree for each clear").clone());
                }
                Change::Put(..) | Change::Delete(..) | Change::Swap(..) => {
                    self.apply_change(opposite)
                }
            }
        }
    }

    fn apply_change(&mut self, change: Change) {
        match change {
            Change::Put(space, key, value) => self.edit(space, |tree| tree.put(key, value)),
            Change::Delete(space, key) => self.edit(space, |tree| tree.remove(key)),
            Change::Clear(space) => self.set_tree(space, Tree::new()),
            Change::Swap(one, other) => {
                let trees = [(one, self.tree(other).clone()), (other, self.tree(one).clone())];
                trees.into_iter().for_each(|(space, tree)| self.set_tree(space, tree));
            }
        }
    }

    fn edit(&mut self, space: Space, edit: impl FnOnce(&mut Tree)) {
        let index = self.find(space).unwrap_or_else(|index| {
            self.trees.insert(index, (space, Tree::new()));
            index
        });
        let tree = &mut self.trees[index].1;
        edit(tree);
        if tree.is_empty() {
            self.trees.remove(index);
        }
    }

    fn find(&self, space: Space) -> Result<usize, usize> {
        if self.trees.len() > FEW_SPACES {
            return self.trees.binary_search_by_key(&space, |(space, _)| *space);
        }
        // No load here waits for another, so their cache misses overlap.
        let index = self.trees.iter().filter(|(other, _)| *other < space).count();
        if self.trees.get(index).is_some_and(|it| it.0 == space) { Ok(index) } else { Err(index) }
    }
}
