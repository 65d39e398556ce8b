//! What a node has one of, however many shards it runs.

mod ancestry;
mod background;
mod capacity;
mod directory;
pub mod disk;
mod guards;
mod handle;
mod memory;
mod raise;
mod replay;
mod setup;

use std::convert::Infallible;
use std::rc::Rc;
use std::time::{Duration, Instant};

use anyhow::Result;
use shardline_replication::{LogWrite, Packet, Profile, WriteNumber};
use shardline_sql::SqlEngine;
use shardline_transaction::Node;
use tokio::net::TcpListener;
use tokio::task::spawn_local;
use tracing::{info, warn};

pub use directory::Directory;
pub use handle::Handle;
pub use setup::Setup;

use super::shard::{Clock, Host, Shard, Usage};
use crate::peers::Peers;
use crate::tuning::affinity::{self, Affinity};
use crate::{http, ports};
use disk::Disk;
use memory::MemoryWatch;

/// The parts of a running process, and the shard whose thread they never leave.
pub struct Server {
    pub shard: Rc<Shard>,
    pub peers: Rc<Peers>,
    pub disk: Disk,
    pub memory: MemoryWatch,
}

/// Replays the log into a shard on this thread, and runs the process's tasks beside it.
pub async fn serve(setup: Setup) -> Result<Infallible> {
    let Setup { args, sockets, credentials, directory, config } = setup;
    let profile = &config.profile;
    let (began, clock) = (Instant::now(), Clock::start());
    let engine = SqlEngine::new();
    let start = |replay| {
        Node::new(config.clone(), replay, Rc::new(engine.clone()), clock.time(Instant::now()))
    };
    let (node, log) =
        disk::recover(&directory.log(), args.log_route(), &config, args.nodes_on_disk, start)?;
    info!(bytes = log.bytes(), seconds = began.elapsed().as_secs_f32(), "replayed the log");

    ancestry::check(&node, args.certs.as_deref())?;
    if !node.is_copy() {
        directory.record_place(&profile.peer_address)?;
    }

    // Only now, because a refused connection tells peers and clients more than a silent one.
    let peer_listener = TcpListener::from_std(ports::listen(sockets.peer)?)?;
    let sql_listener = TcpListener::from_std(ports::listen(sockets.sql)?)?;
    let http_listener = ports::listen(sockets.http)?;

    let options = shardline_postgres::Options {
        tls: credentials.as_ref().map(|credentials| credentials.public.clone()),
        insecure: args.insecure,
        max_connections: args.max_connections,
    };
    let memory = MemoryWatch::new(args.memory_limit.map(|limit| limit.as_u64()));
    let shard = Rc::new(Shard::new(node, engine, clock, options, memory.budget()));
    let cpus = Affinity::choose(&args.dir, args.nodes_on_disk);
    let server = Rc::new(Server {
        peers: Peers::start(shard.driver.clone(), peer_listener, credentials.clone()),
        disk: Disk::start(log, args.nodes_on_disk, cpus.disk, shard.driver.waker())?,
        memory,
        shard: shard.clone(),
    });
    affinity::pin_to(cpus.node);
    args.join.into_iter().for_each(|address| server.peers.join(address));
    let feed_bytes = args.max_feed_bytes.map_or(server.memory.limit / 8, |it| it.as_u64());
    shard.node().set_event_limit(feed_bytes as usize);
    background::start(&shard);
    spawn_local(guards::stamp_while_unwitnessed(server.clone()));
    spawn_local(accept_clients(sql_listener, shard.clone()));
    http::start(http_listener, Handle::start(server.clone()), credentials, args.certs.as_deref())?;

    announce(profile, shard.node(), args.insecure);
    let guard = spawn_local(guards::guard_identity(server.clone(), directory));
    // As a task, so that it queues behind the input and does not run ahead of it.
    let turns = async move { shard.driver.run(&*server, args.nodes_on_disk > 1).await };
    tokio::select! {
        ended = spawn_local(turns) => Ok(ended?),
        ended = guard => ended?,
    }
}

fn announce(profile: &Profile, node: &Node, is_insecure: bool) {
    info!(
        name = profile.name, machine = profile.machine, zone = profile.zone, sql = profile.sql_address,
        peer = profile.peer_address, http = profile.http_address,
        incarnation = %node.hello().incarnation, version = env!("CARGO_PKG_VERSION"),
        "listening"
    );
    if is_insecure {
        warn!("--insecure: whoever can connect to this node has full control of the cluster");
    }
    if node.hello().cluster.is_none() {
        info!("in no cluster yet; waiting to join one, or for `shardline cluster init`");
    } else if let awaited @ [_, ..] = &node.awaited_seeds()[..] {
        warn!(
            ?awaited,
            "the data directory may be an old copy: --join names nodes that it does not list. Waiting \
             for those nodes; if they are gone for good, remove them from --join"
        );
    }
}

async fn accept_clients(listener: TcpListener, shard: Rc<Shard>) {
    /// A pool that opens all its connections at once is slow to log them in.
    const LOGIN_GRACE: Duration = Duration::from_secs(3);
    let mut strangers = ports::Strangers::new(ports::BACKLOG, LOGIN_GRACE);
    let mut lobby = ports::Lobby::default();
    loop {
        let (stream, from) = lobby.next(&listener, &mut strangers).await;
        let closed = strangers.admit(from).await;
        shard.serve_client(stream, closed);
    }
}

impl Host for Server {
    fn synced(&self) -> WriteNumber {
        self.disk.synced()
    }

    fn write(&self, writes: Vec<LogWrite>) {
        self.disk.write(writes);
    }

    fn send(&self, now: Instant, packet: Packet) {
        self.peers.send(now, packet);
    }

    fn maintain(&self, now: Instant, synced: WriteNumber) {
        self.peers.maintain(now);
        let node = self.shard.node();
        self.memory.check(synced, |with_rows| Usage::of(node, with_rows)).grant_to(node);
    }
}
