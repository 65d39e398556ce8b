//! A standby's two threads. One waits for the archive and one for peers, and a promotion for neither.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::fs;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use shardline_archive::{Archive, Cache, Lost, Outlook, Point, Position, Step, block_on};
use shardline_replication::{ClusterVersion, Profile};
use tracing::{info, warn};

use super::gaps::Crossing;
use super::{Promotion, Report, Role, Standby, contain};
use crate::certs::Credentials;
use crate::http::client::{Api, for_all};
use crate::http::standby::{STANDBY, step_path};
use crate::node::process::directory::NEXT_LOG;
use crate::node::process::disk_space::DiskWatch;
use crate::node::process::memory::room_below;
use crate::node::restoring::{Site, start_again};

pub const PERIOD: Duration = Duration::from_millis(500);
pub const PEER_TIMEOUT: Duration = Duration::from_secs(2);
/// A silent node is waited for so long, so that a restart leaves it fit to be promoted.
pub const GRACE: Duration = Duration::from_mins(1);
/// Why a node fetches no more until it may apply what it has.
pub const TOO_FAR_AHEAD: &str = "it is too far ahead of the other nodes";
pub const DISK_FULL: &str = "its disk is nearly full";

#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Task {
    Fetch,
    Apply,
}

struct Peer<'a> {
    profile: &'a Profile,
    fetched: Point,
    heard_at: Instant,
    is_stuck: bool,
}

pub fn start(standby: &Arc<Standby>) -> Result<()> {
    let (fetcher, applier) = (standby.clone(), standby.clone());
    let fetch = move || {
        fetcher.repeat(Task::Fetch, || {
            let outcome = block_on(fetcher.fetch());
            fetcher.report.lock().failed_readings += u64::from(outcome.is_err());
            outcome.inspect_err(|_| *fetcher.outlook.lock() = None)
        })
    };
    thread::Builder::new().name(shardline_archive::THREAD.into()).spawn(fetch)?;
    thread::Builder::new().name(shardline_archive::THREAD.into()).spawn(move || {
        let (fetched, heard_at) = (applier.report().applied, Instant::now());
        let profiles = applier.plan.members.iter().map(|it| &it.profile);
        let others = profiles.filter(|it| it.id() != applier.config.profile.id());
        let mut peers = Vec::from_iter(others.map(|profile| Peer {
            profile,
            fetched,
            heard_at,
            is_stuck: false,
        }));
        applier.repeat(Task::Apply, || applier.keep_step(&mut peers));
    })?;
    if standby.is_in_place() {
        let standby = standby.clone();
        thread::Builder::new().name(shardline_archive::THREAD.into()).spawn(move || {
            let mut crossing = Crossing::new();
            while standby.store.lock().is_some() {
                let error = contain(|| standby.watch_for_gaps(&mut crossing)).err();
                *standby.crossing_error.lock() = error.map(|it| format!("{it:#}"));
            }
        })?;
    }
    Ok(())
}

impl Standby {
    fn repeat(&self, task: Task, mut step: impl FnMut() -> Result<()>) {
        loop {
            let outcome = contain(&mut step);
            if self.store.lock().is_none() {
                return;
            }
            self.note(task, outcome);
            sleep(PERIOD);
        }
    }

    /// Logs only when a task begins to fail, and when it recovers.
    fn note(&self, task: Task, outcome: Result<()>) {
        let errors = &mut self.report.lock().errors;
        match outcome.map_err(|error| format!("{error:#}")) {
            Ok(()) if errors.remove(&task).is_some() => info!(?task, "the standby goes on"),
            Err(error) if errors.insert(task, error.clone()).is_none() => {
                warn!(?task, error, "the standby is held up; trying again");
            }
            _ => {}
        }
    }

    pub(super) fn free_bytes(&self) -> Result<u64> {
        Ok(DiskWatch::new(&self.restorer.site.directory)?.free_bytes().unwrap_or(u64::MAX))
    }

    fn room_for_unapplied(&self) -> u64 {
        self.restorer.site.memory_limit / 8
    }

    fn is_full(&self) -> bool {
        let limit = self.restorer.site.memory_limit;
        self.row_bytes() > limit || self.row_bytes() > limit / 3 * 2 && self.memory_left() == 0
    }

    /// It goes on following, since the rows are worth more than the room.
    fn check_room_to_serve(&self) -> Result<()> {
        let limit = self.restorer.site.memory_limit;
        let is_short = self.row_bytes() > limit / 2 && self.memory_left() <= limit / 8;
        ensure!(
            !is_short,
            "its memory is nearly full, so it would soon refuse writes if it were promoted"
        );
        Ok(())
    }

    fn row_bytes(&self) -> u64 {
        self.store.lock().as_ref().map_or(0, |it| it.bytes())
    }

