//! A node's part in a restore from an archive.
//!
//! Beside its own log, it writes the one that it would have in the restored cluster. That reads every
//! piece it needs, and changes nothing. Once all nodes have done so, each is told to start again on it.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::os::unix::process::CommandExt;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::PathBuf;
use std::sync::LazyLock;
use std::sync::{Arc, OnceLock};
use std::thread::{self, JoinHandle};

use anyhow::{Context, Result, anyhow, ensure};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use shardline_archive::{
    Archive, FileStore, Index, Keep, Point, Position, Progress, Reading, Source, THREAD,
};
use shardline_replication::{ClusterId, Genesis, Member, NodeId, PartitionId, Placement};
use shardline_sql::{first_change_after_restore, pause_expiry_after_restore, skip_lost_numbers};
use shardline_store::{File, Rows, clock_header};
use shardline_transaction::Ceiling;

use super::Storage;
use super::cold_files::IdleFiles;
use super::directory::{LOG, NEXT_LOG, rename_durably};
use super::row_files::RESTORING;
use super::standby::Store;
use crate::certs::{NodeCredentials, RuleFiles};
use crate::http::admin::MAX_PARTITIONS;

/// Followed by the id of the cluster that it is for.
const READY: &str = "log-restored-";
pub const WRITES_AN_FSYNC: usize = 8;
/// A standby keeps its rows in memory while it is reloaded, so it reads the new ones in so many shares.
const RELOAD_SHARES: usize = 8;

/// The same for every node.
#[derive(Clone, Deserialize, Serialize)]
pub struct Plan {
    pub source: Source,
    pub point: Point,
    pub cluster: ClusterId,
    pub members: Vec<Member>,
    pub founded_with: u32,
    pub purpose: Purpose,
    /// The cluster that the archive is of. Release 0.4 leaves it out.
    pub origin: Option<ClusterId>,
    /// Since cluster version 7. Where the partitions go, unless that is as in any new cluster.
    #[serde(default)]
    pub placements: Vec<Placement>,
    /// Since cluster version 7. Where a restore's counters go on from, unless they are further.
    #[serde(default)]
    pub ceilings: Vec<Ceiling>,
}

#[derive(Clone, Copy, Eq, PartialEq, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Purpose {
    Restore,
    Standby,
    /// Of a cluster that is a standby already.
    Reload,
}

impl Plan {
    pub fn genesis(&self) -> Genesis {
        Genesis::new(self.cluster, self.members.clone(), self.founded_with, self.point.partitions)
            .placed(&self.placements)
    }
}

#[derive(Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    Loading { done: u64, total: u64 },
    Failed(String),
    Ready,
}

#[derive(Clone)]
pub struct Site {
    pub node: NodeId,
    pub directory: PathBuf,
    pub storage: Storage,
    pub memory_limit: u64,
    pub threads: usize,
    pub certs: Option<PathBuf>,
    pub rule_files: Option<RuleFiles>,
}

/// Its methods may block.
pub struct Restorer {
    pub site: Site,
    job: Mutex<Option<Job>>,
}

struct Job {
    cluster: ClusterId,
    state: Arc<(Progress, OnceLock<String>)>,
    thread: JoinHandle<()>,
}

impl Restorer {
    pub fn new(site: Site) -> Restorer {
        // `start_again` leaves the process with the name of the link that it ran.
        if fs::read("/proc/self/comm").is_ok_and(|name| name == b"exe\n") {
            _ = fs::write("/proc/self/comm", "shardline");
        }
        // A crash may have left it.
        _ = fs::remove_dir_all(site.directory.join(RESTORING));
        Restorer { site, job: Mutex::new(None) }
    }

    /// Takes the place of any earlier one.
    pub fn load(&self, plan: Plan) -> Result<()> {
        let is_member = plan.members.iter().any(|it| it.profile.id() == self.site.node);
        ensure!(is_member, "the plan omits this node");
        let members = BTreeSet::from_iter(plan.members.iter().map(|it| it.profile.id()));
        let mut placed = plan.placements.iter().flat_map(|it| it.nodes());
        ensure!(placed.all(|it| members.contains(&it)), "the plan has no such node");
        self.site.check_can_restart()?;
        ensure!(
            (1..=MAX_PARTITIONS).contains(&plan.point.partitions),
            "the plan has no such partitions"
        );
        tracing::info!(place = %plan.source.place, as_of = %plan.point.time, "loading a restore");
        let job = &mut *self.job.lock();
        self.end(job)?;
        let (cluster, state) = (plan.cluster, Arc::<(Progress, OnceLock<String>)>::default());
        let (site, shared) = (self.site.clone(), state.clone());
        let thread = thread::Builder::new().name(THREAD.into()).spawn(move || {
            let (progress, failure) = &*shared;
            let written = catch_unwind(AssertUnwindSafe(|| site.write_log(plan, progress)));
            if let Err(error) = written.unwrap_or_else(|_| Err(anyhow!("it failed on a bug"))) {
                _ = fs::remove_dir_all(site.directory.join(RESTORING));
                _ = failure.set(format!("{error:#}"));
            }
        })?;
        *job = Some(Job { cluster, state, thread });
        Ok(())
    }

    pub fn discard(&self) -> Result<()> {
        self.end(&mut self.job.lock())
    }

    fn end(&self, job: &mut Option<Job>) -> Result<()> {
        if let Some(Job { state, thread, .. }) = job.take() {
            state.0.cancel();
            thread.join().expect("it catches its panics");
        }
        while let Some(cluster) = self.site.ready_for()? {
            fs::remove_dir_all(self.site.ready_log(cluster))?;
        }
        Ok(())
    }

