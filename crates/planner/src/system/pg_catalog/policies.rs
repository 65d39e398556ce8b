//! The policies of row security.

use crate::catalog::{Definition, Oid, PolicyCommand, Schema};
use crate::system::definition::without_parentheses;
use crate::system::table::{Record, record};

pub fn policies(schema: &Schema) -> Vec<Record> {
    let bracketed = |it: &Definition| format!("({})", without_parentheses(&it.expression(schema)));
    let sql = |it: &Option<Definition>| it.as_ref().map(bracketed);
    let rows = schema.security.policies.values().map(|it| {
        // OID 0 stands for `PUBLIC`.
        let roles = if it.roles.is_empty() { vec![Oid(0)] } else { it.roles.clone() };
        record! {
            oid: it.id, polname: it.name, polrelid: it.table, polpermissive: it.is_permissive,
            polcmd: it.command.map_or("*", PolicyCommand::letter), polroles: roles,
            polqual: sql(&it.using), polwithcheck: sql(&it.with_check),
        }
    });
    rows.collect()
}
