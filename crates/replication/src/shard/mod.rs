//! A *shard* is the part of a node that one thread runs: some of its replicas, and what they need to
//! ship records. The rest of the node is behind a lock, which a commit among healthy peers never takes.
//!
//! | Code that is given | Can use |
//! |---|---|
//! | [`Local`] | The shard's clock, log, routes and events, and its [`cache`] of the node's state |
//! | [`Outlet`] | That, and it can send this layer's messages |
//! | [`crate::context::Context`] | That, and the node's state. It holds the lock |
//! | [`crate::control::Control`] | That, and all the shard's replicas |
//!
//! Code that acts for the whole node never walks the replicas. It tells them of a change by
//! [`notices`], and reads their [`summaries`].

pub(crate) mod cache;
pub(crate) mod dealer;
mod handover;
pub(crate) mod lock;
pub(crate) mod notices;
mod outlet;
mod relief;
mod start;
pub(crate) mod strain;
pub(crate) mod summaries;
pub(crate) mod watermarks;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

pub(crate) use outlet::Outlet;
use rustc_hash::FxHashMap;

use crate::cluster::directory::Directory;
use crate::cluster::oracle_seat::Reseatings;
use crate::cluster::ranking::Ranking;
use crate::files::requests::Requests;
use crate::log::Log;
use crate::message::Message;
use crate::net::direct::Direct;
use crate::net::packet::Outbox;
use crate::net::relay::Relays;
use crate::replica::transfer::RebuildPressure;
use crate::shard::cache::NodeCache;
use crate::shard::watermarks::Watermarks;
use crate::timeouts::TICK;
use crate::{
    Clock, ClusterVersion, Config, Epoch, Event, Incarnation, LogicalTime, NodeId, PartitionId,
    Peer, ShardId, Time, WriteNumber,
};

