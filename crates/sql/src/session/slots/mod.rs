//! Replication slots.
//!
//! A slot is a row in the system partition. Whoever uses or changes one holds an advisory lock on its
//! name, so it has one consumer at a time in the cluster, and is free again when that one's session
//! or node is gone. The row names its latest holder, which fences off any earlier one.

mod inherited;
mod pauses;
mod reader;

use std::cell::Cell;
use std::rc::Rc;

pub use inherited::first_change_after_restore;
pub(super) use reader::SlotReader;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use shardline_transaction::Txn;
use shardline_value::{Lsn, Result, SqlError};
use xxhash_rust::xxh3::xxh3_64;

use super::queue::Entry;
use super::rows::Operation;
use super::{Backend, KeyKind, Lock, LockKey, Sessions};
use crate::catalog::{Oid, Schema, Table};
use crate::execute::{Flow, Stop};
use crate::settings::Settings;
use crate::system::LockMode;
use crate::{bail, error, feed, job};

/// As `max_replication_slots` says.
const MOST_SLOTS: usize = 256;
pub const PLUGIN: &str = "pgoutput";

#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct Slot {
    pub name: String,
    pub database: Oid,
    pub is_temporary: bool,
    holder: Entry,
    /// All before it has been acknowledged. `None` until the slot is made.
    pub position: Option<Lsn>,
    pub is_lost: bool,
    /// Those that it was last read with. Those of earlier readers follow an empty name, until it has
    /// passed all that was written before.
    publications: Option<Vec<String>>,
}

impl Slot {
    pub fn lock(name: &str) -> Lock {
        let number = xxh3_64(name.as_bytes()) as i64;
        let key = LockKey { database: Oid::default(), number, kind: KeyKind::Slot };
        Lock { key, mode: LockMode::EXCLUSIVE }
    }

    pub fn invalidated(&self) -> Slot {
        Slot { is_lost: true, ..self.clone() }
    }

    /// Whether it goes with the session that made it.
    pub fn is_transient(&self) -> bool {
        self.is_temporary || self.position.is_none()
    }

    pub(super) fn is_held_by(&self, holder: Entry) -> bool {
        self.holder == holder
    }

    pub(super) fn has_reader_of(&self, other: &Slot) -> bool {
        self.holder == other.holder && self.publications == other.publications
    }

    /// Its stream has had nothing to send up to `end`. That says nothing of earlier publications,
    /// whose changes a consumer can still read from the acknowledged position.
    pub(super) fn pass_quiet(&mut self, end: Lsn) {
        if self.last_read() == self.publications.as_deref() {
            self.position = self.position.map(|it| it.max(end));
        }
    }

    /// Those that it was last read with. `None` if it has never been read.
    pub fn last_read(&self) -> Option<&[String]> {
        self.publications.as_ref()?.split(String::is_empty).next()
    }

    /// Whether a change that is made now may be for it.
    pub fn may_read(&self, schema: &Schema, table: &Table) -> bool {
        schema.publications_of(table).any(|it| self.may_follow(schema, &it.publication.name))
    }

    pub fn may_follow(&self, schema: &Schema, publication: &String) -> bool {
        self.database == schema.database && may_mean(schema, self.last_read())(publication)
    }

    /// Whether a table has been in one of its publications at any time since its position. One that
    /// is lost still counts, since the tables then have the only copy of what it has missed.
    pub fn may_deliver(&self, schema: &Schema, table: &Table) -> bool {
        let is_read = may_mean(schema, self.publications.as_deref());
        let now = schema.publications_of(table).map(|it| &it.publication.name);
        let earlier = schema.departures_of(table.id).filter(|it| self.position < Some(it.1));
        self.database == schema.database && now.chain(earlier.map(|it| it.0)).any(is_read)
    }

    /// For a stream of these publications that starts at about this time.
    pub fn switch_to(&self, names: &[String], now: Lsn) -> feed::FeedSwitch {
        feed::FeedSwitch { earlier: self.publications_besides(names), until: now }
    }

    /// Those of its earlier readers that are not among these.
    fn publications_besides(&self, names: &[String]) -> Vec<String> {
        let earlier = self.publications.iter().flatten();
        earlier.filter(|it| !it.is_empty() && !names.contains(it)).cloned().collect()
    }

    fn read_with(&self, names: &[String]) -> Vec<String> {
        let earlier = self.publications_besides(names);
        let gap = (!earlier.is_empty()).then(String::new);
        names.iter().cloned().chain(gap).chain(earlier).collect()
    }
}

