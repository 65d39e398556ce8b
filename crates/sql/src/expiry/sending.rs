//! A slot acknowledges what it is not sent, and a consumer skips a name that it does not know. So a
//! slot's position vouches for a table's rows only while the table is sent in one and the same way.
//! Whatever changes that way pauses the table, for every kind of consumer.

use std::collections::BTreeSet;
use std::rc::Rc;

use shardline_transaction::WorkMark;

use super::pause::store_or_refuse;
use super::{Pause, PauseCause, PauseEdit};
use crate::cache::Database;
use crate::catalog::{Oid, Operation, Publication, Published, Schema, Table};
use crate::execute::{Flow, Run};
use crate::job;
use crate::session::{Slot, Slots};

/// How a consumer's publications send it a table.
#[derive(PartialEq)]
struct Sending<'a> {
    /// `None` for a partitioned table whose partitions go by their own names.
    label: Option<(Oid, &'a str, &'a str)>,
    /// Each publication's row filter, and whether it has inserts and updates.
    rows: BTreeSet<(Vec<u8>, [bool; 2])>,
}

fn sending<'a>(
    schema: &'a Schema,
    table: Oid,
    is_read: impl Fn(&Publication) -> bool,
) -> Option<Sending<'a>> {
    let table = schema.tables.get(&table)?;
    let all = Vec::from_iter(schema.publications_of(table).filter(|it| is_read(it.publication)));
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

/// The tables that a consumer is sent otherwise by naming other publications. A subscription also
/// forgets those that it loses.
pub fn pause_switched(schema: &Schema, slot: &Slot, names: &[String], forgets: bool) -> Pause {
    let earlier = slot.last_read().unwrap_or(names);
    Pause::of(schema, PauseCause::Uncopied(slot.name.clone()), |table| {
        let [then, now] = [earlier, names]
            .map(|names| sending(schema, table.id, |it| schema.is_followed_as(it, names)));
        then != now && now.map_or(forgets, |it| it.label.is_some())
    })
}

/// The schema under which a transaction may last have written a row. The changes since then count as
/// one, so a publication can be dropped and made again without a pause.
#[derive(Clone)]
pub struct Baseline {
    database: Rc<Database>,
    /// As the last of those changes left it.
    work: WorkMark,
}

impl Baseline {
    /// For a change of schema that is about to be saved.
    pub fn find(run: &Run) -> Flow<Rc<Database>> {
        let (work, last) = (run.txn.work_mark()?, run.with_deferred(|it| it.baseline.clone()));
        Ok(last.filter(|it| it.work == work).map_or_else(|| run.database(), |it| it.database))
    }

    /// Once it has been saved, which writes no row of a table.
    pub fn keep(run: &Run, database: Rc<Database>) -> Flow<()> {
        let work = run.txn.work_mark()?;
        run.with_deferred(|it| it.baseline = Some(Baseline { database, work }));
        Ok(())
    }
}

/// A slot with publications that it may read together.
struct Consumer<'a> {
    slot: &'a Slot,
    names: &'a [String],
    /// Whether the slot has not said which it reads, so that this is one guess of several.
    is_guess: bool,
}

impl<'a> Consumer<'a> {
    fn all_of(slot: &'a Slot, schema: &Schema, every_name: &'a [String]) -> Vec<Consumer<'a>> {
        let guess = |names| Consumer { slot, names, is_guess: true };
        let named = slot.last_read().map(|names| Consumer { slot, names, is_guess: false });
        let is_known =
            named.as_ref().is_some_and(|it| it.names.iter().all(|it| schema.knows_publication(it)));
        named.into_iter().chain(every_name.chunks(1).filter(|_| !is_known).map(guess)).collect()
    }

    fn sending<'s>(&self, schema: &'s Schema, table: Oid) -> Option<Sending<'s>> {
        sending(schema, table, |it| schema.is_followed_as(it, self.names))
    }

    /// The names of those of its publications that have a table.
    fn senders(&self, schema: &Schema, table: Oid) -> Vec<String> {
        let all = schema.publications_of(&schema.tables[&table]).map(|it| it.publication);
        all.filter(|it| schema.is_followed_as(it, self.names)).map(|it| it.name.clone()).collect()
    }
}

struct Change<'a> {
    run: &'a Run,
    baseline: &'a Schema,
    /// Just before this change, and after it.
    before: &'a Schema,
    after: &'a Schema,
    pauses: Vec<Pause>,
    edits: Vec<PauseEdit>,
}

