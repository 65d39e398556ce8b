//! The rows of one partition: a tree for each table and index that has any there.

use std::ops::Range;

use arrayvec::ArrayVec;
use serde::{Deserialize, Serialize};

use crate::slots::{SLOT_SPACES, Slots};
use crate::tree::{MOST_PREFETCHED, Prefetcher, Warmth};
use crate::{
    Batch, Change, JobId, LayerChange, Run, Slot, SlotChange, SlotSpace, Tree, View, changes,
    clock_of, split_staged,
};

const FEW_SPACES: usize = 16;
/// Room for the staged rows that some batches commit, whose slots are reused before they are applied.
const STAGED_BYTES: usize = 1 << 10;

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
struct Trees(Vec<(Space, View)>);

/// What takes some batches back. Each has a range of it.
#[derive(Clone, Debug, Default)]
pub struct Undo {
    /// The opposite of each change, first change first. A `Clear` stands for one of `cleared`, and a
    /// `Delete` leaves no tombstone.
    opposites: Batch,
    /// Each with where its `Clear` starts.
    cleared: Vec<(usize, View)>,
}

impl Undo {
    /// Empties it, and keeps its buffer if that is no larger than this.
    #[inline]
    pub fn clear(&mut self, kept_bytes: usize) {
        self.opposites.clear(kept_bytes);
        self.cleared.clear();
    }

