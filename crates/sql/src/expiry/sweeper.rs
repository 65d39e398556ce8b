//! The background task that goes through a node's partitions, and what it tells of its progress.
//!
//! Nothing here is saved: a new primary starts from the first row.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::{Duration, Instant};

use futures_util::future::{Either, join_all, select};
use serde::de::DeserializeOwned;
use serde_bytes::ByteBuf;
use shardline_fiber::guard;
use shardline_store::Space;
use shardline_transaction::{Client, Failure, PartitionId};
use shardline_value::{Context, Lsn, Result, SqlError};

use super::clock::{ClusterTime, TOLERATED_MICROS, neighbourhood};
use super::pace::{MOST_LANES, PERIOD, Pace};
use super::{Candidate, DELETED_BYTES, DELETED_ROWS, ExpiryStep, Found, Work, paused_during_sweep};
use crate::access::Role;
use crate::catalog::{CALLER, DEFAULT_SEARCH_PATH, Oid, Schema};
use crate::feed::{Written, timestamp_before};
use crate::session::Slots;
use crate::settings::RESTORING;
use crate::{
    AuditTrail, Ending, Identity, Reply, Script, Session, Settings, SqlEngine, error, job,
};

const IDLE_POLL: Duration = Duration::from_secs(1);
/// How often, and how many times, a sweep on a full node looks whether the outboxes have been trimmed.
const TRIM_POLL: Duration = Duration::from_millis(100);
const MOST_TRIM_POLLS: u32 = 10;
/// How often a lane that is not needed yet looks again.
const LANE_POLL: Duration = Duration::from_millis(250);
/// How long a cascade or a trigger waits for a lock.
const LOCK_TIMEOUT: &str = "100ms";
/// So that a trigger that never returns cannot stop the sweeps of other tables.
const LONGEST_TRANSACTION: Duration = Duration::from_secs(5);
/// A batch that takes longer than that is cut to this part, and one that takes this part of the time is doubled.
const BATCH_STEP: u32 = 4;
/// Once a round has lasted so long, a table whose deletes have taken [`LONGEST_TRANSACTION`] in all is *put off*.
/// It goes on from there in the next round, after the others.
const LONGEST_ROUND: Duration = Duration::from_secs(25);
/// After so many rows that cannot be deleted, the rest of the partition waits for the next sweep.
const MOST_FAILURES: u64 = 32;
/// How many rows of one table in one partition may wait for the slots. The rest are found later.
const MOST_HELD: usize = 1 << 20;
/// The lists of those rows may take this part of the free memory, or this part of their table's size.
const HELD_OF_ROOM: usize = 8;
const HELD_OF_TABLE: usize = 256;

#[derive(Clone, Copy, Debug, Default)]
pub struct ExpiryMetrics {
    pub deleted: u64,
    pub failed: u64,
    /// Since the start of the last sweep that has ended. Zero if no table has an expiry.
    pub lag: Duration,
    /// How many tables with an expiry the last sweep has found paused.
    pub paused_tables: usize,
}

#[derive(Default)]
pub struct Sweeps {
    /// By table and partition.
    pub(crate) progress: RefCell<BTreeMap<(Oid, PartitionId), Progress>>,
    held: RefCell<BTreeMap<(Oid, PartitionId), Held>>,
    totals: Cell<ExpiryMetrics>,
    caught_up_at: Cell<Option<Instant>>,
    pub(super) time: ClusterTime,
}

#[derive(Clone, Default)]
pub(crate) struct Progress {
    /// The time that the last sweep went by, of those that came to the end.
    pub swept_at: Option<i64>,
    pub deleted: u64,
    /// Of the last sweep: how many rows it could not test or delete, and the last error.
    pub failed: u64,
    pub error: Option<SqlError>,
    /// Whether that came of the owner's SQL, and so may quote any row that the owner can read.
    pub may_quote_rows: bool,
    /// Where the last sweep gave up.
    from: ByteBuf,
    /// The rows that there were when that began, and those that had been deleted by then.
    rows_ever: Option<u64>,
    /// How many rows a transaction may delete, if one has taken too long.
    batch_rows: Option<usize>,
    began: Option<Instant>,
}

