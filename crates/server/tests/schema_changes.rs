//! The schema can be changed under load: no client sees an error, and no write is lost or missed by
//! an index.

use std::error::Error;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering::Relaxed};

use postgres::Client;
use postgres::error::SqlState;
use postgres::types::private::BytesMut;
use postgres::types::{Format, IsNull, ToSql, Type, to_sql_checked};

use crate::harness::{Cluster, ask, eventually};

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

/// A statement that met a failover has changed nothing, and is sent again.
fn persist<T>(mut send: impl FnMut() -> Result<T, postgres::Error>) -> Result<T, postgres::Error> {
    loop {
        match send() {
            Err(error) if error.code() == Some(&SqlState::T_R_SERIALIZATION_FAILURE) => {}
            result => return result,
        }
    }
}

#[test]
fn a_partitioned_queue_loses_and_repeats_no_job_while_it_is_changed_and_a_node_dies() {
    const CLAIM: &str = "
        WITH next AS (SELECT queue, id FROM app.job WHERE claims = 0 ORDER BY id LIMIT 2 FOR UPDATE SKIP LOCKED)
        UPDATE app.job j SET claims = claims + 1 FROM next WHERE (j.queue, j.id) = (next.queue, next.id)";
    let cluster = Cluster::start_with(4, &["--partitions", "8"]);
    cluster.wait();
    let mut admin = cluster.connect(0);
    admin
        .batch_execute(
            "CREATE SCHEMA app;
             CREATE TABLE app.job (id bigint, queue bigint, claims int DEFAULT 0, PRIMARY KEY (id, queue))
                 PARTITION BY LIST (queue);
             CREATE TABLE app.rest PARTITION OF app.job DEFAULT",
        )
        .unwrap();

    let [sent, claimed, newest] = &[0; 3].map(AtomicI64::new);
    let stopped = &AtomicBool::new(false);
    std::thread::scope(|scope| {
        let _stop = Stop(stopped);
        for worker in 0..WRITERS {
            let mut client = cluster.connect(worker as u16 % 3);
            scope.spawn(move || {
                for id in
                    (worker..).step_by(WRITERS as usize).take_while(|_| !stopped.load(Relaxed))
                {
                    let send =
                        format!("INSERT INTO app.job VALUES ({id}, {})", newest.load(Relaxed));
                    sent.fetch_add(persist(|| client.execute(&send, &[])).unwrap() as i64, Relaxed);
                    claimed
                        .fetch_add(persist(|| client.execute(CLAIM, &[])).unwrap() as i64, Relaxed);
                }
            });
        }
        for queue in 1..=6 {
            let before = sent.load(Relaxed);
            eventually("more is sent", || sent.load(Relaxed) > before + 20);
            if queue == 3 {
                cluster.kill(3);
            }
            // Every other partition races with its own first jobs, which it must not leave behind.
            newest.store(queue - queue % 2, Relaxed);
            let attach =
                format!("CREATE TABLE app.q{queue} PARTITION OF app.job FOR VALUES IN ({queue})");
            if let Err(error) = persist(|| admin.batch_execute(&attach)) {
                assert_eq!((error.code(), queue % 2), (Some(&SqlState::CHECK_VIOLATION), 0));
            }
            newest.store(queue, Relaxed);
            let change = format!(
                "ALTER TABLE app.job ADD c{queue} int DEFAULT 1, ADD CONSTRAINT k{queue} CHECK (claims < 2) NOT VALID;
                 ALTER TABLE app.job VALIDATE CONSTRAINT k{queue};
                 CREATE TEMP TABLE seen ON COMMIT DROP AS SELECT count(*) FROM app.rest"
            );
            persist(|| admin.batch_execute(&change)).unwrap();
        }
    });

    assert_eq!(count(&mut admin, "app.job WHERE c6 = 1"), sent.load(Relaxed));
    assert_eq!(count(&mut admin, "app.job WHERE claims = 1"), claimed.load(Relaxed));
    assert_eq!(count(&mut admin, "app.rest WHERE to_regclass('app.q' || queue) IS NOT NULL"), 0);
}

