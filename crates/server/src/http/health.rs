//! What supervisors and load balancers ask.

use std::time::Duration;

use axum::extract::State;
use axum::http::StatusCode;
use shardline_replication::{CopyState, MemberState, Status};
use tokio::time::timeout;

use crate::node::Handle;

type Verdict = Result<&'static str, (StatusCode, String)>;

const TIMEOUT: Duration = Duration::from_secs(5);
const STUCK: &str = "one of the node's threads does not answer";

/// Fails only if restarting the node might help.
pub async fn is_alive(State(node): State<Handle>) -> Verdict {
    timeout(TIMEOUT, node.gather(|_| (), |(), ()| ())).await.map_err(|_| unavailable(STUCK))?;
    Ok("ok\n")
}

/// Fails if clients would do better to connect to another node.
pub async fn is_ready(State(node): State<Handle>) -> Verdict {
    let status = timeout(TIMEOUT, node.status()).await;
    match obstacle(&status.map_err(|_| unavailable(STUCK))?) {
        None if node.ask(|server| server.shard.node().planned_restart().is_some()).await => {
            Err(unavailable("the node is about to restart"))
        }
        None => Ok("ok\n"),
        Some(obstacle) => Err(unavailable(obstacle)),
    }
}

fn obstacle(status: &Status) -> Option<&'static str> {
    let own = status.members.iter().find(|member| member.profile.name == status.profile.name);
    if status.cluster.is_none() {
        Some("the node is in no cluster")
    } else if own.is_none_or(|member| member.state != MemberState::Active) {
        Some("the node is not an active member")
    } else if status.copies.iter().any(|copy| matches!(copy.state, CopyState::Stalled { .. })) {
        Some("some of the node's partitions are waiting for other nodes")
    } else {
        None
    }
}

fn unavailable(reason: &str) -> (StatusCode, String) {
    (StatusCode::SERVICE_UNAVAILABLE, format!("{reason}\n"))
}
