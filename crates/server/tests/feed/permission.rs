//! A published or restored table expires rows only while its owner's permission stands.

use postgres::{Client, NoTls};

use super::{Reader, await_sweeps, code, create_slot, expiring_cluster, why_paused};
use crate::harness::{Cluster, ask, eventually, shardline, succeed};

const RESUME: &str = "SELECT shardline_resume_expiry('t')";
const OUT: &str = "ALTER PUBLICATION p DROP TABLE t";
const BACK: &str = "ALTER PUBLICATION p SET TABLE t";
const WRITE: &str = "INSERT INTO t VALUES ('2020-01-01')";
const ATTACH: &str = "ALTER TABLE whole ATTACH PARTITION t DEFAULT";
const CREATE_SLOT: &str = "SELECT pg_create_logical_replication_slot('$slot', 'pgoutput')";
const ADVANCE: &str = "SELECT pg_replication_slot_advance('$slot', pg_current_wal_lsn())";
const REFRESH: &str =
    "send SELECT FROM pg_catalog.pg_publication_tables t WHERE t.pubname IN ('p')";

/// What is done before the owner's permission, and after it.
type Case<'a> = (&'a [&'a str], &'a [&'a str]);

/// Each case has a database and a slot of this name, so that one round of sweeps serves them all.
struct Database<'a> {
    cluster: &'a Cluster,
    name: String,
    client: Client,
}

impl Database<'_> {
    fn create(cluster: &Cluster, number: usize) -> Database<'_> {
        let (name, port) = (format!("case_{number}"), cluster.sql_port(0));
        cluster.connect(0).batch_execute(&format!("CREATE DATABASE {name}")).unwrap();
        let address = format!("host=127.0.0.1 port={port} user=shardline dbname={name}");
        let mut client = Client::connect(&address, NoTls).unwrap();
        let schema = "CREATE TABLE t (at date PRIMARY KEY, a int, b int) WITH (ttl_expiration_expression = 'at');
            CREATE TABLE whole (LIKE t) PARTITION BY RANGE (at); CREATE TABLE other (n int);
            CREATE PUBLICATION p FOR TABLE t; CREATE PUBLICATION q";
        client.batch_execute(schema).unwrap();
        Database { cluster, name, client }
    }

    /// SQL; or `send` and a replication command; or `read` and the publications for a stream.
    fn run(&mut self, step: &str) {
        let step = &step.replace("$slot", &self.name);
        let reader = || Reader::connect_to(self.cluster, 0, &self.name);
        let mut attempt = || match step.split_once(' ') {
            Some(("send", command)) => reader().query(command).map(drop),
            Some(("read", names)) => {
                let mut reader = reader();
                reader.0.block_on(reader.1.start(&self.name, names, 1)).map_err(code)
            }
            _ => self.client.batch_execute(step).map_err(|it| it.code().unwrap().code().into()),
        };
        eventually("the slot is free", || match attempt() {
            Err(code) if code == "55006" => false,
            Err(code) if code == "42704" && step.contains("typo") => true,
            done => done.map(|()| true).expect(step),
        });
    }
}

/// No case is paused after its permission. After its change each one is, or none.
fn check(cases: &[Case], are_paused: bool) {
    let (cluster, mut client) = expiring_cluster(1);
    let mut all = Vec::from_iter((0..cases.len()).map(|it| Database::create(&cluster, it)));
    let mut check_all = |all: &mut [Database], are_paused| {
        await_sweeps(&mut client);
        for (database, case) in all.iter_mut().zip(cases) {
            let why = why_paused(&mut database.client, "t");
            assert_eq!(why.contains("is paused"), are_paused, "{case:?}: {why}");
        }
    };
    for (database, (before, _)) in all.iter_mut().zip(cases) {
        before.iter().chain(&[RESUME]).for_each(|step| database.run(step));
    }
    check_all(&mut all, false);
    for (database, (_, change)) in all.iter_mut().zip(cases) {
        change.iter().for_each(|step| database.run(step));
        database.run("INSERT INTO t VALUES ('2021-01-01')");
    }
    check_all(&mut all, are_paused);
    for (database, case) in all.iter_mut().zip(cases) {
        let has_slot =
            "SELECT count(*) FROM pg_replication_slots WHERE slot_name = current_database()";
        let is_kept = are_paused || ask(&mut database.client, has_slot) == "1";
        let rows = ask(&mut database.client, "SELECT count(*) FROM t WHERE at = '2021-01-01'");
        assert_eq!(rows == "1", is_kept, "{case:?}");
        database.run(RESUME);
    }
    check_all(&mut all, false);
}

