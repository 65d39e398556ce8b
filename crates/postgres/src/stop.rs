//! How the handling of a message can fail.

use shardline_value::{Result, SqlError};

use crate::wire::Closed;

/// Why the handling of a message stopped.
pub enum Stop {
    /// The transaction fails, and the connection goes on.
    Error(SqlError),
    Closed(Closed),
}

pub type Handled<T = ()> = Result<T, Stop>;

impl From<SqlError> for Stop {
    fn from(error: SqlError) -> Stop {
        Stop::Error(error)
    }
}

impl From<Closed> for Stop {
    fn from(closed: Closed) -> Stop {
        Stop::Closed(closed)
    }
}
