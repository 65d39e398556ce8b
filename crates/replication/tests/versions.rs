//! Nodes of three made-up releases, in a world where everything arrives and syncs in one step.

#[path = "versions/accepted_losses.rs"]
mod accepted_losses;
#[path = "versions/background.rs"]
mod background;
#[path = "versions/backlogs.rs"]
mod backlogs;
#[path = "versions/clocks.rs"]
mod clocks;
#[path = "versions/cold_starts.rs"]
mod cold_starts;
#[path = "versions/detours.rs"]
mod detours;
#[path = "versions/direct.rs"]
mod direct;
#[path = "versions/drains.rs"]
mod drains;
#[path = "versions/echoes.rs"]
mod echoes;
#[path = "versions/files.rs"]
mod files;
#[path = "versions/forks.rs"]
mod forks;
#[path = "versions/handbacks.rs"]
mod handbacks;
#[path = "versions/latecomers.rs"]
mod latecomers;
#[path = "versions/ledger.rs"]
mod ledger;
#[path = "versions/node.rs"]
mod node;
#[path = "versions/planned.rs"]
mod planned;
#[path = "versions/pruning.rs"]
mod pruning;
#[path = "versions/raises.rs"]
mod raises;
#[path = "versions/random_losses.rs"]
mod random_losses;
#[path = "versions/ranking.rs"]
mod ranking;
#[path = "versions/rebuilds.rs"]
mod rebuilds;
#[path = "versions/rehearsals.rs"]
mod rehearsals;
#[path = "versions/reverts.rs"]
mod reverts;
#[path = "versions/room.rs"]
mod room;
#[path = "versions/shards.rs"]
mod shards;
#[path = "versions/slow_disks.rs"]
mod slow_disks;
#[path = "versions/slow_links.rs"]
mod slow_links;
#[path = "versions/unfit.rs"]
mod unfit;
#[path = "versions/unwitnessed.rs"]
mod unwitnessed;
#[path = "versions/waits.rs"]
mod waits;
#[path = "versions/witnesses.rs"]
mod witnesses;
#[path = "versions/zones.rs"]
mod zones;

use std::collections::BTreeMap;
use std::time::Duration;

use shardline_replication::{
    ClusterVersion, Config, CopyState, Event, Incarnation, Malformed, MemberState, NodeId, Packet,
    PartitionId, Peer, Profile, Refusal, Release, Replay, Status, Time, Unsupported, WriteNumber,
};

use self::node::Node;

const STEP: Duration = Duration::from_millis(5);

/// The program `sharded` runs these tests too.
const IS_SHARDED: bool = matches!(env!("CARGO_CRATE_NAME").as_bytes(), b"sharded");
/// For tests that are not about releases.
const USUAL: u16 = 4;

struct Process {
    node: Node,
    log: Vec<Vec<u8>>,
}

#[derive(Default)]
struct Cluster {
    processes: Vec<Process>,
    now: Time,
    starts: u64,
    /// How many shards a node starts with, if a test cares.
    shards: Option<u16>,
    /// The ranks of the nodes that have turned a packet down.
    refusers: Vec<usize>,
    /// Whether nodes put off recording that copied files are their own.
    defers_places: bool,
    /// The nodes whose disks sync only four times a second, and the last write of each that waits for it.
    slow_disks: BTreeMap<NodeId, Option<WriteNumber>>,
    /// The kinds of message that never arrive, by their positions in `Message`.
    lost: &'static [u8],
    /// The partitions whose primaries cannot move, as if each had a long transaction.
    busy: Vec<PartitionId>,
}

/// `Message::Ancestors`, which releases before 0.5 did not send.
const MISSED_EPOCHS: &[u8] = &[22];
/// `Message::Report`, `Digest` and `Summary`.
const GOSSIP: &[u8] = &[7, 9, 10];

/// A packet without its plain frames of some kinds of message.
fn without(packet: &[u8], lost: &[u8]) -> Vec<u8> {
    let (header, mut rest) = packet.split_at(18);
    let mut kept = header.to_vec();
    while let Some(&[kind, length @ ..]) = rest.first_chunk::<5>() {
        let frame = rest.split_off(..5 + u32::from_le_bytes(length) as usize).unwrap();
        if kind != 0 || !lost.contains(&frame[5]) {
            kept.extend(frame);
        }
    }
    kept
}

impl Process {
    fn receive(&mut self, from: Peer, bytes: &[u8]) -> Result<(), Malformed> {
        self.node.receive(from, bytes)
    }

