//! As much of PostgreSQL's catalog as its clients read, made from the schema whenever it is asked for.
//!
//! It shows only what users have made. The row id of a table without a key is left out.

use shardline_value::Type;

use super::definition::{self, Constraint, constraints};
use super::table::{Record, SystemTable, record};
use crate::access::SUPERUSER_ID;
use crate::catalog::{
    Attribute, Identity, IndexKind, Language, Oid, Reaction, Returns, Schema, Table,
};
use crate::execute::Run;

/// The OIDs in the tables' defaults are PostgreSQL's too: 10 for the superuser, 2200 for `public`.
pub const NAMESPACES: [(u32, &str); 3] =
    [(11, "pg_catalog"), (2200, "public"), (13000, "information_schema")];

const HEAP: u32 = 2;
const BTREE: u32 = 403;
const SQL: u32 = 14;
const PLPGSQL: u32 = 13001;
const RECORD: u32 = 2249;

pub fn tables() -> Vec<SystemTable> {
    let mut tables = vec![
        SystemTable::new(
            "pg_namespace",
            "oid oid, nspname name, nspowner oid 10, nspacl _text",
            |_| NAMESPACES.map(|(oid, name)| record! { oid: oid, nspname: name }).into(),
        ),
        SystemTable::new(
            "pg_database",
            "oid oid 1, datname name, datdba oid 10, encoding int4 6, datlocprovider char c,
             datistemplate bool, datallowconn bool true, datconnlimit int4 -1, datcollate text C,
             datctype text C.UTF-8, daticulocale text, datacl _text",
            |run| {
                let access = &run.database().schema.access;
                let databases = access.databases.iter();
                databases.map(|(name, &id)| record! { oid: id, datname: name, datdba: access.owner_of(id) }).collect()
            },
        ),
        SystemTable::new("pg_am", "oid oid, amname name, amtype char", |_| {
            let methods = [(HEAP, "heap", "t"), (BTREE, "btree", "i")];
            methods.map(|(oid, name, kind)| record! { oid: oid, amname: name, amtype: kind }).into()
        }),
        SystemTable::new("pg_language", "oid oid, lanname name", |_| {
            vec![record! { oid: SQL, lanname: "sql" }, record! { oid: PLPGSQL, lanname: "plpgsql" }]
        }),
        SystemTable::new(
            "pg_type",
            "oid oid, typname name, typnamespace oid 11, typowner oid 10, typlen int2,
             typtype char b, typisdefined bool true, typdelim char, typrelid oid, typelem oid,
             typarray oid, typinput text, typnotnull bool, typbasetype oid, typtypmod int4 -1,
             typndims int4, typcollation oid, typdefault text",
            types,
        ),
        SystemTable::new(
            "pg_class",
            "oid oid, relname name, relnamespace oid 2200, reltype oid, reloftype oid,
             relowner oid 10, relam oid, reltablespace oid, relpages int4, reltuples float4 -1,
             reltoastrelid oid, relhasindex bool, relisshared bool, relpersistence char p,
             relkind char, relnatts int2, relchecks int2, relhasrules bool, relhastriggers bool,
             relhassubclass bool, relrowsecurity bool, relforcerowsecurity bool,
             relreplident char d, relispartition bool, relacl _text, reloptions _text,
             relpartbound text",
            classes,
        ),
        SystemTable::new(
            "pg_attribute",
            "attrelid oid, attname name, atttypid oid, attstattarget int4 -1, attlen int2,
             attnum int2, attndims int4, atttypmod int4, attstorage char p, attcompression char,
             attnotnull bool, atthasdef bool, attidentity char, attgenerated char,
             attisdropped bool, attislocal bool true, attinhcount int4, attcollation oid,
             attacl _text, attoptions _text",
            attributes,
        ),
        SystemTable::new(
            "pg_description",
            "objoid oid, classoid oid, objsubid int4, description text",
            comments,
        ),
        SystemTable::new("pg_attrdef", "adrelid oid, adnum int2, adbin text", defaults),
        SystemTable::new(
            "pg_index",
            "indexrelid oid, indrelid oid, indnatts int2, indnkeyatts int2, indisunique bool,
             indnullsnotdistinct bool, indisprimary bool, indisexclusion bool,
             indimmediate bool true, indisclustered bool, indisvalid bool true,
             indisready bool true, indislive bool true, indisreplident bool, indkey _int2,
             indcollation _oid, indclass _oid, indoption text, indexprs text, indpred text",
            indexes,
        ),
        SystemTable::new(
            "pg_constraint",
            "oid oid, conname name, connamespace oid 2200, contype char, condeferrable bool,
             condeferred bool, convalidated bool true, conrelid oid, contypid oid, conindid oid,
             conparentid oid, confrelid oid, confupdtype char, confdeltype char,
             confmatchtype char, conislocal bool true, coninhcount int4, connoinherit bool,
             conkey _int2, confkey _int2, conbin text",
            |run| {
                let schema = &run.database().schema;
                constraints(schema).map(|it| constraint(schema, it)).collect()
            },
        ),
        SystemTable::new(
            "pg_sequence",
            "seqrelid oid, seqtypid oid, seqstart int8, seqincrement int8, seqmax int8,
             seqmin int8, seqcache int8, seqcycle bool",
            sequences,
        ),
        SystemTable::new(
            "pg_proc",
            "oid oid, proname name, pronamespace oid 2200, proowner oid 10, prolang oid,
             prokind char, prosecdef bool, proisstrict bool, proretset bool, provolatile char,
             proparallel char u, pronargs int2, prorettype oid, proargtypes _oid,
             proargnames _text, prosrc text, proacl _text",
            routines,
        ),
        SystemTable::new(
            "pg_roles",
            "oid oid, rolname name, rolsuper bool, rolinherit bool true, rolcreaterole bool,
             rolcreatedb bool, rolcanlogin bool, rolreplication bool, rolconnlimit int4 -1,
             rolvaliduntil timestamptz, rolbypassrls bool",
            roles,
        ),
        SystemTable::new(
            "pg_auth_members",
            "roleid oid, member oid, grantor oid, admin_option bool",
            memberships,
        ),
        SystemTable::new(
            "pg_tables",
            "schemaname name public, tablename name, tableowner name shardline, tablespace name,
             hasindexes bool, hasrules bool, hastriggers bool, rowsecurity bool",
            |run| {
                let row =
                    |t: &Table| record! { tablename: t.name, hasindexes: !t.indexes.is_empty() };
                run.database().schema.tables.values().map(row).collect()
            },
        ),
        SystemTable::new(
            "pg_views",
            "schemaname name public, viewname name, viewowner name shardline, definition text",
            |run| {
                let database = run.database();
                let views = database.schema.views.values();
                views.map(|view| record! { viewname: view.name, definition: view.sql(&database.schema) }).collect()
            },
        ),
        SystemTable::new(
            "pg_indexes",
            "schemaname name public, tablename name, indexname name, tablespace name, indexdef text",
            |run| {
                let database = run.database();
                let rows = database.schema.indexes().map(|(table, index)| {
                    let text = definition::of_index(&database.schema, table, index, true);
                    record! { tablename: table.name, indexname: index.name, indexdef: text }
                });
                rows.collect()
            },
        ),
    ];
    tables.extend(ALWAYS_EMPTY.iter().map(|(name, columns)| SystemTable::empty(name, columns)));
    tables
}