    /// By what the process holds. That counts only beside many rows, since the rest soon passes.
    fn memory_left(&self) -> u64 {
        room_below(self.restorer.site.memory_limit)().unwrap_or(u64::MAX)
    }

    async fn fetch(&self) -> Result<()> {
        let mut began = Instant::now();
        let opened = Archive::open_impatiently(&self.plan.source).await;
        let cannot_load = opened.is_err() || self.is_full() || self.check_can_load().is_err();
        self.report.lock().cannot_load = cannot_load;
        let (archive, mut cache) = (opened?.counting_in(self.received.clone()), Cache::default());
        archive.require_id(self.plan.point.archive)?;
        self.report.lock().origin = Some(archive.cluster());
        let site = &self.restorer.site;
        loop {
            ensure!(!self.is_full(), "its rows have reached the memory limit");
            let position = {
                let Some(store) = &*self.store.lock() else { return Ok(()) };
                let has_room = store.unapplied_bytes() <= self.room_for_unapplied();
                ensure!(has_room, TOO_FAR_AHEAD);
                store.state.fetched.clone()
            };
            let fetched = self.fetch_step(&archive, &mut cache, &position).await;
            if fetched.as_ref().is_err_and(|it| it.is::<Lost>()) {
                let is_own = |it| self.genesis.has_copy_on(it, site.node);
                let outlook = Outlook::read(&archive, &mut cache).await?;
                let beyond_gap = outlook.beyond_gap(&position, is_own);
                if let Some(point) = beyond_gap {
                    outlook.probe_bases(&archive, point).await?;
                    self.resumes_at.store(outlook.resumes_at(), Relaxed);
                    *self.beyond_gap_due_at.lock() = Instant::now() + 2 * began.elapsed();
                }
                self.report.lock().beyond_gap = beyond_gap;
            }
            let is_latest = fetched?;
            (self.report.lock().beyond_gap, began) = (None, Instant::now());
            self.report.lock().cannot_load = false;
            self.note(Task::Fetch, Ok(()));
            if is_latest {
                self.report.lock().readings += 1;
                tokio::time::sleep(PERIOD).await;
            }
        }
    }

    /// Returns whether the archive had no later instant.
    async fn fetch_step(
        &self,
        archive: &Archive,
        cache: &mut Cache,
        from: &Position,
    ) -> Result<bool> {
        let Some((version, step)) = self.next_step(archive, cache, from).await? else {
            return Ok(true);
        };
        let advance = from.advance(archive, cache, step, self.room_for_unapplied() / 2).await?;
        archive.copy_files(advance.files(), self, || {}).await?;
        let (is_latest, free) = (advance.is_latest, self.free_bytes()?);
        let fits =
            self.store.lock().as_ref().is_none_or(|it| it.has_disk_for(advance.bytes(), free));
        ensure!(fits, DISK_FULL);
        self.change(|store| store.add(advance, version)).map(|()| is_latest)
    }

    async fn next_step(
        &self,
        archive: &Archive,
        cache: &mut Cache,
        from: &Position,
    ) -> Result<Option<(ClusterVersion, Step)>> {
        let (leader, node) = (self.leader.lock().clone(), self.restorer.site.node);
        let told = leader
            .and_then(|it| self.api().post(&it, &step_path(), &(node, from), PEER_TIMEOUT).ok());
        if let Some(step) = told.and_then(|json| serde_json::from_str(&json).ok()) {
            return Ok(step);
        }
        let outlook = Arc::new(Outlook::read(archive, cache).await?);
        *self.outlook.lock() = Some((Instant::now(), outlook.clone()));
        let step = outlook.step(archive, from, |it| self.genesis.has_copy_on(it, node)).await?;
        Ok(step.map(|it| outlook.with_version(it)))
    }

    /// Applies what the other nodes have fetched too, or follows them into a promotion.
    fn keep_step(&self, peers: &mut [Peer]) -> Result<()> {
        let kept = Promotion::kept_in(&self.restorer.site.directory);
        let (kept, began) = (kept.filter(|it| it.standby == self.plan.cluster), Instant::now());
        let limit = match kept.map(Role::Promoted).or_else(|| self.find_leader(peers)) {
            Some(Role::Promoted(promotion)) => return self.follow(&promotion),
            Some(Role::Standby(leader)) => {
                // Should this node take over, every other gets its grace from then.
                peers.iter_mut().for_each(|peer| peer.heard_at = began);
                Ok(Some(leader.applied))
            }
            None => self.least_fetched(peers, began),
        };
        let free = self.free_bytes()?;
        self.change(|store| {
            if let &Ok(limit) = &limit {
                let fetched = store.state.fetched.point;
                store.apply(limit.filter(|it| it.clock < fetched.clock).unwrap_or(fetched))?;
            }
            store.checkpoint(self.config.checkpoint_bytes.min(store.room_for_log(free) / 2), free)
        })?;
        limit.and_then(|_| self.check_room_to_serve())
    }

