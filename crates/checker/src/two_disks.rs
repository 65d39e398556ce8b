//! Two disks are lost at once, under load, in every combination of ways.
//!
//! That is more than one backup covers, so no history can be closed. Instead each row has one
//! writer, who counts it up and remembers when each value was acknowledged. Afterwards a row must be
//! refused or current, and a cluster that refuses any must not call itself whole.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{scope, sleep};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use clap::ValueEnum;
use fastrand::Rng;

use crate::check::claims_nothing;
use crate::cluster::{Cluster, copy_directory};
use crate::ports::Ports;
use crate::record::TIMEOUT;
use crate::wire::{Connection, Failure};

const ROWS: usize = 120;
const WRITERS: usize = 6;
/// What was acknowledged this long before the losses is witnessed, even with no `cluster wait`.
const UNSEEN: Duration = Duration::from_secs(1);
const RECOVERY_SECONDS: &str = "4";
const READ_PATIENCE: Duration = Duration::from_millis(1500);

#[derive(Clone, Copy, Debug)]
enum Loss {
    Old,
    Empty,
    Damaged,
}

const PAIRS: [[Loss; 2]; 6] = [
    [Loss::Old, Loss::Old],
    [Loss::Old, Loss::Empty],
    [Loss::Old, Loss::Damaged],
    [Loss::Empty, Loss::Empty],
    [Loss::Empty, Loss::Damaged],
    [Loss::Damaged, Loss::Damaged],
];

#[derive(Clone, Copy, Debug, Eq, PartialEq, ValueEnum)]
enum Circumstance {
    /// `cluster wait` succeeds just before the losses.
    Whole,
    /// Nobody waits, so only time protects the writes.
    Sudden,
    /// All other nodes are killed too, with their disks intact, and return last.
    Outage,
    /// One of the two has restarted since the old copies were made, so they name old epochs.
    AfterFailover,
    /// A node has joined since the old copies were made, so partitions have moved.
    AfterMove,
    /// The two return, and then all nodes restart: a refusal must be remembered.
    RestartAgain,
    /// A third node has been down since the old copies were made. It returns with the two, and the
    /// rest return last. On three nodes an old disk is noticed only as a copy of files.
    ThirdAway,
    /// The old copies have run as a cluster of their own, with copies of all the other disks.
    AfterRehearsal,
}

#[derive(clap::Args)]
pub struct TwoDisks {
    /// The `shardline` program.
    #[arg(long, default_value = "target/release/shardline")]
    binary: PathBuf,
    /// A new directory for the clusters. Only those that break a promise are kept.
    #[arg(long)]
    dir: PathBuf,
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(3..10))]
    nodes: u16,
    /// Each is tried with every pair of losses [default: all].
    #[arg(long, value_delimiter = ',')]
    circumstances: Vec<Circumstance>,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Flags for every node, after `--`.
    #[arg(last = true)]
    node_flags: Vec<String>,
}

/// When each value of a row was acknowledged, in order.
type Acknowledged = Vec<(Instant, i64)>;

impl TwoDisks {
    /// Prints what it finds, and fails unless every promise held.
    pub fn run(self) -> Result<()> {
        ensure!(!self.dir.exists(), "{} exists already", self.dir.display());
        let (all, chosen) = (Circumstance::value_variants(), &self.circumstances[..]);
        let (mut rng, mut has_passed) = (Rng::with_seed(self.seed), true);
        for &circumstance in if chosen.is_empty() { all } else { chosen } {
            let ports = self.nodes + 1;
            let claimed = Ports::claim(ports * PAIRS.len() as u16)?;
            let base_ports = (claimed.base..).step_by(ports.into());
            scope(|scope| {
                let mut trials = Vec::new();
                for (losses @ [first, second], base_port) in PAIRS.into_iter().zip(base_ports) {
                    let name = format!("{circumstance:?}-{first:?}-{second:?}");
                    let (this, dir, rng) = (&self, self.dir.join(&name), rng.fork());
                    let trial = move || {
                        let tally = this.trial(circumstance, losses, &dir, base_port, rng)?;
                        anyhow::Ok(fs::remove_dir_all(dir).map(|()| tally)?)
                    };
                    trials.push((name, scope.spawn(trial)));
                }
                for (name, trial) in trials {
                    let result = trial.join().expect("a trial panicked");
                    has_passed &= result.is_ok();
                    let said = result.unwrap_or_else(|error| format!("BROKEN: {error:#}"));
                    println!("{name:<30} {said}");
                }
            });
        }
        ensure!(has_passed, "promises were broken; the evidence is in {}", self.dir.display());
        Ok(fs::remove_dir(&self.dir)?)
    }

