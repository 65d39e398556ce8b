//! The nemesis, in Jepsen's sense: it injects the faults of a local trial.
//!
//! Each is healed, and `cluster wait` succeeds, before the next, so the promises allow no loss at
//! any point. Only the last act goes beyond one backup, after the history is closed.

mod storm_record;

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::ValueEnum;
use fastrand::Rng;
use rustix::process::Signal;

use crate::clock::Clock;
use crate::cluster::{Cluster, copy_directory};
use crate::history::now;
use crate::network::Network;
use crate::waits::Event;
use storm_record::StormRecord;

const CLOCK_ERRORS: [i64; 8] = [-86_400, -20, -3, 0, 0, 3, 20, 86_400];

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
    /// Cuts a node off from its peers, but not from its clients.
    Isolate,
    /// A node can send but not receive, or the reverse.
    OneWay,
    /// Two nodes lose each other, and both still reach the rest.
    PartialCut,
    /// Cuts the cluster into halves.
    Split,
    /// Random cuts that change faster than failovers finish.
    Flap,
    /// Connections between nodes break, again and again.
    Resets,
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
    /// Kills a node while another is drained.
    RemoveAndKill,
    /// One step of a rolling restart.
    DrainAndRestart,
    /// A node dies for good. A new one is added, and it is removed.
    Replace,
    /// All nodes are killed and one never returns. It is forgotten, and a new one is added.
    Forget,
    /// Kills, pauses and cuts that overlap at random, with one disk lost in their midst.
    Storm,
    /// A node is paused until it has been replaced, and wakes cut off from all who could tell it.
    WakeAlone,
    /// A node runs for a tenth of the time, in slices too short for it to seem dead.
    Slow,
    /// The first node gets back its disk from before any node was added.
    FirstDisk,
    /// The same while all nodes are down, and that node returns first.
    FirstDiskInOutage,
    /// A node is killed, and half of the others never get what it sent in its last moments.
    KillUnheard,
    /// A node hands over its roles and closes its sessions, and is started again within its grace.
    PlannedRestart,
    /// During such a grace, another node or all are killed.
    RestartAndKill,
    /// During such a grace, one disk is emptied: the absent node's, or another.
    RestartAndEmptyDisk,
}

impl Fault {
    pub fn needs_relays(self) -> bool {
        use Fault::*;
        matches!(
            self,
            Isolate | OneWay | PartialCut | Split | Flap | Resets | Storm | WakeAlone | KillUnheard
        )
    }
}

pub struct Nemesis {
    cluster: Cluster,
    network: Option<Arc<Network>>,
    most_nodes: usize,
    old_disk: PathBuf,
    first_disk: PathBuf,
    rng: Rng,
    journal: File,
    pub events: Vec<Event>,
}

impl Nemesis {
    pub fn new(
        cluster: Cluster,
        network: Option<Arc<Network>>,
        most_nodes: usize,
        directory: &Path,
        seed: u64,
    ) -> Result<Nemesis> {
        let (old_disk, journal) =
            (directory.join("old-disk"), File::create(directory.join("events"))?);
        let (rng, events) = (Rng::with_seed(seed), Vec::new());
        let first_disk = directory.join("first-disk");
        Ok(Nemesis { cluster, network, most_nodes, old_disk, first_disk, rng, journal, events })
    }

    /// Keeps a copy of the first node's disk, and then adds nodes until there are this many.
    pub fn grow_to(&mut self, nodes: usize) -> Result<()> {
        self.cluster.copy_disk(0, &self.first_disk)?;
        while self.cluster.members.len() < nodes {
            self.note("add a node", &[])?;
            self.cluster.add_while(|_| Ok(()))?;
        }
        self.cluster.wait()
    }

    /// From now on, one node's clock is set anew before each fault.
    pub fn unsettle_a_clock(&mut self, stem: &Path) -> Result<()> {
        let node = self.rng.choice(self.cluster.members.clone()).context("there is no node")?;
        self.cluster.wrong_clock = Some((node, Clock::build(stem)?));
        self.cluster.kill(&[node])?;
        self.cluster.restart(node)?;
        self.cluster.wait()
    }

