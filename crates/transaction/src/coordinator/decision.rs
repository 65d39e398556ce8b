//! The second phase of a commit, presuming abort.
//!
//! A coordinator logs a decision only to commit, in the same record as its own writes. It repeats
//! the outcome until every participant has acknowledged it, and then forgets. So "no decision, and
//! not running" means abort; like any read, that answer is confirmed before it is given. A
//! participant never decides alone: it asks its coordinator, which after a failover is whoever leads
//! that partition.

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use shardline_replication::{
    Address, Destination, NodeId, PartitionId, Replication, ShardId, Time,
};
use shardline_store::{Batch, Rows, Slot};
use smallvec::SmallVec;

use crate::Abort;
use crate::bookkeeping::decisions::{Finished, StoredDecisions};
use crate::ids::{AttemptId, SHARES};
use crate::last_agent::handover::Verdict;
use crate::message::{Ack, FinalWrites, Message, Outcome, ToCoordinator, ToPrimary};
use crate::participant::primary::{Primary, Then};
use crate::snapshot::Stamp;
use crate::state::State;
use crate::table::Table;
use crate::timeouts::{FAILOVER, TIDY, fan_out};
use crate::wire;

pub(crate) struct Decisions {
    stored: StoredDecisions,
    open: Table<AttemptId, Decision>,
    /// Each is overwritten by a later decision, or else deleted at the next tidying.
    finished: Vec<Finished>,
}

pub(crate) type Awaited = SmallVec<[PartitionId; 4]>;

#[derive(Deserialize, Serialize)]
pub(crate) struct Decision {
    /// Who has yet to acknowledge it. In order, since there may be thousands.
    pub awaited: Awaited,
    pub stamp: Stamp,
    /// If a last agent made it, or it is a share's.
    pub writes: Vec<(PartitionId, FinalWrites)>,
    /// None until it has been announced.
    #[serde(skip)]
    repeat_at: Option<Time>,
    #[serde(skip)]
    pub slot: Option<Slot>,
}

impl Decision {
    pub fn new(mut awaited: Awaited, stamp: Stamp) -> Decision {
        awaited.sort_unstable();
        Decision { awaited, writes: Vec::new(), repeat_at: None, slot: None, stamp }
    }

    pub fn replacing(writes: Vec<(PartitionId, FinalWrites)>, stamp: Stamp) -> Decision {
        let awaited = writes.iter().map(|&(partition, _)| partition).collect();
        Decision { writes, ..Decision::new(awaited, stamp) }
    }

    #[inline]
    fn outcome_for(&self, participant: PartitionId) -> Outcome {
        match self.writes.iter().find(|(partition, _)| *partition == participant) {
            Some((_, writes)) => Outcome::Replace(self.stamp, Box::new(writes.clone())),
            None => Outcome::Commit(self.stamp),
        }
    }
}

impl Decisions {
    pub fn new(rows: &Rows) -> Decisions {
        Decisions {
            stored: StoredDecisions::load(rows),
            open: Table::default(),
            finished: Vec::new(),
        }
    }

    pub fn record_into(&mut self, batch: &mut Batch, attempt: AttemptId, decision: Decision) {
        self.record(batch, attempt, decision, false);
    }

    /// See [`crate::bookkeeping::Date`] for `is_records`.
    #[inline]
    pub fn record(
        &mut self,
        batch: &mut Batch,
        attempt: AttemptId,
        mut decision: Decision,
        is_records: bool,
    ) {
        self.stored.put(batch, attempt, &mut decision, is_records, self.finished.pop());
        let count = self.open.len();
        self.open.insert(attempt, decision);
        assert!(self.open.len() > count, "an attempt is decided once");
    }

    pub fn trim(&mut self) {
        self.open.trim();
    }

    pub fn is_open(&self, attempt: AttemptId) -> bool {
        self.open.contains_key(&attempt)
    }
}

