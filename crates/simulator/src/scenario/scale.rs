//! A large cluster: does any one node's work grow with the number of nodes?

use std::fmt;
use std::time::Duration;

use super::ending::unfinished_business;
use super::faults::Fault;
use super::{PATIENCE, Scenario};
use crate::Violation;
use crate::check::Kind;
use crate::rng::{Rng, micros, millis, seconds};
use crate::workload::program::Step;
use crate::workload::{Motif, Repertoire, Workload};
use crate::world::{HostId, Parameters, Traffic, World};

const PARTITIONS_PER_NODE: u32 = 16;

pub struct ScaleReport {
    pub phases: Vec<Phase>,
}

pub struct Phase {
    pub name: &'static str,
    pub took: Duration,
    pub median: Traffic,
    pub busiest: (HostId, Traffic),
    pub transactions: usize,
    /// The longest that a client waited.
    pub slowest: Duration,
}

/// Founds a cluster of this size, lets it idle, loads it, kills a node, changes the catalog and adds
/// a node, and then checks the history.
pub fn scale(nodes: usize, seed: u64) -> Result<ScaleReport, Violation> {
    let scenario = Scenario::of_large_cluster(nodes, seed);
    scenario.play(scenario.at_scale(nodes))
}

impl Scenario {
    pub(super) fn of_large_cluster(nodes: usize, seed: u64) -> Scenario {
        let parameters = Parameters {
            shards: 1,
            stalls: 0.0,
            shard_stall: Duration::ZERO,
            onlookers: 6,
            delay: millis(1),
            sync: millis(1),
            turn: micros(100),
            drift: 1,
            hints: 1.0,
            checkpoint_bytes: 64 << 20,
            chunk_bytes: 64 << 10,
            crowd: 30,
            aggregation_threshold: 14_000,
            polls_per_turn: 2048,
            share_threshold: u32::MAX,
            cold_rows: None,
            split_bytes: None,
        };
        let repertoire = Repertoire {
            partitions: nodes as u32 * PARTITIONS_PER_NODE,
            slots: 100,
            motifs: vec![Motif::Transfer],
            deferred: 0.4,
            payments: 0.0,
            ledgers: 0.0,
            postings: 0.0,
            stamps: 0.0,
            drops_jobs: false,
            catalog_work: 0.0,
            pipelined: 0.0,
            own_reads: 0.0,
            defined: 0.0,
            length: 1,
            blocks: 0.0,
            frozen: 0.0,
            impatient: 0.0,
            onlookers: false,
            feed: false,
            founded_with: None,
        };
        // The clients stay out of the first phases, and are woken by a rush.
        let workload = Workload::new(repertoire, 1, seconds(100_000), millis(1));
        Scenario::new(World::new(Rng::new(seed), parameters, workload))
    }

    async fn at_scale(&self, nodes: usize) -> Result<ScaleReport, Violation> {
        let machines: Vec<usize> = (0..nodes).collect();
        let workload = &self.workload;
        let wait = async |span| {
            self.sleep(span).await;
            Ok(())
        };
        let mut phases = vec![self.measure("founding", self.bootstrap(&machines)).await?];
        self.sleep(seconds(2)).await;
        phases.push(self.measure("idle", wait(seconds(2))).await?);

        workload.rest.set(millis(200));
        self.rush();
        phases.push(self.measure("transfers", wait(seconds(2))).await?);
        workload.rest.set(seconds(2));
        let kill = async {
            self.inflict(Fault::Kill, &[HostId(nodes / 2)], seconds(2)).await;
            self.until_whole(PATIENCE).await
        };
        phases.push(self.measure("a node is killed and returns", kill).await?);
        let add = async {
            self.add_node();
            self.until_whole(PATIENCE).await
        };
        phases.push(self.measure("a node is added", add).await?);
        let alter = async {
            let steps = vec![Step::Alter { truncate: false }, Step::Sign(Default::default())];
            self.must_commit(self.any_host(), steps).await.map(drop)
        };
        phases.push(self.measure("the catalog changes", alter).await?);

        workload.closed.set(true);
        self.rush();
        self.wait_out(PATIENCE, unfinished_business).await?;
        self.audit().await?;
        Ok(ScaleReport { phases })
    }

    async fn measure(
        &self,
        name: &'static str,
        phase: impl Future<Output = Result<(), Violation>>,
    ) -> Result<Phase, Violation> {
        let began = self.now();
        self.world().hosts.iter_mut().for_each(|host| host.traffic = Traffic::default());
        phase.await?;
        let world = self.world();
        let mut traffic: Vec<_> =
            world.present().into_iter().map(|host| (host, world.hosts[host.0].traffic)).collect();
        traffic.sort_by_key(|(_, traffic)| traffic.packets);
        let history = world.workload.history.borrow();
        let waits: Vec<Duration> = (history.entries.iter())
            .filter(|entry| entry.kind == Kind::Whole)
            .filter_map(|entry| Some(entry.ended.filter(|end| end.0 > began)?.0 - entry.began.0))
            .collect();
        Ok(Phase {
            name,
            took: world.agenda.now() - began,
            median: traffic[traffic.len() / 2].1,
            busiest: traffic[traffic.len() - 1],
            transactions: waits.len(),
            slowest: waits.into_iter().max().unwrap_or_default(),
        })
    }
}

impl fmt::Display for ScaleReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "| Phase | Seconds | Transactions | Slowest | Median node | Busiest node |")?;
        writeln!(f, "|---|---|---|---|---|---|")?;
        for Phase { name, took, median, busiest, transactions, slowest } in &self.phases {
            let seconds = took.as_secs_f64();
            let total = |it: &Traffic| format!("{} packets, {} kB", it.packets, it.bytes / 1000);
            write!(f, "| {name} | {seconds:.2} | {transactions} | {} ms ", slowest.as_millis())?;
            writeln!(f, "| {} | {} ({}) |", total(median), total(&busiest.1), busiest.0)?;
        }
        Ok(())
    }
}
