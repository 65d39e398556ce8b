//! Checks a run's history against the promises.
//!
//! The run ends with an audit: one transaction that reads every row. Each writing transaction
//! leaves a receipt, so the audit tells which of those with an unknown outcome committed.

mod feed;
mod history;
mod model;
mod order;
mod restore;
mod sequence;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

pub use feed::{check_feed, feed_has_late_commit};
pub use history::{Entry, EntryId, History, Kind, Moment, Outcome};
use order::Claimed;
pub use restore::{check_cut, check_restore};
use shardline_transaction::{Abort, Failure, FinalOutcome};

use crate::workload::program::{
    MAX_BALANCE, OPENING_BALANCE, Receipt, Report, Seen, Slot, Step, Table,
};

/// What the audit does in each partition.
pub const AUDIT: [Step; 3] = [
    Step::Scan(Table::Accounts, 0..Slot::MAX),
    Step::Scan(Table::Lists, 0..Slot::MAX),
    Step::CollectReceipts,
];

pub fn check(history: &History, audit: EntryId) -> Result<(), String> {
    order::find_order(claims(history, audit)?)
}

/// Checks all but the order, and returns what that must explain.
fn claims(history: &History, audit: EntryId) -> Result<Vec<Claimed<'_>>, String> {
    let audit = history.get(audit);
    let (Outcome::Committed(found), Some(end)) = (&audit.outcome, audit.ended) else {
        return Err(format!("the audit failed: {audit}"));
    };
    let receipts: BTreeMap<_, _> = found.receipts.iter().map(|(id, it)| (*id, it)).collect();
    let mut claims = Vec::new();
    for entry in &history.entries {
        let receipt = receipts.get(&entry.job.id).copied().filter(|_| entry.kind != Kind::Step);
        check_outcome(entry, receipt)?;
        let (seen, by) = match (&entry.outcome, receipt) {
            (Outcome::Committed(report) | Outcome::Observed(report), _) => {
                (&report.seen, entry.ended.unwrap_or(end))
            }
            (_, Some(receipt)) => {
                (entry.before_commit.as_ref().map_or(&receipt.seen, |block| &block.seen), end)
            }
            (_, None) => continue,
        };
        claims.push(Claimed {
            entry,
            from: entry.began,
            by,
            seen,
            wrote: receipt.map(|receipt| receipt.filed),
        });
    }
    sequence::check(history)?;
    check_books(found)?;
    Ok(claims)
}

fn check_outcome(entry: &Entry, receipt: Option<&Receipt>) -> Result<(), String> {
    let broken = match (&entry.outcome, receipt) {
        (_, Some(Receipt { times: 2.., .. })) => "a transaction took effect more than once",
        (Outcome::Committed(_), None) if entry.signs() => "an acknowledged transaction was lost",
        (Outcome::Refused(_) | Outcome::Observed(_), Some(_)) => "a refused transaction was saved",
        (_, Some(_)) if entry.told.contains(&FinalOutcome::Aborted) => {
            "a transaction whose final outcome was an abort was saved"
        }
        (_, None) if entry.signs() && entry.told.contains(&FinalOutcome::Committed) => {
            "a transaction whose final outcome was a commit was lost"
        }
        (_, Some(_)) if !entry.signs() => "a block that never asked to commit was saved",
        (Outcome::Refused(Failure::Aborted(Abort::Overdue)), None)
            if entry.job.steps.iter().any(|it| matches!(it, Step::CommitWithin(..))) =>
        {
            return Ok(());
        }
        // Like a partition that is unavailable, it is given up only after 10 s of retries.
        (Outcome::Refused(Failure::Aborted(Abort::FileAway(_))), None)
            if entry.took(entry.began.0).as_secs() >= 10 =>
        {
            return Ok(());
        }
        (Outcome::Refused(Failure::Aborted(abort)), None)
            if entry.kind == Kind::Whole && *abort != Abort::Canceled =>
        {
            "a whole transaction was aborted instead of retried"
        }
        _ => return Ok(()),
    };
    Err(format!("{broken}: {entry}"))
}

fn check_books(audit: &Report) -> Result<(), String> {
    let mut surplus = 0;
    // The audit's scans alternate between accounts and lists.
    for seen in audit.seen.iter().step_by(2) {
        let Seen::Rows(accounts) = seen else { return Err(format!("the audit saw {seen:?}")) };
        for (_, account) in accounts {
            if !(0..=MAX_BALANCE).contains(&account.0) {
                return Err(format!("an account is out of bounds, at {}", account.0));
            }
            surplus += account.0 - OPENING_BALANCE;
        }
    }
    if surplus == 0 { Ok(()) } else { Err(format!("the books are off by {surplus}")) }
}
