//! A whole check on one machine: a real cluster under load, and one fault after another.
//!
//! Each fault is healed, and `cluster wait` succeeds, before the next, so the promises allow no loss
//! at any point. Only the last act goes beyond one backup, after the history is closed.
//!
//! A kill leaves the page cache intact, and loopback cannot be cut between two processes. Missing
//! syncs and network cuts therefore need separate machines, with `record` and `check`.

use std::fs::{self, File, OpenOptions};
use std::io::Write;
use std::net::TcpListener;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use fastrand::Rng;
use rustix::process::Signal;

use crate::check::check;
use crate::cluster::Cluster;
use crate::history::{History, now};
use crate::record::{Load, Recorder};
use crate::reread::reread;
use crate::waits::{self, Event};

/// Clients stand ready for this many nodes to be added.
const SPARE_NODES: usize = 3;

#[derive(Clone, Copy, Debug, Eq, PartialEq, ValueEnum)]
pub enum Fault {
    Kill,
    /// A second kill, during the failover from the first.
    KillTwo,
    KillAll,
    /// Kills a node again while it catches up.
    KillTwice,
    Pause,
    /// Pauses of about the length at which a node is suspected, on one node after another.
    Stutter,
    EmptyDisk,
    OldDisk,
    FlippedBits,
    /// One disk is emptied while all nodes are down, and its node returns first.
    EmptyDiskInOutage,
    /// One disk is rolled back while all nodes are down, and its node returns first.
    OldDiskInOutage,
    Add,
    /// Kills a node while partitions move to a new one.
    AddAndKill,
    Remove,
}

#[derive(clap::Args)]
pub struct Trial {
    /// The `shardline` program.
    #[arg(long, default_value = "target/release/shardline")]
    binary: PathBuf,
    /// A new directory for the cluster and the history. It is kept only if the check fails.
    #[arg(long)]
    dir: PathBuf,
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u16).range(3..100))]
    nodes: u16,
    /// The first node's SQL port [default: a free one].
    #[arg(long)]
    base_port: Option<u16>,
    /// The faults to take turns [default: all]. Each happens at least once, however long that takes.
    #[arg(long, value_delimiter = ',')]
    faults: Vec<Fault>,
    #[command(flatten)]
    load: Load,
}

impl Trial {
    /// Prints what it does and finds, and fails unless every promise held.
    pub fn run(self) -> Result<()> {
        ensure!(!self.dir.exists(), "{} exists already", self.dir.display());
        fs::create_dir_all(&self.dir)?;
        self.run_in_directory()
            .with_context(|| format!("the evidence is in {}", self.dir.display()))?;
        Ok(fs::remove_dir_all(&self.dir)?)
    }

    fn run_in_directory(&self) -> Result<()> {
        let ports = self.nodes + SPARE_NODES as u16;
        let base_port = self.base_port.map_or_else(|| free_ports(ports), Ok)?;
        let addresses: Vec<_> =
            (0..ports).map(|i| format!("127.0.0.1:{}", base_port + i)).collect();
        let mut saboteur = Saboteur {
            cluster: Cluster::start(
                &self.binary,
                self.dir.join("cluster"),
                self.nodes.into(),
                base_port,
            )?,
            most_nodes: ports.into(),
            old_disk: self.dir.join("old-disk"),
            rng: Rng::with_seed(self.load.seed),
            journal: File::create(self.dir.join("events"))?,
            events: Vec::new(),
        };
        let path = self.dir.join("history");
        let recorder = Recorder::set_up(addresses.clone(), self.load.clone(), &path)?;
        let faults = if self.faults.is_empty() { Fault::value_variants() } else { &self.faults };
        let duration = Duration::from_secs(self.load.seconds);
        // A cluster that did not heal may still be readable, and its history is worth checking.
        let healed = recorder.run(|| saboteur.run(faults, duration))?;
        if let Err(error) = &healed {
            println!("{error:#}");
        }
        recorder.close()?;

        let history = History::read(&path)?;
        let verdict = check(&history);
        println!("\n{}\n{verdict}", waits::report(&history, &saboteur.events));
        healed?;
        ensure!(verdict.passed(), "promises were broken");

        saboteur.destroy_both_copies()?;
        let tally = reread(&addresses, &history.closing, Duration::from_secs(5))?;
        println!("Beyond one backup: {tally}.");
        Ok(())
    }
}

