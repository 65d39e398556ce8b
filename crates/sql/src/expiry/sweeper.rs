//! The background task that goes through a node's partitions, and what it tells of its progress.
//!
//! After each transaction it rests for a multiple of the time that the transaction took, so it slows
//! down when the node is busy. The multiple shrinks as a sweep gets older, so that a big one still
//! ends in time. Nothing here is saved: a new primary starts from the first row.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::pin::pin;
use std::rc::Rc;
use std::time::{Duration, Instant, SystemTime};

use futures_util::future::{Either, select};
use futures_util::{StreamExt, stream};
use serde::de::DeserializeOwned;
use serde_bytes::ByteBuf;
use shardline_fiber::guard;
use shardline_transaction::{Client, Failure, PartitionId};
use shardline_value::{Context, Result, SqlError};

use super::{ExpiryStep, Found, Work};
use crate::access::DATABASE_ID;
use crate::catalog::Oid;
use crate::{Identity, Reply, Script, Session, Settings, SqlEngine, error};

/// From the start of one sweep to that of the next, unless it takes longer or the work changes.
const PERIOD: Duration = Duration::from_secs(15);
const IDLE_POLL: Duration = Duration::from_secs(1);
const PARTITIONS_AT_ONCE: usize = 4;
/// The multiple starts at this, and halves again and again until it is 1.
const FIRST_REST: f64 = 16.0;
const REST_HALF_LIFE: Duration = Duration::from_secs(3);
/// How long a cascade or a trigger waits for a lock.
const LOCK_TIMEOUT: &str = "100ms";
/// So that a trigger that never returns cannot stop the sweeps of other tables.
const LONGEST_TRANSACTION: Duration = Duration::from_secs(5);
/// After so many rows that cannot be deleted, the rest of the partition waits for the next sweep.
const MOST_FAILURES: u64 = 32;

#[derive(Clone, Copy, Debug, Default)]
pub struct ExpiryMetrics {
    pub deleted: u64,
    pub failed: u64,
    /// Since the start of the last sweep that has ended. Zero if no table has an expiry.
    pub lag: Duration,
}

#[derive(Default)]
pub struct Sweeps {
    /// By table and partition.
    pub(crate) progress: RefCell<BTreeMap<(Oid, PartitionId), Progress>>,
    totals: Cell<ExpiryMetrics>,
    caught_up_at: Cell<Option<Instant>>,
}

#[derive(Clone, Default)]
pub(crate) struct Progress {
    /// The start of the last sweep that came to the end.
    pub swept_at: Option<i64>,
    pub deleted: u64,
    /// Of the last sweep: how many rows it could not test or delete, and the last error.
    pub failed: u64,
    pub error: Option<SqlError>,
    /// Where the last sweep gave up.
    from: ByteBuf,
}

/// A table with an expiry, and the session that its rows are deleted in.
struct Expiring {
    table: Oid,
    expiry: Oid,
    settings: Rc<Settings>,
}

/// One table's rows in one partition, during one sweep.
struct Sweep<'a> {
    client: &'a Client,
    sweeps: &'a Sweeps,
    expiring: &'a Expiring,
    partition: PartitionId,
    began: Instant,
    progress: Progress,
}

impl Sweeps {
    pub fn metrics(&self) -> ExpiryMetrics {
        let lag = self.caught_up_at.get().map_or(Duration::ZERO, |at| at.elapsed());
        ExpiryMetrics { lag, ..self.totals.get() }
    }
}

/// Run it on a fiber.
pub async fn sweep_for_ever(engine: SqlEngine, client: Client) {
    let sweeps = engine.sweeps();
    let (mut swept, mut due) = (Default::default(), Instant::now());
    loop {
        client.rest(IDLE_POLL).await;
        let Ok(Ok(tables)) = guard(|| expiring_tables(&engine, &client)) else { continue };
        let (began, client, partitions) = (Instant::now(), &client, client.led_partitions());
        let work = (Vec::from_iter(tables.iter().map(|it| it.expiry)), partitions.clone());
        if began < due && work == swept {
            continue;
        }
        (swept, due) = (work, began + PERIOD);
        sweeps.caught_up_at.update(|at| at.or(Some(began)));
        sweeps.progress.borrow_mut().retain(|(table, partition), _| {
            partitions.contains(partition) && tables.iter().any(|it| it.table == *table)
        });
        let all = tables.iter().flat_map(|table| partitions.iter().map(move |&it| (table, it)));
        let each =
            stream::iter(all).for_each_concurrent(PARTITIONS_AT_ONCE, |(expiring, partition)| {
                let known = sweeps.progress.borrow().get(&(expiring.table, partition)).cloned();
                let progress = Progress { failed: 0, error: None, ..known.unwrap_or_default() };
                Sweep { client, sweeps, expiring, partition, began, progress }.run()
            });
        each.await;
        sweeps.caught_up_at.set((!tables.is_empty()).then_some(began));
    }
}

