//! The first phase of a commit, and the decision, at an attempt's coordinator.
//!
//! With one partition there is one record and nothing more. With several, each other participant
//! logs a prepare record and votes; the coordinator then logs one record that is the decision, its
//! own writes and the client's reply all at once. Deferred jobs ride with the prepare, so a payment
//! that needs no answer from the other partitions reaches them only once before it commits.

use std::cell::RefCell;

use shardline_replication::{Barrier, PartitionId};

use super::agent_turns::AgentTurn;
use super::attempt::Attempt;
use super::decision::{Awaited, Decision};
use super::participants::Participant;
use super::readers::UnloggedReaders;
use crate::snapshot::Stamp;

use crate::feed::Timestamp;
use crate::feed::width::FEW_EVENTS;

use crate::message::{Finish, Op, RequestId};
use crate::participant::primary::Then;
use crate::phases::{Phase, Stopwatch};
use crate::state::State;
use crate::timeouts::{FAILOVER, GIVE_UP};
use crate::{Abort, Failure, Txn};

/// The client hears nothing until the barrier has passed.
#[derive(Clone, Copy)]
pub(crate) struct Decided {
    pub barrier: Barrier,
    /// Whether it has committed with a record of its reply.
    pub recorded: bool,
}

/// What settles the way in which an attempt ends.
#[derive(Clone, Copy)]
struct Outline {
    is_snapshot: bool,
    changes_catalog: bool,
    has_ops_here: bool,
    is_speculative: bool,
    may_write: bool,
    has_others: bool,
}

pub(crate) type Ending = (Result<Vec<u8>, Failure>, Decided);

