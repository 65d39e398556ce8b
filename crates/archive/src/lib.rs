//! The continuous archive: every partition's records, and now and then its rows, outside the cluster.
//!
//! Each record carries a clock, and the records up to one reading, in all partitions, are a state that
//! a power failure could have left. So nothing here knows of transactions. A restore replays each
//! partition up to that reading, and ordinary recovery settles whatever was in doubt.
//!
//! - `format` is what is stored. Each object has only one writer, so nodes need no agreement.
//! - `ship` runs on every node, on threads of its own, and `prune` on one of them.
//! - [`Index`] says which readings can be restored, and `timeline` what time of day those were.
//! - [`Reading`] rebuilds the rows, and a standby goes on from its [`Position`].
//! - `lineage` keeps out the records of a clone of the cluster.

mod archive;
mod client;
mod credentials;
mod follow;
mod format;
mod index;
mod lineage;
mod moment;
mod place;
mod promotion;
mod prune;
mod reading;
mod rivals;
mod ship;
mod staging;
mod timeline;

use std::panic::AssertUnwindSafe;

use futures_util::FutureExt;

pub use archive::{Archive, Lost, Source};
pub use follow::{Advance, Bookmark, Outlook, Position, Records, Step};
pub use index::{Cache, Index, Point};
pub use moment::Moment;
pub use place::Place;
pub use reading::{FileStore, Keep, Progress, Reading};
pub use ship::{Contents, Cursors, Monitor, Report, Setting, Shards, recall, ship_for_ever};

/// The name of the threads that use a store. They own none of a node's data, and catch their panics.
pub const THREAD: &str = "archive";

/// Runs work on an archive on the calling thread. An [`Archive`] must not outlive the call that opened it.
pub fn block_on<T>(work: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    runtime.enable_all().thread_name(THREAD).build()?.block_on(contain(work))
}

/// Makes an error of a panic, which a store's strange answer can cause in its client.
async fn contain<T>(work: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    let outcome = AssertUnwindSafe(work).catch_unwind().await;
    outcome.unwrap_or_else(|_| Err(anyhow::anyhow!("work on the archive failed on a bug")))
}

fn random<const N: usize>() -> [u8; N] {
    use ring::rand::{SecureRandom, SystemRandom};
    let mut bytes = [0; N];
    SystemRandom::new().fill(&mut bytes).expect("the kernel has random numbers");
    bytes
}

fn random_id() -> u64 {
    u64::from_le_bytes(random())
}
