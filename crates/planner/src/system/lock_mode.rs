//! The modes of `LOCK TABLE` and of advisory locks.

use serde::{Deserialize, Serialize};

/// One of PostgreSQL's eight modes, by its number.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
pub struct LockMode(pub u8);

impl LockMode {
    pub const ACCESS_SHARE: LockMode = LockMode(1);
    pub const ROW_EXCLUSIVE: LockMode = LockMode(3);
    pub const SHARE: LockMode = LockMode(5);
    pub const EXCLUSIVE: LockMode = LockMode(7);

    /// Each one's name, and the modes that it conflicts with.
    const ALL: [(&str, &[u8]); 8] = [
        ("AccessShareLock", &[8]),
        ("RowShareLock", &[7, 8]),
        ("RowExclusiveLock", &[5, 6, 7, 8]),
        ("ShareUpdateExclusiveLock", &[4, 5, 6, 7, 8]),
        ("ShareLock", &[3, 4, 6, 7, 8]),
        ("ShareRowExclusiveLock", &[3, 4, 5, 6, 7, 8]),
        ("ExclusiveLock", &[2, 3, 4, 5, 6, 7, 8]),
        ("AccessExclusiveLock", &[1, 2, 3, 4, 5, 6, 7, 8]),
    ];

    pub fn name(self) -> &'static str {
        LockMode::ALL[usize::from(self.0) - 1].0
    }

    pub fn conflicts_with(self, other: LockMode) -> bool {
        LockMode::ALL[usize::from(self.0) - 1].1.contains(&other.0)
    }
}
