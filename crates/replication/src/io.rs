//! What passes between a node and whatever drives it (the server or the simulator), or uses it.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shardline_runs::Sizes;

use crate::{
    ClusterId, EpochNumber, Incarnation, Member, NodeId, PartitionId, Peer, Profile, ShardId,
    Unsupported, WriteNumber,
};

#[derive(Clone, Debug)]
pub struct Config {
    pub profile: Profile,
    /// Freshly random at each start. It also seeds all the node's other random choices. The node
    /// keeps only a part of it, so see [`crate::Replication::me`] for the one that it runs as.
    pub incarnation: Incarnation,
    /// Goes into the id of a cluster that the node founds, so that clients cannot work that out.
    pub secret: u64,
    /// The addresses that the operator has told it to join.
    pub seeds: Vec<String>,
    /// The first member on another machine that a cluster of one machine gained, as recorded off this disk.
    pub first_peer: Option<(ClusterId, Member)>,
    /// The same for nodes of one machine whose logs are on one file system, and so are put back together.
    pub disk: u64,
    /// Whether the log was last written somewhere else.
    pub is_copy: bool,
    /// Whether its files were copied, not just renamed or mounted elsewhere, and so may be old.
    pub is_put_back: bool,
    /// What the disk says of the partitions that had no witness when it was last written.
    pub marks: Marks,
    /// The log grows by at least this much between checkpoints.
    pub checkpoint_bytes: u64,
    /// How many bytes of records the node's replicas may keep for an archive that is behind.
    pub backlog_bytes: u64,
    /// How many may go to its disk while the archive is away. By default, a quarter of what its rows leave.
    pub backlog_file_bytes: Option<u64>,
    /// How long an fsync can queue behind those of other nodes that share a healthy disk.
    pub disk_queue: Duration,
    /// How long a healthy node can wait for a CPU that it shares with other nodes.
    pub cpu_queue: Duration,
    /// The size of the pieces in which rows go to the log and to other nodes.
    pub chunk_bytes: usize,
    /// The bytes a second at which snapshots may enter the node, and at which they may leave it.
    pub rebuild_rate: u64,
    /// A row is hot once this many writers have had to queue for it, in about half a second.
    pub hot_conflicts: u32,
    /// A counter is split into shares once it takes this many additions a second.
    pub share_threshold: u32,
    /// How often transactions' tasks are run in one turn, at most.
    pub polls_per_turn: usize,
    /// The packets per second above which a node uses aggregators, and how many it uses.
    pub aggregation_threshold: u32,
    pub aggregators: usize,
    /// With more nodes than this, they report to the balancer through collectors.
    pub max_direct_reporters: usize,
    /// With more nodes than this, they ask the timestamp oracle for their tickets through relays.
    pub max_direct_askers: usize,
    /// How many nodes outside an epoch its recovery hears from: all the others of a small cluster,
    /// and few enough that a large one can start cold. With none, there is no roll call either.
    pub onlookers: usize,
    /// Partitions split when they outgrow this, or are too few for the nodes. With none, they never do.
    pub split_bytes: Option<usize>,
    /// With any, rows may be flushed to files of these sizes, so that history can outgrow memory. It is off by
    /// default until full disks and long runs under faults have been dealt with. Only tests turn it on; see `journal/cold-files.md`.
    pub cold_rows: Option<Sizes>,
    /// The files of cold rows that the disk has at the start.
    pub files: crate::Inventory,
    /// How much memory their indexes and filters may take, on all shards together.
    pub file_cache_bytes: usize,
    /// Each is checked for damage once in this time.
    pub scrub_period: Duration,
}

/// What a disk records, beside its log, of the partitions that lack a witness.
#[derive(Clone, Debug, Default, Eq, PartialEq)]
pub struct Marks {
    pub unwitnessed: BTreeSet<PartitionId>,
    /// Sealed in an epoch without an arbiter, whose recovery would not otherwise wait for a third machine.
    pub awaiting_third: BTreeSet<PartitionId>,
}

impl Config {
    /// A file is in memory while it is built or fetched, and a dozen may be at once.
    pub fn sizes_for(memory_limit: u64) -> Sizes {
        let file_bytes = (memory_limit as usize / 256).clamp(1 << 20, Sizes::REAL.file_bytes);
        Sizes { file_bytes, ..Sizes::REAL }
    }

    /// The archive's backlog goes to files even if no rows do.
    pub(crate) fn file_sizes(&self) -> Sizes {
        self.cold_rows.unwrap_or_else(|| Config::sizes_for(self.backlog_bytes.saturating_mul(16)))
    }

