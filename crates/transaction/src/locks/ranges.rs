//! The granted ranges, by space. A change to a table of many partitions locks thousands of spaces,
//! so a request must not be compared with the ranges of them all.

use std::collections::BTreeMap;

use shardline_store::Space;

use super::{RangeLock, Target};
use crate::ids::{AttemptId, Key};

/// With the number of its grant.
type Numbered = (u64, RangeLock);

#[derive(Default)]
pub(super) struct Ranges {
    /// By `only_space`, in the order granted. No list is empty.
    spaces: BTreeMap<Option<Space>, Vec<Numbered>>,
    grants: u64,
}

impl Ranges {
    pub fn is_empty(&self) -> bool {
        self.spaces.is_empty()
    }

    pub fn push(&mut self, range: RangeLock) {
        self.grants += 1;
        self.spaces.entry(only_space(&range.target)).or_default().push((self.grants, range));
    }

    /// The last that an owner was granted, if it holds the range in several modes.
    pub fn remove(&mut self, attempt: AttemptId, target: &Target) -> Option<RangeLock> {
        let space = only_space(target);
        let ranges = self.spaces.get_mut(&space)?;
        let place = ranges
            .iter()
            .rposition(|(_, it)| it.request.owner.attempt == attempt && it.target == *target)?;
        let (_, range) = ranges.remove(place);
        if ranges.is_empty() {
            self.spaces.remove(&space);
        }
        Some(range)
    }

    /// All that may overlap or cover a target, in the order granted.
    pub fn near(&self, target: &Target) -> impl Iterator<Item = &RangeLock> + use<'_> {
        let of = |space| self.spaces.get(&space).into_iter().flatten();
        let (own, merged) = match only_space(target) {
            space @ Some(_) if !self.spaces.contains_key(&None) => (Some(of(space)), Vec::new()),
            space @ Some(_) => (None, in_order(of(space).chain(of(None)))),
            None => (None, in_order(self.spaces.values().flatten())),
        };
        own.into_iter().flatten().chain(merged).map(|(_, range)| range)
    }

    /// In the order granted.
    pub fn held_by(&self, attempt: AttemptId) -> impl Iterator<Item = &RangeLock> {
        let all = self.spaces.values().flatten();
        let own = in_order(all.filter(|(_, it)| it.request.owner.attempt == attempt));
        own.into_iter().map(|(_, range)| range)
    }
}

/// None for a range that is empty, or spans several spaces, as a split's does.
fn only_space(target: &Target) -> Option<Space> {
    let space = target.start().space();
    let Target::Range(range) = target else { return Some(space) };
    (range.0 < range.1 && range.1 <= Key::end(space, None)).then_some(space)
}

fn in_order<'a>(ranges: impl Iterator<Item = &'a Numbered>) -> Vec<&'a Numbered> {
    let mut ranges = Vec::from_iter(ranges);
    ranges.sort_unstable_by_key(|(number, _)| number);
    ranges
}
