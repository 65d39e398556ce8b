//! A pinned view, given out as batches a piece at a time: a checkpoint, or a copy for another node.
//!
//! Rows come in order, so whoever applies them only ever appends, and ends up with full leaves.

use std::collections::VecDeque;
use std::ops::ControlFlow;

use crate::{
    Batch, JobId, LayerChange, Rows, Run, SLOT_OVERHEAD, Slot, SlotSpace, Space, Tree, View,
    clock_header,
};

/// Letting go of a tree's first rows copies a path through it.
const MOST_SPENT_BYTES: usize = 1 << 20;

#[derive(Clone, Debug)]
pub struct Image {
    /// The spaces that have not been started. Rows are let go once they have been given out, so that
    /// it pins no old leaves.
    remaining: Rows,
    /// The space that has been, and what is left of it.
    space: Space,
    parts: VecDeque<Part>,
    /// Where to go on in the first part.
    next_key: Vec<u8>,
    /// How much of that part it has given out, and still has.
    spent_bytes: usize,
    /// The same for the slots, which come last.
    next_slot: u32,
    /// Whoever receives the image may yet have to fetch their files, so it keeps them from deletion.
    _runs: Vec<Run>,
}

#[derive(Clone, Debug)]
enum Part {
    Rows(Tree),
    Tombstones(Tree),
    Change(LayerChange<'static>),
}

/// What builds a space's layers again, oldest first.
fn parts_of(view: &View) -> VecDeque<Part> {
    let runs = view.runs().iter().cloned().map(LayerChange::AddRun);
    let merges =
        view.merges().iter().cloned().map(|(job, runs)| LayerChange::BeginMerge(job, runs));
    let mut parts = VecDeque::from_iter(runs.chain(merges).map(Part::Change));
    if let Some(frozen) = view.frozen() {
        let job = frozen.job.unwrap_or(JobId { epoch: u64::MAX, number: u64::MAX });
        parts
            .extend([Part::Tombstones(frozen.tombstones.clone()), Part::Rows(frozen.rows.clone())]);
        parts.push_back(Part::Change(LayerChange::BeginFlush(job)));
        parts.extend(frozen.job.is_none().then_some(Part::Change(LayerChange::Cancel(job))));
    }
    parts.extend([Part::Tombstones(view.tombstones().clone()), Part::Rows(view.newest().clone())]);
    parts
}

impl Image {
    pub fn new(rows: Rows) -> Image {
        let (_runs, parts) = (rows.runs().cloned().collect(), VecDeque::new());
        let (space, next_key) = (Space(0), Vec::new());
        Image { remaining: rows, space, parts, next_key, spent_bytes: 0, next_slot: 0, _runs }
    }

    /// A batch that puts the next rows: as many as fit in `max_bytes`, but at least one while any
    /// remains.
    pub fn next_chunk(&mut self, max_bytes: usize) -> Vec<u8> {
        let mut header = Vec::with_capacity(max_bytes.min(self.bytes()));
        header.extend(self.remaining.clock.take().into_iter().flat_map(clock_header));
        let (header_bytes, mut chunk) = (header.len(), Batch::from(header));
        let has_room = |chunk: &Batch, size: usize| {
            chunk.as_bytes().len() + size <= max_bytes || chunk.as_bytes().len() == header_bytes
        };
        while let Some(space) = self.current_space() {
            if self.parts.is_empty() {
                (self.space, self.parts) = (space, parts_of(self.remaining.view(space)));
                self.remaining.set_tree(space, Tree::new());
            }
            while let Some(part) = self.parts.front() {
                let mut add = |change: &LayerChange| {
                    let fits = has_room(&chunk, Batch::size_of_layer_change(space, change));
                    fits.then(|| chunk.change_layers(space, change))
                };
                let left_out = match part {
                    Part::Rows(tree) => {
                        let put = |key, value| {
                            if !has_room(&chunk, Batch::size_of_put(space, key, value)) {
                                return ControlFlow::Break((key, value));
                            }
                            chunk.put(space, key, value);
                            ControlFlow::Continue(())
                        };
                        tree.range(&self.next_key, None).visit(usize::MAX, put).break_value()
                    }
                    Part::Tombstones(tree) => tree
                        .range(&self.next_key, None)
                        .find(|(key, _)| add(&LayerChange::AddTombstone(key)).is_none()),
                    Part::Change(change) => add(change).is_none().then(Default::default),
                };
                if let Some((key, _)) = left_out {
                    self.next_key = key.to_vec();
                    self.let_go(chunk.as_bytes().len());
                    return chunk.into_bytes();
                }
                self.parts.pop_front();
                self.next_key.clear();
                self.spent_bytes = 0;
            }
        }
        for (space, slots) in (0..).map(SlotSpace).zip(&mut self.remaining.slots) {
            if slots.bytes() == 0 {
                continue;
            }
            for (index, value) in slots.iter_from(self.next_slot) {
                if !has_room(&chunk, SLOT_OVERHEAD + value.len()) {
                    self.next_slot = index;
                    return chunk.into_bytes();
                }
                chunk.write_slot(Slot::new(space, index), 0, [value]);
            }
            (*slots, self.next_slot) = Default::default();
        }
        chunk.into_bytes()
    }

    pub fn is_finished(&self) -> bool {
        self.current_space().is_none() && self.remaining.slots.iter().all(|it| it.bytes() == 0)
    }

    fn current_space(&self) -> Option<Space> {
        self.parts.front().map(|_| self.space).or_else(|| self.remaining.spaces().next())
    }

    fn bytes(&self) -> usize {
        let bytes = |part: &Part| if let Part::Rows(tree) = part { tree.bytes() } else { 0 };
        self.remaining.bytes() + self.parts.iter().map(bytes).sum::<usize>()
    }

    fn let_go(&mut self, given_bytes: usize) {
        self.spent_bytes += given_bytes;
        if self.spent_bytes >= MOST_SPENT_BYTES
            && let Some(Part::Rows(tree)) = self.parts.front_mut()
        {
            tree.remove_below(&self.next_key);
            self.spent_bytes = 0;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_are_let_go_once_they_have_been_given_out() {
        let (mut rows, mut batch, mut copy) = (Rows::default(), Batch::new(), Rows::default());
        (0..10_000_u32).for_each(|key| batch.put(Space(100), &key.to_be_bytes(), &[0; 1000]));
        rows.apply(batch.as_bytes());
        let mut image = Image::new(rows.clone());
        while !image.is_finished() {
            copy.apply(&image.next_chunk(50_000));
            assert!(image.bytes() + copy.bytes() < rows.bytes() + 2 * MOST_SPENT_BYTES);
        }
        let [all, copied] = [&rows, &copy].map(|it| it.tree(Space(100)).range(&[], None));
        assert!(all.eq(copied));
    }
}
