//! Relations, with their columns, defaults, indexes and constraints.

use std::collections::BTreeSet;

use std::borrow::Cow;

use super::roles::acl;
use super::types::{Layout, collation_of, operator_class_of};
use super::{BTREE, HEAP, INDEX_METHODS, partitions};
use crate::access::GrantKind;
use crate::catalog::hint::{PAUSED, distribution_hint, expiry_hint};
use crate::catalog::{
    Attribute, Deferral, Distribution, Identity, Index, IndexKind, Oid, Presence, Reaction,
    ReplicaIdentity, Schema, Table, TypeBody,
};
use crate::system::definition::{self, Constraint, constraints};
use crate::system::table::{Record, record};
use crate::system::{SystemTable, TABLES, table_with_oid};

pub const CLASS_DEFAULTS: &str =
    "relowner=10 reltuples=-1 relpersistence=p relispopulated=t relreplident=n";
pub const ATTRIBUTE_DEFAULTS: &str = "attstattarget=-1 attcacheoff=-1 attislocal=t";
pub const INDEX_DEFAULTS: &str = "indisready=t indislive=t";

/// `attnum`, for the column at a position.
pub fn column_number(schema: &Schema, relation: Oid, position: usize) -> usize {
    match schema.tables.get(&relation) {
        Some(table) => table.columns[..=position].iter().filter(|it| it.is_numbered()).count(),
        None => position + 1,
    }
}

/// The position of the column with an `attnum`.
pub fn column_at(schema: &Schema, relation: Oid, number: i64) -> Option<usize> {
    let before = usize::try_from(number - 1).ok()?;
    let Some(table) = schema.tables.get(&relation) else { return Some(before) };
    (0..table.columns.len()).filter(|&at| table.columns[at].is_numbered()).nth(before)
}

/// The columns of any relation, by their numbers.
pub fn columns_of(schema: &Schema, relation: Oid) -> Vec<Cow<'_, Attribute>> {
    let plain = |name: &str, ty| Cow::Owned(Attribute::new(name, ty));
    if let Some(table) = schema.tables.get(&relation) {
        table.columns.iter().filter(|it| it.is_numbered()).map(Cow::Borrowed).collect()
    } else if let Some(view) = schema.views.get(&relation) {
        view.columns.iter().map(|it| plain(&it.name, it.ty)).collect()
    } else if schema.sequences.contains_key(&relation) {
        SystemTable::SEQUENCE_COLUMNS.map(|(name, ty)| plain(name, ty)).into()
    } else if let Some(table) = table_with_oid(relation) {
        table.columns.iter().map(|&(name, ty)| plain(name, ty)).collect()
    } else if let Some((table, index)) = schema.index(relation) {
        elements(table, index).map(|it| plain(&it.name, it.ty)).collect()
    } else {
        schema
            .fields_of(relation)
            .iter()
            .flat_map(|all| all.iter())
            .map(|it| plain(&it.name, it.ty))
            .collect()
    }
}

fn elements<'t>(table: &'t Table, index: &'t Index) -> impl Iterator<Item = &'t Attribute> {
    table.index_parts(index).0.iter().chain(&index.included).map(|&at| &table.columns[at])
}

fn system_relations() -> impl Iterator<Item = &'static SystemTable> {
    TABLES.iter().filter(|table| !table.columns.is_empty())
}

/// A composite type is listed as a relation too, under the same OID.
fn composite_types(schema: &Schema) -> impl Iterator<Item = (Oid, Oid, &str)> {
    let types = schema.types.values().filter(|ty| matches!(ty.body, TypeBody::Composite(_)));
    types.map(|ty| (ty.id, ty.namespace, &*ty.name))
}

