//! Puts nodes into the classes of the [ranking](super::ranking), on the placement driver.
//!
//! A round trip has both ends' delays in it. So a node's *delay* is the least that its neighbours have measured, and
//! a slow neighbour cannot raise it.
//!
//! A class says how a node's delay compares with the median, so load that slows all alike changes nothing.
//! A change of class makes households change agents, so the bands overlap widely, and a node must have been
//! outside its own for some seconds. `journal/quiet-machines.md` has the trials behind the figures.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use super::ranking::{Classes, Delays, MachineClass};
use crate::net::answer_delay::RoundTrips;
use crate::{NodeId, Time};

/// Added to every delay, in microseconds, so that differences which no transaction would notice do not count.
const FLOOR: f32 = 2000.0;
/// For how much longer a node must have been outside its band than inside.
const LASTING: Duration = Duration::from_secs(3);
/// The least time between two changes of the classes.
const PERIOD: Duration = Duration::from_secs(4);

impl MachineClass {
    const ALL: [MachineClass; 4] = [Self::Quiet, Self::Usual, Self::Slow, Self::Slowest];

    /// The multiples of the median at which a node stays in this class.
    fn band(self) -> Range<f32> {
        match self {
            Self::Quiet => 0.0..1.1,
            Self::Usual => 0.7..1.6,
            Self::Slow => 1.1..3.0,
            Self::Slowest => 2.0..f32::INFINITY,
        }
    }

    /// The nearest that allows this multiple.
    fn nearest_with(self, multiple: f32) -> MachineClass {
        let fitting = Self::ALL.into_iter().filter(|it| it.band().contains(&multiple));
        fitting.min_by_key(|&it| (it as u8).abs_diff(self as u8)).unwrap_or(self)
    }
}

#[derive(Default)]
pub(crate) struct Ranker {
    /// What each node has measured, and when it said so.
    measured: BTreeMap<NodeId, (Time, RoundTrips)>,
    /// As of the last review, with the floor added.
    delays: BTreeMap<NodeId, f32>,
    /// For the nodes that have lately been outside their bands: see [`LASTING`].
    outside_for: BTreeMap<NodeId, Duration>,
    reviewed_at: Option<Time>,
    changed_at: Option<Time>,
}

impl Ranker {
    pub fn hear(&mut self, delays: Delays, now: Time) {
        self.measured.extend(delays.into_iter().map(|(node, it)| (node, (now, it))));
    }

    pub fn forget_older_than(&mut self, age: Duration, now: Time) {
        self.measured.retain(|_, (at, _)| now - *at < age);
    }

    pub fn delay_of(&self, node: NodeId) -> Option<f32> {
        self.delays.get(&node).copied()
    }

    /// A node that only one has measured gets none, since either end may be to blame.
    fn work_out_delays(&mut self) {
        let mut all = Vec::from_iter(self.measured.values().flat_map(|(_, it)| it).copied());
        all.sort_unstable();
        let of_each = all.chunk_by(|one, next| one.0 == next.0).filter(|it| it.len() > 1);
        self.delays = of_each.map(|it| (it[0].0, it[0].1 as f32 + FLOOR)).collect();
    }

    /// The classes that these members are to have. One without a figure counts as usual, unless it was slow:
    /// it may have none because it has lost its roles. None unless most have one, as on a driver that is cut off.
    pub fn review(&mut self, members: &[NodeId], old: &Classes, now: Time) -> Option<Classes> {
        let elapsed = self.reviewed_at.replace(now).map_or(Duration::ZERO, |at| now - at);
        let was_outside = std::mem::take(&mut self.outside_for);
        self.work_out_delays();
        let mut delays = Vec::from_iter(members.iter().filter_map(|&it| self.delay_of(it)));
        if 2 * delays.len() <= members.len() {
            return None;
        }
        let middle = delays.len() / 2;
        let median = *delays.select_nth_unstable_by(middle, f32::total_cmp).1;
        let may_change = self.changed_at.is_none_or(|at| now - at >= PERIOD);
        let mut new = Classes::new();
        for &node in members {
            let mut class = old.get(&node).copied().unwrap_or_default();
            let deserved = match self.delay_of(node) {
                Some(delay) => class.nearest_with(delay / median),
                None => class.max(MachineClass::Usual),
            };
            let before = was_outside.get(&node).copied();
            let outside = match deserved == class {
                true => before.and_then(|it| it.checked_sub(elapsed)),
                false => Some(before.map_or(Duration::ZERO, |it| it + elapsed)),
            };
            if deserved != class && may_change && outside >= Some(LASTING) {
                (class, self.changed_at) = (deserved, Some(now));
            } else {
                self.outside_for.extend(outside.map(|it| (node, it)));
            }
            new.extend((class != MachineClass::Usual).then_some((node, class)));
        }
        if new != *old {
            let count = |class| new.values().filter(|&&it| it == class).count();
            let [quiet, _, slow, slowest] = MachineClass::ALL.map(count);
            let median = Duration::from_micros((median - FLOOR) as u64);
            tracing::info!(?median, quiet, slow, slowest, "machines have changed class");
        }
        Some(new)
    }
}
