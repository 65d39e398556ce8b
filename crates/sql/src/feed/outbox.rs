//! The jobs that read and trim one partition's outbox.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::time::Duration;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use shardline_transaction::feed::{Position, Timestamp};
use shardline_transaction::{Client, Failure, PartitionId, Txn};
use shardline_value::{Lsn, Result};
use xxhash_rust::xxh3::xxh3_64;

use super::page::{Page, Pages, Selection};
use super::position_after;
use crate::catalog::Oid;
use crate::execute::Flow;
use crate::job::{self, Job};
use crate::{Reply, error};

#[derive(Clone, Deserialize, Serialize)]
pub enum Operation {
    /// Answered by a [`Page`], or by nothing if events after that position have been dropped.
    Read { after: Position, most_bytes: usize, selection: Selection },
    /// Answered by how far it is trimmed, which is further if it has been over its limit.
    Trim(Timestamp),
    /// Answered by the timestamp of the transaction's snapshot, if it is not too late to take one.
    Snapshot,
    /// As `Trim`, but answered by [`Losses`]. Since cluster version 3.
    TrimAndList(Timestamp),
    /// Answered by how long the partition has held the feed up. Since cluster version 3.
    Delay,
    /// Has its node drop no event for a while. Since cluster version 3.
    Keep,
    /// Answered by whether they are. Since cluster version 3.
    Delivered(Delivery),
    /// As `Read`, for all of these partitions that the same shard leads. It is answered by [`Pages`] when
    /// they have something new. Since cluster version 4.
    Pull { cursors: Vec<(PartitionId, Position)>, most_bytes: usize, selection: Selection },
}

/// Some rows, and how far their slots have got. Since cluster version 3.
#[derive(Clone, Deserialize, Serialize)]
pub struct Delivery {
    pub table: Oid,
    pub keys: BTreeSet<ByteBuf>,
    pub through: Timestamp,
}

impl Delivery {
    /// The rows wait for a slot that is further behind, since they stay locked during the search.
    const MOST_EVENTS: usize = 1 << 18;
    const EVENTS_A_TURN: usize = 1 << 10;

    /// Whether this partition neither has nor has dropped a later change of one of the rows.
    /// A later change of how the table is sent counts as one: by a rewrite, or outside its publications,
    /// a row can get another key with no event.
    pub async fn is_complete(&self, txn: &Txn) -> Flow<bool> {
        let (&Delivery { table, ref keys, through }, filed) = (self, txn.filed_events()?);
        if txn.dropped_topics()?.iter().any(|it| it.0 == table.0 && it.1 > through) {
            return Ok(false);
        }
        for (event, count) in filed.after(through).zip(1..) {
            let changed = super::row_of(event).filter(|it| it.0 == table);
            if changed.is_some_and(|(_, key)| keys.contains(key))
                || super::changes_sending(event, table)
                || count > Self::MOST_EVENTS
            {
                return Ok(false);
            } else if count % Self::EVENTS_A_TURN == 0 {
                txn.rest(Duration::ZERO).await?;
            }
        }
        Ok(true)
    }
}

/// The rows of one table that a partition has written since some time. Since cluster version 3.
#[derive(Default, Deserialize, Serialize)]
pub struct Written {
    /// Of their keys.
    hashes: BTreeSet<u64>,
    /// Where the next search can begin.
    pub through: Timestamp,
}

impl Written {
    pub async fn after(txn: &Txn, table: Oid, start: Timestamp) -> Flow<Written> {
        let (filed, mut hashes) = (txn.filed_events()?, BTreeSet::new());
        for (event, count) in filed.after(start).zip(1..) {
            let changed = super::row_of(event).filter(|it| it.0 == table);
            hashes.extend(changed.map(|(_, key)| xxh3_64(key)));
            if count % Delivery::EVENTS_A_TURN == 0 {
                txn.rest(Duration::ZERO).await?;
            }
        }
        Ok(Written { hashes, through: start.max(filed.through()) })
    }

    pub fn may_have(&self, key: &[u8]) -> bool {
        self.hashes.contains(&xxh3_64(key))
    }

    pub fn extend(&mut self, later: Written) {
        self.hashes.extend(later.hashes);
        self.through = self.through.max(later.through);
    }
}

