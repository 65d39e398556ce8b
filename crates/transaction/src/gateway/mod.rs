//! The side of the node that a client is connected to.

pub mod client;
pub mod confirmations;
pub mod handoff;
pub mod interactive;
pub mod requests;
pub mod rpc;
pub mod sightings;
