//! The open log: appending groups, and trimming old ones.

use std::collections::VecDeque;
use std::path::Path;
use std::time::Instant;

use serde::{Deserialize, Serialize};

use crate::directory::Directory;
use crate::error::{Error, Result};
use crate::frame::{BLOCK, Header, count_within};
use crate::manifest::Manifest;
use crate::recovery::{self, Extent};
use crate::recycler::{FULL_LENGTH, Prepared, Recycler, RecyclerHandle, Request};
use crate::seal::Seal;
use crate::segment::{Buffer, Route, Segment};

/// A log that has used this much of a segment may well be quick to fill the rest.
const SOON_FULL: u64 = 2 << 20;

/// A group's place in the log. Groups are numbered without gaps, across restarts.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
pub struct Position(pub(crate) u64);

/// How far a log has come with [replacing its files](Log::begin_renewal).
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Renewal {
    AwaitsNewFile,
    /// Appends go to new files. The old ones are deleted once they are trimmed.
    HasOldFiles,
    Done,
}

pub struct Log {
    /// What is used of each untrimmed segment. The last is `current`'s.
    extents: VecDeque<Extent>,
    current: Segment,
    current_since: Instant,
    /// Empty segments to follow `current`, in order.
    ready: VecDeque<Segment>,
    is_preparing: bool,
    /// Once a renewal has begun: the first segment in a new file, if that is ready.
    renewed_from: Option<Option<u64>>,
    next_position: Position,
    seal: Seal,
    buffer: Buffer,
    has_failed: bool,
    recycler: RecyclerHandle,
}

impl Log {
    /// Opens the log in `directory`, or starts one there, and gives `replay` each batch in order.
    ///
    /// Damage may come to light after some batches were replayed: on any error, discard them.
    pub fn open(directory: &Path, route: Route, mut replay: impl FnMut(&[u8])) -> Result<Log> {
        let directory = Directory::lock(directory)?;
        let mut manifest = Manifest::open(&directory)?;
        let (mut extents, next_position) = recovery::replay(&directory, &manifest, &mut replay)?;
        let seal = Seal::check(&directory, &manifest, next_position)?;
        manifest.has_seal |= seal.exists();
        manifest.adopt_files(&directory)?;
        directory.delete_draft()?;

        let last_used = extents.iter().rposition(|extent| extent.length > 0).unwrap_or(0);
        let mut ready = VecDeque::new();
        for extent in &extents[last_used..] {
            let number = extent.segment;
            let path = directory.segment(number);
            let mut segment = Segment::open(path, number, manifest.salt(number), route)?;
            // A torn frame may start here. If its header stayed, another torn write could supply
            // the blocks that it lacks, and a group that we have just denied would come back.
            segment.zero(extent.length, BLOCK as u64)?;
            ready.push_back(segment);
        }
        extents.truncate(last_used + 1);

        let mut recycler = Recycler::new(directory, manifest, route)?;
        let current = ready.pop_front().map_or_else(|| recycler.prepare(|_| {}), Ok)?;
        if extents.is_empty() {
            extents.push(Extent::empty(current.number, next_position));
        }
        Ok(Log {
            extents: extents.into(),
            current,
            current_since: Instant::now(),
            ready,
            is_preparing: false,
            renewed_from: None,
            next_position,
            seal,
            buffer: Buffer::default(),
            has_failed: false,
            recycler: recycler.spawn()?,
        })
    }

    /// Adds batches of under 4 GiB each as one group, and returns once it is on disk.
    ///
    /// An error is final. The group may or may not be found when the log is next opened.
    pub fn append(&mut self, batches: &[impl AsRef<[u8]>]) -> Result<Position> {
        if self.has_failed {
            return Err(Error::Stopped);
        }
        self.commit(batches).inspect_err(|_| self.has_failed = true)
    }

    /// How many batches of these lengths the next group should have, so that it neither leaves the end of a
    /// segment unused nor lengthens one. It is at least one.
    pub fn group_size(&self, batches: impl Iterator<Item = usize> + Clone) -> usize {
        let used = self.extents.back().map_or(0, |extent| extent.length);
        match count_within(self.current.length.saturating_sub(used), batches.clone()) {
            0 => count_within(FULL_LENGTH, batches).max(1),
            count => count,
        }
    }

    /// Appends, and seals. The groups before are sealed first, if they have not been. Or the loss of
    /// this one, with its slot of the seal, would look like a power cut while those were being sealed.
    pub fn append_sealed(&mut self, batches: &[impl AsRef<[u8]>]) -> Result<Position> {
        self.seal()?;
        let position = self.append(batches)?;
        self.seal().map(|()| position)
    }

