//! The simulator's [`Engine`]: runs programs on a real node's transactions, as SQL does in the server.

use std::future::poll_fn;
use std::ops::Range;
use std::rc::Rc;
use std::task::Poll;

use futures::FutureExt;
use futures::future::LocalBoxFuture;
use shardline_store::{Batch, Space};
use shardline_transaction::feed::{Event, Events, Position, Timestamp};
use shardline_transaction::{
    Abort, Catalog, Claim, Distribution, Drawer, Engine, FIRST_ENGINE_SPACE, Halt, Keys, Mode,
    PartitionId, SchemaLocks, SchemaPriority, Shows, Slack, Task, Term, Txn,
};

use super::Workload;
use super::feed::{Page, Published};
use super::footprint::Footprint;
use super::program::*;
use crate::rng::millis;

const ACCOUNTS: Space = FIRST_ENGINE_SPACE;
const RECEIPTS: Space = Space(FIRST_ENGINE_SPACE.0 + 1);
const LEDGERS: Space = Space(FIRST_ENGINE_SPACE.0 + 2);
/// Each truncation moves the lists to a new space above this one.
const FIRST_LISTS: Space = Space(FIRST_ENGINE_SPACE.0 + 3);
const SETTINGS: (Space, &[u8]) = (FIRST_ENGINE_SPACE, b"settings");
const DEFINITION: (Space, &[u8]) = (FIRST_ENGINE_SPACE, b"definition");
const DEFINER: u32 = 1;
const SEQUENCE: u64 = 1;

pub struct Interpreter(pub Rc<Workload>);

impl Engine for Interpreter {
    fn run(&self, txn: Txn, job: Vec<u8>) -> Task<Result<Vec<u8>, Halt>> {
        let Job { id, steps } = decode(&job);
        let workload = self.0.clone();
        let mut job = Box::pin(async move {
            // Often untrue, which the node must notice.
            let is_short = matches!(steps[..], [_] | [Step::UseDefinition, _])
                && !matches!(steps[..], [Step::Follow { .. }]);
            if txn.here().is_some() && (is_short || id.0.is_multiple_of(8)) {
                txn.expect_read_only();
            }
            // And so is this.
            if Footprint::of(&steps).only_reads() || txn.here().is_none() && id.0.is_multiple_of(3)
            {
                txn.note_reading();
            }
            let (report, at) = (Report::default(), txn.here().unwrap_or_default());
            let mut run =
                Run { txn, id, at, workload, report, tries: 0, drawer: Drawer::default() };
            let result = run.steps(&steps).await;
            if !matches!(result, Err(Stop::Abort(_))) {
                run.txn.give_back(SEQUENCE, &mut run.drawer).await;
            }
            match result {
                Ok(()) => Ok(encode(&run.report)),
                Err(Stop::Error) => Err(Halt::Error(encode(&run.report))),
                Err(Stop::Abort(abort)) => Err(Halt::Abort(abort)),
            }
        });
        let (workload, mut has_begun) = (self.0.clone(), false);
        // This abort leaves a block's branch alive, with whatever the job has left in it.
        Box::pin(async move {
            poll_fn(|cx| match std::mem::replace(&mut has_begun, true) && workload.drops_job() {
                true => Poll::Ready(Err(Abort::StaleCatalog.into())),
                false => job.as_mut().poll(cx),
            })
            .await
        })
    }

    fn distribution(&self, _: &Catalog, _: Space) -> Option<Distribution> {
        Some(Box::new(|key| key[0].into()))
    }

    fn counter(&self, row: &[u8], column: u16) -> Option<i128> {
        let Row(balance, changes) = decode(row);
        [balance, changes].get(usize::from(column)).map(|&value| value.into())
    }

    fn add_to_counter(&self, row: &[u8], column: u16, delta: i128) -> Vec<u8> {
        let mut row: Row = decode(row);
        *if column == 0 { &mut row.0 } else { &mut row.1 } += delta as i64;
        encode(&row)
    }
}

pub fn settings(catalog: &Catalog) -> Row {
    catalog.rows.get(SETTINGS.0, SETTINGS.1).map(decode).unwrap_or_default()
}

fn definition(catalog: &Catalog) -> Option<Row> {
    catalog.rows.get(DEFINITION.0, DEFINITION.1).map(decode)
}

