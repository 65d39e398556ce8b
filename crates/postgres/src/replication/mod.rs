//! A connection with `replication=database`: the commands for slots, and the stream of changes.

mod acknowledged;
mod decoding;
mod pgoutput;
mod sender;
pub mod snapshot;

use shardline_sql::{AuditedAction, Column, ReplicationCommand, SlotSnapshot, cut_off};
use shardline_transaction::Interactive;
use shardline_value::{Encoding, Result, SqlError, SqlState, Type, Value};

use self::sender::stream_changes;
use self::snapshot::{take_snapshot, wait, watch};
use crate::pipeline::Pipeline;
use crate::stop::{Handled, Stop};
use crate::wire::{Closed, Formats, Status};

#[derive(Default)]
pub struct Replication {
    /// The transaction that keeps the snapshot of its new slot.
    exported: Option<Box<Interactive>>,
}

impl Replication {
    /// Returns whether the text was such a command.
    pub async fn command(&mut self, pipeline: &mut Pipeline<'_>, text: &str) -> Handled<bool> {
        self.unexport_snapshot(pipeline);
        let (backend, settings) = (&pipeline.session.backend, &pipeline.session.settings.current);
        wait(&mut watch(pipeline.link, backend, settings), backend.note_replication_query(text))
            .await?;
        let Some(command) = ReplicationCommand::parse(text)? else { return Ok(false) };
        let is_stream = matches!(command, ReplicationCommand::Start { .. });
        match self.run(pipeline, command).await {
            // However far its stream had got, a consumer should try another node.
            Err(Stop::Error(_)) if is_stream && pipeline.session.frontend.sessions.is_cut_off() => {
                Err(Closed::Fatal(cut_off(SqlState::ADMIN_SHUTDOWN)).into())
            }
            ended => ended.map(|()| true),
        }
    }

    async fn run(&mut self, pipeline: &mut Pipeline<'_>, command: ReplicationCommand) -> Handled {
        let (client, engine) =
            (&pipeline.session.frontend.client, &pipeline.session.frontend.engine);
        let catalog = pipeline.dispatch().fresh_catalog().await?;
        engine.require_replication(&catalog, &pipeline.session.settings.current)?;
        let uses_snapshot =
            matches!(command, ReplicationCommand::CreateSlot { snapshot: SlotSnapshot::Use, .. });
        let status = if uses_snapshot { Status::InBlock } else { Status::Idle };
        if pipeline.session.transaction.status != status
            || pipeline.session.transaction.has_statements
        {
            let message = match uses_snapshot {
                true => "a slot's snapshot must be used first thing in a transaction block",
                false => "this command cannot run inside a transaction block",
            };
            return Err(SqlError::new(SqlState::ACTIVE_SQL_TRANSACTION, message).into());
        }
        let (backend, settings) = (&pipeline.session.backend, &pipeline.session.settings.current);
        let tag = match command {
            ReplicationCommand::IdentifySystem => {
                let mut watch = watch(
                    pipeline.link,
                    &pipeline.session.backend,
                    &pipeline.session.settings.current,
                );
                let position = async {
                    Ok(backend.timeline().await?.outward(backend.current_position(client).await?))
                };
                let position = wait(&mut watch, position).await?;
                let database =
                    engine.database_name(&catalog, &pipeline.session.settings.current)?;
                write_record(
                    pipeline,
                    [
                        ("systemid", client.cluster_id().to_string().into()),
                        ("timeline", 1.into()),
                        ("xlogpos", position.into()),
                        ("dbname", database.into()),
                    ],
                )?;
                "IDENTIFY_SYSTEM"
            }
            ReplicationCommand::CreateSlot { name, plugin, is_temporary, snapshot } => {
                let settings = settings.clone();
                let action =
                    AuditedAction::begin(("create_slot", &name), None, &settings, backend.pid)?;
                let made = self.create_slot(pipeline, name, plugin, is_temporary, snapshot).await;
                action.end(made.as_ref().err());
                made?;
                "CREATE_REPLICATION_SLOT"
            }
            ReplicationCommand::DropSlot { name, may_wait } => {
                let action =
                    AuditedAction::begin(("drop_slot", &name), None, settings, backend.pid)?;
                let remove = async {
                    let held = backend.hold_slot(&name, may_wait, settings);
                    let held = wait(&mut watch(pipeline.link, backend, settings), held).await?;
                    // This commits, so the client is told its outcome.
                    held.remove().await.map_err(SqlError::from)
                };
                let removed = remove.await;
                action.end(removed.as_ref().err());
                removed?;
                "DROP_REPLICATION_SLOT"
            }
            ReplicationCommand::Start { .. }
                if pipeline.session.settings.current.encoding != Encoding::Utf8 =>
            {
                return Err(
                    SqlError::unsupported("a change feed in another encoding than UTF8").into()
                );
            }
            ReplicationCommand::Start { slot, position, publications, is_binary, has_messages } => {
                stream_changes(pipeline, &slot, position, publications, is_binary, has_messages)
                    .await?;
                pipeline.link.output.complete("COPY 0");
                "START_REPLICATION"
            }
        };
        pipeline.link.output.complete(tag);
        Ok(())
    }

