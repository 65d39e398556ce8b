//! The owner's permission to expire the rows of a table that is or was published.
//!
//! An acknowledgment does not show that a consumer has a row: one that applied it, skipped it or
//! later lost it sends the same bytes. So only the owner can say that acknowledgments count.
//!
//! A [`Permit`] holds a digest of the cluster, of how the table is sent, and of the latest changes of
//! the database's slots. It is valid while that digest is the present one. None of the three ever
//! returns to an earlier value, so nothing has to revoke a permit, and no change is judged harmless.
//! Each transaction that deletes expired rows compares the digest (`execute::write::delivery`).
//!
//! Before cluster version 6 no permit can be given. Nodes of 0.5 know none and go by pauses alone,
//! so every published table is kept paused for them.

use std::collections::BTreeSet;
use std::rc::Rc;

use serde::{Deserialize, Serialize};
use shardline_fiber::guard;
use shardline_transaction::Client;
use shardline_value::{Result, SqlError};
use xxhash_rust::xxh3::xxh3_128;

use super::pause::{Pause, PauseEdit, is_paused};
use crate::access::DATABASE_ID;
use crate::catalog::{Oid, Schema, Table};
use crate::execute::{Flow, Run};
use crate::session::{Slot, Slots};
use crate::settings::{AS_EXPIRY, MAX_SIZE, RESTORING, SNAPSHOT_TABLES};
use crate::{Sessions, SqlEngine, bail, error, job};

/// Since cluster version 6.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Permit {
    pub database: Oid,
    pub table: Oid,
    digest: u128,
}

/// A database's latest change of who reads its slots. Changes that overlap leave one each, so that
/// none waits for another. Since cluster version 6.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct SlotChange {
    pub database: Oid,
    /// By the system partition's logical clock, which never goes back.
    pub time: u64,
}

/// All that decides which tables may expire, besides the schema. Since cluster version 6.
#[derive(Default, Deserialize, Serialize)]
pub struct Permissions {
    /// Each position is as far as the slot's consumer is known to lack nothing.
    pub slots: Vec<Slot>,
    pub pauses: Vec<Pause>,
    pub permits: Vec<Permit>,
    pub slot_changes: Vec<SlotChange>,
}

/// For a parameter that is being set. If [`AS_EXPIRY`] were ignored, an archive would be sent plain
/// deletes. So a misspelt name is refused.
pub fn check_as_expiry(parameter: &str) -> Result<()> {
    let is = |name: &str| parameter.eq_ignore_ascii_case(name);
    let is_ours =
        parameter.split_once('.').is_some_and(|it| it.0.eq_ignore_ascii_case("shardline"));
    if is_ours && ![AS_EXPIRY, MAX_SIZE, RESTORING, SNAPSHOT_TABLES].into_iter().any(is) {
        return Err(error!(INVALID_NAME, "invalid configuration parameter name \"{parameter}\"")
            .with_detail("\"shardline\" is a reserved prefix."));
    }
    Ok(())
}

impl Permissions {
    /// Why no row of a table may be deleted by expiry, if so.
    pub fn why_paused(&self, client: &Client, schema: &Schema, table: &Table) -> Option<SqlError> {
        let is_published = schema.has_been_published(table);
        let lost = self.slots.iter().find(|it| it.is_lost && it.may_deliver(schema, table));
        let permit = self.permits.iter().find(|it| it.table == table.id);
        let reason = match (lost, permit) {
            // Its rows are in its partitions, each of which has a permit of its own.
            _ if table.partitioning.is_some() => return None,
            (Some(slot), _) => format!("replication slot \"{}\" was lost and must be dropped", slot.name),
            (_, None) if is_published => "it is or was published, and its owner has not allowed expiry".into(),
            _ if is_paused(&self.pauses, schema, table) => {
                "it was restored or paused by hand, or an earlier release paused it".into()
            }
            (_, Some(permit)) if permit.digest != self.digest(client, schema, table) => {
                "the table, its publications or the database's slots have changed, or the cluster was restored or promoted, since its owner allowed expiry".into()
            }
            (None, _) => return None,
        };
        let condition = if is_published { "once its consumers have every row" } else { "to go on" };
        Some(error!(
            OBJECT_NOT_IN_PREREQUISITE_STATE,
            "expiry of table \"{}\" is paused: {reason}; {condition}, call shardline_resume_expiry",
            table.name
        ))
    }

    pub fn paused_unpublished<'a>(&'a self, schema: &'a Schema) -> impl Iterator<Item = Oid> + 'a {
        let paused = schema.tables.values().filter(|table| {
            is_paused(&self.pauses, schema, table) && !schema.has_been_published(table)
        });
        paused.map(|it| it.id)
    }

    fn digest(&self, client: &Client, schema: &Schema, table: &Table) -> u128 {
        let changes = self.slot_changes.iter().filter(|it| it.database == schema.database);
        // Releases before 0.5 recorded no rename. A stream that names such a publication leaves it
        // when another takes the name, and no table's definition shows that.
        let slots = self.slots.iter().filter(|it| it.database == schema.database);
        let names = slots.filter_map(Slot::last_read).flatten();
        let unknown = BTreeSet::from_iter(names.filter(|it| !schema.knows_publication(it)));
        let slots = (Vec::from_iter(changes), unknown);
        xxh3_128(&job::encode(&(client.cluster_id(), schema.sending_fingerprint(table), slots)))
    }
}