enum Stop {
    /// The report ends with the fact.
    Error,
    Abort(Abort),
}

impl From<Abort> for Stop {
    fn from(abort: Abort) -> Stop {
        Stop::Abort(abort)
    }
}

struct Run {
    txn: Txn,
    id: TxnId,
    /// The partition that the program has named for these steps.
    at: PartitionId,
    workload: Rc<Workload>,
    report: Report,
    /// How many `Step::Try` enclose the current step.
    tries: u32,
    drawer: Drawer,
}

impl Run {
    fn steps<'a>(&'a mut self, steps: &'a [Step]) -> LocalBoxFuture<'a, Result<(), Stop>> {
        async move {
            for step in steps {
                self.step(step).await?;
            }
            Ok(())
        }
        .boxed_local()
    }

    async fn step(&mut self, step: &Step) -> Result<(), Stop> {
        match step {
            &Step::Read(table, slot) => {
                let row = self.get(table, slot, Mode::Shared).await?;
                self.report.seen.push(Seen::Row(row));
            }
            &Step::Exists(table, slot) => {
                let row = self.get(table, slot, Mode::Exists).await?;
                self.report.seen.push(Seen::Exists(row.is_some()));
            }
            Step::Scan(table, slots) => drop(self.scan(*table, slots, Mode::Shared).await?),
            &Step::Require { slot, exists } => {
                let mode = if self.id.0.is_multiple_of(2) { Mode::Shared } else { Mode::Exists };
                if self.get(Table::Lists, slot, mode).await?.is_some() != exists {
                    return Err(self.fail(Fact::Unmet));
                }
            }
            &Step::Write(slot, write) => self.write(slot, write).await?,
            Step::Purge(slots) => {
                for (slot, row) in self.scan(Table::Lists, slots, Mode::Exclusive).await? {
                    self.publish_write(Table::Lists, slot, Some(row), None);
                    self.txn.delete(self.space(Table::Lists), &self.key(&[slot]));
                }
            }
            &Step::Claim(slot, delta) => self.claim(slot, delta).await?,
            &Step::Band(slot) => self.band(slot).await?,
            &Step::Pin(slot) => self.pin(slot).await?,
            Step::ReadCatalog => {
                let catalog =
                    self.txn.lock_reference_rows(SETTINGS.0, &[SETTINGS.1], Mode::Shared).await?;
                self.report.seen.push(Seen::Catalog(settings(&catalog)));
            }
            Step::ReadSchema => {
                self.report.seen.push(Seen::Catalog(Row(0, settings(&self.txn.catalog()).1)));
            }
            Step::UseDefinition => {
                self.txn.rely_on(&[DEFINER]);
                self.report.seen.push(Seen::Row(definition(&self.txn.catalog())));
            }
            &Step::CheckDefinition(used) => {
                self.txn.rely_on(&[DEFINER]);
                if definition(&self.txn.committed_catalog()) != used {
                    return Err(Abort::Canceled.into());
                }
            }
            &Step::KeepDefinition { wants_catalog_held } => {
                self.txn.rely_until_commit([DEFINER].into_iter());
                if wants_catalog_held {
                    self.txn.want_catalog_held();
                }
            }
            Step::ExpectReadOnly => self.txn.expect_read_only(),
            Step::Pipeline => self.txn.set_shows(Shows::Acknowledgement),
            Step::ShowOwnReads => self.txn.set_shows(Shows::OwnReads),
            Step::WriteReference => {
                let (space, key) = SETTINGS;
                let catalog = self.txn.lock_reference_rows(space, &[key], Mode::Exclusive).await?;
                let (old, mut changes) = (settings(&catalog), Batch::new());
                self.report.seen.push(Seen::Catalog(old));
                changes.put(space, key, &encode(&old.altered(self.id, false)));
                self.txn.change_reference_rows(changes)?;
            }
            Step::Try { steps, undo } => self.attempt(steps, *undo).await?,
            Step::Raise => return Err(self.fail(Fact::Raised)),
            Step::Pause => self.txn.pause().await?,
            &Step::Sleep(span) => self.txn.sleep(span).await?,
            Step::Visit(visits) => self.visit(visits).await?,
            Step::Defer(partition, steps) => self.defer(*partition, steps).await?,
            &Step::Sweep { from, to } => {
                self.visit(&[(from.0, vec![Step::Write(from.1, Write::Withdraw)])]).await?;
                let amount = Report::withdrawn(&self.report.seen);
                self.visit(&[(to.0, vec![Step::Claim(to.1, amount)])]).await?;
            }
            &Step::Journal { list, partitions, is_index } => {
                self.visit(&[(list.0, vec![Step::Write(list.1, Write::Append)])]).await?;
                let old = Report::last_row(&self.report.seen);
                self.steps(&Step::entries(self.id, old, partitions, is_index)).await?;
            }
            &Step::Unlist(slot) => {
                let (space, key) = (self.space(Table::Lists), self.key(&[slot]));
                let row = self.txn.lock_row(space, &key, Mode::Exclusive).await?;
                if self.workload.repertoire.feed {
                    let old = self.txn.read_row(&row, |it| it.map(<[u8]>::to_vec))?;
                    self.publish_write(Table::Lists, slot, old.map(|it| decode(&it)), None);
                }
                self.txn.delete_row(&row);
            }
            &Step::Compare(slot, [first, second]) => {
                self.visit(&[(first, vec![Step::Read(Table::Accounts, slot)])]).await?;
                let Some(&Seen::Row(row)) = self.report.seen.last() else { unreachable!() };
                self.visit(&[(second, vec![Step::LoopUnless(slot, row)])]).await?;
            }
            &Step::LoopUnless(slot, row) => {
                while self.get(Table::Accounts, slot, Mode::Shared).await? != row {
                    self.txn.sleep(millis(1)).await?;
                }
            }
            Step::Freeze => self.txn.require_snapshot()?,
            Step::Timestamp => self.report.timestamp = self.txn.snapshot_timestamp().await?,
            &Step::Follow { after, most_bytes } => self.follow(after, most_bytes).await?,
            &Step::Alter { truncate } => {
                let dropped = truncate.then(|| self.space(Table::Lists));
                self.alter(truncate, dropped.as_slice()).await?;
            }
            &Step::Reserve(count) => self.draw(count).await?,
            &Step::Post { ledger, defers, drawn_before } => {
                self.draw(drawn_before).await?;
                match defers {
                    true => self.defer(ledger, &[Step::LockLedger]).await?,
                    false => self.visit(&[(ledger, vec![Step::LockLedger])]).await?,
                }
                self.draw(1).await?;
                let number = *self.report.drawn.last().expect("it has just drawn");
                self.visit(&[(ledger, vec![Step::Enter(number)])]).await?;
            }
            &Step::DrawInTurn { ledger } => {
                self.txn.expect_additions();
                self.draw(1).await?;
                let number = *self.report.drawn.last().expect("it has just drawn");
                if let Some(ledger) = ledger {
                    self.visit(&[(ledger, vec![Step::Enter(number)])]).await?;
                }
            }
            Step::LockLedger => drop(self.lock_ledger().await?),
            &Step::Enter(number) => {
                let last = self.lock_ledger().await?;
                self.report.posted.extend(last.map(|last| (last, number)));
                self.txn.put(LEDGERS, &self.key(&[0]), &encode(&number));
            }
            &Step::Sign(partition) => {
                self.defer(partition, &[Step::FileReceipt(self.report.seen.clone())]).await?;
            }
            Step::FileReceipt(seen) => self.file_receipt(seen).await?,
            Step::CollectReceipts => {
                let (from, to) = self.bounds(&(0..Slot::MAX));
                let cursor = self.txn.scan(RECEIPTS, &from, to.as_deref(), Mode::Shared).await?;
                let receipts = cursor.collect(usize::MAX).await?;
                let receipts =
                    receipts.iter().map(|(id, row)| (decode(&id[from.len()..]), decode(row)));
                self.report.receipts.extend(receipts);
            }
            &Step::Publish(event, count) => (0..count).for_each(|_| self.publish(event)),
            &Step::CommitWithin(span, partition) => {
                let deadline = Published::Deadline(self.txn.commit_within(span).await?);
                self.visit(&[(partition, vec![Step::Publish(deadline, 1)])]).await?;
            }
            Step::DropTables => self.alter(true, &self.spaces()).await?,
        }
        Ok(())
    }

