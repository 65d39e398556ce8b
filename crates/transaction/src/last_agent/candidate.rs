//! The order of possible last agents, which is also that of their loans.
//!
//! The hottest row's partition is the agent, and among equally hot ones that on the quickest machines. Every
//! transaction on those rows visits the agent, so a slow one would slow them all.
//!
//! Attempts deadlock unless they go by one order. So each partition states its own place, by its own node's
//! ranking of machines, and nodes need not have the same version of that. Only the attempts that are
//! under way when a place changes can disagree, and those are retried.

use std::cmp::{Ordering, Reverse};

use shardline_replication::{MachineClass, PartitionId};

use crate::message::Candidate;

const RANK_BITS: u8 = 4;
/// That of every partition until machines are ranked, and so before cluster version 7. It is sent as 0.
const USUAL_SLOWNESS: u8 = 3 * MachineClass::Usual as u8;

impl Candidate {
    pub fn new(rank: u8, slowness: u8, partition: PartitionId) -> Candidate {
        Candidate { heat: (slowness ^ USUAL_SLOWNESS) << RANK_BITS | rank, partition }
    }

    /// That of its hottest row.
    pub fn rank(self) -> u8 {
        self.heat % (1 << RANK_BITS)
    }

    pub fn slowness(self) -> u8 {
        (self.heat >> RANK_BITS) ^ USUAL_SLOWNESS
    }
}

impl Ord for Candidate {
    fn cmp(&self, other: &Candidate) -> Ordering {
        let place = |it: &Candidate| (it.rank(), Reverse(it.slowness()), it.partition);
        place(self).cmp(&place(other))
    }
}

impl PartialOrd for Candidate {
    fn partial_cmp(&self, other: &Candidate) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}
