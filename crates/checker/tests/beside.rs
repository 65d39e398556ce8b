//! Checks the check of the work beside the main load, on short histories that tell one lie each.

use shardline_checker::bystanders::{Hold, SERVED};
use shardline_checker::check::{Promise, check};
use shardline_checker::deliveries::{Delivery, Way};
use shardline_checker::editions::Subject;
use shardline_checker::families::Deed;
use shardline_checker::feed::{Commit, MILESTONES, Visit};
use shardline_checker::history::{Act, Answer, Aside, Form, History, Micros, Outcome, Transaction};
use shardline_checker::jobs;
use shardline_checker::ledger::{self, OVERDRAWN, Payment, Posting, Style};
use shardline_checker::migrations::{Finish, Rule};
use shardline_checker::models::{self, Script, crews, pages};
use shardline_checker::passes::{PASSES_A_BOOK, Stamp};
use shardline_checker::sequences::Entry;
use shardline_checker::statements::{ACCOUNTS, MAX_STEPS, NOTICE, OPENING_BALANCE, Step, Verb};
use shardline_checker::transfers::{TOO_LITTLE, Transfer};
use shardline_checker::wire::CopyEnd;

const SUBJECT: Subject = Subject::Bulk;

fn acknowledged(act: Act, [start, end]: [Micros; 2], answer: String) -> Aside {
    Aside { node: 0, act, start, end, answer, outcome: Outcome::Acknowledged }
}

fn publish(edition: i64, time: [Micros; 2]) -> Aside {
    acknowledged(Act::Publish { subject: SUBJECT, edition }, time, String::new())
}

fn read(edition: i64, time: [Micros; 2]) -> Aside {
    acknowledged(Act::Read { subject: SUBJECT, question: 0 }, time, SUBJECT.answer(0, edition))
}

fn unknown(aside: Aside) -> Aside {
    Aside { outcome: Outcome::Unknown { reason: "timed out".into() }, ..aside }
}

fn refused(code: &str, aside: Aside) -> Aside {
    Aside { outcome: Outcome::Refused { code: code.into(), message: String::new() }, ..aside }
}

/// The promises that these break, after edition 0 and beside an idle main load.
fn broken(asides: &[Aside]) -> Vec<Promise> {
    let asides = [&[publish(0, [0, 1])], asides].concat();
    let mut history = History { asides, ..History::default() };
    history.closing.lists.push((NOTICE.0, NOTICE.1, String::new()));
    history.closing.accounts.extend((0..ACCOUNTS).map(|id| (id, OPENING_BALANCE)));
    check(&history).violations.into_keys().collect()
}

#[test]
fn an_edition_may_appear_at_any_time_until_it_is_acknowledged() {
    assert_eq!(broken(&[publish(1, [2, 9]), read(0, [3, 4]), read(1, [5, 6])]), []);
    assert_eq!(broken(&[unknown(publish(1, [2, 3])), read(0, [4, 5]), read(1, [6, 7])]), []);
}

#[test]
fn a_stale_or_early_read_is_caught() {
    for asides in [
        &[publish(1, [2, 3]), read(0, [4, 5]), read(1, [6, 7])][..],
        &[publish(1, [2, 9]), read(1, [3, 4]), read(0, [5, 6])],
        &[read(1, [2, 3]), publish(1, [4, 5])],
    ] {
        assert_eq!(broken(asides), [Promise::StrictlySerializable]);
    }
}

#[test]
fn a_lost_edition_is_caught() {
    assert_eq!(broken(&[publish(1, [2, 3]), read(0, [4, 5])]), [Promise::NothingLost]);
}

#[test]
fn part_of_an_edition_is_caught() {
    let whole = read(1, [3, 4]);
    let part = Aside { answer: whole.answer.replace(",300000,", ",299999,"), ..whole };
    assert_eq!(broken(&[publish(1, [2, 9]), part]), [Promise::AllOrNothing]);
}

