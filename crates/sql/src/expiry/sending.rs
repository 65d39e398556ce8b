//! A slot acknowledges what it is not sent, and a consumer skips a name that it does not know. So a
//! slot's position vouches for a table's rows only while the table is sent in one and the same way.
//! Whatever changes that way pauses the table, for every kind of consumer.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use shardline_transaction::WorkMark;

use super::audience::{Audience, altered_publications};
use super::pause::store;
use super::{Pause, PauseCause, PauseEdit};
use crate::cache::Database;
use crate::catalog::{Member, Oid, Operation, Publication, Published, Schema, Table};
use crate::execute::{Flow, Run};
use crate::job;
use crate::parse::lexer::Lexer;
use crate::session::{Slot, Slots};

/// How a consumer's publications send it a table.
#[derive(PartialEq)]
struct Sending<'a> {
    /// `None` for a partitioned table whose partitions go by their own names.
    label: Option<(Oid, &'a str, &'a str)>,
    /// Each publication's row filter, and whether it has inserts and updates.
    rows: BTreeSet<(Vec<u8>, [bool; 2])>,
    /// Each one's column list, with the positions, since another column may take a name.
    columns: BTreeSet<Option<BTreeSet<(usize, &'a str)>>>,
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
    let is_top = |it: &Published| it.shown_as.id == top.id;
    let rows = all.iter().filter_map(|it| {
        // One that goes by a lower table adds only the operations that the others lack, with no filter.
        let adds = [Operation::Insert, Operation::Update].map(|operation| {
            let has = |it: &Published| it.publication.operations.contains(&operation);
            has(it) && (is_top(it) || !all.iter().any(|other| is_top(other) && has(other)))
        });
        let filter = filter_of(it.member.filter(|_| is_top(it)));
        (is_top(it) || adds.contains(&true)).then_some((filter, adds))
    });
    let columns = all.iter().map(|it| {
        let listed = it.member?.columns.as_ref()?;
        Some(BTreeSet::from_iter(listed.iter().copied().zip(it.shown_as.column_names(listed))))
    });
    Some(Sending {
        label: is_named.then(|| label(schema, top)),
        rows: rows.collect(),
        columns: columns.collect(),
    })
}

/// A row filter, in a form that does not depend on spaces, comments or the case of names.
pub fn filter_of(member: Option<&Member>) -> Vec<u8> {
    let Some(filter) = member.and_then(|it| it.filter.as_ref()) else { return Vec::new() };
    let words = Lexer::new(&filter.source).map(|it| it.name().ok_or(it.text));
    let bindings = Vec::from_iter(filter.bindings.values());
    job::encode(&(Vec::from_iter(words), bindings, &filter.dependencies, &filter.inlined))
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
    /// Whether that change gave rows new values, which counts as writing them.
    has_new_values: bool,
    /// By table, each cause that the transaction has edited. If that was first since the baseline,
    /// also whether it listed the table before.
    edited: BTreeMap<Oid, BTreeMap<PauseCause, Option<bool>>>,
    /// Of the whole transaction.
    pub audience: Audience,
}

impl Baseline {
    /// For a change of schema that is about to be saved.
    pub fn take(run: &Run) -> Flow<Baseline> {
        let (work, database) = (run.txn.work_mark()?, run.database());
        let Some(mut last) = run.with_deferred(|it| it.baseline.take()) else {
            let (edited, audience) = Default::default();
            return Ok(Baseline { database, work, has_new_values: false, edited, audience });
        };
        if std::mem::take(&mut last.has_new_values) || last.work != work {
            last.database = database;
            last.edited.values_mut().flatten().for_each(|(_, earlier)| *earlier = None);
        }
        Ok(last)
    }

    /// Once it has been saved, which writes no row of a table.
    pub fn keep(self, run: &Run) -> Flow<()> {
        let work = run.txn.work_mark()?;
        run.with_deferred(|it| it.baseline = Some(Baseline { work, ..self }));
        Ok(())
    }

    /// No later change in this transaction takes back that edit.
    fn settle(&mut self, table: Oid, cause: &PauseCause) {
        self.edited.entry(table).or_default().insert(cause.clone(), None);
    }

