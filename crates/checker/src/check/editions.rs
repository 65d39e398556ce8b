//! Each read must show one whole edition that was sent and not refused, and none older than what
//! anybody knew of when the read began. Whoever is let in has read an edition of the rights.

use std::collections::HashMap;

use super::{Promise, Verdict};
use crate::editions::{Subject, grants};
use crate::history::{Act, Aside, Outcome};
use crate::statements::{PERMISSION_DENIED, WRONG_PASSWORD};

pub fn check(subject: Subject, asides: &[&Aside], verdict: &mut Verdict) {
    let known = check_answers(subject, asides, verdict);
    check_denials(asides, &known, verdict);
    check_order(known, verdict);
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
        Subject::Functions => ["functions replaced", "functions read with a row"],
        Subject::Savepoints => ["writes with savepoints published", "writes with savepoints read"],
        Subject::Rights => ["changes of rights published", "changes of rights read"],
        Subject::Reports => ["editions published under reports", "reports from frozen views"],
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
        let question = match aside.act {
            Act::Read { question, .. } | Act::Pry { question } => question,
            Act::LogIn { .. } => 0,
            _ => continue,
        };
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
        } else if denies(edition, aside.act) {
            verdict.report(
                Promise::RightsHold,
                "a revoked right was used".into(),
                &[writer, aside],
            );
        }
        known.push((aside, edition));
    }
    known
}

fn denies(edition: i64, act: Act) -> bool {
    match act {
        Act::Pry { .. } => !grants(edition),
        Act::LogIn { edition: password } => password != edition,
        _ => false,
    }
}

/// Whoever is turned away must be so by an edition that may have been in force meanwhile.
fn check_denials(asides: &[&Aside], known: &[(&Aside, i64)], verdict: &mut Verdict) {
    let is_denial =
        |aside: &&&Aside| matches!(aside.refusal(), Some(PERMISSION_DENIED | WRONG_PASSWORD));
    for &denial in asides.iter().filter(is_denial) {
        verdict.count("denials of a login or a read");
        let earlier = known.iter().filter(|(aside, _)| aside.end < denial.start);
        let oldest = earlier.map(|&(_, edition)| edition).max().unwrap_or(0);
        let explains = |writer: &&Aside| {
            matches!(writer.act, Act::Publish { edition, .. } if edition >= oldest && denies(edition, denial.act))
                && writer.start <= denial.end
                && writer.refusal().is_none()
        };
        if !asides.iter().any(explains) {
            verdict.report(Promise::ErrorsAreTrue, "a right was denied".into(), &[denial]);
        }
    }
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
            let (promise, what) = match aside.act {
                Act::Pry { .. } | Act::LogIn { .. } => {
                    (Promise::RightsHold, "old rights were used")
                }
                _ if i + 1 == known.len() => (Promise::NothingLost, "an edition is gone"),
                _ => (Promise::StrictlySerializable, "a read was stale"),
            };
            verdict.report(promise, what.into(), &[witness, aside]);
        }
    }
}
