//! Runs one seed, or many on many cores.

use std::cell::RefCell;
use std::ops::Range;
use std::panic::{self, AssertUnwindSafe};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Mutex, Once};
use std::time::Duration;

use crate::dice::Dice;
use crate::story::{Plan, Story};
use crate::{Counts, Violation};

/// One seed in this many is run twice, to prove that it replays.
const REPLAY_ONE_IN: u64 = 20;

pub struct Run {
    pub verdict: Result<(), Violation>,
    pub counts: Counts,
    pub simulated: Duration,
    pub fingerprint: u64,
}

thread_local! {
    /// Some while this thread runs a seed; then holds the message of its panic, if it has one.
    static PANIC: RefCell<Option<String>> = const { RefCell::new(None) };
}

pub fn run(seed: u64) -> Run {
    let (plan, world) = Plan::draw(Dice::new(seed));
    let story = Story::new(world);
    let verdict = catch_panic(|| story.play(story.tell(&plan)));
    let (simulated, fingerprint) = (crate::simulated_time(), story.world().fingerprint());
    match verdict {
        Ok(verdict) => {
            story.world().trace_statuses();
            let counts = story.world().all_counts();
            Run { verdict, counts, simulated, fingerprint }
        }
        Err(panic) => {
            // A node that broke half-way through a step might panic again if it were dropped.
            std::mem::forget(story);
            Run { verdict: Err(panic), counts: Counts::default(), simulated, fingerprint }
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
    pub simulated: Duration,
}

impl Campaign {
    /// Starts no more seeds once it has seen `enough`.
    pub fn run(
        seeds: Range<u64>,
        threads: usize,
        enough: impl Fn(&Campaign) -> bool + Sync,
    ) -> Campaign {
        let (next, campaign) = (AtomicU64::new(seeds.start), Mutex::new(Campaign::default()));
        let work = || {
            loop {
                let seed = next.fetch_add(1, Ordering::Relaxed);
                if seed >= seeds.end {
                    return;
                }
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
        self.simulated += run.simulated;
        self.counts.add_all(run.counts.0);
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
