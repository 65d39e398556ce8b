//! The lists. A row's last contents give its versions in order: version `n` holds the first `n`
//! tokens. Version 0 of a row that is born is its absence; a row that dies has absence as its last.
//! Every read then has one version, so it follows one writer and precedes the next.

use std::collections::{BTreeMap, HashMap};

use super::graph::{Place, Reason};
use super::{Inquiry, Promise};
use crate::history::{Answer, Micros, Transaction};
use crate::statements::{COMPLAINT, DUPLICATE_KEY, EXCEPTION, NO_ROW, NOTICE, SLOTS, Step, Verb};

/// Shelf and slot.
type Row = (i64, i64);
type Token = i64;
/// `None` if the row is absent.
type Contents = Option<Vec<Token>>;

fn dies(row: Row) -> bool {
    row.1 % 2 == 1
}

/// What one step did to one row.
enum Access {
    Saw(Contents),
    /// `certain` is false if the row may have been absent, for all that the client heard.
    Wrote {
        token: Token,
        certain: bool,
    },
    Deleted(Vec<Token>),
    MayHaveDeleted,
}

#[derive(Default)]
struct Past {
    tokens: Vec<Token>,
    /// The writer of each version after 0.
    writers: Vec<Option<usize>>,
    dead: bool,
    /// Nobody heard what the row held when it died, so `tokens` may lack the last few.
    end_unseen: bool,
}

impl Past {
    fn version(&self, row: Row, contents: &Contents) -> Option<usize> {
        match contents {
            None if dies(row) => self.dead.then_some(self.tokens.len() + 1),
            None => Some(0),
            Some(seen) => (self.tokens.starts_with(seen) && (dies(row) || !seen.is_empty()))
                .then_some(seen.len()),
        }
    }

    fn writer(&self, version: usize) -> Option<usize> {
        *self.writers.get(version.checked_sub(1)?)?
    }
}

pub struct Lists {
    /// By transaction, in the order of its steps.
    accesses: Vec<Vec<(Row, Access)>>,
    pasts: HashMap<Row, Past>,
}

/// Works out each row's past, and marks the transactions that appear in one.
pub fn trace(inquiry: &mut Inquiry) -> Lists {
    let history = inquiry.history;
    let mut accesses = Vec::new();
    for (index, transaction) in history.transactions.iter().enumerate() {
        accesses.push(accesses_of(transaction).unwrap_or_else(|| {
            inquiry.report(Promise::StrictlySerializable, "an impossible answer".into(), &[index]);
            Vec::new()
        }));
    }
    let mut by_row: BTreeMap<Row, Vec<(usize, &Access)>> = BTreeMap::from([(NOTICE, Vec::new())]);
    for shelf in 0..history.stock.shelves {
        by_row.extend((0..SLOTS).map(|slot| ((shelf, slot), Vec::new())));
    }
    for (index, accesses) in accesses.iter().enumerate() {
        accesses.iter().for_each(|(row, one)| by_row.entry(*row).or_default().push((index, one)));
    }
    let mut closing = HashMap::new();
    for (shelf, slot, items) in &history.closing.lists {
        let row = (*shelf, *slot);
        let fresh = tokens(items).is_some_and(|tokens| closing.insert(row, tokens).is_none());
        if !fresh || !by_row.contains_key(&row) {
            inquiry.report(Promise::ExactlyOnce, format!("a stray row {row:?}: {items}"), &[]);
        }
    }
    let pasts =
        by_row.iter().map(|(&row, all)| (row, past(inquiry, row, closing.remove(&row), all)));
    Lists { pasts: pasts.collect(), accesses }
}

fn past(inquiry: &mut Inquiry, row: Row, closing: Contents, accesses: &[(usize, &Access)]) -> Past {
    let (mut authors, mut deleters, mut suspects) = (HashMap::new(), Vec::new(), Vec::new());
    let mut longest: &[Token] = &[];
    for &(index, access) in accesses {
        match access {
            Access::Wrote { token, .. } => drop(authors.insert(*token, index)),
            Access::Deleted(seen) => deleters.push((index, seen)),
            Access::MayHaveDeleted => suspects.push(inquiry.transaction(index).start),
            Access::Saw(Some(seen)) if seen.len() > longest.len() => longest = seen,
            Access::Saw(_) => {}
        }
    }
    let dead = dies(row) && closing.is_none();
    if deleters.len() > usize::from(dead) {
        let witnesses: Vec<_> = deleters.iter().map(|&(index, _)| index).collect();
        inquiry.report(
            Promise::NothingLost,
            format!("row {row:?} outlived its deletion"),
            &witnesses,
        );
    }
    let (tokens, killer) = match (closing, deleters.first()) {
        (Some(tokens), _) => (tokens, None),
        (None, _) if !dead => (Vec::new(), None),
        (None, Some(&(index, seen))) => (seen.clone(), Some(index)),
        (None, None) => {
            if suspects.is_empty() {
                inquiry.report(
                    Promise::NothingLost,
                    format!("row {row:?} is gone, undeleted"),
                    &[],
                );
            }
            let start = suspects.iter().min();
            (longest.to_vec(), start.map(|&start| inquiry.graph.add_nameless(start)))
        }
    };
    let mut writers = Vec::new();
    for token in &tokens {
        let author = authors.remove(token);
        match author {
            Some(index) => inquiry.left_trace[index] = true,
            None => {
                let what =
                    format!("row {row:?} holds {token} more often than it was sent: {tokens:?}");
                inquiry.report(Promise::ExactlyOnce, what, &[]);
            }
        }
        writers.push(author);
    }
    writers.extend(dead.then_some(killer));
    Past { tokens, writers, dead, end_unseen: dead && deleters.is_empty() }
}

