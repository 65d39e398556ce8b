//! A backup replica cannot refuse a commit, and has many primaries. So each shard reserves room on it
//! for what transactions have written, before any but the smallest may go on.
//!
//! A reservation is a lease in the backup's ledger. Its shard renews it, and lowers it as those transactions end.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::pin::pin;
use std::time::Duration;

use futures_util::future::{Either, select};
use serde::{Deserialize, Serialize};
use shardline_transaction::replication::{Claim, NodeId, ShardId};
use shardline_transaction::{Client, Rpc, Txn};

use crate::commit_room::{self, COMMIT_FACTOR};
use crate::job;
use crate::session::Request;

/// A shard reserves this much more than it needs, and needs no reservation for so little.
pub(crate) const SPARE_BYTES: usize = 128 << 10;
/// A backup replica that is silent for so long is being failed over.
const PATIENCE: Duration = Duration::from_secs(2);
/// Others' reservations may be for transactions that have just ended, so it asks several times.
const TRIES: u32 = 10;
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// A backup replica keeps some room apart, so that a load cannot have every other writer refused.
#[derive(Clone, Copy, Eq, Ord, PartialEq, PartialOrd)]
pub(crate) enum Pool {
    Any,
    Smaller,
}

/// It replaces the shard's last one in its pool. Since cluster version 5.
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
    static RESERVED: RefCell<BTreeMap<(NodeId, Pool), usize>> = RefCell::default();
}

impl Reservation {
    pub fn decide(self, client: &Client, pool: Pool) -> Verdict {
        let (node, shard) = self.shard;
        let (claim, room) = match pool {
            Pool::Any => (Claim::Commits(node, shard), commit_room::own()),
            Pool::Smaller => (Claim::SmallCommits(node, shard), commit_room::for_smaller()),
        };
        let room = room.min(self.most_bytes);
        let grown = |bytes: usize| bytes.saturating_mul(COMMIT_FACTOR) as u64;
        if client.reserve_for_commits(claim, grown(self.bytes), grown(room)) {
            Verdict::Granted
        } else if self.bytes <= room {
            Verdict::Crowded
        } else {
            Verdict::TooBig
        }
    }
}

fn ask(client: &Client, (backup, pool): (NodeId, Pool), bytes: usize, most_bytes: usize) -> Rpc {
    let reservation = Reservation { shard: (client.node(), client.shard()), bytes, most_bytes };
    let request = match pool {
        Pool::Any => Request::Reserve(reservation),
        Pool::Smaller => Request::ReserveForSmaller(reservation),
    };
    client.rpc(backup, job::encode(&request))
}

/// Returns whether this partition's backup replica has room for all that this shard is to send it, or
/// for so many bytes of that.
pub(crate) async fn reserve(txn: &Txn, pool: Pool, at_most: usize) -> bool {
    let client = txn.client();
    for _ in 0..TRIES {
        let Some(backup) = txn.here().and_then(|it| client.backup_of(it)) else { return true };
        let (needed, key) = (client.bytes_written_for(backup).min(at_most), (backup, pool));
        if needed <= RESERVED.with_borrow(|all| all.get(&key).copied().unwrap_or(SPARE_BYTES)) {
            return true;
        }
        let (bytes, most_bytes) = (needed + SPARE_BYTES, commit_room::of_backup(txn));
        let response = pin!(ask(&client, key, bytes, most_bytes).response(PATIENCE));
        let response = match select(response, pin!(client.until_gone(backup))).await {
            Either::Left((response, _)) => response,
            Either::Right(_) => None,
        };
        match response.and_then(|it| job::decode(&it).ok()) {
            Some(Verdict::Granted) => {
                RESERVED.with_borrow_mut(|all| all.insert(key, bytes));
                return true;
            }
            Some(Verdict::Crowded) if pool == Pool::Any => client.sleep(RETRY_INTERVAL).await,
            Some(Verdict::Crowded | Verdict::TooBig) => return false,
            None => return needed <= most_bytes,
        }
    }
    false
}

/// Call it at least once a second.
pub fn renew_reservations(client: &Client) {
    RESERVED.with_borrow_mut(|all| {
        all.retain(|&key @ (backup, _), bytes| {
            let needed = client.bytes_written_for(backup);
            *bytes = if needed <= SPARE_BYTES { 0 } else { (*bytes).min(needed + SPARE_BYTES) };
            ask(client, key, *bytes, usize::MAX);
            *bytes > 0
        })
    });
}
