//! A change of a partitioned table has a place in the serial order, as that of a plain one does.

use crate::catalog_changes::{A_WHILE, ask, goes_through, open, shop};
use crate::clients::submit;
use crate::node::{TestNode, reply};

fn shop_with_fares() -> TestNode {
    let node = shop();
    let setup = "
        CREATE SCHEMA elsewhere;
        CREATE TABLE fares (month int, n int) PARTITION BY LIST (month);
        CREATE TABLE first PARTITION OF fares FOR VALUES IN (1);
        CREATE TABLE second PARTITION OF fares FOR VALUES IN (2)";
    ask(&node, setup);
    node
}

#[test]
fn writes_that_wait_for_a_swap_go_into_the_new_table() {
    let node = shop_with_fares();
    let swap = "SELECT FROM fares FOR UPDATE; CREATE TABLE fresh (month int, n int);
        ALTER TABLE fares RENAME TO old; ALTER TABLE fresh RENAME TO fares";
    let swap = open(&node, swap);
    let mut insert = submit(&node, "INSERT INTO fares VALUES (1, 1)");
    assert!(node.wait_at_most(A_WHILE, &mut insert).is_none());
    node.wait(swap.commit()).unwrap();
    assert_eq!(reply(node.wait(insert)).error, None);
    assert_eq!(ask(&node, "SELECT count(*) FROM fares"), "1");
}

#[test]
fn a_change_of_the_parent_alone_waits_for_the_writers_of_its_partitions() {
    for change in ["SET SCHEMA elsewhere", "RENAME TO old", "ALTER n SET DEFAULT 2"] {
        let node = shop_with_fares();
        let _writer = open(&node, "INSERT INTO fares VALUES (1, 1)");
        assert!(!goes_through(&node, &format!("ALTER TABLE ONLY fares {change}")), "{change}");
    }
}

#[test]
fn a_new_partition_waits_for_those_who_found_none_for_its_rows() {
    for statement in [
        "SELECT count(*) FROM fares WHERE month = 3",
        "UPDATE fares SET n = 1 WHERE month > 2",
        "DELETE FROM fares WHERE month IN (3, 4)",
        "SELECT FROM b WHERE NOT EXISTS (SELECT FROM fares WHERE month = 3)",
        "DO $$BEGIN INSERT INTO fares VALUES (3, 0); EXCEPTION WHEN check_violation THEN END$$",
    ] {
        let node = shop_with_fares();
        let _reader = open(&node, statement);
        assert!(goes_through(&node, "INSERT INTO fares VALUES (1, 1)"), "{statement}");
        let third = "CREATE TABLE third PARTITION OF fares FOR VALUES IN (3)";
        assert!(!goes_through(&node, third), "{statement}");
    }
}
