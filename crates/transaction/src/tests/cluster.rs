//! Nodes whose packets arrive and whose writes sync a step later, with an engine whose jobs are closures.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use std::task::{Context, Waker};
use std::time::Duration;

use shardline_replication::runs::Sizes;
use shardline_replication::{
    Config, FileDone, Incarnation, MemoryFiles, Peer, Profile, Release, Replay, Status, Time,
};
use shardline_store::Space;
use xxhash_rust::xxh3::xxh3_64;

use crate::bookkeeping::decisions::StoredDecisions;
use crate::ids::Key;
use crate::{
    Catalog, Claim, Client, Distribution, Engine, FIRST_ENGINE_SPACE, Failure, Halt, Interactive,
    Mode, Node, PartitionId, Task, Txn,
};

pub static SPACE: Space = Space(FIRST_ENGINE_SPACE.0 + 1);
/// Its entries are distributed by their first byte.
pub static INDEX: Space = Space(FIRST_ENGINE_SPACE.0 + 20);
pub const NODES: usize = 4;
pub const PARTITIONS: u32 = 8;
const STEP: Duration = Duration::from_millis(1);
/// Sizes follow from this: a slice has 4 kB, and a branch outgrows its row locks at 2,048.
const CHUNK_BYTES: usize = 1024;

pub type Job = Vec<u8>;
pub type Reply = Result<Vec<u8>, Failure>;
type Closure = Rc<dyn Fn(Txn) -> Task<Result<Vec<u8>, Halt>>>;

pub fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// A job is the number of its closure. A row's first byte is its counter.
#[derive(Default)]
pub(crate) struct Closures(RefCell<Vec<Closure>>);

impl Engine for Closures {
    fn run(&self, txn: Txn, job: Job) -> Task<Result<Vec<u8>, Halt>> {
        let body = self.0.borrow()[usize::from_le_bytes(job.try_into().unwrap())].clone();
        body(txn)
    }

    fn distribution(&self, _: &Catalog, _: Space) -> Option<Distribution> {
        Some(Box::new(xxh3_64))
    }

    fn entry_range(&self, _: &Catalog, space: Space, key: &[u8]) -> Option<(Vec<u8>, Vec<u8>)> {
        (space == INDEX).then(|| (vec![key[0]], vec![key[0] + 1]))
    }

    fn schema_space(&self) -> Option<Space> {
        Some(FIRST_ENGINE_SPACE)
    }

    fn counter(&self, row: &[u8], _: u16) -> Option<i128> {
        row.first().map(|&value| value.into())
    }

    /// The patch is all that follows the counter.
    fn amend(&self, row: &[u8], patch: &[u8]) -> Vec<u8> {
        [&row[..1], patch].concat()
    }

    fn add_to_counter(&self, row: &[u8], _: u16, delta: i128) -> Vec<u8> {
        [&[u8::try_from(i128::from(row[0]) + delta).unwrap()], &row[1..]].concat()
    }
}

/// Adds 1 as SQL does: by a claim if it can.
pub async fn add(txn: &Txn, key: &[u8]) -> Result<(), Halt> {
    txn.get(SPACE, key, Mode::Escrow).await?;
    if !txn.claim(SPACE, key, &[Claim { column: 0, delta: 1, min: 0, max: 255 }])
        && let Some(mut row) = txn.get(SPACE, key, Mode::Exclusive).await?
    {
        row[0] = row[0].saturating_add(1);
        txn.put(SPACE, key, &row);
    }
    Ok(())
}

pub async fn put(txn: &Txn, key: &[u8], row: &[u8]) -> Result<(), Halt> {
    txn.get(SPACE, key, Mode::Exclusive).await?;
    txn.put(SPACE, key, row);
    Ok(())
}

/// What a client's work will come to.
pub struct Pending<T>(Rc<RefCell<Option<T>>>);

impl<T> Pending<T> {
    pub fn is_done(&self) -> bool {
        self.0.borrow().is_some()
    }
}