/// Batches of expired rows that wait for the slots.
#[derive(Default)]
struct Held {
    /// Encoded, which takes less than half of the memory.
    batches: Vec<Box<[u8]>>,
    until: Lsn,
    /// Whether a sweep has had to pass them over.
    is_late: bool,
}

/// A table with an expiry, and the session that its rows are deleted in.
struct Expiring {
    table: Oid,
    space: Space,
    expiry: Oid,
    settings: Rc<Settings>,
    is_published: bool,
    /// The least position of the slots that may read it, if there are any.
    delivered: Option<Lsn>,
    /// The name of the slot with that position.
    slowest: String,
    /// Why none of its rows may be deleted, if so.
    pause: Option<SqlError>,
    /// How long its deletes have taken in this round.
    spent: Cell<Duration>,
    /// When it may be put off. `None` if no other table waits for it.
    turn_ends: Option<Instant>,
    is_put_off: Cell<bool>,
}

impl Expiring {
    fn must_give_way(&self) -> bool {
        let is_over = self.turn_ends.is_some_and(|it| it < Instant::now());
        self.is_put_off.set(is_over && self.spent.get() >= LONGEST_TRANSACTION);
        self.is_put_off.get()
    }
}

/// One table's rows in one partition, during one sweep.
struct Sweep<'a> {
    client: &'a Client,
    sweeps: &'a Sweeps,
    expiring: &'a Expiring,
    partition: PartitionId,
    pace: &'a Pace,
    /// The values of `rows_ever` and `deleted` from which it counts whether it is behind.
    baseline: (u64, u64),
    /// Whether most of its time goes into deleting, and not into finding.
    is_dense: bool,
    /// See [`earliest_time`].
    now: i64,
    progress: Progress,
    held: Held,
    most_held_bytes: usize,
    /// How many rows it has failed to delete.
    undeleted: u64,
    /// What the slots may lack. Each transaction goes on with the search from where the last ended.
    written: Written,
    /// How long its last transaction took.
    took: Duration,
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
    let (mut swept, mut due, mut expected) = (Default::default(), Instant::now(), 0);
    let mut put_off = BTreeSet::new();
    loop {
        client.set_extra_slices(0);
        client.rest(IDLE_POLL).await;
        let Ok(Ok(mut tables)) = guard(|| expiring_tables(&engine, &client)) else { continue };
        let (began, client, partitions) = (Instant::now(), &client, client.led_partitions());
        let work = (Vec::from_iter(tables.iter().map(|it| it.expiry)), partitions.clone());
        if began < due && work == swept {
            continue;
        }
        sweeps.caught_up_at.update(|at| at.or(Some(began)));
        if find_delivered(&engine, client, &mut tables).await.is_err() {
            continue;
        }
        let paused_tables = tables.iter().filter(|it| it.pause.is_some()).count();
        let earlier = sweeps.totals.replace(ExpiryMetrics { paused_tables, ..sweeps.totals.get() });
        if paused_tables > earlier.paused_tables && partitions.contains(&PartitionId::SYSTEM) {
            let pause = tables.iter().find_map(|it| it.pause.as_ref());
            pause.inspect(|it| tracing::warn!(why = it.message, "expiry is paused"));
        }
        let Some(now) = earliest_time(&engine, client, &partitions, &tables).await else {
            continue;
        };
        (swept, due) = (work, began + PERIOD);
        let is_swept = |(table, partition): &(Oid, PartitionId)| {
            partitions.contains(partition) && tables.iter().any(|it| it.table == *table)
        };
        sweeps.progress.borrow_mut().retain(|key, _| is_swept(key));
        sweeps.held.borrow_mut().retain(|key, _| is_swept(key));
        let published = tables.iter().filter(|it| it.delivered.is_some()).count();
        let room = client.memory_room() / HELD_OF_ROOM / (published * partitions.len()).max(1);
        let turn_ends = (tables.len() > 1).then_some(began + LONGEST_ROUND);
        tables.iter_mut().for_each(|it| it.turn_ends = turn_ends);
        // Rows of different tables differ in cost, so mixing them evens out the load.
        let all = partitions.iter().flat_map(|&it| tables.iter().map(move |table| (table, it)));
        let mut all = Vec::from_iter(all);
        all.sort_by_cached_key(|&(it, partition)| {
            let last = || sweeps.progress.borrow().get(&(it.table, partition))?.began;
            put_off.contains(&it.table).then(last)
        });
        let all = all.into_iter().filter(|it| !it.0.must_give_way());
        let (all, pace) = (&RefCell::new(all.peekable()), &Pace::new(began, expected));
        let lanes = (0..MOST_LANES).map(async |lane| {
            while all.borrow_mut().peek().is_some() {
                let next = all.borrow_mut().next_if(|_| lane < pace.lanes(Instant::now()));
                match next {
                    Some(work) => Sweep::new(client, sweeps, work, pace, now, room).run().await,
                    None => client.sleep(LANE_POLL).await,
                }
            }
        });
        join_all(lanes).await;
        expected = pace.found();
        put_off = tables.iter().filter(|it| it.is_put_off.get()).map(|it| it.table).collect();
        if paused_tables == 0
            && put_off.is_empty()
            && !sweeps.held.borrow().values().any(|it| it.is_late)
        {
            sweeps.caught_up_at.set((!tables.is_empty()).then_some(began));
        }
    }
}

