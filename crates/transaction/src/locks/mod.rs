//! The lock table of one partition: who holds each key or range, and who waits for it.
//!
//! Invariant: the granted requests that overlap are all shared, all escrow, or one owner's.
//! Waiters are served in arrival order, but for `courtesy`, so none starves. The only way to unlock is
//! `release`, which frees all of an owner's locks; that makes the locking two-phase. Keys need not
//! exist to be locked, and a range covers the keys that might be put in it, so there are no phantoms.
//!
//! Nothing here blocks or reads a clock. Deadlocks can span partitions, so the caller breaks them,
//! by asking whom a waiter is behind.

mod courtesy;
mod escrow;
mod holders;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::collections::hash_map::Entry;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::Mode;
use crate::ids::{Age, AttemptId, CATALOG_NAME, Key};
use escrow::Envelope;
use holders::Holders;

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(crate) struct Owner {
    pub attempt: AttemptId,
    pub age: Age,
}

#[derive(Clone, Debug, Eq, PartialEq, Deserialize, Serialize)]
pub(crate) enum Target {
    Key(Key),
    /// From the first key up to, but without, the second.
    Range(Box<(Key, Key)>),
}

#[derive(Clone, Copy)]
struct Request {
    owner: Owner,
    mode: Mode,
    arrival: u64,
}

#[derive(Default)]
struct Queue {
    holders: Holders,
    waiters: VecDeque<Request>,
    /// For some of the columns on which the holders have claims.
    envelopes: Vec<Envelope>,
    /// How many have passed those who stand back, since one of them last stepped up.
    passes: u8,
}

struct RangeLock {
    target: Target,
    request: Request,
    granted: bool,
}

#[derive(Default)]
struct Holdings {
    held: SmallVec<[Target; 3]>,
    /// Its age, if it shares the catalog's lock without being in that key's queue.
    shares_catalog: Option<Age>,
    wanted: Option<Box<(Target, Request)>>,
}

#[derive(Default)]
pub(crate) struct LockTable {
    /// Most transactions name their keys, so a request for a range just looks through them all,
    /// and every request through all the ranges.
    keys: FxHashMap<Key, Queue>,
    ranges: Vec<RangeLock>,
    owners: FxHashMap<AttemptId, Holdings>,
    arrivals: u64,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(crate) enum Grant {
    Alone,
    /// Granted, but other owners hold the key too.
    Together,
    Queued,
}

impl Mode {
    fn conflicts_with(self, other: Mode) -> bool {
        self != other || self == Mode::Exclusive
    }

    /// The weakest mode that is at least both.
    fn join(self, other: Mode) -> Mode {
        if self == other { self } else { Mode::Exclusive }
    }
}

impl Target {
    pub fn start(&self) -> &Key {
        match self {
            Target::Key(key) => key,
            Target::Range(range) => &range.0,
        }
    }

    fn contains(&self, key: &Key) -> bool {
        match self {
            Target::Key(own) => own == key,
            Target::Range(range) => (&range.0..&range.1).contains(&key),
        }
    }

    fn overlaps(&self, other: &Target) -> bool {
        self.contains(other.start()) || other.contains(self.start())
    }

    fn covers(&self, other: &Target) -> bool {
        match (self, other) {
            (Target::Range(outer), Target::Range(inner)) => {
                outer.0 <= inner.0 && inner.1 <= outer.1
            }
            (Target::Key(_), Target::Range(_)) => false,
            (_, Target::Key(key)) => self.contains(key),
        }
    }
}

impl Queue {
    fn mode_of(&self, attempt: AttemptId) -> Option<Mode> {
        self.holders.get(attempt).map(|holder| holder.request.mode)
    }

    fn place_of(&self, request: &Request) -> usize {
        self.waiters.partition_point(|waiter| waiter.arrival < request.arrival)
    }

    fn enter(&mut self, request: Request) {
        self.waiters.insert(self.place_of(&request), request);
    }

    /// Takes out a waiter, if it is here, and returns whether that may free another. It does not if
    /// a neighbour holds up all the same ones, as when thousands of claims wait behind a reader.
    fn leave(&mut self, request: &Request) -> bool {
        let place = self.place_of(request);
        if self.waiters.get(place).is_none_or(|waiter| waiter.arrival != request.arrival) {
            return false;
        }
        self.waiters.remove(place);
        let neighbours = [place.wrapping_sub(1), place].map(|place| self.waiters.get(place));
        neighbours.into_iter().flatten().all(|other| other.mode.conflicts_with(request.mode))
    }
}

impl LockTable {
    /// Grants a lock, or queues for it. An owner waits for one lock at a time.
    pub fn acquire(&mut self, owner: Owner, target: Target, mode: Mode) -> Grant {
        self.request(owner, target, mode, false)
    }

