//! A statement that asks too much fails by itself, and the node goes on.

use std::time::Duration;

use shardline_value::SqlState;

use crate::node::{TestNode, reply};

/// What an unoptimized build needs for the deepest statement that is allowed.
const STACK_BYTES: usize = 64 << 20;

fn code_of(node: &TestNode, text: &str) -> Option<SqlState> {
    node.run(text).error.map(|error| error.code)
}

#[test]
fn deep_nesting_is_refused() {
    let test = || {
        let node = TestNode::start(4);
        let setup = "
            CREATE TABLE t (id int PRIMARY KEY);
            CREATE FUNCTION down(n int) RETURNS int LANGUAGE plpgsql AS $$
            BEGIN RETURN CASE WHEN n = 0 THEN 0 ELSE 1 + down(n - 1) END; END $$";
        assert_eq!(code_of(&node, setup), None);
        let chain = |first: &str, link: &str, links| format!("{first}{}", link.repeat(links));
        let statements = |size| {
            [
                chain("SELECT count(*)", " + 1", size),
                chain("SELECT 1", " UNION ALL SELECT id FROM t", size),
                format!("SELECT down({size})"),
                format!("SELECT {}1{}", "(SELECT ".repeat(size / 10), ")".repeat(size / 10)),
            ]
        };
        statements(300).iter().for_each(|text| assert_eq!(code_of(&node, text), None));
        for text in statements(20_000) {
            assert_eq!(code_of(&node, &text), Some(SqlState::STATEMENT_TOO_COMPLEX), "{text:.50}");
        }
    };
    std::thread::Builder::new().stack_size(STACK_BYTES).spawn(test).unwrap().join().unwrap();
}

#[test]
fn long_lists_are_answered_or_refused() {
    let test = || {
        let node = TestNode::start(64);
        let list = |item: &str, between, count| {
            let items: Vec<_> = (0..count).map(|n| item.replace('#', &n.to_string())).collect();
            items.join(between)
        };
        let setup =
            "CREATE TABLE t (id int PRIMARY KEY, v int); CREATE TABLE u (id int PRIMARY KEY);
                     INSERT INTO u VALUES (0), (9700), (9701); INSERT INTO t VALUES";
        assert_eq!(code_of(&node, &format!("{setup} {}", list("(#, #)", ",", 10_000))), None);
        for (condition, count) in [
            (list("id = #", " OR ", 20_000), 3),
            (format!("id IN ({})", list("#", ",", 10_000)), 3),
            (list("EXISTS (SELECT FROM t WHERE t.id = u.id + #)", " AND ", 300), 2),
        ] {
            let reply = node.run(&format!("SELECT id FROM u WHERE {condition}"));
            assert_eq!(reply.error.map(|error| error.code), None);
            assert_eq!(reply.outcomes[0].rows.len(), count);
        }
        for text in [
            format!("WITH {} SELECT 1", list("c# AS (SELECT 1)", ",", 20_000)),
            format!("SELECT id FROM u WHERE {}", list("id = #", " OR ", 50_000)),
        ] {
            assert_eq!(code_of(&node, &text), Some(SqlState::STATEMENT_TOO_COMPLEX));
        }
    };
    std::thread::Builder::new().stack_size(STACK_BYTES).spawn(test).unwrap().join().unwrap();
}

#[test]
fn a_node_short_of_memory_refuses_new_rows_and_big_queries() {
    let node = TestNode::start(4);
    assert_eq!(
        code_of(&node, "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)"),
        None
    );
    node.node.set_memory_short(true);
    shardline_fiber::set_headroom(&|| 0);
    let too_big = Some(SqlState::OUT_OF_MEMORY);
    assert_eq!(code_of(&node, "INSERT INTO t VALUES (2)"), too_big);
    assert_eq!(code_of(&node, "SELECT n FROM generate_series(1, 1e9::int) n ORDER BY -n"), too_big);
    assert_eq!(code_of(&node, "SELECT * FROM t; DELETE FROM t"), None);
}

#[test]
fn the_catalog_can_be_read_while_other_statements_have_all_the_headroom() {
    let node = TestNode::start(4);
    let question = "SELECT column_name FROM information_schema.columns WHERE table_name = 't'";
    assert_eq!(code_of(&node, "CREATE TABLE t (id int PRIMARY KEY)"), None);
    assert_eq!(code_of(&node, question), None);
    shardline_fiber::set_headroom(&|| 0);
    node.node.set_memory_room(256 << 20);
    assert_eq!(code_of(&node, question), None);
    node.node.set_memory_room(0);
    assert_eq!(code_of(&node, question), Some(SqlState::OUT_OF_MEMORY));
}