    /// Whether it keeps more than so many bytes of rows, or any whole space.
    #[inline]
    pub fn exceeds(&self, bytes: usize) -> bool {
        self.opposites.as_bytes().len() > bytes || !self.cleared.is_empty()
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
    /// Reads memory alone; see [`View::get`].
    #[inline]
    pub fn get(&self, space: Space, key: &[u8]) -> Option<&[u8]> {
        self.view(space).get(key)
    }

    /// For a space that never has cold layers. It panics rather than leave out a row.
    #[inline]
    pub fn tree(&self, space: Space) -> &Tree {
        let view = self.view(space);
        assert!(!view.has_cold_layers(), "a space with cold layers is read through its view");
        view.newest()
    }

    #[inline]
    pub fn view(&self, space: Space) -> &View {
        self.trees.get(space)
    }

    /// Those of the spaces that hold rows, in order.
    pub fn views(&self) -> impl Iterator<Item = (Space, &View)> {
        self.trees.0.iter().map(|(space, view)| (*space, view))
    }

    pub fn has_cold_layers(&self) -> bool {
        self.views().any(|(_, view)| view.has_cold_layers())
    }

    /// Those of every space.
    pub fn runs(&self) -> impl Iterator<Item = &Run> {
        self.views().flat_map(|(_, view)| view.runs())
    }

    /// The open flushes and merges of every space.
    pub fn jobs(&self) -> impl Iterator<Item = JobId> {
        self.views().flat_map(|(_, view)| view.jobs())
    }

    /// The spaces that hold rows, in order.
    pub fn spaces(&self) -> impl Iterator<Item = Space> {
        self.trees.0.iter().map(|(space, _)| *space)
    }

    /// Replaces all its layers.
    pub fn set_tree(&mut self, space: Space, tree: impl Into<View>) {
        self.trees.edit(space, |old| *old = tree.into());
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

    /// Just enough for later records to give the same runs as they would with all the rows.
    pub fn files_only(&self) -> Rows {
        let mut rows = Rows::default();
        self.views().for_each(|(space, view)| rows.set_tree(space, view.files_only()));
        rows
    }

    /// Roughly how much memory the rows and slots take.
    pub fn bytes(&self) -> usize {
        let trees = self.trees.0.iter().map(|(_, tree)| tree.bytes());
        trees.chain(self.slots.iter().map(Slots::bytes)).sum()
    }

    /// Roughly how much of the rows' is not shared with another view.
    pub fn bytes_apart_from(&self, other: &Rows) -> usize {
        self.trees.0.iter().map(|(space, tree)| tree.bytes_apart_from(other.view(*space))).sum()
    }

    /// What gives these the trees of `other`. None if either has cold layers, or if more than so many of
    /// their trees' nodes are not shared.
    pub fn changes_to(&self, other: &Rows, mut most_nodes: usize) -> Option<Batch> {
        if self.has_cold_layers() || other.has_cold_layers() {
            return None;
        }
        let mut batch = Batch::new();
        for space in self.spaces().chain(other.spaces().filter(|&it| self.view(it).is_empty())) {
            self.tree(space).changes_to(
                other.tree(space),
                &mut most_nodes,
                |key, row| match row {
                    Some(row) => batch.put(space, key, row),
                    None => batch.delete(space, key),
                },
            )?;
        }
        Some(batch)
    }

    /// The highest of all the records that have been applied, even if they were then taken back.
    pub fn clock(&self) -> Option<u64> {
        self.clock
    }

    pub fn apply(&mut self, batch: &[u8]) {
        let clock = self.observe(batch);
        changes(batch).for_each(|change| self.apply_change(change, clock));
    }

    /// The same, and several times quicker for the batches of an [`Image`](crate::Image).
    pub fn append(&mut self, batch: &[u8]) {
        let (clock, mut changes) = (self.observe(batch), changes(batch).peekable());
        let mut rows = Vec::new();
        while let Some(change) = changes.next() {
            let Change::Put(space, key, value) = change else {
                self.apply_change(change, clock);
                continue;
            };
            rows.push((key, value));
            if !matches!(changes.peek(), Some(&Change::Put(next, ..)) if next == space) {
                self.trees.edit(space, |it| it.tree.append(&rows));
                rows.clear();
            }
        }
    }

    #[inline]
    fn apply_change(&mut self, change: Change, clock: u64) {
        match change {
            Change::Slot(slot, change) => {
                change_slot(&mut self.slots, slot, change, clock, |_, staged| {
                    self.trees.apply_staged(staged)
                })
            }
            change => self.trees.apply(change, Warmth::Cold),
        }
    }

    /// Applies batches in order. It holds their rows back a few at a time, so that the cache misses overlap.
    pub fn apply_all<'a>(&mut self, batches: impl Iterator<Item = &'a [u8]>) {
        let mut room = &mut [0; STAGED_BYTES][..];
        let mut held = Held::new();
        for batch in batches {
            let clock = self.observe(batch);
            for change in changes(batch) {
                let Change::Slot(slot, change) = change else {
                    self.trees.apply_soon(change, &mut held);
                    continue;
                };
                change_slot(&mut self.slots, slot, change, clock, |_, staged| {
                    if !staged.is_empty() {
                        self.trees.apply_staged_soon(staged, &mut room, &mut held);
                    }
                });
            }
        }
        self.trees.apply_held(&mut held);
    }

    /// Returns the range that it has added to `undo`.
    pub fn apply_with_undo(&mut self, batch: &[u8], undo: &mut Undo) -> Range<usize> {
        let (clock, start) = (self.observe(batch), undo.opposites.as_bytes().len());
        for change in changes(batch) {
            let Change::Slot(slot, change) = change else {
                self.trees.apply_with_undo(change, undo);
                continue;
            };
            change_slot(&mut self.slots, slot, change, clock, |old, staged| {
                undo.opposites.write_slot(slot, 0, [old]);
                changes(staged).for_each(|change| self.trees.apply_with_undo(change, undo));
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
                Change::Delete(space, key) => self.trees.edit(space, |it| it.tree.remove(key)),
                opposite => self.apply_change(opposite, 0),
            }
        }
    }

    /// Takes up a batch's clock, and returns it for dating its slots.
    #[inline(always)]
    fn observe(&mut self, batch: &[u8]) -> u64 {
        let Some(clock) = clock_of(batch) else { return 0 };
        self.clock = Some(clock.max(self.clock.unwrap_or(0)));
        clock
    }
}

/// `see` is shown the slot's old value, and the batch that the change commits, which may be empty.
#[inline(always)]
fn change_slot(
    slots: &mut [Slots; SLOT_SPACES],
    slot: Slot,
    change: SlotChange,
    clock: u64,
    see: impl FnOnce(&[u8], &[u8]),
) {
    let (new, commits) = match change {
        SlotChange::Write { kept, rest } => ((kept, rest, None), false),
        SlotChange::Dated { kept, rest } => ((kept, rest, Some(clock)), false),
        SlotChange::Commit => ((0, &[][..], None), true),
    };
    slots[slot.space()]
        .write(slot.index(), new, |old| see(old, if commits { split_staged(old).0 } else { &[] }));
}

/// Changes of rows that have yet to be applied, in order.
type Held<'a> = ArrayVec<Change<'a>, MOST_PREFETCHED>;

impl Trees {
    #[inline]
    fn get(&self, space: Space) -> &View {
        static EMPTY: View = View::new();
        self.find(space).map_or(&EMPTY, |index| &self.0[index].1)
    }

    #[inline(always)]
    fn apply_soon<'a>(&mut self, change: Change<'a>, held: &mut Held<'a>) {
        held.push(change);
        if held.is_full() {
            self.apply_held(held);
        }
    }

    fn apply_staged_soon<'a>(
        &mut self,
        staged: &[u8],
        room: &mut &'a mut [u8],
        held: &mut Held<'a>,
    ) {
        let Some(copy) = room.split_off_mut(..staged.len()) else {
            self.apply_held(held);
            return self.apply_staged(staged);
        };
        copy.copy_from_slice(staged);
        changes(copy).for_each(|change| self.apply_soon(change, held));
    }

