//! The same world, with links that carry only so many bytes in a step.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use shardline_replication::{
    ClusterVersion, Config, NodeId, Packet, PartitionId, Peer, Status, Time,
};
use shardline_store::{Batch, Space};

use super::{Cluster, STEP, USUAL};

const PARTITION: PartitionId = PartitionId(0);

/// Rebuilds a backup that has lost its disk or missed the writes, and returns how many bytes that took.
fn rebuild(is_emptied: bool, rows: u8, row_bytes: usize, bytes_per_second: usize) -> usize {
    let mut cluster = Cluster::of(&[USUAL, USUAL, USUAL]);
    let [primary, backup] = cluster.primary_and_backup();
    for key in 0..rows {
        let mut batch = Batch::new();
        batch.put(Space(100), &[key], &vec![key; row_bytes]);
        cluster.processes[primary].node.append(PARTITION, batch);
    }
    if is_emptied {
        cluster.settle();
        cluster.processes[backup].log.clear();
    } else {
        cluster.run_without(backup, 400);
    }
    cluster.start(backup, USUAL).unwrap();

    let bytes_per_step = (bytes_per_second as f64 * STEP.as_secs_f64()) as usize;
    // What each link has queued, and how much of that it has carried.
    let mut links = BTreeMap::<(Peer, NodeId), (VecDeque<Packet>, usize)>::new();
    let mut carried = 0;
    for _ in 0..3 * usize::from(rows) * row_bytes / bytes_per_step + 4000 {
        for (from, packet) in cluster.take_turns() {
            links.entry((from, packet.to)).or_default().0.push_back(packet);
        }
        for (&(from, _), (queue, credit)) in &mut links {
            *credit = if queue.is_empty() { 0 } else { *credit + bytes_per_step };
            while let Some(packet) = queue.pop_front_if(|it| it.bytes.len() <= *credit) {
                (*credit, carried) = (*credit - packet.bytes.len(), carried + packet.bytes.len());
                cluster.deliver(from, &packet);
            }
        }
    }
    let statuses = Vec::from_iter(cluster.processes.iter().map(|it| it.node.status()));
    assert_eq!(Status::problems(&statuses), Vec::<String>::new());

    // From its log, which has the rows as they were sent.
    cluster.start(backup, USUAL).unwrap();
    let stored = cluster.processes[backup].node.rows(PARTITION).unwrap();
    assert!((0..rows).all(|key| stored.get(Space(100), &[key]) == Some(&vec![key; row_bytes])));
    carried
}

#[test]
fn a_backup_is_rebuilt_whatever_the_size_of_its_rows_and_the_speed_of_the_link() {
    for (rows, row_bytes, bytes_per_second) in
        [(2, 8 << 20, 5_000_000), (1, 3 << 20, 1_000_000), (200, 5000, 100_000)]
    {
        for is_emptied in [true, false] {
            let carried = rebuild(is_emptied, rows, row_bytes, bytes_per_second);
            // To the arbiter first, and then to the backup.
            assert!(carried < 3 * usize::from(rows) * row_bytes, "{carried} bytes were sent");
        }
    }
}

/// Heartbeats take a good part of such a link.
#[test]
fn so_it_is_over_a_tenth_of_a_megabit() {
    rebuild(true, 200, 5000, 12_500);
}

#[test]
fn and_one_that_catches_up_by_the_log_does_not_block_such_a_link() {
    rebuild(false, 200, 5000, 12_500);
}

#[test]
fn a_machine_that_drops_large_packets_does_not_win_the_failover() {
    for role in 0..2 {
        let mut cluster = Cluster::of(&[USUAL, USUAL, USUAL]);
        let ranks = cluster.primary_and_backup();
        let faulty = cluster.processes[ranks[role]].node.me().node;
        let mut batch = Batch::new();
        batch.put(Space(100), b"key", &[0; 5000]);
        cluster.processes[ranks[0]].node.append(PARTITION, batch);
        // As with TCP, nothing overtakes a packet that does not get through.
        let mut blocked = BTreeSet::new();
        for _ in 0..200 {
            for (from, packet) in cluster.take_turns() {
                let link = [from.node.min(packet.to), from.node.max(packet.to)];
                if link.contains(&faulty) && packet.bytes.len() > 1200 {
                    blocked.insert(link);
                } else if !blocked.contains(&link) {
                    cluster.deliver(from, &packet);
                }
            }
        }
        let placement = cluster.processes[ranks[1 - role]].node.placements()[PARTITION.index()];
        assert!(placement.primary != faulty && placement.backup != Some(faulty), "role {role}");
    }
}

