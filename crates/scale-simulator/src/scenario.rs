//! Trouble on the network, and growth, with limits on what they may cost.

use std::collections::BTreeMap;
use std::num::NonZero;
use std::ops::Range;
use std::time::Duration;

use anyhow::Result;

use crate::{Experiment, Fault, FaultKind, Report, Steal, Target};

const WARMUP: Duration = Duration::from_secs(1);
const FAULT: Range<Duration> = Duration::from_secs(3)..Duration::from_secs(9);
const END: Duration = Duration::from_secs(15);
const RECOVERY_LIMIT: Duration = Duration::from_secs(2);
/// Latency is normal if the p99 of each such interval is within this factor of the usual one.
const INTERVAL: Duration = Duration::from_millis(250);
const NORMAL_FACTOR: u32 = 2;
/// A row that is offered this many transactions a second is contended.
const CONTENDED_RATE: f64 = 10.0;

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Scenario {
    /// Every round trip jumps to 50 ms, and later recovers
    SlowNetwork,
    /// The machine with the settlement account loses 15% of its packets
    PacketLoss,
    /// That machine loses power
    PowerLoss,
    /// 13 nodes join 3, whose 4 partitions split into 64
    Growth,
    /// Of three zones, two are cut apart. Then one is lost, then a machine, and both return
    Zones,
    /// A zone is lost under twice the load that the rest can take without gaps on their links
    Overload,
    /// 48 machines with uneven hosts lose a zone, while each of 12 households has Kestrel's rate
    BusyRows,
}

impl Scenario {
    /// Half the usual rate on 12 quiet machines, with two households of 66 transfers a second.
    pub fn experiment(self, seed: u64) -> Experiment {
        let kind = match self {
            Scenario::SlowNetwork => FaultKind::SlowNetwork,
            Scenario::PacketLoss => FaultKind::PacketLoss,
            Scenario::PowerLoss => FaultKind::PowerLoss,
            Scenario::Growth => return growth(seed),
            Scenario::Zones => return zones(seed),
            Scenario::Overload => return overload(seed),
            Scenario::BusyRows => return busy_rows(seed),
        };
        let mut experiment = Experiment {
            rate: Some(6600),
            seconds: END.as_secs(),
            warmup: WARMUP.as_secs(),
            clients: 768,
            steal: Steal::QUIET,
            faults: vec![Fault {
                kind,
                from: FAULT.start,
                until: FAULT.end,
                target: Target::HotPrimary,
            }],
            // Whoever is connected to the faulty machine suffers for as long as it does.
            avoid_victim: kind != FaultKind::SlowNetwork,
            seed,
            ..Experiment::default()
        };
        experiment.choice.workload = "kestrel-households".into();
        experiment.choice.define = vec!["households=2".into()];
        experiment
    }

    /// Returns the report, and the limits that were missed.
    pub fn run(self, seed: u64) -> Result<(Report, Vec<String>)> {
        let report = self.experiment(seed).run()?;
        let mut missed = report.violations.clone();
        if report.failed() > 0 {
            missed.push(format!("{} transactions failed", report.failed()));
        }
        match self {
            Scenario::SlowNetwork => {
                missed.extend(collapsed_rows(&report));
                missed.extend(late_recovery(&report, FAULT.end));
            }
            Scenario::PacketLoss => missed.extend(late_recovery(&report, FAULT.start)),
            Scenario::Overload => missed.extend(low_goodput(&report)),
            Scenario::BusyRows => missed.extend(long_tail(&report)),
            Scenario::Growth => missed.extend(slow_growth(&report)),
            Scenario::PowerLoss => missed.extend(long_wait(&report, Duration::from_millis(300))),
            Scenario::Zones => missed.extend(long_wait(&report, Duration::from_secs(1))),
        }
        Ok((report, missed))
    }
}

fn growth(seed: u64) -> Experiment {
    let (from, target) = (FAULT.start, Target::HotPrimary);
    let share = "SELECT name, 'has an uneven share' FROM shardline_nodes
                  WHERE primaries + backups NOT BETWEEN 6 AND 10";
    Experiment {
        nodes: 3,
        partitions: Some(4),
        seconds: FAULT.end.as_secs(),
        steal: Steal::QUIET,
        faults: vec![Fault { kind: FaultKind::AddNode, from, until: from, target }; 13],
        checks: vec![share.into()],
        seed,
        ..Experiment::default()
    }
}

fn zones(seed: u64) -> Experiment {
    let faults = ["cut@1-3:zone-0", "power-loss@7-38:zone-1", "power-loss@35-37:0"];
    let zone = |role| format!("substr({role}_node, 2)::int % 3");
    let [primary, backup, arbiter] = ["primary", "backup", "arbiter"].map(zone);
    let spread = format!(
        "SELECT partition, 'is not in three zones' FROM shardline_partitions
          WHERE {primary} IN ({backup}, {arbiter}) OR {backup} = {arbiter}"
    );
    let mut experiment = Experiment {
        nodes: 24,
        zones: NonZero::new(3),
        rate: Some(300),
        seconds: 42,
        avoid: (1..24).step_by(3).chain([0]).collect(),
        steal: Steal::QUIET,
        faults: faults.map(|it| it.parse().expect("it is well formed")).into(),
        checks: vec![spread],
        seed,
        ..Experiment::default()
    };
    experiment.choice.riders = Some(20_000);
    experiment
}

