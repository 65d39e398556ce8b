//! The views of the SQL standard that migration tools and people read most.

use shardline_value::{Kind, Type};

use super::definition::{self, Constraint, constraints};
use super::pg_catalog::NAMESPACES;
use super::table::{Record, SystemTable, record};
use crate::catalog::{Attribute, Identity, IndexKind, Schema};
use crate::execute::Run;

pub fn tables() -> Vec<SystemTable> {
    vec![
        SystemTable::new(
            "information_schema.schemata",
            "catalog_name name shardline, schema_name name, schema_owner name shardline",
            |_| NAMESPACES.map(|(_, name)| record! { schema_name: name }).into(),
        ),
        SystemTable::new(
            "information_schema.tables",
            "table_catalog name shardline, table_schema name public, table_name name,
             table_type varchar",
            relations,
        ),
        SystemTable::new(
            "information_schema.columns",
            "table_catalog name shardline, table_schema name public, table_name name,
             column_name name, ordinal_position int4, column_default varchar, is_nullable varchar,
             data_type varchar, character_maximum_length int4, numeric_precision int4,
             numeric_scale int4, collation_name name, udt_schema name pg_catalog, udt_name name,
             is_identity varchar, identity_generation varchar, is_generated varchar NEVER",
            columns,
        ),
        SystemTable::new(
            "information_schema.table_constraints",
            "constraint_catalog name shardline, constraint_schema name public, constraint_name name,
             table_catalog name shardline, table_schema name public, table_name name,
             constraint_type varchar, is_deferrable varchar NO, initially_deferred varchar NO",
            table_constraints,
        ),
        SystemTable::new(
            "information_schema.key_column_usage",
            "constraint_catalog name shardline, constraint_schema name public, constraint_name name,
             table_catalog name shardline, table_schema name public, table_name name,
             column_name name, ordinal_position int4",
            key_columns,
        ),
        SystemTable::new(
            "information_schema.routines",
            "routine_catalog name shardline, routine_schema name public, routine_name name,
             routine_type varchar, routine_definition varchar",
            routines,
        ),
        SystemTable::new(
            "information_schema.table_privileges",
            "grantor name shardline, grantee name, table_catalog name shardline,
             table_schema name public, table_name name, privilege_type varchar,
             is_grantable varchar NO",
            table_privileges,
        ),
    ]
}

fn relations(run: &Run) -> Vec<Record> {
    let schema = &run.database().schema;
    let tables = schema.tables.values().map(|table| (&table.name, "BASE TABLE"));
    let views = schema.views.values().map(|view| (&view.name, "VIEW"));
    tables.chain(views).map(|(name, kind)| record! { table_name: name, table_type: kind }).collect()
}

fn columns(run: &Run) -> Vec<Record> {
    let database = run.database();
    let mut rows = Vec::new();
    for table in database.schema.tables.values() {
        rows.extend(
            table
                .visible_columns()
                .map(|(position, it)| column(&database.schema, &table.name, position, it)),
        );
    }
    for view in database.schema.views.values() {
        let columns = definition::columns_of_view(view);
        rows.extend(
            columns
                .iter()
                .enumerate()
                .map(|(position, it)| column(&database.schema, &view.name, position, it)),
        );
    }
    rows
}

fn column(schema: &Schema, relation: &str, position: usize, column: &Attribute) -> Record {
    let yes_or_no = |yes| if yes { "YES" } else { "NO" };
    let ty = column.ty;
    let (precision, scale) = precision_and_scale(ty);
    let (data_type, udt_name) = match ty.element() {
        Some(_) => ("ARRAY".to_owned(), format!("_{}", ty.name())),
        None => (ty.base().to_string(), ty.name().to_owned()),
    };
    record! {
        table_name: relation, column_name: column.name, ordinal_position: position + 1,
        column_default: definition::of_default(schema, column), is_nullable: yes_or_no(!column.not_null),
        data_type: data_type, udt_name: udt_name, character_maximum_length: ty.length_limit(),
        numeric_precision: precision, numeric_scale: scale,
        is_identity: yes_or_no(column.identity.is_some()),
        identity_generation: column.identity.map(|identity| match identity {
            Identity::Always => "ALWAYS",
            Identity::ByDefault => "BY DEFAULT",
        }),
    }
}

/// In decimal digits for `numeric`, and in bits for the other numbers.
fn precision_and_scale(ty: Type) -> (Option<i32>, Option<i32>) {
    match ty.kind() {
        Kind::Int2 | Kind::Int4 | Kind::Int8 => (Some(i32::from(ty.size()) * 8), Some(0)),
        Kind::Float4 => (Some(24), None),
        Kind::Float8 => (Some(53), None),
        _ => ty.numeric_limits().unzip(),
    }
}

fn table_constraints(run: &Run) -> Vec<Record> {
    let database = run.database();
    let rows = constraints(&database.schema).map(|(table, constraint)| {
        let kind = match constraint {
            Constraint::Key(index) if index.kind == IndexKind::PrimaryKey => "PRIMARY KEY",
            Constraint::Key(_) => "UNIQUE",
            Constraint::Check(_) => "CHECK",
            Constraint::Foreign(_) => "FOREIGN KEY",
        };
        record! { constraint_name: constraint.name(), table_name: table.name, constraint_type: kind }
    });
    rows.collect()
}

fn key_columns(run: &Run) -> Vec<Record> {
    let database = run.database();
    let keys = constraints(&database.schema).filter(|(_, it)| !matches!(it, Constraint::Check(_)));
    let rows = keys.flat_map(|(table, key)| {
        table.column_names(key.columns()).into_iter().enumerate().map(move |(position, name)| {
            record! {
                constraint_name: key.name(), table_name: table.name,
                column_name: name, ordinal_position: position + 1,
            }
        })
    });
    rows.collect()
}

fn routines(run: &Run) -> Vec<Record> {
    let database = run.database();
    let rows = database.schema.routines.values().map(|routine| {
        let kind = if routine.is_procedure { "PROCEDURE" } else { "FUNCTION" };
        record! { routine_name: routine.name, routine_type: kind, routine_definition: routine.body }
    });
    rows.collect()
}

fn table_privileges(run: &Run) -> Vec<Record> {
    let schema = &run.database().schema;
    let rows = schema.access.grants.iter().filter_map(|grant| {
        let table = schema.relation_name(grant.object)?;
        let privilege = grant.privilege.name();
        Some(record! { grantee: grant.role, table_name: table, privilege_type: privilege })
    });
    rows.collect()
}
