//! A leaf: rows packed into one allocation, the page.
//!
//! ```text
//! | header | prefix | heads | offsets → |   free   | ← cells |
//! slot: the key's head (4 bytes), and where its cell starts (2 bytes); both in order of key
//! cell: key length, value length, key, value; in no order, and with no gaps
//! ```
//!
//! A page is only as large as its rows need. When it runs out of room it is copied to a larger
//! size. One that deletes leave half empty is joined with a neighbour instead of being shrunk: smaller
//! pages would take new memory, while the pages that stay kept the old in use. A row too large for any page has a leaf to itself, of exactly its size,
//! so it is never copied on account of its neighbours.

use std::cell::Cell;
use std::cmp::Ordering;
use std::ops::ControlFlow;

use triomphe::Arc;

use super::{MAX_PREFIX, Node, Sibling, search};
use crate::cache::{CACHE_LINE, prefetch_at, prefetch_first};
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

const HEAD: usize = 4;
const OFFSET: usize = 2;
const SLOT: usize = HEAD + OFFSET;
const TYPICAL_CELL: usize = 64;
/// The most that the slots and cells of a leaf with several rows can take.
const MAX_CONTENT: usize = MAX_PAGE - HEADER - MAX_PREFIX;

type Row<'a> = (&'a [u8], &'a [u8]);

#[derive(Clone)]
pub struct Leaf(Arc<[u8]>);

/// The start of a page, which is all that a search reads until it has found its head.
struct Directory<'a> {
    prefix: &'a [u8],
    heads: &'a [[u8; HEAD]],
    offsets: &'a [[u8; OFFSET]],
}

impl Directory<'_> {
    #[inline(always)]
    fn cell(&self, index: usize) -> usize {
        u16::from_le_bytes(self.offsets[index]).into()
    }

    /// `compare` tells apart the keys whose heads are equal.
    #[inline(always)]
    fn find_by(&self, key: &[u8], compare: impl Fn(usize) -> Ordering) -> Result<usize, usize> {
        let head = search::short_head(search::strip_prefix(key, self.prefix, self.heads.len())?);
        search::find(self.heads, |head| u32::from_le_bytes(*head), head, compare)
    }
}

/// How much room to leave in a new page.
#[derive(Clone, Copy)]
enum Spare {
    Little,
    /// For a run of appends, which would otherwise pass through every size.
    Plenty,
    /// The smaller of these sizes that is enough, or else little.
    Like([usize; 2]),
}

impl Leaf {
    pub fn of_one(key: &[u8], value: &[u8]) -> Leaf {
        Leaf::pack(&[(key, value)], Spare::Little)
    }

    pub fn len(&self) -> usize {
        field(&self.0, LEN)
    }

    pub fn is_sparse(&self) -> bool {
        self.content() < (self.0.len() / 2).max(MAX_CONTENT / 4)
    }

