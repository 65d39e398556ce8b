//! What is slow, and who did what. Neither answer has a constant or a parameter in it.

use std::thread::scope;

use crate::harness::{Cluster, eventually};
use crate::sessions::{ask, log_in, wait_in};

const SCHEMA: &str = "CREATE TABLE cards (id int PRIMARY KEY, pin text); INSERT INTO cards SELECT generate_series(1, 50);
    CREATE FUNCTION set_pin(card int, new_pin text) RETURNS void LANGUAGE plpgsql AS
        $$ BEGIN UPDATE cards SET pin = new_pin WHERE id = card; END $$;
    CREATE USER gate PASSWORD 'pw'; GRANT ALL ON cards TO gate";

#[test]
fn statements_are_summed_over_the_cluster() {
    let cluster = Cluster::start(3);
    let mut admin = cluster.connect(0);
    ask(&mut admin, SCHEMA);
    ask(&mut admin, "CREATE EXTENSION pg_stat_statements");
    assert_eq!(ask(&mut admin, "SELECT pg_stat_statements_reset()"), "");
    for node in 0..3 {
        let mut client = cluster.connect(node);
        for card in 1..=10 {
            ask(&mut client, &format!("SELECT set_pin({card}, 'secret')"));
            client.execute("SELECT set_pin($1, $2)", &[&card, &"secret"]).unwrap();
        }
        assert_eq!(ask(&mut client, "INSERT INTO cards VALUES (1)"), "23505");
    }
    ask(&mut admin, "BEGIN; SELECT FROM cards WHERE id = 2 FOR UPDATE");
    let waiter = wait_in(
        cluster.connect(1),
        "DELETE FROM cards WHERE id = 2",
        "tuple",
        &mut cluster.connect(2),
    );
    ask(&mut admin, "COMMIT");
    waiter();

    let mut of = |query: &str, columns: &str| {
        ask(
            &mut admin,
            &format!("SELECT {columns} FROM pg_stat_statements WHERE query = '{query}'"),
        )
    };
    assert_eq!(
        of(
            "SELECT set_pin($1, $2)",
            "toplevel, calls, rows, partitions >= 60, p99_exec_time >= mean_exec_time"
        ),
        "t|60|60|t|t"
    );
    assert_eq!(
        of(
            "UPDATE cards SET pin = new_pin WHERE id = card",
            "toplevel, calls, rows, total_exec_time > 0"
        ),
        "f|60|60|t"
    );
    assert_eq!(of("INSERT INTO cards VALUES ($1)", "calls, errors, rows"), "3|3|0");
    assert_eq!(
        of(
            "DELETE FROM cards WHERE id = $1",
            "lock_waits, lock_wait_time BETWEEN 0.001 AND total_exec_time"
        ),
        "1|t"
    );
    let mut gate = log_in(&cluster, "gate");
    assert_eq!(
        ask(&mut gate, "SELECT DISTINCT query FROM pg_stat_statements"),
        "<insufficient privilege>"
    );
    assert_eq!(ask(&mut gate, "SELECT pg_stat_statements_reset()"), "42501");
}

#[test]
fn slow_statements_and_long_waits_are_logged_if_a_superuser_says_so() {
    let cluster = Cluster::start(3);
    let mut admin = cluster.connect(0);
    ask(&mut admin, SCHEMA);
    assert_eq!(
        ask(
            &mut admin,
            "ALTER ROLE gate SET log_min_duration_statement = '500ms'; ALTER ROLE gate SET log_lock_waits = on"
        ),
        ""
    );
    let mut gate = log_in(&cluster, "gate");
    assert_eq!(ask(&mut gate, "SET log_lock_waits = off"), "42501");
    ask(&mut gate, "ALTER ROLE gate RESET ALL");
    let holder = ask(
        &mut admin,
        "BEGIN; UPDATE cards SET pin = 'secret' WHERE id = 2; SELECT pg_backend_pid()",
    );
    let waiter = wait_in(
        log_in(&cluster, "gate"),
        "SELECT set_pin(2, 'secret')",
        "tuple",
        &mut cluster.connect(2),
    );
    let has_line = |words: &[&str]| {
        cluster.messages(1).lines().any(|line| words.iter().all(|it| line.contains(it)))
    };
    eventually("the wait is logged", || {
        has_line(&["still waiting", "cards", &format!("holder_pid={holder}")])
    });
    ask(&mut admin, "COMMIT");
    waiter();
    assert!(
        has_line(&["a slow statement", "gate", "SELECT set_pin($1, $2)"]) && !has_line(&["secret"])
    );
}

