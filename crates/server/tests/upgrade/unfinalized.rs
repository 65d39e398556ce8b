//! What is done before `cluster finalize` does no harm, then or afterwards.

use shardline_client::feed::Consumer;

use crate::harness::{Cluster, ask, eventually};
use crate::previous_release;

/// One node, which runs this release.
fn unfinalized() -> Cluster {
    let cluster = Cluster::start_by(&previous_release(), 1, &["--partitions", "2"]);
    cluster.run(&["stop"]);
    cluster.run(&["start"]);
    cluster
}

/// Its table `t` expires, and is in the publication `p`. A subscription's worker has read the slot `s`.
fn subscribed() -> (Cluster, postgres::Client) {
    let cluster = unfinalized();
    let mut client = cluster.connect(0);
    let schema = "CREATE TABLE t (at date PRIMARY KEY) WITH (ttl_expiration_expression = 'at');
        CREATE PUBLICATION p FOR TABLE t; INSERT INTO t VALUES ('2020-01-01')";
    client.batch_execute(schema).unwrap();
    client.batch_execute("SELECT pg_create_logical_replication_slot('s', 'pgoutput')").unwrap();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(async {
        let address = cluster.sql_address(0);
        let mut worker = Consumer::connect(&address, "shardline", "shardline").await.unwrap();
        worker.start("s", "\"p\"", 0).await.unwrap();
    });
    (cluster, client)
}

fn assert_paused(client: &mut postgres::Client, table: &str, why: &str) {
    let error = format!("SELECT max(error) FROM shardline_expiry WHERE table_name = '{table}'");
    eventually("it is paused", || ask(client, &error).contains(why));
    assert_eq!(ask(client, &format!("SELECT count(*) FROM {table}")), "1");
}

#[test]
#[ignore = "run by make test-upgrade"]
fn a_subscription_is_not_taken_to_have_copied_any_table() {
    let (cluster, mut client) = subscribed();
    assert_paused(&mut client, "t", "the upgrade is not finalized");
    cluster.run(&["finalize"]);
    let add = "CREATE TABLE later (at date PRIMARY KEY) WITH (ttl_expiration_expression = 'at');
        ALTER PUBLICATION p ADD TABLE later; INSERT INTO later TABLE t";
    client.batch_execute(add).unwrap();
    for table in ["t", "later"] {
        assert_paused(&mut client, table, "slot \"s\" has not copied it");
    }
    client.batch_execute("SELECT shardline_resume_expiry('t')").unwrap();
    eventually("the one that was resumed expires", || {
        let sweep = "SELECT pg_replication_slot_advance('s', pg_current_wal_lsn()); COMMIT;
            ALTER TABLE later SET (ttl_expiration_expression = 'at'); COMMIT; SELECT pg_sleep(1)";
        client.batch_execute(sweep).is_ok() && ask(&mut client, "SELECT count(*) FROM t") == "0"
    });
    assert_paused(&mut client, "later", "has not copied it");
}

#[test]
#[ignore = "run by make test-upgrade"]
fn what_would_pause_expiry_is_refused() {
    const DROP_SLOT: &str = "SELECT pg_drop_replication_slot('s')";
    let (cluster, mut client) = subscribed();
    eventually("the slot is free", || ask(&mut client, DROP_SLOT) != "55006");
    let acts = ["ALTER PUBLICATION p DROP TABLE t", "DROP PUBLICATION p", DROP_SLOT];
    for act in acts {
        assert_eq!(ask(&mut client, act), "55000", "{act}");
    }
    cluster.run(&["finalize"]);
    acts.into_iter().for_each(|act| client.batch_execute(act).unwrap());
    client.batch_execute("ALTER TABLE t SET (ttl_expiration_expression = 'at')").unwrap();
    assert_paused(&mut client, "t", "call shardline_resume_expiry");
}
