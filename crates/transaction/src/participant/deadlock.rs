//! Distributed deadlock detection by edge chasing, after Chandy, Misra and Haas.
//!
//! A waiter sends a probe to each holder that it waits for, through that holder's coordinator, which
//! knows where it may be waiting in turn. A probe that comes back to its initiator has found a cycle.
//! Waiters probe at once, so the one that closes a cycle finds it. They probe again in case that was
//! lost, but those probes go on only through younger waiters: the oldest in a cycle is enough.
//! A block that nobody is known to wait for is unlikely to be in one, so it repeats them seldom.
//!
//! A probe can be late, and its initiator may have gone on to take the lock at which it ends. So before
//! it costs another its transaction, it goes on to the initiator, which must still be in the same wait.
//!
//! The victim is the youngest in the cycle, and keeps its age, so it cannot starve. But one whose
//! retry no client would notice goes before any other, and next comes one that need only give back
//! some locks; see `txn::everywhere`. So does one that has only read, which goes on from a snapshot. Only its
//! own node knows that, and names it as the victim when the probe passes; see `snapshot::give_way`.
//!
//! Crowded rows also make chains of waiters that close no cycle, or only one after another. So once a
//! transaction is overdue, its probe ends the first younger whole transaction that it finds waiting. No
//! client sees that. It is wound-wait, but only for those who have waited long, and only against waiters.
//!
//! A cycle can also pass through a queue, where a waiter is held up only by an older one. That needs no
//! victim. Such a waiter, if somebody waits for it, sends a trace by way of the older one, which yields
//! if that comes back. A trace follows other such queues too.
//!
//! A cycle through a barrier is found by its owner's probe. The waiter then passes it,
//! unless it is a whole transaction: those are victims, or enough of them could starve the owner.
//! None passes through a queue behind a barrier, since a waiter at one holds up nobody.

use std::time::Duration;

use shardline_replication::{ClusterVersion, Destination, PartitionId, Replication, Time};

use super::branch::Branch;
use crate::coordinator::attempt::Phase;
use crate::ids::AttemptId;
use crate::locks::{LockMode, Owner, Target};
use crate::message::{HotRows, Message, Probe, ToCoordinator, ToPrimary, Trace, WaitId};
use crate::state::{State, tell};
use crate::timeouts::{POLL, wounding_limit, yielding_limit};
use crate::txn::account::LockNews;

/// A reader of a hot row waits for hundreds. It probes the first few, who have stayed the longest,
/// and in every other round some of the rest.
pub(crate) const FAN_OUT: usize = 8;
/// Where many share locks, each probe would reach every waiter by many paths. So a waiter that has passed on
/// so many since it sent its own passes each further one to a single holder, at random.
const MOST_PROBES_FANNED_OUT: usize = 8;
/// Two that both wait to upgrade one lock are a cycle for certain, so at first each probes only the other.
const ROUNDS_FOR_RIVAL: u8 = 3;
/// An attempt that awaits more partitions than that is *wide*. It passes on only older attempts'
/// probes, which is enough, since every cycle has an oldest; and each one's only this often.
const WIDE_PROBE_PERIOD: Duration = POLL.saturating_mul(4);
pub(crate) const MOST_PROBES_REMEMBERED: usize = 1024;
/// In place of a wait's number, for a victim that is to give way. A real wait of its own goes first.
const AS_READER: u64 = 0;

/// Whose probes a wide attempt has lately passed on, and when.
#[derive(Default)]
pub(crate) struct WideProbes(Vec<(AttemptId, Time)>);

impl WideProbes {
    /// Returns whether this one's is due to be passed on.
    fn admit(&mut self, of: AttemptId, now: Time) -> bool {
        self.0.retain(|&(_, at)| now - at < WIDE_PROBE_PERIOD);
        let is_due = self.0.iter().all(|&(by, _)| by != of);
        self.0.extend(is_due.then_some((of, now)));
        is_due
    }
}

impl Branch {
    /// The node that knows where its attempt may be waiting.
    pub fn attempt_node(&self, replication: &Replication, is_run_here: bool) -> Destination {
        match (self.sender, self.prepared_for()) {
            (Some(sender), _) => sender.into(),
            (None, Some(decider)) if !is_run_here => replication.primary_of(decider),
            (None, _) => replication.address().into(),
        }
    }
}

