//! All the manifests together: which clocks the cluster can be restored to, and from what.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use anyhow::{Result, bail};
use futures_util::future::try_join;
use futures_util::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use shardline_replication::{ClusterVersion, PartitionId, RecordId};
use shardline_transaction::Ceiling;

use crate::format::base::{Base, PIECE_BYTES};
use crate::format::manifest::{Annex, Extent, MANIFESTS, Manifest, Span};
use crate::format::segment::{self, SEGMENTS, Segment};
use crate::format::{FLOORS, number_in};
use crate::lineage::{Lineage, closed_by_peers, without_strays};
use crate::rivals::RIVALS;
use crate::timeline::{LOGICAL_BITS, PRECISION, Timeline};
use crate::{Archive, Lost, Moment};

const READS_AT_ONCE: usize = 32;
/// They must fit in a request.
const MOST_CEILINGS: usize = 10_000;
const WINDOWS_SHOWN: usize = 10;

pub(crate) type Clocks = RangeInclusive<u64>;

/// An instant that can be restored.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub struct Point {
    /// The id in the label, since one path may lead to different archives on different machines.
    pub archive: u64,
    pub clock: u64,
    pub time: Moment,
    pub partitions: u32,
}

impl Point {
    /// Where a new cluster's clock starts. The original's may have been ahead of the time of day, and has
    /// run on since. A consumer that has read that far must not pass over the new cluster's commits.
    pub fn clock_by_now(&self) -> u64 {
        self.clock.saturating_add((self.time.age().as_micros() as u64) << LOGICAL_BITS)
    }
}

#[derive(Default)]
pub struct Index {
    pub(crate) manifests: Vec<Manifest>,
    pub(crate) logs: BTreeMap<PartitionId, Log>,
    /// The same with the volumes that do not count yet.
    stored: BTreeMap<PartitionId, Log>,
    extents: Vec<Extent>,
    pub(crate) floor: u64,
    /// The clock beyond which the archive has two histories.
    fork: Option<u64>,
    /// That, and the manifests that are missing or damaged. An instant that is clear of them can be restored.
    pub flaws: Vec<String>,
    /// Segments whose requests were so late that their volumes had been pruned.
    pub(crate) latecomers: Vec<String>,
    /// By the end of each of the last whole windows.
    last_cuts: BTreeMap<u64, u64>,
}

/// All that there is of one partition.
#[derive(Default)]
pub(crate) struct Log {
    pub bases: Vec<Base>,
    /// Each with its volume.
    spans: Vec<(u64, Span)>,
    /// By the volume and the end of each that a gap follows: the last clock that can be restored through it.
    limits: BTreeMap<(u64, RecordId), u64>,
}

/// The way to a partition's rows as of some clock.
#[derive(Deserialize, Serialize)]
pub(crate) struct Route {
    pub base: Base,
    pub spans: Vec<(u64, Span)>,
}

impl Log {
    /// A partition that was added by a doubling begins with no rows, before any record.
    fn starts(&self, partition: PartitionId) -> impl Iterator<Item = Base> {
        self.bases.iter().copied().chain([Base { partition, ..Base::default() }])
    }

    /// Only durable records are shipped, and no span crosses an accepted loss. So ids that lie between
    /// a span's ends are in it.
    fn chain(&self, from: RecordId) -> impl Iterator<Item = &(u64, Span)> {
        let next = move |at: RecordId| {
            let spans = self.spans.iter().filter(|(_, it)| (it.after..it.through).contains(&at));
            spans.max_by_key(|(_, it)| it.through)
        };
        std::iter::successors(next(from), move |(_, span)| next(span.through))
    }

    fn reach(&self, base: Base) -> Option<Clocks> {
        let (volume, last) = self.chain(base.at).last()?;
        let closed = self.chain(base.at).map(|(_, span)| span.closed).max()?;
        Some(base.clock..=closed.min(*self.limits.get(&(*volume, last.through)).unwrap_or(&closed)))
    }
}

fn add_to_logs(logs: &mut BTreeMap<PartitionId, Log>, manifest: &Manifest) {
    for span in &manifest.spans {
        logs.entry(span.partition).or_default().spans.push((manifest.volume, span.clone()));
    }
    for base in &manifest.bases {
        logs.entry(base.partition).or_default().bases.push(*base);
    }
}

/// The manifests of the last reading, each with its entity tag. Only a node's latest ever changes.
/// And that reading's last cuts.
#[derive(Default)]
pub struct Cache(BTreeMap<u64, (String, Manifest)>, BTreeMap<u64, u64>);

