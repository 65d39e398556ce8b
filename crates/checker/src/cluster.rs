//! A local cluster, handled as an operator would: by `shardline cluster`, signals and files.

use std::fs::{self, File, OpenOptions};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use rustix::process::{Flock, FlockType, Pid, Signal, fcntl_getlk, kill_process};

use crate::clock::Clock;

const SETTLING_SECONDS: &str = "90";
const BIG_FILE: usize = 4096;
pub const PEER_OFFSET: u16 = 2000;
pub const HTTP_OFFSET: u16 = 4000;
/// How far a node's SQL, peer and HTTP ports lie above its SQL port.
pub const PORT_OFFSETS: [u16; 3] = [0, PEER_OFFSET, HTTP_OFFSET];

/// A running node locks its `pid` file. The number in it outlives the node, and may be another process's by now.
pub fn pid_of(directory: &Path, node: usize) -> Option<Pid> {
    let file = File::open(directory.join(format!("node-{node}/pid"))).ok()?;
    fcntl_getlk(&file, &Flock::from(FlockType::WriteLock)).ok()??.pid
}

/// Without a parent to reap it, a process that has ended may linger.
fn has_ended(pid: Pid) -> bool {
    let mut threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    let is_live = |stat: String| !stat.contains(") Z ");
    !threads.any(|thread| fs::read_to_string(thread.path().join("stat")).is_ok_and(is_live))
}