#[test]
fn a_slow_line_has_its_trace_its_application_and_where_the_time_went() {
    let cluster = Cluster::start(3);
    let (mut holder, mut client) = (cluster.connect(0), cluster.connect(1));
    ask(&mut holder, SCHEMA);
    ask(
        &mut client,
        "SET application_name = 'tap-service'; SET log_min_duration_statement = '200ms'",
    );
    let trace = |id: u32| format!("/*traceparent='00-{id:032x}-00f067aa0ba902b7-01'*/");
    let line_with = |id: u32, message: &str| {
        let (all, id) = (cluster.messages(1), format!("trace_id=\"{id:032x}\""));
        let line = all.lines().find(|it| it.contains(&id) && it.contains(message)).expect(&all);
        assert!(line.contains("application=\"tap-service\""), "{line}");
        line.to_owned()
    };
    let millis = |line: &str, phase: &str| -> f64 {
        let (_, rest) = line.split_once(&format!(" {phase}_ms=")).expect(line);
        rest.split(' ').next().unwrap().parse().unwrap()
    };

    ask(&mut holder, "BEGIN; UPDATE cards SET pin = 'held' WHERE id = 2");
    // The comment is beyond what `pg_stat_activity` keeps.
    let sql = format!("SELECT set_pin(2, '{}') {}", "x".repeat(2000), trace(1));
    let waiter = wait_in(client, sql.leak(), "tuple", &mut cluster.connect(2));
    ask(&mut holder, "SELECT pg_sleep(0.3); COMMIT");
    let (mut client, _) = waiter();
    assert!(millis(&line_with(1, "a slow statement"), "locks") >= 250.0);

    ask(&mut client, &format!("BEGIN; SELECT set_pin(3, 'a') {}", trace(2)));
    (0..3).for_each(|_| drop(ask(&mut client, "SELECT pg_sleep(0.1)")));
    ask(&mut client, "COMMIT");
    assert!(millis(&line_with(2, "a slow transaction"), "execution") >= 250.0);
}

#[test]
fn a_deadlocks_error_names_its_rows() {
    let cluster = Cluster::start(3);
    ask(&mut cluster.connect(0), SCHEMA);
    let mut clients = [0, 2].map(|node| cluster.connect(node));
    for (client, card) in clients.iter_mut().zip([1, 2]) {
        ask(client, &format!("BEGIN; DELETE FROM cards WHERE id = {card}"));
    }
    let details = scope(|scope| {
        let threads = Vec::from_iter(clients.iter_mut().zip([2, 1]).map(|(client, card)| {
            scope.spawn(move || {
                let error =
                    client.batch_execute(&format!("DELETE FROM cards WHERE id = {card}")).err()?;
                Some((card, error.as_db_error().unwrap().detail().map(String::from)))
            })
        }));
        Vec::from_iter(threads.into_iter().filter_map(|it| it.join().unwrap()))
    });
    let [(card, Some(detail))] = &details[..] else { panic!("{details:?}") };
    let other = 3 - card;
    assert_eq!(
        *detail,
        format!(
            "The transaction waited for (id = {card}) in cards, while others waited for its (id = {other}) in cards."
        )
    );
}

