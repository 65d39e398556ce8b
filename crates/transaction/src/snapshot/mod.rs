//! Snapshot reads: strictly serializable, with no locks and no clocks.
//!
//! A writer commits at an instant when it holds all its locks, so the order of those instants is a
//! serial one. A snapshot is the state at one more instant, the *cut*. Without clocks, the only way
//! to tell which writers came before it is to keep any from being in doubt:
//!
//! 1. A leader gathers the readers that are waiting, and *pauses* every node ([`leader`]). A paused
//!    node makes no commit decision that involves the partitions to be read ([`pause`]). It *pins*
//!    the rows of those that it leads, and replies with its logical clock.
//! 2. When all have replied, they are all paused, and that is the cut. The leader resumes them.
//! 3. Each decision carries a *stamp*, from its node's clock or the oracle's (`feed::order`). A pin
//!    takes in the commits that arrive later but were stamped before their node paused ([`pin`],
//!    [`members`]).
//! 4. A read waits for the prepared writers of its rows, until they end or their coordinators say
//!    that they are undecided. So it never waits for an idle transaction ([`reader`]).
//!
//! Commits are held for one round trip to the slowest node, so where that may be long they take tickets
//! instead ([`ticketed`]). A node that is kept waiting resumes by itself, which spoils the cut.
//! One that does not reply is no *member* of it, and a pin that meets
//! its stamp cannot be used. Neither is ever a wrong answer, and nor are two leaders at once.
//!
//! Nor is a node that leads nothing a member, though its last commits may still be on their way. So it
//! leaves its last stamp with its successor, who tells the leader that this is before the cut.

pub mod admission;
pub mod cut;
pub mod give_way;
pub mod inputs;
pub mod leader;
pub mod members;
pub mod pause;
pub mod pin;
pub mod reader;
mod spare;
mod ticketed;

use std::rc::Rc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use shardline_replication::{
    Address, Destination, EpochNumber, Incarnation, NodeId, PartitionId, Peer,
};

use self::members::RollCall;
use crate::coordinator::readers::CutWatch;
use crate::feed::Timestamp;
use crate::ids::AttemptId;
use crate::message::Message;
use crate::participant::branch::Branch;
use crate::state::State;

/// A node's part in snapshots, in each of its three roles.
#[derive(Default)]
pub(crate) struct Cuts {
    pub leader: leader::Leader,
    pub member: pause::Member,
    pub reader: reader::Reader,
    pub watch: CutWatch,
    pub reports: admission::ReportQueue,
    /// The branches that read snapshots, while they have work. They need no primary.
    pub branches: FxHashMap<(PartitionId, AttemptId), Branch>,
}

#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq, Deserialize, Serialize)]
pub(crate) struct CutId(Incarnation, u64);

/// Who decided a commit, and when by its clock.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd, Deserialize, Serialize)]
pub(crate) struct Stamp {
    pub node: Incarnation,
    pub timestamp: Timestamp,
}

impl Stamp {
    /// Whether the other is the same node's, and no later.
    fn covers(self, other: Stamp) -> bool {
        self.node == other.node && other.timestamp <= self.timestamp
    }
}

/// The partitions that a cut's readers may read.
#[derive(Clone, Debug, Eq, PartialEq, Deserialize, Serialize)]
pub(crate) enum Scope {
    Only(Vec<PartitionId>),
    All,
    /// All, and each logs a clock that is past the cut, which is thereby a point in the feed.
    /// Since cluster version 5, every commit before it is of an earlier microsecond.
    Timestamped,
}

impl Scope {
    const MOST_FOR_ONE_READER: usize = 32;
    const MOST_FOR_ALL_READERS: usize = 256;

    pub fn of(partitions: impl IntoIterator<Item = PartitionId>) -> Scope {
        Scope::of_at_most(Scope::MOST_FOR_ONE_READER, partitions)
    }

