//! Tasks that keep a running node from passing for one that it is not.

use std::convert::Infallible;
use std::rc::Rc;

use anyhow::{Result, bail};
use shardline_replication::Profile;
use shardline_replication::timeouts::{HEARTBEAT, REFRESH, TICK};
use tracing::warn;

use super::{Directory, Server, raise};

/// Ends with an error if another process, or another disk, turns out to be the real node.
pub async fn guard_identity(server: Rc<Server>, directory: Directory) -> Result<Infallible> {
    let node = server.shard.node();
    let Profile { name, peer_address, .. } = node.hello().profile;
    let (mut is_copy, mut settled_in) = (node.is_copy(), None);
    if is_copy {
        warn!(
            "the data directory is a copy. Waiting for a member with an original, or else for \
             every member, to go on as a new cluster"
        );
    }
    if node.is_put_back() {
        warn!(
            "copied files may be old, so for now they count as a lost disk. If they are known to be \
             current, delete the file `place` and start the node again"
        );
    }
    loop {
        if node.is_from_another_history() && node.is_left_behind() {
            bail!(
                "another node has gone on without this one's data, after `cluster forget \
                 --accept-data-loss`. This directory keeps its rows. If that order was a rehearsal, stop \
                 the node that has the rehearsal's disk, and start this one again. Only if it was \
                 meant for this cluster, empty this directory to join again"
            );
        }
        raise::check_cluster_is_stopped(&server).await?;
        if node.is_from_another_history() {
            bail!(
                "the data directory is from a copy of the cluster that has run by itself: the other \
                 members have another history. If theirs is the real one, empty it to join again"
            );
        }
        if let Some(rival) = node.rival() {
            let address = &rival.profile.peer_address;
            if server.peers.has_rival_at(&node.hello(), address).await && node.rival().is_some() {
                bail!(
                    "{name} is already running at {address}. This process has been replaced, or \
                     its data directory is a copy, so it stops"
                );
            }
            node.outlast(rival);
            server.shard.driver.wake();
        }
        // Not before a new cluster id is on the disk, nor while a restart would hide an old log.
        if is_copy
            && !node.is_copy()
            && !node.is_put_back()
            && server.common.disk.synced()
                >= *settled_in.get_or_insert_with(|| server.log_horizon())
        {
            directory.record_place(&peer_address)?;
            node.on_place_recorded();
            is_copy = false;
        }
        tokio::time::sleep(if is_copy { TICK } else { HEARTBEAT }).await;
    }
}

/// While no third machine notes how far the logs have got, only their own stamps can show that
/// older files have been written over them.
pub async fn stamp_while_unwitnessed(server: Rc<Server>) {
    let mut stamped = server.common.disk.synced();
    loop {
        tokio::time::sleep(REFRESH).await;
        if server.common.disk.synced() > stamped && server.shard.node().lacks_witness() {
            stamped = server.common.disk.synced();
            server.common.disk.stamp_anew();
        }
    }
}
