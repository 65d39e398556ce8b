//! What a transaction has written in one partition. It reaches the rows only when it commits.

use std::borrow::Cow;
use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use shardline_store::{Batch, Change as BatchChange, Rows, Space, changes};
use smallvec::SmallVec;

use crate::ids::{CATALOG, EVENTS, Key, Row, SHARES, as_bytes};
use crate::message::encode;
use crate::participant::bulk::ITEM_BYTES;

use crate::snapshot::Stamp;
use crate::snapshot::pin::Effect;
use crate::split::copy::shadow_of;
use crate::{Claim, CommandId, Engine, FIRST_ENGINE_SPACE, Overwritten, RowCursor};

#[derive(Clone, Debug, Deserialize, Serialize)]
pub(crate) enum Change {
    Put(#[serde(with = "as_bytes")] Row),
    Delete,
    /// Deltas to counters, which are added to the row as it is at commit.
    Add(Deltas),
    /// The same, with a patch for [`Engine::amend`]. Only release 0.6 has logged it. Since cluster version 6.
    Amend(Box<(Deltas, Row)>),
}

pub(crate) type Deltas = SmallVec<[(u16, i128); 1]>;

impl Change {
    /// An addition's lock keeps its row. If that has failed, and the row is gone, the addition counts as
    /// having come before the delete. It may be in the log, and a panic would end each of its primaries.
    pub fn applied_to(&self, row: Option<&[u8]>, engine: &dyn Engine) -> Option<Row> {
        match self {
            Change::Put(row) => Some(Row::from_slice(row)),
            Change::Delete => None,
            Change::Add(deltas) => Some(Row::from_vec(add(row?, deltas, engine).into_owned())),
            Change::Amend(amendment) => {
                let row = add(row?, &amendment.0, engine);
                Some(Row::from_vec(engine.amend(&row, &amendment.1)))
            }
        }
    }
}

fn add<'a>(row: &'a [u8], deltas: &[(u16, i128)], engine: &dyn Engine) -> Cow<'a, [u8]> {
    let add_one = |row: Cow<[u8]>, &(column, delta): &(u16, i128)| {
        Cow::Owned(engine.add_to_counter(&row, column, delta))
    };
    deltas.iter().fold(Cow::Borrowed(row), add_one)
}

/// Whether claims hold on a row to which nobody else can be adding.
pub(crate) fn hold_alone(row: &[u8], own: &Deltas, claims: &[Claim], engine: &dyn Engine) -> bool {
    claims.iter().enumerate().all(|(rank, &Claim { column, min, max, .. })| {
        let so_far = claims[..=rank].iter().map(|claim| (claim.column, claim.delta));
        let mut deltas = own.iter().copied().chain(so_far).filter(|&(it, _)| it == column);
        let value = engine.counter(row, column);
        let sum = value.and_then(|value| deltas.try_fold(value, |sum, it| sum.checked_add(it.1)));
        sum.is_some_and(|sum| (min..=max).contains(&sum))
    })
}

/// Up to this many changes are searched one by one.
const FEW: usize = 16;

#[derive(Debug, Default, Deserialize, Serialize)]
pub(crate) struct Writes {
    /// In the order made, so that rolling back is cutting the end off. A key's last one counts.
    changes: Vec<Written>,
    /// Emptied at commit, after the changes.
    pub dropped: Vec<Space>,
    /// Replaced at commit by their shadows; see `split`.
    pub shadowed: Vec<Space>,
    /// How many slices have been taken out of the changes.
    pub slices: u32,
    /// If it has published events: the rows to which they report additions.
    pub published: Option<BTreeSet<Key>>,
    /// The size of all the keys and rows that were ever among them.
    #[serde(skip)]
    bytes: usize,
    /// How many events were ever among them.
    #[serde(skip)]
    pub event_count: u32,
    /// The size of the events that are among them.
    #[serde(skip)]
    event_bytes: usize,
    /// The size of those that have been added since somebody last asked.
    #[serde(skip)]
    new_event_bytes: usize,
    /// The size of all that were ever among them, by topic.
    #[serde(skip)]
    pub topic_bytes: Vec<(Option<u32>, usize)>,
    /// What its claims will weigh in the records that cannot be sliced; see `bulk`.
    #[serde(skip)]
    pub claimed_bytes: usize,
    /// The rows that a speculative branch has claims on, as it found them. It has no lock, so the
    /// committed ones may have become anything since.
    #[serde(skip)]
    pub found: Vec<(Key, Row)>,
    /// Where each key's last change is, once there are more than a few.
    #[serde(skip)]
    index: BTreeMap<Key, usize>,
    /// How many changes `take_slice` has gone through.
    #[serde(skip)]
    sliced: usize,
    #[serde(skip)]
    latest_command: CommandId,
    /// Whether its slot is known to have just the rows that it would stage. Whatever alters those clears it.
    #[serde(skip)]
    is_staged: Cell<bool>,
}

