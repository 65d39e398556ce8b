//! A node of a standby: the replay of its log goes on from the archive, until it is promoted. Only then
//! does the process start its shards, so meanwhile it has no SQL port and no links to peers.
//!
//! Each node fetches its own replicas' records, and syncs them. It applies them only as far as the
//! others have synced theirs, so there is an instant that all can reach even if the archive is lost.
//!
//! The first member that answers is the *leader*. Only it asks every node and reads every manifest, and
//! the others ask it. All that it tells them stays true, so two leaders cost only the work.

mod deposing;
mod erasure;
mod files;
mod gaps;
mod kept;
mod overruled;
mod store;
mod tasks;

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::net::SocketAddr;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use shardline_archive::{Outlook, Place, Point, Position, Step};
use shardline_replication::{ClusterId, ClusterVersion, Config, Genesis, NodeId, Replay, Status};

use tracing::info;

pub use deposing::{NOTICE, finish_deposing};
pub use kept::KeptCopy;
pub use overruled::leave_if_overruled;
pub use store::Store;
pub use tasks::{GRACE, TOO_FAR_AHEAD, Task};

use self::gaps::Load;
use self::kept::KeptCopies;
use super::Log;
use super::directory::{LOG, write_durably};
use super::restoring::{Plan, Restorer};
use crate::certs::Credentials;
use crate::{http, ports};

const PROMOTION: &str = "promotion";
const PROMOTED: &str = "it has been promoted";
/// How many peers a node asks at a time, where every node asks.
const MOST_ASKED: usize = 16;
/// A leader that has finished no reading for so long may have lost its own way to the archive.
const OUTLOOK_LIFE: Duration = Duration::from_secs(3);
/// A store that has not shown the bases beyond a gap for so long, besides its usual time, has fallen silent.
const BEYOND_GAP_LIFE: Duration = Duration::from_secs(8);

#[derive(Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Standby(Box<Report>),
    Promoted(Promotion),
}

#[derive(Clone, Deserialize, Serialize)]
pub struct Report {
    pub standby: ClusterId,
    pub place: Place,
    /// The node can be promoted to any instant from the one to the other.
    pub applied: Point,
    pub fetched: Point,
    pub is_held: bool,
    pub leads: bool,
    /// How often this process has read the archive to its end.
    pub readings: u64,
    /// How often that has failed, and the bytes that the store has sent.
    pub failed_readings: u64,
    pub received: u64,
    pub errors: BTreeMap<Task, String>,
    /// A later instant, which it can reach only from new bases.
    pub beyond_gap: Option<Point>,
    /// It has failed to fetch, and could not load a new copy either.
    pub cannot_load: bool,
    /// The copy that this process last began to load at a gap, and not for an operator.
    pub crossing_to: Option<ClusterId>,
    /// How many such loads have failed in this process.
    pub failed_crossings: u32,
    /// The cluster that it follows. A standby that 0.4 loaded learns that from the archive.
    pub origin: Option<ClusterId>,
    /// That of the original, as of `fetched`.
    pub version: ClusterVersion,
    /// The instant that was loaded for the copy in use. Release 0.5 leaves out this and the rest.
    pub loaded: Option<Point>,
    /// The copy that it has chosen to load, until it has switched to it or failed.
    pub loading: Option<Load>,
    /// It has loaded that, and is about to restart.
    #[serde(default)]
    pub is_switching: bool,
    #[serde(default)]
    pub kept: Vec<KeptCopy>,
    /// Release 0.6 leaves it out.
    pub memory_limit: Option<u64>,
}

/// An operator's decision. Each node keeps it in a file, to tell those that have missed it.
#[derive(Clone, Deserialize, Serialize)]
pub struct Promotion {
    pub standby: ClusterId,
    /// New for each decision, so nodes that were given different instants cannot form one cluster.
    pub cluster: ClusterId,
    pub point: Point,
    pub without: BTreeSet<NodeId>,
    /// That of the original, as of the point. A file from release 0.4 lacks it.
    pub version: Option<ClusterVersion>,
}

impl Promotion {
    pub fn kept_in(directory: &Path) -> Option<Promotion> {
        serde_json::from_slice(&fs::read(directory.join(PROMOTION)).ok()?).ok()
    }
}

