//! A *round* stores one segment, and then the manifest that lists it.
//!
//! A write that has failed may still take effect at any time. So a volume ends with the first manifest
//! of which a try is in doubt, and a late one replaces only the same bytes. A refusal leaves no doubt.

use std::cell::Cell;
use std::convert::Infallible;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::ensure;
use bytes::Bytes;
use shardline_replication::{ClusterVersion, PartitionId};
use tokio::time::sleep_until;

use super::{PERIOD, Shards, Shipper, persist};
use crate::client::{Refused, Written};
use crate::format::base::Base;
use crate::format::manifest::Manifest;
use crate::format::segment::{self, Part, Sample};
use crate::lineage::Lineage;
use crate::rivals::doubtful_parting;
use crate::{Cache, Index, Moment};

const SEGMENT_BYTES: RangeInclusive<usize> = 2 << 20..=16 << 20;
/// A round that took a minute would make a slow store seem to be away.
const LONGEST_ROUND: Duration = Duration::from_secs(20);
/// A segment of the least size tells enough of the store for the next to have the greatest.
const GROWTH: f64 = 8.0;

/// The size of the next segment, after one of so many bytes.
fn next_room(bytes: usize, took: Duration) -> usize {
    let room = bytes as f64 * LONGEST_ROUND.div_duration_f64(took).min(GROWTH);
    (room as usize).clamp(*SEGMENT_BYTES.start(), *SEGMENT_BYTES.end())
}

struct Volume {
    manifest: Manifest,
    begun_at: Instant,
}

