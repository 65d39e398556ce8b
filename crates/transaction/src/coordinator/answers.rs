//! What participants tell an attempt.

use std::time::Duration;

use shardline_replication::{Address, PartitionId, Time};
use shardline_store::prefetch;

use super::attempt::Attempt;
use crate::ids::AttemptId;
use crate::last_agent::handover::Verdict;
use crate::message::{Bytes, Done, Message, Report, ToCoordinator, ToPrimary};
use crate::state::State;
use crate::timeouts::queueing_threshold;
use crate::{Abort, Halt};

impl Attempt {
    fn on_done(
        &mut self,
        from: Address,
        partition: PartitionId,
        done: &mut Done,
        now: Time,
    ) -> Result<(), Abort> {
        let Done { step, ref mut result, wrote, vote, ref mut report, ref definers, .. } = *done;
        self.schema.rely_on(definers);
        let participant = self.participants.get_mut(&partition);
        let Some(participant) = participant.filter(|it| step >= it.answered) else { return Ok(()) };
        participant.read_set = None;
        participant.is_unlogged = matches!(report, Report::OnlyRead);
        let (reply, mut is_news, mut has_met_cut) =
            (participant.place_of_reply(step), false, false);
        match *report {
            Report::Nothing | Report::Position(_) | Report::OnlyRead => {}
            Report::MetCut => has_met_cut = true,
            Report::Bulky => participant.is_bulky = true,
            Report::Catalog(version) => self.schema.report_stale(version, from.into()),
            Report::ReadSet(ref mut read_set) => {
                participant.read_set = Some(std::mem::take(read_set))
            }
            Report::Speculative(registration) => {
                participant.registration = Some(registration);
                is_news = self.note_speculation();
            }
        }
        if let Some(readers) = &mut self.participants.unlogged_readers {
            readers.has_met_cut |= has_met_cut;
        }
        match *result {
            // An interactive transaction runs just the step again.
            Err(Halt::Abort(Abort::StaleCatalog)) if self.coordinator.is_none() => {}
            Err(Halt::Abort(Abort::NeedsSnapshot | Abort::LockTimeout))
                if self.is_interrupted() => {}
            Err(Halt::Abort(Abort::LockTimeout)) if reply.is_some() => {}
            Err(Halt::Abort(Abort::Postponed)) if matches!(report, Report::Speculative(_)) => {
                self.note_postponement()
            }
            Err(Halt::Abort(why)) => return Err(why),
            Ok(_) | Err(Halt::Error(_)) => self.schema.set_unchecked(false),
        }
        let participant = self.participants.get_mut(&partition).expect("it was just seen");
        if step != participant.answered || step >= participant.steps {
            return Err(Abort::Lost(partition));
        }
        (participant.answered, participant.wrote, participant.heard_at) = (step + 1, wrote, now);
        participant.is_prepared |= vote.is_some();
        participant.has_voted = vote.is_some();
        if let Some(place) = reply {
            let result = std::mem::replace(result, Ok(Bytes::default()));
            let keep =
                |reply: Bytes| participant.refusal_of(step, reply.0.len()).map_or(Ok(reply.0), Err);
            (participant.replies[place].1, is_news) = (result.and_then(keep), true);
        }
        self.participants.unanswered -= 1;
        self.participants.answered_at = now;
        if is_news || self.participants.unanswered == 0 {
            self.wake();
        }
        Ok(())
    }
}

