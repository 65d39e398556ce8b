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
    standby.run(&["promote"]);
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
                return anyhow::Ok(
                    it.changes[0].new.as_ref().unwrap()[0].as_ref().unwrap().to_string(),
                );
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

#[test]
fn a_position_of_an_original_that_ran_on_skips_no_commit() {
    let source = start(1);
    run(&source, "CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE u (id int PRIMARY KEY)");
    for name in ["t", "u"] {
        run(&source, &format!("CREATE PUBLICATION {name} FOR TABLE {name}"));
        run(&source, &format!("SELECT pg_create_logical_replication_slot('{name}', 'pgoutput')"));
    }
    let position = |cluster: &Cluster| -> u64 {
        ask(&mut cluster.connect(0), "SELECT pg_current_wal_lsn() - '0/0'").parse().unwrap()
    };
    for heir in heirs_of(&source) {
        run(&heir, "INSERT INTO t VALUES (1)");
        let inserted = position(&heir);
        eventually("the original has passed that", || position(&source) > inserted);
        let foreign = position(&source);
        eventually("the heir has passed that", || position(&heir) > foreign);
        run(&heir, "INSERT INTO u VALUES (2)");

        run(&heir, "INSERT INTO t VALUES (3)");
        for wanted in [foreign << 1, foreign, foreign] {
            let answer = first_id(&heir, "t", wanted);
            assert!(answer.contains("requested starting point"), "{answer}");
        }
        assert_eq!(first_id(&heir, "t", 0), "1");
        assert_eq!(first_id(&heir, "u", foreign), "2");
        assert_eq!(first_id(&heir, "t", inserted), "3");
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
