//! A request at its coordinator, which runs it, retries it, and commits it at most once.
//!
//! A gateway sends each request in a *slot*, which it reuses only when it is done with the last.
//! The commit record overwrites the slot's row with the request's number and reply, so a request
//! that is sent again finds its answer on any later primary, and nothing needs collecting.
//!
//! An answer that leaves no record (an error, or rows read) needs more care, since another try of
//! the same request might commit after the client has been told. Three rules prevent it: a term
//! runs only tries addressed to its own epochs; it ignores tries older than one it has seen; and the
//! gateway believes such an answer only for its latest try.

use std::rc::Rc;
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use shardline_replication::{
    EpochNumber, Incarnation, Lsn, NodeId, PartitionId, Peer, Replication, Time,
};
use shardline_store::Batch;

use crate::coordinator::attempt::{Attempt, Participant};
use crate::coordinator::batching::Trip;
use crate::coordinator::commit::Decided;
use crate::coordinator::retry::Retries;
use crate::ids::{Age, AttemptId, COUNTERS, REPLIES};
use crate::message::{Body, Bytes, Handoff, Message, Request, ToGateway};
use crate::participant::primary::{Branch, Primary, Then};
use crate::state::{Shared, State};
use crate::{Abort, Failure, Halt, Mode, Txn};

/// A request whose gateway has not asked after it for this long is canceled.
const FORSAKEN: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Eq, Hash, PartialEq)]
struct SlotId {
    gateway: Peer,
    slot: u32,
}

impl SlotId {
    fn key(self) -> [u8; 20] {
        let mut key = [0; 20];
        key[..16].copy_from_slice(&gateway_key(self.gateway));
        key[16..].copy_from_slice(&self.slot.to_be_bytes());
        key
    }
}

fn gateway_key(gateway: Peer) -> [u8; 16] {
    (u128::from(gateway.node.0) << 64 | u128::from(gateway.incarnation.0)).to_be_bytes()
}

#[derive(Default)]
pub(crate) struct Slots {
    /// The latest request and try seen in each slot.
    seen: FxHashMap<SlotId, (u64, u32)>,
    /// Those not yet answered.
    running: FxHashMap<SlotId, Running>,
    /// Gateways that have restarted. Their replies are gone, so their requests are refused.
    superseded: FxHashSet<Peer>,
}

struct Running {
    attempt: Option<AttemptId>,
    /// Whether that attempt is other requests' too; see `passengers`.
    is_shared: bool,
    canceled: bool,
    heard_at: Time,
}

/// One request, for as long as this term works on it.
#[derive(Clone)]
pub(crate) struct RequestContext {
    pub shared: Shared,
    coordinator: PartitionId,
    term: EpochNumber,
    slot: SlotId,
    number: u64,
    pub age: Age,
    moved: bool,
    is_first_try: bool,
    is_held_up: bool,
}

pub(crate) type Ending = (Result<Vec<u8>, Failure>, Decided);

impl Shared {
    /// Takes a request, and returns the context for a task to run if it is not running already.
    pub fn on_request(
        &self,
        gateway: Peer,
        coordinator: PartitionId,
        request: &Request,
    ) -> Option<RequestContext> {
        let state = &mut *self.state();
        let Request { number, try_number, canceled, age, moved, .. } = *request;
        state.compare_ages(gateway.node, age);
        let finishing = matches!(request.body, Body::Commit(_));
        let age = if finishing { age } else { state.date(age) };
        let term = state.replication.term(coordinator).filter(|&(first, latest)| {
            (first..=latest).contains(&request.epoch)
                && (finishing || state.replication.accepts_work(coordinator))
        });
        let Some((term, _)) = term else {
            state.replication.redirect(gateway.node, coordinator);
            state.send(gateway.node, &Message::Re(gateway.incarnation, number, ToGateway::Bounced));
            return None;
        };

        let (slot, heard_at) = (SlotId { gateway, slot: request.slot }, state.now());
        let slots = &mut state.primaries.get_mut(&coordinator)?.slots;
        let seen = slots.seen.entry(slot).or_default();
        if (number, try_number) <= *seen || slots.superseded.contains(&gateway) {
            return None;
        }
        let (earlier, _) = std::mem::replace(seen, (number, try_number));
        if earlier == number && slots.running.contains_key(&slot) {
            state.on_poll(gateway, coordinator, request.slot, number, canceled);
            return None;
        }
        let given_up = slots
            .running
            .insert(slot, Running { attempt: None, is_shared: false, canceled, heard_at });
        if let Some(attempt) = given_up.and_then(|running| running.attempt) {
            state.abort(attempt, Abort::Canceled);
        }
        Some(RequestContext {
            shared: self.clone(),
            coordinator,
            term,
            slot,
            number,
            age,
            moved,
            is_first_try: try_number == 1,
            is_held_up: request.held_up || state.replication.has_overdue_replica(coordinator),
        })
    }
}

