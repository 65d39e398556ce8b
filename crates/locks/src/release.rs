//! Giving up locks and places in queues, and granting what that frees. Each of these returns the
//! waiters that it has granted a lock.

use std::ops::Range;
use std::rc::Rc;

use rustc_hash::FxHashSet;

use super::{Held, Holdings, LockMode, LockTable, Owner, Queue, Request, Target};
use crate::ids::{AttemptId, Key};

/// After an owner with more locks than this, their room is freed at once.
const MANY_LOCKS: usize = 64;

impl LockTable {
    /// Frees all of an owner's locks, and its place in any queue.
    pub fn release(&mut self, attempt: AttemptId) -> Vec<AttemptId> {
        let (mut hopeful, is_contended) = (Vec::new(), self.has_waiters());
        if is_contended || !self.barriers.is_empty() {
            self.dequeue(attempt, &mut hopeful);
            self.remove_barriers(attempt, &mut hopeful);
        }
        if let Some(Holdings { held, .. }) = &self.owners.remove(&attempt) {
            for held in held.iter().rev() {
                self.unlock(attempt, held, &mut hopeful);
            }
            if held.len() > MANY_LOCKS {
                self.trim();
            }
        }
        if is_contended { self.grant_all(hopeful) } else { Vec::new() }
    }

    /// Frees all but the first so many. Locking stays two-phase if nothing was read under them.
    pub fn release_after(&mut self, attempt: AttemptId, count: usize) -> Vec<AttemptId> {
        let mut hopeful = Vec::new();
        self.dequeue(attempt, &mut hopeful);
        while let Some(holdings) = self.owners.get_mut(&attempt).filter(|it| it.held.len() > count)
            && let Some(held) = holdings.held.pop()
        {
            self.unlock(attempt, &held, &mut hopeful);
        }
        self.grant_all(hopeful)
    }

    /// Frees some keys of an owner that will take no more, or has read nothing under them.
    pub fn release_keys(&mut self, attempt: AttemptId, keys: &[Key]) -> Vec<AttemptId> {
        let (mut hopeful, mut freed) = (Vec::new(), Vec::new());
        if let Some(Holdings { held, .. }) = self.owners.get_mut(&attempt) {
            let many = (keys.len() > 16).then(|| FxHashSet::from_iter(keys));
            let has =
                |key: &Key| many.as_ref().map_or_else(|| keys.contains(key), |it| it.contains(key));
            held.retain(|held| match *held {
                Held::Key(spot) if has(self.keys[spot].target.start()) => {
                    freed.push(Held::Key(spot));
                    false
                }
                Held::Key(_) | Held::Range(_) => true,
            });
        }
        freed.iter().for_each(|held| self.unlock(attempt, held, &mut hopeful));
        self.grant_all(hopeful)
    }

    /// The same for the locks that it was granted in these places.
    pub fn release_among(&mut self, attempt: AttemptId, places: Range<usize>) -> Vec<AttemptId> {
        let holdings = self.owners.get_mut(&attempt);
        let freed = holdings.map(|it| Vec::from_iter(it.held.drain(places))).unwrap_or_default();
        let mut hopeful = Vec::new();
        freed.iter().for_each(|held| self.unlock(attempt, held, &mut hopeful));
        self.grant_all(hopeful)
    }

    /// Makes some of an owner's exclusive locks shared. It must have no write under them. An `Entry`
    /// lock stays, since it goes with holders that a shared one would conflict with.
    pub fn share_keys(&mut self, attempt: AttemptId, keys: &[Key]) -> Vec<AttemptId> {
        let mut hopeful = Vec::new();
        for key in keys {
            if let Some(queue) = self.keys.get_mut(key)
                && let Some(Request { mode, .. }) =
                    queue.holders.get_mut(attempt).map(|it| &mut it.request)
                && mode.join(LockMode::Shared) == *mode
            {
                *mode = LockMode::Shared;
                hopeful.extend(queue.waiters.iter().map(|it| it.owner));
            }
        }
        self.grant_all(hopeful)
    }

    /// Whether an owner waits, and lets others pass.
    pub fn yields(&self, attempt: AttemptId) -> bool {
        self.wanted(attempt).is_some_and(|(_, request)| request.yields)
    }

