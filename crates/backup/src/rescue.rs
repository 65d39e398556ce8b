//! Copies one table, as of an instant in an archive, into a new table of a running cluster.
//!
//! Only recovery can say which transactions had committed by then. So all partitions are restored into
//! a node in this process, with their bookkeeping but without the other tables' rows.

mod columns;

use std::collections::BTreeSet;
use std::sync::Mutex;

use anyhow::{Result, ensure};
use shardline_archive::FileStore;
use shardline_client::{RetryingConnection, Target};
use shardline_planner::catalog::{Oid, Schema, Table};
use shardline_sql::Settings;
use shardline_store::{File, Space};
use shardline_transaction::replication::{ClusterId, Genesis, MemoryFiles, Replay};
use shardline_transaction::{PartitionId, thin_out};
use shardline_value::{Context, Value, copy, quote_literal};

use crate::Instant;
use crate::loading::BATCH_BYTES;
use crate::rehearsal::Stage;
use crate::restore::Steps;

const PAGE_ROWS: usize = 100_000;

/// The new table is in the old one's schema, and has only its columns. Returns its name and its row count.
pub fn rescue(
    instant: &Instant,
    target: &Target,
    (table, into): (&str, &str),
    memory_limit: u64,
) -> Result<(String, usize)> {
    let cluster = crate::connect(target)?;
    // Before the long read, in case the address or the password is wrong.
    crate::block_on(async { RetryingConnection::connect(&cluster, 0).await.map(drop) })?;
    // Which spaces hold the table may itself depend on a transaction that was in doubt.
    let open = |spaces| Past::open(instant, (cluster.database(), table), spaces, memory_limit);
    let spaces = open(BTreeSet::new())?.leaves.iter().map(|leaf| leaf.space).collect();
    let past = open(spaces)?;
    crate::block_on(async {
        let mut server = RetryingConnection::connect(&cluster, 0).await?;
        let steps = Steps::create(&mut server).await?;
        let copied = past.copy(&mut server, &steps, into).await;
        let removed = server.query(&steps.removal()).await;
        copied.and_then(|copied| removed.map(|_| copied))
    })
}

/// All that is kept in memory for a table, which must stay within a limit.
struct Loaded<'a> {
    table: &'a str,
    /// With the bytes that are left.
    parts: Mutex<(Replay, MemoryFiles, u64)>,
}

impl Loaded<'_> {
    fn add<T>(
        &self,
        bytes: u64,
        add: impl FnOnce(&mut Replay, &mut MemoryFiles) -> T,
    ) -> Result<T> {
        let (replay, files, room) = &mut *self.parts.lock().expect("no reader has panicked");
        ensure!(bytes <= *room, "{} would not fit in this machine's memory", self.table);
        *room -= bytes;
        Ok(add(replay, files))
    }
}

impl FileStore for Loaded<'_> {
    fn put(&self, partition: PartitionId, file: &File, bytes: Vec<u8>) -> Result<()> {
        self.add(file.bytes, |_, files| {
            files.partitions.entry(partition).or_default().files.insert(file.id, bytes);
        })
    }
}

/// A table as it was.
struct Past {
    stage: Stage,
    settings: Settings,
    id: u32,
    /// Itself, or else its partitions that hold rows.
    leaves: Vec<Table>,
}

impl Past {
    fn open(
        instant: &Instant,
        (database, table): (&str, &str),
        spaces: BTreeSet<Space>,
        memory_limit: u64,
    ) -> Result<Past> {
        let (members, partitions) = (vec![Stage::member()], instant.point.partitions);
        let genesis = Genesis::new(ClusterId(1), members, instant.founded_with, partitions);
        let mut replay = Replay::default();
        genesis
            .founding(Stage::member().profile.id(), instant.version())
            .iter()
            .try_for_each(|it| replay.replay(it))?;
        let loaded =
            Loaded { table, parts: Mutex::new((replay, MemoryFiles::default(), memory_limit)) };
        instant.read("reading", true, |reading, partition, rows| {
            let rows = thin_out(rows, |space| spaces.contains(&space));
            reading.copy_files(&instant.source, (partition, &rows), &loaded)?;
            Ok(loaded.add(rows.bytes() as u64, |replay, _| {
                Genesis::replica(partition, rows, instant.version())
                    .try_for_each(|write| replay.replay(&write))
            })??)
        })?;
        let (replay, files, _) = loaded.parts.into_inner().expect("no reader has panicked");
        let stage = Stage::recover(replay, files)?;
        let mut past = Past { settings: stage.enter(database)?, stage, id: 0, leaves: Vec::new() };

        let id = past.text(&format!("SELECT to_regclass({})::oid::text", quote_literal(table)))?;
        past.id = id.parse().unwrap_or(0);
        let mut others = Vec::from_iter(Schema::all_tables(&past.stage.client().catalog().rows));
        let mut family = Vec::from_iter(others.extract_if(.., |it| it.id == Oid(past.id)));
        ensure!(!family.is_empty(), "{database} had no table {table} at {}", instant.point.time);
        while let Some(member) = family.pop() {
            let is_child =
                |it: &mut Table| it.partition_of.as_ref().is_some_and(|of| of.parent == member.id);
            family.extend(others.extract_if(.., is_child));
            past.leaves.extend(member.partitioning.is_none().then_some(member));
        }
        past.settings.set_at_login("search_path", "")?;
        Ok(past)
    }

