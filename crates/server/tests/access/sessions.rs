//! A policy goes by the role and the settings that hold as a row is given out, or the statement is refused.

use super::policies::with_tenant;
use crate::sessions::ask;

const ENTER: &str = "set_config('app.city', '2', true)";

#[test]
fn a_statement_that_sets_its_tenant_never_goes_by_the_previous_one() {
    let (_cluster, mut admin, mut tenant) = with_tenant();
    let functions = format!(
        "CREATE FUNCTION enter() RETURNS text LANGUAGE sql AS $$ SELECT {ENTER} $$;
         CREATE FUNCTION run(text) RETURNS text LANGUAGE plpgsql AS $$ BEGIN EXECUTE $1; RETURN ''; END $$;
         CREATE FUNCTION claim(text) RETURNS int STABLE LANGUAGE sql AS $$ SELECT current_setting('app.' || $1)::int $$;
         CREATE FUNCTION city() RETURNS int STABLE LANGUAGE sql AS $$ SELECT current_setting('app.city')::int $$"
    );
    assert_eq!(ask(&mut admin, &functions), "");
    let own = "current_setting('app.city')::int";
    for city in [own, &format!("(SELECT {own})"), "city()", "claim('city')"] {
        ask(&mut admin, &format!("ALTER POLICY own ON wallets USING (city = {city})"));
        for enter in [ENTER, "enter()", "run('SET LOCAL APP.city = 2')"] {
            let with = format!("WITH c AS (SELECT {enter} AS entered)");
            for sql in [
                format!("{with} SELECT (SELECT sum(balance) FROM wallets) FROM c"),
                format!("{with} SELECT balance FROM wallets, c"),
                format!("{with}, w AS MATERIALIZED (TABLE wallets) SELECT balance FROM c, w"),
                format!("{with} UPDATE wallets SET balance = 0 WHERE (TABLE c) IS NOT NULL"),
                format!("{with} DELETE FROM wallets USING c"),
                format!("SELECT balance FROM wallets, {enter}"),
                format!("SELECT {enter}, (SELECT sum(balance) FROM wallets) FROM members"),
                format!("SELECT (SELECT {own}) FROM {enter}"),
                format!(
                    "INSERT INTO wallets SELECT n, n - 2 FROM generate_series(3, 4) n WHERE n = 3 OR {enter} IS NOT NULL"
                ),
                format!("UPDATE wallets SET holder = {enter}"),
            ] {
                assert_eq!(ask(&mut tenant, &sql), "0A000", "{sql}, under {city}");
            }
        }
        for sql in [
            "SELECT city() FROM (SELECT n, set_config('app.city', n::text, true) FROM generate_series(1, 2) n) s ORDER BY -n",
            "SELECT (SELECT now()::text) FROM set_config('TimeZone', 'Asia/Tokyo', true)",
        ] {
            assert_eq!(ask(&mut tenant, sql), "0A000", "{sql}");
        }
        let if_plain = |answer| if city == own { answer } else { "0A000" };
        // The order of these is certain, or makes no difference.
        for (sql, answer) in [
            (format!("SELECT {ENTER}, (SELECT sum(balance) FROM wallets)"), "2|777"),
            (format!("WITH c AS (SELECT {ENTER}) SELECT {own} FROM c, members"), "2"),
            (format!("SELECT {ENTER}, balance FROM wallets WHERE id = 1"), "2|10"),
            (format!("INSERT INTO wallets SELECT 3, 2 FROM {ENTER} RETURNING id"), if_plain("3")),
            (format!("INSERT INTO wallets SELECT 3, 1 FROM {ENTER}"), if_plain("42501")),
            ("SELECT balance FROM wallets, set_config('app.note', '', true)".into(), "10"),
            ("SELECT balance FROM wallets, run('SELECT')".into(), "10"),
        ] {
            assert_eq!(ask(&mut tenant, &format!("BEGIN; {sql}")), answer, "{sql}, under {city}");
            ask(&mut tenant, "ROLLBACK");
        }
    }
}

