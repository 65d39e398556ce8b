//! `shardline node`: one process, whose one busy thread owns the rows and all the SQL and peer
//! sockets. The disk and HTTP have a thread each, and reach that one only through queues.
//!
//! There is no orderly shutdown. A node must survive a power cut anyway, so every stop is one, and
//! recovery is tested each time that it starts.

mod ancestry;
mod args;
mod cpu_steal;
mod directory;
mod disk;
mod driver;
mod memory;
mod panics;
mod raise;
mod replay;
mod starvation;

use std::convert::Infallible;
use std::io::IsTerminal;
use std::process::ExitCode;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;
use std::time::Instant;

use anyhow::{Result, bail};
use shardline_postgres::Frontend;
use shardline_replication::timeouts::{HEARTBEAT, REFRESH, TICK};
use shardline_replication::{Config, Incarnation, Profile};
use shardline_sql::SqlEngine;
use shardline_transaction::{Client, Node};
use tokio::net::TcpListener;
use tokio::runtime::LocalRuntime;
use tokio::sync::{mpsc, oneshot};
use tokio::task::spawn_local;
use tracing::{error, info, warn};

pub use args::Args;
pub use directory::Directory;

use crate::certs::NodeCredentials;
use crate::peers::Peers;
use crate::tuning::affinity::{self, Affinity};
use crate::tuning::huge_pages;
use crate::{http, ports};
use args::LogFormat;
use disk::Disk;
use driver::{Clock, Driver};
use memory::MemoryWatch;
use starvation::StarvationWatch;

/// SQL is parsed, planned and run by recursion. Only the pages that it reaches take memory.
const STACK_BYTES: usize = 512 << 20;

pub fn run(args: Args) -> ExitCode {
    huge_pages::start_small();
    let log = tracing_subscriber::fmt()
        .with_max_level(args.log_level)
        .with_writer(std::io::stderr)
        .with_ansi(std::io::stderr().is_terminal())
        .log_internal_errors(false)
        .with_target(false);
    match args.log_format {
        LogFormat::Text => log.init(),
        LogFormat::Json => log.json().flatten_event(true).init(),
    }
    panics::install_hook();

    let thread = std::thread::Builder::new().name("node".into()).stack_size(STACK_BYTES);
    let ended = thread.spawn(move || LocalRuntime::new()?.block_on(serve(args)));
    let Err(error) =
        ended.map_err(Into::into).and_then(|node| node.join().expect("a panic aborts"));
    error!("{error:#}");
    if disk::is_disk_failure(&error) { disk::DISK_FAILED.into() } else { ExitCode::FAILURE }
}

/// The parts of a running node. They never leave its thread.
pub struct Server {
    pub driver: Rc<Driver>,
    pub peers: Rc<Peers>,
    pub frontend: Rc<Frontend>,
    pub engine: SqlEngine,
    pub disk: Disk,
    pub memory: MemoryWatch,
}

