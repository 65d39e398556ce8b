//! Carries packets between nodes, over TCP connections that are dialled on demand.
//!
//! A node sends to each peer on one link, and reads from any that is open. Both ends prefer the
//! same link, so that TCP's acknowledgements ride on the replies. A link that is given up on
//! purpose ends with a goodbye and loses nothing; only one that fails is reported as broken.
//!
//! A cut network sends no error, and after it heals TCP may sleep for as long as the cut lasted. So
//! a link that stays silent is replaced by whichever fresh connection gets through first. It is kept
//! until then, since its peer may only be slow. A paused one needs it, to see that it has not been put back.
//!
//! [`Peers`] opens and closes links, on the first shard's thread. Each shard uses them through a [`Port`].

pub mod echo;
mod frame;
mod handshake;
mod join;
mod link;
mod names;
mod network;
mod pacing;
mod rivals;
#[cfg(test)]
mod tests;
mod wire;

use std::cell::Cell;
use std::future::poll_fn;
use std::io;
use std::mem::take;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use shardline_replication::{ClusterId, Hello, Malformed, NodeId, Packet, Peer, Profile, Refusal};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::net::TcpListener;
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};
use tokio::task::spawn_local;
use tokio::time::sleep;
use tracing::{debug, info, warn};

use crate::ports::{self, Callers};
use frame::Kind;
use handshake::{Opened, Tls};
use link::{Link, Step};
pub use network::{Network, Port};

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

/// Where a thread puts the packets that it reads.
pub trait Receiver {
    fn receive(&self, now: Instant, from: Peer, packet: &[u8]) -> Result<(), Malformed>;
    /// Passes on what it has received. It is called before another thread may read the same link,
    /// whose later packets would otherwise overtake these.
    fn deliver(&self) {}
}

/// The node that the packets are from and for.
pub trait Endpoint: Receiver {
    fn hello(&self) -> Hello;
    fn on_hello(&self, hello: Hello) -> Result<(), Refusal>;
    fn identify_seed(&self, address: &str, profile: &Profile);
    fn awaits_seeds(&self) -> bool;
    fn address_of(&self, node: NodeId) -> Option<String>;
    /// A packet that tells a process who is listed under its name.
    fn listing_for(&self, node: NodeId) -> Option<Packet>;
    /// For logs.
    fn name_of(&self, node: NodeId) -> String;
    fn link_broken(&self, node: NodeId);
    /// The node's machine says that nothing listens at its address.
    fn on_vacant_address(&self, _node: NodeId) {}
    /// A link of this age has delivered all that the node sent on it.
    fn on_goodbye(&self, _node: NodeId, _age: Duration) {}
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
    pub writes_held: u64,
}

pub struct Peers {
    endpoint: Rc<dyn Endpoint>,
    id: NodeId,
    tls: Tls,
    pub network: Arc<Network>,
    /// The cluster that this node last named to all its peers.
    announced: Cell<Option<ClusterId>>,
}

/// The way to one peer.
#[derive(Default)]
struct Route {
    link: Option<Arc<Link>>,
    /// Frames that wait for a link.
    waiting: Vec<u8>,
    dialling: bool,
    back_off: Duration,
}

impl Peers {
    pub fn start(
        endpoint: Rc<dyn Endpoint>,
        listener: TcpListener,
        tls: Tls,
    ) -> io::Result<Rc<Peers>> {
        let (hello, (to_dial, wanted)) = (endpoint.hello(), unbounded_channel());
        let network = Arc::new(Network::new(to_dial)?);
        // SAFETY: the network owns its descriptor for life, and the `AsyncFd` keeps it alive.
        #[expect(unsafe_code, reason = "tokio has no safe way to watch an epoll set")]
        let input =
            unsafe { AsyncFd::register_with_interest(network.clone(), Interest::READABLE) }?;
        let (id, announced) = (hello.profile.id(), Cell::new(hello.cluster));
        let peers = Rc::new(Peers { endpoint, id, tls, network, announced });
        spawn_local(peers.clone().accept(listener));
        spawn_local(peers.clone().dial_on_demand(wanted));
        spawn_local(peers.clone().read_when_woken(input));
        Ok(peers)
    }

