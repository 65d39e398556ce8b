//! The sessions of one shard, and what others may ask about them.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::ops::Deref;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use rustc_hash::FxHashMap;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use shardline_transaction::replication::{NodeId, ShardId};
use shardline_transaction::{Catalog, Client, PartitionId, Task};
use shardline_value::Result;

use super::Backend;
use super::backend::{Activity, Export, now};
use super::lease::{Keeper, Lease};
use super::queue::Entry;
use super::roster::{Roster, Seat, may_be_on};
use crate::backup_room::Pool;
use crate::catalog::Oid;
use crate::settings::Settings;
use crate::system::Survey;
use crate::{Query, Script, Session, SqlEngine, StatementTotals, error, job};

const RESPONSE_TIMEOUT: Duration = Duration::from_secs(1);

pub struct Sessions {
    pub(super) client: Client,
    pub(super) engine: SqlEngine,
    /// Whether that task is running.
    pub(super) logs_lock_waits: Cell<bool>,
    spawn: Box<dyn Fn(Task<()>)>,
    backends: RefCell<FxHashMap<u32, Rc<Backend>>>,
    pub(crate) roster: Arc<Roster>,
    pub(super) keeper: Keeper,
    pub(super) lockouts: RefCell<super::lockout::Lockouts>,
    pub(super) stranded: super::cut_off::Stranded,
    pub(super) counts: RefCell<FxHashMap<Oid, Rc<super::DatabaseCounts>>>,
    pub(crate) last_survey: RefCell<Option<Rc<Survey>>>,
    /// Once it has been read. It is written only as a cluster begins.
    pub(super) timeline: std::cell::OnceCell<crate::Timeline>,
}

/// A connection's entry in the registry, until it is dropped.
pub struct Registration {
    backend: Rc<Backend>,
    _seat: Seat,
}

impl Registration {
    #[inline]
    pub fn share(&self) -> Rc<Backend> {
        self.backend.clone()
    }
}

#[derive(Deserialize, Serialize)]
pub(crate) enum Request {
    /// Answered by a list of [`Activity`]: of one session, or of all.
    List(Option<u32>),
    Signal {
        pid: u32,
        terminates: bool,
    },
    /// A client's cancel request that came to another node.
    Cancel {
        pid: u32,
        secret: u32,
    },
    /// Answered by a [`super::advisory::Holder`], if a session still claims this entry.
    Probe(Entry),
    /// The session's advisory lock may have been granted.
    Wake(u32),
    /// There are notifications to fetch. Answered by whether the lease is the shard's current one.
    Fetch(Lease),
    /// Answered by the snapshot that a session of this database has exported under this name.
    Snapshot {
        pid: u32,
        database: Oid,
        name: String,
    },
    /// As `List`, of the sessions that hold or await a lock. Since cluster version 2.
    ListLockers,
    /// Answered by the node's time of day. Since cluster version 3.
    Time,
    /// Answered by the transactions in which a session is at work. Since cluster version 3.
    Running(u32),
    /// Answered by how many shards the node has. Since cluster version 4.
    CountShards,
    /// Answered by so many of the shard's longest waits for rows.
    ///
    /// Since cluster version 4. These need no gate: an older node answers nothing, and so is left out.
    Waits(usize),
    /// Answered by the pids of those of these attempts that the shard runs. Since cluster version 4.
    Identify(BTreeSet<String>),
    /// As `List`, of these sessions. Since cluster version 4.
    Describe(BTreeSet<u32>),
    /// Since cluster version 4.
    PartitionSizes,
    /// Since cluster version 4.
    Statistics,
    /// Since cluster version 4.
    ResetStatistics,
    /// Answered by a [`crate::backup_room::Verdict`]. Since cluster version 5.
    Reserve(crate::backup_room::Reservation),
    /// One stage of the order with this id. Since cluster version 6.
    Checkpoint(u64, super::checkpoint::Stage),
    /// Since cluster version 6.
    DatabaseCounts,
    /// Since cluster version 6.
    SpaceSizes(Vec<shardline_store::Space>),
    /// As `Reserve`. Since cluster version 6.
    ReserveForSmaller(crate::backup_room::Reservation),
    /// Since cluster version 6.
    LiftLockout(Oid),
    /// Answered by the shard's part of each limited database. Since cluster version 6.
    MeasureDatabases(BTreeMap<Oid, Vec<shardline_store::Space>>),
    /// The sums of those, each with its limit. Since cluster version 6.
    DatabaseSizes(BTreeMap<Oid, (u64, u64)>),
    /// A wrong one that the primary has counted. Since cluster version 6.
    CountPassword(super::lockout::PasswordAttempt),
    /// Answered by the wrong passwords that still count. Since cluster version 6.
    PastFailures,
    /// Answered by the files with rows that the node's last `CHECKPOINT` has left. Since cluster version 7.
    KeptFiles,
    /// As `DatabaseSizes`, and gives each shard its share of the room. Since cluster version 7.
    DatabaseRound(crate::size_limit::Round),
    /// See [`crate::size_limit::SizeLimits::grant`]. Since cluster version 7.
    AskForSize {
        database: Oid,
        limit: u64,
        wanted: crate::size_limit::Uncounted,
    },
}

