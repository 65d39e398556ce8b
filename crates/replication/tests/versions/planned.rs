//! A zone's planned restart on a crowded host, where packets come late.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use shardline_replication::timeouts::{FAILOVER, REFRESH};
use shardline_replication::{CopyState, NodeId, Packet, PartitionId, Peer, Status, Time};
use shardline_store::{Batch, Space};

use super::{Cluster, STEP};

const NODES: usize = 6;
const ZONE: [usize; 2] = [0, 3];
const PARTITIONS: u32 = 24;
/// Too short for a suspicion, even if a ping and its answer are both held.
const LONGEST_HOLD_MILLIS: u64 = 120;
const SEEDS: u64 = 20;

#[derive(Default)]
struct Link {
    held_until: Time,
    packets: VecDeque<(Peer, Packet)>,
}

struct Crowded {
    cluster: Cluster,
    /// Whether any link may hold its packets for a moment.
    holds_links: bool,
    links: BTreeMap<(NodeId, NodeId), Link>,
    down: Vec<NodeId>,
    /// Those of the processes that have ended.
    earlier_counts: BTreeMap<&'static str, u64>,
    rng: fastrand::Rng,
}

impl Crowded {
    fn new(seed: u64, holds_links: bool) -> Crowded {
        let (cluster, links, down, earlier_counts) = Default::default();
        let mut crowded = Crowded {
            cluster,
            holds_links,
            links,
            down,
            earlier_counts,
            rng: fastrand::Rng::with_seed(seed),
        };
        (0..NODES).for_each(|rank| crowded.start(rank));
        crowded.cluster.processes[0].node.bootstrap(PARTITIONS).unwrap();
        crowded.cluster.run(Duration::from_secs(3));
        (0..PARTITIONS).for_each(|it| crowded.write(PartitionId(it)));
        crowded.run_until("the cluster is whole", Crowded::is_whole);
        crowded
    }

    fn start(&mut self, rank: usize) {
        let shards = self.cluster.processes.get(rank).into_iter().flat_map(|it| &it.node.shards);
        for (event, count) in shards.flat_map(|it| it.replication.counts()) {
            *self.earlier_counts.entry(event).or_default() += count;
        }
        self.cluster.start_with(rank, 6, |mut config| {
            config.profile.zone = Some((rank % 3).to_string());
            config
        });
        let id = self.id(rank);
        self.down.retain(|&it| it != id);
        for other in (0..self.cluster.processes.len()).filter(|&it| it != rank) {
            for (from, to) in [(rank, other), (other, rank)] {
                if !self.down.contains(&self.id(other)) {
                    let hello = self.cluster.processes[from].node.hello();
                    self.cluster.processes[to].node.on_hello(hello).unwrap();
                }
            }
        }
    }

    fn count(&self, event: &str) -> u64 {
        self.cluster.count(event) + self.earlier_counts.get(event).unwrap_or(&0)
    }

    fn id(&self, rank: usize) -> NodeId {
        self.cluster.processes[rank].node.me().node
    }

    fn write(&mut self, partition: PartitionId) {
        let mut batch = Batch::new();
        batch.put(Space(100), &[self.rng.u8(..)], b"row");
        let mut nodes = self.cluster.processes.iter_mut().map(|it| &mut it.node);
        if let Some(primary) = nodes.find(|it| it.term(partition).is_some()) {
            primary.append(partition, batch);
        }
    }

    fn step(&mut self) {
        let partition = PartitionId(self.rng.u32(..PARTITIONS));
        self.write(partition);
        for (from, packet) in self.cluster.take_turns() {
            self.links.entry((from.node, packet.to)).or_default().packets.push_back((from, packet));
        }
        for ((from, to), link) in &mut self.links {
            if self.down.contains(from) || self.down.contains(to) {
                link.packets.clear();
            } else if self.cluster.now >= link.held_until {
                link.packets.drain(..).for_each(|(from, it)| self.cluster.deliver(from, &it));
                if self.holds_links && self.rng.u32(..40) == 0 {
                    let hold = Duration::from_millis(self.rng.u64(..LONGEST_HOLD_MILLIS));
                    link.held_until = self.cluster.now + hold;
                }
            }
        }
    }

    fn run(&mut self, span: Duration) {
        (0..span.div_duration_f32(STEP) as u32).for_each(|_| self.step());
    }

    fn run_until(&mut self, what: &str, is_done: fn(&Crowded) -> bool) {
        let deadline = self.cluster.now + Duration::from_secs(120);
        while !is_done(self) {
            assert!(self.cluster.now < deadline, "{what}");
            self.run(10 * STEP);
        }
    }

