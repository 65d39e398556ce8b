//! The modes in which a row is locked. The planner chooses them, and the transaction layer grants them.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Eq, PartialEq, Deserialize, Serialize)]
pub enum Mode {
    /// Keeps a row as it is, but for additions to the counters that its holder has not pinned by a
    /// claim. It conflicts only with `Exclusive`, as PostgreSQL's `FOR KEY SHARE` does.
    KeyShare,
    Shared,
    /// Lets many transactions add to one row's counters at once. It conflicts with `Shared`.
    Escrow,
    Exclusive,
}

impl Mode {
    #[inline]
    pub fn is_read(self) -> bool {
        matches!(self, Mode::KeyShare | Mode::Shared)
    }
}
