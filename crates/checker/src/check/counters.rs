//! The hot counters. Their tags say which writes were saved and which each read saw; that orders
//! reads against writes. Whether guards, floors and values were exact depends on the order of the
//! writes among themselves, which nothing shows, so [`search`](super::search) looks for one.

use super::graph::{Place, Reason};
use super::search::{Actor, Finding, search};
use super::{Inquiry, Promise};
use crate::history::Transaction;
use crate::statements::{BRIM, CHECK_FAILED, OPENING_COUNTER, Step, UNIT, Verb};

pub type Values = [i64; 2];

pub fn tags(value: i64) -> i64 {
    value.rem_euclid(UNIT)
}

/// The counter that a step names first, if it names any.
fn counter(Step(verb, arguments): &Step) -> Option<i64> {
    use Verb::*;
    matches!(verb, Peek | Sum | Credit | Fill | Debit | Take | Sweep).then(|| arguments[0])
}

/// Which counter of its pair a step names.
fn side(step: &Step) -> usize {
    (step.1[0] % 2) as usize
}

/// The tag that a step writes, if it is a write to a counter.
fn tag(Step(verb, arguments): &Step) -> Option<i64> {
    match verb {
        Verb::Credit | Verb::Fill | Verb::Sweep => Some(tags(arguments[1])),
        Verb::Debit | Verb::Take => Some(tags(-arguments[1])),
        _ => None,
    }
}

fn counter_steps(transaction: &Transaction) -> impl Iterator<Item = (usize, &Step)> {
    transaction.steps.iter().enumerate().filter(|(_, step)| counter(step).is_some())
}

/// The number that a read returned. Nonsense becomes a number that no counter can hold.
fn number_read(transaction: &Transaction, position: usize) -> Option<i64> {
    Some(transaction.answers.get(position)?.concat().parse().unwrap_or(-1))
}

pub struct Pair {
    first: i64,
    closing: Values,
    transactions: Vec<usize>,
}

/// Sorts the transactions by pair, and marks those whose tags are in the closing state.
pub fn trace(inquiry: &mut Inquiry) -> Vec<Pair> {
    let history = inquiry.history;
    let mut pairs = Vec::new();
    for first in (0..2 * history.stock.pairs).step_by(2) {
        let closing = [first, first + 1].map(|id| {
            history.closing.counters.get(&id).copied().unwrap_or_else(|| {
                inquiry.report(Promise::NothingLost, format!("counter {id} is gone"), &[]);
                OPENING_COUNTER
            })
        });
        pairs.push(Pair { first, closing, transactions: Vec::new() });
    }
    for (index, transaction) in history.transactions.iter().enumerate() {
        if let Some(id) = transaction.steps.iter().find_map(counter) {
            let pair = &mut pairs[id as usize / 2];
            pair.transactions.push(index);
            inquiry.left_trace[index] |= transaction.steps.iter().any(|step| pair.saved(step));
        }
    }
    pairs
}