#[test]
fn any_change_of_a_tables_publications_ends_the_permission() {
    const BY_ROOT: &[&str] = &[ATTACH, "ALTER PUBLICATION p SET TABLE whole"];
    let cases: &[Case] = &[
        (&[], &[OUT]),
        (&[], &[OUT, BACK]),
        (&[], &["BEGIN", OUT, WRITE, BACK, "COMMIT"]),
        (&[], &[&format!("DO 'BEGIN {OUT}; {BACK}; END'")]),
        (&[], &["ALTER PUBLICATION p SET TABLE t WHERE (at IS NULL)", BACK]),
        (&[], &["ALTER PUBLICATION p SET TABLE t (at)", BACK]),
        (&[], &["ALTER PUBLICATION p SET (publish = 'delete')"]),
        (&[], &["ALTER PUBLICATION p SET (publish_expiry = false)"]),
        (&[], &["ALTER PUBLICATION p SET (real_time_order = false)"]),
        (&[], &["ALTER PUBLICATION p RENAME TO r", "ALTER PUBLICATION r RENAME TO p"]),
        (&[], &["DROP PUBLICATION p; CREATE PUBLICATION p FOR TABLE t"]),
        (&[], &["ALTER PUBLICATION q ADD TABLE t", "DROP PUBLICATION q"]),
        (&[], &["CREATE PUBLICATION everything FOR ALL TABLES"]),
        (&["ALTER PUBLICATION p RENAME TO old"], &["CREATE PUBLICATION p"]),
        (&[OUT], &[BACK, OUT]),
        (BY_ROOT, &["ALTER PUBLICATION p SET (publish_via_partition_root)"]),
        (&["DROP PUBLICATION p"], &["CREATE PUBLICATION p FOR TABLES IN SCHEMA public"]),
    ];
    check(cases, true);
}

#[test]
fn any_change_of_a_published_table_ends_the_permission() {
    const SWAP: &str =
        "ALTER TABLE t RENAME a TO c; ALTER TABLE t RENAME b TO a; ALTER TABLE t RENAME c TO b";
    const ANEW: &str = "DROP TABLE t;
        CREATE TABLE t PARTITION OF whole DEFAULT WITH (ttl_expiration_expression = 'at');
        ALTER TABLE t REPLICA IDENTITY FULL";
    const BY_ROOT: &[&str] = &[ATTACH, "ALTER PUBLICATION p SET TABLE whole"];
    let cases: &[Case] = &[
        (&[], &["ALTER TABLE t RENAME TO u; ALTER TABLE u RENAME TO t"]),
        (&[], &["ALTER SCHEMA public RENAME TO s; ALTER SCHEMA s RENAME TO public"]),
        (&["CREATE SCHEMA s"], &["ALTER TABLE t SET SCHEMA s; ALTER TABLE s.t SET SCHEMA public"]),
        (&[], &[SWAP, SWAP]),
        (&[], &["ALTER TABLE t ADD c timestamptz DEFAULT now()"]),
        (&[], &["ALTER TABLE t ADD c int", "ALTER TABLE t DROP c"]),
        (&["ALTER TABLE t DROP a"], &["ALTER TABLE t ADD a int DEFAULT 5"]),
        (&[], &["ALTER TABLE t ALTER a TYPE int USING -a"]),
        (
            &["ALTER TABLE t ADD g int GENERATED ALWAYS AS (7) STORED"],
            &["ALTER TABLE t ALTER g DROP EXPRESSION"],
        ),
        (&[], &["ALTER TABLE t REPLICA IDENTITY FULL", "ALTER TABLE t REPLICA IDENTITY DEFAULT"]),
        (&[], &[ATTACH, "ALTER TABLE whole DETACH PARTITION t"]),
        (BY_ROOT, &["ALTER TABLE whole DETACH PARTITION t", ATTACH]),
        (BY_ROOT, &["ALTER TABLE whole RENAME TO entire", "ALTER TABLE entire RENAME TO whole"]),
        (&[ATTACH, BY_ROOT[1], "SELECT shardline_resume_expiry('whole')"], &[ANEW]),
        (&[], &["SELECT shardline_pause_expiry('t')"]),
    ];
    check(cases, true);
}

