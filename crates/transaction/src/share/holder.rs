//! Taking shares from a counter's owner, and running jobs in them.

use std::cell::RefCell;
use std::rc::Rc;
use std::task::Waker;
use std::time::Duration;

use rustc_hash::FxHashMap;
use shardline_replication::{PartitionId, Time};
use shardline_store::Batch;

use super::entries::{SharedRanges, WantedRanges};
use super::offer::Offer;
use crate::coordinator::attempt::Attempt;
use crate::ids::{AttemptId, Key, Row, SHARES};
use crate::last_agent::rerun::{Rerun, Shadow};
use crate::locks::{LockMode, Owner, Target};
use crate::message::{Bytes, Finish, Op, encode};
use crate::participant::primary::Primary;
use crate::participant::writes::Change;
use crate::state::Shared;
use crate::timeouts::{TICK, TIDY, commit_time};
use crate::{Abort, Catalog, Claim, Engine, Halt, Mode, Txn};

/// A share asks for this many times the room that was lately wanted.
const HEADROOM: i128 = 4;
const SHORTEST_LIFE: Duration = TICK.saturating_mul(6);

/// A counter, by its owner and key.
pub(crate) type Counter = (PartitionId, Key);

#[derive(Default)]
pub(crate) struct Shares {
    pub holdings: FxHashMap<Counter, Holding>,
    /// As an owner: its last offer, and when it last gave a share.
    pub offered: Option<Offer>,
    pub granted_at: Time,
    pub ranges: SharedRanges,
    /// As a holder: how many renewals have failed.
    failures: u64,
}

#[derive(Default)]
pub(crate) struct Holding {
    pub current: Option<Rc<Share>>,
    pub is_renewing: bool,
    /// How long the last renewal took, if it succeeded.
    renewal_time: Option<Duration>,
    demand: Rc<RefCell<Vec<Room>>>,
    wanted_ranges: Rc<WantedRanges>,
    waiters: Vec<Waker>,
}

pub(crate) struct Share {
    pub id: AttemptId,
    /// It admits nothing after this, and is renewed from half-way there.
    pub until: Time,
    renew_at: Time,
    row: Bytes,
    offer: Option<Box<Offer>>,
    left: RefCell<Vec<Room>>,
    demand: Rc<RefCell<Vec<Room>>>,
    ranges: Vec<Target>,
    wanted_ranges: Rc<WantedRanges>,
}

/// How far a column may yet fall and rise, and the bounds that the owner then keeps it within.
#[derive(Clone, Copy)]
struct Room {
    column: u16,
    fall: i128,
    rise: i128,
    min: i128,
    max: i128,
}

impl Room {
    fn claims(self) -> [Claim; 2] {
        let Room { column, fall, rise, min, max } = self;
        [
            Claim { column, delta: -fall, min, max: max.saturating_sub(fall) },
            Claim { column, delta: rise, min: min.saturating_add(rise), max },
        ]
    }

    fn take(&mut self, claim: &Claim) -> bool {
        (self.fall, self.rise) = (self.fall + claim.delta.min(0), self.rise - claim.delta.max(0));
        self.fall >= 0 && self.rise >= 0 && claim.min <= self.min && self.max <= claim.max
    }

    fn want(&mut self, claim: &Claim) {
        self.fall = self.fall.saturating_sub(claim.delta.min(0).saturating_mul(HEADROOM));
        self.rise = self.rise.saturating_add(claim.delta.max(0).saturating_mul(HEADROOM));
        (self.min, self.max) = (self.min.max(claim.min), self.max.min(claim.max));
    }
}

impl Share {
    /// Admits all the claims or none. Room is never given back.
    pub fn admit(&self, claims: &[Claim]) -> bool {
        let (mut demand, mut left) = (self.demand.borrow_mut(), self.left.borrow().clone());
        for claim @ &Claim { column, .. } in claims {
            if demand.iter().all(|it| it.column != column) {
                demand.push(Room { column, fall: 0, rise: 0, min: i128::MIN, max: i128::MAX });
            }
            demand.iter_mut().filter(|it| it.column == column).for_each(|it| it.want(claim));
        }
        let fits = claims.iter().all(|claim| {
            left.iter_mut().find(|it| it.column == claim.column).is_some_and(|it| it.take(claim))
        });
        if fits {
            self.left.replace(left);
        }
        fits
    }

    pub fn admit_entry(&self, key: &Key, schema: (&dyn Engine, &Catalog)) -> bool {
        self.wanted_ranges.note(key, schema);
        self.ranges.iter().any(|range| range.contains(key))
    }
}

/// Its holders are the branches that a share waits for.
pub(super) fn lock_key(share: AttemptId) -> Key {
    Key::new(SHARES, &share.key())
}