impl State {
    pub fn start_probe(&mut self, partition: PartitionId, initiator: AttemptId, round: u8) {
        let number = self.next_number();
        let Some(primary) = self.primaries.get_mut(&partition) else { return };
        let Some(branch) = primary.branches.get_mut(&initiator) else { return };
        let Some(wait) = branch.wait.as_mut() else { return };
        wait.probes.clear();
        wait.last_probe = number;
        let (victim, initiator) = (wait.id, wait.id.waiter());
        let own = self.attempts.get(&initiator.attempt).filter(|_| branch.sender.is_none());
        // One that holds no lock is in a cycle only by way of those who are queued behind it. Behind
        // an update they would wait for the holder anyway.
        let may_be_in_the_way = |(wanted, mode): (&Target, LockMode)| match wanted {
            Target::Key(key) => {
                mode == LockMode::Exclusive || primary.locks.writer_of(key).is_none()
            }
            Target::Range(_) => true,
        };
        if own.is_some_and(|it| it.participants.is_empty())
            && primary.locks.holds_nothing(initiator.attempt)
            && !(round > 0
                && primary.locks.wanted_by(initiator.attempt).is_some_and(may_be_in_the_way))
        {
            return;
        }
        if let Some((wanted, _)) = primary.locks.wanted_by(initiator.attempt).filter(|_| round == 0)
        {
            // No client hears of the others' deadlocks. A branch has the policy of its last step, and a
            // block is cheap to retry only until its first is answered.
            let holders = primary.locks.holders_blocking(initiator.attempt).take(FAN_OUT);
            let blocks = holders.filter(|it| {
                let policy = primary.branches[it].policy;
                !policy.is_cheap_to_retry || policy.hot_rows == HotRows::Lock
            });
            let news = blocks.map(|it| (it, LockNews::Awaited(wanted.start().clone())));
            for (holder, news) in Vec::from_iter(news) {
                self.tell_of_lock(partition, holder, news);
            }
        }
        self.on_probe(
            partition,
            initiator.attempt,
            Probe { initiator, number, round, victim },
            false,
        );
    }

    /// Passes a probe from a branch to the holders that it waits for, if any.
    pub fn on_probe(
        &mut self,
        partition: PartitionId,
        attempt: AttemptId,
        mut probe: Probe,
        is_whole: bool,
    ) {
        if attempt == probe.initiator.attempt && attempt != probe.victim.owner.attempt {
            return self.on_returned_probe(partition, probe);
        }
        self.row_turns.note_awaited((attempt, partition));
        let clock = self.age_clock();
        let running_for = |it: Owner| Duration::from_micros(clock.saturating_sub(it.age.micros));
        let Some(primary) = self.primaries.get_mut(&partition) else { return };
        if primary.locks.is_barred_by(attempt, probe.initiator.attempt) {
            let branch = primary.branch(attempt);
            if is_whole && let Some(victim) = branch.wait.as_ref().map(|wait| wait.id) {
                return self.on_victim(partition, victim);
            }
            let waiter = Owner { age: branch.age, attempt };
            let granted = primary.locks.pass_barriers(waiter);
            primary.wake_all(granted);
        }
        if attempt != probe.initiator.attempt {
            primary.note_awaited(attempt);
        }
        let branch = primary.branches.get_mut(&attempt);
        let Some(wait) = branch.and_then(|branch| branch.wait.as_mut()) else { return };
        if wait.is_victim {
            return;
        }
        probe.victim = probe.victim.max(wait.id);
        let replication = &mut self.replication;
        // Even if it has come by another path. That cycle's victim may keep coming back and
        // overtaking this one's, which then never gets its lock.
        if primary.locks.holders_blocking(attempt).any(|holder| holder == probe.initiator.attempt) {
            let wanted = primary.locks.wanted_by(attempt);
            tracing::debug!(?partition, ?attempt, ?wanted, ?probe, "deadlock");
            let (victim, initiator) = (probe.victim, probe.initiator.attempt);
            let gives_way = victim.owner != victim.waiter();
            let is_own = victim.owner.attempt == initiator;
            let may_give_way = || {
                replication.version() >= ClusterVersion::RELEASE_0_6
                    && primary.has_only_read(initiator)
            };
            let is_final = victim.is_cheap_to_retry || gives_way || is_own && !may_give_way();
            let is_here = self.attempts.contains_key(&initiator);
            let node = primary.branches[&initiator].attempt_node(replication, is_here);
            if let Some((wanted, _)) = wanted.filter(|_| is_own && !victim.is_cheap_to_retry) {
                let news = LockNews::Awaited(wanted.start().clone());
                self.tell_of_lock(partition, initiator, news);
            }
            if is_final {
                return tell(&mut self.replication, victim.partition, ToPrimary::Victim(victim));
            }
            let returned = Message::About(initiator, partition, ToCoordinator::Probe(probe));
            return self.replication.send(node, &returned);
        }
        if is_whole
            && probe.initiator < wait.id.waiter()
            && running_for(probe.initiator) > yielding_limit(replication)
            && running_for(wait.id.waiter()) < wounding_limit(replication)
        {
            replication.count("waiter_wounded");
            let victim = wait.id;
            return self.on_victim(partition, victim);
        }
        if probe.round > 0 && wait.id.waiter() < probe.initiator
            || wait.probes.len() >= MOST_PROBES_REMEMBERED
            || !wait.probes.insert((probe.initiator.attempt, probe.number))
        {
            return;
        }
        let (owner, is_awaited) = (wait.id.waiter(), probe.initiator.attempt != attempt);
        let is_swamped = wait.probes.len() > MOST_PROBES_FANNED_OUT;
        let in_the_way = primary.long_in_the_way_of(replication, attempt);
        // Its own probe cannot tell whether anybody waits for it, and a hot row has hundreds queued.
        if is_awaited && !in_the_way.is_empty() {
            let trace = Trace { initiator: owner, number: self.next_number() };
            return in_the_way.into_iter().for_each(|it| self.on_trace(partition, it, trace));
        }
        let count = primary.locks.holders_blocking(attempt).count();
        let groups = count.div_ceil(FAN_OUT).max(1);
        let group =
            if probe.round.is_multiple_of(2) { 0 } else { replication.random() as usize % groups };
        let (mut first, mut most) = (group * FAN_OUT, FAN_OUT);
        if is_swamped && count > 1 {
            (first, most) = (first + replication.random() as usize % FAN_OUT.min(count - first), 1);
        }
        let is_early = !is_awaited && probe.round < ROUNDS_FOR_RIVAL;
        let rival = is_early.then(|| primary.locks.rival_upgrader(attempt)).flatten();
        let holders = primary.locks.holders_blocking(attempt).skip(first).take(most);
        for holder in holders.filter(|_| rival.is_none()).chain(rival) {
            let is_here = self.attempts.contains_key(&holder);
            let node = primary.branches[&holder].attempt_node(replication, is_here);
            replication.count("deadlock_probe");
            replication.send(node, &Message::About(holder, partition, ToCoordinator::Probe(probe)));
        }
    }