#[test]
fn a_saved_refusal_and_an_untrue_error_are_caught() {
    let saved = [refused("40001", publish(1, [2, 3])), read(1, [4, 5])];
    assert_eq!(broken(&saved), [Promise::RefusedNeverSaved]);
    assert_eq!(broken(&[refused("42P01", read(0, [2, 3]))]), [Promise::ErrorsAreTrue]);
}

#[test]
fn a_repeated_number_is_caught() {
    let draw = |number: &str| acknowledged(Act::Draw { sequence: 0 }, [2, 3], number.into());
    assert_eq!(broken(&[draw("7"), draw("1")]), []);
    assert_eq!(broken(&[draw("7"), draw("1"), draw("7")]), [Promise::ExactlyOnce]);
}

#[test]
fn numbers_that_go_back_are_caught() {
    let draw = |time, numbers: &str| acknowledged(Act::Draw { sequence: 1 }, time, numbers.into());
    let enter = |answer: &str| {
        acknowledged(Act::Enter(Entry { till: 0, in_block: false }), [2, 3], answer.into())
    };
    assert_eq!(broken(&[draw([2, 5], "2,4"), draw([4, 6], "1,3"), enter("1,1"), enter("5,2")]), []);
    for asides in [
        &[draw([2, 3], "7"), draw([2, 9], "6"), draw([4, 5], "5")][..],
        &[draw([2, 3], "2,1")],
        &[enter("2,1"), enter("1,2")],
        &[enter("1,2"), enter("3,2")],
    ] {
        assert_eq!(broken(asides), [Promise::StrictlySerializable]);
    }
}

#[test]
fn a_delivery_is_whole_or_absent_as_its_outcome_says() {
    let delivery = Delivery { id: 7, rows: 3, way: Way::Copy(CopyEnd::Done), in_block: false };
    let sent = || acknowledged(Act::Deliver(delivery), [2, 3], String::new());
    let count = |answer: &str, at| {
        acknowledged(Act::Count { first: 0, last: i64::MAX }, [at, at + 1], answer.into())
    };
    assert_eq!(broken(&[sent(), count("7,3", 4)]), []);
    assert_eq!(broken(&[unknown(sent()), count("", 4), count("7,3", 6)]), []);
    assert_eq!(broken(&[unknown(sent()), count("7,3", 4), count("", 6)]), [Promise::NothingLost]);
    assert_eq!(broken(&[sent(), count("", 4)]), [Promise::NothingLost]);
    assert_eq!(broken(&[sent(), count("7,2", 4)]), [Promise::AllOrNothing]);
    assert_eq!(broken(&[sent(), count("7,6", 4)]), [Promise::ExactlyOnce]);
    assert_eq!(broken(&[refused("57014", sent()), count("7,3", 4)]), [Promise::RefusedNeverSaved]);
}

#[test]
fn an_orphan_a_shared_badge_and_a_false_violation_are_caught() {
    let did = |deed, time| acknowledged(Act::Deed { family: 0, deed }, time, "1".into());
    let child = |child, time| did(Deed::AddChild { child, badge: 0 }, time);
    let (born, gone) = (|| did(Deed::AddParent, [2, 3]), || did(Deed::RemoveParent, [4, 7]));
    assert_eq!(broken(&[born(), gone(), refused("23503", child(0, [5, 6]))]), []);
    assert_eq!(broken(&[born(), unknown(gone()), child(0, [8, 9])]), []);
    assert_eq!(
        broken(&[born(), unknown(child(0, [4, 5])), refused("23505", child(1, [6, 7]))]),
        []
    );
    for asides in [
        &[born(), gone(), child(0, [5, 6])][..],
        &[born(), child(0, [4, 7]), child(1, [5, 6])],
        &[born(), refused("23503", child(0, [4, 5]))],
    ] {
        assert_eq!(broken(asides), [Promise::ConstraintsHold]);
    }
}

