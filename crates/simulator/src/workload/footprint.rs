//! Whether what a step of a block sees can depend on the block's earlier writes.

use std::collections::BTreeSet;

use shardline_transaction::PartitionId;

use super::program::{Step, Table};

#[derive(Default)]
pub struct Footprint {
    used: BTreeSet<(PartitionId, Table)>,
    written: BTreeSet<(PartitionId, Table)>,
    /// Whether it changes the catalog, or does anything else that is not listed here.
    is_unbounded: bool,
}

impl Footprint {
    pub fn of(steps: &[Step]) -> Footprint {
        let mut footprint = Footprint::default();
        footprint.add(PartitionId::SYSTEM, steps);
        footprint
    }

    pub fn may_affect(&self, later: &Footprint) -> bool {
        self.is_unbounded || later.is_unbounded || !self.written.is_disjoint(&later.used)
    }

    pub fn only_reads(&self) -> bool {
        self.written.is_empty()
    }

    fn add(&mut self, here: PartitionId, steps: &[Step]) {
        for step in steps {
            match step {
                Step::Read(table, _) | Step::Exists(table, _) | Step::Scan(table, _) => {
                    _ = self.used.insert((here, *table))
                }
                Step::Require { .. } => _ = self.used.insert((here, Table::Lists)),
                Step::Pin(_) | Step::Band(_) => _ = self.used.insert((here, Table::Accounts)),
                Step::Write(_, write) => self.write(here, write.table()),
                Step::Purge(_) => self.write(here, Table::Lists),
                Step::Claim(..) => self.write(here, Table::Accounts),
                Step::Sweep { from, to } => {
                    [from.0, to.0].into_iter().for_each(|it| self.write(it, Table::Accounts));
                }
                Step::Try { steps, .. } => self.add(here, steps),
                Step::Defer(there, steps) => self.add(*there, steps),
                Step::Visit(visits) => visits.iter().for_each(|it| self.add(it.0, &it.1)),
                Step::ReadCatalog | Step::UseDefinition | Step::Raise | Step::Sleep(_) => {}
                // The model has no rows for these.
                Step::Sign(_) | Step::Reserve(_) | Step::Post { .. } | Step::Pause => {}
                Step::DrawInTurn { .. } => {}
                _ => self.is_unbounded = true,
            }
        }
    }

    fn write(&mut self, partition: PartitionId, table: Table) {
        self.used.insert((partition, table));
        self.written.insert((partition, table));
    }
}
