//! Acknowledgements of records. An fsync releases one message for each shard that has sent some,
//! with the latest position in each of its partitions.
//!
//! A position is only ever that of a record which the replica has accepted, with the epoch of the
//! stream that brought it. One number for a whole link would also cover what a fence had refused.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use serde_bytes::Bytes;

use crate::message::{Message, Topic};
use crate::net::packet::encode;
use crate::replica::Replicas;
use crate::shard::{Local, Outlet};
use crate::{ClusterVersion, EpochNumber, NodeId, PartitionId, RecordId, ShardId, WriteNumber};

/// Since cluster version 4. The sender's disk has the log up to here, and the rows too if it is
/// complete.
#[derive(Clone, Copy, Deserialize, Serialize)]
pub(crate) struct Watermark {
    pub partition: PartitionId,
    pub epoch: EpochNumber,
    pub record_id: RecordId,
    pub complete: bool,
}

impl Watermark {
    /// On its own, as it is sent before cluster version 4, or passed on to another shard.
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
    released: Vec<((NodeId, ShardId), Watermark)>,
    encoded: Vec<u8>,
}

impl Local {
    /// Tells a primary, once everything that has been appended to the log so far is fsynced.
    pub fn mark_when_synced(&mut self, to: (NodeId, ShardId), mark: Watermark) {
        self.watermarks.waiting.push_back((self.log.horizon(), to, mark));
    }

    pub fn has_watermarks_due(&self) -> bool {
        self.watermarks.waiting.front().is_some_and(|(write, ..)| *write <= self.log.synced())
    }
}

impl Outlet<'_> {
    /// This shard's own primaries hear of the fsync by a call, and others by a message.
    pub fn release_watermarks(&mut self, replicas: &mut Replicas) {
        let (me, mut released) = (self.me, std::mem::take(&mut self.watermarks.released));
        while self.has_watermarks_due()
            && let Some((_, to, mark)) = self.watermarks.waiting.pop_front()
        {
            if to.0 != me.node {
                released.push((to, mark));
            } else if let Some(replica) = replicas.get_mut(&mark.partition) {
                replica.on_synced(self, me, mark);
            }
        }
        // Stable, so that a partition's latest comes last.
        released.sort_by_key(|(to, mark)| (*to, mark.partition));
        for marks in released.chunk_by(|one, next| one.0 == next.0) {
            let partitions = marks.chunk_by(|one, next| one.1.partition == next.1.partition);
            self.send_watermarks(marks[0].0, partitions.map(|marks| marks[marks.len() - 1].1));
        }
        released.clear();
        self.watermarks.released = released;
    }

    fn send_watermarks(
        &mut self,
        (node, shard): (NodeId, ShardId),
        marks: impl Iterator<Item = Watermark>,
    ) {
        if self.version() < ClusterVersion::RELEASE_0_4 {
            return marks.for_each(|mark| self.send(node, &mark.alone()));
        }
        let mut encoded = std::mem::take(&mut self.watermarks.encoded);
        marks.for_each(|mark| encode(&mark, &mut encoded));
        self.send(node, &Message::Watermarks(shard, Bytes::new(&encoded)));
        encoded.clear();
        self.watermarks.encoded = encoded;
    }
}