#[test]
fn rows_that_a_policy_chose_by_the_name_of_one_role_are_not_given_to_another() {
    let (_cluster, mut admin, mut tenant) = with_tenant();
    let setup = "CREATE ROLE service; GRANT service TO tenant; GRANT ALL ON wallets TO service;
        CREATE VIEW shown WITH (security_invoker) AS TABLE wallets; GRANT SELECT ON shown TO service;
        CREATE FUNCTION listed() RETURNS SETOF wallets STABLE LANGUAGE sql AS 'TABLE wallets';
        CREATE FUNCTION open(query text) RETURNS refcursor LANGUAGE plpgsql SECURITY DEFINER AS $$
            DECLARE c refcursor := 'c'; BEGIN
                IF query = '' THEN OPEN c FOR SELECT id FROM wallets; ELSE OPEN c FOR EXECUTE query; END IF;
                RETURN c; END $$;
        ALTER FUNCTION open OWNER TO service";
    assert_eq!(ask(&mut admin, setup), "");
    for (policy, answer) in [
        ("holder = current_user OR current_user = 'service'", "0A000"),
        ("current_user = 'tenant'", "0A000"),
        ("id IN (SELECT city FROM members WHERE user <> 'tenant')", "0A000"),
        ("city = 1", "1"),
    ] {
        let alter = "GRANT SELECT ON members TO service; ALTER POLICY own ON wallets USING";
        assert_eq!(ask(&mut admin, &format!("{alter} ({policy})")), "");
        let queries = ["SELECT id FROM wallets", "SELECT id FROM shown", "SELECT id FROM listed()"];
        let declared = queries.map(|it| {
            format!("SET LOCAL ROLE service; DECLARE c CURSOR FOR {it}; SET LOCAL ROLE tenant")
        });
        let returned = queries.iter().chain(&[""]).map(|it| format!("SELECT open('{it}')"));
        // A function that is not inlined would be planned anew for the role that fetches.
        for open in returned.chain(declared.into_iter().take(2)) {
            ask(&mut tenant, &format!("BEGIN; {open}"));
            assert_eq!(ask(&mut tenant, "FETCH ALL c"), answer, "{open}, under {policy}");
            ask(&mut tenant, "ROLLBACK");
        }
        let switch = "SELECT id FROM set_config('role', 'service', true), wallets";
        if answer == "0A000" {
            assert_eq!(ask(&mut tenant, switch), answer, "{policy}");
            let listed =
                "SELECT set_config('role', 'service', true), (SELECT count(*) FROM wallets)";
            assert_eq!(ask(&mut tenant, listed), answer, "{policy}");
        }
    }
}

#[test]
fn a_portal_does_not_go_on_under_another_role_than_its_policy_has_named() {
    let (_cluster, mut admin, mut tenant) = with_tenant();
    let setup = "CREATE ROLE service; GRANT service TO tenant; GRANT ALL ON wallets TO service;
        ALTER POLICY own ON wallets USING (current_user = 'service')";
    assert_eq!(ask(&mut admin, setup), "");
    let mut block = tenant.transaction().unwrap();
    block.batch_execute("SET LOCAL ROLE service").unwrap();
    let portal = block.bind("SELECT id FROM wallets", &[]).unwrap();
    assert_eq!(block.query_portal(&portal, 1).unwrap().len(), 1);
    block.batch_execute("SET LOCAL ROLE tenant").unwrap();
    let error = block.query_portal(&portal, 1).unwrap_err();
    assert_eq!(error.code().unwrap().code(), "0A000");
}

#[test]
fn a_counter_or_a_cache_in_a_setting_is_not_refused() {
    let (_cluster, mut admin, mut tenant) = with_tenant();
    let count = "set_config('app.n', (coalesce(nullif(current_setting('app.n', true), '')::int, 0) + 1)::text, true) <> ''";
    let upsert = format!(
        "WITH w AS (INSERT INTO members SELECT n FROM generate_series(2, 4) n WHERE {count}
            ON CONFLICT (city) DO UPDATE SET city = 0 WHERE {count} RETURNING 1)
         SELECT count(*), current_setting('app.n') FROM w"
    );
    assert_eq!(ask(&mut tenant, &upsert), "3|3");
    let setup = "CREATE FUNCTION cached(key text) RETURNS int LANGUAGE sql AS $$
            SELECT coalesce(nullif(current_setting('cache.' || key, true), ''), set_config('cache.' || key, '1', true))::int $$;
        CREATE FUNCTION own() RETURNS int LANGUAGE sql AS $$
            SELECT coalesce(nullif(current_setting('cache.own', true), ''), set_config('cache.own', '1', true))::int $$;
        ALTER POLICY own ON wallets USING (city = own()); ALTER TABLE members ENABLE ROW LEVEL SECURITY;
        CREATE POLICY own ON members USING (city = cached('city'))";
    assert_eq!(ask(&mut admin, setup), "");
    assert_eq!(ask(&mut tenant, "SELECT id FROM wallets JOIN members USING (city)"), "1");
}

