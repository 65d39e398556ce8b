//! Sends one script to its coordinator, or runs it as a step of the block on this node.

use std::pin::pin;
use std::rc::Rc;
use std::time::{Duration, Instant};

use shardline_sql::{Coordinator, Reply, Script, Stoppage, boxed};
use shardline_transaction::{Abort, Catalog, Failure, Phase};
use shardline_value::{Result, SqlError, SqlState};

use super::commit::{finish_block, outcome_of};
use super::pass::{Pass, only_tidies, wait_for_slot};
use crate::batch::SETTERS_MAX;
use crate::session::transaction::CommitState;
use crate::session::{Request, Session};
use crate::watch::{Peer, Watch};
use crate::wire::Status;
use crate::{clock, refusal};

const RETRIES_MAX: u32 = 3;
/// A slow node's locks are lost many times in a row, so it goes on for as long as a coordinator would.
const LOSING_MAX: Duration = Duration::from_secs(10);
const RETRY_PAUSE_MAX: Duration = Duration::from_millis(20);

/// What follows the statements of a batch.
#[derive(Clone, Copy, Eq, PartialEq)]
pub enum Then {
    Continue,
    Commit,
}

/// The failed commits of a whole transaction that has had to run as a block.
#[derive(Default)]
struct Retries {
    count: u32,
    losing_since: Option<Instant>,
    /// When `statement_timeout` ends, from the first try. Each try's own begins anew.
    deadline: Option<Instant>,
}

impl Retries {
    /// How long to wait before the next try, if there is to be one.
    fn pause(&mut self, has_lost_locks: bool, now: Instant) -> Option<Duration> {
        self.count += 1;
        if self.count <= RETRIES_MAX {
            return Some(Duration::ZERO);
        }
        let spent = now - *self.losing_since.get_or_insert(now);
        let has_time = spent < LOSING_MAX && self.deadline.is_none_or(|it| now < it);
        (has_lost_locks && has_time).then(|| RETRY_PAUSE_MAX.min(spent / 8))
    }
}

/// A session while it waits for the cluster.
pub struct Dispatch<'s, 'a> {
    pub session: &'s mut Session<'a>,
    pub peer: &'s mut dyn Peer,
}

impl Dispatch<'_, '_> {
    /// Runs a script, and commits if that is what follows. The reply must start empty.
    ///
    /// A script that travels waits only for its answer. Every other wait is a boxed future of its own,
    /// so that this one stays small.
    #[inline(always)]
    pub async fn run_transaction(&mut self, script: &Script, then: Then, reply: &mut Reply) {
        let is_whole = self.is_whole(then);
        if !is_whole && self.tidies_at_once(script, reply) {
            return;
        }
        let deadline = self.time_limit(script).map(|limit| clock::instant() + limit);
        if let Err(error) = self.run_script(script, is_whole, reply).await {
            *reply = self.cut_short(script, error);
        }
        if then == Then::Commit && reply.error.is_none() && self.session.transaction.block.is_some()
        {
            let retries = is_whole.then(|| Retries { deadline, ..Retries::default() });
            Box::pin(self.commit_script(script, retries, reply)).await;
        }
        // A job that is stopped gives no outcomes, but those of its first `set_config`s are known.
        if script.timeout.is_some()
            && reply.outcomes.is_empty()
            && reply.error.as_ref().is_some_and(|it| it.code == SqlState::QUERY_CANCELED)
        {
            reply.outcomes = self.session.foresee(script, SETTERS_MAX.min(script.len() - 1)).1;
        }
    }

    /// A pool's reset is a message of several steps, which a failover between them would end with an error.
    /// The pool would raise that for its caller's work, which has committed. So it needs no transaction.
    fn tidies_at_once(&mut self, script: &Script, reply: &mut Reply) -> bool {
        let Session { frontend, transaction, backend, alarm, .. } = &*self.session;
        if transaction.status != Status::Idle || !transaction.is_unstarted() {
            return false;
        }
        let answer = || frontend.engine.tidy_at_once(&frontend.client.catalog(), script, backend);
        let outcomes = alarm.during(self.time_limit(script), answer).filter(|it| !it.is_empty());
        let Some(outcomes) = outcomes else { return false };
        reply.outcomes = outcomes;
        // Only a block's commit leaves channels. One that has run no step has nothing to lose.
        if backend.changes_channels() {
            let Session { frontend, transaction, inherited_age, .. } = &mut *self.session;
            reply.error = transaction.open_block(&frontend.client, inherited_age).err();
        }
        true
    }