    /// Lets others pass a waiter, or stops them again.
    pub fn set_yielding(&mut self, attempt: AttemptId, yields: bool) -> Vec<AttemptId> {
        let wanted = self.owners.get_mut(&attempt).and_then(|it| it.wanted.as_deref_mut());
        let Some((target, request)) = wanted else { return Vec::new() };
        request.yields = yields;
        let (target, request, mut hopeful) = (target.clone(), *request, Vec::new());
        match &target {
            Target::Key(key) => {
                let queue = self.keys.get_mut(key).expect("a waiter is in its key's queue");
                let place = queue.place_of(request.owner);
                queue.waiters[place] = request;
            }
            Target::Range(_) => {
                let mut waiting = self.wanted_ranges.iter_mut();
                let own = waiting.find(|range| range.request.owner == request.owner);
                own.expect("a waiter is among the ranges").request = request;
            }
        }
        if yields {
            self.collect_waiters(&target, &request, &mut hopeful);
        }
        self.grant_all(hopeful)
    }

    /// Parks a waiter for a key, or lets it be granted again.
    pub fn set_parked(&mut self, attempt: AttemptId, is_parked: bool) -> Vec<AttemptId> {
        self.requeue(attempt, |request| request.is_parked = is_parked)
    }

    /// Gives a waiter for a key the place of one with this age. It is no longer parked.
    pub fn move_up(&mut self, owner: Owner) -> Vec<AttemptId> {
        if self.wanted(owner.attempt).is_some_and(|(_, it)| it.owner == owner && !it.is_parked) {
            return Vec::new();
        }
        self.requeue(owner.attempt, |request| (request.owner, request.is_parked) = (owner, false))
    }

    fn requeue(&mut self, attempt: AttemptId, change: impl FnOnce(&mut Request)) -> Vec<AttemptId> {
        let Some((target, mut request)) = self.take_wanted(attempt) else { return Vec::new() };
        change(&mut request);
        self.enqueue(&target, request);
        let mut hopeful = vec![request.owner];
        if request.is_parked {
            self.collect_waiters(&target, &request, &mut hopeful);
        }
        self.grant_all(hopeful)
    }

    /// Replaces an owner's barriers. Whoever was queued behind those that they hold up may now go first.
    pub fn raise_barriers(
        &mut self,
        owner: Owner,
        targets: Rc<[Target]>,
        mode: LockMode,
    ) -> Vec<AttemptId> {
        self.barriers.retain(|(_, it)| it.owner.attempt != owner.attempt);
        let request = Request::new(owner, mode);
        self.barriers.extend((!targets.is_empty()).then_some((targets, request)));
        let waiters = self.owners.values().filter_map(|it| Some(it.wanted.as_ref()?.1.owner));
        self.grant_all(waiters.collect())
    }

    pub fn lift_barriers(&mut self, attempt: AttemptId) -> Vec<AttemptId> {
        let mut hopeful = Vec::new();
        self.remove_barriers(attempt, &mut hopeful);
        self.grant_all(hopeful)
    }

    /// Has an owner's barriers let whole transactions by.
    pub fn bar_only_blocks(&mut self, attempt: AttemptId) -> Vec<AttemptId> {
        let mut hopeful = Vec::new();
        if let Some(own) = self.barriers.iter_mut().find(|(_, it)| it.owner.attempt == attempt) {
            let (targets, request) = own.clone();
            own.1.yields = true;
            targets.iter().for_each(|target| self.collect_waiters(target, &request, &mut hopeful));
        }
        self.grant_all(hopeful)
    }

    pub fn pass_barriers(&mut self, waiter: Owner) -> Vec<AttemptId> {
        if let Some(it) = self.owners.get_mut(&waiter.attempt) {
            it.passes_barriers = true;
        }
        self.grant_all(vec![waiter])
    }

    fn remove_barriers(&mut self, attempt: AttemptId, hopeful: &mut Vec<Owner>) {
        let own = self.barriers.extract_if(.., |(_, it)| it.owner.attempt == attempt);
        for (targets, request) in Vec::from_iter(own) {
            targets.iter().for_each(|target| self.collect_waiters(target, &request, hopeful));
        }
    }

    fn dequeue(&mut self, attempt: AttemptId, hopeful: &mut Vec<Owner>) {
        if let Some((target, request)) = self.take_wanted(attempt) {
            self.collect_waiters(&target, &request, hopeful);
            if let Target::Key(key) = target
                && let Ok(spot) = self.keys.find(&key)
                && self.keys[spot].queue.is_unused()
            {
                self.keys.remove(spot);
            }
        }
    }

