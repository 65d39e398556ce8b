//! The clients of the [`editions`](crate::editions), the [`deliveries`], the [`families`], the
//! [`transfers`], the [`ledger`], the [`bystanders`], the [`migrations`], the [`models`](crate::models),
//! the [`passes`], the [`jobs`] and the [`sequences`].
//!
//! A reader keeps to one node and one subject. So when its node is cut off, a reader whose row lives
//! there is not stuck behind a request for some other row, and goes on asking. A writer moves to the
//! next node at any trouble, so that the subject keeps changing meanwhile.

mod send;

use std::ops::Range;
use std::sync::Mutex;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::thread::{scope, sleep};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};

use crate::backfill;
use crate::bystanders::{self, Hold};
use crate::client::Interruption;
use crate::deliveries::{self, Delivery};
use crate::doors;
use crate::editions::{Beside, CLERK, SCHEMA, Subject};
use crate::families::{self, DEEDS_A_FAMILY, Deed};
use crate::feed::{self, Subscriber};
use crate::history::{Act, Outcome, now};
use crate::jobs;
use crate::ledger::{self, MOST_PAYMENTS, Payment, Posting, Way};
use crate::migrations::{self, Rule};
use crate::models::{Game, crews, designs, holds, pages};
use crate::passes::{self, Stamp};
use crate::record::{CLOSING_PATIENCE, Recorder, TIMEOUT, distribute};
use crate::sequences::{self, Entry};
use crate::transfers::{self, JARS, Transfer};
use crate::wire::{Connection, Failure};

/// Long enough that some reads are sent to a paused node after it has been replaced.
const BETWEEN_READS_MS: Range<u64> = 0..1500;
const BETWEEN_DRAWS_MS: Range<u64> = 0..200;
const BETWEEN_COPIES_MS: Range<u64> = 0..400;
const BETWEEN_CANCELS_MS: Range<u64> = 0..40;
const BETWEEN_TRESPASSES_MS: Range<u64> = 0..300;
const BETWEEN_TRANSFERS_MS: Range<u64> = 0..40;
const TRANSFERRERS_A_NODE: usize = 6;
const BETWEEN_POSTINGS_MS: Range<u64> = 0..10;
const POSTERS_A_NODE: usize = 6;
const BETWEEN_INSPECTIONS_MS: Range<u64> = 0..40;
const BETWEEN_TURNS_MS: Range<u64> = 0..100;
const BETWEEN_RACES_MS: Range<u64> = 0..200;
const WITHIN_REPORTS_MS: Range<u64> = 0..500;
const BETWEEN_CHURNS_MS: Range<u64> = 0..20;
const BETWEEN_STAMPS_MS: Range<u64> = 0..100;
const BETWEEN_JOBS_MS: Range<u64> = 0..100;
const BETWEEN_BATCHES: Duration = Duration::from_secs(3);
/// The clients of a family or a model all send on the same beat, so that they race.
const BEAT_MICROS: u64 = 40_000;
/// An expired row must go within a minute.
const EXPIRY_PATIENCE: Duration = Duration::from_secs(60);
/// How far back a count of deliveries looks, and a visitor's memory of passwords.
const RECENT_DELIVERIES: i64 = 300;
const RECENT_PASSWORDS: i64 = 6;

const TURNSTILE: [&str; 2] = [
    "CREATE TABLE turnstile (id bigint PRIMARY KEY, turn bigint NOT NULL)",
    "INSERT INTO turnstile VALUES (0, 0)",
];

/// How far the work has come, so that clients can aim at the latest of it.
#[derive(Default)]
pub(crate) struct Progress {
    deliveries: AtomicI64,
    deeds: AtomicI64,
    password: AtomicI64,
    jobs: AtomicI64,
    passages: AtomicI64,
    transfers: AtomicI64,
    /// Transfers of unknown outcome, for any client to send again.
    doubtful: Mutex<Vec<Transfer>>,
    postings: AtomicI64,
    payments: AtomicI64,
    doubtful_postings: Mutex<Vec<Posting>>,
    pages: Game<pages::Step>,
    crews: Game<crews::Step>,
    holds: Game<holds::Step>,
    designs: Game<designs::Step>,
    subscriber: Subscriber,
}

impl Progress {
    /// One in twenty repeats a request so recent that it may be in the same queue.
    fn next_transfer(&self) -> Act {
        let transfer = self.doubtful.lock().unwrap().pop().unwrap_or_else(|| {
            Transfer::of(match fastrand::u32(..20) {
                0 => self.transfers.load(Relaxed) - fastrand::i64(1..30),
                _ => self.transfers.fetch_add(1, Relaxed),
            })
        });
        Act::Transfer { transfer, interruption: (fastrand::u32(..12) == 0).then(Interruption::any) }
    }

