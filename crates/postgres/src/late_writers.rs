//! Lets the retry of a block that gave way, and then wrote, keep its locks on any of the node's connections.
//!
//! A pool hands the retry another connection, so it is known only by its statements: the same role sends
//! the same ones, apart from their values. A mere reader may begin alike, and keep its locks too. So the
//! first slow block that is taken for the retry uses the right up. A quick one would not have given way.

use std::collections::VecDeque;
use std::hash::{BuildHasher, Hash};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use rustc_hash::FxBuildHasher;

use crate::clock;

/// A reader gives way once it has held a lock for so long.
const SLOW: Duration = Duration::from_millis(250);
/// Long enough for the tries to come round a pool whose connections go to many nodes.
const REMEMBERED: Duration = Duration::from_secs(30);
const MOST_REMEMBERED: usize = 64;

#[derive(Default)]
pub struct LateWriters {
    /// Their beginnings, each with when it failed. The latest first.
    all: Mutex<VecDeque<(u64, Instant)>>,
    /// Spares the shards that lock, nearly always.
    has_any: AtomicBool,
}

/// The statements that a block has run under locks.
#[derive(Default)]
pub struct Beginning {
    hash: u64,
    right: Option<Box<Right>>,
}

struct Right {
    writers: Arc<LateWriters>,
    hash: u64,
    since: Instant,
}

impl LateWriters {
    fn with<T>(&self, edit: impl FnOnce(&mut VecDeque<(u64, Instant)>) -> T) -> T {
        let (mut all, now) = (self.all.lock().expect("no edit panics"), clock::instant());
        all.retain(|&(_, failed_at)| now < failed_at + REMEMBERED);
        let result = edit(&mut all);
        self.has_any.store(!all.is_empty(), Relaxed);
        result
    }

    /// For a block that began at that time, and has failed for writing on a snapshot.
    pub(crate) fn add(&self, beginning: &Beginning, began: Instant) {
        let now = clock::instant();
        if now >= began + SLOW {
            self.with(|all| {
                all.push_front((beginning.hash, now));
                all.truncate(MOST_REMEMBERED);
            });
        }
    }
}

impl Beginning {
    pub fn extend(&mut self, statement: impl Hash) {
        self.hash = FxBuildHasher.hash_one((self.hash, statement));
    }

    /// Whether the block is to keep its locks from here on.
    pub fn is_retry(&mut self, writers: &Arc<LateWriters>) -> bool {
        let hash = self.hash;
        if self.right.is_none()
            && writers.has_any.load(Relaxed)
            && writers.with(|all| all.iter().any(|it| it.0 == hash))
        {
            let right = Right { writers: writers.clone(), hash, since: clock::instant() };
            self.right = Some(Box::new(right));
        }
        self.right.is_some()
    }
}

impl Drop for Right {
    fn drop(&mut self) {
        if clock::instant() >= self.since + SLOW {
            self.writers.with(|all| all.retain(|it| it.0 != self.hash || it.1 > self.since));
        }
    }
}
