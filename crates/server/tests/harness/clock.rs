//! A node whose time of day is wrong.

use shardline_checker::clock;

use super::{Cluster, succeed};

pub struct Clock(clock::Clock);

impl Clock {
    /// Restarts a node, with a clock that is so many seconds ahead.
    pub fn of(cluster: &Cluster, node: u16, seconds: i64) -> Clock {
        let clock = Clock::restart(cluster, node, seconds);
        cluster.wait();
        clock
    }

    /// The same, without waiting for the cluster to settle.
    pub fn restart(cluster: &Cluster, node: u16, seconds: i64) -> Clock {
        let clock =
            Clock(clock::Clock::build(&cluster.dir().join(format!("clock-{node}"))).unwrap());
        clock.set(seconds);
        cluster.kill(node);
        let mut restart = cluster.command(&["restart", "--node", &node.to_string()]);
        succeed(clock.0.give_to(&mut restart));
        clock
    }

    pub fn set(&self, seconds: i64) {
        self.0.set(seconds).unwrap();
    }
}
