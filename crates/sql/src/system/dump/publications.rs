//! Publications and replica identities. Slots are not dumped: a position means nothing in another cluster.

use shardline_value::{quote_identifier as name, quote_literal as literal};

use super::list;
use crate::catalog::{Member, ReplicaIdentity, Schema};

/// They come after the rows, which are then not captured.
pub fn statements(schema: &Schema) -> Vec<String> {
    let mut sql = Vec::new();
    for (&table, &identity) in &schema.feed.identities {
        let identity = match identity {
            ReplicaIdentity::Full => "FULL".into(),
            ReplicaIdentity::Index(id) if let Some((_, index)) = schema.index(id) => {
                format!("USING INDEX {}", name(&index.name))
            }
            _ => "NOTHING".into(),
        };
        sql.push(format!("ALTER TABLE {} REPLICA IDENTITY {identity}", schema.show(table)));
    }
    sql.sort();
    for it in schema.feed.publications.values() {
        let (own, all) = (name(&it.name), if it.has_all_tables { " FOR ALL TABLES" } else { "" });
        let operations = Vec::from_iter(it.operations.iter().map(|it| it.sql())).join(", ");
        let has_tickets = !schema.feed.without_tickets.contains(&it.id);
        let order = if has_tickets { "" } else { ", real_time_order = false" };
        sql.push(format!(
            "CREATE PUBLICATION {own}{all} WITH (publish = '{operations}', \
             publish_via_partition_root = {}, publish_expiry = {}{order})",
            it.is_via_root, it.has_expiry
        ));
        let members = schema.feed.members.values().filter(|member| member.publication == it.id);
        sql.extend(members.map(|it| format!("ALTER PUBLICATION {own} ADD {}", member(schema, it))));
        let owner = schema.access.role(schema.owner_of(it.id));
        sql.extend(
            owner.map(|(owner, _)| format!("ALTER PUBLICATION {own} OWNER TO {}", name(owner))),
        );
        let comment = schema.comments.get(&(it.id, None));
        sql.extend(
            comment.map(|text| format!("COMMENT ON PUBLICATION {own} IS {}", literal(text))),
        );
    }
    sql
}

fn member(schema: &Schema, member: &Member) -> String {
    let Some(table) = schema.tables.get(&member.object) else {
        return format!("TABLES IN SCHEMA {}", name(schema.namespace_name(member.object)));
    };
    let mut sql = format!("TABLE {}", schema.show(table.id));
    sql.extend(member.columns.iter().map(|it| format!(" ({})", list(table.column_names(it)))));
    sql.extend(member.filter.iter().map(|it| format!(" WHERE ({})", it.expression(schema))));
    sql
}
