//! When rows are copied after a failure, and how fast.

use std::time::Duration;

use shardline_replication::{Config, CopyState, PartitionId, Status};
use shardline_store::{Batch, Space};

use super::{Cluster, STEP};

const RATE: u64 = 2_000_000;

impl Cluster {
    /// Each of the four partitions has 4 MB.
    pub fn with_rows(nodes: usize) -> Cluster {
        let mut cluster = Cluster::of(&vec![4; nodes]);
        for key in 0..100 {
            cluster.put_everywhere(key, 40_000);
            cluster.run(4 * STEP);
        }
        cluster.settle();
        cluster
    }

    pub fn put_everywhere(&mut self, key: u8, bytes: usize) {
        for process in &mut self.processes {
            for partition in (0..4).map(PartitionId) {
                if process.node.term(partition).is_some() {
                    let mut batch = Batch::new();
                    batch.put(Space(100), &[key], &vec![key; bytes]);
                    process.node.append(partition, batch);
                }
            }
        }
    }

    fn is_whole(&self) -> bool {
        Status::problems(&Vec::from_iter(self.processes.iter().map(|it| it.node.status())))
            .is_empty()
    }

    /// Refills node 1, while so many segments in a hundred are resent to it and to the others. Returns
    /// what it received in each 200 ms, until the cluster was whole or the node found itself degraded.
    fn refill([to_it, to_others]: [u32; 2]) -> (Cluster, Vec<u64>) {
        Cluster::refill_at(RATE, |to, received| {
            let has_begun = received.iter().sum::<u64>() > RATE;
            if to == 1 && has_begun { to_it } else { to_others }
        })
    }

    fn refill_at(rate: u64, resent: impl Fn(usize, &[u64]) -> u32) -> (Cluster, Vec<u64>) {
        let mut cluster = Cluster::with_rows(3);
        cluster.processes[1].log.clear();
        cluster.start_with(1, 4, |config| Config { rebuild_rate: rate, ..config });
        let nodes = Vec::from_iter(cluster.processes.iter().map(|it| it.node.me().node));
        let mut received = Vec::new();
        while !cluster.is_whole() && !cluster.processes[1].node.is_degraded() {
            assert!(received.len() < 500, "the rebuild does not end");
            let mut bytes = 0;
            for _ in 0..40 {
                for (from, packet) in cluster.take_turns() {
                    bytes += if packet.to == nodes[1] { packet.bytes.len() as u64 } else { 0 };
                    cluster.deliver(from, &packet);
                }
            }
            received.push(bytes);
            for (from, to) in (0..3).flat_map(|from| (0..3).map(move |to| (from, to))) {
                cluster.processes[from].node.on_segments(nodes[to], 100, resent(to, &received));
            }
        }
        (cluster, received)
    }
}

#[test]
fn a_node_is_refilled_at_its_rate_however_many_send_and_whatever_is_lost_at_random() {
    for resent in [0, 3] {
        let (cluster, received) = Cluster::refill([resent; 2]);
        assert!(cluster.is_whole());
        let busiest = received.windows(5).map(|second| second.iter().sum::<u64>()).max().unwrap();
        assert!(busiest < RATE * 11 / 10, "{busiest} bytes came in a second");
        let least = Duration::from_secs(received.iter().sum::<u64>() / RATE);
        let has_rows = |&bytes: &u64| bytes > RATE / 20;
        let (first, last) =
            (received.iter().position(has_rows), received.iter().rposition(has_rows));
        let took = 40 * STEP * (1 + last.unwrap() - first.unwrap()) as u32;
        assert!(took < least * 5 / 4, "{received:?}");
        let before_and_after = 40 * STEP * received.len() as u32 - took;
        assert!(before_and_after < Duration::from_secs(3), "{received:?}");
    }
}

#[test]
fn a_rebuild_finds_the_rate_of_a_narrow_path_without_flooding_it() {
    // In each 200 ms.
    const CARRIED: u64 = 1_200_000;
    let (cluster, received) = Cluster::refill_at(50 * RATE, |to, received| {
        let offered = received[received.len() - 1].max(CARRIED);
        if to == 1 { (100 - 100 * CARRIED / offered) as u32 } else { 0 }
    });
    assert!(cluster.is_whole());
    assert!(received.iter().all(|&bytes| bytes < CARRIED * 4 / 3), "{received:?}");
    assert!(received.iter().any(|&bytes| bytes > CARRIED), "{received:?}");
}

