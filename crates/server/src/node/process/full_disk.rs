//! A disk that is full to its last block. The log frees what it can, and the node waits for the rest.
//!
//! To the cluster, waiting is a stalled disk: nothing is acknowledged, and the partitions fail over.

use std::collections::VecDeque;
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use shardline_replication::{LogQueue, LogWrite, Sieve};
use shardline_wal::{Error, Position, SEGMENT_BYTES, Thinning};
use tracing::{info, warn};

use super::disk_space::DiskWatch;
use super::{Log, Storage};

/// For the next segment, and the manifest.
const LEAST_FREE_BYTES: u64 = SEGMENT_BYTES + (1 << 20);
const RETRY: Duration = Duration::from_millis(200);
const RECENT: Duration = Duration::from_secs(10);

fn has_room(log: &Path, bytes: u64) -> bool {
    let free = DiskWatch::new(log).ok().and_then(|it| it.free_bytes());
    free.is_none_or(|it| it >= LEAST_FREE_BYTES + bytes)
}

/// If the log is damaged, a key is missing or the disk is failing, opening the log will say so. `foresee` is told where it ends.
///
/// The archive's backlog is freed only by later records. So if those have no room, a gap is better than a node that waits for ever.
fn thin(log: &Path, storage: &Storage, mut foresee: impl FnMut(&mut Sieve, Position)) {
    let mut sieve = Sieve::default();
    thin_by(&mut sieve, log, storage, &mut foresee);
    if sieve.has_backlogs() && !has_room(log, 0) {
        warn!("dropping records that the archive lacks from the log, since the disk is full");
        thin_by(&mut Sieve::without_backlogs(), log, storage, foresee);
    }
}

fn thin_by(
    sieve: &mut Sieve,
    log: &Path,
    storage: &Storage,
    foresee: impl FnOnce(&mut Sieve, Position),
) {
    let (began, mut codec) = (Instant::now(), storage.codec());
    let mut has_keys = true;
    let survey =
        |stored: &[u8]| has_keys &= codec.decode(stored).map(|it| sieve.survey(it)).is_ok();
    let Some(read) = Thinning::read(log, survey).transpose().filter(|_| has_keys) else { return };
    let read = read.inspect(|it| foresee(sieve, it.next_position));
    let thin = |stored: &[u8]| {
        let write = codec.decode(stored).expect("the survey has read it");
        // Encrypting one that was plain would take room.
        let (was_plain, thinned) = (write == stored, sieve.thin(write));
        if was_plain { thinned } else { codec.encode(&thinned).unwrap_or(thinned) }
    };
    match read.and_then(|it| it.rewrite(thin)) {
        Ok(()) => info!(seconds = began.elapsed().as_secs_f32(), "compacted the log"),
        Err(error) => warn!(%error, "could not compact all of the log"),
    }
}

/// Comes before a starting node's first write.
pub fn make_room_to_start(log: &Path, storage: &Storage) {
    if !has_room(log, 0) {
        thin(log, storage, |_, _| {});
    }
}

/// A full thin-provisioned device shows free space, and only a later write finds that there is none. So stalls that
/// follow each other get longer, and count as one for the alert.
#[derive(Default)]
pub struct Stalls(Mutex<Option<Stall>>);

struct Stall {
    ended_at: Option<Instant>,
    pause: Duration,
}

impl Stall {
    fn is_recent(&self) -> bool {
        self.ended_at.is_none_or(|it| it.elapsed() < RECENT)
    }
}

impl Stalls {
    pub fn are_recent(&self) -> bool {
        self.0.lock().as_ref().is_some_and(Stall::is_recent)
    }

    pub fn wait_out<T>(&self, wait: impl FnOnce() -> T) -> T {
        let mut last = self.0.lock();
        let longer = |it: Stall| (2 * it.pause).clamp(RETRY, RECENT / 2);
        let pause = last.take().filter(Stall::is_recent).map_or(Duration::ZERO, longer);
        *last = Some(Stall { ended_at: None, pause });
        drop(last);
        thread::sleep(pause);
        let result = wait();
        *self.0.lock() = Some(Stall { ended_at: Some(Instant::now()), pause });
        result
    }
}

/// A group that has found the disk full, and the writes behind it.
pub struct Stalled<'a> {
    pub group: &'a mut VecDeque<LogWrite>,
    pub position: Position,
    pub is_sealed: bool,
    pub later: &'a mut VecDeque<LogWrite>,
    pub queue: &'a LogQueue,
}

impl Stalled<'_> {
    /// Returns the log, which it has opened again.
    pub fn append_when_there_is_room(
        mut self,
        directory: &Path,
        storage: &Storage,
    ) -> Result<Log, Error> {
        self.thin(directory, storage);
        loop {
            let began = Instant::now();
            let batches = Vec::from_iter(self.group.iter().map(|write| &write.bytes));
            if has_room(directory, batches.iter().map(|batch| batch.len() as u64).sum()) {
                let resume = |mut log: Log| {
                    log.resume(self.position, &batches, self.is_sealed).map(|()| log)
                };
                match storage.open(directory).and_then(resume) {
                    Err(Error::DiskFull { .. }) => {}
                    result => return result.inspect(|_| info!("the log has room again")),
                }
            }
            // A quota need not show in the free space, and each try reads the whole log.
            thread::sleep(RETRY + 4 * began.elapsed());
            // Once its partitions are whole without it, the node retires its replicas.
            let new = self.queue.take_all();
            let has_retired = new.iter().any(|write| Sieve::drops_a_replica(&write.bytes));
            self.later.extend(new);
            if has_retired {
                self.thin(directory, storage);
            }
        }
    }

    fn thin(&mut self, directory: &Path, storage: &Storage) {
        thin(directory, storage, |sieve, end| {
            // The group may have got there after all.
            let unwritten = self.group.iter_mut().filter(|_| end == self.position);
            for write in unwritten.chain(self.later.iter_mut()).rev() {
                write.bytes = sieve.foresee(&write.bytes);
            }
        });
    }
}
