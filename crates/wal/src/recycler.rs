//! The recycler: a thread that makes segments ahead of need and disposes of trimmed ones.
//!
//! It alone changes the directory and the manifest, so a commit never waits for either.
//!
//! A trimmed segment stays for a while as a **spare**, to be renamed and used again as it is: its
//! old frames have another salt. In a steady state, then, no byte of the log is written twice.

use std::collections::VecDeque;
use std::fs;
use std::sync::mpsc::{self, Receiver, Sender, TryRecvError};
use std::thread::{self, JoinHandle};
use std::time::Instant;

use crate::Position;
use crate::directory::Directory;
use crate::error::{Context, Error, Result};
use crate::manifest::Manifest;
use crate::segment::{Route, Segment};

/// Small, so that a thousand idle nodes start quickly on one disk. Each next one is twice as long.
const FIRST_LENGTH: u64 = 256 << 10;
const FULL_LENGTH: u64 = 16 << 20;
const FEW_SPARES: usize = 2;
const MAX_SPARES: usize = 64;

pub struct Recycler {
    directory: Directory,
    manifest: Manifest,
    route: Route,
    spares: VecDeque<u64>,
}

pub enum Request {
    /// Make the next segment.
    Prepare,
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
    prepared: Receiver<Result<Segment>>,
    thread: Option<JoinHandle<()>>,
}

impl Recycler {
    pub fn new(directory: Directory, manifest: Manifest, route: Route) -> Result<Recycler> {
        let listed = manifest.segments();
        let mut recycler = Recycler { directory, manifest, route, spares: VecDeque::new() };
        for number in recycler.directory.segments()? {
            if number < listed.start {
                recycler.retire(number)?;
            } else if number >= listed.end {
                recycler.delete(number)?; // Its making was interrupted.
            }
        }
        Ok(recycler)
    }

    pub fn prepare(&mut self) -> Result<Segment> {
        let number = self.manifest.segments().end;
        let path = self.directory.segment(number);
        if let Some(spare) = self.spares.pop_front() {
            let spare = self.directory.segment(spare);
            fs::rename(&spare, &path).context("rename", &spare)?;
        }
        let mut segment = Segment::open(path, number, self.manifest.salt(number), self.route)?;
        if segment.length == 0 {
            let length = self.manifest.lengths.last().map_or(FIRST_LENGTH, |last| last * 2);
            segment.zero(0, length.min(FULL_LENGTH))?;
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
        let thread = thread.spawn(|| self.serve(inbox, outbox)).context("start work on", &path)?;
        Ok(RecyclerHandle { requests: Some(requests), prepared, thread: Some(thread) })
    }

    fn serve(mut self, inbox: Receiver<Request>, outbox: Sender<Result<Segment>>) {
        let (mut has_failed, mut stamped_at) = (false, None);
        let unless_full = |saved: Result<()>| match saved {
            // The last manifest still holds, and the segments may have room.
            Err(Error::DiskFull { .. }) => None,
            result => result.err().map(Err),
        };
        // After a failure it does nothing more, but holds the lock for as long as the log is open.
        for request in inbox {
            let reply = match request {
                _ if has_failed => None,
                Request::Prepare => Some(self.prepare()),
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
        trimmed.into_iter().try_for_each(|number| self.retire(number))?;
        let unwanted = self.spares.split_off(self.spares_wanted().min(self.spares.len()));
        unwanted.into_iter().try_for_each(|number| self.delete(number))
    }

    /// Enough for the log to grow back, but not for ever as many as it once needed.
    fn spares_wanted(&self) -> usize {
        (self.manifest.lengths.len() + FEW_SPARES).min(MAX_SPARES)
    }

    /// Keeps an unlisted segment as a spare if it is wanted and of about the usual length.
    fn retire(&mut self, number: u64) -> Result<()> {
        let path = self.directory.segment(number);
        let length = fs::metadata(&path).context("examine", &path)?.len();
        if self.spares.len() < MAX_SPARES && (FULL_LENGTH..=2 * FULL_LENGTH).contains(&length) {
            self.spares.push_back(number);
            return Ok(());
        }
        self.delete(number)
    }

    fn delete(&self, number: u64) -> Result<()> {
        let path = self.directory.segment(number);
        fs::remove_file(&path).context("delete", &path)
    }
}

impl RecyclerHandle {
    pub fn request(&self, request: Request) {
        // Had the thread died, the next `poll` would say so.
        _ = self.requests.as_ref().map(|requests| requests.send(request));
    }

    /// A segment that has become ready, or the failure of any request.
    pub fn poll(&self) -> Result<Option<Segment>> {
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