    fn is_whole(&self) -> bool {
        let statuses = Vec::from_iter(self.cluster.processes.iter().map(|it| it.node.status()));
        Status::problems(&statuses).is_empty()
    }

    fn has_handed_over(&self) -> bool {
        let copies = self.cluster.processes.iter().flat_map(|it| it.node.status().copies);
        let mut replicas = copies.flat_map(|it| it.placement.replicas());
        replicas.all(|node| ZONE.iter().all(|&it| self.id(it) != node))
    }

    fn stop_zone(&mut self) {
        for rank in ZONE {
            self.cluster.processes[rank].node.plan_restart(Duration::from_secs(300)).unwrap();
            let gap = self.rng.u32(..10) * STEP;
            self.run(gap);
        }
        self.run_until("the zone hands over", Crowded::has_handed_over);
        self.run(2 * REFRESH);
        self.down = ZONE.map(|rank| self.id(rank)).into();
    }

    /// From their logs as they are now.
    fn start_zone(&mut self) {
        for (rank, log) in ZONE.map(|it| (it, self.cluster.processes[it].log.clone())) {
            let away = self.rng.u32(..400) * STEP;
            self.run(away);
            self.cluster.processes[rank].log = log;
            self.start(rank);
        }
        self.run_until("the cluster is whole again", Crowded::is_whole);
        self.run(Duration::from_secs(2));
    }
}

/// A node that is failed over from is a second fault, so those few runs may copy.
#[test]
fn a_node_that_finds_itself_slow_during_a_zones_restart_copies_no_rows() {
    let run = |seed| {
        let mut crowded = Crowded::new(seed, true);
        crowded.stop_zone();
        crowded.start_zone();
        let copied = ["rows_copied_to_backup", "rows_copied_to_learner"];
        (crowded.count("failover") == 0).then(|| (seed, copied.map(|it| crowded.count(it))))
    };
    let mut runs = Vec::from_iter((0..SEEDS).filter_map(run));
    assert!(runs.len() as u64 >= SEEDS * 3 / 4, "too many had a failover");
    runs.retain(|(_, copied)| *copied != [0, 0]);
    assert_eq!(runs, []);
}

#[test]
fn a_request_for_rows_that_has_outlived_its_senders_role_gets_none() {
    let mut crowded = Crowded::new(0, false);
    crowded.stop_zone();
    let (late, until) = (crowded.id(1), crowded.cluster.now + FAILOVER);
    let links = crowded.links.iter_mut().filter(|((from, _), _)| *from == late);
    links.for_each(|(_, link)| link.held_until = until);
    crowded.run(FAILOVER + REFRESH);
    assert!(crowded.count("failover") > 0);
    assert_eq!(crowded.count("rows_copied_to_learner"), 0);
}

#[test]
fn a_node_that_misses_a_cancel_learns_of_it_later() {
    for (nodes, deaf) in [(3, 1), (3, 2), (4, 1), (4, 2), (4, 3)] {
        let mut cluster = Cluster::filled_by(6, nodes);
        cluster.processes[0].node.plan_restart(Duration::from_secs(3600)).unwrap();
        cluster.run(Duration::from_secs(2));
        cluster.processes[0].node.plan_restart(Duration::ZERO).unwrap();
        cluster.run_without(deaf, 1000);
        cluster.settle();
    }
}

#[test]
fn a_node_that_returns_and_dies_is_not_waited_for_until_its_planned_grace_ends() {
    let mut cluster = Cluster::filled_by(6, 4);
    cluster.processes[0].node.plan_restart(Duration::from_secs(3600)).unwrap();
    cluster.run(Duration::from_secs(2));
    cluster.start(0, 6).unwrap();
    // Its new start is listed, but no primary has taken it back.
    let (returned, listed) = (cluster.id(0), cluster.processes[0].node.me().incarnation);
    let is_listed = |cluster: &Cluster| {
        let members = cluster.statuses().into_iter().skip(1).flat_map(|it| it.members);
        members.into_iter().any(|it| it.profile.id() == returned && it.incarnation == listed)
    };
    while !is_listed(&cluster) {
        cluster.step();
    }
    cluster.run_without(0, 6000);
    let copies = cluster.statuses().into_iter().skip(1).flat_map(|it| it.copies);
    assert_eq!(copies.filter(|it| it.state == CopyState::Backup).count(), 12);
}
