//! Keeps the LSNs of a restored or promoted cluster apart from its original's.
//!
//! Beyond the restored instant both clusters go on committing, at the same times of day. If they gave out
//! the same LSNs, a consumer's position from one would pass over commits of the other. So the new cluster
//! leaves out more than a week of LSNs at that instant. What its original goes on to give falls in that
//! gap, and stands here for the instant itself. What it gives itself is ahead of the original, which refuses it.
//!
//! Only clients see the gaps. Stored positions, and all in [`super::lsn`], are plain functions of timestamps.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use shardline_value::Lsn;

use super::lsn::count_in;

const DAY: Duration = Duration::from_secs(24 * 3600);
/// A gap is up to twice as long, so that two clusters from one original differ too.
const LEAST_GAP: Duration = DAY.saturating_mul(8);
/// The rest of the least gap allows for wrong clocks.
const UNAMBIGUOUS: Duration = DAY.saturating_mul(7);

/// The gaps in a cluster's LSNs, oldest first. Since cluster version 6.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct Timeline(Vec<Gap>);

/// Since cluster version 6.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
struct Gap {
    /// The last position that the cluster shared with its original, as it is stored.
    after: Lsn,
    length: u64,
}

impl Timeline {
    /// For a new cluster. Each replica works this out by itself, so the length follows from the cluster's random id.
    pub(crate) fn fork(&mut self, instant: Lsn, cluster: u64) {
        let extra = Duration::from_micros(cluster % LEAST_GAP.as_micros() as u64);
        self.0.push(Gap { after: instant, length: count_in(LEAST_GAP + extra) });
    }

    pub(crate) fn has_forked(&self) -> bool {
        !self.0.is_empty()
    }

    /// Whether a position is so recent that, by `now`, no ancestor can have given the LSN that stands for it.
    pub(crate) fn is_beyond_ancestors(&self, position: Lsn, now: Lsn) -> bool {
        self.has_forked() && now.0.saturating_sub(position.0) < count_in(UNAMBIGUOUS)
    }

    /// What a client is told of a position.
    pub fn outward(&self, position: Lsn) -> Lsn {
        let passed = self.0.iter().filter(|gap| gap.after < position);
        Lsn(passed.fold(position.0, |lsn, gap| lsn.saturating_add(gap.length)))
    }

    /// The position that a client's LSN stands for.
    pub fn inward(&self, lsn: Lsn) -> Lsn {
        self.0.iter().fold(lsn, |lsn, gap| match lsn > gap.after {
            true => gap.after.max(Lsn(lsn.0.saturating_sub(gap.length))),
            false => lsn,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_position_of_an_ancestor_passes_for_a_later_one_of_this_cluster() {
        let hour = |count: u64| Lsn(count * count_in(DAY / 24));
        let mut line = vec![Timeline::default()];
        for (instant, cluster) in [(10, 0), (11, u64::MAX), (900, 1 << 39)] {
            let mut heir = line.last().unwrap().clone();
            heir.fork(hour(instant), cluster);
            for now in (instant + 1..2000).map(hour) {
                assert_eq!(heir.inward(heir.outward(now)), now);
                for ancestor in &line {
                    let foreign = heir.inward(ancestor.outward(now));
                    assert!(foreign <= hour(instant) || !heir.is_beyond_ancestors(foreign, now));
                    assert!(ancestor.inward(heir.outward(now)) > now);
                }
            }
            let parent = line.last().unwrap();
            for shared in (0..=instant).map(hour) {
                assert_eq!(heir.outward(shared), parent.outward(shared));
            }
            assert_eq!(heir.inward(parent.outward(hour(instant + 190))), hour(instant));
            line.push(heir);
        }
    }
}
