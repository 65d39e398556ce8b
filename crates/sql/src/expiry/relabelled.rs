//! A subscriber knows a table only by the name that its rows are sent under. It skips the changes of
//! a name that it has not copied, and copies nothing for a name that it has.

use std::collections::BTreeSet;

use super::pause::sessions_with_pauses;
use super::{Pause, PauseCause, PauseEdit};
use crate::catalog::{Oid, Operation, Published, Schema, Table};
use crate::execute::{Flow, Run};
use crate::job;
use crate::session::{Slot, Slots};

/// How a subscription's publications send it a table. A copy holds only while this stays the same.
#[derive(PartialEq)]
struct Sending<'a> {
    /// `None` for a partitioned table whose partitions go by their own names.
    label: Option<(Oid, &'a str, &'a str)>,
    /// Each publication's row filter, and whether it has inserts and updates.
    rows: BTreeSet<(Vec<u8>, [bool; 2])>,
}

fn sending<'a>(
    schema: &'a Schema,
    table: &'a Table,
    is_read: impl Fn(&String) -> bool,
) -> Option<Sending<'a>> {
    let all =
        Vec::from_iter(schema.publications_of(table).filter(|it| is_read(&it.publication.name)));
    let is_shown = |above: &&Table| all.iter().any(|it| it.shown_as.id == above.id);
    let top = schema.ancestry(table).filter(is_shown).last()?;
    let is_named = top.partitioning.is_none() || all.iter().any(|it| it.publication.is_via_root);
    let rows = all.iter().map(|Published { publication, member, .. }| {
        let filter = job::encode(&member.and_then(|it| it.filter.as_ref()));
        (
            filter,
            [Operation::Insert, Operation::Update].map(|it| publication.operations.contains(&it)),
        )
    });
    Some(Sending { label: is_named.then(|| label(schema, top)), rows: rows.collect() })
}

/// The tables that a subscription loses, or is sent otherwise, by naming other publications.
pub fn pause_switched(schema: &Schema, slot: &Slot, publications: &[String]) -> Pause {
    let earlier = slot.last_read().unwrap_or(publications);
    Pause::of(schema, PauseCause::Uncopied(slot.name.clone()), |table| {
        let [then, now] =
            [earlier, publications].map(|names| sending(schema, table, |it| names.contains(it)));
        then != now && now.is_none_or(|it| it.label.is_some())
    })
}

/// For a change of schema. Pauses a table that a subscription is sent otherwise than before the
/// transaction, or that brings rows of its own under a partitioned table's name.
pub async fn pause_relabelled(run: &Run, schema: &Schema) -> Flow<()> {
    let database = run.database();
    let before = &database.schema;
    let is_same_feed = schema.feed.is_same_as(&before.feed);
    let all = before.tables.values().take_while(|_| !schema.feed.publications.is_empty());
    let changed = Vec::from_iter(all.filter_map(|old| {
        let table = schema.tables.get(&old.id)?;
        let labels = before.ancestry(old).map(|it| label(before, it));
        let is_same = is_same_feed && labels.eq(schema.ancestry(table).map(|it| label(schema, it)));
        (!is_same && schema.is_published(table)).then_some((old, table))
    }));
    let Some(sessions) = sessions_with_pauses(run).filter(|_| !changed.is_empty()) else {
        return Ok(());
    };
    let committed = run.engine.database(&run.txn.committed_catalog(), schema.database)?;
    let (mut slots, pauses) = Slots::new(&sessions, None).list_with_pauses().await?;
    slots.retain(|it| it.may_be_subscribed(&pauses));
    let (committed, mut edits) = (&committed.schema, Vec::new());
    for (slot, &(old, table)) in
        slots.iter().flat_map(|it| changed.iter().map(move |pair| (it, pair)))
    {
        let is_read = |name: &String| slot.may_follow(schema, name);
        let first = committed.tables.get(&table.id);
        let then = first.and_then(|it| sending(committed, it, is_read));
        let now = sending(schema, table, is_read).filter(|it| Some(it) != then.as_ref());
        let Some((top, ..)) = now.and_then(|it| it.label) else { continue };
        let pause = |cause| Pause { database: schema.database, cause, tables: [table.id].into() };
        edits.push(match top == table.id {
            true => PauseEdit::Add(pause(PauseCause::Uncopied(slot.name.clone()))),
            false => PauseEdit::Remove(pause(PauseCause::Subscribed(slot.name.clone()))),
        });
        // No copy ends this, since one that is under way would lack those rows.
        let is_under = |schema: &Schema, it: &Table| schema.ancestry(it).any(|it| it.id == top);
        if !is_under(before, old) && has_rows(run, old).await? {
            let names = schema.publications_of(table).map(|it| it.publication.name.clone());
            edits.extend(
                names.filter(is_read).map(PauseCause::Republished).map(pause).map(PauseEdit::Add),
            );
        }
    }
    Slots::new(&sessions, Some(&run.txn)).edit_pauses(edits).await
}

fn label<'a>(schema: &'a Schema, table: &'a Table) -> (Oid, &'a str, &'a str) {
    (table.id, schema.namespace_name(table.namespace), &table.name)
}

async fn has_rows(run: &Run, table: &Table) -> Flow<bool> {
    let _superuser = run.elevate();
    let database = run.database();
    let name = database.schema.qualify(table.namespace, &table.name);
    let planned = database.plan_text(&format!("SELECT FROM {name} LIMIT 1"), &[])?;
    Ok(!run.execute(&planned, Vec::new()).await?.rows.is_empty())
}
