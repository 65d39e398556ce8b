//! Cursors and portals, whose rows are fetched after the job that opened them has ended.

pub(super) mod open_cursors;
pub(super) mod presumed;
pub(super) mod recheck;
pub(super) mod suspend;
