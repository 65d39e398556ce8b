//! Overloads that collapse a cluster without its overload controls, and the limits that it must keep.
//!
//! Each is a small cluster that shows one cause. `journal/simulated-collapses.md` says how
//! they were chosen, and which rules let a prototype meet the limits.

use std::num::NonZero;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, ensure};

use crate::{Costs, Experiment, Fault, FaultKind, Report, Steal, Surge, Target};

/// As on the machines that collapsed.
const NOISY: Steal = Steal { median: 15.0, max: 40.0 };
/// The limits hold from this second on, which is the second whole one after a zone's loss.
const SETTLED: u64 = 2;
/// In seconds of the load.
const SURGE: Range<u64> = 1..6;
const RECOVERY_LIMIT: u64 = 2;

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Collapse {
    /// A zone is lost, and the waiters for four busy wallets come to be most of the clients
    Convoy,
    /// The hot row's node is sent more packets than its tunnel can take
    SwampedTunnel,
    /// The same cluster also loses a zone
    SwampedAfterLoss,
    /// A zone is lost, and clients that wait only 0.4 s do nothing but log in again
    LoginStorm,
    /// Three nodes are offered twice their capacity, in transactions of ten payments
    TwiceCapacity,
    /// The same, with three times their capacity
    ThriceCapacity,
}

impl Collapse {
    /// Returns the report, and the limits that were missed. Broken invariants are in the report.
    ///
    /// The control has a load that the cluster can carry, and must keep the same limits.
    pub fn run(self, seed: u64, is_control: bool) -> Result<(Report, Vec<String>)> {
        // The least that must be served in each second, as a share of the offered load.
        let (mut experiment, share) = match self {
            Collapse::Convoy => (convoy(seed), 0.95),
            Collapse::SwampedTunnel => {
                (Experiment { faults: Vec::new(), ..swamped(seed) }, 160.0 / 220.0)
            }
            Collapse::SwampedAfterLoss => (swamped(seed), 160.0 / 220.0),
            Collapse::LoginStorm => (login_storm(seed), 55.0 / 60.0),
            Collapse::TwiceCapacity => return surge(seed, if is_control { 0.75 } else { 2.0 }),
            Collapse::ThriceCapacity => return surge(seed, if is_control { 0.75 } else { 3.0 }),
        };
        if is_control {
            experiment.rate = Some(experiment.rate() / 4);
        }
        let report = experiment.run()?;
        let least = share * f64::from(experiment.rate());
        let served = |second| (second, report.throughput(seconds(second..second + 1)));
        let slow = (SETTLED..experiment.seconds).map(served).filter(|&(_, served)| served < least);
        let line = |(second, served)| format!("second {second} served {served}, under {least:.0}");
        let missed = slow.map(line).collect();
        Ok((report, missed))
    }
}

/// Kestrel with its keys, indexes and feed, on noisy hosts in three zones. One zone stays lost.
fn zone_loss(zone: usize, at: Duration, seconds: u64, households: u32) -> Experiment {
    let (kind, until) = (FaultKind::Kill, Duration::from_secs(seconds));
    let mut experiment = Experiment {
        zones: NonZero::new(3),
        seconds,
        timeout_ms: 1500,
        steal: NOISY,
        costs: Costs { tunnel_us: 44, ..Costs::USUAL },
        faults: vec![Fault { kind, from: at, until, target: Target::Zone(zone) }],
        threads: 1,
        ..Experiment::default()
    };
    experiment.choice.workload = "kestrel-households".into();
    experiment.choice.variant = Some("production".into());
    experiment.choice.riders = Some(20_000);
    experiment.choice.define = vec![format!("households={households}")];
    experiment
}

/// The one household has 240 transfers a second.
fn convoy(seed: u64) -> Experiment {
    let base = zone_loss(2, Duration::from_millis(500), 8, 1);
    Experiment { nodes: 12, rate: Some(12_000), clients: 412, seed, ..base }
}

/// A third of the nodes and three times the cost of a packet stand in for 200 nodes. Every payment
/// is a fare, so that the hot row's node is the busiest by far.
fn swamped(seed: u64) -> Experiment {
    let others = ["tap", "top_up", "balance", "merchant_pay", "transfer", "refund", "group_fare"];
    Experiment {
        nodes: 72,
        rate: Some(4000),
        clients: 100,
        without: others.map(String::from).into(),
        costs: Costs { tunnel_us: 132, ..Costs::USUAL },
        seed,
        ..zone_loss(0, Duration::from_millis(700), 4, 1)
    }
}

fn login_storm(seed: u64) -> Experiment {
    let base = zone_loss(2, Duration::from_millis(500), 4, 4);
    Experiment { nodes: 9, rate: Some(14_000), clients: 1000, timeout_ms: 400, seed, ..base }
}

/// Half of the capacity, then a multiple of it, and then half again. The clients drop what they cannot send.
fn surge(seed: u64, multiple: f64) -> Result<(Report, Vec<String>)> {
    let mut base = Experiment {
        nodes: 3,
        timeout_ms: 1500,
        tries: NonZero::new(4),
        no_backlog: true,
        steal: Steal::QUIET,
        // Each piece of such a transaction runs several payments' statements.
        costs: Costs { job_us: 100, ..Costs::USUAL },
        seed,
        ..Experiment::default()
    };
    base.choice.workload = "kestrel-batches".into();
    base.choice.riders = Some(100_000);

    let flat_out =
        Experiment { rate: Some(10_000), clients: 64, seconds: 3, ..base.clone() }.run()?;
    ensure!(flat_out.violations.is_empty(), "{}", flat_out.violations.join("; "));
    let capacity = flat_out.throughput(flat_out.measured());

    let surge = Surge { rate: (multiple * capacity) as u32, from: SURGE.start, until: SURGE.end };
    let recovered = SURGE.end + RECOVERY_LIMIT..SURGE.end + RECOVERY_LIMIT + 2;
    let (rate, surge) = (Some(capacity as u32 / 2), Some(surge));
    let report = Experiment { rate, surge, clients: 3000, seconds: recovered.end, ..base }.run()?;

    let mut missed = Vec::new();
    let served = report.throughput(seconds(SURGE.start + 1..SURGE.end));
    if served < 0.85 * multiple.min(1.0) * capacity {
        missed.push(format!("{served:.0} a second were served, of a capacity of {capacity:.0}"));
    }
    let recovered = seconds(recovered);
    let later = Vec::from_iter(report.samples.iter().filter(|it| recovered.contains(&it.due)));
    let well = later.iter().filter(|it| it.is_committed() && it.retries == 0).count();
    if (well as f64) < 0.98 * later.len() as f64 {
        missed.push(format!(
            "{RECOVERY_LIMIT} s after the surge, {well} of {} committed at the first try",
            later.len()
        ));
    }
    Ok((report, missed))
}

fn seconds(span: Range<u64>) -> Range<Duration> {
    Duration::from_secs(span.start)..Duration::from_secs(span.end)
}
