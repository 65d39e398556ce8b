//! Carries packets between nodes, over TCP connections that are dialled on demand.
//!
//! A node sends to each peer on one link, and reads from any that is open. Both ends prefer the
//! same link, so that TCP's acknowledgements ride on the replies. A link that is given up on
//! purpose ends with a goodbye and loses nothing; only one that fails is reported as broken.
//!
//! A cut network sends no error, and after it heals TCP may sleep for as long as the cut lasted. So
//! a link that stays silent is replaced by whichever fresh connection gets through first. It is kept
//! until then, since its peer may only be slow.

mod frame;
mod handshake;
mod join;
mod link;
mod rivals;
#[cfg(test)]
mod tests;

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::io;
use std::mem::{MaybeUninit, take};
use std::rc::Rc;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;
use shardline_replication::{ClusterId, Hello, Malformed, NodeId, Packet, Peer, Profile, Refusal};
use tokio::io::ReadBuf;
use tokio::net::TcpListener;
use tokio::task::spawn_local;
use tokio::time::sleep;
use tracing::{debug, error, info, warn};

use crate::ports::{self, Callers};
use frame::{Kind, Splitter};
use handshake::{Opened, Tls};
use link::Link;

/// How often `Peers::maintain` should be called.
pub const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(200);
const IDLE_AFTER: Duration = Duration::from_secs(300);
/// One that has more links than this, as after a change of the schema, closes idle ones sooner.
const MANY_LINKS: usize = 256;
const IDLE_AMONG_MANY: Duration = Duration::from_secs(8);
/// Two links opened within this long of each other were dialled from both ends at once, and a
/// link that fails sooner than this counts as a refusal.
const YOUNG: Duration = Duration::from_secs(1);
const GOODBYE_TIMEOUT: Duration = Duration::from_secs(5);
const FIRST_BACK_OFF: Duration = Duration::from_millis(5);
const LAST_BACK_OFF: Duration = Duration::from_millis(200);
/// The most that is read from one link before others have their turn.
const READ_BYTES: usize = 256 << 10;

/// The node that the packets are from and for.
pub trait Endpoint {
    fn hello(&self) -> Hello;
    fn on_hello(&self, hello: Hello) -> Result<(), Refusal>;
    fn identify_seed(&self, address: &str, profile: &Profile);
    fn awaits_seeds(&self) -> bool;
    fn address_of(&self, node: NodeId) -> Option<String>;
    /// A packet that tells a process who is listed under its name.
    fn listing_for(&self, node: NodeId) -> Option<Packet>;
    /// For logs.
    fn name_of(&self, node: NodeId) -> String;
    fn receive(&self, now: Instant, from: Peer, packet: &[u8]) -> Result<(), Malformed>;
    fn link_broken(&self, node: NodeId);
    /// What TCP has sent since the last call, and how much of that was sent again.
    fn on_segments(&self, _to: NodeId, _sent: u32, _resent: u32) {}
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Traffic {
    pub links: u64,
    pub links_broken: u64,
    pub packets_sent: u64,
    pub packets_received: u64,
    pub bytes_sent: u64,
    pub bytes_received: u64,
}

pub struct Peers {
    endpoint: Rc<dyn Endpoint>,
    id: NodeId,
    tls: Tls,
    routes: RefCell<FxHashMap<NodeId, Route>>,
    /// The cluster that this node last named to all its peers.
    announced: Cell<Option<ClusterId>>,
    /// All links read into this one buffer.
    read_buffer: RefCell<Box<[MaybeUninit<u8>]>>,
    traffic: RefCell<Traffic>,
}

/// The way to one peer.
#[derive(Default)]
struct Route {
    link: Option<Rc<Link>>,
    /// Frames that wait for a link.
    waiting: Vec<u8>,
    dialling: bool,
    back_off: Duration,
}

impl Peers {
    pub fn start(endpoint: Rc<dyn Endpoint>, listener: TcpListener, tls: Tls) -> Rc<Peers> {
        let hello = endpoint.hello();
        let peers = Rc::new(Peers {
            endpoint,
            id: hello.profile.id(),
            tls,
            routes: RefCell::default(),
            announced: Cell::new(hello.cluster),
            read_buffer: RefCell::new(Box::new_uninit_slice(READ_BYTES)),
            traffic: RefCell::default(),
        });
        spawn_local(peers.clone().accept(listener));
        peers
    }

    pub fn send(self: &Rc<Self>, now: Instant, Packet { to, bytes }: Packet) {
        if bytes.len() > frame::MAX_PACKET_BYTES {
            let peer = self.endpoint.name_of(to);
            return error!(peer, bytes = bytes.len(), "dropped a packet that is too long to send");
        }
        let mut traffic = self.traffic.borrow_mut();
        traffic.packets_sent += 1;
        traffic.bytes_sent += bytes.len() as u64;

        let mut routes = self.routes.borrow_mut();
        let route = routes.entry(to).or_default();
        if let Some(link) = &route.link {
            return link.send(now, Kind::Packet, &bytes);
        }
        if route.waiting.len() < link::SILENT_BACKLOG_BYTES {
            frame::append(&mut route.waiting, Kind::Packet, &bytes);
        }
        self.start_dialling(to, route);
    }

