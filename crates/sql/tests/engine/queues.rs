//! `SKIP LOCKED`, `NOWAIT` and `lock_timeout`, on several nodes.

use std::time::Duration;

use futures::future::join_all;
use shardline_transaction::{Interactive, Node};

use crate::node::{TestNode, reply};
use crate::render;

const JOBS: usize = 60;
/// Longer than any statement here takes, unless it waits for a lock.
const A_WHILE: Duration = Duration::from_millis(300);
/// The same, but twice this is still too short for an idle reader to give way.
const A_MOMENT: Duration = Duration::from_millis(110);

fn jobs(layout: &str) -> TestNode {
    jobs_on(TestNode::with_peers(8, 2), layout)
}

fn jobs_on(node: TestNode, layout: &str) -> TestNode {
    let setup = format!(
        "CREATE TABLE jobs (id int PRIMARY KEY, queue int, state text, rank int, taken int DEFAULT 0);
        CREATE TABLE queues (id int PRIMARY KEY, is_open bool);
        CREATE TABLE rates (id int PRIMARY KEY, rate int);
        SELECT create_reference_table('rates');
        CREATE VIEW ready AS SELECT j.id, rank FROM queues q JOIN jobs j ON q.id = queue WHERE state = 'new';
        INSERT INTO rates VALUES (1, 1);
        INSERT INTO queues VALUES (1, true);
        INSERT INTO jobs SELECT n, 1, 'new', n FROM generate_series(1, {JOBS}) n; {layout}"
    );
    assert_eq!(node.run(&setup).error, None);
    node
}

fn ask(node: &TestNode, block: &mut Interactive, text: &str) -> String {
    let reply = node.wait_at_most(A_WHILE, node.step(block, text));
    reply.map_or("waits".into(), |reply| render(&reply).trim().replace('\n', ","))
}

fn open(node: &TestNode, text: &str, expected: &str) -> Interactive {
    let mut block = node.node.client().begin(None);
    assert_eq!(ask(node, &mut block, text), expected, "{text}");
    block
}

const LAYOUTS: [&str; 5] = [
    "",
    "CREATE INDEX ON jobs (state, rank)",
    "CREATE INDEX ON jobs (queue, rank) WHERE state = 'new'",
    "SELECT create_distributed_table('jobs', 'queue'); CREATE INDEX ON jobs (queue, state)",
    "CREATE TABLE parts (LIKE jobs INCLUDING DEFAULTS, PRIMARY KEY (id, queue)) PARTITION BY LIST (queue);
     DO $$ BEGIN FOR n IN 1..12 LOOP
         EXECUTE format('CREATE TABLE part%s PARTITION OF parts FOR VALUES IN (%s)', n, n);
     END LOOP; END $$;
     INSERT INTO parts SELECT * FROM jobs; DROP TABLE jobs CASCADE; ALTER TABLE parts RENAME TO jobs",
];
const NEXT: &str = "SELECT id FROM jobs WHERE queue = 1 AND state = 'new' ORDER BY rank LIMIT 2 FOR UPDATE SKIP LOCKED";

fn ways_to_take() -> [String; 4] {
    let update = "UPDATE jobs j SET state = 'done', taken = taken + 1";
    [
        format!("WITH next AS ({NEXT}) {update} FROM next WHERE j.id = next.id RETURNING j.id"),
        format!("{update} FROM ({NEXT}) next WHERE j.id = next.id RETURNING j.id"),
        format!("{update} WHERE id IN ({NEXT}) RETURNING id"),
        format!("{update} WHERE id = ANY (ARRAY({NEXT})) RETURNING id"),
    ]
}

#[test]
fn workers_lock_only_the_rows_that_they_return_and_hold_up_no_insert() {
    for layout in LAYOUTS {
        let node = jobs(layout);
        let pairs = (1..40).step_by(2).map(|id| open(&node, NEXT, &format!("{id},{}", id + 1)));
        let mut workers = Vec::from_iter(pairs);
        for take in ways_to_take() {
            let mut worker = node.node.client().begin(None);
            let mut ids =
                Vec::from_iter(ask(&node, &mut worker, &take).split(',').map(String::from));
            ids.sort();
            let first = 2 * workers.len() + 1;
            assert_eq!(ids, [first.to_string(), (first + 1).to_string()], "{layout}: {take}");
            workers.push(worker);
        }
        let insert = open(&node, "INSERT INTO jobs VALUES (0, 1, 'new', 0)", "INSERT 0 1");
        open(&node, "UPDATE jobs SET rank = 0 WHERE id = 49", "UPDATE 1");
        node.wait(insert.commit()).unwrap();
        workers.remove(3);
        open(&node, NEXT, "0,7");
    }
}

