//! Flap damping: keeps the placement driver from giving roles back to a degraded node, which may
//! look healthy only because it is idle. It must first stay healthy for a hold-down period, which
//! doubles with each relapse.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::cluster::directory::Directory;
use crate::net::health::Health;
use crate::{NodeId, Time};

pub(crate) const FIRST_PERIOD: Duration = Duration::from_secs(4);
const LONGEST_PERIOD: Duration = Duration::from_secs(32);
/// After this long without a relapse, the period is reset to the first.
const RESET_AFTER: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(crate) struct HoldDown {
    healths: BTreeMap<NodeId, Health>,
    /// The length of each node's latest period, and its end.
    periods: BTreeMap<NodeId, (Duration, Time)>,
}

impl HoldDown {
    pub fn holds(&self, node: NodeId, now: Time) -> bool {
        self.periods.get(&node).is_some_and(|&(_, until)| now < until)
    }

    pub fn on_report(&mut self, from: NodeId, health: Health, directory: &Directory, now: Time) {
        self.healths.insert(from, health);
        let period = match self.periods.get(&from) {
            Some(&(period, until)) if now < until && health != Health::Healthy => period,
            _ if health != Health::Degraded => return,
            Some(&(period, until)) if now - until < RESET_AFTER => LONGEST_PERIOD.min(2 * period),
            _ => FIRST_PERIOD,
        };
        if self.is_slowness_rare(directory) {
            self.periods.insert(from, (period, now + period));
        }
    }

    /// Whether most machines are healthy. If not, there is nowhere better for the roles to be.
    fn is_slowness_rare(&self, directory: &Directory) -> bool {
        let (mut all, mut hindered) = (BTreeSet::new(), BTreeSet::new());
        for (node, member) in directory.members().iter().filter(|(_, member)| member.is_active()) {
            all.insert(&member.profile.machine);
            if self.healths.get(node).is_some_and(|&health| health != Health::Healthy) {
                hindered.insert(&member.profile.machine);
            }
        }
        2 * hindered.len() < all.len()
    }
}
