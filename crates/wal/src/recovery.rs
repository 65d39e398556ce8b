//! Reading the log back, and telling a torn tail from damage.
//!
//! Each segment is read until its frames stop, and the rest of it is searched for headers. Since a
//! frame is written only when all before it are synced, a header with a position beyond the one
//! expected, there or in a later segment, proves that a synced frame was lost.
//!
//! Nothing is written here, so a damaged log stays as it was found. A group is checked whole before
//! any of it is replayed, so memory is bounded by the largest group.

use std::fs::File;
use std::io::{BufReader, ErrorKind, Read};
use std::path::PathBuf;

use rustix::fs::{Advice, fadvise};

use crate::Position;
use crate::directory::Directory;
use crate::error::{Context, Error, Result};
use crate::frame::{self, BLOCK, HEADER, Header, Salt};
use crate::manifest::Manifest;

const READ_SIZE: usize = 256 << 10;

/// The start of a segment that holds whole frames.
#[derive(Clone, Copy)]
pub struct Extent {
    pub segment: u64,
    pub first_position: Position,
    pub length: u64,
    pub batches: u64,
}

struct Reader {
    path: PathBuf,
    salt: Salt,
    file: BufReader<File>,
    length: u64,
    offset: u64,
}

impl Extent {
    pub fn empty(segment: u64, first_position: Position) -> Extent {
        Extent { segment, first_position, length: 0, batches: 0 }
    }
}

/// Returns an extent for each listed segment, and the position after the last group.
pub fn replay(
    directory: &Directory,
    manifest: &Manifest,
    replay: &mut impl FnMut(&[u8]),
) -> Result<(Vec<Extent>, Position)> {
    check_unlisted(directory, manifest)?;
    let mut next = manifest.first_position;
    let read = |segment| {
        read_segment(directory, manifest, segment, next, |_, body| {
            frame::batches(body).for_each(&mut *replay);
            next.0 += 1;
        })
    };
    Ok((manifest.segments().map(read).collect::<Result<_>>()?, next))
}

/// Gives `take` the header and the body of each group, of which the first is to be at `next`.
pub fn read_segment(
    directory: &Directory,
    manifest: &Manifest,
    segment: u64,
    mut next: Position,
    mut take: impl FnMut(&Header, &[u8]),
) -> Result<Extent> {
    let mut reader = Reader::open(directory.segment(segment), manifest.salt(segment))?;
    let listed_length = manifest.lengths[(segment - manifest.segments().start) as usize];
    if reader.length < listed_length {
        let problem = format!("is cut from {listed_length} bytes to {}", reader.length);
        return Err(Error::damaged(&reader.path, problem));
    }
    let (mut extent, mut body) = (Extent::empty(segment, next), Vec::new());
    while let Some((offset, header)) = reader.next_header()? {
        if offset != extent.length || header.position != next {
            let (found, lost) = (header.position.0, next.0);
            let problem = format!("has group {found} at byte {offset}, after bad group {lost}");
            return Err(Error::damaged(&reader.path, problem));
        }
        if reader.read_body(&header, &mut body)? {
            take(&header, &body);
            extent.batches += frame::batches(&body).count() as u64;
            extent.length += header.frame_len();
            next.0 += 1;
        }
    }
    reader.drop_cache();
    Ok(extent)
}

/// A segment beyond the listed ones was still being made, so it cannot hold a frame.
fn check_unlisted(directory: &Directory, manifest: &Manifest) -> Result<()> {
    for segment in directory.segments()? {
        let open = || Reader::open(directory.segment(segment), manifest.salt(segment));
        if segment >= manifest.segments().end && open()?.next_header()?.is_some() {
            return Err(Error::damaged(&directory.manifest(), "is older than the segments"));
        }
    }
    Ok(())
}

impl Reader {
    fn open(path: PathBuf, salt: Salt) -> Result<Reader> {
        let file = match File::open(&path) {
            Err(cause) if cause.kind() == ErrorKind::NotFound => {
                return Err(Error::damaged(&path, "is missing"));
            }
            result => result.context("open", &path)?,
        };
        // The last process may have died between a write and its sync, or after a failed sync that
        // left pages in the cache alone. Replay only what the disk holds.
        file.sync_data().context("sync", &path)?;
        let length = file.metadata().context("examine", &path)?.len();
        let file = BufReader::with_capacity(READ_SIZE, file);
        let reader = Reader { path, salt, file, length, offset: 0 };
        reader.drop_cache();
        Ok(reader)
    }

    /// The next block that starts with a valid header, and its offset.
    fn next_header(&mut self) -> Result<Option<(u64, Header)>> {
        loop {
            let block = self.offset.next_multiple_of(BLOCK as u64);
            if block + HEADER as u64 > self.length {
                return Ok(None);
            }
            self.file.seek_relative((block - self.offset) as i64).context("read", &self.path)?;
            self.offset = block;
            let mut bytes = [0; HEADER];
            self.read(&mut bytes)?;
            if let Some(header) = Header::decode(&bytes, self.salt) {
                return Ok(Some((block, header)));
            }
        }
    }

    /// Reads the body of the header just read, and says whether it is all there and right.
    fn read_body(&mut self, header: &Header, body: &mut Vec<u8>) -> Result<bool> {
        if header.body_len > self.length - self.offset {
            return Ok(false);
        }
        body.resize(header.body_len as usize, 0);
        self.read(body)?;
        Ok(header.matches(body))
    }

    fn read(&mut self, bytes: &mut [u8]) -> Result<()> {
        self.offset += bytes.len() as u64;
        self.file.read_exact(bytes).context("read", &self.path)
    }

    /// Only advice, so a refusal is no error.
    fn drop_cache(&self) {
        _ = fadvise(self.file.get_ref(), 0, None, Advice::DontNeed);
    }
}
