//! What tasks and clients ask of the node's next turns: to start a task, or to wake one later.

use std::cell::Cell;
use std::collections::{BTreeMap, VecDeque};
use std::task::Waker;

use shardline_replication::Time;

use crate::Task;
use crate::participant::step::Step;

/// Each request, attempt and step draws a number. So many take several times as long as one slice.
const NUMBERS_FOR_A_SLICE: u64 = 48;
const MOST_SLICES_IN_A_TURN: u64 = 8;

#[derive(Default)]
pub(crate) struct Scheduler {
    /// Tasks that the node has yet to take up.
    spawned: Vec<Task<()>>,
    /// The same, for steps that have waited for their branches' earlier ones.
    steps: VecDeque<Box<Step>>,
    driver: Option<Waker>,
    /// Whether a turn is under way, or the driver has been woken for one.
    is_turn_due: Cell<bool>,
    /// Long jobs that have stepped aside.
    paused: VecDeque<Waker>,
    pub slices: super::slice_gate::SliceGate,
    /// How many more of them go on in each turn, while expiry is late.
    pub extra_slices: u32,
    /// How many have gone on, in all.
    resumed: u64,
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
    pub fn pause(&mut self, waker: &Waker) -> u64 {
        self.paused.push_back(waker.clone());
        self.resumed + self.paused.len() as u64
    }

    pub fn has_resumed(&self, place: u64) -> bool {
        self.resumed >= place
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
            let Some(waker) = self.paused.pop_front() else { return };
            self.resumed += 1;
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
