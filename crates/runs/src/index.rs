//! A file's index, which says where each block is and which keys it can have.

use std::ops::Range;

use shardline_store::{File, varint};

use crate::block::Block;

pub(crate) struct Index {
    /// Each block's lower bound, end to end. It is above all the keys of the block before.
    bounds: Box<[u8]>,
    /// Where each is in `bounds`.
    places: Box<[Range<u32>]>,
    /// Where each block starts in the file, and then where the last one ends.
    offsets: Box<[u64]>,
}

impl Index {
    pub fn decode(file: &File, encoded: Vec<u8>) -> Option<Index> {
        let block = Block::decode(encoded)?;
        let (mut bounds, mut places, mut offsets) = (Vec::new(), Vec::new(), Vec::new());
        for (bound, offset) in (0..block.len()).map(|at| block.entry(at)) {
            let start = u32::try_from(bounds.len()).ok()?;
            bounds.extend_from_slice(bound);
            places.push(start..bounds.len().try_into().ok()?);
            offsets.push(varint::take(&mut offset?)?);
        }
        offsets.push(file.index_at);
        let is_sound = offsets[0] == 0 && offsets.is_sorted();
        is_sound.then(|| Index {
            bounds: bounds.into(),
            places: places.into(),
            offsets: offsets.into(),
        })
    }

    pub fn memory(&self) -> usize {
        self.bounds.len() + size_of_val(&*self.places) + size_of_val(&*self.offsets)
    }

    fn count_while(&self, is_counted: impl Fn(&[u8]) -> bool) -> usize {
        let bound = |place: &Range<u32>| &self.bounds[place.start as usize..place.end as usize];
        self.places.partition_point(|place| is_counted(bound(place)))
    }

    /// The only block that can have this key.
    pub fn block_for(&self, key: &[u8]) -> usize {
        self.count_while(|bound| bound <= key).saturating_sub(1)
    }

    /// The blocks that can have keys from `from` up to, but without, `to`.
    pub fn blocks_in(&self, from: &[u8], to: Option<&[u8]>) -> Range<usize> {
        self.block_for(from)..self.count_while(|bound| to.is_none_or(|to| bound < to))
    }

    pub fn blocks(&self) -> usize {
        self.places.len()
    }

    pub fn bytes_of(&self, blocks: Range<usize>) -> Range<u64> {
        self.offsets[blocks.start]..self.offsets[blocks.end]
    }
}
