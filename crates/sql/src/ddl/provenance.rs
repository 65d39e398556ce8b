//! Triggers whose author is not known, because an earlier release did not record it.
//!
//! Expiry fires triggers with the rights of the table's owner, so it must know who chose their
//! arguments and conditions. Sweeps do not fire the old ones, `cluster finalize` names
//! them, and no new expiry may depend on one.

use std::collections::BTreeSet;

use shardline_value::quote_literal;

use crate::access::SUPERUSER;
use crate::cache::Database;
use crate::catalog::{Oid, Reaction, Schema, Trigger};
use crate::plan::Expr;

/// Those that a delete from the table may fire, and that expiry would take on trust.
pub fn unattributed_triggers(database: &Database, table: Oid) -> Vec<&Trigger> {
    let schema = &database.schema;
    let calls_in_condition = |trigger: &Trigger| {
        let firing = database.function(trigger.id).ok().and_then(|it| it.firing.clone());
        firing.is_none_or(|it| it.condition.iter().any(Expr::waits))
    };
    let mut triggers = Vec::from_iter(schema.triggers.values().filter(|trigger| {
        trigger.has_choices()
            && schema.author_of(trigger).is_none()
            && (!trigger.arguments.is_empty() || calls_in_condition(trigger))
    }));
    if !triggers.is_empty()
        && let Some(reached) = reached_from(database, table)
    {
        triggers.retain(|trigger| reached.contains(&trigger.relation));
    }
    triggers
}

/// At least the relations that a write to a table may write, through foreign keys and triggers.
/// `None` if that cannot be told, as with `EXECUTE`.
fn reached_from(database: &Database, table: Oid) -> Option<BTreeSet<Oid>> {
    let schema = &database.schema;
    let (mut reached, mut queue) = (BTreeSet::new(), vec![table]);
    while let Some(relation) = queue.pop() {
        if !reached.insert(relation) {
            continue;
        }
        super::count_item();
        let acts = |reaction| !matches!(reaction, Reaction::NoAction | Reaction::Restrict);
        for (child, key) in schema.references_to(relation) {
            queue.extend((acts(key.on_delete) || acts(key.on_update)).then_some(child.id));
        }
        for trigger in schema.triggers_on(relation) {
            let footprint = &database.function(trigger.id).ok()?.footprint;
            if footprint.may_change_settings {
                return None;
            } else if footprint.writes {
                queue.extend(footprint.tables.iter().flat_map(|&it| schema.family(it)));
                // A footprint does not list the views whose `INSTEAD OF` triggers it fires.
                queue.extend(schema.views.keys());
            }
        }
    }
    Some(reached)
}

pub fn describe(schema: &Schema, trigger: &Trigger) -> String {
    let (name, relation) = (&trigger.name, full_name(schema, trigger.relation));
    format!("trigger \"{name}\" on {relation}, whose author an earlier release did not record")
}

pub fn remedy(schema: &Schema, trigger: &Trigger) -> String {
    let relation = full_name(schema, trigger.relation);
    let arguments = [&relation, &trigger.name, SUPERUSER].map(quote_literal).join(", ");
    format!(
        "Check its arguments and its WHEN. Then make it again, or vouch for it as a superuser: \
         SELECT shardline_restore_author({arguments})"
    )
}

fn full_name(schema: &Schema, relation: Oid) -> String {
    let name = schema.namespace_of(relation).zip(schema.relation_name(relation));
    name.map(|(namespace, name)| schema.qualify(namespace, name)).unwrap_or_default()
}
