//! The change feed is replayed on a copy of the tables. Each change names the row that it replaces,
//! so one that is missing, repeated, out of order or inexact finds no such row.

use std::collections::{HashMap, HashSet};

use super::graph::{Graph, Reason};
use super::{Promise, Verdict, claims_nothing};
use crate::feed::{Change, Commit, Contents, MILESTONES, Visit, milestone_in};
use crate::history::{Act, History};
use crate::statements::MAX_STEPS;

const SLOT_INVALIDATED: &str = "55000";

/// A table and a row. Every table has a key, so no two are equal.
type Replica = HashSet<(String, String)>;

pub fn check(history: &History, graph: &Graph, verdict: &mut Verdict) {
    let milestones: Vec<(i64, Contents)> = (history.asides.iter())
        .filter_map(|aside| match aside.act {
            Act::Milestone(id) => Some((id, serde_json::from_str(&aside.answer).ok()?)),
            _ => None,
        })
        .collect();
    let [(first, opening), .., (last, closing)] = &milestones[..] else { return };
    let stream = stream(history, verdict);
    check_lsns(&stream, verdict);
    let find = |id| stream.iter().position(|commit| milestone_in(&commit.changes) == Some(id));
    let Some(commits) = find(*first).zip(find(*last)).and_then(|(from, to)| stream.get(from..to))
    else {
        let what = "the feed has not delivered a milestone".into();
        return verdict.report(Promise::FeedIsComplete, what, &[&(first, last)]);
    };
    if let Err((what, witness)) = replay(commits, replica(opening), &replica(closing)) {
        verdict.report(Promise::FeedIsComplete, what.into(), &[&witness]);
    }
    check_order(history, commits, graph, verdict);
}

/// Joins the visits. What was received after the acknowledged position must come again, unchanged.
fn stream(history: &History, verdict: &mut Verdict) -> Vec<Commit> {
    let mut stream: Vec<Commit> = Vec::new();
    for aside in history.asides.iter().filter(|aside| matches!(aside.act, Act::Consume)) {
        let Visit { from, commits, error } =
            serde_json::from_str(&aside.answer).unwrap_or_default();
        if let Some(code) = error.filter(|code| code == SLOT_INVALIDATED || !claims_nothing(code)) {
            verdict.report(Promise::ErrorsAreTrue, "the feed failed".into(), &[&(aside.end, code)]);
        }
        let known = stream.partition_point(|commit| commit.end <= from);
        for (rank, commit) in (known..).zip(commits) {
            let previous = stream[..rank.min(stream.len())].last().map_or(0, |it| it.end);
            match stream.get(rank) {
                Some(earlier) if *earlier == commit => verdict.count("commits fed again"),
                None if commit.end > previous.max(from) => {
                    verdict.count("commits fed");
                    stream.push(commit);
                }
                earlier => {
                    let what = format!("after {from}, the feed went back or changed its story");
                    verdict.report(Promise::FeedIsComplete, what, &[&(earlier, commit)]);
                    break;
                }
            }
        }
    }
    stream
}

fn check_lsns(stream: &[Commit], verdict: &mut Verdict) {
    let lsns = stream.iter().flat_map(|commit| commit.lsns.iter().map(|&lsn| (lsn, commit.end)));
    for (before, after) in lsns.clone().zip(lsns.skip(1)) {
        verdict.count("LSNs compared with the one before");
        if after.0 <= before.0 {
            let what = "a later change has no higher LSN; each is shown with its commit".into();
            verdict.report(Promise::FeedIsOrdered, what, &[&before, &after]);
        }
    }
}

fn replica(contents: &Contents) -> Replica {
    let tables = contents.iter();
    tables.flat_map(|(table, rows)| rows.iter().map(|row| (table.clone(), row.clone()))).collect()
}

fn replay(
    commits: &[Commit],
    mut rows: Replica,
    goal: &Replica,
) -> Result<(), (&'static str, String)> {
    for commit in commits {
        let mut imbalance = 0;
        for change @ (table, old, new) in commit.changes.iter().filter(|it| it.0 != MILESTONES) {
            let row = |row: &String| (table.clone(), row.clone());
            if old.is_none() && new.is_none() {
                rows.retain(|(of, _)| of != table);
            } else if !old.iter().all(|old| rows.remove(&row(old)))
                || !new.iter().all(|new| rows.insert(row(new)))
            {
                return Err((
                    "a change does not fit the rows before it",
                    format!("{} {change:?}", commit.end),
                ));
            }
            if table == "purses" {
                imbalance += last_number(new) - last_number(old);
            }
        }
        if imbalance != 0 {
            return Err(("a payment was fed in parts", format!("{commit:?}")));
        }
    }
    match Vec::from_iter(rows.symmetric_difference(goal).take(10)) {
        same if same.is_empty() => Ok(()),
        rows => Err(("the feed and the tables differ in these rows", format!("{rows:?}"))),
    }
}

fn last_number(row: &Option<String>) -> i64 {
    row.as_ref().and_then(|row| row.rsplit(',').next()?.parse().ok()).unwrap_or(0)
}

/// The transactions whose tokens a change adds to a list.
fn authors((table, old, new): &Change) -> Vec<i64> {
    let items = |row: &Option<String>| Some(row.as_ref()?.rsplit(',').next()?.to_owned());
    let new = items(new).filter(|_| table == "lists" || table == "notices").unwrap_or_default();
    let added = new.get(items(old).map_or(0, |old| old.len())..).unwrap_or_default();
    let tokens = added.split_whitespace().filter_map(|token| token.parse::<i64>().ok());
    tokens.map(|token| token / MAX_STEPS as i64).collect()
}

/// Each writer of lists is one commit, and their order is a serial one: together with every conflict,
/// readers' included, and with real time unless it is ticketless, it makes no cycle.
fn check_order(history: &History, commits: &[Commit], graph: &Graph, verdict: &mut Verdict) {
    let ids = history.transactions.iter().map(|transaction| transaction.id);
    let mut unfed: HashMap<i64, usize> = ids.zip(0..).collect();
    let (mut graph, mut previous) = (graph.clone(), None);
    if history.is_ticketless {
        graph.forget_time();
    }
    for commit in commits {
        let authors = HashSet::<i64>::from_iter(commit.changes.iter().flat_map(authors));
        let Some(author) = authors.iter().next() else { continue };
        let Some(index) = unfed.remove(author).filter(|_| authors.len() == 1) else {
            let what = "the feed has split a transaction, or joined two".into();
            return verdict.report(Promise::AllOrNothing, what, &[commit]);
        };
        if let Some(previous) = previous.replace(index) {
            graph.order(previous, index, Reason::FedBefore);
        }
    }
    super::report_cycles(history, &graph, Promise::FeedIsOrdered, verdict);
}