/// What all of a shard's replicas share, and no other shard sees.
pub(crate) struct Local {
    pub config: Config,
    pub me: Peer,
    pub shard: ShardId,
    pub shard_count: u16,
    pub now: Time,
    pub rng: fastrand::Rng,
    pub log: Log,
    /// Whether its next write must be queued before another shard gets the node's lock.
    pub must_submit: bool,
    /// Once this write is fsynced, so is the latest change to the directory that the shard has heard of.
    pub changed_in: WriteNumber,
    /// The same for the first directory, if that did not yet list this node.
    pub joined_in: WriteNumber,
    /// The partitions that are still dealt to it, though their replicas have gone.
    pub vacated: Vec<PartitionId>,
    /// The primary whose term it is ending, so as to hand it to another shard.
    pub outgoing: Option<PartitionId>,
    pub outbox: Outbox,
    pub direct: Direct,
    /// A copy of the node's. It changes only under the lock, and is then copied back.
    pub relays: Relays,
    /// For each partition, the latest epoch known to be chosen. The shard acts in no other.
    pub routes: Vec<Epoch>,
    pub cache: NodeCache,
    pub ranking: Arc<Ranking>,
    pub reseatings: Reseatings,
    /// Whether it has had a part in any transaction since the last fsync, and not yet told the monitor.
    pub has_worked: bool,
    /// Reads and writes per second, over all the partitions of which it is primary.
    pub load: u32,
    pub memory_is_short: bool,
    /// See [`crate::Replication::takes_writes`].
    pub all_take_writes: bool,
    /// Whether the rest of the disk is needed for checkpoints, so that no records are logged.
    pub log_is_full: bool,
    pub rebuild_pressure: RebuildPressure,
    pub backlogs: crate::archive::Pressure,
    pub files: Requests,
    pub clock: Clock,
    pub logical_time: LogicalTime,
    /// For each node, the logical time of its last message for the layer above, and when that
    /// arrived.
    pub heard: FxHashMap<NodeId, (Incarnation, LogicalTime, Time)>,
    pub events: VecDeque<Event>,
    /// By the address and length of each name, which are quicker to hash than its text.
    pub counts: FxHashMap<(usize, usize), (&'static str, u64)>,
    /// From sending a run of records to a backup until it says that it has fsynced them.
    pub backup_acks: crate::Histogram,
    pub ticked_at: Time,
    pub tick_at: Time,
    pub watermarks: Watermarks,
    /// Other acknowledgements that wait for an fsync, each with the write that it depends on.
    gated: VecDeque<(WriteNumber, NodeId, Message<'static>)>,
}

impl Local {
    pub fn new(
        config: Config,
        (shard, shard_count): (ShardId, u16),
        directory: &Directory,
        log: Log,
        now: Time,
    ) -> Local {
        let (node, fresh) = (config.profile.id(), config.incarnation);
        let last = directory.members().get(&node).map_or(fresh, |member| member.incarnation);
        let me = Peer { node, incarnation: fresh.on_log_of(last) };
        let mut outbox = Outbox::new(me.node, log.version());
        outbox.cluster = directory.cluster();
        Local {
            rng: fastrand::Rng::with_seed(config.incarnation.0 ^ u64::from(shard.0) << 48),
            routes: directory.replicated().to_vec(),
            cache: NodeCache::new(directory),
            ranking: Arc::default(),
            reseatings: Reseatings::default(),
            has_worked: false,
            backup_acks: Default::default(),
            must_submit: false,
            changed_in: WriteNumber::default(),
            joined_in: WriteNumber::default(),
            vacated: Vec::new(),
            outgoing: None,
            direct: Direct::default(),
            load: 0,
            memory_is_short: false,
            all_take_writes: true,
            log_is_full: false,
            rebuild_pressure: RebuildPressure::Low,
            backlogs: Default::default(),
            files: Requests::new(config.file_cache_bytes / usize::from(shard_count)),
            clock: Clock::default(),
            logical_time: LogicalTime(shard.0.into()),
            heard: FxHashMap::default(),
            relays: Relays::default(),
            events: VecDeque::new(),
            counts: FxHashMap::default(),
            ticked_at: now,
            tick_at: now,
            watermarks: Watermarks::default(),
            gated: VecDeque::new(),
            config,
            me,
            shard,
            shard_count,
            now,
            log,
            outbox,
        }
    }

    pub fn version(&self) -> ClusterVersion {
        self.outbox.version
    }

    pub fn partitions(&self) -> impl Iterator<Item = PartitionId> + use<> {
        (0..self.routes.len() as u32).map(PartitionId)
    }

    /// Some shard has logged a change to the node's state. This one's next write comes after that, so
    /// whatever it acknowledges from now on waits for the change to be fsynced.
    pub fn follow_node_entry(&mut self) {
        self.log.begin_write();
        (self.changed_in, self.must_submit) = (self.log.horizon(), true);
    }

    /// A pong that comes in time calls off the tick that would have inquired after it.
    pub fn next_tick(&self) -> Time {
        let inquiry = self.cache.next_inquiry;
        if inquiry > self.ticked_at { self.tick_at.min(inquiry) } else { self.tick_at }
    }

    pub fn tick_soon(&mut self) {
        self.tick_at = self.tick_at.min(self.now.max(self.ticked_at + TICK));
    }

    /// Advances the logical clock past every event on this shard so far. No two shards have a time in common.
    pub fn next_logical_time(&mut self) -> LogicalTime {
        self.logical_time.0 += u64::from(self.shard_count);
        self.logical_time
    }

    /// For the header of a packet that leaves now.
    pub fn packet_time(&mut self) -> LogicalTime {
        self.clock.for_packet()
    }

    /// Records a message for the layer above. Returns whether it is the first of its packet.
    pub fn hear(&mut self, from: Peer, sent: LogicalTime) -> bool {
        let heard = (from.incarnation, sent, self.now);
        let last = match self.heard.get_mut(&from.node) {
            Some(last) => Some(std::mem::replace(last, heard)),
            None => self.heard.insert(from.node, heard),
        };
        last.is_none_or(|(_, logical_time, _)| logical_time != sent)
    }

    pub fn count(&mut self, what: &'static str) {
        self.count_by(what, 1);
    }

    pub fn count_by(&mut self, what: &'static str, more: u64) {
        let key = (what.as_ptr().addr(), what.len());
        match self.counts.get_mut(&key) {
            Some((_, count)) => *count += more,
            None => _ = self.counts.insert(key, (what, more)),
        }
    }

    /// The way to a partition that is newer than this node's directory leads to the placement driver.
    #[inline]
    pub fn route(&self, partition: PartitionId) -> Epoch {
        let unknown = || Epoch::unborn(self.routes[PartitionId::SYSTEM.index()].placement());
        self.routes.get(partition.index()).copied().unwrap_or_else(unknown)
    }

    /// The part of an fsync's latency that queueing behind other nodes on the disk does not
    /// explain.
    pub fn excess_wait(&self, wait: Duration) -> Duration {
        wait.saturating_sub(self.config.disk_queue)
    }
}