#[test]
fn an_index_is_built_beside_writers_through_a_failover() {
    const ROWS: i64 = 40_000;
    let cluster = Cluster::start_with(4, &["--partitions", "8"]);
    let mut admin = cluster.connect(0);
    let setup = format!(
        "CREATE TABLE items (id bigint PRIMARY KEY, tag text, n bigint);
         INSERT INTO items SELECT i, 'T' || i, i FROM generate_series(1, {ROWS}) i"
    );
    admin.batch_execute(&setup).unwrap();
    let definition = "ON items (lower(tag)) WHERE n > 0";
    let (written, stopped) = (&AtomicI64::new(0), &AtomicBool::new(false));
    std::thread::scope(|scope| {
        let _stop = Stop(stopped);
        for node in 0..3 {
            let mut client = cluster.connect(node);
            scope.spawn(move || {
                while !stopped.load(Relaxed) {
                    let turn = written.fetch_add(1, Relaxed);
                    let (id, fresh) = (turn * 7919 % ROWS, ROWS + 1 + turn);
                    let write = match turn % 5 {
                        0 => format!("INSERT INTO items VALUES ({fresh}, 'T{fresh}', 1)"),
                        1 => format!("UPDATE items SET tag = 'U{fresh}' WHERE id = {id}"),
                        2 => format!("UPDATE items SET id = {fresh} WHERE id = {id}"),
                        3 => format!("UPDATE items SET n = -n WHERE id = {id}"),
                        _ => format!("DELETE FROM items WHERE id = {id}"),
                    };
                    client.batch_execute(&write).expect(&write);
                }
            });
        }
        let mut builder = cluster.connect(1);
        let build = format!("CREATE UNIQUE INDEX CONCURRENTLY built {definition}");
        let build = scope.spawn(move || builder.batch_execute(&build).unwrap());
        let progress = "pg_stat_progress_create_index JOIN pg_index ON indexrelid = index_relid
                        WHERE tuples_done > 0 AND blocks_done < blocks_total AND NOT indisvalid";
        eventually("it is under way", || count(&mut admin, progress) == 1);
        cluster.kill(3);
        cluster.restart(3);
        build.join().unwrap();
        cluster.wait();
    });
    assert_eq!(count(&mut admin, "pg_index WHERE NOT indisvalid"), 0);
    let through_index = "items WHERE n > 0 AND lower(tag) IN (SELECT lower(tag) FROM items)";
    assert_eq!(count(&mut admin, through_index), count(&mut admin, "items WHERE n > 0"));
    let size = "SELECT pg_relation_size('built')";
    let built: i64 = admin.query_one(size, &[]).unwrap().get(0);
    admin
        .batch_execute(&format!("DROP INDEX built; CREATE UNIQUE INDEX built {definition}"))
        .unwrap();
    assert_eq!(built, admin.query_one(size, &[]).unwrap().get::<_, i64>(0));

    // Only a concurrent build leaves its index behind when it fails.
    admin.batch_execute("INSERT INTO items VALUES (-1, 'a', 0), (-2, 'b', 0)").unwrap();
    for (how, left) in [("", 0), ("CONCURRENTLY", 1)] {
        let error = admin.batch_execute(&format!("CREATE UNIQUE INDEX {how} bad ON items (n)"));
        assert_eq!(error.unwrap_err().code().unwrap().code(), "23505");
        assert_eq!(count(&mut admin, "pg_index WHERE NOT indisvalid"), left);
    }
    assert_eq!(count(&mut admin, "items WHERE n = 0"), 2);
    admin.batch_execute("DROP INDEX CONCURRENTLY bad").unwrap();
}

