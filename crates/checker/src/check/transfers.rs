//! The jars' entries must add up, hold each request whole and at most once, and fit one serial order
//! with the reads and with real time. Each error must have been true of a turn during its request.

use std::collections::BTreeMap;
use std::ops::Range;

use super::graph::{Graph, Place, Reason};
use super::{Promise, Verdict};
use crate::history::{Act, Aside, Micros};
use crate::statements::{CANCELED, CHECK_FAILED, DUPLICATE_KEY, EXCEPTION};
use crate::transfers::{BRIM, JARS, NO_JAR, OPENING, TOO_LITTLE, Transfer};

struct Request<'a> {
    transfer: Transfer,
    attempts: Vec<&'a Aside>,
    /// Its entries, as a jar and a turn.
    entries: Vec<(i64, usize)>,
}

/// A state of a jar, and the request that made it.
#[derive(Clone, Copy)]
struct Turn {
    /// An index among the requests. The opening state has none.
    request: Option<usize>,
    balance: i64,
    /// The state cannot have held before the first of these, or after the second.
    since: Micros,
    until: Micros,
}

type Jars = BTreeMap<i64, Vec<Turn>>;

pub fn check(asides: &[Aside], verdict: &mut Verdict) {
    let is_audit = |aside: &&Aside| matches!(aside.act, Act::Audit) && aside.acknowledged();
    let Some(audit) = asides.iter().rfind(is_audit) else { return };
    let mut requests = BTreeMap::new();
    for aside in asides {
        if let Act::Transfer { transfer, .. } = aside.act {
            let new = || Request { transfer, attempts: Vec::new(), entries: Vec::new() };
            requests.entry(transfer.request).or_insert_with(new).attempts.push(aside);
        }
    }
    let mut requests: Vec<_> = requests.into_values().collect();
    let Some(jars) = replay(&audit.answer, &mut requests, verdict) else { return };
    requests.iter().for_each(|request| request.check(&jars, verdict));
    let is_read = |aside: &&Aside| matches!(aside.act, Act::Weigh { .. }) && aside.acknowledged();
    check_order(&requests, &asides.iter().filter(is_read).collect::<Vec<_>>(), &jars, verdict);
}

pub(super) fn rows<const N: usize>(answer: &str) -> Option<Vec<[i64; N]>> {
    let numbers = |row: &str| row.split(',').map(|n| n.parse().ok()).collect::<Option<Vec<_>>>();
    answer.split_terminator(';').map(|row| numbers(row)?.try_into().ok()).collect()
}

/// Goes through the entries. If they do not add up, there is no order to hold anything else against.
fn replay(entries: &str, requests: &mut [Request], verdict: &mut Verdict) -> Option<Jars> {
    let opening = Turn { request: None, balance: OPENING, since: 0, until: Micros::MAX };
    let mut jars: Jars = (0..JARS).map(|jar| (jar, vec![opening])).collect();
    let mut entries = rows(entries).unwrap_or_default();
    entries.sort();
    for entry @ [jar, turn, request, balance] in entries {
        let index = requests.binary_search_by_key(&request, |it| it.transfer.request).ok();
        let Some((index, turns)) = index.zip(jars.get_mut(&jar)) else {
            verdict.report(Promise::ExactlyOnce, "nobody sent this entry".into(), &[&entry]);
            return None;
        };
        let (request, last) = (&mut requests[index], turns[turns.len() - 1]);
        let Transfer { from, amount, .. } = request.transfer;
        let due = last.balance + if jar == from { -amount } else { amount };
        if turn != turns.len() as i64 || balance != due || !(0..=BRIM).contains(&balance) {
            let what = format!("{entry:?} should have turn {} and balance {due}", turns.len());
            verdict.report(Promise::StrictlySerializable, what, &request.attempts);
            return None;
        }
        request.entries.push((jar, turns.len()));
        let since = last.since.max(request.start());
        turns.push(Turn { request: Some(index), balance, since, until: Micros::MAX });
    }
    for turns in jars.values_mut() {
        for turn in (1..turns.len()).rev() {
            let end = turns[turn].request.and_then(|index| requests[index].end());
            turns[turn - 1].until = turns[turn].until.min(end.unwrap_or(Micros::MAX));
        }
    }
    Some(jars)
}

/// The turns that a jar may have been at during a request.
fn during(turns: &[Turn], aside: &Aside) -> Range<usize> {
    turns.partition_point(|turn| turn.until < aside.start)
        ..turns.partition_point(|turn| turn.since <= aside.end)
}

