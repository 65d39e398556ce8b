//! Getting a cut for an attempt, and reading its pins.

use std::rc::Rc;
use std::task::Waker;

use rustc_hash::FxHashMap;
use serde::de::DeserializeOwned;
use shardline_replication::{Address, ClusterVersion, Destination, PartitionId, Time};
use shardline_store::Rows;

use super::cut::Cut;
use super::pin::{Pin, SharedPin};
use super::{CutId, CutMessage, Pins, Question, Scope};
use crate::catalog::change::Draft;
use crate::catalog::repair::is_unrepaired;
use crate::catalog::{CatalogVersion, Pointer};
use crate::coordinator::attempt::Phase;
use crate::feed::Timestamp;
use crate::ids::{AttemptId, Key};
use crate::locks::Target;
use crate::message::{Op, ToPrimary};
use crate::participant::branch::BranchState;
use crate::state::{State, tell};
use crate::timeouts::{FAILOVER, GIVE_UP, POLL, TICK};
use crate::{Abort, Halt, PartitionMap, Txn};

/// From a participant to its coordinator, and on to a last agent.
const MOST_HOPS: u8 = 2;

#[derive(Default)]
pub(crate) struct Reader {
    waiting: FxHashMap<u64, (Option<Rc<Cut>>, Waker)>,
    /// Each is released when no attempt has it any more.
    cuts: Vec<Rc<Cut>>,
}

/// An attempt's part.
#[derive(Default)]
pub(crate) struct SnapshotUse {
    cut: Option<Rc<Cut>>,
    /// Whether it can be run again on a snapshot.
    pub(super) is_allowed: bool,
    /// Whether the cut was made during the request at hand.
    pub is_fresh: bool,
    /// Whether it has been turned away from the queue of reports, and so is not to be tried again.
    pub is_refused: bool,
    /// What that is to cover, if not the partitions that it has visited.
    scope: Option<Box<Scope>>,
}

impl SnapshotUse {
    /// If it reads a snapshot.
    pub fn cut(&self) -> Option<&Cut> {
        self.cut.as_deref()
    }

    pub fn release(&mut self) {
        self.cut = None;
    }

    pub fn allow(&mut self, is_allowed: bool) {
        self.is_allowed = is_allowed;
    }

    pub fn scope(&self) -> Option<&Scope> {
        self.scope.as_deref()
    }
}

impl Reader {
    pub fn on_ready(&mut self, id: CutId, numbers: &[u64], pins: Pins) {
        if self.cuts.iter().any(|cut| cut.id == id) {
            return;
        }
        let cut = Rc::new(Cut::new(id, &pins));
        for number in numbers {
            if let Some((answer, waker)) = self.waiting.get_mut(number) {
                *answer = Some(cut.clone());
                waker.wake_by_ref();
            }
        }
        self.cuts.push(cut);
    }
}

impl State {
    pub fn release_cuts(&mut self) {
        if self.cuts.reader.cuts.is_empty() {
            return;
        }
        let unused = self.cuts.reader.cuts.extract_if(.., |cut| Rc::strong_count(cut) == 1);
        for cut in Vec::from_iter(unused) {
            cut.holders().into_iter().for_each(|it| self.send_cut(it, CutMessage::Release(cut.id)));
        }
    }

    /// Takes a cut that another attempt, on any node, still has.
    pub fn join_cut(&mut self, cut: Cut) -> Rc<Cut> {
        cut.holders().into_iter().for_each(|it| self.send_cut(it, CutMessage::Join(cut.id)));
        let cuts = &mut self.cuts.reader.cuts;
        let Some(known) = cuts.iter().find(|it| it.id == cut.id) else {
            return cuts.push_mut(Rc::new(cut)).clone();
        };
        known.set_spares(cut.into_spares());
        known.clone()
    }

    pub(super) fn on_is_reading(&mut self, from: Address, id: CutId, is_leaving: bool) {
        let Some(cut) = self.cuts.reader.cuts.iter().find(|cut| cut.id == id) else {
            return self.send_cut(from, CutMessage::Release(id));
        };
        if is_leaving && let Some(partition) = cut.partition_at(from) {
            let readers = self.attempts.values().filter(|it| {
                it.snapshot.cut().or(it.cut_of_inputs()).is_some_and(|it| it.id == id)
            });
            for attempt in Vec::from_iter(readers.map(|it| it.id)) {
                self.on_holding_up_move(attempt, partition);
            }
        }
    }