impl Lists {
    pub fn check(&self, inquiry: &mut Inquiry) {
        // For each row, the versions that clients knew of, and since when.
        let mut known: HashMap<Row, Vec<(usize, Micros)>> = HashMap::new();
        for index in 0..self.accesses.len() {
            if inquiry.committed(index) {
                let deadline = inquiry.transaction(index).deadline();
                for (row, version) in self.place(inquiry, index) {
                    known.entry(row).or_default().push((version, deadline));
                }
            }
        }
        (0..self.accesses.len()).for_each(|index| self.check_error(inquiry, index, &known));
    }

    /// Orders a committed transaction among the writers of its rows. Returns the versions it left.
    fn place(&self, inquiry: &mut Inquiry, index: usize) -> HashMap<Row, usize> {
        let mut left = HashMap::new();
        for (row, access) in &self.accesses[index] {
            let Some((found, leaves)) = self.versions(inquiry, index, *row, access) else {
                continue;
            };
            inquiry.verdict.count("reads and writes of lists ordered");
            if left.insert(*row, leaves).is_some_and(|before| before != found) {
                let what = format!("row {row:?} changed under a transaction");
                inquiry.report(Promise::StrictlySerializable, what, &[index]);
            }
            let (past, place) = (&self.pasts[row], Place::List(row.0, row.1));
            if let Some(writer) = past.writer(found) {
                inquiry.graph.order(writer, index, Reason::SeenBy(place));
            }
            if let Some(writer) = past.writer(found + 1) {
                inquiry.graph.order(index, writer, Reason::Missed(place));
            }
        }
        left
    }

    /// The version that an access found, and the one that it left.
    fn versions(
        &self,
        inquiry: &mut Inquiry,
        index: usize,
        row: Row,
        access: &Access,
    ) -> Option<(usize, usize)> {
        let past = &self.pasts[&row];
        let mut read = |contents: &Contents| {
            let version = past.version(row, contents);
            if version.is_none() {
                let what =
                    format!("row {row:?} was read as {contents:?}, but ended as {:?}", past.tokens);
                inquiry.report(Promise::NothingLost, what, &[index]);
            }
            version
        };
        match access {
            Access::Saw(contents) => read(contents).map(|version| (version, version)),
            Access::Deleted(seen) => {
                read(&Some(seen.clone())).map(|version| (version, version + 1))
            }
            Access::MayHaveDeleted => None,
            Access::Wrote { token, certain } => {
                if let Some(position) = past.tokens.iter().position(|other| other == token) {
                    return Some((position, position + 1));
                }
                if past.end_unseen {
                    return None;
                }
                let absent = past.version(row, &None).filter(|_| !certain);
                if absent.is_none() {
                    inquiry.report_missing(index, format!("token {token} of row {row:?}"));
                }
                absent.map(|version| (version, version))
            }
        }
    }

    /// A duplicate key says that a row exists, and a complaint quotes one. That version must have
    /// been written before the request ended, and not known to be outdated when it began.
    fn check_error(
        &self,
        inquiry: &mut Inquiry,
        index: usize,
        known: &HashMap<Row, Vec<(usize, Micros)>>,
    ) {
        let transaction = inquiry.transaction(index);
        let Some(position) = transaction.steps.iter().position(|step| step.0.can_fail()) else {
            return;
        };
        let Step(verb, arguments) = &transaction.steps[position];
        let row = (arguments[0], arguments[1]);
        let quote =
            transaction.refused_with(EXCEPTION).and_then(|text| text.strip_prefix(COMPLAINT));
        let upserts_row = |step: &Step| step.0 == Verb::Upsert && writes(step, row);
        let (version, must_be_latest) = match (verb, quote) {
            // The transaction's own upsert made the row exist, whatever others could see.
            (Verb::Insert, _) if transaction.steps[..position].iter().any(upserts_row) => return,
            (Verb::Insert, _) if transaction.refused_with(DUPLICATE_KEY).is_some() => {
                (Some(1).filter(|_| !self.pasts[&row].tokens.is_empty()), false)
            }
            (Verb::Complain, Some(quote)) => {
                let past = &self.pasts[&row];
                let quotes_own_write =
                    transaction.steps[..position].iter().any(|step| writes(step, row));
                if quotes_own_write || past.end_unseen {
                    return;
                }
                let contents = if quote == NO_ROW { Some(None) } else { tokens(quote).map(Some) };
                (contents.and_then(|contents| past.version(row, &contents)), true)
            }
            _ => return,
        };
        inquiry.verdict.count("errors about lists verified");
        let was_true = version.is_some_and(|version| {
            let writer = self.pasts[&row].writer(version);
            let premature = writer.is_some_and(|w| inquiry.transaction(w).start > transaction.end);
            let mut known = known.get(&row).into_iter().flatten();
            let outdated =
                known.any(|&(newer, since)| newer > version && since < transaction.start);
            !(premature || must_be_latest && outdated)
        });
        if !was_true {
            let what = format!("an error was untrue of row {row:?}: {:?}", self.pasts[&row].tokens);
            inquiry.report(Promise::ErrorsAreTrue, what, &[index]);
        }
    }
}

