//! Cluster metadata: the members, where each partition is, and where it should move.

pub(crate) mod absences;
pub(crate) mod balancer;
mod detours;
pub(crate) mod directory;
mod growth;
pub(crate) mod hold_down;
pub(crate) mod holdings;
pub(crate) mod member;
pub(crate) mod membership;
pub(crate) mod oracle_seat;
pub(crate) mod placement;
pub(crate) mod placement_driver;
mod raise;
mod ranker;
pub(crate) mod ranking;
pub(crate) mod reports;
pub(crate) mod resilience;
pub(crate) mod version;
pub(crate) mod zones;