    pub fn on_question(&mut self, here: PartitionId, question: Question) {
        let Question { cut, attempt, asker: (node, partition), hops } = question;
        let Some(branch) = self.primaries[&here].branches.get(&attempt) else { return };
        // A deposed primary may say so too, since no other could decide without this branch.
        let own = self.attempts.get(&attempt).filter(|it| it.coordinator == Some(here));
        let is_decider = branch.is_deciding() || own.is_some_and(|it| it.phase == Phase::Running);
        if is_decider && !branch.floor.has_asked_oracle() {
            self.replication.count("writer_undecided_at_cut");
            self.feed.tickets.on_cut(&self.clock.tickets, &Scope::of([here]));
            self.cuts.watch.note_cut(self.replication.now());
            self.send_cut(
                Destination::partition_on(node, partition),
                CutMessage::Undecided { cut, partition, attempt },
            );
        } else if let Some(decider) = branch.prepared_for().filter(|_| hops < MOST_HOPS) {
            let question = ToPrimary::IsUndecided(Question { hops: hops + 1, ..question });
            tell(&mut self.replication, decider, question);
        }
    }

    /// Before a move, which would break the pins that still await a writer.
    pub fn ask_for_pins(&mut self, here: PartitionId) {
        let (asker, now) = ((self.replication.me().node, here), self.now());
        for (cut, attempt) in self.primaries.get(&here).map_or(Vec::new(), |it| it.hurry_pins(now))
        {
            self.on_question(here, Question { cut, attempt, asker, hops: 0 });
        }
    }

    /// Whether a cut lacks a partition that seems only to be moving, and there is time for another.
    fn may_get_more_than(&self, cut: &Cut, scope: &Scope, deadline: Time) -> bool {
        let mut lacking = self.map().partitions().filter(|&it| cut.holder_of(it).is_none());
        self.now() < deadline
            && lacking.any(|it| scope.contains(it) && !self.replication.is_primary_unreachable(it))
    }

    /// The prepared writers of a target that may be before a pin's cut.
    fn pending_writers<'a>(
        &'a self,
        pin: &'a Pin,
        here: PartitionId,
        target: &'a Target,
    ) -> impl Iterator<Item = AttemptId> + 'a {
        let primary = self.primaries.get(&here).filter(|_| !pin.is_settled());
        let writers = primary.into_iter().flat_map(|primary| primary.locks.writers_of(target));
        writers.filter(|&writer| pin.awaits(writer))
    }
}

impl Txn {
    /// Only the attempt's own job can tell.
    pub fn reads_snapshot(&self) -> bool {
        self.leads && self.with_attempt(|attempt, _| attempt.is_snapshot()) == Ok(true)
    }

    /// Whether its snapshot is of an instant of this very request.
    pub fn has_fresh_snapshot(&self) -> bool {
        self.with_attempt(|attempt, _| attempt.snapshot.is_fresh) == Ok(true)
    }

    /// As `reads_snapshot`, for work that was sent on.
    #[inline]
    pub fn serves_snapshot(&self) -> bool {
        let branches = &self.shared.state().cuts.branches;
        !branches.is_empty()
            && self.here().is_some_and(|here| branches.contains_key(&(here, self.attempt)))
    }

    /// The latest that this node has seen, whichever the job was planned for.
    pub fn latest_catalog(&self) -> Rc<crate::Catalog> {
        self.shared.state().catalogs.latest.clone()
    }

    /// Says that this transaction will write nothing. Rather than wait for a writer, or hold up a
    /// hot row, it is then run again on a snapshot. If it does write, it is run again with locks.
    pub fn expect_read_only(&self) {
        let is_free = self.with_attempt(|attempt, _| {
            attempt.policy.is_read_only = attempt.snapshot.is_allowed;
            attempt.snapshot.is_allowed
        });
        if is_free == Ok(true) && self.here().is_some() {
            let _ = self.with_branch(|branch| branch.policy.is_read_only = true);
        }
    }

    /// For a long or wide read: has the transaction run again on a snapshot of every partition,
    /// unless its client has seen results already.
    pub fn require_snapshot(&self) -> Result<(), Abort> {
        self.with_attempt(|attempt, _| {
            attempt.snapshot.scope.get_or_insert_with(|| Box::new(Scope::All));
            if attempt.snapshot.is_allowed { Err(Abort::NeedsSnapshot) } else { Ok(()) }
        })?
    }

