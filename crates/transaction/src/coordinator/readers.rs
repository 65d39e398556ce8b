//! Participants that have only read, which need log nothing.
//!
//! Once a transaction has all its locks, it is enough for serializability that its read locks are
//! confirmed. But snapshots go by the instant of its decision. If a failover lost those locks before
//! then, a later writer of the same rows could decide first, and a cut between the two decisions would
//! see the later without the earlier. So readers log their locks after all if a cut may have come
//! between their confirmation and the decision. Any cut that could miss the transaction's writes shows:
//!
//! - it has paused the coordinator's shard; or
//! - it has pinned a writer before that prepared, and the vote says so; or
//! - it has pinned one afterwards, and its reader has asked whether the transaction is undecided.
//!
//! A commit with events is ordered in the feed by its timestamp, so its readers always log.

use std::time::Duration;

use shardline_replication::{Replication, Time};

use super::attempt::Attempt;
use crate::message::{Finish, ToPrimary};
use crate::timeouts::TIDY;
use crate::{Abort, Txn};

/// How long a shard has readers log at once, after some have had to in a second round.
const CAUTION: Duration = Duration::from_secs(1);

/// When a shard has last had to do with a cut.
#[derive(Default)]
pub(crate) struct CutWatch {
    last: Option<Time>,
    cautious_until: Time,
}

impl CutWatch {
    /// As it resumes, and as it tells a reader that a writer is undecided.
    pub fn note_cut(&mut self, now: Time) {
        self.last = Some(now);
        self.cautious_until = self.cautious_until.max(now + TIDY);
    }

    pub fn has_cut_since(&self, time: Time) -> bool {
        self.last >= Some(time)
    }

    pub fn note_second_round(&mut self, now: Time) {
        self.cautious_until = now + CAUTION;
    }

    /// Whether readers that only confirmed now would probably not have to log later.
    pub fn spares_readers(&self, replication: &Replication) -> bool {
        replication.now() >= self.cautious_until
    }
}

/// Of an attempt whose readers have been asked only to confirm.
#[derive(Clone, Copy)]
pub(crate) struct UnloggedReaders {
    pub asked_at: Time,
    /// Whether a writer's vote has told of a cut.
    pub has_met_cut: bool,
}

impl Attempt {
    /// At its decision.
    pub(super) fn release_readers(&self, node: &mut Replication) {
        for (&partition, reader) in self.participants.iter().filter(|(_, it)| it.is_unlogged) {
            node.count("reader_logged_nothing");
            reader.tell(node, partition, ToPrimary::Abandon(self.id));
        }
    }
}

impl Txn {
    /// If not, the decision must follow without a wait.
    pub(super) fn must_readers_log(&self, publishes: bool) -> bool {
        let state = self.shared.state();
        let Some(all) = state.attempts.get(&self.attempt).map(|it| &it.participants) else {
            return false;
        };
        let Some(UnloggedReaders { asked_at, has_met_cut }) = all.unlogged_readers else {
            return false;
        };
        let has_seen_cut =
            state.cuts.member.is_paused() || state.cuts.watch.has_cut_since(asked_at);
        (publishes || has_met_cut || has_seen_cut) && all.values().any(|it| it.is_unlogged)
    }

    pub(super) async fn log_readers(&self) -> Result<(), Abort> {
        let prepare = Finish::Prepare { coordinator: self.partition(), early: false };
        let now = self.with_attempt(|attempt, node| {
            node.count("readers_logged_late");
            attempt.send_to(node, prepare, |_, it| it.is_unlogged);
            node.now()
        })?;
        self.shared.state().cuts.watch.note_second_round(now);
        self.all_answered().await
    }
}