    /// Keeps the links healthy, and tells peers when this node has come to belong to a cluster.
    pub fn maintain(self: &Rc<Self>, now: Instant) {
        let hello = self.endpoint.hello();
        let changed = (self.announced.replace(hello.cluster) != hello.cluster)
            .then(|| frame::encode_hello(&hello));
        let mut routes = self.routes.borrow_mut();
        routes
            .retain(|_, route| route.link.is_some() || route.dialling || !route.back_off.is_zero());
        let idle_after = if routes.len() > MANY_LINKS { IDLE_AMONG_MANY } else { IDLE_AFTER };
        for (&node, route) in routes.iter_mut() {
            if let Some(link) = route.link.take_if(|link| link.idle_for(now) > idle_after) {
                retire(&link);
            }
            let Some(link) = &route.link else { continue };
            if let Some(hello) = &changed {
                link.send(now, Kind::Hello, hello);
            }
            link.maintain(now);
            if let Some((sent, resent)) = link.new_segments(now) {
                self.endpoint.on_segments(node, sent, resent);
            }
            if link.is_silent(now) {
                self.start_dialling(node, route);
            }
        }
    }

    pub fn traffic(&self) -> Traffic {
        let links = self.routes.borrow().values().filter(|route| route.link.is_some()).count();
        Traffic { links: links as u64, ..*self.traffic.borrow() }
    }

    fn working_link(&self, node: NodeId) -> Option<Rc<Link>> {
        let link = self.routes.borrow().get(&node)?.link.clone();
        link.filter(|link| !link.is_silent(Instant::now()))
    }

    // ---- Opening links ----

    async fn accept(self: Rc<Self>, listener: TcpListener) {
        let mut strangers = ports::Strangers::new(ports::BACKLOG, Duration::ZERO);
        loop {
            let (socket, from) = ports::accept(&listener, Callers::Peers).await;
            let (peers, closed) = (self.clone(), strangers.admit(from.ip()).await);
            spawn_local(async move {
                let opened = tokio::select! {
                    opened = handshake::answer(socket, &peers.tls, peers.endpoint.hello()) => opened,
                    () = closed => Err(io::ErrorKind::TimedOut.into()),
                };
                match async { peers.admit(opened?).await }.await {
                    Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                        warn!(%from, %error, "refused a peer");
                    }
                    Err(error) => debug!(%from, %error, "a caller left without a hello"),
                    Ok(()) => {}
                }
            });
        }
    }

    fn start_dialling(self: &Rc<Self>, node: NodeId, route: &mut Route) {
        if route.dialling {
            return;
        }
        route.dialling = true;
        let (peers, back_off) = (self.clone(), route.back_off);
        spawn_local(async move {
            if !back_off.is_zero() {
                sleep(back_off).await;
            }
            let outcome = peers.dial(node).await;
            peers.routes.borrow_mut().entry(node).or_default().dialling = false;
            if let Err(error) = outcome {
                peers.dial_failed(node, error);
            }
        });
    }

    async fn dial(self: &Rc<Self>, node: NodeId) -> io::Result<()> {
        let address = self.endpoint.address_of(node);
        let address = address.ok_or_else(|| io::Error::other("its address is not known"))?;
        let opened = handshake::dial(&address, &self.tls).await?;
        if opened.hello.profile.id() != node {
            let name = opened.hello.profile.name;
            return Err(frame::invalid(format!("its address now belongs to {name}")));
        }
        match self.working_link(node) {
            Some(_) => Ok(()),
            None => self.adopt(opened),
        }
    }

    fn dial_failed(&self, node: NodeId, error: io::Error) {
        if self.working_link(node).is_some() {
            return;
        }
        let mut routes = self.routes.borrow_mut();
        let route = routes.entry(node).or_default();
        route.waiting = Vec::new();
        if route.back_off < 2 * FIRST_BACK_OFF {
            let address = self.endpoint.address_of(node);
            warn!(peer = self.endpoint.name_of(node), address, %error, "could not reach a peer");
        }
        if error.kind() == io::ErrorKind::TimedOut {
            // Silence is no proof of anything, and the node has its own pings for it.
            route.back_off = 2 * FIRST_BACK_OFF;
        } else if let Some(link) = &route.link {
            link.close(error);
        } else {
            route.back_off_further();
            self.endpoint.link_broken(node);
        }
    }

