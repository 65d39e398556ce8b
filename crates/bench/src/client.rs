//! One client: it takes a transaction to a definite end, through conflicts and faults.
//!
//! Every try replays the same random numbers, so it carries the same request id. Each workload
//! stores that id under a unique key. After a lost reply the client asks another node: a success
//! or a duplicate key then means that the transaction has committed exactly once.

use std::fmt::Write;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::Result;
use bytes::BytesMut;
use futures_util::future::try_join_all;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use shardline_client::{Cluster, Connection, Failure};
use tokio_postgres::Row;
use tokio_postgres::types::{Format, IsNull, ToSql, Type, to_sql_checked};

use crate::expression::Expression;
use crate::script::{Role, Statement, Step};
use crate::workload::{Script, Workload};

/// Conflicts are retried at once this many times, and then after ever longer pauses.
const EAGER_RETRIES: u32 = 3;
const LONGEST_PAUSE_MS: u32 = 50;

/// How long a client waits.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Limits {
    /// Leave a node that has not answered in this long, and ask another
    #[arg(long, value_name = "MS", default_value_t = 5000)]
    timeout_ms: u64,
    /// Count a transaction as failed once it has been retried for this long
    #[arg(long, value_name = "MS", default_value_t = 30_000)]
    give_up_ms: u64,
}

pub enum Outcome {
    /// Committed, with the amount to add to the script's sum, and any answer that was wrong.
    Acknowledged {
        summand: i64,
        wrong: Option<String>,
    },
    /// Committed by an earlier try whose reply was lost.
    Resolved,
    Refused(Failure),
    Unknown(Failure),
}

pub struct Report {
    pub outcome: Outcome,
    pub retries: u32,
    pub reconnects: u32,
}

pub struct Client {
    cluster: Arc<Cluster>,
    workload: Arc<Workload>,
    limits: Limits,
    id: usize,
    node: usize,
    link: Option<Link>,
    pub rng: SmallRng,
}

/// A connection with every statement prepared, by script and step.
struct Link {
    connection: Connection,
    prepared: Vec<Vec<Option<tokio_postgres::Statement>>>,
}

/// One try at a script.
struct Try {
    values: Vec<i64>,
    rng: SmallRng,
    in_block: bool,
    asked_to_commit: bool,
}

impl Client {
    pub async fn connect(
        cluster: Arc<Cluster>,
        workload: Arc<Workload>,
        limits: Limits,
        id: usize,
    ) -> Result<Self> {
        let link = Some(Link::new(cluster.connect(id).await?, &workload).await?);
        Ok(Self { cluster, workload, limits, id, node: id, link, rng: SmallRng::from_os_rng() })
    }

    pub async fn transact(&mut self, script: usize) -> Report {
        let began = Instant::now();
        let seed = self.rng.random();
        let clock = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        let (mut retries, mut reconnects, mut in_doubt) = (0, 0, false);
        let outcome = loop {
            let mut values = vec![0; self.workload.scripts[script].slot_count];
            values[..2].copy_from_slice(&[self.id as i64, clock as i64]);
            let rng = SmallRng::seed_from_u64(seed);
            let mut this = Try { values, rng, in_block: false, asked_to_commit: false };

            let timeout = Duration::from_millis(self.limits.timeout_ms);
            let failure = match tokio::time::timeout(timeout, self.send(script, &mut this)).await {
                Ok(Ok(outcome)) => break outcome,
                Ok(Err(Failure::Duplicate(_))) if in_doubt => break Outcome::Resolved,
                Ok(Err(failure)) => failure,
                Err(_) => Failure::Lost(format!("no answer in {timeout:?}")),
            };
            if let Failure::Lost(_) = failure {
                in_doubt |= this.asked_to_commit;
                reconnects += u32::from(self.link.take().is_some());
                // A random node, or all the clients of a dead one would crowd its neighbour.
                self.node += self.rng.random_range(1..self.cluster.node_count().max(2));
            }
            let give_up = Duration::from_millis(self.limits.give_up_ms);
            if failure.is_final() || began.elapsed() > give_up {
                break if in_doubt { Outcome::Unknown(failure) } else { Outcome::Refused(failure) };
            }
            retries += 1;
            if retries > EAGER_RETRIES {
                let pause = self.rng.random_range(0..=retries.min(LONGEST_PAUSE_MS));
                tokio::time::sleep(Duration::from_millis(pause.into())).await;
            }
        };
        Report { outcome, retries, reconnects }
    }

