//! The HTTP port while a node replays its log, so that supervisors and operators do not take it for dead.

use std::sync::Arc;

use axum::Router;
use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::get;

use super::{Routes, metrics};
use crate::node::ReplayProgress;

type Progress = State<Arc<ReplayProgress>>;

pub fn routes(progress: Arc<ReplayProgress>) -> Routes {
    let busy = async |State(it): Progress| (StatusCode::SERVICE_UNAVAILABLE, format!("{it}\n"));
    let guarded = Router::new()
        .route("/metrics", get(async |State(it): Progress| metrics::of_replay(&it)))
        .fallback(busy);
    let open = Router::new().route("/healthz", get("ok\n")).route("/readyz", get(busy));
    Routes { guarded: guarded.with_state(progress.clone()), open: open.with_state(progress) }
}
