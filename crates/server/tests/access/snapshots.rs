//! An open snapshot keeps its schema, but no right that has been taken away since.

use super::{PASSWORD, log_in};
use crate::harness::{Cluster, ask};

const SCHEMA: &str = "DROP SCHEMA IF EXISTS s CASCADE;  CREATE SCHEMA s;  SET search_path = s;
    CREATE TABLE cards (number text PRIMARY KEY);  INSERT INTO cards VALUES ('4111');
    CREATE TABLE granted AS TABLE cards;  CREATE VIEW lent AS TABLE cards;  CREATE VIEW above AS TABLE lent;
    CREATE FUNCTION lends() RETURNS text LANGUAGE sql SECURITY DEFINER AS 'TABLE s.cards';
    CREATE FUNCTION plain() RETURNS text LANGUAGE sql AS 'TABLE s.cards';
    CREATE FUNCTION mask(text) RETURNS text LANGUAGE sql AS 'SELECT $1';
    CREATE FUNCTION shown(text) RETURNS text LANGUAGE sql AS 'SELECT s.MASK($1)';
    CREATE VIEW masked AS SELECT shown(number) FROM cards;
    GRANT USAGE ON SCHEMA s TO guest;  GRANT SELECT ON masked, granted, lent, above TO guest";

#[test]
fn no_change_of_schema_leaves_a_snapshot_a_right_that_is_gone() {
    let cluster = Cluster::start(3);
    let mut admin = cluster.connect(0);
    let setup = format!(
        "CREATE USER guest PASSWORD '{PASSWORD}';  CREATE TABLE stops ();  GRANT SELECT ON stops TO guest"
    );
    admin.batch_execute(&setup).unwrap();
    let mut guest = log_in(&cluster, "guest", PASSWORD).unwrap();
    let masked = "RETURNS text LANGUAGE sql SECURITY DEFINER AS $$ SELECT '****' $$";
    let new_mask = "CREATE OR REPLACE FUNCTION mask(text) RETURNS text RETURN '****'";
    let cases = [
        ("CREATE TABLE other ()", "SELECT s.lends() FROM s.granted, s.above", "4111"),
        ("ALTER TABLE cards RENAME TO old;  ALTER TABLE old ADD pin int", "TABLE s.above", "4111"),
        ("REVOKE ALL ON granted FROM guest", "TABLE s.granted", "42501"),
        ("REVOKE ALL ON granted FROM guest;  DROP TABLE granted", "TABLE s.granted", "40001"),
        ("REVOKE ALL ON above FROM guest;  DROP VIEW above", "TABLE s.above", "40001"),
        (new_mask, "TABLE s.masked", "40001"),
        (new_mask, "SELECT s.lends() FROM s.lent", "4111"),
        ("DROP FUNCTION lends", "SELECT s.lends()", "40001"),
        ("ALTER FUNCTION lends SECURITY INVOKER", "SELECT s.lends()", "40001"),
        (&format!("CREATE OR REPLACE FUNCTION lends() {masked}"), "SELECT s.lends()", "40001"),
        (&format!("CREATE OR REPLACE FUNCTION plain() {masked}"), "SELECT s.plain()", "42501"),
        ("ALTER VIEW lent SET (security_invoker)", "TABLE s.lent", "40001"),
        ("ALTER VIEW lent SET (security_invoker)", "TABLE s.above", "40001"),
        ("CREATE OR REPLACE VIEW lent AS SELECT * FROM cards LIMIT 0", "TABLE s.lent", "40001"),
    ];
    let answers = cases.map(|(change, query, _)| {
        admin.batch_execute(SCHEMA).unwrap();
        guest.batch_execute("BEGIN READ ONLY;  TABLE stops").unwrap();
        admin.batch_execute(change).unwrap();
        let answer = ask(&mut guest, query);
        guest.batch_execute("ROLLBACK").unwrap();
        answer
    });
    assert_eq!(answers, cases.map(|(.., expected)| expected));
}