impl Txn {
    /// Ends an attempt whose job has run, and returned a reply or an error of its own.
    pub(crate) async fn complete(
        &self,
        result: Result<Vec<u8>, Vec<u8>>,
        (job, turn): (&[u8], Option<&AgentTurn<'_>>),
        request: RequestId,
        stopwatch: &RefCell<Stopwatch>,
    ) -> Result<Ending, Abort> {
        let end = |phase| stopwatch.borrow_mut().end_attempts(phase, &self.shared, self.attempt);
        let mut outline = self.outline()?;
        let Outline { is_snapshot, changes_catalog, has_ops_here, .. } = outline;
        if is_snapshot && changes_catalog {
            return Err(Abort::Mispredicted);
        } else if is_snapshot {
            self.all_answered().await?;
            end(Phase::Execution);
            self.shared.state().discard(self.attempt);
            let decided = Decided { barrier: Barrier::default(), recorded: false };
            return Ok((result.map_err(Failure::Error), decided));
        }
        if result.is_ok() && changes_catalog {
            Box::pin(self.save_slices_everywhere()).await?;
            Box::pin(self.lock_catalog_changes()).await?;
            Box::pin(self.publish_catalog()).await?;
        }
        if result.is_ok() && (has_ops_here || changes_catalog) {
            match Box::pin(self.run_deferred_here()).await {
                Err(Abort::Postponed) => self.postpone()?,
                done => done?,
            }
            outline = self.outline()?;
        }
        end(Phase::Execution);
        if result.is_ok() && self.may_outrun_archive() {
            Box::pin(self.wait_for_archive(None)).await?;
            end(Phase::Held);
            outline = self.outline()?;
        }
        let Outline { is_speculative, may_write, has_others, .. } = outline;
        if is_speculative && changes_catalog {
            return Err(Abort::Diverged);
        }
        let commits = result.is_ok() && (is_speculative || may_write);
        // An error that rests on a hot row is only a prediction, like any other result.
        if is_speculative || commits && has_others {
            let uses_shares = !is_speculative && self.use_shares();
            self.send_prepares(is_speculative)?;
            self.until_answered(|attempt| is_speculative || attempt.has_speculated()).await?;
            end(Phase::Prepare);
            let is_speculative =
                is_speculative || self.with_attempt(|it, _| it.has_speculated())?;
            if uses_shares && is_speculative {
                return Err(Abort::Mispredicted);
            } else if is_speculative
                && let Some(ending) =
                    Box::pin(self.commit_by_last_agent(job, request, turn)).await?
            {
                end(Phase::LastAgent);
                return Ok(ending);
            }
        }
        let decided = match &result {
            Ok(reply) if commits => {
                let stamp = match self.may_decide_at_once()? {
                    true => None,
                    false => Box::pin(self.wait_to_decide()).await?,
                };
                end(Phase::Held);
                self.decide(request, reply, stamp)?
            }
            Ok(_) | Err(_) => {
                let decided = self.release().await?;
                end(Phase::Prepare);
                decided
            }
        };
        Ok((result.map_err(Failure::Error), decided))
    }

    #[inline(always)]
    fn outline(&self) -> Result<Outline, Abort> {
        self.with_context(|attempt, own, _| {
            attempt.participants.are_ending = true;
            Outline {
                is_snapshot: attempt.is_snapshot(),
                changes_catalog: attempt.catalog.is_changed(),
                has_ops_here: attempt.deferred.has_ops_here(),
                is_speculative: attempt.has_speculated() || own.is_speculative(),
                // The participants of an interactive transaction have yet to tell this node.
                may_write: !own.writes.is_empty()
                    || attempt.tries.is_none()
                    || attempt.participants.values().any(Participant::may_write),
                has_others: !attempt.participants.is_empty(),
            }
        })
    }

    fn use_shares(&self) -> bool {
        let State { attempts, offers, replication, .. } = &mut *self.shared.state();
        !offers.is_empty()
            && attempts.get_mut(&self.attempt).is_some_and(|attempt| {
                offers.redirect(attempt, replication);
                !attempt.share_owners().is_empty()
            })
    }

    /// Has every participant prepare that has not, or has had more work since.
    fn send_prepares(&self, is_speculative: bool) -> Result<(), Abort> {
        let is_alone = self.with_attempt(|Attempt { participants, .. }, node| {
            participants.check_windows(node)?;
            Ok(participants.is_empty())
        })??;
        if is_alone {
            return Ok(());
        }
        self.choose_read_sets();
        let spares_readers = {
            let state = self.shared.state();
            state.cuts.watch.spares_readers(&state.replication) && !state.cuts.member.is_paused()
        } && !self.with_branch(|branch| branch.publishes())?;
        let tickets = self.shared.state().clock.tickets.clone();
        let ticket = self.with_attempt(|attempt, replication| {
            let queued = || attempt.participants.values().flat_map(|it| &it.unsent);
            let may_lock_more = attempt.participants.unanswered() > 0
                || queued().any(|op| matches!(op, Op::Assumed(_) | Op::InShare(_) | Op::TakeTurns));
            let early = is_speculative || may_lock_more;
            if attempt.tries.is_none() || !early && attempt.participants.values().next().is_some() {
                let has_every_lock = !early && queued().next().is_none();
                attempt.participants.need.on_prepares(&tickets, has_every_lock);
            }
            let mut prepare = Finish::Prepare { coordinator: self.partition(), early };
            if spares_readers
                && !early
                && !attempt.participants.have_published
                && attempt.participants.values().any(|it| !it.wrote)
            {
                replication.count("readers_asked_to_confirm");
                let asked_at = replication.now();
                attempt.participants.unlogged_readers =
                    Some(UnloggedReaders { asked_at, has_met_cut: false });
                prepare = Finish::PrepareWrites { coordinator: self.partition() };
            }
            attempt
                .send_to(replication, prepare, |_, it| !it.is_ready && it.registration.is_none());
            let others = &attempt.participants;
            (others.unanswered() > 0).then_some((others.need, others.have_published))
        })?;
        ticket.map_or(Ok(()), |(need, others_publish)| self.send_for_ticket(need, others_publish))
    }

    /// Whether `wait_to_decide` surely has nothing to do.
    fn may_decide_at_once(&self) -> Result<bool, Abort> {
        let is_paused = self.shared.state().cuts.member.is_paused();
        self.with_context(|Attempt { participants: others, .. }, own, replication| {
            !(is_paused
                || own.publishes()
                || own.writes.are_bulky(replication.config())
                || others.have_published
                || others.values().any(|it| it.is_bulky || it.is_unlogged))
        })
    }

    /// Once all have voted but those that were too bulky to do so early. Returns the stamp, if that
    /// is not the shard's own to give. The decision must follow without a wait.
    async fn wait_to_decide(&self) -> Result<Option<Stamp>, Abort> {
        let is_late = |it: &Participant| it.owes_vote();
        if self.with_attempt(|attempt, _| attempt.participants.values().any(is_late))? {
            let prepare = Finish::Prepare { coordinator: self.partition(), early: false };
            self.with_attempt(|attempt, replication| {
                replication.count("bulky_branch_prepared_last");
                attempt.send_to(replication, prepare, |_, it| is_late(it));
            })?;
            self.all_answered().await?;
        }
        self.save_slices().await?;
        let (others_publish, can_retry) = self.with_attempt(|attempt, _| {
            (attempt.participants.have_published, attempt.tries.is_some())
        })?;
        let publishes = others_publish || self.with_branch(|branch| branch.publishes())?;
        if self.must_readers_log(publishes) {
            Box::pin(self.log_readers()).await?;
        }
        let mut stamp = None;
        if publishes {
            // One that can be run again had better wait without its locks.
            let limit = if can_retry { FAILOVER } else { GIVE_UP };
            let events = self.most_events()?;
            let need = self.with_attempt(|attempt, _| attempt.participants.need)?;
            let changes_catalog =
                self.with_primary(|it, _| it.locks.catalog_changer())? == Some(self.attempt);
            stamp = Some(match changes_catalog {
                true => Box::pin(self.stamp_from_oracle(events, limit)).await?,
                false => {
                    Box::pin(self.stamp_for_feed(events, need.ticket, || self.involved(), limit))
                        .await?
                }
            });
        } else if self.shared.state().cuts.member.is_paused() {
            Box::pin(self.shared.until_resumed(self.involved()?)).await;
        }
        Ok(stamp)
    }

    fn decide(
        &self,
        request: RequestId,
        reply: &[u8],
        stamp: Option<Stamp>,
    ) -> Result<Decided, Abort> {
        // A branch that has not prepared would ignore the commit.
        let lacks_vote = |it: &Participant| it.wrote && !it.has_voted;
        if self.with_attempt(|attempt, _| attempt.participants.values().any(lacks_vote))? {
            self.shared.state().replication.count("vote_missing");
            tracing::error!("a commit failed on a bug, and is tried again: a writer had not voted");
            return Err(Abort::Diverged);
        }
        // One that prepared may turn out to have written nothing. Its locks last until the
        // coordinator has confirmed, and then an abort frees them as well as a commit would.
        let (has_written, has_one_schema) = self.with_context(|attempt, own, _| {
            assert_eq!(attempt.participants.unanswered(), 0, "a decision needs every vote");
            let others_wrote = || attempt.participants.values().any(|it| it.wrote);
            (!own.writes.is_empty() || others_wrote(), attempt.schema.is_fixed())
        })?;
        if has_one_schema {
            self.check_definitions()?;
        }
        if !has_written {
            self.with_attempt(|attempt, node| attempt.release_readers(node))?;
            return self.release_coordinator();
        }
        let (here, state) = (self.partition(), &mut *self.shared.state());
        let stamp = stamp.unwrap_or_else(|| state.stamp());
        state.attempts[&self.attempt].catalog.check_deadline(stamp.timestamp)?;
        let attempt = state.attempts.remove(&self.attempt).expect("the attempt was just seen");
        attempt.release_readers(&mut state.replication);
        let primary = state.primaries.get_mut(&here).expect("the branch was just seen");
        let mut prepared = Awaited::new();
        for (&partition, _) in attempt.participants.iter().filter(|(_, it)| it.is_prepared) {
            prepared.push(partition);
        }
        // It then hears the outcome like any participant. So a bulky commit can take many records,
        // and no node ever goes by a catalog that is not durable.
        let prepares_too = primary.branch(self.attempt).writes.slices > 0
            || primary.locks.catalog_changer() == Some(self.attempt);
        if prepares_too {
            prepared.push(here);
        }
        let (mut batch, spans) = (primary.new_record(), !prepared.is_empty());
        primary.record_reply(&state.replication, &mut batch, request, reply);
        if spans {
            // Filing events moves the clock on.
            let is_records = !primary.branch(self.attempt).publishes()
                && primary.date_in_next_record(stamp.timestamp).is_records;
            let decision = Decision::new(prepared, stamp);
            primary.decisions.record(&mut batch, self.attempt, decision, is_records);
        }
        let barrier = match prepares_too {
            true => {
                primary.branch(self.attempt).floor.set(Timestamp(stamp.timestamp.0 - 1));
                primary.prepare(&mut state.replication, self.attempt, here, batch)
            }
            false => {
                primary.commit(&mut state.replication, &*state.engine, self.attempt, stamp, batch)
            }
        };
        if spans {
            primary.after(barrier, Then::Announce(self.attempt));
        }
        state.replication.count(if spans {
            "commit_across_partitions"
        } else {
            "commit_in_one_partition"
        });
        Ok(Decided { barrier, recorded: true })
    }

    pub(crate) fn involved(&self) -> Result<Vec<PartitionId>, Abort> {
        self.with_attempt(|it, _| {
            let others = it.participants.partitions().chain(it.share_owners().iter().copied());
            others.chain([self.partition()]).collect()
        })
    }

    /// Once all have voted: no fewer than the events that the attempt has published.
    fn most_events(&self) -> Result<u32, Abort> {
        let own = self.with_branch(|branch| branch.event_count())?;
        self.with_attempt(|attempt, _| {
            let others = attempt.participants.values().map(|it| it.events.max(FEW_EVENTS));
            others.fold(own, u32::saturating_add)
        })
    }

    /// Ends without writing, having confirmed all that was read. An error needs this as much as
    /// rows do: "duplicate key" from a deposed primary would tell a client that it had been charged.
    async fn release(&self) -> Result<Decided, Abort> {
        if self.with_attempt(|attempt, _| attempt.schema.is_fixed())? {
            self.check_definitions()?;
        }
        let has_every_lock = self.with_attempt(|attempt, node| {
            let is_done = attempt.participants.unanswered() == 0
                && attempt.participants.values().all(|participant| participant.unsent.is_empty());
            attempt.send_to(node, Finish::Release, |_, _| true);
            is_done
        })?;
        // Any confirmation after the last lock will do, so this one need not wait for the others'.
        let barrier = has_every_lock.then(|| self.confirm_coordinator()).transpose()?;
        self.all_answered().await?;
        self.end_without_writes(barrier.map_or_else(|| self.confirm_coordinator(), Ok)?)
    }

    pub(crate) fn release_coordinator(&self) -> Result<Decided, Abort> {
        self.end_without_writes(self.confirm_coordinator()?)
    }

    fn confirm_coordinator(&self) -> Result<Barrier, Abort> {
        self.with_primary(|primary, replication| {
            replication.read_index(primary.partition, primary.branches[&self.attempt].seen)
        })
    }

    fn end_without_writes(&self, barrier: Barrier) -> Result<Decided, Abort> {
        // The barrier is of this term only if the branch is still here.
        self.with_primary(|_, replication| replication.count("commit_without_writes"))?;
        // The participants have ended by themselves, but for any that prepared.
        self.with_attempt(|attempt, _| {
            attempt.participants.retain(|it| it.is_prepared || it.registration.is_some());
        })?;
        self.shared.state().discard(self.attempt);
        Ok(Decided { barrier, recorded: false })
    }
}
