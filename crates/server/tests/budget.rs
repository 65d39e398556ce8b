//! No statement harms a node: not by a bug, nor by the memory, stack or time that it wants.

mod harness;

use std::fs;

use harness::{Cluster, eventually};
use postgres::Client;
use postgres::error::SqlState;

const MEMORY_LIMIT_MIB: u64 = 256;

fn code_of(client: &mut Client, sql: &str) -> String {
    match client.batch_execute(sql) {
        Ok(()) => "ok".into(),
        Err(error) => error.code().map_or(error.to_string(), |code| code.code().into()),
    }
}

fn number(client: &mut Client, sql: &str) -> i64 {
    client.query_one(sql, &[]).unwrap().get(0)
}

/// Wraps `core` in `template`, where `#` stands for what is wrapped.
fn nest(template: &str, core: &str, depth: usize) -> String {
    (0..depth).fold(core.into(), |inner, _| template.replace('#', &inner))
}

/// A line of `/proc/*/status`, in mebibytes.
fn memory(cluster: &Cluster, node: u16, name: &str) -> u64 {
    let pid = fs::read_to_string(cluster.node_dir(node).join("pid")).unwrap();
    let status = fs::read_to_string(format!("/proc/{}/status", pid.trim())).unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix(name)).unwrap();
    line.split_whitespace().nth(1).unwrap().parse::<u64>().unwrap() >> 10
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "only a debug build can be asked to panic")]
fn a_panic_costs_one_statement_and_changes_nothing() {
    let cluster = Cluster::start(3);
    let mut client = cluster.connect(0);
    let setup = "CREATE TABLE t (id int PRIMARY KEY, v int);
                 INSERT INTO t SELECT n, 0 FROM generate_series(1, 100) n";
    client.batch_execute(setup).unwrap();
    for sql in [
        "SELECT shardline_panic_if(true)",
        "UPDATE t SET v = 1 WHERE id = 5 AND shardline_panic_if(v = 0)",
        "UPDATE t SET v = 1 WHERE shardline_panic_if(id = 77)",
        "UPDATE t SET v = 1; SELECT count(*) FROM t WHERE shardline_panic_if(id = 77)",
        "DO $$ BEGIN UPDATE t SET v = 1; PERFORM shardline_panic_if(true); END $$",
        "ALTER TABLE t ADD CHECK (shardline_panic_if(id = 77))",
    ] {
        assert_eq!(code_of(&mut client, sql), "XX000", "{sql}");
        client.batch_execute("BEGIN; UPDATE t SET v = v + 2; SAVEPOINT s").unwrap();
        assert_eq!(code_of(&mut client, &sql.replace("v = 0", "v = 2")), "XX000", "{sql}");
        client.batch_execute("ROLLBACK TO s; UPDATE t SET v = v - 2; COMMIT").unwrap();
        assert_eq!(number(&mut client, "SELECT count(*) FROM t WHERE v = 0"), 100, "{sql}");
    }
    let planned = client.prepare("SELECT shardline_panic_if(true)").unwrap_err();
    assert_eq!(planned.code().unwrap().code(), "XX000");
    for node in 0..3 {
        assert_eq!(number(&mut cluster.connect(node), "SELECT count(*) FROM t"), 100);
    }
}

