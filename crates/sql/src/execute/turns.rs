//! The long pieces of one transaction run one at a time on a shard.
//!
//! A report has a piece in each of a shard's partitions. Interleaved, all their hash tables would be in
//! memory at once, and none in the CPU cache. Only those on a snapshot queue here, since they wait for no lock.

use std::cell::RefCell;
use std::sync::{Arc, Weak};

use futures_util::lock::{Mutex, OwnedMutexGuard};

pub type Turn = OwnedMutexGuard<()>;

#[derive(Default)]
pub struct Turns(RefCell<Vec<(u128, Weak<Mutex<()>>)>>);

impl Turns {
    pub fn take(&self, transaction: u128) -> impl Future<Output = Turn> + use<> {
        let mut queues = self.0.borrow_mut();
        queues.retain(|(_, queue)| queue.strong_count() > 0);
        let known = queues.iter().find(|it| it.0 == transaction).and_then(|it| it.1.upgrade());
        let queue = known.unwrap_or_else(|| {
            let queue = Arc::default();
            queues.push((transaction, Arc::downgrade(&queue)));
            queue
        });
        queue.lock_owned()
    }
}