impl Cache {
    /// With those that do not count.
    pub(crate) fn manifests(&self) -> impl Iterator<Item = &Manifest> {
        self.0.values().map(|(_, manifest)| manifest)
    }
}

impl Index {
    pub async fn read(archive: &Archive) -> Result<Index> {
        Index::refresh(archive, &mut Cache::default()).await
    }

    pub async fn refresh(archive: &Archive, cache: &mut Cache) -> Result<Index> {
        // A manifest is written before its segments and deleted after them, hence this order.
        let folders = archive.folders_in(SEGMENTS).await?;
        let mut volumes =
            BTreeMap::from_iter(folders.iter().filter_map(|it| Some((number_in(it)?, None))));
        let listed = archive.list_described(MANIFESTS, number_in).await?;
        volumes.extend(listed.into_iter().map(|(volume, object)| (volume, object.e_tag)));
        let mut known = std::mem::take(&mut cache.0);
        let read = |(volume, tag): (u64, Option<String>)| {
            let known = known.remove(&volume).filter(|it| Some(&it.0) == tag.as_ref());
            async move {
                match known {
                    Some((_, manifest)) => (volume, tag, Ok(manifest)),
                    None => (volume, tag, Manifest::read(archive, volume).await),
                }
            }
        };
        let mut manifests = stream::iter(volumes).map(read).buffered(READS_AT_ONCE);
        let (mut index, mut found, mut missing) = (Index::default(), Vec::new(), Vec::new());
        while let Some((volume, tag, manifest)) = manifests.next().await {
            match manifest {
                Ok(manifest) => {
                    cache.0.extend(tag.map(|tag| (volume, (tag, manifest.clone()))));
                    found.push(manifest);
                }
                Err(error) if !error.is::<Lost>() => return Err(error),
                Err(flaw) => missing.push((volume, flaw)),
            }
        }
        let (floors, rival) =
            try_join(archive.list(FLOORS, number_in), archive.first_rival()).await?;
        index.floor = floors.into_iter().max().unwrap_or(0);
        for (volume, flaw) in missing {
            let names = archive.list(&segment::folder(volume), |it| Some(it.to_owned())).await?;
            match index.are_below_floor(archive, &names).await? {
                true => index.latecomers.extend(names),
                false => index.flaws.push(format!("{flaw:#}")),
            }
        }
        index.add_all(found);
        if let Some(clock) = index.fork {
            let time = Timeline::of(archive, &index).time_at(clock).await;
            let place = &archive.place;
            index.flaws.push(format!(
                "{place} has two histories after {time}, from copies of the same disks"
            ));
        } else if let Some(clock) = rival {
            let time = Timeline::of(archive, &index).time_at(clock).await;
            let place = &archive.place;
            index.flaws.push(format!(
                "{place} may have a test cluster's commits after {time}, since a copy of the same \
                 disks has been shut out of it. If that copy is not the real cluster, stop it and \
                 delete {place}/{RIVALS}"
            ));
        }
        index.fork = index.fork.into_iter().chain(rival).min();
        for window in index.whole_windows().iter().rev().take(WINDOWS_SHOWN) {
            let cut = match cache.1.get(window.end()).filter(|it| window.contains(it)) {
                Some(&cut) => cut,
                None => Timeline::of(archive, &index).cut_for(*window.end(), window).await?,
            };
            index.last_cuts.insert(*window.end(), cut);
        }
        cache.1.clone_from(&index.last_cuts);
        Ok(index)
    }

    /// For some segments of one volume, which then cannot hide a later instant.
    async fn are_below_floor(&self, archive: &Archive, names: &[String]) -> Result<bool> {
        let Some(last) = names.iter().max() else { return Ok(true) };
        match Segment::read(archive, last, &[]).await {
            Err(error) if error.is::<Lost>() => Ok(false),
            read => Ok(read?.sample.clock < self.floor),
        }
    }

    pub(crate) fn add_all(&mut self, found: Vec<Manifest>) {
        found.iter().for_each(|manifest| add_to_logs(&mut self.stored, manifest));
        without_strays(found).into_iter().for_each(|manifest| self.add(manifest));
        self.fork = Lineage::of(&self.manifests).fork();
        let mut limits = BTreeMap::new();
        for log in self.logs.values_mut() {
            let is_cut_off = |it: &Span| {
                log.chain(it.through).next().is_none()
                    && log.spans.iter().any(|(_, later)| later.after > it.through)
            };
            let limit = |(volume, span): &(u64, Span)| {
                let find = || closed_by_peers(&self.manifests, *volume);
                ((*volume, span.through), *limits.entry(*volume).or_insert_with(find))
            };
            log.limits = log.spans.iter().filter(|(_, it)| is_cut_off(it)).map(limit).collect();
        }
    }

