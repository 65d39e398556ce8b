//! The timed run: threads of clients, and the loop that watches them.
//!
//! Each thread has its own event loop, schedule and tally, so a transaction crosses no thread and
//! costs one write and one read. Once a second the tallies are taken and added up.

use std::cell::Cell;
use std::iter::repeat_n;
use std::pin::pin;
use std::rc::Rc;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use rand::Rng;
use rand::distr::weighted::WeightedIndex;
use shardline_client::{Cluster, RetryingConnection};
use tokio::sync::{oneshot, watch};
use tokio::task::{JoinSet, LocalSet};

use crate::client::{Client, Limits, Outcome, Report};
use crate::record::Record;
use crate::router::{Router, Routing};
use crate::schedule::{Schedule, Surge};
use crate::tally::{Latencies, Tally, note};
use crate::workload::{Script, Workload};
use crate::{Part, invariants, report};

const CONNECTING_AT_ONCE: usize = 8;
/// For a script with a rate of its own, so that one slow answer does not lower that rate.
const CLIENTS_PER_EXTRA: usize = 4;
/// A thread that ends so many transactions in a spell works in rounds during the next.
const MANY: u32 = 100;
const SPELL: Duration = Duration::from_millis(10);
/// The kernel adds up to 50 µs.
const ROUND: Duration = Duration::from_micros(100);

/// The load to offer.
#[derive(Clone, Debug, clap::Args)]
pub struct Load {
    /// How long to measure; 0 only loads the data
    #[arg(long, default_value_t = 20)]
    pub seconds: u32,
    /// Seconds of load before that, which only the timeline shows
    #[arg(long, value_name = "SECONDS", default_value_t = 0)]
    warmup: u32,
    /// Transactions offered a second, by all parts together; 0 is flat out
    #[arg(long, default_value_t = 0)]
    rate: u32,
    /// Offer another rate between two seconds of the run; what is unsent by then is dropped
    #[arg(long, value_name = "RATE@FROM-UNTIL", requires = "rate")]
    surge: Option<Surge>,
    /// Connections from this process
    #[arg(long, default_value_t = 256, value_parser = clap::value_parser!(u32).range(1..))]
    clients: u32,
    /// Threads that drive them [default: a quarter of the cores, from 1 to 6]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    threads: Option<u32>,
    /// Check the invariants under load too
    #[arg(long)]
    audit: bool,
    /// Start at this Unix time, so that several parts start together
    #[arg(long, value_name = "SECONDS")]
    start_at: Option<u32>,
    /// The step of the timeline
    #[arg(long, value_name = "MS", default_value_t = 1000)]
    #[arg(value_parser = clap::value_parser!(u32).range(10..))]
    interval_ms: u32,
    #[command(flatten)]
    limits: Limits,
    #[command(flatten)]
    routing: Routing,
}

/// One thread's share of the run.
struct Driver {
    cluster: Arc<Cluster>,
    workload: Arc<Workload>,
    load: Load,
    client_ids: std::ops::Range<usize>,
    rate: f64,
    /// Whether it also runs the scripts that have a rate of their own.
    runs_extras: bool,
    tally: Arc<Mutex<Tally>>,
    ended_in_spell: Cell<u32>,
}

