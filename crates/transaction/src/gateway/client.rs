//! How a node's connections run transactions: whole, or interactively.

use std::rc::Rc;
use std::time::Duration;

use shardline_replication::{ClusterVersion, NodeId, PartitionId};
use shardline_store::Space;

use crate::coordinator::row_turns::FirstRow;
use crate::ids::Age;
use crate::message::{Body, Bytes, Finish};
use crate::state::{Shared, State};
use crate::{Catalog, Failure, Interactive, PartitionMap, Request};

/// Its futures work in any executor on the node's thread.
#[derive(Clone)]
pub struct Client(pub(crate) Shared);

impl State {
    pub fn nearby(&mut self) -> PartitionId {
        let random = self.replication.random() as usize;
        let led = self.mapped_primaries().nth(random % self.primaries.len().clamp(1, 16));
        let led = led.or_else(|| self.mapped_primaries().next()).map(|primary| primary.partition);
        let anywhere = PartitionId(random as u32 % self.map().count().max(1));
        led.filter(|&led| self.replication.accepts_work(led)).unwrap_or(anywhere)
    }
}

const BACKLOG_LASTS: Duration = Duration::from_secs(1);

impl Client {
    /// 0 until the node belongs to a cluster.
    pub fn partition_count(&self) -> u32 {
        self.partition_map().count()
    }

    /// That of [`Client::catalog`], so it may be stale.
    #[inline]
    pub fn partition_map(&self) -> PartitionMap {
        self.0.state().map()
    }

    pub fn partition_map_of(&self, catalog: &Catalog) -> PartitionMap {
        PartitionMap::of(&self.0.state().replication, catalog.version)
    }

    /// 0 until the node belongs to a cluster.
    pub fn cluster_id(&self) -> u64 {
        self.0.state().replication.hello().cluster.map_or(0, |id| id.0)
    }

    /// How long messages wait in queues, here and at the busier of this node's partners.
    pub fn queueing_delay(&self) -> Duration {
        self.0.state().replication.queueing_delay()
    }

    /// How long a request waits for its turn among long jobs, unless it names a limit itself.
    pub fn set_max_queue_wait(&self, max_wait: Duration) {
        self.0.state().long_turns.max_wait = max_wait;
    }

    /// Says that transactions have waited long at this gateway. Expiry and rebuilds then give way.
    pub fn note_backlog(&self) {
        let state = &mut *self.0.state();
        let until = state.now() + BACKLOG_LASTS;
        if until - state.backlogged_until > BACKLOG_LASTS / 2 {
            state.backlogged_until = until;
            state.replication.slow_rebuilds_until(until);
        }
    }

    /// Whether jobs that compute for long are waiting for their turns at this shard.
    pub fn has_queue_of_long_jobs(&self) -> bool {
        self.0.state().long_turns.waiting() > 0
    }

    /// Whether clients' transactions are waiting for this shard to have time for them.
    pub fn is_backlogged(&self) -> bool {
        let state = self.0.state();
        state.now() < state.backlogged_until || state.long_turns.waiting() > 0
    }

    /// A good coordinator for a job that has no better one: a partition on this node, if it has any.
    pub fn nearby(&self) -> PartitionId {
        self.0.state().nearby()
    }

    /// The partitions whose primary is on this node.
    pub fn led_partitions(&self) -> Vec<PartitionId> {
        self.0.state().mapped_primaries().map(|primary| primary.partition).collect()
    }

    /// The rows and the bytes of a space, in a partition that this shard leads.
    pub fn size_of(&self, partition: PartitionId, space: Space) -> (usize, usize) {
        let state = self.0.state();
        let rows = state.replication.rows(partition);
        let view = rows.map(|rows| rows.view(space));
        view.map_or((0, 0), |it| (it.estimated_len(), it.bytes()))
    }

    /// Lets so many more long jobs go on in each of this shard's turns.
    pub fn set_extra_slices(&self, slices: u32) {
        self.0.state().scheduler.extra_slices = slices;
    }

    /// The node that has a partition's backup replica, which is never on its primary's machine.
    pub fn backup_of(&self, partition: PartitionId) -> Option<NodeId> {
        self.0.state().replication.route(partition).backup.map(|peer| peer.node)
    }

    /// False if this node holds many events for the memory that it, or the partition's backup, has left.
    pub fn has_room_for_events(&self, partition: PartitionId) -> bool {
        self.0.state().has_room_for_events(partition)
    }

    /// The latest catalog that this node has seen. Good for choosing a coordinator, but it may be stale.
    #[inline]
    pub fn catalog(&self) -> Rc<Catalog> {
        self.0.state().catalogs.latest.clone()
    }

    /// The catalog that a partition on this node points to, unless a change of schema is in doubt. It costs
    /// no round trip, and is stale only if this node has been deposed and does not know it yet.
    pub fn settled_catalog(&self) -> Option<Rc<Catalog>> {
        let state = self.0.state();
        let primary = state.mapped_primaries().next()?;
        let is_changing = primary.locks.schema_changer().is_some();
        state.catalogs.get(primary.catalog.version).filter(|_| !is_changing)
    }

    /// A catalog whose schema was current at some instant of the call.
    pub async fn fresh_catalog(&self) -> Result<Rc<Catalog>, Failure> {
        let mut transaction = self.begin(None);
        transaction.run(None, Finish::Release).await?;
        Ok(transaction.catalog().expect("a step has run"))
    }

    /// Runs a job as one transaction at `coordinator`, exactly once, retrying conflicts and failovers.
    /// Any coordinator gives the right answer; one that the job touches gives it sooner.
    #[inline]
    pub fn submit(&self, coordinator: PartitionId, job: Vec<u8>) -> Request {
        self.0.request(coordinator, Body::Run(Bytes(job)))
    }

    /// The same, but it takes its turn among those that begin with the same row, of which `row` is a
    /// hash. It is refused if its turn has not come within `max_wait`.
    #[inline]
    pub fn submit_in_turn(
        &self,
        coordinator: PartitionId,
        job: Vec<u8>,
        row: u64,
        max_wait: Duration,
    ) -> Request {
        if self.0.state().replication.version() < ClusterVersion::RELEASE_0_6 {
            return self.submit(coordinator, job);
        }
        let max_wait_millis = u32::try_from(max_wait.as_millis()).unwrap_or(u32::MAX);
        let row = FirstRow { hash: (row >> 32 ^ row) as u32, max_wait_millis };
        self.0.request(coordinator, Body::RunInTurn(Bytes(job), row))
    }

    /// For a connection with long work of its own, which takes turns with the long jobs.
    pub async fn rest(&self, span: Duration) {
        self.0.rest(span).await;
    }

    pub async fn sleep(&self, span: Duration) {
        self.0.sleep(span).await;
    }

    /// After an abort, pass the old transaction's age so that the retry cannot starve.
    pub fn begin(&self, age: Option<Age>) -> Interactive {
        let keeps_locks = age.is_some_and(|age| self.0.state().gateway.late_writers.contains(age));
        let age = age.unwrap_or_else(|| self.0.state().new_block_age());
        Interactive::new(self.0.clone(), age, keeps_locks)
    }
}
