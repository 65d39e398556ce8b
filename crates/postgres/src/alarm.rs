//! Cancel requests and `statement_timeout`, for the parsing and planning that a connection does
//! itself. Those calls have no `await`, so the fiber's owner looks here each time that it yields.

use std::cell::{Cell, OnceCell};
use std::time::{Duration, Instant};

use shardline_fiber::Interrupt;

#[derive(Default)]
pub struct Alarm {
    is_canceled: OnceCell<Box<dyn Fn() -> bool>>,
    armed: Cell<Option<Timer>>,
}

/// It starts at the first yield, so that a short call never reads the clock.
#[derive(Clone, Copy)]
struct Timer {
    timeout: Option<Duration>,
    start: Option<Instant>,
}

impl Alarm {
    pub fn listen(&self, is_canceled: impl Fn() -> bool + 'static) {
        _ = self.is_canceled.set(Box::new(is_canceled));
    }

    /// Makes a call whose guards can be interrupted.
    #[inline(always)]
    pub fn during<T>(&self, timeout: Option<Duration>, call: impl FnOnce() -> T) -> T {
        self.armed.set(Some(Timer { timeout, start: None }));
        let output = call();
        self.armed.set(None);
        output
    }

    pub fn check(&self) -> Option<Interrupt> {
        let mut timer = self.armed.get()?;
        let elapsed = timer.start.get_or_insert_with(Instant::now).elapsed();
        self.armed.set(Some(timer));
        if self.is_canceled.get().is_some_and(|is_canceled| is_canceled()) {
            return Some(Interrupt::Canceled);
        }
        timer.timeout.filter(|&timeout| elapsed >= timeout).map(|_| Interrupt::TimedOut)
    }
}