#[test]
fn a_greedy_statement_stays_within_the_memory_limit_and_gives_it_back() {
    let limit = format!("{MEMORY_LIMIT_MIB}MiB");
    let cluster = Cluster::start_with(1, &["--", "--memory-limit", &limit]);
    let mut client = cluster.connect(0);
    let setup = "CREATE TABLE t (id int PRIMARY KEY, filler text); INSERT INTO t SELECT generate_series(100, 2000)";
    client.batch_execute(setup).unwrap();
    let views =
        (1..40).map(|n| format!("v{n}(x) AS NOT MATERIALIZED (SELECT x || x FROM v{})", n - 1));
    let views = views.collect::<Vec<_>>().join(",");
    let greedy = [
        format!("SELECT length({})", nest("row(#)::text", "'\"'", 40)),
        format!("WITH v0(x) AS (SELECT md5(now()::text)), {views} SELECT length(x) FROM v39"),
        "SELECT n FROM generate_series(1, 1e9::int) n ORDER BY -n".into(),
        "SELECT array_agg(n) FROM generate_series(1, 1e9::int) n".into(),
        "SELECT repeat(n::text, 1000000) FROM generate_series(1, 1e9::int) n".into(),
        "SELECT repeat('x', 700000 + id) FROM t".into(),
        "SELECT count(DISTINCT repeat('x', 700000 + id)) FROM t".into(),
        "UPDATE t SET filler = repeat('x', 700000 + id)".into(),
        "DO $$ BEGIN LOOP RAISE NOTICE '%', repeat('x', 10000); END LOOP; END $$".into(),
    ];
    for (number, sql) in greedy.iter().enumerate() {
        let code = code_of(&mut client, sql);
        assert!(["53200", "54000"].contains(&code.as_str()), "{code} for {sql:.80}");
        let peak = memory(&cluster, 0, "VmHWM");
        assert!(peak <= MEMORY_LIMIT_MIB, "{peak} MiB for {sql:.80}");
        client.batch_execute(&format!("INSERT INTO t VALUES ({number})")).unwrap();
    }
    std::thread::scope(|scope| {
        for mut client in (0..50).map(|_| cluster.connect(0)) {
            let sql = &greedy[4];
            scope.spawn(move || assert_eq!(code_of(&mut client, sql), "53200"));
        }
    });
    let peak = memory(&cluster, 0, "VmHWM");
    assert!(peak <= MEMORY_LIMIT_MIB, "{peak} MiB for many at once");
    eventually("the memory is given back", || memory(&cluster, 0, "VmRSS") < MEMORY_LIMIT_MIB / 3);
}

/// Each must fail on a node of its own, which must stay within its limit and go on serving.
fn check_refused(setup: &str, statements: &[String]) {
    let cluster = Cluster::start_with(1, &["--", "--memory-limit", "256MiB"]);
    let mut client = cluster.connect(0);
    client.batch_execute(setup).unwrap();
    for sql in statements {
        let code = code_of(&mut client, sql);
        assert!(["53200", "54000"].contains(&code.as_str()), "{code} for {sql:.120}");
        let peak = memory(&cluster, 0, "VmHWM");
        assert!(peak <= MEMORY_LIMIT_MIB, "{peak} MiB for {sql:.120}");
        client.batch_execute("ROLLBACK").unwrap();
        eventually("the memory is given back", || {
            memory(&cluster, 0, "VmRSS") < MEMORY_LIMIT_MIB / 2
        });
    }
}

#[test]
fn rows_that_share_a_value_are_charged_for_each_copy_in_a_reply() {
    let setup =
        "CREATE FUNCTION opened() RETURNS refcursor LANGUAGE plpgsql AS $$ DECLARE c refcursor;
        BEGIN OPEN c FOR SELECT a FROM (SELECT array_fill(0, array[100000]) a OFFSET 0) s,
        generate_series(1, 200); RETURN c; END $$";
    let shared = |value, columns, rows| {
        let columns = vec!["x"; columns].join(",");
        format!("SELECT {columns} FROM (SELECT {value} x OFFSET 0) s, generate_series(1, {rows})")
    };
    let statements = [
        shared("repeat('x', 50000000)", 100, 30_000),
        shared("array_fill(0, array[100000])", 1, 200),
        "BEGIN; SELECT opened()".into(),
    ];
    check_refused(setup, &statements);
}

