//! Fits the process to its machine. All of it is for speed, and none changes an answer.

pub mod affinity;
pub mod allocator;
pub mod huge_pages;
