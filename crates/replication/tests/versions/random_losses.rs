//! Forgotten nodes, in earnest and in rehearsals, with random sizes, orders of start and delays.

use std::collections::{BTreeMap, BTreeSet};

use shardline_replication::{Barrier, Config, Incarnation, MemberState, PartitionId, Profile};
use shardline_store::Batch;

use super::Cluster;
use super::rehearsals::{Log, RELEASE, SPACE};

/// Ten seconds.
const STEPS: u32 = 2000;
const SEEDS_PER_THREAD: usize = 400;
const PARTITIONS: [PartitionId; 4] =
    [PartitionId(0), PartitionId(1), PartitionId(2), PartitionId(3)];

/// A cluster whose nodes are stopped as a server would stop them.
struct Site {
    cluster: Cluster,
    seed: u64,
    log_bits: u64,
    release: u16,
    rng: fastrand::Rng,
    /// The disks of the stopped nodes. Their processes stand by, empty and cut off.
    stopped: BTreeMap<usize, Log>,
    outvoted: BTreeSet<usize>,
    /// What `--join` names.
    seeds: Vec<usize>,
    reads: BTreeMap<(usize, PartitionId), Barrier>,
    served: BTreeSet<Option<Vec<u8>>>,
    twists: &'static [Twist],
}

/// Departures from the plain story of a rehearsal.
#[derive(PartialEq)]
enum Twist {
    /// Some real nodes stop together with the one whose disk is replaced.
    OthersRestart,
    /// The rehearsal has one more node for a time, while the latecomer joins.
    Grown,
    /// The latecomer joins with the previous release, if the cluster began at that.
    PreviousRelease,
    /// The real cluster has not run since the snapshots.
    Idle,
    /// Two of the rehearsal's disks are put in.
    TwoDisks,
    /// Every node is restarted over and over while the cluster waits.
    Impatient,
}

impl Site {
    fn new(seed: u64) -> Site {
        let mut rng = fastrand::Rng::with_seed(seed);
        let nodes = rng.usize(2..=6);
        let release = rng.u16(RELEASE - 1..=RELEASE);
        let cluster = Cluster::of(&vec![release; nodes]);
        let (stopped, outvoted, reads, served) = Default::default();
        let mut site = Site {
            cluster,
            seed,
            log_bits: 0,
            release: RELEASE,
            rng,
            stopped,
            outvoted,
            seeds: (0..nodes).collect(),
            reads,
            served,
            twists: &[],
        };
        site.restart_all();
        site
    }

    fn with(&mut self, twists: &'static [Twist]) -> &mut Site {
        self.twists = twists;
        self
    }

    fn ranks(&self) -> Vec<usize> {
        (0..self.cluster.processes.len()).collect()
    }

    fn running(&self) -> Vec<usize> {
        self.ranks().into_iter().filter(|rank| !self.stopped.contains_key(rank)).collect()
    }

    fn stop(&mut self, rank: usize) {
        if !self.stopped.contains_key(&rank) {
            self.stopped.insert(rank, std::mem::take(&mut self.cluster.processes[rank].log));
            self.cluster.start_alone(rank, RELEASE);
        }
    }

    fn stop_all(&mut self) -> BTreeMap<usize, Log> {
        self.ranks().into_iter().for_each(|rank| self.stop(rank));
        self.stopped.clone()
    }

    fn start(&mut self, rank: usize) {
        if let Some(log) = self.stopped.remove(&rank) {
            self.cluster.processes[rank].log = log;
        }
        self.cluster.start_with(rank, self.release, |config| Config {
            // As in a server, a new log gets bits of its own.
            incarnation: Incarnation(config.incarnation.0 | self.log_bits),
            seeds: self.seeds.iter().map(usize::to_string).collect(),
            profile: Profile { peer_address: rank.to_string(), ..config.profile },
            ..config
        });
        // These disks keep no marks, and the last of two would wait for this too.
        self.cluster.processes[rank].node.vouch_for_disk();
        self.reads.retain(|&(reader, _), _| reader != rank);
        for other in self.running().into_iter().filter(|&other| other != rank) {
            for (from, to) in [(rank, other), (other, rank)] {
                let hello = self.cluster.processes[from].node.hello();
                self.cluster.processes[to].node.on_hello(hello).unwrap();
            }
        }
    }

