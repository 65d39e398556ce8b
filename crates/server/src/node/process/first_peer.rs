//! Records off the data directory's disk that a cluster of one machine has grown.
//!
//! A snapshot from before then names no peer, so only `--join` would show that it is old. But the first node
//! goes on serving while its cluster grows, and so often has no such flag.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result};
use shardline_replication::timeouts::HEARTBEAT;
use shardline_replication::{ClusterId, Member, Status};
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use tracing::{info, warn};
use xxhash_rust::xxh3::xxh3_64;

use super::Server;
use super::directory::write_durably;

/// How often a cluster of several machines is looked at, in case it has shrunk to one.
const SELDOM: Duration = Duration::from_secs(2);

/// One for each data directory, in the user's folder for state.
fn file(data: &Path) -> Result<PathBuf> {
    let home = || Some(std::env::home_dir()?.join(".local/state"));
    let given = std::env::var_os("XDG_STATE_HOME").map(PathBuf::from).filter(|it| it.is_absolute());
    let state = given.or_else(home).context("the user has no home directory")?;
    let digest = xxh3_64(std::path::absolute(data)?.as_os_str().as_encoded_bytes());
    Ok(state.join(format!("shardline/first-peer-{digest:016x}")))
}

pub fn recall(data: &Path) -> Option<(ClusterId, Member)> {
    let file = file(data).ok()?;
    let recorded = serde_json::from_slice(&fs::read(&file).ok()?).ok()?;
    info!(file = %file.display(), "a cluster in this directory has grown from one machine");
    Some(recorded)
}

fn record(data: &Path, peer: &(ClusterId, Member)) -> Result<()> {
    let file = file(data)?;
    fs::create_dir_all(file.with_file_name(""))?;
    write_durably(&file, &serde_json::to_vec(peer)?)?;
    if fs::metadata(&file)?.dev() == fs::metadata(data)?.dev() {
        warn!(file = %file.display(), "the record that the cluster has grown is on the data's file system, so one snapshot could undo both; give this node --join at its next start");
    }
    Ok(())
}

pub async fn watch(server: Rc<Server>, data: PathBuf) {
    let mut was_alone = false;
    loop {
        let Status { profile, cluster, members, .. } = server.shard.node().status();
        let is_elsewhere = |it: &Member| it.is_present() && it.profile.machine != profile.machine;
        let peer = cluster.zip(members.into_iter().find(is_elsewhere));
        let is_spread = peer.is_some();
        if let Some(peer) = peer.filter(|_| was_alone) {
            let data = data.clone();
            if let Err(error) =
                spawn_blocking(move || record(&data, &peer)).await.expect("a panic aborts")
            {
                warn!(%error, "cannot record that the cluster has grown; give this node --join at its next start");
            }
        }
        was_alone = cluster.is_some() && !is_spread;
        sleep(if is_spread { SELDOM } else { HEARTBEAT }).await;
    }
}

#[cfg(test)]
mod tests {
    /// Their user's home is the data's volume.
    #[test]
    fn the_package_and_the_image_keep_the_record_apart_from_the_data() {
        let unit = include_str!("../../../../../packaging/shardline.service");
        for recipe in [unit, include_str!("../../../../../packaging/image")] {
            let (_, rest) = recipe.split_once("XDG_STATE_HOME=/var/lib/").unwrap();
            let folder = rest.split_whitespace().next().unwrap();
            assert!(!std::path::Path::new(folder).starts_with("shardline"));
            let makes =
                |it: &&str| it.starts_with("StateDirectory=") || it.starts_with("install -d");
            assert!(recipe.lines().filter(makes).any(|it| it.contains(folder)));
        }
    }
}