impl Primary {
    /// Takes up the decisions that an earlier primary left, once they are sure to be durable.
    pub fn inherit_decisions(&mut self, replication: &mut Replication) {
        for (attempt, decision) in StoredDecisions::all(self.rows(replication)) {
            replication.count("decision_inherited");
            self.decisions.open.insert(attempt, decision);
            self.confirm(replication, Then::Announce(attempt));
        }
    }

    pub fn announce(&mut self, replication: &mut Replication, attempt: AttemptId) {
        let Some(decision) = self.decisions.open.get_mut(&attempt) else { return };
        for &participant in &decision.awaited {
            if decision.repeat_at.is_some() {
                replication.rediscover(participant);
            }
            let outcome = decision.outcome_for(participant);
            wire::send_outcome(replication, participant, (attempt, self.partition), outcome);
        }
        // Participants are in no hurry to acknowledge, and ask if they miss an outcome.
        decision.repeat_at = Some(replication.now() + FAILOVER + fan_out(decision.awaited.len()));
    }

    pub fn repeat_outcomes(&mut self, replication: &mut Replication) {
        let is_due = |it: &Decision| it.repeat_at.is_some_and(|at| at <= replication.now());
        let due = self.decisions.open.iter().filter(|(_, decision)| is_due(decision));
        for attempt in due.map(|(&attempt, _)| attempt).collect::<Vec<_>>() {
            self.announce(replication, attempt);
        }
        let (Decisions { finished, stored, .. }, mut batch) = (&mut self.decisions, Batch::new());
        finished.drain(..).for_each(|it| stored.delete(&mut batch, it));
        if !batch.is_empty() {
            self.append(replication, batch, false);
            self.note_written([]);
        }
    }
}

/// Acknowledgements that wait for a packet that is going to their coordinator's node anyway.
#[derive(Default)]
pub(crate) struct Acks {
    waiting: FxHashMap<(NodeId, ShardId), (Time, Vec<Ack>)>,
    /// Where each coordinator's last outcome came from. One that has moved since repeats its outcomes.
    shards: Vec<ShardId>,
}

impl Acks {
    #[inline]
    pub fn note_shard(
        &mut self,
        replication: &Replication,
        coordinator: PartitionId,
        shard: ShardId,
    ) {
        if self.shards.len() <= coordinator.0 as usize {
            self.shards.resize(replication.partition_count() as usize, ShardId::default());
        }
        self.shards.get_mut(coordinator.0 as usize).into_iter().for_each(|known| *known = shard);
    }

    pub fn add(&mut self, replication: &Replication, ack: Ack) {
        let (node, due) =
            (replication.primary_peer(ack.coordinator).node, replication.now() + TIDY);
        let shard = self.shards.get(ack.coordinator.0 as usize).copied().unwrap_or_default();
        self.waiting
            .entry((node, shard))
            .or_insert_with(|| (due, Vec::with_capacity(8)))
            .1
            .push(ack);
    }

    pub fn flush(&mut self, replication: &mut Replication) {
        self.waiting.retain(|&(node, shard), (due, acks)| {
            let send = *due <= replication.now() || replication.has_packet_for(node);
            if send {
                wire::send(
                    replication,
                    Destination::shard_of(node, shard),
                    &Message::Acks(std::mem::take(acks)),
                );
            }
            !send
        });
    }
}

