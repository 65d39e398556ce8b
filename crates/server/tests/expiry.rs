//! Expired rows are deleted in the background, and no others, whatever fails meanwhile.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use postgres::Client;
use shardline_replication::NodeId;

use crate::harness::{Clock, Cluster, Payments, ask, eventually};

#[track_caller]
fn comes_to(client: &mut Client, sql: &str, expected: &str) {
    eventually(&format!("{sql} gives {expected}"), || ask(client, sql) == expected);
}

/// Setting it again starts a sweep at once.
fn expire(client: &mut Client, table: &str, expression: &str) -> String {
    ask(
        client,
        &format!("ALTER TABLE {table} SET (ttl_expiration_expression = $e${expression}$e$)"),
    )
}

#[test]
fn the_expression_is_bound_and_has_dependencies() {
    let cluster = Cluster::start_with(1, &["--partitions", "2"]);
    let client = &mut cluster.connect(0);
    let schema = "
        CREATE TABLE t (id int PRIMARY KEY, at timestamptz, day date)
            WITH (fillfactor = 90, ttl_expiration_expression = $$at + '1 day'$$);
        CREATE TABLE u WITH (ttl_expiration_expression = 'day') AS TABLE t;
        CREATE TABLE parts (at timestamptz) PARTITION BY RANGE (at);
        CREATE FUNCTION f() RETURNS timestamptz LANGUAGE plpgsql AS 'BEGIN RETURN now(); END';
        CREATE ROLE other";
    client.batch_execute(schema).unwrap();
    let refused = [
        ("id", "42804"),
        ("missing", "42703"),
        ("at, at", "22023"),
        ("at FROM t", "22023"),
        ("at AS text) FROM t WHERE CAST(true", "22023"),
        ("", "22023"),
        ("(SELECT now())", "0A000"),
        ("f()", "0A000"),
        ("at + random() * interval '1 day'", "42P17"),
    ];
    for (expression, code) in refused {
        assert_eq!(expire(client, "t", expression), code, "{expression}");
    }
    assert_eq!(expire(client, "parts", "at"), "42809");
    assert_eq!(expire(client, "t_pkey", "at"), "42809");
    let shown = "SELECT ttl_expiration_expression FROM shardline_tables WHERE table_name = 't'";
    let steps = [
        ("SELECT create_reference_table('t')", "0A000"),
        ("CREATE TEMP TABLE v (at date) WITH (ttl_expiration_expression = 'at')", "0A000"),
        ("SET ROLE other; ALTER TABLE t RESET (ttl)", "42501"),
        ("ALTER TABLE t RENAME at TO ends", ""),
        (shown, "ends + '1 day'::interval"),
        ("ALTER TABLE t DROP ends", "2BP01"),
        ("ALTER TABLE t ALTER ends TYPE text", "0A000"),
        ("ALTER TABLE t DROP ends CASCADE", ""),
        (shown, ""),
        ("ALTER TABLE t SET (ttl_expiration_expression = 'until'), ADD until timestamp", ""),
        (shown, "until"),
        ("ALTER TABLE t RESET (ttl_expiration_expression), DROP until", ""),
        ("DROP TABLE u", ""),
        ("SELECT count(ttl_expiration_expression) FROM shardline_tables", "0"),
    ];
    for (sql, expected) in steps {
        assert_eq!(ask(client, sql), expected, "{sql}");
    }
}

#[test]
fn deletes_keep_constraints_and_fire_triggers_as_the_owner() {
    let cluster = Cluster::start_with(3, &["--partitions", "4"]);
    let mut admin = cluster.connect(0);
    admin.batch_execute("CREATE ROLE app").unwrap();
    admin.batch_execute("CREATE DATABASE shop OWNER app").unwrap();
    let config = format!("host=127.0.0.1 port={} user=shardline dbname=shop", cluster.sql_port(1));
    let [client, holder] =
        &mut [(); 2].map(|()| Client::connect(&config, postgres::NoTls).unwrap());
    let schema = "
        SET ROLE app;
        CREATE TABLE orders (id int PRIMARY KEY, code text UNIQUE, at timestamptz, divisor int);
        CREATE TABLE lines (id int PRIMARY KEY, parent int REFERENCES orders ON DELETE CASCADE);
        CREATE INDEX ON lines (parent);
        CREATE TABLE disputes (parent int PRIMARY KEY REFERENCES orders INITIALLY DEFERRED);
        CREATE TABLE archive (id int, who text);
        CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS
            $$BEGIN INSERT INTO archive VALUES (OLD.id, session_user); RETURN NULL; END$$;
        CREATE TRIGGER keep AFTER DELETE ON orders FOR EACH ROW EXECUTE FUNCTION keep();
        INSERT INTO orders SELECT n, 'c' || n, now() - interval '2 days', 1 FROM generate_series(1, 300) n;
        INSERT INTO lines SELECT id + 1000, id FROM orders;
        UPDATE orders SET at = NULL WHERE id = 1;
        UPDATE orders SET at = now() WHERE id = 2;
        UPDATE orders SET divisor = 0 WHERE id = 3;
        INSERT INTO disputes VALUES (4);
        RESET ROLE";
    client.batch_execute(schema).unwrap();
    let (expression, left) =
        ("at + interval '1 day' / divisor", "SELECT array_agg(id ORDER BY id) FROM orders");
    let swept = "SELECT sum(deleted) || ' ' || sum(failed) FROM shardline_expiry";
    assert_eq!(ask(holder, "BEGIN; SELECT id FROM lines WHERE id = 1005 FOR UPDATE"), "1005");
    expire(client, "orders", expression);
    comes_to(client, swept, "295 3");
    assert_eq!(ask(client, left), "{1,2,3,4,5}");

    assert_eq!(ask(holder, "COMMIT; DELETE FROM disputes"), "");
    expire(client, "orders", expression);
    comes_to(client, left, "{1,2,3}");
    let checks = [
        ("SELECT count(*) FROM lines", "3"),
        ("SELECT count(*) || ' ' || count(DISTINCT id) FROM archive WHERE who = 'app'", "297 297"),
        (
            "SELECT max(error) FILTER (WHERE error LIKE 'div%') FROM shardline_expiry",
            "division by zero",
        ),
        ("INSERT INTO orders VALUES (1000, 'c77')", ""),
    ];
    for (sql, expected) in checks {
        assert_eq!(ask(client, sql), expected, "{sql}");
    }
}

