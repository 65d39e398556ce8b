//! The little language in which simulated transactions are written.
//!
//! A program reports everything that it sees, and every write leaves a trace of what it replaced,
//! so hardly any two orders of the same transactions give the same reports.

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shardline_transaction::PartitionId;
use shardline_transaction::feed::{Position, Timestamp};

use super::feed::{Page, Published};
use crate::check::Moment;

/// An account without a row has this balance. Money only moves, so it is also the average.
pub const OPENING_BALANCE: i64 = 20;
pub const MAX_BALANCE: i64 = 70;
pub const BAND_WIDTH: i64 = 6;

#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd, Deserialize, Serialize)]
pub struct TxnId(pub u32);

/// A row's key within its table and partition.
pub type Slot = u8;

#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd, Deserialize, Serialize)]
pub enum Table {
    Lists,
    Accounts,
}

/// Of a list: the last transaction appended, and a digest of all.
/// Of an account: the balance, and how often it was changed.
/// Of the catalog: the last transaction to alter it, and the last to truncate the lists.
#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq, Deserialize, Serialize)]
pub struct Row(pub i64, pub i64);

impl Row {
    pub const NEW_ACCOUNT: Row = Row(OPENING_BALANCE, 0);

    /// The sum of an account's two counters, roughly. It stands for a check over both.
    pub fn band(self) -> i64 {
        (self.0 + self.1) / BAND_WIDTH
    }

    pub fn altered(self, by: TxnId, truncate: bool) -> Row {
        Row(by.0.into(), if truncate { by.0.into() } else { self.1 })
    }
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Job {
    pub id: TxnId,
    pub steps: Vec<Step>,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub enum Step {
    Read(Table, Slot),
    Scan(Table, Range<Slot>),
    /// A read that tells something even when it is deferred, by not failing.
    Require {
        slot: Slot,
        exists: bool,
    },
    Write(Slot, Write),
    /// Deletes a range of lists.
    Purge(Range<Slot>),
    /// As `Write::Add`, by an escrow claim if that is granted.
    Claim(Slot, i64),
    /// Reads a balance by pinning it with an escrow claim if that is granted.
    Pin(Slot),
    ReadCatalog,
    /// Undoes its steps if one fails, or in any case, and carries on.
    Try {
        steps: Vec<Step>,
        undo: bool,
    },
    Raise,
    Pause,
    Sleep(Duration),

    // The steps below are not for a job that was sent on.
    /// Runs steps in several partitions at once.
    Visit(Vec<(PartitionId, Vec<Step>)>),
    /// Runs steps in a partition without waiting for them, if it may, and ignores what they see.
    Defer(PartitionId, Vec<Step>),
    /// Moves all that one account holds into another.
    Sweep {
        from: (PartitionId, Slot),
        to: (PartitionId, Slot),
    },
    Freeze,
    Alter {
        truncate: bool,
    },
    /// Draws so many numbers.
    Reserve(u64),
    /// Leaves a receipt in a partition. Every transaction that may write ends with this.
    Sign(PartitionId),

    // The steps below are the simulator's own bookkeeping.
    FileReceipt(Vec<Seen>),
    CollectReceipts,
    DropTables,

    // The steps below are for the seeds that aim at the catalog.
    /// Reports which truncation it was planned for. That takes no lock, so it must be the only step.
    ReadSchema,
    /// As an `Alter` that does not truncate, but with no change of schema.
    WriteReference,

    // The steps below are added by a session.
    /// Reports the last `Alter` that did not truncate, and takes no lock. It stands for the use of a
    /// function, a view or a grant, and begins every whole transaction.
    UseDefinition,
    /// Begins a block of one step, which may then be run on a snapshot like a whole transaction.
    ExpectReadOnly,
    /// Begins a step of a block that only a later step, or the commit, has to vouch for.
    Pipeline,

    // The steps below are for the feed's consumer.
    /// As `Freeze`, and reports the snapshot's timestamp.
    Timestamp,
    /// Trims the events before a position, and reports those after it.
    Follow {
        after: Position,
        most_bytes: usize,
    },

    // The steps below are for the directed test of hot rows.
    /// Reads an account in each of two partitions, which are always changed together. It loops for as
    /// long as they differ, and so ends in every serial order.
    Compare(Slot, [PartitionId; 2]),
    /// The second half of that.
    LoopUnless(Slot, Option<Row>),

    // The steps below are added by a session to a block that has begun with `UseDefinition`.
    /// Aborts unless the definition is still this one, but for the block's own changes.
    CheckDefinition(Option<Row>),
    /// Has the commit fail if it changes after this step. That may first hold the catalog, and check.
    KeepDefinition {
        wants_catalog_held: bool,
    },

    // The steps below keep a ledger, which is one row in a partition with the last number posted.
    /// Locks the ledger, by a deferred job if it may, and then draws a number and enters it. It first
    /// draws so many others, which can leave it with spare numbers.
    Post {
        ledger: PartitionId,
        defers: bool,
        drawn_before: u64,
    },
    /// Takes the turns of the accounts that it has added to, draws a number, and may enter it.
    DrawInTurn {
        ledger: Option<PartitionId>,
    },
    LockLedger,
    Enter(u64),

    // The steps below put bounds on a commit's timestamp.
    /// Publishes so many copies of an event.
    Publish(Published, u32),
    /// After an `Alter`: sets a deadline, and publishes it in a partition.
    CommitWithin(Duration, PartitionId),

    /// Reads [`Row::band`], under claims that keep it as it is if those are granted.
    Band(Slot),

    /// Added by a session. Begins a step of a block that need not show the earlier ones to be still true.
    ShowOwnReads,

    /// Reports only whether a row is there, as a foreign key's check does.
    Exists(Table, Slot),

    /// Appends to a list, and then to another that the first one's new value chooses, in any of so many
    /// partitions. If `is_index`, it also deletes the one that the old value chooses, without reading it.
    Journal {
        list: (PartitionId, Slot),
        partitions: u32,
        is_index: bool,
    },
    /// Deletes a list. It reads that only to publish it.
    Unlist(Slot),
}

impl Step {
    pub fn stamp((there, slot): (PartitionId, Slot), delta: i64) -> Step {
        Step::Visit(vec![(there, vec![Step::Write(slot, Write::Stamp(delta))])])
    }

    /// What a `Journal` goes on with, once it has appended to a list that had this row.
    pub fn entries(by: TxnId, old: Option<Row>, partitions: u32, is_index: bool) -> Vec<Step> {
        let at = |row: Option<Row>, step: fn(Slot) -> Step| {
            let digest = row.unwrap_or_default().1 as u32;
            let slot = 10 + (digest / partitions % 80) as Slot;
            Step::Visit(vec![(PartitionId(digest % partitions), vec![step(slot)])])
        };
        let new = Write::Append.apply(by, old, &mut Vec::new()).expect("an append cannot fail");
        let delete = is_index.then(|| at(old, Step::Unlist));
        delete.into_iter().chain([at(new, |slot| Step::Write(slot, Write::Append))]).collect()
    }
}

#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub enum Write {
    Append,
    Insert,
    Delete,
    Add(i64),
    Withdraw,
    /// Deletes an account that has its opening balance.
    Close,
    /// As `Add`, but it also assigns its transaction's id to the count of changes.
    Stamp(i64),
}

impl Write {
    pub fn table(self) -> Table {
        match self {
            Write::Append | Write::Insert | Write::Delete => Table::Lists,
            Write::Add(_) | Write::Stamp(_) | Write::Withdraw | Write::Close => Table::Accounts,
        }
    }