    /// With the id that the restored cluster is to have.
    pub fn stage(&self) -> Result<Option<(ClusterId, Stage)>> {
        let job = self.job.lock();
        let unfinished = job.as_ref().map(|Job { cluster, state, .. }| {
            let (done, total) = state.0.steps();
            (*cluster, state.1.get().cloned().map_or(Stage::Loading { done, total }, Stage::Failed))
        });
        Ok(self.site.ready_for()?.map(|cluster| (cluster, Stage::Ready)).or(unfinished))
    }

    /// From now on the node starts on the restored log.
    pub fn install(&self, cluster: ClusterId) -> Result<()> {
        self.site.check_can_restart()?;
        let (_job, next) = (self.job.lock(), self.site.directory.join(NEXT_LOG));
        rename_durably(&self.site.ready_log(cluster), &next)
            .context("it has not loaded that restore")
    }
}

impl Site {
    /// It may be running on certificates, keys or rules whose files have since been spoiled.
    pub fn check_can_restart(&self) -> Result<()> {
        let load = || {
            self.certs.as_deref().map(NodeCredentials::load).transpose()?;
            self.rule_files.as_ref().map(RuleFiles::load).transpose()?;
            self.storage.check_key_file()
        };
        load().context("the node could not start again")
    }

    fn ready_log(&self, cluster: ClusterId) -> PathBuf {
        self.directory.join(format!("{READY}{cluster}"))
    }

    fn ready_for(&self) -> Result<Option<ClusterId>> {
        Ok(fs::read_dir(&self.directory)?.flatten().find_map(|entry| {
            u64::from_str_radix(entry.file_name().to_str()?.strip_prefix(READY)?, 16)
                .ok()
                .map(ClusterId)
        }))
    }

    fn write_log(&self, plan: Plan, progress: &Progress) -> Result<()> {
        let index = &progress.block_on(async {
            let archive = Archive::open(&plan.source).await?;
            archive.require_id(plan.point.archive)?;
            ensure!(archive.founded_with() == plan.founded_with, "the plan has no such partitions");
            Index::read(&archive).await
        })?;
        let (genesis, draft) = (plan.genesis(), self.directory.join(RESTORING));
        let version = index.version_at(plan.point.clock);
        let log = Mutex::new(self.storage.open(&draft)?);
        let (point, memory_limit) = (plan.point, self.memory_limit);
        let reading = Reading { clock: point.clock, keeps: Keep::Rows, memory_limit, progress };
        let files = NextFiles {
            next: IdleFiles::new(draft.clone()),
            present: IdleFiles::new(self.directory.join(LOG)),
        };
        let write = |partition, mut rows: Rows| {
            reading.copy_files(&plan.source, (partition, &rows), &files)?;
            if plan.purpose == Purpose::Restore {
                let mut change = first_change_after_restore(&rows, plan.point.clock, plan.cluster);
                // Both replicas must do the same, and until then one may run a release that does not.
                if version >= shardline_replication::ClusterVersion::RELEASE_0_7 {
                    skip_lost_numbers(&rows, &mut change);
                    let own = plan.ceilings.iter().filter(|it| it.partition == partition);
                    own.for_each(|it| it.raise(&rows, &mut change));
                }
                let (clock, pauses) =
                    (clock_header(plan.point.clock_by_now()), pause_expiry_after_restore(&rows));
                rows.apply(&[&clock, change.as_bytes(), pauses.as_bytes()].concat());
            }
            let mut writes = Genesis::replica(partition, rows, version).peekable();
            while writes.peek().is_some() {
                let group = Vec::from_iter(writes.by_ref().take(WRITES_AN_FSYNC));
                log.lock().append(&group)?;
            }
            Ok(())
        };

        let (partitions, mut bookmarks) = (genesis.replicas_on(self.node), BTreeMap::new());
        let shares = if plan.purpose == Purpose::Reload { RELOAD_SHARES } else { 1 };
        for share in partitions.chunks(partitions.len().div_ceil(shares).max(1)) {
            bookmarks.extend(reading.run((&plan.source, index), share, self.threads, write)?);
        }
        log.into_inner().append_sealed(&match plan.purpose {
            Purpose::Restore => genesis.founding(self.node, version),
            Purpose::Standby | Purpose::Reload => {
                Store::first_notes(&plan, Position { point, bookmarks }, version)?
            }
        })?;
        rename_durably(&draft, &self.ready_log(plan.cluster))
    }
}

/// A standby that is reloaded has most of the files already.
struct NextFiles {
    next: IdleFiles,
    present: IdleFiles,
}

impl FileStore for NextFiles {
    fn obtain(&self, partition: PartitionId, file: &File) -> bool {
        self.next.link_from(&self.present, partition, file)
    }

    fn put(&self, partition: PartitionId, file: &File, bytes: Vec<u8>) -> Result<()> {
        self.next.create(partition, file.id, &bytes)
    }
}

/// The absolute path or the bare name that this process was started by. It is worked out at the start,
/// since the working directory may later be moved aside with the old program.
pub static STARTED_AS: LazyLock<PathBuf> = LazyLock::new(|| {
    let given = PathBuf::from(std::env::args_os().next().unwrap_or_default());
    std::path::absolute(&given).ok().filter(|_| given.components().count() > 1).unwrap_or(given)
});

/// Runs the program again in this process, so that it needs no supervisor. To the log it is a crash.
pub fn start_again() -> ! {
    // The file at its path may have been replaced or deleted.
    start_as("/proc/self/exe".as_ref())
}

/// The same with another program, which gets this one's arguments.
pub fn start_as(program: &std::path::Path) -> ! {
    let mut command = std::process::Command::new(program);
    let error = command.arg0(&*STARTED_AS).args(std::env::args_os().skip(1)).exec();
    tracing::error!(%error, "the node could not restart itself; start it by hand");
    std::process::exit(1)
}
