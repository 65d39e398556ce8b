//! One client: it takes a transaction to a definite end, through conflicts and faults.
//!
//! Every try replays the same random numbers, so it carries the same request id. Each workload
//! stores that id under a unique key. After a lost reply the client asks another node: a success
//! or a duplicate key then means that the transaction has committed exactly once.

use std::pin::Pin;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::Result;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use shardline_client::{Cluster, Failure};
use tokio::time::Sleep;

use crate::expression::Expression;
use crate::link::Link;
use crate::router::Router;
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
    /// What ended its first try, if there was another.
    pub retried_for: Option<Failure>,
    pub reconnects: u32,
    /// Whether it had no need of the node that `--apart-from` names.
    pub apart: bool,
}

pub struct Client {
    cluster: Arc<Cluster>,
    workload: Arc<Workload>,
    router: Option<Rc<Router>>,
    limits: Limits,
    id: usize,
    node: usize,
    link: Option<Link>,
    pub rng: SmallRng,
}

/// One try at a script.
struct Try {
    values: Vec<i64>,
    rng: SmallRng,
    next_step: usize,
    /// Whether it went on a borrowed connection, and not on the client's own.
    borrowed: bool,
    apart: bool,
    in_block: bool,
    asked_to_commit: bool,
}

impl Client {
    pub async fn connect(
        cluster: Arc<Cluster>,
        workload: Arc<Workload>,
        router: Option<Rc<Router>>,
        limits: Limits,
        id: usize,
    ) -> Result<Self> {
        let open = |node| Link::open(&cluster, cluster.address(node), &workload);
        let link = Some(cluster.first_to_answer(id, open).await?);
        let rng = SmallRng::from_os_rng();
        Ok(Self { cluster, workload, router, limits, id, node: id, link, rng })
    }

    /// The caller keeps the `timer`, since putting one off costs far less than making one.
    pub async fn transact(&mut self, script: usize, mut timer: Pin<&mut Sleep>) -> Report {
        let began = Instant::now();
        let seed = self.rng.random();
        let clock = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        let (mut retries, mut reconnects, mut in_doubt) = (0, 0, false);
        let (mut apart, mut retried_for) = (true, None);
        let outcome = loop {
            let mut values = vec![0; self.workload.scripts[script].slot_count];
            values[..2].copy_from_slice(&[self.id as i64, clock as i64]);
            let mut this = Try::new(values, SmallRng::seed_from_u64(seed));

            let timeout = Duration::from_millis(self.limits.timeout_ms);
            timer.as_mut().reset((Instant::now() + timeout).into());
            let ended = tokio::select! {
                biased;
                ended = self.send(script, &mut this, !in_doubt) => ended,
                () = &mut timer => Err(Failure::Lost(format!("no answer in {timeout:?}"))),
            };
            apart &= this.apart;
            let failure = match ended {
                Ok(outcome) => break outcome,
                Err(Failure::Duplicate(_)) if in_doubt => break Outcome::Resolved,
                Err(failure) => failure,
            };
            if let Failure::Lost(_) = failure {
                in_doubt |= this.asked_to_commit;
                reconnects += u32::from(this.borrowed || self.leave_node());
            }
            let give_up = Duration::from_millis(self.limits.give_up_ms);
            // A customer does not wait for a full node.
            let is_refused = failure.is_final() || matches!(failure, Failure::NoRoom(_));
            if is_refused || began.elapsed() > give_up {
                break if in_doubt { Outcome::Unknown(failure) } else { Outcome::Refused(failure) };
            }
            retries += 1;
            retried_for.get_or_insert(failure);
            if retries > EAGER_RETRIES {
                let pause = self.rng.random_range(0..=retries.min(LONGEST_PAUSE_MS));
                tokio::time::sleep(Duration::from_millis(pause.into())).await;
            }
        };
        Report { outcome, retries, retried_for, reconnects, apart }
    }

    /// Returns whether there was a connection to close.
    fn leave_node(&mut self) -> bool {
        // A random node, or all the clients of a dead one would crowd its neighbour.
        self.node += self.rng.random_range(1..self.cluster.node_count().max(2));
        self.link.take().is_some()
    }

