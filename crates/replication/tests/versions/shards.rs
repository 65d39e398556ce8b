//! What a shard does by itself, and what it needs the rest of its node for.

use std::time::Duration;

use shardline_replication::timeouts::FAILOVER;
use shardline_replication::{
    Address, ClusterVersion, Config, CopyState, Destination, MemberState, PartitionId, Placement,
    Recipient, Replay, Replication, ShardId, Time, Turns,
};
use shardline_store::Batch;

use super::rehearsals::{PARTITION, RELEASE, SPACE};
use super::{Cluster, Process, STEP};

const PARTITIONS: u32 = 12;

fn partitions() -> impl Iterator<Item = PartitionId> {
    (0..PARTITIONS).map(PartitionId)
}

fn with_small_log(config: Config) -> Config {
    Config { checkpoint_bytes: 20_000, ..config }
}

impl Cluster {
    fn unfounded(shards: u16, release: u16) -> Cluster {
        let mut cluster = Cluster { shards: Some(shards), ..Cluster::default() };
        for rank in 0..3 {
            cluster.start_with(rank, release, with_small_log);
            cluster.greet_all(rank);
        }
        cluster
    }

    fn sharded(shards: u16, release: u16) -> Cluster {
        let mut cluster = Cluster::unfounded(shards, release);
        cluster.processes[0].node.bootstrap(PARTITIONS).unwrap();
        cluster.settle();
        cluster
    }

    fn greet_all(&mut self, rank: usize) {
        for other in (0..self.processes.len()).filter(|&other| other != rank) {
            for (from, to) in [(rank, other), (other, rank)] {
                let hello = self.processes[from].node.hello();
                self.processes[to].node.on_hello(hello).unwrap();
            }
        }
    }

    /// Delivers and syncs what is under way. No time passes, so no timer fires.
    fn run_in_no_time(&mut self) {
        for _ in 0..10 {
            self.now = Time(self.now.0 - STEP.as_micros() as u64);
            self.step();
        }
    }
}

#[test]
fn commits_and_reads_among_healthy_nodes_never_take_the_nodes_lock() {
    let mut cluster = Cluster::of(&[RELEASE; 3]);
    let [primary, backup] = cluster.primary_and_backup();
    let peer = cluster.processes[backup].node.me();
    // Or the world itself would ask each node about its disk in each step.
    cluster.defers_places = true;
    cluster.run_in_no_time();
    let locks = |it: &Cluster| Vec::from_iter(it.processes.iter().map(|it| it.node.lock_count()));
    let before = locks(&cluster);
    for value in 0..10 {
        let owner = cluster.processes[primary].node.owner(PARTITION);
        let (node, mut batch) =
            (&mut cluster.processes[primary].node.shards[owner].replication, Batch::new());
        assert!(node.accepts_work(PARTITION) && node.is_healthy() && !node.is_degraded());
        assert!(node.is_current_member(peer) && node.has_address_of(peer.node));
        assert!(!node.is_suspect(peer.node) && !node.is_unreachable(peer.node));
        assert_eq!(node.founding_partitions(), 4);
        node.send(Destination::shard_of(peer.node, ShardId::FIRST), &value);
        batch.put(SPACE, b"key", &[value]);
        let write = node.append(PARTITION, batch);
        let read = node.read_index(PARTITION, write.lsn());
        cluster.run_in_no_time();

        let [node, other] = [primary, backup].map(|rank| &cluster.processes[rank].node);
        assert!(node.has_passed(PARTITION, write) && node.has_passed(PARTITION, read));
        assert!(!other.is_pong_overdue(PARTITION) && other.extra_delay(PARTITION).is_zero());
    }
    assert_eq!(locks(&cluster), before);
}

#[test]
fn a_node_asks_for_aggregators_by_the_packets_of_all_its_shards() {
    let mut cluster = Cluster { shards: Some(4), ..Cluster::default() };
    let adjust = |config| Config { aggregation_threshold: 500, aggregators: 1, ..config };
    for rank in 0..5 {
        cluster.start_with(rank, RELEASE, adjust);
        cluster.greet_all(rank);
    }
    cluster.processes[0].node.bootstrap(PARTITIONS).unwrap();
    cluster.settle();
    let hot = cluster.processes[0].node.me().node;
    // The node gets 400 packets a second and then 800, and each shard a quarter of them.
    for (steps_apart, is_aggregated) in [(2, false), (1, true)] {
        for round in 0..200 {
            let to = Destination::shard_of(hot, ShardId(round % 4));
            for caller in &mut cluster.processes[1..] {
                caller.node.send(to, &round);
            }
            (0..steps_apart).for_each(|_| cluster.step());
        }
        assert_eq!(cluster.count("message_aggregated") > 0, is_aggregated);
    }
}

