//! Work that runs beside the main load, for promises that its short transactions cannot reach.
//!
//! Most of it has one shape. A **subject** has one writer, who publishes **editions** with rising
//! numbers, each in one transaction. A guard stops an edition of unknown outcome from landing after
//! a later one. A read returns an edition's number, and with it enough to show any mix of two.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// Enough of each that every node is likely to lead some.
const BEACONS: i64 = 32;
const SEQUENCES: i64 = 12;
const BULK_ROWS: i64 = 300_000;
/// Each edition's rows start this much further on, so some are born and some die.
const BULK_SHIFT: i64 = 1000;
const FEW_ROWS: i64 = 40;
pub const CLERK: &str = "clerk";
pub const VISITOR: &str = "visitor";

#[derive(Clone, Copy, Debug, Eq, PartialEq, clap::ValueEnum)]
pub enum Beside {
    /// Rows that always change, each watched from every node: what a deposed node gets wrong.
    Beacons,
    /// One transaction that replaces 300,000 rows.
    Bulk,
    /// One transaction that replaces a column, an index and a function.
    Schema,
    /// One transaction that writes a row and replaces a function, but changes no table.
    Functions,
    /// Writes on many shards that are rolled back to savepoints, between writes that stay.
    Savepoints,
    /// Sequences, each drawn from on every node, and ledgers that rely on their order.
    Sequences,
    /// `COPY` in and out, small and in pieces, and some that must fail.
    Copy,
    /// Inserts that race with a cancel request or a `statement_timeout`.
    Cancel,
    /// Races against foreign keys, a unique index, and a check over two counters beside a local index.
    Constraints,
    /// One transaction that grants or revokes, and changes a password.
    Rights,
    /// Frozen views of a table that is updated, truncated and spread afresh meanwhile.
    Reports,
    /// Contended calls that move money among four rows, and that fail, are canceled or are resent.
    Transfers,
    /// Payments that copy the running balances of hot rows to other shards, alone and in pipelines.
    Ledger,
    /// Blocks that add to one row and assign to it, beside readers of that row.
    Doors,
    /// Transactions that stay open until a bystander, who needs other rows, has been served.
    Bystanders,
    /// The same, and also readers that are still running, or that store what they read.
    Readers,
    /// New indexes, constraints and columns, each racing with a write.
    Migrations,
    /// A counter that only an advisory lock protects.
    AdvisoryLocks,
    /// `ORDER BY … LIMIT` by a key or an index, beside inserts and deletes.
    Pages,
    /// Triggers, and constraints that are deferred until the commit.
    Triggers,
    /// Changes of the schema that race with each other.
    Designs,
    /// Rows that expire, and are renewed meanwhile.
    Expiry,
    /// A consumer of the change feed of all the other work.
    Feed,
    /// That consumer keeps switching to new publications of the same tables.
    Switches,
    /// Indexes that are built while their table is written.
    Backfill,
    /// Workers that take jobs with `SKIP LOCKED`, beside readers of their queue.
    Jobs,
    /// Updates of so many rows that their LSNs in the feed span several timestamps.
    Batches,
}

impl Beside {
    pub fn subjects(self) -> Vec<Subject> {
        match self {
            Beside::Beacons => (0..BEACONS).map(Subject::Beacon).collect(),
            Beside::Bulk => vec![Subject::Bulk],
            Beside::Schema => vec![Subject::Schema],
            Beside::Functions => vec![Subject::Functions],
            Beside::Savepoints => vec![Subject::Savepoints],
            Beside::Rights => vec![Subject::Rights],
            Beside::Reports => vec![Subject::Reports],
            Beside::Sequences
            | Beside::Copy
            | Beside::Cancel
            | Beside::Constraints
            | Beside::Transfers
            | Beside::Ledger
            | Beside::Doors
            | Beside::Bystanders
            | Beside::Readers
            | Beside::Migrations
            | Beside::AdvisoryLocks
            | Beside::Pages
            | Beside::Triggers
            | Beside::Designs
            | Beside::Expiry
            | Beside::Feed
            | Beside::Switches
            | Beside::Jobs
            | Beside::Batches
            | Beside::Backfill => Vec::new(),
        }
    }

    pub fn sequences(self) -> Range<i64> {
        0..if self == Beside::Sequences { SEQUENCES } else { 0 }
    }
}