impl Request<'_> {
    fn acknowledged(&self) -> impl Iterator<Item = &Aside> {
        self.attempts.iter().copied().filter(|attempt| attempt.acknowledged())
    }

    /// The earliest that it can have taken effect.
    fn start(&self) -> Micros {
        let unrefused = self.attempts.iter().filter(|attempt| attempt.refusal().is_none());
        let earliest = unrefused.map(|attempt| attempt.start).min();
        self.acknowledged().next().map(|attempt| attempt.start).or(earliest).unwrap_or(0)
    }

    /// When it was first known to have taken effect.
    fn end(&self) -> Option<Micros> {
        let proves = |it: &&&Aside| it.acknowledged() || it.refusal() == Some(DUPLICATE_KEY);
        self.attempts.iter().filter(proves).map(|attempt| attempt.end).min()
    }

    fn check(&self, jars: &Jars, verdict: &mut Verdict) {
        let Transfer { from, to, .. } = self.transfer;
        let turn_in = |jar| self.entries.iter().find(|entry| entry.0 == jar).map(|entry| entry.1);
        let (is_saved, acknowledged) = (!self.entries.is_empty(), self.acknowledged().count());
        let is_whole = self.entries.len() == 2 && turn_in(from).and(turn_in(to)).is_some();
        let is_refused = self.attempts.iter().all(|attempt| attempt.refusal().is_some());
        let misanswered =
            |turn: usize| self.acknowledged().any(|attempt| attempt.answer != turn.to_string());
        let breaches = [
            (acknowledged > 1, Promise::ExactlyOnce, "a transfer succeeded twice"),
            (acknowledged > 0 && !is_saved, Promise::NothingLost, "a transfer is gone"),
            (is_saved && is_refused, Promise::RefusedNeverSaved, "a refused transfer was saved"),
            (is_saved && !is_whole, Promise::AllOrNothing, "a transfer is not in both its jars"),
            (
                turn_in(from).is_some_and(misanswered),
                Promise::StrictlySerializable,
                "a transfer was told of a turn that it did not have",
            ),
            (
                !self.attempts.iter().all(|attempt| self.is_honest(attempt, jars)),
                Promise::ErrorsAreTrue,
                "a transfer's error was never true during its request",
            ),
        ];
        for (_, promise, what) in breaches.into_iter().filter(|breach| breach.0) {
            verdict.report(promise, format!("{what}: {:?}", self.entries), &self.attempts);
        }
        for attempt in &self.attempts {
            verdict.count(match attempt.refusal() {
                None if attempt.acknowledged() => "transfers acknowledged",
                Some(CANCELED) => "transfers canceled or timed out",
                Some(DUPLICATE_KEY) => "transfers refused as duplicates",
                Some(EXCEPTION | CHECK_FAILED) => "transfers refused by a guard or a CHECK",
                _ => "transfers that failed otherwise or were left in doubt",
            });
        }
    }

    fn is_honest(&self, attempt: &Aside, jars: &Jars) -> bool {
        let Transfer { from, to, amount, .. } = self.transfer;
        if attempt.refusal() == Some(DUPLICATE_KEY) {
            let is_there = |&(jar, turn): &(i64, usize)| jars[&jar][turn].since <= attempt.end;
            return self.entries.iter().any(is_there);
        }
        if attempt.refusal() == Some(CHECK_FAILED) {
            let Some(turns) = jars.get(&to) else { return false };
            return during(turns, attempt).any(|turn| turns[turn].balance + amount > BRIM);
        }
        let Some(message) = attempt.outcome.message(EXCEPTION) else { return true };
        let Some(quoted) = message.strip_prefix(TOO_LITTLE) else {
            return message == NO_JAR && !jars.contains_key(&to);
        };
        let turns = &jars[&from];
        during(turns, attempt).any(|turn| {
            turns[turn].balance < amount && quoted == format!("{turn},{}", turns[turn].balance)
        })
    }
}

fn check_order(requests: &[Request], reads: &[&Aside], jars: &Jars, verdict: &mut Verdict) {
    let spans = requests.iter().map(|request| (request.start(), request.end()));
    let mut graph = Graph::new(spans.chain(reads.iter().map(|read| (read.start, Some(read.end)))));
    for (&jar, turns) in jars {
        let writers: Vec<_> = turns.iter().filter_map(|turn| turn.request).collect();
        for pair in writers.windows(2) {
            graph.order(pair[0], pair[1], Reason::SeenBy(Place::Jar(jar)));
        }
    }
    for (node, &read) in (requests.len()..).zip(reads) {
        verdict.count("reads of jars ordered");
        let rows = rows(&read.answer).unwrap_or_default();
        let wanted = if matches!(read.act, Act::Weigh { jar: None }) { JARS } else { 1 };
        let mut is_true = rows.len() as i64 == wanted;
        for [jar, turn, balance] in rows {
            let onwards = jars.get(&jar).and_then(|turns| turns.get(turn as usize..));
            let Some([seen, later @ ..]) = onwards else {
                is_true = false;
                continue;
            };
            is_true &= seen.balance == balance;
            if let Some(writer) = seen.request {
                graph.order(writer, node, Reason::SeenBy(Place::Jar(jar)));
            }
            if let Some(writer) = later.first().and_then(|next| next.request) {
                graph.order(node, writer, Reason::Missed(Place::Jar(jar)));
            }
        }
        if !is_true {
            verdict.report(Promise::StrictlySerializable, "the jars were never so".into(), &[read]);
        }
    }
    for cycle in graph.cycles() {
        let sent = |node: usize| match requests.get(node) {
            Some(request) => request.attempts.clone(),
            None => vec![reads[node - requests.len()]],
        };
        let witnesses: Vec<_> = cycle.iter().flat_map(|&(node, _)| sent(node)).collect();
        let hops: String = cycle.iter().map(|(_, why)| format!(" {why}")).collect();
        let what = format!("each must precede the next:{hops}");
        verdict.report(Promise::StrictlySerializable, what, &witnesses);
    }
}
