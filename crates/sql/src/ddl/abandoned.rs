//! A plain `CREATE INDEX` or an `ADD FOREIGN KEY` that has failed, or whose node has died, must leave
//! nothing behind.
//!
//! The schema names the session that is building each. That one drops it if it can, and otherwise the
//! primary of the system partition does. To drop it too soon is safe: its statement then fails.

use std::collections::BTreeMap;
use std::pin::pin;
use std::time::Duration;

use futures_util::future::select;
use pg_raw_parse::nodes::{AlterTableStmt, IndexStmt};
use shardline_fiber::guard;
use shardline_transaction::{Abort, Client, PartitionId, SchemaLocks, SchemaPriority};
use shardline_value::Result;

use super::{Backfill, BackfillStep, Editor};
use crate::catalog::{ForeignKey, Object, Oid};
use crate::execute::{Flow, Run};
use crate::parse::tree;
use crate::{Script, Session, Settings, SqlEngine, State, bail};

const POLL: Duration = Duration::from_millis(250);
const MISSES_BEFORE_DROPPING: u32 = 3;
/// A busy session may have yet to hear that its first step has committed, as in a failover.
const MISSES_IF_ACTIVE: u32 = 60;
/// For what may be waiting for the waiter itself, or is better tried again later.
const LONGEST_WAIT: Duration = Duration::from_secs(5);

impl Backfill {
    /// Drops the index or the key, whatever limits or interruptions its session has.
    pub async fn undo(self, client: &Client, session: &Session) {
        self.undo_in(client, session.settings.database).await;
    }

    async fn undo_in(self, client: &Client, database: Oid) {
        let mut settings = Settings::default();
        settings.enter(database);
        let session = Session { settings: settings.into(), ..Session::default() };
        let script = Script::backfill(session, self, BackfillStep::Undo);
        let request = client.submit(client.nearby(), script.encode());
        select(request, pin!(client.rest(LONGEST_WAIT))).await;
    }
}

/// Run it on a fiber.
pub async fn drop_abandoned_indexes_for_ever(engine: SqlEngine, client: Client) {
    let mut misses = BTreeMap::<Oid, u32>::new();
    loop {
        client.rest(POLL).await;
        let leads = client.led_partitions().contains(&PartitionId::SYSTEM);
        let Some(sessions) = engine.sessions().filter(|_| leads) else { continue };
        let Ok(Ok(builds)) = guard(|| builds(&engine, &client)) else { continue };
        let earlier = std::mem::take(&mut misses);
        for (database, backfill, pid) in builds {
            let (found, _) = sessions.list(Some(pid)).await;
            let mut shown = found.iter().filter_map(|(_, activity)| activity.progress);
            if !shown.any(|it| it.backfill.object == backfill.object) {
                let count = earlier.get(&backfill.object).map_or(1, |count| count + 1);
                misses.insert(backfill.object, count);
                let is_active = found.iter().any(|(_, it)| it.state == State::Active);
                if count >= if is_active { MISSES_IF_ACTIVE } else { MISSES_BEFORE_DROPPING } {
                    backfill.undo_in(&client, database).await;
                }
            }
        }
    }
}

/// Each with its database, and its session's pid.
fn builds(engine: &SqlEngine, client: &Client) -> Result<Vec<(Oid, Backfill, u32)>> {
    let (catalog, mut builds) = (client.catalog(), Vec::new());
    for (&id, _) in engine.overview(&catalog)?.iter().filter(|it| it.1.has_builds) {
        let schema = &engine.database(&catalog, id)?.schema;
        builds.extend(schema.builders.iter().filter_map(|(&object, &pid)| {
            Some((id, Backfill::of_unfinished(schema, object)?, pid))
        }));
    }
    Ok(builds)
}

/// If an index of this name is unfinished, waits to see whether it comes to exist, and has the
/// statement run again.
pub(super) async fn await_builder(run: &Run, create: &IndexStmt, is_alone: bool) -> Flow<()> {
    let (schema, name) = (&run.database().schema, create.idxname().unwrap_or_default());
    let table = schema.table_named(tree::relation_name(create.relation())?).ok();
    let index = table.and_then(|table| schema.relation_in(table.namespace, name));
    let Some(index) = index.filter(|id| schema.builders.contains_key(id)) else { return Ok(()) };
    await_outcome(run, index, is_alone).await?;
    bail!(OBJECT_IN_USE, "index \"{name}\" is being built by another session")
}

/// The same for a change of a table that has an unfinished foreign key.
pub(super) async fn await_new_key(run: &Run, alter: &AlterTableStmt, is_alone: bool) -> Flow<()> {
    let schema = &run.database().schema;
    let table = tree::relation_name(alter.relation()).and_then(|it| schema.table_named(it));
    for key in table.iter().flat_map(|it| &it.foreign_keys) {
        await_key(run, key, is_alone).await?;
    }
    Ok(())
}

/// The same for any statement that would go by a key.
pub(super) async fn await_key(run: &Run, key: &ForeignKey, is_alone: bool) -> Flow<()> {
    if !run.database().schema.builders.contains_key(&key.id) {
        return Ok(());
    }
    await_outcome(run, key.id, is_alone).await?;
    bail!(OBJECT_IN_USE, "constraint \"{}\" is being added by another session", key.name)
}

/// Ends with an abort, unless it gives up.
async fn await_outcome(run: &Run, object: Oid, is_alone: bool) -> Flow<()> {
    let mut waited = Duration::ZERO;
    while is_alone || waited < LONGEST_WAIT {
        if run.txn.lock_timeout().is_some_and(|limit| waited >= limit) {
            return Err(Abort::LockTimeout.into());
        }
        run.sleep(POLL).await?;
        waited += POLL;
        let latest = run.txn.lock_schema(SchemaLocks::default()).await?;
        let latest = run.engine.merged_database(&latest, run.settings().database)?;
        if !latest.schema.builders.contains_key(&object) {
            return Err(Abort::StaleCatalog.into());
        }
    }
    Ok(())
}

impl Editor<'_> {
    /// Nobody reads an invalid index or relies on an unfinished key, so this need not wait for those
    /// who use its table.
    pub(super) async fn discard_unfinished(mut self, id: Oid) -> Flow<()> {
        let is_key =
            self.schema.builders.contains_key(&id) && self.schema.foreign_key(id).is_some();
        if !is_key && self.schema.index(id).is_none_or(|(_, index)| index.is_valid) {
            return Ok(());
        }
        let doomed = self.schema.doomed_by(&[Object::Whole(id)]);
        doomed.into_iter().for_each(|(object, _)| self.remove(object));
        self.run.save_schema(&self.schema, &[], &[], SchemaPriority::Normal).await?;
        Ok(self.dropped.iter().try_for_each(|&space| self.run.txn.discard_space(space))?)
    }
}