struct Saboteur {
    cluster: Cluster,
    most_nodes: usize,
    old_disk: PathBuf,
    rng: Rng,
    journal: File,
    events: Vec<Event>,
}

impl Saboteur {
    fn run(&mut self, faults: &[Fault], duration: Duration) -> Result<()> {
        let started = Instant::now();
        for (done, &fault) in faults.iter().cycle().enumerate() {
            self.linger(1000..2000);
            if done >= faults.len() && started.elapsed() > duration {
                break;
            }
            self.inflict(fault)
                .and_then(|()| self.cluster.wait())
                .with_context(|| format!("in {fault:?}"))?;
            self.note("whole again", &[])?;
        }
        Ok(())
    }

    fn inflict(&mut self, fault: Fault) -> Result<()> {
        let mut all = self.cluster.members.clone();
        self.rng.shuffle(&mut all);
        let (node, other) = (all[0], all[1]);
        match fault {
            Fault::Kill => self.crash("kill", &[node], |_| Ok(())),
            Fault::KillTwo => {
                self.kill("kill", &[node])?;
                self.linger(0..400);
                self.note("kill a second", &[node, other])?;
                self.cluster.kill(&[other])?;
                self.linger(1000..2000);
                self.restart(&[node, other])
            }
            Fault::KillAll => {
                self.kill("kill all", &all)?;
                self.note("start all", &all)?;
                self.cluster.restart_all()
            }
            Fault::KillTwice => {
                self.crash("kill", &[node], |_| Ok(()))?;
                self.linger(0..300);
                self.crash("kill again", &[node], |_| Ok(()))
            }
            Fault::Pause => {
                self.note("pause", &[node])?;
                self.pause(node, 2500..4000)?;
                self.note("wake", &[node])
            }
            Fault::Stutter => {
                self.note("short pauses", &all)?;
                all.iter().cycle().take(8).try_for_each(|&node| self.pause(node, 100..900))
            }
            Fault::EmptyDisk => {
                self.crash("kill, empty the disk", &[node], |this| this.empty(node))
            }
            Fault::OldDisk => {
                self.copy_disk(node)?;
                self.crash("kill, old disk", &[node], |this| this.roll_back(node))
            }
            Fault::FlippedBits => {
                self.crash("kill, flip bits", &[node], |this| this.flip_bits(node))
            }
            Fault::EmptyDiskInOutage => {
                self.crash("kill all, empty one disk", &all, |this| this.empty(node))
            }
            Fault::OldDiskInOutage => {
                self.copy_disk(node)?;
                self.crash("kill all, one old disk", &all, |this| this.roll_back(node))
            }
            Fault::Add | Fault::AddAndKill if self.cluster.numbered == self.most_nodes => Ok(()),
            Fault::Add => {
                self.note("add a node", &[])?;
                self.cluster.add_while(|_| Ok(()))
            }
            Fault::AddAndKill => {
                self.note("add a node, kill another", &[node])?;
                let delay = Duration::from_millis(self.rng.u64(50..500));
                self.cluster.add_while(|cluster| {
                    sleep(delay);
                    cluster.kill(&[node])?;
                    sleep(Duration::from_secs(1));
                    cluster.restart(node)
                })
            }
            Fault::Remove if all.len() <= 4 => Ok(()),
            Fault::Remove => {
                self.note("remove", &[node])?;
                self.cluster.remove(node)
            }
        }
    }

    /// Empties all disks but two at once, which leaves some rows without any copy.
    fn destroy_both_copies(&mut self) -> Result<()> {
        let members = self.cluster.members.clone();
        let victims = &members[..(members.len() - 2).max(2)];
        self.kill("kill, empty the disks", victims)?;
        for &node in victims {
            self.empty(node)?;
        }
        self.restart(victims)
    }

