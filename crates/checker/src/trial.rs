//! A whole check on one machine: a real cluster under load, and one fault after another.
//!
//! A kill leaves the page cache intact, so this cannot reveal a missing sync. That takes separate
//! machines that lose power, with `record` and `check`.

use std::fs;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;

use crate::check::check;
use crate::cluster::{Cluster, HTTP_OFFSET};
use crate::editions::Beside;
use crate::history::History;
use crate::nemesis::{Fault, Nemesis};
use crate::network::{HIDDEN_HOST, Network, PUBLIC_HOST};
use crate::ports::Ports;
use crate::record::{Load, Recorder};
use crate::reread::reread;
use crate::restores::{Archive, Restores};
use crate::{defects, metrics, waits};

/// Clients stand ready for this many nodes to be added.
const SPARE_NODES: u16 = 4;

#[derive(clap::Args)]
pub struct Trial {
    /// The `shardline` program.
    #[arg(long, default_value = "target/release/shardline")]
    binary: PathBuf,
    /// The next release. Each node that starts later runs one of the two, at random.
    #[arg(long)]
    next_binary: Option<PathBuf>,
    /// A new directory for the cluster and the history. It is deleted if the check passes.
    #[arg(long)]
    dir: PathBuf,
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u16).range(3..100))]
    nodes: u16,
    /// Found the cluster with this many nodes, and add the others once its tables are stocked.
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..100))]
    founders: Option<u16>,
    /// Found the cluster with this many partitions. They split as nodes are added, or as they grow.
    #[arg(long)]
    partitions: Option<u32>,
    /// The first node's SQL port [default: a free one].
    #[arg(long)]
    base_port: Option<u16>,
    /// The faults to take turns [default: all]. Each happens at least once, however long that takes.
    #[arg(long, value_delimiter = ',')]
    faults: Vec<Fault>,
    /// Fail unless each of these is counted in some node's `shardline_events_total`.
    #[arg(long, value_delimiter = ',')]
    expect_events: Vec<String>,
    /// Hold what one node sends to another for this many microseconds. Direct votes begin at 200.
    #[arg(long, default_value_t = 0)]
    delay: u64,
    /// Keep the directory even if the check passes.
    #[arg(long)]
    keep: bool,
    /// Set one node's clock anew before each fault, by up to a day. It needs a C compiler.
    #[arg(long)]
    wrong_clock: bool,
    #[command(flatten)]
    restores: Restores,
    /// Keep a standby through the faults, and promote it under load.
    #[arg(long, requires = "restores")]
    standby: bool,
    /// Kill and pause the standby's nodes meanwhile.
    #[arg(long, requires = "standby")]
    standby_faults: bool,
    #[command(flatten)]
    load: Load,
    /// Flags for every node, after `--`.
    #[arg(last = true)]
    node_flags: Vec<String>,
}

impl Trial {
    /// Prints what it does and finds, and fails unless every promise held.
    pub fn run(self) -> Result<()> {
        ensure!(!self.dir.exists(), "{} exists already", self.dir.display());
        fs::create_dir_all(&self.dir)?;
        self.run_in_directory()
            .and_then(|()| defects::check_clients())
            .and_then(|()| defects::check_logs(&self.dir))
            .with_context(|| format!("the evidence is in {}", self.dir.display()))?;
        if !self.keep {
            fs::remove_dir_all(&self.dir)?;
        }
        Ok(())
    }

