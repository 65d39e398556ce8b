//! Where the entries of an index are.
//!
//! A global index makes each insert a two-phase commit, and lets a lookup ask one partition. That pays
//! only if its first column is looked up by value, and has enough values to spread over the cluster.
//! A unique index is always global, so that equal keys meet in one place.

use serde::{Deserialize, Serialize};
use shardline_value::{Result, Type};

use super::{Index, Schema, Table};
use crate::bail;

/// Since cluster version 4.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum Placement {
    /// Distributed by the index's first column.
    Global,
    /// Each entry is in the partition of its row.
    Local,
}

impl Placement {
    /// The storage parameter that chooses one.
    pub const PARAMETER: &str = "placement";

    pub fn named(name: &str) -> Result<Placement> {
        match &*name.to_ascii_lowercase() {
            "global" => Ok(Placement::Global),
            "local" => Ok(Placement::Local),
            _ => bail!(INVALID_PARAMETER_VALUE, "placement must be \"local\" or \"global\""),
        }
    }

    pub fn name(self) -> &'static str {
        if self == Placement::Local { "local" } else { "global" }
    }
}

impl Schema {
    /// Whether an index begins with a time, which is read by ranges, or with a type of few values.
    pub fn is_local_by_type(&self, table: &Table, index: &Index) -> bool {
        let ty = table.columns[index.columns[0]].ty;
        let kinds = [Type::TIMESTAMPTZ, Type::TIMESTAMP, Type::DATE, Type::TIME, Type::BOOL];
        kinds.map(Type::kind).contains(&ty.kind()) || self.labels(ty).is_some()
    }

    /// For an index that allows duplicates. It goes only by the schema, never by the rows.
    pub fn default_placement(&self, table: &Table, index: &Index) -> Placement {
        let keys = table.foreign_keys.iter().filter(|key| key.columns.contains(&index.columns[0]));
        let mut parents = keys.filter_map(|key| self.tables.get(&key.parent)).peekable();
        let is_local = match parents.peek() {
            // A reference table has few rows. Deleting a row of another looks its children up.
            Some(_) => parents.all(Table::is_reference),
            None => self.is_local_by_type(table, index),
        };
        if is_local && !index.excludes() { Placement::Local } else { Placement::Global }
    }
}
