//! What the shards' threads share, and each one's way to it.

use std::convert::Infallible;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Instant;

use parking_lot::Mutex;
use shardline_replication::{FileDone, FileWork, WriteNumber};
use tokio::task::spawn_local;

use super::cold_files::FileWorkers;
use super::disk::Disk;
use super::disk_space::reserve_for_log;
use super::memory::Readings;
use super::{Server, background};
use crate::node::shard::{Host, Jobs, Room, Shard, Usage};
use crate::peers::Network;
use crate::tuning::affinity::{self, Affinity};

/// A small disk can fill between two rounds of maintenance.
const CHECKS_PER_DISK: u64 = 32;
/// The same for the memory that is left.
const CHECKS_PER_MEMORY: u64 = 32;

pub struct Common {
    pub disk: Disk,
    pub files: FileWorkers,
    pub(super) has_cold_rows: bool,
    pub(super) network: Arc<Network>,
    pub(super) memory: Readings,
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
    /// How much the node may have logged before its room is worked out again.
    room_check_at: u64,
    files_done: (Sender<FileDone>, Receiver<FileDone>),
    /// How much work on files is under way. A turn looks for results only if there is some.
    files_awaited: usize,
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
    let host = ShardHost {
        common,
        shard: shard.clone(),
        server,
        granted: None,
        room_check_at: u64::MAX,
        files_done: channel(),
        files_awaited: 0,
    };
    // As a task, so that it queues behind the input and does not run ahead of it.
    Ok(spawn_local(async move { shard.driver.run(host, port, shares_machine).await }).await?)
}

impl Host for ShardHost {
    fn synced(&self) -> WriteNumber {
        self.common.disk.synced()
    }

    fn sync(&mut self) {
        self.common.disk.wake();
        if self.bytes_written() >= self.room_check_at {
            self.report_usage();
            self.grant_room();
        }
    }

    fn start_file_work(&mut self, work: FileWork) {
        let (results, waker) = (self.files_done.0.clone(), self.shard.driver.waker());
        self.files_awaited += 1;
        let reserve = match work.is_read() {
            true => 0,
            false => {
                reserve_for_log(self.common.disk.allocated_bytes(), self.common.memory.usage().rows)
            }
        };
        self.common.files.start(work, reserve, move |done| {
            _ = results.send(done);
            waker.wake();
        });
    }

    fn poll_file_done(&mut self) -> Option<FileDone> {
        let done = (self.files_awaited > 0).then(|| self.files_done.1.try_recv().ok())??;
        self.files_awaited -= 1;
        Some(done)
    }

    fn maintain(&mut self, now: Instant, starvation: f32) {
        let (Common { disk, memory, .. }, node) = (&*self.common, self.shard.node());
        let index = node.shard().index();
        self.report_usage();
        let worst = {
            let mut all = self.common.starvation.lock();
            all[index] = starvation;
            all.iter().copied().fold(0.0, f32::max)
        };
        if let Some(server) = &self.server {
            node.set_cpu_steal(worst);
            // A statement is logged where its rows are, whichever node its client has.
            node.set_unfit(crate::node::is_audit_failing());
            server.peers.maintain(now);
            node.set_link_gap(server.peers.network.pacing.gap());
            server.memory.check(disk.synced(), memory.usage());
        }
        self.grant_room();
    }
}

impl ShardHost {
    fn bytes_written(&self) -> u64 {
        self.common.disk.progress().bytes_written.load(Relaxed)
    }

    fn report_usage(&self) {
        let node = self.shard.node();
        let usage = Usage::of(node);
        self.common.memory.report(node.shard().index(), usage);
    }

    fn grant_room(&mut self) {
        let (Common { disk, memory, .. }, node) = (&*self.common, self.shard.node());
        if let Some(server) = &self.server {
            let (usage, allocated) = (memory.usage(), disk.allocated_bytes());
            memory.publish(server.disk_space.restrict(
                server.memory.room(usage),
                allocated,
                usage.rows,
                self.common.has_cold_rows.then(|| self.common.files.stored().bytes),
            ));
        }
        if let Some(room) = memory.room() {
            room.grant_to(node, self.granted.replace(room));
            // A quick load would otherwise use up the last memory between two checks.
            let of_memory = (room.for_rows as u64 / CHECKS_PER_MEMORY).max(256 << 10);
            let step = (room.disk.for_log / CHECKS_PER_DISK).max(1 << 20).min(of_memory);
            self.room_check_at = self.bytes_written().saturating_add(step);
        }
    }
}
