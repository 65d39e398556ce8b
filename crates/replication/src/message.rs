//! The wire messages of replication, reconfiguration and membership.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use serde_bytes::Bytes;
use shardline_store::varint;

use crate::cluster::directory::{Delta, Summary};
use crate::cluster::holdings::Holdings;
use crate::cluster::member::Member;
use crate::cluster::ranking::{Delays, Ranking, RankingVersion};
use crate::log::run::{RecordBatch, RecordRun};
use crate::log::snapshot::Chunk;
use crate::net::direct::{Half, Rider};
use crate::net::health::Health;
use crate::net::relay::PathProbe;
use crate::old_disks::quarantine::{Chosen, Comparison, Progresses};
use crate::old_disks::starts::Testimony;
use crate::{
    Ancestor, ClusterId, DiskState, Epoch, EpochNumber, Incarnation, NodeId, PartitionId, Peer,
    Placement, Recipient, RecordId, ShardId, Time,
};

#[derive(Debug, Deserialize, Serialize)]
pub(crate) enum Message<'a> {
    Ping {
        sent: Time,
        /// On a bad link, that gets there a one-way delay sooner than with a pong.
        health: Health,
    },
    /// Returns the ping's send time, so that a delayed pong is not taken for a recent one.
    Pong {
        sent: Time,
        disk_stall: Duration,
        health: Health,
    },
    /// To the other nodes of a machine, which likely share the sender's stalled disk. One that is
    /// idle would not find out until a transaction had begun to wait for it.
    ProbeDisk {
        stall: Duration,
    },
    /// The sender gets this many packets a second, and would rather have them through an
    /// aggregator.
    Invitation {
        aggregator: NodeId,
        rate: u32,
    },
    /// From an aggregator to a caller: the hot node's pong has been overdue for this long, or it is
    /// reachable only by a relay.
    NoPathTo {
        node: NodeId,
        owed: Duration,
    },
    /// Races a ping, through a third node.
    PathProbe(PathProbe),
    About(PartitionId, #[serde(borrow)] Topic<'a>),

    /// To the placement driver or a collector, which answers with its digest.
    Report(Report),
    /// From the placement driver, to a node that it has not heard of lately.
    WantReport,
    Digest(u64),
    /// Asks for whatever the receiver's directory has beyond this.
    Summary {
        summary: Summary,
        wants_summary: bool,
    },
    Delta(Delta),

    /// Since cluster version 3. The sender's data directory is a copy. If all are, it takes this id.
    Copy(ClusterId),
    /// Since cluster version 3. In reply: the sender's is not.
    Original,
    /// Since cluster version 3. From a node in quarantine: whether the receiver has its history.
    Compare(Progresses),
    /// Since cluster version 3. In reply.
    Compared(Comparison),
    /// Since cluster version 3. The sender loses many packets to the receiver, and few to others.
    Lossy,
    /// Since cluster version 4. Goes with a `Report`, and is about the same nodes.
    Holdings(BTreeMap<NodeId, Holdings>),
    /// Since cluster version 4. `Watermark`s end to end, for the primaries on one shard.
    Watermarks(ShardId, &'a Bytes),
    /// Since cluster version 4. See `net::direct`.
    Rider(Rider),
    /// Since cluster version 4.
    Half(Half),
    /// Since cluster version 5, and sent only by release 0.5. It counts as a `Compared`.
    ComparedFromBehind(Comparison, Vec<(PartitionId, Epoch)>),
    /// Since cluster version 5. Follows a part of the directory: earlier epochs that the receiver may have missed.
    Ancestors(Vec<(PartitionId, Ancestor)>),
    /// Since cluster version 5. To the placement driver: a move from this epoch awaits a transaction.
    MoveWaits(PartitionId, EpochNumber),
    /// Since cluster version 6. The `Compare` of a node that has yet to be cleared.
    Testify(Progresses, Chosen),
    /// Since cluster version 6. In reply.
    Testified(Comparison, Chosen, Testimony),
    /// Since cluster version 6. The sender gives up its roles to restart, and will be back within this time.
    Restarting {
        grace: Duration,
    },
    /// Since cluster version 7. A `Testified` from a node on this one of its machine's disks.
    TestifiedOn(u64, Comparison, Chosen, Testimony),
    /// Since cluster version 7. From a node that awaits a raise, to one whose release has that version: the
    /// members that the receiver knows beyond this.
    WantMembers(Summary),
    /// Since cluster version 7. In reply.
    Members(Vec<Member>),
    /// Since cluster version 7. Goes with a `Report`: the sender's ranking, and what the same nodes have measured.
    Delays(RankingVersion, Delays),
    /// Since cluster version 7.
    Ranking(Box<Ranking>),
}

/// The fields of a [`Topic::Run`], after its partition.
type ShippedRun<'a> = (PartitionId, EpochNumber, ShardId, RecordRun<'a>);

