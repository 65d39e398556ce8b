//! How many round trips between nodes a transaction waits for, one after another.
//!
//! Counts are rounded down. The least for a write is three hops: from the gateway to the coordinator, to its
//! backup, and straight back. Other partitions add three more, for the prepare, its record and the backup's
//! half of the vote, however many they are.

use std::time::Duration;

use crate::node::{ROUND_TRIP, TestNode};

const SETUP: [&str; 4] = [
    include_str!("../../../../examples/kestrel/schema.sql"),
    include_str!("../../../../examples/kestrel/distribute.sql"),
    include_str!("../../../../examples/kestrel/functions.sql"),
    "INSERT INTO fares VALUES (1, 1, 150);
     INSERT INTO wallets (rider_id, city, balance) SELECT n, 1, 1e6 FROM generate_series(1, 100) n;
     INSERT INTO accounts SELECT n, 'account', 0 FROM generate_series(0, 100) n;
     CREATE FUNCTION credit_first(rider bigint, request bigint) RETURNS bigint LANGUAGE plpgsql AS $$
     BEGIN
         UPDATE accounts SET balance = balance + 1 WHERE account_id = 0;
         RETURN post_entry(rider, request, 'pay', -1);
     END $$;
     CREATE FUNCTION total(a bigint, b bigint, c bigint, d bigint) RETURNS bigint LANGUAGE plpgsql AS $$
     DECLARE w bigint; x bigint; y bigint; z bigint;
     BEGIN
         SELECT balance INTO w FROM wallets WHERE rider_id = a;
         SELECT balance INTO x FROM wallets WHERE rider_id = b;
         IF NOT FOUND THEN RETURN NULL; END IF;
         SELECT balance INTO STRICT y FROM wallets WHERE rider_id = c;
         SELECT balance INTO z FROM wallets WHERE rider_id = d;
         RETURN w + x + y + z;
     END $$;
     CREATE FUNCTION open_account(rider bigint, account bigint) RETURNS void LANGUAGE plpgsql AS $$
     BEGIN
         PERFORM FROM wallets WHERE rider_id = rider;
         UPDATE accounts SET name = 'again' WHERE account_id = account;
         IF NOT FOUND THEN INSERT INTO accounts VALUES (account, 'new', 0); END IF;
     END $$",
];

pub fn cluster() -> TestNode {
    cluster_at(ROUND_TRIP)
}

pub fn cluster_at(round_trip: Duration) -> TestNode {
    let node = TestNode::with_peers_at(round_trip, 32, 7);
    SETUP.into_iter().for_each(|text| assert_eq!(node.run(text).error, None));
    // Each node fetches a new catalog when it first needs it.
    assert_eq!(node.run("SELECT count(*) FROM wallets").error, None);
    node
}

/// The most that a statement takes, with `#` standing for each of several numbers in turn.
fn most_round_trips(node: &TestNode, statement: &str) -> u128 {
    let trips = (1..=20).map(|number| {
        node.idle(4 * ROUND_TRIP);
        let start = node.now.get();
        assert_eq!(node.run(&statement.replace('#', &number.to_string())).error, None);
        (node.now.get() - start).as_micros() / ROUND_TRIP.as_micros()
    });
    trips.max().unwrap()
}

