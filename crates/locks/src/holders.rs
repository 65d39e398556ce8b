//! Those who hold one key, in the order that they were granted it, but with the weaker modes last.
//!
//! Nearly every key has one holder, which is kept inline. A hot row has a holder for each payment in
//! flight, so thousands after a stall. Finding or dropping one must not walk the others, or the
//! stall would make each payment slower and so feed itself.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;
use shardline_store::Mode;

use super::{LockMode, Request};
use crate::Claim;
use crate::ids::AttemptId;

pub(super) struct Holder {
    pub request: Request,
    pub claims: Vec<Claim>,
    /// Whether it has held an escrow lock at the same time as another.
    pub has_overlapped: bool,
}

#[derive(Default)]
pub(super) struct Holders {
    /// None only if there are no others either.
    first: Option<Holder>,
    others: Option<Box<Others>>,
}

/// By [`Holder::line`].
type Others = [Line; 3];

/// Holders leave in about the order that they came. One that leaves early makes a gap.
#[derive(Default)]
struct Line {
    holders: VecDeque<Option<Holder>>,
    /// The ticket of the first of those. The others' follow it.
    start: usize,
    tickets: FxHashMap<AttemptId, usize>,
}

impl Line {
    #[inline]
    fn place_of(&self, attempt: AttemptId) -> Option<usize> {
        match self.holders.back()? {
            Some(last) if last.attempt() == attempt => Some(self.holders.len() - 1),
            _ => Some(self.tickets.get(&attempt)? - self.start),
        }
    }

    fn push(&mut self, holder: Holder) {
        self.tickets.insert(holder.attempt(), self.start + self.holders.len());
        self.holders.push_back(Some(holder));
    }

    fn remove(&mut self, attempt: AttemptId) -> Option<Holder> {
        let holder = self.holders[self.tickets.remove(&attempt)? - self.start].take();
        while self.holders.pop_front_if(|it| it.is_none()).is_some() {
            self.start += 1;
        }
        // Gaps pile up behind a holder that stays.
        if self.holders.len() > 4 * self.tickets.len() + 8 {
            self.holders.retain(Option::is_some);
            let attempts = self.holders.iter().flatten().map(Holder::attempt);
            self.tickets.extend(attempts.zip(self.start..));
        }
        holder
    }
}

impl Holder {
    fn attempt(&self) -> AttemptId {
        self.request.owner.attempt
    }

    /// Different modes that go together have different lines, so each line has only one mode.
    fn line(&self) -> usize {
        match self.request.mode {
            LockMode::Exists => 2,
            LockMode::KeyShare | LockMode::LentToUpdate(_) => 1,
            _ => 0,
        }
    }
}

impl Holders {
    #[inline]
    fn lines(&self) -> &[Line] {
        self.others.as_deref().map_or(&[], |lines| lines)
    }