#[test]
fn any_change_of_who_reads_the_slots_ends_the_permission() {
    const DROP_SLOT: &str = "SELECT pg_drop_replication_slot('$slot')";
    const READ: &[&str] = &[CREATE_SLOT, "read p"];
    let cases: &[Case] = &[
        (&[], &[CREATE_SLOT]),
        (&[], &["BEGIN", CREATE_SLOT, DROP_SLOT, "COMMIT"]),
        (&[], &["send CREATE_REPLICATION_SLOT $slot TEMPORARY LOGICAL pgoutput"]),
        (READ, &[DROP_SLOT]),
        (READ, &["send DROP_REPLICATION_SLOT $slot WAIT", CREATE_SLOT, "read p"]),
        (READ, &["read q", "read p"]),
        (READ, &["read p,q"]),
        (READ, &["read typo", "read q"]),
        (READ, &[WRITE, ADVANCE]),
        (READ, &[REFRESH]),
    ];
    check(cases, true);
}

#[test]
fn the_permission_outlasts_what_leaves_a_table_sent_as_it_was() {
    let cases: &[Case] = &[
        (
            &[],
            &[
                "CREATE INDEX ON t (a)",
                "ALTER TABLE t ADD CHECK (a > 0)",
                "GRANT SELECT ON t TO PUBLIC",
            ],
        ),
        (&[], &["ALTER TABLE t SET (ttl_expiration_expression = 'at + 1')"]),
        (
            &[],
            &[
                "ALTER PUBLICATION p ADD TABLE other",
                "ALTER TABLE other ADD m int",
                "DROP PUBLICATION q",
            ],
        ),
        (&[], &["BEGIN", OUT, CREATE_SLOT, "ROLLBACK"]),
        (
            &[],
            &[
                "BEGIN",
                OUT,
                BACK,
                "SELECT pg_create_logical_replication_slot('own', 'pgoutput')",
                "SELECT pg_drop_replication_slot('own')",
                RESUME,
                "COMMIT",
            ],
        ),
        (&[CREATE_SLOT], &["read typo", "read p,q", "read q,p", "read p,q,typo", ADVANCE]),
    ];
    check(cases, false);
}

#[test]
fn a_stream_ends_the_permission_unless_it_continues_the_last() {
    let (cluster, mut client) = expiring_cluster(2);
    client.batch_execute("CREATE USER other REPLICATION").unwrap();
    create_slot(&mut client, "p");
    let start = |setting: &str, position| {
        let mut reader = Reader::connect(&cluster, 0);
        reader.query(setting).unwrap();
        eventually("the slot is free", || reader.start("p", position).is_ok());
        reader
    };
    let (same, mut days) = ("SELECT", 10..);
    // How the next stream begins, and how many of two acknowledged commits its start follows.
    for (setting, commits, is_paused) in [
        (same, 2, false),
        (same, 1, true),
        (same, 0, true),
        ("SET application_name = 'look'", 2, true),
        ("SET SESSION AUTHORIZATION other", 2, true),
    ] {
        let (mut reader, mut ends) = (start(same, 0), vec![0]);
        for day in days.by_ref().take(2) {
            client.batch_execute(&format!("INSERT INTO t VALUES ('2999-01-{day}')")).unwrap();
            ends.push(reader.next().unwrap().end);
        }
        let is_beyond = "SELECT count(*) FROM pg_replication_slots WHERE confirmed_flush_lsn >";
        let is_beyond = format!("{is_beyond} '{}'", postgres::types::PgLsn::from(ends[2]));
        eventually("a keepalive is acknowledged", || {
            reader.event().unwrap();
            reader.acknowledge(u64::MAX);
            ask(&mut client, &is_beyond) == "1"
        });
        drop(reader);
        client.batch_execute(RESUME).unwrap();
        drop(start(setting, ends[commits]));
        await_sweeps(&mut client);
        let why = why_paused(&mut client, "t");
        assert_eq!(why.contains("is paused"), is_paused, "{setting}, {commits}: {why}");
    }
}