#[test]
fn a_node_that_turns_lossy_while_it_is_refilled_still_finds_out_within_five_seconds() {
    let (cluster, received) = Cluster::refill([15, 0]);
    assert!(cluster.processes[1].node.is_degraded());
    assert!(received.iter().skip_while(|&&bytes| bytes < RATE / 10).count() <= 30, "{received:?}");
}

#[test]
fn a_replica_that_returns_soon_catches_up_from_the_log_and_no_rows_are_copied() {
    for restarts in [false, true] {
        let (mut cluster, key) = (Cluster::with_rows(4), 200);
        let [away, _] = cluster.primary_and_backup();
        cluster.run_without(away, 400);
        cluster.put_everywhere(key, 10);
        cluster.run_without(away, 1200);
        if restarts {
            cluster.start(away, 4).unwrap();
        }
        cluster.settle();
        assert!(cluster.count("replica_readmitted") > 0);
        assert_eq!(cluster.count("snapshot_installed"), 0);
        let rows = cluster.processes[away].node.rows(PartitionId(0)).unwrap();
        assert_eq!(rows.get(Space(100), &[key]), Some(&[key; 10][..]));
    }
}

#[test]
fn a_replica_that_has_just_been_rebuilt_restarts_with_its_rows() {
    let mut cluster = Cluster::of(&[4; 3]);
    cluster.put_everywhere(0, 100);
    cluster.settle();
    cluster.processes[1].log.clear();
    cluster.start(1, 4).unwrap();
    cluster.settle();
    let complete = |cluster: &Cluster| {
        let all = (0..4).map(PartitionId);
        Vec::from_iter(all.filter(|&it| cluster.processes[1].node.rows(it).is_some()))
    };
    let rebuilt = complete(&cluster);
    cluster.start(1, 4).unwrap();
    assert!(!rebuilt.is_empty());
    assert_eq!(complete(&cluster), rebuilt);
}

#[test]
fn one_that_stays_away_is_replaced_after_the_grace() {
    let mut cluster = Cluster::with_rows(4);
    let [away, _] = cluster.primary_and_backup();
    cluster.run_without(away, 2400);
    assert_eq!(cluster.count("snapshot_installed"), 2);
}

#[test]
fn if_the_new_primary_is_lost_in_the_grace_the_returned_replica_supplies_the_rows() {
    let mut cluster = Cluster::with_rows(4);
    let [first, second] = cluster.primary_and_backup();
    cluster.run_without(first, 400);
    cluster.put_everywhere(200, 10);
    cluster.run_without(first, 100);
    cluster.run_without(second, 600);
    let mut others = cluster.processes.iter().enumerate().filter(|(rank, _)| *rank != second);
    let (_, heir) = others.find(|(_, it)| it.node.term(PartitionId(0)).is_some()).unwrap();
    let rows = heir.node.rows(PartitionId(0)).unwrap();
    assert!([0, 200].iter().all(|&key| rows.get(Space(100), &[key]).is_some()));
}

#[test]
fn small_partitions_share_one_allowance_for_the_log_that_the_grace_keeps() {
    let mut cluster = Cluster::filled(3);
    cluster.run_without(2, 200);
    let node = &mut cluster.processes[0].node;
    let copies = node.status().copies.into_iter();
    let waiting = copies.filter(|it| matches!(it.state, CopyState::Copying { .. }));
    let waiting = Vec::from_iter(waiting.map(|it| it.partition));
    let mut batch = Batch::new();
    batch.put(Space(100), b"key", &[0; 100_000]);
    // 20 MB in all.
    for &partition in waiting.iter().cycle().take(200) {
        cluster.processes[0].node.append(partition, batch.clone());
        cluster.run_without(2, 1);
    }
    cluster.run_without(2, 400);
    assert!(waiting.len() > 2);
    assert_eq!(cluster.count("snapshot_installed"), waiting.len() as u64);
}

#[test]
fn a_primary_at_its_memory_limit_ends_the_grace() {
    let mut cluster = Cluster::with_rows(4);
    let [away, _] = cluster.primary_and_backup();
    cluster.run_without(away, 200);
    for shard in cluster.processes.iter_mut().flat_map(|it| &mut it.node.shards) {
        shard.replication.set_memory_short(true);
    }
    cluster.run_without(away, 200);
    assert_eq!(cluster.count("snapshot_installed"), 2);
}

