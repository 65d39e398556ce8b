//! Numbered slots, for short values that are rewritten all the time and never searched for.
//!
//! Like the trees they are copy-on-write. A write takes no search, and as a rule no allocation.

use std::fmt;

use triomphe::Arc;

/// A filled slot's cell, and its buffer's reference count.
pub const SLOT_OVERHEAD: usize = 32;
pub(crate) const SLOT_SPACES: usize = 4;
const PAGE_CELLS: usize = 32;
/// The first page's slots keep a buffer of up to this size when they are freed.
const KEPT_BYTES: usize = 512;

/// One of four independent arrays of slots.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct SlotSpace(pub u8);

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct Slot(pub(crate) u32);

impl Slot {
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
    /// None for a page with nothing in it. The last is not.
    pages: Vec<Option<Arc<Page>>>,
    bytes: usize,
}

#[derive(Clone, Default)]
struct Page {
    filled: usize,
    cells: [Cell; PAGE_CELLS],
}

/// It is free if its value is empty.
#[derive(Clone, Default)]
struct Cell {
    buffer: Option<Arc<[u8]>>,
    len: usize,
}

impl Cell {
    #[inline]
    fn value(&self) -> &[u8] {
        self.buffer.as_ref().map_or(&[], |buffer| &buffer[..self.len])
    }

    /// A buffer of up to `slack` bytes stays, however little is in it.
    #[inline(always)]
    fn write(&mut self, kept: usize, rest: &[u8], date: Option<u64>, slack: usize) {
        let kept = kept.min(self.len);
        let date = date.map(u64::to_le_bytes);
        let len = kept + rest.len() + date.map_or(0, |it| it.len());
        if len == 0 {
            self.buffer.take_if(|buffer| buffer.len() > slack);
        } else if let Some(buffer) = self.buffer.as_mut().and_then(Arc::get_mut)
            && (len..=slack.max(2 * len)).contains(&buffer.len())
        {
            if let Some(date) = date {
                buffer[len - date.len()..len].copy_from_slice(&date);
            }
            buffer[kept..kept + rest.len()].copy_from_slice(rest);
        } else {
            self.replace_buffer(kept, rest, date);
        }
        self.len = len;
    }

    #[inline(never)]
    fn replace_buffer(&mut self, kept: usize, rest: &[u8], date: Option<[u8; 8]>) {
        self.buffer = Some(match (kept, date) {
            (0, None) => Arc::from(rest),
            _ => Arc::from([&self.value()[..kept], rest, date.as_slice().as_flattened()].concat()),
        });
    }
}

impl Slots {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Empty if it is free.
    #[inline]
    pub fn get(&self, index: u32) -> &[u8] {
        match self.pages.get(index as usize / PAGE_CELLS) {
            Some(Some(page)) => page.cells[index as usize % PAGE_CELLS].value(),
            _ => &[],
        }
    }

    /// The filled ones, in order.
    pub fn iter_from(&self, first: u32) -> impl Iterator<Item = (u32, &[u8])> {
        let all = (first..(self.pages.len() * PAGE_CELLS) as u32).map(|it| (it, self.get(it)));
        all.filter(|(_, value)| !value.is_empty())
    }

    /// Replaces all but the first `kept` bytes of a value, by `rest` and then any `date`.
    #[inline]
    pub fn write(&mut self, index: u32, kept: usize, rest: &[u8], date: Option<u64>) {
        let number = index as usize / PAGE_CELLS;
        let page = match self.pages.get_mut(number).and_then(|it| Arc::get_mut(it.as_mut()?)) {
            Some(page) => page,
            None => own_page(&mut self.pages, number),
        };
        let cell = &mut page.cells[index as usize % PAGE_CELLS];
        if cell.len > 0 {
            (page.filled, self.bytes) = (page.filled - 1, self.bytes - cell.len - SLOT_OVERHEAD);
        }
        cell.write(kept, rest, date, if number == 0 { KEPT_BYTES } else { 0 });
        if cell.len > 0 {
            (page.filled, self.bytes) = (page.filled + 1, self.bytes + cell.len + SLOT_OVERHEAD);
        } else if page.filled == 0 && number > 0 {
            self.free_page(number);
        }
    }

    #[cold]
    fn free_page(&mut self, number: usize) {
        self.pages[number] = None;
        while self.pages.pop_if(|page| page.is_none()).is_some() {}
    }
}

/// Makes a page that is missing, or copies one that is pinned.
#[cold]
fn own_page(pages: &mut Vec<Option<Arc<Page>>>, number: usize) -> &mut Page {
    pages.resize(pages.len().max(number + 1), None);
    Arc::make_mut(pages[number].get_or_insert_default())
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