impl Txn {
    /// Runs deferred jobs that were meant for a counter's owner.
    pub(crate) async fn run_in_share(&self, counter: Counter, jobs: &[Bytes]) -> Result<(), Abort> {
        // As at the owner, this waits for a change to the row's table, and then notices it.
        // A longer wait is left to the job itself, which may have a lock timeout.
        match self.lock(Target::Key(counter.1.clone()), Mode::KeyShare, Some(TIDY)).await {
            Err(Abort::LockTimeout) => return Err(Abort::Mispredicted),
            locked => locked?,
        }
        self.with_primary(|primary, _| {
            primary.note_read(self.attempt, &counter.1, false).map(drop)
        })??;
        // The first shares only show what room and which ranges are wanted.
        let (mut refused, mut tries, mut ranges) = (None, 0, 0);
        while tries < 3 + ranges {
            let share = self.share_of(&counter, refused).await?;
            let mark = self.with_primary(|it, _| it.locks.targets_of(self.attempt).len())?;
            self.with_primary(|primary, _| primary.outbox.has_held_shares = true)?;
            self.lock(Target::Key(lock_key(share.id)), Mode::Shared, None).await?;
            if let Some(writes) = self.run_on_copy(&counter, &share, jobs).await? {
                let entry = Key::new(SHARES, &[share.id.key(), self.attempt.key()].concat());
                return self.with_primary(|primary, replication| {
                    replication.count("run_in_share");
                    let branch = primary.branch(self.attempt);
                    branch.writes.set(entry, Change::Put(Row::from_vec(writes)));
                    branch.make_rare().share.offer = share.offer.clone();
                });
            }
            self.with_primary(|primary, _| primary.unlock_after(self.attempt, mark))?;
            (refused, tries, ranges) = (Some(share.id), tries + 1, share.wanted_ranges.count());
        }
        Err(Abort::Mispredicted)
    }

    /// Returns their encoded writes, unless they needed more than the share has.
    async fn run_on_copy(
        &self,
        (owner, key): &Counter,
        share: &Rc<Share>,
        jobs: &[Bytes],
    ) -> Result<Option<Vec<u8>>, Abort> {
        let (catalog, now) = (self.catalog(), self.shared.state().now());
        let shadow = Shadow::of_share(*owner, catalog.version, (key, &share.row.0), share.clone());
        let age = self.with_branch(|branch| branch.age)?;
        let attempt = Attempt::new(self.attempt, age, None, catalog, now);
        let mut copy = self.at(*owner);
        copy.rerun = Some(Rerun::new(self.partition(), attempt, vec![shadow]));
        for job in jobs {
            match copy.run_piece(job.0.clone()).await {
                Ok(_) => {}
                Err(Halt::Abort(Abort::Diverged)) => return Ok(None),
                Err(Halt::Abort(abort)) => return Err(abort),
                Err(Halt::Error(_)) => return Err(Abort::Mispredicted),
            }
        }
        let events = copy.with_writes(|writes| writes.event_count)?;
        self.with_branch(|branch| branch.make_rare().share.events += events)?;
        copy.with_writes(|writes| Some(encode(writes)))
    }

    /// No deadlock through this wait could be found, so it is short.
    async fn share_of(
        &self,
        counter: &Counter,
        refused: Option<AttemptId>,
    ) -> Result<Rc<Share>, Abort> {
        // One failure may mean only that the bounds were out of date.
        let (limit, most_failures) =
            self.with_primary(|it, node| (4 * commit_time(node), it.shares.failures + 1))?;
        let share = self.shared.within(limit, |state, waker| {
            let found = self.in_state(state, |primary, replication| {
                let is_hopeless = primary.shares.failures > most_failures;
                let (holding, now) = (
                    primary.shares.holdings.entry(counter.clone()).or_default(),
                    replication.now(),
                );
                let usable =
                    holding.current.clone().filter(|it| now < it.until && Some(it.id) != refused);
                if usable.is_none() && is_hopeless {
                    return None;
                }
                let is_due = usable.as_ref().is_none_or(|share| share.renew_at <= now);
                holding.waiters.extend(usable.is_none().then(|| waker.clone()));
                Some((usable, is_due && !std::mem::replace(&mut holding.is_renewing, true)))
            });
            let Ok(Some((usable, renews))) = found else { return Some(None) };
            if renews {
                let renewal = self.shared.clone().renew_share(self.partition(), counter.clone());
                state.scheduler.spawn(Box::pin(renewal));
            }
            usable.map(Some)
        });
        share.await.flatten().ok_or(Abort::Mispredicted)
    }