#[derive(Debug, Deserialize, Serialize)]
struct Written {
    key: Key,
    change: Change,
    /// The same key's change before this one.
    replaces: Option<usize>,
    is_replaced: bool,
    #[serde(skip)]
    command: CommandId,
}

impl Written {
    /// Only a whole row of the engine's, whose commit needs nothing that is not yet known.
    #[inline]
    fn can_be_staged(&self) -> bool {
        !(self.is_replaced
            || self.key.space() < FIRST_ENGINE_SPACE
            || matches!(self.change, Change::Add(_) | Change::Amend(_)))
    }

    fn staged(&self) -> Option<BatchChange<'_>> {
        let (space, key) = (self.key.space(), self.key.bytes());
        self.can_be_staged().then(|| match &self.change {
            Change::Put(row) => BatchChange::Put(space, key, row),
            _ => BatchChange::Delete(space, key),
        })
    }

    fn event_bytes(&self) -> usize {
        match &self.change {
            Change::Put(row) if self.key.space() == EVENTS => self.key.bytes().len() + row.len(),
            _ => 0,
        }
    }
}

/// What a branch that goes on needs beside its encoded [`Writes`]. Since cluster version 6.
#[derive(Deserialize, Serialize)]
pub(crate) struct Tallies {
    /// That of each change.
    commands: Vec<CommandId>,
    latest_command: CommandId,
    bytes: usize,
    event_count: u32,
    event_bytes: usize,
    topic_bytes: Vec<(Option<u32>, usize)>,
    claimed_bytes: usize,
}

impl Writes {
    pub fn tallies(&self) -> Tallies {
        let Writes { latest_command, bytes, event_count, event_bytes, claimed_bytes, .. } = *self;
        let commands = self.changes.iter().map(|it| it.command).collect();
        let topic_bytes = self.topic_bytes.clone();
        Tallies {
            commands,
            latest_command,
            bytes,
            event_count,
            event_bytes,
            topic_bytes,
            claimed_bytes,
        }
    }

    pub fn with_tallies(mut self, tallies: Tallies) -> Writes {
        let Tallies {
            commands,
            latest_command,
            bytes,
            event_count,
            event_bytes,
            topic_bytes,
            claimed_bytes,
        } = tallies;
        self.changes.iter_mut().zip(commands).for_each(|(it, command)| it.command = command);
        if self.changes.len() > FEW {
            self.index = self.changes.iter().map(|written| written.key.clone()).zip(0..).collect();
        }
        Writes {
            latest_command,
            bytes,
            event_count,
            event_bytes,
            topic_bytes,
            claimed_bytes,
            ..self
        }
    }

    /// Keeps only its buffer, unless that has grown large.
    pub fn clear(&mut self) {
        let Writes {
            changes,
            dropped,
            shadowed,
            slices,
            published,
            bytes,
            event_count,
            event_bytes,
            new_event_bytes,
            topic_bytes,
            claimed_bytes,
            found,
            index,
            sliced,
            latest_command,
            is_staged,
        } = self;
        is_staged.set(false);
        let is_plain = changes.capacity() <= FEW
            && dropped.capacity() + shadowed.capacity() + found.capacity() == 0
            && index.is_empty();
        if !is_plain {
            return *self = Writes::default();
        }
        changes.clear();
        topic_bytes.clear();
        *published = None;
        (
            *slices,
            *bytes,
            *event_count,
            *event_bytes,
            *new_event_bytes,
            *claimed_bytes,
            *sliced,
            *latest_command,
        ) = Default::default();
    }