    fn set_clock(&mut self) -> Result<()> {
        let Some((node, clock)) = &self.cluster.wrong_clock else { return Ok(()) };
        let seconds = CLOCK_ERRORS[self.rng.usize(..CLOCK_ERRORS.len())];
        clock.set(seconds)?;
        self.note(&format!("clock {node} is {seconds:+} s"), &[])
    }

    pub fn run(&mut self, faults: &[Fault], duration: Duration) -> Result<()> {
        let started = Instant::now();
        for (done, &fault) in faults.iter().cycle().enumerate() {
            self.set_clock()?;
            self.linger(500..1500);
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
            Fault::Isolate => self.cut("cut off", &[node], both_ways(&[node], &all)),
            Fault::OneWay if self.rng.bool() => {
                self.cut("cut what it sends", &[node], one_way(&[node], &all))
            }
            Fault::OneWay => self.cut("cut what it receives", &[node], one_way(&all, &[node])),
            Fault::PartialCut => self.cut("cut one link", &[], both_ways(&[node], &[other])),
            Fault::Split => {
                let (left, right) = all.split_at(all.len() / 2);
                self.cut("split off", left, both_ways(left, right))
            }
            Fault::Flap => {
                self.note("flapping cuts", &all)?;
                for _ in 0..10 {
                    let mut cuts = one_way(&all, &all);
                    cuts.retain(|_| self.rng.u32(..5) == 0);
                    self.network().cut(cuts);
                    self.linger(100..700);
                }
                self.network().heal();
                Ok(())
            }
            Fault::Resets => {
                self.note("reset connections", &[])?;
                for _ in 0..15 {
                    self.network().reset_links();
                    self.linger(10..300);
                }
                Ok(())
            }
            Fault::EmptyDisk => {
                self.crash("kill, empty the disk", &[node], |this| this.cluster.empty_disk(node))
            }
            Fault::OldDisk => {
                self.copy_disk(node)?;
                self.crash("kill, old disk", &[node], |this| this.roll_back(node))
            }
            Fault::FlippedBits => self.crash("kill, flip bits", &[node], |this| {
                this.cluster.flip_bits(node, &mut this.rng)
            }),
            Fault::EmptyDiskInOutage => {
                self.crash("kill all, empty one disk", &all, |this| this.cluster.empty_disk(node))
            }
            Fault::OldDiskInOutage => {
                self.copy_disk(node)?;
                self.crash("kill all, one old disk", &all, |this| this.roll_back(node))
            }
            Fault::Add | Fault::AddAndKill | Fault::Replace | Fault::Forget
                if self.cluster.numbered == self.most_nodes =>
            {
                Ok(())
            }
            Fault::Add => {
                self.note("add a node", &[])?;
                self.cluster.add_while(|_| Ok(()))
            }
            Fault::AddAndKill => {
                self.note("add a node, kill another", &[node])?;
                let delay = Duration::from_millis(self.rng.u64(50..500));
                self.cluster.add_while(|cluster| interrupt(cluster, node, delay))
            }
            Fault::Remove | Fault::RemoveAndKill if all.len() <= 4 => Ok(()),
            Fault::Remove => {
                self.note("remove", &[node])?;
                self.cluster.remove_while(node, |_| Ok(()))
            }
            Fault::RemoveAndKill => {
                self.note("remove one, kill another", &[node, other])?;
                let delay = Duration::from_millis(self.rng.u64(50..500));
                self.cluster.remove_while(node, |cluster| interrupt(cluster, other, delay))
            }
            Fault::DrainAndRestart => {
                self.note("drain and restart", &[node])?;
                self.cluster.drain(node)?;
                self.cluster.kill(&[node])?;
                self.cluster.restart(node)
            }
            Fault::Replace => {
                self.kill("kill and replace", &[node])?;
                self.cluster.add_while(|_| Ok(()))?;
                self.cluster.remove_while(node, |_| Ok(()))
            }
            Fault::Forget => {
                self.kill("kill all, forget one", &all)?;
                self.restart(&all[1..])?;
                self.cluster.forget(node)?;
                self.cluster.add_while(|_| Ok(()))
            }
            Fault::Storm => self.storm(&all),
            Fault::WakeAlone => {
                self.note("pause and cut off", &[node])?;
                self.network().cut(both_ways(&[node], &all));
                self.pause(node, 2000..3000)?;
                self.cut("wake, still cut off", &[node], both_ways(&[node], &all))
            }
            Fault::Slow => {
                self.note("slow down", &[node])?;
                for _ in 0..80 {
                    self.pause(node, 30..60)?;
                    self.linger(4..6);
                }
                self.note("speed up", &[node])
            }
            Fault::FirstDisk | Fault::FirstDiskInOutage if !all.contains(&0) => Ok(()),
            Fault::FirstDisk => self.crash("kill, first disk", &[0], Self::restore_first_disk),
            Fault::FirstDiskInOutage => {
                all.sort();
                self.kill("kill all, first disk", &all)?;
                self.restore_first_disk()?;
                self.restart(&[0])?;
                self.linger(2000..3000);
                self.restart(&all[1..])
            }
            Fault::KillUnheard => {
                self.note("cut what it sends to half", &[node])?;
                self.network().cut(one_way(&[node], &all[1..=all.len() / 2]));
                self.linger(100..300);
                self.kill("kill", &[node])?;
                self.linger(1500..2500);
                self.network().heal();
                self.restart(&[node])
            }
            // A cluster of two releases is not finalized, and so refuses.
            Fault::PlannedRestart | Fault::RestartAndKill | Fault::RestartAndEmptyDisk
                if self.cluster.binaries.len() > 1 =>
            {
                Ok(())
            }
            Fault::PlannedRestart => self.restart_as_planned(node, |_| Ok(())),
            Fault::RestartAndKill => self.restart_as_planned(node, |this| {
                let victims = if this.rng.bool() { &all[1..] } else { &all[1..2] };
                this.kill("kill in the grace", victims)?;
                this.linger(0..2000);
                this.restart(victims)
            }),
            Fault::RestartAndEmptyDisk if self.rng.bool() => {
                self.restart_as_planned(node, |this| this.cluster.empty_disk(node))
            }
            Fault::RestartAndEmptyDisk => self.restart_as_planned(node, |this| {
                this.crash("kill, empty the disk", &[other], |this| this.cluster.empty_disk(other))
            }),
        }
    }

