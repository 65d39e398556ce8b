//! A transaction that stays open must hold up only those who need its rows.
//!
//! A **holder** does its work and then idles until a **bystander**, who needs other rows, has paid.
//! So the verdict needs no fine timing: a bystander who waits for the holder waits for ever.

use std::thread::{scope, sleep};
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use crate::client;
use crate::history::Outcome;
use crate::wire::{Connection, Failure};

/// Longer than any outage of a trial that leaves a holder's locks in place.
const PATIENCE: Duration = Duration::from_secs(12);
/// A holder idles for at least this long, so that any harm shows in the main load's waits too.
const IDLE: Duration = Duration::from_millis(1500);
pub const SERVED: &str = "served";
/// A holder that has only read has then seen the payment.
pub const CHANGED: &str = "changed";

pub const SCHEMA: [&str; 9] = [
    "CREATE TABLE seats (car bigint, seat bigint, paid bigint NOT NULL, PRIMARY KEY (car, seat))",
    "INSERT INTO seats SELECT 1, generate_series(1, 3), 0",
    "CREATE TABLE tariffs (id bigint PRIMARY KEY, price bigint NOT NULL)",
    "INSERT INTO tariffs VALUES (1, 1), (2, 1)",
    "SELECT create_reference_table('tariffs')",
    "CREATE TABLE booths (id bigint PRIMARY KEY, name text)",
    "CREATE ROLE conductor",
    "CREATE ROLE inspector",
    "GRANT SELECT ON seats TO inspector",
];

const TAKINGS: &str = "SELECT sum(paid) FROM seats";
const TAKINGS_AFTER_GATE: &str =
    "SELECT sum(paid) FROM seats WHERE NOT EXISTS (SELECT FROM booths WHERE id = 1)";
const PAYMENT: &str = "UPDATE seats SET paid = paid + (SELECT price FROM tariffs WHERE id = 2) \
    WHERE car = 1 AND seat = 2 RETURNING paid; SELECT paid FROM seats WHERE car = 1 AND seat = 3";

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum Hold {
    /// Writes the row next to the bystander's.
    Row,
    /// Writes another row of the reference table that the bystander reads.
    Tariff,
    /// Changes the bystander's table, and makes other objects.
    Schema,
    Rights,
    /// Reads a snapshot of the bystander's table.
    Report,
    /// The same, without `DEFERRABLE`.
    ReadOnly,
    /// Writes a row, while a change of that table's schema waits behind it.
    RowBeforeSchema,
    /// Writes a row, while a report on that table waits behind it.
    RowBeforeReport,
    /// Reads the bystander's table under locks, and again after the payment.
    Read,
    /// The same, as a role that cannot write.
    Inspection,
    /// As `Read`, but its second query is running during the payment. Since 0.6.
    RunningRead,
    /// Stores the sum of the bystander's table, which it has named as a snapshot's. Since 0.6.
    Settlement,
}

impl Hold {
    pub fn nth(number: i64) -> Hold {
        use Hold::*;
        [
            Row,
            Read,
            Tariff,
            Schema,
            Inspection,
            Rights,
            Report,
            ReadOnly,
            RowBeforeSchema,
            RowBeforeReport,
        ][number as usize % 10]
    }

    /// Half of them are the readers that give way in no earlier release.
    pub fn nth_with_readers(number: i64) -> Hold {
        [Hold::RunningRead, Hold::nth(number / 2), Hold::Settlement, Hold::nth(number / 2)]
            [number as usize % 4]
    }

    fn sql(self) -> &'static str {
        match self {
            Hold::Row | Hold::RowBeforeSchema | Hold::RowBeforeReport => {
                "UPDATE seats SET paid = 0 WHERE car = 1 AND seat = 1"
            }
            Hold::Tariff => "UPDATE tariffs SET price = price + 1 WHERE id = 1",
            Hold::Schema => {
                "ALTER TABLE seats ADD COLUMN IF NOT EXISTS class bigint; \
                 ALTER TABLE seats DROP COLUMN class; DROP INDEX IF EXISTS booths_by_name; \
                 CREATE INDEX booths_by_name ON booths (name)"
            }
            Hold::Rights => {
                "REVOKE ALL ON seats FROM conductor; GRANT SELECT ON seats TO conductor"
            }
            Hold::Read | Hold::RunningRead => TAKINGS,
            Hold::Settlement => {
                "SET LOCAL shardline.snapshot_tables = 'seats'; \
                 INSERT INTO booths SELECT 2, sum(paid)::text FROM seats \
                 ON CONFLICT (id) DO UPDATE SET name = excluded.name RETURNING name"
            }
            Hold::Inspection => {
                "SET LOCAL SESSION AUTHORIZATION inspector; SELECT sum(paid) FROM seats"
            }
            Hold::ReadOnly => "SET TRANSACTION READ ONLY; SELECT sum(paid) FROM seats",
            Hold::Report => "SET TRANSACTION READ ONLY DEFERRABLE; SELECT sum(paid) FROM seats",
        }
    }

    fn follower(self) -> Option<&'static str> {
        match self {
            Hold::RowBeforeSchema => Some(
                "ALTER TABLE seats DROP CONSTRAINT IF EXISTS sane; \
                 ALTER TABLE seats ADD CONSTRAINT sane CHECK (paid >= 0)",
            ),
            Hold::RowBeforeReport => {
                Some("BEGIN READ ONLY DEFERRABLE; SELECT sum(paid) FROM seats; COMMIT")
            }
            _ => None,
        }
    }

    /// Answers with [`SERVED`], or with the bystander's last error. The others go through `connect`.
    pub(crate) fn send(
        self,
        connection: &mut Connection,
        connect: impl Fn() -> Result<Connection, Failure> + Sync,
    ) -> Result<String, Outcome> {
        scope(|scope| {
            client::transact(connection, true, |open| {
                let first = open.query(self.sql())?.concat();
                if let Some(sql) = self.follower() {
                    scope.spawn(|| connect()?.query(sql));
                }
                let paid = match self {
                    Hold::RunningRead => {
                        let mut gate = connect()?;
                        gate.query("BEGIN; INSERT INTO booths VALUES (1, 'closed')")?;
                        let payer = scope.spawn(|| {
                            let _until_paid = gate;
                            sleep(IDLE);
                            pay(&connect)
                        });
                        let running = open.query(TAKINGS_AFTER_GATE);
                        let paid = payer.join().expect("a bystander panicked");
                        if running?.concat().last() != first.last() {
                            return Ok(CHANGED.into());
                        }
                        paid
                    }
                    _ => {
                        sleep(IDLE);
                        pay(&connect)
                    }
                };
                if matches!(
                    self,
                    Hold::Read | Hold::Inspection | Hold::RunningRead | Hold::Settlement
                ) && open.query(TAKINGS)?.concat().last() != first.last()
                {
                    return Ok(CHANGED.into());
                }
                Ok(paid.map_or_else(|failure| failure.to_string(), |()| SERVED.into()))
            })
        })
    }
}

/// Tries through one node after another, since any of them may be the one in trouble.
fn pay(connect: impl Fn() -> Result<Connection, Failure>) -> Result<(), Failure> {
    let attempt = || {
        let mut bystander = connect()?;
        bystander.query("SET statement_timeout = '4s'")?;
        bystander.query(PAYMENT).map(drop)
    };
    let started = Instant::now();
    while started.elapsed() < PATIENCE {
        if attempt().is_ok() {
            return Ok(());
        }
        sleep(Duration::from_millis(100));
    }
    attempt()
}