    /// Returns the new row, or the fact that forbids it.
    pub fn apply(
        self,
        by: TxnId,
        old: Option<Row>,
        seen: &mut Vec<Seen>,
    ) -> Result<Option<Row>, Fact> {
        let id = i64::from(by.0);
        let Row(balance, changes) = old.unwrap_or(Row::NEW_ACCOUNT);
        if !matches!(self, Write::Add(_) | Write::Stamp(_)) {
            seen.push(Seen::Row(old));
        }
        match self {
            Write::Insert if old.is_some() => Err(Fact::Duplicate),
            Write::Append | Write::Insert => {
                Ok(Some(Row(id, (old.unwrap_or_default().1 * 31 + id) % 1_000_003)))
            }
            Write::Delete => Ok(None),
            Write::Add(delta) if (0..=MAX_BALANCE).contains(&(balance + delta)) => {
                Ok(Some(Row(balance + delta, changes + 1)))
            }
            Write::Stamp(delta) if (0..=MAX_BALANCE).contains(&(balance + delta)) => {
                Ok(Some(Row(balance + delta, id)))
            }
            Write::Add(_) | Write::Stamp(_) => Err(Fact::OutOfBounds { balance }),
            Write::Withdraw => Ok(Some(Row(0, changes + 1))),
            Write::Close => Ok(old.filter(|_| balance != OPENING_BALANCE)),
        }
    }
}

#[derive(Clone, Debug, Eq, PartialEq, Deserialize, Serialize)]
pub enum Seen {
    Row(Option<Row>),
    Rows(Vec<(Slot, Row)>),
    Balance(i64),
    Catalog(Row),
    Error(Fact),
    Exists(bool),
}

/// What an error states.
#[derive(Clone, Copy, Debug, Eq, PartialEq, Deserialize, Serialize)]
pub enum Fact {
    Duplicate,
    OutOfBounds { balance: i64 },
    Unmet,
    Raised,
}

/// A job's reply, and also its error.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct Report {
    pub seen: Vec<Seen>,
    pub drawn: Vec<u64>,
    /// The number that a ledger had, and the one that replaced it.
    pub posted: Vec<(u64, u64)>,
    pub receipts: Vec<(TxnId, Receipt)>,
    pub timestamp: Option<Timestamp>,
    pub page: Option<Page>,
}

impl Report {
    pub fn extend(&mut self, later: Report) {
        self.seen.extend(later.seen);
        self.drawn.extend(later.drawn);
        self.posted.extend(later.posted);
        self.receipts.extend(later.receipts);
    }

    /// What the last step, a write, found.
    pub fn last_row(seen: &[Seen]) -> Option<Row> {
        match seen.last() {
            Some(Seen::Row(row)) => *row,
            other => panic!("a write reported {other:?}"),
        }
    }

    /// The balance that the last step, a withdrawal, found.
    pub fn withdrawn(seen: &[Seen]) -> i64 {
        Report::last_row(seen).unwrap_or(Row::NEW_ACCOUNT).0
    }
}

/// Proof that a transaction committed, for when its client never heard.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Receipt {
    /// How often the transaction has taken effect.
    pub times: u32,
    /// Only a hint, which tells the checker what order to try first.
    pub filed: Moment,
    pub seen: Vec<Seen>,
}

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("plain data can be encoded")
}

pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> T {
    postcard::from_bytes(bytes).expect("the node gave back the bytes that it was given")
}