fn audit_log(cluster: &Cluster) -> String {
    let files = (0..3).flat_map(|node| cluster.node_dir(node).join("audit").read_dir().unwrap());
    String::from_iter(files.map(|it| std::fs::read_to_string(it.unwrap().path()).unwrap()))
}

fn summary(line: &str) -> String {
    let event: serde_json::Value = serde_json::from_str(line).unwrap();
    ["event", "user", "object", "statement"]
        .map(|it| event[it].as_str().unwrap_or_default())
        .join("|")
}

#[test]
fn the_audit_log_has_logins_definitions_and_the_uses_of_chosen_tables() {
    let cluster = Cluster::start_with(3, &["--", "--audit-log"]);
    let mut admin = cluster.connect(0);
    ask(&mut admin, SCHEMA);
    let more = "CREATE VIEW masked AS SELECT id FROM cards; CREATE TABLE notes (id int PRIMARY KEY);
        CREATE TABLE uses (card int PRIMARY KEY REFERENCES cards ON DELETE CASCADE); INSERT INTO uses VALUES (49);
        GRANT ALL ON masked, notes TO gate; CREATE USER hr PASSWORD 'secret';
        CREATE ROLE shardline_audit; GRANT UPDATE, DELETE ON cards, uses TO shardline_audit";
    assert_eq!(ask(&mut admin, more), "");
    for user in ["hr", "secret"] {
        let config =
            format!("host=127.0.0.1 port={} user={user} password=wrong", cluster.sql_port(2));
        assert!(postgres::Client::connect(&config, postgres::NoTls).is_err());
    }
    let mut gate = log_in(&cluster, "gate");
    let statements = [
        "INSERT INTO notes VALUES (1)",
        "SELECT FROM cards WHERE id = 1",
        "SELECT set_pin(1, 'secret')",
        "DELETE FROM masked WHERE id = 50",
        "DO $$ BEGIN EXECUTE 'DELETE FROM cards WHERE id = 49'; END $$",
    ];
    statements.into_iter().for_each(|sql| assert_eq!(ask(&mut gate, sql), ""));

    let log = || audit_log(&cluster);
    for wanted in [
        "login|gate||",
        "login_failed|hr||",
        "login_failed|||",
        "ddl|shardline||CREATE USER hr PASSWORD $1",
        "update|gate|public.cards|SELECT set_pin($1, $2)",
        "use|gate|public.cards|DELETE FROM masked WHERE id = $1",
        "delete|gate|public.cards|DO $1",
        "delete|gate|public.uses|DO $1",
    ] {
        eventually(wanted, || log().lines().any(|line| summary(line) == wanted));
    }
    assert!(
        ["secret", "INTO notes", "SELECT FROM cards"].iter().all(|it| !log().contains(it)),
        "{}",
        log()
    );
}

