//! Late keys, at the partition that has them.
//!
//! A group waits only for its agent's earlier groups, whose outcomes are on their way. Any other holder
//! might be waiting for the hot row, and no deadlock through a group could be found.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::feed::Timestamp;
use crate::ids::{AttemptId, Key, Row};
use crate::last_agent::MOST_BYTES;
use crate::locks::{Grant, IfBlocked, Owner, Target};
use crate::message::{Bytes, encode};
use crate::participant::primary::Primary;
use crate::participant::writes::{Change, Writes};
use crate::timeouts::commit_time;
use crate::{Abort, Mode, Txn};

/// Since cluster version 6.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub(crate) struct LateLocks {
    pub keys: Vec<(Key, Mode)>,
    /// The agent's clock before the group drew any number.
    pub since: Timestamp,
    /// Whether the reply is to have the rows, and not only say which are there.
    pub wants_rows: bool,
    /// Whether the group is to store rows here, and how many bytes of events.
    pub stores_rows: bool,
    pub event_bytes: u32,
}

/// The reply has one for each key. Since cluster version 6.
#[derive(Deserialize, Serialize)]
pub(super) enum Finding {
    Refused,
    Absent,
    /// It is absent, but whoever deleted it may have drawn a number after the group did.
    Deleted,
    Present(Bytes),
}

/// A member's events in a partition where only its group has a branch. They follow the encoded writes in
/// that branch's outcome. Since cluster version 6.
#[derive(Deserialize, Serialize)]
pub(crate) struct Filing {
    pub timestamp: Timestamp,
    pub member: AttemptId,
    pub writes: Writes,
}

/// The timestamps of a partition's latest deletes. Keys share them by hash, which costs a retry at worst.
pub(crate) struct Deletions {
    of_all: Timestamp,
    /// Empty until the first.
    by_hash: Vec<Timestamp>,
}

impl Deletions {
    const BUCKETS: usize = 256;

    /// For a term that begins with this clock.
    pub fn before(clock: Timestamp) -> Deletions {
        Deletions { of_all: clock, by_hash: Vec::new() }
    }

    pub fn note(&mut self, key: &Key, at: Timestamp) {
        self.by_hash.resize(Deletions::BUCKETS, Timestamp::default());
        let latest = &mut self.by_hash[key.digest() as usize % Deletions::BUCKETS];
        *latest = at.max(*latest);
    }

    /// For a commit that does not list its keys.
    pub fn note_all(&mut self, at: Timestamp) {
        self.of_all = self.of_all.max(at);
    }

    /// Clocks travel with messages. So a commit that drew after a group did has a timestamp above the
    /// clock that the group's agent had before its draw.
    pub(super) fn has_any_since(&self, key: &Key, clock: Timestamp) -> bool {
        let own = self.by_hash.get(key.digest() as usize % Deletions::BUCKETS);
        self.of_all > clock || own.is_some_and(|&at| at > clock)
    }
}

impl Primary {
    fn is_held_by_earlier_groups(&self, group: AttemptId, target: &Target, mode: Mode) -> bool {
        let own = &self.branches[&group];
        let holders =
            self.locks.holders_against(Owner { age: own.age, attempt: group }, target, mode.into());
        let mut holders = holders.iter().map(|it| &self.branches[it]).peekable();
        holders.peek().is_some() && holders.all(|it| it.is_of_group() && it.sender == own.sender)
    }

    /// Adds the rows that file these events to a group's writes. Each addition's event has its row.
    pub fn file_for_members(&mut self, filings: &[Filing], total: &mut Writes) {
        filings.iter().for_each(|it| self.file_for_member(it, &[], total));
    }

    /// The same for one whose events may lack those. `before` then has them.
    pub(super) fn file_for_member(
        &mut self,
        filing: &Filing,
        before: &[(Key, Row)],
        total: &mut Writes,
    ) {
        let Filing { timestamp, member, writes } = filing;
        self.clock.observe(*timestamp);
        let row_of = |key: &Key| before.iter().find(|it| it.0 == *key).map(|it| &it.1[..]);
        self.file((*timestamp, *member), writes, row_of, |space, key, commit| {
            total.set(Key::new(space, key), Change::Put(Row::from_slice(commit)));
        });
    }
}

impl Txn {
    /// Whether a group may write here. If not, its members are run by themselves, and wait or fail.
    pub(super) fn has_room_for_group(&self, stores_rows: bool, event_bytes: usize) -> bool {
        !(stores_rows && (self.memory_is_short() || self.is_archive_full()))
            && (event_bytes == 0 || self.has_room_for_events(event_bytes))
    }

    /// Replies with the [`Finding`]s.
    pub(crate) async fn lock_late_keys(&self, request: LateLocks) -> Result<Vec<u8>, Abort> {
        let LateLocks { keys, since, wants_rows, stores_rows, event_bytes } = request;
        let has_room = self.has_room_for_group(stores_rows, event_bytes as usize);
        let deadline = self.with_primary(|primary, node| {
            node.count("late_keys_locked");
            primary.branch(self.attempt).make_rare().last_agent.is_of_group = true;
            node.now() + commit_time(node)
        })?;
        let (mut findings, mut room) = (Vec::with_capacity(keys.len()), MOST_BYTES);
        for (key, mode) in keys {
            let left = deadline - self.shared.state().now();
            if !(has_room && self.lock_late_key(&key, mode, left).await?) {
                findings.push(Finding::Refused);
                continue;
            }
            self.warm(&key).await?;
            findings.push(self.with_primary(|primary, node| {
                primary.note_read(self.attempt, &key, false)?;
                Ok(match primary.rows(node).get(key.space(), key.bytes()) {
                    Some(_) if !wants_rows => Finding::Present(Bytes::default()),
                    Some(row) if row.len() > room => Finding::Refused,
                    Some(row) => {
                        room -= row.len();
                        Finding::Present(Bytes(row.to_vec()))
                    }
                    None if primary.deletions.has_any_since(&key, since) => Finding::Deleted,
                    None => Finding::Absent,
                })
            })??);
        }
        Ok(encode(&findings))
    }

    async fn lock_late_key(&self, key: &Key, mode: Mode, limit: Duration) -> Result<bool, Abort> {
        let target = Target::Key(key.clone());
        if self.request_lock(&target, mode.into(), IfBlocked::Refuse)? != Grant::Refused {
            return Ok(true);
        } else if !self
            .with_primary(|it, _| it.is_held_by_earlier_groups(self.attempt, &target, mode))?
        {
            return Ok(false);
        }
        match self.lock(target, mode, Some(limit)).await {
            Err(Abort::LockTimeout | Abort::Deadlock) => Ok(false),
            locked => locked.map(|()| true),
        }
    }
}
