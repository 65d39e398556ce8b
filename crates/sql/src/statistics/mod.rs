//! What one shard has seen of each statement, for `pg_stat_statements` and the console.
//!
//! A client's statement is timed at its gateway, and charged for its partitions, reruns and lock waits
//! where it runs. A function's statements are counted where they run. Reading the clock for each of
//! those would cost a payment too much, so only a sample of them is timed.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
pub use shardline_transaction::replication::Histogram;
use shardline_transaction::{Account, Costs};
use xxhash_rust::xxh3::xxh3_64;

use crate::catalog::Oid;
use crate::execute::Run;
use crate::job::CopyPiece;
use crate::parse::{Bookmark, redacted};
use crate::script::Entry;
use crate::{Reply, Script};

/// Beyond it, the tenth that have taken the least time are forgotten.
const MOST_TALLIES: usize = 1000;
/// A function's statement is timed in its first so many calls, and then in one of so many.
const ALWAYS_TIMED: u64 = 100;
const CALLS_PER_SAMPLE: u64 = 31;
/// A call's part in the recent rates fades by a factor of e in this long.
const MEMORY: Duration = Duration::from_secs(30);
/// What is left of one call when its statement is no longer recent.
const FAINTEST: f64 = 0.0001;

/// Since cluster version 4.
#[derive(Clone, Copy, Deserialize, Eq, Hash, PartialEq, Serialize)]
pub struct StatementKey {
    /// A hash of its text without constants.
    pub id: u64,
    pub(crate) role: Oid,
    pub(crate) database: Oid,
    pub is_top_level: bool,
}

#[derive(Default)]
pub struct Statistics {
    tallies: RefCell<Vec<Rc<Tally>>>,
    places: RefCell<FxHashMap<StatementKey, u32>>,
    /// The shard's uptime at the last `fade`, and the seconds that the recent counts are of.
    faded: Cell<(Duration, f64)>,
}

pub struct Tally {
    key: StatementKey,
    calls: Cell<u64>,
    errors: Cell<u64>,
    /// Of the calls that were timed.
    rows: Cell<u64>,
    pub(crate) account: Account,
    times: RefCell<Histogram>,
    /// Its calls, errors and seconds as of the last `fade`: in all, and with the older counting for less.
    faded: Cell<([f64; 3], [f64; 3])>,
    pub text: String,
}

/// What a client's statement has lately had each second.
pub struct StatementRates {
    pub id: u64,
    pub text: String,
    pub calls: f64,
    pub errors: f64,
    pub seconds: f64,
    /// Of all its calls, however old.
    pub longest: Duration,
}

/// The sums of some tallies. Since cluster version 4.
#[derive(Clone, Deserialize, Serialize)]
pub struct StatementTotals {
    pub key: StatementKey,
    pub text: String,
    pub calls: u64,
    pub errors: u64,
    pub rows: u64,
    pub costs: Costs,
    pub times: Histogram,
}

/// What a gateway has seen of statements that it has yet to record.
#[derive(Default)]
pub struct Effort {
    pub time: Duration,
    pub stoppage: Option<Stoppage>,
    /// Those of a `COPY`'s earlier pieces.
    rows: u64,
}

/// Whose error it is that a script was stopped from outside.
#[derive(Clone, Copy)]
pub enum Stoppage {
    OfAll,
    At(usize),
    /// Any of several statements may have been running.
    Unknown,
}

/// Times a function's statement until it is dropped.
pub(crate) struct Stopwatch {
    tally: Rc<Tally>,
    began: Instant,
    pub rows: u64,
}

impl Statistics {
    #[inline]
    pub(crate) fn tally(
        &self,
        bookmark: &Bookmark,
        text: &str,
        (role, database): (Oid, Oid),
        is_top_level: bool,
    ) -> Rc<Tally> {
        let (id, place) = bookmark.get();
        let key = StatementKey { id, role, database, is_top_level };
        let known = self.tallies.borrow().get(place as usize).filter(|it| it.key == key).cloned();
        known.unwrap_or_else(|| self.find(bookmark, text, key))
    }

    /// For a function's statement that begins now.
    #[inline(always)]
    pub(crate) fn count_call(
        &self,
        bookmark: &Bookmark,
        text: &str,
        (role, database): (Oid, Oid),
    ) -> Option<Box<Stopwatch>> {
        let (id, place) = bookmark.get();
        let key = || StatementKey { id, role, database, is_top_level: false };
        if let Some(tally) = self.tallies.borrow().get(place as usize).filter(|it| it.key == key())
        {
            return tally.sample();
        }
        self.find(bookmark, text, key()).sample()
    }

