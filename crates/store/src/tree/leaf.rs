//! A leaf: rows packed into one allocation, the page.
//!
//! ```text
//! | header | prefix | slots → |   free   | ← cells |
//! slot: the key's head (4 bytes), where its cell starts (2 bytes); in order of key
//! cell: key length, value length, key, value; in no order, and with no gaps
//! ```
//!
//! A page is only as large as its rows need. When it runs out of room or falls half empty it is
//! copied to another size. A row too large for any page has a leaf to itself, of exactly its size,
//! so it is never copied on account of its neighbours.

use std::cmp::Ordering;

use triomphe::Arc;

use super::{MAX_PREFIX, Node, Sibling, search};
use crate::varint;

/// The reference count in front of a page. With it, its size is one that allocators have.
const COUNT: usize = 8;
const MIN_PAGE: usize = 128 - COUNT;
const MAX_PAGE: usize = 4096 - COUNT;

// The header's fields, by offset; each takes two bytes.
const LEN: usize = 0;
const PREFIX_LEN: usize = 2;
const CELLS_START: usize = 4;
const HEADER: usize = 6;

const SLOT: usize = 6;
const TYPICAL_CELL: usize = 64;
/// The most that the slots and cells of a leaf with several rows can take.
const MAX_CONTENT: usize = MAX_PAGE - HEADER - MAX_PREFIX;

type Row<'a> = (&'a [u8], &'a [u8]);
type Slot = [u8; SLOT];

#[derive(Clone)]
pub struct Leaf(Arc<[u8]>);

/// How much room to leave in a new page.
#[derive(Clone, Copy)]
enum Spare {
    Little,
    /// For a run of appends, which would otherwise pass through every size.
    Plenty,
}

impl Leaf {
    pub fn of_one(key: &[u8], value: &[u8]) -> Leaf {
        Leaf::pack(&[(key, value)], Spare::Little)
    }

    pub fn len(&self) -> usize {
        field(&self.0, LEN)
    }

    pub fn is_sparse(&self) -> bool {
        self.content() < MAX_CONTENT / 4
    }

