//! A bound on the work of one call of a function.
//!
//! A call cannot pause, and a node that is silent for long is taken for dead. So a function whose
//! work can grow faster than its arguments counts its steps, and fails rather than take too many.

use crate::{SqlError, SqlState};

/// A step is about a comparison of two bytes.
pub(crate) const MOST_STEPS: usize = 32 << 20;

pub(crate) fn too_much_work(function: &str) -> SqlError {
    SqlError::new(SqlState::STATEMENT_TOO_COMPLEX, format!("{function} would take too long"))
}
