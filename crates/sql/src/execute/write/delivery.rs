//! Keeps expiry from deleting a row of a paused table, or a published row before every slot has
//! acknowledged its last change.
//!
//! Which rows its cascades and triggers delete is known only as they run. Those are locked by then,
//! so every change of them is in an outbox, or has been trimmed from it.

use std::collections::{BTreeMap, BTreeSet};

use serde_bytes::ByteBuf;
use shardline_transaction::PartitionId;

use crate::cache::Relation;
use crate::execute::remote::access::{Place, Spot};
use crate::execute::{Change, Flow, Run};
use crate::feed::{self, Delivery, Operation};
use crate::session::Slots;
use crate::settings::AS_EXPIRY;
use crate::{bail, error};

impl Run {
    /// Whether a client's deletes among these changes are to be published as expiry's. An archive is
    /// not told of those, so only the table's owner may ask for it.
    pub(super) fn deletes_as_expiry(
        &self,
        relation: &Relation,
        changes: &[Change<'_>],
    ) -> Flow<bool> {
        if !self.session.assigned().current.deletes_as_expiry
            || changes.iter().all(|it| it.new.is_some())
        {
            return Ok(false);
        }
        let (schema, table) = (&self.database().schema, &relation.table);
        if !schema.access.has_rights_of(self.session_role(), schema.owner_of(table.id)) {
            bail!(
                INSUFFICIENT_PRIVILEGE,
                "must be owner of table {} to delete under {AS_EXPIRY}",
                table.name
            );
        }
        Ok(true)
    }

    /// For changes that a sweep has made.
    pub(super) async fn check_delivered(
        &self,
        relation: &Relation,
        changes: &[Change<'_>],
    ) -> Flow<()> {
        let table = &relation.table;
        if !self.database().schema.has_been_published(table)
            && !self.settings().was_paused(table.id)
        {
            return Ok(());
        }
        let mut deleted = BTreeMap::<PartitionId, BTreeSet<ByteBuf>>::new();
        for old in changes.iter().filter(|it| it.new.is_none()).filter_map(|it| it.old) {
            let Spot { place, key, .. } = Spot::of_row(self, relation, old);
            // A split leaves the events where they were.
            for partition in self.txn.partition_map().lineage(place.outbox()) {
                deleted.entry(partition).or_default().insert(key.clone().into());
            }
        }
        let Some(sessions) = self.engine.sessions().filter(|_| !deleted.is_empty()) else {
            return Ok(());
        };
        let permissions = Slots::new(&sessions, None).permissions().await?;
        if let Some(error) =
            permissions.why_paused(&self.txn.client(), &self.database().schema, table)
        {
            return Err(error.into());
        } else if self.settings().is_verified_by_sweep(table.id) {
            return Ok(());
        }
        let mut slots = permissions.slots;
        slots.retain(|slot| slot.may_deliver(&self.database().schema, table));
        let Some(position) = slots.iter().map(|it| it.position.unwrap_or_default()).min() else {
            return Ok(());
        };
        let through = feed::timestamp_before(position);
        let mut is_delivered = true;
        // That is where a change of how the table is sent would show.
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
