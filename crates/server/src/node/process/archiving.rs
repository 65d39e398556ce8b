//! The thread that ships to the archive, and its way to the shards.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use shardline_archive::{Monitor, Shards, THREAD, ship_for_ever};
use shardline_replication::runs::FileError;
use shardline_replication::{Incarnation, PartitionId, RecordId};
use shardline_store::{FileId, Rows, Run};
use shardline_transaction::{ArchiveMarks, Client, ClockReading, Shipment};
use tokio::task::spawn_local;

use crate::node::shard::Remote;

/// The pool's threads take work in turn, and each keeps about 2 MiB of heap. With tokio's 10 s none would
/// ever be idle for long enough, and the pool would stay as large as its largest burst.
const IDLE_THREAD: Duration = Duration::from_millis(50);

pub fn start(shards: Vec<Remote>, monitor: Arc<Monitor>, spool: PathBuf) -> Result<()> {
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    let runtime =
        runtime.enable_all().thread_name(THREAD).thread_keep_alive(IDLE_THREAD).build()?;

    let ship = move || runtime.block_on(ship_for_ever(&Remotes(shards), &monitor, &spool));
    std::thread::Builder::new().name(THREAD.into()).spawn(ship)?;
    Ok(())
}

pub(super) struct Remotes(pub Vec<Remote>);

impl Remotes {
    pub async fn on_first<T: Send + 'static>(
        &self,
        task: impl AsyncFnOnce(Client) -> T + Clone + Send + 'static,
    ) -> T {
        Remotes(self.0[..1].to_vec()).on_each(task).await.remove(0)
    }

    /// Runs a task on every shard at once.
    pub async fn on_each<T: Send + 'static>(
        &self,
        task: impl AsyncFnOnce(Client) -> T + Clone + Send + 'static,
    ) -> Vec<T> {
        let tasks = self.0.iter().zip(std::iter::repeat(task));
        let started = tasks.map(|(remote, task)| {
            remote.ask(|shard| {
                let client = shard.node().client();
                spawn_local(async { task(client).await })
            })
        });
        let mut results = Vec::new();
        for task in Vec::from_iter(started) {
            results.push(task.await.await.expect("a shard ends only with the process"));
        }
        results
    }
}

impl Shards for Remotes {
    async fn setting(&self) -> Option<Vec<u8>> {
        let look = async |client: Client| {
            client.release_archive_marks();
            client.fetch_archive_setting().await
        };
        self.on_each(look).await.into_iter().max()?.1
    }

    async fn confirmed_setting(&self) -> Option<Vec<u8>> {
        self.on_first(async |client: Client| client.confirmed_archive_setting().await).await
    }

    async fn shipments(&self, marks: Arc<ArchiveMarks>, room: usize) -> Vec<Shipment> {
        let room = room / self.0.len();
        self.on_each(async move |client: Client| client.next_shipment(&marks, room).await).await
    }

    async fn read_clocks(&self, seen: u64) -> Vec<ClockReading> {
        self.on_each(async move |client: Client| client.read_clock(seen)).await
    }

    async fn seek_cut(&self) -> Duration {
        let rests = self.on_each(async |client: Client| client.seek_cut().await);
        rests.await.into_iter().max().expect("a node has a shard")
    }

    async fn incarnations(&self) -> (Incarnation, Vec<Incarnation>) {
        self.0[0].ask(|shard| shard.node().client().incarnations()).await
    }

    async fn set_outage(&self, is_away: bool) {
        self.on_each(async move |client: Client| client.set_archive_outage(is_away)).await;
    }

    async fn note_store_answers(&self) {
        self.on_each(async |client: Client| client.note_store_answers()).await;
    }

    async fn pin(&self, partition: PartitionId) -> Option<(RecordId, Rows)> {
        let pins = self.on_each(async move |client: Client| client.pin_for_archive(partition));
        pins.await.into_iter().flatten().next()
    }

    async fn read_file(
        &self,
        partition: PartitionId,
        run: Run,
        file: FileId,
    ) -> Result<Vec<u8>, FileError> {
        let task = self.0[partition.index() % self.0.len()].ask(move |shard| {
            let client = shard.node().client();
            spawn_local(async move { client.read_file(partition, run, file).await })
        });
        task.await.await.expect("a shard ends only with the process")
    }

    async fn note_offer_stored(&self, partition: PartitionId, files: Run) {
        self.on_each(async move |client: Client| client.note_offer_stored(partition, &files)).await;
    }
}