impl State {
    pub fn on_poll(
        &mut self,
        gateway: Peer,
        coordinator: PartitionId,
        slot: u32,
        number: u64,
        cancel: bool,
    ) {
        let (slot, now) = (SlotId { gateway, slot }, self.now());
        if let Some(primary) = self.primaries.get_mut(&coordinator)
            && primary.slots.seen.get(&slot).is_some_and(|&(latest, _)| latest == number)
            && let Some(running) = primary.slots.running.get_mut(&slot)
        {
            running.heard_at = now;
            // A cancel may come too late in any case. It is repeated, and by then a party has mostly committed.
            let canceled =
                running.attempt.filter(|_| cancel && (running.canceled || !running.is_shared));
            running.canceled |= cancel;
            let running = Then::Send(
                gateway.node,
                Message::Re(gateway.incarnation, number, ToGateway::Running),
            );
            primary.confirm(&mut self.replication, running);
            canceled.into_iter().for_each(|attempt| self.abort(attempt, Abort::Canceled));
        } else {
            self.replication.redirect(gateway.node, coordinator);
            self.send(gateway.node, &Message::Re(gateway.incarnation, number, ToGateway::Unseen));
        }
    }
}

impl Primary {
    /// Asks after the gateways that seem to have restarted, and returns the attempts of requests
    /// that nobody waits for any more.
    pub fn sweep_slots(&mut self, replication: &mut Replication) -> Vec<AttemptId> {
        let mut gateways: Vec<Peer> = self.slots.seen.keys().map(|slot| slot.gateway).collect();
        gateways.extend(self.rows(replication).tree(REPLIES).range(&[], None).map(|(key, _)| {
            let both = u128::from_be_bytes(*key.first_chunk().expect("a slot's key"));
            Peer { node: NodeId((both >> 64) as u64), incarnation: Incarnation(both as u64) }
        }));
        gateways.retain(|peer| replication.incarnation_of(peer.node) != Some(peer.incarnation));
        gateways.sort();
        gateways.dedup();
        for Peer { node, incarnation } in gateways {
            replication.send(node, &Message::IsCurrent(self.partition, incarnation));
        }
        let running = self.slots.running.values_mut();
        let forsaken = running.filter(|running| replication.now() - running.heard_at > FORSAKEN);
        forsaken
            .filter_map(|running| {
                running.canceled = true;
                running.attempt
            })
            .collect()
    }

    pub fn on_superseded(&mut self, replication: &mut Replication, gateway: Peer) {
        let (prefix, mut batch) = (gateway_key(gateway), Batch::new());
        let rows = self.rows(replication).tree(REPLIES).range(&prefix, None);
        rows.take_while(|(key, _)| key.starts_with(&prefix))
            .for_each(|(key, _)| batch.delete(REPLIES, key));
        self.append(replication, batch, false);
        let Slots { seen, running, superseded } = &mut self.slots;
        seen.retain(|slot, _| slot.gateway != gateway || running.contains_key(slot));
        superseded.insert(gateway);
    }
}

impl RequestContext {
    /// Runs `act`, unless the term is over or the gateway has moved on.
    fn with_coordinator<T>(
        &self,
        act: impl FnOnce(&mut Primary, &mut Replication) -> T,
    ) -> Option<T> {
        let state = &mut *self.shared.state();
        let primary = state.primaries.get_mut(&self.coordinator).filter(|primary| {
            let latest = primary.slots.seen.get(&self.slot).map(|&(number, _)| number);
            primary.term == self.term && latest == Some(self.number)
        })?;
        Some(act(primary, &mut state.replication))
    }

    fn with_running<T>(&self, act: impl FnOnce(&mut Running) -> T) -> Option<T> {
        self.with_coordinator(|primary, _| primary.slots.running.get_mut(&self.slot).map(act))?
    }

    pub async fn run(self, body: Body) -> Option<()> {
        let (result, Decided { barrier, recorded }) = match (self.recorded_reply()?, body) {
            (Some(reply), _) => self.ending(Ok(reply), true)?,
            (None, Body::Run(job)) => {
                if self.is_held_up {
                    Box::pin(self.wait_for_turn()).await?;
                }
                self.run_job(Some(job.0)).await?
            }
            (None, Body::Ready) => {
                Box::pin(self.wait_for_turn()).await?;
                return self.answer(Ok(Vec::new()), false);
            }
            (None, Body::RepairCatalog) => Box::pin(self.run_job(None)).await?,
            (None, Body::Commit(handoff)) => Box::pin(self.commit_interactive(*handoff)).await?,
            (None, Body::Reserve { counter, count }) => self.reserve(counter, count)?,
        };
        self.shared.passed(self.coordinator, barrier).await.ok()?;
        self.answer(result, recorded)
    }