    pub fn new(profile: Profile, incarnation: Incarnation) -> Config {
        Config {
            profile,
            incarnation,
            secret: 0,
            seeds: Vec::new(),
            first_peer: None,
            disk: 0,
            is_copy: false,
            is_put_back: false,
            marks: Marks::default(),
            checkpoint_bytes: 64 << 20,
            backlog_bytes: 256 << 20,
            backlog_file_bytes: None,
            disk_queue: Duration::ZERO,
            cpu_queue: Duration::ZERO,
            chunk_bytes: 64 << 10,
            rebuild_rate: 100_000_000,
            hot_conflicts: 8,
            share_threshold: 24_000,
            polls_per_turn: 2048,
            aggregation_threshold: 14_000,
            aggregators: 8,
            max_direct_reporters: 20,
            max_direct_askers: 20,
            onlookers: 6,
            split_bytes: None,
            cold_rows: None,
            files: Default::default(),
            file_cache_bytes: 256 << 20,
            scrub_period: Duration::from_secs(7 * 24 * 3600),
        }
    }
}

/// Events for the layer above, which must drain them before it touches any rows.
#[derive(Clone, Copy, Debug)]
pub enum Event {
    /// A term as primary has begun, with this epoch.
    Leading(PartitionId, EpochNumber),
    /// The term is over. Its barriers never pass, and its last records may or may not be durable.
    Deposed(PartitionId),
    /// More barriers may have passed.
    Advanced(PartitionId),
    /// A switchover is imminent. It waits for [`crate::Replication::end_quiescing`], or is postponed.
    Quiescing(PartitionId),
    /// This shard has been handed the replica. The last one may still have earlier messages for it.
    ChangedShards(PartitionId),
    /// The partition has another primary.
    Rerouted(PartitionId),
    /// [`crate::Replication::take_file_work`] may now give something. It can come more than once.
    FileWorkDone(crate::WorkId),
}

/// Since cluster version 4. The shard that sent a message of the layer above, and is to get the answer.
#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd, Deserialize, Serialize)]
pub struct Address {
    pub peer: Peer,
    pub shard: ShardId,
}

impl Address {
    pub fn first_shard_of(peer: Peer) -> Address {
        Address { peer, shard: ShardId::FIRST }
    }
}

/// Where a message of the layer above is sent.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct Destination {
    pub node: NodeId,
    pub recipient: Recipient,
}

impl Destination {
    pub fn partition_on(node: NodeId, partition: PartitionId) -> Destination {
        Destination { node, recipient: Recipient::Partition(partition) }
    }

    pub fn shard_of(node: NodeId, shard: ShardId) -> Destination {
        let recipient =
            if shard == ShardId::FIRST { Recipient::Node } else { Recipient::Shard(shard) };
        Destination { node, recipient }
    }

    pub fn every_shard_of(node: NodeId) -> Destination {
        Destination { node, recipient: Recipient::Every }
    }
}

impl From<Address> for Destination {
    fn from(address: Address) -> Destination {
        Destination::shard_of(address.peer.node, address.shard)
    }
}

/// Since cluster version 4. Which of a node's shards a message is for.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq, Deserialize, Serialize)]
pub enum Recipient {
    /// The first.
    #[default]
    Node,
    /// The one that has this partition's replica, or else the first.
    Partition(PartitionId),
    /// This one, or the first if the node has since restarted with too few.
    Shard(ShardId),
    /// Each gets a copy.
    Every,
}

/// Bytes for another node. They may be lost, delayed or overtaken, but arrive whole and at most once.
#[derive(Debug)]
pub struct Packet {
    pub to: NodeId,
    pub bytes: Vec<u8>,
}

/// Bytes to append to the log. After a crash the log must hold a prefix of the writes, each whole.
#[derive(Debug)]
pub struct LogWrite {
    pub number: WriteNumber,
    /// The one that has queued it, and must be told when it is fsynced.
    pub shard: ShardId,
    pub bytes: Vec<u8>,
    /// Once this write is fsynced, only so many need be kept: it, and the latest before it.
    pub keep: Option<u64>,
    /// Whether it has records that go to no other disk, so that their loss must show on this one.
    pub is_only_copy: bool,
}

/// Bytes from a peer or from the log that this version cannot have written.
#[derive(Debug, thiserror::Error)]
#[error("malformed message or log entry")]
pub struct Malformed;

/// Why a node turned down a hello or an operator's command.
#[derive(Debug, thiserror::Error)]
pub enum Refusal {
    #[error("the node belongs to another cluster")]
    OtherCluster,
    #[error("the node already belongs to a cluster")]
    AlreadyBootstrapped,
    #[error("the node does not belong to a cluster yet")]
    NotBootstrapped,
    #[error("the cluster has no node of that name")]
    NoSuchNode,
    #[error("the cluster would be left without a node to hold the rows")]
    LastNode,
    #[error("no partition could have a backup; add a node on another machine first")]
    LastBackup,
    #[error(
        "{0} is drained, and would have to take partitions again; restart it, remove it first, \
         or add a node on another machine"
    )]
    EndsDrain(String),
    #[error("the node still holds replicas")]
    InUse,
    #[error("{node} still runs release {release}; upgrade it first, or remove it")]
    OlderMember { node: String, release: String },
    #[error("a planned restart needs cluster version 6; finalize the upgrade, or drain the node")]
    NotFinalized,
    #[error("another restart is under way")]
    OtherRestart,
    #[error(transparent)]
    Unsupported(#[from] Unsupported),
}