#[test]
fn a_shard_can_be_given_to_a_thread() {
    let mut cluster = Cluster::sharded(2, RELEASE);
    let shards = cluster.processes.remove(0).node.shards;
    let threads = Vec::from_iter(
        shards
            .into_iter()
            .map(|it| std::thread::spawn(move || it.replication.status().copies.len())),
    );
    assert!(threads.into_iter().all(|it| it.join().unwrap() > 0));
}

#[test]
fn primaries_are_dealt_evenly() {
    let primaries = |cluster: &Cluster| {
        let led = |it: &Replication| partitions().filter(|&id| it.term(id).is_some()).count();
        Vec::from_iter(cluster.processes[0].node.shards.iter().map(|it| led(&it.replication)))
    };
    assert_eq!(primaries(&Cluster::sharded(4, 4)), [1, 1, 1, 1]);
}

#[test]
fn replicas_stay_spread_over_the_shards_as_nodes_join_and_restart() {
    let mut cluster = Cluster::sharded(3, RELEASE);
    for rank in [3, 0, 1, 2] {
        cluster.start_with(rank, RELEASE, with_small_log);
        cluster.greet_all(rank);
        cluster.settle();

        for Process { node, .. } in &cluster.processes {
            for state in [CopyState::Primary, CopyState::Backup] {
                let copies = node.shards.iter().map(|it| it.replication.status().copies);
                let mut counts = Vec::from_iter(
                    copies.map(|all| all.iter().filter(|it| it.state == state).count()),
                );
                counts.sort_unstable();
                assert!(counts[2] - counts[0] <= 1, "{state:?}: {counts:?}");
            }
        }
    }
}

#[test]
fn two_busy_primaries_of_one_shard_are_parted_once() {
    let mut cluster = Cluster::sharded(2, RELEASE);
    let led_by = |it: &Cluster, shard: usize| {
        let shards = it.processes.iter().map(|it| &it.node.shards[shard].replication);
        Vec::from_iter(shards.flat_map(|it| partitions().filter_map(|id| Some((id, it.term(id)?)))))
    };
    // Two on each node, so that the balancer has nothing to do.
    let busy = Vec::from_iter(led_by(&cluster, 0).into_iter().map(|it| it.0));
    let mut moved_after = |rate| {
        let began = cluster.now;
        while (cluster.now - began).as_secs() < 12 {
            for shard in cluster.processes.iter_mut().flat_map(|it| &mut it.node.shards) {
                for &id in (0..(STEP * rate).as_secs()).flat_map(|_| &busy) {
                    if shard.replication.term(id).is_some() {
                        shard.replication.make_durable(id, Default::default());
                    }
                }
            }
            cluster.step();
        }
        Vec::from_iter(led_by(&cluster, 1).into_iter().filter(|it| busy.contains(&it.0)))
    };
    assert_eq!(moved_after(2000), []);
    let moved = moved_after(8000);
    assert_eq!((busy.len(), moved.len()), (6, 3));
    assert_eq!(moved_after(8000), moved);
    assert_eq!(led_by(&cluster, 0).len(), 6);
}

