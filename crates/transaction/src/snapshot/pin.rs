//! One partition's rows as of a cut: those that it had when its node paused, and the commits that
//! were on their way.
//!
//! A writer that is before the cut had all its votes by then. So here it has either committed by the
//! time that the node resumes, or is prepared or has asked the oracle at that time. Any other is
//! after the cut.

use std::cell::RefCell;
use std::rc::{Rc, Weak};
use std::task::Waker;

use rustc_hash::{FxHashMap, FxHashSet};
use shardline_replication::{Lsn, Replication, Time};
use shardline_store::{Batch, Probe, Rows};

use super::members::Members;
use super::{CutId, Stamp};
use crate::Engine;
use crate::feed::Timestamp;
use crate::ids::{AttemptId, Key, Row};
use crate::last_agent::loans::Loan;
use crate::participant::primary::{Primary, Then};
use crate::participant::writes::Change;
use crate::timeouts::TICK;

pub(crate) type SharedPin = Rc<RefCell<Pin>>;

pub(crate) struct Pin {
    pub cut: CutId,
    rows: Rows,
    /// Commits before the cut that wait for a reader, since only that shows the cut to be sound. A
    /// spoilt one may have an addition without the write that made its row.
    taken_in: Vec<Rc<Effect>>,
    phase: Phase,
    /// How many barriers must yet pass before its rows are known to be durable.
    unconfirmed: u32,
    /// When its pending writers are next asked after, if its partition is to move.
    hurry_at: Time,
    /// The latest write to each lent row that has been taken in.
    loans: FxHashMap<Key, Loan>,
    pub readers: Vec<Waker>,
}

enum Phase {
    /// Which commits are before the cut is not yet known.
    Paused(Vec<(Stamp, Rc<Effect>)>),
    /// `pending` are the prepared branches that may be.
    Resumed {
        members: Rc<Members>,
        /// Of other nodes. Their later stamps may be on either side of the cut.
        before_cut: Vec<Stamp>,
        pending: FxHashSet<AttemptId>,
    },
    /// A copy of another node's pin, made once that awaited no writer.
    Spare,
    Broken,
}

/// A part of a prepared branch's commit.
pub(crate) enum Effect {
    /// Additions stay deltas, since later ones may have been applied first.
    Change(Key, Change),
    Batch(Vec<u8>),
    /// For the same reason, a lent row comes with its version.
    Lent(Key, Loan, Option<Row>),
}

impl Pin {
    pub fn of(cut: CutId, rows: Rows) -> SharedPin {
        let (phase, unconfirmed) = (Phase::Paused(Vec::new()), 1);
        let (taken_in, loans, readers, hurry_at) = Default::default();
        Rc::new(RefCell::new(Pin {
            cut,
            rows,
            taken_in,
            phase,
            unconfirmed,
            hurry_at,
            loans,
            readers,
        }))
    }

    pub(super) fn spare(cut: CutId, rows: Rows) -> SharedPin {
        let spare = Pin::of(cut, rows);
        let mut pin = spare.borrow_mut();
        (pin.phase, pin.unconfirmed) = (Phase::Spare, 0);
        drop(pin);
        spare
    }

    pub(super) fn is_spare(&self) -> bool {
        matches!(self.phase, Phase::Spare)
    }

    pub fn resume(
        &mut self,
        members: Rc<Members>,
        before_cut: Vec<Stamp>,
        pending: FxHashSet<AttemptId>,
    ) {
        if let Phase::Paused(early) =
            std::mem::replace(&mut self.phase, Phase::Resumed { members, before_cut, pending })
        {
            early.into_iter().for_each(|(stamp, effect)| self.take_in(stamp, effect));
        }
    }

    fn take_in(&mut self, stamp: Stamp, effect: Rc<Effect>) {
        match &mut self.phase {
            Phase::Paused(early) => early.push((stamp, effect)),
            Phase::Resumed { members, before_cut, .. } => match members.is_before_cut(stamp) {
                Some(true) => self.taken_in.push(effect),
                Some(false) => {}
                None if before_cut.iter().any(|last| last.covers(stamp)) => {
                    self.taken_in.push(effect)
                }
                None => self.give_up(),
            },
            Phase::Spare | Phase::Broken => {}
        }
    }

    /// Takes a put of the row that its files have for this key; see `cold`.
    pub fn warm(&mut self, key: &Key, put: &Batch) {
        if let Probe::InFiles(_) = self.rows.view(key.space()).probe(key.bytes()) {
            self.rows.apply(put.as_bytes());
        }
    }

    /// For telling how much memory it takes, and not for reading.
    pub fn kept(&self) -> &Rows {
        &self.rows
    }

    /// They are as of the cut wherever no pending branch writes.
    pub fn rows(&mut self, engine: &dyn Engine) -> &Rows {
        std::mem::take(&mut self.taken_in).iter().for_each(|effect| self.apply(effect, engine));
        &self.rows
    }

