//! The tables that refer to objects of any kind: by the catalog table that lists the object, its
//! OID, and the number of a column.

use std::collections::{BTreeMap, BTreeSet};

use shardline_value::Type;

use super::relations::{column_at, column_number, default_oid};
use crate::catalog::{Dependency, Object, Oid, Schema};
use crate::system::definition::{constraints, domain_checks};
use crate::system::table::{Record, record};

const PG_ATTRDEF: Oid = Oid(2604);
const PG_CAST: Oid = Oid(2605);
const PG_CLASS: Oid = Oid(1259);
const PG_CONSTRAINT: Oid = Oid(2606);
const PG_DATABASE: Oid = Oid(1262);
pub(super) const PG_EXTENSION: Oid = Oid(3079);
const PG_NAMESPACE: Oid = Oid(2615);
pub(super) const PG_PROC: Oid = Oid(1255);
const PG_POLICY: Oid = Oid(3256);
const PG_PUBLICATION: Oid = Oid(6104);
const PG_PUBLICATION_NAMESPACE: Oid = Oid(6237);
const PG_PUBLICATION_REL: Oid = Oid(6106);
const PG_REWRITE: Oid = Oid(2618);
const PG_TRIGGER: Oid = Oid(2620);
const PG_TYPE: Oid = Oid(1247);

type Address = (Oid, Oid, usize);

/// The catalog table of every object. A key has the OID of its index, and counts as a constraint.
fn classes(schema: &Schema) -> BTreeMap<Oid, Oid> {
    let mut classes = BTreeMap::new();
    classes.extend(schema.all_namespaces().map(|(id, _)| (id, PG_NAMESPACE)));
    classes.extend(schema.relations().map(|(id, ..)| (id, PG_CLASS)));
    classes.extend(constraints(schema).map(|(_, it)| (it.id(), PG_CONSTRAINT)));
    classes.extend(schema.routines.keys().map(|&id| (id, PG_PROC)));
    classes.extend(schema.triggers.keys().map(|&id| (id, PG_TRIGGER)));
    classes.extend(schema.security.policies.keys().map(|&id| (id, PG_POLICY)));
    classes.extend(schema.casts.keys().map(|&id| (id, PG_CAST)));
    classes.extend(schema.feed.publications.keys().map(|&id| (id, PG_PUBLICATION)));
    for (&id, member) in &schema.feed.members {
        let is_table = schema.tables.contains_key(&member.object);
        classes.insert(id, if is_table { PG_PUBLICATION_REL } else { PG_PUBLICATION_NAMESPACE });
    }
    classes.extend(schema.types.keys().map(|&id| (id, PG_TYPE)));
    classes.extend(schema.all_extensions().map(|(id, ..)| (id, PG_EXTENSION)));
    classes.extend(domain_checks(schema).map(|(_, check)| (check.id, PG_CONSTRAINT)));
    classes
}

fn address(schema: &Schema, classes: &BTreeMap<Oid, Oid>, object: Object) -> Option<Address> {
    let class = *classes.get(&object.oid())?;
    Some(match object {
        Object::Whole(id) => (class, id, 0),
        Object::Column(id, position) => (class, id, column_number(schema, id, position)),
        Object::Default(id, position) => {
            let is_shown = schema.tables[&id].columns[position].identity.is_none();
            is_shown.then(|| (PG_ATTRDEF, default_oid(id, position), 0))?
        }
    })
}

/// The object at an address.
pub fn object_in(schema: &Schema, class: Oid, id: Oid, number: i64) -> Option<Object> {
    if class == PG_ATTRDEF {
        let mut columns = schema
            .tables
            .values()
            .flat_map(|table| table.visible_columns().map(|(position, _)| (table.id, position)));
        let (table, position) = columns.find(|&(table, at)| default_oid(table, at) == id)?;
        return Some(Object::Default(table, position));
    }
    Some(if number == 0 {
        Object::Whole(id)
    } else {
        Object::Column(id, column_at(schema, id, number)?)
    })
}