pub fn copy_directory(from: &Path, to: &Path) -> Result<()> {
    let status = Command::new("cp").arg("-a").arg(from).arg(to).status()?;
    ensure!(status.success(), "cannot copy {}", from.display());
    Ok(())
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

fn flip_bit(path: &Path, bytes: &[u8], at: usize, rng: &mut Rng) -> Result<()> {
    let flipped = bytes[at] ^ (1 << rng.u8(..8));
    Ok(OpenOptions::new().write(true).open(path)?.write_all_at(&[flipped], at as u64)?)
}

pub struct Cluster {
    /// Each command is run by one of them, which is then the binary of the nodes that it starts.
    pub binaries: Vec<PathBuf>,
    directory: PathBuf,
    /// The nodes that have been added and not removed.
    pub members: Vec<usize>,
    /// How many nodes there have ever been.
    pub numbered: usize,
    /// A node that starts with a clock of its own.
    pub wrong_clock: Option<(usize, Clock)>,
}

impl Cluster {
    pub fn start(
        binary: &Path,
        directory: PathBuf,
        (nodes, partitions): (usize, Option<u32>),
        base_port: u16,
        node_flags: &[&str],
    ) -> Result<Cluster> {
        let cluster = Cluster {
            binaries: vec![binary.into()],
            directory,
            members: (0..nodes).collect(),
            numbered: nodes,
            wrong_clock: None,
        };
        let partitions = partitions.map_or(String::new(), |count| format!("--partitions {count}"));
        let start = format!("start --nodes {nodes} --base-port {base_port} {partitions} --");
        cluster.command(&[&Vec::from_iter(start.split_whitespace()), node_flags].concat())?;
        cluster.wait()?;
        Ok(cluster)
    }

    /// Returns once redundancy is whole again.
    pub fn wait(&self) -> Result<()> {
        self.wait_for(SETTLING_SECONDS)
    }

    pub fn wait_for(&self, seconds: &str) -> Result<()> {
        self.command(&["wait", "--timeout", seconds])
    }

    pub fn restart(&self, node: usize) -> Result<()> {
        let mut command = self.prepare(&["restart", "--node", &node.to_string()]);
        if let Some((_, clock)) = self.wrong_clock.as_ref().filter(|it| it.0 == node) {
            clock.give_to(&mut command);
        }
        run(&mut command).map(drop)
    }

    pub fn restart_all(&self) -> Result<()> {
        if let Some((node, _)) = self.wrong_clock.as_ref().filter(|it| self.members.contains(&it.0))
        {
            self.restart(*node)?;
        }
        self.command(&["start"])
    }

    pub fn add_while(&mut self, meanwhile: impl FnOnce(&Cluster) -> Result<()>) -> Result<()> {
        self.members.push(self.numbered);
        self.numbered += 1;
        self.command_while(&["add"], meanwhile)
    }

    pub fn remove_while(
        &mut self,
        node: usize,
        meanwhile: impl FnOnce(&Cluster) -> Result<()>,
    ) -> Result<()> {
        self.members.retain(|&member| member != node);
        self.command_while(&["remove", "--node", &node.to_string()], meanwhile)
    }

    pub fn drain(&self, node: usize) -> Result<()> {
        self.command(&["drain", "--node", &node.to_string()])
    }

    /// It is refused while the cluster is not whole, as during a split, and is then ordered again.
    pub fn prepare_restart(&self, node: usize) -> Result<()> {
        let order =
            format!("restart --node {node} --prepare --notice 0 --timeout {SETTLING_SECONDS}");
        let order = Vec::from_iter(order.split(' '));
        for _ in 0..3 {
            match self.command(&order) {
                Err(error) if error.to_string().contains("is not whole") => self.wait()?,
                ended => return ended,
            }
        }
        self.command(&order)
    }

    pub fn forget(&mut self, node: usize) -> Result<()> {
        self.members.retain(|&member| member != node);
        self.command(&["forget", "--node", &node.to_string()])
    }

    pub fn signal(&self, node: usize, signal: Signal) -> Result<()> {
        let pid = self.running(node).with_context(|| format!("node {node} has died by itself"))?;
        Ok(kill_process(pid, signal)?)
    }

    /// Kills the nodes together, and returns when they are dead.
    pub fn kill(&self, nodes: &[usize]) -> Result<()> {
        let pids = Vec::from_iter(nodes.iter().filter_map(|&node| self.running(node)));
        nodes.iter().try_for_each(|&node| self.signal(node, Signal::KILL))?;
        while !pids.iter().copied().all(has_ended) {
            sleep(Duration::from_millis(5));
        }
        Ok(())
    }

    /// The node's process, unless it has ended.
    pub fn running(&self, node: usize) -> Option<Pid> {
        pid_of(&self.directory, node)
    }

    pub fn disk(&self, node: usize) -> PathBuf {
        self.directory.join(format!("node-{node}"))
    }

    /// Pauses the node meanwhile, so that the copy is of one instant.
    pub fn copy_disk(&self, node: usize, to: &Path) -> Result<()> {
        self.signal(node, Signal::STOP)?;
        let copied = copy_directory(&self.disk(node), to);
        self.signal(node, Signal::CONT).and(copied)
    }

    pub fn replace_disk(&self, node: usize, with: &Path) -> Result<()> {
        fs::remove_dir_all(self.disk(node))?;
        Ok(fs::rename(with, self.disk(node))?)
    }

    /// Whether it ends up refusing partitions for want of a good replica, rather than being whole.
    pub fn comes_to_refuse(&self) -> bool {
        let mut failures = (0..9).map_while(|_| self.wait_for("10").err());
        failures.any(|error| format!("{error:#}").contains("no good replica"))
    }

    /// Says that a disk is current, as an operator must if its node has crashed while it had no witness.
    pub fn vouch_for(&self, node: usize) -> Result<()> {
        match fs::remove_file(self.disk(node).join("log/unwitnessed")) {
            Err(error) if error.kind() != std::io::ErrorKind::NotFound => Err(error.into()),
            _ => Ok(()),
        }
    }

    pub fn empty_disk(&self, node: usize) -> Result<()> {
        fs::remove_dir_all(self.disk(node))?;
        Ok(fs::create_dir(self.disk(node))?)
    }

    /// Flips a bit in the written part of about half the files. Zeroes at the end are only spare room.
    pub fn flip_bits(&self, node: usize, rng: &mut Rng) -> Result<()> {
        let mut files = files_under(&self.disk(node))?;
        files.retain(|path| !path.ends_with("pid"));
        rng.shuffle(&mut files);
        files.sort_by_key(|path| path.metadata().is_ok_and(|file| file.len() < BIG_FILE as u64));
        for path in &files[..files.len().div_ceil(2)] {
            let bytes = fs::read(path)?;
            let Some(last) = bytes.iter().rposition(|&byte| byte != 0) else { continue };
            let at = rng.usize(..=last);
            flip_bit(path, &bytes, at, rng)?;
        }
        Ok(())
    }

    /// Flips a bit in a byte that is not zero, in each big file. Under a light load, `flip_bits`
    /// mostly hits padding.
    pub fn damage_disk(&self, node: usize, rng: &mut Rng) -> Result<()> {
        for path in files_under(&self.disk(node))? {
            let bytes = fs::read(&path)?;
            let written: Vec<_> = (0..bytes.len()).filter(|&at| bytes[at] != 0).collect();
            if let Some(at) = rng.choice(written).filter(|_| bytes.len() >= BIG_FILE) {
                flip_bit(&path, &bytes, at, rng)?;
            }
        }
        Ok(())
    }

    fn command_while(
        &self,
        arguments: &[&str],
        meanwhile: impl FnOnce(&Cluster) -> Result<()>,
    ) -> Result<()> {
        std::thread::scope(|scope| {
            let command = scope.spawn(|| self.command(arguments));
            meanwhile(self).and(command.join().expect("a command does not panic"))
        })
    }

    fn command(&self, arguments: &[&str]) -> Result<()> {
        run(&mut self.prepare(arguments)).map(drop)
    }

    pub fn prepare(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new(&self.binaries[fastrand::usize(..self.binaries.len())]);
        crate::cores::vary(&mut command);
        command.args(["cluster", arguments[0], "--dir"]).arg(&self.directory).args(&arguments[1..]);
        command
    }
}

/// Returns what it has printed.
pub fn run(command: &mut Command) -> Result<String> {
    let output = command.output().with_context(|| format!("cannot run {command:?}"))?;
    let said = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    ensure!(output.status.success(), "{command:?} failed:\n{said}");
    Ok(said)
}

impl Drop for Cluster {
    fn drop(&mut self) {
        for node in 0..self.numbered {
            // It is no fault if the node is dead already.
            let _ = self.signal(node, Signal::KILL);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::ExitStatusExt;

    use super::*;

    #[test]
    fn a_process_that_has_a_dead_nodes_id_is_left_alone() {
        let home = tempfile::tempdir().unwrap();
        let mut stranger = Command::new("sleep").arg("60").spawn().unwrap();
        let cluster = Cluster {
            binaries: Vec::new(),
            directory: home.path().into(),
            members: vec![0],
            numbered: 1,
            wrong_clock: None,
        };
        fs::create_dir(cluster.disk(0)).unwrap();
        fs::write(cluster.disk(0).join("pid"), stranger.id().to_string()).unwrap();
        drop(cluster);
        kill_process(Pid::from_child(&stranger), Signal::TERM).unwrap();
        assert_eq!(stranger.wait().unwrap().signal(), Some(Signal::TERM.as_raw()));
    }
}
