//! A standby crosses a gap in the archive by loading a new copy beside its own, from the next bases.
//!
//! No node can do that alone, since both replicas of a partition must number their records alike. So the
//! first member has them all load, and is the first to switch. Until then the old copy can be promoted,
//! and a promotion calls the load off. A node that misses the order to switch follows a peer that has not.
//!
//! They go on without a node that stays away or cannot load, if it can be spared. When it returns
//! with its old copy, they all load once more. One that is only slow goes on loading, and then follows them.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use shardline_archive::Point;
use shardline_replication::{ClusterId, Member, NodeId};
use tracing::info;

use super::tasks::{PEER_TIMEOUT, PERIOD};
use super::{PROMOTED, Report, Role, Standby};
use crate::http::archive::{RESTORE, RestoreOrder, RestoreStage};
use crate::http::client::{Api, for_all};
use crate::http::standby::{STANDBY, StandbyOrder};
use crate::node::restoring::{Plan, Purpose, Stage, start_again};

/// A gap may close within so long, and an operator's command goes on with a copy that it has loaded.
const DELAY: Duration = Duration::from_secs(10);
/// A node that is only restarting is waited for, since it would cost a second load.
const ABSENCE: Duration = Duration::from_secs(20);
const LONGEST_DELAY: Duration = Duration::from_mins(10);
/// How long a node may be silent as it loads.
const PATIENCE: Duration = Duration::from_mins(1);

pub struct Crossing {
    needed_since: Instant,
    /// It doubles with each load that fails.
    delay: Duration,
    failure: Option<String>,
    /// If not, the loads are only to take back a node with an older copy.
    is_at_gap: bool,
}

impl Crossing {
    pub fn new() -> Crossing {
        Crossing { needed_since: Instant::now(), delay: DELAY, failure: None, is_at_gap: false }
    }
}

impl Standby {
    fn ask_all<T: Send>(
        &self,
        members: &[&Member],
        ask: impl Fn(&Api, &str) -> Result<T> + Sync,
    ) -> Vec<Result<T>> {
        let api = self.api();
        for_all(members, |Member { profile, .. }| {
            ask(&api, &profile.http_address).with_context(|| profile.name.clone())
        })
    }

    /// From the members that have a copy, if only an older one. None if any has been promoted.
    fn reports(&self) -> Option<Vec<(&Member, Report)>> {
        let members = Vec::from_iter(&self.plan.members);
        let roles = self.ask_all(&members, |api, address| {
            let role: Role = api.get::<Option<_>>(address, STANDBY)?.context("it has no copy")?;
            if let Role::Standby(report) = &role
                && report.standby != self.plan.cluster
            {
                ensure!(report.fetched.archive == self.plan.point.archive);
                ensure!(api.status_with_members(address)?.members == self.plan.members);
            }
            Ok(role)
        });
        let answers =
            members.into_iter().zip(roles).filter_map(|(member, role)| match role.ok()? {
                Role::Standby(report) => Some(Some((member, report))),
                Role::Promoted(_) => Some(None),
            });
        answers.collect()
    }

    fn stages(&self, members: &[&Member]) -> impl Iterator<Item = Result<RestoreStage>> {
        self.ask_all(members, |api, address| api.get(address, RESTORE)).into_iter()
    }

