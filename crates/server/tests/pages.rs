//! A read-only transaction copies or fetches a table that would not fit in one statement.

use std::io::{BufRead, BufReader};

use postgres::binary_copy::BinaryCopyOutIter;
use postgres::fallible_iterator::FallibleIterator;
use postgres::types::Type;
use shardline_client::feed::Consumer;

use crate::harness::{Cluster, ask};

const ROWS: i32 = 300_000;
const COLUMNS: usize = 50;

fn with_big_table() -> Cluster {
    let flags = ["--partitions", "4", "--", "--cores", "1", "--memory-limit", "300MiB"];
    let cluster = Cluster::start_with(2, &flags);
    let client = &mut cluster.connect(0);
    let schema = "CREATE TABLE whole (id int PRIMARY KEY, a int) PARTITION BY RANGE (id);
        CREATE TABLE early PARTITION OF whole FOR VALUES FROM (MINVALUE) TO (100);
        CREATE TABLE late PARTITION OF whole DEFAULT";
    client.batch_execute(schema).unwrap();
    for at in 2..COLUMNS {
        client.batch_execute(&format!("ALTER TABLE whole ADD c{at} int")).unwrap();
    }
    for first in (0..ROWS).step_by(10_000) {
        let rows = format!(
            "INSERT INTO whole SELECT n, n % 2 FROM generate_series({first}, {first} + 9999) n"
        );
        client.batch_execute(&rows).unwrap();
    }
    assert_eq!(ask(client, "TABLE whole"), "53200");
    cluster
}

#[track_caller]
fn assert_all(mut ids: Vec<i32>, first: i32) {
    ids.sort_unstable();
    assert!(ids.into_iter().eq(first..ROWS));
}

#[test]
fn a_big_table_is_copied_as_of_its_snapshot() {
    let cluster = with_big_table();
    let [mut client, mut writer] = [0, 1].map(|node| cluster.connect(node));
    let mut block = client.build_transaction().read_only(true).start().unwrap();
    let early = BufReader::new(block.copy_out("COPY early TO STDOUT").unwrap());
    assert_eq!(early.lines().count(), 100);
    for id in (7001..ROWS).step_by(7001) {
        writer.batch_execute(&format!("DELETE FROM whole WHERE id = {id}")).unwrap();
    }

    let text = block.copy_out("COPY late TO STDOUT (FORMAT csv, HEADER)").unwrap();
    let lines = BufReader::new(text).lines().skip(1);
    assert_all(
        lines.map(|it| it.unwrap().split(',').next().unwrap().parse().unwrap()).collect(),
        100,
    );
    let binary = block.copy_out("COPY (TABLE whole) TO STDOUT (FORMAT binary)").unwrap();
    let rows = BinaryCopyOutIter::new(binary, &[Type::INT4; COLUMNS]);
    assert_all(rows.map(|it| Ok(it.get(0))).collect().unwrap(), 0);
}

#[test]
fn a_page_counts_the_defaults_that_its_rows_are_not_stored_with() {
    let flags = ["--partitions", "16", "--", "--cores", "1", "--memory-limit", "256MiB"];
    let cluster = Cluster::start_with(1, &flags);
    let mut client = cluster.connect(0);
    ask(&mut client, "CREATE TABLE added (id int PRIMARY KEY)");
    assert_eq!(ask(&mut client, "INSERT INTO added SELECT generate_series(1, 12000)"), "");
    assert_eq!(ask(&mut client, "ALTER TABLE added ADD terms text DEFAULT repeat('y', 20000)"), "");
    let mut block = client.build_transaction().read_only(true).start().unwrap();
    let copy = BufReader::new(block.copy_out("COPY added TO STDOUT").unwrap());
    assert_eq!(copy.lines().map_while(Result::ok).count(), 12000);
}

#[test]
fn a_big_table_is_fetched_by_a_portal_whatever_changes_between_its_pages() {
    let cluster = with_big_table();
    let [mut client, mut writer] = [0, 1].map(|node| cluster.connect(node));
    writer.batch_execute("CREATE ROLE stranger").unwrap();
    let mut block = client.build_transaction().read_only(true).start().unwrap();
    let portal = block.bind("SELECT id + $1, * FROM whole", &[&5]).unwrap();
    let mut own_changes =
        ["SET search_path = nowhere", "SET timezone = 'Asia/Tokyo'", "SET ROLE stranger"].iter();
    let mut others_changes = ["ALTER TABLE whole ADD more int", "ALTER TABLE whole DROP a"].iter();
    let mut ids = Vec::new();
    while let rows @ [_, ..] = &block.query_portal(&portal, 7001).unwrap()[..] {
        assert!(rows.iter().all(|it| it.get::<_, i32>(2) == it.get::<_, i32>(1) % 2));
        ids.extend(rows.iter().map(|it| it.get::<_, i32>(0) - 5));
        writer.batch_execute(&format!("DELETE FROM whole WHERE id = {}", ids.len())).unwrap();
        own_changes.next().into_iter().for_each(|it| block.batch_execute(it).unwrap());
        others_changes.next().into_iter().for_each(|it| writer.batch_execute(it).unwrap());
    }
    assert_all(ids, 0);
    block.commit().unwrap();
}

#[test]
fn a_query_of_a_read_only_block_keeps_one_meaning_for_all_of_its_rows() {
    let cluster = Cluster::start(1);
    let mut client = cluster.connect(0);
    let fares = "CREATE TABLE fares (id int PRIMARY KEY, at timestamptz);
        INSERT INTO fares SELECT generate_series(1, 40000), '2020-01-01 20:00+00'";
    client.batch_execute(fares).unwrap();
    let mut block = client.build_transaction().read_only(true).start().unwrap();
    let text = block.copy_out("COPY (SELECT statement_timestamp() FROM fares) TO STDOUT").unwrap();
    let mut times = Vec::from_iter(BufReader::new(text).lines().map(Result::unwrap));
    times.dedup();
    assert_eq!(times.len(), 1);

    let portal = block.bind("SELECT at < '2020-01-02' FROM fares", &[]).unwrap();
    let mut rows = block.query_portal(&portal, 10).unwrap();
    block.batch_execute("SET LOCAL timezone = 'Asia/Tokyo'").unwrap();
    rows.extend(block.query_portal(&portal, 0).unwrap());
    assert_eq!(rows.iter().filter(|it| it.get(0)).count(), 40_000);
}

#[test]
fn a_subscriber_copies_a_big_table_through_its_row_filter() {
    let cluster = with_big_table();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let copy = async {
        let mut consumer =
            Consumer::connect(&cluster.sql_address(1), "shardline", "shardline").await?;
        consumer.query("BEGIN READ ONLY ISOLATION LEVEL REPEATABLE READ").await?;
        consumer.query("CREATE_REPLICATION_SLOT s LOGICAL pgoutput (SNAPSHOT 'use')").await?;
        consumer.query("COPY (SELECT * FROM whole WHERE id > 5 AND a < 2) TO STDOUT").await
    };
    runtime.block_on(copy).unwrap();
}