    /// It expects more rows than there are, as a query under a `LIMIT` does.
    async fn draw(&mut self, count: u64) -> Result<(), Abort> {
        for rows_left in (3..count + 3).rev() {
            let number = match self.txn.recall(SEQUENCE) {
                Some(number) => number as u64,
                None => self.txn.draw(SEQUENCE, &mut self.drawer, rows_left).await?,
            };
            self.txn.remember(SEQUENCE, number as i64);
            self.report.drawn.push(number);
        }
        Ok(())
    }

    async fn lock_ledger(&self) -> Result<Option<u64>, Abort> {
        let row = self.txn.get(LEDGERS, &self.key(&[0]), Mode::Exclusive).await?;
        Ok(row.map(|row| decode(&row)))
    }

    fn space(&self, table: Table) -> Space {
        match table {
            Table::Accounts => ACCOUNTS,
            Table::Lists => Space(FIRST_LISTS.0 + settings(&self.txn.catalog()).1 as u32),
        }
    }

    fn splits(&self) -> bool {
        self.workload.repertoire.founded_with.is_some()
    }

    /// Where partitions split, several of the program's share one, and keys begin with their hash.
    fn key(&self, own: &[u8]) -> Vec<u8> {
        self.splits().then_some(self.at.0 as u8).into_iter().chain(own.iter().copied()).collect()
    }