    fn restart_all(&mut self) {
        self.stop_all().into_keys().for_each(|rank| self.start(rank));
        self.run(STEPS / 2);
    }

    fn run(&mut self, steps: u32) {
        for _ in 0..steps {
            self.cluster.run_without_all(&Vec::from_iter(self.stopped.keys().copied()), 1);
            for rank in self.running() {
                self.read_at(rank);
                if self.cluster.processes[rank].node.is_from_another_history() {
                    self.outvoted.insert(rank);
                    self.stop(rank);
                }
            }
        }
    }

    fn pause(&mut self) {
        let most = self.rng.choice([5, 100, 300, STEPS]).unwrap();
        let steps = self.rng.u32(..most);
        self.run(steps);
    }

    fn read_at(&mut self, rank: usize) {
        let node = &mut self.cluster.processes[rank].node;
        for partition in PARTITIONS {
            let read = self.reads.remove(&(rank, partition));
            if node.term(partition).is_some() {
                let read = read.unwrap_or_else(|| node.read_index(partition, Default::default()));
                if node.has_passed(partition, read) {
                    self.served
                        .insert(node.rows(partition).unwrap().get(SPACE, b"key").map(Vec::from));
                } else {
                    self.reads.insert((rank, partition), read);
                }
            }
        }
    }

    /// Returns how many partitions have a primary.
    fn write(&mut self, value: &[u8]) -> usize {
        let mut written = 0;
        for process in &mut self.cluster.processes {
            for partition in PARTITIONS {
                if process.node.term(partition).is_some() {
                    let mut batch = Batch::new();
                    batch.put(SPACE, b"key", value);
                    process.node.append(partition, batch);
                    written += 1;
                }
            }
        }
        written
    }

    fn forget(&mut self, rank: usize, state: MemberState) {
        let id = self.cluster.processes[rank].node.me().node;
        for told in self.running() {
            let _unless_it_has_yet_to_join =
                self.cluster.processes[told].node.set_member_state(id, state);
        }
    }
}

/// Goes on without some nodes for a while, and returns one of the disks.
fn rehearse(site: &mut Site) -> (usize, Log) {
    let mut ranks = site.ranks();
    site.stop_all();
    site.rng.shuffle(&mut ranks);
    let (stray, (kept, lost)) = (ranks[0], ranks.split_at(site.rng.usize(1..ranks.len())));
    site.seeds = kept.to_vec();
    kept.iter().for_each(|&rank| site.start(rank));
    let state = site.rng.choice([MemberState::Lost, MemberState::LostWithData]).unwrap();
    for &rank in lost {
        site.forget(rank, state);
        site.pause();
    }
    for _ in 0..site.rng.u32(..4) {
        match site.rng.u32(..4) {
            0 => site.start(site.ranks().len()),
            1 => site.start(stray),
            2 => (0..50).for_each(|_| _ = site.write(b"rehearsed")),
            _ => {
                let node = &mut site.cluster.processes[stray].node;
                if let Some(placements) = node.placements_for_doubling() {
                    let first = PartitionId(node.partition_count());
                    let founders = node.founders_for_doubling();
                    node.add_partitions(first, &placements, Some(founders));
                }
            }
        }
        site.pause();
    }

    (stray, site.stop_all().remove(&stray).unwrap())
}

fn meet_rehearsal(site: &mut Site) {
    meet(site, rehearse);
}

/// The power fails amid the first recoveries.
fn rehearse_briefly(site: &mut Site) -> (usize, Log) {
    for rank in site.stop_all().into_keys() {
        site.start(rank);
        let steps = site.rng.u32(..40);
        site.run(steps);
    }
    let stray = site.rng.usize(..site.ranks().len());
    (stray, site.stop_all().remove(&stray).unwrap())
}

