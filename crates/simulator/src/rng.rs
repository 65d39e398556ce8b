//! The only source of chance in a run. Everything drawn from it follows from the seed.

use std::cell::RefCell;
use std::ops::RangeInclusive;
use std::time::Duration;

pub struct Rng(RefCell<fastrand::Rng>);

impl Rng {
    pub fn new(seed: u64) -> Rng {
        Rng(fastrand::Rng::with_seed(seed).into())
    }

    /// A generator for another part of the run, whose draws do not disturb these.
    pub fn fork(&self) -> Rng {
        Rng(self.0.borrow_mut().fork().into())
    }

    pub fn bits(&self) -> u64 {
        self.0.borrow_mut().u64(..)
    }

    pub fn chance(&self, probability: f64) -> bool {
        self.0.borrow_mut().f64() < probability
    }

    pub fn below(&self, bound: usize) -> usize {
        self.0.borrow_mut().u64(..bound as u64) as usize
    }

    pub fn within(&self, range: RangeInclusive<u32>) -> u32 {
        self.0.borrow_mut().u32(range)
    }

    /// A span in which each order of magnitude is as likely as any other.
    pub fn span(&self, least: Duration, most: Duration) -> Duration {
        // In integers, since the last bit of a logarithm may differ between machines.
        let (least, most) = (least.as_micros().max(1) as u64, most.as_micros().max(1) as u64);
        let doublings = (most / least).ilog2().max(1);
        let step = self.0.borrow_mut().u32(..doublings);
        let top = if step + 1 == doublings { most } else { least << (step + 1) };
        Duration::from_micros(self.0.borrow_mut().u64(least << step..=top))
    }

    pub fn pick<T: Clone>(&self, choices: &[T]) -> T {
        choices[self.below(choices.len())].clone()
    }

    pub fn pick_any<T: Clone>(&self, choices: &[T]) -> Option<T> {
        (!choices.is_empty()).then(|| self.pick(choices))
    }

    /// Leaves out about half of the choices and favours some of the rest, for `pick` to draw from.
    /// Runs that each have a few things often find more than runs that all have everything rarely.
    pub fn taste<T: Copy>(&self, choices: &[T]) -> Vec<T> {
        let mut taste = vec![self.pick(choices)];
        for &choice in choices {
            taste.extend(std::iter::repeat_n(choice, self.pick(&[0, 0, 0, 1, 1, 3])));
        }
        taste
    }
}

pub const fn micros(count: u64) -> Duration {
    Duration::from_micros(count)
}

pub const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

pub const fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}
