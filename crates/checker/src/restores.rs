//! Restores a run's archive to random instants, or promotes its standby, and checks each result.

use std::collections::BTreeSet;
use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::sleep;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use rustix::process::Signal;

use crate::check::restore;
use crate::cluster::{Cluster, run};
use crate::history::{Closing, History, Micros, now};
use crate::nemesis::{Fault, Nemesis};
use crate::ports::Ports;
use crate::record::{Load, Recorder, TIMEOUT};
use crate::waits::Event;
use crate::wire::Connection;

/// The manual promises an instant within this of the time that was asked.
const PRECISION: Micros = 1_000_000;
/// Nothing is demanded of the archive or the standby that is more recent.
const MOST_LAG: Micros = 5_000_000;
/// What `shardline restore` says of a time that wrong clocks have left in doubt.
const DOUBT: &str = "cannot tell which commits";
const LATER_FAULTS: [Fault; 5] =
    [Fault::Kill, Fault::Pause, Fault::EmptyDisk, Fault::OldDisk, Fault::KillAll];

#[derive(clap::Args)]
pub struct Restores {
    /// Restore the cluster's archive to this many random instants of the run.
    #[arg(long, default_value_t = 0)]
    pub restores: usize,
    /// Let a restore be refused if `events` in --dir has a fast clock before it, and several nodes out at it.
    #[arg(long)]
    pub may_refuse: bool,
    /// Go on with load and faults in one more restored cluster, and in the promoted standby.
    #[arg(long)]
    pub carry_on: bool,
}

pub struct Archive<'a> {
    pub binary: &'a Path,
    pub place: PathBuf,
}

/// A new cluster, for a restore or a standby.
pub struct Target {
    cluster: Cluster,
    directory: PathBuf,
    address: String,
    ports: Ports,
}

impl Archive<'_> {
    pub fn begin(&self, address: &str) -> Result<()> {
        run(self.command("backup", address, "--to").arg("--continuous")).map(drop)
    }

    pub fn start_standby(&self, directory: PathBuf) -> Result<Target> {
        let target = Target::start(self.binary, directory, 3)?;
        run(&mut self.command("standby", &target.address, "--from")).map(|_| target)
    }

    fn command(&self, verb: &str, address: &str, flag: &str) -> Command {
        let mut command = Command::new(self.binary);
        command.args([verb, address, flag]).arg(&self.place);
        command
    }
}

/// The times that the manual lets a restore refuse: once a clock has been fast, those at which several
/// nodes were down, frozen or split off. The samples from just before may have died with those.
fn outages(events: &str) -> Result<Vec<Range<Micros>>> {
    let events: Vec<Event> = events.lines().map(str::parse).collect::<Result<_>>()?;
    let is_fast = |it: &Event| it.what.split_once(" is +").is_some_and(|it| it.1 != "0 s");
    let since = events.iter().position(is_fast).unwrap_or(events.len());
    let faults = events[since..].split_inclusive(|it| it.what == "whole again");
    let outages = faults.filter_map(|fault| {
        let first = fault.iter().find(|it| it.nodes.len() > 1)?;
        Some(first.at.saturating_sub(2 * PRECISION)..fault.last()?.at + PRECISION)
    });
    Ok(outages.collect())
}

impl Restores {
    /// The clusters are made in `directory`, where one that fails is left.
    pub fn check(
        &self,
        archive: &Archive,
        history: &History,
        directory: &Path,
        seed: u64,
    ) -> Result<()> {
        let starts = || history.transactions.iter().map(|it| it.start);
        let span = starts().min().zip(starts().max()).map(|(first, last)| first..last - MOST_LAG);
        let span = span.filter(|it| !it.is_empty()).context("the run is too short")?;
        let events = self.may_refuse.then(|| fs::read_to_string(directory.join("events")));
        let events = events.transpose().context("--may-refuse needs the run's events")?;
        let outages = outages(&events.unwrap_or_default())?;
        let (mut rng, mut restored, mut refused) = (Rng::with_seed(seed), 0, 0);
        while restored < self.restores + usize::from(self.carry_on) {
            let instant = rng.u64(span.clone());
            let time =
                humantime::format_rfc3339_micros(UNIX_EPOCH + Duration::from_micros(instant))
                    .to_string();
            let nodes = if restored < self.restores { rng.u16(1..=3) } else { 3 };
            let target = Target::start(archive.binary, directory.join("restored"), nodes)?;
            match run(archive
                .command("restore", &target.address, "--from")
                .args(["--as-of", &time]))
            {
                Ok(said) => {
                    print!("{said}");
                    target.check(history, instant - PRECISION..instant + PRECISION)?;
                    restored += 1;
                    if restored > self.restores {
                        target.carry_on(seed).context("in the restored cluster")?;
                        break;
                    }
                }
                Err(error) => {
                    println!("{error}");
                    refused += 1;
                    let is_allowed = outages.iter().any(|it| it.contains(&instant))
                        && error.to_string().contains(DOUBT);
                    ensure!(is_allowed && refused <= self.restores, "{time} cannot be restored");
                }
            }
            target.cluster.kill(&target.cluster.members)?;
            fs::remove_dir_all(&target.directory)?;
        }
        println!("{restored} instants were restored and right, and {refused} refused.");
        Ok(())
    }

