//! The ledger's entries must add up to its accounts, hold each posting whole and each request at
//! most once, and fit one serial order with the reads and with real time. Each error must have been
//! true of a version during its request.

use std::collections::{BTreeMap, HashMap};

use super::graph::{Graph, Place, Reason};
use super::transfers::rows;
use super::{Promise, Verdict};
use crate::history::{Act, Aside, Micros};
use crate::ledger::{
    ACCOUNTS, ENTRIES_A_POSTING, FIRST_SERIAL, INSPECTED, NO_ACCOUNT, OPENING, OVERDRAWN, Posting,
};
use crate::statements::{CANCELED, DUPLICATE_KEY, EXCEPTION};

/// A key, an entry's number, an account, a version, an amount and a balance.
type Row = [i64; 6];

struct Sent<'a> {
    posting: Posting,
    aside: &'a Aside,
    /// Its entries in the audit, by number.
    entries: Vec<Row>,
}

#[derive(Clone, Copy)]
struct Version {
    /// An index among the postings. The opening state has none.
    writer: Option<usize>,
    balance: i64,
    /// The state cannot have held before the first of these, or after the second.
    since: Micros,
    until: Micros,
}

struct Ledger<'a> {
    /// In the order of their ids.
    sent: Vec<Sent<'a>>,
    accounts: Vec<Vec<Version>>,
    /// The posting that saved each request.
    requests: HashMap<i64, &'a Aside>,
}

pub fn check(asides: &[Aside], verdict: &mut Verdict) {
    let is_audit = |aside: &&Aside| matches!(aside.act, Act::AuditLedger) && aside.acknowledged();
    let Some(audit) = asides.iter().rfind(is_audit) else { return };
    let postings = asides.iter().filter_map(|aside| match aside.act {
        Act::Post(posting) => Some((posting.id, Sent { posting, aside, entries: Vec::new() })),
        _ => None,
    });
    let opening = Version { writer: None, balance: OPENING, since: 0, until: Micros::MAX };
    let mut ledger = Ledger {
        sent: postings.collect::<BTreeMap<_, _>>().into_values().collect(),
        accounts: vec![vec![opening]; ACCOUNTS as usize],
        requests: HashMap::new(),
    };
    if ledger.replay(rows(&audit.answer).unwrap_or_default(), verdict).is_some() {
        ledger.find_requests(verdict);
        ledger.sent.iter().for_each(|sent| ledger.check_posting(sent, verdict));
        ledger.check_order(asides, verdict);
    }
}

