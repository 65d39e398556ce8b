//! The seal: a file that says how many groups are known to have been synced.
//!
//! Nothing follows the last group, so damage to it looks like a torn write. Where there is no other
//! copy to make up for that, the log is sealed before a group counts, at the price of a second sync.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use crate::Position;
use crate::directory::Directory;
use crate::error::{Context, Error, Result};
use crate::frame::{Header, Salt};
use crate::manifest::Manifest;

/// Holds the header of an empty frame, whose position is the one after the sealed groups.
pub struct Seal {
    path: PathBuf,
    salt: Salt,
    file: Option<File>,
}

impl Seal {
    /// Fails if the log, which goes up to `end`, has lost a sealed group.
    pub fn check(
        directory: &Directory,
        manifest: &Manifest,
        end: Position,
        is_torn: bool,
    ) -> Result<Seal> {
        // No segment has this number.
        let (path, salt) = (directory.seal(), manifest.salt(0));
        let bytes = match fs::read(&path) {
            Err(cause) if cause.kind() == ErrorKind::NotFound => Vec::new(),
            result => result.context("read", &path)?,
        };
        match bytes.first_chunk().and_then(|bytes| Header::decode(bytes, salt)) {
            Some(Header { position, .. }) if position > end => {
                let (sealed, found) = (position.0, end.0);
                let problem =
                    format!("says that {sealed} groups were synced, but {found} are whole");
                Err(Error::damaged(&path, problem))
            }
            // The seal and a group are never written at once, so a power cut tears only one.
            None if !bytes.is_empty() && is_torn => {
                Err(Error::damaged(&path, "is not valid, and nor is the last group"))
            }
            None if !bytes.is_empty() => {
                let mut seal = Seal { path, salt, file: None };
                seal.advance(end).map(|()| seal)
            }
            _ => Ok(Seal { path, salt, file: None }),
        }
    }

    pub fn advance(&mut self, end: Position) -> Result<()> {
        let file = match &self.file {
            Some(file) => file,
            None => self.file.insert(self.create().context("create", &self.path)?),
        };
        let header = Header::new(end, &[[0; 0]; 0]).encode(self.salt);
        file.write_all_at(&header, 0).context("write", &self.path)?;
        file.sync_data().context("sync", &self.path)
    }

    fn create(&self) -> std::io::Result<File> {
        let file = File::options().write(true).create(true).truncate(false).open(&self.path)?;
        File::open(self.path.parent().expect("it is in the log's directory"))?.sync_all()?;
        Ok(file)
    }
}