pub fn classes(schema: &Schema) -> Vec<Record> {
    let own = schema.relations().chain(composite_types(schema)).map(|(id, namespace, name)| {
        let mut row = record! {
            oid: id, relname: name, relnamespace: namespace, relowner: schema.owner_of(id),
            relpersistence: if schema.temporaries.contains_key(&namespace) { "t" } else { "p" },
            relnatts: columns_of(schema, id).len(), relacl: acl(schema, id, GrantKind::Table),
        };
        let has_triggers = schema.triggers_on(id).next().is_some();
        row.extend(if let Some(table) = schema.tables.get(&id) {
            // In PostgreSQL a foreign key is a trigger, and psql looks for none without this.
            let has_keys = !table.foreign_keys.is_empty() || schema.references_to(id).count() > 0;
            record! {
                relkind: if table.materialized.is_some() { "m" } else { "r" },
                relispopulated: table.materialized.as_ref().is_none_or(|it| it.is_populated),
                relhasrules: table.materialized.is_some(), reltype: id, relam: HEAP, relfilenode: id, relreplident: schema.replica_identity(id).letter(),
                relchecks: table.checks.len(), relhasindex: table.all_indexes().count() > 0,
                relhastriggers: has_keys || has_triggers, relrowsecurity: schema.access.secured.contains(&id),
                relforcerowsecurity: schema.security.forced.contains(&id),
            }
        } else if let Some(view) = schema.views.get(&id) {
            let check = view.check_option.map(|it| format!("check_option={}", it.sql()));
            let security = view.is_invoker.then(|| "security_invoker=true".into());
            let barrier = schema.security.barriers.contains(&id).then(|| "security_barrier=true".into());
            let options = Vec::from_iter(check.into_iter().chain(barrier).chain(security).map(|it| it.to_lowercase()));
            record! {
                relkind: "v", reltype: id, relhasrules: true, relhastriggers: has_triggers,
                reloptions: Some(options).filter(|options| !options.is_empty()),
            }
        } else if schema.types.contains_key(&id) {
            record! { relkind: "c", reltype: id, relacl: None::<bool> }
        } else if schema.sequences.contains_key(&id) {
            record! { relkind: "S", relacl: acl(schema, id, GrantKind::Sequence) }
        } else {
            let method = schema.index(id).map_or("", |(_, index)| &index.method);
            let method = INDEX_METHODS.iter().find(|(_, name)| *name == method);
            record! { relkind: "i", relam: method.map_or(BTREE, |(oid, _)| *oid), relacl: None::<bool> }
        });
        row.extend(schema.tables.get(&id).into_iter().flat_map(|it| partitions::of_table(schema, it)));
        row.extend(schema.index(id).into_iter().flat_map(|(table, it)| partitions::of_index(schema, table, it)));
        row
    });
    let system = system_relations().map(|table| {
        record! {
            oid: table.id, relname: table.name, relnamespace: schema.find_namespace(table.schema),
            relkind: if table.id.0 < 10_000 { "r" } else { "v" }, relnatts: table.columns.len(),
        }
    });
    own.chain(system).collect()
}

pub fn attributes(schema: &Schema) -> Vec<Record> {
    attributes_with_pauses(schema, &BTreeSet::new())
}

/// `pg_attribute` for `pg_dump`, given the tables whose expiry is paused.
pub fn attributes_with_pauses(schema: &Schema, paused: &BTreeSet<Oid>) -> Vec<Record> {
    let own = schema.relations().chain(composite_types(schema)).map(|(id, ..)| id);
    let relations = own.chain(system_relations().map(|it| it.id));
    let mut rows = Vec::new();
    for id in relations {
        let columns = columns_of(schema, id);
        let mut own: Vec<_> = columns.iter().zip(1..).map(|(it, n)| attribute(id, n, it)).collect();
        for (position, list) in super::roles::column_acls(schema, id) {
            own[column_number(schema, id, position) - 1].extend(record! { attacl: list });
        }
        let hints = schema.tables.get(&id).and_then(|it| hints(schema, it, paused.contains(&id)));
        if let Some((position, hints)) = hints {
            own[column_number(schema, id, position) - 1].extend(record! { attoptions: hints });
        }
        if schema.tables.get(&id).is_some_and(|table| table.partition_of.is_some()) {
            own.iter_mut()
                .for_each(|row| row.extend(record! { attislocal: false, attinhcount: 1 }));
        }
        rows.append(&mut own);
    }
    rows
}

