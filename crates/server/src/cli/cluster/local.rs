//! A cluster whose nodes are processes on this machine, each counted as a machine of its own.
//!
//! Its directory holds `cluster.json`, and for node `i` the data in `node-i/` and the messages in
//! `logs/node-i.log`. Nothing that the commands need is kept in a node's own directory, so a node can
//! be restarted whatever has become of it.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Signal, kill_process};
use serde::{Deserialize, Serialize};

use super::progress::Deadline;
use crate::http::client::{Api, for_all};
use crate::node::Directory;
use crate::ports;

const LAYOUT: &str = "cluster.json";
/// Each node is told to join this many others, so that it can while some are down.
const SEEDS: usize = 3;

#[derive(Clone, Default, Deserialize, Serialize)]
pub struct Layout {
    pub base_port: u16,
    /// The nodes that should be running.
    pub nodes: BTreeSet<u16>,
    /// Those that an unfinished `cluster add` was adding.
    pub joining: BTreeSet<u16>,
    /// How many indexes have been used. None is used twice, since a name is for life.
    pub next_index: u16,
    /// Once set, no command bootstraps a cluster here again, even if every node has lost its data.
    #[serde(alias = "founded")]
    pub bootstrapped: bool,
    pub certs: Option<PathBuf>,
    pub node_flags: Vec<String>,
    /// The nodes are in these in turn, by their indexes.
    #[serde(default)]
    pub zones: Vec<String>,
}

impl Layout {
    fn read(dir: &Path) -> Result<Option<Layout>> {
        let path = dir.join(LAYOUT);
        let layout = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            read => read.and_then(|json| Ok(serde_json::from_slice(&json)?)),
        };
        layout.map(Some).with_context(|| format!("could not read {}", path.display()))
    }

    /// For a directory without a layout. If it has nodes' data all the same, it is their cluster.
    fn infer(dir: &Path) -> Result<Layout> {
        let used = fs::read_dir(dir)?.flatten().filter(|entry| entry.path().join("log").exists());
        let nodes: BTreeSet<_> =
            used.filter_map(|entry| index(entry.file_name().to_str()?)).collect();
        Ok(Layout {
            base_port: ports::DEFAULT_SQL,
            next_index: nodes.last().map_or(0, |last| last.saturating_add(1)),
            bootstrapped: !nodes.is_empty(),
            nodes,
            ..Layout::default()
        })
    }

    /// Takes `count` new indexes.
    pub fn grow(&mut self, count: u16) -> std::ops::Range<u16> {
        let added = self.next_index..self.next_index.saturating_add(count);
        self.next_index = added.end;
        self.nodes.extend(added.clone());
        added
    }
}

#[derive(Clone)]
pub struct Local {
    dir: PathBuf,
    pub layout: Layout,
}

/// A layout that has been saved, so that an interrupted start can be resumed, but not yet tried.
pub struct Proposal {
    local: Local,
    /// The file as it was.
    before: Option<Vec<u8>>,
}

impl Proposal {
    /// Starts every node. If one refuses, the change is withdrawn; after a mere timeout all goes on.
    pub fn start(self, deadline: Deadline) -> Result<()> {
        let (Layout { certs, nodes, .. }, mut children) = (&self.local.layout, Vec::new());
        let started = Api::new(certs.as_deref())
            .and_then(|api| self.local.launch(&api, nodes, deadline, &mut children));
        if started.is_err() && !deadline.has_passed() {
            self.withdraw(children)?;
        }
        started
    }

    /// Puts back the file, and ends the nodes that went by the new one.
    fn withdraw(self, mut children: Vec<(u16, Child)>) -> Result<()> {
        let Proposal { local, before } = self;
        let (path, directory) = (local.dir.join(LAYOUT), File::open(&local.dir)?);
        directory.lock()?;
        let proposed = Some(serde_json::to_vec_pretty(&local.layout)?);
        // Another command may have built on it meanwhile.
        if before == proposed || fs::read(&path).ok() != proposed {
            return Ok(());
        }
        children.iter_mut().try_for_each(|(_, child)| child.kill())?;
        children.iter_mut().try_for_each(|(_, child)| child.wait().map(drop))?;
        match before {
            Some(json) => save(&local.dir, &json),
            // Without the file, a new cluster's empty logs would pass for a bootstrapped one's.
            None if Layout::infer(&local.dir)?.bootstrapped != local.layout.bootstrapped => Ok(()),
            None => Ok(fs::remove_file(path)?),
        }
    }
}