impl Pair {
    pub fn check(&self, inquiry: &mut Inquiry) {
        let committed: Vec<_> =
            self.transactions.iter().copied().filter(|&i| inquiry.committed(i)).collect();
        let violations =
            |inquiry: &Inquiry| inquiry.verdict.violations.values().map(Vec::len).sum::<usize>();
        let before = violations(inquiry);
        self.check_writes(inquiry, &committed);
        self.order_reads(inquiry, &committed);
        if violations(inquiry) > before {
            return;
        }
        let all = &inquiry.history.transactions;
        let actors = |sides: &'static [usize]| -> Vec<_> {
            let part = |&index: &usize| Part { pair: self, index, transaction: &all[index], sides };
            committed.iter().map(part).collect()
        };
        if !self.explain(inquiry, actors(&[0, 1]), Promise::StrictlySerializable) {
            return;
        }
        // An error is true of an instant, not of a place in the serial order, so it is checked
        // against its own counter alone.
        for sides in [&[0], &[1]] {
            let mut parts = actors(sides);
            for &index in &self.transactions {
                let transaction = inquiry.transaction(index);
                if failed_debit(transaction).is_some_and(|step| side(step) == sides[0]) {
                    inquiry.verdict.count("errors about floors verified");
                    parts.push(Part { pair: self, index, transaction, sides });
                }
            }
            if parts.len() > committed.len() {
                self.explain(inquiry, parts, Promise::ErrorsAreTrue);
            }
        }
    }

    fn saved(&self, step: &Step) -> bool {
        tag(step).is_some_and(|tag| self.closing[side(step)] & tag != 0)
    }

    /// Each write is in the closing state exactly if its client was told so.
    fn check_writes(&self, inquiry: &mut Inquiry, committed: &[usize]) {
        let mut unexplained = self.closing.map(tags);
        for &index in committed {
            let transaction = inquiry.transaction(index);
            for (position, step) in counter_steps(transaction) {
                let Some(tag) = tag(step) else { continue };
                unexplained[side(step)] &= !tag;
                let told = transaction.answers.get(position).map(|rows| !rows.is_empty());
                let guarded = matches!(step.0, Verb::Fill | Verb::Take);
                if !self.saved(step) && (told == Some(true) || !guarded) {
                    inquiry.report_missing(index, format!("{step:?}"));
                } else if self.saved(step) && told == Some(false) {
                    let what = format!("{step:?} changed no row, and yet was saved");
                    inquiry.report(Promise::RefusedNeverSaved, what, &[index]);
                }
            }
        }
        if unexplained != [0, 0] {
            let what = format!("counters {} and next hold stray tags {unexplained:x?}", self.first);
            inquiry.report(Promise::ExactlyOnce, what, &[]);
        }
    }

    fn order_reads(&self, inquiry: &mut Inquiry, committed: &[usize]) {
        let mut writes = Vec::new();
        for &index in committed {
            let saved = inquiry.transaction(index).steps.iter().filter(|step| self.saved(step));
            writes.extend(saved.filter_map(|step| Some((index, side(step), tag(step)?))));
        }
        for &reader in committed {
            for (side, seen) in self.tags_read(inquiry.transaction(reader), &[0, 1]) {
                inquiry.verdict.count("reads of counters ordered");
                let id = self.first + side as i64;
                if seen & !self.closing[side] != 0 {
                    let what = format!("a write that was read in counter {id} is gone");
                    inquiry.report(Promise::NothingLost, what, &[reader]);
                }
                for &(writer, _, tag) in writes.iter().filter(|write| write.1 == side) {
                    if seen & tag != 0 {
                        inquiry.graph.order(writer, reader, Reason::SeenBy(Place::Counter(id)));
                    } else {
                        inquiry.graph.order(reader, writer, Reason::Missed(Place::Counter(id)));
                    }
                }
            }
        }
    }

    /// The tags that each read of a transaction saw, by side.
    fn tags_read(&self, transaction: &Transaction, sides: &[usize]) -> Vec<(usize, i64)> {
        let mut reads = Vec::new();
        for (position, step) in counter_steps(transaction) {
            match (step.0, number_read(transaction, position).map(tags)) {
                (Verb::Peek, Some(seen)) => reads.push((side(step), seen)),
                (Verb::Sum, Some(seen)) => {
                    reads.extend([(0, seen & !self.closing[1]), (1, seen & self.closing[1])]);
                }
                _ => {}
            }
        }
        reads.retain(|(side, _)| sides.contains(side));
        reads
    }

    fn explain(&self, inquiry: &mut Inquiry, parts: Vec<Part>, promise: Promise) -> bool {
        let Some(part) = parts.first() else { return true };
        let mut goal = [OPENING_COUNTER; 2];
        part.sides.iter().for_each(|&side| goal[side] = self.closing[side]);
        match search(&parts, [OPENING_COUNTER; 2], goal) {
            Finding::Order => inquiry.verdict.count("searches of counters that found an order"),
            Finding::GaveUp => inquiry.verdict.count("searches of counters given up"),
            Finding::NoOrder { reached, stuck } => {
                let what = format!(
                    "no order explains counters {} and next. The longest reaches {reached:x?}, \
                     on the way to {goal:x?}, and then none of these fits",
                    self.first
                );
                let witnesses: Vec<_> = stuck.iter().map(|&part| parts[part].index).collect();
                inquiry.report(promise, what, &witnesses);
                return false;
            }
        }
        true
    }
}

/// The debit that broke the floor, unless the transaction had itself changed that counter.
fn failed_debit(transaction: &Transaction) -> Option<&Step> {
    transaction.refused_with(CHECK_FAILED)?;
    let debit = transaction.steps.iter().find(|step| step.0 == Verb::Debit)?;
    let first_write =
        transaction.steps.iter().find(|step| tag(step).is_some() && side(step) == side(debit));
    first_write.filter(|&step| step == debit)
}

/// What one transaction does to some sides of a pair.
struct Part<'a> {
    pair: &'a Pair,
    index: usize,
    transaction: &'a Transaction,
    sides: &'static [usize],
}

impl Actor for Part<'_> {
    fn transaction(&self) -> &Transaction {
        self.transaction
    }

    fn tags_allowed(&self) -> Values {
        let mut allowed = [-1; 2];
        self.pair
            .tags_read(self.transaction, self.sides)
            .iter()
            .for_each(|&(side, seen)| allowed[side] &= seen);
        allowed
    }

    fn apply(&self, mut values: Values) -> Option<Values> {
        if let Some(debit) = failed_debit(self.transaction) {
            return (values[side(debit)] < debit.1[1]).then_some(values);
        }
        for (position, step) in counter_steps(self.transaction) {
            let read = |value| number_read(self.transaction, position).is_none_or(|n| n == value);
            let value = values[side(step)];
            let written = match (step.0, &step.1[..]) {
                (Verb::Sum, _) if self.sides.len() == 2 && !read(values[0] + values[1]) => {
                    return None;
                }
                _ if !self.sides.contains(&side(step)) => continue,
                (Verb::Peek, _) if !read(value) => return None,
                (Verb::Credit, &[_, amount]) => Some(value + amount),
                (Verb::Fill, &[_, amount]) => (value < BRIM).then_some(value + amount),
                (Verb::Debit | Verb::Take, &[_, amount]) => {
                    (value >= amount).then_some(value - amount)
                }
                (Verb::Sweep, &[_, tag]) => Some(tags(value) + tag),
                _ => continue,
            };
            if written.is_some() != self.pair.saved(step) {
                return None;
            }
            values[side(step)] = written.unwrap_or(value);
        }
        Some(values)
    }
}
