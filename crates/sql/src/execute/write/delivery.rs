//! Keeps expiry from deleting a row whose last change a slot has yet to acknowledge.
//!
//! Which rows its cascades and triggers delete is known only as they run. Those are locked by then,
//! so every change of them is in an outbox, or has been trimmed from it.

use std::collections::{BTreeMap, BTreeSet};

use serde_bytes::ByteBuf;
use shardline_transaction::PartitionId;

use crate::cache::Relation;
use crate::error;
use crate::execute::remote::access::{Place, Spot};
use crate::execute::{Change, Flow, Run};
use crate::expiry::why_paused;
use crate::feed::{self, Delivery, Operation};
use crate::session::Slots;

impl Run {
    /// For changes that a sweep has made.
    pub(super) async fn check_delivered(
        &self,
        relation: &Relation,
        changes: &[Change<'_>],
    ) -> Flow<()> {
        let table = &relation.table;
        let mut deleted = BTreeMap::<PartitionId, BTreeSet<ByteBuf>>::new();
        for old in changes.iter().filter(|it| it.new.is_none()).filter_map(|it| it.old) {
            let Spot { place, key, .. } = Spot::of_row(self, relation, old);
            // A split leaves the events where they were.
            for partition in self.txn.partition_map().lineage(place.outbox()) {
                deleted.entry(partition).or_default().insert(key.clone().into());
            }
        }
        let is_needed = !deleted.is_empty() && !self.settings().is_verified_by_sweep(table.id);
        let Some(sessions) = self.engine.sessions().filter(|_| is_needed) else { return Ok(()) };
        let (mut slots, pauses) = Slots::new(&sessions, None).deliveries_with_pauses().await?;
        let version = self.txn.cluster_version();
        if let Some(error) = why_paused(&self.database().schema, table, &slots, &pauses, version) {
            return Err(error.into());
        }
        slots.retain(|slot| slot.may_deliver(&self.database().schema, table));
        let Some(position) = slots.iter().map(|it| it.position.unwrap_or_default()).min() else {
            return Ok(());
        };
        let through = feed::timestamp_before(position);
        let mut is_delivered = slots.iter().all(|slot| !slot.is_lost);
        // That is where a rewrite of the table would show.
        deleted.entry(PartitionId::SYSTEM).or_default();
        for (partition, keys) in deleted {
            let rows = Delivery { table: table.id, keys, through };
            is_delivered = is_delivered && self.is_delivered(partition, rows).await?;
        }
        if !is_delivered {
            let name = &table.name;
            return Err(error!(OBJECT_IN_USE, "expiry cannot delete from table \"{name}\" yet")
                .with_detail("A replication slot has yet to acknowledge its changes.")
                .into());
        }
        Ok(())
    }

    /// Another partition is asked outside the transaction, since a piece cannot call one.
    async fn is_delivered(&self, partition: PartitionId, rows: Delivery) -> Flow<bool> {
        if self.here == Some(partition) {
            return rows.is_complete(&self.txn).await;
        }
        let answer = Operation::Delivered(rows).submit(&self.txn.client(), partition).await?;
        Ok(answer == Some(true))
    }
}

impl Place {
    /// Where the events of the rows that are here go.
    pub(super) fn outbox(self) -> PartitionId {
        match self {
            Place::Catalog => PartitionId::SYSTEM,
            Place::Partition(partition) => partition,
        }
    }
}
