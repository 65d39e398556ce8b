//! An open transaction does not hold up the rows that a policy hides from it.

use postgres::Client;

use super::policies::with_tenant;
use crate::sessions::ask;

const PAY: &str = "UPDATE wallets SET balance = balance - 1 WHERE id = 2";

/// Has the tenant write a row of its own, so that it cannot simply give way.
fn begin(tenant: &mut Client, sql: &str) {
    let sql = format!("BEGIN; INSERT INTO members VALUES (7); {sql}");
    tenant.batch_execute(&sql).unwrap();
}

#[test]
fn a_block_that_holds_up_a_hidden_row_is_aborted() {
    let (_cluster, mut admin, mut tenant) = with_tenant();
    let setup =
        "SET lock_timeout = '15s'; CREATE FUNCTION city() RETURNS int STABLE LANGUAGE plpgsql
        AS $$ BEGIN RETURN current_setting('app.city'); END $$";
    assert_eq!(ask(&mut admin, setup), "");
    let by_function = "ALTER POLICY own ON wallets USING (city = (SELECT city()))";
    for (change, held, wanted) in [
        ("", "SELECT FROM wallets WHERE id = 2 FOR UPDATE", PAY),
        ("", "SELECT balance FROM wallets WHERE id = 2", PAY),
        ("", "UPDATE wallets SET balance = balance - 1 WHERE id = 2", PAY),
        ("", "DELETE FROM wallets WHERE id IN (2, 3)", "SELECT FROM wallets FOR SHARE"),
        ("", "SELECT FROM wallets WHERE holder = 'secret' FOR UPDATE", PAY),
        ("", "UPDATE wallets SET balance = 0", PAY),
        ("", "SELECT sum(balance) FROM wallets", "INSERT INTO wallets VALUES (9, 2)"),
        (by_function, "SELECT FROM wallets WHERE id = 2 FOR UPDATE", PAY),
    ] {
        assert_eq!(ask(&mut admin, change), "");
        begin(&mut tenant, held);
        admin.batch_execute(wanted).unwrap_or_else(|it| panic!("{held}: {it:?}"));
        assert_eq!(ask(&mut tenant, "COMMIT"), "40001", "{held}");
    }
}

#[test]
fn a_block_keeps_the_rows_that_it_has_a_right_to() {
    let (_cluster, mut admin, mut tenant) = with_tenant();
    let setup = "CREATE VIEW everyones AS TABLE wallets; CREATE TABLE trips (wallet int REFERENCES wallets);
        GRANT ALL ON everyones, trips TO tenant;
        CREATE FUNCTION hold(int) RETURNS int SECURITY DEFINER LANGUAGE sql
            AS 'SELECT balance FROM wallets WHERE id = $1 FOR UPDATE';
        SET lock_timeout = '1s'";
    assert_eq!(ask(&mut admin, setup), "");
    for (held, id) in [
        ("SELECT FROM wallets WHERE id = 1 FOR UPDATE", 1),
        ("UPDATE wallets SET balance = 5 WHERE id = 1 AND balance < 0", 1),
        ("SELECT FROM wallets FOR UPDATE", 1),
        ("SELECT FROM everyones WHERE id = 2 FOR UPDATE", 2),
        ("SELECT hold(2)", 2),
        ("INSERT INTO trips VALUES (2)", 2),
        ("SET LOCAL app.city = 2; SELECT FROM wallets WHERE id = 2 FOR UPDATE", 2),
        ("LOCK TABLE wallets", 2),
    ] {
        begin(&mut tenant, &format!("SELECT FROM wallets WHERE id = 1; {held}"));
        let wanted = format!("DELETE FROM wallets WHERE id = {id}");
        assert_eq!(ask(&mut admin, &wanted), "55P03", "{held}");
        assert_eq!(ask(&mut tenant, "SELECT 1"), "1", "{held}");
        ask(&mut tenant, "ROLLBACK");
    }
}

#[test]
fn a_block_keeps_what_only_a_views_condition_has_hidden() {
    let (_cluster, mut admin, mut tenant) = with_tenant();
    let setup =
        "CREATE TABLE fares (id int PRIMARY KEY, price int); INSERT INTO fares VALUES (1, 0);
        CREATE VIEW paid WITH (security_barrier) AS SELECT * FROM fares WHERE price > 0;
        GRANT ALL ON paid TO tenant; SET lock_timeout = '1s'";
    assert_eq!(ask(&mut admin, setup), "");
    begin(&mut tenant, "SELECT FROM paid WHERE id = 1");
    assert_eq!(ask(&mut admin, "DELETE FROM fares WHERE id = 1"), "55P03");
    assert_eq!(ask(&mut tenant, "COMMIT"), "");
}

#[test]
fn a_block_that_holds_up_a_hidden_row_of_a_table_partition_is_aborted() {
    let (_cluster, mut admin, mut tenant) = with_tenant();
    let setup = "CREATE TABLE trips (id int PRIMARY KEY, city int) PARTITION BY RANGE (id);
        CREATE TABLE early PARTITION OF trips FOR VALUES FROM (0) TO (9); INSERT INTO trips VALUES (1, 2);
        ALTER TABLE trips ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON trips USING (city = 1);
        GRANT ALL ON trips TO tenant; SET lock_timeout = '15s'";
    assert_eq!(ask(&mut admin, setup), "");
    begin(&mut tenant, "SELECT FROM trips WHERE id = 1");
    assert_eq!(ask(&mut admin, "DELETE FROM trips WHERE id = 1"), "");
    assert_eq!(ask(&mut tenant, "COMMIT"), "40001");
}
