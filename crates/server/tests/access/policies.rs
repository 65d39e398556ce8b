//! What row security must do beyond PostgreSQL's answers, which `policies.slt` and `routes::` compare.

use std::io::Read;

use postgres::Client;

use super::{PASSWORD, log_in};
use crate::harness::{Cluster, ask};

const OWN_CITY: &str = "city = current_setting('app.city')::int";

/// With the superuser, and the tenant of city 1 on another node.
pub(super) fn with_tenant() -> (Cluster, Client, Client) {
    let cluster = Cluster::start_with(3, &["--partitions", "7"]);
    let mut admin = cluster.connect(0);
    let setup = format!(
        "CREATE TABLE wallets (id int PRIMARY KEY, city int, holder text UNIQUE, balance int CHECK (balance >= 0));
         INSERT INTO wallets VALUES (1, 1, '1', 10), (2, 2, 'secret', 777);
         CREATE TABLE members (city int PRIMARY KEY);  INSERT INTO members VALUES (1);
         CREATE USER tenant PASSWORD '{PASSWORD}';  ALTER ROLE tenant SET app.city = 1;
         GRANT ALL ON wallets, members TO tenant;  GRANT CREATE ON SCHEMA public TO tenant;
         ALTER TABLE wallets ENABLE ROW LEVEL SECURITY;  CREATE POLICY own ON wallets USING ({OWN_CITY})"
    );
    admin.batch_execute(&setup).unwrap();
    let tenant = log_in(&cluster, "tenant", PASSWORD).unwrap();
    (cluster, admin, tenant)
}

#[test]
fn no_error_tells_of_a_hidden_row_whatever_the_form_of_the_policy() {
    let (_cluster, mut admin, mut tenant) = with_tenant();
    tenant
        .batch_execute(
            "CREATE FUNCTION tell(text) RETURNS bool LANGUAGE plpgsql AS
                $$ BEGIN ASSERT $1 <> 'secret'; RETURN true; END $$;
             CREATE FUNCTION is_own(int) RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN $1 = 1; END'",
        )
        .unwrap();
    let policies = [
        OWN_CITY,
        "city + 0 = 1 OR city * 2 = 6",
        "is_own(city)",
        "city IN (TABLE members)",
        "EXISTS (SELECT FROM members m WHERE m.city = wallets.city)",
    ];
    let tests = [
        "holder::int = 5",
        "id = 2 AND holder::int = 5",
        "tell(holder) AND id = 2",
        "balance = 777 AND city = 2 / (SELECT count(*) - 1 FROM members) + id",
        "(balance <> 777 OR 1 / (SELECT 0) = 1) AND id = 2",
        // A subquery's error is raised by the first row that reads its result.
        "(balance <> 777 OR city = (SELECT 1 / (city - 1) FROM members)) AND id = 2",
        "(id = 2 AND holder::int = 5 OR holder = 'secret' AND 1 / (balance - 777) = 5)",
        "id IN (SELECT city FROM members WHERE city = holder::int + 9)",
    ];
    for policy in policies {
        admin.batch_execute(&format!("ALTER POLICY own ON wallets USING ({policy})")).unwrap();
        for test in tests {
            for sql in [
                format!("SELECT id FROM wallets WHERE {test}"),
                format!("SELECT id FROM wallets WHERE {test} LIMIT 1 FOR UPDATE SKIP LOCKED"),
                format!(
                    "SELECT id FROM (SELECT) s, LATERAL (SELECT * FROM wallets) w WHERE {test}"
                ),
                format!("UPDATE wallets SET balance = balance + 1 WHERE {test} RETURNING id"),
                format!("DELETE FROM wallets WHERE {test} RETURNING id"),
            ] {
                assert_eq!(ask(&mut tenant, &sql), "", "{sql}, under {policy}");
            }
        }
        // PostgreSQL evaluates this condition first, and so shows the row.
        let upsert = "INSERT INTO wallets VALUES (2, 1) ON CONFLICT (id) DO UPDATE SET balance = 0
            WHERE wallets.holder::int = 5";
        assert_eq!(ask(&mut tenant, upsert), "42501");
    }
    let error = tenant.batch_execute("INSERT INTO wallets VALUES (3, 1, 'secret')").unwrap_err();
    let error = format!("{error:?}");
    assert!(error.contains("E23505") && !error.contains("secret"), "{error}");

    let mut copied = String::new();
    tenant.copy_out("COPY wallets (id) TO STDOUT").unwrap().read_to_string(&mut copied).unwrap();
    assert_eq!(copied, "1\n");
    assert_eq!(ask(&mut tenant, "COPY wallets FROM STDIN"), "0A000");
    assert_eq!(ask(&mut tenant, "SELECT * FROM wallets TABLESAMPLE partition(0)"), "0A000");
}