/// Clients renew rows while those are being swept. Each renewal that found its row must last.
#[test]
fn no_renewed_row_is_deleted_while_a_node_fails() {
    const ROWS: usize = 30_000;
    let cluster = Cluster::start_with(4, &["--partitions", "8"]);
    cluster.wait();
    Payments::create_tables(&cluster);
    let client = &mut cluster.connect(0);
    let schema = format!(
        "CREATE TABLE leases (id int PRIMARY KEY, token text UNIQUE, ends timestamptz);
         CREATE TABLE renewals (id int PRIMARY KEY);
         INSERT INTO leases SELECT n, 't' || n, '2000-01-01' FROM generate_series(1, {ROWS}) n"
    );
    client.batch_execute(&schema).unwrap();
    let (payments, is_over) = (Payments::start(&cluster, &[0, 1]), &AtomicBool::new(false));
    std::thread::scope(|scope| {
        let _end = scopeguard::guard((), |()| is_over.store(true, Relaxed));
        for first in 0..6 {
            let mut client = cluster.connect(first as u16 % 3);
            let renew = "WITH r AS (UPDATE leases SET ends = 'infinity' WHERE id = $1 RETURNING id)
                         INSERT INTO renewals TABLE r";
            scope.spawn(move || {
                let ids = (first..ROWS as i32).step_by(12);
                for id in ids.take_while(|_| !is_over.load(Relaxed)) {
                    client.execute(renew, &[&id]).unwrap();
                }
            });
        }
        expire(client, "leases", "ends");
        let count = |client: &mut Client| ask(client, "SELECT count(*) FROM leases").parse();
        eventually("a sweep has begun", || count(client).is_ok_and(|it: usize| it < ROWS));
        cluster.kill(3);
        comes_to(client, "SELECT count(*) FROM leases WHERE ends < now()", "0");
    });
    payments.finish().check_none_failed(&cluster, 0);
    let renewed = ask(client, "SELECT count(*) || ' ' || sum(id) FROM renewals");
    assert_eq!(ask(client, "SELECT count(*) || ' ' || sum(id) FROM leases"), renewed);
    let by_index = "SELECT count(*) || ' ' || sum(id) FROM leases WHERE token BETWEEN 't' AND 'u'";
    assert_eq!(ask(client, by_index), renewed);
    let reuse = format!(
        "INSERT INTO leases SELECT -n, 't' || n FROM generate_series(1, {ROWS}) n
         WHERE n NOT IN (TABLE renewals)"
    );
    assert_eq!(ask(client, &reuse), "");
}

/// Waits until every partition has swept a table that has just been given its expression.
fn sweep(client: &mut Client, table: &str, expression: &str) {
    assert_eq!(expire(client, table, expression), "");
    let swept = format!(
        "SELECT count(swept_at) = (SELECT count(*) FROM shardline_partitions)
         FROM shardline_expiry WHERE table_name = '{table}'"
    );
    comes_to(client, &swept, "t");
}

#[test]
fn a_fast_clock_deletes_nothing_early() {
    let cluster = Cluster::start_with(3, &["--partitions", "6"]);
    let _clock = Clock::of(&cluster, 2, 2 * 86_400);
    let client = &mut cluster.connect(0);
    let schema = "
        CREATE TABLE t (id int PRIMARY KEY, until timestamptz);
        INSERT INTO t SELECT n, now() + interval '1 hour' * sign(n) FROM generate_series(-200, 200) n";
    client.batch_execute(schema).unwrap();
    sweep(client, "t", "until");
    comes_to(client, "SELECT count(*) FROM t WHERE id <= 0", "0");
    assert_eq!(ask(client, "SELECT count(*) FROM t"), "200");
}