impl Ledger<'_> {
    fn index_of(&self, posting: i64) -> Option<usize> {
        self.sent.binary_search_by_key(&posting, |sent| sent.posting.id).ok()
    }

    /// If the entries do not add up, there is no order to hold anything else against.
    fn replay(&mut self, audit: Vec<Row>, verdict: &mut Verdict) -> Option<()> {
        let (mut accounts, mut entries): (Vec<_>, Vec<_>) =
            audit.into_iter().partition(|row| row[1] == 0);
        entries.sort_by_key(|&[_, _, account, version, ..]| (account, version));
        let serials = Vec::from_iter(entries.iter().filter(|row| row[0] >= FIRST_SERIAL));
        for pair in serials.windows(2).filter(|it| it[0][2] == it[1][2] && it[0][0] > it[1][0]) {
            let what = "an account's later entry has the lower serial id".into();
            verdict.report(Promise::StrictlySerializable, what, pair);
        }
        for row @ [_, entry, account, version, amount, balance] in entries {
            let writer = self.index_of(entry / ENTRIES_A_POSTING);
            let Some((index, versions)) = writer.zip(self.accounts.get_mut(account as usize))
            else {
                verdict.report(Promise::ExactlyOnce, "nobody sent this entry".into(), &[&row]);
                return None;
            };
            let (sent, last) = (&mut self.sent[index], versions[versions.len() - 1]);
            let due = (versions.len() as i64, last.balance + amount);
            if (version, balance) != due || balance < 0 {
                let what = format!("{row:?} should have the version and balance {due:?}");
                verdict.report(Promise::StrictlySerializable, what, &[sent.aside]);
                return None;
            }
            sent.entries.push(row);
            let since = last.since.max(sent.aside.start);
            versions.push(Version { writer, balance, since, until: Micros::MAX });
        }
        self.sent.iter_mut().for_each(|sent| sent.entries.sort_by_key(|row| row[1]));
        accounts.sort();
        for (account, versions) in (0..).zip(&mut self.accounts) {
            let last = versions.len() - 1;
            let due = [0, 0, account, last as i64, 0, versions[last].balance];
            let found = accounts.get(account as usize);
            if found != Some(&due) {
                let what = format!("an account is {found:?}, and its entries make it {due:?}");
                verdict.report(Promise::AllOrNothing, what, &[&account]);
            }
            for version in (1..=last).rev() {
                let end = versions[version].writer.and_then(|index| self.sent[index].end());
                versions[version - 1].until =
                    versions[version].until.min(end.unwrap_or(Micros::MAX));
            }
        }
        Some(())
    }

    fn find_requests(&mut self, verdict: &mut Verdict) {
        for sent in self.sent.iter().filter(|sent| !sent.entries.is_empty()) {
            for (_, payment) in sent.posting.numbered() {
                if let Some(first) = self.requests.insert(payment.request, sent.aside) {
                    let what = "a request was paid twice".into();
                    verdict.report(Promise::ExactlyOnce, what, &[first, sent.aside]);
                }
            }
        }
    }

    fn check_posting(&self, sent: &Sent, verdict: &mut Verdict) {
        let Sent { aside, entries, .. } = sent;
        let is_saved = !entries.is_empty();
        let versions: Vec<_> = entries.iter().map(|row| row[3].to_string()).collect();
        let breaches = [
            (aside.acknowledged() && !is_saved, Promise::NothingLost, "a posting is gone"),
            (is_saved && aside.refusal().is_some(), Promise::RefusedNeverSaved, "it was refused"),
            (is_saved && !sent.is_whole(), Promise::AllOrNothing, "these are not its entries"),
            (
                is_saved && aside.acknowledged() && aside.answer != versions.join(","),
                Promise::StrictlySerializable,
                "a posting was told of versions that it did not make",
            ),
            (
                !self.is_honest(sent),
                Promise::ErrorsAreTrue,
                "a posting's error was never true during its request",
            ),
        ];
        for (_, promise, what) in breaches.into_iter().filter(|breach| breach.0) {
            verdict.report(promise, format!("{what}: {entries:?}"), &[aside]);
        }
        verdict.count(match aside.refusal() {
            None if aside.acknowledged() => "postings acknowledged",
            None if is_saved => "postings of unknown outcome that committed",
            Some(CANCELED) => "postings canceled or timed out",
            Some(DUPLICATE_KEY) => "postings refused as duplicates",
            Some(EXCEPTION) => "postings refused by a guard",
            _ => "postings that failed otherwise",
        });
    }

    fn is_honest(&self, Sent { posting, aside, .. }: &Sent) -> bool {
        let payments: Vec<_> = posting.numbered().collect();
        if aside.refusal() == Some(DUPLICATE_KEY) {
            return payments.iter().enumerate().any(|(i, (_, payment))| {
                payments[..i].iter().any(|(_, earlier)| earlier.request == payment.request)
                    || self.requests.get(&payment.request).is_some_and(|it| it.start <= aside.end)
            });
        }
        let Some(message) = aside.outcome.message(EXCEPTION) else { return true };
        let quoted = message.strip_prefix(OVERDRAWN).and_then(rows::<3>);
        let Some(&[[entry, mut version, balance]]) = quoted.as_deref() else {
            return message == NO_ACCOUNT && payments.iter().any(|(_, it)| it.to == ACCOUNTS);
        };
        let Some(failed) = payments.iter().position(|&(debit, _)| debit == entry) else {
            return false;
        };
        // It quotes its own earlier payments too. A sweep's amount is known only if it is saved.
        let (account, mut before) = (payments[failed].1.from, Some(balance));
        for (_, earlier) in &payments[..failed] {
            if account == earlier.from || account == earlier.to {
                let change = if account == earlier.to { earlier.amount } else { -earlier.amount };
                before = before.filter(|_| change != 0).map(|balance| balance - change);
                version -= 1;
            }
        }
        balance < payments[failed].1.amount
            && self.accounts[account as usize].get(version as usize).is_some_and(|seen| {
                before.is_none_or(|balance| balance == seen.balance)
                    && seen.since <= aside.end
                    && seen.until >= aside.start
            })
    }

    fn check_order(&self, asides: &[Aside], verdict: &mut Verdict) {
        let is_read = |it: &&Aside| matches!(it.act, Act::Inspect { .. }) && it.acknowledged();
        let postings = self.sent.iter().map(|sent| sent.aside);
        let nodes: Vec<_> = postings.chain(asides.iter().filter(is_read)).collect();
        let mut graph =
            Graph::new(nodes.iter().map(|it| (it.start, it.acknowledged().then_some(it.end))));
        for (account, versions) in (0..).zip(&self.accounts) {
            let writers: Vec<_> = versions.iter().filter_map(|version| version.writer).collect();
            for pair in writers.windows(2) {
                graph.order(pair[0], pair[1], Reason::SeenBy(Place::Account(account)));
            }
        }
        for (node, read) in nodes.iter().enumerate().skip(self.sent.len()) {
            verdict.count("reads of the ledger ordered");
            if self.order_read(node, read, &mut graph).is_none() {
                let what = "the ledger was never so".into();
                verdict.report(Promise::StrictlySerializable, what, &[read]);
            }
        }
        for cycle in graph.cycles() {
            let witnesses: Vec<_> = cycle.iter().map(|&(node, _)| nodes[node]).collect();
            let hops: String = cycle.iter().map(|(_, why)| format!(" {why}")).collect();
            let what = format!("each must precede the next:{hops}");
            verdict.report(Promise::StrictlySerializable, what, &witnesses);
        }
    }

    /// None if it shows something that no posting saved, or a part of a posting.
    fn order_read(&self, node: usize, read: &Aside, graph: &mut Graph) -> Option<()> {
        let Act::Inspect { account, first } = read.act else { return None };
        let mut found: Vec<Row> = rows(&read.answer)?;
        found.sort();
        let (&[0, 0, _, version, 0, balance], mut entries) = found.split_first()? else {
            return None;
        };
        let (seen, later) =
            self.accounts[account as usize].get(version as usize..)?.split_first()?;
        if let Some(writer) = seen.writer {
            graph.order(writer, node, Reason::SeenBy(Place::Account(account)));
        }
        if let Some(writer) = later.first().and_then(|next| next.writer) {
            graph.order(node, writer, Reason::Missed(Place::Account(account)));
        }
        for id in first..first + INSPECTED {
            let Some(writer) = self.index_of(id) else { continue };
            let mut due = self.sent[writer].entries.clone();
            due.retain(|&[key, entry, ..]| key == entry);
            match entries.strip_prefix(&due[..]) {
                _ if due.is_empty() => {}
                Some(rest) => {
                    entries = rest;
                    graph.order(writer, node, Reason::SeenBy(Place::Posting(id)));
                }
                None => graph.order(node, writer, Reason::Missed(Place::Posting(id))),
            }
        }
        (entries.is_empty() && seen.balance == balance).then_some(())
    }
}

impl Sent<'_> {
    fn end(&self) -> Option<Micros> {
        self.aside.acknowledged().then_some(self.aside.end)
    }

    fn is_whole(&self) -> bool {
        self.entries.len() == 2 * self.posting.numbered().count()
            && self.posting.numbered().zip(self.entries.chunks(2)).all(|((entry, it), pair)| {
                let before = pair[0][5] - pair[0][4];
                let amount = if it.amount == 0 { before / 4 } else { it.amount };
                let found = pair.iter().map(|row| [row[1], row[2], row[4]]);
                found.eq([[entry, it.from, -amount], [entry + 1, it.to, amount]])
            })
    }
}