/// The disk is that of the forgotten node itself, which returns when the others are several epochs on.
fn rehearse_without_stray(site: &mut Site) -> (usize, Log) {
    let (stray, kept) = (0, site.ranks().split_off(1));
    site.stop_all();
    site.seeds = kept.clone();
    for _ in 0..3 {
        kept.iter().for_each(|&rank| site.start(rank));
        site.forget(stray, MemberState::Lost);
        site.run(STEPS / 2);
        (0..50).for_each(|_| _ = site.write(b"rehearsed"));
        site.run(STEPS / 10);
    }
    if site.rng.bool() {
        site.stopped.insert(stray, Log::new());
    }
    site.start(stray);
    site.run(STEPS);
    (stray, site.stop_all().remove(&stray).unwrap())
}

/// Nobody is forgotten. The disk is that of a node which was drained or emptied, and joins several epochs on.
fn meet_latecomer<const FINALIZES: bool>(site: &mut Site) {
    const STRAY: usize = 0;
    fn prepare(site: &mut Site, finalizes: bool) {
        if finalizes {
            site.cluster.finalize(STRAY).unwrap();
        }
        if site.seed.is_multiple_of(2) {
            site.forget(STRAY, MemberState::Draining);
        }
        site.run(2 * STEPS);
    }
    prepare(site, FINALIZES);
    meet(site, |copy| {
        prepare(copy, FINALIZES && !copy.twists.contains(&Twist::PreviousRelease));
        let added = copy.twists.contains(&Twist::Grown).then_some(copy.ranks().len());
        if let Some(added) = added {
            copy.start(added);
            copy.run(STEPS);
        }
        let is_drained = copy.cluster.processes[STRAY].node.is_leaving();
        for _ in 0..3 {
            copy.stop_all().into_keys().skip(is_drained.into()).for_each(|rank| copy.start(rank));
            copy.run(STEPS / 2);
            (0..50).for_each(|_| _ = copy.write(b"rehearsed"));
            copy.run(STEPS / 10);
        }
        if !is_drained {
            copy.stopped.insert(STRAY, Log::new());
            copy.log_bits = 1 << Incarnation::START_BITS;
        }
        if copy.twists.contains(&Twist::PreviousRelease) {
            copy.release = copy.cluster.processes[1].logged_version();
        }
        copy.start(STRAY);
        copy.run(2 * STEPS);
        if let Some(added) = added {
            copy.forget(added, MemberState::Draining);
            copy.run(2 * STEPS);
            copy.forget(added, MemberState::Removed);
            copy.run(STEPS);
        }
        (STRAY, copy.stop_all().remove(&STRAY).unwrap())
    });
}

fn meet(site: &mut Site, rehearse: fn(&mut Site) -> (usize, Log)) {
    let (mut ranks, mut copy) = (site.ranks(), Site::new(site.seed));
    copy.cluster.starts += 100;
    let (stray, disk) = rehearse(copy.with(site.twists));
    let restarts = site.rng.u32(..3);
    (0..restarts).for_each(|_| site.restart_all());
    assert_eq!(site.write(b"real"), PARTITIONS.len());
    site.run(STEPS / 5);
    for added in ranks.len()..copy.ranks().len() {
        site.cluster.start_alone(added, RELEASE);
        site.stop(added);
    }
    if site.twists.contains(&Twist::OthersRestart) {
        for _ in 0..site.rng.u32(1..=2) {
            let other = site.rng.usize(..ranks.len());
            site.stop(other);
        }
        let most = site.rng.choice([1, 80, 200]).unwrap();
        let steps = site.rng.u32(..most);
        site.run(steps);
    } else if site.rng.bool() {
        site.stop_all();
    }
    site.stop(stray);
    site.stopped.insert(stray, disk);
    site.pause();
    site.served.clear();
    site.rng.shuffle(&mut ranks);
    site.seeds = ranks.clone();
    for &rank in &ranks {
        if site.stopped.contains_key(&rank) {
            site.start(rank);
            site.pause();
        }
    }
    site.run(STEPS);

    site.stop_all();
    site.stopped.insert(stray, Log::new());
    ranks.iter().for_each(|&rank| site.start(rank));
    for added in ranks.len()..site.ranks().len() {
        site.forget(added, MemberState::Lost)
    }
    site.run(STEPS);
    assert_eq!(site.served, [Some(b"real".to_vec())].into());
    assert!(site.outvoted.iter().all(|&rank| rank == stray), "{:?} stopped", site.outvoted);
    assert_eq!(site.write(b"later"), PARTITIONS.len());
}

