//! The open links, as every shard's thread uses them.
//!
//! All are in one epoll set. A shard that is awake anyway reads whichever have input, so a packet
//! seldom waits for one particular thread. Only the first shard is woken by them.

use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd, OwnedFd, RawFd};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Mutex, RwLock};
use rustc_hash::FxHashMap;
use rustix::event::Timespec;
use rustix::event::epoll::{self, CreateFlags, EventData, EventFlags};
use shardline_replication::{Malformed, NodeId, Packet, Peer};
use tokio::sync::mpsc::UnboundedSender;
use tracing::error;

use super::frame::{self, Kind};
use super::link::{self, Hold, Link, Reader};
use super::pacing::Pacing;
use super::{Receiver, Route, Traffic};

/// The most that is read from one link before others have their turn.
const READ_BYTES: usize = 256 << 10;
const EVENTS_AT_ONCE: usize = 256;
const HUNG_UP: EventFlags = EventFlags::RDHUP.union(EventFlags::HUP).union(EventFlags::ERR);
const INTEREST: EventFlags =
    EventFlags::IN.union(EventFlags::OUT).union(EventFlags::RDHUP).union(EventFlags::ET);

pub struct Network {
    pub(super) routes: Mutex<FxHashMap<NodeId, Route>>,
    pub(super) traffic: Mutex<Traffic>,
    pub pacing: Arc<Pacing>,
    epoll: OwnedFd,
    /// By their sockets. Some are only read, and are in no route.
    watched: RwLock<FxHashMap<u64, Arc<Link>>>,
    to_dial: UnboundedSender<(NodeId, Duration)>,
}

/// One thread's access to the network.
pub struct Port {
    network: Arc<Network>,
    buffer: Box<[u8]>,
    /// The links that may still have frames that it has queued.
    unflushed: Vec<Arc<Link>>,
    /// Those that wait for their gaps, by their sockets, and the end of the first such gap.
    held: FxHashMap<u64, (Instant, Arc<Link>)>,
    next_due: Option<Instant>,
    /// When a poll last began that left nothing unread.
    drained_at: Instant,
    /// Since the last `report`.
    traffic: Traffic,
}

fn token(link: &Link) -> EventData {
    EventData::new_u64(link.as_fd().as_raw_fd() as u64)
}

impl Network {
    pub(super) fn new(to_dial: UnboundedSender<(NodeId, Duration)>) -> io::Result<Network> {
        let (routes, traffic, watched) = Default::default();
        let epoll = epoll::create(CreateFlags::CLOEXEC)?;
        Ok(Network { routes, traffic, pacing: Arc::new(Pacing::new()), epoll, watched, to_dial })
    }

    pub fn port(self: &Arc<Self>) -> Port {
        let (buffer, traffic) = (vec![0; READ_BYTES].into(), Traffic::default());
        let (unflushed, held, next_due) = Default::default();
        let (network, drained_at) = (self.clone(), Instant::now());
        Port { network, buffer, unflushed, held, next_due, drained_at, traffic }
    }

    /// A new socket has room, so it gets an event at once, even if only TLS has input for it.
    pub(super) fn watch(&self, link: &Arc<Link>) -> io::Result<()> {
        self.watched.write().insert(token(link).u64(), link.clone());
        Ok(epoll::add(&self.epoll, link, token(link), INTEREST)?)
    }

    pub(super) fn unwatch(&self, link: &Link) {
        _ = epoll::delete(&self.epoll, link);
        self.watched.write().remove(&token(link).u64());
    }

    pub(super) fn start_dialling(&self, node: NodeId, route: &mut Route) {
        if !std::mem::replace(&mut route.dialling, true) {
            _ = self.to_dial.send((node, route.back_off));
        }
    }

    /// If there is none, the packet is kept until one is open.
    fn link_for(&self, Packet { to, bytes }: &Packet) -> Option<Arc<Link>> {
        let mut routes = self.routes.lock();
        let route = routes.entry(*to).or_default();
        if route.link.is_none() {
            if route.waiting.len() < link::SILENT_BACKLOG_BYTES {
                frame::append(&mut route.waiting, Kind::Packet, bytes);
            }
            self.start_dialling(*to, route);
        }
        route.link.clone()
    }
}

