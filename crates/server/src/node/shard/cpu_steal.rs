//! Measures CPU steal: the time that the hypervisor gives to other guests.
//!
//! It comes in slices too short to make any one timer late, yet each packet then takes ten times as
//! long. Among dozens of machines one nearly always suffers it, and sets the tail latency of all.

use std::fs;
use std::time::Duration;

const SAMPLE: Duration = Duration::from_secs(1);
/// The weight of each sample. A spell of a few seconds is not worth moving for.
const WEIGHT: f32 = 0.25;

#[derive(Default)]
pub struct StealMonitor {
    since_sample: Duration,
    sampled: Option<Ticks>,
    share: f32,
}

/// Of all the machine's CPUs, since it started.
#[derive(Clone, Copy)]
struct Ticks {
    all: u64,
    stolen: u64,
}

impl Ticks {
    fn read() -> Option<Ticks> {
        let stat = fs::read_to_string("/proc/stat").ok()?;
        let figures = stat.split_whitespace().skip(1).take(8).map(|figure| figure.parse().ok());
        let figures: Vec<u64> = figures.collect::<Option<_>>()?;
        Some(Ticks { all: figures.iter().sum(), stolen: *figures.get(7)? })
    }
}

impl StealMonitor {
    /// The moving average of the share of CPU time that is stolen.
    pub fn check(&mut self, elapsed: Duration) -> f32 {
        self.since_sample += elapsed;
        if self.since_sample >= SAMPLE {
            self.since_sample = Duration::ZERO;
            Ticks::read().into_iter().for_each(|ticks| self.sample(ticks));
        }
        self.share
    }

    fn sample(&mut self, now: Ticks) {
        if let Some(then) = self.sampled.replace(now).filter(|then| then.all < now.all) {
            let share = now.stolen.saturating_sub(then.stolen) as f32 / (now.all - then.all) as f32;
            self.share += WEIGHT * (share - self.share);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_share_follows_a_lasting_loss_and_not_a_brief_one() {
        let (mut watch, mut ticks) = (StealMonitor::default(), Ticks { all: 0, stolen: 0 });
        let spells = [(60, 35), (1, 0), (1, 90), (20, 55), (60, 35), (10, 10)];
        let percents = spells.map(|(seconds, percent)| {
            for _ in 0..seconds {
                ticks = Ticks { all: ticks.all + 100, stolen: ticks.stolen + percent };
                watch.sample(ticks);
            }
            (100.0 * watch.share).round()
        });
        assert_eq!(percents, [35.0, 26.0, 42.0, 55.0, 35.0, 11.0]);
    }
}
