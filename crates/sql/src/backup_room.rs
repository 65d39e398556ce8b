//! A backup replica cannot refuse a commit, and has many primaries. So each shard reserves room on it
//! for what big transactions have written, before they may go on.
//!
//! A reservation is a lease in the backup's ledger. Its shard renews it, and lowers it as those transactions end.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shardline_transaction::replication::{NodeId, ShardId};
use shardline_transaction::{Client, Rpc, Txn};

use crate::commit_room::COMMIT_FACTOR;
use crate::job;
use crate::session::Request;

/// A shard reserves this much more than it needs, and needs no reservation for so little.
pub(crate) const SPARE_BYTES: usize = 128 << 10;
/// A backup replica that is silent for so long is being failed over.
const PATIENCE: Duration = Duration::from_secs(2);
/// Others' reservations may be for transactions that have just ended, so it asks several times.
const TRIES: u32 = 10;
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// It replaces the shard's last one. Since cluster version 5.
#[derive(Deserialize, Serialize)]
pub(crate) struct Reservation {
    shard: (NodeId, ShardId),
    bytes: usize,
    /// What all may reserve together, by the asker's estimate, which allows for a small disk.
    most_bytes: usize,
}

/// Since cluster version 5.
#[derive(Debug, Deserialize, PartialEq, Serialize)]
pub(crate) enum Verdict {
    Granted,
    /// It would fit but for those of others.
    Crowded,
    TooBig,
}

thread_local! {
    /// What this shard has reserved on each node.
    static RESERVED: RefCell<BTreeMap<NodeId, usize>> = RefCell::default();
}

impl Reservation {
    /// Takes how many bytes this node has room to commit.
    pub fn decide(self, client: &Client, room: usize) -> Verdict {
        let room = room.min(self.most_bytes);
        let grown = |bytes: usize| bytes.saturating_mul(COMMIT_FACTOR) as u64;
        if client.reserve_for_commits(self.shard, grown(self.bytes), grown(room)) {
            Verdict::Granted
        } else if self.bytes <= room {
            Verdict::Crowded
        } else {
            Verdict::TooBig
        }
    }
}

fn ask(client: &Client, backup: NodeId, bytes: usize, most_bytes: usize) -> Rpc {
    let reservation = Reservation { shard: (client.node(), client.shard()), bytes, most_bytes };
    client.rpc(backup, job::encode(&Request::Reserve(reservation)))
}

/// Returns whether this partition's backup replica has room for all that this shard is to send it.
pub(crate) async fn reserve(txn: &Txn) -> bool {
    let client = txn.client();
    for _ in 0..TRIES {
        let Some(backup) = txn.here().and_then(|it| client.backup_of(it)) else { return true };
        let needed = client.bytes_written_for(backup);
        if needed <= RESERVED.with_borrow(|all| all.get(&backup).copied().unwrap_or(SPARE_BYTES)) {
            return true;
        }
        let (bytes, most_bytes) = (needed + SPARE_BYTES, crate::commit_room::of_backup(txn));
        let response = ask(&client, backup, bytes, most_bytes).response(PATIENCE).await;
        match response.and_then(|it| job::decode(&it).ok()) {
            Some(Verdict::Granted) => {
                RESERVED.with_borrow_mut(|all| all.insert(backup, bytes));
                return true;
            }
            Some(Verdict::Crowded) => client.sleep(RETRY_INTERVAL).await,
            Some(Verdict::TooBig) => return false,
            None => return needed <= most_bytes,
        }
    }
    false
}

/// Call it at least once a second.
pub fn renew_reservations(client: &Client) {
    RESERVED.with_borrow_mut(|all| {
        all.retain(|&backup, bytes| {
            let needed = client.bytes_written_for(backup);
            *bytes = if needed <= SPARE_BYTES { 0 } else { (*bytes).min(needed + SPARE_BYTES) };
            ask(client, backup, *bytes, usize::MAX);
            *bytes > 0
        })
    });
}