    #[cold]
    fn find(&self, bookmark: &Bookmark, text: &str, mut key: StatementKey) -> Rc<Tally> {
        let is_known = self.places.borrow().contains_key(&key);
        let text = (!is_known).then(|| shardline_fiber::unbroken(|| redacted(text)));
        key.id = text.as_ref().map_or(key.id, |text| xxh3_64(text.as_bytes()));
        let (tallies, places) = (&mut *self.tallies.borrow_mut(), &mut *self.places.borrow_mut());
        if tallies.len() >= MOST_TALLIES && !places.contains_key(&key) {
            tallies.sort_by_cached_key(|it| std::cmp::Reverse(it.weight()));
            tallies.truncate(MOST_TALLIES * 9 / 10);
            *places = tallies.iter().map(|it| it.key).zip(0..).collect();
        }
        let place = *places.entry(key).or_insert_with(|| {
            let (calls, errors, rows, account, times, faded) = Default::default();
            tallies.push(Rc::new(Tally {
                key,
                calls,
                errors,
                rows,
                account,
                times,
                faded,
                text: text.unwrap_or_default(),
            }));
            tallies.len() as u32 - 1
        });
        bookmark.set((key.id, place));
        tallies[place as usize].clone()
    }

    /// At its gateway. Statements that were sent together share their time equally.
    ///
    /// Returns those that `log_min_duration_statement` asks for: each one's text, and the time of all.
    #[inline]
    pub fn record(
        &self,
        script: &Script,
        reply: &Reply,
        effort: &mut Effort,
    ) -> Vec<(String, Duration)> {
        if let [Entry::Statement { piece: Some(CopyPiece::Early), .. }] = script.entries[..]
            && reply.error.is_none()
        {
            effort.rows += reply.outcomes.iter().map(|it| it.tag.count()).sum::<u64>();
            return Vec::new();
        }
        let Effort { time: took, stoppage, rows } = std::mem::take(effort);
        let reached = match stoppage {
            Some(Stoppage::Unknown) => return self.record_as_one(script, took),
            Some(Stoppage::OfAll) => usize::MAX,
            Some(Stoppage::At(number)) => number + 1,
            None => reply.outcomes.len() + 1,
        };
        let (settings, ran) = (&script.session.settings, script.len().min(reached));
        let each = if ran > 1 { took / ran as u32 } else { took };
        let mut slow = Vec::new();
        for (number, query) in script.queries(0).take(ran).enumerate() {
            let tally = self.tally(
                &query.source.bookmark,
                query.text(),
                (settings.role().id, settings.database),
                true,
            );
            let has_failed = matches!(stoppage, Some(Stoppage::OfAll))
                || number + 1 == ran && reply.error.is_some();
            let count = reply.outcomes.get(number).map_or(0, |it| rows + it.tag.count());
            tally.record(each, (!has_failed).then_some(count));
            if settings.log_min_duration.is_some_and(|least| took >= least) {
                slow.push((tally.text.clone(), took));
            }
        }
        slow
    }

    /// Counts an error under the text of all a script's statements, so that none is blamed for another's.
    #[cold]
    fn record_as_one(&self, script: &Script, took: Duration) -> Vec<(String, Duration)> {
        let texts = shardline_fiber::unbroken(|| {
            Vec::from_iter(script.queries(0).map(|it| redacted(it.text())))
        });
        let settings = &script.session.settings;
        let owner = (settings.role().id, settings.database);
        let tally = self.tally(&Bookmark::default(), &texts.join("; "), owner, true);
        tally.record(took, None);
        let is_slow = settings.log_min_duration.is_some_and(|least| took >= least);
        Vec::from_iter(is_slow.then(|| (tally.text.clone(), took)))
    }

    pub fn totals(&self) -> Vec<StatementTotals> {
        self.tallies.borrow().iter().map(|it| it.totals()).collect()
    }

    /// Adds the calls since the last time to the recent counts. It must be called every few seconds.
    pub fn fade(&self, uptime: Duration) {
        let (last, span) = self.faded.get();
        let passed = uptime.saturating_sub(last).as_secs_f64();
        let kept = (-passed / MEMORY.as_secs_f64()).exp();
        self.faded.set((uptime, span * kept + passed));
        for tally in self.tallies.borrow().iter().filter(|it| it.key.is_top_level) {
            let seconds = tally.times.borrow().sum().as_secs_f64();
            let all = [tally.calls.get() as f64, tally.errors.get() as f64, seconds];
            let (before, recent) = tally.faded.get();
            tally
                .faded
                .set((all, std::array::from_fn(|it| recent[it] * kept + all[it] - before[it])));
        }
    }

