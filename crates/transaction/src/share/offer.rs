//! Which counters are shared out, as their owners say and as coordinators remember.

use std::time::Duration;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use shardline_replication::{PartitionId, Replication, Time};

use crate::coordinator::attempt::Attempt;
use crate::ids::{AttemptId, Key};
use crate::locks::LockMode;
use crate::message::Op;
use crate::participant::branch::Branch;
use crate::participant::primary::Primary;
use crate::timeouts::{FAILOVER, GIVE_UP, TIDY};
use crate::{Catalog, Engine, PartitionMap};

const MOST_SHARES: u32 = 32;
/// So many that no holder gets enough packets to need aggregators of its own.
const SHARES_AT_THRESHOLD: u32 = 10;
/// Among many nodes, no two additions share a packet, and the owner's network fills long before its
/// thread does. So a counter is shared out at so many times less.
const EARLIER_IF_LARGE: u32 = 5;
const PARTITIONS_OF_LARGE_CLUSTER: u32 = 2048;

#[derive(Clone, Debug, Deserialize, Serialize)]
pub(crate) struct Offer {
    pub owner: PartitionId,
    pub key: Key,
    /// That by which the key is distributed, which is all that a coordinator knows of a job.
    hash: u64,
    shares: u32,
}

#[cfg(test)]
impl Offer {
    pub fn of_one_share(owner: PartitionId, key: Key, hash: u64) -> Offer {
        Offer { owner, key, hash, shares: 1 }
    }
}

/// An attempt's part.
#[derive(Default)]
pub(crate) struct ShareUse {
    owners: Vec<PartitionId>,
    /// If it is a share: what came with its owner's vote.
    pub(super) offer: Option<Box<Offer>>,
}

impl ShareUse {
    pub fn keep_offer(&mut self, offer: Box<Offer>) {
        self.offer = Some(offer);
    }
}

impl Attempt {
    /// The partitions whose counters it adds to by way of shares.
    pub fn share_owners(&self) -> &[PartitionId] {
        self.rare().map_or(&[], |it| &it.shares.owners)
    }
}

/// The part of a branch that has run jobs in a share.
#[derive(Default)]
pub(crate) struct InShare {
    /// The share's, for the attempt's coordinator.
    pub(super) offer: Option<Box<Offer>>,
    pub(super) events: u32,
    /// When its attempt was last told that it holds up the share.
    pub(super) told_at: Time,
}

impl Branch {
    /// How many it has published there. They are not among its own writes.
    pub fn events_in_shares(&self) -> u32 {
        self.rare().map_or(0, |it| it.share.events)
    }
}

#[derive(Default)]
pub(crate) struct Offers {
    /// By owner, each with when it lapses.
    accepted: FxHashMap<PartitionId, (Offer, Time)>,
    /// For how long each owner's were last declined, and until when.
    declined: FxHashMap<PartitionId, (Duration, Time)>,
}

impl Offers {
    pub fn accept(&mut self, offer: Offer, now: Time) {
        if self.declined.get(&offer.owner).is_none_or(|&(_, until)| until < now) {
            self.accepted.insert(offer.owner, (offer, now + FAILOVER));
        }
    }

    pub fn is_empty(&self) -> bool {
        self.accepted.is_empty()
    }

    /// After a job that a share could not serve. Others like it may fail as well, or the owner may only
    /// have been too busy to renew the share, and then needs shares most. So the backoff is exponential.
    pub fn decline(&mut self, owner: PartitionId, now: Time) {
        self.accepted.remove(&owner);
        self.declined.retain(|_, (_, until)| now < *until + FAILOVER);
        let pause = match self.declined.get(&owner) {
            None => TIDY,
            // The job was sent before that.
            Some(&(_, until)) if now <= until => return,
            Some(&(pause, _)) => GIVE_UP.min(2 * pause),
        };
        self.declined.insert(owner, (pause, now + pause));
    }