    fn bounds(&self, slots: &Range<Slot>) -> (Vec<u8>, Option<Vec<u8>>) {
        let from = self.key((slots.start > 0).then_some(slots.start).as_slice());
        let end = self.splits().then(|| vec![self.at.0 as u8 + 1]);
        (from, (slots.end < Slot::MAX).then(|| self.key(&[slots.end])).or(end))
    }

    fn spaces(&self) -> [Space; 4] {
        [ACCOUNTS, RECEIPTS, LEDGERS, self.space(Table::Lists)]
    }

    fn fail(&mut self, fact: Fact) -> Stop {
        self.report.seen.push(Seen::Error(fact));
        Stop::Error
    }

    async fn get(&self, table: Table, slot: Slot, mode: Mode) -> Result<Option<Row>, Abort> {
        Ok(self.txn.get(self.space(table), &self.key(&[slot]), mode).await?.map(|row| decode(&row)))
    }

    async fn scan(
        &mut self,
        table: Table,
        slots: &Range<Slot>,
        mode: Mode,
    ) -> Result<Vec<(Slot, Row)>, Abort> {
        let (from, to) = self.bounds(slots);
        let cursor = self.txn.scan(self.space(table), &from, to.as_deref(), mode).await?;
        let rows = cursor.collect(usize::MAX).await?;
        let rows: Vec<_> =
            rows.iter().map(|(key, row)| (key[key.len() - 1], decode(row))).collect();
        self.report.seen.push(Seen::Rows(rows.clone()));
        Ok(rows)
    }

    async fn write(&mut self, slot: Slot, write: Write) -> Result<(), Stop> {
        // As `FOR UPDATE` does, some take the stronger lock whether they need it or not.
        let is_strong = matches!(write, Write::Insert | Write::Delete | Write::Close)
            || self.id.0.is_multiple_of(5);
        let mode = if is_strong { Mode::Exclusive } else { Mode::Update };
        let mut old = self.get(write.table(), slot, mode).await?;
        if old.is_none() && !is_strong {
            old = self.get(write.table(), slot, Mode::Exclusive).await?;
        }
        let space = self.space(write.table());
        let new = write.apply(self.id, old, &mut self.report.seen).map_err(|it| self.fail(it))?;
        match new {
            Some(row) => self.txn.put(space, &self.key(&[slot]), &encode(&row)),
            None => self.txn.delete(space, &self.key(&[slot])),
        }
        self.publish_write(write.table(), slot, old, new);
        Ok(())
    }

    async fn claim(&mut self, slot: Slot, delta: i64) -> Result<(), Stop> {
        let claims = [
            Claim { column: 0, delta: delta.into(), min: 0, max: MAX_BALANCE.into() },
            Claim { column: 1, delta: 1, min: 0, max: i64::MAX.into() },
        ];
        let exists = self.get(Table::Accounts, slot, Mode::Escrow).await?.is_some();
        if exists && self.txn.claim(ACCOUNTS, &self.key(&[slot]), &claims) {
            if self.workload.repertoire.feed {
                self.txn.publish_addition(
                    ACCOUNTS,
                    &self.key(&[slot]),
                    &claims,
                    &encode(&(self.at, slot)),
                );
            }
            return Ok(());
        }
        self.write(slot, Write::Add(delta)).await
    }

