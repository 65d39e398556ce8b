//! Work that no client asks for. Most of it concerns the partitions that a shard leads.

use std::rc::Rc;

use shardline_sql::SqlEngine;
use shardline_transaction::Client;
use tokio::task::spawn_local;
use tracing::warn;

use super::raise;
use crate::node::shard::{Shard, on_fiber};

pub fn start(shard: &Rc<Shard>) {
    spawn_local(keep_running(shard.clone(), shardline_sql::sweep_for_ever));
    spawn_local(keep_running(shard.clone(), shardline_sql::compare_clocks_for_ever));
    spawn_local(keep_running(shard.clone(), shardline_sql::retain_for_ever));
    spawn_local(keep_running(shard.clone(), shardline_sql::watch_delays_for_ever));
    spawn_local(keep_running(shard.clone(), shardline_sql::drop_abandoned_indexes_for_ever));
    spawn_local(keep_running(shard.clone(), shardline_sql::measure_databases_for_ever));
    spawn_local(shardline_sql::recall_lockouts(shard.engine.clone(), shard.node().client()));
    spawn_local(shardline_sql::watch_for_cuts(shard.engine.clone(), shard.node().client()));
    spawn_local(raise::see_through(shard.clone()));
}

/// Runs background work on a fiber, and again if it panics.
async fn keep_running<F: Future + 'static>(shard: Rc<Shard>, work: fn(SqlEngine, Client) -> F) {
    let client = shard.node().client();
    loop {
        on_fiber(&client, work(shard.engine.clone(), client.clone())).await;
        warn!("the sweep for expired rows has failed, and starts again");
    }
}
