//! Counters for sequences. A number is durable once it is taken, and is never rolled back.

use shardline_replication::PartitionId;
use shardline_store::Rows;

use crate::ids::{COUNTERS, Key, Row};
use crate::locks::Target;
use crate::message::{Body, Op};
use crate::participant::writes::Change;
use crate::{Abort, Failure, Halt, Mode, Txn};

#[derive(Clone, Copy, Default)]
pub(crate) struct Counter {
    pub taken: u64,
    pub is_closed: bool,
}

impl Counter {
    pub fn key(counter: u64) -> Key {
        Key::new(COUNTERS, &counter.to_be_bytes())
    }

    pub fn stored_in(rows: &Rows, key: &Key) -> Counter {
        let row = rows.get(COUNTERS, key.bytes()).and_then(|row| row.split_first_chunk());
        row.map_or_else(Counter::default, |(taken, rest)| Counter {
            taken: u64::from_le_bytes(*taken),
            is_closed: !rest.is_empty(),
        })
    }

    pub fn to_row(self) -> Row {
        self.taken.to_le_bytes().into_iter().chain(self.is_closed.then_some(1)).collect()
    }
}

impl Txn {
    fn partition_of_counter(&self, counter: u64) -> PartitionId {
        self.partition_map().permanent_partition_of(counter)
    }

    /// Takes `count` numbers from a counter that starts at 0, and returns the first.
    pub async fn reserve(&self, counter: u64, count: u64) -> Result<u64, Abort> {
        let partition = self.partition_of_counter(counter);
        let body = Body::Reserve { counter, count, attempt: self.attempt };
        let mut result = self.shared.request(partition, body.clone()).await;
        if result == Err(Failure::Aborted(Abort::LockTimeout)) {
            // Another transaction is closing it. This lock waits for that one, and keeps out the next.
            let key = Target::Key(Counter::key(counter));
            Box::pin(self.lock_in(partition, vec![key], Mode::Shared)).await?;
            result = self.shared.request(partition, body).await;
        }
        match result {
            Ok(reply) => {
                reply.try_into().map(u64::from_le_bytes).map_err(|_| Abort::Lost(partition))
            }
            Err(Failure::Aborted(Abort::StaleCatalog)) => Err(Abort::StaleCatalog),
            Err(_) => Err(Abort::Lost(partition)),
        }
    }

    /// For a change of the schema that replaces a counter. Returns how many numbers it has given, and
    /// keeps it from giving more unless this transaction aborts.
    pub async fn close_counter(&self, counter: u64) -> Result<u64, Abort> {
        let partition = self.partition_of_counter(counter);
        if self.lock_timeout().is_some() {
            let key = Target::Key(Counter::key(counter));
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
        let key = Counter::key(counter);
        self.lock(Target::Key(key.clone()), Mode::Exclusive, None).await?;
        self.with_primary(|primary, replication| {
            let closed =
                Counter { is_closed: true, ..Counter::stored_in(primary.rows(replication), &key) };
            primary.branch(self.attempt).writes.set(key, Change::Put(closed.to_row()));
            closed.taken.to_le_bytes().to_vec()
        })
    }
}