#[test]
fn the_audit_log_has_what_is_done_indirectly() {
    let cluster = Cluster::start_with(3, &["--", "--audit-log"]);
    let mut admin = cluster.connect(0);
    ask(&mut admin, SCHEMA);
    let more = "CREATE TABLE fares (id int PRIMARY KEY) PARTITION BY RANGE (id);
        CREATE TABLE early PARTITION OF fares FOR VALUES FROM (0) TO (10);
        CREATE TABLE uses (card int PRIMARY KEY REFERENCES cards);
        CREATE MATERIALIZED VIEW copied AS SELECT * FROM uses; CREATE TABLE notes (id int PRIMARY KEY);
        CREATE ROLE sensitive; CREATE ROLE shardline_audit IN ROLE sensitive; GRANT SELECT ON notes TO sensitive;
        GRANT DELETE ON fares TO shardline_audit; GRANT INSERT ON early TO shardline_audit;
        GRANT SELECT, DELETE ON uses TO shardline_audit; GRANT INSERT ON notes TO PUBLIC;
        CREATE TABLE late PARTITION OF fares FOR VALUES FROM (10) TO (20)";
    assert_eq!(ask(&mut admin, more), "");
    assert_eq!(ask(&mut admin, "INSERT INTO late VALUES (10); INSERT INTO notes VALUES (1)"), "");
    let mut wanted = vec!["login_failed|gate||".to_owned()];
    for (sql, event, object) in [
        ("DELETE FROM late", "delete", "public.late"),
        ("INSERT INTO fares SELECT id FROM notes", "insert", "public.fares"),
        ("TABLE notes", "select", "public.notes"),
        ("TRUNCATE cards CASCADE", "truncate", "public.uses"),
        ("REFRESH MATERIALIZED VIEW copied", "use", "public.uses"),
        ("SELECT create_reference_table('notes')", "ddl", "public.notes"),
        ("SET SESSION AUTHORIZATION gate; TABLE uses", "select", "public.uses"),
    ] {
        ask(&mut admin, sql);
        let shown = sql.rsplit("; ").next().unwrap().replace("'notes'", "$1");
        wanted.push(format!("{event}|shardline|{object}|{shown}"));
    }
    let config =
        format!("host=127.0.0.1 port={} user=gate password=pw dbname=none", cluster.sql_port(2));
    assert!(postgres::Client::connect(&config, postgres::NoTls).is_err());

    eventually("all are logged", || {
        let log = audit_log(&cluster);
        wanted.retain(|it| !log.lines().any(|line| summary(line) == *it));
        println!("missing: {wanted:?}");
        wanted.is_empty()
    });
    let log = audit_log(&cluster);
    assert!(!log.contains("INTO late") && !log.contains("INTO notes"), "{log}");
}

#[test]
fn a_monitor_sees_no_password_in_a_sessions_statement() {
    let cluster = Cluster::start(3);
    let mut admin = cluster.connect(0);
    ask(&mut admin, SCHEMA);
    ask(&mut admin, "GRANT pg_monitor TO gate");
    let mut monitor = log_in(&cluster, "gate");
    let mut seen = |sql| {
        ask(&mut admin, sql);
        ask(&mut monitor, "SELECT query FROM pg_stat_activity WHERE usename = 'shardline'")
    };
    assert_eq!(
        seen("CREATE USER boss SUPERUSER Password 'secret'"),
        "CREATE USER boss SUPERUSER Password $1"
    );
    assert_eq!(seen("DO $$ BEGIN ALTER USER boss PASSWORD 'secret'; END $$"), "DO $1");
    assert_eq!(seen("SELECT '4111'"), "SELECT $1");
    let own = "SELECT query FROM pg_stat_activity WHERE usename = 'gate'";
    assert_eq!([&mut monitor, &mut admin].map(|it| ask(it, own)), [own; 2]);
}

#[test]
fn a_statement_of_several_transactions_or_pieces_counts_once() {
    let cluster = Cluster::start(1);
    let mut client = cluster.connect(0);
    ask(&mut client, "CREATE TABLE t (id int PRIMARY KEY)");
    ask(&mut client, "DO 'BEGIN FOR i IN 1..5 LOOP PERFORM pg_sleep(0.1); COMMIT; END LOOP; END'");
    let mut copy = client.copy_in("COPY t FROM STDIN").unwrap();
    let rows = String::from_iter((0..250_000).map(|id| format!("{id}\n")));
    std::io::Write::write_all(&mut copy, rows.as_bytes()).unwrap();
    copy.finish().unwrap();
    let mut of = |what: &str, start: &str| {
        ask(&mut client, &format!("SELECT {what} FROM pg_stat_statements WHERE query ~ '^{start}'"))
    };
    assert_eq!(of("(calls, total_exec_time >= 500)", "DO"), "(1,t)");
    assert_eq!(of("(calls, rows)", "COPY"), "(1,250000)");
}

