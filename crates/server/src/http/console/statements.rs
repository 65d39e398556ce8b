//! The statements that have lately taken the most time.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::node::Shard;

/// Of each shard's, by their time since it started.
const MOST_REPORTED: usize = 100;
const MOST_SHOWN: usize = 100;
const LONGEST_TEXT: usize = 300;
/// What a round has seen fades by a factor of e in this long.
const MEMORY_MS: f64 = 30_000.0;

/// By their texts, since a node started.
pub type Counts = BTreeMap<String, Count>;

#[derive(Clone, Copy, Default, Deserialize, Serialize)]
pub struct Count {
    calls: f64,
    errors: f64,
    millis: f64,
    /// It never fades, and is no sum.
    #[serde(default)]
    longest_ms: f64,
}

#[derive(Serialize)]
pub struct Statement {
    text: String,
    /// Of the time that all have taken.
    share: f64,
    calls_a_second: f64,
    errors_a_second: f64,
    mean_ms: f64,
    longest_ms: f64,
}

/// Sums over the last rounds, in which the older count for less.
#[derive(Default)]
pub struct Recent {
    counts: Counts,
    millis: f64,
}

impl Count {
    fn plus(self, factor: f64, other: Count) -> Count {
        let sum = |own: f64, its: f64| (own + factor * its).max(0.0);
        Count {
            calls: sum(self.calls, other.calls),
            errors: sum(self.errors, other.errors),
            millis: sum(self.millis, other.millis),
            longest_ms: self.longest_ms.max(other.longest_ms),
        }
    }
}

pub fn counts_of(shard: &Shard) -> Counts {
    let all = shard.engine.statistics().costliest(MOST_REPORTED).into_iter().map(|it| {
        let millis = it.times.sum().as_secs_f64() * 1000.0;
        let longest_ms = millis.min(it.times.quantile(1.0).as_secs_f64() * 1000.0);
        // With its `queryid`, since two may differ only in the rest.
        let text = match it.text.split_at(it.text.floor_char_boundary(LONGEST_TEXT)) {
            (whole, "") => whole.into(),
            (start, _) => format!("{start}… (queryid {})", it.key.id.cast_signed()),
        };
        (text, Count { calls: it.calls as f64, errors: it.errors as f64, millis, longest_ms })
    });
    add(Counts::new(), all)
}

pub fn add(mut sums: Counts, more: impl IntoIterator<Item = (String, Count)>) -> Counts {
    for (text, count) in more {
        let sum = sums.entry(text).or_default();
        *sum = sum.plus(1.0, count);
    }
    sums
}

impl Recent {
    pub fn begin_round(&mut self, after_ms: u64) {
        let kept = (-(after_ms as f64) / MEMORY_MS).exp();
        self.millis = self.millis * kept + after_ms as f64;
        self.counts.values_mut().for_each(|it| *it = Count::default().plus(kept, *it));
        self.counts.retain(|_, it| it.calls > 0.01);
    }

    pub fn see(&mut self, then: &Counts, now: &Counts) {
        let news = now.iter().map(|(text, count)| {
            (text, count.plus(-1.0, then.get(text).copied().unwrap_or_default()))
        });
        let news =
            news.filter(|(_, count)| count.calls > 0.0).map(|(text, count)| (text.clone(), count));
        self.counts = add(std::mem::take(&mut self.counts), news);
    }

    pub fn costliest(&self) -> Vec<Statement> {
        let (total, seconds) =
            (self.counts.values().map(|it| it.millis).sum::<f64>(), self.millis.max(1.0) / 1000.0);
        let mut all = Vec::from_iter(self.counts.iter().filter(|(_, it)| it.millis > 0.0));
        all.sort_by(|one, other| other.1.millis.total_cmp(&one.1.millis));
        let shown = all.into_iter().take(MOST_SHOWN).map(|(text, it)| Statement {
            text: text.clone(),
            share: it.millis / total,
            calls_a_second: it.calls / seconds,
            errors_a_second: it.errors / seconds,
            mean_ms: it.millis / it.calls,
            longest_ms: it.longest_ms,
        });
        shown.collect()
    }
}
