//! Counters for sequences. A number is never given twice, and no rollback returns it.
//!
//! A counter lives in one partition, whose primary puts all draws in one order ([`owner`]). Each node
//! batches its requests ([`trips`]) and sends them to both replicas ([`attest`]). Each job keeps
//! its draws in step with its locks ([`draw`]).

pub mod adders;
pub mod attest;
pub mod ceilings;
pub mod clock;
pub mod draw;
pub mod idle_adders;
pub mod new_locks;
pub mod owner;
pub mod trips;
pub mod turns;

use owner::Stored;
use shardline_replication::PartitionId;

use crate::locks::Target;
use crate::message::Op;
use crate::participant::writes::Change;
use crate::{Abort, CatalogVersion, Halt, Mode, Txn};

/// The counter that numbers are asked of.
#[derive(Clone, Copy, Eq, Hash, PartialEq)]
pub struct Source {
    pub counter: u64,
    /// The catalog by which the job has a right to them, if that can be revoked. No rollback returns a
    /// number, so the counter refuses with [`Abort::StaleCatalog`] if it may know a later one. That does
    /// not end the attempt. It must be None before cluster version 6.
    pub checked_under: Option<CatalogVersion>,
}

impl From<u64> for Source {
    fn from(counter: u64) -> Source {
        Source { counter, checked_under: None }
    }
}

impl Txn {
    pub(crate) fn partition_of_counter(&self, counter: u64) -> PartitionId {
        self.partition_map().permanent_partition_of(counter)
    }

    /// Takes a block of `count` numbers from a counter that starts at 0, and returns the first.
    /// For numbers that must follow the order of the transactions' locks, see [`Txn::draw`].
    pub async fn reserve(&self, source: impl Into<Source>, count: u64) -> Result<u64, Abort> {
        let source @ Source { counter, .. } = source.into();
        let partition = self.partition_of_counter(counter);
        let ask = || self.shared.ask_counter(partition, source, count, self.attempt);
        let result = ask().await;
        if result != Err(Abort::LockTimeout) {
            return result;
        }
        // Another transaction is closing it. This lock waits for that one, and keeps out the next.
        let key = Target::Key(Stored::key(counter));
        Box::pin(self.lock_in(partition, vec![key], Mode::Shared)).await?;
        match ask().await {
            Err(Abort::LockTimeout) => Err(Abort::Lost(partition)),
            result => result,
        }
    }

    /// For a change of the schema that replaces a counter. Returns how many numbers it has given, and
    /// keeps it from giving more unless this transaction aborts.
    pub async fn close_counter(&self, counter: u64) -> Result<u64, Abort> {
        let partition = self.partition_of_counter(counter);
        if self.lock_timeout().is_some() {
            let key = Target::Key(Stored::key(counter));
            Box::pin(self.lock_in(partition, vec![key], Mode::Exclusive)).await?;
        }
        match self.do_op(partition, Op::CloseCounter(counter)).await {
            Ok(reply) => {
                reply.try_into().map(u64::from_le_bytes).map_err(|_| Abort::Lost(partition))
            }
            Err(Halt::Abort(abort)) => Err(abort),
            Err(Halt::Error(_)) => Err(Abort::Lost(partition)),
        }
    }

    pub(crate) async fn close_counter_here(&self, counter: u64) -> Result<Vec<u8>, Abort> {
        let key = Stored::key(counter);
        self.lock(Target::Key(key.clone()), Mode::Exclusive, None).await?;
        self.with_primary(|primary, replication| {
            let ceiling = primary.read_counter(replication, counter);
            let closed = Stored { ceiling, is_closed: true };
            primary.branch(self.attempt).writes.set(key, Change::Put(closed.to_row()));
            ceiling.to_le_bytes().to_vec()
        })
    }
}