#[test]
fn no_trigger_cache_or_dynamic_sql_leaves_a_statement_with_the_previous_tenant() {
    let (_cluster, mut admin, mut tenant) = with_tenant();
    let setup = format!(
        "CREATE FUNCTION enter() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            PERFORM set_config(TG_ARGV[0], coalesce(NEW.balance, 2)::text, true); RETURN NEW; END $$;
         CREATE FUNCTION switch() RETURNS text STABLE LANGUAGE plpgsql AS $$ BEGIN
            RETURN current_setting('app.city') || {ENTER}; END $$;
         CREATE FUNCTION asked() RETURNS text LANGUAGE plpgsql AS $$ DECLARE it text; BEGIN
            EXECUTE 'SELECT current_setting(''app' || '.city'')' INTO it; RETURN it; END $$;
         CREATE TRIGGER a BEFORE INSERT ON wallets FOR EACH ROW EXECUTE FUNCTION enter('app.city');
         CREATE TRIGGER b BEFORE DELETE ON wallets EXECUTE FUNCTION enter('app.city');
         CREATE TRIGGER c BEFORE UPDATE ON wallets FOR EACH ROW EXECUTE FUNCTION enter('app.note')"
    );
    assert_eq!(ask(&mut admin, &setup), "");
    let insert = "INSERT INTO wallets (id, city, balance) VALUES";
    for (sql, answer) in [
        (format!("{insert} (3, 2, 1), (4, 2, 2)"), "0A000"),
        (format!("WITH w AS ({insert} (3, 2, 2) RETURNING 1) SELECT id FROM wallets, w"), "0A000"),
        ("DELETE FROM wallets WHERE city = (SELECT min(city) FROM wallets)".into(), "0A000"),
        ("SELECT balance FROM wallets, switch()".into(), "0A000"),
        (format!("SELECT city FROM members, {ENTER} WHERE asked() = '1'"), "0A000"),
        // The order of these is certain, or makes no difference.
        (format!("{insert} (3, 2, 2) RETURNING id"), "3"),
        (format!("{insert} (3, 1, 1), (4, 1, 1) RETURNING id"), "3\n4"),
        ("DELETE FROM wallets RETURNING id".into(), "2"),
        ("UPDATE wallets SET holder = current_setting('app.city') RETURNING id".into(), "1"),
        ("SELECT id FROM wallets WHERE asked() = '1'".into(), "1"),
    ] {
        assert_eq!(ask(&mut tenant, &format!("BEGIN; {sql}")), answer, "{sql}");
        ask(&mut tenant, "ROLLBACK");
    }
}

