//! A shard's lease, under which its sessions hold advisory locks and listen for notifications.
//!
//! A lease is one row, and never expires by itself. Whoever needs something of a node that stays
//! silent *revokes* its lease, and may then take its locks. No clock has to be right: a transaction
//! that writes while its session holds a lock reads the lease's row before it commits, so it either
//! comes before the revocation or fails. A node that finds its lease gone closes those sessions.
//!
//! One task of each shard, the keeper, takes the lease, checks it, and fetches the shard's mail.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::future::poll_fn;
use std::pin::pin;
use std::rc::Rc;
use std::task::{Poll, Waker};
use std::time::Duration;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use shardline_transaction::replication::{NodeId, ShardId};
use shardline_value::{Result, SqlError};

use super::Sessions;
use super::notify::Channels;
use super::registry::Request;
use super::rows::{Mail, Operation, Sync};
use crate::error;

/// How often a lease is checked, and how long mail waits if its sender died before it told anyone.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
const PROBE_TIMEOUT: Duration = Duration::from_millis(250);
/// Counted and not timed, so that a node that was itself paused does not blame another.
const PROBES_BEFORE_REVOKING: u32 = 12;

#[derive(Clone, Copy, Debug, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
pub struct Lease {
    /// The node's id plus the shard's number. Ids are 64-bit hashes, so those of two nodes are far apart.
    pub node: NodeId,
    token: u64,
}

#[derive(Default)]
pub(super) struct Keeper {
    pub lease: Cell<Option<Lease>>,
    pub is_running: Cell<bool>,
    /// The keeper works in rounds. These are the last that is wanted, has begun and has ended.
    wanted: Cell<u64>,
    begun: Cell<u64>,
    ended: Cell<u64>,
    failure: RefCell<Option<SqlError>>,
    /// The keeper's own waker, and those of the sessions that wait for a round.
    wakers: RefCell<Vec<Waker>>,
    /// The keys of the mail that the last round delivered.
    delivered: RefCell<Vec<Vec<u8>>>,
    pub channels: RefCell<Channels>,
    /// The nodes that have been told of mail, and have yet to answer.
    pub awaited: RefCell<BTreeSet<Lease>>,
}

pub(super) fn lease_lost() -> SqlError {
    error!(
        ADMIN_SHUTDOWN,
        "terminating connection because its advisory locks and channels were lost"
    )
    .with_detail("Its node was silent for so long that the cluster took it for dead.")
}

/// Awaits a future, unless a condition comes to hold first.
pub(super) async fn unless(
    future: impl Future,
    mut condition: impl FnMut(&mut std::task::Context) -> bool,
) {
    let mut future = pin!(future);
    poll_fn(|cx| if condition(cx) { Poll::Ready(()) } else { future.as_mut().poll(cx).map(drop) })
        .await;
}

impl Keeper {
    fn has_reached(&self, counter: &Cell<u64>, round: u64, waker: &Waker) -> bool {
        let mut wakers = self.wakers.borrow_mut();
        if counter.get() < round && !wakers.last().is_some_and(|last| last.will_wake(waker)) {
            wakers.push(waker.clone());
        }
        counter.get() >= round
    }

    fn advance(&self, counter: &Cell<u64>, round: u64) {
        counter.set(round);
        self.wakers.take().into_iter().for_each(Waker::wake);
    }
}

impl Sessions {
    /// The shard's lease, which is taken if it has none.
    pub(super) async fn lease(self: &Rc<Self>) -> Result<Lease> {
        loop {
            match self.keeper.lease.get() {
                Some(lease) => return Ok(lease),
                None => self.sync().await?,
            }
        }
    }

    /// Asks for a round that begins after this call, and returns its number.
    pub(super) fn request_round(self: &Rc<Self>) -> u64 {
        let (keeper, round) = (&self.keeper, self.keeper.begun.get() + 1);
        if keeper.wanted.get() < round {
            keeper.advance(&keeper.wanted, round);
        }
        if !keeper.is_running.replace(true) {
            self.spawn(self.clone().keep());
        }
        round
    }

    pub(super) async fn sync(self: &Rc<Self>) -> Result<()> {
        let (keeper, round) = (&self.keeper, self.request_round());
        let never = std::future::pending::<()>();
        unless(never, |cx| keeper.has_reached(&keeper.ended, round, cx.waker())).await;
        keeper.failure.borrow().clone().map_or(Ok(()), Err)
    }

