//! What programs mean: a database on one machine that runs one transaction at a time.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::Range;

use shardline_transaction::PartitionId;

use crate::workload::program::{Fact, Job, Report, Row, Seen, Slot, Step, Table, TxnId, Write};

#[derive(Clone, Copy, Eq, Hash, Ord, PartialEq, PartialOrd)]
enum Key {
    Catalog,
    Definition,
    Row(Table, PartitionId, Slot),
}

#[derive(Default)]
pub struct Model {
    rows: BTreeMap<Key, Row>,
    /// What each change replaced, so that the search for an order can take transactions back.
    undo: Vec<(Key, Option<Row>)>,
    digest: u64,
}

/// A state that the model can return to.
#[derive(Clone, Copy)]
pub struct Mark(usize);

impl Model {
    /// Runs a job, leaves its changes in place even if it fails, and returns what it saw.
    pub fn run(&mut self, job: &Job) -> Vec<Seen> {
        let mut run = Run { model: self, id: job.id, seen: Vec::new() };
        let _ = run.steps(PartitionId::SYSTEM, &job.steps);
        run.seen
    }

    pub fn row(&self, (table, partition, slot): (Table, PartitionId, Slot)) -> Option<Row> {
        self.rows.get(&Key::Row(table, partition, slot)).copied()
    }

    /// Equal for equal rows, however they came about.
    pub fn digest(&self) -> u64 {
        self.digest
    }

    pub fn mark(&self) -> Mark {
        Mark(self.undo.len())
    }

    pub fn return_to(&mut self, mark: Mark) {
        for (key, row) in self.undo.split_off(mark.0).into_iter().rev() {
            self.replace(key, row);
        }
    }

    fn set(&mut self, key: Key, row: Option<Row>) {
        let old = self.replace(key, row);
        self.undo.push((key, old));
    }

    fn replace(&mut self, key: Key, row: Option<Row>) -> Option<Row> {
        let old = match row {
            Some(row) => self.rows.insert(key, row),
            None => self.rows.remove(&key),
        };
        for row in [old, row].into_iter().flatten() {
            let mut hasher = DefaultHasher::new();
            (key, row).hash(&mut hasher);
            self.digest ^= hasher.finish();
        }
        old
    }
}

struct Run<'a> {
    model: &'a mut Model,
    id: TxnId,
    seen: Vec<Seen>,
}

struct Failed;

