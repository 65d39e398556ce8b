//! The pauses of expiry that begin and end with a change of a slot.
//!
//! PostgreSQL copies each table of a subscription through a *tablesync* slot of its own, which it drops
//! and makes again whenever the copy fails. Meanwhile the subscription's main slot acknowledges that
//! table's changes without applying them, as it does for a table whose copy has yet to begin.

use std::collections::BTreeSet;
use std::rc::Rc;

use shardline_fiber::guard;
use shardline_transaction::Catalog;
use shardline_value::{Lsn, SqlError};

use super::{Slot, Slots, Subscriber};
use crate::catalog::{Oid, Schema};
use crate::execute::Flow;
use crate::expiry::{Pause, PauseCause, PauseEdit, pause_switched};
use crate::{Settings, error, feed};

/// Their names have `_sync_` between the OIDs of the subscription and the table.
fn is_tablesync(name: &str, is_temporary: bool) -> bool {
    let is_number = |word: &str| word.parse::<u64>().is_ok();
    match Vec::from_iter(name.split('_'))[..] {
        ["pg", owner, "sync", table, system] => [owner, table, system].into_iter().all(is_number),
        // Before PostgreSQL 14.
        [.., owner, "sync", table] => is_temporary && is_number(owner) && is_number(table),
        _ => false,
    }
}

impl Slot {
    pub(crate) fn is_tablesync(&self) -> bool {
        is_tablesync(&self.name, self.is_temporary)
    }

    /// Whether it may be a subscription's main slot. One that has been read counts until it is known not
    /// to be, since nothing was recorded of readers before cluster version 4.
    pub fn may_be_subscribed(&self, pauses: &[Pause]) -> bool {
        let is_plain =
            Pause::find(pauses, self.database, &Pause::plain_reader(self).cause).is_some();
        own_pause(pauses, self, PauseCause::Subscribed).is_some()
            || self.last_read().is_some() && !(is_plain || self.is_temporary || self.is_tablesync())
    }

    /// Whoever makes a temporary slot expects nothing to be kept for it.
    fn may_pause(&self) -> bool {
        !self.is_temporary || self.is_tablesync()
    }
}

pub async fn on_copy(slots: Slots<'_>, slot: &Slot) -> Flow<Vec<PauseEdit>> {
    if !slot.may_pause() {
        return Ok(Vec::new());
    }
    Ok(vec![PauseEdit::Add(pause_for(slots, slot, PauseCause::Copying).await?)])
}

