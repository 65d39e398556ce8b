//! Sends each kind of act, and records it.

use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;

use crate::backfill;
use crate::client::{self};
use crate::deliveries::{self};
use crate::editions::{Beside, Subject, VISITOR};
use crate::feed;
use crate::history::{Act, Aside, Line, Outcome, now};
use crate::ledger::{self};
use crate::passes::{self};
use crate::record::{Recorder, TIMEOUT};
use crate::sequences;
use crate::transfers::{self};
use crate::wire::{Connection, Failure};

use super::{BETWEEN_TURNS_MS, WITHIN_REPORTS_MS};

impl Recorder {
    /// A switch of publications pauses expiry. So beside expiry the consumer takes turns at
    /// switching and resuming, and only resumes once the load has ended.
    fn switch_or_resume(&self, connection: &mut Connection) {
        if self.has(Beside::Expiry) && (self.is_stopping() || fastrand::bool()) {
            // A fault may refuse it. Then a later turn resumes.
            let _ = connection.query(passes::RESUME);
        } else {
            self.progress.subscriber.switch(connection);
        }
    }

    pub(crate) fn send(
        &self,
        connection: &mut Connection,
        node: usize,
        act: Act,
    ) -> Result<Outcome> {
        let connect = || self.connect_anywhere().map(|(_, connection)| connection);
        let start = now();
        let result = match act {
            Act::Publish { subject, edition } if subject.is_sent_in_steps(edition) => {
                client::script(connection, &subject.publish(edition)).map(|()| String::new())
            }
            Act::Publish { subject, edition } => {
                client::message(connection, &subject.publish(edition).join("; "))
            }
            Act::Read { subject: subject @ Subject::Reports, question } => {
                client::transact(connection, true, |open| {
                    report(open, &subject.questions()[question])
                })
            }
            Act::Read { subject, question } => {
                client::message(connection, &subject.questions()[question])
            }
            Act::Pry { question } => {
                let prepared = [(Subject::Rights.questions().swap_remove(question), &[][..])];
                client::transact(connection, fastrand::bool(), |open| open.pipeline(&prepared))
                    .map(|answers| answers.concat().concat())
            }
            Act::LogIn { edition } => {
                Connection::log_in(&self.nodes[node], VISITOR, &edition.to_string(), TIMEOUT)
                    .map(|_| edition.to_string())
                    .map_err(client::at_commit)
            }
            Act::Deliver(delivery) => delivery.send(connection).map(|()| String::new()),
            Act::Count { first, last } => {
                client::message(connection, &deliveries::count_sql(first, last))
            }
            Act::Deed { family, deed } => deed.send(connection, family),
            Act::Transfer { transfer, interruption } => {
                transfer.send(connection, interruption).inspect_err(|outcome| {
                    if matches!(outcome, Outcome::Unknown { .. }) {
                        self.progress.doubtful.lock().unwrap().push(transfer);
                    }
                })
            }
            Act::Weigh { jar } => client::message(connection, &transfers::weigh_sql(jar)),
            Act::Audit => client::message(connection, transfers::ENTRIES),
            Act::Post(posting) => posting.send(connection).inspect_err(|outcome| {
                if matches!(outcome, Outcome::Unknown { .. }) {
                    self.progress.doubtful_postings.lock().unwrap().push(posting);
                }
            }),
            Act::Inspect { account, first } => {
                client::message(connection, &ledger::inspect_sql(account, first))
            }
            Act::AuditLedger => client::message(connection, &ledger::audit_sql()),
            Act::Hold(hold) => hold.send(connection, connect),
            Act::Race { number, rule } => rule.race(number, connection, connect),
            Act::Page(script) => self.progress.pages.send(script, connection),
            Act::Funds(script) => self.progress.holds.send(script, connection),
            Act::Crew(script) => self.progress.crews.send(script, connection),
            Act::Design(script) => self.progress.designs.send(script, connection),
            Act::Stamp(stamp) => client::message(connection, &stamp.sql()).map(|_| String::new()),
            Act::AuditPasses => client::message(connection, &passes::audit()),
            Act::Milestone(id) => self.progress.subscriber.milestone(connection, id),
            Act::Consume => {
                if self.has(Beside::Switches) {
                    self.switch_or_resume(connection);
                }
                Ok(self.progress.subscriber.visit(&self.nodes[node]))
            }
            Act::Backfill(number) => backfill::build(connection, number),
            Act::Churn => client::message(connection, &backfill::churn_sql()),
            Act::Job(step) => step.send(connection),
            Act::Batch => client::message(connection, &feed::batch_sql()),
            Act::TakeTurn => take_turn(connection),
            Act::Draw { sequence } => client::message(connection, &sequences::draw_sql(sequence)),
            Act::Pass(id) => crate::doors::pass(id, connection),
            Act::LookAtDoor => client::message(connection, crate::doors::LOOK),
            Act::Enter(entry) => entry.send(connection),
        };
        let end = now();
        let (answer, outcome) = match result {
            Ok(answer) => (answer, Outcome::Acknowledged),
            Err(outcome) => (String::new(), outcome),
        };
        self.write(&Line::Aside(Aside {
            node,
            act,
            start,
            end,
            answer,
            outcome: outcome.clone(),
        }))?;
        Ok(outcome)
    }
}

/// The pause lets a fault fall between the read and the write.
fn take_turn(connection: &mut Connection) -> Result<String, Outcome> {
    let mut turn = || {
        client::message(connection, "SELECT pg_advisory_lock(1)")?;
        let next = client::message(connection, "SELECT turn + 1 FROM turnstile WHERE id = 0")?;
        sleep(Duration::from_millis(fastrand::u64(BETWEEN_TURNS_MS)));
        client::message(connection, &format!("UPDATE turnstile SET turn = {next} WHERE id = 0"))?;
        Ok(next)
    };
    let result = turn();
    // A lock that this fails to free is freed after the next turn, or with the connection.
    drop(connection.query("SELECT pg_advisory_unlock_all()"));
    result
}

/// Asks each statement of a question in one snapshot, with time for changes in between.
fn report(connection: &mut Connection, question: &str) -> Result<String, Failure> {
    connection.query("SET TRANSACTION READ ONLY DEFERRABLE")?;
    let mut rows = Vec::new();
    for sql in question.split("; ") {
        rows.extend(connection.query(sql)?.concat());
        sleep(Duration::from_millis(fastrand::u64(WITHIN_REPORTS_MS)));
    }
    Ok(rows.join(","))
}