    /// For a branch whose job is to be run again. What others have dropped meanwhile must still be emptied.
    pub fn forget_run(&mut self) {
        let dropped = std::mem::take(&mut self.dropped);
        self.clear();
        self.dropped = dropped;
    }

    pub fn event_bytes(&self) -> usize {
        self.event_bytes
    }

    pub fn take_new_event_bytes(&mut self) -> usize {
        std::mem::take(&mut self.new_event_bytes)
    }

    pub fn is_empty(&self) -> bool {
        self.changes.is_empty() && self.slices == 0
    }

    /// Whether preparing, committing or even freeing them takes long enough to need a turn of its
    /// own. A bulk load has such writes in every partition, and all of them in one turn would keep
    /// the node silent until its peers took it for dead.
    pub fn are_heavy(&self) -> bool {
        self.changes.len() > 256 || self.slices > 0
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    #[inline]
    fn position(&self, key: &Key) -> Option<usize> {
        match self.index.is_empty() {
            true => self.changes.iter().rposition(|written| written.key == *key),
            false => self.index.get(key).copied(),
        }
    }

    #[inline]
    pub fn get(&self, key: &Key) -> Option<&Change> {
        self.position(key).map(|at| &self.changes[at].change)
    }

    fn latest(&self) -> impl Iterator<Item = &Written> {
        self.changes.iter().filter(|written| !written.is_replaced)
    }

    pub fn keys(&self) -> impl Iterator<Item = &Key> {
        self.latest().map(|written| &written.key)
    }

    pub fn changes(&self) -> impl Iterator<Item = (&Key, &Change)> {
        self.latest().map(|written| (&written.key, &written.change))
    }

    pub fn events(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        self.latest().filter_map(|Written { key, change, .. }| match change {
            Change::Put(row) if key.space() == EVENTS => Some((key.bytes(), &row[..])),
            _ => None,
        })
    }

    /// Replaces the events for which `rewrite` gives another.
    pub fn rewrite_events(&mut self, rewrite: impl Fn(&[u8]) -> Option<Vec<u8>>) {
        for Written { key, change, .. } in &mut self.changes {
            if let Change::Put(event) = change
                && key.space() == EVENTS
                && let Some(new) = rewrite(event)
            {
                *event = Row::from_vec(new);
            }
        }
    }

    pub fn added_to(&self) -> impl Iterator<Item = &Key> {
        self.latest().filter(|it| matches!(it.change, Change::Add(_))).map(|it| &it.key)
    }

    pub fn set(&mut self, key: Key, change: Change) {
        self.set_by(CommandId::default(), key, change);
    }

    #[inline(always)]
    pub fn set_by(&mut self, command: CommandId, key: Key, change: Change) {
        self.is_staged.set(false);
        self.latest_command = self.latest_command.max(command);

        self.bytes += key.bytes().len();
        if let Change::Put(row) = &change {
            self.bytes += row.len();
        }
        let replaces = if self.changes.is_empty() { None } else { self.replace(&key) };
        // Unlike `push`, this builds it in its place.
        self.changes.extend(std::iter::once_with(|| Written {
            key,
            change,
            replaces,
            is_replaced: false,
            command,
        }));
        let written = self.changes.last().expect("it was just added");
        self.event_bytes += written.event_bytes();
        self.new_event_bytes += written.event_bytes();
    }

    /// Before a key's next change is added. Returns where its last one is.
    fn replace(&mut self, key: &Key) -> Option<usize> {
        if self.changes.len() >= FEW && self.index.is_empty() {
            self.index = self.changes.iter().map(|written| written.key.clone()).zip(0..).collect();
        }
        let replaces = match self.index.is_empty() {
            true => self.position(key),
            false => self.index.insert(key.clone(), self.changes.len()),
        };
        replaces.inspect(|&at| self.changes[at].is_replaced = true)
    }

    /// What it has added to a row's counters, unless it has replaced or deleted the row.
    pub fn deltas(&self, key: &Key) -> Option<Deltas> {
        match self.get(key) {
            None => Some(Deltas::new()),
            Some(Change::Add(deltas)) => Some(deltas.clone()),
            Some(Change::Put(_) | Change::Delete | Change::Amend(_)) => None,
        }
    }

    /// Adds the claims to the row's `deltas`.
    pub fn add(&mut self, command: CommandId, key: Key, mut deltas: Deltas, claims: &[Claim]) {
        // One sum a column: every change is kept and prepared, so a list would grow quadratically.
        for claim in claims.iter().filter(|claim| claim.delta != 0) {
            match deltas.iter_mut().find(|(column, _)| *column == claim.column) {
                Some((_, sum)) => *sum += claim.delta,
                None => deltas.push((claim.column, claim.delta)),
            }
        }
        if !deltas.is_empty() {
            self.set_by(command, key, Change::Add(deltas));
        }
    }

    /// Leaves a key out of the commit.
    pub fn discard(&mut self, key: &Key) {
        self.is_staged.set(false);
        if let Some(at) = self.position(key) {
            self.changes[at].is_replaced = true;
        }
    }

    pub fn latest_command(&self) -> CommandId {
        self.latest_command
    }

    pub fn mark(&self) -> usize {
        self.changes.len()
    }

    pub fn roll_back(&mut self, mark: usize) {
        self.is_staged.set(false);
        while self.changes.len() > mark {
            let written = self.changes.pop().expect("it is not empty");
            self.event_bytes = self.event_bytes.saturating_sub(written.event_bytes());
            let Written { key, replaces, .. } = written;
            if let Some(at) = replaces {
                self.changes[at].is_replaced = false;
                self.index.entry(key).and_modify(|last| *last = at);
            } else {
                self.index.remove(&key);
            }
        }
    }

    /// The row that its changes apply to.
    #[inline]
    pub fn base<'a>(&'a self, rows: &'a Rows, key: &Key) -> Option<&'a [u8]> {
        let found = self.found.iter().find(|(it, _)| it == key).map(|(_, row)| &row[..]);
        found.or_else(|| rows.get(key.space(), key.bytes()))
    }

    /// A row as this transaction sees it.
    pub fn read(&self, rows: &Rows, key: &Key, engine: &dyn Engine) -> Option<Row> {
        self.view(rows, key, engine).map(|row| Row::from_slice(&row))
    }

    /// The same, which is copied only if it has been added to.
    #[inline]
    pub fn view<'a>(
        &'a self,
        rows: &'a Rows,
        key: &Key,
        engine: &dyn Engine,
    ) -> Option<Cow<'a, [u8]>> {
        match self.get(key) {
            None => self.base(rows, key).map(Cow::Borrowed),
            Some(Change::Put(row)) => Some(Cow::Borrowed(row)),
            Some(Change::Delete) => None,
            Some(Change::Add(deltas)) => {
                let row = self.base(rows, key);
                debug_assert!(row.is_some(), "a claimed row stays");
                Some(add(row?, deltas, engine))
            }
            Some(change @ Change::Amend(_)) => {
                change.applied_to(self.base(rows, key), engine).map(|row| row.into_vec().into())
            }
        }
    }

    /// A row as it was before `command`, if that or a later one has changed it.
    pub fn before(
        &self,
        command: CommandId,
        rows: &Rows,
        key: &Key,
        engine: &dyn Engine,
    ) -> Option<Overwritten> {
        let first = self.versions(key).take_while(|version| version.command >= command).last()?;
        let committed = self.base(rows, key);
        let row = match first.replaces {
            Some(at) => self.changes[at].change.applied_to(committed, engine),
            None => committed.map(Row::from_slice),
        };
        Some(Overwritten { by: first.command, row })
    }

    /// Whether a command before this one has written a key.
    pub fn wrote_before(&self, command: CommandId, key: &Key) -> bool {
        self.versions(key).any(|version| version.command < command)
    }

    /// A key's changes, the last first.
    fn versions(&self, key: &Key) -> impl Iterator<Item = &Written> {
        let written = |at: usize| &self.changes[at];
        std::iter::successors(self.position(key).map(written), move |it| it.replaces.map(written))
    }

    pub fn keys_in<'a>(&'a self, from: &'a Key, to: &'a Key) -> impl Iterator<Item = &'a Key> {
        let unindexed = self.changes.iter().take_while(|_| self.index.is_empty());
        let unindexed =
            unindexed.map(|written| &written.key).filter(move |key| (from..to).contains(key));
        self.index.range(from..to).map(|(key, _)| key).chain(unindexed)
    }

    /// Makes a cursor show this transaction's writes within a range. Returns where to go on from, if they
    /// weigh more than `room`.
    pub fn overlay(
        &self,
        cursor: &mut RowCursor,
        rows: &Rows,
        (from, to): (&Key, &Key),
        mut room: usize,
        engine: &dyn Engine,
    ) -> Option<Key> {
        for key in self.keys_in(from, to) {
            // Only the index has them in order.
            if room == 0 && !self.index.is_empty() {
                return Some(key.clone());
            }
            let row = self.read(rows, key, engine);
            room = room.saturating_sub(ITEM_BYTES + row.as_ref().map_or(0, Row::len));
            cursor.set(key.bytes(), row.as_deref());
        }
        None
    }

    /// Gives up the next of the engine's whole rows, for good. See `bulk`.
    pub fn take_slice(&mut self, bytes: usize) -> Option<Batch> {
        self.is_staged.set(false);
        let mut slice = Batch::new();
        while slice.as_bytes().len() < bytes
            && let Some(Written { key, change, is_replaced, .. }) =
                self.changes.get_mut(self.sliced)
        {
            self.sliced += 1;
            match change {
                _ if key.space() < FIRST_ENGINE_SPACE && key.space() != EVENTS => continue,
                // The feed needs such a row as it was before.
                _ if self.published.as_ref().is_some_and(|it| it.contains(key)) => continue,
                Change::Add(_) | Change::Amend(_) => continue,
                _ if *is_replaced => {}
                Change::Put(row) => slice.put(key.space(), key.bytes(), row),
                Change::Delete => slice.delete(key.space(), key.bytes()),
            }
            if !std::mem::replace(is_replaced, true) {
                self.index.remove(key);
            }
            *change = Change::Delete;
        }
        if slice.is_empty() {
            self.changes.retain(|written| !written.is_replaced);
            self.changes.iter_mut().for_each(|written| written.replaces = None);
            (self.index, self.sliced) = (BTreeMap::new(), self.changes.len());
            return None;
        }
        self.slices += 1;
        Some(slice)
    }

    /// Gives up the catalog's pointer and rows, for good. See `bulk`.
    pub fn take_catalog(&mut self) -> Batch {
        let mut batch = Batch::new();
        for Written { key, change, is_replaced, .. } in &mut self.changes {
            if key.space() <= CATALOG && !std::mem::replace(is_replaced, true) {
                match std::mem::replace(change, Change::Delete) {
                    Change::Put(row) => batch.put(key.space(), key.bytes(), &row),
                    Change::Delete | Change::Add(_) | Change::Amend(_) => {
                        batch.delete(key.space(), key.bytes())
                    }
                }
            }
        }
        batch
    }

    pub fn effects(&self) -> impl Iterator<Item = Effect> {
        let mut spaces = Batch::new();
        self.commit_spaces_into(&mut spaces);
        let changes = self.latest().map(|it| Effect::Change(it.key.clone(), it.change.clone()));
        changes.chain([Effect::Batch(spaces.into_bytes())])
    }

    /// Adds the engine's whole rows to a batch, and returns how many there are.
    pub fn stage_into(&self, batch: &mut Batch) -> usize {
        let mut count = 0;
        for Written { key, change, .. } in self.changes.iter().filter(|it| it.can_be_staged()) {
            match change {
                Change::Put(row) => batch.put(key.space(), key.bytes(), row),
                _ => batch.delete(key.space(), key.bytes()),
            }
            count += 1;
        }
        count
    }

    /// Whether `stage_into` would give this batch, which is its slot's.
    #[inline]
    pub fn stages_just<'a>(&'a self, batch: impl Fn() -> &'a [u8]) -> bool {
        let is_same = || self.changes.iter().filter_map(Written::staged).eq(changes(batch()));
        debug_assert!(!self.is_staged.get() || is_same());
        self.is_staged.get() || is_same()
    }

    pub fn note_staged(&self) {
        self.is_staged.set(true);
    }

    /// A number that sorts this key among those that it would give. None if it would not, or if that
    /// would take long to find out.
    #[inline]
    pub fn staged_at(&self, key: &Key) -> Option<usize> {
        (self.changes.len() <= FEW || !self.index.is_empty()).then_some(())?;
        self.position(key).filter(|&at| self.changes[at].can_be_staged())
    }

    /// Whether its change to a key is just to add each of these claims' deltas to a column of its own.
    /// False if that would take long to find out.
    #[inline]
    pub fn surely_adds_just(&self, key: &Key, claims: &[Claim]) -> bool {
        let claimed = claims.iter().filter(|it| it.delta != 0).map(|it| (it.column, it.delta));
        (self.changes.len() <= FEW || !self.index.is_empty())
            && matches!(self.get(key), Some(Change::Add(deltas)) if deltas.iter().copied().eq(claimed))
    }

    /// How many keys it changes, if it does nothing else.
    #[inline]
    pub fn only_keys(&self) -> Option<usize> {
        let is_plain = self.dropped.is_empty()
            && self.shadowed.is_empty()
            && self.slices == 0
            && self.published.is_none();
        is_plain.then(|| self.latest().count())
    }

    /// All but those rows, in a form that decodes as `Writes`.
    pub fn unstaged(&self) -> impl Serialize {
        let mut changes = SmallVec::<[_; 4]>::new();
        for written in self.latest().filter(|it| !it.can_be_staged()) {
            changes.push((&written.key, &written.change, None::<usize>, false));
        }
        (changes, &self.dropped, &self.shadowed, self.slices, &self.published)
    }

    /// Puts those rows back, and returns their keys.
    pub fn restore_staged(&mut self, batch: &[u8]) -> impl Iterator<Item = &Key> {
        let (first, command) = (self.changes.len(), CommandId::default());
        for change in changes(batch) {
            let (key, change) = match change {
                BatchChange::Put(space, key, row) => {
                    (Key::new(space, key), Change::Put(Row::from_slice(row)))
                }
                BatchChange::Delete(space, key) => (Key::new(space, key), Change::Delete),
                _ => unreachable!("only rows are staged"),
            };
            self.changes.push(Written { key, change, replaces: None, is_replaced: false, command });
        }
        self.changes[first..].iter().map(|written| &written.key)
    }

    /// Adds to a commit record the writes that `stage_into` leaves, but for the events.
    pub fn commit_into(&self, batch: &mut Batch, rows: &Rows, stamp: Stamp, engine: &dyn Engine) {
        for Written { key, change, .. } in self.latest().filter(|it| !it.can_be_staged()) {
            match change {
                _ if key.space() == EVENTS => {}
                Change::Put(row) if key.space() == SHARES => {
                    batch.put(SHARES, key.bytes(), &[&row[..], &encode(&stamp)].concat());
                }
                Change::Put(row) => batch.put(key.space(), key.bytes(), row),
                Change::Delete => batch.delete(key.space(), key.bytes()),
                Change::Add(_) | Change::Amend(_) => {
                    match (rows.get(key.space(), key.bytes()), change) {
                        (Some(row), Change::Add(deltas)) => {
                            batch.put(key.space(), key.bytes(), &add(row, deltas, engine));
                        }
                        (row, _) => match change.applied_to(row, engine) {
                            Some(row) => batch.put(key.space(), key.bytes(), &row),
                            None => tracing::error!(
                                "on a bug, a row was deleted beside an addition to it"
                            ),
                        },
                    }
                }
            }
        }
        self.commit_spaces_into(batch);
    }

    fn commit_spaces_into(&self, batch: &mut Batch) {
        self.dropped.iter().for_each(|&space| batch.clear_space(space));
        for &space in &self.shadowed {
            batch.swap_spaces(space, shadow_of(space));
            batch.clear_space(shadow_of(space));
        }
    }
}
