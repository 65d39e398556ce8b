//! The node that leads the system partition also reads the archive back, to say what can be restored
//! from it, and prunes it.

use std::convert::Infallible;
use std::time::{Duration, Instant};

use anyhow::Result;
use shardline_replication::PartitionId;
use tokio::time::sleep;

use super::monitor::Task;
use super::{Contents, PERIOD, Shipper};
use crate::prune::prune;
use crate::{Cache, Index, Moment};

/// It rests for so many times as long as it took to read the manifests.
const REST: u32 = 20;
const LONGEST_REST: Duration = Duration::from_mins(1);

impl<S> Shipper<'_, S> {
    pub(super) async fn keep_up(&self) -> Infallible {
        let (mut pruned_at, mut cache) = Default::default();
        loop {
            let began = Instant::now();
            let leads =
                self.cursors.borrow().0.get(&PartitionId::SYSTEM).is_some_and(|it| it.leads);
            let outcome = match leads {
                true => self.review(&mut pruned_at, &mut cache).await,
                false => {
                    self.monitor.note_contents(None);
                    Ok(())
                }
            };
            self.monitor.note(Task::Upkeep, outcome);
            sleep((REST * began.elapsed()).clamp(PERIOD / 2, LONGEST_REST)).await;
        }
    }

    async fn review(&self, pruned_at: &mut Option<Instant>, cache: &mut Cache) -> Result<()> {
        self.archive.check_presence().await?;
        let index = Index::refresh(self.archive, cache).await?;
        let windows = index.windows();
        let reached = windows.last().map(|it| *it.end()).zip(self.first_clock.get());
        self.monitor.note_contents(Some(Contents {
            periods: index.periods(self.archive).await,
            gaps: windows.len().saturating_sub(1),
            is_continued: reached.is_some_and(|(latest, first)| latest >= first),
            flaws: index.flaws.clone(),
        }));
        // A clone whose volume does not count must not apply its own time to keep.
        let counts = index.manifests.iter().any(|it| it.volume == self.position.get().0);
        if counts && pruned_at.is_none_or(|at| at.elapsed() >= self.setting.volume_period()) {
            prune(self.archive, &index, self.setting.keep, Moment::now()).await?;
            *pruned_at = Some(Instant::now());
        }
        Ok(())
    }
}
