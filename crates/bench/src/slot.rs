//! Reads a variant's publication through one slot during a run, to see how far behind it ends.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use shardline_client::Cluster;
use shardline_client::feed::{Consumer, Event};
use tokio::sync::watch;
use tokio::task::JoinHandle;
use tokio_postgres::types::PgLsn;

const ACKNOWLEDGE_EVERY: Duration = Duration::from_millis(200);
const PATIENCE: Duration = Duration::from_secs(60);

pub struct Follower {
    position: watch::Receiver<u64>,
    task: JoinHandle<Result<()>>,
}

async fn connect(cluster: &Cluster) -> Result<Consumer> {
    let address = cluster.address(cluster.node_count() - 1);
    Consumer::connect(address, cluster.user(), cluster.database()).await
}

impl Follower {
    pub async fn start(cluster: &Cluster, publication: &str, then: &[String]) -> Result<Follower> {
        let (mut consumer, slot) =
            (connect(cluster).await?, format!("bench_{}", std::process::id()));
        let create = "TEMPORARY LOGICAL pgoutput NOEXPORT_SNAPSHOT";
        consumer.query(&format!("CREATE_REPLICATION_SLOT {slot} {create}")).await?;
        for statement in then {
            consumer.query(statement).await?;
        }
        consumer.start(&slot, &publication.replace('\'', "''"), 0).await?;
        let (reached, position) = watch::channel(0);
        let task = tokio::spawn(async move {
            let mut acknowledged_at = Instant::now();
            while !reached.is_closed() {
                let position = match consumer.next().await? {
                    Event::Transaction(it) => it.end,
                    Event::Keepalive(position) => position,
                };
                reached.send_replace(position);
                if acknowledged_at.elapsed() > ACKNOWLEDGE_EVERY {
                    consumer.acknowledge(position).await?;
                    acknowledged_at = Instant::now();
                }
            }
            Ok(())
        });
        Ok(Follower { position, task })
    }

    /// How long it takes to get all that has committed by now.
    pub async fn lag(mut self, cluster: &Cluster) -> Result<Duration> {
        let began = Instant::now();
        let rows = connect(cluster).await?.query("SELECT pg_current_wal_lsn()").await?;
        let now = rows.concat().pop().flatten().context("the cluster gave no position")?;
        let now = u64::from(now.parse::<PgLsn>().map_err(|_| anyhow!("{now} is no position"))?);
        let caught_up = tokio::time::timeout(PATIENCE, self.position.wait_for(|&it| it >= now));
        if caught_up.await.context("it is over a minute behind")?.is_err() {
            self.task.await??;
        }
        Ok(began.elapsed())
    }
}