    async fn keep(self: Rc<Self>) {
        let keeper = &self.keeper;
        loop {
            let round = keeper.begun.get() + 1;
            let pause = self.client.rest(CHECK_INTERVAL);
            unless(pause, |cx| keeper.has_reached(&keeper.wanted, round, cx.waker())).await;
            let is_needed = || {
                keeper.wanted.get() >= round
                    || !keeper.channels.borrow().is_settled_and_empty()
                    || self.all().iter().any(|backend| backend.holds_locks())
            };
            if !is_needed() {
                keeper.lease.set(None);
                return keeper.is_running.set(false);
            }
            keeper.begun.set(round);
            keeper.failure.replace(self.run_round(round).await.err());
            keeper.advance(&keeper.ended, round);
        }
    }

    async fn run_round(self: &Rc<Self>, round: u64) -> Result<()> {
        let (keeper, is_new) = (&self.keeper, self.keeper.lease.get().is_none());
        let node = NodeId(self.client.node().0.wrapping_add(self.client.shard().0.into()));
        let new = || Lease { node, token: rand::random() };
        let lease = keeper.lease.get().unwrap_or_else(new);
        let (listen, unlisten) = keeper.channels.borrow_mut().changes(is_new);
        let delivered = keeper.delivered.borrow().clone();
        let sync = Sync { lease, is_new, round, listen: listen.clone(), unlisten, delivered };
        let mail: Option<Mail> = self.submit(Operation::Sync(sync)).await?;
        let Some(mail) = mail.filter(|_| is_new || keeper.lease.get() == Some(lease)) else {
            self.lose(lease);
            return Err(lease_lost());
        };
        keeper.lease.set(Some(lease));
        keeper.channels.borrow_mut().confirm(listen);
        let (keys, notifications): (Vec<_>, Vec<_>) = mail.into_iter().unzip();
        notifications.into_iter().flatten().for_each(|it| self.deliver(it));
        if !keys.is_empty() {
            self.request_round();
        }
        keeper.delivered.replace(keys);
        Ok(())
    }

    /// Closes the sessions that relied on a lease which has been revoked.
    pub(super) fn lose(&self, lease: Lease) {
        if self.keeper.lease.get() == Some(lease) {
            self.keeper.lease.set(None);
            let dependent = self.all().into_iter().filter(|it| it.holds_locks() || it.listens());
            dependent.for_each(|backend| backend.terminate(lease_lost()));
        }
    }

    /// Only the shard that has the very lease ever speaks for it, so a wrong guess here is safe.
    pub(super) fn holder_of(&self, lease: Lease) -> (NodeId, ShardId) {
        let shard_of = |node: NodeId| {
            Some((node, ShardId(lease.node.0.wrapping_sub(node.0).try_into().ok()?)))
        };
        let other = || self.client.nodes().into_iter().find_map(shard_of);
        shard_of(self.client.node()).or_else(other).unwrap_or((lease.node, ShardId::FIRST))
    }

    /// Asks the holder of a lease. `None` means that the lease has been revoked, perhaps just now.
    pub(super) async fn ask_holder<T: DeserializeOwned>(
        self: &Rc<Self>,
        lease: Lease,
        request: &Request,
    ) -> Result<Option<T>> {
        for _ in 0..PROBES_BEFORE_REVOKING {
            if let Some(response) = self.ask(self.holder_of(lease), request, PROBE_TIMEOUT).await {
                return Ok(Some(response));
            } else if !self.submit::<bool>(Operation::Check(lease)).await? {
                return Ok(None);
            }
        }
        self.submit(Operation::Revoke(lease)).await.map(|()| None)
    }

    /// The same for a session that is waiting, which one node's failure may cost a second at most.
    pub(super) async fn ask_holder_urgently<T: DeserializeOwned>(
        self: &Rc<Self>,
        lease: Lease,
        request: &Request,
    ) -> Result<Option<T>> {
        let (mut gone, mut answer) = (pin!(self.client.until_gone(self.holder_of(lease).0)), None);
        let asked = async { answer = Some(self.ask_holder(lease, request).await) };
        unless(asked, |cx| gone.as_mut().poll(cx).is_ready()).await;
        match answer {
            Some(answer) => answer,
            None => self.submit(Operation::Revoke(lease)).await.map(|()| None),
        }
    }
}
