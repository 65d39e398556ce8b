//! Whether something outside the node keeps it from running: a quota, a hypervisor, other programs.
//!
//! A node that is late because of its own work must not hand that work on, so the time that its
//! thread has run is taken off its lateness. So is the time that it has queued for a processor, if
//! other nodes share its machine: they would be no better off.

use std::fs;
use std::time::Duration;

use shardline_transaction::Node;

use super::theft::TheftWatch;

/// A shorter delay is ordinary.
const LATE: Duration = Duration::from_millis(10);
/// A robbed machine still does its work, only later. Fewer than this many would miss it too much.
const MACHINES_TO_SPARE_ONE: usize = 20;

pub struct StarvationWatch {
    shares_machine: bool,
    /// By how much turns have been late since the last check.
    lateness: Duration,
    /// The thread's excuses at the last check. They are looked up only while it is late.
    excused: Option<Duration>,
    theft: TheftWatch,
}

impl StarvationWatch {
    pub fn new(shares_machine: bool) -> StarvationWatch {
        let theft = TheftWatch::default();
        StarvationWatch { shares_machine, lateness: Duration::ZERO, excused: None, theft }
    }

    pub fn on_turn(&mut self, late: Duration) {
        if late > LATE {
            self.lateness += late;
        }
    }

    pub fn check(&mut self, node: &Node, elapsed: Duration) {
        let stolen = if self.shares_machine { 0.0 } else { self.theft.check(elapsed) };
        let kept_waiting = self.kept_waiting(elapsed);
        let is_spared = stolen > kept_waiting && node.machine_count() >= MACHINES_TO_SPARE_ONE;
        node.set_cpu_steal(if is_spared { stolen } else { kept_waiting });
    }

    /// The share of the time since the last check for which the calling thread was kept waiting.
    fn kept_waiting(&mut self, elapsed: Duration) -> f32 {
        let lateness = std::mem::take(&mut self.lateness);
        let excused = if lateness.is_zero() { None } else { self.excuses() };
        let Some((then, now)) = std::mem::replace(&mut self.excused, excused).zip(excused) else {
            return 0.0;
        };
        lateness.saturating_sub(now.saturating_sub(then)).div_duration_f32(elapsed.max(lateness))
    }

    fn excuses(&self) -> Option<Duration> {
        let figures = fs::read_to_string("/proc/thread-self/schedstat").ok()?;
        let mut nanos = figures.split(' ').map(|figure| figure.parse().map(Duration::from_nanos));
        let (running, queued) = (nanos.next()?.ok()?, nanos.next()?.ok()?);
        Some(if self.shares_machine { running + queued } else { running })
    }
}