async fn serve(args: Args) -> Result<Infallible> {
    if args.detach {
        rustix::process::setsid()?;
    }
    crate::tuning::allocator::reuse_on_this_thread();
    let sockets = args.sockets()?;
    let credentials = args.certs.as_deref().map(NodeCredentials::load).transpose()?.map(Arc::new);
    let directory = Directory::claim(&args.dir)?;
    let profile = args.profile(args.name.clone().or_else(|| directory.name()), &sockets);
    directory.note_copied_files()?;
    directory.set_name(&profile.name)?;

    let mut config = Config::new(profile.clone(), Incarnation(getrandom::u64()?));
    config.disk_queue = disk::longest_queue(args.nodes_on_disk);
    config.cpu_queue = affinity::longest_queue(args.nodes_on_disk);
    config.seeds =
        args.join.iter().filter(|&seed| *seed != profile.peer_address).cloned().collect();
    config.is_copy = directory.is_copy(&profile.peer_address);
    config.is_put_back = directory.is_put_back(&profile.peer_address);
    if let Some(bytes) = args.checkpoint_bytes {
        config.checkpoint_bytes = bytes.as_u64();
    }
    config.share_threshold = args.share_threshold.unwrap_or(config.share_threshold);
    config.split_bytes = (!args.no_splits).then(|| args.split_size.as_u64() as usize);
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
    let driver = Rc::new(Driver::new(node, clock));
    panics::watch(driver.clone());
    let cpus = Affinity::choose(&args.dir, args.nodes_on_disk);
    let server = Rc::new(Server {
        peers: Peers::start(driver.clone(), peer_listener, credentials.clone()),
        frontend: Rc::new(Frontend::new(driver.node.client(), engine.clone(), options)),
        engine,
        disk: Disk::start(log, args.nodes_on_disk, cpus.disk, driver.waker())?,
        memory: MemoryWatch::new(args.memory_limit.map(|limit| limit.as_u64())),
        driver,
    });
    affinity::pin_to(cpus.node);
    args.join.into_iter().for_each(|address| server.peers.join(address));
    let feed_bytes = args.max_feed_bytes.map_or(server.memory.limit / 8, |it| it.as_u64());
    server.driver.node.set_event_limit(feed_bytes as usize);
    spawn_local(keep_running(server.clone(), shardline_sql::sweep_for_ever));
    spawn_local(keep_running(server.clone(), shardline_sql::compare_clocks_for_ever));
    spawn_local(keep_running(server.clone(), shardline_sql::retain_for_ever));
    spawn_local(keep_running(server.clone(), shardline_sql::watch_delays_for_ever));
    spawn_local(keep_running(server.clone(), shardline_sql::drop_abandoned_indexes_for_ever));
    spawn_local(raise::see_through(server.clone()));
    spawn_local(stamp_while_unwitnessed(server.clone()));
    spawn_local(accept_clients(sql_listener, server.frontend.clone()));
    http::start(http_listener, Handle::start(server.clone()), credentials, args.certs.as_deref())?;

    info!(
        name = profile.name, machine = profile.machine, sql = profile.sql_address,
        peer = profile.peer_address, http = profile.http_address,
        incarnation = %server.driver.node.hello().incarnation, version = env!("CARGO_PKG_VERSION"),
        "listening"
    );
    if args.insecure {
        warn!("--insecure: whoever can connect to this node has full control of the cluster");
    }
    if server.driver.node.hello().cluster.is_none() {
        info!("in no cluster yet; waiting to join one, or for `shardline cluster init`");
    } else if let awaited @ [_, ..] = &server.driver.node.awaited_seeds()[..] {
        warn!(
            ?awaited,
            "the data directory may be an old copy: --join names nodes that it does not list. Waiting \
             for those nodes; if they are gone for good, remove them from --join"
        );
    }
    let starvation = StarvationWatch::new(args.nodes_on_disk > 1);
    let guard = spawn_local(guard_identity(server.clone(), directory));
    // As a task, so that it queues behind the input and does not run ahead of it.
    let turns = async move {
        server.driver.run(&server.peers, &server.disk, &server.memory, starvation).await
    };
    tokio::select! {
        ended = spawn_local(turns) => Ok(ended?),
        ended = guard => ended?,
    }
}

