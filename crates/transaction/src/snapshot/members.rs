//! Who has taken part in a cut, and which of their stamps are before it.
//!
//! To tell every member every other's stamp takes bytes that grow with the square of the cluster. So
//! they get only the highest, and resume above it. A member decides nothing within the cut's scope
//! between its own stamp and that one, so either tells its commits apart.
//!
//! They must still know who the others are. That list seldom changes, so they keep it as a *roster*,
//! and are sent only how a cut differs from it.

use std::rc::Rc;

use serde::{Deserialize, Serialize};
use shardline_replication::Incarnation;

use super::{CutId, Stamp};
use crate::feed::Timestamp;

/// A roster is replaced once more than one name in so many is wrong.
const NAMES_PER_DIFFERENCE: usize = 8;

/// The shards that paused for a cut. All resume above one timestamp.
pub(crate) struct Members {
    through: Timestamp,
    pub roster: Rc<Roster>,
    differences: Vec<Incarnation>,
}

pub(crate) struct Roster {
    /// The cut whose members these were.
    pub id: CutId,
    /// Sorted.
    names: Vec<Incarnation>,
}

/// A cut's members, as one of them is told. Since cluster version 4.
#[derive(Debug, Deserialize, Serialize)]
pub(crate) struct RollCall {
    roster: CutId,
    /// For one that does not have the roster.
    names: Option<Vec<Incarnation>>,
    /// The names that are either members or on the roster, but not both. Sorted.
    differences: Vec<Incarnation>,
}

impl Roster {
    /// The roster for a cut with these sorted members, and how they differ from it.
    pub fn for_cut(
        cut: CutId,
        names: Vec<Incarnation>,
        last: Option<&Rc<Roster>>,
    ) -> (Rc<Roster>, Vec<Incarnation>) {
        if let Some(last) = last {
            let joined = names.iter().filter(|it| last.names.binary_search(it).is_err());
            let left = last.names.iter().filter(|it| names.binary_search(it).is_err());
            let mut differences = Vec::from_iter(joined.chain(left).copied());
            differences.sort_unstable();
            if differences.len() <= names.len().div_ceil(NAMES_PER_DIFFERENCE) {
                return (last.clone(), differences);
            }
        }
        (Rc::new(Roster { id: cut, names }), Vec::new())
    }

    pub fn roll_call(&self, differences: &[Incarnation], is_known: bool) -> RollCall {
        let names = (!is_known).then(|| self.names.clone());
        RollCall { roster: self.id, names, differences: differences.to_vec() }
    }
}

impl RollCall {
    /// None if it goes by another roster than the one that is known here.
    pub fn members(self, through: Timestamp, known: Option<Rc<Roster>>) -> Option<Members> {
        let RollCall { roster: id, names, differences } = self;
        let sent = || Some(Rc::new(Roster { id, names: names? }));
        let roster = known.filter(|it| it.id == id).or_else(sent)?;
        Some(Members { through, roster, differences })
    }
}

impl Members {
    /// None if it is no member's.
    pub fn is_before_cut(&self, stamp: Stamp) -> Option<bool> {
        let is_in = |names: &[Incarnation]| names.binary_search(&stamp.node).is_ok();
        (is_in(&self.roster.names) != is_in(&self.differences))
            .then_some(stamp.timestamp <= self.through)
    }

    /// Every commit before the cut is at or below it.
    pub fn timestamp(&self) -> Timestamp {
        self.through
    }

    #[cfg(test)]
    pub fn of(stamps: Vec<Stamp>) -> Members {
        let through = stamps.iter().map(|it| it.timestamp).max().unwrap_or_default();
        let mut names = Vec::from_iter(stamps.iter().map(|it| it.node));
        names.sort_unstable();
        let (roster, differences) = Roster::for_cut(CutId(names[0], 0), names, None);
        Members { through, roster, differences }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn roster(
        cut: u64,
        names: std::ops::Range<u64>,
        last: Option<&Rc<Roster>>,
    ) -> (Rc<Roster>, Vec<Incarnation>) {
        Roster::for_cut(CutId(Incarnation(1), cut), names.map(Incarnation).collect(), last)
    }

    #[test]
    fn a_member_that_has_the_roster_learns_who_has_come_and_gone() {
        let (first, _) = roster(1, 0..100, None);
        let (second, differences) = roster(2, 2..103, Some(&first));
        assert_eq!((second.id, differences.len()), (first.id, 5));
        for known in [Some(first), None] {
            let call = second.roll_call(&differences, known.is_some());
            let members = call.members(Timestamp(9), known).unwrap();
            for (name, at) in (0..110).flat_map(|name| [(name, 9), (name, 10)]) {
                let stamp = Stamp { node: Incarnation(name), timestamp: Timestamp(at) };
                let wanted = (2..103).contains(&name).then_some(at == 9);
                assert_eq!(members.is_before_cut(stamp), wanted);
            }
        }
    }

    #[test]
    fn differences_are_not_applied_to_another_roster() {
        let (first, _) = roster(1, 0..100, None);
        let (second, differences) = roster(2, 0..60, Some(&first));
        assert!(second.id != first.id && differences.is_empty());
        assert!(second.roll_call(&[], true).members(Timestamp(9), Some(first)).is_none());
    }
}
