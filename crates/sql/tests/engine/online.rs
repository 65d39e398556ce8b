//! Backfills, with writes between their batches.

use shardline_sql::{Backfill, BackfillStep, Reply, Script, Session};
use shardline_transaction::PartitionId;

use crate::catalog_changes::{A_WHILE, open};
use crate::node::{TestNode, reply};
use crate::render;

const PARTITIONS: u32 = 4;

fn ask(node: &TestNode, text: &str) -> String {
    render(&node.run(text)).trim().into()
}

fn begin(node: &TestNode, statement: &str) -> Backfill {
    let mut script = node.script(statement).unwrap();
    script.may_leave_backfill = true;
    reply(node.wait(node.submit(&script))).backfill.expect(statement)
}

/// Returns the error, if there is one.
fn finish(node: &TestNode, backfill: Backfill, mut between: impl FnMut()) -> Option<String> {
    let run = |partition, step| -> Result<Reply, String> {
        let script = Script::backfill(Session::default(), backfill, step);
        let reply =
            reply(node.wait(node.node.client().submit(PartitionId(partition), script.encode())));
        if reply.error.is_some() { Err(render(&reply).trim().into()) } else { Ok(reply) }
    };
    let mut all = || {
        for partition in 0..PARTITIONS {
            let mut next = Some(Vec::new());
            while let Some(from) = next {
                between();
                next = Backfill::batch_done(&run(partition, BackfillStep::Batch(from))?).next;
            }
        }
        between();
        run(0, BackfillStep::Finish)
    };
    all().err()
}

#[test]
fn an_index_that_is_built_among_writes_equals_its_table_or_stays_invalid() {
    let (mut built, mut failed) = (0, 0);
    for seed in 0..120 {
        let (node, mut dice) = (TestNode::start(PARTITIONS), fastrand::Rng::with_seed(seed));
        let (columns, key) = [
            ("(v)", "v"),
            ("((v + 1))", "v + 1"),
            ("(v) WHERE n = 0", "n = 0 AND v"),
            ("(id, v)", "id"),
        ][seed as usize % 4];
        let definition = format!(
            "{} INDEX CONCURRENTLY i ON t {columns}",
            ["UNIQUE", "UNIQUE", ""][seed as usize % 3]
        );
        node.run(
            "CREATE TABLE t (id int PRIMARY KEY, v int, n int);
                  INSERT INTO t SELECT i, i % 10, 0 FROM generate_series(0, 11) i",
        );
        let backfill = begin(&node, &format!("CREATE {definition}"));
        let is_whole = || {
            let through_index =
                format!("SELECT count(*) FROM t WHERE {key} IN (SELECT generate_series(0, 30))");
            let scanned = format!("SELECT count(*) FILTER (WHERE {key} >= 0) FROM t");
            assert_eq!(ask(&node, &through_index), ask(&node, &scanned), "seed {seed}");
        };
        let error = finish(&node, backfill, || {
            for _ in 0..6 {
                let (id, other) = (dice.u8(..14), dice.u8(..20));
                node.run(&match dice.u8(..5) {
                    0 => format!("INSERT INTO t VALUES ({id}, {other}, 0)"),
                    1 => format!("UPDATE t SET v = {other} WHERE id = {id}"),
                    2 => format!("UPDATE t SET id = {other} WHERE id = {id}"),
                    3 => format!("UPDATE t SET n = 1 - n WHERE id = {id}"),
                    _ => format!("DELETE FROM t WHERE id = {id}"),
                });
            }
            is_whole();
        });
        is_whole();
        if let Some(error) = error {
            assert_eq!(error, "ERROR 23505: could not create unique index \"i\"");
            assert_eq!(ask(&node, "SELECT count(*) FROM pg_index WHERE NOT indisvalid"), "1");
            failed += 1;
            continue;
        }
        let size = ask(&node, "SELECT pg_relation_size('i')");
        assert_eq!(
            node.run(&format!("DROP INDEX i; CREATE {definition}")).error,
            None,
            "seed {seed}"
        );
        assert_eq!(ask(&node, "SELECT pg_relation_size('i')"), size, "seed {seed}");
        built += 1;
    }
    assert!(built > 60 && failed > 10, "{built} built, {failed} failed");
}

