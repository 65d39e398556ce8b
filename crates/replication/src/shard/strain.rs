//! Takes backups off a shard that is busier than its siblings.
//!
//! Some work cannot be spread: a hot row, or the socket of a slot's consumer. Its shard is the first to
//! run out of time, and holds up every transaction that has a replica or a client there. Backups can make
//! room for that work, since they move without a pause.
//!
//! The part of its time for which a shard works says little, since one with time to spare only makes more
//! turns. So shards are compared by the length of their turns. See `journal/the-cost-of-live.md`.

use std::time::Duration;

use super::dealer::HANDICAP_STEPS;
use crate::{Replication, ShardId};

/// A shard is strained while it has no time to spare, and its turns are this much longer than its siblings'.
const STRAINED: f32 = 1.25;
/// Reports in a row, so that a stall or a short job moves nothing.
const REPORTS_UNTIL_RELIEF: u32 = 4;
/// The same before each step back. No load can keep backups moving faster than this.
const REPORTS_UNTIL_RETURN: u32 = 15;

/// A shard's turns since its last report.
#[derive(Clone, Copy, Debug, Default)]
pub struct Turns {
    /// Without the waits between them.
    pub mean_length: Duration,
    /// Whether it has hardly waited.
    pub is_saturated: bool,
}

#[derive(Clone, Copy, Default)]
struct Shard {
    turn: Duration,
    strained_reports: u32,
    easy_reports: u32,
    handicap: u32,
}

pub(crate) struct Strain(Vec<Shard>);

impl Strain {
    pub fn new(shards: usize) -> Strain {
        Strain(vec![Shard::default(); shards])
    }

    /// Returns the shard's handicap, if that has changed.
    fn report(&mut self, shard: ShardId, turns: Turns) -> Option<u32> {
        let others = self.0.iter().enumerate().filter(|it| it.0 != shard.index());
        let usual =
            others.map(|it| it.1.turn).sum::<Duration>().checked_div(self.0.len() as u32 - 1)?;
        let own = &mut self.0[shard.index()];
        own.turn = turns.mean_length;
        let is_strained = turns.is_saturated && own.turn > usual.mul_f32(STRAINED);
        let is_easy = !turns.is_saturated || own.turn < usual;
        own.strained_reports = if is_strained { own.strained_reports + 1 } else { 0 };
        own.easy_reports = if is_easy && own.handicap > 0 { own.easy_reports + 1 } else { 0 };
        if own.strained_reports >= REPORTS_UNTIL_RELIEF && own.handicap < HANDICAP_STEPS {
            own.handicap += 1;
        } else if own.easy_reports >= REPORTS_UNTIL_RETURN {
            (own.handicap, own.easy_reports) = (own.handicap - 1, 0);
        } else {
            return None;
        }
        Some(own.handicap)
    }
}

impl Replication {
    /// A driver that can time the shard's turns reports them about five times a second.
    pub fn report_turns(&mut self, turns: Turns) {
        let shard = self.local.shard;
        let node = &mut self.node();
        if let Some(handicap) = node.summaries.strain.report(shard, turns) {
            self.shared.dealer.set_handicap(shard, handicap);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The handicaps of the first of three shards, whose siblings' turns take 100 µs.
    fn handicaps(strain: &mut Strain, micros: &[u64], is_saturated: bool) -> Vec<u32> {
        let turns = |micros| Turns { mean_length: Duration::from_micros(micros), is_saturated };
        let report = |&micros| {
            (1..3).for_each(|shard| _ = strain.report(ShardId(shard), turns(100)));
            strain.report(ShardId::FIRST, turns(micros))
        };
        micros.iter().filter_map(report).collect()
    }

    #[test]
    fn only_lasting_strain_gives_a_handicap() {
        let strain = &mut Strain::new(3);
        assert_eq!(handicaps(strain, &[120; 50], true), []);
        assert_eq!(handicaps(strain, &[900, 900, 900, 100].repeat(20), true), []);
        assert_eq!(handicaps(strain, &[900; 50], false), []);
        assert_eq!(handicaps(strain, &[200; 50], true), Vec::from_iter(1..=HANDICAP_STEPS));
        assert_eq!(Strain::new(1).report(ShardId::FIRST, Turns::default()), None);
    }

    #[test]
    fn a_handicap_stays_while_it_is_needed_and_then_goes_slowly() {
        let strain = &mut Strain::new(3);
        assert_eq!(handicaps(strain, &[200; 6], true), [1, 2, 3]);
        assert_eq!(handicaps(strain, &[110; 100], true), []);
        assert_eq!(handicaps(strain, &[90; 20], true), [2]);
        assert_eq!(handicaps(strain, &[110; 100], false), [1, 0]);
    }
}
