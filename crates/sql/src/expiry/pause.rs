//! Pauses of expiry, for tables that may have the only copy of rows that a consumer was meant to get.
//!
//! A slot holds expiry back only while it exists, and only for changes. A pause covers the rest: what
//! a dropped slot never delivered, and what a first copy has yet to read. Pauses are rows beside the
//! slots, so one transaction can drop a slot and leave a pause in its place.

use std::collections::BTreeSet;
use std::rc::Rc;

use serde::{Deserialize, Serialize};
use shardline_transaction::replication::ClusterVersion;
use shardline_value::SqlError;

use crate::catalog::{Oid, Publication, Schema, Table};
use crate::execute::{Flow, Run};
use crate::session::Slots;
use crate::{Sessions, bail, error, refuse};

/// A database has at most one for each cause. Since cluster version 4.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Pause {
    pub database: Oid,
    pub cause: PauseCause,
    /// A partitioned table stands for all its partitions, later ones too.
    pub tables: BTreeSet<Oid>,
}

/// Since cluster version 4.
#[derive(Clone, Debug, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
pub enum PauseCause {
    /// This slot has been invalidated.
    Lost(String),
    /// This slot was dropped before it had delivered every change.
    Undelivered(String),
    /// This slot was made with a snapshot to copy from. It ends when a slot of that name is read.
    Copying(String),
    /// The subscription with this main slot has yet to copy the tables.
    Uncopied(String),
    /// The tables have come back into this publication.
    Republished(String),
    /// By `shardline_pause_expiry`.
    Requested,
    /// This publication of an archive was dropped while it had a slot.
    Unpublished(String),
    /// The tables were empty when a subscription made this main slot. They are not paused yet, since it
    /// may never copy: they become `Uncopied` once it is seen to.
    Deferred(String),
}

/// Since cluster version 4.
#[derive(Deserialize, Serialize)]
pub enum PauseEdit {
    /// Adds these tables to those that are paused for the cause.
    Add(Pause),
    /// Takes them away.
    Remove(Pause),
}

impl Pause {
    /// Of the tables that pass a test.
    pub fn of(schema: &Schema, cause: PauseCause, test: impl Fn(&Table) -> bool) -> Pause {
        let tables = schema.tables.values().filter(|it| test(it)).map(|it| it.id).collect();
        Pause { database: schema.database, cause, tables }
    }

    pub fn covers(&self, schema: &Schema, table: &Table) -> bool {
        self.applies_in(schema) && schema.ancestry(table).any(|it| self.tables.contains(&it.id))
    }

    fn applies_in(&self, schema: &Schema) -> bool {
        self.database == schema.database && !matches!(self.cause, PauseCause::Deferred(_))
    }
}

impl PauseCause {
    /// For `shardline_expiry`.
    pub fn explain(&self, table: &Table) -> SqlError {
        const RESUME: &str = "once its consumers have every row, call shardline_resume_expiry";
        let why = match self {
            PauseCause::Lost(slot) => format!("replication slot \"{slot}\" was lost; {RESUME}"),
            PauseCause::Undelivered(slot) => {
                format!(
                    "replication slot \"{slot}\" was dropped with undelivered changes; {RESUME}"
                )
            }
            PauseCause::Copying(slot) => format!(
                "the first copy through replication slot \"{slot}\" has not finished; \
                 if it has been given up, call shardline_resume_expiry"
            ),
            PauseCause::Uncopied(slot) | PauseCause::Deferred(slot) => format!(
                "the subscription of replication slot \"{slot}\" has not copied it; \
                 if it needs no copy, call shardline_resume_expiry"
            ),
            PauseCause::Unpublished(name) => {
                format!("publication \"{name}\" was dropped while it had a slot; {RESUME}")
            }
            PauseCause::Republished(name) => {
                format!(
                    "slots were sent nothing while it was out of publication \"{name}\"; {RESUME}"
                )
            }
            PauseCause::Requested => {
                format!("an operator or a restore called shardline_pause_expiry; {RESUME}")
            }
        };
        error!(
            OBJECT_NOT_IN_PREREQUISITE_STATE,
            "expiry of table \"{}\" is paused: {why}", table.name
        )
    }
}