    /// Only the first member that answers acts. If it switches, it does not return.
    pub(super) fn watch_for_gaps(&self, crossing: &mut Crossing) -> Result<()> {
        sleep(3 * PERIOD);
        let (leads, is_hurried) = (self.report.lock().leads, self.is_hurried.swap(false, Relaxed));
        let mut answers = leads.then(|| self.reports()).flatten().unwrap_or_default();
        let can_load =
            |member: &Member| answers.iter().any(|it| it.0 == member && !it.1.cannot_load);
        let unable = self.plan.members.iter().filter(|it| !can_load(it));
        if self.genesis.is_whole_without(&unable.map(|it| it.profile.id()).collect()) {
            answers.retain(|(_, report)| !report.cannot_load);
        }
        let (present, reports): (Vec<_>, Vec<_>) = answers.into_iter().unzip();
        let is_first =
            present.iter().map(|it| &it.profile.name).min() == Some(&self.config.profile.name);
        let is_needed =
            reports.iter().any(|it| it.beyond_gap.is_some() || it.standby != self.plan.cluster);
        if !is_first || !is_needed || reports.iter().any(|it| it.is_held) {
            *crossing = Crossing::new();
            return Ok(());
        }
        let absent = self.plan.members.iter().filter(|it| !present.contains(it));
        let absent = BTreeSet::from_iter(absent.map(|it| it.profile.id()));
        ensure!(
            self.genesis.is_whole_without(&absent),
            "too many nodes are away to cross the gap, but by `shardline standby --reload`"
        );
        let newest = reports.iter().max_by_key(|it| it.fetched.clock).map(|it| it.standby);
        let is_at_gap =
            reports.iter().any(|it| Some(it.standby) == newest && it.beyond_gap.is_some());
        if is_at_gap && !crossing.is_at_gap {
            *crossing = Crossing { is_at_gap, ..Crossing::new() };
        }
        let grace = if absent.is_empty() { Duration::ZERO } else { ABSENCE };
        let delay = grace + if is_hurried { DELAY } else { crossing.delay };
        let stages = self.stages(&present).collect::<Result<Vec<_>>>()?;
        let may_hurry =
            absent.is_empty() && stages.iter().flatten().all(|it| matches!(it.1, Stage::Failed(_)));
        // A load whose leader has gone is not waited for.
        let is_reloading = |(stage, report): (&RestoreStage, &Report)| matches!(stage, Some((it, Stage::Loading { .. })) if report.crossing_to != Some(*it));
        if stages.iter().zip(&reports).any(is_reloading) {
            crossing.needed_since = Instant::now();
        } else if crossing.needed_since.elapsed() > delay || is_hurried && may_hurry {
            let points = reports.iter().map(|it| it.beyond_gap.unwrap_or(it.fetched));
            let point = points.max_by_key(|it| it.clock).expect("a report shows the need");
            let following = present.iter().zip(&reports);
            let following = following.filter(|(_, it)| !is_at_gap && Some(it.standby) == newest);
            let following = Vec::from_iter(following.map(|it| *it.0));
            let Err(error) = self.cross(&present, &following, point);
            *self.report.lock().failed_crossings.get_or_insert(0) += 1;
            *crossing = Crossing {
                needed_since: Instant::now(),
                delay: LONGEST_DELAY.min(2 * crossing.delay),
                failure: Some(format!("could not cross the gap: {error:#}")),
                is_at_gap,
            };
        }
        crossing.failure.iter().try_for_each(|failure| bail!("{failure}"))
    }

    pub fn hurry(&self) {
        self.is_hurried.store(true, Relaxed);
    }

    fn cross(
        &self,
        members: &[&Member],
        following: &[&Member],
        point: Point,
    ) -> Result<Infallible> {
        let cluster = ClusterId(getrandom::u64()?.max(1));
        let tell_others = || {
            self.ask_all(members, |api, address| {
                ensure!(address != self.config.profile.http_address);
                api.post(address, STANDBY, &StandbyOrder::Switch(cluster), PEER_TIMEOUT)
            });
        };
        let failed = match self.load_everywhere(members, following, cluster, point) {
            Ok(left) if left.contains(&self.config.profile.id()) => {
                tell_others();
                bail!("the other nodes have gone on without this one");
            }
            loaded => loaded.and_then(|_| self.switch(cluster, tell_others)),
        };
        self.ask_all(members, |api, address| {
            ensure!(api.get::<RestoreStage>(address, RESTORE)?.is_some_and(|it| it.0 == cluster));
            api.post(address, RESTORE, &RestoreOrder::Discard, PATIENCE)
        });
        failed
    }