/// For each link, when each of its packets arrives.
type InFlight = BTreeMap<(Peer, NodeId), VecDeque<(Time, Packet)>>;

impl Cluster {
    /// `arrival` is given a packet, its sender, the time, and when the one before it arrives.
    fn run_delayed(
        &mut self,
        span: Duration,
        links: &mut InFlight,
        arrival: impl Fn(&Packet, NodeId, Time, Time) -> Time,
    ) {
        let until = self.now + span;
        while self.now < until {
            for (from, packet) in self.take_turns() {
                let queue = links.entry((from, packet.to)).or_default();
                let last = queue.back().map_or(self.now, |it| it.0);
                queue.push_back((arrival(&packet, from.node, self.now, last), packet));
            }
            for (&(from, _), queue) in links.iter_mut() {
                while let Some((_, packet)) = queue.pop_front_if(|it| it.0 <= self.now) {
                    self.deliver(from, &packet);
                }
            }
        }
    }

    fn with_two_megabytes() -> Cluster {
        let mut cluster = Cluster::of(&[USUAL, USUAL, USUAL]);
        let [primary, _] = cluster.primary_and_backup();
        for key in 0..200 {
            let mut batch = Batch::new();
            batch.put(Space(100), &[key], &[key; 10_000]);
            cluster.processes[primary].node.append(PARTITION, batch);
            // A backup learns of a commit with the next record.
            cluster.run(4 * STEP);
        }
        cluster.settle();
        cluster
    }
}

#[test]
fn a_slow_backup_that_has_taken_over_soon_loses_the_partition() {
    let mut cluster = Cluster::with_two_megabytes();
    let [primary, slow] =
        cluster.primary_and_backup().map(|it| cluster.processes[it].node.me().node);
    let [observer, _] = cluster.primary_and_backup();
    let (mut links, heard_again) = (InFlight::new(), cluster.now + Duration::from_secs(1));
    // The primary is not heard for a second. The backup's links lag, and carry 50 kB a second.
    let arrival = |packet: &Packet, from, now: Time, last: Time| {
        let ends = [from, packet.to];
        let now = if ends.contains(&primary) { now.max(heard_again) } else { now };
        let takes = Duration::from_micros(20 * packet.bytes.len() as u64);
        if ends.contains(&slow) { last.max(now + 8 * STEP) + takes } else { now }
    };
    let mut led = Vec::new();
    for _ in 0..50 {
        cluster.run_delayed(20 * STEP, &mut links, arrival);
        led.push(cluster.processes[observer].node.placements()[PARTITION.index()].primary);
    }
    assert!(led.contains(&slow));
    assert_ne!(led.last(), Some(&slow));
}

#[test]
fn a_distant_backup_is_rebuilt_at_the_speed_of_its_link() {
    let (mut cluster, mut links) = (Cluster::with_two_megabytes(), InFlight::new());
    let arrival = |_: &Packet, _, now: Time, _| now + 12 * STEP;
    // Until the delay counts as distance.
    cluster.run_delayed(Duration::from_secs(150), &mut links, arrival);
    let [_, backup] = cluster.primary_and_backup();
    cluster.processes[backup].log.clear();
    cluster.start(backup, USUAL).unwrap();
    cluster.run_delayed(Duration::from_secs(30), &mut links, arrival);
    let statuses = Vec::from_iter(cluster.processes.iter().map(|it| it.node.status()));
    assert_eq!(Status::problems(&statuses), Vec::<String>::new());
}