#[test]
fn racing_workers_take_each_job_once() {
    for (layout, take) in LAYOUTS.into_iter().zip(ways_to_take().into_iter().cycle()) {
        let node = jobs(layout);
        let workers = (0..JOBS / 2).map(|_| node.submit(&node.script(&take).unwrap()));
        for result in node.wait(join_all(workers)) {
            assert_eq!(reply(result).outcomes[0].rows.len(), 2, "{layout}");
        }
        assert_eq!(render(&node.run("SELECT min(taken), max(taken) FROM jobs")), "1 | 1\n");
    }
}

/// Its index has every condition, so its workers reserve their rows.
const FIRST: &str = "SELECT id FROM jobs WHERE state = 'new' AND rank < 99 ORDER BY rank LIMIT 1 FOR UPDATE SKIP LOCKED";

#[test]
fn racing_workers_do_not_all_try_for_the_same_jobs() {
    let round_trip = Duration::from_millis(4);
    let node = jobs_on(TestNode::with_peers_at(round_trip, 8, 2), LAYOUTS[1]);
    let take = format!("UPDATE jobs SET state = 'done', taken = taken + 1 WHERE id IN ({FIRST})");
    let workers = join_all((0..50).map(|_| node.submit(&node.script(&take).unwrap())));
    assert!(node.wait_at_most(12 * round_trip, workers).is_some());
    let taken = "SELECT count(*), max(id), max(taken) FROM jobs WHERE taken > 0";
    assert_eq!(render(&node.run(taken)), "50 | 50 | 1\n");
}

#[test]
fn a_job_stays_reserved_only_while_its_worker_has_it() {
    let node = jobs(LAYOUTS[1]);
    // Fewer than a worker tries for by reserving, and then more.
    for held in [2, 9] {
        let ids = Vec::from_iter((1..=held).map(|id| id.to_string())).join(",");
        let lock = format!("SELECT id FROM jobs WHERE id IN ({ids}) ORDER BY id FOR UPDATE");
        let holder = open(&node, &lock, &ids);
        let mut worker = open(&node, FIRST, &(held + 1).to_string());
        assert_eq!(
            ask(&node, &mut worker, FIRST),
            (held + 1).to_string(),
            "its own is not skipped"
        );
        open(&node, FIRST, &(held + 2).to_string());
        drop(holder);
        open(&node, FIRST, "1");
    }
    let _picky = open(&node, &FIRST.replace("rank < 99", "rank % 2 = 0"), "2");
    let _first = open(&node, FIRST, "1");
    open(&node, &FIRST.replace("LIMIT 1", "LIMIT 2 OFFSET 1"), "4,5");
    open(&node, &FIRST.replace("LIMIT", "DESC LIMIT"), "60");
}

#[test]
fn skipping_goes_through_joins_views_and_offsets() {
    let node = jobs("");
    let _first = open(&node, "SELECT id FROM jobs WHERE id = 1 FOR UPDATE SKIP LOCKED", "1");
    open(&node, "SELECT id FROM jobs WHERE id IN (1, 2) FOR SHARE SKIP LOCKED", "2");
    let join =
        "SELECT j.id FROM jobs j JOIN queues q ON q.id = queue AND is_open ORDER BY rank LIMIT 1";
    let of_jobs = format!("{join} FOR UPDATE OF j SKIP LOCKED");
    let sharers = [open(&node, &of_jobs, "2"), open(&node, &of_jobs, "3")];
    let of_both = format!("{join} FOR UPDATE SKIP LOCKED");
    open(&node, &of_both, "waits");
    let locker = open(&node, "SELECT id FROM queues FOR SHARE", "1");
    open(&node, &of_both, "SELECT 0");
    drop((sharers, locker));
    let view = "SELECT id FROM ready ORDER BY rank LIMIT 1 OFFSET 1 FOR SHARE SKIP LOCKED";
    let _sharers = [open(&node, view, "3"), open(&node, view, "3")];
    open(&node, NEXT, "4,5");
    let grouped = render(&node.run("SELECT DISTINCT state FROM jobs FOR UPDATE SKIP LOCKED"));
    assert!(grouped.starts_with("ERROR 0A000"));
}