impl Run<'_> {
    fn steps(&mut self, here: PartitionId, steps: &[Step]) -> Result<(), Failed> {
        steps.iter().try_for_each(|step| self.step(here, step))
    }

    fn step(&mut self, here: PartitionId, step: &Step) -> Result<(), Failed> {
        match step {
            &Step::Read(table, slot) => {
                self.seen.push(Seen::Row(self.get(Key::Row(table, here, slot))));
            }
            &Step::Exists(table, slot) => {
                self.seen.push(Seen::Exists(self.get(Key::Row(table, here, slot)).is_some()));
            }
            Step::Scan(table, slots) => drop(self.scan(*table, here, slots)),
            &Step::Require { slot, exists } => {
                if self.get(Key::Row(Table::Lists, here, slot)).is_some() != exists {
                    return Err(self.fail(Fact::Unmet));
                }
            }
            &Step::Write(slot, write) => self.write(here, slot, write)?,
            Step::Purge(slots) => {
                for (slot, _) in self.scan(Table::Lists, here, slots) {
                    self.model.set(Key::Row(Table::Lists, here, slot), None);
                }
            }
            &Step::Claim(slot, delta) => self.write(here, slot, Write::Add(delta))?,
            &Step::Band(slot) => {
                let account = self.get(Key::Row(Table::Accounts, here, slot));
                self.seen.push(Seen::Balance(account.unwrap_or(Row::NEW_ACCOUNT).band()));
            }
            &Step::Pin(slot) => {
                let account = self.get(Key::Row(Table::Accounts, here, slot));
                self.seen.push(Seen::Balance(account.unwrap_or(Row::NEW_ACCOUNT).0));
            }
            Step::ReadCatalog => {
                self.seen.push(Seen::Catalog(self.get(Key::Catalog).unwrap_or_default()));
            }
            Step::ReadSchema => {
                let Row(_, truncated_by) = self.get(Key::Catalog).unwrap_or_default();
                self.seen.push(Seen::Catalog(Row(0, truncated_by)));
            }
            Step::UseDefinition => self.seen.push(Seen::Row(self.get(Key::Definition))),
            Step::WriteReference => {
                self.step(here, &Step::ReadCatalog)?;
                self.alter(false);
            }
            Step::Try { steps, undo } => {
                let mark = self.model.mark();
                if self.steps(here, steps).is_err() || *undo {
                    self.model.return_to(mark);
                }
            }
            Step::Raise => return Err(self.fail(Fact::Raised)),
            Step::Visit(visits) => {
                visits.iter().try_for_each(|(partition, steps)| self.steps(*partition, steps))?;
            }
            Step::Defer(partition, steps) => {
                let seen = self.seen.len();
                self.steps(*partition, steps)?;
                self.seen.truncate(seen);
            }
            &Step::Sweep { from, to } => {
                self.write(from.0, from.1, Write::Withdraw)?;
                self.write(to.0, to.1, Write::Add(Report::withdrawn(&self.seen)))?;
            }
            &Step::Journal { list, partitions, is_index } => {
                self.write(list.0, list.1, Write::Append)?;
                let old = Report::last_row(&self.seen);
                self.steps(here, &Step::entries(self.id, old, partitions, is_index))?;
            }
            &Step::Unlist(slot) => self.model.set(Key::Row(Table::Lists, here, slot), None),
            &Step::Alter { truncate } => {
                self.alter(truncate);
                if !truncate {
                    self.model.set(Key::Definition, Some(Row(self.id.0.into(), 0)));
                }
            }
            &Step::Compare(slot, [first, _]) => {
                self.step(first, &Step::Read(Table::Accounts, slot))?;
            }
            Step::Pause
            | Step::LoopUnless(..)
            | Step::Sleep(_)
            | Step::Freeze
            | Step::Timestamp
            | Step::Follow { .. }
            | Step::ExpectReadOnly
            | Step::Pipeline
            | Step::ShowOwnReads
            | Step::CheckDefinition(_)
            | Step::KeepDefinition { .. }
            | Step::Post { .. }
            | Step::DrawInTurn { .. }
            | Step::LockLedger
            | Step::Enter(_)
            | Step::Publish(..)
            | Step::CommitWithin(..)
            | Step::Reserve(_) => {}
            Step::Sign(_) | Step::FileReceipt(_) | Step::CollectReceipts | Step::DropTables => {}
        }
        Ok(())
    }

    fn get(&self, key: Key) -> Option<Row> {
        self.model.rows.get(&key).copied()
    }

    fn fail(&mut self, fact: Fact) -> Failed {
        self.seen.push(Seen::Error(fact));
        Failed
    }

    fn scan(&mut self, table: Table, here: PartitionId, slots: &Range<Slot>) -> Vec<(Slot, Row)> {
        let keys = Key::Row(table, here, slots.start)..Key::Row(table, here, slots.end);
        let slot = |(key, row): (&Key, &Row)| match key {
            Key::Row(.., slot) => Some((*slot, *row)),
            Key::Catalog | Key::Definition => None,
        };
        let rows: Vec<_> = self.model.rows.range(keys).filter_map(slot).collect();
        self.seen.push(Seen::Rows(rows.clone()));
        rows
    }

    fn write(&mut self, here: PartitionId, slot: Slot, write: Write) -> Result<(), Failed> {
        let key = Key::Row(write.table(), here, slot);
        let row = write.apply(self.id, self.get(key), &mut self.seen);
        let row = row.map_err(|fact| self.fail(fact))?;
        self.model.set(key, row);
        Ok(())
    }

    fn alter(&mut self, truncate: bool) {
        let altered = self.get(Key::Catalog).unwrap_or_default().altered(self.id, truncate);
        self.model.set(Key::Catalog, Some(altered));
        let dropped = |key: &Key| truncate && matches!(key, Key::Row(Table::Lists, ..));
        for key in self.model.rows.keys().copied().filter(dropped).collect::<Vec<_>>() {
            self.model.set(key, None);
        }
    }
}
