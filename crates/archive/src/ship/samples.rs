//! Reads the time of day beside the hybrid clock, whether or not the archive can be reached.
//!
//! After a fast clock the hybrid ones stand still, and only these readings can place a time.

use std::cell::RefCell;
use std::convert::Infallible;
use std::time::Duration;

use tokio::time::sleep;

use super::Shards;
use crate::Moment;
use crate::format::segment::Sample;

const PERIOD: Duration = Duration::from_millis(100);
/// Beyond about seven hours' worth, every other one is dropped.
const MOST_SAMPLES: usize = 1 << 18;

/// The last that a segment was given, and all since.
#[derive(Default)]
pub struct Samples(RefCell<Vec<Sample>>);

impl Samples {
    pub async fn read_for_ever(&self, shards: &impl Shards) -> Infallible {
        loop {
            self.read(shards).await;
            sleep(PERIOD).await;
        }
    }

    /// An idle shard takes up the last reading, or its next commit could pass for an earlier one.
    async fn read(&self, shards: &impl Shards) {
        let last = self.0.borrow().last().map_or(0, |it| it.clock);
        let readings = shards.read_clocks(last).await;
        let latest = readings.iter().max_by_key(|it| it.clock).expect("a node has a shard");
        self.push(Sample { wall: Moment(latest.wall_micros as i64), clock: latest.clock });
    }

    fn push(&self, sample: Sample) {
        let all = &mut *self.0.borrow_mut();
        if all.len() > MOST_SAMPLES {
            *all = all.iter().copied().step_by(2).collect();
        }
        // Two readings may have been under way at once.
        if all.last().is_none_or(|last| last.clock < sample.clock) {
            all.push(sample);
        }
    }

    /// For the next segment. The last is no earlier than any record that has been collected.
    pub async fn take(&self, shards: &impl Shards) -> Vec<Sample> {
        self.read(shards).await;
        self.0.replace_with(|all| all[all.len() - 1..].to_vec())
    }
}
