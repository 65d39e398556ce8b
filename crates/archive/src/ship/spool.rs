//! While the archive is away, the samples also go to the node's own disk.
//!
//! The records of an outage outlive a restart, so the samples that date them must too. Without them, a
//! clock that was fast only for a while would leave no trace, and a restore would be early.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::Result;
use shardline_store::varint;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::samples::Samples;
use super::{PERIOD, Shards};
use crate::Archive;
use crate::format::encode;
use crate::format::manifest::{Manifest, Writer};
use crate::format::seal::Seal;
use crate::format::segment::{self, Sample};

/// About three days' worth.
const MOST_BYTES: u64 = 64 << 20;
const SAMPLES_A_SEGMENT: usize = 1 << 14;

/// Each shipper has a file, which is named for the volume that it would become. A block has some
/// samples, and the peers that are new.
pub struct Spool {
    directory: PathBuf,
    own: PathBuf,
    seal: Seal,
}

impl Spool {
    pub fn new(directory: &Path, archive: u64) -> Spool {
        let own = directory.join(crate::random_id().to_string());
        Spool { directory: directory.into(), own, seal: Seal::new(archive, "spool", None) }
    }

    pub async fn keep_for_ever(&self, shards: &impl Shards, samples: &Samples) -> Infallible {
        let (mut written_through, mut known) = (0, BTreeSet::new());
        loop {
            sleep(PERIOD).await;
            let Some(overdue) = samples.overdue(2 * PERIOD, written_through) else {
                if std::mem::take(&mut written_through) > 0 {
                    known.clear();
                    on_disk(&self.own, |path| fs::remove_file(path)).await;
                }
                continue;
            };
            let Some(last) = overdue.last().copied() else { continue };
            let (incarnation, peers) = shards.incarnations().await;
            let peers = peers.into_iter().chain([incarnation]).filter(|&it| known.insert(it));
            let block = encode(&(Writer { incarnation, peers: peers.collect() }, overdue));
            let mut field = Vec::new();
            varint::push_field(&mut field, &self.seal.close(0, &block));
            on_disk(&self.own, move |path| append(path, &field)).await;
            written_through = last.clock;
        }
    }

    /// Makes a volume, with no records, of each file that an earlier shipper has left for this archive.
    pub async fn store_leftovers(&self, archive: &Archive) -> Result<()> {
        let entries = fs::read_dir(&self.directory).into_iter().flatten().flatten();
        for entry in entries.filter(|it| it.path() != self.own) {
            let Ok(volume) = entry.file_name().to_string_lossy().parse() else { continue };
            let bytes = on_disk(&entry.path(), |path| fs::read(path)).await.unwrap_or_default();
            let (mut rest, mut writer, mut samples) = (&bytes[..], Writer::default(), Vec::new());
            while let Some((block, next)) = varint::split_field(rest)
                && let Some((news, more)) = self.seal.decode::<(Writer, Vec<Sample>)>(block)
            {
                (rest, writer.incarnation) = (next, news.incarnation);
                writer.peers.extend(news.peers);
                samples.extend(more);
            }
            if let Some(&first) = samples.first() {
                store(archive, Manifest { volume, writer, ..Manifest::new(first) }, &samples)
                    .await?;
            }
            on_disk(&entry.path(), |path| fs::remove_file(path)).await;
        }
        Ok(())
    }
}

async fn store(archive: &Archive, mut manifest: Manifest, samples: &[Sample]) -> Result<()> {
    archive.check_presence().await?;
    manifest.write(archive).await?;
    for some in samples.chunks(SAMPLES_A_SEGMENT) {
        let name = segment::name(manifest.volume, manifest.segments);
        archive.put(&name, segment::assemble(&archive.seal(&name), some, &[])).await?;
        manifest.add_segment(some[some.len() - 1], &[], 0);
    }
    manifest.write(archive).await?;
    archive.check_presence().await
}

/// A slow or failing disk must hold up neither the samples nor the records.
async fn on_disk<T: Send + 'static>(
    path: &Path,
    work: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
) -> Option<T> {
    let owned = path.to_owned();
    let done = spawn_blocking(move || work(&owned)).await.ok()?;
    done.inspect_err(|error| tracing::warn!("could not use {}: {error}", path.display())).ok()
}

fn append(path: &Path, bytes: &[u8]) -> io::Result<()> {
    path.parent().map_or(Ok(()), fs::create_dir_all)?;
    let mut file = File::options().create(true).append(true).open(path)?;
    if file.metadata()?.len() < MOST_BYTES {
        file.write_all(bytes)?;
        file.sync_all()?;
    }
    Ok(())
}
