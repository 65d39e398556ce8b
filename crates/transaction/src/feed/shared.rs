//! Events that every reader needs, such as changes of the schema.
//!
//! To drop one would end every slot. So they do not count towards a node's limit, and a writer is
//! refused, or waits, when they take half as much again. Each has a row with its size, until it is
//! trimmed.

use shardline_store::{Batch, Rows};

use super::Timestamp;
use super::filing::event_key;
use crate::ids::{FEED, Key, Row};
use crate::participant::writes::Change;
use crate::timeouts::{GIVE_UP, POLL};
use crate::{Abort, Mode, Txn};

/// Followed by a timestamp below its commit's, and a unique part. Since cluster version 3.
const SIZES: &[u8] = b"size";
/// At least what is filed with an event.
const OVERHEAD: usize = 256;

fn sizes_before(rows: &Rows, end: Timestamp) -> impl Iterator<Item = (&[u8], &[u8])> {
    rows.tree(FEED).range(SIZES, Some(&[SIZES, &end.0.to_be_bytes()].concat()))
}

pub(super) fn shared_bytes_in(rows: &Rows) -> usize {
    let size = |row: &[u8]| u64::from_le_bytes(row.try_into().expect("a size")) as usize;
    sizes_before(rows, Timestamp(u64::MAX)).map(|(_, row)| size(row)).sum()
}

/// For a record that trims the outbox this far.
pub(super) fn forget_sizes(rows: &Rows, through: Timestamp, batch: &mut Batch) {
    sizes_before(rows, through).for_each(|(key, _)| batch.delete(FEED, key));
}

impl Txn {
    /// As `publish`. Returns whether there was room for it.
    pub fn publish_shared(&self, event: &[u8]) -> Result<bool, Abort> {
        // It takes no lock, so nothing else would refuse it on a snapshot.
        self.source(FEED, Mode::Exclusive)?;
        self.publish(event);
        let (size, clock, id) = (event.len() + OVERHEAD, self.clock(), self.id());
        self.with_writes(|writes| {
            let key = [SIZES, &clock.0.to_be_bytes(), &event_key(id, writes.mark() as u32)];
            let row = Row::from_slice(&(size as u64).to_le_bytes());
            writes.set(Key::new(FEED, &key.concat()), Change::Put(row));
        })?;
        let limit = self.shared.state().feed.event_limit / 2;
        self.with_primary(|primary, _| {
            let has_room = primary.outbox.shared_bytes <= limit;
            primary.outbox.shared_bytes += size;
            has_room
        })
    }

    /// For a writer that found no room, though no reader needs what is there. That is soon trimmed.
    pub async fn wait_for_shared_room(&self) -> Result<(), Abort> {
        let now = || self.shared.state().now();
        let (deadline, limit) = (now() + GIVE_UP, self.shared.state().feed.event_limit / 2);
        while now() < deadline && self.with_primary(|it, _| it.outbox.shared_bytes > limit)? {
            self.shared.state().replication.count("waited_for_outbox");
            self.rest(POLL).await?;
        }
        Ok(())
    }
}