impl Sessions {
    /// `spawn` runs a task on the shard's thread.
    pub fn start(
        engine: &SqlEngine,
        client: Client,
        roster: Arc<Roster>,
        spawn: impl Fn(Task<()>) + 'static,
    ) -> Rc<Sessions> {
        let (spawn, backends, keeper) = (Box::new(spawn), RefCell::default(), Keeper::default());
        let sessions = Rc::new(Sessions {
            client,
            spawn,
            backends,
            roster,
            keeper,
            lockouts: RefCell::default(),
            stranded: Default::default(),
            counts: RefCell::default(),
            last_survey: RefCell::default(),
            timeline: Default::default(),
            engine: engine.clone(),
            logs_lock_waits: Cell::default(),
        });
        engine.serve_sessions(&sessions);
        sessions
    }

    /// The addresses are the client's and this node's.
    pub fn register(
        self: &Rc<Self>,
        seat: Seat,
        settings: &Settings,
        addresses: [SocketAddr; 2],
    ) -> Registration {
        let backend = Rc::new(Backend::new(self.clone(), seat.pid, settings, addresses));
        self.backends.borrow_mut().insert(seat.pid, backend.clone());
        backend.counts.sessions.update(|it| it + 1);
        backend.counts.open_sessions.update(|it| it + 1);
        Registration { backend, _seat: seat }
    }

    /// Drops a session's temporary objects, if it has any. None of its other settings may hinder that.
    pub fn discard_temporary(&self, own: &Settings) -> Option<shardline_transaction::Request> {
        let mut settings = Settings::default();
        settings.enter(own.database);
        settings.temporary = Some(own.temporary?);
        let mut script = Script::new(Session { settings: settings.into(), ..Session::default() });
        script.push(&Query::new("DISCARD TEMP", &[]));
        Some(self.client.submit(self.client.nearby(), script.encode()))
    }

    /// The same, in the background.
    pub fn discard_temporary_later(&self, own: &Settings) {
        if let Some(request) = self.discard_temporary(own) {
            self.spawn(async { drop(request.await) });
        }
    }

    pub(crate) async fn current_catalog(&self) -> Result<Rc<Catalog>> {
        let catalog = self.client.fresh_catalog().await;
        catalog.map_err(|_| error!(SERIALIZATION_FAILURE, "could not check the role's rights"))
    }

    pub(crate) fn client(&self) -> &Client {
        &self.client
    }

    pub fn count(&self) -> usize {
        self.backends.borrow().len()
    }

    /// Ends those that may stream changes, and wakes the others so that they see that the node is leaving.
    pub fn dismiss(&self) {
        for backend in self.all() {
            match backend.is_replication.get() {
                true => backend.terminate_for_administrator(),
                false => backend.wake(),
            }
        }
    }

    pub fn terminate_all(&self, why: &shardline_value::SqlError) {
        self.all().into_iter().for_each(|backend| backend.terminate(why.clone()));
    }

    /// Passes on a client's cancel request, which a load balancer may have sent to any node.
    pub async fn cancel(&self, pid: u32, secret: u32) {
        self.ask_all::<()>(self.nodes_for(Some(pid)), &Request::Cancel { pid, secret }).await;
    }