#[test]
fn a_snapshot_shows_its_own_schema_and_an_owner_gains_and_loses_nothing_by_a_change() {
    let cluster = Cluster::start(3);
    let setup = format!(
        "CREATE USER guest PASSWORD '{PASSWORD}';  GRANT CREATE ON SCHEMA public TO guest;
         CREATE FUNCTION calls(text) RETURNS text LANGUAGE plpgsql SECURITY DEFINER
            AS $$ DECLARE who text; BEGIN EXECUTE 'SELECT ' || $1 INTO who; RETURN who; END $$"
    );
    cluster.connect(0).batch_execute(&setup).unwrap();
    let [mut reader, mut changer] = [(); 2].map(|()| log_in(&cluster, "guest", PASSWORD).unwrap());
    let hook = "CREATE OR REPLACE FUNCTION hook() RETURNS text LANGUAGE sql SECURITY DEFINER AS";
    let first = format!("{hook} 'SELECT current_user::text';  CREATE TABLE own AS SELECT 7");
    changer.batch_execute(&first).unwrap();
    reader.batch_execute("BEGIN READ ONLY;  TABLE own").unwrap();
    changer.batch_execute(&format!("{hook} 'SELECT NULL::text';  DROP TABLE own")).unwrap();
    let queries = [
        "SELECT calls('public.hook()')",
        "SELECT prosecdef FROM pg_proc WHERE proname = 'hook'",
        "TABLE own",
    ];
    assert_eq!(queries.map(|it| ask(&mut reader, it)), ["guest", "t", "7"]);
}

#[test]
fn borrowed_rights_reach_nothing_that_has_been_replaced() {
    let cluster = Cluster::start(3);
    let setup = format!(
        "CREATE USER guest PASSWORD '{PASSWORD}';  CREATE TABLE stops ();  GRANT SELECT ON stops TO guest;
         CREATE USER app PASSWORD '{PASSWORD}';  GRANT CREATE ON DATABASE shardline TO app"
    );
    cluster.connect(0).batch_execute(&setup).unwrap();
    let [mut guest, app] = ["guest", "app"].map(|it| log_in(&cluster, it, PASSWORD).unwrap());
    let more = "CREATE FUNCTION run(text) RETURNS text LANGUAGE plpgsql SECURITY DEFINER
            AS $$ DECLARE answer text; BEGIN EXECUTE $1 INTO answer; RETURN answer; END $$;
        CREATE FUNCTION cut(text, int = 4) RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN right($1, $2); END';
        CREATE FUNCTION hook(text) RETURNS text LANGUAGE plpgsql
            AS $$ BEGIN EXECUTE 'SELECT s.c' || 'ut($1)' INTO $1 USING $1; RETURN $1; END $$;
        CREATE VIEW hooked AS SELECT hook(number) FROM cards;  CREATE VIEW top AS TABLE hooked;
        CREATE VIEW own WITH (security_invoker) AS TABLE cards;
        CREATE VIEW namesake AS SELECT number AS cut FROM cards;  GRANT SELECT ON top, namesake TO guest";
    let new_view = "CREATE OR REPLACE VIEW lent AS SELECT * FROM cards LIMIT 0";
    let new_cut = "CREATE OR REPLACE FUNCTION cut(text, int = 1) RETURNS text LANGUAGE plpgsql
        AS 'BEGIN RETURN right($1, $2); END'";
    let swap = "ALTER TABLE cards RENAME TO old;  CREATE VIEW cards AS SELECT '****'";
    let cases = [
        (new_view, "SELECT s.run('TABLE s.lent')", "40001"),
        (new_view, "SELECT s.run('TABLE s.above')", "40001"),
        (new_view, "SELECT s.run('TABLE s.top')", "4111"),
        ("ALTER FUNCTION lends SECURITY INVOKER", "SELECT s.run('SELECT s.lends()')", "40001"),
        ("ALTER FUNCTION mask SET app.digits = 1", "TABLE s.masked", "40001"),
        (new_cut, "TABLE s.top", "40001"),
        (&format!("DROP FUNCTION cut;  {new_cut}"), "TABLE s.top", "40001"),
        (&format!("ALTER FUNCTION cut RENAME TO old;  {new_cut}"), "TABLE s.top", "40001"),
        (new_cut, "TABLE s.namesake", "4111"),
        (new_cut, "SELECT s.cut(number) FROM s.granted", "4111"),
        (
            "CREATE OR REPLACE VIEW own WITH (security_invoker) AS TABLE cards LIMIT 0",
            "SELECT s.run('TABLE s.own')",
            "40001",
        ),
        (swap, "SELECT s.lends()", "40001"),
        (swap, "TABLE s.above", "4111"),
        ("ALTER TABLE cards ADD pin int", "SELECT s.lends()", "4111"),
        (
            "ALTER TABLE cards RENAME number TO hidden;  ALTER TABLE cards ADD number text",
            "SELECT s.run('SELECT number FROM s.cards')",
            "40001",
        ),
        ("ALTER TABLE granted DROP number", "SELECT s.run('TABLE s.granted')", "40001"),
        (
            "ALTER VIEW lent RENAME number TO n",
            "SELECT s.run('SELECT number FROM s.lent')",
            "40001",
        ),
        ("ALTER TABLE cards RENAME TO old", "SELECT s.lends()", "40001"),
        ("ALTER TABLE cards RENAME number TO hidden", "TABLE s.above", "4111"),
    ];
    for mut owner in [app, cluster.connect(0)] {
        let answers = cases.map(|(change, query, _)| {
            owner.batch_execute(&format!("{SCHEMA};  {more}")).unwrap();
            guest.batch_execute("BEGIN READ ONLY;  TABLE stops").unwrap();
            owner.batch_execute(change).unwrap();
            let answer = ask(&mut guest, query);
            guest.batch_execute("ROLLBACK").unwrap();
            answer
        });
        assert_eq!(answers, cases.map(|(.., expected)| expected));
    }
}

