//! What each fault cost the clients of the nodes that it spared. This is a report, not a verdict:
//! timings depend on the machine.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use anyhow::{Context, Result};

use crate::editions::Subject;
use crate::history::{Act, Aside, Form, History, Micros, Outcome, Transaction};
use crate::statements::{CHECK_FAILED, DUPLICATE_KEY, EXCEPTION, Verb};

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

/// Waits are reported apart by what the rules of locking make a transaction wait for.
#[derive(Clone, Copy)]
enum Kind {
    Main,
    Beside,
    /// The contended transfers, which wait for each other.
    Queued,
    /// Must wait for an open bulk write: it reads its table, or changes what every statement reads.
    Held,
    /// Must too, and dawdles for up to a second of its own.
    Report,
    Bulk,
    /// The payments on the ledger's hot rows.
    Ledger,
}

const KINDS: [&str; 7] = ["main", "beside", "queued", "held", "report", "bulk", "ledger"];

impl Kind {
    fn of_transaction(transaction: &Transaction) -> Kind {
        let writes_reference = transaction.steps.iter().any(|step| step.0 == Verb::AppendNotice);
        match transaction.form {
            Form::ReadOnly(1..) => Kind::Report,
            _ if writes_reference => Kind::Held,
            _ => Kind::Main,
        }
    }

    /// None for the closing reads of whole tables, and for those who wait by design.
    fn of_aside(act: Act) -> Option<Kind> {
        Some(match act {
            Act::Audit
            | Act::AuditLedger
            | Act::AuditPasses
            | Act::Count { last: i64::MAX, .. } => return None,
            Act::Hold(_) | Act::TakeTurn | Act::Backfill(_) | Act::Milestone(_) | Act::Consume => {
                return None;
            }
            Act::Race { .. } | Act::Design(_) => Kind::Held,
            Act::Post(_) | Act::Inspect { .. } => Kind::Ledger,
            Act::Transfer { .. } | Act::Weigh { .. } | Act::Pass(_) | Act::LookAtDoor => {
                Kind::Queued
            }
            Act::Publish { subject: Subject::Bulk, .. } => Kind::Bulk,
            Act::Publish { subject, edition } if subject.changes_catalog(edition) => Kind::Held,
            Act::Read { subject: Subject::Bulk, .. } => Kind::Held,
            Act::Read { subject: Subject::Reports, .. } => Kind::Report,
            _ => Kind::Beside,
        })
    }
}

/// The time from one event to the next.
struct Stretch<'a> {
    event: &'a Event,
    until: Micros,
    acknowledged: u64,
    longest: [Micros; KINDS.len()],
    errors: BTreeMap<&'a str, usize>,
}

/// Puts the whole of a wait under the event that it overlaps most, if its node was spared throughout.
fn charge<'a, 'b>(
    stretches: &'b mut [Stretch<'a>],
    node: usize,
    [start, end]: [Micros; 2],
    kind: Kind,
) -> Option<&'b mut Stretch<'a>> {
    let lived_through = at(stretches, start)..=at(stretches, end);
    let lived_through = &mut stretches[lived_through];
    if lived_through.iter().any(|stretch| stretch.event.nodes.contains(&node)) {
        return None;
    }
    let overlap = |it: &&mut Stretch| end.min(it.until).saturating_sub(start.max(it.event.at));
    let stretch = lived_through.iter_mut().max_by_key(overlap)?;
    stretch.longest[kind as usize] = stretch.longest[kind as usize].max(end - start);
    Some(stretch)
}

fn at(stretches: &[Stretch], time: Micros) -> usize {
    stretches.partition_point(|stretch| stretch.event.at <= time).saturating_sub(1)
}

/// A table with a line for each event: the main load's pace and errors, and the longest waits.
pub fn report(history: &History, events: &[Event]) -> String {
    let all = &history.transactions;
    let first = all.iter().map(|transaction| transaction.start).min().unwrap_or(0);
    let last = all.iter().map(|transaction| transaction.end).max().unwrap_or(0);
    let calm = Event { at: first, nodes: Vec::new(), what: "no fault".into() };
    let ends = events.iter().map(|event| event.at).chain([last]);
    let mut stretches: Vec<_> = (std::iter::once(&calm).chain(events).zip(ends))
        .map(|(event, until)| Stretch {
            event,
            until: until.max(event.at + 1),
            acknowledged: 0,
            longest: Default::default(),
            errors: BTreeMap::new(),
        })
        .collect();
    for transaction @ &Transaction { node, start, end, .. } in all {
        let ended_in = at(&stretches, end);
        stretches[ended_in].acknowledged += u64::from(transaction.acknowledged());
        let stretch = charge(&mut stretches, node, [start, end], Kind::of_transaction(transaction));
        if let Some((stretch, error)) = stretch.zip(trouble(transaction)) {
            *stretch.errors.entry(error).or_default() += 1;
        }
    }
    for &Aside { node, act, start, end, .. } in &history.asides {
        if let Some(kind) = Kind::of_aside(act).filter(|_| start >= first) {
            charge(&mut stretches, node, [start, end], kind);
        }
    }
    let mut table = format!(
        "{:>100}\n{:>6} {:<28} {:<14} {:>7}{}  errors\n",
        "longest ms on other nodes",
        "at s",
        "event",
        "nodes",
        "acked/s",
        KINDS.map(|kind| format!("{kind:>7}")).concat(),
    );
    for Stretch { event, until, acknowledged, longest, errors } in stretches {
        let errors: Vec<_> =
            errors.iter().map(|(error, count)| format!("{count} x {error}")).collect();
        table += &format!(
            "{:>6.1} {:<28} {:<14} {:>7}{}  {}\n",
            event.at.saturating_sub(first) as f64 / 1e6,
            event.what,
            event.node_list(),
            acknowledged * 1_000_000 / (until - event.at),
            longest.map(|wait| format!("{:>7}", wait / 1000)).concat(),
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
            "40001" | "40P01" if matches!(transaction.form, Form::Block(_)) => None,
            code => Some(code),
        },
    }
}