fn save(dir: &Path, layout: &[u8]) -> Result<()> {
    let draft = dir.join(LAYOUT).with_extension("new");
    let mut file = File::create(&draft)?;
    file.write_all(layout)?;
    file.sync_all()?;
    fs::rename(draft, dir.join(LAYOUT))?;
    Ok(File::open(dir)?.sync_all()?)
}

pub fn name(index: u16) -> String {
    format!("node-{index}")
}

pub fn index(name: &str) -> Option<u16> {
    name.strip_prefix("node-")?.parse().ok()
}

impl Local {
    pub fn open(dir: &Path) -> Result<Local> {
        let layout = Layout::read(dir)?.with_context(|| {
            format!("there is no cluster in {}; `shardline cluster start` makes one", dir.display())
        })?;
        Ok(Local { dir: std::path::absolute(dir)?, layout })
    }

    /// A new cluster has no nodes, and is saved by its first `change`.
    pub fn open_or_create(dir: &Path) -> Result<Local> {
        fs::create_dir_all(dir).with_context(|| format!("could not create {}", dir.display()))?;
        let layout = Layout::read(dir)?.map_or_else(|| Layout::infer(dir), Ok)?;
        Ok(Local { dir: std::path::absolute(dir)?, layout })
    }

    /// Changes the layout as it is now, since other commands may be running too.
    pub fn change(&mut self, change: impl FnOnce(&mut Layout)) -> Result<()> {
        let directory = File::open(&self.dir)?;
        directory.lock()?;
        if let Some(latest) = Layout::read(&self.dir)? {
            self.layout = latest;
        }
        change(&mut self.layout);

        let Layout { base_port, next_index, .. } = self.layout;
        ensure!(
            next_index <= ports::PEER_OFFSET
                && base_port.saturating_add(next_index) <= ports::HIGHEST_SQL + 1,
            "there are not enough ports for {next_index} nodes from port {base_port}"
        );
        save(&self.dir, &serde_json::to_vec_pretty(&self.layout)?)
    }

    /// Makes a change that is undone if the nodes refuse to start with it.
    pub fn propose(&mut self, change: impl FnOnce(&mut Layout)) -> Result<Proposal> {
        let before = fs::read(self.dir.join(LAYOUT)).ok();
        self.change(change)?;
        Ok(Proposal { local: self.clone(), before })
    }

    pub fn check_format(&self, index: u16) -> Result<()> {
        Directory::check_format(&self.node_dir(index))
    }

    pub fn sql_port(&self, index: u16) -> u16 {
        self.layout.base_port + index
    }

    fn address(&self, index: u16, offset: u16) -> SocketAddr {
        (Ipv4Addr::LOCALHOST, self.sql_port(index) + offset).into()
    }

    pub fn http_address(&self, index: u16) -> String {
        self.address(index, ports::HTTP_OFFSET).to_string()
    }

    fn node_dir(&self, index: u16) -> PathBuf {
        self.dir.join(name(index))
    }

    fn log_path(&self, index: u16) -> PathBuf {
        self.dir.join("logs").join(name(index) + ".log")
    }

    pub fn is_running(&self, index: u16) -> bool {
        Directory::holder(&self.node_dir(index)).is_some()
    }

    /// Makes sure that these nodes run and answer, starting any that do not.
    pub fn start(&self, api: &Api, indexes: &BTreeSet<u16>, deadline: Deadline) -> Result<()> {
        self.launch(api, indexes, deadline, &mut Vec::new())
    }

