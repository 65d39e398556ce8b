//! What expiry stores beside the slots, and the changes of a slot that end its permits.
//!
//! Every change of a slot's row comes through [`Slots::swap`]. Unless that only moves the slot's
//! position or holder, it ends the permits of the slot's whole database (see `expiry::permission`).

use std::collections::BTreeSet;
use std::rc::Rc;

use shardline_fiber::guard;
use shardline_transaction::Catalog;
use shardline_value::{Lsn, Result, SqlError};

use super::{Slot, Slots};
use crate::catalog::{Oid, Schema};
use crate::execute::Flow;
use crate::expiry::{Pause, PauseEdit, Permissions, Permit};
use crate::session::Backend;
use crate::session::rows::Operation;
use crate::{error, feed};

/// Whether a slot has the same consumer after a change, and that one has missed nothing by it.
fn keeps_consumer(old: Option<&Slot>, new: Option<&Slot>) -> bool {
    let names = |slot: &Slot| slot.last_read().map(|it| BTreeSet::from_iter(it.to_vec()));
    match (old, new) {
        (None, _) => false,
        // It went with its session, perhaps long before its row is cleared away.
        (Some(old), None) => old.is_transient(),
        (Some(old), Some(new)) => {
            new.position.is_some()
                && old.is_lost == new.is_lost
                && (old.last_read().is_none() || names(old) == names(new))
        }
    }
}

impl Slots<'_> {
    /// Returns whether the slot was as expected, and so has been replaced.
    pub(crate) async fn swap(
        self,
        name: &str,
        old: Option<&Slot>,
        new: Option<Slot>,
    ) -> Flow<bool> {
        let is_plain = keeps_consumer(old, new.as_ref());
        let database = new.as_ref().or(old).map(|it| it.database).filter(|_| !is_plain);
        let (name, versions) = (name.into(), Box::new([old.cloned(), new]));
        let operation = match database {
            None => Operation::SwapSlot(name, versions),
            Some(database) => Operation::SwapSlotAndEndPermits(name, versions, database),
        };
        self.run(operation).await
    }

    pub(super) async fn end_permits(self, database: Oid) -> Flow<()> {
        self.run(Operation::EndPermits(database)).await
    }

    pub(crate) async fn pauses(self) -> Flow<Vec<Pause>> {
        self.run(Operation::PeekPauses).await
    }

    /// It takes no lock.
    pub(crate) async fn permissions(self) -> Flow<Permissions> {
        self.run(Operation::PeekPermissions).await
    }

    pub(crate) async fn edit_pauses(self, mut edits: Vec<PauseEdit>) -> Flow<()> {
        edits.retain(PauseEdit::has_tables);
        if edits.is_empty() { Ok(()) } else { self.run(Operation::EditPauses(edits)).await }
    }

    pub(crate) async fn edit_permits(self, given: Vec<Permit>, gone: Vec<Oid>) -> Flow<()> {
        if given.is_empty() && gone.is_empty() {
            return Ok(());
        }
        self.run(Operation::EditPermits { given, gone }).await
    }
}

impl Backend {
    /// For any query of a replication connection. A subscription lists its publications' tables as it
    /// is made or refreshed. It may then take over a slot or forget tables, and no slot shows that.
    pub async fn note_replication_query(&self, text: &str) -> Result<()> {
        if !text.contains("FROM pg_catalog.pg_publication_tables t") {
            return Ok(());
        }
        Ok(Slots::new(&self.sessions, None).end_permits(self.database).await?)
    }
}

/// For `pg_replication_slot_advance`. No consumer is sent the rows that it passes.
pub async fn before_skip(slots: Slots<'_>, slot: &Slot, end: Lsn) -> Flow<()> {
    let Some(position) = slot.position.filter(|&it| it < end) else { return Ok(()) };
    let schema = schema_of(slots, slot).await?;
    let tables = schema.tables.values().filter(|it| slot.may_deliver(&schema, it));
    let tables = BTreeSet::from_iter(tables.map(|it| it.id));
    if tables.is_empty() || feed::is_caught_up(&slots.sessions.client, position, end, &tables).await
    {
        return Ok(());
    }
    slots.end_permits(slot.database).await
}

/// Fails for a name that is new to a slot, and that no publication has now or had at its position. If
/// the slot recorded it, the name would pass for one that was renamed or dropped under its consumer.
pub async fn check_names(slots: Slots<'_>, slot: &Slot, names: &[String]) -> Flow<()> {
    let read = slot.last_read().unwrap_or_default();
    let mut unknown = Vec::from_iter(names.iter().filter(|it| !read.contains(it)));
    if unknown.is_empty() {
        return Ok(());
    }
    let schema = schema_of(slots, slot).await?;
    unknown.retain(|it| schema.find_publication(it).is_none());
    let may_have_been =
        |name: &&String| slot.last_read().is_none() || schema.knows_publication(name);
    if !unknown.is_empty() && unknown.iter().all(may_have_been) {
        let (client, start) =
            (&slots.sessions.client, feed::timestamp_before(slot.position.unwrap_or_default()));
        let history =
            feed::History::at(client, &*catalog(slots).await?, slot.database, start).await?;
        let then = guard(|| history.database()).map_err(SqlError::from)??;
        unknown.retain(|it| then.schema.find_publication(it).is_none());
    }
    Ok(unknown.iter().try_for_each(|it| schema.publication_named(it).map(drop))?)
}

async fn catalog(slots: Slots<'_>) -> Result<Rc<Catalog>> {
    let catalog = slots.sessions.client.fresh_catalog().await;
    catalog.map_err(|_| error!(SERIALIZATION_FAILURE, "could not read the schema"))
}

pub(super) async fn schema_of(slots: Slots<'_>, slot: &Slot) -> Flow<Schema> {
    let catalog = catalog(slots).await?;
    Ok(guard(|| Schema::load(&catalog.rows, slot.database)).map_err(SqlError::from)??)
}