    fn trial(
        &self,
        circumstance: Circumstance,
        losses: [Loss; 2],
        dir: &Path,
        base_port: u16,
        mut rng: Rng,
    ) -> Result<String> {
        fs::create_dir_all(dir)?;
        let flags: Vec<_> = self.node_flags.iter().map(String::as_str).collect();
        let mut cluster = Cluster::start(
            &self.binary,
            dir.join("cluster"),
            (self.nodes.into(), None),
            base_port,
            &flags,
        )?;
        let addresses: Vec<_> =
            (0..self.nodes).map(|node| format!("127.0.0.1:{}", base_port + node)).collect();
        Connection::open(&addresses[0], TIMEOUT)?.query(&format!(
            "CREATE TABLE tallies (id bigint PRIMARY KEY, value bigint NOT NULL); \
             INSERT INTO tallies SELECT generate_series(0, {ROWS} - 1), 0"
        ))?;
        let mut nodes = cluster.members.clone();
        rng.shuffle(&mut nodes);
        let victims = [nodes[0], nodes[1]];
        let copy = |node: usize| dir.join(format!("old-{node}"));

        if circumstance == Circumstance::AfterRehearsal {
            rehearse(&cluster, copy)?;
        }

        let is_stopping = AtomicBool::new(false);
        let (witnessed, rows) = scope(|scope| {
            let (addresses, is_stopping) = (&addresses, &is_stopping);
            let writers: Vec<_> = (0..WRITERS)
                .map(|writer| scope.spawn(move || write(writer, addresses, is_stopping)))
                .collect();
            let witnessed = age_and_kill(&mut cluster, circumstance, victims, nodes[2], copy);
            is_stopping.store(true, Relaxed);
            let rows = writers.into_iter().flat_map(|it| it.join().expect("a writer panicked"));
            (witnessed, rows.collect::<Vec<_>>())
        });
        let witnessed = witnessed.context("before the losses")?;

        for (node, loss) in victims.into_iter().zip(losses) {
            match loss {
                Loss::Old => {
                    // Without this file it passes for a move, so that only the witnesses can tell.
                    if circumstance != Circumstance::ThirdAway || self.nodes > 3 {
                        _ = fs::remove_file(copy(node).join("place"));
                    }
                    cluster.replace_disk(node, &copy(node))?;
                }
                Loss::Empty => cluster.empty_disk(node)?,
                Loss::Damaged => cluster.damage_disk(node, &mut rng)?,
            }
        }
        let returning = match circumstance {
            Circumstance::Outage => &nodes[..],
            Circumstance::ThirdAway => &nodes[..3],
            _ => &victims,
        };
        returning.iter().try_for_each(|&node| cluster.restart(node))?;
        if circumstance == Circumstance::ThirdAway {
            sleep(2 * UNSEEN);
            let running = Vec::from_iter(nodes[..3].iter().map(|&node| addresses[node].clone()));
            judge(&running, &rows, witnessed, false)?;
            nodes[3..].iter().try_for_each(|&node| cluster.restart(node))?;
        }
        if circumstance == Circumstance::RestartAgain {
            sleep(Duration::from_millis(rng.u64(..3000)));
            cluster.kill(&nodes)?;
            nodes.iter().try_for_each(|&node| cluster.restart(node))?;
        }
        let is_whole = cluster.wait_for(RECOVERY_SECONDS).is_ok();
        if let Some(node) = nodes.iter().find(|&&node| cluster.running(node).is_none()) {
            bail!("node {node} has died by itself");
        }
        judge(&addresses, &rows, witnessed, is_whole)
    }
}

/// Runs copies of all the disks through more epochs than the originals will see, and keeps them.
fn rehearse(cluster: &Cluster, copy: impl Fn(usize) -> PathBuf) -> Result<()> {
    let original = |node| cluster.disk(node).with_extension("original");
    cluster.kill(&cluster.members)?;
    for &node in &cluster.members {
        fs::rename(cluster.disk(node), original(node))?;
        copy_directory(&original(node), &cluster.disk(node))?;
    }
    for _ in 0..4 {
        cluster.restart_all()?;
        cluster.wait()?;
        cluster.kill(&cluster.members)?;
    }
    for &node in &cluster.members {
        fs::rename(cluster.disk(node), copy(node))?;
        fs::rename(original(node), cluster.disk(node))?;
    }
    cluster.restart_all()?;
    cluster.wait()
}

