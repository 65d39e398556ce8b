//! Whether the hypervisor is giving this machine's time to others.
//!
//! It does so in slices too short to make any one turn late, yet each packet then takes ten times as
//! long. Among dozens of machines there is nearly always such a one, and it sets everybody's tail.

use std::fs;
use std::time::Duration;

/// A machine is robbed once it loses this share of its time, and until it loses less than the second.
const ROBBED: f32 = 0.45;
const RELIEVED: f32 = 0.3;
const SAMPLE: Duration = Duration::from_secs(1);
/// The weight of each sample. A spell of a few seconds is not worth moving for.
const WEIGHT: f32 = 0.25;

#[derive(Default)]
pub struct TheftWatch {
    since_sample: Duration,
    sampled: Option<Ticks>,
    share: f32,
    is_robbed: bool,
}

/// Of all the machine's processors, since it started.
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

impl TheftWatch {
    /// The share of its time that the machine is losing, if it is robbed, and otherwise zero.
    pub fn check(&mut self, elapsed: Duration) -> f32 {
        self.since_sample += elapsed;
        if self.since_sample >= SAMPLE {
            self.since_sample = Duration::ZERO;
            Ticks::read().into_iter().for_each(|ticks| self.sample(ticks));
        }
        if self.is_robbed { self.share } else { 0.0 }
    }

    fn sample(&mut self, now: Ticks) {
        if let Some(then) = self.sampled.replace(now).filter(|then| then.all < now.all) {
            let share = now.stolen.saturating_sub(then.stolen) as f32 / (now.all - then.all) as f32;
            self.share += WEIGHT * (share - self.share);
            self.is_robbed = self.share > if self.is_robbed { RELIEVED } else { ROBBED };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_heavy_and_lasting_loss_counts_and_then_until_it_is_light() {
        let (mut watch, mut ticks) = (TheftWatch::default(), Ticks { all: 0, stolen: 0 });
        let spells = [(60, 35), (1, 0), (1, 90), (20, 55), (60, 35), (10, 10)];
        let verdicts = spells.map(|(seconds, percent)| {
            for _ in 0..seconds {
                ticks = Ticks { all: ticks.all + 100, stolen: ticks.stolen + percent };
                watch.sample(ticks);
            }
            watch.is_robbed
        });
        assert_eq!(verdicts, [false, false, false, true, true, false]);
    }
}