    #[inline]
    pub fn row(&self, index: usize) -> Row<'_> {
        read_cell(&self.0[cell_of(&self.slots()[index])..])
    }

    /// For a scan, which will read all the cells, and not in the order in which they lie.
    pub fn warm(&self) {
        search::prefetch(&self.0[..self.0.len().min(MAX_PAGE)]);
    }

    /// Slots seldom take more than an eighth of a page, and the header need not be awaited.
    #[inline]
    pub fn prefetch_slots(&self) {
        search::prefetch(&self.0[..self.0.len().min(MAX_PAGE) / 8]);
    }

    /// The cell that a write of `key` is likely to replace, or else the room for a new one.
    pub fn prefetch_cell(&self, key: &[u8]) {
        let found = self.find_by(key, |_| Ordering::Equal).map(|at| cell_of(&self.slots()[at]));
        let cell =
            found.unwrap_or_else(|_| field(&self.0, CELLS_START).saturating_sub(TYPICAL_CELL));
        search::prefetch(&self.0[cell..self.0.len().min(cell + TYPICAL_CELL + 1)]);
    }

    /// The index of `key`, or else the index that it would get.
    #[inline]
    pub fn find(&self, key: &[u8]) -> Result<usize, usize> {
        self.prefetch_slots();
        self.find_by(key, |at| self.row(at).0.cmp(key))
    }

    /// `compare` tells apart the keys whose heads are equal.
    #[inline]
    fn find_by(&self, key: &[u8], compare: impl Fn(usize) -> Ordering) -> Result<usize, usize> {
        let suffix = search::strip_prefix(key, self.prefix(), self.len())?;
        search::find(self.slots(), head_of, short_head(suffix).into(), compare)
    }

    pub fn put(
        &mut self,
        key: &[u8],
        value: &[u8],
        is_last: bool,
        see: impl FnOnce(Option<&[u8]>),
    ) -> Vec<Sibling> {
        let row = (key, value);
        let place = self.find(key);
        let is_appending = is_last && place == Err(self.len());
        let old = place.ok().map(|index| self.row(index).1);
        see(old);
        let is_large = self.content() > MAX_CONTENT;
        let content = self.content() + size(row) - old.map_or(0, |old| size((key, old)));
        let stays = !is_large && content <= MAX_CONTENT && key.starts_with(self.prefix());
        match place {
            Ok(index) if old.is_some_and(|old| old.len() == value.len()) => {
                let cell = cell_of(&self.slots()[index]);
                write_cell(&mut self.page_mut()[cell..], row);
            }
            Ok(index) if stays => {
                remove_row(self.page_mut(), index);
                self.grow(content, Spare::Little);
                insert_row(self.page_mut(), index, row);
                self.shrink_if_half_empty();
            }
            Ok(index) => return self.repack(index..index + 1, row, false),
            Err(index) if stays => {
                self.grow(content, if is_appending { Spare::Plenty } else { Spare::Little });
                insert_row(self.page_mut(), index, row);
            }
            Err(index) if is_large => return vec![self.put_beside_large_row(row, index == 0)],
            Err(index) => return self.repack(index..index, row, is_appending),
        }
        Vec::new()
    }

    pub fn remove(&mut self, key: &[u8], see: impl FnOnce(&[u8])) {
        let Ok(index) = self.find(key) else { return };
        see(self.row(index).1);
        if self.len() == 1 {
            *self = Leaf(Arc::from(&[0; HEADER][..]));
        } else {
            remove_row(self.page_mut(), index);
            self.shrink_if_half_empty();
        }
    }

    /// Only if the result has room to spare, or the next insert could split it again.
    pub fn join(&self, right: &Leaf) -> Option<Leaf> {
        (self.content() + right.content() <= MAX_CONTENT * 3 / 4).then(|| {
            Leaf::pack(&self.rows().chain(right.rows()).collect::<Vec<_>>(), Spare::Little)
        })
    }

    /// Puts `row` in place of the rows in `replaced`, in as many new leaves as that takes.
    fn repack(
        &mut self,
        replaced: std::ops::Range<usize>,
        row: Row,
        is_appending: bool,
    ) -> Vec<Sibling> {
        if is_appending && self.content() + size(row) > MAX_CONTENT {
            let separator = shortest_separator(self.row(self.len() - 1).0, row.0);
            return vec![Sibling {
                separator,
                node: Node::Leaf(Leaf::pack(&[row], Spare::Plenty)),
            }];
        }
        let old = self.clone();
        let mut rows = Vec::with_capacity(old.len() + 1);
        rows.extend(old.rows());
        rows.splice(replaced.clone(), [row]);

        let spare = if is_appending { Spare::Plenty } else { Spare::Little };
        let mut cuts = cuts(&rows, replaced.start);
        cuts.push(rows.len());
        *self = Leaf::pack(&rows[..cuts[0]], spare);
        let sibling = |cut: &[usize]| Sibling {
            separator: shortest_separator(rows[cut[0] - 1].0, rows[cut[0]].0),
            node: Node::Leaf(Leaf::pack(&rows[cut[0]..cut[1]], spare)),
        };
        cuts.windows(2).map(sibling).collect()
    }

    /// The separator hugs the large row, so that the next keys on this side find the new leaf.
    fn put_beside_large_row(&mut self, (key, value): Row, goes_first: bool) -> Sibling {
        let mut separator = self.row(0).0.to_vec();
        let mut right = Leaf::of_one(key, value);
        if goes_first {
            std::mem::swap(self, &mut right);
        } else {
            separator.push(0);
        }
        Sibling { separator, node: Node::Leaf(right) }
    }

    fn grow(&mut self, content: usize, spare: Spare) {
        if slot_start(&self.0, 0) + content > self.0.len() {
            self.resize(content, spare);
        }
    }

    fn shrink_if_half_empty(&mut self) {
        if self.0.len() > 2 * page_size(HEADER + MAX_PREFIX + self.content()) {
            self.resize(self.content(), Spare::Little);
        }
    }

    /// Moves to a page with room for this much content.
    fn resize(&mut self, content: usize, spare: Spare) {
        let mut leaf = Leaf::blank(slot_start(&self.0, 0) + content, spare);
        let page = leaf.page_mut();
        let (slots_end, from) = (slot_start(&self.0, self.len()), field(&self.0, CELLS_START));
        let to = from + page.len() - self.0.len();
        page[..slots_end].copy_from_slice(&self.0[..slots_end]);
        page[to..].copy_from_slice(&self.0[from..]);
        move_cells(page, |cell| cell - from + to);
        set_field(page, CELLS_START, to);
        *self = leaf;
    }

    fn blank(needed: usize, spare: Spare) -> Leaf {
        let page_len = match spare {
            _ if needed > MAX_PAGE => needed,
            Spare::Little => page_size(needed + needed / 32),
            Spare::Plenty => page_size(needed * 8),
        };
        Leaf(std::iter::repeat_n(0, page_len).collect())
    }

    fn pack(rows: &[Row], spare: Spare) -> Leaf {
        let (first, last) = (rows[0].0, rows[rows.len() - 1].0);
        // Heads lose little by starting a byte early, and many more new keys then share the prefix.
        let prefix_len = search::common_prefix(first, last).saturating_sub(1).min(MAX_PREFIX);
        let mut leaf = Leaf::blank(HEADER + prefix_len + total_size(rows), spare);
        let page = leaf.page_mut();
        page[HEADER..][..prefix_len].copy_from_slice(&first[..prefix_len]);
        let mut cell = page.len();
        for (index, &row) in rows.iter().enumerate() {
            cell -= cell_size(row);
            write_cell(&mut page[cell..], row);
            let slot = make_slot(&row.0[prefix_len..], cell);
            page[HEADER + prefix_len + index * SLOT..][..SLOT].copy_from_slice(&slot);
        }
        set_field(page, LEN, rows.len());
        set_field(page, PREFIX_LEN, prefix_len);
        set_field(page, CELLS_START, cell);
        leaf
    }

    /// Copies the page first, if another tree has it too.
    fn page_mut(&mut self) -> &mut [u8] {
        if !self.0.is_unique() {
            self.0 = Arc::from(&self.0[..]);
        }
        Arc::get_mut(&mut self.0).expect("it is not shared")
    }

    fn rows(&self) -> impl Iterator<Item = Row<'_>> {
        self.slots().iter().map(|slot| read_cell(&self.0[cell_of(slot)..]))
    }

    fn prefix(&self) -> &[u8] {
        &self.0[HEADER..slot_start(&self.0, 0)]
    }

    fn slots(&self) -> &[Slot] {
        self.0[slot_start(&self.0, 0)..slot_start(&self.0, self.len())].as_chunks().0
    }

    /// The bytes in slots and cells.
    fn content(&self) -> usize {
        self.len() * SLOT + self.0.len() - field(&self.0, CELLS_START)
    }
}

