//! Pauses of expiry, which stop a table's sweeps until its owner resumes it.
//!
//! `shardline_pause_expiry` and restores leave them. They are rows beside the slots, in the format
//! that releases 0.4 and 0.5 wrote for many other causes. Those still hold until a resume.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::catalog::{Oid, Schema, Table};
use crate::execute::{Flow, Run};
use crate::session::Slots;

/// A database has at most one for each cause. Since cluster version 4.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Pause {
    pub database: Oid,
    pub cause: PauseCause,
    /// A partitioned table stands for all its partitions, later ones too.
    pub tables: BTreeSet<Oid>,
}

/// Only `Requested` and `Resumed` are still written. The others name a slot or a publication. Since cluster version 4.
#[derive(Clone, Debug, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
pub enum PauseCause {
    Lost(String),
    Undelivered(String),
    Copying(String),
    Uncopied(String),
    Republished(String),
    Requested,
    Unpublished(String),
    Deferred(String),
    Dropped(String),
    Subscribed(String),
    Offered(String),
    Slotless,
    /// Not a pause: these partitions were resumed beneath a paused table. Since cluster version 6.
    Resumed,
}

impl PauseCause {
    /// Whether an earlier release kept a note under it, which pauses none of the tables that it lists.
    pub(super) fn is_note(&self) -> bool {
        matches!(self, PauseCause::Subscribed(_) | PauseCause::Offered(_) | PauseCause::Slotless)
    }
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
    pub fn requested(schema: &Schema, test: impl Fn(&Table) -> bool) -> Pause {
        let tables = schema.tables.values().filter(|it| test(it)).map(|it| it.id).collect();
        Pause { database: schema.database, cause: PauseCause::Requested, tables }
    }

    /// Whether it pauses a table, unless that or a table between the two has been resumed.
    pub(super) fn lists(&self, table: Oid) -> bool {
        self.cause != PauseCause::Resumed && !self.cause.is_note() && self.tables.contains(&table)
    }

    pub(super) fn resumed(schema: &Schema, tables: impl IntoIterator<Item = Oid>) -> Pause {
        let tables = tables.into_iter().collect();
        Pause { database: schema.database, cause: PauseCause::Resumed, tables }
    }
}

/// The order that is nearest to a table holds: its own, or else its parent's, and so on.
pub(super) fn is_paused<'a>(
    pauses: impl IntoIterator<Item = &'a Pause, IntoIter: Clone>,
    schema: &Schema,
    table: &Table,
) -> bool {
    let own = pauses.into_iter().filter(|it| it.database == schema.database);
    let order_for = |table: &Table| {
        let is_resumed =
            |it: &Pause| it.cause == PauseCause::Resumed && it.tables.contains(&table.id);
        let is_listed = own.clone().any(|it| it.lists(table.id));
        (is_listed || own.clone().any(is_resumed)).then_some(is_listed)
    };
    schema.ancestry(table).find_map(order_for).unwrap_or(false)
}

/// For a change of schema that is about to be saved.
pub async fn end_permits(run: &Run, schema: &mut Schema) -> Flow<()> {
    let before = &run.database().schema;
    let mut tables = BTreeSet::new();
    schema.raise_sending_versions(before);
    // A backup from an earlier release does not pause every table that expires.
    if run.is_restoring() {
        let had_expiry = |id| before.tables.get(&id).is_some_and(|it| it.expiry.is_some());
        tables.extend(
            Pause::requested(schema, |it| it.expiry.is_some() && !had_expiry(it.id)).tables,
        );
    }
    let Some(sessions) = run.engine.sessions() else { return Ok(()) };
    let slots = Slots::new(&sessions, Some(&run.txn));
    // A partition that is detached keeps the pause that it had through its parent. One that is attached
    // comes under its new parent's.
    let (mut stored, mut attached) = (None, Vec::new());
    for id in schema.tables.unshared_with(&before.tables) {
        if let (Some(old), Some(new)) = (before.tables.get(&id), schema.tables.get(&id))
            && old.partition_of.is_some() != new.partition_of.is_some()
        {
            let pauses = match &stored {
                Some(pauses) => pauses,
                None => &*stored.insert(slots.pauses().await?),
            };
            if new.partition_of.is_none() {
                tables.extend(is_paused(pauses, before, old).then_some(id));
            } else if let Some(resumed) = pauses
                .iter()
                .find(|it| it.database == schema.database && it.cause == PauseCause::Resumed)
            {
                attached
                    .extend(schema.family(id).into_iter().filter(|it| resumed.tables.contains(it)));
            }
        }
    }
    let pause = Pause { database: schema.database, cause: PauseCause::Requested, tables };
    slots
        .edit_pauses(vec![
            PauseEdit::Add(pause),
            PauseEdit::Remove(Pause::resumed(schema, attached)),
        ])
        .await
}
