//! What becomes of an attempt that holds up a partition's move; see `participant::switchover`.

use std::time::Duration;

use rustc_hash::FxHashMap;
use shardline_replication::{PartitionId, Time};

use super::attempt::Phase;
use crate::ids::AttemptId;
use crate::message::ToPrimary;
use crate::state::{State, tell};
use crate::timeouts::{FAILOVER, GIVE_UP};
use crate::{Abort, Txn};

/// How old the transaction of a role without rights may grow in a move's way.
const GRACE: Duration = Duration::from_secs(6);
/// A role that has used that up gets only `FAILOVER`, until it has been in no move's way for this long.
const GRACE_RETURNS: Duration = Duration::from_secs(60);

/// The roles without rights that have had a transaction ended for a move, and when they last had.
#[derive(Default)]
pub(crate) struct SpentGraces(FxHashMap<u32, Time>);

/// What decides how long a move waits for an attempt.
pub(crate) struct Standing {
    /// When its client was last served, which may have taken no partition.
    served_at: Time,
    has_rights: Option<bool>,
    role: u32,
    /// When it may next tell those that it waits for that they hold up a move.
    pass_on_at: Time,
}

impl Standing {
    pub fn new(now: Time) -> Standing {
        Standing { served_at: now, has_rights: None, role: 0, pass_on_at: now + FAILOVER }
    }

    pub fn idle_for(&self, now: Time) -> Duration {
        now - self.served_at
    }

    pub fn note_served(&mut self, now: Time) {
        self.served_at = now;
    }
}

impl Txn {
    /// Says whether its role may use any lasting rows. If it never may, a move does not wait long for it.
    pub fn note_rights(&self, role: u32, has_any: bool) {
        let _ = self.with_attempt(|attempt, _| {
            attempt.standing.has_rights = attempt.standing.has_rights.max(Some(has_any));
            attempt.standing.role = role;
        });
    }
}

impl State {
    /// One that has long been idle is ended. One that runs may be waiting for such a one, anywhere.
    pub fn on_holding_up_move(&mut self, id: AttemptId, partition: PartitionId) {
        let now = self.now();
        let attempt = self.attempts.get_mut(&id).expect("it was just seen");
        let (SpentGraces(spent), role) = (&mut self.spent_graces, attempt.standing.role);
        spent.retain(|_, at| now - *at < GRACE_RETURNS);
        let grace = if spent.contains_key(&role) { FAILOVER } else { GRACE };
        let is_overdue =
            attempt.standing.has_rights == Some(false) && now - attempt.started_at > grace;
        spent.extend(is_overdue.then_some((role, now)));
        if attempt.phase == Phase::Idle
            && (is_overdue || now - attempt.standing.served_at > GIVE_UP)
        {
            self.replication.count("idle_transaction_ended_for_move");
            self.abort(id, Abort::Lost(partition));
        } else if attempt.phase == Phase::Running && is_overdue {
            // One that was lost would be run again, and be in the way again.
            self.abort(id, Abort::Canceled);
        } else if attempt.phase == Phase::Running && attempt.standing.pass_on_at <= now {
            attempt.standing.pass_on_at = now + FAILOVER;
            for waits_at in attempt.awaited().chain(attempt.coordinator) {
                tell(&mut self.replication, waits_at, ToPrimary::HoldsUpMove(id));
            }
        }
    }
}
