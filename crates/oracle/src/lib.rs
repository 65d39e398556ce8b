//! Judges of what SQL should do, for a server that speaks PostgreSQL's protocol.
//!
//! - [`logic_test`] runs sqllogictest files, whose expected results were recorded from PostgreSQL.
//! - [`compare`] sends seeded random statements to the server and to PostgreSQL, side by side.
//! - [`Anomaly`] interleaves transactions, and demands a serial order that explains the outcome.
//! - [`race`] does that with random changes of the schema, and asks PostgreSQL for the order.
//!
//! Nothing here links to Shardline's own code, so a bug cannot hide on both sides.

mod anomaly;
mod answer;
mod comparison;
mod generator;
pub mod logic_test;
mod race;
mod reference;

pub use anomaly::Anomaly;
pub use comparison::{Report, compare};
pub use generator::{Generator, count_pairs, pairs, policies, records, routes};
pub use race::{Verdict, race};
pub use reference::Reference;
