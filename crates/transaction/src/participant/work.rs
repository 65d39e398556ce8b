//! A partition's side of an attempt that is run from elsewhere: it does the work that it is sent,
//! in order, and then confirms, releases or prepares as it is told.

use std::time::Duration;

use shardline_replication::{LogicalTime, Lsn, NodeId, PartitionId, Peer, Replication};
use shardline_store::Batch;

use crate::coordinator::attempt::leeway;
use crate::ids::AttemptId;
use crate::message::{Bytes, Finish, Message, Op, ToCoordinator, ToPrimary, Work};
use crate::participant::primary::{Branch, Primary, Then};
use crate::state::{Shared, State, tell};
use crate::{Abort, Halt, Mode, Txn, catalog};

/// A prepared branch asks its coordinator this often.
pub(crate) const ASK_HOME: Duration = Duration::from_millis(40);
/// Any other asks its runner when it has had no work for this long, and then ever less often.
const ASK_RUNNER: Duration = Duration::from_millis(100);
pub(crate) const ASK_RUNNER_AT_LEAST: Duration = Duration::from_secs(1);
/// If others have given way to it, it looks sooner whether its runner is alive.
const DOUBT_RUNNER: Duration = Duration::from_millis(20);
/// A branch that holds nobody up has this many times the leeway. Asking starts pings, and those of
/// a few wide attempts are enough to swamp a big cluster that is already slow.
pub(crate) const UNHURRIED: u32 = 20;

fn lost(attempt: AttemptId, partition: PartitionId, step: u32) -> Message<'static> {
    let result = Err(Halt::Abort(Abort::Lost(partition)));
    Message::About(
        attempt,
        partition,
        ToCoordinator::Done { step, result, wrote: false, unopposed_since: LogicalTime::NEVER },
    )
}

impl State {
    /// Queues work, and returns a number for its task if one must be started.
    pub fn on_work(&mut self, from: Peer, partition: PartitionId, work: Work) -> Option<u64> {
        let (attempt, now, task) = (work.attempt, self.now(), self.next_number());
        if work.step == 0 {
            self.compare_ages(from.node, work.age);
        }
        if work.step == 0 && !self.replication.accepts_work(partition) {
            self.send(from.node, &Message::About(attempt, partition, ToCoordinator::Bounced(work)));
            return None;
        }
        let prepares = matches!(work.finish, Finish::Prepare { .. });
        let branch = self.primaries.get_mut(&partition).and_then(|primary| match work.step {
            0 if primary.branches.contains_key(&attempt) => None,
            // Its vote would be long in coming. It had better wait for that without its locks.
            0 if prepares && !work.retried && self.replication.has_overdue_replica(partition) => {
                None
            }
            0 => {
                Some(primary.branches.entry(attempt).or_insert_with(|| Branch::new(work.age, now)))
            }
            _ => primary.branches.get_mut(&attempt),
        });
        let branch = branch.or_else(|| self.views.get_mut(&(partition, attempt)));
        let Some(branch) = branch.filter(|b| b.steps == work.step && !b.is_sealed()) else {
            self.replication.count("locks lost");
            self.send(from.node, &lost(attempt, partition, work.step));
            return None;
        };
        (branch.runner, branch.since) = (Some(from), now);
        branch.leeway = leeway(work.breadth as usize);
        branch.ask_at = now + ASK_RUNNER;
        branch.steps += 1;
        (branch.movable, branch.retried) = (work.movable, work.retried);
        branch.is_tardy = work.is_tardy;
        if let Finish::Prepare { coordinator, .. } = work.finish {
            branch.prepares_for = Some(coordinator);
        }
        branch.queue.push_back(work);
        let is_new = *branch.task.get_or_insert(task) == task;
        if branch.frozen && !self.primaries.contains_key(&partition) {
            self.replication.count("view read after a move");
        }
        is_new.then_some(task)
    }

    pub fn on_probe(
        &mut self,
        from: NodeId,
        partition: PartitionId,
        attempt: AttemptId,
        step: u32,
    ) {
        let now = self.now();
        if let Some(primary) = self.primaries.get_mut(&partition)
            && let Some(branch) = primary.branches.get_mut(&attempt).filter(|b| b.task.is_some())
        {
            // Confirmed, so that a partition which can save nothing does not keep the runner hoping.
            branch.ask_at = now + ASK_RUNNER;
            let working = Message::About(attempt, partition, ToCoordinator::Working);
            let barrier = self.replication.read_index(partition, Lsn::default());
            primary.after(barrier, Then::Send(from, working));
        } else if self.views.get(&(partition, attempt)).is_some_and(|view| view.task.is_some()) {
            self.send(from, &Message::About(attempt, partition, ToCoordinator::Working));
        } else {
            self.send(from, &lost(attempt, partition, step));
        }
    }