#[test]
fn a_node_short_of_memory_lets_rows_change_but_not_grow() {
    let node = TestNode::start(4);
    let setup =
        "CREATE TABLE t (id int PRIMARY KEY, n int8, s text); INSERT INTO t VALUES (1), (2);
        CREATE TABLE r (id int PRIMARY KEY, s text); SELECT create_reference_table('r')";
    assert_eq!(code_of(&node, setup), None);
    node.node.set_memory_short(true);
    for grows in [
        "UPDATE t SET s = repeat('x', 1000) WHERE id = 1",
        "UPDATE t SET s = repeat('x', 1000) FROM generate_series(1, 2) g WHERE id = g",
        "INSERT INTO r VALUES (1, repeat('x', 1000))",
    ] {
        assert_eq!(code_of(&node, grows), Some(SqlState::OUT_OF_MEMORY), "{grows}");
    }
    assert_eq!(code_of(&node, "UPDATE t SET n = 1e18, s = 'settled'"), None);

    node.node.set_memory_short(false);
    assert_eq!(
        code_of(&node, "INSERT INTO t SELECT g, 0, '' FROM generate_series(3, 20000) g"),
        None
    );
    node.node.set_memory_short(true);
    let mut codes = (0..20).map(|_| code_of(&node, "UPDATE t SET s = s || repeat('x', 60)"));
    assert_eq!(codes.find_map(|code| code), Some(SqlState::OUT_OF_MEMORY));
}

#[test]
fn an_endless_statement_holds_up_nobody_and_can_be_canceled() {
    let node = TestNode::start(4);
    let endless = [
        "DO $$ BEGIN LOOP END LOOP; END $$",
        "SELECT count(*) FROM generate_series(1, 1e18::bigint)",
        "WITH RECURSIVE r AS (SELECT 1 UNION ALL SELECT * FROM r) SELECT count(*) FROM r",
    ];
    for text in endless {
        let mut script = node.new_script();
        script.push(&node.queries(text).unwrap()[0]);
        let mut request = node.submit(&script);
        assert!(node.wait_at_most(Duration::from_millis(1), &mut request).is_none());
        assert_eq!(code_of(&node, "SELECT 1"), None);
        request.cancel();
        assert!(node.wait(request).is_err());
    }
}

#[test]
fn a_prepared_statement_is_refused_once_its_columns_have_changed() {
    let node = TestNode::start(4);
    assert_eq!(code_of(&node, "CREATE TABLE t (id int PRIMARY KEY)"), None);
    let query = &node.queries("SELECT * FROM t").unwrap()[0];
    let prepared = node
        .engine
        .prepare(&node.node.client().catalog(), &Default::default(), query, &[])
        .unwrap();
    let run_after = |change| {
        assert_eq!(code_of(&node, change), None);
        let mut script = node.new_script();
        script.push_prepared(&prepared, Vec::new());
        reply(node.wait(node.submit(&script))).error.map(|error| error.code)
    };
    assert_eq!(run_after("CREATE INDEX ON t (id)"), None);
    assert_eq!(run_after("ALTER TABLE t ADD more int"), Some(SqlState::FEATURE_NOT_SUPPORTED));
}

#[test]
fn a_subquerys_large_result_goes_to_many_partitions_in_waves() {
    let node = TestNode::with_peers(256, 2);
    let setup = "CREATE TABLE t (id int PRIMARY KEY, request text);
        INSERT INTO t SELECT n, repeat(md5(n::text), 32) FROM generate_series(1, 2000) n";
    assert_eq!(node.run(setup).error, None);
    let others = "request NOT IN (SELECT request FROM t WHERE id > 500)";
    for (query, expected) in [
        (format!("SELECT count(*) FROM t WHERE {others}"), "500\n"),
        (format!("SELECT id FROM t WHERE {others} ORDER BY -id LIMIT 1 OFFSET 99"), "401\n"),
        (format!("SELECT 1 FROM t WHERE {others} LIMIT 1"), "1\n"),
        (format!("DELETE FROM t WHERE {others}"), "DELETE 500\n"),
    ] {
        assert_eq!(crate::render(&node.run(&query)), expected, "{query}");
    }
}
