//! Whether an attempt is likely to end with a last agent.
//!
//! The agent needs every other branch's read set, which doubles what a vote costs. So a coordinator
//! asks a participant for that only if another of the attempt's partitions has lately had a hot row.
//! When it has guessed wrong it asks afterwards, for one more round trip.

use rustc_hash::FxHashMap;
use shardline_replication::{PartitionId, Time};

use crate::coordinator::participants::Participant;
use crate::message::Finish;
use crate::state::State;
use crate::timeouts::FAILOVER;
use crate::{Abort, Txn};

/// When each partition last said that a branch speculates.
#[derive(Default)]
pub(crate) struct Forecast(FxHashMap<PartitionId, Time>);

impl Forecast {
    pub fn note_speculation(&mut self, partition: PartitionId, now: Time) {
        self.0.insert(partition, now);
    }

    pub fn expire(&mut self, now: Time) {
        self.0.retain(|_, at| now - *at < FAILOVER);
    }
}

impl Txn {
    /// Comes before participants are told to prepare early.
    pub(crate) fn choose_read_sets(&self) {
        let State { attempts, primaries, forecast, .. } = &mut *self.shared.state();
        let Some((attempt, primary)) =
            attempts.get_mut(&self.attempt).zip(primaries.get(&self.partition()))
        else {
            return;
        };
        let needs_all = attempt.tries != Some(0)
            || attempt.has_speculated()
            || primary.branches.get(&self.attempt).is_some_and(|own| own.is_speculative())
            || !attempt.participants.are_ending() && primary.hot_keys.has_any();
        let is_hot = |partition: &PartitionId| usize::from(forecast.0.contains_key(partition));
        let hot: usize = attempt.participants.iter().map(|(partition, _)| is_hot(partition)).sum();
        for (partition, participant) in
            attempt.participants.iter_mut().filter(|(_, it)| !it.is_ready)
        {
            participant.omits_read_set = !needs_all && (hot == 0 || hot == is_hot(partition));
        }
    }

    /// Asks for those that it has turned out to need.
    pub(super) fn ask_for_read_sets(&self) -> Result<(), Abort> {
        self.with_attempt(|attempt, replication| {
            let lacks = |it: &Participant| {
                // It has none to give, and another step would pass for its vote.
                !it.owes_vote()
                    && it.omits_read_set
                    && it.read_set.is_none()
                    && it.registration.is_none()
            };
            if attempt.participants.values().any(lacks) {
                replication.count("read_set_fetched");
                attempt.send_to(replication, Finish::Nothing, |_, it| lacks(it));
            }
        })
    }
}
