//! Whatever a client sends, or fails to send or read, it hurts only its own connection.

use std::io::{ErrorKind, Read, Write};
use std::iter;
use std::net::Shutdown;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::harness::{Cluster, eventually};
use crate::wire::{Wire, encode, with_length};

const CONVERSATIONS: [&str; 5] = [
    include_str!("protocol/simple.txt"),
    include_str!("protocol/extended.txt"),
    include_str!("protocol/blocks.txt"),
    include_str!("protocol/settings.txt"),
    include_str!("protocol/copy.txt"),
];

/// Set `FUZZ_ROUNDS` for a longer search. Each round is the same at every run.
fn rounds(usual: u64) -> impl Iterator<Item = SmallRng> {
    let count = std::env::var("FUZZ_ROUNDS").map_or(usual, |count| count.parse().unwrap());
    (0..count).map(SmallRng::seed_from_u64)
}

fn ask(wire: &mut Wire, sql: &str) -> Vec<String> {
    wire.send(&encode(&format!("Query {sql}")));
    let answers =
        iter::repeat_with(|| wire.receive().unwrap_or_else(|e| panic!("{e}: {sql:.2000}")));
    answers.take_while(|answer| !answer.starts_with("Ready")).collect()
}

fn assert_serves(cluster: &Cluster) {
    let sql = "CREATE TABLE alive (id int); INSERT INTO alive VALUES (1); DROP TABLE alive";
    cluster.connect(0).batch_execute(sql).unwrap();
}

/// Sends bytes and hangs up, then waits for the server to do the same.
fn throw(mut wire: Wire, bytes: &[u8]) {
    // The server may rightly have closed already.
    let _ = wire.stream.write_all(bytes).and_then(|()| wire.stream.shutdown(Shutdown::Write));
    if let Err(error) = wire.stream.read_to_end(&mut Vec::new()) {
        assert_eq!(error.kind(), ErrorKind::ConnectionReset, "after {}", bytes.escape_ascii());
    }
}

fn cancel(cluster: &Cluster, key: &[u8]) {
    throw(Wire::open(cluster.sql_port(0)), &with_length(&[b"\x04\xD2\x16\x2E", key].concat()));
}

fn damage(bytes: &mut Vec<u8>, rng: &mut SmallRng) {
    let at = rng.random_range(0..=bytes.len());
    let end = bytes.len().min(at + rng.random_range(0..4));
    let filler = *[0, 1, 0x7F, 0x80, 0xFF, rng.random()].choose(rng).unwrap();
    bytes.splice(at..end, iter::repeat_n(filler, rng.random_range(0..4)));
}

#[test]
fn damaged_and_shuffled_messages() {
    let cluster = Cluster::start(1);
    let paragraphs = CONVERSATIONS.iter().flat_map(|script| script.split("\n\n"));
    let lines =
        paragraphs.flat_map(|paragraph| paragraph.lines().take_while(|&line| line != "---"));
    let messages: Vec<Vec<u8>> = lines
        .filter(|line| !line.starts_with('#') && *line != "Elsewhere" && !line.contains("LOOP"))
        .map(encode)
        .collect();
    for mut rng in rounds(1500) {
        let (mut bytes, mut next) = (Vec::new(), 0);
        for step in 0..40 {
            if step == 0 || rng.random_ratio(1, 8) {
                next = rng.random_range(0..messages.len());
            }
            let (tag, mut body) = (messages[next][0], messages[next][5..].to_vec());
            if rng.random_ratio(1, 10) {
                damage(&mut body, &mut rng);
            }
            bytes.extend([vec![tag], with_length(&body)].concat());
            next = (next + 1) % messages.len();
        }
        if rng.random_ratio(1, 4) {
            damage(&mut bytes, &mut rng);
        }
        throw(Wire::log_in(cluster.sql_port(0)), &bytes);
    }
    assert_serves(&cluster);
}

#[test]
fn damaged_logins() {
    let cluster = Cluster::start(1);
    let packets: [(&[u8], &[u8]); 4] = [
        (b"", b"\x04\xD2\x16\x2F"),
        (b"", b"\0\x03\0\x02user\0gate\0options\0-c TimeZone=UTC\0_pq_.x\0y\0\0"),
        (b"p", b"SCRAM-SHA-256\0\0\0\0\x0Bn,,n=,r=abc"),
        (b"p", b"c=biws,r=abc,p=dHzbZapWIk4jUhN+Ute9ytag9zjfMHgsqmmiz7AndVQ="),
    ];
    for mut rng in rounds(1500) {
        let victim = rng.random_range(0..=packets.len());
        let mut bytes = Vec::new();
        for (number, (tag, body)) in packets.iter().enumerate() {
            let mut body = body.to_vec();
            if number == victim {
                damage(&mut body, &mut rng);
            }
            bytes.extend([tag, &with_length(&body)[..]].concat());
        }
        if victim == packets.len() {
            damage(&mut bytes, &mut rng);
        }
        throw(Wire::open(cluster.sql_port(0)), &bytes);
    }
    assert_serves(&cluster);
}