#[test]
fn whether_a_statement_fails_does_not_depend_on_a_hidden_value() {
    let (_cluster, mut admin, mut tenant) = with_tenant();
    admin
        .batch_execute("ALTER TABLE wallets ADD n int; CREATE INDEX ON wallets (balance, n)")
        .unwrap();
    // The index serves these conditions until the join offers a better key.
    let by_displaced_key = "SELECT id FROM (VALUES (2), (4)) v (k) JOIN wallets ON id = k
        WHERE balance = GUESS AND n = 1 / (SELECT 0)";
    let by_subquery = "SELECT id FROM wallets WHERE balance = GUESS AND city > (VALUES (1), (2))";
    for policy in [OWN_CITY, "EXISTS (SELECT FROM members m WHERE m.city = wallets.city)"] {
        admin.batch_execute(&format!("ALTER POLICY own ON wallets USING ({policy})")).unwrap();
        for sql in [by_displaced_key, by_subquery] {
            let [right, wrong] =
                ["777", "778"].map(|it| ask(&mut tenant, &sql.replace("GUESS", it)));
            assert_eq!(right, wrong, "{sql}, under {policy}");
        }
    }
}

#[test]
fn a_change_of_policy_or_of_role_binds_open_transactions_and_snapshots() {
    let (_cluster, mut admin, mut tenant) = with_tenant();
    let setup = "CREATE ROLE limited;  CREATE ROLE staff;
        CREATE POLICY limits ON wallets AS RESTRICTIVE TO limited USING (false);
        CREATE POLICY all_cities ON wallets TO staff USING (true)";
    admin.batch_execute(setup).unwrap();
    // Each pair opens the other city's row, and closes it again.
    let changes = [
        ("CREATE POLICY wide ON wallets USING (true)", "DROP POLICY wide ON wallets"),
        ("ALTER ROLE tenant BYPASSRLS", "ALTER ROLE tenant NOBYPASSRLS"),
        ("GRANT staff TO tenant", "REVOKE staff FROM tenant"),
        ("GRANT staff TO tenant", "GRANT limited TO tenant"),
        (
            "ALTER TABLE wallets DISABLE ROW LEVEL SECURITY",
            "ALTER TABLE wallets ENABLE ROW LEVEL SECURITY",
        ),
        ("ALTER TABLE wallets OWNER TO tenant", "ALTER TABLE wallets FORCE ROW LEVEL SECURITY"),
    ];
    let query = "SELECT holder FROM wallets WHERE id = 2";
    for (opening, closing) in changes {
        for begin in ["BEGIN", "BEGIN READ ONLY"] {
            admin.batch_execute(opening).unwrap();
            assert_eq!(ask(&mut tenant, query), "secret", "{opening}");
            tenant.batch_execute(&format!("{begin};  TABLE members")).unwrap();
            admin.batch_execute(closing).unwrap();
            let answer = ask(&mut tenant, query);
            assert!(["", "40001"].contains(&&*answer), "{answer} after {begin} and {closing}");
            tenant.batch_execute("ROLLBACK").unwrap();
            assert_eq!(ask(&mut tenant, query), "", "{closing}");
            let reset = "REVOKE staff, limited FROM tenant;  ALTER TABLE wallets NO FORCE ROW LEVEL SECURITY";
            admin.batch_execute(reset).unwrap();
        }
    }
}

#[test]
fn a_block_that_has_become_read_only_fails_once_other_policies_apply_to_it() {
    let (_cluster, mut admin, mut tenant) = with_tenant();
    let setup = "CREATE ROLE staff;  CREATE POLICY all_cities ON wallets TO staff USING (true);
        CREATE TABLE notes (id int);  GRANT ALL ON notes TO tenant";
    admin.batch_execute(setup).unwrap();
    let query = "SELECT holder FROM wallets WHERE id = 2";
    tenant.batch_execute("BEGIN;  INSERT INTO notes VALUES (1)").unwrap();
    tenant.batch_execute("SET TRANSACTION READ ONLY").unwrap();
    assert_eq!(ask(&mut tenant, query), "");
    admin.batch_execute("GRANT staff TO tenant").unwrap();
    assert_eq!(ask(&mut tenant, query), "40001");
}

