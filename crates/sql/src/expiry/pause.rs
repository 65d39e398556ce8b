//! Pauses of expiry, for tables that may have the only copy of rows that a consumer was meant to get.
//!
//! A slot holds expiry back only while it exists, and only for changes. A pause covers the rest:
//! what is written while a table has no slot, and what a first copy has yet to read. Pauses are rows
//! beside the slots, so one transaction can drop a slot and leave a pause in its place.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use shardline_transaction::replication::ClusterVersion;
use shardline_value::SqlError;

use super::upgrade;
use crate::catalog::{Oid, Published, Schema, Table};
use crate::execute::{Flow, Run};
use crate::session::{Slot, Slots};
use crate::{bail, error};

/// How many causes of one table's pause `shardline_expiry` gives.
const MOST_REASONS: usize = 8;
pub const RESUME: &str = "once its consumers have every row, call shardline_resume_expiry";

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
    /// This slot was dropped before it had delivered every change, or was advanced past some.
    Undelivered(String),
    /// This slot was made with a snapshot to copy from. It ends when a slot of that name is read.
    Copying(String),
    /// The consumer of this slot, which is a subscription's main one or a plain one, has yet to copy the tables.
    Uncopied(String),
    /// This publication may not have sent some of the tables' rows, and no copy is seen to mend that.
    Republished(String),
    /// By `shardline_pause_expiry`.
    Requested,
    /// The tables left this publication, or it was dropped, while it had a slot.
    Unpublished(String),
    /// As `Uncopied`, for tables that were empty when this main slot was made. Only 0.4 writes it.
    Deferred(String),
    /// This slot had been read, and was dropped when it had caught up.
    Dropped(String),
    /// This is a subscription's main slot. It lists the tables that it does *not* pause: any other that
    /// comes into its publications waits for the subscriber's `REFRESH`.
    Subscribed(String),
    /// A subscription was made or refreshed since this slot was last started, and so may have been given
    /// it. This pauses nothing. See also [`Pause::plain_reader`].
    Offered(String),
    /// An archive's publication has no slot. It lists the tables that it does *not* pause.
    Slotless,
}

/// Since cluster version 4.
#[derive(Deserialize, Serialize)]
pub enum PauseEdit {
    /// Adds these tables to those that are paused for the cause.
    Add(Pause),
    /// Takes them away.
    Remove(Pause),
}

impl PauseEdit {
    /// One that has none would only wait for whoever else is editing its cause.
    pub fn has_tables(&self) -> bool {
        let (PauseEdit::Add(pause) | PauseEdit::Remove(pause)) = self;
        !pause.tables.is_empty()
    }
}

impl Pause {
    /// Of the tables that pass a test.
    pub fn of(schema: &Schema, cause: PauseCause, test: impl Fn(&Table) -> bool) -> Pause {
        let tables = schema.tables.values().filter(|it| test(it)).map(|it| it.id).collect();
        Pause { database: schema.database, cause, tables }
    }

    /// One that is kept though it has no tables, since it also lists its database.
    pub fn marker(database: Oid, cause: PauseCause) -> Pause {
        Pause { database, cause, tables: [database].into() }
    }

    /// Says that a slot's consumer is no subscription, and so skips no table's changes. No slot can have
    /// the name that it is stored under, so 0.4 keeps it and takes no notice of it.
    pub fn plain_reader(slot: &Slot) -> Pause {
        Pause::marker(slot.database, PauseCause::Offered(format!("{} (plain)", slot.name)))
    }

    /// Says, in the same way, that a subscription of this name has read it.
    pub fn read_by(slot: &Slot, name: &str) -> Pause {
        Pause::marker(slot.database, PauseCause::Offered(format!("{} (for {name})", slot.name)))
    }

    /// Whether it is one of those two.
    pub fn describes(&self, slot: &Slot) -> bool {
        let PauseCause::Offered(text) = &self.cause else { return false };
        self.database == slot.database && text.split_once(' ').is_some_and(|it| it.0 == slot.name)
    }

    pub fn find<'a>(all: &'a [Pause], database: Oid, cause: &PauseCause) -> Option<&'a Pause> {
        all.iter().find(|it| it.database == database && it.cause == *cause)
    }

    pub(super) fn covers(&self, schema: &Schema, table: &Table) -> bool {
        self.applies_in(schema) && schema.ancestry(table).any(|it| self.tables.contains(&it.id))
    }

    fn applies_in(&self, schema: &Schema) -> bool {
        use PauseCause::{Offered, Slotless, Subscribed};
        self.database == schema.database
            && !matches!(self.cause, Offered(_) | Slotless | Subscribed(_))
    }
}