    /// Keeps the links healthy, and tells peers when this node has come to belong to a cluster.
    pub fn maintain(self: &Rc<Self>, now: Instant) {
        let hello = self.endpoint.hello();
        let changed = (self.announced.replace(hello.cluster) != hello.cluster)
            .then(|| frame::encode_hello(&hello));
        let mut routes = self.network.routes.lock();
        routes
            .retain(|_, route| route.link.is_some() || route.dialling || !route.back_off.is_zero());
        let idle_after = if routes.len() > MANY_LINKS { IDLE_AMONG_MANY } else { IDLE_AFTER };
        let (mut idle, mut used) = (Vec::new(), Vec::new());
        for (&node, route) in routes.iter_mut() {
            idle.extend(route.link.take_if(|link| link.idle_for(now) > idle_after));
            used.extend(route.link.clone());
            if route.link.as_ref().is_some_and(|link| link.is_silent(now)) {
                self.network.start_dialling(node, route);
            }
        }
        // Other shards need the routes, and the rest makes system calls.
        drop(routes);
        self.network.pacing.maintain(used.len(), now);
        idle.iter().for_each(retire);
        for link in used {
            if let Some(hello) = &changed {
                link.send(now, Kind::Hello, hello);
            }
            link.maintain(now);
            if let Some((sent, resent)) = link.new_segments(now) {
                self.endpoint.on_segments(link.peer.node, sent, resent);
            }
        }
    }

    pub fn traffic(&self) -> Traffic {
        let links =
            self.network.routes.lock().values().filter(|route| route.link.is_some()).count();
        Traffic { links: links as u64, ..*self.network.traffic.lock() }
    }