#[test]
fn nowait_fails_on_a_held_lock_and_not_on_one_that_is_being_let_go() {
    let node = jobs("CREATE INDEX ON jobs (rank)");
    let refusal = "ERROR 55P03: could not obtain lock on row in relation \"jobs\"";
    for condition in ["id = 1", "rank = 1", "state = 'new' ORDER BY id LIMIT 1"] {
        let nowait = format!("SELECT id FROM jobs WHERE {condition} FOR UPDATE NOWAIT");
        let holder = open(&node, "UPDATE jobs SET taken = 1 WHERE id IN (1, 2, 3)", "UPDATE 3");
        let mut refused = open(&node, &nowait, refusal);
        assert_eq!(ask(&node, &mut refused, "SELECT id FROM jobs WHERE id = 1"), "waits");
        drop(refused);
        assert_eq!(render(&node.run(&nowait)).trim(), refusal);
        node.wait(holder.commit()).unwrap();
        open(&node, &nowait, "1");
    }
}

#[test]
fn every_wait_ends_at_the_lock_timeout() {
    let node = jobs("");
    for statement in [
        "UPDATE jobs SET taken = 1 WHERE id = 1",
        "UPDATE jobs SET taken = 1 WHERE rank = 1",
        "UPDATE rates SET rate = 2 WHERE id = 1",
        "CREATE TABLE other ()",
    ] {
        let mut holder = node.node.client().begin(None);
        assert_eq!(node.wait(node.step(&mut holder, statement)).error, None);
        let limited = format!("SELECT set_config('lock_timeout', '50', true); {statement}");
        let timeout = "ERROR 55P03: canceling statement due to lock timeout";
        let mut waiter = open(&node, &limited, timeout);
        assert_eq!(ask(&node, &mut waiter, "SELECT 1"), "1");
    }
}

#[test]
fn an_index_in_the_right_order_is_read_only_as_far_as_needed() {
    let node = jobs("CREATE INDEX ON jobs (state, rank)");
    let _held = open(&node, "UPDATE jobs SET taken = 1 WHERE id BETWEEN 1 AND 40", "UPDATE 40");
    for (order, expected) in [("rank, id", "41"), ("rank DESC", "60")] {
        let next = format!(
            "SELECT id FROM jobs WHERE state = 'new' ORDER BY {order} LIMIT 1 FOR UPDATE SKIP LOCKED"
        );
        open(&node, &next, expected);
        assert!(!render(&node.run(&format!("EXPLAIN {next}"))).contains("Sort"));
    }
}

#[test]
fn a_wait_for_a_hot_row_ends_at_the_lock_timeout_too() {
    let node = jobs("");
    let bump = "UPDATE jobs SET taken = taken + 1 WHERE id = 1 RETURNING taken";
    let _holder = open(&node, bump, "1");
    let _queued = Vec::from_iter((0..200).map(|_| node.submit(&node.script(bump).unwrap())));
    node.idle(Duration::from_millis(20));
    let speculations = node.count("speculation");
    let limited = format!("SELECT set_config('lock_timeout', '10', true); {bump}");
    let result = node.wait_at_most(A_WHILE, node.submit(&node.script(&limited).unwrap()));
    assert!(render(&reply(result.unwrap())).starts_with("ERROR 55P03"));
    assert!(node.count("speculation") > speculations);
}

