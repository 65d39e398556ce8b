//! What a transaction has written in one partition. It reaches the rows only when it commits.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use shardline_store::{Batch, Rows, Space, Tree};
use smallvec::SmallVec;

use crate::Engine;
use crate::ids::{Key, Row};

#[derive(Clone, Debug, Deserialize, Serialize)]
pub(crate) enum Change {
    Put(Row),
    Delete,
    /// Deltas to counters, which are added to the row as it is at commit.
    Add(SmallVec<[(u16, i128); 1]>),
}

impl Change {
    fn applied_to(&self, row: Option<&[u8]>, engine: &dyn Engine) -> Option<Row> {
        match self {
            Change::Put(row) => Some(row.clone()),
            Change::Delete => None,
            Change::Add(deltas) => Some(add(row.expect("a claimed row stays"), deltas, engine)),
        }
    }
}

fn add(row: &[u8], deltas: &[(u16, i128)], engine: &dyn Engine) -> Row {
    let add_one = |row: Row, &(column, delta): &(u16, i128)| {
        Row::from_vec(engine.add_to_counter(&row, column, delta))
    };
    deltas.iter().fold(Row::from_slice(row), add_one)
}

#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub(crate) struct Writes {
    changes: BTreeMap<Key, Change>,
    /// Emptied at commit, after the changes.
    pub dropped: Vec<Space>,
    /// What each write replaced, for rolling back to a savepoint.
    #[serde(skip)]
    journal: Vec<(Key, Option<Box<Change>>)>,
}

impl Writes {
    pub fn is_empty(&self) -> bool {
        self.changes.is_empty()
    }

    /// Whether preparing, committing or even freeing them takes long enough to need a turn of its
    /// own. A bulk load has such writes in every partition, and all of them in one turn would keep
    /// the node silent until its peers took it for dead.
    pub fn are_heavy(&self) -> bool {
        self.changes.len() > 256
    }

    pub fn get(&self, key: &Key) -> Option<&Change> {
        self.changes.get(key)
    }

    pub fn keys(&self) -> impl Iterator<Item = &Key> {
        self.changes.keys()
    }

    pub fn set(&mut self, key: Key, change: Change) {
        let replaced = self.changes.insert(key.clone(), change);
        self.journal.push((key, replaced.map(Box::new)));
    }

    pub fn mark(&self) -> usize {
        self.journal.len()
    }

    pub fn roll_back(&mut self, mark: usize) {
        for (key, replaced) in self.journal.drain(mark.min(self.journal.len())..).rev() {
            match replaced {
                Some(change) => self.changes.insert(key, *change),
                None => self.changes.remove(&key),
            };
        }
    }

    /// A row as this transaction sees it.
    pub fn read(&self, rows: &Rows, key: &Key, engine: &dyn Engine) -> Option<Row> {
        let committed = || rows.get(key.space(), key.bytes());
        match self.changes.get(key) {
            None => committed().map(Row::from_slice),
            Some(change @ Change::Add(_)) => change.applied_to(committed(), engine),
            Some(change) => change.applied_to(None, engine),
        }
    }

    /// A space's rows as this transaction sees them within a range.
    pub fn view(&self, rows: &Rows, from: &Key, to: &Key, engine: &dyn Engine) -> Tree {
        let mut tree = rows.tree(from.space()).clone();
        for key in self.changes.range(from..to).map(|(key, _)| key) {
            match self.read(rows, key, engine) {
                Some(row) => tree.put(key.bytes(), &row),
                None => tree.remove(key.bytes()),
            }
        }
        tree
    }

    /// Adds the writes to a commit record.
    pub fn commit_into(&self, batch: &mut Batch, rows: &Rows, engine: &dyn Engine) {
        for (key, change) in &self.changes {
            match change {
                Change::Put(row) => batch.put(key.space(), key.bytes(), row),
                Change::Delete => batch.delete(key.space(), key.bytes()),
                Change::Add(_) => {
                    let row = self.read(rows, key, engine).expect("a claimed row stays");
                    batch.put(key.space(), key.bytes(), &row);
                }
            }
        }
        self.dropped.iter().for_each(|&space| batch.clear_space(space));
    }
}
