//! What passes between a node and whatever drives it (the server or the simulator), or uses it.

use std::time::Duration;

use crate::{EpochNumber, Incarnation, NodeId, PartitionId, Profile, WriteNumber};

#[derive(Clone, Debug)]
pub struct Config {
    pub profile: Profile,
    /// Freshly random at each start. It also seeds all the node's other random choices.
    pub incarnation: Incarnation,
    /// The addresses that the operator has told it to join.
    pub seeds: Vec<String>,
    /// The log grows by at least this much between checkpoints.
    pub checkpoint_bytes: u64,
    /// How long a sync can wait behind those of other nodes, on a disk that is well.
    pub disk_queue: Duration,
    /// And how long a well node's turn can wait behind theirs, for a processor.
    pub processor_queue: Duration,
    /// The size of the pieces in which rows go to the log and to other nodes.
    pub chunk_bytes: usize,
    /// How many transactions must queue for a row in a tenth of a second for it to count as crowded.
    pub crowd: u32,
    /// How often transactions' tasks are run in one turn, at most.
    pub polls_a_turn: usize,
    /// How many packets a second swamp a node, and through how many hubs it then takes them.
    pub swamping: u32,
    pub hubs: usize,
    /// With more nodes than this, they report to the balancer through deputies.
    pub most_reporters: usize,
}

impl Config {
    pub fn new(profile: Profile, incarnation: Incarnation) -> Config {
        Config {
            profile,
            incarnation,
            seeds: Vec::new(),
            checkpoint_bytes: 64 << 20,
            disk_queue: Duration::ZERO,
            processor_queue: Duration::ZERO,
            chunk_bytes: 64 << 10,
            crowd: 30,
            polls_a_turn: 2048,
            swamping: 14_000,
            hubs: 8,
            most_reporters: 20,
        }
    }
}

/// News for the layer above, which must take all of it before it touches any rows.
#[derive(Clone, Copy, Debug)]
pub enum Event {
    /// A tenure as primary has begun, with this epoch.
    Leading(PartitionId, EpochNumber),
    /// The tenure is over. Its tickets never pass, and its last records may or may not be saved.
    Deposed(PartitionId),
    /// More tickets may have passed.
    Advanced(PartitionId),
    /// The primary's role is about to move; see [`crate::Replication::end_closing`].
    Closing(PartitionId),
    /// The partition has another primary.
    Rerouted(PartitionId),
    /// On an operator's word, a partition is about to go on with rows that may be old or empty.
    LossAccepted,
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
    pub bytes: Vec<u8>,
    /// Once this write is synced, only so many need be kept: it, and the latest before it.
    pub keep: Option<u64>,
}

/// Bytes from a peer or from the log that this version cannot have written.
#[derive(Debug, thiserror::Error)]
#[error("malformed message or log entry")]
pub struct Malformed;

/// Why a node turned down a greeting or an operator's command.
#[derive(Debug, thiserror::Error)]
pub enum Refusal {
    #[error("the node belongs to another cluster")]
    OtherCluster,
    #[error("the node already belongs to a cluster")]
    AlreadyFounded,
    #[error("the node does not belong to a cluster yet")]
    NotFounded,
    #[error("the cluster has no node of that name")]
    NoSuchNode,
    #[error("the cluster would be left without a node to hold the rows")]
    LastNode,
}
