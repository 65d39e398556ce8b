//! Keeps two copies of every partition through crashes, cuts, bad disks and moves.
//!
//! A partition is a set of rows and a log of *records*, each a batch of changes whose meaning is
//! not this crate's concern. To the layer above it offers a small contract, on the primary:
//!
//! - [`Replication::append`] applies a record at once. When its ticket passes the record is synced
//!   on two machines, and is in the history of every later primary.
//! - [`Replication::confirm`] does the same for a read: when its ticket passes, what it saw is saved
//!   and no other primary had taken over when it was made.
//! - [`Event`]s say when a tenure as primary begins and ends.
//!
//! There is no voting and no leader of the cluster. Each partition's [`Epoch`] names a primary, a
//! backup, and an arbiter that only breaks ties. Read `epoch`, `history` and `reunion` for the rules,
//! then `replica` for how they are carried out.
//!
//! Nothing here does I/O, reads a clock or starts a thread. Time, packets and syncs are passed in;
//! packets and log writes are polled out. Timeouts decide when to act, never what is true.

mod balancer;
mod checkpoint;
mod context;
mod curiosity;
mod detour;
mod directory;
mod epoch;
mod funnel;
mod heartbeat;
mod history;
mod ids;
mod image;
mod io;
mod liveness;
mod log;
mod member;
mod membership;
mod message;
mod network;
mod pace;
mod placement;
mod probation;
mod recovery;
mod replica;
mod replication;
mod reports;
mod reunion;
mod roster;
mod routing;
mod solitude;
mod status;
mod steward;
mod transfer;

pub use balancer::*;
pub use epoch::{Epoch, Standing};
pub use history::History;
pub use ids::*;
pub use io::*;
pub use member::*;
pub use network::{Frame, frames};
pub use placement::*;
pub use recovery::Recovery;
pub use replica::Ticket;
pub use replication::Replication;
pub use reunion::{Answer, Verdict, judge};
pub use status::*;