    pub fn on_abandon(&mut self, partition: PartitionId, attempt: AttemptId) {
        let primary = self.primaries.get_mut(&partition).expect("only a primary has branches");
        let branch = primary.branches.get(&attempt);
        if branch.is_some_and(|branch| branch.prepared.is_none() && branch.runner.is_some()) {
            primary.abort(&mut self.replication, attempt);
        }
    }
}

impl Primary {
    /// Ends the branches that a waiter is behind, if they are run from a slow machine and have
    /// promised nothing. Its partitions can be taken from such a machine, but not its clients.
    pub fn push_past_tardy(&mut self, replication: &mut Replication, waiter: AttemptId) {
        if !self.has_tardy || self.branches[&waiter].is_tardy || !replication.is_healthy() {
            return;
        }
        let may_end = |attempt: &AttemptId| {
            let Branch { is_tardy, prepared, runner, .. } = &self.branches[attempt];
            *is_tardy && prepared.is_none() && runner.is_some()
        };
        for attempt in self.locks.all_ahead_of(waiter).filter(may_end).collect::<Vec<_>>() {
            replication.count("tardy branch ended");
            self.abort(replication, attempt);
        }
    }

    /// Poller the branches that have waited too long for their runners or their coordinators.
    pub fn poll_branches(&mut self, replication: &mut Replication) {
        let (now, mut orphans) = (replication.now(), Vec::new());
        let contended = self.locks.has_waiters();
        self.has_tardy = self.branches.values().any(|branch| branch.is_tardy);
        for (&attempt, branch) in &mut self.branches {
            let waited = now - branch.since;
            let is_in_the_way = contended || !branch.parked.is_empty();
            let leeway = if is_in_the_way { branch.leeway } else { UNHURRIED * branch.leeway };
            let is_blocking = branch.task.is_none() && !branch.parked.is_empty();
            let idle_limit = if is_blocking { DOUBT_RUNNER } else { ASK_RUNNER };
            let is_due = branch.ask_at + leeway <= now;
            match (branch.prepared, branch.runner) {
                (Some(coordinator), _) if is_due => {
                    branch.ask_at = now + ASK_HOME;
                    if branch.poller.should_ask(replication, coordinator) {
                        let question = ToPrimary::Ask { attempt, participant: self.partition };
                        tell(replication, coordinator, question);
                    }
                }
                (None, Some(runner)) if waited >= idle_limit + leeway => {
                    // A branch that has not prepared has promised nothing, so it may just end.
                    if replication.is_failed(runner, branch.since)
                        || is_in_the_way && replication.is_unreachable(runner.node)
                    {
                        orphans.push(attempt);
                    } else if is_due {
                        branch.ask_at = now + waited.min(ASK_RUNNER_AT_LEAST);
                        let question =
                            Message::About(attempt, self.partition, ToCoordinator::IsRunning);
                        replication.send(runner.node, &question);
                    } else if is_in_the_way {
                        // Word of its end may have been lost, and others are paying for that.
                        branch.ask_at = branch.ask_at.min(now + ASK_HOME);
                    }
                }
                _ => {}
            }
        }
        for attempt in orphans {
            replication.count("orphan aborted");
            self.abort(replication, attempt);
        }
    }
}

/// Does a branch's work until there is no more.
pub(crate) async fn serve(shared: Shared, partition: PartitionId, attempt: AttemptId, task: u64) {
    let mut txn = Txn::new(&shared, attempt, Some(partition), false);
    txn.task = Some(task);
    let next = |txn: &Txn| {
        txn.with_branch(|branch| {
            let work = branch.queue.pop_front();
            branch.task.take_if(|_| work.is_none());
            work.zip(branch.runner)
        })
    };
    while let Ok(Some((work, runner))) = next(&txn) {
        let (step, finish) = (work.step, work.finish);
        let mut result = txn.work(work, runner.node).await;
        let state = txn.with_branch(|b| (!b.writes.is_empty(), b.prepared.is_some(), b.frozen));
        let (wrote, prepared, frozen) = state.unwrap_or_default();
        let unopposed_since = txn.with_primary(|primary, _| primary.unopposed_since(attempt));
        let unopposed_since = unopposed_since.unwrap_or(LogicalTime::NEVER);
        let finish = match finish {
            // The locks in a prepare record stay until the coordinator says otherwise.
            Finish::Release if prepared => Finish::Confirm,
            Finish::Prepare { early: false, .. } if !wrote && !prepared => Finish::Release,
            finish => finish,
        };
        if !matches!(result, Err(Halt::Abort(_)))
            && let Err(abort) = txn.finish(finish).await
        {
            result = Err(abort.into());
        }

        let mut state = shared.state();
        let over = finish == Finish::Release || matches!(result, Err(Halt::Abort(_)));
        let done = ToCoordinator::Done { step, result: result.map(Bytes), wrote, unopposed_since };
        state.send(runner.node, &Message::About(attempt, partition, done));
        if over {
            state.views.remove(&(partition, attempt));
            drop(state);
            // A branch that has prepared takes no more work, but only its coordinator can end it.
            let _ = txn.with_primary(|primary, replication| {
                let branch = primary.branches.get_mut(&attempt).expect("the branch was just seen");
                (branch.runner, branch.task) = (None, None);
                if branch.prepared.is_none() {
                    primary.abort(replication, attempt);
                }
            });
            return;
        }
        if frozen {
            state.detach(partition, attempt);
        }
    }
}

