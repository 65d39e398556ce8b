//! A node whose time of day is wrong, as `clock.c` arranges.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::process::Command;

use super::{Cluster, succeed};

pub struct Clock(File);

impl Clock {
    /// Restarts a node, with a clock that is so many seconds ahead.
    pub fn of(cluster: &Cluster, node: u16, seconds: i64) -> Clock {
        let clock = Clock::restart(cluster, node, seconds);
        cluster.wait();
        clock
    }

    /// The same, without waiting for the cluster to settle.
    pub fn restart(cluster: &Cluster, node: u16, seconds: i64) -> Clock {
        let [library, offset] =
            ["so", "offset"].map(|it| cluster.dir().join(format!("clock-{node}.{it}")));
        let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/harness/clock.c");
        succeed(Command::new("cc").args(["-shared", "-fPIC", source, "-ldl", "-o"]).arg(&library));
        let clock = Clock(File::create(&offset).unwrap());
        clock.set(seconds);
        cluster.kill(node);
        let mut restart = cluster.command(&["restart", "--node", &node.to_string()]);
        succeed(restart.env("LD_PRELOAD", library).env("CLOCK_OFFSET", offset));
        clock
    }

    pub fn set(&self, seconds: i64) {
        self.0.write_all_at(&seconds.to_ne_bytes(), 0).unwrap();
    }
}
