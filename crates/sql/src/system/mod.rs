//! What SQL can see of the system itself: tables that are computed when they are read, and
//! functions that need the schema, the session or the transaction.

mod builtin;
mod cluster;
mod definition;
mod dump;
mod information_schema;
mod lookup;
mod pg_catalog;
mod session;
mod table;

use std::sync::LazyLock;

pub use builtin::Builtin;
pub use session::Function as SessionFunction;
use table::SystemTable;

pub static TABLES: LazyLock<Vec<SystemTable>> = LazyLock::new(|| {
    shardline_fiber::unbroken(|| {
        let all = [
            cluster::tables(),
            session::tables(),
            pg_catalog::tables(),
            information_schema::tables(),
        ];
        all.into_iter().flatten().collect()
    })
});

/// The position of a table in [`TABLES`].
pub fn find_table(schema: Option<&str>, name: &str) -> Option<usize> {
    let schema = schema.unwrap_or("pg_catalog");
    TABLES.iter().position(|table| table.schema == schema && table.name == name)
}

/// Whether some built-in function has this name.
pub fn is_built_in(name: &str) -> bool {
    !Builtin::named(name).is_empty() || shardline_value::is_function(name)
}