impl State {
    pub fn on_outcome(
        &mut self,
        here: PartitionId,
        id: AttemptId,
        decider: PartitionId,
        outcome: Outcome,
    ) {
        let primary = self.primaries.get_mut(&here).expect("only a primary hears outcomes");
        let replication = &mut self.replication;
        // If this is the attempt's coordinator, a last agent has decided.
        let own = self.attempts.get_mut(&id).filter(|it| it.coordinator == Some(here));
        let is_prepared =
            primary.branches.get_mut(&id).is_some_and(|it| it.prepared_for() == Some(decider));
        let (mut batch, mut passes_on) = (primary.new_record(), false);
        let stamp = match outcome {
            Outcome::Abort => {
                own.into_iter()
                    .for_each(|it| it.conclude(Verdict::Declined(Abort::Lost(decider).into())));
                return primary.abort(replication, id);
            }
            _ if !is_prepared => {
                if !primary.is_backed_up() {
                    replication.count("outcome_repeated");
                    primary.confirm(replication, Then::Ack(id, decider));
                }
                return;
            }
            Outcome::Commit(stamp) => {
                primary.show_pins(id, stamp, || primary.branches[&id].writes.effects());
                stamp
            }
            Outcome::Replace(stamp, last) => {
                if primary.replace_writes(replication, &*self.engine, id, stamp, &last).is_none() {
                    return;
                }
                replication.count("last_agents_writes_applied");
                let FinalWrites { reply, onward, .. } = *last;
                if let Some((request, reply)) = reply {
                    // The gateway may have given up, and used the slot again.
                    if !primary.has_later_reply(replication, request) {
                        primary.record_reply(replication, &mut batch, request, &reply.0);
                    }
                    if let Some(attempt) = own {
                        attempt.conclude(Verdict::Committed(reply.0));
                    }
                }
                passes_on = !onward.is_empty();
                if passes_on {
                    primary.decisions.record_into(
                        &mut batch,
                        id,
                        Decision::replacing(onward, stamp),
                    );
                }
                stamp
            }
        };
        let barrier = primary.commit(replication, &*self.engine, id, stamp, batch);
        primary.after(barrier, Then::Ack(id, decider));
        if primary.catalog.version > self.catalogs.latest.version
            && let Some(catalog) = self.catalogs.get(primary.catalog.version)
        {
            self.catalogs.latest = catalog;
        }
        // It is durable at the agent already, and stays so until that acknowledgement.
        if passes_on {
            primary.announce(replication, id);
        }
    }

    pub fn on_ask(
        &mut self,
        from: Address,
        here: PartitionId,
        attempt: AttemptId,
        participant: PartitionId,
    ) {
        let primary = self.primaries.get_mut(&here).expect("only a primary is asked");
        let replication = &mut self.replication;
        // An attempt can commit only through its branch here, which no later term will have unless
        // it has prepared.
        match primary.branches.get(&attempt) {
            _ if primary.is_backed_up() => return,
            // A share that is still open.
            None if primary.rows(replication).get(SHARES, &attempt.key()).is_some() => return,
            None => {}
            // It prepared along with the decision.
            Some(branch) if branch.prepared_for() == Some(here) => {}
            // This is the last agent, which has not been asked to decide. Now it never will.
            Some(branch)
                if branch.is_speculative() && branch.sender.is_some() && branch.task.is_none() =>
            {
                replication.count("registration_erased");
                primary.abort(replication, attempt);
            }
            Some(branch) if branch.sender.is_some() => {
                let working = Message::About(attempt, here, ToCoordinator::Working);
                return primary.confirm(replication, Then::Send(from, Box::new(working)));
            }
            Some(_) => return,
        }
        let outcome = match primary.decisions.open.get(&attempt) {
            Some(decision) => decision.outcome_for(participant),
            // Everybody has acknowledged it, so this question is an old one.
            None if primary.decisions.finished.iter().any(|it| it.0 == attempt) => return,
            None => Outcome::Abort,
        };
        let is_abort = matches!(outcome, Outcome::Abort);
        replication.count(if is_abort { "doubt_ended_in_abort" } else { "doubt_ended_in_commit" });
        let outcome =
            Message::For(participant, ToPrimary::Outcome { attempt, coordinator: here, outcome });
        primary.confirm(replication, Then::Send(from, Box::new(outcome)));
    }

    pub fn on_ack(&mut self, Ack { attempt, coordinator, participant }: Ack) {
        let Some(decisions) = self.primaries.get_mut(&coordinator).map(|it| &mut it.decisions)
        else {
            return;
        };
        let Some(Decision { awaited, slot, .. }) = decisions.open.get_mut(&attempt) else { return };
        if let Ok(rank) = awaited.binary_search(&participant) {
            awaited.remove(rank);
        }
        if awaited.is_empty() {
            decisions.finished.push((attempt, *slot));
            decisions.open.delete(&attempt);
        }
    }
}