/// Whole transactions take turns by it, so that those who wait for one row hold up no other.
#[test]
fn transactions_have_the_same_first_row_only_if_they_begin_with_the_same_row() {
    let node = TestNode::start(1);
    let setup = "CREATE TABLE a (city int, id int, n int, PRIMARY KEY (city, id));
        CREATE TABLE b (LIKE a, PRIMARY KEY (city, id));
        CREATE FUNCTION pay(who int, amount int) RETURNS void LANGUAGE plpgsql
        AS 'BEGIN UPDATE a SET n = n + amount WHERE city = 1 AND id = who; END';
        CREATE FUNCTION copy_to(who int) RETURNS void LANGUAGE plpgsql AS 'DECLARE fee int; BEGIN
            SELECT n INTO fee FROM a WHERE city = 1 AND id = 1;
            UPDATE a SET n = fee WHERE city = 1 AND id = who; END';
        CREATE FUNCTION twice() RETURNS void LANGUAGE plpgsql AS 'DECLARE old int; BEGIN
            SELECT n INTO old FROM a WHERE city = 1 AND id = 1;
            UPDATE a SET n = 2 * old WHERE city = 1 AND id = 1; END'";
    assert_eq!(node.run(setup).error, None);
    let first_row = |text| {
        let (client, script) = (node.node.client(), node.script(text).unwrap());
        let coordinator =
            node.engine.coordinator(&client.catalog(), client.partition_map(), &script);
        coordinator.first_row()
    };
    let row = first_row("UPDATE a SET n = n + 1 WHERE city = 1 AND id = 1");
    assert_eq!(row, first_row("SELECT pay(1, 5)"));
    assert!(row.is_some());
    assert_eq!(row, first_row("SELECT twice()"));
    assert_eq!(None, first_row("SELECT copy_to(2)"));
    assert_eq!(None, first_row("SELECT n FROM a WHERE city = 1 AND id = 1"));
    assert_ne!(row, first_row("SELECT pay(2, 5)"));
    assert_ne!(row, first_row("UPDATE b SET n = n + 1 WHERE city = 1 AND id = 1"));
    assert_ne!(row, first_row("INSERT INTO a VALUES (1, 3, 0)"));
}

#[test]
fn skipping_does_not_reach_into_a_query_of_with() {
    let node = jobs(
        "CREATE VIEW oldest AS WITH head AS (SELECT id FROM jobs ORDER BY id LIMIT 1)
         SELECT jobs.id FROM jobs JOIN head USING (id)",
    );
    let take = "SELECT id FROM oldest FOR UPDATE SKIP LOCKED";
    let mut holder = node.node.client().begin(None);
    assert_eq!(render(&node.wait(node.step(&mut holder, take))).trim(), "1");
    assert_ne!(ask(&node, &mut node.node.client().begin(None), take), "2");
}

#[test]
fn a_sort_that_locks_needs_only_the_partitions_of_its_entries_and_rows() {
    for far in 1..4 {
        let node = TestNode::with_peers(4, 7);
        let setup =
            "CREATE TABLE v (id int PRIMARY KEY, owner int, n int); CREATE INDEX ON v (owner);
            INSERT INTO v SELECT k, k, 0 FROM generate_series(1, 99) k";
        assert_eq!(node.run(setup).error, None);
        let row = format!("SELECT min(id) FROM v WHERE shardline_share(id, 4) = {far}");
        let row = render(&node.run(&row)).trim().to_owned();
        let mut block = open(&node, &format!("SELECT n FROM v WHERE id = {row} FOR UPDATE"), "0");

        let leads = |it: &&Node| it.client().led_partitions().iter().any(|it| it.0 == far);
        node.hears_only.set(Some(node.peers.iter().find(leads).unwrap().hello().peer()));
        let first = format!("SELECT id FROM v WHERE owner = {row} ORDER BY n LIMIT 1 FOR UPDATE");
        let reply = node.wait_at_most(A_WHILE / 6, node.step(&mut block, &first));
        assert_eq!(render(&reply.expect("it waits for no failover")).trim(), row);
    }
}

