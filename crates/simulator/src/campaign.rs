//! Runs one seed, or many on many cores.

use std::cell::RefCell;
use std::panic::{self, AssertUnwindSafe};
use std::sync::{Mutex, Once};
use std::time::Duration;

use crate::scenario::{Plan, Scenario};
use crate::{Counts, Violation, Waits};

/// One seed in this many is run twice, to prove that it replays.
const REPLAY_ONE_IN: u64 = 20;

pub struct Run {
    pub verdict: Result<(), Violation>,
    pub counts: Counts,
    pub simulated: Duration,
    pub fingerprint: u64,
    /// The longest wait in each piece of trouble that was timed.
    pub waits: Vec<(String, Duration)>,
}

thread_local! {
    /// Some while this thread runs a seed; then holds the message of its panic, if it has one.
    static PANIC: RefCell<Option<String>> = const { RefCell::new(None) };
}

/// Whether a seed holds clients' waits to a limit.
pub fn is_timed(seed: u64) -> bool {
    Plan::draw(seed).0.is_timed()
}

pub fn run(seed: u64) -> Run {
    let (plan, world) = Plan::draw(seed);
    let scenario = Scenario::new(world);
    let verdict = catch_panic(|| scenario.play(scenario.run(&plan)));
    let (simulated, fingerprint) = (crate::simulated_time(), scenario.world().fingerprint());
    let waits = scenario.waits.take();
    match verdict {
        Ok(verdict) => {
            scenario.world().trace_statuses();
            let counts = scenario.world().all_counts();
            Run { verdict, counts, simulated, fingerprint, waits }
        }
        Err(panic) => {
            // A node that broke half-way through a step might panic again if it were dropped.
            std::mem::forget(scenario);
            Run { verdict: Err(panic), counts: Counts::default(), simulated, fingerprint, waits }
        }
    }
}

fn catch_panic<T>(work: impl FnOnce() -> T) -> Result<T, Violation> {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let usual = panic::take_hook();
        panic::set_hook(Box::new(move |info| {
            let caught = PANIC.with_borrow_mut(|it| it.as_mut().map(|it| *it = info.to_string()));
            if caught.is_none() || tracing::enabled!(tracing::Level::ERROR) {
                usual(info);
            }
        }));
    });
    PANIC.set(Some(String::new()));
    let result = panic::catch_unwind(AssertUnwindSafe(work));
    let message = PANIC.take().unwrap_or_default();
    result.map_err(|_| Violation::Panic(message.replacen('\n', " ", 1)))
}

/// The outcome of many seeds.
#[derive(Default)]
pub struct Campaign {
    pub seeds: u64,
    pub failures: Vec<(u64, Violation)>,
    pub counts: Counts,
    pub waits: Waits,
    pub simulated: Duration,
    /// Of every packet and write, and its time. A change that only restructures code leaves it the same.
    pub fingerprint: u64,
}

impl Campaign {
    /// Starts no more seeds once it has seen `enough`.
    pub fn run(
        seeds: impl Iterator<Item = u64> + Send,
        threads: usize,
        enough: impl Fn(&Campaign) -> bool + Sync,
    ) -> Campaign {
        let (seeds, campaign) = (Mutex::new(seeds), Mutex::new(Campaign::default()));
        let work = || {
            loop {
                let Some(seed) = seeds.lock().expect("drawing never panics").next() else { return };
                let run = run_and_replay(seed);
                let mut campaign = campaign.lock().expect("panics are caught");
                campaign.add(seed, run);
                if enough(&campaign) {
                    return;
                }
            }
        };
        std::thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
        let mut campaign = campaign.into_inner().expect("panics are caught");
        campaign.failures.sort();
        campaign
    }

    fn add(&mut self, seed: u64, run: Run) {
        self.seeds += 1;
        self.fingerprint = self.fingerprint.wrapping_add(run.fingerprint);
        self.simulated += run.simulated;
        self.counts.add_all(run.counts.0);
        run.waits.into_iter().for_each(|(trouble, wait)| self.waits.add(trouble, wait, seed));
        self.failures.extend(run.verdict.err().map(|violation| (seed, violation)));
    }
}

fn run_and_replay(seed: u64) -> Run {
    let mut first = run(seed);
    if seed.is_multiple_of(REPLAY_ONE_IN) && run(seed).fingerprint != first.fingerprint {
        first.verdict = Err(Violation::Wrong("the seed did not replay exactly".into()));
    }
    first
}
