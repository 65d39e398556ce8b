//! What gateways, coordinators and participants say to each other.
//!
//! Homes and participants are named as partitions, never as nodes, so their duties follow a
//! failover or a move. Only a long read's view stays with its node.
//! Work is sent at most once, and on any doubt the attempt is given up.
//! Requests and outcomes are repeated until they are answered.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};
use shardline_replication::{EpochNumber, Incarnation, LogicalTime, PartitionId};
use shardline_store::Space;

use crate::catalog::cache::CatalogVersion;
use crate::ids::{Age, AttemptId};
use crate::{Abort, Failure, Halt};

#[derive(Debug, Deserialize, Serialize)]
pub(crate) enum Message<'a> {
    /// For a partition's primary.
    For(PartitionId, ToPrimary<'a>),
    /// For the node that runs an attempt, from one of its partitions.
    About(AttemptId, PartitionId, ToCoordinator),
    /// For the gateway of the request with this number. Each incarnation counts from 1, so a late
    /// answer to an earlier one must not pass for its own.
    Re(Incarnation, u64, ToGateway),

    Acks(Vec<Ack>),
    /// The age that a transaction would get here and now, for a node whose own seem to lag.
    LatestAge(Age),
    /// From a primary that keeps replies for this incarnation of a gateway.
    IsCurrent(PartitionId, Incarnation),
    WantCatalog {
        version: CatalogVersion,
        have: CatalogVersion,
    },
    Catalog {
        version: CatalogVersion,
        base: CatalogVersion,
        changes: Bytes,
    },
    /// For the node's engine; see `rpc`.
    Rpc(u64, Bytes),
    RpcResponse(Incarnation, u64, Bytes),
}

impl Message<'_> {
    /// The highest partition that it names, among those that the receiver may go on to send to.
    pub fn highest_partition(&self) -> PartitionId {
        let (Message::For(partition, _)
        | Message::About(_, partition, _)
        | Message::IsCurrent(partition, _)) = self
        else {
            return PartitionId::SYSTEM;
        };
        let other = match self {
            Message::For(_, ToPrimary::Outcome { coordinator, .. }) => coordinator,
            Message::For(_, ToPrimary::Ask { participant, .. }) => participant,
            Message::For(_, ToPrimary::Work(work))
            | Message::About(.., ToCoordinator::Bounced(work)) => match &work.finish {
                Finish::Prepare { coordinator, .. } => coordinator,
                Finish::Nothing | Finish::Confirm | Finish::Release => partition,
            },
            Message::About(
                ..,
                ToCoordinator::Done { result: Err(Halt::Abort(Abort::Lost(lost))), .. },
            ) => lost,
            _ => partition,
        };
        *partition.max(other)
    }
}

#[derive(Debug, Deserialize, Serialize)]
pub(crate) enum ToPrimary<'a> {
    Request(Cow<'a, Request>),
    /// Asks whether a request is still running, or cancels it.
    Poll {
        slot: u32,
        number: u64,
        cancel: bool,
    },
    /// The sender is a later incarnation than this one, whose replies can go.
    Superseded(Incarnation),

    Work(Work),
    /// Asks whether a piece of work is still running.
    Probe {
        attempt: AttemptId,
        step: u32,
    },
    /// The attempt's runner has let go of it. That means nothing to a branch that has prepared.
    Abandon(AttemptId),
    /// The coordinator's word, which is final.
    Outcome {
        attempt: AttemptId,
        coordinator: PartitionId,
        outcome: Outcome,
    },
    /// From a participant in doubt.
    Ask {
        attempt: AttemptId,
        participant: PartitionId,
    },
}

#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub(crate) enum Outcome {
    Abort,
    Commit { is_punctual: bool },
}

#[derive(Debug, Deserialize, Serialize)]
pub(crate) enum ToCoordinator {
    Done {
        step: u32,
        result: Result<Bytes, Halt>,
        wrote: bool,
        /// See `Primary::unopposed_since`.
        unopposed_since: LogicalTime,
    },
    Working,
    /// The first piece of work, returned unstarted by a node that is not the primary just now.
    Bounced(Work),
    /// The work was planned for another catalog than this one, which is the partition's.
    Stale(CatalogVersion),
    /// The lock that it gave way on has been freed.
    Wake,
    /// From a branch that has heard nothing for a while.
    IsRunning,
    /// The partition is to move, and waits for the attempt to end.
    HoldsUpMove,
}

