//! Confirms an interactive transaction's steps, so that it never shows stale rows, or new beside old.
//!
//! What it has read in a partition is true from when that was written, until the locks are lost. A
//! *confirmation* shows that they were not lost before it was asked for. So all its reads were true at
//! one instant if each participant has been confirmed since the others' rows were written. A step
//! confirms the partitions that it uses, and the others only if it has read rows that are that new.
//!
//! Either the primary confirms, by a ReadIndex, or the gateway asks both replicas to *attest* the epoch.

use std::cell::RefCell;
use std::rc::Rc;

use rustc_hash::FxHashMap;
use shardline_replication::{
    Address, Destination, EpochNumber, LogPosition, Lsn, PartitionId, PrimaryLink, Replication,
};
use smallvec::SmallVec;

use super::sightings::{Sightings, Tick};
use crate::coordinator::attempt::Attempt;
use crate::ids::AttemptId;
use crate::message::{Done, Finish, Message, Report, ToCoordinator};
use crate::state::State;
use crate::timeouts::backup_lag;
use crate::{Abort, CatalogVersion, Halt, Txn};

/// A step that reaches more is likely to find a new row, and would then confirm them all twice.
const MOST_CONFIRMED_WITH_WORK: u32 = 16;

/// What a step's answer tells its client. That decides which participants must confirm it.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub enum Shows {
    /// Only that a write has been taken. Such a step is *pipelined*: only the partitions that it
    /// reaches confirm it. The others are left to the next step that tells more, or to the commit.
    Acknowledgement,
    /// What the step itself has read. That must be current, and must fit the earlier steps' reads.
    OwnReads,
    /// Whatever the transaction has read, all of which must be current.
    #[default]
    Everything,
}

#[derive(Default)]
pub(crate) struct Confirmations {
    sightings: Option<Rc<RefCell<Sightings>>>,
    evidence: FxHashMap<PartitionId, Evidence>,
    /// That of the last step which all participants have confirmed.
    catalog: Option<CatalogVersion>,
    step: Step,
}

#[derive(Default)]
struct Step {
    shows: Shows,
    /// Whether some partition has been asked to confirm all the definitions that it relies on.
    has_schema_confirmed: bool,
    /// Whether every participant has confirmed it, and none has had work since.
    is_complete: bool,
    /// Confirmations that were asked for before this do not count towards [`Shows::Everything`].
    since: Tick,
    works: u32,
    has_unconfirmed_work: bool,
}

/// What is known of one participant.
#[derive(Default)]
struct Evidence {
    /// All that has been read there was written by then.
    written_by: Tick,
    /// How far its log was durable at its last answer, and when that came. The gateway's own sightings
    /// of a busy partition are seldom of just the age that a block needs.
    last_answer: Option<(Lsn, Tick)>,
    /// The last record that `written_by` accounts for.
    seen: Option<Lsn>,
    /// It still led then. None if it has had work since.
    confirmed_at: Option<Tick>,
    /// How many of its steps may have read anything.
    steps_with_ops: u32,
    question: Option<Question>,
}

/// A confirmation that is under way.
struct Question {
    step: u32,
    asked_at: Tick,
    link: Option<PrimaryLink>,
    asks_both: bool,
    has_primary: bool,
    has_backup: bool,
}

impl Evidence {
    /// Takes the last record that the branch may have read, and when the gateway knew that to exist.
    fn note_reads(&mut self, seen: Option<Lsn>, mut written_by: Tick) {
        if let Some(seen) = seen {
            if self.seen.replace(seen) == Some(seen) {
                return;
            }
            if let Some((_, at)) = self.last_answer.filter(|&(durable, _)| seen <= durable) {
                written_by = written_by.min(at);
            }
        }
        self.written_by = self.written_by.max(written_by);
    }

    fn conclude(&mut self) {
        if let Some(question) = self.question.take_if(|it| it.has_primary && it.has_backup) {
            self.confirmed_at = Some(question.asked_at);
        }
    }

    /// What `confirmed_at` will be, if the question is answered.
    fn expected(&self) -> Option<Tick> {
        self.question.as_ref().map(|it| it.asked_at).or(self.confirmed_at)
    }
}

impl Confirmations {
    pub(super) fn new(sightings: Rc<RefCell<Sightings>>) -> Confirmations {
        Confirmations { sightings: Some(sightings), ..Confirmations::default() }
    }

    fn tick(&self) -> Tick {
        self.sightings.as_ref().map(|it| it.borrow_mut().tick()).unwrap_or_default()
    }

    pub(super) fn begin_step(&mut self) {
        self.step = Step { since: self.tick(), ..Step::default() };
    }

    pub(super) fn set_shows(&mut self, shows: Shows) {
        self.step.shows = shows;
    }