/// Restarts, emptied disks, drains, new nodes and writes, until the power fails. Returns the disks, and
/// the nodes that were forgotten or drained.
fn rehearse_at_random(copy: &mut Site, lost: &[usize]) -> (BTreeMap<usize, Log>, Vec<usize>) {
    let mut outsiders = lost.to_vec();
    let mut kept = Vec::from_iter(copy.ranks().into_iter().filter(|it| !lost.contains(it)));
    copy.seeds = kept.clone();
    kept.iter().for_each(|&rank| copy.start(rank));
    let state = copy.rng.choice([MemberState::Lost, MemberState::LostWithData]).unwrap();
    lost.iter().for_each(|&rank| copy.forget(rank, state));
    for _ in 0..copy.rng.u32(1..8) {
        copy.pause();
        (0..50).for_each(|_| _ = copy.write(b"rehearsed"));
        copy.pause();
        let rank = copy.rng.choice(kept.clone()).unwrap();
        match copy.rng.u32(..8) {
            0 => kept.iter().for_each(|&rank| copy.start(rank)),
            1 => copy.start(rank),
            2 => {
                copy.run(STEPS);
                copy.stop(rank);
                copy.stopped.insert(rank, Log::new());
                copy.log_bits += 1 << Incarnation::START_BITS;
                copy.start(rank);
            }
            3 => {
                copy.forget(rank, MemberState::Draining);
                outsiders.push(rank);
            }
            4 if copy.ranks().len() < 6 => {
                kept.push(copy.ranks().len());
                copy.start(copy.ranks().len());
            }
            _ => {}
        }
    }
    (copy.stop_all(), outsiders)
}

