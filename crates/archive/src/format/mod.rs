//! What an archive stores.
//!
//! | Object | What it has |
//! |---|---|
//! | `label` | The format, whose archive it is, and a way to tell the right key |
//! | `segments/VOLUME/NUMBER` | About a second of one node's records, and its cuts |
//! | `bases/PARTITION/CLOCK-ID-PIECE` | A piece of one partition's rows |
//! | `files/PARTITION/NAME` | A file of cold rows. Since cluster version 6 |
//! | `lists/PARTITION/CLOCK-ID` | Which of those a base names. A partition without files has none |
//! | `manifests/VOLUME` | What is in those segments, and the bases that the node has finished |
//! | `floors/CLOCK` | Nothing. What only an earlier instant would need may have been deleted |
//! | `rivals/CLOCK` | Nothing. A cluster that parted from this history there has been shut out |
//! | `promotion` | Nothing. A standby has been promoted, so the cluster must not serve |
//!
//! A *volume* is what one process writes over some hours and at one cluster version, under a random id.
//! Only its manifest is ever written twice, and nothing counts until a manifest lists it.

pub mod base;
pub mod files;
pub mod label;
pub mod manifest;
pub mod seal;
pub mod segment;

pub const FLOORS: &str = "floors";

pub fn floor_name(clock: u64) -> String {
    format!("{FLOORS}/{clock:016x}")
}

/// The id or the clock with which a name ends.
pub fn number_in(name: &str) -> Option<u64> {
    let (_, digits) = name.split_once('/').filter(|(_, digits)| digits.len() == 16)?;
    u64::from_str_radix(digits, 16).ok()
}

pub fn encode(value: &impl serde::Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("a vector has room")
}
