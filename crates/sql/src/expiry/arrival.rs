//! Rows that have already expired when they are copied into their table.
//!
//! A late feed must neither fail nor stop the table's expiry, so it is only warned. A dump may be loaded
//! for those very rows, and `pg_restore` shows no warning, so that pauses the table as other restores do.

use shardline_value::Value;

use super::set_paused;
use crate::catalog::Table;
use crate::execute::{Change, Flow, Run, breathe};
use crate::session::Slots;
use crate::{Settings, Severity, bind, error};

/// For rows that a `COPY` has stored.
pub async fn check_arrivals(run: &Run, table: &Table, changes: &[Change<'_>]) -> Flow<()> {
    let (Some(expiry), Some(sessions)) = (&table.expiry, run.engine.sessions()) else {
        return Ok(());
    };
    let (database, frame, now) = (run.database(), run.frame(Vec::new()), run.context().now);
    let (expression, mut count) = (bind::expiry(&database, table, expiry)?, 0);
    for row in changes.iter().filter(|it| it.old.is_none()).filter_map(|it| it.new) {
        let time = frame.eval(&expression, row);
        count += usize::from(matches!(time, Ok(Value::TimestampTz(time)) if time <= now));
        breathe!(run);
    }
    if count == 0 {
        return Ok(());
    }
    let (slots, schema) = (Slots::new(&sessions, Some(&run.txn)), &database.schema);
    if slots.permissions().await?.why_paused(&run.txn.client(), schema, table).is_some() {
        return Ok(());
    }
    let mut report =
        error!(WARNING, "rows copied into table \"{}\" have already expired", table.name);
    if !loads_dump(&run.settings()) {
        report = report
            .with_detail("The next sweep will delete them.")
            .with_hint("To keep them, call shardline_pause_expiry and copy them again.");
    } else if schema.access.has_rights_of(run.current_role(), schema.owner_of(table.id)) {
        set_paused(run, table.id, true).await?;
        report = report.with_detail("Its expiry is now paused.");
    } else {
        let error = error!(OBJECT_NOT_IN_PREREQUISITE_STATE, "{}", report.message);
        return Err(error.with_hint("Have its owner call shardline_pause_expiry first.").into());
    }
    Ok(run.notify(Severity::Warning, report)?)
}

/// Every dump of PostgreSQL's begins with these settings.
fn loads_dump(settings: &Settings) -> bool {
    settings.get("check_function_bodies") == "off"
        && matches!(settings.get("search_path"), "" | "\"\"")
}
