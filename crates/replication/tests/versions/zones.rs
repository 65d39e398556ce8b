//! Zones beside upgrades, and placement by memory.

use std::time::Duration;

use shardline_replication::{MemberState, PartitionId, Profile, Resilience, Status};
use shardline_store::{Batch, Space};

use super::{Cluster, STEP};

const PARTITIONS: u32 = 12;
pub(super) const PARTITION_BYTES: u64 = 100_000;

impl Cluster {
    fn start_in_zone(&mut self, rank: usize) {
        self.start_with(rank, 4, |mut config| {
            config.profile.zone = Some((rank % 3).to_string());
            config
        });
    }

    pub(super) fn filled(nodes: usize) -> Cluster {
        Cluster::filled_by(4, nodes)
    }

    pub(super) fn filled_by(release: u16, nodes: usize) -> Cluster {
        let mut cluster = Cluster::default();
        (0..nodes).for_each(|rank| cluster.start(rank, release).unwrap());
        cluster.processes[0].node.bootstrap(PARTITIONS).unwrap();
        cluster.settle();
        for partition in (0..PARTITIONS).map(PartitionId) {
            let mut batch = Batch::new();
            batch.put(Space(100), b"key", &[0; PARTITION_BYTES as usize]);
            let primary = cluster.processes.iter_mut().find(|it| it.node.term(partition).is_some());
            primary.unwrap().node.append(partition, batch);
        }
        cluster.settle();
        cluster
    }

    /// With retired replicas.
    pub(super) fn held(&self, rank: usize) -> u64 {
        self.processes[rank].node.status().copies.iter().map(|it| it.bytes / PARTITION_BYTES).sum()
    }

    fn roles(&self, rank: usize) -> usize {
        let node = &self.processes[rank].node;
        node.placements().iter().filter(|at| at.nodes().any(|it| it == node.me().node)).count()
    }

    pub(super) fn set_capacity(&mut self, rank: usize, partitions: f64) {
        self.processes[rank].node.set_row_capacity((partitions * PARTITION_BYTES as f64) as u64);
    }

    pub(super) fn resilience(&self) -> Option<Resilience> {
        self.processes.iter().find_map(|it| it.node.resilience())
    }
}

/// A founder's hello has its zone, and the previous release may be the one that places the replicas.
#[test]
fn the_previous_release_reads_the_same_machine_with_or_without_a_zone() {
    let mut cluster = Cluster::default();
    cluster.start_in_zone(0);
    let profile = cluster.processes[0].node.hello().profile;
    assert!(profile.zone.is_some());
    let bytes = postcard::to_extend(&profile, Vec::new()).unwrap();
    let (_name, machine): (String, String) = postcard::from_bytes(&bytes).unwrap();
    assert_eq!(machine, profile.machine);
    assert_eq!(postcard::from_bytes::<Profile>(&bytes).unwrap(), profile);
}

#[test]
fn the_first_node_of_a_returning_zone_waits_a_minute_for_the_rest() {
    let mut cluster = Cluster::filled(6);
    for rank in 0..6 {
        cluster.start_in_zone(rank);
        cluster.settle();
    }
    cluster.run_without_all(&[2, 5], 6000);
    cluster.run_without(5, 6000);
    assert_eq!(cluster.roles(2), 0);
    cluster.run_without(5, 8000);
    assert_eq!(cluster.roles(2), PARTITIONS as usize);
}

#[test]
fn a_full_node_sheds_replicas_and_takes_them_back_when_it_has_room() {
    let mut cluster = Cluster::filled(4);
    assert_eq!(cluster.held(1), 6);
    cluster.set_capacity(1, 3.5);
    cluster.settle();
    assert_eq!(cluster.held(1), 3);
    let placements = cluster.processes[0].node.placements();
    cluster.settle();
    assert_eq!(cluster.processes[0].node.placements(), placements);

    cluster.set_capacity(1, 10.0);
    cluster.settle();
    assert_eq!(cluster.held(1), 6);
}

#[test]
fn a_drain_goes_round_a_node_without_room() {
    let mut cluster = Cluster::filled(4);
    cluster.set_capacity(1, 6.5);
    cluster.run(Duration::from_secs(1));
    let drained = cluster.processes[2].node.me().node;
    cluster.processes[2].node.set_member_state(drained, MemberState::Draining).unwrap();
    for _ in 0..200 {
        cluster.run(10 * STEP);
        assert!(cluster.held(1) <= 6);
    }
    cluster.settle();
    assert_eq!(cluster.roles(2), 0);
}

