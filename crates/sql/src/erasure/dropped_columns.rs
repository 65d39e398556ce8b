//! Puts NULL in the dropped columns of the rows that still have values there. The hidden columns of
//! dropped indexes are among them.
//!
//! No write gives such a column a value, so the rows can be looked for without a lock. A batch waits
//! for a row only while it holds none, so it deadlocks with nobody.

use std::rc::Rc;
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use shardline_store::Space;
use shardline_transaction::replication::ClusterVersion;
use shardline_transaction::{Client, Failure, Mode, PartitionId};
use shardline_value::{Result, SqlError, Value};

use super::{PATIENCE, Patience, databases, within};
use crate::cache::{Database, Relation};
use crate::catalog::{Oid, Presence, Table};
use crate::commit_room::COMMIT_FACTOR;
use crate::execute::{Access, Flow, Place, Run, Verb, breathe};
use crate::{Outcome, Reply, Script, Session, Settings, SqlEngine, error};

const PARTITIONS_AT_ONCE: usize = 8;
/// So much is locked at once, for some milliseconds.
const MOST_ROWS: usize = 1024;
const MOST_BYTES: usize = 1 << 20;
/// On a node that is full.
const FEWEST_BYTES: usize = 16 << 10;
const MOST_BYTES_SEARCHED: usize = 8 << 20;
/// A row's other writers queue behind a batch that waits for it, so the first wait is short.
const FIRST_LOCK_TIMEOUT_MS: u32 = 50;
/// The wait doubles up to this, since a row that blocks share is free only once all have ended. A waiter
/// holds up newcomers for twice as long in each of their generations, so one wait must span about ten.
const LONGEST_LOCK_TIMEOUT_MS: u32 = 6400;
/// Such a change waits as it commits, where no `lock_timeout` applies.
const LONGEST_CHANGE_OF_CATALOG: Duration = Duration::from_secs(2);

/// One batch of its coordinator's rows. Since cluster version 7.
#[derive(Clone, Deserialize, Serialize)]
pub struct Clearing {
    table: Oid,
    space: Space,
    /// How many columns the table has lost. A schema with fewer is too old for the job.
    dropped: usize,
    from: ByteBuf,
}

/// The keys of the rows that a batch is to clear.
#[derive(Default)]
struct Search {
    keys: Vec<Vec<u8>>,
    bytes: usize,
    most_bytes: usize,
    searched_bytes: usize,
    /// Where the next batch starts, if there is one.
    next: Option<Vec<u8>>,
}

impl Search {
    /// The batches that are under way must not make a node full, which would refuse others' inserts.
    fn new(run: &Run) -> Search {
        let room =
            run.txn.room_before_short().min(run.txn.lesser_room_of_backup().unwrap_or(usize::MAX));
        let share = room / (2 * COMMIT_FACTOR * PARTITIONS_AT_ONCE);
        Search { most_bytes: share.clamp(FEWEST_BYTES, MOST_BYTES), ..Search::default() }
    }

    /// Returns false once the batch is full.
    fn examine(&mut self, relation: &Relation, key: &[u8], row: &[u8]) -> bool {
        if self.keys.len() >= MOST_ROWS
            || self.bytes >= self.most_bytes
            || self.searched_bytes >= MOST_BYTES_SEARCHED
        {
            self.next = Some(key.to_vec());
            return false;
        }
        self.searched_bytes += key.len() + row.len();
        if relation.without_dropped(row).is_some() {
            self.bytes += key.len() + row.len();
            self.keys.push(key.to_vec());
        }
        true
    }
}

fn count_dropped(table: &Table) -> usize {
    table.columns.iter().filter(|it| it.presence == Presence::Dropped).count()
}

impl Clearing {
    /// Its row has where the next batch starts. It has no row if this schema lacks the table's rows.
    pub(crate) async fn run(&self, run: &Run) -> Flow<Outcome> {
        let (database, mut outcome) = (run.database(), Outcome::of("".into()));
        let table = database.schema.tables.get(&self.table);
        if table.is_some_and(|it| it.space == self.space && count_dropped(it) >= self.dropped) {
            let relation = database.relation(self.table)?;
            let next = match relation.table.is_reference() {
                true => self.clear_in_catalog(run, &relation).await?,
                false => self.clear_here(run, &relation).await?,
            };
            outcome.rows.push(vec![next.map(|key| Value::Bytes(key.into())).into()]);
        }
        Ok(outcome)
    }