#[test]
fn casts_and_writes_are_charged_as_they_grow() {
    let setup = "CREATE TABLE t (id int PRIMARY KEY, s text, a text[]);
        CREATE TABLE keyed (a text[] PRIMARY KEY);
        INSERT INTO t SELECT generate_series(1, 20000)";
    let shared = "FROM (SELECT repeat('x', 10000000) x OFFSET 0) s, generate_series(1, 60)";
    let statements = [
        "SELECT ('{' || repeat('x,', 60) || 'x}')::char(10485760)[] IS NULL".into(),
        "SELECT ('{' || repeat('1,', 60) || '1}')::bit(10485760)[] IS NULL".into(),
        format!("UPDATE t SET s = '{}'", "x".repeat(30_000)),
        format!("INSERT INTO t SELECT -n, '{}' FROM generate_series(1, 60000) n", "x".repeat(8000)),
        format!("INSERT INTO t (id, a) SELECT 0, array_agg(x) {shared}"),
        format!("INSERT INTO keyed SELECT array_agg(x) {shared}"),
    ];
    check_refused(setup, &statements);
}

#[test]
fn text_that_the_scanner_would_read_over_and_over_is_refused() {
    let cluster = Cluster::start(1);
    let mut client = cluster.connect(0);
    let comments = "/*".repeat(20_000) + &"*/".repeat(20_000);
    for sql in [
        format!("SELECT 1 {comments} + 1"),
        format!("SELECT E''\n'\\'' {comments} || ''"),
        format!("SELECT 1 {} + 1", "/**/".repeat(20_000)),
        format!("SELECT {}1", "+".repeat(900_000)),
        format!("DO $$ BEGIN PERFORM 1 {comments} + 1; END $$"),
    ] {
        assert_eq!(code_of(&mut client, &sql), "54001", "{sql:.40}");
    }
    let (stars, dashes) = ("*".repeat(100_000), "-".repeat(100_000));
    let banners = format!("SELECT 1 /{stars}/ {dashes}{comments}\n + length('{comments}')::int8");
    assert_eq!(number(&mut client, &banners), 80_001);
}

#[test]
fn a_session_cannot_fill_a_node_with_what_it_keeps() {
    let cluster = Cluster::start_with(1, &["--", "--memory-limit", "256MiB"]);
    let mut other = cluster.connect(0);
    let setup = "CREATE TABLE t (id serial);
        CREATE FUNCTION opened() RETURNS refcursor LANGUAGE plpgsql AS $$ DECLARE c refcursor;
        BEGIN OPEN c FOR SELECT repeat('x', 200000); RETURN c; END $$";
    other.batch_execute(setup).unwrap();
    let literal = "x".repeat(200_000);
    for (first, template) in [
        ("", "DECLARE c# CURSOR WITH HOLD FOR SELECT repeat('x', 200000)".into()),
        ("", format!("PREPARE p# AS SELECT '{literal}'")),
        ("BEGIN", "SELECT opened()".into()),
        ("BEGIN", format!("SET a.b = '#{}'; SAVEPOINT s", &literal[..60_000])),
    ] {
        let mut client = cluster.connect(0);
        client.batch_execute(first).unwrap();
        let mut codes =
            (0..2000).map(|n| code_of(&mut client, &template.replace('#', &n.to_string())));
        assert_eq!(codes.find(|code| code != "ok").as_deref(), Some("53200"), "{template:.40}");
        other.execute("INSERT INTO t DEFAULT VALUES", &[]).unwrap();
        client.batch_execute("ROLLBACK").unwrap();
        client.batch_execute("DISCARD ALL").unwrap();
        let peak = memory(&cluster, 0, "VmHWM");
        assert!(peak <= MEMORY_LIMIT_MIB, "{peak} MiB for {template:.40}");
    }
}

#[test]
fn a_large_reference_table_is_sent_once_to_a_node_that_lacks_it() {
    let cluster = Cluster::start_with(4, &["--", "--memory-limit", "1GiB"]);
    let mut client = cluster.connect(0);
    let setup = "CREATE TABLE stops (id int PRIMARY KEY, n int, note text);
                 SELECT create_reference_table('stops')";
    client.batch_execute(setup).unwrap();
    for first in (0..400_000).step_by(10_000) {
        let rows = format!("generate_series({first}, {first} + 9999)");
        client
            .batch_execute(&format!("INSERT INTO stops SELECT {rows}, 0, repeat('x', 100)"))
            .unwrap();
    }
    (0..4).for_each(|node| cluster.kill(node));
    cluster.run(&["start"]);
    std::thread::scope(|scope| {
        for node in 0..4 {
            let mut client = cluster.connect(node);
            let sql =
                format!("UPDATE stops SET n = n + 1, note = repeat('y', 2000) WHERE id = {node}");
            scope.spawn(move || (0..50).for_each(|_| client.batch_execute(&sql).unwrap()));
        }
    });
    for node in 0..4 {
        assert_eq!(
            number(&mut cluster.connect(node), "SELECT sum(n) FROM stops WHERE id < 9"),
            200
        );
        let peak = memory(&cluster, node, "VmHWM");
        assert!(peak <= 600, "{peak} MiB on node {node}");
    }
}

