//! How long an attempt waits for an answer, and what it does meanwhile.
//!
//! Work is sent at most once, so an attempt can only ask after it, or give up and be tried again.
//! Giving up is always safe. What is weighed here is the work that it would lose, against the locks
//! that it keeps from others by waiting.

use std::time::Duration;

use shardline_replication::timeouts::FAILURE;
use shardline_replication::{Destination, NodeId, PartitionId, Peer, Replication, Time};

use super::attempt::{Attempt, Phase};
use super::participants::Participant;
use crate::last_agent::handover::Verdict;
use crate::message::{Message, ToPrimary, Work};
use crate::state::State;
use crate::timeouts::{FAILOVER, GIVE_UP, POLL, TICK, fan_out, work_timeout};
use crate::{Abort, wire};

impl Attempt {
    /// This node has not run for a while, so the participants' silence means nothing.
    pub fn restart_waits(&mut self, now: Time) {
        let slack = fan_out(self.participants.len());
        for (_, participant) in self.participants.iter_mut() {
            let wait = if participant.bounced.is_some() { Duration::ZERO } else { POLL + slack };
            (participant.heard_at, participant.poll_at) = (now, now + wait);
        }
    }

    /// Asks after unanswered work, and returns a partition that has been given up on.
    fn poll(&mut self, replication: &mut Replication) -> Option<PartitionId> {
        let (now, slack) = (replication.now(), fan_out(self.participants.len()));
        let answered_at = self.participants.answered_at;
        let has_little_to_lose =
            self.policy.is_cheap_to_retry && now - self.started_at < 2 * FAILOVER;
        let due =
            self.participants.iter_mut().filter(|(_, it)| it.is_awaited() && it.poll_at <= now);
        for (&partition, participant) in due {
            // While a wide attempt's answers are still coming in, the rest are only further back.
            if participant.bounced.is_none() && now - answered_at < slack {
                continue;
            }
            let asks = participant.poller.should_ask(replication, partition);
            let worker =
                participant.snapshot_at.map_or(replication.route(partition).primary, |it| it.peer);
            let timeout = match self.tries {
                _ if self.coordinator.is_none() => work_timeout(None),
                _ if replication.is_unreachable(worker.node) => POLL,
                // It is moving. A wide attempt meets some move at every try, and must outlast one.
                Some(tries) if participant.bounced.is_some() => {
                    work_timeout(Some(0)).min(POLL * tries.saturating_add(1))
                }
                tries => work_timeout(tries),
            };
            // One that has run for long has more to lose.
            let earned = (participant.heard_at - self.started_at).saturating_sub(FAILOVER);
            let timeout = work_timeout(None).min(timeout + earned);
            let silence = match participant.bounced {
                Some(_) => now - participant.heard_at,
                None => participant.poller.silence(participant.heard_at, now),
            };
            if silence > timeout + 2 * slack + 4 * replication.extra_delay(partition)
                || participant.has_lost_snapshot(replication, partition, self.started_at)
                || has_little_to_lose && participant.may_have_lost_snapshot(replication, partition)
            {
                return Some(partition);
            }
            // One that is cut off from its partners may not know, and would wait to be confirmed.
            if let Some(holder) = participant.former_holder(replication, partition).filter(|_| asks)
            {
                replication.tell_of_successor(holder.node, partition);
            }
            participant.poll_at = now + POLL + slack;
            match participant.bounced.take() {
                Some(work) => participant.deliver(replication, partition, *work),
                None if !asks => {}
                // If the question came first, the work would seem lost, which a block's client sees.
                None if self.tries.is_none() && replication.may_overtake(partition) => {}
                None => {
                    let question =
                        ToPrimary::IsWorking { attempt: self.id, step: participant.answered };
                    participant.questions += 1;
                    match participant.former_primary(replication, partition) {
                        Some(node) if self.tries.is_none() => {
                            replication.send(
                                Destination::partition_on(node, partition),
                                &Message::For(partition, question),
                            );
                        }
                        _ => participant.tell(replication, partition, question),
                    }
                }
            }
        }
        None
    }
}

impl Participant {
    /// The node that has its snapshot, if the partition has left that.
    fn former_holder(&self, replication: &Replication, partition: PartitionId) -> Option<Peer> {
        self.snapshot_at
            .map(|it| it.peer)
            .filter(|&peer| peer != replication.route(partition).primary)
    }