#[test]
fn a_constraint_is_validated_in_batches_and_no_row_slips_past() {
    let node = TestNode::start(PARTITIONS);
    node.run(
        "CREATE TABLE parents (id int PRIMARY KEY);
        CREATE TABLE t (id int PRIMARY KEY, parent int, pad text);
        INSERT INTO parents VALUES (1);
        INSERT INTO t SELECT i, CASE WHEN i = 9999 THEN 2 ELSE 1 END, repeat('x', 100) FROM generate_series(1, 12000) i;
        ALTER TABLE t ADD CONSTRAINT known FOREIGN KEY (parent) REFERENCES parents NOT VALID,
                      ADD CONSTRAINT small CHECK (parent < 2) NOT VALID",
    );
    let validate = |name| {
        finish(&node, begin(&node, &format!("ALTER TABLE t VALIDATE CONSTRAINT {name}")), || ())
    };
    assert!(validate("small").unwrap().starts_with("ERROR 23514: check constraint \"small\""));
    node.run("ALTER TABLE t DROP CONSTRAINT small");
    assert!(validate("known").unwrap().starts_with("ERROR 23503"));
    assert!(ask(&node, "UPDATE t SET id = 0 WHERE id = 9999").starts_with("ERROR 23503"));
    node.run("DELETE FROM t WHERE id = 9999");
    let rewritten = begin(&node, "ALTER TABLE t VALIDATE CONSTRAINT known");
    node.run("ALTER TABLE t ALTER id TYPE text");
    assert!(finish(&node, rewritten, || ()).unwrap().starts_with("ERROR 55006"));
    assert_eq!(validate("known"), None);
    assert_eq!(ask(&node, "SELECT convalidated FROM pg_constraint WHERE conname = 'known'"), "t");
}

#[test]
fn the_end_of_a_build_fails_no_block_that_uses_its_table() {
    let node = TestNode::start(PARTITIONS);
    node.run("CREATE TABLE t (id int PRIMARY KEY, v int)");
    let backfill = begin(&node, "CREATE INDEX CONCURRENTLY i ON t (v)");
    let mut block = open(&node, "SELECT FROM t WHERE id = 1");
    assert_eq!(finish(&node, backfill, || ()), None);
    assert_eq!(node.wait(node.step(&mut block, "INSERT INTO t VALUES (1, 1)")).error, None);
    node.wait(block.commit()).unwrap();
}

#[test]
fn a_failed_index_is_dropped_without_waiting_for_those_who_use_its_table() {
    let node = TestNode::start(PARTITIONS);
    node.run(
        "CREATE TABLE t (id int PRIMARY KEY, v int, pad text);
        INSERT INTO t SELECT i, i, repeat('x', 1000) FROM generate_series(1, 1200) i",
    );
    let backfill = begin(&node, "CREATE UNIQUE INDEX i ON t ((v + 1))");
    let mut writer = open(&node, "INSERT INTO t VALUES (-1, -1)");
    let undo = Script::backfill(Session::default(), backfill, BackfillStep::Undo);
    assert_eq!(reply(node.wait_at_most(A_WHILE, node.submit(&undo)).unwrap()).error, None);
    assert_eq!(ask(&node, "SELECT to_regclass('i')"), "NULL");
    assert_eq!(node.wait(node.step(&mut writer, "INSERT INTO t VALUES (-2, -1)")).error, None);
    node.wait(writer.commit()).unwrap();
    assert_eq!(ask(&node, "SELECT count(*) FROM t WHERE v + 1 = 0"), "2");
}

#[test]
fn a_failed_index_keeps_no_entry_of_a_transaction_that_was_open() {
    let node = TestNode::start(PARTITIONS);
    node.run(
        "CREATE TABLE t (id int PRIMARY KEY, v text, pad text);
        INSERT INTO t SELECT i, i, repeat('x', 1000) FROM generate_series(1, 1200) i",
    );
    let backfill = begin(&node, "CREATE UNIQUE INDEX i ON t (v)");
    let fill = "INSERT INTO t SELECT i, repeat('x', 400) || i FROM generate_series(2001, 3000) i";
    let writer = open(&node, fill);
    let undo = Script::backfill(Session::default(), backfill, BackfillStep::Undo);
    assert_eq!(reply(node.wait(node.submit(&undo))).error, None);
    node.wait(writer.commit()).unwrap();
    node.run("DROP TABLE t");
    node.idle(A_WHILE);
    let bytes: u64 = node.node.status().copies.iter().map(|copy| copy.bytes).sum();
    assert!(bytes < 200_000, "{bytes}");
}