    fn rows(&self, sql: &str) -> Result<Vec<Vec<Value>>> {
        let reply = self.stage.run(&self.settings, &[sql])?;
        Ok(reply.outcomes.into_iter().flat_map(|outcome| outcome.rows).collect())
    }

    fn text(&self, sql: &str) -> Result<String> {
        Ok(self.rows(sql)?.first().and_then(|row| row[0].as_str()).unwrap_or_default().into())
    }

    /// Their quoted names and their types.
    fn columns(&self) -> Result<Vec<(String, String)>> {
        let rows = self.rows(&format!(
            "SELECT quote_ident(attname), format_type(atttypid, atttypmod) FROM pg_attribute
            WHERE attrelid = {} AND attnum > 0 AND NOT attisdropped ORDER BY attnum",
            self.id
        ))?;
        let text = |value: &Value| value.as_str().unwrap_or_default().to_owned();
        Ok(rows.iter().map(|row| (text(&row[0]), text(&row[1]))).collect())
    }

    fn name_of(&self, table: u32) -> Result<String> {
        self.text(&format!("SELECT {table}::oid::regclass::text"))
    }

    /// The table is filled out of sight, so it appears whole or not at all.
    async fn copy(
        &self,
        server: &mut RetryingConnection,
        steps: &Steps,
        into: &str,
    ) -> Result<(String, usize)> {
        let home = self.text(&format!(
            "SELECT quote_ident(nspname) FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
            WHERE c.oid = {}",
            self.id
        ))?;
        let into = self.text(&format!("SELECT quote_ident({})", quote_literal(into)))?;
        let (name, draft) = (format!("{home}.{into}"), &steps.namespace);
        let taken = format!("SELECT to_regclass({})", quote_literal(&name));
        ensure!(server.query(&taken).await?.concat().concat().is_empty(), "{name} exists already");

        let definitions = self.definitions(server).await?;
        let label = self.text(&format!("SELECT 'for_' || md5({})", quote_literal(&name)))?;
        let create = format!(
            "CREATE TABLE {draft}.{draft} ({definitions}); CREATE TABLE {draft}.{label} ()"
        );
        server.commit_once(&steps.next_marker(), &create, None).await?;
        let (queries, mut count) = (self.queries()?, 0);
        let bar = crate::progress("copying", queries.len() as u64);
        for query in queries {
            count += self.copy_rows(&query, server, steps).await?;
            bar.inc(1);
        }
        let publish = format!(
            "CREATE SCHEMA IF NOT EXISTS {home}; ALTER TABLE {draft}.{draft} SET SCHEMA {home};
            ALTER TABLE {home}.{draft} RENAME TO {into}"
        );
        server.commit_once(&steps.next_marker(), &publish, None).await?;
        // The name is now taken, so no other draft for it can be published, whether its command runs or not.
        let rivals = format!(
            "SELECT schemaname FROM pg_tables WHERE tablename = '{label}' AND schemaname <> '{draft}'
            AND schemaname ~ '^shardline_restore_[0-9]+$' AND tableowner = current_user"
        );
        for rival in server.query(&rivals).await?.concat() {
            server.query(&format!("DROP SCHEMA IF EXISTS {rival} CASCADE")).await?;
        }
        Ok((name, count))
    }

    /// Together they give every row as text.
    fn queries(&self) -> Result<Vec<String>> {
        let columns = Vec::from_iter(self.columns()?.iter().map(|it| columns::output(&it.0)));
        let (columns, mut queries) = (columns.join(", "), Vec::new());
        for leaf in &self.leaves {
            let name = self.name_of(leaf.id.0)?;
            let whole = format!("SELECT {columns} FROM {name}");
            let partitions = 0..self.stage.client().partition_count();
            match leaf.is_reference() {
                true => queries.push(whole),
                false => queries
                    .extend(partitions.map(|it| format!("{whole} TABLESAMPLE partition({it})"))),
            }
        }
        Ok(queries)
    }

    async fn copy_rows(
        &self,
        query: &str,
        server: &mut RetryingConnection,
        steps: &Steps,
    ) -> Result<usize> {
        let statement = format!("COPY {0}.{0} FROM STDIN", steps.namespace);
        let (format, context, mut count) = (copy::Options::text(), Context::default(), 0);
        loop {
            let page = self.rows(&format!("{query} OFFSET {count} LIMIT {PAGE_ROWS}"))?;
            let mut rows = page.iter();
            while rows.len() > 0 {
                let mut batch = Vec::new();
                while batch.len() < BATCH_BYTES
                    && let Some(row) = rows.next()
                {
                    format.write_row(row, &context, &mut batch)?;
                }
                server.commit_once(&steps.next_marker(), &statement, Some(batch.into())).await?;
            }
            count += page.len();
            if page.len() < PAGE_ROWS {
                return Ok(count);
            }
        }
    }
}