/// One or two disks of a rehearsal are put in, and later the real ones are put back.
fn meet_disks(site: &mut Site) {
    let (is_idle, mut ranks) = (site.twists.contains(&Twist::Idle), site.ranks());
    let mut copy = Site::new(site.seed);
    for site in [&mut *site, &mut copy] {
        site.cluster.finalize(0).unwrap();
        site.write(b"real");
        site.run(STEPS / 5);
    }
    site.rng.shuffle(&mut ranks);
    let (strays, good) = ranks.split_at(1 + usize::from(site.twists.contains(&Twist::TwoDisks)));
    // One good disk that has seen no commit since the snapshots is just like an old one.
    if good.len() <= usize::from(is_idle) {
        return;
    }
    // So is a good one that the rehearsal forgot like a rehearsal's that the real cluster forgot.
    let forgets = good.len() > 1 && site.rng.u32(..3) == 0;
    let lost = &good[..if forgets { site.rng.usize(1..=good.len()) } else { 0 }];
    copy.stop_all();
    copy.cluster.starts += 1000;
    let (mut rehearsed, outsiders) = rehearse_at_random(&mut copy, lost);
    if !is_idle {
        (0..site.rng.u32(..3)).for_each(|_| site.restart_all());
        assert_eq!(site.write(b"real"), PARTITIONS.len());
        site.run(STEPS / 5);
    }
    for added in ranks.len()..copy.ranks().len() {
        site.cluster.start_alone(added, RELEASE);
        site.stop(added);
    }
    let stopping = if is_idle || site.rng.bool() { &ranks } else { strays };
    stopping.iter().for_each(|&rank| site.stop(rank));
    let real = Vec::from_iter(
        strays.iter().map(|&it| site.stopped.insert(it, rehearsed.remove(&it).unwrap()).unwrap()),
    );
    let mut order = stopping.to_vec();
    site.rng.shuffle(&mut order);
    // Those may be switched off, so nobody can wait for them.
    order.sort_by_key(|rank| strays.contains(rank) || !outsiders.contains(rank));
    site.served.clear();
    for &rank in &order {
        site.start(rank);
        site.pause();
    }
    for _ in 0..if site.twists.contains(&Twist::Impatient) { 6 } else { 0 } {
        for &rank in &order {
            site.start(rank);
            site.run(STEPS / 20);
        }
    }
    site.run(STEPS);
    assert!(site.served.iter().all(|it| it.as_deref() == Some(b"real")), "{:?}", site.served);
    assert!(good.len() == 1 || site.outvoted.iter().all(|it| strays.contains(it)));

    // If the rehearsal got nowhere, they were just old disks. Then so would the real ones be by now.
    let is_admitted = |&rank: &usize| {
        let me = site.cluster.processes[rank].node.me();
        let routes = good
            .iter()
            .flat_map(|&it| PARTITIONS.map(|id| site.cluster.processes[it].node.route(id)));
        routes.flat_map(|it| it.copies()).any(|it| it == me)
    };
    if strays.len() > 1 && site.outvoted.is_empty() && strays.iter().any(is_admitted) {
        return;
    }
    site.stop_all();
    site.stopped.extend(strays.iter().copied().zip(real));
    ranks.iter().for_each(|&rank| site.start(rank));
    for added in ranks.len()..site.ranks().len() {
        site.forget(added, MemberState::Lost)
    }
    site.run(STEPS);
    assert_eq!(site.served, [Some(b"real".to_vec())].into());
    assert_eq!(site.write(b"later"), PARTITIONS.len());
}

/// Nodes stop, start, join and return empty while the orders are given.
fn lose(site: &mut Site) {
    site.write(b"real");
    site.pause();
    let mut ranks = site.ranks();
    site.rng.shuffle(&mut ranks);
    let lost = ranks.split_off(site.rng.usize(1..ranks.len()));
    site.seeds = ranks.clone();
    for &rank in &lost {
        site.stop(rank);
        site.stopped.insert(rank, Log::new());
    }
    site.log_bits = 1 << Incarnation::START_BITS;
    let mut unordered = lost.clone();
    for _ in 0..12 {
        let rank = site.rng.choice(ranks.clone()).unwrap();
        match site.rng.u32(..8) {
            0 => site.stop(rank),
            1 | 2 => site.start(rank),
            3 if ranks.len() < 6 => {
                ranks.push(site.ranks().len());
                site.start(site.ranks().len());
            }
            4 => {
                let rank = site.rng.choice(lost.clone()).unwrap();
                site.start(rank)
            }
            _ => unordered
                .pop()
                .into_iter()
                .for_each(|it| site.forget(it, MemberState::LostWithData)),
        }
        let steps = site.rng.u32(..120);
        site.run(steps);
    }
    for &rank in &ranks {
        if site.stopped.contains_key(&rank) {
            site.start(rank)
        }
    }
    site.run(STEPS);
    for _ in 0..2 {
        if site.write(b"later") == PARTITIONS.len() {
            break;
        }
        lost.iter().for_each(|&it| site.forget(it, MemberState::LostWithData));
        site.run(3 * STEPS);
    }
    assert_eq!(site.outvoted, [].into(), "{ranks:?} were kept, and {lost:?} lost");
    assert_eq!(site.write(b"later"), PARTITIONS.len());
}

