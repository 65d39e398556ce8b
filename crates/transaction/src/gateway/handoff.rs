//! Handing an interactive transaction to the partition that will coordinate its commit.

use shardline_replication::{PartitionId, Replication};

use crate::PartitionMap;
use crate::coordinator::attempt::Attempt;
use crate::message::{Handoff, Op};

impl Attempt {
    /// Picks a coordinator for an interactive transaction's commit, if it has anything to write.
    pub fn pick_coordinator(&self, replication: &Replication) -> Option<PartitionId> {
        let changes_catalog = self.catalog.is_changed();
        let written = self.participants.iter().filter(|(_, p)| p.wrote || changes_catalog);
        let is_remote = |&id: &PartitionId| replication.term(id).is_none();
        // One that has been split off since cannot tell what has been redefined.
        let known = self.schema.kept_since().map(|version| PartitionMap::of(replication, version));
        let is_new = |id: &PartitionId| known.is_some_and(|map| id.0 >= map.count());
        let rank = |id: &PartitionId| (is_new(id), is_remote(id));
        written.map(|(&id, _)| id).min_by_key(rank)
    }

    pub fn hand_off(&mut self, replication: &Replication) -> Option<(PartitionId, Handoff)> {
        let coordinator = self.pick_coordinator(replication)?;
        if let Some((definers, since)) = self.schema.take_kept() {
            self.queue(coordinator, Op::RelyOn(Box::new((definers, since.sequence))));
        }
        if let Some(deadline) = self.catalog.deadline().filter(|_| self.catalog.is_changed()) {
            self.queue(coordinator, Op::CommitBy(deadline));
        }
        let all = self.participants.iter_mut();
        let participants =
            all.map(|(&id, p)| (id, p.steps, std::mem::take(&mut p.unsent))).collect();
        let ran_for = replication.now() - self.started_at;
        Some((coordinator, Handoff { attempt: self.id, ran_for, participants }))
    }
}
