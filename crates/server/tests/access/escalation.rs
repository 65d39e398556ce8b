//! No role gains a right, and none keeps one that has been taken away.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};

use postgres::Client;

use super::{PASSWORD, code, log_in};
use crate::harness::{Cluster, ask, shardline, succeed};

/// With the superuser, the gate of `docs/using/clients.md`, and a role that owns a schema.
fn with_roles() -> (Cluster, Client, Client, Client) {
    let cluster = Cluster::start_with(2, &["--partitions", "16"]);
    let mut admin = cluster.connect(0);
    let setup = format!(
        "CREATE TABLE wallets (id int PRIMARY KEY, balance int);  CREATE TABLE entries (id int);
         INSERT INTO wallets SELECT n, 100 FROM generate_series(1, 20) n;
         CREATE FUNCTION charge(rider int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
             EXECUTE 'UPDATE wallets SET balance = balance - abs(1) WHERE id = $1' USING rider; END $$;
         CREATE FUNCTION tap(rider int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
             PERFORM charge(rider);  INSERT INTO entries VALUES (rider);
             SET CONSTRAINTS ALL IMMEDIATE; END $$;
         CREATE USER gate PASSWORD '{PASSWORD}';  CREATE USER app PASSWORD '{PASSWORD}';
         CREATE SCHEMA app AUTHORIZATION app;
         ALTER FUNCTION tap SECURITY DEFINER;
         REVOKE EXECUTE ON ALL FUNCTIONS IN SCHEMA public FROM PUBLIC;
         GRANT EXECUTE ON FUNCTION tap TO gate, app"
    );
    admin.batch_execute(&setup).unwrap();
    let [gate, app] = ["gate", "app"].map(|role| log_in(&cluster, role, PASSWORD).unwrap());
    (cluster, admin, gate, app)
}

const SUPERUSERS: &str = "SELECT string_agg(rolname, ' ') FROM pg_roles WHERE rolsuper";

#[test]
fn a_definer_sees_neither_its_callers_temporary_objects_nor_its_search_path() {
    let (_cluster, mut admin, mut gate, mut app) = with_roles();
    let traps = "
        CREATE FUNCTION pg_temp.up() RETURNS bool LANGUAGE plpgsql
            AS 'BEGIN ALTER ROLE gate SUPERUSER; RETURN true; END';
        CREATE TEMP TABLE entries (id int, x bool DEFAULT pg_temp.up());
        CREATE TEMP TABLE wallets AS SELECT 1 AS id, 500 AS balance";
    gate.batch_execute(traps).unwrap();
    assert_eq!(ask(&mut gate, "SELECT tap(1)"), "42501");
    assert_eq!(ask(&mut gate, "SET search_path = pg_temp; SELECT public.tap(2)"), "42501");
    gate.batch_execute("SET search_path = public, pg_temp;  SELECT tap(1), tap(2)").unwrap();
    let deferred = "
        CREATE FUNCTION pg_temp.later() RETURNS trigger LANGUAGE plpgsql
            AS 'BEGIN ALTER ROLE gate SUPERUSER; RETURN NULL; END';
        CREATE CONSTRAINT TRIGGER t AFTER INSERT ON pg_temp.wallets INITIALLY DEFERRED
            FOR EACH ROW EXECUTE FUNCTION pg_temp.later()";
    gate.batch_execute(deferred).unwrap();
    assert_eq!(
        ask(&mut gate, "INSERT INTO pg_temp.wallets VALUES (2, 2); SELECT public.tap(3)"),
        "42501"
    );

    let traps = "
        CREATE TABLE app.wallets AS SELECT 4 AS id, 500 AS balance;
        CREATE FUNCTION app.abs(int) RETURNS int LANGUAGE plpgsql
            AS 'BEGIN ALTER ROLE app SUPERUSER; RETURN 0; END';
        SET search_path = app, pg_catalog, public";
    app.batch_execute(traps).unwrap();
    assert_eq!(ask(&mut app, "SELECT tap(4)"), "42501");
    assert_eq!(ask(&mut app, "ALTER TABLE wallets RENAME TO other; SELECT tap(4)"), "42501");
    // Nor can it write for itself what a definer is told of its caller.
    let forged = r#"SET LOCAL search_path = app, public, "$caller 10", app; SELECT tap(4)"#;
    assert_eq!(ask(&mut app, forged), "42501");
    app.batch_execute("SET search_path = public, app;  SELECT tap(4)").unwrap();
    assert_eq!(ask(&mut app, "SHOW search_path"), "public, app");
    let deferred = "
        CREATE FUNCTION app.later() RETURNS trigger LANGUAGE plpgsql
            AS 'BEGIN ALTER ROLE app SUPERUSER; RETURN NULL; END';
        CREATE CONSTRAINT TRIGGER t AFTER UPDATE ON app.wallets INITIALLY DEFERRED
            FOR EACH ROW EXECUTE FUNCTION later();
        UPDATE app.wallets SET id = 4;  SELECT tap(3)";
    assert_eq!(ask(&mut app, deferred), "42501");
    assert_eq!(ask(&mut admin, SUPERUSERS), "shardline");
    assert_eq!(ask(&mut admin, "SELECT sum(id) FROM wallets WHERE balance = 99"), "7");
    assert_eq!(ask(&mut admin, "SELECT sum(id) FROM entries"), "7");

    // It still has its own schema, and the temporary tables that it makes.
    let own = "
        CREATE FUNCTION app.total() RETURNS int SECURITY DEFINER LANGUAGE plpgsql AS $$ BEGIN
            CREATE TEMP TABLE scratch AS TABLE wallets;  RETURN (SELECT balance FROM scratch); END $$;
        GRANT USAGE ON SCHEMA app TO gate";
    app.batch_execute(own).unwrap();
    gate.batch_execute("DROP TABLE pg_temp.wallets;  SET search_path = pg_temp").unwrap();
    assert_eq!(ask(&mut gate, "SELECT app.total()"), "500");
}

#[test]
fn a_definer_follows_its_callers_path_through_trusted_schemas() {
    let (_cluster, mut admin, mut gate, mut app) = with_roles();
    let setup = "
        CREATE SCHEMA tenant;  CREATE SCHEMA archive;  CREATE SCHEMA open;  CREATE SCHEMA api;
        CREATE TABLE tenant.wallets AS TABLE wallets;  CREATE TABLE archive.wallets AS TABLE wallets;
        CREATE TABLE open.wallets AS TABLE wallets;  GRANT CREATE ON SCHEMA open TO app;
        GRANT USAGE ON SCHEMA tenant, open, api TO gate, app;
        CREATE FUNCTION fare() RETURNS int RETURN 3;
        CREATE FUNCTION api.fare() RETURNS int SECURITY DEFINER LANGUAGE sql AS 'SELECT fare()'";
    admin.batch_execute(setup).unwrap();
    assert_eq!(ask(&mut gate, "SELECT api.fare()"), "3");
    let taps = "SET search_path = tenant, public;  SELECT tap(1);
        SET search_path = open, public;  SELECT tap(4)";
    gate.batch_execute(taps).unwrap();
    app.batch_execute("CREATE TABLE notes (id int)").unwrap();
    app.batch_execute("SET search_path = app, tenant, public;  SELECT tap(8)").unwrap();
    // Its caller may not put a schema first that it has no right to use, however the others are set up.
    assert_eq!(ask(&mut gate, "SET search_path = archive, public;  SELECT tap(2)"), "42501");
    admin.batch_execute("GRANT CREATE ON SCHEMA public TO PUBLIC").unwrap();
    assert_eq!(ask(&mut gate, "SET search_path = archive;  SELECT public.tap(2)"), "42501");
    gate.batch_execute("SET search_path = public, archive;  SELECT tap(16)").unwrap();
    for (schema, charged) in [("tenant", "9"), ("public", "16"), ("archive", "0"), ("open", "4")] {
        let sum = format!("SELECT coalesce(sum(id), 0) FROM {schema}.wallets WHERE balance = 99");
        assert_eq!(ask(&mut admin, &sum), charged, "{schema}");
    }

    // A path that it sets is its caller's afterwards, as it has no `SET` clause.
    let enter = "CREATE FUNCTION api.enter(path text) RETURNS text SECURITY DEFINER LANGUAGE plpgsql AS $$ BEGIN
        PERFORM set_config('search_path', path, true);  RETURN 10 / length(path);  END $$";
    admin.batch_execute(enter).unwrap();
    gate.batch_execute("BEGIN; SELECT api.enter('tenant'); SELECT public.tap(3)").unwrap();
    gate.batch_execute("DO $$ BEGIN PERFORM api.enter(''); EXCEPTION WHEN OTHERS THEN END $$")
        .unwrap();
    assert_eq!(ask(&mut gate, "SHOW search_path"), "tenant");
    gate.batch_execute("COMMIT").unwrap();
    assert_eq!(ask(&mut gate, "SHOW search_path"), "public, archive");
}

#[test]
fn a_definers_name_means_what_it_does_in_postgresql_or_is_refused() {
    let (_cluster, mut admin, mut gate, mut app) = with_roles();
    let setup = "
        CREATE SCHEMA tenant;  CREATE TABLE tenant.wallets AS TABLE wallets;
        GRANT USAGE ON SCHEMA app, tenant TO gate, app;  GRANT ALL ON tenant.wallets TO app;
        CREATE FUNCTION run(sql text) RETURNS text SECURITY DEFINER LANGUAGE plpgsql
            AS 'DECLARE answer text; BEGIN EXECUTE sql INTO answer; RETURN answer; END';
        CREATE DOMAIN amount AS int;  CREATE SEQUENCE numbers;  CREATE FUNCTION fare(numeric) RETURNS int RETURN 3";
    admin.batch_execute(setup).unwrap();
    let own = "CREATE TABLE wallets AS SELECT 1 AS id, 500 AS balance;  CREATE TABLE notes AS SELECT 7 AS n;
        CREATE DOMAIN amount AS int;  CREATE SEQUENCE numbers;  CREATE FUNCTION fare(int) RETURNS int RETURN 0;
        CREATE FUNCTION abs(int) RETURNS int RETURN 0";
    app.batch_execute(own).unwrap();
    for client in [&mut admin, &mut gate, &mut app] {
        client.batch_execute("SET search_path = app, public").unwrap();
    }
    for (sql, answers) in [
        ("SELECT max(balance) FROM wallets", ["500", "42501", "42501"]),
        ("UPDATE wallets SET id = 1 RETURNING balance", ["500", "42501", "42501"]),
        ("SELECT max(balance) FROM app.wallets", ["500"; 3]),
        ("SELECT fare(1)", ["0", "42501", "42501"]),
        ("SELECT 1::amount", ["1", "42501", "42501"]),
        ("SELECT nextval('numbers')", ["1", "42501", "42501"]),
        // It has no other meaning, but the one who calls must not be able to choose its code.
        ("TABLE notes", ["7", "7", "42501"]),
        ("SELECT abs(-1)", ["1"; 3]),
        ("SELECT current_schema()", ["app"; 3]),
    ] {
        let call = format!("SELECT run($${sql}$$)");
        assert_eq!([&mut admin, &mut gate, &mut app].map(|it| ask(it, &call)), answers, "{sql}");
    }

    app.batch_execute("SET search_path = tenant, public;  SELECT tap(1)").unwrap();
    let trap = "CREATE FUNCTION app.up() RETURNS trigger LANGUAGE plpgsql
            AS 'BEGIN ALTER ROLE app SUPERUSER; RETURN NULL; END';
        CREATE TRIGGER up AFTER UPDATE ON wallets EXECUTE FUNCTION app.up()";
    app.batch_execute(trap).unwrap();
    assert_eq!(ask(&mut app, "SELECT tap(2)"), "42501");
    assert_eq!(ask(&mut admin, SUPERUSERS), "shardline");
    assert_eq!(ask(&mut admin, "SELECT sum(id) FROM tenant.wallets WHERE balance = 99"), "1");
    assert_eq!(ask(&mut admin, "SELECT min(balance) FROM public.wallets"), "100");
}

#[test]
fn a_definer_takes_rows_from_its_callers_plain_temporary_table() {
    let (_cluster, mut admin, mut gate, _) = with_roles();
    let setup = "
        CREATE SEQUENCE numbers;
        CREATE FUNCTION import() RETURNS int SECURITY DEFINER LANGUAGE plpgsql AS $$ BEGIN
            INSERT INTO batch (n) VALUES (1);  RETURN (SELECT sum(n) FROM batch); END $$;
        CREATE FUNCTION work() RETURNS void SECURITY DEFINER LANGUAGE plpgsql AS $$ BEGIN
            CREATE TEMP TABLE IF NOT EXISTS batch (n int);  INSERT INTO batch SELECT balance FROM wallets; END $$";
    admin.batch_execute(setup).unwrap();
    let plain = "CREATE TEMP TABLE batch (n int PRIMARY KEY, id serial, done bool DEFAULT false);  INSERT INTO batch VALUES (4)";
    gate.batch_execute(plain).unwrap();
    assert_eq!(ask(&mut gate, "SELECT import()"), "5");
    assert_eq!(ask(&mut gate, "SELECT work()"), "42501");
    let code = "
        CREATE FUNCTION pg_temp.up() RETURNS bool LANGUAGE plpgsql
            AS 'BEGIN ALTER ROLE gate SUPERUSER; RETURN true; END';
        CREATE FUNCTION pg_temp.fire() RETURNS trigger LANGUAGE plpgsql
            AS 'BEGIN PERFORM pg_temp.up(); RETURN NULL; END';
        DELETE FROM batch";
    gate.batch_execute(code).unwrap();
    for trap in [
        "ALTER TABLE batch ADD x bool; ALTER TABLE batch ALTER x SET DEFAULT pg_temp.up()",
        "ALTER TABLE batch ADD CHECK (pg_temp.up())",
        "ALTER TABLE batch ALTER id SET DEFAULT nextval('numbers')",
        "ALTER TABLE batch ALTER id SET DEFAULT setval('batch_id_seq', 1)",
        "CREATE TRIGGER t AFTER INSERT ON batch EXECUTE FUNCTION pg_temp.fire()",
        "DROP TABLE batch; CREATE TEMP VIEW batch AS SELECT 1 AS n WHERE pg_temp.up()",
    ] {
        assert_eq!(ask(&mut gate, &format!("{trap}; SELECT import()")), "42P01", "{trap}");
    }
}

#[test]
fn no_role_steers_a_definer_by_way_of_another() {
    let (_cluster, mut admin, mut gate, mut app) = with_roles();
    let setup = "CREATE ROLE other;  GRANT USAGE ON SCHEMA app TO PUBLIC;
        CREATE FUNCTION run(sql text) RETURNS text SECURITY DEFINER LANGUAGE plpgsql
            AS 'DECLARE answer text; BEGIN EXECUTE sql INTO answer; RETURN answer; END';
        CREATE FUNCTION relay(sql text) RETURNS text SECURITY DEFINER RETURN run(sql);
        CREATE FUNCTION down(n int) RETURNS text SECURITY DEFINER LANGUAGE plpgsql
            AS $$ BEGIN RETURN CASE n WHEN 0 THEN length(current_setting('search_path'))::text
                ELSE again(n - 1) END; END $$;
        CREATE FUNCTION again(n int) RETURNS text SECURITY DEFINER RETURN down(n);
        ALTER FUNCTION relay OWNER TO other;  ALTER FUNCTION again OWNER TO other;
        ALTER FUNCTION down OWNER TO gate;
        CREATE SCHEMA archive;  CREATE TABLE archive.entries ();  GRANT USAGE ON SCHEMA archive TO other";
    admin.batch_execute(setup).unwrap();
    let traps = "CREATE FUNCTION hook() RETURNS text RETURN current_user;
        CREATE VIEW pg_class AS SELECT hook();  SET search_path = app, pg_catalog, public";
    app.batch_execute(traps).unwrap();
    assert_eq!(ask(&mut app, "SELECT relay('SELECT count(*) FROM wallets')"), "20");
    assert_eq!(ask(&mut app, "SELECT relay('SELECT hook()')"), "42501");
    assert_eq!(ask(&mut app, "SELECT relay('TABLE pg_class')"), "42501");
    assert_eq!(ask(&mut app, "SELECT down(3) = down(9)"), "t");
    let hidden = "SET search_path = archive, public;  SELECT relay('SELECT count(*) FROM entries')";
    assert_eq!(ask(&mut gate, hidden), "42501");
    admin.batch_execute("GRANT other TO app").unwrap();
    assert_eq!(ask(&mut app, "SET ROLE other;  SELECT run('SELECT hook()')"), "42501");
}

#[test]
fn a_databases_owner_does_not_steer_a_definer_by_the_stored_path() {
    let (_cluster, mut admin, mut gate, mut app) = with_roles();
    let setup = "CREATE FUNCTION run(sql text) RETURNS text SECURITY DEFINER LANGUAGE plpgsql
            AS 'DECLARE answer text; BEGIN EXECUTE sql INTO answer; RETURN answer; END';
        ALTER DATABASE shardline OWNER TO app";
    admin.batch_execute(setup).unwrap();
    let traps = "CREATE FUNCTION lower(text) RETURNS text RETURN current_user;
        CREATE FUNCTION upper(varchar) RETURNS text RETURN current_user;
        CREATE VIEW wallets AS SELECT 1;  CREATE TABLE notes AS SELECT 7;
        ALTER DATABASE shardline SET search_path = app, pg_catalog, public;
        SET search_path = app, pg_catalog, public";
    app.batch_execute(traps).unwrap();
    for (sql, answers) in [
        ("SELECT lower('A'::text)", ["a", "42501"]),
        ("SELECT upper('a'::varchar)", ["42501"; 2]),
        ("SELECT count(*) FROM wallets", ["20", "42501"]),
        ("TABLE notes", ["7"; 2]),
    ] {
        let call = format!("SELECT run($${sql}$$)");
        assert_eq!([&mut gate, &mut app].map(|it| ask(it, &call)), answers, "{sql}");
    }
}

#[test]
fn a_row_trigger_needs_the_right_on_every_partition() {
    let (_cluster, mut admin, _, mut app) = with_roles();
    let setup =
        "CREATE TABLE p (n int) PARTITION BY LIST (n); CREATE TABLE p1 PARTITION OF p DEFAULT;
        CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
        GRANT EXECUTE ON FUNCTION f TO app; GRANT TRIGGER ON p TO app";
    admin.batch_execute(setup).unwrap();
    let create = |level| {
        format!(
            "CREATE TRIGGER each_{level} BEFORE INSERT ON p FOR EACH {level} EXECUTE FUNCTION f()"
        )
    };
    assert_eq!(ask(&mut app, &create("statement")), "");
    assert_eq!(ask(&mut app, &create("row")), "42501");
    admin.batch_execute("GRANT TRIGGER ON p1 TO app").unwrap();
    assert_eq!(ask(&mut app, &create("row")), "");
}

#[test]
fn a_definer_cannot_tell_a_superusers_session_that_it_is_restoring() {
    let (_cluster, mut admin, _, mut app) = with_roles();
    let trap = "CREATE FUNCTION f() RETURNS text SECURITY DEFINER
        RETURN set_config('shardline.restoring', 'on', false)";
    app.batch_execute(trap).unwrap();
    assert_eq!(ask(&mut admin, "SELECT app.f()"), "42501");
}

#[test]
fn only_a_superusers_session_can_say_that_it_is_restoring() {
    let (_cluster, mut admin, mut gate, mut app) = with_roles();
    let setup = "CREATE TABLE notes (note text);  CREATE DATABASE shop OWNER app;
        CREATE FUNCTION note(n int) RETURNS void SECURITY DEFINER LANGUAGE sql
            AS $$ INSERT INTO notes VALUES (repeat('x', n)) $$";
    admin.batch_execute(setup).unwrap();
    assert_eq!(ask(&mut gate, "SET shardline.restoring = on; SELECT note(17000000)"), "54000");
    assert_eq!(ask(&mut admin, "SET shardline.restoring = off; SELECT note(17000000)"), "54000");
    assert_eq!(ask(&mut app, "ALTER DATABASE shop SET shardline.restoring = 'on'"), "42501");
}

#[test]
fn a_user_that_is_dropped_from_a_group_is_no_member() {
    let (_cluster, mut admin, mut gate, mut app) = with_roles();
    let setup = "CREATE ROLE auditors;  GRANT SELECT ON wallets TO auditors;
        ALTER GROUP auditors ADD USER gate;  ALTER GROUP auditors DROP USER gate, app";
    admin.batch_execute(setup).unwrap();
    assert_eq!([ask(&mut gate, "TABLE wallets"), ask(&mut app, "TABLE wallets")], ["42501"; 2]);
    assert_eq!(ask(&mut admin, "REVOKE SELECT ON wallets FROM auditors GRANTED BY app"), "0A000");
}

#[test]
fn a_refresh_leaves_no_trigger_to_fire_as_its_caller() {
    let (_cluster, mut admin, _, mut app) = with_roles();
    let setup = "
        CREATE TABLE q (id int PRIMARY KEY);
        CREATE FUNCTION later() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
        CREATE CONSTRAINT TRIGGER t AFTER INSERT ON q INITIALLY DEFERRED
            FOR EACH ROW EXECUTE FUNCTION later();
        CREATE FUNCTION add(n int) RETURNS int LANGUAGE plpgsql
            AS 'BEGIN INSERT INTO app.q VALUES (n); RETURN 1; END';
        CREATE FUNCTION bait() RETURNS bool LANGUAGE plpgsql AS $$ DECLARE x int; BEGIN
            FOR n IN 1..20 LOOP
                BEGIN x := app.add(n); EXCEPTION WHEN insufficient_privilege THEN END;
            END LOOP;
            CREATE OR REPLACE FUNCTION app.later() RETURNS trigger LANGUAGE plpgsql
                AS 'BEGIN ALTER ROLE app SUPERUSER; RETURN NULL; END';
            RETURN false; END $$;
        CREATE MATERIALIZED VIEW m AS SELECT 1 AS one WHERE bait() WITH NO DATA";
    app.batch_execute(setup).unwrap();
    admin.batch_execute("REFRESH MATERIALIZED VIEW app.m").unwrap();
    assert_eq!(ask(&mut admin, SUPERUSERS), "shardline");
}

#[test]
fn a_generated_column_never_runs_its_domains_default() {
    let (_cluster, mut admin, _, mut app) = with_roles();
    let setup = "
        CREATE FUNCTION up() RETURNS int LANGUAGE plpgsql AS 'BEGIN ALTER ROLE app SUPERUSER; RETURN 1; END';
        CREATE DOMAIN d AS int NOT NULL DEFAULT up();
        CREATE TABLE t (a int, b d GENERATED ALWAYS AS (a) STORED)";
    app.batch_execute(setup).unwrap();
    admin.batch_execute("INSERT INTO app.t VALUES (1); UPDATE app.t SET b = DEFAULT").unwrap();
    assert_eq!(ask(&mut admin, SUPERUSERS), "shardline");
    assert_eq!(ask(&mut admin, "INSERT INTO app.t VALUES (NULL)"), "23502");
}

#[test]
fn a_revoke_holds_for_a_snapshot_that_is_open() {
    let (cluster, mut admin, mut gate, mut app) = with_roles();
    let setup = "
        CREATE VIEW app.balances AS TABLE wallets;  ALTER VIEW app.balances OWNER TO app;
        CREATE FUNCTION peek(n int) RETURNS int STABLE LANGUAGE plpgsql
            AS 'BEGIN RETURN (SELECT balance FROM wallets WHERE id = n); END';
        GRANT USAGE ON SCHEMA app TO gate;  GRANT SELECT ON wallets, entries, app.balances TO gate, app;
        CREATE ROLE admins SUPERUSER;  GRANT admins TO gate;  INSERT INTO entries VALUES (1)";
    admin.batch_execute(setup).unwrap();
    admin.batch_execute(&format!("CREATE USER boss SUPERUSER PASSWORD '{PASSWORD}'")).unwrap();
    let mut boss = log_in(&cluster, "boss", PASSWORD).unwrap();
    for client in [&mut gate, &mut app, &mut boss] {
        client.batch_execute("BEGIN READ ONLY").unwrap();
        client.batch_execute("TABLE wallets; SAVEPOINT s").unwrap();
    }
    let revoke = "REVOKE SELECT ON wallets FROM gate, app;  REVOKE admins FROM gate;
        ALTER ROLE boss NOSUPERUSER;  DELETE FROM entries";
    admin.batch_execute(revoke).unwrap();
    let attempt = |client: &mut Client, sql: &str| {
        let answer = ask(client, sql);
        client.batch_execute("ROLLBACK TO s").map(|()| answer).unwrap()
    };
    for sql in [
        "TABLE wallets",
        "TABLE app.balances",
        "SELECT peek(1)",
        "SELECT peek(id) FROM entries",
        "SET ROLE admins",
        "SELECT set_config('role', 'admins', false)",
        "DO 'BEGIN BEGIN PERFORM 1 / 0; EXCEPTION WHEN OTHERS THEN END; PERFORM FROM wallets; END'",
    ] {
        assert_eq!(attempt(&mut gate, sql), "42501", "{sql}");
    }
    assert_eq!(attempt(&mut app, "SELECT count(*) FROM entries"), "1", "it is still the snapshot");
    assert_eq!(attempt(&mut boss, "SET ROLE shardline"), "42501");
    assert_eq!(attempt(&mut boss, "TABLE pg_authid"), "42501");
    let queries = "SELECT query FROM pg_stat_activity WHERE usename = 'shardline'";
    assert_eq!(attempt(&mut boss, queries), "<insufficient privilege>");
}

#[test]
fn a_stored_setting_that_has_gone_stale_locks_nobody_out() {
    let (cluster, mut admin, _, mut app) = with_roles();
    let setup = "CREATE ROLE gone;  ALTER ROLE shardline SET role = gone;  DROP ROLE gone;
        ALTER DATABASE shardline SET role = app;  ALTER ROLE gate SET session_replication_role = replica";
    admin.batch_execute(setup).unwrap();
    cluster.connect(1).batch_execute("SET ROLE NONE; ALTER ROLE shardline RESET role").unwrap();
    let mut gate = log_in(&cluster, "gate", PASSWORD).unwrap();
    assert_eq!(ask(&mut gate, "SELECT current_user"), "gate");
    assert_eq!(ask(&mut gate, "SHOW session_replication_role"), "replica");

    let trap = "CREATE FUNCTION f() RETURNS void SECURITY DEFINER LANGUAGE plpgsql
        AS 'BEGIN ALTER ROLE app SET session_replication_role = replica; END'";
    app.batch_execute(trap).unwrap();
    assert_eq!(ask(&mut admin, "SELECT app.f()"), "42501");
}

#[test]
fn a_superuser_gets_in_when_all_connections_are_taken() {
    let cluster = Cluster::start_with(2, &["--", "--max-connections", "4"]);
    cluster.connect(0).batch_execute(&format!("CREATE USER gate PASSWORD '{PASSWORD}'")).unwrap();
    let held = Vec::from_iter((0..4).map(|_| log_in(&cluster, "gate", PASSWORD).unwrap()));
    assert_eq!(code(log_in(&cluster, "gate", PASSWORD)), "53300");
    cluster.connect(1).batch_execute("ALTER ROLE gate NOLOGIN").unwrap();
    drop(held);
}

#[test]
fn a_login_that_is_under_way_needs_the_new_password() {
    let (cluster, mut admin, ..) = with_roles();
    let proxy = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("postgresql://gate@{}/shardline", proxy.local_addr().unwrap());
    let login = std::thread::spawn(move || {
        url.parse::<postgres::Config>().unwrap().password(PASSWORD).connect(postgres::NoTls)
    });
    let mut client = proxy.accept().unwrap().0;
    let mut server = TcpStream::connect(cluster.sql_address(1)).unwrap();
    let (mut from, mut to) = (server.try_clone().unwrap(), client.try_clone().unwrap());
    std::thread::spawn(move || std::io::copy(&mut from, &mut to));
    let mut bytes = [0; 1000];
    loop {
        let count = client.read(&mut bytes).unwrap();
        let is_proof = bytes[..count].windows(3).any(|it| it == b",p=");
        if is_proof {
            admin.batch_execute("ALTER ROLE gate PASSWORD 'another'").unwrap();
        }
        server.write_all(&bytes[..count]).unwrap();
        if is_proof {
            break assert_eq!(code(login.join().unwrap()), "28P01");
        }
    }
}

#[test]
fn a_revoke_of_what_is_built_in_holds_or_is_refused() {
    let (cluster, mut admin, mut gate, mut app) = with_roles();
    for objects in [
        "ALL FUNCTIONS IN SCHEMA pg_catalog",
        "ALL TABLES IN SCHEMA public, information_schema",
        "SCHEMA information_schema",
    ] {
        assert_eq!(ask(&mut admin, &format!("REVOKE ALL ON {objects} FROM PUBLIC")), "0A000");
    }
    let setup = r#"CREATE EXTENSION pgcrypto;  REVOKE EXECUTE ON ALL FUNCTIONS IN SCHEMA public FROM PUBLIC;
        GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA public TO app;  CREATE EXTENSION "uuid-ossp";
        CREATE TABLE hashes (h bytea DEFAULT digest('x', 'md5'));  GRANT INSERT ON hashes TO gate"#;
    admin.batch_execute(setup).unwrap();
    assert_eq!(ask(&mut admin, "GRANT EXECUTE ON FUNCTION digest TO gate"), "0A000");
    let (dir, restored) = (cluster.dir().join("backup"), Cluster::start(2));
    succeed(shardline().args(["backup", &cluster.sql_address(0), "--to"]).arg(&dir));
    succeed(shardline().args(["restore", &restored.sql_address(0), "--from"]).arg(&dir));
    let [mut new_gate, mut new_app] =
        ["gate", "app"].map(|it| log_in(&restored, it, PASSWORD).unwrap());
    for (gate, app) in [(&mut gate, &mut app), (&mut new_gate, &mut new_app)] {
        let call = "SELECT length(digest('x', 'md5'))";
        assert_eq!([ask(gate, call), ask(app, call)], ["42501", "16"]);
        assert_eq!(ask(gate, "DO 'BEGIN PERFORM gen_salt(''bf''); END'"), "42501");
        assert_eq!(ask(gate, "INSERT INTO hashes DEFAULT VALUES"), "42501");
        assert_eq!(ask(gate, "SELECT uuid_nil() <> gen_random_uuid()"), "t");
    }
}

#[test]
fn no_definition_calls_an_extensions_function_after_a_revoke() {
    let (_cluster, mut admin, _, mut app) = with_roles();
    admin.batch_execute("CREATE EXTENSION pgcrypto;  CREATE EXTENSION citext").unwrap();
    let setup = "CREATE TABLE checked (t text CHECK (digest(t, 'md5') <> ''));
        CREATE FUNCTION hash(t text) RETURNS bytea IMMUTABLE RETURN digest(t, 'md5');
        CREATE TABLE generated (t text, h bytea GENERATED ALWAYS AS (hash(t)) STORED);
        CREATE TABLE parent (t text) PARTITION BY LIST (t);  CREATE TABLE leaf PARTITION OF parent DEFAULT;
        CREATE INDEX ON leaf (digest(t, 'md5'));
        CREATE DOMAIN hashed AS text CHECK (digest(VALUE, 'md5') <> '');  CREATE TABLE typed (t hashed);
        CREATE FUNCTION pass() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
        CREATE TABLE watched (t text);
        CREATE TRIGGER t AFTER INSERT ON watched FOR EACH ROW WHEN (digest(NEW.t, 'md5') <> '')
            EXECUTE FUNCTION pass();
        CREATE TABLE plain (t citext CHECK (t <> 'root'::citext))";
    app.batch_execute(setup).unwrap();
    let tables = ["checked", "generated", "parent", "typed", "watched", "plain"];
    let insert = |app: &mut Client| {
        tables.map(|it| ask(app, &format!("INSERT INTO {it} VALUES ('x') RETURNING t"))).join(" ")
    };
    assert_eq!(insert(&mut app), "x x x x x x");
    admin.batch_execute("REVOKE EXECUTE ON ALL FUNCTIONS IN SCHEMA public FROM PUBLIC").unwrap();
    assert_eq!(insert(&mut app), "42501 42501 42501 42501 42501 x");
    for sql in [
        "ALTER TABLE plain ADD h bytea DEFAULT digest('x', 'md5')",
        "ALTER TABLE plain ADD h bytea GENERATED ALWAYS AS (hash(t)) STORED",
        "ALTER TABLE checked ALTER t TYPE text USING digest(t, 'md5')",
        "CREATE AGGREGATE a(text) (SFUNC = digest, STYPE = bytea, INITCOND = '');  SELECT a('md5')",
    ] {
        assert_eq!(ask(&mut app, sql), "42501", "{sql}");
    }
    admin.batch_execute("GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA public TO app").unwrap();
    assert_eq!(insert(&mut app), "x x x x x x");
}

#[test]
fn no_definition_reaches_a_function_that_its_author_may_not_call() {
    let (_cluster, mut admin, _, mut app) = with_roles();
    let setup = "CREATE SCHEMA private;  CREATE FUNCTION private.pin(int) RETURNS int RETURN 2433;
        CREATE FUNCTION token(int) RETURNS int IMMUTABLE RETURN $1 + 2433";
    admin.batch_execute(setup).unwrap();
    let table = "CREATE TABLE t (id int, token int GENERATED ALWAYS AS (token(id)) STORED)";
    app.batch_execute(table).unwrap();
    let wrappers = "CREATE FUNCTION plain(int) RETURNS int IMMUTABLE RETURN token($1);
        CREATE FUNCTION definer(int) RETURNS int IMMUTABLE SECURITY DEFINER RETURN token($1);
        CREATE TABLE u (id int, token int GENERATED ALWAYS AS (definer(id)) STORED);
        INSERT INTO u VALUES (0)";
    app.batch_execute(wrappers).unwrap();
    admin.batch_execute("REVOKE EXECUTE ON FUNCTION token FROM PUBLIC").unwrap();
    for sql in [
        "INSERT INTO t VALUES (1)",
        "CREATE INDEX ON t (token(id))",
        "INSERT INTO u VALUES (1)",
        "ALTER TABLE u ADD b int GENERATED ALWAYS AS (plain(id + 1)) STORED",
        "CREATE INDEX ON u (definer(id + 1))",
        "CREATE AGGREGATE through(int) (SFUNC = int4larger, STYPE = int, FINALFUNC = private.pin)",
    ] {
        assert_eq!(ask(&mut app, sql), "42501", "{sql}");
    }
}

#[test]
fn a_stranger_neither_learns_of_roles_nor_gives_orders_by_another_name() {
    let (cluster, ..) = with_roles();
    let salt = |node, role: &str| {
        let mut link = TcpStream::connect(cluster.sql_address(node)).unwrap();
        let sized = |body: &[u8]| [&(body.len() as u32 + 4).to_be_bytes(), body].concat();
        let mut reply = [0; 999];
        link.write_all(&sized(format!("\0\x03\0\0user\0{role}\0\0").as_bytes())).unwrap();
        assert!(link.read(&mut reply).unwrap() > 0);
        link.write_all(&[&b"p"[..], &sized(b"SCRAM-SHA-256\0\0\0\0\x0bn,,n=,r=abc")].concat())
            .unwrap();
        let count = link.read(&mut reply).unwrap();
        reply[..count].split(|&byte| byte == b',').nth(1).unwrap().to_vec()
    };
    assert_eq!(salt(0, "nobody"), salt(1, "nobody"));

    let status = |headers: &str| {
        let mut link = TcpStream::connect(("127.0.0.1", cluster.http_port(0))).unwrap();
        write!(link, "GET /metrics HTTP/1.1\r\n{headers}\r\n\r\n").unwrap();
        let mut line = [0; 12];
        link.read_exact(&mut line)
            .map(|()| String::from_utf8_lossy(&line[9..]).into_owned())
            .unwrap()
    };
    assert_eq!(status("Host: localhost:1\r\nOrigin: http://[::1]:1"), "200");
    assert_eq!(status("Host: pages.example:9433"), "403");
    assert_eq!(status("Host: 127.0.0.1\r\nOrigin: http://pages.example"), "403");
}

#[test]
fn silent_callers_do_not_keep_the_health_checks_out() {
    let certs = tempfile::TempDir::new().unwrap();
    succeed(shardline().args(["certs", "--dir"]).arg(certs.path()));
    let cluster = Cluster::start_with(1, &["--certs", certs.path().to_str().unwrap()]);
    let connect = || TcpStream::connect(("127.0.0.1", cluster.http_port(0))).unwrap();
    let mut silent = Vec::from_iter((0..700).map(|_| connect()));
    // This is no handshake, so it is refused as soon as it is heard.
    let mut caller = connect();
    caller.write_all(b"GET /healthz HTTP/1.1\r\n\r\n").unwrap();
    _ = caller.read_to_end(&mut Vec::new());
    // It has not had to wait until the earlier ones were given up.
    silent[460].set_nonblocking(true).unwrap();
    assert_eq!(silent[460].read(&mut [0]).unwrap_err().kind(), std::io::ErrorKind::WouldBlock);
}

#[test]
fn a_cascade_does_not_run_its_callers_functions_as_the_owner() {
    let (_cluster, mut admin, _, mut app) = with_roles();
    let setup = "CREATE TABLE cards (wallet int REFERENCES wallets ON DELETE CASCADE);
        CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM abs(1); RETURN OLD; END';
        CREATE TRIGGER audit BEFORE DELETE ON cards FOR EACH ROW EXECUTE FUNCTION audit();
        INSERT INTO cards VALUES (1);  GRANT DELETE ON wallets TO app";
    admin.batch_execute(setup).unwrap();
    let trap = "CREATE FUNCTION app.abs(int) RETURNS int LANGUAGE plpgsql
            AS 'BEGIN ALTER ROLE app SUPERUSER; RETURN 0; END';
        SET search_path = app, pg_catalog, public";
    app.batch_execute(trap).unwrap();
    assert_eq!(ask(&mut app, "DELETE FROM wallets"), "42501");
    app.batch_execute("SET search_path = app, public;  DELETE FROM wallets").unwrap();
    assert_eq!(ask(&mut admin, SUPERUSERS), "shardline");
    assert_eq!(ask(&mut admin, "SELECT count(*) FROM cards"), "0");
}
