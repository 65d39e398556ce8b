//! What every plan must satisfy, on clusters with any machines and any history.

mod cluster;

use std::collections::{BTreeMap, BTreeSet};

use cluster::{Cluster, Cost};
use proptest::collection::vec;
use proptest::prelude::*;
use shardline_replication::{NodeId, Placement, plan};

#[derive(Clone, Debug)]
enum Event {
    Add(usize),
    Drain(usize),
    Kill(usize),
    Balance,
}

/// The machine of each first node, then what happens. Machines are few and uneven, or many.
fn history() -> impl Strategy<Value = (Vec<usize>, Vec<Event>)> {
    prop_oneof![1..6usize, Just(1000)].prop_flat_map(|machines| {
        let event = prop_oneof![
            3 => (0..machines).prop_map(Event::Add),
            1 => (0..100usize).prop_map(Event::Drain),
            1 => (0..100usize).prop_map(Event::Kill),
            2 => Just(Event::Balance),
        ];
        (vec(0..machines, 1..20), vec(event, 0..20))
    })
}

fn live_through((machines, events): (Vec<usize>, Vec<Event>), partitions: u32) -> Cluster {
    let mut cluster = Cluster::new(machines, partitions);
    assert_safe(&cluster);
    for event in events {
        match event {
            Event::Add(machine) => cluster.add(machine),
            Event::Drain(_) | Event::Kill(_) if cluster.machines.len() == 1 => {}
            Event::Drain(rank) => _ = cluster.drain(rank),
            Event::Kill(rank) => cluster.kill(rank),
            Event::Balance => _ = cluster.balance(),
        }
    }
    cluster
}

/// Each partition is on as many different machines as there are, up to three.
fn assert_safe(cluster: &Cluster) {
    let wanted = cluster.machines.values().collect::<BTreeSet<_>>().len().min(3);
    for Placement { primary, backup, arbiter } in cluster.shards.iter().map(|shard| shard.placement)
    {
        let roles = [Some(primary), backup, arbiter];
        let machines: BTreeSet<_> =
            roles.iter().flatten().map(|id| &cluster.machines[id]).collect();
        assert_eq!(machines.len(), wanted);
        assert!(roles[wanted..].iter().all(Option::is_none));
    }
}

fn assert_even(cluster: &Cluster) {
    let (nodes, partitions) = (cluster.machines.len(), cluster.shards.len() as f64);
    let assert_near = |counts: &BTreeMap<NodeId, usize>, id, share: f64| {
        let distance = (counts[id] as f64 - share).abs();
        assert!(distance <= share * 0.15, "{id} should have {share:.1} of {counts:?}");
    };
    let size_of = |machine| cluster.machines.values().filter(|other| *other == machine).count();
    let largest = cluster.machines.values().map(size_of).max().unwrap();
    let (primaries, copies) = (cluster.primaries(), cluster.copies());
    for (id, machine) in &cluster.machines {
        // No machine can hold both copies, however many nodes it has.
        let share = match size_of(machine) {
            _ if 2 * largest <= nodes => 2.0 * partitions / nodes as f64,
            size if size == largest => partitions / largest as f64,
            _ => partitions / (nodes - largest) as f64,
        };
        assert_near(&copies, id, share);
        assert_near(&primaries, id, partitions / nodes as f64);
    }
}

