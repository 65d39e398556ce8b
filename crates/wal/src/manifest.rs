//! The manifest: which segments make up the log.
//!
//! A segment is listed before its first frame is written, and unlisted before it is recycled. So a
//! listed segment that is missing or short is damage, be it the first, the last or one between.
//!
//! In every format, the file is a magic string, the format's number, a body, and a checksum of all
//! three. That tells another version's log from a damaged one.
//!
//! The body may end with a **stamp**, which tells the very files from copies of them, and
//! with a mark that the log has a seal.

use std::fs::{self, File};
use std::io::{ErrorKind, Read, Write};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::Position;
use crate::directory::{Directory, MANIFEST};
use crate::error::{Context, Error, Result};
use crate::frame::Salt;
use crate::stamp::{self, Stamp};

const MAGIC: &[u8] = b"Shardline log\n";
/// Of the manifest and the frames alike. No release reads another, so what is inside the frames
/// changes by the cluster version instead.
const FORMAT: u32 = 4;
/// One byte, so the length tells it from a stamp. Since cluster version 3.
const SEAL_MARK: u8 = 1;
/// Enough to list a log of many terabytes.
const MAX_BYTES: u64 = 16 << 20;

#[derive(Deserialize, Serialize)]
pub struct Manifest {
    /// Random, so that no other log's frames pass for this one's.
    identity: u64,
    first_segment: u64,
    /// Of the first group in the first segment.
    pub first_position: Position,
    /// How long each segment was when it was listed. It may have grown since.
    pub lengths: Vec<u64>,
    /// The recorded stamp and the files' own, as it was opened.
    #[serde(skip)]
    stamps: [Option<Stamp>; 2],
    /// Whether it is saved with a stamp.
    #[serde(skip)]
    is_stamped: bool,
    /// Whether the seal must be there. It is saved only once stamping has begun.
    #[serde(skip)]
    pub has_seal: bool,
}

/// Whether the log's files are known to be copies, which may be old. Opening the log makes them the
/// originals. Files that are overwritten in place, and given their old times, go unnoticed unless
/// the log has been [stamped](crate::Log::stamp) since the copy was made.
pub fn is_copied(directory: &Path) -> bool {
    let read = || Manifest::read(&Directory::lock(directory)?);
    matches!(read(), Ok(Some(manifest)) if manifest.is_copied())
}

/// The lengths of the segments that opening the log would read, or 0 if there is no log.
pub fn listed_bytes(directory: &Path) -> u64 {
    let body = read_body(directory).ok().flatten().unwrap_or_default();
    postcard::from_bytes(&body).map_or(0, |it: Manifest| it.lengths.iter().sum())
}

/// Fails if the directory holds a log of another format. It takes no lock and writes nothing, and
/// leaves any other problem to [`Log::open`](crate::Log::open).
pub fn check_format(directory: &Path) -> Result<()> {
    match read_body(directory) {
        Err(error @ Error::Version { .. }) => Err(error),
        _ => Ok(()),
    }
}

fn read_body(directory: &Path) -> Result<Option<Vec<u8>>> {
    let (path, mut bytes) = (directory.join(MANIFEST), Vec::new());
    match File::open(&path).and_then(|file| file.take(MAX_BYTES).read_to_end(&mut bytes)) {
        Err(cause) if cause.kind() == ErrorKind::NotFound => return Ok(None),
        result => result.context("read", &path)?,
    };
    let (found, body) = unwrap(&bytes).ok_or_else(|| unreadable(&path))?;
    if found != FORMAT {
        return Err(Error::Version { directory: directory.to_owned(), found, supported: FORMAT });
    }
    Ok(Some(body.to_vec()))
}

fn unreadable(path: &Path) -> Error {
    Error::damaged(path, "is not a valid manifest")
}

impl Manifest {
    /// Reads the manifest, or writes the first one if the directory holds no log.
    pub fn open(directory: &Directory) -> Result<Manifest> {
        Manifest::read(directory)?.map_or_else(|| Manifest::create(directory), Ok)
    }

    pub fn read(directory: &Directory) -> Result<Option<Manifest>> {
        let path = directory.manifest();
        let Some(body) = read_body(directory.path())? else { return Ok(None) };
        // The last process may have died between replacing the manifest and syncing its name.
        directory.sync()?;
        let (mut manifest, rest): (Manifest, _) =
            postcard::take_from_bytes(&body).map_err(|_| unreadable(&path))?;
        let (recorded, mark) = rest.as_chunks();
        let recorded = recorded.first().copied();
        let own = stamp::to_compare_with(recorded, &manifest.files(directory, &path));
        manifest.stamps = [recorded, own];
        manifest.has_seal = mark == [SEAL_MARK];
        manifest.is_stamped = !rest.is_empty();
        Ok(Some(manifest))
    }