    /// The reply of a script that has been stopped from outside.
    #[cold]
    fn cut_short(&mut self, script: &Script, error: SqlError) -> Reply {
        let is_timeout =
            matches!(error.code, SqlState::QUERY_CANCELED | SqlState::LOCK_NOT_AVAILABLE);
        self.session.transaction.effort.stoppage =
            Some(match self.session.backend.statement.get() {
                _ if !is_timeout || script.len() == 1 => Stoppage::OfAll,
                Some(number) if number < script.len() => Stoppage::At(number),
                _ => Stoppage::Unknown,
            });
        error.into()
    }

    fn is_whole(&self, then: Then) -> bool {
        then == Then::Commit && self.session.transaction.is_unstarted()
    }

    /// Commits the block that a script has run in. A whole transaction has `retries`, as at a coordinator.
    async fn commit_script(
        &mut self,
        script: &Script,
        mut retries: Option<Retries>,
        reply: &mut Reply,
    ) {
        while reply.error.is_none() && self.session.transaction.block.is_some() {
            self.session.transaction.has_deferred_events |= reply.has_deferred_events;
            reply.error = self.commit_block().await.err();
            let has_conflicted = matches!(
                reply.error.as_ref().map(|error| error.code),
                Some(SqlState::SERIALIZATION_FAILURE | SqlState::DEADLOCK_DETECTED)
            );
            let has_lost_locks = self.session.transaction.commit == CommitState::LostLocks;
            let retries = retries.as_mut().filter(|_| has_conflicted);
            let Some(pause) = retries.and_then(|it| it.pause(has_lost_locks, Instant::now()))
            else {
                return;
            };
            // Its rows must not be held beside those of the next try.
            *reply = Reply::default();
            if !pause.is_zero() {
                tokio::time::sleep(pause).await;
            }
            self.session.transaction.has_run = false;
            if let Err(error) = self.run_script(script, self.is_whole(Then::Commit), reply).await {
                *reply = self.cut_short(script, error);
            }
        }
    }

    /// The statements cannot be timed apart, so they share what they would have had together.
    #[inline(always)]
    fn time_limit(&self, script: &Script) -> Option<Duration> {
        let timeout = script.timeout.unwrap_or(self.session.settings.current.statement_timeout)?;
        Some(timeout * script.len().max(1) as u32)
    }

    #[inline(always)]
    async fn run_script(
        &mut self,
        script: &Script,
        is_whole: bool,
        reply: &mut Reply,
    ) -> Result<()> {
        let limit = self.time_limit(script);
        let Dispatch { session, peer } = self;
        let (frontend, backend) = (session.frontend, session.backend.share());
        session.transaction.check_not_lost()?;
        backend.procedure.begin_attempt();
        backend.statement.set(Some(0));
        let watch = &mut Watch::new(*peer, &backend, limit);
        if std::mem::replace(&mut session.request, Request::Running) == Request::Running
            || backend.is_canceled()
        {
            watch.check().await.map_err(refusal::interrupted).inspect_err(|error| {
                session.inherited_age = session.transaction.lose(error);
            })?;
        }
        if session.transaction.unchecked_start.is_some() {
            Box::pin(check_clock(session, watch, script)).await?;
        }

        // A block that holds locks never waits here, since others may be waiting for it.
        let mut pass = None;
        if !session.transaction.has_run {
            pass = session.early_pass.is_none().then(|| Pass::try_enter(session)).flatten();
            if pass.is_none() && !only_tidies(session, script, is_whole, limit) {
                pass = Some(Box::pin(wait_for_slot(session, watch, script, limit)).await?);
            }
        }

        let coordinator =
            if is_whole { route(session, script, limit) } else { Coordinator::Gateway };
        if coordinator != Coordinator::Gateway {
            session.transaction.block = None;
            backend.statement.set(Some(0));
            let partition = coordinator.partition().unwrap_or_else(|| frontend.client.nearby());
            let max_wait = pass.as_ref().map_or(Duration::ZERO, |pass| pass.wait_left);
            // A wait for a turn is no wait for a lock, so it could outlast a short `lock_timeout`.
            let may_wait = session.settings.current.lock_timeout.is_none_or(|it| it > max_wait);
            let request = match coordinator.first_row().filter(|_| may_wait) {
                Some(row) => {
                    frontend.client.submit_in_turn(partition, script.encode(), row, max_wait)
                }
                None => frontend.client.submit(partition, script.encode()),
            };
            let result = outcome_of(request, watch, &mut session.transaction.timing.phases).await;
            if let Ok(Err(failure)) = &result {
                session.transaction.commit = CommitState::after(failure);
                log_if_overloaded(session, failure, coordinator);
            }
            let read = result.and_then(|result| read_reply(result, reply));
            if read.is_err() || !reply.needs_gateway {
                session.transaction.has_run = true;
                pass.iter_mut().for_each(|pass| pass.has_finished = read.is_ok());
                return read;
            }
            reply.clear();
        }
        if !is_whole {
            keep_locks_if_retry(session, script)?;
        }
        let job = if is_whole { script.encode_as_only_step() } else { script.encode() };
        let read = boxed(|| run_step(session, watch, job, reply)).await;
        pass.iter_mut().for_each(|pass| pass.has_finished = read.is_ok());
        read
    }