#[test]
fn old_rights_and_false_denials_are_caught() {
    let rights = |edition, time| {
        acknowledged(Act::Publish { subject: Subject::Rights, edition }, time, String::new())
    };
    let broken = |aside| broken(&[rights(0, [2, 3]), rights(1, [6, 9]), aside]);
    let pry = |saw: &str, time| acknowledged(Act::Pry { question: 0 }, time, saw.into());
    let log_in =
        |edition: i64, time| acknowledged(Act::LogIn { edition }, time, edition.to_string());
    assert_eq!(broken(pry("0", [7, 8])), []);
    assert_eq!(broken(refused("42501", pry("", [7, 8]))), []);
    assert_eq!(broken(refused("28P01", log_in(0, [7, 8]))), []);
    for old in [pry("0", [10, 11]), pry("1", [10, 11]), log_in(0, [10, 11])] {
        assert_eq!(broken(old), [Promise::RightsHold]);
    }
    assert_eq!(broken(refused("42501", pry("", [4, 5]))), [Promise::ErrorsAreTrue]);
    assert_eq!(broken(refused("28P01", log_in(1, [10, 11]))), [Promise::ErrorsAreTrue]);
}

/// Moves 300 of the 500 that are in jar 0 to jar 1, or back.
fn transfer(request: i64, from: i64, turn: i64, time: [Micros; 2]) -> Aside {
    let transfer = Transfer { request, from, to: 1 - from, amount: 300 };
    acknowledged(Act::Transfer { transfer, interruption: None }, time, turn.to_string())
}

/// The promises that these break, if the jars end with these entries.
fn broken_with(entries: &str, asides: &[Aside]) -> Vec<Promise> {
    broken(&[asides, &[acknowledged(Act::Audit, [20, 21], entries.into())]].concat())
}

const THERE: &str = "0,1,7,200;1,1,7,800";
const THERE_AND_BACK: &str = "0,1,7,200;1,1,7,800;0,2,8,500;1,2,8,500";

#[test]
fn a_lost_partial_doubled_or_refused_transfer_is_caught() {
    let sent = || transfer(7, 0, 1, [2, 3]);
    assert_eq!(broken_with(THERE, &[sent()]), []);
    assert_eq!(broken_with(THERE, &[unknown(sent()), refused("23505", sent())]), []);
    assert_eq!(broken_with("", &[sent()]), [Promise::NothingLost]);
    assert_eq!(broken_with("0,1,7,200", &[sent()]), [Promise::AllOrNothing]);
    assert_eq!(broken_with(THERE, &[sent(), sent()]), [Promise::ExactlyOnce]);
    assert_eq!(broken_with(THERE, &[refused("57014", sent())]), [Promise::RefusedNeverSaved]);
}

#[test]
fn transfers_and_reads_of_jars_out_of_order_are_caught() {
    let weighed = |saw: &str, time| acknowledged(Act::Weigh { jar: Some(0) }, time, saw.into());
    let (there, back) = (|time| transfer(7, 0, 1, time), |time| transfer(8, 1, 2, time));
    let good = [there([2, 6]), weighed("0,1,200", [3, 4]), back([3, 5])];
    assert_eq!(broken_with(THERE_AND_BACK, &good), []);
    for (entries, asides) in [
        (THERE_AND_BACK, [there([4, 5]), back([2, 3])]),
        (THERE_AND_BACK, [there([2, 5]), transfer(8, 1, 1, [2, 5])]),
        ("0,1,7,200;1,1,8,200;0,2,8,500;1,2,7,500", [there([2, 5]), transfer(8, 1, 1, [2, 5])]),
        ("0,1,7,200;1,1,7,800;0,1,8,800;1,1,8,200", [there([2, 5]), transfer(8, 1, 1, [2, 5])]),
        (THERE, [there([2, 3]), weighed("0,0,500", [4, 5])]),
        (THERE, [there([2, 3]), weighed("0,2,500", [4, 5])]),
    ] {
        assert_eq!(broken_with(entries, &asides), [Promise::StrictlySerializable]);
    }
}

