//! Numbered slots, for short values that are rewritten all the time and never searched for.
//!
//! Like the trees they are copy-on-write. A write takes no search, and as a rule no allocation.

use std::fmt;

use triomphe::{Arc, UniqueArc};

/// Roughly what a filled slot takes beside its value.
pub const SLOT_OVERHEAD: usize = 32;
pub(crate) const SLOT_SPACES: usize = 4;
const PAGE_CELLS: usize = 16;
/// What fits in a cache line, beside a tag and a length.
const SHORT_BYTES: usize = 62;
/// So many pages stay when they are empty, and each of their slots keeps a buffer of up to `KEPT_BYTES`.
const KEPT_PAGES: usize = 2;
const KEPT_BYTES: usize = 512;

/// One of four independent arrays of slots.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct SlotSpace(pub u8);

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct Slot(pub(crate) u32);

impl Slot {
    pub fn is_in(self, space: SlotSpace) -> bool {
        self.space() == space.0 as usize
    }

    /// So that a malformed batch cannot ask for much memory.
    pub(crate) const END: u32 = 1 << 26;

    #[inline]
    pub fn new(space: SlotSpace, index: u32) -> Slot {
        assert!(usize::from(space.0) < SLOT_SPACES && index < Slot::END / SLOT_SPACES as u32);
        Slot(index * SLOT_SPACES as u32 + u32::from(space.0))
    }

    #[inline]
    pub fn index(self) -> u32 {
        self.0 / SLOT_SPACES as u32
    }

    #[inline]
    pub(crate) fn space(self) -> usize {
        self.0 as usize % SLOT_SPACES
    }
}

#[derive(Clone, Default)]
pub(crate) struct Slots {
    /// The last has cells.
    pages: Vec<Page>,
    bytes: usize,
}

#[derive(Clone, Default)]
struct Page {
    filled: usize,
    cells: Option<Arc<[Cell; PAGE_CELLS]>>,
}

/// A value's length, and its bytes. It is free if its value is empty.
#[derive(Clone)]
#[repr(align(64))]
enum Cell {
    Short(u8, [u8; SHORT_BYTES]),
    Long(usize, Arc<[u8]>),
}

const _: () = assert!(size_of::<Cell>() == 64);

impl Default for Cell {
    fn default() -> Cell {
        Cell::Short(0, [0; _])
    }
}

impl Cell {
    #[inline(always)]
    fn value(&self) -> &[u8] {
        match self {
            Cell::Short(len, bytes) => &bytes[..usize::from(*len)],
            Cell::Long(len, buffer) => &buffer[..*len],
        }
    }

    /// Gives its value another length, and returns the room after the first `kept` bytes. A buffer of up
    /// to `slack` bytes stays, however little is in it.
    #[inline(always)]
    fn resize(&mut self, kept: usize, len: usize, slack: usize) -> &mut [u8] {
        let fits = match self {
            Cell::Short(..) => len <= SHORT_BYTES,
            Cell::Long(_, it) => (len..=slack.max(2 * len)).contains(&it.len()) && it.is_unique(),
        };
        if !fits {
            self.move_value(kept, len);
        }
        match self {
            Cell::Short(own, bytes) => {
                *own = len as u8;
                &mut bytes[kept..len]
            }
            Cell::Long(own, buffer) => {
                *own = len;
                &mut Arc::get_mut(buffer).expect("it is not shared")[kept..len]
            }
        }
    }

    #[cold]
    fn move_value(&mut self, kept: usize, len: usize) {
        let kept = &self.value()[..kept];
        *self = if len <= SHORT_BYTES {
            let mut bytes = [0; SHORT_BYTES];
            bytes[..kept.len()].copy_from_slice(kept);
            Cell::Short(0, bytes)
        } else {
            let mut buffer = UniqueArc::from_iter(std::iter::repeat_n(0, len));
            buffer[..kept.len()].copy_from_slice(kept);
            Cell::Long(0, buffer.shareable())
        };
    }
}

impl Slots {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Empty if it is free.
    #[inline]
    pub fn get(&self, index: u32) -> &[u8] {
        let cells = self.pages.get(index as usize / PAGE_CELLS).and_then(|it| it.cells.as_ref());
        cells.map_or(&[], |it| it[index as usize % PAGE_CELLS].value())
    }

    /// The filled ones, in order.
    pub fn iter_from(&self, first: u32) -> impl Iterator<Item = (u32, &[u8])> {
        let all = (first..(self.pages.len() * PAGE_CELLS) as u32).map(|it| (it, self.get(it)));
        all.filter(|(_, value)| !value.is_empty())
    }

    /// Shows a value to `see`, and then replaces all but its first `kept` bytes, by `rest` and any `date`.
    #[inline(always)]
    pub fn write(
        &mut self,
        index: u32,
        (kept, rest, date): (usize, &[u8], Option<u64>),
        see: impl FnOnce(&[u8]),
    ) {
        let number = index as usize / PAGE_CELLS;
        let (filled, cells) = match self.pages.get_mut(number).and_then(Page::unshared) {
            Some(page) => page,
            None => own_page(&mut self.pages, number),
        };
        let cell = &mut cells[index as usize % PAGE_CELLS];
        let old_len = cell.value().len();
        see(cell.value());
        let kept = kept.min(old_len);
        let len = kept + rest.len() + date.map_or(0, |it| size_of_val(&it));
        let room = cell.resize(kept, len, if number < KEPT_PAGES { KEPT_BYTES } else { 0 });
        if old_len > 0 {
            (*filled, self.bytes) = (*filled - 1, self.bytes - old_len - SLOT_OVERHEAD);
        }
        if len > 0 {
            (*filled, self.bytes) = (*filled + 1, self.bytes + len + SLOT_OVERHEAD);
            let (for_rest, for_date) = room.split_at_mut(rest.len());
            date.into_iter().for_each(|it| for_date.copy_from_slice(&it.to_le_bytes()));
            for_rest.copy_from_slice(rest);
        } else if *filled == 0 && number >= KEPT_PAGES {
            self.free_page(number);
        }
    }

    #[cold]
    fn free_page(&mut self, number: usize) {
        self.pages[number].cells = None;
        while self.pages.pop_if(|page| page.cells.is_none()).is_some() {}
    }
}

impl Page {
    #[inline(always)]
    fn unshared(&mut self) -> Option<(&mut usize, &mut [Cell; PAGE_CELLS])> {
        Some((&mut self.filled, Arc::get_mut(self.cells.as_mut()?)?))
    }
}

/// Makes a page that is missing, or copies one that is pinned.
#[cold]
fn own_page(pages: &mut Vec<Page>, number: usize) -> (&mut usize, &mut [Cell; PAGE_CELLS]) {
    pages.resize_with(pages.len().max(number + 1), Page::default);
    let Page { filled, cells } = &mut pages[number];
    (filled, Arc::make_mut(cells.get_or_insert_default()))
}

impl PartialEq for Slots {
    fn eq(&self, other: &Slots) -> bool {
        self.iter_from(0).eq(other.iter_from(0))
    }
}

impl Eq for Slots {}

impl fmt::Debug for Slots {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.debug_map().entries(self.iter_from(0)).finish()
    }
}