    /// At the owner. Replies with the row, unless the claims cannot be admitted.
    pub(crate) async fn grant_share(
        &self,
        key: Key,
        claims: &[Claim],
        ranges: &[Target],
    ) -> Result<Vec<u8>, Abort> {
        let limit = self.with_primary(|_, replication| TIDY.min(2 * commit_time(replication)))?;
        // Only the general write knows which inserts a full node is to take.
        let takes_writes = self.shared.state().replication.takes_writes(self.partition());
        if !ranges.is_empty() && (self.memory_is_short() || !takes_writes) {
            return Err(Abort::Mispredicted);
        }
        self.with_primary(|it, node| {
            ranges.iter().for_each(|range| it.shares.ranges.note(range, node.now()))
        })?;
        // A share cannot be recalled, so it does not pass even a waiter that yields.
        let has_turn = |primary: &Primary| {
            let owner = Owner { age: primary.branches[&self.attempt].age, attempt: self.attempt };
            !primary.locks.has_older_waiter(owner, &key, Mode::Escrow.into())
        };
        self.poll_for(limit, has_turn).await?.then_some(()).ok_or(Abort::Mispredicted)?;
        self.lock(Target::Key(key.clone()), Mode::Escrow, Some(limit)).await?;
        for range in ranges {
            self.lock(range.clone(), LockMode::Entries, Some(limit)).await?;
        }
        self.note_reads(ranges)?;
        let engine = self.shared.state().engine.clone();
        self.with_primary(|primary, replication| {
            primary.note_read(self.attempt, &key, false)?;
            let row = primary.rows(replication).get(key.space(), key.bytes());
            let row = row.filter(|row| {
                primary.locks.claim(self.attempt, &key, claims, |it| engine.counter(row, it))
            });
            primary.shares.granted_at = replication.now();
            row.map(<[u8]>::to_vec).ok_or(Abort::Mispredicted)
        })?
    }

    async fn take_share(
        &self,
        (owner, key): &Counter,
        room: &[Room],
        ranges: &[Target],
    ) -> Result<Bytes, Halt> {
        let claims = room.iter().flat_map(|room| room.claims()).collect();
        let prepare = Finish::Prepare { coordinator: self.partition(), early: false };
        let op = match ranges {
            [] => Op::Share(Box::new((key.clone(), claims))),
            _ => Op::ShareWithEntries(Box::new((key.clone(), claims, ranges.to_vec()))),
        };
        self.send_op(*owner, op, Some(prepare)).await.map(Bytes)
    }
}

impl Shared {
    /// A task. The share is an attempt only until it has its owner's vote. After that it is a row.
    async fn renew_share(self, here: PartitionId, counter: Counter) {
        let id = self.state().new_attempt_id();
        let txn = Txn::new(&self, id, Some(here), true);
        let began = self.state().now();
        let (demand, room, wanted_ranges) = {
            let state = &mut *self.state();
            let (age, now) = (state.new_age(), state.now());
            let Some(primary) = state.primaries.get_mut(&here) else { return };
            let holding = primary.shares.holdings.entry(counter.clone()).or_default();
            let (demand, wanted_ranges) = (holding.demand.clone(), holding.wanted_ranges.clone());
            primary.open(id, age, now);
            let mut attempt = Attempt::new(id, age, Some(here), txn.catalog.clone(), now);
            attempt.tries = Some(0);
            state.attempts.insert(id, Box::new(attempt));
            let room = demand.borrow().clone();
            demand
                .borrow_mut()
                .iter_mut()
                .for_each(|it| (it.fall, it.rise) = (it.fall / 2, it.rise / 2));
            (demand, room, wanted_ranges)
        };
        let engine = self.state().engine.clone();
        let ranges = wanted_ranges.for_renewal((&*engine, &txn.catalog));
        let row = txn.take_share(&counter, &room, &ranges).await.ok();
        let offer =
            txn.with_attempt(|attempt, _| attempt.rare_mut()?.shares.offer.take()).ok().flatten();
        let state = &mut *self.state();
        let share = txn.in_state(state, |primary, replication| {
            let (row, took, mut batch) = (row?, replication.now() - began, Batch::new());
            // Whoever needs the row waits this out, so it is only long enough for the next to come. The
            // estimate of a commit's time can be far too high beside one slow machine.
            let holding = primary.shares.holdings.entry(counter.clone()).or_default();
            let usual = holding.renewal_time.replace(took).unwrap_or_default().min(took);
            let life = (3 * usual).clamp(SHORTEST_LIFE, 2 * commit_time(replication));
            replication.count("share_taken");
            batch.put(SHARES, &id.key(), &encode(&counter));
            primary.append(replication, batch, false);
            primary.abort(replication, id);
            let (until, renew_at) = (replication.now() + life, replication.now() + life / 3);
            let (left, demand) = (room.into(), demand.clone());
            let wanted_ranges = wanted_ranges.clone();
            Some(Rc::new(Share {
                id,
                until,
                renew_at,
                row,
                offer,
                left,
                demand,
                ranges,
                wanted_ranges,
            }))
        });
        let share = share.ok().flatten();
        match share {
            Some(_) => _ = state.attempts.remove(&id),
            None => state.discard(id),
        }
        let Some(primary) = state.primaries.get_mut(&here) else { return };
        let Some(holding) = primary.shares.holdings.get_mut(&counter) else { return };
        holding.is_renewing = false;
        holding.waiters.drain(..).for_each(Waker::wake);
        if share.is_none() {
            primary.shares.failures += 1;
            // Its bounds may be out of date.
            demand.borrow_mut().clear();
            wanted_ranges.clear();
        }
        holding.current = share.or(holding.current.take());
    }
}