#[test]
fn a_consumer_must_keep_the_rows_that_it_acknowledged_on_a_later_stream() {
    let (cluster, mut client) = expiring_cluster(1);
    create_slot(&mut client, "p");
    let mut reader = Reader::of(&cluster, 0, "p", 0);
    let ends = [1, 2].map(|day| {
        client.batch_execute(&format!("INSERT INTO t VALUES ('2999-01-0{day}')")).unwrap();
        reader.next().unwrap().end
    });
    drop(reader);
    let mut reader = Reader::of(&cluster, 0, "p", ends[1]);
    let end = postgres::types::PgLsn::from(ends[1]);
    let is_saved = format!("SELECT confirmed_flush_lsn >= '{end}' FROM pg_replication_slots");
    eventually("the rows are acknowledged", || {
        reader.event().unwrap();
        reader.acknowledge(u64::MAX);
        ask(&mut client, &is_saved) == "t"
    });
    drop(reader);
    client.batch_execute(RESUME).unwrap();
    drop(Reader::of(&cluster, 0, "p", ends[0]));
    await_sweeps(&mut client);
    assert!(why_paused(&mut client, "t").contains("is paused"));
}

/// Neither transaction sees the other's work, whichever commits first.
#[test]
fn a_permission_does_not_cover_a_change_that_was_still_open() {
    let (cluster, mut client) = expiring_cluster(2);
    let (client, other) = (&mut client, &mut cluster.connect(0));
    let slot =
        "SELECT pg_create_logical_replication_slot('s', 'pgoutput'), pg_drop_replication_slot('s')";
    for change in [&format!("{OUT}; {BACK}"), slot] {
        for (first, second) in [(change, RESUME), (RESUME, change)] {
            other.batch_execute(&format!("BEGIN; {first}")).unwrap();
            client.batch_execute(second).unwrap();
            // A resume whose schema has changed may also be refused.
            assert!(["", "40001"].contains(&&*ask(other, "COMMIT")));
            await_sweeps(client);
            assert!(why_paused(client, "t").contains("is paused"), "{first}, then {second}");
        }
    }
}

#[test]
fn a_subscription_that_is_made_while_a_migrations_commit_waits_finds_the_table_paused() {
    let (cluster, mut client) = expiring_cluster(2);
    let [mut migration, mut writer] = [0, 1].map(|node| cluster.connect(node));
    client.batch_execute("ALTER PUBLICATION p SET TABLE t WHERE (at IS NULL)").unwrap();
    migration.batch_execute(&format!("BEGIN; {BACK}")).unwrap();
    writer.batch_execute(&format!("BEGIN; {WRITE}")).unwrap();
    let commit = std::thread::spawn(move || migration.batch_execute("COMMIT").unwrap());
    create_slot(&mut client, "p");
    drop(Reader::of(&cluster, 0, "p", 0));
    writer.batch_execute(&format!("{RESUME}; COMMIT")).unwrap();
    commit.join().unwrap();
    assert_paused(&mut client, "have changed");
}

#[test]
fn migrations_and_slots_do_not_wait_for_each_other_to_end_a_permission() {
    let (cluster, mut client) = expiring_cluster(1);
    let open = &mut cluster.connect(0);
    client.batch_execute("CREATE TABLE u (n int); ALTER PUBLICATION p ADD TABLE u").unwrap();
    create_slot(&mut client, "p");
    client.batch_execute(&format!("{RESUME}, shardline_resume_expiry('u')")).unwrap();
    open.batch_execute("BEGIN; ALTER TABLE u RENAME TO v").unwrap();
    create_slot(open, "first");
    client.batch_execute("ALTER TABLE t RENAME TO s").unwrap();
    create_slot(&mut client, "second");
    drop(Reader::of(&cluster, 0, "p", 0));
    assert_eq!(ask(open, "SELECT count(*) FROM v"), "0", "they have waited for its end");
}

