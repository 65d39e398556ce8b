//! Tells the original of a promotion, by a mark in its archive. The store may be away just then, and come back with
//! the old region. So each node keeps the duty in a file, and goes on trying once it has been promoted.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::mpsc::channel;
use std::thread::{self, sleep};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use shardline_archive::{Archive, Source, THREAD, block_on};
use shardline_replication::ClusterId;
use tracing::{info, warn};

use super::{Promotion, Standby};
use crate::node::process::deposition::PERIOD;
use crate::node::process::directory::write_durably;

const DUTY: &str = "original-to-depose";
/// The store may have been lost with its region, and the promotion waits meanwhile.
const PATIENCE: Duration = Duration::from_secs(2);
/// By then every node of the original that can reach the store has seen the mark.
pub const NOTICE: Duration = PERIOD.saturating_mul(2);

#[derive(Deserialize, Serialize)]
struct Duty {
    standby: ClusterId,
    source: Source,
    archive: u64,
}

impl Duty {
    fn carry_out(&self, file: &Path) -> Result<()> {
        block_on(async {
            let archive = Archive::open_impatiently(&self.source).await?;
            archive.require_id(self.archive)?;
            archive.mark_promotion().await
        })?;
        info!(place = %self.source.place, "marked the promotion in the original's archive");
        _ = fs::remove_file(file);
        Ok(())
    }
}

impl Standby {
    pub fn depose_original(&self) -> Result<()> {
        ensure!(self.is_in_place(), "this is a copy of the standby");
        let (plan, file) = (&self.plan, self.restorer.site.directory.join(DUTY));
        let duty = Duty {
            standby: plan.cluster,
            source: plan.source.clone(),
            archive: plan.point.archive,
        };
        write_durably(&file, &serde_json::to_vec(&duty)?)?;
        let (done, outcome) = channel();
        thread::Builder::new()
            .name(THREAD.into())
            .spawn(move || done.send(duty.carry_out(&file)))?;
        outcome.recv_timeout(PATIENCE).context("the store does not answer")?
    }
}

/// On a node that serves. An operator can end it by deleting the file.
pub fn finish_deposing(directory: PathBuf) -> Result<()> {
    let file = directory.join(DUTY);
    let duty = fs::read(&file).ok().and_then(|it| serde_json::from_slice::<Duty>(&it).ok());
    let is_due =
        |it: &Duty| Promotion::kept_in(&directory).is_some_and(|p| p.standby == it.standby);
    let Some(duty) = duty.filter(is_due) else { return Ok(()) };
    warn!(place = %duty.source.place, "the original has yet to be told of the promotion");
    thread::Builder::new().name(THREAD.into()).spawn(move || {
        while file.exists() && duty.carry_out(&file).is_err() {
            sleep(PERIOD);
        }
    })?;
    Ok(())
}
