//! Holds a restored cluster against the history of its original.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::order::{Claimed, find_order};
use super::{Entry, History, Kind, Moment, Outcome, check_books, check_outcome};

/// The transactions whose receipts the audit has found must explain its rows, and what each of them
/// saw, without any other. `is_latest` demands all that were acknowledged.
pub fn check_restore(history: &History, audit: &Entry, is_latest: bool) -> Result<(), String> {
    check(history, audit, is_latest).map_err(|what| format!("after a restore, {what}"))
}

/// At a cut it must also have every commit that was acknowledged before one of its own began.
pub fn check_cut(history: &History, audit: &Entry) -> Result<(), String> {
    let Outcome::Committed(found) = &audit.outcome else { return Ok(()) };
    let restored = BTreeSet::from_iter(found.receipts.iter().map(|it| it.0));
    let (kept, lost): (Vec<_>, Vec<_>) = history
        .entries
        .iter()
        .filter(|it| it.signs())
        .partition(|it| restored.contains(&it.job.id));
    let Some(last) = kept.into_iter().max_by_key(|it| it.began) else { return Ok(()) };
    let mut acknowledged =
        lost.into_iter().filter(|it| matches!(it.outcome, Outcome::Committed(_)));
    match acknowledged.find(|it| it.ended.is_some_and(|ended| ended < last.began)) {
        Some(it) => {
            Err(format!("a cut has a later commit without an earlier: {last}\n  without {it}"))
        }
        None => Ok(()),
    }
}

fn check(history: &History, audit: &Entry, is_latest: bool) -> Result<(), String> {
    let Outcome::Committed(found) = &audit.outcome else {
        return Err(format!("the audit failed: {audit}"));
    };
    check_books(found)?;
    let receipts = BTreeMap::from_iter(found.receipts.iter().map(|(id, it)| (*id, it)));
    let [end, from, by] = [0, 1, 2].map(|count| Moment(Duration::MAX, count));
    let mut claims = vec![Claimed { entry: audit, from, by, seen: &found.seen, wrote: None }];
    for entry in history.entries.iter().filter(|it| it.kind != Kind::Step) {
        let receipt = receipts.get(&entry.job.id).copied();
        if is_latest || receipt.is_some() {
            check_outcome(entry, receipt)?;
        }
        let Some(receipt) = receipt else { continue };
        let (seen, by) = match &entry.outcome {
            Outcome::Committed(report) if report.drawn.last() >= found.drawn.first() => {
                return Err(format!("a number is given again: {:?} after {entry}", found.drawn));
            }
            Outcome::Committed(report) => (&report.seen, entry.ended.unwrap_or(end)),
            _ => (entry.before_commit.as_ref().map_or(&receipt.seen, |it| &it.seen), end),
        };
        claims.push(Claimed { entry, from: entry.began, by, seen, wrote: Some(receipt.filed) });
    }
    find_order(claims)
}
