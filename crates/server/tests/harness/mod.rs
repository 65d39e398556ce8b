//! Real clusters for tests: processes of the built binary, on free ports, in a directory that goes
//! when the test does. Everything is done through the operator's own commands.

// Each test program uses only some of this.
#![allow(dead_code)]

mod clock;
mod payments;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use shardline_checker::cores;
pub use shardline_checker::ports::Ports;
use tempfile::TempDir;

#[allow(unused_imports)]
pub use clock::Clock;
#[allow(unused_imports)]
pub use payments::{Payments, Record};

/// A cluster may grow to this many nodes.
const MAX_NODES: u16 = 20;

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_shardline");

pub fn shardline() -> Command {
    command_for(PROGRAM.as_ref())
}

fn command_for(program: &Path) -> Command {
    let mut command = Command::new(program);
    cores::vary(&mut command);
    command.env("XDG_STATE_HOME", env!("CARGO_TARGET_TMPDIR"));
    command
}

/// Runs a command that must succeed, and returns what it printed.
#[track_caller]
pub fn succeed(command: &mut Command) -> String {
    let Output { status, stdout, stderr } = command.output().expect("could not run the command");
    let (stdout, stderr) = (String::from_utf8_lossy(&stdout), String::from_utf8_lossy(&stderr));
    assert!(status.success(), "{command:?} ended with {status}\n{stdout}{stderr}");
    stdout.into_owned()
}

/// Runs a command that must fail, and returns why it did.
#[track_caller]
pub fn fail(command: &mut Command) -> String {
    let output = command.output().expect("could not run the command");
    assert!(!output.status.success(), "{command:?} succeeded");
    String::from_utf8_lossy(&output.stderr).into_owned()
}