    async fn send(&mut self, script: usize, this: &mut Try) -> Result<Outcome, Failure> {
        let link = match &self.link {
            Some(link) => link,
            // Boxed, so that the rare path does not swell the future of every transaction.
            None => {
                let connection = Box::pin(self.cluster.connect_to(self.node)).await?;
                self.link.insert(Box::pin(Link::new(connection, &self.workload)).await?)
            }
        };
        let ended = this.run(&self.workload.scripts[script], link, script).await;
        if this.in_block && !matches!(ended, Err(Failure::Lost(_))) {
            link.connection.batch_execute("ROLLBACK").await?;
        }
        ended
    }
}

impl Link {
    async fn new(connection: Connection, workload: &Workload) -> Result<Self, Failure> {
        let prepare = async |step: &Step| match step {
            Step::Send(Statement { sql, .. }) => match connection.prepare(sql).await {
                Ok(prepared) => Ok(Some(prepared)),
                Err(error) => Err(Failure::from(error).during(sql)),
            },
            _ => Ok(None),
        };
        let scripts = workload.scripts.iter();
        let prepared = try_join_all(scripts.map(|s| try_join_all(s.steps.iter().map(prepare))));
        let prepared = prepared.await?;
        Ok(Self { connection, prepared })
    }
}

impl Try {
    async fn run(
        &mut self,
        script: &Script,
        link: &Link,
        index: usize,
    ) -> Result<Outcome, Failure> {
        let mut next = 0;
        while let Some(step) = script.steps.get(next) {
            let prepared = link.prepared[index][next].as_ref();
            next += 1;
            match step {
                Step::Set(slot, value) => self.values[slot.0] = self.evaluate(value)?,
                Step::Sleep(count, unit) => {
                    let count = u32::try_from(self.evaluate(count)?).unwrap_or(0);
                    if count > 0 {
                        tokio::time::sleep(*unit * count).await;
                    }
                }
                Step::JumpUnless(condition, target) => {
                    if self.evaluate(condition)? == 0 {
                        next = *target;
                    }
                }
                Step::Send(statement) => {
                    let prepared = prepared.expect("every statement is prepared");
                    self.execute(statement, prepared, &link.connection).await?;
                }
            }
        }
        let wrong = (self.evaluate(&script.expect)? == 0)
            .then(|| format!("{} read an impossible answer: {:?}", script.name, &self.values[2..]));
        Ok(Outcome::Acknowledged { summand: self.evaluate(&script.summand)?, wrong })
    }

    async fn execute(
        &mut self,
        statement: &Statement,
        prepared: &tokio_postgres::Statement,
        connection: &Connection,
    ) -> Result<(), Failure> {
        let parameters = statement.parameters.iter().map(|p| self.evaluate(p).map(Parameter));
        let parameters = parameters.collect::<Result<Vec<_>, _>>()?;
        self.in_block = match statement.role {
            Role::Begin => true,
            Role::Commit => false,
            Role::Work => self.in_block,
        };
        self.asked_to_commit |= !self.in_block;
        if statement.results.is_empty() {
            connection.execute_raw(prepared, parameters).await?;
            return Ok(());
        }
        let parameters: Vec<_> = parameters.iter().map(|p| p as &(dyn ToSql + Sync)).collect();
        let row = connection.query_one(prepared, &parameters).await?;
        for (column, slot) in &statement.results {
            self.values[slot.0] = integer(&row, column)?;
        }
        Ok(())
    }

    fn evaluate(&mut self, expression: &Expression) -> Result<i64, Failure> {
        let value = expression.evaluate(&self.values, &mut self.rng);
        value.map_err(|error| Failure::Rejected(error.to_string()))
    }
}

fn integer(row: &Row, column: &str) -> Result<i64, tokio_postgres::Error> {
    row.try_get(column).or_else(|_| row.try_get::<_, i32>(column).map(i64::from))
}

/// An integer sent as text, as pgbench sends it, which suits a parameter of any type.
#[derive(Debug)]
struct Parameter(i64);

impl ToSql for Parameter {
    fn to_sql(
        &self,
        _: &Type,
        out: &mut BytesMut,
    ) -> Result<IsNull, Box<dyn std::error::Error + Send + Sync>> {
        write!(out, "{}", self.0)?;
        Ok(IsNull::No)
    }

    fn accepts(_: &Type) -> bool {
        true
    }

    fn encode_format(&self, _: &Type) -> Format {
        Format::Text
    }

    to_sql_checked!();
}
