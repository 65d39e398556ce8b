//! A transaction that its client drives step by step, as in `BEGIN … COMMIT`.
//!
//! It runs on its gateway, which sends each statement's work straight to the rows. It has no
//! coordinator until it commits; then a partition that it wrote takes over, so that a transaction
//! which wrote one partition needs no second phase.

use std::future::poll_fn;
use std::rc::Rc;

use shardline_replication::PartitionId;
use shardline_store::Space;

use super::confirmations::Confirmations;
use crate::coordinator::attempt::{Attempt, Phase};
use crate::coordinator::long_turns::LongTurn;
use crate::coordinator::participants::Participant;
use crate::coordinator::retry::{HOLD_AFTER, REPAIR_AFTER, Retries};
use crate::ids::{Age, AttemptId};
use crate::message::{Body, Finish, Op};
use crate::snapshot::cut::Cut;
use crate::state::Shared;
use crate::{Abort, Catalog, CatalogVersion, Client, Failure, Halt, Mode, Phases, Savepoint, Txn};

/// A step whose definers are dropped and made anew comes to more of them in every run.
const MOST_RUNS: u32 = 10 * REPAIR_AFTER;

/// Dropping it rolls it back.
pub struct Interactive {
    shared: Shared,
    age: Age,
    /// None before the first step.
    txn: Option<Txn>,
    /// Left set by a step that did not end in a result or an engine's error.
    stepping: bool,
    /// Whether a job has given its client a result.
    has_shown: bool,
    /// Whether an earlier try has failed for writing on a snapshot.
    keeps_locks: bool,
    is_saved_for_commit: bool,
    is_locked_for_commit: bool,
    is_published: bool,
    /// Its attempt, from when that is handed to its coordinator until it is known to have committed.
    handed_off: Option<Box<Attempt>>,
    /// For a client that holds locks of its own, and so must not wait for a turn; see `long_turns`.
    pub takes_no_long_turn: bool,
    /// After a step has failed with [`Abort::Deadlock`].
    pub deadlock: Option<crate::DeadlockRows>,
}

/// Aborts an attempt if it is dropped.
pub(crate) struct Guard<'a>(pub &'a Shared, pub AttemptId);

impl Drop for Guard<'_> {
    fn drop(&mut self) {
        let mut state = self.0.state();
        state.discard(self.1);
        state.nudge();
    }
}

impl Interactive {
    pub(super) fn new(shared: Shared, age: Age, keeps_locks: bool) -> Interactive {
        Interactive {
            shared,
            age,
            txn: None,
            stepping: false,
            has_shown: false,
            keeps_locks,
            is_saved_for_commit: false,
            is_locked_for_commit: false,
            is_published: false,
            handed_off: None,
            takes_no_long_turn: false,
            deadlock: None,
        }
    }

    pub fn age(&self) -> Age {
        self.age
    }

    /// Runs a job on this node and confirms what it saw. After `Failure::Error` the transaction can
    /// go on from a savepoint; after any other failure, or if the future is dropped, it is over.
    pub async fn step(&mut self, job: Vec<u8>) -> Result<Vec<u8>, Failure> {
        self.run(Some(job), Finish::Confirm).await
    }

    /// Says that its client is not idle, though it may need no step: it fetches from a cursor, say.
    pub fn note_activity(&self) {
        if let Some(txn) = &self.txn {
            let _ = txn.with_attempt(|attempt, node| attempt.standing.note_served(node.now()));
        }
    }

    /// Brings [`Interactive::catalog`] up to date, as any step does.
    pub async fn refresh_catalog(&mut self) -> Result<(), Failure> {
        self.run(None, Finish::Confirm).await.map(drop)
    }

    /// Brings the shard's catalog up to date in one reference row. A step does so only for the schema.
    pub(crate) async fn refresh_row(mut self, space: Space, key: &[u8]) -> Result<(), Failure> {
        self.refresh_catalog().await?;
        let txn = self.txn.as_ref().expect("a step has run");
        txn.with_attempt(|attempt, _| attempt.phase = Phase::Running).map_err(Failure::Aborted)?;
        let locked = txn.lock_reference_rows(space, &[key], Mode::Shared).await;
        locked.map(drop).map_err(Failure::Aborted)
    }