#[test]
fn mangled_sql() {
    let cluster = Cluster::start(1);
    let mut wire = Wire::log_in(cluster.sql_port(0));
    let (schema, statements) = include_str!("bad_clients/seeds.sql").split_once("\n\n\n").unwrap();
    let statements: Vec<Vec<&str>> = statements.lines().map(|s| s.split(' ').collect()).collect();
    let answers = ask(&mut wire, &format!("{schema}; SET statement_timeout = '200ms'"));
    assert!(!answers.iter().any(|answer| answer.starts_with("ERROR")), "{answers:?}");
    let (mut tried, mut ran) = (0, 0);
    for mut rng in rounds(20_000) {
        let mut words = statements.choose(&mut rng).unwrap().clone();
        for _ in 0..rng.random_range(1..3) {
            let donor = statements.choose(&mut rng).unwrap();
            let from = rng.random_range(0..donor.len());
            let graft =
                donor[from..].iter().copied().take(*[0, 1, 1, 1, 3].choose(&mut rng).unwrap());
            let at = rng.random_range(0..=words.len());
            words.splice(at..words.len().min(at + usize::from(rng.random_ratio(3, 4))), graft);
        }
        let sql = format!("BEGIN; {}", words.join(" "));
        let last = ask(&mut wire, &sql).pop().unwrap();
        assert_ne!(last, "ERROR XX000", "internal error: {sql}");
        (tried, ran) = (tried + 1, ran + u32::from(!last.starts_with("ERROR")));
        ask(&mut wire, "ROLLBACK");
    }
    println!("{ran} of {tried} ran without an error");
    assert!(ran > tried / 100, "the statements no longer get past the parser");
    assert_serves(&cluster);
}

#[test]
fn deep_nesting_and_huge_values() {
    let cluster = Cluster::start(1);
    let mut wire = Wire::log_in(cluster.sql_port(0));
    let nests = [
        ("SELECT ", "(", "1", ")"),
        ("SELECT ", "1 + ", "1", ""),
        ("SELECT ", "NOT ", "true", ""),
        ("SELECT ", "", "1", "::int"),
        ("SELECT ", "abs(", "1", ")"),
        ("SELECT ", "(SELECT ", "1", ")"),
        ("SELECT ", "CASE WHEN true THEN ", "1", " END"),
        ("SELECT ", "* FROM (SELECT ", "1", ") t"),
        ("SELECT ", "1 UNION SELECT ", "1", ""),
        ("SELECT 1 FROM ", "", "pg_am", " CROSS JOIN (SELECT) t"),
        ("SELECT 1 WHERE ", "random() < 0 OR ", "true", ""),
        ("SELECT ", "/*", "", "*/"),
        ("", "WITH t AS (", "SELECT 1", ") SELECT * FROM t"),
        ("DO '", "BEGIN ", "NULL;", " END;"),
        ("DO 'BEGIN ", "IF true THEN ", "NULL;", " END IF;"),
    ];
    for (start, open, core, close) in nests {
        for depth in [30, 900, 5000, 200_000] {
            let end = match start {
                "DO '" => "'",
                "DO 'BEGIN " => " END'",
                _ => "",
            };
            let sql = [start, &open.repeat(depth), core, &close.repeat(depth), end].concat();
            ask(&mut wire, &sql);
        }
    }
    for sql in [
        "CREATE FUNCTION f() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN f(); END'; SELECT f()",
        "DO $$ DECLARE s text := 'x'; BEGIN LOOP s := s || s; END LOOP; END $$",
        "SELECT repeat('x', 2000000000)",
        "SELECT lpad('', 2000000000)",
        "SELECT * FROM generate_series(1, 100000000000)",
        "SELECT 10::numeric ^ 1e9",
    ] {
        let answers = ask(&mut wire, sql);
        assert!(answers.last().unwrap().starts_with("ERROR"), "{sql}");
    }
    let numbers = |count| (0..count).map(|n: u32| n.to_string()).collect::<Vec<_>>().join(",");
    ask(&mut wire, "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (7), (-7)");
    assert_eq!(
        ask(&mut wire, &format!("DELETE FROM t WHERE id IN ({})", numbers(100_000))),
        ["DELETE 1"]
    );
    assert_eq!(
        ask(&mut wire, &format!("DELETE FROM t WHERE id IN ({})", numbers(600_000))),
        ["ERROR 54000"]
    );
    assert_eq!(ask(&mut wire, &format!("SELECT {}", numbers(70_000))), ["ERROR 54011"]);
    wire.send(b"Q\x7F\xFF\xFF\xFF");
    assert_eq!(wire.receive().unwrap(), "FATAL 08P01");
    assert_serves(&cluster);
}