    /// For a log that has been opened again after a failure to append this group, at this position.
    /// Appends it, unless it got there after all.
    pub fn resume(
        &mut self,
        position: Position,
        batches: &[impl AsRef<[u8]>],
        is_sealed: bool,
    ) -> Result<()> {
        match (self.next_position.0.checked_sub(position.0), is_sealed) {
            (Some(0), true) => self.append_sealed(batches).map(drop),
            (Some(0), false) => self.append(batches).map(drop),
            (Some(1), true) => self.seal(),
            (Some(1), false) => Ok(()),
            // Somebody has deleted or replaced the files.
            _ => Err(Error::Stopped),
        }
    }

    /// From now on, damage to any group so far is reported, and never taken for a torn write.
    pub fn seal(&mut self) -> Result<()> {
        let existed = self.seal.exists();
        self.seal.advance(self.next_position).inspect_err(|_| self.has_failed = true)?;
        if self.seal.exists() && !existed {
            self.recycler.request(Request::NoteSeal);
        }
        Ok(())
    }

    /// From now on, [copies of the files](crate::is_copied) can be told, and so can a lost seal. It
    /// is done in the background, and on a full disk it is put off.
    pub fn begin_stamping(&self) {
        self.recycler.request(Request::BeginStamping);
    }

    /// The copies that have been made so far can be told even if they are written over the
    /// originals. It is done in the background, and a failure shows in a later `append`.
    pub fn stamp(&self) {
        self.recycler.request(Request::Stamp(Instant::now()));
    }

    /// Goes on in files that have never held anything, and never uses the present ones again. So nothing
    /// that has been appended so far stays on the disk once it is trimmed. Only appends advance it, and an
    /// earlier renewal must have its new file.
    pub fn begin_renewal(&mut self) {
        self.renewed_from = Some(None);
        self.recycler.request(Request::Renew);
    }

    pub fn renewal(&self) -> Option<Renewal> {
        Some(match self.renewed_from? {
            None => Renewal::AwaitsNewFile,
            Some(first) if self.recycler.oldest_file() < first => Renewal::HasOldFiles,
            Some(_) => Renewal::Done,
        })
    }

    /// The position that the next group will get.
    pub fn next_position(&self) -> Position {
        self.next_position
    }

    /// Lets go of all but the last `batches`. Only whole segments go, and in the background, so
    /// some of the others may still be replayed. A failure shows in a later `append`.
    pub fn trim(&mut self, batches: u64) {
        let mut kept = 0;
        let first_needed = self.extents.iter().rposition(|extent| {
            kept += extent.batches;
            kept >= batches
        });
        if let Some(needless) = first_needed.filter(|&count| count > 0 && !self.has_failed) {
            self.extents.drain(..needless);
            let Extent { segment, first_position, .. } = self.extents[0];
            self.recycler.request(Request::StartAt { segment, position: first_position });
        }
    }

    /// How much a restart would have to read, padding included.
    pub fn bytes(&self) -> u64 {
        self.extents.iter().map(|extent| extent.length).sum()
    }

    /// The size of its files, spare segments included.
    pub fn allocated_bytes(&self) -> u64 {
        self.recycler.allocated_bytes().max(self.bytes())
    }

    fn commit(&mut self, batches: &[impl AsRef<[u8]>]) -> Result<Position> {
        let header = Header::new(self.next_position, batches);
        self.make_room(header.frame_len())?;
        let extent = self.extents.back_mut().expect("the current segment has one");
        self.current.write_frame(extent.length, &header, batches, &mut self.buffer)?;
        self.current.sync()?;
        extent.length += header.frame_len();
        extent.batches += batches.len() as u64;
        self.next_position.0 += 1;

        // Not at once, or every idle node would hold two segments.
        let is_filling = extent.length >= (self.current.length / 4).min(SOON_FULL);
        if is_filling && self.ready.is_empty() && !self.is_preparing {
            self.is_preparing = true;
            let (grown, within) = (extent.length, self.current_since.elapsed());
            self.recycler.request(Request::Prepare { grown, within });
        }
        Ok(header.position)
    }

    /// Moves to the next segment if the frame does not fit this one. If none is ready, the frame
    /// lengthens this one instead of waiting.
    fn make_room(&mut self, frame_len: u64) -> Result<()> {
        match self.recycler.poll()? {
            Some(Prepared::Next(segment)) => {
                self.is_preparing = false;
                self.ready.push_back(segment);
            }
            Some(Prepared::Renewed(segment)) => {
                self.ready.clear();
                self.renewed_from = Some(Some(segment.number));
                self.go_on_in(segment);
            }
            None => {}
        }
        let used = self.extents.back().map_or(0, |extent| extent.length);
        if used > 0
            && used + frame_len > self.current.length
            && let Some(next) = self.ready.pop_front()
        {
            self.go_on_in(next);
        }
        Ok(())
    }

    fn go_on_in(&mut self, next: Segment) {
        self.extents.push_back(Extent::empty(next.number, self.next_position));
        (self.current, self.current_since) = (next, Instant::now());
    }
}