#[test]
fn a_transfers_error_must_be_true_of_a_saved_turn_during_its_request() {
    let too_little = |time| {
        let (code, message) = ("P0001".into(), format!("{TOO_LITTLE}1,200"));
        Aside { outcome: Outcome::Refused { code, message }, ..transfer(9, 0, 0, time) }
    };
    let too_much = |time| refused("23514", transfer(9, 0, 0, time));
    let (there, back) = (|| transfer(7, 0, 1, [4, 5]), || transfer(8, 1, 2, [8, 9]));
    for error in [too_little, too_much] {
        assert_eq!(broken_with(THERE_AND_BACK, &[there(), back(), error([6, 7])]), []);
        for time in [[2, 3], [10, 11]] {
            let asides = [there(), back(), error(time)];
            assert_eq!(broken_with(THERE_AND_BACK, &asides), [Promise::ErrorsAreTrue]);
        }
        assert_eq!(broken_with("", &[unknown(there()), error([6, 7])]), [Promise::ErrorsAreTrue]);
    }
    assert_eq!(broken_with("", &[refused("23505", there())]), [Promise::ErrorsAreTrue]);
}

/// Moves 300 of the 500 that are in account 0 to account 1, or back.
fn posting(id: i64, request: i64, from: i64, versions: &str, time: [Micros; 2]) -> Aside {
    let payment = Payment { request, from, to: 1 - from, amount: 300, style: Style::Returning };
    let (payments, way) = ([Some(payment), None, None], ledger::Way::Pipeline);
    acknowledged(
        Act::Post(Posting { id, payments, way, interruption: None }),
        time,
        versions.into(),
    )
}

/// The promises that these break, if the ledger ends with these first two accounts and entries.
fn broken_by(ledger: &str, asides: &[Aside]) -> Vec<Promise> {
    let rest: String = (2..ledger::ACCOUNTS).map(|id| format!(";0,0,{id},0,0,500")).collect();
    let audit = acknowledged(Act::AuditLedger, [20, 21], ledger.to_owned() + &rest);
    broken(&[asides, &[audit]].concat())
}

const UNPAID: &str = "0,0,0,0,0,500;0,0,1,0,0,500";
const PAID: &str = "0,0,0,1,0,200;0,0,1,1,0,800;6,6,0,1,-300,200;7,7,1,1,300,800";
const REPAID: &str = "0,0,0,2,0,500;0,0,1,2,0,500;6,6,0,1,-300,200;7,7,1,1,300,800;\
    12,12,1,2,-300,500;13,13,0,2,300,500";

#[test]
fn a_lost_partial_repeated_or_refused_posting_is_caught() {
    let sent = || posting(1, 7, 0, "1,1", [2, 3]);
    let half = "0,0,0,1,0,200;0,0,1,0,0,500;6,6,0,1,-300,200";
    assert_eq!(broken_by(PAID, &[sent()]), []);
    assert_eq!(broken_by(UNPAID, &[sent()]), [Promise::NothingLost]);
    assert_eq!(broken_by(half, &[unknown(sent())]), [Promise::AllOrNothing]);
    assert_eq!(
        broken_by(&PAID.replace("0,1,0,200", "0,0,0,500"), &[sent()]),
        [Promise::AllOrNothing]
    );
    assert_eq!(broken_by(PAID, &[refused("40001", sent())]), [Promise::RefusedNeverSaved]);
    assert_eq!(
        broken_by(REPAID, &[sent(), posting(2, 7, 1, "2,2", [4, 5])]),
        [Promise::ExactlyOnce]
    );
}