/// A consumer reads changes only once it has its copy. A subscription's main slot is the exception:
/// it is first read before any table is copied.
pub async fn on_read(
    slots: Slots<'_>,
    slot: &Slot,
    publications: &[String],
    subscriber: Option<&Subscriber>,
) -> Flow<Vec<PauseEdit>> {
    let mut pauses = slots.pauses().await?;
    pauses.retain(|it| it.database == slot.database);
    let own = pauses.iter().find(|it| it.cause == PauseCause::Copying(slot.name.clone()));
    let mut edits = Vec::from_iter(own.cloned().map(PauseEdit::Remove));
    let Some(subscriber) = subscriber else { return Ok(edits) };
    let schema = schema_of(slots, slot).await?;
    // A start that must fail is not recorded. The next would have nothing to be compared with, and
    // the name would pass for one that an earlier release has renamed.
    if let Some(name) = Box::pin(misspelt(slots, slot, &schema, publications)).await? {
        if subscriber.is_worker {
            let forgotten = pause_switched(&schema, slot, publications, true);
            slots.edit_pauses(vec![PauseEdit::Add(forgotten)]).await?;
        }
        schema.publication_named(name)?;
    }
    if !subscriber.is_worker {
        let mut earlier = slot.last_read().into_iter().flatten();
        if slot.may_pause() && earlier.all(|it| schema.knows_publication(it)) {
            edits.push(PauseEdit::Add(pause_switched(&schema, slot, publications, false)));
        }
        if !has_had_worker(&pauses, slot) {
            edits.extend(own_pause(&pauses, slot, PauseCause::Subscribed).map(PauseEdit::Remove));
            edits.extend(slot.may_pause().then(|| PauseEdit::Add(Pause::plain_reader(slot))));
        }
        return Ok(edits);
    }
    if !slot.is_tablesync() {
        let tables = awaited_tables(&schema, |name| publications.contains(name));
        edits.extend(on_main_read(slot, subscriber, tables, &pauses));
        edits.push(PauseEdit::Add(pause_switched(&schema, slot, publications, true)));
        edits.push(PauseEdit::Add(Pause::read_by(slot, &subscriber.name)));
    } else if let Some(table) = subscriber.copied(&schema).filter(|_| slot.last_read().is_none()) {
        // A worker does not name its main slot. If it may be one of several, its copy ends no pause.
        let mut mains = slots.list().await?;
        mains.retain(|it| it.database == slot.database);
        mains.retain(|it| it.last_read() == Some(publications) && it.may_be_subscribed(&pauses));
        let [main] = &mains[..] else { return Ok(edits) };
        // The name may have come to mean something else since its snapshot.
        let is_sent =
            awaited_tables(&schema, |name| publications.contains(name)).contains(&table.id);
        if !is_sent || !own.is_some_and(|it| it.tables.contains(&table.id)) {
            return Ok(edits);
        }
        let tables = BTreeSet::from_iter(schema.family(table.id));
        let copied = |cause: fn(String) -> PauseCause| Pause {
            database: main.database,
            cause: cause(main.name.clone()),
            tables: tables.clone(),
        };
        edits.extend(
            [PauseCause::Uncopied, PauseCause::Deferred].map(copied).map(PauseEdit::Remove),
        );
        edits.push(PauseEdit::Add(copied(PauseCause::Subscribed)));
    }
    Ok(edits)
}

/// A worker drops its tablesync slot before it records that its copy is done. If it fails in between, it
/// asks for that slot for ever, and its table's changes are not applied. It does not say which table.
pub async fn on_request(
    slots: Slots<'_>,
    database: Oid,
    name: &str,
    publications: &[String],
) -> Flow<()> {
    if publications.is_empty() || !is_tablesync(name, false) || slots.find(name).await?.is_some() {
        return Ok(());
    }
    let schema = schema_in(slots, database).await?;
    let tables = awaited_tables(&schema, |it| publications.contains(it));
    let pause = Pause { database, cause: PauseCause::Copying(name.into()), tables };
    slots.edit_pauses(vec![PauseEdit::Add(pause)]).await
}

/// One of the names that is new to a slot, and by which its stream would find no publication.
async fn misspelt<'a>(
    slots: Slots<'_>,
    slot: &Slot,
    schema: &Schema,
    names: &'a [String],
) -> Flow<Option<&'a String>> {
    let mut unknown = names.iter().filter(|it| !schema.knows_publication(it)).peekable();
    if unknown.peek().is_none() || slot.is_tablesync() {
        return Ok(None);
    } else if let Some(read) = slot.last_read() {
        return Ok(unknown.find(|it| !read.contains(it)));
    }
    let (client, start) =
        (&slots.sessions.client, feed::timestamp_before(slot.position.unwrap_or_default()));
    let history = feed::History::at(client, &*catalog(slots).await?, slot.database, start).await?;
    let then = guard(|| history.database()).map_err(SqlError::from)??;
    Ok(unknown.find(|it| then.schema.find_publication(it).is_none()))
}

/// A resume lists tables for a slot too, but only a worker leaves a [`Pause::marker`].
fn has_had_worker(pauses: &[Pause], slot: &Slot) -> bool {
    own_pause(pauses, slot, PauseCause::Subscribed)
        .is_some_and(|it| it.tables.contains(&slot.database))
}

