//! The recycler: a thread that makes segments ahead of need and disposes of trimmed ones.
//!
//! It alone changes the directory and the manifest, so a commit never waits for either.
//!
//! A trimmed segment stays for a while as a **spare**, to be renamed and used again as it is: its
//! old frames have another salt. In a steady state, then, no byte of the log is written twice.
//!
//! Where freed blocks are discarded, deleting a segment holds the disk for many commits' time. So
//! spares that are not wanted are cut down a little at a time.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender, TryRecvError};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use crate::Position;
use crate::directory::Directory;
use crate::error::{Context, Error, Result};
use crate::frame::BLOCK;
use crate::manifest::Manifest;
use crate::segment::{Route, Segment};

/// Small, so that a thousand idle nodes start quickly on one disk. Each next one is twice as long.
pub const FIRST_LENGTH: u64 = 256 << 10;
pub const FULL_LENGTH: u64 = 16 << 20;
/// What a log needs besides its contents: a segment that is partly trimmed, one partly filled, and the next.
pub const OVERHEAD_BYTES: u64 = 3 * FULL_LENGTH;
const FEW_SPARES: usize = 2;
const MAX_SPARES: usize = 64;
/// Zeroing goes in short writes, and each is synced. A commit's own sync flushes the disk's whole
/// cache, and would otherwise wait for megabytes of zeros.
const ZEROED_AT_ONCE: u64 = 256 << 10;
/// They are spread out, so that few payments meet more than one, but go so many times as fast as the log.
const ZEROING_LEAD: f64 = 4.0;
const LONGEST_ZEROING_GAP: Duration = Duration::from_millis(8);
/// How much of an unwanted spare is freed at once. The disk then rests so many times as long as that took.
const FREED_AT_ONCE: u64 = 512 << 10;
const REST_AFTER_FREEING: u32 = 9;

pub struct Recycler {
    directory: Directory,
    manifest: Manifest,
    route: Route,
    /// The length and the number of each. The longest is used first, and the shortest freed first.
    spares: BTreeSet<(u64, u64)>,
    /// Earlier segments may hold what has been erased, so their files are not used again.
    reused_from: u64,
    rests_until: Instant,
}

pub enum Prepared {
    Next(Segment),
    /// The first after a [`Request::Renew`].
    Renewed(Segment),
}

/// What the recycler says of the files.
#[derive(Default)]
struct Files {
    bytes: AtomicU64,
    oldest: AtomicU64,
}

pub enum Request {
    /// Make the next segment, for a log that has grown by so much in this time.
    Prepare { grown: u64, within: Duration },
    /// Make the next segment in a new file, and delete each earlier one once it is trimmed.
    Renew,
    /// Free some of a spare that is not wanted.
    Free,
    /// Stamp the manifest from now on, and at once if the disk has room.
    BeginStamping,
    /// Stamp the manifest anew, unless that has been done since this time.
    Stamp(Instant),
    /// Record that the log has a seal, at once if the disk has room.
    NoteSeal,
    /// Drop the segments before this one, whose first group is at `position`.
    StartAt { segment: u64, position: Position },
}

/// Dropping it waits for the recycler to finish what it was asked, and to unlock the directory.
pub struct RecyclerHandle {
    requests: Option<Sender<Request>>,
    prepared: Receiver<Result<Prepared>>,
    files: Arc<Files>,
    thread: Option<JoinHandle<()>>,
}

impl Recycler {
    pub fn new(directory: Directory, manifest: Manifest, route: Route) -> Result<Recycler> {
        let listed = manifest.segments();
        let (spares, rests_until) = (BTreeSet::new(), Instant::now());
        let mut recycler =
            Recycler { directory, manifest, route, spares, reused_from: 0, rests_until };
        for number in recycler.directory.segments()? {
            if number < listed.start {
                recycler.retire(number)?;
            } else if number >= listed.end {
                recycler.delete(number)?; // Its making was interrupted.
            }
        }
        Ok(recycler)
    }