    pub(super) async fn run(
        &mut self,
        job: Option<Vec<u8>>,
        finish: Finish,
    ) -> Result<Vec<u8>, Failure> {
        if std::mem::replace(&mut self.stepping, true) {
            return Err(Failure::Aborted(Abort::Canceled));
        }
        if self.shared.state().replication.partition_count() == 0 {
            return Err(Failure::Unavailable {
                partition: PartitionId::SYSTEM,
                missing: Vec::new(),
            });
        }
        // Until the client has seen a result, an attempt that fails can be made again unseen.
        let (first, mut retries) = (!self.has_shown, Retries::new(self.age));
        let first_job = job.as_deref().filter(|_| first && !self.takes_no_long_turn);
        let mut long_turn = first_job
            .filter(|_| self.shared.state().long_turns.is_crowded())
            .map(|job| LongTurn::new(&self.shared, job, self.age));
        let mut must_queue = long_turn.as_ref().is_some_and(|it| it.is_known_costly());
        loop {
            if let Some(turn) = long_turn.as_ref().filter(|_| std::mem::take(&mut must_queue))
                && !Box::pin(turn.wait(None, || true)).await
            {
                return Err(Failure::Aborted(Abort::Overloaded(self.shared.state().nearby())));
            }
            if first {
                self.age = self.shared.state().date(self.age);
            }
            let kept = self.txn.clone().filter(|_| retries.count == 0);
            let mut txn = kept.unwrap_or_else(|| self.open(&retries));
            if txn.is_giving_way() == Ok(true) {
                Box::pin(txn.follow_to_snapshot()).await;
            }
            self.txn = Some(txn.clone());
            long_turn.iter().for_each(|it| it.pass_on(&txn));
            txn.begin_counting_slices(job.as_deref());
            let had_snapshot = txn.reads_snapshot();
            let guard = Guard(&self.shared, txn.attempt);
            let step = async {
                txn.with_attempt(|attempt, node| {
                    attempt.count_idle_time(node.now());
                    (attempt.phase, attempt.policy.is_read_only) = (Phase::Running, false);
                    attempt.snapshot.allow(first && retries.may_snapshot);
                    attempt.make_rare().slices.is_first_step = first_job.is_some();
                    attempt.make_rare().engine_locks.is_retried_unseen = first;
                })?;
                if let Some(scope) = &retries.snapshot {
                    Box::pin(txn.begin_snapshot(scope)).await?;
                }
                txn.step(job.as_deref(), finish).await
            };
            let result = step.await;
            if matches!(result, Err(Abort::Deadlock)) {
                let mut state = self.shared.state();
                let rare = state.attempts.get_mut(&txn.attempt).and_then(|it| it.rare_mut());
                self.deadlock = rare.map(|it| std::mem::take(&mut it.deadlock));
            }
            if txn.with_attempt(|attempt, _| attempt.forfeits_age()) == Ok(true) {
                self.age = self.shared.state().new_block_age();
            }
            match result {
                Ok(result) => {
                    std::mem::forget(guard);
                    if first {
                        long_turn.iter().for_each(|it| it.note_cost(txn.has_run_long()));
                        txn.end_first_step();
                    }
                    self.note_activity();
                    (self.stepping, self.has_shown) = (false, !first || job.is_some());
                    return result.map_err(Failure::Error);
                }
                Err(Abort::Overloaded(_)) if self.shared.has_sent_to_queue(txn.attempt) => {
                    let job = first_job.expect("no later step is sent to the queue");
                    let new = || LongTurn::new(&self.shared, job, self.age);
                    long_turn.get_or_insert_with(new).note_cost(true);
                    (must_queue, retries.count) = (true, retries.count + 1);
                }
                // A block has no window to wait for, so this is a refusal.
                Err(why @ Abort::Overloaded(_)) => return Err(Failure::Aborted(why)),
                Err(why) if first => self.shared.recover(txn.attempt, why, &mut retries).await?,
                Err(Abort::NeedsSnapshot) if txn.prefer_snapshot() == Err(Abort::NeedsSnapshot) => {
                    Box::pin(txn.give_way()).await.map_err(Failure::Aborted)?;
                    std::mem::forget(guard);
                }
                Err(Abort::Mispredicted) if had_snapshot => {
                    self.shared.state().gateway.late_writers.add(self.age);
                    return Err(Failure::Aborted(Abort::WroteOnSnapshot));
                }
                Err(why) => return Err(Failure::Aborted(why)),
            }
        }
    }