    /// A coordinator that has just lost a reply is not tried again: another node will find its successor.
    async fn send(
        &mut self,
        index: usize,
        this: &mut Try,
        may_borrow: bool,
    ) -> Result<Outcome, Failure> {
        let script = &self.workload.scripts[index];
        if let Some(router) = &self.router {
            this.reach_statement(script).await?;
            let keys = script.keys.iter().map(|key| this.evaluate(key));
            let keys = keys.collect::<Result<Vec<_>, _>>()?;
            let loan = keys.first().filter(|_| may_borrow).and_then(|&key| router.borrow(key));
            if let Some(mut loan) = loan {
                this.borrowed = true;
                this.apart = router.is_apart(&loan.link.address, &keys);
                let ended = this.run(script, &mut loan.link, index).await;
                if !matches!(ended, Err(Failure::Lost(_))) {
                    loan.give_back();
                }
                return ended;
            }
            this.apart = router.is_apart(self.cluster.address(self.node), &keys);
        }
        let link = match &mut self.link {
            Some(link) => link,
            // Boxed, so that the rare path does not swell the future of every transaction.
            None => {
                let Self { cluster, workload, node, .. } = &*self;
                let link = Box::pin(Link::open(cluster, cluster.address(*node), workload)).await?;
                self.link.insert(link)
            }
        };
        this.run(script, link, index).await
    }
}

impl Try {
    fn new(values: Vec<i64>, rng: SmallRng) -> Self {
        let (next_step, borrowed, apart, in_block, asked_to_commit) = Default::default();
        Self { values, rng, next_step, borrowed, apart, in_block, asked_to_commit }
    }

    /// Unless the connection is lost, it is left outside any transaction.
    async fn run(
        &mut self,
        script: &Script,
        link: &mut Link,
        index: usize,
    ) -> Result<Outcome, Failure> {
        let ended = self.run_to_end(script, link, index).await;
        if self.in_block && !matches!(ended, Err(Failure::Lost(_))) {
            link.roll_back().await?;
        }
        ended
    }

    async fn run_to_end(
        &mut self,
        script: &Script,
        link: &mut Link,
        index: usize,
    ) -> Result<Outcome, Failure> {
        loop {
            let statement = match self.reach_statement(script).await {
                Ok(Some(statement)) => statement,
                Ok(None) => break,
                // A pgbench script asserts what it has read by dividing by zero.
                Err(_) if self.asked_to_commit && !self.in_block => {
                    return Ok(Outcome::Acknowledged {
                        summand: 0,
                        wrong: Some(self.impossible(script)),
                    });
                }
                Err(failure) => return Err(failure),
            };
            self.execute(statement, link, index).await?;
            self.next_step += 1;
        }
        let wrong = (self.evaluate(&script.expect)? == 0).then(|| self.impossible(script));
        Ok(Outcome::Acknowledged { summand: self.evaluate(&script.summand)?, wrong })
    }

    fn impossible(&self, script: &Script) -> String {
        format!("{} read an impossible answer: {:?}", script.name, &self.values[2..])
    }

    /// Takes the steps that need no server, and stops before the first that does.
    async fn reach_statement<'a>(
        &mut self,
        script: &'a Script,
    ) -> Result<Option<&'a Statement>, Failure> {
        while let Some(step) = script.steps.get(self.next_step) {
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
                        self.next_step = *target;
                        continue;
                    }
                }
                Step::Send(statement) => return Ok(Some(statement)),
            }
            self.next_step += 1;
        }
        Ok(None)
    }

    async fn execute(
        &mut self,
        statement: &Statement,
        link: &mut Link,
        script: usize,
    ) -> Result<(), Failure> {
        let parameters = statement.parameters.iter().map(|p| self.evaluate(p));
        let parameters = parameters.collect::<Result<Vec<_>, _>>()?;
        self.in_block = match statement.role {
            Role::Begin => true,
            Role::Commit => false,
            Role::Work => self.in_block,
        };
        self.asked_to_commit |= !self.in_block;
        Ok(link.execute((script, self.next_step), statement, &parameters, &mut self.values).await?)
    }

    fn evaluate(&mut self, expression: &Expression) -> Result<i64, Failure> {
        let value = expression.evaluate(&self.values, &mut self.rng);
        value.map_err(|error| Failure::Rejected(error.to_string()))
    }
}