    /// One payment in forty repeats a request so recent that it may still be in flight.
    fn next_posting(&self) -> Act {
        let payment = || {
            Payment::of(match fastrand::u32(..40) {
                0 => self.payments.load(Relaxed) - fastrand::i64(1..30),
                _ => self.payments.fetch_add(1, Relaxed),
            })
        };
        let count = if fastrand::u32(..4) == 0 { fastrand::usize(2..=MOST_PAYMENTS) } else { 1 };
        let payments = match self.doubtful_postings.lock().unwrap().pop() {
            Some(doubtful) => doubtful.payments,
            None => std::array::from_fn(|i| (i < count).then(payment)),
        };
        let way = match fastrand::u32(..100) {
            0 => Way::Block,
            1..20 => Way::Message,
            _ => Way::Pipeline,
        };
        let interruption = (fastrand::u32(..25) == 0).then(Interruption::any);
        let id = self.postings.fetch_add(1, Relaxed) + 1;
        Act::Post(Posting { id, payments, way, interruption })
    }
}

/// What one client does again and again.
struct Task<'a> {
    is_clerk: bool,
    pause_ms: Range<u64>,
    act: Box<dyn Fn() -> Act + Send + 'a>,
}

impl<'a> Task<'a> {
    fn new(pause_ms: Range<u64>, act: impl Fn() -> Act + Send + 'a) -> Self {
        Task { is_clerk: false, pause_ms, act: Box::new(act) }
    }

    fn on_beat(beats: u64, act: impl Fn() -> Act + Send + 'a) -> Self {
        Task::new(0..1, move || {
            sleep(Duration::from_micros(beats * BEAT_MICROS - now() % (beats * BEAT_MICROS)));
            act()
        })
    }
}

fn between_editions_ms(subject: Subject) -> Range<u64> {
    match subject {
        Subject::Beacon(_) | Subject::Functions | Subject::Savepoints | Subject::Reports => 0..200,
        Subject::Bulk | Subject::Schema | Subject::Rights => 0..2000,
    }
}

impl Recorder {
    fn subjects(&self) -> impl Iterator<Item = Subject> {
        self.load.beside.iter().flat_map(|beside| beside.subjects())
    }

    fn sequences(&self) -> impl Iterator<Item = i64> {
        self.load.beside.iter().flat_map(|beside| beside.sequences())
    }

    fn has(&self, work: Beside) -> bool {
        self.load.beside.contains(&work)
    }

    fn has_holders(&self) -> bool {
        self.has(Beside::Bystanders) || self.has(Beside::Readers)
    }

    fn delivers(&self) -> bool {
        self.has(Beside::Copy) || self.has(Beside::Cancel)
    }

    pub(crate) fn set_up_beside(&self, connection: &mut Connection) -> Result<()> {
        let shared = SCHEMA.iter().filter(|_| !self.load.beside.is_empty());
        let sequences = self.sequences().map(|number| format!("CREATE SEQUENCE tickets_{number}"));
        let shared =
            shared.chain(families::SCHEMA.iter().filter(|_| self.has(Beside::Constraints)));
        let deliveries = deliveries::schema().into_iter().filter(|_| self.delivers());
        let jars = transfers::schema().into_iter().filter(|_| self.has(Beside::Transfers));
        let ledger = ledger::schema().into_iter().filter(|_| self.has(Beside::Ledger));
        let shared = shared
            .chain(bystanders::SCHEMA.iter().filter(|_| self.has_holders()))
            .chain(migrations::SCHEMA.iter().filter(|_| self.has(Beside::Migrations)))
            .chain(pages::SCHEMA.iter().filter(|_| self.has(Beside::Pages)))
            .chain(holds::SCHEMA.iter().filter(|_| self.has(Beside::Constraints)))
            .chain(crews::SCHEMA.iter().filter(|_| self.has(Beside::Triggers)))
            .chain(passes::SCHEMA.iter().filter(|_| self.has(Beside::Expiry)))
            .chain(backfill::SCHEMA.iter().filter(|_| self.has(Beside::Backfill)))
            .chain(sequences::SCHEMA.iter().filter(|_| self.has(Beside::Sequences)))
            .chain(doors::SCHEMA.iter().filter(|_| self.has(Beside::Doors)))
            .chain(jobs::SCHEMA.iter().filter(|_| self.has(Beside::Jobs)))
            .chain(feed::BATCHES.iter().filter(|_| self.has(Beside::Batches)))
            .chain(TURNSTILE.iter().filter(|_| self.has(Beside::AdvisoryLocks)));
        let set_up = self
            .subjects()
            .flat_map(Subject::set_up)
            .chain(sequences)
            .chain(deliveries)
            .chain(jars)
            .chain(ledger);
        for sql in shared.map(|sql| sql.to_string()).chain(set_up) {
            connection.query(&sql).with_context(|| format!("the set-up failed at: {sql}"))?;
        }
        if self.has(Beside::Pages) {
            distribute(connection, pages::BUCKETS)?;
        }
        let editions = self.subjects().map(|subject| Act::Publish { subject, edition: 0 });
        let stamp = self.has(Beside::Expiry).then_some(Act::Stamp(Stamp::FIRST));
        if self.has(Beside::Feed) {
            self.progress.subscriber.set_up(connection, &self.nodes[0], self.load.ticketless)?;
            if self.has(Beside::Expiry) {
                connection.query(passes::RESUME)?;
            }
        }
        for act in editions.chain(stamp).chain(self.has(Beside::Feed).then_some(Act::Milestone(0)))
        {
            let outcome = self.send(connection, 0, act)?;
            ensure!(outcome == Outcome::Acknowledged, "{act:?}: {outcome:?}");
        }
        Ok(())
    }