#[test]
fn the_memory_that_a_loss_would_take_is_foreseen() {
    let mut cluster = Cluster::filled(3);
    for (capacity, lacking) in [(13.0, None), (10.0, Some(("1".into(), 2)))] {
        cluster.set_capacity(1, capacity);
        cluster.settle();
        let outlook = cluster.resilience().unwrap().machine;
        assert_eq!(outlook.exposed, 0);
        assert_eq!(outlook.shortfall.map(|(node, bytes)| (node, bytes / PARTITION_BYTES)), lacking);
    }
}

#[test]
fn a_cluster_is_not_whole_until_it_has_caught_up_with_a_nodes_new_labels() {
    for (nodes, has_zones) in [(4, false), (6, true)] {
        for (moved, phase) in (1..nodes).flat_map(|it| [0, 100, 200, 300].map(|phase| (it, phase)))
        {
            let mut cluster = Cluster::filled(nodes);
            for rank in (0..nodes).filter(|_| has_zones) {
                cluster.start_in_zone(rank);
                cluster.settle();
            }
            cluster.run(phase * STEP);
            cluster.start_with(moved, 4, |mut config| {
                match has_zones {
                    true => config.profile.zone = Some("0".into()),
                    false => config.profile.machine = "0".into(),
                }
                config
            });
            let is_whole = (0..4000).any(|_| {
                cluster.step();
                let statuses = Vec::from_iter(cluster.processes.iter().map(|it| it.node.status()));
                Status::problems(&statuses).is_empty()
            });
            assert!(is_whole);
            let pair = [0, moved].map(|rank| cluster.processes[rank].node.me().node);
            for at in cluster.processes[0].node.placements() {
                assert!(!at.replicas().all(|it| pair.contains(&it)), "zones: {has_zones}");
            }
        }
    }
}

#[test]
fn a_partition_with_two_roles_on_one_machine_is_not_whole() {
    let cluster = Cluster::filled(4);
    let mut statuses = Vec::from_iter(cluster.processes.iter().map(|it| it.node.status()));
    for Status { members, .. } in &mut statuses {
        members[1].profile.machine = members[0].profile.machine.clone();
    }
    assert_ne!(Status::problems(&statuses), Vec::<String>::new());
}

/// Pongs arrive a little apart, so the zone misses some peers before others.
#[test]
fn a_zone_that_cannot_hear_loses_all_its_partitions() {
    for first in [[1, 4], [2, 5]] {
        for phase in 0..20 {
            let mut cluster = Cluster::default();
            (0..6).for_each(|rank| cluster.start(rank, 4).unwrap());
            cluster.processes[0].node.bootstrap(PARTITIONS).unwrap();
            cluster.run(Duration::from_secs(2));
            (0..6).for_each(|rank| cluster.start_in_zone(rank));
            cluster.run(Duration::from_secs(10) + phase * STEP);
            assert_eq!(Status::problems(&cluster.statuses()), Vec::<String>::new());
            let (deaf, first) = ([0, 3].map(|it| cluster.id(it)), first.map(|it| cluster.id(it)));
            cluster.run_losing(20, |from, it| deaf.contains(&it.to) && first.contains(&from));
            cluster.run_losing(600, |from, it| deaf.contains(&it.to) && !deaf.contains(&from));
            for partition in (0..PARTITIONS).map(PartitionId) {
                let leads = |&rank: &usize| cluster.processes[rank].node.term(partition).is_some();
                let primary = [1, 2, 4, 5].into_iter().find(leads).expect("it has failed over");
                let epoch = cluster.processes[primary].node.route(partition);
                assert!(epoch.copies().all(|it| !deaf.contains(&it.node)), "{epoch:?}");
            }
        }
    }
}

#[test]
fn a_new_machine_that_has_no_room_for_rows_is_still_made_the_arbiter() {
    let mut cluster = Cluster::filled(2);
    cluster.start(2, 4).unwrap();
    cluster.set_capacity(2, 2.5);
    cluster.settle();
    assert_eq!(cluster.roles(2), PARTITIONS as usize);
}

#[test]
fn a_backup_goes_to_whichever_new_machine_has_room() {
    let mut cluster = Cluster::filled(1);
    for (rank, capacity) in [(1, 0.5), (2, 20.0)] {
        cluster.start(rank, 4).unwrap();
        cluster.set_capacity(rank, capacity);
    }
    cluster.settle();
    assert_eq!(cluster.held(2), u64::from(PARTITIONS));
}
