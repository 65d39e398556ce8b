//! What clients sent and got. On disk a history is one JSON value a line, the closing state last.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::sync::LazyLock;
use std::time::{Instant, SystemTime};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::bystanders::Hold;
use crate::client::Interruption;
use crate::deliveries::Delivery;
use crate::editions::Subject;
use crate::families::Deed;
use crate::ledger::Posting;
use crate::migrations::Rule;
use crate::models::{Script, crews, designs, holds, pages};
use crate::passes::Stamp;
use crate::statements::Step;
use crate::transfers::Transfer;

/// Microseconds since 1970.
pub type Micros = u64;

/// The wall clock is read only once, so setting it cannot reorder a history.
pub fn now() -> Micros {
    static ORIGIN: LazyLock<(SystemTime, Instant)> =
        LazyLock::new(|| (SystemTime::now(), Instant::now()));
    let (wall, steady) = *ORIGIN;
    (wall.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default() + steady.elapsed()).as_micros()
        as Micros
}

/// How a transaction's steps travel.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum Form {
    /// One simple query, of one statement or several.
    Message,
    /// Prepared statements, one or several, and then one Sync.
    Pipeline,
    /// One call of the PL/pgSQL function with this number, whose body is the steps.
    Call(usize),
    /// `BEGIN`, then a round trip for each step.
    Block(Ending),
    /// `BEGIN READ ONLY`, then a round trip for each step, with this many milliseconds between them.
    ReadOnly(u64),
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum Ending {
    Commit,
    Rollback,
    HangUp,
}

#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum Outcome {
    Acknowledged,
    /// The code is a SQLSTATE, or empty if the client never asked to commit.
    Refused {
        code: String,
        message: String,
    },
    Unknown {
        reason: String,
    },
}

impl Outcome {
    /// The error's message, if it is a refusal with this SQLSTATE.
    pub fn message(&self, sqlstate: &str) -> Option<&str> {
        match self {
            Outcome::Refused { code, message } if code == sqlstate => Some(message),
            _ => None,
        }
    }
}

/// One string for each row that a step returned or changed, with commas between the columns.
pub type Answer = Vec<String>;

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Transaction {
    pub id: i64,
    pub node: usize,
    pub form: Form,
    pub start: Micros,
    pub end: Micros,
    pub steps: Vec<Step>,
    /// One for each step if the transaction was acknowledged, and otherwise none.
    pub answers: Vec<Answer>,
    pub outcome: Outcome,
}

impl Transaction {
    pub fn acknowledged(&self) -> bool {
        self.outcome == Outcome::Acknowledged
    }

    pub fn refused(&self) -> bool {
        matches!(self.outcome, Outcome::Refused { .. })
    }

    /// The error's message, if the transaction was refused with this SQLSTATE.
    pub fn refused_with(&self, sqlstate: &str) -> Option<&str> {
        self.outcome.message(sqlstate)
    }

    /// The latest time at which it can have taken effect. An unknown outcome has no such bound.
    pub fn deadline(&self) -> Micros {
        if matches!(self.outcome, Outcome::Unknown { .. }) { Micros::MAX } else { self.end }
    }
}

/// A transaction of the work [beside the main load](crate::editions).
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Aside {
    pub node: usize,
    pub act: Act,
    pub start: Micros,
    pub end: Micros,
    pub answer: String,
    pub outcome: Outcome,
}

impl Aside {
    pub fn acknowledged(&self) -> bool {
        self.outcome == Outcome::Acknowledged
    }

    /// The SQLSTATE, if it was refused.
    pub fn refusal(&self) -> Option<&str> {
        match &self.outcome {
            Outcome::Refused { code, .. } => Some(code),
            _ => None,
        }
    }
}

#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub enum Act {
    Publish {
        subject: Subject,
        edition: i64,
    },
    Read {
        subject: Subject,
        question: usize,
    },
    /// The clerk asks a question of [`Subject::Rights`].
    Pry {
        question: usize,
    },
    /// The visitor logs in with the password of this edition of [`Subject::Rights`].
    LogIn {
        edition: i64,
    },
    Draw {
        sequence: i64,
    },
    Enter(crate::sequences::Entry),
    Pass(i64),
    LookAtDoor,
    Deliver(Delivery),
    /// Counts the rows of the deliveries with these ids.
    Count {
        first: i64,
        last: i64,
    },
    Deed {
        family: i64,
        deed: Deed,
    },
    Transfer {
        transfer: Transfer,
        interruption: Option<Interruption>,
    },
    /// Reads one jar, or all.
    Weigh {
        jar: Option<i64>,
    },
    /// Reads all the jars' entries, when the load has ended.
    Audit,
    Post(Posting),
    /// Reads an account of the ledger, and the entries of a few postings from `first` on.
    Inspect {
        account: i64,
        first: i64,
    },
    /// Reads the whole ledger, when the load has ended.
    AuditLedger,
    Hold(Hold),
    Race {
        number: i64,
        rule: Rule,
    },
    /// Reads a counter and writes the next number, in two transactions under one advisory lock.
    TakeTurn,
    Page(Script<pages::Step>),
    Crew(Script<crews::Step>),
    Funds(Script<holds::Step>),
    Design(Script<designs::Step>),
    Stamp(Stamp),
    /// Reads all the passes, when the load has ended.
    AuditPasses,
    /// Builds an index, and compares it with its table.
    Backfill(i64),
    /// Writes that table.
    Churn,
    Job(crate::jobs::Step),
    /// Updates thousands of published rows.
    Batch,
    Milestone(i64),
    /// Reads the change feed for a while.
    Consume,
}

/// Every table, as read in one transaction after the load and the faults have ended.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct Closing {
    /// Shelf, slot and items.
    pub lists: Vec<(i64, i64, String)>,
    pub counters: BTreeMap<i64, i64>,
    pub accounts: BTreeMap<i64, i64>,
    /// Request, payer, payee and amount.
    pub payments: Vec<[i64; 4]>,
}

#[derive(Deserialize, Serialize)]
pub enum Line {
    /// How many shelves and counters the set-up stocked.
    Stock(Stock),
    /// The publication has `real_time_order = false`.
    Ticketless,
    Transaction(Transaction),
    Aside(Aside),
    Closing(Closing),
}

#[derive(Clone, Copy, Debug, Default, Deserialize, Serialize)]
pub struct Stock {
    pub shelves: i64,
    pub pairs: i64,
}

#[derive(Clone, Debug, Default)]
pub struct History {
    pub stock: Stock,
    pub is_ticketless: bool,
    pub transactions: Vec<Transaction>,
    pub asides: Vec<Aside>,
    pub closing: Closing,
}

impl History {
    pub fn read(path: &Path) -> Result<History> {
        let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
        let (mut stock, mut transactions, mut closing) = (Stock::default(), Vec::new(), None);
        let (mut asides, mut is_ticketless) = (Vec::new(), false);
        for line in BufReader::new(file).lines() {
            match serde_json::from_str(&line?)? {
                Line::Stock(line) => stock = line,
                Line::Ticketless => is_ticketless = true,
                Line::Transaction(line) => transactions.push(line),
                Line::Aside(line) => asides.push(line),
                Line::Closing(line) => closing = Some(line),
            }
        }
        let closing = closing.context("the history has no closing state")?;
        Ok(History { stock, is_ticketless, transactions, asides, closing })
    }
}
