//! The ranking of machines and the oracle's seat, where some machines answer late.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use shardline_replication::MachineClass::{self, Quiet, Slow, Slowest, Usual};
use shardline_replication::{
    ClusterVersion, MemberState, NodeId, Packet, PartitionId, Peer, Placement, Status, Time,
};

use super::{Cluster, STEP};

const NODES: usize = 18;
const LATEST: u16 = ClusterVersion::LATEST.0;

struct World {
    cluster: Cluster,
    /// What each node adds to all that it sends, in milliseconds, and at most how much more at random.
    delays: [u64; NODES],
    jitter: u64,
    /// Nothing reaches these or leaves them.
    away: Vec<NodeId>,
    links: BTreeMap<(Peer, NodeId), VecDeque<(Time, Packet)>>,
    rng: fastrand::Rng,
}

impl World {
    /// In three zones, and reporting through collectors.
    fn new(release: u16) -> World {
        let mut cluster = Cluster::default();
        for rank in 0..NODES {
            cluster.start_with(rank, release, |mut config| {
                (config.profile.zone, config.max_direct_reporters) =
                    (Some((rank % 3).to_string()), 8);
                config
            });
            for other in 0..rank {
                let [own, theirs] = [rank, other].map(|it| cluster.processes[it].node.hello());
                cluster.processes[rank].node.on_hello(theirs).unwrap();
                cluster.processes[other].node.on_hello(own).unwrap();
            }
        }
        cluster.processes[0].node.bootstrap(4 * NODES as u32).unwrap();
        cluster.run(Duration::from_secs(5));
        let (links, away, rng) = (BTreeMap::new(), Vec::new(), fastrand::Rng::with_seed(0));
        World { cluster, delays: [0; NODES], jitter: 0, away, links, rng }
    }

    fn run(&mut self, seconds: u64) {
        for _ in 0..seconds * 1000 / STEP.as_millis() as u64 {
            for (from, packet) in self.cluster.take_turns() {
                if !self.away.contains(&from.node) && !self.away.contains(&packet.to) {
                    let delay = self.delays[self.rank_of(from.node)] + self.rng.u64(..=self.jitter);
                    let at = self.cluster.now + Duration::from_millis(delay);
                    self.links.entry((from, packet.to)).or_default().push_back((at, packet));
                }
            }
            for (&(from, _), queue) in &mut self.links {
                while let Some((_, packet)) = queue.pop_front_if(|it| it.0 <= self.cluster.now) {
                    self.cluster.deliver(from, &packet);
                }
            }
        }
    }

    fn rank_of(&self, node: NodeId) -> usize {
        (0..NODES).find(|&rank| self.cluster.id(rank) == node).unwrap()
    }

    fn present(&self) -> impl Iterator<Item = usize> {
        (0..NODES).filter(|&rank| !self.away.contains(&self.cluster.id(rank)))
    }

    /// By rank. Every shard of every node that is in reach must agree.
    fn classes(&self) -> Vec<MachineClass> {
        let shards = self.present().flat_map(|rank| &self.cluster.processes[rank].node.shards);
        let mut views = BTreeSet::from_iter(shards.map(|shard| {
            let classes = (0..NODES).map(|rank| shard.replication.class_of(self.cluster.id(rank)));
            (shard.replication.ranking_version(), Vec::from_iter(classes))
        }));
        assert_eq!(views.len(), 1, "{views:?}");
        views.pop_first().unwrap().1
    }

    /// The ranks of its primary, backup and arbiter.
    fn oracle(&self) -> [usize; 3] {
        let routes =
            self.present().map(|it| self.cluster.processes[it].node.route(PartitionId::SYSTEM));
        let latest = routes.max_by_key(|it| it.number).unwrap();
        let Placement { primary, backup, arbiter } = latest.placement();
        [primary, backup.unwrap(), arbiter.unwrap()].map(|it| self.rank_of(it))
    }