#[test]
fn a_stale_running_balance_or_read_of_the_ledger_is_caught() {
    let (there, back) =
        (|time| posting(1, 7, 0, "1,1", time), |time| posting(2, 8, 1, "2,2", time));
    let read =
        |saw: &str, time| acknowledged(Act::Inspect { account: 0, first: 1 }, time, saw.into());
    let whole = "0,0,0,1,0,200;6,6,0,1,-300,200;7,7,1,1,300,800";
    assert_eq!(broken_by(REPAID, &[there([2, 6]), read(whole, [3, 4]), back([3, 5])]), []);
    for (ledger, asides) in [
        (REPAID, [there([4, 5]), back([2, 3])]),
        (&REPAID.replace("0,2,300,500", "0,2,300,800"), [there([2, 5]), back([2, 5])]),
        (REPAID, [there([2, 5]), posting(2, 8, 1, "1,1", [2, 5])]),
        (PAID, [there([2, 3]), read("0,0,0,0,0,500", [4, 5])]),
        (PAID, [there([2, 5]), read("0,0,0,1,0,200", [3, 4])]),
        (PAID, [there([2, 5]), read("0,0,0,1,0,200;6,6,0,1,-300,200", [3, 4])]),
    ] {
        assert_eq!(broken_by(ledger, &asides), [Promise::StrictlySerializable]);
    }
}

#[test]
fn a_postings_error_must_be_true_during_its_request() {
    let overdrawn = |time| {
        let (code, message) = ("P0001".into(), format!("{OVERDRAWN}18,1,200"));
        Aside { outcome: Outcome::Refused { code, message }, ..posting(3, 9, 0, "", time) }
    };
    let broken = |error| {
        broken_by(
            REPAID,
            &[posting(1, 7, 0, "1,1", [4, 5]), posting(2, 8, 1, "2,2", [8, 9]), error],
        )
    };
    let duplicate = |time| refused("23505", posting(3, 7, 0, "", time));
    assert_eq!(broken(overdrawn([6, 7])), []);
    assert_eq!(broken(duplicate([6, 7])), []);
    for error in [overdrawn([2, 3]), overdrawn([10, 11]), duplicate([2, 3])] {
        assert_eq!(broken(error), [Promise::ErrorsAreTrue]);
    }
}

#[test]
fn a_row_that_slips_past_a_change_of_schema_is_caught() {
    let race = |rule, write, is_stored, is_found| {
        let finish = Finish { change: Outcome::Acknowledged, write, is_stored, is_found };
        let answer = serde_json::to_string(&finish).unwrap();
        broken(&[acknowledged(Act::Race { number: 0, rule }, [2, 3], answer)])
    };
    let violation = Outcome::Refused { code: "23514".into(), message: String::new() };
    assert_eq!(race(Rule::Check, violation, false, false), []);
    assert_eq!(race(Rule::Check, Outcome::Acknowledged, true, true), [Promise::ConstraintsHold]);
    assert_eq!(race(Rule::Index, Outcome::Acknowledged, true, false), [Promise::AllOrNothing]);
}

#[test]
fn a_blocked_bystander_and_a_shared_advisory_lock_are_caught() {
    let hold = |answer: &str| acknowledged(Act::Hold(Hold::Row), [2, 3], answer.into());
    let turn = |turn: &str| acknowledged(Act::TakeTurn, [2, 3], turn.into());
    assert_eq!(broken(&[hold(SERVED), turn("1"), turn("2")]), []);
    assert_eq!(broken(&[hold("57014: timeout")]), [Promise::BystandersProceed]);
    assert_eq!(broken(&[turn("1"), turn("1")]), [Promise::ExactlyOnce]);
}

fn script<S: Copy>(steps: &[S]) -> Script<S> {
    let steps = std::array::from_fn(|i| steps.get(i).copied());
    Script { group: 0, steps, way: models::Way::Pipeline }
}

#[test]
fn a_phantom_in_a_page_is_caught() {
    use pages::Step::{Put, Read};
    let first = Read(pages::Page { by_place: false, is_descending: false, after: -1, limit: 1 });
    let look_and_put = |slot, saw: &str| {
        let act = Act::Page(script(&[first, Put { slot, turn: 0 }]));
        acknowledged(act, [2, 3], format!("{saw}|{slot}"))
    };
    assert_eq!(broken(&[look_and_put(1, ""), look_and_put(2, "1")]), []);
    let skewed = [look_and_put(1, ""), look_and_put(2, "")];
    assert_eq!(broken(&skewed), [Promise::StrictlySerializable]);
}