pub struct Cluster {
    /// Declared before the nodes, so that they are dropped while those are still whole.
    clients: Vec<Task<()>>,
    pub nodes: Vec<Node>,
    engine: Rc<Closures>,
    pub now: Time,
    in_flight: VecDeque<(usize, Peer, usize, Vec<u8>)>,
    /// Links whose packets wait, by the nodes at their two ends.
    pub held: Vec<(usize, usize)>,
    /// Links whose packets arrive only every 20 ms.
    pub slow: Vec<(usize, usize)>,
    /// One direction of a link and how long it takes, and its packets with when each arrives.
    pub delayed: Option<(usize, usize, Duration)>,
    delayed_packets: VecDeque<(Time, Peer, usize, Vec<u8>)>,
    pub paused: Option<usize>,
    /// Rows that are kept hot.
    pub hot: Vec<(PartitionId, &'static [u8])>,
    pub largest_write: usize,
    pub largest_packet: usize,
    /// The next packet of at least this size is lost.
    pub loses_from: Option<usize>,
    cold_rows: Option<Sizes>,
    /// By node.
    pub files: BTreeMap<usize, MemoryFiles>,
    /// So many of the next reads of files are done at once, but heard of only at `release_reads`.
    pub reads_to_hold: usize,
    held_reads: Vec<(usize, FileDone)>,
    /// Whether the results of all other work on files wait.
    pub holds_builds: bool,
    held_builds: Vec<(usize, FileDone)>,
    seeds: fastrand::Rng,
}

fn start_node(
    rank: usize,
    (release, cold_rows): (Release, Option<Sizes>),
    engine: &Rc<Closures>,
    now: Time,
) -> Node {
    let name = rank.to_string();
    let profile = Profile { machine: name.clone(), name, release, ..Profile::default() };
    let config = Config::new(profile, Incarnation(rank as u64 + 1 + now.0));
    let config = Config { chunk_bytes: CHUNK_BYTES, cold_rows, ..config };
    Node::new(config, Replay::default(), engine.clone(), now)
}

impl Cluster {
    pub fn start() -> Cluster {
        Cluster::of_size(NODES, PARTITIONS)
    }

    pub fn of_size(size: usize, partitions: u32) -> Cluster {
        Cluster::of_releases(&vec![Release::default(); size], partitions)
    }

    pub fn of_releases(releases: &[Release], partitions: u32) -> Cluster {
        Cluster::founded_by(0, releases, partitions)
    }

    pub fn founded_by(founder: usize, releases: &[Release], partitions: u32) -> Cluster {
        Cluster::configured(founder, releases, partitions, None)
    }

    /// It flushes every row as soon as it can, to files without filters.
    pub fn cold() -> Cluster {
        let sizes = Sizes { has_filters: false, ..Sizes::TINY };
        Cluster::configured(0, &vec![Release::default(); NODES], PARTITIONS, Some(sizes))
    }

    fn configured(
        founder: usize,
        releases: &[Release],
        partitions: u32,
        cold_rows: Option<Sizes>,
    ) -> Cluster {
        let (engine, size) = (Rc::<Closures>::default(), releases.len());
        let start =
            |rank: usize| start_node(rank, (releases[rank].clone(), cold_rows), &engine, Time(0));
        let nodes = Vec::from_iter((0..size).map(start));
        for (one, other) in (0..size * size).map(|pair| (pair / size, pair % size)) {
            nodes[one].on_hello(nodes[other].hello()).unwrap();
        }
        nodes[founder].bootstrap(partitions).unwrap();
        let (clients, now, in_flight, held, paused, hot, largest_write) = Default::default();
        let (largest_packet, loses_from) = Default::default();
        let mut cluster = Cluster {
            clients,
            nodes,
            engine,
            now,
            in_flight,
            held,
            slow: Vec::new(),
            delayed: None,
            delayed_packets: VecDeque::new(),
            paused,
            hot,
            largest_write,
            largest_packet,
            loses_from,
            cold_rows,
            files: BTreeMap::new(),
            reads_to_hold: 0,
            held_reads: Vec::new(),
            holds_builds: false,
            held_builds: Vec::new(),
            seeds: fastrand::Rng::with_seed(0),
        };
        cluster.until(millis(60_000), Cluster::is_whole);
        cluster
    }

    pub fn add_node(&mut self) {
        self.nodes.push(self.empty_node(self.nodes.len()));
    }

    /// Starts a node, which greets all but a paused one.
    pub fn empty_node(&self, rank: usize) -> Node {
        let new = start_node(rank, (Release::default(), self.cold_rows), &self.engine, self.now);
        for (_, old) in
            self.nodes.iter().enumerate().filter(|it| it.0 != rank && self.paused != Some(it.0))
        {
            old.on_hello(new.hello()).unwrap();
            new.on_hello(old.hello()).unwrap();
        }
        new
    }

    pub fn is_whole(&self) -> bool {
        Status::problems(&Vec::from_iter(self.nodes.iter().map(Node::status))).is_empty()
    }