/// `shardline_pause_expiry` and `shardline_resume_expiry`, for a table and its partitions.
pub async fn set_paused(run: &Run, table: Oid, is_paused: bool) -> Flow<()> {
    let (database, sessions) = (run.database(), run.sessions()?);
    let (schema, slots) = (&database.schema, Slots::new(&sessions, Some(&run.txn)));
    let table = schema.table(table)?;
    run.check_writable("a change of expiry")?;
    if !schema.access.has_rights_of(run.current_role(), schema.owner_of(table.id)) {
        bail!(INSUFFICIENT_PRIVILEGE, "must be owner of table {}", table.name);
    } else if run.txn.cluster_version() < ClusterVersion::RELEASE_0_4 {
        refuse!("pausing or resuming expiry before the upgrade is finalized");
    }
    if is_paused {
        let pause = Pause::of(schema, PauseCause::Requested, |it| it.id == table.id);
        return slots.edit_pauses(vec![PauseEdit::Add(pause)]).await;
    }
    let above = schema.ancestry(table).map(|it| it.id);
    let (resumed, mut edits) = (BTreeSet::from_iter(above.chain(schema.family(table.id))), vec![]);
    for pause in slots.pauses().await? {
        if pause.applies_in(schema) && !pause.tables.is_disjoint(&resumed) {
            // The other partitions of the tables above it stay paused.
            let stays = |it: &Table| pause.covers(schema, it) && !resumed.contains(&it.id);
            edits.push(PauseEdit::Add(Pause::of(schema, pause.cause.clone(), stays)));
            edits.push(PauseEdit::Remove(Pause { tables: resumed.clone(), ..pause }));
        }
    }
    slots.edit_pauses(edits).await
}

/// For a change of schema. A slot goes on through the time that a table was out of its publication,
/// so its position would pass for the delivery of the rows that were written then.
pub async fn pause_republished(run: &Run, schema: &Schema) -> Flow<()> {
    let before = run.database();
    let returned = Vec::from_iter(before.schema.feed.departures.keys().filter_map(|(id, name)| {
        let (table, publication) = (schema.tables.get(id)?, schema.find_publication(name)?);
        schema.published_by(publication, table)?;
        let was_in =
            |old| before.schema.publications_of(old).any(|it| it.publication.id == publication.id);
        (!before.schema.tables.get(id).is_some_and(was_in)).then_some((table, name))
    }));
    let Some(sessions) = sessions_with_pauses(run).filter(|_| !returned.is_empty()) else {
        return Ok(());
    };
    let committed = run.engine.database(&run.txn.committed_catalog(), schema.database)?;
    let (slots, pauses) = Slots::new(&sessions, None).list_with_pauses().await?;
    let mut edits = Vec::new();
    for (table, name) in returned {
        // One that leaves and comes back in a single transaction misses nothing.
        let is_in =
            |old| committed.schema.publications_of(old).any(|it| it.publication.name == *name);
        let pause = |cause| Pause { database: schema.database, cause, tables: [table.id].into() };
        if committed.schema.tables.get(&table.id).is_none_or(is_in) {
            edits.push(PauseEdit::Remove(pause(PauseCause::Unpublished(name.clone()))));
        } else if slots.iter().any(|slot| !slot.is_transient() && slot.may_read(schema, table))
            || pauses.iter().any(|it| {
                it.cause == PauseCause::Unpublished(name.clone()) && it.covers(schema, table)
            })
        {
            edits.push(PauseEdit::Add(pause(PauseCause::Republished(name.clone()))));
        }
    }
    Slots::new(&sessions, Some(&run.txn)).edit_pauses(edits).await
}

/// For a change of schema. The slots of a dropped publication go on, and acknowledge what they are not sent.
pub async fn pause_unpublished(run: &Run, schema: &Schema) -> Flow<()> {
    let database = run.database();
    let before = &database.schema;
    let archives = before.feed.publications.values().filter(|it| it.is_archive());
    let dropped =
        Vec::from_iter(archives.filter(|it| !schema.feed.publications.contains_key(&it.id)));
    let Some(sessions) = sessions_with_pauses(run).filter(|_| !dropped.is_empty()) else {
        return Ok(());
    };
    let slots = Slots::new(&sessions, None).list().await?;
    let is_read = |publication: &&Publication| {
        slots.iter().any(|it| !it.is_transient() && it.may_follow(before, &publication.name))
    };
    let edits = dropped.into_iter().filter(is_read).map(|publication| {
        let cause = PauseCause::Unpublished(publication.name.clone());
        PauseEdit::Add(Pause::of(before, cause, |it| {
            before.published_by(publication, it).is_some()
        }))
    });
    Slots::new(&sessions, Some(&run.txn)).edit_pauses(edits.collect()).await
}

fn sessions_with_pauses(run: &Run) -> Option<Rc<Sessions>> {
    run.engine.sessions().filter(|_| run.txn.cluster_version() >= ClusterVersion::RELEASE_0_4)
}

/// The tables that a restore must pause: it brings back no slot, and so nothing else would keep their
/// undelivered rows.
pub async fn held_tables(run: &Run) -> Flow<Vec<Oid>> {
    let database = run.database();
    let schema = &database.schema;
    let is_needed = schema.tables.values().any(|it| it.expiry.is_some());
    let Some(sessions) = sessions_with_pauses(run).filter(|_| is_needed) else {
        return Ok(Vec::new());
    };
    let (slots, pauses) = Slots::new(&sessions, None).list_with_pauses().await?;
    let is_held = |table: &&Table| {
        pauses.iter().any(|it| it.covers(schema, table))
            || slots.iter().any(|it| !it.is_transient() && it.may_deliver(schema, table))
    };
    let leaves = schema.tables.values().filter(|it| it.partitioning.is_none());
    Ok(leaves.filter(is_held).map(|it| it.id).collect())
}
