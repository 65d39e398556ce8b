//! The orders that begin and end archiving, and those of a restore. They name files on the nodes and
//! replace their logs, so they are an operator's, and no SQL role can give them.

use std::sync::Arc;

use anyhow::{Context, Result, anyhow, ensure};
use axum::extract::{DefaultBodyLimit, State};
use axum::http::StatusCode;
use axum::routing::get;
use axum::{Json, Router};
use serde::{Deserialize, Serialize};
use shardline_archive::{Archive, Setting, Source};
use shardline_replication::{ClusterId, Hello};
use shardline_transaction::{Engine, FIRST_ENGINE_SPACE};
use tokio::task::{spawn_blocking, spawn_local};
use tracing::info;

use super::standby::STANDBY;
use crate::node::restoring::{Plan, Purpose, Restorer, Stage, start_again};
use crate::node::standby::{Promotion, Role};
use crate::node::{Handle, Server};

pub const ARCHIVE: &str = "/admin/archive";
pub const RESTORE: &str = "/admin/restore";
/// A plan lists every member.
pub const PLAN_BYTES: usize = 4 << 20;

#[derive(Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ArchiveOrder {
    /// Begins an archive unless this cluster has one there. It is answered with the archive's id.
    Prepare(Source),
    Set(Option<Setting>),
    /// Is answered with the time to keep for an operator who gives none.
    DefaultKeep(Source),
    /// Since cluster version 7. Has a deposed cluster serve again, with no archive.
    Reinstate,
}

#[derive(Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum RestoreOrder {
    Load(Plan),
    Discard,
    Install(ClusterId),
}

pub type RestoreStage = Option<(ClusterId, Stage)>;

pub fn routes() -> Router<Handle> {
    let report = async |State(node): State<Handle>| Json(node.ask(|it| it.archive.report()).await);
    let stage = async |State(node)| answer(restorer(&node, Restorer::stage).await.map(Json));
    let archive = async |State(node), Json(order)| answer(archive(node, order).await);
    let restore = async |State(node), Json(order)| answer(restore(node, order).await);
    Router::new()
        .route(STANDBY, get(async |State(node)| answer(role(node).await.map(Json))))
        .route(ARCHIVE, get(report).post(archive))
        .route(RESTORE, get(stage).post(restore).layer(DefaultBodyLimit::max(PLAN_BYTES)))
}

pub fn answer<T>(outcome: Result<T>) -> Result<T, (StatusCode, String)> {
    outcome.map_err(|error| (StatusCode::CONFLICT, format!("{error:#}")))
}

async fn running_cluster(node: &Handle) -> Result<ClusterId> {
    let Hello { cluster, version, profile, .. } =
        node.ask(|server| server.shard.node().hello()).await;
    let cluster = cluster.context("the node does not belong to a cluster yet")?;
    ensure!(version >= profile.release.oldest, "the cluster waits for every node to be upgraded");
    Ok(cluster)
}

async fn archive(node: Handle, order: ArchiveOrder) -> Result<String> {
    let cluster = running_cluster(&node).await?;
    let is_deposed = node.ask(|it| it.deposition.is_deposed()).await;
    match order {
        ArchiveOrder::Prepare(source) => {
            let partitions = node.ask(|it| it.shard.node().client().founding_partitions()).await;
            let current = confirmed_setting(&node).await?.as_deref().and_then(Setting::decode);
            let create = async move || {
                let (archive, place) =
                    (Archive::create(&source, cluster, partitions).await?, &source.place);
                let is_closed = archive.has_promotion().await?;
                ensure!(!is_closed, "a standby of {place} has been promoted. Give a new place");
                if current.is_none_or(|it| it.archive != archive.id()) {
                    archive.check_key_is_first_in(&source)?;
                }
                Ok(archive.id())
            };
            Ok(spawn_blocking(move || shardline_archive::block_on(create())).await??.to_string())
        }
        ArchiveOrder::DefaultKeep(source) => {
            let read = async move || Setting::default_keep(&Archive::open(&source).await?).await;
            Ok(serde_json::to_string(
                &blocking(move || shardline_archive::block_on(read())).await?,
            )?)
        }
        ArchiveOrder::Set(setting) => {
            ensure!(!is_deposed, "a standby of the cluster has been promoted");
            set_archive(&node, setting).await
        }
        // A node that is behind must not end an archive that was begun since.
        ArchiveOrder::Reinstate => match confirmed_setting(&node).await? {
            Some(stored) if Setting::is_deposed(&stored) => set_archive(&node, None).await,
            _ => Ok(String::new()),
        },
    }
}