pub async fn drive(
    cluster: &Cluster,
    workload: &Arc<Workload>,
    load: &Load,
    part: Part,
) -> Result<Record> {
    let leads = part.index == 0;
    let mut server = RetryingConnection::connect(cluster, 0).await?;
    let stored_before =
        if leads { Some(invariants::stored(&mut server, workload).await?) } else { None };

    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let clients = load.clients as usize;
    let threads = load.threads.map_or(cores.div_ceil(4).min(6), |n| n as usize).min(clients);
    let (announce_start, start) = watch::channel(None);
    let (mut drivers, mut tallies, mut connecting) = (JoinSet::new(), Vec::new(), Vec::new());
    for thread in 0..threads {
        let first_id = |thread| part.index * clients + clients * thread / threads;
        let client_ids = first_id(thread)..first_id(thread + 1);
        let driver = Driver {
            cluster: Arc::new(cluster.clone()),
            workload: workload.clone(),
            load: load.clone(),
            rate: f64::from(load.rate) * client_ids.len() as f64 / (clients * part.count) as f64,
            client_ids,
            runs_extras: leads && thread == 0,
            tally: Arc::new(Mutex::new(Tally::new(workload))),
            ended_in_spell: Cell::new(0),
        };
        tallies.push(driver.tally.clone());
        let (connected, is_connected) = oneshot::channel();
        connecting.push(is_connected);
        let start = start.clone();
        drivers.spawn_blocking(move || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            LocalSet::new().block_on(&runtime, driver.run(connected, start))
        });
    }
    for is_connected in connecting {
        is_connected.await??;
    }

    let start = Instant::now() + delay_until(load.start_at)?;
    announce_start.send(Some(start))?;
    let mut record = Record {
        feed_lag: None,
        choice: workload.choice.clone(),
        part,
        rate: load.rate,
        warmup: load.warmup,
        seconds: load.seconds.into(),
        interval_ms: load.interval_ms,
        stored_before,
        audits: 0,
        tally: Tally::new(workload),
    };
    let (stop_audits, stop) = watch::channel(false);
    let auditor = (load.audit && leads)
        .then(|| tokio::spawn(audit_under_load(server, workload.clone(), start, stop)));

    let mut ticks = tokio::time::interval_at(start.into(), Duration::from_secs(1));
    let mut progress = report::Progress::default();
    while !drivers.is_empty() {
        tokio::select! {
            _ = ticks.tick() => {}
            Some(finished) = drivers.join_next() => finished??,
        }
        let elapsed = start.elapsed();
        for tally in &tallies {
            let fresh = Tally::new(workload);
            let taken = std::mem::replace(&mut *tally.lock().expect("not poisoned"), fresh);
            record.tally.add(taken);
        }
        progress.show(workload, &record, elapsed);
    }
    record.seconds =
        record.seconds.max(record.tally.mix_ended.as_secs_f64() - f64::from(load.warmup));
    if let Some(auditor) = auditor {
        stop_audits.send_replace(true);
        let (audits, wrong) = auditor.await??;
        record.audits = audits;
        record.tally.wrong.extend(wrong);
    }
    Ok(record)
}

/// A late start is an error: other parts would commit before the first has counted what is stored.
fn delay_until(unix_time: Option<u32>) -> Result<Duration> {
    let Some(seconds) = unix_time else { return Ok(Duration::ZERO) };
    let start = SystemTime::UNIX_EPOCH + Duration::from_secs(seconds.into());
    start.duration_since(SystemTime::now()).context("the --start-at time passed while connecting")
}

