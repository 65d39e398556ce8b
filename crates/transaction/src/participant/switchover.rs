//! How a move and the transactions in its partition take turns.
//!
//! Locks that are not prepared do not survive a change of primary. A whole transaction is then run
//! again unseen, and most finish in the moment for which the partition turns new work away. But one that
//! is long and touches many partitions would meet some move at every try. So the older goes first: a move
//! waits for the transactions that began before it was first tried. One that is restarted keeps its age,
//! so neither can starve the other.
//!
//! An interactive transaction is never cut off, since its client would see that. The move [carries](super::carry)
//! it, if it finds it between two steps or can [recall](super::recall) the step.
//! The rest of this is for the others. If younger ones are
//! there when the older have gone, the partition is *closed* to new ones until those have ended too.
//! That holds up their clients, so it lasts only for a while. Then the move yields to those that are
//! there, as a waiter for a lock does, and next time closes the partition for twice as long. Each such
//! round lasts as long as the transactions do, so the third closure is as long as the round before it.
//!
//! Only one whose client has long been idle is ended, whether the move waits for it directly or by way
//! of transactions that wait for its locks.

use std::time::Duration;

use rustc_hash::FxHashSet;
use shardline_replication::timeouts::LATE;
use shardline_replication::{PartitionId, Time};

use crate::ids::{Age, AttemptId};
use crate::message::{HotRows, Message, ToCoordinator, Work};
use crate::participant::branch::Branch;
use crate::participant::primary::Primary;
use crate::state::State;
use crate::timeouts::{FAILOVER, GIVE_UP, commit_time};

/// A transaction that has run for this long may never end, and is not waited for.
const ENDLESS: Duration = Duration::from_secs(3600);
const FIRST_CLOSURE: Duration = FAILOVER.checked_div(4).unwrap();

pub(crate) struct WaitingMove {
    age: Age,
    /// Its age towards interactive transactions, which it renews whenever it yields to them.
    yields_below: Age,
    tried_at: Time,
    /// To transactions from this age on, until then.
    closed: Option<(Age, Time)>,
    span: Duration,
    last_closed_at: Option<Time>,
    /// Those that it lets in all the same.
    admitted: FxHashSet<AttemptId>,
    /// When it last yielded to pins, and since when it has kept doing so.
    yielded_at: Option<(Time, Time)>,
}

impl Primary {
    #[inline]
    pub(super) fn awaits_move(&self, now: Time) -> bool {
        self.waiting_move.as_ref().is_some_and(|it| now - it.tried_at < GIVE_UP)
    }
}

impl State {
    /// The branches that a move takes along, or whose only step it returns.
    fn carried_by_move(&self, partition: PartitionId) -> FxHashSet<AttemptId> {
        let Some(primary) = self.primaries.get(&partition) else { return FxHashSet::default() };
        let goes = |&it: &AttemptId| {
            primary.can_carry(&self.replication, it) || self.can_recall(partition, it)
        };
        primary.branches.keys().copied().filter(goes).collect()
    }

    /// Lets each partition that is about to move go as soon as only prepared branches are left.
    pub fn end_quiescing(&mut self) {
        if self.quiescing.is_empty() {
            return;
        }
        let mut quiescing = std::mem::take(&mut self.quiescing);
        quiescing.retain(|&(partition, since)| match self.may_move(partition, since) {
            Some(true) => {
                self.replication.end_quiescing(partition);
                false
            }
            Some(false) => {
                self.replication.postpone_switchover(partition);
                false
            }
            None => true,
        });
        self.quiescing = quiescing;
    }

    /// None while it should go on turning all new work away.
    fn may_move(&mut self, partition: PartitionId, since: Time) -> Option<bool> {
        if self.waits_for_transactions(partition) {
            return Some(false);
        }
        self.ask_for_pins(partition);
        let (now, limit) = (self.now(), LATE + commit_time(&self.replication));
        let carried = self.carried_by_move(partition);
        let Some(primary) = self.primaries.get_mut(&partition) else { return Some(false) };
        primary.forget_settled_pins();
        let is_confirming = primary.awaits_barriers();
        let waiting = primary.waiting_move.as_mut()?;
        let began = waiting.yielded_at.map_or(now, |(_, began)| began);
        // A pin may await a writer whose coordinator is out of service.
        if !primary.pins.is_empty() && now - began < GIVE_UP {
            (now - since >= limit).then_some(())?;
            waiting.yielded_at = Some((now, began));
            return Some(false);
        }
        let is_quiet = (primary.branches.iter())
            .all(|(id, it)| it.is_prepared() && it.task.is_none() || carried.contains(id));
        (is_quiet || now - since >= LATE).then_some(())?;
        // A commit without writes has no branch by now, and no record for the next primary to find.
        (!is_confirming || now - since >= limit).then_some(())?;
        primary.carry_blocks(&mut self.replication);
        (!self.recall_steps(partition)).then_some(())?;
        let primary = self.primaries.get_mut(&partition)?;
        primary.waiting_move.as_mut()?.closed = None;
        primary.lower_counter_ceilings(&mut self.replication, true);
        Some(true)
    }