impl Message<'_> {
    /// Positions among the variants.
    const ABOUT: u8 = 6;
    const WATERMARKS: u8 = 18;
    /// The same among the topics.
    const RUN: u8 = 25;

    /// Gives the bytes that postcard would for a [`Topic::Run`], in a third of the instructions.
    #[inline(always)]
    pub fn encode_run((partition, epoch, shard, run): ShippedRun, to: &mut Vec<u8>) {
        varint::append::<32>(to, |head| {
            head.bytes([Message::ABOUT])
                .number(partition.0)
                .bytes([Message::RUN])
                .number(epoch.0)
                .number(shard.0)
        });
        run.encode(to);
    }

    /// None for any other message.
    #[inline(always)]
    pub fn decode_run(encoded: &[u8]) -> Option<ShippedRun<'_>> {
        let (partition, rest) = varint::decode(encoded.strip_prefix(&[Message::ABOUT])?)?;
        let rest = &mut rest.strip_prefix(&[Message::RUN])?;
        let (epoch, shard) = (varint::take(rest)?, varint::take(rest)?.try_into().ok()?);
        Some((PartitionId(partition), EpochNumber(epoch), ShardId(shard), RecordRun::decode(rest)?))
    }

    /// Whether an encoded message is a [`Topic::Run`] or its acknowledgement.
    pub fn ships_log(encoded: &[u8]) -> bool {
        encoded.first() == Some(&Message::WATERMARKS) || Message::decode_run(encoded).is_some()
    }

    /// Which shard an encoded message is for, by its first few bytes.
    pub fn recipient(encoded: &[u8]) -> Recipient {
        let recipient = match encoded {
            [Message::ABOUT, rest @ ..] => postcard::from_bytes(rest).map(Recipient::Partition),
            [Message::WATERMARKS, rest @ ..] => postcard::from_bytes(rest).map(Recipient::Shard),
            _ => Ok(Recipient::Node),
        };
        recipient.unwrap_or_default()
    }
}

/// Operations per second, for each of a node's partitions that has any.
pub(crate) type Loads = Vec<(PartitionId, u32)>;

#[derive(Debug, Deserialize, Serialize)]
pub(crate) struct NodeStats {
    pub loads: Loads,
    pub health: Health,
}

/// Says that its sender is up, and so are the nodes that have reported to it since its last.
#[derive(Debug, Deserialize, Serialize)]
pub(crate) struct Report {
    pub digest: u64,
    pub stats: NodeStats,
    pub passed_on: BTreeMap<NodeId, NodeStats>,
}