    /// Like `require_snapshot`, for one that has just the commits up to the timestamp returned. None
    /// if it is too late for that.
    pub async fn snapshot_timestamp(&self) -> Result<Option<Timestamp>, Abort> {
        let has_one = self.with_attempt(|attempt, _| match attempt.snapshot.is_allowed {
            true => {
                attempt.snapshot.scope = Some(Box::new(Scope::Timestamped));
                Err(Abort::NeedsSnapshot)
            }
            false => {
                Ok(attempt.is_snapshot() && attempt.snapshot.scope() == Some(&Scope::Timestamped))
            }
        })??;
        let all = (0..if has_one { self.partition_count() } else { 0 }).map(PartitionId);
        let calls = Vec::from_iter(all.map(|it| (it, self.do_op(it, Op::TimestampOfCut))));
        let mut timestamp = None;
        for (partition, call) in calls {
            timestamp = Some(reply_of(partition, call.await)?);
        }
        Ok(timestamp)
    }

    pub(crate) async fn timestamp_of_cut(&self) -> Result<Timestamp, Abort> {
        self.catalog_at_cut().await?;
        let timestamp = self.with_branch(|branch| branch.pin()?.borrow().timestamp())?;
        timestamp.ok_or(Abort::Lost(self.partition()))
    }

    /// Before its job starts: gives an attempt a cut, and the catalog as of that.
    pub(crate) async fn begin_snapshot(&mut self, scope: &Scope) -> Result<(), Abort> {
        let deadline = self.shared.state().now() + FAILOVER;
        let mut cut = self.request_cut(scope).await?;
        // An interactive transaction may miss a partition only when it can no longer start again unseen.
        while self.here().is_none() && self.shared.state().may_get_more_than(&cut, scope, deadline)
        {
            drop(cut);
            cut = self.request_cut(scope).await?;
        }
        let nearby = self.here().unwrap_or_else(|| self.shared.state().nearby());
        let is_readable = self.here().is_some() || cut.holder_of(nearby).is_some();
        let partition = if is_readable { nearby } else { cut.oldest_partition().unwrap_or(nearby) };
        self.read_cut(cut, scope, partition).await?;
        self.with_attempt(|attempt, _| attempt.snapshot.is_fresh = true)
    }

    /// What another transaction needs to read this one's snapshot, for as long as this one has it. None
    /// if it is too late to get a snapshot.
    pub async fn export_snapshot(&self) -> Result<Option<Vec<u8>>, Abort> {
        self.require_snapshot()?;
        let Some(cut) = self.with_attempt(|it, _| it.snapshot.cut.clone())? else {
            return Ok(None);
        };
        let version = self.shared.state().replication.version();
        if version >= ClusterVersion::RELEASE_0_6 && !cut.has_sought_spares() {
            let calls = cut.pins().into_keys().map(|it| (it, self.do_op(it, Op::MakeSpare)));
            let mut spares = FxHashMap::default();
            for (partition, call) in Vec::from_iter(calls) {
                let spare: Option<Address> = reply_of(partition, call.await)?;
                spares.extend(spare.map(|it| (partition, it)));
            }
            cut.set_spares(Some(spares));
        }
        Ok(Some(cut.export()))
    }

    /// Like `begin_snapshot`, with a cut that this shard has joined. This attempt can then outlive the exporter's.
    pub(crate) async fn join_snapshot(&mut self, cut: Rc<Cut>) -> Result<(), Abort> {
        // A split's child has a pin even if the split is after the cut, and must not be asked then.
        let (mut partitions, oldest) = (cut.pins(), cut.oldest_partition());
        self.read_cut(cut, &Scope::All, oldest.ok_or(Abort::Canceled)?).await?;
        let map = self.partition_map();
        partitions.retain(|&it, _| map.contains(it));
        // These follow the joins, so those have arrived before the other can let go.
        let calls = partitions.into_keys().map(|it| (it, self.do_op(it, Op::CatalogAtCut)));
        for (partition, call) in Vec::from_iter(calls) {
            reply_of::<CatalogVersion>(partition, call.await)?;
        }
        Ok(())
    }

    /// Gets the catalog from that partition.
    async fn read_cut(
        &mut self,
        cut: Rc<Cut>,
        scope: &Scope,
        partition: PartitionId,
    ) -> Result<(), Abort> {
        let pin = self.shared.state().cuts.member.pin(cut.id, partition).cloned();
        self.with_attempt(|attempt, replication| {
            replication.count("snapshot");
            let (cut, scope) = (Some(cut), Some(Box::new(scope.clone())));
            attempt.snapshot = SnapshotUse { cut, scope, ..SnapshotUse::default() };
            attempt.deferred.allow(false);
        })?;
        if self.here().is_some() {
            let pin = pin.ok_or(Abort::Lost(partition))?;
            self.with_branch(|branch| branch.state = BranchState::Snapshot(pin))?;
        }
        let version = reply_of(partition, self.do_op(partition, Op::CatalogAtCut).await)?;
        let hint = self.shared.state().replication.primary_of(partition);
        self.catalog = self.shared.catalog(version, Some(hint)).await?;
        self.with_attempt(|attempt, _| attempt.catalog = Draft::of(self.catalog.clone()))
    }

