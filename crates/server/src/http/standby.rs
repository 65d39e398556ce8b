//! The HTTP port of a standby's node, which has no shards to ask.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::{Result, ensure};
use axum::extract::{DefaultBodyLimit, State};
use axum::http::StatusCode;
use axum::routing::{get, post};
use axum::{Json, Router};
use serde::{Deserialize, Serialize};
use shardline_archive::Point;
use shardline_replication::{ClusterId, ClusterVersion, NodeId};

use super::admin::{BRIEF_STATUS, ORDER, Order, STATUS, abridge};
use super::archive::{PLAN_BYTES, RESTORE, answer, blocking, obey_restore};
use super::{Routes, after_reply, metrics};
use crate::node::standby::{Promotion, Standby};

pub const STANDBY: &str = "/admin/standby";
const NOT_PROMOTED: &str = "the node belongs to a standby, which has not been promoted\n";

#[derive(Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum StandbyOrder {
    Hold {
        without: BTreeSet<NodeId>,
    },
    Promote(Promotion),
    /// A new copy, by the same plan. A node of release 0.5 that comes first gives this order at a gap.
    Load(ClusterId, Point),
    /// To that copy, or to a kept one. The node restarts without an answer.
    Switch(ClusterId),
    /// Has it cross a gap without its usual delay.
    Hurry,
    /// Fails unless the other nodes have every partition.
    CheckCanSpare(BTreeSet<NodeId>),
    /// The same for a kept copy.
    CheckKeptCanSpare(ClusterId, BTreeSet<NodeId>),
    /// Since cluster version 7. Fails unless the promotion is now marked in the original's archive.
    DeposeOriginal,
}

/// Each release has its own, so a leader shows no node the way to records that are too new for it.
pub fn step_path() -> String {
    format!("{STANDBY}/step/{}", ClusterVersion::LATEST)
}

type Node = State<Arc<Standby>>;

pub fn routes(standby: Arc<Standby>) -> Routes {
    let role = async |State(node): Node| Json(node.role());
    let promote = async |State(node): Node, Json(order)| {
        let obey = move || match order {
            StandbyOrder::Hold { without } => node.hold(&without),
            StandbyOrder::Promote(promotion) => node.promote(&promotion),
            StandbyOrder::Load(cluster, point) => node.load((cluster, point)),
            StandbyOrder::Switch(cluster) => node.switch(cluster).map(drop),
            StandbyOrder::CheckCanSpare(nodes) => node.check_can_spare(&nodes),
            StandbyOrder::CheckKeptCanSpare(copy, nodes) => node.check_kept_can_spare(copy, &nodes),
            StandbyOrder::DeposeOriginal => node.depose_original(),
            StandbyOrder::Hurry => {
                node.hurry();
                Ok(())
            }
        };
        answer(blocking(obey).await)
    };
    let stage =
        async |State(node): Node| answer(blocking(move || node.restorer.stage()).await.map(Json));
    let reload = async |State(node): Node, Json(order)| {
        let obey = move || obey_restore(&node.restorer, order, |it| node.install_reload(it));
        answer(blocking(obey).await)
    };
    let step = async |State(node): Node, Json((peer, from))| {
        answer(blocking(move || node.step_for(peer, &from)).await.map(Json))
    };
    let guarded = Router::new()
        .route(STANDBY, get(role).post(promote))
        .route(&step_path(), post(step))
        .route(RESTORE, get(stage).post(reload).layer(DefaultBodyLimit::max(PLAN_BYTES)))
        .route(STATUS, get(async |State(node): Node| Json(node.status())))
        .route(BRIEF_STATUS, get(async |State(node): Node| Json(abridge(node.status()))))
        .route(ORDER, post(async |Json(order)| answer(stop(order))))
        .route("/metrics", get(async |State(node): Node| metrics::of_standby(&node)));
    let open = Router::new()
        .route("/healthz", get("ok\n"))
        .route("/readyz", get((StatusCode::SERVICE_UNAVAILABLE, NOT_PROMOTED)));
    Routes { guarded: guarded.with_state(standby), open }
}

fn stop(order: Order) -> Result<()> {
    ensure!(matches!(order, Order::Stop), NOT_PROMOTED);
    after_reply(|| std::process::exit(0));
    Ok(())
}