#[test]
fn a_change_of_schema_gives_up_at_its_lock_timeout() {
    let cluster = Cluster::start_with(2, &["--partitions", "8"]);
    let [mut user, mut admin] = [0, 1].map(|node| cluster.connect(node));
    admin.batch_execute("CREATE TABLE t (id int PRIMARY KEY, n int)").unwrap();
    admin.batch_execute("SET lock_timeout = 50").unwrap();
    user.batch_execute("BEGIN; INSERT INTO t VALUES (1, 1)").unwrap();
    for change in [
        "ALTER TABLE t ADD note text",
        "CREATE INDEX CONCURRENTLY ON t (n)",
        "BEGIN; DROP TABLE t; COMMIT",
        "BEGIN; LOCK TABLE t NOWAIT",
    ] {
        let error = admin.batch_execute(change).expect_err(change);
        assert_eq!(error.code().unwrap().code(), "55P03", "{change}");
        admin.batch_execute("ROLLBACK").unwrap();
    }
    user.batch_execute("COMMIT").unwrap();
    admin.batch_execute("SET lock_timeout = '1min'").unwrap();
    admin.batch_execute("CREATE INDEX CONCURRENTLY ON t (n)").unwrap();
    assert_eq!(count(&mut admin, "pg_index WHERE indisvalid"), 2);
}

#[test]
fn the_weakest_lock_of_a_table_and_the_strongest_exclude_each_other() {
    let cluster = Cluster::start(2);
    let [mut holder, mut other] = [0, 1].map(|node| cluster.connect(node));
    holder.batch_execute("CREATE TABLE t (id int PRIMARY KEY)").unwrap();
    let (weakest, strongest) = ("LOCK t IN ACCESS SHARE MODE", "LOCK t IN ACCESS EXCLUSIVE MODE");
    for (held, wanted, outcome) in [
        (format!("BEGIN; {weakest}"), strongest, "55P03"),
        (format!("BEGIN READ ONLY; {weakest}"), strongest, "55P03"),
        (format!("BEGIN; {strongest}"), weakest, "55P03"),
        (format!("BEGIN; {weakest}"), "LOCK t IN EXCLUSIVE MODE", ""),
    ] {
        holder.batch_execute(&held).unwrap();
        assert_eq!(ask(&mut other, &format!("BEGIN; {wanted} NOWAIT")), outcome, "{held}");
        other.batch_execute("ROLLBACK").unwrap();
        holder.batch_execute("COMMIT").unwrap();
        other.batch_execute(&format!("BEGIN; {strongest}; COMMIT")).unwrap();
    }
}

#[test]
fn a_migration_that_catches_a_lock_timeout_waits_once() {
    let cluster = Cluster::start(1);
    let [mut user, mut admin] = [(); 2].map(|()| cluster.connect(0));
    admin.batch_execute("CREATE TABLE t AS SELECT 1 AS n; CREATE SEQUENCE waits").unwrap();
    user.batch_execute("BEGIN; SELECT FROM t FOR UPDATE").unwrap();
    admin.batch_execute("SET lock_timeout = 200").unwrap();
    let migration = "DO $$ BEGIN
        BEGIN DELETE FROM t; EXCEPTION WHEN lock_not_available THEN PERFORM nextval('waits'); END;
        SET lock_timeout = 0; CREATE TABLE later (); END $$";
    admin.batch_execute(migration).unwrap();
    assert_eq!(ask(&mut admin, "SELECT nextval('waits')"), "2");
}

