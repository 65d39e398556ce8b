//! A node's data directory: `log/` has all the data, `name` says whose it is, `place` where
//! it was last used, and `pid` who has it.
//!
//! A running node holds a lock on `pid`. The lock, not the number, tells whether it runs: the number
//! may be stale, reused, a zombie's, or put back from an old copy.

use std::fs::{self, DirBuilder, File};
use std::io::Write;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, Result, bail};
use rustix::fs::{FlockOperation, fcntl_lock};
use rustix::io::{Errno, FdFlags, fcntl_setfd};
use rustix::process::{Flock, FlockType, Pid, fcntl_getlk};
use shardline_replication::NodeId;

use super::row_files::BEFORE_RESTORE;

pub const LOG: &str = "log";
/// A restored log, which is to take the place of that one.
pub const NEXT_LOG: &str = "log-next";
/// If a standby's node has made this directory, the replaced log goes in there.
pub const LEAVING: &str = "standby-leaving";

/// A directory that this process alone may use.
pub struct Directory {
    path: PathBuf,
    /// Closing any descriptor of this file would drop the lock, so the node opens it only once.
    _pid: File,
}

impl Directory {
    pub fn claim(path: &Path, storage: &super::Storage) -> Result<Directory> {
        Directory::check_format(path)?;
        let open = || {
            // It holds every row, and what is kept of the passwords.
            let path = std::path::absolute(path)?;
            let created = path.ancestors().take_while(|directory| !directory.exists()).count();
            DirBuilder::new().recursive(true).mode(0o700).create(&path)?;
            // Or a power cut could take the new directory away, with all that was synced in it.
            for parent in path.ancestors().skip(1).take(created) {
                File::open(parent)?.sync_all()?;
            }
            File::options().write(true).create(true).truncate(false).open(path.join("pid"))
        };
        let mut pid = open().with_context(|| format!("could not use {}", path.display()))?;
        // A node that was just killed takes a moment to let go.
        let give_up = Instant::now() + Duration::from_secs(5);
        while let Err(error) = fcntl_lock(&pid, FlockOperation::NonBlockingLockExclusive) {
            if !matches!(error, Errno::AGAIN | Errno::ACCESS) {
                return Err(error).with_context(|| format!("could not lock {}", path.display()));
            } else if Instant::now() > give_up {
                bail!("another node is running in {}", path.display());
            }
            std::thread::sleep(Duration::from_millis(20));
        }
        // The lock must outlast the `exec` of a node that restarts itself, or `cluster stop` would miss it.
        fcntl_setfd(&pid, FdFlags::empty())?;
        super::full_disk::make_room_to_start(&path.join(LOG), storage);
        pid.set_len(0)?;
        pid.write_all(format!("{}\n", std::process::id()).as_bytes())
            .with_context(|| format!("could not write to {}", path.display()))?;
        Ok(Directory { path: path.to_owned(), _pid: pid })
    }

    /// Comes before any write, so that the release which can read the log finds all as it left it.
    pub fn check_format(path: &Path) -> Result<()> {
        Ok(shardline_wal::check_format(&path.join(LOG))?)
    }

    /// The process that runs in a directory, if any does.
    pub fn holder(path: &Path) -> Option<Pid> {
        let pid = File::open(path.join("pid")).ok()?;
        fcntl_getlk(&pid, &Flock::from(FlockType::WriteLock)).ok()??.pid
    }

    pub fn log(&self) -> PathBuf {
        self.path.join(LOG)
    }

    pub fn archive_spool(&self) -> PathBuf {
        self.path.join("archive-spool")
    }

    /// The log that it replaces is kept. Each step can be repeated after a crash.
    pub fn take_up_restored_log(&self, address: &str) -> Result<()> {
        let (next, place) = (self.path.join(NEXT_LOG), self.path.join("place"));
        if !next.exists() {
            return Ok(());
        }
        // Or the new log could be taken for an old copy that has been put back.
        if place.exists() {
            fs::remove_file(place)?;
        }
        if self.log().exists() {
            let kept =
                Some(self.path.join(LEAVING)).filter(|it| it.exists()).map(|it| it.join(LOG));
            let names = (1..).map(|it| self.path.join(format!("{BEFORE_RESTORE}{it}")));
            let mut names = kept.into_iter().chain(names);
            rename_durably(&self.log(), &names.find(|it| !it.exists()).expect("they never end"))?;
        }
        rename_durably(&next, &self.log())?;
        self.record_place(address)
    }

