//! Keeps expiry from deleting a row whose last change a slot has yet to acknowledge.
//!
//! Which rows its cascades and triggers delete is known only as they run. Those are locked by then,
//! so every change of them is in an outbox, or has been trimmed from it.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use serde_bytes::{ByteBuf, Bytes};
use shardline_transaction::PartitionId;
use shardline_transaction::feed::Timestamp;

use super::access::{Access, Answer, Place, Spot, Verb};
use super::{Change, Flow, Run, breathe};
use crate::catalog::{Oid, Relation};
use crate::session::Slots;
use crate::{error, feed};

/// The rows wait for a slot that is further behind in their partition, since they stay locked meanwhile.
const MOST_EVENTS_SEARCHED: usize = 1 << 18;

/// Rows of one partition, and how far their slots have got. Since cluster version 3.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Delivery {
    table: Oid,
    keys: BTreeSet<ByteBuf>,
    through: Timestamp,
}

impl Run {
    /// For changes that a sweep has made.
    pub(super) async fn check_delivered(
        &self,
        relation: &Relation,
        changes: &[Change<'_>],
    ) -> Flow<()> {
        let table = &relation.table;
        let mut deleted = BTreeMap::<Place, BTreeSet<ByteBuf>>::new();
        for old in changes.iter().filter(|it| it.new.is_none()).filter_map(|it| it.old) {
            let Spot { place, key, .. } = Spot::of_row(self, relation, old);
            deleted.entry(place.of_events()).or_default().insert(key.into());
        }
        let is_needed = !deleted.is_empty()
            && self.has_new_events()
            && !self.settings().is_verified_by_sweep(table.id);
        let Some(sessions) = self.engine.sessions().filter(|_| is_needed) else { return Ok(()) };
        let mut slots = Slots::new(&sessions, None).list().await?;
        slots.retain(|slot| slot.may_deliver(&self.database().schema, table));
        let Some(position) = slots.iter().map(|it| it.position.unwrap_or_default()).min() else {
            return Ok(());
        };
        let through = feed::timestamp_before(position);
        let accesses = deleted.into_iter().map(|(place, keys)| {
            let verb = Verb::Delivered(Box::new(Delivery { table: table.id, keys, through }));
            (place, Access { space: table.space, key: Vec::new(), verb })
        });
        if slots.iter().any(|slot| slot.is_lost)
            || self.exchange(accesses.collect()).await?.contains(&Answer::Failed)
        {
            let name = &table.name;
            return Err(error!(OBJECT_IN_USE, "expiry cannot delete from table \"{name}\" yet")
                .with_detail("A replication slot has yet to acknowledge its changes.")
                .into());
        }
        Ok(())
    }

    pub(super) async fn is_delivered(&self, rows: &Delivery) -> Flow<bool> {
        let &Delivery { table, ref keys, through } = rows;
        let filed = self.txn.filed_events()?;
        if self.txn.dropped_topics()?.iter().any(|it| it.0 == table.0 && it.1 > through) {
            return Ok(false);
        }
        for (count, event) in filed.after(through).enumerate() {
            let changed = feed::row_of(&event).filter(|it| it.0 == table);
            let is_among = changed.is_some_and(|(_, key)| keys.contains::<Bytes>(key));
            if is_among || count == MOST_EVENTS_SEARCHED {
                return Ok(false);
            }
            breathe!(self);
        }
        Ok(true)
    }
}

impl Place {
    /// Where the events of the rows that are here go.
    pub(super) fn of_events(self) -> Place {
        match self {
            Place::Catalog => Place::Partition(PartitionId::SYSTEM),
            Place::Partition(_) => self,
        }
    }
}