/// The column whose options carry a table's distribution and expiry through `pg_dump`, with those.
fn hints(schema: &Schema, table: &Table, is_paused: bool) -> Option<(usize, Vec<String>)> {
    let position = match table.distribution {
        Distribution::By(position, _) => position,
        Distribution::Default | Distribution::Reference => table.visible_columns().next()?.0,
    };
    let is_chosen = table.distribution != Distribution::Default;
    let mut hints = Vec::from_iter(is_chosen.then(|| distribution_hint(table.distribution)));
    hints.extend(expiry_hint(schema, table).or_else(|| is_paused.then(|| PAUSED.into())));
    (!hints.is_empty()).then_some((position, hints))
}

fn attribute(relation: Oid, number: usize, column: &Attribute) -> Record {
    let (ty, layout) = (column.ty, Layout::of(column.ty));
    let mut row = record! {
        attrelid: relation, attname: column.name, attnum: number, atttypid: ty, attlen: ty.size(),
        atttypmod: if ty.domain().is_some() { -1 } else { ty.modifier().max(-1) },
        attndims: usize::from(ty.element().is_some()),
        attbyval: layout.is_by_value, attalign: layout.alignment, attstorage: layout.storage,
        attcollation: collation_of(ty), attnotnull: column.not_null,
        atthasdef: column.is_generated() || column.default.is_some() && column.identity.is_none(),
        attgenerated: if column.is_generated() { "s" } else { "" },
        attidentity: match column.identity {
            Some(Identity::Always) => "a",
            Some(Identity::ByDefault) => "d",
            None => "",
        },
    };
    if column.presence == Presence::Dropped {
        let name = format!("........pg.dropped.{number}........");
        row.extend(record! { attname: name, atttypid: 0, attisdropped: true, attstattarget: 0 });
    }
    row
}

/// A default has no OID of its own. This one is above all others, and yet a positive `integer`.
pub(super) fn default_oid(table: Oid, position: usize) -> Oid {
    Oid(1 << 30 | (table.0 << 11 | position as u32) & ((1 << 30) - 1))
}

pub fn defaults(schema: &Schema) -> Vec<Record> {
    let rows = schema.tables.values().flat_map(|table| {
        table.visible_columns().filter_map(|(position, column)| {
            let generation = column.derivation.as_ref().map(|it| it.expression(schema));
            Some(record! {
                oid: default_oid(table.id, position), adrelid: table.id,
                adnum: column_number(schema, table.id, position),
                adbin: generation.or_else(|| definition::of_default(schema, column))?,
            })
        })
    });
    rows.collect()
}

pub fn indexes(schema: &Schema) -> Vec<Record> {
    schema.indexes().map(|(table, index)| index_row(schema, table, index)).collect()
}

/// An expression has the number 0.
fn element_numbers(schema: &Schema, table: &Table, elements: &[usize]) -> Vec<usize> {
    let number = |&at: &usize| match table.columns[at].is_derived() {
        true => 0,
        false => column_number(schema, table.id, at),
    };
    elements.iter().map(number).collect()
}

fn index_row(schema: &Schema, table: &Table, index: &Index) -> Record {
    let (keys, condition) = table.index_parts(index);
    let expression =
        |&at: &usize| table.columns[at].index_expression().map(|it| it.expression(schema));
    let numbers = element_numbers(schema, table, &[keys, &index.included].concat());
    let (mut flags, mut classes, mut collations) = (Vec::new(), Vec::new(), Vec::new());
    for (element, &at) in keys.iter().enumerate() {
        let (options, ty) =
            (index.options.get(element).cloned().unwrap_or_default(), table.columns[at].ty);
        flags.push(usize::from(options.is_descending) + 2 * usize::from(options.nulls_first));
        classes.push(operator_class_of(ty, options.operator_class.as_deref()));
        collations.push(collation_of(ty));
    }
    record! {
        indexrelid: index.id, indrelid: table.id, indnatts: keys.len() + index.included.len(),
        indnkeyatts: keys.len(), indisunique: !index.kind.allows_duplicates(), indimmediate: !index.is_deferrable(),
        indisexclusion: index.excludes(), indnullsnotdistinct: index.clashing_nulls > 0,
        indisvalid: index.is_valid && partitions::is_complete(schema, table, index.id),
        indisreplident: schema.replica_identity(table.id) == ReplicaIdentity::Index(index.id),
        indisprimary: index.kind == IndexKind::PrimaryKey, indkey: numbers,
        indcollation: collations, indclass: classes, indoption: flags,
        indexprs: keys.iter().filter_map(expression).reduce(|a, b| format!("{a}, {b}")),
        indpred: condition.as_ref().and_then(expression).map(|it| definition::of_condition(&it, false)),
    }
}

