//! PostgreSQL's catalog, made from the schema. Every table is here with all its columns.
//!
//! They show what users have made, and of what is built in only types and system relations. A
//! table that is not listed below is for something that cannot exist here, and is empty.
//!
//! The OIDs in the defaults are PostgreSQL's: 10 for the superuser, and 11 for `pg_catalog`.

mod dependencies;
pub mod extension_rights;
mod partitions;
mod policies;
mod publications;
mod relations;
mod roles;
mod routines;
mod triggers;
mod types;

pub use dependencies::object_in;
pub use publications::tables_of_publication;
pub use relations::{attributes_with_pauses, column_at, column_number, columns_of};
pub use roles::default_acl;

use shardline_value::{EXTENSIONS, Interval, TimeZone};

use super::postgres::PostgresRelation;
use super::table::{Live, Record, SystemTable, record};
use crate::catalog::{Oid, Schema};

const HEAP: u32 = 2;
const BTREE: u32 = 403;
const INDEX_METHODS: [(u32, &str); 6] = [
    (BTREE, "btree"),
    (405, "hash"),
    (783, "gist"),
    (2742, "gin"),
    (3580, "brin"),
    (4000, "spgist"),
];

const INTERNAL: u32 = 12;
const SQL: u32 = 14;
const PLPGSQL: u32 = 13_001;

pub const TRIGGER_TYPE: Oid = Oid(2279);

const DEFAULT_COLLATION: u32 = 100;
const C_COLLATION: u32 = 950;

pub fn tables() -> Vec<SystemTable> {
    let catalog = SystemTable::catalog;
    let mut tables = vec![
        catalog(
            "pg_aggregate",
            "aggkind=n aggfinalmodify=r aggmfinalmodify=r",
            routines::aggregates,
        ),
        catalog("pg_am", "amtype=i", access_methods),
        catalog("pg_attrdef", "", relations::defaults),
        catalog("pg_attribute", relations::ATTRIBUTE_DEFAULTS, relations::attributes),
        catalog("pg_auth_members", "grantor=10", roles::memberships),
        catalog("pg_authid", "", roles::with_passwords).restricted(),
        catalog("pg_cast", "castmethod=i", types::casts),
        catalog("pg_class", relations::CLASS_DEFAULTS, relations::classes),
        catalog("pg_collation", COLLATION_DEFAULTS, collations),
        catalog("pg_constraint", "convalidated=t conislocal=t", relations::all_constraints),
        catalog("pg_database", roles::DATABASE_DEFAULTS, roles::databases),
        catalog("pg_db_role_setting", "", roles::settings),
        catalog("pg_default_acl", "", roles::default_acls),
        catalog("pg_depend", "", dependencies::dependencies),
        catalog("pg_description", "", dependencies::descriptions),
        catalog("pg_enum", "", types::labels),
        catalog("pg_extension", "", extensions),
        catalog("pg_available_extensions", "", available_extensions),
        catalog("pg_index", relations::INDEX_DEFAULTS, relations::indexes),
        catalog("pg_inherits", "", partitions::inherits),
        catalog("pg_language", "lanowner=10", languages),
        catalog("pg_namespace", "", roles::namespaces),
        catalog("pg_opclass", "opcmethod=403 opcnamespace=11 opcowner=10", types::operator_classes),
        catalog(
            "pg_opfamily",
            "opfmethod=403 opfnamespace=11 opfowner=10",
            types::operator_families,
        ),
        catalog("pg_partitioned_table", "", partitions::partitioned_tables),
        catalog("pg_policy", "", policies::policies),
        catalog("pg_proc", routines::DEFAULTS, routines::routines),
        catalog("pg_publication", "", publications::publications),
        catalog("pg_publication_namespace", "", publications::listed_namespaces),
        catalog("pg_publication_rel", "", publications::listed_tables),
        catalog("pg_publication_tables", "", publications::publication_tables),
        catalog("pg_range", "", types::ranges),
        catalog("pg_rewrite", "ev_type=1 ev_enabled=O is_instead=t", relations::view_rules),
        catalog("pg_roles", "", roles::roles),
        catalog("pg_sequence", "", relations::sequences),
        catalog("pg_shdescription", "", dependencies::shared_descriptions),
        catalog("pg_tablespace", "spcowner=10", tablespaces),
        SystemTable::new(
            "pg_timezone_names",
            "name text, abbrev text, utc_offset interval, is_dst bool",
            Live::TimeZones,
        ),
        catalog("pg_trigger", "", triggers::triggers),
        catalog("pg_type", types::DEFAULTS, types::types),
    ];
    for relation in PostgresRelation::all().filter(|relation| relation.schema == "pg_catalog") {
        let is_empty = !relation.is_view || EMPTY_VIEWS.contains(&relation.name);
        if is_empty && tables.iter().all(|table| table.name != relation.name) {
            tables.push(catalog(relation.name, "", |_| Vec::new()));
        }
    }
    tables
}

const EMPTY_VIEWS: &[&str] = &[
    "pg_prepared_xacts",
    "pg_rules",
    "pg_seclabels",
    "pg_stat_progress_analyze",
    "pg_stat_progress_cluster",
    "pg_stat_progress_create_index",
    "pg_stat_progress_vacuum",
    "pg_stats",
    "pg_stats_ext",
    "pg_user_mappings",
];

fn access_methods(_: &Schema) -> Vec<Record> {
    let indexes = INDEX_METHODS.map(|(oid, name)| record! { oid: oid, amname: name });
    [record! { oid: HEAP, amname: "heap", amtype: "t" }].into_iter().chain(indexes).collect()
}

const COLLATION_DEFAULTS: &str =
    "collnamespace=11 collowner=10 collprovider=c collisdeterministic=t collencoding=-1";

fn collations(_: &Schema) -> Vec<Record> {
    vec![
        record! { oid: DEFAULT_COLLATION, collname: "default", collprovider: "d" },
        record! { oid: C_COLLATION, collname: "C", collcollate: "C", collctype: "C" },
        record! { oid: 951, collname: "POSIX", collcollate: "POSIX", collctype: "POSIX" },
    ]
}

fn extensions(schema: &Schema) -> Vec<Record> {
    let rows = schema.all_extensions().map(|(id, name, namespace)| {
        let version = EXTENSIONS.iter().find(|it| it.name == name).map(|it| it.version);
        record! {
            oid: id, extname: name, extversion: version, extnamespace: namespace,
            extowner: schema.owner_of(id),
        }
    });
    rows.collect()
}

fn available_extensions(schema: &Schema) -> Vec<Record> {
    let rows = EXTENSIONS.iter().map(|it| {
        let installed = schema.find_extension(it.name).map(|_| it.version);
        record! { name: it.name, default_version: it.version, installed_version: installed }
    });
    rows.collect()
}

fn languages(_: &Schema) -> Vec<Record> {
    vec![
        record! { oid: INTERNAL, lanname: "internal" },
        record! { oid: SQL, lanname: "sql", lanpltrusted: true },
        record! { oid: PLPGSQL, lanname: "plpgsql", lanispl: true, lanpltrusted: true },
    ]
}

fn tablespaces(_: &Schema) -> Vec<Record> {
    vec![record! { oid: 1663, spcname: "pg_default" }, record! { oid: 1664, spcname: "pg_global" }]
}

pub fn time_zones() -> Vec<Record> {
    let rows = TimeZone::all().map(|(name, abbreviation, micros, is_daylight)| {
        let offset = Interval { micros, ..Interval::default() };
        record! { name: name, abbrev: abbreviation, utc_offset: offset, is_dst: is_daylight }
    });
    rows.collect()
}