    fn of_at_most(most: usize, partitions: impl IntoIterator<Item = PartitionId>) -> Scope {
        let mut listed = Vec::from_iter(partitions);
        listed.sort_unstable();
        listed.dedup();
        if listed.len() <= most { Scope::Only(listed) } else { Scope::All }
    }

    pub fn contains(&self, partition: PartitionId) -> bool {
        match self {
            Scope::Only(listed) => listed.contains(&partition),
            Scope::All | Scope::Timestamped => true,
        }
    }

    pub fn union(&self, other: &Scope) -> Scope {
        match (self, other) {
            (Scope::Only(one), Scope::Only(other)) => {
                Scope::of_at_most(Scope::MOST_FOR_ALL_READERS, one.iter().chain(other).copied())
            }
            (Scope::Timestamped, _) | (_, Scope::Timestamped) => Scope::Timestamped,
            (Scope::All, _) | (_, Scope::All) => Scope::All,
        }
    }
}

/// In the order in which they are sent.
#[derive(Debug, Deserialize, Serialize)]
pub(crate) enum CutMessage {
    /// From a reader to the leader, again and again until it is served.
    Wanted {
        number: u64,
        scope: Scope,
    },
    Pause {
        cut: CutId,
        scope: Scope,
        limit: Duration,
        holds_moves: bool,
        /// A partition of which the sender believes itself the primary.
        leads: (PartitionId, EpochNumber),
    },
    /// No longer sent: `ShardPaused` replaced it at cluster version 4.
    Paused {
        cut: CutId,
        stamp: Stamp,
        leads: u32,
        has_pins: bool,
    },
    /// No longer sent: `ResumeAbove` replaced it at cluster version 4.
    Resume {
        cut: CutId,
        members: Vec<Stamp>,
        readers: Vec<Peer>,
    },
    /// None if it had resumed by itself.
    Resumed {
        cut: CutId,
        pinned: Option<Vec<PartitionId>>,
    },
    Ready {
        cut: CutId,
        to: Incarnation,
        numbers: Vec<u64>,
        pins: Vec<(Peer, Vec<PartitionId>)>,
    },
    /// The answer to a [`Question`].
    Undecided {
        cut: CutId,
        partition: PartitionId,
        attempt: AttemptId,
    },
    /// From a node that has kept its pins for long. It may be waiting to leave the cluster.
    IsReading {
        cut: CutId,
        is_leaving: bool,
    },
    Release(CutId),
    /// From one more reader of a cut that has been exported.
    Join(CutId),
    /// From a node that has given up its last partition, to the other replica: its last stamp, and
    /// those that it was left. Since cluster version 3.
    LastStamps(Vec<Stamp>),
    /// Ahead of `Paused`: the last stamps that its sender has been left. Since cluster version 3.
    KnownAtPause(CutId, Vec<Stamp>),
    /// Ahead of `Resume`: those of them whose nodes are no members. Since cluster version 3.
    BeforeCut(CutId, Vec<Stamp>),
    /// In place of `Paused`, from each of a node's shards. Since cluster version 4.
    ShardPaused(CutId, Attendance),
    /// In place of `Resume`. Since cluster version 4.
    ResumeAbove {
        cut: CutId,
        timestamp: Timestamp,
        /// Those of the node's own shards that are members.
        stamps: Vec<Stamp>,
        /// If any of its pins is to be read.
        members: Option<RollCall>,
        readers: Vec<Address>,
    },
    /// As `Ready`, if some pin is not on a first shard. Since cluster version 4.
    ReadyAt {
        cut: CutId,
        to: Incarnation,
        numbers: Vec<u64>,
        pins: Pins,
    },
    /// From a primary to its backup replica. Since cluster version 6.
    Spare(Box<spare::Spare>),
    /// As `Pause`, for a [`ticketed`] cut. Since cluster version 6.
    TicketedPause {
        cut: CutId,
        scope: Scope,
        limit: Duration,
        holds_moves: bool,
        leads: (PartitionId, EpochNumber),
    },
}

