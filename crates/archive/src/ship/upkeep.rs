//! Each node reads the archive back now and then, and takes new bases of what that has lost. The one that
//! leads the system partition does so often, to say what can be restored, and prunes it.

use std::cell::{Cell, RefCell};
use std::convert::Infallible;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use shardline_replication::PartitionId;
use tokio::time::sleep;

use super::monitor::Task;
use super::{Contents, PERIOD, Setting, Shards, Shipper};
use crate::prune::prune;
use crate::{Cache, Index, Moment, staging};

/// It rests for so many times as long as it took to read the manifests.
const REST: u32 = 20;
/// The others read it once in so long for each node, so that together they make few requests.
const AUDIT_PERIOD: Duration = Duration::from_secs(2);
const LONGEST_AUDIT_PERIOD: Duration = Duration::from_mins(5);
const LONGEST_REST: Duration = Duration::from_mins(1);
/// A store that can be read, and has refused every write for so long, is taken to be full.
const REFUSAL: Duration = Duration::from_secs(10);

/// It runs beside the readings, since it lists every piece, which can take far longer than they may.
#[derive(Default)]
struct Pruning {
    /// The latest reading, if this node may prune by it.
    index: Cell<Option<Index>>,
    failure: RefCell<Option<String>>,
}

impl<S: Shards> Shipper<'_, S> {
    pub(super) async fn keep_up(&self) -> Infallible {
        let pruning = &Pruning::default();
        tokio::select! {
            never = self.read_back(pruning) => never,
            never = self.prune_for_ever(pruning) => never,
        }
    }

    async fn prune_for_ever(&self, pruning: &Pruning) -> Infallible {
        loop {
            sleep(PERIOD / 4).await;
            let Some(index) = pruning.index.take() else { continue };
            // A node that is cut off still takes itself for the leader, and misses any later setting.
            let (keep, now) = (self.setting.keep, Moment::now());
            let confirmed = self.shards.confirmed_setting().await;
            if confirmed.as_deref().and_then(Setting::decode).as_ref() != Some(self.setting) {
                continue;
            }
            let outcome = (prune(self.archive, &index, keep, now).await)
                .and(staging::delete_abandoned(&self.archive.place, keep).await);
            drop(index);
            pruning.failure.replace(outcome.as_ref().err().map(|error| format!("{error:#}")));
            if outcome.is_ok() {
                sleep(self.setting.volume_period()).await;
            }
            // The next goes by a fresh reading.
            pruning.index.take();
        }
    }

    async fn read_back(&self, pruning: &Pruning) -> Infallible {
        let mut cache = Cache::default();
        let mut audited_at = Instant::now();
        loop {
            let began = Instant::now();
            let leads =
                self.cursors.borrow().0.get(&PartitionId::SYSTEM).is_some_and(|it| it.leads)
                    || self.resumed_at.get().is_some();
            let mut outcome = match leads {
                true => self.review(pruning, &mut cache).await,
                false => {
                    self.monitor.note_contents(None);
                    Ok(())
                }
            };
            let nodes = self.writer.borrow().peers.len().max(3) as u32;
            if audited_at.elapsed() > (nodes * AUDIT_PERIOD).min(LONGEST_AUDIT_PERIOD) {
                outcome = outcome.and(self.audit(&mut cache).await);
                audited_at = Instant::now();
            }
            let outcome = self.archive.check_key_is_in(&self.setting.source).and(outcome);
            self.monitor.note(Task::Upkeep, outcome);
            sleep((REST * began.elapsed()).clamp(PERIOD / 2, LONGEST_REST)).await;
        }
    }

    /// A manifest may have been deleted, or replaced by an older one whose request was late.
    async fn audit(&self, cache: &mut Cache) -> Result<()> {
        let listed = self.cursors.borrow().clone().0;
        let index = Index::refresh(self.archive, cache).await?;
        self.archive.check_presence().await?;
        let broken = listed.into_iter().filter(|(partition, cursor)| {
            cursor.based_at().is_some() && !index.reaches(*partition, cursor.through)
        });
        self.bases.borrow_mut().note_broken(broken.map(|it| it.0).collect());
        Ok(())
    }

    async fn review(&self, pruning: &Pruning, cache: &mut Cache) -> Result<()> {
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
        // A clone whose volume does not count must not apply its own time to keep. But a full store takes no
        // volume, so it is enough that the archive knows this process, or has all before its first record.
        // One that has dropped records contradicts nothing, and would count if only the store took its volume.
        let is_refused = self.monitor.report().is_some_and(|it| {
            it.errors.contains_key(&Task::Records) && it.lag_seconds > REFUSAL.as_secs_f64()
        });
        let own = self.writer.borrow().incarnation;
        let counts = index.manifests.iter().any(|it| it.writer.peers.contains(&own))
            || self
                .resumed_at
                .get()
                .is_some_and(|it| is_refused || index.reaches(PartitionId::SYSTEM, it));
        pruning.index.set(counts.then_some(index));
        pruning.failure.borrow().iter().try_for_each(|failure| bail!("{failure}"))
    }
}