    pub(crate) fn find(&self, pid: u32) -> Option<Rc<Backend>> {
        self.backends.borrow().get(&pid).cloned()
    }

    pub(super) fn all(&self) -> Vec<Rc<Backend>> {
        self.backends.borrow().values().cloned().collect()
    }

    pub(super) fn spawn(&self, task: impl Future<Output = ()> + 'static) {
        (self.spawn)(Box::pin(task));
    }

    /// The nodes that may have a session, or any session.
    pub(super) fn nodes_for(&self, pid: Option<u32>) -> Vec<NodeId> {
        let mut nodes = self.client.nodes();
        nodes.extend(Some(self.client.node()).filter(|own| !nodes.contains(own)));
        nodes.retain(|&node| pid.is_none_or(|pid| may_be_on(pid, node)));
        nodes
    }

    /// One session or all, each with its node. Also counts the nodes that did not answer.
    pub(crate) async fn list(&self, pid: Option<u32>) -> (Vec<(NodeId, Activity)>, usize) {
        self.gather(self.nodes_for(pid), &Request::List(pid)).await
    }

    /// The same, but it may leave out the sessions that have no locks.
    pub(crate) async fn list_lockers(&self) -> (Vec<(NodeId, Activity)>, usize) {
        self.gather(self.nodes_for(None), &Request::ListLockers).await
    }

    pub(crate) async fn partition_sizes(&self) -> (Vec<(NodeId, (PartitionId, usize))>, usize) {
        self.gather_all(&Request::PartitionSizes).await
    }

    /// Also counts the nodes that did not answer.
    pub(crate) async fn statement_totals(&self) -> (Vec<StatementTotals>, usize) {
        /// Their answers are large, and are added up as they come.
        const NODES_AT_ONCE: usize = 8;
        let (mut sums, mut silent) = (FxHashMap::<_, StatementTotals>::default(), 0);
        for nodes in self.nodes_for(None).chunks(NODES_AT_ONCE) {
            let (all, more) =
                self.gather::<StatementTotals>(nodes.to_vec(), &Request::Statistics).await;
            silent += more;
            for (_, totals) in all {
                sums.entry(totals.key).and_modify(|sum| sum.add(&totals)).or_insert(totals);
            }
        }
        (sums.into_values().collect(), silent)
    }

    /// Returns how many nodes did not answer.
    pub(crate) async fn reset_statistics(&self) -> usize {
        let answers = self.ask_all::<()>(self.nodes_for(None), &Request::ResetStatistics).await;
        answers.iter().filter(|it| it.is_none()).count()
    }

    pub(crate) async fn gather_all<T: DeserializeOwned>(
        &self,
        request: &Request,
    ) -> (Vec<(NodeId, T)>, usize) {
        self.gather(self.nodes_for(None), request).await
    }

    pub(super) async fn gather<T: DeserializeOwned>(
        &self,
        nodes: Vec<NodeId>,
        request: &Request,
    ) -> (Vec<(NodeId, T)>, usize) {
        let responses = self.ask_all::<Vec<T>>(nodes.clone(), request).await;
        let silent = responses.iter().filter(|response| response.is_none()).count();
        let of_node = |(node, all): (_, Option<Vec<Vec<_>>>)| {
            all.into_iter().flatten().flatten().map(move |it| (node, it))
        };
        (nodes.into_iter().zip(responses).flat_map(of_node).collect(), silent)
    }

    /// The time of day on each of these nodes that answers.
    pub(crate) async fn clocks(&self, nodes: BTreeSet<NodeId>) -> Vec<(NodeId, i64)> {
        let ask = async |node| Some((node, self.ask_node(node, &Request::Time).await?));
        join_all(nodes.into_iter().map(ask)).await.into_iter().flatten().collect()
    }

    /// Returns whether the node has confirmed it.
    pub(crate) async fn signal(&self, node: NodeId, pid: u32, terminates: bool) -> bool {
        let request = Request::Signal { pid, terminates };
        self.ask_shards::<()>(node, &request).await.is_some()
    }

