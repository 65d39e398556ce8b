//! Types, and their operator classes.

use shardline_value::{Coercion, PostgresRoutine, Type};

use super::TRIGGER_TYPE;
use super::roles::acl;
use super::{C_COLLATION, DEFAULT_COLLATION};
use crate::access::GrantKind;
use crate::catalog::{Oid, Schema, TypeBody};
use crate::system::table::{Record, record};

pub const DEFAULTS: &str =
    "typnamespace=11 typowner=10 typtype=b typisdefined=t typdelim=, typtypmod=-1";

/// Labels have no OIDs of their own, so they are numbered from this.
const FIRST_LABEL: usize = 3 << 28;
/// A type's default class has this OID plus the type's.
const FIRST_DEFAULT_CLASS: u32 = 1 << 29;
const OTHER_CLASSES: [(u32, &str, Type); 3] = [
    (4217, "text_pattern_ops", Type::TEXT),
    (4218, "varchar_pattern_ops", Type::TEXT),
    (4219, "bpchar_pattern_ops", Type::BPCHAR),
];

/// How PostgreSQL would store a type. Tools compare a column's with its type's.
pub(super) struct Layout {
    pub is_by_value: bool,
    pub alignment: &'static str,
    pub storage: &'static str,
}

impl Layout {
    pub fn of(ty: Type) -> Layout {
        let alignment = match ty.size() {
            1 | 64 => "c",
            2 => "s",
            8 | 16 => "d",
            _ => "i",
        };
        let storage = match ty.size() {
            _ if ty.base() == Type::NUMERIC => "m",
            -1 => "x",
            _ => "p",
        };
        Layout { is_by_value: (1..=8).contains(&ty.size()), alignment, storage }
    }
}

pub(super) fn collation_of(ty: Type) -> u32 {
    match ty.element().unwrap_or(ty).base() {
        Type::NAME => C_COLLATION,
        element if element.is_string() => DEFAULT_COLLATION,
        _ => 0,
    }
}

/// One of the functions that read and write a type. Drivers choose their decoders by these names.
fn converter(stem: &str, suffix: &str) -> u32 {
    let named = |joint| PostgresRoutine::named(&format!("{stem}{joint}{suffix}"));
    named("").or_else(|| named("_")).map_or(0, |routine| routine.oid)
}

fn converters(stem: &str) -> Record {
    record! {
        typinput: converter(stem, "in"), typoutput: converter(stem, "out"),
        typreceive: converter(stem, "recv"), typsend: converter(stem, "send"),
    }
}

fn type_row(ty: Type) -> Record {
    let layout = Layout::of(ty);
    let mut row = record! {
        oid: ty, typlen: ty.size(), typcategory: ty.category_letter(), typcollation: collation_of(ty),
        typbyval: layout.is_by_value, typalign: layout.alignment, typstorage: layout.storage,
    };
    match ty.element() {
        Some(element) => {
            row.extend(record! { typname: format!("_{}", ty.name()), typelem: element });
            row.extend(converters("array"));
        }
        None => {
            let is_pseudo = ["P", "X"].contains(&ty.category_letter());
            let kind = if is_pseudo {
                "p"
            } else if ty.subtype().is_some() {
                "r"
            } else {
                "b"
            };
            row.extend(record! { typname: ty.name(), typarray: ty.array(), typtype: kind });
            row.extend(converters(match ty {
                Type::REFCURSOR | Type::CITEXT => "text",
                _ if ty.subtype().is_some() => "range",
                _ => ty.name(),
            }));
        }
    }
    row
}

