//! What lasts from one statement of a connection to the next, as far as statements can see it.
//!
//! A session's settings and sequences are values, which travel with its jobs. The rest stays on its
//! shard, in a [`Backend`]: what it is doing, its advisory locks and its channels. A whole transaction
//! that needs those is run on that shard, even if that shows only once it has begun elsewhere.

mod advisory;
mod backend;
pub(crate) mod checkpoint;
mod cursors;
mod cut_off;
mod database_counts;
mod lease;
mod local;
mod lock_queues;
mod lockout;
mod notify;
mod queue;
mod registry;
mod roster;
mod rows;
mod running;
mod signals;
mod slots;
mod wait_log;
mod waits;

use std::cell::Cell;
use std::collections::{BTreeSet, VecDeque};
use std::rc::Rc;

pub(crate) use backend::{Activity, Effect};
pub use backend::{Backend, State};
pub use cursors::{Cursor, Cursors};
pub use cut_off::{cut_off, watch_for_cuts};
pub use database_counts::DatabaseCounts;
pub use local::{LocalReply, LocalRequest};
pub use lock_queues::LockQueue;
pub use lockout::{Lockout, recall_lockouts};
pub use notify::{Commit, Notification};
pub(crate) use queue::{KeyKind, Lock, LockKey};
pub(crate) use registry::Request;
pub use registry::{Registration, Sessions};
pub use roster::{MOST_SESSIONS, Roster, Seat};
pub(crate) use rows::Operation;
pub use rows::pause_expiry_after_restore;
pub use running::Running;
use serde::{Deserialize, Serialize};
use shardline_value::{Context, Result, SqlError};
pub use slots::{HeldSlot, first_change_after_restore};
pub(crate) use slots::{PLUGIN, Slot, Slots};
pub use waits::Waits;

use crate::catalog::Oid;
use crate::settings::{Settings, TransactionModes};

/// All that a script is told of the connection that sent it.
#[derive(Clone, Debug, Default)]
pub struct Session {
    /// Each script needs a random seed of its own.
    pub context: Context,
    pub pid: u32,
    pub modes: TransactionModes,
    pub sequences: Sequences,
    pub settings: Rc<Settings>,
}

/// The number that a session last drew from each sequence, the latest last.
#[derive(Clone, Debug, Default, Deserialize, PartialEq, Serialize)]
pub struct Sequences(pub(crate) Vec<(Oid, i64)>);

impl Sequences {
    pub(crate) fn remember(&mut self, sequence: Oid, number: i64) {
        self.0.retain(|(known, _)| *known != sequence);
        self.0.push((sequence, number));
    }
}

/// What a query did for rows that have not been fetched.
#[derive(Debug, Default)]
pub struct DrawnAhead {
    /// The numbers that it drew, each with the count of rows that makes it the session's.
    pub(crate) numbers: VecDeque<(usize, Oid, i64)>,
    pub(crate) reads: Option<Rc<ReadsAhead>>,
    /// Whether its calls have effects, which PostgreSQL would repeat for a row that is fetched again.
    pub(crate) has_effects: bool,
    /// Whether it locks rows. PostgreSQL never runs such a query again.
    pub(crate) locks: bool,
}

/// The tables that volatile functions have read for such rows. PostgreSQL reads them at each fetch.
#[derive(Clone, Debug)]
pub(crate) struct ReadsAhead {
    pub tables: BTreeSet<Oid>,
    pub is_outdated: Cell<bool>,
}

impl DrawnAhead {
    /// Comes before more rows are given out.
    pub fn check_current(&self) -> Result<()> {
        if self.reads.as_ref().is_some_and(|reads| reads.is_outdated.get()) {
            let what = "fetching after a write to a table that the query's volatile functions read";
            return Err(SqlError::unsupported(what).with_hint("Declare those functions STABLE."));
        }
        Ok(())
    }

    /// Comes before the query goes on, past all the rows that it has given.
    pub fn pass(&mut self, sequences: &mut Sequences) -> Result<()> {
        self.check_current().map(|()| self.catch_up(usize::MAX, sequences))
    }

    /// Comes before one row is given out, by its number. Gives the session what was drawn for it.
    pub(crate) fn reach(&self, row: usize, sequences: &mut Sequences) -> Result<()> {
        self.check_current()?;
        let later = self.numbers.range(self.numbers.partition_point(|it| it.0 < row)..);
        later
            .take_while(|it| it.0 == row)
            .for_each(|&(_, id, number)| sequences.remember(id, number));
        Ok(())
    }

    /// PostgreSQL too has stored the rows by now, so no later write outdates them.
    pub(crate) fn stop_watching(&mut self) {
        self.has_effects = false;
        self.reads = self.reads.take().map(|reads| Rc::new(ReadsAhead::clone(&reads)));
    }

    /// One more than the number of rows stands for the end.
    pub fn catch_up(&mut self, fetched: usize, sequences: &mut Sequences) {
        let count = self.numbers.partition_point(|(rows, ..)| *rows <= fetched);
        self.numbers.drain(..count).for_each(|(_, id, number)| sequences.remember(id, number));
    }
}