#[test]
fn payments_wait_for_nothing_before_they_prepare() {
    let node = cluster();
    let expected = [
        ("SELECT tap(#, 100 + #, 1, 1)", 1),
        ("SELECT pay(#, 200 + #, 0, 5)", 3),
        ("SELECT transfer(#, 300 + #, 50 + #, 5)", 3),
        ("SELECT group_fare(#, 400 + #, 30 + #, 60 + #, 0, 5)", 3),
        ("SELECT credit_first(#, 500 + #)", 3),
        (
            "UPDATE wallets SET city = 2 WHERE rider_id = #; INSERT INTO accounts VALUES (600 + #, '', 0)",
            3,
        ),
        (
            "WITH a AS (UPDATE wallets SET city = 3 WHERE rider_id = #),
                b AS (UPDATE accounts SET name = '' WHERE account_id = 30 + #)
           INSERT INTO fare_ledger VALUES (900 + #, 1, 1, 1), (1000 + #, 1, 1, 1)",
            3,
        ),
        // A refund returns the balance of a rider that it learns from the ledger. Each node takes
        // a round trip for that until it has seen that nothing else follows.
        ("SELECT refund(200 + #, 700 + #, 1)", 4),
        ("SELECT refund(200 + #, 800 + #, 1)", 3),
    ];
    assert_eq!(expected.map(|(text, _)| (text, most_round_trips(&node, text))), expected);
}

#[test]
fn an_idempotency_key_costs_no_round_trip() {
    let node = cluster();
    let setup = "CREATE TABLE requests (id bigint PRIMARY KEY, reply bigint);
        CREATE FUNCTION claim(request bigint) RETURNS bigint LANGUAGE plpgsql AS $$
        DECLARE v bigint;
        BEGIN
            INSERT INTO requests VALUES (request) ON CONFLICT DO NOTHING;
            IF FOUND THEN RETURN NULL; END IF;
            SELECT reply INTO v FROM requests WHERE id = request;
            RETURN v;
        END $$";
    assert_eq!(node.run(setup).error, None);

    let insert = "INSERT INTO requests VALUES (request) ON CONFLICT DO NOTHING;";
    let replay = "SELECT reply INTO v FROM requests WHERE id = request; RETURN v;";
    let charge = "v := post_entry(rider, request, 'pay', -1);
        UPDATE requests SET reply = v WHERE id = request; RETURN v;";
    let bodies = [
        format!("{insert} IF NOT FOUND THEN {replay} END IF; {charge}"),
        format!("{insert} IF FOUND THEN {charge} END IF; {replay}"),
        format!("{insert} IF FOUND THEN {charge} ELSE {replay} END IF;"),
        format!("v := claim(request); IF v IS NOT NULL THEN RETURN v; END IF; {charge}"),
    ];
    for (number, body) in bodies.iter().enumerate() {
        let function = format!(
            "CREATE FUNCTION once_{number}(rider bigint, request bigint) RETURNS bigint LANGUAGE plpgsql AS $$
             DECLARE v bigint;
             BEGIN {body} END $$"
        );
        for text in [&function, "SELECT count(*) FROM wallets"] {
            assert_eq!(node.run(text).error, None);
        }
        let call = format!("SELECT once_{number}(#, 1{number}00 + #)");
        let plain = format!("SELECT pay(50 + #, 2{number}00 + #, 0, 1)");
        assert_eq!(most_round_trips(&node, &call), most_round_trips(&node, &plain), "{body}");
        let [again, balance] =
            [&call.replace('#', "1"), "SELECT balance FROM wallets WHERE rider_id = 1"]
                .map(|text| node.run(text).outcomes[0].rows[0][0].as_int());
        assert_eq!([again, balance], [Some(999_999 - number as i64); 2]);
    }
}

#[test]
fn a_list_of_new_rows_draws_its_ids_at_once() {
    let node = cluster();
    assert_eq!(node.run("CREATE TABLE legs (id serial PRIMARY KEY, amount int)").error, None);
    let trips = |rows: &str| {
        let before = node.count("counter_asked");
        assert_eq!(node.run(&format!("INSERT INTO legs {rows}")).error, None);
        node.count("counter_asked") - before
    };
    assert_eq!(trips("(amount) VALUES (-5), (5)"), 1);
    assert_eq!(trips("VALUES (DEFAULT, -5), (DEFAULT, 4), (DEFAULT, 1)"), 1);
    assert_eq!(trips("VALUES (DEFAULT, -5), (-1, 5)"), 1);
    assert_eq!(node.run("SELECT nextval('legs_id_seq')").outcomes[0].rows[0][0].as_int(), Some(7));
}

#[test]
fn independent_reads_take_no_longer_than_one() {
    let node = cluster();
    // To the coordinator, the reads, and their confirmation by two hops.
    assert_eq!(most_round_trips(&node, "SELECT total(#, 20 + #, 40 + #, 60 + #)"), 4);
    // The read that would fail is sent, but its turn never comes.
    assert_eq!(node.run("SELECT total(1, -1, -2, 4)").error, None);
    assert!(node.run("SELECT total(1, 2, -2, 4)").error.is_some());
}

#[test]
fn a_result_that_is_seldom_the_usual_one_stops_being_assumed() {
    let node = cluster();
    for account in 1000..1100 {
        assert_eq!(node.run(&format!("SELECT open_account(1, {account})")).error, None);
    }
    assert_eq!(node.count("abort_by_misprediction"), 1);
}

#[test]
fn an_assumed_result_is_verified_before_any_long_work() {
    let node = cluster();
    for work in ["PERFORM pg_sleep(1)", "WHILE FOUND LOOP END LOOP"] {
        let function = format!(
            "CREATE OR REPLACE FUNCTION poll(rider bigint) RETURNS void LANGUAGE plpgsql AS $$
             BEGIN
                 PERFORM FROM wallets WHERE rider_id = rider;
                 LOOP
                     UPDATE accounts SET balance = balance + 1 WHERE account_id = -1;
                     EXIT WHEN NOT FOUND;
                     {work};
                 END LOOP;
             END $$"
        );
        assert_eq!(node.run(&function).error, None);
        assert!(most_round_trips(&node, "SELECT poll(#)") < 50);
    }
}

#[test]
fn a_range_or_a_page_is_read_from_the_node_that_is_asked() {
    let node = cluster();
    // The reads, and their confirmation by two hops.
    for rest in ["BETWEEN # AND # + 3", "> # ORDER BY rider_id LIMIT 20"] {
        let read = format!("SELECT * FROM wallets WHERE rider_id {rest}");
        assert_eq!(most_round_trips(&node, &read), 3);
    }
}

#[test]
fn a_bare_write_of_one_row_in_a_block_is_confirmed_by_its_own_partition_only() {
    let node = cluster();
    let mut block = node.node.client().begin(None);
    let mut is_pipelined = |statement: &str| {
        let (start, before) = (node.now.get(), node.count("step_pipelined"));
        node.wait(node.step(&mut block, statement));
        let is_pipelined = node.count("step_pipelined") > before;
        // To the backup and back; and before that to the primary, unless that is here.
        let trips = (node.now.get() - start).as_micros() / ROUND_TRIP.as_micros();
        assert!(!is_pipelined || (1..=2).contains(&trips), "{statement}: {trips}");
        is_pipelined
    };
    let update = "UPDATE wallets SET balance = balance + 1 WHERE rider_id";
    assert!((1..=10).all(|rider| is_pipelined(&format!("{update} = {rider}"))));
    for telling in ["= -1", "IN (1, 2)", "= 1 RETURNING balance", "= 1 / 0"] {
        assert!(!is_pipelined(&format!("{update} {telling}")), "{telling}");
    }
    assert!(!is_pipelined("SELECT 1"));
}

#[test]
fn a_statement_in_a_block_is_confirmed_once() {
    let node = cluster();
    let mut block = node.node.client().begin(None);
    let trips = Vec::from_iter((1..=20).map(|rider| {
        let (start, read) =
            (node.now.get(), format!("SELECT * FROM wallets WHERE rider_id = {rider}"));
        assert_eq!(node.wait(node.step(&mut block, &read)).error, None);
        (node.now.get() - start).as_micros() / ROUND_TRIP.as_micros()
    }));
    // The read, and then every participant's confirmation by its backup.
    assert!(trips[0] <= 2 && trips.iter().all(|&count| count <= 3), "{trips:?}");
}

#[test]
fn a_block_locks_listed_rows_of_a_reference_table_together() {
    let node = cluster();
    let setup = "CREATE TABLE items (kind int, id int, price int, PRIMARY KEY (kind, id));
        SELECT create_reference_table('items');
        INSERT INTO items SELECT n % 10, n, n FROM generate_series(1, 100) n";
    assert_eq!(node.run(setup).error, None);
    assert_eq!(node.run("SELECT count(*) FROM wallets").error, None);
    let trips = |rider: u32, condition: &str| {
        let mut block = node.node.client().begin(None);
        let mut step =
            |text: String| assert_eq!(node.wait(node.step(&mut block, &text)).error, None);
        // The rows are locked where the block has been already, which is mostly another node.
        step(format!("SELECT * FROM wallets WHERE rider_id = {rider}"));
        let start = node.now.get();
        step(format!("SELECT price FROM items WHERE {condition}"));
        (node.now.get() - start).as_micros() / ROUND_TRIP.as_micros()
    };
    for listed in
        ["kind = 1 AND id IN (1, 2, 11, 21, 31, 41, 51)", "kind IN (1, 2, 3, 4, 5, 6, 77)"]
    {
        let trips = Vec::from_iter((1..=10).map(|rider| trips(rider, listed)));
        assert!(trips.iter().all(|&count| count <= 3), "{listed}: {trips:?}");
    }
}

#[test]
fn a_piece_that_goes_by_its_digest_is_sent_whole_to_a_new_primary_that_lacks_it() {
    let mut retries = 0;
    for lost in 0..7 {
        let (mut node, mut requests) = (cluster(), 0..);
        let mut pay = |node: &TestNode| {
            for request in requests.by_ref().take(30) {
                assert_eq!(node.run(&format!("SELECT pay(1, {request}, 0, 1)")).error, None);
            }
            node.count("abort_by_misprediction")
        };
        assert_eq!(pay(&node), 0);
        node.peers.remove(lost);
        node.idle(Duration::from_secs(2));
        assert!(pay(&node) <= 1);
        retries += node.count("abort_by_misprediction");
        let balance = node.run("SELECT balance FROM accounts WHERE account_id = 0");
        assert_eq!(balance.outcomes[0].rows[0][0].as_int(), Some(60));
    }
    assert_ne!(retries, 0);
}

#[test]
fn an_insert_that_is_deferred_fails_as_one_that_is_waited_for() {
    let node = cluster();
    let long = format!("1000 + #, '{}', 0", "x".repeat(5000));
    let cases = [
        ("#, 'taken', 0", Some("23505")),
        ("200 + #, NULL, 0", Some("23502")),
        ("300 + #, 'overdrawn', 0 - #", Some("23514")),
        ("400 + #, 'endless', # / (# - #)", Some("22012")),
        ("500 + #, 'plain', #", None),
        (&long, None),
    ];
    for (values, code) in cases {
        for number in 1..=20 {
            let text = format!(
                "UPDATE wallets SET city = city + 1 WHERE rider_id = 50 + # RETURNING city;
                 INSERT INTO accounts VALUES ({values})"
            );
            let error = node.run(&text.replace('#', &number.to_string())).error;
            assert_eq!(error.as_ref().map(|it| it.code.as_str()), code, "{values}");
        }
    }
    let totals =
        "SELECT count(*), sum(balance)::int, (SELECT sum(city - 1) FROM wallets) FROM accounts";
    assert_eq!(node.run(totals).outcomes[0].rows, [[141.into(), 210.into(), 40.into()]]);
}

#[test]
fn a_new_foreign_key_looks_up_the_parents_of_many_partitions_together() {
    let node = TestNode::with_peers(512, 2);
    let trips = |text: &str| {
        node.idle(4 * ROUND_TRIP);
        let start = node.now.get();
        assert_eq!(node.run(text).error, None);
        (node.now.get() - start).as_micros() / ROUND_TRIP.as_micros()
    };
    trips("CREATE TABLE p (id int PRIMARY KEY); CREATE TABLE c (id int PRIMARY KEY, p int)");
    let add = "ALTER TABLE c ADD CONSTRAINT k FOREIGN KEY (p) REFERENCES p";
    let drop = "ALTER TABLE c DROP CONSTRAINT k";
    let empty = trips(add);
    trips(drop);
    trips("INSERT INTO p SELECT generate_series(1, 5000); INSERT INTO c SELECT -id, id FROM p");
    let full = trips(add);
    assert!(full <= empty + 8, "{full} round trips, and {empty} without rows");
    trips(drop);

    // Now it takes several lookups, and an orphan may be in any of them.
    shardline_fiber::set_memory_limit(32 << 20);
    for id in 1..=16 {
        trips(&format!("UPDATE c SET p = 0 WHERE id = -{id}"));
        let code = node.run(add).error.map(|it| it.code);
        assert_eq!(code, Some(shardline_value::SqlState::FOREIGN_KEY_VIOLATION), "{id}");
        trips(&format!("DELETE FROM c WHERE id = -{id}"));
    }
}

#[test]
fn a_setting_that_is_made_once_leaves_a_write_in_bulk() {
    let node = cluster();
    let setup = "CREATE TABLE t (id int PRIMARY KEY, who text, n int UNIQUE);
        INSERT INTO t SELECT i, '', i FROM generate_series(1, 200) i;
        CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql
            AS $$ BEGIN NEW.who := current_setting('app.who'); RETURN NEW; END $$;
        CREATE TRIGGER stamp BEFORE INSERT OR UPDATE ON t FOR EACH ROW EXECUTE FUNCTION stamp()";
    assert_eq!(node.run(setup).error, None);
    let enter = "SELECT set_config('app.who', 'ann', true)";
    let load = "INSERT INTO t SELECT # * 1000 + i, '', # * 1000 + i";
    for text in [
        format!("UPDATE t SET n = -n FROM ({enter}) c"),
        "UPDATE t SET n = -n FROM set_config('app.who', 'ann', true) c".into(),
        format!("WITH c AS ({enter}) {load} FROM c, generate_series(1, 200) i"),
    ] {
        let trips = most_round_trips(&node, &text);
        assert!(trips < 30, "{trips} round trips for {text}");
    }
    let others = node.run("SELECT count(*) FROM t WHERE who <> 'ann'");
    assert_eq!(others.outcomes[0].rows[0][0].as_int(), Some(0));
}