    fn restart_as_planned(
        &mut self,
        node: usize,
        meanwhile: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<()> {
        self.note("prepare a restart", &[node])?;
        self.cluster.prepare_restart(node)?;
        self.crash("stop as planned", &[node], meanwhile)
    }

    fn storm(&mut self, all: &[usize]) -> Result<()> {
        const BLOWS: usize = 24;
        let (victim, loss_at) = (all[0], self.rng.usize(..BLOWS));
        self.copy_disk(victim)?;
        self.note("storm", all)?;
        let (mut dead, mut paused) = (BTreeSet::new(), BTreeSet::new());
        let (mut record, mut is_cut) = (StormRecord::new(all.len()), false);
        for blow in 0..BLOWS {
            let node = if blow == loss_at { victim } else { all[self.rng.usize(..all.len())] };
            let troubled: Vec<usize> = dead.union(&paused).copied().collect();
            let action = if blow == loss_at { 0 } else { self.rng.u32(..8) };
            match (action, self.rng.choice(troubled)) {
                (0 | 1, _) if dead.insert(node) => {
                    paused.remove(&node);
                    self.cluster.kill(&[node])?;
                    record.on_kill(node, Instant::now());
                }
                (2, _) if !dead.contains(&node) && paused.insert(node) => {
                    record.on_fault(Instant::now());
                    self.cluster.signal(node, Signal::STOP)?
                }
                (3, _) => {
                    let others = &all[self.rng.usize(..all.len())..];
                    others.iter().for_each(|_| record.on_fault(Instant::now()));
                    self.network().cut(both_ways(&[node], others));
                    is_cut = true;
                }
                (4, _) => {
                    self.network().heal();
                    is_cut = false;
                }
                (5.., Some(node)) if dead.remove(&node) => self.cluster.restart(node)?,
                (5.., Some(node)) if paused.remove(&node) => {
                    self.cluster.signal(node, Signal::CONT)?
                }
                _ => {}
            }
            if blow == loss_at {
                match self.rng.u32(..4) {
                    0 => self.cluster.empty_disk(victim)?,
                    1 => self.cluster.flip_bits(victim, &mut self.rng)?,
                    _ => self.roll_back(victim)?,
                }
                dead.remove(&victim);
                self.cluster.restart(victim)?;
            }
            if dead.is_empty() && paused.is_empty() && !is_cut {
                record.on_calm(Instant::now());
            }
            self.linger(0..600);
        }
        self.note("calm", all)?;
        self.network().heal();
        paused.into_iter().try_for_each(|node| self.cluster.signal(node, Signal::CONT))?;
        dead.into_iter().try_for_each(|node| self.cluster.restart(node))?;

        let mut in_doubt = Vec::from_iter(record.killed_without_witness);
        in_doubt.retain(|&node| node != victim);
        if !in_doubt.is_empty() && self.cluster.comes_to_refuse() {
            self.note("vouch for those killed without a witness", all)?;
            in_doubt.into_iter().try_for_each(|node| self.cluster.vouch_for(node))?;
        }
        Ok(())
    }

    /// Empties all disks but two at once, which leaves some rows without any copy.
    pub fn destroy_both_copies(&mut self) -> Result<()> {
        let members = self.cluster.members.clone();
        let victims = &members[..(members.len() - 2).max(2)];
        self.kill("kill, empty the disks", victims)?;
        for &node in victims {
            self.cluster.empty_disk(node)?;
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

    fn cut(&mut self, what: &str, nodes: &[usize], cuts: Vec<(usize, usize)>) -> Result<()> {
        self.note(what, nodes)?;
        self.network().cut(cuts);
        self.linger(2000..3000);
        self.network().heal();
        self.note("heal", nodes)
    }

    fn network(&self) -> &Network {
        self.network.as_ref().expect("a trial with network faults has relays")
    }

    /// Keeps a copy of a disk as of one instant, and lets it grow old.
    fn copy_disk(&mut self, node: usize) -> Result<()> {
        self.note("pause to copy the disk", &[node])?;
        if self.old_disk.exists() {
            fs::remove_dir_all(&self.old_disk)?;
        }
        self.cluster.copy_disk(node, &self.old_disk)?;
        self.linger(1000..2000);
        self.cluster.wait()
    }

    fn roll_back(&mut self, node: usize) -> Result<()> {
        self.cluster.replace_disk(node, &self.old_disk)
    }

    fn restore_first_disk(&mut self) -> Result<()> {
        fs::remove_dir_all(self.cluster.disk(0))?;
        copy_directory(&self.first_disk, &self.cluster.disk(0))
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

fn interrupt(cluster: &Cluster, node: usize, delay: Duration) -> Result<()> {
    sleep(delay);
    cluster.kill(&[node])?;
    sleep(Duration::from_secs(1));
    cluster.restart(node)
}

fn one_way(senders: &[usize], receivers: &[usize]) -> Vec<(usize, usize)> {
    senders.iter().flat_map(|&from| receivers.iter().map(move |&to| (from, to))).collect()
}

fn both_ways(some: &[usize], others: &[usize]) -> Vec<(usize, usize)> {
    [one_way(some, others), one_way(others, some)].concat()
}