    /// Whose data this is. The id beside the name is its checksum, so that a damaged file reads as
    /// none rather than as another node's.
    pub fn name(&self) -> Option<String> {
        let text = fs::read_to_string(self.path.join("name")).ok()?;
        let (name, id) = text.strip_suffix('\n')?.rsplit_once('\n')?;
        (NodeId::named(name).to_string() == id).then(|| name.to_owned())
    }

    /// What a copy of the files changes: the log's path or inode. A clone of the whole disk keeps
    /// those, but runs on another host at another address.
    fn place(&self, address: &str) -> std::io::Result<[String; 3]> {
        let path = self.log().canonicalize()?;
        let log = fs::metadata(&path)?;
        let born = log.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
        let files = format!("{path:?} {} {}", log.ino(), born.unwrap_or_default().as_nanos());
        Ok([files, format!("{:?}", rustix::system::uname().nodename()), address.to_owned()])
    }

    /// Whether the log was last used somewhere else, or has come without the record of its place.
    pub fn is_copy(&self, address: &str) -> bool {
        let recorded = fs::read_to_string(self.path.join("place")).unwrap_or_default();
        match (&Vec::from_iter(recorded.lines())[..], self.place(address)) {
            (&[files, host, address], Ok(now)) => {
                files.rsplitn(3, ' ').last() != now[0].rsplitn(3, ' ').last()
                    || are_other_files(files, &now[0])
                    || host != now[1] && address != now[2]
            }
            _ => true,
        }
    }

    /// Whether the log's files are copies, which may be old, and not the very files under a new name.
    pub fn is_put_back(&self, address: &str) -> bool {
        let recorded = fs::read_to_string(self.path.join("place")).unwrap_or_default();
        match (&Vec::from_iter(recorded.lines())[..], self.place(address)) {
            (&[files, _, _], Ok(now)) => are_other_files(files, &now[0]),
            _ => false,
        }
    }

    /// Copies may also be put into the directory that `place` names. The log forgets that as it is
    /// opened, so `place` is made to name other files, unless the operator has deleted it.
    pub fn note_copied_files(&self) -> Result<()> {
        // A log that has come without `name` too was copied by itself, and nobody has vouched for it.
        let is_vouched_for = !self.path.join("place").exists() && self.path.join("name").exists();
        if !is_vouched_for && shardline_wal::is_copied(&self.log()) {
            self.write_place(["replaced 0 1", "", ""].map(String::from))?;
        }
        Ok(())
    }

    pub fn record_place(&self, address: &str) -> Result<()> {
        self.write_place(self.place(address)?)
    }

    fn write_place(&self, place: [String; 3]) -> Result<()> {
        let (path, place) = (self.path.join("place"), place.join("\n") + "\n");
        if fs::read(&path).is_ok_and(|recorded| recorded == place.as_bytes()) {
            return Ok(());
        }
        write_durably(&path, place.as_bytes())
    }

    pub fn set_name(&self, name: &str) -> Result<()> {
        match self.name() {
            Some(old) if old == name => Ok(()),
            Some(old) => bail!("{} holds the data of node {old}, not {name}", self.path.display()),
            None => {
                let mut file = File::create(self.path.join("name"))?;
                file.write_all(format!("{name}\n{}\n", NodeId::named(name)).as_bytes())?;
                file.sync_all()?;
                Ok(File::open(&self.path)?.sync_all()?)
            }
        }
    }
}

pub fn write_durably(path: &Path, bytes: &[u8]) -> Result<()> {
    let draft = path.with_extension("new");
    let mut file = File::create(&draft)?;
    file.write_all(bytes)?;
    file.sync_all()?;
    rename_durably(&draft, path)
}

/// Within one directory.
pub fn rename_durably(from: &Path, to: &Path) -> Result<()> {
    fs::rename(from, to).with_context(|| format!("could not rename {}", from.display()))?;
    Ok(File::open(to.with_file_name("."))?.sync_all()?)
}

/// Each ends with an inode and a time of birth, or 0. Some file systems number their inodes anew at
/// each mount, and some kernels do not tell the time.
fn are_other_files(recorded: &str, now: &str) -> bool {
    let (mut recorded, mut now) = (recorded.rsplit(' '), now.rsplit(' '));
    match (recorded.next(), now.next()) {
        (Some("0"), _) | (_, Some("0")) => recorded.next() != now.next(),
        (then, now) => then != now,
    }
}
