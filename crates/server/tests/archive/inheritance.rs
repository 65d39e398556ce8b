//! What meant something in the original does no harm in a restored or promoted cluster.

use shardline_client::feed::{Consumer, Event};

use super::standby::follow;
use super::{archive, place, run, start, tool};
use crate::harness::{Cluster, ask, eventually, succeed};

/// A restored cluster and a promoted one.
fn heirs_of(source: &Cluster) -> [Cluster; 2] {
    let (restored, standby) = (start(2), start(2));
    succeed(&mut archive(source));
    succeed(&mut follow(source, &standby));
    succeed(&mut tool("restore", &restored, "--from", &place(source)));
    standby.run(&["promote", "--rehearsal"]);
    [restored, standby]
}

/// The first id that a slot gives from a position, or the refusal. It reads the publication of its name.
fn first_id(cluster: &Cluster, slot: &str, position: u64) -> String {
    let read = async || {
        let mut consumer =
            Consumer::connect(&cluster.sql_address(0), "shardline", "shardline").await?;
        consumer.start(slot, slot, position).await?;
        loop {
            if let Event::Transaction(it) = consumer.next().await? {
                let row = it.changes[0].new.as_ref().or(it.changes[0].old.as_ref());
                return anyhow::Ok(row.map_or("truncated".into(), |it| it[0].clone().unwrap()));
            }
        }
    };
    let mut answer = String::new();
    eventually("the slot is free", || {
        answer = shardline_archive::block_on(read()).unwrap_or_else(|it| it.to_string());
        !answer.contains("is active for another")
    });
    answer
}

fn position(cluster: &Cluster) -> u64 {
    ask(&mut cluster.connect(0), "SELECT pg_current_wal_lsn() - '0/0'").parse().unwrap()
}

/// A position of one cluster from a later time than all that the other has committed, and which that has lived past.
fn later_position(giver: &Cluster, other: &Cluster) -> u64 {
    let time = |cluster: &Cluster| -> f64 {
        let sql = "SELECT extract(epoch FROM shardline_lsn_time(pg_current_wal_lsn()))";
        ask(&mut cluster.connect(0), sql).parse().unwrap()
    };
    let committed = time(other);
    eventually("the giver has passed that", || time(giver) > committed);
    let (given, given_by) = (position(giver), time(giver));
    eventually("the other has passed that", || time(other) > given_by);
    given
}

#[test]
fn a_position_of_the_original_skips_no_kind_of_change_whoever_has_used_the_slot() {
    let source = start(1);
    let changes = [
        ("deleted", "DELETE FROM deleted"),
        ("emptied", "TRUNCATE emptied"),
        ("dropped", "INSERT INTO dropped VALUES (2); DROP TABLE dropped_0"),
        ("probed", "INSERT INTO probed VALUES (2)"),
    ];
    for (name, _) in changes {
        let create = format!(
            "CREATE TABLE {name} (id int PRIMARY KEY) PARTITION BY LIST (id);
            CREATE TABLE {name}_0 PARTITION OF {name} FOR VALUES IN (1, 2);
            CREATE TABLE {name}_1 PARTITION OF {name} DEFAULT;
            INSERT INTO {name} VALUES (1); CREATE PUBLICATION {name} FOR TABLE {name}"
        );
        run(&source, &create);
        run(&source, &format!("SELECT pg_create_logical_replication_slot('{name}', 'pgoutput')"));
    }
    for heir in heirs_of(&source) {
        let probe = async {
            let mut consumer =
                Consumer::connect(&heir.sql_address(0), "shardline", "shardline").await?;
            consumer.start("probed", "probed", 0).await
        };
        shardline_archive::block_on(probe).unwrap();
        changes.iter().for_each(|(_, change)| run(&heir, change));
        let foreign = later_position(&source, &heir);
        for ((name, _), first) in changes.into_iter().zip(["1", "truncated", "2", "2"]) {
            run(&heir, &format!("INSERT INTO {name} VALUES (3)"));
            let advance = |to: &str| {
                let call =
                    format!("SELECT slot_name FROM pg_replication_slot_advance('{name}', {to})");
                ask(&mut heir.connect(0), &call)
            };
            assert_eq!(advance("'0/1'"), name);
            let free = "SELECT bool_or(active) FROM pg_replication_slots";
            let foreign_text = format!("'{:X}/{:X}'", foreign >> 32, foreign as u32);
            eventually("it moves to the instant", || advance(&foreign_text) == name);
            assert_eq!(first_id(&heir, name, foreign), first, "{name}");
            eventually("the slot is free", || ask(&mut heir.connect(0), free) == "f");
            eventually("it skips on purpose", || advance("pg_current_wal_lsn()") == name);
            run(&heir, &format!("INSERT INTO {name} VALUES (4)"));
            let own = ask(&mut heir.connect(0), "SELECT pg_current_wal_lsn()");
            assert_eq!(advance(&format!("'{own}'")), name);
        }
    }
}