    /// Waits, with no lock held, until the partition can save again and older work has gone on.
    async fn wait_for_turn(&self) -> Option<()> {
        let barrier = self.with_coordinator(|_, replication| {
            replication.read_index(self.coordinator, Lsn::default())
        })?;
        self.shared.passed(self.coordinator, barrier).await.ok()?;
        self.shared.wait_in_retry_queue(self.age).await;
        Some(())
    }

    fn answer(&self, result: Result<Vec<u8>, Failure>, recorded: bool) -> Option<()> {
        self.with_coordinator(|primary, replication| {
            primary.slots.running.remove(&self.slot);
            let (_, try_number) = primary.slots.seen[&self.slot];
            let answer = ToGateway::Answer { try_number, recorded, result: result.map(Bytes) };
            replication.send(
                self.slot.gateway.node,
                &Message::Re(self.slot.gateway.incarnation, self.number, answer),
            );
        })
    }

    fn recorded_reply(&self) -> Option<Option<Vec<u8>>> {
        self.with_coordinator(|primary, replication| {
            let rows = (!self.is_first_try).then(|| primary.rows(replication))?;
            let row = rows.get(REPLIES, &self.slot.key())?;
            let reply = row.strip_prefix(&self.number.to_le_bytes())?.to_vec();
            replication.count("reply found for a resent request");
            Some(reply)
        })
    }

    fn record_reply(&self, batch: &mut Batch, reply: &[u8]) {
        batch.put(REPLIES, &self.slot.key(), &[&self.number.to_le_bytes(), reply].concat());
    }

    /// An answer that needs no new record. It is still a read of the slot's row, and is confirmed.
    fn ending(&self, result: Result<Vec<u8>, Failure>, recorded: bool) -> Option<Ending> {
        let barrier = self.with_coordinator(|primary, replication| {
            replication.read_index(self.coordinator, primary.tip)
        })?;
        Some((result, Decided { barrier, recorded }))
    }

    /// Ties an attempt to the request, unless that has been canceled. Returns whether it has.
    pub fn adopt(&self, attempt: AttemptId) -> Option<bool> {
        self.with_running(|running| {
            running.attempt = (!running.canceled).then_some(attempt);
            running.is_shared = false;
            running.canceled
        })
    }

    pub fn share(&self) {
        self.with_running(|running| running.is_shared = true);
    }

    /// From now on, to cancel the request or give it up aborts nothing.
    pub fn untie(&self) {
        self.with_running(|running| running.attempt = None);
    }

    pub fn tied_to(&self) -> Option<AttemptId> {
        self.with_running(|running| running.attempt)?
    }

    /// Runs an engine's job, or else mends the catalog.
    async fn run_job(&self, job: Option<Vec<u8>>) -> Option<Ending> {
        let (trip, mut retries) = (Trip::new(self.clone(), job), Retries::new(self.age));
        let ending = loop {
            let id = self.shared.state().new_attempt_id();
            let Some(is_canceled) = self.adopt(id) else { break None };
            let mut why = match is_canceled {
                true => Abort::Canceled,
                false => match self.attempt(id, &trip, &retries).await {
                    Ok(ending) => break Some(ending),
                    Err(why) => why,
                },
            };
            self.shared.state().abort(id, why);
            if trip.carries() && !matches!(why, Abort::Conflict | Abort::Regrouped) {
                // Any of them may have been the cause.
                trip.disband();
                why = Abort::Regrouped;
            }
            let recovered = Box::pin(self.shared.recover(id, why, &mut retries)).await;
            if let Some(ending) = Box::pin(trip.ride()).await {
                break self.with_coordinator(|_, _| ending);
            }
            if let Err(failure) = recovered {
                break self.ending(Err(failure), false);
            }
            if retries.is_blocked() {
                trip.disband();
            }
        };
        trip.disband();
        ending
    }

