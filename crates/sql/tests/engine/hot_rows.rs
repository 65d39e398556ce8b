//! Hot rows whose updates do not commute, under many clients and with delays between the nodes.
//!
//! Time is the nodes' own, so a rate is exact. A row that is locked through two-phase commit allows
//! one commit in two round trips.

use std::time::Duration;

use shardline_transaction::{Abort, Failure};

use crate::clients::{Clients, submit};
use crate::node::{TestNode, reply};
use crate::round_trips::{cluster, cluster_at};

const CLIENTS: usize = 128;
const SPAN: Duration = Duration::from_millis(200);
/// More than any wallet has.
const TOO_MUCH: u64 = 1_000_000_000;

const LEDGER: &str = "
    CREATE EXTENSION \"uuid-ossp\";
    CREATE TABLE pots (id int PRIMARY KEY, balance bigint CHECK (balance >= 0), version bigint);
    CREATE TABLE people (id int PRIMARY KEY, balance bigint);
    CREATE TABLE log (id bigint PRIMARY KEY, pot int, version bigint, balance bigint, amount bigint);
    CREATE TABLE lines (pot int, version bigint, PRIMARY KEY (pot, version));
    CREATE TABLE drawn (id bigserial PRIMARY KEY, token uuid UNIQUE, version bigint);
    CREATE TABLE entries (id bigserial PRIMARY KEY, version bigint);
    CREATE TABLE numbered (version bigint PRIMARY KEY);
    CREATE TABLE timed (id bigint PRIMARY KEY, version bigint, at timestamptz DEFAULT clock_timestamp());
    CREATE INDEX ON timed (at);
    CREATE TABLE keyed (id text PRIMARY KEY, version bigint);
    CREATE TABLE gates (id int PRIMARY KEY, at timestamptz, was timestamptz CHECK (was <= at),
        went_back bool, passes int DEFAULT 0);
    CREATE TABLE tills (id int PRIMARY KEY, sales bigint, at timestamptz);
    CREATE FUNCTION note_sale() RETURNS trigger LANGUAGE plpgsql AS $$
    BEGIN INSERT INTO keyed VALUES (concat(NEW.id, random(), clock_timestamp())); RETURN NEW; END $$;
    CREATE TRIGGER note_sale AFTER UPDATE ON tills FOR EACH ROW EXECUTE FUNCTION note_sale();
    CREATE TABLE receipts (person int, id uuid DEFAULT gen_random_uuid(), PRIMARY KEY (person, id));
    CREATE FUNCTION issue(person int) RETURNS int LANGUAGE plpgsql AS $$
    BEGIN INSERT INTO receipts VALUES (person); INSERT INTO receipts VALUES (person); RETURN 2; END $$;
    CREATE FUNCTION stamp(gate int, t timestamptz) RETURNS void LANGUAGE sql AS
        'UPDATE gates SET went_back = went_back OR t < at, was = NULL, at = t WHERE id = gate';
    CREATE FUNCTION slow_time(n bigint) RETURNS timestamptz LANGUAGE plpgsql AS $$
    DECLARE t timestamptz := clock_timestamp();
    BEGIN FOR i IN 1..n % 3 * 4 LOOP PERFORM FROM people WHERE id = -i; END LOOP; RETURN t; END $$;
    CREATE TABLE tallies (id int PRIMARY KEY, total bigint);
    INSERT INTO tallies SELECT generate_series(1, 1001), 0;
    INSERT INTO gates SELECT generate_series(1, 999);
    INSERT INTO tills VALUES (1, 0);
    INSERT INTO pots SELECT generate_series(1, 8), 1000000, 0;
    INSERT INTO people SELECT generate_series(0, 999), 0;
    CREATE FUNCTION post(p int, request bigint, x bigint) RETURNS bigint LANGUAGE plpgsql AS $$
    DECLARE v bigint; b bigint;
    BEGIN
        UPDATE pots SET balance = balance + x, version = version + 1 WHERE id = p
        RETURNING version, balance INTO v, b;
        INSERT INTO log VALUES (request, p, v, b, x);
        RETURN v;
    END $$;
    CREATE FUNCTION charge(person int, x bigint) RETURNS bigint LANGUAGE sql AS
        'UPDATE people SET balance = balance - x WHERE id = person RETURNING balance'";