    fn on_returned_probe(&mut self, partition: PartitionId, probe: Probe) {
        self.replication.count("deadlock_probe_returned");
        let wait = self.branch(partition, probe.initiator.attempt).and_then(|it| it.wait.as_ref());
        if wait.is_some_and(|it| (it.id.number..=it.last_probe).contains(&probe.number)) {
            tell(&mut self.replication, probe.victim.partition, ToPrimary::Victim(probe.victim));
        }
    }

    /// At an attempt's node: passes a probe to wherever the attempt may be waiting.
    pub fn forward_probe(&mut self, id: AttemptId, mut probe: Probe) {
        let (now, has_returned) = (self.now(), probe.initiator.attempt == id);
        let is_interrupted = self.attempts.get(&id).is_some_and(|it| it.is_interrupted());
        if (has_returned || is_interrupted) && self.interrupt_reader(id) {
            return;
        } else if has_returned && probe.victim.owner.attempt == id {
            let victim = probe.victim;
            return tell(&mut self.replication, victim.partition, ToPrimary::Victim(victim));
        }
        let Some(attempt) = self.attempts.get_mut(&id) else { return };
        attempt.note_waiter(probe.initiator);
        attempt.nudge_engine_wait();
        if attempt.note_busy_row(&self.replication) {
            attempt.tell_last_awaited(&mut self.replication);
        }
        if attempt.is_running_reader()
            && self.replication.version() >= ClusterVersion::RELEASE_0_6
            && let Some(partition) = attempt.awaited().chain(attempt.coordinator).min()
        {
            let owner = Owner { age: attempt.age.after_all(), attempt: id };
            let reader = WaitId { is_cheap_to_retry: false, owner, partition, number: AS_READER };
            probe.victim = probe.victim.max(reader);
        }
        let awaited: Vec<PartitionId> = match attempt.phase {
            Phase::Running if attempt.participants.unanswered() > FAN_OUT => {
                // Its own come back from each of its waits, and one for each victim is enough.
                let is_own = probe.initiator.attempt == id;
                let other = if is_own { probe.victim.owner } else { probe.initiator }.attempt;
                let is_due = (is_own || probe.initiator < Owner { age: attempt.age, attempt: id })
                    && attempt.make_rare().probes.admit(other, now);
                attempt.awaited().take_while(|_| is_due).collect()
            }
            // The probes of all who wait behind queued work would swamp its node. They are repeated.
            Phase::Running if attempt.tries.is_some() => {
                let flow_control = self.flow_control.borrow();
                let may_wait = |it: &PartitionId| {
                    let sent_at = attempt.participants[it].unasked_since();
                    !sent_at.is_some_and(|at| flow_control.is_queued(*it, at, now))
                };
                attempt.awaited().filter(may_wait).collect()
            }
            Phase::Running => attempt.awaited().collect(),
            Phase::Delegated(agent) => vec![agent],
            Phase::Idle | Phase::Aborted(_) => return,
        };
        let is_whole = attempt.tries.is_some();
        if let Some(coordinator) = attempt.coordinator {
            self.on_probe(coordinator, id, probe, is_whole);
        }
        for partition in awaited {
            let message = if is_whole { ToPrimary::ProbeWhole } else { ToPrimary::Probe };
            tell(&mut self.replication, partition, message(id, probe));
        }
    }

    pub fn on_victim(&mut self, partition: PartitionId, victim: WaitId) {
        if victim.number == AS_READER {
            let primary = &self.primaries[&partition];
            primary.ask_to_give_way(&mut self.replication, victim.owner.attempt, true);
        } else if let Some(branch) = self.branch(partition, victim.owner.attempt)
            && let Some(wait) = branch.wait.as_mut().filter(|wait| wait.id == victim)
        {
            wait.is_victim = true;
            branch.wake();
        }
    }
}
