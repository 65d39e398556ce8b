//! Sends one transaction in its form, and names its outcome as the promises define it.

use std::thread::{scope, sleep};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::history::{Answer, Ending, Form, Outcome, Transaction, now};
use crate::plan::Planned;
use crate::statements::{NO_ROW, Step};
use crate::wire::{Connection, Failure};

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum Interruption {
    /// A cancel request, this long after the work begins.
    Cancel(Duration),
    /// A `statement_timeout`.
    Timeout(Duration),
}

impl Interruption {
    /// From 0.1 to 50 ms, so that some land in each step of a commit on any machine.
    pub fn any() -> Interruption {
        let delay = Duration::from_micros(100).mul_f64(500_f64.powf(fastrand::f64()));
        if fastrand::bool() { Interruption::Cancel(delay) } else { Interruption::Timeout(delay) }
    }
}

/// Leaves `connection` empty if the transaction hangs up.
pub(crate) fn run(
    connection: &mut Option<Connection>,
    node: usize,
    planned: Planned,
) -> Transaction {
    let Planned { id, form, steps } = planned;
    let open = connection.as_mut().expect("the caller connects first");
    let start = now();
    let result = match form {
        Form::Message => open
            .query(&steps.iter().map(Step::sql).collect::<Vec<_>>().join("; "))
            .map_err(at_commit),
        Form::Pipeline => pipeline(open, &steps).map_err(at_commit),
        Form::Call(number) => call(open, number, &steps).map_err(at_commit),
        Form::Block(ending) => block(open, &steps, ending),
        Form::ReadOnly(idle_ms) => read_only(open, &steps, Duration::from_millis(idle_ms)),
    };
    let end = now();
    match form {
        Form::Block(Ending::HangUp) => *connection = None,
        Form::Block(_) | Form::ReadOnly(_) if result.is_err() && open.is_open() => {
            drop(open.query("ROLLBACK"))
        }
        _ => {}
    }
    let (answers, outcome) = match result {
        Ok(answers) => (answers, Outcome::Acknowledged),
        Err(outcome) => (Vec::new(), outcome),
    };
    Transaction { id, node, form, start, end, steps, answers, outcome }
}

/// One simple query. Returns its last statement's rows.
pub fn message(connection: &mut Connection, sql: &str) -> Result<String, Outcome> {
    Ok(connection.query(sql).map_err(at_commit)?.pop().unwrap_or_default().join(";"))
}

/// A block of simple queries. After a failure the caller must hang up.
pub fn script(connection: &mut Connection, statements: &[String]) -> Result<(), Outcome> {
    connection.query("BEGIN").map_err(before_commit)?;
    for sql in statements {
        connection.query(sql).map_err(before_commit)?;
    }
    commit(connection)
}

/// Makes a transaction of `work`, which must be one request unless it is in a block.
pub fn transact<T>(
    connection: &mut Connection,
    in_block: bool,
    work: impl FnOnce(&mut Connection) -> Result<T, Failure>,
) -> Result<T, Outcome> {
    if !in_block {
        return work(connection).map_err(at_commit);
    }
    let result = prelude(connection, "BEGIN")
        .and_then(|()| work(connection).map_err(before_commit))
        .and_then(|answer| commit(connection).map(|()| answer));
    if result.is_err() && connection.is_open() {
        drop(connection.query("ROLLBACK"));
    }
    result
}

pub fn interrupted<T>(
    connection: &mut Connection,
    interruption: Option<Interruption>,
    work: impl FnOnce(&mut Connection) -> Result<T, Outcome>,
) -> Result<T, Outcome> {
    if let Some(Interruption::Timeout(limit)) = interruption {
        prelude(connection, &format!("SET statement_timeout = {}", limit.as_millis() + 1))?;
    } else {
        prelude(connection, "RESET statement_timeout")?;
    }
    let canceler = connection.canceler();
    scope(|scope| {
        if let Some(Interruption::Cancel(delay)) = interruption {
            scope.spawn(move || {
                sleep(delay);
                canceler.cancel()
            });
        }
        work(connection)
    })
}

/// A statement that commits nothing.
fn prelude(connection: &mut Connection, sql: &str) -> Result<(), Outcome> {
    connection.query(sql).map(drop).map_err(before_commit)
}

fn pipeline(connection: &mut Connection, steps: &[Step]) -> Result<Vec<Answer>, Failure> {
    let statements: Vec<_> = steps.iter().map(|Step(verb, args)| (verb.sql(), &args[..])).collect();
    connection.pipeline(&statements)
}

fn call(
    connection: &mut Connection,
    number: usize,
    steps: &[Step],
) -> Result<Vec<Answer>, Failure> {
    let arguments: Vec<i64> = steps.iter().flat_map(|step| step.1.clone()).collect();
    let parameters: Vec<_> = (1..=arguments.len()).map(|i| format!("${i}")).collect();
    let sql = format!("SELECT steps_{number}({})", parameters.join(", "));
    let returned = connection.pipeline(&[(sql, &arguments)])?.concat().concat();
    let answer = |text: &str| if text == NO_ROW { Vec::new() } else { vec![text.to_owned()] };
    Ok(returned.split('|').map(answer).collect())
}

fn block(
    connection: &mut Connection,
    steps: &[Step],
    ending: Ending,
) -> Result<Vec<Answer>, Outcome> {
    connection.query("BEGIN").map_err(before_commit)?;
    let mut answers = Vec::new();
    for step in steps {
        answers.extend(pipeline(connection, std::slice::from_ref(step)).map_err(before_commit)?);
    }
    match ending {
        Ending::Commit => commit(connection).map(|()| answers),
        Ending::Rollback | Ending::HangUp => Err(rolled_back()),
    }
}

fn read_only(
    connection: &mut Connection,
    steps: &[Step],
    idle: Duration,
) -> Result<Vec<Answer>, Outcome> {
    prelude(connection, "BEGIN READ ONLY")?;
    let mut answers = Vec::new();
    for step in steps {
        answers.extend(pipeline(connection, std::slice::from_ref(step)).map_err(before_commit)?);
        sleep(idle);
    }
    commit(connection).map(|()| answers)
}

fn commit(connection: &mut Connection) -> Result<(), Outcome> {
    let tag = connection.query("COMMIT").map_err(at_commit)?;
    if tag == [["COMMIT"]] { Ok(()) } else { Err(rolled_back()) }
}

fn rolled_back() -> Outcome {
    Outcome::Refused { code: String::new(), message: "rolled back".into() }
}

fn before_commit(failure: Failure) -> Outcome {
    match failure {
        Failure::Error { code, message } => Outcome::Refused { code, message },
        Failure::Broken(error) => {
            Outcome::Refused { code: String::new(), message: error.to_string() }
        }
    }
}

pub fn at_commit(failure: Failure) -> Outcome {
    match failure {
        Failure::Error { code, message } if code != "08007" => Outcome::Refused { code, message },
        doubt => Outcome::Unknown { reason: doubt.to_string() },
    }
}
