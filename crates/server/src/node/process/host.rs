//! What the shards' threads share, and each one's way to it.

use std::convert::Infallible;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use shardline_replication::WriteNumber;
use tokio::task::spawn_local;

use super::disk::Disk;
use super::memory::Ledger;
use super::{Server, background};
use crate::node::shard::{Host, Jobs, Room, Shard, Usage};
use crate::peers::Network;
use crate::tuning::affinity::{self, Affinity};

pub struct Common {
    pub disk: Disk,
    pub(super) network: Arc<Network>,
    pub(super) memory: Ledger,
    /// As each shard has last measured it.
    pub(super) starvation: Mutex<Vec<f32>>,
    pub(super) shares_machine: bool,
    pub(super) cpus: Affinity,
}

struct ShardHost {
    common: Arc<Common>,
    shard: Rc<Shard>,
    /// On the first shard, which also does the process's chores.
    server: Option<Rc<Server>>,
    granted: Option<Room>,
}

/// Gives a shard its turns, its jobs and its background work, on the calling thread.
pub async fn run(
    common: Arc<Common>,
    shard: Rc<Shard>,
    jobs: Jobs,
    server: Option<Rc<Server>>,
) -> anyhow::Result<Infallible> {
    affinity::pin_to(common.cpus.node);
    background::start(&shard);
    spawn_local(jobs.run_on(shard.clone()));
    let (port, shares_machine) = (common.network.port(), common.shares_machine);
    let host = ShardHost { common, shard: shard.clone(), server, granted: None };
    // As a task, so that it queues behind the input and does not run ahead of it.
    Ok(spawn_local(async move { shard.driver.run(host, port, shares_machine).await }).await?)
}

impl Host for ShardHost {
    fn synced(&self) -> WriteNumber {
        self.common.disk.synced()
    }

    fn sync(&self) {
        self.common.disk.wake();
    }

    fn maintain(&mut self, now: Instant, starvation: f32) {
        let (Common { disk, memory, .. }, node) = (&*self.common, self.shard.node());
        let index = node.shard().index();
        memory.report(index, Usage::of(node, self.granted.is_none_or(|it| it.wants_rows)));
        let worst = {
            let mut all = self.common.starvation.lock();
            all[index] = starvation;
            all.iter().copied().fold(0.0, f32::max)
        };
        if let Some(server) = &self.server {
            node.set_cpu_steal(worst);
            server.peers.maintain(now);
            let (usage, allocated) = (memory.usage(), disk.allocated_bytes());
            let room = server.memory.check(disk.synced(), usage);
            memory.publish(server.disk_space.restrict(room, allocated, usage.rows.unwrap_or(0)));
        }
        if let Some(room) = memory.room() {
            room.grant_to(node, self.granted.replace(room));
        }
    }
}
