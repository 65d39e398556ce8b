//! A change of schema that races with a write which it would have treated differently.
//!
//! Each **race** has a table of its own. One client adds a **rule** to it, and at about the same
//! moment another, on any node, inserts a row. Where the row breaks the rule, only one may win.

use std::thread::{scope, sleep};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::client;
use crate::history::Outcome;
use crate::statements::{CHECK_FAILED, DUPLICATE_KEY, FOREIGN_KEY_FAILED};
use crate::wire::{Connection, Failure};

const NULL_REFUSED: &str = "23502";

pub const SCHEMA: [&str; 2] = [
    "CREATE TABLE grades (id bigint PRIMARY KEY)",
    "INSERT INTO grades SELECT generate_series(1, 20)",
];

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum Rule {
    Unique,
    Check,
    NotNull,
    ForeignKey,
    /// The row must be found through it.
    Index,
    /// The row must have its default.
    Column,
}

/// The answer to a race, as JSON.
#[derive(Debug, Deserialize, Serialize)]
pub struct Finish {
    pub change: Outcome,
    pub write: Outcome,
    /// Whether the row is found afterwards by its key, and by way of the index or the column.
    pub is_stored: bool,
    pub is_found: bool,
}

impl Rule {
    pub fn any() -> Rule {
        use Rule::*;
        [Unique, Check, NotNull, ForeignKey, Index, Column][fastrand::usize(..6)]
    }

    /// The SQLSTATE with which the loser is refused.
    pub fn violation(self) -> Option<&'static str> {
        match self {
            Rule::Unique => Some(DUPLICATE_KEY),
            Rule::Check => Some(CHECK_FAILED),
            Rule::NotNull => Some(NULL_REFUSED),
            Rule::ForeignKey => Some(FOREIGN_KEY_FAILED),
            Rule::Index | Rule::Column => None,
        }
    }

    /// The change, and the grade of the row that races with it.
    fn sql(self, table: &str) -> (String, &'static str) {
        let alter = |action| format!("ALTER TABLE {table} {action}");
        match self {
            Rule::Unique => (format!("CREATE UNIQUE INDEX ON {table} (grade)"), "1"),
            Rule::Check => (alter("ADD CHECK (grade > 0)"), "0"),
            Rule::NotNull => (alter("ALTER grade SET NOT NULL"), "NULL"),
            Rule::ForeignKey => (alter("ADD FOREIGN KEY (grade) REFERENCES grades"), "0"),
            Rule::Index => (format!("CREATE INDEX ON {table} (grade)"), "0"),
            Rule::Column => (alter("ADD COLUMN added bigint NOT NULL DEFAULT 7"), "0"),
        }
    }

    /// The writer goes through `connect`.
    pub(crate) fn race(
        self,
        number: i64,
        connection: &mut Connection,
        connect: impl Fn() -> Result<Connection, Failure>,
    ) -> Result<String, Outcome> {
        let (table, id) = (format!("race_{number}"), 100 + number);
        let mut writer = connect().map_err(client::at_commit)?;
        let create = format!(
            "CREATE TABLE {table} (id bigint PRIMARY KEY, grade bigint); \
             INSERT INTO {table} SELECT n, n FROM generate_series(1, 20) AS n"
        );
        client::message(connection, &create)?;
        let (change, grade) = self.sql(&table);
        let insert = format!("INSERT INTO {table} (id, grade) VALUES ({id}, {grade})");
        let (change, write) = scope(|scope| {
            let write = scope.spawn(|| run(&mut writer, &insert));
            (run(connection, &change), write.join().expect("a client panicked"))
        });
        let way = match self {
            Rule::Index => "grade = 0".into(),
            Rule::Column if change == Outcome::Acknowledged => format!("added = 7 AND id = {id}"),
            _ => "id >= 100".into(),
        };
        let count = |filter| format!("(SELECT count(*) FROM {table} WHERE {filter})");
        let look = format!("SELECT {}, {}", count(format!("id = {id}")), count(way));
        // A race that a fault has hit is the most telling, so its result is worth a second try.
        let counts = client::message(connection, &look)
            .or_else(|_| client::message(&mut connect().map_err(client::at_commit)?, &look))?;
        // A table that is left behind does no harm.
        drop(connection.query(&format!("DROP TABLE {table}")));
        let (is_stored, is_found) = (counts.starts_with('1'), counts.ends_with('1'));
        let finish = Finish { change, write, is_stored, is_found };
        Ok(serde_json::to_string(&finish).expect("a finish is plain data"))
    }
}

/// After a pause of up to 50 ms, and sometimes in a block that pauses again before it commits.
fn run(connection: &mut Connection, sql: &str) -> Outcome {
    let pause = || sleep(Duration::from_micros(100).mul_f64(500_f64.powf(fastrand::f64())));
    let in_block = fastrand::bool();
    pause();
    let result = client::transact(connection, in_block, |open| {
        open.query(sql)?;
        in_block.then(pause);
        Ok(())
    });
    result.err().unwrap_or(Outcome::Acknowledged)
}
