//! The slots that a restored or promoted cluster has from its original.
//!
//! Beyond the restored instant, one LSN means different commits in the two clusters. So the first
//! consumer of such a slot, whose position is the original's, must not pass over any row from here.
//! Until it is first claimed, the slot's holder is no session, and is numbered by the instant.

use shardline_store::{Batch, Rows};
use shardline_transaction::Node;
use shardline_transaction::feed::Timestamp;
use shardline_value::Lsn;

use super::{HeldSlot, Slot, pauses};
use crate::execute::Flow;
use crate::expiry::PauseCause;
use crate::session::rows::{SPACE, slots_in};
use crate::{error, feed, job};

/// Those of sessions are positive as 32-bit integers.
const NO_PID: u32 = u32::MAX;

impl Slot {
    fn inherited_at(&self) -> Option<Lsn> {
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
    /// Before it is claimed for a consumer that wants to start at a position.
    pub async fn check_start(&self, wanted: Lsn, publications: &[String]) -> Flow<()> {
        let Some(mut slot) = self.slots.find(&self.name).await? else { return Ok(()) };
        let Some(instant) = slot.inherited_at().filter(|&it| it < wanted && !slot.is_lost) else {
            return Ok(());
        };
        slot.publications = Some(publications.into());
        let tables = pauses::pause_for(self.slots, &slot, PauseCause::Undelivered).await?.tables;
        let start = slot.position.map_or(instant, |it| it.max(instant));
        if feed::has_no_rows(&self.slots.sessions.client, start, Some(wanted), &tables).await {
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
}
