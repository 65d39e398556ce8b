//! The loop that turns a `Node`, and carries out what it asks for.
//!
//! Every input only tells the node and wakes this loop, which joins the back of the run queue. So
//! one turn follows all the input that was ready, and makes one write to each peer and one hand-over
//! to the disk thread. The busier the node, the more each system call carries.

use std::convert::Infallible;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Wake, Waker};
use std::time::{Duration, Instant};

use shardline_replication::{Hello, Malformed, NodeId, Peer, Profile, Refusal, Time, WriteNumber};
use shardline_transaction::Node;
use tokio::sync::Notify;
use tokio::time::sleep_until;
use tracing::warn;

use super::disk::Disk;
use super::memory::MemoryWatch;
use super::starvation::StarvationWatch;
use crate::peers::{self, Endpoint, Peers};

/// Half of what makes its partners take over.
const NOTABLY_LATE: Duration = Duration::from_millis(300);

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
struct Bell(Notify);

impl Wake for Bell {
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
    bell: Arc<Bell>,
}

impl Driver {
    pub fn new(node: Node, clock: Clock) -> Driver {
        let driver = Driver { node, clock, bell: Arc::default() };
        driver.node.set_waker(driver.waker());
        driver
    }

    pub fn waker(&self) -> Waker {
        Waker::from(self.bell.clone())
    }

    pub fn uptime(&self) -> Duration {
        self.clock.origin.elapsed()
    }

    pub fn ring(&self) {
        self.bell.wake_by_ref();
    }

    pub async fn run(
        &self,
        peers: &Rc<Peers>,
        disk: &Disk,
        memory: &MemoryWatch,
        mut starvation: StarvationWatch,
    ) -> Infallible {
        let node = &self.node;
        let mut synced = WriteNumber(0);
        let mut next_chores = Instant::now();
        let mut due = next_chores;
        let mut timer = pin!(sleep_until(next_chores.into()));
        loop {
            let instant = Instant::now();
            let now = self.clock.time(instant);
            starvation.on_turn(instant - due);
            if instant - due > NOTABLY_LATE {
                warn!(by = ?(instant - due), "this node was held up, by its own work or by its machine");
            }
            if disk.synced() > synced {
                synced = disk.synced();
                node.synced(now, synced);
            }
            let next_turn = node.turn(now);

            // The disk goes first, so that it syncs while the packets are sent.
            let writes: Vec<_> = std::iter::from_fn(|| node.poll_write()).collect();
            if !writes.is_empty() {
                disk.write(writes);
            }
            while let Some(packet) = node.poll_packet() {
                peers.send(instant, packet);
            }
            if instant >= next_chores {
                starvation.check(node, instant - next_chores + peers::TEND_EVERY);
                next_chores = instant + peers::TEND_EVERY;
                peers.tend(instant);
                memory.check(node, synced);
            }

            let pause: Duration = (next_turn - now).min(next_chores - instant);
            due = instant + pause;
            if pause.is_zero() {
                // This also looks at the sockets, so that a long job cannot starve them.
                tokio::task::yield_now().await;
                continue;
            }
            // A timer that rings too soon costs a spare turn; setting it every turn costs more.
            let deadline = due.into();
            if timer.is_elapsed() || deadline < timer.deadline() {
                timer.as_mut().reset(deadline);
            }
            tokio::select! {
                biased;
                () = self.bell.0.notified() => {}
                () = &mut timer => {}
            }
        }
    }
}

impl Endpoint for Driver {
    fn hello(&self) -> Hello {
        self.node.hello()
    }

    fn on_hello(&self, greeting: Hello) -> Result<(), Refusal> {
        self.ring();
        self.node.on_hello(greeting)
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

    fn receive(&self, now: Instant, from: Peer, packet: &[u8]) -> Result<(), Malformed> {
        self.ring();
        self.node.receive(self.clock.time(now), from, packet)
    }

    fn link_broken(&self, node: NodeId) {
        self.ring();
        self.node.link_broken(node);
    }
}