const ALWAYS_EMPTY: &[(&str, &str)] = &[
    ("pg_collation", "oid oid, collname name, collnamespace oid"),
    (
        "pg_depend",
        "classid oid, objid oid, objsubid int4, refclassid oid, refobjid oid,
        refobjsubid int4, deptype char",
    ),
    ("pg_enum", "oid oid, enumtypid oid, enumsortorder float4, enumlabel name"),
    ("pg_extension", "oid oid, extname name, extnamespace oid, extversion text"),
    ("pg_inherits", "inhrelid oid, inhparent oid, inhseqno int4, inhdetachpending bool"),
    ("pg_opclass", "oid oid, opcmethod oid, opcname name, opcdefault bool"),
    ("pg_partitioned_table", "partrelid oid, partstrat char"),
    (
        "pg_policy",
        "oid oid, polname name, polrelid oid, polcmd char, polpermissive bool,
        polroles _oid, polqual text, polwithcheck text",
    ),
    ("pg_publication", "oid oid, pubname name, puballtables bool"),
    ("pg_publication_namespace", "oid oid, pnpubid oid, pnnspid oid"),
    ("pg_publication_rel", "oid oid, prpubid oid, prrelid oid, prqual text, prattrs _int2"),
    ("pg_range", "rngtypid oid, rngsubtype oid, rngmultitypid oid"),
    ("pg_rewrite", "oid oid, rulename name, ev_class oid, ev_enabled char"),
    (
        "pg_statistic_ext",
        "oid oid, stxrelid oid, stxname name, stxnamespace oid,
        stxstattarget int4, stxkind _char",
    ),
    ("pg_tablespace", "oid oid, spcname name"),
    (
        "pg_trigger",
        "oid oid, tgrelid oid, tgparentid oid, tgname name, tgenabled char,
        tgisinternal bool, tgconstraint oid",
    ),
];