async fn confirmed_setting(node: &Handle) -> Result<Option<Vec<u8>>> {
    let confirm = |server: &Server| {
        let client = server.shard.node().client();
        spawn_local(async move { client.confirmed_archive_setting().await })
    };
    Ok(node.ask(confirm).await.await?)
}

async fn set_archive(node: &Handle, setting: Option<Setting>) -> Result<String> {
    let place = setting.as_ref().map(|it| it.source.place.to_string());
    let object = ("object", place.map_or(shardline_value::Value::Null, Into::into));
    shardline_sql::audit(&[("event", "archive".into()), object]).map_err(|it| anyhow!("{it}"))?;
    info!(?setting, "an operator has set the archive");
    let start = move |server: &Server| {
        let (client, setting) = (server.shard.node().client(), setting.map(|it| it.encode()));
        spawn_local(async move { client.set_archive(setting).await })
    };
    node.ask(start).await.await?.map_err(|it| anyhow!("could not commit: {it:?}"))?;
    Ok(String::new())
}

async fn role(node: Handle) -> Result<Option<Role>> {
    let cluster = node.ask(|server| server.shard.node().hello().cluster).await;
    let kept = restorer(&node, |it| Ok(Promotion::kept_in(&it.site.directory))).await?;
    Ok(kept.filter(|it| Some(it.cluster) == cluster).map(Role::Promoted))
}

async fn restore(node: Handle, order: RestoreOrder) -> Result<()> {
    // An empty node cannot join a standby, which has no links, so it is loaded while in no cluster.
    let is_free = node.ask(|server| server.shard.node().hello().cluster.is_none()).await;
    match order {
        RestoreOrder::Discard => {}
        RestoreOrder::Load(Plan { purpose: Purpose::Reload, .. }) | RestoreOrder::Install(_)
            if is_free => {}
        RestoreOrder::Load(_) | RestoreOrder::Install(_) => check_replaceable(&node).await?,
    }
    restorer(&node, |it| obey_restore(it, order, |cluster| it.install(cluster))).await
}

pub fn obey_restore(
    restorer: &Restorer,
    order: RestoreOrder,
    install: impl FnOnce(ClusterId) -> Result<()>,
) -> Result<()> {
    match order {
        RestoreOrder::Discard => restorer.discard(),
        RestoreOrder::Load(plan) => restorer.load(plan),
        RestoreOrder::Install(cluster) => {
            install(cluster)?;
            info!(%cluster, "starting again, as a node of the restored cluster");
            super::after_reply(|| start_again());
            Ok(())
        }
    }
}

/// The command has looked more closely, but perhaps at another cluster than this address leads to.
async fn check_replaceable(node: &Handle) -> Result<()> {
    running_cluster(node).await?;
    let spaces =
        |Server { shard, .. }: &Server| shard.engine.spaces(&shard.node().client().catalog());
    let is_empty = node.ask(spaces).await.is_some_and(|it| it == [FIRST_ENGINE_SPACE]);
    ensure!(is_empty, "its cluster has tables");
    Ok(())
}

async fn restorer<T: Send + 'static>(
    node: &Handle,
    work: impl FnOnce(&Restorer) -> Result<T> + Send + 'static,
) -> Result<T> {
    let restorer = node.ask(|server| Arc::clone(&server.restorer)).await;
    blocking(move || work(&restorer)).await
}

pub async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    spawn_blocking(work).await?
}