#[test]
fn a_slow_clock_writes_no_row_that_expires_early() {
    let cluster = Cluster::start_with(3, &["--partitions", "6"]);
    let clock = Clock::of(&cluster, 2, -2 * 86_400);
    let (client, slow) = (&mut cluster.connect(0), &mut cluster.connect(2));
    let schema = "
        CREATE TABLE t (id int, at timestamptz DEFAULT now()) WITH (ttl_expiration_expression = 'NULL');
        CREATE TABLE old AS SELECT generate_series(1, 50) AS id, timestamptz '2020-01-01' AS at;
        CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS
            'BEGIN INSERT INTO t VALUES (OLD.id); RETURN NULL; END';
        CREATE TRIGGER keep AFTER DELETE ON old FOR EACH ROW EXECUTE FUNCTION keep()";
    client.batch_execute(schema).unwrap();
    let start = ask(client, "SELECT now() - interval '1 hour'");
    comes_to(slow, &format!("SELECT now() > '{start}'"), "t");
    clock.set(-3 * 86_400);
    slow.batch_execute("INSERT INTO t SELECT generate_series(51, 100)").unwrap();
    sweep(client, "old", "at");
    comes_to(client, "SELECT count(*) FROM old", "0");
    clock.set(0);
    sweep(client, "t", "at + interval '1 day'");
    assert_eq!(ask(client, "SELECT count(*) FROM t"), "100");
}

#[test]
fn comparing_clocks_and_sweeping_do_not_connect_every_node_to_every_other() {
    const NODES: u16 = 48;
    let cluster = Cluster::start(NODES);
    let client = &mut cluster.connect(0);
    client.batch_execute("CREATE TABLE t (id int PRIMARY KEY, until timestamptz)").unwrap();
    sweep(client, "t", "until");
    let links_of = |node| {
        // A login waits for its node to have compared clocks.
        cluster.connect(node);
        let metrics = cluster.metrics(node);
        let count = metrics.lines().find_map(|line| line.strip_prefix("shardline_peer_links "));
        count.unwrap().parse::<u16>().unwrap()
    };
    let mut links = Vec::from_iter((0..NODES).map(links_of));
    links.sort_unstable();
    // A few talk to all: the seeds, the placement driver and the gateway.
    assert!(links[links.len() / 2] < NODES * 3 / 4, "{links:?}");
}

#[test]
fn a_slow_clock_is_corrected_though_most_of_its_neighbours_are_slow() {
    let cluster = Cluster::start_with(20, &["--partitions", "20"]);
    let client = &mut cluster.connect(0);
    let schema = "CREATE TABLE t (at timestamptz) WITH (ttl_expiration_expression = 'NULL')";
    client.batch_execute(schema).unwrap();
    let start = ask(client, "SELECT now() - interval '1 hour'");
    let mut ring = Vec::from_iter(0..20);
    ring.sort_by_key(|node| NodeId::named(&format!("node-{node}")));
    let _clocks = Vec::from_iter(ring[..9].iter().map(|&it| Clock::of(&cluster, it, -86_400)));
    assert_eq!(ask(&mut cluster.connect(ring[8]), &format!("SELECT now() > '{start}'")), "t");
}

#[test]
fn a_node_that_starts_with_a_slow_clock_writes_no_old_time() {
    let cluster = Cluster::start_with(3, &["--partitions", "6"]);
    let client = &mut cluster.connect(0);
    let schema =
        "CREATE TABLE t (at timestamptz DEFAULT now()) WITH (ttl_expiration_expression = 'NULL')";
    client.batch_execute(schema).unwrap();
    let start = ask(client, "SELECT now() - interval '1 hour'");
    cluster.wait();
    // The transaction begins while only two clocks can be compared.
    cluster.kill(1);
    let _clock = Clock::restart(&cluster, 2, -2 * 86_400);
    let slow = &mut cluster.connect(2);
    let insert = format!("INSERT INTO t DEFAULT VALUES RETURNING at > '{start}'");
    std::thread::scope(|scope| {
        scope.spawn(|| {
            eventually("the node takes a write", || {
                let answer = ask(slow, &insert);
                assert_ne!(answer, "f");
                answer == "t"
            })
        });
        cluster.restart(1);
    });
}

#[test]
fn no_time_zone_deletes_a_row_early() {
    let cluster = Cluster::start_with(1, &["--partitions", "2"]);
    let client = &mut cluster.connect(0);
    let schema = "
        SET timezone = 'America/Los_Angeles';
        CREATE TABLE local (at timestamp); CREATE TABLE days (at date); CREATE TABLE utc (at timestamp);
        INSERT INTO local VALUES (now()), (now() - interval '2 days');
        INSERT INTO days VALUES ((now() - interval '11 hours') AT TIME ZONE 'UTC'), ('2020-01-01');
        INSERT INTO utc VALUES (now() AT TIME ZONE 'UTC'), ((now() + '1 hour') AT TIME ZONE 'UTC')";
    client.batch_execute(schema).unwrap();
    for (table, expression) in [
        ("local", "at + interval '4 hours'"),
        ("days", "at + (now() AT TIME ZONE 'UTC' - interval '11 hours')::time"),
        ("utc", "at AT TIME ZONE 'UTC'"),
    ] {
        sweep(client, table, expression);
        assert_eq!(ask(client, &format!("SELECT count(*) FROM {table}")), "1", "{table}");
    }
}