    /// Returns the nodes to go on without. Those have failed, or taken twice as long as the others.
    ///
    /// If some are `following` the archive already, none of them is left, and any failure ends it.
    fn load_everywhere(
        &self,
        members: &[&Member],
        following: &[&Member],
        cluster: ClusterId,
        point: Point,
    ) -> Result<BTreeSet<NodeId>> {
        let (order, began) = (StandbyOrder::Load(cluster, point), Instant::now());
        let told =
            self.ask_all(members, |api, address| api.post(address, STANDBY, &order, PATIENCE));
        told.into_iter().try_for_each(|it| it.map(drop))?;
        let (mut heard_at, mut enough_took) = (vec![Instant::now(); members.len()], None);
        loop {
            sleep(PERIOD);
            let mut unready =
                BTreeSet::from_iter(self.plan.members.iter().map(|it| it.profile.id()));
            let (mut hopeless, mut failure) = (unready.clone(), None);
            for ((stage, member), heard_at) in self.stages(members).zip(members).zip(&mut heard_at)
            {
                if stage.is_ok() {
                    *heard_at = Instant::now();
                }
                let why = match stage.map(|it| it.filter(|it| it.0 == cluster)) {
                    Ok(Some((_, Stage::Ready))) => {
                        unready.remove(&member.profile.id());
                        None
                    }
                    Ok(Some((_, Stage::Loading { .. }))) => None,
                    Ok(Some((_, Stage::Failed(why)))) => Some(why),
                    // It can load again, which is better than one copy of its partitions.
                    Ok(None) => bail!("a node has restarted, or has been given another load"),
                    Err(_) => (heard_at.elapsed() > PATIENCE).then(|| "it does not answer".into()),
                };
                match why {
                    Some(why) => failure = Some(format!("{}: {why}", member.profile.name)),
                    None => _ = hopeless.remove(&member.profile.id()),
                }
            }
            ensure!(!self.report().is_held, "a promotion has begun");
            if let Some(failure) = failure {
                ensure!(following.is_empty() && self.genesis.is_whole_without(&hopeless), failure);
            }
            if self.genesis.is_whole_without(&unready)
                && !following.iter().any(|it| unready.contains(&it.profile.id()))
            {
                let took: Duration = *enough_took.get_or_insert(began.elapsed());
                if unready == hopeless || began.elapsed() > took + took.max(ABSENCE) {
                    return Ok(unready);
                }
            }
        }
    }

    pub(super) fn check_can_load(&self) -> Result<()> {
        let rows = self.store.lock().as_ref().context(PROMOTED)?.bytes();
        let has_room = self.free_bytes()? > rows + rows / 4 + shardline_wal::OVERHEAD_BYTES;
        ensure!(has_room, "its disk has no room for a second copy");
        self.restorer.site.check_can_restart()
    }

    pub fn load(&self, cluster: ClusterId, point: Point) -> Result<()> {
        self.check_can_load()?;
        self.report.lock().crossing_to = Some(cluster);
        self.restorer.load(Plan { point, cluster, purpose: Purpose::Reload, ..self.plan.clone() })
    }

    /// Starts again on the new copy. The old one is deleted, or each gap would take more of the disk.
    pub fn switch(&self, cluster: ClusterId, announce: impl FnOnce()) -> Result<Infallible> {
        let store = self.store.lock();
        ensure!(!store.as_ref().context(PROMOTED)?.state.is_held, "a promotion has begun");
        self.restorer.install(cluster)?;
        info!(%cluster, "starting again, on the copy from beyond the gap");
        announce();
        self.restorer.give_up_own_log();
        start_again()
    }

    /// Finishes a switch or a reload that was cut short, if a peer has started on a copy that is ready here.
    pub(super) fn follow_into(&self, standbys: &[ClusterId]) -> Result<()> {
        let store = self.store.lock();
        let stage = self.restorer.stage()?;
        match stage {
            Some((cluster, Stage::Loading { .. })) => {
                self.is_left_behind.fetch_or(standbys.contains(&cluster), Relaxed);
            }
            _ => self.is_left_behind.store(false, Relaxed),
        }
        if let Some((cluster, Stage::Ready)) = stage
            && standbys.contains(&cluster)
            && store.is_some()
        {
            self.restorer.install(cluster)?;
            info!(%cluster, "starting again, on the copy that a peer has started on");
            if self.report.lock().crossing_to == Some(cluster) {
                self.restorer.give_up_own_log();
            }
            start_again();
        }
        Ok(())
    }
}