    async fn attempt(
        &self,
        id: AttemptId,
        trip: &Rc<Trip>,
        retries: &Retries,
    ) -> Result<Ending, Abort> {
        let mut txn = Txn::new(&self.shared, id, Some(self.coordinator), true);
        trip.keep_passengers(&txn);
        let age = trip.age();
        let opened = self.with_coordinator(|primary, replication| {
            let branch =
                Branch { retried: retries.count > 0, ..Branch::new(age, replication.now()) };
            (retries.count == 0 || replication.accepts_work(self.coordinator))
                .then(|| primary.branches.insert(id, branch))
        });
        opened.flatten().ok_or(Abort::Lost(self.coordinator))?;
        let now = self.shared.state().now();
        let mut attempt = Attempt::new(id, age, Some(self.coordinator), txn.catalog.clone(), now);
        (attempt.tries, attempt.setbacks) = (retries.count, retries.setbacks);
        attempt.may_defer = !retries.mispredicted;
        attempt.movable = !self.moved;
        attempt.trip = Rc::downgrade(trip);
        self.shared.state().attempts.insert(id, attempt);

        let version = txn.lock_catalog(Mode::Shared).await?;
        if version != txn.catalog.version {
            txn.catalog = Box::pin(self.shared.fetch_catalog(version, None)).await?;
            self.shared.state().catalogs.latest = txn.catalog.clone();
            txn.with_attempt(|attempt, _| attempt.start_from(txn.catalog.clone()))?;
        }
        let engine = self.shared.state().engine.clone();
        let result = match trip.job.clone() {
            Some(job) => engine.run(txn.clone(), job).await,
            None => Box::pin(txn.repair_catalog()).await,
        };
        let mut carried = Vec::new();
        if result.is_ok() && (trip.carries() || trip.may_pick_up(&txn)?) {
            carried = Box::pin(trip.run_passengers(&txn)).await?;
        }
        if !matches!(result, Err(Halt::Abort(_))) {
            txn.check_lone_read()?;
        }
        match result {
            Ok(reply) => {
                txn.with_attempt(|attempt, replication| {
                    attempt.queue_catalog(replication.partition_count())
                })?;
                let record_replies = |batch: &mut Batch| {
                    self.record_reply(batch, &reply);
                    carried.iter().for_each(|(it, reply)| it.context.record_reply(batch, reply));
                };
                let decided = txn.commit(record_replies).await?;
                trip.arrive(carried, decided);
                Ok((Ok(reply), decided))
            }
            Err(Halt::Abort(why)) => Err(why),
            // A deferred job might have failed first, or led somewhere else.
            Err(Halt::Error(_)) if txn.with_attempt(|attempt, _| attempt.deferred > 0)? => {
                Err(Abort::Mispredicted)
            }
            Err(Halt::Error(error)) => Ok((Err(Failure::Error(error)), txn.release().await?)),
        }
    }

    /// Coordinates the commit of a block that its gateway has run.
    async fn commit_interactive(&self, handoff: Handoff) -> Option<Ending> {
        let id = handoff.attempt;
        let txn = Txn::new(&self.shared, id, Some(self.coordinator), true);
        let began =
            Time(self.shared.state().now().0.saturating_sub(handoff.ran_for.as_micros() as u64));
        let mut attempt =
            Attempt::new(id, self.age, Some(self.coordinator), txn.catalog.clone(), began);
        // It cannot be tried again, so it waits for a busy participant as long as a last try would.
        attempt.tries = u32::MAX;
        let (mut steps_here, partitions) = (0, txn.partition_count());
        for (partition, steps, unsent) in handoff.participants {
            if partition == self.coordinator {
                (steps_here, attempt.deferred_here) = (steps, unsent);
            } else if partition.0 < partitions {
                attempt.participants.insert(partition, Participant::resumed(steps, unsent));
            }
        }
        // The branch here becomes the coordinator's own, unless a task has it. If it is gone, so are its locks.
        let whole =
            txn.with_branch(|branch| branch.steps == steps_here && branch.runner.take().is_some());
        if self.adopt(id)? || whole != Ok(true) {
            self.with_coordinator(|primary, replication| {
                if primary.branches.get(&id).is_some_and(|branch| branch.prepared.is_none()) {
                    primary.abort(replication, id);
                }
            });
            return self.ending(Err(Failure::Aborted(Abort::Lost(self.coordinator))), false);
        }
        self.shared.state().attempts.insert(id, attempt);
        match txn.commit(|batch| self.record_reply(batch, &[])).await {
            Ok(decided) => Some((Ok(Vec::new()), decided)),
            Err(why) => {
                self.shared.state().discard(id);
                self.ending(Err(Failure::Aborted(why)), false)
            }
        }
    }

    fn reserve(&self, counter: u64, count: u64) -> Option<Ending> {
        self.with_coordinator(|primary, replication| {
            let key = counter.to_be_bytes();
            let row = primary.rows(replication).get(COUNTERS, &key);
            let first = row.and_then(|row| row.try_into().ok()).map_or(0, u64::from_le_bytes);
            let mut batch = Batch::new();
            batch.put(COUNTERS, &key, &first.saturating_add(count).to_le_bytes());
            self.record_reply(&mut batch, &first.to_le_bytes());
            let barrier = primary.append(replication, batch, true);
            (Ok(first.to_le_bytes().to_vec()), Decided { barrier, recorded: true })
        })
    }
}