    /// Kills the nodes, tampers with their disks, and starts them again in the given order.
    fn crash(
        &mut self,
        what: &str,
        nodes: &[usize],
        tamper: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<()> {
        self.kill(what, nodes)?;
        tamper(self)?;
        // A node that is back before it is missed takes other paths than one that was replaced.
        if self.rng.u32(..4) > 0 {
            self.linger(1500..2500);
        }
        self.restart(nodes)
    }

    fn kill(&mut self, what: &str, nodes: &[usize]) -> Result<()> {
        self.note(what, nodes)?;
        self.cluster.kill(nodes)
    }

    fn restart(&mut self, nodes: &[usize]) -> Result<()> {
        self.note("restart", nodes)?;
        for &node in nodes {
            self.cluster.restart(node)?;
            if nodes.len() > 1 {
                self.linger(0..800);
            }
        }
        Ok(())
    }

    fn pause(&mut self, node: usize, milliseconds: std::ops::Range<u64>) -> Result<()> {
        self.cluster.signal(node, Signal::STOP)?;
        self.linger(milliseconds);
        self.cluster.signal(node, Signal::CONT)
    }

    /// Keeps a copy of a disk as of one instant, and lets it grow old.
    fn copy_disk(&mut self, node: usize) -> Result<()> {
        self.note("pause to copy the disk", &[node])?;
        self.cluster.signal(node, Signal::STOP)?;
        let copy = std::process::Command::new("cp")
            .arg("-a")
            .arg(self.cluster.disk(node))
            .arg(&self.old_disk)
            .status();
        self.cluster.signal(node, Signal::CONT)?;
        ensure!(copy?.success(), "cannot copy the disk");
        self.linger(1000..2000);
        self.cluster.wait()
    }

    fn roll_back(&mut self, node: usize) -> Result<()> {
        fs::remove_dir_all(self.cluster.disk(node))?;
        Ok(fs::rename(&self.old_disk, self.cluster.disk(node))?)
    }

    fn empty(&mut self, node: usize) -> Result<()> {
        fs::remove_dir_all(self.cluster.disk(node))?;
        Ok(fs::create_dir(self.cluster.disk(node))?)
    }

    /// Flips a bit in the written part of about half the files. Zeroes at the end are only spare room.
    fn flip_bits(&mut self, node: usize) -> Result<()> {
        let mut files = files_under(&self.cluster.disk(node))?;
        files.retain(|path| !path.ends_with("pid"));
        self.rng.shuffle(&mut files);
        files.sort_by_key(|path| path.metadata().is_ok_and(|file| file.len() < 4096));
        for path in &files[..files.len().div_ceil(2)] {
            let bytes = fs::read(path)?;
            let Some(last) = bytes.iter().rposition(|&byte| byte != 0) else { continue };
            let at = self.rng.usize(..=last);
            let flipped = bytes[at] ^ (1 << self.rng.u8(..8));
            OpenOptions::new().write(true).open(path)?.write_all_at(&[flipped], at as u64)?;
        }
        Ok(())
    }

    fn linger(&mut self, milliseconds: std::ops::Range<u64>) {
        sleep(Duration::from_millis(self.rng.u64(milliseconds)));
    }

    fn note(&mut self, what: &str, nodes: &[usize]) -> Result<()> {
        let event = Event { at: now(), nodes: nodes.to_vec(), what: what.into() };
        println!("{event}");
        writeln!(self.journal, "{event}")?;
        self.events.push(event);
        Ok(())
    }
}

fn files_under(directory: &Path) -> Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        if path.is_dir() { files.extend(files_under(&path)?) } else { files.push(path) }
    }
    files.sort();
    Ok(files)
}

/// A base port from which this many nodes find their three ports free, below the ephemeral range.
fn free_ports(nodes: u16) -> Result<u16> {
    let is_free = |port| TcpListener::bind(("127.0.0.1", port)).is_ok();
    std::iter::repeat_with(|| fastrand::u16(20_000..27_000))
        .take(100)
        .find(|base| {
            (0..nodes).all(|i| [0, 2000, 4000].iter().all(|offset| is_free(base + i + offset)))
        })
        .context("no free ports")
}