    fn open(&self, retries: &Retries) -> Txn {
        let id = self.shared.state().new_attempt_id();
        let txn = Txn::new(&self.shared, id, None, true);
        let now = self.shared.state().now();
        let mut attempt = Attempt::new(id, self.age, None, txn.catalog.clone(), now);
        attempt.policy.is_cheap_to_retry = retries.policy().is_cheap_to_retry;
        attempt.make_rare().confirmations =
            Confirmations::new(self.shared.state().gateway.sightings.clone());
        self.shared.state().attempts.insert(id, Box::new(attempt));
        if self.keeps_locks || !retries.may_snapshot {
            txn.keep_locks().expect("it has just begun");
        }
        txn
    }

    /// It will not give way to a writer, unless it has begun to.
    pub fn keep_locks(&mut self) {
        self.keeps_locks = true;
        if let Some(txn) = self.txn.as_ref().filter(|it| it.has_only_read()) {
            _ = txn.keep_locks();
        }
    }

    pub fn reads_snapshot(&self) -> bool {
        self.txn.as_ref().is_some_and(|txn| txn.reads_snapshot())
    }

    /// What another transaction needs to read the same snapshot, for as long as this one has it.
    pub fn export_snapshot(&self) -> Option<Vec<u8>> {
        self.txn
            .as_ref()?
            .with_attempt(|attempt, _| attempt.snapshot.cut().map(Cut::export))
            .ok()?
    }

    /// In place of a first step.
    pub async fn import_snapshot(&mut self, exported: &[u8]) -> Result<(), Failure> {
        let cut = Cut::import(exported).ok_or(Failure::Aborted(Abort::Canceled))?;
        let (cut, mut lost) = (self.shared.state().join_cut(cut), Vec::new());
        self.stepping = true;
        let txn = loop {
            let txn = self.open(&Retries::new(self.age));
            // Another attempt may turn to the spares meanwhile.
            let (txn, tried) = (self.txn.insert(txn), cut.pins());
            let Err(why) = txn.join_snapshot(cut.clone()).await else { break txn };
            let Abort::Lost(partition) = why else { return Err(Failure::Aborted(why)) };
            lost.extend(tried.get(&partition).map(|it| it.peer));
            if !cut.turn_to_spares(partition, &lost) {
                return Err(Failure::Aborted(why));
            }
            self.shared.state().discard(txn.attempt);
        };
        txn.with_attempt(|attempt, _| attempt.phase = Phase::Idle).map_err(Failure::Aborted)?;
        self.note_activity();
        (self.stepping, self.has_shown) = (false, true);
        Ok(())
    }

    /// The catalog of its latest step, with its own changes.
    pub fn catalog(&self) -> Option<Rc<Catalog>> {
        self.txn.as_ref().map(Txn::catalog)
    }

    /// Whether its next step would go by the same catalog, as far as this node can tell by itself.
    pub fn has_settled_catalog(&self) -> bool {
        let settled = Client(self.shared.clone()).settled_catalog();
        let is_settled = |attempt: &Attempt| {
            let base = attempt.catalog.base.version;
            attempt.is_snapshot() || settled.is_some_and(|it| it.version <= base)
        };
        let txn = self.txn.as_ref();
        txn.is_some_and(|txn| txn.with_attempt(|attempt, _| is_settled(attempt)) == Ok(true))
    }

    pub fn savepoint(&mut self) -> Savepoint {
        self.txn.as_ref().map(Txn::savepoint).unwrap_or_default()
    }

    pub fn roll_back(&mut self, savepoint: &Savepoint) {
        if let Some(txn) = &self.txn {
            txn.roll_back_writes(savepoint);
        }
    }

