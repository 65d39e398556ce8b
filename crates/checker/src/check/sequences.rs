//! A sequence gives no number twice, and a later one to a draw that begins after another has ended.
//! A till's entries have their ids in the order of their places.

use std::collections::BTreeMap;

use super::{Promise, Verdict};
use crate::history::{Act, Aside};

pub fn check(asides: &[Aside], verdict: &mut Verdict) {
    // The tills' own sequence has no number.
    let mut draws: BTreeMap<Option<i64>, Vec<(i64, &Aside)>> = BTreeMap::new();
    let mut entries = Vec::new();
    for aside in asides.iter().filter(|it| it.acknowledged()) {
        if !matches!(aside.act, Act::Draw { .. } | Act::Enter(_)) {
            continue;
        }
        let numbers: Result<Vec<i64>, _> = aside.answer.split([',', ';']).map(str::parse).collect();
        match (aside.act, numbers.as_deref()) {
            (Act::Draw { sequence }, Ok(numbers)) if numbers.is_sorted() => {
                draws
                    .entry(Some(sequence))
                    .or_default()
                    .extend(numbers.iter().map(|&it| (it, aside)));
            }
            (Act::Enter(entry), Ok(&[id, place])) => {
                verdict.count("entries made after a till's latest");
                draws.entry(None).or_default().push((id, aside));
                entries.push((entry.till, id, place, aside));
            }
            _ => {
                let what = "one statement's numbers are missing or out of order".into();
                verdict.report(Promise::StrictlySerializable, what, &[aside]);
            }
        }
    }
    draws.into_values().for_each(|draws| check_draws(draws, verdict));
    entries.sort_by_key(|&(till, id, ..)| (till, id));
    for (&(till, _, place, one), &(next_till, _, next_place, next)) in
        entries.iter().zip(entries.iter().skip(1))
    {
        if till == next_till && next_place <= place {
            let what = "a till's latest entry did not have the highest id".into();
            verdict.report(Promise::StrictlySerializable, what, &[one, next]);
        }
    }
}

fn check_draws(mut draws: Vec<(i64, &Aside)>, verdict: &mut Verdict) {
    draws.sort_by_key(|&(number, _)| number);
    draws.iter().for_each(|_| verdict.count("numbers drawn from sequences"));
    let mut last_begun = draws[0].1;
    for (&(lower, one), &(number, next)) in draws.iter().zip(&draws[1..]) {
        if lower == number {
            verdict.report(
                Promise::ExactlyOnce,
                "a sequence repeated a number".into(),
                &[one, next],
            );
        } else if next.end < last_begun.start {
            let what = "a later draw got a lower number".into();
            verdict.report(Promise::StrictlySerializable, what, &[next, last_begun]);
        }
        last_begun = std::cmp::max_by_key(last_begun, next, |it| it.start);
    }
}
