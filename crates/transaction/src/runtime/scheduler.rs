//! What tasks and clients ask of the node's next turns: to start a task, or to wake one later.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::task::Waker;

use shardline_replication::Time;

use crate::Task;
use crate::participant::step::Step;

/// Each request, attempt and step draws a number. So many take several times as long as one slice.
const NUMBERS_FOR_A_SLICE: u64 = 48;
const MOST_SLICES_IN_A_TURN: u64 = 8;
/// Of more long jobs than this, one has every other slice.
const CROWD: usize = 16;

/// The lowest is favoured.
pub(crate) type Rank = (u64, u64);

#[derive(Default)]
pub(crate) struct Scheduler {
    /// Tasks that the node has yet to take up.
    spawned: Vec<Task<()>>,
    /// The same, for steps that have waited for their branches' earlier ones.
    steps: VecDeque<Box<Step>>,
    driver: Option<Waker>,
    /// Whether a turn is under way, or the driver has been woken for one.
    is_turn_due: Cell<bool>,
    /// Long jobs that have stepped aside, by their places.
    paused: BTreeMap<u64, (Waker, Option<Rank>)>,
    ranked: BTreeSet<(Rank, u64)>,
    was_favoured: bool,
    pub slices: super::slice_gate::SliceGate,
    /// How many more of them go on in each turn, while expiry is late.
    pub extra_slices: u32,
    /// How many have paused, in all.
    places: u64,
    alarms: BTreeMap<(Time, u64), Waker>,
    numbers: u64,
    numbers_at_last_resume: u64,
}

impl Scheduler {
    pub fn next_number(&mut self) -> u64 {
        self.numbers += 1;
        self.numbers
    }

    pub fn spawn(&mut self, task: Task<()>) {
        self.spawned.push(task);
    }

    pub fn take_spawned(&mut self) -> Option<Task<()>> {
        self.spawned.pop()
    }

    pub fn serve(&mut self, step: Box<Step>) {
        self.steps.push_back(step);
    }

    pub fn take_step(&mut self) -> Option<Box<Step>> {
        self.steps.pop_front()
    }

    pub fn set_driver(&mut self, waker: Waker) {
        self.driver = Some(waker);
    }

    pub fn nudge(&self) {
        if let Some(driver) = self.driver.as_ref().filter(|_| !self.is_turn_due.replace(true)) {
            driver.wake_by_ref();
        }
    }

    pub fn begin_turn(&self) {
        self.is_turn_due.set(true);
    }

    pub fn end_turn(&self) {
        self.is_turn_due.set(false);
    }

    /// Returns the job's place among all that have ever paused.
    pub fn pause(&mut self, waker: &Waker, rank: Option<Rank>) -> u64 {
        self.places += 1;
        self.paused.insert(self.places, (waker.clone(), rank));
        self.ranked.extend(rank.map(|it| (it, self.places)));
        self.places
    }

    pub fn has_resumed(&self, place: u64) -> bool {
        !self.paused.contains_key(&place)
    }

    /// A crowd that shared the thread evenly would all end late, after their clients had given up and
    /// sent them again. So half of it goes to one job at a time. The rest go round, since they may hold locks.
    fn take_next(&mut self) -> Option<Waker> {
        self.was_favoured = self.ranked.len() > CROWD && !self.was_favoured;
        let place = match self.was_favoured {
            true => self.ranked.first()?.1,
            false => *self.paused.first_key_value()?.0,
        };
        let (waker, rank) = self.paused.remove(&place)?;
        rank.inspect(|&it| _ = self.ranked.remove(&(it, place)));
        Some(waker)
    }

    pub fn has_paused_jobs(&self) -> bool {
        !self.paused.is_empty()
    }

    /// One long job goes on in each turn, and more after a busy one. Otherwise their share of the thread
    /// would shrink as the turns grew, and expiry would fall ever further behind the writers.
    pub fn resume_some(&mut self) {
        let work = self.numbers - std::mem::replace(&mut self.numbers_at_last_resume, self.numbers);
        let usual = (1 + work / NUMBERS_FOR_A_SLICE).min(MOST_SLICES_IN_A_TURN);
        for _ in 0..usual + u64::from(self.extra_slices) {
            let Some(waker) = self.take_next() else { return };
            waker.wake();
        }
    }

    pub fn set_alarm(&mut self, at: Time, waker: &Waker) {
        let number = self.next_number();
        self.alarms.insert((at, number), waker.clone());
    }

    pub fn ring_alarms(&mut self, now: Time) {
        while self.next_alarm() <= now {
            self.alarms.pop_first().expect("an alarm is due").1.wake();
        }
    }

    pub fn next_alarm(&self) -> Time {
        self.alarms.first_key_value().map_or(Time::NEVER, |((at, _), _)| *at)
    }
}
