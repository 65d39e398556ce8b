//! The node's log as it lies on the disk. With `--key-file`, each write is encrypted by itself.
//!
//! ```text
//! cluster version (2 bytes), ENCRYPTED, the entries as a message of `shardline_keys`
//! ```
//!
//! The log's checksums cover the ciphertext, so damage is told from a missing key. The version stays in the
//! clear, so an older release refuses the log and does not take it for a damaged one.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use shardline_keys::{Decryptor, Encryptor, KeyId, Keyring, OVERHEAD_BYTES, Unreadable};
use shardline_replication::{ClusterVersion, Replay};
use shardline_wal::{self as wal, Position, Route};

/// Since cluster version 6. It stands where the first entry's variant would, and no variant has this position.
const ENCRYPTED: u8 = 0x7f;
const HEAD_BYTES: usize = size_of::<ClusterVersion>() + 1;
/// A group with checkpoints in it is smaller than this, unless somebody writes in bulk.
const KEPT_BYTES: usize = 4 << 20;

/// How this node stores any log.
#[derive(Clone)]
pub struct Storage {
    route: Route,
    key_file: Option<PathBuf>,
    keys: Arc<Mutex<Option<Keyring>>>,
}

/// Turns writes into what is stored, and back.
pub struct Codec {
    encryptor: Option<Encryptor>,
    decryptor: Decryptor,
    plain: Vec<u8>,
    /// Reused for each group, since every commit would wait for a fresh buffer's page faults.
    stored: Vec<u8>,
}

pub struct Log {
    pub files: wal::Log,
    storage: Storage,
    codec: Codec,
}

impl Storage {
    pub fn new(route: Route, key_file: Option<PathBuf>) -> Result<Storage> {
        let keys = key_file.as_deref().map(Keyring::read).transpose()?;
        Ok(Storage { route, key_file, keys: Arc::new(keys.into()) })
    }

    /// The key file may have been spoiled since it was read.
    pub fn check_key_file(&self) -> Result<()> {
        self.read_keys().map(drop)
    }

    fn read_keys(&self) -> Result<Option<Keyring>> {
        let (Some(path), Some(used)) = (&self.key_file, self.key()) else { return Ok(None) };
        let keys = Keyring::read(path)?;
        ensure!(
            keys.iter().any(|it| it.id() == used),
            "{} no longer lists the key {used}, which the log needs until it has been rewritten",
            path.display()
        );
        Ok(Some(keys))
    }

    pub fn key(&self) -> Option<KeyId> {
        Some(self.keys.lock().as_ref()?.first().id())
    }

    pub fn codec(&self) -> Codec {
        let keys = self.keys.lock();
        let encryptor = keys.as_ref().map(|it| Encryptor::new(it.first()));
        Codec {
            encryptor,
            decryptor: Decryptor::new(keys.as_ref()),
            plain: Vec::new(),
            stored: Vec::new(),
        }
    }

    /// Opens a log whose writes are not wanted.
    pub fn open(&self, directory: &Path) -> Result<Log, wal::Error> {
        Ok(self.adopt(wal::Log::open(directory, self.route, |_| {})?))
    }

    /// Gives `replay` each write in order. The outer error is for one that the keys do not open. It comes
    /// before any damage, since such a log must not be set aside.
    pub fn replay(
        &self,
        directory: &Path,
        mut replay: impl FnMut(&[u8]),
    ) -> Result<Result<Log, wal::Error>> {
        let (mut codec, mut read) = (self.codec(), Ok(()));
        let files = wal::Log::open(directory, self.route, |stored| {
            if read.is_ok() {
                read = codec.decode(stored).map(&mut replay);
            }
        });
        read.with_context(|| format!("cannot read the log in {}", directory.display()))?;
        Ok(files.map(|it| self.adopt(it)))
    }

    fn adopt(&self, files: wal::Log) -> Log {
        Log { files, storage: self.clone(), codec: self.codec() }
    }
}

impl Codec {
    pub fn decode<'a>(&'a mut self, stored: &'a [u8]) -> Result<&'a [u8], Unreadable> {
        let Some(([version @ .., ENCRYPTED], message)) = stored.split_first_chunk::<HEAD_BYTES>()
        else {
            return Ok(stored);
        };
        self.plain.clear();
        self.plain.extend(version);
        self.decryptor.decrypt(version, message, &mut self.plain)?;
        Ok(&self.plain)
    }

    /// None if the write is stored as it is: it has no entries, or the previous release must be able to read it.
    pub fn encode(&mut self, write: &[u8]) -> Option<Vec<u8>> {
        let mut stored = Vec::new();
        self.encode_onto(write, &mut stored).map(|_| stored)
    }

    /// Says where in `stored` it has put the write.
    fn encode_onto(&mut self, write: &[u8], stored: &mut Vec<u8>) -> Option<Range<usize>> {
        let encryptor = self.encryptor.as_mut()?;
        let (version, entries) = write.split_at_checked(size_of::<ClusterVersion>())?;
        if entries.is_empty() || Replay::version_of(write) < Some(ClusterVersion::RELEASE_0_6) {
            return None;
        }
        let start = stored.len();
        stored.reserve(HEAD_BYTES + OVERHEAD_BYTES + entries.len());
        stored.extend(version);
        stored.push(ENCRYPTED);
        encryptor.encrypt(version, entries, stored);
        Some(start..stored.len())
    }

    fn with_stored<T>(
        &mut self,
        writes: &[impl AsRef<[u8]>],
        store: impl FnOnce(&[&[u8]]) -> T,
    ) -> T {
        let writes = writes.iter().map(AsRef::as_ref);
        let mut stored = std::mem::take(&mut self.stored);
        let places = Vec::from_iter(writes.clone().map(|it| self.encode_onto(it, &mut stored)));
        let all = writes.zip(places).map(|(write, place)| place.map_or(write, |at| &stored[at]));
        let output = store(&Vec::from_iter(all));
        stored.clear();
        stored.shrink_to(KEPT_BYTES);
        self.stored = stored;
        output
    }
}

impl Log {
    pub fn key(&self) -> Option<KeyId> {
        self.storage.key()
    }

    /// Later writes are encrypted with the key that the file now lists first.
    pub fn read_keys_again(&mut self) -> Result<()> {
        let Some(keys) = self.storage.read_keys()? else { return Ok(()) };
        *self.storage.keys.lock() = Some(keys);
        self.codec = self.storage.codec();
        Ok(())
    }
}

/// Each is the [`wal::Log`]'s method of that name, for writes that are not yet encrypted.
impl Log {
    pub fn append(&mut self, writes: &[impl AsRef<[u8]>]) -> Result<Position, wal::Error> {
        self.codec.with_stored(writes, |stored| self.files.append(stored))
    }

    pub fn append_sealed(&mut self, writes: &[impl AsRef<[u8]>]) -> Result<Position, wal::Error> {
        self.codec.with_stored(writes, |stored| self.files.append_sealed(stored))
    }

    pub fn resume(
        &mut self,
        position: Position,
        writes: &[impl AsRef<[u8]>],
        is_sealed: bool,
    ) -> Result<(), wal::Error> {
        self.codec.with_stored(writes, |stored| self.files.resume(position, stored, is_sealed))
    }

    pub fn group_size(&self, writes: impl Iterator<Item = usize> + Clone) -> usize {
        let overhead = self.codec.encryptor.as_ref().map_or(0, |_| 1 + OVERHEAD_BYTES);
        self.files.group_size(writes.map(|bytes| bytes + overhead))
    }
}
