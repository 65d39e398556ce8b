//! Stocks the tables, runs the clients, and writes down everything that they send and get.
//!
//! A client keeps to its node whatever happens to it, since a node in trouble is the one that might
//! lie. Its requests block while that node is paused, so they all date from before the failover and
//! may rightly see old rows. Hence the probes: clients that are mostly idle, so that some send a
//! read after the failover, for the node to find when it wakes.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::Path;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{scope, sleep};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};

use crate::beside::Progress;
use crate::client;
use crate::editions::Beside;
use crate::history::{Act, Answer, Closing, History, Line, Outcome};
use crate::plan::Plan;
use crate::statements::{
    ACCOUNTS, NOTICE, OPENING_BALANCE, OPENING_COUNTER, SLOTS, Step, Verb, schema,
};
use crate::wire::{Connection, Failure};

const UNDEFINED_FUNCTION: &str = "42883";
const PROBES_A_NODE: usize = 32;
pub(crate) const TIMEOUT: Duration = Duration::from_secs(20);
pub(crate) const CLOSING_PATIENCE: Duration = Duration::from_secs(90);

#[derive(Clone, Default, clap::Args)]
pub struct Load {
    /// How long the load runs.
    #[arg(long, default_value_t = 120)]
    pub seconds: u64,
    #[arg(long, default_value_t = 4)]
    pub clients_a_node: usize,
    /// The most transactions a second, from all clients together.
    #[arg(long, default_value_t = 5000)]
    pub rate: u32,
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// The SQL type of the hot counters.
    #[arg(long, default_value = "bigint", value_parser = ["bigint", "numeric(20,0)"])]
    pub counter_type: String,
    /// Leave out the secondary index, upserts and the reference table.
    #[arg(long)]
    pub plain: bool,
    /// Do little but add to two hot counters from across shards, and read each of them alone.
    #[arg(long)]
    pub hot: bool,
    /// Make a quarter of the transactions `READ ONLY` blocks, a few of which idle between their steps.
    #[arg(long)]
    pub read_only: bool,
    /// Publish with `real_time_order = false`. The feed's order must then only be serial.
    #[arg(long)]
    pub ticketless: bool,
    /// Other work, to run beside the main load.
    #[arg(long, value_delimiter = ',')]
    pub beside: Vec<Beside>,
}

pub struct Recorder {
    pub(crate) nodes: Vec<String>,
    pub(crate) load: Load,
    pub(crate) progress: Progress,
    plan: Mutex<Plan>,
    /// Payments for any client to send again: those of unknown outcome, and a few others.
    resends: Mutex<Vec<Vec<Step>>>,
    file: Mutex<BufWriter<File>>,
    stopping: AtomicBool,
}

impl Recorder {
    /// Creates and stocks the tables through the first node. The others need not exist yet.
    pub fn set_up(nodes: Vec<String>, load: Load, history: &Path) -> Result<Recorder> {
        let plan = Plan::new(&load);
        let stock = plan.stock();
        let mortal = |shelf| {
            (1..SLOTS)
                .step_by(2)
                .map(move |slot| format!("({shelf}, {slot}, {}, '')", shelf * SLOTS + slot))
        };
        let counters = (0..2 * stock.pairs).map(|id| format!("({id}, {OPENING_COUNTER})"));
        let statements = [
            schema(&load.counter_type),
            plan.functions().collect(),
            inserts("notices", ["(0, '')".into()].into_iter()),
            inserts("lists", (0..stock.shelves).flat_map(mortal)),
            inserts("counters", counters),
            inserts("purses", (0..ACCOUNTS).map(|id| format!("({id}, {OPENING_BALANCE})"))),
        ];
        let mut connection = Connection::open(&nodes[0], TIMEOUT)
            .with_context(|| format!("cannot connect to {}", nodes[0]))?;
        for sql in statements.concat() {
            connection.query(&sql).with_context(|| format!("the set-up failed at: {sql:.400}"))?;
        }
        if !load.plain {
            connection.query("CREATE INDEX lists_by_label ON lists (label)")?;
            distribute(&mut connection, "SELECT create_reference_table('notices')")?;
        }
        let recorder = Recorder::new(nodes, load, plan, history)?;
        recorder.write(&Line::Stock(stock))?;
        if recorder.load.ticketless {
            recorder.write(&Line::Ticketless)?;
        }
        recorder.set_up_beside(&mut connection)?;
        Ok(recorder)
    }

    fn new(nodes: Vec<String>, load: Load, plan: Plan, history: &Path) -> Result<Recorder> {
        Ok(Recorder {
            nodes,
            load,
            progress: Progress::default(),
            plan: Mutex::new(plan),
            resends: Mutex::default(),
            file: Mutex::new(BufWriter::new(File::create(history)?)),
            stopping: AtomicBool::new(false),
        })
    }

    /// A history of nothing but these acts and the closing state, from tables that exist already.
    pub(crate) fn audit(node: &str, acts: &[Act], path: &Path) -> Result<History> {
        let load = Load::default();
        let recorder = Recorder::new(vec![node.into()], load.clone(), Plan::new(&load), path)?;
        let mut connection = Connection::open(node, TIMEOUT)?;
        for &act in acts {
            let outcome = recorder.send(&mut connection, 0, act)?;
            ensure!(outcome == Outcome::Acknowledged, "{act:?}: {outcome:?}");
        }
        recorder.close()?;
        History::read(path)
    }

