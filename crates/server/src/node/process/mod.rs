//! What a node has one of, however many shards it runs.

mod ancestry;
mod archiving;
mod background;
mod capacity;
mod clients;
mod cold_files;
mod control_groups;
pub mod cores;
mod deposition;
mod directory;
pub mod disk;
mod disk_space;
mod encryption;
mod first_peer;
mod full_disk;
mod guards;
mod handle;
mod host;
mod memory;
pub mod proxies;
mod raise;
mod renewal;
mod replay;
mod replay_watch;
pub mod restoring;
mod row_files;
mod set_aside;
mod setup;
pub mod standby;
mod unwitnessed;

use std::cell::{Cell, OnceCell};
use std::convert::Infallible;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::mpsc::Sender;
use std::task::Waker;
use std::time::Instant;

use anyhow::{Context, Error, Result};
use shardline_replication::{Profile, Replay, ShardId, WriteNumber};
use shardline_transaction::{Node, ShardSeed};
use tokio::net::TcpListener;
use tokio::task::spawn_local;
use tracing::field::display;
use tracing::{info, warn};

pub use cold_files::StoredFiles;
pub use directory::Directory;
pub use handle::Handle;
pub use memory::default_limit;
pub use replay_watch::ReplayProgress;
pub use setup::Setup;

use super::shard::{self, Clock, Fittings, Inboxes, Remote, Shard};
use crate::peers::Peers;
use crate::peers::echo::ReplayResponder;
use crate::tuning::affinity::Affinity;
use crate::{http, ports};
use deposition::Deposition;
use disk::Disk;
use disk_space::DiskWatch;
use encryption::{Log, Storage};
use host::Common;
use memory::{MemoryWatch, Readings};
use replay_watch::ReplayWatch;
use restoring::{Restorer, Site};

/// The parts of a running process, and its first shard, whose thread they never leave.
pub struct Server {
    pub shard: Rc<Shard>,
    pub peers: Rc<Peers>,
    pub common: Arc<Common>,
    pub memory: MemoryWatch,
    pub archive: Arc<shardline_archive::Monitor>,
    pub deposition: Arc<Deposition>,
    pub restorer: Arc<Restorer>,
    pub disk_space: DiskWatch,
    /// The command whose order to restart it last took.
    pub restarted_by: Cell<Option<u64>>,
    pub credentials: Option<crate::certs::Credentials>,
}

impl Server {
    /// Whether adding data is refused for the disk's sake.
    pub fn is_disk_nearly_full(&self) -> bool {
        self.disk_space.is_short() || self.common.disk.was_lately_full()
    }

    /// The write that holds the last of what has been logged for the node as a whole.
    pub fn log_horizon(&self) -> WriteNumber {
        self.shard.node().submit_write();
        self.common.disk.wake();
        self.shard.node().log_horizon()
    }
}

