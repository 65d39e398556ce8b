//! The work beside the main load. Each read must show one whole edition that was sent and not
//! refused, and none older than what anybody knew of when the read began. No ticket is drawn twice.

use std::collections::{BTreeMap, HashMap};

use super::{Promise, Verdict, claims_nothing};
use crate::editions::Subject;
use crate::history::{Act, Aside, Outcome};

pub fn check(asides: &[Aside], verdict: &mut Verdict) {
    let mut subjects: BTreeMap<Subject, Vec<&Aside>> = BTreeMap::new();
    let mut tickets = HashMap::new();
    for aside in asides {
        if let Outcome::Refused { code, .. } = &aside.outcome
            && !(code.is_empty() || claims_nothing(code))
        {
            verdict.report(Promise::ErrorsAreTrue, "this error can never be true".into(), &[aside]);
        }
        match aside.act {
            Act::Publish { subject, .. } | Act::Read { subject, .. } => {
                subjects.entry(subject).or_default().push(aside)
            }
            Act::Draw { sequence } if aside.outcome == Outcome::Acknowledged => {
                verdict.count("numbers drawn from sequences");
                if let Some(first) = tickets.insert((sequence, &aside.answer), aside) {
                    let what = "a sequence repeated a number".into();
                    verdict.report(Promise::ExactlyOnce, what, &[first, aside]);
                }
            }
            Act::Draw { .. } => {}
        }
    }
    for (subject, asides) in subjects {
        let known = check_answers(subject, &asides, verdict);
        check_order(known, verdict);
    }
}

/// Returns each acknowledged request with the edition that it wrote or saw.
fn check_answers<'a>(
    subject: Subject,
    asides: &[&'a Aside],
    verdict: &mut Verdict,
) -> Vec<(&'a Aside, i64)> {
    let [published, read] = match subject {
        Subject::Beacon(_) => ["beacons published", "beacons read"],
        Subject::Bulk => ["bulk writes published", "bulk writes read"],
        Subject::Schema => ["changes of schema published", "changes of schema read"],
        Subject::Savepoints => ["writes with savepoints published", "writes with savepoints read"],
    };
    let (mut sent, mut known) = (HashMap::new(), Vec::new());
    for &aside in asides {
        if let Act::Publish { edition, .. } = aside.act {
            sent.insert(edition, aside);
            if aside.outcome == Outcome::Acknowledged {
                verdict.count(published);
                known.push((aside, edition));
            }
        }
    }
    for &aside in asides.iter().filter(|aside| aside.outcome == Outcome::Acknowledged) {
        let Act::Read { question, .. } = aside.act else { continue };
        verdict.count(read);
        let edition = aside.answer.split(',').next().and_then(|number| number.parse().ok());
        let whole = edition
            .and_then(|edition| Some((edition, *sent.get(&edition)?)))
            .filter(|&(edition, _)| aside.answer == subject.answer(question, edition));
        let Some((edition, writer)) = whole else {
            verdict.report(Promise::AllOrNothing, "this is no whole edition".into(), &[aside]);
            continue;
        };
        if matches!(writer.outcome, Outcome::Refused { .. }) {
            let what = "a refused edition was read".into();
            verdict.report(Promise::RefusedNeverSaved, what, &[writer, aside]);
        } else if writer.start > aside.end {
            let what = "an edition was read before it was sent".into();
            verdict.report(Promise::StrictlySerializable, what, &[aside, writer]);
        }
        known.push((aside, edition));
    }
    known
}

fn check_order(mut known: Vec<(&Aside, i64)>, verdict: &mut Verdict) {
    known.sort_by_key(|(aside, _)| aside.end);
    let mut newest_so_far = known.clone();
    for i in 1..known.len() {
        newest_so_far[i] = std::cmp::max_by_key(known[i], newest_so_far[i - 1], |known| known.1);
    }
    for (i, &(aside, edition)) in known.iter().enumerate() {
        let before = known.partition_point(|(earlier, _)| earlier.end < aside.start);
        if let Some(&(witness, _)) = newest_so_far[..before].last().filter(|new| new.1 > edition) {
            let (promise, what) = match i + 1 == known.len() {
                true => (Promise::NothingLost, "an edition is gone"),
                false => (Promise::StrictlySerializable, "a read was stale"),
            };
            verdict.report(promise, what.into(), &[witness, aside]);
        }
    }
}