    fn logged_version(&self) -> u16 {
        Replay::version_of(self.log.last().unwrap()).unwrap().0
    }
}

impl Cluster {
    /// Each release is named by the latest version that it supports.
    fn of(releases: &[u16]) -> Cluster {
        let mut cluster = Cluster::default();
        for (rank, &release) in releases.iter().enumerate() {
            cluster.start(rank, release).unwrap();
        }
        cluster.processes[0].node.bootstrap(4).unwrap();
        cluster.settle();
        cluster
    }

    /// Starts a node again from its log, or a new one, and has it greet the others.
    fn start(&mut self, rank: usize, release: u16) -> Result<(), Refusal> {
        self.start_alone(rank, release);
        for other in (0..self.processes.len()).filter(|&other| other != rank) {
            let [own, theirs] = [rank, other].map(|it| self.processes[it].node.hello());
            let answers = [(rank, theirs), (other, own)];
            let [one, other] = answers.map(|(to, hello)| self.processes[to].node.on_hello(hello));
            assert_eq!(one.is_ok(), other.is_ok(), "both ends judge alike");
            one?;
        }
        Ok(())
    }

    fn start_alone(&mut self, rank: usize, release: u16) {
        self.start_with(rank, release, |config| config);
    }

    fn start_with(&mut self, rank: usize, release: u16, adjust: impl Fn(Config) -> Config) {
        let files = self.processes.get(rank).map(|it| it.node.files.clone()).unwrap_or_default();
        let log = (rank < self.processes.len()).then(|| self.processes.remove(rank).log);
        let (log, mut replay) = (log.unwrap_or_default(), Replay::default());
        log.iter().for_each(|write| replay.replay(write).unwrap());
        let (name, release) = (rank.to_string(), Release::new("test", ClusterVersion(release)));
        let profile = Profile { machine: name.clone(), name, release, ..Profile::default() };
        self.starts += 1;
        let shards = self.shards.unwrap_or(if IS_SHARDED { 1 + self.starts as u16 % 4 } else { 1 });
        let config = Config::new(profile, Incarnation(self.starts));
        let config = adjust(Config { files: files.inventory(), ..config });
        let mut node = Node::new(replay, config, shards, self.now);
        node.files = files;
        self.processes.insert(rank, Process { node, log });
    }

    fn step(&mut self) {
        for (from, packet) in self.take_turns() {
            self.deliver(from, &packet);
        }
    }

    fn take_turns(&mut self) -> Vec<(Peer, Packet)> {
        self.now = self.now + STEP;
        let mut sent = Vec::new();
        for process in &mut self.processes {
            let me = process.node.me();
            process.node.set_time(self.now);
            process.node.turn();
            while let Some(event) = process.node.poll_event() {
                if let Event::Quiescing(partition) = event
                    && self.busy.contains(&partition)
                {
                    let owner = process.node.owner(partition);
                    process.node.shards[owner].replication.postpone_switchover(partition);
                }
            }
            while let Some(write) = process.node.poll_write() {
                process.log.push(write.bytes);
                let kept = write.keep.map_or(process.log.len(), |keep| keep as usize);
                process.log.drain(..process.log.len() - kept);
                match self.slow_disks.get_mut(&me.node) {
                    Some(unsynced) => *unsynced = Some(write.number),
                    None => process.node.synced(write.number),
                }
            }
            if self.now.0.is_multiple_of(250_000)
                && let Some(write) = self.slow_disks.get_mut(&me.node).and_then(Option::take)
            {
                process.node.synced(write);
            }
            if !self.defers_places && !process.node.is_copy() && !process.node.is_put_back() {
                process.node.on_place_recorded();
            }
            while let Some(bytes) = process.node.poll_own_packet() {
                process.receive(me, &bytes).unwrap();
            }
            sent.extend(std::iter::from_fn(|| process.node.poll_packet()).map(|it| (me, it)));
        }
        sent
    }

    fn deliver(&mut self, from: Peer, packet: &Packet) {
        let to = self.processes.iter().position(|it| it.node.me().node == packet.to).unwrap();
        let kept = (!self.lost.is_empty()).then(|| without(&packet.bytes, self.lost));
        if self.processes[to].receive(from, kept.as_ref().unwrap_or(&packet.bytes)).is_err() {
            self.refusers.push(to);
        }
    }

    fn run(&mut self, span: Duration) {
        (0..span.div_duration_f32(STEP) as u32).for_each(|_| self.step());
    }

    /// One node is cut off meanwhile.
    fn run_without(&mut self, rank: usize, steps: u32) {
        self.run_without_all(&[rank], steps);
    }