/// Replays the log into the shards, and runs the first on this thread, beside the process's tasks.
pub async fn serve(setup: Setup, failures: Sender<Error>) -> Result<Infallible> {
    let Setup {
        args,
        sockets,
        credentials,
        login_rules,
        directory,
        storage,
        config,
        memory_limit,
        cores,
    } = setup;
    let profile = &config.profile;
    let (began, clock) = (Instant::now(), Clock::start());
    let (is_new, promoted_files) = (Cell::new(false), OnceCell::new());
    let start = |replay| {
        let mut config = config.clone();
        promoted_files.get().inspect(|files| config.files.clone_from(files));
        if config.is_copy || config.is_put_back || set_aside::BY_THIS_START.get().is_some() {
            cold_files::check_all(&mut config.files);
        }
        if is_new.get() {
            (config.is_copy, config.is_put_back) = (false, false);
            config.seeds.clear();
        }
        ShardSeed::all(config, replay, cores, clock.time(Instant::now()))
    };
    let restorer = Arc::new(Restorer::new(Site {
        node: profile.id(),
        directory: args.dir.clone(),
        storage: storage.clone(),
        memory_limit,
        threads: cores.get().into(),
        certs: args.certs.clone(),
        rule_files: args.rule_files(),
    }));
    let watch = ReplayWatch::start(&directory.log(), sockets.http, credentials.clone())?;
    // If the port cannot be used, that is reported below.
    let responder = ReplayResponder::start(profile.id(), sockets.peer).ok();
    let (progress, mut watch) = (watch.progress.clone(), Some((watch, responder)));
    let finish = |(replay, log): (Replay, Log)| {
        // A standby has a port of its own.
        watch.take_if(|_| replay.is_draft());
        let (seconds, key) = (began.elapsed().as_secs_f32(), storage.key().map(display));
        info!(bytes = log.files.bytes(), seconds, key, "replayed the log");
        let is_standby = replay.is_draft();
        let finished = standby::await_promotion(
            (replay, log),
            &config,
            &restorer,
            (sockets.http, &credentials),
            &is_new,
        )?;
        if is_standby {
            _ = promoted_files.set(cold_files::take_inventory(&directory.log())?);
        }
        Ok(finished)
    };
    let sharers = args.nodes_on_disk;
    let (mut others, log) = disk::recover(
        &directory.log(),
        &storage,
        &config,
        (sharers, memory_limit, &progress),
        finish,
        start,
    )?;

    let first = others.remove(0);
    let (queue, count) = (first.log_queue(), usize::from(cores.get()));
    let all = Vec::from_iter((0..count).map(|_| Arc::default()));
    let inboxes = Arc::new(Inboxes { dealer: first.dealer(), all });
    let wakers = inboxes.all.iter().cloned().map(Waker::from).collect();
    let deposition = Arc::<Deposition>::default();
    let judge = deposition.clone();
    let options = shardline_postgres::Options {
        tls: credentials.clone().map(|it| Arc::new(move || it.current().public.clone()) as _),
        insecure: args.insecure,
        login_rules,
        max_connections: args.max_connections,
        max_queue_wait: args.max_queue_wait.into(),
        roster: Arc::default(),
        late_writers: Arc::default(),
        has_feed_threads: true,
        standing: Arc::new(move |setting| judge.standing(setting)),
    };
    let memory = MemoryWatch::new(memory_limit, count);
    let fittings = Fittings {
        clock,
        inboxes,
        options,
        budget: memory.budget(args.max_feed_bytes.map(|it| it.as_u64())),
    };
    let shard = Shard::new(first, fittings.clone());

    ancestry::check(shard.node(), args.certs.as_deref())?;
    if !shard.node().is_copy() {
        directory.record_place(&profile.peer_address)?;
    }

    drop(watch);
    // Only now, because a refused connection tells peers and clients more than a silent one.
    let peer_listener = TcpListener::from_std(ports::listen(sockets.peer)?)?;
    let sql_listener = TcpListener::from_std(ports::listen(sockets.sql)?)?;
    let http_listener = ports::listen(sockets.http)?;

    let peers = Peers::start(shard.driver.clone(), peer_listener, credentials.clone())?;
    args.join.into_iter().for_each(|address| peers.join(address));
    if let Err(error) = crate::peers::echo::start(shard.clone(), sockets.peer) {
        warn!(%error, "cannot use UDP on the peer port, so failovers will take 0.6 s");
    }
    let cpus = Affinity::choose(&args.dir, args.nodes_on_disk);
    let archive = Arc::<shardline_archive::Monitor>::default();
    let common = Arc::new(Common {
        disk: Disk::start(log, (directory.log(), storage), queue, cpus.disk, wakers)?,
        files: cold_files::FileWorkers::new(directory.log(), count, archive.clone())?,
        has_cold_rows: config.cold_rows.is_some(),
        network: peers.network.clone(),
        memory: Readings::new(count),
        starvation: vec![0.0; count].into(),
        shares_machine: args.nodes_on_disk > 1,
        cpus,
    });
    let (remote, jobs) = Remote::new();
    let mut remotes = vec![remote];
    for (seed, id) in others.into_iter().zip((1..).map(ShardId)) {
        let ((remote, jobs), common, fittings) = (Remote::new(), common.clone(), fittings.clone());
        remotes.push(remote);
        shard::spawn_thread(id, failures.clone(), || {
            host::run(common, Shard::new(seed, fittings), jobs, None)
        })
        .with_context(|| format!("could not start {cores} threads; give fewer --cores"))?;
    }

    archiving::start(remotes.clone(), archive.clone(), directory.archive_spool())?;
    deposition.clone().start(archiving::Remotes(remotes.clone()))?;
    standby::finish_deposing(args.dir.clone())?;
    let server = Rc::new(Server {
        shard: shard.clone(),
        peers,
        common: common.clone(),
        credentials: credentials.clone(),
        memory,
        archive,
        deposition,
        restorer,
        restarted_by: Cell::default(),
        disk_space: DiskWatch::new(&directory.log())?,
    });
    let handle = Handle::start(server.clone(), &remotes);
    http::start(http_listener, handle.clone(), credentials.clone())?;
    if let Some(credentials) = credentials {
        spawn_local(credentials.warn_of_expiry());
        spawn_local(crate::certs::follow_agreed_time(shard.engine.clone()));
    }
    spawn_local(first_peer::watch(server.clone(), args.dir));
    spawn_local(guards::stamp_while_unwitnessed(server.clone()));
    spawn_local(unwitnessed::keep_mark(server.clone(), handle, directory.log()));
    let damaged = shardline_wal::set_aside_logs(&directory.log())?;
    spawn_local(set_aside::free_when_needless(server.clone(), damaged));
    spawn_local(standby::leave_if_overruled(server.clone()));
    spawn_local(clients::accept(sql_listener, args.proxy_protocol, server.clone(), remotes));

    // The cluster's history begins with what this very process was promoted with.
    if is_new.get() {
        shard.node().vouch_for_disk();
    }
    announce(profile, shard.node(), count, args.insecure);
    let guard = spawn_local(guards::guard_identity(server.clone(), directory));
    tokio::select! {
        ended = host::run(common, shard, jobs, Some(server)) => ended,
        ended = guard => ended?,
    }
}

fn announce(profile: &Profile, node: &Node, cores: usize, is_insecure: bool) {
    info!(
        name = profile.name, machine = profile.machine, zone = profile.zone, sql = profile.sql_address,
        peer = profile.peer_address, http = profile.http_address, cores,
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
