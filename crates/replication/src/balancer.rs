//! Decides where partitions should move.

use crate::{Host, Placement};

/// A partition as the balancer sees it.
#[derive(Clone, Copy, Debug)]
pub struct Shard {
    /// Where it is, or where it is already moving. May name nodes that are not hosts, because
    /// they are draining or down, and may lack a backup or an arbiter.
    pub placement: Placement,
    /// Pieces of work a second at its primary, smoothed.
    pub load: u32,
}

/// Returns where each partition should be. The caller paces the moves and plans again about once a
/// second, so planning from a result, with about the same loads, must change nothing.
pub fn plan(hosts: &[Host], shards: &[Shard]) -> Vec<Placement> {
    crate::first_placements(hosts, shards.len() as u32)
}
