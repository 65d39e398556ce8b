//! The contract with whatever gives rows a meaning: SQL in the server, something smaller in the
//! simulator. To this crate, jobs, replies, errors, keys and rows are all plain bytes.

use std::future::Future;
use std::pin::Pin;

use serde::{Deserialize, Serialize};
use shardline_replication::PartitionId;
use shardline_store::Space;

use crate::{Catalog, Txn};

pub type Task<T> = Pin<Box<dyn Future<Output = T>>>;

/// Gives the hash by which a key's partition is chosen.
pub type Distribution = Box<dyn Fn(&[u8]) -> u64>;

#[derive(Clone, Copy, Default)]
pub struct JobClass {
    /// The same for jobs that probably cost about the same.
    pub kind: u64,
    pub has_low_priority: bool,
}

pub trait Engine {
    /// Runs a job: a whole transaction, a step of an interactive one, or a piece that another job sent on.
    ///
    /// It may be run many times, or dropped half-way, so it must have no effect but through `txn`.
    /// A whole transaction may be run again on another node, and should then need the same keys.
    /// It awaits only futures that `txn` gave it. A job from a peer may be malformed.
    fn run(&self, txn: Txn, job: Vec<u8>) -> Task<Result<Vec<u8>, Halt>>;

    /// Asked only of a whole transaction, and only beside a crowd of long jobs.
    fn class_of(&self, job: &[u8]) -> JobClass {
        JobClass {
            kind: std::hash::BuildHasher::hash_one(&rustc_hash::FxBuildHasher, job),
            has_low_priority: false,
        }
    }

    /// Answers a [`crate::Client::rpc`], at once. It may be malformed or duplicated.
    fn respond(&self, _request: &[u8]) -> Vec<u8> {
        Vec::new()
    }

    /// The error for jobs whose replies hold so many bytes together, if the node has no room for that.
    fn refuse_memory(&self, _bytes: usize) -> Option<Halt> {
        None
    }

    /// Whether commits that publish must be fed in real-time order, whatever the clocks say.
    fn needs_tickets(&self, _catalog: &Catalog) -> bool {
        true
    }

    /// What an event is about, if some readers have no need of it.
    fn topic(&self, _event: &[u8]) -> Option<u32> {
        None
    }

    /// A block with this [`Txn::id`] has been cut short by a deadlock. This is said in each shard that it used.
    fn note_lost_deadlock(&self, _txn: u128) {}

    /// For a split. It must never change for a space. With none, the space's rows stay where they are.
    fn distribution(&self, _catalog: &Catalog, _space: Space) -> Option<Distribution> {
        None
    }

    /// For an index entry that is present just when its row is: the range of those that are distributed
    /// with it. See `share::entries`.
    fn entry_range(&self, _: &Catalog, _: Space, _key: &[u8]) -> Option<(Vec<u8>, Vec<u8>)> {
        None
    }

    /// A space of the catalog whose rows are locked only through [`Txn::lock_schema`]. A commit
    /// takes no locks for them in the partitions, where the engine may use that number for other rows.
    fn schema_space(&self) -> Option<Space> {
        None
    }

    /// Every space in which this catalog lets a partition have rows. With none, any space may.
    fn spaces(&self, _catalog: &Catalog) -> Option<Vec<Space>> {
        None
    }

    /// Reads a column that escrow claims can add to.
    fn counter(&self, row: &[u8], column: u16) -> Option<i128>;

    /// Adds to a column for which `counter` gave a value.
    fn add_to_counter(&self, row: &[u8], column: u16, delta: i128) -> Vec<u8>;

    /// Applies assignments that release 0.6 has logged beside an addition.
    fn amend(&self, _row: &[u8], _patch: &[u8]) -> Vec<u8> {
        unreachable!("this engine amends no rows")
    }
}

/// Why a job stopped early.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub enum Halt {
    /// The engine's own error. A caller may catch it, after rolling back to a savepoint.
    Error(Vec<u8>),
    /// The attempt is over, and the engine must pass this on.
    Abort(Abort),
}

impl From<Abort> for Halt {
    fn from(abort: Abort) -> Halt {
        Halt::Abort(abort)
    }
}

/// Why an attempt was given up. Nothing of it ever commits, and another attempt may succeed.
#[derive(Clone, Copy, Debug, Eq, PartialEq, Deserialize, Serialize)]
pub enum Abort {
    /// It was chosen to break a deadlock.
    Deadlock,
    /// Its locks or messages were lost, in a failover or a move.
    Lost(PartitionId),
    /// The definition of something that it uses has changed since it was planned.
    StaleCatalog,
    /// A deferred job did not go as assumed.
    Mispredicted,
    /// Run again on the true values of its hot rows, it needed a lock that it did not have.
    Diverged,
    /// A lock was not granted within the job's lock timeout. Unlike the others, this leaves the
    /// attempt alive, so the engine should make an error of it.
    LockTimeout,
    /// It only reads, and is better run on a snapshot.
    NeedsSnapshot,
    /// It needs a partition that has more work than it can do.
    Overloaded(PartitionId),
    Canceled,
    /// It has missed the deadline of [`Txn::commit_within`]. Since cluster version 4.
    Overdue,
    /// It has published more than a feed without tickets can number. Since cluster version 4.
    TooManyEvents,
    /// It was given a snapshot that it had not asked for, and has then written or locked.
    /// Since cluster version 4.
    WroteOnSnapshot,
    /// It needs a file of cold rows of which no copy can be read. Since cluster version 6.
    Unreadable(PartitionId),
    /// It has locked more cold rows than memory has room for. Since cluster version 6.
    TooManyColdRows,
    /// It has read a hot row without a lock, and the rest of the job is left to its last agent's run.
    /// This leaves the attempt alive, and no client sees it. Since cluster version 6.
    Postponed,
    /// It has written or locked a space that it [reads as an input](Txn::select_inputs).
    /// Since cluster version 6.
    WroteInput,
    /// It needs a file of cold rows whose holder does not answer. Since cluster version 6.
    FileAway(PartitionId),
    /// It has kept another waiting for a row that it cannot see. Since cluster version 7.
    HeldHiddenRow,
}

/// Why a client's transaction, or a step of one, did not succeed.
#[derive(Clone, Debug, Eq, PartialEq, Deserialize, Serialize)]
pub enum Failure {
    /// The engine's own error, which was true at some instant of the request.
    Error(Vec<u8>),
    /// Refused; run it again from the start (SQLSTATE 40001, or 57014 if canceled).
    Aborted(Abort),
    /// Refused, because a partition has had no primary for too long. `missing` names the nodes
    /// that its recovery waits for, as far as this node knows.
    Unavailable { partition: PartitionId, missing: Vec<String> },
    /// Refused, because two of a partition's primaries have failed in turn while they ran it.
    Poison { partition: PartitionId },
    /// It commits once or not at all, and this node cannot tell which (SQLSTATE 08007).
    Unknown {
        partition: PartitionId,
        /// For [`crate::Client::final_outcome`]. The gateway adds it, from cluster version 4 on.
        #[serde(skip)]
        id: Option<Box<crate::OutcomeId>>,
    },
    /// As for [`Abort::Canceled`], once the job had [reached](Txn::note_position) this position.
    /// It is `u32::MAX` if the work of several may have been running.
    /// Since cluster version 5.
    CanceledAt(u32),
}
