//! How long an attempt waits for an answer, and what it does meanwhile.
//!
//! Work is sent at most once, so an attempt can only ask after it, or give up and be tried again.
//! Giving up is always safe. What is weighed here is the work that it would lose, against the locks
//! that it keeps from others by waiting.

use std::time::Duration;

use shardline_replication::{PartitionId, Replication, Time};

use super::attempt::{Attempt, Participant, leeway};
use crate::Abort;
use crate::message::{ToPrimary, Work};
use crate::state::State;

pub(super) const PROBE: Duration = Duration::from_millis(40);
const RESEND: Duration = Duration::from_millis(3);
/// How long an attempt waits for a partition that gives no sign of working on it. A whole
/// transaction can try again, so it lets go of its locks sooner; and at once if that is plainly away.
const PATIENCE: Duration = Duration::from_secs(5);
const PATIENCE_A_TRY: Duration = Duration::from_millis(300);
const PATIENCE_WHEN_AWAY: Duration = Duration::from_millis(30);
/// It lets go even sooner of a row that others want, though only so often, in case the doubt is wrong.
const PATIENCE_IN_THE_WAY: Duration = Duration::from_millis(10);
const TIMES_OUT_OF_THE_WAY: u32 = 8;
/// An attempt that has run for longer than this has more to lose, and adds the excess to its patience.
const QUICK: Duration = Duration::from_secs(1);

impl Attempt {
    /// This node has not run for a while, so the participants' silence means nothing.
    pub fn restart_waits(&mut self, now: Time) {
        let leeway = leeway(self.participants.len());
        for participant in self.participants.values_mut() {
            let wait = if participant.bounced.is_some() { RESEND } else { PROBE + leeway };
            (participant.heard_at, participant.poll_at) = (now, now + wait);
        }
    }

    /// A partition whose answer is late and unlikely to come soon, if starting again would cost little.
    fn stuck_on(&self, replication: &Replication) -> Option<PartitionId> {
        let now = replication.now();
        if self.tries >= TIMES_OUT_OF_THE_WAY || now - self.started_at > QUICK {
            return None;
        }
        self.faltering_participant(replication)
    }

    pub fn faltering_participant(&self, replication: &Replication) -> Option<PartitionId> {
        let now = replication.now();
        let mut late = self.participants.iter().filter(|(_, participant)| {
            participant.answered < participant.steps
                && now - participant.heard_at > PATIENCE_IN_THE_WAY
        });
        late.find(|&(&partition, _)| replication.has_overdue_replica(partition)).map(|(&id, _)| id)
    }

    /// Poller unanswered work, and returns a partition that has been given up on.
    fn chase(&mut self, replication: &mut Replication) -> Option<PartitionId> {
        let (now, leeway) = (replication.now(), leeway(self.participants.len()));
        let waited_for = self.participants.iter_mut().filter(|(_, p)| p.answered < p.steps);
        for (&partition, participant) in waited_for.filter(|(_, p)| p.poll_at <= now) {
            // While a wide attempt's answers are still coming in, the rest are only further back.
            if participant.bounced.is_none() && now - self.answered_at < leeway {
                continue;
            }
            let asks = participant.poller.should_ask(replication, partition);
            let tries = self.tries.saturating_add(1);
            let patience = match self.coordinator {
                Some(_) if replication.is_primary_unreachable(partition) => PATIENCE_WHEN_AWAY,
                // It is moving. A wide attempt meets some move at every try, and must outlast one.
                Some(_) if participant.bounced.is_some() => {
                    PATIENCE_A_TRY.min(PATIENCE_WHEN_AWAY * tries)
                }
                Some(_) => PATIENCE.min(PATIENCE_A_TRY * tries),
                None => PATIENCE,
            };
            let earned = (participant.heard_at - self.started_at).saturating_sub(QUICK);
            let patience = PATIENCE.min(patience + earned);
            let silence = participant.poller.silence(participant.heard_at, now);
            // Work that has bounced is sent again whether or not it is its turn to ask.
            let excuse = match participant.bounced {
                Some(_) => Duration::ZERO,
                None => participant.poller.excuse(participant.heard_at),
            };
            if silence > patience + excuse + 2 * leeway + 4 * replication.extra_delay(partition)
                || participant.has_lost_view(replication, partition)
            {
                return Some(partition);
            }
            participant.poll_at = now + PROBE + leeway;
            match participant.bounced.take() {
                Some(work) => participant.deliver(replication, partition, *work),
                None if !asks => {}
                None => {
                    let probe = ToPrimary::Probe { attempt: self.id, step: participant.answered };
                    participant.tell(replication, partition, probe);
                }
            }
        }
        None
    }
}

impl Participant {
    /// Whether its view is on a node that seems gone, and which the partition has already left.
    fn has_lost_view(&self, replication: &mut Replication, partition: PartitionId) -> bool {
        let left = self.view_at.filter(|&peer| peer != replication.route(partition).primary);
        left.is_some_and(|peer| replication.is_failed(peer, self.heard_at))
    }

    pub(super) fn deliver(
        &mut self,
        replication: &mut Replication,
        partition: PartitionId,
        work: Work,
    ) {
        if work.step == 0 && replication.is_primary_unreachable(partition) {
            self.hold(work, replication.now());
        } else {
            self.tell(replication, partition, ToPrimary::Work(work));
        }
    }

    pub(super) fn hold(&mut self, work: Work, now: Time) {
        self.bounced = Some(Box::new(work));
        self.poll_at = now + ((now - self.heard_at) / 8).clamp(RESEND, PROBE);
    }
}

impl State {
    /// Poller all unanswered work that is due, and at once that of a partition which has moved.
    pub fn poll_attempts(&mut self, moved: Option<PartitionId>) {
        let mut lost = Vec::new();
        for attempt in
            self.attempts.values_mut().filter(|a| a.unanswered > 0 && a.aborted.is_none())
        {
            if let Some(participant) = moved.and_then(|moved| attempt.participants.get_mut(&moved))
            {
                participant.poll_at = Time::default();
            }
            let coordinator =
                attempt.coordinator.and_then(|coordinator| self.primaries.get(&coordinator));
            // In this order, since the second looks at every lock that the attempt holds.
            let stuck = attempt.stuck_on(&self.replication);
            let stuck = stuck.filter(|_| {
                coordinator.is_some_and(|coordinator| coordinator.is_in_the_way(attempt.id))
            });
            stuck.inspect(|_| self.replication.count("stuck attempt gave way"));
            let given_up = stuck.or_else(|| attempt.chase(&mut self.replication));
            lost.extend(given_up.map(|partition| (attempt.id, partition)));
        }
        lost.into_iter().for_each(|(id, partition)| self.abort(id, Abort::Lost(partition)));
    }
}
