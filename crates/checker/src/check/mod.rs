//! Holds a history against the promises.
//!
//! First the closing state settles each unknown outcome: a transaction committed if any write of its
//! is there. Then each kind of table checks its own rows, and says which transaction must precede
//! which. A cycle among those orderings and real time means that no serial order exists.
//!
//! Every violation is a proof. The converse is not claimed: what a transaction read before it was
//! refused, or before its outcome was lost, is promised nothing and is not looked at.

mod asides;
mod books;
mod counters;
mod deliveries;
mod doors;
mod editions;
mod families;
mod feed;
mod graph;
mod jobs;
mod ledger;
mod linearize;
mod lists;
mod migrations;
mod passes;
pub mod restore;
mod search;
mod sequences;
mod transfers;

use std::collections::BTreeMap;
use std::fmt;

use crate::history::{History, Outcome, Transaction};
use crate::statements::{CHECK_FAILED, COMPLAINT, DUPLICATE_KEY, EXCEPTION, Verb};
use graph::Graph;

const EXAMPLES: usize = 4;

#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub enum Promise {
    NothingLost,
    ExactlyOnce,
    RefusedNeverSaved,
    StrictlySerializable,
    AllOrNothing,
    ErrorsAreTrue,
    ConstraintsHold,
    RightsHold,
    BystandersProceed,
    RowsExpire,
    FeedIsComplete,
    FeedIsOrdered,
}

#[derive(Default)]
pub struct Verdict {
    /// The evidence against each broken promise.
    pub violations: BTreeMap<Promise, Vec<String>>,
    /// How often each kind of thing was checked: a pass means little if these are small.
    pub coverage: BTreeMap<&'static str, usize>,
}

impl Verdict {
    pub fn passed(&self) -> bool {
        self.violations.is_empty()
    }

    pub fn breaks(&self, promise: Promise) -> bool {
        self.violations.contains_key(&promise)
    }

    fn report(&mut self, promise: Promise, what: String, witnesses: &[&impl fmt::Debug]) {
        let lines = witnesses.iter().map(|witness| format!("\n      {witness:?}"));
        self.violations.entry(promise).or_default().push(what + &lines.collect::<String>());
    }

    fn count(&mut self, what: &'static str) {
        *self.coverage.entry(what).or_default() += 1;
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        for (what, count) in &self.coverage {
            writeln!(out, "{count:>9}  {what}")?;
        }
        for (promise, evidence) in &self.violations {
            writeln!(out, "BROKEN: {promise:?}, {} times", evidence.len())?;
            evidence.iter().take(EXAMPLES).try_for_each(|one| writeln!(out, "  - {one:.6000}"))?;
        }
        write!(
            out,
            "{}",
            if self.passed() { "Every promise held." } else { "Promises were broken." }
        )
    }
}

/// What the checks of the several tables share. Transactions are named by their index.
struct Inquiry<'a> {
    history: &'a History,
    /// Whether the closing state, or a committed read, shows some write of the transaction.
    left_trace: Vec<bool>,
    graph: Graph,
    verdict: Verdict,
}

impl<'a> Inquiry<'a> {
    fn new(history: &'a History) -> Inquiry<'a> {
        let spans =
            history.transactions.iter().map(|t| (t.start, t.acknowledged().then_some(t.end)));
        Inquiry {
            history,
            left_trace: vec![false; history.transactions.len()],
            graph: Graph::new(spans),
            verdict: Verdict::default(),
        }
    }

    fn transaction(&self, index: usize) -> &'a Transaction {
        &self.history.transactions[index]
    }

    fn committed(&self, index: usize) -> bool {
        let transaction = self.transaction(index);
        transaction.acknowledged() || (self.left_trace[index] && !transaction.refused())
    }

    fn report(&mut self, promise: Promise, what: String, witnesses: &[usize]) {
        let witnesses: Vec<_> = witnesses.iter().map(|&index| self.transaction(index)).collect();
        self.verdict.report(promise, what, &witnesses);
    }

    /// Reports that a write of a committed transaction is not in the closing state.
    fn report_missing(&mut self, index: usize, write: String) {
        if self.transaction(index).acknowledged() {
            self.report(Promise::NothingLost, format!("{write} is gone"), &[index]);
        }
        if self.left_trace[index] {
            let what = format!("{write} is missing, but other writes of its transaction are there");
            self.report(Promise::AllOrNothing, what, &[index]);
        }
    }

    fn check_outcome(&mut self, index: usize) {
        let transaction = self.transaction(index);
        self.verdict.count(match (&transaction.outcome, self.left_trace[index]) {
            (Outcome::Acknowledged, _) => "transactions acknowledged",
            (Outcome::Refused { .. }, _) => "transactions refused",
            (Outcome::Unknown { .. }, true) => "transactions of unknown outcome that committed",
            (Outcome::Unknown { .. }, false) => {
                "transactions of unknown outcome that left no trace"
            }
        });
        if transaction.acknowledged() && transaction.answers.len() != transaction.steps.len() {
            self.report(Promise::AllOrNothing, "not every step was answered".into(), &[index]);
        }
        let Outcome::Refused { code, message } = &transaction.outcome else { return };
        if self.left_trace[index] {
            self.report(Promise::RefusedNeverSaved, "a refused write was saved".into(), &[index]);
        }
        let has = |verb| transaction.steps.iter().any(|step| step.0 == verb);
        let possible = match code.as_str() {
            DUPLICATE_KEY => has(Verb::Insert) || has(Verb::Pay),
            CHECK_FAILED => has(Verb::Debit),
            EXCEPTION => has(Verb::Complain) && message.starts_with(COMPLAINT),
            _ => code.is_empty() || claims_nothing(code),
        };
        if !possible {
            self.report(Promise::ErrorsAreTrue, "this error can never be true".into(), &[index]);
        }
    }
}

/// Whether a SQLSTATE speaks only of the server's condition, and says nothing about the data.
pub(crate) fn claims_nothing(code: &str) -> bool {
    ["08", "40", "53", "55", "57", "58"].iter().any(|class| code.starts_with(class))
}

pub fn check(history: &History) -> Verdict {
    let mut inquiry = Inquiry::new(history);
    let lists = lists::trace(&mut inquiry);
    let pairs = counters::trace(&mut inquiry);
    (0..history.transactions.len()).for_each(|index| inquiry.check_outcome(index));
    lists.check(&mut inquiry);
    pairs.iter().for_each(|pair| pair.check(&mut inquiry));
    books::check(&mut inquiry);

    let Inquiry { graph, mut verdict, .. } = inquiry;
    asides::check(&history.asides, &mut verdict);
    feed::check(history, &graph, &mut verdict);
    report_cycles(history, &graph, Promise::StrictlySerializable, &mut verdict);
    verdict
}

fn report_cycles(history: &History, graph: &Graph, promise: Promise, verdict: &mut Verdict) {
    for cycle in graph.cycles() {
        let witnesses: Vec<_> =
            cycle.iter().filter_map(|&(index, _)| history.transactions.get(index)).collect();
        let name =
            |index: usize| history.transactions.get(index).map_or("?".into(), |t| t.id.to_string());
        let hops: String =
            cycle.iter().map(|(index, why)| format!("{} -{why}-> ", name(*index))).collect();
        let what = format!("each must precede the next: {hops}{}", name(cycle[0].0));
        verdict.report(promise, what, &witnesses);
    }
}
