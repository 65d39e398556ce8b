//! Reads the time of day beside the hybrid clock, whether or not the archive can be reached.
//!
//! After a fast clock the hybrid ones stand still, and only these readings can place a time.

use std::cell::{OnceCell, RefCell};
use std::convert::Infallible;
use std::time::Duration;

use tokio::time::sleep;

use super::Shards;
use crate::Moment;
use crate::format::segment::Sample;

const PERIOD: Duration = Duration::from_millis(100);
/// Beyond about seven hours' worth, they are thinned, evenly in time.
const MOST_SAMPLES: usize = 1 << 18;

#[derive(Default)]
pub struct Samples {
    /// The last of the latest round that has ended, and all since.
    waiting: RefCell<Vec<Sample>>,
    /// Of the time of day from the monotonic time.
    first_offset: OnceCell<i64>,
}

impl Samples {
    pub async fn read_for_ever(&self, shards: &impl Shards) -> Infallible {
        loop {
            self.read(shards).await;
            sleep(PERIOD).await;
        }
    }

    /// An idle shard takes up the last reading, or its next commit could pass for an earlier one.
    async fn read(&self, shards: &impl Shards) {
        let last = self.waiting.borrow().last().map_or(0, |it| it.clock);
        let readings = shards.read_clocks(last).await;
        let latest = readings.iter().max_by_key(|it| it.clock).expect("a node has a shard");
        let wall = Moment(latest.wall_micros as i64);
        let offset = wall.0 - latest.monotonic_micros as i64;
        let stepped_millis = (offset - self.first_offset.get_or_init(|| offset)) / 1000;
        self.push(Sample { wall, clock: latest.clock, stepped_millis });
    }

    fn push(&self, sample: Sample) {
        let all = &mut *self.waiting.borrow_mut();
        if all.len() > MOST_SAMPLES {
            let span = sample.monotonic_micros() - all[0].monotonic_micros();
            let step = (2 * span.unsigned_abs() / MOST_SAMPLES as u64).next_power_of_two() as i64;
            all.dedup_by_key(|it| it.monotonic_micros() / step);
        }
        // Two readings may have been under way at once.
        if all.last().is_none_or(|last| last.clock < sample.clock) {
            all.push(sample);
        }
    }

    /// For the next segment. The last is no earlier than any record that has been collected.
    pub async fn up_to_now(&self, shards: &impl Shards) -> Vec<Sample> {
        self.read(shards).await;
        self.waiting.borrow().clone()
    }

    pub fn forget_before(&self, clock: u64) {
        let all = &mut *self.waiting.borrow_mut();
        all.drain(..all.partition_point(|it| it.clock < clock).min(all.len() - 1));
    }

    /// Those above a clock, if no round has ended for about so long.
    pub fn overdue(&self, wait: Duration, above: u64) -> Option<Vec<Sample>> {
        let all = self.waiting.borrow();
        (PERIOD * all.len() as u32 > wait)
            .then(|| all[all.partition_point(|it| it.clock <= above)..].to_vec())
    }
}