    pub fn step(&mut self) {
        self.now = self.now + STEP;
        while let Some((_, from, to, bytes)) =
            self.delayed_packets.pop_front_if(|it| it.0 <= self.now)
        {
            self.nodes[to].receive(self.now, from, &bytes).unwrap();
        }
        for packet @ (rank, from, to, _) in std::mem::take(&mut self.in_flight).iter() {
            let lags = self.slow.contains(&(*rank, *to)) && !self.now.0.is_multiple_of(20_000);
            match lags || self.held.contains(&(*rank, *to)) || self.paused == Some(*to) {
                true => self.in_flight.push_back(packet.clone()),
                false => self.nodes[*to].receive(self.now, *from, &packet.3).unwrap(),
            }
        }
        self.heat();
        for (rank, done) in self.held_builds.extract_if(.., |_| !self.holds_builds) {
            self.nodes[rank].file_done(self.now, done);
        }
        let mut context = Context::from_waker(Waker::noop());
        self.clients.retain_mut(|client| client.as_mut().poll(&mut context).is_pending());
        for (rank, node) in self.nodes.iter().enumerate().filter(|it| self.paused != Some(it.0)) {
            node.turn(self.now);
            while let Some(write) = node.poll_write() {
                self.largest_write = self.largest_write.max(write.bytes.len());
                node.synced(self.now, write.number);
            }
            while let Some(work) = node.poll_file_work() {
                let is_read = work.is_read();
                let done = self.files.entry(rank).or_default().run(work, self.seeds.u64(..));
                if !is_read {
                    self.held_builds.push((rank, done));
                } else if let Some(left) = self.reads_to_hold.checked_sub(1) {
                    self.reads_to_hold = left;
                    self.held_reads.push((rank, done));
                } else {
                    node.file_done(self.now, done);
                }
            }
            while let Some(packet) = node.poll_packet() {
                self.largest_packet = self.largest_packet.max(packet.bytes.len());
                if self.loses_from.take_if(|least| packet.bytes.len() >= *least).is_some()
                    || node.address_of(packet.to).is_none()
                {
                    continue;
                }
                let to = self.nodes.iter().position(|it| it.client().node() == packet.to).unwrap();
                let from = node.hello().peer();
                match self.delayed.filter(|it| (it.0, it.1) == (rank, to)) {
                    Some((.., delay)) => {
                        self.delayed_packets.push_back((self.now + delay, from, to, packet.bytes))
                    }
                    None => self.in_flight.push_back((rank, from, to, packet.bytes)),
                }
            }
        }
    }

    pub fn release_reads(&mut self) {
        for (rank, done) in self.held_reads.drain(..) {
            self.nodes[rank].file_done(self.now, done);
        }
    }

    /// What a node has sent that has yet to arrive.
    pub fn bytes_in_flight(&self, from: usize) -> usize {
        self.in_flight.iter().filter(|it| it.0 == from).map(|it| it.3.len()).sum()
    }

    /// Loses the packets that are on their way to a node.
    pub fn lose_packets_to(&mut self, to: usize) {
        self.in_flight.retain(|it| it.2 != to);
    }

    pub fn lose_packets_between(&mut self, from: usize, to: usize) {
        self.in_flight.retain(|it| (it.0, it.2) != (from, to));
    }

    fn heat(&self) {
        for &(partition, key) in &self.hot {
            let client = self.client(self.primary_of(partition));
            let state = &mut *client.0.state();
            let keys = &mut state.primaries.get_mut(&partition).unwrap().hot_keys;
            (0..16).for_each(|_| keys.count_conflict(&Key::new(SPACE, key), &state.replication));
        }
    }

    pub fn run(&mut self, span: Duration) {
        (0..span.as_millis()).for_each(|_| self.step());
    }

    #[track_caller]
    pub fn until(&mut self, limit: Duration, holds: impl Fn(&Cluster) -> bool) {
        let deadline = self.now + limit;
        while !holds(self) {
            assert!(self.now < deadline, "waited for {limit:?} in vain");
            self.step();
        }
    }

    pub fn spawn<T: 'static>(&mut self, work: impl Future<Output = T> + 'static) -> Pending<T> {
        let result = Rc::new(RefCell::new(None));
        let pending = Pending(result.clone());
        self.clients.push(Box::pin(async move {
            let value = work.await;
            result.replace(Some(value));
        }));
        pending
    }

    #[track_caller]
    pub fn wait<T>(&mut self, limit: Duration, pending: Pending<T>) -> T {
        self.until(limit, |_| pending.is_done());
        pending.0.take().unwrap()
    }

    pub fn client(&self, rank: usize) -> Client {
        self.nodes[rank].client()
    }

    pub fn primary_of(&self, partition: PartitionId) -> usize {
        let term = |rank| self.client(rank).0.state().primaries.get(&partition).map(|it| it.term);
        (0..self.nodes.len()).max_by_key(|&rank| term(rank)).unwrap()
    }

