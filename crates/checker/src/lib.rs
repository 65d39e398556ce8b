//! A black-box check of `docs/promises.md`. It shares no code with the database, and knows only
//! what a client can know: what it sent, what came back, and when.
//!
//! [`record`] drives any server that speaks PostgreSQL's protocol and writes a [`history`].
//! [`check`] holds a history against the promises, and [`waits`] says what each fault cost. Neither
//! cares who causes the faults: [`trial`] does on one machine, and anything else may on several.
//! [`reread`] covers the one case in which no history can be closed, the loss of both copies.

mod beside;
pub mod check;
pub mod client;
mod cluster;
pub mod deliveries;
pub mod editions;
pub mod families;
pub mod history;
mod nemesis;
mod network;
mod plan;
pub mod record;
pub mod reread;
mod socket;
pub mod statements;
pub mod transfers;
pub mod trial;
pub mod waits;
pub mod wire;