/// The order is given once. The lost nodes return empty and restart, and so do all but one of the others.
fn lose_and_restart(site: &mut Site) {
    site.write(b"real");
    site.pause();
    let mut ranks = site.ranks();
    site.rng.shuffle(&mut ranks);
    let (kept, lost) = ranks.split_at(site.rng.usize(1..ranks.len()));
    site.seeds = kept.to_vec();
    for &rank in lost {
        site.stop(rank);
        site.stopped.insert(rank, Log::new());
    }
    site.pause();
    site.log_bits = 1 << Incarnation::START_BITS;
    lost.iter().for_each(|&rank| site.forget(rank, MemberState::LostWithData));
    for _ in 0..8 {
        let (rank, steps) = (*site.rng.choice(&ranks[1..]).unwrap(), site.rng.u32(..100));
        site.start(rank);
        site.run(steps);
    }
    site.run(2 * STEPS);
    assert_eq!(site.outvoted, [].into(), "{lost:?} were lost");
    assert_eq!(site.write(b"later"), PARTITIONS.len(), "{lost:?} were lost");
}

/// Restarts and power cuts around one disk that is old, empty or forgotten in earnest.
fn suffer_ordinary_faults(site: &mut Site) {
    let mut ranks = site.ranks();
    let victim = site.rng.choice(ranks.clone()).unwrap();
    let old_disk = site.cluster.processes[victim].log.clone();
    if site.rng.bool() {
        site.restart_all();
    }
    assert_eq!(site.write(b"real"), PARTITIONS.len());
    site.run(STEPS / 5);
    if site.rng.bool() {
        site.stop_all();
    }
    site.stop(victim);
    match site.rng.u32(..3) {
        0 => _ = site.stopped.insert(victim, old_disk),
        1 => _ = site.stopped.insert(victim, Log::new()),
        _ => {}
    }
    let start_stopped = |site: &mut Site, ranks: &[usize]| {
        for rank in ranks {
            if site.stopped.contains_key(rank) {
                site.start(*rank);
            }
        }
    };
    if site.rng.u32(..3) > 0 {
        ranks.retain(|&rank| rank != victim);
        site.seeds = ranks.clone();
        start_stopped(site, &ranks);
        site.forget(victim, MemberState::Lost);
        site.run(3);
        ranks.extend(site.rng.bool().then_some(victim));
    }
    site.served.clear();
    for _ in 0..10 {
        let most = site.rng.choice([5, 30, 120, 400]).unwrap();
        let (steps, rank) = (site.rng.u32(..most), site.rng.choice(ranks.clone()).unwrap());
        site.write(b"real");
        site.run(steps);
        match site.rng.u32(..7) {
            0 => site.stop(rank),
            1 | 2 => site.start(rank),
            3 => _ = site.stop_all(),
            4 if ranks.len() < 5 => {
                ranks.push(site.ranks().len());
                site.start(site.ranks().len());
            }
            _ => start_stopped(site, &ranks),
        }
    }
    start_stopped(site, &ranks);
    site.run(2 * STEPS);
    assert_eq!(site.outvoted, [].into());
    assert_eq!(site.served, [Some(b"real".to_vec())].into());
    assert_eq!(site.write(b"later"), PARTITIONS.len());
}

fn play(scenario: fn(&mut Site), seeds: impl IntoIterator<Item = u64>) {
    let fails = |&seed: &u64| std::panic::catch_unwind(|| scenario(&mut Site::new(seed))).is_err();
    let seeds = Vec::from_iter(seeds);
    let failed: Vec<u64> = std::thread::scope(|scope| {
        let shares = seeds.chunks(SEEDS_PER_THREAD);
        let threads =
            shares.map(|it| scope.spawn(move || Vec::from_iter(it.iter().copied().filter(fails))));
        Vec::from_iter(threads).into_iter().flat_map(|it| it.join().unwrap()).collect()
    });
    assert!(failed.is_empty(), "seeds {failed:?}");
}

#[test]
fn a_rehearsed_epoch_that_was_never_fully_replicated_overwrites_nothing() {
    play(meet_rehearsal, [537, 838]);
}

#[test]
fn a_rehearsed_epoch_that_the_disk_only_promised_overwrites_nothing() {
    play(meet_rehearsal, [255]);
}