    /// The same, for an owner that holds nothing in any other partition.
    pub fn acquire_only_here(&mut self, owner: Owner, target: Target, mode: Mode) -> Grant {
        self.request(owner, target, mode, true)
    }

    fn request(&mut self, owner: Owner, target: Target, mut mode: Mode, only_here: bool) -> Grant {
        let mut grant = Grant::Alone;
        let queue = match &target {
            Target::Key(key) => self.keys.get(key),
            Target::Range(_) => None,
        };
        if let Some(queue) = queue {
            match queue.mode_of(owner.attempt) {
                Some(held) if held.join(mode) == held => return Grant::Alone,
                Some(held) => mode = held.join(mode),
                None => grant = Grant::Together,
            }
        }
        let unopposed =
            queue.is_none() && self.ranges.is_empty() && matches!(target, Target::Key(_));
        // A claim is kept with its key, so an escrow lock is taken even under the owner's range.
        if mode != Mode::Escrow && self.has_range_over(owner.attempt, &target, mode) {
            return Grant::Alone;
        }

        let lateness = if unopposed { 0 } else { self.make_way(owner, &target, mode, only_here) };
        self.arrivals += 1;
        let request = Request { owner, mode, arrival: self.arrivals + lateness };
        if unopposed || self.blockers(&target, &request).next().is_none() {
            self.grant(target, request);
            return grant;
        }
        match &target {
            Target::Key(key) => self.keys.entry(key.clone()).or_default().enter(request),
            Target::Range(_) => {
                self.ranges.push(RangeLock { target: target.clone(), request, granted: false });
            }
        }
        let earlier = self
            .owners
            .entry(owner.attempt)
            .or_default()
            .wanted
            .replace(Box::new((target, request)));
        assert!(earlier.is_none(), "an owner waits for one lock at a time");
        Grant::Queued
    }

    /// Locks the catalog's name. Every branch shares this lock, so sharers are entered in its queue
    /// only while somebody holds or wants it exclusively.
    pub fn acquire_catalog(&mut self, owner: Owner, mode: Mode) -> Grant {
        let key = Key::catalog_name();
        if mode == Mode::Shared && !self.is_catalog_wanted() && !self.is_being_written(&key) {
            self.owners.entry(owner.attempt).or_default().shares_catalog = Some(owner.age);
            return Grant::Alone;
        }
        if mode == Mode::Exclusive {
            self.step_all_up();
        }
        let sharers = self.owners.iter_mut().filter_map(|(&attempt, holdings)| {
            Some(Owner { attempt, age: holdings.shares_catalog.take()? })
        });
        for owner in sharers.collect::<Vec<_>>() {
            self.grant(Target::Key(key.clone()), Request { owner, mode: Mode::Shared, arrival: 0 });
        }
        self.acquire(owner, Target::Key(key), mode)
    }

    fn has_range_over(&self, attempt: AttemptId, target: &Target, mode: Mode) -> bool {
        self.ranges.iter().any(|RangeLock { target: range, request, granted }| {
            *granted
                && request.owner.attempt == attempt
                && request.mode.join(mode) == request.mode
                && range.covers(target)
        })
    }

    fn grant(&mut self, target: Target, request: Request) {
        match &target {
            Target::Key(key) => {
                let holders = &mut self.keys.entry(key.clone()).or_default().holders;
                if let Some(held) = holders.get_mut(request.owner.attempt) {
                    return held.request.mode = request.mode;
                }
                holders.push(request);
            }
            Target::Range(_) => {
                self.ranges.push(RangeLock { target: target.clone(), request, granted: true });
            }
        }
        self.owners.entry(request.owner.attempt).or_default().held.push(target);
    }

    fn queues<'a>(&'a self, target: &'a Target) -> impl Iterator<Item = (&'a Key, &'a Queue)> {
        let (one, many) = match target {
            Target::Key(key) => (self.keys.get_key_value(key), None),
            Target::Range(_) => {
                (None, Some(self.keys.iter().filter(|(key, _)| target.contains(key))))
            }
        };
        one.into_iter().chain(many.into_iter().flatten())
    }

