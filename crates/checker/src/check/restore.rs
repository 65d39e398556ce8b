//! A restored cluster must be what a power failure at its instant could have left.
//!
//! So the history is cut there, closed with the restored rows, and checked like any other. What ended
//! before the instant stands, what began after it was never sent, and the rest has an unknown outcome.

use std::collections::BTreeMap;
use std::ops::Range;

use super::{Inquiry, Verdict, counters, lists};
use crate::families::Deed;
use crate::history::{Act, Aside, History, Micros, Outcome, Transaction};
use crate::jobs;
use crate::sequences::Entry;

/// The reads that would show whether an act is there. Work that has none is left out.
fn audits_of(act: Act) -> Vec<Act> {
    match act {
        Act::Publish { subject, .. } | Act::Read { subject, .. } => {
            vec![Act::Read { subject, question: 0 }]
        }
        Act::Draw { .. } => vec![act],
        Act::Enter(_) => vec![Act::Enter(Entry::HOT)],
        Act::Deliver(_) | Act::Count { .. } => vec![Act::Count { first: 0, last: i64::MAX }],
        Act::Deed { family, .. } => vec![Act::Deed { family, deed: Deed::Look }],
        Act::Transfer { .. } | Act::Weigh { .. } => vec![Act::Weigh { jar: None }, Act::Audit],
        Act::Post(_) | Act::Inspect { .. } => vec![Act::AuditLedger],
        Act::Job(_) => vec![Act::Job(jobs::Step::Audit)],
        _ => Vec::new(),
    }
}

/// What to ask of a restored cluster, besides its closing state.
pub fn audits(history: &History) -> Vec<Act> {
    let all = history.asides.iter().flat_map(|aside| audits_of(aside.act));
    BTreeMap::from_iter(all.map(|act| (format!("{act:?}"), act))).into_values().collect()
}

/// `restored` has the answers to the [`audits`], from some instant within a span.
pub fn check(history: &History, span: &Range<Micros>, restored: History) -> Verdict {
    let sent = Vec::from_iter(history.transactions.iter().filter(|it| it.start < span.end));
    let transactions = sent.iter().map(|&it| match it.end < span.start {
        true => it.clone(),
        false => Transaction { answers: Vec::new(), outcome: unheard(&it.outcome), ..it.clone() },
    });
    let asides =
        history.asides.iter().filter(|it| it.start < span.end && !audits_of(it.act).is_empty());
    let asides = asides.map(|it| match it.end < span.start {
        true => it.clone(),
        false => Aside { answer: String::new(), outcome: unheard(&it.outcome), ..*it },
    });
    let mut cut = History {
        stock: history.stock,
        is_ticketless: history.is_ticketless,
        transactions: transactions.collect(),
        asides: asides.chain(restored.asides).collect(),
        closing: restored.closing,
    };

    // One that is there gets its answers back, since all that it read must be there too.
    let mut inquiry = Inquiry::new(&cut);
    lists::trace(&mut inquiry);
    counters::trace(&mut inquiry);
    let Inquiry { left_trace, .. } = inquiry;
    for index in (0..sent.len()).filter(|&it| left_trace[it] && sent[it].acknowledged()) {
        cut.transactions[index] = sent[index].clone();
    }
    super::check(&cut)
}

/// A refusal stays one, but its reason may be from after the instant.
fn unheard(outcome: &Outcome) -> Outcome {
    match outcome {
        Outcome::Refused { .. } => Outcome::Refused { code: String::new(), message: String::new() },
        _ => Outcome::Unknown { reason: "it was near the instant".into() },
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::check::Promise;
    use crate::history::{Closing, Form, Stock};
    use crate::statements::{ACCOUNTS, NOTICE, OPENING_BALANCE, Step, Verb};

    /// The instant is between 10 and 20. `rows` are those of the two lists.
    fn broken_by(rows: [&str; 2]) -> Vec<Promise> {
        let append = |slot, token| (Step(Verb::Append, vec![0, slot, token]), vec![String::new()]);
        let read = |slot, items: &str| (Step(Verb::Read, vec![0, slot]), vec![items.to_owned()]);
        let transactions = [
            (1, vec![append(1, 1)]),
            (11, vec![append(1, 2), append(3, 3)]),
            (13, vec![append(1, 4)]),
            (15, vec![read(1, " 1 2 4"), append(3, 5)]),
            (21, vec![append(1, 6)]),
        ];
        let transactions = transactions.map(|(start, steps)| {
            let ((steps, answers), outcome) = (steps.into_iter().unzip(), Outcome::Acknowledged);
            Transaction {
                id: start as i64,
                node: 0,
                form: Form::Message,
                start,
                end: start + 1,
                steps,
                answers,
                outcome,
            }
        });
        let history = History {
            stock: Stock { shelves: 1, pairs: 0 },
            transactions: transactions.into(),
            ..History::default()
        };
        let closing = Closing {
            lists: vec![
                (0, 1, rows[0].into()),
                (0, 3, rows[1].into()),
                (NOTICE.0, NOTICE.1, String::new()),
            ],
            accounts: (0..ACCOUNTS).map(|id| (id, OPENING_BALANCE)).collect(),
            ..Closing::default()
        };
        check(&history, &(10..20), History { closing, ..History::default() })
            .violations
            .into_keys()
            .collect()
    }

    #[test]
    fn any_instant_within_the_span_passes() {
        for rows in [[" 1", ""], [" 1 2", " 3"], [" 1 2 4", " 3 5"]] {
            assert_eq!(broken_by(rows), [], "{rows:?}");
        }
    }

    #[test]
    fn one_that_is_early_late_torn_or_lacks_what_was_read_does_not() {
        assert!(broken_by(["", ""]).contains(&Promise::NothingLost));
        assert!(broken_by([" 1 2 4 6", " 3 5"]).contains(&Promise::ExactlyOnce));
        assert!(broken_by([" 1 2", ""]).contains(&Promise::AllOrNothing));
        assert!(broken_by([" 1 2", " 3 5"]).contains(&Promise::NothingLost));
    }
}