/// Why a table is paused, if it is.
pub fn why_paused(
    schema: &Schema,
    table: &Table,
    slots: &[Slot],
    pauses: &[Pause],
    version: ClusterVersion,
) -> Option<SqlError> {
    let stored = pauses.iter().filter(|it| it.covers(schema, table)).map(|it| it.cause.clone());
    // A resume ends them all, so one must not hide another.
    let all = stored.chain(implied_causes(schema, table, slots, pauses));
    let mut reasons = Vec::from_iter(all.take(MOST_REASONS).map(|it| it.reason()));
    reasons.dedup();
    if upgrade::awaits_resume(schema, table, pauses, version) {
        reasons.push(format!("{}; {RESUME}", upgrade::REASON));
    }
    (!reasons.is_empty()).then(|| paused(table, &reasons.join(". Also, ")))
}

fn paused(table: &Table, why: &str) -> SqlError {
    error!(OBJECT_NOT_IN_PREREQUISITE_STATE, "expiry of table \"{}\" is paused: {why}", table.name)
}

/// Those that follow from the table's publications, unless their rows exempt it.
fn implied_causes(
    schema: &Schema,
    table: &Table,
    slots: &[Slot],
    pauses: &[Pause],
) -> Vec<PauseCause> {
    let mut causes = Vec::new();
    for Published { publication, shown_as, .. } in schema.publications_of(table) {
        let is_exempt = |cause: &PauseCause| {
            let exempt = &Pause::find(pauses, schema.database, cause)?.tables;
            Some(exempt.contains(&table.id) || exempt.contains(&shown_as.id))
        };
        let readers = || slots.iter().filter(|it| it.may_follow(schema, &publication.name));
        if publication.is_archive() && readers().next().is_none() {
            causes.extend(Some(PauseCause::Slotless).filter(|it| is_exempt(it) != Some(true)));
        }
        let subscriptions = readers().filter(|it| it.may_be_subscribed(pauses));
        let subscriptions = subscriptions.map(|it| PauseCause::Subscribed(it.name.clone()));
        causes.extend(subscriptions.filter(|it| is_exempt(it) != Some(true)));
    }
    causes
}

impl PauseCause {
    /// For `shardline_expiry`.
    pub fn explain(&self, table: &Table) -> SqlError {
        paused(table, &self.reason())
    }

    fn reason(&self) -> String {
        match self {
            PauseCause::Lost(slot) => format!("replication slot \"{slot}\" was lost; {RESUME}"),
            PauseCause::Undelivered(slot) => {
                format!(
                    "replication slot \"{slot}\" was dropped with undelivered changes, or advanced past them; {RESUME}"
                )
            }
            PauseCause::Copying(slot) => format!(
                "the first copy through replication slot \"{slot}\" has not finished; \
                 if it has been given up, call shardline_resume_expiry"
            ),
            PauseCause::Dropped(slot) => {
                format!("replication slot \"{slot}\" was dropped; {RESUME}")
            }
            PauseCause::Slotless => format!("an archive's publication of it has no slot; {RESUME}"),
            PauseCause::Uncopied(slot)
            | PauseCause::Deferred(slot)
            | PauseCause::Subscribed(slot)
            | PauseCause::Offered(slot) => format!(
                "the consumer of replication slot \"{slot}\" has not copied it; \
                 if it needs no copy, call shardline_resume_expiry"
            ),
            PauseCause::Unpublished(name) => {
                format!(
                    "publication \"{name}\" was dropped, or lost it, while it had a slot; {RESUME}"
                )
            }
            PauseCause::Republished(name) => {
                format!(
                    "it was out of publication \"{name}\" for a time, is now sent in another way, \
                     or got values from ALTER TABLE that were not sent; {RESUME}"
                )
            }
            PauseCause::Requested => {
                format!("an operator or a restore called shardline_pause_expiry; {RESUME}")
            }
        }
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
    }
    run.audit_change_of(table.id)?;
    if is_paused {
        let pause = Pause::of(schema, PauseCause::Requested, |it| it.id == table.id);
        return slots.edit_pauses(vec![PauseEdit::Add(pause)]).await;
    }
    let above = schema.ancestry(table).map(|it| it.id);
    let (resumed, mut edits) = (BTreeSet::from_iter(above.chain(schema.family(table.id))), vec![]);
    let (all, pauses) = slots.list_with_pauses().await?;
    let version = run.txn.cluster_version();
    for id in schema.family(table.id) {
        let exempt = |cause| Pause { database: schema.database, cause, tables: [id].into() };
        let member = schema.table(id)?;
        let mut causes = implied_causes(schema, member, &all, &pauses);
        if upgrade::awaits_resume(schema, member, &pauses, version) {
            causes.push(upgrade::resumed_at(version));
        }
        edits.extend(causes.into_iter().map(exempt).map(PauseEdit::Add));
    }
    edits.extend(
        pauses.iter().flat_map(|it| without_uncopied_root(schema, table, it, &pauses)).flatten(),
    );
    for pause in pauses {
        if pause.applies_in(schema) && !pause.tables.is_disjoint(&resumed) {
            // The other partitions of the tables above it stay paused.
            let stays = |it: &Table| pause.covers(schema, it) && !resumed.contains(&it.id);
            edits.push(PauseEdit::Add(Pause::of(schema, pause.cause.clone(), stays)));
            edits.push(PauseEdit::Remove(Pause { tables: resumed.clone(), ..pause }));
        }
    }
    slots.edit_pauses(edits).await
}