    /// Sends the holder of a lease a request whose answer is not needed.
    pub(super) fn tell(&self, lease: Lease, request: &Request) {
        let (node, shard) = self.holder_of(lease);
        drop(self.client.rpc_to(node, shard, job::encode(request)));
    }

    pub(crate) async fn ask<T: DeserializeOwned>(
        &self,
        (node, shard): (NodeId, ShardId),
        request: &Request,
        timeout: Duration,
    ) -> Option<T> {
        job::decode(&self.client.rpc_to(node, shard, job::encode(request)).response(timeout).await?)
            .ok()
    }

    /// For what any of its shards can answer.
    pub(super) async fn ask_node<T: DeserializeOwned>(
        &self,
        node: NodeId,
        request: &Request,
    ) -> Option<T> {
        self.ask((node, ShardId::FIRST), request, RESPONSE_TIMEOUT).await
    }

    pub(super) async fn ask_all<T: DeserializeOwned>(
        &self,
        nodes: Vec<NodeId>,
        request: &Request,
    ) -> Vec<Option<Vec<T>>> {
        join_all(nodes.into_iter().map(|node| self.ask_shards(node, request))).await
    }

    /// The answers of all of a node's shards, or else none.
    async fn ask_shards<T: DeserializeOwned>(
        &self,
        node: NodeId,
        request: &Request,
    ) -> Option<Vec<T>> {
        let count_shards = async || self.ask_node(node, &Request::CountShards).await;
        let count: u16 = count_shards().await?;
        let ask = |shard| self.ask((node, ShardId(shard)), request, RESPONSE_TIMEOUT);
        let answers = join_all((0..count).map(ask)).await.into_iter().collect::<Option<_>>()?;
        // Meanwhile it may have restarted with another number.
        (count_shards().await? == count).then_some(answers)
    }

    pub(crate) fn respond(self: &Rc<Self>, request: Request) -> Vec<u8> {
        match request {
            Request::List(pid) => {
                let backends = pid.map_or_else(|| self.all(), |pid| Vec::from_iter(self.find(pid)));
                return job::encode(&Vec::from_iter(backends.iter().map(|it| it.activity())));
            }
            Request::ListLockers => {
                let all = self.all().into_iter().map(|backend| backend.activity());
                return job::encode(&Vec::from_iter(all.filter(|it| !it.locks.is_empty())));
            }
            // The lease may be that of a process which this one has replaced, and which can wake. With
            // no answer, the asker revokes it.
            Request::Probe(entry) if self.keeper.lease.get() != Some(entry.lease) => None,
            Request::Probe(entry) => {
                return job::encode(&self.find(entry.pid).and_then(|it| it.answer_probe(entry)));
            }
            Request::Running(pid) => {
                let names = self.find(pid).map(|backend| {
                    let own = backend.transaction.borrow().name;
                    let own = own.filter(|&name| self.client.is_running(name));
                    Vec::from_iter(backend.requests.borrow().iter().copied().chain(own))
                });
                return job::encode(&names.unwrap_or_default());
            }
            Request::Snapshot { pid, database, name } => {
                let backend = self.find(pid).filter(|it| it.database == database);
                let exported = backend.and_then(|it| it.exported.borrow().clone());
                return job::encode(&exported.filter(|(own, _)| *own == name).map(|(_, it)| it));
            }
            Request::Reserve(it) => return job::encode(&it.decide(&self.client, Pool::Any)),
            Request::ReserveForSmaller(it) => {
                return job::encode(&it.decide(&self.client, Pool::Smaller));
            }
            Request::Checkpoint(order, stage) => {
                return job::encode(&self.take_checkpoint_step(order, stage));
            }
            Request::KeptFiles => return job::encode(&self.client.files_kept_by_renewal()),
            Request::CountShards => return job::encode(&self.client.shard_count()),
            Request::Waits(most) => return job::encode(&self.own_waits(most)),
            Request::Identify(attempts) => return job::encode(&self.identify(&attempts)),
            Request::Describe(pids) => {
                let backends = pids.into_iter().filter_map(|pid| self.find(pid));
                return job::encode(&Vec::from_iter(backends.map(|it| it.activity())));
            }
            Request::PartitionSizes => return job::encode(&self.client.partition_sizes()),
            Request::DatabaseCounts => return job::encode(&self.own_database_counts()),
            Request::SpaceSizes(spaces) => return job::encode(&self.own_space_sizes(spaces)),
            Request::MeasureDatabases(spaces) => {
                return job::encode(&vec![
                    self.engine.size_limits().measure(&self.client, &spaces),
                ]);
            }
            Request::DatabaseSizes(sizes) => {
                self.engine.size_limits().learn(sizes);
                return job::encode(&Vec::<()>::new());
            }
            Request::DatabaseRound(round) => {
                self.engine.size_limits().learn_round(round);
                return job::encode(&Vec::<()>::new());
            }
            Request::AskForSize { database, limit, wanted } => {
                return job::encode(&self.engine.size_limits().grant(database, limit, wanted));
            }
            Request::Statistics => return job::encode(&self.engine.statistics().totals()),
            Request::ResetStatistics => {
                self.engine.statistics().reset();
                None
            }
            Request::LiftLockout(role) => {
                self.lockouts.borrow_mut().lift(role);
                None
            }
            Request::CountPassword(attempt) => {
                self.lockouts.borrow_mut().count(attempt, Instant::now());
                None
            }
            Request::PastFailures => return job::encode(&self.lockouts.borrow().past_failures()),
            Request::Time => return job::encode(&now()),
            Request::Fetch(lease) => return job::encode(&self.fetch_for(lease)),
            Request::Signal { pid, terminates: true } => {
                self.find(pid).inspect(|backend| backend.terminate_for_administrator())
            }
            Request::Signal { pid, .. } => self.find(pid).inspect(|backend| backend.cancel()),
            Request::Cancel { pid, secret } => {
                self.find(pid).filter(|it| it.secret == secret).inspect(|it| it.cancel())
            }
            Request::Wake(pid) => self.find(pid).inspect(|backend| backend.recheck_lock()),
        };
        Vec::new()
    }
}

