//! No statement harms a node: not by a bug, nor by the memory, stack or time that it wants.

mod full;
mod joins;
mod together;

use std::io::{ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::{Duration, Instant};

use postgres::Client;
use postgres::error::SqlState;
use rustix::net;

use crate::harness::{Cluster, eventually};
use crate::wire::{Wire, encode, with_length};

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
    cluster.memory_mib(node, name)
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
fn a_long_template_is_read_once() {
    let cluster = Cluster::start(1);
    let mut client = cluster.connect(0);
    client.batch_execute("SET statement_timeout = '60s'").unwrap();
    let sql = "SELECT length(to_char(1, repeat('x', 3000000) || '9'))::int8";
    assert_eq!(number(&mut client, sql), 3_000_002);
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

fn small_cluster(nodes: u16, limit_mib: u64) -> Cluster {
    let cluster = Cluster::start_with(nodes, &["--", "--memory-limit", &format!("{limit_mib}MiB")]);
    cluster.connect(0).batch_execute("CREATE TABLE payments (id serial PRIMARY KEY)").unwrap();
    cluster
}

fn check_unharmed(cluster: &Cluster, limit_mib: u64, what: &str) {
    let peak = memory(cluster, 0, "VmHWM");
    assert!(peak <= limit_mib, "{peak} MiB for {what}");
    cluster.connect(0).batch_execute("INSERT INTO payments DEFAULT VALUES").unwrap();
}

/// Sends messages, and gives the error among the answers if there is one.
fn converse(wire: &mut Wire, messages: &[u8]) -> Option<String> {
    wire.send(messages);
    let answers = std::iter::repeat_with(|| wire.receive().unwrap());
    let answers = answers.take_while(|answer| !answer.starts_with("Ready"));
    answers.filter(|answer| answer.starts_with("ERROR")).last()
}

fn is_out_of_memory(error: Option<String>) -> bool {
    error.inspect(|error| assert!(error.contains("53200"), "{error}")).is_some()
}

#[test]
fn a_pipeline_and_its_parameters_are_weighed_by_what_they_become() {
    let cluster = small_cluster(1, MEMORY_LIMIT_MIB);
    let mut wire = Wire::log_in(cluster.sql_port(0));
    let long = encode(&format!("Parse long : SELECT length('{}')", "x".repeat(500_000)));
    let runs = ["Bind _ long", "Execute _"].map(encode).concat().repeat(1000);
    assert_eq!(converse(&mut wire, &[long, runs, encode("Sync")].concat()), None);
    check_unharmed(&cluster, MEMORY_LIMIT_MIB, "a pipeline");

    let bytes = 30_000_000_u32;
    let header =
        [&b"\0\0\0\x01\0\x01\0\x01"[..], &(bytes + 4).to_be_bytes(), &(8 * bytes).to_be_bytes()];
    let bind = with_length(&[header.concat(), vec![0; bytes as usize + 2]].concat());
    let parse = encode("Parse _ : SELECT length($1::varbit)");
    let messages = [parse, b"B".into(), bind, encode("Execute _"), encode("Sync")];
    assert!(is_out_of_memory(converse(&mut wire, &messages.concat())));
    check_unharmed(&cluster, MEMORY_LIMIT_MIB, "a string of bits");
}

#[test]
fn messages_and_unnamed_portals_are_charged_to_their_connections() {
    let cluster = small_cluster(1, MEMORY_LIMIT_MIB);
    let query = encode(&format!("Query SELECT 1 {}", " ".repeat(30 << 20)));
    let (most, last) = query.split_at(query.len() - 1);
    let mut wires = Vec::from_iter((0..12).map(|_| Wire::log_in(cluster.sql_port(0))));
    wires.iter_mut().for_each(|wire| wire.send(most));
    check_unharmed(&cluster, MEMORY_LIMIT_MIB, "unfinished messages");
    let refused = wires.iter_mut().map(|wire| converse(wire, last));
    assert!(refused.map(is_out_of_memory).filter(|&is_refused| is_refused).count() > 0);

    let bind = encode(&format!("Bind _ _ {}", "x".repeat(30 << 20)));
    for wire in &mut wires {
        assert_eq!(converse(wire, &encode("Query BEGIN")), None);
        let messages = [&encode("Parse _ : SELECT $1::text")[..], &bind, &encode("Sync")];
        is_out_of_memory(converse(wire, &messages.concat()));
    }
    check_unharmed(&cluster, MEMORY_LIMIT_MIB, "unnamed portals");
}

#[test]
fn a_long_key_is_not_copied_for_every_partition() {
    let cluster = small_cluster(1, MEMORY_LIMIT_MIB);
    let mut client = cluster.connect(0);
    let setup = "CREATE TABLE t (id text PRIMARY KEY, s text); CREATE INDEX ON t (s);
        CREATE TABLE r (id text PRIMARY KEY); SELECT create_reference_table('r')";
    client.batch_execute(setup).unwrap();
    for (sql, code) in [
        ("INSERT INTO r VALUES (repeat('x', 1000000))", "ok"),
        ("INSERT INTO r VALUES (repeat('x', 1000000))", "23505"),
        ("INSERT INTO r SELECT repeat('x', 20000) || n FROM generate_series(1, 60) n", "ok"),
        ("SELECT * FROM t WHERE id > repeat('x', 1500000) FOR UPDATE", "ok or 53200"),
        ("SELECT * FROM t WHERE s > repeat('x', 1500000) ORDER BY s LIMIT 1", "53200"),
    ] {
        let found = code_of(&mut client, sql);
        assert!(code.contains(&found), "{found} for {sql}");
        check_unharmed(&cluster, MEMORY_LIMIT_MIB, sql);
    }
}

#[test]
fn strangers_cannot_fill_a_node_with_unfinished_requests() {
    const LIMIT_MIB: u64 = 96;
    let cluster = small_cluster(1, LIMIT_MIB);
    let head = format!("GET /healthz HTTP/1.1\r\nX: {}", "x".repeat(400_000));
    let body =
        "POST /admin/order HTTP/1.1\r\nContent-Type: application/json\r\nContent-Length: 2000000";
    for request in [head, format!("{body}\r\n\r\n{}", " ".repeat(1_000_000))] {
        let call = |_| {
            let mut caller = TcpStream::connect(("127.0.0.1", cluster.http_port(0))).unwrap();
            _ = caller.write_all(request.as_bytes());
            caller
        };
        let _callers = Vec::from_iter((0..300).map(call));
        // The node reads what has come in its own time.
        std::thread::sleep(Duration::from_secs(1));
        check_unharmed(&cluster, LIMIT_MIB, &request[..20]);
    }
}

#[test]
fn a_node_keeps_only_as_many_strangers_as_its_memory_allows() {
    let cluster = small_cluster(1, 96);
    let mut known = cluster.connect(0);
    // Each port would give up on a silent caller after at least twice as long.
    for (port, patience) in [(cluster.sql_port(0), 15), (cluster.sql_port(0) + 2000, 5)] {
        let call = |_| TcpStream::connect(("127.0.0.1", port)).unwrap();
        let mut callers = Vec::from_iter((0..200).map(call));
        callers[0].set_read_timeout(Some(Duration::from_secs(patience))).unwrap();
        callers[0].read_to_end(&mut Vec::new()).expect("the oldest is closed");
        check_unharmed(&cluster, 96, "silent callers");
    }
    known.batch_execute("SELECT 1").unwrap();
}

#[test]
fn silent_callers_from_one_address_do_not_queue_ahead_of_all_others() {
    let cluster = small_cluster(1, 96);
    let port = SocketAddr::from(([127, 0, 0, 1], cluster.sql_port(0)));
    let call = |_| {
        let socket = net::socket(net::AddressFamily::INET, net::SocketType::STREAM, None).unwrap();
        net::bind(&socket, &SocketAddr::from(([127, 0, 0, 2], 0))).unwrap();
        net::connect(&socket, &port).unwrap();
        TcpStream::from(socket)
    };
    // 192 are closed every three seconds.
    let mut callers = Vec::from_iter((0..800).map(call));
    cluster.connect(0).batch_execute("SELECT 1").unwrap();
    callers[600].set_nonblocking(true).unwrap();
    let still_open = callers[600].read(&mut [0]).expect_err("the client waited behind it");
    assert_eq!(still_open.kind(), ErrorKind::WouldBlock);
}

#[test]
fn suspended_portals_cannot_fill_a_node_one_connection_at_a_time() {
    const LIMIT_MIB: u64 = 96;
    let cluster = small_cluster(1, LIMIT_MIB);
    let rows = "Parse _ : SELECT repeat('x', 1000 + n % 2) FROM generate_series(1, 100) n";
    let messages = [rows, "Bind p _", "Execute p 1", "Sync"].map(encode).concat();
    let mut kept = Vec::new();
    loop {
        let mut wire = Wire::log_in(cluster.sql_port(0));
        converse(&mut wire, &encode("Query BEGIN; SET idle_in_transaction_session_timeout = 0"));
        // Each statement is so small that its own budget never refuses it.
        if is_out_of_memory(converse(&mut wire, &messages)) {
            break;
        }
        kept.push(wire);
        assert!(kept.len() < 600, "the portals hold more than the node has left");
    }
    check_unharmed(&cluster, LIMIT_MIB, "suspended portals");
}

#[test]
fn one_connection_does_not_cost_the_others_their_mebibyte() {
    let cluster = small_cluster(1, MEMORY_LIMIT_MIB);
    let (mut greedy, mut driver) = (cluster.connect(0), cluster.connect(0));
    greedy.batch_execute("BEGIN; SET idle_in_transaction_session_timeout = 0").unwrap();
    let rows = "SELECT repeat('x', 4000 + n % 2) FROM generate_series(1, 500) n";
    for n in 0..36 {
        let open = format!("SAVEPOINT s; DECLARE c{n} CURSOR FOR {rows}; FETCH 1 c{n}");
        eventually("a cursor is opened", || {
            let is_open = code_of(&mut greedy, &open) == "ok";
            greedy.batch_execute(if is_open { "" } else { "ROLLBACK TO s" }).unwrap();
            is_open
        });
    }
    // The cursors have over a quarter of the node, and soon more than it has left.
    driver.batch_execute("CREATE TABLE t (id serial PRIMARY KEY, s text)").unwrap();
    while memory(&cluster, 0, "VmRSS") < MEMORY_LIMIT_MIB / 4 * 3 {
        code_of(&mut driver, "INSERT INTO t (s) VALUES (repeat('x', 50000))");
    }
    let pay = |n| format!("INSERT INTO payments VALUES ($1 + {n}) -- {}", "x".repeat(500));
    let prepared = Vec::from_iter((0..100).map(|n| driver.prepare(&pay(n)).unwrap()));
    prepared.iter().for_each(|it| assert_eq!(driver.execute(it, &[&0]).unwrap(), 1));
}

#[test]
fn the_mebibytes_of_many_connections_fit_beside_the_rows() {
    let cluster = small_cluster(1, MEMORY_LIMIT_MIB);
    let mut loader = cluster.connect(0);
    loader.batch_execute("CREATE TABLE t (id serial PRIMARY KEY, s text)").unwrap();
    while memory(&cluster, 0, "VmRSS") < MEMORY_LIMIT_MIB / 6 * 5 {
        code_of(&mut loader, "INSERT INTO t (s) VALUES (repeat('x', 50000))");
    }
    let bind = |n| encode(&format!("Bind p{n} _ {}", "x".repeat(15_000)));
    let binds = Vec::from_iter((0..60).flat_map(bind));
    let messages = [encode("Parse _ : SELECT $1::text"), binds, encode("Sync")].concat();
    let mut kept = Vec::new();
    loop {
        let mut wire = Wire::log_in(cluster.sql_port(0));
        converse(&mut wire, &encode("Query BEGIN; SET idle_in_transaction_session_timeout = 0"));
        if is_out_of_memory(converse(&mut wire, &messages)) {
            break;
        }
        kept.push(wire);
        // The node looks at its memory only five times a second.
        std::thread::sleep(Duration::from_millis(50));
    }
    check_unharmed(&cluster, MEMORY_LIMIT_MIB, "a mebibyte each");
}

/// Each connection repeats a statement, within what one connection may have, and then idles.
fn check_many_connections_are_refused(setup: &str, first: &str, statement: &str, times: usize) {
    const LIMIT_MIB: u64 = 128;
    // What a transaction writes is spread over the nodes, and the rest stays with its connection.
    let cluster = small_cluster(3, LIMIT_MIB);
    cluster.connect(0).batch_execute(setup).unwrap();
    let (mut clients, mut refusals) = (Vec::new(), 0);
    for number in 0.. {
        let mut client = cluster.connect(0);
        client.batch_execute("SET idle_in_transaction_session_timeout = 0").unwrap();
        client.batch_execute(first).unwrap();
        let sql =
            |n: usize| statement.replace('#', &n.to_string()).replace('@', &number.to_string());
        let refusal = (0..times).map(|n| code_of(&mut client, &sql(n))).find(|code| code != "ok");
        check_unharmed(&cluster, LIMIT_MIB, &format!("{statement:.60}"));
        if let Some(code) = refusal {
            assert_eq!(code, "53200");
            refusals += 1;
        }
        if refusals == 80 {
            return;
        }
        clients.push(client);
        // The node looks at its memory only five times a second.
        std::thread::sleep(Duration::from_millis(50));
    }
}

#[test]
fn many_connections_cannot_fill_a_node_with_savepoints() {
    check_many_connections_are_refused("", "BEGIN", &"SAVEPOINT s;".repeat(100), 200);
}

#[test]
fn many_connections_cannot_fill_a_node_with_notifications_or_channels() {
    let notify =
        "SELECT pg_notify('c', n || ' # ' || repeat('x', 7000)) FROM generate_series(1, 10) n";
    check_many_connections_are_refused("", "BEGIN", notify, 100);
    let listen = String::from_iter((0..50).map(|n| format!("LISTEN {}_#_{n};", "c".repeat(50))));
    check_many_connections_are_refused("", "", &listen, 60);
}

#[test]
fn many_connections_cannot_fill_a_node_with_deferred_events() {
    let setup = "CREATE TABLE d (id int PRIMARY KEY, s text);
        INSERT INTO d SELECT generate_series(0, 999), repeat('x', 5000);
        CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
        CREATE CONSTRAINT TRIGGER f AFTER UPDATE ON d INITIALLY DEFERRED
        FOR EACH ROW EXECUTE FUNCTION f()";
    check_many_connections_are_refused(setup, "BEGIN", "UPDATE d SET s = s WHERE id = @", 200);
}

#[test]
fn a_quick_load_is_not_taken_for_a_greedy_statement() {
    let cluster = small_cluster(1, MEMORY_LIMIT_MIB);
    let mut client = cluster.connect(0);
    client.batch_execute("CREATE TABLE t (id serial PRIMARY KEY, s text)").unwrap();
    let load = "INSERT INTO t (s) SELECT repeat('x', 1000) FROM generate_series(1, 1000)";
    while memory(&cluster, 0, "VmRSS") < MEMORY_LIMIT_MIB / 3 * 2 {
        client.batch_execute(load).unwrap();
        // The node looks at its rows only five times a second.
        std::thread::sleep(Duration::from_millis(20));
    }
}

#[test]
fn statements_that_wait_cannot_fill_a_node_one_at_a_time() {
    const LIMIT_MIB: u64 = 128;
    let cluster = small_cluster(1, LIMIT_MIB);
    let big = "SELECT repeat('x', 6000000 + (random() * 0)::int) x OFFSET 0";
    let mut waiting = Vec::new();
    for _ in 0..24 {
        let mut wire = Wire::log_in(cluster.sql_port(0));
        wire.send(&encode(&format!("Query SELECT pg_sleep(600), x FROM ({big}) s")));
        waiting.push(wire);
        // Long enough for the node to take itself to be at rest.
        std::thread::sleep(Duration::from_millis(700));
    }
    check_unharmed(&cluster, LIMIT_MIB, "waiting statements");
}

#[test]
fn an_open_transaction_cannot_fill_a_node_with_small_statements() {
    let setup =
        "CREATE TABLE t (k text PRIMARY KEY, s text); CREATE TABLE d (LIKE t INCLUDING ALL);
        INSERT INTO t VALUES ('a', repeat('x', 20000)); INSERT INTO d TABLE t;
        CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
        CREATE CONSTRAINT TRIGGER f AFTER UPDATE ON d INITIALLY DEFERRED
        FOR EACH ROW EXECUTE FUNCTION f()";
    for template in [
        "SELECT * FROM t WHERE k = (SELECT # || repeat('x', 10000))",
        "UPDATE t SET s = s WHERE k = 'a'",
        "UPDATE d SET s = s WHERE k = 'a'",
    ] {
        let cluster = small_cluster(1, MEMORY_LIMIT_MIB);
        let mut client = cluster.connect(0);
        client.batch_execute(setup).unwrap();
        client.batch_execute("BEGIN").unwrap();
        let mut codes = (0..30_000).map(|n| {
            // The node looks at its memory only five times a second.
            std::thread::sleep(Duration::from_micros(200));
            code_of(&mut client, &template.replace('#', &n.to_string()))
        });
        assert_eq!(codes.find(|code| code != "ok").as_deref(), Some("53200"), "{template}");
        let peak = memory(&cluster, 0, "VmHWM");
        assert!(peak <= MEMORY_LIMIT_MIB * 5 / 4, "{peak} MiB for {template}");
    }
}

#[test]
fn unread_notifications_keep_to_a_share_of_the_node() {
    let cluster = small_cluster(1, MEMORY_LIMIT_MIB);
    let mut listeners = Vec::from_iter((0..8).map(|_| cluster.connect(0)));
    for (channel, listener) in listeners.iter_mut().enumerate() {
        listener.batch_execute(&format!("LISTEN c{channel}")).unwrap();
        listener.batch_execute("BEGIN; SET idle_in_transaction_session_timeout = 0").unwrap();
    }
    let mut sender = cluster.connect(0);
    for round in 0..8 * 50 {
        let notify = format!("pg_notify('c{}', n || repeat('x', 7000))", round % 8);
        sender.batch_execute(&format!("SELECT {notify} FROM generate_series(1, 100) n")).unwrap();
    }
    check_unharmed(&cluster, MEMORY_LIMIT_MIB, "unread notifications");
}

#[test]
fn search_paths_share_one_allowance_for_their_plans_and_schemas() {
    let cluster = small_cluster(1, MEMORY_LIMIT_MIB);
    let mut client = cluster.connect(0);
    let columns = Vec::from_iter((0..150).map(|n| format!("a + {n}.5"))).join(",");
    for path in 0..20 {
        client.batch_execute(&format!("SET search_path = public, s{path}")).unwrap();
        for query in 0..200 {
            client
                .batch_execute(&format!("SELECT {columns} FROM generate_series(1, 0) a{query}(a)"))
                .unwrap();
        }
    }
    check_unharmed(&cluster, MEMORY_LIMIT_MIB, "plans");
    let body = format!("LANGUAGE sql AS 'SELECT 1 /*{}*/'", "x".repeat(100_000));
    for n in 0..30 {
        client.batch_execute(&format!("CREATE FUNCTION f{n}() RETURNS int {body}")).unwrap();
    }
    for path in 0..150 {
        client.batch_execute(&format!("SET search_path = public, s{path}")).unwrap();
        client.batch_execute("SELECT count(*) FROM payments").unwrap();
    }
    check_unharmed(&cluster, MEMORY_LIMIT_MIB, "copies of the schema");
}

#[test]
fn idle_snapshots_are_given_up_before_writes_are_refused() {
    const LIMIT_MIB: u64 = 200;
    let cluster = small_cluster(1, LIMIT_MIB);
    let mut client = cluster.connect(0);
    client.batch_execute("CREATE TABLE big (id int PRIMARY KEY, n int, s text)").unwrap();
    let parts = || (0..10_000).step_by(100);
    for first in parts() {
        let rows = format!("generate_series({first}, {first} + 99)");
        client
            .batch_execute(&format!("INSERT INTO big SELECT {rows}, 0, repeat('x', 900)"))
            .unwrap();
    }
    let mut readers = Vec::new();
    for _ in 0..25 {
        let mut reader = cluster.connect(0);
        reader.batch_execute("SET idle_in_transaction_session_timeout = 0").unwrap();
        reader.batch_execute("BEGIN READ ONLY; SELECT count(*) FROM payments").unwrap();
        readers.push(reader);
        for first in parts() {
            let update =
                format!("UPDATE big SET n = n + 1 WHERE id BETWEEN {first} AND {first} + 99");
            client.batch_execute(&update).unwrap();
        }
        // The node looks at its memory five times a second.
        std::thread::sleep(Duration::from_millis(200));
        client.batch_execute("INSERT INTO payments DEFAULT VALUES").unwrap();
    }
    assert_eq!(number(&mut readers[24], "SELECT sum(n) FROM big"), 24 * 10_000);
    assert_eq!(code_of(&mut readers[0], "SELECT sum(n) FROM big"), "40001");
}

#[test]
fn a_backup_at_its_limit_has_its_primaries_refuse_rows() {
    const LIMIT_MIB: u64 = 200;
    let limit = format!("{LIMIT_MIB}MiB");
    let cluster = Cluster::start_with(
        5,
        &["--partitions", "20", "--", "--no-splits", "--memory-limit", &limit],
    );
    let mut client = cluster.connect(1);
    let setup = "CREATE TABLE t (k int, n int, filler text, PRIMARY KEY (k, n));
                 INSERT INTO t SELECT generate_series(1, 400), -1, ''";
    client.batch_execute(setup).unwrap();
    cluster.wait();
    let backed_up = "SELECT partition::int8 FROM shardline_partitions WHERE backup_node = 'node-0'";
    let partitions =
        client.query(backed_up, &[]).unwrap().into_iter().map(|row| row.get::<_, i64>(0));
    let key_in = |it| format!("SELECT k::int8 FROM t TABLESAMPLE partition({it}) LIMIT 1");
    let mut keys = Vec::from_iter(partitions.map(|it| number(&mut client, &key_in(it))));
    for n in 0.. {
        let insert = |key| format!("INSERT INTO t VALUES ({key}, {n}, repeat('x', 100000))");
        keys.retain(|&key| code_of(&mut client, &insert(key)) != "53200");
        // It looks at its memory only now and then, and is a little late.
        assert!(memory(&cluster, 0, "VmRSS") < LIMIT_MIB * 8 / 5);
        if keys.is_empty() {
            break;
        }
        std::thread::sleep(Duration::from_millis(2));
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

/// Repeats `template`, where `#` stands for its number.
fn list(template: &str, count: usize, separator: &str) -> String {
    Vec::from_iter((0..count).map(|n| template.replace('#', &n.to_string()))).join(separator)
}

/// Each would take minutes or hours, and must end at its timeout.
fn check_timed_out(setup: &str, statements: &[String]) {
    let cluster = Cluster::start_with(1, &["--", "--memory-limit", "2GiB"]);
    cluster.connect(0).batch_execute(setup).unwrap();
    for sql in statements {
        let (mut client, own) = (cluster.connect(0), sql.clone());
        client.batch_execute("SET statement_timeout = '2s'").unwrap();
        let (sender, answer) = std::sync::mpsc::channel();
        std::thread::spawn(move || sender.send(code_of(&mut client, &own)));
        let code = answer.recv_timeout(Duration::from_secs(30));
        assert_eq!(code.as_deref(), Ok("57014"), "{sql:.120}");
    }
}

#[test]
fn values_that_the_gateway_works_out_obey_the_timeout() {
    let slow = list("length(md5(repeat(now()::text, 1000000)))", 10_000, ",");
    let slow = format!("cardinality(ARRAY[{slow}])::text");
    let statements = [
        format!("PREPARE p(text) AS SELECT $1; EXECUTE p({slow})"),
        format!("SELECT set_config('statement_timeout', {slow}, true); SELECT 1"),
    ];
    check_timed_out("", &statements);
}

#[test]
fn long_lists_in_changes_of_schema_obey_the_timeout() {
    let setup = "CREATE TABLE t (id int PRIMARY KEY); CREATE ROLE a; CREATE ROLE b";
    let many = |template| list(template, 60_000, ",");
    let statements = [
        format!("GRANT SELECT ON {} TO {}", many("t"), many("a")),
        format!("GRANT {} TO {}", many("a"), many("b")),
        format!(
            "ALTER DEFAULT PRIVILEGES IN SCHEMA {} GRANT SELECT ON TABLES TO {}",
            many("public"),
            many("a")
        ),
        format!("CREATE TABLE u (id int {})", list("REFERENCES t", 10_000, " ")),
        format!("ALTER TABLE t {}", list("ADD UNIQUE (id)", 10_000, ",")),
    ];
    check_timed_out(setup, &statements);
}

#[test]
fn printing_long_definitions_obeys_the_timeout() {
    let (tables, labels) = (list("(SELECT id FROM t)", 20_000, ","), list("f.a", 40_000, ","));
    let setup = format!(
        "CREATE TABLE t (id int); CREATE VIEW v AS SELECT ARRAY[{tables}];
        CREATE FUNCTION f(a int) RETURNS int[] RETURN ARRAY[{labels}]; ALTER FUNCTION f RENAME TO g"
    );
    let calls = ["pg_get_viewdef('v')", "pg_get_functiondef('g'::regproc)"];
    check_timed_out(&setup, &calls.map(|call| format!("SELECT {call}")));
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

#[test]
fn planning_a_long_case_gives_way() {
    let cluster = Cluster::start_with(1, &["--", "--cores", "1", "--memory-limit", "2GiB"]);
    let (mut client, mut other) = (cluster.connect(0), cluster.connect(0));
    let branches = list("WHEN # THEN #", 100_000, " ");
    let sql = format!("SELECT CASE g {branches} END::int8 FROM generate_series(5, 5) g");
    let (began, mut longest) = (Instant::now(), Duration::ZERO);
    let planner = std::thread::spawn(move || number(&mut client, &sql));
    while !planner.is_finished() {
        let sent = Instant::now();
        number(&mut other, "SELECT 1::int8");
        longest = longest.max(sent.elapsed());
    }
    assert!(longest < began.elapsed() / 3, "{longest:?} of {:?}", began.elapsed());
    assert_eq!(planner.join().unwrap(), 5);
}