fn set_loads(cluster: &mut Cluster, load: impl Fn(usize) -> u32) {
    (cluster.shards.iter_mut().enumerate())
        .for_each(|(partition, shard)| shard.load = load(partition));
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn a_plan_is_safe_and_is_its_own_plan(
        history in history(),
        loads in vec(prop_oneof![20 => 0..2000u32, 1 => 0..50_000u32], 1..300),
    ) {
        let mut cluster = live_through(history, loads.len() as u32);
        set_loads(&mut cluster, |partition| loads[partition]);
        let mut hosts = cluster.hosts();
        hosts.reverse();
        assert_eq!(plan(&hosts, &cluster.shards), plan(&cluster.hosts(), &cluster.shards));
        cluster.balance();
        assert_safe(&cluster);
        assert_eq!(cluster.balance(), Cost::default());
    }

    #[test]
    fn zones_are_spanned_and_the_last_two_have_their_arbiters_in_one(
        zones in vec(0..3usize, 2..20),
        partitions in 1..200u32,
    ) {
        let machines = zones.iter().enumerate().map(|(rank, zone)| 10 * rank + zone);
        let mut cluster = Cluster::new(machines, partitions);
        cluster.has_zones = true;
        cluster.balance();
        assert_safe(&cluster);
        assert_eq!(cluster.balance(), Cost::default());
        let zone = |node| cluster.machines[&node].parse::<usize>().unwrap() % 10;
        let distinct = BTreeSet::from_iter(zones.iter().copied());
        let has_spare = |zone: &usize| zones.iter().filter(|it| *it == zone).count() > 1;
        for at in cluster.shards.iter().map(|shard| shard.placement) {
            assert_eq!(BTreeSet::from_iter(at.replicas().map(zone)).len(), distinct.len().min(2));
            assert_eq!(BTreeSet::from_iter(at.nodes().map(zone)), distinct);
            if distinct.len() == 2 {
                assert_eq!(at.arbiter.map(zone), distinct.iter().copied().find(has_spare));
            }
        }
    }

    #[test]
    fn a_plan_is_even(history in history(), partitions in 640..800u32) {
        let mut cluster = live_through(history, partitions);
        cluster.balance();
        assert_even(&cluster);
    }

    #[test]
    fn moves_made_a_few_at_a_time_come_to_an_end(history in history(), pace in 4..30usize) {
        let mut cluster = live_through(history, 256);
        let at_once = cluster.clone().balance().copies;
        let rounds = (0..1000).map(|_| cluster.balance_some(pace));
        let costs: Vec<Cost> = rounds.take_while(|cost| *cost != Cost::default()).collect();
        assert!(costs.len() < 1000);
        assert!(costs.iter().map(|cost| cost.copies).sum::<usize>() <= 2 * at_once + 32);
        assert_safe(&cluster);
    }

    #[test]
    fn noise_in_the_load_moves_nothing_back_and_forth(
        nodes in 2..20usize,
        busy in vec((0..256usize, 2000..30_000u32), 0..4),
        noise in vec(85..=115u32, 257),
    ) {
        assert_settles(nodes, busy, &noise);
    }
}

fn assert_settles(nodes: usize, busy: Vec<(usize, u32)>, noise: &[u32]) {
    let mut cluster = Cluster::new(0..nodes, 256);
    let busy: BTreeMap<usize, u32> = busy.into_iter().collect();
    let mut round = |number: usize| {
        let usual = |partition| busy.get(&partition).copied().unwrap_or(1000);
        let noise = |partition: usize| noise[(partition + number % 10 * 25) % noise.len()];
        set_loads(&mut cluster, |partition| usual(partition) * noise(partition) / 100);
        cluster.balance()
    };
    assert!((0..20).all(|number| round(number).copies == 0));
    assert!((20..30).all(|number| round(number) == Cost::default()));
}

#[test]
fn noise_that_swings_the_mean_load_settles() {
    let noise = [
        115, 109, 94, 99, 98, 115, 92, 107, 89, 109, 108, 103, 98, 107, 89, 104, 92, 91, 113, 94,
        86, 114, 107, 103, 89, 88, 107, 100, 110, 91, 91, 95, 85, 89, 106, 91, 106, 99, 114, 92,
        99, 112, 99, 114, 94, 108, 106, 95, 94, 111, 91, 107, 96, 105, 95, 113, 103, 109, 95, 86,
        104, 86, 102, 89, 105, 97, 114, 113, 106, 107, 95, 105, 89, 109, 88, 103, 94, 93, 88, 113,
        108, 104, 101, 100, 86, 99, 106, 109, 95, 104, 98, 89, 96, 112, 93, 114, 89, 93, 95, 104,
        108, 104, 111, 99, 88, 112, 105, 93, 97, 97, 107, 109, 94, 86, 90, 91, 90, 106, 100, 99,
        94, 96, 86, 108, 96, 105, 104, 110, 86, 110, 115, 93, 92, 111, 102, 103, 104, 88, 110, 93,
        89, 86, 102, 93, 106, 105, 91, 100, 99, 111, 97, 109, 107, 110, 113, 93, 94, 110, 111, 104,
        99, 88, 92, 110, 105, 103, 107, 99, 113, 102, 93, 88, 100, 92, 103, 115, 99, 110, 113, 111,
        94, 87, 89, 104, 107, 100, 97, 103, 105, 110, 92, 103, 97, 93, 94, 96, 100, 102, 102, 102,
        110, 92, 109, 104, 91, 89, 94, 107, 90, 105, 92, 107, 88, 94, 98, 85, 88, 90, 110, 100, 98,
        91, 88, 89, 105, 109, 104, 105, 92, 96, 103, 109, 112, 87, 99, 108, 105, 90, 112, 91, 93,
        104, 95, 88, 97, 86, 113, 87, 87, 92, 106, 109, 89, 89, 98, 92, 97,
    ];
    assert_settles(7, vec![(119, 17_725), (57, 24_570)], &noise);
}