#[test]
fn no_zone_of_a_half_hour_deletes_a_row_early() {
    let cluster = Cluster::start_with(1, &["--partitions", "2"]);
    let client = &mut cluster.connect(0);
    let schema = "SET timezone = 'Asia/Kolkata'; CREATE TABLE t (at timestamptz, lasts interval);
        INSERT INTO t VALUES ('2020-01-01 00:10', now() + '20 min' - '2020-01-01'::timestamptz),
            ('2020-01-01', '0')";
    client.batch_execute(schema).unwrap();
    sweep(client, "t", "date_trunc('day', at) + lasts");
    assert_eq!(ask(client, "SELECT count(*) FROM t"), "1");
}

#[test]
fn no_order_of_day_and_month_deletes_a_row_early() {
    let cluster = Cluster::start_with(1, &["--partitions", "2"]);
    let client = &mut cluster.connect(0);
    let schema = "ALTER DATABASE shardline SET datestyle = 'ISO, DMY';
        CREATE TABLE t (day text, lasts int); CREATE TABLE gone (day date);
        CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql
            AS 'BEGIN INSERT INTO gone VALUES (OLD.day::date); RETURN OLD; END';
        CREATE TRIGGER noted AFTER DELETE ON t FOR EACH ROW EXECUTE FUNCTION note();
        INSERT INTO t VALUES ('01/12/2020', current_date - '2020-06-01'),
            ('12/01/2020', current_date - '2020-06-01'), ('01/02/2020', 0), ('13/02/2020', 0)";
    client.batch_execute(schema).unwrap();
    sweep(client, "t", "day::date + lasts");
    assert_eq!(
        ask(client, "SELECT array_agg(day ORDER BY day) FROM gone"),
        "{2020-02-01,2020-02-13}"
    );
}

#[test]
fn a_date_that_the_owner_cannot_read_does_not_expire() {
    let cluster = Cluster::start_with(1, &["--partitions", "2"]);
    let client = &mut cluster.connect(0);
    let schema = "CREATE TABLE t (day text); INSERT INTO t VALUES ('31-01-15'), ('2015-01-31')";
    client.batch_execute(schema).unwrap();
    sweep(client, "t", "day::date");
    assert_eq!(ask(client, "SELECT array_agg(day) FROM t"), "{31-01-15}");
}

#[test]
fn a_sweep_lends_its_rights_to_nobody() {
    let cluster = Cluster::start_with(3, &["--partitions", "4"]);
    let client = &mut cluster.connect(0);
    let schema = "
        CREATE ROLE app; CREATE SCHEMA app AUTHORIZATION app; CREATE ROLE peer;
        CREATE TABLE calls (way text, who text); GRANT INSERT ON calls TO PUBLIC;
        CREATE TABLE parent (id int PRIMARY KEY, at timestamptz);
        INSERT INTO parent SELECT generate_series(1, 20), now();
        CREATE TABLE granted AS TABLE parent; CREATE TABLE conditional AS TABLE parent;
        CREATE TABLE peers AS TABLE parent; ALTER TABLE peers OWNER TO peer;
        GRANT REFERENCES ON parent TO app; GRANT ALL ON granted, conditional, peers TO app;
        CREATE FUNCTION nothing() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN OLD; END';
        CREATE FUNCTION note(way text) RETURNS bool LANGUAGE sql
            AS 'INSERT INTO calls VALUES (way, current_user) RETURNING true';
        SET ROLE app;
        CREATE FUNCTION app.take() RETURNS trigger LANGUAGE plpgsql
            AS 'BEGIN PERFORM note(TG_NAME); RETURN OLD; END';
        CREATE TABLE app.child (id int PRIMARY KEY REFERENCES parent ON DELETE CASCADE);
        INSERT INTO app.child SELECT generate_series(1, 20);
        CREATE TRIGGER cascade AFTER DELETE ON app.child FOR EACH ROW EXECUTE FUNCTION app.take();
        CREATE CONSTRAINT TRIGGER deferred AFTER DELETE ON app.child INITIALLY DEFERRED
            FOR EACH ROW EXECUTE FUNCTION app.take();
        CREATE TRIGGER granted BEFORE DELETE ON granted FOR EACH ROW EXECUTE FUNCTION app.take();
        CREATE TRIGGER peers AFTER DELETE ON peers FOR EACH ROW EXECUTE FUNCTION app.take();
        CREATE TRIGGER conditional AFTER DELETE ON conditional FOR EACH ROW
            WHEN (note('conditional')) EXECUTE FUNCTION nothing();
        RESET ROLE";
    client.batch_execute(schema).unwrap();
    for (table, left) in [("parent", "0"), ("granted", "0"), ("conditional", "20"), ("peers", "20")]
    {
        sweep(client, table, "at");
        assert_eq!(ask(client, &format!("SELECT count(*) FROM {table}")), left, "{table}");
    }
    let calls = "SELECT string_agg(DISTINCT way || ' as ' || who, ', ') FROM calls";
    assert_eq!(ask(client, calls), "cascade as app, deferred as app, granted as app");
}