    /// Those of the clients' statements that have lately taken the most time.
    pub fn costliest(&self, most: usize, uptime: Duration) -> Vec<StatementRates> {
        self.fade(uptime);
        let (tallies, span) = (self.tallies.borrow(), self.faded.get().1.max(0.001));
        let mut recent = Vec::from_iter(tallies.iter().map(|it| (it, it.faded.get().1)));
        recent.retain(|(_, [calls, ..])| *calls > FAINTEST);
        recent.sort_by(|(_, [.., one]), (_, [.., other])| other.total_cmp(one));
        let rates = recent.into_iter().take(most).map(|(tally, counts)| {
            let (times, [calls, errors, seconds]) =
                (tally.times.borrow(), counts.map(|it| it / span));
            let longest = times.quantile(1.0).min(times.sum());
            StatementRates {
                id: tally.key.id,
                text: tally.text.clone(),
                calls,
                errors,
                seconds,
                longest,
            }
        });
        rates.collect()
    }

    pub(crate) fn reset(&self) {
        self.tallies.take();
        self.places.take();
    }
}

impl Run {
    #[inline(always)]
    pub(crate) fn tally(&self, bookmark: &Bookmark, text: &str, is_top_level: bool) -> Rc<Tally> {
        let who = (self.current_role(), self.session.assigned().current.database);
        self.engine.statistics().tally(bookmark, text, who, is_top_level)
    }
}

impl Tally {
    /// With no count of rows if it has failed.
    #[inline]
    pub(crate) fn record(&self, took: Duration, rows: Option<u64>) {
        self.calls.update(|it| it + 1);
        self.errors.update(|it| it + u64::from(rows.is_none()));
        self.add_sample(took, rows.unwrap_or(0));
    }

    #[inline]
    fn add_sample(&self, took: Duration, rows: u64) {
        self.rows.update(|it| it + rows);
        self.times.borrow_mut().record(took);
    }

    /// Counts a call that begins now.
    #[inline(always)]
    fn sample(self: &Rc<Self>) -> Option<Box<Stopwatch>> {
        let calls = self.calls.replace(self.calls.get() + 1);
        (calls < ALWAYS_TIMED || calls.is_multiple_of(CALLS_PER_SAMPLE)).then(|| self.time())
    }

    #[cold]
    fn time(self: &Rc<Self>) -> Box<Stopwatch> {
        Box::new(Stopwatch { tally: self.clone(), began: Instant::now(), rows: 0 })
    }

    /// A shard that only runs a statement has no time for it, so each partition counts as some.
    fn weight(&self) -> u128 {
        self.times.borrow().sum().as_micros()
            + 100 * u128::from(self.calls.get() + self.account.get().partitions)
    }

    fn totals(&self) -> StatementTotals {
        let (calls, times) = (self.calls.get(), self.times.borrow());
        let scale = calls as f64 / times.count().max(1) as f64;
        StatementTotals {
            key: self.key,
            text: self.text.clone(),
            calls,
            errors: self.errors.get(),
            rows: (self.rows.get() as f64 * scale).round() as u64,
            costs: self.account.get(),
            times: times.scaled(scale),
        }
    }
}

impl Drop for Stopwatch {
    fn drop(&mut self) {
        self.tally.add_sample(self.began.elapsed(), self.rows);
    }
}

impl StatementTotals {
    pub fn add(&mut self, other: &StatementTotals) {
        self.calls += other.calls;
        self.errors += other.errors;
        self.rows += other.rows;
        self.costs = self.costs + other.costs;
        self.times.add(&other.times);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stream_of_new_statements_does_not_push_out_a_costly_one() {
        let (statistics, bookmark, who) =
            (Statistics::default(), Bookmark::default(), (Oid(10), Oid(1)));
        for number in 0..3 * MOST_TALLIES {
            statistics
                .tally(&bookmark, "SELECT pay(1)", who, true)
                .record(Duration::from_millis(1), Some(1));
            let other = format!("SELECT * FROM t{number}");
            statistics
                .tally(&Bookmark::default(), &other, who, true)
                .record(Duration::from_millis(2), None);
        }
        assert!(statistics.totals().len() <= MOST_TALLIES);
        let first = &statistics.costliest(1, Duration::from_secs(1))[0];
        assert_eq!(
            (first.text.as_str(), first.calls),
            ("SELECT pay($1)", 3.0 * MOST_TALLIES as f64)
        );
    }

    #[test]
    fn a_new_statement_comes_before_one_that_was_costlier_long_ago() {
        let (statistics, who) = (Statistics::default(), (Oid(10), Oid(1)));
        for (text, seconds, uptime) in [("SELECT old", 20, 30), ("SELECT new", 1, 200)] {
            let tally = statistics.tally(&Bookmark::default(), text, who, true);
            tally.record(Duration::from_secs(seconds), Some(1));
            assert_eq!(statistics.costliest(1, Duration::from_secs(uptime))[0].text, text);
        }
    }
}
