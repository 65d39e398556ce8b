//! The rights to extensions' functions, for `pg_dump`.
//!
//! Here an extension's functions have their rights together, and a dump has a statement for each. So
//! each signature has a comment, which PostgreSQL ignores, and which here makes it stand for all.

use shardline_value::{Extension, Type};

use super::INTERNAL;
use super::dependencies::{PG_EXTENSION, PG_PROC};
use super::roles::acl;
use crate::access::GrantKind;
use crate::catalog::{Oid, Schema};
use crate::system::table::{Record, record};

pub const WHOLE_EXTENSION: &str = "/* with all of its extension */";
/// It leaves out `pg_stat_statements_reset`, which no grant opens here.
const SIGNATURES: &str = include_str!("../postgres/extension_functions.txt");
/// Between PostgreSQL's own OIDs and those of users' objects.
const FIRST_OID: u32 = 16_000;

/// Each with its name and its arguments.
fn functions() -> impl Iterator<Item = (Oid, &'static str, &'static str)> {
    let all = SIGNATURES.lines().filter_map(|it| it.strip_suffix(')')?.split_once('('));
    all.zip(FIRST_OID..).map(|((name, arguments), id)| (Oid(id), name, arguments))
}

pub fn arguments_of(id: Oid) -> Option<String> {
    functions()
        .find(|it| it.0 == id)
        .map(|(.., arguments)| format!("{WHOLE_EXTENSION} {arguments}"))
}

/// The rows that a catalog table has only for `pg_dump`.
pub fn rows(table: &str, schema: &Schema) -> Vec<Record> {
    let rows = functions().filter_map(|(id, name, _)| {
        let extension = schema.find_extension(Extension::with_function(name)?.name)?;
        let rights = acl(schema, extension, GrantKind::Routine)?;
        match table {
            "pg_proc" => Some(record! {
                oid: id, proname: name, pronamespace: schema.extensions[&extension].namespace,
                prosrc: "", prolang: INTERNAL, prorettype: Type::VOID.oid(), proacl: rights,
            }),
            "pg_depend" => Some(record! {
                classid: PG_PROC, objid: id, objsubid: 0, refclassid: PG_EXTENSION,
                refobjid: extension, refobjsubid: 0, deptype: "e",
            }),
            _ => None,
        }
    });
    rows.collect()
}