/// How far a partition is trimmed, and how far it has dropped the rows of single tables.
pub type Losses = (Timestamp, Vec<(u32, Timestamp)>);

impl Operation {
    fn to_job(&self) -> Vec<u8> {
        Job::Feed(Cow::Borrowed(self)).alone()
    }

    /// Runs it as a transaction of its own. `None` if the partition is unavailable for now.
    pub async fn submit<T: DeserializeOwned>(
        &self,
        client: &Client,
        partition: PartitionId,
    ) -> Result<Option<T>> {
        match client.submit(partition, self.to_job()).await {
            Ok(reply) => job::decode(&reply).map(Some),
            Err(Failure::Error(reply)) => Reply::decode(&reply).error.map_or(Ok(None), Err),
            Err(_) => Ok(None),
        }
    }

    /// The inner `None` is for events that have been dropped.
    pub(super) async fn read(
        client: &Client,
        (partition, after): (PartitionId, Position),
        most_bytes: usize,
        selection: Selection,
    ) -> Result<Option<Option<Page>>> {
        let read = Operation::Read { after, most_bytes, selection };
        let page = read.submit::<Option<Page<_>>>(client, partition).await?;
        Ok(page.map(|it| it.map(Page::from_listed)))
    }

    /// A timestamp above that of every transaction that has committed, and below any that is yet to begin.
    pub async fn now(client: &Client) -> Result<Timestamp> {
        let timestamp = Operation::Snapshot.submit(client, client.nearby()).await?.flatten();
        timestamp.ok_or_else(|| error!(SERIALIZATION_FAILURE, "could not take a snapshot"))
    }

    pub async fn run(&self, txn: &Txn) -> Flow<Vec<u8>> {
        Ok(match self {
            &Operation::Read { after, most_bytes, ref selection } => {
                let (found, dropped) = (txn.events(after, most_bytes)?, txn.dropped_topics()?);
                let page = selection.page(found, &dropped, after, most_bytes);
                job::encode_big(&page.map(Page::into_listed).transpose()?, most_bytes)
            }
            &Operation::Pull { ref cursors, most_bytes, ref selection } => {
                txn.await_closing(cursors).await?;
                let (mut pages, mut bytes) = (Vec::new(), 0);
                for &(partition, after) in cursors {
                    let Some(outbox) = txn.closed_outbox(partition, after) else { continue };
                    let (found, dropped) =
                        (outbox.events(after, most_bytes), outbox.dropped_topics());
                    let page = selection.page(found, &dropped, after, most_bytes);
                    if page.as_ref().is_some_and(|it| it.is_full) {
                        // Until the next turn. Among the long jobs it would fall behind the writers.
                        txn.client().sleep(Duration::from_micros(1)).await;
                    }
                    bytes += page.as_ref().map_or(0, Page::bytes);
                    pages.push((partition, page));
                }
                job::encode_big(&Pages(Some(txn.client().shard().0), pages), bytes)
            }
            Operation::Trim(through) => {
                txn.trim_events(*through)?;
                job::encode(&txn.outbox_extent()?.0)
            }
            Operation::TrimAndList(through) => {
                txn.trim_events(*through)?;
                job::encode(&(txn.outbox_extent()?.0, txn.dropped_topics()?))
            }
            Operation::Delay => job::encode(&txn.feed_delay()?),

            Operation::Delivered(rows) => job::encode(&rows.is_complete(txn).await?),
            Operation::Keep => {
                txn.keep_events();
                Vec::new()
            }
            Operation::Snapshot => job::encode(&txn.snapshot_timestamp().await?),
        })
    }
}

/// As the first step of a block, this gives it a snapshot. Its reply is for [`snapshot_position`].
pub fn snapshot_job() -> Vec<u8> {
    Operation::Snapshot.to_job()
}

/// Where the feed goes on from the snapshot.
pub fn snapshot_position(reply: &[u8]) -> Result<Lsn> {
    let late = || error!(ACTIVE_SQL_TRANSACTION, "a snapshot must be taken before any query");
    job::decode::<Option<Timestamp>>(reply)?.map(position_after).ok_or_else(late)
}