#[test]
fn a_sweep_that_is_under_way_stops_when_the_permission_ends() {
    let cluster = Cluster::start_with(1, &["--partitions", "1"]);
    let client = &mut cluster.connect(0);
    let schema = "CREATE TABLE private (at timestamptz); CREATE TABLE t (id int PRIMARY KEY, at date);
        INSERT INTO t SELECT generate_series(1, 20000), '2020-01-01'; CREATE PUBLICATION p FOR TABLE t;
        CREATE FUNCTION dawdle() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(0.2); RETURN NULL; END';
        CREATE TRIGGER slow AFTER DELETE ON t EXECUTE FUNCTION dawdle()";
    for step in [schema, RESUME, "ALTER TABLE t SET (ttl_expiration_expression = 'at')"] {
        client.batch_execute(step).unwrap();
    }
    let count = |client: &mut Client| ask(client, "SELECT count(*) FROM t").parse::<i32>().unwrap();
    eventually("the sweep has begun", || count(client) < 20000);
    create_slot(client, "p");
    let left = count(client);
    await_sweeps(client);
    assert!(left > 256 && count(client) >= left - 256, "{left}");
}

/// The one row of `t` stays, for the given reason, until expiry is resumed.
fn assert_paused(client: &mut Client, why: &str) {
    await_sweeps(client);
    assert_eq!(ask(client, "SELECT count(*) FROM t"), "1");
    assert!(why_paused(client, "t").contains(why), "{}", why_paused(client, "t"));
    let resume = format!(
        "SELECT pg_replication_slot_advance(slot_name, pg_current_wal_lsn()) FROM pg_replication_slots; {RESUME}"
    );
    eventually("the row has expired", || {
        await_sweeps(client);
        client.batch_execute(&resume).is_ok() && ask(client, "SELECT count(*) FROM t") == "0"
    });
}

/// Whoever acknowledges may have skipped the row, or only looked at it, or may lose it later.
#[test]
fn an_acknowledgment_alone_lets_no_row_expire() {
    let (cluster, mut client) = expiring_cluster(1);
    create_slot(&mut client, "p");
    client.batch_execute(WRITE).unwrap();
    let mut reader = Reader::of(&cluster, 0, "p", 0);
    for _ in 0..2 {
        await_sweeps(&mut client);
        reader.acknowledge(u64::MAX);
    }
    drop(reader);
    assert!(cluster.metrics(0).contains("\nshardline_expiry_paused_tables 1\n"));
    let report = cluster.command(&["finalize"]).output().unwrap().stderr;
    assert!(String::from_utf8(report).unwrap().contains("public.t in shardline: expiry"));
    assert_paused(&mut client, "its owner has not allowed expiry");
    assert!(cluster.metrics(0).contains("\nshardline_expiry_paused_tables 0\n"));
}

#[test]
fn a_permission_and_its_end_outlast_failovers_and_only_the_owner_gives_one() {
    let (cluster, mut client) = expiring_cluster(3);
    let kept = "CREATE TABLE kept (at date PRIMARY KEY) WITH (ttl_expiration_expression = 'at');
        ALTER PUBLICATION p ADD TABLE kept; CREATE ROLE stranger";
    for step in [kept, RESUME, "SELECT pg_create_logical_replication_slot('p', 'pgoutput')", WRITE]
    {
        client.batch_execute(step).unwrap();
    }
    Reader::connect(&cluster, 1).query("DROP_REPLICATION_SLOT p").unwrap();
    client.batch_execute("SELECT shardline_resume_expiry('kept')").unwrap();
    client.batch_execute(&format!("BEGIN; {RESUME}; ROLLBACK")).unwrap();
    for function in ["shardline_pause_expiry", "shardline_resume_expiry"] {
        assert_eq!(
            ask(&mut client, &format!("SET ROLE stranger; SELECT {function}('t')")),
            "42501"
        );
    }
    for node in 0..3 {
        cluster.kill(node);
        cluster.restart(node);
        cluster.wait();
    }
    let client = &mut cluster.connect(0);
    client.batch_execute("INSERT INTO kept TABLE t").unwrap();
    await_sweeps(client);
    assert_eq!(ask(client, "SELECT count(*) FROM kept"), "0");
    assert_paused(client, "have changed");
}