    async fn create_slot(
        &mut self,
        pipeline: &mut Pipeline<'_>,
        name: String,
        plugin: String,
        is_temporary: bool,
        snapshot: SlotSnapshot,
    ) -> Result<()> {
        let (settings, mut block) =
            (&pipeline.session.settings.current, pipeline.session.frontend.client.begin(None));
        let mut watch = watch(pipeline.link, &pipeline.session.backend, settings);
        let timeline = async { Ok(pipeline.session.backend.timeline().await?.clone()) };
        let timeline = wait(&mut watch, timeline).await?;
        let slot =
            wait(&mut watch, pipeline.session.backend.hold_slot(&name, false, settings)).await?;
        // Until it has a position, a slot goes with its lock. So all up to then can be interrupted.
        wait(&mut watch, async { Ok(slot.create(&plugin, is_temporary, settings).await?) }).await?;
        let position = wait(&mut watch, take_snapshot(&mut block)).await;
        let position = position.inspect_err(|_| slot.abandon(is_temporary))?;
        slot.advance(position).await?;
        drop(slot);
        let mut exported = None;
        match snapshot {
            SlotSnapshot::Export => exported = Some(self.export_snapshot(pipeline, block)),
            SlotSnapshot::Use => pipeline.session.read_snapshot(block),
            SlotSnapshot::Nothing => {}
        }
        write_record(
            pipeline,
            [
                ("slot_name", name.into()),
                ("consistent_point", timeline.outward(position).into()),
                ("snapshot_name", exported.into()),
                ("output_plugin", plugin.into()),
            ],
        )
    }

    /// Returns the name by which any session can import it, until this one's next command.
    fn export_snapshot(&mut self, pipeline: &mut Pipeline, block: Interactive) -> String {
        let name = pipeline.session.backend.export_snapshot(block.export_snapshot());
        self.exported = Some(Box::new(block));
        name
    }

    fn unexport_snapshot(&mut self, pipeline: &mut Pipeline) {
        if self.exported.take().is_some() {
            pipeline.session.backend.export_snapshot(None);
        }
    }
}

fn write_record<const N: usize>(pipeline: &mut Pipeline, fields: [(&str, Value); N]) -> Result<()> {
    let columns = fields.each_ref().map(|(name, value)| Column {
        name: name.to_string(),
        ty: if value.as_int().is_some() { Type::INT4 } else { Type::TEXT },
    });
    let (row, context) = (fields.map(|(_, value)| value), pipeline.session.display_context());
    pipeline.link.output.row_description(&columns, &[], &Formats::TEXT);
    pipeline.link.output.data_row(&row, &columns, &Formats::TEXT, &context)
}
