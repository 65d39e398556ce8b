//! Feeds nodes damaged forms of real packets and log writes. They may refuse them or be misled by
//! them, but must not panic, spin or allocate without bound.
//!
//! Each seed runs a small cluster into some state, often in the middle of a failover, and then cuts
//! every node off. So a lie that happens to be well formed misleads one node, and goes no further.
//! `FUZZ_SEEDS=100000` runs more seeds.

mod cluster;
mod engine;

use std::alloc::System;
use std::panic::catch_unwind;

use cap::Cap;
use cluster::{Cluster, Process};
use fastrand::Rng;

#[global_allocator]
static ALLOCATOR: Cap<System> = Cap::new(System, 256 << 20);

const THREADS: usize = 4;
const PACKET_HEADER: usize = 18;
const FRAME_HEADER: usize = 5;

/// Changes one thing. Numbers are varints, so a long one names something far out of range.
fn damage(bytes: &mut Vec<u8>, rng: &mut Rng) {
    if bytes.is_empty() {
        return bytes.push(rng.u8(..));
    }
    let at = rng.usize(..bytes.len());
    match rng.u8(..8) {
        0 => bytes[at] ^= 1 << rng.u8(..8),
        1 | 2 => bytes[at] = rng.u8(..20),
        3 => bytes.truncate(at),
        4 => bytes.insert(at, rng.u8(..)),
        5 => _ = bytes.remove(at),
        _ => {
            let large = rng.choice([100, 1 << 31, u32::MAX.into(), u64::MAX - 1, u64::MAX]);
            let varint = postcard::to_stdvec(&large.unwrap()).unwrap();
            let length = bytes[at..].iter().position(|byte| byte & 0x80 == 0).unwrap_or(0);
            bytes.splice(at..=at + length, varint);
        }
    }
}

/// Mostly one of a packet's frames, with its length put right so that the damage is looked at.
fn damaged_packet(packet: &[u8], rng: &mut Rng) -> Vec<u8> {
    let (mut frames, mut rest) = (Vec::new(), &packet[PACKET_HEADER..]);
    while let Some((&[kind, length @ ..], after)) = rest.split_first_chunk::<FRAME_HEADER>() {
        let (body, after) = after.split_at(u32::from_le_bytes(length) as usize);
        frames.push((kind, body));
        rest = after;
    }
    let (kind, body) = rng.choice(frames).expect("a packet has a frame");
    let mut body = body.to_vec();
    (0..rng.u8(1..3)).for_each(|_| damage(&mut body, rng));
    let length = (body.len() as u32).to_le_bytes();
    let mut packet = [&packet[..PACKET_HEADER], &[kind], &length, &body].concat();
    if rng.u8(..10) == 0 {
        damage(&mut packet, rng);
    }
    packet
}

fn for_each_seed(usually: u64, test: fn(&mut Rng)) {
    let seeds = std::env::var("FUZZ_SEEDS").map_or(usually, |seeds| seeds.parse().unwrap());
    let fails = |&seed: &u64| catch_unwind(|| test(&mut Rng::with_seed(seed))).is_err();
    let share = |first| (first..seeds).step_by(THREADS).filter(fails).collect::<Vec<_>>();
    let failed: Vec<u64> = std::thread::scope(|scope| {
        let threads: Vec<_> = (0..THREADS as u64).map(|n| scope.spawn(move || share(n))).collect();
        threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    });
    assert!(failed.is_empty(), "these seeds panicked: {failed:?}");
}

#[test]
fn damaged_packets_do_not_stop_a_node() {
    for_each_seed(1000, |rng| {
        let mut cluster = Cluster::with_a_past(rng);
        // Those in flight are awaited; the earlier ones come late as well as damaged.
        let earlier = rng.choose_multiple(cluster.delivered.drain(..), 300);
        for (from, to, packet) in std::mem::take(&mut cluster.in_flight).into_iter().chain(earlier)
        {
            for _ in 0..10 {
                let process = &mut cluster.processes[to];
                let _ = process.node.receive(process.now, from, &damaged_packet(&packet, rng));
                process.step();
            }
        }
        cluster.processes.iter_mut().for_each(Process::idle);
    });
}

#[test]
fn a_damaged_log_does_not_stop_a_node() {
    for_each_seed(300, |rng| {
        for process in Cluster::with_a_past(rng).processes.iter().filter(|it| !it.log.is_empty()) {
            for _ in 0..10 {
                let mut log =
                    process.log[rng.usize(..process.log.len()) * rng.usize(..2)..].to_vec();
                for _ in 0..rng.u8(1..4) {
                    let write = rng.usize(..log.len());
                    damage(&mut log[write], rng);
                }
                if let Ok(mut process) = Process::start(process.rank, log, rng) {
                    process.idle();
                }
            }
        }
    });
}

#[test]
fn the_clusters_do_what_is_to_be_damaged() {
    let clusters = (0..50).map(|seed| Cluster::with_a_past(&mut Rng::with_seed(seed)));
    let processes = clusters.flat_map(|cluster| cluster.processes);
    let happened: Vec<_> = processes.flat_map(|it| it.node.counts().into_keys()).collect();
    let wanted = ["failover", "recovery", "snapshot_installed", "checkpoint", "message_relayed"];
    let transactions = ["commit_across_partitions", "snapshot", "catalog_fetched"];
    for what in wanted.into_iter().chain(transactions) {
        assert!(happened.contains(&what), "{what} never happened");
    }
}