/// Takes the tables that the subscription's publications have now.
fn on_main_read(
    slot: &Slot,
    subscriber: &Subscriber,
    tables: BTreeSet<Oid>,
    pauses: &[Pause],
) -> Vec<PauseEdit> {
    let own = |cause| own_pause(pauses, slot, cause);
    let pause = |cause: fn(String) -> PauseCause, tables| Pause {
        database: slot.database,
        cause: cause(slot.name.clone()),
        tables,
    };
    let (is_known, offer) = (has_had_worker(pauses, slot), own(PauseCause::Offered));
    let is_new =
        slot.last_read().is_none() || !subscriber.is_resuming && (!is_known || offer.is_some());
    let mut edits = Vec::from_iter(offer.map(PauseEdit::Remove));
    if is_new || !is_known {
        let mut known = Pause::marker(slot.database, PauseCause::Subscribed(slot.name.clone()));
        // An older subscription may not have been refreshed since a table joined.
        known.tables.extend(tables.iter().filter(|_| is_new));
        edits.push(PauseEdit::Add(known));
    }
    if is_new {
        // It takes the place of the dropped slot of its name.
        edits.push(PauseEdit::Remove(pause(PauseCause::Dropped, tables.clone())));
        edits.extend(own(PauseCause::Deferred).map(PauseEdit::Remove));
        edits.push(PauseEdit::Add(pause(PauseCause::Uncopied, tables)));
    }
    edits
}

/// A subscription lists some publications' tables as it is made or refreshed. It then forgets all others,
/// even if its worker never reads those publications.
pub async fn on_listing(
    slots: Slots<'_>,
    database: Oid,
    subscriber: &Subscriber,
    publications: &[String],
) -> Flow<()> {
    let (mut all, pauses) = slots.list_with_pauses().await?;
    all.retain(|it| it.database == database && it.last_read().is_some() && !it.is_transient());
    let mut edits = Vec::new();
    for slot in &all {
        edits.push(PauseEdit::Add(Pause::marker(database, PauseCause::Offered(slot.name.clone()))));
    }
    // Subscriptions in different databases may share a name.
    all.retain(|it| {
        Pause::find(&pauses, database, &Pause::read_by(it, &subscriber.name).cause).is_some()
    });
    for slot in &all {
        let schema = schema_of(slots, slot).await?;
        // A former name lists no tables, though the stream still follows it.
        let listed = publications.iter().filter(|it| schema.publication_named(it).is_ok());
        let listed = &Vec::from_iter(listed.cloned())[..];
        if all.iter().all(|it| it.last_read() != Some(listed)) {
            edits.push(PauseEdit::Add(pause_switched(&schema, slot, listed, true)));
            // An earlier release recorded no rename, so the stream may follow any publication.
            if slot.last_read().into_iter().flatten().any(|it| !schema.knows_publication(it)) {
                let cause = PauseCause::Uncopied(slot.name.clone());
                edits.push(PauseEdit::Add(Pause::of(&schema, cause, |table| {
                    let mut names = schema.publications_of(table).map(|it| &it.publication.name);
                    schema.is_published(table) && !names.any(|it| listed.contains(it))
                })));
            }
        }
    }
    slots.edit_pauses(edits).await
}

fn own_pause(pauses: &[Pause], slot: &Slot, cause: fn(String) -> PauseCause) -> Option<Pause> {
    Pause::find(pauses, slot.database, &cause(slot.name.clone())).cloned()
}

/// Those that a new subscription will copy. It may keep expired rows even if it is sent their deletes.
fn awaited_tables(schema: &Schema, is_read: impl Fn(&String) -> bool) -> BTreeSet<Oid> {
    let all = schema.tables.values().flat_map(|table| schema.publications_of(table));
    all.filter(|it| is_read(&it.publication.name))
        .filter(|it| it.publication.is_via_root || it.shown_as.partitioning.is_none())
        .map(|it| it.shown_as.id)
        .collect()
}

pub async fn on_drop(slots: Slots<'_>, slot: &Slot) -> Flow<Vec<PauseEdit>> {
    let mut edits = left_by(slots, slot).await?;
    let pauses = slots.pauses().await?;
    for cause in [PauseCause::Deferred, PauseCause::Subscribed, PauseCause::Offered] {
        edits.extend(own_pause(&pauses, slot, cause).map(PauseEdit::Remove));
    }
    edits.extend(pauses.into_iter().filter(|it| it.describes(slot)).map(PauseEdit::Remove));
    Ok(edits)
}