    async fn request_cut(&self, scope: &Scope) -> Result<Rc<Cut>, Abort> {
        let (number, began) = {
            let mut state = self.shared.state();
            (state.next_number(), state.now())
        };
        let _guard = Waiting(self, number);
        loop {
            self.with_attempt(|_, _| ())?;
            {
                let state = &mut *self.shared.state();
                let (waited, replication) = (state.now() - began, &mut state.replication);
                // Placement keeps primaries on healthy machines.
                let all = (0..replication.partition_count()).map(PartitionId);
                let mut primaries = all.map(|it| replication.primary_of(it));
                // Many nodes' passing doubts would give them many leaders, each of which pauses all.
                let is_patient = waited < GIVE_UP / 4;
                let sound = primaries.find(|&it| match is_patient {
                    true => !replication.is_unreachable(it.node),
                    false => !replication.is_suspect(it.node),
                });
                let leader = sound.unwrap_or(replication.address().into());
                if waited > GIVE_UP {
                    return Err(Abort::Lost(PartitionId::SYSTEM));
                } else if waited >= POLL {
                    replication.probe(leader.node);
                }
                state.send_cut(leader, CutMessage::Wanted { number, scope: scope.clone() });
            }
            let ready = self.shared.within(POLL, |state, waker| {
                let waiting = state.cuts.reader.waiting.entry(number);
                waiting.or_insert_with(|| (None, waker.clone())).0.take()
            });
            if let Some(cut) = ready.await {
                return Ok(cut);
            }
        }
    }

    pub(crate) async fn catalog_at_cut(&self) -> Result<CatalogVersion, Abort> {
        let pin = self.with_branch(|branch| branch.pin())?.ok_or(Abort::Canceled)?;
        self.read_pin(&pin, Target::Key(Key::catalog_name()), |_| ()).await?;
        let engine = self.shared.state().engine.clone();
        let (version, here) =
            (Pointer::stored_in(pin.borrow_mut().rows(&*engine)).version, self.partition());
        let map = PartitionMap::of(&self.shared.state().replication, version);
        let awaits_repair = is_unrepaired(pin.borrow_mut().rows(&*engine))
            || self.shared.state().primaries.get(&here).is_some_and(|it| it.awaits_repair);
        (map.contains(here) && !awaits_repair).then_some(version).ok_or(Abort::Lost(here))
    }

    /// Shows rows that are as of the cut within the target.
    pub(crate) async fn read_pin<T>(
        &self,
        pin: &SharedPin,
        target: Target,
        read: impl Fn(&Rows) -> T,
    ) -> Result<T, Abort> {
        let (here, mut pause) = (self.partition(), TICK);
        loop {
            let ready = self.shared.within(pause, |state, waker| {
                let is_clear = state.pending_writers(&pin.borrow(), here, &target).next().is_none();
                let pin = &mut *pin.borrow_mut();
                if pin.is_broken() {
                    state.replication.count("pin_broken");
                    return Some(Err(Abort::Lost(here)));
                } else if is_clear && pin.is_confirmed() {
                    return Some(Ok(read(pin.rows(&*state.engine))));
                }
                pin.readers.push(waker.clone());
                None
            });
            if let Some(result) = ready.await {
                return result;
            }
            self.with_branch(|_| ())?;
            let state = &mut *self.shared.state();
            let (cut, asker) = (pin.borrow().cut, (state.replication.me().node, here));
            let pending = Vec::from_iter(state.pending_writers(&pin.borrow(), here, &target));
            for attempt in pending {
                state.on_question(here, Question { cut, attempt, asker, hops: 0 });
            }
            pause = POLL;
        }
    }
}

fn reply_of<T: DeserializeOwned>(
    partition: PartitionId,
    reply: Result<Vec<u8>, Halt>,
) -> Result<T, Abort> {
    match reply {
        Ok(reply) => postcard::from_bytes(&reply).map_err(|_| Abort::Lost(partition)),
        Err(Halt::Abort(abort)) => Err(abort),
        Err(Halt::Error(_)) => Err(Abort::Lost(partition)),
    }
}

/// Withdraws a request for a cut when it is dropped.
struct Waiting<'a>(&'a Txn, u64);

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.shared.state().cuts.reader.waiting.remove(&self.1);
    }
}