#[test]
fn a_restore_pauses_every_table_that_expires() {
    for change in
        [RESUME, "DROP TABLE t; CREATE TABLE t (at date) WITH (ttl_expiration_expression = 'at')"]
    {
        let (source, mut client) = expiring_cluster(1);
        client.batch_execute(change).unwrap();
        let (target, dir) =
            (Cluster::start_with(1, &["--partitions", "2"]), source.dir().join("saved"));
        succeed(shardline().args(["backup", &source.sql_address(0), "--to"]).arg(&dir));
        succeed(shardline().args(["restore", &target.sql_address(0), "--from"]).arg(&dir));
        let client = &mut target.connect(0);
        client.batch_execute(WRITE).unwrap();
        assert_paused(client, "is paused");
    }
}

#[test]
fn a_pause_covers_later_partitions_and_each_is_resumed_by_itself() {
    let (_cluster, mut client) = expiring_cluster(1);
    for step in [
        "CREATE TABLE whole (n int, at date) PARTITION BY LIST (n)",
        "SELECT shardline_pause_expiry('whole')",
        "CREATE TABLE one PARTITION OF whole FOR VALUES IN (1) WITH (ttl_expiration_expression = 'at');
        CREATE TABLE two PARTITION OF whole DEFAULT WITH (ttl_expiration_expression = 'at');
        INSERT INTO whole VALUES (1, '2020-01-01'), (2, '2020-01-01')",
    ] {
        client.batch_execute(step).unwrap();
    }
    for (table, left) in [("t", "3"), ("one", "2"), ("whole", "")] {
        client.batch_execute(&format!("SELECT shardline_resume_expiry('{table}')")).unwrap();
        await_sweeps(&mut client);
        assert_eq!(ask(&mut client, "SELECT sum(n) FROM whole"), left, "{table}");
    }
}

#[test]
fn the_order_that_is_nearest_to_a_partition_holds() {
    let (_cluster, mut client) = expiring_cluster(1);
    let expiry = "WITH (ttl_expiration_expression = 'at')";
    let make = |n| format!("CREATE TABLE p{n} PARTITION OF whole FOR VALUES IN ({n}) {expiry}");
    let fill = "INSERT INTO whole VALUES (1, '2020-01-01'), (2, '2020-01-01')";
    let (pause, resume) =
        ("SELECT shardline_pause_expiry('whole')", "SELECT shardline_resume_expiry('p1')");
    let (detach, attach) = (
        "ALTER TABLE whole DETACH PARTITION p1",
        "ALTER TABLE whole ATTACH PARTITION p1 FOR VALUES IN (1)",
    );
    client.batch_execute("CREATE TABLE whole (n int, at date) PARTITION BY LIST (n)").unwrap();
    for (steps, left) in [
        (&[pause, &make(1), resume, &make(2), fill][..], "2"),
        (&[pause, fill], "5"),
        (&[resume, detach, attach, "TRUNCATE whole", fill], "3"),
    ] {
        steps.iter().for_each(|step| client.batch_execute(step).unwrap());
        await_sweeps(&mut client);
        assert_eq!(ask(&mut client, "SELECT sum(n) FROM whole"), left, "{steps:?}");
    }
}

#[test]
fn a_parents_owner_cannot_resume_another_owners_partition() {
    let (_cluster, mut client) = expiring_cluster(1);
    let schema = "CREATE ROLE head; CREATE TABLE whole (at date) PARTITION BY RANGE (at);
        CREATE TABLE part PARTITION OF whole DEFAULT WITH (ttl_expiration_expression = 'at');
        ALTER TABLE whole OWNER TO head";
    client.batch_execute(schema).unwrap();
    let resume = "SET ROLE head; SELECT count(shardline_resume_expiry('whole'))";
    for (step, is_refused) in [
        ("SET ROLE head; SELECT shardline_pause_expiry('whole')", false),
        ("SELECT shardline_pause_expiry('part')", true),
        ("SELECT shardline_resume_expiry('part')", false),
        ("ALTER PUBLICATION p ADD TABLE part", true),
    ] {
        client.batch_execute(&format!("RESET ROLE; {step}")).unwrap();
        assert_eq!(ask(&mut client, resume) == "42501", is_refused, "{step}");
    }
}

