//! Checking a workload's answers: its books balance, and it holds what it acknowledged.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail};
use shardline_client::RetryingConnection;

use crate::tally::Tally;
use crate::workload::Workload;

/// The answer to a workload's `stored` query.
pub type Stored = BTreeMap<String, i64>;

pub async fn stored(server: &mut RetryingConnection, workload: &Workload) -> Result<Stored> {
    let rows = server.query(&workload.stored).await.context("could not count what is stored")?;
    let lines = rows.into_iter().map(|row| match &row[..] {
        [name, number] => Ok((name.clone(), number.parse()?)),
        _ => bail!("the `stored` query must return a name and a number"),
    });
    lines.collect()
}

/// Runs the workload's checks, and returns a line for each thing that is wrong.
pub async fn audit(server: &mut RetryingConnection, workload: &Workload) -> Result<Vec<String>> {
    let mut wrong = Vec::new();
    for check in &workload.checks {
        let rows = server.query(check).await.context("could not check the invariants")?;
        wrong.extend(rows.iter().map(|row| row.join(": ")));
    }
    Ok(wrong)
}

/// Compares what a run added to the database with what its clients were told.
pub fn reconcile(
    workload: &Workload,
    tally: &Tally,
    before: &Stored,
    after: &Stored,
) -> Vec<String> {
    // For each name: the least that must have been added, and how much more may have been.
    let mut bounds = BTreeMap::<&str, (i64, i64)>::new();
    for (script, outcomes) in workload.scripts.iter().zip(&tally.scripts) {
        if let Some(name) = &script.traits.stores {
            let (least, slack) = bounds.entry(name).or_default();
            *least += outcomes.acknowledged as i64;
            *slack = slack.saturating_add(outcomes.unknown as i64);
        }
        if let Some(name) = &script.traits.sums {
            let (least, slack) = bounds.entry(name).or_default();
            *least += outcomes.sum;
            // A commit whose reply was lost added an amount that no client heard.
            if outcomes.unknown + outcomes.resolved > 0 {
                *slack = i64::MAX;
            }
        }
    }
    let count = |stored: &Stored, name| stored.get(name).copied().unwrap_or(0);
    let mismatches = bounds.into_iter().filter_map(|(name, (least, slack))| {
        let added = count(after, name) - count(before, name);
        let right = (0..=slack).contains(&(added - least));
        (!right).then(|| format!("{name}: {least} acknowledged, {added} stored"))
    });
    mismatches.collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::Choice;

    #[test]
    fn only_unknown_outcomes_may_be_stored_beyond_the_acknowledged() {
        let choice = Choice { workload: "kestrel".into(), ..Choice::default() };
        let workload = Workload::open(&choice).unwrap();
        let mut tally = Tally::new(&workload);
        (tally.scripts[0].acknowledged, tally.scripts[0].unknown) = (10, 1);
        let taps = |count| Stored::from([("tap".to_owned(), count)]);
        let right = |after| reconcile(&workload, &tally, &taps(100), &taps(after)).is_empty();
        assert_eq!([109, 110, 111, 112].map(right), [false, true, true, false]);
    }
}