pub fn dependencies(schema: &Schema) -> Vec<Record> {
    let (classes, mut edges) = (classes(schema), BTreeSet::<(Address, Address, &str)>::new());
    for Dependency { dependent, on, is_automatic } in schema.dependencies() {
        // In PostgreSQL a generated column's expression is its default.
        let dependent = match dependent {
            Object::Column(table, at)
                if schema.tables.get(&table).is_some_and(|it| it.columns[at].is_generated()) =>
            {
                let (default, column) = (default_oid(table, at), column_number(schema, table, at));
                edges.insert(((PG_ATTRDEF, default, 0), (PG_CLASS, table, column), "i"));
                Object::Default(table, at)
            }
            other => other,
        };
        let [from, to] = [dependent, on].map(|object| address(schema, &classes, object));
        let (Some(mut from), Some(mut to)) = (from, to) else { continue };
        let is_view =
            schema.views.contains_key(&from.1) || schema.is_materialized(from.1) && from.2 == 0;
        if is_view && to.0 != PG_NAMESPACE {
            from.0 = PG_REWRITE;
        }
        // A foreign key needs the index of the key that it refers to.
        if to.0 == PG_CONSTRAINT && !is_automatic {
            to.0 = PG_CLASS;
        }
        let is_identity = matches!(on, Object::Column(table, at)
            if schema.sequences.contains_key(&from.1)
                && schema.tables[&table].columns[at].identity.is_some());
        edges.insert((
            from,
            to,
            if is_identity {
                "i"
            } else if is_automatic {
                "a"
            } else {
                "n"
            },
        ));
    }
    for view in schema.all_views() {
        edges.insert(((PG_REWRITE, view.id, 0), (PG_CLASS, view.id, 0), "i"));
    }
    if let Some(extension) = schema.extension_of(Type::CITEXT) {
        for ty in [Type::CITEXT, Type::CITEXT.array()] {
            edges.insert(((PG_TYPE, Oid(ty.oid()), 0), (PG_EXTENSION, extension, 0), "e"));
        }
    }
    for trigger in schema.triggers.values().filter(|trigger| trigger.deferral.is_some()) {
        edges.insert(((PG_CONSTRAINT, trigger.id, 0), (PG_TRIGGER, trigger.id, 0), "i"));
    }
    for (_, key) in schema.indexes().filter(|(_, index)| index.is_constraint()) {
        edges.insert(((PG_CLASS, key.id, 0), (PG_CONSTRAINT, key.id, 0), "i"));
    }
    for key in schema.tables.values().flat_map(|table| schema.shown_keys(table)) {
        for &column in &key.parent_columns {
            let parent = (PG_CLASS, key.parent, column_number(schema, key.parent, column));
            edges.insert(((PG_CONSTRAINT, key.id, 0), parent, "n"));
        }
    }
    // What depends on some of a relation's columns is not also listed with the whole.
    let parts = edges.iter().filter(|(_, to, _)| to.2 > 0);
    let wholes: BTreeSet<_> =
        parts.map(|&(from, to, kind)| (from, (to.0, to.1, 0), kind)).collect();
    let rows = edges.difference(&wholes).map(|(from, to, kind)| {
        record! {
            classid: from.0, objid: from.1, objsubid: from.2,
            refclassid: to.0, refobjid: to.1, refobjsubid: to.2, deptype: kind,
        }
    });
    rows.collect()
}

pub fn descriptions(schema: &Schema) -> Vec<Record> {
    let (classes, mut comments) = (classes(schema), schema.comments.clone());
    // `pg_dump` would write out its absence.
    if let Some(public) = schema.find_namespace("public") {
        comments.entry((public, None)).or_insert("standard public schema".into());
    }
    for publication in schema.feed.publications.values() {
        let comment = crate::catalog::hint::publication_comment(schema, publication);
        comments.extend(comment.map(|text| ((publication.id, None), text)));
    }
    let rows = comments.iter().filter_map(|(&(id, column), text)| {
        let object = column.map_or(Object::Whole(id), |position| Object::Column(id, position));
        let (class, id, number) = address(schema, &classes, object)?;
        Some(record! { objoid: id, classoid: class, objsubid: number, description: text })
    });
    rows.collect()
}

pub fn shared_descriptions(schema: &Schema) -> Vec<Record> {
    let comment = schema.comments.get(&(schema.database, None));
    let row = |text| record! { objoid: schema.database, classoid: PG_DATABASE, description: text };
    comment.map(row).into_iter().collect()
}