    fn apply_held(&mut self, held: &mut Held) {
        let mut rows = Prefetcher::default();
        for change in &*held {
            if let Change::Put(space, key, _) | Change::Delete(space, key) = *change {
                rows.add(&self.get(space).tree, key);
            }
        }
        rows.descend();
        held.iter().for_each(|&change| self.apply(change, Warmth::Prefetched));
        held.clear();
    }

    fn apply_staged(&mut self, staged: &[u8]) {
        if staged.len() > STAGED_BYTES {
            return self.apply_many(staged);
        }
        changes(staged).for_each(|change| self.apply(change, Warmth::Cold));
    }

    #[inline(never)]
    fn apply_many(&mut self, staged: &[u8]) {
        let mut held = Held::new();
        changes(staged).for_each(|change| self.apply_soon(change, &mut held));
        self.apply_held(&mut held);
    }

    fn apply(&mut self, change: Change, warmth: Warmth) {
        match change {
            Change::Put(space, key, value) => {
                self.edit(space, |it| it.tree.put_seeing(key, value, warmth, |_| ()))
            }
            Change::Delete(space, key) => self.edit(space, |it| {
                it.tree.remove(key);
                it.hide(key);
            }),
            Change::DeleteBelow(space, key) => self.edit(space, |it| it.tree.remove_below(key)),
            Change::Clear(space) => self.edit(space, |it| *it = View::new()),
            Change::Layers(space, bytes) => self.change_layers(space, bytes),
            Change::Swap(one, other) => {
                let trees = [(one, self.get(other).clone()), (other, self.get(one).clone())];
                trees.into_iter().for_each(|(space, tree)| self.edit(space, |old| *old = tree));
            }
            Change::Slot(..) => {}
        }
    }

    fn apply_with_undo(&mut self, change: Change, Undo { opposites, cleared }: &mut Undo) {
        match change {
            Change::Put(space, key, value) => self.edit(space, |it| {
                it.tree.put_seeing(key, value, Warmth::Cold, |old| match old {
                    Some(old) => opposites.put(space, key, old),
                    None => opposites.delete(space, key),
                });
            }),
            Change::Delete(space, key) => self.edit(space, |it| {
                it.tree.remove_seeing(key, |old| opposites.put(space, key, old));
                if it.hide(key) {
                    opposites.change_layers(space, &LayerChange::RemoveTombstone(key));
                }
            }),
            Change::Clear(space) | Change::DeleteBelow(space, _) | Change::Layers(space, _) => {
                cleared.push((opposites.as_bytes().len(), self.get(space).clone()));
                opposites.clear_space(space);
                self.apply(change, Warmth::Cold);
            }
            Change::Swap(one, other) => {
                opposites.swap_spaces(one, other);
                self.apply(change, Warmth::Cold);
            }
            Change::Slot(..) => {}
        }
    }

    #[cold]
    fn change_layers(&mut self, space: Space, bytes: &[u8]) {
        // Like any malformed change, it is refused by `is_valid`, and does nothing here.
        if let Some(change) = LayerChange::decode(bytes) {
            self.edit(space, |it| it.change(change));
        }
    }

    #[inline]
    fn edit(&mut self, space: Space, edit: impl FnOnce(&mut View)) {
        let index = self.find(space).unwrap_or_else(|index| {
            self.0.insert(index, (space, View::new()));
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
