//! When ranges of a partition's keys were last written.
//!
//! It lists the keys of the latest commits, so that a read of a quiet range need not wait for other
//! rows' syncs. As with `key_times`, an answer may be later than the truth, and is never earlier.

use std::collections::VecDeque;

use shardline_replication::Lsn;

use crate::FIRST_ENGINE_SPACE;
use crate::ids::Key;

/// Each read of a range may look at them all.
const MOST_KEYS: usize = 512;

/// A partition has one only while ranges are being read there.
pub(crate) struct RangeTimes {
    /// Every key that a later record has written is listed, up to the record `through`.
    floor: Lsn,
    through: Lsn,
    /// The latest first.
    keys: VecDeque<(Key, Lsn)>,
    keys_since_read: usize,
}

impl RangeTimes {
    pub fn new(tip: Lsn) -> RangeTimes {
        RangeTimes { floor: tip, through: tip, keys: VecDeque::new(), keys_since_read: 0 }
    }

    /// Takes all the engine's keys that a record has written. A record of which it is not told may have
    /// written anything. Returns whether it is still worth keeping.
    pub fn write<'a>(&mut self, record: Lsn, keys: impl Iterator<Item = &'a Key>) -> bool {
        self.catch_up(Lsn(record.0 - 1));
        self.through = record;
        for key in keys {
            self.keys_since_read += 1;
            if self.keys_since_read > MOST_KEYS {
                return false;
            }
            if self.keys.len() == MOST_KEYS
                && let Some((_, oldest)) = self.keys.pop_back()
            {
                self.floor = oldest;
            }
            self.keys.push_front((key.clone(), record));
        }
        true
    }

    /// The last record that may have written a key from `from` up to, but without, `to`.
    pub fn written_at(&mut self, (from, to): &(Key, Key), tip: Lsn) -> Lsn {
        self.catch_up(tip);
        self.keys_since_read = 0;
        if from.space() < FIRST_ENGINE_SPACE {
            return tip;
        }
        let latest = self.keys.iter().find(|(key, _)| (from..to).contains(&key));
        latest.map_or(self.floor, |&(_, record)| record)
    }

    fn catch_up(&mut self, tip: Lsn) {
        if self.through != tip {
            (self.floor, self.through) = (tip, tip);
            self.keys.clear();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_range_is_dated_early_and_quiet_ones_are_old() {
        let key = |number: usize| Key::new(FIRST_ENGINE_SPACE, &number.to_be_bytes());
        let (mut dice, mut times) = (fastrand::Rng::with_seed(0), RangeTimes::new(Lsn(0)));
        let (mut truth, mut old) = (vec![Lsn(0); 5000], 0);
        for record in (1..=10_000).map(Lsn) {
            let numbers = Vec::from_iter((0..dice.usize(..4)).map(|_| dice.usize(..truth.len())));
            numbers.iter().for_each(|&it| truth[it] = record);
            // It is not told of some.
            if dice.usize(..1000) > 0 {
                assert!(times.write(record, Vec::from_iter(numbers.into_iter().map(key)).iter()));
            }
            for from in [dice.usize(..truth.len() - 10), dice.usize(..truth.len() - 10)] {
                let answer = times.written_at(&(key(from), key(from + 10)), record);
                assert!(truth[from..from + 10].iter().all(|&it| it <= answer));
                old += usize::from(answer.0 + 20 < record.0);
            }
        }
        assert!(old > 17_000, "{old}");
        assert!(!times.write(Lsn(10_001), Vec::from_iter((0..=MOST_KEYS).map(key)).iter()));
    }
}