/// For the resume of a partition whose root a subscription has yet to copy. The root loses its pause,
/// and must not then count as copied for later partitions.
fn without_uncopied_root(
    schema: &Schema,
    table: &Table,
    pause: &Pause,
    pauses: &[Pause],
) -> Option<[PauseEdit; 2]> {
    let (PauseCause::Uncopied(slot) | PauseCause::Deferred(slot)) = &pause.cause else {
        return None;
    };
    let known = Pause::find(pauses, schema.database, &PauseCause::Subscribed(slot.clone()))?;
    let above = BTreeSet::from_iter(schema.ancestry(table).skip(1).map(|it| it.id));
    pause.covers(schema, table).then(|| {
        let [roots, own] = [&above & &pause.tables, BTreeSet::from_iter(schema.family(table.id))]
            .map(|tables| Pause { tables, ..known.clone() });
        [PauseEdit::Remove(roots), PauseEdit::Add(own)]
    })
}

/// For an expiry that a restore sets. A backup from before version 4 does not say which tables had slots.
pub async fn pause_restored(run: &Run, schema: &Schema) -> Flow<()> {
    if !run.is_restoring() {
        return Ok(());
    }
    let before = run.database();
    let had_expiry = |id| before.schema.tables.get(id).is_some_and(|it| it.expiry.is_some());
    let expiring = schema.tables.values().filter(|it| it.expiry.is_some() && !had_expiry(&it.id));
    let reached = expiring.flat_map(|it| schema.cascades_from(it));
    let tables = BTreeSet::from_iter(reached.filter(|it| schema.is_published(it)).map(|it| it.id));
    let pause = Pause { database: schema.database, cause: PauseCause::Requested, tables };
    let edit = (!pause.tables.is_empty()).then_some(PauseEdit::Add(pause));
    store(run, Vec::from_iter(edit)).await
}

pub(super) async fn store(run: &Run, edits: Vec<PauseEdit>) -> Flow<()> {
    if edits.is_empty() {
        return Ok(());
    }
    Slots::new(&run.sessions()?, Some(&run.txn)).edit_pauses(edits).await
}

/// The tables that a restore must pause: it brings back no slot, and so nothing else would keep their
/// undelivered rows.
pub async fn held_tables(run: &Run) -> Flow<Vec<Oid>> {
    let database = run.database();
    let schema = &database.schema;
    let is_needed = schema.tables.values().any(|it| it.expiry.is_some());
    let Some(sessions) = run.engine.sessions().filter(|_| is_needed) else {
        return Ok(Vec::new());
    };
    let (slots, pauses) = Slots::new(&sessions, None).list_with_pauses().await?;
    let is_held = |table: &&Table| {
        pauses.iter().any(|it| it.covers(schema, table))
            || upgrade::awaits_resume(schema, table, &pauses, run.txn.cluster_version())
            || slots.iter().any(|it| !it.is_transient() && it.may_deliver(schema, table))
    };
    let leaves = schema.tables.values().filter(|it| it.partitioning.is_none());
    Ok(leaves.filter(is_held).map(|it| it.id).collect())
}