#[test]
fn a_snapshot_goes_by_the_rights_that_a_table_had_as_it_was_dropped() {
    let cluster = Cluster::start(3);
    let mut admin = cluster.connect(0);
    let setup = format!(
        "CREATE USER guest PASSWORD '{PASSWORD}';  CREATE TABLE stops ();  GRANT SELECT ON stops TO guest;
         CREATE ROLE staff"
    );
    admin.batch_execute(&setup).unwrap();
    let mut guest = log_in(&cluster, "guest", PASSWORD).unwrap();
    let more = "CREATE TABLE owned AS TABLE cards;  ALTER TABLE owned OWNER TO guest;
        CREATE MATERIALIZED VIEW copied AS TABLE cards;  ALTER MATERIALIZED VIEW copied OWNER TO guest;
        CREATE VIEW shows AS TABLE owned;  ALTER VIEW shows OWNER TO guest;
        CREATE SEQUENCE numbers START 4111;  GRANT SELECT ON numbers TO public;
        CREATE TABLE shared AS TABLE cards;  GRANT SELECT ON shared TO staff;  GRANT staff TO guest";
    let cases = [
        ("DROP TABLE granted", "TABLE s.granted", "4111"),
        ("DROP TABLE shared", "TABLE s.shared", "4111"),
        (
            "DROP TABLE granted;  REVOKE ALL ON ALL TABLES IN SCHEMA s FROM guest",
            "TABLE s.granted",
            "40001",
        ),
        (
            "DROP TABLE owned CASCADE;  REASSIGN OWNED BY guest TO shardline",
            "TABLE s.owned",
            "40001",
        ),
        ("DROP SEQUENCE numbers", "TABLE s.numbers", "4111"),
        ("DROP SCHEMA s CASCADE", "TABLE s.granted", "4111"),
        ("DROP SCHEMA s CASCADE", "TABLE s.cards", "40001"),
        ("REVOKE ALL ON SCHEMA s FROM guest;  DROP SCHEMA s CASCADE", "TABLE s.granted", "42501"),
        (
            "ALTER TABLE owned OWNER TO shardline;  DROP TABLE owned CASCADE",
            "TABLE s.owned",
            "40001",
        ),
        (
            "ALTER TABLE owned OWNER TO shardline;  DROP TABLE owned CASCADE",
            "TABLE s.shows",
            "40001",
        ),
        (
            "ALTER MATERIALIZED VIEW copied OWNER TO shardline;  DROP MATERIALIZED VIEW copied",
            "TABLE s.copied",
            "40001",
        ),
        (
            "ALTER TABLE granted ENABLE ROW LEVEL SECURITY;  DROP TABLE granted",
            "TABLE s.granted",
            "40001",
        ),
        ("DROP TABLE shared;  REVOKE staff FROM guest", "TABLE s.shared", "40001"),
        (
            "DROP TABLE shared;  DROP ROLE staff;  CREATE ROLE staff;  GRANT staff TO guest",
            "TABLE s.shared",
            "40001",
        ),
    ];
    let answers = cases.map(|(change, query, _)| {
        admin.batch_execute(&format!("{SCHEMA};  {more}")).unwrap();
        guest.batch_execute("BEGIN READ ONLY;  TABLE stops").unwrap();
        admin.batch_execute(change).unwrap();
        let answer = ask(&mut guest, query);
        guest.batch_execute("ROLLBACK").unwrap();
        answer
    });
    assert_eq!(answers, cases.map(|(.., expected)| expected));
}

#[test]
fn a_policy_that_calls_nothing_fails_no_report_for_a_replaced_function() {
    let (_cluster, mut admin, mut tenant) = super::policies::with_tenant();
    let define =
        |rate| format!("CREATE OR REPLACE FUNCTION rate() RETURNS int STABLE RETURN {rate}");
    let report = "SELECT sum(balance) * rate() FROM wallets";
    admin.batch_execute(&define(2)).unwrap();
    tenant.batch_execute("BEGIN READ ONLY").unwrap();
    assert_eq!(ask(&mut tenant, report), "20");
    admin.batch_execute(&define(3)).unwrap();
    assert_eq!(ask(&mut tenant, report), "20");
}
