//! Checks the numbers that were drawn, by transactions that were then rolled back too.

use std::collections::BTreeMap;

use super::{Entry, History, Outcome};

/// No number is given twice. A draw gets a higher one than every draw that ended before it began,
/// and than every draw made under a lock that it has since taken.
pub fn check(history: &History) -> Result<(), String> {
    // A block reports its numbers again with each step, and the earliest report says the most.
    let mut draws: BTreeMap<u64, (usize, &Entry)> = BTreeMap::new();
    for entry in &history.entries {
        let (Outcome::Committed(report) | Outcome::Observed(report)) = &entry.outcome else {
            continue;
        };
        if !report.drawn.is_sorted() {
            return Err(format!("a transaction's numbers went back: {entry}"));
        } else if report.posted.iter().any(|(last, next)| next <= last) {
            return Err(format!("a ledger's numbers went back: {entry}"));
        }
        for (place, &number) in report.drawn.iter().enumerate() {
            let (known_place, known) = draws.entry(number).or_insert((place, entry));
            if (known.job.id, *known_place) != (entry.job.id, place) {
                return Err(format!("a number was given twice: {number} to {known} and {entry}"));
            } else if entry.ended < known.ended {
                *known = entry;
            }
        }
    }
    let mut starts = BTreeMap::new();
    for entry in &history.entries {
        starts.entry(entry.job.id).or_insert(entry.began);
    }
    let mut last_begun: Option<&Entry> = None;
    for (_, entry) in draws.into_values() {
        let lower = *last_begun.get_or_insert(entry);
        if entry.ended.is_some_and(|ended| ended < starts[&lower.job.id]) {
            return Err(format!("a later draw got a lower number: {lower} after {entry}"));
        } else if starts[&entry.job.id] > starts[&lower.job.id] {
            last_begun = Some(entry);
        }
    }
    Ok(())
}
