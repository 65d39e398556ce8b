//! Fault seeds: each draws a cluster, a variant of Kestrel and a series of faults.
//!
//! Faults overlap, so nothing is demanded of latency. The invariants must hold, every acknowledged
//! commit must be stored exactly once, and the cluster must be healthy again at the end.

use std::num::NonZero;
use std::time::Duration;

use anyhow::{Result, ensure};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use strum::VariantArray;

use crate::{Experiment, Fault, FaultKind, Report, Steal, Target};

/// Consecutive seeds take these in turn.
const VARIANTS: [Option<&str>; 5] =
    [None, Some("touched"), Some("for-update"), Some("running-balance"), Some("running-balance")];
/// In the last, only `pay` changes an account, so each running balance must follow from the one before.
const CHAIN_CHECKS: [&str; 2] = [
    "SELECT 'a running balance does not follow from the one before', l.account_id, l.account_version
       FROM fare_ledger l JOIN fare_ledger p
         ON p.account_id = l.account_id AND p.account_version = l.account_version - 1
      WHERE l.account_balance <> p.account_balance + l.amount LIMIT 5",
    "SELECT 'an account is not at the end of its chain', a.account_id
       FROM accounts a LEFT JOIN fare_ledger l
         ON l.account_id = a.account_id AND l.account_version = a.version
      WHERE a.version > 0 AND l.account_balance IS DISTINCT FROM a.balance LIMIT 5",
];
/// Only the larger ones have enough peers to use relays, and to report to the balancer through others.
const NODES: [usize; 7] = [3, 30, 4, 5, 21, 8, 40];
const SECONDS: u64 = 5;
/// From here on a node has one to four shards, and another number after a restart.
pub const FIRST_SHARDED_SEED: u64 = 1_000_000;

impl Experiment {
    pub fn of_fault_seed(seed: u64) -> Experiment {
        let mut rng = SmallRng::seed_from_u64(seed);
        let variant = seed as usize % VARIANTS.len();
        let nodes = NODES[seed as usize % NODES.len()];
        let mut experiment = Experiment {
            nodes,
            rate: [300, 1000, 2000].choose(&mut rng).copied(),
            seconds: SECONDS,
            warmup: 0,
            clients: 400 / nodes,
            timeout_ms: if rng.random() { 1000 } else { 5000 },
            steal: if rng.random() { Steal::QUIET } else { Steal::TYPICAL },
            faults: (0..rng.random_range(2..=6)).map(|_| draw_fault(nodes, &mut rng)).collect(),
            small_limits: rng.random(),
            seed,
            threads: 1,
            ..Experiment::default()
        };
        experiment.choice.variant = VARIANTS[variant].map(String::from);
        if variant == VARIANTS.len() - 1 {
            experiment.without = vec!["refund".into(), "group_fare".into()];
            experiment.checks = CHAIN_CHECKS.map(String::from).into();
        }
        if seed >= FIRST_SHARDED_SEED {
            (experiment.cores, experiment.vary_cores) = (const { NonZero::new(4).unwrap() }, true);
        }
        experiment.choice.riders = Some(2000);
        experiment
    }
}

fn draw_fault(nodes: usize, rng: &mut SmallRng) -> Fault {
    let targets = [Target::HotPrimary, Target::HotBackup, Target::Node(rng.random_range(0..nodes))];
    let from = Duration::from_millis(rng.random_range(200..(SECONDS - 1) * 1000));
    let longest = *[100, 1000, 3000].choose(rng).expect("there are some");
    // A cut is meant for zones.
    let kinds = Vec::from_iter(FaultKind::VARIANTS.iter().filter(|&&it| it != FaultKind::Cut));
    Fault {
        kind: **kinds.choose(rng).expect("there are some"),
        from,
        until: from + Duration::from_millis(rng.random_range(1..longest)),
        target: *targets.choose(rng).expect("there are some"),
    }
}

pub fn run_fault_seed(seed: u64) -> Result<Report> {
    let report = Experiment::of_fault_seed(seed).run()?;
    ensure!(report.violations.is_empty(), "{}", report.violations.join("; "));
    ensure!(report.throughput(report.measured()) > 0.0, "nothing committed");
    Ok(report)
}