/// Each machine can receive 100 Mbit/s, and what is over that is resent.
#[test]
fn a_rebuild_leaves_room_on_a_link_that_drops_what_is_over_its_limit() {
    let mut cluster = Cluster::of(&[USUAL; 3]);
    for key in 0..250 {
        for (rank, partition) in (0..3).flat_map(|it| (0..4).map(move |to| (it, PartitionId(to)))) {
            let node = &mut cluster.processes[rank].node;
            if node.term(partition).is_some() {
                let mut batch = Batch::new();
                batch.put(Space(100), &[key], &[key; 80_000]);
                node.append(partition, batch);
            }
        }
        cluster.run(4 * STEP);
    }
    cluster.settle();
    cluster.processes[1].log.clear();
    cluster.start(1, USUAL).unwrap();

    const BURST: usize = 256 << 10;
    let mut links = BTreeMap::<(Peer, NodeId), VecDeque<(Packet, bool)>>::new();
    let (mut credits, mut was_degraded) = (BTreeMap::<NodeId, usize>::new(), false);
    for _ in 0..200 {
        let mut counts = BTreeMap::<_, (u32, u32)>::new();
        for _ in 0..40 {
            for (from, packet) in cluster.take_turns() {
                links.entry((from, packet.to)).or_default().push_back((packet, false));
            }
            let refill = (12e6 * STEP.as_secs_f64()) as usize;
            credits.values_mut().for_each(|credit| *credit = BURST.min(*credit + refill));
            for (&(from, to), queue) in &mut links {
                let credit = credits.entry(to).or_insert(BURST);
                while let Some((packet, was_dropped)) = queue.front_mut() {
                    let Some(left) = credit.checked_sub(packet.bytes.len().min(BURST)) else {
                        *was_dropped = true;
                        break;
                    };
                    let segments = packet.bytes.len().div_ceil(1400) as u32;
                    let resent = if *was_dropped { segments } else { 0 };
                    let count = counts.entry((from.node, to)).or_default();
                    (*credit, *count) = (left, (count.0 + segments + resent, count.1 + resent));
                    cluster.deliver(from, &queue.pop_front().unwrap().0);
                }
            }
        }
        for ((from, to), (sent, resent)) in counts {
            let sender = cluster.processes.iter_mut().find(|it| it.node.me().node == from);
            sender.unwrap().node.on_segments(to, sent, resent);
        }
        was_degraded |= cluster.processes.iter().any(|it| it.node.is_degraded());
    }
    let statuses = Vec::from_iter(cluster.processes.iter().map(|it| it.node.status()));
    assert_eq!(Status::problems(&statuses), Vec::<String>::new());
    assert!(!was_degraded, "a rebuild alone makes a node count as slow");
}

/// All are short of CPU, and the paths to and from `lossy` ranks resend 15%. Returns each node's replicas.
fn replicas_among_starved(lossy: &[usize]) -> Vec<usize> {
    let mut cluster = Cluster::of(&[USUAL; 4]);
    let nodes = Vec::from_iter(cluster.processes.iter().map(|it| it.node.me().node));
    cluster.processes.iter_mut().for_each(|it| it.node.set_cpu_steal(0.7));
    for _ in 0..20 {
        cluster.run(40 * STEP);
        for (from, to) in (0..4).flat_map(|from| (0..4).map(move |to| (from, to))) {
            let resent = if lossy.contains(&from) || lossy.contains(&to) { 6 } else { 0 };
            cluster.processes[from].node.on_segments(nodes[to], 40, resent);
        }
    }
    let placements = cluster.processes[0].node.placements();
    let count =
        |node| placements.iter().filter(|it| it.primary == node || it.backup == Some(node)).count();
    nodes.into_iter().map(count).collect()
}

#[test]
fn a_starved_cluster_does_without_a_lossy_machine_unless_all_are_lossy() {
    let before = replicas_among_starved(&[]);
    assert!(!before.contains(&0));
    assert_eq!(replicas_among_starved(&[0, 1, 2, 3]), before);
    for lossy in 0..4 {
        assert_eq!(replicas_among_starved(&[lossy])[lossy], 0);
    }
}