    fn is_crowded(&self) -> bool {
        let unapplied = self.store.lock().as_ref().map_or(0, |it| it.unapplied_bytes());
        unapplied > self.room_for_unapplied() / 2
    }

    /// A peer that cannot fetch, or not fast enough, is waited for no longer than a silent one.
    fn is_stuck(&self, peer: &Report) -> bool {
        let Report { applied, fetched, .. } = *self.report.lock();
        (peer.errors.contains_key(&Task::Fetch) || peer.fetched.time.age() > GRACE)
            && peer.fetched.clock <= applied.clock
            && (peer.fetched.clock < applied.clock
                || peer.fetched.time.plus(GRACE) < fetched.time
                || self.is_crowded())
    }

    /// Among the peers that count. Those that have answered since `began` do, unless they are stuck.
    fn least_fetched(&self, peers: &[Peer], began: Instant) -> Result<Option<Point>> {
        let grace = if self.is_crowded() { Duration::ZERO } else { GRACE };
        let (present, absent): (Vec<_>, Vec<_>) =
            peers.iter().partition(|it| it.heard_at + grace >= began && !it.is_stuck);
        let absent = BTreeSet::from_iter(absent.iter().map(|it| it.profile.id()));
        let is_whole = self.genesis.is_whole_without(&absent);
        ensure!(
            is_whole,
            "some partitions are only on nodes that it cannot reach, or that cannot fetch"
        );
        Ok(present.iter().map(|it| it.fetched).min_by_key(|it| it.clock))
    }

    pub(super) fn api(&self) -> Api {
        api_with(&self.credentials)
    }

    /// The role of a peer that has been promoted, or else the leader's. None if this node leads.
    fn find_leader(&self, peers: &mut [Peer]) -> Option<Role> {
        let (api, known) = (self.api(), self.leader.lock().clone());
        let other_standbys = parking_lot::Mutex::new(Vec::new());
        let ask = |address: &str| {
            api.get::<Option<Role>>(address, STANDBY).ok()?.filter(|role| match role {
                Role::Standby(it) if it.standby == self.plan.cluster => true,
                Role::Standby(it) => {
                    other_standbys.lock().push(it.standby);
                    false
                }
                // The others may have crossed a gap while this node was away.
                Role::Promoted(it) => {
                    (it.standby == self.plan.cluster
                        || self.kept.lock().plan_of(it.standby).is_some()
                        || it.without.contains(&self.restorer.site.node))
                        && self.is_in_place()
                }
            })
        };
        match known.and_then(|address| ask(&address)) {
            None => *self.leader.lock() = None,
            Some(Role::Standby(it)) if !it.leads || self.is_stuck(&it) => {
                *self.leader.lock() = None
            }
            role => return role,
        }
        let (roles, mut leader) = (for_all(peers, |it| ask(&it.profile.http_address)), None);
        for (peer, role) in peers.iter_mut().zip(roles) {
            match role {
                Some(Role::Standby(report)) => {
                    (peer.fetched, peer.heard_at) = (report.fetched, Instant::now());
                    peer.is_stuck = self.is_stuck(&report);
                    if peer.profile.name < self.config.profile.name && !peer.is_stuck {
                        leader.get_or_insert((peer.profile.http_address.clone(), report));
                    }
                }
                Some(promoted) => return Some(promoted),
                None => {}
            }
        }
        if let Err(error) = self.follow_into(&other_standbys.lock()) {
            warn!("could not start on the copy that a peer has started on: {error:#}");
        }
        let (address, report) = leader.unzip();
        self.report.lock().leads = address.is_none();
        *self.leader.lock() = address;
        report.map(Role::Standby)
    }

    fn follow(&self, promotion: &Promotion) -> Result<()> {
        let site = &self.restorer.site;
        let is_included = !promotion.without.contains(&site.node);
        if is_included && promotion.standby != self.plan.cluster {
            return self.switch(promotion.standby).map(drop);
        }
        // A disk that lacks the instant is from before the promotion, and has been put back.
        let Report { applied, fetched, .. } = self.report();
        let has_instant = (applied.clock..=fetched.clock).contains(&promotion.point.clock);
        if has_instant && is_included {
            return self.promote(promotion);
        }
        self.kept.lock().delete_through(promotion.point.clock)?;
        join_empty(site).map(drop)
    }
}

pub fn api_with(credentials: &Option<Credentials>) -> Api {
    let credentials = credentials.as_ref().map(|it| it.current());
    Api::with_credentials(credentials.as_ref().map(|it| &it.operator), PEER_TIMEOUT)
}

pub fn join_empty(site: &Site) -> Result<Infallible> {
    site.check_can_restart()?;
    warn!("the standby was promoted without this node; setting its log aside, to join empty");
    fs::create_dir_all(site.directory.join(NEXT_LOG))?;
    start_again()
}
