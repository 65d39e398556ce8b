//! Moves a reading back to a *cut*, at which no commit is restored without one that was acknowledged before it began.
//!
//! The node that ships the system partition finds some ten a second, and lists them in its segments. There are none
//! while a partition is away or the commits leave no room, nor from before cluster version 7. The reading then stays.

use std::ops::RangeInclusive;
use std::time::Duration;

use anyhow::Result;
use shardline_replication::{ClusterVersion, PartitionId};

use super::Timeline;
use crate::Lost;
use crate::format::manifest::Manifest;
use crate::format::segment::{self, Segment};

/// No more than this of acknowledged commits is given up for their order.
const REACH: Duration = Duration::from_millis(250);

impl Timeline<'_> {
    /// For a reading in a window: itself if it restores what a cut does, or if none is within reach.
    pub async fn cut_for(&self, clock: u64, window: &RangeInclusive<u64>) -> Result<u64> {
        match self.find_cut(clock, window).await {
            // The reading of the records names the damage, if it needs those.
            Err(error) if error.is::<Lost>() => Ok(clock),
            found => Ok(found?.unwrap_or(clock)),
        }
    }

    async fn find_cut(&self, clock: u64, window: &RangeInclusive<u64>) -> Result<Option<u64>> {
        let mut cuts = self.cuts_near(clock).await?;
        cuts.retain(|it| window.contains(it));
        let Some(&earlier) = cuts.iter().filter(|&&it| it <= clock).max() else { return Ok(None) };
        if let Some(&later) = cuts.iter().filter(|&&it| it >= clock).min()
            && !self.has_commit_between(clock, later).await?
        {
            return Ok(None);
        }
        let is_near = self.time_before(clock).await <= self.time_before(earlier).await.plus(REACH);
        Ok(is_near.then_some(earlier))
    }

    /// A cut is in the segment whose samples surround it, or else in the next.
    async fn cuts_near(&self, clock: u64) -> Result<Vec<u64>> {
        let has_cuts = |volume: &&Manifest| {
            volume.annex.version >= ClusterVersion::RELEASE_0_7
                && volume.spans.iter().any(|it| it.partition == PartitionId::SYSTEM)
        };
        let all = || self.volumes.iter().copied().filter(has_cuts);
        let ended = all().filter(|it| it.samples[1].clock <= clock);
        let around = all().filter(|it| (it.samples[0].clock..it.samples[1].clock).contains(&clock));
        let mut cuts = Vec::new();
        for volume in around.chain(ended.max_by_key(|it| it.samples[1].clock)) {
            let number = match volume.samples[1].clock <= clock {
                true => volume.segments,
                false => self.locate(volume, |it| it.clock <= clock).await?.0,
            };
            for number in number.saturating_sub(1)..volume.segments.min(number + 2) {
                let name = segment::name(volume.volume, number);
                cuts.extend(Segment::read(self.archive, &name, &[]).await?.cuts);
            }
        }
        Ok(cuts)
    }
}
