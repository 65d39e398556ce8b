//! Those who hold one key, in the order that they were granted it, but with the key-sharers last.
//!
//! Nearly every key has one holder, which is kept inline. A hot row has a holder for each payment in
//! flight, so thousands after a stall. Finding or dropping one must not walk the others, or the
//! stall would make each payment slower and so feed itself.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;

use super::{LockMode, Request};
use crate::Claim;
use crate::ids::AttemptId;

const FIRST_KEY_SHARE_PLACE: u64 = 1 << 62;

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

#[derive(Default)]
struct Others {
    by_place: BTreeMap<u64, Holder>,
    places: FxHashMap<AttemptId, u64>,
}

impl Holder {
    fn attempt(&self) -> AttemptId {
        self.request.owner.attempt
    }

    fn is_key_sharer(&self) -> bool {
        self.request.mode == LockMode::KeyShare
    }
}

impl Holders {
    pub fn count(&self) -> usize {
        usize::from(self.first.is_some()) + self.others.as_ref().map_or(0, |o| o.places.len())
    }

    pub fn iter(&self) -> impl Iterator<Item = &Holder> {
        self.first.iter().chain(self.others.iter().flat_map(|others| others.by_place.values()))
    }

    #[inline]
    pub fn first(&self) -> Option<&Request> {
        self.first.as_ref().map(|holder| &holder.request)
    }

    pub fn requests(&self) -> impl Iterator<Item = &Request> {
        self.iter().map(|holder| &holder.request)
    }

    #[inline]
    pub fn get(&self, attempt: AttemptId) -> Option<&Holder> {
        self.first.as_ref().filter(|first| first.attempt() == attempt).or_else(|| {
            let others = self.others.as_ref()?;
            others.by_place.get(others.places.get(&attempt)?)
        })
    }

    #[inline]
    pub fn get_mut(&mut self, attempt: AttemptId) -> Option<&mut Holder> {
        self.first.as_mut().filter(|first| first.attempt() == attempt).or_else(|| {
            let others = self.others.as_mut()?;
            others.by_place.get_mut(others.places.get(&attempt)?)
        })
    }

    /// Whether two of them hold more than a key-share lock.
    pub fn has_two_sharers(&self) -> bool {
        self.iter().nth(1).is_some_and(|second| !second.is_key_sharer())
    }

    /// For a key that nobody holds.
    #[inline]
    pub fn grant_first(&mut self, request: Request) {
        self.first = Some(Holder { request, claims: Vec::new(), has_overlapped: false });
    }

    /// Drops the holder, if there is just one.
    #[inline]
    pub fn remove_only(&mut self) -> bool {
        let is_alone = self.others.as_ref().is_none_or(|others| others.places.is_empty());
        if is_alone {
            *self = Holders::default();
        }
        is_alone
    }

    /// Adds a holder or strengthens its lock. Returns whether it is new.
    pub fn grant(&mut self, request: Request) -> bool {
        let earlier = self.remove(request.owner.attempt);
        let is_new = earlier.is_none();
        let (claims, has_overlapped) =
            earlier.map(|it| (it.claims, it.has_overlapped)).unwrap_or_default();
        let mut holder = Holder { request, claims, has_overlapped };
        let Some(first) = &mut self.first else {
            self.first = Some(holder);
            return is_new;
        };
        // Any other such holders have already met the first.
        if (first.request.mode, request.mode) == (LockMode::Escrow, LockMode::Escrow) {
            (first.has_overlapped, holder.has_overlapped) = (true, true);
        }
        if first.is_key_sharer() && !holder.is_key_sharer() {
            std::mem::swap(first, &mut holder);
        }
        let others = self.others.get_or_insert_default();
        let start = if holder.is_key_sharer() { FIRST_KEY_SHARE_PLACE } else { 0 };
        let last = others.by_place.range(start..start + FIRST_KEY_SHARE_PLACE).next_back();
        let place = last.map_or(start, |(last, _)| last + 1);
        others.places.insert(holder.attempt(), place);
        others.by_place.insert(place, holder);
        is_new
    }

    pub fn remove(&mut self, attempt: AttemptId) -> Option<Holder> {
        let first = self.first.take_if(|first| first.attempt() == attempt);
        let Some(others) = &mut self.others else { return first };
        if first.is_none() {
            return others.by_place.remove(&others.places.remove(&attempt)?);
        }
        if let Some((_, next)) = others.by_place.pop_first() {
            others.places.remove(&next.attempt());
            self.first = Some(next);
        }
        first
    }
}