    /// Whether some partition has yet to hear that its writes are undone. Any step tells it.
    pub fn has_unsent_rollback(&self) -> bool {
        let is_due =
            |it: &Participant| it.wrote && matches!(it.unsent.last(), Some(Op::RollBack(_)));
        let any = |txn: &Txn| txn.with_attempt(|it, _| it.participants.values().any(is_due));
        self.txn.as_ref().map(any) == Some(Ok(true))
    }

    /// The first part of a commit, which can be interrupted like a step, and waits for no lock. A
    /// change of the catalog saves its bulky writes here. Later steps must not change the catalog, or
    /// use the rows that it has written.
    pub async fn save_for_commit(&mut self) -> Result<(), Failure> {
        let Some(txn) = self.txn.as_ref().filter(|_| !self.stepping) else { return Ok(()) };
        let is_due = txn.with_attempt(|attempt, _| {
            attempt.phase = Phase::Running;
            // Its last step has been validated, and a commit cannot be run again.
            attempt.schema.forget_definers();
            attempt.catalog.is_changed()
        });
        if is_due.map_err(Failure::Aborted)?
            && !std::mem::replace(&mut self.is_saved_for_commit, true)
        {
            self.stepping = true;
            Box::pin(txn.save_slices_everywhere()).await.map_err(Failure::Aborted)?;
            self.stepping = false;
        }
        Ok(())
    }

    /// The next part, which may wait for long. A change of the catalog waits here for the transactions
    /// that use what it changes.
    pub async fn lock_for_commit(&mut self) -> Result<(), Failure> {
        self.save_for_commit().await?;
        let Some(txn) = self.txn.as_ref().filter(|_| !self.stepping) else { return Ok(()) };
        if self.is_saved_for_commit && !std::mem::replace(&mut self.is_locked_for_commit, true) {
            self.stepping = true;
            Box::pin(txn.lock_catalog_changes()).await.map_err(Failure::Aborted)?;
            self.stepping = false;
        }
        Ok(())
    }

    /// For one that needs a step under the very catalog that its changes will follow: takes its turn
    /// among the other changes. Returns whether one has come since it had this draft.
    pub async fn lock_out_changes(&mut self, draft: CatalogVersion) -> Result<bool, Failure> {
        self.lock_for_commit().await?;
        let txn = self.txn.as_ref().filter(|_| self.is_locked_for_commit && !self.stepping);
        let Some(txn) = txn else { return Ok(false) };
        self.stepping = true;
        let latest = Box::pin(txn.lock_latest_version()).await.map_err(Failure::Aborted)?;
        self.stepping = false;
        Ok(latest.sequence >= draft.sequence)
    }

    /// Spares a commit a needless abort, if its last step has asked for that: holds off changes of the
    /// catalog, and has a job validate any that came since. The job must need no partition. It is not
    /// confirmed, since that could wait for a change that waits for this.
    pub async fn hold_catalog(&mut self, job: Vec<u8>) -> Result<(), Failure> {
        self.lock_for_commit().await?;
        let Some(txn) = self.txn.as_ref().filter(|_| !self.stepping) else { return Ok(()) };
        self.stepping = true;
        if let Some(version) = Box::pin(txn.hold_catalog()).await.map_err(Failure::Aborted)? {
            let engine = self.shared.state().engine.clone();
            engine.run(txn.clone(), job).await.map_err(|halt| match halt {
                Halt::Error(error) => Failure::Error(error),
                Halt::Abort(why) => Failure::Aborted(why),
            })?;
            txn.with_attempt(|it, _| it.schema.revalidate_kept(version))
                .map_err(Failure::Aborted)?;
        }
        self.stepping = false;
        Ok(())
    }

    /// The last part of a commit that can be interrupted: a change of the catalog waits here for its
    /// turn among the others. No step may follow.
    pub async fn publish_changes(&mut self) -> Result<(), Failure> {
        self.lock_for_commit().await?;
        if self.stepping {
            return Err(Failure::Aborted(Abort::Canceled));
        }
        let Some(txn) = &self.txn else { return Ok(()) };
        if txn.with_attempt(|attempt, _| attempt.catalog.is_changed()) == Ok(true)
            && !std::mem::replace(&mut self.is_published, true)
        {
            self.stepping = true;
            Box::pin(txn.publish_catalog()).await.map_err(Failure::Aborted)?;
            self.stepping = false;
        }
        Ok(())
    }

