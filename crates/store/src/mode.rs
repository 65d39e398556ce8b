//! The modes in which a row is locked. The planner chooses them, and the transaction layer grants them.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Eq, PartialEq, Deserialize, Serialize)]
pub enum Mode {
    /// Keeps a row as it is, but for additions to the counters that its holder has not pinned by a
    /// claim. It conflicts only with `Update` and `Exclusive`.
    KeyShare,
    Shared,
    /// Lets many transactions add to one row's counters at once. It conflicts with `Shared`.
    Escrow,
    Exclusive,
    /// Keeps a key present or absent, and nothing else of its row. It conflicts only with `Exclusive`,
    /// as PostgreSQL's `FOR KEY SHARE` does. Since cluster version 4.
    Exists,
    /// Lets its holder overwrite a row, but not insert or delete one. It goes only with `Exists`, as
    /// PostgreSQL's `FOR NO KEY UPDATE` does. Since cluster version 4.
    Update,
}

impl Mode {
    #[inline]
    pub fn is_read(self) -> bool {
        matches!(self, Mode::Exists | Mode::KeyShare | Mode::Shared)
    }

    /// Whether nobody else can use the row's values.
    #[inline]
    pub fn is_exclusive(self) -> bool {
        matches!(self, Mode::Update | Mode::Exclusive)
    }
}
