//! What background work needs of all databases. A [`Schema`] has the whole cluster's, so to load
//! one for each database would take time and memory in the square of their number.

use std::collections::BTreeMap;

use shardline_store::{Rows, Space};
use shardline_value::Result;

use super::rows::{Part, split_key};
use super::{Oid, Schema, Table};
use crate::codec;

/// Of the databases that have tables.
pub type Overview = BTreeMap<Oid, Contents>;

#[derive(Default)]
pub struct Contents {
    pub has_expiry: bool,
    /// Whether an index or a foreign key is being built.
    pub has_builds: bool,
    pub reference_spaces: Vec<Space>,
    pub other_spaces: Vec<Space>,
}

impl Schema {
    pub fn overview(catalog: &Rows) -> Result<Overview> {
        let mut all = Overview::new();
        for (key, row) in Schema::stored_in(catalog).range(&[], None) {
            shardline_fiber::step(key.len());
            match split_key(key)?.0 {
                (database, Part::Builder) => all.entry(database).or_default().has_builds = true,
                (database, Part::Table) => {
                    shardline_fiber::step(row.len());
                    let table: Table = codec::decode(row)?;
                    let contents = all.entry(database).or_default();
                    contents.has_expiry |= table.expiry.is_some();
                    match table.is_reference() {
                        true => contents.reference_spaces.extend(table.spaces()),
                        false => contents.other_spaces.extend(table.spaces()),
                    }
                }
                _ => {}
            }
        }
        Ok(all)
    }
}