async fn left_by(slots: Slots<'_>, slot: &Slot) -> Flow<Vec<PauseEdit>> {
    let Some(position) = slot.position.filter(|_| slot.may_pause()) else { return Ok(Vec::new()) };
    let cause = match (slot.is_lost, slot.is_tablesync(), slot.last_read()) {
        (_, true, None) => PauseCause::Copying,
        (true, ..) => PauseCause::Lost,
        // The main slot delivers the rest of its changes.
        (false, true, Some(_)) => return Ok(Vec::new()),
        (false, false, _) => PauseCause::Undelivered,
    };
    let mut pause = pause_for(slots, slot, cause).await?;
    if pause.tables.is_empty() {
        return Ok(Vec::new());
    } else if matches!(pause.cause, PauseCause::Undelivered(_))
        && feed::is_caught_up(&slots.sessions.client, position, None, &pause.tables).await
    {
        if slot.last_read().is_none() {
            return Ok(Vec::new());
        }
        // Its consumer may come back with another slot, and expect what is written meanwhile.
        pause.cause = PauseCause::Dropped(slot.name.clone());
    }
    Ok(vec![PauseEdit::Add(pause)])
}

/// For `pg_replication_slot_advance`. Whoever calls that may never have been sent what it passes.
pub async fn on_skip(slots: Slots<'_>, slot: &Slot, end: Lsn) -> Flow<Vec<PauseEdit>> {
    let Some(position) = slot.position.filter(|&it| it < end && slot.may_pause()) else {
        return Ok(Vec::new());
    };
    let pause = pause_for(slots, slot, PauseCause::Undelivered).await?;
    let is_needless = pause.tables.is_empty()
        || feed::is_caught_up(&slots.sessions.client, position, Some(end), &pause.tables).await;
    Ok(Vec::from_iter((!is_needless).then_some(PauseEdit::Add(pause))))
}

/// For a subscription that starts beyond its slot. If it has only failed to acknowledge what it has
/// applied, it names the end of a commit that it was sent. Any other position was set by hand.
pub async fn on_start(
    slots: Slots<'_>,
    slot: &Slot,
    (publications, wanted): (&[String], Lsn),
    settings: &Settings,
) -> Flow<Vec<PauseEdit>> {
    let Some(position) = slot.position.filter(|&it| it < wanted) else { return Ok(Vec::new()) };
    // That is where `check_start` sends one that is ahead of a restored cluster.
    if slot.is_tablesync() || slot.inherited_at() == Some(wanted) {
        return Ok(Vec::new());
    }
    let (client, catalog) = (&slots.sessions.client, catalog(slots).await?);
    let skips = async |names: &[String]| {
        let read = (names.to_vec(), slot.switch_to(names, wanted));
        let stream = feed::FeedStart::new(client, &catalog, settings, read, position).await?;
        feed::skips_before(client, stream, wanted).await
    };
    if !skips(publications).await? {
        return Ok(Vec::new());
    }
    if let Some(earlier) = slot.last_read().filter(|&it| it != publications)
        && skips(earlier).await.is_ok_and(|skips| !skips)
    {
        return Ok(Vec::new());
    }
    on_skip(slots, &Slot { publications: Some(publications.into()), ..slot.clone() }, wanted).await
}

async fn pause_for(slots: Slots<'_>, slot: &Slot, cause: fn(String) -> PauseCause) -> Flow<Pause> {
    let schema = schema_of(slots, slot).await?;
    Ok(Pause::of(&schema, cause(slot.name.clone()), |table| slot.may_deliver(&schema, table)))
}

async fn catalog(slots: Slots<'_>) -> Flow<Rc<Catalog>> {
    let catalog = slots.sessions.client.fresh_catalog().await;
    Ok(catalog.map_err(|_| error!(SERIALIZATION_FAILURE, "could not read the schema"))?)
}

pub(super) async fn schema_of(slots: Slots<'_>, slot: &Slot) -> Flow<Schema> {
    schema_in(slots, slot.database).await
}

async fn schema_in(slots: Slots<'_>, database: Oid) -> Flow<Schema> {
    let catalog = catalog(slots).await?;
    Ok(guard(|| Schema::load(&catalog.rows, database)).map_err(SqlError::from)??)
}