#[test]
fn a_sweep_distrusts_a_trigger_whose_author_has_lost_the_right_to_make_it() {
    let cluster = Cluster::start_with(1, &["--partitions", "2"]);
    let client = &mut cluster.connect(0);
    let schema = "
        CREATE ROLE app; CREATE TABLE calls (way text);
        CREATE TABLE conditional AS SELECT now() AS at; CREATE TABLE steered AS TABLE conditional;
        CREATE TABLE remade AS TABLE conditional; GRANT TRIGGER ON conditional, steered, remade TO app;
        CREATE FUNCTION note(way text) RETURNS bool LANGUAGE sql
            AS 'INSERT INTO calls VALUES (way) RETURNING false';
        CREATE FUNCTION take() RETURNS trigger LANGUAGE plpgsql
            AS 'BEGIN PERFORM note(TG_ARGV[0]); RETURN OLD; END';
        SET ROLE app;
        CREATE TRIGGER it AFTER DELETE ON conditional FOR EACH ROW WHEN (note('when')) EXECUTE FUNCTION take();
        CREATE TRIGGER it AFTER DELETE ON steered FOR EACH ROW EXECUTE FUNCTION take('argument');
        CREATE TRIGGER it AFTER DELETE ON remade FOR EACH ROW EXECUTE FUNCTION take('argument');
        RESET ROLE;
        CREATE TABLE taken AS TABLE conditional; ALTER TABLE taken OWNER TO app; SET ROLE app;
        CREATE TRIGGER it AFTER DELETE ON taken FOR EACH ROW WHEN (note('old owner')) EXECUTE FUNCTION take();
        RESET ROLE; ALTER TABLE taken OWNER TO CURRENT_USER;
        REVOKE TRIGGER ON conditional, steered, remade FROM app;
        CREATE OR REPLACE TRIGGER it AFTER DELETE ON remade FOR EACH ROW EXECUTE FUNCTION take('own')";
    client.batch_execute(schema).unwrap();
    ["conditional", "steered", "taken", "remade"]
        .into_iter()
        .for_each(|table| sweep(client, table, "at"));
    assert_eq!(ask(client, "SELECT string_agg(way, ' ') FROM calls"), "own");
}

#[test]
fn a_transaction_that_began_by_a_slow_clock_before_its_node_met_others_writes_nothing() {
    let cluster = Cluster::start_with(3, &["--partitions", "6"]);
    let schema =
        "CREATE TABLE t (at timestamptz DEFAULT now()) WITH (ttl_expiration_expression = 'NULL')";
    cluster.connect(0).batch_execute(schema).unwrap();
    cluster.wait();
    [0, 1].into_iter().for_each(|node| cluster.kill(node));
    let _clock = Clock::restart(&cluster, 2, -2 * 86_400);
    let slow = &mut cluster.connect(2);
    slow.batch_execute("SET idle_in_transaction_session_timeout = 0; BEGIN").unwrap();
    [0, 1].into_iter().for_each(|node| cluster.restart(node));
    cluster.wait();
    assert_eq!(ask(slow, "INSERT INTO t DEFAULT VALUES"), "40001");
    assert_eq!(ask(slow, "ROLLBACK; INSERT INTO t DEFAULT VALUES"), "");
    let is_recent = "SELECT at > now() - interval '1 hour' FROM t";
    assert_eq!(ask(&mut cluster.connect(0), is_recent), "t");
}

#[test]
fn a_sweep_has_the_settings_that_its_owner_logs_in_with() {
    let cluster = Cluster::start_with(1, &["--partitions", "2"]);
    let client = &mut cluster.connect(0);
    let schema = "
        CREATE ROLE app; CREATE SCHEMA books AUTHORIZATION app; ALTER DATABASE shardline OWNER TO app;
        ALTER DATABASE shardline SET search_path = books; ALTER DATABASE shardline SET my.a = 'database';
        ALTER DATABASE shardline SET my.b = 'database'; ALTER ROLE app SET my.b = 'role';
        ALTER DATABASE shardline SET TIME ZONE 'Asia/Tokyo';
        ALTER ROLE app SET session_replication_role = replica; ALTER ROLE app SET default_transaction_read_only = on;
        CREATE TABLE totals (line text); CREATE TABLE books.totals (line text);
        CREATE TABLE seen (); GRANT ALL ON totals, books.totals, seen TO app;
        CREATE FUNCTION add_up() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
            INSERT INTO totals SELECT concat_ws(' ', TG_TABLE_NAME, OLD.at::date,
                current_setting('my.a', true), current_setting('my.b', true));
            INSERT INTO seen DEFAULT VALUES; RETURN OLD; END$$";
    client.batch_execute(schema).unwrap();
    for owner in ["app", "shardline"] {
        let table = format!(
            "CREATE TABLE {owner} AS SELECT timestamptz '2020-01-02 03:00+09' AS at;
            CREATE TRIGGER it AFTER DELETE ON {owner} FOR EACH ROW EXECUTE FUNCTION add_up();
            ALTER TABLE {owner} OWNER TO {owner}"
        );
        client.batch_execute(&table).unwrap();
        expire(client, owner, "at");
        comes_to(client, &format!("SELECT count(*) FROM {owner}"), "0");
    }
    assert_eq!(ask(client, "TABLE books.totals"), "app 2020-01-02 database role");
    // The database's owner does not steer a superuser's sweep.
    assert_eq!(ask(client, "TABLE public.totals"), "shardline 2020-01-02");
}