/// What a shard says as it pauses. Since cluster version 4.
#[derive(Debug, Deserialize, Serialize)]
pub(crate) struct Attendance {
    /// The last that is before the cut.
    stamp: Stamp,
    /// How many partitions.
    leads: u32,
    /// None if it has pins, but does not say of what.
    pinned: Option<Vec<PartitionId>>,
    /// How many its node has.
    shards: u16,
    roster: Option<CutId>,
}

/// The partitions that each member has pinned. Since cluster version 4.
pub(crate) type Pins = Vec<(Address, Vec<PartitionId>)>;

/// Asks whether a prepared writer is still undecided. It is passed on towards whoever decides.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub(crate) struct Question {
    cut: CutId,
    attempt: AttemptId,
    asker: (NodeId, PartitionId),
    hops: u8,
}

impl State {
    fn send_cut(&mut self, to: impl Into<Destination>, message: CutMessage) {
        self.send(to, &Message::Cut(message));
    }

    /// Returns whether a leader's task must be started.
    pub fn on_cut_message(&mut self, from: Address, message: CutMessage) -> bool {
        let is_ticketed = matches!(message, CutMessage::TicketedPause { .. });
        match message {
            CutMessage::Wanted { number, scope } => {
                return self.cuts.leader.on_wanted(from, number, scope);
            }
            CutMessage::Pause { cut, scope, limit, holds_moves, leads }
            | CutMessage::TicketedPause { cut, scope, limit, holds_moves, leads } => {
                let (partition, epoch) = leads;
                // One that has been deposed was probably slow, and so would be its word to resume.
                let is_deposed = partition.0 < self.replication.partition_count() && {
                    let known = self.replication.route(partition);
                    known.number > epoch && known.primary != from.peer
                };
                if is_deposed {
                    return false;
                } else if holds_moves {
                    self.cuts.member.hold_moves(self.replication.now());
                }
                self.on_pause(from, cut, scope, limit, is_ticketed);
            }

            CutMessage::Paused { .. } | CutMessage::Resume { .. } => {}
            CutMessage::ShardPaused(cut, attendance) => {
                self.cuts.leader.on_paused(from, cut, attendance);
            }

            CutMessage::ResumeAbove { cut, timestamp, stamps, members, readers } => {
                if let Some(mut pause) = self.end_pause(from, cut, &stamps) {
                    let members = members.and_then(|it| it.members(timestamp, pause.roster.take()));
                    self.resume(from, pause, timestamp, members.map(Rc::new), readers);
                }
            }
            CutMessage::Resumed { cut, pinned } => self.cuts.leader.on_resumed(from, cut, pinned),
            CutMessage::Ready { cut, to, numbers, pins } => {
                let pins =
                    pins.into_iter().map(|(at, it)| (Address::first_shard_of(at), it)).collect();
                self.on_cut_message(from, CutMessage::ReadyAt { cut, to, numbers, pins });
            }
            CutMessage::ReadyAt { cut, to, numbers, pins } => {
                if to == self.replication.me().incarnation {
                    self.cuts.reader.on_ready(cut, &numbers, pins);
                }
            }
            CutMessage::Undecided { cut, partition, attempt } => {
                self.cuts
                    .member
                    .pin(cut, partition)
                    .inspect(|pin| pin.borrow_mut().settle(attempt));
            }
            CutMessage::IsReading { cut, is_leaving } => self.on_is_reading(from, cut, is_leaving),
            CutMessage::LastStamps(stamps) => {
                self.cuts.member.keep_last_stamps(stamps, self.replication.now());
            }
            CutMessage::KnownAtPause(cut, stamps) => self.cuts.leader.on_known(cut, stamps),
            CutMessage::BeforeCut(cut, stamps) => self.cuts.member.on_before_cut(cut, stamps),
            CutMessage::Spare(spare) => self.on_spare(from, *spare),
            CutMessage::Join(cut) => self.cuts.member.join(cut, from),
            CutMessage::Release(cut) => self.cuts.member.release(cut, from),
        }
        false
    }
}