#[test]
fn workers_wait_side_by_side_for_rows_that_were_only_read() {
    for layout in LAYOUTS {
        for (read, answer) in [
            ("SELECT count(*) FROM jobs", "60"),
            ("SELECT max(rank) FROM jobs WHERE id IN (1, 2, 3, 4)", "4"),
            ("UPDATE jobs SET state = 'new' WHERE taken > 0", "UPDATE 0"),
        ] {
            let node = jobs(layout);
            let reader = open(&node, read, answer);
            let mut workers = [(); 2].map(|()| node.node.client().begin(None));
            let one = NEXT.replace("LIMIT 2", "LIMIT 1");
            let mut claims = join_all(workers.iter_mut().map(|worker| node.step(worker, &one)));
            assert!(node.wait_at_most(A_MOMENT, &mut claims).is_none(), "{layout}: {read}");
            drop(reader);
            let mut ids = Vec::from_iter(node.wait(claims).iter().map(render));
            ids.sort();
            assert_eq!(ids, ["1\n", "2\n"], "{layout}: {read}");
        }
    }
}

#[test]
fn what_postgresql_locks_is_skipped_and_refused_at_once() {
    let node = jobs("CREATE INDEX ON jobs (rank); CREATE TABLE logs (job int REFERENCES jobs)");
    let mut lockers = vec!["INSERT INTO logs VALUES (1) RETURNING job".to_owned()];
    for condition in ["id = 1", "id IN (0, 1)", "id < 2", "rank = 1", "id + 0 = 1"] {
        lockers.push(format!("UPDATE jobs SET taken = taken + 1 WHERE {condition} RETURNING id"));
        for strength in ["UPDATE", "SHARE", "KEY SHARE", "SHARE SKIP LOCKED"] {
            lockers.push(format!("SELECT id FROM jobs WHERE {condition} FOR {strength}"));
        }
    }
    for locker in lockers {
        let _holder = open(&node, &locker, "1");
        let mut other = node.node.client().begin(None);
        let mut take = |how| {
            ask(&node, &mut other, &format!("SELECT FROM jobs WHERE id = 1 FOR UPDATE {how}"))
        };
        assert_eq!(take("SKIP LOCKED"), "SELECT 0", "{locker}");
        assert!(take("NOWAIT").starts_with("ERROR 55P03"), "{locker}");
    }
}

#[test]
fn a_wait_for_a_reader_ends_when_that_takes_the_row_or_at_the_lock_timeout() {
    let node = jobs("");
    let nowait = "SELECT id FROM jobs WHERE id = 1 FOR UPDATE NOWAIT";
    for (take, answer) in
        [(nowait, "ERROR 55P03"), (&nowait.replace("NOWAIT", "SKIP LOCKED"), "SELECT 0")]
    {
        let mut reader = open(&node, "SELECT count(*) FROM jobs", "60");
        let limited = format!("SELECT set_config('lock_timeout', '50', true); {take}");
        assert!(render(&node.run(&limited)).starts_with("ERROR 55P03"));
        let mut worker = node.node.client().begin(None);
        let mut claim = Box::pin(node.step(&mut worker, take));
        assert!(node.wait_at_most(A_MOMENT, &mut claim).is_none(), "{take}");
        assert_eq!(ask(&node, &mut reader, "DELETE FROM jobs WHERE id = 1"), "DELETE 1");
        assert!(render(&node.wait(claim)).starts_with(answer), "{take}");
    }
}

#[test]
fn a_read_that_has_learnt_to_lock_exclusively_hides_no_row() {
    let node = jobs("");
    let read = "SELECT state FROM jobs WHERE id = 1";
    let take = format!("{read} FOR UPDATE SKIP LOCKED");
    for _ in 0..8 {
        let mut block = open(&node, read, "new");
        assert_eq!(ask(&node, &mut block, "DELETE FROM jobs WHERE id = 1"), "DELETE 1");
    }
    let mut reader = open(&node, read, "new");
    for text in [read, &take] {
        let mut other = node.node.client().begin(None);
        assert!(node.wait_at_most(A_MOMENT, node.step(&mut other, text)).is_none(), "{text}");
    }
    assert_eq!(ask(&node, &mut reader, &format!("{read} FOR UPDATE")), "new");
    open(&node, &take, "SELECT 0");
}

