//! Fetches the records that have been archived since a reading, for a standby.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use futures_util::future::{OptionFuture, try_join_all};
use serde::{Deserialize, Serialize};
use shardline_replication::{ClusterVersion, PartitionId, RecordId, files_added_by};
use shardline_store::{File, clock_of, varint};

use crate::format::base::Base;
use crate::format::segment::{self, Segment};
use crate::index::{Clocks, Route};
use crate::reading::Replay;
use crate::{Archive, Cache, Index, Keep, Lost, Point, Progress, Reading};

/// One that is far behind catches up by so many of each node's segments at a time.
const STRIDE: usize = 16;

/// Where the reading of a partition has stopped.
#[derive(Clone, Copy, Default, Deserialize, Serialize)]
pub struct Bookmark {
    pub(crate) at: RecordId,
    /// The volume and the segment that have the next record.
    pub(crate) sequel: (u64, u64),
}

#[derive(Clone, Deserialize, Serialize)]
pub struct Position {
    pub point: Point,
    pub bookmarks: BTreeMap<PartitionId, Bookmark>,
}

/// Consecutive records of one partition, each a length and a batch.
#[derive(Default, Deserialize, Serialize)]
pub struct Records(pub(crate) Vec<u8>);

pub struct Advance {
    pub position: Position,
    pub records: Vec<(PartitionId, Records)>,
    /// Whether the archive had no later instant.
    pub is_latest: bool,
}

impl Advance {
    pub fn bytes(&self) -> u64 {
        self.records.iter().map(|(_, records)| records.0.len() as u64).sum()
    }

    /// Those that its records are the first to name.
    pub fn files(&self) -> impl Iterator<Item = (PartitionId, File)> {
        self.records.iter().flat_map(|(partition, records)| {
            records.iter().flat_map(|it| files_added_by(it.1)).map(|file| (*partition, file))
        })
    }
}

impl Records {
    /// An epoch's first record is empty, and has no clock to be placed by.
    pub(crate) fn push(&mut self, record: &[u8]) {
        if !record.is_empty() {
            varint::push_field(&mut self.0, record);
        }
    }

    /// Each with its offset.
    fn iter(&self) -> impl Iterator<Item = (usize, &[u8])> {
        let mut rest = &self.0[..];
        std::iter::from_fn(move || {
            let (offset, record);
            offset = self.0.len() - rest.len();
            (record, rest) = varint::split_field(rest)?;
            Some((offset, record))
        })
    }

    fn clocks(&self) -> impl Iterator<Item = (usize, Option<u64>)> {
        self.iter().map(|(offset, record)| (offset, clock_of(record)))
    }

    /// Those after one clock, up to another.
    pub fn between(&self, after: u64, through: u64) -> &[u8] {
        let end =
            |clock| self.clocks().find(|it| it.1 > Some(clock)).map_or(self.0.len(), |it| it.0);
        &self.0[end(after)..end(through)]
    }
}

/// One reading of all the manifests. A node that has one can spare the others theirs.
pub struct Outlook {
    index: Index,
    windows: Vec<Clocks>,
    latest: Option<Point>,
}

/// The way from one node's position to a later point.
#[derive(Deserialize, Serialize)]
pub struct Step {
    point: Point,
    routes: Vec<Route>,
    is_latest: bool,
}

impl Outlook {
    pub async fn read(archive: &Archive, cache: &mut Cache) -> Result<Outlook> {
        archive.check_presence().await?;
        let index = Index::refresh(archive, cache).await?;
        let windows = index.windows();
        let latest =
            OptionFuture::from(windows.last().map(|it| index.point_at(archive, *it.end())));
        Ok(Outlook { latest: latest.await, index, windows })
    }

    /// None if the archive has no later instant. Partitions that are new are read from their start.
    pub async fn step(
        &self,
        archive: &Archive,
        from: &Position,
        is_wanted: impl Fn(PartitionId) -> bool,
    ) -> Result<Option<Step>> {
        if let step @ Ok(_) = self.last_step(from, &is_wanted) {
            return step;
        }
        let Some(window) = self.window_after(from)? else { return Ok(None) };
        let routes = |clock| self.routes(from, &is_wanted, clock);
        let stride =
            stride(archive, &routes(*window.end())?).await?.filter(|&it| it > from.point.clock);
        let mut clock = stride.unwrap_or(u64::MAX).clamp(*window.start(), *window.end());
        if clock < *window.end() {
            let cut = self.index.cut_for(archive, clock).await?;
            clock = if cut > from.point.clock { cut } else { clock };
        }
        let (point, is_latest) = (
            self.index.point_at(archive, clock).await,
            self.latest.is_some_and(|it| it.clock == clock),
        );
        Ok(Some(Step { point, routes: routes(clock)?, is_latest }))
    }

    /// The same without any reading. It fails unless the latest instant is within a stride.
    pub fn last_step(
        &self,
        from: &Position,
        is_wanted: impl Fn(PartitionId) -> bool,
    ) -> Result<Option<Step>> {
        let Some(point) = self.window_after(from)?.and(self.latest) else { return Ok(None) };
        let routes = self.routes(from, is_wanted, point.clock)?;
        ensure!(stride_ends(&routes).is_empty(), "it is too far behind");
        Ok(Some(Step { point, routes, is_latest: true }))
    }

