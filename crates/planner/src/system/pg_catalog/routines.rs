//! Functions and procedures.

use shardline_value::{PostgresRoutine, Type};

use super::roles::{acl, spell_settings};
use super::{INTERNAL, PLPGSQL, SQL, TRIGGER_TYPE};
use crate::access::GrantKind;
use crate::catalog::{Language, Parameter, Returns, Routine, Schema, Support};
use crate::system::table::{Record, record};

pub const DEFAULTS: &str = "pronamespace=11 proowner=10 procost=100 prorows=0 prokind=f \
    provolatile=s proparallel=u proargtypes={}";

pub fn routines(schema: &Schema) -> Vec<Record> {
    // Drivers tell an array type by these.
    let built_in = ["array_in", "array_recv"].into_iter().filter_map(PostgresRoutine::named);
    let built_in = built_in
        .map(|it| record! { oid: it.oid, proname: it.name, prosrc: it.name, prolang: INTERNAL });
    schema.routines.values().map(|it| routine(schema, it)).chain(built_in).collect()
}

/// The letter of `proargmodes`.
fn mode_of(routine: &Routine, parameter: &Parameter) -> &'static str {
    match (parameter.is_input, parameter.is_output) {
        _ if parameter.is_variadic => "v",
        (true, true) => "b",
        (true, false) => "i",
        (false, _) if routine.returns_table => "t",
        (false, _) => "o",
    }
}

fn routine(schema: &Schema, routine: &Routine) -> Record {
    let all = &routine.parameters;
    let names = Vec::from_iter(all.iter().map(|parameter| &parameter.name));
    let modes = Vec::from_iter(all.iter().map(|parameter| mode_of(routine, parameter)));
    let has_modes = modes.iter().any(|&mode| mode != "i");
    let defaults = all.iter().filter_map(|it| Some(it.default.as_ref()?.expression(schema)));
    let defaults = Vec::from_iter(defaults);
    let mut row = record! {
        oid: routine.id, proname: routine.name, pronamespace: routine.namespace,
        proowner: schema.owner_of(routine.id), proacl: acl(schema, routine.id, GrantKind::Routine),
        prosrc: if routine.bound_body.is_some() { "" } else { &routine.body },
        prosqlbody: routine.bound_body.as_ref().map(|body| body.sql(schema)),
        prolang: if routine.aggregate.is_some() { INTERNAL } else if routine.language == Language::Sql { SQL } else { PLPGSQL },
        prokind: if routine.is_procedure { "p" } else if routine.aggregate.is_some() { "a" } else { "f" },
        provolatile: if routine.is_immutable { "i" } else if routine.is_stable { "s" } else { "v" },
        prosecdef: routine.is_definer, proisstrict: routine.is_strict,
        proretset: routine.returns_set,
        pronargs: routine.signature().len(), proargtypes: routine.signature(),
        provariadic: all.iter().find(|it| it.is_variadic).and_then(|it| it.ty.element()).map_or(0, Type::oid),
        pronargdefaults: defaults.len(),
        proargdefaults: (!defaults.is_empty()).then(|| defaults.join(", ")),
        proallargtypes: has_modes.then(|| Vec::from_iter(all.iter().map(|it| it.ty))),
        proargmodes: has_modes.then_some(modes),
        proargnames: names.iter().any(|name| !name.is_empty()).then_some(&names),
        proconfig: spell_settings(&routine.settings),
        prorettype: match routine.returns {
            Returns::Nothing => Type::VOID.oid(),
            Returns::Trigger => TRIGGER_TYPE.0,
            Returns::Scalar(ty) => ty.declared_oid(),
            Returns::Row(_) => routine.returns_rows_of.map_or(Type::RECORD.oid(), |id| id.0),
        },
    };
    if routine.returns_set {
        row.push(("prorows", 1000f32.into()));
    }
    row
}

pub fn aggregates(schema: &Schema) -> Vec<Record> {
    let oid = |support: &Support| match support {
        Support::BuiltIn(name) => PostgresRoutine::named(name).map_or(0, |it| it.oid),
        Support::Routine(id) => id.0,
    };
    let rows = schema.routines.values().filter_map(|routine| {
        let aggregate = routine.aggregate.as_ref()?;
        Some(record! {
            aggfnoid: routine.id, aggtransfn: oid(&aggregate.step), aggtranstype: aggregate.state,
            aggfinalfn: aggregate.finish.as_ref().map_or(0, oid), agginitval: aggregate.initial,
        })
    });
    rows.collect()
}