/// Where to cut `rows` so that each piece fits a leaf. They did fit one without row `new`.
fn cuts(rows: &[Row], new: usize) -> Vec<usize> {
    let fits = |rows: &[Row]| rows.len() == 1 || total_size(rows) <= MAX_CONTENT;
    if fits(rows) {
        return Vec::new();
    }
    let middle = rows.len() / 2;
    if fits(&rows[..middle]) && fits(&rows[middle..]) {
        return vec![middle];
    }
    [new, new + 1].into_iter().filter(|cut| (1..rows.len()).contains(cut)).collect()
}

/// The shortest key that is above `left` and not above `right`.
fn shortest_separator(left: &[u8], right: &[u8]) -> Vec<u8> {
    right[..=search::common_prefix(left, right)].to_vec()
}

/// Rounds up to one of four sizes in each doubling, as allocators do.
fn page_size(needed: usize) -> usize {
    let allocation = needed.clamp(MIN_PAGE, MAX_PAGE) + COUNT;
    allocation.next_multiple_of(allocation.next_power_of_two() / 8) - COUNT
}

fn insert_row(page: &mut [u8], index: usize, row: Row) {
    let len = field(page, LEN);
    let cell = field(page, CELLS_START) - cell_size(row);
    write_cell(&mut page[cell..], row);
    let (start, end) = (slot_start(page, index), slot_start(page, len));
    let slot = make_slot(&row.0[field(page, PREFIX_LEN)..], cell);
    page.copy_within(start..end, start + SLOT);
    page[start..][..SLOT].copy_from_slice(&slot);
    set_field(page, LEN, len + 1);
    set_field(page, CELLS_START, cell);
}