#[test]
fn workers_that_have_read_the_queue_see_no_deadlock() {
    let node = jobs("");
    let count = "SELECT count(*) FROM jobs";
    let work = async |mut worker: Interactive| {
        let claimed = render(&node.step(&mut worker, NEXT).await);
        worker.commit().await.map(|_| claimed).unwrap()
    };
    let claims = node.wait(join_all([(); 4].map(|()| open(&node, count, "60")).map(work)));
    assert!(claims.iter().all(|it| !it.starts_with("ERROR")), "{claims:?}");
    assert!(claims.iter().any(|it| it.lines().count() == 2), "{claims:?}");

    // A whole transaction is retried unseen, so it need not do without its jobs.
    let whole = format!("{count}; {}", ways_to_take()[0]);
    let workers = (0..8).map(|_| node.submit(&node.script(&whole).unwrap()));
    for result in node.wait(join_all(workers)) {
        assert_eq!(reply(result).outcomes[1].rows.len(), 2);
    }
}

#[test]
fn rows_that_a_sweep_rejects_are_waited_for() {
    let stale = "queue = 1 AND state = 'new' AND rank + taken = 1";
    for layout in LAYOUTS {
        let node = jobs(layout);
        for sweep in [
            format!("DELETE FROM jobs WHERE {stale} RETURNING id"),
            format!("UPDATE jobs SET state = 'late' WHERE {stale} RETURNING id"),
            format!("SELECT id FROM jobs WHERE {stale} ORDER BY id FOR UPDATE"),
            format!("SELECT id FROM jobs WHERE {stale} FOR SHARE"),
            "DELETE FROM jobs j USING queues q WHERE q.id = rank + taken RETURNING j.id".into(),
        ] {
            let sweeper = open(&node, &sweep, "1");
            open(&node, "SELECT FROM jobs WHERE id = 1 FOR UPDATE SKIP LOCKED", "SELECT 0");
            let mut worker = node.node.client().begin(None);
            assert_eq!(ask(&node, &mut worker, NEXT), "waits", "{layout}: {sweep}");
            drop((worker, sweeper));
        }
    }
}

#[test]
fn a_sweep_that_rejects_a_row_keeps_its_earlier_row_lock() {
    let node = jobs(LAYOUTS[1]);
    let mut holder = open(&node, "SELECT id FROM jobs WHERE id = 1 FOR UPDATE", "1");
    let sweep = "DELETE FROM jobs WHERE state = 'new' AND taken > 0";
    assert_eq!(ask(&node, &mut holder, sweep), "DELETE 0");
    open(&node, "SELECT FROM jobs WHERE id = 1 FOR UPDATE SKIP LOCKED", "SELECT 0");
}

#[test]
fn locking_many_finished_jobs_hides_no_new_one() {
    let node = jobs(
        "SELECT create_distributed_table('jobs', 'queue');
         INSERT INTO jobs SELECT n, 1, 'done', n FROM generate_series(101, 5100) n",
    );
    let [mut pruner, mut worker] = [(); 2].map(|()| node.node.client().begin(None));
    let lock = "SELECT count(*) FROM (SELECT id FROM jobs WHERE state = 'done' FOR UPDATE) done";
    assert_eq!(render(&node.wait(node.step(&mut pruner, lock))), "5000\n");
    let nowait = "SELECT FROM jobs WHERE queue = 1 AND id = 5100 FOR UPDATE NOWAIT";
    assert!(render(&node.run(nowait)).starts_with("ERROR 55P03"));
    let mut claim = Box::pin(node.step(&mut worker, NEXT));
    assert!(node.wait_at_most(A_WHILE, &mut claim).is_none());
    node.wait(pruner.commit()).unwrap();
    assert_eq!(render(&node.wait(claim)), "1\n2\n");
}

#[test]
fn a_whole_transaction_waits_one_lock_timeout_however_often_it_is_run() {
    let (node, limit) = (jobs(""), Duration::from_secs(2));
    let _holder =
        open(&node, "SELECT id FROM jobs WHERE id IN (2, 3) ORDER BY id FOR UPDATE", "2,3");
    let take = |id: u32| format!("UPDATE jobs SET taken = 1 WHERE id = {id}");
    let texts = (4..12).flat_map(|free| {
        [
            format!("{} RETURNING id; {}", take(free), take(2)),
            format!("{} RETURNING id; {}; {}", take(free), take(3), take(2)),
            format!("{}; {} RETURNING id", take(free), take(2)),
        ]
    });
    for text in texts {
        let script =
            node.script(&format!("SELECT set_config('lock_timeout', '2s', true); {text}")).unwrap();
        let mut request = node.submit(&script);
        assert!(node.wait_at_most(limit - A_MOMENT, &mut request).is_none(), "{text}");
        let error = reply(node.wait_at_most(A_WHILE, request).expect(&text)).error;
        assert_eq!(error.unwrap().code.as_str(), "55P03", "{text}");
    }
}

