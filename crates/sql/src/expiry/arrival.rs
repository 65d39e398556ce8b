//! Rows that have already expired when they are copied into their table.
//!
//! A late feed must neither fail nor stop the table's expiry, so it is only warned. A dump may be loaded
//! for those very rows, and `pg_restore` shows no warning, so that pauses the table as other restores do.

use shardline_value::Value;

use super::set_paused;
use crate::access::{Need, Privilege};
use crate::catalog::Table;
use crate::execute::{Change, Flow, Run, breathe};
use crate::session::Slots;
use crate::{Settings, Severity, bind, error};

/// For rows that a `COPY` has stored.
pub async fn check_arrivals(run: &Run, table: &Table, changes: &[Change<'_>]) -> Flow<()> {
    let Some(expiry) = &table.expiry else { return Ok(()) };
    let (database, frame, now) = (run.database(), run.frame(Vec::new()), run.context().now);
    let (expression, mut count) = (bind::expiry(&database, table, expiry)?, 0);
    for row in changes.iter().filter(|it| it.old.is_none()).filter_map(|it| it.new) {
        let time = frame.eval(&expression, row);
        count += usize::from(matches!(time, Ok(Value::TimestampTz(time)) if time <= now));
        breathe!(run);
    }
    if count == 0 || is_paused(run, table).await? {
        return Ok(());
    } else if loads_dump(&run.settings()) {
        return pause_for_dump(run, table).await;
    }
    let warning = error!(WARNING, "rows copied into table \"{}\" have already expired", table.name)
        .with_detail("The next sweep will delete them.")
        .with_hint("To keep them, call shardline_pause_expiry and copy them again.");
    Ok(run.notify(Severity::Warning, warning)?)
}

/// For an `INSERT` of a dump. Its rows are not tested, since they take the same shortcuts as a payment's.
pub async fn before_dumped_insert(run: &Run, needs: &[Need]) -> Flow<()> {
    let schema = &run.database().schema;
    let targets = needs.iter().filter(|it| it.1 == Privilege::Insert);
    for table in
        targets.filter(|it| schema.tables.contains_key(&it.0)).flat_map(|it| schema.leaves(it.0))
    {
        if table.expiry.is_some() && !is_paused(run, table).await? {
            pause_for_dump(run, table).await?;
        }
    }
    Ok(())
}

/// Every dump of PostgreSQL's begins with these settings.
#[inline]
pub fn loads_dump(settings: &Settings) -> bool {
    matches!(settings.search_path.as_deref(), Some("" | "\"\""))
        && settings.get("check_function_bodies") == "off"
}

async fn is_paused(run: &Run, table: &Table) -> Flow<bool> {
    // Without sessions there are no sweeps.
    let Some(sessions) = run.engine.sessions() else { return Ok(true) };
    let permissions = Slots::new(&sessions, Some(&run.txn)).permissions().await?;
    Ok(permissions.why_paused(&run.txn.client(), &run.database().schema, table).is_some())
}

async fn pause_for_dump(run: &Run, table: &Table) -> Flow<()> {
    let (schema, name) = (&run.database().schema, &table.name);
    if !schema.access.has_rights_of(run.current_role(), schema.owner_of(table.id)) {
        let error = error!(
            OBJECT_NOT_IN_PREREQUISITE_STATE,
            "the dump's rows would expire from table \"{name}\""
        );
        return Err(error.with_hint("Have its owner call shardline_pause_expiry first.").into());
    }
    set_paused(run, table.id, true).await?;
    let warning =
        error!(WARNING, "expiry of table \"{name}\" is now paused, so that the dump's rows stay");
    Ok(run.notify(Severity::Warning, warning)?)
}