/// It is readable while a link has input.
impl AsRawFd for Network {
    fn as_raw_fd(&self) -> RawFd {
        self.epoll.as_raw_fd()
    }
}

impl Port {
    /// The packet leaves with its link's next flush, by this thread or another.
    pub fn queue(&mut self, now: Instant, packet: &Packet) {
        let bytes = packet.bytes.len();
        if bytes > frame::MAX_PACKET_BYTES {
            return error!(peer = %packet.to, bytes, "dropped a packet that is too long to send");
        }
        self.traffic.packets_sent += 1;
        self.traffic.bytes_sent += bytes as u64;
        // A link that has just said goodbye is out of its route.
        while let Some(link) = self.network.link_for(packet) {
            if link.queue_packet(now, packet) {
                return self.unflushed.push(link);
            }
        }
    }

    /// Writes what it has queued, but not yet on a link that was written less than `spacing` ago.
    /// Returns when to call it again, for the links that wait for their gaps.
    pub fn flush(&mut self, spacing: Duration) -> Option<Instant> {
        let Port { unflushed, held, next_due, traffic, .. } = self;
        if let Some(now) = next_due.map(|_| Instant::now()).filter(|&now| *next_due <= Some(now)) {
            let due = held.extract_if(|_, (due, _)| *due <= now);
            unflushed.extend(due.map(|(_, (_, link))| link));
            *next_due = held.values().map(|&(due, _)| due).min();
        }
        unflushed.retain(|link| match link.flush_paced(Instant::now(), spacing) {
            None => false,
            Some(Hold::Spacing) => true,
            Some(Hold::Gap(due)) => {
                let before = held.insert(token(link).u64(), (due, link.clone()));
                traffic.writes_held += u64::from(before.is_none());
                *next_due = Some(next_due.map_or(due, |next| next.min(due)));
                false
            }
        });
        *next_due
    }

    /// Hands over the packets that have arrived. Returns whether other links may have more.
    pub fn poll(&mut self, receiver: &dyn Receiver) -> bool {
        let Port { network, buffer, traffic, drained_at, .. } = self;
        let (began, mut reader) =
            (Instant::now(), Reader { buffer, receiver, traffic, drained_at: *drained_at });
        let mut events = [MaybeUninit::uninit(); EVENTS_AT_ONCE];
        let Ok((events, _)) = epoll::wait(&network.epoll, &mut events, Some(&Timespec::default()))
        else {
            return true;
        };
        let mut is_drained = events.len() < EVENTS_AT_ONCE;
        for &epoll::Event { flags, data, .. } in &*events {
            let Some(link) = network.watched.read().get(&data.u64()).cloned() else { continue };
            if !link.on_event(flags.intersects(HUNG_UP), &mut reader) {
                is_drained = false;
                // This queues another event. It fails only if the link has ended meanwhile.
                _ = epoll::modify(&network.epoll, &link, data, INTEREST);
            }
        }
        if is_drained {
            *drained_at = began;
        }
        events.len() == EVENTS_AT_ONCE
    }

    /// Closes the link to a peer that has sent what cannot be decoded.
    pub fn reject(&self, peer: Peer) {
        let link = self.network.routes.lock().get(&peer.node).and_then(|route| route.link.clone());
        link.filter(|link| link.peer == peer).inspect(|link| link.close(frame::invalid(Malformed)));
    }

    /// Adds what it has carried to the node's figures.
    pub fn report(&mut self) {
        let (own, all) = (std::mem::take(&mut self.traffic), &mut *self.network.traffic.lock());
        all.packets_sent += own.packets_sent;
        all.packets_received += own.packets_received;
        all.writes_held += own.writes_held;
        all.bytes_sent += own.bytes_sent;
        all.bytes_received += own.bytes_received;
    }
}
