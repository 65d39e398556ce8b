//! Work that a job sends to other partitions: accesses by key, and pieces of its plan.

pub(super) mod access;
pub(super) mod gather;
