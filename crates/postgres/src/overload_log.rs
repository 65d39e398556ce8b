//! Tells the operator which partitions refuse this shard's transactions, and for which tables' rows.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use shardline_transaction::PartitionId;

const PERIOD: Duration = Duration::from_secs(10);

/// The table is known if the transactions begin with one of its rows in that partition.
type Place = (PartitionId, Option<String>);

#[derive(Default)]
pub struct OverloadLog {
    refusals: BTreeMap<Place, u64>,
    logged_at: Option<Instant>,
}

struct Worst {
    place: Place,
    refused: u64,
    refused_elsewhere: u64,
}

impl OverloadLog {
    pub fn note_refusal(&mut self, partition: PartitionId, table: Option<String>) {
        if let Some(Worst { place: (partition, table), refused, refused_elsewhere }) =
            self.count((partition, table), Instant::now())
        {
            tracing::warn!(
                partition = partition.0,
                table,
                refused,
                refused_elsewhere,
                "an overloaded partition is refusing transactions"
            );
        }
    }

    /// Returns the place with the most refusals since the last line, if another line is due.
    fn count(&mut self, place: Place, now: Instant) -> Option<Worst> {
        let quiet = self.logged_at.map_or(Duration::MAX, |at| now - at);
        // Those that ended an earlier spell would be taken for this one's.
        if quiet >= 2 * PERIOD {
            self.refusals.clear();
        }
        *self.refusals.entry(place).or_default() += 1;
        if quiet < PERIOD {
            return None;
        }
        self.logged_at = Some(now);
        let total: u64 = self.refusals.values().sum();
        let (place, refused) =
            std::mem::take(&mut self.refusals).into_iter().max_by_key(|it| it.1)?;
        Some(Worst { place, refused, refused_elsewhere: total - refused })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_first_refusal_is_logged_and_then_each_periods_worst_place() {
        let (mut log, start) = (OverloadLog::default(), Instant::now());
        let refusals = [(0, 1), (1, 2), (2, 2), (3, 1), (10, 3), (11, 2), (12, 2), (60, 4)];
        let lines = refusals.into_iter().filter_map(|(second, partition)| {
            let now = start + Duration::from_secs(second);
            let worst = log.count((PartitionId(partition), None), now)?;
            Some((worst.place.0.0, worst.refused, worst.refused_elsewhere))
        });
        assert_eq!(Vec::from_iter(lines), [(1, 1, 0), (2, 2, 2), (4, 1, 0)]);
    }
}