    fn apply(&mut self, effect: &Effect, engine: &dyn Engine) {
        let (key, row) = match effect {
            Effect::Batch(batch) => return self.rows.apply(batch),
            Effect::Change(key, change) => {
                (key, change.applied_to(self.rows.get(key.space(), key.bytes()), engine))
            }
            Effect::Lent(key, loan, row) => {
                let known = self.loans.get(key).copied().or_else(|| Loan::of(&self.rows, key));
                if known.is_some_and(|it| it.id == loan.id && it.version >= loan.version) {
                    return;
                }
                self.loans.insert(key.clone(), *loan);
                (key, row.clone())
            }
        };
        let mut batch = Batch::new();
        match row {
            Some(row) => batch.put(key.space(), key.bytes(), &row),
            None => batch.delete(key.space(), key.bytes()),
        }
        self.rows.apply(batch.as_bytes());
    }

    /// A branch has ended, or is known to be after the cut.
    pub fn settle(&mut self, attempt: AttemptId) {
        if let Phase::Resumed { pending, .. } = &mut self.phase
            && pending.remove(&attempt)
        {
            self.wake();
        }
    }

    pub fn confirm(&mut self) {
        self.unconfirmed -= 1;
        self.wake();
    }

    fn give_up(&mut self) {
        (self.phase, self.rows, self.taken_in) = (Phase::Broken, Rows::default(), Vec::new());
        self.wake();
    }

    fn wake(&mut self) {
        self.readers.drain(..).for_each(Waker::wake);
    }

    /// Every commit before the cut is at or below it, and its members have resumed above it.
    pub fn timestamp(&self) -> Option<Timestamp> {
        let Phase::Resumed { members, .. } = &self.phase else { return None };
        Some(members.timestamp())
    }

    pub fn is_broken(&self) -> bool {
        matches!(self.phase, Phase::Broken)
    }

    pub fn is_confirmed(&self) -> bool {
        self.unconfirmed == 0
    }

    pub fn awaits(&self, attempt: AttemptId) -> bool {
        match &self.phase {
            Phase::Paused(_) => true,
            Phase::Resumed { pending, .. } => pending.contains(&attempt),
            Phase::Spare | Phase::Broken => false,
        }
    }

    /// Whether it has no more need of its primary.
    pub fn is_settled(&self) -> bool {
        match &self.phase {
            Phase::Paused(_) => false,
            Phase::Resumed { pending, .. } => self.is_confirmed() && pending.is_empty(),
            Phase::Spare | Phase::Broken => true,
        }
    }
}

impl Primary {
    fn live_pins(&self) -> impl Iterator<Item = SharedPin> {
        self.pins.iter().filter_map(Weak::upgrade)
    }

    pub fn paused_pins(&self) -> impl Iterator<Item = SharedPin> {
        self.live_pins().filter(|pin| matches!(pin.borrow().phase, Phase::Paused(_)))
    }

    pub fn write_to_paused_pins(&self, batch: &Batch) {
        self.paused_pins().for_each(|pin| pin.borrow_mut().rows.apply(batch.as_bytes()));
    }

    /// Shows the pins what a prepared branch is about to write.
    pub fn show_pins<Effects: IntoIterator<Item = Effect>>(
        &self,
        attempt: AttemptId,
        stamp: Stamp,
        effects: impl FnOnce() -> Effects,
    ) {
        if self.pins.is_empty() {
            return;
        }
        let pins = Vec::from_iter(self.live_pins().filter(|pin| pin.borrow().awaits(attempt)));
        if !pins.is_empty() {
            for effect in effects().into_iter().map(Rc::new) {
                pins.iter().for_each(|pin| pin.borrow_mut().take_in(stamp, effect.clone()));
            }
        }
    }

    /// The same for a branch that has not prepared, and commits during a ticketed pause or with the
    /// oracle's stamp. Its decision is not durable yet, so this returns the pins that must be confirmed again.
    pub fn show_pins_own_decision(
        &self,
        attempt: AttemptId,
        stamp: Stamp,
    ) -> Vec<Weak<RefCell<Pin>>> {
        let own = self.branches.get(&attempt).filter(|it| !it.is_prepared());
        let Some(branch) = own else { return Vec::new() };
        self.show_pins(attempt, stamp, || branch.writes.effects());
        // One that is paused will be confirmed as it resumes.
        let has_asked = branch.floor.has_asked_oracle();
        let pins = self.live_pins().filter(|pin| has_asked && pin.borrow().awaits(attempt));
        pins.inspect(|pin| pin.borrow_mut().unconfirmed += 1).map(|it| Rc::downgrade(&it)).collect()
    }

