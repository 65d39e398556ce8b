//! Changes to rows, as bytes: the form in which they are logged, sent and applied.
//!
//! A change is a tag, a space, then its key and value, each behind its length. There is no header,
//! so two batches joined end to end are a batch, and no bytes at all are the empty one.
//!
//! Since cluster version 4, a log record or an image's first chunk is a clock and then a batch.

use crate::varint::{self, split_field};
use crate::{LayerChange, Slot, Space};

const PUT: u8 = 1;
const DELETE: u8 = 2;
const CLEAR: u8 = 3;
const SWAP: u8 = 4;
const CLOCK: u8 = 5;
/// These too are since cluster version 4.
const FILL: u8 = 6;
const REFILL: u8 = 7;
const FREE: u8 = 8;
const COMMIT: u8 = 9;
/// As `FILL` and `REFILL`, but the value goes on with the clock of its record.
const DATED_FILL: u8 = 16;
const DATED_REFILL: u8 = 17;
const DELETE_BELOW: u8 = 24;
/// Since cluster version 6.
const LAYERS: u8 = 25;

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Change<'a> {
    Put(Space, &'a [u8], &'a [u8]),
    Delete(Space, &'a [u8]),
    Clear(Space),
    /// Exchanges all the rows of two spaces.
    Swap(Space, Space),
    /// Since cluster version 4.
    Slot(Slot, SlotChange<'a>),
    /// All the keys below this one in a space's tree. It leaves no tombstones. Since cluster version 4.
    DeleteBelow(Space, &'a [u8]),
    /// An encoded [`LayerChange`]. Since cluster version 6.
    Layers(Space, &'a [u8]),
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum SlotChange<'a> {
    /// Replaces all but the first `kept` bytes. A slot with nothing in it is free.
    Write { kept: usize, rest: &'a [u8] },
    /// The same, and then adds the eight bytes of its record's clock.
    Dated { kept: usize, rest: &'a [u8] },
    /// Applies the rows that are staged in it, and frees it.
    Commit,
}

/// Splits the value of a slot that [`Batch::stage`] has filled into the staged batch and the rest.
#[inline]
pub fn split_staged(value: &[u8]) -> (&[u8], &[u8]) {
    split_field(value).unwrap_or_default()
}

/// A list of changes, which take effect in the order they were added.
#[derive(Clone, Debug, Default, Eq, PartialEq)]
pub struct Batch(Vec<u8>);

/// From the bytes of a batch.
impl From<Vec<u8>> for Batch {
    fn from(bytes: Vec<u8>) -> Batch {
        Batch(bytes)
    }
}

impl AsRef<[u8]> for Batch {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Batch {
    pub fn new() -> Batch {
        Batch::default()
    }

    pub fn with_capacity(bytes: usize) -> Batch {
        Batch(Vec::with_capacity(bytes))
    }

    pub fn put(&mut self, space: Space, key: &[u8], value: &[u8]) {
        self.push(PUT, space, [key, value]);
    }

    pub fn delete(&mut self, space: Space, key: &[u8]) {
        self.push(DELETE, space, [key]);
    }

    pub fn delete_below(&mut self, space: Space, key: &[u8]) {
        self.push(DELETE_BELOW, space, [key]);
    }

    pub fn clear_space(&mut self, space: Space) {
        self.push(CLEAR, space, []);
    }

    pub fn change_layers(&mut self, space: Space, change: &LayerChange) {
        self.push(LAYERS, space, [&change.encode()]);
    }

    pub fn swap_spaces(&mut self, one: Space, other: Space) {
        self.push(SWAP, one, []);
        varint::push(&mut self.0, other.0 as usize);
    }

    /// Replaces all but the first `kept` bytes of a slot's value, by some parts joined together.
    #[inline]
    pub fn write_slot<const N: usize>(&mut self, slot: Slot, kept: usize, parts: [&[u8]; N]) {
        let length = parts.iter().map(|part| part.len()).sum();
        match (kept, length) {
            (0, 0) => return self.free_slot(slot),
            (0, _) => self.push_slot(FILL, slot),
            _ => {
                self.push_slot(REFILL, slot);
                varint::push(&mut self.0, kept);
            }
        }
        varint::push(&mut self.0, length);
        parts.iter().for_each(|part| self.0.extend_from_slice(part));
    }

    #[inline]
    pub fn free_slot(&mut self, slot: Slot) {
        self.push_slot(FREE, slot);
    }

    /// Fills a slot with puts and deletes that a later batch may commit, and with anything else.
    #[inline]
    pub fn stage(&mut self, slot: Slot, staged: &[u8], rest: &[u8]) {
        self.push_slot(FILL, slot);
        varint::push(&mut self.0, varint::size(staged.len()) + staged.len() + rest.len());
        varint::push_field(&mut self.0, staged);
        self.0.extend_from_slice(rest);
    }

    /// Has the record's clock added to the value of the slot that `fill` fills, which spares logging it twice.
    #[inline]
    pub fn dated(&mut self, fill: impl FnOnce(&mut Batch)) {
        let start = self.0.len();
        fill(self);
        self.0[start] = match self.0[start] {
            FILL => DATED_FILL,
            REFILL => DATED_REFILL,
            _ => unreachable!("only a slot's value is dated"),
        };
    }

    /// Gives its dated slots this date after all, for a record whose clock has moved on.
    #[cold]
    pub fn redate(&mut self, date: u64) {
        let mut dates = Batch::new();
        for change in changes(&self.0) {
            if let Change::Slot(slot, SlotChange::Dated { kept, rest }) = change {
                dates.write_slot(slot, kept + rest.len(), [&date.to_le_bytes()]);
            }
        }
        self.0.extend(dates.0);
    }

    #[inline]
    pub fn commit_slot(&mut self, slot: Slot) {
        self.push_slot(COMMIT, slot);
    }

    #[inline]
    fn push_slot(&mut self, tag: u8, slot: Slot) {
        self.0.push(tag);
        varint::push(&mut self.0, slot.0 as usize);
    }

    /// Empties it, and keeps its buffer if that is no larger than this.
    #[inline]
    pub fn clear(&mut self, kept_bytes: usize) {
        match self.0.capacity() <= kept_bytes {
            true => self.0.clear(),
            false => self.0 = Vec::new(),
        }
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    pub fn into_bytes(self) -> Vec<u8> {
        self.0
    }

    /// How many bytes `put` adds.
    pub(crate) fn size_of_put(space: Space, key: &[u8], value: &[u8]) -> usize {
        size_of_change(space, [key, value])
    }

    /// The same for `change_layers`.
    pub(crate) fn size_of_layer_change(space: Space, change: &LayerChange) -> usize {
        size_of_change(space, [&change.encode()])
    }

    fn push<const N: usize>(&mut self, tag: u8, space: Space, fields: [&[u8]; N]) {
        let heads = 1 + (1 + N) * varint::LONGEST;
        self.0.reserve(heads + fields.iter().map(|field| field.len()).sum::<usize>());
        self.0.push(tag);
        varint::push(&mut self.0, space.0 as usize);
        fields.iter().for_each(|field| varint::push_field(&mut self.0, field));
    }
}

/// What goes before the changes of a record that is made at this reading of a clock.
#[inline]
pub fn clock_header(clock: u64) -> [u8; 9] {
    let mut header = [CLOCK; 9];
    header[1..].copy_from_slice(&clock.to_le_bytes());
    header
}

/// An epoch's first record has none, and nor has any from before cluster version 4.
#[inline]
pub fn clock_of(record: &[u8]) -> Option<u64> {
    record.strip_prefix(&[CLOCK])?.first_chunk().copied().map(u64::from_le_bytes)
}

#[inline]
fn without_clock(record: &[u8]) -> &[u8] {
    if clock_of(record).is_some() { &record[9..] } else { record }
}

/// The changes of a batch, in order. They end early where the bytes are malformed.
#[inline]
pub fn changes(batch: &[u8]) -> impl Iterator<Item = Change<'_>> {
    Changes(without_clock(batch))
}

struct Changes<'a>(&'a [u8]);

impl<'a> Iterator for Changes<'a> {
    type Item = Change<'a>;

    #[inline(always)]
    fn next(&mut self) -> Option<Change<'a>> {
        let change;
        (change, self.0) = split_change(self.0)?;
        Some(change)
    }
}

/// Whether the bytes are whole changes and nothing else.
pub fn is_valid(mut batch: &[u8]) -> bool {
    batch = without_clock(batch);
    while let Some((change, rest)) = split_change(batch) {
        if matches!(change, Change::Layers(_, bytes) if LayerChange::decode(bytes).is_none()) {
            return false;
        }
        batch = rest;
    }
    batch.is_empty()
}

fn size_of_change<const N: usize>(space: Space, fields: [&[u8]; N]) -> usize {
    let fields = fields.iter().map(|field| varint::size(field.len()) + field.len());
    1 + varint::size(space.0 as usize) + fields.sum::<usize>()
}

#[inline(always)]
fn split_change(bytes: &[u8]) -> Option<(Change<'_>, &[u8])> {
    let (&tag, rest) = bytes.split_first()?;
    let (space, rest) = varint::decode(rest)?;
    let space = Space(space);
    match tag {
        PUT => {
            let (key, rest) = split_field(rest)?;
            let (value, rest) = split_field(rest)?;
            Some((Change::Put(space, key, value), rest))
        }
        DELETE => split_field(rest).map(|(key, rest)| (Change::Delete(space, key), rest)),
        DELETE_BELOW => {
            split_field(rest).map(|(key, rest)| (Change::DeleteBelow(space, key), rest))
        }
        LAYERS => split_field(rest).map(|(bytes, rest)| (Change::Layers(space, bytes), rest)),
        CLEAR => Some((Change::Clear(space), rest)),
        SWAP => varint::decode(rest).map(|(other, rest)| (Change::Swap(space, Space(other)), rest)),
        _ if space.0 < Slot::END => {
            let (change, rest) = split_slot_change(tag, rest)?;
            Some((Change::Slot(Slot(space.0), change), rest))
        }
        _ => None,
    }
}

#[inline(always)]
fn split_slot_change(tag: u8, bytes: &[u8]) -> Option<(SlotChange<'_>, &[u8])> {
    let (kept, bytes) = match tag {
        FILL | DATED_FILL => (0, bytes),
        REFILL | DATED_REFILL => varint::decode(bytes)?,
        FREE => return Some((SlotChange::Write { kept: 0, rest: &[] }, bytes)),
        COMMIT => return Some((SlotChange::Commit, bytes)),

        _ => return None,
    };
    let (kept, (rest, bytes)) = (kept as usize, split_field(bytes)?);
    Some((
        if tag < DATED_FILL {
            SlotChange::Write { kept, rest }
        } else {
            SlotChange::Dated { kept, rest }
        },
        bytes,
    ))
}