/// All write, and each rank resends so many segments in a hundred. Returns each node's replicas.
fn replicas_among_lossy(resent: [u32; 4], slow_disks: &[usize]) -> Vec<usize> {
    let mut cluster = Cluster::of(&[USUAL; 4]);
    let nodes = Vec::from_iter(cluster.processes.iter().map(|it| it.node.me().node));
    // The disks are slow for the last 5 s.
    for round in 0..45 {
        if round == 20 {
            cluster.slow_disks = slow_disks.iter().map(|&rank| (nodes[rank], None)).collect();
        }
        for _ in 0..10 {
            cluster.run(4 * STEP);
            for (process, partition) in (0..4).flat_map(|it| (0..4).map(move |to| (it, to))) {
                let (node, partition) =
                    (&mut cluster.processes[process].node, PartitionId(partition));
                if node.term(partition).is_some() {
                    let mut batch = Batch::new();
                    batch.put(Space(100), &[0], &[round]);
                    node.append(partition, batch);
                }
            }
        }
        for (from, to) in (0..4).flat_map(|from| (0..4).map(move |to| (from, to))) {
            cluster.processes[from].node.on_segments(nodes[to], 100, resent[from]);
        }
    }
    let placements = cluster.processes[0].node.placements();
    let count =
        |node| placements.iter().filter(|it| it.primary == node || it.backup == Some(node)).count();
    nodes.into_iter().map(count).collect()
}

#[test]
fn a_slow_disk_is_done_without_though_all_lose_some_packets() {
    let before = replicas_among_lossy([0; 4], &[]);
    assert!(!before.contains(&0));
    assert_eq!(replicas_among_lossy([5, 5, 5, 7], &[]), before);
    assert_eq!(replicas_among_lossy([3; 4], &[0, 1, 2, 3]), before);
    for resent in [0, 3, 5] {
        for slow in 1..4 {
            assert_eq!(replicas_among_lossy([resent; 4], &[slow])[slow], 0, "at {resent}%");
        }
    }
}

/// For 5 s, the paths for which `is_lossy` holds resend 15%. Returns each node's replicas.
fn replicas_after_loss(releases: &[u16], is_lossy: impl Fn(usize, usize) -> bool) -> Vec<usize> {
    let (mut cluster, ranks) = (Cluster::of(releases), 0..releases.len());
    let nodes = Vec::from_iter(cluster.processes.iter().map(|it| it.node.me().node));
    for round in 0..45 {
        cluster.run(40 * STEP);
        for (from, to) in ranks.clone().flat_map(|from| ranks.clone().map(move |to| (from, to))) {
            let resent = if round >= 20 && is_lossy(from, to) { 6 } else { 0 };
            cluster.processes[from].node.on_segments(nodes[to], 40, resent);
        }
    }
    let placements = cluster.processes[0].node.placements();
    let count =
        |node| placements.iter().filter(|it| it.primary == node || it.backup == Some(node)).count();
    nodes.into_iter().map(count).collect()
}

#[test]
fn a_machine_that_loses_only_what_it_receives_is_done_without() {
    for releases in [&[3; 3][..], &[3; 4]] {
        let before = replicas_after_loss(releases, |_, _| false);
        assert!(!before.contains(&0));
        assert_eq!(replicas_after_loss(releases, |_, _| true), before);
        assert_eq!(replicas_after_loss(releases, |from, to| from + to == 1), before);
        for lossy in 0..releases.len() {
            assert_eq!(replicas_after_loss(releases, |_, to| to == lossy)[lossy], 0);
            let others = replicas_after_loss(releases, |from, _| from == lossy);
            assert_eq!(Vec::from_iter((0..releases.len()).filter(|&it| others[it] == 0)), [lossy]);
        }
    }
}

#[test]
fn a_slow_disk_is_done_without_though_all_lose_many_packets() {
    let before = replicas_among_lossy([0; 4], &[]);
    assert_eq!(replicas_among_lossy([8; 4], &[]), before);
    assert_eq!(replicas_among_lossy([8; 4], &[0, 1, 2, 3]), before);
    let kept = replicas_among_lossy([8; 4], &[1])[1];
    assert!(kept == 0, "the slow disk has {kept} replicas after 5 s");
}

