//! The clients of the [`editions`](crate::editions) and of the sequences.
//!
//! A reader keeps to one node and one subject. So when its node is cut off, a reader whose row lives
//! there is not stuck behind a request for some other row, and goes on asking. A writer moves to the
//! next node at any trouble, so that the subject keeps changing meanwhile.

use std::ops::Range;
use std::thread::{scope, sleep};
use std::time::Duration;

use anyhow::{Context, Result, ensure};

use crate::client;
use crate::editions::{SCHEMA, Subject};
use crate::history::{Act, Aside, Line, Outcome, now};
use crate::record::{PATIENCE, Recorder};
use crate::wire::Connection;

/// Long enough that some reads are sent to a paused node after it has been replaced.
const BETWEEN_READS_MS: Range<u64> = 0..1500;
const BETWEEN_DRAWS_MS: Range<u64> = 0..200;

fn between_editions_ms(subject: Subject) -> Range<u64> {
    match subject {
        Subject::Beacon(_) | Subject::Savepoints => 0..200,
        Subject::Bulk | Subject::Schema => 0..2000,
    }
}

impl Recorder {
    fn subjects(&self) -> impl Iterator<Item = Subject> {
        self.load.beside.iter().flat_map(|beside| beside.subjects())
    }

    fn sequences(&self) -> impl Iterator<Item = i64> {
        self.load.beside.iter().flat_map(|beside| beside.sequences())
    }

    pub(crate) fn set_up_beside(&self, connection: &mut Connection) -> Result<()> {
        let shared = SCHEMA.iter().filter(|_| !self.load.beside.is_empty());
        let sequences = self.sequences().map(|number| format!("CREATE SEQUENCE tickets_{number}"));
        let set_up = self.subjects().flat_map(Subject::set_up).chain(sequences);
        for sql in shared.map(|sql| sql.to_string()).chain(set_up) {
            connection.query(&sql).with_context(|| format!("the set-up failed at: {sql}"))?;
        }
        for subject in self.subjects() {
            let outcome = self.send(connection, 0, Act::Publish { subject, edition: 0 })?;
            ensure!(outcome == Outcome::Acknowledged, "{subject:?}: {outcome:?}");
        }
        Ok(())
    }

    pub(crate) fn run_beside(&self) -> Result<()> {
        scope(|scope| {
            let mut clients = Vec::new();
            for (first_node, subject) in self.subjects().enumerate() {
                clients.push(scope.spawn(move || self.writer(subject, first_node)));
            }
            for node in 0..self.nodes.len() {
                for subject in self.subjects() {
                    let questions = subject.questions().len();
                    let read =
                        move || Act::Read { subject, question: fastrand::usize(..questions) };
                    clients.push(scope.spawn(move || self.repeat(node, BETWEEN_READS_MS, read)));
                }
                for sequence in self.sequences() {
                    let draw = move || Act::Draw { sequence };
                    clients.push(scope.spawn(move || self.repeat(node, BETWEEN_DRAWS_MS, draw)));
                }
            }
            clients.into_iter().try_for_each(|client| client.join().expect("a client panicked"))
        })
    }

    /// Reads every subject once more.
    pub(crate) fn close_beside(&self, connection: &mut Connection, node: usize) -> Result<()> {
        for subject in self.subjects() {
            let outcome = self.send(connection, node, Act::Read { subject, question: 0 })?;
            ensure!(outcome == Outcome::Acknowledged, "{subject:?}: {outcome:?}");
        }
        Ok(())
    }

    fn writer(&self, subject: Subject, first_node: usize) -> Result<()> {
        let mut editions = 1..;
        let nodes = (0..self.nodes.len()).cycle().skip(first_node);
        for node in nodes.take_while(|_| !self.is_stopping()) {
            let Ok(mut connection) = Connection::open(&self.nodes[node], PATIENCE) else {
                sleep(Duration::from_millis(20));
                continue;
            };
            for edition in editions.by_ref() {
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

    fn repeat(&self, node: usize, pause_ms: Range<u64>, act: impl Fn() -> Act) -> Result<()> {
        while !self.is_stopping() {
            let Ok(mut connection) = Connection::open(&self.nodes[node], PATIENCE) else {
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

    fn send(&self, connection: &mut Connection, node: usize, act: Act) -> Result<Outcome> {
        let start = now();
        let result = match act {
            // A savepoint is allowed only in a block.
            Act::Publish { subject, edition }
                if subject == Subject::Savepoints || edition % 2 == 1 =>
            {
                client::script(connection, &subject.publish(edition)).map(|()| String::new())
            }
            Act::Publish { subject, edition } => {
                client::message(connection, &subject.publish(edition).join("; "))
            }
            Act::Read { subject, question } => {
                client::message(connection, &subject.questions()[question])
            }
            Act::Draw { sequence } => {
                client::message(connection, &format!("SELECT nextval('tickets_{sequence}')"))
            }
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
