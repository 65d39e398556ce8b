//! The slots that a restored or promoted cluster has from its original.
//!
//! Beyond the restored instant, one LSN means different commits in the two clusters. So the first
//! consumer of such a slot, whose position is the original's, must not pass over any change from here.
//! Until a stream sends a change, the slot's holder is no session, and is numbered by the instant.

use shardline_store::{Batch, Rows};
use shardline_transaction::Node;
use shardline_transaction::feed::Timestamp;
use shardline_value::Lsn;

use super::{HeldSlot, Slot, pauses};
use crate::execute::Flow;
use crate::feed::{FeedStart, Operation};
use crate::session::rows::{SPACE, slots_in};
use crate::{Settings, error, feed, job};

/// Those of sessions are positive as 32-bit integers.
const NO_PID: u32 = u32::MAX;

impl Slot {
    pub(super) fn inherited_at(&self) -> Option<Lsn> {
        (self.holder.pid == NO_PID).then_some(Lsn(self.holder.number))
    }
}

/// What a new cluster applies to a partition's rows, which are as of this reading of its original's clock.
pub fn first_change_after_restore(rows: &Rows, clock: u64) -> Batch {
    let mut batch = Node::first_change_after_restore();
    for (key, mut slot) in slots_in(rows).filter(|(_, it)| it.inherited_at().is_none()) {
        (slot.holder.pid, slot.holder.number) = (NO_PID, feed::position_after(Timestamp(clock)).0);
        batch.put(SPACE, &key, &job::encode(&slot));
    }
    batch
}

impl HeldSlot<'_> {
    /// Before its consumer is sent a change, or once it has shown a position of this cluster.
    pub async fn end_inheritance(&self) -> Flow<()> {
        if self.is_inherited.take() {
            self.edit(|slot| Ok(Some(Slot { holder: self.holder, ..slot.clone() }))).await?;
        }
        Ok(())
    }

    /// Before it is read from a position, or without `publications` is advanced to one.
    pub async fn check_start(
        &self,
        wanted: Lsn,
        publications: Option<&[String]>,
        settings: &Settings,
    ) -> Flow<()> {
        let slot = self.slots.find(&self.name).await?;
        let Some(slot) = slot.filter(|it| !it.is_lost && it.database == settings.database) else {
            return Ok(());
        };
        let Some(instant) = slot.inherited_at() else { return Ok(()) };
        let start = slot.position.map_or(instant, |it| it.max(instant));
        if wanted <= start
            || !self.would_skip(&slot, [start, wanted], publications, settings).await?
        {
            return Ok(());
        }
        let error = error!(
            INVALID_PARAMETER_VALUE,
            "requested starting point {wanted} is not in this cluster's history"
        );
        Err(error
            .with_detail(format!(
                "This cluster parted from its original at {instant}. Starting later could skip its own commits."
            ))
            .with_hint(format!(
                "Start from {instant}. A subscription is set there by pg_replication_origin_advance."
            ))
            .into())
    }

    async fn would_skip(
        &self,
        slot: &Slot,
        [start, wanted]: [Lsn; 2],
        publications: Option<&[String]>,
        settings: &Settings,
    ) -> Flow<bool> {
        let client = &self.slots.sessions.client;
        if wanted > feed::position_after(Operation::now(client).await?) {
            return Ok(true);
        }
        let streams = match publications.or(slot.last_read()) {
            Some(names) => vec![names.to_vec()],
            None => {
                let all = pauses::schema_of(self.slots, slot).await?.feed.publications;
                all.values().map(|it| vec![it.name.clone()]).collect()
            }
        };
        for names in streams {
            let catalog = client.fresh_catalog().await;
            let catalog =
                catalog.map_err(|_| error!(SERIALIZATION_FAILURE, "could not read the schema"))?;
            let switch = slot.switch_to(&names, wanted);
            let stream = FeedStart::new(client, &catalog, settings, (names, switch), start).await?;
            if feed::sends_before(client, stream, wanted).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
