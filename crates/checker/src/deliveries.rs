//! Inserts that are long or are interrupted: `COPY`, cancel requests and timeouts.
//!
//! A **delivery** is one transaction that puts rows with its own id on many shards. So a count of
//! the rows of each id shows which deliveries committed, and whether they are whole.

use serde::{Deserialize, Serialize};

use crate::client::{self, Interruption};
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
    Insert(Interruption),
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

    pub fn interrupted(id: i64) -> Delivery {
        let way = Way::Insert(Interruption::any());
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
            Way::Insert(interruption) => {
                client::interrupted(connection, Some(interruption), |open| {
                    client::transact(open, in_block, insert)
                })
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