#[test]
fn a_timeout_counts_for_the_statement_that_was_running() {
    let cluster = Cluster::start(1);
    let (mut holder, mut client) = (cluster.connect(0), cluster.connect(0));
    ask(&mut holder, "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)");
    ask(&mut holder, "BEGIN; UPDATE t SET id = 1 WHERE id = 1 RETURNING id");
    ask(&mut client, "SET statement_timeout = 200");
    for start in ["", "BEGIN"] {
        ask(&mut client, start);
        let three = "SELECT 1; DELETE FROM t WHERE id = 1 RETURNING id; INSERT INTO t VALUES (2)";
        assert_eq!(ask(&mut client, three), "57014");
    }
    ask(&mut holder, "ROLLBACK");
    assert_eq!(ask(&mut holder, "VALUES (1 / 0); TABLE t"), "22012");
    let failed = "SELECT string_agg(left(query, 6) || errors, ' ' ORDER BY query)
        FROM pg_stat_statements WHERE errors > 0";
    assert_eq!(ask(&mut holder, failed), "DELETE2 VALUES1");
    let unreached =
        "SELECT count(*) FROM pg_stat_statements WHERE query LIKE 'INSERT%' AND calls > 1";
    assert_eq!(ask(&mut holder, unreached), "0");
}

/// The timeout comes before a participant has been asked what it is running.
#[test]
fn a_timeout_of_an_unknown_statement_counts_for_the_whole_message() {
    let cluster = Cluster::start_with(2, &["--partitions", "2"]);
    let (mut holder, mut client) = (cluster.connect(0), cluster.connect(1));
    let table = "CREATE TABLE t (id int PRIMARY KEY, v int);
        INSERT INTO t SELECT generate_series(0, 9), 0";
    ask(&mut holder, table);
    ask(&mut holder, "BEGIN; UPDATE t SET v = 0 WHERE id = 0 RETURNING id");
    let three = |id: i32| {
        format!(
            "UPDATE t SET v = 1 WHERE id = {id}; UPDATE t SET v = 2 WHERE id = {};
             DELETE FROM t WHERE id = 0",
            id + 1
        )
    };
    ask(&mut client, "SET statement_timeout = 25");
    let (mut reader, errors) = (cluster.connect(0), "SELECT sum(errors) FROM pg_stat_statements");
    // On a busy machine it may also come before the writes are sent, or after that question.
    eventually("a message counts as a whole", || {
        (1..=8).for_each(|id| assert_eq!(ask(&mut client, &three(id)), "57014"));
        !ask(&mut reader, &format!("{errors} WHERE query ~ '^UPDATE.*UPDATE.*DELETE'")).is_empty()
    });
}

#[test]
fn a_deferred_writes_timeout_counts_for_its_own_statement() {
    let cluster = Cluster::start_with(2, &["--partitions", "2"]);
    let (mut holder, mut client) = (cluster.connect(0), cluster.connect(1));
    ask(
        &mut holder,
        "CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t SELECT generate_series(0, 9), 0",
    );
    ask(&mut holder, "BEGIN; UPDATE t SET v = 0 WHERE id = 0 RETURNING id");
    ask(&mut client, "SET statement_timeout = 100");
    // The held row is at the coordinator or not, and shares its partition with each of the others or not.
    for id in 1..=8 {
        let four = format!(
            "UPDATE t SET v = 1 WHERE id = {id}; UPDATE t SET v = 2 WHERE id = {};
             DELETE FROM t WHERE id = 0; INSERT INTO t VALUES (1{id}, 0)",
            id + 1
        );
        assert_eq!(ask(&mut client, &four), "57014");
    }
    ask(&mut holder, "ROLLBACK");
    let failed =
        "SELECT string_agg(left(query, 6) || errors, ' ') FROM pg_stat_statements WHERE errors > 0";
    assert_eq!(ask(&mut holder, failed), "DELETE8");
}
