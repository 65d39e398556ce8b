//! Learns which reads are usually followed by a write of what they read.
//!
//! Two open transactions that both read a row and then write it deadlock, and a client sees the abort.
//! Their later statements are not known in advance, as a function's are (`plan::locking`). So each
//! node counts, for each statement and space, how many of its read locks are later upgraded. While
//! most are, the statement takes an exclusive lock at once. The counting goes on, so a wrong lesson
//! is unlearnt.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use rustc_hash::FxHashMap;
use shardline_store::Space;
use shardline_transaction::{Abort, Mode, Row, RowHandle};
use smallvec::SmallVec;

use crate::access::Privilege;
use crate::execute::Run;

/// Both counts are halved after this many reads.
const WINDOW: u32 = 64;
/// So few upgrades could be chance.
const FEWEST_UPGRADES: u32 = 4;
const MOST_READS_A_TRANSACTION: usize = 64;
const GENERATION: usize = 1024;

#[derive(Default)]
pub struct Upgrades {
    histories: RefCell<Recent<(u32, Space), Rc<History>>>,
    /// By transaction, the reads that have not been upgraded.
    reads: RefCell<Recent<u128, Vec<Read>>>,
}

#[derive(Default)]
struct History {
    reads: Cell<u32>,
    upgrades: Cell<u32>,
    /// What the latest was upgraded to.
    upgraded_to: Cell<Option<Mode>>,
}

type Key = SmallVec<[u8; 24]>;

struct Read {
    space: Space,
    from: Key,
    /// `None` for the one key `from`.
    to: Option<Key>,
    /// What it asked for, and not what it was given.
    mode: Mode,
    history: Rc<History>,
}

/// A map that forgets what has not been used for a generation. Nobody says when a transaction ends.
struct Recent<K, V> {
    young: FxHashMap<K, V>,
    old: FxHashMap<K, V>,
}

impl<K, V> Default for Recent<K, V> {
    fn default() -> Self {
        Recent { young: FxHashMap::default(), old: FxHashMap::default() }
    }
}

impl<K: Copy + Eq + std::hash::Hash, V: Default> Recent<K, V> {
    fn entry(&mut self, key: K) -> &mut V {
        if self.young.len() >= GENERATION {
            self.old = std::mem::take(&mut self.young);
        }
        self.young.entry(key).or_insert_with(|| self.old.remove(&key).unwrap_or_default())
    }
}

impl Upgrades {
    /// For a deadlock's victim, which had no chance to upgrade the rest. In a storm of deadlocks nearly all
    /// are victims, and their reads would keep the lesson that ends it from being learnt.
    pub fn forget_reads_of(&self, txn: u128) {
        for Read { history, .. } in std::mem::take(self.reads.borrow_mut().entry(txn)) {
            history.reads.update(|count| count.saturating_sub(1));
        }
    }
}

impl History {
    fn is_usually_upgraded(&self) -> bool {
        self.upgrades.get() >= FEWEST_UPGRADES && 2 * self.upgrades.get() > self.reads.get()
    }

    fn count_read(&self) {
        if self.reads.get() >= WINDOW {
            self.reads.update(|count| count / 2);
            self.upgrades.update(|count| count / 2);
        }
        self.reads.update(|count| count + 1);
    }
}

impl Read {
    fn is_upgraded_by(&self, space: Space, key: &[u8], mode: Mode) -> bool {
        let covers = match &self.to {
            Some(to) => (&self.from[..]..&to[..]).contains(&key),
            None => self.from[..] == *key,
        };
        let goes_with_others = matches!(
            (self.mode, mode),
            (Mode::KeyShare, Mode::Escrow) | (Mode::Exists, Mode::Escrow | Mode::Update)
        );
        covers && self.space == space && !goes_with_others
    }
}

impl Run {
    /// [`shardline_transaction::Txn::get`], under the lock that has been learnt.
    #[inline]
    pub(crate) fn get(
        &self,
        space: Space,
        key: &[u8],
        mode: Mode,
    ) -> impl Future<Output = Result<Option<Row>, Abort>> {
        self.txn.get(space, key, self.lock_mode(space, key, None, mode))
    }

    /// The same, for a row that may then be written.
    pub(crate) async fn get_to_change(
        &self,
        space: Space,
        key: &[u8],
        mode: Mode,
    ) -> Result<Option<(Row, RowHandle)>, Abort> {
        let lock = self.txn.lock_row(space, key, self.lock_mode(space, key, None, mode)).await?;
        Ok(self.txn.read_row(&lock, |row| row.map(Row::from_slice))?.zip(Some(lock)))
    }

    #[inline]
    pub(crate) fn lock_mode(
        &self,
        space: Space,
        from: &[u8],
        to: Option<&[u8]>,
        mode: Mode,
    ) -> Mode {
        match self.script.open_statement() {
            Some(statement) if !self.modes.read_only && !self.has_unasked_snapshot() => {
                self.learn(statement, space, from, to, mode)
            }
            _ => mode,
        }
    }

    /// Reads a row under an exclusive lock that is not yet a row lock.
    pub(crate) async fn examine(
        &self,
        space: Space,
        key: &[u8],
        mode: Mode,
    ) -> Result<Option<Row>, Abort> {
        if self.script.open_statement().is_some() {
            self.count_upgrades(space, key, mode);
        }
        self.txn.anticipate(space, key);
        self.txn.get(space, key, mode).await
    }

    fn count_upgrades(&self, space: Space, from: &[u8], mode: Mode) {
        let mut reads = self.engine.upgrades().reads.borrow_mut();
        let reads = reads.entry(self.txn.id());
        for read in reads.extract_if(.., |read| read.is_upgraded_by(space, from, mode)) {
            read.history.upgrades.update(|count| count + 1);
            read.history.upgraded_to.set(Some(mode));
        }
    }

    fn learn(
        &self,
        statement: u32,
        space: Space,
        from: &[u8],
        to: Option<&[u8]>,
        mode: Mode,
    ) -> Mode {
        if !mode.is_read() {
            self.count_upgrades(space, from, mode);
            if to.is_none() {
                self.txn.end_anticipation(space, from);
            }
            return mode;
        }
        let upgrades = self.engine.upgrades();
        let mut reads = upgrades.reads.borrow_mut();
        let reads = reads.entry(self.txn.id());
        let history = upgrades.histories.borrow_mut().entry((statement, space)).clone();
        let (is_usually_upgraded, upgraded_to) =
            (history.is_usually_upgraded(), history.upgraded_to.get());
        let is_same =
            |read: &&mut Read| read.from[..] == *from && Rc::ptr_eq(&read.history, &history);
        if let Some(again) = reads.last_mut().filter(is_same) {
            again.mode = mode;
        } else if reads.len() < MOST_READS_A_TRANSACTION {
            history.count_read();
            reads.push(Read { space, from: from.into(), to: to.map(Key::from), mode, history });
        }
        if !is_usually_upgraded || !self.may_change(space) || self.txn.is_input(space) {
            return mode;
        }
        if to.is_none() {
            self.txn.anticipate(space, from);
        }
        upgraded_to.filter(|it| it.is_exclusive()).unwrap_or(Mode::Update)
    }

    /// A role that may only read must not be able to hold up other readers.
    fn may_change(&self, space: Space) -> bool {
        let database = self.database();
        let mut tables = database.schema.tables.values();
        let table = tables.find(|table| table.spaces().any(|it| it == space));
        table.is_some_and(|table| self.may(table.id, Privilege::AnyChange))
    }
}
