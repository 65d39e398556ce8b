//! Of a rule and a row that breaks it, at most one is saved, and the other's error is true.

use super::{Promise, Verdict, claims_nothing};
use crate::history::{Aside, Outcome};
use crate::migrations::{Finish, Rule};

pub fn check(rule: Rule, aside: &Aside, verdict: &mut Verdict) {
    let Finish { change, write, is_stored, is_found } =
        serde_json::from_str(&aside.answer).expect("the checker wrote this");
    let is_refused = |outcome: &Outcome| matches!(outcome, Outcome::Refused { .. });
    let is_honest = |outcome: &Outcome, rival_may_have_won: bool| match outcome {
        Outcome::Refused { code, .. } if Some(code.as_str()) == rule.violation() => {
            rival_may_have_won
        }
        Outcome::Refused { code, .. } => code.is_empty() || claims_nothing(code),
        _ => true,
    };
    let is_changed = change == Outcome::Acknowledged;
    let breaches = [
        (write == Outcome::Acknowledged && !is_stored, Promise::NothingLost, "the row is gone"),
        (is_refused(&write) && is_stored, Promise::RefusedNeverSaved, "a refused row was saved"),
        (is_stored != is_found, Promise::AllOrNothing, "the row is found in only one way"),
        (
            rule.violation().is_some() && is_changed && is_stored,
            Promise::ConstraintsHold,
            "a row breaks a new rule",
        ),
        (
            !is_honest(&change, is_stored) || !is_honest(&write, !is_refused(&change)),
            Promise::ErrorsAreTrue,
            "a race's error was never true",
        ),
    ];
    for (_, promise, what) in breaches.into_iter().filter(|breach| breach.0) {
        verdict.report(promise, what.into(), &[aside]);
    }
    verdict.count(match (is_changed, is_stored) {
        (true, true) => "races that a change of schema and a write both finished",
        (true, false) => "races won by a change of schema",
        (false, true) => "races won by a write",
        (false, false) => "races that nobody won",
    });
}
