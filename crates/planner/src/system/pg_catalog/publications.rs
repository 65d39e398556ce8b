//! Publications and their tables.

use std::collections::BTreeMap;

use shardline_value::{Result, Value};

use super::relations::column_number;
use crate::catalog::{Member, Operation, Published, Schema};
use crate::system::table::{Cell, Record, record};

pub fn publications(schema: &Schema) -> Vec<Record> {
    let rows = schema.feed.publications.values().map(|it| {
        let has = |operation| it.operations.contains(&operation);
        record! {
            oid: it.id, pubname: it.name, pubowner: schema.owner_of(it.id),
            puballtables: it.has_all_tables, pubviaroot: it.is_via_root,
            pubinsert: has(Operation::Insert), pubupdate: has(Operation::Update),
            pubdelete: has(Operation::Delete), pubtruncate: has(Operation::Truncate),
        }
    });
    rows.collect()
}

fn filter(schema: &Schema, member: &Member) -> Option<String> {
    member.filter.as_ref().map(|it| format!("({})", it.expression(schema)))
}

fn numbers(schema: &Schema, member: &Member) -> Option<Vec<usize>> {
    let number = |&column| column_number(schema, member.object, column);
    member.columns.as_ref().map(|all| all.iter().map(number).collect())
}

pub fn listed_tables(schema: &Schema) -> Vec<Record> {
    let members = schema.feed.members.iter();
    let rows = members.filter(|(_, it)| schema.tables.contains_key(&it.object)).map(|(id, it)| {
        record! {
            oid: id, prpubid: it.publication, prrelid: it.object, prqual: filter(schema, it),
            prattrs: numbers(schema, it),
        }
    });
    rows.collect()
}

pub fn listed_namespaces(schema: &Schema) -> Vec<Record> {
    let members = schema.feed.members.iter();
    let members = members.filter(|(_, it)| !schema.tables.contains_key(&it.object));
    members
        .map(|(id, it)| record! { oid: id, pnpubid: it.publication, pnnspid: it.object })
        .collect()
}

/// The tables that a subscriber is sent rows of.
fn sent_tables(schema: &Schema) -> impl Iterator<Item = Published<'_>> {
    let all = schema.tables.values().flat_map(|table| schema.publications_of(table));
    let all = all.filter(|it| it.publication.is_via_root || it.shown_as.partitioning.is_none());
    BTreeMap::from_iter(all.map(|it| ((it.publication.id, it.shown_as.id), it))).into_values()
}

pub fn publication_tables(schema: &Schema) -> Vec<Record> {
    let rows = sent_tables(schema).map(|Published { publication, shown_as: table, member }| {
        let all = || table.visible_columns().map(|(position, _)| position).collect();
        let columns = member.and_then(|it| it.columns.clone()).unwrap_or_else(all);
        record! {
            pubname: publication.name, schemaname: schema.namespace_name(table.namespace),
            tablename: table.name, attnames: table.column_names(&columns),
            rowfilter: member.and_then(|it| filter(schema, it)),
        }
    });
    rows.collect()
}

/// The rows of `pg_get_publication_tables`.
pub fn tables_of_publication(schema: &Schema, name: &str) -> Result<Value> {
    let id = schema.publication_named(name)?.id;
    let rows = sent_tables(schema).filter(|it| it.publication.id == id).map(|it| {
        let columns = it.member.and_then(|it| numbers(schema, it));
        let filter = it.member.and_then(|it| filter(schema, it));
        vec![it.shown_as.id.value(), columns.value(), filter.value()]
    });
    Ok(Vec::from_iter(rows).value())
}