    pub fn with_version(&self, step: Step) -> (ClusterVersion, Step) {
        (self.index.version_at(step.point.clock), step)
    }

    /// The latest instant, if the records up to it are missing or if bases have replaced them all.
    pub fn beyond_gap(
        &self,
        from: &Position,
        is_wanted: impl Fn(PartitionId) -> bool,
    ) -> Option<Point> {
        let latest = self.latest.filter(|it| it.clock > from.point.clock)?;
        let is_replaced = |route: &Route| {
            let anew = self.index.route(route.base.partition, latest.clock);
            anew.is_some_and(|it| it.base.at > route.base.at)
        };
        let routes = self.routes(from, is_wanted, latest.clock);
        routes.ok().is_none_or(|all| all.iter().all(is_replaced)).then_some(latest)
    }

    /// The first clock from which the archive has all records up to its latest instant.
    pub fn resumes_at(&self) -> u64 {
        self.windows.last().map_or(0, |it| *it.start())
    }

    /// A store may list what it cannot deliver.
    pub async fn probe_bases(&self, archive: &Archive, at: Point) -> Result<()> {
        let routes =
            (0..at.partitions).filter_map(|it| self.index.route(PartitionId(it), at.clock));
        match routes.map(|it| it.base).find(|it| it.pieces > 0) {
            Some(base) => base.probe(archive).await,
            None => Ok(()),
        }
    }

    fn window_after(&self, from: &Position) -> Result<Option<&Clocks>> {
        let window = self.windows.iter().find(|it| *it.end() > from.point.clock);
        ensure!(window.is_some() || self.index.flaws.is_empty(), "{}", self.index.flaws.join("; "));
        Ok(window)
    }

    fn routes(
        &self,
        from: &Position,
        is_wanted: impl Fn(PartitionId) -> bool,
        clock: u64,
    ) -> Result<Vec<Route>> {
        let all = (0..self.index.partitions_at(clock).max(from.point.partitions)).map(PartitionId);
        all.filter(|&it| is_wanted(it)).map(|it| from.route(&self.index, it, clock)).collect()
    }
}

impl Position {
    /// It goes only part of the way if the records would take more than `room` bytes.
    pub async fn advance(
        &self,
        archive: &Archive,
        cache: &mut Cache,
        step: Step,
        room: u64,
    ) -> Result<Advance> {
        let Step { mut point, routes, mut is_latest } = step;
        let (clock, all) = self.read_within(archive, &routes, point.clock, room).await?;
        if clock < point.clock {
            let index = Index::refresh(archive, cache).await?;
            let is_whole = index.whole_windows().iter().any(|it| it.contains(&clock));
            ensure!(is_whole, Lost(format!("the archive has a gap after {}", self.point.time)));
            (point, is_latest) = (index.point_at(archive, clock).await, false);
        }
        let (mut bookmarks, mut records) = (BTreeMap::new(), Vec::new());
        for read in all {
            let clocks = [Some(self.point.clock + 1)]
                .into_iter()
                .chain(read.records.clocks().map(|it| it.1));
            ensure!(clocks.is_sorted(), "partition {} has records out of order", read.partition);
            bookmarks.insert(read.partition, read.bookmark);
            records.push((read.partition, read.records));
        }
        Ok(Advance { position: Position { point, bookmarks }, records, is_latest })
    }

    /// Also returns the clock that it has read up to. The records of one clock are never divided.
    async fn read_within(
        &self,
        archive: &Archive,
        routes: &[Route],
        mut clock: u64,
        mut room: u64,
    ) -> Result<(u64, Vec<Replay>)> {
        loop {
            let (keeps, progress) = (Keep::Records, &Progress::default());
            match (Reading { clock, keeps, memory_limit: room, progress })
                .read(archive, routes)
                .await
            {
                Err(_) if progress.bytes() > room => {}
                read => return Ok((clock, read?)),
            }
            match progress.middle_clock().max(self.point.clock + 1) {
                middle if middle < clock => clock = middle,
                _ => room *= 2,
            }
        }
    }

    fn route(&self, index: &Index, partition: PartitionId, clock: u64) -> Result<Route> {
        let Bookmark { at, sequel } = self.bookmarks.get(&partition).copied().unwrap_or_default();
        index.route_from(Base { partition, at, sequel, ..Base::default() }, clock).ok_or_else(
            || {
                let time = self.point.time;
                let gap =
                    format!("the archive has a gap after {time}, which takes new bases to cross");
                Lost([&index.flaws[..], &[gap]].concat().join("; ")).into()
            },
        )
    }
}

/// For each volume, the segment that is one stride along these routes, if any is so long.
fn stride_ends(routes: &[Route]) -> BTreeMap<u64, u64> {
    BTreeMap::from_iter(routes.iter().filter_map(|route| {
        let spans = route.spans.iter();
        spans.flat_map(|(volume, it)| it.segments.clone().map(|it| (*volume, it))).nth(STRIDE)
    }))
}

async fn stride(archive: &Archive, routes: &[Route]) -> Result<Option<u64>> {
    let ends = stride_ends(routes);
    let read = async |(volume, it)| Segment::read(archive, &segment::name(volume, it), &[]).await;
    Ok(try_join_all(ends.into_iter().map(read)).await?.iter().map(|it| it.sample.clock).min())
}
