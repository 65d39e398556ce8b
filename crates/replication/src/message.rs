//! What the nodes say to each other about copies, epochs and membership.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::detour::Scout;
use crate::directory::{News, Summary};
use crate::image::Chunk;
use crate::log::Run;
use crate::pace::Pace;
use crate::{
    Answer, Epoch, EpochNumber, Incarnation, NodeId, PartitionId, Peer, Placement, Stamp, Time,
};

#[derive(Debug, Deserialize, Serialize)]
pub(crate) enum Message<'a> {
    Ping {
        sent: Time,
    },
    /// Echoes the ping's time, so that a late echo proves nothing about the present.
    Pong {
        sent: Time,
        disk_stall: Duration,
        pace: Pace,
    },
    /// To the other nodes of a machine, which likely share the sender's stalled disk. One that is
    /// idle would not find out until a transaction had begun to wait for it.
    TryDisk {
        stall: Duration,
    },
    /// The sender gets this many packets a second, and would rather have them through a hub.
    Invitation {
        hub: NodeId,
        rate: u32,
    },
    /// From a hub to a caller: the swamped node has owed it an echo for this long, or is only
    /// reached by a detour.
    NoWayTo {
        node: NodeId,
        owed: Duration,
    },
    /// Races a ping, by way of a third node.
    Scout(Scout),
    About(PartitionId, #[serde(borrow)] Topic<'a>),

    /// To the steward or a deputy, which answers with its digest.
    Report(Report),
    /// From the steward, to a node that it has not heard of lately.
    WantReport,
    Digest(u64),
    /// Asks for whatever the receiver's directory has beyond this.
    Summary {
        summary: Summary,
        wants_summary: bool,
    },
    News(News),
}

/// Pieces of work a second, for each partition of a node that has any.
pub(crate) type Loads = Vec<(PartitionId, u32)>;

#[derive(Debug, Deserialize, Serialize)]
pub(crate) struct Vitals {
    pub loads: Loads,
    pub pace: Pace,
}

/// Says that its sender is up, and so are the nodes that have reported to it since its last.
#[derive(Debug, Deserialize, Serialize)]
pub(crate) struct Report {
    pub digest: u64,
    pub vitals: Vitals,
    pub passed_on: BTreeMap<NodeId, Vitals>,
}

/// A message about one partition.
#[derive(Debug, Deserialize, Serialize)]
pub(crate) enum Topic<'a> {
    /// Opens or repairs a stream of records to a backup or a learner.
    Lead {
        epoch: Box<Epoch>,
        to: Incarnation,
        lineage: Vec<Stamp>,
        floor: Stamp,
    },
    Follow {
        epoch: EpochNumber,
        shared: Stamp,
    },
    Append {
        epoch: EpochNumber,
        #[serde(borrow)]
        run: Run<'a>,
    },
    /// An `Append` did not fit on, so an earlier one was lost.
    Gap {
        epoch: EpochNumber,
    },
    /// The sender's disk has the log up to here, and the rows too if it is complete.
    Synced {
        epoch: EpochNumber,
        stamp: Stamp,
        complete: bool,
    },
    /// Asks the backup whether the epoch still stands.
    Check {
        epoch: EpochNumber,
        round: u64,
    },
    Confirm {
        epoch: EpochNumber,
        round: u64,
    },

    /// Asks for an image at or after the sender's base.
    WantRows {
        base: Stamp,
    },
    Chunk(#[serde(borrow)] Chunk<'a>),
    ChunkSynced {
        image: u64,
        index: u64,
        /// How busy the receiver is; see `Context::load`.
        load: u32,
    },

    Propose {
        parent: Box<Epoch>,
        proposal: Box<Epoch>,
    },
    Holds(Box<Epoch>),
    /// From a node that cannot get an answer out of the primary of this epoch. It is told of a later
    /// one at once, or as soon as there is one.
    Where {
        known: EpochNumber,
        primary: Peer,
        /// For how long that has owed the sender an echo, if it is overdue.
        owed: Option<Duration>,
    },
    /// In reply: that primary has answered the sender meanwhile, which will relay.
    WillRelay {
        epoch: EpochNumber,
    },
    /// From the steward to the primary.
    Move(Placement),

    Inquire,
    /// `serving` is the epoch in which the sender expects to serve without a reunion.
    Answer {
        answer: Box<Answer>,
        serving: Option<EpochNumber>,
    },
    /// Tells a node that it would lead a reunion.
    Urge,
    Convene {
        proposal: Box<Epoch>,
        answer: Box<Answer>,
    },
    Convened {
        proposal: Box<Epoch>,
        accepted: bool,
    },
}