fn overload(seed: u64) -> Experiment {
    let mut experiment = Experiment {
        nodes: 33,
        zones: NonZero::new(3),
        rate: Some(80_000),
        seconds: 2,
        clients: 600,
        timeout_ms: 1500,
        avoid: (2..33).step_by(3).collect(),
        faults: vec!["power-loss@0-2:zone-2".parse().expect("it is well formed")],
        seed,
        ..Experiment::default()
    };
    experiment.choice.variant = Some("production".into());
    experiment.choice.riders = Some(33_000);
    experiment
}

/// The load begins once the hosts have been noisy for long enough to be ranked.
fn busy_rows(seed: u64) -> Experiment {
    let words = "run -w kestrel-households --variant production -D households=12 -D busy=240 -D reach=12 \
                 --household-riders 48 --busy-riders 240 --riders 200000 --nodes 48 --zones 3 \
                 --median-steal 22 --max-steal 63 --long-spells 30 --starved 0.1 --tunnel-us 44 \
                 --extra-round-trip-us 1000 --clients 270 --timeout-ms 1500 --settle 12 --ramp 2 \
                 --seconds 16 --warmup 3 --fault power-loss@6-16:zone-2";
    Experiment { seed, ..clap::Parser::parse_from(words.split_whitespace()) }
}

fn long_tail(report: &Report) -> Option<String> {
    let p99 = report.latencies("cross_shard", report.measured()).quantile(0.99);
    (p99 > Duration::from_millis(1700)).then(|| format!("the cross-shard p99 was {p99:.1?}"))
}

fn low_goodput(report: &Report) -> Option<String> {
    let (served, offered) = (report.throughput(report.measured()), report.experiment.rate());
    (served < 0.85 * f64::from(offered))
        .then(|| format!("{served:.0} of {offered} a second were served"))
}

fn long_wait(report: &Report, limit: Duration) -> Option<String> {
    let longest = report.samples.iter().map(|sample| sample.latency).max()?;
    (longest > limit).then(|| format!("a transaction waited {longest:.1?}"))
}

fn slow_growth(report: &Report) -> Option<String> {
    let p99 = |span| report.latencies("all", span).quantile(0.99);
    let (usual, growing) = (p99(WARMUP..FAULT.start), p99(FAULT));
    (growing > usual * NORMAL_FACTOR)
        .then(|| format!("the p99 was {growing:.1?}, against {usual:.1?}"))
}

/// Whether any transaction was slow later than the limit allows.
fn late_recovery(report: &Report, from: Duration) -> Option<String> {
    let usual = report.latencies("all", WARMUP..FAULT.start).quantile(0.99);
    let starts =
        std::iter::successors(Some(from + RECOVERY_LIMIT), |&start| Some(start + INTERVAL));
    let p99s = starts.take_while(|&start| start < END).map(|start| {
        let span = start..start + INTERVAL;
        let ended = report.samples.iter().filter(|sample| span.contains(&sample.ended()));
        (span.end, ended.map(|sample| sample.latency).collect::<crate::Latencies>().quantile(0.99))
    });
    let (end, p99) = p99s.filter(|&(_, p99)| p99 > usual * NORMAL_FACTOR).last()?;
    Some(format!("after {:.2?} the p99 was still {p99:.0?}, against {usual:.0?}", end - from))
}

/// The kinds of transaction, and the contended rows, that were served less than half of what they
/// were offered, once the first second of the fault had passed.
fn collapsed_rows(report: &Report) -> Vec<String> {
    let span = FAULT.start + Duration::from_secs(1)..FAULT.end;
    let step = 1.0 / (span.end - span.start).as_secs_f64();
    let mut rates = BTreeMap::<String, (f64, f64)>::new();
    for sample in &report.samples {
        let kind = report.script_name(sample).to_owned();
        for name in sample.key.map(|key| format!("key {key}")).into_iter().chain([kind]) {
            let (offered, served) = rates.entry(name).or_default();
            *offered += if span.contains(&sample.due) { step } else { 0.0 };
            *served +=
                if sample.is_committed() && span.contains(&sample.ended()) { step } else { 0.0 };
        }
    }
    rates.retain(|_, (offered, served)| *offered >= CONTENDED_RATE && *served < *offered / 2.0);
    let line = |(name, (offered, served))| {
        format!("{name} was served {served:.0} of {offered:.0} a second")
    };
    rates.into_iter().map(line).collect()
}
