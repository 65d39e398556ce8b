//! A standby crosses a gap in the archive by loading a new copy beside its own, from the next bases.
//!
//! Both replicas of a partition must number their records alike, so all nodes load the same instant. They need
//! no leader for that: a node loads the latest copy that a peer has, or else the earliest that one is loading,
//! or else the end of the archive. It switches as soon as it has loaded, and waits for nobody.
//!
//! That is safe because it keeps its old copy until the next has passed that on every node, and a promotion takes
//! the latest copy that is whole on the nodes that answer.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::hash::BuildHasher;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use shardline_archive::Point;
use shardline_replication::{ClusterId, Member, NodeId};
use tracing::info;

use super::tasks::{DISK_FULL, PERIOD, Task};
use super::{MOST_ASKED, PROMOTED, Report, Role, Standby};
use crate::http::archive::{RESTORE, RestoreStage};
use crate::http::client::for_all;
use crate::http::standby::STANDBY;
use crate::node::restoring::{Plan, Purpose, Stage, start_again};

/// A gap may close within so long, and an operator's command goes on with a copy that it has loaded.
const DELAY: Duration = Duration::from_secs(10);
const LONGEST_DELAY: Duration = Duration::from_mins(10);

/// A copy's id, and the instant that is loaded for it.
pub type Load = (ClusterId, Point);

pub struct Crossing {
    needed_since: Instant,
    /// It doubles with each load that fails.
    delay: Duration,
    failure: Option<String>,
    /// How many peers it has asked. A large standby's are asked in turns.
    asked: usize,
    /// For each node, the latest clock that it has been seen to have in common with this one, in the same copy.
    in_step: BTreeMap<NodeId, u64>,
}

impl Crossing {
    pub fn new() -> Crossing {
        let (failure, asked, in_step) = Default::default();
        Crossing { needed_since: Instant::now(), delay: DELAY, failure, asked, in_step }
    }
}

/// The copy that a node should load, of those that it and its peers have or are loading.
///
/// The archive has a gap after any instant before `resumes_at`. A load that is unfinished never disturbs a
/// node that follows the archive, nor an earlier load, so a node whose loads fail costs the others nothing.
fn choose<'a>(
    own: &Report,
    peers: impl Iterator<Item = &'a Report> + Clone,
    resumes_at: u64,
) -> Option<Load> {
    let rank = |(id, point): &Load| (point.clock, *id);
    let in_use = own.loaded.map(|it| rank(&(own.standby, it)));
    let is_useful = |it: &Load| Some(rank(it)) > in_use && it.1.clock >= resumes_at;
    let loaded = peers.clone().filter_map(|it| Some((it.standby, it.loaded?)));
    let loading =
        peers.filter_map(|it| it.loading).filter(|_| own.errors.contains_key(&Task::Fetch));
    (loaded.filter(is_useful).max_by_key(rank))
        .or_else(|| loading.filter(is_useful).chain(own.loading).min_by_key(rank))
}

impl Standby {
    /// From some of the members that have a copy of this archive for the same nodes.
    fn ask_peers(&self, asked: &mut usize) -> Vec<(&Member, Report)> {
        let (members, api) = (&self.plan.members, self.api());
        let turn = members.iter().cycle().skip(*asked % members.len());
        let turn = turn.take(MOST_ASKED.min(members.len()));
        let peers = Vec::from_iter(turn.filter(|it| it.profile.id() != self.restorer.site.node));
        *asked += MOST_ASKED;
        let answers = for_all(&peers, |&member| {
            let address = &member.profile.http_address;
            let Role::Standby(report) = api.get::<Option<Role>>(address, STANDBY).ok()?? else {
                return None;
            };
            let is_peer = report.standby == self.plan.cluster
                || report.fetched.archive == self.plan.point.archive
                    && api.status_with_members(address).ok()?.members == *members;
            is_peer.then_some((member, *report))
        });
        answers.into_iter().flatten().collect()
    }

