//! Sorts the work beside the main load, for the check of each kind.

use std::collections::{BTreeMap, HashMap};

use super::{
    Promise, Verdict, claims_nothing, deliveries, editions, families, jobs, ledger, linearize,
    migrations, passes, sequences, transfers,
};
use crate::bystanders::{CHANGED, SERVED};
use crate::deliveries::Way;
use crate::editions::Subject;
use crate::history::{Act, Aside};
use crate::models::{Step, crews, designs, holds};
use crate::statements::{
    CHECK_FAILED, DUPLICATE_KEY, EXCEPTION, FOREIGN_KEY_FAILED, PERMISSION_DENIED, WRONG_PASSWORD,
};

pub fn check(asides: &[Aside], verdict: &mut Verdict) {
    let mut subjects: BTreeMap<Subject, Vec<&Aside>> = BTreeMap::new();
    let mut deeds: BTreeMap<i64, Vec<_>> = BTreeMap::new();
    let mut turns = HashMap::new();
    let mut holds = Vec::new();
    let (mut pages, mut crews, mut designs) = (Vec::new(), Vec::new(), Vec::new());
    for aside in asides {
        if aside.refusal().is_some_and(|code| !may_fail(aside.act, code)) {
            verdict.report(Promise::ErrorsAreTrue, "this error can never be true".into(), &[aside]);
        }
        match aside.act {
            Act::Publish { subject, .. } | Act::Read { subject, .. } => {
                subjects.entry(subject).or_default().push(aside)
            }
            Act::Pry { .. } | Act::LogIn { .. } => {
                subjects.entry(Subject::Rights).or_default().push(aside)
            }
            Act::Deed { family, deed } => deeds.entry(family).or_default().push((deed, aside)),
            Act::Page(script) => pages.push((script, aside)),
            Act::Funds(script) => holds.push((script, aside)),
            Act::Crew(script) => crews.push((script, aside)),
            Act::Design(script) => designs.push((script, aside)),
            Act::TakeTurn if aside.acknowledged() => {
                verdict.count("turns taken under an advisory lock");
                if let Some(first) = turns.insert(&aside.answer, aside) {
                    let what = "two sessions held one advisory lock".into();
                    verdict.report(Promise::ExactlyOnce, what, &[first, aside]);
                }
            }
            Act::Hold(_) if aside.answer == CHANGED => {
                let what = "a reader that gave way saw its rows change".into();
                verdict.report(Promise::StrictlySerializable, what, &[aside]);
            }
            // A holder that commits has kept its locks throughout.
            Act::Hold(_) if aside.acknowledged() && aside.answer != SERVED => {
                let what = "a bystander waited for an idle transaction".into();
                verdict.report(Promise::BystandersProceed, what, &[aside]);
            }
            Act::Hold(_) if aside.answer == SERVED => {
                verdict.count("bystanders served beside an idle transaction")
            }
            Act::Backfill(_) if aside.acknowledged() => {
                verdict.count("indexes compared with their table");
                if aside.answer.split_once(';').is_none_or(|(index, table)| index != table) {
                    let what = "a new index is unused, or differs from its table".into();
                    verdict.report(Promise::AllOrNothing, what, &[aside]);
                }
            }
            Act::Race { rule, .. } if aside.acknowledged() => {
                migrations::check(rule, aside, verdict)
            }
            Act::Draw { .. }
            | Act::Enter(_)
            | Act::Pass(_)
            | Act::LookAtDoor
            | Act::TakeTurn
            | Act::Hold(_)
            | Act::Race { .. }
            | Act::Stamp(_)
            | Act::AuditPasses
            | Act::Backfill(_)
            | Act::Churn
            | Act::Job(_)
            | Act::Batch
            | Act::Milestone(_)
            | Act::Consume
            | Act::Post(_)
            | Act::Inspect { .. }
            | Act::AuditLedger
            | Act::Deliver(_)
            | Act::Count { .. }
            | Act::Transfer { .. }
            | Act::Weigh { .. }
            | Act::Audit => {}
        }
    }
    sequences::check(asides, verdict);
    super::doors::check(asides, verdict);
    subjects.iter().for_each(|(&subject, asides)| editions::check(subject, asides, verdict));
    deeds.into_values().for_each(|family| families::check(family, verdict));
    deliveries::check(asides, verdict);
    transfers::check(asides, verdict);
    ledger::check(asides, verdict);
    jobs::check(asides, verdict);
    passes::check(asides, verdict);
    linearize::check(pages, ["scripts on pages", "scripts on pages that failed"], verdict);
    linearize::check(holds, ["scripts with holds", "checks of two counters that failed"], verdict);
    linearize::check(crews, ["scripts with triggers", "deferred constraints that failed"], verdict);
    linearize::check(designs, ["scripts of racing DDL", "scripts of DDL that failed"], verdict);
}

fn may_fail(act: Act, code: &str) -> bool {
    match (act, code) {
        (Act::Deliver(delivery), DUPLICATE_KEY) => delivery.way == Way::CopyWithDuplicate,
        (Act::Deed { .. }, DUPLICATE_KEY | FOREIGN_KEY_FAILED)
        | (Act::Transfer { .. }, DUPLICATE_KEY | CHECK_FAILED | EXCEPTION)
        | (Act::Post(_), DUPLICATE_KEY | EXCEPTION)
        | (Act::Pry { .. }, PERMISSION_DENIED)
        | (Act::LogIn { .. }, WRONG_PASSWORD) => true,
        (Act::Funds(_), _) if holds::Step::ERRORS.contains(&code) => true,
        (Act::Crew(_), _) if crews::Step::ERRORS.contains(&code) => true,
        (Act::Design(_), _) if designs::Step::ERRORS.contains(&code) => true,
        _ => code.is_empty() || claims_nothing(code),
    }
}
