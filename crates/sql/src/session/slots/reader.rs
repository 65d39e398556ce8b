//! Who reads a slot, and what that consumer must have.
//!
//! A slot's acknowledgments were given by one consumer, and say nothing of another, or of the same one
//! after it has lost data. So every stream but a slot's first ends the permits of expiry, unless it shows
//! that it continues the last: by the same role and name, and by a start that follows each change which
//! has been acknowledged. A start at `0/0` shows nothing, and none does if the last reader is not known.

use serde::{Deserialize, Serialize};
use shardline_transaction::replication::ClusterVersion;
use shardline_value::Lsn;

use super::{HeldSlot, Slot};
use crate::Settings;
use crate::catalog::Oid;
use crate::execute::Flow;
use crate::session::rows::Operation;

/// Since cluster version 7.
#[derive(Clone, Deserialize, Serialize)]
pub struct SlotReader {
    role: Oid,
    application: String,
    /// That of the last message which it has acknowledged, or the start that it asked for.
    pub(in crate::session) has_through: Lsn,
}

impl SlotReader {
    pub(in crate::session) fn is_continued_by(&self, next: &SlotReader) -> bool {
        // A consumer may keep a commit's own LSN, which is one less than its message's.
        (self.role, &self.application) == (next.role, &next.application)
            && next.has_through.0.saturating_add(1) >= self.has_through.0
    }
}

impl HeldSlot<'_> {
    fn keeps_readers(&self) -> bool {
        self.slots.sessions.client.cluster_version() >= ClusterVersion::RELEASE_0_7
    }

    /// Before its stream sends anything. Takes the slot as it was before its claim.
    pub async fn note_reader(
        &mut self,
        before: &Slot,
        start: Lsn,
        settings: &Settings,
    ) -> Flow<()> {
        let was_read = before.last_read().is_some();
        if was_read && start == Lsn::default() {
            self.slots.end_permits(before.database).await?;
        }
        let reader = SlotReader {
            role: settings.user().id,
            application: settings.get("application_name").into(),
            has_through: start,
        };
        self.reader = Some(reader.clone());
        if !self.keeps_readers() {
            return Ok(());
        }
        let (slot, database) = (self.name.clone(), before.database);
        self.slots.run(Operation::NoteReader { slot, database, reader, was_read }).await
    }

    /// Before the slot is advanced beyond the message that has this position. Returns whether that has
    /// been stored, which it cannot be until the upgrade is finalized.
    pub async fn note_received(&self, message: Lsn) -> Flow<bool> {
        let Some(reader) = self.reader.clone().filter(|_| self.keeps_readers()) else {
            return Ok(false);
        };
        let reader = SlotReader { has_through: message, ..reader };
        let operation = Operation::NoteReceived(self.name.clone(), self.claimant(), reader);
        self.slots.run(operation).await.map(|()| true)
    }
}
