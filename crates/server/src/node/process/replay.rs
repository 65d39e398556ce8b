//! Replays the log on several threads, so that a big node starts as fast as its disk can be read.
//!
//! Every thread is given all of the log, in bundles, and rebuilds its own share of the partitions.

use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, sync_channel};
use std::thread;

use shardline_replication::{ClusterVersion, Config, Malformed, Replay, ReplayRoom};
use shardline_wal::Error;

use super::{Log, ReplayProgress, Storage, memory};

const MOST_THREADS: u64 = 16;
/// Each thread's heap takes about 1 MiB beyond its rows, which a small node that is full has no room for.
const MEMORY_A_THREAD: u64 = 64 << 20;
const MOST_BUNDLE_BYTES: u64 = 1 << 20;
/// How far one thread may fall behind the disk. A checkpoint gives one all the work for a while.
const BUNDLES_QUEUED: u64 = 64;
/// They take no more than this part of the memory, which the rows may nearly fill.
const QUEUED_OF_MEMORY: u64 = 256;

struct Bundle {
    bytes: Vec<u8>,
    /// The length of each write in it.
    lengths: Vec<usize>,
}

impl Bundle {
    /// With room for the write that fills it, which would otherwise move all the others.
    fn new(bytes: usize) -> Bundle {
        Bundle { bytes: Vec::with_capacity(bytes / 2 * 3), lengths: Vec::new() }
    }
}

pub struct Opened {
    pub log: Result<Log, Error>,
    /// As much as could be read, even if the log is damaged.
    pub replayed: Result<Replay, Malformed>,
    /// That of the last write, even if this release cannot replay it.
    pub version: Option<ClusterVersion>,
}

/// `sharers` is the number of nodes on the machine, which are likely to be starting too.
pub fn open(
    directory: &Path,
    storage: &Storage,
    sharers: u32,
    config: &Config,
    (memory_limit, progress): (u64, &ReplayProgress),
) -> anyhow::Result<Opened> {
    let queued_bytes = memory_limit / QUEUED_OF_MEMORY;
    let bundle_bytes = (queued_bytes / 4).clamp(1, MOST_BUNDLE_BYTES) as usize;
    let queued = (queued_bytes / bundle_bytes as u64).clamp(2, BUNDLES_QUEUED);
    let cores = thread::available_parallelism().map_or(1, usize::from);
    let most_threads = (memory_limit / MEMORY_A_THREAD).clamp(1, MOST_THREADS) as usize;
    let shares = (cores / sharers.max(1) as usize).clamp(1, most_threads);
    let room = memory::room_below(memory_limit);
    let backlog_room = Arc::new(ReplayRoom::new(config.backlog_bytes, room));
    let tune_allocator = memory::replay_tuner(memory_limit, shares);
    thread::scope(|scope| {
        let start = |share| {
            let (queue, bundles) = sync_channel(queued as usize);
            let share = Replay::share(share, shares).with_backlog_room(backlog_room.clone());
            (queue, scope.spawn(move || replay(share, &bundles)))
        };
        let (queues, threads): (Vec<_>, Vec<_>) = (0..shares).map(start).unzip();
        let send = move |bundle: Bundle| {
            let bundle = Arc::new(bundle);
            // A thread that has stopped says why when it is joined.
            queues.iter().for_each(|queue| _ = queue.send(bundle.clone()));
        };

        let (mut bundle, mut read, mut version) = (Bundle::new(bundle_bytes), 0, None);
        let log = storage.replay(directory, |write| {
            version = Replay::version_of(write);
            bundle.bytes.extend_from_slice(write);
            bundle.lengths.push(write.len());
            if bundle.bytes.len() >= bundle_bytes {
                read += bundle.bytes.len() as u64;
                progress.read_bytes.store(read, std::sync::atomic::Ordering::Relaxed);
                tune_allocator();
                send(std::mem::replace(&mut bundle, Bundle::new(bundle_bytes)));
            }
        });
        send(bundle);
        drop(send);

        let recovered = threads.into_iter().map(|thread| thread.join().expect("a panic aborts"));
        let whole = recovered.reduce(|first, next| Ok(first?.join(next?)));
        Ok(Opened { log: log?, replayed: whole.expect("there is a share"), version })
    })
}

fn replay(mut replayed: Replay, bundles: &Receiver<Arc<Bundle>>) -> Result<Replay, Malformed> {
    for bundle in bundles {
        let mut rest = &bundle.bytes[..];
        for &length in &bundle.lengths {
            replayed.replay(rest.split_off(..length).expect("a bundle holds its writes"))?;
        }
    }
    Ok(replayed)
}