/// The time by the slowest clock of the neighbours and backups, so that a fast one deletes nothing
/// early. `None` unless the backups have answered, since they are sure to be on other machines.
async fn earliest_time(
    engine: &SqlEngine,
    client: &Client,
    partitions: &[PartitionId],
    tables: &[Expiring],
) -> Option<i64> {
    let own = Context::default().clock();
    if tables.is_empty() || partitions.is_empty() {
        return Some(own);
    }
    let backups = BTreeSet::from_iter(partitions.iter().filter_map(|&it| client.backup_of(it)));
    let asked = &neighbourhood(client) | &backups;
    let clocks = engine.sessions()?.clocks(asked.clone()).await;
    let has_answered = |backup| clocks.iter().any(|&(node, _)| node == backup);
    // A node that was not asked may be this slow, and stamp rows without being corrected.
    let margin = if asked.len() < client.nodes().len() { TOLERATED_MICROS } else { 0 };
    backups
        .into_iter()
        .all(has_answered)
        .then(|| clocks.iter().map(|&(_, time)| time).fold(own, i64::min) - margin)
}

async fn find_delivered(
    engine: &SqlEngine,
    client: &Client,
    tables: &mut [Expiring],
) -> Result<()> {
    let Some(sessions) = engine.sessions().filter(|_| !tables.is_empty()) else { return Ok(()) };
    let catalog = client.fresh_catalog().await.map_err(|_| error!(QUERY_CANCELED, "no catalog"))?;
    let permissions = Slots::new(&sessions, None).permissions().await?;
    for expiring in tables {
        let database = guard(|| engine.database(&catalog, expiring.settings.database))??;
        let (schema, table) = (&database.schema, database.schema.table(expiring.table)?);
        let reached = schema.cascades_from(table);
        expiring.pause = reached.iter().find_map(|it| permissions.why_paused(client, schema, it));
        let readers = permissions.slots.iter();
        let readers = readers.filter(|slot| reached.iter().any(|it| slot.may_deliver(schema, it)));
        if let Some(slot) = readers.min_by_key(|it| it.position) {
            expiring.delivered = Some(slot.position.unwrap_or_default());
            expiring.slowest = slot.name.clone();
        }
        let is_reached = |id| reached.iter().any(|it| it.id == id);
        let has_triggers = schema.triggers.values().any(|it| is_reached(it.relation));
        // A trigger or a default may delete from any table.
        if !permissions.pauses.is_empty() {
            Rc::make_mut(&mut expiring.settings)
                .note_paused(permissions.paused_unpublished(schema));
        }
        let may_come_back = has_triggers
            || reached.iter().any(|it| schema.cascade_targets(it).any(|id| id == table.id));
        if expiring.delivered.is_some() && !may_come_back {
            Rc::make_mut(&mut expiring.settings).mark_as_sweep(Some(table.id));
        }
    }
    Ok(())
}