    fn launch(
        &self,
        api: &Api,
        indexes: &BTreeSet<u16>,
        deadline: Deadline,
        children: &mut Vec<(u16, Child)>,
    ) -> Result<()> {
        // A node takes its first huge pages before it can say that it wants none.
        crate::tuning::huge_pages::start_small();
        let mut waiting: Vec<u16> = indexes.iter().copied().collect();
        deadline.wait("starting nodes", || {
            for (index, child) in children.iter_mut() {
                if let Some(exit) = child.try_wait()? {
                    bail!("{} ended ({exit}): {}", name(*index), self.last_words(*index));
                }
            }
            // A node that was just killed still holds its directory, so this is asked every time.
            for &index in &waiting {
                if !children.iter().any(|(child, _)| *child == index) && !self.is_running(index) {
                    children.push((index, self.spawn(api, index)?));
                }
            }
            let answers = |&index: &u16| {
                self.is_running(index) && api.status(&self.http_address(index)).is_ok()
            };
            let mut answered = for_all(&waiting, answers).into_iter();
            waiting.retain(|_| answered.next() == Some(false));
            let up = indexes.len() - waiting.len();
            let obstacle = format!("{up} of {} answer", indexes.len());
            Ok(if waiting.is_empty() { Vec::new() } else { vec![obstacle] })
        })
    }

    fn spawn(&self, api: &Api, index: u16) -> Result<Child> {
        // Or else it could be taken for ours.
        let (http, port) = (self.http_address(index), self.sql_port(index));
        ensure!(api.status(&http).is_err(), "another cluster's node is using port {port}");

        fs::create_dir_all(self.dir.join("logs"))?;
        let log = File::options().append(true).create(true).open(self.log_path(index))?;
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["node", "--detach", "--dir"]).arg(self.node_dir(index));
        command.args(["--name", &name(index), "--machine", &format!("machine-{index}")]);
        if let Some(zone) = self.layout.zones.iter().cycle().nth(index.into()) {
            command.arg(format!("--zone={zone}"));
        }
        command.args(["--port", &self.sql_port(index).to_string()]);
        for &seed in self.layout.nodes.iter().filter(|&&seed| seed != index).take(SEEDS) {
            command.args(["--join", &self.address(seed, ports::PEER_OFFSET).to_string()]);
        }
        match &self.layout.certs {
            Some(certs) => command.arg("--certs").arg(certs),
            None => command.env_remove("SHARDLINE_CERTS"),
        };
        if !self.layout.node_flags.iter().any(|flag| flag.starts_with("--nodes-on-disk")) {
            command.args(["--nodes-on-disk", &self.layout.nodes.len().to_string()]);
        }
        command.args(&self.layout.node_flags);
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        command.spawn().with_context(|| format!("could not start {}", name(index)))
    }

    /// Why a node ended, by its messages.
    fn last_words(&self, index: u16) -> String {
        let path = self.log_path(index);
        let log = fs::read(&path).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        let last =
            log.lines().rev().find(|line| line.contains("ERROR") || line.starts_with("error"));
        format!("{} (see {})", last.unwrap_or("it gave no reason"), path.display())
    }

    /// Ends these nodes, and returns how many were running.
    pub fn stop(&self, indexes: impl Iterator<Item = u16>) -> Result<usize> {
        let running: Vec<_> = indexes
            .filter_map(|index| Some((index, Directory::holder(&self.node_dir(index))?)))
            .collect();
        let signal = |(index, pid), signal| match kill_process(pid, signal) {
            Ok(()) | Err(rustix::io::Errno::SRCH) => Ok(()),
            Err(error) => bail!("could not stop {}: {error}", name(index)),
        };
        // All are frozen first, so that the last to go do not start failing over from the first.
        running.iter().try_for_each(|&node| signal(node, Signal::STOP))?;
        for &node in &running {
            // Only one without a witness has anything to write first.
            if self.node_dir(node.0).join("log/unwitnessed").exists() {
                signal(node, Signal::TERM)?;
                signal(node, Signal::CONT)?;
            } else {
                signal(node, Signal::KILL)?;
            }
        }
        let give_up = Instant::now() + Duration::from_secs(60);
        for &(index, _) in &running {
            while self.is_running(index) {
                ensure!(Instant::now() < give_up, "{} was killed, but has not ended", name(index));
                std::thread::sleep(Duration::from_millis(5));
            }
        }
        Ok(running.len())
    }
}