    /// Runs the load for as long as `meanwhile` takes.
    pub fn run<T>(&self, meanwhile: impl FnOnce() -> T) -> Result<T> {
        scope(|scope| {
            let mut clients = vec![scope.spawn(|| self.run_beside())];
            for node in 0..self.nodes.len() {
                for i in 0..self.load.clients_a_node + PROBES_A_NODE {
                    clients.push(scope.spawn(move || self.client(node, i < PROBES_A_NODE)));
                }
            }
            let result = meanwhile();
            self.stopping.store(true, Ordering::Relaxed);
            clients.into_iter().try_for_each(|client| client.join().expect("a client panicked"))?;
            Ok(result)
        })
    }

    /// Ends the history with the contents of every table. The faults must be over.
    pub fn close(self) -> Result<()> {
        let started = Instant::now();
        let mut nodes = self.nodes.iter().enumerate().cycle();
        let tables = loop {
            let (node, address) = nodes.next().expect("there is a node");
            let sql = "SELECT shelf, slot, items FROM lists; SELECT id, amount FROM counters; \
                SELECT id, balance FROM purses; SELECT request, payer, payee, amount FROM payments; \
                SELECT items FROM notices";
            let read = || {
                let mut connection = Connection::open(address, TIMEOUT)?;
                let tables = connection.query(sql)?;
                self.close_beside(&mut connection, node).map(|()| tables)
            };
            match read() {
                Ok(tables) => break tables,
                Err(failure) if started.elapsed() < CLOSING_PATIENCE => {
                    if !matches!(failure.downcast_ref(), Some(Failure::Broken(_))) {
                        println!("The tables cannot be read yet: {failure}");
                    }
                    sleep(Duration::from_millis(200))
                }
                Err(failure) => bail!("the tables cannot be read after the faults: {failure}"),
            }
        };
        self.write(&Line::Closing(closing(&tables).context("the closing rows are malformed")?))?;
        self.file.lock().unwrap().flush()?;
        crate::defects::check_clients()
    }

    fn client(&self, node: usize, is_probe: bool) -> Result<()> {
        let clients = (self.nodes.len() * self.load.clients_a_node) as u32;
        let period = Duration::from_secs(1) * clients / self.load.rate;
        let mut connection: Option<Connection> = None;
        while !self.is_stopping() {
            if !connection.as_ref().is_some_and(Connection::is_open) {
                connection = Connection::open(&self.nodes[node], TIMEOUT).ok();
                if connection.is_none() {
                    sleep(Duration::from_millis(if is_probe { 300 } else { 20 }));
                    continue;
                }
            }
            let started = Instant::now();
            let planned = {
                let mut plan = self.plan.lock().unwrap();
                if is_probe {
                    plan.probe()
                } else if let Some(steps) = self.resends.lock().unwrap().pop() {
                    plan.resend(steps)
                } else {
                    plan.transaction()
                }
            };
            let transaction = client::run(&mut connection, node, planned);
            let in_doubt = !transaction.acknowledged() && !transaction.refused();
            if transaction.steps[0].0 == Verb::Pay && (in_doubt || transaction.id % 16 == 0) {
                self.resends.lock().unwrap().push(transaction.steps.clone());
            }
            self.write(&Line::Transaction(transaction))?;
            sleep(match is_probe {
                true => Duration::from_millis(fastrand::u64(..3000)),
                false => period.saturating_sub(started.elapsed()),
            });
        }
        Ok(())
    }

    pub(crate) fn is_stopping(&self) -> bool {
        self.stopping.load(Ordering::Relaxed)
    }

    pub(crate) fn write(&self, line: &Line) -> Result<()> {
        let text = serde_json::to_string(line)?;
        Ok(writeln!(self.file.lock().unwrap(), "{text}")?)
    }
}

/// Calls a function that places a table's rows. PostgreSQL has no such function, and needs none.
pub(crate) fn distribute(connection: &mut Connection, sql: &str) -> Result<(), Failure> {
    match connection.query(sql) {
        Err(Failure::Error { code, .. }) if code == UNDEFINED_FUNCTION => Ok(()),
        result => result.map(drop),
    }
}

fn inserts(table: &str, rows: impl Iterator<Item = String>) -> Vec<String> {
    let rows: Vec<_> = rows.collect();
    rows.chunks(500).map(|rows| format!("INSERT INTO {table} VALUES {}", rows.join(", "))).collect()
}

fn closing(tables: &[Answer]) -> Option<Closing> {
    fn numbers<const N: usize>(row: &str) -> Option<[i64; N]> {
        row.split(',').map(|n| n.parse().ok()).collect::<Option<Vec<_>>>()?.try_into().ok()
    }
    let [lists, counters, accounts, payments, notices] = tables else { return None };
    let by_id = |rows: &Answer| {
        rows.iter().map(|row| numbers(row).map(<(_, _)>::from)).collect::<Option<_>>()
    };
    let list = |row: &String| {
        let (key, items) = row.rsplit_once(',')?;
        numbers(key).map(|[shelf, slot]| (shelf, slot, items.to_owned()))
    };
    let notice = |items: &String| Some((NOTICE.0, NOTICE.1, items.clone()));
    Some(Closing {
        lists: lists.iter().map(list).chain(notices.iter().map(notice)).collect::<Option<_>>()?,
        counters: by_id(counters)?,
        accounts: by_id(accounts)?,
        payments: payments.iter().map(|row| numbers(row)).collect::<Option<_>>()?,
    })
}
