//! A node's part in a restore from an archive.
//!
//! Beside its own log, it writes the one that it would have in the restored cluster. That reads every
//! piece it needs, and changes nothing. Once all nodes have done so, each is told to start again on it.

use std::fs;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::thread::{self, JoinHandle};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use shardline_archive::{Archive, Index, Point, Progress, Reading, Source, block_on};
use shardline_replication::{ClusterId, Genesis, Member, NodeId};
use shardline_wal::{Log, Route};

use super::directory::{NEXT_LOG, rename_durably};

const DRAFT: &str = "log-restoring";
/// Followed by the id of the cluster that it is for.
const READY: &str = "log-restored-";
const WRITES_AN_FSYNC: usize = 8;

/// The same for every node.
#[derive(Clone, Deserialize, Serialize)]
pub struct Plan {
    pub source: Source,
    pub point: Point,
    pub cluster: ClusterId,
    pub members: Vec<Member>,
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
    pub route: Route,
    pub memory_limit: u64,
    pub threads: usize,
}

/// Its methods may block.
pub struct Restorer {
    site: Site,
    job: Mutex<Option<Job>>,
}

struct Job {
    cluster: ClusterId,
    state: Arc<(Progress, OnceLock<String>)>,
    thread: JoinHandle<()>,
}

impl Restorer {
    pub fn new(site: Site) -> Restorer {
        // A crash may have left it.
        _ = fs::remove_dir_all(site.directory.join(DRAFT));
        Restorer { site, job: Mutex::new(None) }
    }

    /// Takes the place of any earlier one.
    pub fn load(&self, plan: Plan) -> Result<()> {
        let job = &mut *self.job.lock();
        self.end(job)?;
        let (cluster, state) = (plan.cluster, Arc::<(Progress, OnceLock<String>)>::default());
        let (site, shared) = (self.site.clone(), state.clone());
        let thread = thread::Builder::new().name("restore".into()).spawn(move || {
            let (progress, failure) = &*shared;
            if let Err(error) = site.write_log(plan, progress) {
                _ = fs::remove_dir_all(site.directory.join(DRAFT));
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
            thread.join().expect("a panic aborts");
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
        let (_job, next) = (self.job.lock(), self.site.directory.join(NEXT_LOG));
        rename_durably(&self.site.ready_log(cluster), &next)
            .context("it has not loaded that restore")
    }
}

impl Site {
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
        let Plan { source, point: Point { clock, partitions, .. }, cluster, members } = plan;
        let (founded_with, index) = block_on(async {
            let archive = Archive::open(&source).await?;
            Ok((archive.founded_with(), Index::read(&archive).await?))
        })?;
        let genesis = Genesis::new(cluster, members, founded_with, partitions);
        let draft = self.directory.join(DRAFT);
        let log = Mutex::new(Log::open(&draft, self.route, |_| {})?);
        log.lock().append(&[genesis.directory()])?;

        let (index, memory_limit) = (&index, self.memory_limit);
        let reading = Reading { index, clock, keeps_rows: true, memory_limit, progress };
        reading.run(
            &source,
            &genesis.replicas_on(self.node),
            self.threads,
            |partition, rows| {
                let mut writes = genesis.replica(partition, rows).peekable();
                while writes.peek().is_some() {
                    let group = Vec::from_iter(writes.by_ref().take(WRITES_AN_FSYNC));
                    log.lock().append(&group)?;
                }
                Ok(())
            },
        )?;
        log.into_inner().seal()?;
        rename_durably(&draft, &self.ready_log(cluster))
    }
}

/// Runs the program again in this process, so that it needs no supervisor. To the log it is a crash.
pub fn start_again() -> ! {
    let arguments = std::env::args_os().skip(1);
    let run = |program| std::process::Command::new(program).args(arguments).exec();
    let (Ok(error) | Err(error)) = std::env::current_exe().map(run);
    tracing::error!(%error, "the node could not restart itself; start it to finish the restore");
    std::process::exit(1)
}