/// In the grace the directory does not yet have the epoch, and its arbiter and onlookers may be away.
#[test]
fn any_one_member_that_is_left_witnesses_a_failover() {
    for witness in 0..12 {
        let mut cluster = Cluster::of(&[4; 12]);
        for key in 0..3 {
            cluster.put_everywhere(key, 40_000);
            cluster.run(Duration::from_secs(1));
        }
        let epoch = cluster.processes[0].node.route(PartitionId(0));
        let rank_of = |peer| cluster.processes.iter().position(|it| Some(it.node.me()) == peer);
        let pair = [epoch.backup, epoch.arbiter].map(|it| rank_of(it).unwrap());
        if epoch.nodes().any(|it| it == cluster.processes[witness].node.me().node) {
            continue;
        }
        let old_disks = pair.map(|it| (it, cluster.processes[it].log.clone()));
        let away = Vec::from_iter((0..12).filter(|it| *it != witness && !pair.contains(it)));
        cluster.run_without_all(&away, 800);
        assert!(cluster.processes[pair[0]].node.term(PartitionId(0)).is_some());
        old_disks.into_iter().for_each(|(rank, log)| cluster.processes[rank].log = log);
        (0..12).for_each(|rank| cluster.start_alone(rank, 4));
        cluster.run(Duration::from_secs(10));
        assert!(cluster.processes.iter().all(|it| it.node.term(PartitionId(0)).is_none()));
    }
}

impl Cluster {
    /// As a client does, before its next write.
    fn await_durability(&mut self) {
        for rank in 0..self.processes.len() {
            let node = &mut self.processes[rank].node;
            let led = Vec::from_iter((0..4).map(PartitionId).filter(|&it| node.term(it).is_some()));
            let ends =
                Vec::from_iter(led.into_iter().map(|it| (it, node.append(it, Batch::new()))));
            let passes = (0..1000).any(|_| {
                self.step();
                let node = &self.processes[rank].node;
                ends.iter().all(|&(it, end)| node.term(it).is_none() || node.has_passed(it, end))
            });
            assert!(passes, "a write has waited for five seconds");
        }
    }

    /// Rewrites so many rows of each partition at once, again and again. Returns the longest that a log got.
    pub fn longest_log_under_updates(&mut self, rows: u8, rounds: u32, steps: u32) -> usize {
        let round = |_| {
            (0..rows).for_each(|key| self.put_everywhere(key, 40_000));
            self.run(steps * STEP);
            self.await_durability();
            self.processes.iter().map(|it| it.log.iter().map(Vec::len).sum()).max().unwrap()
        };
        (0..rounds).map(round).max().unwrap()
    }
}

#[test]
fn checkpoints_keep_up_with_bulk_updates() {
    let longest = Cluster::with_rows(1).longest_log_under_updates(100, 40, 20);
    assert!(longest < 130 << 20, "a log grew to {longest} bytes");
}

#[test]
fn updates_during_a_slow_rebuild_do_not_pile_up() {
    let mut cluster = Cluster::with_rows(3);
    cluster.processes[1].log.clear();
    cluster.start_with(1, 4, |config| Config { rebuild_rate: RATE / 20, ..config });
    let longest = cluster.longest_log_under_updates(4, 800, 1);
    assert!(longest < 130 << 20, "a log grew to {longest} bytes");
    cluster.settle();
}

/// Whether the node with the full log is the primary or the backup.
#[test]
fn writes_wait_while_a_log_has_no_room_for_more_than_its_checkpoints() {
    for role in 0..2 {
        let mut cluster = Cluster::with_rows(2);
        cluster.longest_log_under_updates(100, 3, 20);
        let ranks = cluster.primary_and_backup();
        let shards = cluster.processes[ranks[role]].node.shards.iter_mut();
        shards.for_each(|it| it.replication.set_log_room(64 << 20));
        let count = |cluster: &Cluster, event| {
            let mut shards = cluster.processes[ranks[role]].node.shards.iter();
            let owner = shards.find(|it| it.replication.rows(PartitionId(0)).is_some());
            owner.unwrap().replication.counts().get(event).copied()
        };
        while count(&cluster, "log_full").is_none() {
            assert!(cluster.now.0 < 100_000_000, "the log is never taken for full");
            cluster.step();
        }
        let write = cluster.processes[ranks[0]].node.append(PartitionId(0), Batch::new());
        let checkpoints = count(&cluster, "checkpoint");
        while count(&cluster, "checkpoint") == checkpoints {
            assert!(!cluster.processes[ranks[0]].node.has_passed(PartitionId(0), write));
            cluster.step();
        }
        cluster.await_durability();
        assert_eq!(cluster.count("failover"), 0);
    }
}