    pub(crate) fn run_beside(&self) -> Result<()> {
        scope(|scope| {
            let mut clients = Vec::new();
            for (first_node, subject) in self.subjects().enumerate() {
                clients.push(scope.spawn(move || self.writer(subject, first_node)));
            }
            if self.has_holders() {
                let nth =
                    if self.has(Beside::Readers) { Hold::nth_with_readers } else { Hold::nth };
                clients.push(scope.spawn(move || self.roam(|number| Act::Hold(nth(number)))));
            }
            if self.has(Beside::Migrations) {
                let race = |number| Act::Race { number, rule: Rule::any() };
                clients.push(scope.spawn(move || self.roam(race)));
            }
            if self.has(Beside::Feed) {
                clients.push(scope.spawn(|| self.roam(|_| Act::Consume)));
            }
            if self.has(Beside::Backfill) {
                clients.push(scope.spawn(|| self.roam(Act::Backfill)));
            }
            if self.has(Beside::Batches) {
                let batch = |_| {
                    sleep(BETWEEN_BATCHES);
                    Act::Batch
                };
                clients.push(scope.spawn(move || self.roam(batch)));
            }
            for node in 0..self.nodes.len() {
                for task in self.tasks() {
                    clients.push(scope.spawn(move || self.repeat(node, task)));
                }
            }
            clients.into_iter().try_for_each(|client| client.join().expect("a client panicked"))
        })
    }

