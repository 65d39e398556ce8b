//! The guards against a disk that is old, copied, or from another history of the cluster. Each stops a
//! loss of data that the others would let through.
//!
//! | The disk | The guard |
//! |---|---|
//! | Is from when the whole cluster was on this machine | [`stale_disk`] |
//! | Is one of a whole set of copies, and knows it | [`copies`] |
//! | Is a snapshot that has run by itself, and cannot know it | [`quarantine`], by the rules of [`starts`], which [`introductions`] spreads, and of [`ancestry`], which [`missed_epochs`] completes |
//! | Is such a snapshot from before cluster version 6 | [`legacy`] |
//! | May be a snapshot from a time without an arbiter | [`unwitnessed`] |
//! | Has been through a loss of data that was accepted elsewhere | [`accepted_loss`] |
//!
//! These judge a whole node. Those for one partition are with its code: `replica::witness` for two
//! stale replicas, `epoch::recovery` for an emptied disk, and `replica::revert` for a machine that is
//! put back with its memory.

pub(crate) mod accepted_loss;
pub(crate) mod ancestry;
pub(crate) mod copies;
mod introductions;
mod legacy;
mod missed_epochs;
pub(crate) mod quarantine;
pub(crate) mod stale_disk;
pub(crate) mod starts;
pub(crate) mod unwitnessed;