fn writes(Step(verb, arguments): &Step, row: Row) -> bool {
    match (verb, &arguments[..]) {
        (Verb::Append | Verb::Upsert | Verb::Delete, &[shelf, slot, ..]) => (shelf, slot) == row,
        (Verb::AppendTwice, &[one, other, slot, _]) => [(one, slot), (other, slot)].contains(&row),
        _ => false,
    }
}

fn tokens(items: &str) -> Option<Vec<Token>> {
    items.split_whitespace().map(|token| token.parse().ok()).collect()
}

/// `None` if an answer does not fit its question.
fn accesses_of(transaction: &Transaction) -> Option<Vec<(Row, Access)>> {
    let mut all = Vec::new();
    for (position, Step(verb, arguments)) in transaction.steps.iter().enumerate() {
        let answer = transaction.answers.get(position);
        let append = |token, found: Option<bool>| match found {
            Some(false) => Access::Saw(None),
            _ => Access::Wrote { token, certain: found.is_some() },
        };
        match (verb, &arguments[..], answer) {
            (Verb::Read | Verb::ReadByLabel, &[shelf, slot], Some(answer)) => {
                all.push(((shelf, slot), Access::Saw(contents(answer)?)));
            }
            (Verb::ReadShelf, &[shelf, first, last], Some(answer)) => {
                all.extend(range((first..=last).map(|slot| (shelf, slot)), answer)?);
            }
            (Verb::ReadShelves, &[first, last], Some(answer)) => {
                let rows =
                    (first..=last).flat_map(|shelf| (0..SLOTS).map(move |slot| (shelf, slot)));
                all.extend(range(rows, answer)?);
            }
            (Verb::Insert, &[shelf, slot, token], _) => {
                all.extend(answer.map(|_| ((shelf, slot), Access::Saw(None))));
                all.push(((shelf, slot), append(token, Some(true))));
            }
            (Verb::Append, &[shelf, slot, token], _) => {
                let found = match answer {
                    Some(answer) => Some(contents(answer)?.is_some()),
                    None => None,
                };
                all.push(((shelf, slot), append(token, found)));
            }
            (Verb::AppendTwice, &[one, other, slot, token], _) => {
                for shelf in [one, other] {
                    let found = answer.map(|shelves| shelves.contains(&shelf.to_string()));
                    all.push(((shelf, slot), append(token, found)));
                }
            }
            (Verb::Delete, &[shelf, slot], Some(answer)) => {
                all.push((
                    (shelf, slot),
                    contents(answer)?.map_or(Access::Saw(None), Access::Deleted),
                ));
            }
            (Verb::Delete, &[shelf, slot], None) if !transaction.refused() => {
                all.push(((shelf, slot), Access::MayHaveDeleted));
            }
            (Verb::Upsert, &[shelf, slot, token], _) => {
                all.push(((shelf, slot), append(token, Some(true))))
            }
            (Verb::ReadNotice, _, Some(answer)) => {
                all.push((NOTICE, Access::Saw(contents(answer)?)))
            }
            (Verb::AppendNotice, &[token], _) => all.push((NOTICE, append(token, Some(true)))),
            (Verb::Complain, _, Some(_)) => return None,
            _ => {}
        }
    }
    Some(all)
}

fn contents(answer: &Answer) -> Option<Contents> {
    match &answer[..] {
        [] => Some(None),
        [items] => tokens(items).map(Some),
        _ => None,
    }
}

/// A range read sees every row in the range, the absent ones too.
fn range(rows: impl Iterator<Item = Row>, answer: &Answer) -> Option<Vec<(Row, Access)>> {
    let mut seen: BTreeMap<Row, Contents> = rows.map(|row| (row, None)).collect();
    for line in answer {
        let [shelf, slot, items] = line.split(',').collect::<Vec<_>>()[..] else { return None };
        let contents = seen.get_mut(&(shelf.parse().ok()?, slot.parse().ok()?))?;
        if contents.replace(tokens(items)?).is_some() {
            return None;
        }
    }
    Some(seen.into_iter().map(|(row, contents)| (row, Access::Saw(contents))).collect())
}
