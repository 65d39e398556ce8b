//! The event loop that drives a `Node`, and does its I/O. A *turn* is one iteration.
//!
//! Every input only tells the node and wakes this loop, which joins the back of the run queue. So
//! one turn follows all the input that was ready, and makes one write to each peer and one send
//! to the disk thread. The busier the node, the more each system call carries.

use std::cell::RefCell;
use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Wake, Waker};
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;
use shardline_replication::{
    Hello, LogWrite, Malformed, NodeId, Packet, Peer, Profile, Refusal, Time, WriteNumber,
};
use shardline_transaction::Node;
use tokio::sync::Notify;
use tokio::time::sleep_until;
use tracing::warn;

use super::starvation::StarvationWatch;
use crate::peers::{self, Endpoint};

/// Half of the failure timeout.
const NOTABLY_LATE: Duration = Duration::from_millis(300);

/// What a shard needs of its process.
pub trait Host {
    fn synced(&self) -> WriteNumber;
    fn write(&self, writes: Vec<LogWrite>);
    fn send(&self, now: Instant, packet: Packet);
    /// Called at every `MAINTENANCE_INTERVAL`, between turns.
    fn maintain(&self, now: Instant, synced: WriteNumber);
}

/// The node's steady clock.
#[derive(Clone, Copy)]
pub struct Clock {
    origin: Instant,
}

impl Clock {
    pub fn start() -> Clock {
        Clock { origin: Instant::now() }
    }

    pub fn time(self, instant: Instant) -> Time {
        Time(0) + (instant - self.origin)
    }
}

/// Asks for a turn, from any thread.
#[derive(Default)]
struct Wakeup(Notify);

impl Wake for Wakeup {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        self.0.notify_one();
    }
}

pub struct Driver {
    pub node: Node,
    clock: Clock,
    /// A node keeps its name for life, so no entry goes stale.
    names: RefCell<FxHashMap<NodeId, String>>,
    wakeup: Arc<Wakeup>,
}

impl Driver {
    pub fn new(node: Node, clock: Clock) -> Driver {
        let driver = Driver { node, clock, names: RefCell::default(), wakeup: Arc::default() };
        driver.node.set_waker(driver.waker());
        driver
    }

    pub fn waker(&self) -> Waker {
        Waker::from(self.wakeup.clone())
    }

    pub fn uptime(&self) -> Duration {
        self.clock.origin.elapsed()
    }

    pub fn wake(&self) {
        self.wakeup.wake_by_ref();
    }

    pub async fn run(&self, host: &impl Host, shares_machine: bool) -> Infallible {
        let mut starvation = StarvationWatch::new(shares_machine);
        let node = &self.node;
        let mut synced = WriteNumber(0);
        let mut next_maintenance = Instant::now();
        let mut due = next_maintenance;
        let mut timer = pin!(sleep_until(next_maintenance.into()));
        loop {
            let instant = Instant::now();
            let now = self.clock.time(instant);
            starvation.on_turn(instant - due);
            if instant - due > NOTABLY_LATE {
                warn!(by = ?(instant - due), "the event loop was late, because of overload or CPU starvation");
            }
            if host.synced() > synced {
                synced = host.synced();
                node.synced(now, synced);
            }
            let next_turn = node.turn(now);

            // The disk goes first, so that it syncs while the packets are sent.
            let writes: Vec<_> = std::iter::from_fn(|| node.poll_write()).collect();
            if !writes.is_empty() {
                host.write(writes);
            }
            while let Some(packet) = node.poll_packet() {
                host.send(instant, packet);
            }
            if instant >= next_maintenance {
                starvation.check(node, instant - next_maintenance + peers::MAINTENANCE_INTERVAL);
                next_maintenance = instant + peers::MAINTENANCE_INTERVAL;
                host.maintain(instant, synced);
                node.set_wall_clock(shardline_sql::feed_clock());
            }

            let pause: Duration = (next_turn - now).min(next_maintenance - instant);
            due = instant + pause;
            if pause.is_zero() {
                // This also looks at the sockets, so that a long job cannot starve them.
                tokio::task::yield_now().await;
                continue;
            }
            // A timer that fires too soon costs a spare turn; setting it every turn costs more.
            let deadline = due.into();
            if timer.is_elapsed() || deadline < timer.deadline() {
                timer.as_mut().reset(deadline);
            }
            tokio::select! {
                biased;
                () = self.wakeup.0.notified() => {}
                () = &mut timer => {}
            }
        }
    }
}

impl Endpoint for Driver {
    fn hello(&self) -> Hello {
        self.node.hello()
    }

    fn on_hello(&self, hello: Hello) -> Result<(), Refusal> {
        self.wake();
        let name = hello.profile.name.clone();
        self.node.on_hello(hello)?;
        self.names.borrow_mut().insert(NodeId::named(&name), name);
        Ok(())
    }

    fn identify_seed(&self, address: &str, profile: &Profile) {
        self.node.identify_seed(address, profile);
    }

    fn awaits_seeds(&self) -> bool {
        !self.node.awaited_seeds().is_empty()
    }

    fn address_of(&self, node: NodeId) -> Option<String> {
        self.node.address_of(node)
    }

    fn listing_for(&self, node: NodeId) -> Option<Packet> {
        self.node.listing_for(node)
    }

    fn name_of(&self, node: NodeId) -> String {
        let mut names = self.names.borrow_mut();
        if !names.contains_key(&node) {
            let members = self.node.status().members.into_iter();
            names.extend(members.map(|member| (member.profile.id(), member.profile.name)));
        }
        names.get(&node).cloned().unwrap_or_else(|| node.to_string())
    }

    fn receive(&self, now: Instant, from: Peer, packet: &[u8]) -> Result<(), Malformed> {
        self.wake();
        self.node.receive(self.clock.time(now), from, packet)
    }

    fn on_segments(&self, to: NodeId, sent: u32, resent: u32) {
        self.node.on_segments(to, sent, resent);
    }

    fn link_broken(&self, node: NodeId) {
        self.wake();
        self.node.link_broken(node);
    }
}
