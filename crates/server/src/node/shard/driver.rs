//! The event loop that drives a `Node`, and does its I/O. A *turn* is one iteration.
//!
//! Every input only tells the node and wakes this loop, which joins the back of the run queue. So
//! one turn follows all the input that was ready, and makes at most one write to each peer
//! and one to the log. The busier the node, the more each system call carries.

use std::cell::RefCell;
use std::convert::Infallible;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Wake, Waker};
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;
use shardline_replication::{
    FileDone, FileWork, Hello, Malformed, NodeId, Packet, Peer, Profile, Refusal, ShardId, Time,
    WriteNumber,
};
use shardline_transaction::Node;
use tokio::task::yield_now;
use tokio::time::{Sleep, sleep_until};
use tracing::warn;

use super::inbox::{Bundle, Inbox, Inboxes, Sorter};
use super::polling::{self, Polling};
use super::starvation::{StarvationWatch, ThreadTimes};
use crate::peers::{self, Endpoint, Port, Receiver};

/// Half of the failure timeout.
const NOTABLY_LATE: Duration = Duration::from_millis(300);
/// A shard that has no time to spare writes to a link no sooner than this after the last write, so
/// that the packets of several shards share a system call.
const WRITE_SPACING: Duration = Duration::from_micros(150);
const LONG_TURN: Duration = Duration::from_micros(500);

/// What a shard needs of its process.
pub trait Host {
    fn synced(&self) -> WriteNumber;
    /// Has whatever is in the log's queue synced.
    fn sync(&mut self);
    /// The shard is woken when it is done.
    fn start_file_work(&mut self, work: FileWork);

    fn poll_file_done(&mut self) -> Option<FileDone>;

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

/// The node pairs it with its turn's start. It errs only on the early side, since a timestamp that is ahead of
/// the time of day leaves its commit out of an instant that it came before.
fn time_of_day_at(instant: Instant) -> u64 {
    let now = shardline_sql::feed_clock();
    now.saturating_sub(instant.elapsed().as_micros() as u64 + 1)
}

pub struct Driver {
    pub node: Node,
    clock: Clock,
    /// A node keeps its name for life, so no entry goes stale.
    names: RefCell<FxHashMap<NodeId, String>>,
    inbox: Arc<Inbox>,
    is_first: bool,
    sorter: RefCell<Sorter>,
    /// Empty, and swapped with the inbox's.
    packets: RefCell<Bundle>,
    /// Peers whose packets could not be decoded.
    garbled: RefCell<Vec<Peer>>,
}

impl Driver {
    pub fn new(node: Node, clock: Clock, inboxes: Arc<Inboxes>) -> Driver {
        let inbox = inboxes.all[node.shard().index()].clone();
        let (names, packets, garbled) = Default::default();
        let (is_first, sorter) = (node.shard() == ShardId::FIRST, Sorter::new(inboxes).into());
        let driver = Driver { node, clock, names, inbox, is_first, sorter, packets, garbled };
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
        packets.drain(|from, packet| {
            if self.node.receive(self.clock.time(now), from, packet).is_err() {
                self.garbled.borrow_mut().push(from);
            }
        });
    }

    /// Runs the connections, and looks at their sockets and at the links.
    async fn take_input(&self, port: &mut Port) {
        yield_now().await;
        // The first shard's runtime watches the links for it.
        if !self.is_first {
            port.poll(self);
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
        polling::keep_naps_short();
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
            polling.on_turn();
            if instant - due > NOTABLY_LATE {
                warn!(by = ?(instant - due), "the event loop was late, because of overload or CPU starvation");
            }
            self.receive_dealt(instant);
            self.garbled.take().into_iter().for_each(|peer| port.reject(peer));
            if host.synced() > synced {
                synced = host.synced();
                node.synced(now, synced);
            }
            while let Some(done) = host.poll_file_done() {
                node.file_done(now, done);
            }
            let next_turn = node.turn(now);

            // The disk goes first, so that it syncs while the packets are sent.
            node.submit_write();
            host.sync();
            while let Some((shard, packet)) = node.poll_sibling_packet() {
                self.sorter.borrow_mut().add(shard, me, &packet);
            }
            self.sorter.borrow_mut().deliver();
            while let Some(packet) = node.poll_packet() {
                port.queue(instant, &packet);
            }
            port.flush(if polling.is_saturated() { WRITE_SPACING } else { Duration::ZERO });
            while let Some(work) = node.poll_file_work() {
                host.start_file_work(work);
            }
            if instant >= next_maintenance {
                node.set_wall_clock(time_of_day_at(instant));
                let elapsed = instant - next_maintenance + peers::MAINTENANCE_INTERVAL;
                next_maintenance = instant + peers::MAINTENANCE_INTERVAL;
                host.maintain(instant, starvation.check(node, elapsed));
                node.report_turns(polling.take_turns(elapsed));
                polling.check(elapsed, ThreadTimes::read);
                port.report();
            }

            let pause: Duration = (next_turn - now).min(next_maintenance - instant);
            due = instant + pause;
            self.take_input(&mut port).await;
            // In its runtime, the links' event may be behind those of thousands of clients.
            if self.is_first && instant.elapsed() > LONG_TURN {
                port.poll(self);
            }
            if !pause.is_zero() && !self.inbox.is_woken() {
                let idle_since = Instant::now();
                self.wait(&mut port, &mut polling, due, timer.as_mut()).await;
                polling.on_wait(idle_since.elapsed());
            }
        }
    }

    /// Returns when there is input, or when the next turn is due.
    async fn wait(
        &self,
        port: &mut Port,
        polling: &mut Polling,
        due: Instant,
        mut timer: Pin<&mut Sleep>,
    ) {
        let due = port.flush(Duration::ZERO).map_or(due, |gap_end| gap_end.min(due));
        let (since, window) = (Instant::now(), polling.window());
        while Instant::now() < due.min(since + window) {
            if let Some(nap) = polling.nap(since.elapsed()) {
                std::thread::sleep(nap);
            }
            self.take_input(port).await;
            if self.inbox.is_woken() {
                return;
            }
        }
        // A timer that fires too soon costs a spare turn; setting it every turn costs more.
        if timer.is_elapsed() || due < timer.deadline().into_std() {
            timer.as_mut().reset(due.into());
        }
        tokio::select! {
            biased;
            () = self.inbox.sleep() => {}
            () = timer => {}
        }
    }
}

impl Receiver for Driver {
    fn receive(&self, now: Instant, from: Peer, packet: &[u8]) -> Result<(), Malformed> {
        let sorter = &mut *self.sorter.borrow_mut();
        if !sorter.has_one_shard() {
            return sorter.deal(from, packet);
        }
        self.wake();
        self.node.receive(self.clock.time(now), from, packet)
    }

    fn deliver(&self) {
        self.sorter.borrow_mut().deliver();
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

    fn on_segments(&self, to: NodeId, sent: u32, resent: u32) {
        self.node.on_segments(to, sent, resent);
    }

    fn link_broken(&self, node: NodeId) {
        self.wake();
        // Or its last pong would come after this, and make it seem well again.
        self.receive_dealt(Instant::now());
        self.node.link_broken(node);
    }

    fn on_goodbye(&self, node: NodeId, age: Duration) {
        self.node.on_goodbye(node, age);
    }

    fn on_vacant_address(&self, node: NodeId) {
        self.node.on_vacant_address(node);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_turn_does_not_put_the_time_of_day_ahead() {
        let (instant, by_then) = (Instant::now(), shardline_sql::feed_clock());
        std::thread::sleep(Duration::from_millis(50));
        assert!(time_of_day_at(instant) <= by_then);
    }
}