    fn slow_down_the_oracle(&mut self) -> [usize; 3] {
        let old = self.oracle();
        self.delays = [0; NODES];
        old.into_iter().for_each(|rank| self.delays[rank] = 15);
        old
    }

    fn assert_is_whole(&self) {
        assert_eq!(Status::problems(&self.cluster.statuses()), [""; 0]);
        assert_eq!(BTreeSet::from(self.oracle().map(|rank| rank % 3)).len(), 3, "zones");
    }
}

#[test]
fn even_machines_are_never_ranked_and_nothing_moves_however_slow_all_become() {
    let mut world = World::new(LATEST);
    let placements = world.cluster.processes[0].node.placements();
    for (delay, jitter) in [(0, 0), (0, 15), (10, 10), (0, 0)] {
        (world.delays, world.jitter) = ([delay; NODES], jitter);
        world.run(20);
    }
    assert_eq!(world.cluster.count("ranking_published"), 0);
    assert_eq!(world.cluster.processes[0].node.placements(), placements);
}

#[test]
fn all_go_by_one_ranking_that_follows_a_lasting_delay_and_not_a_brief_one() {
    let mut world = World::new(LATEST);
    let others = Vec::from_iter((0..NODES).filter(|it| !world.oracle().contains(it)));
    let (slow, slowest) = (others[0], others[7]);
    world.delays[slow] = 15;
    world.run(1);
    world.delays[slow] = 0;
    world.run(15);
    assert_eq!(world.cluster.count("ranking_published"), 0);

    (world.delays[slow], world.delays[slowest]) = (10, 30);
    world.run(20);
    let mut expected = [Usual; NODES];
    (expected[slow], expected[slowest]) = (Slow, Slowest);
    assert_eq!(world.classes(), expected);
    let node = &world.cluster.processes[0].node;
    for (partition, at) in (0..).map(PartitionId).zip(node.placements()) {
        let is_hindered = at.replicas().any(|it| expected[world.rank_of(it)] > Usual);
        assert_eq!(node.slowness(partition) > 3, is_hindered);
    }

    world.delays = [0; NODES];
    world.run(30);
    assert_eq!(world.classes(), [Usual; NODES]);
    assert_eq!(world.cluster.count("oracle_reseated"), 0);
}

#[test]
fn a_machine_whose_delay_hovers_at_a_bound_changes_class_once() {
    let mut world = World::new(LATEST);
    let other = (0..NODES).find(|it| !world.oracle().contains(it)).unwrap();
    world.delays = [10; NODES];
    for delay in [30, 20, 30, 20] {
        world.delays[other] = delay;
        world.run(15);
        assert_eq!(world.classes()[other], Slow);
    }
    assert_eq!(world.cluster.count("ranking_published"), 1);
}

#[test]
fn the_oracle_leaves_slow_machines_within_seconds_by_planned_moves_and_stays_away() {
    let mut world = World::new(LATEST);
    let old = world.slow_down_the_oracle();
    world.run(12);
    let new = world.oracle();
    assert!(new.iter().all(|it| !old.contains(it)), "{old:?} {new:?}");
    world.delays = [0; NODES];
    world.run(60);
    assert_eq!(world.oracle(), new);
    assert_eq!((world.cluster.count("oracle_reseated"), world.cluster.count("failover")), (1, 0));
    world.assert_is_whole();
}

#[test]
fn so_it_does_if_both_its_replicas_are_degraded() {
    for delay in [80, 300] {
        let mut world = World::new(LATEST);
        let old = world.oracle();
        old[..2].iter().for_each(|&rank| world.delays[rank] = delay);
        world.run(12);
        assert!(world.oracle()[..2].iter().all(|it| !old[..2].contains(it)), "{delay}");
    }
}

#[test]
fn among_noisy_machines_the_loss_of_a_zone_makes_no_survivor_degraded() {
    let mut world = World::new(LATEST);
    world.jitter = 20;
    world.run(6);
    world.away = (0..NODES).step_by(3).map(|rank| world.cluster.id(rank)).collect();
    for _ in 0..3 {
        world.run(1);
        let degraded = world.present().filter(|&it| world.cluster.processes[it].node.is_degraded());
        assert_eq!(degraded.count(), 0);
    }
}