    fn run_without_all(&mut self, ranks: &[usize], steps: u32) {
        let away = Vec::from_iter(ranks.iter().map(|&rank| self.processes[rank].node.me().node));
        self.run_losing(steps, |from, packet| away.contains(&from) || away.contains(&packet.to));
    }

    fn run_losing(&mut self, steps: u32, is_lost: impl Fn(NodeId, &Packet) -> bool) {
        for _ in 0..steps {
            for (from, packet) in self.take_turns() {
                if !is_lost(from.node, &packet) {
                    self.deliver(from, &packet);
                }
            }
        }
    }

    fn id(&self, rank: usize) -> NodeId {
        self.processes[rank].node.me().node
    }

    fn statuses(&self) -> Vec<Status> {
        self.processes.iter().map(|it| it.node.status()).collect()
    }

    fn settle(&mut self) {
        self.run(Duration::from_secs(20));
        assert_eq!(Status::problems(&self.statuses()), Vec::<String>::new());
    }

    fn count(&self, event: &str) -> u64 {
        let shards = self.processes.iter().flat_map(|it| &it.node.shards);
        shards.filter_map(|it| it.replication.counts().get(event).copied()).sum()
    }

    /// Its next fsync is then nearly a quarter of a second away.
    fn stall_disk(&mut self, rank: usize) {
        while !self.now.0.is_multiple_of(250_000) {
            self.step();
        }
        self.step();
        self.slow_disks.insert(self.processes[rank].node.me().node, None);
    }

    fn versions(&self) -> Vec<u16> {
        self.processes.iter().map(Process::logged_version).collect()
    }

    fn finalize(&mut self, rank: usize) -> Result<(), Refusal> {
        self.processes[rank].node.finalize()
    }
}

#[test]
fn a_new_cluster_has_the_latest_version_that_all_its_founders_support() {
    assert_eq!(Cluster::of(&[2, 2, 2]).versions(), [2, 2, 2]);
    assert_eq!(Cluster::of(&[2, 1, 2]).versions(), [1, 1, 1]);
}

#[test]
fn the_version_rises_only_when_it_is_finalized_and_every_member_is_ready() {
    let mut cluster = Cluster::of(&[1, 1, 1]);
    for rank in [0, 1, 3] {
        cluster.start(rank, 2).unwrap();
        cluster.settle();
    }
    let refusal = cluster.finalize(0).unwrap_err();
    assert!(matches!(&refusal, Refusal::OlderMember { node, .. } if node == "2"), "{refusal}");
    cluster.start(2, 2).unwrap();
    cluster.settle();
    assert_eq!(cluster.versions(), [1; 4]);

    cluster.finalize(1).unwrap();
    cluster.settle();
    assert_eq!(cluster.versions(), [2; 4]);
}

#[test]
fn a_node_restarts_with_the_epochs_of_partitions_that_have_left_it() {
    let mut cluster = Cluster::of(&[USUAL; 3]);
    (3..9).for_each(|rank| cluster.start(rank, USUAL).unwrap());
    (0..2).for_each(|_| cluster.settle());
    assert!(cluster.count("replica_retired") > 0);
    let epochs = |of: &Process| [0, 1, 2, 3].map(|it| of.node.route(PartitionId(it)).number);
    for rank in 0..9 {
        let before = epochs(&cluster.processes[rank]);
        cluster.start_alone(rank, USUAL);
        assert_eq!(epochs(&cluster.processes[rank]), before);
    }
}

#[test]
fn a_cluster_is_not_whole_while_a_node_lacks_some_of_the_directory() {
    let cluster = Cluster::of(&[USUAL; 4]);
    let mut statuses = Vec::from_iter(cluster.processes.iter().map(|it| it.node.status()));
    statuses[3].directory_digest = None;
    assert_eq!(Status::problems(&statuses), ["3 has not caught up with the directory"]);
}

#[test]
fn a_newcomer_and_an_old_disk_learn_the_version() {
    let mut cluster = Cluster::of(&[2, 2, 1]);
    cluster.start(2, 2).unwrap();
    cluster.settle();
    let old_disk = cluster.processes[2].log.clone();
    cluster.finalize(0).unwrap();
    cluster.settle();

    cluster.processes[2].log = old_disk;
    cluster.start_alone(2, 2);
    cluster.settle();
    cluster.start(3, 2).unwrap();
    cluster.settle();
    assert_eq!(cluster.versions(), [2; 4]);
    let newcomers = cluster.processes[3].log.iter().filter(|write| write.len() > 2);
    assert!(newcomers.map(|it| Replay::version_of(it)).all(|it| it == Some(ClusterVersion(2))));
}