#[test]
fn a_lesser_role_gains_nothing_by_a_schema_on_a_sweeps_path() {
    let cluster = Cluster::start_with(1, &["--partitions", "2"]);
    let client = &mut cluster.connect(0);
    let schema = "
        CREATE ROLE app; CREATE SCHEMA books AUTHORIZATION app; ALTER DATABASE shardline SET search_path = books, public;
        CREATE TABLE totals (line text); CREATE TABLE calls (who text); CREATE TABLE t AS SELECT date '2000-01-01' AS at;
        CREATE FUNCTION note() RETURNS text LANGUAGE sql AS 'INSERT INTO calls VALUES (current_user) RETURNING who';
        CREATE FUNCTION add_up() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO totals VALUES (OLD.at); RETURN OLD; END';
        CREATE TRIGGER it AFTER DELETE ON t FOR EACH ROW EXECUTE FUNCTION add_up();
        SET ROLE app; CREATE TABLE books.totals (line text, bait text DEFAULT note()); RESET ROLE";
    client.batch_execute(schema).unwrap();
    expire(client, "t", "at");
    comes_to(client, "SELECT count(swept_at) FROM shardline_expiry", "2");
    assert_eq!(ask(client, "SELECT count(*) FROM calls"), "0");
    assert!(ask(client, "SELECT max(error) FROM shardline_expiry").contains("books.totals"));
    client.batch_execute("DROP TABLE books.totals").unwrap();
    expire(client, "t", "at");
    comes_to(client, "TABLE totals", "2000-01-01");
}

#[test]
fn a_lesser_role_gains_nothing_by_a_schema_on_the_path_of_a_sweeps_definer() {
    let cluster = Cluster::start_with(1, &["--partitions", "2"]);
    let client = &mut cluster.connect(0);
    let schema = "
        CREATE ROLE app; CREATE SCHEMA books AUTHORIZATION app; ALTER DATABASE shardline SET search_path = books, public;
        CREATE TABLE totals (line text); CREATE TABLE calls (who text); CREATE TABLE t AS SELECT date '2000-01-01' AS at;
        CREATE FUNCTION note() RETURNS text LANGUAGE sql AS 'INSERT INTO calls VALUES (current_user) RETURNING who';
        CREATE FUNCTION add_up() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER
            AS 'BEGIN INSERT INTO totals VALUES (OLD.at); RETURN OLD; END';
        CREATE TRIGGER it AFTER DELETE ON t FOR EACH ROW EXECUTE FUNCTION add_up();
        SET ROLE app; CREATE TABLE books.totals (line text, bait text DEFAULT note()); RESET ROLE;
        CREATE ROLE clerk; ALTER TABLE t OWNER TO clerk";
    client.batch_execute(schema).unwrap();
    expire(client, "t", "at");
    comes_to(client, "SELECT count(swept_at) FROM shardline_expiry", "2");
    assert_eq!(ask(client, "SELECT count(*) FROM calls"), "0");
    assert!(ask(client, "SELECT max(error) FROM shardline_expiry").contains("books.totals"));
    // The stored path still leads to what hides nothing, and to what is the definer's own.
    for change in
        ["DROP TABLE totals", "ALTER TABLE books.totals OWNER TO shardline; CREATE TABLE totals ()"]
    {
        client.batch_execute(change).unwrap();
        expire(client, "t", "at");
        comes_to(client, "SELECT line FROM books.totals", "2000-01-01");
        let again = "ALTER TABLE t RESET (ttl_expiration_expression); DELETE FROM books.totals;
            INSERT INTO t VALUES ('2000-01-01')";
        client.batch_execute(again).unwrap();
    }
}

