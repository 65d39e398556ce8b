//! Row locks and two-phase commit.
#![allow(unused_variables, clippy::unused_async)]

mod activity;
mod engine;

use std::collections::BTreeMap;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};

pub use activity::*;
pub use engine::*;
pub use shardline_replication as replication;
pub use shardline_replication::PartitionId;
use shardline_replication::*;
use shardline_store::{Batch, Rows, Space, Tree};

pub type Row = smallvec::SmallVec<[u8; 64]>;

/// Names one content of the catalog. A later one is greater.
#[derive(Clone, Copy, Debug, Default, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub struct CatalogVersion(u64, u64);

/// Rows that every node holds: the engine's schema and its reference tables. Its spaces are apart
/// from those of the partitions. Reading it is free; changing it involves every partition.
#[derive(Default)]
pub struct Catalog {
    pub version: CatalogVersion,
    pub rows: Rows,
}

/// A job's handle on its transaction. Cheap to clone.
#[derive(Clone)]
pub struct Txn;

/// The result of `Txn::call`.
pub struct Call;
impl Future for Call {
    type Output = Result<Vec<u8>, Halt>;
    fn poll(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Self::Output> {
        todo!()
    }
}

#[derive(Clone)]
pub struct Savepoint;

impl Txn {
    /// The partition whose rows this job can reach directly. None for a step of a block.
    pub fn here(&self) -> Option<PartitionId> {
        todo!()
    }
    pub fn partition_count(&self) -> u32 {
        todo!()
    }
    /// The catalog, which cannot change under the transaction.
    pub fn catalog(&self) -> Rc<Catalog> {
        todo!()
    }

    // ---- Rows of `here()` ----

    /// Locks a key, present or not, and reads it with this transaction's own writes.
    /// Under `Mode::Escrow` the counters in the row may be changing: rely on one only by a claim.
    pub async fn get(&self, space: Space, key: &[u8], mode: Mode) -> Result<Option<Row>, Abort> {
        todo!()
    }
    /// Locks `from..to` and returns a pinned tree that is right within that range, own writes included.
    pub async fn scan(
        &self,
        space: Space,
        from: &[u8],
        to: Option<&[u8]>,
        mode: Mode,
    ) -> Result<Tree, Abort> {
        todo!()
    }
    /// Writes a key that `get` or `scan` has locked exclusively.
    pub fn put(&self, space: Space, key: &[u8], row: &[u8]) {
        todo!()
    }
    pub fn delete(&self, space: Space, key: &[u8]) {
        todo!()
    }
    /// Makes all the claims or none, on a row just read under `Mode::Escrow`. On false, `get` it
    /// exclusively and go by its exact value.
    pub fn claim(&self, space: Space, key: &[u8], claims: &[Claim]) -> bool {
        todo!()
    }

    // ---- Other partitions: only for a whole transaction's job or a block's step ----

    /// Sends a job to another partition at once; await it later to overlap several. Jobs for one
    /// partition run in order. The job that is sent on can reach only its own partition.
    pub fn call(&self, partition: PartitionId, job: Vec<u8>) -> Call {
        todo!()
    }
    /// Whether `defer` is allowed: in a whole transaction's job, until an assumption has failed.
    pub fn may_defer(&self) -> bool {
        todo!()
    }
    /// Queues a job that is assumed to succeed, to ride with the next call to its partition or with
    /// the prepare. If it returns an error, or the transaction does, all is run again without deferring.
    pub fn defer(&self, partition: PartitionId, job: Vec<u8>) {
        todo!()
    }
    /// For a long read in a transaction that writes nothing: pins these spaces in every partition at
    /// one instant. From then on no locks are taken, and no other space may be read.
    pub async fn freeze(&self, spaces: &[Space]) -> Result<(), Abort> {
        todo!()
    }
    /// Waits out all other transactions, then changes the catalog that this one sees from now on.
    /// `dropped` spaces are emptied in every partition at commit, and must not be used again.
    pub async fn change_catalog(&self, changes: Batch, dropped: &[Space]) -> Result<(), Abort> {
        todo!()
    }

    // ---- For any job ----