    /// Those whom a request must wait for: conflicting holders, and conflicting earlier waiters.
    /// It passes the waiters for anything that its owner holds, since they may be waiting for it.
    fn blockers<'a>(
        &'a self,
        target: &'a Target,
        request: &'a Request,
    ) -> impl Iterator<Item = Owner> + 'a {
        let me = request.owner.attempt;
        let held = move || self.owners.get(&me).into_iter().flat_map(|holdings| &holdings.held);
        let earlier = |other: &&Request| other.arrival < request.arrival;
        let on_keys = self.queues(target).flat_map(move |(key, queue)| {
            let passes = !queue.waiters.is_empty() && held().any(|mine| mine.contains(key));
            // The holders all have one mode, and a hot row has hundreds.
            let holders =
                queue.holders.requests().take_while(|held| held.mode.conflicts_with(request.mode));
            holders.chain(queue.waiters.iter().take_while(move |w| !passes && earlier(w)))
        });
        let on_ranges = self.ranges.iter().filter(move |range| {
            let passes = || held().any(|mine| mine.overlaps(&range.target));
            range.target.overlaps(target)
                && (range.granted || earlier(&&range.request) && !passes())
        });
        (on_ranges.map(|range| &range.request).chain(on_keys))
            .filter(move |other| {
                other.owner.attempt != me && other.mode.conflicts_with(request.mode)
            })
            .map(|other| other.owner)
    }

    pub fn is_catalog_wanted(&self) -> bool {
        self.keys.get(&Key::catalog_name()).is_some_and(|queue| !queue.waiters.is_empty())
    }

    /// Whether an owner holds nothing here, and waits to share the catalog's lock.
    pub fn only_wants_catalog(&self, attempt: AttemptId) -> bool {
        self.targets_of(attempt).is_empty()
            && self.wanted_by(attempt) == Some((&Target::Key(Key::catalog_name()), Mode::Shared))
    }

    /// Whether an owner has locked nothing here, but perhaps the catalog's name.
    fn holds_no_rows(&self, attempt: AttemptId) -> bool {
        self.targets_of(attempt).iter().all(|held| held.start().space() == CATALOG_NAME)
    }

    /// Those who hold no rows here, and wait to write a key that this owner is writing.
    pub fn newcomers_behind(&self, attempt: AttemptId) -> impl Iterator<Item = AttemptId> {
        let held = self.targets_of(attempt).iter().filter_map(|held| self.keys.get(held.start()));
        let written = held.filter(move |queue| queue.mode_of(attempt) == Some(Mode::Exclusive));
        let writers =
            written.flat_map(|queue| &queue.waiters).filter(|w| w.mode == Mode::Exclusive);
        writers.map(|waiter| waiter.owner.attempt).filter(|&it| self.holds_no_rows(it))
    }

    pub fn has_waiters(&self) -> bool {
        self.owners.values().any(|holdings| holdings.wanted.is_some())
    }

    /// The lock that an owner is queued for.
    pub fn wanted_by(&self, attempt: AttemptId) -> Option<(&Target, Mode)> {
        let (target, request) = self.owners.get(&attempt)?.wanted.as_deref()?;
        Some((target, request.mode))
    }

    /// One owner that this waiter is behind. It stays the same while the queue stands still.
    pub fn first_ahead_of(&self, attempt: AttemptId) -> Option<AttemptId> {
        let (target, request) = self.owners.get(&attempt)?.wanted.as_deref()?;
        // Behind a reader that waits for a hot row's holders, it is they who show the movement.
        let queue = self.keys.get(target.start()).filter(|_| matches!(target, Target::Key(_)));
        let holder = queue.into_iter().flat_map(|queue| queue.holders.requests());
        let holder = holder.map(|held| held.owner).find(|owner| owner.attempt != attempt);
        holder.or_else(|| self.blockers(target, request).next()).map(|owner| owner.attempt)
    }

    /// Every owner that this waiter is behind, some more than once.
    pub fn all_ahead_of(&self, attempt: AttemptId) -> impl Iterator<Item = AttemptId> {
        let wanted = self.owners.get(&attempt).and_then(|holdings| holdings.wanted.as_deref());
        let ahead = wanted.into_iter().flat_map(|(target, request)| self.blockers(target, request));
        ahead.map(|owner| owner.attempt)
    }

    /// An owner that this waiter is behind and that is no younger. Every deadlock has such a waiter.
    pub fn elder_ahead_of(&self, attempt: AttemptId) -> Option<AttemptId> {
        let (target, request) = self.owners.get(&attempt)?.wanted.as_deref()?;
        if request.stands_back() {
            return None;
        }
        let elder = self.blockers(target, request).find(|other| other.age <= request.owner.age);
        elder.map(|owner| owner.attempt)
    }

    /// Another holder of the key that this waiter wants, if both are waiting to strengthen their
    /// locks on it. That is a deadlock for certain.
    pub fn rival_upgrader(&self, attempt: AttemptId) -> Option<Owner> {
        let (Target::Key(key), _) = self.wanted_by(attempt)? else { return None };
        let queue = &self.keys[key];
        queue.mode_of(attempt)?;
        let mut others = queue.waiters.iter().map(|waiter| waiter.owner);
        others.find(|other| other.attempt != attempt && queue.mode_of(other.attempt).is_some())
    }

    pub fn held_by(&self, attempt: AttemptId) -> impl Iterator<Item = (&Target, Mode)> {
        let held = self.owners.get(&attempt).into_iter().flat_map(|holdings| &holdings.held);
        let keys = held.filter_map(move |target| match target {
            Target::Key(key) => Some((target, self.keys[key].mode_of(attempt)?)),
            Target::Range(_) => None,
        });
        let ranges =
            self.ranges.iter().filter(move |r| r.granted && r.request.owner.attempt == attempt);
        keys.chain(ranges.map(|range| (&range.target, range.request.mode)))
    }

    pub fn targets_of(&self, attempt: AttemptId) -> &[Target] {
        self.owners.get(&attempt).map_or(&[], |holdings| &holdings.held)
    }

    pub fn escrow_holders(&self, key: &Key) -> impl Iterator<Item = AttemptId> {
        let holders = self.keys.get(key).into_iter().flat_map(|queue| queue.holders.requests());
        holders.take_while(|held| held.mode == Mode::Escrow).map(|held| held.owner.attempt)
    }

    pub fn range_count(&self, attempt: AttemptId) -> usize {
        self.ranges.iter().filter(|range| range.request.owner.attempt == attempt).count()
    }

    pub fn is_being_written(&self, key: &Key) -> bool {
        let holder = self.keys.get(key).and_then(|queue| queue.holders.requests().next());
        holder.is_some_and(|holder| holder.mode == Mode::Exclusive)
    }

    pub fn is_exclusive(&self, attempt: AttemptId, key: &Key) -> bool {
        self.keys.get(key).and_then(|queue| queue.mode_of(attempt)) == Some(Mode::Exclusive)
            || self.has_range_over(attempt, &Target::Key(key.clone()), Mode::Exclusive)
    }

    /// Frees an owner's locks and its place in any queue. Returns the owners granted a lock by that.
    pub fn release(&mut self, attempt: AttemptId) -> Vec<AttemptId> {
        let Some(Holdings { held, wanted, .. }) = self.owners.remove(&attempt) else {
            return Vec::new();
        };
        let request = wanted.as_ref().map(|wanted| wanted.1);
        self.ranges.retain(|range| range.request.owner.attempt != attempt);
        let range_waiters = self.ranges.iter().filter(|range| !range.granted);
        let mut waiters: Vec<Request> = range_waiters.map(|range| range.request).collect();
        for target in held.into_iter().chain(wanted.map(|wanted| wanted.0)) {
            let Target::Key(key) = target else {
                waiters.extend(self.queues(&target).flat_map(|(_, queue)| &queue.waiters));
                continue;
            };
            let Entry::Occupied(mut entry) = self.keys.entry(key) else { continue };
            let queue = entry.get_mut();
            let was_holder = queue.mode_of(attempt).is_some();
            queue.holders.remove(attempt);
            let leaves_gap = request.is_some_and(|request| queue.leave(&request));
            // While two holders are left, whoever waited for the holders still does.
            if leaves_gap || was_holder && queue.holders.count() < 2 {
                // Nobody passes an exclusive waiter but those who hold the key, or a range over it.
                let exclusive = queue.waiters.iter().position(|w| w.mode == Mode::Exclusive);
                let front = exclusive.filter(|_| self.ranges.is_empty()).unwrap_or(usize::MAX);
                let hopeful = queue.waiters.iter().enumerate().filter(|&(place, waiter)| {
                    place <= front || queue.mode_of(waiter.owner.attempt).is_some()
                });
                waiters.extend(hopeful.map(|(_, waiter)| waiter));
            }
            if queue.holders.count() == 0 && queue.waiters.is_empty() {
                entry.remove();
            }
        }
        waiters.sort_by_key(|waiter| waiter.arrival);
        let waiters = waiters.into_iter().map(|waiter| waiter.owner.attempt);
        waiters.filter(|&waiter| self.grant_if_free(waiter)).collect()
    }

    fn grant_if_free(&mut self, attempt: AttemptId) -> bool {
        let wanted = self.owners.get(&attempt).and_then(|holdings| holdings.wanted.as_deref());
        if wanted.is_none_or(|(target, request)| self.blockers(target, request).next().is_some()) {
            return false;
        }
        let holdings = self.owners.get_mut(&attempt).expect("just seen");
        let (target, request) = *holdings.wanted.take().expect("just seen");
        match &target {
            Target::Key(key) => {
                let queue = self.keys.get_mut(key).expect("a waiter is in its key's queue");
                queue.waiters.remove(queue.place_of(&request));
            }
            Target::Range(_) => {
                self.ranges.retain(|range| range.request.arrival != request.arrival)
            }
        }
        self.grant(target, request);
        true
    }
}