/// Every pot's log is one unbroken chain that ends at its balance, and no money is made or lost.
/// Ids and times that were drawn under its lock follow its versions.
const BOOKS: &str = "
    SELECT count(*) FROM (
        SELECT FROM (SELECT *, lag(balance, 1, 1000000) OVER w AS before, row_number() OVER w AS rank
                       FROM log WINDOW w AS (PARTITION BY pot ORDER BY version)) l
         WHERE balance <> before + amount OR version <> rank
        UNION ALL SELECT FROM pots p WHERE version <> (SELECT count(*) FROM log WHERE pot = p.id)
        UNION ALL SELECT FROM (SELECT version, row_number() OVER (ORDER BY id) AS rank FROM entries) e
         WHERE version <> rank
        UNION ALL SELECT FROM (SELECT at, lag(at) OVER (ORDER BY version) AS before FROM timed WHERE version > 0) t
         WHERE at < before
        UNION ALL SELECT FROM gates WHERE went_back
        UNION ALL SELECT WHERE (SELECT sum(balance) FROM pots) + (SELECT sum(balance) FROM people) <> 8000000
    ) wrong";

/// Runs a function with this body, whose argument `n` differs each time, and checks the books.
fn commits_a_round_trip(body: &str) -> f64 {
    let node = TestNode::with_peers(32, 3);
    let function = format!(
        "CREATE FUNCTION work(n bigint) RETURNS void LANGUAGE plpgsql AS $$
         DECLARE v bigint; me int := n % 1000; BEGIN {body}; END $$"
    );
    [LEDGER, &function].into_iter().for_each(|text| assert_eq!(node.run(text).error, None));
    let mut clients = Clients::new(&node, CLIENTS, &|number| format!("SELECT work({number})"));
    let rate = clients.commits_a_round_trip(SPAN);
    assert_eq!(clients.failures > 0, body.contains("RAISE"), "{body}");
    let books = clients.until(100 * SPAN, submit(&node, BOOKS)).expect("the report starved");
    assert_eq!(reply(books).outcomes[0].rows, [[0.into()]], "{body}");
    rate
}

#[test]
fn a_hot_row_is_fast_wherever_it_is_touched_and_whatever_its_value_decides() {
    let bodies = [
        "v := post(1, n, 5); v := charge(me, 5)",
        "v := charge(me, 2); v := post(1, n, 5); v := charge((me + 500) % 1000, 3)",
        "v := charge(me, 5); v := post(1, n, 5)",
        // An amount that goes to another shard, where escrow would serve.
        "SELECT 1 + version % 7 INTO v FROM pots WHERE id = 1 FOR UPDATE; PERFORM post(1, n, v);
         UPDATE people SET balance = balance - v WHERE id = me",
        "v := post(1, n, 5); IF v % 2 = 0 THEN v := charge(me, 5); ELSE v := charge(me, 2); v := charge(me, 3); END IF",
        "v := charge(me, 5); v := post(1, n, 5); INSERT INTO lines VALUES (1, v)",
        "v := charge(me, 5); v := nextval('drawn_id_seq');
         INSERT INTO drawn VALUES (v, gen_random_uuid(), post(1, n, 5))",
        "v := charge(me, 5); v := post(1, n, 5); IF v % 100 = 0 AND n % 2 = 0 THEN RAISE 'no'; END IF",
        "v := charge(me, 5); BEGIN v := post(1, -n - 1, -9000000); EXCEPTION WHEN check_violation THEN
         v := post(1, n, 5); END",
        // The hot row moves on.
        "v := charge(me, 5); v := post((1 + n / 1500 % 8)::int, n, 5)",
    ];
    for body in bodies {
        let rate = commits_a_round_trip(body);
        assert!(rate > 5.0, "{rate} for {body}");
    }
}

#[test]
fn two_hot_rows_in_one_transaction_are_fast_in_either_order() {
    let one_way = "v := post(1, 2 * n, 5); v := post(2, 2 * n + 1, -5)";
    assert!(commits_a_round_trip(one_way) > 5.0);
    let both_ways =
        "v := post((1 + n % 2)::int, 2 * n, 5); v := post((2 - n % 2)::int, 2 * n + 1, -5)";
    assert!(commits_a_round_trip(both_ways) > 5.0);
}