    /// The primary, the backup and the arbiter.
    pub fn roles_in(&self, partition: PartitionId) -> [usize; 3] {
        let epoch = self.nodes[self.primary_of(partition)].routes()[partition.index()];
        let rank_of = |node| self.nodes.iter().position(|it| it.client().node() == node);
        Vec::from_iter(epoch.nodes().filter_map(rank_of)).try_into().unwrap()
    }

    /// The coordinator can go on without the participant's primary.
    pub fn participant_and_coordinator_at_its_arbiter(&self) -> (PartitionId, PartitionId) {
        let all = || (1..PARTITIONS).map(PartitionId);
        let mut pairs = all().flat_map(|one| all().map(move |other| (one, other)));
        pairs
            .find(|&(one, other)| {
                let ([old, _, arbiter], [decider, backup, _]) =
                    (self.roles_in(one), self.roles_in(other));
                decider == arbiter && backup != old
            })
            .unwrap()
    }

    /// Whether a coordinator has a commit that some participant has yet to acknowledge.
    pub fn has_decision(&self, coordinator: PartitionId) -> bool {
        let client = self.client(self.primary_of(coordinator));
        let state = client.0.state();
        !StoredDecisions::all(state.primaries[&coordinator].rows(&state.replication)).is_empty()
    }

    /// One that a node leads, and not the system's.
    pub fn partition_on(&self, rank: usize) -> PartitionId {
        (1..PARTITIONS).map(PartitionId).find(|&it| self.primary_of(it) == rank).unwrap()
    }

    pub fn count(&self, event: &str) -> u64 {
        self.nodes.iter().filter_map(|node| node.counts().get(event).copied()).sum()
    }

    pub fn job(&self, body: impl AsyncFn(&Txn) -> Result<Vec<u8>, Halt> + 'static) -> Job {
        let (body, all) = (Rc::new(body), &mut *self.engine.0.borrow_mut());
        all.push(Rc::new(move |txn| {
            let body = body.clone();
            Box::pin(async move { body(&txn).await })
        }));
        (all.len() - 1).to_le_bytes().into()
    }

    /// A job that runs others, one by one, and replies with all their replies.
    pub fn calls(&self, calls: &[(PartitionId, Job)]) -> Job {
        let calls = calls.to_vec();
        self.job(async move |txn| {
            let mut replies = Vec::new();
            for (partition, job) in &calls {
                replies.extend(txn.call(*partition, job.clone()).await?);
            }
            Ok(replies)
        })
    }

    pub fn getter(&self, key: &'static [u8], mode: Mode) -> Job {
        self.job(async move |txn| Ok(txn.get(SPACE, key, mode).await?.unwrap_or_default().to_vec()))
    }

    /// As `FOR SHARE`, so that its block does not give way to writers.
    pub fn sharer(&self, key: &'static [u8]) -> Job {
        self.job(async move |txn| {
            txn.get(SPACE, key, Mode::Shared).await?;
            txn.declare_row_lock(SPACE, key, Mode::Shared);
            Ok(Vec::new())
        })
    }

    pub fn putter(&self, key: &'static [u8], row: &'static [u8]) -> Job {
        self.job(async move |txn| put(txn, key, row).await.map(|()| Vec::new()))
    }

    /// Sends a whole transaction by way of node 0.
    pub fn submit(&mut self, coordinator: PartitionId, job: Job) -> Pending<Reply> {
        self.spawn(self.client(0).submit(coordinator, job))
    }

    #[track_caller]
    pub fn transact(&mut self, coordinator: PartitionId, job: Job) -> Vec<u8> {
        let pending = self.submit(coordinator, job);
        self.wait(millis(20_000), pending).unwrap()
    }

    /// Has a block on node 0 run a job in a partition.
    pub fn send_step(
        &mut self,
        block: Option<Interactive>,
        partition: PartitionId,
        job: Job,
    ) -> Pending<(Interactive, Reply)> {
        let mut block = block.unwrap_or_else(|| self.client(0).begin(None));
        let job = self.calls(&[(partition, job)]);
        self.spawn(async move {
            let reply = block.step(job).await;
            (block, reply)
        })
    }

    /// Opens a block that has run one job.
    #[track_caller]
    pub fn begin(&mut self, partition: PartitionId, job: Job) -> Interactive {
        let pending = self.send_step(None, partition, job);
        let (block, reply) = self.wait(millis(20_000), pending);
        reply.unwrap();
        block
    }

    #[track_caller]
    pub fn commit(&mut self, block: Interactive) -> Result<(), Failure> {
        let pending = self.spawn(block.commit());
        self.wait(millis(20_000), pending)
    }
}