impl State {
    pub fn on_coordinator_message(
        &mut self,
        from: Address,
        id: AttemptId,
        partition: PartitionId,
        message: ToCoordinator,
    ) {
        let (now, abandon) = (self.now(), Message::For(partition, ToPrimary::Abandon(id)));
        let Some(attempt) = self.attempts.get_mut(&id).filter(|it| it.check_alive().is_ok()) else {
            if matches!(message, ToCoordinator::IsRunning | ToCoordinator::HoldsUpShare)
                && !self.gateway.is_committing(id)
            {
                self.send(from, &abandon);
            } else if let ToCoordinator::Trace(trace) = message {
                self.pass_trace_to_sibling(id, trace);
            }
            return;
        };

        match (message, attempt.participants.get_mut(&partition)) {
            (ToCoordinator::Probe(probe), _) => self.forward_probe(id, probe),
            (ToCoordinator::Trace(trace), _) => self.forward_trace(id, trace),
            (ToCoordinator::LockNews(news), _) => attempt.on_lock_news(&self.replication, *news),
            (ToCoordinator::RunsLong, _) => self.check_long_run(id),
            (ToCoordinator::Part(part), _) => self.on_part(from, id, partition, part),
            (ToCoordinator::AfterParts { length, done, publishes }, _) => {
                self.on_last_part(from, (id, partition), (length, done), publishes);
            }
            (ToCoordinator::PublishedMany { events, length, done }, participant) => {
                participant.into_iter().for_each(|it| it.events = it.events.max(events));
                let answer = match (length, *done) {
                    (Some(length), done) => {
                        ToCoordinator::AfterParts { length, done, publishes: true }
                    }
                    (None, done) => ToCoordinator::Published(done),
                };
                self.on_coordinator_message(from, id, partition, answer);
            }
            (ToCoordinator::Attested { step, is_backup }, _) => {
                attempt.make_rare().confirmations.on_attested(partition, step, is_backup);
                if attempt.participants.unanswered == 0 {
                    attempt.wake();
                }
            }
            (ToCoordinator::HoldsUpMove, _) => self.on_holding_up_move(id, partition),
            (ToCoordinator::HoldsUpShare, _) => self.abort(id, Abort::Mispredicted),
            (
                ToCoordinator::IsRunning
                | ToCoordinator::HoldsUpWriter
                | ToCoordinator::MustGiveWay
                | ToCoordinator::HoldsUpChange
                | ToCoordinator::HoldsUpRow(_),
                _,
            )
            | (_, None) => {}
            (ToCoordinator::WorkingOn(op), Some(participant)) => {
                participant.running_op = participant.running_op.max(op);
                participant.has_named_op = true;
                self.on_coordinator_message(from, id, partition, ToCoordinator::Working);
            }
            // Only an interactive transaction waits out a move, with its other locks held.
            (ToCoordinator::Working, Some(it))
                if it.bounced.is_some() && attempt.tries.is_some() => {}
            (ToCoordinator::Working, Some(participant)) => {
                participant.heard_at = now;
                // Work can bounce after a long wait, and an answered question leaves no stale answer.
                participant.questions -= u32::from(participant.questions > 1);
            }
            (ToCoordinator::Bounced(work), Some(participant)) => participant.hold(work, now),
            (ToCoordinator::Declined(halt), _) => attempt.conclude(Verdict::Declined(halt)),
            (ToCoordinator::Done(mut done), _) => {
                self.on_done(from, (id, partition), &mut done, false)
            }
            (ToCoordinator::Published(mut done), _) => {
                self.on_done(from, (id, partition), &mut done, true)
            }
        }
    }

    pub fn on_done(
        &mut self,
        from: Address,
        (id, partition): (AttemptId, PartitionId),
        done: &mut Done,
        publishes: bool,
    ) {
        self.make_room_for_reply(done.result.as_ref().map_or(0, |reply| reply.0.len()));
        let now = self.now();
        let Some(attempt) = self.attempts.get_mut(&id).filter(|it| it.check_alive().is_ok()) else {
            return;
        };
        prefetch::<Attempt>(attempt);
        attempt.participants.have_published |= publishes;
        let Some(participant) = attempt.participants.get_mut(&partition) else { return };
        prefetch(participant);
        if participant.stale_answers > 0
            && matches!(done.result, Err(Halt::Abort(why)) if why == Abort::Lost(partition))
        {
            return participant.stale_answers -= 1;
        }
        // Only a duplicate can have been returned, if it has been answered too.
        participant.bounced.take_if(|it| it.step <= done.step);
        let has_more = !participant.later.is_empty();
        done.vote.into_iter().for_each(|clock| self.clock.observe(clock));
        if done.step == 0
            && (participant.answered, participant.steps) == (0, 1)
            && participant.sent_to == Some(from.peer)
        {
            let queued = (now - participant.heard_at)
                .saturating_sub(Duration::from_micros(done.micros.into()));
            let is_late = queued > queueing_threshold(&self.replication);
            self.flow_control.borrow_mut().on_reply(
                partition,
                attempt.age,
                is_late.then_some(queued),
                now,
            );
        }
        if matches!(done.report, Report::Speculative(_)) {
            self.forecast.note_speculation(partition, now);
        }
        attempt.participants.need.on_answer(&self.clock.tickets, done);
        if let Some(offer) = done.offer.take() {
            self.offers.accept((*offer).clone(), now);
            attempt.make_rare().shares.keep_offer(offer);
        }
        if let Some(rare) = attempt.rare_mut() {
            rare.confirmations.on_done(&self.replication, partition, done);
        }
        if let Err(why) = attempt.on_done(from, partition, done, now) {
            return self.abort(id, why);
        }
        if attempt.policy.holds_busy_row {
            attempt.tell_last_awaited(&mut self.replication);
        }
        if has_more && let Some(participant) = attempt.participants.get_mut(&partition) {
            let (later, answered) = (std::mem::take(&mut participant.later), participant.answered);
            for work in later.into_iter().filter(|it| it.step >= answered) {
                participant.deliver(&mut self.replication, partition, work);
            }
        }
    }
}