impl<S: Shards> Shipper<'_, S> {
    pub(super) async fn ship_records(&self) -> Infallible {
        let (mut volume, mut found, mut room) = (None, None, *SEGMENT_BYTES.start());
        loop {
            let next = Instant::now() + PERIOD;
            if !self.round(&mut volume, &mut found, &mut room).await {
                sleep_until(next.into()).await;
            }
        }
    }

    /// Returns whether more records are waiting.
    async fn round(
        &self,
        volume: &mut Option<Volume>,
        found: &mut Option<Lineage>,
        room: &mut usize,
    ) -> bool {
        let (now, mut cursors) = (Instant::now(), self.cursors.borrow().clone());
        // Before the records, so that some of those follow each base.
        let bases = self.bases.borrow_mut().take_finished();
        let shipments = self.shards.shipments(Arc::new(cursors.marks()), *room).await;
        let bytes = shipments.iter().flat_map(|it| &it.partitions).map(|it| it.bytes()).sum();
        let samples = self.samples.up_to_now(self.shards).await;
        let clock = samples[samples.len() - 1].clock;
        let partitions = shipments.iter().map(|it| it.partition_count).max().unwrap_or(0);
        let has_more = shipments.iter().flat_map(|it| &it.partitions).any(|it| it.has_more);
        let version = shipments.iter().map(|it| it.version).max().expect("a node has a shard");
        let terms = shipments.iter().flat_map(|it| &it.terms);
        let terms = terms.map(|it| (it.partition, it.epoch, Moment(it.wall_micros as i64)));
        self.terms.borrow_mut().extend(terms);
        self.cuts.borrow_mut().extend(shipments.iter().flat_map(|it| &it.cuts));
        self.want_files(&shipments).await;
        let parts =
            cursors.advance(shipments, (&bases, &self.files.borrow()), self.setting.run, now);
        if !parts.is_empty() || !bases.is_empty() {
            self.require_same_history(found, &parts).await;
            let system = parts.iter().find(|it| it.partition == PartitionId::SYSTEM);
            self.resumed_at
                .set(system.map(|it| it.after).filter(|_| self.first_clock.get().is_none()));
            if volume.is_none() {
                // Before the records that they date.
                persist(self.monitor, async || self.spool.store_leftovers(self.archive).await)
                    .await;
            }
            let manifest = self.current_manifest(volume, samples[0], version).await;
            if self.store(manifest, (samples, parts), &bases, partitions).await == Written::InDoubt
            {
                *volume = None;
            }
            self.resumed_at.set(None);
        }
        self.samples.forget_before(clock);
        self.monitor.note_round(now, cursors.0.values());
        self.cursors.replace(cursors);
        self.bases.borrow_mut().note_listed(&bases);
        // One partition gets only a share of the room.
        *room = next_room(if has_more { *room } else { bytes }, now.elapsed());
        has_more
    }

    /// Never returns if the parts contradict what the archive had when this process began to ship.
    async fn require_same_history(&self, found: &mut Option<Lineage>, parts: &[Part]) {
        if found.is_none() {
            let read = async || {
                let mut cache = Cache::default();
                let index = Index::refresh(self.archive, &mut cache).await?;
                self.archive.check_presence().await?;
                // Without one manifest its peers' may not count either, and nothing would contradict a clone.
                Ok(match index.flaws.is_empty() {
                    true => Lineage::of(&index.manifests),
                    false => Lineage::of(cache.manifests().chain(&index.manifests)),
                })
            };
            *found = Some(persist(self.monitor, read).await);
        }
        let fits = |part: &Part| found.iter().all(|it| it.admits(part.partition, &part.landmarks));
        if !parts.iter().all(fits) {
            let object = async || {
                let mut cache = Cache::default();
                let index = Index::refresh(self.archive, &mut cache).await?;
                let all = Vec::from_iter(cache.manifests().chain(&index.manifests).cloned());
                match doubtful_parting(&all, parts) {
                    Some(parting) => self.archive.mark_rival(parting).await,
                    None => Ok(()),
                }
            };
            persist(self.monitor, object).await;
        }
        let check = async || {
            ensure!(
                parts.iter().all(fits),
                "{} has another history of this cluster, from a copy of the same disks. Give this \
                 one a new place",
                self.archive.place
            );
            Ok(())
        };
        persist(self.monitor, check).await;
    }

    async fn current_manifest<'a>(
        &self,
        volume: &'a mut Option<Volume>,
        sample: Sample,
        version: ClusterVersion,
    ) -> &'a mut Manifest {
        let is_young = |it: &Volume| it.begun_at.elapsed() < self.setting.volume_period();
        let is_of_version = |it: &Volume| it.manifest.annex.version == version;
        let current = match volume.take().filter(is_young).filter(is_of_version) {
            Some(current) => current,
            None => {
                let begin = async || loop {
                    self.archive.check_presence().await?;
                    let mut manifest = Manifest::new(sample);
                    manifest.annex.version = version;
                    if manifest.write(self.archive).await? == Written::Once {
                        return Ok(manifest);
                    }
                };
                Volume { manifest: persist(self.monitor, begin).await, begun_at: Instant::now() }
            }
        };
        &mut volume.insert(current).manifest
    }

    async fn store(
        &self,
        manifest: &mut Manifest,
        (samples, parts): (Vec<Sample>, Vec<Part>),
        bases: &[Base],
        partitions: u32,
    ) -> Written {
        let name = segment::name(manifest.volume, manifest.segments);
        let (seal, cuts) = (self.archive.seal(&name), self.cuts.take());
        let bytes = Bytes::from(segment::assemble_with_cuts(&seal, &samples, &cuts, &parts));
        let sample = samples[samples.len() - 1];
        manifest.add_segment(sample, &parts, partitions);
        manifest.bases.extend(bases);
        manifest.annex.terms.extend(self.terms.take());
        drop(parts);
        self.note_peers().await;
        manifest.writer = self.writer.borrow().clone();
        let (manifest, is_in_doubt) = (&*manifest, Cell::new(false));
        let write = async || {
            self.archive.check_presence().await?;
            self.archive.put(&name, bytes.clone()).await?;
            let written = manifest.write(self.archive).await;
            let is_settled =
                written.as_ref().map_or_else(|it| it.is::<Refused>(), |&it| it == Written::Once);
            is_in_doubt.update(|it| it || !is_settled);
            written?;
            self.archive.check_presence().await
        };
        persist(self.monitor, write).await;
        self.position.set((manifest.volume, manifest.segments));
        self.first_clock.update(|first| first.or(Some(sample.clock)));
        self.monitor.note_stored(bytes.len() as u64);
        if is_in_doubt.get() { Written::InDoubt } else { Written::Once }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_after_a_quiet_spell_takes_one_round_to_find_the_stores_pace() {
        let first = next_room(100, PERIOD);
        assert_eq!(next_room(first, 2 * PERIOD), *SEGMENT_BYTES.end());
        assert_eq!(next_room(first, LONGEST_ROUND / 2), 2 * first);
    }
}