    pub fn count(&self) -> usize {
        usize::from(self.first.is_some())
            + self.lines().iter().map(|it| it.tickets.len()).sum::<usize>()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Holder> {
        self.first.iter().chain(self.lines().iter().flat_map(|line| line.holders.iter().flatten()))
    }

    #[inline]
    pub fn first(&self) -> Option<&Request> {
        self.first.as_ref().map(|holder| &holder.request)
    }

    pub fn requests(&self) -> impl Iterator<Item = &Request> {
        self.iter().map(|holder| &holder.request)
    }

    /// Those that conflict with a mode. It does not walk the others.
    pub fn against(&self, mode: LockMode) -> impl Iterator<Item = &Request> {
        let conflicts = move |it: &&Request| it.mode.conflicts_with(mode);
        let others = self.lines().iter().flat_map(move |line| {
            line.holders.iter().flatten().map(|it| &it.request).take_while(conflicts)
        });
        self.first().filter(conflicts).into_iter().chain(others)
    }

    #[inline]
    pub fn get(&self, attempt: AttemptId) -> Option<&Holder> {
        self.first.as_ref().filter(|first| first.attempt() == attempt).or_else(|| {
            self.lines().iter().find_map(|line| line.holders[line.place_of(attempt)?].as_ref())
        })
    }

    #[inline]
    pub fn get_mut(&mut self, attempt: AttemptId) -> Option<&mut Holder> {
        self.first.as_mut().filter(|first| first.attempt() == attempt).or_else(|| {
            let mut lines = self.others.as_mut()?.iter_mut();
            lines.find_map(|line| {
                line.place_of(attempt).and_then(|place| line.holders[place].as_mut())
            })
        })
    }

    /// Whether two of them are in the first line.
    pub fn has_two_sharers(&self) -> bool {
        self.iter().nth(1).is_some_and(|second| second.line() == 0)
    }

    /// For a key that nobody holds.
    #[inline]
    pub fn grant_first(&mut self, request: Request) {
        self.first = Some(Holder { request, claims: Vec::new(), has_overlapped: false });
    }

    /// Drops the holder, if there is just one.
    #[inline]
    pub fn remove_only(&mut self) -> bool {
        if self.others.is_some() {
            self.others.take_if(|lines| lines.iter().all(|line| line.holders.is_empty()));
        }
        if self.others.is_none() {
            self.first = None;
        }
        self.others.is_none()
    }

    /// Adds a holder or strengthens its lock. Returns whether it is new.
    pub fn grant(&mut self, request: Request) -> bool {
        let is_new = self.get(request.owner.attempt).is_none();
        let earlier = if is_new { None } else { self.remove(request.owner.attempt) };
        let (claims, has_overlapped) =
            earlier.map(|it| (it.claims, it.has_overlapped)).unwrap_or_default();
        let mut holder = Holder { request, claims, has_overlapped };
        let Some(first) = &mut self.first else {
            self.first = Some(holder);
            return is_new;
        };
        // Any other such holders have already met the first.
        if first.request.mode == request.mode && request.mode.access() == Mode::Escrow {
            (first.has_overlapped, holder.has_overlapped) = (true, true);
        }
        if holder.line() < first.line() {
            std::mem::swap(first, &mut holder);
        }
        self.others.get_or_insert_default()[holder.line()].push(holder);
        is_new
    }

    pub fn remove(&mut self, attempt: AttemptId) -> Option<Holder> {
        let first = self.first.take_if(|first| first.attempt() == attempt);
        let Some(lines) = &mut self.others else { return first };
        if first.is_none() {
            return lines.iter_mut().find_map(|line| line.remove(attempt));
        }
        let pop = |line: &mut Line| line.remove(line.holders.front()?.as_ref()?.attempt());
        self.first = lines.iter_mut().find_map(pop);
        first
    }
}

#[cfg(test)]
mod tests {
    use shardline_replication::Incarnation;

    use super::*;
    use crate::Age;
    use crate::Owner;

    #[test]
    fn those_that_stay_keep_their_order_and_those_that_go_leave_nothing() {
        let (mut dice, mut holders, mut list) =
            (fastrand::Rng::with_seed(0), Holders::default(), Vec::new());
        for number in 0..5000 {
            let attempt = AttemptId::new(Incarnation(0), number);
            let owner = Owner { age: Age { micros: number, tie: 0 }, attempt };
            assert!(holders.grant(Request::new(owner, LockMode::Escrow)));
            list.push(attempt);
            let staying = if number % 1000 < 800 { 2 } else { 0 };
            while list.len() > dice.usize(staying..20) {
                let gone = list.remove(dice.usize(staying..list.len()));
                assert_eq!(holders.remove(gone).map(|it| it.attempt()), Some(gone));
                assert!(holders.get(gone).is_none());
            }
            assert!(holders.iter().map(Holder::attempt).eq(list.iter().copied()));
            assert!(
                list.iter().all(|&it| holders.get_mut(it).is_some_and(|own| own.attempt() == it))
            );
            assert!(
                holders.count() == list.len()
                    && holders.lines().iter().all(|it| it.holders.len() < 100)
            );
        }
    }
}