fn too_slow() -> SqlError {
    error!(QUERY_CANCELED, "a transaction could not finish in time")
}

fn expiring_tables(engine: &SqlEngine, client: &Client) -> Result<Vec<Expiring>> {
    let (catalog, mut tables) = (client.catalog(), Vec::new());
    for (&id, _) in engine.overview(&catalog)?.iter().filter(|it| it.1.has_expiry) {
        let schema = &engine.database(&catalog, id)?.schema;
        for table in schema.tables.values() {
            if let Some(expiry) = &table.expiry
                && let Some((name, owner)) = schema.access.role(schema.owner_of(table.id))
            {
                let mut settings = Settings::new(Identity::new(name, owner));
                settings.enter(id);
                apply_stored_settings(&mut settings, schema, owner);
                settings.mark_as_sweep(None);
                settings.set_at_login("lock_timeout", LOCK_TIMEOUT)?;
                tables.push(Expiring {
                    table: table.id,
                    space: table.space,
                    expiry: expiry.id,
                    settings: settings.into(),
                    is_published: schema
                        .cascades_from(table)
                        .iter()
                        .any(|it| schema.is_published(it)),
                    delivered: None,
                    slowest: String::new(),
                    pause: None,
                    spent: Cell::default(),
                    turn_ends: None,
                    is_put_off: Cell::default(),
                });
            }
        }
    }
    Ok(tables)
}

/// Triggers should find the same names, time zone, dates and custom parameters as in the owner's sessions.
/// A database's owner that lacks that role's rights chooses only the zone.
fn apply_stored_settings(settings: &mut Settings, schema: &Schema, owner: &Role) {
    let is_trusted = schema.access.has_rights_of(schema.owner_of(schema.database), owner.id);
    let shared = schema.access.database_settings.get(&schema.database).into_iter().flatten();
    let shared = shared.filter(|(name, _)| is_trusted || name.eq_ignore_ascii_case("timezone"));
    for (name, value) in shared.chain(&owner.settings) {
        let value = match &*name.to_ascii_lowercase() {
            // A trigger that only sweeps fire may have been written for the default. The path counts
            // as a caller's, so that a lesser role gains nothing by what it makes in those namespaces.
            "search_path" => format!("{value}, \"{CALLER}{}\", {DEFAULT_SEARCH_PATH}", owner.id.0),
            "timezone" | "datestyle" => value.clone(),
            name if name.contains('.') && name != RESTORING => value.clone(),
            _ => continue,
        };
        // As at a login, one that has gone stale is left out.
        _ = settings.set_at_login(name, &value);
    }
}

impl<'a> Sweep<'a> {
    fn new(
        client: &'a Client,
        sweeps: &'a Sweeps,
        (expiring, partition): (&'a Expiring, PartitionId),
        pace: &'a Pace,
        now: i64,
        room: usize,
    ) -> Sweep<'a> {
        let key = (expiring.table, partition);
        let last = sweeps.progress.borrow().get(&key).cloned().unwrap_or_default();
        let (rows, bytes) = client.size_of(partition, expiring.space);
        let rows_ever = rows as u64 + last.deleted;
        Sweep {
            client,
            sweeps,
            expiring,
            partition,
            pace,
            baseline: (last.rows_ever.unwrap_or(rows_ever), last.deleted),
            is_dense: false,
            now,
            progress: Progress {
                failed: 0,
                error: None,
                may_quote_rows: false,
                rows_ever: Some(rows_ever),
                began: Some(Instant::now()),
                ..last
            },
            held: sweeps.held.borrow_mut().remove(&key).unwrap_or_default(),
            most_held_bytes: room.max(bytes / HELD_OF_TABLE),
            undeleted: 0,
            written: Written::default(),
            took: Duration::ZERO,
        }
    }

