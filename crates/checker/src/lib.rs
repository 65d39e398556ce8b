//! A black-box check of `docs/concepts/promises.md`. It shares no code with the database, and knows only
//! what a client can know: what it sent, what came back, and when.
//!
//! [`record`] drives any server that speaks PostgreSQL's protocol and writes a [`history`].
//! [`check`] holds a history against the promises, and [`waits`] says what each fault cost. Neither
//! cares who causes the faults: [`trial`] does on one machine, and anything else may on several.
//! [`reread`] and [`two_disks`] cover the loss of both replicas, after which no history can be closed.
//! [`restores`] holds instants of the archive against a history.

mod backfill;
mod beside;
pub mod bystanders;
pub mod check;
pub mod client;
pub mod clock;
mod cluster;
pub mod cores;
mod defects;
pub mod deliveries;
mod doors;
pub mod editions;
pub mod families;
pub mod feed;
pub mod history;
pub mod jobs;
pub mod ledger;
mod metrics;
pub mod migrations;
pub mod models;
mod nemesis;
pub mod network;
pub mod passes;
mod plan;
pub mod ports;
pub mod record;
pub mod reread;
pub mod restores;
pub mod sequences;
mod socket;
pub mod statements;
pub mod transfers;
pub mod trial;
pub mod two_disks;
pub mod waits;
pub mod wire;
