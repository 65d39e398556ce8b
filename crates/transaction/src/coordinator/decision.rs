//! The second phase of a commit, presuming abort.
//!
//! A coordinator saves a decision only to commit, in the same record as its own writes. It repeats the
//! outcome until every participant has saved it, and then forgets. So "no decision, and not
//! running" means abort; like any read, that answer is confirmed before it is given. A participant
//! never decides alone: it asks its coordinator, which after a failover is whoever leads that partition.

use std::time::Duration;

use rustc_hash::FxHashMap;
use shardline_replication::{NodeId, PartitionId, Replication, Time};
use shardline_store::Batch;

use crate::coordinator::attempt::leeway;
use crate::ids::{AttemptId, DECISIONS};
use crate::message::{Ack, Message, Outcome, ToPrimary};
use crate::participant::lone_read::Laggards;
use crate::participant::primary::{Primary, Then};
use crate::state::{State, tell};

/// Participants are in no hurry to save an outcome or to say so, and ask if they miss one.
const REPEAT: Duration = Duration::from_secs(1);
const RECEIPT_DELAY: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct Decisions {
    open: FxHashMap<AttemptId, Open>,
    /// Decisions whose rows go with the next record.
    finished: Vec<AttemptId>,
}

/// Who has yet to save an outcome, and when to tell them again.
struct Open {
    /// In order, since there may be thousands.
    awaited: Vec<PartitionId>,
    repeat_at: Time,
    /// Not saved, since not knowing costs only a glimpse.
    laggards: Laggards,
}

impl Decisions {
    pub fn record_into(
        &mut self,
        batch: &mut Batch,
        attempt: AttemptId,
        mut awaited: Vec<PartitionId>,
        laggards: Laggards,
    ) {
        awaited.sort_unstable();
        let row = postcard::to_stdvec(&awaited).expect("writing to memory cannot fail");
        batch.put(DECISIONS, &attempt.key(), &row);
        self.open.insert(attempt, Open { awaited, repeat_at: Time::NEVER, laggards });
    }

    pub fn forget_into(&mut self, batch: &mut Batch) {
        self.finished.drain(..).for_each(|attempt| batch.delete(DECISIONS, &attempt.key()));
    }
}

impl Primary {
    /// Takes up the decisions that an earlier primary left, once they are sure to be saved.
    pub fn inherit_decisions(&mut self, replication: &mut Replication) {
        let rows = self.rows(replication).tree(DECISIONS).clone();
        for (key, row) in rows.range(&[], None) {
            let awaited = postcard::from_bytes(row).expect("a decision is as it was written");
            let attempt = AttemptId::from_key(key);
            replication.count("decision inherited");
            let open = Open { awaited, repeat_at: Time::NEVER, laggards: Laggards::Unknown };
            self.decisions.open.insert(attempt, open);
            self.confirm(replication, Then::Announce(attempt));
        }
    }

    pub fn announce(&mut self, replication: &mut Replication, attempt: AttemptId) {
        let Some(Open { awaited, repeat_at, laggards }) = self.decisions.open.get_mut(&attempt)
        else {
            return;
        };
        for &participant in awaited.iter() {
            if *repeat_at != Time::NEVER {
                replication.rediscover(participant);
            }
            let outcome = Outcome::Commit { is_punctual: laggards.is_punctual_for(participant) };
            tell(
                replication,
                participant,
                ToPrimary::Outcome { attempt, coordinator: self.partition, outcome },
            );
        }
        *repeat_at = replication.now() + REPEAT + leeway(awaited.len());
    }

    pub fn repeat_outcomes(&mut self, replication: &mut Replication) {
        let due =
            self.decisions.open.iter().filter(|(_, open)| open.repeat_at <= replication.now());
        for attempt in due.map(|(&attempt, _)| attempt).collect::<Vec<_>>() {
            self.announce(replication, attempt);
        }
        if !self.decisions.finished.is_empty() {
            self.append(replication, Batch::new(), false);
        }
    }
}

/// Word that commits are saved, waiting for a packet that is going to their coordinator's node anyway.
#[derive(Default)]
pub(crate) struct Acks(FxHashMap<NodeId, (Time, Vec<Ack>)>);

impl Acks {
    pub fn add(
        &mut self,
        replication: &Replication,
        attempt: AttemptId,
        coordinator: PartitionId,
        from: PartitionId,
    ) {
        let (node, due) =
            (replication.route(coordinator).primary.node, replication.now() + RECEIPT_DELAY);
        self.0.entry(node).or_insert_with(|| (due, Vec::new())).1.push(Ack {
            attempt,
            coordinator,
            participant: from,
        });
    }

    pub fn flush(&mut self, replication: &mut Replication) {
        self.0.retain(|&node, (due, acks)| {
            let send = *due <= replication.now() || replication.has_packet_for(node);
            if send {
                replication.send(node, &Message::Acks(std::mem::take(acks)));
            }
            !send
        });
    }
}

impl State {
    pub fn on_outcome(
        &mut self,
        partition: PartitionId,
        attempt: AttemptId,
        coordinator: PartitionId,
        outcome: Outcome,
    ) {
        let primary = self.primaries.get_mut(&partition).expect("only a primary hears outcomes");
        let replication = &mut self.replication;
        let Outcome::Commit { is_punctual } = outcome else {
            return primary.abort(replication, attempt);
        };
        if let Some(branch) = primary.branches.get_mut(&attempt).filter(|b| b.prepared.is_some()) {
            branch.is_punctual = is_punctual;
            let barrier =
                primary.commit(replication, &*self.engine, attempt, Batch::with_capacity(150));
            primary.after(barrier, Then::Ack(attempt, coordinator));
        } else if !primary.is_backed_up() {
            replication.count("outcome repeated");
            primary.confirm(replication, Then::Ack(attempt, coordinator));
        }
    }

    pub fn on_ask(
        &mut self,
        from: NodeId,
        coordinator: PartitionId,
        attempt: AttemptId,
        participant: PartitionId,
    ) {
        let primary = self.primaries.get_mut(&coordinator).expect("only a primary is asked");
        // An attempt can commit only through its branch here, which no later term will have.
        // If that has prepared, it was along with the decision.
        let branch = primary.branches.get(&attempt);
        if branch.is_some_and(|branch| branch.prepared != Some(coordinator))
            || primary.is_backed_up()
        {
            return;
        }
        let committed = primary.rows(&self.replication).get(DECISIONS, &attempt.key()).is_some();
        self.replication.count(if committed {
            "doubt ended in commit"
        } else {
            "doubt ended in abort"
        });
        let laggards = primary.decisions.open.get(&attempt).map(|open| open.laggards);
        let is_punctual = laggards.unwrap_or_default().is_punctual_for(participant);
        let outcome = if committed { Outcome::Commit { is_punctual } } else { Outcome::Abort };
        let outcome =
            Message::For(participant, ToPrimary::Outcome { attempt, coordinator, outcome });
        primary.confirm(&mut self.replication, Then::Send(from, outcome));
    }

    pub fn on_ack(&mut self, Ack { attempt, coordinator, participant }: Ack) {
        let Some(Primary { decisions, .. }) = self.primaries.get_mut(&coordinator) else { return };
        let Some(Open { awaited, .. }) = decisions.open.get_mut(&attempt) else { return };
        if let Ok(rank) = awaited.binary_search(&participant) {
            awaited.remove(rank);
        }
        if awaited.is_empty() {
            decisions.open.remove(&attempt);
            decisions.finished.push(attempt);
        }
    }
}
