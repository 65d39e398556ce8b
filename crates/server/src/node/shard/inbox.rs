//! How packets and wake-ups reach a shard from any thread.

use std::sync::Arc;
use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::{AcqRel, Acquire};
use std::task::Wake;

use parking_lot::Mutex;
use shardline_replication::{Dealer, Malformed, Peer, ShardId};
use tokio::sync::Notify;

const AWAKE: u8 = 0;
const WOKEN: u8 = 1;
const ASLEEP: u8 = 2;

/// The most memory that an empty bundle keeps.
const KEPT_BYTES: usize = 32 << 10;

/// Packets, end to end. A small block that one thread allocates and another frees would be reused
/// there, and the two would then share its cache line.
#[derive(Default)]
pub struct Bundle {
    bytes: Vec<u8>,
    lengths: Vec<(Peer, usize)>,
}

impl Bundle {
    fn append(&mut self, other: &mut Bundle) {
        if self.lengths.is_empty() && other.bytes.len() > KEPT_BYTES {
            return std::mem::swap(self, other);
        }
        self.bytes.append(&mut other.bytes);
        self.lengths.append(&mut other.lengths);
        other.bytes.shrink_to(KEPT_BYTES);
    }

    pub fn drain(&mut self, mut take: impl FnMut(Peer, &[u8])) {
        let mut rest = &self.bytes[..];
        for (from, length) in self.lengths.drain(..) {
            take(from, rest.split_off(..length).expect("a bundle holds its packets"));
        }
        self.bytes.clear();
        self.bytes.shrink_to(KEPT_BYTES);
    }
}

/// It has no limit of its own. Senders keep to their windows, and a shard that stops taking
/// packets stops answering pings.
#[derive(Default)]
#[repr(align(128))]
pub struct Inbox {
    packets: Mutex<Bundle>,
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
    /// Whatever wakes the shard after this gets another turn.
    pub(super) fn begin_turn(&self) {
        self.state.swap(AWAKE, AcqRel);
    }

    pub(super) fn swap_packets(&self, empty: &mut Bundle) {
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

/// What one shard has for each, so that it locks and wakes an inbox once for many packets.
pub struct Sorter {
    inboxes: Arc<Inboxes>,
    /// With the number of the last packet that has added to each.
    bundles: Vec<(Bundle, u64)>,
    packets: u64,
    is_empty: bool,
}

impl Sorter {
    pub fn new(inboxes: Arc<Inboxes>) -> Sorter {
        let bundles = inboxes.all.iter().map(|_| Default::default()).collect();
        Sorter { inboxes, bundles, packets: 0, is_empty: true }
    }

    pub fn has_one_shard(&self) -> bool {
        self.bundles.len() == 1
    }

    /// Gives each shard its frames of a packet.
    pub fn deal(&mut self, from: Peer, packet: &[u8]) -> Result<(), Malformed> {
        (self.packets, self.is_empty) = (self.packets + 1, false);
        self.inboxes.dealer.deal_frames(packet, |shard, header, frame| {
            let (Bundle { bytes, lengths }, last) = &mut self.bundles[shard.index()];
            if std::mem::replace(last, self.packets) != self.packets {
                bytes.extend_from_slice(header);
                lengths.push((from, header.len()));
            }
            bytes.extend_from_slice(frame);
            lengths.last_mut().expect("it has the header").1 += frame.len();
        })
    }

    pub fn add(&mut self, shard: ShardId, from: Peer, packet: &[u8]) {
        let (Bundle { bytes, lengths }, _) = &mut self.bundles[shard.index()];
        bytes.extend_from_slice(packet);
        lengths.push((from, packet.len()));
        self.is_empty = false;
    }

    pub fn deliver(&mut self) {
        if std::mem::replace(&mut self.is_empty, true) {
            return;
        }
        for ((bundle, _), inbox) in self.bundles.iter_mut().zip(&self.inboxes.all) {
            if !bundle.lengths.is_empty() {
                inbox.packets.lock().append(bundle);
                inbox.wake_by_ref();
            }
        }
    }
}
