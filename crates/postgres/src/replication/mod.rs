//! A connection with `replication=database`: the commands for slots, and the stream of changes.

mod pgoutput;
mod sender;

use shardline_sql::{
    Backend, Column, ReplicationCommand, Settings, SlotSnapshot, snapshot_job, snapshot_position,
};
use shardline_transaction::Interactive;
use shardline_value::{Lsn, Result, SqlError, SqlState, Type, Value};

use crate::connection::{Connection, Handled};
use crate::link::{Link, Watch};
use crate::refusal;
use crate::wire::{Formats, Status};

impl Connection<'_> {
    /// Returns whether the text was such a command.
    pub async fn replication_command(&mut self, text: &str) -> Handled<bool> {
        self.unexport_snapshot();
        self.subscriber.iter_mut().for_each(|it| it.note_query(text));
        let Some(command) = ReplicationCommand::parse(text)? else { return Ok(false) };
        let (client, engine) = (&self.frontend.client, &self.frontend.engine);
        let catalog = self.fresh_catalog().await?;
        engine.require_replication(&catalog, &self.settings.current)?;
        let uses_snapshot =
            matches!(command, ReplicationCommand::CreateSlot { snapshot: SlotSnapshot::Use, .. });
        let status = if uses_snapshot { Status::InBlock } else { Status::Idle };
        if self.transaction.status != status || self.transaction.has_statements {
            let message = match uses_snapshot {
                true => "a slot's snapshot must be used first thing in a transaction block",
                false => "this command cannot run inside a transaction block",
            };
            return Err(SqlError::new(SqlState::ACTIVE_SQL_TRANSACTION, message).into());
        }
        let tag = match command {
            ReplicationCommand::IdentifySystem => {
                let mut watch = watch(self.link, &self.backend, &self.settings.current);
                let position = wait(&mut watch, take_snapshot(&mut client.begin(None))).await?;
                let database = engine.database_name(&catalog, &self.settings.current)?;
                self.write_record([
                    ("systemid", client.cluster_id().to_string().into()),
                    ("timeline", 1.into()),
                    ("xlogpos", position.into()),
                    ("dbname", database.into()),
                ]);
                "IDENTIFY_SYSTEM"
            }
            ReplicationCommand::CreateSlot { name, plugin, is_temporary, snapshot } => {
                self.create_slot(name, plugin, is_temporary, snapshot).await?;
                "CREATE_REPLICATION_SLOT"
            }
            ReplicationCommand::DropSlot { name, may_wait } => {
                let held = self.backend.hold_slot(&name, may_wait, &self.settings.current);
                let held = wait(&mut watch(self.link, &self.backend, &self.settings.current), held)
                    .await?;
                // This commits, so the client is told its outcome.
                held.remove().await.map_err(SqlError::from)?;
                "DROP_REPLICATION_SLOT"
            }
            ReplicationCommand::Start { slot, position, publications, is_binary } => {
                self.stream_changes(&slot, position, publications, is_binary).await?;
                self.link.output.complete("COPY 0");
                "START_REPLICATION"
            }
        };
        self.link.output.complete(tag);
        Ok(true)
    }

    async fn create_slot(
        &mut self,
        name: String,
        plugin: String,
        is_temporary: bool,
        snapshot: SlotSnapshot,
    ) -> Result<()> {
        let (settings, mut block) = (&self.settings.current, self.frontend.client.begin(None));
        let mut watch = watch(self.link, &self.backend, settings);
        let slot = wait(&mut watch, self.backend.hold_slot(&name, false, settings)).await?;
        // Until it has a position, a slot goes with its lock. So all up to then can be interrupted.
        wait(&mut watch, async { Ok(slot.create(&plugin, is_temporary, settings).await?) }).await?;
        let position = wait(&mut watch, take_snapshot(&mut block)).await;
        let position = position.inspect_err(|_| slot.abandon(is_temporary))?;
        match snapshot {
            SlotSnapshot::Nothing => slot.advance(position).await?,
            SlotSnapshot::Export | SlotSnapshot::Use => slot.begin_copy(position).await?,
        }
        drop(slot);
        let mut exported = None;
        match snapshot {
            SlotSnapshot::Export => exported = Some(self.export_snapshot(block)),
            SlotSnapshot::Use => self.read_snapshot(block),
            SlotSnapshot::Nothing => {}
        }
        self.write_record([
            ("slot_name", name.into()),
            ("consistent_point", position.into()),
            ("snapshot_name", exported.into()),
            ("output_plugin", plugin.into()),
        ]);
        Ok(())
    }

    /// Returns the name by which any session can import it, until this one's next command.
    fn export_snapshot(&mut self, block: Interactive) -> String {
        let name = self.backend.export_snapshot(block.export_snapshot());
        self.exported = Some(Box::new(block));
        name
    }

    fn unexport_snapshot(&mut self) {
        if self.exported.take().is_some() {
            self.backend.export_snapshot(None);
        }
    }

    /// `SET TRANSACTION SNAPSHOT`.
    pub async fn import_snapshot(&mut self, name: &str) -> Result<()> {
        self.transaction.require_block("SET TRANSACTION SNAPSHOT")?;
        if self.transaction.has_statements || self.transaction.has_savepoints() {
            let message = "SET TRANSACTION SNAPSHOT must be called before any query";
            return Err(SqlError::new(SqlState::ACTIVE_SQL_TRANSACTION, message));
        }
        let mut watch = watch(self.link, &self.backend, &self.settings.current);
        let exported = wait(&mut watch, self.backend.find_snapshot(name)).await?;
        let mut block = self.frontend.client.begin(None);
        wait(&mut watch, async { block.import_snapshot(&exported).await.map_err(refusal::failed) })
            .await?;
        self.read_snapshot(block);
        Ok(())
    }

    /// Makes the open transaction that of a snapshot, which cannot be written.
    fn read_snapshot(&mut self, block: Interactive) {
        let (mut modes, transaction) = (self.modes(), &mut self.transaction);
        modes.read_only = true;
        (transaction.modes, transaction.block) = (Some(modes), Some(Box::new(block)));
        (transaction.has_statements, transaction.has_run) = (true, true);
    }

    fn write_record<const N: usize>(&mut self, fields: [(&str, Value); N]) {
        let columns = fields.each_ref().map(|(name, value)| Column {
            name: name.to_string(),
            ty: if value.as_int().is_some() { Type::INT4 } else { Type::TEXT },
        });
        let (row, context) = (fields.map(|(_, value)| value), self.display_context());
        self.link.output.row_description(&columns, &[], &Formats::TEXT);
        self.link.output.data_row(&row, &columns, &Formats::TEXT, &context);
    }
}

fn watch<'a>(link: &'a mut Link, backend: &'a Backend, settings: &Settings) -> Watch<'a> {
    Watch::new(link, backend, settings.statement_timeout)
}

async fn wait<T>(watch: &mut Watch<'_>, work: impl Future<Output = Result<T>>) -> Result<T> {
    watch.over(Box::pin(work)).await.map_err(refusal::interrupted)?
}

async fn take_snapshot(block: &mut Interactive) -> Result<Lsn> {
    snapshot_position(&block.step(snapshot_job()).await.map_err(refusal::failed)?)
}
