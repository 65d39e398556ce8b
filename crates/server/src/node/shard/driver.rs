//! The event loop that drives a `Node`, and does its I/O. A *turn* is one iteration.
//!
//! Every input only tells the node and wakes this loop, which joins the back of the run queue. So
//! one turn follows all the input that was ready, and makes at most one write to each peer
//! and one to the log. The busier the node, the more each system call carries.

use std::cell::RefCell;
use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Wake, Waker};
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;
use shardline_replication::{
    Hello, Malformed, NodeId, Packet, Peer, Profile, Refusal, Time, WriteNumber,
};
use shardline_transaction::Node;
use tokio::task::yield_now;
use tokio::time::sleep_until;
use tracing::warn;

use super::inbox::{Inbox, Inboxes};
use super::polling::Polling;
use super::starvation::{StarvationWatch, ThreadTimes};
use crate::peers::{self, Endpoint, Port};

/// Half of the failure timeout.
const NOTABLY_LATE: Duration = Duration::from_millis(300);
/// A shard that stays awake writes to a link no sooner than this after the last write, so that the
/// packets of several shards share a system call.
const WRITE_SPACING: Duration = Duration::from_micros(50);

/// What a shard needs of its process.
pub trait Host {
    fn synced(&self) -> WriteNumber;
    /// Has whatever is in the log's queue synced.
    fn sync(&self);
    /// Called at every `MAINTENANCE_INTERVAL`, between turns, with the share of time that was lost.
    fn maintain(&mut self, now: Instant, starvation: f32);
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

pub struct Driver {
    pub node: Node,
    clock: Clock,
    /// A node keeps its name for life, so no entry goes stale.
    names: RefCell<FxHashMap<NodeId, String>>,
    inbox: Arc<Inbox>,
    inboxes: Arc<Inboxes>,
    /// Empty, and swapped with the inbox's.
    packets: RefCell<Vec<(Peer, Vec<u8>)>>,
    /// Peers whose packets could not be decoded.
    garbled: RefCell<Vec<Peer>>,
}

impl Driver {
    pub fn new(node: Node, clock: Clock, inboxes: Arc<Inboxes>) -> Driver {
        let inbox = inboxes.all[node.shard().index()].clone();
        let (names, packets, garbled) = Default::default();
        let driver = Driver { node, clock, names, inbox, inboxes, packets, garbled };
        driver.node.set_waker(driver.waker());
        driver
    }

    pub fn waker(&self) -> Waker {
        Waker::from(self.inbox.clone())
    }

    pub fn uptime(&self) -> Duration {
        self.clock.origin.elapsed()
    }

    pub fn wake(&self) {
        self.inbox.wake_by_ref();
    }

    fn receive_dealt(&self, now: Instant) {
        let packets = &mut *self.packets.borrow_mut();
        self.inbox.swap_packets(packets);
        for (from, packet) in packets.drain(..) {
            if self.node.receive(self.clock.time(now), from, &packet).is_err() {
                self.garbled.borrow_mut().push(from);
            }
        }
    }

    /// The first shard's runtime watches the links for it.
    fn read_links(&self, port: &mut Port) {
        if !Arc::ptr_eq(&self.inbox, &self.inboxes.all[0]) {
            port.poll(|_, from, packet| self.inboxes.deal(from, packet));
        }
    }

    pub async fn run(
        &self,
        mut host: impl Host,
        mut port: Port,
        shares_machine: bool,
    ) -> Infallible {
        let (mut starvation, mut polling) =
            (StarvationWatch::new(shares_machine), Polling::default());
        let (node, me) = (&self.node, self.node.me());
        let mut synced = WriteNumber(0);
        let mut next_maintenance = Instant::now();
        let mut due = next_maintenance;
        let mut timer = pin!(sleep_until(next_maintenance.into()));
        loop {
            self.inbox.begin_turn();
            shardline_fiber::end_reservations();
            let instant = Instant::now();
            let now = self.clock.time(instant);
            starvation.on_turn(instant - due);
            if instant - due > NOTABLY_LATE {
                warn!(by = ?(instant - due), "the event loop was late, because of overload or CPU starvation");
            }
            self.receive_dealt(instant);
            self.garbled.take().into_iter().for_each(|peer| port.reject(peer));
            if host.synced() > synced {
                synced = host.synced();
                node.synced(now, synced);
            }
            let next_turn = node.turn(now);

            // The disk goes first, so that it syncs while the packets are sent.
            node.submit_write();
            host.sync();
            while let Some((shard, packet)) = node.poll_sibling_packet() {
                self.inboxes.all[shard.index()].post(me, packet);
            }
            while let Some(packet) = node.poll_packet() {
                port.queue(instant, &packet);
            }
            port.flush(WRITE_SPACING);
            if instant >= next_maintenance {
                let elapsed = instant - next_maintenance + peers::MAINTENANCE_INTERVAL;
                next_maintenance = instant + peers::MAINTENANCE_INTERVAL;
                host.maintain(instant, starvation.check(node, elapsed));
                polling.check(ThreadTimes::read);
                port.report();
                node.set_wall_clock(shardline_sql::feed_clock());
            }

            let pause: Duration = (next_turn - now).min(next_maintenance - instant);
            due = instant + pause;
            // Yielding runs the connections, and looks at their sockets.
            yield_now().await;
            self.read_links(&mut port);
            if pause.is_zero() || self.inbox.is_woken() {
                continue;
            }
            let idle_since = Instant::now();
            let poll_until = due.min(idle_since + polling.window());
            while !self.inbox.is_woken() && Instant::now() < poll_until {
                port.flush(WRITE_SPACING);
                yield_now().await;
                self.read_links(&mut port);
            }
            if !self.inbox.is_woken() {
                port.flush(Duration::ZERO);
                // A timer that fires too soon costs a spare turn; setting it every turn costs more.
                let deadline = due.into();
                if timer.is_elapsed() || deadline < timer.deadline() {
                    timer.as_mut().reset(deadline);
                }
                tokio::select! {
                    biased;
                    () = self.inbox.sleep() => {}
                    () = &mut timer => {}
                }
            }
            polling.on_wait(idle_since.elapsed());
        }
    }
}

impl Endpoint for Driver {
    fn hello(&self) -> Hello {
        self.node.hello()
    }

    fn on_hello(&self, hello: Hello) -> Result<(), Refusal> {
        self.wake();
        self.receive_dealt(Instant::now());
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
        if self.inboxes.all.len() > 1 {
            return self.inboxes.deal(from, packet);
        }
        self.wake();
        self.node.receive(self.clock.time(now), from, packet)
    }

    fn on_segments(&self, to: NodeId, sent: u32, resent: u32) {
        self.node.on_segments(to, sent, resent);
    }

    fn link_broken(&self, node: NodeId) {
        self.wake();
        // Or its last pong would come after this, and make it seem well again.
        self.receive_dealt(Instant::now());
        self.node.link_broken(node);
    }
}