fn expiring_tables(engine: &SqlEngine, client: &Client) -> Result<Vec<Expiring>> {
    let (catalog, mut tables) = (client.catalog(), Vec::new());
    for &id in engine.database(&catalog, DATABASE_ID)?.schema.access.databases.values() {
        let schema = &engine.database(&catalog, id)?.schema;
        for table in schema.tables.values() {
            if let Some(expiry) = &table.expiry
                && let Some((name, owner)) = schema.access.role(schema.owner_of(table.id))
            {
                let mut settings = Settings::new(Identity::new(name, owner));
                settings.enter(id);
                settings.set_at_login("lock_timeout", LOCK_TIMEOUT)?;
                tables.push(Expiring {
                    table: table.id,
                    expiry: expiry.id,
                    settings: settings.into(),
                });
            }
        }
    }
    Ok(tables)
}

impl Sweep<'_> {
    async fn run(mut self) {
        let began_at = Context::default().clock();
        if self.go_through().await.is_some() {
            self.progress.swept_at = Some(began_at);
        }
        self.sweeps
            .progress
            .borrow_mut()
            .insert((self.expiring.table, self.partition), self.progress);
    }

    /// `None` if it gives up before the end.
    async fn go_through(&mut self) -> Option<()> {
        let (mut next, mut undeleted) = (Some(std::mem::take(&mut self.progress.from)), 0);
        while let Some(from) = next {
            let found = self.submit::<Found>(Work::Find(from)).await?;
            let found = found.map_err(|error| self.fail(0, error)).ok()?;
            found.failed.into_iter().for_each(|(rows, error)| self.fail(rows, error));
            // A batch that fails is halved until the rows at fault are alone.
            let mut batches = vec![&found.expired[..]];
            while let Some(keys) = batches.pop().filter(|keys| !keys.is_empty()) {
                if undeleted == MOST_FAILURES {
                    self.progress.from = keys[0].clone();
                    return None;
                }
                match self.submit::<u64>(Work::Delete(keys.to_vec())).await? {
                    Ok(rows) => {
                        self.progress.deleted += rows;
                        self.sweeps
                            .totals
                            .update(|it| ExpiryMetrics { deleted: it.deleted + rows, ..it });
                    }
                    Err(error) if keys.len() == 1 => {
                        self.fail(1, error);
                        undeleted += 1;
                    }
                    Err(_) => batches.extend([&keys[keys.len() / 2..], &keys[..keys.len() / 2]]),
                }
            }
            next = found.next;
        }
        Some(())
    }

    fn fail(&mut self, rows: u64, error: SqlError) {
        (self.progress.failed, self.progress.error) = (self.progress.failed + rows, Some(error));
        self.sweeps.totals.update(|it| ExpiryMetrics { failed: it.failed + rows, ..it });
    }

    /// Runs one transaction, and rests. `None` if it failed for a reason that is not in its rows.
    async fn submit<T: DeserializeOwned>(&mut self, work: Work) -> Option<Result<T>> {
        let since_epoch = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let context = Context::new(since_epoch.as_micros() as i64, rand::random());
        let settings = self.expiring.settings.clone();
        let session = Session { context, settings, ..Session::default() };
        let script = Script::expiry(session, ExpiryStep { table: self.expiring.table, work });
        let (sent, request) = (Instant::now(), self.client.submit(self.partition, script.encode()));
        let reply = match select(request, pin!(self.client.rest(LONGEST_TRANSACTION))).await {
            Either::Left((Ok(reply) | Err(Failure::Error(reply)), _)) => reply,
            Either::Left(_) | Either::Right(_) => {
                self.fail(0, error!(QUERY_CANCELED, "a transaction could not finish in time"));
                return None;
            }
        };
        let halvings = self.began.elapsed().div_duration_f64(REST_HALF_LIFE);
        let rest = sent.elapsed().mul_f64((FIRST_REST / halvings.exp2()).max(1.0));
        // A transaction that was held up by a failover says nothing about the load.
        self.client.rest(rest.min(IDLE_POLL)).await;
        Some(ExpiryStep::answer_in(&Reply::decode(&reply)))
    }
}
