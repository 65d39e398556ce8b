//! A node's side of `cluster restart`.

use std::path::PathBuf;
use std::time::Duration;

use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::post;
use axum::{Json, Router};
use serde::{Deserialize, Serialize};
use shardline_replication::timeouts::LONGEST_RESTART;

use crate::node::{Handle, restoring};
use crate::text::count;

pub const PATH: &str = "/admin/restart";

/// Each replaces the last. The node goes back to work once `grace` has passed, so an operator's
/// command that is interrupted leaves nothing behind.
#[derive(Clone, Copy, Deserialize, Serialize)]
pub struct Order {
    pub stage: Stage,
    pub grace: Duration,
}

/// Each includes those before it.
#[derive(Clone, Copy, Debug, Deserialize, PartialEq, PartialOrd, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    /// It fails `/readyz`, and gives up its roles.
    HandOver,
    CloseSessions,
    /// It runs the program that is now installed.
    Execute,
}

pub fn routes() -> Router<Handle> {
    Router::new().route(PATH, post(obey))
}

/// Answers with a line for each thing that the node would still cut short by stopping.
async fn obey(
    State(node): State<Handle>,
    Json(Order { stage, grace }): Json<Order>,
) -> Result<String, (StatusCode, String)> {
    let refuse = |why: String| (StatusCode::CONFLICT, why);
    let (program, grace) = (installed_program().map_err(refuse), grace.min(LONGEST_RESTART));
    let plan = node.ask(move |server| {
        let node = server.shard.node();
        if node.planned_restart().is_some() == grace.is_zero() {
            tracing::info!(is_called_off = grace.is_zero(), "an operator's order to restart");
        }
        node.plan_restart(grace)
    });
    plan.await.map_err(|refusal| refuse(refusal.to_string()))?;
    node.close_sessions_for(if stage >= Stage::CloseSessions { grace } else { Duration::ZERO });
    if stage == Stage::Execute {
        let program = program?;
        super::after_reply(move || restoring::start_as(&program));
    }

    let status = node.status().await;
    let (me, name) = (status.profile.id(), &status.profile.name);
    let roles = status.copies.iter().filter(|it| it.placement.replicas().any(|node| node == me));
    let obstacle = match (roles.count(), node.sessions().await) {
        (0, _) if status.moves_wanted > Some(0) => format!("reports are still reading from {name}"),
        (0, 0) => String::new(),
        (0, sessions) => format!("{name} still has {}", count(sessions, "session")),
        (roles, _) => format!("{name} has yet to hand over {}", count(roles, "partition")),
    };
    Ok(obstacle)
}

/// The file at the path that this process was started from, which an upgrade may have replaced.
fn installed_program() -> Result<PathBuf, String> {
    let running = std::env::current_exe().map_err(|error| error.to_string())?;
    let replaced = running.to_str().and_then(|it| it.strip_suffix(" (deleted)"));
    let path = replaced.map_or(running.clone(), PathBuf::from);
    if path.is_file() { Ok(path) } else { Err(format!("{} no longer exists", path.display())) }
}