pub fn all_constraints(schema: &Schema) -> Vec<Record> {
    let of_domains = definition::domain_checks(schema).map(|(domain, check)| {
        record! {
            oid: check.id, conname: check.name, connamespace: domain.namespace, contype: "c",
            contypid: domain.id, convalidated: check.is_valid,
            conbin: definition::of_condition(&check.condition.expression(schema), false),
        }
    });
    let of_tables = constraints(schema).map(|(table, it)| constraint(schema, table, it));
    of_tables.chain(of_domains).chain(super::triggers::constraints(schema)).collect()
}

fn constraint(schema: &Schema, table: &Table, constraint: Constraint) -> Record {
    let numbers = |relation, positions: &[usize]| {
        let numbers = positions.iter().map(|&position| column_number(schema, relation, position));
        Some(Vec::from_iter(numbers)).filter(|numbers| !numbers.is_empty())
    };
    let letter = |reaction| match reaction {
        Reaction::NoAction => "a",
        Reaction::Restrict => "r",
        Reaction::Cascade => "c",
        Reaction::SetNull => "n",
        Reaction::SetDefault => "d",
    };
    let mut row = record! {
        oid: constraint.id(), conname: constraint.name(), connamespace: table.namespace,
        conrelid: table.id, conkey: numbers(table.id, constraint.columns()),
        convalidated: table.is_valid(constraint.id()),
        condeferrable: constraint.deferral() != Deferral::Never,
        condeferred: constraint.deferral() == Deferral::InitiallyDeferred,
        confupdtype: " ", confdeltype: " ", confmatchtype: " ",
        connoinherit: !matches!(constraint, Constraint::Check(_)),
    };
    // A key that stands for a mere index is the partition's own.
    let mut above = schema.ancestry(table).skip(1).take(1).flat_map(|it| it.constraints());
    let is_constraint = |&&id: &&Oid| above.any(|it| it.0 == id);
    if let Some(&original) = schema.inherited.get(&constraint.id()).filter(is_constraint) {
        let parent = if matches!(constraint, Constraint::Check(_)) { Oid(0) } else { original };
        row.extend(record! { conislocal: false, coninhcount: 1, conparentid: parent });
    }
    row.extend(match constraint {
        Constraint::Key(index) => {
            let kind = if index.kind == IndexKind::PrimaryKey {
                "p"
            } else if index.excludes() {
                "x"
            } else {
                "u"
            };
            record! { contype: kind, conindid: index.id, conkey: element_numbers(schema, table, table.index_parts(index).0) }
        }
        Constraint::Check(check) => {
            let condition = definition::of_condition(&check.condition.expression(schema), false);
            record! { contype: "c", conbin: condition }
        }
        Constraint::Foreign(key) => record! {
            contype: "f", conindid: key.parent_index, confrelid: key.parent,
            confkey: numbers(key.parent, &key.parent_columns), confmatchtype: if key.matches_full { "f" } else { "s" },
            confdelsetcols: numbers(table.id, &Vec::from_iter(key.set_on_delete.iter().map(|&at| key.columns[at]))),
            confupdtype: letter(key.on_update), confdeltype: letter(key.on_delete),
        },
    });
    row
}

pub fn sequences(schema: &Schema) -> Vec<Record> {
    let rows = schema.sequences.values().map(|sequence| {
        record! {
            seqrelid: sequence.id, seqtypid: sequence.ty, seqstart: sequence.start,
            seqincrement: sequence.increment, seqmax: sequence.max, seqmin: sequence.min,
            seqcache: sequence.cache, seqcycle: sequence.cycles,
        }
    });
    rows.collect()
}

/// In PostgreSQL a view's query is a rule. Here the two share an OID.
pub fn view_rules(schema: &Schema) -> Vec<Record> {
    let rows = schema.all_views().map(|view| {
        record! { oid: view.id, rulename: "_RETURN", ev_class: view.id, ev_action: view.sql(schema) }
    });
    rows.collect()
}
