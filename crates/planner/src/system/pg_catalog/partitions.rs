//! Partitioned tables, and what their partitions inherit.

use shardline_value::Context;

use super::relations::column_number;
use crate::catalog::{Index, Oid, PartitionBound, Schema, Table};
use crate::parse::lexer::Lexer;
use crate::system::table::{Record, record};

/// What `pg_class` says of a table's place in a family.
pub(super) fn of_table(schema: &Schema, table: &Table) -> Record {
    let bound = table.partition_of.as_ref().map(|of| of.bound.sql(&Context::default()));
    let mut row = record! { relispartition: bound.is_some(), relpartbound: bound };
    if table.partitioning.is_some() {
        let has_children = schema.partitions_of(table.id).next().is_some();
        row.extend(
            record! { relkind: "p", relam: 0, relfilenode: 0, relhassubclass: has_children },
        );
    }
    row
}

pub(super) fn of_index(schema: &Schema, table: &Table, index: &Index) -> Record {
    let kind = if table.partitioning.is_some() { "I" } else { "i" };
    record! { relkind: kind, relispartition: schema.inherited.contains_key(&index.id) }
}

/// An index that was made `ON ONLY` a parent is not, until each table below has one attached.
pub(super) fn is_complete(schema: &Schema, table: &Table, index: Oid) -> bool {
    let mut family = schema.family(table.id).into_iter().map(|id| &schema.tables[&id]);
    family.all(|table| table.all_indexes().any(|it| schema.is_copy_of(it.id, index)))
}

pub fn inherits(schema: &Schema) -> Vec<Record> {
    let tables =
        schema.tables.values().filter_map(|it| Some((it.id, it.partition_of.as_ref()?.parent)));
    let indexes =
        schema.indexes().filter_map(|(_, it)| Some((it.id, *schema.inherited.get(&it.id)?)));
    tables
        .chain(indexes)
        .map(|(child, parent)| record! { inhrelid: child, inhparent: parent, inhseqno: 1 })
        .collect()
}

pub fn partitioned_tables(schema: &Schema) -> Vec<Record> {
    let rows = schema.tables.values().filter_map(|table| {
        let partitioning = table.partitioning.as_ref()?;
        let numbers = partitioning.key.iter().map(|part| {
            let is_column = Lexer::new(&part.expression(schema)).count() == 1;
            let column = part.columns_of(table.id).next().filter(|_| is_column);
            column.map_or(0, |column| column_number(schema, table.id, column))
        });
        let default =
            schema.partitions_of(table.id).find(|(_, it)| **it == PartitionBound::Default);
        Some(record! {
            partrelid: table.id, partstrat: partitioning.strategy.name()[..1].to_lowercase(),
            partnatts: partitioning.key.len(), partattrs: Vec::from_iter(numbers),
            partdefid: default.map_or(Oid(0), |(table, _)| table.id),
        })
    });
    rows.collect()
}
