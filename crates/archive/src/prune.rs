//! Deletes what only instants older than the time to keep would need. Any number of nodes may do that
//! at once, or stop at any step.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use shardline_replication::{PartitionId, Retention};

use crate::format::base::{BASES, Base};
use crate::format::files::{self, LISTS, ListId};
use crate::format::manifest::Manifest;
use crate::format::{FLOORS, floor_name, number_in, segment};
use crate::timeline::Timeline;
use crate::{Archive, Index, Lost, Moment};

/// It counts back from the latest instant that can be restored, so an outage cannot make it delete too
/// much. Nor can clocks that have jumped, since the shippers must also have run for that long.
pub async fn prune(archive: &Archive, index: &Index, keep: Duration, now: Moment) -> Result<()> {
    let timeline = Timeline::of(archive, index);
    let Some(latest) = index.windows().pop().map(|it| *it.end()) else { return Ok(()) };
    let horizon = timeline.time_at(latest).await.min(now).minus(keep);
    let Some(floor) = timeline.clock_at(horizon).await?.map(|it| it.clock.min(latest)) else {
        return Ok(());
    };
    let Some(by_running) = timeline.clock_before(latest, keep).await? else { return Ok(()) };
    let floor = floor.min(by_running);
    let oldest_needed = BTreeMap::from_iter(index.logs.iter().filter_map(|(&partition, log)| {
        let early = log.bases.iter().filter(|base| base.clock <= floor);
        Some((partition, early.max_by_key(|base| (base.clock, base.id))?))
    }));
    let is_superseded =
        |partition, clock| oldest_needed.get(&partition).is_some_and(|it| clock < it.clock);
    let precedes_base = |partition, id| oldest_needed.get(&partition).is_some_and(|it| id <= it.at);
    let volumes = Vec::from_iter(index.manifests.iter().filter(|it| {
        it.samples[1].clock < floor
            && it.extents.iter().all(|extent| extent.through < floor)
            && it.spans.iter().all(|span| precedes_base(span.partition, span.through))
            && it.bases.iter().all(|base| is_superseded(base.partition, base.clock))
    }));
    // By their names, since no manifest lists the pieces that a crash has left.
    let needless = |name: &str| {
        Base::named(name).filter(|&(it, clock)| is_superseded(it, clock)).map(|_| name.to_owned())
    };
    let mut pieces = archive.list(BASES, needless).await?;
    // Else a manifest may be missing, and those segments be needed once it is put back.
    if index.windows().first().is_some_and(|it| *it.start() <= index.floor) {
        pieces.extend(index.latecomers.iter().cloned());
    }
    let (files, lists) = needless_files(archive, &oldest_needed).await?;
    pieces.extend(files);
    let mut bases = index.logs.values().flat_map(|log| &log.bases);
    let is_floor_too_low = bases.any(|it| is_superseded(it.partition, it.clock.max(index.floor)));
    if pieces.is_empty() && lists.is_empty() && volumes.is_empty() && !is_floor_too_low {
        return Ok(());
    }

    // A full store takes not even this until something has been deleted.
    let floored = archive.put(&floor_name(floor), Vec::new()).await;
    archive.delete(pieces).await?;
    archive.delete(lists).await?;
    for Manifest { volume, .. } in volumes {
        let segments = archive.list(&segment::folder(*volume), |it| Some(it.to_owned())).await?;
        archive.delete(segments).await?;
        archive.delete(vec![Manifest::name(*volume)]).await?;
    }
    if floored.is_err() {
        archive.put(&floor_name(floor), Vec::new()).await?;
    }
    let lower = |name: &str| number_in(name).filter(|&it| it < floor).map(floor_name);
    archive.delete(archive.list(FLOORS, lower).await?).await
}

/// The names of those files, and of the lists that are of no more use once they have gone.
async fn needless_files(
    archive: &Archive,
    oldest_needed: &BTreeMap<PartitionId, &Base>,
) -> Result<(Vec<String>, Vec<String>)> {
    let (mut all, mut files, mut lists) =
        (archive.list(LISTS, ListId::parse).await?, Vec::new(), Vec::new());
    all.sort_unstable();
    for own in all.chunk_by(|a, b| a.partition == b.partition) {
        let Some(&base) = oldest_needed.get(&own[0].partition) else { continue };
        let stored = files::stored(archive, base.partition).await?;
        let (earlier, later) = own.split_at(own.partition_point(|it| it.clock < base.clock));
        match retention(archive, earlier, base, later).await {
            Ok(retention) => {
                let needless = stored.into_keys().filter(|&it| retention.is_needless(it));
                files.extend(needless.map(|it| files::name(base.partition, it)));
            }
            Err(error) if !error.is::<Lost>() => return Err(error),
            Err(_) if stored.is_empty() => {}
            // A list that is missing never passes for an empty one. The files wait for a later base.
            Err(_) => continue,
        }
        lists.extend(earlier.iter().map(|it| it.name()));
    }
    Ok((files, lists))
}

async fn retention(
    archive: &Archive,
    earlier: &[ListId],
    oldest: &Base,
    later: &[ListId],
) -> Result<Retention> {
    let oldest = ListId::of(oldest).read(archive).await?;
    let mut retention = Retention { earlier: Vec::new(), oldest, later: Vec::new() };
    for list in later {
        retention.later.push(list.read(archive).await?);
    }
    for list in earlier {
        match list.read(archive).await {
            Err(error) if error.is::<Lost>() => {}
            read => retention.earlier.push(read?),
        }
    }
    Ok(retention)
}