    pub async fn commit_block(&mut self) -> Result<()> {
        self.session.transaction.check_not_lost()?;
        let Some(block) = self.session.transaction.block.take() else { return Ok(()) };
        let age = block.age();
        Box::pin(finish_block(self.session, self.peer, *block))
            .await
            .inspect_err(|_| self.session.inherited_age = Some(age))
    }

    /// The catalog with every committed change, and with the transaction's own.
    pub async fn current_catalog(&mut self) -> Result<Rc<Catalog>> {
        let limit = self.session.settings.current.statement_timeout;
        if let Some(block) =
            self.session.transaction.block.as_mut().filter(|it| it.catalog().is_some())
        {
            let refreshed = Box::pin(block.refresh_catalog());
            let refreshed =
                Watch::new(self.peer, &self.session.backend, limit).over(refreshed).await;
            let catalog = block.catalog().expect("it has run a step");
            let refreshed = refreshed.map_err(refusal::interrupted);
            let refreshed = refreshed.and_then(|result| result.map_err(refusal::failed));
            refreshed.inspect_err(|error| {
                self.session.inherited_age = self.session.transaction.lose(error)
            })?;
            return Ok(catalog);
        }
        self.fresh_catalog().await
    }

    pub async fn fresh_catalog(&mut self) -> Result<Rc<Catalog>> {
        let limit = self.session.settings.current.statement_timeout;
        let fresh = Box::pin(self.session.frontend.client.fresh_catalog());
        let fresh = Watch::new(self.peer, &self.session.backend, limit).over(fresh).await;
        fresh.map_err(refusal::interrupted)?.map_err(refusal::failed)
    }
}

/// Before the first write of a transaction that began by a clock which no other vouches for.
async fn check_clock(
    session: &mut Session<'_>,
    watch: &mut Watch<'_>,
    script: &Script,
) -> Result<()> {
    let start = session.transaction.unchecked_start;
    let Some(start) = start.filter(|_| script.queries(0).any(|it| session.may_change_rows(it)))
    else {
        return Ok(());
    };
    let (client, engine) = (&session.frontend.client, &session.frontend.engine);
    let check = async {
        client.fresh_catalog().await.map_err(refusal::failed)?;
        engine.check_clock(client, &session.settings.current, start).await
    };
    watch.over(pin!(check)).await.map_err(refusal::interrupted)??;
    session.transaction.unchecked_start = None;
    Ok(())
}

/// Where a whole transaction is to run.
#[inline(always)]
fn route(session: &Session, script: &Script, limit: Option<Duration>) -> Coordinator {
    let (backend, client) = (&session.backend, &session.frontend.client);
    // Only this node knows which rows have been asked for, and sees to advisory locks and channels at a commit.
    if !backend.request.borrow().rows_asked.is_empty()
        || backend.has_commit_work()
        || backend.procedure.is_suspended()
        // Should its commit be in doubt, this node must know whether that was all of the statement.
        || script.len() == 1 && script.queries(0).any(|it| it.is_ddl() && it.may_backfill())
    {
        return Coordinator::Gateway;
    }
    let find =
        || session.frontend.engine.coordinator(&client.catalog(), client.partition_map(), script);
    session.alarm.during(limit, find)
}