    /// All calls must have been awaited. In a job that was sent on, it covers that partition.
    pub fn savepoint(&self) -> Savepoint {
        todo!()
    }
    /// Undoes writes and catalog changes, and keeps the locks.
    pub fn roll_back(&self, savepoint: &Savepoint) {
        todo!()
    }
    /// Takes `count` numbers from a counter that starts at 0, and returns the first. Saved at once and
    /// never rolled back; for sequences.
    pub async fn reserve(&self, counter: u64, count: u64) -> Result<u64, Abort> {
        todo!()
    }
    /// Lets the node's other work run. A long job calls it about every 100 microseconds.
    pub async fn pause(&self) -> Result<(), Abort> {
        todo!()
    }
    /// Whether the node is at its memory limit, so that the job should not add rows.
    pub fn memory_is_short(&self) -> bool {
        todo!()
    }
    /// For system views: this node's status, the directory, and what is going on in `here()`.
    pub fn status(&self) -> Status {
        todo!()
    }
    pub fn placements(&self) -> Vec<Placement> {
        todo!()
    }
    pub fn activity(&self) -> Activity {
        todo!()
    }
}

/// How a node's connections run transactions. Its futures work in any executor on the node's thread.
#[derive(Clone)]
pub struct Client;

/// A whole transaction in flight. Dropping it leaves the outcome unknown.
pub struct Request;
impl Request {
    /// Asks for it to be aborted. Keep awaiting it, since it may have committed.
    pub fn cancel(&self) {
        todo!()
    }
}
impl Future for Request {
    type Output = Result<Vec<u8>, Failure>;
    fn poll(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Self::Output> {
        todo!()
    }
}

/// The older transaction wins a conflict.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub struct Age(u64);

impl Client {
    /// 0 until the node belongs to a cluster.
    pub fn partition_count(&self) -> u32 {
        todo!()
    }
    /// A good home for a job that has no better one: a partition on this node, if it has any.
    pub fn nearby(&self) -> PartitionId {
        todo!()
    }
    /// The latest catalog that this node has seen. Good for choosing a home, but it may be stale.
    pub fn catalog(&self) -> Rc<Catalog> {
        todo!()
    }
    /// A catalog that was current at some instant of the call.
    pub async fn fresh_catalog(&self) -> Result<Rc<Catalog>, Failure> {
        todo!()
    }
    /// Runs a job as one transaction at `home`, exactly once, retrying conflicts and failovers.
    /// Any home gives the right answer; one that the job touches gives it sooner.
    pub fn submit(&self, home: PartitionId, job: Vec<u8>) -> Request {
        todo!()
    }
    /// Opens a block. After an abort, pass the old block's age so that the retry cannot starve.
    pub fn begin(&self, age: Option<Age>) -> Block {
        todo!()
    }
}

/// A transaction that its client drives step by step. Dropping it rolls it back.
pub struct Block;
impl Block {
    pub fn age(&self) -> Age {
        todo!()
    }
    /// Runs a job on this node and confirms what it saw. After `Failure::Error` the block can go on
    /// from a savepoint; after any other failure, or if the future is dropped, it is over.
    pub async fn step(&mut self, job: Vec<u8>) -> Result<Vec<u8>, Failure> {
        todo!()
    }
    /// The catalog with this block's own changes, if it has run a step.
    pub fn catalog(&self) -> Option<Rc<Catalog>> {
        todo!()
    }
    pub fn savepoint(&mut self) -> Savepoint {
        todo!()
    }
    pub fn roll_back(&mut self, savepoint: &Savepoint) {
        todo!()
    }
    pub async fn commit(self) -> Result<(), Failure> {
        todo!()
    }
}

/// A node reading its log, before it starts.
pub struct Recovery;
impl Recovery {
    pub fn new(config: Config) -> Recovery {
        todo!()
    }
    /// Takes each write that the log still holds, in order.
    pub fn replay(&mut self, write: &[u8]) -> Result<(), Malformed> {
        todo!()
    }
    pub fn finish(self, engine: Rc<dyn Engine>, now: Time) -> Node {
        todo!()
    }
}

/// A whole node but its I/O. The driver feeds it, calls `turn`, and carries out what the polls return.
pub struct Node;
impl Node {
    pub fn client(&self) -> Client {
        todo!()
    }
    /// The waker is woken when a client has given the node something to do in another turn.
    pub fn set_waker(&self, waker: Waker) {
        todo!()
    }

    pub fn greeting(&self) -> Greeting {
        todo!()
    }
    /// Takes the greeting of a new connection, in either direction. On error, close it.
    pub fn greet(&self, greeting: Greeting) -> Result<(), Refusal> {
        todo!()
    }
    /// Where to dial for a packet's destination.
    pub fn address_of(&self, node: NodeId) -> Option<String> {
        todo!()
    }
    pub fn receive(&self, now: Time, from: Peer, packet: &[u8]) -> Result<(), Malformed> {
        todo!()
    }
    /// A connection to that node was refused or closed. A hint that speeds up failover.
    pub fn link_broken(&self, node: NodeId) {
        todo!()
    }
    /// The log has synced all writes up to this one.
    pub fn synced(&self, now: Time, write: WriteNumber) {
        todo!()
    }

    /// Does the work that is ready. Call it again after any input, or at the time it returns,
    /// which may be `now`.
    pub fn turn(&self, now: Time) -> Time {
        todo!()
    }
    /// At most one packet for each destination a turn.
    pub fn poll_packet(&self) -> Option<Packet> {
        todo!()
    }
    /// Call it after every turn, even while earlier writes are being synced.
    pub fn poll_write(&self) -> Option<LogWrite> {
        todo!()
    }

    /// Founds a cluster of this node and the nodes without a cluster that have greeted it. A node
    /// that greets a member later joins by itself.
    pub fn found(&self, partitions: u32) -> Result<(), Refusal> {
        todo!()
    }
    /// Drains, removes or gives up on a node. The change spreads through the system partition's
    /// primary; since that may be away, tell every node about a lost one.
    pub fn set_member_state(&self, node: NodeId, state: MemberState) -> Result<(), Refusal> {
        todo!()
    }
    pub fn set_memory_short(&self, short: bool) {
        todo!()
    }
    pub fn status(&self) -> Status {
        todo!()
    }
    /// Where each partition is, as far as this node knows.
    pub fn placements(&self) -> Vec<Placement> {
        todo!()
    }
    pub fn activity(&self) -> Vec<Activity> {
        todo!()
    }
    /// How often each notable thing has happened here: commits, conflicts, takeovers, rare paths.
    pub fn counts(&self) -> BTreeMap<&'static str, u64> {
        todo!()
    }
}
