//! Parts busy primaries that share a shard.
//!
//! Shards have equal numbers of primaries. That evens out their work only if many partitions carry it.
//! If a few do, as with a few big tenants, some shards get several and others none.

use std::time::Duration;

use crate::message::Loads;
use crate::{PartitionId, ShardId, Time};

/// In reads and writes a second. Below this, a shard is not worth a pause of its primary.
const LEAST_LOAD: u64 = 8000;
/// For this long a move must have seemed best, so that a passing peak moves nothing.
const PATIENCE: Duration = Duration::from_millis(1500);
/// A move is given up if open transactions have held it off for this long. None is then tried for a while.
const TRYING: Duration = Duration::from_secs(3);
const BACKOFF: Duration = Duration::from_secs(300);
/// A new term's load is smoothed from zero, and takes this long to show.
const SETTLING: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Relief {
    /// With the time from which it is due.
    wanted: Option<(PartitionId, ShardId, Time)>,
    /// The loads of those that have moved lately, and until when they count.
    moved: Vec<(PartitionId, u32, Time)>,
    backoff_until: Time,
}

impl Relief {
    /// Takes the loads of all primaries, by shard.
    pub fn review(&mut self, loads: &[Loads], now: Time) {
        if self.wanted.is_some_and(|(.., due)| due + TRYING < now) {
            self.backoff_until = now + BACKOFF;
        }
        self.moved.retain(|&(.., until)| now < until);
        let mut loads = loads.to_vec();
        for (partition, load) in loads.iter_mut().flatten() {
            let earlier = self.moved.iter().filter(|it| it.0 == *partition);
            *load = earlier.fold(*load, |load, it| load.max(it.1));
        }
        let mut moves = useful_moves(&loads);
        moves.retain(|_| self.backoff_until <= now);
        let kept = self.wanted.and_then(|(partition, _, due)| {
            moves.iter().find(|it| it.0 == partition).map(|&(_, to)| (partition, to, due))
        });
        self.wanted =
            kept.or(moves.first().map(|&(partition, to)| (partition, to, now + PATIENCE)));
    }

    pub fn due(&self, now: Time) -> Option<(PartitionId, ShardId)> {
        self.wanted.filter(|&(.., due)| due <= now).map(|(partition, to, _)| (partition, to))
    }

    /// For a move that could not be tried so far, and so has held up nobody.
    pub fn restart(&mut self, now: Time) {
        self.wanted = self.wanted.map(|(partition, to, _)| (partition, to, now));
    }

    pub fn note_move(&mut self, partition: PartitionId, loads: &[Loads], now: Time) {
        let own = loads.iter().flatten().filter(|it| it.0 == partition);
        self.moved.extend(own.map(|&(_, load)| (partition, load, now + SETTLING)));
        self.wanted = None;
    }
}

/// Those from the busiest shard come first. Each leaves the idlest shard well below its source, so that
/// noise cannot reverse it.
fn useful_moves(loads: &[Loads]) -> Vec<(PartitionId, ShardId)> {
    let total = |shard: usize| loads[shard].iter().map(|it| u64::from(it.1)).sum::<u64>();
    let mut shards = Vec::from_iter((0..loads.len()).map(|shard| (total(shard), shard)));
    shards.sort_unstable();
    let Some(&(least, to)) = shards.first() else { return Vec::new() };
    // It may give this one back, to keep the numbers even.
    let returned = loads[to].iter().map(|it| u64::from(it.1)).min().unwrap_or(0);
    let busy = shards.iter().rev().take_while(|&&(total, _)| total >= LEAST_LOAD);
    let moves = busy.flat_map(|&(total, from)| {
        loads[from].iter().filter(move |&&(partition, load)| {
            let load = u64::from(load);
            partition != PartitionId::SYSTEM
                && load >= (total / 8).max(4 * returned)
                && least + load * 3 / 2 <= total
        })
    });
    moves.map(|&(partition, _)| (partition, ShardId(to as u16))).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_move_that_is_held_off_is_given_up_unless_it_was_never_tried() {
        let loads = [vec![(PartitionId(1), 6000), (PartitionId(2), 6000)], Vec::new()];
        for (is_tried, last) in [(true, 4), (false, 19)] {
            let mut relief = Relief::default();
            let due = (0..20).filter(|&second| {
                let now = Time(0) + Duration::from_secs(second);
                relief.review(&loads, now);
                let is_due = relief.due(now).is_some();
                if is_due && !is_tried {
                    relief.restart(now);
                }
                is_due
            });
            assert!(due.eq(2..=last));
        }
    }

    #[test]
    fn only_a_busy_primary_beside_another_is_moved() {
        let count = |shards: [&[u32]; 2]| {
            let loads = shards.map(|it| it.iter().map(|&load| (PartitionId(1), load)).collect());
            useful_moves(&loads).len()
        };
        assert_eq!(count([&[6000, 6000, 100], &[100, 100, 100]]), 2);
        assert_eq!(count([&[600, 600, 10], &[10, 10, 10]]), 0, "there is room");
        assert_eq!(count([&[90_000, 4000, 4000], &[4000, 4000]]), 0, "one hot row");
        assert_eq!(count([&[9000, 5000, 5000], &[4000, 4000, 3000]]), 0, "another would return");
        assert_eq!(count([&[6000, 6000, 100], &[5000, 100, 100]]), 0, "it gains too little");
    }
}