/// A slot that has never been read may be meant for any publication. So may one that names a
/// missing one that has not been dropped, and so is renamed or misspelt.
fn may_mean<'a>(
    schema: &Schema,
    names: Option<&'a [String]>,
) -> impl Fn(&String) -> bool + use<'a> {
    let is_known = |name: &String| {
        name.is_empty()
            || schema.publication_named(name).is_ok()
            || schema.has_dropped_publication(name)
    };
    let known = names.filter(|all| all.iter().all(is_known));
    move |name| known.is_none_or(|all| all.contains(name))
}

/// The cluster's slots, within a transaction, or else each call by itself.
#[derive(Clone, Copy)]
pub struct Slots<'a> {
    sessions: &'a Rc<Sessions>,
    txn: Option<&'a Txn>,
}

impl<'a> Slots<'a> {
    pub(crate) fn new(sessions: &'a Rc<Sessions>, txn: Option<&'a Txn>) -> Slots<'a> {
        Slots { sessions, txn }
    }

    async fn run<T: DeserializeOwned>(self, operation: Operation) -> Flow<T> {
        match self.txn {
            Some(txn) => Ok(job::decode(&operation.run(txn, &self.sessions.engine).await?)?),
            None => Ok(self.sessions.submit(operation).await?),
        }
    }

    /// It takes no lock, so an open transaction that has changed one slot holds up no other.
    pub(crate) async fn list(self) -> Flow<Vec<Slot>> {
        self.run(Operation::PeekSlots).await
    }

    /// It misses none that is being made, and may have a position already: it waits, or fails.
    pub(crate) async fn list_settled(self) -> Flow<Vec<Slot>> {
        self.run(Operation::ListSlots).await
    }

    pub(crate) async fn is_abandoned(self, slot: &Slot) -> Result<bool> {
        Ok(slot.is_transient() && self.sessions.probe(slot.holder).await?.is_none())
    }

    async fn find(self, name: &str) -> Flow<Option<Slot>> {
        Ok(self.list().await?.into_iter().find(|it| it.name == name))
    }
}

/// A slot whose lock a session has, until this is dropped or its transaction ends.
pub struct HeldSlot<'a> {
    slots: Slots<'a>,
    backend: &'a Backend,
    name: String,
    holder: Entry,
    /// A position after the start of its reader.
    pub read_since: Option<Lsn>,
    inheritance: Cell<inherited::Inheritance>,
    reader: Option<reader::SlotReader>,
}

impl Drop for HeldSlot<'_> {
    fn drop(&mut self) {
        if self.slots.txn.is_none() {
            self.backend.unlock(self.holder.lock);
            self.backend.end_step();
        }
    }
}

impl Backend {
    pub(crate) async fn hold_slot_in<'a>(
        &'a self,
        txn: Option<&'a Txn>,
        name: &str,
        may_wait: bool,
        settings: &Settings,
    ) -> Flow<HeldSlot<'a>> {
        let is_allowed = |c: char| c.is_ascii_lowercase() || c.is_ascii_digit() || c == '_';
        if !(1..64).contains(&name.len()) || !name.chars().all(is_allowed) {
            return Err(error!(INVALID_NAME, "invalid replication slot name \"{name}\"")
                .with_hint("Use up to 63 lower case letters, digits and underscores.")
                .into());
        }
        let lock = Slot::lock(name);
        let is_locked = self.lock(txn, lock, txn.is_some(), may_wait, settings).await?;
        let Some(holder) = self.entry_for(lock).filter(|_| is_locked) else {
            bail!(OBJECT_IN_USE, "replication slot \"{name}\" is active for another session")
        };
        let slots = Slots::new(&self.sessions, txn);
        if txn.is_some() {
            slots.run::<Option<()>>(Operation::MarkSlots).await?;
        }
        Ok(HeldSlot {
            slots,
            backend: self,
            name: name.into(),
            holder,
            read_since: None,
            inheritance: Cell::default(),
            reader: None,
        })
    }

    pub async fn hold_slot(
        &self,
        name: &str,
        may_wait: bool,
        settings: &Settings,
    ) -> Result<HeldSlot<'_>> {
        Ok(self.hold_slot_in(None, name, may_wait, settings).await?)
    }
}