/// For a change of schema.
pub async fn pause_changed(run: &Run, baseline: &Schema, after: &Schema) -> Flow<()> {
    let before = &run.database().schema;
    let all = [baseline, before, after].into_iter().flat_map(|it| it.feed.publications.values());
    let names = Vec::from_iter(BTreeSet::from_iter(all.map(|it| it.name.clone())));
    let is_same_feed = after.feed.is_same_as(&before.feed);
    let is_changed = |old: &&Table| {
        after.tables.get(&old.id).is_some_and(|table| {
            let labels = before.ancestry(old).map(|it| label(before, it));
            !is_same_feed || !labels.eq(after.ancestry(table).map(|it| label(after, it)))
        })
    };
    let tables = before.tables.values().take_while(|_| !names.is_empty());
    let changed = Vec::from_iter(tables.filter(is_changed));
    let Some(sessions) = run.engine.sessions().filter(|_| !changed.is_empty()) else {
        return Ok(());
    };
    let (mut slots, pauses) = Slots::new(&sessions, None).list_with_pauses().await?;
    slots.retain(|it| it.database == after.database && !it.is_transient() && !it.is_tablesync());
    let consumers =
        Vec::from_iter(slots.iter().flat_map(|it| Consumer::all_of(it, before, &names)));
    let mut change = Change { run, baseline, before, after, pauses, edits: Vec::new() };
    for table in changed {
        change.take_back_departure(table.id);
        for consumer in &consumers {
            change.compare(consumer, table).await?;
        }
    }
    store_or_refuse(run, after, change.edits, "change how a slot is sent a table").await
}

impl Change<'_> {
    fn edit(&mut self, edit: fn(Pause) -> PauseEdit, cause: PauseCause, table: Oid) {
        self.edits.push(edit(Pause {
            database: self.after.database,
            cause,
            tables: [table].into(),
        }));
    }

    fn is_paused(&self, table: &Table, by: impl Fn(&PauseCause) -> bool) -> bool {
        self.pauses.iter().any(|it| by(&it.cause) && it.covers(self.before, table))
    }

    /// For a table that has left a publication since the baseline, and is now back.
    fn take_back_departure(&mut self, table: Oid) {
        let [then, lately, now] = [self.baseline, self.before, self.after].map(|schema| {
            let all =
                schema.tables.get(&table).into_iter().flat_map(|it| schema.publications_of(it));
            BTreeSet::from_iter(all.map(|it| &it.publication.name))
        });
        for name in &(&then & &now) - &lately {
            self.edit(PauseEdit::Remove, PauseCause::Unpublished(name.clone()), table);
        }
    }

    async fn compare(&mut self, consumer: &Consumer<'_>, table: &Table) -> Flow<()> {
        let (id, slot) = (table.id, consumer.slot);
        let [then, now] = [self.baseline, self.after].map(|it| consumer.sending(it, id));
        let Some(now) = now else {
            for name in then.map_or(Vec::new(), |_| consumer.senders(self.baseline, id)) {
                let cause = PauseCause::Unpublished(name.clone());
                // An earlier pause must outlast the taking back of this one.
                if self.is_paused(table, |it| *it == cause) {
                    self.edit(PauseEdit::Add, PauseCause::Republished(name), id);
                }
                self.edit(PauseEdit::Add, cause, id);
            }
            return Ok(());
        };
        let Some((top, ..)) = now.label.filter(|_| then.as_ref() != Some(&now)) else {
            return Ok(());
        };
        let senders = consumer.senders(self.after, id);
        let is_subscribed = slot.may_be_subscribed(&self.pauses);
        if is_subscribed && top == id {
            self.edit(PauseEdit::Add, PauseCause::Uncopied(slot.name.clone()), id);
        } else if is_subscribed {
            self.edit(PauseEdit::Remove, PauseCause::Subscribed(slot.name.clone()), id);
        }
        // Only a subscription is seen to copy, and a copy that is under way would lack rows.
        let needs_resume = match then {
            Some(then) if !is_subscribed || then.label == now.label => true,
            Some(_) if self.is_paused(table, |it| matches!(it, PauseCause::Copying(_))) => true,
            None if self.before.departures_of(id).any(|it| senders.contains(it.0)) => true,
            Some(_) | None if is_subscribed => {
                self.before.ancestry(table).all(|it| it.id != top)
                    && has_rows(self.run, table).await?
            }
            Some(_) | None => !consumer.is_guess && has_rows(self.run, table).await?,
        };
        for name in senders.into_iter().filter(|_| needs_resume) {
            self.edit(PauseEdit::Add, PauseCause::Republished(name), id);
        }
        Ok(())
    }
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