#[test]
fn a_position_of_an_original_that_ran_on_skips_no_commit() {
    let source = start(1);
    run(&source, "CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE u (id int PRIMARY KEY)");
    for name in ["t", "u"] {
        run(&source, &format!("CREATE PUBLICATION {name} FOR TABLE {name}"));
        run(&source, &format!("SELECT pg_create_logical_replication_slot('{name}', 'pgoutput')"));
    }
    for heir in heirs_of(&source) {
        run(&heir, "INSERT INTO t VALUES (1)");
        let inserted = position(&heir);
        let foreign = later_position(&source, &heir);
        run(&heir, "INSERT INTO u VALUES (2)");

        run(&heir, "INSERT INTO t VALUES (3)");
        // One is yet to come, and no stream has given the other.
        for wanted in [foreign << 1, inserted] {
            let answer = first_id(&heir, "t", wanted);
            assert!(answer.contains("requested starting point"), "{answer}");
        }
        assert_eq!(first_id(&heir, "t", foreign), "1");
        assert_eq!(first_id(&heir, "t", 0), "1");
        assert_eq!(first_id(&heir, "u", foreign), "2");
        assert_eq!(first_id(&heir, "t", inserted), "3");
    }
}

/// The first consumer acknowledges nothing.
#[test]
fn a_second_consumer_skips_changes_only_by_a_position_of_this_cluster() {
    let source = start(1);
    run(&source, "CREATE TABLE t (id int PRIMARY KEY); CREATE PUBLICATION t FOR TABLE t");
    run(&source, "SELECT pg_create_logical_replication_slot('t', 'pgoutput')");
    for heir in heirs_of(&source) {
        (1..3).for_each(|id| run(&heir, &format!("INSERT INTO t VALUES ({id})")));
        let (foreign, inserted) = (later_position(&source, &heir), position(&heir));
        let read = async {
            let mut first =
                Consumer::connect(&heir.sql_address(0), "shardline", "shardline").await?;
            first.start("t", "t", 0).await?;
            let mut last = (0, 0);
            loop {
                match first.next().await? {
                    Event::Transaction(it) => last = (it.changes[0].lsn, it.end),
                    Event::Keepalive(idle) if idle > inserted => return Ok((last, idle)),
                    _ => {}
                }
            }
        };
        let ((row, end), idle) = shardline_archive::block_on(read).unwrap();
        run(&heir, "INSERT INTO t VALUES (3)");
        for (own, next) in [(0, "1"), (row, "2"), (end, "3"), (idle, "3")] {
            assert_eq!(first_id(&heir, "t", foreign), "1");
            // No stream has given it.
            let answer = first_id(&heir, "t", end + 2);
            assert!(answer.contains("requested starting point"), "{answer}");
            assert_eq!(first_id(&heir, "t", own), next);
        }
    }
}

