//! A snapshot that is exported gets a *spare* of each pin on the partition's backup replica, so that
//! its readers can go on when a node is lost.
//!
//! No rows are copied. Both replicas have the same rows as of a committed record, so the primary sends
//! that record's id, and the few changes that turn those rows into the pin's.
//!
//! A spare is only a hope. A partition gets none if it has moved since the cut, has cold rows, or has
//! changed much, and a node that is short of memory drops its spares first.

use serde::{Deserialize, Serialize};
use shardline_replication::{Address, Destination, PartitionId, RecordId};
use shardline_store::{Rows, Space, is_valid};

use super::pin::Pin;
use super::{CutId, CutMessage};
use crate::ids::Key;
use crate::locks::Target;
use crate::message::{Bytes, Message, encode};
use crate::split::copy::SHADOWS;
use crate::state::State;
use crate::timeouts::FAILOVER;
use crate::{Abort, Txn};

/// Of the trees' nodes that have changed since the cut. Comparing so many takes a few milliseconds.
const MOST_CHANGED_NODES: usize = 8192;
const MOST_CHUNKS: usize = 32;
/// The backup refuses if a later record has overtaken the message.
const TRIES: u32 = 3;

/// Since cluster version 6.
#[derive(Debug, Deserialize, Serialize)]
pub(crate) struct Spare {
    cut: CutId,
    partition: PartitionId,
    reader: Address,
    base: RecordId,
    changes: Bytes,
    /// Of the request, which is answered with whether the spare is kept, and where.
    number: u64,
}

/// No reader has a use for a split's shadows.
fn readable(rows: &Rows) -> Rows {
    let mut readable = Rows::default();
    for (space, view) in rows.views().filter(|it| it.0.0 < SHADOWS) {
        readable.set_tree(space, view.clone());
    }
    readable
}

impl Txn {
    /// At the holder of a pin. Returns where its spare is, if it has got one.
    pub(crate) async fn make_spare(&self) -> Result<Option<Address>, Abort> {
        let (pin, reader) = self.with_branch(|it| (it.pin(), it.sender))?;
        let (Some(pin), Some(reader)) = (pin, reader) else { return Ok(None) };
        let all = Target::range(Key::new(Space(0), &[]), Key::new(Space(SHADOWS), &[]));
        let (rows, cut) = (self.read_pin(&pin, all, readable).await?, pin.borrow().cut);
        for _ in 0..TRIES {
            let rpc = self.shared.expect_response();
            let request = (cut, self.partition(), reader, rpc.number);
            if self.shared.state().send_spare(request, &rows).is_none() {
                break;
            }
            let Some(response) = rpc.response(FAILOVER).await else { break };
            if let Ok(Some(address)) = postcard::from_bytes(&response) {
                return Ok(Some(address));
            }
        }
        Ok(None)
    }
}

impl State {
    fn send_spare(
        &mut self,
        (cut, partition, reader, number): (CutId, PartitionId, Address, u64),
        rows: &Rows,
    ) -> Option<()> {
        let node = &mut self.replication;
        let backup = node.term(partition).and(node.route(partition).backup)?;
        let (base, committed) = node.committed_rows(partition, None)?;
        let changes = readable(&committed).changes_to(rows, MOST_CHANGED_NODES)?.into_bytes();
        if changes.len() > MOST_CHUNKS * node.config().chunk_bytes {
            return None;
        }
        let spare = Spare { cut, partition, reader, base, changes: Bytes(changes), number };
        let message = Message::Cut(CutMessage::Spare(Box::new(spare)));
        node.send_unaggregated(Destination::partition_on(backup.node, partition), &message);
        self.nudge();
        Some(())
    }

    pub(super) fn on_spare(&mut self, from: Address, spare: Spare) {
        let Spare { cut, partition, reader, base, changes: Bytes(changes), number } = spare;
        let committed = self.replication.committed_rows(partition, Some(base));
        let kept_at = committed.filter(|_| is_valid(&changes)).map(|(_, rows)| {
            let mut rows = readable(&rows);
            rows.apply(&changes);
            self.keep_spare(partition, Pin::spare(cut, rows), reader);
            self.replication.address()
        });
        let response = Bytes(encode(&kept_at));
        self.send(from, &Message::RpcResponse(from.peer.incarnation, number, response));
    }
}