/// Returns a node's replicas after it has lost 15% on the way in for 5 s, while other paths lose `percent`.
fn replicas_beside_loss_of(percent: u32) -> usize {
    let mut cluster = Cluster::of(&[USUAL; 4]);
    let nodes = Vec::from_iter(cluster.processes.iter().map(|it| it.node.me().node));
    for round in 0..45 {
        cluster.run(40 * STEP);
        for (from, to) in (0..4).flat_map(|from| (0..4).map(move |to| (from, to))) {
            let resent = if round >= 20 && to == 1 { 15 } else { percent };
            cluster.processes[from].node.on_segments(nodes[to], 100, resent);
        }
    }
    let placements = cluster.processes[0].node.placements();
    placements.iter().filter(|it| it.primary == nodes[1] || it.backup == Some(nodes[1])).count()
}

#[test]
fn a_machine_that_loses_what_it_receives_is_done_without_though_all_lose_a_little() {
    assert_eq!(replicas_beside_loss_of(1), 0);
    let kept = replicas_beside_loss_of(3);
    assert!(kept == 0, "beside 3% loss the lossy machine has {kept} replicas after 5 s");
}

#[test]
fn a_sound_machine_is_kept_beside_two_that_lose_what_they_receive() {
    let kept = replicas_after_loss(&[3; 3], |_, to| to != 0)[0];
    assert!(kept > 0, "the only sound machine of three was failed over");
}

/// Counts only the packets that do go. For 10 s, every sixth to a primary is resent. Returns whether it stays.
fn is_kept_among_quiet(machines: usize) -> bool {
    let mut cluster = Cluster::of(&vec![USUAL; machines]);
    let [lossy, backup] = cluster.primary_and_backup();
    let lossy = cluster.processes[lossy].node.me().node;
    let mut totals = BTreeMap::<_, u32>::new();
    for round in 0..65 {
        let mut counts = BTreeMap::<_, (u32, u32)>::new();
        for _ in 0..40 {
            for (from, packet) in cluster.take_turns() {
                let path = (from.node, packet.to);
                let (total, count) =
                    (totals.entry(path).or_default(), counts.entry(path).or_default());
                *total += 1;
                let resent =
                    u32::from(round >= 15 && packet.to == lossy && total.is_multiple_of(6));
                *count = (count.0 + 1 + resent, count.1 + resent);
                cluster.deliver(from, &packet);
            }
        }
        for ((from, to), (sent, resent)) in counts {
            let sender = cluster.processes.iter_mut().find(|it| it.node.me().node == from);
            sender.unwrap().node.on_segments(to, sent, resent);
        }
    }
    cluster.processes[backup].node.placements()[PARTITION.index()].primary == lossy
}

#[test]
fn a_machine_that_loses_what_it_receives_is_done_without_in_a_large_quiet_cluster() {
    assert!(!is_kept_among_quiet(4));
    assert!(!is_kept_among_quiet(16), "one lossy machine of 16 is a primary after 10 s");
}

#[test]
fn nodes_that_are_starved_in_turn_do_not_fail_each_other_over_in_a_ring() {
    let mut cluster = Cluster::of(&[USUAL; 3]);
    let mut failovers_after_a_round = || {
        for starved in 0..3 {
            cluster.processes[starved].node.set_cpu_steal(0.5);
            cluster.run(Duration::from_secs(4));
            cluster.processes[starved].node.set_cpu_steal(0.0);
        }
        cluster.count("failover")
    };
    let totals = [(); 8].map(|()| failovers_after_a_round());
    assert!(totals[0] > 0 && totals[7] == totals[0], "{totals:?}");
}

#[test]
fn a_node_that_is_not_starved_yet_fails_none_over_while_all_the_others_are() {
    let mut cluster = Cluster::of(&[USUAL; 5]);
    cluster.processes.iter_mut().for_each(|it| it.node.set_cpu_steal(0.5));
    cluster.run(Duration::from_secs(5));
    cluster.start(0, USUAL).unwrap();
    cluster.settle();
    let before = cluster.count("failover");
    for rested in (1..5).cycle().take(12) {
        cluster.processes[rested].node.set_cpu_steal(0.0);
        cluster.run(Duration::from_secs(4));
        cluster.processes[rested].node.set_cpu_steal(0.5);
    }
    assert_eq!(cluster.count("failover"), before);
}

