//! Triggers. A constraint trigger is a constraint too, under the same OID.

use shardline_value::Value;

use super::relations::column_number;
use crate::catalog::{Deferral, Schema, Trigger, TriggerState};
use crate::system::table::{Record, record};

pub fn triggers(schema: &Schema) -> Vec<Record> {
    schema.triggers.values().map(|it| trigger(schema, it)).collect()
}

fn trigger(schema: &Schema, trigger: &Trigger) -> Record {
    let operations: i16 = trigger.operations.iter().map(|operation| operation.bit()).sum();
    let kind = operations + trigger.timing.bit() + i16::from(trigger.is_for_each_row);
    let columns = trigger.columns.iter().map(|&at| column_number(schema, trigger.relation, at));
    let deferral = trigger.deferral.unwrap_or_default();
    let mut row = record! {
        oid: trigger.id, tgrelid: trigger.relation, tgparentid: schema.inherited.get(&trigger.id).copied().unwrap_or_default(), tgname: trigger.name, tgfoid: trigger.routine,
        tgtype: i64::from(kind), tgattr: Vec::from_iter(columns), tgnargs: trigger.arguments.len(),
        tgenabled: match trigger.state {
            TriggerState::Enabled => "O",
            TriggerState::Always => "A",
            TriggerState::Replica => "R",
            TriggerState::Disabled => "D",
        },
        tgconstraint: trigger.deferral.map_or(0, |_| trigger.id.0),
        tgdeferrable: deferral != Deferral::Never,
        tginitdeferred: deferral == Deferral::InitiallyDeferred,
        tgqual: trigger.condition.as_ref().map(|it| format!("({})", it.expression(schema))),
        tgoldtable: trigger.transition_tables[0], tgnewtable: trigger.transition_tables[1],
    };
    let arguments = trigger.arguments.iter().flat_map(|argument| argument.bytes().chain([0]));
    row.push(("tgargs", Value::Bytes(arguments.collect())));
    row
}

pub(super) fn constraints(schema: &Schema) -> impl Iterator<Item = Record> {
    schema.triggers.values().filter_map(|trigger| {
        Some(record! {
            oid: trigger.id, conname: trigger.name, contype: "t", conrelid: trigger.relation,
            connamespace: schema.namespace_of(trigger.relation), connoinherit: true,
            condeferrable: trigger.deferral? != Deferral::Never,
            condeferred: trigger.deferral? == Deferral::InitiallyDeferred,
            confupdtype: " ", confdeltype: " ", confmatchtype: " ",
        })
    })
}