#[test]
fn an_index_whose_statement_is_ended_or_whose_node_dies_does_not_stay() {
    const CREATE: &str = "CREATE UNIQUE INDEX IF NOT EXISTS once ON t (request)";
    const UNFINISHED: &str = "pg_index WHERE NOT indisvalid";
    let cluster = Cluster::start_with(4, &["--partitions", "8"]);
    cluster.wait();
    let [mut admin, mut blocker] = [0, 1].map(|node| cluster.connect(node));
    let setup = "CREATE TABLE t (id int PRIMARY KEY, request int, pad text);
        INSERT INTO t SELECT i, i, repeat('x', 10) FROM generate_series(1, 100000) i";
    admin.batch_execute(setup).unwrap();
    for is_killed in [false, true] {
        // The row must be locked after the index is there, and before the last batch reads it.
        let build = loop {
            let mut builder = cluster.connect(3);
            let build = std::thread::spawn(move || builder.batch_execute(CREATE));
            while count(&mut admin, "pg_class WHERE relname = 'once'") == 0 {}
            blocker.batch_execute("BEGIN; DELETE FROM t WHERE id > 99900").unwrap();
            let progress = "pg_stat_progress_create_index WHERE blocks_done < 4";
            if count(&mut admin, progress) == 1 {
                break build;
            }
            blocker.batch_execute("ROLLBACK").unwrap();
            build.join().unwrap().unwrap();
            admin.batch_execute("DROP INDEX once").unwrap();
        };
        if is_killed {
            cluster.kill(3);
            assert!(build.join().unwrap().is_err());
            let query = format!("SELECT FROM {UNFINISHED}");
            eventually("it is dropped", || admin.query(&query, &[]).is_ok_and(|it| it.is_empty()));
        } else {
            let end = "SELECT pg_terminate_backend(pid) FROM pg_stat_progress_create_index";
            admin.batch_execute(end).unwrap();
            assert!(build.join().unwrap().is_err());
            eventually("it is dropped", || count(&mut admin, UNFINISHED) == 0);
        }
        blocker.batch_execute("ROLLBACK").unwrap();
    }
    persist(|| admin.batch_execute(CREATE)).unwrap();
    let duplicate = admin.batch_execute("INSERT INTO t VALUES (0, 99999)").unwrap_err();
    assert_eq!(duplicate.code(), Some(&SqlState::UNIQUE_VIOLATION));
}

#[test]
fn two_changes_do_not_both_commit_if_each_has_read_that_the_other_is_absent() {
    let cluster = Cluster::start(1);
    let [mut idle, mut first, mut second] = [(); 3].map(|()| cluster.connect(0));
    idle.batch_execute("CREATE TABLE busy (id int)").unwrap();
    for (number, (rival, outcome)) in [("unread", ""), ("awaited", "40001")].iter().enumerate() {
        idle.batch_execute("BEGIN; INSERT INTO busy VALUES (1)").unwrap();
        assert_eq!(ask(&mut first, "BEGIN; SELECT to_regclass('awaited') IS NULL"), "t");
        let change = format!("CREATE TABLE own{number} (); ALTER TABLE busy ADD c{number} int");
        first.batch_execute(&change).unwrap();
        let begun = commits_begun(&cluster);
        std::thread::scope(|scope| {
            let commit = scope.spawn(|| ask(&mut first, "COMMIT"));
            eventually("the commit waits", || commits_begun(&cluster) != begun);
            let absent = format!("BEGIN; SELECT to_regclass('own{number}') IS NULL");
            assert_eq!(ask(&mut second, &absent), "t");
            second.batch_execute(&format!("CREATE TABLE {rival} (); COMMIT")).unwrap();
            idle.batch_execute("ROLLBACK").unwrap();
            assert_eq!(commit.join().unwrap(), *outcome);
        });
    }
}

fn commits_begun(cluster: &Cluster) -> Option<String> {
    let url = format!("http://127.0.0.1:{}/metrics", cluster.http_port(0));
    let metrics = ureq::get(url).call().unwrap().body_mut().read_to_string().unwrap();
    metrics.lines().find(|line| line.contains("catalog_commit_begun")).map(Into::into)
}

