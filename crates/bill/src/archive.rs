//! What archiving adds: the backlogs, and each node's rounds up to the bytes that it would store.

use anyhow::{Result, anyhow};
use shardline_archive::Cursors;
use tokio::task::spawn_local;

use crate::cluster::{Cluster, Delay, NODES};

pub struct Shippers([Cursors; NODES]);

impl Shippers {
    pub async fn start(cluster: &mut Cluster) -> Result<Shippers> {
        let client = cluster.client(0);
        let set = finish(cluster, async move { client.set_archive(Some(Vec::new())).await });
        set.await?.map_err(|failure| anyhow!("could not set the archive: {failure:?}"))?;
        let mut shippers = Shippers(Default::default());
        shippers.ship(cluster).await.map(|()| shippers)
    }

    pub async fn ship(&mut self, cluster: &mut Cluster) -> Result<()> {
        for (rank, cursors) in self.0.iter_mut().enumerate() {
            let (client, marks) = (cluster.client(rank), cursors.marks());
            let shipment = async move { client.next_shipment(&marks, usize::MAX).await };
            cursors.dry_run(vec![finish(cluster, shipment).await?]);
        }
        Ok(())
    }
}

async fn finish<T: 'static>(
    cluster: &mut Cluster,
    task: impl Future<Output = T> + 'static,
) -> Result<T> {
    let task = spawn_local(task);
    while !task.is_finished() {
        cluster.round(Delay::Both).await?;
    }
    Ok(task.await?)
}