#[derive(Debug, Deserialize, Serialize)]
pub(crate) enum ToGateway {
    /// `recorded` means that it committed with a record, so that no other try can.
    Answer {
        try_number: u32,
        recorded: bool,
        result: Result<Bytes, Failure>,
    },
    Running,
    /// The primary is not running it, and has no answer on the way.
    Unseen,
    /// One try was turned away unstarted.
    Bounced,
}

#[derive(Clone, Default, Deserialize, Serialize)]
pub(crate) struct Bytes(#[serde(with = "serde_bytes")] pub Vec<u8>);

/// A job may hold a password, so a trace shows only how long it is.
impl std::fmt::Debug for Bytes {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{} bytes", self.0.len())
    }
}

/// A participant has saved an attempt's commit.
#[derive(Debug, Deserialize, Serialize)]
pub(crate) struct Ack {
    pub attempt: AttemptId,
    pub coordinator: PartitionId,
    pub participant: PartitionId,
}

/// A whole transaction, or the commit of a block, on its way to its coordinator.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub(crate) struct Request {
    /// A gateway reuses a slot only when it is finished with the slot's last request.
    pub slot: u32,
    pub number: u64,
    pub try_number: u32,
    /// The epoch that this try is meant for. No other term may run it.
    pub epoch: EpochNumber,
    pub age: Age,
    pub canceled: bool,
    /// Whether it has been moved to this coordinator for a crowded row.
    pub moved: bool,
    /// Whether it has had to wait for its coordinator, or is being sent again; see `backlog`.
    pub held_up: bool,
    pub body: Body,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub(crate) enum Body {
    Run(Bytes),
    Commit(Box<Handoff>),
    Reserve {
        counter: u64,
        count: u64,
    },
    RepairCatalog,
    /// Does nothing, but is answered only when the partition can save, and has time for more work.
    Ready,
}

/// A block, passed from its gateway to the partition that is to coordinate its commit.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub(crate) struct Handoff {
    pub attempt: AttemptId,
    pub ran_for: std::time::Duration,
    /// Each with the number of steps that it has been sent, and what it has yet to be told.
    pub participants: Vec<(PartitionId, u32, Vec<Op>)>,
}

#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub(crate) struct Versions {
    /// The catalog that every partition must name.
    pub committed: CatalogVersion,
    /// The same, with the attempt's own changes if it has any.
    pub draft: Option<CatalogVersion>,
}

/// One step of an attempt in one partition.
#[derive(Debug, Deserialize, Serialize)]
pub(crate) struct Work {
    pub attempt: AttemptId,
    pub age: Age,
    /// How many steps came before. Locks that are not prepared die with their primary, and this
    /// is how a new primary knows that it lacks some.
    pub step: u32,
    pub catalog: Versions,
    pub movable: bool,
    /// See `Branch::retried`.
    pub retried: bool,
    /// See `Branch::is_tardy`.
    pub is_tardy: bool,
    /// How many participants the attempt has, for `leeway`.
    pub breadth: u32,
    pub ops: Vec<Op>,
    pub finish: Finish,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub(crate) enum Op {
    Job(Bytes),
    /// A deferred job, which the attempt has assumed to succeed.
    Assumed(Bytes),
    /// Undoes the writes of all but the first so many ops.
    RollBack(u32),
    /// Locks whole spaces and pins their rows.
    Pin(Vec<Space>),
    /// Unlocks, and from then on reads what was pinned.
    Thaw,
    LockCatalog,
    /// As `LockCatalog`, but whichever catalog the partition names, and replies with that name.
    NameCatalog,
    /// Names a new catalog. The system partition also gets its changes.
    SetCatalog {
        version: CatalogVersion,
        changes: Bytes,
        dropped: Vec<Space>,
    },
}

/// What a participant does after the ops, before it answers.
#[derive(Clone, Copy, Debug, Eq, PartialEq, Deserialize, Serialize)]
pub(crate) enum Finish {
    Nothing,
    /// Confirms what it has read, and keeps its locks.
    Confirm,
    /// Confirms what it has read, and ends without writing.
    Release,
    /// Saves its writes and locks. With nothing to write it releases instead, unless it is `early`:
    /// the attempt may still be taking locks elsewhere, so its read locks must outlive a failover.
    Prepare {
        coordinator: PartitionId,
        early: bool,
    },
}
