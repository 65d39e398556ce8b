//! The seal: a file that says how many groups are known to have been synced.
//!
//! Nothing follows the last group, so damage to it looks like a torn write. Where there is no other
//! copy to make up for that, the log is sealed before a group counts, at the price of a second sync.
//!
//! The file has two **slots**, in blocks of their own, which are written in turn. So a power cut
//! tears at most one, and only when the log has got further than the other says.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use crate::Position;
use crate::directory::Directory;
use crate::error::{Context, Error, Result};
use crate::frame::{BLOCK, HEADER, Header, Salt};
use crate::manifest::Manifest;

/// A slot holds the header of an empty frame, whose position is the one after the sealed groups.
pub struct Seal {
    path: PathBuf,
    salt: Salt,
    /// Once it has both slots.
    file: Option<File>,
    sealed: Position,
    /// The one that does not hold `sealed`.
    next_slot: usize,
}

impl Seal {
    /// Fails if the log, which goes up to `end`, has lost a sealed group.
    pub fn check(directory: &Directory, manifest: &Manifest, end: Position) -> Result<Seal> {
        // No segment has this number.
        let (path, salt) = (directory.seal(), manifest.salt(0));
        let mut seal = Seal { path, salt, file: None, sealed: Position(0), next_slot: 0 };
        let waiver = directory.waiver();
        if waiver.exists() {
            seal.file = Some(seal.create(end).context("create", &seal.path)?);
            seal.sealed = end;
            // It holds for one start.
            fs::remove_file(&waiver).context("delete", &waiver)?;
            return directory.sync().map(|()| seal);
        }
        let path = &seal.path;
        let bytes = match fs::read(path) {
            Err(cause) if cause.kind() == ErrorKind::NotFound => {
                let is_lost = manifest.has_seal;
                return if is_lost { Err(Error::damaged(path, "is missing")) } else { Ok(seal) };
            }
            result => result.context("read", path)?,
        };
        let slot = |index: usize| bytes.get(index * BLOCK..)?.first_chunk();
        let slots = [0, 1].map(|index| Some(Header::decode(slot(index)?, salt)?.position));
        let Some(sealed) = slots[0].max(slots[1]) else {
            // Release 0.2 leaves the seal behind when it sets a log aside.
            let is_foreign = !manifest.has_seal
                && [0, 1].into_iter().filter_map(slot).any(Header::is_of_any_log);
            return if is_foreign { Ok(seal) } else { Err(Error::damaged(path, "is not valid")) };
        };
        if sealed > end {
            let (sealed, found) = (sealed.0, end.0);
            let problem = format!("says that {sealed} groups were synced, but {found} are whole");
            return Err(Error::damaged(path, problem));
        }
        // Earlier builds wrote one slot.
        if bytes.len() == HEADER {
            return Ok(seal);
        }
        // A slot is written only when the log has got further than the other says.
        let has_bad_slot = slots.contains(&None);
        if has_bad_slot && sealed == end {
            return Err(Error::damaged(
                path,
                "is partly invalid, and the log may have been longer",
            ));
        }
        let file = File::options().write(true).open(path).context("open", path)?;
        // The last process may have died before a sync.
        file.sync_data().context("sync", path)?;
        (seal.file, seal.sealed) = (Some(file), sealed);
        seal.next_slot = usize::from(slots[0] > slots[1]);
        if has_bad_slot {
            seal.advance(end)?;
        }
        Ok(seal)
    }

    pub fn exists(&self) -> bool {
        self.file.is_some()
    }

    pub fn advance(&mut self, end: Position) -> Result<()> {
        if end == self.sealed {
            return Ok(());
        }
        if let Some(file) = &self.file {
            let offset = (self.next_slot * BLOCK) as u64;
            file.write_all_at(&self.slot(end), offset).context("write", &self.path)?;
            file.sync_data().context("sync", &self.path)?;
            self.next_slot ^= 1;
        } else {
            self.file = Some(self.create(end).context("create", &self.path)?);
        }
        self.sealed = end;
        Ok(())
    }

    fn slot(&self, end: Position) -> [u8; HEADER] {
        Header::new(end, &[[0; 0]; 0]).encode(self.salt)
    }

    /// In one step, so that no crash leaves a seal without a valid slot.
    fn create(&self, end: Position) -> std::io::Result<File> {
        let draft = self.path.with_extension("new");
        let mut file = File::create(&draft)?;
        let slots = [&self.slot(Position(0))[..], &[0; BLOCK - HEADER], &self.slot(end)];
        file.write_all(&slots.concat())?;
        file.sync_all()?;
        fs::rename(&draft, &self.path)?;
        File::open(self.path.parent().expect("it is in the log's directory"))?.sync_all()?;
        Ok(file)
    }
}
