//! Keeps the steward from giving roles back to a slow node, which may seem well only because it has
//! none. It must first stay quick for a term, and the term doubles with each relapse.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::directory::Directory;
use crate::pace::Pace;
use crate::{NodeId, Time};

const FIRST_TERM: Duration = Duration::from_secs(4);
const LONGEST_TERM: Duration = Duration::from_secs(32);
/// A node that has served for this long since its last term starts again from the first.
const FORGIVEN: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(crate) struct Probation {
    paces: BTreeMap<NodeId, Pace>,
    /// The length of each node's latest term, and its end.
    terms: BTreeMap<NodeId, (Duration, Time)>,
}

impl Probation {
    pub fn holds(&self, node: NodeId, now: Time) -> bool {
        self.terms.get(&node).is_some_and(|&(_, until)| now < until)
    }

    pub fn on_report(&mut self, from: NodeId, pace: Pace, directory: &Directory, now: Time) {
        self.paces.insert(from, pace);
        let term = match self.terms.get(&from) {
            Some(&(term, until)) if now < until && pace != Pace::Quick => term,
            _ if pace != Pace::Slow => return,
            Some(&(term, until)) if now - until < FORGIVEN => LONGEST_TERM.min(2 * term),
            _ => FIRST_TERM,
        };
        if self.is_slowness_rare(directory) {
            self.terms.insert(from, (term, now + term));
        }
    }

    /// Whether most machines are quick. If not, there is nowhere better for the roles to be.
    fn is_slowness_rare(&self, directory: &Directory) -> bool {
        let (mut all, mut hindered) = (BTreeSet::new(), BTreeSet::new());
        for (node, member) in directory.members().iter().filter(|(_, member)| member.is_active()) {
            all.insert(&member.profile.machine);
            if self.paces.get(node).is_some_and(|&pace| pace != Pace::Quick) {
                hindered.insert(&member.profile.machine);
            }
        }
        2 * hindered.len() < all.len()
    }
}