#[test]
fn a_hot_value_that_chooses_a_remote_key_makes_no_queue() {
    let body = "v := post(1, n, 0); INSERT INTO numbered VALUES (v)";
    assert!(commits_a_round_trip(body) > 5.0);
}

#[test]
fn an_id_that_is_drawn_after_a_hot_row_is_in_order_and_makes_no_queue() {
    let [enter, other] =
        ["entries", "drawn"].map(|it| format!("INSERT INTO {it} (version) VALUES (v)"));
    let bodies = [
        format!("v := charge(me, 5); v := post(1, n, 5); {enter}"),
        format!("v := post(1, 2 * n, 5); {enter}; v := post(2, 2 * n + 1, -5); {other}"),
        format!("v := post(2, 2 * n, 5); v := post(1, 2 * n + 1, -5); {enter}; {other}"),
        // The group finds a row that it took for absent.
        format!("v := post(1, n, 5); {enter}; v := charge(me, 5); {other}"),
    ];
    let rates = bodies.map(|body| commits_a_round_trip(&body));
    assert!(rates.iter().all(|&rate| rate > 3.0), "{rates:?}");
}

#[test]
fn a_time_in_a_key_makes_no_queue_for_a_hot_row() {
    // A gate's check fails if its own time ever goes back.
    let pass = "UPDATE gates SET was = at, at = clock_timestamp() WHERE id = 1";
    let upsert = "INSERT INTO gates VALUES (1) ON CONFLICT (id) DO UPDATE SET was = gates.at, at = clock_timestamp()";
    let bodies = [
        format!("v := charge(me, 0); {pass}; INSERT INTO timed VALUES (n)"),
        format!("{pass}; INSERT INTO timed VALUES (n); INSERT INTO timed VALUES (-n - 1)"),
        format!("{upsert}; INSERT INTO timed VALUES (n), (-n - 1)"),
        format!("{pass}; INSERT INTO keyed VALUES (md5(concat(n, clock_timestamp())))"),
        "v := charge(me, 0); UPDATE tills SET sales = sales + 1, at = now() WHERE id = 1".into(),
        "v := charge(me, 5); INSERT INTO timed VALUES (n); v := post(1, n, 5)".into(),
        "v := post(1, n, 0); INSERT INTO keyed VALUES (uuid_generate_v1(), v)".into(),
    ];
    let rates = bodies.map(|body| commits_a_round_trip(&body));
    assert!(rates.iter().all(|&rate| rate > 5.0), "{rates:?}");
}

#[test]
fn random_keys_are_the_same_however_earlier_work_was_sent() {
    let bodies = [
        "v := post(1, n, 0); INSERT INTO keyed VALUES (gen_random_uuid(), v)",
        "v := post(1, n, 0); INSERT INTO receipts VALUES (me)",
        "v := issue(me); v := post(1, n, 0); INSERT INTO keyed VALUES (gen_random_uuid(), v)",
    ];
    let rates = bodies.map(commits_a_round_trip);
    assert!(rates.iter().all(|&rate| rate > 5.0), "{rates:?}");
}

#[test]
fn times_that_are_stored_with_a_hot_rows_values_follow_their_order() {
    let bodies = [
        "v := post(1, n, 0); INSERT INTO timed VALUES (n, v)",
        "UPDATE gates SET was = at WHERE id = 1; DECLARE t timestamptz := clock_timestamp(); BEGIN
         INSERT INTO timed VALUES (n, 0, t); UPDATE gates SET was = at, at = t WHERE id = 1; END",
        "UPDATE pots SET balance = abs(balance) WHERE id = 1; INSERT INTO timed VALUES (n);
         PERFORM pg_sleep(n % 3 * 0.001); v := post(1, n, 0); UPDATE timed SET version = v WHERE id = n",
        // The second gate is not hot, but is written only under the first one's lock.
        "v := charge(me, 0); UPDATE gates SET was = at, at = clock_timestamp() WHERE id = 1;
         DECLARE t timestamptz := slow_time(n); BEGIN
         INSERT INTO timed VALUES (n, 0, t); PERFORM stamp((2 + n / 3 % 900)::int, t); END",
    ];
    bodies.into_iter().for_each(|body| assert!(commits_a_round_trip(body) > 0.05));
}

