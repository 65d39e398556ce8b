//! Sends one script to its coordinator, or runs it as a step of the block on this node.

use std::pin::pin;
use std::rc::Rc;
use std::time::{Duration, Instant};

use shardline_sql::{Coordinator, Reply, Script};
use shardline_transaction::{Catalog, Failure};
use shardline_value::{Result, SqlState};

use super::commit::{finish_block, outcome_of};
use crate::refusal;
use crate::session::Session;
use crate::session::transaction::CommitState;
use crate::watch::{Peer, Watch};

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
    /// Runs a script, and commits if that is what follows.
    pub async fn run_transaction(&mut self, script: &Script, then: Then, reply: &mut Reply) {
        let is_whole = then == Then::Commit && self.session.transaction.is_unstarted();
        let deadline = self.time_limit(script).map(|limit| Instant::now() + limit);
        let mut retries = Retries { deadline, ..Retries::default() };
        loop {
            if let Err(error) = self.run_script(script, then, reply).await {
                *reply = error.into();
            }
            if then == Then::Commit
                && reply.error.is_none()
                && self.session.transaction.block.is_some()
            {
                self.session.transaction.has_deferred_events |= reply.has_deferred_events;
                reply.error = self.commit_block().await.err();
                // A whole transaction is retried by the server, even if it had to run as a block.
                let code = reply.error.as_ref().map(|error| error.code);
                if is_whole
                    && matches!(
                        code,
                        Some(SqlState::SERIALIZATION_FAILURE | SqlState::DEADLOCK_DETECTED)
                    )
                    && let Some(pause) = retries.pause(
                        self.session.transaction.commit == CommitState::LostLocks,
                        Instant::now(),
                    )
                {
                    // Its rows must not be held beside those of the next try.
                    *reply = Reply::default();
                    if !pause.is_zero() {
                        Box::pin(tokio::time::sleep(pause)).await;
                    }
                    self.session.transaction.has_run = false;
                    continue;
                }
            }
            return;
        }
    }

    /// The statements cannot be timed apart, so they share what they would have had together.
    fn time_limit(&self, script: &Script) -> Option<Duration> {
        let timeout = script.timeout.unwrap_or(self.session.settings.current.statement_timeout);
        timeout.map(|each| each * script.len().max(1) as u32)
    }

    async fn run_script(&mut self, script: &Script, then: Then, reply: &mut Reply) -> Result<()> {
        let frontend = self.session.frontend;
        self.session.transaction.check_not_lost()?;
        self.session.backend.procedure.begin_attempt();
        let limit = self.time_limit(script);
        let unchecked = (self.session.transaction.unchecked_start)
            .filter(|_| script.queries(0).any(|query| self.session.may_change_rows(query)));
        let mut watch = Watch::new(self.peer, &self.session.backend, limit);
        if let Some(start) = unchecked {
            let check = async {
                frontend.client.fresh_catalog().await.map_err(refusal::failed)?;
                frontend
                    .engine
                    .check_clock(&frontend.client, &self.session.settings.current, start)
                    .await
            };
            watch.over(Box::pin(check)).await.map_err(refusal::interrupted)??;
            self.session.transaction.unchecked_start = None;
        }

        // A block that holds locks never waits here, since others may be waiting for it.
        let first = !self.session.transaction.has_run;
        let client = &frontend.client;
        let is_whole = then == Then::Commit && self.session.transaction.is_unstarted();
        let find_coordinator =
            || frontend.engine.coordinator(&client.catalog(), client.partition_map(), script);
        // Only this node knows which rows have been asked for.
        let may_travel = is_whole && self.session.backend.request.borrow().rows_asked.is_empty();
        let coordinator = match may_travel
            && !self.session.backend.holds_locks()
            && !self.session.backend.procedure.is_suspended()
        {
            true => self.session.alarm.during(limit, find_coordinator),
            // The advisory locks of a session are checked by its own node, as it commits.
            false => Coordinator::Gateway,
        };
        let queue = coordinator.first_row().map(|row| frontend.row_queues.queue(row));
        let (is_sent, coordinator) = (coordinator != Coordinator::Gateway, coordinator.partition());
        frontend.admission.set_network_delay(frontend.client.network_delay());
        let mut slots = [None, None];
        for (slot, queue) in
            slots.iter_mut().zip([queue.as_deref(), first.then_some(&frontend.admission)])
        {
            let Some(queue) = queue else { continue };
            *slot = watch.over(pin!(queue.enter())).await.map_err(refusal::interrupted)?;
            if slot.is_none() {
                frontend.metrics.borrow_mut().shed += 1;
                return Err(refusal::overloaded());
            }
        }

        if is_sent {
            self.session.transaction.block = None;
            let request =
                client.submit(coordinator.unwrap_or_else(|| client.nearby()), script.encode());
            let result = outcome_of(request, &mut watch).await;
            if let Ok(Err(failure)) = &result {
                self.session.transaction.commit = CommitState::after(failure);
            }
            let read = result.and_then(|result| read_reply(result, reply));
            if read.is_err() || !reply.needs_gateway {
                self.session.transaction.has_run = true;
                return read;
            }
        }
        // It may wait for an advisory lock, which says nothing about its coordinator.
        slots[0] = None;
        let job = if is_whole { script.encode_as_only_step() } else { script.encode() };
        let block = self.session.transaction.open_block(client, &mut self.session.inherited_age)?;
        let result = watch.over(Box::pin(block.step(job))).await;
        self.session.transaction.has_run = true;
        let read = result.map_err(refusal::interrupted).and_then(|it| read_reply(it, reply));
        read.inspect_err(|error| self.session.inherited_age = self.session.transaction.lose(error))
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

fn read_reply(result: Result<Vec<u8>, Failure>, reply: &mut Reply) -> Result<()> {
    match result {
        Ok(bytes) | Err(Failure::Error(bytes)) => *reply = Reply::decode(&bytes),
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