#[test]
fn a_foreign_key_is_not_marked_valid_if_its_parent_has_changed_meanwhile() {
    let partitioned = "PARTITION BY RANGE (id); CREATE TABLE part PARTITION OF parents DEFAULT";
    for (layout, change) in [
        ("", "ALTER TABLE parents ALTER id TYPE bigint USING id + 1000"),
        (partitioned, "ALTER TABLE parents DETACH PARTITION part"),
    ] {
        let node = TestNode::start(PARTITIONS);
        node.run(&format!(
            "CREATE TABLE parents (id int PRIMARY KEY) {layout};
            CREATE TABLE t (id int PRIMARY KEY, parent int, pad text);
            INSERT INTO parents VALUES (1);
            INSERT INTO t SELECT i, 1, repeat('x', 1000) FROM generate_series(1, 1200) i;
            ALTER TABLE t ADD CONSTRAINT known FOREIGN KEY (parent) REFERENCES parents NOT VALID"
        ));
        let mut calls = 0;
        finish(&node, begin(&node, "ALTER TABLE t VALIDATE CONSTRAINT known"), || {
            calls += 1;
            if calls == PARTITIONS + 1 {
                node.run(change);
            }
        });
        let orphans =
            "SELECT count(*) FROM t, pg_constraint WHERE conname = 'known' AND convalidated
            AND parent NOT IN (SELECT id FROM parents)";
        assert_eq!(ask(&node, orphans), "0", "{change}");
    }
}

const KNOWN: &str = "SELECT count(*) FROM pg_constraint WHERE conname = 'known'";
const ADD_KNOWN: &str =
    "ALTER TABLE t ADD CONSTRAINT known FOREIGN KEY (parent) REFERENCES parents ON DELETE CASCADE";

fn with_unfinished_key() -> (TestNode, Backfill) {
    let node = TestNode::start(PARTITIONS);
    node.run(
        "CREATE TABLE parents (id int PRIMARY KEY); INSERT INTO parents VALUES (1), (2);
        CREATE TABLE t (id int PRIMARY KEY, parent int, pad text);
        INSERT INTO t SELECT i, 1, repeat('x', 1000) FROM generate_series(1, 1200) i",
    );
    let backfill = begin(&node, ADD_KNOWN);
    (node, backfill)
}

#[test]
fn a_new_foreign_key_is_checked_among_writes_and_shown_once_it_holds() {
    let (node, backfill) = with_unfinished_key();
    let error = finish(&node, backfill, || {
        assert_eq!(node.run("UPDATE t SET pad = '' WHERE id = 1").error, None);
        assert_eq!(node.run("INSERT INTO t VALUES (0, 3)").error.unwrap().code.as_str(), "23503");
        assert_eq!(ask(&node, KNOWN), "0");
    });
    assert_eq!((error, &*ask(&node, &format!("{KNOWN} AND convalidated"))), (None, "1"));
}

#[test]
fn a_new_foreign_key_acts_only_once_its_statement_has_succeeded() {
    for succeeds in [false, true] {
        let (node, backfill) = with_unfinished_key();
        let delete = "DELETE FROM parents WHERE id = 1";
        let mut block = open(&node, "DELETE FROM parents WHERE id = 2");
        let refusal = node.wait(node.step(&mut block, delete)).error.unwrap();
        assert_eq!(refusal.code.as_str(), "40001");
        drop(block);
        let mut waiting = [delete, ADD_KNOWN].map(|it| node.submit(&node.script(it).unwrap()));
        assert!(waiting.iter_mut().all(|it| node.wait_at_most(A_WHILE, it).is_none()));
        let [deleting, adding] = waiting;
        if succeeds {
            assert_eq!(finish(&node, backfill, || ()), None);
            assert_eq!(reply(node.wait(adding)).error.unwrap().code.as_str(), "42710");
        } else {
            adding.cancel();
            node.wait(backfill.undo(&node.node.client(), &Session::default()));
        }
        assert_eq!(reply(node.wait(deleting)).error, None);
        assert_eq!(ask(&node, "SELECT count(*) FROM t"), if succeeds { "0" } else { "1200" });
    }
}

#[test]
fn a_truncation_cascades_by_a_new_key_only_once_its_statement_has_succeeded() {
    for succeeds in [false, true] {
        let (node, backfill) = with_unfinished_key();
        let mut emptying = node.submit(&node.script("TRUNCATE parents CASCADE").unwrap());
        assert!(node.wait_at_most(A_WHILE, &mut emptying).is_none());
        match succeeds {
            true => assert_eq!(finish(&node, backfill, || ()), None),
            false => node.wait(backfill.undo(&node.node.client(), &Session::default())),
        }
        assert_eq!(reply(node.wait(emptying)).error, None);
        assert_eq!(ask(&node, "SELECT count(*) FROM t"), if succeeds { "0" } else { "1200" });
    }
}
