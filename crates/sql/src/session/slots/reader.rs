//! Who reads a slot, and what that consumer must have.
//!
//! A slot's acknowledgments were given by one consumer, and say nothing of another, or of the same one
//! after it has lost data. So every stream but a slot's first ends the permits of expiry, unless it shows
//! that it continues the last: by the same role and name, and by a start that follows each change which
//! has been acknowledged. A start at `0/0` shows nothing.

use serde::{Deserialize, Serialize};
use shardline_transaction::replication::ClusterVersion;
use shardline_value::Lsn;

use super::{HeldSlot, Slot};
use crate::Settings;
use crate::catalog::Oid;
use crate::execute::Flow;
use crate::session::rows::Operation;

/// Since cluster version 7.
#[derive(Deserialize, Serialize)]
pub struct SlotReader {
    role: Oid,
    application: String,
    /// That of the last message which it has acknowledged, or zero.
    pub(in crate::session) has_through: Lsn,
}

impl SlotReader {
    pub(in crate::session) fn is_continued_by(&self, next: &SlotReader, start: Lsn) -> bool {
        // A consumer may keep a commit's own LSN, which is one less than its message's.
        (self.role, &self.application) == (next.role, &next.application)
            && start.0.saturating_add(1) >= self.has_through.0
    }
}

impl HeldSlot<'_> {
    fn keeps_readers(&self) -> bool {
        self.slots.sessions.client.cluster_version() >= ClusterVersion::RELEASE_0_7
    }

    /// Before its stream sends anything. Takes the slot as it was before its claim.
    pub async fn note_reader(&self, before: &Slot, start: Lsn, settings: &Settings) -> Flow<()> {
        if before.last_read().is_some() && start == Lsn::default() {
            self.slots.end_permits(before.database).await?;
        }
        if !self.keeps_readers() {
            return Ok(());
        }
        let reader = SlotReader {
            role: settings.user().id,
            application: settings.get("application_name").into(),
            has_through: Lsn::default(),
        };
        let (slot, database) = (self.name.clone(), before.database);
        self.slots.run(Operation::NoteReader { slot, database, reader, start }).await
    }

    /// Before the slot is advanced beyond the message that has this position.
    pub async fn note_received(&self, message: Lsn) -> Flow<()> {
        if !self.keeps_readers() {
            return Ok(());
        }
        self.slots.run(Operation::NoteReceived(self.name.clone(), self.claimant(), message)).await
    }
}
