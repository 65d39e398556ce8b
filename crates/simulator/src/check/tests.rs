//! The checker must accept what a correct database may do, and reject the classic anomalies.

use std::time::Duration;

use shardline_transaction::PartitionId;

use super::order::{Claimed, find_order};
use super::{History, Kind, Outcome};
use crate::workload::program::{Fact, Job, Report, Row, Seen, Step, Table, TxnId, Write};
use crate::world::HostId;

/// Whether one order explains transactions given as (began, ended, steps, seen).
fn explained(transactions: Vec<(u64, u64, Vec<Step>, Vec<Seen>)>) -> bool {
    let mut history = History::default();
    for (id, (began, ended, steps, seen)) in (1..).zip(transactions) {
        let job = Job { id: TxnId(id), steps };
        let entry = history.begin(Duration::from_secs(began), HostId(0), Kind::Whole, job);
        let outcome = Outcome::Committed(Report { seen, ..Report::default() });
        history.end(Duration::from_secs(ended), entry, outcome);
    }
    let claims = history.entries.iter().map(|entry| {
        let Outcome::Committed(report) = &entry.outcome else { unreachable!() };
        let wrote = entry.signs().then_some(entry.began);
        Claimed { entry, from: entry.began, by: entry.ended.unwrap(), seen: &report.seen, wrote }
    });
    find_order(claims.collect()).is_ok()
}

const SIGN: Step = Step::Sign(PartitionId(0));
const ABSENT: Seen = Seen::Row(None);
const FIRST: Seen = Seen::Row(Some(Row(1, 1)));

fn append(slot: u8) -> Step {
    Step::Write(slot, Write::Append)
}

fn read(slot: u8) -> Step {
    Step::Read(Table::Lists, slot)
}

#[test]
fn a_read_may_miss_a_write_only_until_it_is_acknowledged() {
    let history = |began| {
        vec![(0, 2, vec![append(0), SIGN], vec![ABSENT]), (began, 4, vec![read(0)], vec![ABSENT])]
    };
    assert!(explained(history(1)));
    assert!(!explained(history(3)));
}

#[test]
fn half_a_transaction_is_never_seen() {
    let history = |seen| {
        let writer = (0, 9, vec![append(0), append(1), SIGN], vec![ABSENT, ABSENT]);
        vec![writer, (1, 2, vec![read(0), read(1)], seen)]
    };
    assert!(explained(history(vec![FIRST, FIRST])));
    assert!(!explained(history(vec![FIRST, ABSENT])));
}

#[test]
fn write_skew_through_an_empty_range_is_rejected() {
    let claim_if_empty = |slot| {
        let steps = vec![Step::Scan(Table::Lists, 0..9), append(slot), SIGN];
        (0, 9, steps, vec![Seen::Rows(Vec::new()), ABSENT])
    };
    assert!(!explained(vec![claim_if_empty(0), claim_if_empty(1)]));
}

#[test]
fn the_order_need_not_be_the_one_tried_first() {
    let second = (0, 9, vec![append(0), SIGN], vec![ABSENT]);
    let first = (1, 8, vec![read(0), append(1), SIGN], vec![ABSENT, ABSENT]);
    assert!(explained(vec![second, first]));
}

#[test]
fn an_error_must_have_been_true_during_its_request() {
    let history = |ended| {
        let short = vec![Seen::Error(Fact::OutOfBounds { balance: 5 })];
        let debit = (2, 3, vec![Step::Claim(0, -15), SIGN], Vec::new());
        vec![debit, (0, ended, vec![Step::Claim(0, -10)], short)]
    };
    assert!(explained(history(4)));
    assert!(!explained(history(1)));
}
