//! How packets and wake-ups reach a shard from any thread.

use std::sync::Arc;
use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::{AcqRel, Acquire};
use std::task::Wake;

use parking_lot::Mutex;
use shardline_replication::{Dealer, Malformed, Peer};
use tokio::sync::Notify;

const AWAKE: u8 = 0;
const WOKEN: u8 = 1;
const ASLEEP: u8 = 2;

/// It has no limit of its own. Senders keep to their windows, and a shard that stops taking
/// packets stops answering pings.
#[derive(Default)]
#[repr(align(128))]
pub struct Inbox {
    packets: Mutex<Vec<(Peer, Vec<u8>)>>,
    /// Waking a shard costs a system call only while this is `ASLEEP`.
    state: AtomicU8,
    alarm: Notify,
}

impl Wake for Inbox {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if self.state.swap(WOKEN, AcqRel) == ASLEEP {
            self.alarm.notify_one();
        }
    }
}

impl Inbox {
    pub(super) fn post(self: &Arc<Self>, from: Peer, packet: Vec<u8>) {
        self.packets.lock().push((from, packet));
        self.wake_by_ref();
    }

    /// Whatever wakes the shard after this gets another turn.
    pub(super) fn begin_turn(&self) {
        self.state.swap(AWAKE, AcqRel);
    }

    pub(super) fn swap_packets(&self, empty: &mut Vec<(Peer, Vec<u8>)>) {
        std::mem::swap(&mut *self.packets.lock(), empty);
    }

    pub(super) fn is_woken(&self) -> bool {
        self.state.load(Acquire) == WOKEN
    }

    pub(super) async fn sleep(&self) {
        if self.state.compare_exchange(AWAKE, ASLEEP, AcqRel, Acquire).is_ok() {
            self.alarm.notified().await;
        }
    }
}

/// The inboxes of all a node's shards.
pub struct Inboxes {
    pub dealer: Arc<Dealer>,
    pub all: Vec<Arc<Inbox>>,
}

impl Inboxes {
    /// Gives each shard its frames of a packet.
    pub fn deal(&self, from: Peer, packet: &[u8]) -> Result<(), Malformed> {
        for (shard, part) in self.dealer.deal(packet)? {
            self.all[shard.index()].post(from, part);
        }
        Ok(())
    }
}
