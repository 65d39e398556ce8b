//! Measures CPU starvation by outside causes: a cgroup quota, a hypervisor, other programs.
//!
//! A node that is merely overloaded must not shed its partitions, so its thread's own CPU time is
//! subtracted from its timers' lateness. So is its time in the run queue, if other nodes share its
//! machine: they would be no better off.

use std::fs;
use std::time::Duration;

use shardline_replication::ShardId;
use shardline_transaction::Node;

use super::cpu_steal::StealMonitor;

/// A shorter delay is ordinary.
const LATE: Duration = Duration::from_millis(10);

pub struct StarvationWatch {
    shares_machine: bool,
    /// By how much turns have been late since the last check.
    lateness: Duration,
    /// The thread's `own_time` at the last check. It is read only while timers are late.
    own_time: Option<Duration>,
    steal: StealMonitor,
}

impl StarvationWatch {
    pub fn new(shares_machine: bool) -> StarvationWatch {
        let steal = StealMonitor::default();
        StarvationWatch { shares_machine, lateness: Duration::ZERO, own_time: None, steal }
    }

    pub fn on_turn(&mut self, late: Duration) {
        if late > LATE {
            self.lateness += late;
        }
    }

    /// Tells the node of CPU steal, and returns the share of the time since the last check that has been lost.
    pub fn check(&mut self, node: &Node, elapsed: Duration) -> f32 {
        if !self.shares_machine && node.shard() == ShardId::FIRST {
            node.set_hypervisor_steal(self.steal.check(elapsed));
        }
        self.kept_waiting(elapsed)
    }

    /// The share of the time since the last check for which the calling thread was kept waiting.
    fn kept_waiting(&mut self, elapsed: Duration) -> f32 {
        let lateness = std::mem::take(&mut self.lateness);
        let own_time = if lateness.is_zero() { None } else { self.own_time() };
        let Some((then, now)) = std::mem::replace(&mut self.own_time, own_time).zip(own_time)
        else {
            return 0.0;
        };
        lateness.saturating_sub(now.saturating_sub(then)).div_duration_f32(elapsed.max(lateness))
    }

    /// The thread's total time that does not count as starvation.
    fn own_time(&self) -> Option<Duration> {
        let ThreadTimes { running, queued } = ThreadTimes::read()?;
        Some(if self.shares_machine { running + queued } else { running })
    }
}

/// For how long the calling thread has had a CPU, and has waited for one.
#[derive(Clone, Copy)]
pub struct ThreadTimes {
    pub running: Duration,
    pub queued: Duration,
}

impl ThreadTimes {
    pub fn read() -> Option<ThreadTimes> {
        let figures = fs::read_to_string("/proc/thread-self/schedstat").ok()?;
        let mut nanos = figures.split(' ').map(|figure| figure.parse().map(Duration::from_nanos));
        Some(ThreadTimes { running: nanos.next()?.ok()?, queued: nanos.next()?.ok()? })
    }
}
