//! The statements that make a database's policies again.

use shardline_value::{quote_identifier as name, quote_literal as literal};

use super::objects;
use crate::catalog::{Policy, PolicyCommand, Schema};

/// They come after the rows, since an expression may read any relation or call any routine.
pub fn statements(schema: &Schema) -> Vec<String> {
    let mut sql = Vec::new();
    for &table in &schema.security.forced {
        sql.push(format!("ALTER TABLE {} FORCE ROW LEVEL SECURITY", schema.show(table)));
    }
    for policy in schema.security.policies.values() {
        let own = format!("POLICY {} ON {}", name(&policy.name), schema.show(policy.table));
        let create = |schema: &Schema| format!("CREATE {own} {}", clauses(schema, policy));
        sql.extend(objects::without(schema, objects::rivals(schema, policy.definitions()), create));
        let comment = schema.comments.get(&(policy.id, None));
        sql.extend(comment.map(|text| format!("COMMENT ON {own} IS {}", literal(text))));
    }
    sql
}

fn clauses(schema: &Schema, policy: &Policy) -> String {
    let kind = if policy.is_permissive { "PERMISSIVE" } else { "RESTRICTIVE" };
    let mut sql = format!("AS {kind} FOR {}", policy.command.map_or("ALL", PolicyCommand::sql));
    if !policy.roles.is_empty() {
        let roles = policy.roles.iter().filter_map(|&id| Some(name(schema.access.role(id)?.0)));
        sql += &format!(" TO {}", Vec::from_iter(roles).join(", "));
    }
    for (words, expression) in [("USING", &policy.using), ("WITH CHECK", &policy.with_check)] {
        sql.extend(expression.iter().map(|it| format!(" {words} ({})", it.expression(schema))));
    }
    sql
}