    /// If it switches, it does not return.
    pub(super) fn watch_for_gaps(&self, crossing: &mut Crossing) -> Result<()> {
        sleep(2 * PERIOD);
        let applied = self.report().applied;
        let peers = self.ask_peers(&mut crossing.asked);
        let (own, is_hurried) = (self.report(), self.is_hurried.swap(false, Relaxed));
        if own.is_held {
            return Ok(());
        }
        let in_step = peers.iter().filter(|(_, it)| {
            (it.standby, it.is_held) == (own.standby, false)
                && applied.clock.max(it.applied.clock) <= own.fetched.clock.min(it.fetched.clock)
        });
        let common = |it: &Report| it.fetched.clock.min(own.fetched.clock);
        crossing.in_step.extend(in_step.map(|(member, it)| (member.profile.id(), common(it))));
        crossing.in_step.insert(self.restorer.site.node, own.fetched.clock);

        let resumes_at = own.beyond_gap.map_or(0, |_| self.resumes_at.load(Relaxed));
        let wanted = choose(&own, peers.iter().map(|it| &it.1), resumes_at)
            .or(own.beyond_gap.map(|point| (self.id_for(point), point)));
        let lacks_room = own.errors.get(&Task::Fetch).is_some_and(|why| why == DISK_FULL)
            || wanted.is_some() && own.loading.is_none() && !self.has_room_to_load()?;
        self.delete_needless_copies(&crossing.in_step, lacks_room)?;

        let Some(wanted) = wanted else {
            (crossing.needed_since, crossing.delay, crossing.failure) =
                (Instant::now(), DELAY, None);
            return Ok(());
        };
        if let Err(error) = self.cross(crossing, wanted, &own, &peers, is_hurried) {
            let report = &mut *self.report.lock();
            (report.loading, report.is_switching) = (None, false);
            report.failed_crossings += 1;
            (crossing.needed_since, crossing.delay) =
                (Instant::now(), LONGEST_DELAY.min(2 * crossing.delay));
            crossing.failure = Some(format!("could not cross the gap: {error:#}"));
        }
        crossing.failure.iter().try_for_each(|failure| bail!("{failure}"))
    }

    /// Nodes that choose the same instant choose the same copy, even if they cannot reach each other.
    fn id_for(&self, point: Point) -> ClusterId {
        let members = Vec::from_iter(self.plan.members.iter().map(|it| it.incarnation));
        let key = (point.archive, point.clock, point.partitions, members);
        ClusterId(rustc_hash::FxBuildHasher.hash_one(key).max(1))
    }

    /// A kept copy goes once the present one has passed it on every node. If the disk `lacks_room`, it is enough
    /// that the present one is whole, since to keep it would cost the commits that the node could not fetch.
    fn delete_needless_copies(
        &self,
        in_step: &BTreeMap<NodeId, u64>,
        lacks_room: bool,
    ) -> Result<()> {
        let members = self.plan.members.iter().map(|it| it.profile.id());
        let lacking = BTreeSet::from_iter(members.filter(|it| !in_step.contains_key(it)));
        let passed = match lacks_room && self.genesis.is_whole_without(&lacking) {
            true => Some(u64::MAX),
            false => in_step.values().copied().min().filter(|_| lacking.is_empty()),
        };
        let Some(passed) = passed else { return Ok(()) };
        let kept = &mut *self.kept.lock();
        self.report.lock().kept.retain(|it| it.fetched.clock > passed);
        kept.delete_through(passed)
    }

    /// Takes one step towards the `wanted` copy. An error means that a load has failed.
    fn cross(
        &self,
        crossing: &mut Crossing,
        wanted: Load,
        own: &Report,
        peers: &[(&Member, Report)],
        is_hurried: bool,
    ) -> Result<()> {
        let stage = self.restorer.stage()?;
        let is_begun = own.loading.is_some_and(|it| it.0 == wanted.0);
        let is_own = |id| own.loading.is_some_and(|it| it.0 == id);
        if stage.as_ref().is_some_and(|it| !is_own(it.0)) {
            // An operator's load has taken the place of any of its own.
            let report = &mut *self.report.lock();
            (report.loading, report.is_switching) = (None, false);
        }
        let is_due = match stage {
            Some((id, Stage::Failed(why))) if is_own(id) => bail!(why),
            None if own.loading.is_some() => bail!("its load was called off"),
            Some((id, Stage::Loading { .. })) if is_own(id) => !is_begun,
            // It says so for one turn, so that no peer or promotion takes its restart for a failure.
            Some((id, Stage::Ready))
                if id == wanted.0 && (is_begun || id == self.id_for(wanted.1)) =>
            {
                if own.is_switching {
                    return self.switch(id).map(drop);
                }
                let report = &mut *self.report.lock();
                (report.loading, report.is_switching) = (Some(wanted), true);
                false
            }
            Some((id, Stage::Ready)) if is_own(id) => true,
            // The others are an operator's.
            Some((_, Stage::Loading { .. })) => {
                crossing.needed_since = Instant::now();
                false
            }
            Some((_, Stage::Ready)) => crossing.needed_since.elapsed() > crossing.delay,
            None | Some((_, Stage::Failed(_))) => {
                let has_company = peers.iter().any(|(_, it)| {
                    it.loading.is_some_and(|it| it.0 == wanted.0)
                        || it.standby == wanted.0 && wanted.1.clock > self.plan.point.clock
                });
                is_hurried
                    || has_company && crossing.failure.is_none()
                    || crossing.needed_since.elapsed() > crossing.delay
            }
        };
        if is_due && self.is_being_reloaded(peers) {
            crossing.needed_since = Instant::now();
        } else if is_due {
            self.load(wanted)?;
            self.report.lock().loading = Some(wanted);
        }
        Ok(())
    }

