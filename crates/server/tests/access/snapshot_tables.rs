//! A role cannot have what binds it go by old rows, by naming their table in `shardline.snapshot_tables`.

use postgres::Client;

use super::policies::with_tenant;
use crate::sessions::ask;

const OLD_MEMBERS: &str = "BEGIN; SET LOCAL shardline.snapshot_tables = members; SELECT 1";
const IS_MEMBER: &str = "EXISTS (SELECT FROM members WHERE city = 1)";

/// The answer to a statement of a tenant that was a member when its transaction began.
fn after_removal(admin: &mut Client, tenant: &mut Client, begin: &str, sql: &str) -> String {
    assert_eq!(ask(tenant, begin), "1");
    assert_eq!(ask(admin, "DELETE FROM members"), "");
    let answer = ask(tenant, sql);
    ask(tenant, "ROLLBACK");
    assert_eq!(ask(admin, "INSERT INTO members VALUES (1)"), "");
    answer
}

#[test]
fn a_policy_or_anothers_view_that_reads_a_snapshot_table_is_refused() {
    let (_cluster, mut admin, mut tenant) = with_tenant();
    let setup = format!(
        "CREATE FUNCTION plain() RETURNS bool STABLE LANGUAGE sql AS 'SELECT {IS_MEMBER}';
         CREATE FUNCTION dynamic() RETURNS bool LANGUAGE plpgsql AS
            'DECLARE it bool; BEGIN EXECUTE ''SELECT {IS_MEMBER}'' INTO it; RETURN it; END';
         CREATE FUNCTION wallet(int) RETURNS int LANGUAGE plpgsql AS
            'BEGIN RETURN (SELECT balance FROM wallets WHERE id = $1); END';
         CREATE FUNCTION given(it bool DEFAULT plain()) RETURNS bool LANGUAGE sql AS 'SELECT it';
         CREATE VIEW cities AS TABLE members;
         CREATE VIEW open AS SELECT * FROM wallets WHERE {IS_MEMBER};
         CREATE VIEW barred WITH (security_barrier) AS SELECT * FROM wallets WHERE plain();
         CREATE TABLE other (id int); GRANT ALL ON cities, open, barred, other TO tenant"
    );
    assert_eq!(ask(&mut admin, &setup), "");
    assert_eq!(ask(&mut tenant, "CREATE MATERIALIZED VIEW copy AS SELECT id FROM wallets"), "");
    let mut refuses = |admin: &mut Client, begin: &str, sql: &str| {
        assert_eq!(after_removal(admin, &mut tenant, begin, sql), "0A000", "{sql}");
    };
    for sql in ["TABLE open", "TABLE barred", "UPDATE open SET balance = 0"] {
        refuses(&mut admin, OLD_MEMBERS, sql);
    }
    for policy in [IS_MEMBER, "city IN (TABLE cities)", "plain()", "dynamic()", "given()"] {
        assert_eq!(ask(&mut admin, &format!("ALTER POLICY own ON wallets USING ({policy})")), "");
        for sql in [
            "TABLE wallets",
            "UPDATE wallets SET balance = 0",
            "INSERT INTO wallets VALUES (3, 1)",
            "SELECT wallet(1)",
            "SET LOCAL shardline.snapshot_tables = ''; SELECT wallet(1)",
            "CREATE TABLE kept AS TABLE wallets",
            "REFRESH MATERIALIZED VIEW copy",
        ] {
            refuses(&mut admin, OLD_MEMBERS, sql);
        }
        let late = "SELECT (SELECT sum(balance) FROM wallets WHERE named <> '')
            FROM set_config('shardline.snapshot_tables', 'members', true) named";
        refuses(&mut admin, &OLD_MEMBERS.replace("members", "other"), late);
    }
    // Neither of these gives the role a row by what it has named.
    assert_eq!(after_removal(&mut admin, &mut tenant, OLD_MEMBERS, "TABLE cities"), "1");
    ask(&mut admin, "ALTER POLICY own ON wallets USING (city IN (TABLE members))");
    let copy = "BEGIN; SET LOCAL shardline.snapshot_tables = wallets; SELECT id FROM wallets";
    assert_eq!(ask(&mut tenant, copy), "1");
}

#[test]
fn triggers_checks_and_definers_read_the_current_rows_of_snapshot_tables() {
    let (_cluster, mut admin, mut tenant) = with_tenant();
    let setup = format!(
        "CREATE FUNCTION plain() RETURNS bool LANGUAGE sql AS 'SELECT {IS_MEMBER}';
         CREATE FUNCTION lent() RETURNS bool LANGUAGE sql SECURITY DEFINER AS 'SELECT {IS_MEMBER}';
         CREATE FUNCTION guard() RETURNS trigger LANGUAGE plpgsql AS
            'BEGIN ASSERT TG_NARGS = 0 AND {IS_MEMBER}; RETURN NEW; END';
         CREATE TABLE trips (kind int CHECK (kind <> 1 OR plain())); GRANT ALL ON trips TO tenant;
         CREATE TRIGGER a BEFORE INSERT ON trips FOR EACH ROW WHEN (NEW.kind = 2) EXECUTE FUNCTION guard();
         CREATE TRIGGER b AFTER INSERT ON trips FOR EACH ROW WHEN (NEW.kind = 3) EXECUTE FUNCTION guard();
         CREATE CONSTRAINT TRIGGER c AFTER INSERT ON trips INITIALLY DEFERRED
            FOR EACH ROW WHEN (NEW.kind = 4) EXECUTE FUNCTION guard();
         CREATE TRIGGER d BEFORE INSERT ON trips
            FOR EACH ROW WHEN (NEW.kind = 5 AND NOT plain()) EXECUTE FUNCTION guard('refuse');
         ALTER POLICY own ON wallets USING (lent());
         CREATE FUNCTION job() RETURNS int LANGUAGE plpgsql SECURITY DEFINER AS
            'BEGIN SET LOCAL shardline.snapshot_tables = members; RETURN (TABLE members); END'"
    );
    assert_eq!(ask(&mut admin, &setup), "");
    for (sql, answer) in [
        ("SELECT plain(), lent(), plain()", "t|f|t"),
        ("TABLE wallets", ""),
        ("INSERT INTO trips VALUES (1)", "23514"),
        ("INSERT INTO trips VALUES (2)", "P0004"),
        ("INSERT INTO trips VALUES (3)", "P0004"),
        ("INSERT INTO trips VALUES (4); COMMIT", "P0004"),
        ("INSERT INTO trips VALUES (5)", "P0004"),
    ] {
        assert_eq!(after_removal(&mut admin, &mut tenant, OLD_MEMBERS, sql), answer, "{sql}");
    }
    // Its owner has named the table, so the delete does not wait.
    assert_eq!(after_removal(&mut admin, &mut tenant, "BEGIN; SELECT job()", "TABLE members"), "1");
}

#[test]
fn a_job_that_has_read_a_view_can_name_more_tables() {
    let (_cluster, mut admin, mut tenant) = with_tenant();
    let setup = "CREATE VIEW shown AS TABLE members; GRANT SELECT ON shown TO tenant;
        CREATE VIEW open AS TABLE members; GRANT ALL ON open TO tenant";
    assert_eq!(ask(&mut admin, setup), "");
    for sql in [
        "TABLE open; SET LOCAL shardline.snapshot_tables = members",
        "TABLE shown; DO 'BEGIN SET LOCAL shardline.snapshot_tables = members; END'",
    ] {
        assert_eq!(
            ask(&mut tenant, &format!("BEGIN; {sql}; TABLE members; COMMIT")),
            "1\n1",
            "{sql}"
        );
    }
}