#[test]
fn a_strained_shard_gives_up_its_backups_and_no_primary_and_later_takes_them_back() {
    let mut cluster = Cluster::sharded(2, RELEASE);
    let terms = |it: &Cluster| {
        let shards = it.processes[0].node.shards.iter().map(|it| &it.replication);
        Vec::from_iter(shards.flat_map(|it| partitions().map(|id| it.term(id))))
    };
    let before = terms(&cluster);
    let mut backups_after = |micros: [u64; 2]| {
        for _ in 0..150 {
            for (shard, micros) in cluster.processes[0].node.shards.iter_mut().zip(micros) {
                let mean_length = Duration::from_micros(micros);
                shard.replication.report_turns(Turns { mean_length, is_saturated: true });
            }
            (0..10).for_each(|_| cluster.step());
        }
        let copies =
            cluster.processes[0].node.shards.iter().map(|it| it.replication.status().copies);
        Vec::from_iter(
            copies.map(|all| all.iter().filter(|it| it.state == CopyState::Backup).count()),
        )
    };
    assert_eq!(backups_after([110, 100]), [2, 2]);
    assert_eq!(backups_after([300, 100]), [0, 4]);
    assert_eq!(backups_after([90, 100]), [2, 2]);
    assert_eq!(terms(&cluster), before);
}

#[test]
fn a_message_reaches_the_shard_that_it_is_for_and_names_the_one_that_sent_it() {
    for is_cut in [false, true] {
        let mut cluster = Cluster::sharded(4, RELEASE);
        let [primary, backup] = cluster.primary_and_backup();
        let sender = 3 - primary - backup;
        let [from, to] = [sender, primary].map(|rank| cluster.processes[rank].node.me());
        let step = |cluster: &mut Cluster| {
            for (source, packet) in cluster.take_turns() {
                if !is_cut || (source, packet.to) != (from, to.node) {
                    cluster.deliver(source, &packet);
                }
            }
        };
        // Long enough for one shard to find a relay for all, and too short for a failover.
        for _ in 0..60 {
            cluster.processes[sender].node.shards[1].replication.rediscover(PARTITION);
            step(&mut cluster);
        }
        let owner = ShardId(cluster.processes[primary].node.owner(PARTITION) as u16);
        assert_ne!(owner, ShardId::FIRST);
        for (recipient, shard) in [
            (Recipient::Partition(PARTITION), owner),
            (Recipient::Shard(ShardId(1)), ShardId(1)),
            (Recipient::Node, ShardId::FIRST),
            (Recipient::Shard(ShardId(4)), ShardId::FIRST),
            (Recipient::Partition(PartitionId(1000)), ShardId::FIRST),
        ] {
            cluster.processes[sender].node.shards[2]
                .replication
                .send(Destination { node: to.node, recipient }, &7u8);
            (0..2).for_each(|_| step(&mut cluster));
            let received = std::mem::take(&mut cluster.processes[primary].node.received);
            assert_eq!(received, [(shard, Address { peer: from, shard: ShardId(2) }, vec![7])]);
        }
    }
}

#[test]
fn the_partitions_of_a_stuck_shard_fail_over_within_a_second() {
    let mut cluster = Cluster::sharded(4, RELEASE);
    let [primary, backup] = cluster.primary_and_backup();
    let owner = cluster.processes[primary].node.owner(PARTITION);
    assert_ne!(owner, 0, "the first shard would simply not read the pings");
    cluster.processes[primary].node.shards[owner].is_stuck = true;
    cluster.run(FAILOVER);
    assert!(cluster.processes[backup].node.term(PARTITION).is_some());
    cluster.processes[primary].node.shards[owner].is_stuck = false;
    cluster.settle();
}

#[test]
fn idle_and_empty_shards_do_not_keep_the_log_from_being_trimmed() {
    let mut cluster = Cluster::sharded(16, RELEASE);
    let [primary, backup] = cluster.primary_and_backup();
    for _ in 0..2000 {
        let mut batch = Batch::new();
        batch.put(SPACE, b"key", &[0; 1000]);
        cluster.processes[primary].node.append(PARTITION, batch);
        cluster.step();
    }
    for rank in [primary, backup] {
        let kept: usize = cluster.processes[rank].log.iter().map(Vec::len).sum();
        assert!(kept < 200_000, "{kept} of 2,000,000 bytes are kept");
    }
}