impl Txn {
    async fn work(&mut self, work: Work, runner: NodeId) -> Result<Vec<u8>, Halt> {
        if work.step == 0 && !matches!(work.ops[..], [Op::NameCatalog]) {
            let named = self.lock_catalog(Mode::Shared).await?;
            if named != work.catalog.committed {
                let stale =
                    Message::About(self.attempt, self.partition(), ToCoordinator::Stale(named));
                self.shared.state().send(runner, &stale);
                return Err(Abort::StaleCatalog.into());
            }
        }
        let version = work.catalog.draft.unwrap_or(work.catalog.committed);
        let runs_jobs = work.ops.iter().any(|op| matches!(op, Op::Job(_) | Op::Assumed(_)));
        if runs_jobs && self.catalog.version != version {
            self.catalog = self.shared.fetch_catalog(version, Some(runner)).await?;
            if work.catalog.draft.is_none() {
                self.shared.state().catalogs.latest = self.catalog.clone();
            }
        }
        let mut reply = Ok(Vec::new());
        for op in work.ops {
            self.with_branch(|branch| branch.marks.push(branch.writes.mark()))?;
            reply = self.apply(op).await;
            if let Err(Halt::Abort(_)) = reply {
                break;
            }
        }
        reply
    }

    /// Does one op in this partition.
    pub(crate) async fn apply(&self, op: Op) -> Result<Vec<u8>, Halt> {
        match op {
            Op::Job(job) => return self.run_piece(job.0).await,
            Op::Assumed(job) => match self.run_piece(job.0).await {
                Ok(_) => {}
                Err(Halt::Error(_)) => return Err(Abort::Mispredicted.into()),
                Err(abort) => return Err(abort),
            },
            Op::RollBack(ops) => self.with_branch(|branch| {
                if let Some(&mark) = branch.marks.get(ops as usize) {
                    branch.writes.roll_back(mark);
                }
            })?,
            Op::Pin(spaces) => {
                self.with_branch(|branch| branch.holds_up_all = true)?;
                for space in spaces {
                    let tree = self.scan(space, &[], None, Mode::Shared).await?;
                    self.with_branch(|branch| branch.pinned.push((space, tree)))?;
                }
            }
            Op::Thaw => self.with_primary(|primary, replication| {
                self.branch(primary).frozen = true;
                primary.unlock(replication, self.attempt);
            })?,
            Op::LockCatalog => {
                self.with_branch(|branch| branch.holds_up_all = true)?;
                self.lock_catalog(Mode::Exclusive).await?;
            }
            Op::NameCatalog => {
                let named = self.lock_catalog(Mode::Exclusive).await?;
                return Ok(postcard::to_stdvec(&named).expect("writing to memory cannot fail"));
            }
            Op::SetCatalog { version, changes, dropped } => {
                self.with_primary(|primary, replication| {
                    let rows = primary.rows(replication);
                    primary.branches.entry(self.attempt).and_modify(|branch| {
                        catalog::cache::write(&mut branch.writes, rows, version, &changes.0);
                        branch.writes.dropped = dropped;
                    });
                })?;
            }
        }
        Ok(Vec::new())
    }

    pub(crate) async fn finish(&self, finish: Finish) -> Result<(), Abort> {
        let attempt = self.attempt;
        if finish == Finish::Nothing {
            return self.with_branch(|_| ());
        }
        if matches!(finish, Finish::Prepare { early: false, .. }) {
            self.save_slices().await?;
        }
        if matches!(finish, Finish::Prepare { .. })
            && self.with_branch(|branch| branch.writes.are_heavy())?
        {
            self.pause().await?;
        }
        let barrier = self.with_primary(|primary, replication| match finish {
            Finish::Nothing => None,
            Finish::Prepare { coordinator, .. } => {
                let ask_at = replication.now() + ASK_HOME;
                primary.branches.entry(attempt).and_modify(|branch| branch.ask_at = ask_at);
                Some(primary.prepare(replication, attempt, coordinator, Batch::with_capacity(250)))
            }
            Finish::Confirm | Finish::Release => {
                let barrier =
                    replication.read_index(primary.partition, primary.branches[&attempt].seen);
                if finish == Finish::Release {
                    primary.unlock(replication, attempt);
                }
                Some(barrier)
            }
        })?;
        match barrier {
            Some(barrier) => self.shared.passed(self.partition(), barrier).await,
            None => Ok(()),
        }
    }
}