    /// For how many microseconds it has waited for locks since the last call.
    pub fn take_lock_wait(&self) -> u64 {
        self.txn.as_ref().map_or(0, |txn| self.shared.state().take_lock_wait(txn.attempt))
    }

    pub async fn commit(self) -> Result<(), Failure> {
        self.commit_timed(&mut Phases::default()).await
    }

    /// Adds what its coordinator has timed to `phases`.
    pub async fn commit_timed(mut self, phases: &mut Phases) -> Result<(), Failure> {
        self.publish_changes().await?;
        let Some(txn) = &self.txn else { return Ok(()) };
        let handoff = txn.with_attempt(|attempt, replication| attempt.hand_off(replication));
        // One that wrote nothing was confirmed whole by its last step, and has only to unlock.
        let Some((coordinator, handoff)) = handoff.map_err(Failure::Aborted)? else {
            return Ok(());
        };

        self.shared.state().gateway.committing.insert(txn.attempt);
        self.handed_off = self.shared.state().attempts.remove(&txn.attempt);
        let mut request = self.shared.request(coordinator, Body::Commit(Box::new(handoff)));
        poll_fn(|cx| request.poll_timed(cx, phases)).await?;
        if let Some(attempt) = self.handed_off.take().filter(|attempt| attempt.catalog.is_changed())
        {
            self.shared.state().catalogs.latest = attempt.catalog.current;
        }
        Ok(())
    }
}

impl Drop for Interactive {
    fn drop(&mut self) {
        let Some(txn) = &self.txn else { return };
        let state = &mut *self.shared.state();
        if !state.gateway.committing.remove(&txn.attempt) {
            state.discard(txn.attempt);
        }
        // Its coordinator may never have begun. If it has, this frees only what has not prepared.
        self.handed_off.iter().for_each(|attempt| attempt.abandon(&mut state.replication));
        state.nudge();
    }
}

impl Txn {
    /// See [`Client::settled_catalog`].
    pub fn settled_catalog(&self) -> Option<Rc<Catalog>> {
        Client(self.shared.clone()).settled_catalog()
    }

    /// For a step that has done its work: a committed catalog whose schema was current at some instant
    /// of the call. It has the step's own partitions confirm it early, so it waits for no other.
    pub async fn catalog_after_step(&self) -> Result<Rc<Catalog>, Abort> {
        self.all_answered().await?;
        let witness = self.any_participant()?;
        let was_unchecked = self.with_attempt(|attempt, replication| {
            let was_unchecked = attempt.schema.is_unchecked();
            attempt.schema.set_unchecked(true);
            let is_stale = attempt.schema.stale().is_some();
            attempt.participants.enlist(witness);
            attempt.send_to(replication, Finish::Confirm, |_, _| true);
            was_unchecked || is_stale
        })?;
        self.shared.state().nudge();
        self.all_answered().await?;
        let base = self.committed_catalog();
        let Some((version, node)) = self.with_attempt(|it, _| it.schema.stale())? else {
            self.with_attempt(|it, _| it.make_rare().confirmations.note_complete())?;
            return Ok(base);
        };
        if was_unchecked || version.sequence <= base.version.sequence {
            return Err(Abort::StaleCatalog);
        }
        let latest = self.shared.catalog_within(2, version, Some(node)).await;
        let latest = latest.map_err(|_| Abort::StaleCatalog)?;
        // The step may stand, if they still confirm it and its definers.
        self.with_attempt(|it, _| {
            it.schema.clear_stale();
            it.schema.set_unchecked(false);
            it.make_rare().confirmations.note_refusal();
        })?;
        Ok(latest)
    }