/// Shards miss turns at random, and a crash loses what is still in the log's queue.
#[test]
fn no_confirmed_write_is_lost_as_nodes_crash_and_come_back_with_other_numbers_of_shards() {
    for seed in 0..40 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let mut cluster = Cluster::sharded(rng.u16(1..=4), RELEASE);
        let (mut pending, mut confirmed) = (Vec::new(), Vec::new());
        for step in 0..4000_u32 {
            if rng.u32(..200) == 0 {
                // The fourth joins when it is first chosen.
                for rank in Vec::from_iter((0..4).filter(|_| rng.bool())) {
                    cluster.shards = Some(rng.u16(1..=4));
                    cluster.start_with(rank, RELEASE, with_small_log);
                    cluster.greet_all(rank);
                }
            }
            let partition = PartitionId(rng.u32(..PARTITIONS));
            for (rank, Process { node, .. }) in cluster.processes.iter_mut().enumerate() {
                node.lag = 0.2;
                if let Some((term, _)) = node.term(partition) {
                    let (mut batch, key) = (Batch::new(), format!("{step} {rank}"));
                    batch.put(SPACE, key.as_bytes(), b"row");
                    pending.push((
                        rank,
                        node.me(),
                        partition,
                        term,
                        node.append(partition, batch),
                        key,
                    ));
                }
            }
            cluster.step();
            pending.retain(|&(rank, writer, partition, term, barrier, ref key)| {
                let node = &cluster.processes[rank].node;
                let leads =
                    node.me() == writer && node.term(partition).is_some_and(|it| it.0 == term);
                let has_passed = leads && node.has_passed(partition, barrier);
                confirmed.extend(has_passed.then(|| (partition, key.clone())));
                leads && !has_passed
            });
        }
        println!("seed {seed}");
        cluster.processes.iter_mut().for_each(|it| it.node.lag = 0.0);
        cluster.settle();
        assert!(confirmed.len() > 500, "only {} were confirmed", confirmed.len());
        let placements = cluster.processes[0].node.placements();
        for (partition, key) in confirmed {
            let Placement { primary, backup, .. } = placements[partition.index()];
            for holder in [primary, backup.unwrap()] {
                let process = cluster.processes.iter().find(|it| it.node.me().node == holder);
                let rows = process.unwrap().node.rows(partition).unwrap();
                assert!(rows.get(SPACE, key.as_bytes()).is_some(), "{key} is lost");
            }
        }
    }
}

#[test]
fn a_shard_that_hears_of_a_change_to_the_directory_waits_for_its_fsync() {
    let mut cluster = Cluster::sharded(2, RELEASE);
    cluster.run_in_no_time();
    let lost = cluster.processes[1].node.me().node;
    let node = &mut cluster.processes[0].node;
    node.set_member_state(lost, MemberState::Lost).unwrap();

    // The first shard, which logged it, has no further turn.
    let other = &mut node.shards[1].replication;
    assert_eq!(other.status().directory_digest, None);
    other.turn();
    assert_eq!(other.status().directory_digest, None);
    let writes = Vec::from_iter(std::iter::from_fn(|| other.poll_write()));
    other.synced(writes.last().unwrap().number);
    assert!(other.status().directory_digest.is_some());

    cluster.processes[0].log.extend(writes.into_iter().map(|write| write.bytes));
    cluster.start_alone(0, RELEASE);
    let members = cluster.processes[0].node.status().members;
    assert!(members.iter().any(|member| member.state == MemberState::Lost));
}

#[test]
fn a_shard_that_has_not_heard_of_a_new_version_does_not_lower_the_logs() {
    let mut cluster = Cluster::sharded(4, RELEASE);
    (0..3).for_each(|rank| cluster.start(rank, RELEASE + 1).unwrap());
    cluster.settle();
    let [primary, _] = cluster.primary_and_backup();
    let node = &mut cluster.processes[primary].node;
    let owner = node.owner(PARTITION);
    assert_ne!(owner, 0);
    node.append(PARTITION, Batch::new());
    node.shards[owner].replication.turn();
    node.finalize().unwrap();
    let last = std::iter::from_fn(|| node.shards[owner].replication.poll_write()).last().unwrap();
    assert_eq!(Replay::version_of(&last.bytes), Some(ClusterVersion(RELEASE + 1)));
}

#[test]
fn slow_shards_do_not_pass_a_ping_around_for_ever() {
    let is_deposed = |slow: usize, period: usize| {
        let mut cluster = Cluster::sharded(5, RELEASE);
        let [primary, backup] = cluster.primary_and_backup();
        for step in 0..400 {
            for index in 1..=slow {
                cluster.processes[primary].node.shards[index].is_stuck =
                    !(step + index * period / slow).is_multiple_of(period);
            }
            cluster.step();
        }
        cluster.processes[backup].node.term(PARTITION).is_some()
    };
    let all = [8, 12, 16, 20, 30, 40, 60].map(|it| (it * 5, is_deposed(1, it), is_deposed(4, it)));
    assert!(all.iter().all(|(_, one, four)| one == four), "(ms a turn, one slow, four): {all:?}");
}