    /// Makes a link of a connection, if the node accepts its hello.
    fn adopt(self: &Rc<Self>, Opened { stream, hello, dialled }: Opened) -> io::Result<()> {
        let peer = hello.peer();
        if peer.node == self.id {
            return Err(frame::invalid("it has the same name as this node"));
        }
        self.endpoint.on_hello(hello).map_err(frame::invalid)?;

        let mut routes = self.routes.borrow_mut();
        let route = routes.entry(peer.node).or_default();
        let mut outbox =
            if dialled { handshake::opening(&self.endpoint.hello()) } else { Vec::new() };
        outbox.append(&mut take(&mut route.waiting));
        let link = Rc::new(Link::new(stream, peer, dialled, outbox));
        spawn_local(self.clone().carry(link.clone()));

        // A peer that dials again has given up on the old link. But if both ends dialled at once,
        // both keep what the lower one dialled.
        let keeps_old = route.link.as_ref().is_some_and(|old| {
            let crossed = old.peer == peer && old.dialled != dialled;
            crossed && link.opened - old.opened < YOUNG && old.dialled == (self.id < peer.node)
        });
        let spare = if keeps_old { Some(link) } else { route.link.replace(link) };
        spare.inspect(retire).inspect(|spare| spare.is_ignored.set(spare.peer != peer));
        Ok(())
    }

    // ---- Open links ----

    /// A link's task, from its hello to its end.
    async fn carry(self: Rc<Self>, link: Rc<Link>) {
        let (mut splitter, mut heard_goodbye) = (Splitter::default(), false);
        let ended = poll_fn(|cx| {
            let flushed = link.poll_flush(cx)?;
            if heard_goodbye {
                return flushed.map(Ok);
            }
            self.poll_frames(cx, &link, &mut splitter, &mut heard_goodbye)
        });
        if let Err(error) = ended.await
            && self.stop_using(&link)
        {
            info!(peer = self.endpoint.name_of(link.peer.node), %error, "lost the connection to a peer");
            self.traffic.borrow_mut().links_broken += 1;
            self.endpoint.link_broken(link.peer.node);
        }
    }

    /// Hands over what has arrived. It is ready only with an error.
    fn poll_frames(
        &self,
        cx: &mut Context<'_>,
        link: &Rc<Link>,
        splitter: &mut Splitter,
        heard_goodbye: &mut bool,
    ) -> Poll<io::Result<()>> {
        let mut buffer = self.read_buffer.borrow_mut();
        let mut read = 0;
        while read < READ_BYTES && !*heard_goodbye {
            let mut bytes = ReadBuf::uninit(&mut buffer);
            ready!(link.poll_read(cx, &mut bytes))?;
            read += bytes.filled().len();
            let now = Instant::now();
            splitter.feed(bytes.filled(), |kind, body| {
                *heard_goodbye |= kind == Kind::Goodbye;
                self.take_frame(now, link, kind, body)
            })?;
            if splitter.is_in_mid_frame() {
                link.owe_answer(now);
            }
        }
        cx.waker().wake_by_ref();
        Poll::Pending
    }

    fn take_frame(&self, now: Instant, link: &Rc<Link>, kind: Kind, body: &[u8]) -> io::Result<()> {
        match kind {
            Kind::Packet | Kind::Hello if link.is_ignored.get() => Ok(()),
            Kind::Packet => {
                link.owe_answer(now);
                let mut traffic = self.traffic.borrow_mut();
                traffic.packets_received += 1;
                traffic.bytes_received += body.len() as u64;
                self.endpoint.receive(now, link.peer, body).map_err(frame::invalid)
            }
            Kind::Hello => {
                link.owe_answer(now);
                let hello = frame::decode_hello(body)?;
                if hello.peer() != link.peer {
                    return Err(frame::invalid("it changed its name"));
                }
                self.endpoint.on_hello(hello).map_err(frame::invalid)
            }
            Kind::Heard => Ok(()),
            Kind::Goodbye => {
                self.stop_using(link);
                retire(link);
                Ok(())
            }
        }
    }

    /// Returns whether packets were being sent on this link.
    fn stop_using(&self, link: &Rc<Link>) -> bool {
        let mut routes = self.routes.borrow_mut();
        let route = routes.entry(link.peer.node).or_default();
        if route.link.take_if(|used| Rc::ptr_eq(used, link)).is_none() {
            return false;
        }
        if link.opened.elapsed() < YOUNG {
            route.back_off_further();
        } else {
            route.back_off = Duration::ZERO;
        }
        true
    }
}

impl Route {
    fn back_off_further(&mut self) {
        self.back_off = (2 * self.back_off).clamp(FIRST_BACK_OFF, LAST_BACK_OFF);
    }
}

/// Ends a link that is no longer sent on, once what is on its way in either direction has arrived.
fn retire(link: &Rc<Link>) {
    if link.has_said_goodbye() {
        return;
    }
    link.send(Instant::now(), Kind::Goodbye, &[]);
    let link = Rc::downgrade(link);
    spawn_local(async move {
        sleep(GOODBYE_TIMEOUT).await;
        link.upgrade().inspect(|link| link.close(io::ErrorKind::TimedOut.into()));
    });
}