    fn run_in_directory(&self) -> Result<()> {
        let faults = if self.faults.is_empty() { Fault::value_variants() } else { &self.faults };
        let ports = self.nodes + SPARE_NODES;
        let claimed = Ports::claim(ports)?;
        let base_port = self.base_port.unwrap_or(claimed.base);
        let directory = self.dir.join("cluster");
        let mut node_flags: Vec<_> = self.node_flags.iter().map(String::as_str).collect();
        let (mut host, mut network) = (PUBLIC_HOST, None);
        if self.delay > 0 || faults.iter().any(|fault| fault.needs_relays()) {
            let delay = Duration::from_micros(self.delay);
            (host, network) =
                (HIDDEN_HOST, Some(Network::start(directory.clone(), base_port, ports, delay)?));
            node_flags.extend(["--listen", HIDDEN_HOST, "--advertise", PUBLIC_HOST]);
        }
        let founders = self.founders.unwrap_or(self.nodes).min(self.nodes);
        let mut cluster = Cluster::start(
            &self.binary,
            directory,
            (founders.into(), self.partitions),
            base_port,
            &node_flags,
        )?;
        cluster.binaries.extend(self.next_binary.clone());
        let mut nemesis = Nemesis::new(cluster, network, ports.into(), &self.dir, self.load.seed)?;

        let addresses: Vec<_> = (0..ports).map(|i| format!("{host}:{}", base_port + i)).collect();
        let path = self.dir.join("history");
        let recorder = Recorder::set_up(addresses.clone(), self.load.clone(), &path)?;
        nemesis.grow_to(self.nodes.into())?;
        if self.wrong_clock {
            nemesis.unsettle_a_clock(&self.dir.join("clock"))?;
        }
        let archive = Archive { binary: &self.binary, place: self.dir.join("archive") };
        let archive = (self.restores.restores > 0).then_some(archive);
        archive.iter().try_for_each(|it| it.begin(&addresses[0]))?;
        let standby = archive.as_ref().filter(|_| self.standby);
        let standby = standby.map(|it| it.start_standby(self.dir.join("standby"))).transpose()?;
        let duration = Duration::from_secs(self.load.seconds);
        let http: Vec<_> =
            (0..ports).map(|i| format!("{host}:{}", base_port + i + HTTP_OFFSET)).collect();
        let (ran, events) = metrics::count_during(&self.expect_events, &http, || {
            recorder.run(|| {
                let (victim, is_over) =
                    (standby.as_ref().filter(|_| self.standby_faults), &AtomicBool::new(false));
                std::thread::scope(|scope| {
                    let disturber = victim
                        .map(|it| scope.spawn(move || it.disturb_until(is_over, self.load.seed)));
                    let ran = nemesis.run(faults, duration);
                    is_over.store(true, Ordering::Relaxed);
                    ran.and(disturber.map_or(Ok(()), |it| it.join().expect("it does not panic")))
                })?;
                let time = standby.as_ref().map(|it| self.restores.promote(it)).transpose()?;
                let fed = standby.as_ref().filter(|_| self.load.beside.contains(&Beside::Feed));
                fed.map_or(Ok(()), |it| it.mark_feed()).map(|()| time)
            })
        });
        // A cluster that did not heal may still be readable, and its history is worth checking.
        let healed = ran?;
        if let Err(error) = &healed {
            println!("{error:#}");
        }
        recorder.close()?;

        let history = History::read(&path)?;
        let verdict = check(&history);
        println!("\n{}\n{verdict}", waits::report(&history, &nemesis.events));
        let promoted_as_of = healed?;
        ensure!(verdict.passed(), "promises were broken");
        events.iter().for_each(|(event, count)| println!("{count:>9}  {event}"));
        ensure!(events.values().all(|&count| count > 0), "the load missed a path that it is for");

        if let Some((standby, time)) = standby.zip(promoted_as_of) {
            standby.check_promoted(&history, time)?;
            if self.restores.carry_on {
                standby.carry_on(self.load.seed).context("in the promoted standby")?;
            }
        }
        if let Some(archive) = &archive {
            self.restores.check(archive, &history, &self.dir, self.load.seed)?;
        }

        nemesis.destroy_both_copies()?;
        let tally = reread(&addresses, &history.closing, Duration::from_secs(5))?;
        println!("Beyond one backup: {tally}.");
        Ok(())
    }
}
