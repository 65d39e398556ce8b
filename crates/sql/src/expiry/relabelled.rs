//! A subscriber knows a table only by the name that its rows are sent under. It skips the changes of
//! a name that it has not copied, and copies nothing for a name that it has.

use super::pause::sessions_with_pauses;
use super::{Pause, PauseCause, PauseEdit};
use crate::catalog::{Oid, Published, Schema, Table};
use crate::execute::{Flow, Run};
use crate::session::Slots;

/// For a change of schema. Pauses a table that is now sent under another name, or that brings rows
/// of its own under a partitioned table's.
pub async fn pause_relabelled(run: &Run, schema: &Schema) -> Flow<()> {
    let database = run.database();
    let (before, mut changed) = (&database.schema, Vec::new());
    let is_same_feed = schema.feed.is_same_as(&before.feed);
    for old in before.tables.values().take_while(|_| !before.feed.publications.is_empty()) {
        let Some(table) = schema.tables.get(&old.id) else { continue };
        let labels = before.ancestry(old).map(|it| label(before, it));
        if is_same_feed && labels.eq(schema.ancestry(table).map(|it| label(schema, it))) {
            continue;
        }
        for published @ Published { publication, .. } in schema.publications_of(table) {
            let earlier = before.feed.publications.get(&publication.id);
            let earlier = earlier.and_then(|it| before.published_by(it, old));
            let then = earlier.as_ref().map_or(Some(label(before, old)), |it| sent_as(before, it));
            if sent_as(schema, &published).is_some_and(|now| Some(now) != then) {
                changed.push((old, publication, earlier.is_some()));
            }
        }
    }
    let Some(sessions) = sessions_with_pauses(run).filter(|_| !changed.is_empty()) else {
        return Ok(());
    };
    let (mut slots, pauses) = Slots::new(&sessions, None).list_with_pauses().await?;
    slots.retain(|it| it.may_be_subscribed(&pauses));
    let mut edits = Vec::new();
    for (table, publication, was_published) in changed {
        for slot in slots.iter().filter(|it| it.may_follow(schema, &publication.name)) {
            if was_published || has_rows(run, table).await? {
                let (cause, tables) = (PauseCause::Uncopied(slot.name.clone()), [table.id].into());
                edits.push(PauseEdit::Add(Pause { database: schema.database, cause, tables }));
            }
        }
    }
    Slots::new(&sessions, Some(&run.txn)).edit_pauses(edits).await
}

/// `None` for a partitioned table whose partitions go by their own names.
fn sent_as<'a>(schema: &'a Schema, published: &Published<'a>) -> Option<(Oid, &'a str, &'a str)> {
    let Published { publication, shown_as, .. } = published;
    (publication.is_via_root || shown_as.partitioning.is_none()).then(|| label(schema, shown_as))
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