    /// The step has come to rely on a definition that those so far did not cover.
    pub fn outdate(&mut self) {
        (self.step.has_schema_confirmed, self.step.is_complete) = (false, false);
        self.step.since = self.tick();
    }

    pub(super) fn note_complete(&mut self) {
        self.step.is_complete = true;
    }

    pub(super) fn note_refusal(&mut self) {
        self.outdate();
        self.step.has_unconfirmed_work = true;
    }

    /// Whether a confirmation that went with the next work would probably be the only one needed.
    pub fn go_with_work(&self, participants: usize) -> bool {
        match self.step.shows {
            _ if participants == 1 => true,
            Shows::Acknowledgement => true,
            Shows::OwnReads => self.step.works < MOST_CONFIRMED_WITH_WORK,
            Shows::Everything => false,
        }
    }

    /// Notes work that is about to be sent, and returns how it is to finish.
    pub fn on_send(
        &mut self,
        node: &mut Replication,
        (attempt, partition, step): (AttemptId, PartitionId, u32),
        has_ops: bool,
        finish: Finish,
    ) -> Finish {
        let Some(sightings) = &self.sightings else { return finish };
        let evidence = self.evidence.entry(partition).or_default();
        let is_backup_late = evidence.question.take().is_some_and(|it| it.has_primary);
        evidence.confirmed_at = None;
        if has_ops {
            evidence.steps_with_ops = step.saturating_add(1);
        }
        (self.step.works, self.step.is_complete) = (self.step.works.saturating_add(1), false);
        if finish != Finish::Confirm {
            self.step.has_unconfirmed_work = true;
            return finish;
        }
        self.step.has_schema_confirmed = true;
        let (link, asked_at) = (node.link_to_primary(partition), sightings.borrow_mut().tick());
        let proven =
            link.filter(|&link| !is_backup_late && sightings.borrow().is_proven(partition, link));
        let asks_both = proven.is_some();
        evidence.question = Some(Question {
            step,
            asked_at,
            link,
            asks_both,
            has_primary: false,
            has_backup: !asks_both,
        });
        let Some(PrimaryLink { epoch, backup, .. }) = proven else { return finish };
        node.count("step_attested");
        node.send_unaggregated(
            Destination::partition_on(backup, partition),
            &Message::IsBackup { partition, epoch, attempt, step },
        );
        Finish::Attest
    }

    pub fn on_done(&mut self, node: &Replication, partition: PartitionId, done: &Done) {
        let Some((sightings, evidence)) =
            self.sightings.as_ref().zip(self.evidence.get_mut(&partition))
        else {
            return;
        };
        let mut sightings = sightings.borrow_mut();
        let position = if let Report::Position(it) = done.report { Some(it) } else { None };
        if done.step < evidence.steps_with_ops {
            let written_by = match position {
                Some(LogPosition { seen, .. }) => sightings.written_by(partition, seen),
                None => sightings.tick(),
            };
            evidence.note_reads(position.map(|it| it.seen), written_by);
        }
        if let Some(LogPosition { durable, .. }) = position {
            // Only now, since it may displace all the older sightings of a partition that is seldom used.
            sightings.note_durable(partition, durable, node.now());
            evidence.last_answer = Some((durable, sightings.tick()));
        }
        let Some(question) = evidence.question.as_mut().filter(|it| it.step == done.step) else {
            return;
        };
        // Work that is refused is not confirmed either.
        question.has_primary = !matches!(done.result, Err(Halt::Abort(_)));
        if question.asks_both {
            let is_same_epoch = question.link.map(|it| it.epoch) == position.map(|it| it.epoch);
            question.has_primary &=
                is_same_epoch && question.link == node.link_to_primary(partition);
        } else if question.has_primary {
            sightings.prove(partition, question.link);
        }
        evidence.question.take_if(|it| !it.has_primary);
        evidence.conclude();
    }

    pub fn on_attested(&mut self, partition: PartitionId, step: u32, is_backup: bool) {
        if let Some(evidence) = self.evidence.get_mut(&partition)
            && let Some(question) = evidence.question.as_mut().filter(|it| it.step == step)
        {
            question.has_backup = is_backup;
            evidence.question.take_if(|it| !it.has_backup);
            evidence.conclude();
        }
    }

    /// For each participant, the instant since which it must have been confirmed.
    fn deadlines(&self, are_all_due: bool) -> impl Fn(PartitionId) -> Tick + use<> {
        let newest_but = |skipped: Option<PartitionId>| {
            let others = self.evidence.iter().filter(|(id, _)| Some(**id) != skipped);
            others.map(|(&id, it)| (it.written_by, Some(id))).max().unwrap_or_default()
        };
        let (newest, holder) = newest_but(None);
        let (next, floor) = (newest_but(holder).0, are_all_due.then_some(self.step.since));
        // A primary's own rows are of one instant, however late it has been deposed.
        move |id| floor.unwrap_or_default().max(if Some(id) == holder { next } else { newest })
    }

