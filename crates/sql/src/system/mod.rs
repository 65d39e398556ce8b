//! What SQL can see of the system itself: tables that are computed when they are read, and
//! functions that need the session or the transaction.

mod builtin;
mod dump;

pub use builtin::Builtin;
use shardline_value::{Result, Type, Value};

use crate::execute::Run;

pub struct SystemTable {
    pub schema: &'static str,
    pub name: &'static str,
    pub columns: &'static [(&'static str, Type)],
    /// Whether every partition is asked for rows, and not just the coordinator.
    pub is_per_partition: bool,
    pub rows: fn(&Run) -> Result<Vec<Vec<Value>>>,
}

pub static TABLES: &[SystemTable] = &[
    SystemTable {
        schema: "pg_catalog",
        name: "shardline_tables",
        columns: &[("table_name", Type::NAME), ("distribution_column", Type::NAME)],
        is_per_partition: false,
        rows: shardline_tables,
    },
    SystemTable {
        schema: "pg_catalog",
        name: "shardline_dump",
        columns: &[("step", Type::TEXT), ("sql", Type::TEXT), ("partitions", Type::INT4)],
        is_per_partition: false,
        rows: dump::rows,
    },
];

/// The position of a table in [`TABLES`].
pub fn find_table(schema: Option<&str>, name: &str) -> Option<usize> {
    let schema = schema.unwrap_or("pg_catalog");
    TABLES.iter().position(|table| table.schema == schema && table.name == name)
}

fn shardline_tables(run: &Run) -> Result<Vec<Vec<Value>>> {
    let database = run.database();
    let rows = database.schema.tables.values().map(|table| {
        let column = table.distribution_column().map(|column| table.columns[column].name.as_str());
        vec![table.name.as_str().into(), column.into()]
    });
    Ok(rows.collect())
}