/// Neither message runs a statement, but the block has seen what the schema refuses.
#[test]
fn an_error_at_parse_or_bind_is_a_read_of_the_schema() {
    let cluster = Cluster::start(3);
    let [mut admin, mut block] = [0, 1].map(|node| cluster.connect(node));
    admin.batch_execute("CREATE TABLE t (x date); CREATE TABLE seen (n int)").unwrap();
    let never = "SELECT FROM t WHERE x = $1";
    for (number, (query, change, is_related)) in [
        ("SELECT FROM u WHERE x = $1", "CREATE TABLE v ()", false),
        ("SELECT FROM u WHERE x = $1", "CREATE TABLE u (x date)", true),
        (never, "ALTER TABLE v ADD x int", false),
        (never, "ALTER TABLE t ALTER x TYPE text", true),
    ]
    .into_iter()
    .enumerate()
    {
        block
            .batch_execute(&format!("BEGIN; INSERT INTO seen VALUES ({number}); SAVEPOINT s"))
            .unwrap();
        let error = block.query(query, &[&Text("never")]).unwrap_err();
        let expected = [SqlState::UNDEFINED_TABLE, SqlState::INVALID_DATETIME_FORMAT];
        assert_eq!(error.code(), Some(&expected[number / 2]));
        block.batch_execute("ROLLBACK TO s").unwrap();
        admin.batch_execute(change).unwrap();
        let failure = block.batch_execute("COMMIT").err().map(|it| it.code().unwrap().clone());
        assert_eq!(failure, is_related.then_some(SqlState::T_R_SERIALIZATION_FAILURE), "{change}");
    }
}