    fn is_confirmed(&self, partition: PartitionId) -> bool {
        self.evidence.get(&partition).is_some_and(|it| it.confirmed_at.is_some())
    }
}

impl Attempt {
    /// Asks those that must confirm the step, and are not doing so yet.
    fn ask_for_confirmations(&mut self, node: &mut Replication, witness: PartitionId, is_ok: bool) {
        let (is_unchecked, catalog) = (self.schema.is_unchecked(), self.catalog.base.version);
        // Only a transaction that has written is validated by its commit.
        let has_written = self.participants.values().any(|participant| participant.wrote);
        let confirmations = &mut self.make_rare().confirmations;
        let Step { shows, has_schema_confirmed, has_unconfirmed_work, .. } = confirmations.step;
        let is_acknowledgement = shows == Shows::Acknowledgement && is_ok;
        if is_acknowledgement && !is_unchecked && !has_unconfirmed_work && has_written {
            return node.count("step_pipelined");
        }
        // A catalog is like a row that may have been written just now.
        let is_catalog_new = confirmations.catalog.replace(catalog) != Some(catalog);
        if confirmations.step.is_complete {
            return;
        }
        let are_all_due =
            shows != Shows::OwnReads || is_unchecked || !has_schema_confirmed || is_catalog_new;
        let deadline = confirmations.deadlines(are_all_due);
        self.participants.enlist(witness);
        let evidence = &self.rare().expect("it was just made").confirmations.evidence;
        let is_due = |id| evidence.get(&id).and_then(Evidence::expected) < Some(deadline(id));
        let due = self.participants.iter().filter(|(id, it)| is_due(**id) || !it.unsent.is_empty());
        for partition in due.map(|(&id, _)| id).collect::<SmallVec<[_; 4]>>() {
            node.count("step_reconfirmed");
            self.send(node, partition, Finish::Confirm);
        }
    }
}

impl Txn {
    /// Says what the current step of an interactive transaction shows. It must be said before the
    /// step's work is sent, and can be raised afterwards.
    pub fn set_shows(&self, shows: Shows) {
        let _ = self.with_attempt(|it, _| it.make_rare().confirmations.set_shows(shows));
    }

    /// For a step that has turned out to show more than an acknowledgement.
    pub fn show_reads(&self) {
        let _ = self.with_attempt(|attempt, _| {
            let step = &mut attempt.make_rare().confirmations.step;
            if step.shows == Shows::Acknowledgement {
                step.shows = Shows::OwnReads;
            }
        });
    }

    /// Ends a step whose job has run, unless a participant reports a later schema.
    pub(super) async fn confirm_step(&self, is_ok: bool) -> Result<(), Abort> {
        self.all_answered().await?;
        // It has read the catalog, if nothing else, and any partition can vouch for that.
        let witness = self.any_participant()?;
        self.with_attempt(|attempt, node| attempt.ask_for_confirmations(node, witness, is_ok))?;
        self.all_answered().await?;
        self.await_backups().await;
        // Where the two replicas have not agreed in time, the primary must find out.
        self.with_attempt(|attempt, node| {
            let is_stale = attempt.schema.stale().is_some();
            let confirmations = &attempt.make_rare().confirmations;
            let known = confirmations.evidence.keys().copied().filter(|_| !is_stale);
            let mut failed = Vec::from_iter(known.filter(|&id| !confirmations.is_confirmed(id)));
            failed.sort_unstable();
            for partition in failed {
                node.count("attestation_failed");
                if let Some(sightings) = &attempt.make_rare().confirmations.sightings {
                    sightings.borrow_mut().prove(partition, None);
                }
                attempt.send(node, partition, Finish::Confirm);
            }
        })?;
        self.all_answered().await
    }

    async fn await_backups(&self) {
        let limit = backup_lag(&self.shared.state().replication);
        let answered = self.shared.within(limit, |state, waker| {
            let Some(attempt) = state.attempts.get_mut(&self.attempt) else { return Some(()) };
            if attempt.make_rare().confirmations.evidence.values().all(|it| it.question.is_none()) {
                return Some(());
            }
            attempt.waker = Some(waker.clone());
            None
        });
        answered.await;
    }
}

impl State {
    pub fn on_is_backup(
        &mut self,
        from: Address,
        (attempt, partition, step): (AttemptId, PartitionId, u32),
        epoch: EpochNumber,
    ) {
        let is_backup = self.replication.is_backup_in(partition, epoch);
        let answer = ToCoordinator::Attested { step, is_backup };
        self.replication.send_unaggregated(from, &Message::About(attempt, partition, answer));
    }
}
