//! What a node does while it opens the directory of a cluster that is too old to run as it is.

use std::rc::Rc;

use anyhow::{Result, bail};
use shardline_replication::timeouts::{FAILOVER, HEARTBEAT, REFRESH};
use shardline_replication::{ClusterVersion, Hello, PartitionId, Profile, ShardId, Status};
use shardline_transaction::Node;
use tokio::time::sleep;
use tracing::{error, info, warn};

use super::Server;
use crate::node::shard::{Shard, on_fiber};

/// Fails if an operator is replacing nodes one by one, across too many releases.
pub async fn check_cluster_is_stopped(server: &Server) -> Result<()> {
    let node = server.shard.node();
    let Some(old) = node.running_predecessor() else { return Ok(()) };
    // It may have been ending as this node started.
    sleep(FAILOVER).await;
    let hello = server.peers.greeting_at(&old.peer_address).await;
    if hello.is_some_and(|it| it.profile == old) {
        return refuse_to_join(node, &old);
    }
    info!(peer = old.name, "a node of the old release no longer answers");
    node.outlast_predecessor(&old);
    server.shard.driver.wake();
    Ok(())
}

/// The same from the members' statuses, so that it usually fails before the node listens.
pub fn check_members(node: &Node, members: &[Status]) -> Result<()> {
    let running = members.iter().filter(|it| it.version >= it.profile.release.oldest);
    match running.max_by_key(|it| it.version).filter(|_| node.awaits_raise()) {
        Some(old) if old.version < node.hello().profile.release.oldest => {
            refuse_to_join(node, &old.profile)
        }
        _ => Ok(()),
    }
}

fn refuse_to_join(node: &Node, old: &Profile) -> Result<()> {
    let Hello { profile, version, .. } = node.hello();
    bail!(
        "{} is running release {} at cluster version {version}, and release {} cannot run beside \
         it. This node's data is unchanged, so start it with its old release again. To upgrade, stop \
         every node, and then start them all with the new release",
        old.name,
        old.release.name,
        profile.release.name
    )
}

/// Says whom the raise waits for, and then rebuilds what the old release has left outdated.
pub async fn see_through(shard: Rc<Shard>) {
    let (node, mut reported) = (shard.node(), Vec::new());
    while node.awaits_raise() {
        sleep(REFRESH).await;
        let awaited = node.awaited_for_raise();
        if !awaited.is_empty() && awaited != reported && node.shard() == ShardId::FIRST {
            warn!(
                ?awaited,
                "the data is from an older release, and is left as it is until these nodes run this \
                 one. If one is gone for good, use `shardline cluster forget`"
            );
        }
        reported = awaited;
    }
    // Finalizing rebuilds too, and so makes up for a crash here.
    let client = node.client();
    while node.has_legacy_writes() && client.cluster_version() < ClusterVersion::LATEST {
        if client.led_partitions().contains(&PartitionId::SYSTEM) {
            let rebuild =
                shardline_sql::rebuild_outdated_tables(shard.engine.clone(), client.clone());
            match on_fiber(&client, rebuild).await.as_deref() {
                Some([]) => info!("nothing that an older release stored is left to rebuild"),
                failures => error!(
                    failures = ?failures.unwrap_or_default(),
                    "not all that an older release stored could be rebuilt; mend this, and run \
                     `shardline cluster finalize`"
                ),
            }
            return;
        }
        sleep(HEARTBEAT).await;
    }
}