/// A parameter of any type, which the server has to read.
#[derive(Debug)]
struct Text(&'static str);

impl ToSql for Text {
    fn to_sql(&self, _: &Type, out: &mut BytesMut) -> Result<IsNull, Box<dyn Error + Send + Sync>> {
        out.extend_from_slice(self.0.as_bytes());
        Ok(IsNull::No)
    }

    fn accepts(_: &Type) -> bool {
        true
    }

    fn encode_format(&self, _: &Type) -> Format {
        Format::Text
    }

    to_sql_checked!();
}

/// The connection reads these values itself, and a change of schema has no plan.
#[test]
fn a_value_refused_to_copy_execute_or_a_change_is_a_read_of_the_schema() {
    let cluster = Cluster::start(3);
    let [mut admin, mut block] = [0, 1].map(|node| cluster.connect(node));
    admin.batch_execute("CREATE TABLE seen (n int)").unwrap();
    let mut missed = Vec::new();
    for refused in [
        "COPY t FROM STDIN",
        "EXECUTE p('a')",
        "ALTER TABLE t ALTER x SET DEFAULT 'a'",
        "CREATE TABLE u AS SELECT FROM t WHERE x = 'a'",
    ] {
        for (change, is_related) in [("ALTER TABLE t ALTER x TYPE text", true), ("SELECT", false)] {
            admin.batch_execute("DROP TABLE IF EXISTS t; CREATE TABLE t (x int)").unwrap();
            block.batch_execute("PREPARE p AS SELECT FROM t WHERE x = $1").unwrap();
            block.batch_execute("BEGIN; INSERT INTO seen VALUES (1); SAVEPOINT s").unwrap();
            let error = match refused.starts_with("COPY") {
                true => {
                    let mut rows = block.copy_in(refused).unwrap();
                    std::io::Write::write_all(&mut rows, b"a\n").unwrap();
                    rows.finish().unwrap_err()
                }
                false => block.batch_execute(refused).unwrap_err(),
            };
            assert_eq!(error.code(), Some(&SqlState::INVALID_TEXT_REPRESENTATION));
            block.batch_execute("ROLLBACK TO s").unwrap();
            admin.batch_execute(change).unwrap();
            let failure = block.batch_execute("COMMIT").err().map(|it| it.code().unwrap().clone());
            let expected = is_related.then_some(SqlState::T_R_SERIALIZATION_FAILURE);
            missed.extend((failure != expected).then_some((refused, change)));
            block.batch_execute("DEALLOCATE p").unwrap();
        }
    }
    assert!(missed.is_empty(), "{missed:#?}");
}

/// Its commit validates nothing, since it has not written.
#[test]
fn a_block_that_missed_a_table_does_not_read_what_was_written_with_it() {
    let cluster = Cluster::start(3);
    let [mut admin, mut block] = [0, 1].map(|node| cluster.connect(node));
    admin.batch_execute("CREATE TABLE version (n int); INSERT INTO version VALUES (0)").unwrap();
    for (made, is_related) in [("other", false), ("t", true)] {
        block.batch_execute("BEGIN; SELECT FROM pg_class WHERE relname = 't'").unwrap();
        admin.batch_execute("BEGIN; UPDATE version SET n = n + 1 RETURNING n").unwrap();
        let ended = std::thread::scope(|scope| {
            let read = scope.spawn(|| {
                block.batch_execute("SELECT n FROM version")?;
                block.batch_execute("COMMIT")
            });
            let mut watcher = cluster.connect(2);
            eventually("the block waits", || {
                ask(&mut watcher, "SELECT count(*) FROM shardline_lock_waits") != "0"
            });
            admin.batch_execute(&format!("CREATE TABLE {made} (x int); COMMIT")).unwrap();
            read.join().unwrap()
        });
        let failure = ended.err().map(|it| it.code().unwrap().clone());
        assert_eq!(failure, is_related.then_some(SqlState::T_R_SERIALIZATION_FAILURE));
    }
}

/// It may be rolled back, and then nothing validates what it has been shown.
#[test]
fn a_block_that_has_written_and_missed_a_table_does_not_read_what_was_written_with_it() {
    let cluster = Cluster::start(3);
    let [mut admin, mut block, mut watcher] = [0, 1, 2].map(|node| cluster.connect(node));
    let setup =
        "CREATE TABLE version (id int PRIMARY KEY, n int); INSERT INTO version VALUES (1, 0);
        CREATE TABLE notes (n int)";
    admin.batch_execute(setup).unwrap();
    for read in ["SELECT n FROM version", "UPDATE version SET n = 0 WHERE id = 1 AND n = 1"] {
        for (made, is_related) in [("other", false), ("t", true)] {
            admin.batch_execute("DROP TABLE IF EXISTS other, t; UPDATE version SET n = 0").unwrap();
            block.batch_execute("BEGIN; INSERT INTO notes VALUES (1)").unwrap();
            block.batch_execute("SELECT FROM pg_class WHERE relname = 't'").unwrap();
            admin.batch_execute("BEGIN; UPDATE version SET n = n + 1 RETURNING n").unwrap();
            let ended = std::thread::scope(|scope| {
                let read = scope.spawn(|| block.batch_execute(read));
                eventually("the block waits", || {
                    ask(&mut watcher, "SELECT count(*) FROM shardline_lock_waits") != "0"
                });
                admin.batch_execute(&format!("CREATE TABLE {made} (x int); COMMIT")).unwrap();
                read.join().unwrap()
            });
            let failure = ended.err().map(|it| it.code().unwrap().clone());
            assert_eq!(
                failure,
                is_related.then_some(SqlState::T_R_SERIALIZATION_FAILURE),
                "{read}"
            );
            block.batch_execute("ROLLBACK").unwrap();
        }
    }
}

/// Or the block would go on under the new columns, with an error of the old ones.
#[test]
fn a_copy_does_not_refuse_a_value_by_columns_that_have_changed_since_it_began() {
    let cluster = Cluster::start(3);
    let [mut admin, mut block] = [0, 1].map(|node| cluster.connect(node));
    for (change, expected) in [
        ("ALTER TABLE t ALTER x TYPE text", SqlState::T_R_SERIALIZATION_FAILURE),
        ("ALTER TABLE t ADD y int", SqlState::T_R_SERIALIZATION_FAILURE),
        ("DROP TABLE t", SqlState::UNDEFINED_TABLE),
        ("CREATE INDEX ON t (x)", SqlState::INVALID_TEXT_REPRESENTATION),
    ] {
        admin.batch_execute("DROP TABLE IF EXISTS t; CREATE TABLE t (x int)").unwrap();
        block.batch_execute("BEGIN; SAVEPOINT s").unwrap();
        let mut rows = block.copy_in("COPY t FROM STDIN").unwrap();
        admin.batch_execute(change).unwrap();
        std::io::Write::write_all(&mut rows, b"a\n").unwrap();
        assert_eq!(rows.finish().unwrap_err().code(), Some(&expected), "{change}");
        block.batch_execute("ROLLBACK").unwrap();
    }
}

#[test]
fn a_migration_that_catches_a_refusal_outlasts_changes_of_other_tables() {
    let cluster = Cluster::start(3);
    let [mut admin, mut block] = [0, 1].map(|node| cluster.connect(node));
    let tables = "CREATE TABLE t (x int, s text); INSERT INTO t VALUES (NULL, 'a');
        CREATE TABLE seen (n int); CREATE SCHEMA tenant; CREATE TABLE tenant.t (x int)";
    admin.batch_execute(tables).unwrap();
    let refused = [
        "ALTER x SET NOT NULL",
        "ADD CHECK (s = 'b')",
        "ALTER s TYPE int USING s::int",
        "ALTER x SET DEFAULT 'a'",
    ];
    for (n, change) in refused.iter().enumerate() {
        let caught = format!("BEGIN ALTER TABLE t {change}; EXCEPTION WHEN others THEN END");
        block.batch_execute(&format!("BEGIN; DO $$ {caught} $$")).unwrap();
        let others = format!("CREATE TABLE u{n} (x int); ALTER TABLE tenant.t ADD c{n} int");
        admin.batch_execute(&others).unwrap();
        block.batch_execute("INSERT INTO seen VALUES (1); COMMIT").expect(change);
    }
}

#[test]
fn the_older_foreign_key_acts_first_though_it_was_made_beside_another_change() {
    let cluster = Cluster::start(1);
    let [mut admin, mut other] = [(); 2].map(|()| cluster.connect(0));
    let setup = "CREATE TABLE parent (id int PRIMARY KEY); INSERT INTO parent VALUES (1);
        CREATE TABLE child AS TABLE parent";
    admin.batch_execute(setup).unwrap();
    let add = "ALTER TABLE child ADD FOREIGN KEY (id) REFERENCES parent";
    other.batch_execute("BEGIN; CREATE TABLE unrelated ()").unwrap();
    admin.batch_execute(&format!("{add} ON DELETE CASCADE")).unwrap();
    other.batch_execute("COMMIT").unwrap();
    admin.batch_execute(&format!("{add}; {add}")).unwrap();
    assert_eq!(ask(&mut admin, "DELETE FROM parent RETURNING id"), "1");
}

#[test]
fn a_foreign_key_that_fails_on_a_big_table_does_not_stay() {
    let cluster = Cluster::start(2);
    let mut admin = cluster.connect(0);
    let setup = "CREATE TABLE parents (id int PRIMARY KEY); INSERT INTO parents VALUES (0);
        CREATE TABLE t AS SELECT i / 2000 AS parent, repeat('x', 1000) FROM generate_series(1, 2000) i";
    admin.batch_execute(setup).unwrap();
    let add = "ALTER TABLE t ADD CONSTRAINT known FOREIGN KEY (parent) REFERENCES parents";
    let (orphan, mend) = ("INSERT INTO t VALUES (1)", "DELETE FROM t WHERE parent = 1");
    let is_valid = "SELECT convalidated FROM pg_constraint WHERE conname = 'known'";
    let answers = [add, orphan, mend, add, orphan, is_valid].map(|it| ask(&mut admin, it));
    assert_eq!(answers, ["23503", "", "", "", "23503", "t"]);
}
