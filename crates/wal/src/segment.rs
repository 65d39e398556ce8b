//! Writing to a segment file, in whole blocks and past the page cache.
//!
//! The log is read only at a restart, so caching it would spend memory and time for nothing.

use std::fs::File;
use std::io::ErrorKind;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::PathBuf;

use crate::error::{Context, Result};
use crate::frame::{self, BLOCK, Header, Salt};

/// A longer frame takes several writes, and still one sync.
const MAX_WRITE: usize = 4 << 20;

/// How writes reach the disk. Either way they count only once they are synced.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Route {
    /// Past the page cache, if the file system allows.
    Direct,
    PageCache,
}

pub struct Segment {
    pub number: u64,
    /// How much of the file can be overwritten without changing its metadata.
    pub length: u64,
    salt: Salt,
    path: PathBuf,
    file: File,
}

/// Memory that is aligned as direct I/O demands. It grows on demand, so an idle node has little.
#[derive(Default)]
pub struct Buffer(Vec<u8>);

impl Segment {
    /// Creates the file if need be.
    pub fn open(path: PathBuf, number: u64, salt: Salt, route: Route) -> Result<Segment> {
        let open = |flags| File::options().write(true).create(true).custom_flags(flags).open(&path);
        let file = match open(if route == Route::Direct { libc::O_DIRECT } else { 0 }) {
            // This file system has no direct I/O.
            Err(cause) if cause.kind() == ErrorKind::InvalidInput => open(0),
            result => result,
        };
        let file = file.context("open", &path)?;
        let length = file.metadata().context("examine", &path)?.len();
        Ok(Segment { number, length, salt, path, file })
    }

    /// It may run past the end of the file, which is only slower.
    pub fn write_frame(
        &self,
        mut offset: u64,
        header: &Header,
        batches: &[impl AsRef<[u8]>],
        buffer: &mut Buffer,
    ) -> Result<()> {
        let buffer = buffer.aligned(header.frame_len().min(MAX_WRITE as u64) as usize);
        let mut filled = 0;
        let mut add = |mut bytes: &[u8]| -> Result<()> {
            while !bytes.is_empty() {
                if filled == buffer.len() {
                    self.write(offset, buffer)?;
                    (offset, filled) = (offset + buffer.len() as u64, 0);
                }
                let (now, later) = bytes.split_at(bytes.len().min(buffer.len() - filled));
                buffer[filled..][..now.len()].copy_from_slice(now);
                (filled, bytes) = (filled + now.len(), later);
            }
            Ok(())
        };
        add(&header.encode(self.salt))?;
        for batch in batches.iter().map(AsRef::as_ref) {
            add(&frame::length_of(batch))?;
            add(batch)?;
        }
        let padded = &mut buffer[..filled.next_multiple_of(BLOCK)];
        padded[filled..].fill(0);
        self.write(offset, padded)
    }

    /// Writes zeros over whole blocks and syncs them.
    pub fn zero(&mut self, start: u64, length: u64) -> Result<()> {
        self.write(start, Buffer::default().aligned(length as usize))?;
        self.sync()?;
        self.length = self.length.max(start + length);
        Ok(())
    }

    fn write(&self, offset: u64, blocks: &[u8]) -> Result<()> {
        self.file.write_all_at(blocks, offset).context("write", &self.path)
    }

    pub fn sync(&self) -> Result<()> {
        self.file.sync_data().context("sync", &self.path)
    }
}

impl Buffer {
    fn aligned(&mut self, length: usize) -> &mut [u8] {
        if self.0.len() < length + BLOCK {
            self.0 = vec![0; length.next_power_of_two() + BLOCK];
        }
        let start = self.0.as_ptr().addr().wrapping_neg() % BLOCK;
        &mut self.0[start..start + length]
    }
}
