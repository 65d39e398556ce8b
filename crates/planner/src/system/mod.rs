//! What SQL can see of the system itself: tables that are computed when they are read, and
//! functions that need the schema, the session or the transaction. Those that need more than the
//! schema are only declared here, and the executor runs them.

mod builtin;
mod cluster;
pub mod definition;
mod lock_mode;
pub mod lookup;
pub mod pg_catalog;
mod postgres;
mod replication;
mod session;
pub mod table;

use std::sync::LazyLock;

pub use builtin::{Builtin, Extent};
pub use lock_mode::LockMode;
pub use lookup::{NameOf, layout_as_names, set_columns, show_names};
pub use pg_catalog::column_number;
pub use pg_catalog::extension_rights;
use postgres::PostgresRelation;
pub use replication::Function as ReplicationFunction;
pub use session::Function as SessionFunction;
use shardline_value::{Result, SqlError};
pub use table::SystemTable;

use crate::catalog::Oid;
use crate::parse::lexer::Lexer;
use crate::parse::{self, QualifiedName, tree};

/// A table that PostgreSQL does not have gets this OID plus its position.
const FIRST_OWN_OID: u32 = 14_000;

pub static TABLES: LazyLock<Vec<SystemTable>> = LazyLock::new(|| {
    shardline_fiber::unbroken(|| {
        let all = [
            cluster::tables(),
            session::tables(),
            replication::tables(),
            pg_catalog::tables(),
            views(include_str!("pg_catalog/views.sql")),
            views(include_str!("information_schema.sql")),
            cluster::later_tables(),
        ];
        let mut tables: Vec<_> = all.into_iter().flatten().collect();
        for (table, id) in tables.iter_mut().zip(FIRST_OWN_OID..) {
            if table.id == Oid::default() {
                table.id = Oid(id);
            }
        }
        tables
    })
});

/// Reads statements of the form `CREATE VIEW name AS query`.
fn views(script: &'static str) -> Vec<SystemTable> {
    let view = |statement: &'static str| {
        let start = Lexer::new(statement).nth(2)?.start;
        let name = statement[start..].split_whitespace().next()?;
        Some(SystemTable::view(name, tree::text_after(statement, "as")))
    };
    parse::split(script).filter_map(view).collect()
}

/// The position of a table in [`TABLES`].
pub fn find_table(schema: Option<&str>, name: &str) -> Option<usize> {
    let schema = schema.unwrap_or("pg_catalog");
    TABLES.iter().position(|table| table.schema == schema && table.name == name)
}

fn table_with_oid(id: Oid) -> Option<&'static SystemTable> {
    TABLES.iter().find(|table| table.id == id)
}

/// Those of one of PostgreSQL's system relations, whether or not we have it.
pub fn columns_of(name: QualifiedName) -> Option<Vec<crate::Column>> {
    let relation = PostgresRelation::find(name.namespace.unwrap_or("pg_catalog"), name.name)?;
    Some(relation.columns().map(|(name, ty)| crate::Column { name: name.into(), ty }).collect())
}

/// Fails if a name that we do not know is one of PostgreSQL's system relations.
pub fn check_not_lacking(name: QualifiedName) -> Result<()> {
    match PostgresRelation::find(name.namespace.unwrap_or("pg_catalog"), name.name) {
        Some(_) => Err(SqlError::unsupported(format!("the system relation {name}"))),
        None if name.name.starts_with("pg_stat_statements") => {
            Err(SqlError::unsupported(format!("the view {name}")))
        }
        None => Ok(()),
    }
}

/// Whether some built-in function has this name.
pub fn is_built_in(name: &str) -> bool {
    !Builtin::named(name).is_empty() || shardline_value::is_function(name)
}
