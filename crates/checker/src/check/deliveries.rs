//! A count must show each delivery whole or not at all, none that was refused, and every one that
//! anybody knew of when the count began.

use std::collections::{BTreeMap, HashSet};

use super::{Promise, Verdict};
use crate::client::Interruption::{Cancel, Timeout};
use crate::deliveries::{Delivery, Way};
use crate::history::{Act, Aside, Micros, Outcome};
use crate::statements::CANCELED;

pub fn check(asides: &[Aside], verdict: &mut Verdict) {
    let mut sent = BTreeMap::new();
    // When each delivery was first known to have committed.
    let mut known: BTreeMap<i64, Micros> = BTreeMap::new();
    for aside in asides {
        let Act::Deliver(delivery) = aside.act else { continue };
        verdict.count(kind(delivery, aside));
        sent.insert(delivery.id, (delivery, aside));
        if aside.acknowledged() {
            known.insert(delivery.id, aside.end);
        }
    }
    let mut counts = Vec::new();
    for count in asides.iter().filter(|aside| aside.acknowledged()) {
        let Act::Count { first, last } = count.act else { continue };
        verdict.count("counts of deliveries");
        let mut seen = HashSet::new();
        for row in count.answer.split_terminator(';') {
            let parse = |(id, rows): (&str, &str)| {
                Some((*sent.get(&id.parse().ok()?)?, rows.parse::<i64>().ok()?))
            };
            let Some(((delivery, writer), rows)) = row.split_once(',').and_then(parse) else {
                verdict.report(Promise::ExactlyOnce, format!("nobody sent {row}"), &[count]);
                continue;
            };
            let broken = match rows {
                _ if writer.refusal().is_some() || delivery.is_doomed() => {
                    Some(Promise::RefusedNeverSaved)
                }
                _ if rows < delivery.rows => Some(Promise::AllOrNothing),
                _ if rows > delivery.rows => Some(Promise::ExactlyOnce),
                _ if writer.start > count.end => Some(Promise::StrictlySerializable),
                _ => None,
            };
            if let Some(promise) = broken {
                verdict.report(promise, format!("a count found {rows} rows"), &[writer, count]);
            }
            let since = known.entry(delivery.id).or_insert(count.end);
            *since = count.end.min(*since);
            seen.insert(delivery.id);
        }
        counts.push((count, first..=last, seen));
    }
    for (count, ids, seen) in counts {
        let is_closing = *ids.end() == i64::MAX;
        let promise = if is_closing { Promise::NothingLost } else { Promise::StrictlySerializable };
        for (id, &since) in known.range(ids) {
            if since < count.start && !seen.contains(id) {
                verdict.report(promise, "a count missed a delivery".into(), &[sent[id].1, count]);
            }
        }
    }
}

fn kind(delivery: Delivery, aside: &Aside) -> &'static str {
    match (delivery.way, &aside.outcome) {
        (Way::Copy(_) | Way::CopyWithDuplicate, Outcome::Acknowledged) => "copies acknowledged",
        (Way::Copy(_) | Way::CopyWithDuplicate, _) => "copies that failed or were left in doubt",
        (_, Outcome::Acknowledged) => "inserts that outran a cancel or a timeout",
        (Way::Insert(Cancel(_)), _) if aside.refusal() == Some(CANCELED) => "inserts canceled",
        (Way::Insert(Timeout(_)), _) if aside.refusal() == Some(CANCELED) => "inserts timed out",
        _ => "inserts that failed otherwise or were left in doubt",
    }
}
