//! The rows of one partition: a tree for each table and index that has any there.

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

/// What takes one batch back.
#[derive(Clone, Debug, Default)]
pub struct Undo {
    /// The opposite of each change, first change first. A `Clear` stands for one of `cleared`.
    opposites: Batch,
    cleared: Vec<Tree>,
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

    /// Starts loading the rows that some batches will change, so that their cache misses overlap.
    pub fn prefetch<'a>(&self, batches: impl Iterator<Item = &'a [u8]>) {
        Tree::prefetch(batches.flat_map(changes).filter_map(|change| match change {
            Change::Put(space, key, _) => Some((self.tree(space), key)),
            Change::Delete(..) | Change::Clear(_) | Change::Swap(..) => None,
        }));
    }

    pub fn apply_with_undo(&mut self, batch: &[u8]) -> Undo {
        self.clock = self.clock.max(clock_of(batch));
        // Old values are mostly about as long as new ones.
        let mut opposites = Batch::with_capacity(batch.len() + batch.len() / 8);
        let mut cleared = Vec::new();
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
                    opposites.clear_space(space);
                    self.edit(space, |tree| cleared.push(std::mem::take(tree)));
                }
                Change::Swap(one, other) => {
                    opposites.swap_spaces(one, other);
                    self.apply_change(change);
                }
            }
        }
        Undo { opposites, cleared }
    }

    /// Takes a batch back. Every later batch must have been taken back already.
    pub fn undo(&mut self, undo: &Undo) {
        let opposites: Vec<Change> = changes(undo.opposites.as_bytes()).collect();
        let mut cleared = undo.cleared.iter().rev();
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