    /// Hands an attempt's deferred jobs to shares, where they are all that it has for the owner.
    /// Nothing more may be sent there afterwards.
    pub fn redirect(&mut self, attempt: &mut Attempt, replication: &mut Replication) {
        let now = replication.now();
        self.accepted.retain(|_, (_, until)| now <= *until);
        for (Offer { owner, key, hash, shares }, _) in self.accepted.values() {
            let Some(participant) = attempt.participants.get(owner) else { continue };
            // A node keeps to one share, so that its messages go together.
            let rank = replication.me().node.0.wrapping_add(replication.shard().0.into())
                % u64::from(*shares).max(1);
            let map = PartitionMap::of(replication, attempt.catalog.base.version);
            // Neighbouring partitions are on the owner's partners, which have its backups to keep.
            let stride = u64::from((map.count() / (MOST_SHARES + 1)).max(1));
            let holder = (u64::from(owner.0) + (1 + rank) * stride) % u64::from(map.count());
            let holder = PartitionId(holder as u32);
            let jobs = participant.unsent.iter().map(|op| match op {
                Op::Assumed(job) => Some(job.clone()),
                _ => None,
            });
            if participant.steps == 0
                && participant.only_hash == Some(*hash)
                && participant.may_add
                && ![Some(*owner), attempt.coordinator].contains(&Some(holder))
                && !self.accepted.contains_key(&holder)
                && !replication.is_primary_unreachable(holder)
                && let Some(jobs) = jobs.collect()
            {
                replication.count("sent_to_share");
                attempt.participants.remove(owner);
                attempt.make_rare().shares.owners.push(*owner);
                attempt.queue(holder, Op::InShare(Box::new((*owner, key.clone(), jobs))));
            }
        }
    }
}

impl Primary {
    /// The counter that an attempt adds to, if that should be shared out, and into how many.
    fn overloaded_counter(&self, node: &Replication, attempt: AttemptId) -> Option<(Key, u32)> {
        let is_large = node.partition_count() >= PARTITIONS_OF_LARGE_CLUSTER;
        let threshold = node.config().share_threshold / if is_large { EARLIER_IF_LARGE } else { 1 };
        let (threshold, now) = (threshold.max(1), node.now());
        let (key, rate) = self.contention.busiest(now)?;
        // A second's count would come too late: by then the offers queue behind all that was sent.
        let rate = if is_large { rate.max(self.contention.sudden_rate()) } else { rate };
        // Lower once it is shared out, so that a steady load does not go back and forth.
        let least = threshold / if now - self.shares.granted_at < FAILOVER { 2 } else { 1 };
        (rate >= least && self.locks.mode_of(attempt, key) == Some(LockMode::Escrow)).then(|| {
            (
                key.clone(),
                rate.saturating_mul(SHARES_AT_THRESHOLD).div_ceil(threshold).min(MOST_SHARES),
            )
        })
    }

    /// For a branch that has just voted.
    pub fn offer(
        &mut self,
        node: &Replication,
        attempt: AttemptId,
        (engine, catalog): (&dyn Engine, &Catalog),
    ) -> Option<Box<Offer>> {
        if let Some(passed_on) =
            self.branch(attempt).rare_mut().and_then(|it| it.share.offer.take())
        {
            return Some(passed_on);
        }
        let (key, shares) = self.overloaded_counter(node, attempt)?;
        let hash = match self.shares.offered.as_ref().filter(|it| it.key == key) {
            Some(latest) => latest.hash,
            None => engine.distribution(catalog, key.space())?(key.bytes()),
        };
        let offer = Offer { owner: self.partition, key, hash, shares };
        Some(Box::new(self.shares.offered.insert(offer).clone()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ids::SHARES;

    /// How many of a minute's jobs, one every 10 ms, go to a share, if those of some seconds fail there.
    fn jobs_sent(fails_in: impl Fn(u64) -> bool) -> usize {
        let offer = Offer::of_one_share(PartitionId(1), Key::new(SHARES, b""), 0);
        let mut offers = Offers::default();
        let is_sent = |job: &u64| {
            let now = Time(0) + Duration::from_millis(10 * job);
            offers.accept(offer.clone(), now);
            let is_sent = offers.accepted.contains_key(&offer.owner);
            if is_sent && fails_in(job / 100) {
                // So do others that were under way.
                (0..10).for_each(|_| offers.decline(offer.owner, now));
            }
            is_sent
        };
        (0..6000).filter(is_sent).count()
    }

    #[test]
    fn shares_are_soon_used_again_after_each_bad_second() {
        assert!(jobs_sent(|second| second % 10 == 0) > 4800);
    }

    #[test]
    fn shares_that_always_fail_are_seldom_tried() {
        assert!(jobs_sent(|_| true) < 15);
    }
}