    /// What takes back a table's edits since the baseline.
    fn undo(&self, table: Oid) -> impl Iterator<Item = PauseEdit> {
        let database = self.database.schema.database;
        self.edited.get(&table).into_iter().flatten().filter_map(move |(cause, was_listed)| {
            let edit = if (*was_listed)? { PauseEdit::Add } else { PauseEdit::Remove };
            Some(edit(Pause { database, cause: cause.clone(), tables: [table].into() }))
        })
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
pub async fn pause_changed(run: &Run, record: &mut Baseline, after: &Schema) -> Flow<()> {
    let baseline = &record.database.clone().schema;
    let before = &run.database().schema;
    let all = [baseline, before, after].into_iter().flat_map(|it| it.feed.publications.values());
    let names = Vec::from_iter(BTreeSet::from_iter(all.map(|it| it.name.clone())));
    let is_same_feed = after.feed.is_same_as(&before.feed);
    let is_moved = |old: &&Table| {
        let labels = before.ancestry(old).map(|it| label(before, it));
        !labels.eq(after.ancestry(&after.tables[&old.id]).map(|it| label(after, it)))
    };
    let tables = before.tables.values().take_while(|_| !names.is_empty());
    let kept = tables.filter(|it| after.tables.contains_key(&it.id));
    let changed = Vec::from_iter(kept.filter(|it| !is_same_feed || is_moved(it)));
    let Some(sessions) = run.engine.sessions().filter(|_| !changed.is_empty()) else {
        return Ok(());
    };
    let (mut slots, pauses) = Slots::new(&sessions, None).list_with_pauses().await?;
    slots.retain(|it| it.database == after.database && !it.is_transient() && !it.is_tablesync());
    let moved = Vec::from_iter(changed.iter().copied().filter(is_moved));
    record.audience.note(altered_publications(before, after, &moved), &slots);
    let consumers =
        Vec::from_iter(slots.iter().flat_map(|it| Consumer::all_of(it, before, &names)));
    let mut change = Change { run, baseline, before, after, pauses, edits: Vec::new() };
    // A stream may have followed any publication by such a name, since an earlier release recorded no
    // rename. It leaves that one now.
    let read = slots.iter().filter_map(Slot::last_read).flatten();
    let taken = Vec::from_iter(
        read.filter(|it| !before.knows_publication(it) && after.knows_publication(it)),
    );
    for table in changed {
        change.edits.extend(record.undo(table.id));
        for &name in taken.iter().filter(|_| before.is_published(table)) {
            let cause = PauseCause::Unpublished(name.clone());
            record.settle(table.id, &cause);
            change.edit(PauseEdit::Add, cause, table.id);
        }
        change.note_new_archives(table);
        for consumer in &consumers {
            change.compare(consumer, table).await?;
        }
    }
    let edited = change.edits.iter().map(|(PauseEdit::Add(it) | PauseEdit::Remove(it))| it.clone());
    let edited = Vec::from_iter(edited);
    store(run, change.edits).await?;
    // Those rows are locked now, so nobody else can be adding the same.
    let committed = Slots::new(&sessions, None).pauses().await?;
    for Pause { database, cause, tables } in edited {
        let stored = Pause::find(&committed, database, &cause);
        for table in tables {
            let was_listed = stored.is_some_and(|it| it.tables.contains(&table));
            record
                .edited
                .entry(table)
                .or_default()
                .entry(cause.clone())
                .or_insert(Some(was_listed));
        }
    }
    Ok(())
}

/// For a change of schema that has given a table's rows new values in these columns. No slot is sent those.
pub async fn pause_rewritten(run: &Run, table: Oid, columns: &[usize]) -> Flow<()> {
    let mut record = run.with_deferred(|it| it.baseline.take());
    let paused = pause_unsent(run, record.as_mut(), &run.database().schema, table, columns).await;
    run.with_deferred(|it| it.baseline = record);
    paused
}

pub(super) async fn pause_unsent(
    run: &Run,
    mut record: Option<&mut Baseline>,
    schema: &Schema,
    table: Oid,
    columns: &[usize],
) -> Flow<()> {
    let table = schema.table(table)?;
    if let Some(record) = &mut record {
        record.has_new_values |= !columns.is_empty();
    }
    let is_needed = !columns.is_empty() && schema.is_published(table);
    let Some(sessions) = run.engine.sessions().filter(|_| is_needed) else { return Ok(()) };
    let (slots, names) = (Slots::new(&sessions, None).list().await?, table.column_names(columns));
    if let Some(record) = &mut record {
        let publications = schema.publications_of(table).map(|it| it.publication.name.clone());
        record.audience.note(publications, &slots);
    }
    let is_affected = |it: &Published| {
        let sent = it.shown_as.column_names(&it.shown_as.published_columns(it.member));
        let is_read =
            |slot: &Slot| !slot.is_transient() && slot.may_follow(schema, &it.publication.name);
        slots.iter().any(is_read) && names.iter().any(|name| sent.contains(name))
    };
    let mut edits = Vec::new();
    for Published { publication, .. } in schema.publications_of(table).filter(is_affected) {
        let cause = PauseCause::Republished(publication.name.clone());
        if let Some(record) = &mut record {
            record.settle(table.id, &cause);
        }
        let tables = [table.id].into();
        edits.push(PauseEdit::Add(Pause { database: schema.database, cause, tables }));
    }
    Slots::new(&sessions, Some(&run.txn)).edit_pauses(edits).await
}

impl Change<'_> {
    fn edit(&mut self, edit: fn(Pause) -> PauseEdit, cause: PauseCause, table: Oid) {
        self.edits.push(edit(Pause {
            database: self.after.database,
            cause,
            tables: [table].into(),
        }));
    }

    /// A resume holds only for the archives that the table had then.
    fn note_new_archives(&mut self, table: &Table) {
        let resumed = Pause::find(&self.pauses, self.after.database, &PauseCause::Slotless);
        if !resumed.is_some_and(|it| it.tables.contains(&table.id)) {
            return;
        }
        let [then, now] = [self.baseline, self.after].map(|schema| {
            let all =
                schema.tables.get(&table.id).into_iter().flat_map(|it| schema.publications_of(it));
            BTreeSet::from_iter(
                all.filter(|it| it.publication.is_archive()).map(|it| &it.publication.name),
            )
        });
        if !now.is_subset(&then) {
            self.edit(PauseEdit::Remove, PauseCause::Slotless, table.id);
        }
    }

    fn is_being_copied(&self, table: &Table) -> bool {
        let mut copies = self.pauses.iter().filter(|it| matches!(it.cause, PauseCause::Copying(_)));
        copies.any(|it| it.covers(self.before, table))
    }

    async fn compare(&mut self, consumer: &Consumer<'_>, table: &Table) -> Flow<()> {
        let (id, slot) = (table.id, consumer.slot);
        let [then, now] = [self.baseline, self.after].map(|it| consumer.sending(it, id));
        let Some(now) = now else {
            for name in then.map_or(Vec::new(), |_| consumer.senders(self.baseline, id)) {
                self.edit(PauseEdit::Add, PauseCause::Unpublished(name), id);
            }
            return Ok(());
        };
        let Some((top, ..)) = now.label.filter(|_| then.as_ref() != Some(&now)) else {
            return Ok(());
        };
        let is_same_name = then.as_ref().is_some_and(|it| it.label == now.label);
        let senders = consumer.senders(self.after, id);
        let is_subscribed = slot.may_be_subscribed(&self.pauses);
        if is_subscribed && top == id {
            self.edit(PauseEdit::Add, PauseCause::Uncopied(slot.name.clone()), id);
        } else if is_subscribed {
            self.edit(PauseEdit::Remove, PauseCause::Subscribed(slot.name.clone()), id);
        }
        // Only a subscription is seen to copy, and a copy that is under way would lack rows.
        let needs_resume = match then {
            Some(_) if !is_subscribed || is_same_name => true,
            Some(_) if self.is_being_copied(table) => true,
            None if self.before.departures_of(id).any(|it| senders.contains(it.0)) => true,
            Some(_) | None if is_subscribed => {
                let first = self.baseline.tables.get(&id);
                first.is_none_or(|it| self.baseline.ancestry(it).all(|it| it.id != top))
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

pub(super) async fn has_rows(run: &Run, table: &Table) -> Flow<bool> {
    let _superuser = run.elevate();
    let database = run.database();
    let name = database.schema.qualify(table.namespace, &table.name);
    let planned = database.plan_text(&format!("SELECT FROM {name} LIMIT 1"), &[])?;
    Ok(!run.execute(&planned, Vec::new()).await?.rows.is_empty())
}