#[test]
fn a_deferred_constraint_holds_at_the_commit_and_only_then() {
    use crews::Step::{Muster, Sit};
    let sent =
        |steps: &[_], answer: &str| acknowledged(Act::Crew(script(steps)), [2, 3], answer.into());
    let sit = Sit { seat: 0, number: 0 };
    assert_eq!(broken(&[sent(&[sit, Muster], "0|1")]), []);
    assert_eq!(broken(&[refused("23503", sent(&[sit], ""))]), []);
    for wrong in [sent(&[sit], "0"), refused("23503", sent(&[sit, Muster], ""))] {
        assert_eq!(broken(&[wrong]), [Promise::StrictlySerializable]);
    }
}

#[test]
fn a_row_that_expires_early_or_never_is_caught() {
    let broken = |last: &str| {
        let others: String = (0..PASSES_A_BOOK - 1).map(|id| format!("{id},1,1,0,0,0;")).collect();
        let audit =
            acknowledged(Act::AuditPasses, [4, 5], format!("{others}{},{last}", PASSES_A_BOOK - 1));
        broken(&[acknowledged(Act::Stamp(Stamp::FIRST), [2, 3], String::new()), audit])
    };
    assert_eq!(broken("1,1,0,0,0"), []);
    assert_eq!(broken("1,1,1,0,0"), [Promise::NothingLost]);
    assert_eq!(broken("1,1,0,0,1"), [Promise::ConstraintsHold]);
    assert_eq!(broken("1,0,0,1,1"), [Promise::RowsExpire]);
}