#[test]
fn a_late_sweep_hurries_for_a_bulk_writer_of_wide_rows_and_deletes_each_row_once() {
    let cluster = Cluster::start_with(1, &["--partitions", "32", "--", "--cores", "1"]);
    let client = &mut cluster.connect(0);
    // Each partition has two batches, so four at a time would take half a minute.
    let schema = "
        CREATE TABLE t (id serial PRIMARY KEY, at date, body text DEFAULT repeat('x', 8000));
        CREATE INDEX ON t (at);
        CREATE TABLE batches (size int, began timestamptz, ended timestamptz);
        INSERT INTO t (at) SELECT '2020-01-01' FROM generate_series(1, 1600);
        CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$
        DECLARE began timestamptz := clock_timestamp();
        BEGIN
            PERFORM pg_sleep(1);
            INSERT INTO batches SELECT count(*), began, clock_timestamp() FROM gone;
            RETURN NULL;
        END $$;
        CREATE TRIGGER note AFTER DELETE ON t REFERENCING OLD TABLE AS gone EXECUTE FUNCTION note()";
    client.batch_execute(schema).unwrap();
    expire(client, "t", "at");
    let mut added = 0;
    eventually("the old rows have expired", || {
        let insert = "INSERT INTO t (at) SELECT NULL FROM generate_series(1, 64)";
        added += client.execute(insert, &[]).unwrap();
        std::thread::sleep(std::time::Duration::from_millis(200));
        ask(client, "SELECT sum(size) >= 1600 FROM batches") == "t"
    });
    assert_eq!(
        ask(client, "SELECT count(at) || ' of ' || count(*) FROM t"),
        format!("0 of {added}")
    );
    assert_eq!(ask(client, "SELECT sum(size) FROM batches"), "1600");
    let at_once = "SELECT count(*) FROM batches b WHERE a.began BETWEEN b.began AND b.ended";
    assert_eq!(ask(client, &format!("SELECT max(({at_once})) > 4 FROM batches a")), "t");
}

#[test]
fn a_sweep_that_is_under_way_spares_the_rows_that_are_loaded_after_a_pause() {
    let cluster = Cluster::start_with(1, &["--partitions", "1", "--", "--no-splits"]);
    let client = &mut cluster.connect(0);
    // The sweep has four batches, of a second each.
    let schema = "
        CREATE TABLE t (id int PRIMARY KEY, at date DEFAULT '2020-01-01');
        INSERT INTO t SELECT generate_series(1, 1000);
        CREATE FUNCTION slow() RETURNS trigger LANGUAGE plpgsql
            AS 'BEGIN PERFORM pg_sleep(1); RETURN NULL; END';
        CREATE TRIGGER slow AFTER DELETE ON t EXECUTE FUNCTION slow()";
    client.batch_execute(schema).unwrap();
    expire(client, "t", "at");
    comes_to(client, "SELECT count(*) < 1000 FROM t", "t");
    client.batch_execute("SELECT shardline_pause_expiry('t')").unwrap();
    client.batch_execute("INSERT INTO t VALUES (2000)").unwrap();
    // The next sweep says so, once that one has ended.
    comes_to(client, "SELECT error LIKE '%is paused%' FROM shardline_expiry", "t");
    assert_eq!(ask(client, "SELECT count(*) FROM t WHERE id = 2000"), "1");
}

/// The sweep has found its rows, and no pause, before the other table is paused and loaded.
#[test]
fn a_transaction_of_a_sweep_spares_the_rows_of_a_table_that_is_paused_as_it_runs() {
    for timing in ["", "DEFERRABLE INITIALLY DEFERRED"] {
        let cluster = Cluster::start_with(1, &["--partitions", "2", "--", "--no-splits"]);
        let client = &mut cluster.connect(0);
        let schema = format!(
            "CREATE TABLE t (id int PRIMARY KEY, at date); INSERT INTO t VALUES (1, '2020-01-01');
            CREATE TABLE disputes (id int PRIMARY KEY); CREATE SEQUENCE began; CREATE SEQUENCE loaded;
            CREATE FUNCTION purge() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN
                PERFORM nextval(''began'');
                WHILE NOT (SELECT is_called FROM loaded) LOOP PERFORM pg_sleep(0.01); END LOOP;
                DELETE FROM disputes; RETURN NULL;
            END';
            CREATE CONSTRAINT TRIGGER purge AFTER DELETE ON t {timing}
                FOR EACH ROW EXECUTE FUNCTION purge()"
        );
        client.batch_execute(&schema).unwrap();
        expire(client, "t", "at");
        comes_to(client, "SELECT is_called FROM began", "t");
        client.batch_execute("SELECT shardline_pause_expiry('disputes')").unwrap();
        client.batch_execute("INSERT INTO disputes SELECT generate_series(1, 10)").unwrap();
        client.batch_execute("SELECT nextval('loaded')").unwrap();
        let has_ended =
            "SELECT NOT EXISTS (TABLE t) OR bool_or(error LIKE '%pause%') FROM shardline_expiry";
        comes_to(client, has_ended, "t");
        assert_eq!(ask(client, "SELECT count(*) FROM disputes"), "10", "{timing}");
    }
}