#[test]
fn nesting_and_long_lists_cost_no_more_than_their_text() {
    let cluster = Cluster::start_with(1, &["--", "--memory-limit", "256MiB"]);
    let mut client = cluster.connect(0);
    for (template, core) in [
        ("(# IN (x, x, x))", "x"),
        ("(# NOT IN (NOT x, false, false))", "x"),
        ("(# BETWEEN x AND x)", "x"),
        ("(x BETWEEN SYMMETRIC # AND x)", "x"),
        ("((#, 1) >= (x, 1))", "x"),
        ("((#, 1) IN ((x, 1), (x, 2)))", "x"),
        ("((#, 1) IN (SELECT true, 1))", "x"),
        ("(SELECT # IN (x, x))", "x"),
        ("nullif(#, now())", "d"),
    ] {
        let nested = nest(template, core, 60);
        let sql = format!(
            "SELECT count(*) FROM (SELECT x, date '2020-01-01' + n d FROM generate_series(1, 2) n,
             LATERAL (SELECT n > 0 x OFFSET 0) s) s WHERE {nested} = {core} GROUP BY {nested}, d"
        );
        let rows = client.query(&sql, &[]).unwrap_or_else(|error| panic!("{template}: {error:?}"));
        assert_eq!(rows.len(), 2, "{template}");
    }
    let variables: String = (0..35_000).map(|n| format!("v{n} int := {n}; ")).collect();
    let block = format!("DO $$ DECLARE {variables} BEGIN ASSERT v34999 = v1 + v34998; END $$");
    client.batch_execute(&block).unwrap();
}

#[test]
fn planning_at_the_gateway_obeys_the_timeout_and_cancel_requests() {
    let cluster = Cluster::start_with(1, &["--", "--memory-limit", "2GiB"]);
    let mut client = cluster.connect(0);
    let folded = vec!["length(md5(repeat('x', 16000)))"; 1000].join(",");
    let slow = format!("SELECT 1 FROM (VALUES {}) v", vec![format!("({folded})"); 50].join(","));
    let token = client.cancel_token();
    std::thread::scope(|scope| {
        let planning = scope.spawn(|| client.prepare(&slow).map(drop));
        while !planning.is_finished() {
            token.cancel_query(postgres::NoTls).unwrap();
        }
        assert_eq!(planning.join().unwrap().unwrap_err().code(), Some(&SqlState::QUERY_CANCELED));
    });
    let mut client = cluster.connect(0);
    client.batch_execute("SET statement_timeout = 10").unwrap();
    assert_eq!(client.prepare(&slow).unwrap_err().code(), Some(&SqlState::QUERY_CANCELED));
    assert_eq!(code_of(&mut client, &slow), "57014");
}

#[test]
fn casts_that_look_in_the_catalog_give_their_own_type() {
    let cluster = Cluster::start(1);
    let sql = "CREATE TABLE wide (id int PRIMARY KEY);
               DO $$ DECLARE x regclass := 'wide'; BEGIN ASSERT length(x::char(2)) = 2; END $$";
    cluster.connect(0).batch_execute(sql).unwrap();
}

#[test]
fn empty_rows_are_refused() {
    let cluster = Cluster::start(1);
    let mut client = cluster.connect(0);
    for sql in ["SELECT ROW() IN (SELECT)", "SELECT ROW() = ALL (SELECT)"] {
        assert_eq!(code_of(&mut client, sql), "0A000", "{sql}");
    }
}