#[test]
fn a_partition_keeps_its_parents_pause_when_it_is_detached() {
    let (_cluster, mut client) = expiring_cluster(1);
    for step in [
        "DROP TABLE t; CREATE TABLE whole (at date) PARTITION BY RANGE (at)",
        "SELECT shardline_pause_expiry('whole')",
        "CREATE TABLE t PARTITION OF whole DEFAULT WITH (ttl_expiration_expression = 'at')",
        WRITE,
        "ALTER TABLE whole DETACH PARTITION t",
    ] {
        client.batch_execute(step).unwrap();
    }
    assert_paused(&mut client, "paused by hand");
}

#[test]
fn a_trigger_of_expiry_deletes_nothing_from_a_paused_table() {
    let (_cluster, mut client) = expiring_cluster(2);
    let schema = "DROP TABLE t; CREATE TABLE t (at date);
        CREATE TABLE orders (at date) WITH (ttl_expiration_expression = 'at');
        CREATE FUNCTION clear() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN DELETE FROM t; RETURN NULL; END';
        CREATE TRIGGER clear AFTER DELETE ON orders FOR EACH ROW EXECUTE FUNCTION clear();
        SELECT shardline_pause_expiry('t')";
    for step in [schema, WRITE, "INSERT INTO orders TABLE t"] {
        client.batch_execute(step).unwrap();
    }
    let counts = "SELECT (SELECT count(*) FROM t) + (SELECT count(*) FROM orders)";
    await_sweeps(&mut client);
    assert_eq!(ask(&mut client, counts), "2");
    eventually("the view says why", || {
        why_paused(&mut client, "orders").contains("\"t\" is paused")
    });
    client.batch_execute(RESUME).unwrap();
    await_sweeps(&mut client);
    assert_eq!(ask(&mut client, counts), "0");
}

#[test]
fn an_owner_deletes_as_expiry_and_an_archive_keeps_the_rows() {
    const ON: &str = "SET LOCAL shardline.as_expiry = true";
    let cluster = Cluster::start_with(3, &["--partitions", "6"]);
    let client = &mut cluster.connect(0);
    let schema = "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 9);
        CREATE TABLE child (id int PRIMARY KEY REFERENCES t ON DELETE CASCADE); INSERT INTO child VALUES (1);
        CREATE PUBLICATION archive FOR TABLE t, child WITH (publish_expiry = false);
        CREATE PUBLICATION mirror FOR TABLE t; CREATE ROLE clerk; GRANT ALL ON t, child TO clerk";
    client.batch_execute(schema).unwrap();
    ["archive", "mirror"].into_iter().for_each(|name| create_slot(client, name));
    for (steps, outcome) in [
        ("SET LOCAL shardline.as_expiry = maybe; DELETE FROM t", "22023"),
        ("SET LOCAL shardline.as_expired = on; DELETE FROM t", "42602"),
        ("SELECT set_config('Shardline.expiry', 'on', true); DELETE FROM t", "42602"),
        (&format!("{ON}; SET LOCAL ROLE clerk; DELETE FROM t WHERE id = 5"), "42501"),
        (&format!("{ON}; TRUNCATE t CASCADE"), "0A000"),
        (
            &format!(
                "{ON}; WITH batch AS (DELETE FROM t WHERE id = 1 RETURNING *) SELECT string_agg(batch::text, '' ORDER BY id) FROM batch"
            ),
            "(1)",
        ),
        (&format!("{ON}; DELETE FROM t WHERE id < 9; INSERT INTO t VALUES (10)"), ""),
        ("DELETE FROM t WHERE id = 9", ""),
    ] {
        assert_eq!(ask(client, &format!("BEGIN; {steps}")), outcome, "{steps}");
        client.batch_execute("COMMIT").unwrap();
    }
    let [mut archive, mut mirror] = ["archive", "mirror"].map(|it| Reader::of(&cluster, 1, it, 0));
    assert_eq!([(); 2].map(|()| archive.next_text()), ["t(id=10)", "-t(id=9)"]);
    assert_eq!([(); 3].map(|()| mirror.next().unwrap().changes.len()), [1, 8, 1]);
}
