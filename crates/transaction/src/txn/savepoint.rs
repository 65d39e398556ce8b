//! Going back to an earlier point of a transaction. Locks are kept.

use shardline_replication::PartitionId;

use super::commands::EngineState;
use crate::catalog::change::Draft;
use crate::message::Op;
use crate::{Abort, Txn};

#[derive(Clone, Default)]
pub struct Savepoint {
    writes_here: usize,
    has_deferred_here: bool,
    /// How many ops each participant had been given. In a last agent's run, how many writes.
    marks: Vec<(PartitionId, u32)>,
    catalog: Option<Draft>,
    engine: EngineState,
}

impl Savepoint {
    fn mark_of(&self, partition: PartitionId) -> u32 {
        let found = self.marks.binary_search_by_key(&partition, |&(id, _)| id);
        found.map_or(0, |index| self.marks[index].1)
    }
}

impl Txn {
    /// All calls must have been awaited. In a job that was sent on, it covers that partition.
    pub fn savepoint(&self) -> Savepoint {
        let mut savepoint = Savepoint::default();
        if self.here().is_some() {
            savepoint.writes_here = self.with_writes(|writes| writes.mark()).unwrap_or(0);
        }
        let _ = self.with_attempt(|attempt, _| {
            savepoint.has_deferred_here = attempt.deferred.has_ops_here();
            savepoint.marks = attempt.participants.iter().map(|(&id, p)| (id, p.ops)).collect();
            savepoint.catalog = attempt.catalog.is_changed().then(|| attempt.catalog.clone());
            savepoint.engine = attempt.rare().map(|it| it.engine.clone()).unwrap_or_default();
        });
        for partition in self.rerun_partitions() {
            let mark = self.at(partition).with_writes(|writes| writes.mark() as u32);
            savepoint.marks.push((partition, mark.unwrap_or(0)));
        }
        savepoint
    }

    /// Undoes writes and changes of the catalog.
    pub fn roll_back(&self, savepoint: &Savepoint) {
        if self.here().is_some() {
            let _ = self.with_writes(|writes| writes.roll_back(savepoint.writes_here));
        }
        for partition in self.rerun_partitions() {
            let mark = savepoint.mark_of(partition) as usize;
            let _ = self.at(partition).with_writes(|writes| writes.roll_back(mark));
        }
        let Ok((base, is_tangled)) = self.with_attempt(|attempt, _| {
            let changed =
                attempt.participants.iter().filter(|&(&id, p)| p.ops > savepoint.mark_of(id));
            for partition in changed.map(|(&id, _)| id).collect::<Vec<_>>() {
                attempt.queue(partition, Op::RollBack(savepoint.mark_of(partition)));
            }
            let base = attempt.catalog.base.clone();
            attempt.catalog = savepoint.catalog.clone().unwrap_or_else(|| Draft::of(base.clone()));
            if let Some(rare) = attempt.rare_mut() {
                rare.engine = savepoint.engine.clone();
            }
            (base, savepoint.has_deferred_here || attempt.deferred.has_ops_here())
        }) else {
            return;
        };
        if savepoint.catalog.is_some() {
            let _ = self.rebase(base);
        }
        // Jobs deferred for the coordinator run out of their turn, so they cannot be told apart here.
        if is_tangled {
            self.shared.state().abort(self.attempt, Abort::Mispredicted);
        }
    }

    /// The same for a client, which has seen what was read.
    pub(crate) fn roll_back_writes(&self, savepoint: &Savepoint) {
        let reads = self.engine_reads();
        self.roll_back(savepoint);
        self.set_engine_reads(reads);
    }

    /// For the lead of a last agent's run: all of its partitions, in order.
    fn rerun_partitions(&self) -> Vec<PartitionId> {
        let Some(rerun) = self.rerun.as_ref().filter(|_| self.leads) else { return Vec::new() };
        let mut all: Vec<_> = rerun.shadows.borrow().iter().map(|it| it.partition).collect();
        all.push(rerun.agent);
        all.sort_unstable();
        all.dedup();
        all
    }
}
