//! Strictly serializable transactions over replicated partitions.
//!
//! A client's node is its *gateway*. It sends a whole transaction to a *coordinator* partition, whose
//! primary runs it as a series of *attempts*. An attempt has a *branch* in each partition that it
//! touches, which holds its row locks there and its writes until they commit. Locks are held in two
//! phases, and deadlocks are broken by age. Writes to several partitions commit in two phases too,
//! with the decision saved at the coordinator.
//!
//! To follow a payment, read `gateway`, `coordinator`, `commit`, `participant` and `decision`, in that
//! order. An [`Engine`] says what a transaction does, through a [`Txn`]; this crate knows no SQL.
//!
//! Like the layer below, nothing here does I/O, reads a clock or starts a thread. Transactions are
//! futures, but the [`Node`] polls them itself in a fixed order, so a run can be replayed exactly.

mod catalog;
mod coordinator;
mod engine;
mod gateway;
mod ids;
mod locks;
mod message;
mod node;
mod participant;
mod runtime;
mod state;
mod txn;

pub use catalog::cache::{Catalog, CatalogVersion};
pub use engine::*;
pub use gateway::client::{Client, Interactive};
pub use gateway::requests::Request;
pub use gateway::rpc::Rpc;
pub use ids::{Age, Row};
pub use node::Node;
pub use participant::activity::{Activity, HotRow, InDoubt, LockWait};
pub use shardline_replication::{self as replication, PartitionId};
pub use txn::calls::{Call, Savepoint};
pub use txn::commands::{CommandId, Overwritten};
pub use txn::rows::Txn;
