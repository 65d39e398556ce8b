//! Calls the built-in functions that need more than their arguments.

use std::time::Duration;

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use shardline_value::{Type, Value};

use super::lookup::{self};
use super::{Builtin, ReplicationFunction, SessionFunction, replication, session};
use crate::access::Privilege;
use crate::catalog::{Definer, KeyEnd, Oid, PG_CATALOG, Schema};
use crate::execute::{Flow, Run};
use crate::parse::QualifiedName;
use crate::{bail, ddl};

pub async fn call(builtin: Builtin, run: &Run, arguments: &[Value]) -> Flow<Value> {
    // A lookup needs only its first argument, as `format_type(oid, NULL)` shows.
    let needed = match builtin {
        Builtin::Lookup(_) => 1,
        Builtin::SetConfig | Builtin::Session(SessionFunction::Notify) => 0,
        _ => arguments.len(),
    };
    if arguments.iter().take(needed).any(Value::is_null) {
        return Ok(Value::Null);
    }
    // Such as an advisory lock, after which a draw must come later than the last holder's.
    if matches!(builtin, Builtin::Session(_) | Builtin::Replication(_)) && builtin.writes() {
        run.txn.note_observation();
    }
    let text = |position: usize| arguments[position].as_str().unwrap_or_default();
    let flag = |position: usize| arguments.get(position).and_then(Value::as_bool);
    let database = run.database();
    let relation = || Oid(arguments[0].as_int().unwrap_or_default() as u32);
    let sequence = || database.schema.sequence(relation());
    Ok(match builtin {
        Builtin::Lookup(position)
            if lookup::get(position).name == "current_schemas"
                && flag(0) == Some(false)
                && let Some(namespace) = path_of_pg_dump(run, &database.schema) =>
        {
            Value::Array([namespace.into()].into())
        }
        Builtin::Lookup(position) if lookup::get(position).name == "pg_client_encoding" => {
            run.settings().get("client_encoding").into()
        }
        Builtin::Lookup(position) => {
            let lookup = lookup::get(position);
            let role = if lookup.name == "_pg_viewer" { run.viewer() } else { run.current_role() };
            let found = lookup.call(&database, role, arguments)?;
            run.rely_on(lookup.definer(arguments, &found));
            found
        }
        Builtin::AreUnchanged { is_limited } => {
            Box::pin(run.are_unchanged(&arguments[0], is_limited)).await?.into()
        }
        Builtin::ShowNames => {
            run.rely_on(Some(Definer::Anything));
            lookup::show_names(&database, &arguments[0])?
        }
        Builtin::FindNames(ty) => {
            run.rely_on(Some(Definer::Anything));
            lookup::find_names(&database, &database.schema.layout(ty)?, &arguments[0])?
        }
        Builtin::Session(function) => Box::pin(session::call(function, run, arguments)).await?,
        Builtin::Replication(function) => {
            if let Some(event) = audited_as(function) {
                run.audit_slot(event, text(0))?;
            }
            Box::pin(replication::call(function, run, arguments)).await?
        }
        Builtin::CurrentUser => run.role_name(run.current_role())?.into(),
        Builtin::SessionUser => run.role_name(run.settings().user().id)?.into(),
        Builtin::CurrentSetting if flag(2) == Some(true) => {
            let hasher = BuildHasherDefault::<DefaultHasher>::default();
            (hasher.hash_one(run.settings().bytes()) as i64).into()
        }
        Builtin::CurrentSetting => {
            // The planner's own look at a setting is no read.
            if arguments.len() < 3 {
                run.note_setting_read(text(0));
            }
            match run.settings().show(text(0), run.modes) {
                Err(_) if flag(1) == Some(true) => Value::Null,
                shown => shown?.1.into(),
            }
        }
        Builtin::Watch(_) => unreachable!("it evaluates its own argument"),
        Builtin::SetConfig => {
            if arguments[0].is_null() {
                bail!(NULL_VALUE_NOT_ALLOWED, "SET requires parameter name");
            }
            run.set(text(0), arguments[1].as_str(), flag(2) == Some(true))?;
            run.follow_snapshot_tables_within(true).await?;
            run.settings().show(text(0), run.modes).map_or("", |(_, value)| value).into()
        }
        Builtin::NextValue => run.next_value(sequence()?, flag(1).is_some()).await?.into(),
        Builtin::CurrentValue => run.current_value(Some(sequence()?))?.into(),
        Builtin::LastValue => run.current_value(None)?.into(),
        Builtin::SetValue => {
            let value = arguments[1].as_int().unwrap_or_default();
            let sequence = sequence()?.id;
            run.require_on_sequence(sequence, &[Privilege::Update], false)?;

            ddl::set_sequence(run, sequence, value, flag(2).unwrap_or(true)).await?;
            value.into()
        }
        Builtin::SerialSequence => {
            let id = QualifiedName::within(text(0), |it| database.schema.relation_named(it))?;
            run.rely_on([Definer::Object(id)]);
            let Some(table) = database.schema.tables.get(&id) else { return Ok(Value::Null) };
            let owner = Some((table.id, table.column_named(text(1))?));
            let sequence = database.schema.sequences.values().find(|s| s.owner == owner);
            run.rely_on([sequence.map_or(Definer::Anything, |it| Definer::Object(it.id))]);
            sequence
                .map(|sequence| database.schema.qualify(sequence.namespace, &sequence.name))
                .into()
        }
        Builtin::SequenceState => {
            let (last, is_called) = run.sequence_state(sequence()?).await?;
            Value::Array([last.into(), 0.into(), is_called.into()].into())
        }
        Builtin::SequenceLastValue => {
            run.require_on_sequence(sequence()?.id, &[Privilege::Select, Privilege::Usage], false)?;
            let (last, is_called) = run.sequence_state(sequence()?).await?;
            is_called.then_some(last).into()
        }
        Builtin::Size(extent) => {
            let named = arguments[0].as_str().map(|it| database.schema.access.database_named(it));
            let object = named.transpose()?.unwrap_or_else(relation);
            match run.size_of(object, extent).await? {
                None if extent == super::Extent::Database => {
                    Box::pin(super::databases::size_for_monitor(run, object)).await?.into()
                }
                size => size.into(),
            }
        }
        Builtin::DumpSequence => {
            run.require_superuser("dump a sequence")?;
            super::dump::sequence_position(run, database.schema.sequence(relation())?).await?.into()
        }
        Builtin::PauseExpiry(is_paused) => {
            run.rely_on(Some(Definer::Anything));
            run.traced(crate::expiry::set_paused(run, relation(), is_paused)).await?;
            "".into()
        }
        Builtin::TransactionId => run.transaction_id().await?.into(),
        Builtin::TriggerDepth => Value::Int(run.events.trigger_depth().into()),
        Builtin::Sleep => {
            if let Value::Float(seconds @ 0.0..) = arguments[0] {
                run.txn.verify_assumptions().await?;
                run.sleep(Duration::try_from_secs_f64(seconds).unwrap_or(Duration::MAX)).await?;
            }
            "".into()
        }
        Builtin::CreateDistributedTable => {
            run.traced(ddl::distribute(run, relation(), Some(text(1)), arguments.get(2))).await?;
            "".into()
        }
        Builtin::RestoreAuthor => {
            run.traced(ddl::restore_author(run, relation(), text(1), text(2))).await?;
            "".into()
        }
        Builtin::RestoreKey => {
            let child = Oid(arguments[1].as_int().unwrap_or_default() as u32);
            let end = if flag(3) == Some(true) { KeyEnd::Parent } else { KeyEnd::Child };
            run.traced(ddl::restore_key(run, relation(), (child, text(2)), end)).await?;
            "".into()
        }
        Builtin::CreateReferenceTable => {
            run.traced(ddl::distribute(run, relation(), None, None)).await?;
            "".into()
        }
    })
}

fn audited_as(function: ReplicationFunction) -> Option<&'static str> {
    match function {
        ReplicationFunction::CreateSlot => Some("create_slot"),
        ReplicationFunction::DropSlot => Some("drop_slot"),
        ReplicationFunction::AdvanceSlot => Some("advance_slot"),
        _ => None,
    }
}

/// `pg_dump` empties its search path, asks what that then is, and has its dump restored with the answer.
/// PostgreSQL finds `citext`'s operators only on the path, and `USING`, `NULLIF` and rows have no place
/// to name them. So their namespace is the answer. A dump qualifies every name that it could affect.
fn path_of_pg_dump<'s>(run: &Run, schema: &'s Schema) -> Option<&'s str> {
    let namespace = schema.namespace_name(schema.namespace_of(schema.extension_of(Type::CITEXT)?)?);
    (super::is_pg_dump(run) && schema.path.0.is_empty() && namespace != PG_CATALOG)
        .then_some(namespace)
}