    async fn clear_here(&self, run: &Run, relation: &Relation) -> Flow<Option<Vec<u8>>> {
        let (mut search, space) = (Search::new(run), self.space);
        let mut cursor = run.txn.scan_unlocked(space, &self.from, None).await?;
        'search: while let Some(batch) = cursor.next_batch().await? {
            for (key, row) in batch.rows() {
                if !search.examine(relation, key, row) {
                    break 'search;
                }
                breathe!(run);
            }
        }
        for (held, key) in search.keys.into_iter().enumerate() {
            if held > 0 && run.txn.is_locked(space, &key, Mode::Exclusive)? {
                return Ok(Some(key));
            }
            let row = run.txn.get(space, &key, Mode::Exclusive).await?;
            if let Some(cleared) = row.and_then(|it| relation.without_dropped(&it)) {
                run.txn.put(space, &key, &cleared);
            }
            breathe!(run);
        }
        Ok(search.next)
    }

    async fn clear_in_catalog(&self, run: &Run, relation: &Relation) -> Flow<Option<Vec<u8>>> {
        let (mut search, space, catalog) = (Search::new(run), self.space, run.txn.catalog());
        for (key, row) in catalog.rows.tree(space).range(&self.from, None) {
            if !search.examine(relation, key, row) {
                break;
            }
            breathe!(run);
        }
        let access =
            |key: &Vec<u8>, verb| (Place::Catalog, Access { space, key: key.clone(), verb });
        let reads = search.keys.iter().map(|key| access(key, Verb::Get(Mode::Exclusive)));
        let rows = run.exchange(reads.collect()).await?;
        let writes = search.keys.iter().zip(rows).filter_map(|(key, row)| {
            Some(access(key, Verb::Put(relation.without_dropped(&row.into_rows().next()?)?)))
        });
        run.exchange(writes.collect()).await?;
        Ok(search.next)
    }
}

/// One table's batches.
struct Pass<'a> {
    engine: &'a SqlEngine,
    client: &'a Client,
    database: &'a Database,
    table: &'a Table,
}

/// Returns a warning if it cannot be done yet.
pub(super) async fn clear(
    engine: &SqlEngine,
    client: &Client,
    databases: &[Rc<Database>],
) -> Result<Option<SqlError>> {
    for database in databases {
        let tables = database.schema.tables.values();
        for table in tables.filter(|it| it.partitioning.is_none() && count_dropped(it) > 0) {
            if client.cluster_version() < ClusterVersion::RELEASE_0_7 {
                let message = "CHECKPOINT leaves the values of dropped columns, and of dropped \
                    indexes on expressions, until `shardline cluster finalize`";
                return Ok(Some(error!(WARNING, "{message}")));
            }
            Pass { engine, client, database, table }.run().await?;
        }
    }
    Ok(None)
}

impl Pass<'_> {
    async fn run(&self) -> Result<()> {
        if self.table.is_reference() {
            return self.go_through(self.client.nearby()).await;
        }
        let mut done = 0;
        while done < self.client.partition_count() {
            let count = self.client.partition_count();
            let partitions = stream::iter(std::mem::replace(&mut done, count)..count);
            let each = partitions.map(|it| self.go_through(PartitionId(it)));
            each.buffer_unordered(PARTITIONS_AT_ONCE).try_collect::<()>().await?;
            // This brings news of any split, which may have taken rows before their batch came.
            databases(self.engine, self.client).await?;
        }
        Ok(())
    }

    async fn go_through(&self, partition: PartitionId) -> Result<()> {
        let (schema, Table { id, space, .. }) = (&self.database.schema, self.table);
        let mut settings = Settings::default();
        settings.enter(schema.database);
        let longest = if self.table.is_reference() { LONGEST_CHANGE_OF_CATALOG } else { PATIENCE };
        let mut lock_timeout_ms = FIRST_LOCK_TIMEOUT_MS;
        let (dropped, from) = (count_dropped(self.table), ByteBuf::new());
        let mut batch = Clearing { table: *id, space: *space, dropped, from };
        let mut patience = Patience::new();
        loop {
            if !self.table.is_reference() {
                settings.set_at_login("lock_timeout", &lock_timeout_ms.to_string())?;
            }
            let session = Session { settings: settings.clone().into(), ..Session::default() };
            let script = Script::clearing(session, batch.clone());
            let request = self.client.submit(partition, script.encode());
            let why = match within(self.client, longest, request).await {
                Some(Ok(reply)) => {
                    let reply = Reply::decode(&reply);
                    match reply.outcomes.first().and_then(|it| it.rows.first()?.first()) {
                        Some(Value::Bytes(next)) => {
                            (batch.from, patience) = (next.to_vec().into(), Patience::new());
                            lock_timeout_ms = FIRST_LOCK_TIMEOUT_MS;
                            continue;
                        }
                        Some(_) => return Ok(()),
                        None => "its schema is out of date".into(),
                    }
                }
                Some(Err(Failure::Error(reply))) => {
                    Reply::decode(&reply).error.map(|it| it.message.clone()).unwrap_or_default()
                }
                _ => "it is unavailable, or a transaction keeps a row locked".into(),
            };
            if self.has_lost_its_rows().await? {
                return Ok(());
            }
            let (table, database) = (&self.table.name, schema.database_name());
            let why = format!(
                "partition {} cannot clear the dropped columns of \"{table}\" in \"{database}\": {why}",
                partition.0
            );
            lock_timeout_ms = LONGEST_LOCK_TIMEOUT_MS.min(2 * lock_timeout_ms);
            patience.wait(self.client, &why).await?;
        }
    }

    /// Whether it has been dropped or rewritten since. A rewrite leaves dropped columns out.
    async fn has_lost_its_rows(&self) -> Result<bool> {
        let databases = databases(self.engine, self.client).await?;
        let mut tables = databases.iter().filter_map(|it| it.schema.tables.get(&self.table.id));
        Ok(!tables.any(|it| it.space == self.table.space))
    }
}