    #[inline]
    pub fn row(&self, index: usize) -> Row<'_> {
        read_cell(&self.0[self.directory().cell(index)..])
    }

    /// For a scan, which will read all the cells, and not in the order in which they lie.
    pub fn warm(&self) {
        self.0.chunks(512).take(MAX_PAGE.div_ceil(512)).for_each(|it| prefetch_first(it, 512));
    }

    /// Shows a scan some of its rows. Meanwhile it loads the `next` leaf, a little with each row: asking
    /// for all of that at once would stall the CPU until most of it had come.
    #[inline(always)]
    pub fn visit<'a, Stop>(
        &'a self,
        rows: std::ops::Range<usize>,
        next: Option<&Leaf>,
        visitor: &mut impl FnMut(&'a [u8], &'a [u8]) -> ControlFlow<Stop>,
    ) -> ControlFlow<Stop> {
        let ahead = &next.unwrap_or(self).0[..];
        let (offsets, mut loaded) = (&self.directory().offsets[rows], 0);
        let stride = ahead.len().min(MAX_PAGE).div_ceil(offsets.len().max(1));
        for offset in offsets {
            prefetch_at(ahead, loaded);
            loaded += stride;
            let (key, row) = read_cell(&self.0[u16::from_le_bytes(*offset).into()..]);
            visitor(key, row)?;
        }
        // Long rows have left gaps.
        next.filter(|_| stride > CACHE_LINE).inspect(|next| next.warm());
        ControlFlow::Continue(())
    }

    /// Its size in memory, which is known without a look at it.
    pub fn bytes(&self) -> usize {
        self.0.len()
    }

    /// Slots seldom take more than this, and the header need not be awaited.
    #[inline(always)]
    pub fn prefetch_slots(&self) {
        prefetch_first(&self.0, MAX_PAGE / 8);
    }

    /// The cell that a write of `key` is likely to replace, or else the room for a new one.
    #[inline(always)]
    pub fn prefetch_cell(&self, key: &[u8]) {
        let directory = self.directory();
        let cell = match directory.find_by(key, |_| Ordering::Equal) {
            Ok(index) => directory.cell(index),
            Err(_) => field(&self.0, CELLS_START).saturating_sub(TYPICAL_CELL),
        };
        prefetch_first(&self.0[cell..], TYPICAL_CELL + 1);
    }

    /// The index of `key`, or else the index that it would get.
    pub fn find(&self, key: &[u8]) -> Result<usize, usize> {
        self.prefetch_slots();
        self.locate(key).map(|(index, ..)| index)
    }

    /// The same, with where its cell starts and its value. The slots should have been prefetched.
    #[inline(always)]
    pub fn locate(&self, key: &[u8]) -> Result<(usize, usize, &[u8]), usize> {
        let (directory, last_seen) = (self.directory(), Cell::new((0, &[][..])));
        let index = directory.find_by(
            key,
            #[inline(always)]
            |index| {
                let cell = directory.cell(index);
                let (other, value) = read_cell(&self.0[cell..]);
                last_seen.set((cell, value));
                // Of two keys with one head, a key that ends within it is the start of any longer one.
                match key.len() <= directory.prefix.len() + HEAD {
                    true => other.len().cmp(&key.len()),
                    false => other.cmp(key),
                }
            },
        )?;
        let (cell, value) = last_seen.get();
        Ok((index, cell, value))
    }

    /// Returns false, with nothing changed, if the row needs `put_repacking`.
    #[inline]
    pub fn put(
        &mut self,
        row @ (key, value): Row,
        is_last: bool,
        see: impl FnOnce(Option<&[u8]>),
    ) -> bool {
        let place = self.locate(key);
        see(place.ok().map(|(.., old)| old));
        match place.map(|(index, cell, old)| (index, cell, old.len())) {
            Ok((_, cell, length)) if length == value.len() => {
                let end = cell + cell_size(row);
                self.page_mut()[end - length..end].copy_from_slice(value);
                true
            }
            Ok((index, cell, _)) => self.replace(index, cell, row),
            Err(index) => self.insert(index, row, is_last),
        }
    }

    fn insert(&mut self, index: usize, row: Row, is_last: bool) -> bool {
        let (content, len) = (self.content() + size(row), self.len());
        // A key between two others has their prefix.
        let has_prefix = (1..len).contains(&index) || row.0.starts_with(self.directory().prefix);
        if content > MAX_CONTENT || !has_prefix {
            return false;
        }
        self.grow(content, if is_last && index == len { Spare::Plenty } else { Spare::Little });
        insert_row(self.page_mut(), index, row);
        true
    }

    /// Gives a row a value of another length.
    fn replace(&mut self, index: usize, cell: usize, row: Row) -> bool {
        let (before, gap) = (self.content(), cell_size(read_cell(&self.0[cell..])));
        let content = before - gap + cell_size(row);
        if before.max(content) > MAX_CONTENT {
            return false;
        }
        self.grow(content, Spare::Little);
        let page = self.page_mut();
        let offset = offset_start(page, index);
        let cell = close_gap(page, field(page, offset), gap) - cell_size(row);
        set_field(page, offset, cell);
        set_field(page, CELLS_START, cell);
        write_cell(&mut page[cell..], row);
        if content < before {
            self.shrink_if_half_empty();
        }
        true
    }

    pub fn put_repacking(&mut self, row: Row, is_last: bool) -> Vec<Sibling> {
        match self.find(row.0) {
            Ok(index) => self.repack(index..index + 1, row, false),
            Err(index) if self.content() > MAX_CONTENT => {
                vec![self.put_beside_large_row(row, index == 0)]
            }
            Err(index) => self.repack(index..index, row, is_last && index == self.len()),
        }
    }

    /// Packs a tree's last leaf and some later rows into full leaves. The first replaces that one.
    pub fn fill(last: Option<&Leaf>, later: &[Row]) -> (Leaf, Vec<Sibling>) {
        let rows =
            Vec::from_iter(last.into_iter().flat_map(Leaf::rows).chain(later.iter().copied()));
        let mut content = size(rows[0]);
        let mut pieces = rows.chunk_by(|_, &next| {
            let fits = content + size(next) <= MAX_CONTENT;
            content = size(next) + if fits { content } else { 0 };
            fits
        });
        let first = pieces.next().expect("there is a row");
        let mut left = first[first.len() - 1].0;
        let siblings = pieces.map(|piece| {
            let left = std::mem::replace(&mut left, piece[piece.len() - 1].0);
            let node = Node::Leaf(Leaf::pack(piece, Spare::Little));
            Sibling { separator: shortest_separator(left, piece[0].0), node }
        });
        (Leaf::pack(first, Spare::Little), siblings.collect())
    }

    pub fn remove(&mut self, key: &[u8], see: impl FnOnce(&[u8])) {
        let Ok(index) = self.find(key) else { return };
        see(self.row(index).1);
        if self.len() == 1 {
            *self = Leaf(Arc::from(&[0; HEADER][..]));
        } else {
            remove_row(self.page_mut(), index);
        }
    }

    pub fn keep_from(&mut self, key: &[u8]) {
        *self = Leaf::pack(&Vec::from_iter(self.rows().filter(|row| row.0 >= key)), Spare::Little);
    }

    /// Only if the result has room to spare, or the next insert could split it again. It takes a page of
    /// a size that it frees, if it can.
    pub fn join(&self, right: &Leaf) -> Option<Leaf> {
        (self.content() + right.content() <= MAX_CONTENT * 7 / 8).then(|| {
            let spare = Spare::Like([self.0.len(), right.0.len()]);
            Leaf::pack(&self.rows().chain(right.rows()).collect::<Vec<_>>(), spare)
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
        if head_start(&self.0, 0) + content > self.0.len() {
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
        let mut leaf = Leaf::blank(head_start(&self.0, 0) + content, spare);
        let page = leaf.page_mut();
        let (slots_end, from) = (offset_start(&self.0, self.len()), field(&self.0, CELLS_START));
        let to = from + page.len() - self.0.len();
        page[..slots_end].copy_from_slice(&self.0[..slots_end]);
        page[to..].copy_from_slice(&self.0[from..]);
        move_cells(page, MAX_PAGE, to as i16 - from as i16);
        set_field(page, CELLS_START, to);
        *self = leaf;
    }

    fn blank(needed: usize, spare: Spare) -> Leaf {
        let page_len = match spare {
            _ if needed > MAX_PAGE => needed,
            Spare::Little => page_size(needed + needed / 32),
            Spare::Plenty => page_size(needed * 8),
            Spare::Like(sizes) => {
                sizes.into_iter().filter(|&it| it >= needed).min().unwrap_or(page_size(needed))
            }
        };
        static ZEROS: [u8; MAX_PAGE] = [0; MAX_PAGE];
        Leaf(
            ZEROS
                .get(..page_len)
                .map_or_else(|| std::iter::repeat_n(0, page_len).collect(), Arc::from),
        )
    }

    fn pack(rows: &[Row], spare: Spare) -> Leaf {
        let (first, last) = (rows[0].0, rows[rows.len() - 1].0);
        // Heads lose little by starting a byte early, and many more new keys then share the prefix.
        let prefix_len = search::common_prefix(first, last).saturating_sub(1).min(MAX_PREFIX);
        let mut leaf = Leaf::blank(HEADER + prefix_len + total_size(rows), spare);
        let page = leaf.page_mut();
        page[HEADER..][..prefix_len].copy_from_slice(&first[..prefix_len]);
        set_field(page, LEN, rows.len());
        set_field(page, PREFIX_LEN, prefix_len);
        let mut cell = page.len();
        for (index, &row) in rows.iter().enumerate() {
            cell -= cell_size(row);
            write_cell(&mut page[cell..], row);
            set_head(page, index, row.0);
            set_field(page, offset_start(page, index), cell);
        }
        set_field(page, CELLS_START, cell);
        leaf
    }

    /// Copies the page first, if another tree has it too.
    #[inline(always)]
    fn page_mut(&mut self) -> &mut [u8] {
        if !self.0.is_unique() {
            self.unshare();
        }
        Arc::get_mut(&mut self.0).expect("it is not shared")
    }

    #[cold]
    fn unshare(&mut self) {
        self.0 = Arc::from(&self.0[..]);
    }

    fn rows(&self) -> impl Iterator<Item = Row<'_>> {
        let directory = self.directory();
        (0..self.len()).map(
            #[inline(always)]
            move |index| read_cell(&self.0[directory.cell(index)..]),
        )
    }

    #[inline(always)]
    fn directory(&self) -> Directory<'_> {
        let (header, rest) = self.0.split_at(HEADER);
        let (len, (prefix, rest)) = (field(header, LEN), rest.split_at(field(header, PREFIX_LEN)));
        let (heads, offsets) = rest[..len * SLOT].split_at(len * HEAD);
        Directory { prefix, heads: heads.as_chunks().0, offsets: offsets.as_chunks().0 }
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

#[inline]
fn insert_row(page: &mut [u8], index: usize, row: Row) {
    let (len, prefix_len) = (field(page, LEN), field(page, PREFIX_LEN));
    let cell = field(page, CELLS_START) - cell_size(row);
    set_field(page, LEN, len + 1);
    set_field(page, CELLS_START, cell);
    write_cell(&mut page[cell..], row);
    let slots = &mut page[HEADER + prefix_len..][..(len + 1) * SLOT];
    let (head, offset) = (index * HEAD, len * HEAD + index * OFFSET);
    slots.copy_within(offset..len * SLOT, offset + SLOT);
    slots.copy_within(head..offset, head + HEAD);
    slots[head..][..HEAD].copy_from_slice(&search::short_head(&row.0[prefix_len..]).to_le_bytes());
    set_field(slots, offset + HEAD, cell);
}

fn remove_row(page: &mut [u8], index: usize) {
    let cell = field(page, offset_start(page, index));
    close_gap(page, cell, cell_size(read_cell(&page[cell..])));
    let len = field(page, LEN);
    let (head, offset) = (head_start(page, index), offset_start(page, index));
    page.copy_within(head + HEAD..offset, head);
    page.copy_within(offset + OFFSET..offset + (len - index) * OFFSET, offset - HEAD);
    set_field(page, LEN, len - 1);
}

/// Drops a cell of `gap` bytes, and returns where the cells now start. A row whose length keeps
/// changing comes to lie first, so little moves.
#[inline(always)]
fn close_gap(page: &mut [u8], removed: usize, gap: usize) -> usize {
    let first = field(page, CELLS_START);
    set_field(page, CELLS_START, first + gap);
    if first < removed {
        page.copy_within(first..removed, first + gap);
        move_cells(page, removed, gap as i16);
    }
    first + gap
}

/// Tells their slots that the cells which started before `end` have moved. The offsets lie side by side,
/// and are taken as signed, so that this is vectorised.
fn move_cells(page: &mut [u8], end: usize, by: i16) {
    const LANES: usize = 8;
    let moved = |offset| {
        let cell = i16::from_le_bytes(offset);
        (cell + if cell < end as i16 { by } else { 0 }).to_le_bytes()
    };
    let move_all =
        |offsets: &mut [[u8; OFFSET]]| offsets.iter_mut().for_each(|it| *it = moved(*it));
    let offsets = offset_start(page, 0)..offset_start(page, field(page, LEN));
    let offsets = page[offsets].as_chunks_mut().0;
    // The last vector overlaps the others, which spares a scalar loop.
    let Some(mut last) = offsets.last_chunk::<LANES>().copied() else { return move_all(offsets) };
    let count = offsets.len();
    move_all(&mut last);
    move_all(&mut offsets[..count / LANES * LANES]);
    offsets[count - LANES..].copy_from_slice(&last);
}

#[inline(always)]
fn field(page: &[u8], at: usize) -> usize {
    u16::from_le_bytes(page[at..at + 2].try_into().expect("two bytes")).into()
}

#[inline(always)]
fn set_field(page: &mut [u8], at: usize, value: usize) {
    page[at..at + 2].copy_from_slice(&(value as u16).to_le_bytes());
}

#[inline(always)]
fn head_start(page: &[u8], index: usize) -> usize {
    HEADER + field(page, PREFIX_LEN) + index * HEAD
}

#[inline(always)]
fn offset_start(page: &[u8], index: usize) -> usize {
    head_start(page, field(page, LEN)) + index * OFFSET
}

#[inline(always)]
fn set_head(page: &mut [u8], index: usize, key: &[u8]) {
    let (at, head) = (head_start(page, index), search::short_head(&key[field(page, PREFIX_LEN)..]));
    page[at..at + HEAD].copy_from_slice(&head.to_le_bytes());
}

fn size(row: Row) -> usize {
    SLOT + cell_size(row)
}

fn total_size(rows: &[Row]) -> usize {
    rows.iter().copied().map(size).sum()
}

#[inline(always)]
fn cell_size((key, value): Row) -> usize {
    varint::size(key.len()) + varint::size(value.len()) + key.len() + value.len()
}

#[inline(always)]
fn read_cell(cell: &[u8]) -> Row<'_> {
    let (key_len, rest) = varint::decode(cell).expect("a cell starts with two lengths");
    let (value_len, rest) = varint::decode(rest).expect("a cell starts with two lengths");
    let (key, rest) = rest.split_at(key_len as usize);
    (key, &rest[..value_len as usize])
}

#[inline(always)]
fn write_cell(cell: &mut [u8], (key, value): Row) {
    let rest = varint::write(varint::write(cell, key.len()), value.len());
    let (for_key, rest) = rest.split_at_mut(key.len());
    for_key.copy_from_slice(key);
    rest[..value.len()].copy_from_slice(value);
}