#[cold]
fn log_if_overloaded(session: &Session, failure: &Failure, coordinator: Coordinator) {
    let &Failure::Aborted(Abort::Overloaded(partition)) = failure else { return };
    Pass::note_refusal(session);
    let (frontend, database) = (session.frontend, session.settings.current.database);
    let table =
        frontend.engine.describe_first_table(&frontend.client.catalog(), database, coordinator);
    let table = table.filter(|_| coordinator.partition() == Some(partition));
    frontend.overload_log.borrow_mut().note_refusal(partition, table);
}

#[inline(never)]
fn keep_locks_if_retry(session: &mut Session, script: &Script) -> Result<()> {
    let has_snapshot = session.transaction.block.as_ref().is_some_and(|it| it.reads_snapshot());
    if has_snapshot || session.modes().read_only {
        return Ok(());
    }
    let Session { frontend, transaction, inherited_age, settings, .. } = session;
    let who = (settings.current.role().id, settings.current.database);
    script.queries(0).for_each(|it| transaction.beginning.extend((who, &it.source.key)));
    if transaction.beginning.is_retry(&frontend.options.late_writers) {
        transaction.open_block(&frontend.client, inherited_age)?.keep_locks();
    }
    Ok(())
}

async fn run_step(
    session: &mut Session<'_>,
    watch: &mut Watch<'_>,
    job: Vec<u8>,
    reply: &mut Reply,
) -> Result<()> {
    let block =
        session.transaction.open_block(&session.frontend.client, &mut session.inherited_age)?;
    block.takes_no_long_turn = session.backend.holds_locks();
    let began = clock::instant();
    let result = watch.over(pin!(block.step(job))).await;
    let (took, locked) = (clock::instant() - began, block.take_lock_wait());
    let (frontend, settings) = (session.frontend, &session.settings.current);
    let deadlock = block.deadlock.take().and_then(|rows| {
        frontend.engine.describe_deadlock(&frontend.client.catalog(), settings, &rows)
    });
    if let Ok(Err(failure)) = &result {
        log_if_overloaded(session, failure, Coordinator::Gateway);
        if let (Failure::Aborted(Abort::WroteOnSnapshot), Some((began, _))) =
            (failure, session.transaction.start)
        {
            frontend.options.late_writers.add(&session.transaction.beginning, began);
        }
    }
    session.transaction.has_run = true;
    let timing = &mut session.transaction.timing;
    timing.phases.add_with_locks(Phase::Execution, took.as_micros() as u64, locked);
    timing.is_block = true;
    let mut read = result.map_err(refusal::interrupted).and_then(|it| read_reply(it, reply));
    if let Some(detail) = deadlock {
        read = read.map_err(|it| {
            if it.code == SqlState::DEADLOCK_DETECTED { it.with_detail(detail) } else { it }
        });
    }
    read.inspect_err(|error| session.inherited_age = session.transaction.lose(error))
}

#[inline(always)]
fn read_reply(result: Result<Vec<u8>, Failure>, reply: &mut Reply) -> Result<()> {
    match result {
        Ok(bytes) | Err(Failure::Error(bytes)) => reply.read(&bytes),
        Err(failure) => return Err(refusal::failed(failure)),
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How often a commit that fails every 50 ms is tried again.
    fn retries(has_lost_locks: bool, timeout: Option<Duration>) -> usize {
        let start = Instant::now();
        let mut retries = Retries { deadline: timeout.map(|it| start + it), ..Retries::default() };
        let times = (0..1000).map(|number| start + number * Duration::from_millis(50));
        times.map_while(|now| retries.pause(has_lost_locks, now)).count()
    }

    #[test]
    fn a_commit_that_loses_its_locks_is_retried_for_a_time_and_others_thrice() {
        assert_eq!(retries(true, None), 3 + 200);
        assert_eq!(retries(true, Some(Duration::from_secs(60))), 3 + 200);
        assert_eq!(retries(true, Some(Duration::from_secs(1))), 20);
        assert_eq!(retries(true, Some(Duration::from_millis(100))), 3);
        assert_eq!(retries(false, None), 3);
    }
}
