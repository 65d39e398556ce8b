//! What lasts from one statement of a connection to the next, as far as statements can see it.

mod cursors;
mod parameters;
mod settings;

use std::rc::Rc;

pub use cursors::{Cursor, CursorOptions, Cursors, Direction};
pub(crate) use parameters::parameters;
pub use parameters::{boolean, on_or_off};
use serde::{Deserialize, Serialize};
pub use settings::{Assignment, Identity, Scopes, Settings};
use shardline_value::Context;

use crate::catalog::Oid;

/// All that a script is told of the connection that sent it.
#[derive(Clone, Debug, Default)]
pub struct Session {
    /// Each script needs a random seed of its own.
    pub context: Context,
    pub modes: TransactionModes,
    pub sequences: Sequences,
    pub settings: Rc<Settings>,
}

/// The settings that belong to a transaction, and not to its session.
#[derive(Clone, Copy, Debug, Default, Deserialize, Serialize)]
pub struct TransactionModes {
    pub read_only: bool,
    pub deferrable: bool,
}

/// The number that a session last drew from each sequence, the latest last.
#[derive(Clone, Debug, Default, Deserialize, PartialEq, Serialize)]
pub struct Sequences(pub(crate) Vec<(Oid, i64)>);

/// What a script's own `SET`s and calls of `set_config` have done.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct Assigned {
    pub(crate) current: Rc<Settings>,
    /// Those that are to outlast the transaction, in order.
    pub(crate) lasting: Vec<Assignment>,
}