#[test]
fn it_takes_quiet_machines_in_place_of_usual_ones() {
    let mut world = World::new(LATEST);
    let others = (0..NODES).filter(|it| !world.oracle().contains(it));
    let quiet = Vec::from_iter(others.take(7));
    world.delays = std::array::from_fn(|rank| if quiet.contains(&rank) { 0 } else { 10 });
    world.run(20);
    let classes = world.classes();
    assert!((0..NODES).all(|rank| classes[rank] != Quiet || quiet.contains(&rank)));
    assert!(world.oracle()[..2].iter().all(|&rank| classes[rank] == Quiet), "{classes:?}");
    world.assert_is_whole();
}

/// Each move makes another node the placement driver.
#[test]
fn an_oracle_that_slows_whichever_machines_it_has_moves_once_a_minute() {
    let mut world = World::new(LATEST);
    for _ in 0..230 {
        world.slow_down_the_oracle();
        world.run(1);
    }
    assert_eq!(world.cluster.count("oracle_reseated"), 4);
}

#[test]
fn after_a_failover_it_does_not_wait_to_leave_a_slow_backup() {
    for role in 0..2 {
        let mut world = World::new(LATEST);
        for _ in 0..2 {
            world.slow_down_the_oracle();
            world.run(25);
        }
        assert_eq!(world.cluster.count("oracle_reseated"), 2);
        let old = world.oracle();
        world.delays = [0; NODES];
        world.delays[old[2]] = 15;
        world.run(10);
        assert_eq!(world.oracle(), old);

        world.away.push(world.cluster.id(old[role]));
        world.run(14);
        let (classes, new) = (world.classes(), world.oracle());
        assert!(new[..2].iter().all(|&it| classes[it] == Usual && it != old[role]), "{new:?}");
    }
}

#[test]
fn its_seat_gives_way_to_a_drain_and_spans_a_zone_that_returns() {
    let mut world = World::new(LATEST);
    world.slow_down_the_oracle();
    world.run(15);
    world.delays = [0; NODES];
    let drained = world.oracle()[0];
    let id = world.cluster.id(drained);
    world.cluster.processes[drained].node.set_member_state(id, MemberState::Draining).unwrap();
    world.run(20);
    assert!(!world.oracle().contains(&drained));
    world.assert_is_whole();

    world.away = (0..NODES).step_by(3).map(|rank| world.cluster.id(rank)).collect();
    world.run(40);
    assert!(world.oracle().iter().all(|rank| rank % 3 != 0));
    world.away.clear();
    world.run(60);
    world.assert_is_whole();
}

#[test]
fn a_new_placement_driver_learns_the_ranking_that_it_missed() {
    let mut world = World::new(LATEST);
    let other = (0..NODES).rfind(|it| !world.oracle().contains(it)).unwrap();
    let slow = world.cluster.id(other);
    (0..3).for_each(|_| world.cluster.processes[other].node.set_ranking([(slow, Slow)]));
    world.run(2);
    assert_eq!(world.classes()[other], Slow);
    world.run(8);
    assert_eq!(world.classes(), [Usual; NODES]);
}

#[test]
fn a_node_that_is_in_no_cluster_has_a_rank_for_its_metrics() {
    let mut cluster = Cluster::default();
    cluster.start_alone(0, LATEST);
    let rank = cluster.processes[0].node.rank();
    assert_eq!((rank.class, rank.rankings, rank.has_oracle), (Usual, 0, false));
}

#[test]
fn nothing_is_ranked_beside_the_previous_release() {
    let mut world = World::new(ClusterVersion::RELEASE_0_6.0);
    let old = world.slow_down_the_oracle();
    world.run(15);
    assert_eq!((world.cluster.count("ranking_published"), world.oracle()), (0, old));
}