    fn add(&mut self, manifest: Manifest) {
        add_to_logs(&mut self.logs, &manifest);
        self.extents.extend(&manifest.extents);
        self.manifests.push(manifest);
    }

    /// Whether it has a base of the partition, and every record from there through this one.
    pub(crate) fn reaches(&self, partition: PartitionId, record: RecordId) -> bool {
        self.stored.get(&partition).is_some_and(|log| {
            let end = |base: Base| log.chain(base.at).last().map_or(base.at, |it| it.1.through);
            log.starts(partition).any(|base| end(base) >= record)
        })
    }

    /// The clocks at which a partition can be restored or did not exist, in order.
    fn coverage(&self, partition: PartitionId) -> Vec<Clocks> {
        let without = self.extents.iter().filter(|it| it.partitions <= partition.0);
        let mut all = Vec::from_iter(without.map(|it| 0..=it.through));
        if let Some(log) = self.logs.get(&partition) {
            all.extend(log.starts(partition).filter_map(|base| log.reach(base)));
        }
        all.retain(|clocks| !clocks.is_empty());
        all.sort_by_key(|clocks| *clocks.start());
        all.dedup_by(|next, last| {
            let joins = *next.start() <= last.end().saturating_add(1);
            if joins {
                *last = *last.start()..=*last.end().max(next.end());
            }
            joins
        });
        all
    }

    /// The clocks at which the whole cluster can be restored, in order. The last few end with a cut if they can.
    pub(crate) fn windows(&self) -> Vec<Clocks> {
        let shorten = |it: Clocks| *it.start()..=*self.last_cuts.get(it.end()).unwrap_or(it.end());
        self.whole_windows().into_iter().map(shorten).collect()
    }

    /// The clocks for which it has all the records.
    pub(crate) fn whole_windows(&self) -> Vec<Clocks> {
        let counted = self.extents.iter().map(|it| it.through).max();
        let counted = counted.map(|end| end.min(self.fork.unwrap_or(end)));
        let partitions = self.extents.iter().map(|it| it.partitions).max().unwrap_or(0);
        let narrow = |windows: Vec<Clocks>, partition| {
            let covered = self.coverage(PartitionId(partition));
            let pairs = windows.iter().flat_map(|one| covered.iter().map(move |it| (one, it)));
            let shared = pairs.map(|(a, b)| *a.start().max(b.start())..=*a.end().min(b.end()));
            shared.filter(|clocks| !clocks.is_empty()).collect()
        };
        (0..partitions).fold(Vec::from_iter(counted.map(|end| self.floor..=end)), narrow)
    }

    /// The times of the latest few of those.
    pub async fn periods(&self, archive: &Archive) -> Vec<[Moment; 2]> {
        let (timeline, windows) = (Timeline::of(archive, self), self.windows());
        let mut periods = Vec::new();
        for it in &windows[windows.len().saturating_sub(WINDOWS_SHOWN)..] {
            periods.push([timeline.time_at(*it.start()).await, timeline.time_at(*it.end()).await]);
        }
        periods
    }