    /// Those that the stamp covers.
    fn files(&self, directory: &Directory, own: &Path) -> Vec<PathBuf> {
        self.segments().map(|it| directory.segment(it)).chain([own.to_owned()]).collect()
    }

    pub fn is_copied(&self) -> bool {
        matches!(self.stamps, [Some(then), Some(now)] if then != now)
    }

    /// Until it is saved again, the segments may be shortened or replaced.
    pub fn save_without_details(&mut self, directory: &Directory) -> Result<()> {
        self.lengths.fill(0);
        Manifest { lengths: self.lengths.clone(), is_stamped: false, ..*self }.save(directory)
    }

    /// Makes these files the originals, if they are not.
    pub fn adopt_files(&self, directory: &Directory) -> Result<()> {
        let [then, now] = self.stamps;
        if self.is_stamped && then != now { self.save(directory) } else { Ok(()) }
    }

    /// The new file has a new birth, which no earlier manifest that is written over it will match.
    pub fn stamp_anew(&mut self, directory: &Directory) -> Result<()> {
        self.is_stamped = true;
        self.save(directory)
    }

    /// The seal must be on the disk already.
    pub fn note_seal(&mut self, directory: &Directory) -> Result<()> {
        self.has_seal = true;
        if self.is_stamped { self.save(directory) } else { Ok(()) }
    }

    /// Replaces the file in one step.
    pub fn save(&self, directory: &Directory) -> Result<()> {
        let path = directory.manifest();
        let draft = path.with_extension("new");
        let mut file = File::create(&draft).context("create", &draft)?;
        // Writing changes the time that the stamp covers, so that is set back, where it can be.
        let own = file.metadata().context("examine", &draft)?;
        let set_back = |file: &File| file.set_modified(own.modified()?);
        let can_stamp = self.is_stamped && set_back(&file).is_ok();
        let stamp = can_stamp.then(|| stamp::of(&self.files(directory, &draft))).flatten();

        let body = postcard::to_stdvec(self).expect("plain numbers");
        let mut bytes = [MAGIC, &FORMAT.to_le_bytes(), &body].concat();
        bytes.extend(stamp.iter().flatten());
        bytes.extend((self.is_stamped && self.has_seal).then_some(SEAL_MARK));
        bytes.extend(crc_fast::crc32_iscsi(&bytes).to_le_bytes());
        file.write_all(&bytes).context("write", &draft)?;
        if stamp.is_some() {
            set_back(&file).context("write", &draft)?;
        }
        file.sync_all().context("sync", &draft)?;
        fs::rename(&draft, &path).context("replace", &path)?;
        directory.sync()
    }

    /// The numbers of the listed segments.
    pub fn segments(&self) -> std::ops::Range<u64> {
        self.first_segment..self.first_segment + self.lengths.len() as u64
    }

    pub fn salt(&self, segment: u64) -> Salt {
        Salt(self.identity.wrapping_add(segment))
    }

    /// Makes `segment`, whose first group is at `position`, the first.
    pub fn start_at(&mut self, segment: u64, position: Position) {
        self.lengths.drain(..(segment - self.first_segment) as usize);
        (self.first_segment, self.first_position) = (segment, position);
    }

    fn create(directory: &Directory) -> Result<Manifest> {
        let path = directory.manifest();
        if !directory.segments()?.is_empty() {
            return Err(Error::damaged(&path, "is missing"));
        }
        let identity = getrandom::u64().map_err(std::io::Error::from).context("create", &path)?;
        let manifest = Manifest {
            identity,
            first_segment: 1,
            first_position: Position(0),
            lengths: vec![],
            stamps: [None; 2],
            is_stamped: false,
            has_seal: false,
        };
        manifest.save(directory)?;
        Ok(manifest)
    }
}

/// The format's number and the body, if the checksum is right.
fn unwrap(bytes: &[u8]) -> Option<(u32, &[u8])> {
    let (covered, checksum) = bytes.split_last_chunk()?;
    let (format, body) = covered.strip_prefix(MAGIC)?.split_first_chunk()?;
    (crc_fast::crc32_iscsi(covered) == u32::from_le_bytes(*checksum))
        .then(|| (u32::from_le_bytes(*format), body))
}