    async fn run(mut self) {
        if self.go_through().await.is_some() {
            self.progress.swept_at = Some(self.now);
        }
        let key = (self.expiring.table, self.partition);
        self.sweeps.progress.borrow_mut().insert(key, self.progress);
        if !self.held.batches.is_empty() {
            self.sweeps.held.borrow_mut().insert(key, self.held);
        }
    }

    /// `None` if it gives up before the end.
    async fn go_through(&mut self) -> Option<()> {
        if self.expiring.pause.is_some() {
            (self.progress.error, self.held) = (self.expiring.pause.clone(), Held::default());
            return None;
        }
        let delivered = self.expiring.delivered;
        if delivered.is_some_and(|it| it < self.held.until) {
            let slot = &self.expiring.slowest;
            self.progress.error =
                Some(error!(OBJECT_IN_USE, "expiry is waiting for replication slot \"{slot}\""));
            self.held.is_late = true;
            return None;
        }
        for batch in std::mem::take(&mut self.held).batches {
            self.delete(&job::decode::<Vec<_>>(&batch).ok()?).await?;
        }
        let (mut next, mut held, mut held_bytes) =
            (Some(std::mem::take(&mut self.progress.from)), 0, 0);
        while let Some(from) = next {
            if held >= MOST_HELD || held_bytes > self.most_held_bytes {
                self.progress.from = from;
                return None;
            }
            let found = self.submit::<Found>(Work::Find(from)).await?;
            let found = found.map_err(|error| self.fail(0, error)).ok()?;
            self.is_dense = self.is_full(&found.expired);
            self.pace.note_found(found.expired.len());
            found.failed.into_iter().for_each(|(rows, error)| self.fail(rows, error));
            if delivered.is_none() {
                self.delete(&found.expired).await?;
            } else if !found.expired.is_empty() {
                held += found.expired.len();
                let batch = job::encode(&found.expired);
                held_bytes += batch.len();
                self.held.batches.push(batch[..].into());
                self.held.until = self.held.until.max(found.written_before);
            }
            next = found.next;
        }
        Some(())
    }

    /// A batch of wide rows has fewer, and their size is known only on average.
    fn is_full(&self, batch: &[Candidate]) -> bool {
        let (rows, bytes) = self.client.size_of(self.partition, self.expiring.space);
        batch.len() == DELETED_ROWS || batch.len() * (bytes / rows.max(1)) >= DELETED_BYTES / 2
    }

    /// A batch that fails is halved until the rows at fault are alone.
    async fn delete(&mut self, batch: &[Candidate]) -> Option<()> {
        self.is_dense = self.is_full(batch);
        self.pace.note_done(batch.len());
        let mut batches = vec![batch];
        while let Some(rows) = batches.pop().filter(|rows| !rows.is_empty()) {
            // So long a silence may also be that of the partition, and others wait for the round.
            let is_stuck = self.took >= LONGEST_TRANSACTION && self.pace.age() > LONGEST_ROUND;
            if self.undeleted == MOST_FAILURES || self.expiring.must_give_way() || is_stuck {
                self.progress.from = rows[0].key.clone();
                return None;
            }
            let most = self.progress.batch_rows.unwrap_or(DELETED_ROWS);
            let (rows, later) = rows.split_at(most.min(rows.len()));
            batches.extend(Some(later).filter(|it| !it.is_empty()));
            let deleted = self.try_to_delete(rows.to_vec()).await;
            self.expiring.spent.update(|it| it + self.took);
            match deleted? {
                Ok(count) => {
                    if rows.len() == most && self.took < LONGEST_TRANSACTION / BATCH_STEP {
                        self.progress.batch_rows = Some(2 * most).filter(|&it| it < DELETED_ROWS);
                    }
                    self.progress.deleted += count;
                    self.sweeps
                        .totals
                        .update(|it| ExpiryMetrics { deleted: it.deleted + count, ..it });
                    self.wait_for_trim().await;
                }
                Err(error) if error == paused_during_sweep() => {
                    self.fail(0, error);
                    return None;
                }
                Err(error) if rows.len() == 1 => {
                    self.fail(1, error);
                    self.undeleted += 1;
                }
                Err(error) if error == too_slow() => {
                    self.progress.batch_rows = Some(rows.len().div_ceil(BATCH_STEP as usize));
                    self.fail(0, error);
                    batches.push(rows);
                }
                Err(_) => batches.extend([&rows[rows.len() / 2..], &rows[..rows.len() / 2]]),
            }
        }
        Some(())
    }

