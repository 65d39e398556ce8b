//! Those who hold one key, in the order that they were granted it.
//!
//! Nearly every key has one holder, which is kept inline. A hot row has a holder for each payment in
//! flight, so thousands after a stall. Finding or dropping one must not walk the others, or the
//! stall would make each payment slower and so feed itself.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;

use super::Request;
use crate::Claim;
use crate::ids::AttemptId;

pub(super) struct Holder {
    pub request: Request,
    pub claims: Vec<Claim>,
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
}

impl Holders {
    pub fn count(&self) -> usize {
        usize::from(self.first.is_some()) + self.others.as_ref().map_or(0, |o| o.places.len())
    }

    pub fn iter(&self) -> impl Iterator<Item = &Holder> {
        self.first.iter().chain(self.others.iter().flat_map(|others| others.by_place.values()))
    }

    pub fn requests(&self) -> impl Iterator<Item = &Request> {
        self.iter().map(|holder| &holder.request)
    }

    pub fn get(&self, attempt: AttemptId) -> Option<&Holder> {
        self.first.as_ref().filter(|first| first.attempt() == attempt).or_else(|| {
            let others = self.others.as_ref()?;
            others.by_place.get(others.places.get(&attempt)?)
        })
    }

    pub fn get_mut(&mut self, attempt: AttemptId) -> Option<&mut Holder> {
        self.first.as_mut().filter(|first| first.attempt() == attempt).or_else(|| {
            let others = self.others.as_mut()?;
            others.by_place.get_mut(others.places.get(&attempt)?)
        })
    }

    pub fn push(&mut self, request: Request) {
        let holder = Holder { request, claims: Vec::new() };
        if self.first.is_none() {
            self.first = Some(holder);
            return;
        }
        let others = self.others.get_or_insert_default();
        let place = others.by_place.last_key_value().map_or(0, |(last, _)| last + 1);
        others.places.insert(holder.attempt(), place);
        others.by_place.insert(place, holder);
    }

    pub fn remove(&mut self, attempt: AttemptId) {
        let was_first = self.first.take_if(|first| first.attempt() == attempt).is_some();
        let Some(others) = &mut self.others else { return };
        if !was_first {
            others.places.remove(&attempt).and_then(|place| others.by_place.remove(&place));
        } else if let Some((_, next)) = others.by_place.pop_first() {
            others.places.remove(&next.attempt());
            self.first = Some(next);
        }
    }
}