#[test]
fn nor_does_the_placement_driver_take_their_roles_in_turn() {
    let mut cluster = Cluster::of(&[USUAL; 5]);
    let mut moves_after_two_minutes = || {
        for starved in (0..5).cycle().take(12) {
            cluster.processes[starved].node.set_cpu_steal(0.5);
            cluster.run(Duration::from_secs(10));
            cluster.processes[starved].node.set_cpu_steal(0.0);
        }
        cluster.count("switchover_to_learner")
    };
    let totals = [(); 3].map(|()| moves_after_two_minutes());
    assert_eq!(totals[2], totals[0], "{totals:?}");
}

#[test]
fn one_robbed_machine_in_ten_loses_its_replicas_by_planned_moves_if_that_lasts() {
    let mut cluster = Cluster::of(&[ClusterVersion::LATEST.0; 20]);
    // None is the placement driver, whose successor would begin its wait again.
    let placements = cluster.processes[0].node.placements();
    let others = placements.iter().map(|it| it.primary).filter(|&it| it != placements[0].primary);
    let rank_of = |node| cluster.processes.iter().position(|it| it.node.me().node == node).unwrap();
    let robbed = BTreeSet::from_iter(others.map(rank_of));
    assert!(robbed.len() > 2);
    let mut emptied_after = |seconds| {
        robbed.iter().for_each(|&it| cluster.processes[it].node.set_hypervisor_steal(0.6));
        cluster.run(Duration::from_secs(seconds));
        assert_eq!(cluster.count("failover"), 0);
        let is_empty = |&&rank: &&usize| {
            let node = &cluster.processes[rank].node;
            let (me, placements) = (node.me().node, node.placements());
            placements.iter().all(|it| it.primary != me && it.backup != Some(me))
        };
        robbed.iter().filter(is_empty).count()
    };
    assert_eq!(emptied_after(310), 0);
    assert_eq!(emptied_after(20), 2);
}

#[test]
fn steal_that_wanders_from_machine_to_machine_moves_no_rows() {
    let mut cluster = Cluster::of(&[ClusterVersion::LATEST.0; 20]);
    let epochs = cluster.count("epoch_started");
    let placements = cluster.processes[0].node.placements();
    for robbed in [1, 2, 1, 2, 1].map(|it| placements[it].primary) {
        for process in &mut cluster.processes {
            let share = if process.node.me().node == robbed { 0.6 } else { 0.1 };
            process.node.set_hypervisor_steal(share);
        }
        cluster.run(Duration::from_secs(80));
    }
    assert!(epochs > 0 && cluster.count("epoch_started") == epochs);
}

/// Every path takes 0.3 s longer in short spells, whatever is sent. At the allowed rate the rows take about 20 s.
#[test]
fn delays_that_come_and_go_do_not_bring_a_rebuild_to_a_crawl() {
    let mut took = Vec::new();
    for seed in 0..8 {
        let (mut cluster, mut links) = (Cluster::with_rows(3), InFlight::new());
        let mut rng = fastrand::Rng::with_seed(seed);
        cluster.processes[1].log.clear();
        for rank in 0..3 {
            cluster.start_with(rank, USUAL, |config| Config { rebuild_rate: 500_000, ..config });
        }
        let began = cluster.now;
        while Status::exposure(&cluster.statuses()).is_some()
            && (cluster.now - began).as_secs() < 600
        {
            for (millis, delay) in [(400..1200, 60 * STEP), (2000..3500, Duration::ZERO)] {
                let span = Duration::from_millis(rng.u64(millis));
                cluster.run_delayed(span, &mut links, |_, _, now, last| last.max(now + delay));
            }
        }
        took.push((cluster.now - began).as_secs());
    }
    assert!(took.iter().all(|&seconds| seconds < 60), "{took:?}");
}
