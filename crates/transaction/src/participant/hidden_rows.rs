//! An open transaction may not hold up the rows that it cannot see.
//!
//! A row is locked before a policy is tested, and must stay locked, or it could come into view unseen.
//! So a block that keeps another waiting for such a row gives way, or else is aborted. Only its gateway
//! knows what it could see, and the partition sends the row there. A wrong verdict costs a wait or
//! a retry, and never an answer.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use shardline_replication::{ClusterVersion, Replication, Time};
use shardline_store::Space;

use super::primary::Primary;
use crate::coordinator::attempt::Phase;
use crate::ids::{AttemptId, Key};
use crate::locks::{LockMode, Target};
use crate::message::{Message, ToCoordinator};
use crate::state::State;
use crate::timeouts::READER_GRACE;
use crate::{Abort, Txn};

const MOST_SCREENS: usize = 256;
const MOST_ASKED: usize = 1024;
const LARGEST_ROW_SENT: usize = 64 << 10;

/// Takes a key and its row.
type RowTest = Box<dyn Fn(&[u8], &[u8]) -> bool>;

/// What one read of a space could not see.
pub struct Screen {
    /// Equal for equal screens.
    pub digest: u64,
    pub hides: RowTest,
    pub extent: ReadExtent,
}

#[derive(Clone, Copy, Eq, Ord, PartialEq, PartialOrd)]
pub enum ReadExtent {
    /// The rows whose keys it has named.
    Keys,
    Search,
    WholeSpace,
}

/// An attempt's part.
#[derive(Default)]
pub(crate) struct Screens {
    known: BTreeMap<(Space, u64, ReadExtent), RowTest>,
    /// The spaces that it has also read without one.
    in_full_view: BTreeSet<Space>,
}

/// A branch's part: when it may next be asked about each key.
pub(crate) type AskedRows = BTreeMap<Key, Time>;

/// Since cluster version 7.
#[derive(Debug, Deserialize, Serialize)]
pub(crate) struct WantedRow {
    space: Space,
    key: Vec<u8>,
    row: Option<Vec<u8>>,
    is_in_range: bool,
}

impl Txn {
    /// On a block's gateway, before each read of a space. `None` is for a read that may see all its rows.
    pub fn note_screen(&self, space: Space, screen: Option<Screen>) {
        _ = self.with_attempt(|attempt, _| {
            let Screens { known, in_full_view } = &mut attempt.make_rare().screens;
            match screen.filter(|_| known.len() < MOST_SCREENS) {
                Some(it) => _ = known.insert((space, it.digest, it.extent), it.hides),
                None => _ = in_full_view.insert(space),
            }
        });
    }

    /// In a partition, for work of a block whose gateway may know of screens.
    pub fn expect_screens(&self) {
        _ = self.with_branch(|branch| _ = branch.make_rare().asked_rows.get_or_insert_default());
    }
}

impl Primary {
    pub(super) fn ask_about_hidden_rows(&mut self, node: &mut Replication, waiter: AttemptId) {
        let (now, wait) = (node.now(), self.branches[&waiter].wait.as_ref());
        let Some((target, mode)) = self.locks.wanted_by(waiter) else { return };
        if wait.is_none_or(|it| now - it.since < READER_GRACE)
            || node.version() < ClusterVersion::RELEASE_0_7
        {
            return;
        }
        let wanted = matches!(target, Target::Key(_)).then(|| target.start());
        let held =
            self.locks.held_against(waiter, target, mode).filter_map(|(holder, own, mode)| {
                let (branch, key) = (self.branches.get(&holder)?, own.or(wanted)?);
                let asked = branch.rare()?.asked_rows.as_ref()?;
                // A foreign key may refer to a hidden row.
                let is_due = mode != LockMode::Exists
                    && !branch.is_prepared()
                    && branch.writes.get(key).is_none()
                    && asked.get(key).is_none_or(|&at| at <= now);
                is_due.then(|| (holder, key.clone(), own.is_none()))
            });
        for (holder, key, is_in_range) in Vec::from_iter(held.take(MOST_ASKED)) {
            let row = self.rows(node).get(key.space(), key.bytes());
            let is_small = row.is_none_or(|it| it.len() <= LARGEST_ROW_SENT);
            let row = is_small.then(|| WantedRow {
                space: key.space(),
                key: key.bytes().into(),
                row: row.map(Vec::from),
                is_in_range,
            });
            let (partition, branch) = (self.partition, self.branch(holder));
            let asked = branch.make_rare().asked_rows.get_or_insert_default();
            if asked.len() >= MOST_ASKED {
                asked.retain(|_, &mut at| at > now);
            }
            asked.insert(key, now + READER_GRACE);
            if let (Some(gateway), Some(row)) = (branch.sender, row) {
                let question = ToCoordinator::HoldsUpRow(row.into());
                node.send(gateway, &Message::About(holder, partition, question));
            }
        }
    }
}

impl State {
    /// Returns whether `Shared::give_way` must be started.
    pub fn on_holding_up_row(&mut self, id: AttemptId, wanted: &WantedRow) -> bool {
        let Some(attempt) = self.attempts.get(&id) else { return false };
        let Some(Screens { known, in_full_view }) = attempt.rare().map(|it| &it.screens) else {
            return false;
        };
        let screens = || known.iter().filter(|it| it.0.0 == wanted.space);
        let Some(extent) = screens().map(|it| it.0.2).max() else { return false };
        let is_hidden = match &wanted.row {
            Some(row) => screens().all(|(_, hides)| hides(&wanted.key, row)),
            // Whose the new row is cannot be told, but the scan has shut out every tenant's.
            None => wanted.is_in_range && extent == ReadExtent::WholeSpace,
        };
        // A search cannot help meeting such rows, and a long job must be able to finish.
        let is_idle =
            attempt.phase == Phase::Idle && attempt.standing.idle_for(self.now()) >= READER_GRACE;
        is_hidden
            && (is_idle || extent == ReadExtent::Keys)
            && !in_full_view.contains(&wanted.space)
            && !attempt.catalog.is_changed()
            && self.evict(id, Abort::HeldHiddenRow, "evicted_for_hidden_row")
    }
}
