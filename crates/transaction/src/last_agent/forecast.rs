//! Whether an attempt is likely to end with a last agent.
//!
//! The agent needs every other branch's read set, which doubles what a vote costs. So a coordinator
//! asks a participant for that only if another of the attempt's partitions has lately had a hot row.
//! When it has guessed wrong it asks afterwards, for one more round trip.

use rustc_hash::FxHashMap;
use shardline_replication::{PartitionId, Time};

use crate::coordinator::attempt::Attempt;
use crate::coordinator::participants::Participant;
use crate::message::{Finish, HotRows};
use crate::state::State;
use crate::timeouts::{FAILOVER, GIVE_UP};
use crate::{Abort, Txn};

#[derive(Default)]
pub(crate) struct Forecast {
    /// When each partition last said that a branch speculates.
    speculated: FxHashMap<PartitionId, Time>,
    /// When a transaction that draws from each counter was last retried, after a group had failed it.
    retried: FxHashMap<u64, Time>,
}

impl Forecast {
    pub fn note_speculation(&mut self, partition: PartitionId, now: Time) {
        self.speculated.insert(partition, now);
    }

    /// For an attempt that has diverged. If it had stopped at a draw, its group may only have lacked a later row,
    /// and so first runs are to go on past that. Returns whether they are.
    pub fn note_divergence(&mut self, attempt: &Attempt, now: Time) -> bool {
        let counter = attempt.rare().and_then(|it| it.last_agent.stopped_at);
        self.retried.extend(counter.map(|it| (it, now)));
        counter.is_some()
    }

    pub fn expire(&mut self, now: Time) {
        self.speculated.retain(|_, at| now - *at < FAILOVER);
        self.retried.retain(|_, at| now - *at < GIVE_UP);
    }
}

impl Txn {
    /// Whether a first run is to go on past a draw that it must leave to its agent, with a number that will
    /// not count. That wastes the number, but it locks the later rows. A group cannot, if they are hot too.
    pub(crate) fn runs_past_draw(&self, counter: u64) -> Result<bool, Abort> {
        let is_retry = self.with_attempt(|attempt, _| {
            attempt.note_postponement();
            attempt.tries != Some(0) && attempt.policy.hot_rows == HotRows::SpeculateWithoutEscrow
        })?;
        let State { attempts, forecast, replication, .. } = &mut *self.shared.state();
        forecast.retried.extend(is_retry.then(|| (counter, replication.now())));
        let runs_past = forecast.retried.contains_key(&counter);
        if !runs_past && let Some(attempt) = attempts.get_mut(&self.attempt) {
            attempt.make_rare().last_agent.stopped_at = Some(counter);
        }
        Ok(runs_past)
    }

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
        let is_hot =
            |partition: &PartitionId| usize::from(forecast.speculated.contains_key(partition));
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