    async fn pin(&mut self, slot: Slot) -> Result<(), Abort> {
        let [weak, strong] = match slot % 2 {
            0 => [Mode::KeyShare, Mode::Shared],
            _ => [Mode::Escrow, Mode::Update],
        };
        let mut row = self.get(Table::Accounts, slot, weak).await?;
        let pin = |Row(balance, _)| {
            let claim = Claim { column: 0, delta: 0, min: balance.into(), max: balance.into() };
            self.txn.claim(ACCOUNTS, &self.key(&[slot]), &[claim])
        };
        if !row.is_some_and(pin) {
            row = self.get(Table::Accounts, slot, strong).await?;
        }
        self.report.seen.push(Seen::Balance(row.unwrap_or(Row::NEW_ACCOUNT).0));
        Ok(())
    }

    async fn band(&mut self, slot: Slot) -> Result<(), Abort> {
        let mut row = self.get(Table::Accounts, slot, Mode::KeyShare).await?;
        let confine = |Row(balance, changes)| {
            let term =
                |column, value: i64| Term { column, value: value.into(), weight: 1, is_busy: true };
            let within = (balance + changes) % BAND_WIDTH;
            let [fall, rise] = [within, BAND_WIDTH - 1 - within].map(|room| Some(room.into()));
            let claims =
                Vec::from_iter(Slack { fall, rise }.divide(&[term(0, balance), term(1, changes)]));
            self.txn.claim(ACCOUNTS, &self.key(&[slot]), &claims)
        };
        if !row.is_some_and(confine) {
            row = self.get(Table::Accounts, slot, Mode::Shared).await?;
        }
        self.report.seen.push(Seen::Balance(row.unwrap_or(Row::NEW_ACCOUNT).band()));
        Ok(())
    }

    async fn attempt(&mut self, steps: &[Step], undo: bool) -> Result<(), Stop> {
        let savepoint = self.txn.savepoint();
        self.tries += 1;
        let result = self.steps(steps).await;
        self.tries -= 1;
        match result {
            Err(Stop::Abort(abort)) => return Err(abort.into()),
            Ok(()) if !undo => {}
            Ok(()) | Err(Stop::Error) => self.txn.roll_back(&savepoint),
        }
        Ok(())
    }

    /// The job that runs steps in one of the program's partitions, and where to send it.
    fn job(&self, at: PartitionId, steps: &[Step]) -> (PartitionId, Vec<u8>) {
        let steps = match self.splits() {
            true => vec![Step::Visit(vec![(at, steps.to_vec())])],
            false => steps.to_vec(),
        };
        (self.txn.partition_map().partition_of(at.0.into()), encode(&Job { id: self.id, steps }))
    }

    async fn visit(&mut self, visits: &[(PartitionId, Vec<Step>)]) -> Result<(), Stop> {
        let send = |(at, steps): &(PartitionId, Vec<Step>)| {
            let (partition, job) = self.job(*at, steps);
            (Some(partition) != self.txn.here()).then(|| {
                // Calling it the last is only a guess, which must do no harm when it is wrong.
                match job.len().is_multiple_of(4) {
                    true => self.txn.call_last(partition, job),
                    false => self.txn.call(partition, job),
                }
            })
        };
        let mut calls = visits.iter().map(send).collect::<Vec<_>>().into_iter();
        let mut result = Ok(());
        for (at, steps) in visits {
            self.at = *at;
            result = match calls.next().flatten() {
                Some(call) => self.absorb(call.await),
                None => self.steps(steps).await,
            };
            if result.is_err() {
                break;
            }
        }
        // Only a rollback needs every call to have ended; an error may leave them running.
        if matches!(result, Err(Stop::Error)) && (self.tries > 0 || self.txn.here().is_none()) {
            for call in calls.flatten() {
                if let Err(Halt::Abort(abort)) = call.await {
                    return Err(abort.into());
                }
            }
        }
        result
    }

