//! How the handling of a message can fail, or have to wait.

use std::pin::Pin;

use shardline_value::{Result, SqlError};

use crate::wire::Closed;

/// Why the handling of a message stopped.
pub enum Stop {
    /// The transaction fails, and the connection goes on.
    Error(SqlError),
    Closed(Closed),
}

pub type Handled<T = ()> = Result<T, Stop>;

/// The result of work that seldom waits: none if it is done, or else a future for the rest of it.
/// An `async fn` would build, move and drop the state of its longest path at every call.
pub type Started<'a> = Handled<Option<Pin<Box<dyn Future<Output = Handled> + 'a>>>>;

#[inline(never)]
pub fn later<'a>(rest: impl Future<Output = Handled> + 'a) -> Started<'a> {
    Ok(Some(Box::pin(rest)))
}

/// Awaits what is left of a [`Started`], if anything is.
macro_rules! finish {
    ($started:expr) => {
        match $started {
            Ok(None) => Ok(()),
            Ok(Some(rest)) => rest.await,
            Err(stop) => Err(stop),
        }
    };
}
pub(crate) use finish;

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
