//! What each fault cost the clients of the nodes that it spared. This is a report, not a verdict:
//! timings depend on the machine.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use anyhow::{Context, Result};

use crate::history::{Form, History, Micros, Outcome, Transaction};
use crate::statements::{CHECK_FAILED, DUPLICATE_KEY, EXCEPTION};

/// Something done to the cluster. Its effects are counted until the next event.
///
/// As text: seconds since 1970, the nodes (`0,3`, or `-` for none), and a description.
pub struct Event {
    pub at: Micros,
    pub nodes: Vec<usize>,
    pub what: String,
}

impl Event {
    fn node_list(&self) -> String {
        let nodes: Vec<_> = self.nodes.iter().map(usize::to_string).collect();
        if nodes.is_empty() { "-".into() } else { nodes.join(",") }
    }
}

impl fmt::Display for Event {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{:.3} {} {}", self.at as f64 / 1e6, self.node_list(), self.what)
    }
}

impl FromStr for Event {
    type Err = anyhow::Error;

    fn from_str(line: &str) -> Result<Event> {
        let mut fields = line.splitn(3, ' ');
        let mut field = || fields.next().with_context(|| format!("not an event: {line}"));
        let at = (field()?.parse::<f64>()? * 1e6) as Micros;
        let nodes = field()?.split(',').filter(|node| *node != "-").map(str::parse);
        Ok(Event { at, nodes: nodes.collect::<Result<_, _>>()?, what: field()?.into() })
    }
}

/// A table with a line for each event. A wait that spans several events is split among them.
pub fn report(history: &History, events: &[Event]) -> String {
    let all = &history.transactions;
    let first = all.iter().map(|transaction| transaction.start).min().unwrap_or(0);
    let last = all.iter().map(|transaction| transaction.end).max().unwrap_or(0);
    let calm = Event { at: first, nodes: Vec::new(), what: "no fault".into() };
    let events: Vec<_> = std::iter::once(&calm).chain(events).collect();
    let spared = |transaction: &Transaction| {
        let first = events.partition_point(|event| event.at <= transaction.start).saturating_sub(1);
        let mut lived_through =
            events[first..].iter().take_while(|event| event.at <= transaction.end);
        !lived_through.any(|event| event.nodes.contains(&transaction.node))
    };
    let mut table = format!(
        "{:>6} {:<28} {:<12} {:>7} {:>10}  errors on the other nodes\n",
        "at s", "event", "nodes", "acked/s", "longest ms"
    );
    for (i, event) in events.iter().enumerate() {
        let until = events.get(i + 1).map_or(last, |next| next.at).max(event.at + 1);
        let (mut longest, mut acknowledged, mut errors) = (0, 0, BTreeMap::new());
        for transaction in all.iter().filter(|t| t.start < until && t.end >= event.at) {
            let ended = transaction.end < until;
            acknowledged += u64::from(ended && transaction.acknowledged());
            if spared(transaction) {
                longest = longest.max(transaction.end.min(until) - transaction.start.max(event.at));
                if let Some(error) = trouble(transaction).filter(|_| ended) {
                    *errors.entry(error).or_insert(0) += 1;
                }
            }
        }
        let errors: Vec<_> =
            errors.iter().map(|(error, count)| format!("{count} x {error}")).collect();
        table += &format!(
            "{:>6.1} {:<28} {:<12} {:>7} {:>10}  {}\n",
            event.at.saturating_sub(first) as f64 / 1e6,
            event.what,
            event.node_list(),
            acknowledged * 1_000_000 / (until - event.at),
            longest / 1000,
            errors.join(", "),
        );
    }
    table
}

/// An error that a healthy cluster would not give. Any block may lose a conflict.
fn trouble(transaction: &Transaction) -> Option<&str> {
    match &transaction.outcome {
        Outcome::Acknowledged => None,
        Outcome::Unknown { reason } => reason.split(':').next(),
        Outcome::Refused { code, .. } => match code.as_str() {
            "" | DUPLICATE_KEY | CHECK_FAILED | EXCEPTION => None,
            "40001" if matches!(transaction.form, Form::Block(_)) => None,
            code => Some(code),
        },
    }
}