#[test]
fn a_release_that_is_not_adjacent_is_refused() {
    let refusal = Cluster::of(&[2, 2, 2]).start(3, 1).unwrap_err();
    assert!(matches!(refusal, Refusal::Unsupported(Unsupported::TooOld { .. })), "{refusal}");
    let refusal = Cluster::of(&[2, 1, 2]).start(3, 3).unwrap_err();
    assert!(matches!(refusal, Refusal::Unsupported(Unsupported::TooNew { .. })), "{refusal}");
}

#[test]
fn a_node_that_goes_back_as_the_cluster_is_finalized_takes_in_nothing_new() {
    let mut cluster = Cluster::of(&[2, 2, 2, 1]);
    cluster.start(3, 2).unwrap();
    cluster.settle();
    cluster.start(3, 1).unwrap();
    cluster.finalize(0).unwrap();
    cluster.run(Duration::from_secs(20));
    assert_eq!(cluster.versions(), [2, 2, 2, 1]);
    assert!(!cluster.refusers.is_empty() && cluster.refusers.iter().all(|&rank| rank == 3));

    cluster.start(3, 2).unwrap();
    cluster.settle();
    assert_eq!(cluster.versions(), [2; 4]);
}

#[test]
fn nothing_counts_as_witnessed_without_every_primary() {
    let cluster = Cluster::of(&[3, 3, 3]);
    let all = Vec::from_iter(cluster.processes.iter().map(|it| it.node.status()));
    assert!(Status::is_witnessed(&all, &all));
    for some in [&all[..0], &all[..2]] {
        assert!(!Status::is_witnessed(some, &all) && !Status::is_witnessed(&all, some));
    }
}

#[test]
fn partitions_that_are_added_as_a_node_dies_serve_without_it() {
    let mut cluster = Cluster::of(&[3, 3, 3, 3]);
    let node = &mut *cluster.processes[0].node;
    node.add_partitions(PartitionId(4), &node.placements(), Some(node.founders_for_doubling()));
    cluster.run_without(3, 1000);
    let copies = cluster.processes[..3].iter().flat_map(|it| it.node.status().copies);
    assert_eq!(copies.filter(|copy| copy.state == CopyState::Primary).count(), 8);
}

#[test]
fn a_recovery_does_not_wait_for_a_drained_node() {
    let mut cluster = Cluster::of(&[3, 3, 3, 3]);
    let drained = cluster.processes[3].node.me().node;
    cluster.processes[3].node.set_member_state(drained, MemberState::Draining).unwrap();
    cluster.settle();
    (0..3).for_each(|rank| cluster.start_alone(rank, 3));
    cluster.run_without(3, 1000);
    let copies = cluster.processes[..3].iter().flat_map(|it| it.node.status().copies);
    assert_eq!(copies.filter(|copy| copy.state == CopyState::Primary).count(), 4);
}

#[test]
fn a_node_that_has_served_beside_another_machine_awaits_no_seed() {
    let mut cluster = Cluster::of(&[3, 3, 3]);
    let [driver, far] = cluster.primary_and_backup();
    let near = 3 - driver - far;
    cluster.start_with(near, 3, |config| Config {
        profile: Profile { machine: driver.to_string(), ..config.profile },
        seeds: vec!["removed".into()],
        ..config
    });
    cluster.settle();
    let far = cluster.processes[far].node.me().node;
    cluster.processes[near].node.set_member_state(far, MemberState::Lost).unwrap();
    assert!(cluster.processes[near].node.awaited_seeds().is_empty());
}

#[test]
fn a_rival_that_did_not_answer_has_no_second_claim() {
    let mut cluster = Cluster::of(&[3, 3, 3]);
    let (old, member) = (cluster.processes[2].node.hello(), cluster.processes[0].node.me());
    let listing = cluster.processes[0].node.listing_for(old.profile.id()).unwrap();
    let profile = Profile { peer_address: "elsewhere".into(), ..old.profile };
    let node = Node::new(Replay::default(), Config::new(profile, Incarnation(100)), 1, cluster.now);
    cluster.processes[2] = Process { node, log: Vec::new() };
    cluster.run(Duration::from_secs(1));

    let replacement = &mut cluster.processes[2];
    let rival = replacement.node.rival().unwrap();
    replacement.node.outlast(rival);
    replacement.receive(member, &listing.bytes).unwrap();
    assert_eq!(replacement.node.rival(), None);
    cluster.settle();
}
