//! The books: money is conserved at every reading, and a request id pays once however often it is
//! sent.

use std::collections::{BTreeMap, HashMap};

use super::{Inquiry, Promise};
use crate::statements::{ACCOUNTS, DUPLICATE_KEY, OPENING_BALANCE, Step, Verb};

pub fn check(inquiry: &mut Inquiry) {
    let history = inquiry.history;
    let total = format!("{ACCOUNTS},{}", ACCOUNTS * OPENING_BALANCE);
    let mut attempts: BTreeMap<&[i64], Vec<usize>> = BTreeMap::new();
    for (index, transaction) in history.transactions.iter().enumerate() {
        match &transaction.steps[..] {
            [Step(Verb::Pay, payment)] => attempts.entry(payment).or_default().push(index),
            [Step(Verb::Total, _)] if transaction.acknowledged() => {
                inquiry.verdict.count("totals of the books verified");
                if transaction.answers != [[total.as_str()]] {
                    inquiry.report(
                        Promise::AllOrNothing,
                        format!("the total is {total}"),
                        &[index],
                    );
                }
            }
            _ => {}
        }
    }

    let mut saved: HashMap<&[i64], usize> = HashMap::new();
    let mut balances: BTreeMap<_, _> = (0..ACCOUNTS).map(|id| (id, OPENING_BALANCE)).collect();
    for payment @ [_, payer, payee, amount] in &history.closing.payments {
        *saved.entry(payment).or_default() += 1;
        *balances.entry(*payer).or_default() -= amount;
        *balances.entry(*payee).or_default() += amount;
        if !attempts.contains_key(&payment[..]) {
            inquiry.report(Promise::ExactlyOnce, format!("nobody sent payment {payment:?}"), &[]);
        }
    }
    for (id, due) in balances {
        let held = history.closing.accounts.get(&id);
        if held != Some(&due) {
            let what = format!("account {id} holds {held:?}, but its payments make {due}");
            inquiry.report(Promise::AllOrNothing, what, &[]);
        }
    }
    for (payment, attempts) in attempts {
        check_request(inquiry, &attempts, saved.get(payment).copied().unwrap_or(0));
    }
}

fn check_request(inquiry: &mut Inquiry, attempts: &[usize], times_saved: usize) {
    inquiry.verdict.count(if attempts.len() > 1 {
        "payments sent again"
    } else {
        "payments sent once"
    });
    let history = inquiry.history;
    let all = || attempts.iter().map(|&index| &history.transactions[index]);
    let acknowledged = all().filter(|attempt| attempt.acknowledged()).count();
    let falsely_duplicate =
        all().filter(|t| t.refused_with(DUPLICATE_KEY).is_some()).any(|duplicate| {
            times_saved == 0 || !all().any(|other| !other.refused() && other.start <= duplicate.end)
        });
    let breaches = [
        (acknowledged > 1 || times_saved > 1, Promise::ExactlyOnce, "a request paid twice"),
        (acknowledged > 0 && times_saved == 0, Promise::NothingLost, "a payment is gone"),
        (
            times_saved > 0 && all().all(|t| t.refused()),
            Promise::RefusedNeverSaved,
            "a refused payment was saved",
        ),
        (falsely_duplicate, Promise::ErrorsAreTrue, "an unpaid request was called a duplicate"),
    ];
    for (_, promise, what) in breaches.into_iter().filter(|breach| breach.0) {
        inquiry.report(promise, what.into(), attempts);
    }
}