    /// Returns the time up to which it says that it has the commits.
    pub fn promote(&self, standby: &Target) -> Result<Micros> {
        // The original is still under load, and is read to the end afterwards.
        let mut promote = standby.cluster.prepare(&["promote", "--rehearsal"]);
        let (began, said) = (now(), run(&mut promote)?);
        print!("{said}");
        let time = said.split_once("has the commits up to ").and_then(|it| it.1.split_once("+00"));
        let time = humantime::parse_rfc3339_weak(time.context("it names no time")?.0)?;
        let time = time.duration_since(UNIX_EPOCH)?.as_micros() as Micros;
        ensure!(time + MOST_LAG > began, "the standby had stopped following");
        Ok(time)
    }
}

impl Target {
    fn start(binary: &Path, directory: PathBuf, nodes: u16) -> Result<Target> {
        let ports = Ports::claim(nodes)?;
        let cluster =
            Cluster::start(binary, directory.clone(), (nodes.into(), Some(4)), ports.base, &[])?;
        Ok(Target { cluster, directory, address: format!("127.0.0.1:{}", ports.base), ports })
    }

    /// It may have some later commits than its promotion has said.
    pub fn check_promoted(&self, history: &History, time: Micros) -> Result<()> {
        self.check(history, time - PRECISION..Micros::MAX).context("in the standby")?;
        crate::feed::check_heir(&self.address, history).context("in the standby's feed")
    }

    /// For a run with a consumer of the feed, just after the promotion.
    pub fn mark_feed(&self) -> Result<()> {
        crate::feed::mark_heir(&mut Connection::open(&self.address, TIMEOUT)?)
    }

    /// Kills and pauses a standby's nodes, and leaves them all running.
    pub fn disturb_until(&self, is_over: &AtomicBool, seed: u64) -> Result<()> {
        let (mut rng, cluster) = (Rng::with_seed(seed), &self.cluster);
        for turn in (0..).take_while(|_| !is_over.load(Relaxed)) {
            let node = rng.usize(..cluster.members.len());
            let mut linger = || sleep(Duration::from_millis(rng.u64(..3000)));
            if turn % 3 == 1 {
                cluster.signal(node, Signal::STOP)?;
                linger();
                cluster.signal(node, Signal::CONT)?;
            } else {
                let victims = if turn % 3 == 0 { &[node][..] } else { &cluster.members };
                cluster.kill(victims)?;
                linger();
                cluster.restart_all()?;
            }
            linger();
        }
        Ok(())
    }

    /// Records and checks a history of its own. The inherited rows must take writes, and then stay as they are.
    pub fn carry_on(self, seed: u64) -> Result<()> {
        let Target { cluster, directory, address, ports } = self;
        let send = |sql| anyhow::Ok(Connection::open(&address, TIMEOUT)?.query(sql)?);
        let rows = || {
            let Closing { mut lists, counters, accounts, mut payments } =
                Recorder::audit(&address, &[], &directory.join("audit"))?.closing;
            lists.sort();
            payments.sort();
            anyhow::Ok((
                lists,
                BTreeSet::from_iter(counters),
                BTreeSet::from_iter(accounts),
                payments,
            ))
        };
        let inherited = rows()?;
        send("UPDATE counters SET amount = amount * 1; UPDATE purses SET balance = balance * 1")?;
        send("ALTER SCHEMA public RENAME TO inherited; CREATE SCHEMA public")?;

        let nodes = cluster.members.len();
        let addresses = (ports.base..).take(nodes).map(|it| format!("127.0.0.1:{it}")).collect();
        let counter_type = "bigint".into();
        let load = Load { clients_a_node: 4, rate: 500, seed, counter_type, ..Load::default() };
        let path = directory.join("history");
        let recorder = Recorder::set_up(addresses, load, &path)?;
        let mut nemesis = Nemesis::new(cluster, None, nodes, &directory, seed)?;
        recorder.run(|| nemesis.run(&LATER_FAULTS, Duration::ZERO))??;
        recorder.close()?;
        let verdict = crate::check::check(&History::read(&path)?);
        ensure!(verdict.passed(), "promises were broken:\n{verdict}");

        send("ALTER SCHEMA public RENAME TO later; ALTER SCHEMA inherited RENAME TO public")?;
        ensure!(rows()? == inherited, "its inherited rows have changed");
        println!("It has carried on through {LATER_FAULTS:?}.");
        Ok(())
    }

    fn check(&self, history: &History, span: Range<Micros>) -> Result<()> {
        self.cluster.wait()?;
        let restored = Recorder::audit(
            &self.address,
            &restore::audits(history),
            &self.directory.join("audit"),
        )?;
        let verdict = restore::check(history, &span, restored);
        ensure!(verdict.passed(), "the rows are of no instant in {span:?}:\n{verdict}");
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_fault_of_several_nodes_after_a_fast_clock_excuses_a_refusal() {
        let events = "5 - clock 1 is +0 s; 6 - clock 1 is -3 s; 10 0,1,2 kill all; 14 - whole again; \
            20 - clock 1 is +20 s; 30 1 kill; 34 - whole again; \
            40 1 kill; 45 1,2 kill a second; 50 - whole again; 60 2 cut off; 64 - whole again";
        let expected = 43_000_000..51_000_000;
        assert_eq!(outages(&events.replace("; ", "\n")).unwrap(), [expected]);
    }
}