/// An original, two heirs and an heir of one of those all go on committing.
#[test]
fn no_position_of_a_relative_skips_a_commit() {
    let source = start(1);
    run(&source, "CREATE TABLE t (id int PRIMARY KEY); CREATE PUBLICATION t FOR TABLE t");
    run(&source, "SELECT pg_create_logical_replication_slot('t', 'pgoutput')");
    let ([restored, promoted], grandchild) = (heirs_of(&source), start(1));
    succeed(&mut archive(&promoted));
    succeed(&mut tool("restore", &grandchild, "--from", &place(&promoted)));
    let family = [&source, &promoted, &grandchild, &restored];
    for (id, cluster) in family.into_iter().enumerate() {
        run(cluster, &format!("INSERT INTO t VALUES ({id})"));
        assert_eq!(first_id(cluster, "t", 0), id.to_string());
        let lag =
            "SELECT abs(extract(epoch FROM now() - shardline_lsn_time(pg_current_wal_lsn()))) < 60
            AND confirmed_flush_lsn < pg_current_wal_lsn() FROM pg_replication_slots";
        assert_eq!(ask(&mut cluster.connect(0), lag), "t");
    }
    for (id, cluster) in family.into_iter().enumerate() {
        for (rank, giver) in family.into_iter().enumerate().filter(|it| it.0 != id) {
            let foreign = later_position(giver, cluster);
            run(cluster, &format!("INSERT INTO t VALUES (10 + {rank})"));
            let answer = first_id(cluster, "t", foreign);
            let is_ancestor = rank == 0 || (rank, id) == (1, 2);
            let is_refused = answer.contains("requested starting point") && !is_ancestor;
            assert!(is_refused || answer == id.to_string(), "{rank} to {id}: {answer}");
        }
    }
}

#[test]
fn a_used_slot_takes_a_position_from_any_command_of_this_cluster() {
    let source = start(1);
    run(&source, "CREATE TABLE t (id int); CREATE PUBLICATION t FOR TABLE t");
    run(&source, "SELECT pg_create_logical_replication_slot('t', 'pgoutput')");
    let [heir, _] = heirs_of(&source);
    run(&heir, "INSERT INTO t VALUES (9)");
    assert_eq!(first_id(&heir, "t", 0), "9");
    for (id, column, command) in [
        ("0", 1, "CREATE_REPLICATION_SLOT copy TEMPORARY LOGICAL pgoutput"),
        ("1", 0, "SELECT lsn FROM pg_create_logical_replication_slot('other', 'pgoutput')"),
        ("2", 2, "IDENTIFY_SYSTEM"),
        ("3", 0, "SELECT pg_logical_emit_message(true, 'a', 'b')"),
    ] {
        let send = async {
            Consumer::connect(&heir.sql_address(0), "shardline", "shardline")
                .await?
                .query(command)
                .await
        };
        let given = shardline_archive::block_on(send).unwrap()[0][column].clone().unwrap();
        let given = ask(&mut heir.connect(0), &format!("SELECT '{given}'::pg_lsn - '0/0'"));
        run(&heir, &format!("INSERT INTO t VALUES ({id})"));
        assert_eq!(first_id(&heir, "t", given.parse().unwrap()), id, "{command}");
    }
}

#[test]
fn a_messages_position_is_after_every_earlier_commit_and_before_every_later_one() {
    let cluster = start(2);
    run(&cluster, "CREATE TABLE t (id int PRIMARY KEY); CREATE PUBLICATION t FOR TABLE t");
    run(&cluster, "SELECT pg_create_logical_replication_slot('t', 'pgoutput')");
    let client = &mut cluster.connect(0);
    let positions = Vec::from_iter((0..20).map(|id| {
        let position = ask(client, "SELECT pg_logical_emit_message(true, 'a', 'b') - '0/0'");
        client.batch_execute(&format!("INSERT INTO t VALUES ({id})")).unwrap();
        position.parse().unwrap()
    }));
    for (id, position) in positions.into_iter().enumerate() {
        assert_eq!(first_id(&cluster, "t", position), id.to_string());
    }
}

#[test]
fn the_sessions_of_the_original_keep_nothing() {
    let source = start(1);
    let session = &mut source.connect(0);
    for sql in [
        "SELECT pg_advisory_lock(1)",
        "LISTEN news",
        "CREATE TEMP TABLE scratch AS SELECT 1 n",
        "SELECT pg_create_logical_replication_slot('passing', 'pgoutput', true)",
    ] {
        session.batch_execute(sql).unwrap();
    }
    for heir in heirs_of(&source) {
        let client = &mut heir.connect(0);
        client.batch_execute("NOTIFY news; SELECT pg_advisory_lock(1)").unwrap();
        client.batch_execute("CREATE TEMP TABLE own (n int)").unwrap();
        for left in ["pg_replication_slots", "pg_class WHERE relname = 'scratch'"] {
            eventually(left, || ask(client, &format!("SELECT count(*) FROM {left}")) == "0");
        }
    }
}
