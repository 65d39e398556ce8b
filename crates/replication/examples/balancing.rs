//! The figures in `journal/balancer.md`: what each change of a cluster costs, and where it ends.
//! `cargo run --release -p shardline-replication --example balancing`.

#[path = "../tests/balancer/cluster.rs"]
mod cluster;

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use cluster::Cluster;
use shardline_replication::NodeId;

fn main() {
    println!(
        "| Change | Copies made | For an exactly even share | Primaries | Copies | Partners | Peers | Slowest plan |"
    );
    println!("|---|---|---|---|---|---|---|---|");
    resize("16 new", 256, [16, 16]);
    resize("8 to 12", 256, [8, 12]);
    resize("8 to 12 to 8", 256, [8, 12, 8]);
    resize("1 to 16, singly", 256, 1..=16);
    resize("16 to 3, singly", 256, (3..=16).rev());
    resize("200 to 205", 3200, [200, 205]);
    resize("100 to 200, singly", 3200, 100..=200);
    resize("200, 100 replaced singly", 3200, (0..=200).map(|step| 200 + step % 2));
    resize("1000 to 1001", 16_000, [1000, 1001]);
    resize("500 to 1000", 16_000, [500, 1000]);
    resize("1000 to 500", 16_000, [1000, 500]);
    resize("3 to 1000", 16_000, [3, 1000]);
    resize("1 to 1000", 16_000, [1, 1000]);
    let even = |nodes| Cluster::new(0..nodes, nodes as u32 * 16);
    disturb("16, after a takeover", even(16), |cluster| cluster.kill(0));
    disturb("1000, after a takeover", even(1000), |cluster| cluster.kill(0));
    disturb("16, one partition 12 times as busy", even(16), |cluster| {
        cluster.shards.iter_mut().for_each(|shard| shard.load = 1000);
        cluster.shards[0].load = 12_000;
    });
    disturb("1000, loads by Zipf's law", even(1000), |cluster| {
        let rank = |partition: u32| 1 + partition * 7919 % 16_000;
        (0..).zip(&mut cluster.shards).for_each(|(at, shard)| shard.load = 1_000_000 / rank(at));
    });
    let lopsided = Cluster::new((0..900).map(|node| node / 800), 16_000);
    disturb("800 + 100 on two machines, 100 join on a third", lopsided, |cluster| {
        (0..100).for_each(|_| cluster.add(2));
    });
}

fn disturb(name: &str, mut cluster: Cluster, change: impl Fn(&mut Cluster)) {
    change(&mut cluster);
    let start = Instant::now();
    let made = cluster.balance().copies;
    report(name, &cluster, made, "", start.elapsed());
}

fn resize(name: &str, partitions: u32, sizes: impl IntoIterator<Item = usize>) {
    let sizes: Vec<usize> = sizes.into_iter().collect();
    let mut cluster = Cluster::new(0..sizes[0], partitions);
    let (mut made, mut ideal, mut slowest) = (0, 0, Duration::ZERO);
    for step in sizes.windows(2) {
        cluster.resize(step[1]);
        let start = Instant::now();
        made += cluster.balance().copies;
        slowest = slowest.max(start.elapsed());
        ideal += 2 * partitions as usize * step[0].abs_diff(step[1]) / step[0].max(step[1]);
    }
    report(name, &cluster, made, &ideal.to_string(), slowest);
}

fn report(name: &str, cluster: &Cluster, made: usize, ideal: &str, time: Duration) {
    let range = |counts: BTreeMap<NodeId, usize>| {
        let mut counts: Vec<usize> = counts.into_values().collect();
        counts.sort_unstable();
        format!("{}, {}, {}", counts[0], counts[counts.len() / 2], counts[counts.len() - 1])
    };
    let [primaries, copies, partners, peers] = [
        cluster.primaries(),
        cluster.copies(),
        cluster.neighbours(false),
        cluster.neighbours(true),
    ]
    .map(range);
    println!(
        "| {name} | {made} | {ideal} | {primaries} | {copies} | {partners} | {peers} | {time:.0?} |"
    );
}