impl HeldSlot<'_> {
    /// One that an earlier session has left behind is as good as gone.
    fn is_there(&self, slot: &Slot) -> bool {
        !slot.is_transient() || slot.holder == self.holder
    }

    /// Keeps every event from now on, until the slot is given a position by [`HeldSlot::advance`].
    pub async fn create(&self, plugin: &str, is_temporary: bool, settings: &Settings) -> Flow<()> {
        let (name, all) = (&self.name, self.slots.list().await?);
        let old = all.iter().find(|it| it.name == *name);
        if plugin != PLUGIN {
            let error = SqlError::unsupported(format!("the output plugin {plugin}"));
            return Err(error.with_hint(format!("Use {PLUGIN}.")).into());
        } else if all.len() >= MOST_SLOTS {
            bail!(CONFIGURATION_LIMIT_EXCEEDED, "all replication slots are in use");
        }
        let slot = Slot {
            name: name.clone(),
            database: self.backend.database,
            is_temporary,
            holder: self.holder,
            position: None,
            is_lost: false,
            publications: None,
        };
        // The one that was left behind may be cleared away meanwhile.
        if old.is_some_and(|it| self.is_there(it))
            || !self.slots.swap(name, old, Some(slot.clone())).await?
                && !self.slots.swap(name, None, Some(slot)).await?
        {
            bail!(DUPLICATE_OBJECT, "replication slot \"{name}\" already exists");
        }
        if is_temporary {
            self.backend.lock(None, self.holder.lock, false, false, settings).await?;
        }
        Ok(())
    }

    /// For one that it has just made, and will give no position.
    pub fn abandon(&self, is_temporary: bool) {
        if is_temporary {
            self.backend.unlock(self.holder.lock);
        }
    }

    pub async fn remove(&self) -> Flow<()> {
        if self.edit(|_| Ok(None)).await?.is_temporary {
            self.backend.unlock(self.holder.lock);
        }
        Ok(())
    }

    /// Takes it over for reading. Returns it as it was.
    pub async fn claim(&self, publications: Option<&[String]>) -> Flow<Slot> {
        let claim = |slot: &Slot| {
            if slot.database != self.backend.database {
                bail!(
                    OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "replication slot \"{}\" was not created in this database",
                    slot.name
                );
            }
            self.inheritance.set(inherited::Inheritance::of(slot));
            let holder = if slot.inherited_at().is_some() { slot.holder } else { self.claimant() };
            let publications =
                publications.map(|it| slot.read_with(it)).or(slot.publications.clone());
            Ok(Some(Slot { holder, publications, ..usable(slot)? }))
        };
        let slot = self.find().await?;
        claim(&slot)?;
        Box::pin(pauses::check_names(self.slots, &slot, publications.unwrap_or_default())).await?;
        self.edit(claim).await
    }

    /// For one that it has made or claimed. A position never goes back.
    pub async fn advance(&self, position: Lsn) -> Flow<()> {
        self.edit(|slot| self.advanced(slot, position)).await.map(drop)
    }

    /// The same, for a position that no stream has acknowledged.
    pub async fn skip_to(&self, position: Lsn) -> Flow<()> {
        Box::pin(pauses::before_skip(self.slots, &self.find().await?, position)).await?;
        self.advance(position).await
    }

    /// Its consumer has acknowledged all that it was sent before `end`. The slot's own position stays,
    /// since a consumer may refuse a slot that is ahead of it.
    pub async fn note_quiet(&self, end: Lsn) -> Flow<()> {
        self.slots.run(Operation::NoteQuiet(self.name.clone(), self.claimant(), end)).await
    }

    fn advanced(&self, slot: &Slot, position: Lsn) -> Result<Option<Slot>> {
        if slot.holder != self.claimant() && slot.inherited_at().is_none() {
            bail!(OBJECT_IN_USE, "replication slot \"{}\" has been taken over", slot.name);
        }
        let mut slot = Slot { position: slot.position.max(Some(position)), ..usable(slot)? };
        if self.read_since.is_some_and(|it| it <= position) {
            slot.publications = slot.last_read().map(Vec::from);
        }
        Ok(Some(slot))
    }

    /// For the error that has ended its stream. Until it is read, a slot may be meant for a
    /// publication that has missed nothing.
    pub async fn note_failure(&self, error: &SqlError) {
        if error.message == feed::invalidated().message {
            _ = self.edit(|slot| Ok(Some(slot.invalidated()))).await;
        }
    }

    /// Returns the slot as it was.
    async fn edit(&self, change: impl Fn(&Slot) -> Result<Option<Slot>>) -> Flow<Slot> {
        loop {
            let old = self.find().await?;
            if self.slots.swap(&self.name, Some(&old), change(&old)?).await? {
                return Ok(old);
            }
        }
    }

    async fn find(&self) -> Flow<Slot> {
        match self.slots.find(&self.name).await?.filter(|it| self.is_there(it)) {
            Some(slot) => Ok(slot),
            None => bail!(UNDEFINED_OBJECT, "replication slot \"{}\" does not exist", self.name),
        }
    }
}

fn usable(slot: &Slot) -> Result<Slot> {
    if slot.is_lost { Err(feed::invalidated()) } else { Ok(slot.clone()) }
}

/// For work that is outside any transaction, and so is never aborted.
impl From<Stop> for SqlError {
    fn from(stop: Stop) -> SqlError {
        match stop {
            Stop::Error(error) => error,
            Stop::Abort(why) => error!(SERIALIZATION_FAILURE, "could not complete: {why:?}"),
        }
    }
}