fn types(_: &Run) -> Vec<Record> {
    let all = Type::scalars().flat_map(|ty| [ty, ty.array()]).filter(|ty| ty.oid() != 0);
    let rows = all.map(|ty| {
        let mut row = record! { oid: ty, typlen: ty.size(), typdelim: "," };
        row.extend(match ty.element() {
            Some(element) => {
                record! { typname: format!("_{}", ty.name()), typelem: element, typinput: "array_in" }
            }
            None => record! { typname: ty.name(), typarray: ty.array(), typinput: "scalar_in" },
        });
        row
    });
    rows.collect()
}

fn classes(run: &Run) -> Vec<Record> {
    let schema = &run.database().schema;
    let tables = schema.tables.values().map(|table| {
        record! {
            oid: table.id, relname: table.name, relkind: "r", relam: HEAP,
            relnatts: table.columns.len(), relchecks: table.checks.len(),
            relhasindex: !table.indexes.is_empty(),
            // In PostgreSQL a foreign key is a trigger, and psql looks for none without this.
            relhastriggers:
                !table.foreign_keys.is_empty() || schema.references_to(table.id).next().is_some(),
        }
    });
    let indexes = schema.indexes().map(|(table, index)| {
        let width = table.index_parts(index).0.len();
        record! { oid: index.id, relname: index.name, relkind: "i", relam: BTREE, relnatts: width }
    });
    let views = schema.views.values().map(|view| {
        record! { oid: view.id, relname: view.name, relkind: "v", relnatts: view.columns.len() }
    });
    let sequences = schema.sequences.values().map(|sequence| {
        record! { oid: sequence.id, relname: sequence.name, relkind: "S" }
    });
    tables.chain(indexes).chain(views).chain(sequences).collect()
}

fn attributes(run: &Run) -> Vec<Record> {
    let database = run.database();
    let mut rows = Vec::new();
    for table in database.schema.tables.values() {
        let columns = table.visible_columns();
        rows.extend(columns.map(|(position, column)| attribute(table.id, position, column)));
    }
    for (table, index) in database.schema.indexes() {
        let columns =
            table.index_parts(index).0.iter().map(|&position| &table.columns[position]).enumerate();
        rows.extend(columns.map(|(position, column)| {
            attribute(index.id, position, &Attribute::new(&column.name, column.ty))
        }));
    }
    for view in database.schema.views.values() {
        let columns = definition::columns_of_view(view).into_iter().enumerate();
        rows.extend(columns.map(|(position, column)| attribute(view.id, position, &column)));
    }
    rows
}

fn attribute(relation: Oid, position: usize, column: &Attribute) -> Record {
    record! {
        attrelid: relation, attname: column.name, attnum: position + 1,
        atttypid: column.ty, attlen: column.ty.size(), atttypmod: column.ty.modifier(),
        attnotnull: column.not_null, atthasdef: column.default.is_some() && column.identity.is_none(),
        attidentity: match column.identity {
            Some(Identity::Always) => "a",
            Some(Identity::ByDefault) => "d",
            None => "",
        },
    }
}

fn defaults(run: &Run) -> Vec<Record> {
    let database = run.database();
    let rows = database.schema.tables.values().flat_map(|table| {
        table.visible_columns().filter_map(|(position, column)| {
            let text = definition::of_default(&database.schema, column)?;
            Some(record! { adrelid: table.id, adnum: position + 1, adbin: text })
        })
    });
    rows.collect()
}

fn comments(run: &Run) -> Vec<Record> {
    let (database, class) = (run.database(), super::lookup::system_oid("pg_class"));
    let rows = database.schema.comments.iter().map(|((id, column), text)| {
        let number = column.map_or(0, |position| position + 1);
        record! { objoid: *id, classoid: class, objsubid: number, description: *text }
    });
    rows.collect()
}