/// Its methods may block.
pub struct Standby {
    config: Config,
    plan: Plan,
    genesis: Genesis,
    pub credentials: Option<Credentials>,
    pub restorer: Arc<Restorer>,
    /// None once it has been promoted, or its log has failed.
    store: Mutex<Option<Store>>,
    /// Says only what is on the disk.
    report: Mutex<Report>,
    /// Its HTTP address, unless this node leads.
    leader: Mutex<Option<String>>,
    /// This node's last reading of the archive, for as long as it goes on reading.
    outlook: Mutex<Option<(Instant, Arc<Outlook>)>>,
    received: Arc<AtomicU64>,
    beyond_gap_due_at: Mutex<Instant>,
    crossing_error: Mutex<Option<String>>,
    /// A promotion waits for the next crossing.
    is_hurried: AtomicBool,
    /// The first clock after the archive's last gap, as of `beyond_gap`.
    resumes_at: AtomicU64,
    /// Locked after the store, and before the report.
    kept: Mutex<KeptCopies>,
    /// A promotion has taken it back to an earlier copy, so it crosses no gap.
    has_gone_back: bool,
    was_asked_to_hold: AtomicBool,
    promotion: OnceLock<Promotion>,
    outcome: Sender<Result<(Replay, Log)>>,
}

/// Returns the log once it is that of a cluster, which is at once unless it is a standby's.
///
/// It sets `is_new` if this process has taken part in the promotion. The log then cannot be an old copy,
/// wherever its files have come from.
pub fn await_promotion(
    (replay, log): (Replay, Log),
    config: &Config,
    restorer: &Arc<Restorer>,
    (address, credentials): (SocketAddr, &Option<Credentials>),
    is_new: &Cell<bool>,
) -> Result<(Replay, Log)> {
    if !replay.is_draft() {
        return Ok((replay, log));
    }
    let store = Store::open(replay, log, &restorer.site.directory.join(LOG))?;
    let (outcome, ended) = channel();
    let kept = KeptCopies::open(&restorer.site.directory, &store.plan)?;
    let report = Report {
        standby: store.plan.cluster,
        place: store.plan.source.place.clone(),
        applied: store.state.applied,
        fetched: store.state.fetched.point,
        is_held: store.state.is_held,
        leads: false,
        readings: 0,
        failed_readings: 0,
        received: 0,
        errors: BTreeMap::new(),
        beyond_gap: None,
        cannot_load: false,
        crossing_to: None,
        failed_crossings: 0,
        origin: store.plan.origin,
        version: store.version(),
        loaded: Some(store.plan.point),
        loading: None,
        is_switching: false,
        kept: kept.promotable().collect(),
        memory_limit: Some(restorer.site.memory_limit),
    };
    info!(place = %report.place, as_of = %report.fetched.time, "standing by");
    let standby = Arc::new(Standby {
        config: config.clone(),
        plan: store.plan.clone(),
        genesis: store.plan.genesis(),
        credentials: credentials.clone(),
        restorer: restorer.clone(),
        store: Mutex::new(Some(store)),
        report: Mutex::new(report),
        leader: Mutex::default(),
        outlook: Mutex::default(),
        received: Arc::default(),
        beyond_gap_due_at: Mutex::new(Instant::now()),
        crossing_error: Mutex::default(),
        is_hurried: AtomicBool::new(false),
        resumes_at: AtomicU64::new(0),
        has_gone_back: kept.has_later(),
        kept: Mutex::new(kept),
        was_asked_to_hold: AtomicBool::new(false),
        promotion: OnceLock::new(),
        outcome,
    });
    let routes = http::standby::routes(standby.clone());
    let port = http::Port::open(ports::listen(address)?, routes, credentials.clone())?;
    tasks::start(&standby)?;
    let promoted = loop {
        credentials.iter().for_each(Credentials::warn_if_running_out);
        match ended.recv_timeout(Duration::from_hours(1)) {
            Err(RecvTimeoutError::Timeout) => {}
            outcome => break outcome??,
        }
    };
    port.close_soon();
    is_new.set(standby.was_asked_to_hold.load(Relaxed));
    std::thread::spawn(move || {
        let clock = standby.promotion.get().map_or(0, |it| it.point.clock);
        standby.restorer.discard().and(standby.kept.lock().delete_through(clock))
    });
    Ok(promoted)
}

fn check_can_spare(genesis: &Genesis, absent: &BTreeSet<NodeId>) -> Result<()> {
    let is_whole = genesis.is_whole_without(absent);
    ensure!(is_whole, "some partitions are only on the nodes that would be left out");
    Ok(())
}

fn contain(work: impl FnOnce() -> Result<()>) -> Result<()> {
    catch_unwind(AssertUnwindSafe(work))
        .unwrap_or_else(|_| Err(anyhow!("the standby failed on a bug")))
}

impl Standby {
    pub fn report(&self) -> Report {
        let mut report = self.report.lock().clone();
        report.received = self.received.load(Relaxed);
        report.is_held |= self.has_gone_back;
        report.beyond_gap.take_if(|_| self.beyond_gap_due_at.lock().elapsed() > BEYOND_GAP_LIFE);
        if let Some(error) = self.crossing_error.lock().clone() {
            report.errors.entry(Task::Apply).or_insert(error);
        }
        report
    }