/// Whether any of many such transactions sets a gate's time back. `$n` differs in each.
fn sets_a_time_back(function: &str, text: &str) -> bool {
    let node = TestNode::with_peers(32, 3);
    let function = format!(
        "CREATE FUNCTION work(n bigint) RETURNS void LANGUAGE plpgsql AS $$
         DECLARE t timestamptz; BEGIN {function}; END $$"
    );
    [LEDGER, &function].into_iter().for_each(|text| assert_eq!(node.run(text).error, None));
    // The first are too few to make a row hot.
    [3, 24].into_iter().any(|count| {
        let text = |it: u64| text.replace("$n", &(count as u64 * 1_000_000 + it).to_string());
        let mut clients = Clients::new(&node, count, &text);
        assert!(clients.commits_a_round_trip(SPAN) > 0.01, "{function}");
        assert_eq!(clients.failures, 0, "{function}");
        let books = clients.until(100 * SPAN, submit(&node, BOOKS)).expect("the report starved");
        reply(books).outcomes[0].rows != [[0.into()]]
    })
}

#[test]
fn a_time_that_is_read_after_a_write_follows_the_order_of_its_lock() {
    let locks = [
        "UPDATE gates SET was = at WHERE id = 1",
        "UPDATE pots SET balance = abs(balance) WHERE id = 4",
        "INSERT INTO gates VALUES (2) ON CONFLICT (id) DO UPDATE SET was = NULL",
        "UPDATE gates SET passes = passes + 1 WHERE id = 3",
        "INSERT INTO keyed VALUES ('lease'); DELETE FROM keyed WHERE id = 'lease'",
    ];
    let mut wrong = Vec::new();
    for lock in locks {
        let (first, stamp) = ("PERFORM FROM people WHERE id = n % 1000", "stamp(1, slow_time(n))");
        let bodies = [
            format!(
                "{first}; {lock}; INSERT INTO timed VALUES (n) RETURNING at INTO t; PERFORM stamp(1, t)"
            ),
            format!("{first}; {lock}; PERFORM {stamp}"),
            format!(
                "{first}; FOR i IN 1..2 LOOP IF i = 2 THEN PERFORM {stamp}; ELSE {lock}; END IF; END LOOP"
            ),
            format!(
                "{first}; {lock}; EXECUTE 'SELECT slow_time($1)' INTO t USING n; PERFORM stamp(1, t)"
            ),
        ];
        wrong.extend(bodies.into_iter().filter(|it| sets_a_time_back(it, "SELECT work($n)")));
        let batch = format!("SELECT charge($n % 1000, 0); {lock}; SELECT stamp(1, slow_time($n))");
        wrong.extend(sets_a_time_back("NULL", &batch).then_some(batch));
    }
    assert!(wrong.is_empty(), "{wrong:#?}");
}

#[test]
fn nobody_else_has_a_row_that_is_locked_only_under_a_hot_rows_lock() {
    for lock in ["was = at", "passes = passes + 1"] {
        for clause in ["SKIP LOCKED", "NOWAIT"] {
            let body = format!(
                "v := charge(me, 0); UPDATE gates SET {lock} WHERE id = 1;
                 PERFORM FROM pots WHERE id = 5 FOR UPDATE {clause}; ASSERT FOUND"
            );
            assert!(commits_a_round_trip(&body) > 0.01, "{body}");
        }
    }
}

#[test]
fn the_counter_example_is_not_locked_across_the_network() {
    let node = TestNode::with_peers(32, 3);
    let setup = [
        include_str!("../../../../examples/counter/schema.sql"),
        include_str!("../../../../examples/counter/functions.sql"),
        "INSERT INTO counters VALUES (1, 0); INSERT INTO customers SELECT generate_series(0, 999), 0",
    ];
    setup.into_iter().for_each(|text| assert_eq!(node.run(text).error, None));
    let invoice = |number| format!("SELECT invoice({}, {number}, 1)", number % 1000);
    let mut clients = Clients::new(&node, 64, &invoice);
    let rate = clients.commits_a_round_trip(SPAN);
    assert!(rate > 8.0, "{rate}");
    assert_eq!(clients.failures, 0);
}

