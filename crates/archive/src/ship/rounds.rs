//! A *round* stores one segment, and then the manifest that lists it.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Instant;

use anyhow::ensure;
use bytes::Bytes;
use shardline_transaction::Shipment;
use tokio::time::sleep_until;

use super::cursor::Cursor;
use super::{PERIOD, Shards, Shipper, persist};
use crate::format::base::Base;
use crate::format::manifest::Manifest;
use crate::format::segment::{self, Part, Sample};
use crate::lineage::Lineage;
use crate::{Index, Moment};

const SEGMENT_BYTES: usize = 16 << 20;

struct Volume {
    manifest: Manifest,
    begun_at: Instant,
}

impl<S: Shards> Shipper<'_, S> {
    pub(super) async fn ship_records(&self) -> Infallible {
        let (mut volume, mut found) = (None, None);
        loop {
            let next = Instant::now() + PERIOD;
            if !self.round(&mut volume, &mut found).await {
                sleep_until(next.into()).await;
            }
        }
    }

    /// Returns whether more records are waiting.
    async fn round(&self, volume: &mut Option<Volume>, found: &mut Option<Lineage>) -> bool {
        let (now, known) = (Instant::now(), self.cursors.borrow().clone());
        // Before the records, so that some of those follow each base.
        let bases = self.bases.borrow_mut().take_finished();
        let marks = known.iter().map(|(&partition, it)| (partition, it.mark())).collect();
        let shipments = self.shards.shipments(Arc::new(marks), SEGMENT_BYTES).await;
        let latest = shipments.iter().max_by_key(|it| it.clock).expect("a node has a shard");
        let sample = Sample { wall: Moment(latest.wall_micros as i64), clock: latest.clock };
        let partitions = shipments.iter().map(|it| it.partition_count).max().unwrap_or(0);

        // A replica that has just changed shards may be in two shipments.
        let replicas = shipments.into_iter().flat_map(|Shipment { partitions, .. }| partitions);
        let replicas = BTreeMap::from_iter(replicas.map(|it| (it.partition, it)));
        let (mut cursors, mut parts, mut has_more) = (BTreeMap::new(), Vec::new(), false);
        for (partition, replica) in replicas {
            let mut cursor =
                Cursor::resume(known.get(&partition), &replica, self.setting.archive, now);
            bases.iter().filter(|it| it.partition == partition).for_each(|it| cursor.note_base(it));
            parts.extend(cursor.advance(&replica, now));
            cursors.extend((replica.leads || replica.has_more).then_some((partition, cursor)));
            has_more |= replica.has_more;
        }
        if !parts.is_empty() || !bases.is_empty() {
            self.require_same_history(found, &parts).await;
            let manifest = self.current_manifest(volume, sample).await;
            self.store(manifest, (sample, parts), &bases, partitions).await;
        }
        self.monitor.note_round(now, cursors.values());
        self.cursors.replace(cursors);
        self.bases.borrow_mut().note_listed(&bases);
        has_more
    }

    /// Never returns if the parts contradict what the archive had when this process began to ship.
    async fn require_same_history(&self, found: &mut Option<Lineage>, parts: &[Part]) {
        if found.is_none() {
            let read = async || {
                let index = Index::read(self.archive).await?;
                self.archive.check_presence().await.map(|()| Lineage::of(&index.manifests))
            };
            *found = Some(persist(self.monitor, read).await);
        }
        let fits = |part: &Part| found.iter().all(|it| it.admits(part.partition, &part.landmarks));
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
    ) -> &'a mut Manifest {
        let is_young = |it: &Volume| it.begun_at.elapsed() < self.setting.volume_period();
        let current = match volume.take().filter(is_young) {
            Some(current) => current,
            None => {
                let manifest = Manifest::new(sample);
                let write = async || {
                    self.archive.check_presence().await?;
                    manifest.write(self.archive).await
                };
                persist(self.monitor, write).await;
                Volume { manifest, begun_at: Instant::now() }
            }
        };
        &mut volume.insert(current).manifest
    }

    async fn store(
        &self,
        manifest: &mut Manifest,
        (sample, parts): (Sample, Vec<Part>),
        bases: &[Base],
        partitions: u32,
    ) {
        let name = segment::name(manifest.volume, manifest.segments);
        let bytes = Bytes::from(segment::assemble(&self.archive.seal(&name), sample, &parts));
        manifest.add_segment(sample, &parts, partitions);
        manifest.bases.extend(bases);
        drop(parts);
        self.note_peers().await;
        manifest.writer = self.writer.borrow().clone();
        let manifest = &*manifest;
        let write = async || {
            self.archive.check_presence().await?;
            self.archive.put(&name, bytes.clone()).await?;
            manifest.write(self.archive).await?;
            self.archive.check_presence().await
        };
        persist(self.monitor, write).await;
        self.position.set((manifest.volume, manifest.segments));
        self.first_clock.update(|first| first.or(Some(sample.clock)));
        self.monitor.note_stored(bytes.len() as u64);
    }
}