    fn take_wanted(&mut self, attempt: AttemptId) -> Option<(Target, Request)> {
        let (target, request) = *self.owners.get_mut(&attempt)?.wanted.take()?;
        self.waiting -= 1;
        match &target {
            Target::Key(key) => {
                let queue = self.keys.get_mut(key).expect("a waiter is in its key's queue");
                queue.waiters.remove(queue.place_of(request.owner));
            }
            Target::Range(_) => {
                self.wanted_ranges.retain(|range| range.request.owner != request.owner)
            }
        }
        Some((target, request))
    }

    /// The key waiters that a request may have been holding up.
    fn collect_waiters(&self, target: &Target, request: &Request, hopeful: &mut Vec<Owner>) {
        let open = self.queues(target).filter(|(_, queue)| !queue.is_held_exclusively());
        let waiters = open.flat_map(|(_, queue)| &queue.waiters);
        hopeful.extend(waiters.filter(|it| it.conflicts_with(request)).map(|it| it.owner));
    }

    #[inline(always)]
    fn unlock(&mut self, attempt: AttemptId, held: &Held, hopeful: &mut Vec<Owner>) {
        if let Held::Key(spot) = *held
            && let queue = &mut self.keys[spot].queue
            && queue.waiters.is_empty()
            && queue.holders.remove_only()
        {
            return self.keys.remove(spot);
        }
        self.unlock_among_others(attempt, held, hopeful);
    }

    #[inline(never)]
    fn unlock_among_others(&mut self, attempt: AttemptId, held: &Held, hopeful: &mut Vec<Owner>) {
        let spot = match held {
            Held::Key(spot) => *spot,
            Held::Range(range) => {
                let request =
                    self.ranges.remove(attempt, range).expect("it holds the range").request;
                if let Some(holdings) = self.owners.get_mut(&attempt) {
                    holdings.ranges -= 1;
                }
                return self.collect_waiters(range, &request, hopeful);
            }
        };
        let may_be_passed = self.has_ranges() || self.has_barriers();
        let queue = &mut self.keys[spot].queue;
        queue.holders.remove(attempt);
        // While two sharers are left, whoever waited for the holders still does.
        if !queue.waiters.is_empty() && !queue.holders.has_two_sharers() {
            // Nobody passes an exclusive waiter but those who hold the key or a range over it, or
            // who want only its existence; or anybody, while it waits at a barrier.
            let is_barrier = |it: &Request| it.mode.is_exclusive() && !it.stands_aside();
            let barrier = queue.waiters.iter().position(is_barrier);
            let front = barrier.filter(|_| !may_be_passed).unwrap_or(usize::MAX);
            let waiters = queue.waiters.iter().enumerate().filter(|&(place, waiter)| {
                place <= front
                    || waiter.mode == LockMode::Exists
                    || queue.mode_of(waiter.owner.attempt).is_some()
            });
            hopeful.extend(waiters.map(|(_, waiter)| waiter.owner));
        }
        if queue.is_unused() {
            self.keys.remove(spot);
        }
    }

    /// Waiters for ranges are few, and are all tried.
    fn grant_all(&mut self, mut hopeful: Vec<Owner>) -> Vec<AttemptId> {
        hopeful.extend(self.wanted_ranges.iter().map(|range| range.request.owner));
        hopeful.sort_unstable();
        let mut granted = Vec::new();
        for Owner { attempt, .. } in hopeful {
            if self
                .wanted(attempt)
                .is_some_and(|(target, request)| !self.is_blocked(target, request))
            {
                self.grant_phase(attempt, &mut granted);
            }
        }
        granted
    }

    /// Grants a waiter its lock, and with it all who wait to share that. In strict order of age, a
    /// queue of mixed modes would be served nearly one at a time.
    fn grant_phase(&mut self, first: AttemptId, granted: &mut Vec<AttemptId>) {
        let mut phase = vec![first];
        if let Some((Target::Key(key), Request { mode, .. })) = self.wanted(first)
            && !mode.is_exclusive()
        {
            let queue = self.keys.get(key).expect("a waiter is in its key's queue");
            let alike = queue.waiters.iter().filter(|it| it.mode == *mode && !it.is_parked);
            let alike = alike.map(|it| it.owner.attempt);
            phase.extend(alike.filter(|&it| it != first && !self.waits_at_barrier(it)));
        }
        for attempt in phase {
            if self.holders_blocking(attempt).next().is_none() {
                let (target, request) = self.take_wanted(attempt).expect("it is waiting");
                self.grant(&target, None, request);
                granted.push(attempt);
            }
        }
    }
}

impl Queue {
    fn is_held_exclusively(&self) -> bool {
        self.holders.first().is_some_and(|held| held.mode == LockMode::Exclusive)
    }
}