#[test]
fn workers_that_wait_for_the_next_job_take_turns() {
    let many = "INSERT INTO jobs SELECT n, 1, 'new', n FROM generate_series(61, 400) n";
    let layouts = [
        "",
        "CREATE INDEX ON jobs (state, rank)",
        "CREATE INDEX ON jobs (state)",
        "CREATE INDEX ON jobs (state, rank) WITH (placement = local)",
        "CREATE INDEX ON jobs (rank) WHERE state = 'new'",
        "CREATE INDEX ON jobs (queue, rank) WHERE state = 'new'",
    ];
    let next =
        "SELECT id FROM jobs WHERE queue = 1 AND state = 'new' ORDER BY rank LIMIT 1 FOR UPDATE";
    for layout in layouts {
        println!("{layout}");
        let node = &jobs(&format!("{many}; {layout}"));
        let work = async |worker: u32| {
            for _ in 0..5 {
                let mut block = node.node.client().begin(None);
                if worker.is_multiple_of(2) {
                    node.step(&mut block, &format!("DELETE FROM queues WHERE id = -{worker}"))
                        .await;
                }
                let job = render(&node.step(&mut block, next).await);
                node.step(&mut block, &format!("UPDATE jobs SET state = 'done' WHERE id = {job}"))
                    .await;
                block.commit().await.unwrap();
            }
        };
        node.wait(join_all((0..6).map(work)));
        let done = node.run("SELECT count(*) FROM jobs WHERE state = 'done' AND rank <= 30");
        assert_eq!(render(&done).trim(), "30");
    }
}

#[test]
fn a_worker_holds_no_entry_while_it_waits_for_a_job_that_was_taken_by_its_key() {
    a_job_is_canceled_beside_a_worker("CREATE INDEX ON jobs (state, rank)");
    a_job_is_canceled_beside_a_worker(LOCAL_INDEX);
    let many = "INSERT INTO jobs SELECT n, 1, 'new', n FROM generate_series(61, 400) n";
    a_job_is_canceled_beside_a_worker(&format!("{many}; CREATE INDEX ON jobs (state)"));
}

const LOCAL_INDEX: &str = "CREATE INDEX ON jobs (state, rank) WITH (placement = local)";

#[test]
fn a_worker_that_waits_holds_no_entry_while_others_skip_ahead_of_it() {
    for layout in [LAYOUTS[1], LOCAL_INDEX] {
        let node = jobs(layout);
        let skippers = ["1", "2", "3"].map(|id| (id, open(&node, FIRST, id)));
        let mut worker = open(&node, "SELECT id FROM queues FOR UPDATE", "1");
        let next = FIRST.replace("SKIP LOCKED", "");
        let mut next = Box::pin(node.step(&mut worker, &next));
        for (id, mut skipper) in skippers {
            assert!(node.wait_at_most(A_WHILE, &mut next).is_none(), "{layout}");
            let finish = format!("UPDATE jobs SET state = 'done' WHERE id = {id}");
            assert_eq!(ask(&node, &mut skipper, &finish), "UPDATE 1", "{layout}");
            node.wait(skipper.commit()).unwrap();
        }
        assert_eq!(render(&node.wait(next)).trim(), "4");
    }
}

fn a_job_is_canceled_beside_a_worker(layout: &str) {
    let node = jobs(layout);
    let mut holder = open(&node, "SELECT id FROM jobs WHERE id = 1 FOR UPDATE", "1");
    let mut worker = open(&node, "SELECT id FROM queues FOR UPDATE", "1");
    let next = "SELECT id FROM jobs WHERE state = 'new' ORDER BY rank LIMIT 1 FOR UPDATE";
    let mut next = Box::pin(node.step(&mut worker, next));
    assert!(node.wait_at_most(A_WHILE, &mut next).is_none());
    let cancel = "UPDATE jobs SET state = 'canceled' WHERE id = 1 RETURNING id";
    assert_eq!(ask(&node, &mut holder, cancel), "1");
    node.wait(holder.commit()).unwrap();
    assert_eq!(render(&node.wait(next)).trim(), "2");
}

