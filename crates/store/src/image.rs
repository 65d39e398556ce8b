//! A pinned view, given out as batches a piece at a time: a checkpoint, or a copy for another node.
//!
//! Rows come in order, so whoever applies them only ever appends, and ends up with full leaves.

use std::collections::VecDeque;
use std::ops::ControlFlow;

use crate::{
    Batch, JobId, LayerChange, Rows, Run, SLOT_OVERHEAD, Slot, SlotSpace, Space, Tree, View,
    clock_header,
};

#[derive(Clone, Debug)]
pub struct Image {
    /// Each space is let go once it has been given out, so that it pins no old leaves.
    remaining: Rows,
    /// What is left of the first remaining space. It is empty until that has been started.
    parts: VecDeque<Part>,
    /// Where to go on in the first part.
    next_key: Vec<u8>,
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
        Image { remaining: rows, parts, next_key: Vec::new(), next_slot: 0, _runs }
    }

    /// A batch that puts the next rows: as many as fit in `max_bytes`, but at least one while any
    /// remains.
    pub fn next_chunk(&mut self, max_bytes: usize) -> Vec<u8> {
        let mut header = Vec::with_capacity(max_bytes.min(self.remaining.bytes()));
        header.extend(self.remaining.clock.take().into_iter().flat_map(clock_header));
        let (header_bytes, mut chunk) = (header.len(), Batch::from(header));
        let has_room = |chunk: &Batch, size: usize| {
            chunk.as_bytes().len() + size <= max_bytes || chunk.as_bytes().len() == header_bytes
        };
        while let Some(space) = self.current_space() {
            if self.parts.is_empty() {
                self.parts = parts_of(self.remaining.view(space));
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
                    return chunk.into_bytes();
                }
                self.parts.pop_front();
                self.next_key.clear();
            }
            self.remaining.set_tree(space, Tree::new());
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
        self.remaining.spaces().next()
    }
}