#[test]
fn one_that_needs_an_idle_transactions_row_stops_no_hot_row_and_can_be_canceled() {
    let node = cluster();
    let mut idle = node.node.client().begin(None);
    let lock = "UPDATE wallets SET city = 2 WHERE rider_id = 95";
    assert_eq!(node.wait(node.step(&mut idle, lock)).error, None);
    let mut clients = Clients::new(&node, 64, &|number| transfer(number, 1));
    let before = clients.commits_a_round_trip(SPAN / 2);
    let mut stuck = submit(&node, "SELECT transfer(1, -1, 95, 5)");
    assert!(clients.until(SPAN / 2, &mut stuck).is_none());
    assert!(clients.commits_a_round_trip(SPAN / 2) > before / 2.0);
    stuck.cancel();
    assert_eq!(clients.until(SPAN, stuck), Some(Err(Failure::Aborted(Abort::Canceled))));
    assert_eq!(clients.failures, 0);
}

/// From one busy wallet to any other.
fn transfer(number: u64, amount: u64) -> String {
    format!("SELECT transfer(1, {number}, {}, {amount})", 2 + number % 90)
}

fn within_household(number: u64) -> String {
    let (from, step) = (number % 4, 1 + number / 4 % 3);
    format!("SELECT transfer({}, {number}, {}, 1)", 1 + from, 1 + (from + step) % 4)
}

#[test]
fn a_household_commits_many_transfers_a_round_trip_however_long_that_is() {
    let node = cluster();
    let mut clients = Clients::new(&node, 64, &within_household);
    assert!(clients.commits_a_round_trip(SPAN) > 1.5);
    assert_eq!(clients.failures, 0);
    let node = cluster_at(Duration::from_millis(50));
    let mut clients = Clients::new(&node, 256, &within_household);
    clients.until(200 * node.round_trip, std::future::pending::<()>());
    assert!(clients.commits > 1000, "{}", clients.commits);
}

#[test]
fn a_slow_transaction_is_not_starved_by_those_who_fail_behind_it() {
    let node = cluster();
    let mut clients = Clients::new(&node, 8, &|number| transfer(number, TOO_MUCH));
    let slow = "SELECT top_up(1, -1, 5); SELECT pg_sleep(0.01); SELECT pay(1, -2, 7, 5)";
    let result = clients.until(SPAN, submit(&node, slow));
    assert_eq!(reply(result.expect("it starved")).error, None);
}

#[test]
fn a_hot_row_stays_fast_through_a_change_of_the_catalog() {
    let node = cluster();
    let mut clients = Clients::new(&node, 256, &|number| transfer(number, 1));
    let before = clients.commits_a_round_trip(SPAN);
    for change in ["UPDATE fares SET amount = 160", "ALTER TABLE wallets ADD note text"] {
        let change = clients.until(10 * SPAN, submit(&node, change));
        assert_eq!(reply(change.expect("it starved")).error, None);
        assert!(clients.commits_a_round_trip(SPAN) > before / 2.0);
    }
}

#[test]
fn a_hot_row_stays_fast_when_some_fail() {
    let here = |number: u64| transfer(number, if number % 3 == 1 { TOO_MUCH } else { 1 });
    assert!(Clients::new(&cluster(), 256, &here).commits_a_round_trip(SPAN) > 15.0);
    let elsewhere = |number: u64| match number % 200 {
        0 => format!("SELECT transfer(1, {number}, -1, 1)"),
        _ => transfer(number, 1),
    };
    assert!(Clients::new(&cluster(), 256, &elsewhere).commits_a_round_trip(SPAN) > 4.0);
}

#[test]
fn a_group_of_hot_rows_that_are_used_in_pairs_settles_on_one_agent() {
    let ring = "v := post(1 + me % 3, 2 * n, 5); v := post(1 + (me + 1) % 3, 2 * n + 1, -5)";
    let any_pair = "v := post(1 + me % 5, 2 * n, 5); v := post(1 + (me / 5) % 5, 2 * n + 1, -5)";
    for body in [ring, any_pair] {
        let rate = commits_a_round_trip(body);
        assert!(rate > 5.0, "{rate} for {body}");
    }
}

#[test]
fn additions_that_are_followed_by_a_serial_id_commit_in_groups() {
    let credit = "UPDATE tallies SET total = total + 1 WHERE id = 1";
    let debit = "UPDATE tallies SET total = total - 1 WHERE id = 2 + me";
    for body in [credit.to_string(), format!("{debit}; {credit}")] {
        let rate = commits_a_round_trip(&format!("{body}; INSERT INTO drawn DEFAULT VALUES"));
        assert!(rate > 5.0, "{rate} for {body}");
    }
}