#[test]
fn only_a_setting_that_is_really_read_must_not_change() {
    let (_cluster, mut admin, mut tenant) = with_tenant();
    let setup = format!(
        "CREATE FUNCTION named(it text) RETURNS text STABLE LANGUAGE plpgsql AS $$ BEGIN RETURN current_setting(it); END $$;
         CREATE FUNCTION run(query text) RETURNS text LANGUAGE plpgsql AS $$ DECLARE it text; BEGIN
            EXECUTE query INTO it; RETURN it; END $$;
         CREATE FUNCTION mark() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            PERFORM set_config(NEW.holder, '2', true); RETURN NEW; END $$;
         CREATE FUNCTION as_first() RETURNS text LANGUAGE plpgsql AS $$ DECLARE old text := current_setting('app.city'); BEGIN
            PERFORM set_config('app.city', '1', true); PERFORM set_config('app.city', old, true); RETURN old; END $$;
         CREATE FUNCTION sum_and_enter() RETURNS int LANGUAGE plpgsql AS $$ DECLARE it int; BEGIN
            it := (SELECT sum(balance) FROM wallets); PERFORM {ENTER}; RETURN it; END $$;
         CREATE FUNCTION enter_and_sum() RETURNS int LANGUAGE plpgsql AS $$ BEGIN
            PERFORM {ENTER}; RETURN (SELECT sum(balance) FROM wallets); END $$;
         CREATE FUNCTION tally() RETURNS int LANGUAGE sql AS $$
            SELECT set_config('app.n', (coalesce(nullif(current_setting('app.n', true), ''), '0')::int + 1)::text, true)::int $$;
         CREATE FUNCTION twice() RETURNS int LANGUAGE plpgsql AS $$ DECLARE it int; BEGIN
            FOR n IN 1..2 LOOP
                SELECT count(*) INTO it FROM named('app.' || (ARRAY['city', 'x'])[n]), set_config('app.' || (ARRAY['x', 'city'])[n], '2', true);
            END LOOP; RETURN it; END $$;
         CREATE TRIGGER mark BEFORE UPDATE ON wallets FOR EACH ROW EXECUTE FUNCTION mark()"
    );
    assert_eq!(ask(&mut admin, &setup), "");
    let mut check = |sql: &str, answer: &str| {
        assert_eq!(ask(&mut tenant, &format!("BEGIN; {sql}")), answer, "{sql}");
        ask(&mut tenant, "ROLLBACK");
    };
    let other = "set_config('app.city', '3', true)";
    for (sql, answer) in [
        (format!("SELECT old FROM as_first() old, {ENTER}"), "0A000"),
        (format!("SELECT old FROM {ENTER}, as_first() old"), "0A000"),
        (format!("SELECT it FROM sum_and_enter() it, {other}"), "0A000"),
        (format!("SELECT it FROM run('SELECT sum(balance) FROM wallets') it, {ENTER}"), "0A000"),
        ("SELECT it FROM run('SELECT current_user') it, set_config('role', 'tenant', true)".into(), "0A000"),
        ("SELECT it FROM run('SELECT min(id) FROM wallets') it, run('SELECT set_config(''app.city'', ''2'', true)')".into(), "0A000"),
        (format!("SELECT it FROM enter_and_sum() it, {other}"), "777"),
        (format!("SELECT {ENTER}, as_first()"), "2|2"),
        ("SELECT a + b FROM tally() a, tally() b".into(), "3"),
        ("SELECT twice()".into(), "1"),
    ] {
        check(&sql, answer);
    }
    for city in [
        "named('app.city')",
        "run('SELECT current_setting(''app.city'')')",
        "current_setting('app.' || CASE WHEN id > 0 THEN 'city' END)",
    ] {
        let policy = format!("ALTER POLICY own ON wallets USING (city = {city}::int)");
        assert_eq!(ask(&mut admin, &policy), "");
        check("UPDATE wallets SET holder = 'audit.dirty' WHERE id = 1 RETURNING id", "1");
        check("UPDATE wallets SET holder = 'audit.dirty' RETURNING id", "1");
        check("UPDATE wallets SET holder = 'App.City' RETURNING id", "0A000");
    }
}

#[test]
fn each_row_of_a_write_goes_by_the_setting_that_was_made_for_it() {
    let cluster = crate::harness::Cluster::start_with(1, &["--partitions", "7"]);
    let client = &mut cluster.connect(0);
    let setup = "CREATE TABLE staging (id int PRIMARY KEY); INSERT INTO staging VALUES (1), (2), (3);
        CREATE TABLE entries (id int PRIMARY KEY, source text, city int); SET app.city = 0;
        CREATE FUNCTION city() RETURNS int STABLE LANGUAGE plpgsql AS $$ BEGIN RETURN current_setting('app.city'); END $$;
        CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.city := city(); RETURN NEW; END $$;
        CREATE FUNCTION enter() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            PERFORM set_config('app.city', NEW.id::text, true); RETURN NEW; END $$;
        CREATE FUNCTION mark() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            UPDATE entries SET city = id WHERE id = NEW.id; RETURN NULL; END $$";
    assert_eq!(ask(client, setup), "");
    let enter = "set_config('app.city', id::text, true)";
    let stamp =
        "CREATE TRIGGER t BEFORE INSERT OR UPDATE ON entries FOR EACH ROW EXECUTE FUNCTION stamp()";
    let (fill, load) = (
        "INSERT INTO entries TABLE staging",
        format!("INSERT INTO entries SELECT id, {enter} FROM staging"),
    );
    let values = [1, 2, 3].map(|id| format!("({id}, {})", enter.replace("id", &id.to_string())));
    let all = "1|1\n2|2\n3|3";
    for (sql, answer) in [
        (format!("{stamp}; {load}"), all),
        (format!("{stamp}; INSERT INTO entries VALUES {}", values.join(", ")), all),
        (format!("{stamp}; {fill}; UPDATE entries SET source = {enter}"), all),
        (format!("{stamp}; INSERT INTO entries SELECT id FROM staging WHERE {enter} <> ''"), all),
        (format!("{fill}; UPDATE entries SET city = city() WHERE {enter} <> ''"), all),
        (format!("{fill}; {load} ON CONFLICT (id) DO UPDATE SET city = city()"), all),
        (format!("ALTER TABLE entries ADD CHECK (id = city()); {load}"), "1|\n2|\n3|"),
        (format!("{load} RETURNING id = current_setting('app.city')::int"), "t\nt\nt\n1|\n2|\n3|"),
        (
            format!("{stamp}; {fill}; INSERT INTO entries SELECT -id, {enter} FROM entries; DELETE FROM entries WHERE id > 0"),
            "-3|3\n-2|2\n-1|1",
        ),
        (
            format!(
                "CREATE TRIGGER a BEFORE INSERT ON entries FOR EACH ROW EXECUTE FUNCTION enter();
                 CREATE TRIGGER b AFTER INSERT ON entries FOR EACH ROW WHEN (NEW.id = city()) EXECUTE FUNCTION mark(); {fill}"
            ),
            all,
        ),
        (format!("{stamp}; INSERT INTO entries SELECT * FROM (SELECT id, {enter} FROM staging) s ORDER BY 2"), "0A000"),
    ] {
        assert_eq!(ask(client, &format!("BEGIN; {sql}; SELECT id, city FROM entries ORDER BY id")), answer, "{sql}");
        ask(client, "ROLLBACK");
    }
}

