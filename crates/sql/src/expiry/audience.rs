//! A change of schema pauses tables for the consumers that there are at its statement. One that comes
//! before the commit copies by the old schema, and would get no pause. So that commit is refused.

use std::collections::BTreeSet;

use crate::catalog::{Oid, Schema, Table};
use crate::execute::{Flow, Run};
use crate::session::{Slot, Slots};
use crate::{error, job};

#[derive(Clone, Default)]
pub struct Audience {
    /// Those that the transaction may have made send something else.
    publications: BTreeSet<String>,
    /// As they were at its first such change.
    slots: Vec<Slot>,
}

impl Audience {
    pub fn is_empty(&self) -> bool {
        self.publications.is_empty()
    }

    pub(super) fn note(&mut self, publications: impl IntoIterator<Item = String>, slots: &[Slot]) {
        if self.is_empty() {
            self.slots = slots.into();
        }
        self.publications.extend(publications);
    }

    pub async fn check(&self, run: &Run) -> Flow<()> {
        let (all, database) = (Slots::new(&run.sessions()?, None).list().await?, run.database());
        for slot in all.iter().filter(|it| !it.is_temporary && !it.is_tablesync()) {
            let is_same = |it: &Slot| {
                it.name == slot.name && it.last_read() == slot.last_read() && !it.is_transient()
            };
            if !self.slots.iter().any(is_same)
                && self.publications.iter().any(|it| slot.may_follow(&database.schema, it))
            {
                let name = &slot.name;
                let error = error!(
                    SERIALIZATION_FAILURE,
                    "replication slot \"{name}\" got a consumer during this change of what is published"
                );
                return Err(error.with_hint("Run the transaction again.").into());
            }
        }
        Ok(())
    }
}

/// The publications that differ themselves, or that have one of the tables with a new name or parent.
pub(super) fn altered_publications(
    before: &Schema,
    after: &Schema,
    moved: &[&Table],
) -> Vec<String> {
    let definition = |schema: &Schema, id: Oid| {
        let members = schema.feed.members.values().filter(|it| it.publication == id);
        job::encode(&(schema.feed.publications.get(&id), Vec::from_iter(members)))
    };
    let altered = before.feed.publications.values().filter(|it| {
        let has_moved = |schema: &Schema| {
            moved.iter().any(|table| schema.published_by(it, &schema.tables[&table.id]).is_some())
        };
        definition(before, it.id) != definition(after, it.id)
            || has_moved(before)
            || has_moved(after)
    });
    altered.map(|it| it.name.clone()).collect()
}
