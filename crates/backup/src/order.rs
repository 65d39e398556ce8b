//! The order of what a restore does once the rows are in.
//!
//! A dump gives a table's privileges before its rows, and validates constraints before it makes
//! policies. A restore gives the privileges only after the table's [guards](crate::guards), and runs
//! no owner's code until that has the rights and the policies which it had. This is done here and not
//! in the dump, so that it holds for the backups of every release.

use crate::archive::Manifest;
use crate::guards::Grant;
use crate::statement::is_attempt;
use crate::validation::Validation;

/// What follows [`Manifest::after`], in this order.
#[derive(Debug, Default)]
pub struct Ending {
    pub grants: Vec<Grant>,
    pub validations: Vec<Validation>,
    /// Refreshes, default privileges, the positions of sequences and the settings of databases.
    pub rest: Vec<String>,
    /// The built-in superuser's, if the backup is of a cluster.
    pub password: Option<String>,
}

/// Moves the statements that must wait into the manifest's `ending`.
pub fn arrange(manifest: &mut Manifest) {
    let Manifest { before, after, ending, .. } = manifest;
    ending.password = after.pop_if(|sql| sql.starts_with("ALTER ROLE "));
    let grants = Vec::from_iter(before.extract_if(.., |sql| Grant::parse(sql).is_some()));
    ending.grants = Grant::merged(grants.iter().filter_map(|sql| Grant::parse(sql)));
    // They would apply to the tables that hold the rows which cannot be restored.
    ending.rest.extend(before.extract_if(.., |sql| sql.starts_with("ALTER DEFAULT PRIVILEGES ")));
    for sql in std::mem::take(after) {
        match Validation::parse(&sql) {
            Some(validation) => ending.validations.push(validation),
            None if is_late(&sql) => ending.rest.push(sql),
            None => after.push(sql),
        }
    }
}

fn is_late(sql: &str) -> bool {
    // A check may draw from a sequence, and a database's settings would apply to new connections.
    let starts =
        ["SELECT pg_catalog.setval(", "SELECT setval(", "ALTER DATABASE ", "DROP DATABASE "];
    is_refresh(sql) || starts.iter().any(|it| sql.starts_with(it))
}

/// Of a materialized view whose rows were not saved. It runs a role's code, which need not end.
pub fn is_refresh(sql: &str) -> bool {
    is_attempt(sql) && sql.ends_with("OTHERS THEN END'")
}
