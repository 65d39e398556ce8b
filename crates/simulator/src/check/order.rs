//! Strict serializability, checked by its definition: searches for one order of the transactions
//! that respects real time and in which the [`Model`] sees just what each client saw.
//!
//! This is the search of Wing and Gong, with Lowe's memory of the states already tried. Unlike a
//! check for dependency cycles it needs no special case for ranges, absent rows, escrow or errors.
//! It stays fast because a transaction that changes nothing is placed as soon as it fits, and the
//! others are tried in the order in which they ran.

use std::collections::BTreeSet;
use std::fmt::Write;

use super::history::{Entry, Moment};
use super::model::{Mark, Model};
use crate::rng::{millis, seconds};
use crate::workload::program::{Seen, TxnId};

/// For a first search and a second. A history that needs more tries is reported, not passed.
const MAX_DEAD_ENDS: [usize; 2] = [200_000, 12_000_000];

/// Something that must have happened at one instant between two moments.
#[derive(Clone, Copy)]
pub struct Claimed<'a> {
    pub entry: &'a Entry,
    pub from: Moment,
    pub by: Moment,
    pub seen: &'a [Seen],
    /// If it changed anything, about when.
    pub wrote: Option<Moment>,
}

/// What is left to place: the transactions that may come next, and all from `later` on.
#[derive(Clone, Eq, Ord, PartialEq, PartialOrd)]
struct Frontier {
    open: Vec<usize>,
    later: usize,
}

struct Choice {
    frontier: Frontier,
    state: Mark,
    /// The writers not yet tried here, the likeliest last.
    untried: Vec<usize>,
}

struct NoOrder {
    gave_up: bool,
    stuck_at: String,
}

struct Search<'a> {
    claims: Vec<Claimed<'a>>,
    model: Model,
    /// The writers, if their order is given.
    fixed: &'a [TxnId],
}

/// Whether the readers fit in among the writers, when those run in this order.
pub fn check_order(claims: Vec<Claimed>, writers: &[TxnId]) -> Result<(), String> {
    search(claims, writers, usize::MAX).map_err(|it| it.stuck_at)
}

pub fn find_order(claims: Vec<Claimed>) -> Result<(), String> {
    // A transaction that waited out a fault may take effect over seconds, which lets a wrong guess go
    // on for long. An order that places each writer soon after it ran is proof enough, and quick.
    let is_explained_within = |slack, tries| {
        let mut narrowed = claims.clone();
        for claim in &mut narrowed {
            if let Some(ran) = claim.wrote.filter(|ran| (claim.from..claim.by).contains(ran)) {
                (claim.from, claim.by) = (ran, claim.by.min(Moment(ran.0 + slack, u64::MAX)));
            }
        }
        search(narrowed, &[], tries).is_ok()
    };
    let search_with = |tries| {
        let mut slacks = [millis(20), seconds(1), seconds(1000)].into_iter();
        match slacks.any(|slack| is_explained_within(slack, tries)) {
            true => Ok(()),
            false => search(claims.clone(), &[], tries),
        }
    };
    let [few, many] = MAX_DEAD_ENDS;
    let found = search_with(few).or_else(|it| if it.gave_up { search_with(many) } else { Err(it) });
    found.map_err(|NoOrder { gave_up, stuck_at }| {
        let searched = if gave_up { "no order tried" } else { "no order" };
        format!("{searched} explains the results; the best gets stuck at:{stuck_at}")
    })
}

fn search(mut claims: Vec<Claimed>, fixed: &[TxnId], tries: usize) -> Result<(), NoOrder> {
    claims.sort_by_key(|claim| claim.from);
    let mut search = Search { claims, model: Model::default(), fixed };
    let mut path = vec![search.choice(Frontier { open: Vec::new(), later: 0 }, 0)];
    let mut dead_ends = BTreeSet::new();
    let mut furthest = (0, String::new());
    while let Some(choice) = path.last_mut() {
        if choice.frontier.open.is_empty() {
            return Ok(());
        }
        search.model.return_to(choice.state);
        let Some(writer) = choice.untried.pop() else {
            let placed = choice.frontier.later - choice.frontier.open.len();
            if placed >= furthest.0 {
                furthest = (placed + 1, search.explain(&choice.frontier));
            }
            dead_ends.insert((search.model.digest(), choice.frontier.clone()));
            if dead_ends.len() > tries {
                break;
            }
            path.pop();
            continue;
        };
        if search.fits(writer) {
            let mut frontier = choice.frontier.clone();
            frontier.open.retain(|&other| other != writer);
            let next = search.choice(frontier, path.len());
            if !dead_ends.contains(&(search.model.digest(), next.frontier.clone())) {
                path.push(next);
            }
        }
    }
    Err(NoOrder { gave_up: !path.is_empty(), stuck_at: furthest.1 })
}

impl Search<'_> {
    fn fits(&mut self, index: usize) -> bool {
        self.model.run(&self.claims[index].entry.job) == self.claims[index].seen
    }

    /// Places every reader that fits, and lists the writers that could come next.
    fn choice(&mut self, mut frontier: Frontier, writers_placed: usize) -> Choice {
        let state = self.model.mark();
        let mut tried = 0;
        loop {
            while tried < frontier.open.len() {
                let index = frontier.open[tried];
                if self.claims[index].wrote.is_none() && self.fits(index) {
                    frontier.open.remove(tried);
                } else {
                    tried += 1;
                }
                self.model.return_to(state);
            }
            let first_end = frontier.open.iter().map(|&index| self.claims[index].by).min();
            match self.claims.get(frontier.later) {
                Some(next) if first_end.is_none_or(|end| next.from < end) => {
                    frontier.open.push(frontier.later);
                    frontier.later += 1;
                }
                _ => break,
            }
        }
        let mut untried = frontier.open.clone();
        untried.retain(|&index| self.claims[index].wrote.is_some());
        if let Some(&next) = self.fixed.get(writers_placed) {
            untried.retain(|&index| self.claims[index].entry.job.id == next);
        }
        untried.sort_by_key(|&index| std::cmp::Reverse(self.claims[index].wrote));
        Choice { frontier, state, untried }
    }

    fn explain(&mut self, frontier: &Frontier) -> String {
        let mut open = frontier.open.clone();
        open.sort_by_key(|&index| self.claims[index].by);
        let mut text = String::new();
        for index in open.into_iter().take(4) {
            let (Claimed { entry, seen, .. }, state) = (&self.claims[index], self.model.mark());
            let expected = self.model.run(&entry.job);
            self.model.return_to(state);
            let _ = write!(text, "\n  {entry}\n    saw      {seen:?}\n    expected {expected:?}");
        }
        text
    }
}