    /// After each write of zeros it calls `rest` with the time that that took.
    pub fn prepare(&mut self, mut rest: impl FnMut(Duration)) -> Result<Segment> {
        let number = self.manifest.segments().end;
        let path = self.directory.segment(number);
        let longest = self.spares.iter().rfind(|it| it.1 >= self.reused_from).copied();
        if let Some((_, spare)) = longest.and_then(|it| self.spares.take(&it)) {
            let spare = self.directory.segment(spare);
            fs::rename(&spare, &path).context("rename", &spare)?;
        }
        let mut segment = Segment::open(path, number, self.manifest.salt(number), self.route)?;
        let length = self.manifest.lengths.last().map_or(0, |last| last * 2).max(FIRST_LENGTH);
        while let Some(lacking @ 1..) = length.min(FULL_LENGTH).checked_sub(segment.length) {
            let began = Instant::now();
            segment.zero(segment.length, lacking.min(ZEROED_AT_ONCE))?;
            rest(began.elapsed());
        }
        self.directory.sync()?;
        self.manifest.lengths.push(segment.length);
        self.manifest.save(&self.directory)?;
        Ok(segment)
    }

    pub fn spawn(self) -> Result<RecyclerHandle> {
        let path = self.directory.path().to_owned();
        let (requests, inbox) = mpsc::channel();
        let (outbox, prepared) = mpsc::channel();
        let thread = thread::Builder::new().name("log recycler".into());
        let files = Arc::<Files>::default();
        self.report(&files);
        let reported = files.clone();
        let serve = move || self.serve(inbox, outbox, &reported);
        let thread = Some(thread.spawn(serve).context("start work on", &path)?);
        Ok(RecyclerHandle { requests: Some(requests), prepared, files, thread })
    }

    fn report(&self, files: &Files) {
        let lengths = self.manifest.lengths.iter().chain(self.spares.iter().map(|it| &it.0));
        files.bytes.store(lengths.sum(), Relaxed);
        let spares = self.spares.iter().map(|it| it.1);
        files.oldest.store(spares.fold(self.manifest.segments().start, u64::min), Relaxed);
    }

    fn serve(mut self, inbox: Receiver<Request>, outbox: Sender<Result<Prepared>>, files: &Files) {
        let (mut has_failed, mut stamped_at, mut waiting) = (false, None, None);
        let unless_full = |saved: Result<()>| match saved {
            // The last manifest still holds, and the segments may have room.
            Err(Error::DiskFull { .. }) => None,
            result => result.err().map(Err),
        };
        // After a failure it does nothing more, but holds the lock for as long as the log is open.
        loop {
            let received = match waiting.take() {
                Some(request) => Ok(request),
                None if self.has_surplus() && !has_failed => {
                    inbox.recv_timeout(self.rests_until - Instant::now())
                }
                None => inbox.recv().map_err(RecvTimeoutError::from),
            };
            let request = match received {
                Ok(request) => request,
                // A log that is closing frees all without resting.
                Err(_) if self.has_surplus() && !has_failed => Request::Free,
                Err(_) => return,
            };
            let reply = match request {
                _ if has_failed => None,
                Request::Prepare { grown, within } => {
                    let gap = within.mul_f64(ZEROED_AT_ONCE as f64 / grown as f64 / ZEROING_LEAD);
                    // It hurries once another request waits, or the log is closing.
                    let rest = |took| {
                        let rest = gap.min(LONGEST_ZEROING_GAP).saturating_sub(took);
                        waiting = waiting.take().or_else(|| inbox.recv_timeout(rest).ok());
                    };
                    Some(self.prepare(rest).map(Prepared::Next))
                }
                Request::Renew => {
                    self.reused_from = self.manifest.segments().end;
                    Some(self.prepare(thread::sleep).map(Prepared::Renewed))
                }
                Request::Free => self.free_some().err().map(Err),
                Request::BeginStamping => unless_full(self.manifest.stamp_anew(&self.directory)),
                Request::NoteSeal => unless_full(self.manifest.note_seal(&self.directory)),
                // Or on a slow disk these would pile up before the other requests.
                Request::Stamp(asked_at) if Some(asked_at) < stamped_at => None,
                Request::Stamp(_) => {
                    stamped_at = Some(Instant::now());
                    self.manifest.stamp_anew(&self.directory).err().map(Err)
                }
                Request::StartAt { segment, position } => {
                    self.start_at(segment, position).err().map(Err)
                }
            };
            if !reply.as_ref().is_some_and(Result::is_err) && !has_failed {
                self.report(files);
            }
            if let Some(reply) = reply {
                has_failed = reply.is_err();
                outbox.send(reply).expect("the handle outlives the thread");
            }
        }
    }

