//! Keeps the files of cold rows on both replicas, and deletes those that can never be needed again.
//!
//! The log names files, but does not carry them. Only a primary builds one, and everyone else copies it.
//! A replica is *complete* once it has the rows in memory and the log, so epochs and recovery know nothing
//! of files. An epoch is **stocked** once both its replicas also have every file.
//!
//! **Invariant: a file that any future log may name is on two disks,** unless one was lost since the last
//! stocked epoch. Three rules keep it, and `simulator/tests/files.rs` checks them in every order of events.
//!
//! 1. A job finishes only while the current backup has fsynced its files ([`crate::replica::stocking`]).
//! 2. A replica deletes a file that its log neither names nor has an open job for. That log must reach into
//!    the current epoch, and be committed and fsynced up to the point where it was judged ([`stock`]).
//! 3. A node without a replica deletes its files once the latest epoch that it knows of is stocked.
//!
//! No file is deleted while anything on the node holds a run that names it, such as a snapshot.
//!
//! A file that is missing or damaged is fetched from any node that has it, or else from the archive ([`fetch`]).
//! That one path fills a new backup, repairs damage, and serves the reads of a primary that is not yet stocked ([`requests`]).
//! One that nobody can supply is [`lost`].
//! All this state is soft. After a restart it is rebuilt from the log and a listing of the disk.

pub(crate) mod archived;
pub(crate) mod fetch;
mod io;
pub(crate) mod lost;
pub(crate) mod requests;
pub(crate) mod room;
pub(crate) mod spill;
pub(crate) mod stock;

use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use shardline_store::FileId;

pub use io::{FileDone, FileWork, Inventory, MemoryFiles, Recalled};
use lost::Finding;
pub use requests::WorkId;

use crate::control::Control;
use crate::message::Topic;
use crate::shard::Local;
use crate::{EpochNumber, Lsn, NodeId, PartitionId, Peer};

/// Since cluster version 6. A message about one partition's files. Any may be lost, since all are repeated.
#[derive(Debug, Deserialize, Serialize)]
pub(crate) enum FileTopic {
    FromPrimary(Notice),
    ToPrimary(Holding),
    Want {
        file: FileId,
        bytes: Range<u64>,
    },
    Part {
        file: FileId,
        at: u64,
        bytes: Opaque,
        bytes_per_second: u64,
    },
    NoFile(FileId),
    /// To the node that a file came from: it failed its check.
    Damaged(FileId),
    /// It has a copy, and could not read the part.
    Unreadable(FileId),
}

/// Since cluster version 6.
#[derive(Debug, Deserialize, Serialize)]
pub(crate) struct Notice {
    pub epoch: EpochNumber,
    pub is_stocked: bool,
    /// To a follower, which answers: an encoded run for each job that waits for it to have the files.
    pub offers: Option<Vec<Opaque>>,
}

/// Since cluster version 6.
#[derive(Debug, Deserialize, Serialize)]
pub(crate) struct Holding {
    pub epoch: EpochNumber,
    /// Where the sender's log ends, if it has every file that its rows then name.
    pub stocked_at: Option<Lsn>,
    /// The offered files that it has.
    pub offered: Vec<FileId>,
    /// Whether it has had no [`Notice`] for a while, and wants one.
    pub is_asking: bool,
    /// Whether it has files to delete once it knows that more is committed. That comes only with a record.
    pub awaits_commit: bool,
}

/// Since cluster version 6. Bytes that a trace leaves out, since they are many or hold keys.
#[derive(Deserialize, Serialize)]
pub(crate) struct Opaque(#[serde(with = "serde_bytes")] pub Vec<u8>);

impl fmt::Debug for Opaque {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} bytes", self.0.len())
    }
}

impl Control<'_> {
    pub fn on_file_topic(&mut self, from: Peer, partition: PartitionId, topic: FileTopic) {
        match topic {
            FileTopic::FromPrimary(notice) => self.on_file_notice(from, partition, notice),
            FileTopic::ToPrimary(holding) => self.on_holding(from, partition, holding),
            FileTopic::Want { file, bytes } => self.on_want(from.node, partition, file, bytes),
            FileTopic::Part { file, at, bytes, bytes_per_second } => {
                self.on_part(from.node, partition, (file, at), &bytes.0, bytes_per_second)
            }
            FileTopic::NoFile(file) => self.on_no_part(from.node, partition, file, Finding::NoCopy),
            FileTopic::Unreadable(file) => {
                self.on_no_part(from.node, partition, file, Finding::DamagedCopy)
            }
            FileTopic::Damaged(file) => self.stocks.suspect(partition, file),
        }
    }

    pub(super) fn tell_of_files(&mut self, to: NodeId, partition: PartitionId, topic: FileTopic) {
        self.cx.tell(to, partition, Topic::Files(Box::new(topic)));
    }

    /// At each tick. Returns whether something is under way that needs another soon.
    pub fn tick_files(&mut self) -> bool {
        if !self.cx.may_have_files() {
            return false;
        }
        let has_runs = self.replicas.values().filter(|it| it.runs().next().is_some());
        has_runs.for_each(|replica| _ = self.stocks.of(replica.partition));
        let is_own = |&partition: &PartitionId| {
            self.dealer.shard_for(crate::Recipient::Partition(partition)) == self.cx.shard
        };
        let mut is_busy = false;
        for partition in Vec::from_iter(self.stocks.partitions().filter(is_own)) {
            self.review_files(partition);
            is_busy |= self.drive_fetch(partition);
        }
        self.cx.files.unseen_runs.clear();
        self.start_fetches();
        self.tend_requests() || is_busy
    }
}

impl Local {
    pub(crate) fn may_have_files(&self) -> bool {
        self.version() >= crate::ClusterVersion::RELEASE_0_6
    }
}