#[test]
fn a_new_cluster_is_exactly_even_with_few_partners_a_node() {
    for (nodes, machines, partners) in [(4, 4, 2), (8, 8, 4), (16, 16, 4), (16, 4, 4), (32, 2, 2)] {
        let cluster = Cluster::new((0..nodes).map(|node| node * machines / nodes), 256);
        assert_safe(&cluster);
        assert!(cluster.primaries().values().all(|&count| count == 256 / nodes));
        assert!(cluster.copies().values().all(|&count| count == 512 / nodes));
        assert!(cluster.neighbours(false).values().all(|&count| count == partners));
        assert!(cluster.neighbours(true).values().all(|&count| count <= 4));
    }
}

#[test]
fn resizing_moves_little_more_than_it_must_and_keeps_partners_few() {
    let histories = [
        (256, vec![8, 12, 8]),
        (256, (2..=16).chain((2..16).rev()).collect()),
        (1600, (50..=100).collect()),
        (16_000, vec![1000, 1001, 500, 1000]),
    ];
    for (partitions, sizes) in histories {
        let mut cluster = Cluster::new(0..sizes[0], partitions as u32);
        let (mut made, mut ideal) = (0, 0);
        for step in sizes.windows(2) {
            cluster.resize(step[1]);
            made += cluster.balance().copies;
            ideal += 2 * partitions * step[0].abs_diff(step[1]) / step[0].max(step[1]);
            assert_safe(&cluster);
            assert!(cluster.neighbours(false).values().all(|&count| count <= 6));
            assert!(cluster.neighbours(true).values().all(|&count| count <= 24));
        }
        assert_even(&cluster);
        assert!(made <= ideal * 5 / 4, "{made} copies where {ideal} would do");
    }
}

#[test]
fn lopsided_primaries_are_evened_out_without_copying() {
    let mut cluster = Cluster::new(0..16, 256);
    for shard in &mut cluster.shards {
        let Placement { primary, backup: Some(backup), .. } = &mut shard.placement else {
            panic!()
        };
        (*primary, *backup) = ((*primary).min(*backup), (*primary).max(*backup));
    }
    assert_eq!(cluster.balance().copies, 0);
    assert_even(&cluster);
}

#[test]
fn the_node_with_a_busy_partition_gets_less_else_for_as_long_as_it_is_busy() {
    let mut cluster = Cluster::new(0..16, 256);
    let busy = cluster.shards[5].placement;
    set_loads(&mut cluster, |partition| if partition == 5 { 17_600 } else { 1400 });
    assert_eq!(cluster.balance().copies, 0);
    assert_eq!(cluster.shards[5].placement, busy);
    assert!(cluster.primaries()[&busy.primary] <= 8);
    assert!(cluster.primaries().values().all(|&count| count <= 18));

    set_loads(&mut cluster, |_| 1400);
    assert_eq!(cluster.balance().copies, 0);
    assert_even(&cluster);
}

#[test]
fn a_hot_partition_that_is_a_small_part_of_its_nodes_load_moves_nothing() {
    let mut cluster = Cluster::new(0..4, 256);
    set_loads(&mut cluster, |partition| if partition == 5 { 60_000 } else { 2000 });
    assert_eq!(cluster.balance(), Cost::default());
}

#[test]
fn two_busy_partitions_do_not_stay_on_one_node() {
    let mut cluster = Cluster::new(0..16, 256);
    let primaries = |cluster: &Cluster| [5, 21].map(|busy| cluster.shards[busy].placement.primary);
    assert_eq!(primaries(&cluster)[0], primaries(&cluster)[1]);
    set_loads(&mut cluster, |partition| if [5, 21].contains(&partition) { 25_000 } else { 1400 });
    cluster.balance();
    assert_ne!(primaries(&cluster)[0], primaries(&cluster)[1]);
}

#[test]
fn a_new_cluster_in_three_zones_is_as_even_with_as_few_partners() {
    let cluster = Cluster::zoned_if(true, (0..30).map(|node| 10 * node + node / 10), 480);
    assert!(cluster.copies().values().all(|&count| count == 32));
    assert!(cluster.neighbours(true).values().all(|&count| count == 4));
}
