//! A pinned view, given out as batches a piece at a time: a checkpoint, or a copy for another node.
//!
//! Rows come in order, so whoever applies them only ever appends, and ends up with full leaves.

use crate::{Batch, Rows, SLOT_OVERHEAD, Slot, SlotSpace, Space, Tree, clock_header};

#[derive(Clone, Debug)]
pub struct Image {
    /// Each tree is let go once it has been given out, so that it pins no old leaves.
    remaining: Rows,
    /// Where to go on in the first remaining tree.
    next_key: Vec<u8>,
    /// The same for the slots, which come last.
    next_slot: u32,
}

impl Image {
    pub fn new(rows: Rows) -> Image {
        Image { remaining: rows, next_key: Vec::new(), next_slot: 0 }
    }

    /// A batch that puts the next rows: as many as fit in `max_bytes`, but at least one while any
    /// remains.
    pub fn next_chunk(&mut self, max_bytes: usize) -> Vec<u8> {
        let mut header = Vec::with_capacity(max_bytes.min(self.remaining.bytes()));
        header.extend(self.remaining.clock.take().into_iter().flat_map(clock_header));
        let (header_bytes, mut chunk) = (header.len(), Batch::from(header));
        while let Some(space) = self.current_space() {
            for (key, value) in self.remaining.tree(space).range(&self.next_key, None) {
                let size = chunk.as_bytes().len() + Batch::size_of_put(space, key, value);
                if size > max_bytes && chunk.as_bytes().len() > header_bytes {
                    self.next_key = key.to_vec();
                    return chunk.into_bytes();
                }
                chunk.put(space, key, value);
            }
            self.remaining.set_tree(space, Tree::new());
            self.next_key.clear();
        }
        for (space, slots) in (0..).map(SlotSpace).zip(&mut self.remaining.slots) {
            if slots.bytes() == 0 {
                continue;
            }
            for (index, value) in slots.iter_from(self.next_slot) {
                let used = chunk.as_bytes().len();
                if used + SLOT_OVERHEAD + value.len() > max_bytes && used > header_bytes {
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