    /// Whether an operator's command waits for some peer, and so still needs what this node has loaded for it.
    fn is_being_reloaded(&self, peers: &[(&Member, Report)]) -> bool {
        let api = self.api();
        let answers = for_all(peers, |(member, report)| {
            let stage = api.get::<RestoreStage>(&member.profile.http_address, RESTORE);
            matches!(stage, Ok(Some((id, Stage::Loading { .. }))) if report.crossing_to != Some(id))
        });
        answers.contains(&true)
    }

    pub fn hurry(&self) {
        self.is_hurried.store(true, Relaxed);
    }

    fn has_room_to_load(&self) -> Result<bool> {
        let rows = self.store.lock().as_ref().context(PROMOTED)?.bytes();
        Ok(self.free_bytes()? > rows + rows / 4 + shardline_wal::OVERHEAD_BYTES)
    }

    pub(super) fn check_can_load(&self) -> Result<()> {
        ensure!(self.has_room_to_load()?, "its disk has no room for a second copy");
        self.restorer.site.check_can_restart()
    }

    pub fn load(&self, (cluster, point): Load) -> Result<()> {
        self.check_can_load()?;
        let mut report = self.report.lock();
        (report.crossing_to, report.loading, report.is_switching) = (Some(cluster), None, false);
        drop(report);
        self.restorer.load(Plan { point, cluster, purpose: Purpose::Reload, ..self.plan.clone() })
    }

    /// Starts again on a copy that it has loaded or kept, and keeps the present one.
    /// Once a promotion has begun, only that can need another copy, and it asks for a kept one.
    pub fn switch(&self, cluster: ClusterId) -> Result<Infallible> {
        let (store, kept) = (self.store.lock(), self.kept.lock());
        let store = store.as_ref().context(PROMOTED)?;
        if kept.plan_of(cluster).is_some() {
            self.restorer.site.check_can_restart()?;
            kept.keep(store, || kept.install(cluster))?;
            info!(%cluster, "starting again, on a kept copy, for a promotion");
        } else {
            ensure!(!store.state.is_held, "a promotion has begun");
            kept.keep(store, || self.restorer.install(cluster))?;
            info!(%cluster, "starting again, on the copy from beyond the gap");
        }
        start_again()
    }

    /// The same for a copy that an operator has had loaded. It returns, so that the order can be answered, and
    /// the node must then start again.
    pub fn install_reload(&self, cluster: ClusterId) -> Result<()> {
        let (store, kept) = (self.store.lock(), self.kept.lock());
        kept.keep(store.as_ref().context(PROMOTED)?, || self.restorer.install(cluster))?;
        // Or the log would move on from its summary.
        std::mem::forget(store);
        Ok(())
    }

    /// Finishes a reload that was cut short, if a peer has started on a copy that is ready here.
    pub(super) fn follow_into(&self, standbys: &[ClusterId]) -> Result<()> {
        match self.restorer.stage()? {
            Some((cluster, Stage::Ready)) if standbys.contains(&cluster) => {
                let Report { is_held, loading, .. } = self.report();
                if is_held || loading.is_some_and(|it| it.0 == cluster) {
                    return Ok(());
                }
                self.switch(cluster).map(drop)
            }
            _ => Ok(()),
        }
    }
}