    pub fn role(&self) -> Role {
        self.promotion
            .get()
            .cloned()
            .map_or_else(|| Role::Standby(self.report().into()), Role::Promoted)
    }

    /// If not, it may be a copy, and the other members' addresses those of its original.
    fn is_in_place(&self) -> bool {
        let own = &self.config.profile;
        let mut profiles = self.plan.members.iter().map(|it| &it.profile);
        profiles.any(|it| it.name == own.name && it.http_address == own.http_address)
    }

    /// Enough for the operator's commands to find the other nodes.
    pub fn status(&self) -> Status {
        let mut members = self.plan.members.clone();
        if !self.is_in_place() {
            for member in &mut members {
                (member.version, member.profile.http_address) = (0, String::new());
                if member.profile.name == self.config.profile.name {
                    (member.version, member.profile) = (2, self.config.profile.clone());
                }
            }
        }
        let Report { version, applied, .. } = *self.report.lock();
        Status {
            profile: self.config.profile.clone(),
            cluster: Some(self.plan.cluster),
            version,
            partition_count: applied.partitions,
            members,
            directory_digest: Some(self.plan.cluster.0),
            copies: Vec::new(),
            moves_wanted: None,
            waits: Vec::new(),
        }
    }

    /// A failure stops the node, since its memory may then be ahead of its log.
    fn change(&self, change: impl FnOnce(&mut Store) -> Result<()>) -> Result<()> {
        let slot = &mut *self.store.lock();
        let store = slot.as_mut().context(PROMOTED)?;
        if let Err(error) = contain(|| change(store)) {
            let copy = anyhow!("{error:#}");
            *slot = None;
            _ = self.outcome.send(Err(error));
            return Err(copy);
        }
        let (report, state) = (&mut *self.report.lock(), &store.state);
        (report.applied, report.fetched) = (state.applied, state.fetched.point);
        (report.is_held, report.version) = (state.is_held, store.version());
        Ok(())
    }

    /// What another node should fetch next. If this fails, that reads the manifests itself.
    pub fn step_for(
        &self,
        node: NodeId,
        from: &Position,
    ) -> Result<Option<(ClusterVersion, Step)>> {
        let fresh = self.outlook.lock().clone().filter(|(at, _)| at.elapsed() < OUTLOOK_LIFE);
        let (_, outlook) = fresh.context("it has not read the archive lately")?;
        ensure!(
            from.point.partitions <= http::admin::MAX_PARTITIONS,
            "there are no such partitions"
        );
        let step = outlook.last_step(from, |it| self.genesis.has_copy_on(it, node))?;
        Ok(step.map(|it| outlook.with_version(it)))
    }

    pub fn check_can_spare(&self, nodes: &BTreeSet<NodeId>) -> Result<()> {
        check_can_spare(&self.genesis, nodes)
    }

    pub fn check_kept_can_spare(&self, copy: ClusterId, nodes: &BTreeSet<NodeId>) -> Result<()> {
        let plan = self.kept.lock().plan_of(copy).context("it has no such copy")?.clone();
        // The asker does not know of those that a reload has removed since.
        let ids = |plan: &Plan| BTreeSet::from_iter(plan.members.iter().map(|it| it.profile.id()));
        check_can_spare(&plan.genesis(), &(nodes | &(&ids(&plan) - &ids(&self.plan))))
    }

    /// The first phase of a promotion.
    pub fn hold(&self, without: &BTreeSet<NodeId>) -> Result<()> {
        self.check_can_spare(without)?;
        self.was_asked_to_hold.store(true, Relaxed);
        self.change(Store::hold)
    }

    pub fn promote(&self, promotion: &Promotion) -> Result<()> {
        let (slot, site) = (&mut *self.store.lock(), &self.restorer.site);
        let Some(store) = slot else {
            ensure!(
                self.promotion.get().is_some_and(|it| it.cluster == promotion.cluster),
                PROMOTED
            );
            return Ok(());
        };
        ensure!(!promotion.without.contains(&site.node), "the promotion leaves this node out");
        store.check(promotion)?;
        write_durably(&site.directory.join(PROMOTION), &serde_json::to_vec(promotion)?)?;
        _ = self.promotion.set(promotion.clone());
        info!(as_of = %promotion.point.time, cluster = %promotion.cluster, "promoted");
        let store = slot.take().expect("it was just checked");
        _ = self.outcome.send(store.promote(promotion, site.node));
        Ok(())
    }
}
