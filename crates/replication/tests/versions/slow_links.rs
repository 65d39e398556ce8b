//! The same world, with links that carry only so many bytes in a step.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use shardline_replication::{NodeId, Packet, PartitionId, Peer, Status};
use shardline_store::{Batch, Space};

use super::{Cluster, STEP};

const PARTITION: PartitionId = PartitionId(0);

/// Rebuilds a backup that has lost its disk or missed the writes, and returns how many bytes that took.
fn rebuild(is_emptied: bool, rows: u8, row_bytes: usize, bytes_per_second: usize) -> usize {
    let mut cluster = Cluster::of(&[3, 3, 3]);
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
    cluster.start(backup, 3).unwrap();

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
    cluster.start(backup, 3).unwrap();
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
        let mut cluster = Cluster::of(&[3, 3, 3]);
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
