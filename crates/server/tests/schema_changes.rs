//! The schema can be changed under load: no client sees an error, and no write is lost or missed by
//! an index.

mod harness;

use std::sync::atomic::{AtomicBool, AtomicI64, Ordering::Relaxed};

use harness::{Cluster, eventually};
use postgres::Client;

const ACCOUNTS: i64 = 20;
const WRITERS: i64 = 4;

const SCHEMA: &str = "
    CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint NOT NULL, spare int);
    CREATE TABLE entries (id bigint NOT NULL, account bigint, tag text);
    CREATE FUNCTION pay(entry bigint, source bigint, target bigint) RETURNS void
    LANGUAGE plpgsql AS $$ BEGIN
        UPDATE accounts SET balance = balance - 1 WHERE id = source;
        UPDATE accounts SET balance = balance + 1 WHERE id = target;
        INSERT INTO entries (id, account, tag) VALUES (entry, target, 'T' || entry);
    END $$";

/// Each moves, indexes, checks or reshapes rows that are being written.
const CHANGES: &[&str] = &[
    "CREATE INDEX ON entries (account)",
    "ALTER TABLE accounts ADD COLUMN note text NOT NULL DEFAULT 'none'",
    "ALTER TABLE entries ADD PRIMARY KEY (id)",
    "ALTER TABLE accounts DROP COLUMN spare",
    "ALTER TABLE entries ADD FOREIGN KEY (account) REFERENCES accounts",
    "CREATE UNIQUE INDEX ON entries (lower(tag))",
    "ALTER TABLE accounts ADD CHECK (balance > -1000000)",
    "SELECT create_distributed_table('entries', 'account')",
    "ALTER TABLE accounts ALTER balance TYPE numeric(18, 2)",
    "CREATE INDEX ON accounts (balance)",
];

fn count(client: &mut Client, rows: &str) -> i64 {
    client.query_one(&format!("SELECT count(*) FROM {rows}"), &[]).unwrap().get(0)
}

/// Stops the writers even if the test fails.
struct Stop<'a>(&'a AtomicBool);

impl Drop for Stop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

#[test]
fn payments_go_on_through_changes_of_schema() {
    let cluster = Cluster::start(3);
    let mut admin = cluster.connect(0);
    admin.batch_execute(SCHEMA).unwrap();
    admin
        .execute("INSERT INTO accounts SELECT generate_series(0, $1::bigint - 1), 0", &[&ACCOUNTS])
        .unwrap();

    let (paid, stopped) = (&AtomicI64::new(0), &AtomicBool::new(false));
    std::thread::scope(|scope| {
        let _stop = Stop(stopped);
        for writer in 0..WRITERS {
            let mut client = cluster.connect(writer as u16 % 3);
            let pay = client.prepare("SELECT pay($1, $2, $3)").unwrap();
            scope.spawn(move || {
                for entry in
                    (writer..).step_by(WRITERS as usize).take_while(|_| !stopped.load(Relaxed))
                {
                    client.execute(&pay, &[&entry, &(entry % 7), &(entry % ACCOUNTS)]).unwrap();
                    paid.fetch_add(1, Relaxed);
                }
            });
        }
        let let_payments_pass = || {
            let before = paid.load(Relaxed);
            eventually("more is paid", || paid.load(Relaxed) > before + 50);
        };
        for change in CHANGES {
            let_payments_pass();
            admin.batch_execute(change).expect(change);
        }
        let_payments_pass();
    });

    // The table, and each of its indexes, has every acknowledged payment once.
    for entries in [
        "entries",
        "entries WHERE account IN (SELECT id FROM accounts)",
        "entries WHERE id IN (SELECT id FROM entries)",
        "entries WHERE lower(tag) IN (SELECT 't' || id FROM entries)",
    ] {
        assert_eq!(count(&mut admin, entries), paid.load(Relaxed), "{entries}");
    }
    assert_eq!(
        count(&mut admin, "accounts WHERE balance IN (SELECT balance FROM accounts)"),
        ACCOUNTS
    );
    let wrong = "accounts a WHERE note <> 'none' OR balance <>
        (SELECT count(*) FILTER (WHERE account = a.id) - count(*) FILTER (WHERE id % 7 = a.id)
         FROM entries)";
    assert_eq!(count(&mut admin, wrong), 0);
}
