//! Strictly serializable transactions over replicated partitions.
//!
//! A client's node is its *gateway*. It sends a whole transaction to a *home* partition, whose
//! primary runs it as a series of *attempts*. An attempt has a *branch* in each partition that it
//! touches, which holds its row locks there and its writes until they commit. Locks are held in two
//! phases, and deadlocks are broken by age. Writes to several partitions commit in two phases too,
//! with the decision saved at the home.
//!
//! To follow a payment, read `gateway`, `home`, `commit`, `participant` and `decision`, in that
//! order. An [`Engine`] says what a transaction does, through a [`Txn`]; this crate knows no SQL.
//!
//! Like the layer below, nothing here does I/O, reads a clock or starts a thread. Transactions are
//! futures, but the [`Node`] polls them itself in a fixed order, so a run can be replayed exactly.

mod activity;
mod attempt;
mod backlog;
mod bulk;
mod catalog;
mod client;
mod closing;
mod commands;
mod commit;
mod crowds;
mod deadlock;
mod decision;
mod engine;
mod everywhere;
mod gateway;
mod glimpse;
mod home;
mod ids;
mod locks;
mod mend;
mod message;
mod node;
mod notes;
mod participant;
mod passengers;
mod primary;
mod remote;
mod retry;
mod rpc;
mod state;
mod tasks;
mod txn;
mod view;
mod writes;

pub use activity::{Activity, HotRow, InDoubt, LockWait};
pub use catalog::{Catalog, CatalogVersion};
pub use client::{Block, Client};
pub use commands::{CommandId, Overwritten};
pub use engine::*;
pub use gateway::Request;
pub use ids::{Age, Row};
pub use node::Node;
pub use remote::{Call, Savepoint};
pub use rpc::Rpc;
pub use shardline_replication::{self as replication, PartitionId};
pub use txn::Txn;