    /// The point at a time, or else the latest.
    pub async fn point(&self, archive: &Archive, time: Option<Moment>) -> Result<Point> {
        let (timeline, windows) = (Timeline::of(archive, self), self.windows());
        let latest = windows.last().filter(|_| self.flaws.is_empty());
        let clock_at = async |time| {
            let clock = timeline.precise_clock_at(time).await?;
            match clock.filter(|clock| windows.iter().any(|it| it.contains(clock))) {
                Some(clock) if timeline.was_split(time, clock).await? => Ok(None),
                Some(clock) if timeline.has_undated_commit(clock).await? => Ok(None),
                held => anyhow::Ok(held),
            }
        };
        let clock = match time {
            Some(time) => clock_at(time).await?,
            None => latest.map(|it| *it.end()),
        };
        if let Some(clock) = clock {
            if let Some(asked) = time {
                let cut = self.cut_for(archive, clock).await?;
                let point = self.point_at(archive, cut).await;
                if cut < clock && asked <= point.time.plus(PRECISION) {
                    return Ok(Point { time: point.time.min(asked), ..point });
                }
            }
            let point = self.point_at(archive, clock).await;
            // If the nodes' clocks are evenly split, some say that it was much earlier.
            let time = time.filter(|asked| *asked <= point.time.plus(2 * PRECISION));
            return Ok(Point { time: time.unwrap_or(point.time), ..point });
        }
        let periods = self.periods(archive).await;
        if let Some(time) = time
            && let Some(&[first, last]) = periods.iter().find(|it| it[0] < time && time < it[1])
        {
            let is_known = async |time| matches!(clock_at(time).await, Ok(Some(_)));
            let from = time.search_towards(first, &is_known).await;
            let to = time.search_towards(last, &is_known).await;
            if let (Some(clock), Some(later)) = (clock_at(from).await?, clock_at(to).await?)
                && clock <= later
                && windows.iter().any(|it| it.contains(&clock) && it.contains(&later))
                && !timeline.has_commit_between(clock, later).await?
            {
                return Ok(Point { time, ..self.point_at(archive, clock).await });
            }
            bail!(
                "{} cannot tell which commits came before that time: a clock may have been wrong, \
                 and it has no node's time from {from} to {to}. Give a time outside those",
                archive.place,
            );
        }
        let periods =
            Vec::from_iter(periods.iter().map(|[from, to]| format!("from {from} to {to}")));
        let has = match periods.is_empty() {
            true => "it has no instant of the whole cluster".into(),
            false => format!("it has the instants {}", periods.join(", and ")),
        };
        let asked = time.map_or("its latest instant".into(), |time| time.to_string());
        let reasons = [&self.flaws[..], &[has]].concat().join("; ");
        bail!("{} cannot be restored to {asked}: {reasons}", archive.place)
    }

    /// The reading to restore in place of one in a window.
    pub(crate) async fn cut_for(&self, archive: &Archive, clock: u64) -> Result<u64> {
        match self.whole_windows().iter().find(|it| it.contains(&clock)) {
            Some(window) => Timeline::of(archive, self).cut_for(clock, window).await,
            None => Ok(clock),
        }
    }

    /// For a clock in one of the windows.
    pub(crate) async fn point_at(&self, archive: &Archive, clock: u64) -> Point {
        let time = Timeline::of(archive, self).time_before(clock).await;
        Point { archive: archive.id(), clock, time, partitions: self.partitions_at(clock) }
    }

    /// No row has a later format as of this clock.
    pub fn version_at(&self, clock: u64) -> ClusterVersion {
        let begun = self.manifests.iter().filter(|it| it.first_clock() <= clock);
        begun.map(|it| it.annex.version).fold(Annex::default().version, Ord::max)
    }

    /// How far the original's busiest counters had got by the archive's end, if they were drawn from after a point.
    pub fn ceilings_after(&self, point: Point) -> Vec<Ceiling> {
        let later = self.manifests.iter().filter(|it| it.samples[1].clock > point.clock);
        let mut all = Vec::from_iter(later.flat_map(|it| it.ceilings.values().copied()));
        all.sort_unstable_by_key(|it| Reverse(it.ceiling));
        let mut seen = BTreeSet::new();
        all.into_iter().filter(|it| seen.insert(it.counter)).take(MOST_CEILINGS).collect()
    }

    /// Roughly how large each partition is at a point, by its last base.
    pub fn sizes_at(&self, point: Point) -> Vec<u64> {
        let pieces = |it| self.route(PartitionId(it), point.clock).map_or(0, |it| it.base.pieces);
        Vec::from_iter(
            (0..point.partitions).map(|it| u64::from(pieces(it).max(1)) * PIECE_BYTES as u64),
        )
    }

    pub(crate) fn partitions_at(&self, clock: u64) -> u32 {
        let extents = self.extents.iter().filter(|it| it.through >= clock);
        extents.map(|it| it.partitions).min().expect("a window is in an extent")
    }

    pub(crate) fn route(&self, partition: PartitionId, clock: u64) -> Option<Route> {
        let log = self.logs.get(&partition).filter(|_| clock >= self.floor)?;
        let reaches = |base: &Base| log.reach(*base).is_some_and(|it| it.contains(&clock));
        let base = log.starts(partition).filter(reaches).max_by_key(|it| (it.clock, it.id))?;
        self.route_from(base, clock)
    }

    pub(crate) fn route_from(&self, base: Base, clock: u64) -> Option<Route> {
        let mut spans = Vec::from_iter(self.logs.get(&base.partition)?.chain(base.at).cloned());
        spans.truncate(spans.iter().position(|(_, span)| span.closed >= clock)? + 1);
        for (_, span) in spans.iter_mut().filter(|(volume, _)| *volume == base.sequel.0) {
            span.segments.start = span.segments.start.max(base.sequel.1);
        }
        Some(Route { base, spans })
    }
}