/// Returns how many audits were made, and what they found.
async fn audit_under_load(
    mut server: RetryingConnection,
    workload: Arc<Workload>,
    start: Instant,
    stop: watch::Receiver<bool>,
) -> Result<(u64, Vec<String>)> {
    let (mut audits, mut wrong) = (0, Vec::new());
    tokio::time::sleep_until(start.into()).await;
    while !*stop.borrow() {
        for line in invariants::audit(&mut server, &workload).await? {
            note(&mut wrong, format!("under load: {line}"));
        }
        audits += 1;
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    Ok((audits, wrong))
}

impl Driver {
    async fn run(
        self,
        connected: oneshot::Sender<Result<()>>,
        mut start: watch::Receiver<Option<Instant>>,
    ) -> Result<()> {
        let scripts = self.workload.scripts.iter().enumerate().filter(|_| self.runs_extras);
        let extras = scripts.filter_map(|(index, Script { traits, .. })| {
            Some((index, traits.rate?, traits.clients.unwrap_or(CLIENTS_PER_EXTRA)))
        });
        let extras: Vec<_> = extras.collect();
        // A closed channel means that another thread has failed, and its error is the one told.
        let clients = match self.connect(extras.iter().map(|&(.., clients)| clients).sum()).await {
            Ok(clients) => clients,
            Err(error) => return connected.send(Err(error)).or(Ok(())),
        };
        connected.send(Ok(())).ok();
        let start = start.wait_for(Option::is_some).await?.expect("it was waited for");
        let end = start + Duration::from_secs(self.load.warmup as u64 + self.load.seconds as u64);
        tokio::time::sleep_until(start.into()).await;

        let driver = Rc::new(self);
        let mut surge = driver.load.surge.clone();
        if let Some(surge) = &mut surge {
            surge.rate *= driver.rate / f64::from(driver.load.rate);
        }
        let mix = Rc::new(Schedule::new(start, end, driver.rate, surge)?);
        let mut duties = Vec::new();
        for (script, rate, clients) in extras {
            let schedule = Rc::new(Schedule::new(start, end, rate, None)?);
            duties.extend(repeat_n((schedule, Some(script)), clients));
        }
        duties.resize(clients.len(), (mix.clone(), None));
        tokio::task::spawn_local(driver.clone().work_in_rounds_when_busy());
        let mut running = JoinSet::new();
        for (client, (schedule, only)) in clients.into_iter().zip(duties) {
            running.spawn_local(driver.clone().serve(client, schedule, only, start));
        }
        while let Some(finished) = running.join_next().await {
            finished??;
        }
        let unsent = mix.unsent().await;
        driver.tally.lock().expect("not poisoned").unsent += unsent;
        Ok(())
    }

    /// A server on the same machine pays for waking a client that waits in `epoll`, as it would not for
    /// a distant one. So a busy thread sleeps by a timer instead. The delay counts in the latencies.
    async fn work_in_rounds_when_busy(self: Rc<Self>) {
        loop {
            let end = Instant::now() + SPELL;
            if self.ended_in_spell.take() < MANY {
                tokio::time::sleep_until(end.into()).await;
            }
            while let Some(began) = Some(Instant::now()).filter(|now| *now < end) {
                // The first finds the input, and the second lets it be dealt with.
                tokio::task::yield_now().await;
                tokio::task::yield_now().await;
                std::thread::sleep(ROUND.saturating_sub(began.elapsed()));
            }
        }
    }

    /// The clients for the scripts with a rate of their own come first.
    async fn connect(&self, extras: usize) -> Result<Vec<Client>> {
        let Self { cluster, workload, load, client_ids, .. } = self;
        let router =
            Router::start(cluster, workload, &load.routing, client_ids.len(), client_ids.start);
        let router = router.await?;
        let connect = |id| {
            Client::connect(cluster.clone(), workload.clone(), router.clone(), load.limits, id)
        };
        let ids = (0..extras).chain(client_ids.clone());
        stream::iter(ids).map(connect).buffered(CONNECTING_AT_ONCE).try_collect().await
    }

    async fn serve(
        self: Rc<Self>,
        mut client: Client,
        schedule: Rc<Schedule>,
        only: Option<usize>,
        start: Instant,
    ) -> Result<()> {
        let mix = WeightedIndex::new(self.workload.scripts.iter().map(|s| s.traits.share))?;
        let mut timer = pin!(tokio::time::sleep_until(start.into()));
        while let Some(due) = schedule.next().await? {
            let script = only.unwrap_or_else(|| client.rng.sample(&mix));
            let report = client.transact(script, timer.as_mut()).await;
            self.ended_in_spell.update(|count| count + 1);
            self.count(script, report, due - start, start.elapsed());
        }
        Ok(())
    }

    /// Both times count from the start of the run.
    fn count(&self, script: usize, report: Report, due: Duration, ended: Duration) {
        let tally = &mut *self.tally.lock().expect("not poisoned");
        let index = ended.as_millis() as u64 / u64::from(self.load.interval_ms);
        let interval = tally.timeline.entry(index).or_default();
        let outcomes = &mut tally.scripts[script];
        let script = &self.workload.scripts[script];
        if script.traits.share > 0 {
            tally.mix_ended = ended;
        }
        outcomes.retries += u64::from(report.retries);
        tally.reconnects += u64::from(report.reconnects);
        if let Some(failure) = report.retried_for {
            note(&mut tally.retried_for, format!("{}: {failure}", script.name));
        }
        match report.outcome {
            Outcome::Acknowledged { summand, wrong } => {
                outcomes.sum += summand;
                wrong.into_iter().for_each(|answer| note(&mut tally.wrong, answer));
            }
            Outcome::Resolved => outcomes.resolved += 1,
            Outcome::Refused(ref failure) | Outcome::Unknown(ref failure) => {
                match report.outcome {
                    Outcome::Unknown(_) => outcomes.unknown += 1,
                    _ => outcomes.refused += 1,
                }
                interval.failed += 1;
                return note(&mut tally.errors, format!("{}: {failure}", script.name));
            }
        }
        let wait = ended - due;
        outcomes.acknowledged += 1;
        if ended.as_secs() >= self.load.warmup.into() {
            outcomes.latencies.record(wait);
            if report.apart {
                tally.apart.record(wait);
            }
        }
        let apart = report.apart.then_some(&mut interval.apart);
        for groups in apart.into_iter().chain([&mut interval.groups]) {
            groups.resize_with(self.workload.groups.len(), Latencies::default);
            script.groups.iter().for_each(|&group| groups[group].record(wait));
        }
    }
}