/// Copies the victims' disks, lets the copies grow old, and kills. Returns the time before which
/// every acknowledged write must have been witnessed.
fn age_and_kill(
    cluster: &mut Cluster,
    circumstance: Circumstance,
    victims: [usize; 2],
    third: usize,
    copy: impl Fn(usize) -> PathBuf,
) -> Result<Instant> {
    sleep(Duration::from_millis(500));
    for node in victims.into_iter().filter(|_| circumstance != Circumstance::AfterRehearsal) {
        cluster.copy_disk(node, &copy(node))?;
        cluster.wait()?;
    }
    match circumstance {
        Circumstance::AfterFailover => {
            cluster.kill(&victims[..1])?;
            sleep(Duration::from_secs(1));
            cluster.restart(victims[0])?;
        }
        Circumstance::ThirdAway => {
            cluster.kill(&[third])?;
            sleep(2 * UNSEEN);
        }
        Circumstance::AfterMove => cluster.add_while(|_| Ok(()))?,
        _ => {}
    }
    sleep(2 * UNSEEN);
    let mut witnessed = Instant::now();
    if matches!(circumstance, Circumstance::Sudden | Circumstance::ThirdAway) {
        witnessed -= UNSEEN;
    } else {
        cluster.wait()?;
    }
    let is_outage = matches!(circumstance, Circumstance::Outage | Circumstance::ThirdAway);
    let mut killed = if is_outage { cluster.members.clone() } else { victims.to_vec() };
    killed.retain(|&node| node != third || circumstance != Circumstance::ThirdAway);
    cluster.kill(&killed)?;
    Ok(witnessed)
}

/// Counts up its share of the rows, through one node after another.
fn write(writer: usize, addresses: &[String], is_stopping: &AtomicBool) -> Vec<Acknowledged> {
    let mut rows = vec![vec![(Instant::now(), 0)]; ROWS / WRITERS];
    let mut turns = (0..rows.len()).cycle().take_while(|_| !is_stopping.load(Relaxed));
    let addresses = addresses.iter().cycle().skip(writer);
    for address in addresses.take_while(|_| !is_stopping.load(Relaxed)) {
        let Ok(mut connection) = Connection::open(address, READ_PATIENCE) else { continue };
        for row in turns.by_ref() {
            let sql = count_up(writer * rows.len() + row);
            let Ok(Some(value)) = ask(&mut connection, &sql) else { break };
            rows[row].push((Instant::now(), value));
            sleep(Duration::from_millis(5));
        }
    }
    rows
}

fn count_up(id: usize) -> String {
    format!("UPDATE tallies SET value = value + 1 WHERE id = {id} RETURNING value")
}

fn ask(connection: &mut Connection, sql: &str) -> Result<Option<i64>, Failure> {
    Ok(connection.query(sql)?.concat().concat().parse().ok())
}

fn judge(
    addresses: &[String],
    rows: &[Acknowledged],
    witnessed: Instant,
    is_whole: bool,
) -> Result<String> {
    let patience = if is_whole { TIMEOUT } else { READ_PATIENCE };
    let read = |id: usize| {
        let select = format!("SELECT value FROM tallies WHERE id = {id}");
        let mut connection = Connection::open(&addresses[id % addresses.len()], patience)?;
        match id % 2 {
            0 => ask(&mut connection, &select),
            _ => Ok(ask(&mut connection, &count_up(id))?.map(|value| value - 1)),
        }
    };
    let replies: Vec<_> = scope(|scope| {
        let readers: Vec<_> = (0..ROWS).map(|id| scope.spawn(move || read(id))).collect();
        readers.into_iter().map(|reader| reader.join().expect("a reader panicked")).collect()
    });
    let (mut current, mut unseen, mut refused, mut wrong) = (0, 0, 0, Vec::new());
    for (id, (reply, row)) in replies.iter().zip(rows).enumerate() {
        let floor = row.iter().rfind(|(at, _)| *at < witnessed).map_or(0, |&(_, value)| value);
        match reply {
            Ok(Some(value)) if *value >= row[row.len() - 1].1 => current += 1,
            Ok(Some(value)) if *value >= floor => unseen += 1,
            Err(Failure::Broken(_)) if !is_whole => refused += 1,
            Err(Failure::Error { code, .. }) if !is_whole && claims_nothing(code) => refused += 1,
            _ => wrong.push(format!("row {id} gave {reply:?} after {floor} was acknowledged")),
        }
    }
    let state = if is_whole { "whole" } else { "not whole" };
    if let Some(first) = wrong.first() {
        bail!("{} wrong answers from a cluster that is {state}: {first}", wrong.len());
    }
    Ok(format!("{state}: {current} rows current, {refused} refused, {unseen} lack the last second"))
}
