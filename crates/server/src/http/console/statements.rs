//! The statements that have lately taken the most time. Each shard keeps their rates, watched or not.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::node::Shard;

/// Of each shard's.
const MOST_REPORTED: usize = 100;
const MOST_SHOWN: usize = 100;
const LONGEST_TEXT: usize = 300;

/// By their texts.
pub type Rates = BTreeMap<String, Rate>;

/// A second's.
#[derive(Clone, Copy, Default, Deserialize, Serialize)]
pub struct Rate {
    calls: f64,
    errors: f64,
    millis: f64,
    /// It never fades, and is no sum.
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

pub fn rates_of(shard: &Shard) -> Rates {
    let all = shard.engine.statistics().costliest(MOST_REPORTED, shard.driver.uptime());
    let all = all.into_iter().map(|it| {
        let (millis, longest_ms) = (it.seconds * 1000.0, it.longest.as_secs_f64() * 1000.0);
        // With its `queryid`, since two may differ only in the rest.
        let text = match it.text.split_at(it.text.floor_char_boundary(LONGEST_TEXT)) {
            (whole, "") => whole.into(),
            (start, _) => format!("{start}… (queryid {})", it.id.cast_signed()),
        };
        (text, Rate { calls: it.calls, errors: it.errors, millis, longest_ms })
    });
    add(Rates::new(), all)
}

pub fn add(mut sums: Rates, more: impl IntoIterator<Item = (String, Rate)>) -> Rates {
    for (text, rate) in more {
        let sum = sums.entry(text).or_default();
        sum.calls += rate.calls;
        sum.errors += rate.errors;
        sum.millis += rate.millis;
        sum.longest_ms = sum.longest_ms.max(rate.longest_ms);
    }
    sums
}

pub fn costliest(rates: Rates) -> Vec<Statement> {
    let total = rates.values().map(|it| it.millis).sum::<f64>();
    let mut all = Vec::from_iter(rates.into_iter().filter(|(_, it)| it.millis > 0.0));
    all.sort_by(|one, other| other.1.millis.total_cmp(&one.1.millis));
    let shown = all.into_iter().take(MOST_SHOWN).map(|(text, it)| Statement {
        text,
        share: it.millis / total,
        calls_a_second: it.calls,
        errors_a_second: it.errors,
        mean_ms: it.millis / it.calls,
        longest_ms: it.longest_ms,
    });
    shown.collect()
}