#[track_caller]
pub fn eventually(what: &str, mut condition: impl FnMut() -> bool) {
    let began = Instant::now();
    while !condition() {
        assert!(began.elapsed() < Duration::from_secs(120), "waited in vain until {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

pub fn free_ports() -> Ports {
    Ports::claim(MAX_NODES).unwrap()
}

pub struct Cluster {
    dir: TempDir,
    ports: Ports,
}

impl Cluster {
    pub fn start(nodes: u16) -> Cluster {
        Cluster::start_with(nodes, &[])
    }

    /// `flags` are those of `cluster start`; the nodes' own go after a `--`.
    pub fn start_with(nodes: u16, flags: &[&str]) -> Cluster {
        Cluster::start_by(PROGRAM.as_ref(), nodes, flags)
    }

    /// The same, with the binary of any release.
    pub fn start_by(program: &Path, nodes: u16, flags: &[&str]) -> Cluster {
        let cluster = Cluster::on(Ports::claim(nodes.max(MAX_NODES)).unwrap());
        let (nodes, port) = (nodes.to_string(), cluster.ports.base.to_string());
        let words = [&["start", "--nodes", &nodes, "--base-port", &port], flags].concat();
        succeed(&mut cluster.command_by(program, &words));
        cluster
    }

    /// Its nodes neither compile nor defer a write.
    pub fn with_general_writes(nodes: u16, partitions: u16) -> Cluster {
        let cluster = Cluster::unstarted();
        let flags = ["--nodes", &nodes.to_string(), "--partitions", &partitions.to_string()];
        succeed(cluster.start_command().args(flags).env("SHARDLINE_GENERAL_WRITES", "1"));
        cluster
    }

    /// An empty directory, and ports for it.
    pub fn unstarted() -> Cluster {
        Cluster::on(free_ports())
    }

    fn on(ports: Ports) -> Cluster {
        Cluster { dir: TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap(), ports }
    }

    /// Starts the cluster that is in the directory, on these ports.
    pub fn start_command(&self) -> Command {
        self.command(&["start", "--base-port", &self.ports.base.to_string()])
    }

    /// `shardline cluster VERB --dir DIR FLAGS...`, given the verb and the flags.
    pub fn command(&self, words: &[&str]) -> Command {
        self.command_by(PROGRAM.as_ref(), words)
    }

    /// The nodes that it starts run that program too.
    pub fn command_by(&self, program: &Path, words: &[&str]) -> Command {
        let mut command = command_for(program);
        command.args(["cluster", words[0], "--dir"]).arg(self.dir());
        if !words.contains(&"--timeout") {
            command.args(["--timeout", "120"]);
        }
        command.args(&words[1..]);
        command
    }

    #[track_caller]
    pub fn run(&self, words: &[&str]) -> String {
        succeed(&mut self.command(words))
    }

    #[track_caller]
    pub fn wait(&self) {
        self.run(&["wait"]);
    }

    #[track_caller]
    pub fn restart(&self, node: u16) {
        self.run(&["restart", "--node", &node.to_string()]);
    }

    /// Backs it up and restores it into a cluster of another shape. An error is what the tool said.
    pub fn back_up_and_restore(&self) -> Result<(), String> {
        let target = Cluster::start_with(1, &["--partitions", "3"]);
        let dir = target.dir().join("backup");
        for (verb, it, flag) in [("backup", self, "--to"), ("restore", &target, "--from")] {
            let ended =
                shardline().args([verb, &it.sql_address(0), flag]).arg(&dir).output().unwrap();
            if !ended.status.success() {
                return Err(String::from_utf8_lossy(&ended.stderr).into_owned());
            }
        }
        Ok(())
    }

    /// Like `kill -9`.
    pub fn kill(&self, node: u16) {
        self.signal(node, Signal::KILL);
        let port = ("127.0.0.1", self.http_port(node));
        eventually("the node is gone", || std::net::TcpStream::connect(port).is_err());
    }

    pub fn signal(&self, node: u16, signal: Signal) {
        let pid = fs::read_to_string(self.node_dir(node).join("pid")).unwrap();
        kill_process(Pid::from_raw(pid.trim().parse().unwrap()).unwrap(), signal).unwrap();
        // Its threads go on until one has taken the signal. One that waits for a disk stops as it wakes.
        let may_run = |thread: fs::DirEntry| {
            let status = fs::read_to_string(thread.path().join("status")).unwrap_or_default();
            status.contains("(running)") || status.contains("(sleeping)")
        };
        let threads = || fs::read_dir(format!("/proc/{}/task", pid.trim())).unwrap().flatten();
        while signal == Signal::STOP && threads().any(may_run) {
            std::thread::yield_now();
        }
    }

    /// Takes the name of a line of the kernel's status of the process, such as `VmHWM`.
    pub fn memory_mib(&self, node: u16, name: &str) -> u64 {
        let pid = fs::read_to_string(self.node_dir(node).join("pid")).unwrap();
        let status = fs::read_to_string(format!("/proc/{}/status", pid.trim())).unwrap();
        let line = status.lines().find_map(|line| line.strip_prefix(name)).unwrap();
        line.split_whitespace().nth(1).unwrap().parse::<u64>().unwrap() >> 10
    }

    pub fn dir(&self) -> &Path {
        self.dir.path()
    }

    pub fn node_dir(&self, node: u16) -> PathBuf {
        self.dir().join(format!("node-{node}"))
    }

    /// All that a node has written to standard error.
    pub fn messages(&self, node: u16) -> String {
        fs::read_to_string(self.dir().join(format!("logs/node-{node}.log"))).unwrap_or_default()
    }

    pub fn sql_port(&self, node: u16) -> u16 {
        self.ports.base + node
    }

    pub fn http_port(&self, node: u16) -> u16 {
        self.sql_port(node) + 4000
    }

    pub fn metrics(&self, node: u16) -> String {
        let agent: ureq::Agent = ureq::Agent::config_builder().proxy(None).build().into();
        let url = format!("http://127.0.0.1:{}/metrics", self.http_port(node));
        agent.get(url).call().unwrap().body_mut().read_to_string().unwrap()
    }

    pub fn sql_address(&self, node: u16) -> String {
        format!("127.0.0.1:{}", self.sql_port(node))
    }

    #[track_caller]
    pub fn connect(&self, node: u16) -> postgres::Client {
        connect(self.sql_port(node))
    }
}

#[track_caller]
pub fn connect(port: u16) -> postgres::Client {
    let config = format!("host=127.0.0.1 port={port} user=shardline dbname=shardline");
    postgres::Client::connect(&config, postgres::NoTls).expect("could not connect")
}

/// The first value of the answer, or else the error's code.
pub fn ask(client: &mut postgres::Client, sql: &str) -> String {
    let first = |message| match message {
        postgres::SimpleQueryMessage::Row(row) => row.get(0).map(String::from),
        _ => None,
    };
    match client.simple_query(sql) {
        Ok(messages) => messages.into_iter().find_map(first).unwrap_or_default(),
        Err(error) => error.code().map_or("lost", |code| code.code()).into(),
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if std::thread::panicking() {
            for node in 0..MAX_NODES {
                let messages = self.messages(node);
                let lines: Vec<_> = messages.lines().collect();
                for line in &lines[lines.len().saturating_sub(40)..] {
                    eprintln!("node-{node}: {line}");
                }
            }
        }
        let stopped = self.command(&["stop"]).output();
        assert!(std::thread::panicking() || stopped.unwrap().status.success());
    }
}
