//! The rows of one partition: a tree for each table and index that has any there.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::slots::{SLOT_SPACES, Slots};
use crate::tree::Prefetcher;
use crate::{Batch, Change, Slot, SlotChange, SlotSpace, Tree, changes, clock_of, split_staged};

const FEW_SPACES: usize = 16;

/// The keyspace of one table or index.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Hash, Ord, PartialEq, PartialOrd, Serialize)]
pub struct Space(pub u32);

/// Spaces numbered below this one hold the transaction layer's own state, as do those from 2^31 on.
pub const FIRST_ENGINE_SPACE: Space = Space(16);

/// A clone is a pinned view: it copies one pointer a space, and never sees later changes.
#[derive(Clone, Debug, Default, Eq)]
pub struct Rows {
    trees: Trees,
    pub(crate) slots: [Slots; SLOT_SPACES],
    pub(crate) clock: Option<u64>,
}

/// The clock is left out, since it is never taken back.
impl PartialEq for Rows {
    fn eq(&self, other: &Rows) -> bool {
        let Rows { trees, slots, clock: _ } = self;
        (trees, slots) == (&other.trees, &other.slots)
    }
}

/// In order of space. None is empty, so an idle partition holds no memory.
#[derive(Clone, Debug, Default, Eq, PartialEq)]
struct Trees(Vec<(Space, Tree)>);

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
        if !self.cleared.is_empty() {
            self.cleared.retain(|(at, _)| *at >= end);
        }
    }
}

impl Rows {
    #[inline]
    pub fn get(&self, space: Space, key: &[u8]) -> Option<&[u8]> {
        self.tree(space).get(key)
    }

    #[inline]
    pub fn tree(&self, space: Space) -> &Tree {
        self.trees.get(space)
    }

    /// The spaces that hold rows, in order.
    pub fn spaces(&self) -> impl Iterator<Item = Space> {
        self.trees.0.iter().map(|(space, _)| *space)
    }

    pub fn set_tree(&mut self, space: Space, tree: Tree) {
        self.trees.edit(space, |old| *old = tree);
    }

    #[inline]
    pub fn slot(&self, slot: Slot) -> Option<&[u8]> {
        Some(self.slots[slot.space()].get(slot.index())).filter(|value| !value.is_empty())
    }

    /// The filled ones, in order.
    pub fn slots(&self, space: SlotSpace) -> impl Iterator<Item = (Slot, &[u8])> {
        let filled = self.slots[usize::from(space.0)].iter_from(0);
        filled.map(move |(index, value)| (Slot::new(space, index), value))
    }

    /// A pinned view for a reader of rows, which does not make writers copy any slots.
    pub fn without_slots(&self) -> Rows {
        Rows { trees: self.trees.clone(), slots: Default::default(), clock: self.clock }
    }

    /// Roughly how much memory the rows and slots take.
    pub fn bytes(&self) -> usize {
        let trees = self.trees.0.iter().map(|(_, tree)| tree.bytes());
        trees.chain(self.slots.iter().map(Slots::bytes)).sum()
    }

    /// Roughly how much of the rows' is not shared with another view.
    pub fn bytes_apart_from(&self, other: &Rows) -> usize {
        self.trees.0.iter().map(|(space, tree)| tree.bytes_apart_from(other.tree(*space))).sum()
    }

    /// The highest of all the records that have been applied, even if they were then taken back.
    pub fn clock(&self) -> Option<u64> {
        self.clock
    }

    pub fn apply(&mut self, batch: &[u8]) {
        let clock = clock_of(batch);
        self.clock = self.clock.max(clock);
        for change in changes(batch) {
            match change {
                Change::Slot(slot, change) => self.change_slot(slot, change, clock, Trees::apply),
                change => self.trees.apply(change),
            }
        }
    }