    /// Whether a move should wait. If so, the coordinators of those that it waits for are told.
    fn waits_for_transactions(&mut self, partition: PartitionId) -> bool {
        let (me, now, new_age) = (self.replication.address(), self.now(), self.new_age());
        let carried = self.carried_by_move(partition);
        let Some(primary) = self.primaries.get_mut(&partition) else { return false };
        let earlier = primary.waiting_move.take().filter(|it| now - it.tried_at < GIVE_UP);
        let new = WaitingMove {
            age: new_age,
            yields_below: new_age,
            tried_at: now,
            closed: None,
            span: FIRST_CLOSURE,
            last_closed_at: None,
            admitted: FxHashSet::default(),
            yielded_at: None,
        };
        let waiting = primary.waiting_move.insert(earlier.unwrap_or(new));
        waiting.tried_at = now;

        let would_show = |id: &AttemptId, branch: &Branch| match branch.sender {
            Some(_) => branch.is_block(),
            None => self.attempts.get(id).is_some_and(|it| it.tries.is_none()),
        };
        let open = || {
            let all = primary.branches.iter();
            all.filter(|(id, it)| now - it.began_at < ENDLESS && !carried.contains(id))
        };
        let has_interactive =
            open().any(|(id, it)| would_show(id, it) && (!it.is_prepared() || it.task.is_some()));
        if has_interactive && waiting.closed.take_if(|&mut (_, until)| until <= now).is_some() {
            (waiting.yields_below, waiting.span) = (new_age, ENDLESS.min(2 * waiting.span));
        }

        // A snapshot outlives the move, but not its node, which is about to be stopped if it is drained.
        let mut pins = self.cuts.member.pinned_since(partition, waiting.yields_below);
        let mut is_held_up = now < self.cuts.member.moves_held_until
            || waiting.yielded_at.is_some_and(|(at, _)| now - at < FIRST_CLOSURE)
            || self.replication.is_leaving() && pins.any(|since| now - since < ENDLESS);
        let goes_first = |id, it: &Branch| {
            it.age < if would_show(id, it) { waiting.yields_below } else { waiting.age }
        };
        for (&attempt, branch) in open().filter(|(id, it)| !it.is_prepared() && goes_first(id, it))
        {
            let notice = Message::About(attempt, partition, ToCoordinator::HoldsUpMove);
            self.replication.send(branch.sender.unwrap_or(me), &notice);
            is_held_up = true;
        }
        // An old whole transaction may have come meanwhile, and may stay for any time.
        waiting.closed.take_if(|&mut (_, until)| is_held_up && until <= now);
        // A long closure is not to be spent on one that is idle. Only a move that now backs off may say
        // so: one that stays would be tried again for a notice to this node, and the turn never end.
        let is_closed = has_interactive && waiting.closed.is_some();
        let is_silent = |it: &Branch| !it.is_prepared() && now - it.since > GIVE_UP;
        for (&attempt, branch) in open().filter(|(_, it)| is_closed && is_silent(it)) {
            let notice = Message::About(attempt, partition, ToCoordinator::HoldsUpMove);
            self.replication.send(branch.sender.unwrap_or(me), &notice);
        }
        if has_interactive && !is_held_up && waiting.closed.is_none() {
            // The first two stay short, since a few long transactions may overlap by chance.
            let round = waiting.last_closed_at.replace(now).map_or(Duration::ZERO, |at| now - at);
            if waiting.span > 2 * FIRST_CLOSURE {
                waiting.span = waiting.span.max(round.min(GIVE_UP));
            }
            self.replication.count("closed_for_move");
            tracing::debug!(?partition, ?waiting.span, "closed for a move");
            waiting.closed = Some((new_age, now + waiting.span));
            waiting.admitted.clear();
        }
        is_held_up || has_interactive
    }

    /// Passes the notice on from a branch to the holders that it waits for, if any.
    pub fn tell_holders_of_move(&mut self, partition: PartitionId, waiter: AttemptId) {
        let primary = &self.primaries[&partition];
        for holder in FxHashSet::from_iter(primary.locks.holders_blocking(waiter)) {
            let is_here = self.attempts.contains_key(&holder);
            let node = primary.branches[&holder].attempt_node(&self.replication, is_here);
            let notice = Message::About(holder, partition, ToCoordinator::HoldsUpMove);
            self.replication.send(node, &notice);
        }
    }

    /// For a deadlock probe that has come after work which was turned away. Somebody waits for that
    /// attempt's locks elsewhere, perhaps one whom the move waits for.
    pub fn admit_awaited(&mut self, partition: PartitionId, attempt: AttemptId) {
        if let Some(primary) = self.primaries.get_mut(&partition)
            && let Some(waiting) = primary.waiting_move.as_mut().filter(|it| it.closed.is_some())
        {
            waiting.admitted.insert(attempt);
        }
    }

    /// Whether a partition turns away the first work of a transaction that may be interactive. It lets
    /// in the older ones, or two that were closed could wait for each other.
    pub fn is_closed_to(&self, partition: PartitionId, work: &Work) -> bool {
        let waiting = self.primaries.get(&partition).and_then(|it| it.waiting_move.as_ref());
        let waiting = waiting.filter(|it| self.now() - it.tried_at < FIRST_CLOSURE);
        let waiting = waiting.filter(|it| !it.admitted.contains(&work.attempt));
        work.policy.hot_rows == HotRows::Lock
            && waiting.and_then(|it| it.closed).is_some_and(|(age, _)| work.age > age)
    }
}