pub const SCHEMA: [&str; 2] = [
    "CREATE TABLE editions (subject bigint PRIMARY KEY, edition bigint NOT NULL)",
    "CREATE FUNCTION advance(p_subject bigint, p_edition bigint) RETURNS bigint
     LANGUAGE plpgsql AS $$
     BEGIN
         UPDATE editions SET edition = p_edition WHERE subject = p_subject AND edition < p_edition;
         IF NOT FOUND THEN
             RAISE EXCEPTION 'edition % is out of date', p_edition;
         END IF;
         RETURN p_edition;
     END $$",
];

#[derive(Clone, Copy, Debug, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
pub enum Subject {
    Beacon(i64),
    Bulk,
    Schema,
    Functions,
    Savepoints,
    /// Even editions let the clerk read, and odd ones do not. The visitor's password is the edition.
    Rights,
    Reports,
}

impl Subject {
    /// Its row in `editions`. The bulk's shares a shard with a fifth of its rows.
    fn key(self) -> i64 {
        match self {
            Subject::Bulk => 0,
            Subject::Schema => 1,
            Subject::Savepoints => 2,
            Subject::Rights => -1,
            Subject::Reports => -2,
            Subject::Functions => -3,
            Subject::Beacon(number) => 3 + number,
        }
    }

    /// What must exist before edition 0 is published.
    pub fn set_up(self) -> Vec<String> {
        let row = format!("INSERT INTO editions VALUES ({}, -1)", self.key());
        let few = format!("SELECT id, 0 FROM generate_series(1, {FEW_ROWS}) AS id");
        let tables = match self {
            Subject::Beacon(_) => vec![],
            Subject::Functions => vec!["CREATE ROLE author".into()],
            Subject::Bulk => vec![
                "CREATE TABLE bulk (heap bigint, id bigint, edition bigint, PRIMARY KEY (heap, id))"
                    .into(),
            ],
            Subject::Schema => vec![
                "CREATE TABLE shapes (id bigint PRIMARY KEY, stamp bigint)".into(),
                format!("INSERT INTO shapes {few}"),
            ],
            Subject::Savepoints => vec![
                "CREATE TABLE drafts (id bigint PRIMARY KEY, edition bigint NOT NULL)".into(),
                format!("INSERT INTO drafts {few}"),
            ],
            Subject::Rights => vec![
                format!("CREATE USER {CLERK} PASSWORD '{CLERK}'"),
                format!("CREATE USER {VISITOR}"),
                constant("permit", -1),
                "REVOKE EXECUTE ON FUNCTION permit FROM PUBLIC".into(),
            ],
            Subject::Reports => {
                vec!["CREATE TABLE figures (id bigint PRIMARY KEY, edition bigint NOT NULL)".into()]
            }
        };
        [vec![row], tables].concat()
    }

    /// The statements of one transaction.
    pub fn publish(self, edition: i64) -> Vec<String> {
        let guard = format!("SELECT advance({}, {edition})", self.key());
        let work = match self {
            Subject::Beacon(_) => vec![],
            Subject::Bulk => vec![
                "DELETE FROM bulk".into(),
                // Three shards get a fifth of the rows each, and the rest go everywhere.
                format!(
                    "INSERT INTO bulk SELECT CASE WHEN id % 5 < 3 THEN id % 5 ELSE id END, id, \
                     {edition} FROM generate_series({first}, {first} + {BULK_ROWS} - 1) AS id",
                    first = edition * BULK_SHIFT
                ),
            ],
            Subject::Schema => vec![
                "ALTER TABLE shapes DROP COLUMN stamp".into(),
                format!("ALTER TABLE shapes ADD COLUMN stamp bigint NOT NULL DEFAULT {edition}"),
                format!("CREATE INDEX shapes_{edition} ON shapes (stamp)"),
                constant("shape", edition),
            ],
            // Whose statements a redefinition restarts depends on whether a superuser owns it.
            Subject::Functions => {
                let owner = if edition % 100 < 50 { "shardline" } else { "author" };
                vec![
                    constant("tariff", edition),
                    format!("ALTER FUNCTION tariff() OWNER TO {owner}"),
                ]
            }
            Subject::Savepoints => vec![
                format!("UPDATE drafts SET edition = {edition} - 1"),
                "SAVEPOINT draft".into(),
                "UPDATE drafts SET edition = edition - 1000".into(),
                "DELETE FROM drafts WHERE id % 3 = 0".into(),
                "INSERT INTO drafts VALUES (-1, -1), (-2, -2)".into(),
                "ROLLBACK TO draft".into(),
                "DO $$ BEGIN
                     DELETE FROM drafts WHERE id % 2 = 0;
                     INSERT INTO drafts VALUES (1, -1);
                 EXCEPTION WHEN unique_violation THEN
                     UPDATE drafts SET edition = edition + 1;
                 END $$"
                    .into(),
            ],
            Subject::Rights => {
                let (verb, to) = if grants(edition) { ("GRANT", "TO") } else { ("REVOKE", "FROM") };
                vec![
                    constant("permit", edition),
                    format!("{verb} EXECUTE ON FUNCTION permit {to} {CLERK}"),
                    format!("{verb} SELECT ON editions {to} {CLERK}"),
                    format!("ALTER ROLE {VISITOR} PASSWORD '{edition}'"),
                ]
            }
            Subject::Reports => {
                let update = format!("UPDATE figures SET edition = {edition}");
                let spread = |by| format!("SELECT create_distributed_table('figures', '{by}')");
                match edition % 31 {
                    0 => vec![
                        "TRUNCATE figures".into(),
                        format!(
                            "INSERT INTO figures SELECT generate_series(1, {FEW_ROWS}), {edition}"
                        ),
                    ],
                    10 => vec![update, spread("edition")],
                    20 => vec![spread("id"), update],
                    _ => vec![update],
                }
            }
        };
        [vec![guard], work].concat()
    }