    /// Applies batches in order. It first starts loading their rows, so that the cache misses overlap.
    pub fn apply_all<'a>(&mut self, batches: impl Iterator<Item = &'a [u8]> + Clone) {
        self.prefetch(batches.clone());
        batches.for_each(|batch| self.apply(batch));
    }

    fn prefetch<'a>(&self, batches: impl Iterator<Item = &'a [u8]>) {
        let mut rows = Prefetcher::default();
        for batch in batches {
            for change in changes(batch) {
                // A commit's first row. One that was staged in these same batches is missed.
                let change = match change {
                    _ if rows.is_full() => return rows.finish(),
                    Change::Slot(slot, SlotChange::Commit) => {
                        changes(split_staged(self.slot(slot).unwrap_or_default()).0).next()
                    }
                    change => Some(change),
                };
                if let Some(Change::Put(space, key, _)) = change {
                    rows.add(self.tree(space), key);
                }
            }
        }
        rows.finish();
    }

    /// Returns the range that it has added to `undo`.
    pub fn apply_with_undo(&mut self, batch: &[u8], undo: &mut Undo) -> Range<usize> {
        let clock = clock_of(batch);
        self.clock = self.clock.max(clock);
        let start = undo.opposites.as_bytes().len();
        for change in changes(batch) {
            let Change::Slot(slot, change) = change else {
                self.trees.apply_with_undo(change, undo);
                continue;
            };
            undo.opposites.write_slot(slot, 0, [self.slot(slot).unwrap_or_default()]);
            self.change_slot(slot, change, clock, |trees, staged| {
                trees.apply_with_undo(staged, undo)
            });
        }
        start..undo.opposites.as_bytes().len()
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
                Change::Slot(slot, change) => self.change_slot(slot, change, None, Trees::apply),
                opposite => self.trees.apply(opposite),
            }
        }
    }

    #[inline(always)]
    fn change_slot(
        &mut self,
        slot: Slot,
        change: SlotChange,
        clock: Option<u64>,
        mut apply: impl FnMut(&mut Trees, Change),
    ) {
        let slots = &mut self.slots[slot.space()];
        match change {
            SlotChange::Write { kept, rest } => slots.write(slot.index(), kept, rest, None),
            SlotChange::Dated { kept, rest } => {
                slots.write(slot.index(), kept, rest, clock.or(Some(0)))
            }
            SlotChange::Commit => {
                let (staged, _) = split_staged(slots.get(slot.index()));
                changes(staged).for_each(|change| apply(&mut self.trees, change));
                slots.write(slot.index(), 0, &[], None);
            }
        }
    }
}

impl Trees {
    #[inline]
    fn get(&self, space: Space) -> &Tree {
        static EMPTY: Tree = Tree::new();
        self.find(space).map_or(&EMPTY, |index| &self.0[index].1)
    }

    fn apply(&mut self, change: Change) {
        match change {
            Change::Put(space, key, value) => self.edit(space, |tree| tree.put(key, value)),
            Change::Delete(space, key) => self.edit(space, |tree| tree.remove(key)),
            Change::DeleteBelow(space, key) => self.edit(space, |tree| tree.remove_below(key)),
            Change::Clear(space) => self.edit(space, |tree| *tree = Tree::new()),
            Change::Swap(one, other) => {
                let trees = [(one, self.get(other).clone()), (other, self.get(one).clone())];
                trees.into_iter().for_each(|(space, tree)| self.edit(space, |old| *old = tree));
            }
            Change::Slot(..) => {}
        }
    }

    fn apply_with_undo(&mut self, change: Change, Undo { opposites, cleared }: &mut Undo) {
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
            Change::Clear(space) | Change::DeleteBelow(space, _) => {
                cleared.push((opposites.as_bytes().len(), self.get(space).clone()));
                opposites.clear_space(space);
                self.apply(change);
            }
            Change::Swap(one, other) => {
                opposites.swap_spaces(one, other);
                self.apply(change);
            }
            Change::Slot(..) => {}
        }
    }

    #[inline]
    fn edit(&mut self, space: Space, edit: impl FnOnce(&mut Tree)) {
        let index = self.find(space).unwrap_or_else(|index| {
            self.0.insert(index, (space, Tree::new()));
            index
        });
        let tree = &mut self.0[index].1;
        edit(tree);
        if tree.is_empty() {
            self.0.remove(index);
        }
    }

    #[inline]
    fn find(&self, space: Space) -> Result<usize, usize> {
        // No load of a scan waits for another, so their cache misses overlap.
        if self.0.len() <= FEW_SPACES
            && let Some(index) = self.0.iter().position(|it| it.0 == space)
        {
            return Ok(index);
        }
        self.0.binary_search_by_key(&space, |(space, _)| *space)
    }
}
