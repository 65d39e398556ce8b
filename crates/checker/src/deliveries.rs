//! Inserts that are long or are interrupted: `COPY`, cancel requests and timeouts.
//!
//! A **delivery** is one transaction that puts rows with its own id on many shards. So a count of
//! the rows of each id shows which deliveries committed, and whether they are whole.

use std::thread::{scope, sleep};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::client;
use crate::history::Outcome;
use crate::wire::{Connection, CopyEnd, Failure};

/// Empty columns make a `COPY` big enough to go in several pieces, with few rows to keep.
const EMPTY_COLUMNS: usize = 200;
const BIG_COPY_ROWS: i64 = 1200;

#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub struct Delivery {
    pub id: i64,
    pub rows: i64,
    pub way: Way,
    pub in_block: bool,
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum Way {
    Copy(CopyEnd),
    /// A `COPY` whose last row repeats its first.
    CopyWithDuplicate,
    /// An `INSERT`, and a cancel request this long after it.
    Cancel(Duration),
    /// An `INSERT` under this `statement_timeout`.
    Timeout(Duration),
}

pub fn schema() -> Vec<String> {
    let empty: String = (0..EMPTY_COLUMNS).map(|i| format!("empty_{i} bigint, ")).collect();
    vec![
        format!("CREATE TABLE deliveries (id bigint, n bigint, {empty}PRIMARY KEY (id, n))"),
        "SELECT create_distributed_table('deliveries', 'n')".into(),
    ]
}

/// Each row of its answer is an id and a count.
pub fn count_sql(first: i64, last: i64) -> String {
    format!(
        "COPY (SELECT id, count(*) FROM deliveries WHERE id BETWEEN {first} AND {last} GROUP BY id) \
         TO STDOUT (FORMAT csv)"
    )
}

impl Delivery {
    pub fn copied(id: i64) -> Delivery {
        let way = match fastrand::u32(..12) {
            0 => Way::Copy(CopyEnd::Fail),
            1 => Way::Copy(CopyEnd::HangUp),
            2 => Way::CopyWithDuplicate,
            _ => Way::Copy(CopyEnd::Done),
        };
        let rows = if fastrand::u32(..6) == 0 { BIG_COPY_ROWS } else { fastrand::i64(1..30) };
        Delivery { id, rows, way, in_block: fastrand::u32(..4) == 0 }
    }

    /// From 0.1 to 50 ms, so that some land in each step of a commit on any machine.
    pub fn interrupted(id: i64) -> Delivery {
        let delay = Duration::from_micros(100).mul_f64(500_f64.powf(fastrand::f64()));
        let way = if fastrand::bool() { Way::Cancel(delay) } else { Way::Timeout(delay) };
        Delivery { id, rows: fastrand::i64(1..6), way, in_block: fastrand::u32(..4) == 0 }
    }

    /// Whether it must be refused, however well the cluster is.
    pub fn is_doomed(self) -> bool {
        matches!(self.way, Way::Copy(CopyEnd::Fail | CopyEnd::HangUp) | Way::CopyWithDuplicate)
    }

    pub(crate) fn send(self, connection: &mut Connection) -> Result<(), Outcome> {
        let Delivery { id, rows, way, in_block } = self;
        let insert = |connection: &mut Connection| {
            let numbers = format!("generate_series(1, {rows}) AS n");
            let sql = format!("INSERT INTO deliveries (id, n) SELECT {id}, n FROM {numbers}");
            connection.query(&sql).map(drop)
        };
        match way {
            Way::Copy(end) => client::transact(connection, in_block, |open| self.copy(open, end)),
            Way::CopyWithDuplicate => {
                client::transact(connection, in_block, |open| self.copy(open, CopyEnd::Done))
            }
            Way::Cancel(delay) => {
                client::prelude(connection, "RESET statement_timeout")?;
                let canceler = connection.canceler();
                scope(|scope| {
                    scope.spawn(move || {
                        sleep(delay);
                        canceler.cancel()
                    });
                    client::transact(connection, in_block, insert)
                })
            }
            Way::Timeout(limit) => {
                let limit = limit.as_millis() + 1;
                client::prelude(connection, &format!("SET statement_timeout = {limit}"))?;
                client::transact(connection, in_block, insert)
            }
        }
    }

    fn copy(self, connection: &mut Connection, end: CopyEnd) -> Result<(), Failure> {
        let numbers = (1..=self.rows).chain((self.way == Way::CopyWithDuplicate).then_some(1));
        let empty = ",".repeat(EMPTY_COLUMNS);
        let data: String = numbers.map(|n| format!("{},{n}{empty}\n", self.id)).collect();
        connection.copy_in("COPY deliveries FROM STDIN (FORMAT csv)", data.as_bytes(), end)
    }
}