#[test]
fn a_client_that_stalls_in_a_block_loses_its_locks() {
    let cluster = Cluster::start(1);
    let mut other = cluster.connect(0);
    other.batch_execute("CREATE TABLE t (id int PRIMARY KEY, note text)").unwrap();
    let flood = "Query SELECT repeat('x', 1000000) FROM generate_series(1, 50)";
    let stalls = [vec![], b"Q\0\0".to_vec(), encode("Query COPY t FROM STDIN"), encode(flood)];
    for (id, stall) in stalls.iter().enumerate() {
        let mut wire = Wire::log_in(cluster.sql_port(0));
        let insert = format!("INSERT INTO t VALUES ({id})");
        ask(&mut wire, &format!("SET idle_in_transaction_session_timeout = 500; BEGIN; {insert}"));
        // It may be too late already, on a busy machine.
        let _ = wire.stream.write_all(stall);
        other.batch_execute(&insert).unwrap();
    }
}

#[test]
fn an_endless_loop_stops_nobody_else_and_ends_with_its_client() {
    let cluster = Cluster::start(3);
    let mut other = cluster.connect(0);
    other.batch_execute("CREATE TABLE t (id int PRIMARY KEY)").unwrap();
    let endless = "Query DO $$ BEGIN INSERT INTO t VALUES (1);
                   WHILE EXISTS (SELECT FROM t WHERE id = 1) LOOP END LOOP; END $$";
    for in_block in [false, true] {
        let mut wire = Wire::log_in(cluster.sql_port(0));
        ask(&mut wire, if in_block { "BEGIN" } else { "" });
        wire.send(&encode(endless));
        other.batch_execute("SET statement_timeout = 300").unwrap();
        eventually("the loop holds its row", || other.batch_execute("DELETE FROM t").is_err());
        other.batch_execute("RESET statement_timeout; INSERT INTO t VALUES (2)").unwrap();
        drop(wire);
        other.batch_execute("INSERT INTO t VALUES (1); DELETE FROM t").unwrap();
    }
}

/// Each of these is minutes of work with no row, loop or lock in it at which to wait.
#[test]
fn a_costly_expression_stops_nobody_else_and_can_be_canceled() {
    let cluster = Cluster::start(1);
    let mut other = cluster.connect(0);
    other.batch_execute("CREATE TABLE t (id int PRIMARY KEY)").unwrap();
    let costly = [
        "length(replace(repeat('ab', 30000000), 'a', 'c'))",
        "(repeat('a', 8000) LIKE '%' || repeat('a', 3000) || 'b')::int",
        "length(exp(5999::numeric(1000, 990) + random()::numeric)::text)",
        "(repeat('a', 100000) || random() ~~* ANY (string_to_array(repeat('%b,', 30000), ',')))::int",
    ];
    for (id, (cost, begin)) in costly.iter().zip(["", "BEGIN"].iter().cycle()).enumerate() {
        let mut wire = Wire::log_in(cluster.sql_port(0));
        ask(&mut wire, begin);
        let sum = [*cost; 4000].join(", ");
        wire.send(&encode(&format!("Query INSERT INTO t VALUES ({id}); SELECT greatest({sum})")));
        other.batch_execute("SET statement_timeout = 300").unwrap();
        let read = format!("SELECT FROM t WHERE id = {id} FOR SHARE");
        eventually("the statement holds its row", || other.batch_execute(&read).is_err());
        other.batch_execute("RESET statement_timeout; INSERT INTO t VALUES (-1)").unwrap();

        cancel(&cluster, &wire.key);
        assert_eq!(wire.receive().unwrap(), "ERROR 57014");
        assert_eq!(other.execute("DELETE FROM t", &[]).unwrap(), 1);
    }
}

#[test]
fn a_result_too_big_to_travel_is_made_at_the_gateway_and_commits_once() {
    let cluster = Cluster::start(3);
    let mut client = cluster.connect(0);
    let schema = "CREATE TABLE t (id int PRIMARY KEY, n int);
                  INSERT INTO t SELECT generate_series(1, 40), 0";
    client.batch_execute(schema).unwrap();
    for sql in [
        "UPDATE t SET n = n + 1 RETURNING n, repeat('x', 1000000)",
        "SELECT n, repeat('x', 1000000) FROM t",
    ] {
        let rows = client.query(sql, &[]).unwrap();
        assert_eq!(rows.iter().map(|row| row.get(0)).collect::<Vec<i32>>(), [1; 40]);
    }
}

#[test]
fn only_the_right_key_cancels() {
    let cluster = Cluster::start(1);
    let mut wire = Wire::log_in(cluster.sql_port(0));
    let mut wrong = wire.key.clone();
    wrong[7] ^= 1;
    wire.send(&encode("Query DO $$ BEGIN FOR n IN 1..2000000 LOOP END LOOP; END $$"));
    cancel(&cluster, &wrong);
    assert_eq!([wire.receive().unwrap(), wire.receive().unwrap()], ["DO", "Ready I"]);

    // One that comes between statements is forgotten.
    cancel(&cluster, &wire.key);
    assert_eq!(ask(&mut wire, "DO $$ BEGIN FOR n IN 1..200000 LOOP END LOOP; END $$"), ["DO"]);
}