#[test]
fn a_write_that_goes_row_by_row_changes_no_row_twice() {
    let cluster = crate::harness::Cluster::start_with(1, &["--partitions", "7"]);
    let client = &mut cluster.connect(0);
    let setup = "CREATE TABLE accounts (id int PRIMARY KEY, n bigint UNIQUE); INSERT INTO accounts VALUES (1, 0);
        CREATE TABLE trips (id int PRIMARY KEY, account int); INSERT INTO trips VALUES (1, 1), (2, 1);
        CREATE SEQUENCE s; SET app.fee = 0;
        CREATE FUNCTION fee(n int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN set_config('app.fee', n::text, true); END $$";
    assert_eq!(ask(client, setup), "");
    let (join, told) =
        ("trips t WHERE t.account = a.id", "RETURNING current_setting('app.fee') <> ''");
    for (sql, answer) in [
        (
            format!(
                "UPDATE accounts a SET n = nextval('s') FROM {join} RETURNING currval('s') > 0"
            ),
            "t",
        ),
        (format!("UPDATE accounts a SET n = fee(t.id) FROM {join} {told}"), "t"),
        (format!("DELETE FROM accounts a USING {join} AND fee(t.id) > 0 {told}"), "t"),
        (
            format!(
                "INSERT INTO accounts SELECT 1, fee(id) FROM trips ON CONFLICT (id) DO UPDATE SET n = excluded.n {told}"
            ),
            "21000",
        ),
    ] {
        assert_eq!(ask(client, &format!("BEGIN; {sql}")), answer, "{sql}");
        if answer == "t" {
            let refill = "DELETE FROM accounts; INSERT INTO accounts VALUES (2, 1), (3, 2)";
            assert_eq!(ask(client, refill), "", "an entry of the index outlasted {sql}");
        }
        ask(client, "ROLLBACK");
    }
}

#[test]
fn a_setting_of_one_row_may_yet_be_made_for_each() {
    let cluster = crate::harness::Cluster::start_with(1, &["--partitions", "7"]);
    let client = &mut cluster.connect(0);
    let setup = "CREATE TABLE staging (id int PRIMARY KEY); INSERT INTO staging VALUES (1), (2);
        CREATE TABLE entries (id int PRIMARY KEY, source text, city int); SET app.city = 0;
        CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql
            AS $$ BEGIN NEW.city := current_setting('app.city'); RETURN NEW; END $$;
        CREATE TRIGGER t BEFORE INSERT ON entries FOR EACH ROW EXECUTE FUNCTION stamp()";
    assert_eq!(ask(client, setup), "");
    let [each, one, two] =
        ["id", "1", "2"].map(|it| format!("set_config('app.city', {it}::text, true)"));
    for rows in [
        format!("SELECT * FROM staging, LATERAL (SELECT {each}) c"),
        format!("SELECT id, (SELECT {each}) FROM staging"),
        format!("SELECT 1, {one} UNION ALL SELECT 2, {two}"),
        format!("SELECT id, {each} FROM staging, (SELECT {one}) c"),
        format!("SELECT id, {each} FROM (SELECT 1 id) a FULL JOIN (SELECT 2 id) b USING (id)"),
    ] {
        let sql =
            format!("BEGIN; INSERT INTO entries {rows}; SELECT id, city FROM entries ORDER BY id");
        let answer = ask(client, &sql);
        assert!(answer == "1|1\n2|2" || answer == "0A000", "{answer} for {rows}");
        ask(client, "ROLLBACK");
    }
}
