//! The files of cold rows. Each is stored once, as it is on the nodes' disks.
//!
//! A file needs no seal: it is encrypted and authenticated with a key of its own, which is in the record or the
//! base that names it. Its name has a random part, so all who store it at once store the same bytes.

use std::collections::BTreeMap;

use anyhow::Result;
use shardline_replication::runs::is_intact;
use shardline_replication::{FileList, PartitionId};
use shardline_store::{File, FileId};
use tokio::task::spawn_blocking;

use super::base::Base;
use super::encode;
use crate::Archive;

pub const FILES: &str = "files";
pub const LISTS: &str = "lists";

pub fn name(partition: PartitionId, file: FileId) -> String {
    format!("{FILES}/{partition}/{file}")
}

/// Those of a partition that the archive has, with their lengths.
pub async fn stored(archive: &Archive, partition: PartitionId) -> Result<BTreeMap<FileId, u64>> {
    let pick = |name: &str| FileId::parse(name.rsplit_once('/')?.1);
    let all = archive.list_described(&format!("{FILES}/{partition}"), pick).await?;
    Ok(all.into_iter().map(|(file, object)| (file, object.size)).collect())
}

/// Its bytes, once every one has been checked.
pub async fn read(archive: &Archive, partition: PartitionId, file: &File) -> Result<Vec<u8>> {
    let (name, file) = (name(partition, file.id), file.clone());
    let bytes = archive.get(&name).await?;
    let check = move || is_intact(&file, bytes.to_vec()).then(|| bytes.into());
    spawn_blocking(check).await?.ok_or_else(|| archive.damaged(&name))
}

/// Names the list of one base's files. Only pruning reads those.
#[derive(Clone, Copy, Eq, Ord, PartialEq, PartialOrd)]
pub struct ListId {
    pub partition: PartitionId,
    pub clock: u64,
    base: u64,
}

impl ListId {
    pub fn of(base: &Base) -> ListId {
        ListId { partition: base.partition, clock: base.clock, base: base.id }
    }

    pub fn name(self) -> String {
        format!("{LISTS}/{}/{:016x}-{:016x}", self.partition, self.clock, self.base)
    }

    pub fn parse(name: &str) -> Option<ListId> {
        let [LISTS, partition, clock, base] = Vec::from_iter(name.split(['/', '-']))[..] else {
            return None;
        };
        let [clock, base] = [clock, base].map(|it| u64::from_str_radix(it, 16).ok());
        Some(ListId { partition: PartitionId(partition.parse().ok()?), clock: clock?, base: base? })
    }

    pub async fn write(self, archive: &Archive, list: &FileList) -> Result<()> {
        let name = self.name();
        archive.put(&name, archive.seal(&name).close(0, &encode(list))).await.map(drop)
    }

    pub async fn read(self, archive: &Archive) -> Result<FileList> {
        let name = self.name();
        archive.seal(&name).decode(&archive.get(&name).await?).ok_or_else(|| archive.damaged(&name))
    }
}
