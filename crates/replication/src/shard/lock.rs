//! The node's lock: the ways to take it, and what a shard must do before it frees it.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::task::Waker;

use crate::context::Context;
use crate::control::{Control, NodeState};
use crate::replica::Replicas;
use crate::shard::{Local, Outlet};
use crate::{Dealer, Replication};

const UNPOISONED: &str = "a panic under the node's lock ends the process";

pub(crate) struct Shared {
    state: Mutex<NodeState>,
    pub dealer: Arc<Dealer>,
    signals: Vec<Signal>,
}

/// Tells a shard, without the lock, that it has notices or that its cache is stale.
#[derive(Default)]
struct Signal {
    has_news: AtomicBool,
    waker: OnceLock<Waker>,
}

impl Shared {
    pub fn new(state: NodeState, dealer: Dealer) -> Shared {
        let signals = state.notices.iter().map(|_| Signal::default()).collect();
        Shared { state: Mutex::new(state), dealer: Arc::new(dealer), signals }
    }

    fn lock(&self) -> MutexGuard<'_, NodeState> {
        let mut node = self.state.lock().expect(UNPOISONED);
        node.lock_count += 1;
        node
    }

    /// Runs an operation that may change both the node's state and a shard's.
    pub fn operate<T>(
        &self,
        local: &mut Local,
        work: impl FnOnce(&mut NodeState, &mut Local) -> T,
    ) -> T {
        let node = &mut *self.lock();
        node.now = node.now.max(local.now);
        local.now = node.now;
        let monitor = &mut node.common.monitor;
        local.log.report_syncs(|waited, at| monitor.on_sync(local.excess_wait(waited), at));
        monitor.note_work(std::mem::take(&mut local.has_worked));
        if local.relays != node.relays {
            local.relays.clone_from(&node.relays);
        }
        let revision = node.common.detector.revision();

        let result = work(node, local);

        let mut are_caches_stale = revision != node.common.detector.revision();
        if local.relays != node.relays {
            node.relays.clone_from(&local.relays);
            are_caches_stale = true;
        }
        local.cache.refresh(&node.common);
        node.summaries.tick_at[local.shard.index()] = local.tick_at;
        if std::mem::take(&mut local.must_submit) && self.signals.len() > 1 && !local.awaits_raise()
        {
            local.log.submit(local.now);
        }
        for (shard, (signal, notices)) in self.signals.iter().zip(&node.notices).enumerate() {
            if shard == local.shard.index() {
                signal.has_news.store(!notices.is_empty(), Ordering::Release);
            } else if are_caches_stale || !notices.is_empty() {
                signal.has_news.store(true, Ordering::Release);
            }
            // A stale cache is no reason to wake an idle shard.
            if let Some(waker) = signal.waker.get().filter(|_| !notices.is_empty()) {
                waker.wake_by_ref();
            }
        }
        result
    }
}

impl Replication {
    /// It is woken when another shard has given this one a reason for a turn. That is done under the
    /// node's lock, so it must not call into the node.
    pub fn set_waker(&mut self, waker: Waker) {
        let signal = &self.shared.signals[self.local.shard.index()];
        signal.waker.set(waker).expect("a shard has one waker");
    }

    #[inline]
    pub(crate) fn take_news(&mut self) {
        if self.shared.signals[self.local.shard.index()].has_news.load(Ordering::Acquire) {
            self.control(|_| {});
        }
    }

    pub(crate) fn node(&self) -> MutexGuard<'_, NodeState> {
        self.shared.lock()
    }

    /// How often the node's lock has been taken, not counting these calls.
    pub fn lock_count(&self) -> u64 {
        self.shared.state.lock().expect(UNPOISONED).lock_count
    }

    /// Answers a question under the node's lock.
    pub(crate) fn inspect<T>(&self, ask: impl FnOnce(&Context<&Local>) -> T) -> T {
        ask(&self.node().common.with(&self.local))
    }

    /// Takes this shard's notices and runs an operation, all under the node's lock.
    pub(crate) fn control<T>(&mut self, work: impl FnOnce(&mut Control) -> T) -> T {
        self.locked(|node| {
            node.take_notices();
            work(node)
        })
    }

    /// The same, but the notices wait. One may end a term, which a transaction that has only sent a
    /// message or asked about a peer does not expect. Nor does it expect time to pass.
    pub(crate) fn consult<T>(&mut self, work: impl FnOnce(&mut Control) -> T) -> T {
        let now = self.local.now;
        let result = self.locked(work);
        self.local.now = now;
        result
    }

    fn locked<T>(&mut self, work: impl FnOnce(&mut Control) -> T) -> T {
        let Replication {
            replicas,
            routing,
            aggregation,
            transfers,
            checkpointer,
            catching_up,
            ..
        } = self;
        self.shared.operate(&mut self.local, |node, local| {
            let NodeState {
                common,
                reports,
                driver,
                warned_at,
                notices,
                summaries,
                inbound,
                in_transit,
                stocks,
                ..
            } = node;
            work(&mut Control {
                cx: common.with(local),
                reports,
                driver,
                warned_at,
                notices,
                summaries,
                inbound,
                in_transit,
                stocks,
                dealer: &self.shared.dealer,
                replicas,
                routing,
                aggregation,
                transfers,
                checkpointer,
                catching_up,
            })
        })
    }

    /// Runs log shipping. That takes the lock only in quarantine, when each message must be cleared.
    pub(crate) fn ship<T>(&mut self, work: impl FnOnce(&mut Replicas, &mut Outlet) -> T) -> T {
        match self.local.cache.is_quarantined {
            true => self.consult(|node| work(node.replicas, &mut node.cx.outlet())),
            false => work(&mut self.replicas, &mut Outlet::new(&mut self.local, None)),
        }
    }
}