impl Backend {
    /// Replaces the one that it has exported. Returns its name.
    pub fn export_snapshot(&self, snapshot: Option<Vec<u8>>) -> String {
        let name = format!("{:08X}-{:016X}-1", self.pid, rand::random::<u64>());
        self.exported.replace(snapshot.map(|it| (name.clone(), it)));
        name
    }

    /// The same, until its transaction ends. That has only one snapshot, and so only one name.
    pub(crate) fn export_for_transaction(&self, snapshot: Vec<u8>) -> String {
        let export = &mut self.transaction.borrow_mut().export;
        let name =
            self.exported.borrow().as_ref().filter(|_| export.is_some()).map(|it| it.0.clone());
        export.get_or_insert(Export::InThisStep);
        name.unwrap_or_else(|| self.export_snapshot(Some(snapshot)))
    }

    pub async fn find_snapshot(&self, name: &str) -> Result<Vec<u8>> {
        let pid = name.get(..8).and_then(|it| u32::from_str_radix(it, 16).ok()).unwrap_or_default();
        let request = Request::Snapshot { pid, database: self.database, name: name.into() };
        let nodes = self.sessions.nodes_for(Some(pid));
        let answers = self.sessions.ask_all::<Option<Vec<u8>>>(nodes, &request).await;
        let found = answers.into_iter().flatten().flatten().flatten().next();
        found.ok_or_else(|| {
            error!(INVALID_PARAMETER_VALUE, "invalid snapshot identifier: \"{name}\"")
        })
    }
}

impl Registration {
    pub fn shared(&self) -> Rc<Backend> {
        self.backend.clone()
    }

    /// Tells whether the running statement should stop, and leaves a cancel request where it is.
    pub fn interruption_check(&self) -> impl Fn() -> bool + use<> {
        let backend = self.backend.clone();
        move || backend.is_canceled.get() || backend.termination().is_some()
    }
}

impl Deref for Registration {
    type Target = Backend;

    #[inline]
    fn deref(&self) -> &Backend {
        &self.backend
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        self.sessions.backends.borrow_mut().remove(&self.pid);
        self.counts.open_sessions.update(|it| it - 1);
        self.unlock_where(|_| true);
        self.discard();
    }
}
