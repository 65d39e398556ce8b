//! How the shards of a node keep to its one memory limit without sharing a cache line.

use std::cell::Cell;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

/// By how much a shard's part of a [`Tally`] may differ from what the others see of it.
const SLACK_BYTES: usize = 32 << 10;

thread_local! {
    static SHARDS: Cell<usize> = const { Cell::new(1) };
}

/// Says how many shards this thread's node has. A process has at most one node with several.
pub fn set_shard_count(count: usize) {
    SHARDS.set(count);
    crate::workers::serve_shards(count);
}

pub fn has_other_shards() -> bool {
    SHARDS.get() > 1
}

/// One shard's part of something that a node is allowed.
pub fn shard_share(bytes: usize) -> usize {
    bytes / SHARDS.get()
}

/// A node's count of bytes, like a per-CPU counter in Linux. Declare one with [`tally!`](crate::tally).
pub struct Tally {
    own: Cell<usize>,
    published: Cell<usize>,
    sum: &'static AtomicUsize,
}

#[macro_export]
macro_rules! tally {
    ($($(#[$doc:meta])* static $name:ident;)*) => {$(
        thread_local! {
            $(#[$doc])*
            static $name: $crate::Tally = const {
                static SUM: std::sync::atomic::AtomicUsize = std::sync::atomic::AtomicUsize::new(0);
                $crate::Tally::new(&SUM)
            };
        }
    )*};
}

impl Tally {
    pub const fn new(sum: &'static AtomicUsize) -> Tally {
        Tally { own: Cell::new(0), published: Cell::new(0), sum }
    }

    /// Notes that something of this shard's has changed its size.
    #[inline]
    pub fn change(&self, old: usize, new: usize) {
        let own = self.own.get() - old + new;
        self.own.set(own);
        if own.abs_diff(self.published.get()) > SLACK_BYTES && has_other_shards() {
            self.sum.fetch_add(own.wrapping_sub(self.published.replace(own)), Relaxed);
        }
    }

    pub fn own(&self) -> usize {
        self.own.get()
    }

    pub fn of_others(&self) -> usize {
        if has_other_shards() { self.sum.load(Relaxed) - self.published.get() } else { 0 }
    }

    pub fn total(&self) -> usize {
        self.own() + self.of_others()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    crate::tally! { static BYTES; }

    #[test]
    fn shards_see_each_others_parts_and_a_node_of_one_shard_sees_only_its_own() {
        let total_after = |shards, changes: &'static [(usize, usize)]| {
            let count = move || {
                set_shard_count(shards);
                changes.iter().for_each(|&(old, new)| BYTES.with(|it| it.change(old, new)));
                BYTES.with(Tally::total)
            };
            std::thread::spawn(count).join().unwrap()
        };
        assert_eq!(total_after(2, &[(0, 3 << 20), (3 << 20, 1 << 20)]), 1 << 20);
        assert_eq!(total_after(1, &[(0, 4 << 20)]), 4 << 20);
        assert_eq!(total_after(2, &[(0, 5)]), (1 << 20) + 5);
    }
}
