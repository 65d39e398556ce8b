//! Sends clients away from a node that is cut off, so that they go on through another.
//!
//! A node is *cut off* once, for several seconds, no partition has served it and most members have not
//! answered it. A slow or lossy network gets some answer through in that time. Nothing here is needed for
//! safety, since such a node cannot commit anyway.
//!
//! It takes no logins that need the catalog. It ends the sessions that wait for news which cannot come, or
//! hold locks that others will be granted. The rest are *stranded*: each is closed at its next transaction,
//! so one that is idle outlasts the cut. The superuser can still log in, to look at the node.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::pin::pin;
use std::time::Duration;

use futures_util::future::{Either, select};
use futures_util::stream::{FuturesUnordered, StreamExt};
use shardline_transaction::Client;
use shardline_transaction::replication::ShardId;
use shardline_value::{SqlError, SqlState};

use super::{Request, Sessions, State};
use crate::SqlEngine;
use crate::expiry::neighbourhood;

const LOOK_INTERVAL: Duration = Duration::from_secs(1);
/// How long one round of questions waits for its answers.
const ROUND: Duration = Duration::from_secs(3);
const SILENT_ROUNDS: u32 = 2;
/// A member whose machine refuses connections has most likely stopped, and then no other node would serve
/// the clients either. But a firewall can look the same, so after this many rounds it counts as silent.
const REFUSED_ROUNDS: u32 = 10;
/// How long a stranded session's request waits, in case the cut has just healed.
const LAST_CHANCE: Duration = Duration::from_secs(2);
const POLL: Duration = Duration::from_millis(20);

/// The pids of the stranded sessions, for as long as the node is cut off.
#[derive(Default)]
pub(super) struct Stranded(RefCell<Option<BTreeSet<u32>>>);

#[cold]
pub fn cut_off(code: SqlState) -> SqlError {
    SqlError::new(code, "terminating connection because this node cannot reach the cluster")
        .with_hint("Connect to another node.")
}

/// Run it on every shard.
pub async fn watch_for_cuts(engine: SqlEngine, client: Client) {
    let mut rounds = 0;
    loop {
        if rounds == 0 {
            client.sleep(LOOK_INTERVAL).await;
        }
        let Some(sessions) = engine.sessions() else { continue };
        // It is asked again afterwards, since a node that has been paused suspects nobody.
        let is_silent = client.suspects_most_peers()
            && !sessions.reaches_cluster().await
            && client.suspects_most_peers();
        rounds = if is_silent { rounds + 1 } else { 0 };
        let members = neighbourhood(&client);
        let stopped = members.iter().filter(|&&it| client.refuses_connections(it)).count();
        let is_outage = 2 * stopped >= members.len();
        if rounds >= if is_outage { REFUSED_ROUNDS } else { SILENT_ROUNDS } {
            sessions.send_away();
        } else if sessions.stranded.0.take().is_some() && client.shard() == ShardId::FIRST {
            tracing::info!("this node no longer takes itself for cut off");
        }
    }
}

impl Sessions {
    /// Whether, within a round, some partition serves this shard or half of the members answer it.
    async fn reaches_cluster(&self) -> bool {
        let members = neighbourhood(&self.client);
        let ask = |&node| self.ask::<u16>((node, ShardId::FIRST), &Request::CountShards, ROUND);
        let half = members.len().div_ceil(2);
        let answers = FuturesUnordered::from_iter(members.iter().map(ask));
        let answered = pin!(answers.filter_map(async |it| it).take(half).count());
        match select(answered, pin!(self.client.fresh_catalog())).await {
            Either::Left((count, _)) => count == half,
            Either::Right((Ok(_), _)) => true,
            Either::Right((Err(_), answered)) => answered.await == half,
        }
    }

    fn send_away(&self) {
        let all = self.all();
        self.stranded.0.borrow_mut().get_or_insert_with(|| {
            if self.client.shard() == ShardId::FIRST {
                tracing::warn!("this node cannot reach the cluster, and sends its clients away");
            }
            all.iter().map(|it| it.pid).collect()
        });
        for backend in all {
            // A statement that is under way first gets its answer, which may be that its outcome is unknown.
            let is_idle = matches!(
                backend.activity.borrow().state,
                State::Idle | State::IdleInTransaction | State::IdleInFailedTransaction
            );
            let relies_on_lease = backend.holds_locks() || backend.listens();
            if is_idle && relies_on_lease {
                backend.terminate(cut_off(SqlState::ADMIN_SHUTDOWN));
            }
        }
    }

    #[inline]
    pub fn is_cut_off(&self) -> bool {
        self.stranded.0.borrow().is_some() && self.client.suspects_most_peers()
    }

    pub async fn until_cut_off(&self) {
        while !self.is_cut_off() {
            self.client.sleep(LOOK_INTERVAL / 4).await;
        }
    }

    /// Whether a session that is about to begin a transaction must be closed instead.
    pub async fn is_stranded(&self, pid: u32) -> bool {
        let is_listed = || self.stranded.0.borrow().as_ref().is_some_and(|it| it.contains(&pid));
        for _ in 0..LAST_CHANCE.div_duration_f32(POLL) as u32 {
            if !(is_listed() && self.is_cut_off()) {
                return false;
            }
            self.client.sleep(POLL).await;
        }
        true
    }
}
