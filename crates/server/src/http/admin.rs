//! The JSON interface behind `shardline cluster`. Each node speaks only for itself, and answers
//! whether or not its cluster works; the caller puts the answers together.

use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::{get, post};
use axum::{Json, Router};
use serde::{Deserialize, Serialize};
use shardline_replication::timeouts::TICK;
use shardline_replication::{MemberState, NodeId, PartitionId, Refusal, Status, Wait};
use signal_hook::consts::SIGTERM;

use super::add_counts;
use crate::health::Facts;
use crate::node::{Handle, Server};

pub const STATUS: &str = "/admin/status";
/// The status with no member but the node itself. A thousand nodes would list a million.
pub const BRIEF_STATUS: &str = "/admin/status/brief";
pub const RESILIENCE: &str = "/admin/resilience";
pub const HEALTH: &str = "/admin/health";
pub const ORDER: &str = "/admin/order";
pub const MAX_PARTITIONS: u32 = 1 << 16;

/// A status as it is sent. A node of an earlier release gives no waits.
#[derive(Deserialize, Serialize)]
pub struct StatusReply {
    #[serde(flatten)]
    status: Status,
    #[serde(default)]
    waits: Vec<(PartitionId, Wait)>,
}

impl StatusReply {
    fn of(mut status: Status) -> Json<StatusReply> {
        Json(StatusReply { waits: std::mem::take(&mut status.waits), status })
    }

    pub fn into_status(self) -> Status {
        Status { waits: self.waits, ..self.status }
    }
}

/// Something that an operator tells one node to do.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(tag = "order", rename_all = "snake_case")]
pub enum Order {
    Bootstrap {
        partitions: u32,
    },
    Join {
        peer_address: String,
    },
    SetState {
        node: String,
        state: MemberState,
    },
    Finalize,
    /// Rebuilds what the previous release has worked out otherwise. It is answered when that has
    /// ended, with a line for each thing that is left to the operator.
    Rebuild,
    Stop,
}

pub fn routes() -> Router<Handle> {
    let placements = async |State(node): State<Handle>| {
        Json(node.ask(|server| server.shard.node().placements()).await)
    };
    let resilience = async |State(node): State<Handle>| {
        Json(node.ask(|server| server.shard.node().resilience()).await)
    };
    let activity = async |State(node): State<Handle>| {
        let join = |all: Vec<_>, more| all.into_iter().chain(more).collect();
        Json(node.gather(|shard| shard.node().activity(), join).await)
    };
    let counts = async |State(node): State<Handle>| {
        Json(node.gather(|shard| shard.node().counts(), add_counts).await)
    };
    Router::new()
        .route(STATUS, get(async |State(node): State<Handle>| StatusReply::of(node.status().await)))
        .route(
            BRIEF_STATUS,
            get(async |State(node): State<Handle>| StatusReply::of(abridge(node.status().await))),
        )
        .route(HEALTH, get(async |State(node)| Json(Facts::gather(&node).await.health())))
        .route(RESILIENCE, get(resilience))
        .route("/admin/placements", get(placements))
        .route("/admin/activity", get(activity))
        .route("/admin/counts", get(counts))
        .route(ORDER, post(obey))
}

pub fn abridge(mut status: Status) -> Status {
    status.members.retain(|member| member.profile.name == status.profile.name);
    status
}

async fn obey(State(node): State<Handle>, Json(order): Json<Order>) -> (StatusCode, String) {
    if let Order::Bootstrap { partitions } = order
        && !(1..=MAX_PARTITIONS).contains(&partitions)
    {
        return (
            StatusCode::BAD_REQUEST,
            format!("a cluster has 1 to {MAX_PARTITIONS} partitions"),
        );
    }
    tracing::info!(?order, "an operator's order");
    if let Order::Rebuild = order {
        return rebuild(node).await;
    }
    let is_stop = matches!(order, Order::Stop);
    let logged = |server: &Server| carry_out(server, order).map(|()| server.log_horizon());
    let write = match node.ask(logged).await {
        Ok(write) => write,
        Err(refusal) => return (StatusCode::CONFLICT, refusal.to_string()),
    };
    // Or a restart could undo an order that has been confirmed. But nothing is written before a raise,
    // which may need several members to be forgotten first.
    let is_unsynced = move |server: &Server| {
        server.common.disk.synced() < write && server.shard.node().awaited_for_raise().is_empty()
    };
    while !is_stop && node.ask(is_unsynced).await {
        tokio::time::sleep(TICK).await;
    }
    (StatusCode::OK, String::new())
}

async fn rebuild(node: Handle) -> (StatusCode, String) {
    let start = |server: &Server| {
        let client = server.shard.node().client();
        let (engine, own) = (server.shard.engine.clone(), client.clone());
        let task = Box::pin(async move {
            let failures =
                shardline_sql::rebuild_outdated_tables(engine.clone(), own.clone()).await;
            (failures, shardline_sql::review_old_tables(&engine, &own).await)
        });
        tokio::task::spawn_local(async move {
            let pause = async |rest| {
                client.rest(rest).await;
                None
            };
            shardline_fiber::run(task, pause).await.ok()
        })
    };
    match node.ask(start).await.await {
        Ok(Some((failures, concerns))) => {
            let status = if failures.is_empty() { StatusCode::OK } else { StatusCode::CONFLICT };
            (status, [failures, concerns].concat().join("\n"))
        }
        _ => (StatusCode::INTERNAL_SERVER_ERROR, String::new()),
    }
}

fn carry_out(server: &Server, order: Order) -> Result<(), Refusal> {
    let node = server.shard.node();
    match order {
        Order::Bootstrap { partitions } => node.bootstrap(partitions)?,
        Order::Join { peer_address } => server.peers.join(peer_address),
        Order::SetState { node: name, state } => {
            node.set_member_state(NodeId::named(&name), state)?;
        }
        Order::Finalize => node.finalize()?,
        Order::Rebuild => unreachable!("it is not done at once"),
        Order::Stop => super::after_reply(|| _ = signal_hook::low_level::raise(SIGTERM)),
    }
    Ok(())
}
