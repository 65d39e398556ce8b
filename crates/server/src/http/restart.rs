//! A node's side of `cluster restart`.

use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::post;
use axum::{Json, Router};
use serde::{Deserialize, Serialize};
use shardline_replication::Refusal;
use shardline_replication::timeouts::{LONGEST_RESTART, REFRESH};

use crate::node::{Handle, restoring};
use crate::text::count;

pub const PATH: &str = "/admin/restart";
pub const LEASE_PATH: &str = "/admin/restart/lease";
pub const PROGRAM_PATH: &str = "/admin/restart/program";
/// How long a node takes to tell its partners of a grace, even if a message is lost.
pub const ANNOUNCING: Duration = REFRESH.saturating_mul(2);
/// An order that moves the deadline by less than this is not logged.
const RENEWAL: Duration = Duration::from_secs(5);

/// See [`shardline_replication::Replication::lease_restarts`].
#[derive(Deserialize, Serialize)]
pub struct Lease {
    pub command: u64,
    pub span: Duration,
}

/// Each replaces the last. The node goes back to work once `grace` has passed, so an operator's
/// command that is interrupted leaves nothing behind.
#[derive(Clone, Copy, Deserialize, Serialize)]
pub struct Order {
    /// The command that gives it. A node takes one command's orders at a time, since another may have
    /// been paused past its lease. `--cancel` names none, and is always obeyed.
    pub command: Option<u64>,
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
    Router::new()
        .route(PATH, post(obey))
        .route(LEASE_PATH, post(grant))
        .route(PROGRAM_PATH, post(async |State(node)| installed_program(&node).await.map(drop)))
}

type Refused = (StatusCode, String);

fn refuse(why: impl ToString) -> Refused {
    (StatusCode::CONFLICT, why.to_string())
}

async fn grant(State(node): State<Handle>, Json(lease): Json<Lease>) -> Result<(), Refused> {
    let grant = node.ask(move |it| it.shard.node().lease_restarts(lease.command, lease.span));
    grant.await.map_err(refuse)
}

/// Answers with a line for each thing that the node would still cut short by stopping.
async fn obey(
    State(node): State<Handle>,
    Json(Order { command, stage, grace }): Json<Order>,
) -> Result<String, Refused> {
    let program =
        if stage == Stage::Execute { Some(installed_program(&node).await?) } else { None };
    let grace = grace.min(LONGEST_RESTART);
    let plan = node.ask(move |server| {
        let node = server.shard.node();
        let is_restarting = node.planned_restart().is_some();
        if is_restarting && command.is_some() && command != server.restarted_by.get() {
            return Err(Refusal::OtherRestart);
        }
        server.restarted_by.set(command);
        let is_renewal = node.planned_restart().is_none_or(|left| grace.abs_diff(left) < RENEWAL);
        if is_restarting == grace.is_zero() || !is_renewal {
            tracing::info!(
                ?grace,
                is_called_off = grace.is_zero(),
                "an operator's order to restart"
            );
        }
        node.plan_restart(grace)
    });
    plan.await.map_err(refuse)?;
    node.close_sessions_for(if stage >= Stage::CloseSessions { grace } else { Duration::ZERO });
    if let Some(program) = program {
        super::after_reply(move || {
            std::thread::sleep(ANNOUNCING);
            restoring::start_as(&program)
        });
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

/// The path that this process was started by. Its file may have been replaced or moved since, and
/// its links may lead elsewhere.
fn program_path() -> std::io::Result<PathBuf> {
    let given = restoring::STARTED_AS.clone();
    if given.components().count() > 1 {
        return Ok(given);
    }
    let folders = std::env::var_os("PATH").unwrap_or_default();
    let mut paths = std::env::split_paths(&folders).map(|folder| folder.join(&given));
    if let Some(path) = paths.find(|path| path.is_file()) {
        return Ok(path);
    }
    // A supervisor may give a process any name.
    let running = std::env::current_exe()?;
    let replaced = running.to_str().and_then(|it| it.strip_suffix(" (deleted)"));
    Ok(replaced.map_or(running.clone(), PathBuf::from))
}

/// It is run once, and the files that it will need are read, since a node that has replaced itself cannot go back.
async fn installed_program(node: &Handle) -> Result<PathBuf, Refused> {
    let site = node.ask(|server| server.restorer.site.clone()).await;
    let checked = tokio::task::spawn_blocking(move || site.check_can_restart()).await;
    checked.map_err(refuse)?.map_err(|error| refuse(format!("{error:#}")))?;
    let path = program_path().map_err(refuse)?;
    let try_out = move || match Command::new(&path).arg("--version").output() {
        Ok(output) if output.stdout.starts_with(b"shardline ") => Ok(path),
        Ok(output) => Err(format!("cannot run {}: no version, {}", path.display(), output.status)),
        Err(error) => Err(format!("cannot run {}: {error}", path.display())),
    };
    tokio::task::spawn_blocking(try_out).await.map_err(refuse)?.map_err(refuse)
}