/// The rows of a user's type and of its array. A table or a view is a composite type.
fn user_type(schema: &Schema, id: Oid, namespace: Oid, name: &str) -> Vec<Record> {
    let Some(ty) = schema.type_with_oid(id.0) else { return Vec::new() };
    let common = record! { typnamespace: namespace, typowner: schema.owner_of(id) };
    let mut row = [type_row(ty), common.clone(), record! { typname: name }].concat();
    let (stem, own) = match schema.types.get(&id).map(|it| &it.body) {
        Some(TypeBody::Enum(_)) => ("enum", record! { typtype: "e" }),
        Some(TypeBody::Composite(_)) | None => ("record", record! { typtype: "c", typrelid: id }),
        Some(TypeBody::Domain(domain)) => {
            let default = domain.default.as_ref().map(|default| default.expression(schema));
            row.extend(record! {
                typtype: "d", typbasetype: domain.base, typtypmod: domain.base.modifier(),
                typnotnull: domain.not_null, typdefault: default, typdefaultbin: default,
                typarray: 0, typelem: 0, typacl: acl(schema, id, GrantKind::Type),
                typinput: converter("domain", "in"), typreceive: converter("domain", "recv"),
            });
            return vec![row];
        }
    };
    row.extend([own, converters(stem)].concat());
    if schema.types.contains_key(&id) {
        row.extend(record! { typacl: acl(schema, id, GrantKind::Type) });
    }
    vec![row, [type_row(ty.array()), common, record! { typname: format!("_{name}") }].concat()]
}

pub fn types(schema: &Schema) -> Vec<Record> {
    let built_in = Type::scalars().flat_map(|ty| [ty, ty.array()]).filter(|ty| ty.oid() != 0);
    let own = schema.types.values().map(|ty| (ty.id, ty.namespace, &*ty.name));
    let own =
        own.chain(schema.relations()).flat_map(|(id, at, name)| user_type(schema, id, at, name));
    let trigger = record! { oid: TRIGGER_TYPE, typname: "trigger", typtype: "p", typcategory: "P" };
    let added = [Type::CITEXT, Type::CITEXT.array()].into_iter().filter_map(|ty| {
        let namespace = schema.namespace_of(schema.extension_of(ty)?);
        Some([type_row(ty), record! { typnamespace: namespace }].concat())
    });
    built_in.map(type_row).chain([trigger]).chain(added).chain(own).collect()
}

pub fn ranges(_: &Schema) -> Vec<Record> {
    Type::RANGES.map(|ty| record! { rngtypid: ty, rngsubtype: ty.subtype() }).into()
}

pub fn labels(schema: &Schema) -> Vec<Record> {
    let mut rows = Vec::new();
    for ty in schema.types.values() {
        let TypeBody::Enum(labels) = &ty.body else { continue };
        for (label, place) in labels.iter().zip(1u16..) {
            let mut row =
                record! { oid: FIRST_LABEL + rows.len(), enumtypid: ty.id, enumlabel: *label.name };
            row.push(("enumsortorder", f32::from(place).into()));
            rows.push(row);
        }
    }
    rows
}

pub(super) fn operator_class_of(ty: Type, name: Option<&str>) -> u32 {
    let named = OTHER_CLASSES.iter().find(|(_, own, _)| Some(*own) == name);
    // Arrays and users' types have classes in PostgreSQL that no column is of.
    let listed = if ty.element().is_some() || ty.user_oid().is_some() { Type::RECORD } else { ty };
    named.map_or(FIRST_DEFAULT_CLASS + listed.oid(), |(oid, ..)| *oid)
}

fn all_classes() -> impl Iterator<Item = (u32, String, Type)> {
    let types = Type::scalars().chain([Type::CITEXT]).filter(|ty| ty.array().oid() != 0);
    let defaults = types.map(|ty| (operator_class_of(ty, None), format!("{}_ops", ty.name()), ty));
    defaults.chain(OTHER_CLASSES.map(|(oid, name, ty)| (oid, name.into(), ty)))
}

pub fn operator_classes(_: &Schema) -> Vec<Record> {
    let rows = all_classes().map(|(oid, name, ty)| {
        record! {
            oid: oid, opcname: name, opcfamily: oid, opcintype: ty,
            opcdefault: oid >= FIRST_DEFAULT_CLASS,
        }
    });
    rows.collect()
}

/// Each class is a family by itself.
pub fn operator_families(_: &Schema) -> Vec<Record> {
    all_classes().map(|(oid, name, _)| record! { oid: oid, opfname: name }).collect()
}

pub fn casts(schema: &Schema) -> Vec<Record> {
    let rows = schema.casts.iter().map(|(id, cast)| {
        let context = match cast.coercion {
            Coercion::Implicit => "i",
            Coercion::Assignment => "a",
            Coercion::Explicit => "e",
        };
        record! { oid: id, castsource: cast.from, casttarget: cast.to, castcontext: context }
    });
    rows.collect()
}