/// Closes the gap at once. A row whose length keeps changing comes to lie first, so little moves.
fn remove_row(page: &mut [u8], index: usize) {
    let (len, first) = (field(page, LEN), field(page, CELLS_START));
    let (start, end) = (slot_start(page, index), slot_start(page, len));
    let removed = cell_of(&page[start..].as_chunks().0[0]);
    let gap = cell_size(read_cell(&page[removed..]));
    page.copy_within(start + SLOT..end, start);
    page.copy_within(first..removed, first + gap);
    set_field(page, LEN, len - 1);
    set_field(page, CELLS_START, first + gap);
    move_cells(page, |cell| if cell < removed { cell + gap } else { cell });
}

/// Tells every slot where its cell has gone.
fn move_cells(page: &mut [u8], moved: impl Fn(usize) -> usize) {
    let slots = slot_start(page, 0)..slot_start(page, field(page, LEN));
    for slot in page[slots].as_chunks_mut::<SLOT>().0 {
        let cell = moved(cell_of(slot));
        set_field(slot, SLOT - 2, cell);
    }
}

fn field(page: &[u8], at: usize) -> usize {
    u16::from_le_bytes([page[at], page[at + 1]]).into()
}

fn set_field(page: &mut [u8], at: usize, value: usize) {
    page[at..at + 2].copy_from_slice(&(value as u16).to_le_bytes());
}

fn slot_start(page: &[u8], index: usize) -> usize {
    HEADER + field(page, PREFIX_LEN) + index * SLOT
}

fn short_head(suffix: &[u8]) -> u32 {
    (search::head(suffix) >> 32) as u32
}

fn make_slot(suffix: &[u8], cell: usize) -> Slot {
    let ([a, b, c, d], [e, f]) = (short_head(suffix).to_le_bytes(), (cell as u16).to_le_bytes());
    [a, b, c, d, e, f]
}

fn head_of(&[a, b, c, d, ..]: &Slot) -> u64 {
    u32::from_le_bytes([a, b, c, d]).into()
}

fn cell_of(&[.., e, f]: &Slot) -> usize {
    u16::from_le_bytes([e, f]).into()
}

fn size(row: Row) -> usize {
    SLOT + cell_size(row)
}

fn total_size(rows: &[Row]) -> usize {
    rows.iter().copied().map(size).sum()
}

fn cell_size((key, value): Row) -> usize {
    varint::size(key.len()) + varint::size(value.len()) + key.len() + value.len()
}

#[inline]
fn read_cell(cell: &[u8]) -> Row<'_> {
    let (key_len, rest) = varint::decode(cell).expect("a cell starts with two lengths");
    let (value_len, rest) = varint::decode(rest).expect("a cell starts with two lengths");
    let (key, rest) = rest.split_at(key_len as usize);
    (key, &rest[..value_len as usize])
}

#[inline]
fn write_cell(cell: &mut [u8], (key, value): Row) {
    let mut at = 0;
    for length in [key.len(), value.len()] {
        varint::encode(length, |byte| {
            cell[at] = byte;
            at += 1;
        });
    }
    cell[at..][..key.len()].copy_from_slice(key);
    cell[at + key.len()..][..value.len()].copy_from_slice(value);
}