#[test]
fn a_worker_looks_for_jobs_only_once_it_has_its_earlier_locks() {
    for lock in ["taken = 0", "taken = taken - 1"] {
        let node = jobs(&format!(
            "CREATE FUNCTION settle(flag int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
                 PERFORM FROM queues WHERE id = 1; UPDATE jobs SET {lock} WHERE id = flag;
                 DELETE FROM jobs WHERE id IN (SELECT id FROM jobs WHERE queue = 2 FOR UPDATE SKIP LOCKED);
             END $$"
        ));
        for flag in 1..9 {
            let raise = format!("UPDATE jobs SET taken = taken + 1 WHERE id = {flag}");
            let mut producer = open(&node, &raise, "UPDATE 1");
            let mut worker = node.submit(&node.script(&format!("SELECT settle({flag})")).unwrap());
            assert!(node.wait_at_most(A_MOMENT, &mut worker).is_none(), "{lock}");
            ask(&node, &mut producer, &format!("INSERT INTO jobs VALUES (-{flag}, 2)"));
            node.wait(producer.commit()).unwrap();
            assert_eq!(reply(node.wait(worker)).error, None);
            assert_eq!(render(&node.run("SELECT count(*) FROM jobs WHERE queue = 2")), "0\n");
        }
    }
}

#[test]
fn a_worker_that_shares_an_addition_takes_no_job() {
    let node = jobs(
        "CREATE FUNCTION take(flag int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
             EXECUTE 'UPDATE jobs SET taken = taken + 1 WHERE id = $1' USING flag;
             PERFORM FROM jobs WHERE rank = 50 FOR UPDATE SKIP LOCKED; ASSERT FOUND;
             PERFORM FROM queues WHERE id = 1 FOR UPDATE;
         END $$",
    );
    let mut holder = open(&node, "UPDATE jobs SET taken = taken + 1 WHERE id = 1", "UPDATE 1");
    ask(&node, &mut holder, "SELECT id FROM queues WHERE id = 1 FOR UPDATE");
    let mut worker = node.submit(&node.script("SELECT take(1)").unwrap());
    assert!(node.wait_at_most(A_WHILE, &mut worker).is_none());
    let taken = render(&node.run("SELECT id FROM jobs WHERE id = 50 FOR UPDATE SKIP LOCKED"));
    assert_eq!(taken.trim(), "50");
    node.wait(holder.commit()).unwrap();
    assert_eq!(reply(node.wait(worker)).error, None);
}

#[test]
fn a_worker_that_shares_its_hundredth_addition_takes_no_job() {
    let node = jobs(
        "CREATE TABLE tolls (id int PRIMARY KEY, taken int);
         INSERT INTO tolls SELECT generate_series(0, 400), 0;
         CREATE FUNCTION take() RETURNS void LANGUAGE plpgsql AS $$ BEGIN
             FOR toll IN REVERSE 400..0 LOOP
                 EXECUTE 'UPDATE tolls SET taken = taken + 1 WHERE id = $1' USING toll;
                 PERFORM FROM jobs WHERE id = CASE toll WHEN 0 THEN 50 ELSE 1 END FOR UPDATE SKIP LOCKED;
             END LOOP;
             PERFORM FROM queues WHERE id = 1 FOR UPDATE;
         END $$",
    );
    let mut holder = open(&node, "UPDATE tolls SET taken = taken + 1 WHERE id = 0", "UPDATE 1");
    ask(&node, &mut holder, "SELECT id FROM queues WHERE id = 1 FOR UPDATE");
    let mut worker = node.submit(&node.script("SELECT take()").unwrap());
    assert!(node.wait_at_most(10 * A_WHILE, &mut worker).is_none());
    let taken = render(&node.run("SELECT id FROM jobs WHERE id = 50 FOR UPDATE SKIP LOCKED"));
    assert_eq!(taken.trim(), "50");
    node.wait(holder.commit()).unwrap();
    assert_eq!(reply(node.wait(worker)).error, None);
}