    /// Whether that seems to have failed. It may have done so long before it was sent this work.
    fn has_lost_snapshot(
        &self,
        replication: &mut Replication,
        partition: PartitionId,
        started_at: Time,
    ) -> bool {
        self.former_holder(replication, partition).is_some_and(|peer| {
            let since =
                if replication.is_unreachable(peer.node) { started_at } else { self.heard_at };
            replication.is_failed(peer, since)
        })
    }

    /// The first sign of that. A node that was not watching it would take as long again to be sure as
    /// those did that have failed it over.
    fn may_have_lost_snapshot(&self, replication: &Replication, partition: PartitionId) -> bool {
        replication.now() - self.heard_at > 3 * POLL
            && self
                .former_holder(replication, partition)
                .is_some_and(|it| replication.is_late(it.node))
    }

    /// The node that was sent its work, if the partition has left that and it may yet return the work.
    /// The new primary would say that the work is lost.
    fn former_primary(
        &self,
        replication: &mut Replication,
        partition: PartitionId,
    ) -> Option<NodeId> {
        let node = self.sent_to.filter(|_| self.snapshot_at.is_none())?.node;
        if node == replication.route(partition).primary.node {
            return None;
        }
        replication.probe(node);
        // After a move it is the backup, if only for a moment. After a failover it may not know that it
        // has been replaced, and would say nothing.
        let is_copy = replication.route(partition).copies().any(|it| it.node == node);
        if !is_copy {
            replication.tell_of_successor(node, partition);
        }
        let patience = if is_copy { FAILOVER } else { FAILURE };
        let is_recent = replication.now() - self.heard_at < patience;
        (is_recent && !replication.is_unreachable(node)).then_some(node)
    }

    #[inline(always)]
    pub(super) fn deliver(&mut self, node: &mut Replication, partition: PartitionId, work: Work) {
        let is_in_vain = match self.snapshot_at {
            // A cut can name a node that has only just joined.
            Some(holder) => work.step == 0 && !node.has_address_of(holder.peer.node),
            None => {
                work.step == 0 && node.is_primary_unreachable(partition)
                    || !node.has_address_of(node.primary_peer(partition).node)
            }
        };
        if is_in_vain {
            self.hold(work, node.now());
        } else {
            (self.sent_to, self.questions) = (Some(node.primary_peer(partition)), 0);
            let to = self.snapshot_at.map_or(node.primary_of(partition), Destination::from);
            wire::send_work(node, to, partition, work);
        }
    }

    pub(super) fn hold(&mut self, work: Work, now: Time) {
        if work.step < self.answered {
            // It is a duplicate, and could open a branch in place of one that has been lost.
            return;
        } else if work.step > self.answered && work.cut.is_none() {
            // It follows when the one ahead has been answered.
            if let Err(place) = self.later.binary_search_by_key(&work.step, |it| it.step) {
                self.later.insert(place, work);
            }
            return;
        }
        (self.bounced, self.sent_to) = (Some(Box::new(work)), None);
        self.stale_answers += std::mem::take(&mut self.questions);
        self.poll_at = now + ((now - self.heard_at) / 8).clamp(TICK / 2, POLL);
    }
}

impl State {
    /// Asks after all unanswered work that is due, and at once after that of a partition which has moved.
    pub fn poll_attempts(&mut self, moved: Option<PartitionId>) {
        let (now, mut lost) = (self.now(), Vec::new());
        for attempt in self.attempts.values_mut() {
            match attempt.phase {
                Phase::Running if attempt.participants.unanswered() > 0 => {}
                // Its prepared branch does the asking.
                Phase::Delegated(agent)
                    if now - attempt.participants[&agent].heard_at > GIVE_UP =>
                {
                    attempt.conclude(Verdict::Unknown);
                    continue;
                }
                Phase::Running | Phase::Idle | Phase::Delegated(_) | Phase::Aborted(_) => continue,
            }
            if let Some(participant) = moved.and_then(|moved| attempt.participants.get_mut(&moved))
            {
                participant.poll_at = Time::default();
            }
            let given_up = attempt.poll(&mut self.replication);
            lost.extend(given_up.map(|partition| (attempt.id, partition)));
        }
        lost.into_iter().for_each(|(id, partition)| self.abort(id, Abort::Lost(partition)));
    }
}