/// Ends with an error if another process, or another disk, turns out to be the real node.
async fn guard_identity(server: Rc<Server>, directory: Directory) -> Result<Infallible> {
    let node = &server.driver.node;
    let Profile { name, peer_address, .. } = node.hello().profile;
    let (mut is_copy, mut settled_in) = (node.is_copy(), None);
    if is_copy {
        warn!(
            "the data directory is a copy. Waiting for a member with an original, or else for \
             every member, to go on as a new cluster"
        );
    }
    if node.is_put_back() {
        warn!(
            "copied files may be old, so for now they count as a lost disk. If they are known to be \
             current, delete the file `place` and start the node again"
        );
    }
    loop {
        if node.is_from_another_history() && node.is_left_behind() {
            bail!(
                "another node has gone on without this one's data, after `cluster forget \
                 --accept-data-loss`. This directory keeps its rows. If that order was a rehearsal, stop \
                 the node that has the rehearsal's disk, and start this one again. Only if it was \
                 meant for this cluster, empty this directory to join again"
            );
        }
        raise::check_cluster_is_stopped(node)?;
        if node.is_from_another_history() {
            bail!(
                "the data directory is from a copy of the cluster that has run by itself: the other \
                 members have another history. If theirs is the real one, empty it to join again"
            );
        }
        if let Some(rival) = node.rival() {
            let address = &rival.profile.peer_address;
            if server.peers.has_rival_at(&node.hello(), address).await && node.rival().is_some() {
                bail!(
                    "{name} is already running at {address}. This process has been replaced, or \
                     its data directory is a copy, so it stops"
                );
            }
            node.outlast(rival);
            server.driver.wake();
        }
        // Not before a new cluster id is on the disk, nor while a restart would hide an old log.
        if is_copy
            && !node.is_copy()
            && !node.is_put_back()
            && server.disk.synced() >= *settled_in.get_or_insert_with(|| node.log_horizon())
        {
            directory.record_place(&peer_address)?;
            node.on_place_recorded();
            is_copy = false;
        }
        tokio::time::sleep(if is_copy { TICK } else { HEARTBEAT }).await;
    }
}

/// While no third machine notes how far the logs have got, only their own stamps can show that
/// older files have been written over them.
async fn stamp_while_unwitnessed(server: Rc<Server>) {
    let mut stamped = server.disk.synced();
    loop {
        tokio::time::sleep(REFRESH).await;
        if server.disk.synced() > stamped && server.driver.node.lacks_witness() {
            stamped = server.disk.synced();
            server.disk.stamp_anew();
        }
    }
}

/// Gives `None` if the work panics.
pub async fn on_fiber<F: Future + 'static>(client: &Client, work: F) -> Option<F::Output> {
    let pause = async |rest| {
        client.rest(rest).await;
        None
    };
    shardline_fiber::run(Box::pin(work), pause).await.ok()
}

/// Runs background work on a fiber, and again if it panics.
async fn keep_running<F: Future + 'static>(server: Rc<Server>, work: fn(SqlEngine, Client) -> F) {
    let client = server.driver.node.client();
    loop {
        on_fiber(&client, work(server.engine.clone(), client.clone())).await;
        warn!("the sweep for expired rows has failed, and starts again");
    }
}

async fn accept_clients(listener: TcpListener, frontend: Rc<Frontend>) {
    /// A pool that opens all its connections at once is slow to log them in.
    const LOGIN_GRACE: Duration = Duration::from_secs(3);
    let mut strangers = ports::Strangers::new(ports::BACKLOG, LOGIN_GRACE);
    let mut lobby = ports::Lobby::default();
    loop {
        let (stream, from) = lobby.next(&listener, &mut strangers).await;
        let closed = strangers.admit(from).await;
        spawn_local(shardline_postgres::serve(stream, frontend.clone(), closed));
    }
}

type Query = Box<dyn FnOnce(&Server) + Send>;

/// How other threads reach the node's.
#[derive(Clone)]
pub struct Handle(mpsc::Sender<Query>);

impl Handle {
    fn start(server: Rc<Server>) -> Handle {
        let (sender, mut queries) = mpsc::channel::<Query>(64);
        spawn_local(async move {
            while let Some(query) = queries.recv().await {
                query(&server);
                server.driver.wake();
                tokio::task::yield_now().await;
            }
        });
        Handle(sender)
    }

    /// Runs `question` on the node's thread, where payments wait for it: it should only copy.
    pub async fn ask<T: Send + 'static>(
        &self,
        question: impl FnOnce(&Server) -> T + Send + 'static,
    ) -> T {
        let (reply, answer) = oneshot::channel();
        let query = Box::new(move |server: &Server| drop(reply.send(question(server))));
        self.0.send(query).await.expect("the node's thread ends only with the process");
        answer.await.expect("every query is run")
    }
}
