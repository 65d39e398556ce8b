//! Acknowledgements of records. An fsync releases one message for each shard that has sent some,
//! with the latest position in each of its partitions.
//!
//! A position is only ever that of a record which the replica has accepted, with the epoch of the
//! stream that brought it. One number for a whole link would also cover what a fence had refused.

use std::collections::VecDeque;

use serde_bytes::Bytes;
use shardline_store::varint;

use crate::message::{Message, Topic};

use crate::replica::Replicas;
use crate::shard::{Local, Outlet};
use crate::{EpochNumber, Lsn, NodeId, PartitionId, RecordId, ShardId, WriteNumber};

/// Bounds the work for a mark, where an fsync covers thousands of partitions.
const MOST_SEARCHED: usize = 32;

/// Since cluster version 4. The sender's disk has the log up to here, and the rows too if it is
/// complete.
#[derive(Clone, Copy)]
pub(crate) struct Watermark {
    pub partition: PartitionId,
    pub epoch: EpochNumber,
    pub record_id: RecordId,
    pub complete: bool,
}

impl Watermark {
    #[inline(always)]
    fn encode(&self, to: &mut Vec<u8>) {
        let Watermark { partition, epoch, record_id, complete } = *self;
        varint::append::<48>(to, |head| {
            let head = head.bytes([complete.into()]).number(partition.0).number(epoch.0);
            head.number(record_id.epoch.0).number(record_id.lsn.0)
        });
    }

    #[inline(always)]
    pub fn take(from: &mut &[u8]) -> Option<Watermark> {
        let complete = *from.split_off_first()? == 1;
        let partition = PartitionId(varint::take(from)?.try_into().ok()?);
        let epoch = EpochNumber(varint::take(from)?);
        let record_id =
            RecordId { epoch: EpochNumber(varint::take(from)?), lsn: Lsn(varint::take(from)?) };
        Some(Watermark { partition, epoch, record_id, complete })
    }

    /// On its own, as it is passed on to another shard.
    pub fn alone(self) -> Message<'static> {
        let Watermark { partition, epoch, record_id, complete } = self;
        Message::About(partition, Topic::Synced { epoch, record_id, complete })
    }
}

#[derive(Default)]
pub(crate) struct Watermarks {
    /// Each with the write that it depends on, and the primary that it is for.
    waiting: VecDeque<(WriteNumber, (NodeId, ShardId), Watermark)>,
    /// The partitions whose switchover may be able to go on.
    pub switching: Vec<PartitionId>,
    // Only their buffers are kept.
    released: Vec<((NodeId, ShardId), Vec<Watermark>)>,
    encoded: Vec<u8>,
}

impl Local {
    /// Tells a primary, once everything that has been appended to the log so far is fsynced.
    #[inline]
    pub fn mark_when_synced(&mut self, to: (NodeId, ShardId), mark: Watermark) {
        self.watermarks.waiting.push_back((self.log.horizon(), to, mark));
    }

    #[inline]
    pub fn has_watermarks_due(&self) -> bool {
        self.watermarks.waiting.front().is_some_and(|(write, ..)| *write <= self.log.synced())
    }
}

impl Outlet<'_> {
    /// This shard's own primaries hear of the fsync by a call, and others by a message.
    pub fn release_watermarks(&mut self, replicas: &mut Replicas) {
        let (me, mut released) = (self.me, std::mem::take(&mut self.watermarks.released));
        let (synced, mut receivers) = (self.log.synced(), 0);
        while let Some((_, to, mark)) = self.watermarks.waiting.pop_front_if(|it| it.0 <= synced) {
            if to.0 != me.node {
                let place = released[..receivers].iter().position(|it| it.0 == to);
                let place = place.unwrap_or(receivers);
                receivers = receivers.max(place + 1);
                if place == released.len() {
                    released.push((to, Vec::new()));
                }
                let (receiver, marks) = &mut released[place];
                *receiver = to;
                // Only a partition's latest need go.
                let mut recent = marks.iter_mut().rev().take(MOST_SEARCHED);
                match recent.find(|it| it.partition == mark.partition) {
                    Some(earlier) => *earlier = mark,
                    None => marks.push(mark),
                }
            } else if let Some(replica) = replicas.get_mut(&mark.partition) {
                replica.on_synced(self, me, mark);
            }
        }
        for (to, marks) in &mut released[..receivers] {
            self.send_watermarks(*to, marks);
            marks.clear();
        }
        self.watermarks.released = released;
    }

    fn send_watermarks(&mut self, (node, shard): (NodeId, ShardId), marks: &[Watermark]) {
        let mut encoded = std::mem::take(&mut self.watermarks.encoded);
        marks.iter().for_each(|mark| mark.encode(&mut encoded));
        self.send(node, &Message::Watermarks(shard, Bytes::new(&encoded)));
        encoded.clear();
        self.watermarks.encoded = encoded;
    }
}