    /// Before a prepared branch aborts. A deposed primary is also told "abort" of a commit that its
    /// successor has acknowledged, so the pins that go by that answer must be confirmed again.
    pub fn reconfirm_pins(&mut self, replication: &mut Replication, attempt: AttemptId) {
        for pin in Vec::from_iter(self.live_pins().filter(|pin| pin.borrow().awaits(attempt))) {
            pin.borrow_mut().unconfirmed += 1;
            let barrier = replication.read_index(self.partition, Lsn::default());
            self.after(barrier, Then::Confirm(Rc::downgrade(&pin)));
        }
    }

    pub fn settle_pins(&mut self, attempt: AttemptId) {
        self.live_pins().for_each(|pin| pin.borrow_mut().settle(attempt));
        self.forget_settled_pins();
    }

    pub fn forget_settled_pins(&mut self) {
        self.pins.retain(|pin| pin.upgrade().is_some_and(|pin| !pin.borrow().is_settled()));
    }

    /// The prepared writers that each pin awaits, if it is time to ask after them.
    pub fn hurry_pins(&self, now: Time) -> Vec<(CutId, AttemptId)> {
        let mut awaited = Vec::new();
        for pin in self.live_pins() {
            let Pin { cut, phase, hurry_at, .. } = &mut *pin.borrow_mut();
            if let Phase::Resumed { pending, .. } = phase
                && *hurry_at <= now
            {
                *hurry_at = now + 2 * TICK;
                awaited.extend(pending.iter().map(|&attempt| (*cut, attempt)));
            }
        }
        awaited
    }

    /// At the end of its term.
    pub fn break_pins(&mut self) {
        self.forget_settled_pins();
        self.live_pins().for_each(|pin| pin.borrow_mut().give_up());
    }
}

#[cfg(test)]
mod tests {
    use shardline_replication::Incarnation;

    use super::*;
    use crate::FIRST_ENGINE_SPACE;

    /// One node timed out and inserted a row. Another added to that, and paused only afterwards.
    #[test]
    fn a_spoilt_cut_may_have_an_addition_without_its_row() {
        let stamp = |node, at| Stamp { node: Incarnation(node), timestamp: Timestamp(at) };
        let effect = |change| Rc::new(Effect::Change(Key::new(FIRST_ENGINE_SPACE, b"k"), change));
        let pin = Pin::of(CutId(Incarnation(1), 1), Rows::default());
        let pin = &mut *pin.borrow_mut();
        pin.take_in(stamp(1, 1), effect(Change::Put(Row::from_slice(&[0]))));
        pin.take_in(stamp(2, 0), effect(Change::Add([(0, 1)].into())));
        pin.resume(
            Members::of(vec![stamp(1, 0), stamp(2, 0)]).into(),
            Vec::new(),
            FxHashSet::default(),
        );
        assert_eq!(pin.rows.get(FIRST_ENGINE_SPACE, b"k"), None);
    }

    #[test]
    fn a_last_stamp_covers_only_what_its_own_node_had_stamped() {
        let stamp = |node, at| Stamp { node: Incarnation(node), timestamp: Timestamp(at) };
        for (late, is_covered) in [(stamp(2, 5), true), (stamp(2, 6), false), (stamp(3, 4), false)]
        {
            let pin = Pin::of(CutId(Incarnation(1), 1), Rows::default());
            let pin = &mut *pin.borrow_mut();
            pin.resume(
                Members::of(vec![stamp(1, 9)]).into(),
                vec![stamp(2, 5)],
                FxHashSet::default(),
            );
            pin.take_in(late, Rc::new(Effect::Batch(Vec::new())));
            assert_eq!((pin.taken_in.len() == 1, pin.is_broken()), (is_covered, !is_covered));
        }
    }
}

#[cfg(test)]
mod shard_tests {
    use std::num::NonZero;

    use shardline_replication::{Config, Incarnation, Profile, Replay};

    use super::*;
    use crate::tests::cluster::Closures;
    use crate::{Node, ShardSeed};

    #[test]
    fn a_shard_that_missed_a_cut_is_not_judged_by_its_siblings_clock() {
        let config = Config::new(Profile::default(), Incarnation(1));
        let seeds = ShardSeed::all(config, Replay::default(), NonZero::new(2).unwrap(), Time(0));
        let stamp =
            |seed| Node::from_seed(seed, Rc::new(Closures::default())).client().0.state().stamp();
        let stamps = Vec::from_iter(seeds.into_iter().map(stamp));
        let pin = Pin::of(CutId(Incarnation(1), 1), Rows::default());
        let pin = &mut *pin.borrow_mut();
        pin.resume(Members::of(vec![stamps[0]]).into(), Vec::new(), FxHashSet::default());
        for (stamp, is_broken) in stamps.into_iter().zip([false, true]) {
            pin.take_in(stamp, Rc::new(Effect::Batch(Vec::new())));
            assert_eq!(pin.is_broken(), is_broken);
        }
    }
}
