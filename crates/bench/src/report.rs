//! What the benchmark prints: progress on standard error, then a table and one line of JSON.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use indicatif::HumanCount;
use serde_json::{Value, json};

use crate::record::Record;
use crate::tally::{Interval, Latencies};
use crate::variant::BESIDE;
use crate::workload::Workload;

const SLOW: Duration = Duration::from_millis(200);

/// Prints a line for the intervals that have ended since the last one.
#[derive(Default)]
pub struct Progress {
    shown: u64,
}

impl Progress {
    pub fn show(&mut self, workload: &Workload, record: &Record, elapsed: Duration) {
        let step = u64::from(record.interval_ms);
        let ended = elapsed.as_millis() as u64 / step;
        if (ended - self.shown) * step < 500 {
            return;
        }
        let mut recent = Interval::default();
        recent.groups.resize_with(workload.groups.len(), Latencies::default);
        record.tally.timeline.range(self.shown..ended).for_each(|(_, part)| recent.add(part));
        let rate = HumanCount(recent.groups[0].count() * 1000 / ((ended - self.shown) * step));
        let mut line = format!("{:4} s {:>9} tx/s   p99 ms:", elapsed.as_secs(), rate.to_string());
        for (name, latencies) in workload.groups.iter().zip(&recent.groups) {
            line += &format!("  {name} {:<7.2}", latencies.quantile_ms(0.99));
        }
        if recent.failed > 0 {
            line += &format!("  {} failed", recent.failed);
        }
        eprintln!("{}", line.trim_end());
        self.shown = ended;
    }
}

/// Prints the result, and writes it with its timeline to `path`. `wrong` is None when the books
/// have not been checked.
pub fn finish(
    workload: &Workload,
    record: &Record,
    wrong: Option<&[String]>,
    path: Option<&Path>,
) -> Result<()> {
    let tally = &record.tally;
    let mut groups = vec![Latencies::default(); workload.groups.len()];
    let mut kinds = serde_json::Map::new();
    println!(
        "\n{:18}{:>12}{:>10}{:>10}{:>10}{:>12}",
        "", "count", "p50 ms", "p99", "p99.9", "> 200 ms"
    );
    for (script, outcomes) in workload.scripts.iter().zip(&tally.scripts) {
        print_row(&script.name, &outcomes.latencies);
        kinds.insert(script.name.clone(), percentiles(&outcomes.latencies));
        script.groups.iter().for_each(|&group| groups[group].add(&outcomes.latencies));
    }
    println!();
    workload.groups.iter().zip(&groups).for_each(|(name, latencies)| print_row(name, latencies));
    println!();
    tally.errors.iter().for_each(|error| println!("FAILED {error}"));
    wrong.unwrap_or(&tally.wrong).iter().for_each(|line| println!("WRONG {line}"));

    let mut result = json!({
        "workload": workload.choice.workload,
        "rate": record.rate,
        "tps": (groups[0].count() as f64 / record.seconds).round() as u64,
    });
    if let Some(variant) = &workload.choice.variant {
        result["variant"] = json!(variant);
    }
    if let Some(beside) = workload.groups.iter().position(|group| group == BESIDE) {
        result["beside_done"] = groups[beside].count().into();
    }
    if let Some(lag) = &record.feed_lag {
        result["feed_lag_s"] = match lag {
            Ok(lag) => json!(lag.as_millis() as f64 / 1000.0),
            Err(why) => json!(format!("the slot was not read to its end: {why}")),
        };
    }
    add_groups(&mut result, workload, &groups, std::slice::from_ref(&tally.apart));
    let more = [
        ("client_retries", tally.total(|o| o.retries)),
        ("reconnects", tally.reconnects),
        ("resolved", tally.total(|o| o.resolved)),
        ("unknown", tally.total(|o| o.unknown)),
        ("unsent", tally.unsent),
        ("audits", record.audits),
        ("failed", tally.total(|o| o.refused + o.unknown)),
    ];
    more.into_iter().for_each(|(name, count)| result[name] = count.into());
    result["books"] = match wrong {
        Some([]) => "right",
        None if tally.wrong.is_empty() => "unchecked",
        _ => "WRONG",
    }
    .into();
    println!("{result}");

    let Some(path) = path else { return Ok(()) };
    result["variables"] = json!(workload.constants);
    result["retried_for"] = json!(tally.retried_for);
    result["kinds_ms"] = kinds.into();
    result["timeline"] = timeline(workload, record);
    std::fs::write(path, format!("{result}\n"))
        .with_context(|| format!("could not write {}", path.display()))
}

fn print_row(name: &str, latencies: &Latencies) {
    let count = HumanCount(latencies.count()).to_string();
    let [p50, p99, p999] = [0.5, 0.99, 0.999].map(|quantile| latencies.quantile_ms(quantile));
    let slow = 100.0 * latencies.share_over(SLOW);
    println!("{name:18}{count:>12}{p50:10.2}{p99:10.2}{p999:10.2}{slow:11.3}%");
}

fn percentiles(latencies: &Latencies) -> Value {
    json!({
        "p50": latencies.quantile_ms(0.5),
        "p99": latencies.quantile_ms(0.99),
        "p999": latencies.quantile_ms(0.999),
        "over_200": (latencies.share_over(SLOW) * 1e6).round() / 1e6,
    })
}

fn add_groups(object: &mut Value, workload: &Workload, groups: &[Latencies], apart: &[Latencies]) {
    let by_group = workload.groups.iter().skip(1).map(|group| format!("apart_{group}"));
    let apart = ["apart".into()].into_iter().chain(by_group).zip(apart);
    let groups = workload.groups.iter().cloned().zip(groups).chain(apart);
    for (name, latencies) in groups.filter(|(_, latencies)| latencies.count() > 0) {
        object[format!("{name}_ms")] = percentiles(latencies);
    }
}

/// A point for each whole interval of the run, those in which nothing ended included.
fn timeline(workload: &Workload, record: &Record) -> Value {
    let step = f64::from(record.interval_ms) / 1000.0;
    let count = ((f64::from(record.warmup) + record.seconds) / step) as u64;
    let empty = Interval::default();
    let points = (0..count).map(|index| {
        let interval = record.tally.timeline.get(&index).unwrap_or(&empty);
        let mut point = json!({
            "seconds": (index * u64::from(record.interval_ms)) as f64 / 1000.0,
            "tps": (interval.groups.first().map_or(0, Latencies::count) as f64 / step).round() as u64,
            "failed": interval.failed,
        });
        add_groups(&mut point, workload, &interval.groups, &interval.apart);
        point
    });
    points.collect()
}