#[test]
fn a_backup_that_has_changed_shards_acknowledges_only_what_is_fsynced() {
    let mut cluster = Cluster::sharded(16, RELEASE);
    // With a small log, the new shard would have a checkpoint of its own to wait for.
    (0..3).for_each(|rank| cluster.start(rank, RELEASE).unwrap());
    cluster.settle();
    let [primary, backup] = cluster.primary_and_backup();
    let node = &cluster.processes[backup].node;
    let is_empty = |&shard: &usize| partitions().all(|it| node.owner(it) != shard);
    let (from, to) = (node.owner(PARTITION), (1..16).find(is_empty).unwrap());
    cluster.stall_disk(backup);
    let write = cluster.processes[primary].node.append(PARTITION, Batch::new());
    cluster.run_in_no_time();
    let shard = &mut cluster.processes[backup].node.shards[from].replication;
    assert!(shard.hand_over_backup(PARTITION, ShardId(to as u16)));
    // Long enough for the primary to ask how far it is.
    cluster.run(FAILOVER * 23 / 100);
    assert!(!cluster.processes[primary].node.has_passed(PARTITION, write));
}

#[test]
fn a_message_follows_its_partition_to_another_shard() {
    let mut cluster = Cluster::sharded(4, RELEASE);
    let [primary, backup] = cluster.primary_and_backup();
    let [from, to] = [primary, backup].map(|rank| cluster.processes[rank].node.address());
    let old = cluster.processes[backup].node.owner(PARTITION);
    let new = ShardId((old as u16 + 1) % 4);
    cluster.run_in_no_time();
    cluster.processes[backup].node.shards[old].is_stuck = true;
    let node = &mut cluster.processes[primary].node;
    node.send(Destination::partition_on(to.peer.node, PARTITION), &7u8);
    let write = node.append(PARTITION, Batch::new());
    cluster.run_in_no_time();
    let shard = &mut cluster.processes[backup].node.shards[old];
    assert!(shard.replication.hand_over_backup(PARTITION, new));
    shard.is_stuck = false;
    cluster.run_in_no_time();
    assert_eq!(cluster.processes[backup].node.received, [(new, from, vec![7])]);
    assert!(cluster.processes[primary].node.has_passed(PARTITION, write));
}

#[test]
fn a_question_to_the_node_does_not_move_a_shards_clock() {
    let mut cluster = Cluster::sharded(2, RELEASE);
    let (peer, now) = (cluster.processes[1].node.me(), cluster.now);
    let node = &mut cluster.processes[0].node;
    node.shards[1].replication.set_time(now + STEP);
    node.shards[1].replication.probe(peer.node);
    node.probe(peer.node);
    assert_eq!(node.now(), now);
}

/// That shard would take the partition for a new one, and log an empty replica over the real one.
#[test]
fn no_replica_goes_to_a_shard_that_has_yet_to_hear_of_its_partition() {
    let [primary, backup] = Cluster::sharded(16, RELEASE).primary_and_backup();
    let mut cluster = Cluster::unfounded(16, RELEASE);
    cluster.processes[backup].node.shards[1].is_stuck = true;
    cluster.processes[0].node.bootstrap(PARTITIONS).unwrap();
    cluster.run(FAILOVER * 2 / 5);
    let mut batch = Batch::new();
    batch.put(SPACE, b"key", b"row");
    cluster.processes[primary].node.append(PARTITION, batch);
    cluster.run_in_no_time();
    let node = &mut cluster.processes[backup].node;
    let owner = node.owner(PARTITION);
    node.shards[owner].replication.hand_over_backup(PARTITION, ShardId(1));
    node.shards[1].is_stuck = false;
    cluster.run_in_no_time();
    cluster.start_alone(backup, RELEASE);
    assert!(cluster.processes[backup].node.rows(PARTITION).unwrap().get(SPACE, b"key").is_some());
}
