//! Checks the change feed: run in its order, the transactions see what their clients saw and write
//! what it says, and each snapshot has just the commits up to its timestamp. A commit that was
//! acknowledged before another began comes first, and every reader has a place in that order.

use std::collections::BTreeMap;

use shardline_transaction::feed::{Position, Span, Timestamp, Width};

use super::model::Model;
use super::order::check_order;
use super::{Entry, EntryId, History, Kind, Outcome, claims};
use crate::workload::feed::{Consumer, Published};
use crate::workload::program::{Report, Step, TxnId};

/// Whether the feed has a commit that the audit lacks, and whose client never heard its outcome.
pub fn feed_has_late_commit(history: &History, audit: &Report, consumer: &Consumer) -> bool {
    let unknown = |entry: &&Entry| matches!(entry.outcome, Outcome::Unknown | Outcome::Abandoned);
    history.entries.iter().filter(unknown).map(|entry| entry.job.id).any(|id| {
        consumer
            .events
            .iter()
            .any(|(_, event)| matches!(event, Published::Receipt(it) if *it == id))
            && audit.receipts.iter().all(|(it, _)| *it != id)
    })
}

/// The consumer has read everything up to the audit, and nothing has been written since.
pub fn check_feed(history: &History, audit: EntryId, consumer: &Consumer) -> Result<(), String> {
    let claims = claims(history, audit)?;
    let Outcome::Committed(audit) = &history.get(audit).outcome else { unreachable!() };
    consumer.complaint.clone().map_or(Ok(()), Err)?;
    let mut receipts: BTreeMap<_, _> = audit.receipts.iter().cloned().collect();
    let entries = history.entries.iter().filter(|entry| entry.kind != Kind::Step);
    let entries: BTreeMap<TxnId, _> = entries.map(|entry| (entry.job.id, entry)).collect();
    let mut snapshots = Vec::new();
    for entry in entries.values() {
        if let Outcome::Committed(Report { timestamp: Some(at), seen, .. }) = &entry.outcome {
            snapshots.push((*at, *entry, seen));
        }
    }
    let mut model = Model::default();
    let mut check_snapshots_before = |model: &mut Model, timestamp| {
        for (at, entry, seen) in snapshots.extract_if(.., |it| it.0 < timestamp) {
            if model.run(&entry.job) != *seen {
                return Err(format!("a snapshot is not as of {at:?}: {entry}"));
            }
        }
        Ok(())
    };

    let mut events = consumer.events.clone();
    events.sort_by_key(|&(position, ..)| position);
    let commit_of = |position: Position| (position.timestamp, position.transaction);
    let mut last_to_begin: Option<&Entry> = None;
    let (mut fed, mut previous) = (Vec::new(), Timestamp::default());
    for events in events.chunk_by(|one, other| commit_of(one.0) == commit_of(other.0)) {
        check_snapshots_before(&mut model, events[0].0.timestamp)?;
        let ids = Vec::from_iter(events.iter().filter_map(|(.., event)| match event {
            Published::Receipt(id) => Some(*id),
            Published::Write { .. } | Published::Filler | Published::Deadline(_) => None,
        }));
        let (&[id], Some(receipt)) = (&ids[..], ids.first().and_then(|id| receipts.remove(id)))
        else {
            return Err(format!("the feed has no whole commit, or one twice, in {events:?}"));
        };
        let entry = entries[&id];
        fed.push(id);
        check_timestamp(previous, events).map_err(|flaw| format!("{flaw}: {entry}"))?;
        previous = events[0].0.timestamp;
        let acknowledged = entry.ended.filter(|_| matches!(entry.outcome, Outcome::Committed(_)));
        match last_to_begin {
            Some(other) if acknowledged.is_some_and(|at| at < other.began) => {
                return Err(format!(
                    "the feed has a later commit first: {other}\n  before {entry}"
                ));
            }
            Some(other) if other.began > entry.began => {}
            _ => last_to_begin = Some(entry),
        }
        let mut rows = BTreeMap::new();
        for &(_, event) in events {
            let Published::Write { table, partition, slot, before, after } = event else {
                continue;
            };
            let key = (table, partition, slot);
            if rows.insert(key, after).unwrap_or_else(|| model.row(key)) != before
                && !truncates(&entry.job.steps)
            {
                return Err(format!("the feed has the wrong old row in {event:?}: {entry}"));
            }
        }
        let seen = match (&entry.outcome, &entry.before_commit) {
            (Outcome::Committed(report), _) | (_, Some(report)) => &report.seen,
            (_, None) => &receipt.seen,
        };
        if model.run(&entry.job) != *seen {
            return Err(format!("the feed's order does not explain {entry}"));
        }
        if rows.iter().any(|(&key, &row)| model.row(key) != row) && !truncates(&entry.job.steps) {
            return Err(format!("the feed has the wrong rows in {events:?}: {entry}"));
        }
    }
    check_snapshots_before(&mut model, Timestamp(u64::MAX))?;
    receipts.keys().next().map_or(Ok(()), |id| Err(format!("the feed lacks {}", entries[id])))?;
    check_order(claims, &fed).map_err(|at| format!("a reader contradicts the feed's order:{at}"))
}

/// Readers number a commit's events within its span, or the microseconds that it has to itself.
fn check_timestamp(previous: Timestamp, events: &[(Position, Published)]) -> Result<(), &str> {
    let commit = events[0].0.timestamp;
    let width = Width::of(commit);
    let span = Span::of(commit);
    let is_apart = match span {
        Some(span) => previous < span.start(),
        None => previous.micros() + width.micros() <= commit.micros(),
    };
    if events.len() as u64 > span.map_or(width.most_events(), |_| Span::MOST_EVENTS.into()) {
        Err("a commit has more events than numbers")
    } else if !is_apart {
        Err("a commit's numbers overlap the previous one's")
    } else if events.iter().any(|it| matches!(it.1, Published::Deadline(last) if commit > last)) {
        Err("a commit is past its deadline")
    } else {
        Ok(())
    }
}

/// No event tells of that.
fn truncates(steps: &[Step]) -> bool {
    steps.iter().any(|step| match step {
        Step::Try { steps, .. } => truncates(steps),
        step => matches!(step, Step::Alter { truncate: true }),
    })
}