    fn absorb(&mut self, reply: Result<Vec<u8>, Halt>) -> Result<(), Stop> {
        let (report, result) = match reply {
            Ok(report) => (report, Ok(())),
            Err(Halt::Error(report)) => (report, Err(Stop::Error)),
            Err(Halt::Abort(abort)) => return Err(abort.into()),
        };
        self.report.extend(decode(&report));
        result
    }

    async fn defer(&mut self, partition: PartitionId, steps: &[Step]) -> Result<(), Stop> {
        if self.txn.may_defer() && self.tries == 0 {
            let (hash, (partition, job)) = (partition.0.into(), self.job(partition, steps));
            // A receipt has that hash too, but naming it would keep nearly everything from the shares.
            let is_claim = matches!(steps, [Step::Claim(..), ..]);
            self.txn.defer_by(partition, if is_claim { Keys::Hash(hash) } else { Keys::Any }, job);
            return Ok(());
        }
        let seen = self.report.seen.len();
        self.visit(&[(partition, steps.to_vec())]).await?;
        self.report.seen.truncate(seen);
        Ok(())
    }

    async fn alter(&self, truncate: bool, dropped: &[Space]) -> Result<(), Abort> {
        let parts = vec![(SETTINGS.1.to_vec(), Mode::Exclusive)];
        let locks = SchemaLocks { parts, priority: SchemaPriority::Normal };
        let (latest, planned) = (self.txn.lock_schema(locks.clone()).await?, self.txn.catalog());
        if latest.rows.get(SETTINGS.0, SETTINGS.1) != planned.rows.get(SETTINGS.0, SETTINGS.1) {
            return Err(self.txn.plan_again(locks));
        }
        let altered = settings(&planned).altered(self.id, truncate);
        let mut changes = Batch::new();
        changes.put(SETTINGS.0, SETTINGS.1, &encode(&altered));
        if !truncate {
            changes.put(DEFINITION.0, DEFINITION.1, &encode(&Row(self.id.0.into(), 0)));
            match self.id.0 % 2 {
                0 => self.txn.redefine_schema()?,
                _ => self.txn.redefine([DEFINER])?,
            }
        }
        self.txn.change_schema(changes, dropped)
    }

    async fn file_receipt(&self, seen: &[Seen]) -> Result<(), Abort> {
        let key = self.key(&encode(&self.id));
        let earlier = self.txn.get(RECEIPTS, &key, Mode::Exclusive).await?;
        let times = earlier.map_or(0, |row| decode::<Receipt>(&row).times) + 1;
        let filed = self.workload.history.borrow_mut().moment(self.workload.agenda.now());
        let receipt = Receipt { times, filed, seen: seen.to_vec() };
        self.txn.put(RECEIPTS, &key, &encode(&receipt));
        self.publish(Published::Receipt(self.id));
        Ok(())
    }

    fn publish_write(&self, table: Table, slot: Slot, before: Option<Row>, after: Option<Row>) {
        self.publish(Published::Write { table, partition: self.at, slot, before, after });
    }

    fn publish(&self, event: Published) {
        if self.workload.repertoire.feed {
            self.txn.publish(&encode(&event));
        }
    }

    async fn follow(&mut self, after: Position, most_bytes: usize) -> Result<(), Abort> {
        let is_past = after == Position::after(after.timestamp);
        self.txn.trim_events(Timestamp(after.timestamp.0.saturating_sub(u64::from(!is_past))))?;
        let decoded = |Event { position, bytes, rows }: Event| match rows.map(|it| *it) {
            None => (position, decode(&bytes)),
            Some((before, after)) => {
                let [before, after] = [before, after].map(|row| Some(decode(&row)));
                let (table, (partition, slot)) = (Table::Accounts, decode(&bytes));
                (position, Published::Write { table, partition, slot, before, after })
            }
        };
        let page = |Events { events, through, partition_count }| Page {
            events: events.into_iter().map(decoded).collect(),
            through,
            partition_count,
        };
        let mut closed = None;
        // Big pages are read as slots read them, and the others without waiting.
        if most_bytes > 1000 {
            self.txn.await_closing(&[(self.at, after)]).await?;
            closed = self.txn.closed_outbox(self.at, after);
        }
        let found = match closed {
            Some(outbox) => outbox.events(after, most_bytes).map(Events::into_owned),
            None => self.txn.events(after, most_bytes)?,
        };
        self.report.page = found.map(page);
        Ok(())
    }
}
