//! Flap damping: keeps the placement driver from giving roles back to a degraded node, which may
//! look healthy only because it is idle. It must first stay healthy for a hold-down period, which
//! doubles with each relapse.
//!
//! A node that its hypervisor has robbed for minutes is held down too, and so loses its roles by planned moves.
//! So is one that must refuse work, however slow the others are.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::context::Context;
use crate::net::health::Health;
use crate::timeouts::LONG_HOLD_DOWN;
use crate::{NodeId, Time, active_machines};

pub(crate) const FIRST_PERIOD: Duration = Duration::from_secs(4);
const LONGEST_PERIOD: Duration = Duration::from_secs(32);
/// After this long without a relapse, the period is reset to the first.
const RESET_AFTER: Duration = Duration::from_secs(600);
/// Steal grows with load, so only one robbed machine in this many is spared its work.
const MACHINES_TO_SPARE_ONE: usize = 10;

#[derive(Default)]
pub(crate) struct HoldDown {
    healths: BTreeMap<NodeId, Health>,
    degraded_at: BTreeMap<NodeId, Time>,
    /// The length of each node's latest period, and its end.
    periods: BTreeMap<NodeId, (Duration, Time)>,
}

impl HoldDown {
    pub fn holds(&self, node: NodeId, now: Time) -> bool {
        self.periods.get(&node).is_some_and(|&(_, until)| now < until)
    }

    pub fn on_report(&mut self, cx: &Context, from: NodeId, health: Health) {
        let now = cx.now;
        self.healths.insert(from, health);
        if health == Health::Degraded {
            self.degraded_at.insert(from, now);
        }
        let period = match self.periods.get(&from) {
            Some(&(period, until)) if now < until && health != Health::Healthy => period,
            _ if health < Health::Degraded => return,
            _ if health == Health::Robbed && !self.can_spare_another(cx) => return,
            Some(&(period, until)) if now - until < RESET_AFTER => LONGEST_PERIOD.min(2 * period),
            _ => FIRST_PERIOD,
        };
        if health == Health::Unfit || self.is_slowness_rare(cx) {
            self.periods.insert(from, (period, now + period));
        }
    }

    /// Those that are degraded count as spared already.
    fn can_spare_another(&self, cx: &Context) -> bool {
        let members = cx.directory.members();
        let active = members.iter().filter(|(_, member)| member.is_active());
        let spared = active.filter(|&(&node, _)| self.holds(node, cx.now));
        let machines = active_machines(members.values());
        active_machines(spared.map(|(_, member)| member)) < machines / MACHINES_TO_SPARE_ONE
    }

    /// Whether most machines are healthy. If not, there is nowhere better for the roles to be.
    fn is_slowness_rare(&self, cx: &Context) -> bool {
        // Where all are short of CPU, they are degraded in turn, and healthy only in a lull.
        let is_in_lull = |&at: &Time| cx.monitor.is_crowded() && cx.now - at < LONG_HOLD_DOWN;
        let (mut all, mut hindered) = (BTreeSet::new(), BTreeSet::new());
        for (node, member) in cx.directory.members().iter().filter(|(_, member)| member.is_active())
        {
            all.insert(&member.profile.machine);
            if self.healths.get(node).is_some_and(|&health| health != Health::Healthy)
                || self.degraded_at.get(node).is_some_and(is_in_lull)
            {
                hindered.insert(&member.profile.machine);
            }
        }
        2 * hindered.len() < all.len()
    }
}