    fn start_at(&mut self, segment: u64, position: Position) -> Result<()> {
        let trimmed = self.manifest.segments().start..segment;
        self.manifest.start_at(segment, position);
        self.manifest.save(&self.directory)?;
        trimmed.into_iter().try_for_each(|number| self.retire(number))
    }

    /// It wants enough spares for the log to grow back, but not for ever as many as it once needed.
    fn has_surplus(&self) -> bool {
        self.spares.len() > (self.manifest.lengths.len() + FEW_SPARES).min(MAX_SPARES)
            || self.stale_spare().is_some()
    }

    fn stale_spare(&self) -> Option<(u64, u64)> {
        self.spares.iter().find(|it| it.1 < self.reused_from).copied()
    }

    fn free_some(&mut self) -> Result<()> {
        let unwanted = self.stale_spare().or(self.spares.first().copied());
        let Some((length, number)) = unwanted.and_then(|it| self.spares.take(&it)) else {
            return Ok(());
        };
        let (began, left) = (Instant::now(), length.saturating_sub(FREED_AT_ONCE));
        let cut =
            || File::options().write(true).open(self.directory.segment(number))?.set_len(left);
        if left > 0 && cut().is_ok() {
            self.spares.insert((left, number));
        } else {
            self.delete(number)?;
        }
        self.rests_until = Instant::now() + REST_AFTER_FREEING * began.elapsed();
        Ok(())
    }

    /// Keeps an unlisted segment as a spare, unless a huge group has made it far too long.
    fn retire(&mut self, number: u64) -> Result<()> {
        let path = self.directory.segment(number);
        let length = fs::metadata(&path).context("examine", &path)?.len();
        if length > 2 * FULL_LENGTH || !length.is_multiple_of(BLOCK as u64) {
            return self.delete(number);
        }
        self.spares.insert((length, number));
        Ok(())
    }

    fn delete(&self, number: u64) -> Result<()> {
        let path = self.directory.segment(number);
        fs::remove_file(&path).context("delete", &path)?;
        // A power cut must not bring back what has been erased.
        if number < self.reused_from { self.directory.sync() } else { Ok(()) }
    }
}

impl RecyclerHandle {
    pub fn allocated_bytes(&self) -> u64 {
        self.files.bytes.load(Relaxed)
    }

    /// The number of the oldest segment whose file is still there.
    pub fn oldest_file(&self) -> u64 {
        self.files.oldest.load(Relaxed)
    }

    pub fn request(&self, request: Request) {
        // Had the thread died, the next `poll` would say so.
        _ = self.requests.as_ref().map(|requests| requests.send(request));
    }

    /// A segment that has become ready, or the failure of any request.
    pub fn poll(&self) -> Result<Option<Prepared>> {
        match self.prepared.try_recv() {
            Ok(reply) => reply.map(Some),
            Err(TryRecvError::Empty) => Ok(None),
            Err(TryRecvError::Disconnected) => Err(Error::Stopped),
        }
    }
}

impl Drop for RecyclerHandle {
    fn drop(&mut self) {
        self.requests = None;
        _ = self.thread.take().map(JoinHandle::join);
    }
}