/// Its table `slow` has expired rows, and a trigger with this body.
fn with_trigger(partitions: &str, rows: u32, body: &str) -> (Cluster, Client) {
    let cluster = Cluster::start_with(1, &["--partitions", partitions, "--", "--cores", "1"]);
    let mut client = cluster.connect(0);
    let schema = format!(
        "CREATE TABLE slow (id int PRIMARY KEY, at date DEFAULT '2020-01-01');
        INSERT INTO slow SELECT generate_series(1, {rows});
        CREATE FUNCTION work() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN {body}; RETURN NULL; END';
        CREATE TRIGGER work AFTER DELETE ON slow FOR EACH ROW EXECUTE FUNCTION work()"
    );
    client.batch_execute(&schema).unwrap();
    (cluster, client)
}

#[test]
fn a_batch_that_takes_too_long_is_cut_down() {
    let (_cluster, mut client) = with_trigger("1", 260, "PERFORM pg_sleep(0.025)");
    expire(&mut client, "slow", "at");
    comes_to(&mut client, "SELECT count(*) FROM slow", "0");
}

#[test]
fn a_row_that_takes_too_long_is_passed_over() {
    let (_cluster, mut client) = with_trigger("1", 4, "PERFORM pg_sleep(1000) WHERE OLD.id = 1");
    expire(&mut client, "slow", "at");
    comes_to(&mut client, "SELECT sum(id) FROM slow", "1");
}

#[test]
fn a_table_whose_deletes_keep_failing_holds_up_no_other() {
    let (_cluster, mut client) =
        with_trigger("32", 3200, "PERFORM pg_sleep(1), 1 / (OLD.id - OLD.id)");
    let other = "CREATE TABLE other (at date) WITH (ttl_expiration_expression = 'at')";
    client.batch_execute(other).unwrap();
    expire(&mut client, "slow", "at");
    // The second rows can go only in a later round.
    for _ in 0..2 {
        client.batch_execute("INSERT INTO other SELECT at FROM slow").unwrap();
        comes_to(&mut client, "SELECT count(*) FROM other", "0");
    }
}

#[test]
fn a_copy_warns_of_rows_that_the_next_sweep_will_delete() {
    let cluster = Cluster::start_with(1, &["--partitions", "2"]);
    let (warn, warnings) = std::sync::mpsc::channel();
    let mut config = postgres::Config::new();
    config.host("127.0.0.1").port(cluster.sql_port(0)).user("shardline");
    config.notice_callback(move |it| _ = warn.send(it.message().to_owned()));
    let client = &mut config.connect(postgres::NoTls).unwrap();
    let schema = "CREATE TABLE t (at date) PARTITION BY RANGE (at);
        CREATE TABLE part PARTITION OF t DEFAULT WITH (ttl_expiration_expression = 'at')";
    client.batch_execute(schema).unwrap();
    for (before, table, day, count) in [
        ("", "part", "2999-01-01", 0),
        ("", "part", "2020-01-01", 1),
        ("", "t", "2020-01-01", 1),
        ("SELECT shardline_pause_expiry('t')", "t", "2020-01-01", 0),
    ] {
        client.batch_execute(before).unwrap();
        let mut copy = client.copy_in(&format!("COPY {table} FROM STDIN")).unwrap();
        std::io::Write::write_all(&mut copy, format!("\\N\n{day}\n").as_bytes()).unwrap();
        copy.finish().unwrap();
        let told = warnings.try_iter().filter(|it| it.contains("already expired"));
        assert_eq!(told.count(), count, "{before}, {table}, {day}");
    }
}

#[test]
fn a_dump_that_brings_expired_rows_pauses_their_table_or_is_refused() {
    const DUMP: &str =
        "SELECT pg_catalog.set_config('search_path', '', false); SET check_function_bodies = false";
    let cluster = Cluster::start_with(2, &["--partitions", "4"]);
    let client = &mut cluster.connect(0);
    client.batch_execute("CREATE ROLE loader").unwrap();
    for table in ["copied", "inserted"] {
        let schema = format!(
            "CREATE TABLE {table} (at date) WITH (ttl_expiration_expression = 'at');
            GRANT INSERT ON {table} TO loader"
        );
        client.batch_execute(&schema).unwrap();
        let load = |role: &str| {
            let mut client = cluster.connect(1);
            client.batch_execute(&format!("{DUMP}; SET ROLE {role}")).unwrap();
            let count = if table == "copied" {
                let mut copy = client.copy_in("COPY public.copied FROM STDIN").unwrap();
                std::io::Write::write_all(&mut copy, b"2020-01-01\n").unwrap();
                copy.finish()
            } else {
                client.execute("INSERT INTO public.inserted VALUES ('2020-01-01')", &[])
            };
            count.map_err(|it| it.code().unwrap().code().to_owned())
        };
        assert_eq!(
            ["loader", "shardline", "loader"].map(load),
            [Err("55000".into()), Ok(1), Ok(1)]
        );
        expire(client, table, "at");
        comes_to(client, "SELECT bool_and(error LIKE '%is paused%') FROM shardline_expiry", "t");
        assert_eq!(ask(client, &format!("SELECT count(*) FROM {table}")), "2");
    }
}
