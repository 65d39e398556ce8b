//! How soon a node that stops answering is failed over.

use std::task::Waker;

use super::{Cluster, STEP, USUAL};

/// What becomes of a node's packets and datagrams.
#[derive(Clone, Copy, PartialEq)]
enum Condition {
    Well,
    Firewalled,
    Busy,
    Silent,
}

use Condition::*;

const VICTIM: usize = 1;

impl Cluster {
    /// Returns after how many milliseconds the first failover began.
    fn run_while(&mut self, condition: Condition, millis: u128) -> Option<u128> {
        let (victim, before) = (self.processes[VICTIM].node.me().node, self.count("failover"));
        let mut first = None;
        for step in 1..=millis / STEP.as_millis() {
            for (from, packet) in self.take_turns() {
                if matches!(condition, Well | Firewalled)
                    || ![from.node, packet.to].contains(&victim)
                {
                    self.deliver(from, &packet);
                }
            }
            for node in self.processes.iter_mut().map(|it| &mut it.node) {
                for echo in node.poll_echoes(Waker::noop()) {
                    if matches!(condition, Well | Busy)
                        || ![node.me().node, echo.node].contains(&victim)
                    {
                        node.on_echo(echo);
                    }
                }
            }
            first = first.or((self.count("failover") > before).then_some(step * STEP.as_millis()));
        }
        first
    }

    fn that_has_been(condition: Condition, millis: u128) -> Cluster {
        let mut cluster = Cluster::of(&[USUAL; 3]);
        assert_eq!(cluster.run_while(condition, millis), None);
        cluster
    }
}

#[test]
fn a_silent_node_is_failed_over_within_a_quarter_of_a_second() {
    for phase in (0..100).step_by(10) {
        let took = Cluster::that_has_been(Well, 2000 + phase).run_while(Silent, 1000).unwrap();
        assert!(took <= 250, "{took} ms");
    }
}

#[test]
fn one_that_is_busy_or_beyond_the_reach_of_datagrams_gets_the_ordinary_timeout() {
    for (usual, trouble) in [(Well, Busy), (Firewalled, Silent)] {
        let mut cluster = Cluster::that_has_been(Well, 2000);
        cluster.run_while(usual, 10_000);
        let took = cluster.run_while(trouble, 1000).unwrap();
        assert!((500..650).contains(&took), "{took} ms");
    }
}

#[test]
fn after_a_needless_failover_a_node_is_waited_for_longer_for_a_while() {
    let mut cluster = Cluster::that_has_been(Well, 2000);
    let is_failed_over = [5000, 300_000, 0].map(|calm| {
        let failover = cluster.run_while(Silent, 250);
        cluster.run_while(Well, calm);
        failover.is_some()
    });
    assert_eq!(is_failed_over, [true, false, true]);
}