#[test]
fn a_rehearsal_that_recovered_only_some_partitions_overwrites_nothing() {
    play(meet_rehearsal, [552, 627, 987, 2857]);
}

#[test]
fn a_disk_that_missed_the_start_of_its_rehearsal_overwrites_nothing() {
    play(|site| meet(site, rehearse_without_stray), 0..30);
}

#[test]
fn a_disk_that_joined_its_rehearsal_late_overwrites_nothing() {
    play(meet_latecomer::<true>, 0..800);
}

#[test]
fn a_latecomers_disk_does_no_harm_beside_nodes_that_restart() {
    play(|site| meet_latecomer::<true>(site.with(&[Twist::OthersRestart])), 250..350);
}

#[test]
fn a_latecomers_disk_of_the_previous_release_does_no_harm_beside_nodes_that_restart() {
    const TWISTS: &[Twist] = &[Twist::OthersRestart, Twist::PreviousRelease];
    play(|site| meet_latecomer::<true>(site.with(TWISTS)), 250..350);
}

#[test]
fn a_disk_that_joined_several_peers_late_overwrites_nothing_of_a_single_one() {
    play(|site| meet_latecomer::<true>(site.with(&[Twist::Grown])), 0..100);
}

#[test]
fn a_rehearsal_that_was_cut_short_stops_no_good_node() {
    play(|site| meet(site, rehearse_briefly), 0..200);
}

#[test]
fn a_latecomers_disk_overwrites_nothing_before_finalizing() {
    play(meet_latecomer::<false>, 0..20);
}

#[test]
fn a_latecomers_disk_of_the_previous_release_overwrites_nothing_before_finalizing() {
    play(|site| meet_latecomer::<false>(site.with(&[Twist::PreviousRelease])), 0..20);
}

#[test]
fn nodes_that_serve_are_not_emptied_for_a_rehearsed_forget() {
    play(meet_rehearsal, [678, 700, 1046, 1138]);
}

#[test]
fn a_rehearsal_that_stopped_half_way_leaves_no_good_node_behind() {
    play(meet_rehearsal, [376, 505, 1139, 2361, 2911, 3213, 3512, 3543]);
}

#[test]
fn nodes_that_join_during_an_accepted_loss_keep_running() {
    play(lose, [364, 459]);
}

#[test]
fn no_rehearsal_does_harm() {
    play(meet_rehearsal, 0..2000);
}

#[test]
fn no_rehearsal_does_harm_to_an_idle_original() {
    play(|site| meet_disks(site.with(&[Twist::Idle])), 0..400);
}

#[test]
fn no_rehearsal_does_harm_with_two_disks() {
    play(|site| meet_disks(site.with(&[Twist::TwoDisks])), 0..400);
}

#[test]
fn no_rehearsal_does_harm_with_two_disks_to_an_idle_original() {
    play(|site| meet_disks(site.with(&[Twist::Idle, Twist::TwoDisks])), 0..400);
}

#[test]
fn no_rehearsal_does_harm_to_an_idle_original_that_is_restarted_while_it_waits() {
    play(|site| meet_disks(site.with(&[Twist::Idle, Twist::Impatient])), 0..100);
}

#[test]
fn nor_do_two_of_its_disks() {
    play(|site| meet_disks(site.with(&[Twist::Idle, Twist::TwoDisks, Twist::Impatient])), 0..100);
}

#[test]
fn no_accepted_loss_stops_a_node() {
    play(lose, 0..2000);
}

#[test]
fn nodes_that_join_during_an_accepted_loss_and_restart_keep_running() {
    play(lose, [218, 316, 321, 343, 606, 616, 765, 952, 1078, 1195, 1249]);
    play(lose, [1492, 1519, 1571, 1612, 1624, 1656, 1683, 1688, 1740, 1838, 1951, 1973]);
}

#[test]
fn an_order_outlasts_the_restarts_of_all_nodes_but_one() {
    play(lose_and_restart, 0..400);
}

#[test]
fn no_ordinary_fault_stops_a_node() {
    play(suffer_ordinary_faults, 0..200);
}