/// `shardline_pause_expiry` and `shardline_resume_expiry`, for a table and its partitions.
pub async fn set_paused(run: &Run, table: Oid, is_pause: bool) -> Flow<()> {
    let (database, sessions, client) = (run.database(), run.sessions()?, run.txn.client());
    let (schema, slots) = (&database.schema, Slots::new(&sessions, Some(&run.txn)));
    let table = schema.table(table)?;
    run.check_writable("a change of expiry")?;
    let require_owner = |table: &Table| -> Result<()> {
        if !schema.access.has_rights_of(run.current_role(), schema.owner_of(table.id)) {
            bail!(INSUFFICIENT_PRIVILEGE, "must be owner of table {}", table.name);
        }
        Ok(())
    };
    require_owner(table)?;
    run.audit_change_of(table.id)?;
    let family = BTreeSet::from_iter(schema.family(table.id));
    // An order replaces the earlier resumes of the table's partitions.
    let replaced = PauseEdit::Remove(Pause::resumed(schema, family.iter().copied()));
    if is_pause {
        let pause = PauseEdit::Add(Pause::requested(schema, |it| it.id == table.id));
        return slots.edit_pauses(vec![pause, replaced]).await;
    }
    let published =
        Vec::from_iter(schema.leaves(table.id).filter(|it| schema.has_been_published(it)));
    let now = slots.permissions().await?;
    let mut edits = Vec::new();
    for pause in now.pauses.iter().filter(|it| it.database == schema.database) {
        let tables = BTreeSet::from_iter(family.iter().copied().filter(|&it| pause.lists(it)));
        // A partition may have another owner, whose pause or permission this is to end or give.
        tables.iter().try_for_each(|&it| require_owner(schema.table(it)?))?;
        edits.push(PauseEdit::Remove(Pause { tables, ..pause.clone() }));
    }
    published.iter().try_for_each(|it| require_owner(it))?;
    edits.push(replaced);
    if schema.ancestry(table).nth(1).is_some_and(|it| is_paused(&now.pauses, schema, it)) {
        edits.push(PauseEdit::Add(Pause::resumed(schema, [table.id])));
    }
    slots.edit_pauses(edits).await?;
    let permit = |it: &Table| Permit {
        database: schema.database,
        table: it.id,
        digest: now.digest(&client, schema, it),
    };
    slots.edit_permits(published.into_iter().map(permit).collect(), Vec::new()).await
}

/// Also those without an expiry: the pause holds for one that they or their later partitions get.
pub async fn paused_tables(run: &Run) -> Flow<BTreeSet<Oid>> {
    let Some(sessions) = run.engine.sessions() else { return Ok(BTreeSet::new()) };
    let (pauses, database) = (Slots::new(&sessions, None).pauses().await?, run.database());
    let tables = database.schema.tables.values();
    Ok(tables.filter(|it| is_paused(&pauses, &database.schema, it)).map(|it| it.id).collect())
}

/// The tables that a restore must pause. It may have been made for the very rows that have expired.
pub async fn held_tables(run: &Run) -> Flow<Vec<Oid>> {
    let (mut held, database) = (paused_tables(run).await?, run.database());
    let schema = &database.schema;
    if schema.tables.values().any(|it| it.expiry.is_some()) {
        let leaves = schema.tables.values().filter(|it| it.partitioning.is_none());
        let at_risk = leaves.filter(|it| it.expiry.is_some() || schema.has_been_published(it));
        held.extend(at_risk.map(|it| it.id));
    }
    Ok(Vec::from_iter(held))
}

/// Removes what is stored about tables and databases that are gone.
pub async fn tidy_permissions(
    engine: &SqlEngine,
    client: &Client,
    sessions: &Rc<Sessions>,
) -> Result<()> {
    let (slots, catalog) = (Slots::new(sessions, None), client.catalog());
    let stored = slots.permissions().await?;
    let first = guard(|| engine.database(&catalog, DATABASE_ID))??;
    let databases = &first.schema.access.databases;
    let is_gone = |database: Oid, id: Oid| -> Result<bool> {
        Ok(if first.schema.is_newer(database) || first.schema.is_newer(id) {
            false
        } else if databases.values().any(|&it| it == database) {
            let own = guard(|| engine.database(&catalog, database))??;
            id != database && !own.schema.tables.contains_key(&id)
        } else {
            true
        })
    };
    let (mut edits, mut gone) = (Vec::new(), Vec::new());
    for pause in &stored.pauses {
        let mut tables = BTreeSet::new();
        for &id in &pause.tables {
            if is_gone(pause.database, id)? || pause.cause.is_note() {
                tables.insert(id);
            }
        }
        edits.push(PauseEdit::Remove(Pause { tables, ..pause.clone() }));
    }
    let permitted = stored.permits.iter().map(|it| (it.database, it.table));
    for (database, id) in
        permitted.chain(stored.slot_changes.iter().map(|it| (it.database, it.database)))
    {
        gone.extend(is_gone(database, id)?.then_some(id));
    }
    slots.edit_pauses(edits).await?;
    Ok(slots.edit_permits(Vec::new(), gone).await?)
}