    fn working_link(&self, node: NodeId) -> Option<Arc<Link>> {
        let link = self.network.routes.lock().get(&node)?.link.clone();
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

    async fn dial_on_demand(self: Rc<Self>, mut wanted: UnboundedReceiver<(NodeId, Duration)>) {
        while let Some((node, back_off)) = wanted.recv().await {
            let peers = self.clone();
            spawn_local(async move {
                if !back_off.is_zero() {
                    sleep(back_off).await;
                }
                let outcome = peers.dial(node).await;
                peers.network.routes.lock().entry(node).or_default().dialling = false;
                if let Err(error) = outcome {
                    peers.dial_failed(node, error);
                }
            });
        }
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
        let mut routes = self.network.routes.lock();
        let route = routes.entry(node).or_default();
        route.waiting = Vec::new();
        let is_news = route.back_off < 2 * FIRST_BACK_OFF;
        let is_silent = error.kind() == io::ErrorKind::TimedOut;
        let link = route.link.clone();
        if is_silent {
            route.back_off = 2 * FIRST_BACK_OFF;
        } else if link.is_none() {
            route.back_off_further();
        }
        drop(routes);
        if is_news {
            let address = self.endpoint.address_of(node);
            warn!(peer = self.endpoint.name_of(node), address, %error, "could not reach a peer");
        }
        if error.kind() == io::ErrorKind::ConnectionRefused {
            self.endpoint.on_vacant_address(node);
        }
        match link {
            // Silence is no proof of anything, and the node has its own pings for it.
            _ if is_silent => {}
            Some(link) => link.close(error),
            None => self.endpoint.link_broken(node),
        }
    }

    /// Makes a link of a connection, if the node accepts its hello.
    fn adopt(self: &Rc<Self>, Opened { wire, hello, dialled }: Opened) -> io::Result<()> {
        let peer = hello.peer();
        if peer.node == self.id {
            return Err(frame::invalid("it has the same name as this node"));
        }
        self.endpoint.on_hello(hello.clone()).map_err(frame::invalid)?;

        let mut routes = self.network.routes.lock();
        let route = routes.entry(peer.node).or_default();
        let mut outbox =
            if dialled { handshake::opening(&self.endpoint.hello()) } else { Vec::new() };
        outbox.append(&mut take(&mut route.waiting));
        let link = Arc::new(Link::new(wire, &hello, dialled, outbox, self.network.pacing.clone()));
        spawn_local(self.clone().carry(link.clone()));

        // A peer that dials again has given up on the old link. But if both ends dialled at once,
        // both keep what the lower one dialled.
        let keeps_old = route.link.as_ref().is_some_and(|old| {
            let crossed = old.peer == peer && old.dialled != dialled;
            crossed && link.opened - old.opened < YOUNG && old.dialled == (self.id < peer.node)
        });
        let spare = if keeps_old { Some(link) } else { route.link.replace(link) };
        drop(routes);
        spare.inspect(retire).filter(|spare| spare.peer != peer).inspect(|spare| spare.ignore());
        Ok(())
    }

    // ---- Open links ----

    /// Reads what no shard was awake to read.
    async fn read_when_woken(self: Rc<Self>, input: AsyncFd<Arc<Network>>) {
        let mut port = self.network.port();
        while let Ok(mut readiness) = input.readable().await {
            let has_more = port.poll(&*self.endpoint);
            port.report();
            if has_more { tokio::task::yield_now().await } else { readiness.clear_ready() }
        }
    }

    /// A link's task, from its hello to its end.
    async fn carry(self: Rc<Self>, link: Arc<Link>) {
        let ended = self.attend(&link).await;
        self.network.unwatch(&link);
        if let Err(error) = ended
            && self.stop_using(&link)
        {
            info!(peer = self.endpoint.name_of(link.peer.node), %error, "lost the connection to a peer");
            self.network.traffic.lock().links_broken += 1;
            self.endpoint.link_broken(link.peer.node);
        }
    }

    async fn attend(&self, link: &Arc<Link>) -> io::Result<()> {
        self.network.watch(link)?;
        link.flush(Instant::now());
        let mut heard_goodbye = false;
        loop {
            match poll_fn(|cx| link.poll_step(cx, heard_goodbye)).await {
                Step::Handle(Kind::Packet, body) => {
                    let received = self.endpoint.receive(Instant::now(), link.peer, &body);
                    self.endpoint.deliver();
                    received.map_err(frame::invalid)?;
                }
                Step::Handle(Kind::Hello, body) => {
                    let hello = frame::decode_hello(&body)?;
                    if hello.peer() != link.peer {
                        return Err(frame::invalid("it changed its name"));
                    }
                    self.endpoint.on_hello(hello).map_err(frame::invalid)?;
                }
                Step::Handle(Kind::Heard | Kind::Stamp, _) => {}
                Step::Handle(Kind::Goodbye, _) => {
                    heard_goodbye = true;
                    self.endpoint.on_goodbye(link.peer.node, link.opened.elapsed());
                    self.stop_using(link);
                    retire(link);
                }
                Step::End(outcome) => return outcome,
            }
        }
    }

    /// Returns whether packets were being sent on this link.
    fn stop_using(&self, link: &Arc<Link>) -> bool {
        let mut routes = self.network.routes.lock();
        let route = routes.entry(link.peer.node).or_default();
        if route.link.take_if(|used| Arc::ptr_eq(used, link)).is_none() {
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
fn retire(link: &Arc<Link>) {
    if link.has_said_goodbye() {
        return;
    }
    link.send(Instant::now(), Kind::Goodbye, &[]);
    let link = Arc::downgrade(link);
    spawn_local(async move {
        sleep(GOODBYE_TIMEOUT).await;
        link.upgrade().inspect(|link| link.close(io::ErrorKind::TimedOut.into()));
    });
}