#[test]
fn a_feed_that_skips_repeats_or_reorders_is_caught() {
    let commit = |end: u64, table: &str, old: Option<i64>, new: i64| Commit {
        end,
        changes: vec![(table.into(), old.map(|old| old.to_string()), Some(new.to_string()))],
        lsns: vec![end],
    };
    let milestone =
        |id, row| acknowledged(Act::Milestone(id), [2, 3], format!(r#"{{"t":["{row}"]}}"#));
    let visit = |from, commits| {
        let answer = serde_json::to_string(&Visit { from, commits, error: None }).unwrap();
        acknowledged(Act::Consume, [2, 3], answer)
    };
    let step = |end, old| commit(end, "t", Some(old), old + 1);
    let broken = |from, second: &[Commit]| {
        let first = visit(0, vec![commit(1, MILESTONES, None, 0), step(2, 0)]);
        let second = visit(from, [second, &[commit(9, MILESTONES, None, 1)]].concat());
        broken(&[milestone(0, 0), first, second, milestone(1, 3)])
    };
    assert_eq!(broken(2, &[step(3, 1), step(4, 2)]), []);
    assert_eq!(broken(1, &[step(2, 0), step(3, 1), step(4, 2)]), []);
    for wrong in
        [&[step(3, 1)][..], &[step(3, 2), step(4, 1)], &[step(2, 0), step(3, 1), step(4, 2)]]
    {
        assert_eq!(broken(2, wrong), [Promise::FeedIsComplete]);
    }
    let with_lsn = |lsn, commit| Commit { lsns: vec![lsn], ..commit };
    assert_eq!(broken(2, &[step(3, 1), with_lsn(3, step(4, 2))]), [Promise::FeedIsOrdered]);
    let renumbered = [with_lsn(1, step(2, 0)), step(3, 1), step(4, 2)];
    assert_eq!(broken(1, &renumbered), [Promise::FeedIsComplete]);
}

#[test]
fn a_job_that_is_lost_skipped_or_taken_twice_is_caught() {
    let step = |step, answer: &str| acknowledged(Act::Job(step), [2, 3], answer.into());
    let claim = |id, jobs| step(jobs::Step::Claim { id, in_block: false }, jobs);
    let broken = |asides: &[Aside], closing| {
        let ends = [step(jobs::Step::Enqueue(1), ""), step(jobs::Step::Audit, closing)];
        broken(&[asides, &ends].concat())
    };
    assert_eq!(
        broken(&[claim(7, "1"), claim(8, ""), step(jobs::Step::LockOwn(2), "2")], "1, 7"),
        []
    );
    assert_eq!(broken(&[unknown(claim(7, ""))], "1, 7"), []);
    assert_eq!(broken(&[claim(7, "1"), claim(8, "1")], "1, 7 8"), [Promise::ExactlyOnce]);
    assert_eq!(broken(&[claim(7, "1"), claim(8, "1")], "1, 8"), [Promise::NothingLost]);
    assert_eq!(broken(&[], ""), [Promise::NothingLost]);
    assert_eq!(broken(&[refused("40001", claim(7, ""))], "1, 7"), [Promise::RefusedNeverSaved]);
    assert_eq!(broken(&[step(jobs::Step::LockOwn(2), "")], "1,"), [Promise::StrictlySerializable]);
}

/// Whether it is wrong to feed transaction 1 and then transaction 2.
fn is_misordered(history: History) -> bool {
    let rows = [(MILESTONES, 0), ("lists", MAX_STEPS), ("lists", 2 * MAX_STEPS), (MILESTONES, 1)];
    let commits = rows.into_iter().zip(1..).map(|((table, row), end)| Commit {
        end,
        changes: vec![(table.into(), None, Some(row.to_string()))],
        lsns: vec![end],
    });
    let visit = Visit { from: 0, commits: commits.collect(), error: None };
    let asides = [
        (Act::Milestone(0), "{}".into()),
        (Act::Consume, serde_json::to_string(&visit).unwrap()),
        (Act::Milestone(1), "{}".into()),
    ];
    let asides = asides.map(|(act, answer)| acknowledged(act, [0, 9], answer)).into();
    check(&History { asides, ..history }).breaks(Promise::FeedIsOrdered)
}

fn transaction(id: i64, [start, end]: [Micros; 2], steps: &[(Step, Answer)]) -> Transaction {
    let (form, outcome) = (Form::Message, Outcome::Acknowledged);
    let (steps, answers) = steps.iter().cloned().unzip();
    Transaction { id, node: 0, form, start, end, steps, answers, outcome }
}

#[test]
fn a_feed_that_reverses_real_time_is_caught() {
    let is_caught = |times: [[Micros; 2]; 2]| {
        let writers = (1..).zip(times).map(|(id, time)| transaction(id, time, &[]));
        is_misordered(History { transactions: writers.collect(), ..History::default() })
    };
    assert!(!is_caught([[1, 2], [3, 4]]) && !is_caught([[2, 4], [1, 3]]));
    assert!(is_caught([[3, 4], [1, 2]]));
}

#[test]
fn a_feed_that_a_reader_contradicts_is_caught() {
    let is_caught = |seen: i64, is_ticketless| {
        let token = |id: i64| id * MAX_STEPS as i64;
        let list = |id| format!(" {}", token(id));
        let write = |id| (Step(Verb::Insert, vec![id - 1, 0, token(id)]), vec![]);
        let read = |id| {
            (Step(Verb::Read, vec![id - 1, 0]), Vec::from_iter((id == seen).then(|| list(id))))
        };
        let mut history = History { is_ticketless, ..History::default() };
        history.transactions.extend([1, 2].map(|id| transaction(id, [1, 8], &[write(id)])));
        history.transactions.push(transaction(3, [2, 7], &[1, 2].map(read)));
        history.stock.shelves = 2;
        history.closing.lists.extend([1, 2].map(|id| (id - 1, 0, list(id))));
        is_misordered(history)
    };
    assert!(!is_caught(1, false) && is_caught(2, false));
    assert!(!is_caught(1, true) && is_caught(2, true));
}
