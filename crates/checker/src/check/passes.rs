//! Expiry deletes only what has expired, as a whole transaction, and in the end all of that.

use std::collections::BTreeMap;

use super::{Promise, Verdict};
use crate::history::{Act, Aside};
use crate::passes::{BOOKS, PASSES_A_BOOK};

pub fn check(asides: &[Aside], verdict: &mut Verdict) {
    let is_audit = |it: &&Aside| matches!(it.act, Act::AuditPasses) && it.acknowledged();
    let Some(audit) = asides.iter().rfind(is_audit) else { return };
    let numbers = |row: &str| Vec::from_iter(row.split(',').filter_map(|n| n.parse::<i64>().ok()));
    let rows = audit.answer.split(';').filter_map(|row| <[i64; 6]>::try_from(numbers(row)).ok());
    let passes: BTreeMap<_, _> = rows.map(|[id, rest @ ..]| (id, rest)).collect();

    for book in 0..BOOKS {
        let sent =
            asides.iter().filter(|it| matches!(it.act, Act::Stamp(stamp) if stamp.book == book));
        let least = sent.clone().filter(|it| it.acknowledged()).count() as i64;
        let most = sent.filter(|it| it.refusal().is_none()).count() as i64;
        let pass = |id| passes.get(&id).copied().unwrap_or_default();
        let first = book * PASSES_A_BOOK;
        for id in first..first + PASSES_A_BOOK {
            let [stamps, lapses, early, kept, stub] = pass(id);
            (0..lapses).for_each(|_| verdict.count("rows deleted by expiry"));
            let (promise, what) = match () {
                () if early > 0 => (Promise::NothingLost, "was deleted though it had not expired"),
                () if stamps < least => (Promise::NothingLost, "has lost a stamp"),
                () if stamps > most => (Promise::ExactlyOnce, "has a stamp too many"),
                () if stamps != pass(first)[0] => (Promise::AllOrNothing, "differs from its book"),
                () if kept != stub => (Promise::ConstraintsHold, "has parted from its stub"),
                () if book == 0 && kept > 0 => (Promise::RowsExpire, "was never deleted"),
                () => continue,
            };
            let what = format!("pass {id}, stamped {least} to {most} times, {what}");
            verdict.report(promise, what, &[&pass(id)]);
        }
    }
}