#[test]
fn a_snapshot_never_shows_a_table_under_two_choices_of_policies() {
    let (_cluster, mut admin, mut tenant) = with_tenant();
    let setup = "CREATE ROLE staff;  CREATE ROLE other;
        CREATE POLICY all_cities ON wallets TO staff USING (true);
        CREATE VIEW lent AS TABLE wallets;  GRANT SELECT ON lent, wallets TO PUBLIC;
        ALTER VIEW lent OWNER TO staff";
    admin.batch_execute(setup).unwrap();
    for (relation, change, is_fine) in [
        ("wallets", "GRANT other TO tenant", true),
        ("wallets", "GRANT staff TO tenant", false),
        ("wallets", "REVOKE staff FROM tenant", false),
        ("wallets", "ALTER ROLE tenant BYPASSRLS", false),
        ("wallets", "ALTER ROLE tenant NOBYPASSRLS", false),
        ("wallets", "ALTER TABLE wallets DISABLE ROW LEVEL SECURITY", false),
        ("wallets", "ALTER TABLE wallets ENABLE ROW LEVEL SECURITY", false),
        ("lent", "ALTER VIEW lent OWNER TO other", false),
    ] {
        let query = format!("SELECT count(*) FROM {relation}");
        let before = ask(&mut tenant, &format!("BEGIN READ ONLY;  {query}"));
        admin.batch_execute(change).unwrap();
        assert_eq!(ask(&mut tenant, &query), if is_fine { &before } else { "40001" }, "{change}");
        tenant.batch_execute("ROLLBACK").unwrap();
    }
}

#[test]
fn a_snapshot_does_not_go_on_with_a_policys_function_that_has_been_replaced() {
    let (_cluster, mut admin, mut tenant) = with_tenant();
    let define = |name, body| {
        format!(
            "CREATE OR REPLACE FUNCTION {name}(int) RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN {body}; END'"
        )
    };
    for replaced in ["is_own", "is_listed"] {
        let [inner, outer] = [define("is_listed", "true"), define("is_own", "is_listed($1)")];
        let setup = format!("{inner}; {outer}; ALTER POLICY own ON wallets USING (is_own(city))");
        admin.batch_execute(&setup).unwrap();
        assert_eq!(ask(&mut tenant, "BEGIN READ ONLY;  SELECT count(*) FROM wallets"), "2");
        admin.batch_execute(&define(replaced, "false")).unwrap();
        assert_eq!(ask(&mut tenant, "SELECT count(*) FROM wallets"), "40001", "{replaced}");
        tenant.batch_execute("ROLLBACK").unwrap();
    }
}

/// A function in SQL is planned before it runs, and so for the role that calls it.
#[test]
fn a_plan_that_reaches_another_role_is_refused() {
    let (_cluster, mut admin, _) = with_tenant();
    let function = "CREATE FUNCTION switches() RETURNS text LANGUAGE sql AS $$
        SELECT set_config('role', 'tenant', true);  SELECT holder FROM wallets WHERE id = 2 $$";
    admin.batch_execute(function).unwrap();
    assert_eq!(ask(&mut admin, "SELECT switches()"), "0A000");
}

#[test]
fn a_policy_on_the_tenants_column_keeps_an_additions_escrow_lock() {
    let (cluster, mut admin, mut tenant) = with_tenant();
    let mut other = log_in(&cluster, "tenant", PASSWORD).unwrap();
    // An upsert takes no escrow lock on a table with a global index.
    admin.batch_execute("ALTER TABLE wallets DROP CONSTRAINT wallets_holder_key").unwrap();
    let additions = [
        "UPDATE wallets SET balance = balance + 1 WHERE id = 1 AND balance - 1 >= 0",
        "INSERT INTO wallets VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET balance = wallets.balance + 1",
    ];
    for sql in additions {
        for client in [&mut tenant, &mut other] {
            client
                .batch_execute(&format!("BEGIN;  SET LOCAL lock_timeout = '5s';  {sql}"))
                .unwrap();
        }
        tenant.batch_execute("COMMIT").unwrap();
        other.batch_execute("COMMIT").unwrap();
    }
    assert_eq!(ask(&mut admin, "SELECT balance FROM wallets WHERE id = 1"), "14");
}
