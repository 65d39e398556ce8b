//! Keeps a prepared branch that waits for long from holding up the feed.
//!
//! A partition is resolved only up to the least *floor* of its prepared branches, and a branch can
//! prepare early and then wait behind an idle transaction's lock elsewhere. So it sends its clock to
//! whoever decides. If that has yet to decide, it takes up the clock, which then is the new floor.

use shardline_replication::{Address, PartitionId, Replication};

use super::Timestamp;
use crate::ids::{AttemptId, COMMITS};
use crate::message::{Message, ToPrimary};
use crate::participant::branch::BranchState;
use crate::participant::primary::{Primary, Then};
use crate::state::{State, tell};
use crate::timeouts::{FAILOVER, TIDY};

/// What a branch knows of its commit's timestamp.
#[derive(Default)]
pub(crate) struct Floor {
    below: Option<Timestamp>,
    /// See `order`.
    has_asked_oracle: bool,
    /// The least that it needs if it decides; see `ticket`.
    pub ticket: u64,
    /// Whether it is committing with one.
    pub(super) is_ticketed: bool,
}

impl Floor {
    /// Once it has prepared, or asked the oracle: a timestamp that its commit will be above.
    pub fn get(&self) -> Option<Timestamp> {
        self.below
    }

    pub fn set(&mut self, floor: Timestamp) {
        self.below = Some(floor);
    }

    /// An earlier floor stays.
    pub fn hold_at(&mut self, clock: Timestamp) -> Timestamp {
        *self.below.get_or_insert(clock)
    }

    pub(super) fn ask_oracle(&mut self, clock: Timestamp) {
        self.hold_at(clock);
        self.has_asked_oracle = true;
    }

    pub fn has_asked_oracle(&self) -> bool {
        self.has_asked_oracle
    }
}

impl State {
    pub fn ask_for_floors(&mut self) {
        let (now, clock, replication) = (self.now(), self.clock.get(), &mut self.replication);
        for (participant, primary) in self.primaries.iter_mut() {
            let has_feed =
                primary.outbox.is_read || !primary.rows(replication).tree(COMMITS).is_empty();
            if !has_feed || now - primary.outbox.asked_at < FAILOVER / 2 {
                continue;
            }
            primary.outbox.asked_at = now;
            for (&attempt, branch) in primary.branches.iter() {
                if let BranchState::Prepared(decider) = branch.state
                    && now - branch.began_at > TIDY
                {
                    tell(replication, decider, ToPrimary::AskFloor { attempt, participant, clock });
                }
            }
        }
    }
}

impl Primary {
    /// Before a branch that commits frees its locks.
    #[inline]
    pub fn note_timestamp(&mut self, attempt: AttemptId, timestamp: Timestamp) {
        if timestamp.is_ticketed() {
            self.branch(attempt).floor.is_ticketed = true;
            self.outbox.has_ticketed_commits.set(true);
        }
    }

    pub fn on_ask_floor(
        &mut self,
        replication: &mut Replication,
        (from, participant): (Address, PartitionId),
        attempt: AttemptId,
        clock: Timestamp,
    ) {
        // A repeated message can make a new branch for an attempt that has been decided.
        let branch = self.branches.get(&attempt).filter(|_| !self.decisions.is_open(attempt));
        let Some(branch) = branch.filter(|_| !self.is_backed_up()) else { return };
        self.clock.observe(clock);
        // If it has prepared too, a last agent decides, and is asked in its turn.
        let floor = branch.floor.get().map_or(clock, |own| own.min(clock));
        let answer = ToPrimary::Floor { attempt, decider: self.partition, floor };
        self.confirm(replication, Then::Send(from, Box::new(Message::For(participant, answer))));
    }
}