fn numbers(positions: &[usize]) -> Vec<usize> {
    positions.iter().map(|position| position + 1).collect()
}

fn indexes(run: &Run) -> Vec<Record> {
    let database = run.database();
    let rows = database.schema.indexes().map(|(table, index)| {
        let (columns, condition) = table.index_parts(index);
        let (width, zeros) = (columns.len(), vec![0; columns.len()]);
        let derived = |&column: &usize| {
            table.columns[column].derivation.as_ref().map(|it| it.expression(&database.schema))
        };
        let keys: Vec<_> =
            columns.iter().map(|column| derived(column).map_or(column + 1, |_| 0)).collect();
        record! {
            indexrelid: index.id, indrelid: table.id, indnatts: width, indnkeyatts: width,
            indisunique: index.is_unique(), indisprimary: index.kind == IndexKind::PrimaryKey,
            indkey: keys, indcollation: zeros, indclass: zeros,
            indexprs: columns.iter().filter_map(derived).reduce(|a, b| format!("{a}, {b}")),
            indpred: condition.as_ref().and_then(derived),
            // Clients read this one in the text form of PostgreSQL's `int2vector`.
            indoption: vec!["0"; width].join(" "),
        }
    });
    rows.collect()
}

fn constraint(schema: &Schema, (table, constraint): (&Table, Constraint)) -> Record {
    let letter = |reaction| match reaction {
        Reaction::NoAction => "a",
        Reaction::Restrict => "r",
        Reaction::Cascade => "c",
        Reaction::SetNull => "n",
        Reaction::SetDefault => "d",
    };
    let mut row = record! {
        oid: constraint.id(), conname: constraint.name(), conrelid: table.id,
        conkey: numbers(constraint.columns()),
    };
    row.extend(match constraint {
        Constraint::Key(index) => {
            let kind = if index.kind == IndexKind::PrimaryKey { "p" } else { "u" };
            record! { contype: kind, conindid: index.id }
        }
        Constraint::Check(check) => {
            record! { contype: "c", conbin: check.condition.expression(schema) }
        }
        Constraint::Foreign(key) => record! {
            contype: "f", conindid: key.parent_index, confrelid: key.parent,
            confkey: numbers(&key.parent_columns), confmatchtype: "s",
            confupdtype: letter(key.on_update), confdeltype: letter(key.on_delete),
        },
    });
    row
}

fn sequences(run: &Run) -> Vec<Record> {
    let database = run.database();
    let rows = database.schema.sequences.values().map(|sequence| {
        record! {
            seqrelid: sequence.id, seqtypid: sequence.ty, seqstart: sequence.start,
            seqincrement: sequence.increment, seqmax: sequence.max, seqmin: sequence.min,
            seqcache: sequence.cache, seqcycle: sequence.cycles,
        }
    });
    rows.collect()
}

fn routines(run: &Run) -> Vec<Record> {
    let database = run.database();
    let rows = database.schema.routines.values().map(|routine| {
        let names: Vec<_> = routine.parameters.iter().map(|parameter| &parameter.name).collect();
        record! {
            oid: routine.id, proname: routine.name, prosrc: routine.body,
            prolang: if routine.language == Language::Sql { SQL } else { PLPGSQL },
            prokind: if routine.is_procedure { "p" } else { "f" },
            provolatile: if routine.is_stable { "s" } else { "v" },
            prosecdef: routine.is_definer, proisstrict: routine.is_strict,
            proretset: routine.returns_set, pronargs: routine.signature().len(),
            proargtypes: routine.signature(), proargnames: names,
            prorettype: match routine.returns {
                Returns::Nothing => Type::VOID.oid(),
                Returns::Scalar(ty) => ty.oid(),
                Returns::Row(_) => RECORD,
            },
        }
    });
    rows.collect()
}

fn roles(run: &Run) -> Vec<Record> {
    let database = run.database();
    let rows = database.schema.access.roles.iter().map(|(name, role)| {
        record! { oid: role.id, rolname: name, rolsuper: role.superuser, rolcanlogin: role.can_login }
    });
    rows.collect()
}

fn memberships(run: &Run) -> Vec<Record> {
    let roles = &run.database().schema.access.roles;
    let rows = roles.values().flat_map(|member| {
        let groups = member.member_of.iter().filter_map(|name| roles.get(name));
        groups.map(|group| record! { roleid: group.id, member: member.id, grantor: SUPERUSER_ID })
    });
    rows.collect()
}
