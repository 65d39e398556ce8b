//! The granted ranges, by space. A change to a table of many partitions locks thousands of spaces,
//! so a request must not be compared with the ranges of them all.

use std::collections::BTreeMap;

use shardline_store::Space;

use super::runs::group_of;
use super::{RangeLock, Target};
use crate::ids::{AttemptId, Key};

/// With the number of its grant.
type Numbered = (u64, RangeLock);

/// What a range lies within. The wider kinds sort first.
#[derive(Clone, Copy, Eq, Ord, PartialEq, PartialOrd)]
enum Extent {
    /// It is empty, or spans spaces as a split's does.
    Any,
    /// For a run: the first space of its group.
    Group(Space),
    Space(Space),
}

#[derive(Default)]
pub(super) struct Ranges {
    /// In the order granted. No list is empty.
    spaces: BTreeMap<Extent, Vec<Numbered>>,
    grants: u64,
}

impl Ranges {
    pub fn is_empty(&self) -> bool {
        self.spaces.is_empty()
    }

    pub fn push(&mut self, range: RangeLock) {
        self.grants += 1;
        self.spaces.entry(extent_of(&range.target)).or_default().push((self.grants, range));
    }

    /// The last that an owner was granted, if it holds the range in several modes.
    pub fn remove(&mut self, attempt: AttemptId, target: &Target) -> Option<RangeLock> {
        let space = extent_of(target);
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
        let (own, merged) = match extent_of(target) {
            own @ Extent::Space(_)
                if matches!(self.spaces.keys().next(), None | Some(Extent::Space(_))) =>
            {
                (Some(of(own)), Vec::new())
            }
            own @ Extent::Space(space) => {
                let group = Extent::Group(*group_of(space).start());
                (None, in_order([own, group, Extent::Any].into_iter().flat_map(of)))
            }
            own @ Extent::Group(first) => {
                let within =
                    self.spaces.range(Extent::Space(first)..=Extent::Space(*group_of(first).end()));
                (None, in_order(within.flat_map(|it| it.1).chain(of(own)).chain(of(Extent::Any))))
            }
            Extent::Any => (None, in_order(self.spaces.values().flatten())),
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

fn extent_of(target: &Target) -> Extent {
    let space = target.start().space();
    let Target::Range(range) = target else { return Extent::Space(space) };
    if range.0 < range.1 && range.1 <= Key::end(space, None) {
        Extent::Space(space)
    } else if target.is_run() {
        Extent::Group(*group_of(space).start())
    } else {
        Extent::Any
    }
}

fn in_order<'a>(ranges: impl Iterator<Item = &'a Numbered>) -> Vec<&'a Numbered> {
    let mut ranges = Vec::from_iter(ranges);
    ranges.sort_unstable_by_key(|(number, _)| number);
    ranges
}