    /// One for each client of a node.
    fn tasks(&self) -> Vec<Task<'_>> {
        let Progress { deliveries, deeds, password, .. } = &self.progress;
        let mut tasks = Vec::new();
        for subject in self.subjects() {
            let questions = subject.questions().len();
            let read = move || Act::Read { subject, question: fastrand::usize(..questions) };
            tasks.push(Task::new(BETWEEN_READS_MS, read));
            if subject == Subject::Functions {
                // Only a read that overlaps the commit can mix two editions.
                tasks.push(Task::new(BETWEEN_INSPECTIONS_MS, read));
            }
            if subject == Subject::Rights {
                let pry = move || Act::Pry { question: fastrand::usize(..questions) };
                let log_in = || Act::LogIn {
                    edition: password.load(Relaxed) - fastrand::i64(0..RECENT_PASSWORDS),
                };
                tasks.push(Task { is_clerk: true, ..Task::new(BETWEEN_TRESPASSES_MS, pry) });
                tasks.push(Task::new(BETWEEN_TRESPASSES_MS, log_in));
            }
        }
        for sequence in self.sequences() {
            tasks.push(Task::new(BETWEEN_DRAWS_MS, move || Act::Draw { sequence }));
        }
        if self.has(Beside::Sequences) {
            tasks.push(Task::new(BETWEEN_DRAWS_MS, || Act::Enter(Entry::cold())));
            tasks.extend((0..2).map(|_| Task::on_beat(3, || Act::Enter(Entry::HOT))));
            tasks.extend((0..2).map(|_| Task::on_beat(2, || Act::Enter(Entry::by_addition()))));
        }
        if self.has(Beside::Copy) {
            let copy = || Act::Deliver(Delivery::copied(deliveries.fetch_add(1, Relaxed)));
            tasks.push(Task::new(BETWEEN_COPIES_MS, copy));
        }
        if self.has(Beside::Cancel) {
            let insert = || Act::Deliver(Delivery::interrupted(deliveries.fetch_add(1, Relaxed)));
            tasks.push(Task::new(BETWEEN_CANCELS_MS, insert));
        }
        if self.delivers() {
            let count = || {
                let last = deliveries.load(Relaxed);
                Act::Count { first: last - RECENT_DELIVERIES, last }
            };
            tasks.push(Task::new(BETWEEN_READS_MS, count));
        }
        if self.has(Beside::Constraints) {
            let deed = || Act::Deed {
                family: deeds.fetch_add(1, Relaxed) / DEEDS_A_FAMILY,
                deed: Deed::any(),
            };
            tasks.push(Task::on_beat(1, deed));
        }
        if self.has(Beside::Transfers) {
            let transferrer = |_| Task::new(BETWEEN_TRANSFERS_MS, || self.progress.next_transfer());
            tasks.extend((0..TRANSFERRERS_A_NODE).map(transferrer));
            let weigh = || Act::Weigh { jar: fastrand::bool().then(|| fastrand::i64(0..JARS)) };
            tasks.push(Task::new(BETWEEN_READS_MS, weigh));
        }
        if self.has(Beside::Ledger) {
            let Progress { postings, payments, .. } = &self.progress;
            let poster = |_| Task::new(BETWEEN_POSTINGS_MS, || self.progress.next_posting());
            tasks.extend((0..POSTERS_A_NODE).map(poster));
            let inspect = || Act::Inspect {
                account: ledger::hot_account(payments.load(Relaxed), fastrand::i64(..)),
                first: (postings.load(Relaxed) - fastrand::i64(0..30)).max(1),
            };
            tasks.push(Task::new(BETWEEN_INSPECTIONS_MS, inspect));
        }
        if self.has(Beside::Doors) {
            let pass = || Act::Pass(self.progress.passages.fetch_add(1, Relaxed) + 1);
            tasks.extend((0..3).map(|_| Task::new(BETWEEN_POSTINGS_MS, pass)));
            tasks.push(Task::new(BETWEEN_DRAWS_MS, || Act::LookAtDoor));
        }
        if self.has(Beside::AdvisoryLocks) {
            tasks.push(Task::new(BETWEEN_TURNS_MS, || Act::TakeTurn));
        }
        let Progress { pages, crews, designs, holds, .. } = &self.progress;
        if self.has(Beside::Constraints) {
            tasks.push(Task::on_beat(1, || Act::Funds(holds.next())));
        }
        if self.has(Beside::Pages) {
            tasks.push(Task::on_beat(1, || Act::Page(pages.next())));
        }
        if self.has(Beside::Triggers) {
            tasks.push(Task::on_beat(1, || Act::Crew(crews.next())));
        }
        if self.has(Beside::Designs) {
            tasks.push(Task::on_beat(3, || Act::Design(designs.next())));
        }
        if self.has(Beside::Expiry) {
            tasks.push(Task::new(BETWEEN_STAMPS_MS, || Act::Stamp(Stamp::any())));
        }
        if self.has(Beside::Backfill) {
            tasks.push(Task::new(BETWEEN_CHURNS_MS, || Act::Churn));
        }
        if self.has(Beside::Jobs) {
            use jobs::Step::{Claim, Enqueue, LockOwn, Monitor};
            let id = || self.progress.jobs.fetch_add(1, Relaxed);
            let claim = move || Act::Job(Claim { id: id(), in_block: fastrand::bool() });
            tasks.push(Task::new(BETWEEN_JOBS_MS, move || Act::Job(Enqueue(id()))));
            tasks.extend((0..2).map(|_| Task::on_beat(3, claim)));
            tasks.push(Task::new(BETWEEN_RACES_MS, move || Act::Job(LockOwn(id()))));
            tasks.push(Task::new(BETWEEN_READS_MS, || Act::Job(Monitor)));
        }
        tasks
    }

    /// Reads everything once more.
    pub(crate) fn close_beside(&self, connection: &mut Connection, node: usize) -> Result<()> {
        let subjects = self.subjects().map(|subject| Act::Read { subject, question: 0 });
        let deliveries = self.delivers().then_some(Act::Count { first: 0, last: i64::MAX });
        let families = (0..self.progress.deeds.load(Relaxed))
            .step_by(DEEDS_A_FAMILY as usize)
            .map(|first| Act::Deed { family: first / DEEDS_A_FAMILY, deed: Deed::Look });
        let jars = [Act::Weigh { jar: None }, Act::Audit]
            .into_iter()
            .filter(|_| self.has(Beside::Transfers));
        let ledger = self.has(Beside::Ledger).then_some(Act::AuditLedger);
        let pages = self.progress.pages.looks().map(Act::Page);
        let crews = self.progress.crews.looks().map(Act::Crew);
        let models = pages.chain(crews).chain(self.progress.holds.looks().map(Act::Funds));
        let passes = self.has(Beside::Expiry).then_some(Act::AuditPasses);
        let since = Instant::now();
        while passes.is_some()
            && since.elapsed() < EXPIRY_PATIENCE
            && !connection.query(passes::OVERDUE)?.concat().is_empty()
        {
            // Expiry waits for a consumer that has stopped.
            if self.has(Beside::Feed) {
                self.send(connection, node, Act::Consume)?;
            }
            sleep(Duration::from_millis(200));
        }
        for look in self.progress.designs.looks() {
            self.send(connection, node, Act::Design(look))?;
        }
        let milestone = self.has(Beside::Feed).then(|| now() as i64);
        let jobs = self.has(Beside::Jobs).then_some(Act::Job(jobs::Step::Audit));
        let acts = subjects.chain(deliveries).chain(families).chain(jars).chain(ledger).chain(jobs);
        let acts = acts.chain(self.has(Beside::Doors).then_some(Act::LookAtDoor));
        for act in acts.chain(models).chain(passes).chain(milestone.map(Act::Milestone)) {
            let outcome = self.send(connection, node, act)?;
            ensure!(outcome == Outcome::Acknowledged, "{act:?}: {outcome:?}");
        }
        let since = Instant::now();
        while milestone > Some(self.progress.subscriber.last_milestone())
            && since.elapsed() < CLOSING_PATIENCE
        {
            self.send(connection, node, Act::Consume)?;
            sleep(Duration::from_millis(200));
        }
        Ok(())
    }

    fn writer(&self, subject: Subject, first_node: usize) -> Result<()> {
        let mut editions = 1..;
        let nodes = (0..self.nodes.len()).cycle().skip(first_node);
        for node in nodes.take_while(|_| !self.is_stopping()) {
            let Ok(mut connection) = Connection::open(&self.nodes[node], TIMEOUT) else {
                sleep(Duration::from_millis(20));
                continue;
            };
            for edition in editions.by_ref() {
                if subject == Subject::Rights {
                    self.progress.password.store(edition, Relaxed);
                }
                let outcome =
                    self.send(&mut connection, node, Act::Publish { subject, edition })?;
                sleep(Duration::from_millis(fastrand::u64(between_editions_ms(subject))));
                if outcome != Outcome::Acknowledged || self.is_stopping() {
                    break;
                }
            }
        }
        Ok(())
    }

    /// Does numbered acts one at a time, each through any node.
    fn roam(&self, act: impl Fn(i64) -> Act) -> Result<()> {
        for number in (0..).take_while(|_| !self.is_stopping()) {
            if let Ok((node, mut connection)) = self.connect_anywhere() {
                self.send(&mut connection, node, act(number))?;
            }
            sleep(Duration::from_millis(fastrand::u64(BETWEEN_RACES_MS)));
        }
        Ok(())
    }

    fn connect_anywhere(&self) -> Result<(usize, Connection), Failure> {
        let open = |node: usize| Ok((node, Connection::open(&self.nodes[node], TIMEOUT)?));
        let any = || open(fastrand::usize(..self.nodes.len()));
        (0..self.nodes.len()).fold(any(), |opened, _| opened.or_else(|_| any()))
    }

    fn repeat(&self, node: usize, Task { is_clerk, pause_ms, act }: Task) -> Result<()> {
        while !self.is_stopping() {
            let opened = match is_clerk {
                true => Connection::log_in(&self.nodes[node], CLERK, CLERK, TIMEOUT),
                false => Connection::open(&self.nodes[node], TIMEOUT),
            };
            let Ok(mut connection) = opened else {
                sleep(Duration::from_millis(300));
                continue;
            };
            while connection.is_open() && !self.is_stopping() {
                self.send(&mut connection, node, act())?;
                sleep(Duration::from_millis(fastrand::u64(pause_ms.clone())));
            }
        }
        Ok(())
    }
}
