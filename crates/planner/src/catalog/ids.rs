//! New OIDs and spaces.
//!
//! They come from one of several ranges, each with its own count in the schema. A transaction locks
//! the first range that is free, so open transactions never draw the same number. One that is alone
//! always gets the first range, where numbers are dense and in the order of creation.

use serde::{Deserialize, Serialize};
use shardline_store::Space;

use super::rows::SCHEMA_SPACE;
use super::{FIRST_OID, Oid, Schema};

/// Also the most transactions that can be making objects at once.
const RANGES: u32 = 32;
/// All OIDs must be below 2^30. Those of defaults keep only the low bits of their tables', so the
/// ranges start at different ones.
const RANGE_SIZE: u32 = (1 << 25) - (1 << 14);
/// More than any transaction needs.
const MARGIN: u32 = 1 << 20;

/// How much of a range has been given out.
#[derive(Clone, Copy, Debug, Default, Deserialize, Serialize)]
pub struct Used {
    oids: u32,
    spaces: u32,
}

/// A range that this transaction has locked.
#[derive(Clone, Copy, Debug, Default)]
pub struct IdRange {
    number: u32,
    /// When it was locked, which may be later than the schema that is being changed.
    used: Used,
}

impl Schema {
    /// The ranges that have room.
    pub fn id_ranges(&self) -> Vec<u32> {
        let has_room = |Used { oids, spaces }| oids.max(spaces) < RANGE_SIZE - MARGIN;
        (0..RANGES).filter(|&number| has_room(self.id_range(number).used)).collect()
    }

    pub fn id_range(&self, number: u32) -> IdRange {
        IdRange { number, used: self.used.get(&number).copied().unwrap_or_default() }
    }

    fn used_of(&self, range: IdRange) -> Used {
        let own = self.id_range(range.number).used;
        Used { oids: own.oids.max(range.used.oids), spaces: own.spaces.max(range.used.spaces) }
    }

    fn draw(&mut self, count: fn(&mut Used) -> &mut u32) -> u32 {
        let range = self.locked_range.expect("a statement that makes objects has locked a range");
        let mut used = self.used_of(range);
        *count(&mut used) += 1;
        self.used.insert(range.number, used);
        assert!(*count(&mut used) < RANGE_SIZE, "a range of ids has run out");
        range.number * RANGE_SIZE + *count(&mut used)
    }

    pub fn new_oid(&mut self) -> Oid {
        Oid(FIRST_OID + self.draw(|used| &mut used.oids))
    }

    pub fn new_space(&mut self) -> Space {
        Space(SCHEMA_SPACE.0 + self.draw(|used| &mut used.spaces))
    }

    /// Whether an object was made after this version of the schema.
    pub fn is_newer(&self, object: Oid) -> bool {
        let drawn = object.0.saturating_sub(FIRST_OID);
        drawn % RANGE_SIZE > self.id_range(drawn / RANGE_SIZE).used.oids
    }

    /// The spaces that an edited copy of this schema has drawn.
    pub(super) fn spaces_drawn_by(&self, later: &Schema) -> impl Iterator<Item = Space> {
        later.locked_range.into_iter().flat_map(|range| {
            let drawn = self.used_of(range).spaces + 1..=later.used_of(range).spaces;
            drawn.map(move |it| Space(SCHEMA_SPACE.0 + range.number * RANGE_SIZE + it))
        })
    }
}