    /// A published delete takes memory until its event is trimmed. The wait has a limit, since other
    /// writers can keep the outboxes full.
    async fn wait_for_trim(&self) {
        for _ in 0..MOST_TRIM_POLLS {
            if !self.expiring.is_published || self.client.has_room_for_events(self.partition) {
                break;
            }
            self.client.rest(TRIM_POLL).await;
        }
    }

    async fn try_to_delete(&mut self, mut rows: Vec<Candidate>) -> Option<Result<u64>> {
        let Some(position) = self.expiring.delivered else {
            return self.submit(Work::Delete { rows, must_be_unchanged: false }).await;
        };
        rows.retain(|it| !self.written.may_have(&it.key));
        let after = self.written.through.max(timestamp_before(position));
        let answer = self.submit(Work::DeleteHeld { rows, after }).await?;
        Some(answer.map(|(count, written)| {
            self.written.extend(written);
            count
        }))
    }

    /// Whether it has yet to delete a few rows for each that was added since its last sweep began.
    fn is_behind(&self) -> bool {
        let (rows, _) = self.client.size_of(self.partition, self.expiring.space);
        let added = (rows as u64 + self.progress.deleted).saturating_sub(self.baseline.0);
        self.is_dense && self.progress.deleted - self.baseline.1 < 4 * added
    }

    fn fail(&mut self, rows: u64, error: SqlError) {
        self.progress.may_quote_rows = error != too_slow();
        (self.progress.failed, self.progress.error) = (self.progress.failed + rows, Some(error));
        self.sweeps.totals.update(|it| ExpiryMetrics { failed: it.failed + rows, ..it });
    }

    /// Runs one transaction, and rests. `None` if it failed for a reason that is not in its rows.
    async fn submit<T: DeserializeOwned>(&mut self, work: Work) -> Option<Result<T>> {
        let mut context = Context::new(0, rand::random());
        let own = Context::default().clock();
        context.statement_start = self.sweeps.time.ahead_of(own).unwrap_or(own);
        context.now = self.now;
        let settings = self.expiring.settings.clone();
        settings.configure(&mut context);
        let session = Session { context, settings, ..Session::default() };
        let script = Script::expiry(session, ExpiryStep { table: self.expiring.table, work });
        let (sent, request) = (Instant::now(), self.client.submit(self.partition, script.encode()));
        let ended = select(request, Box::pin(self.client.rest(LONGEST_TRANSACTION))).await;
        self.took = sent.elapsed();
        let reply = match ended {
            Either::Left((Ok(reply) | Err(Failure::Error(reply)), _)) => reply,
            Either::Left(_) => {
                self.fail(0, too_slow());
                return None;
            }
            Either::Right(_) => return Some(Err(too_slow())),
        };
        let mut reply = Reply::decode(&reply);
        if let Some(events) = reply.audited.take().filter(|it| !it.is_empty()) {
            let mut trail = AuditTrail::new(Some(script.session.context.statement_start));
            (trail.events, trail.error) = (events, reply.error.as_ref().map(|it| it.code));
            let ending = if trail.error.is_none() { Ending::Committed } else { Ending::RolledBack };
            trail.end(ending, &self.expiring.settings, 0);
        }
        let rest = match self.client.is_backlogged() && !self.is_behind() {
            true => Pace::longest_rest(sent.elapsed()),
            false => self.pace.rest(sent, Instant::now(), self.is_behind()),
        };
        self.client.set_extra_slices(self.pace.extra_slices(Instant::now()));
        // A transaction that was held up by a failover says nothing about the load.
        let rest = rest.min(IDLE_POLL);
        match self.is_behind() {
            // Its next transaction takes turns with the long jobs anyway.
            true => self.client.sleep(rest).await,
            false => self.client.rest(rest).await,
        }
        Some(ExpiryStep::answer_in(&reply))
    }
}
