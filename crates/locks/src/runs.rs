//! One range for a *run* of whole spaces. A table's partitions and their indexes mostly have
//! consecutive spaces, and a change of it would otherwise lock thousands of ranges in every partition.
//!
//! A run stays within one *group* of spaces, by which the lock table finds it.

use std::ops::RangeInclusive;

use shardline_store::Space;

use super::Target;

const GROUP_SPACES: u32 = 256;

pub(super) fn group_of(space: Space) -> RangeInclusive<Space> {
    let first = space.0 - space.0 % GROUP_SPACES;
    Space(first)..=Space(first + (GROUP_SPACES - 1))
}

impl Target {
    /// Whether it is all of one space, or a run.
    pub fn is_whole_spaces(&self) -> bool {
        let Target::Range(range) = self else { return false };
        let (from, to) = &**range;
        from.bytes().is_empty()
            && to.bytes().is_empty()
            && from < to
            && group_of(from.space()).contains(&Space(to.space().0 - 1))
    }

    /// Those of a run, or else the one that it starts in.
    pub fn spaces(&self) -> impl Iterator<Item = Space> + use<> {
        let first = self.start().space().0;
        let last = match self {
            Target::Range(range) if self.is_whole_spaces() => range.1.space().0 - 1,
            Target::Range(_) | Target::Key(_) => first,
        };
        (first..=last).map(Space)
    }

    pub fn is_run(&self) -> bool {
        self.spaces().nth(1).is_some()
    }

    /// Joins neighbours in the list into runs, which cover the same keys.
    pub fn join_runs(targets: &mut Vec<Target>) {
        targets.dedup_by(|next, last| {
            let are_whole = last.is_whole_spaces() && next.is_whole_spaces();
            let (Target::Range(last), Target::Range(next)) = (last, next) else { return false };
            let joins =
                are_whole && last.1 == next.0 && group_of(last.0.space()).contains(&next.0.space());
            if joins {
                last.1 = next.1.clone();
            }
            joins
        });
    }
}