/// A message about one partition.
#[derive(Debug, Deserialize, Serialize)]
pub(crate) enum Topic<'a> {
    /// Opens or repairs a stream of records to a backup or a learner.
    Lead {
        epoch: Box<Epoch>,
        to: Incarnation,
        epoch_history: Vec<RecordId>,
        commit_point: RecordId,
    },
    Follow {
        epoch: EpochNumber,
        shared: RecordId,
    },
    /// No longer sent: `Run` replaced it at cluster version 4.
    Append {
        epoch: EpochNumber,
        #[serde(borrow)]
        run: RecordBatch<'a>,
    },
    /// An `Append` did not fit on, so an earlier one was lost.
    Gap {
        epoch: EpochNumber,
    },
    /// The sender's disk has the log up to here, and the rows too if it is complete.
    Synced {
        epoch: EpochNumber,
        record_id: RecordId,
        complete: bool,
    },
    /// Asks the backup to confirm that the epoch is still current.
    ReadIndex {
        epoch: EpochNumber,
        round: u64,
    },
    ReadIndexAck {
        epoch: EpochNumber,
        round: u64,
    },

    /// To the arbiter: the log is durable up to here.
    Witness(RecordId),
    /// In reply. With no record, from a primary to its backup: there is no witness, so mark your disk.
    /// With `replica::unwitnessed::ENDING`, from either replica: this process is about to end.
    Witnessed(RecordId),

    /// Asks for a snapshot at or after the sender's base.
    WantSnapshot {
        base: RecordId,
    },
    Chunk(#[serde(borrow)] Chunk<'a>),
    ChunkSynced {
        snapshot: u64,
        index: u64,
        /// How busy the receiver is; see `Context::load`.
        load: u32,
    },

    Propose {
        parent: Box<Epoch>,
        proposal: Box<Epoch>,
    },
    Chosen(Box<Epoch>),
    /// From a node that cannot get an answer out of the primary of this epoch. It is told of a later
    /// one at once, or as soon as there is one.
    Locate {
        known: EpochNumber,
        primary: Peer,
        /// How long that primary's pong has been overdue at the sender, if it is.
        owed: Option<Duration>,
    },
    /// In reply: that primary has answered the sender meanwhile, which will relay.
    WillRelay {
        epoch: EpochNumber,
    },
    /// From the placement driver to the primary.
    Move(Placement),

    RecoveryQuery,
    /// `serving` is the epoch in which the sender expects to serve without a recovery.
    RecoveryReply {
        answer: Box<DiskState>,
        serving: Option<EpochNumber>,
    },
    /// Tells a node that it would lead a recovery.
    StartRecovery,
    RecoveryPropose {
        proposal: Box<Epoch>,
        answer: Box<DiskState>,
    },
    RecoveryAck {
        proposal: Box<Epoch>,
        accepted: bool,
    },

    /// Since cluster version 3. The `RecoveryReply` of a node whose log has been put back.
    PutBackReply {
        answer: Box<DiskState>,
        serving: Option<EpochNumber>,
    },
    /// Since cluster version 3. From a follower, on a new connection: its last record.
    Holds {
        record_id: RecordId,
        checksum: u64,
    },
    /// Since cluster version 4. An operator has accepted the loss of these nodes' data.
    LossOrdered(BTreeSet<NodeId>),
    /// Since cluster version 4, in place of `Append`. `shard` is the sender's, and gets the watermark.
    Run {
        epoch: EpochNumber,
        shard: ShardId,
        #[serde(borrow)]
        run: RecordRun<'a>,
    },
    /// Since cluster version 4. From a snapshot's receiver: how fast it may go on.
    Pace {
        snapshot: u64,
        bytes_per_second: u64,
    },
    /// Since cluster version 4. Goes before a snapshot: earlier records, up to this one, that the archive lacks.
    Backlog(#[serde(borrow)] RecordRun<'a>, RecordId),
    /// Since cluster version 6.
    Files(Box<crate::files::FileTopic>),
    /// Since cluster version 6.
    Room(crate::replica::RoomTopic),
    /// Since cluster version 6.
    Handover(#[serde(borrow)] crate::replica::HandoverTopic<'a>),
}

impl Topic<'_> {
    /// Whether it is one of those that each commit or read sends.
    pub fn is_shipping(&self) -> bool {
        matches!(
            self,
            Topic::Run { .. }
                | Topic::Synced { .. }
                | Topic::ReadIndex { .. }
                | Topic::ReadIndexAck { .. }
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Lsn;
    use crate::log::Entry;

    #[test]
    fn a_run_is_spelt_as_postcard_spells_it() {
        for number in (0..64).flat_map(|bits| [1 << bits, u64::MAX >> bits]) {
            let (partition, epoch, shard) =
                (PartitionId(number as u32), EpochNumber(number), ShardId(number as u16));
            let after = RecordId { epoch: EpochNumber(number / 3), lsn: Lsn(number / 2) };
            for commit_point in [0, number / 2, number].map(Lsn) {
                let records = vec![7; number as usize % 300];
                let run = RecordRun::new(after, epoch, commit_point, &records);
                let derived = |(partition, epoch, shard, run)| {
                    postcard::to_stdvec(&Message::About(
                        partition,
                        Topic::Run { epoch, shard, run },
                    ))
                    .unwrap()
                };
                let (shipped, mut message, mut entry) =
                    ((partition, epoch, shard, run), vec![], vec![]);
                Message::encode_run(shipped, &mut message);
                assert_eq!(message, derived(shipped));
                assert_eq!(message, derived(Message::decode_run(&message).unwrap()));
                assert!(Message::decode_run(&message[..message.len() - 1]).is_none());
                Entry::encode_run(partition, run, &mut entry);
                assert_eq!(entry, postcard::to_stdvec(&Entry::Run(partition, run)).unwrap());
            }
        }
    }

    #[test]
    fn the_dealer_sees_whom_a_message_is_for() {
        let recipient = |message| Message::recipient(&postcard::to_stdvec(&message).unwrap());
        let (partition, shard) = (PartitionId(300), ShardId(3));
        let about = Message::About(partition, Topic::RecoveryQuery);
        assert_eq!(recipient(about), Recipient::Partition(partition));
        assert_eq!(recipient(Message::Watermarks(shard, Bytes::new(&[]))), Recipient::Shard(shard));
        assert_eq!(recipient(Message::Digest(3)), Recipient::Node);
    }
}
