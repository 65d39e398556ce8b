//! What supervisors and load balancers ask.

use std::time::Duration;

use axum::extract::State;
use axum::http::StatusCode;
use tokio::time::timeout;

use crate::health::Facts;
use crate::node::Handle;

type Verdict = Result<&'static str, (StatusCode, String)>;

const TIMEOUT: Duration = Duration::from_secs(5);
const STUCK: &str = "One of the node's threads does not answer";

/// Fails only if restarting the node might help.
pub async fn is_alive(State(node): State<Handle>) -> Verdict {
    timeout(TIMEOUT, node.gather(|_| (), |(), ()| ())).await.map_err(|_| unavailable(STUCK))?;
    Ok("ok\n")
}

/// Fails if clients would do better to connect to another node.
pub async fn is_ready(State(node): State<Handle>) -> Verdict {
    let facts = timeout(TIMEOUT, Facts::gather(&node)).await.map_err(|_| unavailable(STUCK))?;
    let obstacle = facts.judge().find(|(check, has_failed)| *has_failed && check.fails_readiness);
    obstacle.map_or(Ok("ok\n"), |(check, _)| Err(unavailable(check.text)))
}

fn unavailable(reason: &str) -> (StatusCode, String) {
    (StatusCode::SERVICE_UNAVAILABLE, format!("{reason}.\n"))
}
