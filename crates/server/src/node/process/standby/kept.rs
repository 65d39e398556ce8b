//! The copies that a standby's node has left, and keeps on its disk until the next has passed them on every node.
//!
//! Each is a directory with a log, and a summary that tells a promotion what the log has without a replay.
//! The node makes `standby-leaving` with the summary, and restarts. The start that takes up the next log
//! moves the present one in there. So a crash at any step leaves the node with both logs.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use shardline_archive::Point;
use shardline_replication::ClusterId;

use super::Store;
use crate::node::process::directory::{LEAVING, LOG, NEXT_LOG, rename_durably, write_durably};
use crate::node::process::row_files::STANDBY_COPY;
use crate::node::restoring::Plan;

const SUMMARY: &str = "summary.json";

/// It can be promoted to any instant from `applied` to `fetched`.
#[derive(Clone, Copy, Deserialize, Serialize)]
pub struct KeptCopy {
    pub standby: ClusterId,
    pub applied: Point,
    pub fetched: Point,
}

#[derive(Deserialize, Serialize)]
struct Summary {
    plan: Plan,
    copy: KeptCopy,
}

pub struct KeptCopies {
    directory: PathBuf,
    /// That of the copy in use.
    plan: Plan,
    all: Vec<Summary>,
}

fn summary_in(path: &Path) -> Option<Summary> {
    let summary = serde_json::from_slice(&fs::read(path.join(SUMMARY)).ok()?).ok();
    summary.filter(|_| path.join(LOG).exists())
}

impl KeptCopies {
    /// Finishes the node's last switch, and deletes what a crash has left of a copy.
    pub fn open(directory: &Path, plan: &Plan) -> Result<KeptCopies> {
        let mut copies =
            KeptCopies { directory: directory.into(), plan: plan.clone(), all: Vec::new() };
        let paths = Vec::from_iter(fs::read_dir(directory)?.flatten().map(|it| it.path()));
        let is_copy = |path: &&PathBuf| {
            let name = path.file_name().unwrap_or_default().to_string_lossy();
            name == LEAVING || name.starts_with(STANDBY_COPY)
        };
        for path in paths.iter().filter(is_copy) {
            match summary_in(path) {
                Some(summary) => copies.all.push(summary),
                None => fs::remove_dir_all(path)?,
            }
        }
        let leaving = directory.join(LEAVING);
        if let Some(Summary { copy, .. }) = summary_in(&leaving) {
            rename_durably(&leaving, &copies.path_of(copy.standby))?;
        }
        Ok(copies)
    }

    fn path_of(&self, standby: ClusterId) -> PathBuf {
        self.directory.join(format!("{STANDBY_COPY}{standby}"))
    }

    /// A reload may have changed the archive since. The old one had ended before that.
    fn is_promotable(&self, Summary { plan, .. }: &Summary) -> bool {
        plan.point.archive == self.plan.point.archive
    }

    pub fn promotable(&self) -> impl Iterator<Item = KeptCopy> {
        self.all.iter().filter(|it| self.is_promotable(it)).map(|it| it.copy)
    }

    /// If so, a promotion has taken the node back to an earlier copy.
    pub fn has_later(&self) -> bool {
        let is_later = |it: &&Summary| it.plan.point.clock > self.plan.point.clock;
        self.all.iter().filter(is_later).any(|it| self.is_promotable(it))
    }

    pub fn plan_of(&self, standby: ClusterId) -> Option<&Plan> {
        let found = self.all.iter().find(|it| it.copy.standby == standby && self.is_promotable(it));
        found.map(|it| &it.plan)
    }

    /// Deletes those that have no commit beyond a clock. When a copy was loaded says nothing of that, since
    /// the old one goes on following while the next is loaded.
    pub fn delete_through(&mut self, clock: u64) -> Result<()> {
        let is_needless = |all: &KeptCopies, it: &Summary| {
            !all.is_promotable(it) || it.copy.fetched.clock <= clock
        };
        while let Some(index) = self.all.iter().position(|it| is_needless(self, it)) {
            let standby = self.all.remove(index).copy.standby;
            // First, so that a part of the log can never pass for a copy.
            let path = self.path_of(standby);
            rename_durably(&path.join(SUMMARY), &path.join("deleted"))?;
            fs::remove_dir_all(path)?;
            tracing::info!(%standby, "deleted an earlier copy");
        }
        Ok(())
    }

    /// From now on the node starts on this kept copy.
    pub fn install(&self, standby: ClusterId) -> Result<()> {
        rename_durably(&self.path_of(standby).join(LOG), &self.directory.join(NEXT_LOG))
    }

    /// Has the next start keep the store's log, if `install` gives it another. The store must not change again.
    pub fn keep(&self, store: &Store, install: impl FnOnce() -> Result<()>) -> Result<()> {
        let (leaving, state) = (self.directory.join(LEAVING), &store.state);
        let (standby, applied, fetched) = (store.plan.cluster, state.applied, state.fetched.point);
        let summary =
            Summary { plan: store.plan.clone(), copy: KeptCopy { standby, applied, fetched } };
        fs::create_dir_all(&leaving)?;
        write_durably(&leaving.join(SUMMARY), &serde_json::to_vec(&summary)?)
            .and_then(|()| install())
            .inspect_err(|_| _ = fs::remove_dir_all(&leaving))
    }
}