    /// Runs one step, under a schema that is the latest at some instant of it. If the one that this
    /// node knows turns out not to be, the step is undone and run again.
    async fn step(
        &self,
        job: Option<&[u8]>,
        finish: Finish,
    ) -> Result<Result<Vec<u8>, Vec<u8>>, Abort> {
        let savepoint = self.savepoint();
        let (is_snapshot, base) = self.with_attempt(|attempt, _| {
            attempt.schema.set_unchecked(true);
            attempt.schema.forget_definers();
            (attempt.is_snapshot(), attempt.catalog.base.version)
        })?;
        let latest = self.shared.state().catalogs.latest.clone();
        if !is_snapshot && latest.version > base {
            self.rebase(latest)?;
        }
        let mut last_run = REPAIR_AFTER;
        for run in 1.. {
            let result = self.try_step(job, finish).await;
            if self.end_reading()?
                && matches!(result, Ok(_) | Err(Abort::StaleCatalog | Abort::NeedsSnapshot))
            {
                Box::pin(self.undo_interrupted(&savepoint)).await?;
                continue;
            }
            if !matches!(result, Ok(_) | Err(Abort::StaleCatalog)) {
                return result;
            }
            self.all_answered().await?;
            let reported = self.with_attempt(|attempt, _| attempt.schema.stale())?;
            if result.is_ok() && reported.is_none() {
                if finish != Finish::Release
                    && self.with_attempt(|it, _| !it.schema.held().is_empty())?
                {
                    Box::pin(self.release_definitions()).await?;
                }
                // Once its client has seen a result, an abort would show.
                self.with_attempt(|it, _| {
                    (it.phase, it.policy.is_cheap_to_retry) = (Phase::Idle, false);
                    it.snapshot.is_fresh = false;
                })?;
                return result;
            }
            if finish == Finish::Release || self.with_attempt(|it, _| it.is_snapshot())? {
                break;
            }
            self.shared.state().replication.count("step_run_again");
            self.roll_back(&savepoint);
            let catalog = match reported {
                Some((version, node)) => self.shared.catalog_within(2, version, Some(node)).await,
                None => Ok(self.shared.state().catalogs.latest.clone()),
            };
            self.with_attempt(|it, _| {
                it.schema.clear_stale();
                it.schema.set_unchecked(reported.is_none() || catalog.is_err());
            })?;
            if let Ok(catalog) = catalog {
                self.shared.state().catalogs.latest = catalog.clone();
                self.rebase(catalog)?;
            }
            let (relies, has_more) = self.with_attempt(|it, _| {
                let is_held = |definer| it.schema.held().contains(definer);
                (!it.schema.definers().is_empty(), !it.schema.definers().iter().all(is_held))
            })?;
            // A run is refused as it pauses, and so tells only of the definers that it has reached.
            if run >= HOLD_AFTER && has_more {
                last_run = MOST_RUNS.min(run + REPAIR_AFTER - HOLD_AFTER);
            }
            if run >= last_run {
                break;
            } else if run >= HOLD_AFTER && relies {
                match Box::pin(self.hold_definitions()).await {
                    // It has waited for a change that was under way. The next run will find that.
                    Ok(()) | Err(Abort::StaleCatalog) => {}
                    Err(why) => return Err(why),
                }
            }
        }
        Err(Abort::StaleCatalog)
    }

    async fn try_step(
        &self,
        job: Option<&[u8]>,
        finish: Finish,
    ) -> Result<Result<Vec<u8>, Vec<u8>>, Abort> {
        self.with_attempt(|it, _| it.make_rare().confirmations.begin_step())?;
        let engine = self.shared.state().engine.clone();
        let result = match job {
            Some(job) => engine.run(self.clone(), job.to_vec()).await,
            None => Ok(Vec::new()),
        };
        self.with_attempt(|attempt, _| attempt.participants.forget_replies())?;
        let result = match result {
            Ok(reply) => Ok(reply),
            Err(Halt::Error(error)) => Err(error),
            Err(Halt::Abort(why)) => return Err(why),
        };
        if self.with_attempt(|attempt, _| attempt.is_snapshot())? {
            return Ok(result);
        } else if finish == Finish::Confirm {
            self.confirm_step(result.is_ok()).await?;
            return Ok(result);
        }
        let witness = self.any_participant()?;
        self.with_attempt(|attempt, replication| {
            attempt.participants.enlist(witness);
            attempt.send_to(replication, finish, |_, _| true);
        })?;
        Ok(result)
    }
}