    pub fn changes_catalog(self, edition: i64) -> bool {
        match self {
            Subject::Schema | Subject::Functions | Subject::Rights => true,
            Subject::Reports => matches!(edition % 31, 0 | 10 | 20),
            Subject::Beacon(_) | Subject::Bulk | Subject::Savepoints => false,
        }
    }

    pub fn is_sent_in_steps(self, edition: i64) -> bool {
        match self {
            // A savepoint is allowed only in a block.
            Subject::Savepoints => true,
            // A block that changes the catalog mostly loses to the load, and the writer never retries.
            Subject::Rights => false,
            _ => edition % 2 == 1,
        }
    }

    /// The ways to read it. The first shows all of it.
    pub fn questions(self) -> Vec<String> {
        let summary =
            |table| format!("SELECT min(edition), max(edition), count(*), sum(id) FROM {table}");
        let guard = format!("SELECT edition FROM editions WHERE subject = {}", self.key());
        match self {
            Subject::Beacon(_) => vec![guard],
            Subject::Bulk => vec![
                summary("bulk"),
                summary("bulk WHERE heap = 0"),
                summary("bulk WHERE heap = 1"),
                guard,
                // It is repartitioned.
                summary("bulk JOIN (SELECT id FROM bulk) AS again USING (id)"),
            ],
            Subject::Schema => vec![
                "SELECT min(stamp), max(stamp), count(*), sum(id) FROM shapes WHERE stamp = shape()"
                    .into(),
                "SELECT shape()".into(),
                guard,
            ],
            Subject::Functions => vec![guard.replace(" FROM", ", tariff() FROM")],
            Subject::Savepoints => vec![summary("drafts"), guard],
            Subject::Rights => vec![guard, "SELECT permit()".into()],
            // The reader dawdles between the two.
            Subject::Reports => vec![format!("{guard}; {}", summary("figures"))],
        }
    }

    /// What an edition answers to one of the [`questions`](Self::questions).
    pub fn answer(self, question: usize, edition: i64) -> String {
        let summary = |first: i64, step: i64, count: i64| {
            let sum = count * first + step * count * (count - 1) / 2;
            format!("{edition},{edition},{count},{sum}")
        };
        match (self, question) {
            (Subject::Bulk, 0 | 4) => summary(edition * BULK_SHIFT, 1, BULK_ROWS),
            (Subject::Bulk, 1 | 2) => {
                summary(edition * BULK_SHIFT + question as i64 - 1, 5, BULK_ROWS / 5)
            }
            (Subject::Schema | Subject::Savepoints, 0) => summary(1, 1, FEW_ROWS),
            (Subject::Functions, _) => format!("{edition},{edition}"),
            (Subject::Reports, _) => format!("{edition},{}", summary(1, 1, FEW_ROWS)),
            _ => edition.to_string(),
        }
    }
}

/// Whether this edition of [`Subject::Rights`] lets the clerk read.
pub fn grants(edition: i64) -> bool {
    edition % 2 == 0
}

/// A function whose answer comes from the catalog alone.
fn constant(name: &str, edition: i64) -> String {
    format!(
        "CREATE OR REPLACE FUNCTION {name}() RETURNS bigint LANGUAGE plpgsql STABLE \
         AS $$ BEGIN RETURN {edition}; END $$"
    )
}
